//! A file that is being exported to. Until it is whole it lies in `FILE.unfinished-export`, with a note of how far it is.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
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
        ensure!(path.symlink_metadata().is_err(), "it exists already");
        let dir = path.with_added_extension("unfinished-export");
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
        let noted: Progress =
            serde_json::from_slice(&fs::read(self.dir.join(PROGRESS)).ok()?).ok()?;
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

    pub fn finish(&self) -> Result<()> {
        self.rows.sync_all()?;
        ensure!(self.path.symlink_metadata().is_err(), "{} exists now", self.path.display());
        fs::rename(self.dir.join(ROWS), &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        self.discard()
    }

    pub fn discard(&self) -> Result<()> {
        Ok(fs::remove_dir_all(&self.dir)?)
    }
}
