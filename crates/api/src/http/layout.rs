//! The layout, and the changes that operators make to it.

use axum::{Json, http::Uri};
use futures_util::future::join_all;
use ledgerline_model::layout::{Change, Layout, NewHomes, NewHost};
use ledgerline_model::{Invalid, NodeId, limits};
use ledgerline_protocol::{Order, Request, StampedOrder};
use ledgerline_security::tls;

use super::decode::{self, Body};
use super::operate::{Done, done};
use super::schemas;
use crate::Api;
use crate::coordinators::Coordinators;
use crate::problem::Problem;

/// Every node keeps each authority, and one certificate takes a tenth of this.
const AUTHORITY_BYTES: usize = 8 << 10;

/// The layout
///
/// The nodes, stores and groups, as this coordinator last heard of them. It needs no leader to answer.
#[utoipa::path(get, path = "/v1/layout", responses(
    (status = 200, description = "`version`, `nodes`, `stores` and `groups`.", body = Object),
))]
pub async fn layout(api: Api) -> Json<Layout> {
    Json(api.topology().layout().clone())
}

/// The coordinators
///
/// Whom else a client can call. Ask again when an answer's header `Ledgerline-Layout` changes.
#[utoipa::path(get, path = "/v1/coordinators", responses(
    (status = 200, description = "As this coordinator last heard.", body = Coordinators),
))]
pub async fn coordinators(api: Api) -> Json<Coordinators> {
    Json(Coordinators::of(&api.topology()))
}

/// Add a store
///
/// It is placed on the spares that answer, and takes requests once the layout no longer says `is_forming`.
/// To repeat the request changes nothing.
#[utoipa::path(post, path = "/v1/layout/stores",
    request_body(content = Object, example = json!({"name": "gifts", "type": "kv", "shards": 2})),
    responses((status = 200, description = "The layout has it.", body = Done)),
)]
pub async fn add_store(api: Api, body: Body) -> Result<Json<Done>, Problem> {
    let store = decode::object(&body.0)?;
    drop(body);
    reshape(&api, Change::AddStore(store, answering_spares(&api).await)).await
}

/// Split a shard, or merge two
///
/// New shards are placed on the spares that answer. The layout's `successions` say how far they have come. With
/// `"cancel": true`, a change that is not committed yet is given up. To repeat the request changes nothing.
#[utoipa::path(post, path = "/v1/layout/successions", params(schemas::Began),
    request_body(content = Object, example = json!({"shards": ["seats-0"]})),
    responses((status = 200, description = "The layout has it.", body = Done)),
)]
pub async fn replace_shards(api: Api, uri: Uri, body: Body) -> Result<Json<Done>, Problem> {
    let shards = decode::object(&body.0)?;
    drop(body);
    reshape_as_begun(&api, &uri, Change::Replace(shards, answering_spares(&api).await)).await
}

async fn answering_spares(api: &Api) -> Vec<NodeId> {
    let statuses = join_all(api.topology().spares().map(|spare| api.status_of(spare))).await;
    statuses.into_iter().flatten().map(|status| status.node).collect()
}

/// Add a host's spares
///
/// `ledgerline host add` makes their keys, and calls this with the root token. To repeat the request changes nothing.
#[utoipa::path(post, path = "/v1/layout/hosts",
    request_body(content = Object,
        example = json!({"spares": [{"name": "spare-0", "peer": "d:7400", "api": "d:7401"}]})),
    responses((status = 200, description = "The layout has them.", body = Done)),
)]
pub async fn add_host(api: Api, body: Body) -> Result<Json<Done>, Problem> {
    reshape(&api, Change::AddHost(new_host(&api, body)?)).await
}

/// Add a host's coordinators
///
/// Like a host's spares. They take requests at once, and the replicas of coordinators that are lost or removed.
#[utoipa::path(post, path = "/v1/layout/coordinators",
    request_body(content = Object,
        example = json!({"spares": [{"name": "coordinator-5", "peer": "d:7410", "api": "d:7411"}]})),
    responses((status = 200, description = "The layout has them.", body = Done)),
)]
pub async fn add_coordinators(api: Api, body: Body) -> Result<Json<Done>, Problem> {
    reshape(&api, Change::AddCoordinators(new_host(&api, body)?)).await
}

/// Remove a host or some nodes
///
/// `host` may also name nodes, with commas. Its replicas move to other nodes, and then its nodes' pool in the layout becomes `removed`. The request is
/// rejected if a replica would have nowhere to go. To repeat it changes nothing, and `cancel` takes it back.
#[utoipa::path(post, path = "/v1/layout/removals", params(schemas::Began),
    request_body(content = Object, example = json!({"host": "d", "cancel": false})),
    responses((status = 200, description = "The layout says that its nodes are leaving.", body = Done)),
)]
pub async fn remove_host(api: Api, uri: Uri, body: Body) -> Result<Json<Done>, Problem> {
    let host = decode::object(&body.0)?;
    drop(body);
    reshape_as_begun(&api, &uri, Change::RemoveHost(host)).await
}

/// Choose where leaders live
///
/// Each group is led in the first of these zones where it has a member that is well. With none, leaders are
/// spread over all zones. To repeat the request changes nothing.
#[utoipa::path(post, path = "/v1/layout/homes",
    request_body(content = Object, example = json!({"zones": ["east", "mid"]})),
    responses((status = 200, description = "The layout has them. The leaders move within seconds.", body = Done)),
)]
pub async fn set_homes(api: Api, body: Body) -> Result<Json<Done>, Problem> {
    let homes: NewHomes = decode::object(&body.0)?;
    drop(body);
    // A leader of the earlier build could not even read the change.
    homes.check(api.topology().layout())?;
    reshape(&api, Change::SetHomes(homes)).await
}

fn new_host(api: &Api, body: Body) -> Result<NewHost, Problem> {
    let host: NewHost = decode::object(&body.0)?;
    if let Some(authority) = &host.authority
        && (authority.len() > AUTHORITY_BYTES || tls::check_authority(authority).is_err())
    {
        return Err(
            Invalid::new("authority", "must be a certificate in PEM, without its key").into()
        );
    }
    Ok(match &api.topology().file().security {
        Some(security) => host.allowed_by(&security.root_token),
        None => host,
    })
}

pub(super) async fn reshape(api: &Api, change: Change) -> Result<Json<Done>, Problem> {
    done(api.node.call(Request::Reshape(change.into()), limits::TIMEOUT_DEFAULT).await)
}

/// For a change that another can take back. A gateway's own timestamp cannot show how long the request took to reach it.
pub(super) async fn reshape_as_begun(
    api: &Api,
    uri: &Uri,
    change: Change,
) -> Result<Json<Done>, Problem> {
    let Some(at) = decode::in_query(uri, "began", "must be a timestamp")? else {
        return reshape(api, change).await;
    };
    let (order, patience) = (Order::Reshape(change.into()), limits::TIMEOUT_DEFAULT);
    done(
        api.node
            .call(Request::Stamped(StampedOrder { order, at, patience }.into()), patience)
            .await,
    )
}
