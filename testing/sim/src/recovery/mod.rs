//! What the cluster owes its clients after the faults.

mod demand;
mod handover;
mod refusals;
mod tries;
mod under_load;
mod waiting;

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_model::status::{Standing, StorageStats, Work};
use ledgerline_model::{Group, GroupId, NodeId};
use ledgerline_protocol::{Admin, Message::Shard, Response, ToShard};
use ledgerline_storage::Lane;

pub use self::demand::{BOUND, write_everywhere};
use self::demand::{Demand, Verdict};
pub use self::handover::await_hand_backs;
pub use self::under_load::{keys_keep_clearing, within_five_seconds_under_load};
pub use self::waiting::tells_the_truth_while_waiting;
use crate::clients::Clients;
use crate::cluster::network::both_ways;
use crate::cluster::platter::Directory;
use crate::cluster::{Cluster, Doubt};
use crate::nemesis::some_links_of;
use crate::{Dice, Sim, Time, ms, trace};

/// For things that are promised, but not by any time.
pub const PATIENCE: Duration = ms(60_000);

/// That of a client. Between regions, a commit that nothing holds up takes as many as four of the longest round trips.
fn timeout(sim: &Sim) -> Duration {
    let round_trips = sim.cluster.network.regions.iter().flat_map(|it| it.round_trips);
    demand::TIMEOUT + 4 * round_trips.max().unwrap_or_default()
}

/// Heals a majority of each group and leaves the rest broken. Within five seconds every id must
/// have its outcome, no key may be held, and a new transaction must have committed in every shard.
///
/// A replica whose disk is in question does not count towards a majority. A group that has no
/// majority without those is healed whole.
pub fn within_five_seconds(sim: &mut Sim, dice: &mut Dice) -> Result<()> {
    let minority = heal_a_majority(sim, dice);
    demand_progress(sim, &minority)
}

/// Returns the nodes that stay broken.
pub fn heal_a_majority(sim: &mut Sim, dice: &mut Dice) -> Vec<NodeId> {
    let topology = sim.setup.topology.clone();
    let minority = choose_minority(&mut sim.cluster, dice);
    sim.cluster.heal();
    topology
        .nodes()
        .filter(|node| !minority.contains(node))
        .for_each(|node| sim.cluster.start(node));
    minority.iter().for_each(|&node| keep_broken(&mut sim.cluster, node, dice));
    minority
}

/// Heals everything, and makes the same demand as [`within_five_seconds`].
pub fn all_within_five_seconds(sim: &mut Sim) -> Result<()> {
    sim.cluster.heal();
    sim.setup.topology.nodes().for_each(|node| sim.cluster.start(node));
    demand_progress(sim, &[])
}

/// Heals everything. Every id must settle, and every group's replicas become sound and equal.
pub fn converges(sim: &mut Sim) -> Result<()> {
    let topology = sim.setup.topology.clone();
    all_within_five_seconds(sim)?;
    for group in topology.groups() {
        let digests = await_digests(sim, group.id)?;
        ensure!(are_equal(&digests), "the replicas of {} differ: {digests:x?}", group.name);
    }
    Ok(())
}

/// Some seeds' chunks are so small that one copy of a table takes longer than the patience. So the wait goes on
/// while a copy is quicker than the five chunks a second that repeated requests alone would bring, and has not yet fetched
/// more than the table has.
fn await_digests(sim: &mut Sim, id: GroupId) -> Result<Vec<u64>> {
    let most = |sim: &mut Sim, figure: fn(&StorageStats) -> u64| {
        let members = sim.cluster.topology.group(id).members.into_iter();
        let figures = members.filter_map(|it| Some(figure(&sim.cluster.replica(it, id)?.storage)));
        figures.max().unwrap_or(0)
    };
    let fetched = |it: &StorageStats| if it.is_hollow { it.snapshot_bytes_received } else { 0 };
    let least_step = 6 * PATIENCE.as_secs() * sim.setup.tuning.chunk_bytes as u64;
    let mut before = most(sim, fetched);
    loop {
        let result = sim.wait(PATIENCE, |sim| {
            let group = &sim.cluster.topology.group(id).clone();
            if group.is_retired {
                return Ok(Vec::new());
            }
            vouch_if_in_doubt(&mut sim.cluster, group);
            digests(&mut sim.cluster, group)
        });
        if result.is_ok() {
            return result;
        }
        let so_far = most(sim, fetched);
        if !(before + least_step..most(sim, |it| it.table_disk_bytes)).contains(&so_far) {
            return result;
        }
        before = so_far;
    }
}

