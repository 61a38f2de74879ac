//! A lookup never waits for the disk. It fails with a [`Miss`], and is made again once that is fetched.
//!
//! The system begins to read each piece at the moment that it is missed, so any number of reads are
//! under way at once. To fetch them is only to wait for those reads, which one thread can do for all.
//! The pieces are left in the page cache. If one is evicted too soon, the lookup misses again, unless
//! its request has [pinned](super::Pins) it.

use std::sync::{Arc, OnceLock, Weak};
use std::{fmt, ops::Range};

use super::Run;
use crate::{Fault, Job, Lane};

/// Pieces of runs that lookups need, and that are not in the page cache.
#[derive(Clone, Default)]
pub struct Miss(pub(super) Vec<Piece>);

#[derive(Clone)]
pub(super) struct Piece {
    pub run: Arc<Run>,
    pub extent: Range<u64>,
    /// Where its request wants it kept, if it does and has not ended.
    pub pin: Weak<OnceLock<Vec<u8>>>,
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

    pub(super) fn of(run: Arc<Run>, extent: Range<u64>) -> Self {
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
                    match piece.run.read_if_cached(piece.extent.clone()) {
                        Err(Fault::Miss(_)) => rest.push(piece),
                        bytes => keep(piece, bytes?),
                    }
                }
                for piece in rest {
                    keep(piece, piece.run.read_raw(piece.extent.start, piece.bytes())?);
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
        f.debug_list().entries(self.0.iter().map(|it| (it.run.info.name, &it.extent))).finish()
    }
}
