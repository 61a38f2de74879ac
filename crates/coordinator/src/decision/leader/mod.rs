//! Two-phase commit, as run by a decision group's leader for one term.
//!
//! This file takes requests and gives answers. `attempt` deals with the shards in between,
//! `admission` and `load` say when it may, `contention` in what order, and `stamping` gives it its
//! timestamp, or `blame` its reason. `proposals` has what waits for the log, `cold` what waits for the disk, and `collect` lets old
//! records go.
//!
//! Nobody hears an outcome, commit or abort, before it has come back from the log. A leader that is
//! deposed just vanishes: its clients ask again, and its shards ask what happened.

mod admission;
mod attempt;
mod blame;
mod cold;
mod collect;
mod contention;
mod following;
mod load;
mod proposals;
mod reopening;
mod stamping;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_model::status::DecisionStats;
use ledgerline_model::{
    AppId, ByGroup, GroupId, Invalid, Outcome, Reason, Rejection, Term, Timestamp, Topology,
};
use ledgerline_protocol::timing::RESEND_AFTER;
use ledgerline_protocol::{
    AttemptId, Branch, CommitPlan, ContentDigest, Decision, Every, FeedOffset, Fence, Finish,
    HashMap, Inquiry, Moment, Request, Response, TxnKey, Unavailable, probe, work,
};
use ledgerline_replica::{Replica, Round};
use ledgerline_storage::{Fault, Miss};
use smallvec::SmallVec;

use self::admission::{Admission, Applicant};
use self::cold::{ColdRequest, ColdRequests};
use self::{attempt::Attempt, contention::Contention, proposals::Proposals, stamping::Stamping};
use crate::decision::feeds::{self, FeedBudget};
use crate::decision::outcomes::{self, ANY_APP, Decided, Record, State};
use crate::shared::budget::cost;
use crate::shared::dates;
use crate::shared::numbered::Numbered;
use crate::shared::timers::{Timers, Walk};
use crate::shared::waves::TickNumber;
use crate::{Caller, Shared};

/// Requests that may wait for one transaction. Beyond that, the oldest is left to ask again.
const ASKERS: usize = 16;

pub struct DecisionLeader {
    group: GroupId,
    term: Term,
    /// Every id that has been taken on and has no outcome yet.
    pending: HashMap<TxnKey, Pending>,
    pending_bytes: usize,
    /// How many of those ids came only to be cancelled.
    cancelling: usize,
    /// Every application that has had one of those.
    apps: BTreeSet<AppId>,
    /// How many of those have had to wait for a key.
    parked: usize,
    /// Every attempt that may still commit, by sequence number.
    attempts: Numbered<Attempt>,
    /// One for each attempt: when to resend its branches, or give up.
    timers: Timers,
    /// Over the attempts, after a shard has changed its leader.
    rerouting: Walk,
    /// The latest fence that is in the log, or on its way there.
    fences: ByGroup<Term>,
    /// The shards for which that is not a takeover's.
    recalled: BTreeSet<GroupId>,
    /// The version whose successions are in the log, or on their way there.
    layout: Timestamp,
    pub room: FeedBudget,
    proposals: Proposals,
    last_entry: TickNumber,
    /// "No outcome yet" is a read, which a deposed leader must not answer.
    lookups: VecDeque<(Round, Caller, Request)>,
    cold: ColdRequests,
    /// The abort that is being timed, and since when.
    timed_undo: Option<(u64, Moment)>,
    admission: Admission,
    contention: Contention,
    stamping: Stamping,
    reopening: reopening::Reopening,
    collector: collect::Collector,
    following: following::Following,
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
    /// Its first attempt and its latest, or zero before it is admitted.
    first_sequence: u64,
    sequence: u64,
    /// A shard has said that its snapshot is gone.
    is_outdated: bool,
    is_parked: bool,
    came_to_be_cancelled: bool,
    is_cancelled: bool,
    /// When its outcome was put among the proposals. From then on nothing can change it.
    proposed: Option<Moment>,
}

