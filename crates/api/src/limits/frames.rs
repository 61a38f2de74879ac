//! Counts the frames of data in a connection's input, since the HTTP/2 library does not say how many it holds.
//!
//! Each frame that waits takes a slot, and a connection never gives its slots back. So it pays for the most
//! that have ever waited. One that cannot is not read until fewer do. No token may have all the slots, and while
//! they are short, a connection that has had some for long is asked to close.

use std::{sync::Arc, time::Duration};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Over all connections. A slot has about 250 bytes, in a table that grows by doubling.
pub const SLOTS: usize = (128 << 20) / 512;
/// For the connections of one token.
pub const TOKEN_SLOTS: usize = SLOTS / 4 * 3;
/// A connection keeps its slots for this long, and then for as long again each time that they are ample.
pub const LOAN: Duration = Duration::from_secs(60);
/// So many are part of what any connection is reckoned to hold.
const FREE_SLOTS: usize = 256;
/// One whole read brings fewer frames than this.
const AMPLE_SLOTS: usize = 8_192;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
const RST_STREAM: u8 = 3;

/// Whether a whole read could be paid for, out of all the slots and out of a token's `own`.
pub fn are_ample(shared: &Semaphore, own: &Semaphore) -> bool {
    shared.available_permits().min(own.available_permits()) >= AMPLE_SLOTS
}

/// The slots that one connection has paid for, to both.
#[derive(Default)]
pub struct Slots(Option<[OwnedSemaphorePermit; 2]>);

impl Slots {
    /// How many more it needs for so many frames.
    pub fn lacking(&self, frames: usize) -> usize {
        frames.saturating_sub(FREE_SLOTS + self.0.as_ref().map_or(0, |[it, _]| it.num_permits()))
    }

    pub fn buy(&mut self, count: usize, shared: &Arc<Semaphore>, own: &Arc<Semaphore>) -> bool {
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_many_owned(count as u32).ok();
        let Some(more) = take(own).and_then(|own| Some([take(shared)?, own])) else { return false };
        match &mut self.0 {
            Some(paid) => paid.iter_mut().zip(more).for_each(|(paid, more)| paid.merge(more)),
            None => self.0 = Some(more),
        }
        true
    }
}

#[derive(Default)]
pub struct Counts {
    /// Other than empty ones.
    pub data: usize,
    pub resets: usize,
}

pub enum Frames {
    /// So much of the preface has come.
    Preface(usize),
    Header([u8; HEADER_BYTES], usize),
    /// So much of it is left.
    Payload(usize),
    Http1,
}

impl Default for Frames {
    fn default() -> Self {
        Self::Preface(0)
    }
}

impl Frames {
    /// The frames that have the end of their header in these next bytes.
    pub fn count(&mut self, mut bytes: &[u8]) -> Counts {
        let mut counts = Counts::default();
        while let [byte, ..] = *bytes {
            let mut used = 1;
            match self {
                Self::Http1 => break,
                Self::Preface(at) if PREFACE[*at] != byte => *self = Self::Http1,
                Self::Preface(at) if *at + 1 < PREFACE.len() => *at += 1,
                Self::Preface(_) => *self = Self::Payload(0),
                Self::Payload(0) => *self = Self::Header([byte; HEADER_BYTES], 1),
                Self::Payload(left) => {
                    used = bytes.len().min(*left);
                    *left -= used;
                }
                Self::Header(header, at) if *at + 1 < HEADER_BYTES => {
                    header[*at] = byte;
                    *at += 1;
                }
                Self::Header([high, middle, low, kind, ..], _) => {
                    let length = u32::from_be_bytes([0, *high, *middle, *low]) as usize;
                    counts.data += usize::from(*kind == DATA && length > 0);
                    counts.resets += usize::from(*kind == RST_STREAM);
                    *self = Self::Payload(length);
                }
            }
            bytes = &bytes[used..];
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_of_data_are_counted_however_the_input_is_cut() {
        let frame = |kind, length: u16| {
            let [high, low] = length.to_be_bytes();
            [vec![0, high, low, kind, 0, 0, 0, 0, 1], vec![0; length.into()]].concat()
        };
        let frames = [frame(4, 0), frame(0, 1), frame(0xee, 40), frame(0, 0), frame(0, 300)];
        for (start, expected) in [(PREFACE, 2), (b"POST / HTTP/1.1\r\n\r\n", 0)] {
            let bytes = [start, &frames.concat()].concat();
            for size in 1..=bytes.len() {
                let mut frames = Frames::default();
                assert_eq!(
                    bytes.chunks(size).map(|it| frames.count(it).data).sum::<usize>(),
                    expected
                );
            }
        }
    }
}
