//! The requests that wait for the disk, because a lookup of theirs has missed the page cache.
//!
//! One fetch is under way at a time, for all that was missed before it began. When it ends, those
//! requests go back to the run queue. A branch holds nothing meanwhile, and is evaluated afresh. A
//! read goes on from where it was.

use std::{collections::BTreeSet, mem};

use ledgerline_replica::Replica;
use ledgerline_storage::Miss;

use crate::locks::Ticket;

#[derive(Default)]
pub struct Fetches {
    /// For the next fetch.
    missed: Miss,
    /// Who waits for the next fetch, who for the one under way, and who can try again.
    next: BTreeSet<Ticket>,
    current: BTreeSet<Ticket>,
    fetched: BTreeSet<Ticket>,
}

impl Fetches {
    pub fn wait(&mut self, ticket: Ticket, miss: Miss) {
        self.missed.join(miss);
        self.next.insert(ticket);
    }

    /// For data that nobody waits for yet.
    pub fn prefetch(&mut self, miss: Miss) {
        self.missed.join(miss);
    }

    /// The request has ended, whether or not it was waiting.
    pub fn forget(&mut self, ticket: Ticket) {
        for waiters in [&mut self.next, &mut self.current, &mut self.fetched] {
            waiters.remove(&ticket);
        }
    }

    /// Notices the end of a fetch, and begins the next.
    pub fn advance(&mut self, replica: &mut Replica) {
        if replica.is_fetching() {
            return;
        }
        self.fetched.append(&mut self.current);
        if !self.missed.is_empty() {
            self.current = mem::take(&mut self.next);
            replica.begin_fetch(mem::take(&mut self.missed));
        }
    }

    /// The oldest request that can try again.
    pub fn pop_fetched(&mut self) -> Option<Ticket> {
        self.fetched.pop_first()
    }
}
