//! The encoded answers of recent scans, for as long as their partitions do not change.
//!
//! Thousands of buyers refresh the same seat map, and to walk its rows costs far more than to
//! copy the answer. A page is kept only if it saw the newest version of every row that it depends on. It is
//! then the answer at every later snapshot too, until a commit writes in its partition.
//!
//! This is only a cache. A read still waits for the undecided attempts on its keys before it looks here.

use ledgerline_model::{Query, Timestamp, partition_hash};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{codec, prefetch};
use ledgerline_storage::table::family_of;

/// A fixed table, so that no turn has to grow it.
const BUCKETS: usize = 1 << 10;
/// All of a partition's pages are in one bucket.
const PAGES_PER_BUCKET: usize = 16;
/// No page may take more than this part of the room.
const LARGEST_DIVISOR: usize = 8;
/// The estimated cost of a search, and how many bytes are copied for a unit of work.
const SEARCH_WORK: Work = 200;
const BYTES_PER_WORK: usize = 4;

#[derive(Default)]
pub struct RecentPages {
    /// Each has its oldest page first. There are none until a page is kept.
    buckets: Vec<Vec<(u64, Box<Page>)>>,
    bytes: usize,
    /// The bucket that gives up a page next.
    hand: usize,
}

pub struct Page {
    pub query: Query,
    pub snapshot: Timestamp,
    pub answer: Box<[u8]>,
    /// What it counts as towards a read's limits.
    pub examined_bytes: usize,
    pub returned_bytes: usize,
}

impl Page {
    fn bytes(&self) -> usize {
        self.answer.len() + codec::encoded_len(&self.query)
    }

    fn charge_for_copy(&self) {
        work::charge(SEARCH_WORK + (self.answer.len() / BYTES_PER_WORK) as Work);
    }
}

impl RecentPages {
    pub fn find(&self, query: &Query, snapshot: Timestamp) -> Option<&Page> {
        let family = partition_hash(query.as_scan()?.partition);
        let mut pages = self.buckets.get(bucket_of(family))?.iter();
        let (_, page) = pages.find(|(other, page)| *other == family && page.query == *query)?;
        (page.snapshot <= snapshot).then_some(&**page).inspect(|page| page.charge_for_copy())
    }

    /// The page must be as the table is now. Others make way for it, to stay within `most_bytes`.
    pub fn keep(&mut self, page: Page, most_bytes: usize) {
        page.charge_for_copy();
        let (family, bytes) = (partition_hash(page.query.partition()), page.bytes());
        if bytes > most_bytes / LARGEST_DIVISOR {
            return;
        }
        self.buckets.resize_with(BUCKETS, Vec::new);
        self.remove_if(family, |old| old.query == page.query);
        if self.buckets[bucket_of(family)].len() == PAGES_PER_BUCKET {
            self.remove_oldest(bucket_of(family));
        }
        while self.bytes + bytes > most_bytes {
            self.hand = (self.hand + 1) % BUCKETS;
            self.remove_oldest(self.hand);
        }
        self.bytes += bytes;
        self.buckets[bucket_of(family)].push((family, Box::new(page)));
    }

    /// Begins to load what [`note_row`](Self::note_row) will need for keys of these families.
    pub fn prefetch(&self, families: &[u64]) {
        if self.bytes > 0 {
            let buckets = || families.iter().map(|&family| &self.buckets[bucket_of(family)]);
            buckets().for_each(prefetch);
            buckets().filter(|it| !it.is_empty()).for_each(|it| prefetch(&it[..]));
        }
    }

    /// A commit has given this key a new version.
    pub fn note_row(&mut self, key: &[u8]) {
        if self.bytes > 0 {
            self.remove_if(family_of(key), |_| true);
        }
    }

    fn remove_if(&mut self, family: u64, is_outdated: impl Fn(&Page) -> bool) {
        let gone = self.buckets[bucket_of(family)]
            .extract_if(.., |(other, page)| *other == family && is_outdated(page));
        self.bytes -= gone.map(|(_, page)| page.bytes()).sum::<usize>();
    }

    fn remove_oldest(&mut self, bucket: usize) {
        if !self.buckets[bucket].is_empty() {
            self.bytes -= self.buckets[bucket].remove(0).1.bytes();
        }
    }
}

/// The low bits choose the shard, so they hardly differ here.
fn bucket_of(family: u64) -> usize {
    (family >> (u64::BITS - BUCKETS.ilog2())) as usize
}

#[cfg(test)]
mod tests {
    use ledgerline_model::kv;

    use super::*;
    use crate::Key;

    fn scan(partition: &str, limit: u32) -> Query {
        Query::Kv(kv::Query::Scan { partition: partition.into(), after: None, limit })
    }

    fn page(query: Query) -> Page {
        let answer = vec![0; 100].into();
        Page { query, snapshot: Timestamp(5), answer, examined_bytes: 0, returned_bytes: 0 }
    }

    #[test]
    fn a_page_answers_the_same_query_from_its_snapshot_until_its_partition_changes() {
        let mut pages = RecentPages::default();
        pages.keep(page(scan("gala", 9)), 1 << 20);
        pages.note_row(&Key::new("opera", "a1"));
        let is_found = |pages: &RecentPages, limit, at| {
            pages.find(&scan("gala", limit), Timestamp(at)).is_some()
        };
        assert_eq!([4, 5, 6].map(|at| is_found(&pages, 9, at)), [false, true, true]);
        assert!(!is_found(&pages, 8, 6));
        pages.note_row(&Key::new("gala", "a1"));
        assert!(!is_found(&pages, 9, 6) && pages.bytes == 0);
    }

    #[test]
    fn the_newest_page_always_finds_room_and_the_rest_stay_within_it() {
        let mut pages = RecentPages::default();
        for n in 0..5_000 {
            let query = scan(&(n % 2 * n % 700).to_string(), n % 90);
            pages.keep(page(query.clone()), 10_000);
            assert!(pages.find(&query, Timestamp(5)).is_some());
            let bytes: usize = pages.buckets.iter().flatten().map(|(_, it)| it.bytes()).sum();
            assert!(bytes == pages.bytes && bytes <= 10_000);
            assert!(pages.buckets.iter().all(|it| it.len() <= PAGES_PER_BUCKET));
        }
    }
}
