//! Those who wait in one lane, in the order in which they came to the leader.
//!
//! After a failover every window is small, so a transaction meets several shut ones in turn. If it went to the
//! back of each lane, those who had waited longest would be begun last.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_protocol::Moment;

use super::Applicant;

#[derive(Default)]
pub struct Line {
    in_order: VecDeque<Applicant>,
    /// Those who were older than the last of these when they joined, by their arrival and a serial number.
    seniors: BTreeMap<(Moment, u64), Applicant>,
    serial: u64,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.first().is_none()
    }

    pub fn first(&self) -> Option<&Applicant> {
        self.leading_senior().or(self.in_order.front())
    }

    pub fn push(&mut self, applicant: Applicant) {
        if self.in_order.back().is_none_or(|last| last.arrived <= applicant.arrived) {
            self.in_order.push_back(applicant);
        } else {
            self.serial += 1;
            self.seniors.insert((applicant.arrived, self.serial), applicant);
        }
    }

    pub fn pop(&mut self) -> Option<Applicant> {
        match self.leading_senior() {
            Some(_) => self.seniors.pop_first().map(|(_, senior)| senior),
            None => self.in_order.pop_front(),
        }
    }

    /// Says that the next few are about to begin.
    pub fn prefetch(&self) {
        self.in_order.get(2).into_iter().for_each(|it| it.plan.prefetch_branches());
        self.in_order.front().into_iter().for_each(|it| it.plan.prefetch_bodies());
    }

    fn leading_senior(&self) -> Option<&Applicant> {
        let (_, senior) = self.seniors.first_key_value()?;
        self.in_order.front().is_none_or(|it| senior.arrived < it.arrived).then_some(senior)
    }
}
