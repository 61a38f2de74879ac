//! Whether the group may have gone back to old disks: what feeds its [roll call](super::roll_call), and the catalog's.

use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::loss::Cause;
use ledgerline_model::status::Halt;
use ledgerline_model::{GroupId, NodeId, Outcome, Term, Timestamp, Topology};
use ledgerline_protocol::{
    FeedOffset, KnownLeader, LayoutMark, Leader, Moment, Nonce, Request, Response, ShardMemory,
    ToCoordinator, ToShard,
};

use super::{DecisionReplica, leader};
use crate::Shared;
use crate::decision::outcomes::State;
use crate::decision::restarts::Life;
use crate::decision::roll_call::{RollCall, Trust};

/// How far ahead of its own log a decision group believes a shard about a term. A shard may lie, and terms can run out.
const BELIEVED_TERMS: u64 = 4_096;
/// The same once an operator has accepted that the log lacks vouches, of which there may be any number.
const LEAPT_TERMS: u64 = 1 << 32;

impl DecisionReplica {
    /// Whether it leads, but must answer nobody.
    pub fn is_held_up(&self, now: Moment) -> bool {
        self.roll_call.as_ref().is_some_and(|it| it.holds_up_service(now))
            || self.discrepancies.hold_up_service()
            || self.state.restored_ms == State::UNDATED
    }

    pub fn is_about_to_serve(&self, now: Moment) -> bool {
        self.roll_call.as_ref().is_some_and(|it| it.is_being_patient(now))
    }

    /// The answer, if the id has committed and no roll call could undo that. It waits for nothing, so the commit's own
    /// shards must have logged it, or some shard a tally of it: they would then expose disks that lack it.
    pub fn settled_commit(&self, request: &Request) -> Option<Response> {
        let is_fit = self.replica.leader().is_some()
            && self.replica.has_whole_table()
            && !matches!(self.trust, Trust::Broken(_))
            && self.state.restored_ms != State::UNDATED;
        let txn = request.txn().filter(|_| is_fit)?;
        // After a miss or a fault the request takes its usual way, to the leader.
        let response = leader::known(txn, request, &self.state, self.replica.table()).ok()??;
        let is_known = |at| self.state.feeds.count_of(at).is_none_or(|it| it <= self.state.tallied);
        let is_settled = |at| at <= self.settled && is_known(at);
        matches!(response.outcome(), Some(Outcome::Committed(at)) if is_settled(at))
            .then_some(response)
    }

    /// So that every member can tell the commits that the shards' tallies cover. A roll call that ends in time logs nothing.
    pub(super) fn share_named_tallies(&mut self, shared: &Shared) {
        if let (Some(leader), Some(roll_call)) = (&mut self.decision_leader, &self.roll_call)
            && roll_call.is_stuck(shared.clock.now)
            && shared.topology.layout().versions.active >= ClusterVersion::NAMED_TALLIES
        {
            leader.log_named_tally();
        }
    }

    pub fn vouch(&mut self) {
        // The operator cannot have accepted a loss that the leader has yet to find.
        if let Some(roll_call) = self.roll_call.as_mut().filter(|it| !it.has_found_nothing()) {
            self.replica.note_loss(match roll_call.halt() {
                Some(Halt::Forgotten { shard, commits }) => {
                    Cause::ForgottenOutcomes { shard, commits }
                }
                Some(Halt::FewerOutcomes { .. }) => Cause::FewerOutcomes,
                _ => Cause::Contradicted,
            });
            if roll_call.lacks_a_layout() {
                self.replica.excuse();
            }
            self.reuses_places |= roll_call.is_behind_a_shard();
            roll_call.accept_loss();
            self.discrepancies.note_vouch(self.state.count);
            self.trust = Trust::Vouched;
        }
    }

    /// No shard is ahead any more, so their places may again match the disks that were lost. A leap in the
    /// term contradicts those. Until now, it could have elected a leader that would halt.
    pub(super) fn end_vouch(&mut self) {
        self.believe_accepted_leap();
        (self.trust, self.roll_call) = (Trust::InUse, None);
        if std::mem::take(&mut self.reuses_places) {
            self.later_term = self.later_term.max(Some(self.replica.term_after_a_leap()));
        }
    }

    pub(super) fn believe_accepted_leap(&mut self) {
        self.later_term =
            self.later_term.max(self.roll_call.as_mut().and_then(RollCall::take_accepted_leap));
    }

