//! Rebuilds a parcel from the members' pieces, for the owner or for a follower. See [`crate::parcels::gather`].

use bytes::Bytes;
use ledgerline_protocol::probe;
use ledgerline_storage::{Fault, Job, Lane};

use super::Replica;
use crate::annex::Annex;
use crate::basics::{EntryId, Member};
use crate::guard::Act;
use crate::job::Finished;
use crate::label::{self, Label};
use crate::message::Message;
use crate::parcels::coding::{self, Coded, Rebuilt};
use crate::parcels::gather::{Gather, Reply};
use crate::parcels::{Gathered, ParcelId};

/// However small a parcel is, its decoding has a fixed cost, and the leader's next entry is packed on the same thread.
const MOST_AT_ONCE: usize = 16;

impl Replica {
    /// What was given to [`Self::propose_parcel`], on any member. If this one does not have that, it begins
    /// to gather pieces, and the owner should ask again in later turns.
    pub fn parcel_bodies(&mut self, id: ParcelId) -> Gathered {
        let Some(parcel) = self.parcels.get(id) else {
            let unlogged = self.parcels.outbox.bodies(id).cloned();
            return unlogged.map_or(Gathered::Gone, |it| Gathered::Ready(it.into()));
        };
        if let Some(bodies) = &parcel.bodies {
            return Gathered::Ready(bodies.clone());
        }
        let (may_go_bare, tick) = (parcel.may_go_bare, self.time.ticks());
        let Some(gather) = self.gather(id) else { return Gathered::NotYet };
        gather.is_for_the_owner = true;
        if may_go_bare && gather.has_lasted_long(tick) { Gathered::Gone } else { Gathered::NotYet }
    }

    /// The same, if that needs no gathering.
    pub fn parcel_at_hand(&self, id: ParcelId) -> Option<Annex> {
        self.parcels.get(id)?.bodies.clone()
    }

    /// The follower lacks the later ones too.
    pub(super) fn gather_for_a_follower(&mut self, first: ParcelId) {
        let later = self.parcels.live().skip_while(|it| it.id < first);
        let unsendable = later.filter(|it| it.entries.is_none() && !it.may_go_bare);
        for id in Vec::from_iter(unsendable.map(|it| it.id)) {
            self.gather(id).into_iter().for_each(|it| it.is_for_a_follower = true);
        }
    }

    fn gather(&mut self, id: ParcelId) -> Option<&mut Gather> {
        if !self.parcels.gathers.contains_key(&id) {
            let mut gather = Gather::new(self.time.ticks());
            if let Some(own) = label::piece(self.parcels_entry(id)?.1) {
                gather.hear(self.me, Reply::Piece(own));
            }
            self.parcels.gathers.insert(id, gather);
        }
        self.parcels.gathers.get_mut(&id)
    }

    fn parcels_entry(&self, id: ParcelId) -> Option<(EntryId, &Bytes, Label)> {
        let (index, entries) = (self.parcels.get(id)?.index, self.raft.store());
        let entry = entries.entry(index).filter(|it| ParcelId::of(it) == Some(id))?;
        Some((entries.entry_id(index)?, &entry.data, Label::of(&entry.data)?))
    }

    /// Each member is asked for about a chunk at a time, and first for what holds up the log.
    pub(super) fn ask_for_pieces(&mut self) {
        let (mut due, mut bytes, tick) = (Vec::new(), 0, self.time.ticks());
        for (&id, gather) in &self.parcels.gathers {
            let Some((entry, _, label)) = self.parcels_entry(id) else { continue };
            let least_bytes = self.tuning.chunk_bytes / MOST_AT_ONCE;
            let piece_bytes = coding::piece_bytes(label.packed_bytes as usize).max(least_bytes);
            if gather.is_under_way(tick) {
                bytes += piece_bytes;
            } else if let Some(due_tick) = gather.due_tick().filter(|&it| it <= tick) {
                due.push(((!gather.is_for_a_follower, due_tick, id), entry, piece_bytes));
            }
        }
        due.sort_unstable_by_key(|it| it.0);
        for ((.., id), entry, piece_bytes) in due {
            if bytes >= self.tuning.chunk_bytes {
                return;
            }
            bytes += piece_bytes;
            let peers = self.peers();
            let gather = self.parcels.gathers.get_mut(&id).expect("it is due");
            gather.note_asked(tick);
            for peer in Vec::from_iter(peers.filter(|&it| !gather.has_piece_of(it))) {
                self.send(peer, Message::WantParcel { id, entry });
            }
        }
    }

