//! One fault that never heals: a slow link, a link that flaps, or a node that keeps restarting.
//!
//! A cluster sells without any one link or node. So it must sell with one that half works, which is
//! harder, because such a part keeps giving signs of life. Some seeds take the part away outright, to
//! show that nothing more is demanded than that would give.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, Outcome, ReadRequest, Transaction};
use ledgerline_protocol::{RequestId, Response};

use crate::clients::ops;
use crate::cluster::network::{Link, both_ways};
use crate::cluster::{Cluster, platter::Directory};
use crate::recovery::{BOUND, write_everywhere};
use crate::{Agenda, Dice, SEATS, Sim, Time, ms, trace};

/// A leader that gave way asks for its group again after 30 s, and the fault outlasts that.
const LASTS: Duration = ms(42_000);
/// Every errand must succeed within [`BOUND`]. Once the fault is that old, three in four of each kind at
/// each coordinator must succeed within this time: four round trips of a link that is just good enough.
const USUALLY: Duration = ms(1_500);
const RETRY_AFTER: Duration = ms(50);

#[derive(Debug)]
enum Fault {
    Cut(Vec<Link>),
    Down(NodeId),
    /// The delay grows by `step` in each tenth of a second. If that is small, the link is never silent.
    Slow {
        links: Vec<Link>,
        delay: Duration,
        step: Duration,
    },
    Flaps(Vec<Link>, Rhythm),
    Restarts(NodeId, Loss, Rhythm),
}

/// The mean lengths of the spells.
#[derive(Clone, Copy, Debug)]
struct Rhythm {
    down: Duration,
    up: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Loss {
    Process,
    Power,
    Disk,
}

/// What one buyer wants of one coordinator. It is tried until it succeeds.
#[derive(Clone, Copy, Debug)]
struct Errand {
    kind: Kind,
    via: NodeId,
    began: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Sale,
    Read,
}

enum Step {
    /// The fault's step of this number.
    Fault(u32),
    Arrive,
    /// With the request to repeat, if its outcome is unknown.
    Try(Errand, Option<Ask>),
}

pub fn tell(sim: &mut Sim, dice: &mut Dice) -> Result<()> {
    sim.run_for(dice.span(ms(500), ms(4_000)));
    let fault = Fault::random(&mut sim.cluster, dice);
    trace!(sim.now(), "FAULT: {fault:?}");
    let since = sim.now();
    sell(sim, &fault, dice).with_context(|| format!("with {fault:?} since {since:?}"))
}

fn sell(sim: &mut Sim, fault: &Fault, dice: &mut Dice) -> Result<()> {
    let mut coordinators = sim.setup.topology.coordinators().to_vec();
    coordinators.retain(|&node| fault.node() != Some(node));
    let (start, gap) = (sim.now(), dice.span(ms(60), ms(500)));
    let mut agenda = Agenda::default();
    agenda.add(start, Step::Fault(0));
    agenda.add(start, Step::Arrive);
    let mut calls = BTreeMap::<RequestId, Errand>::new();
    let mut waits = BTreeMap::<(NodeId, Kind), Vec<Duration>>::new();
    let end = start + LASTS + 2 * BOUND;
    loop {
        if let Some(call) = sim.run_until(agenda.next_due().min(end)) {
            let errand = calls.remove(&call).expect("nobody else calls");
            let (response, waited) = (sim.response(call), sim.now() - errand.began);
            ensure!(waited <= BOUND, "after {waited:?}, {errand:?} has got {response:?}");
            match response {
                Some(Response::Decided(Outcome::Committed(_)) | Response::Read(_)) => {
                    let waits = waits.entry((errand.via, errand.kind)).or_default();
                    waits.extend((errand.began >= start + BOUND).then_some(waited));
                }
                _ => {
                    let is_unknown = matches!(response, None | Some(Response::Unavailable(_)));
                    let same = is_unknown.then(|| sim.history.call(call).ask.clone());
                    agenda.add(sim.now() + RETRY_AFTER, Step::Try(errand, same));
                }
            }
            continue;
        }
        match agenda.take_due(end) {
            Some((now, Step::Fault(number))) => {
                if let Some(pause) = fault.act(number, &mut sim.cluster, dice) {
                    agenda.add(now + pause, Step::Fault(number + 1));
                }
            }
            Some((began, Step::Arrive)) if began < start + LASTS => {
                let (kind, via) = (dice.pick(&[Kind::Sale, Kind::Read]), dice.pick(&coordinators));
                agenda.add(began, Step::Try(Errand { kind, via, began }, None));
                agenda.add(began + dice.within(gap), Step::Arrive);
            }
            Some((_, Step::Arrive)) => {}
            Some((_, Step::Try(errand, same))) => {
                let ask = same.unwrap_or_else(|| errand.kind.request(sim));
                calls.insert(sim.send(errand.via, ask, BOUND), errand);
            }
            None => break,
        }
    }
    ensure!(calls.is_empty(), "these have had no answer: {calls:?}");
    for ((via, kind), waits) in waits {
        let (slow, all) = (waits.iter().filter(|&&wait| wait > USUALLY).count(), waits.len());
        ensure!(
            slow <= all.div_ceil(4),
            "{kind:?} at {via}: {slow} of {all} took over {USUALLY:?}"
        );
    }
    Ok(())
}

impl Kind {
    fn request(self, sim: &mut Sim) -> Ask {
        if self == Self::Sale {
            let id = sim.new_id(0);
            return sim.history.add(Transaction {
                id,
                ops: write_everywhere(sim, id),
                basis: None,
            });
        }
        let seats = sim.setup.topology.store_named(SEATS).expect("every cluster has seats");
        let get = |shard| ops::get(&ops::partition_in(seats, shard, "block"), "1");
        Ask::Read(ReadRequest { snapshot: None, reads: (0..seats.shards.len()).map(get).collect() })
    }
}

impl Fault {
    fn random(cluster: &mut Cluster, dice: &mut Dice) -> Self {
        let (topology, node) = (cluster.topology.clone(), some_node(cluster, dice));
        let other = std::iter::repeat_with(|| some_node(cluster, dice)).find(|&other| {
            other != node
                && (topology.is_coordinator(node)
                    || topology.is_coordinator(other)
                    || topology.groups_of(node).any(|it| it.members.contains(&other)))
        });
        let mut links = both_ways(&[node], &[other.expect("the draws never end")]);
        links.truncate(dice.pick(&[1, 2, 2]));
        let rhythm =
            Rhythm { down: dice.span(ms(10), ms(4_000)), up: dice.span(ms(10), ms(4_000)) };
        match dice.u32(..20) {
            0 => Self::Cut(links),
            1 => Self::Down(node),
            2..9 => {
                let delay = dice.span(ms(50), ms(16_000));
                Self::Slow { links, delay, step: dice.pick(&[delay, delay, ms(50), ms(10)]) }
            }
            9..15 => Self::Flaps(links, rhythm),
            _ => {
                let loss = dice.pick(&[Loss::Process, Loss::Power, Loss::Disk]);
                Self::Restarts(node, loss, Rhythm { down: rhythm.down / 10, ..rhythm })
            }
        }
    }

