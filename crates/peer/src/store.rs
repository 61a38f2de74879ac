//! One server as a participant in two-phase commit, behind its pools of connections.

use anyhow::{Context, Result};
use deadpool::managed::QueueMode;
use deadpool_postgres::{Hook, HookError, Manager, Object, Pool};
use futures_util::future::try_join_all;
use ledgerline_model::{Reason, TxnId};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Config, NoTls, Row, SimpleQueryMessage};

use crate::schema::Schema;

/// A store's answer, when nothing is wrong with the store.
pub type Vote<T = ()> = Result<T, Reason>;

pub struct Store {
    schema: &'static Schema,
    working: Pool,
    /// Apart, because every working connection may be waiting for a lock that only a finish can
    /// release.
    finishing: Pool,
    reading: Pool,
}

/// A transaction that holds its locks, and is not yet prepared.
pub struct Open<'a> {
    store: &'a Store,
    connection: Object,
}

impl Store {
    pub async fn connect(schema: &'static Schema, address: &Config) -> Result<Self> {
        let cores = std::thread::available_parallelism()?.get().clamp(4, 32);
        let (working, finishing, reading) = tokio::try_join!(
            pool(address, 4 * cores, schema.statements),
            pool(address, 3 * cores, ""),
            pool(address, cores, ""),
        )?;
        Ok(Self { schema, working, finishing, reading })
    }

    /// Begins a transaction with a statement that must change `rows` rows and, if `sold` is
    /// given, return it. Returning nothing is returning 0.
    pub async fn lock(&self, call: &str, rows: u64, sold: Option<i64>) -> Result<Vote<Open<'_>>> {
        let open = Open { store: self, connection: self.working.get().await? };
        let messages = match open.send(&format!("BEGIN;EXECUTE {call}")).await? {
            Ok(messages) => messages,
            Err(reason) => return Ok(Err(reason)),
        };
        let (mut changed, mut returned) = (0, 0);
        for message in messages {
            match message {
                SimpleQueryMessage::CommandComplete(count) => changed = count,
                SimpleQueryMessage::Row(row) => returned = row.get(0).unwrap_or("").parse()?,
                _ => {}
            }
        }
        if changed != rows {
            open.refuse(Reason::ConditionFailed).await
        } else if sold.is_some_and(|sold| sold != returned) {
            open.refuse(Reason::Conflict).await
        } else {
            Ok(Ok(open))
        }
    }

    /// A whole branch, in one round trip.
    pub async fn prepare(&self, id: TxnId, call: &str) -> Result<Vote> {
        let open = Open { store: self, connection: self.working.get().await? };
        let sql = format!("BEGIN;EXECUTE {call};PREPARE TRANSACTION '{id}'");
        Ok(open.send(&sql).await?.map(drop))
    }

    pub async fn finish(&self, id: TxnId, commit: bool) -> Result<()> {
        let sql = format!("{} PREPARED '{id}'", if commit { "COMMIT" } else { "ROLLBACK" });
        Ok(self.finishing.get().await?.batch_execute(&sql).await?)
    }

    /// The transactions that are prepared and not finished.
    pub async fn in_doubt(&self) -> Result<Vec<TxnId>> {
        let rows = self.query("SELECT gid FROM pg_prepared_xacts", &[]).await?;
        rows.iter().map(|row| Ok(row.get::<_, &str>(0).parse()?)).collect()
    }

    pub async fn query(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>> {
        query(&self.reading, sql, parameters).await
    }

    /// For reads and chores.
    pub async fn connection(&self) -> Result<Object> {
        Ok(self.reading.get().await?)
    }
}

impl Open<'_> {
    pub async fn prepare(self, id: TxnId) -> Result<Vote> {
        Ok(self.send(&format!("PREPARE TRANSACTION '{id}'")).await?.map(drop))
    }

    /// After a refusal, the transaction is rolled back.
    async fn send(&self, sql: &str) -> Result<Vote<Vec<SimpleQueryMessage>>> {
        const BUSY: [(SqlState, Reason); 2] = [
            (SqlState::LOCK_NOT_AVAILABLE, Reason::Busy),
            (SqlState::T_R_DEADLOCK_DETECTED, Reason::Busy),
        ];
        let error = match self.connection.simple_query(sql).await {
            Ok(messages) => return Ok(Ok(messages)),
            Err(error) => error,
        };
        let Schema { name, refusals, .. } = self.store.schema;
        match refusals.iter().chain(&BUSY).find(|(state, _)| Some(state) == error.code()) {
            Some(&(_, reason)) => self.refuse(reason).await,
            None => Err(error).context(*name),
        }
    }

    async fn refuse<T>(&self, reason: Reason) -> Result<Vote<T>> {
        self.connection.batch_execute("ROLLBACK").await?;
        Ok(Err(reason))
    }
}

pub async fn query(pool: &Pool, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>> {
    let connection = pool.get().await?;
    Ok(connection.query(&connection.prepare_cached(sql).await?, parameters).await?)
}

/// Opens every connection now, so that no buyer waits for one. The latest used is used next,
/// while its process is warm.
pub async fn pool(address: &Config, size: usize, setup: &'static str) -> Result<Pool> {
    let setup = Hook::async_fn(move |client, _| {
        Box::pin(async move { client.batch_execute(setup).await.map_err(HookError::Backend) })
    });
    let pool = Pool::builder(Manager::new(address.clone(), NoTls)).max_size(size);
    let pool = pool.queue_mode(QueueMode::Lifo).post_create(setup).build()?;
    try_join_all((0..size).map(|_| pool.get())).await?;
    Ok(pool)
}
