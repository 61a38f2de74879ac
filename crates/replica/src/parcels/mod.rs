//! *Parcels*: bytes of which each member of a group of twelve logs only a quarter.
//!
//! The leader codes a parcel into twelve *pieces*, any four of which rebuild it. It logs an entry that has no effect,
//! and each member's copy of that has its own piece: see [`label`]. Once ten have the entry, any six members
//! have four pieces, as they have one copy of what a majority has. The owner may then *name* the parcel in an ordinary
//! entry. A parcel is *live* until the owner, going by applied entries, *releases* it.
//!
//! **A log that is past a live parcel has that member's piece.** So floors cover pieces, and whoever has caught up has them.
//!
//! - An entry is sent *bare* only if its parcel is released. Otherwise the leader first rebuilds the piece: see `gather`.
//! - The secured position (see `replica::hollow`) stays before the first live parcel. So no log is cut beyond one,
//!   and nobody skips one. The owner must therefore release each soon, if need be by logging the bytes whole.
//! - A newcomer gives up its predecessor's files only once no parcel up to its floor is live: see `tenures`.
//!
//! `testing/models/pieces.py` models these rules. Change it first.

pub mod census;
pub mod coding;
pub mod gather;
pub mod outbox;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use ledgerline_model::{Quorums, Term};
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use self::gather::Gather;
use self::outbox::Outbox;
use crate::annex::Annex;
use crate::label::{self, Label, PIECES};

/// So many pieces rebuild a parcel.
pub const NEEDED: usize = 4;
/// So many leave that many in any half of the group.
pub const HOLDERS: usize = QUORUMS.holders_for(NEEDED);
const QUORUMS: Quorums = Quorums::of(PIECES);

/// Parcels lie in a log in the order of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ParcelId {
    pub term: Term,
    /// From zero in each term.
    pub number: u64,
}

impl ParcelId {
    pub fn next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }

    pub(crate) fn of(entry: &Entry) -> Option<Self> {
        Label::of(&entry.data).map(|label| Self { term: Term(entry.term), number: label.number })
    }
}

/// How many members a leader knows to have their pieces of its parcel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spread {
    Few,
    Majority,
    /// It may be named.
    Ten,
}

pub enum Gathered {
    Ready(Annex),
    NotYet,
    /// It is released, though this replica may have yet to apply the entry that says so. If a leader's
    /// owner still needs it, more disks seem lost than the group can bear. Pieces are still asked for.
    Gone,
}

#[derive(Default)]
pub struct Parcels {
    /// Those of the log, in its order.
    live: VecDeque<Live>,
    /// By this replica's owner.
    released_before: ParcelId,
    /// Some member's owner has released all up to here.
    secured_index: u64,
    /// Each is for one of `live`.
    pub gathers: BTreeMap<ParcelId, Gather>,
    pub outbox: Outbox,
}

pub struct Live {
    pub id: ParcelId,
    pub index: u64,
    /// If this replica has proposed or rebuilt it.
    pub bodies: Option<Annex>,
    /// The same, and only while it leads and some member may lack its own.
    pub entries: Option<Box<[Bytes; PIECES]>>,
    /// It is released or given up, though not by this replica's owner.
    pub may_go_bare: bool,
}

