//! One route, with what its caller needs and what it takes.

use axum::middleware::{from_fn, from_fn_with_state};
use axum::{Router, routing::MethodRouter};

use crate::Api;
use crate::auth::caller::Need;
use crate::auth::guard;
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

    /// Its handlers go behind the guard, and then the check of the inputs.
    pub fn add_to(self, router: Router<Api>, api: &Api) -> Router<Api> {
        let Self { path, need, framing, takes, methods } = self;
        let methods = methods.route_layer(from_fn_with_state(takes, inputs::check));
        let guarded = match need {
            Some(need) => {
                methods.route_layer(from_fn_with_state((api.clone(), need, framing), guard::admit))
            }
            None => methods.route_layer(from_fn(guard::limit)),
        };
        router.route(&path, guarded)
    }
}
