//! Queues and turns keep to their bounds. Every status that the simulator fetches passes through here.

use anyhow::{Result, ensure};
use ledgerline_model::status::{ReplicaStatus, Work};
use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::{Tuning, work};

/// A shard only decodes and queues what arrives once its allowance is spent.
const SHARD_WORK_PER_INPUT: u64 = 2 * work::MICROSECOND;
/// A coordinator looks each id up as it arrives, which may read a block, and then gives each of its
/// queues half as much again so that they keep up.
const COORDINATOR_WORK_PER_INPUT: u64 = 12 * work::MICROSECOND;
/// Steps that cannot be paused: a few seeks, each of which may read a block from a dozen files.
const UNPAUSED_WORK: u64 = 500 * work::MICROSECOND;
/// When a turn's allowance is spent, each kind of pending work may still have one slice.
const KINDS_OF_WORK: u64 = 8;

/// How much a process has been handed in its latest turn, and in its fullest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Intake {
    pub latest: u64,
    pub fullest: u64,
}

/// The most that one turn of the node may do, however much work is waiting.
pub fn most_work(topology: &Topology, tuning: &Tuning, node: NodeId, intake: Intake) -> u64 {
    // Each replica has an allowance, and may go over it by one log entry, which is as much again.
    let allowances = 2 * topology.groups_of(node).count() as u64 * tuning.turn_work;
    // A coordinator's entries grow with a flood, and are applied in a later turn.
    let for_inputs = match topology.is_coordinator(node) {
        true => intake.fullest * COORDINATOR_WORK_PER_INPUT,
        false => intake.latest * SHARD_WORK_PER_INPUT,
    };
    allowances + KINDS_OF_WORK * tuning.slice_work + for_inputs + UNPAUSED_WORK
}

pub fn within_bounds(tuning: &Tuning, replica: &ReplicaStatus) -> Result<()> {
    let (what, count, bound) = match &replica.work {
        Work::Catalog { .. } => return Ok(()),
        Work::Decision(stats) => ("transactions", stats.in_flight, tuning.transactions),
        Work::Shard(stats) => ("waiters", stats.waiters, tuning.waiters),
    };
    ensure!(count <= bound as u64, "{count} {what}, and the bound is {bound}");
    Ok(())
}
