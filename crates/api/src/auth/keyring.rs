//! The tokens that this node accepts, by their hashes.
//!
//! Some are in the cluster file, and work before there is a catalog and while it is down. The rest
//! are in the catalog's registry, of which each coordinator keeps a copy. A request never waits
//! for that copy and never causes it to be fetched, so guessing tokens makes no work for the node.

use std::collections::HashMap;
use std::time::Duration;

use axum::http::{HeaderMap, header::AUTHORIZATION};
use ledgerline_model::access::{Grant, Permission, REGISTRY_PREFIX, ROOT_APP, TokenId, app_id};
use ledgerline_model::timer::Setter;
use ledgerline_model::{AppId, Invalid, NodeId, Rejection, Text, Topology};
use ledgerline_protocol::{
    Credential, EntryTag, Registry, Request, Response, removals,
    timing::{TOKEN_LEASE, TOKEN_SETTLING},
};
use ledgerline_security::{APP_HEADER, Token};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::NodeHandle;
use crate::auth::caller::{Caller, Need};
use crate::auth::denial::Denial;
use crate::auth::lease::Lease;

/// The name of an application that has had a token revoked follows this. Its ids outlive its tokens.
pub const APP_PREFIX: &str = "app/";

const FETCH_INTERVAL: Duration = Duration::from_millis(250);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Keyring {
    /// `None` on a cluster without authentication.
    fixed: Option<HashMap<String, Caller>>,
    /// `None` on a node that knows only the fixed tokens.
    copy: Option<watch::Sender<Copy>>,
}

#[derive(Default)]
struct Copy {
    /// Every change made before this instant is in it.
    asked: Option<Instant>,
    callers: HashMap<String, Caller>,
    /// Those that have a token, or have had one: their names, by their aliases.
    apps: HashMap<Text, Text>,
}

/// Who a request says that it is from.
#[derive(Clone)]
pub struct Bearer {
    /// Of its token, if it has one.
    hash: Option<String>,
    on_behalf_of: Option<AppId>,
}

impl Bearer {
    pub fn of(headers: &HeaderMap) -> Self {
        let value = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let bearer = value.and_then(|value| value.split_once(' '));
        let bearer = bearer.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        let hash = bearer.and_then(|(_, token)| Some(token.parse::<Token>().ok()?.hash()));
        let app = headers.get(APP_HEADER).map(|name| String::from_utf8_lossy(name.as_bytes()));
        Self { hash, on_behalf_of: app.map(|name| app_id(&name)) }
    }
}

impl Keyring {
    pub fn new(topology: &Topology, me: NodeId) -> Self {
        let Some(security) = &topology.file().security else {
            return Self { fixed: None, copy: None };
        };
        let only = |it| Caller { permissions: Some([it].into()), ..Caller::default() };
        let is_coordinator = topology.is_coordinator(me);
        let operator = match is_coordinator {
            true => Some(&security.root_token),
            false => security.passes.get(&topology.node(me).name),
        };
        let mut fixed = HashMap::new();
        let root = Caller { app: app_id(ROOT_APP), ..Caller::default() };
        fixed.extend(operator.map(|hash| (hash.clone(), root)));
        // Every store node is shown this one, so it must not share the root token's ids.
        let metrics = Caller { app: app_id(""), ..only(Permission::Metrics) };
        fixed.insert(security.metrics_token.clone(), metrics);
        Self { fixed: Some(fixed), copy: is_coordinator.then(watch::Sender::default) }
    }

    pub fn identify(&self, bearer: &Bearer) -> Result<Caller, Denial> {
        let names_its_app = bearer.on_behalf_of.is_some();
        let caller = Caller { names_its_app, ..self.holder_of(bearer.hash.as_ref())? };
        match bearer.on_behalf_of.filter(|&app| app != caller.app && self.fixed.is_some()) {
            // It could as well create a token for that application.
            Some(app) => {
                caller.may(Need::Admin)?;
                self.check_known(app).map(|()| Caller { app, ..caller })
            }
            None => Ok(caller),
        }
    }

