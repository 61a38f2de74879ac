//! Transactions that read before they decide what to write.
//!
//! The servers keep nothing for one. Its reads share a snapshot, and its commit carries them as
//! conditions, so dropping it costs nothing and holds up nobody.

use std::time::Duration;

use ledgerline_model::explain::Origin;
use ledgerline_model::{Answer, Basis, Op, Read, Reason, Transaction, TxnId};
use tokio::time::{Instant, sleep_until};

use crate::{Client, Encoded, Error, Rejection, Verdict, WithSeats};

const CONFLICT: Verdict = Verdict::Aborted { reason: Reason::Conflict, op: None };

pub struct Interactive {
    client: Client,
    basis: Option<Basis>,
    ops: Vec<Op>,
    conditions_first: bool,
    /// A read has shown that something changed after the snapshot, so no write can commit.
    doomed: bool,
    /// A read has failed because the snapshot is too old.
    has_expired: bool,
    warnings: Vec<String>,
}

impl Client {
    pub fn interactive(&self) -> Interactive {
        Interactive {
            client: self.clone(),
            basis: None,
            ops: Vec::new(),
            conditions_first: false,
            doomed: false,
            has_expired: false,
            warnings: Vec::new(),
        }
    }

    /// Runs `body` and commits what it pushed. After a passing abort or an expired snapshot it runs
    /// `body` again, until the timeout has passed. Returns the last verdict and that run's value.
    ///
    /// ```no_run
    /// # use ledgerline_client::{Client, Error, Ledger, model::Answer};
    /// # async fn sweep(client: Client) -> Result<(), Error> {
    /// let payments = Ledger::new("payments");
    /// let (verdict, moved) = client.transact(async |txn| {
    ///     let answers = txn.read(vec![payments.balance("till")]).await?;
    ///     let [Answer::Balance(Some(amount @ 1..))] = answers[..] else { return Ok(0) };
    ///     txn.push(payments.transfer("till", "bank", amount));
    ///     Ok::<_, Error>(amount)
    /// }).await?;
    /// # Ok(()) }
    /// ```
    pub async fn transact<T, E: From<Error>>(
        &self,
        mut body: impl AsyncFnMut(&mut Interactive) -> Result<T, E>,
    ) -> Result<(Verdict, T), E> {
        let (deadline, mut tries) = (Instant::now() + self.timeout, 0);
        let mut origin = Origin::default();
        loop {
            let mut transaction = self.interactive();
            let value = body(&mut transaction).await;
            if transaction.has_expired && Instant::now() < deadline {
                continue;
            }
            let value = value?;
            // A run that did nothing takes its place at a snapshot, as one does that only read.
            if transaction.basis.is_none() && transaction.ops.is_empty() {
                transaction.read(Vec::new()).await?;
            }
            self.check_clock().await;
            let (id, is_sent) = (self.new_id(), !transaction.doomed);
            let WithSeats { outcome: mut verdict, at, .. } =
                match transaction.send(id, origin).await {
                    Err(Rejection::SnapshotExpired) => WithSeats::bare(CONFLICT),
                    verdict => verdict.map_err(Error::from)?,
                };
            // A cluster that says where takes `retry_of` too.
            if at.is_some() || is_sent && origin.retry_of.is_some() {
                origin.retry_of = Some(id);
            }
            // The body may run again only once this run is sure never to commit.
            if let Verdict::Unknown(id) = verdict {
                verdict = self.resolve(id).await.map_or(verdict, Verdict::from);
            }
            let again_at = Instant::now() + back_off(tries);
            match verdict {
                Verdict::Aborted { reason, .. } if reason.is_transient() && again_at < deadline => {
                    sleep_until(again_at).await;
                    tries += 1;
                }
                _ => return Ok((verdict, value)),
            }
        }
    }

