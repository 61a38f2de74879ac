//! Which replicas are *cramped*, and which nodes have room for them.
//!
//! A cramped replica must delete its table to copy another, or is new and has no room for one, so it would rather be
//! moved. The other nodes are asked for their room only while there is one.
//! All of it goes by the [census](super::census)'s rounds, and soon expires.

use std::collections::BTreeMap;

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::CensusRound;

/// A word outlasts the loss of the next few, and a distant node's round trip.
const FRESH_ROUNDS: u64 = 10;

pub struct Rooms {
    round: CensusRound,
    needs: BTreeMap<(GroupId, NodeId), Word>,
    rooms: BTreeMap<NodeId, Word>,
}

struct Word {
    round: u64,
    bytes: u64,
}

impl Rooms {
    pub fn new(round: CensusRound) -> Self {
        Self { round, needs: BTreeMap::new(), rooms: BTreeMap::new() }
    }

    pub fn begin_round(&mut self, round: CensusRound) {
        self.round = round;
        self.needs.retain(|_, word| word.round + FRESH_ROUNDS > round.number);
        self.rooms.retain(|_, word| word.round + FRESH_ROUNDS > round.number);
    }

    pub fn note_need(&mut self, from: NodeId, round: CensusRound, group: GroupId, bytes: u64) {
        self.needs.extend(self.word(round, bytes).map(|word| ((group, from), word)));
    }

    pub fn note_room(&mut self, from: NodeId, round: CensusRound, bytes: u64) {
        self.rooms.extend(self.word(round, bytes).map(|word| (from, word)));
    }

    pub fn has_needs(&self) -> bool {
        !self.needs.is_empty()
    }

    pub fn is_cramped(&self, group: GroupId, holder: NodeId) -> bool {
        self.needs.contains_key(&(group, holder))
    }

    /// Whether the holder's replica is cramped, and would not be on that node.
    pub fn would_fit(&self, group: GroupId, holder: NodeId, to: NodeId) -> bool {
        let words = self.needs.get(&(group, holder)).zip(self.rooms.get(&to));
        words.is_some_and(|(need, room)| need.bytes <= room.bytes)
    }

    fn word(&self, round: CensusRound, bytes: u64) -> Option<Word> {
        let age = self.round.number.checked_sub(round.number)?;
        let is_fresh = round.nonce == self.round.nonce && age < FRESH_ROUNDS;
        is_fresh.then_some(Word { round: round.number, bytes })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Nonce;

    use super::*;

    #[test]
    fn only_fresh_words_to_this_leader_count() {
        let round = |life, number| {
            let nonce = Nonce { life, term: Default::default(), unix_ms: 0 };
            CensusRound { nonce, number }
        };
        let (group, holder, spare) = (GroupId(2), NodeId(3), NodeId(9));
        let mut rooms = Rooms::new(round(1, 20));
        rooms.note_need(holder, round(1, 20), group, 100);
        let words = [(round(2, 20), 100), (round(1, 21), 100), (round(1, 10), 100)];
        for (round, bytes) in words.into_iter().chain([(round(1, 20), 99)]) {
            rooms.note_room(spare, round, bytes);
            assert!(!rooms.would_fit(group, holder, spare));
        }
        rooms.note_room(spare, round(1, 19), 100);
        assert!(rooms.would_fit(group, holder, spare));
        rooms.begin_round(round(1, 30));
        assert!(!rooms.has_needs());
    }
}
