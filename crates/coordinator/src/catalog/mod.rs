//! One replica of the catalog, which issues timestamps and keeps their dates, the layout and a small registry.
//!
//! Timestamps cost no log write: they begin with the leader's term, which Raft never gives out twice.
//!
//! With them goes the term of each shard's latest leader, which logs a *fence* here before it votes.
//! So a read can tell whether a leader has every commit in its snapshot, and nobody need ask the
//! shard's followers.

mod absences;
mod accord;
pub mod calendar;
pub mod census;
mod closing;
mod dating;
pub mod endorser;
mod growing;
mod log;
mod opening;
mod orders;
mod pins;
mod planner;
mod precedents;
mod registry;
mod reshaping;
pub mod restored;
mod revocations;
pub mod roll_call;
mod rooms;
mod short_roll_call;
pub mod successions;
mod thefts;
mod withheld;
mod wrong_clocks;

use std::collections::{BTreeMap, VecDeque};
use std::{cmp::Ordering, mem, sync::Arc, time::Duration};

use ledgerline_model::status::{ReplicaStatus, Work};
use ledgerline_model::{
    ByGroup, GroupId, Invalid, NodeId, Term, Timestamp, Topology, layout::Layout, partition_hash,
};
use ledgerline_protocol::closing::AboutClosing;
use ledgerline_protocol::{
    EncodedLayout, FeedOffset, Fence, Moment, Nonce, Registry, Request, Response, Stamps,
    ToCoordinator, Unavailable,
};
use ledgerline_replica::{Replica, Round};
use ledgerline_storage::Fault;
use serde::{Deserialize, Serialize};

use crate::catalog::calendar::{Beginning, Calendar};
use crate::catalog::census::Census;
use crate::catalog::closing::{Closer, Closings};
use crate::catalog::dating::Dating;
use crate::catalog::log::{Entry, Tail, with_tail};
use crate::catalog::orders::{Orders, Queue, TOO_LATE, Ticket};
use crate::catalog::pins::{Pinning, Pins, Present};
use crate::catalog::planner::View;
use crate::catalog::precedents::Precedents;
use crate::catalog::registry::Change;
use crate::catalog::reshaping::Reshaping;
use crate::catalog::roll_call::Confirmation;
use crate::catalog::short_roll_call::ShortRollCall;
use crate::catalog::successions::Successions;
use crate::{Caller, Shared};

const PENDING_REQUESTS: usize = 256;
/// A new leader can judge no removal until it has heard every node. A change that came in time outlasts that wait.
const FIRST_CENSUS: Duration = Duration::from_secs(3);

pub struct Catalog {
    pub replica: Replica,
    state: State,
    /// The latest in the log. Its version is zero if there is none.
    layout: EncodedLayout,
    calendar: Calendar,
    closings: Closings,
    pins: Pins,
    precedents: Precedents,
    unlisted: revocations::Unlisted,
    believed: opening::Believed,
    reign: Option<Reign>,
    pub absences: absences::Absences,
    pub withheld: withheld::Withheld,
    pub endorser: endorser::Endorser,
    timestamps: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct State {
    registry: Registry,
    fences: ByGroup<Term>,
}

#[derive(Default)]
struct Reign {
    term: Term,
    issued: u64,
    /// With those that are on their way to the log, since a follower may apply one sooner.
    fences: Arc<ByGroup<Term>>,
    new_fences: BTreeMap<GroupId, Fence>,
    orders: Orders,
    /// Changes for the next entry, and those who wait for the entry under way.
    changes: Queue<Change, PENDING_REQUESTS>,
    proposed: Option<Vec<Ticket>>,
    readers: VecDeque<(Round, Caller)>,
    roll_call: ShortRollCall,
    /// While the log may be old.
    confirmation: Option<Confirmation>,
    contradiction: opening::Contradiction,
    revocations: revocations::Recalled,
    thefts: thefts::Thefts,
    reshaping: Reshaping,
    successions: Successions,
    growing: growing::Growing,
    census: Census,
    /// The census or the log has moved on since the planner was last asked.
    is_plan_due: bool,
    dating: Dating,
    wrong_clocks: wrong_clocks::WrongClocks,
    closer: Closer,
    pinning: Pinning,
    /// The version that it last proposed, which a follower may apply sooner.
    layout: Timestamp,
    recalled: ByGroup<Term>,
}

impl Reign {
    /// `None` if the term has none left.
    fn issue(&mut self) -> Option<Timestamp> {
        (self.issued + 1 < Timestamp::PER_TERM).then(|| {
            self.issued += 1;
            Timestamp::new(self.term, self.issued - 1)
        })
    }

