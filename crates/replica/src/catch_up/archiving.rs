//! Keeps the log that an absent peer has missed, so that it need not copy the table: see `gap`.
//!
//! A replica that restarts goes back to its last checkpoint. So every replica keeps the entries that
//! follow each peer's: in memory at first, and in the [`Archive`] once memory is full. It gives up on a
//! peer when the disk has little room, or when the archive is half as large as the table. A copy of the
//! table then costs at most twice what the peer has missed.

use std::{io, ops::Range};

use bytes::Bytes;
use ledgerline_model::Membership;
use ledgerline_protocol::probe;
use ledgerline_storage::{Archive, Excerpt, Job};
use serde::{Deserialize, Serialize};

use crate::basics::{Chore, Member, Position};
use crate::consensus::entries::{Entries, weight};
use crate::label;

/// A batch is this share of what memory holds for a peer, which makes 4 MiB by default (guessed).
const BATCHES_IN_MEMORY: usize = 16;

/// What one file of the archive holds. All of it is replicated.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub after: Position,
    /// The term and content of each entry. They are only applied, so they need no pieces.
    pub entries: Vec<(u64, Bytes)>,
}

pub struct Archiving {
    archive: Archive,
    peers: Vec<Member>,
    /// What memory holds for a peer.
    memory_bytes: usize,
    /// By member: the index of the latest synced checkpoint that has been heard of. Followers say little
    /// to each other, so every message passes all of these on.
    checkpointed: [u64; Membership::MOST],
    /// By member. Repeated requests must not pile up behind a slow disk.
    is_reading: [bool; Membership::MOST],
}

impl Archiving {
    pub fn new(archive: Archive, peers: impl Iterator<Item = Member>, memory_bytes: usize) -> Self {
        let (checkpointed, is_reading) = Default::default();
        Self { archive, peers: peers.collect(), memory_bytes, checkpointed, is_reading }
    }

    pub fn bytes(&self) -> u64 {
        self.archive.bytes()
    }

    pub fn checkpointed(&self) -> [u64; Membership::MOST] {
        self.checkpointed
    }

    pub fn note_checkpoint(&mut self, member: Member, index: u64) {
        self.checkpointed[member.0] = index.max(self.checkpointed[member.0]);
    }

    /// No peer needs an entry up to here, unless its disk has gone back in time.
    pub fn checkpointed_by_all(&self) -> u64 {
        self.peers.iter().map(|peer| self.checkpointed[peer.0]).min().expect("it has peers")
    }

    /// The index of the peer's checkpoint, if this replica has every entry that follows it.
    pub fn kept_for(&self, peer: Member, log: &Entries) -> Option<u64> {
        let in_memory = log.base().index + 1;
        let archived = self.archive.indexes().filter(|it| it.end >= in_memory);
        let first = archived.map_or(in_memory, |it| it.start.min(in_memory));
        Some(self.checkpointed[peer.0]).filter(|after| after + 1 >= first)
    }

    /// Makes the archive hold what the peers need of the entries up to `index`, if it may. The last batch goes on as
    /// far as `replicated_index`. Each write must be followed by [`Self::handle_written`].
    pub fn extend(
        &mut self,
        log: &Entries,
        index: u64,
        replicated_index: u64,
        table_bytes: impl Fn() -> u64,
    ) -> Vec<Job<io::Result<()>>> {
        let owed_after = self.peers.iter().filter_map(|&peer| self.kept_for(peer, log)).min();
        self.archive.release_through(owed_after.unwrap_or(u64::MAX));
        let mut writes = Vec::new();
        let Some(owed_after) = owed_after else { return writes };
        let mut next = self.archive.indexes().map_or(owed_after + 1, |it| it.end);
        while next <= index {
            let (indexes, batch, bytes) = self.batch_from(log, next, replicated_index);
            if self.archive.bytes() + bytes > table_bytes() / 2
                || self.archive.unwritten_bytes() + bytes > self.memory_bytes as u64
            {
                probe!("a peer has missed more than the archive may hold");
                self.give_up();
                break;
            }
            next = indexes.end;
            writes.push(self.archive.append(indexes, batch));
        }
        writes
    }

    pub fn handle_written(&mut self) {
        self.archive.handle_written();
    }

    /// Whoever needed the archive must copy a table instead.
    pub fn give_up(&mut self) {
        self.archive.release_through(u64::MAX);
    }

    pub fn remove_released(&mut self) -> Option<Chore> {
        self.archive.remove_released()
    }

    pub fn is_reading(&self, peer: Member) -> bool {
        self.is_reading[peer.0]
    }

    /// Part of the batch that has this entry, if there is one. It must be followed by [`Self::end_read`].
    pub fn read(
        &mut self,
        peer: Member,
        index: u64,
        offset: u64,
        most: usize,
    ) -> Option<Job<Option<Excerpt>>> {
        self.archive.read(index, offset, most).inspect(|_| self.is_reading[peer.0] = true)
    }

    pub fn end_read(&mut self, peer: Member) {
        self.is_reading[peer.0] = false;
    }

    /// The entry at `first` must be replicated, and in memory.
    fn batch_from(&self, log: &Entries, first: u64, last: u64) -> (Range<u64>, Batch, u64) {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in first..=last {
            let entry = log.entry(index).expect("it is within the log");
            entries.push((entry.term, label::bare(&entry.data)));
            bytes += weight(entry);
            if bytes >= self.memory_bytes / BATCHES_IN_MEMORY {
                break;
            }
        }
        let indexes = first..first + entries.len() as u64;
        (indexes, Batch { after: log.position_of(first - 1), entries }, bytes as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledgerline_storage::MemoryDisk;

    use super::*;
    use crate::fixtures::entries;

    /// Ten entries leave memory. One peer's checkpoint has four of them, and the other's has all.
    fn after_trimming(table_bytes: u64) -> (Archiving, Entries) {
        let archive = Archive::open(Arc::new(MemoryDisk::default())).unwrap();
        let (mut archiving, mut log) =
            (Archiving::new(archive, Member(0).others(3), 1 << 20), entries(10));
        archiving.note_checkpoint(Member(1), 4);
        archiving.note_checkpoint(Member(2), 10);
        for write in archiving.extend(&log, 10, 10, || table_bytes) {
            write.run().unwrap();
            archiving.handle_written();
        }
        log.trim(10, 0);
        (archiving, log)
    }

    #[test]
    fn what_a_peer_has_missed_is_kept_until_its_checkpoint_has_it() {
        let (mut archiving, log) = after_trimming(1 << 20);
        assert_eq!(archiving.kept_for(Member(1), &log), Some(4));
        let excerpt = archiving.read(Member(1), 5, 0, 1 << 20).unwrap().run().unwrap();
        let batch: Batch = Archive::decode(&excerpt.bytes).unwrap();
        assert_eq!((batch.after.index, batch.entries.len()), (4, 6));

        archiving.note_checkpoint(Member(1), 10);
        assert!(archiving.extend(&log, 10, 10, || 1 << 20).is_empty());
        assert!(archiving.remove_released().is_some() && archiving.bytes() == 0);
    }

    #[test]
    fn a_peer_that_has_missed_half_a_table_is_left_to_copy_one() {
        let (archiving, log) = after_trimming(12_000);
        assert_eq!([1, 2].map(|it| archiving.kept_for(Member(it), &log)), [None, Some(10)]);
    }
}
