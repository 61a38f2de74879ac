//! Tells a shard that is on its way back to its preferred leader from one that has lost its leader.

use anyhow::{Context, Result, ensure};
use ledgerline_model::GroupId;

use super::demand::HANDOVER;
use crate::cluster::INSPECT_EVERY;
use crate::{Sim, ms};

/// For the shards that have no leader. A stand-in must have served each at the last inspection before a handover
/// could have begun, and their preferred leaders must all serve within the time of one.
pub fn await_hand_backs(sim: &mut Sim, shards: &[GroupId]) -> Result<()> {
    let (topology, began) = (sim.setup.topology.clone(), sim.now());
    let groups = shards.iter().map(|&it| topology.group(it));
    for group in groups.clone() {
        let (name, seen) = (&group.name, sim.cluster.last_served.get(&group.id).copied());
        let (leader, seen_at) = seen.with_context(|| format!("{name} has never served"))?;
        ensure!(
            leader != group.members[0] && began <= seen_at + INSPECT_EVERY + HANDOVER,
            "{name} has had no leader since {leader} served at {seen_at:?}"
        );
    }
    for group in groups {
        while sim.cluster.leader(group.id) != Some(group.members[0]) {
            ensure!(
                sim.now() < began + HANDOVER,
                "{} lost its leader, and not to the preferred one",
                group.name
            );
            sim.run_for(ms(10));
        }
    }
    Ok(())
}