    fn take_order(
        &mut self,
        copy: (Caller, Request, Duration),
        registry: &Registry,
        shared: &mut Shared,
    ) {
        let (next, orders) = (Timestamp::new(self.term, self.issued), &mut self.orders);
        let Some((ticket, order)) = orders.admit(copy, next, shared) else { return };
        match order {
            Request::Reshape(it) => {
                orders.enqueue((ticket, *it), &mut self.reshaping.changes, shared)
            }
            _ if ticket.is_late => orders.answer(ticket, TOO_LATE, shared),
            Request::Pin(it) | Request::PinBegun(it, _) => {
                orders.enqueue((ticket, *it), &mut self.pinning.orders, shared)
            }
            Request::Register { name, value: Some(value), .. }
                if !registry::has_room(registry, &name, &value) =>
            {
                let invalid = Invalid::new("name", "is too large, or the registry is full");
                orders.answer(ticket, Response::Rejected(invalid.into()), shared);
            }
            Request::Register { name, value, removals, by } => {
                let change = Change { name, value, removals, by };
                orders.enqueue((ticket, change), &mut self.changes, shared);
            }
            _ => unreachable!("no other request goes to the catalog"),
        }
    }

    fn expire_orders(&mut self, now: Moment) {
        self.orders.advance(Timestamp::new(self.term, self.issued), now);
        self.changes.expire(now);
        self.pinning.orders.expire(now);
        if self.orders.has_led_for(FIRST_CENSUS, now) {
            self.reshaping.changes.expire(now);
        }
    }

    /// For a layout that goes into the next entry.
    fn prepare(&mut self, layout: &Layout) -> EncodedLayout {
        let retirements = successions::retirements(layout);
        roll_call::raise(Arc::make_mut(&mut self.fences), &retirements);
        roll_call::raise(&mut self.recalled, &retirements);
        layout.into()
    }
}

impl Catalog {
    pub fn new(replica: Replica, topology: &Topology) -> Self {
        let fences = topology.by_first_groups();
        Self {
            replica,
            state: State { registry: Registry::new(), fences },
            layout: EncodedLayout::default(),
            calendar: Calendar::default(),
            closings: Closings::default(),
            pins: Pins::default(),
            precedents: Precedents::default(),
            unlisted: <_>::default(),
            believed: <_>::default(),
            reign: None,
            absences: <_>::default(),
            withheld: <_>::default(),
            endorser: <_>::default(),
            timestamps: 0,
        }
    }

    /// Its term, and timestamps if it leads. `None` if it may not answer.
    pub fn stamp(&mut self, count: u32, shared: &mut Shared) -> Option<(Term, Option<Stamps>)> {
        let term = self.replica.term()?;
        self.mark_date(shared);
        let is_open = self.is_open();
        let reign = self.reign.as_mut().filter(|it| it.term == term && is_open);
        let stamps = reign.and_then(|reign| {
            if reign.issued + u64::from(count) >= Timestamp::PER_TERM {
                self.replica.hand_over();
                return None;
            }
            if !reign.dating.admit_stamps(&self.calendar, shared) {
                return None;
            }
            let first = Timestamp::new(term, reign.issued);
            reign.issued += u64::from(count);
            self.timestamps += u64::from(count);
            let layout = reign.layout.max(self.layout.version).max(shared.topology.version());
            let closings = reign.closer.stamped.clone();
            Some(Stamps { first, fences: reign.fences.clone(), layout, closings })
        });
        Some((term, stamps))
    }

