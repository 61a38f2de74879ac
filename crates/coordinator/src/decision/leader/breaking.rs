//! Logs a [break](crate::decision::breaks) for each loss that the group has gone on from.

use ledgerline_model::{Timestamp, layout::ClusterVersion};

use super::{Context, DecisionLeader};
use crate::decision::breaks::{Break, Breaks};
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

pub struct Breaking {
    /// With those that are on their way to the log.
    breaks: Breaks,
    /// The batch of timestamps that will end the open one.
    batch: Option<u64>,
    /// The losses that this leader knew to be cleared before the upgrade was finished.
    settled: Vec<u32>,
    /// What its replica then went by, which has yet to be logged.
    stopgap: Option<Timestamp>,
}

impl Breaking {
    pub fn new(logged: &Breaks) -> Self {
        Self { breaks: logged.clone(), batch: None, settled: Vec::new(), stopgap: None }
    }
}

impl DecisionLeader {
    pub(super) fn log_breaks(&mut self, cx: &mut Context) {
        if cx.shared.topology.layout().versions.active < ClusterVersion::BREAKS {
            let Some(stopgap) = cx.replica.lender.whole_after else { return };
            self.breaking.stopgap = Some(stopgap).filter(|&it| it > Timestamp::default());
            let cleared = cx.replica.accepted_losses().filter(|it| it.is_cleared);
            self.breaking.settled = cleared.map(|it| it.loss.id).collect();
            return;
        }
        if let Some(end) = self.breaking.stopgap.take().filter(|_| !self.breaking.breaks.is_open())
        {
            self.propose_break(Break::Ends(end));
        }
        while let Some(loss) = self.breaking.breaks.unlogged(cx.replica) {
            let is_settled = self.breaking.settled.contains(&loss);
            self.propose_break(if is_settled { Break::Waived(loss) } else { Break::Begins(loss) });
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
