//! One try at a transaction: its votes, and then its commit or abort.
//!
//! As a rule all branches go at once, and none may queue for a key, since the attempt holds others.
//! If a branch is likely to be refused, it goes first and alone, so a buyer who has lost a race
//! costs one message. That one may queue, since the attempt holds nothing yet. If a branch that may
//! not queue is blocked, the attempt is undone and that branch goes first. If that fails too, the
//! branches go one at a time in the global order of shards, in which waiting can close no cycle. So
//! there is neither deadlock nor livelock, and the application sees none of this.

use std::time::Duration;

use ledgerline_model::{ByGroup, GroupId, GroupKind, Outcome, Reason, Term, Timestamp, Topology};
use ledgerline_protocol::timing::{GIVE_UP_AFTER, OVERTIME, RESEND_AFTER, TIMELY, time_on_the_way};
use ledgerline_protocol::{
    AttemptId, Branch, CommitPlan, Decision, Finish, Moment, Prepare, Reply, Risk, ToShard,
    Unavailable, WritesHash, probe, work,
};
use smallvec::{SmallVec, smallvec};

use super::blame::{self, Blame};
use super::contention::Target;
use super::{Context, DecisionLeader, admission::Admission, stamping::Stamping};
use crate::shared::budget::cost;
use crate::shared::stamper::Bounds;

/// At most one abort in this time is timed. An undo that takes longer goes unrecorded, so this must
/// be well above the p99. Guessed.
const UNDO_SAMPLE_GAP: Duration = Duration::from_millis(50);

pub struct Attempt {
    pub plan: CommitPlan,
    pub deadline: Moment,
    order: Order,
    /// One for each of the plan's branches.
    progress: SmallVec<[Progress; 4]>,
    /// Of the same. A reply finds all that it needs here, without a cache miss in the plan.
    targets: SmallVec<[Target; 4]>,
    blame: Blame,
    /// What the votes so far demand of its timestamp.
    bounds: Bounds,
    /// One of its branches has met another transaction's keys, in this attempt or an earlier one.
    has_met_conflict: bool,
    phase: Phase,
    /// When the first branch was sent, by the earliest of the attempts that were lost one after
    /// another with a shard's leader. An election must not give it the same keys for as long again.
    trying_since: Option<Moment>,
    phase_began: Moment,
}

#[derive(Clone, Copy)]
enum Order {
    Together,
    /// The branch that is likely to be refused or kept waiting, then the rest.
    Guessed(usize),
    /// The branch that blocked the last attempt, then the rest.
    Learned(usize),
    OneByOne,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// Never sent, or turned away: the shard holds nothing.
    Idle,
    /// To or by the shard's leader of that term, and lost if that leader is. With the latest of
    /// that leader's [arrivals](ledgerline_protocol::Vote::arrival) that had been heard of by then.
    Sent(Term, u64),
    /// The hash is `None` for a branch whose failure counts as a vote.
    Voted(Term, Option<WritesHash>),
    /// It need not be sent: another has failed, and this one has no reads.
    Spared,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Until the first reply.
    Validating,
    Voting,
    Stamping,
    /// Its commit record is on its way to the log. Only the log can end it now.
    Committing,
}

impl Progress {
    fn term(self) -> Option<Term> {
        if let Self::Sent(term, _) | Self::Voted(term, _) = self { Some(term) } else { None }
    }
}

impl Attempt {
    /// `first` is the branch that should go before the others, if any should.
    pub fn first(plan: CommitPlan, first: Option<usize>, deadline: Moment) -> Self {
        // A lone branch holds nothing else, so it may as well queue.
        let first = first.or((plan.branches.len() == 1).then_some(0));
        Self {
            plan,
            deadline,
            order: first.map_or(Order::Together, Order::Guessed),
            progress: SmallVec::new(),
            targets: SmallVec::new(),
            blame: Blame::default(),
            bounds: Bounds::default(),
            has_met_conflict: false,
            phase: Phase::Validating,
            trying_since: None,
            phase_began: Moment::default(),
        }
    }

