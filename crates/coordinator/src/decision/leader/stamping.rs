//! The attempts that have all their replies, and wait for a batch from the catalog.
//!
//! A commit's timestamp is asked for after its last vote. So it is above every commit that had been acknowledged
//! by then, and every read that missed one of its intents. The same batch has the votes' pledges cleared.
//!
//! It must also be above the group's last commit, so that the log is sorted by timestamp and a reader of
//! it knows that nothing earlier is to come. A commit waits for that only if batches have overtaken each other.

use std::collections::VecDeque;

use ledgerline_model::Timestamp;

use crate::shared::stamper::TimestampClient;

pub struct Stamping {
    /// The batch that each waits for, and its sequence number.
    waiting: VecDeque<(u64, u64)>,
    /// Those whose batch has left a pledge in doubt, each with the count of news at which it is due again.
    doubted: VecDeque<(u64, u64)>,
    /// No commit that is in the log, or on its way there, is above this.
    latest: Timestamp,
}

impl Stamping {
    /// `latest` is the highest timestamp in the group's log.
    pub fn new(latest: Timestamp) -> Self {
        Self { waiting: VecDeque::new(), doubted: VecDeque::new(), latest }
    }

    pub fn latest(&self) -> Timestamp {
        self.latest
    }

    pub fn stay_above(&mut self, watermark: Timestamp) {
        self.latest = self.latest.max(watermark);
    }

    /// Has [`pop_ready`](Self::pop_ready) name the attempt once a batch has come that is asked for from now on.
    pub fn await_batch(&mut self, sequence: u64, timestamp_client: &mut TimestampClient) {
        self.waiting.push_back((timestamp_client.order(), sequence));
    }

    /// Likewise once a pledge may have been cleared. The next batch asks the shard again, in case its answer is lost.
    pub fn await_clearing(&mut self, sequence: u64, timestamp_client: &mut TimestampClient) {
        if !timestamp_client.is_fetching() {
            timestamp_client.order();
        }
        self.doubted.push_back((timestamp_client.deposits.news() + 1, sequence));
    }

    /// An attempt whose batch has come. It may have ended meanwhile.
    pub fn pop_ready(&mut self, timestamp_client: &TimestampClient) -> Option<u64> {
        let has_come = |(batch, _): &mut (u64, u64)| *batch <= timestamp_client.newest_batch();
        let doubted = self.doubted.pop_front_if(|it| it.0 <= timestamp_client.deposits.news());
        doubted.or_else(|| self.waiting.pop_front_if(has_come)).map(|(_, sequence)| sequence)
    }

    /// The attempt that has so many before it in the queue for batches.
    pub fn upcoming(&self, before: usize) -> Option<u64> {
        self.waiting.get(before).map(|&(_, sequence)| sequence)
    }

    /// A timestamp for such an attempt. Only a catalog that has gone back gives any that is not `above` its votes.
    pub fn take(
        &mut self,
        above: Timestamp,
        timestamp_client: &mut TimestampClient,
    ) -> Option<Timestamp> {
        self.latest = timestamp_client.take_above(above.max(self.latest))?;
        Some(self.latest)
    }
}
