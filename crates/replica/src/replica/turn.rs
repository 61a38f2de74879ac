//! One turn: what comes in, what the owner must do next, and what goes out.

use bytes::Bytes;
use ledgerline_model::{GroupKind, NodeId, Term};
use ledgerline_protocol::work::{self, Allowance};
use ledgerline_protocol::{Clock, Moment, probe};
use ledgerline_storage::Fault;

use super::checkpoint::Checkpoints;
use super::{Event, Output, Replica};
use crate::basics::{EntryId, Fitness, Member, Position, TICK};
use crate::catch_up::gap::Gap;
use crate::consensus::election::LEASE_TICKS;
use crate::consensus::pulse::Outlook;
use crate::guard::{Act, Evidence};
use crate::job::{Done, Finished};
use crate::message::{Envelope, Message};
use crate::rollback::content;
use crate::{label, lending};

/// What a turn may spend on applying entries and on indexing the table. A backlog takes several turns, so that
/// messages are answered meanwhile.
#[derive(Default)]
pub struct Stint {
    allowance: Option<Allowance>,
    /// The last turn ended with some that it could have applied.
    has_left_entries: bool,
}

impl Replica {
    pub fn set_clock(&mut self, clock: Clock) {
        while let Some(at) = self.pulse.take_dozed_tick(clock.now) {
            self.time.set(at, clock.unix_ms);
            self.tick(false);
        }
        if clock.now - self.time.now() > TICK * LEASE_TICKS as u32 {
            self.observe(Evidence::StoodStill);
        }
        self.time.set(clock.now, clock.unix_ms);
        self.effort.observe(clock);
    }

    pub fn handle_message(&mut self, from: NodeId, mut envelope: Envelope) {
        let Some(from) = self.member_of(from).filter(|&member| member != self.me) else { return };
        if !self.is_between_present_holders(from, &mut envelope) {
            return;
        }
        let (marks, last) = (envelope.marks, envelope.last);
        let Some(message) = self.unwrap_envelope(from, envelope) else { return };
        match message {
            Message::Hello => {
                // The peer has dropped a message.
                self.repeat_unanswered(from);
                self.ask_again(from);
            }
            Message::Ask { nonce } => self.observe(Evidence::Question { from, nonce }),
            Message::Answer { nonce, answer } => {
                self.observe(Evidence::Answer { from, nonce, answer })
            }
            Message::AnswerAmidParcels { nonce, answer, last_free_index } => {
                let answer = answer.amid_parcels_after(last_free_index);
                self.observe(Evidence::Answer { from, nonce, answer })
            }
            Message::AnswerUnderALimit { nonce, answer, last_free_index, limit } => {
                let answer = answer.amid_parcels_after(last_free_index).under(limit);
                self.observe(Evidence::Answer { from, nonce, answer })
            }
            Message::WantParcel { id, entry } => self.handle_want_parcel(from, id, entry),
            Message::Leaderless(report) => self.observe(Evidence::Report(from, report)),
            Message::Invite(era) => self.observe(Evidence::Invitation(era)),
            Message::Dispute { dispute, is_a_witness } => {
                self.observe(Evidence::Dispute { from, dispute, is_a_witness });
            }
            Message::Offer(manifest, state) if self.first_copy().is_some() => {
                self.handle_offer(from, manifest, state)
            }
            Message::Chunk { run, offset, bytes } if self.first_copy().is_some() => {
                self.handle_chunk(run, offset, bytes)
            }
            _ if !self.may(Act::TakePart) || self.is_from_a_fork(from, &message, &marks, last) => {}
            Message::Raft(message) => {
                self.step(from, message.into_raft(from, self.me, self.links.len()))
            }
            Message::Plea { ballot, dispute } => self.handle_plea(from, ballot, dispute, &marks),
            Message::Announce(announcement) => self.handle_announcement(from, announcement),
            Message::WantPiece { entry, offset, most } => {
                self.send_piece(from, entry, offset, most)
            }
            Message::Piece { entry, offset, bytes } => {
                self.handle_piece(from, entry, offset, bytes)
            }
            Message::Confirm(round) => self.answer_confirm(from, round),
            Message::Confirmed { round, term } => self.handle_confirmed(from, round, term),
            Message::WantSkip => self.have_skip(from),
            Message::FetchLog { index, offset, most } => {
                self.handle_fetch_log(from, index, offset, most)
            }
            Message::LogChunk { index, offset, batch_bytes, bytes } => {
                self.handle_log_chunk(from, index, offset, batch_bytes, bytes)
            }
            Message::NotKept { index } => self.handle_not_kept(from, index),
            Message::Want { index } => self.handle_want(from, index),
            Message::Offer(manifest, state) => self.handle_offer(from, manifest, state),
            Message::Fetch { run, offset, most } => self.handle_fetch(from, run, offset, most),
            Message::Chunk { run, offset, bytes } => self.handle_chunk(run, offset, bytes),
            Message::BadCopy { run } => self.handle_bad_copy(from, run),
            Message::WhoKeeps => self.send(from, Message::Hello),
            Message::Check(request) => self.handle_check(from, request),
            Message::Checking { request, is_done } => self.handle_checking(from, request, is_done),
            Message::Decline { is_too_large } => self.handle_decline(from, is_too_large),
            Message::WantTrail { wish, most } => self.handle_want_trail(from, wish, most),
            Message::Trail { wish, piece } => self.handle_trail(from, wish, piece),
            Message::OfParcel { id, entry, reply } => self.handle_of_parcel(from, id, entry, reply),
        }
    }

