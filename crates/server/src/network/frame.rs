//! How values are laid on a byte stream: a length, a CRC32C of the payload, then the payload.

use ledgerline_protocol::codec;
use serde::Serialize;

const HEADER_BYTES: usize = 8;
/// No frame is this long. It comes before one that holds a note about the connection, and no message.
const NOTE: [u8; 4] = [0xff; 4];
const NOTE_BYTES: usize = 256;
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

pub fn note(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(NOTE_BYTES);
    bytes.extend(NOTE);
    append(value, &mut bytes).expect("a note is small");
    bytes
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
