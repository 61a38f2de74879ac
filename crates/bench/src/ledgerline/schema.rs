//! How a run's sales are laid out in the three stores.
//!
//! | store | partition or account | key | holds |
//! |---|---|---|---|
//! | `seats` | `RUN/slot/event/block` | the seat's number | `order/party` |
//! | `seats` | `RUN/slot/event` | `sold` | a general-admission counter |
//! | `payments` | `RUN/buyer`, `RUN/slot-slot` | | |
//! | `orders` | `RUN/buyer` | the order's number | `{"amount", "payload", "status"}`, and a claim's `"seats"` |
//!
//! In a run with claims a seat's key is `row-place`, and an unsold seat holds `free`. A hold's timer has its order's
//! number. It leaves the key `~order` in the block, whose version tells when it fired.

use std::fmt::{self, Write};
use std::ops::{Deref, Range};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_client::{Documents, Kv, Ledger};
use ledgerline_model::{Json, Op, Read, Store, Text, Timestamp, kv, ledger, limits};
use serde::Deserialize;

use crate::{
    Account, Payment, Places, Sale, Seat, Seats, Section, StoredOrder, Ticket, Venue, Way,
};

pub const SEATS: &str = "seats";
pub const PAYMENTS: &str = "payments";
pub const ORDERS: &str = "orders";
const COUNTER: &str = "sold";
const FREE: &str = "free";
/// Sorts after every seat.
const LAPSED: &str = "~";
const MINT: &str = "mint-";
/// What an order's document has besides its payload, at most.
const ORDER_OVERHEAD_BYTES: usize = 64;

pub struct Schema {
    venue: Venue,
    seats: Kv,
    payments: Ledger,
    orders: Documents,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OrderBody<'a> {
    amount: i64,
    payload: &'a str,
    status: Status,
    #[serde(default, borrow)]
    seats: Vec<&'a str>,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Status {
    Paid,
    Refunded,
}

impl Schema {
    pub fn new(venue: &Venue) -> Result<Self> {
        let most = limits::VALUE_BYTES - ORDER_OVERHEAD_BYTES;
        ensure!(venue.order_bytes[1] as usize <= most, "`order_bytes` can be at most {most} here");
        let (seats, payments) = (Kv::new(SEATS), Ledger::new(PAYMENTS));
        Ok(Self { venue: venue.clone(), seats, payments, orders: Documents::new(ORDERS) })
    }

