//! The story in which members change hands all through a storm, and machines are then destroyed.
//!
//! The planner waits only seconds here, so it replaces holders that are merely down, paused or cut off, and that
//! come back. An operator also keeps emptying nodes that are well. A newcomer does not count as a harmed disk, so
//! a group may be left with too few good ones. It must then wait, and must have told nobody anything false.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ledgerline_model::cluster::{ClusterFile, NodeEntry};
use ledgerline_model::layout::{Change, OldHost};
use ledgerline_model::{Group, GroupId, NodeId, Timestamp, Topology, status::Standing};
use ledgerline_protocol::{Admin, Request, probe};

use crate::clients::{Clients, Everyday};
use crate::cluster::network::both_ways;
use crate::cluster::{Cluster, Doubt};
use crate::nemesis::Nemesis;
use crate::plots::spread_out;
use crate::{Agenda, Dice, Setup, Sim, Story, Time, both, group_size, ms, recovery, trace};

pub(crate) enum Step {
    /// A holder falls silent for longer than the planner waits.
    Silence,
    Wake(NodeId),
    Empty,
    Keep(NodeId),
}

impl Step {
    /// Returns the step that ends it, and when.
    pub fn take(
        self,
        cluster: &mut Cluster,
        group: GroupId,
        dice: &mut Dice,
    ) -> Option<(Time, Self)> {
        let (now, topology) = (cluster.now(), cluster.topology.clone());
        let (node, via) =
            (dice.pick(&topology.group(group).members), dice.pick(topology.coordinators()));
        match self {
            Self::Silence => {
                let until = now + cluster.tuning.replace_after + dice.within(ms(4_000));
                trace!(now, "FAULT: {node} is silent until {until:?}");
                let links = both_ways(&[node], &Vec::from_iter(topology.nodes()));
                match dice.u32(..3) {
                    0 => cluster.crash(node),
                    1 => cluster.pause(node),
                    _ => cluster.network.clog(&links, until),
                }
                Some((until, Self::Wake(node)))
            }
            Self::Wake(node) => {
                cluster.start(node);
                cluster.resume(node, ms(0));
                None
            }
            Self::Empty => {
                cluster.ask(via, removal(&topology, node, false));
                Some((now + dice.span(ms(1_000), ms(2_500)), Self::Keep(node)))
            }
            Self::Keep(node) if topology.has_node(node) && topology.is_leaving(node) => {
                cluster.ask(via, removal(&topology, node, true));
                Some((now + ms(300), self))
            }
            Self::Keep(_) => None,
        }
    }
}

impl Setup {
    /// With so many spare store nodes, and then spare coordinators.
    pub fn with_spares(self, stores: usize, coordinators: usize) -> Self {
        let spare = |number| NodeEntry { name: format!("spare-{number}"), ..NodeEntry::default() };
        let spares = Vec::from_iter((0..stores + coordinators).map(spare));
        let spare_coordinators = spares[stores..].iter().map(|it| it.name.clone()).collect();
        let file = ClusterFile { spares, spare_coordinators, ..self.topology.file().clone() };
        Self { topology: Arc::new(Topology::new(file).expect("it is still valid")), ..self }
    }
}

/// As `host remove` asks, or with `cancel` takes back.
pub fn removal(topology: &Topology, node: NodeId, cancel: bool) -> Request {
    let host = topology.node(node).name.clone();
    Request::Reshape(Change::RemoveHost(OldHost { host, cancel }).into())
}

/// Fails while a member is changing hands, or is held by one of these.
pub fn is_whole_without(topology: &Topology, gone: &[NodeId]) -> Result<()> {
    for group in topology.groups() {
        let is_whole = !group.has_newcomer() && gone.iter().all(|it| !group.members.contains(it));
        ensure!(is_whole, "without {gone:?}, there is still {group:?}");
    }
    Ok(())
}

pub(crate) fn tell(story: Story, seed: u64) -> Result<Sim> {
    let mut dice = (0..Story::Heal as u8).fold(Dice::new(seed), |mut dice, _| dice.fork());
    let setup = Setup::random(&mut dice, group_size(seed));
    let mut setup = setup.with_spares(dice.usize(1..=3), dice.usize(1..=2));
    setup.tuning.replace_after = dice.span(ms(1_500), ms(3_000));
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((story, seed));
    let readers = story.start_readers(&mut sim, seed);
    spread_out(&mut sim, &mut dice);
    sim.run_for(ms(2_500));
    let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    move_through_a_storm(&mut sim, &mut clients, &mut dice);
    let told = settle(&mut sim, &mut dice).context("ending the moves");
    if told.as_ref().is_ok_and(|has_ended| !has_ended) {
        probe!("a move leaves a group waiting with too few good disks");
        return recovery::tells_the_truth_while_waiting(&mut sim).map(|()| sim);
    }
    let told = told.and_then(|_| outlast_two_losses(&mut sim, &mut clients, &mut dice));
    both(told, sim.finish())?;
    readers.map_or(Ok(()), |it| it.check(&mut sim)).map(|()| sim)
}

