//! Finds the bodies of an entry's commits.
//!
//! A commit's record is only its *head*. The bodies of its branches lie end to end, and the head has their lengths. So a
//! follower lists them in its feeds unread. Either the head [names](super::parcels) a parcel, or they are in the entry's
//! [`Annex`], in the order of the records. Before cluster version 18 they were in the record itself.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_model::{GroupId, Term};
use ledgerline_protocol::WritesHash;
use ledgerline_replica::{Annex, ParcelId, lending::Named};
use smallvec::SmallVec;

use crate::decision::outcomes::Record;

pub struct Bodies {
    term: Term,
    records: Bytes,
    /// The same bytes, for a feed to keep.
    inline: Source,
    annex: Source,
    /// How much of the annex belongs to the records so far.
    taken: u32,
    /// The parcel that was named last.
    named: Source,
}

#[derive(Clone)]
pub enum Source {
    Whole(Annex),
    Parcel(ParcelId),
}

/// Where one shard's part of a commit lies.
pub struct Located<'a> {
    pub shard: GroupId,
    pub writes: WritesHash,
    pub source: &'a Source,
    pub range: Range<u32>,
}

impl Source {
    pub fn whole(&self) -> Option<&Annex> {
        if let Self::Whole(annex) = self { Some(annex) } else { None }
    }

    pub fn parcel(&self) -> Option<ParcelId> {
        if let Self::Parcel(id) = self { Some(*id) } else { None }
    }

    /// Whether one is a clone of the other.
    pub fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Whole(one), Self::Whole(other)) => one.is(other),
            (Self::Parcel(one), Self::Parcel(other)) => one == other,
            _ => false,
        }
    }
}

impl From<Bytes> for Source {
    fn from(bytes: Bytes) -> Self {
        Self::Whole(bytes.into())
    }
}

pub fn slice(annex: &Annex, range: &Range<u32>) -> Bytes {
    annex.bytes().slice(range.start as usize..range.end as usize)
}

impl Located<'_> {
    /// `None` if it is in some other parcel than these.
    pub fn body(&self, named: &Named) -> Option<Bytes> {
        let annex = self.source.whole().or_else(|| named.get(&self.source.parcel()?))?;
        Some(slice(annex, &self.range))
    }
}

impl Bodies {
    /// The entry is of that term.
    pub fn of(term: Term, records: &Bytes, annex: Option<Annex>) -> Self {
        let annex = annex.map_or(Bytes::new().into(), Source::Whole);
        let (inline, named) = (records.clone().into(), Source::Parcel(ParcelId::default()));
        Self { term, records: records.clone(), inline, annex, taken: 0, named }
    }

    /// To be called for each record in turn. One whose id has expired takes no effect, but its bodies are there.
    pub fn locate(&mut self, record: &Record) -> SmallVec<[Located<'_>; 4]> {
        let Self { term, records, inline, annex, taken, named } = self;
        match record {
            Record::Head { branches, name, .. } => {
                let mut start = name.map(|it| it.start);
                if let Some(name) = name {
                    *named = Source::Parcel(ParcelId { term: *term, number: name.number });
                }
                let (source, taken) = start.as_mut().map_or((&*annex, taken), |it| (&*named, it));
                let locate = |&(shard, length, writes): &(_, u32, _)| {
                    *taken += length;
                    Located { shard, writes, source, range: *taken - length..*taken }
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
            Record::Whole { length, .. } => {
                *taken += length;
                SmallVec::new()
            }
            _ => SmallVec::new(),
        }
    }

    /// The parcel of the [`Record::Whole`] that has just been located.
    pub fn last_whole(&self, length: u32) -> Option<Bytes> {
        Some(slice(self.annex.whole()?, &(self.taken - length..self.taken)))
    }
}
