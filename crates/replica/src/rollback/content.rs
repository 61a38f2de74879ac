//! What an entry holds: its leader's tag, the checksum of that leader's previous entry, and then the owner's
//! bytes, packed, if there are any. If they have an annex they are [`WITH_ANNEX`], the length of the packed main part in
//! four bytes, that part, and the packed annex. A parcel's entry has a [`Label`] instead.
//!
//! The first entry of a term is Raft's, and is empty. So two leaders of one term that have logged
//! nothing else have the same history, and neither need give way.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_model::Membership;
use ledgerline_protocol::codec;
use ledgerline_storage::{Packing, checksum};
use serde::{Deserialize, Serialize};

use crate::annex::{Annex, Proposal};
use crate::basics::Member;
use crate::label::{self, Label};

/// No packing begins so: see [`Packing::of`].
const WITH_ANNEX: [u8; 4] = [0xff; 4];

/// The sizes of entries that are packed tightly. A smaller one would seldom save a page of the log, and a larger
/// one would make its leader's turn long.
const TIGHT_BYTES: Range<usize> = 16 << 10..1 << 20;
/// A group with more members writes each entry so often that its disks fill up before its leader's thread does.
/// So these are packed tightly whatever is wanted. Entries grow just when the disks are behind.
const FEW_COPIES: usize = 5;
const TIGHT_BYTES_OF_MANY_COPIES: Range<usize> = TIGHT_BYTES.start..4 << 20;

/// Tells one leader of a term from another. Raft allows only one, but a majority of old disks elects a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag([u8; Tag::BYTES]);

impl Tag {
    const BYTES: usize = 4;
    const MEMBER_BITS: u32 = Membership::MOST.next_power_of_two().ilog2();

    /// A disk that is restored starts a new incarnation, which is random. A snapshot of memory keeps its
    /// incarnation, but hardly wins its election in the same millisecond each time that it is resumed.
    pub fn new(leader: Member, incarnation: u64, unix_ms: u64) -> Self {
        let random = checksum(&codec::encode(&(incarnation, unix_ms)));
        Self((random << Self::MEMBER_BITS | leader.0 as u32).to_le_bytes())
    }

    pub fn leader(self) -> Member {
        Member(usize::from(self.0[0]) % (1 << Self::MEMBER_BITS))
    }

    pub fn of(data: &[u8]) -> Option<Self> {
        data.first_chunk().copied().map(Self)
    }
}

/// Makes the entries of one term. Each covers the one before, so once two histories of a leader
/// have parted, no later entries of theirs are the same.
#[derive(Default)]
pub struct Author {
    tag: Tag,
    previous: u32,
}

impl Author {
    const HEADER_BYTES: usize = label::HEADER_BYTES;

    pub fn new(tag: Tag) -> Self {
        Self { tag, previous: 0 }
    }

    pub fn bare_entry(&mut self) -> Vec<u8> {
        self.sign(Draft::bare())
    }

    #[cfg(test)]
    pub fn entry_with(&mut self, owners: &[u8]) -> Vec<u8> {
        self.sign(Draft::new(&owners.to_vec().into(), Packing::Tight, 3))
    }

    pub fn sign(&mut self, Draft(mut entry): Draft) -> Vec<u8> {
        let header = [self.tag.0, self.previous.to_le_bytes()];
        entry[..Self::HEADER_BYTES].copy_from_slice(header.as_flattened());
        self.previous = checksum(&entry);
        entry
    }
}

/// An entry whose header is blank, so that any thread can make it.
pub struct Draft(Vec<u8>);

impl Draft {
    pub fn new(owners: &Proposal, wanted: Packing, copies: usize) -> Self {
        let packing = match owners.bytes() {
            _ if matches!(wanted, Packing::Chunked { .. }) => wanted,
            it if copies > FEW_COPIES && TIGHT_BYTES_OF_MANY_COPIES.contains(&it) => Packing::Tight,
            it if TIGHT_BYTES.contains(&it) => wanted,
            _ => Packing::Quick,
        };
        let Self(mut draft) = Self::bare();
        if owners.annex.is_empty() {
            packing.pack(&owners.main, &mut draft);
        } else {
            let mut main = Vec::new();
            packing.pack(&owners.main, &mut main);
            draft.extend([WITH_ANNEX, (main.len() as u32).to_le_bytes()].as_flattened());
            draft.extend(main);
            packing.pack(&owners.annex, &mut draft);
        }
        Self(draft)
    }

