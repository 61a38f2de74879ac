//! Evaluates one branch, a slice at a time: first the reads that it is based on, then its operations.

use std::mem;

use ledgerline_model::{Limits, Query, Reason, Timestamp, TxnId};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{BranchBody, probe};
use ledgerline_storage::{Fault, Miss};

use crate::changes::Changes;
use crate::effect::Intent;
use crate::locks::{Lane, Locks, Obstacle, Owner};
use crate::query::Comparison;
use crate::view::{Tally, View};
use crate::{Draft, Key, Span, Stop};

/// The estimated cost of an operation, apart from its lookups, its locks and its bytes.
const STEP_WORK: Work = 400;

pub enum Verdict {
    /// Its keys are claimed.
    Valid(Intent),
    /// It has claimed the keys that it has touched so far, and must be resumed or abandoned.
    Paused,
    /// With the operation to blame, if there is one. Nothing is claimed, here or below.
    Refused(Reason, Option<u16>),
    /// The snapshot that it read at is gone.
    Expired,
    Blocked(Obstacle),
    /// It must be evaluated afresh once this has been read from the disk.
    Missed(Miss),
}

pub struct Evaluation {
    txn: TxnId,
    changes: Changes,
    /// The first key that was in its way. Once there is one, the evaluation goes on only to the end
    /// of the slice, in case something later fails for certain and there is no need to wait.
    obstacle: Option<Obstacle>,
    /// What its operations have needed from the disk. Once there is any, the evaluation goes on only
    /// to find the rest, so that it is all read at once.
    miss: Miss,
    reads_confirmed: usize,
    confirming: Option<Box<Confirming>>,
    reads_tally: Tally,
    /// A read has changed, but the transaction puts its conditions first. So it will be refused, and
    /// its operations are evaluated only to find the reason.
    is_stale: bool,
    steps_done: usize,
    steps_tally: Tally,
    /// What the operations have cost, and so what a replay would.
    steps_work: Work,
    most_effects_bytes: usize,
}

/// A read that is being made again, to see whether it would still answer the same.
struct Confirming {
    comparison: Comparison,
    /// The first of its keys that someone else held or was waiting for when the comparison began.
    /// The keys before that one cannot change. If the answer depends on this key, or on later ones,
    /// the comparison can prove a conflict, but not that there is none.
    unsettled: Option<Key>,
    is_repeat: bool,
}

impl Evaluation {
    pub fn new(txn: TxnId, owner: Owner, limits: &Limits) -> Self {
        Self {
            txn,
            changes: Changes::new(owner),
            obstacle: None,
            miss: Miss::default(),
            reads_confirmed: 0,
            confirming: None,
            reads_tally: Tally::up_to(limits.examined_bytes),
            is_stale: false,
            steps_done: 0,
            steps_tally: Tally::up_to(limits.examined_bytes),
            steps_work: 0,
            most_effects_bytes: limits.effects_bytes,
        }
    }

    /// Does one slice. `body` must be the same each time. Snapshots before `horizon` cannot be read.
    pub fn resume(
        &mut self,
        body: &BranchBody,
        horizon: Timestamp,
        mut view: View,
        locks: &mut Locks,
    ) -> Result<Verdict, Fault> {
        let mut result = Ok(());
        if let Some(snapshot) = body.snapshot.filter(|_| self.reads_confirmed < body.reads.len()) {
            if snapshot < horizon {
                probe!("a transaction's snapshot has expired");
                self.abandon(locks);
                return Ok(Verdict::Expired);
            }
            result = self.confirm_reads(&body.reads, snapshot, &mut view, locks);
        }
        if body.conditions_first && matches!(result, Err(Stop::Refused(Reason::Conflict))) {
            (self.is_stale, self.reads_confirmed) = (true, body.reads.len());
            (result, self.obstacle) = (Ok(()), None);
        }
        // By default a conflict goes before any other reason, so the operations wait for the reads.
        let mut op = None;
        if result.is_ok() && self.obstacle.is_none() {
            let before = work::spent();
            result = self.evaluate_steps(body, &view, locks);
            self.steps_work += work::spent() - before;
            op = body.steps.get(self.steps_done).map(|step| step.op);
        }
        let verdict = match (result, self.obstacle.take()) {
            (Err(Stop::Fault(fault)), _) => return Err(fault),
            (Err(Stop::Missed(miss)), _) => Verdict::Missed(miss),
            (Err(Stop::Paused), None) => {
                self.changes.claim(locks).map_or_else(Verdict::Blocked, |()| Verdict::Paused)
            }
            // Whatever came after a miss was judged without that operation.
            _ if !self.miss.is_empty() => Verdict::Missed(mem::take(&mut self.miss)),
            (Err(Stop::Refused(reason)), _) => {
                if self.is_stale {
                    probe!("a condition goes before a conflict");
                }
                Verdict::Refused(reason, op)
            }
            _ if self.is_stale => Verdict::Refused(Reason::Conflict, None),
            (Err(Stop::TooLarge), _) => Verdict::Refused(Reason::TooLarge, op),
            (_, Some(obstacle)) => Verdict::Blocked(obstacle),
            (Err(Stop::Blocked), None) => unreachable!("whatever blocks a branch is noted"),
            (Ok(()), None) => self.conclude(!body.reads.is_empty(), locks),
        };
        if matches!(verdict, Verdict::Refused(..)) {
            self.changes.observe(&mut locks.observers);
        }
        if !matches!(verdict, Verdict::Valid(_) | Verdict::Paused) {
            self.abandon(locks);
        }
        Ok(verdict)
    }

