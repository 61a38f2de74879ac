//! The allocator: mimalloc, behind a cache for each thread that gives out first what was freed last.
//!
//! Mimalloc goes through all the free blocks of a page before it returns to one that was just freed. A
//! node that sleeps between short turns therefore has a cache miss in nearly every allocation, which was
//! a twelfth of a shard leader's time. See `journal/a-cold-leader.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::{cell::Cell, ptr};

use ledgerline_protocol::prefetch_range;
use mimalloc::MiMalloc;

const ALIGNMENT: usize = 16;
/// Enough for a table's block, or a page of a scan.
const LARGEST_BYTES: usize = 8 << 10;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).0 + 1;
/// About as many as a busy shard frees in a turn. A thread keeps 6.6 MiB at the very most.
const BLOCKS_PER_CLASS: usize = 1_024;
const BYTES_PER_CLASS: usize = 256 << 10;
/// Of the block that will be given out next, which may have been free since an earlier turn.
const PREFETCHED_BYTES: usize = 256;

pub struct Allocator;

/// Blocks of one size. The sizes go in steps of 16 bytes up to 128, and then in four steps to each
/// power of two. Mimalloc rounds up to the same, so nothing more is wasted.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= LARGEST_BYTES && layout.align() <= ALIGNMENT)
            .then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(bytes: usize) -> Self {
        let last_unit = bytes.saturating_sub(1) / ALIGNMENT;
        let shift = (last_unit | 4).ilog2() as usize - 2;
        Self(4 * shift + (last_unit >> shift))
    }

    const fn bytes(self) -> usize {
        let shift = (self.0 / 4).saturating_sub(1);
        ((self.0 - 4 * shift + 1) << shift) * ALIGNMENT
    }

    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes(), ALIGNMENT).expect("it is small")
    }
}

/// A stack of free blocks for each class.
struct Cache([Stack; CLASSES]);

/// Each block begins with the address of the next, so all the stacks together take ten cache lines.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more blocks it takes.
    room: Cell<usize>,
}

// Since Rust 1.93, an allocator may have a thread-local value with a destructor.
thread_local! {
    static CACHE: Cache = const { Cache::new() };
}

impl Cache {
    const fn new() -> Self {
        let mut stacks =
            [const { Stack { top: Cell::new(ptr::null_mut()), room: Cell::new(0) } }; CLASSES];
        let mut class = 0;
        while class < CLASSES {
            let blocks = BYTES_PER_CLASS / Class(class).bytes();
            stacks[class].room =
                Cell::new(if blocks < BLOCKS_PER_CLASS { blocks } else { BLOCKS_PER_CLASS });
            class += 1;
        }
        Self(stacks)
    }

    fn pop(&self, class: Class) -> Option<*mut u8> {
        let Stack { top, room } = &self.0[class.0];
        let block = Some(top.get()).filter(|it| !it.is_null())?;
        // SAFETY: `push` wrote an address there, and the block has been free since.
        top.set(unsafe { block.cast::<*mut u8>().read() });
        room.set(room.get() + 1);
        if !top.get().is_null() {
            prefetch_range(top.get(), class.bytes().min(PREFETCHED_BYTES));
        }
        Some(block)
    }

    /// Returns false if there is no room.
    ///
    /// # Safety
    ///
    /// As for [`give_back`].
    unsafe fn push(&self, class: Class, block: *mut u8) -> bool {
        let Stack { top, room } = &self.0[class.0];
        let Some(left) = room.get().checked_sub(1) else { return false };
        // SAFETY: the block is free, and every class has the size and the alignment for an address.
        unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
        room.set(left);
        true
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = self.pop(class) {
                // SAFETY: the block is free, and came from mimalloc with its class's layout.
                unsafe { MiMalloc.dealloc(block, class.layout()) };
            }
        }
    }
}

// These two are not inlined, because their thousands of copies would crowd the instruction cache.
#[inline(never)]
fn take(class: Class) -> *mut u8 {
    let cached = CACHE.try_with(|cache| cache.pop(class)).ok().flatten();
    // SAFETY: no class has a size of zero.
    cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.layout()) })
}

/// # Safety
///
/// The block must have come from [`take`] with this class, and must not be used again.
#[inline(never)]
unsafe fn give_back(class: Class, block: *mut u8) {
    if CACHE.try_with(|cache| unsafe { cache.push(class, block) }) != Ok(true) {
        // SAFETY: `take` had it from mimalloc with this layout.
        unsafe { MiMalloc.dealloc(block, class.layout()) };
    }
}

// SAFETY: a layout always has the same class, whose blocks are at least as large and as aligned. A block
// is in one cache only, and only while it is free. Layouts without a class go to mimalloc as they are.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        Class::of(layout).map_or_else(|| unsafe { MiMalloc.alloc(layout) }, take)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match Class::of(layout) {
            Some(class) => unsafe { give_back(class, block) },
            None => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(block) = Class::of(layout).map(take) else {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(bytes, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, bytes) },
            (from, to) if from == to => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, old.size().min(bytes));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{hint::black_box, thread};

    use super::*;

    #[test]
    fn every_size_has_the_smallest_class_that_holds_it() {
        for bytes in 1..=LARGEST_BYTES {
            let holds = |class: &Class| class.layout().size() >= bytes;
            assert!((0..CLASSES).map(Class).find(holds) == Some(Class::of_size(bytes)), "{bytes}");
        }
        let has_class =
            |bytes, to| Class::of(Layout::from_size_align(bytes, to).unwrap()).is_some();
        assert!(!has_class(LARGEST_BYTES + 1, 1) && !has_class(64, 32));
    }

    #[test]
    fn the_last_block_to_go_is_the_first_to_return_and_can_be_had_zeroed() {
        let first = black_box(vec![7_u8; 100]);
        let address = first.as_ptr().addr();
        drop(first);
        let next = black_box(vec![0_u8; 110]);
        assert_eq!((next.as_ptr().addr(), &next[..]), (address, &[0; 110][..]));
    }

    #[test]
    fn contents_survive_growing_shrinking_and_the_end_of_the_thread_that_made_them() {
        let mut vectors = vec![Vec::new(); 3 * BLOCKS_PER_CLASS];
        for bytes in [1, 16, 17, 130, 150, LARGEST_BYTES, LARGEST_BYTES + 1, 50_000, 200, 3] {
            let resize = |(fill, vector): (u8, &mut Vec<u8>)| {
                vector.reserve_exact(bytes.saturating_sub(vector.len()));
                vector.resize(bytes, fill);
                vector.shrink_to_fit();
            };
            thread::scope(|it| {
                drop(it.spawn(|| (0..=u8::MAX).cycle().zip(&mut vectors).for_each(resize)))
            });
            assert!(
                (0..=u8::MAX)
                    .cycle()
                    .zip(&vectors)
                    .all(|(fill, vector)| *vector == vec![fill; bytes])
            );
        }
    }
}
