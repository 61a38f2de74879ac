//! One try at a transaction: which of its branches go when, and which have voted.
//!
//! As a rule all branches go at once, and none may queue for a key, since the attempt holds others.
//! If a branch is likely to be refused, it goes first and alone, so a buyer who has lost a race
//! costs one message. That one may queue, since the attempt holds nothing yet. If a branch that may
//! not queue is blocked, the attempt is undone and that branch goes first. If that fails too, the
//! branches go one at a time in the global order of shards, in which waiting can close no cycle. So
//! there is neither deadlock nor livelock, and the application sees none of this. Only then does an attempt
//! wait while it holds keys, and it gives them up if the queue that it is in stands still.

use std::time::Duration;

use ledgerline_model::{ByGroup, GroupId, Reason, Term, Timestamp, claim::Run};
use ledgerline_protocol::timing::{STANDSTILL_WAIT, time_on_the_way};
use ledgerline_protocol::{
    AttemptId, Branch, CommitPlan, Moment, Prepare, Reply, WritesHash, probe, work,
};
use smallvec::{SmallVec, smallvec};

use super::blame::{self, Blame};
use super::contention::{Contention, Target};
use super::{Context, load::Load, parcelling::Slot, picking::Claiming};
use crate::shared::budget::cost;
use crate::shared::deposits::Pledged;

pub struct Attempt {
    pub plan: CommitPlan,
    pub deadline: Moment,
    order: Order,
    pub claiming: Option<Box<Claiming>>,
    /// One for each of the plan's branches.
    progress: SmallVec<[Progress; 4]>,
    /// Of the same. A reply or a decision finds all that it needs here, without a cache miss in the plan.
    targets: SmallVec<[Target; 4]>,
    pub blame: Blame,
    pub trail: super::chronicle::Trail,
    /// Of the bodies that it has sent.
    pub slot: Option<Slot>,
    /// What the votes so far demand of its timestamp.
    pub above: Timestamp,
    /// Of the replies so far. Nobody is told what those say until these are cleared.
    pub pledges: SmallVec<[Pledged; 4]>,
    /// It will be aborted for this reason, and its shards have been told.
    pub refusal: Option<(Reason, Option<u16>)>,
    /// One of its branches has met another transaction's keys, in this attempt or an earlier one.
    has_met_conflict: bool,
    /// How often it has given up keys because a queue stood still.
    standstills: u8,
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
    Guessed(u16),
    /// The branch that blocked the last attempt, then the rest.
    Learned(u16),
    OneByOne,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    /// Never sent, or turned away: the shard holds nothing.
    Idle,
    /// To or by the shard's leader of that term, and lost if that leader is.
    Sent(Term),
    /// The hash is `None` for a branch whose failure counts as a vote.
    Voted(Term, Option<WritesHash>),
    /// It need not be sent: another has failed, and this one has no reads.
    Spared,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// Until the first reply.
    Validating,
    Voting,
    Stamping,
    /// Its commit record is on its way to the log. Only the log can end it now.
    Committing,
}

/// A branch that has been sent, and has not voted.
pub struct Awaited {
    /// Its place in the plan.
    pub at: usize,
    /// As in [`Progress::Sent`].
    pub term: Term,
}

