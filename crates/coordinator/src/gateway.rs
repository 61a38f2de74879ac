//! Takes clients' requests, and sees that each gets one response by its timeout.
//!
//! Most go on to the leader of a group, and go again when that changes or stays silent. Reads are
//! carried out here: one timestamp from the catalog, then one question to each shard.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::status::Histogram;
use ledgerline_model::{GroupId, Invalid, NodeId, Rejection, Timestamp, Topology, TxnId, limits};
use ledgerline_protocol::{
    CommitPlan, Every, Gathered, HashMap, Message, Moment, ReadFailure, ReadPlan, Readings,
    Request, RequestId, Response, ShardRead, ToShard, Unavailable, probe,
};

use crate::{Shared, stamper::Purpose};

const RESEND_AFTER: Duration = Duration::from_millis(400);
/// At most this many calls go again in each round of chores. After an outage there may be a hundred
/// times as many, and a new leader that got them all at once would be deposed for its silence.
const RESENDS_AT_ONCE: usize = 1_000;

/// A new leader begins a commit afresh, and takes its keys again. So a commit that goes again is
/// given only what is left of this time, or else the least. However patient its client is, it then
/// cannot hold keys through one leader after another while it waits for a store that is away.
const RESENT_PATIENCE: Duration = Duration::from_secs(4);
const LEAST_PATIENCE: Duration = Duration::from_millis(1_250);

pub struct Gateway {
    calls: HashMap<u64, Call>,
    next_number: u64,
    /// Calls that are due to go again. Some may have ended since.
    late: VecDeque<u64>,
    resends_left: usize,
    chores: Every,
    pub responses: Vec<(RequestId, Response)>,
    pub read_times: Histogram,
}

struct Call {
    client: RequestId,
    began: Moment,
    deadline: Moment,
    /// `None` while it is among the late.
    resend_at: Option<Moment>,
    work: Work,
}

enum Work {
    Forward(Request),
    /// A commit whose id is dated oddly. A rejection promises that the request changed nothing,
    /// which nobody can know once a copy of it is on its way. So a lookup goes first.
    Vet(CommitPlan),
    /// Waiting for a timestamp to read at, or to hold the client's snapshot against, and to tell
    /// whether that is stale.
    Stamp(ReadPlan),
    /// The plan has only the parts that are still unanswered.
    Read {
        plan: ReadPlan,
        fresh: Timestamp,
        gathered: Gathered,
    },
}

/// The group whose leader carries the request out.
pub fn group_for(request: &Request, topology: &Topology) -> Option<GroupId> {
    match request {
        Request::Commit(plan) => Some(topology.decision_group_of(plan.key.id)),
        Request::Lookup(txn) | Request::Resolve(txn) => Some(topology.decision_group_of(txn.id)),
        Request::Registry | Request::Register { .. } => Some(Topology::CATALOG),
        Request::Read(_) | Request::Leaders | Request::Admin(..) => None,
    }
}

fn is_oddly_dated(id: TxnId, shared: &Shared) -> bool {
    let half_retention_ms = shared.topology.file().retention.outcomes_s.saturating_mul(500);
    shared.clock.unix_ms.saturating_sub(id.unix_ms()) > half_retention_ms
        || is_from_the_future(id, shared)
}

/// The outcome of such an id would be kept for too long.
pub fn is_from_the_future(id: TxnId, shared: &Shared) -> bool {
    id.unix_ms() > shared.clock.unix_ms + limits::ID_AHEAD.as_millis() as u64
}

pub fn from_the_future() -> Response {
    Response::Rejected(Invalid::new("id", "is dated hours ahead of the coordinator's clock").into())
}

impl Gateway {
    pub fn new(first_number: u64) -> Self {
        Self {
            calls: HashMap::default(),
            next_number: first_number,
            late: VecDeque::new(),
            resends_left: RESENDS_AT_ONCE,
            chores: Every::new(Duration::from_millis(20)),
            responses: Vec::new(),
            read_times: Histogram::default(),
        }
    }

    pub fn accept(
        &mut self,
        client: RequestId,
        request: Request,
        timeout: Duration,
        shared: &mut Shared,
    ) {
        let work = match request {
            Request::Leaders => {
                let leaders = shared.directory.leaders().map(|leader| Some(leader?.node));
                return self.responses.push((client, Response::Leaders(leaders.collect())));
            }
            // Tokens stop working unless it is fetched, so load must not crowd it out.
            Request::Registry if self.calls.len() < 2 * shared.tuning.requests => {
                Work::Forward(request)
            }
            _ if self.calls.len() >= shared.tuning.requests => {
                let overloaded = Response::Unavailable(Unavailable::Overloaded);
                return self.responses.push((client, overloaded));
            }
            Request::Read(plan) => Work::Stamp(plan),
            Request::Commit(plan) if is_oddly_dated(plan.key.id, shared) => Work::Vet(plan),
            request => Work::Forward(request),
        };
        let now = shared.clock.now;
        let deadline = now + timeout.min(limits::TIMEOUT);
        self.begin(Call { client, began: now, deadline, resend_at: Some(now), work }, shared);
    }

