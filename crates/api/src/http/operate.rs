//! What operators and their tools ask: health, status, locks, and orders to one node.

use std::cmp::Reverse;

use axum::http::{StatusCode, Uri};
use axum::{Json, extract::State};
use futures_util::future::join_all;
use ledgerline_model::overview::{ClusterStatus, Digest, Locks, ShardLock};
use ledgerline_model::{
    ByGroup, Group, GroupId, Invalid, NodeId, limits,
    status::{LockHolder, NodeStatus},
};
use ledgerline_protocol::{Admin, Request, Response};
use serde::Serialize;
use utoipa::ToSchema;

use super::decode::{Segment, flag_in_query, number_in_query};
use crate::problem::Problem;
use crate::{Api, STATUS_TIMEOUT};

const LOCKS_DEFAULT: u32 = 100;
const LOCKS: u32 = 1_000;

/// The order was carried out.
#[derive(Serialize, ToSchema)]
pub struct Done {}

/// Is the node alive?
///
/// It is unless its core thread is stuck. An overloaded node, or one that is cut off, is alive.
#[utoipa::path(get, path = "/healthz", responses(
    (status = 200, description = "It is.", body = str),
    (status = 503, description = "Its core thread has taken no turn for a second.", body = str),
))]
pub async fn healthz(State(api): State<Api>) -> (StatusCode, &'static str) {
    if api.node.is_turning().await {
        (StatusCode::OK, "ok\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "the core thread is stuck\n")
    }
}

/// Can this node do its work?
///
/// It can once each of its replicas is sound and knows a leader.
#[utoipa::path(get, path = "/readyz", responses(
    (status = 200, description = "It can.", body = str),
    (status = 503, description = "It cannot. `/v1/node` says why.", body = str),
))]
pub async fn readyz(State(api): State<Api>) -> (StatusCode, &'static str) {
    if api.is_ready().await {
        (StatusCode::OK, "ready\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready: /v1/node says why\n")
    }
}

/// The whole cluster
///
/// Leaders, lag, in-doubt transactions, and the own status of each node that answers in time.
#[utoipa::path(get, path = "/v1/status", responses(
    (status = 200, description = "`in_doubt`, `groups` and `nodes`.", body = Object),
))]
pub async fn status(State(api): State<Api>) -> Json<ClusterStatus> {
    Json(api.cluster_status().await)
}

/// Who holds keys, and who waits for them
#[utoipa::path(get, path = "/v1/locks",
    params(("limit" = Option<u32>, Query, minimum = 1, maximum = 1000, nullable = false)),
    responses((status = 200, description = "`locks`, oldest first, and `silent`.", body = Object)),
)]
pub async fn locks(State(api): State<Api>, uri: Uri) -> Result<Json<Locks>, Problem> {
    let limit = locks_limit(&uri)?;
    let leaders = match api.node.call(Request::Leaders, STATUS_TIMEOUT).await {
        Response::Leaders(leaders, _) => ByGroup::from(leaders),
        other => return Err(other.into()),
    };
    let topology = api.topology();
    let shards = topology.shards().iter().map(|it| (it, leaders[it.id]));
    Ok(Json(api.locks_of(shards.collect(), limit).await))
}

/// Who holds keys on this node
///
/// Only a shard's leader has any. It answers even if no coordinator can reach it.
#[utoipa::path(get, path = "/v1/node/locks",
    params(("limit" = Option<u32>, Query, minimum = 1, maximum = 1000, nullable = false)),
    responses((status = 200, description = "Holders and waiters, oldest first.", body = [Object])),
)]
pub async fn node_locks(
    State(api): State<Api>,
    uri: Uri,
) -> Result<Json<Vec<LockHolder>>, Problem> {
    match api.ask_me(Admin::Locks { limit: locks_limit(&uri)? }).await {
        Response::Locks(holders) => Ok(Json(holders)),
        other => Err(other.into()),
    }
}