impl Parcels {
    pub fn of_log<'a>(entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut parcels = Self::default();
        entries.for_each(|entry| parcels.note_logged(entry));
        parcels
    }

    /// To be called for each entry, after [`Self::forget_replaced`].
    pub fn note_logged(&mut self, entry: &Entry) {
        if let Some(id) = ParcelId::of(entry) {
            let (index, may_go_bare) = (entry.index, label::piece(&entry.data).is_none());
            self.add(Live { id, index, bodies: None, entries: None, may_go_bare });
        }
    }

    /// A leader adds its own before they are logged.
    pub fn add(&mut self, parcel: Live) {
        if !self.is_released(parcel.id, parcel.index)
            && self.live.back().is_none_or(|it| it.index < parcel.index)
        {
            self.live.push_back(parcel);
        }
    }

    pub fn forget_replaced(&mut self, is_in_the_log: impl Fn(&Live) -> bool) {
        while let Some(replaced) = self.live.pop_back_if(|it| !is_in_the_log(it)) {
            self.gathers.remove(&replaced.id);
        }
    }

    pub fn release_before(&mut self, id: ParcelId) {
        if id > self.released_before {
            self.released_before = id;
            self.outbox.drop_before(id);
            self.forget_released();
        }
    }

    pub fn note_secured(&mut self, index: u64) {
        self.secured_index = self.secured_index.max(index);
        self.forget_released();
    }

    fn forget_released(&mut self) {
        while let Some(first) = self.live.front().filter(|it| self.is_released(it.id, it.index)) {
            self.gathers.remove(&first.id);
            self.live.pop_front();
        }
    }

    /// Or else its entry, which has that index, can never be replicated.
    pub fn is_released(&self, id: ParcelId, index: u64) -> bool {
        id < self.released_before || index <= self.secured_index
    }

    pub fn released_before(&self) -> ParcelId {
        self.released_before
    }

    /// The furthest that the log may be secured.
    pub fn last_free_index(&self) -> u64 {
        self.live.front().map_or(u64::MAX, |it| it.index - 1)
    }

    pub fn live(&self) -> impl DoubleEndedIterator<Item = &Live> {
        self.live.iter()
    }

    pub fn get(&self, id: ParcelId) -> Option<&Live> {
        self.live.get(self.live.binary_search_by_key(&id, |it| it.id).ok()?)
    }

    pub fn get_mut(&mut self, id: ParcelId) -> Option<&mut Live> {
        let at = self.live.binary_search_by_key(&id, |it| it.id).ok()?;
        self.live.get_mut(at)
    }

    /// What to send that member in place of the sender's own copy. `None` until the parcel has been gathered.
    pub fn entry_for(&self, member: usize, id: ParcelId, own: &Entry) -> Option<Bytes> {
        match self.get(id) {
            Some(Live { entries: Some(entries), .. }) => Some(entries[member].clone()),
            Some(live) => live.may_go_bare.then(|| label::bare(&own.data)),
            None => self.is_released(id, own.index).then(|| label::bare(&own.data)),
        }
    }

    /// Frees the other members' pieces, up to that index.
    pub fn drop_entries_through(&mut self, index: u64) {
        self.live.iter_mut().take_while(|it| it.index <= index).for_each(|it| it.entries = None);
    }

    /// Of the bodies that are in memory, and of the pieces that are kept for members that lag.
    pub fn bytes(&self) -> usize {
        let logged = self.live.iter().filter_map(|it| it.bodies.as_ref());
        let pieces = self.live.iter().filter_map(|it| it.entries.as_deref()).flatten();
        self.outbox.bytes() + logged.map(Annex::size).chain(pieces.map(Bytes::len)).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::entry;

    fn id(term: u64, number: u64) -> ParcelId {
        ParcelId { term: Term(term), number }
    }

    fn parcel(id: ParcelId, index: u64, piece: &[u8]) -> Entry {
        let mut data = vec![0; label::HEADER_BYTES];
        Label { number: id.number, packed_bytes: 1, checksums: [0; PIECES] }.write(&mut data);
        entry(id.term.0, index, &[&data, piece].concat())
    }

    #[test]
    fn the_log_is_free_up_to_the_first_parcel_that_is_neither_released_nor_replaced() {
        let log = [(id(1, 0), 3), (id(1, 1), 5), (id(2, 0), 8), (id(2, 1), 9)];
        let mut parcels = Parcels::of_log(log.map(|it| parcel(it.0, it.1, b"own")).iter());
        assert_eq!(parcels.last_free_index(), 2);
        parcels.release_before(id(1, 1));
        assert_eq!(parcels.last_free_index(), 4);
        parcels.note_secured(7);
        parcels.release_before(id(1, 0));
        assert_eq!((parcels.last_free_index(), parcels.is_released(id(1, 1), 5)), (7, true));
        parcels.forget_replaced(|it| it.index < 8);
        assert_eq!(
            (parcels.last_free_index(), parcels.is_released(id(2, 0), 8)),
            (u64::MAX, false)
        );
    }

    #[test]
    fn the_pieces_that_are_kept_for_a_lagging_member_count_as_memory() {
        let mut parcels = Parcels::of_log([parcel(id(1, 0), 3, b"own")].iter());
        let pieces = [(); PIECES].map(|()| Bytes::from(vec![0; 100]));
        parcels.get_mut(id(1, 0)).unwrap().entries = Some(pieces.into());
        assert_eq!(parcels.bytes(), 100 * PIECES);
        parcels.drop_entries_through(3);
        assert_eq!(parcels.bytes(), 0);
    }

    #[test]
    fn an_entry_goes_bare_only_if_it_is_known_to_be_released() {
        let log =
            [parcel(id(1, 0), 3, b"own"), parcel(id(1, 1), 4, b""), parcel(id(1, 2), 5, b"own")];
        let replaced = parcel(id(1, 3), 6, b"own");
        let mut parcels = Parcels::of_log(log.iter());
        parcels.release_before(id(1, 1));
        let sent = [&log[0], &log[1], &log[2], &replaced]
            .map(|it| parcels.entry_for(7, ParcelId::of(it).unwrap(), it).map(|it| it.len()));
        assert_eq!(sent, [Some(label::BARE_BYTES), Some(label::BARE_BYTES), None, None]);
    }
}
