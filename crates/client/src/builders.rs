//! Builders for operations and reads. Each turns into an [`Op`] or a [`Read`] with `into()`.
//!
//! A store's type decides which methods it has, so an operation for the wrong type, or a bound
//! on anything but a counter, does not compile.

use std::time::Duration;

use ledgerline_model::past_balance::PastBalance;
use ledgerline_model::{
    self as model, Action, Condition, Json, Op, Query, Read, StoreKind, Text, Timestamp, claim,
    doc, kv, ledger, limits, timer,
};

/// A key-value store, by name.
#[derive(Clone, Debug)]
pub struct Kv(Text);

impl Kv {
    pub fn new(store: impl Into<Text>) -> Self {
        Self(store.into())
    }

    pub fn put(
        &self,
        partition: impl Into<Text>,
        key: impl Into<Text>,
        value: impl Into<Text>,
    ) -> Change<kv::Op> {
        self.change(partition.into(), key.into(), kv::Change::Put(value.into()))
    }

    pub fn delete(&self, partition: impl Into<Text>, key: impl Into<Text>) -> Change<kv::Op> {
        self.change(partition.into(), key.into(), kv::Change::Delete)
    }

    /// Changes nothing: give it a condition.
    pub fn check(&self, partition: impl Into<Text>, key: impl Into<Text>) -> Change<kv::Op> {
        self.change(partition.into(), key.into(), kv::Change::Check)
    }

    /// A missing key counts as 0. Additions to one counter do not wait for each other.
    pub fn add(&self, partition: impl Into<Text>, key: impl Into<Text>, delta: i64) -> Add {
        Add { target: self.check(partition, key), delta, min: None, max: None }
    }

    /// Takes the best `count` adjacent seats that hold `from`, and puts `value` in them. It must be the first
    /// operation. [`Client::claim`](crate::Client::claim) says which they were.
    pub fn claim(
        &self,
        partition: impl Into<Text>,
        count: u32,
        from: impl Into<Text>,
        value: impl Into<Text>,
    ) -> Claim {
        let (partition, from, value) = (partition.into(), from.into(), value.into());
        let claim = claim::Claim { partition, count, from, value, list_in: None, release_in: None };
        Claim { store: self.0.clone(), claim }
    }

    pub fn get(&self, partition: impl Into<Text>, key: impl Into<Text>) -> Read {
        let query = kv::Query::Get { partition: partition.into(), key: key.into() };
        Read { store: self.0.clone(), query: Query::Kv(query) }
    }

    pub fn scan(&self, partition: impl Into<Text>) -> Scan<Self> {
        Scan::new(self.clone(), StoreKind::Kv, partition.into())
    }

    /// Commits `ops` so long after the transaction is sent, all or nothing, unless it is cancelled.
    /// It fails if the key has a timer already.
    pub fn set_timer(
        &self,
        partition: impl Into<Text>,
        key: impl Into<Text>,
        after: Duration,
        ops: Vec<Op>,
    ) -> Op {
        let after_ms = after.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX);
        self.timer_op(partition.into(), key.into(), timer::Change::set(after_ms, ops))
    }

    /// It fails if the timer has fired, or there is none.
    pub fn cancel_timer(&self, partition: impl Into<Text>, key: impl Into<Text>) -> Op {
        self.timer_op(partition.into(), key.into(), timer::Change::Cancel)
    }

    pub fn timer(&self, partition: impl Into<Text>, key: impl Into<Text>) -> Read {
        let get = timer::Get { partition: partition.into(), key: key.into() };
        Read { store: self.0.clone(), query: Query::Timer(get) }
    }

    /// The store's timers that have neither fired nor been cancelled, in no order.
    pub fn timers(&self) -> Timers {
        let limit = ledgerline_model::limits::PAGE_ITEMS_DEFAULT;
        let scan = timer::Scan { partition: None, failed: None, after: None, limit };
        Timers { store: self.0.clone(), scan }
    }

    fn timer_op(&self, partition: Text, key: Text, change: timer::Change) -> Op {
        Op { store: self.0.clone(), action: Action::Timer(timer::Op { partition, key, change }) }
    }

    fn change(&self, partition: Text, key: Text, change: kv::Change) -> Change<kv::Op> {
        Change { store: self.0.clone(), op: kv::Op { partition, key, change, condition: None } }
    }
}

/// A document store, by name.
#[derive(Clone, Debug)]
pub struct Documents(Text);

impl Documents {
    pub fn new(store: impl Into<Text>) -> Self {
        Self(store.into())
    }

    pub fn put(
        &self,
        partition: impl Into<Text>,
        key: impl Into<Text>,
        body: impl Into<Json>,
    ) -> Change<doc::Op> {
        self.change(partition.into(), key.into(), doc::Change::Put(body.into()))
    }

    /// Applies an RFC 7396 merge patch.
    pub fn patch(
        &self,
        partition: impl Into<Text>,
        key: impl Into<Text>,
        patch: impl Into<Json>,
    ) -> Change<doc::Op> {
        self.change(partition.into(), key.into(), doc::Change::Patch(patch.into()))
    }

