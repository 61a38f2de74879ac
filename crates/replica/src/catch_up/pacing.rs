//! Keeps what a replica fetches from jamming a slow link, which heartbeats and entries must share.
//!
//! Pieces of an entry, of an archive and of a table are asked for one at a time, at a [`Pace`] that suits the
//! link. A request is repeated in case it or its answer was lost. But on a slow link the answer may only be on
//! its way, and each repetition would put another behind it. So the sender remembers its [`Answers`].

use std::mem;

use crate::basics::Position;

/// This takes 52 ms at 10 Mbit/s.
pub const FIRST_PIECE_BYTES: usize = 64 << 10;
/// The next piece is twice or half as large if the last took so much longer than the quickest.
const GROW_BELOW_TICKS: u64 = 2;
const SHRINK_ABOVE_TICKS: u64 = 4;

/// Ticks without progress after which a request is repeated.
pub const REPEAT_TICKS: u32 = 8;
/// Another peer's runs are not the same, so a copy that has begun is not lightly given up: only
/// when its source has been silent for the shorter time, or has sent nothing of use for the longer.
/// Either is extended by the time that the copy has taken, which is what it would cost to begin again.
pub const SILENCE_TICKS: u32 = 40;
pub const ABANDON_TICKS: u32 = 400;

pub struct Pace {
    piece_bytes: usize,
    /// When the piece that is awaited was first asked for.
    asked_tick: Option<u64>,
    quickest_ticks: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self { piece_bytes: FIRST_PIECE_BYTES, asked_tick: None, quickest_ticks: u64::MAX }
    }
}

impl Pace {
    /// Returns how much to ask for.
    pub fn ask(&mut self, tick: u64) -> usize {
        self.asked_tick.get_or_insert(tick);
        self.piece_bytes
    }

    pub fn note_piece(&mut self, bytes: usize, tick: u64) {
        let ticks = tick - self.asked_tick.take().unwrap_or(tick);
        self.quickest_ticks = self.quickest_ticks.min(ticks);
        self.piece_bytes = match ticks - self.quickest_ticks {
            // The last piece of a file is short, and says nothing about a larger one.
            ..GROW_BELOW_TICKS => self.piece_bytes.max(2 * bytes),
            GROW_BELOW_TICKS..=SHRINK_ABOVE_TICKS => self.piece_bytes.min(bytes),
            _ => bytes / 2,
        }
        .max(FIRST_PIECE_BYTES);
    }
}

/// A message that can be large, and that may be sent more than once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Large {
    /// Raft repeats a probe for each heartbeat that is answered.
    Append {
        term: u64,
        after_index: u64,
    },
    Piece {
        entry: Position,
        offset: usize,
    },
    LogChunk {
        index: u64,
        offset: u64,
    },
    Offer {
        position: Position,
    },
    Chunk {
        run: u64,
        offset: u64,
    },
    Trail {
        index: u64,
        offset: u64,
    },
}

/// The last of each kind that went to one peer, each with its tick.
#[derive(Default)]
pub struct Answers {
    sent: Vec<(Large, u64)>,
    /// The latest of this replica's ticks that the peer had heard of, as of its last message.
    pub echo: u64,
}

impl Answers {
    /// A link keeps messages in order. So one is lost only if the peer has heard something later without it.
    pub fn is_on_its_way(&self, answer: Large) -> bool {
        self.sent.iter().any(|&(sent, tick)| sent == answer && tick >= self.echo)
    }

    pub fn note_sent(&mut self, answer: Large, tick: u64) {
        self.sent.retain(|(sent, _)| mem::discriminant(sent) != mem::discriminant(&answer));
        self.sent.push((answer, tick));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_double_while_that_adds_nothing_to_their_round_trip() {
        let mut pace = Pace::default();
        let sizes = [10, 10, 11, 13, 20, 20, 20, 20, 10].map(|ticks| {
            let bytes = pace.ask(0);
            pace.note_piece(bytes, ticks);
            bytes / FIRST_PIECE_BYTES
        });
        assert_eq!(sizes, [1, 2, 4, 8, 8, 4, 2, 1, 1]);
    }

    #[test]
    fn an_answer_is_lost_only_once_the_peer_has_heard_something_later() {
        let (mut answers, chunk) = (Answers::default(), |offset| Large::Chunk { run: 1, offset });
        answers.note_sent(chunk(0), 7);
        answers.echo = 7;
        assert_eq!([0, 100].map(|it| answers.is_on_its_way(chunk(it))), [true, false]);
        answers.echo = 8;
        assert!(!answers.is_on_its_way(chunk(0)));
    }
}
