//! Following and changing the cluster's layout.
//!
//! Commits and reads need neither, because coordinators split them by shard: a client can use a store that
//! was added after it was made.

use std::task::{Context, Poll};
use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use http::Method;
use ledgerline_model::layout::{ClusterVersion, MoreGroups, OldDisks, Unconfirmed};
use ledgerline_model::layout::{Layout, NewHomes, NewHost, NewStore, OldHost, OldShards, Versions};
use ledgerline_model::{NodeId, Timestamp, Topology};
use ledgerline_proto::pb::{self, ledgerline_client::LedgerlineClient};
use serde::{Deserialize, Serialize, de::DeserializeOwned, de::IgnoredAny};
use tokio::time::{Instant, sleep, timeout_at};

use crate::dial::{self, Credentials, Dialler};
use crate::{Client, Error, routes::Routes};

/// How long the other coordinators get once one has answered, which may be one that is cut off.
const STRAGGLERS: Duration = Duration::from_millis(100);

const ORDER_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A later order can take these back, so each try says when it began, in case the network holds it up.
const REVERSIBLE: [&str; 3] =
    ["/v1/layout/removals", "/v1/layout/successions", "/v1/layout/old-disks"];

/// A fetch of the layout may take this long, and the next begins no sooner.
const FETCH: Duration = Duration::from_secs(1);

/// Fetches the layout when replicas have moved, so that calls go on reaching their leaders without a hop.
/// It also does when a coordinator is lost. That one may have been removed, and the others may be next.
pub struct LayoutWatch {
    pub credentials: Credentials,
    fetch: Option<BoxFuture<'static, Option<Layout>>>,
    rests_until: Instant,
    /// [`Routes::losses`] when the latest fetch began, and when the latest that succeeded did.
    asked_at: u64,
    known_at: u64,
}

impl LayoutWatch {
    pub fn new(credentials: Credentials) -> Self {
        Self { credentials, fetch: None, rests_until: Instant::now(), asked_at: 0, known_at: 0 }
    }

    pub fn poll(&mut self, routes: &Routes, context: &mut Context) -> Option<Arc<Topology>> {
        if Instant::now() < self.rests_until {
            return None;
        }
        let own = routes.topology();
        if self.fetch.is_none() {
            let after_a_loss =
                || (routes.losses() > self.known_at).then(|| routes.any_trusted())?;
            let source = routes.has_later_layout().or_else(after_a_loss)?;
            let source = Dialler::node(own, source, &self.credentials);
            self.asked_at = routes.losses();
            self.fetch = Some(tokio::spawn(fetch(source)).map(|it| it.ok()?).boxed());
        }
        let Poll::Ready(layout) = self.fetch.as_mut()?.poll_unpin(context) else { return None };
        (self.fetch, self.rests_until) = (None, Instant::now() + FETCH);
        let layout = layout?;
        self.known_at = self.asked_at;
        own.with_layout(layout).ok().filter(|later| later.extends(own)).map(Arc::new)
    }
}

pub async fn fetch(source: Dialler) -> Option<Layout> {
    let describe = async {
        let mut node = LedgerlineClient::new(source.connect().await.ok()?);
        node.describe(source.request(pb::Empty {})).await.ok()
    };
    let cluster = timeout_at(Instant::now() + FETCH, describe).await.ok()??;
    Layout::from_json(cluster.into_inner().layout.as_bytes()).ok()
}

impl Client {
    /// A client whose [`topology`](Self::topology) has the latest layout of any coordinator that answers.
    /// If none has a later one than this client, it is a clone.
    pub async fn refreshed(&self) -> Self {
        self.try_refreshed().await.unwrap_or_else(|_| self.clone())
    }

