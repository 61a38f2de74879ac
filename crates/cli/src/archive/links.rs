//! Calls to nodes over a link of any speed. They fail on silence, and never for the time that a long answer takes.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, pin::pin, rc::Rc, time::Duration};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use ledgerline_client::{Client, HttpConnection};
use ledgerline_model::NodeId;
use tokio::time::{Instant, timeout, timeout_at};

use super::narrator::note_download;

/// A new connection's first answer takes so many round trips.
const ROUND_TRIPS: u32 = 4;
/// An answer that is slower to begin may only have waited at a node, and must not delay the news of the next that dies.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// Between two parts of an answer that is still coming.
const LONGEST_GAP: Duration = Duration::from_millis(400);

const UNAUTHORIZED: u16 = 401;

#[derive(Default)]
pub struct Links {
    open: RefCell<BTreeMap<NodeId, Rc<Link>>>,
    /// The longest that an answer has lately taken to begin, and when that was.
    slowest: Cell<Option<(Duration, Instant)>>,
    /// When a node last refused the token.
    pub refused_at: Cell<Option<Instant>>,
}

struct Link {
    connection: HttpConnection,
    /// Any answer counts for all, since one may be queued behind another's megabytes.
    heard_at: Cell<Instant>,
}

impl Links {
    /// It is a POST if it has a body. `patience` is for the node's silence, and the link's own delay is added.
    pub async fn call(
        &self,
        (client, node): (&Client, NodeId),
        path: &str,
        body: Option<String>,
        patience: Duration,
    ) -> Result<Bytes> {
        let result = self
            .exchange((client, node), path, body, patience + ROUND_TRIPS * self.round_trip())
            .await;
        let result = result.inspect_err(|_| drop(self.open.borrow_mut().remove(&node)));
        result.with_context(|| client.topology().node(node).name.clone())
    }

    async fn exchange(
        &self,
        (client, node): (&Client, NodeId),
        path: &str,
        body: Option<String>,
        patience: Duration,
    ) -> Result<Bytes> {
        let known = self.open.borrow().get(&node).cloned();
        let link = match known {
            Some(link) => link,
            None => {
                let connection = timeout(patience, client.node(node).connect()).await;
                let connection = connection.context("no answer in time")??;
                Rc::new(Link { connection, heard_at: Instant::now().into() })
            }
        };
        self.open.borrow_mut().insert(node, link.clone());
        let (asked_at, mut received) = (Instant::now(), 0);
        let note = |bytes| {
            link.heard_at.set(Instant::now());
            if received == 0 {
                self.note_round_trip(asked_at.elapsed());
            }
            received += bytes;
            note_download(received);
        };
        let mut answer = pin!(link.connection.call(path, body, note));
        let deadline = || asked_at.max(link.heard_at.get()) + patience;
        let (status, body) = loop {
            match timeout_at(deadline(), &mut answer).await {
                Ok(answer) => break answer?,
                Err(_) if Instant::now() < deadline() => {}
                Err(_) => bail!("no answer in time"),
            }
        };
        if status.as_u16() == UNAUTHORIZED {
            self.refused_at.set(Some(Instant::now()));
        }
        if !status.is_success() {
            let problem: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
            bail!("{}", problem["detail"].as_str().unwrap_or(status.as_str()));
        }
        Ok(body)
    }

    pub fn is_sending(&self, node: NodeId) -> bool {
        self.open.borrow().get(&node).is_some_and(|it| it.heard_at.get().elapsed() < LONGEST_GAP)
    }

    fn round_trip(&self) -> Duration {
        let recent = self.slowest.get().filter(|it| it.1.elapsed() < REMEMBERED_FOR);
        recent.map_or(Duration::ZERO, |it| it.0)
    }

    fn note_round_trip(&self, took: Duration) {
        let took = took.min(LONGEST_ROUND_TRIP);
        if took >= self.round_trip() {
            self.slowest.set(Some((took, Instant::now())));
        }
    }
}