fn move_through_a_storm(sim: &mut Sim, clients: &mut Clients, dice: &mut Dice) {
    let (start, lasts) = (sim.now(), dice.span(ms(10_000), ms(30_000)));
    let (end, mut agenda) = (start + lasts, Agenda::default());
    let mut nemesis = Nemesis::new(&mut sim.cluster, end, dice.fork());
    clients.plan(start, end, nemesis.moments());
    for _ in 0..dice.u32(4..16) {
        // A move often begins just as a fault does.
        let near = dice.pick(&[nemesis.moments(), &[start]].concat());
        let at = if dice.bool() { near } else { start + dice.within(lasts) };
        let step = if dice.bool() { Step::Silence } else { Step::Empty };
        agenda.add(at.saturating_sub(dice.within(ms(3_000))).max(start), step);
    }
    while sim.now() < end {
        clients.run_until(sim, nemesis.next_due().min(agenda.next_due()).min(end));
        let cluster = &mut sim.cluster;
        nemesis.act(cluster);
        while let Some((_, step)) = agenda.take_due(cluster.now()) {
            let groups = cluster.topology.groups();
            let group = if dice.bool() { nemesis.favourite() } else { dice.pick(groups).id };
            if let Some((at, next)) = step.take(cluster, group, dice) {
                agenda.add(at, next);
            }
        }
    }
    nemesis.end_starved_pause(&mut sim.cluster);
}

/// Ends the faults. Returns false if a group has had too few good disks left, and still waits.
pub(crate) fn settle(sim: &mut Sim, dice: &mut Dice) -> Result<bool> {
    sim.cluster.heal();
    sim.cluster.topology.nodes().for_each(|node| sim.cluster.start(node));
    let unaided_until = sim.now() + recovery::BOUND;
    sim.wait(recovery::PATIENCE, |sim| {
        let (topology, cluster) = (sim.cluster.topology.clone(), &mut sim.cluster);
        let leaving = Vec::from_iter(topology.nodes().filter(|&node| topology.is_leaving(node)));
        for &node in &leaving {
            cluster.ask(dice.pick(topology.coordinators()), removal(&topology, node, true));
        }
        ensure!(cluster.now() > unaided_until, "it is too soon to tell");
        if topology.groups().iter().any(|group| lacks_good_disks(cluster, group)) {
            return Ok(false);
        }
        topology.groups().iter().for_each(|group| recovery::vouch_if_in_doubt(cluster, group));
        ensure!(leaving.is_empty(), "{leaving:?} are still leaving");
        is_whole_without(&topology, &[]).map(|()| true)
    })
}

fn lacks_good_disks(cluster: &mut Cluster, group: &Group) -> bool {
    let mut bad = group.members.to_vec();
    bad.retain(|&node| cluster.doubt(node, group.id) >= Some(Doubt::New));
    let mut replicas = group.members.into_iter().filter_map(|node| cluster.replica(node, group.id));
    replicas.any(|it| matches!(it.standing, Standing::Suspect { .. }))
        && bad.len() > group.members.quorums().spare()
}

/// With nobody acting, every group must be whole again after each. The lost then come back, and must clear up.
fn outlast_two_losses(sim: &mut Sim, clients: &mut Clients, dice: &mut Dice) -> Result<()> {
    recovery::converges(sim).context("converging after the storm")?;
    let mut gone = Vec::new();
    for _ in 0..2 {
        let topology = sim.cluster.topology.clone();
        let members = dice.pick(topology.groups()).members;
        let node = dice.pick(&members);
        let is_left = |node: &NodeId| !gone.contains(node);
        let can_heal = match topology.shard_of(node) {
            Some(_) => topology.spares().any(|it| is_left(&it)),
            None => topology.coordinators().iter().copied().filter(is_left).count() > members.len(),
        };
        if can_heal {
            clear_losses(sim);
            trace!(sim.now(), "FAULT: {node} is destroyed");
            sim.cluster.crash(node);
            gone.push(node);
            let end = sim.now() + ms(5_000);
            clients.plan(sim.now(), end, &[]);
            clients.run_until(sim, end);
            sim.wait(recovery::PATIENCE, |sim| is_whole_without(&sim.cluster.topology, &gone))?;
        }
    }
    gone.into_iter().for_each(|node| sim.cluster.start(node));
    sim.wait(recovery::PATIENCE, |sim| {
        clear_losses(sim);
        has_no_leftovers(&mut sim.cluster)
    })
}

/// A vouch may have left some, and former holders are kept until they are cleared.
pub(crate) fn clear_losses(sim: &mut Sim) {
    for node in sim.cluster.topology.nodes() {
        for replica in sim.cluster.status(node).into_iter().flat_map(|it| it.replicas) {
            for loss in replica.storage.losses {
                sim.cluster.admin(node, Admin::ClearLoss(replica.group, loss.id));
            }
        }
    }
}

pub fn has_no_leftovers(cluster: &mut Cluster) -> Result<()> {
    let topology = cluster.topology.clone();
    for node in topology.nodes() {
        for (&id, files) in &cluster.host(node).drive.state().directories {
            let group = topology.group(id);
            let is_waste =
                |name: &&String| !name.starts_with("kept-") && !name.starts_with("damaged-");
            let left = Vec::from_iter(files.files.keys().filter(is_waste));
            let is_clear = group.has_released(node, Timestamp::default()) && left.is_empty();
            ensure!(
                is_clear || group.members.contains(&node),
                "{node} keeps {left:?} of {group:?}"
            );
        }
    }
    Ok(())
}
