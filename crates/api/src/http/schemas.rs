//! What `/openapi.json` says of shared parameters, and of the model's types, which know nothing of OpenAPI.

#![expect(dead_code, reason = "only described")]

use ledgerline_model::Reason;
use utoipa::openapi::{Object, Type};
use utoipa::{IntoParams, ToSchema};

/// A transaction's id: a fresh UUIDv7.
#[derive(ToSchema)]
#[schema(example = "01a3185c-5000-7cc3-98c4-dc0c0c07398f")]
pub struct Id(String);

/// Opaque. Timestamps sort, as text, in commit order.
#[derive(ToSchema)]
#[schema(example = "0000010000000007")]
pub struct Timestamp(String);

/// How long the request may take. 5,000 if it is not given.
#[derive(ToSchema)]
#[schema(minimum = 1, maximum = 60000)]
pub struct TimeoutMs(u32);

/// The place that an abort is blamed on. What is not known, or not for this caller to see, is left out.
#[derive(ToSchema)]
pub struct At {
    store: String,
    shard: Option<String>,
    /// Or a ledger's account.
    partition: Option<String>,
    key: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Explain {
    /// Adds `explain` to the answer: an `Explanation`, or null if nothing is kept of the id.
    explain: Option<bool>,
}

/// Where the time of a slow or refused transaction went.
#[derive(ToSchema)]
pub struct Explanation {
    /// What mattered most, for people to read.
    summary: String,
    /// An RFC 3339 date.
    began: String,
    total_ms: f64,
    steps: Vec<Step>,
    retry_of: Option<Id>,
    traceparent: Option<String>,
}

#[derive(ToSchema)]
struct Step {
    /// `forward`, `queue`, `vote`, `timestamp`, `log`, `tally`, or `decide` for the last five together.
    step: String,
    ms: f64,
    waited_for: WaitedFor,
    /// For people to read.
    detail: String,
}

#[derive(ToSchema)]
struct WaitedFor {
    /// Shards, decision groups or the catalog.
    groups: Option<Vec<String>>,
    nodes: Option<Vec<String>>,
    partition: Option<String>,
    key: Option<String>,
    /// The transaction that held the key.
    held_by: Option<Id>,
    /// How many were waiting for the key, this one included.
    in_line: Option<u16>,
    /// How long a write to the decision leader's own log took meanwhile.
    sync_ms: Option<u16>,
}

pub fn reason() -> Object {
    let about = "`conflict`, `busy`, `unavailable`, `disk_full` and `cancelled` are worth a new try, \
            under a new id. The others are true of committed data.";
    let names = Reason::ALL.map(Reason::as_str);
    let schema = Object::builder().schema_type(Type::String).enum_values(Some(names));
    schema.description(Some(about)).build()
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Timeout {
    timeout_ms: Option<TimeoutMs>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Began {
    /// What `/v1/timestamps?at=now` gave for this call. The call then does nothing if it arrives after one that takes it back.
    began: Option<Timestamp>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct IdempotencyKey {
    /// Another place for the transaction's `id`. If both are given, they must be equal.
    #[param(rename = "Idempotency-Key", nullable = false)]
    key: Option<String>,
}
