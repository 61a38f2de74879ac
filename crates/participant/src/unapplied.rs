//! What a shard's log says beyond the applied entry, which may never be applied.
//!
//! Without a leader, a replica is asked that by every member of every decision group, many times a second. If it
//! unpacked the entries for each, it would have no time left to elect one.

use ledgerline_model::{ByGroup, Term};
use ledgerline_protocol::{codec, tally::Tally, work};
use ledgerline_replica::Replica;

use crate::state::{Entry, Progress, Tail};

/// It stays true while the entries are applied, so only the log's end matters.
#[derive(Default)]
pub struct Unapplied {
    end: (Term, u64),
    /// Of the last entry, if any was unapplied.
    pub progress: Option<Progress>,
    /// The latest of each group that has one there.
    pub tallies: ByGroup<Option<Tally>>,
}

impl Unapplied {
    pub fn of(&mut self, replica: &Replica) -> &Self {
        if self.end != replica.stored_end() {
            *self = Self { end: replica.stored_end(), ..Self::default() };
            replica.unapplied_after(0).for_each(|entry| self.add_earlier(&entry));
        }
        self
    }

    fn add_earlier(&mut self, entry: &[u8]) {
        work::charge(entry.len() as u64 / 2);
        let (Entry { progress, .. }, tail) = codec::decode_first(entry).expect("checksummed");
        self.progress.get_or_insert(progress);
        for part in codec::decode_each(tail) {
            if let Tail::Tally(group, tally) = part.expect("checksummed") {
                self.tallies[group].get_or_insert(tally);
            }
        }
    }
}
