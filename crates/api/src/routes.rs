//! Every route of both fronts, each with what its caller needs and what it takes.
//!
//! The router is built from this one list, so no route can exist without a rule. The rule is
//! checked before the request's body is read. Which stores a request may touch is checked later,
//! by the [`Caller`](crate::auth::caller::Caller).

use axum::Router;

use crate::route::Route;
use crate::{Api, grpc, http};

pub fn all(api: &Api) -> impl Iterator<Item = Route> {
    http::routes(api).into_iter().chain(grpc::routes(api))
}

pub fn router(api: Api) -> Router {
    let router = all(&api).fold(Router::new(), |router, route| route.add_to(router, &api));
    http::with_fallbacks(router).with_state(api)
}
