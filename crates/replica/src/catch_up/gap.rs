//! How a hollow replica fetches the entries that lie between its table and its log.
//!
//! It asks every peer, and takes a batch of the archive (see `archiving`) from the first that answers,
//! one chunk at a time. It applies those entries without logging them, and takes checkpoints as usual,
//! so after a restart it goes on from the last. Any peer's entries will do for the next batch. Only if
//! no peer has them does it copy a table (see `transfer`).
//!
//! Raft does not vouch for these entries, and a founder may overrule replicated ones (see `refounding`). So they are
//! fetched and applied within one era, and the last must be the very entry after which the log begins.

use std::collections::VecDeque;

use bytes::Bytes;
use ledgerline_model::{Membership, Term};
use ledgerline_storage::{Archive, Table};

use crate::basics::{Member, Position};
use crate::catch_up::archiving::Batch;
use crate::catch_up::pacing::{ABANDON_TICKS, Pace, REPEAT_TICKS, SILENCE_TICKS};
use crate::consensus::raft::Raft;

#[derive(Default)]
pub struct Gap {
    /// All the rest was learnt in this era.
    era: Option<Term>,
    /// Fetched, and yet to be applied. The next batch is asked for when none is left.
    entries: VecDeque<(Position, Bytes)>,
    /// Who is sending the next batch, or sent the last.
    source: Option<Member>,
    file: Vec<u8>,
    /// By member: it lacks the entries, or has sent some that cannot be used.
    is_of_no_use: [bool; Membership::MOST],
    /// Since the next chunk was first asked for, if it has been.
    idle_ticks: Option<u32>,
    has_progressed: bool,
    pace: Pace,
}

/// The log that the entries must lead to.
#[derive(Clone, Copy)]
pub struct FarSide {
    pub base: Position,
    /// `None` while the log lacks the entry of a founder that may overrule it.
    pub era: Option<Term>,
}

impl FarSide {
    pub fn of(raft: &Raft, era_of: impl Fn(u64) -> Term) -> Self {
        let (log, era) = (raft.store(), era_of(raft.term()));
        Self { base: log.base(), era: (era_of(log.end().term) == era).then_some(era) }
    }
}

/// What a hollow replica should do next.
#[derive(Debug, PartialEq, Eq)]
pub enum GapStep {
    Fetch,
    CopyInstead,
}

impl Gap {
    /// Unless the table has no files: nearly all that a copy brings has then been missed.
    pub fn after(table: &Table) -> Option<Self> {
        table.runs().next().map(|_| Self::default())
    }

    pub fn next_entry(&self, FarSide { base, era }: FarSide) -> Option<(Position, Bytes)> {
        let leads_there =
            |it: Position| it == base || it.index < base.index && it.term <= base.term;
        self.entries.front().filter(|it| self.era == era && leads_there(it.0)).cloned()
    }

    /// Forgets what is of no use to that log.
    pub fn aim_at(&mut self, far_side: FarSide) {
        if self.era != far_side.era {
            *self = Self { era: far_side.era, ..Self::default() };
        } else if !self.entries.is_empty() && self.next_entry(far_side).is_none() {
            self.entries.clear();
            self.source.into_iter().for_each(|source| self.rule_out(source));
        }
    }

    pub fn note_applied(&mut self) {
        self.entries.pop_front();
    }

    /// A chunk of the batch that has the entry after `applied`.
    pub fn handle_chunk(
        &mut self,
        from: Member,
        offset: u64,
        batch_bytes: u64,
        bytes: &[u8],
        applied: Position,
        tick: u64,
    ) {
        if !self.add_chunk(from, offset, bytes) {
            return;
        }
        self.pace.note_piece(bytes.len(), tick);
        if self.file.len() as u64 >= batch_bytes && !self.open_batch(applied) {
            self.rule_out(from);
        }
    }

    /// The next chunk is asked for as soon as the table has room for what it will bring.
    pub fn poll(
        &mut self,
        mut peers: impl Iterator<Item = Member>,
        has_room: bool,
    ) -> Option<GapStep> {
        if !self.entries.is_empty() {
            None
        } else if peers.all(|peer| self.is_of_no_use[peer.0]) {
            Some(GapStep::CopyInstead)
        } else if has_room && self.idle_ticks.is_none() {
            self.idle_ticks = Some(0);
            Some(GapStep::Fetch)
        } else {
            None
        }
    }

    pub fn tick(&mut self) -> Option<GapStep> {
        let idle_ticks = self.idle_ticks? + 1;
        self.idle_ticks = Some(idle_ticks);
        // A peer that is known to have the entries is worth a longer wait than one that may be dead.
        if idle_ticks > if self.has_progressed { ABANDON_TICKS } else { SILENCE_TICKS } {
            return Some(GapStep::CopyInstead);
        }
        if idle_ticks == SILENCE_TICKS {
            self.ask_anyone();
        }
        (idle_ticks % REPEAT_TICKS == 0).then_some(GapStep::Fetch)
    }

    /// The offset and the size of the next chunk.
    pub fn ask(&mut self, tick: u64) -> (u64, usize) {
        (self.file.len() as u64, self.pace.ask(tick))
    }

    pub fn is_asked(&self, peer: Member) -> bool {
        self.source.is_none_or(|it| it == peer) && !self.is_of_no_use[peer.0]
    }

