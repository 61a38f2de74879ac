//! The story in which shards are split and merged all through a storm.
//!
//! The operator begins changes, repeats them and sometimes cancels one. Most faults hit the parents and the heirs, and
//! a leader that matters is often struck just as a stage begins. The five seconds are demanded with changes still under way.
//! In a third of the seeds, members change hands as in the story `heal`, and no disk is harmed.

use anyhow::{Context, Result, ensure};
use ledgerline_model::layout::{Change, OldShards, Stage, Succession};
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::Request;

use crate::clients::{Clients, Everyday};
use crate::cluster::Cluster;
use crate::cluster::network::both_ways;
use crate::healing::{clear_losses, has_no_leftovers};
use crate::nemesis::Nemesis;
use crate::plots::spread_out;
use crate::{Agenda, Dice, Setup, Sim, Story, Time, both, group_size, ms, recovery, trace, us};

enum Step {
    Look,
    Ask,
    Strike(GroupId),
    Restart(NodeId),
}

pub(crate) struct Operator {
    dice: Dice,
    agenda: Agenda<Step>,
    seen: Vec<Succession>,
}

/// As `shard split` or `shard merge` asks.
pub fn replacement(topology: &Topology, parents: &[GroupId], cancel: bool) -> Request {
    let shards = parents.iter().map(|&it| topology.group(it).name.clone()).collect();
    Request::Reshape(
        Change::Replace(OldShards { shards, cancel }, topology.spares().collect()).into(),
    )
}

pub(crate) fn under_way(topology: &Topology) -> Vec<Succession> {
    topology.layout().successions.iter().filter(|it| it.stage != Stage::Done).cloned().collect()
}

pub(crate) fn tell(story: Story, seed: u64) -> Result<Sim> {
    let mut dice = (0..Story::Split as u8).fold(Dice::new(seed), |mut dice, _| dice.fork());
    let mut setup =
        Setup::random(&mut dice, group_size(seed)).with_spares(dice.pick(&[6, 9, 12]), 0);
    let heals = story == Story::Split && seed.is_multiple_of(3);
    if heals {
        setup.tuning.replace_after = ms(1_500);
    }
    let mut sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    sim.cluster.run = Some((story, seed));
    let readers =
        seed.is_multiple_of(2).then(|| Story::Archive.start_readers(&mut sim, seed)).flatten();
    spread_out(&mut sim, &mut dice);
    let mut clients = Clients::new(&mut sim, Everyday::new, dice.fork());
    let mut operator = Operator::new(dice.fork());
    operator.work_through_a_storm(&mut sim, &mut clients, heals);
    // A newcomer beside a broken minority may leave too few.
    let told = if heals {
        recovery::all_within_five_seconds(&mut sim)
    } else {
        recovery::within_five_seconds(&mut sim, &mut dice)
    };
    let told = told
        .context("the five-second bound")
        .and_then(|()| operator.finish(&mut sim, &mut clients));
    both(told, sim.finish())?;
    readers.map_or(Ok(()), |it| it.check(&mut sim)).map(|()| sim)
}

impl Operator {
    pub fn new(dice: Dice) -> Self {
        Self { dice, agenda: Agenda::default(), seen: Vec::new() }
    }

    pub fn begin(&mut self, now: Time) {
        self.agenda.add(now, Step::Look);
        self.agenda.add(now + self.dice.within(ms(3_000)), Step::Ask);
    }

    pub fn next_due(&self) -> Time {
        self.agenda.next_due()
    }

    fn work_through_a_storm(&mut self, sim: &mut Sim, clients: &mut Clients, heals: bool) {
        let end = sim.now() + self.dice.span(ms(6_000), ms(30_000));
        let mut nemesis = Nemesis::new(&mut sim.cluster, end, self.dice.fork());
        if heals {
            nemesis = nemesis.sparing_disks();
        }
        clients.plan(sim.now(), end, nemesis.moments());
        self.begin(sim.now());
        while sim.now() < end {
            clients.run_until(sim, nemesis.next_due().min(self.agenda.next_due()).min(end));
            self.act(&mut sim.cluster, &mut nemesis);
            nemesis.act(&mut sim.cluster);
        }
        nemesis.end_starved_pause(&mut sim.cluster);
    }

