//! A shop's everyday transactions and reads, over so few keys that they collide all the time.

use ledgerline_model::past_balance::PastBalance;
use ledgerline_model::{
    Action, Condition, Json, Op, Query, Read, Timestamp, Topology, doc, kv, ledger,
};
use serde_json::json;

use super::{Workload, ops};
use crate::{Dice, ORDERS, PAYMENTS, SEATS};

pub const BANK: &str = "bank";
const COUNTER: &str = "left";

pub struct Everyday {
    dice: Dice,
    kinds: Vec<(Kind, u32)>,
    has_payments: bool,
    has_orders: bool,
    /// Payments were added after the opening, and the bank has yet to be heard of.
    must_open_again: bool,
    /// How many blocks, keys in each, and accounts there are to fight over.
    blocks: u32,
    keys: u32,
    accounts: u32,
    /// Makes each written value unlike any other.
    serial: u32,
    /// For each sale not yet refunded, the refund that would reverse it.
    refunds: Vec<Vec<Op>>,
    /// Timestamps of commits, as clients heard them.
    versions: Vec<Timestamp>,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// A checkout, or a refund of one.
    Sale,
    Counters,
    Transfers,
    /// Writes one key on condition of another: what write skew is made of.
    Guarded,
    Medley,
}

impl Everyday {
    pub fn new(topology: &Topology, mut dice: Dice) -> Self {
        use Kind::*;
        Self {
            kinds: dice.swarm(&[Sale, Sale, Counters, Transfers, Guarded, Medley, Medley]),
            has_payments: topology.store_named(PAYMENTS).is_some(),
            has_orders: topology.store_named(ORDERS).is_some(),
            must_open_again: false,
            blocks: dice.u32(1..=5),
            keys: dice.scale(1, 64) as u32,
            accounts: dice.u32(2..=8),
            serial: 0,
            refunds: Vec::new(),
            versions: vec![Timestamp(1)],
            dice,
        }
    }
}

impl Workload for Everyday {
    fn follow(&mut self, topology: &Topology) {
        let is_open = |name| topology.store_named(name).is_some_and(|store| !store.is_forming);
        self.must_open_again |= is_open(PAYMENTS) && !self.has_payments;
        (self.has_payments, self.has_orders) = (is_open(PAYMENTS), is_open(ORDERS));
    }

    /// Opens and funds most accounts. The rest are opened later, or never.
    fn opening(&mut self) -> Vec<Vec<Op>> {
        let mut opening = vec![ops::add("block-0", COUNTER, 5, None, None)];
        if self.has_payments {
            opening.push(ops::open(BANK, true));
            for number in (0..self.accounts).filter(|&number| number != 5) {
                let (account, funds) =
                    (format!("account-{number}"), self.dice.scale(10, 1_000) as i64);
                opening.extend([
                    ops::open(&account, false),
                    ops::transfer(BANK, &account, funds, None),
                ]);
            }
        }
        vec![opening]
    }

    fn transaction(&mut self) -> Vec<Op> {
        if self.must_open_again && self.dice.percent(10) {
            return self.opening().concat();
        }
        let count = self.dice.scale(1, 4);
        match self.dice.pick_weighted(&self.kinds) {
            Kind::Sale if !self.refunds.is_empty() && self.dice.percent(40) => {
                let at = self.dice.usize(..self.refunds.len());
                // Some stay, so that two clients race to refund one sale.
                if self.dice.percent(70) {
                    self.refunds.swap_remove(at)
                } else {
                    self.refunds[at].clone()
                }
            }
            Kind::Sale => self.checkout(),
            Kind::Transfers if self.has_payments => (0..count).map(|_| self.ledger_op()).collect(),
            Kind::Counters | Kind::Transfers => (0..count).map(|_| self.addition()).collect(),
            Kind::Guarded => {
                let when = self.dice.pick(&[Condition::Absent, Condition::Present]);
                let check = ops::kv(&self.block(), &self.key(), kv::Change::Check, Some(when));
                let change = [kv::Change::Put(self.text().into()), kv::Change::Delete];
                vec![check, ops::kv(&self.block(), &self.key(), self.dice.pick(&change), None)]
            }
            Kind::Medley => (0..count).map(|_| self.any_op()).collect(),
        }
    }

