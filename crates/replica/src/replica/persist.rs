//! What a replica writes to its log, what waits for each sync, and how it reads the log back.
//!
//! Every promise waits until its frame is sealed. `testing/models/sealing.py` models that. Change it first.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::{GroupKind, NodeId};
use ledgerline_protocol::{Moment, timing};
use ledgerline_storage::{Job, Lane, Log, PAGE_BYTES};
use raft::eraftpb::{self, MessageType};

use super::{Replica, candidacy::SLOW_SYNC};
use crate::basics::{Member, Position};
use crate::durable::record::{DurableState, Record};
use crate::guard::Evidence;
use crate::job::Finished;
use crate::message::Envelope;
use crate::rollback::content;
use crate::rollback::marks::Marks;
use crate::rollback::tenures::Tenures;

/// A log that has been quiet for this long gets one more frame, if the marks have moved.
const MARKS_AFTER: Duration = Duration::from_millis(100);
/// A failover waits for four promises in a row. From here on, two syncs for each would put the five seconds at risk.
const DOUBLE_FROM: Duration = Duration::from_millis(300);
/// No longer does a replica wait for the others' votes on account of its own slow disk, which may have recovered.
const LONGEST_VOTE_LAG: Duration = Duration::from_secs(1);
/// A larger frame is slow for its size, so a seal is quicker than a second copy.
const MOST_DOUBLED_BYTES: usize = 256 << 10;

pub struct Persistence {
    waiting: VecDeque<Waiting>,
    /// The last frame with something in it that Raft relies on.
    needed_frame: u64,
    /// The last that a vote, or a request for votes, has had to wait for.
    vote_frame: u64,
    /// The last with this replica's vote for itself.
    candidacy_frame: u64,
    /// The last that was written only to let as much time pass as another's vote takes.
    courtesy_frame: u64,
    /// The last with a new generation in its marks.
    generations_frame: u64,
    /// The last that the start found.
    found_frame: u64,
    write_began: Moment,
    write_ended: Moment,
    last_write: Duration,
    /// As of the frame being written, of the last one synced, and of the last one sealed.
    written: Logged,
    synced: Logged,
    sealed: Logged,
    /// Of the last frame that was more than a seal.
    last_batch_bytes: u64,
    /// The first frame after which a restart finds the witness in order.
    witnessed_from: Option<u64>,
}

#[derive(Clone, Copy)]
struct Logged {
    term: u64,
    end: Position,
    marks: Marks,
    tenures: Tenures,
    /// The last index that is known to be replicated.
    outlined: Option<u64>,
}

impl Persistence {
    /// Nothing seals the last frame that a start finds, and it may have anything in it.
    pub fn new(
        last_frame: u64,
        term: u64,
        end: Position,
        marks: Marks,
        tenures: Tenures,
        is_sound: bool,
    ) -> Self {
        let witnessed_from = is_sound.then_some(0);
        let (waiting, write_began, write_ended) = Default::default();
        let found = Logged { term, end, marks, tenures, outlined: None };
        Self {
            waiting,
            needed_frame: last_frame,
            vote_frame: 0,
            candidacy_frame: 0,
            courtesy_frame: 0,
            generations_frame: last_frame,
            found_frame: last_frame,
            write_began,
            write_ended,
            last_write: Duration::ZERO,
            written: found,
            synced: found,
            sealed: found,
            last_batch_bytes: 0,
            witnessed_from,
        }
    }

    /// Who has each seat, as a restart would find it. `None` until what the start found is sealed.
    pub fn sealed_seats(&self, log: &Log) -> Option<(&Tenures, &Marks)> {
        (self.found_frame <= log.sealed_frame())
            .then_some((&self.sealed.tenures, &self.sealed.marks))
    }

    /// The replica is no longer sound, so nothing that waits for a sync may be said.
    pub fn forget_promises(&mut self) {
        self.waiting.iter_mut().for_each(|it| it.messages.clear());
        self.witnessed_from = None;
    }
}

/// What may happen once `frame` is sealed.
struct Waiting {
    frame: u64,
    ready_number: u64,
    last_entry: Option<Position>,
    messages: Vec<(NodeId, Envelope)>,
}