    /// The shards that have been sent a branch and have not voted.
    fn awaited_shards(&self) -> impl Iterator<Item = GroupId> {
        let branches = self.targets.iter().zip(&self.progress);
        let awaited = branches.filter(|(_, it)| matches!(it, Progress::Sent(..)));
        awaited.map(|(branch, _)| branch.shard)
    }

    /// What the commit record keeps: each branch, and the hash that its shard voted with.
    pub fn voted_branches(&self) -> impl Iterator<Item = (&Branch, WritesHash)> {
        self.plan.branches.iter().zip(&self.progress).map(|(branch, progress)| match progress {
            Progress::Voted(_, Some(writes)) => (branch, *writes),
            _ => unreachable!("an attempt commits only with a yes vote from every shard"),
        })
    }

    /// Which of the plan's branches is the shard's.
    fn branch_of(&self, shard: GroupId) -> Option<usize> {
        self.targets.binary_search_by_key(&shard, |branch| branch.shard).ok()
    }

    /// The branch that may queue, if any may. Everything after it is held back for it.
    fn front(&self) -> Option<usize> {
        let awaited =
            |&at: &usize| matches!(self.progress[at], Progress::Idle | Progress::Sent(..));
        let holds_nothing =
            |at: usize| matches!(self.progress[at], Progress::Voted(_, None) | Progress::Spared);
        let mut others = (0..self.progress.len()).filter(|&at| !holds_nothing(at));
        if self.blame.needs_only_reads(&self.plan)
            && !self.blame.holds_failures()
            && let (last, None) = (others.next(), others.next())
        {
            return last.filter(awaited);
        }
        match self.order {
            Order::Together => None,
            Order::Guessed(first) | Order::Learned(first) => Some(first).filter(awaited),
            Order::OneByOne => (0..self.progress.len()).find(awaited),
        }
    }

    fn may_hold_keys(&self) -> bool {
        self.progress.iter().any(|progress| progress.term().is_some())
    }

    /// A shard whose leader has been fenced since it was sent its branch.
    fn fenced_shard(&self, fences: &ByGroup<Term>) -> Option<GroupId> {
        self.shard_behind(|shard| fences[shard])
    }

    /// A shard whose branch went to a leader of an earlier term than the one given.
    fn shard_behind(&self, term_of: impl Fn(GroupId) -> Term) -> Option<GroupId> {
        let mut shards = self.plan.branches.iter().map(|branch| branch.shard).zip(&self.progress);
        shards.find(|(shard, it)| it.term().is_some_and(|it| it < term_of(*shard))).map(|it| it.0)
    }

    /// Returns the reply, unless it counts as a vote.
    fn note_reply(
        &mut self,
        at: usize,
        term: Term,
        reply: Reply,
        cx: &mut Context,
    ) -> Option<Reply> {
        self.progress[at] = match reply {
            Reply::Voted(ref vote) => {
                self.blame.note_vote(vote);
                Progress::Voted(term, Some(vote.writes))
            }
            Reply::Refused { reason, op } | Reply::Failed { reason, op }
                if blame::may_be_outranked(reason, &self.plan) =>
            {
                self.blame.note_failure(reason, op);
                Progress::Voted(term, None)
            }
            _ => Progress::Idle,
        };
        if self.phase == Phase::Validating {
            self.enter(Phase::Voting, cx);
        }
        if self.progress[at] == Progress::Idle {
            return Some(reply);
        } else if self.blame.needs_only_reads(&self.plan) {
            for (branch, progress) in self.plan.branches.iter().zip(&mut self.progress) {
                if *progress == Progress::Idle && !branch.has_reads() {
                    *progress = Progress::Spared;
                }
            }
        }
        None
    }

    /// Chooses how the next attempt will go about it.
    fn note_blocked(&mut self, at: usize) {
        self.trying_since = None;
        self.order = match self.order {
            Order::Together | Order::Guessed(_) => Order::Learned(at),
            Order::Learned(_) | Order::OneByOne => {
                probe!("an attempt takes its branches one by one");
                Order::OneByOne
            }
        };
    }