/// Each group, and whether it is a shard.
fn kinds(topology: &Topology) -> impl Iterator<Item = (GroupId, bool)> {
    topology.groups().iter().map(|group| (group.id, group.store().is_some()))
}

impl DecisionLeader {
    pub fn new(
        group: GroupId,
        term: Term,
        state: &State,
        last_tick: Moment,
        shared: &Shared,
    ) -> Self {
        // The log may know of shards that this node's layout lacks.
        let feeds = state.feeds.iter();
        Self {
            group,
            term,
            pending: HashMap::default(),
            pending_bytes: 0,
            cancelling: 0,
            apps: BTreeSet::new(),
            parked: 0,
            attempts: Numbered::starting_at(first_sequence(shared.clock.unix_ms)),
            timers: Timers::default(),
            rerouting: Walk::default(),
            fences: feeds.clone().map(|(shard, feed)| (shard, feed.fence)).collect(),
            recalled: feeds.filter(|(_, feed)| feed.fenced_by.is_none()).map(|it| it.0).collect(),
            layout: Timestamp::default(),
            room: FeedBudget::new(
                &state.feeds,
                shared.tuning.feed_bytes,
                shared.topology.shards().len(),
            ),
            proposals: Proposals::new(shared.tuning.turn_work),
            last_entry: TickNumber::default(),
            lookups: VecDeque::new(),
            cold: ColdRequests::default(),
            timed_undo: None,
            admission: Admission::new(group, kinds(&shared.topology), shared.tuning.attempts),
            contention: Contention::default(),
            reopening: reopening::Reopening::default(),
            stamping: Stamping::new(state.newest),
            collector: collect::Collector::new(last_tick, shared),
            following: <_>::default(),
            chores: Every::new(Duration::from_millis(20)),
        }
    }

    pub fn handle_topology(&mut self, topology: &Topology) {
        self.admission.add_groups(kinds(topology));
        self.room.share_among(topology.shards().len());
    }

    /// Logs the splits and merges that the catalog has committed, and sends what waits for their parents to the heirs.
    pub fn follow_successions(&mut self, cx: &Context) {
        let (topology, feeds) = (&cx.shared.topology, &cx.state.feeds);
        if std::mem::replace(&mut self.layout, topology.version()) == topology.version() {
            return;
        }
        for it in topology.layout().successions.iter().filter(|it| it.stage.is_committed()) {
            if feeds.of(it.heirs[0]).end == FeedOffset::default() {
                let (parents, heirs) = (it.parents.clone(), it.heirs.clone());
                self.proposals.push(&Record::Succeed { parents, heirs }, cost::VISIT);
            }
            it.parents.iter().for_each(|&parent| self.fences[parent] = Term::RETIRED);
            it.parents.iter().for_each(|&parent| self.admission.retire(parent));
            self.rerouting.request();
        }
        for shard in topology.layout().retired.iter().filter(|it| feeds.of(it.id).start().is_some())
        {
            self.proposals.push(&Record::Logged(shard.id, feeds.of(shard.id).end), cost::VISIT);
        }
    }

    pub fn in_flight(&self) -> usize {
        self.pending.len()
    }

    pub fn parked(&self) -> usize {
        self.parked
    }

    pub fn attempts(&self) -> usize {
        self.attempts.len()
    }

    pub fn handle_request(
        &mut self,
        caller: Caller,
        request: Request,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        if let Request::Follow(follow) = request {
            self.handle_follow(follow, cx);
            cx.shared.respond(caller, Response::Done);
            return Ok(());
        }
        self.try_request(caller, request, timeout, Miss::default(), cx)
    }

