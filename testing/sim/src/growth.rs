//! Queues keep to their bounds. Every status that the simulator fetches passes through here.

use anyhow::{Result, ensure};
use ledgerline_model::status::{ReplicaStatus, Work};
use ledgerline_protocol::Tuning;

pub fn within_bounds(tuning: &Tuning, replica: &ReplicaStatus) -> Result<()> {
    let (what, count, bound) = match &replica.work {
        Work::Catalog { .. } => return Ok(()),
        Work::Decision(stats) => ("transactions", stats.in_flight, tuning.transactions),
        Work::Shard(stats) => ("waiters", stats.waiters, tuning.waiters),
    };
    ensure!(count <= bound as u64, "{count} {what}, and the bound is {bound}");
    Ok(())
}
