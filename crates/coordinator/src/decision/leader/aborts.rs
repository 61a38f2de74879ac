//! An abort frees keys without waiting for the log, but only once a majority of the group has heard from this
//! leader since. Otherwise it could be resumed from a snapshot that has the votes, and commit what a shard has undone.
//! Those followers' receipts now keep it from a majority, unless the two majorities share nobody else.

use std::collections::{BTreeSet, VecDeque};

use ledgerline_model::GroupId;
use ledgerline_protocol::Finish;
use ledgerline_replica::Round;
use smallvec::SmallVec;

use super::{Context, DecisionLeader, attempt::Attempt, finish};

pub type Finishes = SmallVec<[(GroupId, Finish); 4]>;

#[derive(Default)]
pub struct Aborts {
    waiting: VecDeque<Abort>,
    /// Of those.
    sequences: BTreeSet<u64>,
}

struct Abort {
    round: Round,
    sequence: u64,
    finishes: Finishes,
    /// The next attempt would be blocked by this one's keys.
    next: Option<Box<Attempt>>,
}

impl Aborts {
    pub fn push(&mut self, sequence: u64, finishes: Finishes, cx: &mut Context) {
        if !finishes.is_empty() {
            self.sequences.insert(sequence);
            self.waiting.push_back(Abort {
                round: cx.replica.confirm(),
                sequence,
                finishes,
                next: None,
            });
        }
    }

    pub fn contains(&self, sequence: u64) -> bool {
        self.sequences.contains(&sequence)
    }

    /// Has the attempt begin after that one's abort, or gives it back if that has left.
    pub fn follow_with(&mut self, sequence: u64, next: Attempt) -> Option<Attempt> {
        if !self.contains(sequence) {
            return Some(next);
        }
        let abort = self.waiting.iter_mut().rfind(|it| it.sequence == sequence);
        abort.expect("it is listed").next = Some(Box::new(next));
        None
    }
}

impl DecisionLeader {
    pub(super) fn send_aborts(&mut self, cx: &mut Context) {
        let (confirmed, slice) = (cx.replica.confirmed(), cx.shared.budget.slice());
        while self.aborts.waiting.front().is_some_and(|it| it.round <= confirmed)
            && cx.shared.budget.allows(slice)
            && let Some(Abort { sequence, finishes, next, .. }) = self.aborts.waiting.pop_front()
        {
            self.aborts.sequences.remove(&sequence);
            finish::send(finishes, cx.shared);
            // It may have been cancelled meanwhile.
            if let Some(next) = next
                && self
                    .pending
                    .get(&next.plan.key)
                    .is_some_and(|it| it.sequence == sequence && it.proposed.is_none())
            {
                self.begin(*next, cx);
            }
        }
    }
}
