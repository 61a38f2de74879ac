//! The `tangle` story: messages of chosen kinds are held back on chosen links, while leaders change
//! and linger. It looks for wrong answers in narrow races, and makes no demand on time.

mod grudge;

use std::{cell::RefCell, rc::Rc, time::Duration};

use anyhow::{Context, Result};
use ledgerline_model::cluster::Retention;
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_node::Message;
use ledgerline_protocol::codec;
use ledgerline_storage::Lane;

use self::grudge::{Grudge, Kind};
use crate::clients::{Clients, Everyday, Tiny};
use crate::cluster::network::{Link, Weather, both_ways};
use crate::cluster::page_cache::PageCache;
use crate::{Agenda, Dice, Setup, Shape, Sim, Time, group_size, ms, trace, us};

struct Tangle {
    sim: Sim,
    clients: Clients,
    dice: Dice,
    agenda: Agenda<Step>,
    /// Shared with the cluster's sieve.
    grudges: Rc<RefCell<Vec<Grudge>>>,
    /// What this run picks from, with their weights.
    kinds: Vec<(Kind, u32)>,
    groups: Vec<(GroupId, u32)>,
    longest_grudge: Duration,
    /// Of the messages that were held.
    percent_lost: u32,
}

enum Step {
    Grudge,
    Depose,
    Hold(Grudge),
    Release,
    Stall(NodeId, Time),
    Unstall(NodeId),
    Mend(Vec<Link>),
    Resume(NodeId),
    Start(NodeId),
}

pub fn tell(seed: u64) -> Result<Sim> {
    let mut dice = Dice::new(seed ^ 0x7a6e_6731);
    let setup = setup(group_size(seed), &mut dice);
    trace!(Time::ZERO, "{setup:?}");
    let sim = Sim::formed(setup, dice.fork()).context("forming the cluster")?;
    let mut tangle = Tangle::new(sim, dice);
    let end = tangle.plan();
    while tangle.sim.now() < end {
        tangle.clients.run_until(&mut tangle.sim, tangle.agenda.next_due().min(end));
        while let Some((now, step)) = tangle.agenda.take_due(tangle.sim.now()) {
            tangle.take(step, now);
        }
    }
    let Tangle { mut sim, .. } = tangle;
    sim.cluster.hold = None;
    for (link, bytes) in std::mem::take(&mut sim.cluster.held) {
        sim.cluster.release(link, bytes);
    }
    sim.finish().map(|()| sim)
}

fn setup(replicas: usize, dice: &mut Dice) -> Setup {
    let mut retention = Retention::default();
    if dice.percent(20) {
        retention.versions_s = dice.u64(1..=3);
    }
    if dice.percent(15) && !crate::claiming::is_told() {
        retention.outcomes_s = dice.u64(1..=4);
    }
    let shape = Shape {
        coordinators: replicas + dice.pick(&[0, 1, 2]),
        replicas,
        decision_groups: dice.pick(&[2, 2, 3]),
        shards: [dice.usize(1..=2), dice.pick(&[0, 1, 1, 2]), 0],
        retention,
    };
    let (random, mut setup) = (Setup::random(dice, replicas), Setup::steady(shape));
    setup.pace.network = dice.span(us(100), ms(3));
    setup.pace.log = dice.span(us(500), ms(10));
    match dice.u32(..3) {
        0 => setup.tuning = random.tuning,
        1 => (setup.tuning.slice_work, setup.tuning.long_walk) = (random.tuning.slice_work, 0),
        _ => {}
    }
    setup
}

