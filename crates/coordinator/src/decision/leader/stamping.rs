//! Which timestamp a commit may take, when that was fetched while its votes were under way.
//!
//! A timestamp that is asked for after the last vote is always safe, but costs a round trip. An
//! earlier one is just as good if it meets three conditions, and nearly every commit finds one:
//!
//! 1. It was asked for after the attempt began. So it is above every commit that had been
//!    acknowledged by then, and every read that had been answered.
//! 2. It is above every vote's [`above`](Vote::above). So it is above every read that missed one of
//!    the attempt's intents, and every commit that the attempt may depend on.
//! 3. It was asked for after every vote's [`observer`](Vote::observer) had arrived at its shard. That
//!    is a refusal, or a read at one of the shard's earlier leaders, which saw the keys unchanged and
//!    whose place in the order the shard does not know.
//!
//! No clock says what came after what. If this leader had heard of a shard's arrival number before it
//! ordered a batch, the batch was asked for after that arrival and all earlier ones.
//! `testing/models/timestamps.rs` shows what goes wrong without each condition.
//!
//! It must also be above the group's last commit, so that the log is sorted by timestamp and a reader of
//! it knows that nothing earlier is to come. A commit waits for that only if batches have overtaken each other.

use std::collections::BTreeSet;

use ledgerline_model::{ByGroup, GroupId, Term, Timestamp};
use ledgerline_protocol::{Vote, probe};

use crate::shared::stamper::{Bounds, TimestampClient};

/// A shard, and the term of the leader that a branch was sent to.
type ShardLeader = (GroupId, Term);

pub struct Stamping {
    /// Each shard's latest leader that has voted, and the latest arrival voted for.
    heard: ByGroup<(Term, u64)>,
    /// Attempts that have all their votes: the batch that each waits for, and its sequence number.
    waiting: BTreeSet<(u64, u64)>,
    /// No commit that is in the log, or on its way there, is above this.
    latest: Timestamp,
}

impl Stamping {
    /// `latest` is the highest timestamp in the group's log.
    pub fn new(latest: Timestamp) -> Self {
        Self { heard: ByGroup::default(), waiting: BTreeSet::new(), latest }
    }

    pub fn latest(&self) -> Timestamp {
        self.latest
    }

    pub fn stay_above(&mut self, watermark: Timestamp) {
        self.latest = self.latest.max(watermark);
    }

    /// A branch is being sent. Returns the latest arrival there that precedes the attempt's batch.
    pub fn note_sent(
        &self,
        to: ShardLeader,
        bounds: &mut Bounds,
        timestamp_client: &mut TimestampClient,
    ) -> u64 {
        let (shard, term) = to;
        bounds.batch = timestamp_client.order();
        let (heard_term, arrival) = self.heard[shard];
        if heard_term == term { arrival } else { 0 }
    }

    /// `heard` is what [`note_sent`](Self::note_sent) returned for the branch.
    pub fn note_vote(
        &mut self,
        (shard, term): ShardLeader,
        heard: u64,
        vote: &Vote,
        bounds: &mut Bounds,
        timestamp_client: &mut TimestampClient,
    ) {
        let latest = &mut self.heard[shard];
        *latest = (term, vote.arrival).max(*latest);
        bounds.above = bounds.above.max(vote.above);
        if vote.observer > heard {
            probe!("a commit needs a timestamp from after its vote");
            bounds.batch = timestamp_client.order();
        }
    }

    /// A timestamp for the attempt. Without one, [`pop_ready`](Self::pop_ready) will name it again.
    pub fn take_or_wait(
        &mut self,
        sequence: u64,
        bounds: Bounds,
        timestamp_client: &mut TimestampClient,
    ) -> Option<Timestamp> {
        let taken =
            timestamp_client.take(Bounds { above: bounds.above.max(self.latest), ..bounds });
        self.latest = taken.unwrap_or(self.latest);
        if taken.is_none() {
            let next = timestamp_client.newest_batch() + 1;
            if bounds.batch < next {
                probe!("a timestamp that was fetched ahead is too low");
                timestamp_client.order();
            }
            timestamp_client.hurry(bounds.batch.max(next));
            self.waiting.insert((bounds.batch.max(next), sequence));
        }
        taken
    }

    /// An attempt whose batch has come. It may have ended meanwhile.
    pub fn pop_ready(&mut self, timestamp_client: &TimestampClient) -> Option<u64> {
        self.waiting.first().filter(|(batch, _)| *batch <= timestamp_client.newest_batch())?;
        self.waiting.pop_first().map(|(_, sequence)| sequence)
    }
}
