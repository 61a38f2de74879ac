//! Calls that get no answer, or whose group changes its leader: they go again, until their time is up.

use std::collections::BTreeSet;

use ledgerline_model::GroupId;
use ledgerline_protocol::{RequestId, Response, Unavailable, work};

use super::call::{Call, Work};
use super::{Gateway, RESENDS_AT_ONCE, forwarding::Forwarding};
use crate::Shared;
use crate::shared::budget::cost;

/// Calls that came together time out together, and their answers are owed on time. So however short
/// its slices are, a turn has room to answer 64 of them.
const LEAST_TIMER_WORK: work::Work = 64 * (cost::VISIT + cost::MESSAGE);

impl Gateway {
    pub(super) fn check_timers(&mut self, shared: &mut Shared) {
        let (now, slice) = (shared.clock.now, shared.budget.slice().at_least(LEAST_TIMER_WORK));
        while shared.budget.allows(slice)
            && let Some(number) = self.timers.pop_due(now)
        {
            let Some(call) = self.calls.get_mut(number) else { continue };
            if call.deadline <= now || call.resend_at.is_some_and(|at| at <= now) {
                call.work.groups(&shared.topology).for_each(|group| shared.directory.doubt(group));
                call.make_late(number, &mut self.late);
            }
            if call.deadline <= now {
                self.time_out(number, shared);
            } else {
                self.timers.set(call.next_timer(now), number);
            }
        }
    }

    pub fn handle_new_leader(&mut self, group: GroupId) {
        self.elections += 1;
        self.last_election[group] = self.elections;
        self.rerouting.request();
        self.forwarding.get_mut(&group).into_iter().for_each(Forwarding::handle_new_leader);
    }

    pub(super) fn reroute(&mut self, shared: &mut Shared) {
        let slice = shared.budget.slice();
        while shared.budget.allows(slice)
            && let Some(number) = self.rerouting.next(&self.calls)
        {
            let call = self.calls.get_mut(number).expect("the walk has just found it");
            let has_changed = |it: GroupId| self.last_election[it] > call.sent_after;
            if call.work.groups(&shared.topology).any(has_changed) {
                call.make_late(number, &mut self.late);
            }
        }
    }

    pub(super) fn resend(&mut self, shared: &mut Shared) {
        let (now, slice) = (shared.clock.now, shared.budget.slice());
        if self.resending.is_due(now) {
            self.resends_left = RESENDS_AT_ONCE;
        }
        while self.resends_left > 0
            && shared.budget.allows(slice)
            && let Some(number) = self.late.pop_front()
        {
            let is_wanted = |call: &&mut Call| call.resend_at.is_none() && now < call.deadline;
            if let Some(call) = self.calls.get_mut(number).filter(is_wanted) {
                self.resends_left -= 1;
                if let Work::Read { plan, awaited, .. } = &call.work
                    && awaited.iter().any(|it| shared.topology.lineage().is_replaced(it.shard))
                {
                    let work = Work::Stamp(plan.clone());
                    self.begin_again(number, work, shared);
                } else if call.may_go(number, &mut self.forwarding, &shared.topology) {
                    call.send(number, self.elections, shared);
                }
            }
        }
    }

    /// Ends these clients' calls, so that nothing more is sent for them.
    pub fn withdraw(&mut self, clients: &BTreeSet<RequestId>, shared: &mut Shared) {
        let calls = self.calls.iter_from(0).filter(|(_, call)| clients.contains(&call.client));
        for number in Vec::from_iter(calls.map(|(number, _)| number)) {
            self.time_out(number, shared);
        }
    }

    /// This says nothing about a transaction's outcome.
    pub(super) fn time_out(&mut self, number: u64, shared: &mut Shared) {
        self.end(number, Response::Unavailable(Unavailable::TimedOut), shared);
    }
}
