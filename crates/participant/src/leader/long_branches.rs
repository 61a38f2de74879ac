//! Branches that need more than one slice are evaluated one at a time.
//!
//! Such a branch claims keys while it is paused. If two did so at once, each could keep blocking
//! the other, and neither would finish. And if hundreds shared the thread, all would reach their
//! deadlines half done. So a branch that is paused while another has the *slot* gives up its first
//! slice, holds nothing, and waits. Partitions get equal time in the slot. One that has had it for too
//! long *gives way*, and begins again when nobody else wants it.

use std::{collections::VecDeque, mem};

use ledgerline_protocol::Moment;
use ledgerline_protocol::work::{MILLISECOND, Work};

use super::fairness::{Flow, RunQueue};
use crate::locks::Ticket;

/// How much work a branch may have while others wait for the slot. By the meter, one that is at
/// every limit needs about this much. Only scans over deleted keys, which no limit counts, need more.
const MOST_WORK: Work = 250 * MILLISECOND;
/// More than can give way before the first of them has waited too long.
const MOST_DEFERRED: usize = 32;

#[derive(Default)]
pub struct LongBranches {
    /// Who has the slot, and since when.
    slot: Option<(Ticket, Moment)>,
    /// What that branch has had while others were waiting.
    work: Work,
    /// It came from `waiting`, where its partition will be charged for that work.
    has_waited: bool,
    waiting: RunQueue,
    /// Those that have given way.
    deferred: VecDeque<Ticket>,
}

impl LongBranches {
    pub fn slot(&self) -> Option<(Ticket, Moment)> {
        self.slot
    }

    /// Returns whether the branch has the slot. If not, it now waits for it.
    pub fn request(&mut self, flow: Flow, ticket: Ticket, now: Moment) -> bool {
        match self.slot {
            Some((holder, _)) if holder == ticket => return true,
            None if self.waiting.is_empty() => self.slot = Some((ticket, now)),
            _ => self.waiting.push(flow, ticket),
        }
        self.slot.is_some_and(|(holder, _)| holder == ticket)
    }

    /// Frees the slot, if this branch has it.
    pub fn release(&mut self, ticket: Ticket) {
        if self.slot.take_if(|(holder, _)| *holder == ticket).is_some() {
            let work = mem::take(&mut self.work);
            if mem::take(&mut self.has_waited) {
                self.waiting.charge_in_proportion(work, MOST_WORK);
            }
        }
    }

    /// The branch has just had a slice of this much work. Returns false if it must now give way.
    pub fn charge(&mut self, ticket: Ticket, work: Work) -> bool {
        if self.slot.is_none_or(|(holder, _)| holder != ticket) || self.waiting.is_empty() {
            return true;
        }
        self.work += work;
        self.work <= MOST_WORK
    }

    pub fn defer(&mut self, ticket: Ticket) {
        self.deferred.drain(..self.deferred.len().saturating_sub(MOST_DEFERRED - 1));
        self.deferred.push_back(ticket);
    }

    /// If the slot is free, gives it to the next branch. That one may have ended meanwhile, and
    /// the slot must then be released for it.
    pub fn grant(&mut self, now: Moment) -> Option<Ticket> {
        if self.slot.is_some() {
            return None;
        }
        let waited = self.waiting.pop().map(|(_, ticket)| ticket);
        let ticket = waited.or_else(|| self.deferred.pop_front())?;
        (self.slot, self.has_waited) = (Some((ticket, now)), waited.is_some());
        Some(ticket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_branch_has_the_slot_and_partitions_take_turns() {
        let (mut long, now) = (LongBranches::default(), Moment::default());
        let [import, other] = [1, 2].map(Flow::Branches);
        let requests = [(import, 1), (import, 2), (import, 3), (other, 4), (import, 1)];
        let granted = requests.map(|(flow, ticket)| long.request(flow, ticket, now));
        assert_eq!(granted, [true, false, false, false, true]);
        assert_eq!(long.grant(now), None);

        assert!(long.charge(1, MOST_WORK) && long.charge(2, 1) && !long.charge(1, 1));

        let next = |&ticket: &Ticket| {
            long.release(ticket);
            long.grant(now)
        };
        assert_eq!(Vec::from_iter(std::iter::successors(Some(1), next)), [1, 2, 4, 3]);
    }

    /// Two clients of one partition each send their next branch as soon as the last is answered.
    #[test]
    fn costly_branches_that_never_form_a_queue_leave_half_of_the_slot_to_cheap_ones() {
        let (mut long, now) = (LongBranches::default(), Moment::default());
        let [reports, bookings] = [1, 2].map(Flow::Branches);
        let requests = (1..=2).map(|it| (reports, it)).chain((3..1_000).map(|it| (bookings, it)));
        requests.for_each(|(flow, ticket)| _ = long.request(flow, ticket, now));
        let (mut running, mut booked) = (1, 0);
        for _ in 0..100 {
            let is_report = running <= 2;
            long.charge(running, if is_report { MOST_WORK / 4 } else { MILLISECOND });
            long.release(running);
            let answered = mem::replace(&mut running, long.grant(now).expect("many wait"));
            if is_report {
                long.request(reports, answered, now);
            } else {
                booked += 1;
            }
        }
        assert!(booked >= 90, "{booked}");
    }
}
