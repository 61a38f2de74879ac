//! The branches that have arrived and have not been voted on: they wait for the thread, a key or the disk.

use ledgerline_model::{Action, AppId, GroupId, NodeId, TxnId, doc, kv};
use ledgerline_protocol::{
    AttemptId, BranchBody, FeedOffset, Moment, Prepare, prefetch, work::Work,
};
use ledgerline_storage::Pins;

use super::fairness::{Flow, Share};
use crate::Key;
use crate::branch::evaluation::Evaluation;
use crate::locks::{Obstacle, Ticket};
use crate::sorted_queue::{ByAttempt, SortedQueue};

/// The estimated cost of taking a branch in, and of moving it from one state to the next.
pub const BRANCH_WORK: Work = 500;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Weight {
    /// Or not evaluated yet.
    Light,
    /// Its evaluation takes a good part of a slice, or more.
    Heavy,
}

pub struct Branch {
    pub ticket: Ticket,
    pub attempt: AttemptId,
    pub coordinator: NodeId,
    pub txn: TxnId,
    pub app: AppId,
    /// As in [`Prepare`].
    pub feed_end: FeedOffset,
    pub may_wait: bool,
    pub holds_failure: bool,
    pub body: BranchBody,
    /// Of the body when it was encoded.
    pub body_bytes: usize,
    pub since: Moment,
    pub share: Share,
    /// What has been fetched for it, and the memory for that.
    pub pins: Pins,
    pub pins_share: Share,
    pub weight: Weight,
    /// It is in the run queue, or waits for the [long branches'](super::long_branches) slot.
    pub is_scheduled: bool,
    /// If it has been paused, which only the branch that has that slot can be.
    pub evaluation: Option<Box<Evaluation>>,
    /// The wait queue that it is in. It keeps its place there while it is evaluated again.
    pub obstacle: Option<Obstacle>,
    /// The keys that it has waited for and seen come free, when another was in its way.
    pub missed_keys: Vec<Key>,
    /// The queues in which it keeps its place while it waits for one of those again.
    pub kept_places: Vec<Obstacle>,
    /// Its coordinator has been told that it waits for a key.
    pub is_reported: bool,
    pub has_had_right_of_way: bool,
    /// How often its key had changed hands when that was last seen to differ, and when that was.
    pub last_move: (u32, Moment),
}

impl Branch {
    /// Given that it waits for no key.
    pub fn waits_for_seats(&self) -> bool {
        !self.is_scheduled && self.is_reported && self.body.claim().is_some()
    }

    pub fn only_deletes(&self) -> bool {
        let is_delete = |action: &Action| match action {
            Action::Kv(op) => op.change == kv::Change::Delete,
            Action::Doc(op) => op.change == doc::Change::Delete,
            Action::Ledger(_) | Action::Signed(..) | Action::Timer(_) | Action::Claim(_) => false,
        };
        !self.body.steps.is_empty() && self.body.steps.iter().all(|it| is_delete(&it.action))
    }

    pub fn new(
        ticket: Ticket,
        coordinator: NodeId,
        prepare: &Prepare,
        body: BranchBody,
        flow: Flow,
        now: Moment,
    ) -> Box<Self> {
        Box::new(Self {
            ticket,
            attempt: prepare.attempt,
            coordinator,
            txn: prepare.txn.id,
            app: prepare.txn.app,
            feed_end: prepare.feed_end,
            may_wait: prepare.may_wait,
            holds_failure: prepare.holds_failure,
            body,
            body_bytes: prepare.body.len(),
            since: now,
            share: Share::empty(flow),
            pins: Pins::default(),
            pins_share: Share::empty(Flow::Pins),
            weight: Weight::Light,
            is_scheduled: false,
            evaluation: None,
            obstacle: None,
            missed_keys: Vec::new(),
            kept_places: Vec::new(),
            is_reported: false,
            has_had_right_of_way: false,
            last_move: (0, now),
        })
    }

    /// About how much memory it holds, apart from its pins.
    pub fn bytes(&self) -> usize {
        let decoded = size_of_val(&self.body.steps[..]) + size_of_val(&self.body.reads[..]);
        let evaluation = self.evaluation.as_ref().map_or(0, |it| it.bytes());
        size_of::<Self>() + self.body_bytes + decoded + evaluation
    }
}

/// The partition of a branch's first operation, or else of its first read.
pub fn first_partition(body: &BranchBody) -> &str {
    let of_step = body.steps.first().and_then(|it| it.action.partitions().nth(it.leg.into()));
    of_step.or_else(|| body.reads.first().map(|query| query.partition())).unwrap_or_default()
}

#[derive(Default)]
pub struct Branches {
    by_ticket: SortedQueue<Ticket, Box<Branch>>,
    by_attempt: ByAttempt<Ticket>,
}

impl Branches {
    pub fn insert(&mut self, branch: Box<Branch>) {
        self.by_attempt.insert(branch.attempt, branch.ticket);
        self.by_ticket.insert(branch.ticket, branch);
    }

    pub fn remove(&mut self, ticket: Ticket) -> Option<Box<Branch>> {
        let branch = self.by_ticket.remove(ticket)?;
        self.by_attempt.remove(branch.attempt);
        // A backlog has left the cache by the time that it runs, which is mostly in this order.
        let mut next = self.iter();
        next.next().and_then(|it| it.body.steps.first()).into_iter().for_each(prefetch);
        next.next().into_iter().for_each(prefetch);
        Some(branch)
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> Option<&mut Branch> {
        self.by_ticket.get_mut(ticket).map(|branch| &mut **branch)
    }

    pub fn contains(&self, ticket: Ticket) -> bool {
        self.by_ticket.get(ticket).is_some()
    }

    pub fn flow_of(&self, ticket: Ticket) -> Option<Flow> {
        self.by_ticket.get(ticket).map(|branch| branch.share.flow())
    }

    pub fn ticket_of(&self, attempt: AttemptId) -> Option<Ticket> {
        self.by_attempt.get(attempt).copied()
    }

    /// The group's attempt of the lowest term and sequence number.
    pub fn first_of(&self, group: GroupId) -> Option<(AttemptId, Ticket)> {
        self.by_attempt.first_of(group).copied()
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Branch> {
        self.by_ticket.iter().map(|(_, branch)| &**branch)
    }

    pub fn iter_from(&self, first: Ticket) -> impl Iterator<Item = &Branch> {
        self.by_ticket.iter_from(&first).map(|(_, branch)| &**branch)
    }

    pub fn flows(&self) -> impl Iterator<Item = (Flow, Ticket)> {
        self.iter().map(|branch| (branch.share.flow(), branch.ticket))
    }
}
