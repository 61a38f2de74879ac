//! Both ends of a [`Backfill`](crate::lending::backfill::Backfill), and what is held back until it has got far enough.

use ledgerline_protocol::probe;
use ledgerline_storage::{Fault, Lane};

use super::Replica;
use crate::basics::Member;
use crate::catch_up::pacing::Large;
use crate::job::Finished;
use crate::lending::backfill::{Filled, Piece, Wish};
use crate::message::Message;

/// A piece is at most this share of a chunk. With one in each tick, that makes 10 MB/s by default.
const PIECES_PER_CHUNK: usize = 2;

impl Replica {
    /// Whether readers want entries that it lacks, and that another member may have.
    pub fn is_backfilling(&self) -> bool {
        self.gap_in_trail().is_some_and(|gap| self.backfill.has_hope(gap, self.peers()))
    }

    pub(super) fn expects_trail(&self) -> bool {
        let is_near = |gap| self.lender.custody.is_worth_an_archivers_wait(gap);
        self.is_backfilling() && self.gap_in_trail().is_some_and(is_near)
    }

    /// See `lending::custody`. Every message asks this.
    pub(super) fn is_indebted(&self) -> bool {
        self.unfiled_gap().is_some_and(|gap| {
            self.backfill.has_hope(gap, self.peers())
                && !(self.lender.custody.has_stalled(gap) && self.needs_log_cut())
        })
    }

    /// The first comes well before a leader would refuse work. Its own disk ends the debt before it is short.
    fn needs_log_cut(&self) -> bool {
        self.raft.store().bytes() > self.tuning.log_bytes / 2 || self.is_group_refusing()
    }

    pub(super) fn tick_backfill(&mut self) {
        if self.group.store().is_some() {
            return;
        }
        // Without a leader no sale waits for the log, and whoever has the entries may only be restarting.
        if self.raft.leader().is_some() {
            self.lender.custody.tick(self.gap_in_trail());
        }
        let checkpointed = self.archiving.checkpointed();
        if !self.is_indebted() {
            self.warn_of_forgiven_debt();
            self.lender.custody.note_announced(checkpointed[self.me.0]);
        }
        let others = self.peers().map(|peer| checkpointed[peer.0]);
        self.lender.custody.count_checkpoints(self.group.members.quorums().majority(), others);
        self.ask_for_trail();
    }

    fn warn_of_forgiven_debt(&mut self) {
        let gap = self.unfiled_gap().filter(|&gap| self.backfill.has_hope(gap, self.peers()));
        if let Some(index) = gap.filter(|&gap| self.lender.custody.note_forgiven(gap)) {
            tracing::warn!(
                group = self.group.name,
                index,
                "no member has sent the change feed up to this entry, and the log can wait no longer: \
                 one lost disk may take some of it"
            );
        }
    }

    fn ask_for_trail(&mut self) {
        if !(self.is_trusted_to_lend() && self.is_whole() && self.backfill.tick()) {
            return;
        }
        let mut peers = Vec::from_iter(self.peers());
        peers.sort_by_key(|&it| self.raft.leader() == Some(it));
        if let Some((to, wish, most)) =
            self.backfill.ask(self.gap_in_trail(), &peers, self.time.ticks())
        {
            self.send(to, Message::WantTrail { wish, most });
        }
    }

    pub(super) fn handle_want_trail(&mut self, to: Member, wish: Wish, most: usize) {
        if self.backfill.is_reading_for(to)
            || self.has_just_answered(to, Large::Trail { index: wish.index, offset: wish.offset })
        {
            return;
        }
        let most = most.min(self.tuning.chunk_bytes.div_ceil(PIECES_PER_CHUNK));
        match self.lender.trail.read_piece(wish, most) {
            Some(read) if self.is_trusted_to_lend() => {
                self.backfill.set_reading_for(to, true);
                let finished = move |piece| Finished::TrailRead { to, wish, piece };
                self.spawn(read.map(Ok::<_, Fault>), finished);
            }
            None if !self.lender.trail.hurry(wish.index, &self.room) => {
                self.send(to, Message::Trail { wish, piece: None });
            }
            // A refusal could have this member moved, and its copy deleted.
            _ => {}
        }
    }

    pub(super) fn handle_trail_read(
        &mut self,
        to: Member,
        wish: Wish,
        piece: Result<Piece, Fault>,
    ) {
        self.backfill.set_reading_for(to, false);
        // Such an error may pass, as when the process is out of descriptors.
        if !matches!(piece, Err(Fault::Io(_))) {
            let answer = Large::Trail { index: wish.index, offset: wish.offset };
            self.send_answer(to, answer, Message::Trail { wish, piece: piece.ok() });
        }
    }

    pub(super) fn handle_trail(&mut self, from: Member, wish: Wish, piece: Option<Piece>) {
        if !self.backfill.awaits(from, wish) {
            return;
        }
        let is_owed = self.unfiled_gap().is_some();
        let has_room = is_owed || self.room.is_ample();
        let piece =
            piece.filter(|it| has_room && self.lender.trail.would_keep(it.span, &self.room));
        let Some(piece) = piece else { return self.backfill.note_refusal(from, self.time.ticks()) };
        self.lender.custody.note_piece();
        self.stats.snapshot_bytes_received += piece.bytes.len() as u64;
        if let Some((span, file)) = self.backfill.add(from, piece, self.time.ticks()) {
            // The merges' lane stands back the most.
            let lane = if is_owed { Lane::Copy } else { Lane::Merge };
            self.spawn(self.lender.trail.store(wish.index, span, file, lane), Finished::Backfilled);
        } else if is_owed {
            self.ask_for_trail();
        }
    }

    pub(super) fn handle_backfilled(&mut self, filled: Filled) {
        if let Filled::Kept(span) = filled {
            self.lender.trail.add_file(span);
        }
        self.backfill.handle_stored(filled, self.time.ticks());
        if matches!(filled, Filled::Kept(_)) && self.unfiled_gap().is_some() {
            probe!("a replica fetches entries that no majority has filed");
            self.ask_for_trail();
        }
    }

    fn gap_in_trail(&self) -> Option<u64> {
        self.lender.trail.gap(&self.room).or_else(|| self.unfiled_gap())
    }

    fn unfiled_gap(&self) -> Option<u64> {
        self.lender.trail.gap_beyond(self.lender.custody.filed_index(), &self.room)
    }
}