impl Replica {
    /// Takes the work that Raft has accumulated.
    pub(super) fn take_ready(&mut self) {
        let mut ready = self.raft.ready();
        let frame = self.log.open_frame();
        if !ready.snapshot().is_empty() {
            let skip = ready.snapshot().get_metadata();
            self.set_entries_aside(self.checkpoints.latest.manifest.position.index + 1);
            self.skip_to(Position { term: skip.term, index: skip.index });
        }
        if let Some(first) = ready.entries().first() {
            self.set_entries_aside(first.index);
        }
        let log = self.raft.log();
        self.parcels.forget_replaced(|it| log.match_term(it.index, it.id.term.0));
        let mut last_entry = None;
        for entry in ready.take_entries() {
            let position = Position { term: entry.term, index: entry.index };
            last_entry = Some(position);
            self.log.append_large(Record::Entry(position, entry.data.clone()));
            self.parcels.note_logged(&entry);
            self.log.note_packed(content::packed(&entry.data));
            self.raft.mut_store().put(entry, frame);
            self.stats.log_entries += 1;
        }
        self.extend_outline();
        if ready.must_sync() {
            self.log_durable_state();
        }
        let replicated = ready.committed_entries().last().map(|entry| entry.index);

        for mut message in ready.take_messages() {
            self.exchange_pieces(&mut message);
            self.follow_up_skip(&message);
            self.send_raft(message);
        }
        let mut messages = Vec::new();
        for mut message in ready.take_persisted_messages() {
            self.exchange_pieces(&mut message);
            self.note_outgoing(&message);
            if matches!(
                message.msg_type,
                MessageType::MsgRequestVote | MessageType::MsgRequestVoteResponse
            ) {
                self.persistence.vote_frame = self.persistence.needed_frame;
            }
            if message.msg_type == MessageType::MsgRequestVote && ready.must_sync() {
                self.persistence.candidacy_frame = self.persistence.needed_frame;
            }
            if self.leaves_at_once(message.msg_type) {
                self.send_raft(message);
            } else {
                messages.extend(self.address(message));
            }
        }
        let (frame, ready_number) = (self.persistence.needed_frame, ready.number());
        self.persistence.waiting.push_back(Waiting { frame, ready_number, last_entry, messages });
        self.raft.advance_append_async(ready);
        if let Some(index) = replicated {
            self.raft.advance_apply_to(index);
        }
        self.release_waiting();
    }

    /// None of those that do promises anything.
    fn leaves_at_once(&self, message: MessageType) -> bool {
        match message {
            // A slow disk here should not depose the leader.
            MessageType::MsgHeartbeatResponse => true,
            // The voters' syncs then overlap the candidate's. A quick disk is waited for, in case it has stalled.
            MessageType::MsgRequestVote
            | MessageType::MsgRequestPreVote
            | MessageType::MsgRequestPreVoteResponse => self.has_slow_syncs(),
            _ => false,
        }
    }

    /// Has the term, vote and standing written with the next frame.
    pub(super) fn log_durable_state(&mut self) {
        self.persistence.needed_frame = self.log.open_frame();
    }

    pub(super) fn log_generations(&mut self) {
        self.log_durable_state();
        self.persistence.generations_frame = self.persistence.needed_frame;
    }

    pub(super) fn is_logging_generations(&self) -> bool {
        self.persistence.generations_frame > self.log.sealed_frame()
    }

    /// Whether this is a shard whose last frame had a batch of many commits, so that more are likely to follow.
    pub(super) fn is_streaming(&self) -> bool {
        matches!(self.group.kind, GroupKind::Shard { .. })
            && self.persistence.last_batch_bytes > PAGE_BYTES as u64
    }

    /// How long it took.
    pub(super) fn last_write(&self) -> Duration {
        self.persistence.last_write
    }

    pub(super) fn since_last_write(&self) -> Duration {
        self.time.now() - self.persistence.write_ended
    }

    fn are_marks_due(&self) -> bool {
        let Persistence { write_ended, written, .. } = &self.persistence;
        // The others' marks never stop moving, and would fill the disk of a log that cannot be reused.
        let has_room = !self.room.is_short() || !self.log.is_outgrowing_its_file();
        // Until the group is in use no mark moves, and only the outline can show a fork after a restart.
        let outlined = self.guard.detector().history().reach().end();
        let is_used = self.guard.detector().is_present_term_used();
        let has_outlined = !is_used && written.outlined.is_some_and(|it| it < outlined);
        let has_news =
            (written.marks != *self.guard.detector().marks() || has_outlined) && has_room;
        // A shard's log is not quiet merely because it is between two batches of a stream.
        let usual_gap = if self.is_streaming() { timing::SHARD_LOGS_AFTER } else { Duration::ZERO };
        self.time.now() >= *write_ended + usual_gap + MARKS_AFTER && has_news
    }

