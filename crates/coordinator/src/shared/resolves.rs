//! Gathers the `resolve` calls that a gateway forwards in one turn, so that a leader can cancel their ids in bulk.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::{Credential, Message, Request, RequestId, Resolves, TxnKey, work};

use super::{Shared, budget::cost};

/// At most one request for each decision group. It is empty between turns.
#[derive(Default)]
pub struct Gathering(BTreeMap<GroupId, Gathered>);

struct Gathered {
    leader: NodeId,
    resolves: Resolves,
    /// The longest. A leader uses it only to give up on reading its disk.
    timeout: Duration,
}

impl Shared {
    pub fn gather_resolve(
        &mut self,
        leader: NodeId,
        call: (RequestId, TxnKey),
        token: Option<Credential>,
        timeout: Duration,
    ) {
        work::charge(cost::VISIT);
        let group = self.topology.decision_group_of(call.1.id);
        let has_no_room = |it: &Gathered| {
            (it.leader, it.resolves.token) != (leader, token)
                || it.resolves.calls.len() == Resolves::MOST
        };
        if self.resolves.0.get(&group).is_some_and(has_no_room) {
            self.send_resolves(group);
        }
        let resolves = Resolves { token, calls: Vec::new() };
        let it = self.resolves.0.entry(group).or_insert(Gathered { leader, resolves, timeout });
        it.resolves.calls.push(call);
        it.timeout = it.timeout.max(timeout);
    }

    /// To be called in each turn, and before the group's ping, which says that they are on their way.
    pub fn send_resolves(&mut self, group: GroupId) {
        let Some(Gathered { leader, resolves, timeout }) = self.resolves.0.remove(&group) else {
            return;
        };
        let (first, txn) = resolves.calls[0];
        let request = match resolves.calls.len() {
            1 => Request::Resolve(txn, resolves.token),
            _ => Request::Resolves(resolves.into()),
        };
        self.send(leader, Message::Request(first, request, timeout));
    }
}