    pub fn delete(&self, partition: impl Into<Text>, key: impl Into<Text>) -> Change<doc::Op> {
        self.change(partition.into(), key.into(), doc::Change::Delete)
    }

    /// Changes nothing: give it a condition.
    pub fn check(&self, partition: impl Into<Text>, key: impl Into<Text>) -> Change<doc::Op> {
        self.change(partition.into(), key.into(), doc::Change::Check)
    }

    pub fn get(&self, partition: impl Into<Text>, key: impl Into<Text>) -> Read {
        let query = doc::Query::Get { partition: partition.into(), key: key.into() };
        Read { store: self.0.clone(), query: Query::Doc(query) }
    }

    pub fn scan(&self, partition: impl Into<Text>) -> Scan<Self> {
        Scan::new(self.clone(), StoreKind::Documents, partition.into())
    }

    fn change(&self, partition: Text, key: Text, change: doc::Change) -> Change<doc::Op> {
        Change { store: self.0.clone(), op: doc::Op { partition, key, change, condition: None } }
    }
}

/// A ledger, by name.
#[derive(Clone, Debug)]
pub struct Ledger(Text);

impl Ledger {
    pub fn new(store: impl Into<Text>) -> Self {
        Self(store.into())
    }

    pub fn open(&self, account: impl Into<Text>) -> Open {
        let account = account.into();
        let opening =
            ledger::Opening { account, overdraft: false, currency: None, exist_ok: false };
        Open { store: self.0.clone(), opening }
    }

    pub fn transfer(&self, from: impl Into<Text>, to: impl Into<Text>, amount: i64) -> Transfer {
        Transfer { store: self.0.clone(), from: from.into(), to: to.into(), amount, memo: None }
    }

    pub fn balance(&self, account: impl Into<Text>) -> Read {
        let query = ledger::Query::Balance { account: account.into() };
        Read { store: self.0.clone(), query: Query::Ledger(query) }
    }

    /// The sum of the account's entries below a timestamp, however old that is.
    pub fn balance_before(&self, account: impl Into<Text>, before: Timestamp) -> Read {
        let past = PastBalance { account: account.into(), before, resume: None };
        Read { store: self.0.clone(), query: Query::PastBalance(past.into()) }
    }

    /// The account's history, oldest first.
    pub fn entries(&self, account: impl Into<Text>) -> Scan<Self> {
        Scan::new(self.clone(), StoreKind::Ledger, account.into())
    }
}

/// An operation on one key, which may be given one condition. A second panics: put that on a `check`.
#[derive(Clone, Debug)]
pub struct Change<O> {
    store: Text,
    op: O,
}

macro_rules! conditional {
    ($op:ty, $value:ty, $action:path) => {
        impl Change<$op> {
            #[track_caller]
            pub fn if_absent(self) -> Self {
                self.only_if(Condition::Absent)
            }

            #[track_caller]
            pub fn if_present(self) -> Self {
                self.only_if(Condition::Present)
            }

            #[track_caller]
            pub fn if_equals(self, value: impl Into<$value>) -> Self {
                self.only_if(Condition::Equals(value.into()))
            }

            #[track_caller]
            pub fn if_version(self, version: Timestamp) -> Self {
                self.only_if(Condition::Version(version))
            }

            #[track_caller]
            fn only_if(mut self, condition: Condition<$value>) -> Self {
                let first = self.op.condition.replace(condition);
                assert!(first.is_none(), "an operation can have only one condition");
                self
            }
        }

        impl From<Change<$op>> for Op {
            fn from(Change { store, op }: Change<$op>) -> Self {
                Self { store, action: $action(op) }
            }
        }
    };
}

conditional!(kv::Op, kv::Value, Action::Kv);
conditional!(doc::Op, Json, Action::Doc);

/// A claim for the best available seats, which may pass them on to other operations of its transaction.
#[derive(Clone, Debug)]
pub struct Claim {
    store: Text,
    claim: claim::Claim,
}

impl Claim {
    /// Adds their keys to the document that the operation at index `op` puts or patches.
    pub fn list_in(mut self, op: u32, field: impl Into<Text>) -> Self {
        self.claim.list_in = Some(claim::ListIn { op, field: field.into() });
        self
    }

    /// Has the timer that the operation at index `op` sets put them back on sale.
    pub fn release_in(mut self, op: u32) -> Self {
        self.claim.release_in = Some(op);
        self
    }
}

impl From<Claim> for Op {
    fn from(Claim { store, claim }: Claim) -> Self {
        Self { store, action: Action::Claim(claim.into()) }
    }
}

/// An addition to a counter, which may be given bounds on its result.
#[derive(Clone, Debug)]
pub struct Add {
    target: Change<kv::Op>,
    delta: i64,
    min: Option<i64>,
    max: Option<i64>,
}

impl Add {
    pub fn min(self, min: i64) -> Self {
        Self { min: Some(min), ..self }
    }