    /// The same, but it fails if no coordinator gives a layout in time.
    pub async fn try_refreshed(&self) -> Result<Self, Error> {
        let ask = |node| self.http::<Layout>(node, Method::GET, "/v1/layout", String::new());
        let mut answers = FuturesUnordered::from_iter(self.coordinators().map(ask));
        let (mut layouts, mut deadline) = (Vec::new(), Instant::now() + self.timeout);
        let mut failure = Error::unavailable("no answer came before the timeout");
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            match answer {
                Ok(layout) => {
                    deadline = deadline.min(Instant::now() + STRAGGLERS);
                    layouts.push(layout);
                }
                Err(error) => failure = error,
            }
        }
        self.with_layout(layouts.into_iter().max_by_key(|it| it.version).ok_or(failure)?)
    }

    /// A client with this layout, which must be a coordinator's. It is a clone unless that is later than its own.
    pub fn with_layout(&self, layout: Layout) -> Result<Self, Error> {
        if layout.version <= self.topology().version() {
            return Ok(self.clone());
        }
        let later = self.topology().with_layout(layout).map_err(Error::unavailable)?.into();
        let shared = Self::new_as(later, self.shared.credentials.clone()).shared;
        Ok(Self { shared, ..*self })
    }

    /// Returns once the layout has the store. It takes requests a moment later, when it is no longer
    /// [forming](ledgerline_model::Store::is_forming). To repeat the call changes nothing.
    pub async fn add_store(&self, store: &NewStore) -> Result<(), Error> {
        self.reshape("/v1/layout/stores", store).await
    }

    /// Returns once the layout has the split or the merge, which the cluster then carries out by itself. To
    /// repeat the call changes nothing.
    pub async fn replace_shards(&self, shards: &OldShards) -> Result<(), Error> {
        self.reshape("/v1/layout/successions", shards).await
    }

    /// Returns once the layout has the decision groups, which the cluster then puts to use by itself. To repeat the
    /// call changes nothing.
    pub async fn add_groups(&self, more: &MoreGroups) -> Result<(), Error> {
        self.reshape("/v1/layout/groups", more).await
    }

    /// It needs the root token. To repeat the call changes nothing.
    pub async fn add_host(&self, host: &NewHost) -> Result<(), Error> {
        self.reshape("/v1/layout/hosts", host).await
    }

    /// Likewise, for nodes that are to be coordinators.
    pub async fn add_coordinators(&self, host: &NewHost) -> Result<(), Error> {
        self.reshape("/v1/layout/coordinators", host).await
    }

    /// Returns once the cluster has begun to empty the host. It needs the root token, and can be repeated.
    pub async fn remove_host(&self, host: &OldHost) -> Result<(), Error> {
        self.reshape("/v1/layout/removals", host).await
    }

    /// Returns once the layout has them. The leaders move within seconds. To repeat the call changes nothing.
    pub async fn set_homes(&self, homes: &NewHomes) -> Result<(), Error> {
        self.reshape("/v1/layout/homes", homes).await
    }

    /// Once every node runs a new build, lets them use all of it. It needs the root token, and can be repeated.
    pub async fn finish_upgrade(&self) -> Result<Versions, Error> {
        self.order("/v1/layout/upgrade", String::new()).await
    }

    /// It needs the root token, and can be repeated.
    pub async fn limit_old_disks(&self, limit: OldDisks) -> Result<Unconfirmed, Error> {
        self.order("/v1/layout/old-disks", serde_json::to_string(&limit).expect("plain data")).await
    }

    async fn reshape(&self, path: &str, change: &impl Serialize) -> Result<(), Error> {
        let body = serde_json::to_string(change).expect("plain data");
        self.order(path, body).await.map(|IgnoredAny| ())
    }

    /// A read would give one too, but an administrator may not be allowed any.
    async fn fresh_timestamp(&self, node: NodeId) -> Result<Timestamp, Error> {
        #[derive(Deserialize)]
        struct Fresh {
            timestamp: Timestamp,
        }
        let ask = self.http::<Fresh>(node, Method::GET, "/v1/timestamps?at=now", String::new());
        Ok(dial::first_answer(vec![ask], self.timeout).await?.timestamp)
    }

    /// A try that ends without an outcome is followed by another, but no two are ever under way.
    async fn order<T: DeserializeOwned>(&self, path: &str, body: String) -> Result<T, Error> {
        let deadline = Instant::now() + self.timeout;
        let is_dated = REVERSIBLE.contains(&path)
            && self.topology().layout().versions.active >= ClusterVersion::DATED_ORDERS;
        let try_once = || async {
            let node = self.coordinator_for_a_change().await?;
            let path = match is_dated {
                true => format!("{path}?began={}", self.fresh_timestamp(node).await?),
                false => path.into(),
            };
            let only_try = vec![self.http(node, Method::POST, &path, body.clone())];
            dial::first_answer(only_try, self.timeout).await
        };
        let mut result = try_once().await;
        while matches!(result, Err(Error::Unavailable(_))) && Instant::now() < deadline {
            sleep(ORDER_AGAIN_AFTER).await;
            result = try_once().await;
            // A refusal would say that nothing has changed, which only the first try can know.
            if let Err(Error::Rejected(why)) = result {
                return Err(Error::unavailable(format!("a repeat was refused: {why}")));
            }
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;
    use crate::routes::tests::{guide, topology};

    #[tokio::test(start_paused = true)]
    async fn each_lost_coordinator_has_the_layout_fetched_until_that_succeeds() {
        let mut routes = Routes::new(topology(), guide());
        let mut watch = LayoutWatch::new(Credentials::default());
        let mut context = Context::from_waker(Waker::noop());
        // Whether a fetch begins. It then ends with `answer`, and the rest after it passes.
        let mut fetches = async |routes: &Routes, answer: Option<Layout>| {
            watch.poll(routes, &mut context);
            let Some(fetch) = &mut watch.fetch else { return false };
            *fetch = async { answer }.boxed();
            watch.poll(routes, &mut context);
            watch.poll(routes, &mut context);
            assert!(watch.fetch.is_none(), "it did not rest");
            tokio::time::advance(FETCH).await;
            true
        };
        let layout = || Some(topology().layout().clone());

        assert!(!fetches(&routes, layout()).await);
        for lost in 0..2 {
            routes.set_trusted(lost, false);
            assert!(fetches(&routes, None).await);
            assert!(fetches(&routes, layout()).await);
            assert!(!fetches(&routes, layout()).await);
        }
    }
}