    /// Under a mistyped name no id has an outcome, so `resolve` would call a paid order cancelled.
    fn check_known(&self, app: AppId) -> Result<(), Denial> {
        let Some(copy) = self.copy.as_ref().map(watch::Sender::borrow) else { return Ok(()) };
        if copy.apps.contains_key(&app.alias()) || app == app_id(ROOT_APP) {
            Ok(())
        } else if copy.asked.is_some_and(|asked| asked.elapsed() < TOKEN_SETTLING) {
            let problem = "no application of this name is known: see `ledgerline token list`";
            Err(Rejection::Forbidden(Invalid::new("app", problem)).into())
        } else {
            Err(Denial::Unverified)
        }
    }

    fn holder_of(&self, hash: Option<&String>) -> Result<Caller, Denial> {
        let Some(fixed) = &self.fixed else { return Ok(Caller::default()) };
        let hash = hash.ok_or(Rejection::Unauthenticated)?;
        if let Some(caller) = fixed.get(hash) {
            return Ok(caller.clone());
        }
        let copy = self.copy.as_ref().ok_or(Rejection::Unauthenticated)?.borrow();
        let age = copy.asked.map_or(Duration::MAX, |asked| asked.elapsed());
        match copy.callers.get(hash) {
            Some(caller) => Ok(caller.clone()),
            None if age < TOKEN_SETTLING => Err(Rejection::Unauthenticated.into()),
            None => Err(Denial::Unverified),
        }
    }

    /// The name of the application that has this [alias](AppId::alias), unless that has been forgotten.
    pub fn name_of(&self, alias: &Text) -> Option<Text> {
        self.copy.as_ref()?.borrow().apps.get(alias).cloned()
    }

    /// Waits for a copy that has the name of every application that can have committed by then.
    pub async fn await_names(&self, then: Instant) {
        if let Some(copy) = &self.copy {
            let has_them =
                |copy: &Copy| copy.asked.is_some_and(|asked| asked + TOKEN_SETTLING > then);
            let _ = copy.subscribe().wait_for(has_them).await;
        }
    }

    pub fn is_loaded(&self) -> bool {
        self.copy.as_ref().is_none_or(|copy| copy.borrow().asked.is_some())
    }

    /// Keeps the copy up to date, for ever.
    pub async fn follow(&self, node: &NodeHandle) {
        let Some(copy) = &self.copy else { return };
        loop {
            let asked = Instant::now();
            if let Response::Registry(registry) = node.call(Request::Registry, FETCH_TIMEOUT).await
            {
                let (mut callers, end) = (HashMap::new(), asked + TOKEN_LEASE);
                let mut names = vec![Text::from(ROOT_APP)];
                for (hash, Grant { app, permissions }) in grants(&registry) {
                    names.push(app.as_str().into());
                    let known = copy.borrow().callers.get(hash).map(|it| it.lease.clone());
                    let lease = known.inspect(|it| it.renew(end)).unwrap_or(Lease::until(end));
                    let (app, permissions) = (app_id(&app), Some(permissions.into()));
                    let tag = EntryTag::of(&format!("{REGISTRY_PREFIX}{hash}"));
                    let credential = Some(Credential { tag, removals: removals(&registry) });
                    let caller = Caller {
                        app,
                        setter: Some(Setter { app, token: TokenId::of_hash(hash) }),
                        permissions,
                        credential,
                        lease,
                        ..Caller::default()
                    };
                    callers.insert(hash.into(), Caller { hash: Some(hash.into()), ..caller });
                }
                names.extend(former_apps(&registry).map(Text::from));
                let apps = names.into_iter().map(|name| (app_id(&name).alias(), name)).collect();
                let before = copy.send_replace(Copy { asked: Some(asked), callers, apps });
                let mut revoked = before.callers;
                revoked.retain(|hash, _| !copy.borrow().callers.contains_key(hash));
                if !revoked.is_empty() {
                    revoked.values().for_each(|caller| caller.lease.revoke());
                    node.review();
                }
            }
            sleep_until(asked + FETCH_INTERVAL).await;
        }
    }
}

/// Each token's hash and grant.
pub fn grants(registry: &Registry) -> impl Iterator<Item = (&str, Grant)> {
    registry.iter().filter_map(|(name, value)| Grant::in_entry(name, value))
}

pub fn former_apps(registry: &Registry) -> impl Iterator<Item = &str> {
    registry.keys().filter_map(|name| name.strip_prefix(APP_PREFIX))
}
