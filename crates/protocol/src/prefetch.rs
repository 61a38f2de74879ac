//! Asks the processor for memory that will be needed shortly.
//!
//! A node sleeps between short turns, so it finds nearly all of its memory cold. Misses that are asked
//! for together take little longer than one. These are only hints, and can change no result.

const LINE_BYTES: usize = 64;

/// All the memory of the value itself, but none that it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The addresses need not be valid.
#[inline]
pub fn prefetch_range(start: *const u8, bytes: usize) {
    let (mut line, end) = (start.map_addr(|it| it & !(LINE_BYTES - 1)), start.wrapping_add(bytes));
    while line < end {
        prefetch_line(line);
        line = line.wrapping_add(LINE_BYTES);
    }
}

#[inline]
#[allow(unsafe_code, unused_variables)]
fn prefetch_line(line: *const u8) {
    // SAFETY: neither instruction has any effect that a program can see, and neither faults at any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(line.cast());
    }
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags));
    }
}
