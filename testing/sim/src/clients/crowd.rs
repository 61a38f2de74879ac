//! A sale: everyone draws on the same few counters and pays into the same account, while seat maps
//! grow long and are read whole.

use ledgerline_model::{Op, Query, Read, Timestamp, Topology, doc, kv, ledger};
use serde_json::json;

use super::{Workload, ops};
use crate::{Dice, ORDERS, PAYMENTS};

const BUYERS: &str = "buyers";
const SELLER: &str = "seller";
const STOCK: &str = "stock";

pub struct Crowd {
    dice: Dice,
    kinds: Vec<(Kind, u32)>,
    has_payments: bool,
    has_orders: bool,
    sections: u32,
    seats: u32,
    /// Often so little that the sale sells out, and goes on at the counter's bound.
    stock: i64,
    /// The most items in a page, and operations in a block booking.
    page_items: u32,
    block: u64,
    serial: u32,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// A ticket without a seat.
    Ticket,
    Seat,
    Return,
    /// Many seats at once, taken or given up.
    Block,
    /// Patches of one document that everyone shares.
    Tally,
}

impl Crowd {
    pub fn new(topology: &Topology, mut dice: Dice) -> Self {
        use Kind::*;
        let mut kinds = dice.swarm(&[Seat, Return, Block, Tally]);
        kinds.push((Ticket, dice.scale(1, 128) as u32));
        Self {
            kinds,
            has_payments: topology.store_named(PAYMENTS).is_some(),
            has_orders: topology.store_named(ORDERS).is_some(),
            sections: dice.u32(1..=3),
            seats: dice.scale(16, 512) as u32,
            stock: dice.scale(16, 16_384) as i64,
            page_items: dice.scale(4, 256) as u32,
            block: dice.scale(2, 32),
            serial: 0,
            dice,
        }
    }

    /// Takes so many from a section's stock, and pays for them. A negative count gives them back.
    fn purchase(&mut self, section: &str, count: i64) -> Vec<Op> {
        let mut ops = vec![ops::add(section, STOCK, -count, Some(0), Some(self.stock))];
        let (from, to) = if count > 0 { (BUYERS, SELLER) } else { (SELLER, BUYERS) };
        ops.extend(self.has_payments.then(|| ops::transfer(from, to, 10 * count.abs(), None)));
        ops
    }

    fn section(&mut self) -> String {
        format!("section-{}", self.dice.u32(..self.sections))
    }

    fn seat(&mut self) -> String {
        self.dice.u32(..self.seats).to_string()
    }
}

impl Workload for Crowd {
    fn opening(&mut self) -> Vec<Vec<Op>> {
        let stock = |number| ops::add(&format!("section-{number}"), STOCK, self.stock, None, None);
        let mut opening = Vec::from_iter((0..self.sections).map(stock));
        if self.has_payments {
            opening.extend([ops::open(BUYERS, true), ops::open(SELLER, false)]);
        }
        vec![opening]
    }

    fn transaction(&mut self) -> Vec<Op> {
        self.serial += 1;
        let (section, order) = (self.section(), format!("order-{}", self.serial));
        let count = self.dice.scale(1, 4) as i64;
        match self.dice.pick_weighted(&self.kinds) {
            Kind::Return => self.purchase(&section, -count),
            Kind::Seat => {
                let seat = ops::take(&section, &self.seat(), &order);
                [vec![seat], self.purchase(&section, 1)].concat()
            }
            Kind::Block => {
                let change = self.dice.pick(&[kv::Change::Put(order.into()), kv::Change::Delete]);
                let seats = 0..self.dice.scale(1, self.block);
                seats.map(|_| ops::kv(&section, &self.seat(), change.clone(), None)).collect()
            }
            Kind::Tally if self.has_orders => {
                let patch = json!({(self.serial % 32).to_string(): order}).into();
                let tally = ops::doc(&section, "tally", doc::Change::Patch(patch), None);
                [self.purchase(&section, count), vec![tally]].concat()
            }
            Kind::Ticket | Kind::Tally => self.purchase(&section, count),
        }
    }

    fn reads(&mut self) -> Vec<Read> {
        let count = self.dice.scale(1, 3);
        let query = |_| {
            let (partition, after, limit) = (self.section().into(), None, self.page_items);
            let account = SELLER.into();
            ops::read(match self.dice.u32(..10) {
                0 if self.has_payments => {
                    Query::Ledger(ledger::Query::Entries { account, after, limit })
                }
                1 | 2 if self.has_payments => Query::Ledger(ledger::Query::Balance { account }),
                3 if self.has_orders => {
                    Query::Doc(doc::Query::Get { partition, key: "tally".into() })
                }
                4 | 5 => Query::Kv(kv::Query::Scan { partition, after, limit }),
                6 | 7 => Query::Kv(kv::Query::Get { partition, key: self.seat().into() }),
                _ => Query::Kv(kv::Query::Get { partition, key: STOCK.into() }),
            })
        };
        (0..count).map(query).collect()
    }

    fn note_commit(&mut self, _: Timestamp, _: &[Op]) {}
}
