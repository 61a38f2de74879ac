//! How large a run's blocks are, and how they are compressed. A block ends with a byte that names its packing.

use ledgerline_protocol::work;

use crate::Packing;

#[derive(Clone, Copy)]
pub struct BlockSpec {
    /// See [`Tuning::block_bytes`](ledgerline_protocol::Tuning::block_bytes).
    pub usual_bytes: usize,
    pub aim: Aim,
}

/// What a run is written for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// The table is read often.
    Lookups,
    /// Its newest rows, while it is seldom read, as on any follower. Those are the first to be read after a takeover.
    /// Small rows are then read by the thousand, and tight blocks of them would save few bytes for their time.
    Standby,
    /// The table is seldom read, or its disk is cramped.
    Size,
}

/// In a table whose rows are larger on average, lookups are few for its size.
const SMALL_ROW_BYTES: usize = 256;
/// A tight block of large rows is this many times the usual size. That saves a quarter of the time to make it.
const LARGE_FACTOR: usize = 4;
/// A lookup copies and unpacks a whole block for one row. Less than this would take much more memory for indexes.
const LOOKUP_BYTES: usize = 2 << 10;

impl BlockSpec {
    /// Whether to end a block early, since another family begins. A scan of a large family still gets full ones.
    pub fn ends_between_families(self, bytes: usize) -> bool {
        self.aim == Aim::Lookups && bytes >= LOOKUP_BYTES
    }

    pub fn is_full(self, bytes: usize, rows: usize) -> bool {
        bytes
            >= match self.aim {
                // A lookup reads, checks, unpacks and searches a whole block for one row.
                Aim::Lookups => self.usual_bytes / 2,
                _ if bytes > rows * SMALL_ROW_BYTES => self.usual_bytes * LARGE_FACTOR,
                _ => self.usual_bytes,
            }
    }

    /// `stored` is the same block as another run has it, if one does.
    pub fn compress(self, block: &[u8], rows: usize, stored: Option<&[u8]>, file: &mut Vec<u8>) {
        let packing = match self.aim {
            Aim::Lookups => Packing::Quick,
            Aim::Standby if block.len() <= rows * SMALL_ROW_BYTES => Packing::Quick,
            Aim::Standby | Aim::Size => Packing::Tight,
        };
        if let Some(stored) = stored.filter(|it| Packing::of(it) == packing) {
            return file.extend_from_slice(stored);
        }
        packing.pack(block, file);
        file.push(u8::from(packing == Packing::Tight));
    }
}

/// The block must have passed its checksum.
pub fn decompress(block: &[u8]) -> Vec<u8> {
    unpack(&block[..block.len() - 1])
}

/// The same for a chunk of a value log.
pub fn unpack(packed: &[u8]) -> Vec<u8> {
    let rows = Packing::unpack(packed);
    work::charge(match Packing::of(packed) {
        Packing::Quick => rows.len() as u64 / 2,
        Packing::Tight | Packing::Chunked { .. } => 2_000 + 2 * rows.len() as u64,
    });
    rows
}
