//! Committed versions (MVCC), and how a key's value at a snapshot follows from them.
//!
//! A key's versions are kept in the order in which their commits reached the shard. For writes,
//! which exclude each other, that is timestamp order. Additions commute, so they arrive in any
//! order. Each therefore records the running total and its own share, and two bounds that never
//! fall: `latest`, the highest timestamp up to here, and `floor`, which no timestamp from here on
//! is below.
//!
//! ```text
//! arrival   at   delta   total   latest   floor
//!    4      12     +2      18       12      10      A read at 8 searches for the newest version
//!    3       7     +1      16        9       6      whose `floor` is at most 8, which is the third.
//!    2       9    +10      15        9       6      It walks back until `latest` is at most 8, and
//!    1       4     +5       5        4       3      adds the shares with `at` at most 8: 5 + 1 = 6.
//! ```
//!
//! The search is logarithmic in the number of versions. The walk is about as long as the number of
//! additions that were undecided together, and [`totals`](crate::mvcc::totals) spares a busy counter that.

use std::{borrow::Cow, ops::ControlFlow, sync::Arc};

use ledgerline_model::{Timestamp, limits};
use ledgerline_protocol::{codec, probe};
use ledgerline_storage::table::{Retention, Verdict};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value<'a> {
    /// Its format is the store type's own.
    Blob(#[serde(borrow, with = "serde_bytes")] Cow<'a, [u8]>),
    /// `tag` is the store type's too. Additions leave it alone.
    Counter { total: i64, tag: u8 },
}

impl Value<'_> {
    pub fn into_owned(self) -> Value<'static> {
        match self {
            Self::Blob(bytes) => Value::Blob(bytes.into_owned().into()),
            Self::Counter { total, tag } => Value::Counter { total, tag },
        }
    }

    pub(crate) fn borrowed(&self) -> Value<'_> {
        match self {
            Self::Blob(bytes) => Value::Blob(Cow::Borrowed(bytes)),
            counter => counter.clone(),
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        if let Self::Blob(bytes) = self { bytes.len() } else { limits::COUNTER_BYTES }
    }
}

/// A missing key counts as 0.
pub fn total_of(value: Option<&Value>) -> i128 {
    if let Some(Value::Counter { total, .. }) = value { i128::from(*total) } else { 0 }
}

pub fn plus(value: Option<&Value>, delta: i128) -> Value<'static> {
    let tag = if let Some(Value::Counter { tag, .. }) = value { *tag } else { 0 };
    let total = i64::try_from(total_of(value) + delta).expect("escrow rules out overflow");
    Value::Counter { total, tag }
}

/// A key's value at some snapshot, and the timestamp of the commit that last changed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found<'a> {
    pub value: Value<'a>,
    pub version: Timestamp,
}

#[derive(Serialize, Deserialize)]
pub struct Version<'a> {
    /// The highest timestamp of this version and those that arrived before it.
    pub latest: Timestamp,
    addition: Option<Addition>,
    /// `None` for a deletion.
    #[serde(borrow)]
    pub value: Option<Value<'a>>,
}

/// Its timestamps are stored as distances below `latest`, which take a byte or two.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Addition {
    delta: i128,
    at_below: u64,
    floor_below: u64,
    /// Its position among the additions since the key was last written. The first is 1.
    number: u64,
}

impl<'a> Version<'a> {
    pub fn written(at: Timestamp, value: Option<Value<'a>>) -> Self {
        Self { latest: at, addition: None, value }
    }

    /// `after` is the counter with this addition in it.
    pub fn added(at: Timestamp, delta: i128, after: Counter) -> Self {
        let Counter { latest, floor, additions, .. } = after;
        let [at_below, floor_below] = [at, floor].map(|it| latest.0 - it.0);
        let addition = Addition { delta, at_below, floor_below, number: additions };
        Self { latest, addition: Some(addition), value: after.value() }
    }

    pub fn decode(row: &'a [u8]) -> Self {
        codec::decode(row).expect("rows are checksummed")
    }

