//! Two-phase commit, as run by a decision group's leader for one term.
//!
//! This file takes requests and gives answers. `attempt` deals with the shards in between,
//! `admission` says when it may, and `collect` lets old records go.
//!
//! Nobody hears an outcome, commit or abort, before it has come back from the log. A driver that is
//! deposed just vanishes: its clients ask again, and its shards ask what happened.

mod admission;
mod attempt;
mod collect;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::status::DecisionStats;
use ledgerline_model::{GroupId, Outcome, Reason, Rejection, Term};
use ledgerline_protocol::{
    AttemptId, Branch, CommitPlan, ContentDigest, Decision, Every, Fence, Finish, HashMap, Inquiry,
    Moment, Request, Response, TxnKey, Unavailable, codec, probe,
};
use ledgerline_replica::{Replica, Round};
use ledgerline_storage::Fault;
use smallvec::SmallVec;

use self::attempt::Attempt;
use crate::feeds::{self, Kept, Room};
use crate::outcomes::{self, Decided, Record, State};
use crate::{Caller, Shared, gateway};

/// Requests that may wait for one transaction. Beyond that, the oldest is left to ask again.
const ASKERS: usize = 16;

pub struct Driver {
    group: GroupId,
    term: Term,
    /// Every id that has been taken on and has no outcome yet.
    pending: HashMap<TxnKey, Pending>,
    pending_bytes: usize,
    /// Every attempt that may still commit, by sequence number.
    attempts: BTreeMap<u64, Box<Attempt>>,
    next_sequence: u64,
    /// Indexed by group: the latest fence that is in the log, or on its way there.
    fences: Vec<Term>,
    pub room: Room,
    /// Encoded records for the next entry.
    batch: Vec<u8>,
    /// "No outcome yet" is a read, which a deposed leader must not answer.
    lookups: VecDeque<(Round, Caller, TxnKey)>,
    /// The abort that is being timed, and since when.
    timed_undo: Option<(u64, Moment)>,
    admission: admission::Admission,
    collector: collect::Collector,
    chores: Every,
}

/// The rest of the node, for the length of one call.
pub struct Context<'a> {
    pub now: Moment,
    pub replica: &'a mut Replica,
    pub state: &'a State,
    pub stats: &'a mut DecisionStats,
    pub shared: &'a mut Shared,
}

/// A request that waits for an id's outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Asker {
    caller: Caller,
    /// Of the content that it sent. A `resolve` sends none.
    digest: Option<ContentDigest>,
}

struct Pending {
    askers: SmallVec<[Asker; 1]>,
    bytes: usize,
    arrived: Moment,
    was_old: bool,
    /// Its latest attempt.
    sequence: u64,
    /// A shard has said that its snapshot is gone.
    is_outdated: bool,
    /// When its outcome was put in the batch. From then on nothing can change it.
    proposed: Option<Moment>,
}

impl Driver {
    pub fn new(group: GroupId, term: Term, state: &State, shared: &Shared) -> Self {
        let groups = shared.topology.groups().iter();
        Self {
            group,
            term,
            pending: HashMap::default(),
            pending_bytes: 0,
            attempts: BTreeMap::new(),
            next_sequence: 1,
            fences: groups.map(|group| state.feeds.of(group.id).fence).collect(),
            room: Room::new(&state.feeds, shared.tuning.feed_bytes, shared.topology.shards().len()),
            batch: Vec::new(),
            lookups: VecDeque::new(),
            timed_undo: None,
            admission: admission::Admission::new(term, shared),
            collector: collect::Collector::new(shared),
            chores: Every::new(Duration::from_millis(20)),
        }
    }

    pub fn in_flight(&self) -> usize {
        self.pending.len()
    }

    pub fn handle_request(
        &mut self,
        caller: Caller,
        request: Request,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        let (txn, digest) = match &request {
            Request::Commit(plan) => (plan.key, Some(plan.digest)),
            Request::Lookup(txn) | Request::Resolve(txn) => (*txn, None),
            _ => return Ok(()),
        };
        let response = match (known(txn, digest, cx)?, request) {
            (Some(response), _) => Some(response),
            (None, Request::Commit(plan)) => self.commit(caller, plan, timeout, cx).err(),
            (None, Request::Resolve(_)) => self.cancel(caller, txn, cx).err(),
            (None, _) if self.lookups.len() >= cx.shared.tuning.transactions => Some(OVERLOADED),
            (None, _) => {
                self.lookups.push_back((cx.replica.confirm(), caller, txn));
                None
            }
        };
        if let Some(response) = response {
            cx.shared.respond(caller, response);
        }
        Ok(())
    }