/// Takes away the disks of a majority of a group. Nobody can know what the rest are missing, so
/// the lost must not come back, whatever clients ask. Then the disks are found and put back.
///
/// For a shard the decision groups can know, so it may be refounded from its survivor instead. They are kept
/// from saying so if that disk is harmed too, since the simulator could then end up with no good one.
pub fn waits_with_two_disks_lost(
    sim: &mut Sim,
    clients: &mut Clients,
    dice: &mut Dice,
) -> Result<()> {
    let mut group = dice.pick(sim.setup.topology.groups());
    dice.shuffle(&mut group.members);
    let (mut taken, era) = (Vec::new(), sim.cluster.era(group.id));
    let was_being_founded = sim.cluster.is_being_founded(group.id);
    for &node in &group.members[..group.members.quorums().majority()] {
        dice.pick(&[Cluster::crash, Cluster::cut_power])(&mut sim.cluster, node);
        let doubt = sim.cluster.doubt(node, group.id);
        taken.push((node, doubt, sim.cluster.swap_files(node, group.id, Directory::default())));
    }
    sim.cluster.heal();
    sim.setup.topology.nodes().for_each(|node| sim.cluster.start(node));
    let end = sim.now() + ms(3_000);
    clients.plan(sim.now(), end, &[]);
    let survivor = *group.members.last().expect("a group has members");
    if sim.cluster.doubt(survivor, group.id) == Some(Doubt::Harmed) {
        sim.cluster.hold = Some(Box::new(move |(_, to), message| {
            to == survivor && matches!(message.protocol(), Some(Shard(ToShard::Extent(_))))
        }));
    }
    clients.run_until(sim, end);
    (sim.cluster.hold, sim.cluster.held) = Default::default();
    let is_founded = was_being_founded && sim.cluster.has_its_founder_led(group.id);
    let has_joined = |(node, ..): &(NodeId, _, _)| {
        sim.cluster.replica(*node, group.id).is_some_and(|it| {
            it.term.era() > era || is_founded && it.term.era() == era && it.leader.is_some()
        })
    };
    if taken.iter().any(has_joined) {
        return Ok(());
    }
    for (node, doubt, files) in taken {
        let standing = sim.cluster.replica(node, group.id).map(|replica| replica.standing);
        let is_waiting = matches!(standing, None | Some(Standing::Suspect { lost: true, .. }));
        ensure!(is_waiting, "node {node} of {} is {standing:?}", group.name);
        sim.cluster.cut_power(node);
        sim.cluster.swap_files(node, group.id, files);
        sim.cluster.host(node).doubts.insert(group.id, doubt.unwrap_or(Doubt::Rebooted));
    }
    Ok(())
}

/// Kills one replica of a healthy shard, and reboots one or both of the others. No operator may be needed.
pub fn serves_with_one_dead_and_one_rebooted(sim: &mut Sim, dice: &mut Dice) -> Result<()> {
    let mut shard = dice.pick(sim.setup.topology.shards());
    dice.shuffle(&mut shard.members);
    let (dead, rebooted) = (shard.members[0], &shard.members[1..dice.usize(2..=3)]);
    trace!(sim.now(), "FAULT: {dead} dies, and {rebooted:?} reboot");
    sim.cluster.crash(dead);
    rebooted.iter().for_each(|&node| sim.cluster.cut_power(node));
    rebooted.iter().for_each(|&node| sim.cluster.start(node));
    let verdict = Demand::new(sim, &[dead]).meet(sim, sim.now() + BOUND)?;
    ensure!(matches!(verdict, Verdict::Met), "{} has needed an operator", shard.name);
    Ok(())
}

