//! The three store types as the contract describes them, run one transaction at a time.
//!
//! It shares no code with the stores, and keeps every version for ever.

use std::collections::BTreeMap;

use ledgerline_model::{
    Action, Answer, Condition, Json, Page, Query, Reason, Text, Timestamp, Transaction, Versioned,
    doc, kv, ledger,
};
use serde_json::Value;

#[derive(Default)]
pub struct Model {
    values: Table<kv::Value>,
    documents: Table<Value>,
    /// Under the account's name and an empty key.
    accounts: Table<Account>,
    entries: BTreeMap<Text, Vec<ledger::Entry>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Account {
    balance: i64,
    overdraft: bool,
}

/// An operation that cannot go ahead, and why.
pub type Failure = (u16, Reason);

impl Model {
    /// Everything that would fail if the transaction ran just after `state`.
    pub fn failures(&self, transaction: &Transaction, state: Timestamp) -> Vec<Failure> {
        Draft::run(self, transaction, state).failures
    }

    /// Runs the transaction after all others, and keeps its effects.
    pub fn commit(&mut self, transaction: &Transaction, timestamp: Timestamp) -> Vec<Failure> {
        let Draft { values, documents, accounts, failures, .. } =
            Draft::run(self, transaction, timestamp);
        self.values.keep(values, timestamp);
        self.documents.keep(documents, timestamp);
        self.accounts.keep(accounts, timestamp);
        for op in &transaction.ops {
            let Action::Ledger(ledger::Op::Transfer { from, to, amount, memo }) = &op.action else {
                continue;
            };
            for (account, counterparty, amount) in [(from, to, -amount), (to, from, *amount)] {
                self.entries.entry(account.clone()).or_default().push(ledger::Entry {
                    transaction: transaction.id,
                    timestamp,
                    amount,
                    counterparty: counterparty.clone(),
                    memo: memo.clone(),
                });
            }
        }
        failures
    }

    pub fn answer(&self, query: &Query, at: Timestamp) -> Expected {
        let exactly = |answer| Expected { answer, has_more: false };
        let text = |body: Value| Json::from(body);
        match query {
            Query::Kv(kv::Query::Get { partition, key }) => {
                exactly(Answer::Value(self.values.get(partition, key, at)))
            }
            Query::Kv(kv::Query::Scan { partition, after, limit }) => {
                let rows = self.values.scan(partition, after, at);
                let items =
                    rows.map(|(key, it)| kv::Item { key, value: it.value, version: it.version });
                Expected::page(items, *limit, Answer::Values)
            }
            Query::Doc(doc::Query::Get { partition, key }) => {
                let found = self.documents.get(partition, key, at);
                let found =
                    found.map(|it| Versioned { value: text(it.value), version: it.version });
                exactly(Answer::Document(found))
            }
            Query::Doc(doc::Query::Scan { partition, after, limit, filter }) => {
                let wanted = filter.as_ref().map(parse);
                let wanted = || wanted.iter().filter_map(Value::as_object).flatten();
                let items = (self.documents.scan(partition, after, at))
                    .filter(|(_, it)| {
                        wanted().all(|(name, value)| it.value.get(name) == Some(value))
                    })
                    .map(|(key, it)| doc::Item { key, body: text(it.value), version: it.version });
                Expected::page(items, *limit, Answer::Documents)
            }
            Query::Ledger(ledger::Query::Balance { account }) => exactly(Answer::Balance(
                self.accounts.get(account, "", at).map(|it| it.value.balance),
            )),
            Query::Ledger(ledger::Query::Entries { account, after, limit }) => {
                let after = after.as_ref().map(|it| it.parse().expect("clients send timestamps"));
                let entries = self.entries.get(account).into_iter().flatten();
                let items = entries.filter(|it| Some(it.timestamp) > after && it.timestamp <= at);
                Expected::page(items.cloned(), *limit, Answer::Entries)
            }
        }
    }

    /// Whether a commit after `start`, up to `end`, wrote where the query looks.
    pub fn was_written(&self, query: &Query, start: Timestamp, end: Timestamp) -> bool {
        let partition = query.partition();
        let covers = |written: &Text| match query {
            Query::Kv(kv::Query::Get { key, .. }) | Query::Doc(doc::Query::Get { key, .. }) => {
                written == key
            }
            Query::Kv(kv::Query::Scan { after, .. })
            | Query::Doc(doc::Query::Scan { after, .. }) => Some(written) > after.as_ref(),
            Query::Ledger(_) => true,
        };
        match query {
            Query::Kv(_) => self.values.written(partition, start, end).any(covers),
            Query::Doc(_) => self.documents.written(partition, start, end).any(covers),
            Query::Ledger(_) => self.accounts.written(partition, start, end).any(covers),
        }
    }
}

/// An answer without a cursor, whose form is the store's own business.
#[derive(Debug)]
pub struct Expected {
    answer: Answer,
    has_more: bool,
}

impl Expected {
    fn page<T>(mut all: impl Iterator<Item = T>, limit: u32, wrap: fn(Page<T>) -> Answer) -> Self {
        let items = all.by_ref().take(limit as usize).collect();
        Self { answer: wrap(Page { items, next: None }), has_more: all.next().is_some() }
    }

    pub fn items(&self) -> &Answer {
        &self.answer
    }

