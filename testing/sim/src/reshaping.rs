//! The story in which a cluster that has only seats gets more hosts, and then payments and orders.
//!
//! The operator asks for each change just as faults begin and end, asks again for those that were made long
//! ago, and may have the catalog's leader struck a moment later. Clients use a store as soon as any node has
//! opened it, through coordinators that may never have heard of it.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ledgerline_model::cluster::{ClusterFile, NodeEntry};
use ledgerline_model::layout::{Change, NewHost, NewStore};
use ledgerline_model::{NodeId, StoreKind, Topology};
use ledgerline_protocol::Request;

use crate::clients::{Clients, Everyday};
use crate::cluster::Cluster;
use crate::cluster::network::both_ways;
use crate::nemesis::Nemesis;
use crate::plots::{spread_out, storm};
use crate::{
    Agenda, Dice, ORDERS, PAYMENTS, Setup, Sim, Story, both, group_size, ms, recovery, trace, us,
};

enum Step {
    Ask,
    StrikeTheCatalog,
    Restart(NodeId),
}

struct Operator {
    dice: Dice,
    hosts: Vec<NewHost>,
    stores: [NewStore; 2],
    agenda: Agenda<Step>,
}

/// The spare of that number. Each has a host of its own.
pub fn spare(number: usize) -> NodeEntry {
    with_addresses(NodeEntry { name: format!("spare-{number}"), ..NodeEntry::default() })
}

fn with_addresses(node: NodeEntry) -> NodeEntry {
    NodeEntry { peer: format!("{}:1", node.name), api: format!("{}:2", node.name), ..node }
}

impl Setup {
    /// With no store but seats, and with so many spares.
    pub fn with_room_to_grow(self, spares: usize) -> Self {
        let mut file = self.topology.file().clone();
        for name in file.stores.split_off(1).into_iter().flat_map(|store| store.shards).flatten() {
            file.nodes.retain(|node| node.name != name);
        }
        file.registrars.clear();
        let nodes = file.nodes.into_iter().map(with_addresses).collect();
        let file = ClusterFile { nodes, spares: (0..spares).map(spare).collect(), ..file };
        Self { topology: Arc::new(Topology::new(file).expect("it is still valid")), ..self }
    }
}

pub(crate) fn tell(story: Story, seed: u64) -> Result<Sim> {
    let mut dice = (0..Story::Reshape as u8).fold(Dice::new(seed), |mut dice, _| dice.fork());
    let (mut operator, spares) = Operator::new(dice.fork());
    let setup = Setup::random(&mut dice, group_size(seed)).with_room_to_grow(spares);
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((story, seed));
    let readers = story.start_readers(&mut sim, seed);
    spread_out(&mut sim, &mut dice);
    let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    operator.work_through_a_storm(&mut sim, &mut clients);
    let told = operator.finish(&mut sim).context("finishing the changes");
    let told = told.and_then(|()| storm(&mut sim, &mut clients, &mut dice));
    both(told, sim.finish())?;
    readers.map_or(Ok(()), |it| it.check(&mut sim)).map(|()| sim)
}

impl Operator {
    /// Also returns how many spares the cluster begins with. The hosts bring the rest.
    fn new(mut dice: Dice) -> (Self, usize) {
        let stores =
            [(PAYMENTS, StoreKind::Ledger, dice.usize(1..=2)), (ORDERS, StoreKind::Documents, 1)];
        let stores =
            stores.map(|(name, kind, shards)| NewStore { name: name.into(), kind, shards });
        let wanted = 3 * (stores[0].shards + 1) + dice.usize(..2);
        let at_first = dice.usize(..=wanted);
        let later = Vec::from_iter((at_first..wanted).map(spare));
        let hosts = later
            .chunks(dice.usize(2..=6))
            .map(|it| NewHost { spares: it.into(), authority: None });
        (Self { hosts: hosts.collect(), stores, agenda: Agenda::default(), dice }, at_first)
    }

