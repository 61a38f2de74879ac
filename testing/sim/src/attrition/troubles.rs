//! What goes wrong with one shard in a round of `attrition`.

use ledgerline_model::{Group, GroupId, NodeId, Timestamp};
use ledgerline_protocol::{Message::Shard, ToShard};
use ledgerline_storage::Lane;

use crate::cluster::Cluster;
use crate::cluster::network::both_ways;
use crate::cluster::page_cache::PageCache;
use crate::cluster::platter::Directory;
use crate::{Agenda, Dice, Time, ms, trace};

pub struct Troubles {
    shard: Group,
    dice: Dice,
    agenda: Agenda<Step>,
    ripe_at: Time,
    needs_load_until: Time,
    layout: Timestamp,
    may_lose_a_disk: bool,
}

#[derive(Debug)]
enum Step {
    /// Until then, another program takes nearly all that the node frees.
    Crowd(NodeId, Time),
    /// It leaves some room, though too little for two tables.
    Relent(NodeId),
    Wipe(NodeId),
    Silence(GroupId),
    /// The shard's leader restarts, and its successor may have to wait for every read.
    Depose,
    MendReads,
    /// Some of the finishes that were held up arrive.
    Deliver,
}

impl Troubles {
    pub fn begin(cluster: &mut Cluster, shard: Group, mut dice: Dice) -> Self {
        let (now, node) = (cluster.now(), dice.pick(&shard.members));
        let mut it = Self {
            shard,
            agenda: Agenda::default(),
            ripe_at: now,
            needs_load_until: now,
            layout: cluster.topology.version(),
            may_lose_a_disk: true,
            dice,
        };
        match it.dice.u32(..10) {
            0..3 => it.crowd(cluster, node),
            3..5 => it.cut_off(cluster, node),
            5..8 => it.silence_a_decision_group(cluster),
            8 => it.rebuild_slowly(cluster, node),
            _ => {}
        }
        it
    }

    /// When the trouble has had time to do its harm.
    pub fn ripe_at(&self) -> Time {
        self.ripe_at
    }

    pub fn needs_load_until(&self) -> Time {
        self.needs_load_until
    }

    /// To be called every few milliseconds.
    pub fn act(&mut self, cluster: &mut Cluster) {
        let version = cluster.topology.version();
        if std::mem::replace(&mut self.layout, version) != version {
            self.meet_a_change(cluster);
        }
        while let Some((now, step)) = self.agenda.take_due(cluster.now()) {
            self.take(step, now, cluster);
        }
    }

    pub fn end(self, cluster: &mut Cluster) {
        for node in self.shard.members {
            let mut drive = cluster.host(node).drive.state();
            (drive.capacity_bytes, drive.page_cache) = (None, None);
        }
        (cluster.hold, cluster.held) = Default::default();
        cluster.heal();
    }

    /// After ten seconds the replica asks for a copy, for which it will delete its table.
    fn crowd(&mut self, cluster: &mut Cluster, node: NodeId) {
        self.ripe_at += ms(8_000) + self.dice.within(ms(12_000));
        trace!(cluster.now(), "FAULT: the disk of {node} is full until {:?}", self.ripe_at);
        self.agenda.add(cluster.now(), Step::Crowd(node, self.ripe_at));
        self.slow_down_copies(cluster, node);
    }

    fn cut_off(&mut self, cluster: &mut Cluster, node: NodeId) {
        trace!(cluster.now(), "FAULT: {node} is cut off from its shard");
        cluster.network.cut(&both_ways(&[node], &self.shard.members));
        self.needs_load_until += ms(1_000);
    }

    fn rebuild_slowly(&mut self, cluster: &mut Cluster, node: NodeId) {
        self.agenda.add(cluster.now(), Step::Wipe(node));
        self.may_lose_a_disk = false;
        self.slow_down_copies(cluster, node);
    }

    /// A real table takes minutes.
    fn slow_down_copies(&mut self, cluster: &mut Cluster, node: NodeId) {
        if self.dice.percent(75) {
            cluster.stall(node, &[Lane::Copy]);
        }
    }

    /// Its last finishes are held up, so that the shard parks intents. They come while leaders are taking over.
    fn silence_a_decision_group(&mut self, cluster: &mut Cluster) {
        let (group, members) =
            (self.dice.pick(cluster.topology.decision_groups()).id, self.shard.members);
        cluster.hold = Some(Box::new(move |(from, to), message| {
            !members.contains(&from)
                && members.contains(&to)
                && matches!(message.protocol(), Some(Shard(ToShard::Finish(it))) if it.attempt.group == group)
        }));
        self.needs_load_until += ms(1_000);
        self.agenda.add(self.needs_load_until, Step::Silence(group));
        self.ripe_at += ms(4_000);
        for _ in 0..self.dice.u32(2..=4) {
            self.agenda.add(self.ripe_at, Step::Depose);
            self.ripe_at += self.dice.span(ms(1_000), ms(3_000));
        }
    }

    fn meet_a_change(&mut self, cluster: &mut Cluster) {
        for node in cluster.topology.group(self.shard.id).members {
            if !self.shard.members.contains(&node) && self.dice.bool() {
                cluster.pause(node);
            }
        }
        if self.may_lose_a_disk && self.dice.percent(30) {
            self.may_lose_a_disk = false;
            let at = cluster.now() + self.dice.span(ms(1), ms(2_000));
            self.agenda.add(at, Step::Wipe(self.dice.pick(&self.shard.members)));
        }
    }

    fn take(&mut self, step: Step, now: Time, cluster: &mut Cluster) {
        let Self { shard, dice, agenda, .. } = self;
        if !matches!(step, Step::Crowd(..)) {
            trace!(now, "FAULT: {step:?}");
        }
        match step {
            Step::Crowd(node, until) => {
                fill(cluster, node, 99);
                agenda.add(now + ms(10), if now < until { step } else { Step::Relent(node) });
            }
            Step::Relent(node) => fill(cluster, node, dice.u64(65..90)),
            Step::Wipe(node) => {
                dice.pick(&[Cluster::crash, Cluster::cut_power])(cluster, node);
                cluster.swap_files(node, shard.id, Directory::default());
                cluster.start(node);
            }
            Step::Silence(group) => _ = cluster.silenced.insert(group),
            Step::Depose => {
                for node in shard.members {
                    let cache = PageCache::new(dice.span(ms(500), ms(5_000)), dice.fork());
                    cluster.host(node).drive.state().page_cache = Some(cache);
                    cluster.stall(node, &[Lane::Fetch]);
                }
                if let Some(leader) = cluster.leader(shard.id) {
                    cluster.crash(leader);
                    cluster.start(leader);
                }
                let stalls_for = dice.within(ms(1_500));
                agenda.add(now + stalls_for, Step::MendReads);
                agenda.add(now + stalls_for.saturating_sub(dice.within(ms(200))), Step::Deliver);
            }
            Step::MendReads => shard.members.into_iter().for_each(|node| cluster.stall(node, &[])),
            Step::Deliver => {
                for (link, bytes) in Vec::from_iter(cluster.held.extract_if(.., |_| dice.bool())) {
                    cluster.release(link, bytes);
                }
            }
        }
    }
}

fn fill(cluster: &mut Cluster, node: NodeId, percent: u64) {
    let mut drive = cluster.host(node).drive.state();
    drive.capacity_bytes = Some(drive.used_bytes() * 100 / percent);
}
