//! A leader's requests that wait for the disk, because a lookup of theirs has missed the page cache.
//!
//! One fetch is under way at a time, for the oldest of them. When it ends, those can try again.
//!
//! A follower looks nothing up. To know whether its disk would read any better, it has to try.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_storage::Miss;

use super::Replica;
use crate::basics::TICK;
use crate::job::Finished;

/// The owner's name for a request. An older one has a lower number.
type Ticket = u64;

/// A leader reads all the time, and so meets the whole of each of its disk's stalls. A follower's trial meets only
/// what is left of one, or none. So a follower goes by the worst of this many.
const TRIALS: usize = 4;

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
        if replica.reading.is_under_way {
            replica.reading.is_trial &= self.queued.is_empty();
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
            replica.reading.is_under_way = true;
            let pieces = replica.reading.pieces.clone();
            let fetch = all.fetch(move || _ = pieces.fetch_add(1, Relaxed));
            replica.spawn(fetch, |()| Finished::Fetched);
        }
    }

    /// The oldest request that can try again.
    pub fn pop_fetched(&mut self) -> Option<Ticket> {
        self.fetched.pop_first()
    }
}

/// How a replica's fetches get on. They are timed by the piece, so a large one is not taken for a slow one.
#[derive(Default)]
pub(crate) struct Reading {
    is_under_way: bool,
    /// It began as a follower's try, and no request has had to wait for it.
    is_trial: bool,
    /// Counts up with each piece that comes, and with each fetch that ends. And its value at the last tick.
    pieces: Arc<AtomicU64>,
    seen: u64,
    /// For how long no piece has come.
    wait: Duration,
    /// The longest such wait of the fetch under way, and of the one before.
    longest: Duration,
    last: Duration,
    /// The same of each of the last trials, unless it has led since.
    trials: [Duration; TRIALS],
}

impl Reading {
    pub fn tick(&mut self) {
        let pieces = self.pieces.load(Relaxed);
        let is_same = std::mem::replace(&mut self.seen, pieces) == pieces;
        self.wait = if self.is_under_way && is_same { self.wait + TICK } else { Duration::ZERO };
        self.longest = self.longest.max(self.wait);
    }

    pub fn end(&mut self) {
        self.pieces.fetch_add(1, Relaxed);
        self.trials.rotate_right(1);
        self.trials[0] = self.longest;
        if !self.is_trial {
            self.trials = Default::default();
        }
        (self.is_under_way, self.is_trial, self.wait) = (false, false, Duration::ZERO);
        self.last = std::mem::take(&mut self.longest);
    }
}

impl Replica {
    /// For how long a leader's requests have been waiting for their next piece. While they wait, and for a
    /// follower, it is at least what the last fetch waited: a sample seldom finds a short wait at its end.
    pub fn read_wait(&self) -> Duration {
        let Reading { wait, longest, last, trials, is_under_way, is_trial, .. } = self.reading;
        match self.is_leader() {
            true if is_trial || !is_under_way => Duration::ZERO,
            true => wait.max(last),
            false => trials.into_iter().fold(longest.max(last), Duration::max),
        }
    }

    /// Has a follower find out how quickly its disk reads, unless it is still waiting to.
    pub fn try_read(&mut self) {
        if !std::mem::replace(&mut self.reading.is_under_way, true) {
            self.reading.is_trial = true;
            self.spawn(self.table.try_read(self.time.ticks()), |()| Finished::Fetched);
        }
    }
}
