//! Evaluates one branch, a slice at a time: first the reads that it is based on, then its operations.

use std::mem;

use ledgerline_model::{Limits, Query, Reason, Timestamp, TxnId};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{BranchBody, probe};
use ledgerline_storage::{Fault, Miss};

use crate::branch::changes::Changes;
use crate::branch::effect::{Grounds, Intent};
use crate::branch::read_check::{Confirmation, Finding};
use crate::locks::{Locks, Obstacle, Owner};
use crate::mvcc::view::{Tally, View};
use crate::{Draft, Stop};

/// The estimated cost of an operation, apart from its lookups, its locks and its bytes.
const STEP_WORK: Work = 400;

pub enum Verdict {
    /// Its keys are claimed. The intent may be that of a [failure](Grounds::failure).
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
    /// What its reads and operations have needed from the disk. Once there is any, the evaluation goes
    /// on only to find the rest, so that it is all read at once.
    miss: Miss,
    reads_confirmed: usize,
    /// The one that was looked at last.
    last_read: usize,
    confirming: Option<Box<Confirmation>>,
    has_rewritten_reads: bool,
    reads_tally: Tally,
    /// A read has changed, but the transaction puts its conditions first. So it will be refused, and
    /// its operations are evaluated only to find the reason.
    is_stale: bool,
    steps_done: usize,
    steps_tally: Tally,
    /// What the operations have cost, and so what a replay would.
    steps_work: Work,
    most_effects_bytes: usize,
    /// As in [`Prepare`](ledgerline_protocol::Prepare).
    holds_failure: bool,
}

impl Evaluation {
    pub fn new(txn: TxnId, owner: Owner, limits: &Limits) -> Self {
        Self {
            txn,
            changes: Changes::new(owner),
            obstacle: None,
            miss: Miss::default(),
            reads_confirmed: 0,
            last_read: 0,
            confirming: None,
            has_rewritten_reads: false,
            reads_tally: Tally::up_to(limits.examined_bytes),
            is_stale: false,
            steps_done: 0,
            steps_tally: Tally::up_to(limits.examined_bytes),
            steps_work: 0,
            most_effects_bytes: limits.effects_bytes,
            holds_failure: false,
        }
    }

    pub fn holding_failure(self, holds_failure: bool) -> Self {
        Self { holds_failure, ..self }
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
            (Err(Stop::Missed(_)), _) => unreachable!("whatever a branch misses is noted"),
            (Err(Stop::Paused), None) => {
                self.changes.claim(locks).map_or_else(Verdict::Blocked, |()| Verdict::Paused)
            }
            // Whatever came after a miss was judged without that read or operation.
            _ if !self.miss.is_empty() => Verdict::Missed(mem::take(&mut self.miss)),
            (Err(Stop::Refused(reason)), _) if self.holds_failure && op.is_some() => {
                self.hold_failure(reason, op, locks)
            }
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

    /// After a refusal, one of them is to blame.
    pub fn last_read_and_step(&self) -> (usize, usize) {
        (self.last_read, self.steps_done)
    }

    /// About how much memory it holds while it is paused.
    pub fn bytes(&self) -> usize {
        let comparison = self.confirming.as_ref().map_or(0, |it| it.bytes());
        size_of::<Self>() + self.changes.bytes() + comparison
    }

    /// Checks that the earlier reads would answer the same now, and has them stay so.
    fn confirm_reads(
        &mut self,
        reads: &[Query],
        snapshot: Timestamp,
        view: &mut View,
        locks: &mut Locks,
    ) -> Result<(), Stop> {
        while let Some(query) = reads.get(self.reads_confirmed) {
            self.last_read = self.reads_confirmed;
            let (setup, changes) = (view.setup, &mut self.changes);
            let begin = || Box::new(Confirmation::new(setup, query, snapshot, changes, locks));
            let confirming = self.confirming.get_or_insert_with(begin);
            match confirming.resume(query, view, &mut self.reads_tally, changes, locks) {
                Ok(Finding::Untouched) => {}
                Ok(Finding::Rewritten) => self.has_rewritten_reads = true,
                Ok(Finding::Blocked(obstacle)) => drop(self.obstacle.get_or_insert(obstacle)),
                Err(Stop::Missed(miss)) => self.miss.join(miss),
                Err(stop) => return Err(stop),
            }
            (self.confirming, self.reads_confirmed) = (None, self.reads_confirmed + 1);
            view.pause_if_due()?;
        }
        Ok(())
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
            match view.setup.store.prepare(step, self.txn, &mut draft) {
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
        let (has_rewritten_reads, failure) = (self.has_rewritten_reads, None);
        let currencies = mem::take(&mut self.changes.currencies);
        let grounds = Grounds { has_reads, has_rewritten_reads, currencies, failure };
        Verdict::Valid(Intent { txn, owner, grounds, work, effects })
    }

    /// Claims what the reads and the failure rest on, so that both stay true until the abort.
    fn hold_failure(&mut self, reason: Reason, op: Option<u16>, locks: &mut Locks) -> Verdict {
        probe!("a failed branch holds its keys");
        if let Err(obstacle) = self.changes.keep_only_checks(locks) {
            return Verdict::Blocked(obstacle);
        }
        let mut verdict = self.conclude(true, locks);
        if let Verdict::Valid(intent) = &mut verdict {
            intent.grounds.failure = Some((reason, op));
        }
        verdict
    }
}