    /// Any replica that has applied the fence can answer it.
    pub fn handle_fence(&mut self, from: NodeId, fence: Fence, shared: &mut Shared) {
        let shard = fence.shard;
        if fence.leader.term <= self.state.fences[shard] {
            self.answer_fence(fence, shared);
        } else if let Some(reign) = &mut self.reign {
            if reign.fences[shard] < fence.leader.term {
                Arc::make_mut(&mut reign.fences)[shard] = fence.leader.term;
                reign.new_fences.insert(fence.shard, fence);
            }
        } else if let Some(leader) = self.replica.leader().filter(|_| from == fence.asker) {
            shared.send(leader, ToCoordinator::Fence(fence));
        }
    }

    pub fn handle_which_are_closed(
        &mut self,
        from: NodeId,
        shard: GroupId,
        nonce: Nonce,
        shared: &mut Shared,
    ) {
        let is_first_hand = !shared.topology.is_coordinator(from);
        if let Some(reign) = &mut self.reign {
            reign.closer.takeovers.push(from, shard, nonce, &mut self.replica);
        } else if let Some(leader) = self.replica.leader().filter(|_| is_first_hand) {
            shared.send(leader, ToCoordinator::Closing(AboutClosing::WhichAreClosed(shard, nonce)));
        }
    }

    /// A leader that has been deposed does no harm: its timestamps are below its successors' closings.
    pub fn handle_reopen(&mut self, from: NodeId, group: GroupId, shared: &mut Shared) {
        if self.is_open()
            && let Some(reign) = &mut self.reign
            && reign.closer.reopen(group, &self.closings, shared.clock.now)
            && let Some(at) = reign.issue()
        {
            let fences = self.state.fences.clone();
            shared.send(from, ToCoordinator::Closing(AboutClosing::Reopened { group, at, fences }));
        }
    }

    fn tend_closings(&mut self, shared: &mut Shared) {
        if !self.is_open() {
            return;
        }
        self.closings.tell_shards(&self.state.fences, shared);
        let Some(reign) = &mut self.reign else { return };
        reign.closer.answer_takeovers(&self.closings, &self.state.fences, &self.replica, shared);
        if let Some(group) = reign.closer.find_silent(&reign.census, shared)
            && let Some(at) = reign.issue()
        {
            reign.closer.close(group, at);
        }
    }

    /// Moves on to a term that can issue only higher timestamps, if its disks have forgotten this one.
    pub fn hear_of(&mut self, issued: Timestamp) {
        let is_repeating =
            |it: &Reign| it.term == issued.term() && Timestamp::new(it.term, it.issued) <= issued;
        let is_spent = self.reign.as_ref().is_some_and(is_repeating);
        self.replica.hear_of_term(Term(issued.term().0 + u64::from(is_spent)));
    }

    pub fn handle(
        &mut self,
        caller: Caller,
        request: Request,
        timeout: Duration,
        shared: &mut Shared,
    ) {
        let Some(reign) = &mut self.reign else { return };
        match request {
            Request::Date(it) => reign.dating.ask(caller, it, self.replica.confirm(), shared),
            Request::Registry if reign.readers.len() >= PENDING_REQUESTS => {
                shared.respond(caller, Response::Unavailable(Unavailable::Overloaded));
            }
            Request::Registry => reign.readers.push_back((self.replica.confirm(), caller)),
            order => reign.take_order((caller, order, timeout), &self.state.registry, shared),
        }
    }

    pub fn note_horizon(&mut self, from: NodeId, shard: GroupId, horizon: Timestamp) {
        if let Some(reign) = &mut self.reign {
            reign.pinning.horizons.0.insert(from, (shard, horizon));
        }
    }

