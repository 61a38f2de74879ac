//! The limit on old disks. A higher one is in force only once every coordinator has stored it.

use std::time::Duration;

use axum::{Json, http::Uri};
use futures_util::future::join_all;
use ledgerline_model::layout::{Change, Unconfirmed};
use tokio::time::{Instant, sleep};

use super::decode::{self, Body};
use super::{layout::reshape_as_begun, schemas};
use crate::Api;
use crate::problem::Problem;

/// For a layout to reach every coordinator.
const PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);

/// Limit the old disks
///
/// Says how many coordinators may be on old copies of their disks at once, or with null that any minority may.
/// An earlier, lower number may still apply until `unconfirmed` is empty. To repeat the request changes nothing.
#[utoipa::path(post, path = "/v1/layout/old-disks", params(schemas::Began),
    request_body(content = Object, example = json!({"old_disks": null})),
    responses((status = 200, description = "The layout has it. `unconfirmed` names the coordinators that may not.", body = Object)),
)]
pub async fn limit_old_disks(api: Api, uri: Uri, body: Body) -> Result<Json<Unconfirmed>, Problem> {
    let limit = decode::object(&body.0)?;
    drop(body);
    _ = reshape_as_begun(&api, &uri, Change::OldDisks(limit)).await?;
    let deadline = Instant::now() + PATIENCE;
    loop {
        let topology = api.topology();
        let nodes = topology.coordinators();
        let statuses = join_all(nodes.iter().map(|&node| api.status_of(node))).await;
        // The leader that has answered is one of them, and none tells of such a layout before it is on its disk.
        // This node's own may be stale, and list too few. It then waits for itself.
        let versions = Vec::from_iter(statuses.iter().map(|it| it.as_ref().map(|it| it.layout)));
        let latest = versions.iter().copied().max().flatten().max(Some(topology.version()));
        let behind = nodes.iter().zip(&versions).filter(|(_, version)| **version < latest);
        let unconfirmed = Vec::from_iter(behind.map(|(&it, _)| topology.node(it).name.clone()));
        let is_current = latest == Some(topology.version());
        if unconfirmed.is_empty() && is_current
            || !unconfirmed.is_empty() && Instant::now() >= deadline
        {
            return Ok(Json(Unconfirmed { unconfirmed }));
        }
        sleep(POLL).await;
    }
}