    pub fn handle_response(
        &mut self,
        from: NodeId,
        id: RequestId,
        response: Response,
        shared: &mut Shared,
    ) {
        let Some(call) = self.calls.get(&id.0) else { return };
        let response = match (&call.work, response) {
            (Work::Forward(Request::Admin(node, _)), response) if *node == from => response,
            (Work::Forward(Request::Admin(..)) | Work::Stamp(_) | Work::Read { .. }, _) => return,
            _ if !shared.topology.is_coordinator(from) => return,
            (Work::Vet(plan), Response::Undecided) if is_from_the_future(plan.key.id, shared) => {
                from_the_future()
            }
            (Work::Vet(plan), Response::Undecided | Response::Decided(_)) => {
                // Under a new number, so that no answer to the lookup is taken for its own.
                let work = Work::Forward(Request::Commit(plan.clone()));
                let call = self.calls.remove(&id.0).expect("it was just here");
                return self.begin(Call { work, ..call }, shared);
            }
            // It has expired since it was taken on, perhaps after another copy had committed.
            (Work::Forward(Request::Commit(_)), Response::Rejected(Rejection::IdExpired)) => {
                probe!("an id expires after it was taken on");
                Response::Unavailable(Unavailable::TimedOut)
            }
            (Work::Forward(_) | Work::Vet(_), response) => response,
        };
        self.end(id.0, response, shared);
    }

    pub fn handle_stamp(&mut self, number: u64, fresh: Timestamp, shared: &mut Shared) {
        let Some(call) = self.calls.get_mut(&number) else { return };
        let Work::Stamp(plan) = &call.work else { return };
        let snapshot = plan.snapshot.unwrap_or(fresh);
        if snapshot > fresh {
            probe!("a snapshot has not been issued");
            let invalid = Invalid::new("snapshot", "has not been issued yet");
            self.end(number, Response::Rejected(invalid.into()), shared);
        } else if plan.parts.is_empty() {
            self.end(number, Response::Gathered(Gathered::new(snapshot)), shared);
        } else {
            call.work = Work::Read { plan: plan.clone(), fresh, gathered: Gathered::new(snapshot) };
            call.send(number, shared);
        }
    }

    pub fn handle_readings(
        &mut self,
        number: u64,
        shard: GroupId,
        result: Result<Readings, ReadFailure>,
        shared: &Shared,
    ) {
        let work = self.calls.get_mut(&number).map(|call| &mut call.work);
        let Some(Work::Read { plan, gathered, .. }) = work else { return };
        let Some(at) = plan.parts.iter().position(|part| part.shard == shard) else { return };
        let response = match result {
            Ok(readings) => {
                gathered.add(plan.parts.swap_remove(at).indexes, readings);
                if !plan.parts.is_empty() {
                    return;
                }
                Response::Gathered(gathered.clone())
            }
            Err(ReadFailure::SnapshotExpired) => Response::Rejected(Rejection::SnapshotExpired),
            Err(ReadFailure::Overloaded) => Response::Unavailable(Unavailable::Overloaded),
            Err(ReadFailure::ExaminesTooMuch) => {
                too_large(shared.topology.limits().examined_bytes, "examined")
            }
            Err(ReadFailure::AnswerTooLarge) => {
                too_large(shared.topology.limits().answer_bytes, "returned")
            }
        };
        self.end(number, response, shared);
    }

    pub fn handle_new_leader(&mut self, group: GroupId, shared: &mut Shared) {
        for (number, call) in &mut self.calls {
            if call.work.groups(&shared.topology).any(|awaited| awaited == group) {
                call.make_late(*number, &mut self.late);
            }
        }
        self.resend(shared);
    }

