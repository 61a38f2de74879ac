//! Transactions, operations and conditions.

use ledgerline_model::claim::{Claim, ListIn};
use ledgerline_model::explain::Origin;
use ledgerline_model::{
    Action, Basis, Condition, Invalid, Json, Op, Timestamp, Transaction, TxnId, doc, kv, ledger,
    limits, timer,
};

use crate::pb::{self, Empty, condition, doc_op, kv_op, op, value};
use crate::timer::TimerSet;
use crate::{convert_all, json, required, try_all};

impl From<Transaction> for pb::CommitRequest {
    fn from(Transaction { id, ops, basis }: Transaction) -> Self {
        Self {
            id: id.to_bytes().into(),
            ops: convert_all(ops),
            snapshot: basis.as_ref().map(|basis| basis.snapshot.0),
            conditions_first: basis.as_ref().is_some_and(|basis| basis.conditions_first),
            reads: basis.map(|basis| convert_all(basis.reads)).unwrap_or_default(),
            ..Self::default()
        }
    }
}

impl pb::CommitRequest {
    pub fn origin(&self) -> Result<Origin, Invalid> {
        let (id, trace) = (&self.retry_of, &self.traceparent);
        let named = |bad: Invalid| Invalid::new("retry_of", bad.problem);
        Ok(Origin {
            retry_of: (!id.is_empty()).then(|| TxnId::from_bytes(id)).transpose().map_err(named)?,
            trace: (!trace.is_empty()).then(|| trace.parse()).transpose()?,
        })
    }

    pub fn with_origin(self, Origin { retry_of, trace }: Origin) -> Self {
        let retry_of = retry_of.map(|it| it.to_bytes().into()).unwrap_or_default();
        Self {
            retry_of,
            traceparent: trace.map(|it| it.to_string().into()).unwrap_or_default(),
            ..self
        }
    }
}

impl TryFrom<pb::CommitRequest> for Transaction {
    type Error = Invalid;

    fn try_from(request: pb::CommitRequest) -> Result<Self, Invalid> {
        let reads = try_all("reads", request.reads)?;
        Ok(Self {
            id: TxnId::from_bytes(&request.id)?,
            ops: try_ops(request.ops)?,
            basis: Basis::of(request.snapshot.map(Timestamp), reads, request.conditions_first)?,
        })
    }
}

/// Timers' operations count towards the limit, so no more of them are decoded than it allows.
fn try_ops(given: Vec<pb::Op>) -> Result<Vec<Op>, Invalid> {
    let (mut ops, mut later) = (Vec::with_capacity(given.len()), 0);
    for op in given {
        let op = Op::try_from(op).map_err(|bad| bad.within("ops", ops.len()))?;
        later += op.action.later().len();
        if later > limits::OPS {
            return Err(Invalid::too_large("ops", limits::OPS, "elements"));
        }
        ops.push(op);
    }
    Ok(ops)
}

impl From<Op> for pb::Op {
    fn from(Op { store, action }: Op) -> Self {
        use timer::Change::{
            Asked, Cancel, Fail, Fire, Forget, Lengthened, Pledge, Redeem, Register, Release, Set,
            SetBy, SetByToken,
        };
        let action = match action {
            Action::Kv(op) => op::Action::Kv(op.into()),
            Action::Doc(op) => op::Action::Doc(op.into()),
            Action::Claim(claim) => op::Action::Claim((*claim).into()),
            Action::Ledger(op) | Action::Signed(_, op) => op.into(),
            Action::Timer(timer::Op { partition, key, change }) => match change {
                Set { after_ms, ops, seal: _ } => {
                    op::Action::TimerSet(TimerSet::new(partition, key, after_ms, ops))
                }
                Cancel | Fire(_) => op::Action::TimerCancel(pb::Get { partition, key }),
                Fail(..) | Forget(_) | Pledge(_) | Redeem(_) | Release(_) | Register(..)
                | Lengthened(_) | SetBy(..) | SetByToken(..) | Asked(..) => {
                    return Self { store, action: None };
                }
            },
        };
        Self { store, action: Some(action) }
    }
}

impl From<ledger::Op> for op::Action {
    fn from(op: ledger::Op) -> Self {
        match op {
            ledger::Op::Open { account, overdraft } => {
                Self::Open(pb::LedgerOpen { account, overdraft, currency: None, exist_ok: false })
            }
            ledger::Op::OpenWith(ledger::Opening { account, overdraft, currency, exist_ok }) => {
                Self::Open(pb::LedgerOpen { account, overdraft, currency, exist_ok })
            }
            ledger::Op::Transfer { from, to, amount, memo } => {
                Self::Transfer(pb::LedgerTransfer { from, to, amount, memo })
            }
        }
    }
}

impl TryFrom<pb::Op> for Op {
    type Error = Invalid;

    fn try_from(pb::Op { store, action }: pb::Op) -> Result<Self, Invalid> {
        let action = match required("op", action)? {
            op::Action::Kv(op) => Action::Kv(op.try_into()?),
            op::Action::Doc(op) => Action::Doc(op.try_into()?),
            op::Action::Claim(claim) => Action::Claim(Box::new(claim.into())),
            op::Action::TimerSet(set) => Action::Timer(set.try_into()?),
            op::Action::TimerCancel(pb::Get { partition, key }) => {
                Action::Timer(timer::Op { partition, key, change: timer::Change::Cancel })
            }
            op::Action::Open(pb::LedgerOpen { account, overdraft, currency, exist_ok }) => {
                let opening = ledger::Opening { account, overdraft, currency, exist_ok };
                Action::Ledger(ledger::Op::open(opening))
            }
            op::Action::Transfer(pb::LedgerTransfer { from, to, amount, memo }) => {
                Action::Ledger(ledger::Op::Transfer { from, to, amount, memo })
            }
        };
        Ok(Self { store, action })
    }
}

