//! Who is asking. Every request for data, on either front, becomes a plan through a [`Caller`].

use std::time::Duration;

use axum::{extract, middleware::Next, response};
use ledgerline_model::{AppId, Invalid, ReadRequest, Topology, Transaction, TxnId, limits};
use ledgerline_protocol::{CommitPlan, ReadPlan, Request, TxnKey};

#[derive(Clone, Debug, Default)]
pub struct Caller {
    app: AppId,
}

/// The one place where a caller is identified. Without authentication, all are the same.
pub async fn identify(mut request: extract::Request, next: Next) -> response::Response {
    request.extensions_mut().insert(Caller::default());
    next.run(request).await
}

impl Caller {
    pub fn commit(&self, topology: &Topology, txn: &Transaction) -> Result<Request, Invalid> {
        CommitPlan::new(topology, self.app, txn).map(Request::Commit)
    }

    pub fn read(&self, topology: &Topology, request: &ReadRequest) -> Result<Request, Invalid> {
        ReadPlan::new(topology, request).map(Request::Read)
    }

    pub fn key(&self, id: TxnId) -> TxnKey {
        TxnKey { id, app: self.app }
    }
}

/// A request's `timeout_ms`, checked.
pub fn timeout(ms: Option<u32>) -> Result<Duration, Invalid> {
    let timeout = ms.map_or(limits::TIMEOUT_DEFAULT, |ms| Duration::from_millis(ms.into()));
    if timeout.is_zero() || timeout > limits::TIMEOUT {
        let problem = format!("must be from 1 to {}", limits::TIMEOUT.as_millis());
        return Err(Invalid::new("timeout_ms", problem));
    }
    Ok(timeout)
}
