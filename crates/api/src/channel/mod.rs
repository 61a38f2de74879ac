//! The queue between the API's threads and the node's own thread.
//!
//! Waking another core costs more than handling a transaction, so everything crosses in batches.
//! The node is woken only when its queue stops being empty, and a [`Mailbox`] only once a turn,
//! after all of that turn's responses are in it.
//!
//! A turn takes only so many requests. Otherwise a flood of them would make each turn long, and the
//! transactions under way, which need several turns each, would crawl. What does not fit waits in
//! the `queue`, is turned away there, or times out there, at no cost to the node.
//!
//! On a crowded node, a stream's request is let into the queue only if its `window` has room.
//!
//! A request needs its `warrant` as it leaves the queue, and for as long as the node works on it.

mod handle;
mod inbox;
mod intake;
mod letter;
mod mailbox;
mod multiplexed;
mod queue;
pub(crate) mod refusals;
#[cfg(test)]
mod tests;
mod warrant;
pub(crate) mod window;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ledgerline_model::Topology;
use ledgerline_protocol::{ClientWindows, Moment, Response, Unavailable};
use tokio::{sync::watch, time::Instant};

pub(crate) use self::intake::Intake;
pub(crate) use self::letter::{Delivery, Letter};
pub(crate) use self::mailbox::{Mailbox, OwnMailbox};
use self::multiplexed::Service;
pub(crate) use self::multiplexed::{Arrival, Multiplexed};
pub use self::{handle::NodeHandle, inbox::Inbox};
use self::{queue::Queue, refusals::Refusals, warrant::Phase};
use crate::limits::answers::Account;

/// The node answers by a request's timeout, unless its thread is stuck. This is for when it is.
pub(crate) const GRACE: Duration = Duration::from_millis(250);

/// `wake` must make the node's thread call [`Inbox::drain`] again, even if it is awake just now.
pub fn channel(wake: impl Fn() + Send + Sync + 'static) -> (NodeHandle, Inbox) {
    let shared = Arc::new(Shared {
        queue: Mutex::default(),
        last_turn: Mutex::new(Instant::now()),
        date: Mutex::default(),
        latest_date: Mutex::default(),
        topology: Mutex::default(),
        windows: Mutex::default(),
        refusals: Refusals::new(refusals::OF_A_CROWD),
        held_off: Refusals::new(refusals::OF_CONGESTION),
        service: Mutex::default(),
        began: Instant::now(),
        answers: Account::default(),
        shed: Default::default(),
        phase: watch::Sender::default(),
        needs_review: AtomicBool::new(false),
        has_departures: AtomicBool::new(false),
        wake: Box::new(wake),
    });
    (NodeHandle::new(shared.clone()), Inbox::new(shared))
}

pub(crate) struct Shared {
    queue: Mutex<Queue>,
    last_turn: Mutex<Instant>,
    /// The date as the node last knew it, and when that was.
    date: Mutex<Option<(u64, Instant)>>,
    /// The latest that it could then be.
    latest_date: Mutex<Option<(u64, Instant)>>,
    /// Once the node has had a later one than it started with.
    topology: Mutex<Option<Arc<Topology>>>,
    windows: Mutex<ClientWindows>,
    /// The commits that were beyond their windows, and those whose shards were congested.
    refusals: Refusals,
    held_off: Refusals,
    service: Mutex<Service>,
    began: Instant,
    /// What all clients have yet to collect.
    answers: Account,
    /// By [`Shed`].
    shed: [AtomicU64; 5],
    phase: watch::Sender<Phase>,
    /// Some request that the node has taken may have lost its warrant.
    needs_review: AtomicBool,
    /// Some caller has left before all its requests were answered.
    has_departures: AtomicBool,
    wake: Box<dyn Fn() + Send + Sync>,
}

/// Why a request was turned away here, where the node's own counters do not see it.
#[derive(Clone, Copy)]
pub(crate) enum Shed {
    BeyondWindow,
    QueueFull,
    TimedOutInQueue,
    AnswersUncollected,
    HeldOff,
}

impl Shared {
    fn shed(&self, tag: u64, why: Shed) -> Delivery {
        self.shed[why as usize].fetch_add(1, Relaxed);
        let cause = match why {
            Shed::BeyondWindow | Shed::QueueFull | Shed::AnswersUncollected => {
                Unavailable::Overloaded
            }
            Shed::HeldOff => Unavailable::Congested,
            Shed::TimedOutInQueue => Unavailable::TimedOut,
        };
        Delivery::new(tag, Response::Unavailable(cause))
    }

    fn now(&self) -> Moment {
        Moment::default() + self.began.elapsed()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}
