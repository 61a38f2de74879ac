//! What a transaction's operations do, and which of them fail.

use ledgerline_model::limits::{COUNTER_BYTES, row_bytes};
use ledgerline_model::{
    Action, Condition, Date, Json, Op, Reason, Timestamp, Versioned, doc, kv, ledger, timer,
};

use super::table::{UNCOMMITTED, Writes};
use super::{Account, Failure, Model, Timer, document, value_bytes};
use crate::check::firings::identity;

/// More than a shard needs to say what kind of write this is, and within which bounds.
const FRAMING_BYTES: usize = 64;

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub examined: usize,
    pub written: usize,
}

/// The most that it counts, towards what a transaction writes, to name a key.
pub fn claim_bytes(partition: &str, key: &str) -> usize {
    partition.len() + key.len() + FRAMING_BYTES
}

/// A transaction's effects. It goes on past a failure, because a shard that blames a later
/// operation knows nothing of an earlier one that fails elsewhere.
#[derive(Default)]
pub(super) struct Draft<'a> {
    pub values: Writes<'a, kv::Value>,
    pub documents: Writes<'a, Json>,
    pub accounts: Writes<'a, Account>,
    pub timers: Writes<'a, Timer>,
    pub failures: Vec<Failure>,
    /// For each operation: the most that it can count towards the limits on one shard's work.
    pub costs: Vec<Cost>,
    op: u16,
    /// The date in the transaction's id.
    id_ms: u64,
}