/// Makes the same demand as [`within_five_seconds`] of the nodes that run, and no operator may be needed.
pub fn serves_without(sim: &mut Sim, dead: &[NodeId]) -> Result<()> {
    let verdict = Demand::new(sim, dead).meet(sim, sim.now() + BOUND)?;
    ensure!(matches!(verdict, Verdict::Met), "an operator was needed");
    Ok(())
}

/// Leaders are the likeliest to stay broken.
fn choose_minority(cluster: &mut Cluster, dice: &mut Dice) -> Vec<NodeId> {
    let topology = cluster.topology.clone();
    let mut minority = Vec::new();
    for group in topology.groups() {
        let leader = cluster.leader(group.id).filter(|_| dice.bool());
        let node = leader.unwrap_or_else(|| dice.pick(&group.members));
        let can_be_spared = topology.groups_of(node).all(|group| {
            let others = group.members.into_iter().filter(|&other| other != node);
            let counts = |it: &_| !minority.contains(it) && cluster.doubt(*it, group.id).is_none();
            others.filter(counts).count() >= group.members.quorums().majority()
        });
        if can_be_spared && !minority.contains(&node) && dice.percent(75) {
            minority.push(node);
        }
    }
    // A question gives a node a turn, in which an ambush may have cut its power. This asks none.
    for node in minority.clone() {
        let is_needed = topology.groups_of(node).any(|group| {
            let others = group.members.into_iter().filter(|it| !minority.contains(it));
            let counted = others.filter(|&it| !cluster.host(it).doubts.contains_key(&group.id));
            counted.count() < group.members.quorums().majority()
        });
        minority.retain(|&it| it != node || !is_needed);
    }
    minority
}

fn keep_broken(cluster: &mut Cluster, node: NodeId, dice: &mut Dice) {
    let all = Vec::from_iter(cluster.topology.nodes());
    let lanes = [Lane::Log, Lane::Checkpoint, Lane::Copy, Lane::Cleanup, Lane::Merge, Lane::Fetch];
    let way = dice.u32(..22);
    trace!(cluster.now(), "{node} stays broken, in way {way}");
    match way {
        0..8 => cluster.crash(node),
        8..11 => cluster.pause(node),
        11..14 => cluster.network.cut(&both_ways(&[node], &all)),
        14 | 15 => cluster.stall(node, &lanes),
        16 => cluster.stall(node, dice.pick(&[&lanes[..1], &lanes[1..4], &lanes[4..]])),
        17 => cluster.host(node).disk_delay = dice.span(ms(50), ms(2_000)),
        _ => {
            let group = cluster.topology.groups_of(node).last().expect("every node has a group");
            let links = some_links_of(node, &group.members, &all, dice);
            trace!(cluster.now(), "cut {links:?}");
            cluster.network.cut(&links);
        }
    }
}

/// If a group needs an operator, then what depends on that group has five more seconds once the
/// operator has acted. Everything else is held to the first five.
fn demand_progress(sim: &mut Sim, minority: &[NodeId]) -> Result<()> {
    let topology = sim.setup.topology.clone();
    let mut deadline = sim.now() + BOUND;
    for _ in 0..2 * topology.groups().len() {
        let verdict = Demand::new(sim, minority).meet(sim, deadline);
        let verdict = verdict.with_context(|| lateness(sim, minority, deadline))?;
        let Verdict::MetElsewhere { rest_by } = verdict else {
            return demand_the_active_version(sim, minority, deadline);
        };
        deadline = rest_by;
        topology.groups().iter().for_each(|group| vouch_if_in_doubt(&mut sim.cluster, group));
    }
    bail!("groups keep needing an operator")
}

