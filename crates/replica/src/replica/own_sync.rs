//! When a leader may count its own disk towards a majority.
//!
//! A leader sends an entry while it is still writing it. If it is suspended then, and replaced by a copy
//! of its disk, its seat goes on without the entry. A follower that has acknowledged the entry may lose
//! it and be repaired, and only the successor hears of that. Should the first machine wake and finish its
//! write, it holds an acknowledgment and a sync that were never true together, and no clock need show it.
//!
//! So after each sync the leader asks for a round of confirmation, and counts its disk only beside
//! followers that have both acknowledged the entry and answered that round. Each of those had the entry
//! at some instant after the leader did, as if the leader had synced before it sent anything. The round
//! waits for no disk, so it overlaps their syncs. Followers that are a majority by themselves do without it.

use std::collections::VecDeque;

use ledgerline_model::GroupKind;

use super::Replica;
use crate::basics::{Member, Position, Round, TICK};
use crate::message::Message;

/// With fewer, a commit would wait for one of the slowest disks.
const SPARE_FOLLOWERS: usize = 2;
/// An entry is replicated the moment that a bare majority has it. So a follower that has spoken in this tick
/// keeps up though it lacks so many of those.
const USUAL_LAG: u64 = 2;

/// What a leader has synced and does not count yet, oldest first: how far, and the round that came next.
#[derive(Default)]
pub struct OwnSyncs(VecDeque<(u64, Round)>);

impl Replica {
    /// Must come before Raft hears of the sync, or it would count that at once.
    pub(super) fn note_own_sync(&mut self, end: Position) {
        if self.is_leader() && self.raft.note_synced(end) {
            let round = self.next_round();
            self.own_syncs.0.pop_back_if(|last| last.1 == round);
            self.own_syncs.0.push_back((end.index, round));
        }
    }

    pub(super) fn count_own_syncs(&mut self) {
        if !self.is_leader() {
            self.own_syncs.0.clear();
        }
        while let Some(&(index, round)) = self.own_syncs.0.front() {
            let seconds =
                self.holders_of(index).filter(|peer| self.links[peer.0].confirmed >= round);
            if !self.group.members.quorums().replicates(seconds.count() + 1)
                && self.raft.log().committed() < index
            {
                return;
            }
            self.own_syncs.0.pop_front();
            self.raft.count_own_sync(self.me, index);
        }
    }

    /// Whether a parcel is on its way to this disk. Whoever wants a round shares the one that follows, or else the next tick's.
    pub fn has_a_round_coming(&self) -> bool {
        self.count_parcels_after(self.raft.log().persisted()).0 > 0
    }

    /// Whether a sync waits for a round that is to be sent now.
    pub(super) fn has_unannounced_sync(&self) -> bool {
        self.own_syncs
            .0
            .back()
            .is_some_and(|last| last.1 == self.next_round() && !self.may_put_off(last.0))
    }

    /// Followers that keep up are about to be a majority by themselves. Nobody waits for a batch of a shard's stream.
    /// Clients do wait for a decision, so that needs followers to spare.
    fn may_put_off(&self, index: u64) -> bool {
        let (earlier, lag, spare) = match self.group.kind {
            // A parcel needs ten, so it has no followers to spare.
            _ if self.has_an_unannounced_parcel(index) => return false,
            // The entry before may be a parcel that left with this one.
            GroupKind::Decision => {
                (self.raft.log().committed().min(index - 1), USUAL_LAG, SPARE_FOLLOWERS)
            }
            _ if self.is_streaming() => (index - 1, 0, 0),
            _ => return false,
        };
        let keeps_up = |&peer: &Member| {
            let has_just_spoken = self.links[peer.0].silent_ticks == 0;
            self.raft.matched(peer) + if has_just_spoken { lag } else { 0 } >= earlier
        };
        let near = self.peers().filter(|&peer| !self.is_far(peer));
        let followers = near.filter(keeps_up).count().saturating_sub(spare);
        self.since_last_write() < TICK && self.group.members.quorums().replicates(followers)
    }

    /// Whether the log up to the last sync, which ends at that index, has one that no round has been sent for.
    fn has_an_unannounced_parcel(&self, index: u64) -> bool {
        let earlier = self.own_syncs.0.iter().nth_back(1);
        let announced = earlier.map_or(self.raft.matched(self.me), |it| it.0);
        self.count_parcels_after(announced).0 > self.count_parcels_after(index).0
    }

    /// The question or its answer may have been lost. Only those that it would help are asked, so that
    /// a slow link is not filled with repeats.
    pub(super) fn repeat_own_sync(&mut self) {
        let Some(&(index, round)) = self.own_syncs.0.front() else { return };
        if round == self.next_round() {
            return;
        }
        let late = self.holders_of(index).filter(|peer| self.links[peer.0].confirmed < round);
        for peer in Vec::from_iter(late) {
            self.send(peer, Message::Confirm(round));
        }
    }

    fn holders_of(&self, index: u64) -> impl Iterator<Item = Member> {
        self.peers().filter(move |&peer| self.raft.matched(peer) >= index)
    }
}