    pub fn into_owned(self) -> Version<'static> {
        let Self { latest, addition, value } = self;
        Version { latest, addition, value: value.map(Value::into_owned) }
    }

    /// What a read finds if this version and all that arrived before it are in its snapshot.
    pub fn found(self) -> Option<Found<'a>> {
        Some(Found { value: self.value?, version: self.latest })
    }

    /// Whether it is a counter's, unless that has only been set to zero, as when an account is opened.
    pub fn is_counter_in_use(&self) -> bool {
        self.addition.is_some() || total_of(self.value.as_ref()) != 0
    }

    /// It rises with each of a key's versions, in order of arrival.
    pub fn rank(&self) -> (Timestamp, u64) {
        (self.latest, self.addition.map_or(0, |it| it.number))
    }

    fn floor(&self) -> Timestamp {
        Timestamp(self.latest.0 - self.addition.map_or(0, |it| it.floor_below))
    }
}

/// What the next addition to a key builds on: its newest version. The default is a key that has none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counter {
    latest: Timestamp,
    floor: Timestamp,
    additions: u64,
    /// The total and the tag, unless the key is missing.
    value: Option<(i64, u8)>,
}

impl Counter {
    pub fn of(newest: &Version) -> Self {
        let value = match newest.value {
            Some(Value::Counter { total, tag }) => Some((total, tag)),
            Some(Value::Blob(_)) | None => None,
        };
        let additions = newest.addition.map_or(0, |it| it.number);
        Self { latest: newest.latest, floor: newest.floor(), additions, value }
    }

    pub fn value(&self) -> Option<Value<'static>> {
        self.value.map(|(total, tag)| Value::Counter { total, tag })
    }

    pub fn total(&self) -> i64 {
        self.value.unwrap_or_default().0
    }

    pub fn latest(&self) -> Timestamp {
        self.latest
    }

    /// No addition that is yet to arrive has a timestamp below this.
    pub fn floor(&self) -> Timestamp {
        self.floor
    }

    /// After an addition that committed `at` that time. `floor` is at most the timestamp of any
    /// addition that is yet to arrive.
    pub fn plus(self, delta: i128, at: Timestamp, floor: Timestamp) -> Self {
        let (total, tag) = self.value.unwrap_or_default();
        let total = i64::try_from(i128::from(total) + delta).expect("escrow rules out overflow");
        Self {
            latest: self.latest.max(at),
            floor: self.floor.max(floor.min(at)),
            additions: self.additions + 1,
            value: Some((total, tag)),
        }
    }
}

/// Works out a key's value at a snapshot, from its versions, newest arrival first. It can stop
/// between two versions, and go on later though the table has been flushed or merged meanwhile.
#[derive(Clone, Copy)]
pub struct AsOf {
    snapshot: Timestamp,
    /// The sum and the highest timestamp of the additions that are in the snapshot, and arrived
    /// after one that is not.
    late: Option<(i128, Timestamp)>,
    /// The number of the last addition visited.
    visited: Option<u64>,
}

impl AsOf {
    pub fn new(snapshot: Timestamp) -> Self {
        Self { snapshot, late: None, visited: None }
    }

    pub fn snapshot(&self) -> Timestamp {
        self.snapshot
    }

    /// Whether neither this version nor any that arrived after it needs a visit: either all of
    /// those are after the snapshot, or they have been visited before a pause.
    ///
    /// Additions are numbered afresh after each write. A walk never goes beyond a write that is in the
    /// snapshot, and the additions before that write are told apart by their `latest`.
    pub fn can_skip(&self, version: &Version) -> bool {
        let is_visited = |addition: Addition| self.visited.is_some_and(|it| addition.number >= it);
        version.floor() > self.snapshot
            || version.latest > self.snapshot && version.addition.is_some_and(is_visited)
    }