impl Progress {
    fn term(self) -> Option<Term> {
        if let Self::Sent(term) | Self::Voted(term, _) = self { Some(term) } else { None }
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
            order: first.map_or(Order::Together, |at| Order::Guessed(at as u16)),
            claiming: None,
            progress: SmallVec::new(),
            targets: SmallVec::new(),
            blame: Blame::default(),
            trail: <_>::default(),
            slot: None,
            above: Timestamp::default(),
            pledges: SmallVec::new(),
            refusal: None,
            has_met_conflict: false,
            standstills: 0,
            phase: Phase::Validating,
            trying_since: None,
            phase_began: Moment::default(),
        }
    }

    /// Makes it ready to begin, with no branch sent. It keeps the order that an earlier attempt has learned.
    pub fn reset(&mut self, cx: &Context) {
        self.claiming.take().into_iter().for_each(|it| it.unbind(&mut self.plan));
        if self.plan.replan(&cx.shared.topology) {
            self.order = Order::Together;
        }
        self.claiming = Claiming::of(&self.plan);
        self.progress = smallvec![Progress::Idle; self.plan.branches.len()];
        self.targets = self.plan.branches.iter().map(Target::from).collect();
        self.blame = self.blame.next_attempt();
        self.trail.note_attempt(cx.now);
        (self.above, self.pledges, self.refusal) = Default::default();
        (self.phase, self.phase_began) = (Phase::Validating, cx.now);
    }

    /// Sends the branches whose turn it is. With `again`, also those that have not voted. All of this leader's
    /// attempts below the `floor` are over, so shards may forget them.
    pub fn send_prepares(
        &mut self,
        (id, floor): (AttemptId, u64),
        again: bool,
        load: &mut Load,
        cx: &mut Context,
    ) {
        if self.refusal.is_some() {
            return;
        }
        let front = self.front();
        let waited = self.trying_since.map_or(Duration::ZERO, |since| cx.now - since);
        for (at, branch) in self.plan.branches.iter().enumerate() {
            let leader = cx.shared.directory.leader_of(branch.shard);
            let (Some(leader), progress) = (leader, &mut self.progress[at]) else { continue };
            let shard_term = match *progress {
                Progress::Idle if front.is_none_or(|front| front == at) => {
                    load.note_sent(branch, id.sequence, cx.now);
                    (*progress, self.slot) = (Progress::Sent(leader.term), None);
                    leader.term
                }
                Progress::Sent(term) if again && waited >= time_on_the_way(branch.body.len()) => {
                    term
                }
                _ => continue,
            };
            let prepare = Prepare {
                attempt: id,
                floor,
                txn: self.plan.key,
                shard_term,
                feed_end: cx
                    .state
                    .feeds
                    .end_of([cx.replica.group(), branch.shard], &cx.shared.topology),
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

    /// The branch that may queue, if any may. Everything after it is held back for it.
    fn front(&self) -> Option<usize> {
        if let Some(pick) = self.claiming.as_ref().and_then(|it| it.awaited_pick()) {
            return Some(pick);
        }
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
            Order::Guessed(first) | Order::Learned(first) => Some(first.into()).filter(awaited),
            Order::OneByOne => (0..self.progress.len()).find(awaited),
        }
    }

    /// `None` if a reply from that shard would be a repeat, or was never asked for.
    pub fn awaited_from(&self, shard: GroupId) -> Option<Awaited> {
        let at = self.targets.binary_search_by_key(&shard, |branch| branch.shard).ok()?;
        let Progress::Sent(term) = self.progress[at] else { return None };
        self.refusal.is_none().then_some(Awaited { at, term })
    }

    /// A transaction counts once, however often it is blocked or queued before it is refused.
    pub fn report_contention(&mut self, at: usize, reply: &Reply, contention: &mut Contention) {
        match (reply, self.has_met_conflict) {
            (_, true) => {}
            (Reply::Voted(_), _) => contention.note_vote(self.targets[at]),
            _ => {
                self.has_met_conflict = true;
                contention.note_conflict(self.targets[at]);
            }
        }
    }

    /// Returns the reply, unless it counts as a vote.
    pub fn note_reply(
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

    /// That branch has had its pick, and is to go again as it is now.
    pub fn note_bound(&mut self, at: usize) {
        self.progress[at] = Progress::Idle;
    }

    /// Chooses how the next attempt will go about it.
    pub fn note_blocked(&mut self, at: usize) {
        self.trying_since = None;
        self.order = match self.order {
            Order::Together | Order::Guessed(_) => Order::Learned(at as u16),
            Order::Learned(_) | Order::OneByOne => {
                probe!("an attempt takes its branches one by one");
                Order::OneByOne
            }
        };
    }

    /// For how long a queue may stand still, if the attempt waits there while it holds keys or seats elsewhere.
    pub fn patience(&self) -> Option<Duration> {
        let holds_up_others = self.waits_with_keys()
            || self.has_met_conflict && self.branch_ahead_of_a_mark().is_some();
        holds_up_others.then(|| STANDSTILL_WAIT * (1 << self.standstills.min(8)))
    }

    fn waits_with_keys(&self) -> bool {
        matches!(self.order, Order::OneByOne)
            && self.awaited_shards().next().is_some()
            && self.progress.iter().any(|it| matches!(it, Progress::Voted(..)))
    }

    /// The branch whose vote it awaits while its seats are marked, and their own branch is held back.
    pub fn branch_ahead_of_a_mark(&self) -> Option<usize> {
        let claiming = self.claiming.as_ref()?;
        let is_held_back = |at| claiming.has_a_mark(at) && self.progress[at] == Progress::Idle;
        let marked = (0..self.progress.len()).find(|&at| is_held_back(at))?;
        self.front().filter(|&front| front != marked)
    }

    pub fn has_yielded_its_seats(&self) -> bool {
        self.claiming.as_ref().is_some_and(|it| it.has_yielded)
    }

    /// Returns whether it holds keys. The next attempt will then wait with that branch first, and so hold none meanwhile.
    pub fn note_standstill(&mut self, at: usize) -> bool {
        self.standstills = self.standstills.saturating_add(1);
        let holds_keys = self.waits_with_keys();
        if holds_keys {
            (self.order, self.trying_since) = (Order::Learned(at as u16), None);
        }
        holds_keys
    }

    /// The branch that it waited for has had its vote, so the next attempt has all its time.
    pub fn note_end_of_wait(&mut self) {
        self.trying_since = None;
    }

    pub fn has_unsent_branches(&self) -> bool {
        self.progress.contains(&Progress::Idle)
    }

    /// The shards that have been sent a branch and have not voted.
    pub fn awaited_shards(&self) -> impl Iterator<Item = GroupId> {
        let branches = self.targets.iter().zip(&self.progress);
        let awaited = branches.filter(|(_, it)| matches!(it, Progress::Sent(..)));
        awaited.map(|(branch, _)| branch.shard)
    }

    /// A shard whose leader has been fenced since it was sent its branch.
    pub fn fenced_shard(&self, fences: &ByGroup<Term>) -> Option<GroupId> {
        self.shard_behind(|shard| fences[shard])
    }

    /// A shard whose branch went to a leader of an earlier term than the one given.
    pub fn shard_behind(&self, term_of: impl Fn(GroupId) -> Term) -> Option<GroupId> {
        let branches = self.targets.iter().zip(&self.progress);
        let sent = branches.filter_map(|(branch, it)| Some((branch.shard, it.term()?)));
        // Of a branch that was refused, only the pledge is left.
        let leaders = sent.chain(self.pledges.iter().map(|it| (it.shard, it.term)));
        let mut leaders = leaders.chain(self.claiming.as_ref().and_then(|it| it.picker));
        leaders.find(|&(shard, term)| term < term_of(shard)).map(|it| it.0)
    }

    /// What the commit record keeps: each branch, and the hash that its shard voted with.
    pub fn voted_branches(&self) -> impl Iterator<Item = (&Branch, WritesHash)> {
        self.plan.branches.iter().zip(&self.progress).map(|(branch, progress)| match progress {
            Progress::Voted(_, Some(writes)) => (branch, *writes),
            _ => unreachable!("an attempt commits only with a yes vote from every shard"),
        })
    }

    pub fn branches_that_may_hold_keys(&self) -> impl Iterator<Item = &Target> {
        let has_a_mark = |at| self.claiming.as_ref().is_some_and(|it| it.has_a_mark(at));
        let branches = self.targets.iter().zip(&self.progress).enumerate();
        branches
            .filter(move |&(at, (_, it))| {
                (it.term().is_some() || has_a_mark(at)) && self.refusal.is_none()
            })
            .map(|(_, (branch, _))| branch)
    }

    /// Also records how long the last phase took.
    pub fn enter(&mut self, phase: Phase, cx: &mut Context) {
        let times = match self.phase {
            Phase::Validating => &mut cx.stats.validate,
            Phase::Voting => &mut cx.stats.vote,
            Phase::Stamping | Phase::Committing => &mut cx.stats.timestamp,
        };
        times.record(cx.now - self.phase_began);
        (self.phase, self.phase_began) = (phase, cx.now);
    }

    /// The seats that it is bound to, if it has a claim.
    pub fn claimed(&self) -> Option<&Run> {
        self.claiming.as_ref()?.run()
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    /// While it awaits votes, that is about how long ago their branches were sent.
    pub fn time_in_phase(&self, now: Moment) -> Duration {
        now - self.phase_began
    }

    pub fn trying_since(&self) -> Option<Moment> {
        self.trying_since
    }
}