    pub fn max(self, max: i64) -> Self {
        Self { max: Some(max), ..self }
    }
}

impl From<Add> for Op {
    fn from(Add { mut target, delta, min, max }: Add) -> Self {
        target.op.change = kv::Change::Add { delta, min, max };
        target.into()
    }
}

#[derive(Clone, Debug)]
pub struct Open {
    store: Text,
    opening: ledger::Opening,
}

impl Open {
    /// Lets the balance go below zero, which is how money enters the ledger.
    pub fn overdraft(mut self) -> Self {
        self.opening.overdraft = true;
        self
    }

    /// Both accounts of a transfer must have the same one, or none.
    pub fn currency(mut self, currency: impl Into<Text>) -> Self {
        self.opening.currency = Some(currency.into());
        self
    }

    /// An account that exists is no failure, if it has this overdraft and this currency.
    pub fn exist_ok(mut self) -> Self {
        self.opening.exist_ok = true;
        self
    }
}

impl From<Open> for Op {
    fn from(Open { store, opening }: Open) -> Self {
        Self { store, action: Action::Ledger(ledger::Op::open(opening)) }
    }
}

#[derive(Clone, Debug)]
pub struct Transfer {
    store: Text,
    from: Text,
    to: Text,
    amount: i64,
    memo: Option<Text>,
}

impl Transfer {
    pub fn memo(self, memo: impl Into<Text>) -> Self {
        Self { memo: Some(memo.into()), ..self }
    }
}

impl From<Transfer> for Op {
    fn from(Transfer { store, from, to, amount, memo }: Transfer) -> Self {
        Self { store, action: Action::Ledger(ledger::Op::Transfer { from, to, amount, memo }) }
    }
}

/// One page of a partition, or of an account's history, in a store of type `S`.
#[derive(Clone, Debug)]
pub struct Scan<S> {
    store: S,
    scan: model::Scan,
}

impl<S> Scan<S> {
    fn new(store: S, kind: StoreKind, partition: Text) -> Self {
        Self { store, scan: model::Scan::new(kind, partition, None, limits::PAGE_ITEMS_DEFAULT) }
    }

    /// Leaves out this key and those below it. To go on, give it the `next` of an earlier page.
    pub fn after(mut self, next: impl Into<Text>) -> Self {
        self.scan.after = Some(next.into());
        self
    }

    /// Leaves out this key and those above it. For entries, either bound may be a timestamp's text.
    pub fn before(mut self, key: impl Into<Text>) -> Self {
        self.scan.before = Some(key.into());
        self
    }

    /// Begins at the end. To go on, give a page's `next` to [`before`](Self::before).
    pub fn reverse(mut self) -> Self {
        self.scan.reverse = true;
        self
    }

    pub fn limit(mut self, limit: u32) -> Self {
        self.scan.limit = limit;
        self
    }
}

impl Scan<Documents> {
    /// Keeps the documents in which each top-level field of this object is equal. A second call panics.
    #[track_caller]
    pub fn matching(mut self, fields: impl Into<Json>) -> Self {
        let first = self.scan.filter.replace(fields.into());
        assert!(first.is_none(), "a scan can have only one filter, so give it all the fields");
        self
    }
}

macro_rules! scans {
    ($($store:ty),*) => {$(
        impl From<Scan<$store>> for Read {
            fn from(Scan { store, scan }: Scan<$store>) -> Self {
                Self { store: store.0, query: scan.into() }
            }
        }
    )*};
}

scans!(Kv, Documents, Ledger);

/// A page of timers. Make a [`Read`] of it with `into()`.
#[derive(Clone, Debug)]
#[must_use]
pub struct Timers {
    store: Text,
    scan: timer::Scan,
}

impl Timers {
    /// Only this partition's, in order of key.
    pub fn of_partition(mut self, partition: impl Into<Text>) -> Self {
        self.scan.partition = Some(partition.into());
        self
    }

    /// Only those that have failed, or with `false` only those that are pending.
    pub fn failed(mut self, failed: bool) -> Self {
        self.scan.failed = Some(failed);
        self
    }

    /// Goes on from an earlier page's `next`.
    pub fn after(mut self, next: impl Into<Text>) -> Self {
        self.scan.after = Some(next.into());
        self
    }

    pub fn limit(mut self, items: u32) -> Self {
        self.scan.limit = items;
        self
    }
}

impl From<Timers> for Read {
    fn from(Timers { store, scan }: Timers) -> Self {
        Self { store, query: Query::Timers(scan.into()) }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    #[should_panic(expected = "only one condition")]
    fn a_second_condition_does_not_replace_the_first() {
        Kv::new("seats").put("gala", "1", "ann").if_equals("held for ann").if_present();
    }

    #[test]
    #[should_panic(expected = "only one filter")]
    fn a_second_filter_does_not_replace_the_first() {
        let paid = Documents::new("orders").scan("ann").matching(json!({"paid": true}));
        paid.matching(json!({"event": "gala"}));
    }
}
