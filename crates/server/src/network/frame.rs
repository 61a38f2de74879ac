//! How values are laid on a byte stream: a length, a CRC32C of the payload, then the payload.

use ledgerline_protocol::codec;
use serde::{Serialize, Serializer, ser::SerializeTuple};

const HEADER_BYTES: usize = 8;
/// No frame is this long. It comes before one that holds a note about the connection, and no message.
const NOTE: [u8; 4] = [0xff; 4];
const NOTE_BYTES: usize = 256;
/// Enough for the note before each write, until there have been some hundred million.
const ROOM_BYTES: usize = 52;
/// Well above the largest message that the limits on a request allow.
pub const PAYLOAD_BYTES: usize = 64 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("a frame of {0} bytes is too large")]
    TooLarge(usize),
    #[error("a frame failed its checksum")]
    Checksum,
}

/// Leaves `bytes` as it was if the value is too large.
pub fn append(value: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), BadFrame> {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    codec::encode_into(value, bytes);
    let (header, payload) = bytes[start..].split_at_mut(HEADER_BYTES);
    let length = payload.len();
    if length > PAYLOAD_BYTES {
        bytes.truncate(start);
        return Err(BadFrame::TooLarge(length));
    }
    header[..4].copy_from_slice(&(length as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc_fast::crc32_iscsi(payload).to_le_bytes());
    Ok(())
}

/// Stands for the content of whole frames, by the checksums that they have already.
fn gist(mut frames: &[u8]) -> [u8; 8] {
    let mut gist = 0_u64;
    while let Some((header, rest)) = frames.split_first_chunk::<HEADER_BYTES>() {
        let header = u64::from_le_bytes(*header);
        gist = (gist.rotate_left(23) ^ header).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        frames = &rest[header as u32 as usize..];
    }
    gist.to_le_bytes()
}

pub fn note(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(NOTE_BYTES);
    bytes.extend(NOTE);
    append(value, &mut bytes).expect("a note is small");
    bytes
}

/// Begins empty `frames` with room for a note, so that they need not be moved once it is known.
pub fn leave_room_for_a_note(frames: &mut Vec<u8>) {
    if frames.is_empty() {
        frames.extend(NOTE.into_iter().chain([0; ROOM_BYTES - NOTE.len()]));
    }
}

/// `note` is given their [`gist`].
pub fn put_note_before<N: Serialize>(frames: &mut Vec<u8>, note: impl FnOnce(&[u8]) -> N) {
    let room = if is_note(frames) { ROOM_BYTES } else { 0 };
    let value = note(&gist(&frames[room..]));
    // Every build ignores what follows the value in a frame.
    let padding = room.saturating_sub(NOTE.len() + HEADER_BYTES + codec::encoded_len(&value));
    match self::note(&(value, Padding(padding))) {
        note if note.len() == room => frames[..room].copy_from_slice(&note),
        note => drop(frames.splice(..room, note)),
    }
}

struct Padding(usize);

impl Serialize for Padding {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut zeros = to.serialize_tuple(self.0)?;
        (0..self.0).try_for_each(|_| zeros.serialize_element(&0_u8))?;
        zeros.end()
    }
}

pub fn is_note(bytes: &[u8]) -> bool {
    bytes.starts_with(&NOTE)
}

/// Like [`take`], for bytes that begin with a note.
pub fn take_note<'a>(bytes: &mut &'a [u8]) -> Result<Option<&'a [u8]>, BadFrame> {
    let mut rest = &bytes[NOTE.len()..];
    Ok(take(&mut rest, NOTE_BYTES)?.inspect(|_| *bytes = rest))
}

/// Takes the first frame off `bytes` and returns its payload, unless it has not all arrived.
pub fn take<'a>(bytes: &mut &'a [u8], limit: usize) -> Result<Option<&'a [u8]>, BadFrame> {
    let Some((length, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(BadFrame::TooLarge(length));
    }
    let Some((checksum, rest)) = rest.split_first_chunk() else { return Ok(None) };
    let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if crc_fast::crc32_iscsi(payload) != u32::from_le_bytes(*checksum) {
        return Err(BadFrame::Checksum);
    }
    *bytes = rest;
    Ok(Some(payload))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::{super::hello::Hello, *};

    #[test]
    fn a_frame_is_taken_only_when_whole_and_undamaged() {
        let mut frame = Vec::new();
        append(&"a vote", &mut frame).unwrap();
        assert_eq!(take(&mut &frame[..], 100), Ok(Some(&codec::encode("a vote")[..])));
        assert_eq!(take(&mut &frame[..], 3), Err(BadFrame::TooLarge(7)));
        for cut in 0..frame.len() {
            assert_eq!(take(&mut &frame[..cut], 100), Ok(None));
        }
        for bit in 0..frame.len() * 8 {
            let mut damaged = frame.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(take(&mut &damaged[..], 100), Ok(Some(_))));
        }
    }

    #[test]
    fn a_note_of_any_size_goes_before_the_frames_whether_or_not_they_left_room() {
        for (has_room, length) in
            [true, false].into_iter().flat_map(|it| (0..80).map(move |n| (it, n)))
        {
            let (mut plain, mut frames, text) = (Vec::new(), Vec::new(), "n".repeat(length));
            append(&"a vote", &mut plain).unwrap();
            if has_room {
                leave_room_for_a_note(&mut frames);
            }
            frames.extend(&plain);
            put_note_before(&mut frames, |it| (it == gist(&plain), &text));
            let mut rest = &frames[..];
            let note = take_note(&mut rest).unwrap().expect("it is whole");
            assert!(is_note(&frames) && rest == plain);
            assert_eq!(codec::decode(note), Ok((true, &text[..])));
            assert!(!has_room || length > 38 || frames.len() == ROOM_BYTES + plain.len());
        }
    }

    #[test]
    fn the_gist_of_frames_changes_with_their_content_and_their_order() {
        let gists =
            [&["ann", "bob"][..], &["bob", "ann"], &["ann", "eve"], &["ann"], &[]].map(|it| {
                let mut frames = Vec::new();
                it.iter().for_each(|value| append(value, &mut frames).unwrap());
                gist(&frames)
            });
        assert_eq!(std::collections::BTreeSet::from(gists).len(), gists.len());
    }

    proptest! {
        /// However a stream is damaged, what is taken from it is what was sent, up to some point.
        #[test]
        fn a_damaged_stream_yields_only_frames_that_were_sent(
            sent in vec(vec(any::<u8>(), 0..300), 1..8),
            damage in vec((any::<Index>(), 1..=u8::MAX), 1..6),
            cut: Index,
        ) {
            let mut stream = Vec::new();
            sent.iter().for_each(|value| append(value, &mut stream).unwrap());
            damage.iter().for_each(|(at, bits)| *at.get_mut(&mut stream) ^= bits);
            let mut rest = &stream[..cut.index(stream.len() + 1)];
            let taken = std::iter::from_fn(|| take(&mut rest, PAYLOAD_BYTES).ok()?);
            for (at, payload) in taken.enumerate() {
                prop_assert_eq!(payload, codec::encode(&sent[at]));
            }
        }

        #[test]
        fn a_stranger_may_say_anything_in_place_of_hello(version in 0..3u8, rest: Vec<u8>) {
            let _ = Hello::decode(&[vec![version], rest].concat(), Default::default());
        }
    }
}
