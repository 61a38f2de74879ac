//! The newest versions of the counters that this leader has written.
//!
//! Most payers have not paid for some time, so the table finds a balance only through several filters, an
//! index, a system call and a block to unpack. Here it takes one bucket, whose address follows from the key
//! and so can be prefetched. See `journal/balances-in-memory.md`.
//!
//! This is only a cache. It is told of every row that the table gets, and lasts one term.

use std::{iter, mem, ops::Range};

use ledgerline_protocol::prefetch;
use ledgerline_protocol::work::{self, Work};
use ledgerline_storage::table::family_of;

/// About nine balances. Smaller buckets would overflow while others still had much room.
const BUCKET_BYTES: usize = 512;
/// A record is the lengths of its key and of its row, in a byte each, and then those two.
const HEADER_BYTES: usize = 2;
const LARGEST_RECORD_BYTES: usize = BUCKET_BYTES / 2;
/// Each grows by itself, and only so far, so that no turn has much to move.
const STRIPES: usize = if cfg!(test) { 2 } else { 256 };
const MOST_BUCKETS: usize = 4_096;
/// The estimated cost of searching a bucket, and of making a new one.
const SEARCH_WORK: Work = 100;
const BUCKET_WORK: Work = 400;

#[derive(Default)]
pub struct RecentCounters {
    /// There are none until a counter is kept, so other shards pay nothing.
    stripes: Vec<Stripe>,
    bytes: usize,
    most_bytes: usize,
}

#[derive(Default)]
struct Stripe {
    /// None, or a power of two.
    buckets: Box<[Bucket]>,
    records_bytes: usize,
}

/// Records end to end, the last written first, and then zeros. All of a partition's are in one bucket.
#[derive(Clone)]
#[repr(align(64))]
struct Bucket([u8; BUCKET_BYTES]);

impl RecentCounters {
    /// The key's newest row.
    pub fn find(&self, key: &[u8]) -> Option<&[u8]> {
        let bucket = self.bucket(family_of(key))?;
        Some(&bucket.0[bucket.search(key)?][HEADER_BYTES + key.len()..])
    }

    pub fn prefetch(&self, family: u64) {
        self.bucket(family).into_iter().for_each(prefetch);
    }

    /// The key has a new version, which is given if it is to be kept.
    pub fn note_row(&mut self, key: &[u8], counter: Option<&[u8]>) {
        let row =
            counter.filter(|row| HEADER_BYTES + key.len() + row.len() <= LARGEST_RECORD_BYTES);
        if row.is_some() && self.stripes.is_empty() {
            self.stripes.resize_with(STRIPES, Stripe::default);
        }
        let Some(stripe) = self.stripes.get_mut(stripe_of(family_of(key))) else { return };
        if row.is_some_and(|row| stripe.replace_first(key, row)) {
            return;
        }
        stripe.remove(key);
        let Some(row) = row else { return };
        let bytes = size_of_val(&*stripe.buckets);
        let more = bytes.max(BUCKET_BYTES);
        // It stays clear of a limit that wavers.
        if 2 * stripe.records_bytes >= bytes && self.bytes + more <= self.most_bytes / 8 * 7 {
            stripe.grow();
            self.bytes += size_of_val(&*stripe.buckets) - bytes;
        }
        stripe.insert(key, row);
    }

    /// If it has more than that, it gives up one stripe at each call.
    pub fn limit_to(&mut self, most_bytes: usize) {
        self.most_bytes = most_bytes;
        if self.bytes > most_bytes {
            let largest = self.stripes.iter_mut().max_by_key(|it| it.buckets.len());
            self.bytes -= size_of_val(&*mem::take(largest.expect("one has the bytes")).buckets);
        }
    }

    fn bucket(&self, family: u64) -> Option<&Bucket> {
        let stripe = self.stripes.get(stripe_of(family))?;
        stripe.buckets.get(stripe.place_of(family))
    }
}

/// A family's highest byte chooses its stripe, and the next ones its bucket. Its lowest choose the shard.
fn stripe_of(family: u64) -> usize {
    (family >> 56) as usize % STRIPES
}

impl Stripe {
    fn place_of(&self, family: u64) -> usize {
        (family >> 40) as usize & self.buckets.len().saturating_sub(1)
    }

    /// A busy counter was the last of its bucket to be written, and its rows are mostly of one size. Returns false if not.
    fn replace_first(&mut self, key: &[u8], row: &[u8]) -> bool {
        let Some(Bucket(bucket)) = self.buckets.get_mut(self.place_of(family_of(key))) else {
            return false;
        };
        let (header, rest) = bucket.split_at_mut(HEADER_BYTES);
        let is_first = *header == [key.len() as u8, row.len() as u8] && rest.starts_with(key);
        if is_first {
            rest[key.len()..][..row.len()].copy_from_slice(row);
        }
        is_first
    }