    /// The outcome has come back from the log, or else the id expired on its way there.
    pub fn handle_decided(&mut self, txn: TxnKey, decided: Option<Decided>, cx: &mut Context) {
        let pending = self.pending.remove(&txn).expect("this driver proposed it");
        self.pending_bytes -= pending.bytes;
        self.admission.note_decided(pending.was_old, cx.now, cx.shared.tuning.attempts);
        let outcome = decided.map(|decided| decided.outcome);
        let committed_at = match outcome {
            Some(Outcome::Committed(at)) => Some(at),
            _ => None,
        };
        let attempt = self.end_attempt(pending.sequence, committed_at, cx);
        if let (Some(expired), None) = (attempt, committed_at) {
            // It was to commit, and had taken room in the feeds.
            for Branch { shard, body } in &*expired.plan.branches {
                self.room.give_back(*shard, feeds::size(body));
            }
        }
        for Asker { caller, digest } in pending.askers {
            cx.shared.respond(caller, response(decided, digest));
        }
        match outcome {
            Some(Outcome::Committed(_)) => cx.stats.committed += 1,
            Some(Outcome::Aborted { reason, .. }) => {
                *cx.stats.aborted.entry(reason).or_default() += 1
            }
            None => {}
        }
        cx.stats.decide.record(cx.now - pending.proposed.expect("it came from the batch"));
        cx.stats.total.record(cx.now - pending.arrived);
    }

    pub fn fence(&mut self, fence: Fence) {
        let latest = &mut self.fences[usize::from(fence.shard.0)];
        if *latest < fence.leader.term {
            *latest = fence.leader.term;
            codec::encode_into(&Record::Fence(fence), &mut self.batch);
        }
    }

    /// This leader has applied every entry of earlier terms, so an earlier attempt that is not in
    /// the feed can never get there. It knows its own attempts. Of later terms it says nothing.
    pub fn answer_inquiry(&self, inquiry: &Inquiry, cx: &Context) -> Vec<Finish> {
        let feed = cx.state.feeds.of(inquiry.shard);
        if inquiry.shard_term < feed.fence {
            // Its successor may have logged a commit that it holds, which has then left the feed.
            probe!("a fenced leader inquires");
            return Vec::new();
        }
        let is_over = |attempt: &AttemptId| {
            let is_live =
                attempt.term == self.term && self.attempts.contains_key(&attempt.sequence);
            attempt.group == self.group && attempt.term <= self.term && !is_live
        };
        let mut over: BTreeSet<_> = inquiry.attempts.iter().copied().filter(is_over).collect();
        let mut decisions = Vec::new();
        for &Kept { term, sequence, ref commit } in feed.commits() {
            if let Some(attempt) = over.take(&AttemptId { group: self.group, term, sequence }) {
                probe!("an inquiry finds a commit");
                decisions.push((attempt, Decision::Commit { at: commit.at, place: commit.place }));
            }
        }
        decisions.extend(over.into_iter().map(|attempt| (attempt, Decision::Abort)));
        let finish = |(attempt, decision)| Finish { attempt, floor: 0, decision, timed: false };
        decisions.into_iter().map(finish).collect()
    }

    pub fn turn(&mut self, cx: &mut Context) -> Result<(), Fault> {
        if self.chores.is_due(cx.now) {
            self.check_timeouts(cx);
            self.count_parked(cx.now);
            self.notice_outage(cx.now);
            self.move_horizon(cx);
            self.survey(cx);
        }
        self.admit_queued(cx);
        let confirmed = cx.replica.confirmed();
        while let Some((_, caller, txn)) = self.lookups.pop_front_if(|next| next.0 <= confirmed) {
            let response = known(txn, None, cx)?.unwrap_or(Response::Undecided);
            cx.shared.respond(caller, response);
        }
        if !self.batch.is_empty() && cx.replica.can_propose() {
            let next = Vec::with_capacity(self.batch.len() * 2);
            cx.replica.propose(mem::replace(&mut self.batch, next));
        }
        Ok(())
    }