impl Tangle {
    fn new(mut sim: Sim, mut dice: Dice) -> Self {
        let topology = sim.setup.topology.clone();
        if dice.percent(15) {
            for node in topology.nodes() {
                let cache = PageCache::new(dice.span(ms(100), ms(2_000)), dice.fork());
                sim.cluster.host(node).drive.state().page_cache = Some(cache);
            }
        }
        let clients = match dice.percent(80) {
            true => Clients::new(&mut sim, Tiny::new, dice.fork()),
            false => Clients::new(&mut sim, Everyday::new, dice.fork()),
        };
        let clients = if dice.bool() { clients.curious() } else { clients };
        if dice.percent(25) {
            sim.cluster.network.weather = Weather::random(&mut dice);
        }
        let grudges = Rc::new(RefCell::new(Vec::<Grudge>::new()));
        let (active, mut own) = (grudges.clone(), dice.fork());
        sim.cluster.hold = Some(Box::new(move |link, message| {
            active.borrow().iter().any(|it| it.fits(link, message) && own.percent(it.percent))
        }));
        Self {
            kinds: dice.swarm(&Kind::WEIGHTED),
            groups: dice.swarm(&Vec::from_iter(topology.groups().iter().map(|it| it.id))),
            longest_grudge: dice.span(ms(20), ms(1_500)),
            percent_lost: dice.pick(&[0, 0, 10, 50]),
            agenda: Agenda::default(),
            sim,
            clients,
            dice,
            grudges,
        }
    }

    /// Returns when the faults end.
    fn plan(&mut self) -> Time {
        let Self { dice, agenda, .. } = self;
        let (start, lasts) = (self.sim.now(), dice.span(ms(2_000), ms(8_000)));
        let mut moments = Vec::new();
        for _ in 0..dice.scale(1, 24) - 1 {
            let at = start + dice.within(lasts);
            agenda.add(at, Step::Depose);
            moments.extend([at, at + dice.span(ms(200), ms(800))]);
        }
        for _ in 0..dice.scale(4, 200) {
            let at = start + dice.within(lasts);
            agenda.add(at, Step::Grudge);
            moments.extend(dice.percent(30).then_some(at));
        }
        agenda.add(start, Step::Release);
        self.clients.plan(start, start + lasts, &moments);
        start + lasts
    }

    fn take(&mut self, step: Step, now: Time) {
        let cluster = &mut self.sim.cluster;
        match step {
            Step::Grudge => self.bear_a_grudge(now),
            Step::Depose => self.depose(now),
            Step::Hold(grudge) => self.hold([grudge]),
            Step::Release => self.release(now),
            Step::Stall(node, until) => {
                cluster.stall(node, &[Lane::Log]);
                self.agenda.add(until, Step::Unstall(node));
            }
            Step::Unstall(node) => cluster.stall(node, &[]),
            Step::Mend(links) => cluster.network.mend(&links),
            Step::Resume(node) => cluster.resume_unaware(node, ms(60_000)),
            Step::Start(node) => cluster.start(node),
        }
    }

    fn hold(&self, grudges: impl IntoIterator<Item = Grudge>) {
        self.grudges.borrow_mut().extend(grudges);
    }

    fn bear_a_grudge(&mut self, now: Time) {
        let Self { dice, sim, .. } = self;
        let (kind, of) =
            (dice.pick_weighted(&self.kinds), dice.pick(sim.setup.topology.groups()).id);
        let all = Vec::from_iter(sim.setup.topology.nodes());
        let node = sim.cluster.leader(of).unwrap_or_else(|| dice.pick(&all));
        let (from, to) = dice.pick(&[(Some(node), None), (None, Some(node)), (None, None)]);
        let (group, percent) = ((kind == Kind::Raft).then_some(of), dice.pick(&[10, 50, 100, 100]));
        let until = now + dice.span(ms(5), self.longest_grudge);
        let grudge = Grudge { kind, group, from, to, percent, until };
        trace!(now, "FAULT {grudge:?}");
        self.hold([grudge]);
    }

    fn release(&mut self, now: Time) {
        let (cluster, mut grudges) = (&mut self.sim.cluster, self.grudges.borrow().clone());
        grudges.retain(|it| it.until > now);
        let mut held = std::mem::take(&mut cluster.held);
        if self.dice.bool() {
            self.dice.shuffle(&mut held);
        }
        for (link, bytes) in held {
            let message: Message = codec::decode(&bytes).expect("it was encoded");
            if grudges.iter().any(|it| it.fits(link, &message.clone().plain())) {
                cluster.held.push((link, bytes));
            } else if !self.dice.percent(self.percent_lost) {
                cluster.release(link, bytes);
            }
        }
        self.grudges.replace(grudges);
        self.agenda.add(now + self.dice.span(ms(2), ms(30)), Step::Release);
    }

