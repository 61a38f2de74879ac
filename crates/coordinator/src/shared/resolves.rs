//! Gathers the `resolve` calls that a gateway forwards, so that a leader can cancel their ids in bulk.
//!
//! They go at the end of their turn, unless the last request with several is still unanswered. So requests grow as
//! the leader falls behind, and calls that come one at a time never wait.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::{
    Credential, Message, Moment, Request, RequestId, Resolves, TxnKey, work,
};

use super::{Shared, budget::cost};

/// No call waits for company once the last request has been out for so long. That may be lost, or wait for a commit.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Gathering {
    /// At most one request for each decision group.
    open: BTreeMap<GroupId, Gathered>,
    /// The first call of the last that was sent with several, and when.
    sent: BTreeMap<GroupId, (RequestId, Moment)>,
}

impl Gathering {
    /// The call that the group's next request waits for, unless that has ended.
    pub fn awaited(&self, group: GroupId, now: Moment) -> Option<RequestId> {
        self.open.get(&group).filter(|it| it.resolves.calls.len() < Resolves::MOST)?;
        self.sent.get(&group).filter(|it| now - it.1 < LONGEST_WAIT).map(|it| it.0)
    }
}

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
        if self.resolves.open.get(&group).is_some_and(has_no_room) {
            self.send_resolves(group);
        }
        let resolves = Resolves { token, calls: Vec::new() };
        let it = self.resolves.open.entry(group).or_insert(Gathered { leader, resolves, timeout });
        it.resolves.calls.push(call);
        it.timeout = it.timeout.max(timeout);
    }

    /// To be called at the latest before the group's ping, which says that they are on their way.
    pub fn send_resolves(&mut self, group: GroupId) {
        let Some(Gathered { leader, resolves, timeout }) = self.resolves.open.remove(&group) else {
            return;
        };
        let (first, txn) = resolves.calls[0];
        if resolves.calls.len() > 1 {
            self.resolves.sent.insert(group, (first, self.clock.now));
        }
        let request = match resolves.calls.len() {
            1 => Request::Resolve(txn, resolves.token),
            _ => Request::Resolves(resolves.into()),
        };
        self.send(leader, Message::Request(first, request, timeout));
    }
}