    pub fn handle_done(&mut self, Done { result, took }: Done) -> Result<(), Fault> {
        match result? {
            Finished::Frame => self.handle_frame_synced(took),
            Finished::Packed { term, entry, draft } => self.handle_packed(term, entry, draft),
            Finished::Parcel { id, packed } => self.parcels.outbox.handle_packed(id, packed),
            Finished::Rebuilt(rebuilt) => self.handle_rebuilt(rebuilt),
            Finished::Segment(segment) => self.log.handle_segment(segment),
            Finished::Flush(written) => self.handle_flushed(written),
            Finished::Merge(written) => self.handle_merged(written),
            Finished::Removed { frame } => self.handle_removed(frame),
            Finished::Archived => self.archiving.handle_written(),
            Finished::ArchiveRead { to, index, offset, excerpt } => {
                self.handle_archive_read(to, index, offset, excerpt);
            }
            Finished::ChunkRead { to, run, offset, bytes } => {
                self.handle_chunk_read(to, run, offset, bytes);
            }
            Finished::ChunkWritten(stored) => self.handle_chunk_written(stored),
            Finished::Scrubbed(findings) => self.handle_scrubbed(findings)?,
            Finished::Checked(check) => self.handle_checked(check)?,
            Finished::Digest { applied_index, digest } => {
                self.digest = Some((applied_index, digest))
            }
            Finished::Lending(finished) => self.lender.handle_done(finished),
            Finished::TrailRead { to, wish, piece } => self.handle_trail_read(to, wish, piece),
            Finished::Backfilled(file) => self.handle_backfilled(file),
            Finished::Fetched => self.reading.end(),
            Finished::Chore => self.measure_room_if_short(),
        }
        Ok(())
    }

    pub fn poll(&mut self) -> Option<Event> {
        self.poll_leaving(None)
    }

