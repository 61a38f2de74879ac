//! What the generator and the audit ask of the peer: writes go through the coordinator, and reads
//! straight to the servers.

use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use itertools::Itertools;
use ledgerline_bench::{
    Account, Payment, ReadError, Sale, Seat, Section, Sold, StoredOrder, Target, Ticket, Trace,
    Venue,
};
use ledgerline_model::{Outcome, Reason, Timestamp, TxnId};
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::{Row, types::Type};

use crate::coordinator::Coordinator;
use crate::schema::{Branches, View, key};
use crate::system::System;

const BLOCK: &str =
    "SELECT seat, owner, party FROM seats WHERE (slot, event, block) = ($1, $2, $3)";
const COUNTER: &str = "SELECT sold FROM counters WHERE (slot, event) = ($1, $2)";
const BUYERS_BALANCES: &str =
    "SELECT (SELECT balance FROM buyers WHERE id = wanted) FROM unnest($1::int[]) AS wanted";
const SLOTS_BALANCES: &str = "
    SELECT (SELECT opening + (SELECT coalesce(sum(amount), 0) FROM transfers WHERE slot = id)
            FROM slots WHERE id = wanted)
    FROM unnest($1::int[]) AS wanted";
const BUYERS_PAYMENTS: &str =
    "SELECT uuid_send(transaction), -amount, slot FROM transfers WHERE buyer = $1";
const SLOTS_PAYMENTS: &str =
    "SELECT uuid_send(transaction), amount, buyer FROM transfers WHERE slot = $1";
const ORDERS: &str = "SELECT number, amount, refunded, payload FROM orders WHERE buyer = $1";

pub struct Session {
    coordinator: Arc<Coordinator>,
    venue: Venue,
}

impl Target for Session {
    type Address = Arc<System>;
    type View = View;

    fn load_batch(_: &Arc<System>) -> u32 {
        100_000
    }

    async fn connect(system: &Arc<System>, venue: &Venue) -> Result<Self> {
        Ok(Self { coordinator: system.coordinator()?, venue: venue.clone() })
    }

    async fn open(&self, accounts: &[(Account, i64)]) -> Result<()> {
        let connection = self.coordinator.payments.connection().await?;
        for accounts in accounts.chunk_by(|a, b| is_slot(a.0) == is_slot(b.0)) {
            let table = if is_slot(accounts[0].0) { "slots" } else { "buyers" };
            let sink = connection.copy_in(&format!("COPY {table} FROM STDIN BINARY")).await?;
            let mut rows = pin!(BinaryCopyInWriter::new(sink, &[Type::INT4, Type::INT8]));
            for (account, balance) in accounts {
                rows.as_mut().write(&[&number(*account), balance]).await?;
            }
            rows.finish().await?;
        }
        Ok(())
    }

    async fn look(&self, sale: &Sale) -> Result<View, ReadError> {
        let payer = [sale.payer()];
        let (sold, balances) =
            tokio::try_join!(self.section(sale.places.section), self.balances(&payer))?;
        let is_chosen = |seat: &&Seat| sale.places.seats().contains(&seat.number);
        let sold = match sold {
            Sold::Seats(seats) => seats.iter().filter(is_chosen).count() as i64,
            Sold::Count(count) => count,
        };
        Ok(View { sold, balance: balances[0].context("the buyer has no account")? })
    }

    async fn checkout(
        &self,
        id: TxnId,
        order: Ticket,
        sale: &Sale,
        view: Option<&View>,
    ) -> Result<Option<Outcome>> {
        let branches = Branches::checkout(&self.venue, id, order, sale, view);
        self.coordinator.decide(id, Ok(branches)).await.map(Some)
    }

    async fn refund(&self, id: TxnId, order: Ticket, sale: &Sale) -> Result<Option<Outcome>> {
        self.coordinator.decide(id, Ok(Branches::refund(id, order, sale))).await.map(Some)
    }

    async fn resolve(&self, id: TxnId) -> Result<Outcome> {
        self.coordinator.decide(id, Err(Reason::Cancelled)).await
    }

    async fn outcome(&self, id: TxnId) -> Result<Option<Outcome>> {
        Ok(self.coordinator.outcome(id))
    }

