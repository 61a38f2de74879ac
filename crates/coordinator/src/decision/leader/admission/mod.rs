//! Decides when a transaction may begin, and turns away those that would wait too long.
//!
//! A transaction needs several groups: its shards, the catalog, and the decision group's own log.
//! Each has a [`Window`], and the transaction begins once all of its windows are open. Until then
//! it waits, holding nothing, in the *lane* of one that is closed. So a shard that is overloaded or
//! away delays only the transactions that use it, and the others pass by.
//!
//! Lanes are first come, first served, whatever an id's date, and one who changes lanes keeps its place in that order.
//! A lane absorbs a burst or an election. A larger crowd waits in the clients, which keep to [their windows](ledgerline_protocol::ClientWindows).
//! If some do not, or have none, transactions run out of time in the lane, or its [`Trend`] shows that they will.
//! It is then kept short until it has been empty, or each would be begun with no time left.
//!
//! No window sees the queue of one partition, which its shard lets the others pass. [`partitions`] keeps that short.
//!
//! A shard's lane is also shut while [its feed](super::feed_budget) has no room for the first who waits there.
//!
//! A large transaction holds up the log and its shards for tens of milliseconds. So large ones have a
//! lane of their own, whose window takes one at a time, and small ones pass between them.
//!
//! The leader says what it has [`sent`](Admission::sent), and what has been
//! [`answered`](Admission::answered). It need not keep the two in balance: a window that is left
//! shut probes its group.

mod line;
pub mod partitions;
mod trend;
mod window;

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::{ByGroup, GroupId, Topology};
use ledgerline_protocol::timing::{ADMISSION_WAIT, LONGEST_SYNC, SYNCS_OF_A_DECISION, TIMELY};
use ledgerline_protocol::{CommitPlan, Moment, Unavailable};

use self::{line::Line, trend::Trend, window::Window};

/// A shard's window is this part of [`Tuning::attempts`](ledgerline_protocol::Tuning::attempts).
/// At most, that carries a decision group's share of the peak to one shard that is 190 ms away.
const SHARD_PART: usize = 4;
/// A message counts once more for each of these, so that a window also bounds bytes.
const WEIGHT_BYTES: usize = 4 << 10;
/// A transaction is large from this size on, which takes about a millisecond at each step. Guessed.
const LARGE_BYTES: usize = 512 << 10;
/// Large transactions wait in a lane of their own, as if for one more group.
const LARGE: GroupId = GroupId::NONE;
/// A lane holds this many times the largest window in a burst.
const BURST_WINDOWS: usize = 4;
/// The part of that burst which a lane holds while the leader is short of room.
const CROWDED_PART: usize = 32;

pub struct Admission {
    /// The decision group. Transactions whose windows are all open wait for the thread in its lane.
    own: GroupId,
    lanes: ByGroup<Option<AdmissionQueue>>,
    /// The lane that is named [`LARGE`].
    large: AdmissionQueue,
    /// The largest window.
    attempts: usize,
    /// The groups whose lanes are not empty, in the order in which they are served.
    occupied: VecDeque<GroupId>,
    burst_weight: usize,
}

struct AdmissionQueue {
    window: Window,
    /// Its first waits for room in the feeds. It then counts as shut, whatever its window holds.
    is_held: bool,
    waiting: Line,
    weight: usize,
    /// When its group last answered any attempt.
    last_answer: Option<Moment>,
    /// It then holds only half of its window.
    is_standing: bool,
    trend: Trend,
    /// So much of its oldest weight is to be turned away at once.
    surplus: usize,
    /// What those who are turned away here are told. Everybody needs the coordinators' groups, so
    /// clients slow down for those. They do not for a shard, which others may not need.
    cause: Unavailable,
}

pub struct Applicant {
    pub plan: CommitPlan,
    pub arrived: Moment,
    pub deadline: Moment,
}

pub enum Verdict {
    Admitted(Applicant),
    TurnedAway(Applicant, Unavailable),
    /// One has gone from its lane to another. Ask again.
    Moved,
}

