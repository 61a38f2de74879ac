//! Settles all the checkouts that are waiting, with one read and one write.
//!
//! The read takes no locks. If another worker spends a buyer's money meanwhile, a constraint refuses the
//! write, and the batch begins again.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use deadpool_postgres::Object;
use itertools::Itertools;
use ledgerline_bench::{Sale, Ticket};
use ledgerline_model::{Outcome, Reason, TxnId};
use tokio::sync::{mpsc::UnboundedReceiver, oneshot};
use tokio_postgres::{Error, Statement, error::SqlState, types::ToSql};

use super::{outcomes::Outcomes, schema::till};
use crate::{decisions::aborted, store::Vote};

const MOST_CHECKOUTS: usize = 256;

const READ: &str = "
    SELECT id, NULL FROM sold WHERE id = ANY ($1)
    UNION ALL SELECT id, balance FROM accounts WHERE id = ANY ($2)";
const WRITE: &str = "SELECT sell($1, $2, $3, $4, $5, $6, $7)";
/// Takes the columns of the seats, the orders and the changes. Accounts go last, since others may want their locks.
pub const RECORD: &str = "
    CREATE FUNCTION sell(bigint[], bigint[], bigint[], bigint[], bytea[], int[], bigint[])
    RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO sold SELECT unnest($1), unnest($2);
        INSERT INTO placed SELECT unnest($3), unnest($4), unnest($5);
        UPDATE accounts SET balance = balance + change
        FROM (SELECT unnest($6), unnest($7)) AS changes (account, change) WHERE id = account;
    END $$";

pub struct Checkout {
    pub id: TxnId,
    pub order: Ticket,
    pub sale: Sale,
    /// [That](super::schema::first_seat) of its block.
    pub first_seat: i64,
    pub payload: String,
    pub answer: oneshot::Sender<Outcome>,
}

impl Checkout {
    fn seats(&self) -> impl Iterator<Item = i64> {
        self.sale.places.seats().iter().map(|&seat| self.first_seat + i64::from(seat))
    }

    fn number(&self) -> i64 {
        self.order.number().cast_signed()
    }

    fn buyer(&self) -> i32 {
        self.sale.buyer.cast_signed()
    }
}

pub struct Worker {
    outcomes: Arc<Outcomes>,
    number: usize,
    connection: Object,
    read: Statement,
    write: Statement,
}

impl Worker {
    pub async fn new(outcomes: Arc<Outcomes>, number: usize, connection: Object) -> Result<Self> {
        let (read, write) = (connection.prepare(READ).await?, connection.prepare(WRITE).await?);
        Ok(Self { outcomes, number, connection, read, write })
    }

    /// It never waits for a batch to fill. After an error it answers nobody, which fails the audit.
    pub async fn serve(self, mut queue: UnboundedReceiver<Checkout>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, MOST_CHECKOUTS).await > 0 {
            let votes = match self.settle(&batch).await {
                Ok(votes) => votes,
                Err(error) => return eprintln!("worker {}: {error:#}", self.number),
            };
            for (Checkout { id, answer, .. }, vote) in batch.drain(..).zip(votes) {
                let outcome = vote.map_or_else(aborted, |()| self.outcomes.next_commit());
                self.outcomes.around(id).insert(id, Some(outcome));
                let _ = answer.send(outcome);
            }
        }
    }

    async fn settle(&self, batch: &[Checkout]) -> Result<Vec<Vote>> {
        loop {
            let votes = self.judge(batch).await?;
            let winners =
                batch.iter().zip(&votes).filter_map(|(it, vote)| vote.is_ok().then_some(it));
            match self.record(&winners.collect_vec()).await {
                Err(error) if error.code() == Some(&SqlState::CHECK_VIOLATION) => {}
                result => return Ok(result.map(|()| votes)?),
            }
        }
    }

    /// Each checkout is judged as if the winners before it had committed.
    async fn judge(&self, batch: &[Checkout]) -> Result<Vec<Vote>> {
        let seats = batch.iter().flat_map(Checkout::seats).collect_vec();
        let buyers = batch.iter().map(Checkout::buyer).collect_vec();
        let (mut sold, mut balances) = (HashSet::<i64>::new(), HashMap::<i64, i64>::new());
        for row in self.connection.query(&self.read, &[&seats, &buyers]).await? {
            match row.get(1) {
                Some(balance) => _ = balances.insert(row.get(0), balance),
                None => _ = sold.insert(row.get(0)),
            }
        }
        let vote = |it: &Checkout| {
            let balance = balances.get_mut(&it.buyer().into()).ok_or(Reason::UnknownAccount)?;
            if it.seats().any(|seat| sold.contains(&seat)) {
                return Err(Reason::ConditionFailed);
            } else if *balance < it.sale.amount.into() {
                return Err(Reason::InsufficientFunds);
            }
            *balance -= i64::from(it.sale.amount);
            sold.extend(it.seats());
            Ok(())
        };
        Ok(batch.iter().map(vote).collect())
    }

    async fn record(&self, winners: &[&Checkout]) -> Result<(), Error> {
        if winners.is_empty() {
            return Ok(());
        }
        let mut seats: (Vec<_>, Vec<_>) = Default::default();
        let mut orders: (Vec<_>, Vec<_>, Vec<_>) = Default::default();
        // Everyone locks accounts in ascending order, so batches cannot deadlock.
        let mut changes = BTreeMap::<i32, i64>::new();
        for it in winners {
            let Sale { places, amount, .. } = it.sale;
            let (slot, amount) = (places.section.slot, i64::from(amount));
            let payment = i64::from(it.buyer()) << 32 | i64::from(slot) << 16 | amount;
            let body = [&it.id.to_bytes(), it.payload.as_bytes()].concat();
            seats.extend(it.seats().map(|seat| (seat, it.number() << 8 | i64::from(places.count))));
            orders.extend([(it.number(), payment, body)]);
            *changes.entry(it.buyer()).or_default() -= amount;
            *changes.entry(till(slot, self.number)).or_default() += amount;
        }
        let changes: (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        let columns: [&(dyn ToSql + Sync); 7] =
            [&seats.0, &seats.1, &orders.0, &orders.1, &orders.2, &changes.0, &changes.1];
        self.connection.execute(&self.write, &columns).await.map(drop)
    }
}