    fn writes_twice(&self) -> bool {
        self.persistence.last_write >= DOUBLE_FROM
            && self.log.open_bytes() <= MOST_DOUBLED_BYTES
            && self.room.is_ample()
    }

    pub(super) fn write_frame(&mut self) {
        if self.log.is_writing() {
            return;
        }
        let has_news = self.log.has_records()
            || self.persistence.needed_frame == self.log.open_frame()
            || self.persistence.courtesy_frame >= self.log.open_frame()
            || self.are_marks_due();
        let needs_seal = self.persistence.needed_frame > self.log.sealed_frame()
            || self.checkpoints.is_recording();
        if !has_news && !needs_seal {
            return;
        }
        if self.guard.tenures() != Tenures::default() {
            self.log.append(&Record::Tenures(self.guard.tenures()));
        }
        let raft = &self.raft;
        self.log.append(&Record::DurableState(Box::new(DurableState {
            term: raft.term(),
            vote: raft.vote(),
            replicated_index: self.applied.index,
            lost: self.guard.standing().is_lost(),
            is_exposed: self.guard.standing().is_exposed(),
            last_loss: self.set_aside.last_loss(),
            segments: self.log.segment_count(),
            scrubbed: self.scrub.progress(),
            marks: *self.guard.detector().marks(),
            history: self
                .guard
                .detector()
                .history()
                .excerpt(self.guard.detector().history().reach()),
            is_in_use: self.guard.detector().is_present_term_used(),
            has_broken_end: self.guard.standing().has_broken_end(),
        })));
        if self.guard.standing().is_sound() {
            self.persistence.witnessed_from.get_or_insert(self.log.open_frame());
        }
        let (bytes, job) = match has_news && self.writes_twice() {
            true => self.log.write_twice(self.guard.standing().is_sound()),
            false => self.log.write(self.guard.standing().is_sound()),
        };
        self.spawn(job, |()| Finished::Frame);
        self.persistence.write_began = self.time.now();
        self.persistence.written = Logged {
            term: self.raft.term(),
            end: self.raft.store().end(),
            marks: *self.guard.detector().marks(),
            tenures: self.guard.tenures(),
            outlined: Some(self.guard.detector().history().reach().end()),
        };
        if has_news {
            self.persistence.last_batch_bytes = bytes;
        }
        self.stats.log_bytes += bytes;
        self.checkpoints.logged_bytes += bytes;
        self.prepare_segment();
    }

    pub(super) fn prepare_segment(&mut self) {
        if let Some(job) = self.log.prepare_segment() {
            self.spawn(job, Finished::Segment);
        }
    }

    pub(super) fn handle_frame_synced(&mut self, took: Option<Duration>) {
        let was_logging_generations = self.is_logging_generations();
        let was_logging_candidacy = self.is_logging_candidacy();
        self.log.handle_synced();
        let Persistence { written, synced, sealed, .. } = &mut self.persistence;
        *sealed =
            if self.log.sealed_frame() == self.log.synced_frame() { *written } else { *synced };
        *synced = *written;
        self.persistence.write_ended = self.time.now();
        let took = took.unwrap_or(self.time.now() - self.persistence.write_began);
        self.persistence.last_write = took;
        self.stats.log_syncs.record(took);
        if !self.room.is_ample() {
            self.measure_room();
        }
        self.release_waiting();
        if was_logging_candidacy && !self.is_logging_candidacy() {
            self.count_votes();
        }
        self.release_checkpointed();
        self.watch_log();
        if was_logging_generations && !self.is_logging_generations() {
            // Whoever has asked meanwhile asks again.
            self.introduce();
            self.observe(Evidence::GenerationsSealed);
        }
        self.observe(Evidence::Progress);
    }

    /// The witness is in memory, so this does not wait. An error stops the node before its next frame counts.
    pub(super) fn disown_rival(&mut self) {
        if let Err(error) = self.log.disown_rival() {
            self.spawn(Job::new(Lane::Log, || Err::<(), _>(error)), |()| Finished::Chore);
        }
    }