    fn enter(&mut self, phase: Phase, cx: &mut Context) {
        let times = match self.phase {
            Phase::Validating => &mut cx.stats.validate,
            Phase::Voting => &mut cx.stats.vote,
            Phase::Stamping | Phase::Committing => &mut cx.stats.timestamp,
        };
        times.record(cx.now - self.phase_began);
        (self.phase, self.phase_began) = (phase, cx.now);
    }

    /// Prepares the branches whose turn it is. With `again`, also those that have not voted.
    fn send(
        &mut self,
        (id, floor): (AttemptId, u64),
        again: bool,
        (admission, stamping): (&mut Admission, &Stamping),
        cx: &mut Context,
    ) {
        let front = self.front();
        let waited = self.trying_since.map_or(Duration::ZERO, |since| cx.now - since);
        for (at, branch) in self.plan.branches.iter().enumerate() {
            let leader = cx.shared.directory.leader_of(branch.shard);
            let (Some(leader), progress) = (leader, &mut self.progress[at]) else { continue };
            let shard_term = match *progress {
                Progress::Idle if front.is_none_or(|front| front == at) => {
                    admission.sent(branch.shard, id.sequence, branch.body.len(), cx.now);
                    let heard = stamping.note_sent(
                        (branch.shard, leader.term),
                        &mut self.bounds,
                        &mut cx.shared.timestamp_client,
                    );
                    *progress = Progress::Sent(leader.term, heard);
                    leader.term
                }
                Progress::Sent(term, _)
                    if again && waited >= time_on_the_way(branch.body.len()) =>
                {
                    term
                }
                _ => continue,
            };
            let prepare = Prepare {
                attempt: id,
                floor,
                txn: self.plan.key,
                shard_term,
                feed_end: cx.state.feeds.end_of(branch.shard, &cx.shared.topology),
                may_wait: front == Some(at),
                holds_failure: self.blame.holds_failures(),
                body: (),
            };
            work::charge(cost::MESSAGE);
            let is_cut = self.blame.needs_only_reads(&self.plan) && branch.has_reads();
            let body = if is_cut { &branch.reads_alone() } else { &branch.body };
            cx.shared.waves.hold_branch(leader.node, prepare, body);
            self.trying_since.get_or_insert(cx.now);
        }
    }
}

impl DecisionLeader {
    pub(super) fn begin(&mut self, mut attempt: Attempt, cx: &mut Context) {
        let sequence = self.attempts.next_number();
        if attempt.plan.replan(&cx.shared.topology) {
            attempt.order = Order::Together;
        }
        attempt.progress = smallvec![Progress::Idle; attempt.plan.branches.len()];
        attempt.targets = attempt.plan.branches.iter().map(Target::from).collect();
        (attempt.blame, attempt.bounds) = (attempt.blame.next_attempt(), Bounds::default());
        (attempt.phase, attempt.phase_began) = (Phase::Validating, cx.now);
        work::charge(cost::STEP);
        self.timers.set(attempt.deadline.min(cx.now + RESEND_AFTER), sequence);
        attempt.send(
            (self.attempt_id(sequence), self.attempts.floor()),
            false,
            (&mut self.admission, &self.stamping),
            cx,
        );
        self.pending.get_mut(&attempt.plan.key).expect("it was taken on").sequence = sequence;
        self.attempts.push(attempt);
    }

