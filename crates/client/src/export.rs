//! Reading whole stores, at a snapshot that is pinned meanwhile.

use std::time::Duration;

use ledgerline_model::export::{Row, StoreScan};
use ledgerline_model::{Answer, Page, Query, Read, Timestamp};
use ledgerline_proto::pb;
use tokio::time::Instant;

use crate::{Client, Error};

impl Client {
    /// Keeps a snapshot readable for so long: the one given, or else that of the pin with this name, or else
    /// the present.
    pub async fn pin(
        &self,
        name: &str,
        ttl: Duration,
        snapshot: Option<Timestamp>,
    ) -> Result<Timestamp, Error> {
        self.send_pin(name, ttl, |_| snapshot).await
    }

    pub async fn unpin(&self, name: &str) -> Result<(), Error> {
        self.send_pin(name, Duration::ZERO, Some).await.map(drop)
    }

    async fn send_pin(
        &self,
        name: &str,
        ttl: Duration,
        snapshot: impl FnOnce(Timestamp) -> Option<Timestamp>,
    ) -> Result<Timestamp, Error> {
        // A copy that is held up must not undo a later call.
        let called = Instant::now();
        let now = self.read(Vec::new()).await?.snapshot;
        let (ttl_s, began) = (ttl.as_secs_f64().ceil() as u32, Some(now.0));
        let pin = Some(pb::Pin { name: name.into(), ttl_s, began });
        let request =
            pb::ReadRequest { pin, snapshot: snapshot(now).map(|it| it.0), ..Default::default() };
        let client = self.with_timeout(self.timeout.saturating_sub(called.elapsed()));
        Ok(client.send_read(request).await?.snapshot)
    }

    /// One page of a whole store.
    pub async fn scan_store(
        &self,
        store: &str,
        at: Timestamp,
        scan: StoreScan,
    ) -> Result<Page<Row>, Error> {
        let read = Read { store: store.into(), query: Query::Store(scan.into()) };
        match self.read_at(at, vec![read]).await?.results.pop() {
            Some(Answer::Rows(page)) => Ok(page),
            _ => Err(Error::unavailable("the answer is not a page of rows")),
        }
    }
}
