//! The application: its tables, its workers' queues, and the outcomes that it remembers.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, ensure};
use deadpool_postgres::Pool;
use ledgerline_bench::Section;
use ledgerline_model::{Outcome, TxnId};
use tokio::sync::OnceCell;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_postgres::Config;
use xxhash_rust::xxh3::xxh3_64;

use super::worker::{Checkout, RECORD, Worker};
use crate::{site::lock, store::pool};

/// An absent seat is free. An order's row stands for its payment too, so accounts have no entries.
/// Each column costs a checkout time, so the tables pack their fields, and views take them apart.
const TABLES: &str = "
    CREATE TABLE sold (id bigint PRIMARY KEY, claim bigint NOT NULL);
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0))
        WITH (fillfactor = 80);
    CREATE TABLE placed (number bigint PRIMARY KEY, payment bigint NOT NULL, body bytea NOT NULL);
    CREATE VIEW seats AS SELECT id, claim >> 8 AS owner, (claim & 255)::smallint AS party FROM sold;
    CREATE VIEW orders AS SELECT
        number, (payment >> 32)::int AS buyer, (payment >> 16 & 65535)::int AS slot,
        (payment & 65535)::int AS amount, substr(body, 1, 16) AS transaction,
        convert_from(substr(body, 17), 'UTF8') AS payload FROM placed;";

const READERS: usize = 16;
/// Enough that the generator's threads and the workers seldom meet.
const ID_LOCKS: usize = 256;
/// A block's seats have consecutive ids, and there is room for so many.
pub const BLOCK_IDS: i64 = 1 << 16;

/// `None` for an id that is under way.
type Outcomes = BTreeMap<TxnId, Option<Outcome>>;

pub struct Shop {
    /// For reads and chores.
    pub reading: Pool,
    /// Numbers the purchases.
    pub sequence: AtomicU64,
    /// Set once the orders have the indexes that the audit needs.
    pub indexed: OnceCell<()>,
    queues: Vec<UnboundedSender<Checkout>>,
    outcomes: [Mutex<Outcomes>; ID_LOCKS],
}

impl Shop {
    /// Makes the tables, and starts the workers on the caller's runtime.
    pub async fn open(address: &Config, workers: usize) -> Result<Arc<Self>> {
        pool(address, 1, TABLES).await?.get().await?.batch_execute(RECORD).await?;
        let (reading, working) =
            tokio::try_join!(pool(address, READERS, ""), pool(address, workers, ""))?;
        let (queues, receivers): (_, Vec<_>) = (0..workers).map(|_| unbounded_channel()).unzip();
        let outcomes = std::array::from_fn(|_| Mutex::default());
        let shop = Arc::new(Self {
            reading,
            sequence: AtomicU64::new(1),
            indexed: OnceCell::new(),
            queues,
            outcomes,
        });
        for (number, queue) in receivers.into_iter().enumerate() {
            tokio::spawn(
                Worker::new(shop.clone(), number, working.get().await?).await?.serve(queue),
            );
        }
        Ok(shop)
    }

    pub fn workers(&self) -> usize {
        self.queues.len()
    }

    /// One worker has all of a block's checkouts, so no two batches want the same seat.
    pub fn enqueue(&self, checkout: Checkout) -> Result<()> {
        let worker = xxh3_64(&checkout.first_seat.to_le_bytes()) as usize % self.workers();
        ensure!(self.queues[worker].send(checkout).is_ok(), "a worker has stopped");
        Ok(())
    }

    /// Those among which this id belongs.
    pub fn outcomes(&self, id: TxnId) -> MutexGuard<'_, Outcomes> {
        lock(&self.outcomes[xxh3_64(&id.to_bytes()) as usize % ID_LOCKS])
    }
}

/// A slot's account has a row for each worker, so that no credit waits. A worker's rows lie together, and
/// share few pages with another's. Buyers have the ids from 0 up.
pub fn till(slot: u32, worker: usize) -> i32 {
    -1 - ((worker as i32) << 23 | slot.cast_signed())
}

/// The id of the block's seat 0. One integer makes a smaller and quicker index than four.
pub fn first_seat(section @ Section { slot, event, block }: Section) -> Result<i64> {
    // The bit that marks a race goes last.
    let parts = [slot, event.rotate_left(1), block];
    ensure!(parts.iter().all(|&it| it < 1 << 15), "the batched peer has no ids for {section}");
    Ok(parts.into_iter().fold(0, |id, part| id << 15 | i64::from(part)) * BLOCK_IDS)
}
