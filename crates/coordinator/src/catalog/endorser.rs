//! Which of its leader's ranges a follower may [endorse](ledgerline_protocol::endorsement).

use ledgerline_model::Timestamp;
use ledgerline_protocol::endorsement::Range;
use ledgerline_protocol::probe;
use ledgerline_replica::Replica;

#[derive(Default)]
pub struct Endorser {
    highest: Timestamp,
}

impl Endorser {
    pub fn endorses(&mut self, range: Range, replica: &Replica) -> bool {
        let term = range.first.term();
        if replica.term() != Some(term) {
            return false;
        } else if self.highest.term() == term && range.first <= self.highest {
            probe!("a range comes to a follower after a higher one");
            return false;
        } else if replica.last_index() > range.logged {
            probe!("a range comes to a follower after a later entry");
            return false;
        }
        self.highest = range.last;
        true
    }
}