fn locks_limit(uri: &Uri) -> Result<u32, Problem> {
    match number_in_query(uri, "limit")?.unwrap_or(LOCKS_DEFAULT) {
        limit @ 1..=LOCKS => Ok(limit),
        _ => Err(Invalid::new("limit", format!("must be from 1 to {LOCKS}")).into()),
    }
}

/// This node
#[utoipa::path(get, path = "/v1/node", responses(
    (status = 200, description = "Each replica's standing, log and counters.", body = Object),
))]
pub async fn node(State(api): State<Api>) -> Result<Json<NodeStatus>, Problem> {
    match api.ask_me(Admin::Status).await {
        Response::Status(status) => Ok(Json(*status)),
        other => Err(other.into()),
    }
}

/// Drain this node
///
/// It hands over every leadership, and takes none until it restarts.
#[utoipa::path(post, path = "/v1/node/drain", responses((status = 200, description = "Done.", body = Done)))]
pub async fn drain(api: Api) -> Result<Json<Done>, Problem> {
    done(api.ask_me(Admin::Drain).await)
}

/// Bootstrap a replica
///
/// Declares that its empty disk is new rather than lost. The group forms once all three of its
/// replicas have been told. Does nothing to a disk that was ever in use.
#[utoipa::path(post, path = "/v1/node/groups/{group}/bootstrap",
    params(("group" = String, Path, example = "catalog")),
    responses((status = 200, description = "Done.", body = Done)),
)]
pub async fn bootstrap(api: Api, group: Segment) -> Result<Json<Done>, Problem> {
    let group = api.my_group(group)?;
    // The operator's copy of the cluster file may be from before the restore.
    if api.topology().file().restore.is_some() {
        let problem =
            "was formed by a restore. Start each node on the directory that the restore wrote";
        return Err(Invalid::new("cluster", problem).into());
    }
    done(api.ask_me(Admin::Bootstrap(group)).await)
}

/// Vouch for a replica's disk
///
/// The replica stops waiting to learn whether its disk is current, or a halted group's leader goes on
/// without what is lost. That can lose commits, so it is rejected unless `accept_loss` is true. The
/// exception is a shard's replica that has lost data, while all answer and another has all that is known.
#[utoipa::path(post, path = "/v1/node/groups/{group}/vouch",
    params(
        ("group" = String, Path, example = "catalog"),
        ("accept_loss" = Option<bool>, Query, nullable = false),
    ),
    responses((status = 200, description = "Done.", body = Done)),
)]
pub async fn vouch(api: Api, group: Segment, uri: Uri) -> Result<Json<Done>, Problem> {
    let word = if flag_in_query(&uri, "accept_loss")? { Admin::Vouch } else { Admin::VouchIfSafe };
    done(api.ask_me(word(api.my_group(group)?)).await)
}

/// Vouch for a replica that has only rebooted
///
/// Your word that its disk was not restored or rolled back. If it was, commits can be lost. Rejected
/// unless the replica waits for the others and has found nothing wrong with its own disk. So it never
/// accepts a loss that is known, whatever has happened since you last looked.
#[utoipa::path(post, path = "/v1/node/groups/{group}/vouch-rebooted",
    params(("group" = String, Path, example = "catalog")),
    responses((status = 200, description = "Done.", body = Done)),
)]
pub async fn vouch_rebooted(api: Api, group: Segment) -> Result<Json<Done>, Problem> {
    done(api.ask_me(Admin::VouchRebooted(api.my_group(group)?)).await)
}

/// Vouch for a rebooted replica whose last write is broken
///
/// As for one that has only rebooted, but its log may end in a write that is not intact. If the power
/// cut tore that write, nothing is lost. If it was damaged later, its commits can be.
#[utoipa::path(post, path = "/v1/node/groups/{group}/vouch-torn",
    params(("group" = String, Path, example = "catalog")),
    responses((status = 200, description = "Done.", body = Done)),
)]
pub async fn vouch_torn(api: Api, group: Segment) -> Result<Json<Done>, Problem> {
    done(api.ask_me(Admin::VouchTorn(api.my_group(group)?)).await)
}

