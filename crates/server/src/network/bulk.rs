//! The second queue to a peer, for what clients can cause in any amount.
//!
//! Reads, their answers and forwarded commits wait here, apart from the messages that end
//! transactions and keep leaders in office. They have a bound of their own, so that a backlog of
//! them never causes a vote, a finish or a heartbeat to be dropped. And a connection takes them
//! only when it has little else to write, so that those messages overtake the backlog.

use std::collections::VecDeque;

use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, Detour, Request, ToCoordinator, ToShard};
use serde::Serialize;

use super::frame::{self, BadFrame};

/// Messages are dropped while this much waits. It is room for several of the largest answers.
pub const BULK_BYTES: usize = 32 << 20;
/// Small frames are gathered into pieces of this size, so that each needs no buffer of its own.
pub const PIECE_BYTES: usize = 64 << 10;

pub fn is_bulk(message: &Message) -> bool {
    use protocol::Message::{Coordinator, Shard};
    matches!(message, Message::Bequest(..))
        || message.protocol().is_some_and(protocol::Message::is_pledged_read)
        || matches!(
            message.protocol(),
            Some(
                Shard(ToShard::Read(_))
                    | Coordinator(
                        ToCoordinator::Readings { .. }
                            | ToCoordinator::RelayRead(..)
                            | ToCoordinator::Timers(_)
                            | ToCoordinator::RelayedReadings { .. }
                    )
                    | protocol::Message::Request(_, Request::Commit(_), _)
                    | protocol::Message::Response(_, protocol::Response::Lent(_))
                    | protocol::Message::Succession(..)
                    | protocol::Message::Detour(Detour { is_bulk: true, .. })
            )
        )
}

#[derive(Default)]
pub struct BulkQueue {
    /// Each holds whole frames.
    pieces: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl BulkQueue {
    pub fn is_full(&self) -> bool {
        self.bytes >= BULK_BYTES
    }

    pub fn push(&mut self, message: &impl Serialize) -> Result<(), BadFrame> {
        let mut piece = self.pieces.pop_back_if(|it| it.len() < PIECE_BYTES).unwrap_or_default();
        let before = piece.len();
        let appended = frame::append(message, &mut piece);
        self.bytes += piece.len() - before;
        self.pieces.push_back(piece);
        appended
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        self.pieces.pop_front().inspect(|piece| self.bytes -= piece.len())
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_frames_share_a_piece_and_large_ones_fill_the_queue() {
        let (mut queue, large) = (BulkQueue::default(), "x".repeat(BULK_BYTES / 2));
        for message in ["a", "b", &large, &large] {
            assert!(!queue.is_full());
            queue.push(&message).unwrap();
        }
        assert!(queue.is_full());
        let frames = |piece: Vec<u8>| {
            let mut rest = &piece[..];
            std::iter::from_fn(|| frame::take(&mut rest, usize::MAX).unwrap()).count()
        };
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop()).map(frames)), [3, 1]);
        assert!(queue.is_empty() && !queue.is_full());
    }
}
