//! Messages that a leader is not ready for: during its takeover, or after a turn's worth.
//!
//! A branch may have to wait for the disk. A leader that took thousands in one turn, with a cold
//! cache, would fall silent for long enough to be deposed, and its successor would meet the same.

use std::collections::VecDeque;

use ledgerline_model::NodeId;
use ledgerline_protocol::{ToShard, codec, probe};

const TURN_MESSAGES: usize = 512;

#[derive(Default)]
pub struct Inbox {
    waiting: VecDeque<(NodeId, ToShard)>,
    waiting_bytes: usize,
    /// In this turn.
    taken: usize,
}

impl Inbox {
    /// Whether a message that has just arrived may be acted on at once.
    pub fn admits(&mut self) -> bool {
        self.waiting.is_empty() && self.take_one()
    }

    /// The oldest make room for it. Their senders have given up, or will send them again.
    pub fn defer(&mut self, from: NodeId, message: ToShard, most_bytes: usize) {
        while self.waiting_bytes > most_bytes && self.pop().is_some() {
            probe!("a shard's leader has too much waiting for it");
        }
        self.waiting_bytes += bytes(&message);
        self.waiting.push_back((from, message));
    }

    /// `None` ends the turn.
    pub fn next(&mut self) -> Option<(NodeId, ToShard)> {
        let next = if self.take_one() { self.pop() } else { None };
        if next.is_none() {
            self.taken = 0;
        }
        next
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    fn pop(&mut self) -> Option<(NodeId, ToShard)> {
        self.waiting.pop_front().inspect(|(_, message)| self.waiting_bytes -= bytes(message))
    }

    fn take_one(&mut self) -> bool {
        self.taken += 1;
        self.taken <= TURN_MESSAGES
    }
}

fn bytes(message: &ToShard) -> usize {
    size_of::<ToShard>() + codec::encoded_len(message)
}

#[cfg(test)]
mod tests {
    use std::iter;

    use ledgerline_model::GroupId;

    use super::*;

    #[test]
    fn a_flood_is_taken_in_order_over_several_turns() {
        let (mut inbox, mut turns) = (Inbox::default(), vec![Vec::new()]);
        for from in (0..1_112).map(NodeId) {
            match inbox.admits() {
                true => turns[0].push(from),
                false => inbox.defer(from, ToShard::Survey(GroupId(1)), usize::MAX),
            }
        }
        while !inbox.is_empty() {
            turns.push(iter::from_fn(|| inbox.next()).map(|(from, _)| from).collect());
        }
        assert_eq!(turns.iter().map(Vec::len).collect::<Vec<_>>(), [512, 0, 512, 88]);
        assert!(turns.concat().into_iter().eq((0..1_112).map(NodeId)));
        assert!(inbox.admits());
    }
}
