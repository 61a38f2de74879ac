//! A leader's requests that wait for the disk, because a lookup of theirs has missed the page cache.
//!
//! One fetch is under way at a time, for the oldest of them. When it ends, those can try again.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_storage::Miss;

use crate::{Finished, Replica};

/// The owner's name for a request. An older one has a lower number.
type Ticket = u64;

#[derive(Default)]
pub struct Fetches {
    /// Who waits for a later fetch, who for the one under way, and who can try again.
    queued: BTreeMap<Ticket, Miss>,
    fetching: BTreeSet<Ticket>,
    fetched: BTreeSet<Ticket>,
}

impl Fetches {
    pub fn wait(&mut self, ticket: Ticket, miss: Miss) {
        self.queued.insert(ticket, miss);
    }

    /// The request has ended, whether or not it was waiting.
    pub fn forget(&mut self, ticket: Ticket) {
        self.queued.remove(&ticket);
        self.fetching.remove(&ticket);
        self.fetched.remove(&ticket);
    }

    /// Notices the end of a fetch, and begins the next.
    pub fn advance(&mut self, replica: &mut Replica) {
        if replica.is_fetching {
            return;
        }
        self.fetched.append(&mut self.fetching);
        let mut all = Miss::default();
        while all.pieces() < Miss::PIECES_AT_ONCE
            && let Some((ticket, miss)) = self.queued.pop_first()
        {
            all.join(miss);
            self.fetching.insert(ticket);
        }
        if !all.is_empty() {
            replica.is_fetching = true;
            replica.spawn(all.fetch(), |()| Finished::Fetched);
        }
    }

    /// The oldest request that can try again.
    pub fn pop_fetched(&mut self) -> Option<Ticket> {
        self.fetched.pop_first()
    }
}
