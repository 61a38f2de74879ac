//! Creating, listing and revoking tokens. The registry holds only their hashes.

use axum::{Extension, Json, http::Uri};
use ledgerline_model::access::{Grant, REGISTRY_PREFIX, STOLEN_PREFIX, TokenEntry, TokenId};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{Invalid, Rejection, Topology, limits};
use ledgerline_protocol::timing::TOKEN_SETTLING;
use ledgerline_protocol::{Registry, Request, Response, Unavailable, removals};
use ledgerline_security::Token;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::decode::{self, Body, Segment, flag_in_query};
use super::operate::{Done, done};
use crate::Api;
use crate::auth::caller::Caller;
use crate::auth::keyring::{APP_PREFIX, former_apps, grants};
use crate::problem::Problem;

const ID_DIGITS: usize = TokenId::DIGITS;
const APP_BYTES: usize = 64;
/// Names are never removed from the registry, so they must leave most of it to the tokens.
const FORMER_APPS: usize = 256;
/// Nor are stolen tokens' ids.
const STOLEN_TOKENS: usize = 512;
/// A creation begins again if any token is revoked meanwhile.
const TRIES: usize = 8;

#[derive(Serialize, ToSchema)]
pub struct Created {
    /// What to revoke it by.
    id: String,
    /// The secret. It is told only this once.
    token: String,
}

#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes a `Grant`")]
struct NewToken {
    app: String,
    permissions: Vec<String>,
}

/// Create a token
///
/// `app` names the application, whose tokens share its transaction ids. `permissions` are any of
/// `read:STORE`, `write:STORE`, `open:STORE`, `debit:STORE`, `credit:STORE` and `overdraft:STORE`, each
/// with an optional `:PREFIX` of partitions or accounts, and `metrics`, `monitor` and `admin`.
#[utoipa::path(post, path = "/v1/tokens",
    request_body(content = NewToken, example = json!({"app": "shop", "permissions": ["read:seats"]})),
    responses((status = 200, description = "It works at every coordinator.", body = Created)),
)]
pub async fn create(
    api: Api,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<Created>, Problem> {
    let grant: Grant = decode::object(&body.0)?;
    drop(body);
    check(&grant, &api.topology())?;
    let mut seen = registry(&api).await?;
    for _ in 0..TRIES {
        // The catalog refuses the new token if any has been revoked since `seen`. So its maker is
        // in force at that very instant, however old this node's copy is.
        check_in_force(&caller, &seen)?;
        let token = Token::generate();
        let hash = token.hash();
        check_size(&grant, &hash)?;
        let response = register(&api, &caller, &hash, Some(&grant), &seen).await;
        if matches!(response, Response::Rejected(Rejection::Invalid(_))) {
            let before = removals(&seen);
            seen = registry(&api).await?;
            // Of two copies of one request, the first may have been in time.
            if grants(&seen).all(|(other, _)| other != hash) {
                if removals(&seen) == before {
                    return Err(full().into());
                }
                continue;
            }
        } else {
            let _ = done(response)?;
        }
        sleep(TOKEN_SETTLING).await;
        return Ok(Json(Created { id: hash[..ID_DIGITS].into(), token: token.reveal() }));
    }
    Err(Response::Unavailable(Unavailable::Overloaded).into())
}

/// List the tokens
#[utoipa::path(get, path = "/v1/tokens", responses(
    (status = 200, description = "Each with its `id`, `app` and `permissions`.", body = [Object]),
))]
pub async fn list(api: Api) -> Result<Json<Vec<TokenEntry>>, Problem> {
    let entry = |(hash, grant): (&str, _)| TokenEntry { id: hash[..ID_DIGITS].into(), grant };
    Ok(Json(grants(&registry(&api).await?).map(entry).collect()))
}

/// The token is revoked.
#[derive(Serialize, ToSchema)]
pub struct Revoked {
    /// What is left to do after a theft, in words that may change.
    warning: String,
}

