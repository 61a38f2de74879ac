//! The empty file `version-N` in a node's data directory, which shuts out builds that lack that cluster version.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ledgerline_model::layout::ClusterVersion;

const PREFIX: &str = "version-";

pub struct VersionFile {
    data_dir: PathBuf,
    /// This build's.
    pub newest: ClusterVersion,
    pub required: ClusterVersion,
}

impl VersionFile {
    /// It changes nothing, and fails if this build is too old.
    pub fn read(data_dir: &Path, newest: ClusterVersion) -> Result<Self> {
        let mut required = ClusterVersion::FIRST;
        // If the directory is missing or cannot be listed, opening it deals with that.
        for entry in fs::read_dir(data_dir).into_iter().flatten() {
            let name = entry?.file_name();
            let noted = name.to_str().and_then(|it| it.strip_prefix(PREFIX)?.parse().ok());
            required = required.max(noted.map(ClusterVersion).unwrap_or_default());
        }
        let file = Self { data_dir: data_dir.into(), newest, required };
        file.check(required).map(|()| file)
    }

    /// It waits for the disk, once in each upgrade.
    pub fn require(&mut self, version: ClusterVersion) -> Result<()> {
        if version > self.required {
            self.check(version)?;
            let path = self.data_dir.join(format!("{PREFIX}{version}"));
            let create = || File::options().append(true).create(true).mode(0o600).open(&path);
            let write = || create()?.sync_all().and(File::open(&self.data_dir)?.sync_all());
            write().with_context(|| format!("writing {}", path.display()))?;
            tracing::info!(%version, "older builds are shut out");
            self.required = version;
        }
        Ok(())
    }

    fn check(&self, version: ClusterVersion) -> Result<()> {
        ensure!(
            version <= self.newest,
            "`upgrade finish` has taken the cluster to version {version}, and this build has only \
             version {}. Start the newer build",
            self.newest
        );
        Ok(())
    }
}