    fn reads(&mut self) -> Vec<Read> {
        (0..self.dice.scale(1, 5)).map(|_| ops::read(self.query())).collect()
    }

    fn past_balance(&mut self) -> Option<Read> {
        (self.has_payments && self.dice.percent(30)).then(|| {
            let before = if self.dice.percent(5) { Timestamp::MAX } else { self.version() };
            let past = PastBalance { account: self.account().into(), before, resume: None };
            ops::read(Query::PastBalance(past.into()))
        })
    }

    fn note_commit(&mut self, timestamp: Timestamp, committed: &[Op]) {
        self.must_open_again = self.must_open_again && !committed.contains(&ops::open(BANK, true));
        self.versions.push(timestamp);
        let refund = Vec::from_iter(committed.iter().filter_map(reverse));
        if refund.iter().any(|op| op.store == SEATS) {
            self.refunds.push(refund);
        }
    }
}

impl Everyday {
    fn checkout(&mut self) -> Vec<Op> {
        let (order, block, first) = (self.text(), self.block(), self.dice.u32(..self.keys));
        let seats = (first..self.keys).take(self.dice.usize(1..=3));
        let mut checkout =
            Vec::from_iter(seats.map(|seat| ops::take(&block, &seat.to_string(), &order)));
        let (buyer, seller) = self.two_accounts();
        if self.has_payments {
            checkout.push(ops::transfer(&buyer, &seller, self.dice.scale(1, 40) as i64, None));
        }
        if self.has_orders {
            let key = format!("order-{}", self.serial);
            let put = doc::Change::Put(json!({"block": block, "state": "paid"}).into());
            checkout.push(ops::doc(&buyer, &key, put, Some(Condition::Absent)));
        }
        checkout
    }

    fn any_op(&mut self) -> Op {
        match self.dice.u32(..6) {
            0 if self.has_payments => self.ledger_op(),
            1 | 2 if self.has_orders => self.doc_op(),
            3 => self.addition(),
            _ => self.kv_op(),
        }
    }

    fn addition(&mut self) -> Op {
        let key = if self.dice.percent(90) { COUNTER.into() } else { self.key() };
        let delta = match self.dice.percent(98) {
            true => self.dice.i64(-3..=3),
            false => self.dice.pick(&[i64::MAX - 4, i64::MIN + 4]),
        };
        let min = self.dice.pick(&[None, Some(0), Some(0), Some(3)]);
        let max = self.dice.pick(&[None, None, Some(5), Some(9)]);
        ops::add(&self.block(), &key, delta, min, max)
    }

    fn kv_op(&mut self) -> Op {
        let key = if self.dice.percent(85) { self.key() } else { COUNTER.into() };
        let add = kv::Change::Add { delta: 1, min: None, max: None };
        let changes =
            [kv::Change::Put(self.text().into()), kv::Change::Delete, kv::Change::Check, add];
        let value = kv::Value::Counter(self.dice.i64(..4).max(0));
        let when = self.condition(value);
        ops::kv(&self.block(), &key, self.dice.pick(&changes), when)
    }

    fn doc_op(&mut self) -> Op {
        use doc::Change::{Check, Delete, Patch, Put};
        let (body, equal) = (self.body(), self.body());
        let changes = [Put(body.clone()), Patch(body.clone()), Patch(body), Delete, Check];
        let when = self.condition(equal);
        ops::doc(&self.account(), &self.key(), self.dice.pick(&changes), when)
    }

