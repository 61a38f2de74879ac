//! Where a commit's time goes on twelve simulated coordinators, and what they send. No other program disturbs it.
//!
//! `cargo run --profile sim -p ledgerline-sim --example waits -- CHECKOUTS_A_SECOND LONGEST_SYNC_US [GROUPS ONE_WAY_US PACKET_US SLOWDOWN]`
//!
//! The last two are what a write to a peer costs a coordinator's thread, and how many times as long all metered work
//! takes. The counts are of half a second.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use anyhow::{Context, Result};
use ledgerline_history::Ask;
use ledgerline_model::status::{Histogram, Work};
use ledgerline_model::{Basis, NodeId, Outcome, Query, ReadRequest, Timestamp, Topology};
use ledgerline_model::{Transaction, doc, json::Canonical, ledger};
use ledgerline_node::Message;
use ledgerline_protocol::Message::{Coordinator, Shard};
use ledgerline_protocol::{RequestId, Response, ToCoordinator, ToShard};
use ledgerline_sim::{Dice, Pace, Setup, Shape, Sim, clients::ops, ms, us};

const WARM_UP_MS: u64 = 1_200;
const MEASURED_MS: u64 = 500;

fn main() -> Result<()> {
    let number = |at| Ok::<u64, anyhow::Error>(std::env::args().nth(at).context("usage")?.parse()?);
    let (rate, sync) = (number(1)?, us(number(2)?));
    let optional = |at, usual| if std::env::args().len() > at { number(at) } else { Ok(usual) };
    let (groups, network, packet) = (optional(3, 4)?, us(optional(4, 300)?), us(optional(5, 0)?));
    let slowdown = optional(6, 1)?;
    let shape = Shape {
        coordinators: 12,
        replicas: 12,
        decision_groups: groups as usize,
        shards: [24, 16, 10],
        ..Shape::default()
    };
    let mut setup = Setup::steady(shape);
    setup.pace = Pace { network, turn: us(150), log: sync, slowdown, ..setup.pace };
    // So that parcels begin during the warm-up.
    setup.tuning.catch_up_bytes = 1 << 18;
    let mut sim = Sim::formed(setup, Dice::new(1))?;
    sim.run_for(ms(1_000));
    (sim.cluster.packets.cost, sim.cluster.keeps_frames_whole) = (packet, true);
    let mut load = Load { dice: Dice::new(2), rate, sent: 0, reads: Vec::new(), sales: Vec::new() };
    load.run(&mut sim, WARM_UP_MS);

    let counts = Rc::new(RefCell::new(BTreeMap::<_, u64>::new()));
    let (counting, topology) = (counts.clone(), sim.setup.topology.clone());
    sim.cluster.hold = Some(Box::new(move |link, message| {
        *counting.borrow_mut().entry(kind(&topology, link.0, message)).or_default() += 1;
        false
    }));
    let (before, packets) = (histograms(&mut sim), sim.cluster.packets);
    load.sales.clear();
    load.run(&mut sim, MEASURED_MS);
    let inside =
        histograms(&mut sim).into_iter().map(|(name, it)| (name.into(), it.since(&before[name])));
    for (name, times) in inside.chain(load.waits(&sim)) {
        let (count, p99) = (times.count(), times.quantile(0.99).unwrap_or_default());
        println!(
            "{name:24} {count:7} mean {:8.2?} p99 {p99:8.1?}",
            times.sum() / count.max(1) as u32
        );
    }
    counts.borrow().iter().for_each(|(kind, count)| println!("{kind:16} {count:7} messages"));
    let (count, busy) = (sim.cluster.packets.count - packets.count, sim.cluster.packets.busy);
    let busy = (busy - packets.busy).div_duration_f64(ms(MEASURED_MS) * 12);
    if count > 0 {
        println!("coordinators     {count:7} packets, and a thread is {busy:.2} busy");
    }
    Ok(())
}

struct Load {
    dice: Dice,
    rate: u64,
    sent: u64,
    reads: Vec<RequestId>,
    /// Each with whether it is interactive.
    sales: Vec<(RequestId, bool)>,
}

