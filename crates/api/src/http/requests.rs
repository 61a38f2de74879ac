//! The JSON of requests. These types are the decoder, and also the source of `/openapi.json`.

use std::time::Duration;

use ledgerline_model as model;
use ledgerline_model::explain::Origin;
use ledgerline_model::past_balance::PastBalance;
use ledgerline_model::{
    Action, Basis, Invalid, Json, Query, ReadRequest, Scan, StoreKind, Text, Timestamp,
    Transaction, TxnId, claim, doc, kv, ledger, limits, timer,
};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{decode, integer::Integer, schemas, verbatim::Verbatim};
use crate::auth::caller;

const OPS: (&str, usize) = ("ops", limits::OPS);
const READS: (&str, usize) = ("reads", limits::READS);

/// A request without an id is given a new one.
pub fn commit(body: &[u8]) -> Result<(Transaction, Duration), Invalid> {
    let draft = Draft::read(body)?;
    let (id, timeout) = (draft.id.unwrap_or_else(TxnId::generate), draft.timeout);
    Ok((draft.under(id), timeout.unwrap_or(limits::TIMEOUT_DEFAULT)))
}

/// A transaction as its JSON has it. The id and the timeout may come from elsewhere.
pub struct Draft {
    pub id: Option<TxnId>,
    pub timeout: Option<Duration>,
    pub origin: Origin,
    ops: Vec<model::Op>,
    basis: Option<Basis>,
}

impl Draft {
    pub fn read(body: &[u8]) -> Result<Self, Invalid> {
        let Commit {
            id,
            timeout_ms,
            ops,
            snapshot,
            reads,
            conditions_first,
            retry_of,
            traceparent,
        } = decode::object(body)?;
        let mut room = limits::OPS.saturating_sub(ops.len());
        let ops = decode::list(OPS, &ops, |op: Op| op.into_model(Some(&mut room)))?;
        let reads = decode::list(READS, &reads.unwrap_or_default(), Read::into_model)?;
        let basis = Basis::of(snapshot, reads, conditions_first.unwrap_or(false))?;
        let timeout = timeout_ms.map(|ms| caller::timeout(Some(ms))).transpose()?;
        let origin = Origin { retry_of, trace: traceparent.map(|it| it.parse()).transpose()? };
        Ok(Self { id, timeout, origin, ops, basis })
    }

    pub fn under(self, id: TxnId) -> Transaction {
        Transaction { id, ops: self.ops, basis: self.basis }
    }
}

