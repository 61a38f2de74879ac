//! The [parcels](super::parcels) that stay live for an archiver's sake.
//!
//! An entry that names one is of no use without it. So **whatever a hold keeps names only parcels that are live, or that a
//! later entry has whole.** Either outlasts the loss of any minority of the disks. Like all of the state, this follows from
//! the applied entries alone. `journal/parcels-and-archivers.md` has the design.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ledgerline_protocol::lending::Lent;
use ledgerline_replica::lending::Enclosure;
use ledgerline_replica::{Annex, Gathered, ParcelId};
use serde::{Deserialize, Serialize};

use super::DecisionReplica;

/// Whoever gathers one parcel is about to need so many more.
pub const GATHERED_AHEAD: usize = 32;
/// An answer has about so many of [`Tuning::chunk_bytes`](ledgerline_protocol::Tuning::chunk_bytes) in parcels.
const ENCLOSED_CHUNKS: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Unread {
    /// Each with the indexes of the first and the last entry that name it.
    parcels: BTreeMap<ParcelId, RangeInclusive<u64>>,
    /// Entries up to here may name parcels that are gone.
    gone_through: u64,
}

impl Unread {
    pub fn note_named(&mut self, index: u64, named: &BTreeSet<ParcelId>) {
        for &id in named {
            let first = self.parcels.get(&id).map_or(index, |it| *it.start());
            self.parcels.insert(id, first..=index);
        }
    }

    pub fn note_logged_whole(&mut self, id: ParcelId) {
        self.parcels.remove(&id);
    }

    /// Nobody is to read the entries up to that index any more.
    pub fn drop_through(&mut self, index: u64) {
        for (_, named) in self.parcels.extract_if(.., |_, named| *named.end() <= index) {
            self.gone_through = self.gone_through.max(*named.end());
        }
    }

    pub fn oldest(&self) -> Option<ParcelId> {
        self.parcels.keys().next().copied()
    }

    /// Those from this one on, each with the index of the last entry that names it.
    pub fn parcels_from(&self, first: ParcelId) -> impl Iterator<Item = (ParcelId, u64)> {
        self.parcels.range(first..).map(|(&id, named)| (id, *named.end()))
    }

    /// For a reader that has the entries up to `after_index`, of those up to `last_index`. It ends before the first entry
    /// that names a parcel which `find` does not give, or for which there is no room. `None` if that is the very next.
    fn enclosure(
        &self,
        (after_index, mut last_index): (u64, u64),
        most_bytes: usize,
        mut find: impl FnMut(ParcelId) -> Option<Annex>,
    ) -> Option<Enclosure> {
        let needed = self.parcels.iter().filter(|(_, named)| *named.end() > after_index);
        let needed = needed.map(|(&id, named)| ((after_index + 1).max(*named.start()), id));
        let (mut parcels, mut bytes, mut lacking) = (Vec::new(), 0, 0);
        for (first, id) in BTreeSet::from_iter(needed) {
            if bytes >= most_bytes && first > after_index + 1 || lacking == GATHERED_AHEAD {
                last_index = last_index.min(first - 1);
                break;
            }
            if let Some(annex) = find(id) {
                bytes += annex.size();
                parcels.push((first, id, annex));
            } else {
                (last_index, lacking) = (last_index.min(first - 1), lacking + 1);
            }
        }
        (last_index > after_index).then_some(Enclosure { last_index, parcels })
    }
}

impl DecisionReplica {
    /// A parcel's own leader has it at hand. Any other member must ask all the rest for their pieces, so a follower does
    /// that only while it knows of no leader.
    pub(super) fn enclose_parcels(&mut self, chunk_bytes: usize) {
        let (replica, none) = (&mut self.replica, Unread::default());
        let unread = self.state.unread.as_ref().unwrap_or(&none);
        for after_index in replica.lender.asked_for_parcels() {
            if after_index < unread.gone_through {
                replica.lender.enclose(after_index, Err(Lent::NotKept));
                continue;
            }
            let may_gather = replica.is_leader() || replica.leader().is_none();
            let indexes = (after_index, replica.applied_index());
            let find = |id| match may_gather.then(|| replica.parcel_bodies(id)) {
                Some(Gathered::Ready(annex)) => Some(annex),
                _ => replica.parcel_at_hand(id),
            };
            let enclosure = unread.enclosure(indexes, ENCLOSED_CHUNKS * chunk_bytes, find);
            let lack = if may_gather { Lent::NotYet } else { Lent::AskTheLeader };
            replica.lender.enclose(after_index, enclosure.ok_or(lack));
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use ledgerline_model::Term;

    use super::*;

    fn id(number: u64) -> ParcelId {
        ParcelId { term: Term(1), number }
    }

    /// Parcel 0 is named after parcel 1 is, and parcel 1 twice.
    fn unread() -> Unread {
        let mut unread = Unread::default();
        for (index, number) in [(10, 1), (12, 0), (14, 1), (16, 2)] {
            unread.note_named(index, &[id(number)].into());
        }
        unread
    }

    #[test]
    fn a_parcel_stays_until_the_last_entry_that_names_it_is_passed_or_it_is_logged_whole() {
        let mut unread = unread();
        unread.drop_through(13);
        assert_eq!((unread.oldest(), unread.gone_through), (Some(id(1)), 12));
        unread.note_logged_whole(id(1));
        assert_eq!((unread.oldest(), unread.gone_through), (Some(id(2)), 12));
        unread.drop_through(u64::MAX);
        assert_eq!((unread.oldest(), unread.gone_through), (None, 16));
    }

    #[test]
    fn no_entry_is_lent_without_a_live_parcel_that_it_may_name() {
        let last_index = |(after_index, most_bytes, lacking): (u64, usize, u64)| {
            let find = |it| (it != id(lacking)).then(|| Bytes::from("bodies").into());
            unread().enclosure((after_index, 20), most_bytes, find).map(|it| it.last_index)
        };
        let cases = [(5, 99, 9), (5, 99, 0), (5, 99, 1), (11, 99, 1), (14, 99, 1), (14, 99, 2)];
        assert_eq!(cases.map(last_index), [Some(20), Some(11), Some(9), None, Some(20), Some(15)]);
        // The next entry gets all that it may name, however large.
        assert_eq!([(5, 1, 9), (11, 1, 9)].map(last_index), [Some(11), Some(15)]);
    }
}
