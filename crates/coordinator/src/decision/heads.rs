//! How an entry's records are written. Most are [heads](Record::Head), which every member logs and reads, so those have a
//! compact form. `journal/cheap-heads.md` has the measurements.
//!
//! It begins with a byte of flags whose top bit is set, as no other record's first byte has. Its id's date, its attempt
//! and its timestamp are differences from the head before. What is left is nearly all hashes.

use ledgerline_model::{AppId, GroupId, Outcome, Timestamp, TxnId};
use ledgerline_protocol::codec::{self, Malformed};
use ledgerline_protocol::{ContentDigest, TxnKey, WritesHash};
use serde::Deserialize;
use smallvec::SmallVec;

use crate::decision::outcomes::{Decided, Record};
use crate::decision::parcels::Name;

const IS_HEAD: u8 = 1 << 7;
/// Its differences are from zero, so that entries can be joined.
const IS_FIRST: u8 = 1 << 0;
const HAS_OTHER_APP: u8 = 1 << 1;
/// It has the outcome's whole row, in place of a commit's timestamp and digest.
const HAS_ROW: u8 = 1 << 2;
const HAS_NAME: u8 = 1 << 3;
/// It is a [`Record::Cancel`], and ends with its id.
const IS_CANCELLATION: u8 = 1 << 4;

/// How many of an id's bytes follow its date.
const RANDOM_BYTES: usize = 10;

/// What the next head is a difference from.
#[derive(Default)]
struct Previous {
    unix_ms: u64,
    app: AppId,
    sequence: u64,
    at: u64,
    parcel: u64,
}

/// Writes the records of one entry.
#[derive(Default)]
pub struct RecordWriter(Option<Previous>);

impl RecordWriter {
    pub fn write(&mut self, record: &Record, out: &mut Vec<u8>) {
        let (&Record::Head { txn, .. } | &Record::Cancel(txn)) = record else {
            return codec::encode_into(record, out);
        };
        let first = if self.0.is_none() { IS_FIRST } else { 0 };
        let (previous, flags_at) = (self.0.get_or_insert_default(), out.len());
        out.push(IS_HEAD | first);
        write_difference(txn.id.unix_ms(), &mut previous.unix_ms, out);
        out.extend_from_slice(&txn.id.to_bytes()[16 - RANDOM_BYTES..]);
        if std::mem::replace(&mut previous.app, txn.app) != txn.app {
            out[flags_at] |= HAS_OTHER_APP;
            codec::encode_into(&txn.app, out);
        }
        let &Record::Head { decided, sequence, ref branches, name, .. } = record else {
            out[flags_at] |= IS_CANCELLATION;
            return;
        };
        write_difference(sequence, &mut previous.sequence, out);
        if let (Outcome::Committed(at), Some(digest)) = (decided.outcome, decided.digest)
            && decided == Decided::committed(at, digest)
        {
            write_difference(at.0, &mut previous.at, out);
            out.extend_from_slice(&digest.0);
        } else {
            out[flags_at] |= HAS_ROW;
            let mut row = Vec::new();
            decided.write_row(&mut row);
            codec::encode_into(serde_bytes::Bytes::new(&row), out);
        }
        if let Some(Name { number, start }) = name {
            out[flags_at] |= HAS_NAME;
            write_difference(number, &mut previous.parcel, out);
            codec::encode_into(&start, out);
        }
        codec::encode_into(&branches.len(), out);
        for (shard, length, writes) in branches {
            codec::encode_into(&(shard, length), out);
            out.extend_from_slice(&writes.0);
        }
    }
}

fn write_difference(value: u64, previous: &mut u64, out: &mut Vec<u8>) {
    codec::encode_into(&(value.wrapping_sub(std::mem::replace(previous, value)) as i64), out);
}

/// The records of an entry, whichever build wrote them.
pub struct Records<'a> {
    rest: Unread<'a>,
    previous: Previous,
}

impl<'a> Records<'a> {
    pub fn of(entry: &'a [u8]) -> Self {
        Self { rest: Unread(entry), previous: Previous::default() }
    }

