//! A file that is being exported to. Until it is whole it lies in `FILE.unfinished-export`, with a note of how far it is.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_local::replace_file;
use ledgerline_model::{Text, Timestamp};
use serde::{Deserialize, Serialize};

const ROWS: &str = "rows";
const PROGRESS: &str = "progress";

/// What has been written, and what is left to read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    pub cluster: String,
    pub store: String,
    pub pin: String,
    pub snapshot: Timestamp,
    /// The snapshot was the present, and not one that the command named.
    #[serde(default)]
    pub is_of_now: bool,
    pub parts: u32,
    /// The parts that have not ended, each with its last page's `next`.
    pub left: BTreeMap<u32, Option<Text>>,
    pub rows: usize,
    pub bytes: u64,
}

pub struct UnfinishedFile {
    path: PathBuf,
    dir: PathBuf,
    pub rows: File,
}

impl UnfinishedFile {
    pub fn open(path: &Path) -> Result<Self> {
        let dir = directory_for(path);
        if path.symlink_metadata().is_ok() {
            // This fails unless it is empty, as an export leaves it just before its end.
            fs::remove_dir(dir).ok();
            bail!("it exists already");
        }
        DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
        let rows = OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(dir.join(ROWS))?;
        rows.try_lock().context("another export is writing it")?;
        Ok(Self { path: path.into(), dir, rows })
    }

    /// That of an earlier try, if its rows are all there.
    pub fn progress(&self) -> Option<Progress> {
        let noted = noted_in(&self.dir)?;
        (noted.bytes <= self.rows.metadata().ok()?.len()).then_some(noted)
    }

    /// Drops whatever was written after that.
    pub fn go_back_to(&self, progress: &Progress) -> Result<()> {
        self.note(progress)?;
        Ok(self.rows.set_len(progress.bytes)?)
    }

    pub fn note(&self, progress: &Progress) -> Result<()> {
        self.rows.sync_data()?;
        replace_file(&self.dir.join(PROGRESS), &serde_json::to_string(progress)?)
    }

    /// Makes the file appear. The note stays, so that another try can tell whose it is.
    pub fn finish(&self, progress: &Progress) -> Result<()> {
        self.note(progress)?;
        ensure!(self.path.symlink_metadata().is_err(), "{} exists now", self.path.display());
        fs::rename(self.dir.join(ROWS), &self.path)?;
        Ok(File::open(self.path.with_file_name("."))?.sync_all()?)
    }

    pub fn discard(&self) -> Result<()> {
        clear_up(&self.path)
    }
}

/// The last note of an export that was interrupted after this file had appeared.
pub fn finished(path: &Path) -> Option<Progress> {
    let (dir, file) = (directory_for(path), path.symlink_metadata().ok()?);
    noted_in(&dir)
        .filter(|it| it.left.is_empty() && it.bytes == file.len() && !dir.join(ROWS).exists())
}

/// How long ago an export to this file last noted its progress.
pub fn idle_for(path: &Path) -> Option<Duration> {
    directory_for(path).join(PROGRESS).metadata().ok()?.modified().ok()?.elapsed().ok()
}

/// Removes what an export keeps beside this file, and nothing else that may have been put there.
pub fn clear_up(path: &Path) -> Result<()> {
    let dir = directory_for(path);
    let files = [ROWS, "progress.new", PROGRESS].map(|name| fs::remove_file(dir.join(name)));
    let is_harmless = |it| matches!(it, ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty);
    let mut errors = files.into_iter().chain([fs::remove_dir(&dir)]).filter_map(Result::err);
    errors.find(|it| !is_harmless(it.kind())).map_or(Ok(()), |it| Err(it.into()))
}

fn directory_for(path: &Path) -> PathBuf {
    path.with_added_extension("unfinished-export")
}

fn noted_in(dir: &Path) -> Option<Progress> {
    serde_json::from_slice(&fs::read(dir.join(PROGRESS)).ok()?).ok()
}
