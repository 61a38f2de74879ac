//! The HTTP front. This file lists the routes, and each module has the handlers of one subject.

mod batch;
pub(crate) mod changes;
mod console;
mod data;
mod dates;
mod decode;
mod groups;
mod integer;
mod layout;
mod lending;
mod metrics;
mod old_disks;
mod openapi;
mod operate;
mod pins;
mod portable;
pub(crate) mod requests;
pub(crate) mod responses;
mod schemas;
mod sent_op;
mod tokens;
mod upgrade;
mod verbatim;

use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Router, http::StatusCode};
use axum::{body::Bytes, http::header::CONTENT_TYPE};

use crate::Api;
use crate::auth::{caller::Need, guard};
use crate::problem::Problem;
use crate::route::Route;
pub use console::{Console, keep_history};

pub fn routes(api: &Api) -> Vec<Route> {
    use Need::{Admin, Data, Member, Metrics, Monitor, Resolve};
    let mut routes = vec![
        Route::open("/healthz", get(operate::healthz)),
        Route::open("/readyz", get(operate::readyz)),
        Route::new(Metrics, "/metrics", get(metrics::metrics)),
        Route::new(Monitor, "/v1/node", get(operate::node)),
        Route::new(Monitor, "/v1/node/locks", get(operate::node_locks)).with_query(&["limit"]),
        Route::new(Admin, "/v1/node/drain", post(operate::drain)),
        Route::new(Admin, "/v1/node/groups/{group}/bootstrap", post(operate::bootstrap)),
        Route::new(Admin, "/v1/node/groups/{group}/vouch", post(operate::vouch))
            .with_query(&["accept_loss"]),
        Route::new(Admin, "/v1/node/groups/{group}/vouch-rebooted", post(operate::vouch_rebooted)),
        Route::new(Admin, "/v1/node/groups/{group}/vouch-torn", post(operate::vouch_torn)),
        Route::new(Admin, "/v1/node/groups/{group}/clear-loss", post(operate::clear_loss))
            .with_query(&["loss"]),
        Route::new(Admin, "/v1/node/groups/{group}/digest", get(operate::digest)),
        Route::new(Need::Root, "/v1/node/groups/{group}/borrow", post(lending::borrow)).with_body(),
    ];
    if api.is_coordinator() {
        // Made once, because anyone may ask for it.
        let document =
            ([(CONTENT_TYPE, "application/json")], Bytes::from(openapi::document().to_string()));
        routes.extend(console::page());
        routes.extend([
            Route::open("/openapi.json", get(async || document)),
            Route::new(Data, "/v1/transactions", post(data::commit)).with_body().with_id(),
            Route::new(Member, "/v1/transactions/{id}", get(data::lookup))
                .with_query(&["timeout_ms", "explain"])
                .with_id(),
            Route::new(Resolve, "/v1/transactions/{id}/resolve", post(data::resolve))
                .with_query(&["timeout_ms"])
                .with_id(),
            Route::new(Data, "/v1/batch", post(batch::batch)).with_body(),
            Route::new(Data, "/v1/reads", post(data::read)).with_body(),
            Route::new(Member, "/v1/timestamps", get(dates::timestamp_at))
                .with_query(&["at", "timeout_ms"]),
            Route::new(Need::Follow, "/v1/changes", get(changes::changes)).with_query(&[
                "after",
                "wait_ms",
                "stores",
                "partition_prefix",
                "limit",
            ]),
            Route::new(Need::Read, "/v1/pins/{name}", put(pins::pin))
                .with_query(&["timeout_ms"])
                .with_body(),
            Route::new(Need::Read, "/v1/pins/{name}", delete(pins::unpin)).with_query(&[
                "timeout_ms",
                "snapshot",
                "began",
            ]),
            Route::new(Need::Root, "/v1/archive/holds", post(lending::hold)).with_body(),
            Route::new(Monitor, "/v1/status", get(operate::status)),
            Route::new(Monitor, "/v1/locks", get(operate::locks)).with_query(&["limit"]),
            Route::new(Member, "/v1/coordinators", get(layout::coordinators)),
            Route::new(Member, "/v1/layout", get(layout::layout)),
            Route::new(Admin, "/v1/layout/stores", post(layout::add_store)).with_body(),
            Route::new(Admin, "/v1/layout/groups", post(groups::add_groups)).with_body(),
            Route::new(Admin, "/v1/layout/successions", post(layout::replace_shards))
                .with_query(&["began"])
                .with_body(),
            Route::new(Admin, "/v1/layout/homes", post(layout::set_homes)).with_body(),
            Route::new(Need::Root, "/v1/layout/hosts", post(layout::add_host)).with_body(),
            Route::new(Need::Root, "/v1/layout/coordinators", post(layout::add_coordinators))
                .with_body(),
            Route::new(Need::Root, "/v1/layout/removals", post(layout::remove_host))
                .with_query(&["began"])
                .with_body(),
            Route::new(Need::Root, "/v1/layout/old-disks", post(old_disks::limit_old_disks))
                .with_query(&["began"])
                .with_body(),
            Route::new(Need::Root, "/v1/layout/upgrade", post(upgrade::finish_upgrade)),
            Route::new(Monitor, "/v1/overview", get(console::overview)),
            Route::new(Monitor, "/v1/overview/history", get(console::history)),
            Route::new(Admin, "/v1/tokens", get(tokens::list).post(tokens::create)).with_body(),
            Route::new(Admin, "/v1/tokens/{id}", delete(tokens::revoke)),
            Route::new(Admin, "/v1/tokens/{id}/timers", delete(tokens::stop_timers))
                .with_query(&["unlisted"]),
        ]);
    }
    routes
}

pub fn with_fallbacks(router: Router<Api>) -> Router<Api> {
    let no_path = async |State(api): State<Api>, request: Request| {
        let detail = if api.is_coordinator() {
            "there is no such path: see /openapi.json"
        } else {
            "there is no such path on a store node: transactions and reads go to a coordinator"
        };
        refuse(&api, &request, Problem::new(StatusCode::NOT_FOUND, detail))
    };
    let no_method = async |State(api): State<Api>, request: Request| {
        let detail = "the Allow header has this path's methods";
        refuse(&api, &request, Problem::new(StatusCode::METHOD_NOT_ALLOWED, detail))
    };
    router.fallback(no_path).method_not_allowed_fallback(no_method)
}

/// Another site's page does not even learn which routes there are.
fn refuse(api: &Api, request: &Request, problem: Problem) -> Response {
    match guard::check_origin(api, request) {
        Ok(()) => problem.into_response(),
        Err(denial) => guard::deny(request, denial),
    }
}
