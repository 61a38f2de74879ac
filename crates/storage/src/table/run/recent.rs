//! The few blocks of a run that were unpacked last, and where its last seek ended.
//!
//! A party's seats lie side by side, and the next party's follow. Without this, each seat would have the same
//! block found, read, checked, unpacked and searched from its beginning. See `journal/a-busy-shard-leader.md`.
//!
//! They serve for one turn. Later lookups go to the file again, and so show a leader that its disk is failing.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use super::Reader;

/// Buyers of one block of seats are spread over three or four by the time that their puts arrive.
const BLOCKS: usize = 8;
/// A larger block has large rows, whose neighbours are seldom wanted.
const LARGEST_BYTES: usize = 16 << 10;

/// A block's rows.
pub type Block = Arc<Vec<u8>>;

#[derive(Default)]
pub struct Recent {
    /// With their numbers, which also choose their slots.
    blocks: RefCell<[Option<(usize, Block)>; BLOCKS]>,
    /// The table's turn in which they were unpacked.
    pub turn: Cell<usize>,
    pub last_seek: Cell<Option<Sought>>,
}

/// A row that has no row of the same key before it.
#[derive(Clone, Copy)]
pub struct Sought {
    pub family: u64,
    pub block: usize,
    pub offset: usize,
}

impl Recent {
    pub fn get(&self, number: usize) -> Option<Block> {
        let blocks = self.blocks.borrow();
        blocks[number % BLOCKS].as_ref().filter(|it| it.0 == number).map(|it| it.1.clone())
    }

    /// Returns how many bytes that has freed.
    pub fn clear(&self) -> usize {
        self.blocks.take().iter().flatten().map(|it| it.1.len()).sum()
    }
}

impl Reader {
    pub(super) fn keep_block(&self, number: usize, block: &Block) {
        if let Some(recent) = self.recent().filter(|_| block.len() <= LARGEST_BYTES) {
            let old = recent.blocks.borrow_mut()[number % BLOCKS].replace((number, block.clone()));
            self.count_kept(block.len(), old.map_or(0, |it| it.1.len()));
        }
    }
}
