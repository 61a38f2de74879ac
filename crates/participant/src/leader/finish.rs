//! The second phase at a shard: commit a branch's intent, or drop it. Either frees its keys, without waiting for the
//! shard's log. A commit waits for those before it in its feed.

use ledgerline_model::NodeId;
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{AttemptId, Decision, Finish, Reply, TxnKey, probe};

use super::{Context, Leader, reply};

/// The estimated cost of a finish, apart from its keys.
const FINISH_WORK: Work = 400;

impl Leader {
    pub(super) fn handle_finish(&mut self, from: NodeId, finish: Finish, cx: &mut Context) {
        let Finish { attempt, floor, decision, timed, .. } = finish;
        work::charge(FINISH_WORK);
        cx.stats.messages += 1;
        if matches!(decision, Decision::NoCommitAfter(it) if it > self.batches.progress.place(attempt.group))
        {
            // Its own log has had commits that it knows nothing of, and this may be one of them.
            if self.holders.get(attempt).is_some() {
                tracing::warn!(
                    "this leader has forgotten commits, as if its machine had been resumed"
                );
                cx.replica.stand_back();
            }
            return;
        }
        // Its prepare request may still come, late or repeated, and must not then be taken for new.
        self.track(attempt, floor);
        self.sessions.close(attempt);
        self.keys.picking.unmark(attempt);
        if timed {
            reply(cx.out, from, attempt, Reply::Freed);
        }
        if self.holders.decide(attempt, decision) {
            // A finish frees keys, so unlike a branch it may use up the whole turn.
            if !cx.turn.is_spent() {
                self.apply_decision(cx);
            }
        } else if let Some(ticket) = self.branches.ticket_of(attempt) {
            probe!("a waiter is aborted");
            self.drop_branch(ticket, cx.now);
        }
    }

    /// Applies one queued decision. Returns false if there is none.
    pub(super) fn apply_decision(&mut self, cx: &mut Context) -> bool {
        let Some((attempt, decision)) = self.holders.next_decision() else { return false };
        let group = attempt.group;
        match decision {
            // A feed's commits are applied in its order, so one that is early waits.
            Decision::Commit { at, place } if place > self.batches.progress.place(group).next() => {
                if self.holders.keep_early(attempt, at, place) {
                    // The finishes before it were probably lost, so the shard will ask for them.
                    self.inquirer.doubt(group, attempt.term);
                }
            }
            _ => self.end(attempt, decision, cx),
        }
        self.holders.release_early(group, self.batches.progress.place(group).next());
        true
    }

    fn end(&mut self, attempt: AttemptId, decision: Decision, cx: &mut Context) {
        // An early commit is aborted meanwhile if its group loses the record of it.
        let Some(holder) = self.holders.remove(attempt) else { return };
        self.inquirer.note_end(attempt.group, cx.now);
        cx.stats.held.record(cx.now - holder.since);
        match decision {
            Decision::Commit { at, place } if self.has_inherited(attempt.group, place, at) => {
                let transaction = holder.intent.txn;
                tracing::warn!(%transaction, "dropping an intent whose commit the table has already");
                holder.intent.release(&mut self.keys.locks);
                self.keys.picking.note_end(attempt.group, &holder.intent, false, cx.setup);
            }
            Decision::Commit { at, place } => {
                // The same place, unless the decision group has lost the end of its log.
                let place = self.allow_for_lost_commits(attempt, place, at, cx);
                // The versions can be read from here on, and are logged later.
                self.batches.commit(&holder.intent, (attempt.group, place), at, &mut self.keys, cx);
                self.issued = self.issued.max(at);
                self.keys.picking.note_end(attempt.group, &holder.intent, true, cx.setup);
            }
            Decision::Abort | Decision::NoCommitAfter(_) => {
                holder.intent.release(&mut self.keys.locks);
                cx.stats.undone += 1;
                if let (Decision::NoCommitAfter(_), Some(app)) = (decision, holder.app) {
                    let txn = TxnKey { id: holder.intent.txn, app };
                    self.orphans.note(attempt, txn, &self.sessions, cx.now);
                }
                self.keys.picking.note_end(attempt.group, &holder.intent, false, cx.setup);
            }
        }
        self.unblock_reads(holder.intent.owner.ticket, cx.now);
    }
}
