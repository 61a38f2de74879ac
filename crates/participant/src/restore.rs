//! Builds a shard of a restored cluster, with no replica running, by running archived commits again.
//!
//! The old cluster's shards may have had other slots. A branch is then cut down to this shard's steps, and
//! only a whole one can be held against the hash that it was voted for with.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use ledgerline_model::layout::SLOTS;
use ledgerline_model::timer::{self, Change, Failure, Seal};
use ledgerline_model::{
    Action, ByGroup, GroupId, Limits, Reason, Text, Timestamp, Topology, TxnId, partition_hash,
};
use ledgerline_protocol::codec::{self, Malformed};
use ledgerline_protocol::{BranchBody, Commit, FeedOffset, Step, Timer, Tuning};
use ledgerline_storage::table::{Retention, Verdict as Kept};
use ledgerline_storage::{Fault, Table};

use crate::branch::effect::Intent;
use crate::branch::evaluation::{Evaluation, Verdict};
use crate::locks::{Locks, Owner};
use crate::mvcc::key::{self, Key, SCHEDULE};
use crate::mvcc::{
    ageing::Ages,
    totals::RecentTotals,
    version,
    view::{self, View},
};
use crate::state::State;
use crate::{Setup, Store, Value};

pub struct RestoredShard {
    /// A timer that fired after the instant is stopped too, since its commit will be sent again in its turn.
    pub stops_fired_timers: bool,
    setup: Setup,
    slots: Range<u16>,
    locks: Locks,
    totals: RecentTotals,
    /// The partitions and keys of the timers that were pending at the instant, and fired later.
    fired: BTreeSet<(Text, Text)>,
}

/// The newest commit that a checkpoint with this state has, and its place in each of the groups' feeds.
pub fn saved_places(state: &[u8]) -> Result<(Timestamp, ByGroup<FeedOffset>), Malformed> {
    let State { progress, .. } = codec::decode(state)?;
    Ok((progress.newest, progress.into_places()))
}

/// That of a restored cluster's shards, which have no snapshot before `newest`.
pub fn first_state(topology: &Topology, newest: Timestamp) -> Vec<u8> {
    let mut state = State { horizon: newest, ..State::new(topology) };
    for group in topology.decision_groups() {
        state.progress.advance(group.id, FeedOffset::RESTORED, newest);
    }
    codec::encode(&(state, Ages::new()))
}

/// Keeps the latest version of each key in these slots.
pub fn latest_rows(slots: Range<u16>) -> Retention {
    let Retention { sieve: latest, .. } = version::retention(Timestamp::MAX);
    let sieve = move |key: &[u8], row: &[u8]| {
        if slots.contains(&crate::slot_of(key)) { latest(key, row) } else { Kept::Tombstone }
    };
    Retention { sieve: Arc::new(sieve), ..Retention::everything() }
}

/// Reads the timers that have yet to fire, a few at a time, so that the table's cache can be trimmed in between.
pub struct Schedule(Key);

impl Default for Schedule {
    fn default() -> Self {
        Self(Key::from_bytes(&SCHEDULE))
    }
}

impl Schedule {
    const ROWS: usize = 1_024;

    /// Returns whether there may be more.
    pub fn read_on(&mut self, table: &Table, visit: impl Fn(Timer)) -> Result<bool, Fault> {
        loop {
            let start = self.0.clone();
            match self.read_cached(table, &visit) {
                Err(Fault::Miss(_)) if self.0 != start => return Ok(true),
                Err(Fault::Miss(miss)) => miss.fetch(|| ()).run()?,
                result => return result,
            };
        }
    }

    fn read_cached(&mut self, table: &Table, visit: impl Fn(Timer)) -> Result<bool, Fault> {
        let mut rows = table.seek(&self.0)?;
        for _ in 0..Self::ROWS {
            let Some((key, row)) = rows.row().filter(|it| it.0.starts_with(&SCHEDULE)) else {
                return Ok(false);
            };
            if let (Some(_), Some(Value::Blob(timer))) = (key::due(key), view::decode(row).value) {
                visit(codec::decode_first(&timer).expect("a shard encoded it").0);
            }
            let key = Key::from_bytes(key);
            self.0 = key.clone().then(&[0]);
            rows.skip(&key)?;
        }
        Ok(true)
    }
}

