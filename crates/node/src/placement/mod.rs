//! Which replica leads each group.
//!
//! Raft replaces a leader that has fallen silent. One that keeps its followers would lead for ever,
//! however badly it served. So five times a second each leader measures its own *health*: whom it can
//! reach, and how long a transaction waits for the network, a CPU and the disk. If that is poor, it has
//! its followers measure theirs, and the policy compares.
//!
//! - `prober`, `ranging`, `cpu` and `disk` measure;
//! - `policy` decides, by those measures and by `precedence`;
//! - `hand_back` finds a safe moment for a shard's return to its preferred leader;
//! - `heir` has a shard's leader go on serving until its heir has nearly all of the log;
//! - this file carries their messages, and transfers leadership.

mod cpu;
mod disk;
mod hand_back;
mod heir;
mod policy;
mod precedence;
mod prober;
mod ranging;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{Group, GroupId, GroupKind, NodeId, Topology};
use ledgerline_protocol::distances::FARTHEST;
use ledgerline_protocol::{Clock, Every, Moment, probe, timing::BRANCH_WAIT};
use ledgerline_replica::{Fitness, Replica, Round};
use ledgerline_storage::Fault;
use serde::{Deserialize, Serialize};

use self::cpu::CpuMeter;
use self::disk::{DiskDelay, read_delay};
use self::hand_back::{HandBack, Offer};
use self::heir::{Heir, Step};
use self::policy::{Health, Policy, Reason};
use self::precedence::{Load, Precedence};
use self::prober::{FOLLOWERS_FRESH_ROUNDS, FRESH_ROUNDS, Gaps, Pong, Prober};
use self::ranging::{Ranging, other_zone};
use crate::role::Role;

/// The policy needs five or six rounds to act, and should do so in little over a second.
const ROUND: Duration = Duration::from_millis(200);
/// How often the disks are sampled, and the policy is asked.
const TICK: Duration = Duration::from_millis(20);
/// A longer round trip is no better evidence, and may be an answer to this node's previous life.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// A follower measures for this long after a question, so that it does not depend on the leader's link.
const ASKED_ROUNDS: u32 = 3;
/// Leading may make a read wait this long. Beyond it the disk is to blame: the request has been refused
/// by then, so to change leader every few seconds is no worse than to keep this one.
const HUNG_READ: Duration = BRANCH_WAIT;
/// A shard's handover waits so long at most for the log to take its leader's [farewell](ledgerline_protocol::closing).
const FAREWELL_PATIENCE: Duration = Duration::from_millis(100);
/// With these, its own link may be why a leader is outdone. It is half of the policy's margin.
const SLOW_ROUND_TRIPS: Duration = Duration::from_millis(20);

/// Each goes with a group: the one that is pinged or checked, or else the sender's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Signal {
    /// With the time by the sender's clock.
    Ping(Moment),
    Pong {
        sent: Moment,
        /// How much of the round trip may have been the fault of the node that answers.
        held_ms: u16,
        disk_ms: u16,
        leads: bool,
    },
    /// From a leader to its followers: say how you do, and keep measuring for a while.
    Compare {
        round: u64,
        thorough: bool,
        /// The leader's reads are slow, so try yours.
        with_reads: bool,
        /// The groups that it has trouble with.
        suspects: Vec<GroupId>,
    },
    Report(u64, Health),
    /// For `hand_back`. From a shard's leader to the preferred one, and back.
    Offer(Offer),
    Accept(Offer),
    /// Have you still a majority? Only a leader that has one answers.
    Check(Offer),
    Intact(Offer),
    /// It needs cluster version 18.
    ReportWithLoad(u64, Health, Load),
}

