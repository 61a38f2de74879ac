//! The directories that a restore writes. Until it is complete they are all under [`UNFINISHED`], where no node looks.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, BufWriter};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_archive::restore::Destination;
use ledgerline_model::access::TokenId;
use ledgerline_model::{Group, NodeId, Timestamp, Topology, layout::Layout};
use ledgerline_protocol::{Timer, changes::LoggedCommit};
use ledgerline_storage::{Access, Disk, File, Space};

use super::spool::Spool;
use super::undone::{Tally, Undone};

pub const UNFINISHED: &str = "unfinished-restore";
pub const DATA: &str = "data";
pub const UNDONE: &str = "undone.jsonl";

pub struct Directories {
    dir: PathBuf,
    topology: Arc<Topology>,
    spool: Spool<BufWriter<fs::File>>,
    _lock: fs::File,
}

/// It has no witness, so a node takes it as it would after a reboot.
struct PlainDisk(PathBuf);

struct PlainFile(fs::File);

fn create_private(path: PathBuf) -> io::Result<PathBuf> {
    DirBuilder::new().recursive(true).mode(0o700).create(&path).map(|()| path)
}

fn private_file(is_new: bool) -> OpenOptions {
    OpenOptions::new().read(true).write(true).create(is_new).truncate(is_new).mode(0o600).clone()
}

fn sync(directory: &Path) -> io::Result<()> {
    fs::File::open(directory)?.sync_all()
}

fn note_of_mark(dir: &Path, mark: &str) -> PathBuf {
    dir.join(UNFINISHED).join(format!("mark-{mark}"))
}

/// Whether a restore to `dir` was interrupted after it had put this mark in the cluster file.
pub fn is_unfinished_mark(dir: &Path, mark: &str) -> bool {
    note_of_mark(dir, mark).exists()
}

impl Directories {
    pub fn begin(
        dir: &Path,
        topology: Arc<Topology>,
        instant: Timestamp,
        is_for_replay: bool,
    ) -> Result<Self> {
        let unfinished = create_private(dir.join(UNFINISHED))?;
        let lock = fs::File::open(&unfinished)?;
        lock.try_lock().context("another restore is writing there")?;
        fs::remove_dir_all(create_private(unfinished.join(DATA))?)?;
        let lines = BufWriter::new(private_file(true).open(unfinished.join(UNDONE))?);
        let mut spool = Spool::new(tempfile::tempfile_in(&unfinished)?, Undone::new(lines));
        (spool.undone.instant, spool.is_for_replay) = (instant, is_for_replay);
        Ok(Self { dir: dir.into(), topology, spool, _lock: lock })
    }

    /// The cluster file is about to get this try's mark.
    pub fn note_mark(&self) -> io::Result<()> {
        let mut notes = self.topology.file().restore.iter().map(|it| note_of_mark(&self.dir, it));
        notes.try_for_each(|path| fs::write(path, ""))?;
        sync(&self.dir.join(UNFINISHED))
    }

    pub fn finish(self) -> Result<Tally> {
        let unfinished = self.dir.join(UNFINISHED);
        let Undone { lines, tally, .. } = self.spool.finish()?;
        lines.into_inner()?.sync_all()?;
        fs::rename(unfinished.join(UNDONE), self.dir.join(UNDONE))?;
        fs::read_dir(unfinished.join(DATA))?.try_for_each(|node| sync(&node?.path()))?;
        sync(&unfinished.join(DATA))?;
        fs::rename(unfinished.join(DATA), self.dir.join(DATA))?;
        sync(&self.dir)?;
        fs::remove_dir_all(unfinished)?;
        Ok(tally)
    }
}

impl Destination for Directories {
    fn is_for_replay(&self) -> bool {
        self.spool.is_for_replay
    }

    fn workshop(&mut self, group: &Group) -> io::Result<Arc<dyn Disk>> {
        let path = self.dir.join(UNFINISHED).join("groups").join(&group.name);
        Ok(Arc::new(PlainDisk(create_private(path)?)))
    }

    fn replica(&mut self, group: &Group, node: NodeId) -> io::Result<Arc<dyn Disk>> {
        let node = self.dir.join(UNFINISHED).join(DATA).join(&self.topology.node(node).name);
        Ok(Arc::new(PlainDisk(create_private(node.join(&group.name))?)))
    }

    fn note_undone(&mut self, commit: &LoggedCommit, layout: &Layout) -> io::Result<()> {
        self.spool.add(commit, layout)
    }

    fn note_timer(&mut self, store: &str, timer: &Timer) {
        self.spool.undone.firings.note_restored(store, timer);
    }

    fn note_theft(&mut self, token: TokenId) {
        self.spool.stolen.insert(token);
    }

    fn note_gap(&mut self, after: Timestamp, through: Option<Timestamp>) {
        self.spool.undone.tally.note_gap(after, through);
    }

    fn note_loss(&mut self, after: Timestamp) {
        let loss = self.spool.undone.tally.loss.get_or_insert(after);
        *loss = after.min(*loss);
    }
}

impl Disk for PlainDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.0)?.map(|it| Ok(it?.file_name().display().to_string()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str, _: Access) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(PlainFile(private_file(true).open(self.0.join(name))?)))
    }

    fn open(&self, name: &str, _: Access) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(PlainFile(private_file(false).open(self.0.join(name))?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        sync(&self.0)
    }

    /// Nothing here would do otherwise for having less.
    fn space(&self) -> io::Result<Space> {
        Ok(Space { total_bytes: u64::MAX, free_bytes: u64::MAX })
    }

    fn witness(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(None)
    }

    fn set_witness(&self, _: Option<&[u8]>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl File for PlainFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_all()
    }
}
