//! Shows that a witness on a disk has not gone back with that disk.
//!
//! A file system that is rolled back while it stays mounted leaves no trace in its files. So each write of such a
//! witness gets a rising *stamp*, which is repeated in memory, in the witness's *echo*. The witness is written
//! first, so a death between the two leaves it ahead. An echo that is missing costs only a rejoining.

use std::os::unix::{ffi::OsStrExt, fs::FileExt};
use std::path::{Path, PathBuf};
use std::{ffi::OsStr, fs, io, time::Duration};

use anyhow::{Result, ensure};
use rustix::fs::FallocateFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::{held_path::HeldPath, private_file, witness::create_directory};

/// Of tmpfs, as `statfs` names it.
const IN_MEMORY: rustix::fs::FsWord = 0x0102_1994;

/// The file has the stamp, and then the path of the witness.
pub struct Echo {
    witness: PathBuf,
    path: PathBuf,
    held: Option<HeldPath>,
    stamp: u64,
}

pub fn is_in_memory(file: &fs::File) -> io::Result<bool> {
    Ok(rustix::fs::fstatfs(file)?.f_type == IN_MEMORY)
}

pub fn stamp_of(time: Duration) -> u64 {
    time.as_nanos() as u64
}

impl Echo {
    pub fn of(witness: &Path) -> io::Result<Self> {
        let (witness, user) = (witness.canonicalize()?, rustix::process::geteuid().as_raw());
        let name = xxh3_64(witness.as_os_str().as_bytes());
        // No cluster's directory has a dot in its name.
        let path = format!("/dev/shm/ledgerline-{user}/.echoes/{name:016x}").into();
        let mut echo = Self { witness, path, held: None, stamp: 0 };
        match echo.hold() {
            Ok(()) => echo.remove_some_orphans(),
            Err(error) => tracing::warn!(
                witness = ?echo.witness,
                "the runtime directory is not in memory, and /dev/shm cannot make up for that, so the \
                 next start will count as a reboot: {error:#}"
            ),
        }
        echo.stamp = echo.read().unwrap_or(0);
        Ok(echo)
    }

    /// The stamp that a start would find.
    pub fn read(&self) -> Option<u64> {
        self.held.as_ref().and_then(|_| read(&self.path)).map(|(stamp, _)| stamp)
    }

    /// It follows the clock where it can, since an earlier build's witness has only its time to go by.
    pub fn next_stamp(&self, now: Duration) -> u64 {
        stamp_of(now).max(self.stamp + 1)
    }

    pub fn write(&mut self, stamp: u64) -> io::Result<()> {
        self.stamp = stamp;
        let Some(held) = &self.held else { return Ok(()) };
        let content = [&stamp.to_le_bytes(), self.witness.as_os_str().as_bytes()].concat();
        held.file.write_all_at(&content, 0)
    }

    /// Writes the file anew if it has been removed.
    pub fn restore(&mut self) -> io::Result<()> {
        if self.held.as_ref().is_some_and(|held| held.check().is_ok()) {
            return Ok(());
        }
        // It may only have been moved, and could be moved back when it is out of date.
        self.held.take().map_or(Ok(()), |held| held.file.set_len(0))?;
        if self.hold().is_ok() { self.write(self.stamp) } else { Ok(()) }
    }

    fn hold(&mut self) -> Result<()> {
        create_directory(self.directory())?;
        let held = HeldPath::open(&self.path, private_file().create(true))?;
        ensure!(is_in_memory(&held.file)?, "it is on a disk too");
        // So no write can fail for lack of room or quota.
        let bytes = size_of::<u64>() + self.witness.as_os_str().len();
        rustix::fs::fallocate(&held.file, FallocateFlags::KEEP_SIZE, 0, bytes as u64)?;
        self.held = Some(held);
        Ok(())
    }

    fn directory(&self) -> &Path {
        self.path.parent().expect("an echo is in a directory")
    }

    /// Each would take a page of memory until the next reboot. It looks at a sixteenth, so that a start stays
    /// quick on a machine with many nodes.
    fn remove_some_orphans(&self) {
        let initial = |path: &Path| path.file_name().map(|name| name.as_bytes()[0]);
        let paths = fs::read_dir(self.directory()).into_iter().flatten().flatten();
        for path in paths.map(|it| it.path()).filter(|it| initial(it) == initial(&self.path)) {
            if read(&path).is_some_and(|(_, witness)| matches!(witness.try_exists(), Ok(false))) {
                // Another node may have been quicker.
                let _ = fs::remove_file(path);
            }
        }
    }

    #[cfg(test)]
    pub fn remove(&self) {
        fs::remove_file(&self.path).unwrap();
    }
}

fn read(path: &Path) -> Option<(u64, PathBuf)> {
    let bytes = fs::read(path).ok()?;
    let (stamp, witness) = bytes.split_first_chunk()?;
    Some((u64::from_le_bytes(*stamp), OsStr::from_bytes(witness).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_echo_goes_only_after_its_witness() {
        let dir = tempfile::tempdir().unwrap();
        let [kept, gone] = ["kept", "gone"].map(|name| {
            fs::write(dir.path().join(name), "").unwrap();
            let mut echo = Echo::of(&dir.path().join(name)).unwrap();
            echo.write(7).unwrap();
            echo
        });
        fs::remove_file(&gone.witness).unwrap();
        [&kept, &gone].into_iter().for_each(Echo::remove_some_orphans);
        assert_eq!([kept.read(), gone.read()], [Some(7), None]);
    }

    #[test]
    fn an_echo_has_its_room_before_its_first_stamp() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let echo = Echo::of(file.path()).unwrap();
        assert!(std::os::unix::fs::MetadataExt::blocks(&fs::metadata(&echo.path).unwrap()) > 0);
        assert_eq!(echo.read(), None);
    }

    #[test]
    fn stamps_rise_though_the_clock_goes_back_between_two_lives() {
        let file = tempfile::NamedTempFile::new().unwrap();
        Echo::of(file.path()).unwrap().write(u64::MAX / 2).unwrap();
        assert!(Echo::of(file.path()).unwrap().next_stamp(Duration::ZERO) > u64::MAX / 2);
    }
}