    pub fn excuse_silent_shards(&mut self) -> bool {
        let was_waiting = self.roll_call.as_mut().is_some_and(RollCall::excuse_the_silent);
        if was_waiting {
            // Only the shards that it goes on without could have told a reboot from old disks.
            self.replica.note_loss(Cause::UnaskedShard);
            self.replica.keep_set_aside();
            self.replica.note_in_use();
        }
        was_waiting
    }

    pub(super) fn begin_roll_call(&mut self, term: Term, shared: &mut Shared) {
        // A peer could have made commits without this replica, and then have gone back to an old disk.
        if matches!(self.trust, Trust::InUse) && self.lives != self.lives() {
            self.trust = Trust::Unknown;
        }
        self.roll_call = Some(RollCall::begin(self.trust, term, &self.replica, shared));
    }

    /// A leader, perhaps this one, says that it serves.
    pub fn handle_leads(&mut self, leader: Leader, shared: &mut Shared) {
        self.note_restarts(shared);
        if self.replica.term() == Some(leader.term) {
            self.learn(Trust::InUse);
            self.lives = self.lives();
        }
    }

    /// A leader that it does not follow may be on old disks, and this replica on the newer ones.
    pub fn handle_halted(&mut self, leader: NodeId, halt: Halt) {
        if self.replica.leader() == Some(leader) {
            self.learn(Trust::Broken(halt));
        }
    }

    pub fn handle_surveyed_by_leader(
        &mut self,
        shard: GroupId,
        nonce: Nonce,
        reached: FeedOffset,
        memory: ShardMemory,
        topology: &Topology,
    ) {
        self.restarts.note_answer(shard, nonce, reached);
        let Some(roll_call) = self.roll_call.as_mut().filter(|it| it.nonce == nonce) else {
            return;
        };
        if !roll_call.note(
            shard,
            reached,
            self.state.feeds.end_of(shard, topology),
            &mut self.replica,
        ) {
            return;
        }
        roll_call.await_layout(shard, memory.layout);
        self.recall_fence(shard, memory.term);
        let furthest = self.state.newest.0.saturating_add(BELIEVED_TERMS * Timestamp::PER_TERM);
        self.issued =
            self.issued.max(memory.issued.max(memory.layout.version).min(Timestamp(furthest)));
        let term = memory.group_term.min(Term(nonce.term.0 + BELIEVED_TERMS));
        let has_leapt = self.replica.has_missed_a_vouch(memory.group_term);
        let leap = memory.group_term.min(Term(nonce.term.0 + LEAPT_TERMS));
        self.roll_call
            .iter_mut()
            .filter(|_| has_leapt)
            .for_each(|it| it.note_missed_vouch(shard, leap));
        // Until then a shard could hold the group up anyway, by its silence.
        if !self.replica.is_in_use() && term > nonce.term && !has_leapt {
            self.replica.hear_of_term(term);
        } else if self.replica.term().is_some_and(|it| it < term) && self.believed.insert(shard) {
            self.later_term = self.later_term.max(Some(term));
        } else {
            return;
        }
        tracing::warn!(?shard, "a shard has heard of a later term of this decision group");
    }

    /// A group that is resumed from snapshots of its memory holds no roll call. But as a rule the shard means a
    /// leader that has just been deposed, and that must not use up its one claim to be believed.
    pub fn handle_ignored(&mut self, shard: GroupId, term: Term) {
        if let Some(own) = self.replica.term().filter(|&own| own < term)
            && self.replica.is_serving()
            && self.ignored.is_none()
            && !self.believed.contains(&shard)
        {
            let term = term.min(Term(own.0 + BELIEVED_TERMS));
            self.ignored = Some((self.replica.confirm(), shard, term));
        }
    }

    pub(super) fn heed_an_ignoring_shard(&mut self) {
        if let Some((_, shard, term)) = self.ignored.take_if(|it| it.0 <= self.replica.confirmed())
            && self.believed.insert(shard)
        {
            tracing::warn!(?shard, "a shard ignores this decision group's term");
            self.later_term = self.later_term.max(Some(term));
        }
    }

    pub fn handle_surveyed_alone(
        &mut self,
        (shard, from): (GroupId, NodeId),
        nonce: Nonce,
        logged: FeedOffset,
        term: Term,
        layout: LayoutMark,
    ) {
        if let Some(roll_call) = self.roll_call.as_mut().filter(|it| it.nonce == nonce)
            && roll_call.note_replica((shard, from), logged)
        {
            roll_call.await_layout(shard, layout);
            self.recall_fence(shard, term);
        }
    }

