//! Why the files give no answer, and how what a lookup missed is fetched.
//!
//! A lookup never waits for the disk. It fails with a [`Miss`], and is made again once that is fetched.
//!
//! The system begins to read each piece at the moment that it is missed, so any number of reads are
//! under way at once. To fetch them is only to wait for those reads, which one thread can do for all.
//! The pieces are left in the page cache. If one is evicted too soon, the lookup misses again, unless
//! its request has [pinned](crate::Pins) it.

use std::sync::{Arc, OnceLock, Weak};
use std::{fmt, io, ops::Range};

use crate::{Job, Lane};

/// Only a miss is ever retried: for any other fault the node stops.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// A lookup would have to wait for the disk. No job fails in this way.
    #[error("not in the page cache: {0:?}")]
    Miss(Miss),
    /// The disk refused a write, or a sync failed.
    #[error("disk error: {0}")]
    Io(io::Error),
    /// The disk returned something other than what was written. On its next start the replica
    /// sets its files aside and is rebuilt from the others.
    #[error("damaged data: {0}")]
    Damaged(String),
    /// The directory belongs to another cluster, node, group or build. It is left untouched.
    #[error("wrong data directory: {0}")]
    Foreign(String),
    /// The machine was resumed from a snapshot. On its next start each replica catches up first.
    #[error("this machine has gone back to an earlier state")]
    GoneBack,
    /// The hypervisor has changed the machine's generation id. The next start counts as a reboot.
    #[error("the hypervisor reports that this machine was resumed from a snapshot")]
    Resumed,
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound => {
                Self::Damaged(format!("a file is missing or cut short: {error}"))
            }
            io::ErrorKind::InvalidData => Self::Damaged(format!("a file cannot be read: {error}")),
            _ => Self::Io(error),
        }
    }
}

/// Pieces of runs that lookups need, and that are not in the page cache.
#[derive(Clone, Default)]
pub struct Miss(pub(crate) Vec<Piece>);

#[derive(Clone)]
pub(crate) struct Piece {
    pub run: Arc<dyn Source>,
    pub extent: Range<u64>,
    /// Where its request wants it kept, if it does and has not ended.
    pub pin: Weak<OnceLock<Vec<u8>>>,
}

/// The run that a piece belongs to.
pub(crate) trait Source: Send + Sync {
    fn name(&self) -> u64;
    /// Of its whole file.
    fn hash(&self) -> u64;
    /// If the bytes are not in the page cache, it begins to read them, and returns `None`.
    fn cached(&self, extent: Range<u64>) -> Result<Option<Vec<u8>>, Fault>;
    fn read(&self, extent: Range<u64>) -> Result<Vec<u8>, Fault>;
}

impl Piece {
    pub fn bytes(&self) -> usize {
        (self.extent.end - self.extent.start) as usize
    }
}

impl Miss {
    /// So many pieces are read at once. Of many more, the first could be evicted before the last had
    /// come. Guessed: about what a device queues. See `journal/cold-reads.md`.
    pub const PIECES_AT_ONCE: usize = 128;

    pub(crate) fn of(run: Arc<dyn Source>, extent: Range<u64>) -> Self {
        Self(vec![Piece { run, extent, pin: Weak::new() }])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn pieces(&self) -> usize {
        self.0.len()
    }

    pub fn join(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Like [`join`](Self::join), but adds no piece twice. It is quadratic, so it suits one lookup's few pieces.
    pub fn join_new(&mut self, other: Self) {
        for new in other.0 {
            if !self.0.iter().any(|it| Arc::ptr_eq(&it.run, &new.run) && it.extent == new.extent) {
                self.0.push(new);
            }
        }
    }

    /// Notes a lookup's miss, so that the caller can go on and find the next. Faults are passed on.
    pub fn absorb<T>(&mut self, lookup: Result<T, Fault>) -> Result<Option<T>, Fault> {
        match lookup {
            Ok(found) => Ok(Some(found)),
            Err(Fault::Miss(miss)) => {
                self.join(miss);
                Ok(None)
            }
            Err(fault) => Err(fault),
        }
    }

    /// A job that ends when all of the pieces have been read. It calls `note_piece` after each.
    pub fn fetch(self, note_piece: impl Fn() + Send + 'static) -> Job<Result<(), Fault>> {
        Job::new(Lane::Fetch, move || {
            let keep = |piece: &Piece, bytes| {
                note_piece();
                if let Some(pin) = piece.pin.upgrade() {
                    pin.get_or_init(|| bytes);
                }
            };
            for pieces in self.0.chunks(Self::PIECES_AT_ONCE) {
                // A piece that has been evicted since it was missed begins to be read again here.
                let mut rest = Vec::new();
                for piece in pieces {
                    match piece.run.cached(piece.extent.clone())? {
                        Some(bytes) => keep(piece, bytes),
                        None => rest.push(piece),
                    }
                }
                for piece in rest {
                    keep(piece, piece.run.read(piece.extent.clone())?);
                }
            }
            Ok(())
        })
    }

    /// For a caller that cannot set its work aside: repeats the lookup, and blocks for each miss.
    pub fn wait_out<T>(mut lookup: impl FnMut() -> Result<T, Fault>) -> Result<T, Fault> {
        loop {
            match lookup() {
                Err(Fault::Miss(miss)) => miss.fetch(|| ()).run()?,
                result => return result,
            }
        }
    }
}

impl fmt::Debug for Miss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.0.iter().map(|it| (it.run.name(), &it.extent))).finish()
    }
}
