//! Where responses wait for the API's threads.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Acquire, Ordering::Release};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};
use std::{mem, ops::Deref};

use super::{Delivery, Shared, lock};
use crate::{auth::lease::Lease, limits::answers::Account};

/// Where the responses for one stream, or one call, collect. Its owner must poll it after
/// submitting, and bounds it by bounding what it submits.
#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Slot>);

#[derive(Default)]
struct Slot {
    mail: Mutex<Mail>,
    /// What this mailbox's client has yet to collect.
    answers: Account,
    lease: Lease,
    has_left: AtomicBool,
}

/// The caller's own hold on its mailbox. To drop this is to leave.
pub(crate) struct OwnMailbox(Mailbox, Arc<Shared>);

impl OwnMailbox {
    pub(super) fn new(lease: Lease, shared: Arc<Shared>) -> Self {
        Self(Mailbox(Arc::new(Slot { lease, ..Slot::default() })), shared)
    }
}

impl Deref for OwnMailbox {
    type Target = Mailbox;

    fn deref(&self) -> &Mailbox {
        &self.0
    }
}

impl Drop for OwnMailbox {
    fn drop(&mut self) {
        let Self(Mailbox(slot), shared) = self;
        slot.has_left.store(true, Release);
        // Each request that is unanswered holds the mailbox too.
        if Arc::strong_count(slot) > 1 {
            shared.has_departures.store(true, Release);
        }
    }
}

#[derive(Default)]
struct Mail {
    deliveries: Vec<Delivery>,
    reader: Option<Waker>,
}

impl Mailbox {
    /// Moves whatever has arrived to the end of `taken`.
    pub fn poll_take(&self, context: &Context, taken: &mut VecDeque<Delivery>) -> Poll<()> {
        let mut mail = lock(&self.0.mail);
        if mail.deliveries.is_empty() {
            mail.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        // With its buffer, which a stream that lasts would otherwise keep at its largest.
        taken.extend(mem::take(&mut mail.deliveries));
        Poll::Ready(())
    }

    /// Returns the reader, if it is waiting.
    pub(super) fn deliver(&self, delivery: Delivery) -> Option<Waker> {
        let mut mail = lock(&self.0.mail);
        mail.deliveries.push(delivery);
        mail.reader.take()
    }

    /// Unique among the mailboxes that exist.
    pub(super) fn id(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    pub(super) fn lease(&self) -> &Lease {
        &self.0.lease
    }

    pub(super) fn answers(&self) -> &Account {
        &self.0.answers
    }

    pub(super) fn has_left(&self) -> bool {
        self.0.has_left.load(Acquire)
    }
}