    pub fn turn(&mut self, shared: &mut Shared) {
        let now = shared.clock.now;
        if !self.chores.is_due(now) {
            return;
        }
        self.calls.retain(|number, call| {
            if call.deadline <= now {
                self.responses.push((call.client, Response::Unavailable(Unavailable::TimedOut)));
            }
            if call.deadline <= now || call.resend_at.is_some_and(|at| at <= now) {
                call.work.groups(&shared.topology).for_each(|group| shared.directory.doubt(group));
                call.make_late(*number, &mut self.late);
            }
            now < call.deadline
        });
        if self.late.len() > 2 * self.calls.len() {
            self.late.retain(|number| self.calls.contains_key(number));
        }
        self.resends_left = RESENDS_AT_ONCE;
        self.resend(shared);
    }

    fn resend(&mut self, shared: &mut Shared) {
        while self.resends_left > 0
            && let Some(number) = self.late.pop_front()
        {
            if let Some(call) = self.calls.get_mut(&number).filter(|it| it.resend_at.is_none()) {
                self.resends_left -= 1;
                call.send(number, shared);
            }
        }
    }

    fn begin(&mut self, mut call: Call, shared: &mut Shared) {
        self.next_number += 1;
        call.send(self.next_number, shared);
        self.calls.insert(self.next_number, call);
    }

    fn end(&mut self, number: u64, response: Response, shared: &Shared) {
        let call = self.calls.remove(&number).expect("it is under way");
        if matches!(response, Response::Gathered(_)) {
            self.read_times.record(shared.clock.now - call.began);
        }
        self.responses.push((call.client, response));
    }
}

impl Work {
    /// The groups whose leaders it is waiting for.
    fn groups<'a>(&'a self, topology: &Topology) -> impl Iterator<Item = GroupId> + use<'a> {
        let (group, parts) = match self {
            Self::Forward(request) => (group_for(request, topology), &[][..]),
            Self::Vet(plan) => (Some(topology.decision_group_of(plan.key.id)), &[][..]),
            Self::Stamp(_) => (None, &[][..]),
            Self::Read { plan, .. } => (None, &plan.parts[..]),
        };
        group.into_iter().chain(parts.iter().map(|part| part.shard))
    }
}

impl Call {
    /// Those that keep tokens alive, or end someone's doubt, go ahead of new work.
    fn make_late(&mut self, number: u64, late: &mut VecDeque<u64>) {
        match (self.resend_at.take(), &self.work) {
            (None, _) => {}
            (_, Work::Forward(Request::Registry | Request::Resolve(_))) => late.push_front(number),
            _ => late.push_back(number),
        }
    }

    fn send(&mut self, number: u64, shared: &mut Shared) {
        let now = shared.clock.now;
        self.resend_at = Some(now + RESEND_AFTER);
        match &self.work {
            Work::Forward(request) => {
                // Some orders must not happen twice, and a second copy of a new token could come
                // after its revocation. So silence is no reason to send these again.
                if matches!(request, Request::Admin(..) | Request::Register { .. }) {
                    self.resend_at = Some(self.deadline);
                }
                let to = match (request, group_for(request, &shared.topology)) {
                    (Request::Admin(node, _), _) => Some(*node),
                    (_, group) => group.and_then(|it| Some(shared.directory.leader_of(it)?.node)),
                };
                let mut timeout = self.deadline - now;
                if now > self.began && matches!(request, Request::Commit(_)) {
                    let left = RESENT_PATIENCE.saturating_sub(now - self.began);
                    timeout = timeout.min(left.max(LEAST_PATIENCE));
                }
                let message = Message::Request(RequestId(number), request.clone(), timeout);
                shared.out.extend(to.map(|to| (to, message)));
            }
            Work::Vet(plan) => {
                let group = shared.topology.decision_group_of(plan.key.id);
                let Some(leader) = shared.directory.leader_of(group) else { return };
                let (lookup, timeout) = (Request::Lookup(plan.key), self.deadline - now);
                shared.send(leader.node, Message::Request(RequestId(number), lookup, timeout));
            }
            Work::Stamp(_) => shared.stamper.request(Purpose::Read(number), now),
            &Work::Read { ref plan, fresh, ref gathered } => {
                let (snapshot, patience) = (gathered.snapshot(), self.deadline - now);
                for part in &plan.parts {
                    let Some(leader) = shared.directory.leader_of(part.shard) else { continue };
                    let (fence, queries) =
                        (shared.stamper.fence_of(part.shard), part.queries.clone());
                    let read = ShardRead { number, snapshot, now: fresh, fence, queries, patience };
                    shared.send(leader.node, ToShard::Read(read));
                }
            }
        }
    }
}

/// Tells a read request which limit on one shard's work it has exceeded.
fn too_large(most: usize, verb: &str) -> Response {
    let unit = format!("bytes {verb} by one shard; split the reads, and use one snapshot for all");
    Response::Rejected(Invalid::too_large("reads", most, &unit).into())
}