/// A coordinator that has not heard of an upgrade rejects what that brought.
fn demand_the_active_version(sim: &mut Sim, minority: &[NodeId], deadline: Time) -> Result<()> {
    sim.wait(deadline.saturating_sub(sim.now()), |sim| {
        let latest = sim.cluster.topology.clone();
        for &node in latest.coordinators().iter().filter(|it| !minority.contains(it)) {
            let own = sim.cluster.topology_of(node).layout().versions.active;
            ensure!(own >= latest.layout().versions.active, "{node} has not heard of the upgrade");
        }
        Ok(())
    })
}

/// Goes on with a run that has missed its deadline, and says by how much.
fn lateness(sim: &mut Sim, minority: &[NodeId], deadline: Time) -> String {
    match Demand::new(sim, minority).is_met_by(sim, deadline + PATIENCE) {
        true => format!("met {:.1}s late", sim.now().saturating_sub(deadline).as_secs_f64()),
        false => format!("not met {PATIENCE:?} later either"),
    }
}

/// With one disk lost while another is rebooted, nobody on the hosts can know the truth, and the
/// group may wait: for an answer from the lost one, or for an entry that only it had. The simulator
/// does know. These are the disks that are whole.
///
/// A shard must refound itself instead, unless a replica that has lost nothing is hollow, or a decision group
/// does not speak for it.
fn awaiting_a_vouch(cluster: &mut Cluster, group: &Group) -> Vec<NodeId> {
    let mut rebooted = group.members.to_vec();
    rebooted.retain(|&node| cluster.doubt(node, group.id) == Some(Doubt::Rebooted));
    if rebooted.is_empty() || !cluster.harmed_groups.contains(&group.id) {
        return Vec::new();
    }
    let mut replicas = group.members.into_iter().filter_map(|node| cluster.replica(node, group.id));
    let is_helpless = replicas.any(|it| match &it.work {
        Work::Shard(stats) => {
            it.storage.is_hollow && !it.storage.has_lost_data || !stats.awaited.is_empty()
        }
        _ => true,
    });
    if is_helpless { rebooted } else { Vec::new() }
}

pub(crate) fn vouch_if_in_doubt(cluster: &mut Cluster, group: &Group) {
    let nodes = awaiting_a_vouch(cluster, group);
    // A group that serves needs no operator.
    if nodes.is_empty() || cluster.leader(group.id).is_some() {
        return;
    }
    for node in nodes {
        cluster.admin(node, Admin::Vouch(group.id));
    }
}

/// Fails unless all replicas are sound, idle and at the same index.
fn digests(cluster: &mut Cluster, group: &Group) -> Result<Vec<u64>> {
    let mut indexes = Vec::new();
    for node in group.members {
        let Some(replica) = cluster.replica(node, group.id) else { bail!("node {node} is down") };
        let is_idle = match &replica.work {
            Work::Catalog { .. } => true,
            Work::Decision(stats) => stats.in_flight == 0,
            Work::Shard(stats) => stats.holders + stats.waiters == 0,
        };
        ensure!(replica.standing == Standing::Sound && is_idle, "node {node} has {replica:?}");
        indexes.push(replica.applied_index);
    }
    ensure!(are_equal(&indexes), "{} has applied {indexes:?}", group.name);
    let mut digests = vec![0; indexes.len()];
    for (node, slot) in group.members.into_iter().zip(&mut digests) {
        match cluster.admin(node, Admin::Digest(group.id)) {
            Some(Response::Digest { applied_index, digest }) if applied_index == indexes[0] => {
                *slot = digest;
            }
            other => bail!("node {node} gave {other:?}"),
        }
    }
    Ok(digests)
}

fn are_equal(values: &[u64]) -> bool {
    values.iter().all(|value| *value == values[0])
}