    fn depose(&mut self, now: Time) {
        let (topology, is_sly) = (self.sim.setup.topology.clone(), self.dice.percent(60));
        let group = match is_sly {
            true => self.dice.pick(topology.shards()).id,
            false => self.dice.pick_weighted(&self.groups),
        };
        let Some(node) = self.sim.cluster.leader(group) else { return };
        trace!(now, "FAULT depose {node} of {group}");
        if is_sly {
            self.depose_slyly(node, group, now)
        } else {
            self.depose_bluntly(node, group, now)
        }
    }

    /// One coordinator knows the successor and has early timestamps. The others read at the old leader.
    fn depose_slyly(&mut self, node: NodeId, shard: GroupId, now: Time) {
        let topology = self.sim.setup.topology.clone();
        let deciding = self.dice.pick(topology.decision_groups()).id;
        let knows = self.sim.cluster.leader(deciding).unwrap_or(NodeId(0));
        let fenced = now + self.dice.span(ms(100), ms(450));
        let late = fenced + self.dice.span(ms(20), ms(300));
        for &it in topology.coordinators() {
            self.hold([Grudge::new(Kind::Fence, fenced).to(it)]);
            self.hold((it != knows).then(|| Grudge::new(Kind::Leads, late).to(it)));
        }
        self.hold([Grudge::new(Kind::Superseded, late).to(node)]);
        self.hold(Grudge::around(node, shard, late));
        self.hint_gone(node, shard);
        if self.dice.percent(70) {
            let (asks, answers) =
                (Grudge::new(Kind::Stamp, late), Grudge::new(Kind::Stamped, late));
            let stamps = self.dice.pick(&[asks.from(knows), answers.to(knows)]);
            self.agenda.add(now + self.dice.within(fenced - now), Step::Hold(stamps));
        } else if let Some(catalog) = self.sim.cluster.leader(Topology::CATALOG) {
            self.agenda.add(fenced - ms(2), Step::Stall(catalog, late));
        }
        self.clients.plan_arrivals(self.dice.scale(16, 256), now, late);
    }

    fn depose_bluntly(&mut self, node: NodeId, group: GroupId, now: Time) {
        let topology = self.sim.setup.topology.clone();
        let members = topology.group(group).members;
        let until = now + self.dice.span(ms(300), ms(1_500));
        if self.dice.bool() {
            // Somebody does not hear of the successor.
            let late = until + self.dice.within(ms(500));
            let deaf = self.dice.pick(topology.coordinators());
            self.hold([Grudge::new(Kind::Leads, late).to(deaf)]);
            self.hold([Kind::Superseded, Kind::Reminder].map(|it| Grudge::new(it, late).to(node)));
        }
        match self.dice.u32(..6) {
            0 => {
                self.sim.cluster.crash(node);
                self.agenda.add(now + self.dice.span(ms(10), ms(800)), Step::Start(node));
            }
            1 => {
                let links = both_ways(&[node], &members);
                self.sim.cluster.network.cut(&links);
                self.agenda.add(until, Step::Mend(links));
            }
            way => {
                self.hold(Grudge::around(node, group, until));
                if way <= 3 {
                    self.hint_gone(node, group);
                } else if way == 4 {
                    self.sim.cluster.pause(node);
                    self.agenda.add(now + self.dice.span(ms(200), ms(900)), Step::Resume(node));
                }
            }
        }
        if self.dice.percent(20) {
            let until = now + self.dice.span(ms(20), ms(600));
            self.agenda.add(now, Step::Stall(self.dice.pick(&members), until));
        }
    }

    /// The successor then comes at once, while the old leader serves on.
    fn hint_gone(&mut self, node: NodeId, group: GroupId) {
        let members = self.sim.setup.topology.group(group).members;
        members.into_iter().for_each(|peer| self.sim.cluster.hint_gone(node, peer));
    }
}
