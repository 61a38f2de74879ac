//! The whole API, in sizes that are measured against the cluster's limits.
//!
//! A few lasting keys are overwritten all the time. Around them, short-lived keys come and go, so
//! that every scan passes rows that are deleted, or newer than its snapshot.

use ledgerline_model::{
    Condition, Limits, Op, Query, Read, Text, Timestamp, Topology, doc, kv, ledger,
};
use serde_json::json;

use super::everyday::BANK;
use super::{Everyday, Workload, oddities, ops};
use crate::{Dice, ORDERS, PAYMENTS};

pub struct Extremes {
    dice: Dice,
    everyday: Everyday,
    limits: Limits,
    kinds: Vec<(Kind, u32)>,
    has_payments: bool,
    has_orders: bool,
    /// How many partitions there are, and lasting keys in each.
    partitions: u32,
    keys: u32,
    /// How often a name is odd, and a text is large.
    odd_percent: u32,
    large_percent: u32,
    /// For each set of short-lived keys, the transaction that deletes them.
    sweeps: Vec<Vec<Op>>,
    latest_version: Timestamp,
    serial: u32,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Everyday,
    /// Makes short-lived keys, or deletes them.
    Churn,
    Values,
    Documents,
    /// Adds fields to documents until they are too large.
    Growth,
    /// Many conditions, on few keys.
    Checks,
    Counters,
    Transfers,
}

impl Extremes {
    pub fn new(topology: &Topology, mut dice: Dice) -> Self {
        use Kind::*;
        let kinds = [Everyday, Churn, Churn, Documents, Growth, Checks, Counters, Transfers];
        let mut kinds = dice.swarm(&kinds);
        kinds.push((Values, dice.scale(1, 8) as u32));
        Self {
            everyday: super::Everyday::new(topology, dice.fork()),
            limits: *topology.limits(),
            kinds,
            has_payments: topology.store_named(PAYMENTS).is_some(),
            has_orders: topology.store_named(ORDERS).is_some(),
            partitions: dice.u32(1..=3),
            keys: dice.scale(2, 32) as u32,
            odd_percent: dice.pick(&[0, 3, 20]),
            large_percent: dice.pick(&[2, 20, 80]),
            sweeps: Vec::new(),
            latest_version: Timestamp(1),
            serial: 0,
            dice,
        }
    }

    fn churn(&mut self, count: usize) -> Vec<Op> {
        if !self.sweeps.is_empty() && self.dice.percent(55) {
            return self.sweeps.swap_remove(self.dice.usize(..self.sweeps.len()));
        }
        let (partition, is_document) = (self.partition(), self.has_orders && self.dice.bool());
        let (puts, deletes) = std::iter::repeat_with(|| {
            self.serial += 1;
            let key = format!("{}-{}", self.dice.u32(..self.keys), self.serial);
            if is_document {
                let put = doc::Change::Put(json!({"state": "held"}).into());
                [put, doc::Change::Delete].map(|it| ops::doc(&partition, &key, it, None))
            } else {
                let put = kv::Change::Put("held".into());
                [put, kv::Change::Delete].map(|it| ops::kv(&partition, &key, it, None))
            }
        })
        .take(count)
        .map(<(Op, Op)>::from)
        .unzip();
        self.sweeps.push(deletes);
        puts
    }

    fn op(&mut self, kind: Kind) -> Op {
        let (partition, key) = (self.partition(), self.key());
        match kind {
            Kind::Documents if self.has_orders => {
                use doc::Change::{Check, Delete, Patch, Put};
                let [body, equal] =
                    [(); 2].map(|()| oddities::document(&self.limits, &mut self.dice));
                let changes = [Put(body.clone()), Patch(body.clone()), Patch(body), Delete, Check];
                let when = self.condition(equal);
                ops::doc(&partition, &key, self.dice.pick(&changes), when)
            }
            Kind::Growth if self.has_orders => {
                let field = self.dice.u32(..6).to_string();
                let most_bytes = self.limits.value_bytes / self.dice.pick(&[1, 2, 3, 3]);
                let text = self.dice.percent(80).then(|| self.text(most_bytes));
                let patch = json!({field: text, "state": self.dice.pick(&["paid", "held"])});
                ops::doc(&partition, &key, doc::Change::Patch(patch.into()), None)
            }
            Kind::Checks if self.has_orders && self.dice.bool() => {
                ops::doc(&partition, &key, doc::Change::Check, Some(Condition::Present))
            }
            Kind::Checks => ops::kv(&partition, &key, kv::Change::Check, Some(Condition::Present)),
            Kind::Transfers if self.has_payments => self.transfer(),
            Kind::Counters => {
                let [delta, a, b] = [(); 3].map(|()| oddities::number(&mut self.dice));
                let [min, max] = [a.min(b), a.max(b)].map(|it| self.dice.percent(30).then_some(it));
                let when = self.condition(kv::Value::Counter(a));
                let key = format!("count-{}", self.dice.u32(..2));
                ops::kv(&partition, &key, kv::Change::Add { delta, min, max }, when)
            }
            _ => {
                let put = kv::Change::Put(self.text(self.limits.value_bytes).into());
                let change = if self.dice.percent(85) { put } else { kv::Change::Delete };
                let when = self.condition(kv::Value::Text("".into()));
                ops::kv(&partition, &key, change, when)
            }
        }
    }

