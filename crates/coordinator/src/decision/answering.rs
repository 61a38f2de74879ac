//! Answers the shards' [questions](super::questions): what became of an attempt, and what a new leader has missed.

use ledgerline_model::{GroupId, NodeId, Term};
use ledgerline_protocol::closing::AboutClosing;
use ledgerline_protocol::{
    Extent, Fence, Finish, Inquiry, KnownLeader, PageSize, ToCoordinator, ToShard, TxnKey, probe,
};
use ledgerline_replica::Gathered;

use super::DecisionReplica;
use crate::Shared;
use crate::decision::clearance::Evidence;
use crate::decision::questions::Question;

impl DecisionReplica {
    pub fn ask(&mut self, from: NodeId, question: Question) {
        self.questions.push(from, question);
    }

    pub(super) fn answer_questions(&mut self, shared: &mut Shared) {
        let slice = shared.budget.slice();
        self.questions.resume(shared.clock.now);
        // After a reboot they are kept, so that the shards' fences go into the first entry after the roll call.
        let has_rebooted = !self.replica.is_in_use() && self.state.newest.0 > 0;
        if has_rebooted && self.is_held_up(shared.clock.now) {
            return;
        }
        while shared.budget.allows(slice)
            && let Some((from, question)) = self.questions.pop()
        {
            match question {
                _ if self.is_held_up(shared.clock.now) => {}
                Question::Inquiry(inquiry) => self.handle_inquiry(from, inquiry, shared),
                // Its answer would not name the groups that have been added.
                Question::Fence(_) if shared.topology.version() < self.state.ratified.layout => {}
                Question::Fence(fence) => self.handle_fence(from, fence, shared),
            }
        }
    }

    fn handle_inquiry(&mut self, from: NodeId, inquiry: Inquiry, shared: &mut Shared) {
        let Inquiry { asker, shard, .. } = inquiry;
        if let Some((decision_leader, cx)) = self.decision_leader(shared) {
            let finishes = decision_leader.answer_inquiry(&inquiry, &cx);
            if from == asker {
                deliver(asker, shard, finishes, shared);
            } else if !finishes.is_empty() {
                probe!("an answer to an inquiry is relayed");
                shared.send(from, ToCoordinator::Relay { to: asker, shard, finishes });
            }
        } else if let Some(leader) = self.replica.leader().filter(|_| from == asker) {
            shared.send(leader, ToCoordinator::Inquire(inquiry));
        }
    }

    pub fn handle_orphans(&mut self, txns: Vec<TxnKey>, is_first_hand: bool, shared: &mut Shared) {
        let is_held_up = self.is_held_up(shared.clock.now);
        if let Some((decision_leader, mut cx)) = self.decision_leader(shared) {
            if !is_held_up {
                txns.into_iter().for_each(|txn| decision_leader.abort_orphan(txn, &mut cx));
            }
        } else if let Some(leader) = self.replica.leader().filter(|_| is_first_hand) {
            shared.send(leader, ToCoordinator::Orphans(self.replica.group(), txns));
        }
    }

    /// Any replica that has applied the fence can answer it.
    fn handle_fence(&mut self, from: NodeId, fence: Fence, shared: &mut Shared) {
        // A shard that is only just forming can wait for the regular question.
        if matches!(fence.size, PageSize::Small | PageSize::Full) && fence.leader.term > Term(1) {
            self.observe(Evidence::Takeover(fence.shard, fence.leader.node), shared);
        }
        let is_glance = fence.size == PageSize::Glance;
        let is_for_it =
            !matches!(fence.size, PageSize::Reopened(_)) || self.decision_leader.is_some();
        if is_glance && self.replica.leader().is_none() {
            // The asker would go on to fence the other groups, though this one can log nothing.
        } else if is_glance
            || is_for_it && self.state.feeds.of(fence.shard).can_answer(fence.leader.term)
        {
            self.send_page(from, fence, shared);
        } else if let Some((decision_leader, _)) = self.decision_leader(shared) {
            decision_leader.fence(fence);
        } else if let Some(leader) = self.replica.leader().filter(|_| from == fence.asker) {
            shared.send(leader, ToCoordinator::Fence(fence));
        }
    }

    fn send_page(&mut self, from: NodeId, fence: Fence, shared: &mut Shared) {
        let has_known_a_leader = match fence.size {
            PageSize::Glance => {
                self.observe(Evidence::Glance, shared);
                let feed_end =
                    self.state.feeds.end_of([fence.group, fence.shard], &shared.topology);
                self.clearance.has_known_a_leader_of(fence.shard, feed_end)
            }
            _ => KnownLeader::No,
        };
        let (feed, as_of) = (self.state.feeds.of(fence.shard), self.replica.applied_term());
        let answer = match fence.size {
            PageSize::Small | PageSize::Full => {
                let gather = |id| match self.replica.parcel_bodies(id) {
                    Gathered::Ready(bodies) => Some(bodies),
                    // Either this replica is behind, or too many disks are lost. No page has a gap meanwhile.
                    Gathered::NotYet | Gathered::Gone => None,
                };
                let Some(page) = feed.answer(fence, as_of, shared.tuning.chunk_bytes, gather)
                else {
                    probe!("a page waits for a parcel");
                    return self.questions.postpone(from, fence, shared.clock.now);
                };
                page
            }
            PageSize::Extent | PageSize::Glance => {
                ToShard::Extent(feed.extent(fence, has_known_a_leader))
            }
            PageSize::Reopened(closing) => {
                let leader = self.decision_leader.as_mut();
                let Some(reopened) = leader.and_then(|it| it.reopening_for(&fence, closing)) else {
                    return;
                };
                let extent = Extent { reopened, ..feed.extent(fence, KnownLeader::Yes) };
                if from != fence.asker {
                    let relay = AboutClosing::RelayExtent(fence.asker, extent);
                    return shared.send(from, ToCoordinator::Closing(relay));
                }
                ToShard::Extent(extent)
            }
        };
        shared.send(fence.asker, answer);
    }
}

/// The node may hold another shard by now.
pub fn deliver(to: NodeId, shard: GroupId, finishes: Vec<Finish>, shared: &mut Shared) {
    if shared.topology.shard_of(to) != Some(shard) {
        return;
    }
    for finish in finishes {
        shared.send(to, ToShard::Finish(finish));
    }
}
