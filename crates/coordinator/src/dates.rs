//! The date, as far as a majority of the coordinators' clocks agree on it.
//!
//! Each tells the others what its clock says, several times a second. If a majority have reached
//! some date, a right clock has, and likewise if a majority have not passed it. So whatever a
//! minority say, the true date lies between those two. Only the age of ids depends on this.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use ledgerline_model::{Invalid, NodeId, Topology, TxnId, limits};
use ledgerline_protocol::{Clock, Moment, Response, Unavailable};

/// A clock that was wrong when its node fell silent must not go on counting.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// This node's two clocks have not moved apart by so much unless one has jumped or stood still.
const JUMP_MS: u64 = 1_000;

/// A date in milliseconds, less this node's monotonic clock. It stays the same as time passes.
type Offset = i64;

pub struct Dates {
    majority: usize,
    now: Moment,
    own: Offset,
    /// What each coordinator last said, this one included, and when that was heard.
    heard: BTreeMap<NodeId, (Offset, Moment)>,
    /// Those offsets, in order.
    sorted: Vec<Offset>,
    /// It is kept within the bounds, and moves no further. So it stays right while they are wide.
    best: Option<Offset>,
}

impl Dates {
    pub fn new(topology: &Topology) -> Self {
        let (now, own, heard, sorted, best) = Default::default();
        let majority = topology.coordinators().len() / 2 + 1;
        Self { majority, now, own, heard, sorted, best }
    }

    pub fn set_clock(&mut self, clock: Clock) {
        self.now = clock.now;
        let own = self.offset_of(clock.unix_ms);
        if own.abs_diff(std::mem::replace(&mut self.own, own)) > JUMP_MS {
            // If the machine was suspended, all that it has heard is older than it seems.
            self.heard.clear();
            self.sort();
        }
    }

    pub fn hear(&mut self, coordinator: NodeId, unix_ms: u64) {
        self.heard.insert(coordinator, (self.offset_of(unix_ms), self.now));
        self.sort();
    }

    /// The true date is within these. `None` unless a majority have been heard.
    pub fn bounds_ms(&self) -> Option<RangeInclusive<u64>> {
        self.bounds().map(|(earliest, latest)| self.date_of(earliest)..=self.date_of(latest))
    }

    /// A guess, which is good for dating a new id but not for refusing one.
    pub fn best_ms(&self) -> u64 {
        self.date_of(self.best.unwrap_or(self.own))
    }

    /// The answer for an id that must not get an outcome, because that would be kept for too long.
    pub fn refusal_of(&self, id: TxnId) -> Option<Response> {
        if self.bounds_ms().is_some_and(|bounds| is_far_ahead(id, *bounds.end())) {
            let invalid = Invalid::new("id", "is dated hours ahead of the coordinators' clocks");
            return Some(Response::Rejected(invalid.into()));
        }
        // No clock speaks for it, but too few have been heard to be sure.
        let mut known = self.sorted.iter().chain([&self.own]).chain(&self.best);
        let is_doubtful = known.all(|&it| is_far_ahead(id, self.date_of(it)));
        is_doubtful.then_some(Response::Unavailable(Unavailable::Stalled))
    }

    fn sort(&mut self) {
        self.heard.retain(|_, (_, at)| self.now - *at <= FORGET_AFTER);
        self.sorted.clear();
        self.sorted.extend(self.heard.values().map(|(offset, _)| offset));
        self.sorted.sort_unstable();
        if let Some((earliest, latest)) = self.bounds() {
            self.best = Some(self.best.unwrap_or(self.own).clamp(earliest, latest));
        }
    }

    fn bounds(&self) -> Option<(Offset, Offset)> {
        let latest = *self.sorted.get(self.majority - 1)?;
        Some((self.sorted[self.sorted.len() - self.majority], latest))
    }

    fn offset_of(&self, unix_ms: u64) -> Offset {
        unix_ms.min(TxnId::LAST_UNIX_MS) as i64 - (self.now.0 / 1_000) as i64
    }

    fn date_of(&self, offset: Offset) -> u64 {
        (self.now.0 / 1_000).saturating_add_signed(offset)
    }
}

pub fn is_far_ahead(id: TxnId, unix_ms: u64) -> bool {
    id.unix_ms() > unix_ms + limits::ID_AHEAD.as_millis() as u64
}
