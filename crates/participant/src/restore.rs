//! Builds a shard of a restored cluster, with no replica running, by running archived commits again.
//!
//! The old cluster's shards may have had other slots. A branch is then cut down to this shard's steps, and
//! only a whole one can be held against the hash that it was voted for with.

use std::{ops::Range, sync::Arc};

use ledgerline_model::layout::SLOTS;
use ledgerline_model::{ByGroup, GroupId, Limits, Timestamp, Topology, partition_hash};
use ledgerline_protocol::codec::{self, Malformed};
use ledgerline_protocol::{BranchBody, Commit, FeedOffset, Step, Tuning};
use ledgerline_storage::table::{Retention, Verdict as Kept};
use ledgerline_storage::{Fault, Table};

use crate::branch::evaluation::{Evaluation, Verdict};
use crate::locks::{Locks, Owner};
use crate::mvcc::{ageing::Ages, totals::RecentTotals, version, view::View};
use crate::state::State;
use crate::{Setup, Store};

pub struct RestoredShard {
    setup: Setup,
    slots: Range<u16>,
    locks: Locks,
    totals: RecentTotals,
}

/// The newest commit that a checkpoint with this state has, and its place in each of the groups' feeds.
pub fn saved_places(
    state: &[u8],
    groups: impl Iterator<Item = GroupId>,
) -> Result<(Timestamp, ByGroup<FeedOffset>), Malformed> {
    let State { progress, .. } = codec::decode(state)?;
    Ok((progress.newest, groups.map(|group| (group, progress.place(group))).collect()))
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

impl RestoredShard {
    pub fn new(topology: Arc<Topology>, shard: GroupId, store: &'static dyn Store) -> Self {
        let group = topology.group(shard);
        let (me, slots) = (group.members[0], group.slots.clone());
        let setup = Setup { topology, me, store, tuning: Tuning::default() };
        Self { setup, slots, locks: Locks::default(), totals: RecentTotals::default() }
    }

    /// Returns false if the branch fails, or writes something other than it did when it committed.
    pub fn replay(&mut self, commit: &Commit, table: &mut Table) -> Result<bool, Fault> {
        let Self { setup, slots, locks, totals } = self;
        let Ok(mut body) = codec::decode::<BranchBody>(&commit.body) else { return Ok(false) };
        let steps = body.steps.len();
        body.reads.clear();
        body.steps.retain(|Step { leg, action, .. }| {
            let partition = action.partitions().nth(usize::from(*leg));
            partition
                .is_some_and(|it| slots.contains(&((partition_hash(it) % u64::from(SLOTS)) as u16)))
        });
        let (examined_bytes, effects_bytes) = (usize::MAX, usize::MAX);
        let limits = Limits { examined_bytes, effects_bytes, ..*setup.topology.limits() };
        let begin = || Evaluation::new(commit.txn, Owner::REPLAY, &limits);
        let mut evaluation = begin();
        let intent = loop {
            let view = View::new(setup, table, totals);
            match evaluation.resume(&body, Timestamp::default(), view, locks)? {
                Verdict::Valid(intent) => break intent,
                Verdict::Paused => {}
                Verdict::Missed(miss) => {
                    miss.fetch(|| ()).run()?;
                    evaluation = begin();
                }
                _ => return Ok(false),
            }
        };
        intent.commit(commit.at, locks, totals, |key, version| {
            table.push(key, |row| codec::encode_into(&version, row));
        });
        Ok(body.steps.len() < steps || intent.writes_hash() == commit.writes)
    }
}