impl RestoredShard {
    pub fn new(topology: Arc<Topology>, shard: GroupId, store: &'static dyn Store) -> Self {
        let group = topology.group(shard);
        let (me, slots) = (group.members[0], group.slots.clone());
        let setup = Setup { topology, me, store, tuning: Tuning::default() };
        let (locks, totals, fired) = Default::default();
        Self { stops_fired_timers: false, setup, slots, locks, totals, fired }
    }

    /// Returns false if the branch fails, or writes something other than it did when it committed.
    pub fn replay(&mut self, commit: &Commit, table: &mut Table) -> Result<bool, Fault> {
        let Ok(mut body) = codec::decode::<BranchBody>(&commit.body) else { return Ok(false) };
        let steps = body.steps.len();
        let Some(intent) = self.evaluate(commit.txn, &mut body, table)? else { return Ok(false) };
        self.write(&intent, commit.at, table);
        Ok(body.steps.len() < steps || intent.writes_hash() == commit.writes)
    }

    /// Takes the commits after the restored instant, in order. A timer that one of them kept from firing is
    /// marked as failed. It would otherwise fire at the start, and free a seat that has been paid for.
    pub fn stop_timers(&mut self, undone: &Commit, table: &mut Table) -> Result<(), Fault> {
        let mut body: BranchBody = codec::decode(&undone.body).expect("its shard voted for it");
        for mut step in std::mem::take(&mut body.steps) {
            let Action::Timer(timer::Op { partition, key, change }) = &mut step.action else {
                continue;
            };
            let (name, has_fired) =
                ((partition.clone(), key.clone()), matches!(change, Change::Fire(_)));
            let failure = match *change {
                Change::Cancel | Change::Fire(_) => Failure { reason: Reason::Cancelled, op: None },
                Change::Fail(_, failure) => failure,
                _ => continue,
            };
            *change = Change::Fail(Seal::ANY, failure);
            body.steps = [step].into_iter().collect();
            let Some(intent) = self.evaluate(undone.txn, &mut body, table)? else { continue };
            if has_fired && !self.stops_fired_timers || self.fired.contains(&name) {
                intent.release(&mut self.locks);
                self.fired.insert(name);
            } else {
                self.write(&intent, undone.at, table);
            }
        }
        Ok(())
    }

    /// Cuts the branch down to this shard's steps. `None` if those fail.
    fn evaluate(
        &mut self,
        txn: TxnId,
        body: &mut BranchBody,
        table: &Table,
    ) -> Result<Option<Intent>, Fault> {
        let Self { setup, slots, locks, totals, .. } = self;
        body.reads.clear();
        body.steps.retain(|Step { leg, action, .. }| {
            let partition = action.partitions().nth(usize::from(*leg));
            partition
                .is_some_and(|it| slots.contains(&((partition_hash(it) % u64::from(SLOTS)) as u16)))
        });
        let (examined_bytes, effects_bytes) = (usize::MAX, usize::MAX);
        let limits = Limits { examined_bytes, effects_bytes, ..*setup.topology.limits() };
        let begin = || Evaluation::new(txn, Owner::REPLAY, &limits);
        let mut evaluation = begin();
        loop {
            let view = View::new(setup, table, totals);
            match evaluation.resume(body, Timestamp::default(), view, locks)? {
                Verdict::Valid(intent) => return Ok(Some(intent)),
                Verdict::Paused => {}
                Verdict::Missed(miss) => {
                    miss.fetch(|| ()).run()?;
                    evaluation = begin();
                }
                _ => return Ok(None),
            }
        }
    }

    fn write(&mut self, intent: &Intent, at: Timestamp, table: &mut Table) {
        intent.commit(at, &mut self.locks, &mut self.totals, |key, version| {
            table.push(key, |row| codec::encode_into(&version, row));
        });
    }
}
