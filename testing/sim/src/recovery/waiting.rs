//! What a cluster still owes while one of its groups has too few good disks to serve.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, ReadRequest};
use ledgerline_protocol::Response;

use super::{BOUND, PATIENCE};
use crate::clients::ops;
use crate::{Sim, both, ms};

/// Every decision group that serves must give the outcomes of all its ids. Those, whatever can
/// still be read, and all that the clients were told before, must be true.
pub fn tells_the_truth_while_waiting(sim: &mut Sim) -> Result<()> {
    let resolved = resolve_everything(sim).context("resolving beside a group that waits");
    read_what_is_served(sim);
    both(resolved, sim.check_unfinished())
}

fn resolve_everything(sim: &mut Sim) -> Result<()> {
    let mut waiting = BTreeSet::<GroupId>::new();
    for id in Vec::from_iter(sim.history.contents.keys().copied()) {
        let group = sim.cluster.topology.decision_group_of(id);
        if waiting.contains(&group) {
            continue;
        }
        // Until then it may only be between two leaders.
        let due = sim.now() + BOUND;
        sim.wait(PATIENCE, |sim| {
            let via = sim.cluster.topology.coordinators()[0];
            match sim.call(via, Ask::Resolve(id), ms(1_000)) {
                Some(Response::Decided(_) | Response::Rejected(_)) => {}
                _ if sim.now() > due && sim.cluster.leader(group).is_none() => {
                    waiting.insert(group);
                }
                other => bail!("{id} gets {other:?}, though its group serves"),
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Each partition has a request of its own, so that a shard which waits hides no other's data.
fn read_what_is_served(sim: &mut Sim) {
    let mut left = sim.everything();
    while let Some(read) = left.pop() {
        let (reads, via) = (vec![read], sim.cluster.topology.coordinators()[0]);
        let ask = Ask::Read(ReadRequest { snapshot: None, reads: reads.clone() });
        if let Some(Response::Read(response)) = sim.call(via, ask, ms(400)) {
            left.extend(ops::next_pages(&reads, &response.results));
        }
    }
}