impl From<kv::Op> for pb::KvOp {
    fn from(kv::Op { partition, key, change, condition }: kv::Op) -> Self {
        let change = match change {
            kv::Change::Put(value) => kv_op::Change::Put(value),
            kv::Change::Delete => kv_op::Change::Delete(Empty {}),
            kv::Change::Check => kv_op::Change::Check(Empty {}),
            kv::Change::Add { delta, min, max } => {
                kv_op::Change::Add(pb::KvAdd { delta, min, max })
            }
        };
        Self { partition, key, change: Some(change), condition: condition.map(Into::into) }
    }
}

impl TryFrom<pb::KvOp> for kv::Op {
    type Error = Invalid;

    fn try_from(pb::KvOp { partition, key, change, condition }: pb::KvOp) -> Result<Self, Invalid> {
        let change = match required("op", change)? {
            kv_op::Change::Put(value) => kv::Change::Put(value),
            kv_op::Change::Delete(_) => kv::Change::Delete,
            kv_op::Change::Check(_) => kv::Change::Check,
            kv_op::Change::Add(pb::KvAdd { delta, min, max }) => {
                kv::Change::Add { delta, min, max }
            }
        };
        let condition = condition.map(TryInto::try_into).transpose()?;
        Ok(Self { partition, key, change, condition })
    }
}

impl From<Claim> for pb::KvClaim {
    fn from(Claim { partition, count, from, value, list_in, release_in }: Claim) -> Self {
        let list_in = list_in.map(|ListIn { op, field }| pb::ListIn { op, field });
        Self { partition, count, from, value, list_in, release_in }
    }
}

impl From<pb::KvClaim> for Claim {
    fn from(claim: pb::KvClaim) -> Self {
        let pb::KvClaim { partition, count, from, value, list_in, release_in } = claim;
        let list_in = list_in.map(|pb::ListIn { op, field }| ListIn { op, field });
        Self { partition, count, from, value, list_in, release_in }
    }
}

impl From<doc::Op> for pb::DocOp {
    fn from(doc::Op { partition, key, change, condition }: doc::Op) -> Self {
        let change = match change {
            doc::Change::Put(body) => doc_op::Change::Put(body.0.into()),
            doc::Change::Patch(body) => doc_op::Change::Patch(body.0.into()),
            doc::Change::Delete => doc_op::Change::Delete(Empty {}),
            doc::Change::Check => doc_op::Change::Check(Empty {}),
        };
        Self { partition, key, change: Some(change), condition: condition.map(Into::into) }
    }
}

impl TryFrom<pb::DocOp> for doc::Op {
    type Error = Invalid;

    fn try_from(op: pb::DocOp) -> Result<Self, Invalid> {
        let change = match required("op", op.change)? {
            doc_op::Change::Put(body) => doc::Change::Put(json(body)),
            doc_op::Change::Patch(body) => doc::Change::Patch(json(body)),
            doc_op::Change::Delete(_) => doc::Change::Delete,
            doc_op::Change::Check(_) => doc::Change::Check,
        };
        let condition = op.condition.map(TryInto::try_into).transpose()?;
        Ok(Self { partition: op.partition, key: op.key, change, condition })
    }
}

impl<V: Into<pb::Value>> From<Condition<V>> for pb::Condition {
    fn from(condition: Condition<V>) -> Self {
        let kind = match condition {
            Condition::Absent => condition::Kind::Absent(Empty {}),
            Condition::Present => condition::Kind::Present(Empty {}),
            Condition::Equals(value) => condition::Kind::Equals(value.into()),
            Condition::Version(version) => condition::Kind::Version(version.0),
        };
        Self { kind: Some(kind) }
    }
}

impl<V: TryFrom<pb::Value, Error = Invalid>> TryFrom<pb::Condition> for Condition<V> {
    type Error = Invalid;

    fn try_from(condition: pb::Condition) -> Result<Self, Invalid> {
        Ok(match required("if", condition.kind)? {
            condition::Kind::Absent(_) => Self::Absent,
            condition::Kind::Present(_) => Self::Present,
            condition::Kind::Equals(value) => Self::Equals(
                V::try_from(value).map_err(|bad| Invalid::new("if.equals", bad.problem))?,
            ),
            condition::Kind::Version(version) => Self::Version(Timestamp(version)),
        })
    }
}

impl From<kv::Value> for pb::Value {
    fn from(value: kv::Value) -> Self {
        let kind = match value {
            kv::Value::Text(text) => value::Kind::Text(text),
            kv::Value::Counter(count) => value::Kind::Counter(count),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::Value> for kv::Value {
    type Error = Invalid;

    fn try_from(value: pb::Value) -> Result<Self, Invalid> {
        Ok(match required("value", value.kind)? {
            value::Kind::Text(text) => Self::Text(text),
            value::Kind::Counter(count) => Self::Counter(count),
        })
    }
}

impl From<Json> for pb::Value {
    fn from(json: Json) -> Self {
        Self { kind: Some(value::Kind::Text(json.0.into())) }
    }
}

impl TryFrom<pb::Value> for Json {
    type Error = Invalid;

    fn try_from(value: pb::Value) -> Result<Self, Invalid> {
        match value.kind {
            Some(value::Kind::Text(text)) => Ok(json(text)),
            _ => Err(Invalid::new("value", "must be a document, as JSON text")),
        }
    }
}
