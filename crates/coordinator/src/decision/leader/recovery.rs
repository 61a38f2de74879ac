//! What the leader does for shards that have changed their leader, missed a decision, or been split or merged.

use ledgerline_model::{GroupId, Term, Topology};
use ledgerline_protocol::{AttemptId, Decision, FeedOffset, Fence, Finish, Inquiry, probe, work};

use super::{Context, DecisionLeader};
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

impl DecisionLeader {
    pub fn fence(&mut self, fence: Fence) {
        let latest = &mut self.fences[fence.shard];
        let was_recalled = *latest <= fence.leader.term && self.recalled.remove(&fence.shard);
        if *latest < fence.leader.term || was_recalled {
            *latest = fence.leader.term;
            self.proposals.push(&Record::Fence(fence), cost::VISIT);
        }
    }

    /// The shard has had a leader in this term, whose fence an old log may lack.
    pub fn recall_fence(&mut self, shard: GroupId, term: Term) {
        let latest = &mut self.fences[shard];
        if *latest < term {
            probe!("a roll call raises a fence");
            *latest = term;
            self.recalled.insert(shard);
            self.proposals.push(&Record::Recall(shard, term), cost::VISIT);
        }
    }

    /// This leader has applied every entry of earlier terms, so an earlier attempt that is not in
    /// the feed can never get there. It knows its own attempts. Of later terms it says nothing.
    pub fn answer_inquiry(&self, inquiry: &Inquiry, cx: &Context) -> Vec<Finish> {
        let feed = cx.state.feeds.of(inquiry.shard);
        if inquiry.shard_term < feed.fence {
            // Its successor may have logged a commit that it holds, which has then left the feed.
            probe!("a fenced leader inquires");
            return Vec::new();
        }
        let is_over = |attempt: &AttemptId| {
            let is_live = attempt.term == self.term
                && (self.attempts.contains(attempt.sequence)
                    || self.aborts.contains(attempt.sequence));
            attempt.group == self.group && attempt.term <= self.term && !is_live
        };
        let absent = Decision::NoCommitAfter(feed.start().map_or(feed.end, FeedOffset::previous));
        let finish = |attempt: AttemptId| {
            let decision =
                feed.find(attempt.term, attempt.sequence).map_or(absent, |(at, place)| {
                    probe!("an inquiry finds a commit");
                    Decision::Commit { at, place }
                });
            Finish { attempt, floor: 0, decision, timed: false, is_urgent: true }
        };
        work::charge(inquiry.attempts.len() as u64 * cost::VISIT);
        let over = inquiry.attempts.iter().copied().filter(is_over);
        let mut finishes = Vec::from_iter(over.map(finish));
        // A shard takes a feed's commits in order.
        finishes.sort_by_key(|finish| match finish.decision {
            Decision::Commit { place, .. } => Ok(place),
            Decision::Abort | Decision::NoCommitAfter(_) => Err(()),
        });
        finishes
    }

    pub fn handle_topology(&mut self, topology: &Topology) {
        self.load.handle_topology(topology);
        // It may outdate the plans of attempts that are under way.
        self.rerouting.request();
    }

    /// Logs the splits and merges that the catalog has committed, and sends what waits for their parents to the heirs.
    pub fn follow_successions(&mut self, cx: &Context) {
        let (topology, feeds) = (&cx.shared.topology, &cx.state.feeds);
        if std::mem::replace(&mut self.layout, topology.version()) == topology.version() {
            return;
        }
        for it in topology.layout().successions.iter().filter(|it| it.stage.is_committed()) {
            if feeds.of(it.heirs[0]).end == FeedOffset::default() && self.group < it.heirs[0] {
                let (parents, heirs) = (it.parents.clone(), it.heirs.clone());
                let record = match it.wraps {
                    true => Record::SucceedWrapping { parents, heirs },
                    false => Record::Succeed { parents, heirs },
                };
                self.proposals.push(&record, cost::VISIT);
            }
            it.parents.iter().for_each(|&parent| self.fences[parent] = Term::RETIRED);
            it.parents.iter().for_each(|&parent| self.load.handle_retired(parent));
            self.rerouting.request();
        }
        for shard in topology.layout().retired.iter().filter(|it| feeds.of(it.id).start().is_some())
        {
            self.proposals.push(&Record::Logged(shard.id, feeds.of(shard.id).end), cost::VISIT);
        }
    }
}
