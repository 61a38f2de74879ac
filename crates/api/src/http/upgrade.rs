//! The end of a rolling upgrade. The layout has how far it has come, so any coordinator can go on with it.

use std::time::Duration;

use axum::Json;
use futures_util::future::join_all;
use ledgerline_model::layout::{Change, Versions};
use ledgerline_model::{Invalid, limits};
use ledgerline_protocol::{Response, Unavailable};
use tokio::time::{Instant, sleep};

use super::layout::reshape;
use crate::Api;
use crate::problem::Problem;

/// For a layout to reach every node.
const POLL: Duration = Duration::from_millis(50);

/// Finish an upgrade
///
/// Makes the cluster version of the nodes' build active, after which no node can be rolled back. It is rejected
/// unless every node answers, and runs that build. To repeat the request changes nothing.
#[utoipa::path(post, path = "/v1/layout/upgrade", responses(
    (status = 200, description = "The versions that are `required` and `active`.", body = Object),
))]
pub async fn finish_upgrade(api: Api) -> Result<Json<Versions>, Problem> {
    let deadline = Instant::now() + limits::TIMEOUT_DEFAULT;
    let mut has_acted = false;
    while Instant::now() < deadline {
        let topology = api.topology();
        let versions = topology.layout().versions;
        let statuses = join_all(topology.nodes().map(|node| api.status_of(node))).await;
        let newest = statuses.iter().flatten().map(|it| it.newest_version).max();
        let Some(newest) = newest.map(|it| it.max(versions.required)) else { break };
        if newest <= versions.active {
            return Ok(Json(versions));
        }
        let obstacles = topology.nodes().zip(&statuses).filter_map(|(node, status)| {
            let name = &topology.node(node).name;
            match status {
                None => Some(format!("{name} does not answer")),
                Some(it) if it.newest_version < newest => {
                    Some(format!("{name} has an older build"))
                }
                Some(_) => None,
            }
        });
        let obstacles = Vec::from_iter(obstacles).join(", ");
        if !obstacles.is_empty() {
            // A rejection says that nothing has changed, and so that the nodes can still be rolled back.
            if has_acted {
                break;
            }
            let mut problem = format!("all must run a build of version {newest}, but {obstacles}");
            if versions.required > versions.active {
                problem += ". An earlier call has ruled out going back";
            }
            return Err(Invalid::new("nodes", problem).into());
        }
        if versions.required < newest {
            _ = reshape(&api, Change::Upgrade(Versions { required: newest, ..versions })).await?;
            has_acted = true;
        } else if statuses.iter().flatten().all(|it| it.layout >= topology.version()) {
            // A node has the required version on its disk before it tells of such a layout.
            _ = reshape(&api, Change::Upgrade(Versions { active: newest, ..versions })).await?;
        }
        sleep(POLL).await;
    }
    Err(Response::Unavailable(Unavailable::TimedOut).into())
}
