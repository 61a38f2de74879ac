//! Chooses the faults.
//!
//! Processes and links may fail in any number. Disks keep to the fault model: one of a group is in
//! question at a time, from when it is touched until it has been seen sound, and a flipped byte
//! counts until its node has read all of its data. The exception is a power cut, after which every
//! disk is whole but none can prove it.

use std::{thread, time::Duration};

use anyhow::Result;
use fastrand::Rng;
use ledgerline_model::{Group, GroupId, NodeId};

use crate::links::{Cut, Limp, Link};
use crate::machines::{Machines, Partition, Sickness};
use crate::say;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Kill,
    KillLeaders,
    KillMany,
    KillAll,
    Pause,
    Isolate,
    CutSomeLinks,
    CutOneWay,
    Split,
    Move,
    Reboot,
    RebootAll,
    RollBack,
    Wipe,
    FlipAByte,
}

/// Faults are dealt from a shuffled deck, so that even a short run has most kinds.
const DECK: [Fault; 19] = {
    use Fault::*;
    [
        Kill,
        Kill,
        KillLeaders,
        KillMany,
        KillAll,
        Pause,
        Pause,
        Isolate,
        Isolate,
        CutSomeLinks,
        CutOneWay,
        Split,
        Move,
        Reboot,
        RebootAll,
        RollBack,
        RollBack,
        Wipe,
        FlipAByte,
    ]
};

pub struct Nemesis {
    rng: Rng,
    deck: Vec<Fault>,
    /// Apart, so that a seed deals the same other faults as it would without these.
    limps: Rng,
    sicknesses: Rng,
}

impl Nemesis {
    pub fn new(rng: Rng) -> Self {
        Self {
            limps: rng.clone().fork(),
            sicknesses: rng.clone().fork().fork(),
            rng,
            deck: Vec::new(),
        }
    }

    /// Before one round of five, a leader falls sick while all else is well. Returns whether one has.
    pub fn perhaps_sicken(&mut self, machines: &mut Machines, leaders: &[Option<NodeId>]) -> bool {
        let rng = &mut self.sicknesses;
        let leader = rng.choice(leaders).copied().flatten();
        let Some(node) = leader.filter(|_| rng.u32(..5) == 0) else { return false };
        let sickness = if rng.bool() { Sickness::Starved } else { Sickness::Narrow };
        say!("{sickness:?} {}", names(machines, &[node]));
        machines.sicken(node, sickness);
        thread::sleep(Duration::from_millis(rng.u64(..1_500)));
        true
    }

    /// In one round of three, a leader's link is slow or lossy from a little before the first strike.
    pub fn perhaps_limp(&mut self, machines: &mut Machines, leaders: &[Option<NodeId>]) {
        let leader = self.limps.choice(leaders).copied().flatten();
        if let Some(node) = leader.filter(|_| self.limps.u32(..3) == 0) {
            let limp = if self.limps.bool() { Limp::Slow } else { Limp::Lossy };
            say!("{limp:?} link of {}", names(machines, &[node]));
            machines.limp(node, limp);
            // The handover that this causes may come before that strike, or during it.
            thread::sleep(Duration::from_millis(self.limps.u64(..1_500)));
        }
    }

    /// `leaders` is by group. The `ballast` shard has the most data, so its disks suffer the most.
    pub fn strike(
        &mut self,
        machines: &mut Machines,
        leaders: &[Option<NodeId>],
        ballast: GroupId,
    ) -> Result<Fault> {
        loop {
            if self.deck.is_empty() {
                self.deck = DECK.into();
                self.rng.shuffle(&mut self.deck);
            }
            let fault = self.deck.pop().expect("it was just filled");
            let mut strike = Strike { rng: &mut self.rng, machines, leaders, ballast, fault };
            if strike.carry_out()? {
                return Ok(fault);
            }
        }
    }