/// Revoke a token
///
/// Every coordinator that can reach the catalog then refuses it, also on open streams. One that
/// cannot stops letting it at data within ten seconds.
///
/// **The timers that it has set still fire**, while another token of its application allows them. If it
/// was stolen, go on to `DELETE /v1/tokens/{id}/timers`.
#[utoipa::path(delete, path = "/v1/tokens/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "Done.", body = Revoked)),
)]
pub async fn revoke(
    api: Api,
    Extension(caller): Extension<Caller>,
    Segment(id): Segment,
) -> Result<Json<Revoked>, Problem> {
    let registry = registry(&api).await?;
    let found = grants(&registry).find(|(hash, _)| hash[..ID_DIGITS] == id);
    let (hash, grant) =
        found.ok_or_else(|| Invalid::new("id", "is not that of a token in force"))?;
    remember(&api, registry.clone(), grant.app).await;
    let _ = done(register(&api, &caller, hash, None, &registry).await)?;
    sleep(TOKEN_SETTLING).await;
    let warning =
        format!("Its timers still fire. If it was stolen, send DELETE /v1/tokens/{id}/timers");
    Ok(Json(Revoked { warning }))
}

/// Stop a stolen token's timers
///
/// Each timer that this revoked token has set fails as `cancelled` when it is due. That cannot be undone.
/// It must be among this cluster's latest 2,048 revocations, unless `unlisted` is true. A restored cluster
/// lists none of the old one's.
#[utoipa::path(delete, path = "/v1/tokens/{id}/timers",
    params(("id" = String, Path), ("unlisted" = Option<bool>, Query, nullable = false)),
    responses((status = 200, description = "Done.", body = Done)),
)]
pub async fn stop_timers(
    api: Api,
    Extension(caller): Extension<Caller>,
    Segment(id): Segment,
    uri: Uri,
) -> Result<Json<Done>, Problem> {
    let (id, topology): (TokenId, _) = (id.parse()?, api.topology());
    let may_be_unlisted = flag_in_query(&uri, "unlisted")?;
    check_secure(&topology)?;
    if topology.layout().versions.active < ClusterVersion::TIMERS_TOKENS {
        let problem = "names no token in its timers until `upgrade finish`: rename the application";
        return Err(Invalid::new("cluster", problem).into());
    }
    let (name, mut refused_at) = (format!("{STOLEN_PREFIX}{id}"), None);
    for _ in 0..TRIES {
        let seen = registry(&api).await?;
        check_in_force(&caller, &seen)?;
        if grants(&seen).any(|(hash, _)| TokenId::of_hash(hash) == Some(id)) {
            return Err(Invalid::new("id", "is that of a token in force: revoke it first").into());
        }
        if !seen.contains_key(&name) {
            if !may_be_unlisted {
                check_revoked(&api, id).await?;
            }
            check_room_for_a_theft(&seen, refused_at)?;
            let (name, value, removals) = (name.clone(), Some(Default::default()), removals(&seen));
            let request = Request::Register { name, value, removals, by: None };
            let response = api.node.call(request, limits::TIMEOUT_DEFAULT).await;
            if matches!(response, Response::Rejected(Rejection::Invalid(_))) {
                refused_at = Some(removals);
                continue;
            }
            let _ = done(response)?;
        }
        sleep(TOKEN_SETTLING).await;
        return Ok(Json(Done {}));
    }
    Err(Response::Unavailable(Unavailable::Overloaded).into())
}

/// A mistyped id would leave a thief's timers running, and take a place in the registry for good.
async fn check_revoked(api: &Api, id: TokenId) -> Result<(), Invalid> {
    let tag = id.tag();
    let is_listed = || api.topology().layout().revoked.iter().any(|it| it.ends_with(&tag));
    if !is_listed() {
        // The layout that lists it may be on its way.
        sleep(TOKEN_SETTLING).await;
    }
    let problem = "is not among the revoked tokens that this cluster lists. Check it. If it is right, as for one \
        that was revoked before a restore, add `--unlisted`, or `?unlisted=true`";
    is_listed().then_some(()).ok_or_else(|| Invalid::new("id", problem))
}