    /// Returns the changes that have just entered a stage.
    pub fn act(&mut self, cluster: &mut Cluster, nemesis: &mut Nemesis) -> Vec<Succession> {
        while let Some((now, step)) = self.agenda.take_due(cluster.now()) {
            match step {
                Step::Look => self.agenda.add(now + ms(10), Step::Look),
                Step::Ask => {
                    self.ask(cluster, 8);
                    self.agenda.add(now + self.dice.span(ms(100), ms(2_000)), Step::Ask);
                }
                Step::Strike(group) => self.strike(cluster, group),
                Step::Restart(node) => cluster.start(node),
            }
        }
        let seen = std::mem::replace(&mut self.seen, under_way(&cluster.topology));
        let begun = Vec::from_iter(self.seen.iter().filter(|it| !seen.contains(it)).cloned());
        for it in &begun {
            let decision_group = self.dice.pick(cluster.topology.decision_groups()).id;
            let groups =
                [&it.parents, &it.heirs, &[Topology::CATALOG, decision_group][..]].concat();
            nemesis.favour(self.dice.pick(&groups), cluster);
            while self.dice.percent(30) {
                let at = cluster.now() + self.dice.span(us(100), ms(300));
                self.agenda.add(at, Step::Strike(self.dice.pick(&groups)));
            }
        }
        if cluster.topology.find_group(nemesis.favourite()).is_none() {
            nemesis.favour(self.dice.pick(cluster.topology.groups()).id, cluster);
        }
        begun
    }

    pub fn strike_at(&mut self, at: Time, group: GroupId) {
        self.agenda.add(at, Step::Strike(group));
    }

    fn strike(&mut self, cluster: &mut Cluster, group: GroupId) {
        let Some(leader) = cluster.leader(group) else { return };
        trace!(cluster.now(), "FAULT: the leader {leader} of group {group} is struck");
        let until = cluster.now() + self.dice.span(ms(20), ms(2_000));
        let links = both_ways(&[leader], &Vec::from_iter(cluster.topology.nodes()));
        match self.dice.u32(..3) {
            0 => cluster.crash(leader),
            1 => cluster.cut_power(leader),
            _ => cluster.network.clog(&links, until),
        }
        self.agenda.add(until, Step::Restart(leader));
    }

    /// Many of these are refused, for lack of spares or because another change is in the way.
    fn ask(&mut self, cluster: &mut Cluster, cancel_percent: u32) {
        let topology = cluster.topology.clone();
        let (shards, begun) = (self.dice.pick(topology.stores()).shards, under_way(&topology));
        let count = self.dice.usize(1..=shards.len().min(2));
        let request = if !begun.is_empty() && self.dice.percent(3 * cancel_percent) {
            replacement(&topology, &self.dice.pick(&begun).parents, self.dice.percent(33))
        } else {
            replacement(
                &topology,
                &shards[self.dice.usize(..=shards.len() - count)..][..count],
                false,
            )
        };
        cluster.ask(self.dice.pick(topology.coordinators()), request);
    }

    /// Once the faults have ended, every change must end, and then one more must go through under load.
    fn finish(&mut self, sim: &mut Sim, clients: &mut Clients) -> Result<()> {
        sim.cluster.heal();
        sim.cluster.topology.nodes().for_each(|node| sim.cluster.start(node));
        await_the_end(sim).context("ending the changes")?;
        let before = sim.cluster.topology.layout().successions.len();
        sim.wait(recovery::PATIENCE, |sim| {
            self.ask(&mut sim.cluster, 0);
            let end = sim.now() + ms(1_000);
            clients.plan(sim.now(), end, &[]);
            clients.run_until(sim, end);
            await_the_end(sim)?;
            ensure!(
                sim.cluster.topology.layout().successions.len() > before,
                "no more has gone through"
            );
            Ok(())
        })
    }
}

pub(crate) fn await_the_end(sim: &mut Sim) -> Result<()> {
    let unaided_until = sim.now() + recovery::BOUND;
    sim.wait(recovery::PATIENCE, |sim| {
        clear_losses(sim);
        let topology = sim.cluster.topology.clone();
        if sim.now() > unaided_until {
            topology
                .groups()
                .iter()
                .for_each(|it| recovery::vouch_if_in_doubt(&mut sim.cluster, it));
        }
        let left = under_way(&sim.setup.topology);
        ensure!(left.is_empty(), "there is still {left:?}");
        has_no_leftovers(&mut sim.cluster)
    })
}
