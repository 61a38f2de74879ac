//! A running cluster, as an archiver reaches it: each node directly, so that no copy passes through a leader.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures_util::{TryFutureExt, future::select_ok};
use ledgerline_archive::Source;
use ledgerline_client::Client;
use ledgerline_follow::Replicas;
use ledgerline_model::{GroupId, NodeId, Timestamp, layout::Layout};
use ledgerline_protocol::codec;
use ledgerline_protocol::lending::{Addressed, Borrow, Followed, Hold, Lent};
use serde::Serialize;
use tokio::time::Instant;

use super::links::Links;

/// For a node's silence about what it knows at once, and about what may need its disk.
const SHORT: Duration = Duration::from_secs(1);
const LONG: Duration = Duration::from_secs(6);
/// No coordinator has taken a hold for so long before an archiver thinks of ending.
const SHUT_OUT: Duration = Duration::from_secs(10);

pub struct Nodes {
    client: RefCell<Client>,
    layout: RefCell<Arc<Layout>>,
    links: Links,
    /// The place of the one that answered last.
    coordinator: Cell<usize>,
    /// Since when none has taken a hold, though they were asked.
    failing_since: Cell<Option<Instant>>,
}

impl Nodes {
    pub fn new(client: Client) -> Self {
        let layout = Arc::new(client.topology().layout().clone()).into();
        let (links, coordinator, failing_since) = Default::default();
        Self { client: client.into(), layout, links, coordinator, failing_since }
    }

    /// Ends once no coordinator can be used, and either the token is refused or the cluster file `is_outdated`.
    pub async fn until_shut_out(&self, is_outdated: impl Fn() -> bool) -> anyhow::Error {
        loop {
            tokio::time::sleep(SHORT).await;
            if self.failing_since.get().is_none_or(|it| it.elapsed() < SHUT_OUT) {
                continue;
            } else if self.links.refused_at.get().is_some_and(|it| it.elapsed() < LONG) {
                return anyhow!(
                    "the cluster no longer takes this token. Start again with the new root token"
                );
            } else if is_outdated() {
                return anyhow!(
                    "no coordinator answers, and the cluster file has new keys or addresses. Start again with that"
                );
            }
        }
    }

    async fn post(
        &self,
        node: NodeId,
        path: &str,
        request: impl Serialize,
        patience: Duration,
    ) -> Result<Bytes> {
        let client = self.client.borrow().clone();
        let cluster = client.topology().file().id.clone();
        let body = serde_json::to_string(&Addressed { cluster, request })?;
        self.links.call((&client, node), path, Some(body), patience).await
    }

    /// Brings its layout up to the answer's, too.
    async fn pass_holds(&self, holds: Vec<(GroupId, Hold)>) -> Result<Followed> {
        let client = self.client.borrow().clone();
        let coordinators = client.topology().coordinators();
        let ask = |at: usize, patience| {
            let node = coordinators[at % coordinators.len()];
            Box::pin(
                self.post(node, "/v1/archive/holds", &holds, patience).map_ok(move |it| (at, it)),
            )
        };
        // Neighbours tend to fall silent together, and a hold may be sent many times.
        let asked_at = Instant::now();
        let (at, answer) = match ask(self.coordinator.get(), SHORT).await {
            Ok(answer) => answer,
            Err(_) => {
                select_ok((0..coordinators.len()).map(|at| ask(at, LONG)))
                    .await
                    .inspect_err(|_| self.failing_since.update(|it| it.or(Some(asked_at))))?
                    .0
            }
        };
        self.coordinator.set(at);
        self.failing_since.set(None);
        let followed: Followed = serde_json::from_slice(&answer)?;
        if followed.layout > client.topology().version() {
            // A base that went by an earlier one would lack a store.
            let layout = self
                .links
                .call((&client, coordinators[at % coordinators.len()]), "/v1/layout", None, LONG)
                .await?;
            let client = self.client.borrow().with_layout(Layout::from_json(&layout)?)?;
            self.layout.replace(Arc::new(client.topology().layout().clone()));
            self.client.replace(client);
        }
        Ok(followed)
    }
}

impl Source for Nodes {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        Ok((self.pass_holds(holds).await?.through, self.layout.borrow().clone()))
    }

    async fn present_second(&self) -> Result<(Option<u64>, Arc<Layout>)> {
        Ok((self.pass_holds(Vec::new()).await?.second, self.layout.borrow().clone()))
    }

    fn now(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }
}

impl Replicas for Nodes {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        let topology = self.client.borrow().topology().clone();
        let name = &topology.find_group(group).context("the layout has changed")?.name;
        let is_small = matches!(borrow, Borrow::End | Borrow::Return { .. });
        let (path, patience) = (format!("/v1/node/groups/{name}/borrow"), [LONG, SHORT]);
        let answer = self.post(node, &path, borrow, patience[usize::from(is_small)]).await?;
        codec::decode(&answer).context("the node runs another build than this command")
    }

    fn is_sending(&self, node: NodeId) -> bool {
        self.links.is_sending(node)
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}
