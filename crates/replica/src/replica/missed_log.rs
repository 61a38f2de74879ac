//! Keeps, serves and fetches the entries that a replica has missed. See [`crate::catch_up::archiving`] and [`crate::catch_up::gap`].

use bytes::Bytes;
use ledgerline_model::Term;
use ledgerline_protocol::probe;
use ledgerline_storage::{Excerpt, Fault};

use super::Replica;
use crate::basics::Member;
use crate::catch_up::gap::{FarSide, Gap, GapStep};
use crate::catch_up::pacing::Large;
use crate::job::Finished;
use crate::message::Message;

impl Replica {
    /// Makes the archive hold what the peers need of the entries up to `index`, if it may.
    pub(super) fn archive_through(&mut self, index: u64) {
        if !self.room.is_ample() {
            return self.archiving.give_up();
        }
        let (log, replicated) = (self.raft.store(), self.replicated_index());
        for write in self.archiving.extend(log, index, replicated, || self.table.disk_bytes()) {
            self.spawn(write, |()| Finished::Archived);
        }
    }

    pub(super) fn handle_fetch_log(&mut self, to: Member, index: u64, offset: u64, most: usize) {
        if self.archiving.is_reading(to)
            || self.has_just_answered(to, Large::LogChunk { index, offset })
        {
            return;
        }
        let is_kept =
            self.archiving.kept_for(to, self.raft.store()).is_some_and(|after| after < index);
        if is_kept && index <= self.replicated_index() {
            self.archive_through(index);
        }
        match self.archiving.read(to, index, offset, most.min(self.tuning.chunk_bytes)) {
            Some(read) => {
                let finished = move |excerpt| Finished::ArchiveRead { to, index, offset, excerpt };
                self.spawn(read.map(Ok::<_, Fault>), finished);
            }
            None => self.send(to, Message::NotKept { index }),
        }
    }

    pub(super) fn handle_archive_read(
        &mut self,
        to: Member,
        index: u64,
        offset: u64,
        excerpt: Option<Excerpt>,
    ) {
        self.archiving.end_read(to);
        let Some(Excerpt { bytes, batch_bytes }) = excerpt else {
            return self.send(to, Message::NotKept { index });
        };
        let chunk = Message::LogChunk { index, offset, batch_bytes, bytes: bytes.into() };
        self.send_answer(to, Large::LogChunk { index, offset }, chunk);
    }

    pub(super) fn handle_log_chunk(
        &mut self,
        from: Member,
        index: u64,
        offset: u64,
        batch_bytes: u64,
        bytes: Bytes,
    ) {
        self.aim_gap();
        let is_wanted = index == self.applied.index + 1 && self.shares_an_era_with(from);
        let Some(gap) = self.gap.as_mut().filter(|_| is_wanted) else { return };
        self.stats.snapshot_bytes_received += bytes.len() as u64;
        gap.handle_chunk(from, offset, batch_bytes, &bytes, self.applied, self.time.ticks());
    }

    pub(super) fn handle_not_kept(&mut self, from: Member, index: u64) {
        if let Some(gap) = self.gap.as_mut().filter(|_| index == self.applied.index + 1) {
            gap.rule_out(from);
        }
    }

    pub(super) fn continue_gap(&mut self) {
        let (peers, has_room) =
            (self.peers(), !self.is_table_overfull() && self.has_room_to_apply());
        self.step_gap(|gap| gap.poll(peers, has_room));
    }

    pub(super) fn tick_gap(&mut self) {
        let is_stuck = self.room.is_stuck();
        self.step_gap(|gap| if is_stuck { Some(GapStep::CopyInstead) } else { gap.tick() });
    }

    /// Otherwise a founder may have overruled one of the two logs. The peer's entries could then follow on from
    /// the table and not lead to the log, and the outlines need not show it, since this one's lacks what was skipped.
    fn shares_an_era_with(&self, peer: Member) -> bool {
        let theirs = self.links[peer.0].last.map_or(0, |it| it.position.term);
        self.far_side().era == Some(self.era_of(theirs))
    }

    pub(super) fn far_side(&self) -> FarSide {
        FarSide::of(&self.raft, |term| self.era_of(term))
    }

    /// Only a shard is refounded.
    fn era_of(&self, term: u64) -> Term {
        if self.group.store().is_some() { Term(term).era() } else { Term::default() }
    }

    fn aim_gap(&mut self) {
        let far_side = self.far_side();
        self.gap.iter_mut().for_each(|gap| gap.aim_at(far_side));
    }

    fn step_gap(&mut self, choose: impl FnOnce(&mut Gap) -> Option<GapStep>) {
        self.aim_gap();
        let (peers, index) = (self.peers(), self.applied.index + 1);
        let Some(gap) = &mut self.gap else { return };
        match choose(gap) {
            Some(GapStep::Fetch) => {
                let (offset, most) = gap.ask(self.time.ticks());
                for peer in Vec::from_iter(peers.filter(|&peer| gap.is_asked(peer))) {
                    self.send(peer, Message::FetchLog { index, offset, most });
                }
            }
            Some(GapStep::CopyInstead) => self.copy_instead(),
            None => {}
        }
    }

    fn copy_instead(&mut self) {
        probe!("no peer has the entries that a hollow replica lacks");
        tracing::info!(group = self.group.name, "the missed log cannot be had: copying the table");
        self.gap = None;
        self.continue_download();
    }
}
