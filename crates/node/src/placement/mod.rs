//! Which replica leads each group.
//!
//! Raft replaces a leader that has fallen silent. One that keeps its followers would lead for ever,
//! however badly it served. So five times a second each leader measures its own *health*: whom it can
//! reach, and how long a transaction waits for the network, a CPU and the disk. If that is poor, it has
//! its followers measure theirs, and the policy compares.
//!
//! - `prober` and `cpu` measure;
//! - `policy` decides;
//! - `hand_back` finds a safe moment for a shard's return to its preferred leader;
//! - `heir` has a shard's leader go on serving until its heir has nearly all of the log;
//! - this file carries their messages, and transfers leadership.

mod cpu;
mod hand_back;
mod heir;
mod policy;
mod prober;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ledgerline_model::{Group, GroupId, GroupKind, NodeId, Topology};
use ledgerline_protocol::{Clock, Every, Moment, probe, timing::BRANCH_WAIT};
use ledgerline_replica::{Fitness, Replica, Round};
use ledgerline_storage::Fault;
use serde::{Deserialize, Serialize};

use self::cpu::CpuMeter;
use self::hand_back::{HandBack, Offer};
use self::heir::{Heir, Step};
use self::policy::{Health, Policy, Reason};
use self::prober::{FOLLOWERS_FRESH_ROUNDS, FRESH_ROUNDS, Gaps, Pong, Prober};
use crate::role::Role;

/// The policy needs five or six rounds to act, and should do so in little over a second.
const ROUND: Duration = Duration::from_millis(200);
/// How often the disks are sampled, and the policy is asked.
const TICK: Duration = Duration::from_millis(20);
/// A longer round trip is no better evidence, and may be an answer to this node's previous life.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// A follower measures for this long after a question, so that it does not depend on the leader's link.
const ASKED_ROUNDS: u32 = 3;
/// Only a decision group's syncs are on a commit's path. The other groups' logs can lag a little.
const OTHER_DISKS_MATTER_LESS_BY: u32 = 3;
/// A disk that is merely busy gives some piece of a fetch sooner than this (guessed). Waits are counted in
/// whole ticks of a replica, so they come out up to 25 ms short.
const SLOW_READ: Duration = Duration::from_millis(50);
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
}

pub struct Placement {
    topology: Arc<Topology>,
    me: NodeId,
    now: Moment,
    next_round: Moment,
    ticks: Every,
    cpu: CpuMeter,
    prober: Prober,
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
    fn new(group: &Group, topology: &Topology) -> Self {
        let needed = prober::needed_by(group, topology).count() as u16;
        let policy = Policy::new(group.kind, group.members[0], needed);
        let (disk, log) = Default::default();
        Self { policy, asked: None, disk, log }
    }
}

/// The sum and the count of this round's samples of a wait, and what the last round's came to.
#[derive(Default)]
struct DiskDelay {
    sum: Duration,
    count: u32,
    ms: u16,
}

impl DiskDelay {
    fn sample(&mut self, wait: Duration) {
        (self.sum, self.count) = (self.sum + wait, self.count + 1);
    }

    fn end_round(&mut self, kind: GroupKind) {
        // On average, a sample finds a write half done.
        let delay = 2 * self.sum / self.count.max(1);
        let is_decision = matches!(kind, GroupKind::Decision);
        let ms = whole_ms(delay / if is_decision { 1 } else { OTHER_DISKS_MATTER_LESS_BY });
        *self = Self { ms, ..Self::default() };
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

/// What the replica's reads count for. A follower that is compared `with_reads` counts any wait, so that
/// it does not outdo a leader whose disk is only just slower.
fn read_delay(replica: &Replica, with_reads: bool) -> Option<Duration> {
    Some(replica.read_wait()).filter(|&wait| with_reads || wait >= SLOW_READ)
}

fn is_shard(group: &Group) -> bool {
    matches!(group.kind, GroupKind::Shard { .. })
}

impl Placement {
    pub fn new(topology: Arc<Topology>, me: NodeId, clock: Clock) -> Self {
        let watch = |group: &Group| (group.id, Watched::new(group, &topology));
        Self {
            replicas: topology.groups_of(me).map(watch).collect(),
            prober: Prober::new(),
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
            let mut watched =
                earlier.remove(&group.id).unwrap_or_else(|| Watched::new(group, &topology));
            watched.policy.set_needed(prober::needed_by(group, &topology).count() as u16);
            watched.policy.set_preferred(group.members[0]);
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
            if matches!(role, Role::Coordinator(it) if it.is_healing()) {
                self.watched(Topology::CATALOG).policy.miss_preferred();
            }
            // The preferred leader would wait afresh, so a stand-in must have its time to give outcomes.
            if let Role::Coordinator(it) = role {
                it.groups_about_to_serve().for_each(|it| self.watched(it).policy.miss_preferred());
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
                let excused =
                    Duration::from_millis(held_ms.into()) + self.cpu.own_share_of_round_trip();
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
                self.signals.push((from, id, Signal::Report(round, health)));
                self.watched(id).asked = Some(Asked { rounds_left: ASKED_ROUNDS, thorough });
                self.ping_for(group, thorough);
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
            (Signal::Accept(offer), Some(replica)) if from == group.members[0] => {
                self.place(replica, self.hand_back.stands(offer, self.now));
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
    }

    fn tick(&mut self, replica: &mut Replica) {
        let (now, preferred) = (self.now, self.topology.group(replica.group()).members[0]);
        let Watched { policy, disk, log, .. } = self.watched(replica.group());
        disk.sample(replica.disk_wait());
        log.sample(replica.write_age());
        if !replica.is_leader() {
            replica.leader().into_iter().for_each(|leader| policy.note_leader(leader));
            return policy.step_down(now);
        }
        if replica.fitness_of(preferred) < Fitness::Fit {
            policy.miss_preferred();
        }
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
            policy.miss_preferred();
        }
        if mine.is_busy() && !is_overtasked {
            policy.note_busy();
        }
        let (is_in_doubt, is_due) = (policy.is_in_doubt(), policy.is_due_to_hand_back());
        let (thorough, preferred) = (mine.gaps.leaders > 0, group.members[0]);
        self.ping_for(group, thorough);
        let (round, with_reads) = (self.prober.round(), slow_read.is_some());
        for follower in group.members.into_iter().filter(|&node| node != self.me) {
            if is_in_doubt || follower == preferred {
                let suspects = self.prober.suspects(group, &topology, thorough);
                self.signals.push((
                    follower,
                    group.id,
                    Signal::Compare { round, thorough, with_reads, suspects },
                ));
            }
        }
        if is_due && is_shard(group) {
            self.signals.push((preferred, group.id, Signal::Offer(self.hand_back.make_offer(now))));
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
        }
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