pub struct Placement {
    topology: Arc<Topology>,
    me: NodeId,
    now: Moment,
    next_round: Moment,
    ticks: Every,
    cpu: CpuMeter,
    prober: Prober,
    ranging: Ranging,
    /// How many decision groups the node led when this round began.
    groups_led: u16,
    /// To whom it last handed each, and in which round.
    departures: BTreeMap<GroupId, (NodeId, u64)>,
    replicas: BTreeMap<GroupId, Watched>,
    hand_back: HandBack,
    /// Whom this node's shard is to be handed to.
    shards_heir: Option<Heir>,
    /// On a coordinator: who has asked for a check, and the round of confirmation that will answer it.
    checks: BTreeMap<(GroupId, NodeId), (Offer, Round)>,
    /// Each may be for this node itself.
    signals: Vec<(NodeId, GroupId, Signal)>,
}

/// What is kept for each of the node's replicas.
struct Watched {
    policy: Policy,
    asked: Option<Asked>,
    /// What the disk would cost this replica as a leader, and what it costs whoever it follows. A
    /// follower goes on logging when its table is overfull, so only its writes to the log hold others up.
    disk: DiskDelay,
    log: DiskDelay,
}

impl Watched {
    fn new(group: &Group, topology: &Topology, me: NodeId) -> Self {
        let needed = prober::needed_by(group, topology).count() as u16;
        let policy = Policy::new(group.kind, Precedence::of(group, topology.ranks(), me), needed);
        let (disk, log) = Default::default();
        Self { policy, asked: None, disk, log }
    }
}

/// The leader has had this follower measure.
#[derive(Clone, Copy)]
struct Asked {
    rounds_left: u32,
    thorough: bool,
}

fn whole_ms(duration: Duration) -> u16 {
    duration.as_millis().try_into().unwrap_or(u16::MAX)
}

fn is_shard(group: &Group) -> bool {
    matches!(group.kind, GroupKind::Shard { .. })
}