    #[inline]
    fn read_head(&mut self) -> Result<Record<'a>, Malformed> {
        let Self { rest, previous } = self;
        let [flags] = rest.bytes()?;
        if flags & !(IS_HEAD | IS_FIRST | HAS_OTHER_APP | HAS_ROW | HAS_NAME | IS_CANCELLATION) != 0
        {
            return Err(Malformed::DeserializeBadEnum);
        } else if flags & IS_FIRST != 0 {
            *previous = Previous::default();
        }
        let date = u128::from(rest.difference(&mut previous.unix_ms)?) << (8 * RANDOM_BYTES);
        let mut id = date.to_be_bytes();
        id[16 - RANDOM_BYTES..].copy_from_slice(&rest.bytes::<RANDOM_BYTES>()?);
        if flags & HAS_OTHER_APP != 0 {
            previous.app = rest.value()?;
        }
        let txn = TxnKey { id: TxnId::from_stored(id), app: previous.app };
        if flags & IS_CANCELLATION != 0 {
            return Ok(Record::Cancel(txn));
        }
        let sequence = rest.difference(&mut previous.sequence)?;
        let decided = if flags & HAS_ROW == 0 {
            let at = Timestamp(rest.difference(&mut previous.at)?);
            Decided::committed(at, ContentDigest(rest.bytes()?))
        } else {
            Decided::from_row(rest.value()?)?
        };
        let name = match flags & HAS_NAME {
            0 => None,
            _ => {
                Some(Name { number: rest.difference(&mut previous.parcel)?, start: rest.value()? })
            }
        };
        let mut branches = SmallVec::new();
        for _ in 0..rest.value::<usize>()? {
            let (shard, length): (GroupId, u32) = rest.value()?;
            branches.push((shard, length, WritesHash(rest.bytes()?)));
        }
        Ok(Record::Head { txn, decided, sequence, branches, name })
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, Malformed>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let is_head = self.rest.0.first()? & IS_HEAD != 0;
        let record = if is_head { self.read_head() } else { self.rest.value() };
        if record.is_err() {
            self.rest.0 = &[];
        }
        Some(record)
    }
}

struct Unread<'a>(&'a [u8]);

impl<'a> Unread<'a> {
    #[inline]
    fn value<T: Deserialize<'a>>(&mut self) -> Result<T, Malformed> {
        let value;
        (value, self.0) = codec::decode_first(self.0)?;
        Ok(value)
    }

    /// The codec would take them one by one.
    #[inline]
    fn bytes<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let bytes;
        (bytes, self.0) = self.0.split_first_chunk().ok_or(Malformed::DeserializeUnexpectedEnd)?;
        Ok(*bytes)
    }

    #[inline]
    fn difference(&mut self, previous: &mut u64) -> Result<u64, Malformed> {
        *previous = previous.wrapping_add_signed(self.value()?);
        Ok(*previous)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::Reason;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn record() -> impl Strategy<Value = Record<'static>> {
        let number = || prop_oneof![0..300_u64, any::<u64>()];
        let branches = vec(any::<(u16, u32, [u8; 8])>(), 0..6);
        (0..6, any::<[[u8; 16]; 2]>(), (number(), number(), 0..2_u64), branches).prop_map(
            |(kind, [id, digest], (at, sequence, app), branches)| {
                let commit = Decided::committed(Timestamp(at), ContentDigest(digest));
                let outcome = Outcome::Aborted { reason: Reason::Busy, op: Some(3) };
                let decided = match kind {
                    0 => return Record::Watermark(Timestamp(at)),
                    1 => Decided { outcome, ..commit },
                    2 => commit.undone(),
                    _ => commit,
                };
                let txn = TxnKey { id: TxnId::from_stored(id), app: AppId(app) };
                if kind == 5 {
                    return Record::Cancel(txn);
                }
                let branches = branches.iter().map(|it| (GroupId(it.0), it.1, WritesHash(it.2)));
                let name = (kind == 3).then_some(Name { number: at ^ 1, start: sequence as u32 });
                Record::Head { txn, decided, sequence, branches: branches.collect(), name }
            },
        )
    }

    proptest! {
        #[test]
        fn joined_entries_give_their_records_back(entries in vec(vec(record(), 0..6), 0..4)) {
            // That is how heads were written at first, and archives have those.
            let (mut compact, mut plain) = (Vec::new(), Vec::new());
            for records in &entries {
                let mut writer = RecordWriter::default();
                records.iter().for_each(|it| writer.write(it, &mut compact));
                records.iter().for_each(|it| codec::encode_into(it, &mut plain));
            }
            for bytes in [&compact, &plain] {
                let read = Records::of(bytes).flat_map(|it| codec::encode(&it.unwrap()));
                prop_assert_eq!(&Vec::from_iter(read), &plain);
            }
            let read = Vec::from_iter(Records::of(&compact).map(Result::unwrap));
            prop_assert_eq!(format!("{read:?}"), format!("{:?}", Vec::from_iter(entries.iter().flatten())));
            let cut = Records::of(&compact[..compact.len().saturating_sub(1)]);
            prop_assert!(compact.is_empty() || cut.last().unwrap().is_err());
        }
    }
}
