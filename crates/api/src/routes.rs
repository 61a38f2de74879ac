//! Every route of both fronts, each with what its caller needs and what it takes.
//!
//! The router is built from this one list, so no route can exist without a rule. The rule is
//! checked before the request's body is read. Which stores a request may touch is checked later,
//! by the [`Caller`](crate::auth::caller::Caller).

use std::{future, sync::Arc};

use axum::middleware::{from_fn_with_state, map_response_with_state};
use axum::{Router, extract::State, response::Response};

use crate::auth::guard;
use crate::route::Route;
use crate::{Api, Process, grpc, http};

pub fn all(api: &Api) -> impl Iterator<Item = Route> {
    http::routes(api).into_iter().chain(grpc::routes(api))
}

pub fn router(api: Api) -> Router {
    let router = all(&api).fold(Router::new(), |router, route| route.add_to(router, &api));
    let router = http::with_fallbacks(router);
    let router = router.layer(map_response_with_state(api.process.clone(), unless_resumed));
    router.layer(from_fn_with_state(api.clone(), guard::same_origin)).with_state(api)
}

/// A handler can answer without the node, as after a timeout, and name an id that it has drawn. On a
/// resumed machine that id is from the snapshot's dice, so another transaction may have had it since.
async fn unless_resumed(State(process): State<Arc<Process>>, response: Response) -> Response {
    if (process.was_resumed)() { future::pending().await } else { response }
}