    pub fn handle_reply(&mut self, id: AttemptId, shard: GroupId, reply: Reply, cx: &mut Context) {
        let (floor, sequence) = (self.attempts.floor(), id.sequence);
        if id.term != self.term {
            return;
        }
        self.note_load(sequence, shard, &reply, cx.now);
        if reply == Reply::Probed {
            return;
        } else if reply == Reply::Freed {
            let timed = self.timed_undo.filter(|(timed, _)| *timed == sequence);
            return timed.into_iter().for_each(|(_, since)| cx.stats.undo.record(cx.now - since));
        }
        work::charge(cost::VISIT);
        let Some(attempt) = self.attempts.get_mut(sequence) else { return };
        let Some(at) = attempt.branch_of(shard) else { return };
        let Progress::Sent(term, heard) = attempt.progress[at] else { return };
        // A transaction counts once, however often it is blocked or queued before it is refused.
        match (&reply, attempt.has_met_conflict) {
            (_, true) => {}
            (Reply::Voted(_), _) => self.contention.note_vote(attempt.targets[at]),
            _ => {
                attempt.has_met_conflict = true;
                self.contention.note_conflict(attempt.targets[at]);
            }
        }
        if reply == Reply::Queued {
            return;
        } else if term < self.fences[shard] {
            probe!("a fenced leader replies");
            return self.restart_fenced(sequence, shard, cx);
        }
        if let Reply::Voted(vote) = &reply {
            self.stamping.note_vote(
                (shard, term),
                heard,
                vote,
                &mut attempt.bounds,
                &mut cx.shared.timestamp_client,
            );
        }
        match attempt.note_reply(at, term, reply, cx) {
            Some(Reply::Refused { reason, op }) => self.abort(sequence, reason, op, cx),
            Some(Reply::Expired) => {
                let pending = self.pending.get_mut(&attempt.plan.key).expect("it was taken on");
                pending.is_outdated = true;
                self.abort(sequence, Reason::Conflict, None, cx);
            }
            Some(Reply::Blocked) => {
                attempt.note_blocked(at);
                self.restart(sequence, cx);
            }
            _ if attempt.progress.contains(&Progress::Idle) => {
                attempt.send((id, floor), false, (&mut self.admission, &self.stamping), cx);
            }
            _ if attempt.awaited_shards().next().is_some() => {}
            _ => match attempt.blame.failure() {
                None => {
                    self.admission.sent(Topology::CATALOG, sequence, 0, cx.now);
                    attempt.enter(Phase::Stamping, cx);
                    self.try_to_commit(sequence, cx);
                }
                Some((reason, op)) => self.try_to_blame(sequence, reason, op, cx),
            },
        }
    }

    /// Every branch has replied, and one has failed.
    fn try_to_blame(&mut self, sequence: u64, reason: Reason, op: Option<u16>, cx: &mut Context) {
        let attempt = self.attempts.get_mut(sequence).expect("it is live");
        if !blame::implies_good_reads(reason, &attempt.plan) {
            self.abort(sequence, reason, op, cx);
        } else if let Some(shard) = attempt.fenced_shard(&self.fences) {
            probe!("a confirmed read is fenced before an operation is blamed");
            self.restart_fenced(sequence, shard, cx);
        } else if attempt.blame.is_at_one_instant() {
            self.abort(sequence, reason, op, cx);
        } else {
            probe!("a failure and the reads may not have been true together");
            attempt.blame.hold_failures();
            self.restart(sequence, cx);
        }
    }

    /// Gives timestamps to the attempts that were waiting for a batch that has now come.
    pub(super) fn stamp_waiting(&mut self, cx: &mut Context) {
        let slice = cx.shared.budget.slice();
        while cx.shared.budget.allows(slice)
            && let Some(sequence) = self.stamping.pop_ready(&cx.shared.timestamp_client)
        {
            self.try_to_commit(sequence, cx);
        }
    }