    /// Gives up whatever it has claimed. That includes the claims of a [`Verdict::Valid`], whose
    /// intent must then be dropped.
    pub fn abandon(&mut self, locks: &mut Locks) {
        self.changes.withdraw(locks);
    }

    /// About how much memory it holds while it is paused.
    pub fn bytes(&self) -> usize {
        let comparison = self.confirming.as_ref().map_or(0, |it| it.comparison.bytes());
        size_of::<Self>() + self.changes.bytes() + comparison
    }

    fn confirm_reads(
        &mut self,
        reads: &[Query],
        snapshot: Timestamp,
        view: &mut View,
        locks: &Locks,
    ) -> Result<(), Stop> {
        while let Some(query) = reads.get(self.reads_confirmed) {
            self.confirm_read(query, snapshot, view, locks)?;
            self.reads_confirmed += 1;
            view.pause_if_due()?;
        }
        Ok(())
    }

    /// Checks that an earlier read would answer the same now, and has it stay so.
    ///
    /// The answers are compared even if an undecided attempt holds one of the keys. A busy counter
    /// is always held, and has nearly always changed, so its reader hears of the conflict at once.
    fn confirm_read(
        &mut self,
        query: &Query,
        snapshot: Timestamp,
        view: &mut View,
        locks: &Locks,
    ) -> Result<(), Stop> {
        let store = view.setup.store;
        loop {
            let confirming = match &mut self.confirming {
                Some(confirming) => confirming,
                None => {
                    let unsettled = self.check(store.span(query), locks);
                    let comparison = Comparison::new(store, query, snapshot);
                    let is_repeat = false;
                    self.confirming.insert(Box::new(Confirming {
                        comparison,
                        unsettled,
                        is_repeat,
                    }))
                }
            };
            let Confirming { comparison, is_repeat, .. } = &mut **confirming;
            let tally = if *is_repeat { &mut { Tally::UNLIMITED } } else { &mut self.reads_tally };
            comparison.answer(view, tally)?;
            if comparison.has_changed(query, Timestamp::MAX, view)? {
                return Err(Reason::Conflict.into());
            }
            let done = self.confirming.take().expect("it was under way");
            let span = store.span(query);
            let last_key = done.comparison.last_key().filter(|_| matches!(span, Span::From(_)));
            let matters = |key: &Key| last_key.is_none_or(|last| key <= last);
            if done.unsettled.filter(matters).is_none() {
                return Ok(());
            }
            let unsettled = self.check(span, locks);
            if let Some(key) = unsettled.clone().filter(matters) {
                self.obstacle.get_or_insert(Obstacle { key, lane: Lane::Confirm });
                return Ok(());
            }
            probe!("a read's keys come free while it is being confirmed");
            let comparison = Comparison::new(store, query, snapshot);
            self.confirming = Some(Box::new(Confirming { comparison, unsettled, is_repeat: true }));
        }
    }

    /// Keeps others from beginning to change the span. Returns the first of its keys that someone
    /// already holds, or is waiting for.
    fn check(&mut self, span: Span, locks: &Locks) -> Option<Key> {
        let ticket = self.changes.owner().ticket;
        match span {
            Span::Only(key) => {
                if locks.changer(&key).is_some() || locks.queues.is_reserved(&key, ticket) {
                    return Some(key);
                }
                self.changes.check(&key);
                None
            }
            Span::From(start) => {
                let held = locks.changers_from(&start).next().map(|(key, _)| key);
                let wanted = locks.queues.first_reserved(&start, ticket);
                let first = held.into_iter().chain(wanted).min().cloned();
                self.changes.check_from(start);
                first
            }
        }
    }

    fn evaluate_steps(
        &mut self,
        body: &BranchBody,
        view: &View,
        locks: &mut Locks,
    ) -> Result<(), Stop> {
        let (changes, tally, obstacle) =
            (&mut self.changes, &mut self.steps_tally, &mut self.obstacle);
        let mut draft = Draft { view, locks, changes, tally, obstacle };
        while let Some(step) = body.steps.get(self.steps_done) {
            work::charge(STEP_WORK);
            match view.setup.store.stage(step, self.txn, &mut draft) {
                Ok(()) | Err(Stop::Blocked) => {}
                Err(Stop::Missed(miss)) => self.miss.join(miss),
                Err(stop) => return Err(stop),
            }
            self.steps_done += 1;
            if self.steps_done < body.steps.len() {
                view.pause_if_due().inspect_err(|_| probe!("a branch is paused"))?;
            }
        }
        Ok(())
    }

    fn conclude(&mut self, has_reads: bool, locks: &mut Locks) -> Verdict {
        let before = work::spent();
        let effects = self.changes.take_effects();
        if effects.len() > self.most_effects_bytes {
            return Verdict::Refused(Reason::TooLarge, None);
        }
        if let Err(obstacle) = self.changes.claim(locks) {
            return Verdict::Blocked(obstacle);
        }
        let work = self.steps_work + (work::spent() - before);
        let (txn, owner) = (self.txn, self.changes.owner());
        let observer = self.changes.latest_observer(&locks.observers);
        Verdict::Valid(Intent { txn, owner, observer, has_reads, work, effects })
    }
}
