//! A busy leader of five or more writes to its slowest follower only once a tick.
//!
//! A follower's wake-ups and syncs cost the same for one entry as for five. The others are still one more than a majority,
//! so one slow disk among them costs nothing. To every rule of the protocol this is a link with a delay: the envelopes
//! are complete before they are held, and keep their order. See `journal/bundling.md`.

use std::mem;

use ledgerline_model::{Membership, NodeId};
use ledgerline_protocol::probe;

use crate::basics::Member;
use crate::consensus::raft::Raft;
use crate::message::Envelope;

/// With fewer entries in a tick, bundles would save little.
const BUSY_ENTRIES: u64 = 3;
/// In the first ticks of each period nothing is held, to see who is slowest.
const TRIAL_TICKS: u32 = 4;
const PERIOD_TICKS: u32 = 80;

#[derive(Default)]
pub struct Bundling {
    slowest: Option<Member>,
    held: Vec<(NodeId, Envelope)>,
    has_ticked: bool,
    /// Of this period.
    ticks: u32,
    /// By member: how often the log has been replicated without it in this trial.
    misses: [u32; Membership::MOST],
    /// The end of the log at the last tick, and what was replicated at the last turn.
    last_index: u64,
    replicated_index: u64,
}

impl Bundling {
    pub fn tick(&mut self, raft: &Raft, me: Member, members: &Membership) {
        let before = mem::replace(&mut self.last_index, raft.log().last_index());
        let followers = || (0..members.len()).map(Member).filter(|&it| it != me);
        let is_behind = |it: Member| self.slowest != Some(it) && raft.matched(it) < before;
        let goes_on = members.quorums().goes_on_without(2)
            && self.last_index >= before + BUSY_ENTRIES
            && !followers().any(is_behind);
        self.has_ticked = true;
        self.ticks = if goes_on { (self.ticks + 1) % PERIOD_TICKS } else { 0 };
        // In the first tick of a trial, one follower is still writing its last bundle.
        if self.ticks <= 1 {
            (self.slowest, self.misses) = Default::default();
        } else if self.ticks == TRIAL_TICKS {
            probe!("a follower gets its entries in bundles");
            // The first would stand first if this leader died, and would lose with a shorter log.
            self.slowest = followers().skip(1).max_by_key(|it| self.misses[it.0]);
        }
    }

    /// Ends a turn: takes out of its messages those that are to wait, or adds those that have waited.
    pub fn sift(
        &mut self,
        raft: &Raft,
        me: Member,
        members: &Membership,
        messages: &mut Vec<(NodeId, Envelope)>,
    ) {
        if raft.leader() != Some(me) {
            return *self = Self::default();
        }
        let replicated = raft.log().committed();
        if mem::replace(&mut self.replicated_index, replicated) < replicated && self.ticks > 0 {
            for peer in me.others(members.len()) {
                self.misses[peer.0] += u32::from(raft.matched(peer) < replicated);
            }
        }
        let is_due = mem::take(&mut self.has_ticked) || raft.is_handing_over();
        if let Some(slowest) = self.slowest.filter(|_| !is_due) {
            self.held.extend(messages.extract_if(.., |(to, _)| *to == members[slowest.0]));
        } else if !self.held.is_empty() {
            messages.splice(..0, self.held.drain(..));
        }
    }
}
