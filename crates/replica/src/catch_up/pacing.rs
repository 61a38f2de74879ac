//! Keeps what a replica fetches from jamming a slow link, which heartbeats and entries must share.
//!
//! Pieces of an entry, of an archive and of a table are asked for one at a time, at a [`Pace`] that suits the
//! link. A request is repeated in case it or its answer was lost. But on a slow link the answer may only be on
//! its way, and each repetition would put another behind it. So the sender remembers its [`Answers`].

use std::mem;

use raft::eraftpb;

use crate::{Member, Position, Replica, message::Message};

/// This takes 52 ms at 10 Mbit/s.
pub const FIRST_PIECE_BYTES: usize = 64 << 10;
/// The next piece is twice or half as large if the last took so much longer than the quickest.
const GROW_BELOW_TICKS: u64 = 2;
const SHRINK_ABOVE_TICKS: u64 = 4;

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

impl Replica {
    /// Whether a request needs no answer, because it crossed the last. Followers say little to each other, so
    /// this sends something small instead. If the peer hears that and asks again, it is answered.
    pub(crate) fn has_just_answered(&mut self, to: Member, answer: Large) -> bool {
        let is_on_its_way = self.links[to.0].answers.is_on_its_way(answer);
        if is_on_its_way {
            self.send(to, Message::Hello);
        }
        is_on_its_way
    }

    /// To be called for each of Raft's messages. Raft takes one that is dropped for lost.
    pub(crate) fn is_repeated_too_soon(&mut self, message: &eraftpb::Message) -> bool {
        let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
        let is_large = bytes > FIRST_PIECE_BYTES.min(self.tuning.chunk_bytes) / 2;
        let Some(to) = Member::from_raft(message.to).filter(|_| is_large) else { return false };
        let append = Large::Append { term: message.term, after_index: message.index };
        let answers = &mut self.links[to.0].answers;
        let is_on_its_way = answers.is_on_its_way(append);
        if !is_on_its_way {
            answers.note_sent(append, self.ticks);
        }
        is_on_its_way
    }

    pub(crate) fn send_answer(&mut self, to: Member, answer: Large, message: Message) {
        self.links[to.0].answers.note_sent(answer, self.ticks);
        self.send(to, message);
    }
}
