//! The recent end of the replicated log, in memory, in the form that Raft reads it.

use std::collections::VecDeque;

use bytes::Bytes;
use ledgerline_protocol::probe;
use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::basics::{EntryId, Position};

#[derive(Default)]
pub struct Entries {
    /// What Raft starts from.
    pub recovered: HardState,
    pub group_size: usize,
    /// A majority has applied the log up to here (see `hollow`). It is never before `base`.
    pub secured_index: u64,
    /// The entry just before the first that is held.
    base: Position,
    /// Each with the frame of the write-ahead log that it was written in.
    held: VecDeque<(Entry, u64)>,
    /// Of the last entries, up to the end. The base has one too if it was once held.
    entry_ids: VecDeque<EntryId>,
    bytes: usize,
}

/// What the entry takes of memory.
pub fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

/// What Raft calls a snapshot is only a position to skip to. The table travels separately.
pub fn snapshot_at(position: Position, group_size: usize) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (position.term, position.index);
    metadata.set_conf_state(members(group_size));
    snapshot
}

fn members(group_size: usize) -> ConfState {
    ConfState::from((1..=group_size as u64, []))
}

impl Entries {
    pub fn after(base: Position) -> Self {
        Self { secured_index: base.index, base, ..Self::default() }
    }

    /// Gives up every entry, and goes on from `base`.
    pub fn reset(&mut self, base: Position) {
        *self = Self { group_size: self.group_size, ..Self::after(base) };
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What the entries after this one take. It must be within the log.
    pub fn bytes_after(&self, index: u64) -> u64 {
        self.frames_after(index).map(|(entry, _)| weight(entry) as u64).sum()
    }

    pub fn end(&self) -> Position {
        let last = self.held.back();
        last.map_or(self.base, |(entry, _)| Position { term: entry.term, index: entry.index })
    }

    /// Adds an entry, in place of any at or after its index.
    pub fn put(&mut self, entry: Entry, frame: u64) {
        assert!((self.base.index + 1..=self.end().index + 1).contains(&entry.index));
        for (replaced, _) in self.held.drain((entry.index - self.base.index - 1) as usize..) {
            self.bytes -= weight(&replaced);
            self.entry_ids.pop_back();
            probe!("an entry is replaced by a later leader");
        }
        self.bytes += weight(&entry);
        self.entry_ids.push_back(EntryId::of(&entry));
        self.held.push_back((entry, frame));
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.get(index).map(|(entry, _)| entry)
    }

    pub fn entry_id(&self, index: u64) -> Option<EntryId> {
        let first = self.entry_ids.front()?.position.index;
        self.entry_ids.get(index.checked_sub(first)? as usize).copied()
    }

    pub fn position_of(&self, index: u64) -> Position {
        let term = raft::Storage::term(self, index).expect("it is within the log");
        Position { term, index }
    }

    /// The entries after this one, each with its frame. Once some have been moved, the frames are in no order.
    pub fn frames_after(&self, index: u64) -> impl Iterator<Item = &(Entry, u64)> {
        self.held.range((index - self.base.index) as usize..)
    }

    /// Notes that the entry is being logged again, and returns its content.
    pub fn move_to_frame(&mut self, index: u64, frame: u64) -> Bytes {
        let held = &mut self.held[(index - self.base.index - 1) as usize];
        held.1 = frame;
        held.0.data.clone()
    }

    /// The index that [`trim`](Self::trim) would make the base.
    pub fn trimmed_base(&self, index: u64, keep_bytes: usize) -> u64 {
        let (mut bytes, mut base) = (self.bytes, self.base.index);
        while bytes > keep_bytes && base < index {
            base += 1;
            bytes -= weight(self.entry(base).expect("it is within the log"));
        }
        base
    }

    /// Drops entries up to `index`, for as long as more than `keep_bytes` are held.
    pub fn trim(&mut self, index: u64, keep_bytes: usize) {
        while self.bytes > keep_bytes && self.base.index < index {
            let (entry, _) = self.held.pop_front().expect("it is within the log");
            self.bytes -= weight(&entry);
            self.base = Position { term: entry.term, index: entry.index };
            self.entry_ids.pop_front_if(|it| it.position.index < entry.index);
        }
    }

    fn get(&self, index: u64) -> Option<&(Entry, u64)> {
        self.held.get(index.checked_sub(self.base.index + 1)? as usize)
    }
}

impl raft::Storage for Entries {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.recovered.clone(), members(self.group_size)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        most_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let first = self.base.index + 1;
        if low < first {
            return Err(StorageError::Compacted.into());
        }
        let most_bytes = most_bytes.into().unwrap_or(u64::MAX);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for (entry, _) in self.held.range((low - first) as usize..(high - first) as usize) {
            bytes += entry.data.len() as u64;
            if bytes > most_bytes && !entries.is_empty() {
                break;
            }
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some((entry, _)) => Ok(entry.term),
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.end().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(snapshot_at(self.position_of(self.secured_index), self.group_size))
    }
}
