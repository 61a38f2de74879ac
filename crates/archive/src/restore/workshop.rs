//! One group's table while it is being restored, in a directory of its own.
//!
//! The same restore always gives it the same items in the same order. After each flush it notes how many
//! of them its runs have, so a restore that was interrupted goes on from there.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use ledgerline_protocol::work::{Allowance, Work};
use ledgerline_protocol::{Tuning, codec};
use ledgerline_replica::lending::image::Image;
use ledgerline_storage::table::{LayerInfo, Mark, Retention, Run, RunInfo, Written};
use ledgerline_storage::{Access, Disk, Fault, Job, Table, seal, unseal};
use serde::{Deserialize, Serialize};

const NOTE: &str = "progress";
/// Merges may count on this much. If the disk has less, the restore fails.
const ROOM_BYTES: u64 = 1 << 50;
/// With more layers than this, the replay waits for the merges.
const MOST_LAYERS: usize = 24;
const COPY_BYTES: usize = 1 << 20;

pub struct Workshop {
    site: Site,
    table: Table,
    /// How many items it has been given, and how many its runs have.
    given: u64,
    flushed: u64,
    /// With the items that its run will bring the others to.
    flush: Option<(Running, u64)>,
    merge: Option<Running>,
}

#[derive(Clone)]
pub struct Site {
    pub disk: Arc<dyn Disk>,
    /// Tells this restore from any other.
    pub key: u64,
    pub retention: Retention,
    pub tuning: Tuning,
}

type Running = JoinHandle<Result<Written, Fault>>;

/// The table that a workshop begins with.
#[derive(Default, Serialize, Deserialize)]
pub struct Stock {
    pub runs: Vec<RunInfo>,
    pub layers: Vec<LayerInfo>,
    /// Some of its rows are other groups'.
    pub is_mixed: bool,
    items: u64,
}

impl Site {
    /// What an earlier try at the same restore has left.
    pub fn leftover(&self) -> Option<Stock> {
        let file = self.disk.open(NOTE, Access::Bulk).ok()?;
        let mut bytes = vec![0; file.size().ok()? as usize];
        file.read_at(0, &mut bytes).ok()?;
        let (key, stock): (u64, _) = codec::decode(unseal(&bytes)?).ok()?;
        (key == self.key).then_some(stock)
    }

    pub fn forget_leftover(&self) -> Result<()> {
        self.disk.remove_if_there(NOTE)?;
        Ok(self.disk.sync()?)
    }
}

fn start(job: Job<Result<Written, Fault>>) -> Running {
    thread::spawn(|| job.run())
}

impl Workshop {
    pub fn open(site: Site, Stock { runs, layers, is_mixed, items }: Stock) -> Result<Self> {
        let mut table = Table::open(site.disk.clone(), &[], &[], &site.tuning)?;
        let runs = runs.into_iter().map(|info| Run::open(&*site.disk, info).map(Arc::new));
        table.replace(runs.collect::<Result<_, _>>()?, &layers);
        table.strays()?.iter().try_for_each(|name| site.disk.remove(name))?;
        let mut workshop = Self { site, table, given: 0, flushed: items, flush: None, merge: None };
        if is_mixed && workshop.table.runs().next().is_some() {
            ensure!(workshop.table.begin_compaction(ROOM_BYTES), "a table cannot be compacted");
            while workshop.merge_one_step()? {}
        }
        workshop.settle().map(|()| workshop)
    }

    /// Has `apply` put the next item in the table, unless that is there already.
    pub fn take(&mut self, apply: impl FnOnce(&mut Table) -> Result<()>) -> Result<()> {
        self.given += 1;
        if self.given <= self.flushed { Ok(()) } else { self.change(apply) }
    }

    /// For what follows all the items, and may be done again.
    pub fn change(&mut self, apply: impl FnOnce(&mut Table) -> Result<()>) -> Result<()> {
        apply(&mut self.table)?;
        self.table.trim_cache(Allowance::of(Work::MAX));
        if self.table.unflushed_bytes() >= self.site.tuning.checkpoint_table_bytes {
            self.begin_flush()?;
            self.merge = self.table.merge(&self.site.retention, ROOM_BYTES).map(start);
        }
        Ok(())
    }

    pub fn finish(&mut self, state: Vec<u8>) -> Result<Image> {
        self.begin_flush()?;
        self.settle()?;
        let Stock { runs, layers, .. } = self.stock();
        Ok(Image { index: Image::FIRST_INDEX, runs, layers, state: state.into() })
    }

    pub fn copy_runs_to(&self, disk: &dyn Disk, mark: Mark) -> Result<(), Fault> {
        for run in self.table.runs() {
            let copy = disk.create(&Run::file_name(mark.put_on(run.info.name)), Access::Bulk)?;
            for offset in (run.info.start..run.info.end()).step_by(COPY_BYTES) {
                copy.write_if_room(offset, &run.read_raw(offset, COPY_BYTES)?)?;
            }
            copy.sync()?;
        }
        Ok(disk.sync()?)
    }

    fn begin_flush(&mut self) -> Result<()> {
        self.settle()?;
        let items = self.given.max(self.flushed);
        self.flush = Some((start(self.table.flush(&self.site.retention)), items));
        Ok(())
    }

    /// Waits for the jobs, and notes the progress.
    fn settle(&mut self) -> Result<()> {
        let flush = self.flush.take().map(|(job, items)| (job, self.flushed = items).0);
        for job in flush.into_iter().chain(self.merge.take()) {
            self.adopt(job.join().expect("a panic ends the process")?)?;
        }
        while self.table.layer_count() > MOST_LAYERS && self.merge_one_step()? {}
        let Site { disk, key, .. } = &self.site;
        let mut note = codec::encode(&(key, self.stock()));
        seal(&mut note, 0);
        let draft = disk.create("progress.new", Access::Bulk)?;
        draft.write_if_room(0, &note)?;
        draft.sync()?;
        disk.rename("progress.new", NOTE)?;
        disk.sync()?;
        self.table.drop_garbage().into_iter().for_each(Job::run);
        Ok(self.table.remove_obsolete().run()?)
    }

    /// Returns false if no merge is wanted.
    fn merge_one_step(&mut self) -> Result<bool> {
        let Some(job) = self.table.merge(&self.site.retention, ROOM_BYTES) else {
            return Ok(false);
        };
        self.adopt(job.run()?).map(|()| true)
    }

    fn adopt(&mut self, written: Written) -> Result<()> {
        ensure!(!written.has_given_up(), "the disk is full");
        self.table.adopt(written);
        Ok(())
    }

    fn stock(&self) -> Stock {
        let (runs, layers) = (self.table.runs().map(|run| run.info), self.table.layers());
        Stock {
            runs: runs.collect(),
            layers: layers.collect(),
            is_mixed: false,
            items: self.flushed,
        }
    }
}
