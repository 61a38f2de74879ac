//! What the generator and the audit ask of the batched peer.

use std::collections::{HashMap, btree_map::Entry};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use itertools::Itertools;
use ledgerline_bench::{
    Account, Payment, ReadError, Sale, Seat, Section, Sold, StoredOrder, Target, Ticket, Trace,
    Venue,
};
use ledgerline_model::{Outcome, Reason, Timestamp, TxnId};
use tokio::sync::oneshot;
use tokio_postgres::Row;

use super::schema::{BLOCK_IDS, first_seat, till};
use super::shop::Shop;
use super::worker::Checkout;
use crate::target::{is_slot, number, stored_order};
use crate::{decisions::aborted, store::query};

const OPEN: &str = "INSERT INTO accounts SELECT unnest($1::int[]), unnest($2::bigint[])";
const BALANCES: &str = "SELECT id, balance FROM accounts WHERE id = ANY ($1)";
const BLOCK: &str = "SELECT id - $1, owner, party FROM seats WHERE id >= $1 AND id < $2";
const ORDER: &str = "number, amount, false, payload, transaction, buyer, slot";
/// Only the audit needs these, so they are made when it first asks.
const INDEXES: &str = "
    CREATE INDEX ON placed (((payment >> 32)::int));
    CREATE INDEX ON placed (((payment >> 16 & 65535)::int))";

pub struct Session {
    shop: Arc<Shop>,
    venue: Venue,
}

impl Target for Session {
    type Address = Arc<Shop>;
    type View = ();

    fn load_batch(_: &Arc<Shop>) -> u32 {
        100_000
    }

    async fn connect(shop: &Arc<Shop>, venue: &Venue) -> Result<Self> {
        ensure!(i64::from(venue.block_seats) <= BLOCK_IDS, "a block may have {BLOCK_IDS} seats");
        Ok(Self { shop: shop.clone(), venue: venue.clone() })
    }

    async fn open(&self, accounts: &[(Account, i64)]) -> Result<()> {
        let rows = accounts.iter().flat_map(|&(account, balance)| {
            self.rows_of(account).into_iter().zip([balance].into_iter().chain(std::iter::repeat(0)))
        });
        let (ids, balances): (Vec<_>, Vec<_>) = rows.sorted_unstable().unzip();
        query(&self.shop.reading, OPEN, &[&ids, &balances]).await.map(drop)
    }

    fn repeats_by_itself(&self) -> bool {
        true
    }

    async fn look(&self, _: &Sale) -> Result<(), ReadError> {
        Err("the batched peer has no interactive buyers".into())
    }

    async fn checkout(
        &self,
        id: TxnId,
        order: Ticket,
        &sale: &Sale,
        _: Option<&()>,
    ) -> Result<Option<Outcome>> {
        let first_seat = first_seat(sale.places.section)?;
        match self.shop.outcomes.around(id).entry(id) {
            Entry::Occupied(known) => return Ok(*known.get()),
            Entry::Vacant(new) => new.insert(None),
        };
        let ((answer, outcome), payload) = (oneshot::channel(), self.venue.payload(order));
        self.shop.enqueue(Checkout { id, order, sale, first_seat, payload, answer })?;
        Ok(Some(outcome.await?))
    }

    async fn refund(&self, _: TxnId, _: Ticket, _: &Sale) -> Result<Option<Outcome>> {
        bail!("the batched peer has no refunds")
    }

    async fn resolve(&self, id: TxnId) -> Result<Outcome> {
        let cancelled = Some(aborted(Reason::Cancelled));
        self.shop.outcomes.around(id).entry(id).or_insert(cancelled).context("it is still queued")
    }

    async fn outcome(&self, id: TxnId) -> Result<Option<Outcome>> {
        Ok(self.shop.outcomes.around(id).get(&id).copied().flatten())
    }

    async fn trace(&self, _: TxnId, order: Ticket, sale: &Sale, _: Timestamp) -> Result<Trace> {
        let sql = format!(
            "SELECT {ORDER}, count
            FROM (SELECT count(*) FROM seats WHERE id = ANY ($2) AND owner = $1) AS owned
            LEFT JOIN orders ON number = $1"
        );
        let first = first_seat(sale.places.section)?;
        let seats = sale.places.seats().iter().map(|&it| first + i64::from(it)).collect_vec();
        let row = query(&self.shop.reading, &sql, &[&order.number().cast_signed(), &seats])
            .await?
            .remove(0);
        let placed = row.get::<_, Option<i64>>("number").map(|_| &row);
        Ok(Trace {
            seats: row.get::<_, i64>("count") as usize,
            payments: placed.iter().map(|row| payment(sale.payer(), row)).try_collect()?,
            order: placed.map(stored_order),
        })
    }