    async fn trace(&self, id: TxnId, order: Ticket, sale: &Sale, _: Timestamp) -> Result<Trace> {
        let _still = self.coordinator.hold_still(order).await;
        let (sold, mut payments, orders) = tokio::try_join!(
            self.section(sale.places.section),
            self.payments_of(sale.payer()),
            self.orders_of(sale.buyer),
        )?;
        payments.retain(|payment| payment.transaction == id);
        let seats = match sold {
            Sold::Seats(seats) => seats.iter().filter(|seat| seat.owner == order).count(),
            Sold::Count(_) => 0,
        };
        Ok(Trace { seats, payments, order: orders.into_iter().find(|it| it.order == order) })
    }

    async fn sections(&self, sections: &[Section]) -> Result<Vec<Sold>, ReadError> {
        Ok(try_join_all(sections.iter().map(|&section| self.section(section))).await?)
    }

    async fn balances(&self, accounts: &[Account]) -> Result<Vec<Option<i64>>> {
        let mut balances = Vec::with_capacity(accounts.len());
        for accounts in accounts.chunk_by(|&a, &b| is_slot(a) == is_slot(b)) {
            let sql = if is_slot(accounts[0]) { SLOTS_BALANCES } else { BUYERS_BALANCES };
            let numbers = accounts.iter().copied().map(number).collect_vec();
            let rows = self.coordinator.payments.query(sql, &[&numbers]).await?;
            balances.extend(rows.iter().map(|row| row.get::<_, Option<i64>>(0)));
        }
        Ok(balances)
    }

    async fn payments<C: Default + Extend<Payment>>(&self, accounts: &[Account]) -> Result<Vec<C>> {
        let history = async |&account: &Account| {
            let mut history = C::default();
            history.extend(self.payments_of(account).await?);
            Ok(history)
        };
        try_join_all(accounts.iter().map(history)).await
    }

    async fn orders(&self, buyers: &[u32]) -> Result<Vec<Vec<StoredOrder>>> {
        try_join_all(buyers.iter().map(|&buyer| self.orders_of(buyer))).await
    }
}

impl Session {
    async fn section(&self, section: Section) -> Result<Sold> {
        let (store, [slot, event, block]) = (&self.coordinator.seats, key(section));
        if section.is_counter() {
            let rows = store.query(COUNTER, &[&slot, &event]).await?;
            return Ok(Sold::Count(rows.first().map_or(0, |row| row.get(0))));
        }
        let rows = store.query(BLOCK, &[&slot, &event, &block]).await?;
        let seats = rows.iter().map(|row| Seat {
            number: row.get::<_, i32>(0) as u32,
            owner: Ticket::from_number(row.get::<_, i64>(1) as u64),
            party: row.get::<_, i32>(2) as u8,
        });
        Ok(Sold::Seats(seats.collect()))
    }

    async fn payments_of(&self, account: Account) -> Result<Vec<Payment>> {
        let (sql, other): (_, fn(u32) -> Account) = match account {
            Account::Buyer(_) => (BUYERS_PAYMENTS, Account::Slot),
            Account::Slot(_) => (SLOTS_PAYMENTS, Account::Buyer),
        };
        let rows = self.coordinator.payments.query(sql, &[&number(account)]).await?;
        let payments = rows.iter().map(|row| {
            Ok(Payment {
                transaction: TxnId::from_bytes(row.get(0))?,
                amount: row.get::<_, i32>(1).into(),
                counterparty: other(row.get::<_, i32>(2) as u32),
            })
        });
        payments.collect()
    }

    async fn orders_of(&self, buyer: u32) -> Result<Vec<StoredOrder>> {
        let rows = self.coordinator.orders.query(ORDERS, &[&buyer.cast_signed()]).await?;
        Ok(rows.iter().map(stored_order).collect())
    }
}

/// From a row that begins with the columns of [`ORDERS`].
pub fn stored_order(row: &Row) -> StoredOrder {
    StoredOrder {
        order: Ticket::from_number(row.get::<_, i64>(0) as u64),
        amount: row.get::<_, i32>(1).into(),
        refunded: row.get(2),
        digest: Venue::digest(row.get(3)),
        claimed: Default::default(),
    }
}

pub fn is_slot(account: Account) -> bool {
    matches!(account, Account::Slot(_))
}

pub fn number(account: Account) -> i32 {
    let (Account::Buyer(number) | Account::Slot(number)) = account;
    number.cast_signed()
}
