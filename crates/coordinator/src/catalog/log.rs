//! What the catalog's entries and checkpoints hold, and how every replica applies them.

use std::sync::Arc;

use ledgerline_model::{ByGroup, Term, Topology};
use ledgerline_protocol::{EncodedLayout, Fence, Response, codec};
use ledgerline_replica::Event;
use ledgerline_storage::table::{Retention, Verdict};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::calendar::{Calendar, DateMark};
use super::closing::{Closer, Closing, Closings};
use super::orders::Orders;
use super::precedents::{Precedent, Precedents};
use super::roll_call::{self, Confirmation};
use super::short_roll_call::ShortRollCall;
use super::{Catalog, Reign, census::Census, pins::Pins, registry::Change};
use crate::{Shared, shared::dates::ClockErrors};

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub changes: Vec<Change>,
    pub fences: Vec<Fence>,
    /// The fences that the decision groups know of, if the log had forgotten any.
    pub recalled: ByGroup<Term>,
}

/// Any number of these follow an [`Entry`] or a [`State`](super::State). Format 11 has none.
#[derive(Serialize, Deserialize)]
pub enum Tail {
    Layout(EncodedLayout),
    /// After an entry.
    Date(DateMark),
    /// After a state.
    Calendar(Calendar),
    Closings(ByGroup<Closing>),
    Pins(Pins),
    /// From here on, they need cluster version 17.
    ClockErrors(ClockErrors),
    /// After an entry.
    Precedent(Precedent),
    /// After a state.
    Precedents(Precedents),
}

pub fn with_tail(head: &impl Serialize, tail: impl IntoIterator<Item = Tail>) -> Vec<u8> {
    let mut bytes = codec::encode(head);
    tail.into_iter().for_each(|it| codec::encode_into(&it, &mut bytes));
    bytes
}

impl Catalog {
    pub(super) fn follow_log(&mut self, shared: &mut Shared) {
        while let Some(event) = self.replica.poll() {
            match event {
                Event::Restore(state) => {
                    (self.layout, self.calendar, self.closings, self.pins) = Default::default();
                    self.precedents = Precedents::default();
                    shared.dates.logged_errors.clear();
                    self.state = self.decode(&state, shared);
                }
                Event::Apply(_, entry, _) => self.apply(&entry, shared),
                Event::Lead(term) => {
                    let fences = self.state.fences.clone().into();
                    let confirmation = (!self.replica.is_in_use())
                        .then(|| Confirmation::new(shared.nonce(term), &shared.topology));
                    let closer = Closer::new(&self.closings, self.replica.is_in_use());
                    let census =
                        Census::new(shared.nonce(term), self.absences.take(shared.clock.now));
                    self.reign = Some(Reign {
                        term,
                        fences,
                        confirmation,
                        roll_call: ShortRollCall::begin(term, shared),
                        census,
                        closer,
                        orders: Orders::new(self.precedents.clone()),
                        ..Reign::default()
                    });
                    shared.announce(Topology::CATALOG, term);
                }
                Event::Yield => self.reign = None,
                Event::CheckpointDue => {
                    // The table has only the calendar's older sheets. The rest is small enough to save whole.
                    let sieve = Arc::new(|_: &[u8], _: &[u8]| Verdict::Keep);
                    let retention = Retention { sieve, lowest_family: 0 };
                    let layout = Some(self.layout.clone()).filter(|it| !it.json.is_empty());
                    let calendar = Tail::Calendar(self.calendar.clone());
                    let tail = layout.map(Tail::Layout).into_iter().chain([calendar]);
                    let tail = tail.chain([Tail::Closings(self.closings.latest.clone())]);
                    let tail = tail.chain([Tail::Pins(self.pins.clone())]);
                    let errors =
                        Some(shared.dates.logged_errors.clone()).filter(|it| !it.is_empty());
                    let tail = tail.chain(errors.map(Tail::ClockErrors));
                    let precedents = Some(self.precedents.clone()).filter(|it| !it.is_empty());
                    let tail = tail.chain(precedents.map(Tail::Precedents));
                    self.replica.checkpoint(with_tail(&self.state, tail), retention);
                }
            }
        }
    }

    fn apply(&mut self, entry: &[u8], shared: &mut Shared) {
        let Entry { changes, fences, recalled } = self.decode(entry, shared);
        let responses = Vec::from_iter(changes.into_iter().map(|it| self.apply_change(it)));
        for fence in &fences {
            self.state.fences[fence.shard] = fence.leader.term;
        }
        roll_call::raise(&mut self.state.fences, &recalled);
        self.reign.iter_mut().for_each(|reign| reign.is_plan_due = true);
        if let Some(Reign { proposed, dating, pinning, orders, .. }) = &mut self.reign
            && let Some(tickets) = proposed.take()
        {
            dating.note_applied(shared.clock.now);
            pinning.note_applied(orders, shared);
            for (ticket, response) in tickets.into_iter().zip(responses) {
                orders.answer(ticket, response, shared);
            }
            fences.into_iter().for_each(|fence| self.answer_fence(fence, shared));
        }
    }

    fn apply_change(&mut self, change: Change) -> Response {
        let registry = &mut self.state.registry;
        let present = registry.contains_key(&change.name).then(|| change.name.clone());
        let response = change.apply(registry);
        if let Some(removed) = present.filter(|it| !registry.contains_key(it)) {
            self.unlisted.note_removal(&removed);
        }
        response
    }

    /// Takes in the tail of an entry or a state, and returns the rest.
    fn decode<T: DeserializeOwned>(&mut self, bytes: &[u8], shared: &mut Shared) -> T {
        let (head, tail) = codec::decode_first(bytes).expect("checksummed");
        for part in codec::decode_each(tail) {
            match part.expect("checksummed") {
                Tail::Layout(layout) => self.layout = layout,
                Tail::Date(mark) => self.calendar.apply(mark, self.replica.table_mut()),
                Tail::Closings(latest) => self.closings = Closings::new(latest),
                Tail::Calendar(calendar) => self.calendar = calendar,
                Tail::Pins(pins) => self.pins = pins,
                Tail::ClockErrors(errors) => shared.dates.logged_errors = errors,
                Tail::Precedent(it) => self.precedents.apply(it, shared.clock.now),
                Tail::Precedents(all) => self.precedents = all.restored(shared.clock.now),
            }
        }
        head
    }
}
