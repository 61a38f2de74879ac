//! How much a decision leader takes on, and when each commit may start.
//!
//! A commit is [queued](Load::enqueue) here and [taken out](Load::dequeue) again, and its progress is noted. That can
//! delay it or turn it away, and nothing else. [`Admission`] has the queues, and a window for each group.

use std::time::Duration;

use ledgerline_model::{GroupId, Reason, Term, Topology, layout::ClusterVersion};
use ledgerline_protocol::{
    AttemptId, Branch, CommitPlan, Moment, Reply, Response, ToShard, Tuning, Unavailable, probe,
};
use ledgerline_protocol::{timing::TIMELY, work::Allowance};

use super::admission::{Admission, Applicant, Verdict, partitions::Partitions};
use super::feed_budget::{FeedBudget, Reservation};
use super::{Context, proposals::Proposals};
use crate::Shared;
use crate::decision::feeds::{self, Feeds};
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;
use crate::shared::stamper::Purpose;

pub struct Load {
    group: GroupId,
    term: Term,
    admission: Admission,
    partitions: Partitions,
    feeds: FeedBudget,
    /// The ids that have been taken on and have no outcome yet, and their size.
    ids: usize,
    bytes: usize,
    /// How many of those came only to be cancelled.
    cancelling: usize,
    /// How many of those have had to wait for a key.
    parked: usize,
}

/// What one id adds to the [`Load`], until it is decided or turned away.
#[derive(Default)]
#[must_use]
pub struct Charge {
    bytes: usize,
    /// Of its first attempt, by which the windows know it, or zero before that.
    first_sequence: u64,
    room: Reservation,
    is_parked: bool,
    came_to_be_cancelled: bool,
}

impl Charge {
    pub fn has_waited_for_a_key(&self) -> bool {
        self.is_parked
    }
}