    /// Leaves as many nodes broken as the groups can spare, and returns whether there are any.
    /// A replica whose disk is in question does not count towards a majority.
    pub fn heal_majorities(&mut self, machines: &mut Machines) -> Result<bool> {
        let mut nodes: Vec<_> = machines.topology().nodes().collect();
        self.rng.shuffle(&mut nodes);
        let mut minority = Vec::new();
        for node in nodes.into_iter().filter(|&node| machines.is_broken(node)) {
            let counts = |it| !minority.contains(&it) && !machines.machine(it).is_in_question();
            let can_spare_it = |group: &Group| {
                let others = group.members.into_iter().filter(|&it| it != node && counts(it));
                others.count() >= group.members.quorums().majority()
            };
            if machines.topology().groups_of(node).all(can_spare_it) {
                minority.push(node);
            }
        }
        say!("heal all but {}", names(machines, &minority));
        machines.heal_all_but(&minority)?;
        Ok(!minority.is_empty())
    }
}

struct Strike<'a> {
    rng: &'a mut Rng,
    machines: &'a mut Machines,
    leaders: &'a [Option<NodeId>],
    ballast: GroupId,
    fault: Fault,
}

impl Strike<'_> {
    /// Returns false if the fault model does not allow it now.
    fn carry_out(&mut self) -> Result<bool> {
        let all: Vec<_> = self.machines.topology().nodes().collect();
        let node = self.victim();
        match self.fault {
            Fault::Kill => self.kill(&[node])?,
            Fault::KillLeaders => {
                self.kill(&Vec::from_iter(self.leaders.iter().flatten().copied()))?;
            }
            Fault::KillMany => {
                let many = self.about_half(&all);
                self.kill(&many)?;
            }
            Fault::KillAll => {
                say!("{:?}", self.fault);
                self.machines.kill_all()?;
            }
            Fault::Pause => {
                self.announce(&[node]);
                self.machines.pause(node);
            }
            Fault::Isolate => self.cut(&[node], both_ways(&[node], &all)),
            Fault::CutSomeLinks => {
                let fellows = Vec::from_iter(self.machines.fellows(node));
                let others = match self.rng.u32(..3) {
                    0 => vec![fellows[self.rng.usize(..fellows.len())]],
                    1 => all.into_iter().filter(|other| !fellows.contains(other)).collect(),
                    _ => self.about_half(&all),
                };
                self.cut(&[node], both_ways(&[node], &others));
            }
            Fault::CutOneWay if self.rng.bool() => self.cut(&[node], one_way(&[node], &all)),
            Fault::CutOneWay => self.cut(&[node], one_way(&all, &[node])),
            Fault::Split => {
                let side = match self.rng.bool() {
                    true => self.machines.topology().coordinators().to_vec(),
                    false => self.about_half(&all),
                };
                let rest = Vec::from_iter(all.into_iter().filter(|node| !side.contains(node)));
                self.cut(&side, both_ways(&side, &rest));
            }
            Fault::Move => {
                self.announce(&[node]);
                self.machines.kill(node)?;
                self.machines.change_address(node)?;
                self.machines.start(node)?;
            }
            Fault::RebootAll => {
                if all.iter().any(|&node| self.machines.machine(node).is_in_question()) {
                    return Ok(false);
                }
                say!("{:?}", self.fault);
                self.machines.kill_all()?;
                all.iter().try_for_each(|&node| self.machines.lose_witnesses(node))?;
            }
            Fault::Reboot | Fault::RollBack | Fault::Wipe | Fault::FlipAByte => {
                let Some(node) = self.disk_victim() else { return Ok(false) };
                self.harm_disk(node)?;
            }
        }
        Ok(true)
    }

    /// Most often a leader, and as often of the coordinators' groups as of the many shards.
    fn victim(&mut self) -> NodeId {
        let topology = self.machines.topology();
        let (deciding, shards) = topology.groups().split_at(1 + topology.decision_groups().len());
        let groups = if self.rng.bool() { deciding } else { shards };
        let group = &groups[self.rng.usize(..groups.len())];
        let (any, wants_leader) =
            (group.members[self.rng.usize(..group.members.len())], self.rng.u32(..3) > 0);
        self.leaders[usize::from(group.id.0)].filter(|_| wants_leader).unwrap_or(any)
    }

    fn disk_victim(&mut self) -> Option<NodeId> {
        let topology = self.machines.topology().clone();
        let mut wanted = Vec::new();
        if self.fault == Fault::RollBack {
            wanted.extend(topology.nodes().filter(|&node| self.machines.machine(node).has_backup));
            self.rng.shuffle(&mut wanted);
        }
        if self.rng.u32(..3) == 0 {
            wanted.push(topology.group(self.ballast).members[self.rng.usize(..3)]);
        }
        wanted.extend((0..8).map(|_| self.victim()));
        let is_trusted = |node| !self.machines.machine(node).is_in_question();
        wanted
            .into_iter()
            .find(|&node| is_trusted(node) && self.machines.fellows(node).all(is_trusted))
    }

    fn harm_disk(&mut self, node: NodeId) -> Result<()> {
        self.announce(&[node]);
        self.machines.kill(node)?;
        match self.fault {
            Fault::RollBack => {
                if !self.machines.machine(node).has_backup {
                    self.machines.back_up(node)?;
                    self.machines.start(node)?;
                    thread::sleep(Duration::from_millis(self.rng.u64(300..1_500)));
                    self.machines.kill(node)?;
                }
                self.machines.restore(node)?;
            }
            Fault::Wipe => self.machines.wipe(node)?,
            Fault::FlipAByte => self.machines.flip_a_byte(node, self.rng)?,
            _ => {}
        }
        // Without its witness, a node has no way to see that its disk has gone back in time.
        if self.fault == Fault::Reboot || self.rng.bool() {
            say!("  and its witness is lost");
            self.machines.lose_witnesses(node)?;
        }
        self.perhaps_restart(&[node])
    }

    fn kill(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.announce(nodes);
        nodes.iter().try_for_each(|&node| self.machines.kill(node))?;
        // For a roll-back, rounds from now.
        if let [node] = *nodes
            && let machine = self.machines.machine(node)
            && !machine.has_backup
            && !machine.is_in_question()
        {
            self.machines.back_up(node)?;
        }
        self.perhaps_restart(nodes)
    }

    /// At once, so that the next fault finds them in the middle of their recovery.
    fn perhaps_restart(&mut self, nodes: &[NodeId]) -> Result<()> {
        if self.rng.bool() {
            say!("  and restart at once");
            nodes.iter().try_for_each(|&node| self.machines.start(node))?;
        }
        Ok(())
    }

    fn cut(&mut self, side: &[NodeId], links: Vec<Link>) {
        let cut = [Cut::Hold, Cut::Lose, Cut::Reset][self.rng.usize(..3)];
        let (fault, count) = (self.fault, links.len());
        say!("{fault:?} {}: {cut:?} on {count} links", names(self.machines, side));
        let around = if let [node] = side { Some(*node) } else { None };
        self.machines.cut(Partition { links, cut, around, is_total: fault == Fault::Isolate });
    }

    fn about_half(&mut self, nodes: &[NodeId]) -> Vec<NodeId> {
        nodes.iter().copied().filter(|_| self.rng.bool()).collect()
    }

    fn announce(&self, nodes: &[NodeId]) {
        say!("{:?} {}", self.fault, names(self.machines, nodes));
    }
}

pub fn one_way(senders: &[NodeId], receivers: &[NodeId]) -> Vec<Link> {
    let pairs = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
    pairs.filter(|(from, to)| from != to).collect()
}

pub fn both_ways(these: &[NodeId], those: &[NodeId]) -> Vec<Link> {
    [one_way(these, those), one_way(those, these)].concat()
}

pub fn names(machines: &Machines, nodes: &[NodeId]) -> String {
    format!("[{}]", Vec::from_iter(nodes.iter().map(|&node| machines.name(node))).join(" "))
}
