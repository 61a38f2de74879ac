//! Logs [parcels](crate::parcels), and hands each member its piece. `gathering` gets them back.

use bytes::Bytes;
use ledgerline_model::Term;
use ledgerline_protocol::probe;
use ledgerline_storage::{Fault, Job, Lane};
use raft::eraftpb;

use super::Replica;
use crate::basics::{Fitness, Member};
use crate::job::Finished;
use crate::label::{self, Label, PIECES};
use crate::parcels::census::{self, Census};
use crate::parcels::outbox::Packed;
use crate::parcels::{HOLDERS, Live, ParcelId, Spread};
use crate::rollback::content::Draft;

impl Replica {
    /// Whether one is likely to be on ten soon. The owner must also know that the cluster's version allows it.
    pub fn can_propose_parcel(&self) -> bool {
        let keeps_up = |peer: &Member| {
            self.raft.is_close_behind(*peer)
                && !self.is_far(*peer)
                && self.links[peer.0].fitness == Fitness::Fit
        };
        self.links.len() == PIECES
            && self.may_append()
            && self.room.is_ample()
            && !self.is_short_of_log()
            && self.peers().filter(keeps_up).count() + 1 >= HOLDERS
            && self.parcels.bytes() < (2 * self.tuning.feed_bytes).max(self.tuning.log_bytes / 3)
    }

    /// It is packed on another thread, and reaches the log in a later turn, unless a [`Yield`](super::Event::Yield)
    /// comes first. Each piece is sent whole, so the bodies should be no larger than an entry is.
    pub fn propose_parcel(&mut self, bodies: Bytes) -> ParcelId {
        assert!(self.is_serving() && self.links.len() == PIECES);
        let id = self.parcels.outbox.add(Term(self.raft.term()), bodies.clone());
        let pack = move || Ok::<_, Fault>(Box::new(Packed::new(id, &bodies)));
        self.spawn(Job::new(Lane::Pack, pack), move |packed| Finished::Parcel { id, packed });
        id
    }

    /// It goes by the acknowledgments that Raft counts, so it falls back when a member may have lost its disk.
    /// Only the parcel's own leader can tell, and only until the release.
    pub fn parcel_spread(&self, id: ParcelId) -> Spread {
        let is_own = self.is_serving() && id.term.0 == self.raft.term();
        let Some(parcel) = self.parcels.get(id).filter(|_| is_own) else { return Spread::Few };
        let members = self.peers().chain([self.me]);
        match members.filter(|&it| self.raft.matched(it) >= parcel.index).count() {
            HOLDERS.. => Spread::Ten,
            holders if self.group.members.quorums().is_majority(holders) => Spread::Majority,
            _ => Spread::Few,
        }
    }

    /// The owner's word that no entry will name an earlier parcel, and that nobody needs the bodies of one. It must
    /// follow from the entries that have been applied, and from nothing else.
    pub fn release_parcels_before(&mut self, id: ParcelId) {
        self.parcels.release_before(id);
    }

    /// Of those in the log. That cannot be cut beyond it.
    pub fn first_live_parcel(&self) -> Option<ParcelId> {
        self.parcels.live().next().map(|it| it.id)
    }

    /// How much of its bound the log would take if the parcels that are at hand were logged whole.
    pub fn log_share_with_parcels(&self) -> f64 {
        (self.raft.store().bytes() + self.parcels.bytes()) as f64 / self.tuning.log_bytes as f64
    }

    /// Only further entries can then let the log be cut, so its bound must not hold those back. They are few, since
    /// the owner has refused new work for a while.
    pub(super) fn is_log_pinned_by_a_parcel(&self) -> bool {
        self.raft.store().secured_index >= self.parcels.last_free_index()
    }

