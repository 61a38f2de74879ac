//! Following the change feed.

use std::{pin::pin, sync::Arc, time::Duration};

use futures_util::FutureExt;
use ledgerline_model::{Changes, Invalid, NodeId, Rejection, Timestamp, Topology, layout::Layout};
use ledgerline_proto::change::ChangePage;
use ledgerline_proto::pb;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status, Streaming};

use crate::dial::{self, Dialler};
use crate::{Client, Error, inflow::Inflow, layout};

/// A coordinator that is well sends a page every second, if only an empty one.
const SILENCE: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// The layout is fetched so often, because there is nobody to ask once the last known coordinator has been removed.
const LAYOUT_EVERY: Duration = Duration::from_secs(2);

/// A place in the feed. It goes on through another coordinator if one fails, and skips and repeats nothing.
pub struct Feed {
    client: Client,
    request: pb::ChangesRequest,
    stream: Option<(NodeId, Streaming<ChangePage>)>,
    topology: Arc<Topology>,
    next_layout: Option<JoinHandle<Option<Layout>>>,
    inflow: Inflow,
    /// The coordinators whose streams have failed it, the latest last.
    failed: Vec<NodeId>,
}

impl Client {
    /// The transactions that commit after this timestamp, such as a read's snapshot or an earlier page's
    /// `through`. The default timestamp stands for the cluster's beginning.
    pub fn changes(&self, after: Timestamp) -> Feed {
        let request = pb::ChangesRequest { after: after.0, ..Default::default() };
        let (client, topology) = (self.clone(), self.shared.guide.borrow().topology.clone());
        Feed {
            client,
            request,
            stream: None,
            topology,
            next_layout: None,
            inflow: Inflow::default(),
            failed: Vec::new(),
        }
    }
}

impl Feed {
    /// Only the operations on these stores, in place of all that the token may read.
    pub fn of_stores(mut self, stores: &[impl AsRef<str>]) -> Self {
        self.request.stores = stores.iter().map(|it| it.as_ref().into()).collect();
        Self { stream: None, ..self }
    }

    /// Only the operations on partitions that begin so, and the transfers from or to such accounts.
    pub fn within(mut self, partition_prefix: &str) -> Self {
        self.request.partition_prefix = Some(partition_prefix.into());
        Self { stream: None, ..self }
    }

    /// The next page, which may be empty. After [`Error::Unavailable`] it may be called again.
    pub async fn next(&mut self) -> Result<Changes, Error> {
        let (deadline, mut is_first) = (Instant::now() + self.client.timeout, true);
        loop {
            match self.receive().await {
                Err(error @ Error::Unavailable(_)) => {
                    if let Some((source, _)) = self.stream.take() {
                        self.failed.retain(|&it| it != source);
                        self.failed.push(source);
                    }
                    // However short the timeout, one coordinator's silence does not end the feed.
                    if !std::mem::take(&mut is_first) && Instant::now() >= deadline {
                        return Err(error);
                    }
                    sleep(RETRY_AFTER).await;
                }
                // The stream has gone past a page that could not be read, and the cursor has not.
                page => return page.inspect_err(|_| self.stream = None),
            }
        }
    }

    async fn receive(&mut self) -> Result<Changes, Error> {
        if let Some(fetch) = self.next_layout.take_if(|it| it.is_finished())
            && let Ok(Some(layout)) = fetch.await
            && layout.version > self.topology.version()
            && let Ok(later) = self.topology.with_layout(layout)
        {
            self.topology = Arc::new(later);
        }
        let mut pause = LAYOUT_EVERY;
        let (client, topology, request, inflow) =
            (&self.client, &self.topology, &self.request, &self.inflow);
        let dialler = |node| Dialler::node(topology, node, &client.shared.credentials);
        if self.stream.is_none() {
            let open = |source| async move {
                let dialler = dialler(source);
                let mut node = inflow.clone().watching(dialler.connect().await?);
                let stream = node.changes(dialler.request(request.clone())).await;
                Ok((source, stream.map_err(error_of)?.into_inner()))
            };
            let tries = self.sources().into_iter().map(open).collect();
            self.stream = Some(dial::first_answer(tries, SILENCE.max(client.timeout)).await?);
            (self.next_layout, pause) = (None, Duration::ZERO);
        }
        let (source, stream) = self.stream.as_mut().expect("it has been opened");
        self.next_layout.get_or_insert_with(|| {
            let fetch = layout::fetch(dialler(*source));
            tokio::spawn(sleep(pause).then(|()| fetch))
        });
        let mut page = pin!(stream.message());
        inflow.take();
        let page = loop {
            match timeout(SILENCE, &mut page).await {
                Ok(page) => break page.map_err(error_of)?,
                Err(_) if inflow.take() => {}
                Err(_) => return Err(Error::unavailable("the change feed is stalled")),
            }
        };
        let page = page.ok_or_else(|| Error::unavailable("the coordinator has left"))?;
        let page = Changes::try_from(page).map_err(Rejection::from)?;
        self.request.after = page.through.0;
        Ok(page)
    }

    /// In the order in which they are tried.
    fn sources(&self) -> Vec<NodeId> {
        let mut nodes = self.topology.coordinators().to_vec();
        // Neighbours tend to be cut off together.
        fastrand::shuffle(&mut nodes);
        // The first decision groups are the busy ones. This node is the likeliest to follow them all.
        let best = self.topology.decision_groups()[0].members.into_iter().next_back();
        nodes.sort_by_key(|&node| {
            (self.failed.iter().position(|&it| it == node), Some(node) != best)
        });
        self.client.via.map_or(nodes, |only| vec![only])
    }
}

fn error_of(status: Status) -> Error {
    match (status.code(), status.message().split_once(": ")) {
        (Code::OutOfRange, Some(("after", _))) => Rejection::CursorExpired.into(),
        (Code::InvalidArgument, Some((field, it))) => {
            Rejection::from(Invalid::new(field, it)).into()
        }
        _ => dial::error_of(status),
    }
}
