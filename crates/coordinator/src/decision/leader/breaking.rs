//! Logs a [break](crate::decision::breaks) for each loss that the group has gone on from.

use ledgerline_model::{Topology, layout::ClusterVersion};
use ledgerline_protocol::lending::AcceptedLoss;

use super::{Context, DecisionLeader};
use crate::decision::breaks::{Break, Breaks};
use crate::decision::outcomes::{Record, State};
use crate::shared::budget::cost;

/// The feed is kept for a day, so no cursor is from before an older loss. The second day allows for outages and clocks.
const RECENT_MS: u64 = 2 * 24 * 3_600 * 1_000;

pub struct Breaking {
    /// With those that are on their way to the log.
    breaks: Breaks,
    /// The batch of timestamps that will end the open one.
    batch: Option<u64>,
    /// The log may be from before it could have any: the cluster began then, and no outcome has been counted since.
    may_predate_breaks: bool,
}

impl Breaking {
    pub fn new(state: &State, topology: &Topology) -> Self {
        let began_without = topology.file().first_version < ClusterVersion::BREAKS;
        let may_predate_breaks = began_without && state.count == 0;
        Self { breaks: state.breaks.clone(), batch: None, may_predate_breaks }
    }

    fn waives(&self, it: AcceptedLoss, unix_ms: u64) -> bool {
        let is_old = unix_ms.saturating_sub(it.loss.unix_ms) >= RECENT_MS;
        self.may_predate_breaks && it.is_cleared && is_old
    }
}

impl DecisionLeader {
    pub(super) fn log_breaks(&mut self, cx: &mut Context) {
        while let Some(loss) = self.breaking.breaks.unlogged(cx.replica) {
            let is_waived = (cx.replica.accepted_losses())
                .any(|it| it.loss.id == loss && self.breaking.waives(it, cx.shared.clock.unix_ms));
            self.propose_break(if is_waived { Break::Waived(loss) } else { Break::Begins(loss) });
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

#[cfg(test)]
mod tests {
    use ledgerline_model::StoreKind;
    use ledgerline_model::cluster::{ClusterFile, StoreEntry};
    use ledgerline_model::loss::{Cause, Loss};

    use super::*;

    #[test]
    fn only_an_old_and_cleared_loss_of_a_log_that_could_have_no_breaks_is_waived() {
        let waives = |first_version, count, is_cleared, age_ms| {
            let first_version = ClusterVersion(first_version);
            let topology = Topology::new(ClusterFile { first_version, ..file() }).unwrap();
            let state = State { count, ..State::new(&topology) };
            let loss = Loss { id: 1, unix_ms: 5, cause: Cause::EmptyOrOldDisk };
            Breaking::new(&state, &topology).waives(AcceptedLoss { loss, is_cleared }, 5 + age_ms)
        };
        assert!(waives(14, 0, true, RECENT_MS));
        assert!(!waives(17, 0, true, RECENT_MS));
        assert!(!waives(14, 1, true, RECENT_MS));
        assert!(!waives(14, 0, false, RECENT_MS));
        assert!(!waives(14, 0, true, RECENT_MS - 1));
    }

    fn file() -> ClusterFile {
        let members = |group: &str| Vec::from([0, 1, 2].map(|member| format!("{group}{member}")));
        let store =
            StoreEntry { name: "s".into(), kind: StoreKind::Kv, shards: vec![members("s")] };
        ClusterFile::of_groups(members("c"), vec![members("c")], vec![store])
    }
}
