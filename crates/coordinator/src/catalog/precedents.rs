//! The latest order about each subject, as the log has it. No earlier order may undo it, whoever leads by then.
//!
//! An order is a precedent even if it changed nothing, since the one that it takes back may be yet to come.

use std::collections::VecDeque;

use ledgerline_model::Timestamp;
use ledgerline_protocol::Moment;
use serde::{Deserialize, Serialize};

const REMEMBERED: usize = 1_024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Precedent {
    pub subject: u64,
    /// Issued between its call and its answer.
    pub at: Timestamp,
    pub takes_away: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Precedents {
    /// In the log's order.
    latest: VecDeque<Applied>,
    /// None that has been forgotten is later.
    floor: Timestamp,
}

#[derive(Clone, Serialize, Deserialize)]
struct Applied(Precedent, #[serde(skip)] Moment);

impl Precedents {
    /// A checkpoint does not say how old they are.
    pub fn restored(mut self, now: Moment) -> Self {
        self.latest.iter_mut().for_each(|it| it.1 = now);
        self
    }

    pub fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    pub fn apply(&mut self, precedent: Precedent, now: Moment) {
        self.latest.retain(|it| it.0.subject != precedent.subject);
        self.latest.push_back(Applied(precedent, now));
        if self.latest.len() > REMEMBERED
            && let Some(Applied(oldest, _)) = self.latest.pop_front()
        {
            self.floor = self.floor.max(oldest.at);
        }
    }

    pub fn about(&self, subject: u64) -> Option<Precedent> {
        self.find(subject).map(|it| it.0)
    }

    /// Whether a later order about its subject may have been forgotten.
    pub fn is_too_old(&self, order: Precedent) -> bool {
        order.at < self.floor && self.find(order.subject).is_none()
    }

    /// Every order to keep the subject had begun by then.
    pub fn last_kept(&self, subject: u64) -> Option<Moment> {
        match self.find(subject) {
            Some(Applied(precedent, when)) => (!precedent.takes_away).then_some(*when),
            None => self.latest.front().filter(|_| self.latest.len() == REMEMBERED).map(|it| it.1),
        }
    }

    fn find(&self, subject: u64) -> Option<&Applied> {
        self.latest.iter().rfind(|it| it.0.subject == subject)
    }
}
