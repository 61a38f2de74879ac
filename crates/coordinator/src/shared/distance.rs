//! Whether the shards are far away, by the quickest of their recent votes.
//!
//! The usual vote would not tell. That is also late where cores are short, which calls for the opposite remedy.

use std::time::Duration;

use ledgerline_model::{ByNode, NodeId};
use ledgerline_protocol::{AttemptId, Moment, timing::RESEND_AFTER};

/// With the wave's own writes, the quickest vote takes 1 ms on one machine, and 2 ms between virtual ones.
const FAR: Duration = Duration::from_micros(1_500);
/// Each slower vote adds this part to the estimate, which then doubles in about a second of full waves.
const FORGETTING_PART: u32 = 12_000;

#[derive(Default)]
pub struct Distance {
    /// One branch for each node, and when it left.
    timed: ByNode<Option<(AttemptId, Moment)>>,
    quickest: Duration,
}

impl Distance {
    pub fn note_branch(&mut self, to: NodeId, attempt: AttemptId, now: Moment) {
        self.timed[to].take_if(|(_, sent)| now - *sent > RESEND_AFTER);
        self.timed[to].get_or_insert((attempt, now));
    }

    pub fn note_reply(&mut self, from: NodeId, attempt: AttemptId, now: Moment) {
        if let Some((_, sent)) = self.timed[from].take_if(|it| it.0 == attempt) {
            let most = self.quickest + self.quickest.max(FAR / 2) / FORGETTING_PART;
            self.quickest = most.min(now - sent);
        }
    }

    pub fn is_far(&self) -> bool {
        self.quickest >= FAR
    }
}