    fn remove(&mut self, key: &[u8]) {
        if let Some(bucket) = self.buckets.get_mut(self.place_of(family_of(key)))
            && let Some(record) = bucket.search(key)
        {
            bucket.0.copy_within(record.end.., record.start);
            bucket.0[BUCKET_BYTES - record.len()..].fill(0);
            self.records_bytes -= record.len();
        }
    }

    /// The key must not be there. The oldest records of its bucket make way.
    fn insert(&mut self, key: &[u8], row: &[u8]) {
        let Some(bucket) = self.buckets.get_mut(self.place_of(family_of(key))) else { return };
        let bytes = HEADER_BYTES + key.len() + row.len();
        let (kept, all) = bucket.records().fold((0, 0), |(kept, _), Range { end, .. }| {
            (if end + bytes <= BUCKET_BYTES { end } else { kept }, end)
        });
        bucket.0.copy_within(..kept, bytes);
        bucket.0[bytes + kept..].fill(0);
        bucket.0[..HEADER_BYTES].copy_from_slice(&[key.len() as u8, row.len() as u8]);
        let (own_key, own_row) = bucket.0[HEADER_BYTES..bytes].split_at_mut(key.len());
        own_key.copy_from_slice(key);
        own_row.copy_from_slice(row);
        self.records_bytes = self.records_bytes + bytes + kept - all;
    }

    fn grow(&mut self) {
        let count = (2 * self.buckets.len()).max(1);
        if count > MOST_BUCKETS {
            return;
        }
        work::charge(BUCKET_WORK * count as Work);
        let buckets = vec![Bucket([0; BUCKET_BYTES]); count].into();
        let old = mem::replace(&mut self.buckets, buckets);
        for bucket in &old {
            // Its records go to two buckets, which get no others.
            let mut ends = [0, 0];
            for record in bucket.records().map(|it| &bucket.0[it]) {
                let place = self.place_of(family_of(&record[HEADER_BYTES..]));
                let end = &mut ends[place / old.len()];
                self.buckets[place].0[*end..][..record.len()].copy_from_slice(record);
                *end += record.len();
            }
        }
    }
}

impl Bucket {
    fn records(&self) -> impl Iterator<Item = Range<usize>> {
        let mut end = 0;
        iter::from_fn(move || {
            let &[key @ 1..=u8::MAX, row] = self.0[end..].first_chunk()? else { return None };
            let start = end;
            end += HEADER_BYTES + usize::from(key) + usize::from(row);
            Some(start..end)
        })
    }

    fn search(&self, key: &[u8]) -> Option<Range<usize>> {
        work::charge(SEARCH_WORK);
        self.records().find(|record| {
            let other = &self.0[record.start + HEADER_BYTES..][..self.0[record.start].into()];
            family_of(other) == family_of(key) && other == key
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::Key;

    proptest! {
        #[test]
        fn whatever_it_finds_is_the_newest_row(
            writes in prop::collection::vec(
                (
                    "[a-p]",
                    "[x-y]{0,2}",
                    prop::option::weighted(0.9, prop::collection::vec(any::<u8>(), 0..260)),
                    prop::sample::select(&[4_000usize, 6_000, 6_000, 6_000, 9_000][..]),
                ),
                0..200,
            ),
        ) {
            let (mut counters, mut model) = (RecentCounters::default(), BTreeMap::new());
            for (partition, name, row, most_bytes) in writes {
                let key = Key::new(&partition, name);
                counters.limit_to(most_bytes);
                counters.note_row(&key, row.as_deref());
                model.insert(key, row);
                for (key, row) in &model {
                    prop_assert!(counters.find(key).is_none_or(|it| Some(it) == row.as_deref()));
                }
                for stripe in &counters.stripes {
                    let records = stripe.buckets.iter().flat_map(Bucket::records);
                    prop_assert_eq!(records.map(|it| it.len()).sum::<usize>(), stripe.records_bytes);
                }
            }
        }
    }

    #[test]
    fn it_keeps_nearly_all_that_fit_and_gives_its_room_back() {
        let mut counters = RecentCounters::default();
        let keys = Vec::from_iter((0..10_000).map(|n| Key::new(&format!("buyer-{n}"), "")));
        counters.limit_to(2 << 20);
        keys.iter().for_each(|key| counters.note_row(key, Some(&[7; 24])));
        assert!(keys.iter().filter_map(|key| counters.find(key)).count() > 9_800);
        (0..STRIPES).for_each(|_| counters.limit_to(64 << 10));
        keys.iter().for_each(|key| counters.note_row(key, Some(&[8; 24])));
        let bytes: usize = counters.stripes.iter().map(|it| size_of_val(&*it.buckets)).sum();
        assert!(bytes <= 64 << 10);
        assert_eq!(counters.find(&keys[9_999]), Some(&[8; 24][..]));
    }
}