    fn transfer(&mut self) -> Op {
        let mut accounts = [BANK.into(), self.account()];
        if self.dice.percent(10) {
            return ops::open(&accounts[1], self.dice.bool());
        }
        self.dice.shuffle(&mut accounts);
        let amount = match self.dice.percent(20) {
            true => oddities::number(&mut self.dice).saturating_abs(),
            false => 1,
        };
        let memo = self.dice.bool().then(|| self.text(self.limits.memo_bytes));
        ops::transfer(&accounts[0], &accounts[1], amount, memo)
    }

    fn condition<V>(&mut self, value: V) -> Option<Condition<V>> {
        match self.dice.u32(..30) {
            0 => Some(Condition::Absent),
            1 => Some(Condition::Present),
            2 => Some(Condition::Equals(value)),
            3 => Some(Condition::Version(self.timestamp())),
            _ => None,
        }
    }

    fn query(&mut self) -> Query {
        let most = self.limits.page_items;
        let limit = match self.dice.bool() {
            true => self.dice.scale(1, most.into()) as u32,
            false => most + u32::from(self.dice.percent(2)),
        };
        let after = self.dice.percent(20).then(|| Text::from(self.key()));
        let [partition, account, key] =
            [self.partition(), self.account(), self.key()].map(Into::into);
        match self.dice.u32(..12) {
            0 if self.has_payments => Query::Ledger(ledger::Query::Balance { account }),
            1 | 2 if self.has_payments => {
                let after = after.map(|_| self.timestamp().to_string().into());
                Query::Ledger(ledger::Query::Entries { account, after, limit })
            }
            3 if self.has_orders => Query::Doc(doc::Query::Get { partition, key }),
            4..8 if self.has_orders => {
                let filter =
                    self.dice.percent(70).then(|| oddities::filter(&self.limits, &mut self.dice));
                Query::Doc(doc::Query::Scan { partition, after, limit, filter })
            }
            0 | 8 => Query::Kv(kv::Query::Get { partition, key }),
            _ => Query::Kv(kv::Query::Scan { partition, after, limit }),
        }
    }

    /// Mostly a few, and sometimes as many as a request may have, or one more.
    fn count(&mut self, limit: usize) -> usize {
        match self.dice.u32(..20) {
            0 => oddities::near(limit, &mut self.dice),
            1..4 => self.dice.usize(1..limit),
            _ => self.dice.usize(1..=2),
        }
    }

    fn text(&mut self, most_bytes: usize) -> String {
        self.serial += 1;
        let length = match self.dice.percent(self.large_percent) {
            true if self.dice.percent(30) => oddities::near(most_bytes, &mut self.dice),
            true => self.dice.usize(..most_bytes),
            false => self.dice.usize(..8),
        };
        format!("{:.<length$.length$}", self.serial.to_string())
    }

    fn timestamp(&mut self) -> Timestamp {
        let latest = self.latest_version;
        self.dice.pick(&[latest, latest, Timestamp(0), Timestamp::MAX])
    }

    fn partition(&mut self) -> String {
        self.name("block-", self.partitions)
    }

    fn account(&mut self) -> String {
        self.name("account-", 2)
    }

    fn key(&mut self) -> String {
        self.name("", self.keys)
    }

    fn name(&mut self, prefix: &str, count: u32) -> String {
        match self.dice.percent(self.odd_percent) {
            true => oddities::name(self.limits.name_bytes, &mut self.dice),
            false => format!("{prefix}{}", self.dice.u32(..count)),
        }
    }
}

impl Workload for Extremes {
    fn opening(&mut self) -> Vec<Vec<Op>> {
        self.everyday.opening().concat().chunks(4).map(Vec::from).collect()
    }

    fn transaction(&mut self) -> Vec<Op> {
        let count = self.count(self.limits.ops);
        match self.dice.pick_weighted(&self.kinds) {
            Kind::Everyday => self.everyday.transaction(),
            Kind::Churn => self.churn(count.max(4)),
            // The same row each time, so that the conditions hold together or not at all.
            Kind::Checks => vec![self.op(Kind::Checks); count],
            kind if self.dice.percent(80) => (0..count).map(|_| self.op(kind)).collect(),
            _ => {
                let kinds =
                    Vec::from_iter((0..count).map(|_| self.dice.pick_weighted(&self.kinds)));
                kinds.into_iter().map(|kind| self.op(kind)).collect()
            }
        }
    }

    fn reads(&mut self) -> Vec<Read> {
        (0..self.count(self.limits.reads)).map(|_| ops::read(self.query())).collect()
    }

    fn past_balance(&mut self) -> Option<Read> {
        self.everyday.past_balance()
    }

    fn note_commit(&mut self, timestamp: Timestamp, committed: &[Op]) {
        self.latest_version = timestamp;
        self.everyday.note_commit(timestamp, committed);
    }
}
