//! The boundary between storage code and a disk, real or simulated.

use std::{io, sync::Arc};

/// The unit in which the log is written. A synced page is never written again while it is needed,
/// so a torn write cannot harm an earlier one.
pub const PAGE_BYTES: usize = 4096;

/// One replica's flat directory. A file's creation, renaming or removal survives a power loss
/// only after [`Disk::sync`], and its content only after [`File::sync`].
pub trait Disk: Send + Sync {
    /// File names, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, replacing any of that name.
    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;
    /// Writes a file that its owner can do without, and leaves none if the disk is full.
    fn create_if_room(&self, name: &str, content: &[u8]) -> io::Result<Option<Arc<dyn File>>> {
        let file = self.create(name, Access::Bulk);
        match file.and_then(|file| file.write_if_room(0, content).map(|()| file)) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.remove_if_there(name).map(|()| None)
            }
            result => result.map(Some),
        }
    }
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;
    /// A new name can need room, so it may wait for as long as the disk is full.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// It fails instead of waiting.
    fn rename_if_room(&self, from: &str, to: &str) -> io::Result<()> {
        self.rename(from, to)
    }
    /// Gives a file a second name, which is not in use: a hard link. Returns false if it cannot, for whatever reason.
    fn link(&self, _from: &str, _to: &str) -> io::Result<bool> {
        Ok(false)
    }
    /// Whoever has the file open can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;
    fn remove_if_there(&self, name: &str) -> io::Result<()> {
        match self.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
    fn sync(&self) -> io::Result<()>;
    /// Of the whole file system. It must not wait for the device.
    fn space(&self) -> io::Result<Space>;
    /// Whether [`File::punch_below`] frees any room here. The directory must be in use.
    fn can_punch_holes(&self) -> bool {
        true
    }

    /// A few bytes kept *outside* the directory, that outlive the process but not the boot.
    /// They are how a replica knows that its directory was not replaced by an older one.
    fn witness(&self) -> io::Result<Option<Vec<u8>>>;
    /// Whether the witness is known to have been put back from a copy, perhaps with the directory.
    fn is_witness_a_copy(&self) -> io::Result<bool> {
        Ok(false)
    }
    /// Called after every sync of the log, so it must be cheap. It is never synced.
    fn set_witness(&self, witness: Option<&[u8]>) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// What is in use, and what is free.
    pub total_bytes: u64,
    /// What this process may still write.
    pub free_bytes: u64,
}

pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    /// Whether it has a [second name](Disk::link).
    fn is_linked(&self) -> io::Result<bool> {
        Ok(false)
    }
    /// Fills the whole buffer, or fails with [`io::ErrorKind::UnexpectedEof`]. Data that the device
    /// has lost is [`io::ErrorKind::InvalidData`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// The same if the bytes are in the page cache. If not, it begins to read them into the cache,
    /// and returns false without waiting.
    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.read_at(offset, buffer).map(|()| true)
    }
    /// Like [`read_at`](Self::read_at), but never from the page cache, which can hide damage for as
    /// long as the machine stays up.
    fn read_from_device(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, buffer)
    }
    /// It may wait for as long as the disk is full.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// The same for a part of a log that will be read soon, and should be in the page cache.
    fn write_and_cache(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(offset, bytes)
    }
    /// Grows it to this size without writing. Returns false unless the room is now its own.
    fn allocate(&self, _bytes: u64) -> bool {
        false
    }
    /// For a file that can be given up. It fails with [`io::ErrorKind::StorageFull`] instead of waiting.
    fn write_if_room(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(offset, bytes)
    }
    /// Frees the room of all that is before `offset`, if the file system can. That may then read as zeros.
    fn punch_below(&self, _offset: u64) -> io::Result<()> {
        Ok(())
    }
    fn sync(&self) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Offsets and lengths are multiples of [`PAGE_BYTES`], each write is synced at once, and it
    /// is read only by a start and by the scrub: the page cache is of no use.
    Log,
    /// Written once from start to end in the background, then read at random.
    Bulk,
}

/// Blocking disk work that a state machine hands out instead of doing it.
pub struct Job<T> {
    pub lane: Lane,
    /// It must not stand back for other work, as all but the log's, a fetch and a copy's otherwise do.
    pub is_urgent: bool,
    /// Unless it is urgent, it may be held up for several seconds while the disk is slow. Its owner begins it again if it must.
    pub is_deferrable: bool,
    work: Box<dyn FnOnce() -> T + Send>,
}

/// A replica's jobs in one lane run one at a time, in order. Lanes run side by side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Someone is waiting.
    Log,
    /// Reads what lookups have missed. Requests are waiting.
    Fetch,
    /// Checkpoints, and new segments of the log.
    Checkpoint,
    /// The chunks of a table that is being copied. The group has no spare replica meanwhile.
    Copy,
    /// Removes and closes files. It never writes, so it cannot get stuck waiting for the room that it makes.
    Cleanup,
    /// Long, and urgent only if merges have fallen behind.
    Merge,
    /// An operator has asked for the whole table to be read.
    Digest,
    /// Compresses an entry that a leader is about to propose. It needs no disk.
    Pack,
    /// Applies a follower's entries, while the core thread does other work. It needs no disk.
    Apply,
}

impl<T: 'static> Job<T> {
    pub fn new(lane: Lane, work: impl FnOnce() -> T + Send + 'static) -> Self {
        Self {
            lane,
            is_urgent: matches!(
                lane,
                Lane::Log | Lane::Fetch | Lane::Copy | Lane::Pack | Lane::Apply
            ),
            is_deferrable: false,
            work: Box::new(work),
        }
    }

    pub fn run(self) -> T {
        (self.work)()
    }

    pub fn map<U: 'static>(self, wrap: impl FnOnce(T) -> U + Send + 'static) -> Job<U> {
        let Self { lane, is_urgent, is_deferrable, work } = self;
        Job { lane, is_urgent, is_deferrable, work: Box::new(move || wrap(work())) }
    }
}

/// The numbers of the files named `<prefix><number>`.
pub fn numbered(disk: &dyn Disk, prefix: &str) -> io::Result<Vec<u64>> {
    Ok(disk.list()?.iter().filter_map(|name| number_after(prefix, name)).collect())
}

/// Only a number that is spelled as a replica would spell it: `log-007` is somebody else's file.
pub fn number_after(prefix: &str, name: &str) -> Option<u64> {
    let digits = name.strip_prefix(prefix)?;
    digits.parse().ok().filter(|number: &u64| number.to_string() == digits)
}
