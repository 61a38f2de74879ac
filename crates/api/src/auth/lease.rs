//! For how long a token is known to be in force.
//!
//! A request can be sent slowly, and can wait for long in a queue, so one check as it begins is not
//! enough. Everything that is done for a token shares its lease, and asks it before each step.

use std::{future::pending, sync::Arc};

use ledgerline_model::Rejection;
use tokio::{sync::watch, time::Instant};

use crate::auth::denial::Denial;

/// The default never ends. It is that of the cluster file's tokens, and of the node's own requests.
#[derive(Clone, Debug, Default)]
pub struct Lease(Option<Arc<watch::Sender<Term>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Term {
    /// After this, the token may have been revoked without this node hearing of it.
    Until(Instant),
    Revoked,
}

impl Lease {
    pub fn until(end: Instant) -> Self {
        Self(Some(Arc::new(watch::Sender::new(Term::Until(end)))))
    }

    /// It wakes nobody.
    pub fn renew(&self, end: Instant) {
        self.set(Term::Until(end));
    }

    pub fn revoke(&self) {
        self.set(Term::Revoked);
    }

    /// When it lapses, unless it is renewed first.
    pub fn end(&self) -> Option<Instant> {
        if let Some(Term::Until(end)) = self.term() { Some(end) } else { None }
    }

    /// For what must work while the catalog is out of reach.
    pub fn is_unrevoked(&self) -> Result<(), Denial> {
        match self.term() {
            Some(Term::Revoked) => Err(Rejection::Unauthenticated.into()),
            _ => Ok(()),
        }
    }

    /// For data, and for orders.
    pub fn is_verified(&self, now: Instant) -> Result<(), Denial> {
        match self.term() {
            Some(Term::Revoked) => Err(Rejection::Unauthenticated.into()),
            Some(Term::Until(end)) if end <= now => Err(Denial::Unverified),
            _ => Ok(()),
        }
    }

    pub async fn revoked(&self) {
        let Some(term) = &self.0 else { return pending().await };
        let _ = term.subscribe().wait_for(|term| *term == Term::Revoked).await;
    }

    fn term(&self) -> Option<Term> {
        self.0.as_ref().map(|term| *term.borrow())
    }

    fn set(&self, new: Term) {
        let Some(term) = &self.0 else { return };
        term.send_if_modified(|term| {
            *term = new;
            new == Term::Revoked
        });
    }
}