    pub fn admits(&self, answer: &Answer) -> bool {
        let mut answer = answer.clone();
        let respell = |body: &mut Json| *body = parse(body).into();
        let next = match &mut answer {
            Answer::Value(_) | Answer::Balance(_) | Answer::Document(None) => None,
            Answer::Document(Some(document)) => {
                respell(&mut document.value);
                None
            }
            Answer::Documents(page) => {
                page.items.iter_mut().for_each(|item| respell(&mut item.body));
                page.next.take()
            }
            Answer::Values(page) => page.next.take(),
            Answer::Entries(page) => page.next.take(),
        };
        answer == self.answer && (next.is_some() || !self.has_more)
    }
}

/// For each partition and key, what it became at each commit that wrote it.
struct Table<V>(BTreeMap<Text, BTreeMap<Text, Versions<V>>>);
type Versions<V> = Vec<(Timestamp, Option<V>)>;
type Writes<'a, V> = BTreeMap<(&'a str, &'a str), Option<V>>;

impl<V> Default for Table<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V: Clone> Table<V> {
    fn get(&self, partition: &str, key: &str, at: Timestamp) -> Option<Versioned<V>> {
        let versions = self.0.get(partition)?.get(key)?;
        let (version, value) = versions[..versions.partition_point(|it| it.0 <= at)].last()?;
        Some(Versioned { value: value.clone()?, version: *version })
    }

    fn scan(
        &self,
        partition: &str,
        after: &Option<Text>,
        at: Timestamp,
    ) -> impl Iterator<Item = (Text, Versioned<V>)> {
        let keys = self.0.get(partition).into_iter().flat_map(BTreeMap::keys);
        keys.filter(|key| Some(*key) > after.as_ref())
            .filter_map(move |key| Some((key.clone(), self.get(partition, key, at)?)))
    }

    fn written(
        &self,
        partition: &str,
        start: Timestamp,
        end: Timestamp,
    ) -> impl Iterator<Item = &Text> {
        let keys = self.0.get(partition).into_iter().flatten();
        keys.filter_map(move |(key, versions)| {
            let next = versions.get(versions.partition_point(|it| it.0 <= start))?;
            (next.0 <= end).then_some(key)
        })
    }

    /// What a transaction sees: its own writes, which have no version yet, over the state.
    fn see(&self, own: &Writes<V>, place: (&str, &str), at: Timestamp) -> Option<Versioned<V>> {
        match own.get(&place) {
            Some(own) => own.clone().map(|value| Versioned { value, version: Timestamp::MAX }),
            None => self.get(place.0, place.1, at),
        }
    }

    fn keep(&mut self, writes: Writes<V>, timestamp: Timestamp) {
        for ((partition, key), value) in writes {
            let keys = self.0.entry(partition.into()).or_default();
            keys.entry(key.into()).or_default().push((timestamp, value));
        }
    }
}

/// A transaction's effects. It goes on past a failure, because a shard that blames a later
/// operation knows nothing of an earlier one that fails elsewhere.
#[derive(Default)]
struct Draft<'a> {
    values: Writes<'a, kv::Value>,
    documents: Writes<'a, Value>,
    accounts: Writes<'a, Account>,
    failures: Vec<Failure>,
    op: u16,
}

impl<'a> Draft<'a> {
    fn run(model: &Model, transaction: &'a Transaction, at: Timestamp) -> Self {
        let mut draft = Self::default();
        for op in &transaction.ops {
            match &op.action {
                Action::Kv(op) => draft.kv(model, op, at),
                Action::Doc(op) => draft.doc(model, op, at),
                Action::Ledger(ledger::Op::Open { account, overdraft }) => {
                    let found = model.accounts.see(&draft.accounts, (account, ""), at);
                    if draft.require(found.is_none(), Reason::ConditionFailed) {
                        let opened = Account { balance: 0, overdraft: *overdraft };
                        draft.accounts.insert((account, ""), Some(opened));
                    }
                }
                Action::Ledger(ledger::Op::Transfer { from, to, amount, .. }) => {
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

    fn kv(&mut self, model: &Model, op: &'a kv::Op, at: Timestamp) {
        let place = (&*op.partition, &*op.key);
        let found = model.values.see(&self.values, place, at);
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
        self.require(holds(&op.condition, &found, parse), Reason::ConditionFailed);
        let body = match &op.change {
            doc::Change::Check => return,
            doc::Change::Delete => None,
            doc::Change::Put(body) => Some(parse(body)),
            doc::Change::Patch(patch) => Some(merge(found.map(|it| it.value), parse(patch))),
        };
        self.documents.insert(place, body);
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
        (Some(Condition::Version(wanted)), Some(found)) => *wanted == found.version,
        _ => false,
    }
}

fn parse(json: &Json) -> Value {
    serde_json::from_str(json.as_str()).expect("documents are JSON")
}

/// RFC 7396.
fn merge(target: Option<Value>, patch: Value) -> Value {
    let Value::Object(patch) = patch else { return patch };
    let mut fields = match target {
        Some(Value::Object(fields)) => fields,
        _ => serde_json::Map::new(),
    };
    for (name, change) in patch {
        let old = fields.remove(&name);
        if !change.is_null() {
            fields.insert(name, merge(old, change));
        }
    }
    Value::Object(fields)
}
