//! The end of a branch at the leader.
//!
//! An abort frees its keys at once. A commit is put in the next batch, and most of the time that is
//! all: when it comes back from the log, its versions enter the table and its keys are freed. Only
//! if somebody wants one of those keys sooner is the commit *settled* ahead of the log.

use ledgerline_model::{NodeId, Timestamp};
use ledgerline_protocol::{AttemptId, Decision, Finish, Reply, probe};
use ledgerline_storage::Fault;

use super::{Context, Leader, Phase, reply};
use crate::effect::{Intent, Starts};
use crate::{state::Record, view};

impl Leader {
    pub(super) fn handle_finish(
        &mut self,
        from: NodeId,
        finish: Finish,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        let Finish { attempt, floor, decision, timed } = finish;
        cx.stats.messages += 1;
        self.admit(attempt, floor);
        self.close(attempt);
        if timed {
            reply(cx.out, from, attempt, Reply::Freed);
        }
        let Some(holder) = self.holders.get_mut(&attempt).filter(|holder| holder.is_undecided())
        else {
            if let Some(&ticket) = self.tickets.get(&attempt) {
                probe!("a waiter is aborted");
                self.remove_waiter(ticket);
            }
            return Ok(());
        };
        cx.stats.held.record(cx.now - holder.since);
        let readers = std::mem::take(&mut holder.readers);

        if let Decision::Commit(at) = decision {
            assert!(matches!(holder.phase, Phase::Voted { .. }), "a commit needs every vote");
            let newest = |key: &[u8]| view::newest(cx.replica.table(), &self.ahead, key);
            let starts = match holder.adds {
                true => self.locks.commit_additions(&holder.intent, at, newest)?,
                false => Starts::new(),
            };
            self.batches.push(&Record::Finish(attempt, decision, starts.clone()), cx.now);
            holder.phase = Phase::Committed { at, starts };
            self.unsettled.push_back(attempt);
            self.issued = self.issued.max(at);
            if !readers.is_empty() || self.locks.is_waited_for(&holder.intent) {
                self.settle(attempt);
            }
        } else {
            let intent = self.holders.remove(&attempt).expect("it was just here").intent;
            self.locks.release(attempt, &intent);
            self.batches.push(&Record::Finish(attempt, decision, Starts::new()), cx.now);
            cx.stats.undone += 1;
            cx.stats.undone_bytes += intent.effects.len() as u64;
        }
        readers.into_iter().try_for_each(|read| self.unblock_read(read, cx))
    }

    /// The table now has this commit's versions.
    pub fn note_logged(&mut self, attempt: AttemptId, intent: &Intent, at: Timestamp) {
        self.unsettled.pop_front_if(|oldest| *oldest == attempt);
        match self.holders.remove(&attempt) {
            Some(_) => self.locks.release(attempt, intent),
            None => self.ahead.remove(intent, at),
        }
    }

    /// Settles whatever commits could be in the way at `key`. Returns whether there were any.
    pub(super) fn clear_way(&mut self, key: &[u8]) -> bool {
        match self.locks.get(key).and_then(|lock| lock.writer) {
            Some(writer) => self.settle(writer),
            None => self.settle_all(),
        }
    }

    /// Makes the attempt's versions visible and frees its keys, if it has committed.
    pub(super) fn settle(&mut self, attempt: AttemptId) -> bool {
        match self.holders.get(&attempt) {
            // Running totals must become visible in the order of the log.
            Some(holder) if holder.adds => !holder.is_undecided() && self.settle_all(),
            _ => self.settle_one(attempt),
        }
    }

    fn settle_all(&mut self) -> bool {
        let mut any = false;
        while let Some(attempt) = self.unsettled.pop_front() {
            any |= self.settle_one(attempt);
        }
        any
    }

    fn settle_one(&mut self, attempt: AttemptId) -> bool {
        let Some(holder) = self.holders.get(&attempt) else { return false };
        let Phase::Committed { at, starts } = &holder.phase else { return false };
        probe!("a commit is settled ahead of the log");
        self.ahead.add(&holder.intent, *at, starts);
        self.locks.release(attempt, &holder.intent);
        self.holders.remove(&attempt);
        true
    }
}
