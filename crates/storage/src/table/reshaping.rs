//! How the table's runs change: by flushes, merges, expiry, or a copy of another replica's.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{mem, sync::Arc};

use ledgerline_protocol::probe;
use ledgerline_protocol::work::{self, Allowance};

use super::batches::{self, Batch, Sizes};
use super::rewrite::{NoRoom, Retention, Rewrite};
use super::run::{Aim, BlockSpec, Reader, Run};
use super::{Cursor, LayerInfo, Table, layers::Layers};
use crate::{Fault, Job, Lane, ValueLog};

/// Lookups are few if there is less than one for this much that is written. A table of large values
/// has so few layers for their size that asking every layer's filter is cheaper than rewriting them.
const BYTES_PER_LOOKUP: usize = 512;

/// The result of a flush, or of one step of a merge.
pub struct Written {
    generation: u64,
    /// `None` if no row was kept.
    run: Result<Option<Run>, NoRoom>,
    source: Rewritten,
}

impl Written {
    /// The disk was full, so the job has removed its file. Adopting it changes no row.
    pub fn has_given_up(&self) -> bool {
        self.run.is_err()
    }
}

enum Rewritten {
    Memtable {
        is_abandoned: Arc<AtomicBool>,
    },
    /// Up to but excluding this key, or else to their end.
    Layers {
        next_key: Option<Vec<u8>>,
        trimmed: Vec<Run>,
    },
}

impl Table {
    /// Freezes everything that is logged. Once the job's result is [adopted](Self::adopt), the runs
    /// hold exactly that.
    pub fn flush(&mut self, retention: &Retention) -> Job<Result<Written, Fault>> {
        self.flush_onto(None, retention)
    }

    /// The same, but the run may leave values in that log. The job must wait until the log
    /// [has left it](crate::Log::has_left_value_log).
    pub fn flush_onto(
        &mut self,
        log: Option<ValueLog>,
        retention: &Retention,
    ) -> Job<Result<Written, Fault>> {
        assert!(self.frozen.is_none(), "one flush at a time");
        if self.unflushed_bytes() > 0 {
            self.is_read_often = self.lookups.take() * BYTES_PER_LOOKUP >= self.unflushed_bytes();
        }
        self.layers.has_merged_since_flush = false;
        self.frozen = Some(self.active.freeze());
        let batches = mem::take(&mut self.batches);
        self.flush_job(log.filter(|_| self.takes_value_logs()).zip(Some(batches)), retention)
    }

    /// Another job for the flush that is under way, since a job's priority cannot be raised once it has
    /// begun. The earlier one stops at its next row, and its result is not adopted.
    pub fn flush_again(&mut self, retention: &Retention) -> Job<Result<Written, Fault>> {
        self.flush_job(None, retention)
    }

    fn flush_job(
        &mut self,
        logged: Option<(ValueLog, Vec<Batch>)>,
        retention: &Retention,
    ) -> Job<Result<Written, Fault>> {
        mem::take(&mut self.is_flush_abandoned).store(true, Relaxed);
        let is_abandoned = self.is_flush_abandoned.clone();
        let rows = self.frozen.as_ref().expect("a flush is under way").logged();
        let is_oldest = self.runs().next().is_none();
        let (rewrite, generation) = (self.rewrite(retention, is_oldest, u64::MAX), self.generation);
        Job::new(Lane::Checkpoint, move || {
            let (disk, sizes) = (&*rewrite.disk, Sizes::of(rewrite.blocks.usual_bytes));
            let front = logged.as_ref().map_or(Ok(None), |(log, batches)| {
                batches::find_values(disk, rewrite.name, log, (&rows, batches), sizes)
            })?;
            let mut cursor = Cursor::over(&[&rows], &[])?;
            let run = rewrite.run(front, &mut cursor, || is_abandoned.load(Relaxed))?;
            if logged.is_some() && matches!(run, Ok(None)) {
                disk.remove_if_there(&Run::file_name(rewrite.name))?;
            }
            Ok(Written { generation, run, source: Rewritten::Memtable { is_abandoned } })
        })
    }

    /// Goes on with the indexing that a flush leaves to a leader, for as long as the allowance lasts.
    /// Returns whether it is done. [`adopt`](Self::adopt) would do the rest in one go.
    pub fn prepare_for_adoption(&mut self, allowance: Allowance) -> bool {
        if let Some(replaced) = self.active.index_carried_rows(allowance) {
            self.drop_later(replaced);
        }
        !self.active.lacks_carried_rows()
    }

    /// Says that somebody else holds open the runs with names below this one, so that merging them
    /// would free nothing. They are then merged only while the disk has plenty of room.
    pub fn lend_below(&mut self, name: u64) {
        self.layers.lend_below(name);
    }

    /// Whether a merge of the whole table fits in one go.
    pub fn can_merge_all(&self, room_bytes: u64) -> bool {
        self.layers.can_merge_all(self.policy, room_bytes)
    }

