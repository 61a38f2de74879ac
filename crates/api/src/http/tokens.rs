//! Creating, listing and revoking tokens. The registry holds only their hashes.

use axum::{Json, extract::State};
use ledgerline_model::access::{Grant, TokenEntry};
use ledgerline_model::{Invalid, Topology, limits};
use ledgerline_protocol::{Registry, Request, Response};
use ledgerline_security::Token;
use serde::Serialize;
use utoipa::ToSchema;

use super::decode::{self, Body, Segment};
use super::operate::{Done, done};
use crate::keyring::{APP_PREFIX, REGISTRY_PREFIX, SETTLING, former_apps, grants};
use crate::{Api, http::Problem};

/// A token's id is the start of its hash.
const ID_DIGITS: usize = 16;
const APP_BYTES: usize = 64;
/// Names are never removed from the registry, so they must leave most of it to the tokens.
const FORMER_APPS: usize = 256;

#[derive(Serialize, ToSchema)]
pub struct Created {
    /// What to revoke it by.
    id: String,
    /// The secret. It is told only this once.
    token: String,
}

/// Create a token
///
/// `app` names the application, whose tokens share its transaction ids. `permissions` are any of
/// `read:STORE`, `write:STORE`, `overdraft:STORE`, `metrics`, `monitor` and `admin`.
#[utoipa::path(post, path = "/v1/tokens",
    request_body(content = Object, example = json!({"app": "shop", "permissions": ["read:seats"]})),
    responses((status = 200, description = "It works at every coordinator.", body = Created)),
)]
pub async fn create(State(api): State<Api>, body: Body) -> Result<Json<Created>, Problem> {
    let grant: Grant = decode::object(&body.0)?;
    check(&grant, &api.topology)?;
    let token = Token::generate();
    let hash = token.hash();
    let _ = register(&api, &hash, Some(&grant)).await?;
    Ok(Json(Created { id: hash[..ID_DIGITS].into(), token: token.reveal() }))
}

/// List the tokens
#[utoipa::path(get, path = "/v1/tokens", responses(
    (status = 200, description = "Each with its `id`, `app` and `permissions`.", body = [Object]),
))]
pub async fn list(State(api): State<Api>) -> Result<Json<Vec<TokenEntry>>, Problem> {
    let entry = |(hash, grant): (&str, _)| TokenEntry { id: hash[..ID_DIGITS].into(), grant };
    Ok(Json(grants(&registry(&api).await?).map(entry).collect()))
}

/// Revoke a token
///
/// Every coordinator that can reach the catalog then refuses it, also on open streams. One that
/// cannot stops letting it at data within ten seconds.
#[utoipa::path(delete, path = "/v1/tokens/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "Done.", body = Done)),
)]
pub async fn revoke(State(api): State<Api>, Segment(id): Segment) -> Result<Json<Done>, Problem> {
    let registry = registry(&api).await?;
    let found = grants(&registry).find(|(hash, _)| hash[..ID_DIGITS] == id);
    let (hash, grant) =
        found.ok_or_else(|| Invalid::new("id", "is not that of a token in force"))?;
    remember(&api, &registry, grant.app).await;
    register(&api, hash, None).await
}

/// Lets an operator go on naming the application. A failure must not stop a revocation, and costs
/// little: a new token for the application makes its name known again.
async fn remember(api: &Api, registry: &Registry, app: String) {
    if former_apps(registry).all(|it| it != app) && former_apps(registry).count() < FORMER_APPS {
        let (name, value) = (format!("{APP_PREFIX}{app}"), Some(Default::default()));
        api.node.call(Request::Register { name, value }, limits::TIMEOUT_DEFAULT).await;
    }
}

fn check(Grant { app, permissions }: &Grant, topology: &Topology) -> Result<(), Invalid> {
    if topology.file().security.is_none() {
        return Err(Invalid::new(
            "cluster",
            "has no authentication, so a token would mean nothing",
        ));
    }
    if !(1..=APP_BYTES).contains(&app.len()) || !app.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(Invalid::new("app", format!("must be 1 to {APP_BYTES} visible characters")));
    }
    let mut stores = permissions.iter().filter_map(|permission| permission.store());
    match stores.find(|store| topology.store_named(store).is_none()) {
        Some(store) => Err(Invalid::new("permissions", format!("there is no store `{store:.64}`"))),
        None => Ok(()),
    }
}

async fn registry(api: &Api) -> Result<Registry, Problem> {
    match api.node.call(Request::Registry, limits::TIMEOUT_DEFAULT).await {
        Response::Registry(registry) => Ok(registry),
        other => Err(other.into()),
    }
}

/// Returns once the coordinators have had time to fetch the change.
async fn register(api: &Api, hash: &str, grant: Option<&Grant>) -> Result<Json<Done>, Problem> {
    let value = grant.map(|grant| serde_json::to_vec(grant).expect("plain data").into());
    let request = Request::Register { name: format!("{REGISTRY_PREFIX}{hash}"), value };
    let done = done(api.node.call(request, limits::TIMEOUT_DEFAULT).await)?;
    tokio::time::sleep(SETTLING).await;
    Ok(done)
}
