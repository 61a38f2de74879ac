//! Which keys have lately been read by a branch that may never get a timestamp.
//!
//! A refusal, such as "that seat is taken", tells its client something about the data, so it has a
//! place in the serial order like any read. Whoever changes that key next must come after it, and
//! after all that was acknowledged before it began. A snapshot read arranges that by raising the
//! shard's highest timestamp. A refused branch has no timestamp, so it leaves its ticket on the key
//! instead. The next writer's [`Vote`](ledgerline_protocol::Vote) carries that ticket, and its
//! coordinator then uses a timestamp that it asked for after that branch had arrived here.
//!
//! Keys are hashed into a table of fixed size. A collision can only make a commit wait for a
//! later timestamp.

use ledgerline_protocol::prefetch;
use xxhash_rust::xxh3::xxh3_64;

use super::Ticket;

/// Guessed: at the peak a shard refuses about five branches in a round trip, so about one vote in a
/// thousand meets a collision that is recent enough to matter.
const SLOTS: usize = 1 << 14;
/// A leader knows nothing of what its predecessors read or refused, so it counts every key as read
/// by its own first arrival. No coordinator hears of that one before the predecessors are fenced.
const PREDECESSORS: Ticket = 1;

pub struct Observers {
    /// Empty until it is first needed.
    by_key: Vec<Ticket>,
    of_every_key: Ticket,
}

impl Default for Observers {
    fn default() -> Self {
        Self { by_key: Vec::new(), of_every_key: PREDECESSORS }
    }
}

impl Observers {
    pub fn note_key(&mut self, key: &[u8], observer: Ticket) {
        self.by_key.resize(SLOTS, 0);
        let latest = &mut self.by_key[slot_of(key)];
        *latest = observer.max(*latest);
    }

    /// Scans within transactions are rare, so a range counts as every key.
    pub fn note_range(&mut self, observer: Ticket) {
        self.of_every_key = observer.max(self.of_every_key);
    }

    pub fn prefetch(&self, key: &[u8]) {
        self.by_key.get(slot_of(key)).into_iter().for_each(prefetch);
    }

    /// No branch that arrived after this one has read the key without a timestamp.
    pub fn latest_of(&self, key: &[u8]) -> Ticket {
        self.by_key.get(slot_of(key)).copied().unwrap_or(0).max(self.of_every_key)
    }
}

fn slot_of(key: &[u8]) -> usize {
    xxh3_64(key) as usize % SLOTS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_keeps_its_latest_observer_in_whatever_order_they_are_evaluated() {
        let mut observers = Observers::default();
        [7, 9, 8].into_iter().for_each(|ticket| observers.note_key(b"a", ticket));
        assert_eq!([b"a", b"b"].map(|key| observers.latest_of(key)), [9, PREDECESSORS]);
        [8, 5].into_iter().for_each(|ticket| observers.note_range(ticket));
        assert_eq!([b"a", b"b"].map(|key| observers.latest_of(key)), [9, 8]);
    }
}
