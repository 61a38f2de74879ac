//! Takes clients' requests, and sees that each gets one response by its timeout.
//!
//! Each is a `call`. Most go on to the leader of a group, and `retries` sends them again when that changes or
//! stays silent. `reads` are carried out here: one timestamp from the catalog, then one question to each shard.
//!
//! What the calls hold, reads' answers included, is bounded by an [`Occupancy`]. What is on its way
//! to each decision leader is bounded by a [`Forwarding`].

mod call;
pub mod forwarding;
pub mod occupancy;
mod reads;
mod receipts;
mod regrouping;
mod retries;

use std::collections::{BTreeMap, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::status::Histogram;
use ledgerline_model::{ByGroup, GroupId, NodeId, Rejection, Topology, TxnId, limits};
use ledgerline_protocol::{
    Every, Message, Moment, Order, Outbox, Request, RequestId, Response, ToCoordinator, Tuning,
    Unavailable, probe, work,
};

pub use self::call::group_for;
use self::call::{Call, Work};
use self::{forwarding::Forwarding, occupancy::Occupancy};
use crate::Shared;
use crate::shared::budget::cost;
use crate::shared::dates;
use crate::shared::numbered::Numbered;
use crate::shared::timers::{Timers, Walk};

/// At most this many calls go again in each period. After an outage there may be a hundred times as
/// many, and a new leader that got them all at once could only turn most of them away.
const RESENDS_AT_ONCE: usize = 1_000;
const RESEND_PERIOD: Duration = Duration::from_millis(20);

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

fn date_ms(shared: &Shared) -> u64 {
    shared.dates.believed_ms().unwrap_or(shared.clock.unix_ms)
}

fn is_oddly_dated(id: TxnId, shared: &Shared) -> bool {
    let half_retention_ms = shared.topology.file().retention.outcomes_s.saturating_mul(500);
    let date_ms = date_ms(shared);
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
                let open =
                    u16::try_from(shared.topology.open_groups()).expect("groups are numbered so");
                return self.responses.push((client, Response::Leaders(leaders, open)));
            }
            Request::Read(plan) => Work::Stamp(plan),
            Request::MissingStore(missing) => Work::Confirm(missing),
            Request::Reshape(change) => Work::Order(Order::Reshape(change)),
            Request::PinBegun(order, began) => Work::Order(Order::PinBegun(order, began)),
            Request::Pin(order) => Work::Order(Order::Pin(order)),
            Request::Commit(plan) if is_oddly_dated(plan.key.id, shared) => Work::Vet(plan),
            request => Work::Forward(request),
        };
        if let Err(mut cause) = self.check_room(&work, shared) {
            if cause == Unavailable::Stalled && work.needs_only_live_groups(shared) {
                cause = Unavailable::Congested;
            }
            receipts::note_refusal(&work, cause, shared);
            return self.responses.push((client, Response::Unavailable(cause)));
        }
        let (now, places) = (shared.clock.now, occupancy::places_for(work.bytes()));
        self.occupancy.take(places, work.groups(&shared.topology));
        let call = Call {
            client,
            began: now,
            last_sent: now,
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

    pub fn handle_response(
        &mut self,
        from: NodeId,
        id: RequestId,
        response: Response,
        shared: &mut Shared,
    ) {
        let Some(call) = self.calls.get(id.0) else { return };
        let response = match (&call.work, response) {
            (Work::Forward(Request::Admin(node, _)), response) if *node == from => response,
            (Work::Forward(Request::Admin(..)) | Work::Stamp(_) | Work::Read { .. }, _)
            | (Work::Confirm(_) | Work::Order(_), _) => return,
            _ if !shared.topology.is_coordinator(from) => return,
            (Work::Vet(plan), Response::Undecided) if shared.is_from_the_future(plan.key.id) => {
                dates::from_the_future()
            }
            (
                Work::Vet(plan),
                Response::Undecided
                | Response::Decided(_)
                | Response::Claimed(..)
                | Response::Blamed(_),
            ) => {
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

    /// This node's own leaders' responses are about to be handled.
    pub fn prefetch_for(&self, out: &Outbox) {
        for (_, message) in out {
            if let Message::Response(id, _) = message {
                self.calls.prefetch(id.0);
            }
        }
    }

    pub fn handle_echo(&mut self, group: GroupId, count: u64) {
        self.forwarding.get_mut(&group).into_iter().for_each(|it| it.handle_echo(count));
    }

    pub fn handle_flooded(&mut self, group: GroupId, now: Moment) {
        self.forwarding.get_mut(&group).into_iter().for_each(|it| it.handle_flooded(now));
    }

    pub fn turn(&mut self, shared: &mut Shared) {
        self.check_timers(shared);
        self.reroute(shared);
        self.resend(shared);
        self.forward(shared);
    }

    fn spares_the_leader(&self, id: TxnId, shared: &Shared) -> bool {
        let age = Duration::from_millis(date_ms(shared).abs_diff(id.unix_ms()));
        self.forwarding[&shared.topology.decision_group_of(id)].spares(age, shared.clock.now)
    }

    fn check_room(&self, work: &Work, shared: &Shared) -> Result<(), Unavailable> {
        match work {
            Work::Forward(Request::Commit(plan)) if self.spares_the_leader(plan.key.id, shared) => {
                Err(Unavailable::Overloaded)
            }
            // Tokens stop working unless it is fetched, so load must not crowd it out.
            Work::Forward(Request::Registry) if !self.occupancy.is_overfull() => Ok(()),
            Work::Stamp(plan) => {
                let shards = plan.parts.iter().map(|part| part.shard);
                self.occupancy.check(shards.chain([Topology::CATALOG]))
            }
            _ => self.occupancy.check(work.groups(&shared.topology)),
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
            let ping = forwarding.poll_ping(shared.clock.now);
            let awaited = shared.resolves.awaited(group, shared.clock.now);
            if ping.is_some() || awaited.is_none_or(|it| !self.calls.contains(it.0)) {
                shared.send_resolves(group);
            }
            if let Some(count) = ping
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

    fn end(&mut self, number: u64, response: Response, shared: &mut Shared) {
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
        receipts::note_end(&call, &response, shared);
        self.responses.push((call.client, response));
    }
}