/// What a commit calls on its way, in that order.
impl Load {
    pub fn enqueue(
        &mut self,
        mut plan: CommitPlan,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<Charge, Response> {
        let refusal = cx.replica.refusal();
        if refusal == Some(Reason::DiskFull) {
            return Err(Response::Unavailable(Unavailable::DiskFull));
        }
        let tuning = &cx.shared.tuning;
        if !self.has_room_for_a_commit(tuning.transactions)
            || self.bytes >= tuning.transaction_bytes
            || refusal.is_some()
        {
            return Err(shed(Unavailable::Overloaded, cx));
        }
        plan.replan(&cx.shared.topology);
        if !self.partitions.have_room_for(&plan.branches) {
            return Err(shed(for_the_gateway(Unavailable::Congested, cx), cx));
        }
        let (bytes, is_crowded) = (plan.bytes() + plan.bytes_to_bind(), self.is_crowded(tuning));
        // Leave time to log an abort, which is a better answer than "unknown".
        let applicant = Applicant { plan, arrived: cx.now, deadline: cx.now + timeout * 4 / 5 };
        let offered = self.admission.offer(applicant, is_crowded);
        offered.map_err(|cause| shed(for_the_gateway(cause, cx), cx))?;
        Ok(self.add(Charge { bytes, ..Charge::default() }))
    }

    /// Sets this turn's pace, and returns the part of the turn that starting commits may take.
    pub fn begin_dequeuing(&mut self, proposals: &mut Proposals, cx: &mut Context) -> Allowance {
        // While many ids are being cancelled, commits must leave them the leader's time, since those
        // outcomes are owed in five seconds. With none at all, a flood of `resolve` would stop all sales.
        let room = cx.shared.tuning.transactions;
        let is_flooded = self.is_flooded(&cx.shared.tuning);
        self.admission.narrow(is_flooded.then(|| room.div_ceil(128)));
        let sync = cx.replica.recent_write();
        self.admission.allow_for(cx.shared.timestamp_client.reach.allowance(), sync);
        proposals.note_sync(sync);
        self.admission.review_holds(|plan| self.feeds.awaited_by(&plan.branches, cx.now));
        cx.shared.budget.slice()
    }

    /// The next commit whose wait is over, with its deadline, or else with why it must be turned away.
    pub fn dequeue(
        &mut self,
        slice: Allowance,
        cx: &mut Context,
    ) -> Option<(CommitPlan, Result<Moment, Unavailable>)> {
        while cx.shared.budget.allows(slice) {
            match self.admission.poll(self.is_crowded(&cx.shared.tuning), cx.now)? {
                Verdict::Admitted(it) if !self.partitions.have_room_for(&it.plan.branches) => {
                    return Some((it.plan, Err(for_the_gateway(Unavailable::Congested, cx))));
                }
                Verdict::Admitted(it) => match self.feeds.awaited_by(&it.plan.branches, cx.now) {
                    None => return Some((it.plan, Ok(it.deadline))),
                    Some(shard) => {
                        probe!("a commit waits for room in the feeds");
                        self.admission.hold(shard, it);
                    }
                },
                Verdict::TurnedAway(it, cause) => {
                    return Some((it.plan, Err(for_the_gateway(cause, cx))));
                }
                Verdict::Moved => {}
            }
        }
        None
    }

    /// A shard must not sit idle while branches that it has yet to be sent keep its window shut.
    pub fn end_dequeuing(&self, cx: &mut Context) {
        for leader in self.admission.shut().filter_map(|group| cx.shared.directory.leader_of(group))
        {
            cx.shared.waves.hurry(leader.node);
        }
    }

    pub fn note_started(
        &mut self,
        charge: &mut Charge,
        sequence: u64,
        plan: &CommitPlan,
        cx: &Context,
    ) {
        charge.first_sequence = sequence;
        charge.room = self.feeds.reserve(&plan.branches, cx.now);
        self.admission.admitted(sequence, plan.bytes(), cx.now);
        for branch in plan.branches.iter() {
            if cx.shared.directory.leader_of(branch.shard).is_none() {
                // Nothing can be sent there yet, but its window must fill all the same.
                self.admission.sent(branch.shard, sequence, 0, cx.now);
            }
        }
    }

    pub fn is_overdue(&self, shard: GroupId, now: Moment) -> bool {
        self.admission.is_overdue(shard, now)
    }

    /// One that is only overloaded is overdue too, but goes on answering.
    pub fn is_silent(&self, shard: GroupId, now: Moment) -> bool {
        self.is_overdue(shard, now) && now - self.last_answer(shard) > TIMELY
    }

    pub fn note_sent(&mut self, branch: &Branch, sequence: u64, now: Moment) {
        self.admission.sent(branch.shard, sequence, branch.body.len(), now);
        self.partitions.sent(branch);
    }

    /// Takes any reply of this term, even to an attempt that has ended.
    pub fn note_reply(&mut self, sequence: u64, shard: GroupId, reply: &Reply, now: Moment) {
        match reply {
            Reply::Probed => self.admission.probe_answered(shard, sequence, now),
            // A finish overtakes the branches that wait for the shard's thread.
            Reply::Freed => {}
            // A shard whose log is behind says this at once, and has the next attempt wait.
            Reply::Blocked => self.admission.bounced(shard, sequence, now),
            _ => self.admission.answered(shard, sequence, now),
        }
    }

    /// The branch has been voted on after so long, unless it has waited for a key.
    pub fn note_vote(&mut self, branch: &Branch, waited: Option<Duration>, now: Moment) {
        let usual = self.admission.round_trip(branch.shard);
        self.partitions.voted(branch, waited.unwrap_or_default().saturating_sub(usual), now);
    }

    /// Spares most votes a look at their plans.
    pub fn wants_to_note_a_vote(&self, waited: Duration) -> bool {
        waited > TIMELY || !self.partitions.is_empty()
    }

    pub fn note_waiting_for_a_key(&mut self, charge: &mut Charge) {
        self.parked += usize::from(!std::mem::replace(&mut charge.is_parked, true));
        self.admission.queued(charge.first_sequence);
        self.note_delayed(charge);
    }

    /// It may wait for seconds more, and must not keep its other shards' room from those who could use it.
    pub fn note_delayed(&mut self, charge: &mut Charge) {
        self.feeds.release(&mut charge.room);
    }

    pub fn note_awaiting_timestamp(&mut self, sequence: u64, now: Moment) {
        self.admission.sent(Topology::CATALOG, sequence, 0, now);
    }

    pub fn note_stamped(&mut self, sequence: u64, now: Moment) {
        self.admission.answered(Topology::CATALOG, sequence, now);
    }

    /// For all of the branches, or else it returns false.
    pub fn take_room_in_feeds(
        &mut self,
        charge: &mut Charge,
        branches: &[Branch],
        now: Moment,
    ) -> bool {
        self.feeds.settle(&mut charge.room, branches, now)
    }

    /// The branches were to commit, but their id expired on its way to the log.
    pub fn give_back_room_in_feeds(&mut self, branches: &[Branch]) {
        branches.iter().for_each(|it| self.feeds.give_back(it.shard, feeds::size(&it.body)));
    }

    pub fn note_decided(&mut self, charge: Charge, now: Moment) {
        self.admission.decided(charge.first_sequence, now);
        self.remove(charge);
    }

    pub fn note_turned_away(&mut self, charge: Charge, cx: &mut Context) {
        if charge.first_sequence > 0 {
            self.admission.queued(charge.first_sequence);
        }
        self.remove(charge);
        count_as_shed(cx);
    }
}

impl Load {
    pub fn new(group: GroupId, term: Term, feeds: &Feeds, shared: &Shared) -> Self {
        let Shared { topology, tuning, .. } = shared;
        let admission = Admission::new(group, kinds(topology), tuning.attempts);
        let feeds =
            FeedBudget::new(feeds, tuning.feed_bytes, topology.shards().len(), shared.clock.now);
        let partitions = Partitions::default();
        Self {
            group,
            term,
            admission,
            partitions,
            feeds,
            ids: 0,
            bytes: 0,
            cancelling: 0,
            parked: 0,
        }
    }