    fn commit(
        &mut self,
        caller: Caller,
        plan: CommitPlan,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<(), Response> {
        let asker = Asker { caller, digest: Some(plan.digest) };
        if self.take_on(plan.key, asker, plan.bytes(), cx)? {
            // Leave time to log an abort, which is a better answer than "unknown".
            self.admit(Attempt::first(plan, cx.now + timeout * 4 / 5), cx);
        }
        Ok(())
    }

    fn cancel(&mut self, caller: Caller, txn: TxnKey, cx: &mut Context) -> Result<(), Response> {
        if gateway::is_from_the_future(txn.id, cx.shared) && !self.pending.contains_key(&txn) {
            return Err(gateway::from_the_future());
        }
        self.take_on(txn, Asker { caller, digest: None }, 0, cx)?;
        let pending = &self.pending[&txn];
        if pending.proposed.is_none() {
            self.end_attempt(pending.sequence, None, cx);
            self.propose(txn, None, Outcome::Aborted { reason: Reason::Cancelled, op: None }, cx);
        }
        Ok(())
    }

    /// Has the asker wait for the id's outcome. Returns whether the id is new.
    fn take_on(
        &mut self,
        txn: TxnKey,
        asker: Asker,
        bytes: usize,
        cx: &mut Context,
    ) -> Result<bool, Response> {
        if let Some(Pending { askers, .. }) = self.pending.get_mut(&txn) {
            if !askers.contains(&asker) {
                askers.drain(..askers.len().saturating_sub(ASKERS - 1));
                askers.push(asker);
            }
            return Ok(false);
        }
        // Transactions that are stuck must leave room for `resolve`, which needs no store.
        let (tuning, is_commit) = (&cx.shared.tuning, asker.digest.is_some());
        if is_commit && cx.replica.refusal() == Some(Reason::DiskFull) {
            return Err(Response::Unavailable(Unavailable::DiskFull));
        }
        let reserved = if is_commit { tuning.transactions.div_ceil(8) } else { 0 };
        let is_full = self.pending.len() + reserved >= tuning.transactions
            || is_commit && self.pending_bytes >= tuning.transaction_bytes
            || is_commit && cx.replica.is_short_of_log();
        let was_old = is_commit && txn.id.is_old_at(cx.shared.clock.unix_ms);
        let is_taken =
            if is_commit { self.admission.takes(was_old, is_full, cx.now) } else { !is_full };
        if !is_taken {
            probe!("a decision group sheds a request");
            cx.stats.shed += 1;
            return Err(OVERLOADED);
        }
        self.pending_bytes += bytes;
        let pending = Pending {
            askers: [asker].into(),
            bytes,
            arrived: cx.now,
            was_old,
            sequence: 0,
            is_outdated: false,
            proposed: None,
        };
        self.pending.insert(txn, pending);
        Ok(true)
    }

    fn propose(
        &mut self,
        txn: TxnKey,
        digest: Option<ContentDigest>,
        outcome: Outcome,
        cx: &Context,
    ) {
        let pending = self.pending.get_mut(&txn).expect("it was taken on");
        assert!(pending.proposed.replace(cx.now).is_none(), "one outcome for each id");
        // Only an attempt that commits is still here.
        let Pending { sequence, is_outdated, .. } = *pending;
        let branches = self.attempts.get(&sequence).into_iter().flat_map(|it| it.voted_branches());
        let branches = branches.map(|(it, writes)| (it.shard, it.body[..].into(), writes));
        let (decided, branches) = (Decided { outcome, digest, is_outdated }, branches.collect());
        codec::encode_into(&Record::Decide { txn, decided, sequence, branches }, &mut self.batch);
    }
}

const OVERLOADED: Response = Response::Unavailable(Unavailable::Overloaded);

/// The answer, if the applied log has one. It can never change, so any replica could give it.
fn known(
    txn: TxnKey,
    digest: Option<ContentDigest>,
    cx: &Context,
) -> Result<Option<Response>, Fault> {
    if cx.state.has_expired(txn) {
        return Ok(Some(response(None, digest)));
    }
    Ok(outcomes::find(cx.replica.table(), txn)?.map(|decided| response(Some(decided), digest)))
}

fn response(decided: Option<Decided>, sent: Option<ContentDigest>) -> Response {
    match (decided, sent) {
        (None, _) => Response::Rejected(Rejection::IdExpired),
        (Some(Decided { digest: Some(logged), .. }), Some(sent)) if logged != sent => {
            Response::Rejected(Rejection::IdReused)
        }
        (Some(Decided { is_outdated: true, .. }), Some(_)) => {
            Response::Rejected(Rejection::SnapshotExpired)
        }
        (Some(decided), _) => Response::Decided(decided.outcome),
    }
}
