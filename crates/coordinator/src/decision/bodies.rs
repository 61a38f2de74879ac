//! Finds the bodies of an entry's commits.
//!
//! A commit's record is only its *head*. The bodies of its branches lie in the entry's [`Annex`], end to end and in the
//! order of the records, and the head has their lengths. So a follower lists them in its feeds unread. Before cluster
//! version 18 they were in the record itself.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_model::GroupId;
use ledgerline_protocol::WritesHash;
use ledgerline_replica::Annex;
use smallvec::SmallVec;

use crate::decision::outcomes::Record;

pub struct Bodies {
    records: Bytes,
    /// The same bytes, for a feed to keep.
    inline: Annex,
    annex: Annex,
    /// How much of the annex belongs to the records so far.
    taken: u32,
}

/// Where one shard's part of a commit lies.
pub struct Located<'a> {
    pub shard: GroupId,
    pub writes: WritesHash,
    pub source: &'a Annex,
    pub range: Range<u32>,
}

impl Located<'_> {
    pub fn body(&self) -> Bytes {
        self.source.bytes().slice(self.range.start as usize..self.range.end as usize)
    }
}

impl Bodies {
    pub fn of(records: &Bytes, annex: Option<Annex>) -> Self {
        let (inline, annex) = (records.clone().into(), annex.unwrap_or(Bytes::new().into()));
        Self { records: records.clone(), inline, annex, taken: 0 }
    }

    /// To be called for each record in turn. One whose id has expired takes no effect, but its bodies are there.
    pub fn locate(&mut self, record: &Record) -> SmallVec<[Located<'_>; 4]> {
        let Self { records, inline, annex, taken } = self;
        match record {
            Record::Head { branches, .. } => {
                let locate = |&(shard, length, writes): &(_, u32, _)| {
                    *taken += length;
                    Located { shard, writes, source: annex, range: *taken - length..*taken }
                };
                branches.iter().map(locate).collect()
            }
            Record::Decide { branches, .. } => {
                let locate = |&(shard, body, writes): &(_, &serde_bytes::Bytes, _)| {
                    let start = (body.as_ptr().addr() - records.as_ptr().addr()) as u32;
                    Located {
                        shard,
                        writes,
                        source: inline,
                        range: start..start + body.len() as u32,
                    }
                };
                branches.iter().map(locate).collect()
            }
            _ => SmallVec::new(),
        }
    }
}
