//! A commit of the change feed, which is put together again from its branches.

use ledgerline_model::{Action, Committed, GroupId, Op, Timestamp, TxnId, layout::Layout, timer};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{BranchBody, codec};

#[derive(Serialize, Deserialize)]
pub struct LoggedCommit<'a> {
    pub id: TxnId,
    pub at: Timestamp,
    /// Each shard, and its encoded [`BranchBody`].
    #[serde(borrow)]
    pub branches: SmallVec<[(GroupId, &'a serde_bytes::Bytes); 4]>,
}

impl LoggedCommit<'_> {
    /// With its operations on the stores that are `wanted`, in their order. `None` if it has a shard of a later layout,
    /// or a branch that cannot be decoded.
    pub fn assemble(&self, layout: &Layout, wanted: impl Fn(&str) -> bool) -> Option<Committed> {
        self.assemble_within(layout, wanted, "")
    }

    /// The same, with only the operations of which some partition or account begins with the prefix.
    pub fn assemble_within(
        &self,
        layout: &Layout,
        wanted: impl Fn(&str) -> bool,
        prefix: &str,
    ) -> Option<Committed> {
        let mut ops = Vec::new();
        for &(shard, body) in &self.branches {
            let store = &layout.slots_of(shard)?.0.name;
            if wanted(store) {
                let BranchBody { mut steps, .. }: BranchBody = codec::decode(body).ok()?;
                crate::lengthening::undo(&mut steps);
                // Every leg of an operation has the whole of it.
                let whole = steps.into_iter().filter(|step| step.leg == 0);
                let sent =
                    whole.filter_map(|it| Some((it.op, as_sent(it.action, &wanted, prefix)?)));
                ops.extend(
                    sent.map(|(number, action)| (number, Op { store: store.into(), action })),
                );
            }
        }
        ops.sort_by_key(|(number, _)| *number);
        let ops = ops.into_iter().map(|(_, op)| op).collect();
        Some(Committed { id: self.id, timestamp: self.at, ops })
    }
}

/// Without what planning and firing have added. A timer that fires is removed as if it were cancelled.
/// One that is set shows only its operations on the stores that are `wanted`, and within the prefix.
fn as_sent(action: Action, wanted: &dyn Fn(&str) -> bool, prefix: &str) -> Option<Action> {
    Some(match action {
        _ if action.is_internal() => return None,
        _ if !action.partitions().any(|it| it.starts_with(prefix)) => return None,
        Action::Kv(_) | Action::Ledger(_) | Action::Doc(_) | Action::Claim(_) => action,
        Action::Signed(_, op) => Action::Ledger(op),
        Action::Timer(mut op) => {
            op.change = match op.change {
                timer::Change::Set { after_ms, ops, .. } => {
                    let shown = ops.into_iter().filter(|it| wanted(&it.store));
                    let sent = shown.filter_map(|it| {
                        Some(Op { action: as_sent(it.action, wanted, prefix)?, ..it })
                    });
                    timer::Change::set(after_ms, sent.collect())
                }
                _ => timer::Change::Cancel,
            };
            Action::Timer(op)
        }
    })
}
