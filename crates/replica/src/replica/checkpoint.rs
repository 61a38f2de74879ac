//! Checkpoints: what lets the log be reused.
//!
//! The table is frozen and the owner's other state is captured between two entries, so both belong
//! to exactly one position. Once the frozen part is a synced run, one record in the log names the
//! position, the runs and the state together. There is no second place that could disagree.

use std::{collections::VecDeque, io, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use ledgerline_model::GroupKind;
use ledgerline_protocol::work::Allowance;
use ledgerline_protocol::{Moment, probe};
use ledgerline_storage::table::{LayerInfo, Retention, Run, Written};
use ledgerline_storage::{Fault, Job, Lane, Table};

use super::Replica;
use crate::basics::Position;
use crate::durable::manifest::{Checkpoint, Manifest};
use crate::durable::record::Record;
use crate::durable::superseded::Superseded;
use crate::job::Finished;

/// Checkpoints that have fallen behind stay urgent for as long as they come this close together.
const URGENT_GAP: Duration = Duration::from_secs(2);

pub struct Checkpoints {
    pub latest: Checkpoint,
    /// The state that was saved with a checkpoint, until the owner has been given it.
    to_restore: Option<Bytes>,
    /// The table has been emptied to make room for a copy, and no longer goes with the owner's state.
    has_given_up_table: bool,
    /// The last frame that records it, if one has been written since the start.
    latest_frame: u64,
    /// What the owner needed as of the latest. A merge must drop no more than that.
    retention: Retention,
    taking: Option<Taking>,
    /// Waiting for their record to be sealed.
    recorded: VecDeque<Recorded>,
    /// Sealed, and waiting for their obsolete runs to be removed.
    released: Vec<Recorded>,
    is_cleaning_up: bool,
    /// The frame that records the checkpoint which last closed a gap between the table and the log.
    pub whole_from_frame: u64,
    /// The frame that records the last step of a merge, until the runs that it replaced are removed.
    /// The next step waits for that, or merges could fill the disk with runs that await removal.
    merged_frame: Option<u64>,
    /// A hollow peer needs a checkpoint at or after this index.
    pub wanted_index: u64,
    pub logged_bytes: u64,
    /// The share of the limits at which the next is due. It is random so that replicas, which all
    /// fill at the same rate, do not all turn to the disk at once.
    due_percent: u64,
    /// When the last one began, if it was urgent.
    hurried: Option<Moment>,
    pub compaction: Compaction,
    insists: bool,
}

/// A merge of the whole table, which a disk that is nearly full asks for: see `space`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Compaction {
    Unwanted,
    /// Only a checkpoint says what the owner no longer needs, and a group that refuses writes would take none.
    AwaitsCheckpoint,
    Due,
}

struct Taking {
    position: Position,
    retention: Retention,
    is_urgent: bool,
    step: Step,
}

enum Step {
    /// The run is written only once the owner has given its state.
    Frozen(Job<Result<Written, Fault>>),
    /// The job is held back while a leader's table still needs the frozen memtable's index.
    Flushing { state: Bytes, held_back: Option<Job<Result<Written, Fault>>> },
}

struct Recorded {
    index: u64,
    frame: u64,
    first_frame: u64,
    remove_obsolete: Job<io::Result<()>>,
}

impl Checkpoints {
    pub fn new(manifest: Manifest, table: &Table, rng: &mut fastrand::Rng) -> Self {
        Self {
            to_restore: (manifest.position.index > 0).then(|| manifest.state.clone()),
            has_given_up_table: false,
            latest: Checkpoint { manifest, runs: table.runs().cloned().collect() },
            latest_frame: 0,
            retention: Retention::everything(),
            taking: None,
            recorded: VecDeque::new(),
            released: Vec::new(),
            is_cleaning_up: false,
            whole_from_frame: 0,
            merged_frame: None,
            wanted_index: 0,
            logged_bytes: 0,
            due_percent: rng.u64(10..=100),
            hurried: None,
            compaction: Compaction::Unwanted,
            insists: false,
        }
    }

    pub fn has_table(&self) -> bool {
        !self.has_given_up_table
    }

