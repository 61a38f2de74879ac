//! A split-block Bloom filter: one cache line says that a run does not have a key or a family.
//!
//! A name's bits all lie in one *line* of the filter, so a lookup needs only the page with that line.

/// About one false hit in two hundred.
const BITS_PER_NAME: usize = 12;
pub const LINE_BYTES: usize = 32;

pub fn hash(name: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name)
}

pub fn build(hashes: &[u64]) -> Vec<u8> {
    let mut filter = vec![0; (hashes.len() * BITS_PER_NAME / 8 + 1).next_multiple_of(LINE_BYTES)];
    for &hash in hashes {
        let at = line_of(hash, filter.len());
        std::iter::zip(&mut filter[at..], mask(hash)).for_each(|(byte, bits)| *byte |= bits);
    }
    filter
}

/// The offset of the name's line in a filter of that size.
pub fn line_of(hash: u64, filter_bytes: usize) -> usize {
    (((hash >> 32) * (filter_bytes / LINE_BYTES) as u64) >> 32) as usize * LINE_BYTES
}

/// `line` begins with the name's line.
pub fn may_hold(line: &[u8], hash: u64) -> bool {
    let line = line.first_chunk::<LINE_BYTES>().expect("a page is whole lines");
    std::iter::zip(line, mask(hash)).fold(0, |missing, (byte, bits)| missing | bits & !byte) == 0
}

/// One bit in each of a line's eight words.
fn mask(hash: u64) -> [u8; LINE_BYTES] {
    let choices = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
    let words: [_; 8] =
        std::array::from_fn(|word| (1u32 << ((choices >> (word * 5)) % 32)).to_le_bytes());
    words.as_flattened().try_into().expect("eight words")
}
