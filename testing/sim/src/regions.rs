//! The story of a cluster that is stretched over three regions, with homes for its leaders.
//!
//! One region after another is lost in some way, often just after an operator has changed the homes, or begun a split or
//! a move. Leaders must gather in the best region that lives, and then stay.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::layout::{Change, NewHomes};
use ledgerline_model::{GroupId, NodeId, Term, Topology};
use ledgerline_protocol::Request;

use crate::clients::{Clients, Everyday};
use crate::cluster::network::{Regions, both_ways};
use crate::cluster::{Cluster, platter::Directory};
use crate::healing::{is_whole_without, removal};
use crate::splitting::{await_the_end, replacement};
use crate::{Dice, Setup, Shape, Sim, Story, both, group_size, ms, recovery, trace};

pub const ZONES: [&str; 3] = ["east", "mid", "west"];
/// As in [`Regions::round_trips`].
const ROUND_TRIPS_MS: [[u64; 3]; 5] =
    [[12, 60, 70], [60, 70, 12], [2, 70, 70], [2, 2, 70], [100; 3]];
/// What a planned move is promised. Leaders get as long after a loss.
pub const GATHERING: Duration = ms(10_000);
/// Longer than a probation.
const STAYING: Duration = ms(3_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    Kill,
    PowerCut,
    Pause,
    Cut,
    Flap,
    /// It is cut off, goes on for a moment, and then loses every disk.
    Destroy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Errand {
    None,
    NewHomes,
    Split,
    /// A node is emptied, or dies and is healed.
    Empty,
    Heal,
}

impl Setup {
    /// Deals the nodes out to the [`ZONES`], each shard's from another one on, as `init` does.
    pub fn with_homes(self, homes: &[&str]) -> Self {
        let homes = homes.iter().map(ToString::to_string).collect();
        let mut file = ClusterFile { homes, ..self.topology.file().clone() };
        for (node, entry) in
            self.topology.nodes().zip(file.nodes.iter_mut().chain(&mut file.spares))
        {
            let turn = self.topology.shard_of(node).map_or(0, |it| it.0);
            entry.zone = Some(ZONES[usize::from(node.0 + turn) % ZONES.len()].into());
        }
        Self { topology: Arc::new(Topology::new(file).expect("it is still valid")), ..self }
    }
}

impl Sim {
    /// The setup must have [zones](Setup::with_homes).
    pub fn stretched(setup: Setup, round_trips_ms: [u64; 3], dice: Dice) -> Result<Self> {
        let zone = |node| ZONES.iter().position(|it| is_in(&setup.topology, node, it));
        let zones = setup.topology.nodes().map(zone).collect::<Option<_>>().context("no zone")?;
        let mut sim = Self::new(setup, dice);
        sim.cluster.network.regions = Some(Regions { zones, round_trips: round_trips_ms.map(ms) });
        sim.bootstrap().map(|()| sim)
    }
}

fn is_in(topology: &Topology, node: NodeId, zone: &str) -> bool {
    topology.node(node).zone.as_deref() == Some(zone)
}

pub fn nodes_in(topology: &Topology, zone: &str) -> Vec<NodeId> {
    topology.nodes().filter(|&node| is_in(topology, node, zone)).collect()
}

/// As `ledgerline home` asks.
pub fn new_homes(zones: &[&str]) -> Request {
    let zones = zones.iter().map(ToString::to_string).collect();
    Request::Reshape(Change::SetHomes(NewHomes { zones }).into())
}

/// Each group's term, if it is led by a member of its best home but the one that is `lost`.
pub fn gathered(cluster: &mut Cluster, lost: Option<&str>) -> Result<BTreeMap<GroupId, Term>> {
    let topology = cluster.topology.clone();
    let (ranks, mut terms) = (topology.ranks(), BTreeMap::new());
    for group in topology.groups() {
        let is_living = |&node: &NodeId| lost.is_none_or(|it| !is_in(&topology, node, it));
        let living = Vec::from_iter(ranks.line(group).into_iter().filter(is_living));
        let serving = living.iter().filter_map(|&node| {
            cluster.replica(node, group.id).filter(|it| it.serving).map(|it| (it.term, node))
        });
        let (term, leader) =
            serving.max().with_context(|| format!("{} has no leader", group.name))?;
        ensure!(leader == living[0], "{} is led by {leader}, not by {}", group.name, living[0]);
        terms.insert(group.id, term);
    }
    Ok(terms)
}

impl Loss {
    /// A flapping zone is only cut off by this.
    pub fn strike(self, cluster: &mut Cluster, zone: &str) {
        trace!(cluster.now(), "FAULT: {self:?} in {zone}");
        let topology = cluster.topology.clone();
        let inside = nodes_in(&topology, zone);
        let outside = Vec::from_iter(topology.nodes().filter(|it| !inside.contains(it)));
        match self {
            Self::Kill => inside.into_iter().for_each(|it| cluster.crash(it)),
            Self::PowerCut => inside.into_iter().for_each(|it| cluster.cut_power(it)),
            Self::Pause => inside.into_iter().for_each(|it| cluster.pause(it)),
            Self::Cut | Self::Flap | Self::Destroy => {
                cluster.network.cut(&both_ways(&inside, &outside));
            }
        }
    }
}

pub fn destroy_disks(cluster: &mut Cluster, zone: &str) {
    let topology = cluster.topology.clone();
    for node in nodes_in(&topology, zone) {
        cluster.cut_power(node);
        topology
            .groups_of(node)
            .for_each(|it| _ = cluster.swap_files(node, it.id, Directory::default()));
    }
}

pub(crate) fn tell(story: Story, seed: u64) -> Result<Sim> {
    let mut dice = (0..Story::Regions as u8).fold(Dice::new(seed), |mut dice, _| dice.fork());
    // Six is what `init` chooses.
    let size = if group_size(seed) == 3 && dice.percent(70) { 6 } else { group_size(seed) };
    let (decision_groups, shards) = (dice.usize(1..=3), [dice.usize(1..=2), 1, dice.usize(..=1)]);
    let shape =
        Shape { coordinators: size, replicas: size, decision_groups, shards, ..Shape::default() };
    let setup = Setup { topology: Setup::steady(shape).topology, ..Setup::random(&mut dice, size) };
    let mut setup = setup.with_usual_queues().with_spares(9, 3).with_homes(&some_homes(&mut dice));
    setup.tuning.replace_after = ms(3_000);
    // On slower disks a leader may rightly leave its home.
    setup.pace.log = setup.pace.log.min(ms(5));
    let round_trips = dice.pick(&ROUND_TRIPS_MS);
    let mut sim = Sim::stretched(setup, round_trips, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((story, seed));
    let clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    let mut teller = Teller { sim, clients, dice };
    let told = (0..2).try_for_each(|_| teller.lose_a_region());
    let mut sim = teller.sim;
    both(told, sim.finish()).map(|()| sim)
}

fn some_homes(dice: &mut Dice) -> Vec<&'static str> {
    let mut zones = ZONES.to_vec();
    dice.shuffle(&mut zones);
    zones.truncate(dice.usize(2..=3));
    zones
}

struct Teller {
    sim: Sim,
    clients: Clients,
    dice: Dice,
}

impl Teller {
    fn lose_a_region(&mut self) -> Result<()> {
        use {Errand as E, Loss::*};
        self.gather(None).context("gathering with every region up")?;
        let errand = self.dice.pick(&[E::None, E::None, E::NewHomes, E::Split, E::Empty, E::Heal]);
        // A newcomer or an heir has yet to get its copy, so its group can spare no zone.
        let has_a_zone_to_spare = matches!(errand, E::None | E::NewHomes);
        let losses = [Kill, PowerCut, Pause, Cut, Flap, Destroy];
        let loss = self.dice.pick(&losses[..losses.len() - usize::from(!has_a_zone_to_spare)]);
        let first_home = self.sim.cluster.topology.layout().homes[0].clone();
        let zone = if self.dice.bool() { &first_home } else { self.dice.pick(&ZONES) };
        let told = format!("{loss:?} in {zone}, during {errand:?}");

        self.begin(errand);
        self.sell_for_up_to(ms(3_000));
        loss.strike(&mut self.sim.cluster, zone);
        if loss == Destroy {
            self.sell_for_up_to(ms(300));
            destroy_disks(&mut self.sim.cluster, zone);
        }
        if loss == Flap {
            for _ in 0..self.dice.u32(2..8) {
                self.sell_for_up_to(ms(1_500));
                self.sim.cluster.network.heal();
                self.sell_for_up_to(ms(3_000));
                loss.strike(&mut self.sim.cluster, zone);
            }
        }
        if has_a_zone_to_spare {
            self.gather(Some(zone)).with_context(|| format!("gathering after {told}"))?;
        } else {
            self.sell_for_up_to(ms(6_000));
        }
        self.mend().with_context(|| format!("mending {told}"))
    }

    fn begin(&mut self, errand: Errand) {
        let (cluster, dice) = (&mut self.sim.cluster, &mut self.dice);
        let topology = cluster.topology.clone();
        let (via, group) = (dice.pick(topology.coordinators()), dice.pick(topology.groups()));
        let (node, shard) = (dice.pick(&group.members), dice.pick(topology.shards()).id);
        trace!(cluster.now(), "FAULT: {errand:?} begins");
        match errand {
            Errand::None => {}
            Errand::NewHomes => _ = cluster.ask(via, new_homes(&some_homes(dice))),
            Errand::Split => _ = cluster.ask(via, replacement(&topology, &[shard], false)),
            Errand::Empty => _ = cluster.ask(via, removal(&topology, node, false)),
            Errand::Heal => {
                cluster.crash(node);
                let wait = cluster.tuning.replace_after;
                self.sell_for(wait);
            }
        }
    }

    fn mend(&mut self) -> Result<()> {
        recovery::all_within_five_seconds(&mut self.sim).context("the five-second bound")?;
        await_the_end(&mut self.sim)?;
        self.sim.wait(recovery::PATIENCE, |sim| {
            let topology = &sim.cluster.topology;
            let leaving = Vec::from_iter(topology.nodes().filter(|&it| topology.is_leaving(it)));
            is_whole_without(topology, &leaving)
        })?;
        recovery::converges(&mut self.sim)
    }

    fn gather(&mut self, lost: Option<&str>) -> Result<()> {
        let deadline = self.sim.now() + GATHERING;
        loop {
            let stayed = gathered(&mut self.sim.cluster, lost).and_then(|terms| {
                let since = self.sim.now();
                self.sell_for(STAYING);
                let later = gathered(&mut self.sim.cluster, lost)?;
                ensure!(later == terms, "since {since:?}, terms {terms:?} have become {later:?}");
                Ok(())
            });
            if stayed.is_ok() || self.sim.now() >= deadline {
                return stayed.with_context(|| format!("at {:?}", self.sim.now()));
            }
            self.sell_for(ms(250));
        }
    }

    fn sell_for_up_to(&mut self, longest: Duration) {
        let lasts = self.dice.within(longest);
        self.sell_for(lasts);
    }

    fn sell_for(&mut self, lasts: Duration) {
        let (start, end) = (self.sim.now(), self.sim.now() + lasts);
        self.clients.plan_arrivals(lasts.as_millis() as u64 / 40, start, end);
        self.clients.run_until(&mut self.sim, end);
    }
}
