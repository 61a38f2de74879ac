//! The entry of a [parcel](crate::parcels), the one kind that differs from member to member.
//!
//! After the usual header come [`PARCEL`], the [`Label`], and then the member's own piece, unless the entry is *bare*.
//! The piece is left out of every checksum that members compare. Otherwise it is sent, logged, sealed and cut as
//! any other bytes of an entry are.

use bytes::{Buf, BufMut, Bytes};
use ledgerline_storage::checksum;

/// A parcel has one for each member, so only groups of this size make any.
pub const PIECES: usize = 12;
/// Of every entry: see `content`.
pub const HEADER_BYTES: usize = 8;
/// No packing begins so: see [`Packing::of`](ledgerline_storage::Packing::of).
const PARCEL: [u8; 4] = [0xfe, 0xff, 0xff, 0xff];
/// All that comes before the piece.
pub const BARE_BYTES: usize = HEADER_BYTES + PARCEL.len() + 8 + 4 + 4 * PIECES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// Among the parcels of its term.
    pub number: u64,
    pub packed_bytes: u32,
    /// Of the pieces, by member.
    pub checksums: [u32; PIECES],
}

impl Label {
    /// `None` for any other kind of entry.
    pub fn of(entry: &[u8]) -> Option<Self> {
        let mut fields = fields_of(entry)?;
        let (number, packed_bytes) = (fields.get_u64_le(), fields.get_u32_le());
        Some(Self { number, packed_bytes, checksums: std::array::from_fn(|_| fields.get_u32_le()) })
    }

    pub fn write(&self, after_header: &mut Vec<u8>) {
        after_header.put_slice(&PARCEL);
        after_header.put_u64_le(self.number);
        after_header.put_u32_le(self.packed_bytes);
        self.checksums.iter().for_each(|&it| after_header.put_u32_le(it));
    }

    pub fn is_piece_of(&self, member: usize, piece: &[u8]) -> bool {
        self.checksums.get(member) == Some(&checksum(piece))
    }
}

fn fields_of(entry: &[u8]) -> Option<&[u8]> {
    entry.get(HEADER_BYTES..BARE_BYTES)?.strip_prefix(&PARCEL)
}

pub fn is_parcel(entry: &[u8]) -> bool {
    fields_of(entry).is_some()
}

/// What every member has alike, which is all of any entry but a parcel's.
pub fn bare(entry: &Bytes) -> Bytes {
    entry.slice(..bare_bytes(entry))
}

pub fn piece(entry: &Bytes) -> Option<Bytes> {
    Some(entry.slice(bare_bytes(entry)..)).filter(|it| !it.is_empty())
}

/// Of any entry, alike on every member.
pub fn entry_checksum(entry: &[u8]) -> u32 {
    checksum(&entry[..bare_bytes(entry)])
}

fn bare_bytes(entry: &[u8]) -> usize {
    if is_parcel(entry) { BARE_BYTES } else { entry.len() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_is_no_part_of_what_members_compare() {
        let label = Label { number: 7, packed_bytes: 9, checksums: [checksum(b"own"); PIECES] };
        let mut entry = vec![1; HEADER_BYTES];
        label.write(&mut entry);
        let (without, with) = (entry.clone().into(), [&entry[..], b"own"].concat().into());
        assert_eq!((bare(&with), Label::of(&with)), (Bytes::from(entry), Some(label)));
        assert_eq!([&with, &without].map(piece), [Some("own".into()), None]);
        assert_eq!(entry_checksum(&with), checksum(&without));
        assert!(label.is_piece_of(3, b"own") && !label.is_piece_of(3, b"other"));

        let other = Bytes::from(vec![0xff; 2 * BARE_BYTES]);
        assert_eq!((Label::of(&other), piece(&other), bare(&other)), (None, None, other));
    }
}
