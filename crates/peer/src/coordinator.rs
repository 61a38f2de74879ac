//! Two-phase commit over the three servers.
//!
//! 1. Lock the seats. Most refusals end here, before anything is synced or paid.
//! 2. Prepare the three branches in parallel.
//! 3. Sync the decision.
//! 4. Finish the branches in parallel, and answer. An earlier answer would let a buyer miss their
//!    own purchase, since PostgreSQL's readers do not wait for prepared transactions.
//!
//! A prepared transaction with no decision is rolled back by the next coordinator.

use std::collections::{BTreeMap, HashMap};
use std::iter;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Result, anyhow};
use futures_util::future::try_join_all;
use ledgerline_bench::Ticket;
use ledgerline_model::{Outcome, Reason, Timestamp, TxnId};
use tokio::runtime::Handle;
use tokio::sync::{RwLock, RwLockWriteGuard, Semaphore, watch};

use crate::decisions::{Decisions, aborted};
use crate::schema::Branches;
use crate::store::Store;

/// Transactions in the servers at once, and their `max_prepared_transactions`. More would be
/// slower: each prepare and finish searches all prepared transactions under one exclusive lock.
const WORKING: usize = 256;
/// Beyond this many working or waiting, a new one is told "busy".
const ADMITTED: usize = 16_384;
const CURTAINS: usize = 4_096;

pub struct Coordinator {
    pub seats: Store,
    pub payments: Store,
    pub orders: Store,
    pub decisions: Decisions,
    ids: Mutex<Ids>,
    /// Advanced while a transaction holds all its locks, so it orders those that conflict.
    sequence: AtomicU64,
    working: Semaphore,
    /// By order. See [`Self::hold_still`].
    curtains: Vec<RwLock<()>>,
    /// A transaction runs to its end here, whatever becomes of its caller.
    runtime: Handle,
}

struct Ids {
    decided: BTreeMap<TxnId, Outcome>,
    /// One that met an error stays, so that it is never run again.
    running: HashMap<TxnId, watch::Receiver<Option<Result<Outcome, String>>>>,
}

impl Coordinator {
    /// Reads the log, and finishes whatever an earlier coordinator left prepared.
    pub async fn recover(stores: [Store; 3], log: &Path, expected: u64) -> Result<Arc<Self>> {
        let (decisions, decided) = Decisions::open(log, expected)?;
        for store in &stores {
            let commits = |id| matches!(decided.get(&id), Some(Outcome::Committed(_)));
            let in_doubt = store.in_doubt().await?;
            try_join_all(in_doubt.into_iter().map(|id| store.finish(id, commits(id)))).await?;
        }
        let timestamps = decided.values().filter_map(|outcome| match outcome {
            Outcome::Committed(timestamp) => Some(timestamp.0),
            Outcome::Aborted { .. } => None,
        });
        let [seats, payments, orders] = stores;
        Ok(Arc::new(Self {
            seats,
            payments,
            orders,
            decisions,
            sequence: AtomicU64::new(timestamps.max().unwrap_or(0) + 1),
            ids: Mutex::new(Ids { decided, running: HashMap::new() }),
            working: Semaphore::new(WORKING),
            curtains: iter::repeat_with(RwLock::default).take(CURTAINS).collect(),
            runtime: Handle::current(),
        }))
    }

    pub fn stores(&self) -> [&Store; 3] {
        [&self.seats, &self.payments, &self.orders]
    }

    /// The id's one outcome. If the id is new, it runs `work`, or is refused for that reason.
    pub async fn decide(
        self: &Arc<Self>,
        id: TxnId,
        work: Result<Branches, Reason>,
    ) -> Result<Outcome> {
        let mut answer = {
            let mut ids = self.ids();
            if let Some(&outcome) = ids.decided.get(&id) {
                return Ok(outcome);
            }
            let work = if ids.running.len() < ADMITTED { work } else { Err(Reason::Busy) };
            ids.running.entry(id).or_insert_with(|| self.spawn(id, work)).clone()
        };
        let answer = answer.wait_for(Option::is_some).await?.clone();
        answer.expect("it was waited for").map_err(|error| anyhow!(error))
    }

    pub fn outcome(&self, id: TxnId) -> Option<Outcome> {
        self.ids().decided.get(&id).copied()
    }

    /// Keeps this order's checkout and refund from finishing meanwhile. The servers share no
    /// snapshot, so any reader that does not ask for this may see part of a checkout.
    pub async fn hold_still(&self, order: Ticket) -> RwLockWriteGuard<'_, ()> {
        self.curtain(order).write().await
    }

    fn spawn(
        self: &Arc<Self>,
        id: TxnId,
        work: Result<Branches, Reason>,
    ) -> watch::Receiver<Option<Result<Outcome, String>>> {
        let (this, (tell, answer)) = (self.clone(), watch::channel(None));
        self.runtime.spawn(async move {
            let result = match work {
                Ok(branches) => this.run(id, &branches).await,
                Err(reason) => this.refuse(id, reason).await,
            };
            if let Ok(outcome) = result {
                let mut ids = this.ids();
                ids.decided.insert(id, outcome);
                ids.running.remove(&id);
            }
            tell.send_replace(Some(result.map_err(|error| format!("{error:#}"))));
        });
        answer
    }

    async fn run(&self, id: TxnId, branches: &Branches) -> Result<Outcome> {
        let _working = self.working.acquire().await?;
        let Branches { order, seats, seat_rows, sold, payments, orders } = branches;
        let seats = match self.seats.lock(seats, *seat_rows, *sold).await? {
            Ok(open) => open,
            Err(reason) => return self.refuse(id, reason).await,
        };
        let votes = tokio::join!(
            seats.prepare(id),
            self.payments.prepare(id, payments),
            self.orders.prepare(id, orders),
        );
        let votes = [votes.0?, votes.1?, votes.2?];
        let prepared = iter::zip(self.stores(), votes).filter(|(_, vote)| vote.is_ok());
        let finish =
            |commit| try_join_all(prepared.map(move |(store, _)| store.finish(id, commit)));

        if let Some(reason) = votes.into_iter().find_map(Result::err) {
            // Recovery would roll back too, so that need not wait for the log.
            return Ok(tokio::try_join!(self.refuse(id, reason), finish(false))?.0);
        }
        let outcome = Outcome::Committed(Timestamp(self.sequence.fetch_add(1, Relaxed)));
        self.decisions.record(id, outcome).await?;
        let _curtain = self.curtain(*order).read().await;
        finish(true).await?;
        Ok(outcome)
    }

    async fn refuse(&self, id: TxnId, reason: Reason) -> Result<Outcome> {
        self.decisions.record(id, aborted(reason)).await?;
        Ok(aborted(reason))
    }

    fn curtain(&self, order: Ticket) -> &RwLock<()> {
        &self.curtains[order.index as usize % CURTAINS]
    }

    fn ids(&self) -> MutexGuard<'_, Ids> {
        self.ids.lock().expect("nothing panics under this lock")
    }
}
