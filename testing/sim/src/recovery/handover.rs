//! Tells a shard that is on its way back to its preferred leader from one that has lost its leader.

use anyhow::{Context, Result, ensure};
use ledgerline_model::GroupId;

use super::demand::HANDOVER;
use crate::cluster::INSPECT_EVERY;
use crate::{Sim, ms};

/// For a shard that has no leader. A stand-in must have served it at the last inspection before a handover
/// could have begun, and the preferred leader must serve within the time of one.
pub fn await_hand_back(sim: &mut Sim, shard: GroupId) -> Result<()> {
    let (group, began) = (sim.setup.topology.group(shard).clone(), sim.now());
    let (name, preferred) = (&group.name, group.members[0]);
    let seen = sim.cluster.last_served.get(&shard).copied();
    let (leader, seen_at) = seen.with_context(|| format!("{name} has never served"))?;
    ensure!(
        leader != preferred && began <= seen_at + INSPECT_EVERY + HANDOVER,
        "{name} has had no leader since {leader} served at {seen_at:?}"
    );
    while sim.cluster.leader(shard) != Some(preferred) {
        ensure!(
            sim.now() < began + HANDOVER,
            "{name} lost its leader, and not to the preferred one"
        );
        sim.run_for(ms(10));
    }
    Ok(())
}
