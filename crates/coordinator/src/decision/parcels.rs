//! What the log says of *parcels*: a wave's bodies, of which each member logs only a quarter.
//!
//! A head may *name* a parcel of its own term in place of carrying its bodies. The [leader](super::leader::parcelling) does so
//! once ten members have their pieces. A parcel is *closed* by a [`Record::Close`](super::outcomes::Record::Close) or a later
//! term, and is then named no more. It is *released* once it and all before it are closed, and none of them is
//! [unread](super::unread) or has a feed that refers to it. Until then no member cuts its piece from its log, so feeds and
//! checkpoints can refer to it.
//!
//! Only an archiver gets entries that name one, and no reader gets a checkpoint whose feeds do.
//! `journal/fewer-bytes-in-the-decision-logs.md` has the design.

use std::collections::BTreeSet;

use ledgerline_model::{Term, Timestamp};
use ledgerline_replica::{Gathered, ParcelId};

use super::DecisionReplica;
use crate::Shared;
use crate::decision::{outcomes::State, unread::Unread};

/// Where a commit's bodies begin.
#[derive(Clone, Copy, Debug)]
pub struct Name {
    /// Of a parcel of the head's own term.
    pub number: u64,
    pub start: u32,
}

impl State {
    /// An entry of that term has been applied.
    pub fn first_open_in(&self, term: Term) -> ParcelId {
        self.first_open.unwrap_or_default().max(ParcelId { term, number: 0 })
    }

    /// Likewise.
    fn first_unreleased(&self, term: Term) -> ParcelId {
        let open = self.first_open_in(term);
        let open = self.unread.as_ref().and_then(Unread::oldest).map_or(open, |it| it.min(open));
        self.feeds.oldest_parcel().map_or(open, |named| named.min(open))
    }

    /// Whether the change feed could be read from its beginning.
    pub fn has_only_whole_entries(&self) -> bool {
        self.first_open.is_none()
    }
}

impl DecisionReplica {
    /// The entry that has just been applied names these. Only their own leader has them at hand.
    pub(super) fn keep_for_a_first_reader(
        &mut self,
        previous: Timestamp,
        named: &BTreeSet<ParcelId>,
    ) {
        if self.decision_leader.is_none() || named.is_empty() && self.state.holds.forbid_parcels() {
            return;
        }
        let bodies = named.iter().map(|&id| match self.replica.parcel_bodies(id) {
            Gathered::Ready(bodies) => Some((id, bodies)),
            Gathered::NotYet | Gathered::Gone => None,
        });
        if let Some(named) = bodies.collect() {
            self.replica.lender.keep_for_a_first_reader(previous, named);
        }
    }

    /// Only once the replica has been polled to the end, so that the state is that of its applied entry.
    pub(super) fn release_parcels(&mut self, shared: &mut Shared) {
        if self.replica.first_live_parcel().is_some() {
            let first = self.state.first_unreleased(self.replica.applied_term());
            self.replica.release_parcels_before(first);
        }
        shared.has_outgrown_its_beginning |=
            self.replica.lender.trail.has_outgrown_youth() || !self.state.has_only_whole_entries();
    }
}