    /// The entries of the parcels that are packed. They must be proposed at once, and the first at that index.
    pub(super) fn sign_parcels(&mut self, first_index: u64) -> Vec<Bytes> {
        let mut own = Vec::new();
        while let Some((id, bodies, Packed { label, coded })) = self.parcels.outbox.take_packed() {
            probe!("a parcel is logged");
            let entries =
                coded.into_entries(&self.leadership.author.sign(Draft::of_parcel(&label)));
            let index = first_index + own.len() as u64;
            own.push(entries[self.me.0].clone());
            let (bodies, entries) = (Some(bodies.into()), Some(entries));
            self.parcels.add(Live { id, index, bodies, entries, may_go_bare: false });
        }
        own
    }

    /// A parcel shares the messages and the frame of the owner's next entry, if that is being packed or waits for
    /// the disk. Otherwise it goes alone as the turn ends, and may be the last entry's seal.
    pub(super) fn append_lone_parcels(&mut self) {
        if self.parcels.outbox.has_packed()
            && !self.proposals.is_drafting()
            && self.may_append()
            && self.has_synced_all_but(0)
        {
            let entries = self.sign_parcels(self.last_index() + 1);
            self.raft.propose_together(entries);
            self.take_ready();
        }
    }

    /// How many parcels lie beyond that index, and how many of those come after every other kind of entry.
    pub(super) fn count_parcels_after(&self, index: u64) -> (u64, u64) {
        let later = || self.parcels.live().rev().take_while(|it| it.index > index);
        let last =
            later().zip((0..=self.last_index()).rev()).take_while(|(it, at)| it.index == *at);
        (later().count() as u64, last.count() as u64)
    }

    /// Raft's messages have this replica's own pieces. An append ends before a parcel that must first be gathered.
    /// Raft takes the rest for lost.
    pub(super) fn exchange_pieces(&mut self, message: &mut eraftpb::Message) {
        let Some(to) = Member::from_raft(message.to) else { return };
        for (at, entry) in message.entries.iter_mut().enumerate() {
            let Some(id) = ParcelId::of(entry) else { continue };
            let Some(theirs) = self.parcels.entry_for(to.0, id, entry) else {
                message.entries.truncate(at);
                return self.gather_for_a_follower(id);
            };
            entry.data = theirs;
        }
    }

    /// Such a message is dropped, as if it were lost. This replica would count for a piece that nobody could use.
    pub(super) fn has_a_wrong_piece(&self, message: &eraftpb::Message) -> bool {
        message.entries.iter().any(|entry| self.is_own_piece(entry) == Some(false))
    }

    /// `None` if the entry has no piece.
    fn is_own_piece(&self, entry: &eraftpb::Entry) -> Option<bool> {
        Some(Label::of(&entry.data)?.is_piece_of(self.me.0, &label::piece(&entry.data)?))
    }

    pub(super) fn offer_census(&self) {
        if self.links.len() != PIECES {
            return;
        }
        census::offer(|| {
            let (entries, sealed) = (self.raft.store(), self.synced_position());
            let kept = entries.frames_after(entries.secured_index).map(|it| &it.0);
            let has_piece = |it: &&eraftpb::Entry| {
                it.index <= sealed.index
                    && it.term <= sealed.term
                    && self.is_own_piece(it) == Some(true)
            };
            let live = self.parcels.live().map(|it| it.id);
            Census {
                group: self.group.id,
                is_sound: self.guard.standing().is_sound(),
                released_before: self.parcels.released_before(),
                pieces: kept.filter(has_piece).filter_map(ParcelId::of).collect(),
                on_ten: live.filter(|&it| self.parcel_spread(it) == Spread::Ten).collect(),
            }
        });
    }

    pub(super) fn tick_parcels(&mut self) {
        if self.parcels.live().next().is_some() {
            let matched = self.peers().map(|peer| self.raft.matched(peer));
            let on_all = matched.min().filter(|_| self.is_leader());
            self.parcels.drop_entries_through(on_all.unwrap_or(u64::MAX));
            self.tick_gathers();
        }
    }
}