    pub fn handle_present(
        &mut self,
        spare: NodeId,
        nonce: Nonce,
        layout: LayoutMark,
        topology: &Topology,
    ) {
        if let Some(roll_call) = self.roll_call.as_mut().filter(|it| it.nonce == nonce) {
            roll_call.note_spare(spare, layout, topology);
        }
    }

    fn recall_fence(&mut self, shard: GroupId, term: Term) {
        if let (Some(decision_leader), Some(roll_call)) =
            (&mut self.decision_leader, &mut self.roll_call)
        {
            decision_leader.recall_fence(shard, term);
            roll_call.await_fence(shard, term, &self.state.feeds);
        }
    }

    pub fn handle_who_serves(&mut self, from: NodeId, nonce: Nonce) {
        if self.replica.is_serving() {
            self.callers.push(from, Topology::CATALOG, nonce, &mut self.replica);
        }
    }

    pub(super) fn answer_the_catalog(&mut self, shared: &mut Shared) {
        while self.is_serving(shared.clock.now)
            && let Some((to, _, nonce)) = self.callers.pop_confirmed(&self.replica)
        {
            shared.timestamp_client.ask_afresh();
            let newest = self.state.newest.max(shared.timestamp_client.issued()).max(self.issued);
            let fences = self.state.feeds.iter().map(|(shard, it)| (shard, it.fence)).collect();
            let (group, layout) = (self.replica.group(), shared.topology.version());
            shared.send(to, ToCoordinator::Serves { group, nonce, newest, fences, layout });
        }
    }

    /// An operator's word outranks any leader's.
    fn learn(&mut self, trust: Trust) {
        if !matches!(self.trust, Trust::Vouched) {
            self.trust = trust;
        }
    }

    /// Of each member. It changes when that replica restarts, or finds that it has lost data.
    fn lives(&self) -> Vec<Life> {
        self.replica.seen().iter().map(|it| (it.generation, it.life)).collect()
    }

    /// Whether it looks for restarts only when a leader says that it serves. The restarts may have ended those.
    pub(super) fn awaits_announcements(&self) -> bool {
        let has_lost_its_leader =
            matches!(self.trust, Trust::InUse) && self.replica.leader().is_none();
        !self.replica.is_leader() && !has_lost_its_leader
    }

    pub(super) fn note_restarts(&mut self, shared: &mut Shared) {
        if self.restarts.note(&self.lives(), shared.nonce(Term::default())) {
            shared.topology.shards().iter().for_each(|shard| shared.directory.doubt(shard.id));
            self.ask_who_has_outlasted_them(shared);
        }
        if self.replica.is_in_use_after_a_power_cut() {
            self.restarts.note_power_cut();
        }
    }

    /// The shards' leaders are asked to speak again, so that restarts do not add up over time. Each keeps
    /// only one question from this replica, so a roll call goes first.
    pub(super) fn ask_who_has_outlasted_them(&mut self, shared: &mut Shared) {
        let topology = shared.topology.clone();
        for shard in topology.shards() {
            let feed_end = self.state.feeds.end_of(shard.id, &topology);
            if let Some(nonce) = self.restarts.question_for(shard.id, feed_end)
                && self.roll_call.as_ref().is_none_or(|it| !it.is_asking(shard.id))
            {
                let leader = shared.directory.leader_of(shard.id);
                let may_lead = |&member: &NodeId| leader.is_none_or(|it| it.node == member);
                for member in shard.members.into_iter().filter(may_lead) {
                    shared.send(member, ToShard::RollCall(self.replica.group(), nonce));
                }
            }
        }
    }

    pub(super) fn has_known_a_leader_of(
        &mut self,
        shard: GroupId,
        shared: &mut Shared,
    ) -> KnownLeader {
        self.note_restarts(shared);
        if self
            .restarts
            .has_outlasted_a_leader_of(shard, self.state.feeds.end_of(shard, &shared.topology))
        {
            KnownLeader::Yes
        } else if self.restarts.is_believed_after_a_power_cut()
            && !matches!(self.trust, Trust::Broken(_))
        {
            KnownLeader::NotSinceAPowerCut
        } else {
            KnownLeader::No
        }
    }
}
