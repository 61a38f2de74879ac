//! The application: its tables, its workers' queues, and the outcomes that it remembers.

use std::sync::Arc;

use anyhow::{Result, ensure};
use deadpool_postgres::Pool;
use tokio::sync::OnceCell;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_postgres::Config;
use xxhash_rust::xxh3::xxh3_64;

use super::worker::{Checkout, RECORD, Worker};
use super::{outcomes::Outcomes, schema::TABLES};
use crate::store::pool;

const READERS: usize = 16;
pub struct Shop {
    /// For reads and chores.
    pub reading: Pool,
    /// Set once the orders have the indexes that the audit needs.
    pub indexed: OnceCell<()>,
    pub outcomes: Arc<Outcomes>,
    queues: Vec<UnboundedSender<Checkout>>,
}

impl Shop {
    /// Makes the tables, and starts the workers on the caller's runtime.
    pub async fn open(address: &Config, workers: usize) -> Result<Arc<Self>> {
        pool(address, 1, TABLES).await?.get().await?.batch_execute(RECORD).await?;
        let (reading, working) =
            tokio::try_join!(pool(address, READERS, ""), pool(address, workers, ""))?;
        let (queues, receivers): (_, Vec<_>) = (0..workers).map(|_| unbounded_channel()).unzip();
        let outcomes = Arc::<Outcomes>::default();
        for (number, queue) in receivers.into_iter().enumerate() {
            tokio::spawn(
                Worker::new(outcomes.clone(), number, working.get().await?).await?.serve(queue),
            );
        }
        Ok(Arc::new(Self { reading, indexed: OnceCell::new(), outcomes, queues }))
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
}