    /// Whether the owner has been given the state that goes with the table.
    pub fn is_restored(&self) -> bool {
        self.to_restore.is_none()
    }

    pub fn take_state_to_restore(&mut self) -> Option<Bytes> {
        self.to_restore.take()
    }

    /// Even if space is not low by the time that it can begin.
    pub fn insist_on_compaction(&mut self) {
        (self.compaction, self.insists) = (Compaction::AwaitsCheckpoint, true);
    }

    /// Whether a record has yet to release the log before it.
    pub fn is_recording(&self) -> bool {
        !self.recorded.is_empty()
    }

    /// Whether one is being taken or recorded.
    pub fn is_under_way(&self) -> bool {
        self.taking.is_some() || self.is_recording()
    }

    /// Whether the runs that have left the table are gone.
    pub fn has_cleaned_up(&self) -> bool {
        self.recorded.is_empty() && self.released.is_empty() && !self.is_cleaning_up
    }
}

impl Replica {
    /// `state` is whatever the owner has built from the log and does not keep in the table.
    pub fn checkpoint(&mut self, state: Vec<u8>, retention: Retention) {
        self.begin_checkpoint(retention);
        self.complete_checkpoint(state);
    }

    /// Fixes the position, for an owner whose state will take less room in a moment. An
    /// [`Event::Restore`](crate::Event::Restore) cancels it.
    pub fn begin_checkpoint(&mut self, retention: Retention) {
        // On cores that are never idle it would starve, and the table would grow overfull.
        let is_behind = self.table.unflushed_bytes() > 2 * self.tuning.checkpoint_table_bytes
            || self.checkpoints.hurried.is_some_and(|at| self.time.now() - at < URGENT_GAP);
        self.checkpoints.hurried = is_behind.then_some(self.time.now());
        // Such a run is about a tenth of the log that it releases. To stand back would spare a slow disk that
        // much, and give it new files of the log instead. See `journal/a-slow-spell.md`.
        let releases_much = matches!(self.group.kind, GroupKind::Decision)
            && self.checkpoints.logged_bytes >= self.tuning.checkpoint_log_bytes / 2;
        let is_urgent = is_behind || releases_much;
        let value_log = self.close_value_log();
        // The other groups' trails share this lane, and cannot wait so long. A flush onto a value log writes little
        // but keys. Were it late, the next segment would outgrow its bound, and its values be written twice.
        let is_deferrable =
            matches!(self.group.kind, GroupKind::Shard { .. }) && value_log.is_none();
        let mut flush = self.table.flush_onto(value_log, &retention);
        (flush.is_urgent, flush.is_deferrable) = (is_urgent, is_deferrable);
        let step = Step::Frozen(flush);
        self.checkpoints.taking =
            Some(Taking { position: self.applied, retention, is_urgent, step });
        self.checkpoints.logged_bytes = 0;
        self.checkpoints.due_percent = self.rng.u64(60..=100);
    }

    /// `state` must be as of the position at which the checkpoint began.
    pub fn complete_checkpoint(&mut self, state: Vec<u8>) {
        if let Some(mut taking) = self.checkpoints.taking.take() {
            if let Step::Frozen(job) = taking.step {
                taking.step = Step::Flushing { state: state.into(), held_back: Some(job) };
            }
            self.checkpoints.taking = Some(taking);
        }
    }

    /// Starts the flush once the table is ready for its result. Returns whether it is not yet.
    pub(super) fn advance_checkpoint(&mut self) -> bool {
        self.hurry_flush();
        let is_ready = self.table.prepare_for_adoption(Allowance::of(self.tuning.turn_work));
        let may_begin = is_ready && !self.lacks_room_to_flush() && self.log.has_left_value_log();
        if let Some(Taking { step: Step::Flushing { held_back, .. }, .. }) =
            &mut self.checkpoints.taking
            && let Some(job) = held_back.take_if(|_| may_begin)
        {
            self.spawn(job, Finished::Flush);
        }
        !is_ready
    }