    async fn sections(&self, sections: &[Section]) -> Result<Vec<Sold>, ReadError> {
        let block = async |&section| {
            let first = first_seat(section)?;
            let rows = query(&self.shop.reading, BLOCK, &[&first, &(first + BLOCK_IDS)]).await?;
            let seats = rows.iter().map(|row| Seat {
                number: row.get::<_, i64>(0) as u32,
                owner: Ticket::from_number(row.get::<_, i64>(1) as u64),
                party: row.get::<_, i16>(2) as u8,
            });
            anyhow::Ok(Sold::Seats(seats.collect()))
        };
        Ok(try_join_all(sections.iter().map(block)).await?)
    }

    async fn balances(&self, accounts: &[Account]) -> Result<Vec<Option<i64>>> {
        let ids = accounts.iter().map(|&it| self.rows_of(it)).collect_vec();
        let rows = query(&self.shop.reading, BALANCES, &[&ids.concat()]).await?;
        let found: HashMap<i32, i64> = rows.iter().map(|row| (row.get(0), row.get(1))).collect();
        Ok(ids.iter().map(|ids| ids.iter().map(|id| found.get(id)).sum()).collect())
    }

    async fn payments<C: Default + Extend<Payment>>(&self, accounts: &[Account]) -> Result<Vec<C>> {
        let rows = self.orders_of(accounts, "transaction, amount, buyer, slot").await?;
        let history = |(&account, rows): (_, Vec<Row>)| {
            let mut history = C::default();
            rows.iter()
                .map(|row| payment(account, row))
                .process_results(|it| history.extend(it))?;
            Ok(history)
        };
        accounts.iter().zip(rows).map(history).collect()
    }

    async fn orders(&self, buyers: &[u32]) -> Result<Vec<Vec<StoredOrder>>> {
        let accounts = buyers.iter().copied().map(Account::Buyer).collect_vec();
        let rows = self.orders_of(&accounts, ORDER).await?;
        Ok(rows.iter().map(|rows| rows.iter().map(stored_order).collect()).collect())
    }
}

impl Session {
    /// The ids of the rows whose sum is its balance.
    fn rows_of(&self, account: Account) -> Vec<i32> {
        match account {
            Account::Buyer(_) => vec![number(account)],
            Account::Slot(slot) => (0..self.shop.workers()).map(|it| till(slot, it)).collect(),
        }
    }

    /// For each account, these columns of the orders that it paid or was paid for.
    async fn orders_of(&self, accounts: &[Account], columns: &str) -> Result<Vec<Vec<Row>>> {
        let Shop { reading, indexed, .. } = &*self.shop;
        indexed
            .get_or_try_init(async || {
                anyhow::Ok(reading.get().await?.batch_execute(INDEXES).await?)
            })
            .await?;
        let mut all = Vec::new();
        for accounts in accounts.chunk_by(|&a, &b| is_slot(a) == is_slot(b)) {
            let side = if is_slot(accounts[0]) { "slot" } else { "buyer" };
            let numbers = accounts.iter().copied().map(number).collect_vec();
            let sql = format!("SELECT {columns} FROM orders WHERE {side} = ANY ($1)");
            let rows = query(reading, &sql, &[&numbers]).await?;
            let mut rows = rows.into_iter().into_group_map_by(|row| row.get::<_, i32>(side));
            all.extend(numbers.iter().map(|it| rows.remove(it).unwrap_or_default()));
        }
        Ok(all)
    }
}

/// An order's row, as an entry of one of its two accounts.
fn payment(account: Account, row: &Row) -> Result<Payment> {
    let [amount, buyer, slot] = ["amount", "buyer", "slot"].map(|it| row.get::<_, i32>(it));
    let (amount, counterparty) = match account {
        Account::Buyer(_) => (-amount, Account::Slot(slot as u32)),
        Account::Slot(_) => (amount, Account::Buyer(buyer as u32)),
    };
    Ok(Payment {
        transaction: TxnId::from_bytes(row.get("transaction"))?,
        amount: amount.into(),
        counterparty,
    })
}