    /// [`Self::transact`] under an id that the caller has saved, so that it takes effect at most
    /// once however often it is called, and [`Self::resolve`] tells what became of it.
    ///
    /// The value is `None` unless the verdict is known to be about this call's run of `body`. So it
    /// is `None` when another call has committed or cancelled the id, beside an abort as `unavailable`,
    /// which may be another call's, and beside "unknown", since so may what `resolve` then finds.
    ///
    /// An id has one outcome, so a conflict is returned and not tried again, and a call that fails
    /// or writes nothing uses the id up too. An error means that no call has committed under the id,
    /// and that none ever will.
    pub async fn transact_with_id<T, E: From<Error>>(
        &self,
        id: TxnId,
        body: impl AsyncFnOnce(&mut Interactive) -> Result<T, E>,
    ) -> Result<(Verdict, Option<T>), E> {
        let mut transaction = self.interactive();
        let value = async {
            let value = body(&mut transaction).await?;
            // The cluster takes the same content for a resend, and tells both calls "committed".
            // No two reads get the same snapshot, so with one this run's content is its own.
            if transaction.basis.is_none() {
                transaction.read(Vec::new()).await?;
            }
            Ok(value)
        };
        let run = match value.await {
            Ok(value) => {
                let is_sent = !transaction.ops.is_empty() && !transaction.doomed;
                match transaction.commit_as(id).await {
                    // These aborts may have been logged without any content, and then answer all.
                    Ok(
                        verdict @ (Verdict::Unknown(_)
                        | Verdict::Aborted {
                            reason: Reason::Cancelled | Reason::Unavailable,
                            ..
                        }),
                    ) => return Ok((verdict, None)),
                    Ok(verdict) if is_sent => return Ok((verdict, Some(value))),
                    Ok(verdict) => Some(Ok((verdict, Some(value)))),
                    Err(Rejection::IdReused) => None,
                    Err(rejection) => Some(Err(Error::from(rejection).into())),
                }
            }
            Err(error) => Some(Err(error)),
        };
        // An earlier call may have committed, and be the very reason why this run found its seat
        // taken. Or it may still be on its way. Either way only the id can say.
        match (self.resolve(id).await.map_or(Verdict::Unknown(id), Verdict::from), run) {
            (Verdict::Aborted { .. }, Some(run)) => run,
            (verdict, _) => Ok((verdict, None)),
        }
    }
}

impl Interactive {
    /// The first read takes the snapshot. Reads do not see this transaction's own operations.
    pub async fn read(&mut self, reads: Vec<Read>) -> Result<Vec<Answer>, Error> {
        let response = match &self.basis {
            None => self.client.read(reads.clone()).await?,
            Some(basis) => {
                let response = self.client.read_at(basis.snapshot, reads.clone()).await;
                self.has_expired |=
                    matches!(response, Err(Error::Rejected(Rejection::SnapshotExpired)));
                response?
            }
        };
        let empty = Basis::new(response.snapshot, Vec::new());
        self.basis.get_or_insert(empty).reads.extend(reads);
        self.doomed |= response.stale;
        self.warnings = response.warnings;
        Ok(response.results)
    }

    /// Those of the last [`Self::read`]: why a page that is empty may have been asked for wrongly.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
    }

    /// Adds an operation. Nothing is sent until the commit.
    pub fn push(&mut self, op: impl Into<Op>) {
        self.ops.push(op.into());
    }

    /// Lets the commit blame an operation that fails, even if a read is stale too. A buyer whose seat
    /// has just gone then hears so at once, and [`Client::transact`] does not run its body again.
    /// Ask for this only if the body would push the same operations whatever it had read.
    pub fn put_conditions_first(&mut self) {
        self.conditions_first = true;
    }

    /// Aborted with [`Reason::Conflict`] if any read would now answer differently.
    /// A transaction that only read takes its place at its snapshot, and sends nothing.
    pub async fn commit(self) -> Result<Verdict, Rejection> {
        self.client.check_clock().await;
        let id = self.client.new_id();
        self.commit_as(id).await
    }

    async fn commit_as(self, id: TxnId) -> Result<Verdict, Rejection> {
        self.send(id, Origin::default()).await.map(|it| it.outcome)
    }

    async fn send(self, id: TxnId, origin: Origin) -> Result<WithSeats<Verdict>, Rejection> {
        let conditions_first = self.conditions_first;
        match self.basis.map(|basis| Basis { conditions_first, ..basis }) {
            Some(basis) if self.ops.is_empty() => {
                Ok(WithSeats::bare(Verdict::Committed(basis.snapshot)))
            }
            _ if self.doomed => Ok(WithSeats::bare(CONFLICT)),
            basis => {
                self.client
                    .claim(Encoded::with_origin(Transaction { id, ops: self.ops, basis }, origin))
                    .await
            }
        }
    }
}

/// 10 to 20 ms after the first try, doubling up to about a second. Random, so that transactions
/// that conflicted do not come back together.
fn back_off(tries: u32) -> Duration {
    let least_us = 5_000 << tries.min(7);
    Duration::from_micros(fastrand::u64(least_us..2 * least_us))
}
