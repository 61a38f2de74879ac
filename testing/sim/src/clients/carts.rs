//! Everyday transactions, of which many also set or cancel one of a few timers.

use ledgerline_model::{Op, Query, Read, Timestamp, Topology, layout::ClusterVersion, timer};

use super::{Everyday, Workload, everyday, ops};
use crate::Dice;

const BUYERS: u32 = 4;
const CARTS: u32 = 8;

pub struct Carts {
    everyday: Everyday,
    dice: Dice,
    serial: u32,
    may_scan: bool,
}

impl Carts {
    pub fn new(topology: &Topology, mut dice: Dice) -> Self {
        let active = topology.layout().versions.active;
        let may_scan = active >= ClusterVersion::PAST_BALANCES_AND_TIMER_SCANS;
        Self { everyday: Everyday::new(topology, dice.fork()), dice, serial: 0, may_scan }
    }

    /// A read of every timer that it may set.
    pub fn timers() -> Vec<Read> {
        (0..BUYERS * CARTS).map(place).map(|(buyer, cart)| ops::get_timer(&buyer, &cart)).collect()
    }

    /// The timer undoes the transaction, or does something else altogether.
    fn set(&mut self, (buyer, cart): &(String, String), beside: &[Op]) -> Op {
        let later = match self.dice.bool() {
            true => beside.iter().filter_map(everyday::reverse).collect(),
            false => self.everyday.transaction(),
        };
        self.serial += 1;
        ops::set_timer(buyer, cart, self.dice.scale(1, 4_000) - 1, later, &self.serial.to_string())
    }
}

impl Workload for Carts {
    fn opening(&mut self) -> Vec<Vec<Op>> {
        self.everyday.opening()
    }

    fn transaction(&mut self) -> Vec<Op> {
        let mut ops = if self.dice.percent(70) { self.everyday.transaction() } else { Vec::new() };
        let place = place(self.dice.u32(..BUYERS * CARTS));
        let (set, cancel) = (self.set(&place, &ops), ops::cancel_timer(&place.0, &place.1));
        match self.dice.u32(..10) {
            0..3 if !ops.is_empty() => {}
            3 | 4 => ops.insert(0, cancel),
            5 => ops.extend(if self.dice.percent(80) { [cancel, set] } else { [set, cancel] }),
            _ => ops.push(set),
        }
        ops
    }

    fn reads(&mut self) -> Vec<Read> {
        self.everyday.reads()
    }

    /// The history learns of a failure only from a read that shows it, so the whole partition is listed too.
    fn timer_scans(&mut self) -> Vec<Read> {
        if !self.may_scan {
            return Vec::new();
        }
        let (buyer, cart) = place(self.dice.u32(..BUYERS * CARTS));
        let whole =
            timer::Scan { partition: Some(buyer.into()), failed: None, after: None, limit: CARTS };
        let some = timer::Scan {
            failed: self.dice.pick(&[None, Some(false), Some(true)]),
            after: self.dice.percent(25).then(|| cart.into()),
            limit: self.dice.pick(&[1, 3, CARTS]),
            ..whole.clone()
        };
        [whole, some].map(|it| ops::read(Query::Timers(it.into()))).into()
    }

    fn past_balance(&mut self) -> Option<Read> {
        self.everyday.past_balance()
    }

    fn note_commit(&mut self, timestamp: Timestamp, committed: &[Op]) {
        self.everyday.note_commit(timestamp, committed);
    }
}

/// Timers share their partitions and their keys' names with values.
fn place(number: u32) -> (String, String) {
    (format!("block-{}", number % BUYERS), (number / BUYERS).to_string())
}
