//! Keeps the log that an absent peer has missed, so that it need not copy the table: see `gap`.
//!
//! A replica that restarts goes back to its last checkpoint. So every replica keeps the entries that
//! follow each peer's: in memory at first, and in the [`Archive`] once memory is full. It gives up on a
//! peer when the disk has little room, or when the archive is half as large as the table. A copy of the
//! table then costs at most twice what the peer has missed.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_model::Membership;
use ledgerline_protocol::probe;
use ledgerline_storage::{Archive, Excerpt, Fault};
use serde::{Deserialize, Serialize};

use crate::catch_up::pacing::Large;
use crate::consensus::entries::weight;
use crate::message::Message;
use crate::{Finished, Member, Position, Replica};

/// A batch is this share of what memory holds for a peer, which makes 4 MiB by default (guessed).
const BATCHES_IN_MEMORY: usize = 16;

/// What one file of the archive holds. All of it is replicated.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub after: Position,
    /// The term and content of each entry.
    pub entries: Vec<(u64, Bytes)>,
}

pub struct Archiving {
    pub archive: Archive,
    /// By member: the index of the latest synced checkpoint that has been heard of. Followers say little
    /// to each other, so every message passes all of these on.
    checkpointed: [u64; Membership::MOST],
    /// By member. Repeated requests must not pile up behind a slow disk.
    is_reading: [bool; Membership::MOST],
}

impl Archiving {
    pub fn new(archive: Archive) -> Self {
        Self { archive, checkpointed: Default::default(), is_reading: Default::default() }
    }

    pub fn checkpointed(&self) -> [u64; Membership::MOST] {
        self.checkpointed
    }

    pub fn note_checkpoint(&mut self, member: Member, index: u64) {
        self.checkpointed[member.0] = index.max(self.checkpointed[member.0]);
    }
}

impl Replica {
    /// No peer needs an entry up to here, unless its disk has gone back in time.
    pub(crate) fn checkpointed_by_all(&self) -> u64 {
        self.peers().map(|peer| self.archiving.checkpointed[peer.0]).min().expect("it has peers")
    }

    /// Makes the archive hold what the peers need of the entries up to `index`, if it may.
    pub(crate) fn archive_through(&mut self, index: u64) {
        let owed_after = self.peers().filter_map(|peer| self.kept_for(peer)).min();
        let owed_after = owed_after.filter(|_| self.room.is_ample());
        self.archiving.archive.release_through(owed_after.unwrap_or(u64::MAX));
        let Some(owed_after) = owed_after else { return };
        let mut next = self.archiving.archive.indexes().map_or(owed_after + 1, |it| it.end);
        while next <= index {
            let (indexes, batch, bytes) = self.batch_from(next);
            if !self.may_archive(bytes) {
                probe!("a peer has missed more than the archive may hold");
                return self.archiving.archive.release_through(u64::MAX);
            }
            next = indexes.end;
            let write = self.archiving.archive.append(indexes, batch);
            self.spawn(write, |()| Finished::Archived);
        }
    }

    pub(crate) fn handle_fetch_log(&mut self, to: Member, index: u64, offset: u64, most: usize) {
        if self.archiving.is_reading[to.0]
            || self.has_just_answered(to, Large::LogChunk { index, offset })
        {
            return;
        }
        let is_kept = self.kept_for(to).is_some_and(|after| after < index);
        if is_kept && index <= self.replicated_index() {
            self.archive_through(index);
        }
        match self.archiving.archive.read(index, offset, most.min(self.tuning.chunk_bytes)) {
            Some(read) => {
                self.archiving.is_reading[to.0] = true;
                let finished = move |excerpt| Finished::ArchiveRead { to, index, offset, excerpt };
                self.spawn(read.map(Ok::<_, Fault>), finished);
            }
            None => self.send(to, Message::NotKept { index }),
        }
    }

    pub(crate) fn handle_archive_read(
        &mut self,
        to: Member,
        index: u64,
        offset: u64,
        excerpt: Option<Excerpt>,
    ) {
        self.archiving.is_reading[to.0] = false;
        let Some(Excerpt { bytes, batch_bytes }) = excerpt else {
            return self.send(to, Message::NotKept { index });
        };
        let chunk = Message::LogChunk { index, offset, batch_bytes, bytes: bytes.into() };
        self.send_answer(to, Large::LogChunk { index, offset }, chunk);
    }

    /// The index of the peer's checkpoint, if this replica has every entry that follows it.
    fn kept_for(&self, peer: Member) -> Option<u64> {
        let in_memory = self.raft.store().base().index + 1;
        let archived = self.archiving.archive.indexes().filter(|it| it.end >= in_memory);
        let first = archived.map_or(in_memory, |it| it.start.min(in_memory));
        Some(self.archiving.checkpointed[peer.0]).filter(|after| after + 1 >= first)
    }

    /// The entry at `first` must be replicated, and in memory.
    fn batch_from(&self, first: u64) -> (Range<u64>, Batch, u64) {
        let store = self.raft.store();
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in first..=self.replicated_index() {
            let entry = store.entry(index).expect("it is within the log");
            entries.push((entry.term, entry.data.clone()));
            bytes += weight(entry);
            if bytes >= self.tuning.catch_up_bytes / BATCHES_IN_MEMORY {
                break;
            }
        }
        let indexes = first..first + entries.len() as u64;
        (indexes, Batch { after: store.position_of(first - 1), entries }, bytes as u64)
    }

    fn may_archive(&self, bytes: u64) -> bool {
        let archive = &self.archiving.archive;
        archive.bytes() + bytes <= self.table.disk_bytes() / 2
            && archive.unwritten_bytes() + bytes <= self.tuning.catch_up_bytes as u64
    }
}