    pub fn turn(&mut self, shared: &mut Shared) -> Result<(), Fault> {
        self.follow_log(shared);
        self.withheld.release(&mut self.replica, shared);
        self.hold_roll_calls(shared);
        if let Some(Reign { census, is_plan_due, .. }) = &mut self.reign {
            let unix_s = self.calendar.latest().unwrap_or_default().unix_s;
            let pin = self.pins.oldest(pins::elapsed_second(unix_s, shared));
            if census.turn(&shared.topology, pin, shared.clock.now, &mut shared.out) {
                *is_plan_due = true;
                absences::share(census, shared);
            }
        }
        self.mark_date(shared);
        self.tend_closings(shared);
        self.reign.iter_mut().for_each(|reign| reign.expire_orders(shared.clock.now));
        let layout = self.next_layout(shared);
        let pins = self.next_pins(shared)?;
        let is_open = self.is_open();
        let Some(reign) = &mut self.reign else { return Ok(()) };
        reign.dating.answer(&self.calendar, &mut self.replica, shared)?;
        let confirmed = self.replica.confirmed();
        // Outcomes must be had while a decision group is down, so tokens wait for no confirmation.
        let has_revived_entries = reign.revocations.has_revived_entries(&self.state.registry);
        let lacks_thefts = reign.thefts.are_any_forgotten(&self.state.registry);
        let is_current = !reign.roll_call.is_waiting() && !has_revived_entries && !lacks_thefts;
        while let Some((_, caller)) =
            reign.readers.pop_front_if(|next| is_current && next.0 <= confirmed)
        {
            shared.respond(caller, Response::Registry(self.state.registry.clone()));
        }
        reign.wrong_clocks.look(shared);
        let has_news = layout.is_some()
            || reign.wrong_clocks.unlogged.is_some() && is_open && self.replica.refusal().is_none()
            || pins.is_some()
            || !reign.orders.unlogged.is_empty()
            || reign.dating.has_news()
            || reign.closer.has_news()
            || !reign.changes.0.is_empty()
            || has_revived_entries
            || lacks_thefts
            || !reign.new_fences.is_empty()
            || reign.recalled.values().len() > 0;
        if has_news && reign.proposed.is_none() && self.replica.can_propose() {
            let (tickets, mut changes): (_, Vec<_>) = reign.changes.0.drain(..).unzip();
            changes.extend(reign.thefts.entries(&self.state.registry));
            changes.extend(reign.revocations.removals());
            let fences = mem::take(&mut reign.new_fences).into_values().collect();
            let recalled = mem::take(&mut reign.recalled);
            reign.proposed = Some(tickets);
            let (counter, now) = ((reign.term, &mut reign.issued), shared.clock.now);
            let dates = reign.dating.propose(counter, &self.calendar, now);
            let dates = dates.into_iter().map(Tail::Date);
            let tail = layout.map(Tail::Layout).into_iter().chain(dates);
            let tail = tail.chain(reign.closer.propose().map(Tail::Closings));
            let tail = tail.chain(pins.map(Tail::Pins));
            let tail = tail.chain(reign.orders.unlogged.drain(..).map(Tail::Precedent));
            let tail = tail.chain(reign.wrong_clocks.unlogged.take().map(Tail::ClockErrors));
            self.replica.propose(with_tail(&Entry { changes, fences, recalled }, tail));
            self.follow_log(shared);
        }
        Ok(())
    }

    /// The pins to propose now, if any have been ordered.
    fn next_pins(&mut self, shared: &mut Shared) -> Result<Option<Pins>, Fault> {
        let is_ready = |it: &&mut Reign| it.proposed.is_none() && !it.pinning.orders.0.is_empty();
        if self.is_open()
            && let Some(reign) = self.reign.as_mut().filter(is_ready)
            && self.replica.can_propose()
            && let Some(start_ms) = shared.start_a_delay()
            && let Some(fresh) = reign.issue()
        {
            let present_s = shared.dates.present_ms().unwrap_or(0) / 1_000;
            let unix_s = self.calendar.latest().unwrap_or_default().unix_s.max(present_s);
            let start_s = unix_s.max(start_ms / 1_000);
            let safe_s = start_s.saturating_sub(shared.topology.file().retention.versions_s / 2);
            let oldest_safe = match self.calendar.beginning_of(safe_s, self.replica.table()) {
                Err(Fault::Miss(miss)) => {
                    reign.dating.fetch(miss);
                    return Ok(None);
                }
                found => found?.map_or(fresh, Beginning::at_the_latest),
            };
            // The calendar knows no age for a timestamp without a date.
            let safe_age = Duration::from_secs(start_s - safe_s);
            let oldest_safe =
                oldest_safe.min(reign.orders.issued_within(safe_age, shared.clock.now));
            return Ok(Some(reign.pinning.propose(
                &self.pins,
                (&self.precedents, &mut reign.orders.unlogged),
                Present {
                    unix_s: pins::elapsed_second(unix_s, shared),
                    start_s,
                    fresh,
                    oldest_safe,
                },
                &reign.census,
                &shared.topology,
            )));
        }
        Ok(None)
    }