/// What a branch or a transaction of this size takes of a window or a lane.
fn weight_of(bytes: usize) -> usize {
    1 + bytes / WEIGHT_BYTES
}

impl AdmissionQueue {
    fn new(window: Window, cause: Unavailable) -> Self {
        let (waiting, weight, last_answer, is_standing, trend, surplus) = Default::default();
        Self {
            window,
            is_held: false,
            waiting,
            weight,
            last_answer,
            is_standing,
            trend,
            surplus,
            cause,
        }
    }

    fn is_open(&self) -> bool {
        !self.is_held && self.window.is_open()
    }

    /// A shard that has lately answered is not away.
    fn refusal(&self, now: Moment) -> Unavailable {
        let is_up = self.last_answer.is_some_and(|at| now - at < ADMISSION_WAIT);
        if self.cause == Unavailable::Stalled && is_up {
            Unavailable::Congested
        } else {
            self.cause
        }
    }

    fn short_length(&self) -> usize {
        self.window.size().div_ceil(2)
    }

    /// Whether the first of those who wait must be turned away.
    fn sheds(&self, now: Moment) -> bool {
        self.surplus > 0 || self.waiting.first().is_some_and(|it| it.has_waited_enough(now))
    }

    /// Returns the first of those who wait, and whether it must be turned away.
    fn pop(&mut self, now: Moment) -> (Applicant, bool) {
        let is_shed = self.sheds(now);
        let applicant = self.waiting.pop().expect("the lane is occupied");
        self.weight -= applicant.weight();
        self.surplus = self.surplus.saturating_sub(applicant.weight());
        if self.waiting.is_empty() {
            (self.is_standing, self.trend, self.is_held) = Default::default();
        } else if is_shed {
            self.is_standing = true;
        } else if self.trend.is_hopeless_after(applicant.weight(), self.weight, now) {
            // More come than leave, so the group loses no work, and nobody waits for long.
            self.is_standing = true;
            self.surplus = self.weight.saturating_sub(self.short_length());
        }
        (applicant, is_shed)
    }
}

impl Applicant {
    fn has_waited_enough(&self, now: Moment) -> bool {
        now >= self.deadline.min(self.arrived + ADMISSION_WAIT)
    }

    fn weight(&self) -> usize {
        weight_of(self.plan.bytes())
    }
}

impl Admission {
    /// Each of `groups` comes with whether it is a shard, and `attempts` is the largest window.
    pub fn new(
        own: GroupId,
        groups: impl Iterator<Item = (GroupId, bool)>,
        attempts: usize,
    ) -> Self {
        let large = AdmissionQueue::new(Window::new(1, TIMELY), Unavailable::Congested);
        let ((lanes, occupied), burst_weight) = (Default::default(), BURST_WINDOWS * attempts);
        let mut admission = Self { own, lanes, large, attempts, occupied, burst_weight };
        admission.add_groups(groups);
        admission
    }

    /// Gives a lane to each of them that has none.
    pub fn add_groups(&mut self, groups: impl Iterator<Item = (GroupId, bool)>) {
        for (group, is_shard) in groups {
            let (size, cause) = match is_shard {
                true => (self.attempts.div_ceil(SHARD_PART), Unavailable::Stalled),
                false => (self.attempts, Unavailable::Overloaded),
            };
            // From a refusal to its logged abort there are two round trips.
            let timely = if group == self.own { 2 * TIMELY } else { TIMELY };
            let lane = self.lanes[group]
                .get_or_insert_with(|| AdmissionQueue::new(Window::new(size, timely), cause));
            lane.window.allowance = self.large.window.allowance;
        }
    }

    /// A transaction of this size has begun. It counts until its outcome is replicated.
    pub fn admitted(&mut self, sequence: u64, bytes: usize, now: Moment) {
        self.sent(self.own, sequence, bytes, now);
        if bytes >= LARGE_BYTES {
            self.sent(LARGE, sequence, 0, now);
        }
    }

    pub fn decided(&mut self, sequence: u64, now: Moment) {
        self.answered(self.own, sequence, now);
        self.window(LARGE).withdraw(sequence);
    }

