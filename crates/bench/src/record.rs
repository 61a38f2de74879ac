//! What the generator records: every id that it sent and what it heard, and every wait.
//!
//! An id is made from its request's ticket and send time, so no id is stored and none is ever
//! looked up.

use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use ledgerline_model::{Outcome, Reason, Timestamp, TxnId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Sale, Ticket, Told, Way};

/// One id: a try at a purchase or at a refund. Times are microseconds from the start of the run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Request {
    pub ticket: Ticket,
    pub sale: Sale,
    /// For a refund, the index of the purchase, which is in the same lane.
    pub reverses: Option<u32>,
    pub sent_us: u64,
    /// Goes into the id, which the system may like better for it.
    pub salt: u8,
    /// When the outcome was first heard. `u64::MAX` until then.
    pub answered_us: u64,
    pub outcome: Option<Outcome>,
    /// For a hold, the commit that gave its seats back, and when that was first seen.
    pub lapse: Option<(Timestamp, u64)>,
}

impl Request {
    pub fn new(ticket: Ticket, sale: Sale, purchase: Option<Ticket>, sent_us: u64) -> Self {
        let reverses = purchase.map(|purchase| purchase.index);
        Self {
            ticket,
            sale,
            reverses,
            sent_us,
            salt: 0,
            answered_us: u64::MAX,
            outcome: None,
            lapse: None,
        }
    }

    /// Notes an answer. If it contradicts an earlier one, returns that one.
    pub fn hear(&mut self, told: impl Into<Told>, now_us: u64) -> Result<(), Told> {
        let told = told.into();
        self.answered_us = self.answered_us.min(now_us);
        if let Some(first) = self.told() {
            return if first == told { Ok(()) } else { Err(first) };
        }
        self.outcome = Some(told.outcome);
        if self.is_claim() {
            self.sale.places.seats = told.claimed;
        }
        Ok(())
    }

    pub fn told(&self) -> Option<Told> {
        let mut told = Told::from(self.outcome?);
        if self.is_claim() {
            told.claimed = self.sale.places.seats;
        }
        Some(told)
    }

    /// The refund of a claim names its seats.
    pub fn is_claim(&self) -> bool {
        self.reverses.is_none() && self.sale.places.way.is_claim()
    }

    pub fn is_hold(&self) -> bool {
        self.sale.places.way == Way::Hold
    }

    /// Whether it is a hold that has taken seats, and has not been seen to give them back.
    pub fn awaits_lapse(&self) -> bool {
        self.is_hold() && self.committed().is_some() && self.lapse.is_none()
    }

    /// A hold's lapse, as if it were a refund that was sent as soon as it was due.
    pub fn lapse_as_refund(&self) -> Option<Self> {
        let (at, seen_us) = self.lapse?;
        let due_us = self.sent_us + Way::HOLD.as_micros() as u64;
        let refund = Self::new(self.ticket, self.sale, Some(self.ticket), due_us);
        Some(Self { answered_us: seen_us, outcome: Some(Outcome::Committed(at)), ..refund })
    }

    /// For a refund, what it reverses.
    pub fn purchase(&self) -> Option<Ticket> {
        Some(Ticket { index: self.reverses?, ..self.ticket })
    }

    pub fn committed(&self) -> Option<Timestamp> {
        match self.outcome? {
            Outcome::Committed(timestamp) => Some(timestamp),
            Outcome::Aborted { .. } => None,
        }
    }

    pub fn answer(&self) -> Option<Answer> {
        Answer::of(self.outcome?)
    }
}

/// A final answer, or its absence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Answer {
    /// Bought, refunded or read.
    Done,
    Taken,
    Funds,
    GaveUp,
}

impl Answer {
    /// `None` for a refusal that calls for a repeat.
    pub fn of(outcome: Outcome) -> Option<Self> {
        let Outcome::Aborted { reason, .. } = outcome else { return Some(Self::Done) };
        match reason {
            Reason::ConditionFailed | Reason::OutOfBounds | Reason::NoneLeft => Some(Self::Taken),
            Reason::InsufficientFunds => Some(Self::Funds),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Errand {
    Checkout {
        racer: bool,
        interactive: bool,
    },
    Refund,
    Read,
    /// One commit of an interactive checkout, from its sending until it was told `conflict`. The
    /// checkout goes on, and has a wait of its own.
    Conflict,
}

/// How one checkout, refund or read went.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub intended_ms: u32,
    /// [`Self::INFINITE`] if it was given up.
    pub wait_us: u32,
    /// How long after the intended time the generator sent it.
    pub late_us: u32,
    pub repeats: u8,
    pub errand: Errand,
    pub answer: Answer,
}

impl Wait {
    pub const INFINITE: u32 = u32::MAX;
    /// A visit that would begin so late is given up unsent. A generator that sent each with its time
    /// nearly up would hear no answer in time, and blame the system for that.
    pub const TOO_LATE: Duration = Duration::from_secs(3);

    pub fn is_unsent(&self) -> bool {
        self.errand != Errand::Conflict
            && Duration::from_micros(self.late_us.into()) >= Self::TOO_LATE
    }
}

/// Time since the start of the run, and the ids that are made from it.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
    start_unix_ms: u64,
    /// Tells this run's ids from another's.
    nonce: u32,
}

impl Clock {
    pub(crate) fn unix_now() -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970")
    }

    pub(crate) fn starting_at(start_unix_ms: u64, nonce: u32) -> Self {
        let lead = Duration::from_millis(start_unix_ms).saturating_sub(Self::unix_now());
        Self { start: Instant::now() + lead, start_unix_ms, nonce }
    }

    /// Zero before the start.
    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    pub(crate) fn now_us(&self) -> u64 {
        self.now().as_micros() as u64
    }

    pub async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.start + time).await;
    }

    /// `None` if `work` is not done by then.
    pub(crate) fn timeout_at<F: Future>(
        &self,
        time: Duration,
        work: F,
    ) -> impl Future<Output = Option<F::Output>> {
        tokio::time::timeout_at(self.start + time, work).map(Result::ok)
    }

    /// Blocks the thread.
    pub fn wait_until(&self, time: Duration) {
        std::thread::sleep((self.start + time).saturating_duration_since(Instant::now()));
    }

    pub(crate) fn id(&self, request: &Request) -> TxnId {
        let nonce = self.nonce ^ u32::from(request.salt);
        let unique = u128::from(nonce) << 48 | u128::from(request.ticket.number());
        TxnId::from_parts(self.start_unix_ms + request.sent_us / 1_000, unique)
    }
}