    fn ledger_op(&mut self) -> Op {
        let (from, to) = self.two_accounts();
        match self.dice.u32(..100) {
            0..4 => ops::open(&from, false),
            4 => ops::transfer(BANK, &to, i64::MAX - 300, None),
            5..15 => ops::transfer(BANK, &to, 20, Some(self.text())),
            _ => ops::transfer(&from, &to, self.dice.scale(1, 100) as i64, None),
        }
    }

    fn condition<V>(&mut self, value: V) -> Option<Condition<V>> {
        match self.dice.u32(..10) {
            0 | 1 => Some(Condition::Absent),
            2 | 3 => Some(Condition::Present),
            4 => Some(Condition::Equals(value)),
            5 => Some(Condition::Version(self.version())),
            _ => None,
        }
    }

    fn query(&mut self) -> Query {
        let limit = self.dice.pick(&[1, 3, 100]);
        let after = self.dice.percent(25).then(|| self.key().into());
        let [block, account, key] = [self.block(), self.account(), self.key()].map(Into::into);
        match self.dice.u32(..8) {
            0 if self.has_payments => Query::Ledger(ledger::Query::Balance { account }),
            1 if self.has_payments => {
                let after = after.map(|_| self.version().to_string().into());
                Query::Ledger(ledger::Query::Entries { account, after, limit })
            }
            2 if self.has_orders => Query::Doc(doc::Query::Get { partition: account, key }),
            3 if self.has_orders => {
                let filter = self.dice.bool().then(|| json!({"state": "paid"}).into());
                Query::Doc(doc::Query::Scan { partition: account, after, limit, filter })
            }
            0 | 4 => Query::Kv(kv::Query::Get { partition: block, key: COUNTER.into() }),
            1 | 5 => Query::Kv(kv::Query::Scan { partition: block, after, limit }),
            _ => Query::Kv(kv::Query::Get { partition: block, key }),
        }
    }

    fn body(&mut self) -> Json {
        match self.dice.u32(..5) {
            0 => json!({"state": "paid"}),
            1 => json!({"state": null, "note": {"a": 1, "b": null}}),
            2 => json!({"note": {"b": self.text()}}),
            3 => json!({"note": null, "state": "held"}),
            _ => json!([1, null]),
        }
        .into()
    }

    /// Now and then longer than a page of the log.
    fn text(&mut self) -> String {
        self.serial += 1;
        let padding = if self.dice.percent(3) { self.dice.scale(16, 1_000) as usize } else { 0 };
        format!("v{}{}", self.serial, ".".repeat(padding))
    }

    /// Most likely a recent one.
    fn version(&mut self) -> Timestamp {
        self.versions[self.versions.len() - self.dice.scale(1, self.versions.len() as u64) as usize]
    }

    fn block(&mut self) -> String {
        format!("block-{}", self.dice.u32(..self.blocks))
    }

    fn key(&mut self) -> String {
        self.dice.u32(..self.keys).to_string()
    }

    fn account(&mut self) -> String {
        self.two_accounts().0
    }

    fn two_accounts(&mut self) -> (String, String) {
        let first = self.dice.u32(..self.accounts);
        let second = (first + self.dice.u32(1..self.accounts)) % self.accounts;
        (format!("account-{first}"), format!("account-{second}"))
    }
}

/// What a refund does about one operation of a checkout.
pub fn reverse(op: &Op) -> Option<Op> {
    match &op.action {
        Action::Kv(kv::Op {
            partition,
            key,
            change: kv::Change::Put(order),
            condition: Some(_),
        }) => {
            let is_ours = Condition::Equals(kv::Value::Text(order.clone()));
            Some(ops::kv(partition, key, kv::Change::Delete, Some(is_ours)))
        }
        Action::Ledger(ledger::Op::Transfer { from, to, amount, .. }) => {
            Some(ops::transfer(to, from, *amount, Some("refund".into())))
        }
        Action::Doc(doc::Op { partition, key, .. }) => {
            let patch = doc::Change::Patch(json!({"state": "refunded"}).into());
            Some(ops::doc(partition, key, patch, Some(Condition::Present)))
        }
        _ => None,
    }
}
