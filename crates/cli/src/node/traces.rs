//! Exports a coordinator's spans by OTLP over HTTP, if the standard `OTEL_` variables name an endpoint.
//!
//! One thread does the sending, and the spans that do not fit in its queue are dropped.

use std::{env, time::Duration};

use anyhow::{Result, ensure};
use opentelemetry::trace::TracerProvider;
use opentelemetry::{KeyValue, global::BoxedTracer};
use opentelemetry_otlp::SpanExporter;
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::trace::{Sampler, SdkTracerProvider};

/// A node that is ending waits this long for its last spans to be taken.
const PATIENCE: Duration = Duration::from_millis(300);

/// Dropping it empties the queue.
pub struct Traces(SdkTracerProvider);

impl Drop for Traces {
    fn drop(&mut self) {
        let _ = self.0.shutdown_with_timeout(PATIENCE);
    }
}

/// Platforms set these variables for every process, so a mistake in them does not stop the node.
pub fn start(node: &str) -> Option<Traces> {
    let is_off = variable("OTEL_SDK_DISABLED").is_some_and(|it| it.eq_ignore_ascii_case("true"))
        || variable("OTEL_TRACES_EXPORTER").is_some_and(|it| !it.contains("otlp"));
    if is_off || of_the_exporter("ENDPOINT").is_none() {
        return None;
    }
    let provider = provider(node).inspect_err(|error| {
        tracing::warn!("no spans will be exported: {error:#}");
    });
    let provider = provider.ok()?;
    ledgerline_api::export_spans(BoxedTracer::new(Box::new(provider.tracer("ledgerline"))));
    Some(Traces(provider))
}

fn provider(node: &str) -> Result<SdkTracerProvider> {
    let protocol = of_the_exporter("PROTOCOL");
    ensure!(
        protocol.is_none_or(|it| it == "http/protobuf"),
        "OTEL_EXPORTER_OTLP_PROTOCOL must be http/protobuf, for which collectors listen on port 4318"
    );
    #[allow(deprecated, reason = "the nodes use the same, so one library of ciphers will do")]
    drop(rustls::crypto::ring::default_provider().install_default());
    let instance = KeyValue::new("service.instance.id", node.to_owned());
    let mut resource = Resource::builder().with_attribute(instance);
    if variable("OTEL_SERVICE_NAME").is_none()
        && variable("OTEL_RESOURCE_ATTRIBUTES").is_none_or(|it| !it.contains("service.name="))
    {
        resource = resource.with_service_name("ledgerline");
    }
    let mut provider = SdkTracerProvider::builder()
        .with_resource(resource.build())
        .with_batch_exporter(SpanExporter::builder().with_http().build()?);
    // The usual default would make a span of every commit that has no trace, which may be 100,000 a second.
    if variable("OTEL_TRACES_SAMPLER").is_none() {
        provider = provider.with_sampler(Sampler::ParentBased(Box::new(Sampler::AlwaysOff)));
    }
    Ok(provider.build())
}

fn of_the_exporter(name: &str) -> Option<String> {
    variable(&format!("OTEL_EXPORTER_OTLP_TRACES_{name}"))
        .or_else(|| variable(&format!("OTEL_EXPORTER_OTLP_{name}")))
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|it| !it.is_empty())
}
