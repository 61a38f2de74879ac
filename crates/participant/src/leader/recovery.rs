//! What the leader does about failures: its predecessor's, a lost finish, and a decision group's that has gone back to
//! old disks. `takeover`, `adoption`, `inquiry` and `session` keep the state.

use std::collections::BTreeMap;

use ledgerline_model::{GroupId, NodeId, Timestamp};
use ledgerline_protocol::closing::Closed;
use ledgerline_protocol::{
    AttemptId, FeedOffset, Inquiry, LayoutMark, Moment, Page, ShardMemory, ToShard,
};
use ledgerline_storage::Fault;

use super::{
    Context, Leader, Phase, adoption::Adoption, branches::Branch, inquiry, session::Trust,
};
use crate::state::State;

impl Leader {
    /// Gives the takeover a slice, if it is not over. Returns whether it could use another.
    pub(super) fn take_over(&mut self, cx: &mut Context) -> Result<bool, Fault> {
        let Self { phase, keys, batches, fetches, .. } = self;
        if let Phase::TakingOver(takeover) = phase {
            let has_more = takeover.resume(keys, batches, fetches, cx)?;
            if !takeover.is_done() {
                return Ok(has_more);
            }
            let skipped = takeover.skipped().clone();
            self.begin_to_adopt(skipped, cx);
        }
        if let Phase::Adopting(adoption) = &mut self.phase {
            let has_more =
                adoption.resume(&mut self.keys, &mut self.holders, &mut self.fetches, cx)?;
            if !adoption.is_done() {
                return Ok(has_more);
            }
            self.begin_to_serve(cx);
        }
        Ok(false)
    }

    /// The groups are shut out before the first of their intents is held, or a finish could end it.
    fn begin_to_adopt(&mut self, skipped: BTreeMap<GroupId, Timestamp>, cx: &Context) {
        let mut adoption = Box::<Adoption>::default();
        for (group, closing) in skipped {
            for parked in cx.state.parkings.get(&group).into_iter().flat_map(|it| &it.intents) {
                adoption.push(parked.attempt, parked.revive(self.take_ticket()));
            }
            self.shut_out(group, closing, cx.now);
        }
        self.phase = Phase::Adopting(adoption);
    }

    fn begin_to_serve(&mut self, cx: &mut Context) {
        self.log_parkings(cx);
        self.phase = Phase::Serving { since: cx.now, inherited: self.batches.progress.clone() };
        // A branch that depends on one of the predecessors' commits must commit above it.
        self.issued = self.issued.max(self.batches.progress.newest);
        for (flow, ticket) in self.branches.flows().chain(self.reads.flows()) {
            self.run_queue.push(flow, ticket);
        }
    }

    pub(super) fn handle_page(&mut self, from: NodeId, page: Page, cx: &mut Context) {
        let (group, as_of) = (page.group, page.as_of);
        if let Phase::TakingOver(takeover) = &mut self.phase
            && takeover.handle_page(from, page, &self.batches.progress, cx)
        {
            self.note_term(group, as_of);
            self.sessions.note_page(group, as_of);
        }
    }

    pub(super) fn handle_closed(&mut self, closed: Closed, cx: &mut Context) {
        match &mut self.phase {
            Phase::TakingOver(it) => it.handle_closed(&closed, &self.batches.progress),
            Phase::Adopting(_) => unreachable!("it is not admitted"),
            Phase::Serving { .. } => self.park_closed_groups(closed, cx),
        }
    }

    /// A decision group has joined.
    pub fn add_group(&mut self, group: GroupId) {
        if let Phase::TakingOver(takeover) = &mut self.phase {
            takeover.add_group(group, self.batches.progress.place(group));
        }
    }

    /// Nobody has voted since the log's last entry, which has every intent.
    pub fn note_that_the_log_is_complete(&mut self) {
        if let Phase::TakingOver(takeover) = &mut self.phase {
            takeover.has_every_vote = true;
        }
    }

    pub fn is_fetching(&self, now: Moment) -> bool {
        matches!(&self.phase, Phase::TakingOver(takeover) if takeover.is_fetching(now))
    }