    /// The attempt of that sequence number has sent the group so many bytes.
    pub fn sent(&mut self, group: GroupId, sequence: u64, bytes: usize, now: Moment) {
        self.window(group).sent(sequence, weight_of(bytes), now);
    }

    /// The group has answered that attempt, whether or not the attempt is still under way.
    pub fn answered(&mut self, group: GroupId, sequence: u64, now: Moment) {
        self.lane_mut(group).last_answer = Some(now);
        self.window(group).answered(sequence, now);
    }

    /// The shard has sent that attempt back without working on it.
    pub fn bounced(&mut self, shard: GroupId, sequence: u64, now: Moment) {
        self.lane_mut(shard).last_answer = Some(now);
        self.window(shard).bounced(sequence, now);
    }

    /// The transaction that was admitted under that number waits for a key. However many do, they
    /// are no load on the decision group.
    pub fn queued(&mut self, sequence: u64) {
        self.window(self.own).withdraw(sequence);
        self.window(LARGE).withdraw(sequence);
    }

    /// Keeps the decision group's own window to this size, and its lane short, or ends that. Those
    /// who wait for a key or for a shard that is away take no place in either.
    pub fn narrow(&mut self, most: Option<usize>) {
        self.window(self.own).cap = most;
    }

    /// Answers are timely for so much longer, since the groups' majorities are far away. Outcomes also wait for
    /// syncs that take so long, however few there are.
    pub fn allow_for(&mut self, distance: Duration, sync: Duration) {
        if self.large.window.allowance != distance {
            let lanes = self.lanes.values_mut().flatten().chain([&mut self.large]);
            lanes.for_each(|lane| lane.window.allowance = distance);
        }
        self.window(self.own).allowance = distance + SYNCS_OF_A_DECISION * sync.min(LONGEST_SYNC);
    }

    /// Takes back one that was admitted, to wait for room in that shard's feed.
    pub fn hold(&mut self, shard: GroupId, applicant: Applicant) {
        self.push(shard, applicant);
        self.lane_mut(shard).is_held = true;
    }

    /// Lets each lane go on whose first no longer waits for its shard's feed.
    pub fn review_holds(&mut self, awaited_by: impl Fn(&CommitPlan) -> Option<GroupId>) {
        for &shard in self.occupied.iter().filter(|&&it| it != LARGE) {
            let lane = self.lanes[shard].as_mut().expect("it is known");
            lane.is_held = lane.is_held
                && lane.waiting.first().and_then(|it| awaited_by(&it.plan)) == Some(shard);
        }
    }

    /// The groups to probe now, each with the number to give to [`probe_answered`](Self::probe_answered).
    pub fn poll_probes(&mut self, now: Moment) -> impl Iterator<Item = (GroupId, u64)> {
        // A large transaction that is stuck keeps the next one out for no longer than a probe would.
        if self.window(LARGE).poll_probe(now).is_some() {
            self.window(LARGE).reopen();
        }
        let lanes = self.lanes.iter_mut();
        lanes.filter_map(move |(group, lane)| Some((group, lane.as_mut()?.window.poll_probe(now)?)))
    }

    pub fn probe_answered(&mut self, group: GroupId, sequence: u64, now: Moment) {
        self.window(group).probe_answered(sequence, now);
    }

    /// The group has a new leader, which has yet to show that it cannot keep up.
    pub fn reopen(&mut self, group: GroupId) {
        let lane = self.lane_mut(group);
        (lane.is_standing, lane.trend) = Default::default();
        self.window(group).reopen();
    }

    /// Nothing more will be sent to the shard, so those who wait for it may pass.
    pub fn retire(&mut self, shard: GroupId) {
        if self.lanes[shard].is_some() {
            self.reopen(shard);
        }
    }

    pub fn is_overdue(&self, group: GroupId, now: Moment) -> bool {
        self.lane(group).window.is_overdue(now)
    }

    pub fn round_trip(&self, group: GroupId) -> Duration {
        self.lane(group).window.round_trip()
    }

    pub fn last_answer(&self, group: GroupId) -> Moment {
        self.lane(group).last_answer.unwrap_or_default()
    }

