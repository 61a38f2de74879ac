//! Shows the [clearance](super::clearance) its evidence, and carries out its actions. Also answers the catalog's roll call.

use ledgerline_model::{NodeId, Outcome, Topology};
use ledgerline_protocol::{Moment, Nonce, Request, Response, ToCoordinator, ToShard};

use super::clearance::{Action, Evidence, View};
use super::{DecisionReplica, leader};
use crate::Shared;

impl DecisionReplica {
    /// Whether it leads, but must answer nobody.
    pub fn is_held_up(&self, now: Moment) -> bool {
        !self.clearance.may_serve(&self.state, now)
    }

    pub fn has_heard_every_spare(&self) -> bool {
        self.clearance.roll_call().is_some_and(|it| it.has_heard_every_spare())
    }

    pub fn is_about_to_serve(&self, now: Moment) -> bool {
        self.clearance.roll_call().is_some_and(|it| it.is_being_patient(now))
    }

    /// The answer, if the id has committed and no roll call could undo that.
    pub fn settled_commit(&self, request: &Request) -> Option<Response> {
        let is_fit = self.replica.leader().is_some()
            && self.replica.has_whole_table()
            && self.clearance.may_tell_any(&self.state);
        let txn = request.txn().filter(|_| is_fit)?;
        // After a miss or a fault the request takes its usual way, to the leader.
        let response = leader::known(txn, request, &self.state, self.replica.table()).ok()??;
        let may_tell = |at| self.clearance.may_tell(at, &self.state);
        matches!(response.outcome(), Some(Outcome::Committed(at)) if may_tell(at))
            .then_some(response)
    }

    /// Returns whether the evidence led to any action.
    pub fn observe(&mut self, evidence: Evidence, shared: &mut Shared) -> bool {
        let telling = self.decision_leader.as_ref().map(|it| &it.telling);
        let view = View { replica: &self.replica, state: &self.state, telling, shared };
        let actions = self.clearance.observe(evidence, &view).0;
        let has_any = !actions.is_empty();
        actions.into_iter().for_each(|it| self.carry_out(it, shared));
        has_any
    }

    fn carry_out(&mut self, action: Action, shared: &mut Shared) {
        let Self { replica, state, decision_leader, .. } = self;
        let leader = decision_leader.iter_mut();
        match action {
            Action::LookAgain => _ = self.observe(Evidence::Acted, shared),
            Action::Send(to, message) => shared.send(to, message),
            Action::AskLeader(shard, nonce) => {
                let known = shared.directory.leader_of(shard);
                let may_lead = |&member: &NodeId| known.is_none_or(|it| it.node == member);
                for member in shared.topology.group(shard).members.into_iter().filter(may_lead) {
                    shared.send(member, ToShard::RollCall(replica.group(), nonce));
                }
            }
            Action::DoubtLeaders => {
                shared.topology.shards().iter().for_each(|shard| shared.directory.doubt(shard.id));
            }
            Action::Confirm => _ = replica.confirm(),
            Action::EnterTerm(term) => replica.hear_of_term(term),
            Action::DrawLeap => {
                let term = replica.term_after_a_leap();
                self.observe(Evidence::Leap(term), shared);
            }
            Action::NoteLoss(cause) => replica.note_loss(cause),
            Action::Excuse => replica.excuse(),
            Action::KeepSetAside => replica.keep_set_aside(),
            Action::NoteInUse => replica.note_in_use(),
            Action::RecallFence(shard, term) => leader.for_each(|it| it.recall_fence(shard, term)),
            Action::NoteHeld(shard, tally, about) => {
                leader.for_each(|it| it.telling.note_held(shard, tally, about, state));
            }
            Action::NoteAnswer(nonce, member) => {
                leader.for_each(|it| it.telling.note_answer(nonce, member));
            }
            Action::CountPast(count) => leader.for_each(|it| it.count_past(count)),
            Action::LogNamedTally => leader.for_each(|it| it.log_named_tally()),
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
            let newest = self
                .state
                .newest
                .max(shared.timestamp_client.issued())
                .max(self.clearance.issued());
            let fences = self.state.feeds.iter().map(|(shard, it)| (shard, it.fence)).collect();
            let (group, layout) =
                (self.replica.group(), shared.topology.version().max(self.state.ratified.layout));
            shared.send(to, ToCoordinator::Serves { group, nonce, newest, fences, layout });
        }
    }
}