    fn work_through_a_storm(&mut self, sim: &mut Sim, clients: &mut Clients) {
        let (start, lasts) = (sim.now(), self.dice.span(ms(4_000), ms(24_000)));
        let end = start + lasts;
        let mut nemesis = Nemesis::new(&mut sim.cluster, end, self.dice.fork());
        clients.plan(start, end, nemesis.moments());
        let at_random = Vec::from_iter((0..12).map(|_| start + self.dice.within(lasts)));
        for moment in nemesis.moments().iter().chain(&at_random) {
            let before = self.dice.span(us(100), ms(500));
            self.agenda.add(moment.saturating_sub(before).max(start), Step::Ask);
        }
        while sim.now() < end {
            clients.run_until(sim, nemesis.next_due().min(self.agenda.next_due()).min(end));
            nemesis.act(&mut sim.cluster);
            self.act(&mut sim.cluster);
        }
        nemesis.end_starved_pause(&mut sim.cluster);
    }

    fn act(&mut self, cluster: &mut Cluster) {
        while let Some((now, step)) = self.agenda.take_due(cluster.now()) {
            match step {
                Step::Ask => {
                    self.ask(cluster);
                    if !self.is_done(&cluster.topology) && self.dice.percent(25) {
                        self.agenda
                            .add(now + self.dice.span(us(100), ms(300)), Step::StrikeTheCatalog);
                    }
                }
                Step::StrikeTheCatalog => {
                    let Some(leader) = cluster.leader(Topology::CATALOG) else { continue };
                    trace!(now, "FAULT: the catalog's leader {leader} is struck");
                    let until = now + self.dice.span(ms(20), ms(2_000));
                    if self.dice.bool() {
                        cluster.crash(leader);
                        self.agenda.add(until, Step::Restart(leader));
                    } else {
                        let all = Vec::from_iter(cluster.topology.nodes());
                        cluster.network.clog(&both_ways(&[leader], &all), until);
                    }
                }
                Step::Restart(node) => cluster.start(node),
            }
        }
    }

    /// For some of the changes at once, in any order, each through any coordinator.
    fn ask(&mut self, cluster: &mut Cluster) {
        let topology = cluster.topology.clone();
        let stores =
            self.stores.iter().map(|it| Change::AddStore(it.clone(), topology.spares().collect()));
        let mut changes =
            Vec::from_iter(self.hosts.iter().cloned().map(Change::AddHost).chain(stores));
        self.dice.shuffle(&mut changes);
        for change in changes.into_iter().take(self.dice.usize(1..=4)) {
            cluster.ask(self.dice.pick(topology.coordinators()), Request::Reshape(change.into()));
        }
    }

    fn is_done(&self, topology: &Topology) -> bool {
        let is_open =
            |new: &NewStore| topology.store_named(&new.name).is_some_and(|it| !it.is_forming);
        let mut spares = self.hosts.iter().flat_map(|host| &host.spares);
        self.stores.iter().all(is_open) && spares.all(|it| topology.node_named(&it.name).is_some())
    }

    /// Once the faults have ended, every change must go through, and the cluster must converge.
    fn finish(&mut self, sim: &mut Sim) -> Result<()> {
        sim.cluster.heal();
        sim.cluster.topology.nodes().for_each(|node| sim.cluster.start(node));
        let unaided_until = sim.now() + recovery::BOUND;
        sim.wait(recovery::PATIENCE, |sim| {
            let topology = sim.cluster.topology.clone();
            if !self.is_done(&topology) {
                self.ask(&mut sim.cluster);
            }
            if sim.now() > unaided_until {
                topology
                    .groups()
                    .iter()
                    .for_each(|it| recovery::vouch_if_in_doubt(&mut sim.cluster, it));
            }
            ensure!(self.is_done(&sim.setup.topology), "the stores are {:?}", topology.stores());
            Ok(())
        })?;
        recovery::converges(sim)
    }
}