    /// `missed` is what the request's earlier tries have waited for.
    fn try_request(
        &mut self,
        caller: Caller,
        request: Request,
        timeout: Duration,
        mut missed: Miss,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        work::charge(cost::STEP);
        let Some(txn) = request.txn() else { return Ok(()) };
        // A leader that is behind is asked about the same ids again and again. The table cannot have
        // an outcome that is still pending, and a search of all its layers would put the leader further behind.
        let is_pending = self.pending.contains_key(&txn)
            && !cx.state.has_expired(txn)
            && !matches!(request, Request::ResolveAsAdmin(..));
        let look = || Ok((known(txn, &request, cx)?, is_barred(txn, &request, cx)?));
        let (known, is_barred) = match if is_pending { Ok((None, false)) } else { look() } {
            Err(Fault::Miss(miss)) => {
                probe!("a request waits for an outcome from the disk");
                missed.join_new(miss);
                let cold = ColdRequest { caller, request, deadline: cx.now + timeout, missed };
                if !self.cold.push(cold, &cx.shared.tuning) {
                    cx.shared.respond(caller, OVERLOADED);
                }
                return Ok(());
            }
            known => known?,
        };
        let response = match (known, request) {
            (
                None | Some(Response::Decided(CANCELLED)),
                Request::Resolve(_, Some(token)) | Request::ResolveAsAdmin(_, Some(token)),
            ) if cx.shared.tokens.is_revoked(token) => None,
            // Nobody can say yet whether that one will commit. The gateway asks again.
            (None | Some(Response::Decided(CANCELLED)), Request::ResolveAsAdmin(..))
                if self.is_anothers(txn) =>
            {
                None
            }
            (own @ (None | Some(Response::Decided(CANCELLED))), Request::ResolveAsAdmin(..))
                if !is_barred
                    && self
                        .pending
                        .get(&txn)
                        .is_none_or(|it| it.proposed.is_none() || it.is_cancelled) =>
            {
                // The answer waits for the second record, and so for both.
                let first = own.map_or_else(|| self.cancel(None, txn, cx), |_| Ok(()));
                first
                    .and_then(|()| self.cancel(Some(caller), TxnKey { app: ANY_APP, ..txn }, cx))
                    .err()
            }
            (Some(response), _) => Some(response),
            // Its token is revoked, or else this node will soon know better, and the gateway asks again.
            (None, Request::Commit(plan)) if !cx.shared.tokens.allow(&plan, cx.now) => None,
            (None, Request::Commit(_))
                if is_barred || self.pending.contains_key(&TxnKey { app: ANY_APP, ..txn }) =>
            {
                self.cancel(Some(caller), txn, cx).err()
            }
            (None, Request::Commit(plan)) => self.commit(caller, plan, timeout, cx).err(),
            (None, Request::Resolve(..) | Request::ResolveAsAdmin(..)) => {
                self.cancel(Some(caller), txn, cx).err()
            }
            (None, request) => self.look_up(caller, request, cx),
        };
        if let Some(response) = response {
            cx.shared.respond(caller, response);
        }
        Ok(())
    }

    /// Whether another application has the same id under way.
    fn is_anothers(&self, txn: TxnKey) -> bool {
        let mut others = self.apps.iter().filter(|&&app| app != txn.app && app != ANY_APP);
        others.any(|&app| self.pending.contains_key(&TxnKey { app, ..txn }))
    }

    /// Has the request answered once this leader is confirmed, unless it returns a refusal.
    fn look_up(&mut self, caller: Caller, request: Request, cx: &mut Context) -> Option<Response> {
        if self.lookups.len() >= cx.shared.tuning.transactions {
            return Some(OVERLOADED);
        }
        self.lookups.push_back((cx.replica.confirm(), caller, request));
        None
    }