    /// Whether this replica would be sound at once if it were restarted now.
    pub(super) fn is_witnessed(&self) -> bool {
        self.persistence.witnessed_from.is_some_and(|frame| frame <= self.log.synced_frame())
    }

    /// For how long the frame that is being written has been on its way.
    pub fn write_age(&self) -> Duration {
        if self.log.is_writing() {
            self.time.now() - self.persistence.write_began
        } else {
            Duration::ZERO
        }
    }

    /// Whether a vote, or a request for votes, waits for the disk.
    pub(super) fn is_syncing_vote(&self) -> bool {
        self.persistence.vote_frame > self.log.sealed_frame()
    }

    /// Its own vote is sealed, but the others' disks may be slower.
    pub(super) fn awaits_slower_votes(&self) -> bool {
        let Persistence { vote_frame, last_write, .. } = self.persistence;
        self.has_slow_syncs()
            && vote_frame == self.log.sealed_frame()
            && self.since_last_write() < (2 * last_write).min(LONGEST_VOTE_LAG)
    }

    pub(super) fn is_logging_candidacy(&self) -> bool {
        self.persistence.candidacy_frame > self.log.sealed_frame()
    }

    pub(super) fn has_slow_syncs(&self) -> bool {
        self.persistence.last_write >= SLOW_SYNC
    }

    /// The longer of the last write and the one that is under way.
    pub fn recent_write(&self) -> Duration {
        self.persistence.last_write.max(self.write_age())
    }

    /// How long the last write took, if it ended so lately. A disk is no quicker for being between two slow writes.
    pub(super) fn write_ended_within(&self, time: Duration) -> Duration {
        if self.since_last_write() < time { self.persistence.last_write } else { Duration::ZERO }
    }

    /// Has the syncs of this many votes made from now on, though no message waits for them. None ends a courtesy.
    pub(super) fn set_courtesy(&mut self, votes: u64) {
        let syncs = if self.writes_twice() { votes } else { 2 * votes };
        self.persistence.courtesy_frame =
            if syncs == 0 { 0 } else { self.log.open_frame() + syncs - 1 };
    }

    pub(super) fn is_in_courtesy(&self) -> bool {
        self.persistence.courtesy_frame > self.log.synced_frame()
    }

    /// The last that is synced need not be sealed.
    pub(super) fn has_synced_all_but(&self, entries: u64) -> bool {
        let (log, synced) = (self.raft.log(), self.persistence.synced.end);
        synced.term == log.last_term() && synced.index + entries >= log.last_index()
    }

    /// Whether it would refuse that term's leader, even after a restart.
    pub(super) fn has_sealed_a_term_after(&self, term: u64) -> bool {
        let Persistence { found_frame, sealed, .. } = &self.persistence;
        *found_frame <= self.log.sealed_frame() && sealed.term > term
    }

    /// Where the sealed log ends.
    pub(super) fn synced_position(&self) -> Position {
        self.persistence.sealed.end
    }

    /// A generation that others knew of, and its own disk did not, would expose that disk after a crash.
    pub(super) fn marks_to_send(&self) -> Marks {
        self.guard.detector().marks().with_generation_of(self.me, &self.persistence.sealed.marks)
    }

    pub(super) fn logged_marks(&self) -> Vec<u64> {
        (0..self.links.len()).map(|it| self.persistence.synced.marks.index_of(Member(it))).collect()
    }

    fn release_waiting(&mut self) {
        let sealed = self.log.sealed_frame();
        while let Some(done) = self.persistence.waiting.pop_front_if(|next| next.frame <= sealed) {
            done.last_entry.into_iter().for_each(|end| self.note_own_sync(end));
            self.raft.on_persist_ready(done.ready_number);
            self.output.messages.extend(done.messages);
        }
    }

    fn send_raft(&mut self, message: eraftpb::Message) {
        if self.is_repeated_too_soon(&message) {
            return;
        }
        let addressed = self.address(message);
        self.output.messages.extend(addressed);
    }

    fn address(&self, message: eraftpb::Message) -> Option<(NodeId, Envelope)> {
        let to = Member::from_raft(message.to)?;
        let message = self.wrap(message)?;
        Some((self.group.members[to.0], self.envelope(to, message)))
    }
}