/// An entry is refused if some token was revoked meanwhile, or else if the registry is full.
fn check_room_for_a_theft(seen: &Registry, refused_at: Option<u64>) -> Result<(), Invalid> {
    if seen.keys().filter(|name| name.starts_with(STOLEN_PREFIX)).count() >= STOLEN_TOKENS {
        let problem = format!("has its {STOLEN_TOKENS} stolen tokens: rename the application");
        return Err(Invalid::new("cluster", problem));
    }
    if refused_at == Some(removals(seen)) { Err(full()) } else { Ok(()) }
}

fn full() -> Invalid {
    let most = limits::REGISTRY_ENTRIES;
    let problem = format!("has its {most} tokens and former applications: revoke some tokens");
    Invalid::new("cluster", problem)
}

fn check_in_force(caller: &Caller, seen: &Registry) -> Result<(), Rejection> {
    let is_listed = |own: &str| grants(seen).any(|(hash, _)| hash == own);
    caller.hash.as_deref().is_none_or(is_listed).then_some(()).ok_or(Rejection::Unauthenticated)
}

/// Keeps the application's name, for its entries and for operators. A failure must not stop a revocation.
async fn remember(api: &Api, mut seen: Registry, app: String) {
    let deadline = Instant::now() + limits::TIMEOUT_DEFAULT;
    while former_apps(&seen).all(|it| it != app) && former_apps(&seen).count() < FORMER_APPS {
        let (name, value) = (format!("{APP_PREFIX}{app}"), Some(Default::default()));
        let request = Request::Register { name, value, removals: removals(&seen), by: None };
        let response = api.node.call(request, limits::TIMEOUT_DEFAULT).await;
        if !matches!(response, Response::Rejected(_)) || Instant::now() >= deadline {
            return;
        }
        // It is refused if another token was revoked meanwhile, or else if the registry is full.
        match registry(api).await {
            Ok(later) if removals(&later) != removals(&seen) => seen = later,
            _ => return,
        }
    }
}

fn check_secure(topology: &Topology) -> Result<(), Invalid> {
    let problem = "has no authentication, so a token would mean nothing";
    topology.file().security.is_some().then_some(()).ok_or_else(|| Invalid::new("cluster", problem))
}

fn check(Grant { app, permissions }: &Grant, topology: &Topology) -> Result<(), Invalid> {
    check_secure(topology)?;
    if !(1..=APP_BYTES).contains(&app.len()) || !app.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(Invalid::new("app", format!("must be 1 to {APP_BYTES} visible characters")));
    }
    let mut stores = permissions.iter().filter_map(|permission| permission.store());
    match stores.find(|store| topology.store_named(store).is_none()) {
        Some(store) => Err(Invalid::new("permissions", format!("there is no store `{store:.64}`"))),
        None => Ok(()),
    }
}

fn check_size(grant: &Grant, hash: &str) -> Result<(), Invalid> {
    let most = limits::REGISTRY_ENTRY_BYTES - REGISTRY_PREFIX.len() - hash.len();
    if encode(grant).len() > most {
        let problem = format!("must fit in {most} bytes of JSON, together with `app`");
        return Err(Invalid::new("permissions", problem));
    }
    Ok(())
}

fn encode(grant: &Grant) -> Vec<u8> {
    serde_json::to_vec(grant).expect("plain data")
}

async fn registry(api: &Api) -> Result<Registry, Problem> {
    match api.node.call(Request::Registry, limits::TIMEOUT_DEFAULT).await {
        Response::Registry(registry) => Ok(registry),
        other => Err(other.into()),
    }
}

async fn register(
    api: &Api,
    caller: &Caller,
    hash: &str,
    grant: Option<&Grant>,
    seen: &Registry,
) -> Response {
    let value = grant.map(|grant| encode(grant).into());
    let (name, removals) = (format!("{REGISTRY_PREFIX}{hash}"), removals(seen));
    let by = caller.hash.as_ref().map(|own| format!("{REGISTRY_PREFIX}{own}"));
    api.node.call(Request::Register { name, value, removals, by }, limits::TIMEOUT_DEFAULT).await
}
