//! Takes clients' requests, and sees that each gets one response by its timeout.
//!
//! Most go on to the leader of a group, and go again when that changes or stays silent. Reads are
//! carried out here: one timestamp from the catalog, then one question to each shard.
//!
//! What the calls hold, reads' answers included, is bounded by an [`Occupancy`]. What is on its way
//! to each decision leader is bounded by a [`Forwarding`].

pub mod forwarding;
pub mod occupancy;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::status::Histogram;
use ledgerline_model::{
    ByGroup, GroupId, Invalid, NodeId, Rejection, Timestamp, Topology, TxnId, limits,
};
use ledgerline_protocol::timing::{LEAST_PATIENCE, RESEND_AFTER, RESENT_PATIENCE, time_on_the_way};
use ledgerline_protocol::{
    CommitPlan, Every, Gathered, Message, MissingStore, Moment, ReadFailure, ReadPart, ReadPlan,
    Readings, Request, RequestId, Response, ShardRead, ToCoordinator, ToShard, Tuning, Unavailable,
    probe, work,
};

use crate::Shared;
use crate::gateway::forwarding::{Forwarding, Kind};
use crate::gateway::occupancy::Occupancy;
use crate::shared::budget::cost;
use crate::shared::dates;
use crate::shared::numbered::Numbered;
use crate::shared::stamper::Purpose;
use crate::shared::timers::{Timers, Walk};

/// At most this many calls go again in each period. After an outage there may be a hundred times as
/// many, and a new leader that got them all at once could only turn most of them away.
const RESENDS_AT_ONCE: usize = 1_000;
const RESEND_PERIOD: Duration = Duration::from_millis(20);

/// Calls that came together time out together, and their answers are owed on time. So however short
/// its slices are, a turn has room to answer 64 of them.
const LEAST_TIMER_WORK: work::Work = 64 * (cost::VISIT + cost::MESSAGE);

pub struct Gateway {
    calls: Numbered<Call>,
    occupancy: Occupancy,
    /// For each decision group.
    forwarding: BTreeMap<GroupId, Forwarding>,
    /// One for each call: when to see whether it is late, or has run out of time.
    timers: Timers,
    /// Over the calls, after a group has changed its leader.
    rerouting: Walk,
    /// How many changes of leader there have been, and for each group which was its last.
    elections: u64,
    last_election: ByGroup<u64>,
    /// Calls that are due to go again. Some may have ended since.
    late: VecDeque<u64>,
    resends_left: usize,
    resending: Every,
    pub responses: Vec<(RequestId, Response)>,
    pub read_times: Histogram,
}

struct Call {
    client: RequestId,
    began: Moment,
    deadline: Moment,
    /// `None` while it is among the late, or is held.
    resend_at: Option<Moment>,
    /// The gateway's count of elections when this was last sent.
    sent_after: u64,
    sends: u32,
    /// In the occupancy: for the request, and for as much of its answer as has come.
    places: usize,
    answer_places: usize,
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
    /// Waiting for a timestamp, which will say whether there is a later layout.
    Confirm(Box<MissingStore>),
    Read {
        plan: ReadPlan,
        /// Those of the plan's parts that have not been answered.
        awaited: Vec<ReadPart>,
        fresh: Timestamp,
        gathered: Gathered,
    },
}

/// The group whose leader carries the request out.
pub fn group_for(request: &Request, topology: &Topology) -> Option<GroupId> {
    match request {
        Request::Commit(plan) => Some(topology.decision_group_of(plan.key.id)),
        Request::Lookup(txn) | Request::Resolve(txn, _) | Request::ResolveAsAdmin(txn, _) => {
            Some(topology.decision_group_of(txn.id))
        }
        Request::Registry
        | Request::Register { .. }
        | Request::Reshape(_)
        | Request::Date(_)
        | Request::Pin(_) => Some(Topology::CATALOG),
        Request::Follow(follow) => Some(follow.group),
        Request::Read(_) | Request::Leaders | Request::Admin(..) | Request::MissingStore(_) => None,
    }
}