    /// Breaks with the value at the snapshot, once that is known.
    pub fn visit(&mut self, version: Version) -> ControlFlow<Option<Found<'static>>> {
        if version.latest <= self.snapshot {
            return ControlFlow::Break(self.on_top_of(version.into_owned().found()));
        }
        if let Some(Addition { delta, at_below, number, .. }) = version.addition {
            self.visited = Some(number);
            let at = Timestamp(version.latest.0 - at_below);
            if at <= self.snapshot {
                probe!("a read counts an addition that arrived late");
                let (sum, newest) = self.late.unwrap_or_default();
                self.late = Some((sum + delta, newest.max(at)));
            }
        }
        ControlFlow::Continue(())
    }

    /// The value at the snapshot, if the key has no more versions to visit.
    pub fn at_end(&self) -> Option<Found<'static>> {
        self.on_top_of(None)
    }

    fn on_top_of(&self, base: Option<Found<'static>>) -> Option<Found<'static>> {
        let Some((sum, newest)) = self.late else { return base };
        let version = base.as_ref().map_or(newest, |base| base.version.max(newest));
        Some(Found { value: plus(base.as_ref().map(|base| &base.value), sum), version })
    }
}

/// Keeps what a read at or after `horizon` could need.
pub fn retention(horizon: Timestamp) -> Retention {
    let sieve = move |_: &[u8], row: &[u8]| {
        // A row begins with `latest`, and for most rows of a flush that is enough.
        let latest: Timestamp = codec::decode(row).expect("rows are checksummed");
        if latest > horizon { Verdict::Keep } else { verdict(&Version::decode(row), horizon) }
    };
    Retention { sieve: Arc::new(sieve), lowest_family: 0 }
}

pub fn verdict(version: &Version, horizon: Timestamp) -> Verdict {
    match version {
        Version { latest, .. } if *latest > horizon => Verdict::Keep,
        Version { value: Some(_), .. } => Verdict::KeepLast,
        Version { value: None, .. } => Verdict::Tombstone,
    }
}

/// What replicas must agree on, though they collect versions at different times.
pub fn essence(row: &[u8]) -> Option<Vec<u8>> {
    let Version { latest, value, .. } = Version::decode(row);
    Some(codec::encode(&(latest, value?)))
}

#[cfg(test)]
pub mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Additions with distinct timestamps in any order of arrival, each with the counter after it.
    pub fn arrivals() -> impl Strategy<Value = Vec<(Timestamp, i128, Counter)>> {
        let timestamps = Just((1..40).collect::<Vec<u64>>()).prop_shuffle();
        (timestamps, prop::collection::vec(-9..9i128, 0..40)).prop_map(|(timestamps, deltas)| {
            let mut counter = Counter::default();
            let add = |(n, (&at, delta))| {
                let floor = *timestamps[n..].iter().min().expect("this one is among them");
                counter = counter.plus(delta, Timestamp(at), Timestamp(floor));
                (Timestamp(at), delta, counter)
            };
            timestamps.iter().zip(deltas).enumerate().map(add).collect()
        })
    }

    pub fn sum_up_to(
        snapshot: Timestamp,
        arrivals: &[(Timestamp, i128, Counter)],
    ) -> Option<Found<'static>> {
        let within = || arrivals.iter().filter(|(at, ..)| *at <= snapshot);
        let version = within().map(|(at, ..)| *at).max()?;
        Some(Found { value: plus(None, within().map(|(_, delta, _)| delta).sum()), version })
    }

    proptest! {
        /// The walk begins again from the newest version after every visit, as it does after a pause.
        #[test]
        fn additions_count_by_timestamp_and_not_by_arrival(
            arrivals in arrivals(),
            snapshot in (0..41u64).prop_map(Timestamp),
        ) {
            let row = |&(at, delta, after)| codec::encode(&Version::added(at, delta, after));
            let rows: Vec<_> = arrivals.iter().rev().map(row).collect();
            let mut as_of = AsOf::new(snapshot);
            let found = loop {
                let can_skip = |row: &Vec<u8>| as_of.can_skip(&Version::decode(row));
                prop_assert!(rows.iter().map(can_skip).is_sorted_by(|newer, older| newer >= older));
                let Some(row) = rows.get(rows.partition_point(can_skip)) else {
                    break as_of.at_end();
                };
                if let ControlFlow::Break(found) = as_of.visit(Version::decode(row)) {
                    break found;
                }
            };
            prop_assert_eq!(found, sum_up_to(snapshot, &arrivals));
        }
    }
}