    fn node(&self) -> Option<NodeId> {
        if let Self::Down(node) | Self::Restarts(node, ..) = self { Some(*node) } else { None }
    }

    /// Takes one step, and returns the pause before the next, if there is one.
    fn act(&self, number: u32, cluster: &mut Cluster, dice: &mut Dice) -> Option<Duration> {
        let goes_down = number.is_multiple_of(2);
        match *self {
            Self::Cut(ref links) => cluster.network.cut(links),
            Self::Down(node) => cluster.crash(node),
            Self::Slow { ref links, delay, step } => {
                cluster.network.delay(links, delay.min(step * (number + 1)));
            }
            Self::Flaps(ref links, _) if goes_down => cluster.network.cut(links),
            Self::Flaps(ref links, _) => cluster.network.mend(links),
            Self::Restarts(node, loss, _) if goes_down => loss.befall(node, cluster),
            Self::Restarts(node, ..) => cluster.start(node),
        }
        match *self {
            Self::Cut(_) | Self::Down(_) => None,
            Self::Slow { .. } => Some(ms(100)),
            Self::Flaps(_, Rhythm { down, up }) | Self::Restarts(_, _, Rhythm { down, up }) => {
                let mean = if goes_down { down } else { up };
                Some(mean / 2 + dice.within(mean))
            }
        }
    }
}

impl Loss {
    fn befall(self, node: NodeId, cluster: &mut Cluster) {
        if self == Self::Power {
            cluster.cut_power(node);
        } else {
            cluster.crash(node);
        }
        for group in cluster.topology.clone().groups_of(node).filter(|_| self == Self::Disk) {
            cluster.swap_files(node, group.id, Directory::default());
        }
    }
}

/// Leaders are the likeliest.
fn some_node(cluster: &mut Cluster, dice: &mut Dice) -> NodeId {
    let group = dice.pick(cluster.topology.groups());
    let leader = cluster.leader(group.id).filter(|_| dice.bool());
    leader.unwrap_or_else(|| dice.pick(&group.members))
}