    /// Proposes the commit of an attempt that has all its votes, unless it must wait for a timestamp.
    fn try_to_commit(&mut self, sequence: u64, cx: &mut Context) {
        let Some(attempt) = self.attempts.get_mut(sequence) else { return };
        let timestamp_client = &mut cx.shared.timestamp_client;
        if self.reopening.precedes(timestamp_client.closing_of(self.group)) {
            probe!("a commit waits for its group to be reopened");
            attempt.bounds.batch = timestamp_client.order();
        }
        // Any earlier timer of the same name has a lower timestamp, so the batch tells of that one's layout.
        // Once this node has it too, `reroute` plans the attempt again if need be.
        if attempt.plan.may_lack_registrations(&cx.shared.topology, timestamp_client.layout()) {
            probe!("a timer's commit waits for a later layout");
            attempt.bounds.batch = timestamp_client.order();
        }
        let Some(at) = self.stamping.take_or_wait(sequence, attempt.bounds, timestamp_client)
        else {
            return;
        };
        self.admission.answered(Topology::CATALOG, sequence, cx.now);
        if let Some(shard) = attempt.fenced_shard(&self.fences) {
            probe!("a vote is fenced before its commit");
            return self.restart_fenced(sequence, shard, cx);
        } else if attempt.plan.snapshot >= Some(at) {
            // The client made the snapshot up, so nobody can say what it would have read.
            return self.abort(sequence, Reason::Conflict, None, cx);
        } else if !cx.shared.tokens.allow(&attempt.plan, cx.now) {
            return self.give_up(sequence, cx);
        } else if !self.room.take(&attempt.plan.branches) {
            probe!("the feeds have no room for a commit");
            return self.abort(sequence, Reason::Busy, None, cx);
        }
        attempt.enter(Phase::Committing, cx);
        let CommitPlan { key, digest, .. } = attempt.plan;
        self.propose(key, Some(digest), Outcome::Committed(at), cx);
    }

    pub fn handle_new_leader(&mut self, group: GroupId, topology: &Topology) {
        if matches!(topology.group(group).kind, GroupKind::Shard { .. }) {
            self.rerouting.request();
        }
    }

    /// What a shard's last leader held has gone with it, and a shard that had none can now be sent to.
    pub(super) fn reroute(&mut self, cx: &mut Context) {
        let slice = cx.shared.budget.slice();
        while cx.shared.budget.allows(slice)
            && let Some(sequence) = self.rerouting.next(&self.attempts)
        {
            let (attempt, directory) = (&self.attempts[sequence], &cx.shared.directory);
            let term_of = |shard| directory.leader_of(shard).map_or(Term::default(), |it| it.term);
            if attempt.phase == Phase::Committing {
                continue;
            } else if attempt.shard_behind(term_of).is_some()
                || attempt.plan.is_outdated(&cx.shared.topology)
            {
                probe!("an attempt loses a claim with a shard's leader");
                self.restart(sequence, cx);
            } else {
                self.send(sequence, false, cx);
            }
        }
    }

    pub(super) fn check_timers(&mut self, cx: &mut Context) {
        let slice = cx.shared.budget.slice();
        while cx.shared.budget.allows(slice)
            && let Some(sequence) = self.timers.pop_due(cx.now)
        {
            let attempt = self.attempts.get(sequence);
            let Some(attempt) = attempt.filter(|it| it.phase != Phase::Committing) else {
                continue;
            };
            attempt.awaited_shards().for_each(|shard| cx.shared.directory.doubt(shard));
            // An id that has expired can neither commit nor be resolved, so it must let go by itself.
            let deadline = self.deadline_of(attempt, cx.now);
            if deadline <= cx.now || cx.state.has_expired(attempt.plan.key) {
                self.give_up(sequence, cx);
            } else if attempt.trying_since.is_some_and(|since| cx.now - since >= GIVE_UP_AFTER) {
                probe!("an attempt gets nowhere and gives up");
                self.give_up(sequence, cx);
            } else {
                self.timers.set(deadline.min(cx.now + 2 * RESEND_AFTER), sequence);
                self.send(sequence, true, cx);
            }
        }
    }

    /// An attempt that only stands in line at busy shards has longer than its caller gave it. They
    /// will do its work either way, so an abort would waste that, and bring the caller back with a new
    /// id. The same id, sent again, finds the outcome.
    ///
    /// One that lacks only its timestamp has at least that long in all. To give it up leaves no outcome,
    /// and each copy with the same short timeout would end the same way.
    fn deadline_of(&self, attempt: &Attempt, now: Moment) -> Moment {
        if let (Phase::Stamping, Some(since)) = (attempt.phase, attempt.trying_since) {
            return attempt.deadline.max(since + OVERTIME);
        }
        let is_busy = |shard| {
            let last_answer = self.admission.last_answer(shard);
            attempt.trying_since.is_some_and(|since| since < last_answer)
                && now - last_answer <= TIMELY
        };
        let is_in_line = attempt.deadline <= now
            && !self.pending[&attempt.plan.key].is_parked
            && attempt.awaited_shards().next().is_some()
            && attempt.awaited_shards().all(is_busy);
        attempt.deadline + if is_in_line { OVERTIME } else { Duration::ZERO }
    }

