//! How a run's sales are laid out in the three stores.
//!
//! | store | partition or account | key | holds |
//! |---|---|---|---|
//! | `seats` | `RUN/slot/event/block` | the seat's number | `order/party` |
//! | `seats` | `RUN/slot/event` | `sold` | a general-admission counter |
//! | `payments` | `RUN/buyer`, `RUN/slot-slot` | | |
//! | `orders` | `RUN/buyer` | the order's number | `{"amount", "payload", "status"}` |

use std::fmt::{self, Write};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_client::{Documents, Kv, Ledger};
use ledgerline_model::{Json, Op, Read, Store, Text, Timestamp, kv, ledger, limits};
use serde::Deserialize;

use crate::{Account, Payment, Places, Sale, Seat, Section, StoredOrder, Ticket, Venue};

pub const SEATS: &str = "seats";
pub const PAYMENTS: &str = "payments";
pub const ORDERS: &str = "orders";
const COUNTER: &str = "sold";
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
        let take = |seat: &u32| self.seats.put(&section, decimal(*seat), &owner).if_absent();
        ops.extend(sale.places.seats().iter().map(take).map(Op::from));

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
            let owner = kv::Value::Text(owner(order, sale));
            ops.push(self.seats.delete(&section, decimal(*seat)).if_equals(owner).into());
        }
        let (payee, buyer) = (self.account(sale.payee()), self.account(sale.payer()));
        ops.push(self.payments.transfer(payee, &buyer, sale.amount.into()).into());
        let patch = Json(r#"{"status":"refunded"}"#.into());
        ops.push(self.orders.patch(buyer, order_key(order), patch).if_present().into());
        ops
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
        places.seats().iter().map(|seat| self.seats.get(&section, decimal(*seat))).collect()
    }

    pub fn scan_section(&self, section: Section) -> Read {
        if section.is_counter() {
            return self.seats.get(self.section(section), COUNTER);
        }
        self.seats.scan(self.section(section)).limit(limits::PAGE_ITEMS).into()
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

pub fn seat(item: &kv::Item) -> Result<Seat> {
    if let kv::Value::Text(owner) = &item.value
        && let [order @ .., b'/', party @ b'1'..=b'9'] = owner.as_bytes()
        && let (Some(number), Some(order)) =
            (digits::<10>(item.key.as_bytes()), digits::<16>(order))
        && let Ok(number) = number.try_into()
    {
        return Ok(Seat { number, owner: Ticket::from_number(order), party: party - b'0' });
    }
    bail!("no checkout wrote the seat {item:?}")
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

pub fn stored_order(order: Ticket, body: &Json) -> Result<StoredOrder> {
    let OrderBody { amount, payload, status } =
        serde_json::from_str(body.as_str()).with_context(|| format!("{order} is damaged"))?;
    let (refunded, digest) = (status == Status::Refunded, Venue::digest(payload));
    Ok(StoredOrder { order, amount, refunded, digest })
}