    /// A flush that ran out of room would wait with the last of it, and the log would then stall too.
    pub(super) fn lacks_room_to_flush(&self) -> bool {
        let step = self.checkpoints.taking.as_ref().map(|taking| &taking.step);
        matches!(step, Some(Step::Flushing { held_back: Some(_), .. }))
            && self.table.frozen_bytes() + self.table.step_bytes() > self.room.space().free_bytes
    }

    /// What a merge may take. If nothing else can free any room, that is half of what is left, however little.
    fn room_for_merge(&self) -> u64 {
        let usual = self.room.for_merges().saturating_sub(self.budget().owed_bytes());
        let flush_bytes = match self.lacks_room_to_flush() {
            true => 0,
            false if self.room.has_settled() => self.table.logged_bytes(),
            false => return usual,
        };
        let owed = flush_bytes + self.table.step_bytes() + self.log.unsynced_bytes();
        usual.max(self.room.space().free_bytes.saturating_sub(owed) / 2)
    }

    /// A hollow peer waits for this checkpoint or the next, or entries wait for room, or the table is about to be overfull.
    /// On busy cores or a slow disk, a flush that stands back for other work takes tens of seconds.
    fn hurry_flush(&mut self) {
        let is_filling = self.table.unflushed_bytes() > 3 * self.tuning.checkpoint_table_bytes;
        if (self.is_checkpoint_awaited() || self.budget().is_tight() || is_filling)
            && let Some(Taking {
                retention, is_urgent, step: Step::Flushing { held_back, .. }, ..
            }) = &mut self.checkpoints.taking
            && !mem::replace(is_urgent, true)
        {
            held_back
                .get_or_insert_with(|| {
                    if is_filling {
                        probe!("a flush begins again, to hurry before the table is overfull");
                    } else {
                        probe!("a flush begins again, to hurry for a hollow peer");
                    }
                    self.table.flush_again(retention)
                })
                .is_urgent = true;
        }
    }

    /// Whether a checkpoint that has begun holds nothing up yet.
    pub fn can_checkpoint_wait(&self) -> bool {
        !self.is_checkpoint_awaited()
            && self.checkpoints.logged_bytes < 2 * self.tuning.checkpoint_log_bytes
            && self.table.unflushed_bytes() < self.tuning.checkpoint_table_bytes
            && !self.is_short_of_log()
            && !self.budget().is_tight()
    }

    pub(super) fn is_checkpoint_due(&self) -> bool {
        let Checkpoints { latest, taking, logged_bytes, due_percent, compaction, .. } =
            &self.checkpoints;
        let reaches = |bytes: u64, limit: u64| bytes * 100 >= limit * due_percent;
        // Like a merge, it writes smaller runs when there is little room, so that those can still be merged.
        let usual = self.tuning.checkpoint_table_bytes as u64;
        let table_limit = (self.room.for_merges() / 8).clamp(usual / 8, usual);
        let is_full = reaches(*logged_bytes, self.tuning.checkpoint_log_bytes)
            || reaches(self.table.unflushed_bytes() as u64, table_limit)
            || self.budget().lacks_room_for_rows() && self.table.unflushed_bytes() > 0
            || self.room.is_short() && !self.has_room_to_apply();
        // While merges are far behind, the table grows overfull, which holds back the writes.
        let is_held_back = match self.is_behind_with_outcomes() {
            true => self.table.has_utmost_layers(),
            false => !self.table.may_add_layer(),
        };
        let is_needed = self.is_checkpoint_awaited() || is_full && !is_held_back;
        taking.is_none()
            && !self.is_copying()
            && (is_needed && self.applied > latest.manifest.position
                || *compaction == Compaction::AwaitsCheckpoint && !self.is_compaction_put_off())
    }

    /// As when no merge could follow its checkpoint, whose record would only take from the log's last room. The wish stays,
    /// so that a record follows as soon as one can cut the log.
    fn is_compaction_put_off(&self) -> bool {
        self.checkpoints.compaction == Compaction::AwaitsCheckpoint
            && self.checkpoints.taking.is_none()
            && (self.is_last_room_for_log() || self.is_compaction_not_worth_a_gap())
    }

    /// It could give back less than one file of the log, and readers would lose entries that the log now keeps.
    fn is_compaction_not_worth_a_gap(&self) -> bool {
        self.lender.trail.lacks_room_for_wanted(&self.room)
            && self.checkpoints.logged_bytes + self.table.disk_bytes() < self.tuning.segment_bytes
    }

