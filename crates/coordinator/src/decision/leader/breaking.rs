//! Logs a [break](crate::decision::breaks) for each loss that the group has gone on from.

use super::{Context, DecisionLeader};
use crate::decision::breaks::{Break, Breaks};
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

pub struct Breaking {
    /// With those that are on their way to the log.
    breaks: Breaks,
    /// The batch of timestamps that will end the open one.
    batch: Option<u64>,
}

impl Breaking {
    pub fn new(logged: &Breaks) -> Self {
        Self { breaks: logged.clone(), batch: None }
    }
}

impl DecisionLeader {
    pub(super) fn log_breaks(&mut self, cx: &mut Context) {
        while let Some(loss) = self.breaking.breaks.unlogged(cx.replica) {
            self.propose_break(Break::Begins(loss));
        }
        if self.breaking.breaks.is_open() {
            let timestamp_client = &mut cx.shared.timestamp_client;
            let batch = *self.breaking.batch.get_or_insert_with(|| timestamp_client.order());
            if timestamp_client.newest_batch() >= batch {
                self.propose_break(Break::Ends(timestamp_client.issued()));
            }
        }
    }

    fn propose_break(&mut self, record: Break) {
        self.breaking.breaks.apply(record);
        self.breaking.batch = None;
        self.proposals.push(&Record::Break(record), cost::VISIT);
    }
}
