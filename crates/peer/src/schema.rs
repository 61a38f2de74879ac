//! The tables of the three servers, and the SQL that changes them.
//!
//! Each change is one statement, prepared once on every connection, and a constraint refuses what
//! must not happen. They are called with `EXECUTE`, so that `BEGIN`, the change and `PREPARE
//! TRANSACTION` (which takes no parameters) can travel in one message.

use itertools::Itertools;
use ledgerline_bench::{Sale, Section, Ticket, Venue};
use ledgerline_model::{Reason, TxnId};
use tokio_postgres::error::SqlState;

pub struct Schema {
    pub name: &'static str,
    pub tables: &'static str,
    pub statements: &'static str,
    /// The constraints that mean a refusal.
    pub refusals: &'static [(SqlState, Reason)],
}

pub const ALL: [&Schema; 3] = [&SEATS, &PAYMENTS, &ORDERS];

/// An absent seat is free. `count` returns what was sold before.
const SEATS: Schema = Schema {
    name: "seats",
    tables: "
        CREATE TABLE seats (
            slot int, event int, block int, seat int, owner bigint NOT NULL, party int NOT NULL,
            PRIMARY KEY (slot, event, block, seat));
        CREATE TABLE counters (
            slot int, event int, sold bigint NOT NULL, places bigint NOT NULL,
            PRIMARY KEY (slot, event), CHECK (sold BETWEEN 0 AND places));",
    statements: "
        PREPARE take (int, int, int, int[], bigint) AS
            INSERT INTO seats SELECT $1, $2, $3, unnest($4), $5, cardinality($4);
        PREPARE free (int, int, int, int[], bigint) AS
            DELETE FROM seats
            WHERE (slot, event, block) = ($1, $2, $3) AND seat = ANY ($4) AND owner = $5;
        PREPARE count (int, int, bigint, bigint) AS
            INSERT INTO counters VALUES ($1, $2, $3, $4)
            ON CONFLICT (slot, event) DO UPDATE SET sold = counters.sold + $3
            RETURNING sold - $3;
        PREPARE uncount (int, int, bigint) AS
            UPDATE counters SET sold = sold - $3 WHERE (slot, event) = ($1, $2);",
    refusals: &[
        (SqlState::UNIQUE_VIOLATION, Reason::ConditionFailed),
        (SqlState::CHECK_VIOLATION, Reason::OutOfBounds),
    ],
};

/// A slot's balance is the sum of its transfers, so buyers never queue for a hot event's row.
/// A transfer has no buyer if the balance is not the one that an interactive buyer saw.
const PAYMENTS: Schema = Schema {
    name: "payments",
    tables: "
        CREATE TABLE buyers (id int NOT NULL, balance bigint NOT NULL CHECK (balance >= 0))
            WITH (fillfactor = 90);
        CREATE TABLE slots (id int PRIMARY KEY, opening bigint NOT NULL);
        CREATE TABLE transfers (
            buyer int NOT NULL, slot int NOT NULL, amount int NOT NULL, transaction uuid NOT NULL);
        CREATE INDEX ON transfers (buyer);
        CREATE INDEX ON transfers (slot);",
    statements: "
        PREPARE pay (int, int, int, uuid, bigint) AS
            WITH paid AS (
                UPDATE buyers SET balance = balance - $3
                WHERE id = $1 AND balance = coalesce($5, balance) RETURNING id)
            INSERT INTO transfers VALUES ((SELECT id FROM paid), $2, $3, $4);",
    refusals: &[
        (SqlState::CHECK_VIOLATION, Reason::InsufficientFunds),
        (SqlState::NOT_NULL_VIOLATION, Reason::Conflict),
    ],
};

/// One sort is much faster than growing the index a row at a time.
pub const PAYMENTS_AFTER_LOADING: &str = "ALTER TABLE buyers ADD PRIMARY KEY (id)";

const ORDERS: Schema = Schema {
    name: "orders",
    tables: "
        CREATE TABLE orders (
            number bigint, buyer int, amount int NOT NULL, refunded bool NOT NULL,
            payload text NOT NULL, PRIMARY KEY (buyer, number));
        ALTER TABLE orders ALTER payload SET STORAGE EXTERNAL;",
    statements: "
        PREPARE place (bigint, int, int, text) AS
            INSERT INTO orders VALUES ($1, $2, $3, false, $4);
        PREPARE refund (bigint, int) AS
            UPDATE orders SET refunded = true WHERE (number, buyer) = ($1, $2);",
    refusals: &[],
};

/// What an interactive buyer saw. The purchase goes through only if it still holds.
#[derive(Clone, Copy)]
pub struct View {
    /// How many of the chosen seats were sold, or the counter.
    pub sold: i64,
    pub balance: i64,
}

/// One transaction's statement for each server.
pub struct Branches {
    pub order: Ticket,
    pub seats: String,
    /// The seats' statement must change this many rows.
    pub seat_rows: u64,
    /// It must find this many sold, if an interactive buyer has looked.
    pub sold: Option<i64>,
    pub payments: String,
    pub orders: String,
}

impl Branches {
    pub fn checkout(
        venue: &Venue,
        id: TxnId,
        order: Ticket,
        sale: &Sale,
        view: Option<&View>,
    ) -> Self {
        let (Sale { buyer, amount, places }, number) = (sale, order.number());
        let [slot, event, _] = key(places.section);
        let balance = view.map_or("NULL".into(), |view| view.balance.to_string());
        // A payload has only letters, digits, `-` and `_`, so it needs no escaping.
        let payload = venue.payload(order);
        Self {
            order,
            seats: match places.section.is_counter() {
                true => format!("count({slot},{event},{},{})", places.count, venue.places),
                false => on_seats("take", order, sale),
            },
            seat_rows: places.seats().len().max(1) as u64,
            sold: view.map(|view| view.sold),
            payments: format!("pay({buyer},{slot},{amount},'{id}',{balance})"),
            orders: format!("place({number},{buyer},{amount},'{payload}')"),
        }
    }

    pub fn refund(id: TxnId, order: Ticket, sale: &Sale) -> Self {
        let Sale { buyer, amount, places } = sale;
        let [slot, event, _] = key(places.section);
        Self {
            order,
            seats: match places.section.is_counter() {
                true => format!("uncount({slot},{event},{})", places.count),
                false => on_seats("free", order, sale),
            },
            seat_rows: places.seats().len().max(1) as u64,
            sold: None,
            payments: format!("pay({buyer},{slot},-{amount},'{id}',NULL)"),
            orders: format!("refund({},{buyer})", order.number()),
        }
    }
}

/// Everyone locks seats in ascending order, so buyers cannot deadlock.
fn on_seats(statement: &str, order: Ticket, sale: &Sale) -> String {
    let [slot, event, block] = key(sale.places.section);
    let seats = sale.places.seats().iter().sorted_unstable().format(",");
    format!("{statement}({slot},{event},{block},'{{{seats}}}',{})", order.number())
}

/// PostgreSQL has no unsigned integers, so a race's event number is stored as a negative one.
pub fn key(section: Section) -> [i32; 3] {
    [section.slot, section.event, section.block].map(u32::cast_signed)
}
