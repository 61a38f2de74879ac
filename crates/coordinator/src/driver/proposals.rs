//! The records that are waiting to go into the log, in entries that one turn can apply.
//!
//! An entry grows for as long as the log is busy, which is what batches the syncs. But every replica
//! applies an entry in one go, so after a stall the records are split over several.
//! Only if records keep coming faster than that do the entries grow, or the log would fall behind.

use std::{collections::VecDeque, mem};

use ledgerline_protocol::codec;
use ledgerline_protocol::work::Work;

use crate::outcomes::Record;

/// An entry may take this many turns' worth of work to apply, which is about 1,200 checkouts. Three
/// may be under way, so that carries a decision group's share of the peak over a round trip of 150 ms.
const ENTRY_TURNS: Work = 2;

pub struct Proposals {
    entry_work: Work,
    /// Each entry, and the work of applying it. Only the last may still grow.
    entries: VecDeque<(Vec<u8>, Work)>,
    /// The next entry is likely to be much like the last.
    last_bytes: usize,
    /// The work that has arrived since the last entry was taken, and how much that one could have.
    intake: Work,
    last_limit: Work,
}

impl Proposals {
    pub fn new(turn_work: Work) -> Self {
        let (entries, last_bytes, intake, last_limit) = Default::default();
        Self { entry_work: ENTRY_TURNS * turn_work, entries, last_bytes, intake, last_limit }
    }

    /// `work` is what applying the record takes, besides unpacking its bytes.
    pub fn push(&mut self, record: &Record, work: Work) {
        if self.entries.back().is_none_or(|(_, work)| *work >= self.entry_work) {
            self.entries.push_back((Vec::with_capacity(2 * self.last_bytes), 0));
        }
        let (entry, total) = self.entries.back_mut().expect("there is one by now");
        let before = entry.len();
        codec::encode_into(record, entry);
        *total += work + (entry.len() - before) as Work;
    }

    pub fn note_intake(&mut self, work: Work) {
        self.intake += work;
    }

    /// The next entry. It takes in those after it to match what has arrived since the last, but it
    /// at most doubles each time, so one stall makes no large entry.
    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let (mut entry, mut total) = self.entries.pop_front()?;
        let limit = mem::take(&mut self.intake).min(2 * self.last_limit);
        self.last_limit = limit.max(self.entry_work);
        while let Some((next, work)) = self.entries.pop_front_if(|_| total < limit) {
            entry.extend(next);
            total += work;
        }
        self.last_bytes = entry.len();
        Some(entry)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::GroupId;
    use ledgerline_protocol::Place;

    use super::*;

    #[test]
    fn records_keep_their_order_in_entries_that_are_small_unless_work_keeps_coming() {
        let mut proposals = Proposals::new(5_000);
        (0..200).for_each(|n| proposals.push(&Record::Logged(GroupId(2), Place(n)), 1_000));
        let places = |entry: Vec<u8>| {
            let place = |record| if let Ok(Record::Logged(_, it)) = record { it.0 } else { 99 };
            Vec::from_iter(codec::decode_each(&entry).map(place))
        };
        let entries = [0, 999_999, 0, 999_999, 999_999].map(|intake| {
            proposals.note_intake(intake);
            places(proposals.pop().expect("there are more"))
        });
        assert_eq!(entries, [0..10, 10..30, 30..40, 40..60, 60..100].map(Vec::from_iter));
    }
}
