//! Carries the messages and jobs of a copy, on both sides. See [`crate::catch_up::transfer`].

use bytes::Bytes;
use ledgerline_protocol::probe;
use ledgerline_storage::{Job, Lane};

use super::Replica;
use crate::basics::Member;
use crate::catch_up::large_state::StateInfo;
use crate::catch_up::pacing::{FIRST_PIECE_BYTES, Large, REPEAT_TICKS};
use crate::catch_up::transfer::{Arrival, Overdue, Stored};
use crate::catch_up::uploads::Chunk;
use crate::durable::manifest::Manifest;
use crate::job::Finished;
use crate::message::Message;

impl Replica {
    /// Its table is going to be replaced, and may be given up before then.
    pub(super) fn is_copying(&self) -> bool {
        self.is_hollow() && self.gap.is_none() || self.first_copy().is_some()
    }

    pub(super) fn handle_decline(&mut self, from: Member, is_too_large: bool) {
        let Some(upload) = self.uploads.end(from) else { return };
        self.table.drop_later(upload);
        if is_too_large && self.uploads.note_too_large() {
            self.checkpoints.insist_on_compaction();
        }
    }

    pub(super) fn handle_want(&mut self, to: Member, index: u64) {
        let small_bytes = FIRST_PIECE_BYTES.min(self.tuning.chunk_bytes);
        let offer = self.uploads.offer(to, index, &self.checkpoints.latest, small_bytes);
        if let Some((manifest, state)) = offer {
            let answer = Large::Offer { position: manifest.position };
            if !self.has_just_answered(to, answer) {
                self.send_answer(to, answer, Message::Offer(manifest, state));
            }
        } else if index <= self.applied.index {
            probe!("a checkpoint is taken for a hollow replica");
            self.checkpoints.wanted_index = self.checkpoints.wanted_index.max(index);
        }
    }

    pub(super) fn handle_fetch(&mut self, to: Member, run: u64, offset: u64, most: usize) {
        self.uploads.note_fetch(to);
        if self.has_just_answered(to, Large::Chunk { run, offset }) {
            return;
        }
        match self.uploads.read(to, run, offset, most.min(self.tuning.chunk_bytes)) {
            Some(Chunk::InMemory(bytes)) => self.handle_chunk_read(to, run, offset, bytes),
            Some(Chunk::OnDisk(read)) => {
                self.spawn(read, move |bytes| Finished::ChunkRead { to, run, offset, bytes });
            }
            None => {}
        }
    }

    pub(super) fn handle_chunk_read(&mut self, to: Member, run: u64, offset: u64, bytes: Bytes) {
        if self.uploads.end_read(to) {
            let chunk = Message::Chunk { run, offset, bytes };
            self.send_answer(to, Large::Chunk { run, offset }, chunk);
        }
    }

    /// The peer's copy did not match its hash. If the original does not either, this stops
    /// the replica; otherwise the peer simply tries again.
    pub(super) fn handle_bad_copy(&mut self, from: Member, hash: u64) {
        if let Some(run) = self.uploads.run(from, hash) {
            probe!("a copy of a run is bad");
            self.spawn(Job::new(Lane::Copy, move || run.verify_raw()), |()| Finished::Chore);
        }
    }

    pub(super) fn handle_offer(
        &mut self,
        from: Member,
        manifest: Manifest,
        state: Option<StateInfo>,
    ) {
        if from != self.download.source() || !self.is_copying() {
            return;
        }
        if let Some(removals) = self.download.accept_offer(manifest, state) {
            self.spawn_chores(removals);
            self.make_room_for_copy();
            if !self.replacing.is_waiting() {
                self.note_progress();
            }
        }
        self.decline_if_waiting();
    }

    pub(super) fn handle_chunk(&mut self, hash: u64, offset: u64, bytes: Bytes) {
        let size = bytes.len() as u64;
        let Some(arrival) = self.download.add_chunk(hash, offset, bytes, self.time.ticks()) else {
            return;
        };
        self.stats.snapshot_bytes_received += size;
        match arrival {
            Arrival::OfState => self.note_progress(),
            Arrival::OfRun(write) => self.spawn(write, Finished::ChunkWritten),
        }
    }

    pub(super) fn handle_chunk_written(&mut self, stored: Stored) {
        match stored {
            Stored::Part(partial) => {
                if !self.download.handle_part(partial) {
                    self.room.note_full();
                }
            }
            Stored::Whole(copy) => match self.download.handle_whole(copy) {
                Ok(true) => self.record_latest_again(),
                Ok(false) => {}
                Err(run) => self.send(self.download.source(), Message::BadCopy { run }),
            },
        }
        self.note_progress();
    }

    pub(super) fn tick_transfers(&mut self) {
        self.uploads.tick().into_iter().for_each(|upload| self.table.drop_later(upload));
        if !self.is_copying() {
            return;
        }
        let source = self.download.source();
        match self.download.tick(self.links[source.0].silent_ticks, self.next_source()) {
            Some(Overdue::NewSource) => self.ask_for_offer(),
            Some(Overdue::AskAgain)
                if self.replacing.is_offer_due(self.time.ticks(), REPEAT_TICKS) =>
            {
                // The source may have restarted, and forgotten what it offered.
                self.ask_for_offer();
                self.fetch();
            }
            Some(Overdue::AskAgain) | None => {}
        }
    }

    /// Installs a copy that is complete, once the log is known to lead on from it.
    pub(super) fn finish_download(&mut self) {
        self.advance_first_copy();
        let logged = self.raft.store().base().index..=self.replicated_index();
        let offered = self.download.offered().filter(|it| logged.contains(&it.index));
        if offered.is_some_and(|it| it != self.raft.store().position_of(it.index)) {
            tracing::warn!(group = self.group.name, ?offered, "a copy is of an overruled history");
            self.download.turn_to(self.next_source());
            self.continue_download();
        } else if let Some((checkpoint, removals)) = self.download.finish(&self.table, logged) {
            self.spawn_chores(removals);
            self.install(checkpoint);
        }
    }

    pub(super) fn continue_download(&mut self) {
        if !self.is_copying() {
            return;
        }
        if self.download.needs_offer(self.raft.store().base()) {
            self.ask_for_offer();
        }
        self.fetch();
    }

    fn next_source(&self) -> Member {
        let mut others = self.download.source().others(self.links.len());
        others.find(|&peer| peer != self.me).expect("a third member")
    }

    fn note_progress(&mut self) {
        self.download.note_progress();
        self.continue_download();
    }

    fn ask_for_offer(&mut self) {
        let index = self.first_copy().map_or(self.raft.store().base().index, |it| it.index);
        self.send(self.download.source(), Message::Want { index });
    }

    /// Asks for the next chunk that is missing, if one is.
    fn fetch(&mut self) {
        let removal = self.download.discard_useless_part();
        self.spawn_chores(removal);
        self.measure_room();
        let missing = self.download.missing_bytes(&self.table).map_or(0, |(bytes, _)| bytes);
        let has_room = self.room.for_catching_up(0) >= missing.min(self.tuning.chunk_bytes as u64);
        if self.replacing.may_fetch()
            && has_room
            && let Some((run, offset, most)) = self.download.ask(&mut self.table, self.time.ticks())
        {
            self.send(self.download.source(), Message::Fetch { run, offset, most });
        }
    }
}
