//! The story of power cuts under a limit on old disks.
//!
//! In each *round* a bare majority of the coordinators serves for a while. Then the power fails, and some of that majority
//! come back on earlier disks, or on empty ones. Those who remember are the last to return. The limit may have been
//! changed since those disks were copied, and a member may be changing hands.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::layout::{Change, OldDisks};
use ledgerline_model::{GroupId, NodeId, Quorums, Topology};
use ledgerline_protocol::{Request, probe};

use crate::clients::{Clients, Everyday};
use crate::cluster::{Cluster, platter::Directory};
use crate::healing::{is_whole_without, removal};
use crate::{Dice, Setup, Sim, Story, both, ms, recovery, trace};

/// A copy of a coordinator's disk.
#[derive(Default)]
pub struct Backup {
    layout: Option<Arc<Topology>>,
    files: Vec<(GroupId, Directory)>,
}

impl Setup {
    pub fn with_old_disks(self, old_disks: u8) -> Self {
        let file = ClusterFile { old_disks: Some(old_disks), ..self.topology.file().clone() };
        Self { topology: Arc::new(Topology::new(file).expect("it is still valid")), ..self }
    }
}

impl Cluster {
    pub fn back_up_disk(&mut self, node: NodeId) -> Backup {
        let groups = Vec::from_iter(self.topology.groups_of(node).map(|it| it.id));
        let host = self.host(node);
        let files = groups.into_iter().map(|it| (it, host.drive.state().directory(it).copy()));
        Backup { files: files.collect(), layout: host.layout.clone() }
    }

    /// The node must be down. The default backup is an empty disk.
    pub fn put_disk_back(&mut self, node: NodeId, Backup { layout, mut files }: Backup) {
        for group in self.topology.clone().groups_of(node) {
            let copy = files.extract_if(.., |it| it.0 == group.id).next();
            self.swap_files(node, group.id, copy.map(|it| it.1).unwrap_or_default());
        }
        self.host(node).layout = layout;
    }
}

impl Sim {
    /// As `ledgerline old-disks` does, it returns once every coordinator has the limit.
    pub fn limit_old_disks(&mut self, old_disks: Option<u8>) -> Result<()> {
        trace!(self.now(), "FAULT: the operator limits old disks to {old_disks:?}");
        let (order, topology) =
            (Change::OldDisks(OldDisks { old_disks }), self.cluster.topology.clone());
        self.wait(ms(10_000), |sim| {
            if sim.cluster.topology.layout().old_disks != old_disks {
                sim.cluster.ask(topology.coordinators()[0], Request::Reshape(order.clone().into()));
            }
            let latest = sim.cluster.topology.clone();
            let has_it = |&it: &NodeId| {
                sim.cluster.status(it).is_some_and(|it| it.layout == latest.version())
            };
            let is_confirmed = latest.coordinators().iter().all(has_it);
            ensure!(latest.layout().old_disks == old_disks && is_confirmed, "it is unconfirmed");
            Ok(())
        })
    }
}

/// With `too_many`, that many more disks are put back than the limit allows.
pub fn tell(seed: u64, too_many: usize) -> Result<Sim> {
    let mut dice = Dice::new(!seed).fork();
    let size = dice.pick(&[3, 5, 6, 6, 7, 8, 9, 10, 11, 12, 12, 12, 12]);
    let minority = Quorums::of(size).minority() as u8;
    let setup = Setup::random(&mut dice, size).with_usual_queues().with_spares(0, 1);
    let setup = setup.with_old_disks(dice.u8(..minority));
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((Story::Outages, seed));
    let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    let told = (1..=2).try_for_each(|number| {
        round(&mut sim, &mut clients, &mut dice, too_many)
            .with_context(|| format!("round {number}"))
    });
    both(told, sim.finish()).map(|()| sim)
}

fn load(sim: &mut Sim, clients: &mut Clients, dice: &mut Dice, longest_ms: u64) {
    let end = sim.now() + dice.span(ms(longest_ms / 2), ms(longest_ms));
    clients.plan(sim.now(), end, &[]);
    clients.run_until(sim, end);
}

