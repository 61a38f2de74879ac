//! Committed versions, and how a key's value at a snapshot follows from them.
//!
//! A key's versions are kept in the order in which their commits reached the shard. For writes,
//! which exclude each other, that is timestamp order. Additions commute, so they arrive in any
//! order; each therefore records both the running total and its own share:
//!
//! ```text
//! arrival   at   delta   total   latest
//!    3       7     +1      16       9      a read at 8 skips rows until `latest` is at most 8,
//!    2       9    +10      15       9      adding up the shares with `at` at most 8 on the way:
//!    1       4     +5       5       4      5 + 1 = 6
//! ```

use std::{borrow::Cow, ops::ControlFlow, sync::Arc};

use ledgerline_model::Timestamp;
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
        if let Self::Blob(bytes) = self { bytes.len() } else { 0 }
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

#[derive(Clone, Debug)]
pub struct Found {
    pub value: Value<'static>,
    pub version: Timestamp,
}

/// A counter just before an addition. The default is a missing key.
#[derive(Clone, Copy, Default)]
pub struct Start {
    pub latest: Timestamp,
    pub total: i64,
    pub tag: u8,
}

impl Start {
    pub fn plus(self, delta: i128, at: Timestamp) -> Self {
        let total =
            i64::try_from(i128::from(self.total) + delta).expect("escrow rules out overflow");
        Self { latest: self.latest.max(at), total, ..self }
    }

    pub fn of(found: Option<&Found>) -> Self {
        match found {
            Some(&Found { value: Value::Counter { total, tag }, version }) => {
                Self { latest: version, total, tag }
            }
            _ => Self::default(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Version<'a> {
    /// The highest timestamp of this version and those that arrived before it.
    pub latest: Timestamp,
    /// For an addition, its own timestamp and its share.
    pub added: Option<(Timestamp, i128)>,
    /// `None` for a deletion.
    #[serde(borrow)]
    pub value: Option<Value<'a>>,
}

impl<'a> Version<'a> {
    pub fn decode(row: &'a [u8]) -> Self {
        codec::decode(row).expect("rows are checksummed")
    }
}

/// Works out a key's value at a snapshot, from its versions, newest arrival first.
pub struct AsOf {
    snapshot: Timestamp,
    /// The sum and the highest timestamp of the additions that arrived late.
    late: Option<(i128, Timestamp)>,
    base: Option<Found>,
    pub saw_newer: bool,
}

impl AsOf {
    pub fn new(snapshot: Timestamp) -> Self {
        Self { snapshot, late: None, base: None, saw_newer: false }
    }

    pub fn visit(&mut self, Version { latest, added, value }: Version) -> ControlFlow<()> {
        if latest <= self.snapshot {
            self.base = value.map(|value| Found { value: value.into_owned(), version: latest });
            return ControlFlow::Break(());
        }
        self.saw_newer = true;
        if let Some((at, delta)) = added.filter(|(at, _)| *at <= self.snapshot) {
            probe!("a read counts an addition that arrived late");
            let (sum, newest) = self.late.unwrap_or_default();
            self.late = Some((sum + delta, newest.max(at)));
        }
        ControlFlow::Continue(())
    }

    pub fn finish(self) -> Option<Found> {
        let Some((sum, newest)) = self.late else { return self.base };
        let base = self.base.as_ref();
        let version = base.map_or(newest, |base| base.version.max(newest));
        Some(Found { value: plus(base.map(|base| &base.value), sum), version })
    }
}

/// Keeps what a read at or after `horizon` could need.
pub fn retention(horizon: Timestamp) -> Retention {
    let sieve = move |_: &[u8], row: &[u8]| match Version::decode(row) {
        Version { latest, .. } if latest > horizon => Verdict::Keep,
        Version { value: Some(_), .. } => Verdict::KeepLast,
        Version { value: None, .. } => Verdict::Tombstone,
    };
    Retention { sieve: Arc::new(sieve), lowest_family: 0, filtered: true }
}

/// What replicas must agree on, though they collect versions at different times.
pub fn essence(row: &[u8]) -> Option<Vec<u8>> {
    let Version { latest, value, .. } = Version::decode(row);
    Some(codec::encode(&(latest, value?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn additions_count_by_timestamp_and_not_by_arrival() {
        let rows =
            [(7, 1, 16, 9), (9, 10, 15, 9), (4, 5, 5, 4)].map(|(at, delta, total, latest)| {
                let (added, value) = ((Timestamp(at), delta), Value::Counter { total, tag: 0 });
                codec::encode(&Version {
                    latest: Timestamp(latest),
                    added: Some(added),
                    value: Some(value),
                })
            });
        let read = |snapshot| {
            let mut as_of = AsOf::new(Timestamp(snapshot));
            let _ = rows.iter().try_for_each(|row| as_of.visit(Version::decode(row)));
            as_of.finish().map(|found| (total_of(Some(&found.value)), found.version.0))
        };
        assert_eq!([3, 4, 8, 9].map(read), [None, Some((5, 4)), Some((6, 7)), Some((16, 9))]);
    }
}