    fn mark_date(&mut self, shared: &Shared) {
        if self.is_open()
            && let Some(Reign { term, issued, dating, .. }) = &mut self.reign
        {
            dating.mark((*term, issued), &self.calendar, self.replica.refusal().is_some(), shared);
        }
    }

    /// On the leader.
    pub fn census(&mut self) -> Option<&mut Census> {
        self.reign.as_mut().map(|reign| &mut reign.census)
    }

    /// Likewise.
    pub fn successions(&mut self) -> Option<&mut Successions> {
        self.reign.as_mut().map(|reign| &mut reign.successions)
    }

    pub fn layout(&self) -> &EncodedLayout {
        &self.layout
    }

    /// The layout to propose now, if any. A catalog that may be from a backup plans nothing.
    fn next_layout(&mut self, shared: &mut Shared) -> Option<EncodedLayout> {
        if !self.is_open() || !self.replica.can_propose() {
            return None;
        }
        let reign = self.reign.as_mut().filter(|it| it.proposed.is_none())?;
        match shared.topology.version().cmp(&self.layout.version) {
            Ordering::Less => None,
            // The log has forgotten it.
            Ordering::Greater => Some(reign.prepare(shared.topology.layout())),
            Ordering::Equal => {
                reign.reshaping.bootstrap(&self.state.fences, shared);
                let version = Timestamp::new(reign.term, reign.issued);
                // A term that is spent, or that old disks have again, is about to end.
                if version <= self.layout.version || reign.issued + 1 == Timestamp::PER_TERM {
                    return None;
                }
                let (topology, census) = (&*shared.topology.clone(), &reign.census);
                let (fences, replace_after) = (&self.state.fences, shared.tuning.replace_after);
                let view = View { topology, census, fences, version, replace_after };
                let layout = reshaping::raised(shared)
                    .or_else(|| reign.successions.next(view, shared.clock.now))
                    .or_else(|| reign.growing.next(view, &reign.fences, shared))
                    .or_else(|| {
                        let layout = reign.revocations.may_list().then(|| topology.layout())?;
                        let registry = &self.state.registry;
                        let is_whole = !reign.thefts.are_any_forgotten(registry);
                        let listed = is_whole.then(|| thefts::next_layout(layout, registry));
                        listed.flatten().or_else(|| self.unlisted.next_layout(layout))
                    })
                    .or_else(|| {
                        reign.reshaping.next(view, &mut reign.orders, &self.precedents, shared)
                    })
                    .or_else(|| {
                        mem::take(&mut reign.is_plan_due).then(|| planner::plan(view))?
                    })?;
                (reign.issued, reign.layout) = (reign.issued + 1, version);
                Some(reign.prepare(&Layout { version, ..layout }))
            }
        }
    }

    pub fn status(&self) -> ReplicaStatus {
        let confirmation = self.reign.as_ref().and_then(|it| it.confirmation.as_ref());
        let awaited = confirmation.map_or_else(Vec::new, Confirmation::awaited);
        let serving = self.replica.is_serving() && self.is_open();
        let work = Work::Catalog { timestamps: self.timestamps, awaited };
        ReplicaStatus { serving, ..self.replica.status(work) }
    }

    pub fn digest(&self) -> u64 {
        let parts = (&self.state, &self.layout, &self.calendar, &self.closings.latest, &self.pins);
        partition_hash(&format!("{parts:?}"))
    }

    fn answer_fence(&self, fence: Fence, shared: &mut Shared) {
        if self.is_ahead_of_its_node(shared) {
            return;
        }
        let in_force = self.state.fences[fence.shard];
        let as_of = self.replica.applied_term();
        shared
            .send(fence.asker, fence.answer(in_force, as_of, Vec::new(), 0, FeedOffset::default()));
    }
}