fn is_oddly_dated(id: TxnId, shared: &Shared) -> bool {
    let half_retention_ms = shared.topology.file().retention.outcomes_s.saturating_mul(500);
    let date_ms = shared.dates.believed_ms().unwrap_or(shared.clock.unix_ms);
    date_ms.saturating_sub(id.unix_ms()) > half_retention_ms || dates::is_far_ahead(id, date_ms)
}

impl Gateway {
    pub fn new(first_number: u64, topology: &Topology, tuning: &Tuning) -> Self {
        let decision_groups = topology.decision_groups().iter();
        Self {
            calls: Numbered::starting_at(first_number + 1),
            occupancy: Occupancy::new(tuning.requests),
            forwarding: decision_groups.map(|it| (it.id, Forwarding::new(tuning))).collect(),
            timers: Timers::default(),
            rerouting: Walk::default(),
            elections: 0,
            last_election: ByGroup::default(),
            late: VecDeque::new(),
            resends_left: RESENDS_AT_ONCE,
            resending: Every::new(RESEND_PERIOD),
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
        work::charge(cost::STEP);
        let work = match request {
            Request::Leaders => {
                let leaders = shared.directory.live_leaders(&shared.topology);
                // While a group may be down, it should get the least share of new ids that it can.
                let now = shared.clock.now;
                let is_in_doubt = self.forwarding.values().any(|it| it.has_just_stopped(now));
                let open = if is_in_doubt {
                    self.forwarding.len() as u16
                } else {
                    shared.open_groups.count(now)
                };
                return self.responses.push((client, Response::Leaders(leaders, open)));
            }
            Request::Read(plan) => Work::Stamp(plan),
            Request::MissingStore(missing) => Work::Confirm(missing),
            Request::Commit(plan) if is_oddly_dated(plan.key.id, shared) => Work::Vet(plan),
            request => Work::Forward(request),
        };
        if let Err(cause) = self.check_room(&work, &shared.topology) {
            return self.responses.push((client, Response::Unavailable(cause)));
        }
        let (now, places) = (shared.clock.now, occupancy::places_for(work.bytes()));
        self.occupancy.take(places, work.groups(&shared.topology));
        let call = Call {
            client,
            began: now,
            deadline: now + timeout.min(limits::TIMEOUT),
            resend_at: None,
            sent_after: self.elections,
            sends: 0,
            places,
            answer_places: 0,
            work,
        };
        self.begin(call, shared);
    }

    /// Ends these clients' calls, so that nothing more is sent for them.
    pub fn withdraw(&mut self, clients: &BTreeSet<RequestId>, shared: &Shared) {
        let calls = self.calls.iter_from(0).filter(|(_, call)| clients.contains(&call.client));
        for number in Vec::from_iter(calls.map(|(number, _)| number)) {
            self.time_out(number, shared);
        }
    }

    pub fn handle_response(
        &mut self,
        from: NodeId,
        id: RequestId,
        response: Response,
        shared: &mut Shared,
    ) {
        let Some(call) = self.calls.get(id.0) else { return };
        if let Some((group, _)) = call.work.forwarded_as(&shared.topology) {
            self.forwarding.get_mut(&group).expect("it decides").note_response();
        }
        let response = match (&call.work, response) {
            (Work::Forward(Request::Admin(node, _)), response) if *node == from => response,
            (Work::Forward(Request::Admin(..)) | Work::Stamp(_) | Work::Read { .. }, _)
            | (Work::Confirm(_), _) => return,
            _ if !shared.topology.is_coordinator(from) => return,
            (Work::Vet(plan), Response::Undecided)
                if shared.dates.is_from_the_future(plan.key.id) =>
            {
                dates::from_the_future()
            }
            (Work::Vet(plan), Response::Undecided | Response::Decided(_)) => {
                let work = Work::Forward(Request::Commit(plan.clone()));
                return self.begin_again(id.0, work, shared);
            }
            (_, Response::Unrestored) => Response::Rejected(Rejection::IdExpired),
            // It has expired since it was taken on, perhaps after another copy had committed.
            (Work::Forward(Request::Commit(_)), Response::Rejected(Rejection::IdExpired)) => {
                probe!("an id expires after it was taken on");
                Response::Unavailable(Unavailable::TimedOut)
            }
            (Work::Forward(Request::Registry), Response::Registry(registry)) => {
                shared.tokens.learn(&registry, call.began);
                Response::Registry(registry)
            }
            (Work::Forward(_) | Work::Vet(_), response) => response,
        };
        self.end(id.0, response, shared);
    }

    pub fn handle_stamp(&mut self, number: u64, fresh: Timestamp, shared: &mut Shared) {
        let Some(call) = self.calls.get_mut(number) else { return };
        if let Work::Confirm(missing) = &call.work {
            let response = match missing.layout >= shared.timestamp_client.layout() {
                true => Response::Rejected(missing.invalid.clone().into()),
                false => Response::Unavailable(Unavailable::Stalled),
            };
            return self.end(number, response, shared);
        }
        let Work::Stamp(plan) = &mut call.work else { return };
        let snapshot = plan.snapshot.unwrap_or(fresh);
        if call.deadline <= shared.clock.now {
            self.time_out(number, shared);
        } else if snapshot > fresh {
            probe!("a snapshot has not been issued");
            let invalid = Invalid::new("snapshot", "has not been issued yet");
            self.end(number, Response::Rejected(invalid.into()), shared);
        } else if plan.parts.is_empty() {
            self.end(number, Response::Gathered(Gathered::new(snapshot)), shared);
        } else {
            plan.replan(&shared.topology);
            self.occupancy.stop_awaiting(Topology::CATALOG, call.places);
            plan.parts.iter().for_each(|it| self.occupancy.start_awaiting(it.shard, call.places));
            let plan = ReadPlan { parts: mem::take(&mut plan.parts), ..*plan };
            let awaited = plan.parts.clone();
            call.work = Work::Read { plan, awaited, fresh, gathered: Gathered::new(snapshot) };
            call.send(number, self.elections, shared);
        }
    }

    pub fn handle_readings(
        &mut self,
        number: u64,
        shard: GroupId,
        result: Result<Readings, ReadFailure>,
        shared: &mut Shared,
    ) {
        let Some(call) = self.calls.get_mut(number) else { return };
        let Work::Read { plan, awaited, gathered, .. } = &mut call.work else { return };
        let Some(at) = awaited.iter().position(|part| part.shard == shard) else { return };
        let response = match result {
            Ok(readings) => {
                let more = occupancy::places_for(readings.answers.len()) - 1;
                gathered.add(awaited.swap_remove(at).indexes, readings);
                self.occupancy.stop_awaiting(shard, call.places);
                if awaited.is_empty() {
                    Response::Gathered(mem::replace(gathered, Gathered::new(Timestamp::default())))
                } else if self.occupancy.take_for_answer(more, call.places + call.answer_places) {
                    return call.answer_places += more;
                } else {
                    Response::Unavailable(Unavailable::Overloaded)
                }
            }
            Err(ReadFailure::SnapshotExpired) if plan.snapshot.is_none() => {
                probe!("a read outlasts the snapshot that was chosen for it");
                let work = Work::Stamp(plan.clone());
                return self.begin_again(number, work, shared);
            }
            Err(ReadFailure::SnapshotExpired) => Response::Rejected(Rejection::SnapshotExpired),
            Err(ReadFailure::Overloaded) => Response::Unavailable(Unavailable::Stalled),
            Err(ReadFailure::ExaminesTooMuch) => {
                too_large(shared.topology.limits().examined_bytes, "examined")
            }
            Err(ReadFailure::AnswerTooLarge) => {
                too_large(shared.topology.limits().answer_bytes, "returned")
            }
        };
        self.end(number, response, shared);
    }

    pub fn handle_new_leader(&mut self, group: GroupId) {
        self.elections += 1;
        self.last_election[group] = self.elections;
        self.rerouting.request();
        self.forwarding.get_mut(&group).into_iter().for_each(Forwarding::handle_new_leader);
    }

    pub fn handle_echo(&mut self, group: GroupId, count: u64) {
        self.forwarding.get_mut(&group).into_iter().for_each(|it| it.handle_echo(count));
    }

    pub fn turn(&mut self, shared: &mut Shared) {
        self.check_timers(shared);
        self.reroute(shared);
        self.resend(shared);
        self.forward(shared);
    }

    fn check_room(&self, work: &Work, topology: &Topology) -> Result<(), Unavailable> {
        match work {
            // Tokens stop working unless it is fetched, so load must not crowd it out.
            Work::Forward(Request::Registry) if !self.occupancy.is_overfull() => Ok(()),
            Work::Stamp(plan) => {
                let shards = plan.parts.iter().map(|part| part.shard);
                self.occupancy.check(shards.chain([Topology::CATALOG]))
            }
            _ => self.occupancy.check(work.groups(topology)),
        }
    }

    fn check_timers(&mut self, shared: &mut Shared) {
        let (now, slice) = (shared.clock.now, shared.budget.slice().at_least(LEAST_TIMER_WORK));
        while shared.budget.allows(slice)
            && let Some(number) = self.timers.pop_due(now)
        {
            let Some(call) = self.calls.get_mut(number) else { continue };
            if call.deadline <= now || call.resend_at.is_some_and(|at| at <= now) {
                call.work.groups(&shared.topology).for_each(|group| shared.directory.doubt(group));
                call.make_late(number, &mut self.late);
            }
            if call.deadline <= now {
                self.time_out(number, shared);
            } else {
                self.timers.set(call.next_timer(now), number);
            }
        }
    }

    fn reroute(&mut self, shared: &mut Shared) {
        let slice = shared.budget.slice();
        while shared.budget.allows(slice)
            && let Some(number) = self.rerouting.next(&self.calls)
        {
            let call = self.calls.get_mut(number).expect("the walk has just found it");
            let has_changed = |it: GroupId| self.last_election[it] > call.sent_after;
            if call.work.groups(&shared.topology).any(has_changed) {
                call.make_late(number, &mut self.late);
            }
        }
    }

    fn resend(&mut self, shared: &mut Shared) {
        let (now, slice) = (shared.clock.now, shared.budget.slice());
        if self.resending.is_due(now) {
            self.resends_left = RESENDS_AT_ONCE;
        }
        while self.resends_left > 0
            && shared.budget.allows(slice)
            && let Some(number) = self.late.pop_front()
        {
            let is_wanted = |call: &&mut Call| call.resend_at.is_none() && now < call.deadline;
            if let Some(call) = self.calls.get_mut(number).filter(is_wanted) {
                self.resends_left -= 1;
                if let Work::Read { plan, awaited, .. } = &call.work
                    && awaited.iter().any(|it| shared.topology.lineage().is_replaced(it.shard))
                {
                    let work = Work::Stamp(plan.clone());
                    self.begin_again(number, work, shared);
                } else if call.may_go(number, &mut self.forwarding, &shared.topology) {
                    call.send(number, self.elections, shared);
                }
            }
        }
    }

    /// Sends the calls that were held, as far as there is room, and the pings that will make more.
    fn forward(&mut self, shared: &mut Shared) {
        for (&group, forwarding) in &mut self.forwarding {
            let slice = shared.budget.slice();
            while forwarding.can_release()
                && shared.budget.allows(slice)
                && let Some(number) = forwarding.release(shared.clock.now)
            {
                let call = self.calls.get_mut(number).expect("a call that ends is forgotten");
                call.send(number, self.elections, shared);
            }
            if let Some(count) = forwarding.poll_ping(shared.clock.now)
                && let Some(leader) = shared.directory.leader_of(group)
            {
                shared.send(leader.node, ToCoordinator::Ping { group, count });
            }
        }
    }

    fn begin(&mut self, mut call: Call, shared: &mut Shared) {
        let number = self.calls.next_number();
        call.resend_at = None;
        if call.may_go(number, &mut self.forwarding, &shared.topology) {
            call.send(number, self.elections, shared);
        }
        self.timers.set(call.next_timer(shared.clock.now), number);
        self.calls.push(call);
    }

    /// Under a new number, so that no answer to its earlier work is taken for one to this.
    fn begin_again(&mut self, number: u64, work: Work, shared: &mut Shared) {
        let (mut call, topology) = (self.remove(number, &shared.topology), &shared.topology);
        call.work.groups(topology).for_each(|it| self.occupancy.stop_awaiting(it, call.places));
        work.groups(topology).for_each(|it| self.occupancy.start_awaiting(it, call.places));
        self.occupancy.give_back(mem::take(&mut call.answer_places));
        call.work = work;
        self.begin(call, shared);
    }

    fn remove(&mut self, number: u64, topology: &Topology) -> Call {
        let call = self.calls.remove(number).expect("it is under way");
        if let Some((group, kind)) = call.work.forwarded_as(topology) {
            self.forwarding.get_mut(&group).expect("it decides").forget(number, kind);
        }
        call
    }

    /// This says nothing about a transaction's outcome.
    fn time_out(&mut self, number: u64, shared: &Shared) {
        self.end(number, Response::Unavailable(Unavailable::TimedOut), shared);
    }

    fn end(&mut self, number: u64, response: Response, shared: &Shared) {
        work::charge(cost::MESSAGE);
        let call = self.remove(number, &shared.topology);
        for group in call.work.groups(&shared.topology) {
            self.occupancy.stop_awaiting(group, call.places);
        }
        self.occupancy.give_back(call.places + call.answer_places);
        debug_assert!(!self.calls.is_empty() || self.occupancy.is_empty(), "places have leaked");
        if matches!(response, Response::Gathered(_)) {
            self.read_times.record(shared.clock.now - call.began);
        }
        self.responses.push((call.client, response));
    }
}

impl Work {
    /// The groups that it is waiting for.
    fn groups<'a>(&'a self, topology: &Topology) -> impl Iterator<Item = GroupId> + use<'a> {
        let (group, parts) = match self {
            Self::Forward(request) => (group_for(request, topology), &[][..]),
            Self::Vet(plan) => (Some(topology.decision_group_of(plan.key.id)), &[][..]),
            Self::Stamp(_) | Self::Confirm(_) => (Some(Topology::CATALOG), &[][..]),
            Self::Read { awaited, .. } => (None, &awaited[..]),
        };
        group.into_iter().chain(parts.iter().map(|part| part.shard))
    }

    /// `None` unless it goes to a decision group.
    fn forwarded_as(&self, topology: &Topology) -> Option<(GroupId, Kind)> {
        let (txn, kind) = match self {
            Self::Forward(Request::Commit(plan)) | Self::Vet(plan) => (plan.key, Kind::Other),
            Self::Forward(Request::Lookup(txn)) => (*txn, Kind::Other),
            Self::Forward(Request::Resolve(txn, _) | Request::ResolveAsAdmin(txn, _)) => {
                (*txn, Kind::Resolve)
            }
            Self::Forward(_) | Self::Stamp(_) | Self::Confirm(_) | Self::Read { .. } => {
                return None;
            }
        };
        Some((topology.decision_group_of(txn.id), kind))
    }

    /// Of the request that is forwarded, if that can be large.
    fn bytes_sent(&self) -> usize {
        if let Self::Forward(Request::Commit(plan)) = self { plan.bytes() } else { 0 }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Forward(Request::Commit(plan)) | Self::Vet(plan) => plan.bytes(),
            Self::Stamp(plan) | Self::Read { plan, .. } => {
                plan.parts.iter().map(|part| part.queries.len()).sum()
            }
            Self::Forward(_) | Self::Confirm(_) => 0,
        }
    }
}