impl<'a> Draft<'a> {
    pub fn run(model: &Model, (id_ms, ops): (u64, &'a [Op]), at: Timestamp) -> Self {
        let mut draft = Self { id_ms, ..Self::default() };
        for op in ops {
            draft.costs.push(Cost::default());
            match &op.action {
                Action::Kv(op) => draft.kv(model, op, at),
                Action::Doc(op) => draft.doc(model, op, at),
                Action::Timer(op) => draft.timer(model, op, at),
                Action::Claim(claim) => {
                    draft.require(model.runs(claim, at).next().is_some(), Reason::NoneLeft);
                }
                Action::Signed(..) => unreachable!("no client sends {op:?}"),
                &Action::Ledger(ledger::Op::Open { ref account, overdraft }) => {
                    draft.open(
                        model,
                        account,
                        Account { balance: 0, overdraft, currency: None },
                        false,
                        at,
                    );
                }
                Action::Ledger(ledger::Op::OpenWith(it)) => {
                    let new = Account {
                        balance: 0,
                        overdraft: it.overdraft,
                        currency: it.currency.clone(),
                    };
                    draft.open(model, &it.account, new, it.exist_ok, at);
                }
                Action::Ledger(ledger::Op::Transfer { from, to, amount, memo }) => {
                    for (account, other) in [(from, to), (to, from)] {
                        let entry =
                            account.len() + other.len() + memo.as_deref().map_or(0, str::len);
                        draft.charge((account, ""), [COUNTER_BYTES], entry + FRAMING_BYTES);
                    }
                    let accounts = [from, to].map(|it| draft.account(model, it, at));
                    if let [Some(payer), Some(payee)] = accounts {
                        draft.require(payer.currency == payee.currency, Reason::WrongCurrency);
                    }
                    draft.post(model, from, -amount, at);
                    draft.post(model, to, *amount, at);
                }
            }
            draft.op += 1;
        }
        draft
    }

    fn require(&mut self, holds: bool, reason: Reason) -> bool {
        self.failures.extend((!holds).then_some((self.op, reason)));
        holds
    }

    /// Counts a look at the key for each length in `examined`, and a write of so many bytes.
    fn charge(
        &mut self,
        (partition, key): (&str, &str),
        examined: impl IntoIterator<Item = usize>,
        written: usize,
    ) {
        let cost = self.costs.last_mut().expect("an operation is running");
        cost.examined += examined.into_iter().map(|it| row_bytes(key.len(), it)).sum::<usize>();
        cost.written += claim_bytes(partition, key) + written;
    }

    fn kv(&mut self, model: &Model, op: &'a kv::Op, at: Timestamp) {
        let place = (&*op.partition, &*op.key);
        let found = model.values.see(&self.values, place, at);
        let is_addition = matches!(op.change, kv::Change::Add { .. });
        let looks = usize::from(op.condition.is_some()) + usize::from(is_addition);
        let stored = found.as_ref().map(|it| value_bytes(&it.value));
        let written = if let kv::Change::Put(text) = &op.change { text.len() } else { 0 };
        self.charge(place, stored.into_iter().cycle().take(looks), written);
        self.require(holds(&op.condition, &found, Clone::clone), Reason::ConditionFailed);
        let value = match &op.change {
            kv::Change::Check => return,
            kv::Change::Delete => None,
            kv::Change::Put(text) => Some(kv::Value::Text(text.clone())),
            kv::Change::Add { delta, min, max } => {
                let kv::Value::Counter(count) = found.map_or(kv::Value::Counter(0), |it| it.value)
                else {
                    self.require(false, Reason::WrongType);
                    return;
                };
                let bounds = min.unwrap_or(i64::MIN)..=max.unwrap_or(i64::MAX);
                let sum = count.checked_add(*delta).filter(|sum| bounds.contains(sum));
                self.require(sum.is_some(), Reason::OutOfBounds);
                Some(kv::Value::Counter(sum.unwrap_or(count)))
            }
        };
        self.values.insert(place, value);
    }

    fn doc(&mut self, model: &Model, op: &'a doc::Op, at: Timestamp) {
        let place = (&*op.partition, &*op.key);
        let found = model.documents.see(&self.documents, place, at);
        self.require(holds(&op.condition, &found, document::canonical), Reason::ConditionFailed);
        let stored = found.as_ref().map(|it| it.value.0.len());
        let body = match &op.change {
            doc::Change::Check | doc::Change::Delete => None,
            doc::Change::Put(body) => Some(document::canonical(body)),
            doc::Change::Patch(patch) => Some(document::merge(found.map(|it| it.value), patch)),
        };
        let is_patch = matches!(op.change, doc::Change::Patch(_));
        let looks = usize::from(op.condition.is_some()) + usize::from(is_patch);
        let written = body.as_ref().map_or(0, |body| body.0.len());
        self.charge(place, stored.into_iter().cycle().take(looks), written);
        let fits = self.require(written <= model.limits.value_bytes, Reason::OutOfBounds);
        if fits && !matches!(op.change, doc::Change::Check) {
            self.documents.insert(place, body);
        }
    }

    /// Counts the look at its currency.
    fn account(&mut self, model: &Model, name: &str, at: Timestamp) -> Option<Account> {
        let account = model.accounts.see(&self.accounts, (name, ""), at)?.value;
        if let Some(currency) = &account.currency {
            self.charge((name, "c"), [currency.len()], 0);
        }
        Some(account)
    }

    fn open(&mut self, model: &Model, name: &'a str, new: Account, exist_ok: bool, at: Timestamp) {
        self.charge((name, ""), [COUNTER_BYTES], 0);
        if let Some(currency) = &new.currency {
            self.charge((name, "c"), [], currency.len());
        }
        match self.account(model, name, at) {
            Some(old) => {
                self.require(
                    exist_ok && Account { balance: 0, ..old } == new,
                    Reason::ConditionFailed,
                );
            }
            None => drop(self.accounts.insert((name, ""), Some(new))),
        }
    }

    fn timer(&mut self, model: &Model, op: &'a timer::Op, at: Timestamp) {
        let place = (&*op.partition, &*op.key);
        let found = model.timers.see(&self.timers, place, at);
        let pending = found.clone().filter(|it| it.value.state.failure.is_none());
        let (holds, after) = match op.change {
            timer::Change::Set { after_ms, ref ops, .. } => {
                let state = timer::State { due: Date(self.id_ms + after_ms), failure: None };
                (found.is_none(), Some(Timer { state, ops: ops.clone() }))
            }
            timer::Change::Cancel => (found.is_some(), None),
            timer::Change::Fire(seal) => {
                (pending.is_some_and(|it| identity(&it.value.ops) == seal), None)
            }
            timer::Change::Fail(_, failure) => {
                let mut failed = pending
                    .filter(|it| model.would_have_failed(&it.value.ops, failure, it.version));
                failed.iter_mut().for_each(|it| it.value.state.failure = Some(failure));
                (failed.is_some(), failed.map(|it| it.value))
            }
            timer::Change::Redeem(_) => return,
            _ => unreachable!("no history has {op:?}"),
        };
        if self.require(holds, Reason::ConditionFailed) {
            self.timers.insert(place, after);
        }
    }

    fn post(&mut self, model: &Model, name: &'a str, amount: i64, at: Timestamp) {
        let Some(Versioned { value: account, .. }) =
            model.accounts.see(&self.accounts, (name, ""), at)
        else {
            self.require(false, Reason::UnknownAccount);
            return;
        };
        let Some(balance) = account.balance.checked_add(amount) else {
            self.require(false, Reason::OutOfBounds);
            return;
        };
        if self.require(balance >= 0 || account.overdraft, Reason::InsufficientFunds) {
            self.accounts.insert((name, ""), Some(Account { balance, ..account }));
        }
    }
}

fn holds<C, V: PartialEq>(
    condition: &Option<Condition<C>>,
    found: &Option<Versioned<V>>,
    value_of: impl Fn(&C) -> V,
) -> bool {
    match (condition, found) {
        (None, _) | (Some(Condition::Absent), None) | (Some(Condition::Present), Some(_)) => true,
        (Some(Condition::Equals(wanted)), Some(found)) => value_of(wanted) == found.value,
        (Some(Condition::Version(wanted)), Some(found)) => {
            *wanted == found.version && found.version != UNCOMMITTED
        }
        _ => false,
    }
}
