//! Where an abort happened, as far as the caller may know.
//!
//! Half of a sale's buyers may lose their race. So if the operation shows the key, the node says nothing more, and
//! the key is found here in the request. A resend then gets the same answer from any coordinator.

use std::sync::Arc;

use ledgerline_model::explain::At;
use ledgerline_model::{GroupId, Outcome, Reason, StoreKind, Topology};
use ledgerline_protocol::notes::Names;
use ledgerline_protocol::{Branch, BranchBody, Request, Response, codec};

use crate::{auth::caller::Caller, spans::Span};

/// What is kept of a commit until its response comes. It is empty for any other request.
#[derive(Default)]
pub struct Sent {
    branches: Option<Arc<[Branch]>>,
    span: Option<Box<Span>>,
}

impl Sent {
    pub fn of(request: &Request) -> Self {
        let Request::Commit(plan) = request else { return Self::default() };
        Self { branches: Some(plan.branches.clone()), span: Span::begin(plan) }
    }

    /// Returns the place, if the response is an abort that has one.
    pub fn end(self, response: &Response, caller: &Caller, topology: &Topology) -> Option<At> {
        let at = match *response {
            Response::Blamed(ref it) => place(it.shard, it.names.as_ref(), caller, topology),
            Response::Decided(Outcome::Aborted { reason, op: Some(op) }) => {
                self.branches.and_then(|it| of_operation(&it, op, reason, topology))
            }
            _ => None,
        };
        self.span.into_iter().for_each(|it| it.end(response, at.as_ref()));
        at
    }
}

/// For names that come from a shard, and that the caller may not have sent.
pub fn place(
    shard: GroupId,
    names: Option<&Names>,
    caller: &Caller,
    topology: &Topology,
) -> Option<At> {
    let (mut at, kind) = of_shard(shard, topology)?;
    if let Some(names) = names.filter(|it| caller.may_see(&at.store, &it.partition)) {
        at.partition = Some(names.partition.clone());
        // An account's rows are the ledger's own affair.
        at.key = names.key.clone().filter(|_| kind != StoreKind::Ledger);
    }
    Some(at)
}

fn of_shard(shard: GroupId, topology: &Topology) -> Option<(At, StoreKind)> {
    let group = topology.recall_group(shard)?;
    let store = topology.stores().get(group.store()?)?;
    let shard = Some(group.name.as_str().into());
    Some((At { store: store.name.as_str().into(), shard, ..At::default() }, store.kind))
}

fn of_operation(branches: &[Branch], op: u16, reason: Reason, topology: &Topology) -> Option<At> {
    let step_in = |branch: &Branch| {
        let body: BranchBody = codec::decode(&branch.body).ok()?;
        let mut steps = body.steps.into_iter();
        let step = steps.find(|it| it.op == op && it.leg == 0 && !it.action.is_internal())?;
        Some((branch.shard, step.action))
    };
    // As a rule it is in the riskiest.
    let riskiest = branches.iter().max_by_key(|it| it.risk);
    let (shard, action) = riskiest.into_iter().chain(branches).find_map(step_in)?;
    let (at, _) = of_shard(shard, topology)?;
    let mut partitions = action.partitions();
    let partition = partitions.next().map(Into::into);
    if partitions.next().is_some() && reason != Reason::InsufficientFunds {
        // Either account may be to blame.
        return Some(At { shard: None, ..at });
    }
    Some(At { partition, key: action.key().cloned(), ..at })
}
