//! The ids that have lately been turned away, so that a resend can be told from a first try without decoding it.
//! An id's date cannot tell them apart: many are made with the basket.
//!
//! - On a crowded node, first tries go first. With equal chances most newcomers would be turned away too, and join
//!   the crowd, which would then outlast its surge for as long as anybody waits.
//! - A commit whose shard was congested is *held off* for a moment. A leader refuses it at once, so a client that
//!   resends at once would fill that leader's thread, and stop the sales of every shard.
//!
//! It is a Bloom filter in two generations. A false positive has a commit wait like a resend, for seconds, so each id
//! marks two words: with one, even a small crowd would now and then take in a newcomer.
//! `journal/first-tries-first.md` has the measurements.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{hash::BuildHasher, hash::RandomState, time::Duration};

use ledgerline_protocol::Moment;

/// An id is remembered for one or two generations. So a caller who backs off for longer starts afresh.
pub const OF_A_CROWD: Duration = Duration::from_secs(2);
/// A leader then hears a held-off id about as often as from a client that pauses for as long as it is asked to.
pub const OF_CONGESTION: Duration = Duration::from_millis(500);
/// Of one generation. The two take 4 MiB, and mistake about one id in 20,000 beside a crowd of half a million.
const WORDS: usize = 1 << 18;

/// A transaction's id, as it was sent.
pub type Id = [u8; 16];

pub struct Refusals {
    generation_us: u64,
    /// The first generation in which it has no id left.
    empty_from: AtomicU64,
    /// A word of each generation. A node that has turned nobody away has none.
    words: OnceLock<Box<[[AtomicU64; 2]]>>,
    current: AtomicU64,
    hasher: RandomState,
}

impl Refusals {
    pub fn new(generation: Duration) -> Self {
        let (empty_from, words, current, hasher) = Default::default();
        Self { generation_us: generation.as_micros() as u64, empty_from, words, current, hasher }
    }

    pub fn is_empty(&self, now: Moment) -> bool {
        now.0 / self.generation_us >= self.empty_from.load(Relaxed)
    }

    pub fn contains(&self, id: Id, now: Moment) -> bool {
        !self.is_empty(now) && {
            let places = self.places_of(id, now.0 / self.generation_us);
            let is_in =
                |at: usize| places.iter().all(|(it, bits)| it[at].load(Relaxed) & bits == *bits);
            is_in(0) || is_in(1)
        }
    }

    pub fn insert(&self, id: Id, now: Moment) {
        let generation = now.0 / self.generation_us;
        for (words, bits) in self.places_of(id, generation) {
            words[generation as usize % 2].fetch_or(bits, Relaxed);
        }
        if self.empty_from.load(Relaxed) < generation + 2 {
            self.empty_from.fetch_max(generation + 2, Relaxed);
        }
    }

    /// Whoever comes first in a generation clears it.
    fn places_of(&self, id: Id, generation: u64) -> [(&[AtomicU64; 2], u64); 2] {
        let words = self.words.get_or_init(|| (0..WORDS).map(|_| Default::default()).collect());
        if self.current.load(Relaxed) < generation {
            let last = self.current.fetch_max(generation, Relaxed);
            for stale in (last + 1..=generation).take(2) {
                words.iter().for_each(|it| it[stale as usize % 2].store(0, Relaxed));
            }
        }
        [0_u8, 1].map(|place| {
            let hash = self.hasher.hash_one((u128::from_le_bytes(id), place));
            let bits = [40, 46, 52, 58].iter().fold(0, |bits, at| bits | 1 << (hash >> at & 63));
            (&words[hash as usize % WORDS], bits)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_crowd_is_remembered_for_a_while_and_few_newcomers_are_taken_for_it() {
        const CROWD: u128 = 500_000;
        let (refusals, now) = (Refusals::new(OF_A_CROWD), Moment(0));
        let known = |ids: std::ops::Range<u128>, now| {
            ids.filter(|id| refusals.contains(id.to_be_bytes(), now)).count() as u128
        };
        (0..CROWD).for_each(|id| refusals.insert(id.to_be_bytes(), now));
        assert_eq!(known(0..CROWD, now + OF_A_CROWD), CROWD);
        assert!(known(CROWD..2 * CROWD, now + OF_A_CROWD) < CROWD / 5_000);
        refusals.insert(CROWD.to_be_bytes(), now + 2 * OF_A_CROWD);
        assert_eq!(known(0..CROWD, now + 2 * OF_A_CROWD), 0);
    }
}