    /// A follower with nothing else to see to stops at an entry of at least `left_bytes`.
    pub fn poll_leaving(&mut self, left_bytes: Option<usize>) -> Option<Event> {
        if let Some(is_late) = self.pulse.take_tick(self.time.now()) {
            self.tick(is_late);
        }
        self.finish_download();
        self.propose_packed();
        loop {
            self.count_own_syncs();
            // First, because the checkpoint may be what lets a hollow leader serve.
            if let Some(state) = self.checkpoints.take_state_to_restore() {
                self.lender.trail.skip_to(self.applied);
                return Some(Event::Restore(state));
            } else if let Some(change) = self.poll_leadership() {
                if let Event::Yield = change {
                    self.table.expect_no_lookups();
                    self.forget_proposals();
                } else if let Some(job) = self.table.preload() {
                    self.spawn(job, |()| Finished::Chore);
                }
                return Some(change);
            } else if let Some((position, data)) = self.next_to_apply()
                && !self.writes_before_applying(&data)
                && left_bytes.is_none_or(|it| data.len() < it || !self.is_a_plain_follower())
                && !self.allowance().is_spent()
            {
                if let Some(event) = self.take_entry(position, data) {
                    return Some(event);
                }
            } else if self.raft.has_ready() {
                self.take_ready();
            } else if self.is_checkpoint_due() {
                self.lender.trail.note_checkpoint();
                return Some(Event::CheckpointDue);
            } else {
                return None;
            }
        }
    }

    /// Whether the turn that has just been flushed has left entries that [`Self::poll_entry`] may take.
    pub fn has_entries_to_apply_apart(&self) -> bool {
        self.stint.has_left_entries && self.is_a_plain_follower()
    }

    /// Only [`Event::Apply`], between two turns and on any thread.
    pub fn poll_entry(&mut self, allowance: Allowance) -> Option<Event> {
        while !allowance.is_spent() {
            let (position, data) = self.next_to_apply()?;
            if let Some(event) = self.take_entry(position, data) {
                return Some(event);
            }
        }
        None
    }

    fn is_a_plain_follower(&self) -> bool {
        !self.is_leader()
            && self.leader().is_some()
            && self.is_in_use()
            && self.is_trusted_to_lend()
            && !self.is_hollow()
            && self.gap.is_none()
    }

    /// This turn's [`Stint`], counted from the first call.
    pub(super) fn allowance(&mut self) -> Allowance {
        *self.stint.allowance.get_or_insert_with(|| Allowance::of(self.tuning.turn_work))
    }

    /// `None` if it has nothing for the owner.
    fn take_entry(&mut self, position: Position, data: Bytes) -> Option<Event> {
        self.note_applied(position, &data);
        self.lender.trail.push(position, &label::bare(&data));
        let own = self.proposals.take(position.index);
        let (main, annex) = match own {
            Some(own) => (Some(own.main), Some(Bytes::from(own.annex).into())),
            None => (content::owners(&data), content::annex(&data)),
        };
        if let Some(main) = main {
            work::charge(main.len() as u64 / 2);
            return Some(Event::Apply(Term(position.term), main.into(), annex));
        }
        None
    }

    /// Ends a turn. Returns the work to be done, to be drained, and when the next turn is due.
    pub fn flush(&mut self) -> (&mut Output, Moment) {
        self.stint.allowance = None;
        self.append_lone_parcels();
        self.ask_for_pieces();
        self.send_confirm();
        self.continue_gap();
        self.guard.detector_mut().raise_marks(&self.raft);
        let job = self.losses.write(&self.disk);
        self.spawn_chores(job);
        self.write_frame();
        self.lend();
        let is_indexing = self.advance_checkpoint();
        self.table.trim_cache(Allowance::of(self.tuning.turn_work));
        self.clean_up();
        self.offer_census();
        // Only now, because an acknowledgment may have waited for its sync while an answer left.
        let marks = self.marks_to_send();
        for (_, envelope) in &mut self.output.messages {
            (envelope.rejoins, envelope.marks) = (self.guard.rejoins(), marks);
            envelope.tenures = self.guard.tenures();
        }
        self.bundling.sift(&self.raft, self.me, &self.group.members, &mut self.output.messages);
        self.stint.has_left_entries = self.next_to_apply().is_some();
        let has_more = self.stint.has_left_entries || self.is_about_to_lead() || is_indexing;
        let wakes_at = self.pulse.plan(self.outlook());
        let due = if has_more { self.time.now() } else { wakes_at };
        (&mut self.output, due)
    }