    /// A shard finishes transactions in memory, but a decision group only by logging their outcomes. So while its
    /// merges are far behind, it goes on flushing for as long as it can. Its leader hands over, or else sheds new commits.
    pub(super) fn is_behind_with_outcomes(&self) -> bool {
        matches!(self.group.kind, GroupKind::Decision) && self.table.has_too_many_layers()
    }

    /// By a hollow peer, or by this replica, which has closed its own gap but would find it again after a crash.
    fn is_checkpoint_awaited(&self) -> bool {
        let own = if self.is_hollow() { 0 } else { self.raft.store().base().index };
        own.max(self.checkpoints.wanted_index) > self.checkpoints.latest.manifest.position.index
    }

    /// Whether a checkpoint or a merge is under way, or about to be.
    pub(super) fn is_freeing_room(&self) -> bool {
        let Checkpoints { taking, merged_frame, compaction, .. } = &self.checkpoints;
        (taking.is_some() || *compaction == Compaction::AwaitsCheckpoint)
            && !self.lacks_room_to_flush()
            && !self.is_compaction_put_off()
            || self.table.is_merging()
            || merged_frame.is_some()
    }

    /// Whether a compaction is wanted, or a merge or a checkpoint is unfinished.
    pub(super) fn has_merge_left(&self) -> bool {
        self.checkpoints.compaction == Compaction::Due
            || self.is_compaction_put_off()
            || self.table.has_unfinished_merge()
            || self.lacks_room_to_flush()
    }

    /// Each new try at a compaction begins with a checkpoint, which is no progress if it has nothing to flush.
    pub(super) fn cannot_merge(&self) -> bool {
        let only_tries = self.checkpoints.compaction == Compaction::AwaitsCheckpoint
            && self.table.unflushed_bytes() == 0
            && !self.table.is_merging();
        only_tries || self.has_merge_left() && !self.is_freeing_room()
    }

    /// What the owner needs of the table that an [`Event::Restore`](crate::Event::Restore) has brought. Otherwise
    /// merges would keep every row until the next checkpoint.
    pub fn retain(&mut self, retention: Retention) {
        self.checkpoints.retention = retention;
    }

    pub(super) fn is_flushing(&self) -> bool {
        matches!(self.checkpoints.taking, Some(Taking { step: Step::Flushing { .. }, .. }))
    }

    /// The disk is not keeping up with checkpoints, so the leader must stop taking work.
    pub(super) fn is_table_overfull(&self) -> bool {
        self.table.unflushed_bytes() > 4 * self.tuning.checkpoint_table_bytes
            || self.lender.trail.is_overfull()
    }

    pub(super) fn handle_flushed(&mut self, written: Written) {
        let has_given_up = written.has_given_up();
        if self.adopt(written) {
            if has_given_up {
                return self.hold_back_flush();
            }
            let Some(Taking { position, retention, step: Step::Flushing { state, .. }, .. }) =
                self.checkpoints.taking.take()
            else {
                unreachable!("it was flushing")
            };
            self.table.expire(&retention);
            self.checkpoints.retention = retention;
            if self.checkpoints.compaction == Compaction::AwaitsCheckpoint {
                self.checkpoints.compaction = Compaction::Due;
            }
            self.stats.checkpoints += 1;
            self.record_checkpoint(position, state);
        }
    }

    fn hold_back_flush(&mut self) {
        let Some(Taking { retention, is_urgent, step: Step::Flushing { held_back, .. }, .. }) =
            &mut self.checkpoints.taking
        else {
            unreachable!("it was flushing")
        };
        held_back.insert(self.table.flush_again(retention)).is_urgent = *is_urgent;
    }

    pub(super) fn handle_merged(&mut self, written: Written) {
        let has_given_up = written.has_given_up();
        if self.adopt(written) && !has_given_up {
            self.stats.merges += 1;
            self.checkpoints.merged_frame = Some(self.log.open_frame());
            self.record_latest_again();
        }
    }