    /// For an id that comes only to be cancelled.
    pub fn admit_cancellation(&mut self, cx: &mut Context) -> Result<Charge, Response> {
        if !self.has_room_to_cancel(cx.shared.tuning.transactions) {
            return Err(shed(Unavailable::Overloaded, cx));
        }
        Ok(self.add(Charge { came_to_be_cancelled: true, ..Charge::default() }))
    }

    /// Each probe goes the way that the group's real work does.
    pub fn send_probes(&mut self, proposals: &mut Proposals, cx: &mut Context) {
        self.partitions.tend(cx.now);
        for (group, sequence) in self.admission.poll_probes(cx.now) {
            probe!("a shut window probes its group");
            let id = AttemptId { group: self.group, term: self.term, sequence };
            if group == self.group {
                proposals.push(&Record::Probe(id), cost::VISIT);
            } else if group == Topology::CATALOG {
                cx.shared.timestamp_client.request(Purpose::Probe(id), cx.now);
            } else if let Some(leader) = cx.shared.directory.leader_of(group) {
                cx.shared.directory.doubt(group);
                cx.shared.send(leader.node, ToShard::Probe(id));
            }
        }
    }

    /// A probe has come back from the catalog, or from this group's own log.
    pub fn handle_probed(&mut self, group: GroupId, id: AttemptId, now: Moment) {
        if id.term == self.term {
            self.admission.probe_answered(group, id.sequence, now);
        }
    }

    /// So many bytes have left the shard's feed.
    pub fn handle_dropped(&mut self, shard: GroupId, bytes: usize, now: Moment) {
        self.feeds.note_dropped(shard, bytes, now);
    }

    /// A shard's new leader has none of what was sent to the old one, or was meant for it.
    pub fn handle_new_leader(&mut self, shard: GroupId) {
        self.admission.reopen(shard);
    }

    pub fn handle_topology(&mut self, topology: &Topology) {
        self.admission.add_groups(kinds(topology));
        self.feeds.share_among(topology.shards().len());
    }

    pub fn handle_retired(&mut self, shard: GroupId) {
        self.admission.retire(shard);
    }

    pub fn last_answer(&self, shard: GroupId) -> Moment {
        self.admission.last_answer(shard)
    }

    pub fn throttled(&self) -> Vec<GroupId> {
        self.admission.shut().collect()
    }

    pub fn is_flooded(&self, tuning: &Tuning) -> bool {
        self.cancelling >= tuning.transactions.div_ceil(16)
    }

    pub fn parked(&self) -> usize {
        self.parked
    }

    fn add(&mut self, charge: Charge) -> Charge {
        self.ids += 1;
        self.bytes += charge.bytes;
        self.cancelling += usize::from(charge.came_to_be_cancelled);
        charge
    }

    fn remove(&mut self, mut charge: Charge) {
        self.feeds.release(&mut charge.room);
        self.ids -= 1;
        self.bytes -= charge.bytes;
        self.cancelling -= usize::from(charge.came_to_be_cancelled);
        self.parked -= usize::from(charge.is_parked);
    }

    /// Transactions that are stuck must leave room for `resolve`, which needs no store.
    fn has_room_for_a_commit(&self, room: usize) -> bool {
        let commits = self.ids - self.cancelling;
        self.ids < room && commits + room.div_ceil(8) < room
    }

    /// And a flood of `resolve` must leave a little for commits.
    fn has_room_to_cancel(&self, room: usize) -> bool {
        self.ids < room && self.cancelling + room / 32 < room
    }

    /// Whether half of the leader's room is taken, so that the rest should be kept for
    /// transactions that need not wait.
    fn is_crowded(&self, tuning: &Tuning) -> bool {
        self.ids > tuning.transactions / 2 || self.bytes > tuning.transaction_bytes / 2
    }
}

/// Each group, and whether it is a shard.
fn kinds(topology: &Topology) -> impl Iterator<Item = (GroupId, bool)> {
    topology.groups().iter().map(|group| (group.id, group.store().is_some()))
}

fn for_the_gateway(cause: Unavailable, cx: &Context) -> Unavailable {
    let is_understood = cx.shared.topology.layout().versions.active >= ClusterVersion::CONGESTION;
    if cause == Unavailable::Congested && !is_understood { Unavailable::Stalled } else { cause }
}

fn shed(cause: Unavailable, cx: &mut Context) -> Response {
    count_as_shed(cx);
    Response::Unavailable(cause)
}

fn count_as_shed(cx: &mut Context) {
    probe!("a decision group sheds a request");
    cx.stats.shed += 1;
}