    /// Tells every shard that may hold something. An abort need not wait for the log: once the
    /// attempt is gone from here, nothing can commit it.
    pub(super) fn end_attempt(
        &mut self,
        sequence: u64,
        committed_at: Option<Timestamp>,
        cx: &mut Context,
    ) -> Option<Attempt> {
        let attempt = self.attempts.remove(sequence)?;
        let timed = committed_at.is_none()
            && attempt.may_hold_keys()
            && self.timed_undo.is_none_or(|(_, since)| cx.now - since >= UNDO_SAMPLE_GAP);
        if timed {
            self.timed_undo = Some((sequence, cx.now));
        }
        let (id, floor) = (self.attempt_id(sequence), self.attempts.floor());
        for (branch, progress) in attempt.plan.branches.iter().zip(&attempt.progress) {
            if let Some(leader) = cx.shared.directory.leader_of(branch.shard)
                && progress.term().is_some()
            {
                // A commit has just been applied, so it is the last in its feeds.
                let place = cx.state.feeds.of(branch.shard).end;
                let decision =
                    committed_at.map_or(Decision::Abort, |at| Decision::Commit { at, place });
                let is_urgent = decision == Decision::Abort && branch.risk >= Risk::Stale;
                let finish = Finish { attempt: id, floor, decision, timed, is_urgent };
                cx.shared.send(leader.node, ToShard::Finish(finish));
            }
        }
        Some(attempt)
    }

    fn abort(&mut self, sequence: u64, reason: Reason, op: Option<u16>, cx: &mut Context) {
        let plan = self.end_attempt(sequence, None, cx).expect("it is live").plan;
        self.propose(plan.key, Some(plan.digest), Outcome::Aborted { reason, op }, cx);
    }

    /// `unavailable` says that a store did not vote. If they all have, and the attempt lacks only the
    /// catalog's word, no reason would be true. So the id is left without an outcome, as if it had been shed.
    fn give_up(&mut self, sequence: u64, cx: &mut Context) {
        let attempt = &self.attempts[sequence];
        if attempt.phase != Phase::Stamping || cx.state.has_expired(attempt.plan.key) {
            return self.abort(sequence, Reason::Unavailable, None, cx);
        }
        let plan = self.end_attempt(sequence, None, cx).expect("it is live").plan;
        self.turn_away(plan.key, Unavailable::TimedOut, cx);
    }

    /// A fence that no takeover has set here may be from a history that the shard has given up. No election
    /// would pass it unless the shard were told.
    fn restart_fenced(&mut self, sequence: u64, shard: GroupId, cx: &mut Context) {
        let fence = self.fences[shard];
        if self.recalled.contains(&shard)
            && let Some(leader) = cx.shared.directory.leader_of(shard).filter(|it| it.term < fence)
        {
            cx.shared.send(leader.node, ToShard::Superseded(fence));
        }
        cx.shared.directory.doubt(shard);
        self.restart(sequence, cx);
    }

    fn restart(&mut self, sequence: u64, cx: &mut Context) {
        let attempt = self.end_attempt(sequence, None, cx).expect("it is live");
        cx.stats.restarts += 1;
        self.begin(attempt, cx);
    }

    fn send(&mut self, sequence: u64, again: bool, cx: &mut Context) {
        let header = (self.attempt_id(sequence), self.attempts.floor());
        let attempt = self.attempts.get_mut(sequence).expect("it is live");
        attempt.send(header, again, (&mut self.admission, &self.stamping), cx);
    }

    fn attempt_id(&self, sequence: u64) -> AttemptId {
        AttemptId { group: self.group, term: self.term, sequence }
    }
}