    /// Returns false if the chunk was not the one awaited.
    fn add_chunk(&mut self, from: Member, offset: u64, bytes: &[u8]) -> bool {
        let is_awaited = self.entries.is_empty()
            && !self.is_of_no_use[from.0]
            && offset == self.file.len() as u64
            && (offset == 0 || self.source == Some(from));
        if is_awaited {
            self.file.extend_from_slice(bytes);
            (self.source, self.idle_ticks, self.has_progressed) = (Some(from), None, true);
        }
        is_awaited
    }

    /// Returns false unless the file is intact, and its entries follow on from the table.
    fn open_batch(&mut self, applied: Position) -> bool {
        let Some(Batch { after, entries }) = Archive::decode(&std::mem::take(&mut self.file))
        else {
            return false;
        };
        let entries = entries.into_iter().zip(after.index + 1..);
        let entries = entries.map(|((term, data), index)| (Position { term, index }, data));
        // As in Raft, two logs that have an entry of the same term and index agree up to it.
        let entries =
            [(after, Bytes::new())].into_iter().chain(entries).skip_while(|it| it.0 != applied);
        self.entries.extend(entries.skip(1));
        !self.entries.is_empty()
    }

    pub fn rule_out(&mut self, peer: Member) {
        self.is_of_no_use[peer.0] = true;
        if self.source == Some(peer) {
            self.ask_anyone();
            self.idle_ticks = None;
        }
    }

    fn ask_anyone(&mut self) {
        self.source = None;
        self.file.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledgerline_storage::MemoryDisk;

    use super::*;
    use crate::{consensus::entries::Entries, fixtures::entry};

    /// Entries 5 and 6 are of term 2, and 7 is of term 3.
    fn file() -> Vec<u8> {
        let entries = [2, 2, 3].map(|term| (term, Bytes::new())).into();
        let batch = Batch { after: Position { term: 1, index: 4 }, entries };
        let disk = Arc::new(MemoryDisk::default());
        Archive::open(disk.clone()).unwrap().append(5..8, batch).run().unwrap();
        disk.contents().into_values().next().unwrap()
    }

    #[test]
    fn a_batch_is_used_from_where_it_agrees_with_the_table() {
        let used = [(1, 4), (2, 6), (1, 6), (3, 7), (1, 3)].map(|(term, index)| {
            let mut gap = Gap { file: file(), ..Gap::default() };
            gap.open_batch(Position { term, index });
            Vec::from_iter(gap.entries.iter().map(|(position, _)| position.index))
        });
        assert_eq!(used, [vec![5, 6, 7], vec![7], vec![], vec![], vec![]]);
    }

    #[test]
    fn no_entry_is_applied_that_cannot_lead_to_the_log() {
        let bases = [(3, 7, 0), (4, 7, 0), (2, 9, 0), (3, 7, 1_000_000)];
        let applied = bases.map(|(term, index, era)| {
            let far_side = FarSide { base: Position { term, index }, era: Some(Term(era)) };
            let mut gap = Gap { file: file(), era: Some(Term(0)), ..Gap::default() };
            gap.open_batch(Position { term: 1, index: 4 });
            let apply = || gap.next_entry(far_side).map(|_| gap.note_applied());
            let applied = std::iter::from_fn(apply).count();
            gap.aim_at(far_side);
            assert!(gap.entries.is_empty());
            applied
        });
        assert_eq!(applied, [3, 2, 2, 0]);
    }

    #[test]
    fn nothing_is_applied_between_a_founders_term_and_its_entry() {
        let is_applied = [4, 1_000_000].map(|term| {
            let mut log = Entries::default();
            log.put(entry(3, 1, b""), 1);
            (log.recovered.term, log.group_size) = (term, 3);
            let raft = Raft::new(Member(0), 0, log);
            let era = FarSide::of(&raft, |term| Term(term).era()).era;
            let mut gap = Gap { file: file(), era: Some(Term(0)), ..Gap::default() };
            gap.open_batch(Position { term: 1, index: 4 });
            gap.next_entry(FarSide { base: Position { term: 3, index: 7 }, era }).is_some()
        });
        assert_eq!(is_applied, [true, false]);
    }

    #[test]
    fn the_chunks_of_two_peers_are_never_mixed() {
        let mut gap = Gap::default();
        let chunks = [(1, 0), (2, 0), (2, 2), (1, 4), (1, 2)];
        let taken = chunks.map(|(member, offset)| gap.add_chunk(Member(member), offset, b"ab"));
        assert_eq!(taken, [true, false, false, false, true]);
        gap.rule_out(Member(1));
        assert_eq!([1, 2].map(|member| gap.add_chunk(Member(member), 0, b"ab")), [false, true]);
    }

    #[test]
    fn a_table_is_copied_once_every_peer_has_refused_or_none_has_answered() {
        let (mut gap, peers) = (Gap::default(), || Member(0).others(3));
        let steps = [false, true, true].map(|has_room| gap.poll(peers(), has_room));
        assert_eq!(steps, [None, Some(GapStep::Fetch), None]);
        assert_eq!((0..).find(|_| gap.tick() == Some(GapStep::CopyInstead)), Some(SILENCE_TICKS));

        let mut gap = Gap::default();
        gap.rule_out(Member(1));
        assert!(gap.poll(peers(), false).is_none() && !gap.is_asked(Member(1)));
        gap.rule_out(Member(2));
        assert_eq!(gap.poll(peers(), false), Some(GapStep::CopyInstead));
    }
}
