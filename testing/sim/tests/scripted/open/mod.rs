//! Bugs that are still open. Each test demands the right behaviour, and is expected to fail.
//!
//! Only a test's last assertion has the expected words. So one that no longer reaches its scene really fails.

mod archives;
mod clocks;
mod full_disks;
mod healing;
mod old_disks;
mod slowness;
mod trust;
mod waits;

use std::time::Duration;

use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, TxnId};
use ledgerline_protocol::Response;
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, Script};

const PROMISE: Duration = ms(5_000);
const COORDINATORS: [NodeId; 3] = [C0, C1, C2];
/// The groups of a cluster with one decision group.
const DECISION: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

impl Script {
    fn comes_true_within(
        &mut self,
        limit: Duration,
        mut is: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let deadline = self.now() + limit;
        while self.now() < deadline && !is(self) {
            self.run_for(ms(50));
        }
        self.now() < deadline
    }

    fn outcome_in_time(&mut self, id: TxnId) -> Option<Outcome> {
        let mut outcome = None;
        let is_in_time = self.comes_true_within(PROMISE, |script| {
            if let Some(Response::Decided(it)) = script.call(C0, Ask::Resolve(id), ms(1_000)) {
                outcome = Some(it);
            }
            outcome.is_some()
        });
        outcome.filter(|_| is_in_time)
    }

    /// Whether seats, and no other store, takes a write within the five seconds.
    fn sells_in_time(&mut self) -> bool {
        self.comes_true_within(PROMISE, |script| {
            let ask = script.transaction(vec![ops::put("block", "any", "")]);
            let response = script.call(C0, ask, ms(1_000));
            matches!(response, Some(Response::Decided(Outcome::Committed(_))))
        })
    }

    fn reboot_together(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.cluster.cut_power(node));
        nodes.iter().for_each(|&node| self.cluster.start(node));
    }
}
