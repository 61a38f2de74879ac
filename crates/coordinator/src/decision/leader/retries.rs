//! Attempts that get no answer, or whose shard changes its leader: they are sent again, begun again, or given up.

use std::time::Duration;

use ledgerline_model::{GroupId, GroupKind, Term, Topology};
use ledgerline_protocol::timing::{GIVE_UP_AFTER, OVERTIME, RESEND_AFTER, TIMELY};
use ledgerline_protocol::{Moment, ToShard, probe};

use super::attempt::{Attempt, Phase};
use super::{Context, DecisionLeader};

impl DecisionLeader {
    pub fn handle_new_leader(&mut self, group: GroupId, topology: &Topology) {
        if matches!(topology.group(group).kind, GroupKind::Shard { .. }) {
            self.load.handle_new_leader(group);
            self.rerouting.request();
        }
    }

    /// What a shard's last leader held has gone with it, and a shard that had none can now be sent to.
    pub(super) fn reroute(&mut self, cx: &mut Context) {
        let slice = cx.shared.budget.slice();
        while cx.shared.budget.allows(slice)
            && let Some(sequence) = self.rerouting.next(&self.attempts)
        {
            let (attempt, directory) = (&self.attempts[sequence], &cx.shared.directory);
            let term_of = |shard| directory.leader_of(shard).map_or(Term::default(), |it| it.term);
            if attempt.phase() == Phase::Committing {
                continue;
            } else if attempt.shard_behind(term_of).is_some()
                || attempt.plan.is_outdated(&cx.shared.topology)
            {
                probe!("an attempt loses a claim with a shard's leader");
                self.restart(sequence, cx);
            } else {
                self.send(sequence, false, cx);
            }
        }
    }

    pub(super) fn check_timers(&mut self, cx: &mut Context) {
        let slice = cx.shared.budget.slice();
        while cx.shared.budget.allows(slice)
            && let Some(sequence) = self.timers.pop_due(cx.now)
        {
            let attempt = self.attempts.get(sequence);
            let Some(attempt) = attempt.filter(|it| it.phase() != Phase::Committing) else {
                continue;
            };
            attempt.awaited_shards().for_each(|shard| cx.shared.directory.doubt(shard));
            let deposits = &cx.shared.timestamp_client.deposits;
            for pledge in attempt.pledges.iter().filter(|it| !deposits.has_cleared(it)) {
                cx.shared.directory.doubt(pledge.shard);
            }
            // An id that has expired can neither commit nor be resolved, so it must let go by itself.
            let deadline = self.deadline_of(attempt, cx.now);
            if deadline <= cx.now || cx.state.has_expired(attempt.plan.key) {
                self.give_up(sequence, cx);
            } else if attempt.trying_since().is_some_and(|since| cx.now - since >= GIVE_UP_AFTER) {
                probe!("an attempt gets nowhere and gives up");
                self.give_up(sequence, cx);
            } else {
                let period = attempt.patience().unwrap_or(Duration::MAX).min(2 * RESEND_AFTER);
                self.timers.set(deadline.min(cx.now + period), sequence);
                let pending = self.pending.get_mut(&attempt.plan.key).expect("it was taken on");
                self.load.note_delayed(&mut pending.charge);
                self.send(sequence, true, cx);
            }
        }
    }

    /// An attempt that only stands in line at busy shards has longer than its caller gave it. They
    /// will do its work either way, so an abort would waste that, and bring the caller back with a new
    /// id. The same id, sent again, finds the outcome.
    ///
    /// One that lacks only its timestamp has at least that long in all. To give it up leaves no outcome,
    /// and each copy with the same short timeout would end the same way.
    fn deadline_of(&self, attempt: &Attempt, now: Moment) -> Moment {
        if let (Phase::Stamping, Some(since)) = (attempt.phase(), attempt.trying_since()) {
            return attempt.deadline.max(since + OVERTIME);
        }
        let is_busy = |shard| {
            let last_answer = self.load.last_answer(shard);
            attempt.trying_since().is_some_and(|since| since < last_answer)
                && now - last_answer <= TIMELY
        };
        let is_in_line = attempt.deadline <= now
            && !self.pending[&attempt.plan.key].charge.has_waited_for_a_key()
            && attempt.awaited_shards().next().is_some()
            && attempt.awaited_shards().all(is_busy);
        attempt.deadline + if is_in_line { OVERTIME } else { Duration::ZERO }
    }

    /// A fence that no takeover has set here may be from a history that the shard has given up. No election
    /// would pass it unless the shard were told.
    pub(super) fn restart_with_new_leader(
        &mut self,
        sequence: u64,
        shard: GroupId,
        cx: &mut Context,
    ) {
        let fence = self.fences[shard];
        if self.recalled.contains(&shard)
            && let Some(leader) = cx.shared.directory.leader_of(shard).filter(|it| it.term < fence)
        {
            cx.shared.send(leader.node, ToShard::Superseded(fence));
        }
        cx.shared.directory.doubt(shard);
        self.restart(sequence, cx);
    }

    fn send(&mut self, sequence: u64, again: bool, cx: &mut Context) {
        let header = (self.attempt_id(sequence), self.attempts.floor());
        let attempt = self.attempts.get_mut(sequence).expect("it is live");
        attempt.send_prepares(header, again, &mut self.load, cx);
    }
}