    /// A run that comes too late is removed with the next record, and a hollow replica may not write one.
    fn adopt(&mut self, written: Written) -> bool {
        if written.has_given_up() {
            self.room.note_full();
        }
        let is_adopted = self.table.adopt(written);
        self.measure_room();
        if !is_adopted {
            self.record_latest_again();
        }
        is_adopted
    }

    /// The runs that were obsolete as of the checkpoint in this frame are gone.
    pub(super) fn handle_removed(&mut self, frame: u64) {
        self.checkpoints.is_cleaning_up = false;
        if self.checkpoints.merged_frame.take_if(|merged| *merged <= frame).is_some() {
            self.measure_room();
            self.continue_merging();
        }
    }

    /// Gives up the table for a copy of a peer's checkpoint, which lies within the log.
    pub(super) fn install(&mut self, Checkpoint { manifest, runs }: Checkpoint) {
        tracing::info!(group = self.group.name, manifest.position.index, "installing a snapshot");
        let is_replaced = |old: &&Arc<Run>| !runs.iter().any(|run| Arc::ptr_eq(run, old));
        let old_bytes: u64 = self.table.runs().filter(is_replaced).map(|it| it.info.bytes).sum();
        self.replace_table(runs, &manifest.layers);
        self.checkpoints.has_given_up_table = false;
        let keep = (old_bytes > 0 && !self.set_aside.is_settled()).then(|| {
            self.set_aside.note_more(old_bytes);
            self.table.set_obsolete_aside()
        });
        self.applied = manifest.position;
        self.note_leaders_use();
        self.guard.detector_mut().adopt(&manifest.outline, &manifest.samples);
        self.checkpoints.to_restore = Some(manifest.state.clone());
        self.stats.snapshots_installed += 1;
        probe!("a snapshot is installed");
        self.record_checkpoint(manifest.position, manifest.state);
        if let Some(keep) = keep {
            self.checkpoints.recorded.back_mut().expect("it was just added").remove_obsolete = keep;
        }
    }

    /// Only for a hollow replica, whose table is of no use. A restart will find it hollow too.
    pub(super) fn give_up_table(&mut self) {
        assert!(self.is_copying());
        self.table.drop_later(self.uploads.end_all());
        self.replace_table(Vec::new(), &[]);
        self.checkpoints.has_given_up_table = true;
        self.record_checkpoint(Position::default(), Bytes::new());
    }

    fn replace_table(&mut self, runs: Vec<Arc<Run>>, layers: &[LayerInfo]) {
        self.table.replace(runs, layers);
        (self.checkpoints.taking, self.checkpoints.retention) = (None, Retention::everything());
    }

    /// The runs have changed, or where the log begins.
    pub(super) fn record_latest_again(&mut self) {
        let Manifest { position, state, .. } = &self.checkpoints.latest.manifest;
        self.record_checkpoint(*position, state.clone());
    }

    fn record_checkpoint(&mut self, position: Position, state: Bytes) {
        let (runs, layers): (Vec<_>, _) =
            (self.table.runs().cloned().collect(), self.table.layers().collect());
        let (infos, outline) = (
            runs.iter().map(|run| run.info),
            self.guard.detector().history().through(position.index),
        );
        let samples = Box::new(self.guard.detector().history().samples.through(position.index));
        let manifest =
            Manifest { position, runs: infos.collect(), layers, state, outline, samples };
        let latest = Checkpoint { manifest: manifest.clone(), runs };
        let previous = mem::replace(&mut self.checkpoints.latest, latest);
        let (frame, entries) = (self.log.open_frame(), self.raft.store());
        if previous.manifest.position.index < entries.base().index {
            self.checkpoints.whole_from_frame = frame;
            self.log_durable_state();
        }
        self.table.drop_later(previous);
        self.checkpoints.latest_frame = frame;
        let (base, first_frame) = self.needed_log();
        let copied = self.download.progress();
        self.log.append(&Record::Checkpoint { manifest, base, first_frame, copied });

        let (index, remove_obsolete) = (position.index, self.table.remove_obsolete());
        self.checkpoints.recorded.push_back(Recorded {
            index,
            frame,
            first_frame,
            remove_obsolete,
        });
        self.continue_merging();
    }

