//! Following the change feed.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use ledgerline_model::{Changes, Invalid, NodeId, Rejection, Timestamp, Topology, layout::Layout};
use ledgerline_proto::change::ChangePage;
use ledgerline_proto::pb::{self, ledgerline_client::LedgerlineClient};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status, Streaming};

use crate::dial::{self, Dialler};
use crate::{Client, Error, layout};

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
    /// How many coordinators have failed it.
    passed_over: usize,
}

impl Client {
    /// The transactions that commit after this timestamp, such as a read's snapshot or an earlier page's
    /// `through`. The default timestamp stands for the cluster's beginning.
    pub fn changes(&self, after: Timestamp) -> Feed {
        let request = pb::ChangesRequest { after: after.0, ..Default::default() };
        let (client, topology) = (self.clone(), self.topology().clone());
        Feed { client, request, stream: None, topology, next_layout: None, passed_over: 0 }
    }
}

impl Feed {
    /// Only the operations on these stores, in place of all that the token may read.
    pub fn of_stores(mut self, stores: &[impl AsRef<str>]) -> Self {
        self.request.stores = stores.iter().map(|it| it.as_ref().into()).collect();
        Self { stream: None, ..self }
    }

    /// The next page, which may be empty. After [`Error::Unavailable`] it may be called again.
    pub async fn next(&mut self) -> Result<Changes, Error> {
        let deadline = Instant::now() + self.client.timeout;
        loop {
            let page = timeout(SILENCE, self.receive()).await;
            match page.unwrap_or_else(|_| Err(Error::unavailable("the change feed is stalled"))) {
                Err(error @ Error::Unavailable(_)) => {
                    (self.stream, self.passed_over) = (None, self.passed_over + 1);
                    if Instant::now() >= deadline {
                        return Err(error);
                    }
                    sleep(RETRY_AFTER).await;
                }
                page => return page,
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
        let (client, topology) = (&self.client, &self.topology);
        let dialler = |node| Dialler::node(topology, node, &client.shared.credentials);
        let (source, stream) = match &mut self.stream {
            Some(stream) => stream,
            none => {
                (self.next_layout, pause) = (None, Duration::ZERO);
                let nodes = topology.coordinators();
                // The first decision groups are the busy ones. This node is the likeliest to follow them all.
                let best = topology.decision_groups()[0].members.into_iter().next_back();
                let first = nodes.iter().position(|&it| Some(it) == best).unwrap_or(0);
                let source = client.via.unwrap_or(nodes[(first + self.passed_over) % nodes.len()]);
                let dialler = dialler(source);
                let node = LedgerlineClient::new(dialler.connect().await?);
                let mut node = node.max_decoding_message_size(usize::MAX);
                let stream = node.changes(dialler.request(self.request.clone())).await;
                none.insert((source, stream.map_err(error_of)?.into_inner()))
            }
        };
        self.next_layout.get_or_insert_with(|| {
            let fetch = layout::fetch(dialler(*source));
            tokio::spawn(sleep(pause).then(|()| fetch))
        });
        let page = stream.message().await.map_err(error_of)?;
        let page = page.ok_or_else(|| Error::unavailable("the coordinator has left"))?;
        let page = Changes::try_from(page).map_err(Rejection::from)?;
        self.request.after = page.through.0;
        Ok(page)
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
