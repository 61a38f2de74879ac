//! Which directory holds a node's witnesses.
//!
//! A witness that is left behind in one directory, while the node goes on with another, would later
//! speak for an old copy of the disk. So the data directory records where the witnesses are, and a
//! node uses no other place until it has removed them from there.
//!
//! A new disk has no record, and an old disk an old one. So a start looks in the default places too.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{self, Path, PathBuf};
use std::{env, ffi::OsStr, fs, io, io::Write};

use anyhow::{Context, Result};

use super::private_file;
use super::witness::{self, VARIABLE, create_directory};

const LOGIN_VARIABLE: &str = "XDG_RUNTIME_DIR";
/// Under the data directory. It has that directory's own path, since a copy elsewhere is another
/// machine's disk, and then the witnesses', each on a line. It matters only until the next reboot.
const RECORD: &str = "runtime/directory";

pub struct RuntimeDirectory {
    pub path: PathBuf,
    data: PathBuf,
    /// The node's witnesses in every other place that has some.
    left_behind: Vec<PathBuf>,
}

impl RuntimeDirectory {
    /// `names` are those of the node's witnesses. The other variables and defaults differ between
    /// a login, `sudo` and `cron`, so they give way to the record without a word.
    pub fn choose(data: &Path, cluster_id: &str, names: &[String]) -> Result<Self> {
        let data = data.canonicalize()?;
        let of_a_login = format!("/run/user/{}", rustix::process::geteuid().as_raw());
        let bases =
            [named(VARIABLE), named(LOGIN_VARIABLE), Some(of_a_login.into()), Some(shared())];
        let places = bases.iter().flatten().map(|base| under(base, cluster_id));
        let mut in_use =
            places.chain(recorded_in(&data).map(Ok)).collect::<io::Result<Vec<_>>>()?;
        in_use.retain(|place| names.iter().any(|it| witness::is_of_this_boot(&place.join(it))));
        let Some(first) = in_use.first() else {
            return Ok(Self {
                path: witness_directory(cluster_id)?,
                data,
                left_behind: Vec::new(),
            });
        };
        let first_base = first.ancestors().nth(2).unwrap_or(first);
        let path = under(&named(VARIABLE).unwrap_or(first_base.into()), cluster_id)?;
        create_directory(&path)?;
        let mut left_behind = Vec::new();
        for place in &in_use {
            if place.canonicalize()? != path.canonicalize()? {
                left_behind.extend(names.iter().map(|it| place.join(it)));
            }
        }
        // Nothing says which place was used last.
        if !left_behind.is_empty() {
            names.iter().try_for_each(|it| witness::mark_as_a_copy(&path.join(it)))?;
        }
        Ok(Self { path, data, left_behind })
    }

    /// Must succeed before any replica writes, since the witnesses in a former place are then stale.
    pub fn remove_former_witnesses(&self) -> Result<()> {
        for former in self.left_behind.iter().filter(|it| witness::is_of_this_boot(it)) {
            fs::remove_file(former).with_context(|| {
                format!(
                    "this start keeps its witnesses in {:?}, and cannot remove {former:?}. Remove \
                     that, or start the node as the same user and with the same {VARIABLE} as before",
                    self.path
                )
            })?;
            tracing::warn!(?former, "the runtime directory has changed, which counts as a reboot");
        }
        Ok(())
    }

    /// Writes only if the record differs, and does not wait for room.
    pub fn record(&self) -> io::Result<()> {
        let (path, lines) = (self.data.join(RECORD), [line(&self.data), line(&self.path)].concat());
        if fs::read(&path).is_ok_and(|it| it == lines) {
            return Ok(());
        }
        match fs::DirBuilder::new().mode(0o700).create(path.with_file_name("")) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => private_file().create(true).truncate(true).open(path)?.write_all(&lines),
        }
    }
}

/// The private directory, created if need be, that the environment gives for one cluster's witnesses.
pub fn witness_directory(cluster_id: &str) -> Result<PathBuf> {
    let base = [VARIABLE, LOGIN_VARIABLE].into_iter().find_map(named);
    let path = under(&base.unwrap_or_else(shared), cluster_id)?;
    create_directory(&path)?;
    Ok(path)
}

fn named(variable: &str) -> Option<PathBuf> {
    env::var_os(variable).filter(|value| !value.is_empty()).map(PathBuf::from)
}

fn shared() -> PathBuf {
    Some(PathBuf::from("/dev/shm")).filter(|path| path.is_dir()).unwrap_or_else(env::temp_dir)
}

fn under(base: &Path, cluster_id: &str) -> io::Result<PathBuf> {
    let ours = format!("ledgerline-{}", rustix::process::geteuid().as_raw());
    let cluster = cluster_id.replace(|c: char| !c.is_ascii_alphanumeric(), "-");
    Ok(path::absolute(base)?.join(ours).join(cluster))
}

fn line(path: &Path) -> Vec<u8> {
    [path.as_os_str().as_bytes(), b"\n"].concat()
}

fn recorded_in(data: &Path) -> Option<PathBuf> {
    let record = fs::read(data.join(RECORD)).ok()?;
    let path = record.strip_prefix(&*line(data))?.strip_suffix(b"\n")?;
    Some(OsStr::from_bytes(path).into())
}
