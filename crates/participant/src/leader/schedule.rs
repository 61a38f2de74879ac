//! Which request has the leader's thread next.
//!
//! Half of the thread goes to partitions in turn, so that an overloaded one slows only those who use it
//! ([`fairness`](super::fairness)). The other half goes to the branch that has waited longest.
//!
//! Turns alone would jam a shard that has a backlog. Each buyer's account is a partition, so a round is
//! thousands of debits and a few credits to each payee. The other credits would run out of time, their
//! debits would be undone, and their buyers would come back with new debits. No window would close either,
//! since the newest attempts would be answered promptly. In order of arrival, all shards work for the
//! same transactions. `journal/a-backlog-starves-the-payees.md` has the measurements.

use std::collections::VecDeque;

use ledgerline_protocol::work::Work;

use super::fairness::{Flow, RunQueue};
use crate::locks::Ticket;

#[derive(Default)]
pub struct Schedule {
    flows: RunQueue,
    /// The branches in `flows`, oldest first. Any but the first may have left in its flow's turn.
    line: VecDeque<(Flow, Ticket)>,
    /// The work that has overtaken the line since it formed, less what its oldest branches have had.
    overtaken: i128,
}

/// A request's leave to have one slice.
#[derive(Clone, Copy)]
pub struct Turn {
    pub ticket: Ticket,
    flow: Flow,
    is_oldest: bool,
}

impl Schedule {
    /// Whether a request may run without queueing, if reads may get so far ahead of the line.
    ///
    /// A branch that passed a backlog of other partitions would tell its coordinator that there is none, and
    /// more would be sent. In its turn, it still passes one overloaded partition.
    pub fn may_overtake(&self, flow: Flow, most: Work) -> bool {
        match flow {
            Flow::Branches(_) => self.line.is_empty(),
            _ => self.overtaken <= most.into() && !self.flows.has(flow),
        }
    }

    /// A request that was not the oldest branch has done this much work.
    pub fn note_overtaking(&mut self, work: Work) {
        if !self.line.is_empty() {
            self.overtaken += i128::from(work);
        }
    }

    pub fn push(&mut self, flow: Flow, ticket: Ticket) {
        self.flows.push(flow, ticket);
        if matches!(flow, Flow::Branches(_)) {
            self.line.push_back((flow, ticket));
        }
    }

    /// For a read that keeps its place at the head of its flow.
    pub fn push_front(&mut self, flow: Flow, ticket: Ticket) {
        self.flows.push_front(flow, ticket);
    }

    /// Call [`charge`](Self::charge) once the request has had its slice.
    pub fn pop(&mut self) -> Option<Turn> {
        let oldest = self.line.front().copied();
        let (flow, ticket) = match oldest.filter(|_| self.overtaken > 0) {
            Some((flow, _)) => (flow, self.flows.pop_from(flow).expect("the oldest is queued")),
            None => self.flows.pop()?,
        };
        let is_oldest = oldest == Some((flow, ticket));
        let has_left = |it: &mut (Flow, Ticket)| self.flows.first_of(it.0) != Some(it.1);
        while is_oldest && self.line.pop_front_if(has_left).is_some() {}
        if self.line.is_empty() {
            self.overtaken = 0;
        }
        Some(Turn { ticket, flow, is_oldest })
    }

    pub fn charge(&mut self, turn: Turn, work: Work) {
        self.flows.charge_to(turn.flow, work);
        if !turn.is_oldest {
            self.note_overtaking(work);
        } else if !self.line.is_empty() {
            // The line owes nothing for the time that nobody else wanted, beyond this one slice.
            self.overtaken = self.overtaken.max(0) - i128::from(work);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYEE: Flow = Flow::Branches(u64::MAX);
    const BRANCH: Work = 4_000;

    fn run(schedule: &mut Schedule, work_of: impl Fn(Flow) -> Work) -> Turn {
        let turn = schedule.pop().expect("there is a backlog");
        schedule.charge(turn, work_of(turn.flow));
        turn
    }

    /// Every third branch is the payee's, and each of the others is alone in its partition.
    #[test]
    fn in_a_standing_backlog_a_busy_partition_waits_about_as_long_as_the_rest() {
        const BACKLOG: Ticket = 3_000;
        let mut schedule = Schedule::default();
        for ticket in 0..20 * BACKLOG {
            schedule.push(if ticket % 3 == 0 { PAYEE } else { Flow::Branches(ticket) }, ticket);
            if ticket >= BACKLOG {
                let waited = ticket - run(&mut schedule, |_| BRANCH).ticket;
                assert!(waited < 2 * BACKLOG, "{waited} came while one waited");
            }
        }
    }

    #[test]
    fn a_partition_with_an_old_and_costly_backlog_leaves_half_of_the_thread_to_another() {
        let (mut schedule, mut time) = (Schedule::default(), [0, 0]);
        let work_of = |flow| if flow == PAYEE { 20 * BRANCH } else { BRANCH };
        (0..1_000).for_each(|ticket| schedule.push(PAYEE, ticket));
        (1_000..20_000).for_each(|ticket| schedule.push(Flow::Branches(0), ticket));
        for _ in 0..10_000 {
            let flow = run(&mut schedule, work_of).flow;
            time[usize::from(flow == PAYEE)] += work_of(flow);
        }
        assert!(time[0].abs_diff(time[1]) < time[0] / 20, "{time:?}");
    }

    #[test]
    fn no_new_branch_passes_the_line_and_reads_only_while_it_has_had_as_much() {
        let mut schedule = Schedule::default();
        schedule.note_overtaking(9 * BRANCH);
        assert!(schedule.may_overtake(Flow::Branches(0), BRANCH));
        (0..9).for_each(|ticket| schedule.push(PAYEE, ticket));
        assert!(!schedule.may_overtake(Flow::Branches(0), BRANCH));
        let may_pass = |it: &Schedule| it.may_overtake(Flow::Reads(0), BRANCH);
        assert!(may_pass(&schedule));
        schedule.note_overtaking(2 * BRANCH);
        assert!(!may_pass(&schedule));
        run(&mut schedule, |_| BRANCH);
        assert!(may_pass(&schedule));
    }
}
