//! Committed data, as one request sees it for one slice of the leader's thread.

use std::ops::ControlFlow;

use ledgerline_model::limits;
use ledgerline_protocol::work::{self, Allowance, Work};
use ledgerline_storage::{Fault, Table};

use crate::mvcc::counters::RecentCounters;
use crate::mvcc::key;
use crate::mvcc::totals::{Lookup, RecentTotals};
use crate::mvcc::version::{AsOf, Counter, Found, Value, Version};
use crate::{Key, Setup, Stop};

/// The estimated cost of decoding a version, and of copying a byte of it out and encoding it again.
const VERSION_WORK: Work = 40;
pub const BYTE_WORK: Work = 1;

pub struct View<'a> {
    pub setup: &'a Setup,
    pub table: &'a Table,
    totals: &'a mut RecentTotals,
    counters: Option<&'a RecentCounters>,
    slice: Allowance,
    is_extended: bool,
}

impl<'a> View<'a> {
    /// Begins a slice.
    pub fn new(setup: &'a Setup, table: &'a Table, totals: &'a mut RecentTotals) -> Self {
        Self {
            setup,
            table,
            totals,
            counters: None,
            slice: Allowance::of(setup.tuning.slice_work),
            is_extended: false,
        }
    }

    /// They must have been told of every row that the table has had since they were made.
    pub fn with_counters(self, counters: &'a RecentCounters) -> Self {
        Self { counters: Some(counters), ..self }
    }

    /// Call this only after making some progress, or else the request might never make any.
    pub fn pause_if_due(&self) -> Result<(), Stop> {
        if self.slice.is_spent() { Err(Stop::Paused) } else { Ok(()) }
    }

    /// Makes sure that the slice lasts for this much more work. Only the first call counts.
    pub fn extend_slice(&mut self, work: Work) {
        if !std::mem::replace(&mut self.is_extended, true) {
            self.slice = self.slice.at_least(work);
        }
    }

    /// What `inspect` makes of the key's newest version, if it has any.
    pub fn newest<T>(&self, key: &Key, inspect: impl Fn(Version) -> T) -> Result<Option<T>, Fault> {
        if let Some(row) = self.counters.and_then(|it| it.find(key)) {
            return Ok(Some(inspect(decode(row))));
        }
        self.table.values(key, |row| ControlFlow::Break(inspect(decode(row))))
    }

    /// The key's value at the snapshot of `as_of`, which keeps the progress if this is paused.
    pub fn as_of(&mut self, key: &Key, as_of: &mut AsOf) -> Result<Option<Found<'static>>, Stop> {
        match self.totals.look_up(key, as_of.snapshot(), self.slice) {
            Lookup::Found(found) => return Ok(Some(found)),
            Lookup::Paused => return Err(Stop::Paused),
            Lookup::Miss => {}
        }
        let (before, mut walked) = (*as_of, 0);
        let visit = |row: &[u8]| {
            as_of.visit(decode(row)).map_break(Ok)?;
            walked += 1;
            self.pause_if_due()
                .map_or_else(|stop| ControlFlow::Break(Err(stop)), ControlFlow::Continue)
        };
        let result = self.table.values_from(key, |row| before.can_skip(&decode(row)), visit)?;
        if walked > self.setup.tuning.long_walk
            && let Some(newest) = self.newest(key, |version| Counter::of(&version))?
        {
            self.totals.watch(key, newest);
        }
        result.unwrap_or_else(|| Ok(as_of.at_end()))
    }
}

pub fn decode(row: &[u8]) -> Version<'_> {
    work::charge(VERSION_WORK);
    Version::decode(row)
}

/// How much stored data a request has examined, against how much it may.
///
/// Only rows that are visible to the request count. So whether it reaches the limit does not depend
/// on deleted keys, on later commits, or on how far this replica has compacted its table.
#[derive(Clone, Copy)]
pub struct Tally {
    examined_bytes: usize,
    limit: usize,
}

impl Tally {
    pub const UNLIMITED: Self = Self::up_to(usize::MAX);

    pub const fn up_to(limit: usize) -> Self {
        Self { examined_bytes: 0, limit }
    }

    /// Counts a row, and returns what it counted as.
    pub fn examine(&mut self, key: &[u8], value: &Value) -> Result<usize, Stop> {
        let bytes = limits::row_bytes(key::split(key).1.len(), value.bytes());
        work::charge(BYTE_WORK * bytes as Work);
        self.add(bytes).map(|()| bytes)
    }

    pub fn add(&mut self, bytes: usize) -> Result<(), Stop> {
        self.examined_bytes += bytes;
        if self.examined_bytes > self.limit { Err(Stop::TooLarge) } else { Ok(()) }
    }

    pub fn examined_bytes(&self) -> usize {
        self.examined_bytes
    }
}
