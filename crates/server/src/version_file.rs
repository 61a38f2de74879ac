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

    /// To be called before any replica is opened, since those write what builds before
    /// [`ClusterVersion::OLDEST`] cannot read. Until it returns, the directory has nothing of that kind.
    pub fn claim(&mut self, version: ClusterVersion) -> Result<()> {
        let version = version.max(ClusterVersion::OLDEST);
        if version > self.required {
            return self.require(version);
        }
        // The last process may have died between making the file and syncing it.
        let sync = || File::open(&self.data_dir)?.sync_all();
        sync().with_context(|| format!("syncing {}", self.data_dir.display()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_shuts_out_the_builds_that_are_no_longer_imitated_and_no_others() {
        for (noted, layout, expected) in
            [(None, 12, 17), (Some(14), 14, 17), (Some(17), 12, 17), (Some(18), 14, 18)]
        {
            let dir = tempfile::tempdir().unwrap();
            noted.iter().for_each(|it: &u32| {
                fs::write(dir.path().join(format!("version-{it}")), "").unwrap()
            });
            let read = |newest| VersionFile::read(dir.path(), ClusterVersion(newest));
            read(18).unwrap().claim(ClusterVersion(layout)).unwrap();
            assert_eq!(read(expected).unwrap().required, ClusterVersion(expected));
            assert!(read(expected - 1).is_err());
        }
    }
}
