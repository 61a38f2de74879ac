//! An abort frees keys without waiting for the log, but only once a majority of the group has heard from this
//! leader since. Otherwise it could be resumed from a snapshot that has the votes, and commit what a shard has undone.
//! Those followers' receipts now keep it from a majority, unless the two majorities share nobody else.
//!
//! A round wakes every follower. On a busy node the aborts would leave only with the next wave, so they share one
//! round, once the tick's votes are in. If the tick has a parcel, it is the round that follows that.

use std::collections::{BTreeSet, VecDeque};

use ledgerline_model::GroupId;
use ledgerline_protocol::Finish;
use ledgerline_replica::Round;
use smallvec::SmallVec;

use super::{Context, DecisionLeader, attempt::Attempt, finish};
use crate::shared::waves::LastRound;

pub type Finishes = SmallVec<[(GroupId, Finish); 4]>;

#[derive(Default)]
pub struct Aborts {
    waiting: VecDeque<Abort>,
    /// Of those.
    sequences: BTreeSet<u64>,
    last_round: LastRound,
}

struct Abort {
    /// `None` until it has been asked for.
    round: Option<Round>,
    sequence: u64,
    finishes: Finishes,
    /// The next attempt would be blocked by this one's keys.
    next: Option<Box<Attempt>>,
}

impl Aborts {
    pub fn push(&mut self, sequence: u64, finishes: Finishes) {
        if !finishes.is_empty() {
            self.sequences.insert(sequence);
            self.waiting.push_back(Abort { round: None, sequence, finishes, next: None });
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
    /// To be called after the turn's last abort.
    pub(super) fn confirm_aborts(&mut self, cx: &mut Context) {
        let Aborts { waiting, last_round, .. } = &mut self.aborts;
        let is_under_way = |it: &Abort| it.round > Some(cx.replica.confirmed());
        if waiting.back().is_some_and(|it| it.round.is_none())
            && (cx.replica.has_a_round_coming()
                || cx.shared.waves.grant_round(
                    last_round,
                    waiting.front().is_some_and(is_under_way),
                    cx.now,
                ))
        {
            let unasked = waiting.iter_mut().rev().take_while(|it| it.round.is_none());
            unasked.for_each(|it| it.round = Some(cx.replica.confirm()));
        }
    }

    pub(super) fn send_aborts(&mut self, cx: &mut Context) {
        let (confirmed, slice) = (cx.replica.confirmed(), cx.shared.budget.slice());
        while self
            .aborts
            .waiting
            .front()
            .is_some_and(|it| it.round.is_some_and(|round| round <= confirmed))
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
