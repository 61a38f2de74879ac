//! The end of a branch at the leader. Either way its keys are free at once.
//!
//! Each decision group's commits are taken in the order of its feed, so that one number says which
//! of them the table has. One that comes early waits for those before it.

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::{AttemptId, Decision, Finish, Reply, probe};
use ledgerline_storage::Fault;

use super::{Context, Leader, reply};

impl Leader {
    pub(super) fn handle_finish(
        &mut self,
        from: NodeId,
        finish: Finish,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        let Finish { attempt, floor, decision, timed } = finish;
        cx.stats.messages += 1;
        self.track(attempt, floor);
        self.close(attempt);
        if timed {
            reply(cx.out, from, attempt, Reply::Freed);
        }
        if !self.holders.contains_key(&attempt) {
            if let Some(&ticket) = self.tickets.get(&attempt) {
                probe!("a waiter is aborted");
                self.remove_waiter(ticket);
            }
            return Ok(());
        }
        let group = attempt.group;
        match decision {
            Decision::Commit { place, .. } if place > self.batches.progress.place(group).next() => {
                probe!("a commit overtakes an earlier one of its feed");
                if self.early.keys().all(|(other, _)| *other != group) {
                    self.ask_soon(|other| other.group == group);
                }
                self.early.insert((group, place), (attempt, decision));
                Ok(())
            }
            _ => self.end(attempt, decision, cx).and_then(|()| self.end_early(group, cx)),
        }
    }

    fn end_early(&mut self, group: GroupId, cx: &mut Context) -> Result<(), Fault> {
        while let Some((attempt, decision)) =
            self.early.remove(&(group, self.batches.progress.place(group).next()))
        {
            self.end(attempt, decision, cx)?;
        }
        Ok(())
    }

    fn end(
        &mut self,
        attempt: AttemptId,
        decision: Decision,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        // An early commit is aborted meanwhile if its group loses the record of it.
        let Some(holder) = self.holders.remove(&attempt) else { return Ok(()) };
        cx.stats.held.record(cx.now - holder.since);
        match decision {
            Decision::Commit { at, place } => {
                let place = self.reach(attempt, place);
                // If the group has forgotten commits, to halt now would only put this one at risk.
                self.batches.pass_over(attempt.group, place.previous(), cx);
                let starts = self.locks.commit_additions(&holder.intent, at);
                let versions = holder.intent.versions(at, &starts);
                self.batches.commit(attempt.group, place, at, versions, cx);
                self.issued = self.issued.max(at);
            }
            Decision::Abort => cx.stats.undone += 1,
        }
        self.locks.release(attempt, &holder.intent);
        holder.readers.into_iter().try_for_each(|read| self.unblock_read(read, cx))
    }
}
