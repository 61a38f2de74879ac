//! A branch's life at the leader: validated, perhaps queued, voted for. `finish` has the rest.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_model::{NodeId, Reason, Timestamp, TxnId};
use ledgerline_protocol::{BranchBody, Message, Moment, Reply, Stage, codec, probe};
use ledgerline_storage::Fault;

use super::session::AttemptState;
use super::{Context, Holder, Leader, inquiry, reply};
use crate::draft::{Draft, Validation};
use crate::{Key, View, effect::Intent, locks::Ticket};

/// A branch that has queued for this long is refused as busy.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// A branch that holds nothing yet.
pub struct Arrival {
    pub coordinator: NodeId,
    pub stage: Stage,
    pub body: BranchBody,
    pub since: Moment,
}

pub struct Waiter {
    pub arrival: Arrival,
    pub key: Bytes,
}

impl Leader {
    pub(super) fn handle_stage(
        &mut self,
        from: NodeId,
        stage: Stage,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        cx.stats.messages += 1;
        let attempt = stage.attempt;
        if stage.shard_term != self.term {
            probe!("a stage request is for another term of the shard");
            cx.out.push((from, Message::Leads(cx.replica.group(), self.term)));
            return Ok(());
        }
        let known = match self.track(attempt, stage.floor) {
            AttemptState::Over => {
                probe!("a stage request comes after its attempt is over");
                return Ok(());
            }
            AttemptState::Closed => {
                probe!("a stage request comes after its finish or refusal");
                Some(Reply::Blocked)
            }
            AttemptState::Open if !self.trusts(&stage, cx) => return Ok(()),
            AttemptState::Open if self.tickets.contains_key(&attempt) => return Ok(()),
            AttemptState::Open => {
                self.holders.get(&attempt).map(|holder| Reply::Voted(holder.intent.writes_hash()))
            }
        };
        if let Some(known) = known {
            reply(cx.out, from, attempt, known);
            return Ok(());
        }

        let Ok(body) = codec::decode(&stage.body) else { return Ok(()) };
        let arrival = Arrival { coordinator: from, stage, body, since: cx.now };
        self.heat.sample(&arrival.body, cx.now);
        if cx.replica.is_short_of_log() {
            // That lasts as long as a table takes to copy, so there is no point in waiting.
            self.refuse(&arrival, Reason::Busy, None, cx);
            return Ok(());
        }
        let ticket = self.take_ticket();
        let validation = if self.batches.is_backlog_full(cx) {
            probe!("a shard's backlog is full");
            // It queues for room as if for a key, which nobody holds and no store can name.
            let room = Bytes::copy_from_slice(&Key::new("", [0xff]));
            self.locks.stir(room.clone());
            Validation::Blocked(room)
        } else {
            self.validate(arrival.stage.txn.id, &arrival.body, ticket, cx)?
        };
        cx.stats.queued += u64::from(matches!(validation, Validation::Blocked(_)));
        self.act_on(validation, arrival, ticket, cx);
        Ok(())
    }

    /// After a sale this refuses a whole queue in one sweep. After an abort the first waiter that
    /// fits takes over, and the rest stay where they are.
    pub(super) fn retry_waiters(&mut self, cx: &mut Context) -> Result<(), Fault> {
        while !self.batches.is_backlog_full(cx)
            && let Some(ticket) = self.locks.next_to_retry()
        {
            let waiter = &self.waiters[&ticket];
            let Arrival { stage, body, .. } = &waiter.arrival;
            let validation = self.validate(stage.txn.id, body, ticket, cx)?;
            if !matches!(&validation, Validation::Blocked(key) if *key == waiter.key) {
                let arrival = self.remove_waiter(ticket);
                if !matches!(validation, Validation::Blocked(_)) {
                    cx.stats.waited.record(cx.now - arrival.since);
                }
                self.act_on(validation, arrival, ticket, cx);
            }
        }
        Ok(())
    }

    pub(super) fn expire_waiters(&mut self, cx: &mut Context) {
        while let Some((&ticket, waiter)) = self.waiters.first_key_value()
            && cx.now - waiter.arrival.since > LONGEST_WAIT
        {
            probe!("a waiter gives up");
            let arrival = self.remove_waiter(ticket);
            self.refuse(&arrival, Reason::Busy, None, cx);
        }
    }

    pub(super) fn remove_waiter(&mut self, ticket: Ticket) -> Arrival {
        let Waiter { arrival, key } = self.waiters.remove(&ticket).expect("it is waiting");
        self.tickets.remove(&arrival.stage.attempt);
        self.locks.dequeue(&key, ticket);
        arrival
    }

    fn validate(
        &self,
        txn: TxnId,
        body: &BranchBody,
        ticket: Ticket,
        cx: &Context,
    ) -> Result<Validation, Fault> {
        let view = View::new(cx.replica.table(), Timestamp::MAX, *cx.setup.topology.limits());
        Draft::new(view, &self.locks, ticket).validate(cx.setup.store, txn, body, cx.state.horizon)
    }

    fn act_on(
        &mut self,
        validation: Validation,
        arrival: Arrival,
        ticket: Ticket,
        cx: &mut Context,
    ) {
        let Arrival { coordinator, stage: Stage { attempt, txn, .. }, .. } = arrival;
        match validation {
            Validation::Valid(effects, starts) => {
                let intent = Intent { txn: txn.id, effects };
                let vote = Reply::Voted(intent.writes_hash());
                self.locks.claim(attempt, &intent, &starts);
                let (since, ask_at) = (cx.now, cx.now + inquiry::IN_DOUBT_AFTER);
                let holder =
                    Holder { intent, above: self.issued, since, ask_at, readers: Vec::new() };
                self.holders.insert(attempt, holder);
                cx.stats.staged += 1;
                reply(cx.out, coordinator, attempt, vote);
            }
            Validation::Refused(reason, op) => self.refuse(&arrival, reason, op, cx),
            Validation::Expired => {
                self.close(attempt);
                reply(cx.out, coordinator, attempt, Reply::Expired);
            }
            Validation::Blocked(_) if !arrival.stage.may_wait => {
                self.close(attempt);
                reply(cx.out, coordinator, attempt, Reply::Blocked);
            }
            Validation::Blocked(_) if self.waiters.len() >= cx.setup.tuning.waiters => {
                probe!("a shard's wait queue is full");
                self.refuse(&arrival, Reason::Busy, None, cx);
            }
            Validation::Blocked(key) => {
                if arrival.since == cx.now {
                    reply(cx.out, coordinator, attempt, Reply::Queued);
                }
                self.locks.enqueue(key.clone(), ticket);
                self.tickets.insert(attempt, ticket);
                self.waiters.insert(ticket, Waiter { arrival, key });
            }
        }
    }

    fn refuse(&mut self, arrival: &Arrival, reason: Reason, op: Option<u16>, cx: &mut Context) {
        cx.stats.refused += 1;
        self.close(arrival.stage.attempt);
        reply(cx.out, arrival.coordinator, arrival.stage.attempt, Reply::Refused { reason, op });
    }
}
