//! Reed-Solomon coding of a parcel. The first four pieces are its packed bytes, and the other eight are parity.

use std::{array, cell::RefCell};

use bytes::Bytes;
use ledgerline_storage::checksum;
use reed_solomon_simd::ReedSolomonEncoder;

use super::{NEEDED, ParcelId};
use crate::label::{BARE_BYTES, Label, PIECES};

/// The library promises the same parity in all its versions only for pieces that are a multiple of this.
const BLOCK_BYTES: usize = 64;
const PARITY: usize = PIECES - NEEDED;

thread_local! {
    /// It keeps its working space.
    static ENCODER: RefCell<ReedSolomonEncoder> =
        RefCell::new(ReedSolomonEncoder::new(NEEDED, PARITY, BLOCK_BYTES).expect("a valid code"));
}

/// By member: its entry, blank as far as the piece. So the thread that signs it copies no piece.
pub struct Coded([Vec<u8>; PIECES]);

impl Coded {
    pub fn new(packed: &[u8]) -> Self {
        let piece_bytes = piece_bytes(packed.len());
        let entry_with = |piece: &[u8]| {
            let mut entry = Vec::with_capacity(BARE_BYTES + piece_bytes);
            entry.resize(BARE_BYTES, 0);
            entry.extend_from_slice(piece);
            entry.resize(BARE_BYTES + piece_bytes, 0);
            entry
        };
        let mut quarters = packed.chunks(piece_bytes);
        let mut entries =
            Vec::from_iter((0..NEEDED).map(|_| entry_with(quarters.next().unwrap_or_default())));
        ENCODER.with_borrow_mut(|encoder| {
            encoder.reset(NEEDED, PARITY, piece_bytes).expect("a valid code");
            for entry in &entries {
                encoder.add_original_shard(&entry[BARE_BYTES..]).expect("of that size");
            }
            entries.extend(encoder.encode().expect("it has four").recovery_iter().map(entry_with));
        });
        Self(entries.try_into().expect("one for each member"))
    }

    pub fn checksums(&self) -> [u32; PIECES] {
        array::from_fn(|member| checksum(&self.0[member][BARE_BYTES..]))
    }

    /// Each member's entry, given the bare one.
    pub fn into_entries(self, bare: &[u8]) -> Box<[Bytes; PIECES]> {
        Box::new(self.0.map(|mut entry| {
            entry[..BARE_BYTES].copy_from_slice(bare);
            entry.into()
        }))
    }
}

pub struct Rebuilt {
    pub id: ParcelId,
    pub packed: Bytes,
    /// By member.
    pub entries: Box<[Bytes; PIECES]>,
}

pub fn piece_bytes(packed_bytes: usize) -> usize {
    packed_bytes.div_ceil(NEEDED).max(1).next_multiple_of(BLOCK_BYTES)
}

/// The packed parcel, from the pieces of at least four members. Each must match the label.
pub fn rebuild(label: &Label, pieces: &[(usize, Bytes)]) -> Vec<u8> {
    let own = pieces.iter().filter(|it| it.0 < NEEDED).cloned();
    let parity = pieces.iter().filter_map(|it| Some((it.0.checked_sub(NEEDED)?, &it.1)));
    let restored = reed_solomon_simd::decode(NEEDED, PARITY, own, parity).expect("four pieces");
    let quarters: [&[u8]; NEEDED] = array::from_fn(|member| {
        let given = pieces.iter().find(|it| it.0 == member);
        given.map_or_else(|| &restored[&member][..], |it| &it.1[..])
    });
    let is_right = (0..NEEDED).all(|member| label.is_piece_of(member, quarters[member]));
    assert!(is_right, "a parcel is rebuilt as it was made");
    let mut packed = quarters.concat();
    packed.truncate(label.packed_bytes as usize);
    packed
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parcel(bytes: usize) -> (Vec<u8>, Label, Box<[Bytes; PIECES]>) {
        let packed = Vec::from_iter((0..bytes).map(|at| (at * at / 7 + 1) as u8));
        let coded = Coded::new(&packed);
        let label = Label { number: 0, packed_bytes: bytes as u32, checksums: coded.checksums() };
        (packed, label, coded.into_entries(&[0; BARE_BYTES]))
    }

    fn rebuild_from(members: u32, label: &Label, entries: &[Bytes; PIECES]) -> Vec<u8> {
        let members = (0..PIECES).filter(|it| members >> it & 1 == 1);
        rebuild(label, &Vec::from_iter(members.map(|it| (it, entries[it].slice(BARE_BYTES..)))))
    }

    #[test]
    fn any_four_members_rebuild_a_parcel() {
        let (packed, label, entries) = parcel(1_000);
        for members in (0..1_u32 << PIECES).filter(|it| it.count_ones() == NEEDED as u32) {
            assert_eq!(rebuild_from(members, &label, &entries), packed, "{members:012b}");
        }
    }

    #[test]
    fn a_parcel_of_any_size_comes_back_and_each_piece_is_a_quarter() {
        for bytes in [0, 1, 63, 64, 65, 255, 256, 257, 100_001] {
            let (packed, label, entries) = parcel(bytes);
            assert!(entries.iter().all(|it| it.len() <= BARE_BYTES + bytes / 4 + BLOCK_BYTES));
            for members in [0x00f, 0xf00, 0x53a, 0xfff] {
                assert_eq!(rebuild_from(members, &label, &entries), packed, "{bytes}");
            }
        }
    }

    /// Disks keep pieces, and two builds share them. So other parity is a new cluster version.
    #[test]
    fn the_parity_is_what_it_has_always_been() {
        let checksums = parcel(1_000).1.checksums;
        assert_eq!(checksum(checksums.map(u32::to_le_bytes).as_flattened()), 4_172_179_569);
    }
}