    pub(super) fn is_trusted_to_lend(&self) -> bool {
        self.may(Act::Lend) && self.checkpoints.is_restored()
    }

    fn lend(&mut self) {
        let (is_trusted, is_whole) = (self.is_trusted_to_lend(), self.has_whole_table());
        let (now, is_flushing) = (self.time.now(), self.is_flushing());
        let expects_trail = self.lender.is_asked_for_log() && self.expects_trail();
        let (Checkpoints { latest, wanted_index, .. }, room) = (&mut self.checkpoints, &self.room);
        let cx = lending::Context {
            now,
            is_trusted,
            is_whole,
            is_flushing,
            expects_trail,
            latest,
            wanted_index,
            room,
        };
        for job in self.lender.turn(cx, &self.losses) {
            self.spawn(job, Finished::Lending);
        }
    }

    fn tick(&mut self, is_late: bool) {
        self.time.count_tick();
        let keeps_up = |peer: Member| {
            let link = &self.links[peer.0];
            self.raft.matched(peer) == self.last_index()
                && link.fitness == Fitness::Fit
                && link.lateness == 0
        };
        let is_calm = self.is_serving() && !is_late && self.peers().all(keeps_up);
        self.pulse.count_tick((self.last_index(), self.next_round()), is_calm);
        self.observe(Evidence::Tick);
        self.tick_leadership(is_late);
        self.bundling.tick(&self.raft, self.me, &self.group.members);
        self.reading.tick();
        self.tick_parcels();
        self.tick_gap();
        self.tick_transfers();
        self.tick_backfill();
        self.tick_room();
        self.tick_scrub();
        self.tidy_set_aside();
        self.trim_entries();
        self.guard.detector_mut().thin_samples(self.raft.store());
        if self.raft.has_just_beaten() && !self.pulse.keeps_heartbeat() {
            self.raft.drop_heartbeats();
        }
    }

    fn outlook(&self) -> Outlook {
        // A coordinator's timers rely on its replicas' ticks.
        let may_doze = matches!(self.group.kind, GroupKind::Shard { .. })
            && self.leader().is_some()
            && self.fitness() == Fitness::Fit
            && self.room.is_ample()
            && !self.log.is_writing();
        match self.is_leader() {
            _ if !may_doze => Outlook::Watchful,
            true => Outlook::Leads((self.last_index(), self.next_round())),
            false => Outlook::Follows { silent_ticks: self.raft.silent_ticks() },
        }
    }

    /// The next replicated entry, without any piece of a parcel. A hollow replica has it only if a peer has sent it.
    fn next_to_apply(&self) -> Option<(Position, Bytes)> {
        if !self.has_room_to_apply() {
            return None;
        }
        if let Some(gap) = &self.gap {
            return gap.next_entry(self.far_side());
        }
        let index = self.applied.index + 1;
        let entry = self.raft.store().entry(index).filter(|_| index <= self.replicated_index())?;
        Some((Position { term: entry.term, index }, label::bare(&entry.data)))
    }

    /// A follower hears that an entry is replicated when the next one comes, and its leader is waiting for that to
    /// be written. So the turn ends first, and the entry is applied while the disk works. None is put off twice.
    fn writes_before_applying(&self, entry: &[u8]) -> bool {
        matches!(self.group.kind, GroupKind::Decision)
            && self.is_long_work(entry.len())
            && !self.is_leader()
            && !self.stint.has_left_entries
            && self.log.has_records()
            && !self.log.is_writing()
    }

    fn note_applied(&mut self, position: Position, data: &[u8]) {
        self.applied = position;
        if self.gap.is_some() {
            let entry_id = EntryId { position, checksum: ledgerline_storage::checksum(data) };
            self.add_to_outline(entry_id, data);
        }
        self.gap.iter_mut().for_each(Gap::note_applied);
        if !self.is_hollow() && self.gap.take().is_some() {
            probe!("a hollow replica catches up from an archive");
            tracing::info!(group = self.group.name, position.index, "applied the missed log");
        }
    }
}
