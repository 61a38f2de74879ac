//! Another workload, with currencies and `exist_ok` on its accounts, and `before` and `reverse` on its scans.

use ledgerline_model::ledger::{self, Opening};
use ledgerline_model::{Action, Op, Read, StoreKind, Text, Timestamp};

use super::Workload;
use crate::Dice;

pub struct Variations<W> {
    plain: W,
    dice: Dice,
    /// That of most accounts, so that most transfers can commit.
    currency: Option<&'static str>,
    /// Keys and timestamps that have been seen, to end scans at.
    keys: Vec<Text>,
    timestamps: Vec<Text>,
}

const CURRENCIES: [Option<&str>; 3] = [None, Some("GBP"), Some("EUR")];

impl<W> Variations<W> {
    pub fn of(plain: W, mut dice: Dice) -> Self {
        let (keys, timestamps) = (vec![Text::new()], vec![Timestamp::MAX.to_string().into()]);
        Self { plain, currency: dice.pick(&CURRENCIES), dice, keys, timestamps }
    }

    fn vary(&mut self, mut ops: Vec<Op>) -> Vec<Op> {
        for op in &mut ops {
            if let Action::Ledger(ledger::Op::Open { account, overdraft }) = op.action.clone() {
                let currency =
                    if self.dice.percent(80) { self.currency } else { self.dice.pick(&CURRENCIES) };
                let (currency, exist_ok) = (currency.map(Text::from), self.dice.percent(70));
                op.action = Action::Ledger(ledger::Op::open(Opening {
                    account,
                    overdraft,
                    currency,
                    exist_ok,
                }));
            }
        }
        ops
    }
}

impl<W: Workload> Workload for Variations<W> {
    /// One operation at a time, since some of its transfers are now refused.
    fn opening(&mut self) -> Vec<Vec<Op>> {
        let ops = self.plain.opening().concat();
        self.vary(ops).into_iter().map(|op| vec![op]).collect()
    }

    fn transaction(&mut self) -> Vec<Op> {
        let ops = self.plain.transaction();
        self.vary(ops)
    }

    fn reads(&mut self) -> Vec<Read> {
        let mut reads = self.plain.reads();
        for read in &mut reads {
            let Some(mut scan) = read.query.as_scan().map(|it| it.cloned()) else { continue };
            let bounds = if scan.kind == StoreKind::Ledger { &self.timestamps } else { &self.keys };
            scan.before = self.dice.percent(40).then(|| self.dice.pick(bounds));
            scan.reverse = self.dice.percent(70);
            read.query = scan.into();
        }
        reads
    }

    fn timer_scans(&mut self) -> Vec<Read> {
        self.plain.timer_scans()
    }

    fn past_balance(&mut self) -> Option<Read> {
        self.plain.past_balance()
    }

    fn note_commit(&mut self, timestamp: Timestamp, committed: &[Op]) {
        self.timestamps.push(timestamp.to_string().into());
        self.keys.extend(committed.iter().find_map(|op| match &op.action {
            Action::Kv(op) => Some(op.key.clone()),
            Action::Doc(op) => Some(op.key.clone()),
            _ => None,
        }));
        self.plain.note_commit(timestamp, committed);
    }
}
