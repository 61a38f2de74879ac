//! One route, with what its caller needs and what it takes.

use std::{future, mem, sync::Arc};

use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::{Router, response::Response, routing::MethodRouter};

use crate::Api;
use crate::auth::caller::Need;
use crate::auth::guard;
use crate::coordinators::{LAYOUT_HEADER, is_for_another_cluster, layout_tag};
use crate::ids::{self, LATEST_HEADER};
use crate::inputs::{self, Takes};
use crate::limits::uploads::Framing;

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

    pub fn add_to(self, router: Router<Api>, api: &Api) -> Router<Api> {
        let Self { path, need, framing, takes, methods } = self;
        let gate = Arc::new(Gate { api: api.clone(), need, framing, takes });
        router.route(&path, methods.route_layer(from_fn_with_state(gate, Gate::pass)))
    }
}

/// All that surrounds a route's handlers. It is one layer, because for each request every layer clones all those
/// inside it. Four took a quarter of the API's time over HTTP, even for calls that were only turned away.
struct Gate {
    api: Api,
    need: Option<Need>,
    framing: Framing,
    takes: Takes,
}

impl Gate {
    async fn pass(State(gate): State<Arc<Self>>, mut request: Request, next: Next) -> Response {
        let senders_ms = ids::senders_clock_ms(&request);
        let response = match gate.refusal(&mut request).await {
            Some(refusal) => refusal,
            None if gate.need.is_none() || guard::is_grpc(&request) => next.run(request).await,
            None => {
                let latest_ms = || gate.api.node.latest_date_ms();
                let mut response = match senders_ms {
                    Some(it) if latest_ms().is_some_and(|latest| it > latest) => {
                        ids::turn_away_as_early(request).await
                    }
                    _ => next.run(request).await,
                };
                response.headers_mut().insert(LAYOUT_HEADER, layout_tag(&gate.api.topology()));
                if let Some(latest_ms) = latest_ms() {
                    response.headers_mut().insert(LATEST_HEADER, latest_ms.into());
                }
                response
            }
        };
        // A handler can answer without the node, as after a timeout, and name an id that it has drawn. On a
        // resumed machine that id is from the snapshot's dice, so another transaction may have had it since.
        if (gate.api.process.was_resumed)() { future::pending().await } else { response }
    }

    /// By the guard, or else by the check of the inputs.
    async fn refusal(&self, request: &mut Request) -> Option<Response> {
        if let Err(denial) = guard::check_origin(&self.api, request) {
            return Some(guard::deny(request, denial));
        }
        if is_for_another_cluster(&self.api.first_topology, request.headers()) {
            return Some(guard::turn_away(request, "this node belongs to another cluster"));
        }
        let admission = match self.need {
            Some(need) => guard::admit(&self.api, need, self.framing, request),
            None => guard::limit(request.body_mut()).await.map_err(Into::into),
        };
        let Err(denial) = admission else { return inputs::check(self.takes, request).await };
        guard::discard_if_small(mem::take(request.body_mut())).await;
        Some(guard::deny(request, denial))
    }
}