    /// Begins a merge of the whole table, which drops all that the owner no longer needs. Returns false
    /// if it cannot yet: another merge is under way, or some layers must be merged first for this to fit.
    pub fn begin_compaction(&mut self, room_bytes: u64) -> bool {
        self.layers.begin_compaction(self.policy, room_bytes)
    }

    /// A job that writes the next run of a merge, if a merge is wanted, and fits in `room_bytes` of
    /// the disk, and no such job is under way.
    pub fn merge(
        &mut self,
        retention: &Retention,
        room_bytes: u64,
    ) -> Option<Job<Result<Written, Fault>>> {
        let step = self.layers.begin_step(self.policy, self.is_read_often, room_bytes)?;
        let mut rewrite = self.rewrite(retention, step.is_oldest, step.run_bytes);
        // The room for a merge is reckoned as if it wrote no more than it reads.
        if step.is_cramped || !self.is_read_often {
            rewrite.blocks.aim = Aim::Size;
        }
        let (generation, is_abandoned) = (self.generation, self.is_merge_abandoned.clone());
        let mut job = Job::new(Lane::Merge, move || {
            let mut cursor = Cursor::over(&[], &step.inputs)?;
            let run = rewrite.run(None, &mut cursor, || is_abandoned.load(Relaxed))?;
            let next_key = cursor.row().map(|(key, _)| key.to_vec());
            let mut trimmed = Vec::new();
            if let Some(key) = next_key.as_ref().filter(|_| step.trims && run.is_ok()) {
                for layer in &step.inputs {
                    trimmed.extend(layer.trimmed_below(key)?);
                }
            }
            Ok(Written { generation, run, source: Rewritten::Layers { next_key, trimmed } })
        });
        job.is_urgent = step.is_urgent;
        Some(job)
    }

    /// Returns false if the table has been replaced since the job began, or the job was abandoned. If a
    /// flush [has given up](Written::has_given_up), it is still under way, and needs [another job](Self::flush_again).
    pub fn adopt(&mut self, Written { generation, run, source }: Written) -> bool {
        let (has_given_up, run) = (run.is_err(), run.unwrap_or_default());
        match source {
            _ if generation != self.generation => {
                probe!("a snapshot overtakes a flush or a merge");
                self.obsolete.extend(run.map(|run| run.info.name));
                return false;
            }
            Rewritten::Memtable { is_abandoned } if is_abandoned.load(Relaxed) => {
                self.obsolete.extend(run.map(|run| run.info.name));
                return false;
            }
            Rewritten::Memtable { .. } if has_given_up => {}
            Rewritten::Layers { .. } if has_given_up => self.layers.cancel_step(),
            Rewritten::Memtable { .. } => {
                self.prepare_for_adoption(Allowance::of(work::Work::MAX));
                let rest = self.frozen.take().map(|frozen| self.active.recycle(frozen));
                self.drop_later(rest);
                run.into_iter().for_each(|run| self.layers.add_flushed(run));
            }
            Rewritten::Layers { next_key, trimmed } => {
                let gone = self.layers.end_step(run, next_key.as_deref());
                self.retire(gone);
                for new in trimmed.into_iter().map(Arc::new) {
                    let old = self.layers.trim(new.clone());
                    self.trimmed.extend(old.as_ref().map(|old| (old.run.clone(), new)));
                    self.drop_later(old);
                }
            }
        }
        true
    }

    /// Drops the runs that hold nothing but expired families.
    pub fn expire(&mut self, retention: &Retention) {
        let gone = self.layers.expire(retention.lowest_family);
        self.retire(gone);
    }

    /// Becomes a copy of another replica's table, which may share runs with this one.
    pub fn replace(&mut self, runs: Vec<Arc<Run>>, layers: &[LayerInfo]) {
        let old_names = self.run_names();
        // Its merges were chosen for the room on another disk.
        let layers =
            Vec::from_iter(layers.iter().map(|it| LayerInfo { merge: None, ..it.clone() }));
        let old = mem::replace(&mut self.layers, Layers::new(runs, &layers));
        self.obsolete.extend(old_names.difference(&self.run_names()));
        let memtables = (self.active.take(), self.frozen.take());
        self.drop_later((old, memtables));
        self.batches.clear();
        self.generation += 1;
        mem::take(&mut self.is_flush_abandoned).store(true, Relaxed);
        mem::take(&mut self.is_merge_abandoned).store(true, Relaxed);
    }

    fn retire(&mut self, gone: Vec<Reader>) {
        self.obsolete.extend(gone.iter().map(|reader| reader.run.info.name));
        self.drop_later(gone);
    }

    fn rewrite(&mut self, retention: &Retention, is_oldest: bool, run_bytes: u64) -> Rewrite {
        Rewrite {
            disk: self.disk.clone(),
            name: self.new_name(),
            blocks: BlockSpec {
                usual_bytes: self.block_bytes,
                aim: if self.is_read_often { Aim::Lookups } else { Aim::Standby },
            },
            retention: retention.clone(),
            is_oldest,
            run_bytes,
        }
    }
}