pub fn reads(body: &[u8]) -> Result<(ReadRequest, Duration), Invalid> {
    let Reads { snapshot, timeout_ms, reads } = decode::object(body)?;
    let reads = decode::list(READS, &reads, Read::into_model)?;
    Ok((ReadRequest { snapshot, reads }, caller::timeout(timeout_ms)?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Commit<'a> {
    /// Without one, here or in `Idempotency-Key`, the server makes it, and a resend would commit again.
    #[schema(value_type = Option<schemas::Id>)]
    id: Option<TxnId>,
    #[schema(value_type = Option<schemas::TimeoutMs>)]
    timeout_ms: Option<u32>,
    /// They take effect in this order.
    #[serde(borrow)]
    #[schema(value_type = Vec<Op>)]
    ops: Vec<Verbatim<&'a str>>,
    /// An interactive transaction's snapshot.
    #[schema(value_type = Option<schemas::Timestamp>)]
    snapshot: Option<Timestamp>,
    /// What it read at that snapshot. It is aborted if any would now answer differently.
    #[serde(borrow)]
    #[schema(value_type = Option<Vec<Read>>)]
    reads: Option<Vec<Verbatim<&'a str>>>,
    /// An operation that fails may be blamed even if a read is stale too, in place of `conflict`.
    conditions_first: Option<bool>,
    /// The id of the aborted try that this one replaces. It is only for explanations.
    #[schema(value_type = Option<schemas::Id>)]
    retry_of: Option<TxnId>,
    /// As in W3C Trace Context. It takes the place of the header of that name.
    #[schema(pattern = "^00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$")]
    traceparent: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reads<'a> {
    /// Without one, the snapshot includes every commit acknowledged before the request.
    #[schema(value_type = Option<schemas::Timestamp>)]
    snapshot: Option<Timestamp>,
    #[schema(value_type = Option<schemas::TimeoutMs>)]
    timeout_ms: Option<u32>,
    #[serde(borrow)]
    #[schema(value_type = Vec<Read>)]
    reads: Vec<Verbatim<&'a str>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub enum Op {
    #[serde(rename = "kv.put")]
    KvPut { store: String, partition: Name, key: Name, value: String, r#if: Option<Condition> },
    #[serde(rename = "kv.delete")]
    KvDelete { store: String, partition: Name, key: Name, r#if: Option<Condition> },
    /// Changes nothing: the operation is its condition.
    #[serde(rename = "kv.check")]
    KvCheck { store: String, partition: Name, key: Name, r#if: Option<Condition> },
    /// Adds to a counter, within bounds on the result. A missing key counts as 0.
    #[serde(rename = "kv.add")]
    KvAdd {
        store: String,
        partition: Name,
        key: Name,
        delta: Integer,
        min: Option<Integer>,
        max: Option<Integer>,
        r#if: Option<Condition>,
    },
    /// Takes the best `count` adjacent seats that hold `from`, and puts `value` in them. It must be the first
    /// operation. The outcome's `claimed` has their keys.
    #[serde(rename = "kv.claim")]
    KvClaim {
        store: String,
        partition: Name,
        #[schema(minimum = 1, maximum = 32)]
        count: u32,
        #[schema(max_length = 256)]
        from: String,
        #[schema(max_length = 256)]
        value: String,
        list_in: Option<ListIn>,
        /// The index of a `timer.set`, which gains the puts that give the seats back.
        release_in: Option<u32>,
    },
    /// Money enters the ledger from accounts that may overdraw.
    #[serde(rename = "ledger.open")]
    LedgerOpen {
        store: String,
        account: Name,
        overdraft: Option<bool>,
        /// Both accounts of a transfer must have the same one, or none.
        #[schema(min_length = 1, max_length = 16)]
        currency: Option<String>,
        /// An account that exists is no failure, if it has this overdraft and this currency.
        exist_ok: Option<bool>,
    },
    /// Appends one entry to each account. The amount is positive.
    #[serde(rename = "ledger.transfer")]
    LedgerTransfer { store: String, from: Name, to: Name, amount: Integer, memo: Option<String> },
    #[serde(rename = "doc.put")]
    DocPut { store: String, partition: Name, key: Name, body: Document, r#if: Option<Condition> },
    /// Applies an RFC 7396 merge patch. Patching a missing document creates it.
    #[serde(rename = "doc.patch")]
    DocPatch { store: String, partition: Name, key: Name, body: Document, r#if: Option<Condition> },
    #[serde(rename = "doc.delete")]
    DocDelete { store: String, partition: Name, key: Name, r#if: Option<Condition> },
    /// Changes nothing: the operation is its condition.
    #[serde(rename = "doc.check")]
    DocCheck { store: String, partition: Name, key: Name, r#if: Option<Condition> },
    /// Commits `ops` later, all or nothing, unless it is cancelled. It fails if the key has a timer.
    #[serde(rename = "timer.set")]
    TimerSet {
        /// A key-value store.
        store: String,
        partition: Name,
        key: Name,
        /// From the transaction's arrival, or from the date in its id if that is later.
        after_ms: u64,
        /// Any but those of timers.
        #[schema(value_type = Vec<Op>, no_recursion)]
        ops: Verbatim,
    },
    /// It fails if the timer has fired, or there is none.
    #[serde(rename = "timer.cancel")]
    TimerCancel { store: String, partition: Name, key: Name },
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub enum Read {
    #[serde(rename = "kv.get")]
    KvGet { store: String, partition: Name, key: Name },
    /// A page of a partition, in order of key.
    #[serde(rename = "kv.scan")]
    KvScan {
        store: String,
        partition: Name,
        after: Option<String>,
        before: Option<String>,
        reverse: Option<Reverse>,
        limit: Option<Limit>,
    },
    #[serde(rename = "doc.get")]
    DocGet { store: String, partition: Name, key: Name },
    /// A page of a partition, in order of key.
    #[serde(rename = "doc.scan")]
    DocScan {
        store: String,
        partition: Name,
        after: Option<String>,
        before: Option<String>,
        reverse: Option<Reverse>,
        limit: Option<Limit>,
        /// A document matches if each of these top-level fields is equal in it.
        #[schema(value_type = Option<Object>)]
        r#where: Option<Document>,
    },
    /// A page of a whole store, in no order: its keys, its documents or its accounts.
    #[serde(rename = "store.scan")]
    StoreScan {
        store: String,
        /// Which of the parts, counted from 0.
        part: Option<u32>,
        /// Into how many parts the store is cut, to be read side by side. 1 if it is not given.
        #[schema(minimum = 1, maximum = 1024)]
        parts: Option<u32>,
        after: Option<String>,
        limit: Option<Limit>,
    },
    #[serde(rename = "timer.get")]
    TimerGet { store: String, partition: Name, key: Name },
    /// A page of the timers that have neither fired nor been cancelled.
    #[serde(rename = "timer.scan")]
    TimerScan {
        store: String,
        /// Without one it is of the whole store, in no order.
        partition: Option<Name>,
        state: Option<TimerState>,
        after: Option<String>,
        limit: Option<Limit>,
    },
    #[serde(rename = "ledger.balance")]
    LedgerBalance {
        store: String,
        account: Name,
        /// The balance is then the sum of the entries below this timestamp.
        #[schema(value_type = Option<schemas::Timestamp>)]
        before: Option<Timestamp>,
        /// The last answer to this read, if that was no balance yet.
        resume: Option<String>,
    },
    /// A page of an account's history, oldest first.
    #[serde(rename = "ledger.entries")]
    LedgerEntries {
        store: String,
        account: Name,
        after: Option<String>,
        before: Option<String>,
        reverse: Option<Reverse>,
        limit: Option<Limit>,
    },
}

/// What must be true of a key for its operation to go ahead.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Absent,
    Present,
    /// A string or a counter in a key-value store, any value in a document store.
    Equals(Document),
    /// As `equals` with a number, but a string too means a counter.
    EqualsCounter(Integer),
    #[schema(value_type = schemas::Timestamp)]
    Version(Timestamp),
}

/// Adds the seats' keys to a document, as a top-level array.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ListIn {
    /// The index of a `doc.put` or a `doc.patch`.
    op: u32,
    #[schema(value_type = String, min_length = 1)]
    field: Text,
}

/// A partition, key or account: 1 to 512 bytes.
#[derive(Deserialize, ToSchema)]
#[schema(value_type = String, min_length = 1, max_length = 512)]
pub struct Name(Text);

/// The page begins at `before` and descends. Its `next` is the next page's `before`.
#[derive(Deserialize, ToSchema)]
pub struct Reverse(bool);

#[derive(Deserialize, ToSchema, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum TimerState {
    Pending,
    Failed,
}

/// The most items in a page. 100 if it is not given.
#[derive(Deserialize, ToSchema)]
#[schema(minimum = 1, maximum = 10000)]
pub struct Limit(u32);

/// Any JSON value. Numbers keep every digit.
#[derive(Deserialize, ToSchema)]
#[schema(value_type = Value)]
pub struct Document(pub Verbatim);

impl Op {
    /// `room` is for the operations of timers. Within one there is none.
    fn into_model(self, room: Option<&mut usize>) -> Result<model::Op, Invalid> {
        let (store, action) = match self {
            Self::TimerSet { store, partition: Name(partition), key: Name(key), after_ms, ops } => {
                let room = room.ok_or_else(timer::nested)?;
                let ops: Vec<_> = serde_json::from_str(&ops.0)
                    .map_err(|_| Invalid::new("ops", "must be a list"))?;
                let too_many = || {
                    Invalid::too_large(
                        "ops",
                        limits::OPS,
                        "elements, with all the transaction's others",
                    )
                };
                *room = room.checked_sub(ops.len()).ok_or_else(too_many)?;
                let ops = decode::list(OPS, &ops, |op: Self| op.into_model(None))?;
                let change = timer::Change::set(after_ms, ops);
                (store, Action::Timer(timer::Op { partition, key, change }))
            }
            Self::TimerCancel { store, partition: Name(partition), key: Name(key) } => {
                (store, Action::Timer(timer::Op { partition, key, change: timer::Change::Cancel }))
            }
            Self::KvPut { store, partition, key, value, r#if } => {
                (store, kv_op(partition, key, kv::Change::Put(value.into()), r#if)?)
            }
            Self::KvDelete { store, partition, key, r#if } => {
                (store, kv_op(partition, key, kv::Change::Delete, r#if)?)
            }
            Self::KvCheck { store, partition, key, r#if } => {
                (store, kv_op(partition, key, kv::Change::Check, r#if)?)
            }
            Self::KvAdd { store, partition, key, delta: Integer(delta), min, max, r#if } => {
                let [min, max] = [min, max].map(|bound| bound.map(|it| it.0));
                (store, kv_op(partition, key, kv::Change::Add { delta, min, max }, r#if)?)
            }
            Self::KvClaim {
                store,
                partition: Name(partition),
                count,
                from,
                value,
                list_in,
                release_in,
            } => {
                let list_in = list_in.map(|ListIn { op, field }| claim::ListIn { op, field });
                let (from, value) = (from.into(), value.into());
                let claim = claim::Claim { partition, count, from, value, list_in, release_in };
                (store, Action::Claim(claim.into()))
            }
            Self::LedgerOpen { store, account: Name(account), overdraft, currency, exist_ok } => {
                let [overdraft, exist_ok] = [overdraft, exist_ok].map(|it| it.unwrap_or(false));
                let currency = currency.map(Text::from);
                let opening = ledger::Opening { account, overdraft, currency, exist_ok };
                (store, Action::Ledger(ledger::Op::open(opening)))
            }
            Self::LedgerTransfer {
                store,
                from: Name(from),
                to: Name(to),
                amount: Integer(amount),
                memo,
            } => {
                let memo = memo.map(Text::from);
                (store, Action::Ledger(ledger::Op::Transfer { from, to, amount, memo }))
            }
            Self::DocPut { store, partition, key, body, r#if } => {
                (store, doc_op(partition, key, doc::Change::Put(body.into()), r#if)?)
            }
            Self::DocPatch { store, partition, key, body, r#if } => {
                (store, doc_op(partition, key, doc::Change::Patch(body.into()), r#if)?)
            }
            Self::DocDelete { store, partition, key, r#if } => {
                (store, doc_op(partition, key, doc::Change::Delete, r#if)?)
            }
            Self::DocCheck { store, partition, key, r#if } => {
                (store, doc_op(partition, key, doc::Change::Check, r#if)?)
            }
        };
        Ok(model::Op { store: store.into(), action })
    }
}

fn kv_op(
    Name(partition): Name,
    Name(key): Name,
    change: kv::Change,
    condition: Option<Condition>,
) -> Result<Action, Invalid> {
    let convert = |given: Condition| given.into_model(Document::kv_value, Some(kv::Value::Counter));
    let condition = condition.map(convert).transpose()?;
    Ok(Action::Kv(kv::Op { partition, key, change, condition }))
}

fn doc_op(
    Name(partition): Name,
    Name(key): Name,
    change: doc::Change,
    condition: Option<Condition>,
) -> Result<Action, Invalid> {
    let condition =
        condition.map(|given| given.into_model(|body, _| Ok(body.into()), None)).transpose()?;
    Ok(Action::Doc(doc::Op { partition, key, change, condition }))
}

impl Read {
    fn into_model(self) -> Result<model::Read, Invalid> {
        let scan = |kind,
                    Name(partition),
                    bounds: [Option<String>; 2],
                    reverse: Option<Reverse>,
                    limit: Option<Limit>| {
            let [after, before] = bounds.map(|it| it.map(Text::from));
            let limit = limit.map_or(limits::PAGE_ITEMS_DEFAULT, |limit| limit.0);
            let reverse = reverse.is_some_and(|it| it.0);
            Scan { kind, partition, after, before, reverse, limit, filter: None }
        };
        let (store, query) = match self {
            Self::KvGet { store, partition: Name(partition), key: Name(key) } => {
                (store, Query::Kv(kv::Query::Get { partition, key }))
            }
            Self::KvScan { store, partition, after, before, reverse, limit } => {
                (store, scan(StoreKind::Kv, partition, [after, before], reverse, limit).into())
            }
            Self::DocGet { store, partition: Name(partition), key: Name(key) } => {
                (store, Query::Doc(doc::Query::Get { partition, key }))
            }
            Self::DocScan { store, partition, after, before, reverse, limit, r#where } => {
                let all = scan(StoreKind::Documents, partition, [after, before], reverse, limit);
                (store, Scan { filter: r#where.map(Json::from), ..all }.into())
            }
            Self::TimerGet { store, partition: Name(partition), key: Name(key) } => {
                (store, Query::Timer(timer::Get { partition, key }))
            }
            Self::StoreScan { store, part, parts, after, limit } => {
                let (part, parts, after) =
                    (part.unwrap_or(0), parts.unwrap_or(1), after.map(Text::from));
                let limit = limit.map_or(limits::PAGE_ITEMS_DEFAULT, |limit| limit.0);
                (store, Query::Store(model::export::StoreScan { part, parts, after, limit }.into()))
            }
            Self::TimerScan { store, partition, state, after, limit } => {
                let scan = timer::Scan {
                    partition: partition.map(|it| it.0),
                    failed: state.map(|it| it == TimerState::Failed),
                    after: after.map(Text::from),
                    limit: limit.map_or(limits::PAGE_ITEMS_DEFAULT, |limit| limit.0),
                };
                (store, Query::Timers(scan.into()))
            }
            Self::LedgerBalance { store, account: Name(account), before: None, resume } => {
                model::form::require(resume.is_none(), "resume", "goes only with `before`")?;
                (store, Query::Ledger(ledger::Query::Balance { account }))
            }
            Self::LedgerBalance { store, account: Name(account), before: Some(before), resume } => {
                let resume = resume.map(|it| it.parse()).transpose()?;
                (store, Query::PastBalance(PastBalance { account, before, resume }.into()))
            }
            Self::LedgerEntries { store, account, after, before, reverse, limit } => {
                (store, scan(StoreKind::Ledger, account, [after, before], reverse, limit).into())
            }
        };
        Ok(model::Read { store: store.into(), query })
    }
}

impl Condition {
    fn into_model<V>(
        self,
        value_of: fn(Document, &str) -> Result<V, Invalid>,
        counter: Option<fn(i64) -> V>,
    ) -> Result<model::Condition<V>, Invalid> {
        Ok(match self {
            Self::Absent => model::Condition::Absent,
            Self::Present => model::Condition::Present,
            Self::Equals(value) => model::Condition::Equals(value_of(value, "if.equals")?),
            Self::EqualsCounter(Integer(count)) => {
                let no_counters = || Invalid::new("if.equals_counter", "is only for keys");
                model::Condition::Equals(counter.ok_or_else(no_counters)?(count))
            }
            Self::Version(version) => model::Condition::Version(version),
        })
    }
}

/// The text is checked later, when the request is planned, as it is for gRPC.
impl From<Document> for Json {
    fn from(Document(Verbatim(text)): Document) -> Self {
        Self(text)
    }
}

impl Document {
    fn kv_value(self, field: &str) -> Result<kv::Value, Invalid> {
        let json = Verbatim(self.0.0.as_str());
        let text = json.read().map(kv::Value::Text);
        let value = text.or_else(|_| json.read().map(kv::Value::Counter));
        value.map_err(|_| Invalid::new(field, "must be a string, or a counter's 64-bit integer"))
    }
}
