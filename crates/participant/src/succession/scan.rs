//! The job that reads the next stretch of a parent's table for an heir.
//!
//! A table gives each key's versions newest first, and the heir must push them oldest first. A busy counter can have more
//! of them than a stretch holds, so a stretch may end within a key.

use std::collections::VecDeque;
use std::{mem, ops::Range};

use bytes::Bytes;
use ledgerline_model::Timestamp;
use ledgerline_protocol::{Scanned, codec, probe};
use ledgerline_storage::Fault;
use ledgerline_storage::table::{Cursor, Still, Verdict, push_row};

use crate::mvcc::key::slot_of;
use crate::mvcc::version::{self, Version};

/// Each stretch sorts the memtables, so by default it is twice the size of one.
pub const CHUNKS: usize = 64;

pub struct Scan {
    slots: Range<u16>,
    horizon: Timestamp,
    chunk_bytes: usize,
    chunks: Vec<Chunk>,
    /// The next chunk's.
    rows: Vec<u8>,
}

pub struct Chunk {
    pub rows: Bytes,
    pub to: Scanned,
}

impl Scan {
    pub fn new(slots: Range<u16>, horizon: Timestamp, chunk_bytes: usize) -> Self {
        Self { slots, horizon, chunk_bytes, chunks: Vec::new(), rows: Vec::new() }
    }

    /// Gives at least one chunk.
    pub fn run(mut self, mut table: Still, from: &Scanned) -> Result<Vec<Chunk>, Fault> {
        let begun =
            if let Scanned::Into(key, rank) = from { Some((&key[..], *rank)) } else { None };
        let mut cursor = table.rows(begun.map(|(key, _)| key))?;
        let mut has_room = match begun {
            Some((key, rank)) => self.copy(key, Some(rank), &mut cursor)?,
            None => true,
        };
        let mut key = Vec::new();
        while has_room {
            let Some((next, _)) = cursor.row() else {
                self.close(Scanned::All);
                break;
            };
            next.clone_into(&mut key);
            if self.slots.contains(&slot_of(&key)) {
                has_room = self.copy(&key, None, &mut cursor)?;
            } else {
                cursor.skip(&key)?;
            }
        }
        Ok(self.chunks)
    }

    /// Copies the key's versions after the one that the heir `has`. Returns whether there is room for more.
    fn copy(
        &mut self,
        key: &[u8],
        mut has: Option<(Timestamp, u64)>,
        cursor: &mut Cursor,
    ) -> Result<bool, Fault> {
        let (mut oldest_first, mut bytes, mut is_whole) = (VecDeque::new(), 0, true);
        while let Some((_, row)) = cursor.row().filter(|(next, _)| *next == key) {
            let version = Version::decode(row);
            let verdict = version::verdict(&version, self.horizon);
            if verdict == Verdict::Tombstone || has.take_if(|it| *it == version.rank()).is_some() {
                break;
            }
            while bytes > CHUNKS * self.chunk_bytes
                && let Some(newest) = oldest_first.pop_back()
            {
                (bytes, is_whole) = (bytes - key.len() - Vec::len(&newest), false);
            }
            bytes += key.len() + row.len();
            oldest_first.push_front(row.to_vec());
            if verdict == Verdict::KeepLast {
                break;
            }
            cursor.advance()?;
        }
        cursor.skip(key)?;
        if let Some((latest, _)) = has {
            // So may the deletion that followed it, and then nothing else would hide it in the heir.
            probe!("the last version that an heir has copied has expired");
            let deletion = Version::written(latest, None);
            push_row(&mut self.rows, key, |row| codec::encode_into(&deletion, row));
        }
        while let Some(value) = oldest_first.pop_front() {
            push_row(&mut self.rows, key, |row| row.extend(&value));
            if self.rows.len() >= self.chunk_bytes || !is_whole && oldest_first.is_empty() {
                self.close(Scanned::Into(key.to_vec().into(), Version::decode(&value).rank()));
                if self.chunks.len() == CHUNKS {
                    return Ok(false);
                }
            }
        }
        Ok(is_whole)
    }

    fn close(&mut self, to: Scanned) {
        self.chunks.push(Chunk { rows: mem::take(&mut self.rows).into(), to });
    }
}
