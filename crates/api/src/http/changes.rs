//! The change feed over HTTP.

use std::{sync::Arc, time::Duration};

use axum::extract::Extension;
use axum::{Json, http::Uri, response::IntoResponse};
use ledgerline_model::{self as model, Invalid, Timestamp, TxnId};
use serde::Serialize;
use utoipa::ToSchema;

use super::decode::{in_query, number_in_query};
use super::{requests, schemas, sent_op::SentOp, verbatim::Verbatim};
use crate::Api;
use crate::auth::caller::Caller;
use crate::changes::Subscription;
use crate::problem::Problem;

/// Proxies commonly give up on a response after a minute.
const LONGEST_WAIT_MS: u32 = 30_000;

#[derive(Serialize, ToSchema)]
pub struct Changes {
    /// In commit order.
    #[schema(value_type = Vec<Change>)]
    transactions: Vec<Verbatim>,
    /// The next page's `after`. Nothing else has committed, or ever will, at or below it.
    #[schema(value_type = schemas::Timestamp)]
    through: Timestamp,
    /// It is above every commit that was acknowledged before the request. If `through` is less, there is more.
    #[schema(value_type = schemas::Timestamp)]
    latest: Timestamp,
}

/// A committed transaction, with its operations on the stores that were asked for.
#[derive(Serialize, ToSchema)]
pub struct Change {
    #[schema(value_type = schemas::Id)]
    id: TxnId,
    #[schema(value_type = schemas::Timestamp)]
    timestamp: Timestamp,
    #[schema(value_type = Vec<requests::Op>)]
    ops: Vec<SentOp>,
}

impl From<model::Committed> for Change {
    fn from(model::Committed { id, timestamp, ops }: model::Committed) -> Self {
        Self { id, timestamp, ops: ops.into_iter().map(SentOp).collect() }
    }
}

/// The change feed
///
/// The transactions that committed after a timestamp, in order, each whole and once.
#[utoipa::path(get, path = "/v1/changes",
    params(
        ("after" = Option<String>, Query, nullable = false, pattern = "^(now|[0-9a-f]{16})$",
            description = "A page's `through`, any other timestamp, or `now`. Without it, the cluster's beginning."),
        ("wait_ms" = Option<u32>, Query, maximum = 30000, nullable = false,
            description = "How long to wait for a transaction, if there is none yet."),
        ("stores" = Option<String>, Query, nullable = false, example = "seats,orders",
            description = "Without it, all that the token may read."),
        ("partition_prefix" = Option<String>, Query, nullable = false, min_length = 1, example = "gala/",
            description = "Only the operations on partitions that begin so, and the transfers from or to such accounts."),
        ("limit" = Option<u32>, Query, minimum = 1, maximum = 10000, nullable = false),
    ),
    responses((status = 200, description = "A page, which may be empty.", body = Changes)),
)]
pub async fn changes(
    api: Api,
    Extension(caller): Extension<Caller>,
    uri: Uri,
) -> Result<impl IntoResponse, Problem> {
    let after = match in_query::<String>(&uri, "after", "")?.as_deref() {
        Some("now") => None,
        _ => Some(in_query(&uri, "after", "must be a timestamp, or `now`")?.unwrap_or_default()),
    };
    let wait_ms = number_in_query(&uri, "wait_ms")?.unwrap_or(0);
    if wait_ms > LONGEST_WAIT_MS {
        return Err(Invalid::new("wait_ms", format!("must be at most {LONGEST_WAIT_MS}")).into());
    }
    let stores = in_query::<String>(&uri, "stores", "")?;
    let stores = stores.iter().flat_map(|it| it.split(',')).map(String::from).collect();
    let (prefix, limit) =
        (in_query(&uri, "partition_prefix", "")?, number_in_query(&uri, "limit")?);
    let wanted = Arc::new(Subscription { caller, stores, prefix, limit });
    let encode = |it| serde_json::to_string(&Change::from(it)).map(Verbatim);
    let model::Changes { transactions, through, latest } =
        api.next_changes(&wanted, after, Duration::from_millis(wait_ms.into()), encode).await?;
    let transactions =
        transactions.into_iter().collect::<Result<_, _>>().map_err(Problem::garbled)?;
    Ok(Json(Changes { transactions, through, latest }))
}