fn round(sim: &mut Sim, clients: &mut Clients, dice: &mut Dice, too_many: usize) -> Result<()> {
    let topology = sim.cluster.topology.clone();
    let mut members = dice.pick(topology.coordinator_groups()).members;
    let quorums = members.quorums();
    dice.shuffle(&mut members);
    let (serving, absent) = members.split_at(quorums.majority());
    load(sim, clients, dice, 600);
    let mut backups = Vec::from_iter(serving.iter().map(|&it| sim.cluster.back_up_disk(it)));
    if dice.percent(40) {
        let limit = Some(dice.u8(..=quorums.minority() as u8));
        sim.limit_old_disks(limit.filter(|&it| usize::from(it) < quorums.minority()))?;
    }
    let limit = sim.cluster.topology.layout().old_disks.map_or(quorums.minority(), usize::from);

    absent.iter().for_each(|&node| sim.cluster.crash(node));
    load(sim, clients, dice, 2_000);
    let is_harmless = dice.percent(35);
    let old = if is_harmless { 0 } else { (limit + too_many).min(quorums.minority()) };
    let empty = if is_harmless { 0 } else { dice.usize(..=quorums.minority() - old) };
    let (bad, good) = serving.split_at(old + empty);
    let spared = dice.pick(&[0, 0, 1, good.len()]);
    trace!(
        sim.now(),
        "FAULT: a power cut spares {:?}, and {old} of {bad:?} are old",
        &good[..spared]
    );
    topology
        .nodes()
        .filter(|it| !good[..spared].contains(it))
        .for_each(|it| sim.cluster.cut_power(it));
    backups.truncate(old);
    backups.resize_with(bad.len(), Backup::default);
    bad.iter().zip(backups).for_each(|(&node, it)| sim.cluster.put_disk_back(node, it));

    let mut dead = Vec::new();
    if is_harmless {
        let can_spare = members.len() - quorums.needed_despite(limit);
        dice.shuffle(&mut members);
        dead.extend(&members[..can_spare]);
        let may_refound = members.len() >= 6 || limit < quorums.minority();
        dead.extend(
            topology.shards().iter().filter(|_| may_refound).map(|it| dice.pick(&it.members)),
        );
    } else {
        dead.extend(&good[dice.pick(&[0, 0, 1, 2]).min(good.len())..]);
    }
    dead.iter().for_each(|&node| sim.cluster.crash(node));
    topology.nodes().filter(|it| !dead.contains(it)).for_each(|it| sim.cluster.start(it));
    if is_harmless {
        probe!("as few machines return from a power cut as the limit allows");
        recovery::serves_without(sim, &dead).with_context(|| format!("without {dead:?}"))?;
    }
    load(sim, clients, dice, 4_000);
    recovery::converges(sim)?;
    if dice.percent(25) { move_in_a_power_cut(sim, dice.pick(&members), dice) } else { Ok(()) }
}

/// A coordinator is removed, and the power fails while its members change hands.
fn move_in_a_power_cut(sim: &mut Sim, node: NodeId, dice: &mut Dice) -> Result<()> {
    sim.run_for(ms(3_000));
    let topology = sim.cluster.topology.clone();
    sim.cluster.ask(topology.coordinators()[0], removal(&topology, node, false));
    let deadline = sim.now() + ms(3_000);
    while sim.now() < deadline && !sim.cluster.topology.groups().iter().any(|it| it.has_newcomer())
    {
        sim.run_for(ms(5));
    }
    sim.run_for(dice.span(ms(1), ms(1_000)));
    topology.nodes().for_each(|it| sim.cluster.cut_power(it));
    topology.nodes().for_each(|it| sim.cluster.start(it));
    sim.wait(recovery::PATIENCE, |sim| {
        let topology = sim.cluster.topology.clone();
        is_whole_without(
            &topology,
            &Vec::from_iter(topology.nodes().filter(|&it| topology.is_leaving(it))),
        )
    })?;
    recovery::converges(sim)
}