    /// The outcome has come back from the log, or else the id expired on its way there.
    pub fn handle_decided(&mut self, txn: TxnKey, decided: Option<Decided>, cx: &mut Context) {
        let pending = self.pending.remove(&txn).expect("this leader proposed it");
        self.pending_bytes -= pending.bytes;
        self.cancelling -= usize::from(pending.came_to_be_cancelled);
        self.parked -= usize::from(pending.is_parked);
        self.admission.decided(pending.first_sequence, cx.now);
        let outcome = decided.map(|decided| decided.outcome);
        let committed_at = match outcome {
            Some(Outcome::Committed(at)) => Some(at),
            _ => None,
        };
        assert!(
            committed_at.is_none_or(|at| at == cx.state.newest),
            "the log is sorted by timestamp"
        );
        let attempt = self.end_attempt(pending.sequence, committed_at, cx);
        if let (Some(expired), None) = (attempt, committed_at) {
            // It was to commit, and had taken room in the feeds.
            for Branch { shard, body, .. } in &*expired.plan.branches {
                self.room.give_back(*shard, feeds::size(body));
            }
        }
        for Asker { caller, digest } in pending.askers {
            cx.shared.respond(caller, response(decided, digest));
        }
        match outcome {
            Some(Outcome::Committed(_)) => cx.stats.committed += 1,
            Some(Outcome::Aborted { .. }) if txn.app == ANY_APP => {}
            Some(Outcome::Aborted { reason, .. }) => {
                *cx.stats.aborted.entry(reason).or_default() += 1
            }
            None => {}
        }
        cx.stats.decide.record(cx.now - pending.proposed.expect("it was proposed"));
        cx.stats.total.record(cx.now - pending.arrived);
    }

    pub fn fence(&mut self, fence: Fence) {
        let latest = &mut self.fences[fence.shard];
        let was_recalled = *latest <= fence.leader.term && self.recalled.remove(&fence.shard);
        if *latest < fence.leader.term || was_recalled {
            *latest = fence.leader.term;
            self.proposals.push(&Record::Fence(fence), cost::VISIT);
        }
    }

    /// The shard has had a leader in this term, whose fence an old log may lack.
    pub fn recall_fence(&mut self, shard: GroupId, term: Term) {
        let latest = &mut self.fences[shard];
        if *latest < term {
            probe!("a roll call raises a fence");
            *latest = term;
            self.recalled.insert(shard);
            self.proposals.push(&Record::Recall(shard, term), cost::VISIT);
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
            let is_live = attempt.term == self.term && self.attempts.contains(attempt.sequence);
            attempt.group == self.group && attempt.term <= self.term && !is_live
        };
        let finish = |attempt: AttemptId| {
            let decision =
                feed.find(attempt.term, attempt.sequence).map_or(Decision::Abort, |it| {
                    probe!("an inquiry finds a commit");
                    Decision::Commit { at: it.at, place: it.place }
                });
            Finish { attempt, floor: 0, decision, timed: false, is_urgent: true }
        };
        work::charge(inquiry.attempts.len() as u64 * cost::VISIT);
        let over = inquiry.attempts.iter().copied().filter(is_over);
        let mut finishes = Vec::from_iter(over.map(finish));
        // A shard takes a feed's commits in order.
        finishes.sort_by_key(|finish| match finish.decision {
            Decision::Commit { place, .. } => Ok(place),
            Decision::Abort => Err(()),
        });
        finishes
    }

    pub fn turn(&mut self, cx: &mut Context) -> Result<(), Fault> {
        if self.chores.is_due(cx.now) {
            self.move_horizon(cx);
            self.survey(cx);
            self.send_probes(cx);
        }
        self.ask_to_reopen(cx);
        self.stamp_waiting(cx);
        self.oblige_readers(cx);
        self.reroute(cx);
        self.check_timers(cx);
        self.answer_lookups(cx)?;
        self.admit(cx);
        self.proposals.note_intake(cx.shared.budget.intake());
        if !self.proposals.is_empty()
            && cx.replica.can_propose()
            && (self.proposals.has_backlog()
                || cx.shared.waves.grant_entry(&mut self.last_entry, cx.now))
            && let Some(entry) = self.proposals.pop()
        {
            work::charge(entry.len() as u64);
            cx.replica.propose(entry);
        }
        Ok(())
    }

    fn answer_lookups(&mut self, cx: &mut Context) -> Result<(), Fault> {
        let (confirmed, slice) = (cx.replica.confirmed(), cx.shared.budget.slice());
        while cx.shared.budget.allows(slice)
            && let Some((_, caller, request)) =
                self.lookups.pop_front_if(|next| next.0 <= confirmed)
        {
            match known(request.txn().expect("it is about an id"), &request, cx) {
                // The block has been evicted since the lookup arrived, so that begins again.
                Err(Fault::Miss(_)) => self.handle_request(caller, request, RESEND_AFTER, cx)?,
                known => cx.shared.respond(caller, known?.unwrap_or(Response::Undecided)),
            }
        }
        Ok(())
    }

