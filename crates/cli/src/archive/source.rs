//! A running cluster, as an archiver reaches it: each node directly, so that no copy passes through a leader.

use std::cell::{Cell, RefCell};
use std::time::{Duration, SystemTime};
use std::{collections::BTreeMap, rc::Rc, sync::Arc};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{TryFutureExt, future::select_ok};
use ledgerline_archive::Source;
use ledgerline_client::{Client, HttpConnection};
use ledgerline_follow::Replicas;
use ledgerline_model::{GroupId, NodeId, Timestamp, layout::Layout};
use ledgerline_protocol::codec;
use ledgerline_protocol::lending::{Addressed, Borrow, Followed, Hold, Lent};
use serde::Serialize;
use tokio::time::timeout;

/// For an answer of a few bytes, and for one of megabytes.
const SHORT: Duration = Duration::from_secs(1);
const LONG: Duration = Duration::from_secs(6);

pub struct Nodes {
    client: RefCell<Client>,
    layout: RefCell<Arc<Layout>>,
    connections: RefCell<BTreeMap<NodeId, Rc<HttpConnection>>>,
    /// The place of the one that answered last.
    coordinator: Cell<usize>,
}

impl Nodes {
    pub fn new(client: Client) -> Self {
        let layout = Arc::new(client.topology().layout().clone()).into();
        Self { client: client.into(), layout, connections: <_>::default(), coordinator: 0.into() }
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
        let exchange = async {
            let known = self.connections.borrow().get(&node).cloned();
            let connection = match known {
                Some(connection) => connection,
                None => Rc::new(client.node(node).connect().await?),
            };
            self.connections.borrow_mut().insert(node, connection.clone());
            let body = serde_json::to_string(&Addressed { cluster, request })?;
            let (status, body) = connection.post(path, body).await?;
            if !status.is_success() {
                let problem: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
                bail!("{}", problem["detail"].as_str().unwrap_or(status.as_str()));
            }
            Ok(body)
        };
        let result = timeout(patience, exchange).await.context("no answer in time").flatten();
        let result = result.inspect_err(|_| drop(self.connections.borrow_mut().remove(&node)));
        result.with_context(|| client.topology().node(node).name.clone())
    }
}

impl Nodes {
    /// Brings its layout up to the answer's, too.
    async fn pass_holds(&self, holds: Vec<(GroupId, Hold)>) -> Result<Followed> {
        let client = self.client.borrow().clone();
        let coordinators = client.topology().coordinators();
        let ask = |at: usize| {
            let node = coordinators[at % coordinators.len()];
            Box::pin(self.post(node, "/v1/archive/holds", &holds, SHORT).map_ok(move |it| (at, it)))
        };
        // Neighbours tend to fall silent together, and a hold may be sent many times.
        let (at, answer) = match ask(self.coordinator.get()).await {
            Ok(answer) => answer,
            Err(_) => select_ok((0..coordinators.len()).map(ask)).await?.0,
        };
        self.coordinator.set(at);
        let followed: Followed = serde_json::from_slice(&answer)?;
        if followed.layout > client.topology().version() {
            let client = client.refreshed().await;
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

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}