    /// Only where the log begins has changed. A checkpoint must have been recorded since the start.
    pub(super) fn record_cut(&mut self) {
        let (base, first_frame) = self.needed_log();
        self.log.append(&Record::Cut { base, first_frame });
        self.checkpoints.recorded.push_back(Recorded {
            index: self.checkpoints.latest.manifest.position.index,
            frame: self.log.open_frame(),
            first_frame,
            remove_obsolete: Job::new(Lane::Cleanup, || Ok(())),
        });
    }

    /// Takes up the record that the last life left unsealed. Merges wait for its runs to go, as they did then.
    pub(super) fn free_once_sealed(&mut self, superseded: &Superseded) {
        if !superseded.has_runs() && !self.log.needs_frames_before(superseded.first_frame) {
            return;
        }
        let frame = self.log.synced_frame();
        self.checkpoints.merged_frame = superseded.has_runs().then_some(frame);
        self.checkpoints.recorded.push_back(Recorded {
            index: self.checkpoints.latest.manifest.position.index,
            frame,
            first_frame: superseded.first_frame,
            remove_obsolete: superseded.dispose(&mut self.set_aside, self.disk.clone()),
        });
    }

    /// A start needs the entries after this position, and the frames from this one on.
    fn needed_log(&self) -> (Position, u64) {
        let entries = self.raft.store();
        let base = entries.position_of(self.dispensable_index());
        let frames = entries.frames_after(base.index).map(|(_, frame)| *frame);
        (base, frames.fold(self.checkpoints.latest_frame, u64::min))
    }

    pub(super) fn continue_merging(&mut self) {
        // A table that is going to be replaced is not worth the room, nor being held open.
        if self.checkpoints.merged_frame.is_some()
            || self.is_copying()
            || !self.checkpoints.is_restored()
        {
            return;
        }
        if self.is_log_holding_up_merges() {
            return;
        }
        let room_bytes = self.room_for_merge();
        self.table.lend_below(self.uploads.offered_below());
        // Without its checkpoint it drops less, but that may be what makes room for the checkpoint.
        let is_due = self.checkpoints.compaction == Compaction::Due
            || self.checkpoints.compaction == Compaction::AwaitsCheckpoint
                && self.lacks_room_to_flush();
        // The merges that make room for it may free so much that space is no longer low.
        if is_due
            && (self.room.is_low()
                || self.checkpoints.insists
                || self.table.can_merge_all(room_bytes))
            && self.table.begin_compaction(room_bytes)
        {
            (self.checkpoints.compaction, self.checkpoints.insists) = (Compaction::Unwanted, false);
        }
        if let Some(mut job) = self.table.merge(&self.checkpoints.retention, room_bytes) {
            job.is_urgent |= self.room.is_short() || self.budget().is_tight();
            self.spawn(job, Finished::Merge);
        }
    }

    /// Frees what only older checkpoints needed. Until the seal, one lost write would bring those back.
    pub(super) fn release_checkpointed(&mut self) {
        let sealed = self.log.sealed_frame();
        while let Some(done) = self.checkpoints.recorded.pop_front_if(|next| next.frame <= sealed) {
            self.log.release_before(done.first_frame);
            self.archiving.note_checkpoint(self.me, done.index);
            self.checkpoints.released.push(done);
        }
    }

    /// Closes and removes, in one job, all that has come due since the last. Merges wait for removals,
    /// so those must not queue up behind the garbage of many checkpoints.
    pub(super) fn clean_up(&mut self) {
        if self.checkpoints.is_cleaning_up {
            return;
        }
        let (garbage, released) =
            (self.table.drop_garbage(), mem::take(&mut self.checkpoints.released));
        if garbage.is_none() && released.is_empty() {
            return;
        }
        self.checkpoints.is_cleaning_up = true;
        let frame = released.last().map_or(0, |done| done.frame);
        let job = Job::new(Lane::Cleanup, move || {
            garbage.into_iter().for_each(Job::run);
            released.into_iter().try_for_each(|done| done.remove_obsolete.run())
        });
        self.spawn(job, move |()| Finished::Removed { frame });
    }
}
