//! Adds claims to any workload, and the sales by name, refunds and scans that race with them.

use ledgerline_model::claim::{Claim, ListIn};
use ledgerline_model::{Action, Condition, Op, Query, Read, doc, kv};

use super::ops;
use crate::Dice;

const CLASSES: [&str; 2] = ["free/45", "free/90"];
/// Each with its first number and its width. Rows that adjoin in the order of keys must not be taken for one.
const ROWS: [(&str, u32, usize); 6] =
    [("A-", 7, 1), ("A-", 0, 2), ("B-", 5, 2), ("C-", 12, 2), ("", 96, 2), ("é\"", 1, 3)];

pub struct Claims {
    dice: Dice,
    /// Each partition, and its keys in the order of their rows.
    blocks: Vec<(String, Vec<String>)>,
    /// How many transactions in a hundred claim, and how many others change seats by name.
    percents: [u32; 2],
    serial: u32,
}

impl Claims {
    pub fn new(mut dice: Dice) -> Self {
        let mut block = |number| {
            let mut keys = vec!["stage".to_owned()];
            for (stem, first, width) in ROWS {
                let numbers = first..first + dice.scale(1, 9) as u32 - 1;
                keys.extend(numbers.map(|number| format!("{stem}{number:0width$}")));
            }
            (format!("hall-{number}"), keys)
        };
        let mut blocks = Vec::from_iter((0..3).map(&mut block));
        blocks.truncate(dice.usize(1..=3));
        Self { percents: [dice.u32(20..=70), dice.u32(20..=90)], dice, blocks, serial: 0 }
    }

    pub fn opening(&mut self) -> Vec<Vec<Op>> {
        let Self { blocks, dice, .. } = self;
        let load = |(partition, keys): &(String, Vec<String>)| {
            keys.iter().map(|key| ops::put(partition, key, class(dice))).collect()
        };
        blocks.iter().map(load).collect()
    }

    /// A claim with a snapshot is rejected, so few get one.
    pub fn vary(&mut self, mut ops: Vec<Op>, has_snapshot: bool) -> Vec<Op> {
        if self.dice.percent(if has_snapshot { 1 } else { self.percents[0] }) {
            // The workload's own operations are often refused, and so are kept in only some.
            let keeps_all = self.dice.bool();
            ops.retain(|op| keeps_all || !op.action.later().is_empty());
            if self.dice.percent(10) {
                ops.extend(self.by_name());
            }
            ops.insert(0, self.claim(&ops));
        } else if self.dice.percent(self.percents[1]) {
            ops.truncate(self.dice.pick(&[0, usize::MAX]));
            ops.extend(self.by_name());
        }
        ops
    }

    /// One more read, now and then.
    pub fn read(&mut self) -> Option<Read> {
        self.dice.percent(25).then(|| {
            let (partition, keys) = self.block();
            let (after, limit) = (Some(self.dice.pick(&keys).into()), self.dice.u32(1..20));
            let scan = kv::Query::Scan { partition: partition.into(), after, limit };
            ops::read(Query::Kv(scan))
        })
    }

    /// To go ahead of these operations.
    pub fn claim(&mut self, rest: &[Op]) -> Op {
        self.serial += 1;
        let (partition, from) = (self.block().0.into(), class(&mut self.dice));
        let value = match self.dice.percent(10) {
            true => CLASSES[usize::from(from == CLASSES[0])].into(),
            false => format!("order-{}", self.serial).into(),
        };
        let index_of = |is_it: fn(&Action) -> bool| {
            rest.iter().position(|op| is_it(&op.action)).map(|at| at as u32 + 1)
        };
        let list_in = index_of(is_an_object).map(|op| ListIn { op, field: "claimed".into() });
        let release_in = index_of(|it| !it.later().is_empty()).filter(|_| self.dice.percent(80));
        let count = self.dice.scale(1, 6) as u32;
        ops::claim(Claim { partition, count, from: from.into(), value, list_in, release_in })
    }

    /// Does one thing to a few neighbouring keys.
    fn by_name(&mut self) -> Vec<Op> {
        let ((partition, keys), class) = (self.block(), class(&mut self.dice));
        let is_free = Some(Condition::Equals(class.into()));
        let (change, condition, most) = match self.dice.u32(..20) {
            0 => (kv::Change::Delete, None, 1),
            1 => (kv::Change::Add { delta: 1, min: None, max: None }, None, 1),
            2 | 3 => (kv::Change::Check, is_free, 2),
            4..8 => (kv::Change::Put("named".into()), is_free, 2),
            _ => (kv::Change::Put(class.into()), None, 12),
        };
        let keys = keys[self.dice.usize(..keys.len())..].iter().take(self.dice.usize(1..=most));
        keys.map(|key| ops::kv(&partition, key, change.clone(), condition.clone())).collect()
    }

    fn block(&mut self) -> (String, Vec<String>) {
        self.dice.pick(&self.blocks)
    }
}

fn class(dice: &mut Dice) -> &'static str {
    CLASSES[usize::from(dice.percent(15))]
}

fn is_an_object(action: &Action) -> bool {
    let Action::Doc(doc::Op { change, .. }) = action else { return false };
    matches!(change, doc::Change::Put(body) | doc::Change::Patch(body) if body.0.starts_with('{'))
}
