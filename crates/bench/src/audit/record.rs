//! One part's requests, filed three ways so that the audit never needs them all in memory.
//!
//! A refund has the same buyer and section as its purchase, so each bucket can be checked alone.

use anyhow::Result;
use xxhash_rust::xxh3::xxh3_64;

use crate::Section;
use crate::record::Request;
use crate::spool::Spool;

/// A bucket has about this many requests, which take some 200 MB once it is read. Only a single
/// buyer, block or counter with more than that makes one much larger.
const BUCKET_REQUESTS: u64 = 2_000_000;

pub struct Record {
    /// Each roughly in order of time, which is also the order in which outcomes are stored.
    logs: Vec<Spool<Request>>,
    by_buyer: Vec<Spool<Request>>,
    by_section: Vec<Spool<Request>>,
}

impl Record {
    /// For about this many requests in all parts together. Each part must give the same number.
    pub fn with_room_for(requests: u64) -> Self {
        // At least two, so that short runs and tests go the same way as long ones.
        let buckets = || (0..2 + requests / BUCKET_REQUESTS).map(|_| Spool::default()).collect();
        Self { logs: Vec::new(), by_buyer: buckets(), by_section: buckets() }
    }

    /// Every request must have its outcome by now.
    pub fn add(&mut self, log: Spool<Request>) -> Result<()> {
        let count = self.buckets();
        let (by_buyer, by_section) = rayon::join(
            || log.try_for_each(|it| self.by_buyer[it.sale.buyer as usize % count].push(it)),
            || {
                log.try_for_each(|it| {
                    self.by_section[hash(it.sale.places.section) % count].push(it)
                })
            },
        );
        self.logs.push(log);
        by_buyer.and(by_section)
    }

    pub fn len(&self) -> u64 {
        self.logs.iter().map(Spool::len).sum()
    }

    pub fn logs(&self) -> &[Spool<Request>] {
        &self.logs
    }

    pub fn buckets(&self) -> usize {
        self.by_buyer.len()
    }

    /// The requests of each buyer whose number leaves this remainder, divided by the number of buckets.
    pub fn of_buyers(&self, bucket: usize) -> Result<Vec<Request>> {
        self.by_buyer[bucket].to_vec()
    }

    /// All the requests of some sections.
    pub fn of_sections(&self, bucket: usize) -> Result<Vec<Request>> {
        self.by_section[bucket].to_vec()
    }
}

fn hash(Section { slot, event, block }: Section) -> usize {
    xxh3_64([slot, event, block].map(u32::to_le_bytes).as_flattened()) as usize
}