    /// A piece proves itself, and a release is never undone. So even a replica that doubts its disk gives those.
    pub(super) fn handle_want_parcel(&mut self, from: Member, id: ParcelId, entry: EntryId) {
        let (index, entries) = (entry.position.index, self.raft.store());
        let own = entries.entry(index).filter(|_| entries.entry_id(index) == Some(entry));
        let reply = if let Some(own) = own {
            label::piece(&own.data).map_or(Reply::Released, Reply::Piece)
        } else if index <= entries.base().index || self.parcels.is_released(id, index) {
            Reply::Released
        } else if self.may_deny(entry) {
            let (term, is_sound) = (self.raft.term(), self.may(Act::Deny));
            match self.guard.limit(&self.view()) {
                Some(limit) if limit.is_intact && !is_sound => Reply::IntactDenial { term },
                _ => Reply::Denial { term, is_sound },
            }
        } else {
            return;
        };
        self.send(from, Message::OfParcel { id, entry, reply });
    }

    fn may_deny(&self, EntryId { position, .. }: EntryId) -> bool {
        self.may(Act::TakePart)
            && !self.raft.log().match_term(position.index, position.term)
            && self.has_sealed_a_term_after(position.term)
    }

    pub(super) fn handle_of_parcel(
        &mut self,
        from: Member,
        id: ParcelId,
        entry: EntryId,
        reply: Reply,
    ) {
        let Some((_, own, label)) = self.parcels_entry(id).filter(|it| it.0 == entry) else {
            return;
        };
        let bare = label::bare(own);
        let Some(gather) = self.parcels.gathers.get_mut(&id) else { return };
        if matches!(&reply, Reply::Piece(piece) if !label.is_piece_of(from.0, piece)) {
            return;
        }
        gather.hear(from, reply);
        let Some(pieces) = gather.take_pieces() else { return self.try_doing_without(id) };
        let rebuild = move || {
            let packed = coding::rebuild(&label, &pieces);
            let entries = Coded::new(&packed).into_entries(&bare);
            Ok::<_, Fault>(Rebuilt { id, packed: packed.into(), entries })
        };
        self.spawn(Job::new(Lane::Pack, rebuild), Finished::Rebuilt);
    }

    pub(super) fn handle_rebuilt(&mut self, Rebuilt { id, packed, entries }: Rebuilt) {
        let is_same = self
            .parcels_entry(id)
            .is_some_and(|it| *label::bare(it.1) == *label::bare(&entries[0]));
        let Some(parcel) = self.parcels.get_mut(id).filter(|_| is_same) else { return };
        probe!("a parcel is rebuilt from pieces");
        parcel.bodies.get_or_insert_with(|| Annex::packed(packed));
        parcel.entries = Some(entries);
        let index = parcel.index;
        if self.parcels.gathers.remove(&id).is_some_and(|it| it.is_for_a_follower) {
            self.resume_sending(index);
        }
    }

    /// The owner's gather goes on regardless. After a loss beyond the group's means, the denials may be false.
    fn try_doing_without(&mut self, id: ParcelId) {
        let (is_leader, term, tick) = (self.is_leader(), self.raft.term(), self.time.ticks());
        let old_disks = self.guard.limit(&self.view()).map(|it| it.old_disks);
        let Some(gather) = self.parcels.gathers.get_mut(&id) else { return };
        if gather.has_proof_of_release() {
            probe!("a member proves that a parcel is released");
        } else if is_leader && gather.may_give_up(term, tick, old_disks) {
            probe!("a leader gives up a parcel that was never on ten");
        } else {
            return;
        }
        let was_awaited = std::mem::take(&mut gather.is_for_a_follower);
        let parcel = self.parcels.get_mut(id).expect("it has a gather");
        parcel.may_go_bare = true;
        let index = parcel.index;
        if was_awaited {
            self.resume_sending(index);
        }
    }

    fn resume_sending(&mut self, index: u64) {
        for peer in self.peers() {
            if self.raft.matched(peer) < index {
                self.raft.probe_again(peer);
            }
        }
    }

    pub(super) fn tick_gathers(&mut self) {
        for id in Vec::from_iter(self.parcels.gathers.keys().copied()) {
            self.try_doing_without(id);
        }
        if self.parcels.gathers.values().any(|it| it.has_just_stalled_the_log(self.time.ticks())) {
            tracing::error!(
                group = self.group.name,
                "too few members are here to rebuild a parcel: start the others, or vouch for these"
            );
        }
        let is_leader = self.is_leader();
        self.parcels
            .gathers
            .retain(|_, it| it.is_for_the_owner || it.is_for_a_follower && is_leader);
    }
}
