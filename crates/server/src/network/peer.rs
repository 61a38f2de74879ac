//! What is known about one other node: its address, its connections, and when to dial it.

use std::time::Duration;

use ledgerline_protocol::Moment;
use ledgerline_security::Ticket;

use super::{WARNING_INTERVAL, address::Address, bulk::BulkQueue, receipts::Receipts};

const BACKOFF_FIRST: Duration = Duration::from_millis(10);
const BACKOFF_LONGEST: Duration = Duration::from_millis(250);
const BACKOFF_CALLING: Duration = Duration::from_millis(40);
/// How much longer a neighbour for which there is no message waits to be dialled again.
const BACKOFF_IDLE: Duration = Duration::from_millis(750);
const LINES_AT_ONCE: u32 = 4;

#[derive(Default)]
pub struct Peer {
    /// The one to dial. It starts as our cluster file's.
    pub address: Address,
    /// Another that we have heard of. Either file may be the stale one, so whenever a dial
    /// fails the two change places.
    alternative: Option<Address>,
    configured: String,
    /// Where the peer itself last said that it listens, unless that is `configured`.
    pub moved_to: Option<String>,
    /// Kept connected even when there is nothing to say, so that it knows where we listen.
    neighbour: bool,
    pub is_outsider: bool,
    /// Keys of connections. There are two when both ends dialled at once.
    pub dialled: Option<usize>,
    pub accepted: Option<usize>,
    /// Frames that no connection has taken yet.
    pub queue: Vec<u8>,
    pub bulk: BulkQueue,
    /// Some of `bulk` was due to be written and was not, so it goes as soon as the socket has room.
    pub is_bulk_held_up: bool,
    pub receipts: Receipts,
    /// Its receipt is wanted at once, though there may be nothing to say to it.
    pub is_asked: bool,
    /// What the next dial shows in place of a certificate.
    pub ticket: Option<Ticket>,
    backoff: Duration,
    not_before: Moment,
    /// By when all that has been logged about its connections is paid for.
    logged_until: Moment,
}

impl Peer {
    pub fn new(address: String, neighbour: bool, is_outsider: bool) -> Self {
        Self {
            address: Address::new(address.clone()),
            alternative: None,
            configured: address,
            moved_to: None,
            neighbour,
            is_outsider,
            dialled: None,
            accepted: None,
            queue: Vec::new(),
            bulk: BulkQueue::default(),
            is_bulk_held_up: false,
            receipts: Receipts::default(),
            is_asked: false,
            ticket: None,
            backoff: Duration::ZERO,
            not_before: Moment::default(),
            logged_until: Moment::default(),
        }
    }

    /// Its place in the layout, or this node's, has changed.
    pub fn take_standing_of(&mut self, other: &Self) {
        (self.neighbour, self.is_outsider) = (other.neighbour, other.is_outsider);
    }

    /// It has been removed from the cluster.
    pub fn dismiss(&mut self) {
        (self.neighbour, self.is_outsider) = (false, true);
    }

    /// Whether one more line about its comings and goings may be logged, since it could cause any number.
    pub fn may_log(&mut self, now: Moment) -> bool {
        let may = self.logged_until - now < LINES_AT_ONCE * WARNING_INTERVAL;
        if may {
            self.logged_until = self.logged_until.max(now) + WARNING_INTERVAL;
        }
        may
    }

    /// Takes the peer's own word for where it listens. Returns whether that is news.
    pub fn hear_address(&mut self, text: &str) -> bool {
        self.moved_to = (text != self.configured).then(|| text.into());
        self.consider_address(text)
    }

    /// Returns whether that is news.
    pub fn consider_address(&mut self, text: &str) -> bool {
        let is_known = self.address.text == text || self.alternative.iter().any(|a| a.text == text);
        if !is_known {
            self.address = Address::new(self.configured.clone());
            self.alternative = Some(Address::new(text.into()));
        }
        !is_known
    }

    pub fn try_other_address(&mut self) {
        if let Some(alternative) = &mut self.alternative {
            std::mem::swap(&mut self.address, alternative);
        }
    }

    pub fn is_connected(&self) -> bool {
        self.dialled.is_some() || self.accepted.is_some()
    }

    pub fn dial_due(&self) -> Option<Moment> {
        if self.is_connected() {
            None
        } else if self.queue.is_empty() && self.bulk.is_empty() && !self.is_asked {
            self.neighbour.then(|| self.not_before + BACKOFF_IDLE)
        } else {
            Some(self.not_before)
        }
    }

    pub fn ask_for_receipt(&mut self) {
        (self.is_asked, self.not_before) = (self.neighbour, Moment::default());
    }

    pub fn back_off(&mut self, now: Moment) {
        self.not_before = now + self.backoff;
        self.backoff = (self.backoff * 2).clamp(BACKOFF_FIRST, BACKOFF_LONGEST);
    }

    /// For a coordinator that may come back on an old disk, and then listens only briefly for this node.
    pub fn keep_calling(&mut self) {
        self.backoff = self.backoff.min(BACKOFF_CALLING);
    }

    pub fn reset_backoff(&mut self) {
        self.backoff = Duration::ZERO;
    }
}
