//! Snapshot reads. They take no locks and hold up no writer.
//!
//! A read brings a timestamp, `now`, that was issued after it began, and its snapshot is no later. A
//! commit gets its timestamp only after its last vote. So every commit up to `now` had been voted for
//! before the read arrived: it waits for the decisions on those intents, and then the versions are all
//! there. This leader may have been deposed, but unless the read brings a later fence, no successor had
//! voted for anything when `now` was issued.

use std::time::Duration;

use ledgerline_model::{NodeId, Query, Timestamp};
use ledgerline_protocol::{
    AttemptId, Moment, ReadFailure, Readings, ShardRead, ToCoordinator, codec, probe,
};
use ledgerline_storage::Fault;

use super::{Context, Leader};
use crate::{Stop, View, locks::Ticket, view};

/// By now the coordinator has asked again, if it still cares.
const FORGET_AFTER: Duration = Duration::from_secs(1);

pub struct Read {
    from: NodeId,
    number: u64,
    snapshot: Timestamp,
    /// Commits up to here must be in, to tell whether the snapshot is stale.
    now: Timestamp,
    queries: Vec<Query>,
    since: Moment,
}

impl Leader {
    pub(super) fn handle_read(
        &mut self,
        from: NodeId,
        read: ShardRead,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        let ShardRead { number, snapshot, now, fence, queries, .. } = read;
        if self.term < fence {
            probe!("a fenced leader is asked to read");
            return Ok(());
        }
        let Ok(queries) = codec::decode::<Vec<Query>>(&queries) else { return Ok(()) };
        cx.stats.reads += 1;
        self.issued = self.issued.max(now);
        let ticket = self.take_ticket();
        self.try_read(ticket, Read { from, number, snapshot, now, queries, since: cx.now }, cx)
    }

    pub(super) fn unblock_read(&mut self, ticket: Ticket, cx: &mut Context) -> Result<(), Fault> {
        self.reads.remove(&ticket).map_or(Ok(()), |read| self.try_read(ticket, read, cx))
    }

    /// The read is answered, or waits for one more decision.
    fn try_read(&mut self, ticket: Ticket, read: Read, cx: &mut Context) -> Result<(), Fault> {
        let result = if read.snapshot < cx.state.horizon {
            probe!("a snapshot has expired");
            Err(ReadFailure::SnapshotExpired)
        } else if let Some(blocker) = self.blocker(&read, cx) {
            if self.reads.len() < cx.setup.tuning.shard_reads {
                probe!("a read waits for a decision");
                self.holders.get_mut(&blocker).expect("a lock has its holder").readers.push(ticket);
                self.reads.insert(ticket, read);
                return Ok(());
            }
            probe!("a shard has too many reads");
            Err(ReadFailure::Overloaded)
        } else {
            match self.answer(&read, cx) {
                Ok(result) => result,
                Err(Stop::Fault(fault)) => return Err(fault),
                Err(_) => Err(ReadFailure::ExaminesTooMuch),
            }
        };
        cx.out.push((read.from, ToCoordinator::Readings { read: read.number, result }.into()));
        Ok(())
    }

    pub(super) fn expire_reads(&mut self, now: Moment) {
        let before = self.reads.len();
        while let Some(oldest) =
            self.reads.first_entry().filter(|r| now - r.get().since > FORGET_AFTER)
        {
            oldest.remove();
        }
        if self.reads.len() < before {
            probe!("a shard forgets a read");
            let oldest = self.reads.keys().next().copied().unwrap_or(Ticket::MAX);
            for holder in self.holders.values_mut() {
                holder.readers.retain(|&ticket| ticket >= oldest);
            }
        }
    }

    /// Of the attempts that may have committed by the time of the read, the one likely to be decided last. A hot
    /// counter has hundreds, and waiting for each would make every read cost as much as all of them.
    fn blocker(&self, read: &Read, cx: &Context) -> Option<AttemptId> {
        let is_within = |attempt: &AttemptId| {
            let holder = &self.holders[attempt];
            holder.above < read.now
        };
        let in_span = |query| {
            let span = cx.setup.store.span(query);
            let locks = self.locks.between(&span.start, &span.end);
            let blockers = locks.filter_map(|(_, lock)| lock.last_changer(is_within));
            blockers.max_by_key(|attempt| self.holders[attempt].since)
        };
        read.queries.iter().filter_map(in_span).max_by_key(|attempt| self.holders[attempt].since)
    }

    fn answer(&self, read: &Read, cx: &Context) -> Result<Result<Readings, ReadFailure>, Stop> {
        let limits = *cx.setup.topology.limits();
        let then = View::new(cx.replica.table(), read.snapshot, limits);
        // Beyond `now` an addition may be in while an earlier one is pending: a total that never was.
        let now = then.at(read.now);
        let (mut answers, mut stale) = (Vec::new(), false);
        for query in &read.queries {
            let answer = cx.setup.store.read(query, &then)?;
            if then.returned_bytes() > limits.answer_bytes {
                return Ok(Err(ReadFailure::AnswerTooLarge));
            }
            if then.take_saw_newer() && read.snapshot < read.now && !stale {
                stale = view::has_changed(cx.setup.store, query, &answer, &now)?;
            }
            codec::encode_into(&answer, &mut answers);
        }
        Ok(Ok(Readings { answers: answers.into(), stale }))
    }
}