    /// Handles the requests whose outcomes have come from the disk, and fetches for the others.
    pub fn resume_cold_requests(&mut self, cx: &mut Context) -> Result<(), Fault> {
        let slice = cx.shared.budget.slice();
        while let Some(ColdRequest { caller, request, deadline, missed }) =
            self.cold.pop_fetched(cx.replica)
        {
            work::charge(cost::STEP);
            if cx.now < deadline {
                self.try_request(caller, request, deadline - cx.now, missed, cx)?;
            }
            if !cx.shared.budget.allows(slice) {
                break;
            }
        }
        Ok(())
    }

    fn commit(
        &mut self,
        caller: Caller,
        mut plan: CommitPlan,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<(), Response> {
        let asker = Some(Asker { caller, digest: Some(plan.digest) });
        if self.join(plan.key, asker) {
            return Ok(());
        }
        if cx.replica.refusal() == Some(Reason::DiskFull) {
            return Err(Response::Unavailable(Unavailable::DiskFull));
        }
        let tuning = &cx.shared.tuning;
        if !self.has_room_for_a_commit(tuning.transactions)
            || self.pending_bytes >= tuning.transaction_bytes
            || cx.replica.refusal().is_some()
        {
            return Err(shed(Unavailable::Overloaded, cx));
        }
        plan.replan(&cx.shared.topology);
        let (txn, bytes, is_crowded) = (plan.key, plan.bytes(), self.is_crowded(cx));
        // Leave time to log an abort, which is a better answer than "unknown".
        let applicant = Applicant { plan, arrived: cx.now, deadline: cx.now + timeout * 4 / 5 };
        self.admission.offer(applicant, is_crowded).map_err(|cause| shed(cause, cx))?;
        self.take_on(txn, asker, bytes, cx.now);
        Ok(())
    }

    /// Transactions that are stuck must leave room for `resolve`, which needs no store.
    fn has_room_for_a_commit(&self, room: usize) -> bool {
        let commits = self.pending.len() - self.cancelling;
        self.pending.len() < room && commits + room.div_ceil(8) < room
    }

    /// And a flood of `resolve` must leave a little for commits.
    fn has_room_to_cancel(&self, room: usize) -> bool {
        self.pending.len() < room && self.cancelling + room / 32 < room
    }

    fn cancel(
        &mut self,
        caller: Option<Caller>,
        txn: TxnKey,
        cx: &mut Context,
    ) -> Result<(), Response> {
        let asker = caller.map(|caller| Asker { caller, digest: None });
        if !self.join(txn, asker) {
            if cx.shared.dates.is_from_the_future(txn.id) {
                return Err(dates::from_the_future());
            } else if !self.has_room_to_cancel(cx.shared.tuning.transactions) {
                return Err(shed(Unavailable::Overloaded, cx));
            }
            self.take_on(txn, asker, 0, cx.now);
        }
        let pending = self.pending.get_mut(&txn).expect("it was taken on");
        if pending.proposed.is_none() {
            pending.is_cancelled = true;
            let latest_ms = cx.shared.dates.bounds_ms().map(|it| *it.end());
            pending.is_outdated = cx.state.may_have_lost(txn.id, latest_ms);
            let sequence = pending.sequence;
            self.end_attempt(sequence, None, cx);
            self.propose(txn, None, CANCELLED, cx);
        }
        Ok(())
    }

    /// Has the asker wait for the id's outcome, and returns true, if the id has been taken on.
    fn join(&mut self, txn: TxnKey, asker: Option<Asker>) -> bool {
        let Some(Pending { askers, .. }) = self.pending.get_mut(&txn) else { return false };
        if let Some(asker) = asker.filter(|it| !askers.contains(it)) {
            askers.drain(..askers.len().saturating_sub(ASKERS - 1));
            askers.push(asker);
        }
        true
    }

    fn take_on(&mut self, txn: TxnKey, asker: Option<Asker>, bytes: usize, now: Moment) {
        let came_to_be_cancelled = asker.is_none_or(|it| it.digest.is_none());
        self.cancelling += usize::from(came_to_be_cancelled);
        self.pending_bytes += bytes;
        self.apps.insert(txn.app);
        let pending = Pending {
            askers: asker.into_iter().collect(),
            bytes,
            arrived: now,
            first_sequence: 0,
            sequence: 0,
            is_outdated: false,
            is_parked: false,
            came_to_be_cancelled,
            is_cancelled: false,
            proposed: None,
        };
        self.pending.insert(txn, pending);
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
        let branches = self.attempts.get(sequence).into_iter().flat_map(|it| it.voted_branches());
        let branches = branches.map(|(it, writes)| (it.shard, it.body[..].into(), writes));
        let branches: SmallVec<_> = branches.collect();
        // To apply it, the leader also tells each shard and the client.
        let to_apply = cost::STEP + (1 + branches.len() as u64) * cost::MESSAGE;
        let decided = Decided { outcome, digest, is_outdated };
        self.proposals.push(&Record::Decide { txn, decided, sequence, branches }, to_apply);
        work::charge(cost::STEP);
    }
}

const CANCELLED: Outcome = Outcome::Aborted { reason: Reason::Cancelled, op: None };
const OVERLOADED: Response = Response::Unavailable(Unavailable::Overloaded);

/// A group on old disks has its terms again, and a shard may still hold a vote for an attempt of the first
/// leader that had this one. So the numbers begin with the date, and leave room for 65,536 in each millisecond.
/// Any date will do but that leader's own.
fn first_sequence(unix_ms: u64) -> u64 {
    ((unix_ms % (1 << 44)) << 16) + 1
}

fn shed(cause: Unavailable, cx: &mut Context) -> Response {
    probe!("a decision group sheds a request");
    cx.stats.shed += 1;
    Response::Unavailable(cause)
}

/// The answer, if the applied log has one. An outcome never changes, so any replica could give it.
fn known(txn: TxnKey, request: &Request, cx: &Context) -> Result<Option<Response>, Fault> {
    let digest = if let Request::Commit(plan) = request { Some(plan.digest) } else { None };
    if cx.state.has_expired(txn) {
        return Ok(Some(response(None, digest)));
    }
    let own = outcomes::find(cx.replica.table(), txn)?;
    if matches!(request, Request::ResolveAsAdmin(..))
        && own.is_none_or(|it| it.digest.is_none())
        && outcomes::is_committed_by_any(cx.replica.table(), txn.id)?
    {
        let problem = "was committed by another application: name that one with `--as-app`, or in \
            the header `Ledgerline-App`";
        return Ok(Some(Response::Rejected(Rejection::Forbidden(Invalid::new("id", problem)))));
    }
    if own.is_none() && txn.id.unix_ms() < cx.state.restored_ms {
        return Ok(Some(Response::Unrestored));
    }
    Ok(own.map(|decided| response(Some(decided), digest)))
}

/// Whether an administrator has cancelled the id for [`ANY_APP`], if that matters to this request.
fn is_barred(txn: TxnKey, request: &Request, cx: &Context) -> Result<bool, Fault> {
    let matters = txn.app != AppId::default()
        && matches!(request, Request::Commit(_) | Request::ResolveAsAdmin(..));
    Ok(matters && outcomes::find(cx.replica.table(), TxnKey { app: ANY_APP, ..txn })?.is_some())
}

fn response(decided: Option<Decided>, sent: Option<ContentDigest>) -> Response {
    match (decided, sent) {
        (None, _) => Response::Rejected(Rejection::IdExpired),
        (Some(decided), _) if decided.is_undone() => Response::Unrestored,
        (Some(Decided { digest: Some(logged), .. }), Some(sent)) if logged != sent => {
            Response::Rejected(Rejection::IdReused)
        }
        (Some(Decided { is_outdated: true, .. }), Some(_)) => {
            Response::Rejected(Rejection::SnapshotExpired)
        }
        (Some(decided), _) => Response::Decided(decided.outcome),
    }
}
