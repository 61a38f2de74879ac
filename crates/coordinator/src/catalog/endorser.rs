//! Which of its leader's ranges a follower may [endorse](ledgerline_protocol::endorsement).

use ledgerline_model::Timestamp;
use ledgerline_protocol::endorsement::Range;
use ledgerline_protocol::probe;
use ledgerline_replica::Replica;

/// Far more than a catalog has under way while its disks work.
const LONGEST_TAIL: usize = 64;

#[derive(Default)]
pub struct Endorser {
    highest: Timestamp,
}

impl Endorser {
    /// What a leader sends with a range. No second life can replicate an entry in the place of an earlier one.
    pub fn tail_of(leader: &Replica) -> Vec<u32> {
        let indexes = (leader.committed_index() + 1..=leader.last_index()).rev();
        indexes.take(LONGEST_TAIL).map_while(|it| leader.checksum_at(it)).collect()
    }

    pub fn endorses(&mut self, range: Range, tail: &[u32], replica: &Replica) -> bool {
        let term = range.first.term();
        let differs = |(index, theirs)| replica.checksum_at(index).is_some_and(|it| it != theirs);
        if replica.term() != Some(term) {
            return false;
        } else if self.highest.term() == term && range.first <= self.highest {
            probe!("a range comes to a follower after a higher one");
            return false;
        } else if replica.last_index() > range.logged {
            probe!("a range comes to a follower after a later entry");
            return false;
        } else if (1..=range.logged).rev().zip(tail.iter().copied()).any(differs) {
            probe!("a range comes to a follower after another life's entry");
            return false;
        }
        self.highest = range.last;
        true
    }
}
