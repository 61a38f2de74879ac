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
#[into_params(parameter_in = Header)]
pub struct IdempotencyKey {
    /// Another place for the transaction's `id`. If both are given, they must be equal.
    #[param(rename = "Idempotency-Key", nullable = false)]
    key: Option<String>,
}
