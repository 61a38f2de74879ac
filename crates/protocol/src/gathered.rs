//! The answers to a read, still encoded as the shards sent them.
//!
//! Decoding a page of answers allocates for every item in it. A coordinator's core thread therefore
//! only collects the bytes, and the API layer decodes them on its own threads.

use bytes::Bytes;
use ledgerline_model::{Answer, Limits, ReadResponse, Timestamp};
use serde::{Deserialize, Serialize};

use crate::codec;

/// A shard that sends more for one read is lying, and could make this node decode gigabytes.
const PART_BYTES: usize = 2 * Limits::DEFAULT.answer_bytes;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Readings {
    /// One encoded [`Answer`] for each query, end to end.
    pub answers: Bytes,
    pub stale: bool,
    /// Some answer is a page of a ledger's entries, which have yet to be given their dates.
    pub has_entries: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gathered {
    snapshot: Timestamp,
    stale: bool,
    has_entries: bool,
    /// For each shard: where its answers belong among the results, and the encoded answers.
    parts: Vec<(Vec<u16>, Bytes)>,
    bytes: usize,
}

impl Gathered {
    pub fn new(snapshot: Timestamp) -> Self {
        Self { snapshot, stale: false, has_entries: false, parts: Vec::new(), bytes: 0 }
    }

    /// Adds one shard's answers. `indexes` are those of its [`ReadPart`](crate::ReadPart).
    pub fn add(&mut self, indexes: Vec<u16>, readings: Readings) {
        self.stale |= readings.stale;
        self.has_entries |= readings.has_entries;
        self.bytes += readings.answers.len();
        self.parts.push((indexes, readings.answers));
    }

    pub fn snapshot(&self) -> Timestamp {
        self.snapshot
    }

    pub fn is_stale(&self) -> bool {
        self.stale
    }

    pub fn has_entries(&self) -> bool {
        self.has_entries
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `None` if a shard did not send exactly one answer for each of its queries.
    pub fn decode(self) -> Option<ReadResponse> {
        let (snapshot, stale) = (self.snapshot, self.stale);
        let results = self.results(|bytes| codec::decode_first::<Answer>(bytes).ok())?;
        Some(ReadResponse::new(snapshot, results, stale))
    }

    /// The answers in the order of their queries. `split` reads one, and returns what follows it.
    pub fn results<A>(self, split: impl Fn(&[u8]) -> Option<(A, &[u8])>) -> Option<Vec<A>> {
        let mut results = Vec::new();
        for (indexes, encoded) in self.parts {
            if encoded.len() > PART_BYTES {
                return None;
            }
            let mut rest = &encoded[..];
            for index in indexes {
                let (answer, after) = split(rest)?;
                results.push((index, answer));
                rest = after;
            }
            if !rest.is_empty() {
                return None;
            }
        }
        results.sort_by_key(|(index, _)| *index);
        Some(results.into_iter().map(|(_, answer)| answer).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn readings(answers: &[Answer], stale: bool) -> Readings {
        Readings {
            answers: answers.iter().flat_map(codec::encode).collect(),
            stale,
            has_entries: false,
        }
    }

    #[test]
    fn answers_return_to_the_order_of_their_queries() {
        let (value, document) = (Answer::Value(None), Answer::Document(None));
        let mut gathered = Gathered::new(Timestamp(7));
        gathered.add(vec![1], readings(std::slice::from_ref(&document), true));
        gathered.add(vec![0, 2], readings(&[value.clone(), value.clone()], false));
        let results = vec![value.clone(), document, value];
        let expected = ReadResponse::new(Timestamp(7), results, true);
        assert_eq!(gathered.decode(), Some(expected));
    }

    #[test]
    fn more_than_any_read_may_return_is_no_answer() {
        let value = ledgerline_model::Json("7".repeat(PART_BYTES));
        let found = ledgerline_model::Versioned { value, version: Timestamp(1) };
        let mut gathered = Gathered::new(Timestamp(7));
        gathered.add(vec![0], readings(&[Answer::Document(Some(found))], false));
        assert!(gathered.decode().is_none());
    }

    #[test]
    fn too_few_or_too_many_answers_are_no_answer() {
        for count in [1, 3] {
            let mut gathered = Gathered::new(Timestamp(7));
            gathered.add(vec![0, 1], readings(&vec![Answer::Value(None); count], false));
            assert_eq!(gathered.decode(), None);
        }
    }
}