impl Placement {
    pub fn new(topology: Arc<Topology>, me: NodeId, clock: Clock) -> Self {
        let watch = |group: &Group| (group.id, Watched::new(group, &topology, me));
        Self {
            replicas: topology.groups_of(me).map(watch).collect(),
            prober: Prober::new(),
            ranging: Ranging::default(),
            groups_led: 0,
            departures: BTreeMap::new(),
            cpu: CpuMeter::new(clock),
            now: clock.now,
            next_round: clock.now,
            ticks: Every::new(TICK),
            hand_back: HandBack::default(),
            shards_heir: None,
            checks: BTreeMap::new(),
            signals: Vec::new(),
            topology,
            me,
        }
    }

    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        let mut earlier = std::mem::take(&mut self.replicas);
        for group in topology.groups_of(self.me) {
            let mut watched = earlier
                .remove(&group.id)
                .unwrap_or_else(|| Watched::new(group, &topology, self.me));
            watched.policy.set_needed(prober::needed_by(group, &topology).count() as u16);
            watched.policy.set_precedence(Precedence::of(group, topology.ranks(), self.me));
            if topology.layout().homes != self.topology.layout().homes {
                watched.policy.end_rest();
            }
            self.replicas.insert(group.id, watched);
        }
        self.topology = topology;
    }

    pub fn set_clock(&mut self, clock: Clock) {
        self.now = clock.now;
        self.cpu.begin_turn(clock);
    }

    pub fn expect_turn(&mut self, due: Moment) {
        self.cpu.expect_turn(due);
    }

    pub fn record_turn(&mut self, wall: Duration, cpu: Duration, has_backlog: bool) {
        self.cpu.end_turn(wall, cpu, has_backlog);
    }

    pub fn note_vote(&mut self, shard: GroupId, leader: NodeId) {
        self.prober.note_vote(shard, leader);
    }

    /// The coordinator has had to ask who leads the group, so some answer is overdue.
    pub fn note_doubt(&mut self, group: GroupId) {
        self.prober.suspect(group);
    }

    pub fn turn(&mut self, role: &mut Role, mut send: impl FnMut(NodeId, GroupId, Signal)) {
        if self.ticks.is_due(self.now) {
            role.replicas_here().for_each(|replica| self.tick(replica));
        }
        if self.is_round_due(role) {
            self.next_round = self.now + ROUND;
            self.cpu.begin_round();
            self.prober.begin_round();
            let is_fetching = matches!(role, Role::Store(shard) if shard.is_fetching());
            // A node that leads several decision groups would be less busy for handing one back.
            let is_led = |replica: &&mut Replica| {
                replica.is_leader() && replica.group() != Topology::CATALOG
            };
            let is_overtasked = role.replicas().filter(is_led).count() > 1;
            // One that is being handed over has no heirs, and counts at its successor.
            let kept = role.replicas().filter(is_led).filter(|it| it.heirs().is_some()).count();
            self.groups_led = if matches!(role, Role::Coordinator(_)) { kept as u16 } else { 0 };
            self.share_distances(role);
            if matches!(role, Role::Coordinator(it) if it.is_healing()) {
                self.watched(Topology::CATALOG).policy.restart_probations(|_| true);
            }
            // The preferred leader would wait afresh, so a stand-in must have its time to give outcomes.
            if let Role::Coordinator(it) = role {
                it.groups_about_to_serve()
                    .for_each(|it| self.watched(it).policy.restart_probations(|_| true));
            }
            role.replicas()
                .for_each(|replica| self.begin_round(replica, is_fetching, is_overtasked));
        }
        self.answer_checks(role);
        while let Some((to, group, signal)) = self.signals.pop() {
            if to == self.me {
                self.handle_signal(to, group, signal, role);
            } else {
                send(to, group, signal);
            }
        }
    }

    /// A coordinator that leads nothing pings for this alone, since the calls that it passes on take as long as any.
    fn share_distances(&mut self, role: &mut Role) {
        let catalog = self.topology.group(Topology::CATALOG);
        if matches!(role, Role::Coordinator(_))
            && self.groups_led == 0
            && !self.topology.layout().homes.is_empty()
        {
            self.signals.extend(catalog.members.map(|to| (to, catalog.id, Signal::Ping(self.now))));
        }
        if !self.ranging.has_ranged() {
            return;
        }
        let distances = self.ranging.distances(&self.topology, self.me, self.now);
        self.hand_back.distance = self.ranging.farthest();
        for replica in role.replicas() {
            replica.set_reach(distances.reach(self.topology.group(replica.group())));
        }
        if let Role::Coordinator(coordinator) = role {
            coordinator.set_reach(distances.reach(catalog));
        }
    }

    pub fn hand_the_shard_over(&mut self, role: &mut Role) -> Result<(), Fault> {
        let (Some(mut heir), Role::Store(shard)) = (self.shards_heir.take(), role) else {
            return Ok(());
        };
        if !shard.replica.is_still_an_heir(heir.node) {
            return Ok(());
        }
        let is_of_use = shard.is_serving()
            && !shard.replica.is_held_up()
            && self.watched(shard.replica.group()).policy.is_of_use();
        let (fitness, lack) =
            (shard.replica.fitness_of(heir.node), shard.replica.lack_of(heir.node));
        heir.largest_unlogged_bytes = shard.largest_unlogged_bytes();
        match heir.step(fitness, lack, is_of_use, self.now) {
            Step::GiveUp => {}
            Step::Wait => self.shards_heir = Some(heir),
            Step::BidFarewell { since } => {
                let waited = (self.now - since).max(shard.replica.disk_wait());
                if shard.bid_farewell()? || waited >= FAREWELL_PATIENCE {
                    shard.replica.transfer_leadership(heir.node);
                } else {
                    self.shards_heir = Some(heir);
                }
            }
        }
        Ok(())
    }

    /// A shard's leader pings with the nearest heartbeat.
    fn is_round_due(&self, role: &mut Role) -> bool {
        match role.shard().filter(|it| it.is_leader()) {
            Some(leader) => self.now + TICK >= self.next_round && leader.is_about_to_beat(),
            None => self.now >= self.next_round,
        }
    }

    pub fn handle_signal(&mut self, from: NodeId, id: GroupId, signal: Signal, role: &mut Role) {
        let topology = self.topology.clone();
        let Some(group) = topology.find_group(id) else { return };
        let is_member = group.members.contains(&from);
        match (signal, role.replica(id)) {
            // One that doubts its disk is of no use to anyone, except that a shard's answers roll calls.
            (Signal::Ping(sent), Some(replica))
                if replica.term().is_some() || is_shard(group) && !is_member =>
            {
                let (held_ms, leads) = (whole_ms(self.cpu.longest_hold()), replica.is_serving());
                let disk_ms = self.replicas[&id].log.ms;
                self.signals.push((from, id, Signal::Pong { sent, held_ms, disk_ms, leads }));
            }
            (Signal::Pong { sent, held_ms, disk_ms, leads }, _) => {
                let mut excused =
                    Duration::from_millis(held_ms.into()) + self.cpu.own_share_of_round_trip();
                let zone = other_zone(&topology, self.me, from);
                if let Some(zone) = zone.filter(|_| is_member && sent <= self.now) {
                    self.ranging.note_pong(from, zone, self.now - sent, self.now);
                    // Whoever has named homes has chosen these distances, so they are no illness.
                    if !topology.layout().homes.is_empty() {
                        excused += FARTHEST;
                    }
                }
                let took = (self.now - sent).saturating_sub(excused);
                let (sent, took) = (sent.min(self.now), took.min(LONGEST_ROUND_TRIP));
                self.prober.note_pong(group, from, Pong { leads, sent, took, disk_ms });
            }
            (Signal::Compare { round, thorough, with_reads, suspects }, Some(replica))
                if is_member =>
            {
                for suspect in
                    prober::needed_by(group, &topology).filter(|it| suspects.contains(&it.id))
                {
                    self.prober.stop_presuming(suspect.id);
                }
                let reads = read_delay(replica, with_reads);
                let mut health = self.health(replica, reads, FOLLOWERS_FRESH_ROUNDS);
                // A decision leader with gaps is about to hand over, to a disk that nobody has tried.
                let may_inherit = thorough
                    && matches!(group.kind, GroupKind::Decision)
                    && replica.has_table()
                    && replica.table().runs().next().is_some();
                if (with_reads || may_inherit) && !replica.is_leader() {
                    replica.try_read();
                }
                if replica.fitness() == Fitness::Hollow {
                    health.lacks_quorum =
                        !self.prober.has_majority_without(group, from, FOLLOWERS_FRESH_ROUNDS);
                }
                let report = if topology.layout().versions.active >= ClusterVersion::FOLLOWERS_LOADS
                {
                    let groups = health.load.groups + self.groups_rested_from(id);
                    Signal::ReportWithLoad(round, health, Load { groups, ..health.load })
                } else {
                    Signal::Report(round, health)
                };
                self.signals.push((from, id, report));
                self.watched(id).asked = Some(Asked { rounds_left: ASKED_ROUNDS, thorough });
                self.ping_for(group, thorough);
            }
            (Signal::ReportWithLoad(asked, theirs, mut load), _) => {
                // A follower counts its groups once a round, and only when it has been elected.
                let untold =
                    self.departures.values().filter(|it| it.0 == from && asked <= it.1 + 2);
                load.groups = load.groups.saturating_add(untold.count() as u16);
                self.handle_signal(
                    from,
                    id,
                    Signal::Report(asked, Health { load, ..theirs }),
                    role,
                );
            }
            (Signal::Report(asked, theirs), Some(replica)) if is_member => {
                let my_gaps = self.prober.gaps(group, &topology, FRESH_ROUNDS);
                if self.watched(id).policy.hear(from, asked, theirs, my_gaps) {
                    replica.try_disks();
                }
                self.place(replica, !is_shard(group));
            }
            (Signal::Offer(offer), Some(_)) if is_member && is_shard(group) => {
                let groups = topology.coordinator_groups();
                self.hand_back.take_offer(offer, groups.iter().map(|group| group.id));
                for group in groups {
                    self.signals
                        .extend(group.members.map(|to| (to, group.id, Signal::Check(offer))));
                }
            }
            (Signal::Check(offer), _) => {
                if let Some(replica) = role.leader(id) {
                    self.checks.insert((id, from), (offer, replica.confirm()));
                }
            }
            (Signal::Intact(offer), _) if is_member => {
                if let Some(offer) = self.hand_back.note_intact(id, offer)
                    && let Some(shard) = role.shard()
                    && let Some(leader) = shard.leader()
                {
                    self.signals.push((leader, shard.group(), Signal::Accept(offer)));
                }
            }
            (Signal::Accept(offer), Some(replica)) if is_member => {
                let is_due = self.watched(id).policy.due_heir().is_some_and(|it| it.0 == from);
                self.place(replica, is_due && self.hand_back.stands(offer, self.now));
            }
            // The sender has no business sending that.
            _ => {}
        }
    }

    /// The one place where a handover is decided.
    fn place(&mut self, replica: &mut Replica, may_hand_back: bool) {
        let Some(heirs) = replica.heirs().filter(|_| self.shards_heir.is_none()) else { return };
        let policy = &mut self.watched(replica.group()).policy;
        let Some((heir, reason)) = policy.choose(replica.fitness(), &heirs, may_hand_back) else {
            return;
        };
        let comparison = policy.comparison(heir);
        let (group, to) =
            (&self.topology.group(replica.group()).name, &self.topology.node(heir).name);
        match reason {
            Reason::Unfit => tracing::info!(group, to, "handing over"),
            Reason::Preferred => {
                probe!("the preferred leader gets its group back");
                tracing::info!(group, to, "handing back to the preferred leader");
            }
            Reason::Crowded => {
                probe!("a stand-in passes its group to a follower that has less to do");
                tracing::info!(group, to, ?comparison, "handing over to spread the load");
            }
            Reason::Outdone => {
                probe!("a leader gives way to a follower that would serve better");
                tracing::warn!(
                    group,
                    to,
                    ?comparison,
                    "handing over to a follower that does better"
                );
            }
        }
        match is_shard(self.topology.group(replica.group())) {
            true => {
                let mut heir = Heir::new(heir, replica.fitness_of(heir), reason, self.now);
                let group = self.topology.group(replica.group());
                heir.is_link_to_blame = reason == Reason::Outdone
                    && self.prober.round_trips(group, &self.topology) >= SLOW_ROUND_TRIPS;
                self.shards_heir = Some(heir);
            }
            false => replica.transfer_leadership(heir),
        }
        if self.topology.group(replica.group()).kind == GroupKind::Decision {
            self.departures.insert(replica.group(), (heir, self.prober.round()));
            self.replicas.values_mut().for_each(|it| it.policy.note_departure(heir));
        }
    }

    fn tick(&mut self, replica: &mut Replica) {
        let now = self.now;
        let Watched { policy, disk, log, .. } = self.watched(replica.group());
        disk.sample(replica.disk_wait());
        log.sample(replica.write_age());
        if !replica.is_leader() {
            replica.leader().into_iter().for_each(|leader| policy.note_leader(leader));
            return policy.step_down(now);
        }
        policy.restart_probations(|it| replica.fitness_of(it) < Fitness::Fit);
        self.place(replica, false);
    }

    fn begin_round(&mut self, replica: &mut Replica, is_fetching: bool, is_overtasked: bool) {
        let (topology, now) = (self.topology.clone(), self.now);
        let group = topology.group(replica.group());
        let watched = self.watched(group.id);
        watched.disk.end_round(group.kind);
        watched.log.end_round(group.kind);

        let slow_read = read_delay(replica, false);
        let mine = self.health(replica, slow_read, FRESH_ROUNDS);
        let Watched { policy, asked, .. } = self.watched(group.id);
        *asked =
            asked.and_then(|it| Some(Asked { rounds_left: it.rounds_left.checked_sub(1)?, ..it }));
        if !replica.is_leader() {
            policy.follow(mine, now);
            // Otherwise it would never learn that its disk is well again.
            if slow_read.is_some() {
                replica.try_read();
            }
            if let Some(thorough) = asked.map(|it| it.thorough).or(mine.is_resting.then_some(false))
            {
                // It measures its stalls by how late it wakes.
                replica.stay_awake();
                self.ping_for(group, thorough);
            }
            return;
        }
        // A takeover's page holds up the pongs behind it, as it would any successor's, who would
        // also have to begin again.
        let unhindered = Health { gaps: Gaps::default(), waiting_ms: 0, ..mine };
        policy.lead(if is_fetching { unhindered } else { mine }, now);
        if is_fetching {
            policy.restart_probations(|_| true);
        }
        if mine.is_busy() && !is_overtasked {
            policy.note_busy();
        }
        let (is_in_doubt, due_heir) = (policy.is_in_doubt(), policy.due_heir());
        let thorough = mine.gaps.leaders > 0;
        self.ping_for(group, thorough);
        let (round, with_reads) = (self.prober.round(), slow_read.is_some());
        for follower in group.members.into_iter().filter(|&node| node != self.me) {
            if is_in_doubt || self.replicas[&group.id].policy.is_a_claimant(follower) {
                let suspects = self.prober.suspects(group, &topology, thorough);
                self.signals.push((
                    follower,
                    group.id,
                    Signal::Compare { round, thorough, with_reads, suspects },
                ));
            }
        }
        if let Some((heir, _)) = due_heir.filter(|_| is_shard(group))
            && !self.hand_back.is_under_way(now)
        {
            self.signals.push((heir, group.id, Signal::Offer(self.hand_back.make_offer(now))));
        }
    }

    fn health(&self, replica: &Replica, reads: Option<Duration>, fresh_rounds: u64) -> Health {
        let group = self.topology.group(replica.group());
        let (watched, cpu) = (&self.replicas[&group.id], self.cpu.usage());
        let reads = reads.unwrap_or_default();
        let stalls = cpu.stalls + reads.min(HUNG_READ);
        // A leader applies only what it has synced itself.
        let writes_ms = watched.disk.ms.max(self.prober.disks_of_majority_ms(group));
        Health {
            gaps: self.prober.gaps(group, &self.topology, fresh_rounds),
            lacks_quorum: !self.prober.has_majority(group, fresh_rounds),
            waiting_ms: whole_ms(self.prober.round_trips(group, &self.topology) + stalls),
            lag_ms: whole_ms(self.prober.worst_lag(group, &self.topology)),
            disk_ms: writes_ms.saturating_add(whole_ms(reads.saturating_sub(HUNG_READ))),
            last_write_ms: whole_ms(replica.recent_write()),
            has_slow_read: reads >= ROUND / 2,
            worked_ms: whole_ms(cpu.worked),
            contention: cpu.contention,
            is_resting: watched.policy.is_resting(self.now),
            load: Load { groups: self.groups_led, idle_ms: self.cpu.idle().map(whole_ms) },
        }
    }

    /// Other than that one, where its rest counts by itself.
    fn groups_rested_from(&self, besides: GroupId) -> u16 {
        let others = self.replicas.iter().filter(|it| ![besides, Topology::CATALOG].contains(it.0));
        others.filter(|it| it.1.policy.is_resting(self.now)).count() as u16
    }

    fn ping_for(&mut self, own: &Group, thorough: bool) {
        let pings = self.prober.pings(own, &self.topology, thorough, self.now).into_iter();
        self.signals.extend(pings.map(|(to, group)| (to, group, Signal::Ping(self.now))));
    }

    fn answer_checks(&mut self, role: &mut Role) {
        self.checks.retain(|&(group, asker), &mut (offer, round)| {
            let Some(replica) = role.replica(group) else { return false };
            let is_confirmed = replica.confirmed() >= round;
            if is_confirmed {
                self.signals.push((asker, group, Signal::Intact(offer)));
            }
            replica.is_serving() && !is_confirmed
        });
    }

    fn watched(&mut self, group: GroupId) -> &mut Watched {
        self.replicas.get_mut(&group).expect("the node has a replica of it")
    }
}
