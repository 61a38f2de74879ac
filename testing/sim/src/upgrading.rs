//! The story `upgrade`: carts on a cluster of an earlier version, whose upgrade is finished during a storm.
//!
//! The operator takes each step once every node has had the last, as `upgrade finish` does. Nodes forget that on
//! old disks, and some are told of no layout for seconds. In some seeds the operator stops early or does nothing.
//! A second storm follows. A quarter of the seeds have the changes of `upheaval` instead, at the earlier version.
//!
//! In a third of the seeds the cluster began before the oldest version that runs. The catalog raises it at once, but
//! a node that loses its layout goes back to the first.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_model::{NodeId, Topology};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, AboutLayout, Request, probe};

use crate::carts::{await_timers, buyers, check_none_is_early};
use crate::clients::Clients;
use crate::cluster::Cluster;
use crate::nemesis::Nemesis;
use crate::plots::{spread_out, storm};
use crate::{Agenda, Dice, Setup, Sim, Story, both, group_size, ms, recovery, trace, upheaval};

enum Step {
    Ask,
    /// A coordinator is sent no layout for a while, and may restart without its own.
    Deafen,
    Undeafen,
}

struct Operator {
    dice: Dice,
    /// What is still to be asked for, last first.
    steps: Vec<Versions>,
    /// The nodes that have been seen with the first of those.
    informed: BTreeSet<NodeId>,
    agenda: Agenda<Step>,
}

impl Setup {
    pub fn with_first_version(self, first_version: ClusterVersion) -> Self {
        let mut file = ClusterFile { first_version, ..self.topology.file().clone() };
        file.registrars.retain(|_| first_version > ClusterVersion::OLDEST);
        Self { topology: Topology::new(file).expect("it is still valid").into(), ..self }
    }

    /// As `init` places them. Otherwise they are in the ledger, as in a cluster that has been upgraded.
    pub fn with_usual_registrars(self) -> Self {
        self.with_file(ClusterFile::with_usual_registrars)
    }

    pub(crate) fn with_file(self, change: impl FnOnce(ClusterFile) -> ClusterFile) -> Self {
        let topology =
            Topology::new(change(self.topology.file().clone())).expect("it is still valid");
        Self { topology: topology.with_limits(*self.topology.limits()).into(), ..self }
    }

    /// The layout keeps this version until a script raises it. Meanwhile the cluster stores timers, splits and
    /// archives as that version did, and all else as the oldest that runs.
    pub fn with_obsolete_version(self, version: u32) -> Self {
        let mut setup = self.with_first_version(ClusterVersion(version));
        setup.tuning.raises_obsolete_layouts = false;
        setup
    }
}

pub(crate) fn tell(seed: u64) -> Result<Sim> {
    let mut dice = Dice::new(seed ^ u64::from_be_bytes(*b".upgrade"));
    let earlier = ClusterVersion::OLDEST;
    let first = dice.pick(&[12, 14, earlier.0, earlier.0, earlier.0, earlier.0]);
    let setup =
        Setup::random(&mut dice, group_size(seed)).with_first_version(ClusterVersion(first));
    let has_upheaval = dice.percent(25);
    let setup = if has_upheaval { upheaval::with_spares(setup, &mut dice) } else { setup };
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((Story::Upgrade, seed));
    spread_out(&mut sim, &mut dice);
    let mut clients = buyers(&mut sim, dice.fork());
    if has_upheaval {
        if !upheaval::go_through(&mut sim, &mut clients, &mut dice, await_timers)? {
            return Ok(sim);
        }
    } else {
        Operator::new(earlier, dice.fork()).work_through_a_storm(&mut sim, &mut clients);
        let told = recovery::within_five_seconds(&mut sim, &mut dice);
        let told = told.context("the five-second bound").and_then(|()| {
            await_timers(&mut sim)?;
            storm(&mut sim, &mut clients, &mut dice)?;
            await_timers(&mut sim)
        });
        both(told, sim.finish())?;
    }
    check_none_is_early(&sim).map(|()| sim)
}

impl Operator {
    fn new(first: ClusterVersion, mut dice: Dice) -> Self {
        let required = ClusterVersion::NEWEST;
        let steps = [first, required].map(|active| Versions { required, active });
        let steps = steps.into_iter().take(dice.pick(&[0, 1, 2, 2, 2])).rev().collect();
        Self { dice, steps, informed: BTreeSet::new(), agenda: Agenda::default() }
    }

    fn work_through_a_storm(mut self, sim: &mut Sim, clients: &mut Clients) {
        let (start, lasts) = (sim.now(), self.dice.span(ms(6_000), ms(24_000)));
        let end = start + lasts;
        let mut nemesis = Nemesis::new(&mut sim.cluster, end, self.dice.fork()).with_old_disks();
        let mut moments = vec![start + self.dice.within(lasts / 2)];
        self.agenda.add(moments[0], Step::Ask);
        for _ in 0..self.dice.u32(..5) {
            let at = start + self.dice.within(lasts);
            self.agenda.add(at, Step::Deafen);
            moments.push(at);
        }
        clients.plan(start, end, &[nemesis.moments(), &moments].concat());
        while sim.now() < end {
            clients.run_until(sim, nemesis.next_due().min(self.agenda.next_due()).min(end));
            nemesis.act(&mut sim.cluster);
            self.act(&mut sim.cluster);
        }
        nemesis.end_starved_pause(&mut sim.cluster);
        undeafen(&mut sim.cluster);
    }

    fn act(&mut self, cluster: &mut Cluster) {
        while let Some((now, step)) = self.agenda.take_due(cluster.now()) {
            match step {
                Step::Ask => self.ask(cluster),
                Step::Deafen => {
                    self.deafen(cluster);
                    self.agenda.add(now + self.dice.span(ms(1_000), ms(10_000)), Step::Undeafen);
                }
                Step::Undeafen => undeafen(cluster),
            }
        }
    }

    fn ask(&mut self, cluster: &mut Cluster) {
        let (Some(&wanted), topology) = (self.steps.last(), cluster.topology.clone()) else {
            return;
        };
        let has_it = |&node: &NodeId| {
            cluster.host(node).is_up() && cluster.topology_of(node).layout().versions == wanted
        };
        self.informed.extend(topology.nodes().filter(has_it));
        if topology.nodes().all(|it| self.informed.contains(&it)) {
            probe!("a step of an upgrade reaches every node during a storm");
            self.steps.pop();
            self.informed.clear();
        } else {
            let request = Request::Reshape(Change::Upgrade(wanted).into());
            cluster.ask(self.dice.pick(topology.coordinators()), request);
        }
        self.agenda.add(cluster.now() + self.dice.span(ms(5), ms(300)), Step::Ask);
    }

    /// It is a decision group's preferred leader, who is soon handed that group again.
    fn deafen(&mut self, cluster: &mut Cluster) {
        let node = self.dice.pick(cluster.topology.decision_groups()).members[0];
        trace!(cluster.now(), "FAULT: {node} is sent no layout");
        cluster.hold = Some(Box::new(move |(_, to), message| {
            let Message::Protocol(protocol::Message::Layout(news)) = message else { return false };
            to == node && matches!(news, AboutLayout::Here(_))
        }));
        if self.dice.bool() && cluster.host(node).is_up() {
            cluster.crash(node);
            cluster.host(node).layout = None;
            cluster.start(node);
        }
    }
}

fn undeafen(cluster: &mut Cluster) {
    cluster.hold = None;
    cluster.held.clear();
}
