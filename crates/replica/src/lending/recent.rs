//! The latest entries that name [parcels](crate::parcels), with those parcels, as their leader had them.
//!
//! No trail has those parcels, and the owner names none once it has the change feed's hold. But the feed's first reader comes
//! with a timestamp from a moment before. This gets it to where the trails are whole. It is only in one member's memory.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_model::Timestamp;
use ledgerline_protocol::lending::AppliedEntry;

use super::trail::ENTRY_BYTES;
use crate::{Annex, ParcelId};

/// Each with its bodies.
pub type Named = BTreeMap<ParcelId, Annex>;

#[derive(Default)]
pub(super) struct Recent {
    /// It has every commit above this, up to the last entry's mark.
    after: Timestamp,
    /// Each with its size. Those that name nothing are here too, since the trail lacks them if a later one does.
    entries: VecDeque<(AppliedEntry, Named, usize)>,
    bytes: usize,
}

impl Recent {
    /// `previous` is the log's mark before the entry.
    pub fn push(
        &mut self,
        previous: Timestamp,
        entry: &AppliedEntry,
        named: Named,
        most_bytes: usize,
    ) {
        if self.entries.back().is_none_or(|last| last.0.mark != previous) {
            *self = Self { after: previous, ..Self::default() };
        }
        let bytes = ENTRY_BYTES + entry.data.len() + named.values().map(Annex::size).sum::<usize>();
        self.entries.push_back((entry.clone(), named, bytes));
        self.bytes += bytes;
        while let Some((gone, _, bytes)) = self.entries.pop_front_if(|_| self.bytes > most_bytes) {
            (self.after, self.bytes) = (gone.mark, self.bytes - bytes);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Entries that have the next commits above that timestamp, and the parcels that they name.
    pub fn beyond(
        &self,
        after: Timestamp,
        most_bytes: usize,
    ) -> Option<(Vec<AppliedEntry>, Named)> {
        let first = self.entries.partition_point(|it| it.0.mark <= after);
        if after < self.after || first == self.entries.len() {
            return None;
        }
        let (mut entries, mut all, mut total) = (Vec::new(), Named::new(), 0);
        for (entry, named, bytes) in self.entries.range(first..) {
            entries.push(entry.clone());
            all.extend(named.clone());
            total += bytes;
            if total >= most_bytes {
                break;
            }
        }
        Some((entries, all))
    }
}
