//! Which leader gave each of a decision group's outcomes. A [tally](ledgerline_protocol::tally) names the leader of the
//! last outcome that it counts, so a log that has reached the same count by other outcomes does not pass for the same.

use std::collections::VecDeque;

use ledgerline_protocol::Nonce;
use serde::{Deserialize, Serialize};

/// Each takes about 25 bytes of a checkpoint. An earlier tally is judged by its count alone.
const MOST: usize = 1_024;

/// In the order of the log: each leader, with the count before its first outcome.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Authors(VecDeque<(u64, Nonce)>);

impl Authors {
    pub fn push(&mut self, count: u64, leader: Nonce) {
        self.0.pop_back_if(|it| it.0 == count);
        self.0.push_back((count, leader));
        self.0.drain(..self.0.len().saturating_sub(MOST));
    }

    /// No author is known up to this count. `None` if none is known at all.
    pub fn start(&self) -> Option<u64> {
        self.0.front().map(|it| it.0)
    }

    /// The leader that raised the count to this one. Beyond the log's end, the last leader.
    pub fn of(&self, count: u64) -> Option<Nonce> {
        let earlier = self.0.partition_point(|it| it.0 < count);
        Some(self.0[earlier.checked_sub(1)?].1)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::Term;

    use super::*;

    fn leader(life: u64) -> Nonce {
        Nonce { life, term: Term(1), unix_ms: 0 }
    }

    #[test]
    fn each_count_has_the_leader_that_reached_it() {
        let mut authors = Authors::default();
        [(5, 1), (7, 2), (7, 3)].into_iter().for_each(|it| authors.push(it.0, leader(it.1)));
        let lives = [5, 6, 7, 8, u64::MAX].map(|count| authors.of(count).map(|it| it.life));
        assert_eq!(lives, [None, Some(1), Some(1), Some(3), Some(3)]);
    }

    #[test]
    fn only_the_latest_leaders_are_kept() {
        let mut authors = Authors::default();
        (0..MOST as u64 + 2).for_each(|it| authors.push(it, leader(it)));
        assert_eq!(authors.start(), Some(2));
        assert_eq!([authors.of(2), authors.of(3)], [None, Some(leader(2))]);
    }
}