/// Clear a loss
///
/// Your word that you have dealt with the loss of this id, which the group then reports no longer. It
/// repairs nothing. It does nothing unless this replica reports that loss.
#[utoipa::path(post, path = "/v1/node/groups/{group}/clear-loss",
    params(("group" = String, Path, example = "catalog"), ("loss" = u64, Query, maximum = 4294967295u32)),
    responses((status = 200, description = "Done.", body = Done)),
)]
pub async fn clear_loss(api: Api, group: Segment, uri: Uri) -> Result<Json<Done>, Problem> {
    let id = number_in_query(&uri, "loss")?.ok_or(Invalid::new("loss", "is missing"))?;
    done(api.ask_me(Admin::ClearLoss(api.my_group(group)?, id)).await)
}

/// A digest of a replica's data
///
/// Replicas at the same index have the same digest. This reads all of the data in the background.
/// Only in a quiet cluster do the replicas stay at one index for long enough to be compared.
#[utoipa::path(get, path = "/v1/node/groups/{group}/digest",
    params(("group" = String, Path, example = "catalog")),
    responses((status = 200, description = "`applied_index` and `digest`.", body = Object)),
)]
pub async fn digest(api: Api, group: Segment) -> Result<Json<Digest>, Problem> {
    let request = Request::Admin(api.me, Admin::Digest(api.my_group(group)?));
    match api.node.call(request, limits::TIMEOUT).await {
        Response::Digest { applied_index, digest } => {
            Ok(Json(Digest { applied_index, digest: format!("{digest:016x}") }))
        }
        other => Err(other.into()),
    }
}

impl Api {
    pub(super) async fn cluster_status(&self) -> ClusterStatus {
        let topology = self.topology();
        let statuses = join_all(topology.nodes().map(|node| self.status_of(node))).await;
        ClusterStatus::new(&topology, statuses)
    }

    /// Each shard comes with its leader, if one is known.
    pub(super) async fn locks_of(
        &self,
        shards: Vec<(&Group, Option<NodeId>)>,
        limit: u32,
    ) -> Locks {
        let ask = async |leader: Option<NodeId>| {
            let request = Request::Admin(leader?, Admin::Locks { limit });
            Some(self.node.call(request, STATUS_TIMEOUT).await)
        };
        let questions: Vec<_> = shards.iter().map(|(_, leader)| ask(*leader)).collect();
        let (responses, mut all) = (join_all(questions).await, Locks::default());
        for ((shard, _), response) in shards.iter().zip(responses) {
            let named = |holder| ShardLock { shard: shard.name.clone(), holder };
            match response {
                Some(Response::Locks(holders)) => all.locks.extend(holders.into_iter().map(named)),
                _ => all.silent.push(shard.name.clone()),
            }
        }
        all.locks.sort_by_key(|lock| Reverse(lock.holder.age_ms));
        all.locks.truncate(limit as usize);
        all
    }

    pub(super) async fn ask_me(&self, admin: Admin) -> Response {
        self.node.call(Request::Admin(self.me, admin), limits::TIMEOUT_DEFAULT).await
    }

    pub(super) fn my_group(&self, Segment(name): Segment) -> Result<GroupId, Invalid> {
        let topology = self.topology();
        let mine = || topology.groups_of(self.me);
        mine().find(|group| group.name == name).map(|group| group.id).ok_or_else(|| {
            let names: Vec<_> = mine().map(|group| group.name.as_str()).collect();
            Invalid::new("group", format!("must be one of this node's: {}", names.join(", ")))
        })
    }
}

pub(super) fn done(response: Response) -> Result<Json<Done>, Problem> {
    match response {
        Response::Done => Ok(Json(Done {})),
        other => Err(other.into()),
    }
}