    /// Without a piece.
    pub fn of_parcel(label: &Label) -> Self {
        let Self(mut draft) = Self::bare();
        label.write(&mut draft);
        Self(draft)
    }

    fn bare() -> Self {
        Self(vec![0; Author::HEADER_BYTES])
    }
}

/// An entry with the same header.
pub fn replace(data: &[u8], owners: &Proposal) -> Vec<u8> {
    let Draft(mut entry) = Draft::new(owners, Packing::Tight, label::PIECES);
    entry[..Author::HEADER_BYTES].copy_from_slice(&data[..Author::HEADER_BYTES]);
    entry
}

/// The checksum of its leader's previous entry, unless that is the empty one that began the term.
pub fn previous(data: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*data.get(Tag::BYTES..)?.first_chunk()?)).filter(|&it| it != 0)
}

/// Their main part. `None` for an entry that a replica has logged for its own purposes.
pub fn owners(data: &[u8]) -> Option<Vec<u8>> {
    parts(data).map(|(main, _)| Packing::unpack(main))
}

/// All that follows the header.
pub fn packed(data: &[u8]) -> &[u8] {
    data.get(Author::HEADER_BYTES..).unwrap_or_default()
}

pub fn annex(data: &Bytes) -> Option<Annex> {
    Some(Annex::packed(data.slice_ref(parts(data)?.1?)))
}

/// The main part and the annex, both packed.
fn parts(data: &[u8]) -> Option<(&[u8], Option<&[u8]>)> {
    let owners =
        data.get(Author::HEADER_BYTES..).filter(|it| !it.is_empty() && !label::is_parcel(data))?;
    let Some(rest) = owners.strip_prefix(&WITH_ANNEX) else { return Some((owners, None)) };
    let (length, rest) = rest.split_first_chunk().expect("checksummed");
    let (main, annex) = rest.split_at(u32::from_le_bytes(*length) as usize);
    Some((main, Some(annex)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_of_twelve_packs_tightly_even_when_it_is_short_of_cores_or_its_disks_are_behind() {
        for (bytes, wanted) in [(100 << 10, Packing::Quick), (2 << 20, Packing::Tight)] {
            let packings = [5, 12].map(|copies| {
                Packing::of(
                    &Draft::new(&vec![7; bytes].into(), wanted, copies).0[Author::HEADER_BYTES..],
                )
            });
            assert_eq!(packings, [Packing::Quick, Packing::Tight]);
        }
    }

    #[test]
    fn an_annex_comes_back_whole_and_costs_nothing_until_it_is_first_read() {
        use ledgerline_protocol::work;

        for bytes in [1, 100 << 10, 5 << 20] {
            let proposal = Proposal { main: b"heads".into(), annex: vec![0xff; bytes] };
            let data = Author::default().sign(Draft::new(&proposal, Packing::Tight, 12)).into();
            let (annex, before) = (annex(&data).unwrap(), work::spent());
            assert_eq!((owners(&data), annex.is_packed()), (Some(proposal.main), true));
            assert_eq!([annex.clone().bytes(), annex.bytes()], [&proposal.annex[..]; 2]);
            assert_eq!(work::spent() - before, bytes as u64 / 2);
        }
        assert!(annex(&Author::default().entry_with(&[0xff; 9]).into()).is_none());
    }

    #[test]
    fn two_histories_of_one_leader_never_meet_again() {
        let [one, other] = [b"ann", b"bob"].map(|buyer| {
            let mut author = Author::default();
            [author.entry_with(buyer), author.bare_entry(), author.entry_with(b"eve")]
        });
        assert!(one.iter().zip(&other).all(|(a, b)| checksum(a) != checksum(b)));
        assert_eq!(one.map(|it| owners(&it)), [Some(b"ann".into()), None, Some(b"eve".into())]);
    }
}