    /// An operator's word that a halted leader may go on without what is lost.
    pub fn vouch(&mut self, cx: &mut Context) {
        if let Phase::TakingOver(takeover) = &mut self.phase {
            takeover.vouch(&mut self.batches, cx);
        }
    }

    /// Asks about some of the attempts that are in doubt. Returns false if no more are due.
    pub(super) fn inquire(&mut self, cx: &mut Context) -> bool {
        let Some(doubted) = self.inquirer.step(&mut self.holders, cx.now) else { return false };
        if let Some(&AttemptId { group, .. }) = doubted.attempts.first() {
            let (asker, shard, attempts) = (cx.setup.me, cx.replica.group(), doubted.attempts);
            let inquiry = Inquiry { group, asker, shard, shard_term: self.term, attempts };
            if doubted.needs_help {
                cx.tell_followers(ToShard::Inquire(inquiry.clone()));
            }
            inquiry::ask(inquiry, doubted.round, cx.setup, cx.out);
        }
        true
    }

    /// The furthest commit of the group's feed that it has heard of, logged or not.
    pub fn reached(&self, group: GroupId) -> FeedOffset {
        let read = match &self.phase {
            Phase::TakingOver(takeover) => takeover.last_read(group),
            Phase::Adopting(_) | Phase::Serving { .. } => None,
        };
        let waiting = [read, self.holders.last_early(group)].into_iter().flatten();
        waiting.fold(self.batches.progress.place(group), FeedOffset::max)
    }

    pub fn issued(&self) -> Timestamp {
        self.issued.max(self.batches.progress.newest)
    }

    pub fn memory_of(&self, group: GroupId, layout: LayoutMark, state: &State) -> ShardMemory {
        let logged = self.tally_of(group, state).map(|it| it.leader.term).unwrap_or_default();
        ShardMemory {
            term: self.term,
            group_term: self.sessions.term_of(group).max(logged),
            issued: self.issued(),
            layout,
        }
    }

    /// Whether to vote for this branch's decision leader, which may be on old disks.
    pub(super) fn trusts_coordinator_of(&mut self, branch: &Branch, cx: &mut Context) -> bool {
        let (attempt, feed_end) = (branch.attempt, branch.feed_end);
        let logged = cx.state.progress.place(attempt.group);
        match self.sessions.trust(attempt, feed_end, logged) {
            Trust::Trusted => return true,
            Trust::Suspect => self.handle_shorter_feed(attempt.group, feed_end, cx),
            Trust::Stale => {}
        }
        false
    }

    /// The word may have been overtaken. Only a takeover can tell for sure. A sender that gets votes anyway is simply followed.
    pub(super) fn handle_shorter_feed(
        &self,
        group: GroupId,
        feed_end: FeedOffset,
        cx: &mut Context,
    ) {
        // If an operator has vouched, the place has gone back already, though the log has yet to say so.
        let logged = self.batches.progress.place(group);
        if feed_end < logged && !self.sessions.is_checked(group) {
            tracing::warn!(?feed_end, ?logged, "a feed seems to have gone back, so handing over");
            cx.replica.hand_over();
        }
    }

    /// Whether the table had this commit before this leader served. A stored parking may still list its intent. A commit
    /// of this leader's own votes has a later timestamp, even if its group is giving out places again.
    pub(super) fn has_inherited(&self, group: GroupId, place: FeedOffset, at: Timestamp) -> bool {
        let Phase::Serving { inherited, .. } = &self.phase else {
            unreachable!("no intent ends during a takeover")
        };
        at <= inherited.newest && place <= inherited.place(group)
    }

    /// Where a commit goes in its feed. That is the `place` that its finish names, unless the group has forgotten
    /// commits. To halt then would only put this one at risk.
    pub(super) fn allow_for_lost_commits(
        &mut self,
        attempt: AttemptId,
        place: FeedOffset,
        at: Timestamp,
        cx: &mut Context,
    ) -> FeedOffset {
        let place = self.sessions.reach(attempt, place, at);
        self.batches.pass_over(attempt.group, place.previous(), None, cx);
        place
    }
}
