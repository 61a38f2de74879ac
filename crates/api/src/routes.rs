//! Every route of both fronts, each with what its caller needs and what it takes.
//!
//! The router is built from this one list, so no route can exist without a rule. The rule is
//! checked before the request's body is read. Which stores a request may touch is checked later,
//! by the [`Caller`](crate::auth::caller::Caller).

use std::{future, sync::Arc};

use axum::middleware::{from_fn_with_state, map_response_with_state};
use axum::{Router, extract::State, response::Response, routing::MethodRouter};

use crate::auth::caller::Need;
use crate::auth::guard;
use crate::inputs::{self, Takes};
use crate::limits::uploads::Framing;
use crate::{Api, Process, grpc, http};

pub struct Route {
    pub path: String,
    /// `None` if anyone may call it. Such a route tells nothing about anyone's data.
    need: Option<Need>,
    framing: Framing,
    takes: Takes,
    methods: MethodRouter<Api>,
}

impl Route {
    pub fn new(need: Need, path: impl Into<String>, methods: MethodRouter<Api>) -> Self {
        Self { need: Some(need), ..Self::open(path, methods) }
    }

    pub fn open(path: impl Into<String>, methods: MethodRouter<Api>) -> Self {
        let (framing, takes) = (Framing::Plain, Takes::default());
        Self { path: path.into(), need: None, framing, takes, methods }
    }

    pub fn framed(self, framing: Framing) -> Self {
        Self { framing, ..self.with_body() }
    }

    pub fn with_body(self) -> Self {
        Self { takes: Takes { body: true, ..self.takes }, ..self }
    }

    pub fn with_query(self, query: &'static [&'static str]) -> Self {
        Self { takes: Takes { query, ..self.takes }, ..self }
    }

    /// The handler must honour its [`HeaderId`](inputs::HeaderId).
    pub fn with_id(self) -> Self {
        Self { takes: Takes { id: true, ..self.takes }, ..self }
    }
}

pub fn all(api: &Api) -> impl Iterator<Item = Route> {
    http::routes(api).into_iter().chain(grpc::routes(api))
}

pub fn router(api: Api) -> Router {
    let router = all(&api).fold(Router::new(), |router, route| {
        let Route { path, need, framing, takes, methods } = route;
        let methods = methods.route_layer(from_fn_with_state(takes, inputs::check));
        let guarded = match need {
            Some(need) => {
                methods.route_layer(from_fn_with_state((api.clone(), need, framing), guard::admit))
            }
            None => methods.route_layer(axum::middleware::from_fn(guard::limit)),
        };
        router.route(&path, guarded)
    });
    let router = http::with_fallbacks(router);
    let router = router.layer(map_response_with_state(api.process.clone(), unless_resumed));
    router.layer(from_fn_with_state(api.clone(), guard::same_origin)).with_state(api)
}

/// A handler can answer without the node, as after a timeout, and name an id that it has drawn. On a
/// resumed machine that id is from the snapshot's dice, so another transaction may have had it since.
async fn unless_resumed(State(process): State<Arc<Process>>, response: Response) -> Response {
    if (process.was_resumed)() { future::pending().await } else { response }
}
