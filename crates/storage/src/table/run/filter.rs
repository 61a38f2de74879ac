//! A split-block Bloom filter: one cache line says that a run does not have a key or a family.
//!
//! A name's bits all lie in one *line* of the filter, so a lookup needs only the page with that line.

use std::ops::RangeInclusive;

/// From about one false hit in two hundred, to one in five thousand. Each costs the read of a block, and a
/// table of large rows has many layers to ask, but can afford more bits.
const BITS_PER_NAME: RangeInclusive<usize> = 12..=24;
/// Within that range, a filter is this many times smaller than its run's blocks (guessed).
const BLOCK_BYTES_PER_BYTE: usize = 64;
pub const LINE_BYTES: usize = 32;

pub fn hash(name: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name)
}

pub fn build(hashes: &[u64], blocks_bytes: usize) -> Vec<u8> {
    let [least, most] =
        [BITS_PER_NAME.start(), BITS_PER_NAME.end()].map(|bits| hashes.len() * bits / 8);
    let bytes = (blocks_bytes / BLOCK_BYTES_PER_BYTE).clamp(least, most);
    let mut filter = vec![0; (bytes + 1).next_multiple_of(LINE_BYTES)];
    for &hash in hashes {
        crate::yielding::after(2);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_of_large_rows_has_far_fewer_false_hits() {
        let hashes = Vec::from_iter((0..110_000u64).map(|name| hash(&name.to_be_bytes())));
        let (held, others) = hashes.split_at(10_000);
        let [small, large] = [20, 250].map(|row_bytes| {
            let filter = build(held, held.len() * row_bytes);
            let is_hit = |hash: &&u64| may_hold(&filter[line_of(**hash, filter.len())..], **hash);
            assert!(held.iter().all(|hash| is_hit(&hash)));
            others.iter().filter(is_hit).count()
        });
        assert!(small < 700 && large < 40, "{small} and {large} of 100,000");
    }

    /// Filters are in users' runs. One that was read in another way would hide rows.
    #[test]
    fn the_bits_of_a_name_are_frozen() {
        let hashes = Vec::from_iter((0..100).map(|seat| hash(format!("seat-{seat}").as_bytes())));
        let filter = build(&hashes, 0);
        assert_eq!(
            (hashes[0], filter.len(), crate::checksum(&filter)),
            (0x11df_2cb6_d794_7b38, 160, 0x9f3a_0347)
        );
    }
}
