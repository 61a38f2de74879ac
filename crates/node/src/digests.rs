//! Operators who are waiting for a digest. It reads the whole table, so a job does it.

use std::collections::BTreeMap;

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::{Moment, RequestId};

/// A digest can outlast its request, and the operator then asks again. The earliest are forgotten.
const MOST_ASKERS: usize = 16;

/// A request, and the coordinator that passed it on, if one did.
#[derive(Clone, Copy)]
pub struct Asker {
    pub id: RequestId,
    pub via: Option<NodeId>,
    pub deadline: Moment,
}

/// One job at a time for each replica. Whoever asks meanwhile gets its result too.
#[derive(Default)]
pub struct Digests(BTreeMap<GroupId, Vec<Asker>>);

impl Digests {
    /// Returns whether a job must be started, and an asker that there is no more room for.
    pub fn join(&mut self, group: GroupId, asker: Asker) -> (bool, Option<Asker>) {
        let askers = self.0.entry(group).or_default();
        askers.push(asker);
        (askers.len() == 1, (askers.len() > MOST_ASKERS).then(|| askers.remove(0)))
    }

    pub fn finish(&mut self, group: GroupId) -> Vec<Asker> {
        self.0.remove(&group).unwrap_or_default()
    }
}