impl Load {
    /// One buyer in twelve wants a seat that another has just asked for, and there is a read for every ten.
    /// One in fifty is interactive. Of those, a tenth want a seat that was sold before their snapshot, and a tenth after it.
    fn run(&mut self, sim: &mut Sim, for_ms: u64) {
        let (topology, until) = (sim.setup.topology.clone(), sim.now() + ms(for_ms));
        while sim.now() < until {
            self.sent += 1;
            let back = if self.dice.percent(8) { self.dice.u64(1..=self.rate / 20) } else { 0 };
            let snapshot = self.old_snapshot(sim).filter(|_| self.sent.is_multiple_of(50));
            let back = match self.sent % 500 {
                0 => (self.rate / 2) | 1,
                250 => (self.rate / 10) | 1,
                _ => back,
            };
            let seat = self.sent.saturating_sub(back);
            let (block, seat) = (format!("block-{}", seat % 2_000), seat.to_string());
            if self.sent.is_multiple_of(10) {
                let read = ReadRequest { snapshot: None, reads: vec![ops::get(&block, "0")] };
                self.reads.push(sim.send(topology.coordinators()[11], Ask::Read(read), ms(5_000)));
            }
            let account = ops::open(&format!("buyer-{}", self.sent), false);
            let order = format!("\"{:0640}\"", self.sent);
            let order = doc::Change::Put(Canonical::trusted(&order).into());
            let order = ops::doc(&format!("buyer-{}", self.sent), "order", order, None);
            let basis = snapshot.map(|snapshot| {
                let balance = ledger::Query::Balance {
                    account: format!("buyer-{}", self.sent).as_str().into(),
                };
                Basis::new(
                    snapshot,
                    vec![ops::get(&block, &seat), ops::read(Query::Ledger(balance))],
                )
            });
            let (id, ops) = (sim.new_id(0), vec![ops::take(&block, &seat, "sold"), account, order]);
            let sale = sim.history.add(Transaction { id, ops, basis });
            let leader = topology.group(topology.decision_group_of(id)).members[0];
            self.sales.push((sim.send(leader, sale, ms(5_000)), snapshot.is_some()));
            sim.run_for(us(1_000_000 / self.rate));
        }
    }

    /// That of a read which was sent 0.2 s ago.
    fn old_snapshot(&self, sim: &Sim) -> Option<Timestamp> {
        match sim.response(*self.reads.iter().nth_back(self.rate as usize / 50)?)? {
            Response::Read(it) => Some(it.snapshot),
            _ => None,
        }
    }

    /// What the buyers who have been answered have waited, by their kind and their outcome.
    fn waits(&self, sim: &Sim) -> BTreeMap<String, Histogram> {
        let mut waits = BTreeMap::<_, Histogram>::new();
        for &(sale, is_interactive) in &self.sales {
            let call = sim.history.call(sale);
            let Some((answered, Response::Decided(outcome))) = &call.answer else { continue };
            let end = match outcome {
                Outcome::Committed(_) => "won".into(),
                Outcome::Aborted { reason, .. } => format!("{reason:?}"),
            };
            let name = format!("{} {end}", if is_interactive { "read," } else { "plain," });
            waits.entry(name).or_default().record(answered.at - call.sent.at);
        }
        waits
    }
}

fn kind(topology: &Topology, from: NodeId, message: &Message) -> &'static str {
    match (message, message.protocol()) {
        (Message::Replica(Topology::CATALOG, _), _) => "catalog",
        (Message::Replica(_, it), _) if topology.is_coordinator(from) => it.kind(),
        (Message::Replica(..), _) => "within shards",
        (_, Some(Shard(ToShard::Tally(..)))) => "tallies",
        (_, Some(Coordinator(ToCoordinator::Stamp { .. } | ToCoordinator::Stamped { .. }))) => {
            "catalog"
        }
        (_, Some(Coordinator(ToCoordinator::Pledges(_)))) => "catalog",
        _ => "other",
    }
}

fn histograms(sim: &mut Sim) -> BTreeMap<&'static str, Histogram> {
    let mut sums = BTreeMap::<_, Histogram>::new();
    let mut add = |name, times: &Histogram| sums.entry(name).or_default().merge(times);
    for status in sim.setup.topology.clone().nodes().filter_map(|it| sim.cluster.status(it)) {
        add("read", &status.reads);
        for replica in status.replicas {
            match replica.work {
                Work::Decision(stats) => {
                    add("decision sync", &replica.storage.log_syncs);
                    add("validate", &stats.validate);
                    add("timestamp", &stats.timestamp);
                    add("total", &stats.total);
                    add("undo", &stats.undo);
                    stats.waits.by_name().into_iter().for_each(|(name, times)| add(name, times));
                }
                Work::Shard(stats) => {
                    add("shard sync", &replica.storage.log_syncs);
                    add("held", &stats.held);
                }
                Work::Catalog { .. } => {}
            }
        }
    }
    sums
}
