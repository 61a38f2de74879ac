//! A decision leader's part in [closing](ledgerline_protocol::closing).
//!
//! Shards may have changed leader while the group was closed, and left no fence in its log. So once the group has ever
//! been closed, each of its leaders has the fences from the catalog before it commits anything.

use std::time::Duration;

use ledgerline_model::{ByGroup, Term, Timestamp, Topology};
use ledgerline_protocol::closing::AboutClosing;
use ledgerline_protocol::{Every, Fence, ToCoordinator};
use ledgerline_replica::Round;

use super::{Context, DecisionLeader};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

pub struct Reopening {
    /// The fences of every takeover that relied on an earlier closing are in the log, or on their way there.
    at: Timestamp,
    /// A shard is parked for a later one.
    is_wanted: bool,
    asking: Every,
    /// Each request waits for one. A leader without a majority would lift a closing that the shards still need.
    confirming: Option<Round>,
}

impl Default for Reopening {
    fn default() -> Self {
        Self {
            at: Timestamp::default(),
            is_wanted: false,
            confirming: None,
            asking: Every::new(ASK_AGAIN_AFTER),
        }
    }
}

impl Reopening {
    pub fn precedes(&self, closing: Timestamp) -> bool {
        self.at < closing
    }
}

impl DecisionLeader {
    pub fn handle_reopened(&mut self, at: Timestamp, fences: &ByGroup<Term>) {
        fences.iter().for_each(|(shard, &term)| self.recall_fence(shard, term));
        (self.reopening.at, self.reopening.is_wanted) = (at.max(self.reopening.at), false);
    }

    /// What to tell a leader that has parked this group for that closing, unless it is too soon to say.
    pub fn reopening_for(&mut self, fence: &Fence, closing: Timestamp) -> Option<Timestamp> {
        let is_too_soon = self.reopening.precedes(closing);
        self.reopening.is_wanted |= is_too_soon;
        let is_fenced = fence.leader.term < self.fences[fence.shard];
        (!is_too_soon && !is_fenced).then_some(self.reopening.at)
    }

    pub(super) fn ask_to_reopen(&mut self, cx: &mut Context) {
        let closing = cx.shared.timestamp_client.closing_of(self.group);
        let reopening = &mut self.reopening;
        if !reopening.is_wanted && !reopening.precedes(closing) {
            reopening.confirming = None;
        } else if reopening.confirming.is_none() && reopening.asking.is_due(cx.now) {
            reopening.confirming = Some(cx.replica.confirm());
        }
        if reopening.confirming.take_if(|round| *round <= cx.replica.confirmed()).is_some() {
            for member in cx.shared.topology.group(Topology::CATALOG).members {
                cx.shared.send(member, ToCoordinator::Closing(AboutClosing::Reopen(self.group)));
            }
        }
    }
}
