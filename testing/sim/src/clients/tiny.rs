//! Two or three keys in each shard, so that operations often fail and reads often change back.

use ledgerline_model::{Condition, Op, Query, Read, Timestamp, Topology, kv, ledger};

use self::Kind::*;
use super::{Workload, ops};
use crate::{Dice, PAYMENTS, SEATS};

#[derive(Clone, Copy)]
enum Kind {
    Put,
    Delete,
    Check,
    /// Takes a key if it is free, or frees it if it is taken.
    Toggle,
    Add,
    AddWithOtherBounds,
    /// A condition on a counter.
    Guarded,
    Transfer,
}

pub struct Tiny {
    dice: Dice,
    blocks: Vec<String>,
    accounts: Vec<String>,
    keys: u32,
    kinds: Vec<(Kind, u32)>,
    serial: u32,
    versions: Vec<Timestamp>,
}

impl Tiny {
    pub fn new(topology: &Topology, mut dice: Dice) -> Self {
        let names = |store, prefixes: &[&str]| {
            let Some(store) = topology.store_named(store) else { return Vec::new() };
            let shards = 0..store.shards.len();
            Vec::from_iter(
                shards.flat_map(|n| prefixes.iter().map(move |it| ops::partition_in(store, n, it))),
            )
        };
        let kinds = dice.swarm(&[
            Put,
            Delete,
            Check,
            Toggle,
            Add,
            AddWithOtherBounds,
            Guarded,
            Transfer,
            Transfer,
        ]);
        let (blocks, accounts) = (names(SEATS, &["b"]), names(PAYMENTS, &["x", "y"]));
        Self {
            keys: dice.u32(1..=4),
            dice,
            blocks,
            accounts,
            kinds,
            serial: 0,
            versions: vec![Timestamp(1)],
        }
    }

    fn op(&mut self) -> Op {
        let dice = &mut self.dice;
        let (block, key) = (dice.pick(&self.blocks), dice.u32(..self.keys).to_string());
        self.serial += 1;
        let there = dice.pick(&[Condition::Absent, Condition::Present]);
        match dice.pick_weighted(&self.kinds) {
            Put => ops::put(&block, &key, &self.serial.to_string()),
            Delete => ops::kv(&block, &key, kv::Change::Delete, None),
            Check => ops::kv(&block, &key, kv::Change::Check, Some(there)),
            Toggle if dice.bool() => ops::take(&block, &key, &self.serial.to_string()),
            Toggle => ops::kv(&block, &key, kv::Change::Delete, Some(Condition::Present)),
            Add => ops::add(&block, "n", dice.i64(-2..=2), Some(0), Some(4)),
            AddWithOtherBounds => ops::add(
                &block,
                "n",
                dice.i64(-1..=1),
                dice.pick(&[None, Some(1)]),
                dice.pick(&[None, Some(3)]),
            ),
            Guarded => {
                let back = dice.scale(1, self.versions.len().min(8) as u64) as usize;
                let version = self.versions[self.versions.len() - back];
                let when = [
                    Condition::Equals(kv::Value::Counter(dice.i64(0..3))),
                    Condition::Version(version),
                    there,
                ];
                let add = kv::Change::Add { delta: 1, min: None, max: Some(4) };
                ops::kv(
                    &block,
                    "n",
                    dice.pick(&[kv::Change::Check, kv::Change::Delete, add]),
                    Some(dice.pick(&when)),
                )
            }
            Transfer if self.accounts.is_empty() => ops::add(&block, &key, 1, None, Some(2)),
            Transfer => {
                let first = dice.usize(..self.accounts.len());
                let second = (first + dice.usize(1..self.accounts.len())) % self.accounts.len();
                ops::transfer(&self.accounts[first], &self.accounts[second], dice.i64(1..=3), None)
            }
        }
    }
}

impl Workload for Tiny {
    fn opening(&mut self) -> Vec<Vec<Op>> {
        let mut opening = vec![ops::put("start", "0", "")];
        if !self.accounts.is_empty() {
            opening.push(ops::open("bank", true));
            for it in &self.accounts {
                opening.extend([ops::open(it, false), ops::transfer("bank", it, 3, None)]);
            }
        }
        vec![opening]
    }

    fn transaction(&mut self) -> Vec<Op> {
        (0..self.dice.scale(1, 3)).map(|_| self.op()).collect()
    }

    fn reads(&mut self) -> Vec<Read> {
        let read = |it: &mut Self| {
            let dice = &mut it.dice;
            let (block, key) = (dice.pick(&it.blocks), dice.u32(..it.keys).to_string());
            match dice.u32(..7) {
                0 if !it.accounts.is_empty() => ops::read(Query::Ledger(ledger::Query::Balance {
                    account: dice.pick(&it.accounts).into(),
                })),
                1 if !it.accounts.is_empty() => {
                    let after =
                        Some(it.versions[it.versions.len().saturating_sub(4)].to_string().into());
                    ops::read(Query::Ledger(ledger::Query::Entries {
                        account: dice.pick(&it.accounts).into(),
                        after,
                        limit: dice.pick(&[1, 100]),
                    }))
                }
                2 => ops::get(&block, "n"),
                3 => ops::read(Query::Kv(kv::Query::Scan {
                    partition: block.into(),
                    after: None,
                    limit: dice.pick(&[1, 100]),
                })),
                _ => ops::get(&block, &key),
            }
        };
        (0..self.dice.scale(1, 3)).map(|_| read(self)).collect()
    }

    fn note_commit(&mut self, timestamp: Timestamp, _: &[Op]) {
        self.versions.push(timestamp);
    }
}
