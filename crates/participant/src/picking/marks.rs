//! The runs that have been suggested to attempts which have neither been voted for nor finished. Other picks keep away from those.

use std::collections::VecDeque;

use ledgerline_model::claim::{Claim, Run};
use ledgerline_model::{GroupId, Text, TxnId};
use ledgerline_protocol::timing::GIVE_UP_AFTER;
use ledgerline_protocol::{AttemptId, HashMap, Moment};

use crate::sorted_queue::ByAttempt;

#[derive(Clone)]
pub struct Mark {
    pub txn: TxnId,
    pub partition: Text,
    pub from: Text,
    pub run: Run,
}

impl Mark {
    /// An id that has no outcome yet may come again with another claim.
    pub fn is_for(&self, claim: &Claim) -> bool {
        self.partition == claim.partition
            && self.from == claim.from
            && u32::from(self.run.count()) == claim.count
    }
}

#[derive(Default)]
pub struct Marks {
    marks: ByAttempt<Box<Mark>>,
    by_txn: HashMap<TxnId, AttemptId>,
    /// When each was made. Any but the first may have ended.
    ages: VecDeque<(Moment, AttemptId)>,
}

impl Marks {
    /// The transaction must have no other.
    pub fn insert(&mut self, attempt: AttemptId, mark: Mark, now: Moment) {
        self.by_txn.insert(mark.txn, attempt);
        self.marks.insert(attempt, mark.into());
        self.ages.push_back((now, attempt));
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<Box<Mark>> {
        let mark = self.marks.remove(attempt)?;
        self.by_txn.remove(&mark.txn);
        while self.ages.pop_front_if(|(_, it)| self.marks.get(*it).is_none()).is_some() {}
        Some(mark)
    }

    pub fn is_empty(&self) -> bool {
        self.ages.is_empty()
    }

    pub fn len(&self) -> usize {
        self.by_txn.len()
    }

    pub fn get(&self, attempt: AttemptId) -> Option<&Mark> {
        self.marks.get(attempt).map(|mark| &**mark)
    }

    /// Each with its time, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (Moment, &Mark)> {
        self.ages.iter().filter_map(|&(since, attempt)| Some((since, self.get(attempt)?)))
    }

    pub fn attempt_of(&self, txn: TxnId) -> Option<AttemptId> {
        self.by_txn.get(&txn).copied()
    }

    /// The group's attempt of the lowest term and sequence number.
    pub fn first_of(&self, group: GroupId) -> Option<AttemptId> {
        self.marks.first_of(group).map(|it| it.0)
    }

    /// One whose attempt has been given up by now.
    pub fn overdue(&self, now: Moment) -> Option<AttemptId> {
        self.ages.front().filter(|(since, _)| now - *since >= GIVE_UP_AFTER).map(|it| it.1)
    }
}