    /// The groups whose windows are shut.
    pub fn shut(&self) -> impl Iterator<Item = GroupId> {
        let lanes = self.lanes.iter();
        lanes.filter_map(|(group, it)| (!it.as_ref()?.window.is_open()).then_some(group))
    }

    /// Has a transaction wait for [`poll`](Self::poll), unless its lane is full. While the leader
    /// `is_crowded`, lanes absorb only small bursts.
    pub fn offer(&mut self, applicant: Applicant, is_crowded: bool) -> Result<(), Unavailable> {
        let holds_up = |lane: &AdmissionQueue| !lane.waiting.is_empty() || !lane.is_open();
        let group = self.find_lane(&applicant.plan, holds_up).unwrap_or(self.own);
        self.check_room(group, is_crowded, applicant.arrived)?;
        self.push(group, applicant);
        Ok(())
    }

    /// The next transaction whose wait in a lane is over. Lanes take turns.
    pub fn poll(&mut self, is_crowded: bool, now: Moment) -> Option<Verdict> {
        let from = self.next_ready(now)?;
        let lane = self.lane_mut(from);
        let (applicant, is_shed) = lane.pop(now);
        let is_occupied = !lane.waiting.is_empty();
        lane.waiting.prefetch();
        self.occupied.extend(is_occupied.then_some(from));
        if is_shed {
            return Some(Verdict::TurnedAway(applicant, self.lane(from).refusal(now)));
        }
        let Some(closed) = self.find_lane(&applicant.plan, |lane| !lane.is_open()) else {
            return Some(Verdict::Admitted(applicant));
        };
        if let Err(cause) = self.check_room(closed, is_crowded, now) {
            return Some(Verdict::TurnedAway(applicant, cause));
        }
        self.push(closed, applicant);
        Some(Verdict::Moved)
    }

    fn window(&mut self, group: GroupId) -> &mut Window {
        &mut self.lane_mut(group).window
    }

    fn lane(&self, group: GroupId) -> &AdmissionQueue {
        if group == LARGE { &self.large } else { self.lanes[group].as_ref().expect("it is known") }
    }

    fn lane_mut(&mut self, group: GroupId) -> &mut AdmissionQueue {
        if group == LARGE {
            &mut self.large
        } else {
            self.lanes[group].as_mut().expect("it is known")
        }
    }

    /// The shards come early, so that those who wait for one do not fill the lanes that all share.
    fn find_lane(
        &self,
        plan: &CommitPlan,
        picks: impl Fn(&AdmissionQueue) -> bool,
    ) -> Option<GroupId> {
        let large = (plan.bytes() >= LARGE_BYTES).then_some(LARGE);
        let shards = plan.branches.iter().map(|branch| branch.shard);
        let mut needs = large.into_iter().chain(shards).chain([Topology::CATALOG, self.own]);
        needs.find(|&group| picks(self.lane(group)))
    }

    fn check_room(&self, group: GroupId, is_crowded: bool, now: Moment) -> Result<(), Unavailable> {
        let lane @ AdmissionQueue { window, weight, is_standing, .. } = self.lane(group);
        let room = match (*is_standing || window.cap.is_some(), is_crowded) {
            (true, _) => lane.short_length(),
            (false, true) => self.burst_weight.div_ceil(CROWDED_PART),
            (false, false) => self.burst_weight,
        };
        if *weight < room { Ok(()) } else { Err(lane.refusal(now)) }
    }

    fn push(&mut self, group: GroupId, applicant: Applicant) {
        if self.lane(group).waiting.is_empty() {
            self.occupied.push_back(group);
        }
        let lane = self.lane_mut(group);
        lane.weight += applicant.weight();
        lane.waiting.push(applicant);
    }

    /// Takes the first lane that can move out of the rotation.
    fn next_ready(&mut self, now: Moment) -> Option<GroupId> {
        let can_move = |lane: &AdmissionQueue| lane.is_open() || lane.sheds(now);
        let at = self.occupied.iter().position(|&group| can_move(self.lane(group)))?;
        self.occupied.remove(at)
    }
}

#[cfg(test)]
mod tests;
