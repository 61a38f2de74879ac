//! A span for each commit that is sampled, in a process that [exports](export_spans) any.
//!
//! One that has an explanation gets a child for each step. A collector is no caller, so no span names a key.

use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use ledgerline_model::explain::{At, SLOW, TraceParent};
use ledgerline_model::{Outcome, Reason};
use ledgerline_protocol::{CommitPlan, Response, TxnKey};
use opentelemetry::global::{BoxedSpan, BoxedTracer};
use opentelemetry::trace::{
    Span as _, SpanContext, SpanKind, Status, TraceContextExt, TraceFlags, TraceState, Tracer,
};
use opentelemetry::{Context, KeyValue};
use tokio::sync::{Mutex, mpsc};

use crate::{Api, auth::caller::Caller};

/// An explanation takes a message to each coordinator. So only 50 spans a second get children, and so many wait.
const EXPLAIN_EVERY: Duration = Duration::from_millis(20);
const UNEXPLAINED: usize = 64;
/// Other nodes say how long the steps took.
const LONGEST_STEP: Duration = Duration::from_hours(24);

static EXPORT: OnceLock<Export> = OnceLock::new();

struct Export {
    tracer: BoxedTracer,
    ended: mpsc::Sender<Ended>,
    unexplained: Mutex<mpsc::Receiver<Ended>>,
}

type Ended = (TxnKey, SystemTime, SpanContext);

/// To be called before the API is served. Only the first call counts.
pub fn export_spans(tracer: BoxedTracer) {
    let (ended, unexplained) = mpsc::channel(UNEXPLAINED);
    EXPORT.get_or_init(|| Export { tracer, ended, unexplained: unexplained.into() });
}

/// If it is dropped, because the node never took the commit, it ends without an outcome.
pub struct Span {
    span: BoxedSpan,
    txn: TxnKey,
    began: SystemTime,
}

impl Span {
    pub fn begin(plan: &CommitPlan) -> Option<Box<Self>> {
        let Export { tracer, .. } = EXPORT.get()?;
        let origin = plan.origin.as_deref().copied().unwrap_or_default();
        let parent =
            origin.trace.map_or_else(Context::new, |TraceParent { trace, span, flags }| {
                let (flags, state) =
                    (TraceFlags::new(flags) & TraceFlags::SAMPLED, TraceState::NONE);
                let remote = SpanContext::new(trace.into(), span.into(), flags, true, state);
                Context::new().with_remote_span_context(remote)
            });
        let builder = tracer.span_builder("commit").with_kind(SpanKind::Server);
        let mut span = builder.start_with_context(tracer, &parent);
        if !span.is_recording() {
            return None;
        }
        span.set_attribute(KeyValue::new("db.system.name", "ledgerline"));
        span.set_attribute(KeyValue::new("ledgerline.id", plan.key.id.to_string()));
        span.set_attributes(
            origin.retry_of.map(|it| KeyValue::new("ledgerline.retry_of", it.to_string())),
        );
        Some(Box::new(Self { span, txn: plan.key, began: SystemTime::now() }))
    }

    pub fn end(self, response: &Response, at: Option<&At>) {
        let Self { mut span, txn, began } = self;
        let (outcome, reason) = match (response, response.outcome()) {
            (_, Some(Outcome::Committed(_))) => ("committed", None),
            (_, Some(Outcome::Aborted { reason, .. })) => ("aborted", Some(reason)),
            (Response::Rejected(_), _) => ("rejected", None),
            _ => ("unknown", None),
        };
        let attributes = [
            ("ledgerline.outcome", Some(outcome)),
            ("ledgerline.reason", reason.map(Reason::as_str)),
            ("ledgerline.store", at.map(|it| &*it.store)),
            ("ledgerline.shard", at.and_then(|it| it.shard.as_deref())),
        ];
        let known = |(key, value): (&'static str, Option<&str>)| {
            Some(KeyValue::new(key, value?.to_owned()))
        };
        span.set_attributes(attributes.into_iter().filter_map(known));
        // A seat that is taken is an answer, and no failure of the cluster.
        let has_failed = outcome == "unknown"
            || matches!(reason, Some(Reason::Busy | Reason::Unavailable | Reason::DiskFull));
        if has_failed {
            span.set_status(Status::error(reason.map_or(outcome, Reason::as_str)));
        }
        span.end();
        if let Some(export) = EXPORT.get()
            && (has_failed || began.elapsed().is_ok_and(|it| it > SLOW))
        {
            let _ = export.ended.try_send((txn, began, span.span_context().clone()));
        }
    }
}

/// Runs for as long as the API is served.
pub async fn add_steps(api: Api) {
    let Some(Export { tracer, unexplained, .. }) = EXPORT.get() else { return };
    let mut unexplained = unexplained.lock().await;
    let nobody = Caller { permissions: Some([].into()), ..Caller::default() };
    while let Some((txn, mut began, parent)) = unexplained.recv().await {
        let parent = Context::new().with_remote_span_context(parent);
        for step in api.explain(txn, &nobody).await.explanation.into_iter().flat_map(|it| it.steps)
        {
            let detail = KeyValue::new("ledgerline.detail", step.detail);
            let builder = tracer.span_builder(step.step.as_str()).with_attributes([detail]);
            let mut span = builder.with_start_time(began).start_with_context(tracer, &parent);
            began += Duration::from_micros((step.ms * 1e3) as u64).min(LONGEST_STEP);
            span.end_with_timestamp(began);
        }
        tokio::time::sleep(EXPLAIN_EVERY).await;
    }
}