    pub fn checkout(&self, order: Ticket, sale: &Sale) -> Vec<Op> {
        let (section, owner) = (self.section(sale.places.section), owner(order, sale));
        let mut ops = Vec::with_capacity(usize::from(sale.places.count) + 2);
        if sale.places.section.is_counter() {
            let add = self.seats.add(&section, COUNTER, sale.places.count.into());
            ops.push(add.max(self.venue.places).into());
        }
        let claim = || self.seats.claim(&section, sale.places.count.into(), FREE, &owner);
        match sale.places.way {
            Way::Named => ops.extend(sale.places.seats().iter().map(|&seat| {
                let put = self.seats.put(&section, self.seat_key(seat), &owner);
                Op::from(if self.is_preloaded() {
                    put.if_equals(holding(FREE))
                } else {
                    put.if_absent()
                })
            })),
            Way::Claim => ops.push(claim().list_in(2, "seats").into()),
            Way::Hold => {
                let mark = vec![self.seats.put(&section, lapse_key(order), "").into()];
                let timer = self.seats.set_timer(&section, order_key(order), Way::HOLD, mark);
                return vec![claim().release_in(1).into(), timer];
            }
        }

        let (buyer, amount) = (self.account(sale.payer()), sale.amount);
        ops.push(self.payments.transfer(&buyer, self.account(sale.payee()), amount.into()).into());
        let start = format!(r#"{{"amount":{amount},"payload":""#);
        let body = [&start, &self.venue.payload(order), r#"","status":"paid"}"#].concat();
        ops.push(self.orders.put(buyer, order_key(order), Json(body)).into());
        ops
    }

    pub fn refund(&self, order: Ticket, sale: &Sale) -> Vec<Op> {
        let section = self.section(sale.places.section);
        let mut ops = Vec::new();
        if sale.places.section.is_counter() {
            ops.push(
                self.seats.add(&section, COUNTER, -i64::from(sale.places.count)).min(0).into(),
            );
        }
        for seat in sale.places.seats() {
            let release = match self.is_preloaded() {
                true => self.seats.put(&section, self.seat_key(*seat), FREE),
                false => self.seats.delete(&section, self.seat_key(*seat)),
            };
            ops.push(release.if_equals(holding(owner(order, sale))).into());
        }
        let (payee, buyer) = (self.account(sale.payee()), self.account(sale.payer()));
        ops.push(self.payments.transfer(payee, &buyer, sale.amount.into()).into());
        let patch = Json(r#"{"status":"refunded"}"#.into());
        ops.push(self.orders.patch(buyer, order_key(order), patch).if_present().into());
        ops
    }

    pub fn free_seats(&self, section: Section, seats: Range<u32>) -> impl Iterator<Item = Op> {
        let section = self.section(section);
        seats.map(move |seat| self.seats.put(&section, self.seat_key(seat), FREE).into())
    }

    /// Opens accounts that are all in one shard of `store`. Their money comes from a new
    /// overdrawn account in the same shard, so the transaction has a single branch.
    pub fn opening(&self, store: &Store, accounts: &[(Text, i64)]) -> Vec<Op> {
        let first = &accounts[0].0;
        let mint = (0..).map(|salt| format!("{MINT}{salt}-{first}"));
        let mut mint = mint.filter(|mint| store.shard_of(mint) == store.shard_of(first));
        let mint = mint.next().expect("names reach every shard");
        let mut ops = vec![self.payments.open(&mint).overdraft().into()];
        for (account, balance) in accounts {
            ops.push(self.payments.open(account).into());
            if *balance > 0 {
                ops.push(self.payments.transfer(&mint, account, *balance).into());
            }
        }
        ops
    }

    /// The counter, or each of the seats.
    pub fn get_places(&self, places: &Places) -> Vec<Read> {
        if places.section.is_counter() {
            return vec![self.scan_section(places.section)];
        }
        let section = self.section(places.section);
        places.seats().iter().map(|seat| self.seats.get(&section, self.seat_key(*seat))).collect()
    }

    pub fn scan_section(&self, section: Section) -> Read {
        if section.is_counter() {
            return self.seats.get(self.section(section), COUNTER);
        }
        let scan = self.seats.scan(self.section(section)).limit(limits::PAGE_ITEMS);
        if self.is_preloaded() { scan.before(LAPSED) } else { scan }.into()
    }

    pub fn get_lapse(&self, hold: Ticket, sale: &Sale) -> Read {
        self.seats.get(self.section(sale.places.section), lapse_key(hold))
    }

    pub fn get_balance(&self, account: Account) -> Read {
        self.payments.balance(self.account(account))
    }

    pub fn scan_payments(&self, account: Account, after: Option<Timestamp>) -> Read {
        let scan = self.payments.entries(self.account(account)).limit(limits::PAGE_ITEMS);
        after.into_iter().fold(scan, |scan, after| scan.after(after.to_string())).into()
    }

    pub fn get_order(&self, order: Ticket, sale: &Sale) -> Read {
        self.orders.get(self.account(sale.payer()), order_key(order))
    }

    pub fn scan_orders(&self, buyer: u32) -> Read {
        self.orders.scan(self.account(Account::Buyer(buyer))).limit(limits::PAGE_ITEMS).into()
    }

    pub fn account(&self, account: Account) -> Text {
        let (kind, number) = match account {
            Account::Buyer(number) => ("/", number),
            Account::Slot(number) => ("/slot-", number),
        };
        [&*self.venue.run, kind, itoa::Buffer::new().format(number)].into_iter().collect()
    }

    /// `None` for an opening balance.
    pub fn payment(&self, entry: &ledger::Entry) -> Result<Option<Payment>> {
        if entry.counterparty.starts_with(MINT) {
            return Ok(None);
        }
        let name = entry.counterparty.strip_prefix(&self.venue.run);
        let counterparty = name.and_then(|name| match name.strip_prefix("/slot-") {
            Some(slot) => slot.parse().ok().map(Account::Slot),
            None => name.strip_prefix('/')?.parse().ok().map(Account::Buyer),
        });
        let counterparty =
            counterparty.with_context(|| format!("a stranger's entry: {entry:?}"))?;
        Ok(Some(Payment { transaction: entry.transaction, amount: entry.amount, counterparty }))
    }

    /// `None` for one that is free.
    pub fn seat(&self, item: &kv::Item) -> Result<Option<Seat>> {
        if let kv::Value::Text(owner) = &item.value
            && let Some(number) = self.seat_number(&item.key)
        {
            if let [order @ .., b'/', party @ b'1'..=b'9'] = owner.as_bytes()
                && let Some(order) = digits::<16>(order)
            {
                return Ok(Some(Seat {
                    number,
                    owner: Ticket::from_number(order),
                    party: party - b'0',
                }));
            }
            if self.is_preloaded() && owner.as_str() == FREE {
                return Ok(None);
            }
        }
        bail!("no checkout wrote the seat {item:?}")
    }

    pub fn claimed(&self, keys: &[impl Deref<Target = str> + fmt::Debug]) -> Result<Seats> {
        let seats = Seats::new(keys.iter().map_while(|key| self.seat_number(key)));
        let seats = seats.filter(|seats| seats.numbers().len() == keys.len());
        seats.with_context(|| format!("{keys:?} cannot be a party's seats"))
    }

    pub fn stored_order(&self, order: Ticket, body: &Json) -> Result<StoredOrder> {
        let OrderBody { amount, payload, status, seats } =
            serde_json::from_str(body.as_str()).with_context(|| format!("{order} is damaged"))?;
        let (refunded, digest) = (status == Status::Refunded, Venue::digest(payload));
        Ok(StoredOrder { order, amount, refunded, digest, claimed: self.claimed(&seats)? })
    }

    fn is_preloaded(&self) -> bool {
        self.venue.row_seats.is_some()
    }

    /// Rows and places are padded, so that the keys sort as the seats do.
    fn seat_key(&self, seat: u32) -> Text {
        let Some(row_seats) = self.venue.row_seats else { return decimal(seat) };
        let width = |count: u32| count.ilog10() as usize + 1;
        let (rows, places) = (width(self.venue.block_seats.div_ceil(row_seats)), width(row_seats));
        text(format_args!("{:0rows$}-{:0places$}", seat / row_seats, seat % row_seats))
    }

    fn seat_number(&self, key: &str) -> Option<u32> {
        let number = |text: &str| u32::try_from(digits::<10>(text.as_bytes())?).ok();
        let Some(row_seats) = self.venue.row_seats else { return number(key) };
        let (row, place) = key.split_once('-')?;
        let place = number(place).filter(|&place| place < row_seats)?;
        number(row)?.checked_mul(row_seats)?.checked_add(place)
    }

    fn section(&self, section: Section) -> Text {
        text(format_args!("{}/{section}", self.venue.run))
    }
}

/// The run that a partition or an account would be of.
pub fn run_of(name: &str) -> Option<&str> {
    let minted = name.strip_prefix(MINT).and_then(|it| it.split_once('-'));
    Some(minted.map_or(name, |it| it.1).split_once('/')?.0)
}

pub fn owner(order: Ticket, sale: &Sale) -> Text {
    text(format_args!("{:x}/{}", order.number(), sale.places.count))
}

fn order_key(order: Ticket) -> Text {
    text(format_args!("{:x}", order.number()))
}

fn lapse_key(hold: Ticket) -> Text {
    text(format_args!("{LAPSED}{:x}", hold.number()))
}

fn holding(text: impl Into<Text>) -> kv::Value {
    kv::Value::Text(text.into())
}

fn decimal(number: u32) -> Text {
    itoa::Buffer::new().format(number).into()
}

fn text(pieces: fmt::Arguments) -> Text {
    let mut text = Text::new();
    text.write_fmt(pieces).expect("text has room");
    text
}

pub fn ticket(order_key: &str) -> Result<Ticket> {
    let number = u64::from_str_radix(order_key, 16);
    number.map(Ticket::from_number).with_context(|| format!("`{order_key}` is no order's number"))
}

/// A number of at most 16 digits. It is read from bytes, to spare each of the millions of seats
/// that are read in a second a search of its text.
fn digits<const RADIX: u32>(digits: &[u8]) -> Option<u64> {
    if !(1..=16).contains(&digits.len()) {
        return None;
    }
    digits.iter().try_fold(0, |number: u64, &digit| {
        let digit = char::from(digit).to_digit(RADIX)?;
        Some(number.wrapping_mul(RADIX.into()).wrapping_add(digit.into()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn venue() -> Venue {
        Venue {
            run: "r".into(),
            places: 250,
            block_seats: 250,
            row_seats: Some(20),
            order_bytes: [0, 0],
            conditions_first: false,
            seed: 1,
        }
    }

    #[test]
    fn keys_sort_as_their_seats_do_and_no_other_key_passes_for_one() {
        let schema = Schema::new(&venue()).unwrap();
        let keys = Vec::from_iter((0..250).map(|seat| schema.seat_key(seat)));
        assert!(keys.is_sorted());
        assert!(keys.iter().map(|key| schema.seat_number(key)).eq((0..250).map(Some)));
        for keys in [&["00-20"][..], &["00-01", "7"], &["~1"], &["00-01"; 9]] {
            assert!(schema.claimed(keys).is_err(), "{keys:?}");
        }
    }

    #[test]
    fn an_order_must_list_exactly_the_seats_that_were_claimed() {
        let (schema, order) = (Schema::new(&venue()).unwrap(), Ticket::from_number(1));
        let named = Places::named(Section { slot: 0, event: 0, block: 0 }, [20, 21]);
        let sale = Sale { buyer: 0, places: Places { way: Way::Claim, ..named }, amount: 80 };
        let passes = |seats: &str| {
            let body = Json(format!(r#"{{"amount":80,"payload":"",{seats}"status":"paid"}}"#));
            schema.stored_order(order, &body).unwrap()
                == StoredOrder::expected(&venue(), order, &sale, false)
        };
        assert!(passes(r#""seats":["01-00","01-01"],"#));
        assert!(
            !["", r#""seats":["01-00"],"#, r#""seats":["01-01","01-02"],"#].into_iter().any(passes)
        );
    }
}