impl Call {
    /// Those that keep tokens alive, or end someone's doubt, go ahead of new work.
    fn make_late(&mut self, number: u64, late: &mut VecDeque<u64>) {
        match (self.resend_at.take(), &self.work) {
            (None, _) => {}
            (
                _,
                Work::Forward(
                    Request::Registry | Request::Resolve(..) | Request::ResolveAsAdmin(..),
                ),
            ) => late.push_front(number),
            _ => late.push_back(number),
        }
    }

    /// If not, the call is now held until [`Gateway::forward`] sends it.
    fn may_go(
        &self,
        number: u64,
        forwarding: &mut BTreeMap<GroupId, Forwarding>,
        topology: &Topology,
    ) -> bool {
        self.work.forwarded_as(topology).is_none_or(|(group, kind)| {
            forwarding.get_mut(&group).expect("it decides").offer(number, kind, self.began)
        })
    }

    /// Never later than usual, because timers that are set in order cost least.
    fn next_timer(&self, now: Moment) -> Moment {
        self.resend_at.unwrap_or(self.deadline).min(self.deadline).min(now + RESEND_AFTER)
    }

    fn send(&mut self, number: u64, elections: u64, shared: &mut Shared) {
        let now = shared.clock.now;
        // An earlier copy may be ahead of this one. To allow for more could outlast the five seconds.
        self.sends = (self.sends + 1).min(2);
        let wait = RESEND_AFTER + time_on_the_way(self.work.bytes_sent()) * self.sends;
        (self.resend_at, self.sent_after) = (Some(now + wait), elections);
        match &self.work {
            Work::Forward(request) => {
                // Some orders must not happen twice, so silence is no reason to send one again.
                if matches!(request, Request::Admin(..)) {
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
                if let Some(to) = to {
                    shared.send(to, message);
                }
            }
            Work::Vet(plan) => {
                let group = shared.topology.decision_group_of(plan.key.id);
                let Some(leader) = shared.directory.leader_of(group) else { return };
                let (lookup, timeout) = (Request::Lookup(plan.key), self.deadline - now);
                shared.send(leader.node, Message::Request(RequestId(number), lookup, timeout));
            }
            Work::Stamp(_) | Work::Confirm(_) => {
                shared.timestamp_client.request(Purpose::Read(number), now)
            }
            &Work::Read { ref awaited, fresh, ref gathered, .. } => {
                let (snapshot, patience) = (gathered.snapshot(), self.deadline - now);
                for part in awaited {
                    let (fence, queries) =
                        (shared.timestamp_client.fence_of(part.shard), part.queries.clone());
                    let (origin, now) = (None, fresh);
                    let read =
                        ShardRead { number, origin, snapshot, now, fence, queries, patience };
                    send_read(part.shard, read, shared);
                }
            }
        }
    }
}

fn send_read(shard: GroupId, read: ShardRead, shared: &mut Shared) {
    if let Some(helper) = shared.detours.helper_for(read.number, shared.directory.lag_of(shard)) {
        probe!("a read goes by way of another coordinator");
        // The detour ends with the leader's next answer.
        shared.directory.doubt(shard);
        shared.send(helper, ToCoordinator::RelayRead(shard, read));
    } else if let Some(leader) = shared.directory.leader_of(shard) {
        shared.send(leader.node, ToShard::Read(read));
    }
}

/// Tells a read request which limit on one shard's work it has exceeded.
fn too_large(most: usize, verb: &str) -> Response {
    let unit = format!("bytes {verb} by one shard; split the reads, and use one snapshot for all");
    Response::Rejected(Invalid::too_large("reads", most, &unit).into())
}
