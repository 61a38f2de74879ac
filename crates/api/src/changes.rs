//! The change feed, for both fronts.

use std::{sync::Arc, time::Duration};

use anyhow::bail;
use futures_util::future::join_all;
use ledgerline_follow::{FeedReader, NotKept, Replicas};
use ledgerline_model::{Changes, GroupId, Invalid, NodeId, Rejection, Timestamp, Topology, limits};
use ledgerline_protocol::lending::{Borrow, Hold, Lent};
use ledgerline_protocol::{Admin, Request, Response, Unavailable, changes};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Api;
use crate::auth::caller::Caller;
use crate::limits::answers;

/// In one page. With the largest transaction after them, those bytes fit in a gRPC message of the usual size.
pub const MOST_TRANSACTIONS: u32 = 10_000;
const PAGE_BYTES: usize = 2 << 20;
/// So many pages are put together at a time.
const PAGES_AT_ONCE: usize = 8;
/// Between two looks at a feed that had nothing.
const POLL: Duration = Duration::from_millis(100);
const BORROW_TIMEOUT: Duration = Duration::from_millis(750);

pub struct Feed {
    reader: FeedReader,
    pages: Semaphore,
}

/// What one consumer wants of the feed.
pub struct Subscription {
    pub caller: Caller,
    /// If there are none, all that the caller may read.
    pub stores: Vec<String>,
    pub limit: Option<u32>,
}

impl Feed {
    pub fn new(topology: &Topology, me: NodeId) -> Self {
        Self { reader: FeedReader::new(topology, me), pages: Semaphore::new(PAGES_AT_ONCE) }
    }
}

impl Subscription {
    pub fn check(&self, topology: &Topology) -> Result<(), Response> {
        self.caller.may_follow(&self.stores)?;
        let invalid = |field, problem| Err(Response::Rejected(Invalid::new(field, problem).into()));
        if self.limit.is_some_and(|it| !(1..=MOST_TRANSACTIONS).contains(&it)) {
            return invalid("limit", format!("must be from 1 to {MOST_TRANSACTIONS}"));
        }
        if self.stores.len() > topology.stores().len()
            || self.stores.iter().any(|name| topology.store_named(name).is_none())
        {
            return invalid("stores", "must name stores of this cluster, each once".into());
        }
        Ok(())
    }

    fn wants(&self, store: &str) -> bool {
        match self.stores.is_empty() {
            true => self.caller.reads(store),
            false => self.stores.iter().any(|it| it == store),
        }
    }
}

impl Replicas for Api {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> anyhow::Result<Lent> {
        let request = Request::Admin(node, Admin::Borrow(group, borrow));
        match self.node.call(request, BORROW_TIMEOUT).await {
            Response::Lent(lent) => Ok(lent),
            other => bail!("{other:?}"),
        }
    }

    async fn sleep(&self, duration: Duration) {
        sleep(duration).await;
    }
}

impl Api {
    /// The page that follows `after`, or else the present, with its cursor. It waits so long for a transaction.
    pub(crate) async fn next_changes<T: Send + 'static>(
        &self,
        wanted: &Arc<Subscription>,
        mut after: Option<Timestamp>,
        wait: Duration,
        encode: fn(Changes) -> T,
    ) -> Result<(T, Timestamp), Response> {
        let (wait_until, mut empty) = (Instant::now() + wait, None);
        let deadline = wait_until + limits::TIMEOUT_DEFAULT;
        while let Ok(page) = timeout_at(deadline, self.try_changes(wanted, after, encode)).await {
            match page {
                Ok((page, through, _, true)) => return Ok((page, through)),
                Ok((page, through, is_behind, false)) => {
                    (after, empty) = (Some(through), Some((page, through)));
                    if is_behind && Instant::now() < wait_until {
                        continue;
                    }
                }
                Err(Response::Unavailable(Unavailable::TimedOut)) => {}
                Err(other) => return Err(other),
            }
            if empty.is_some() && Instant::now() + POLL / 2 >= wait_until {
                break;
            }
            sleep(POLL).await;
        }
        empty.ok_or(Response::Unavailable(Unavailable::TimedOut))
    }

    /// With the page go its cursor, whether more has committed already, and whether it has any transaction.
    async fn try_changes<T: Send + 'static>(
        &self,
        wanted: &Arc<Subscription>,
        after: Option<Timestamp>,
        encode: fn(Changes) -> T,
    ) -> Result<(T, Timestamp, bool, bool), Response> {
        const LATE: Response = Response::Unavailable(Unavailable::TimedOut);
        wanted.check(&self.topology())?;
        let latest = self.fresh_timestamp(limits::TIMEOUT_DEFAULT).await?;
        let (after, topology) = (after.unwrap_or(latest), self.topology());
        if after > latest {
            return Err(Response::Rejected(
                Invalid::new("after", "has not been issued yet").into(),
            ));
        }
        let groups = Vec::from_iter(topology.decision_groups().iter().map(|it| it.id));
        join_all(groups.into_iter().map(|group| self.follow(group, latest, Hold::Feed))).await;

        let _turn = self.feed.pages.acquire().await;
        if !answers::may_send(self.node.answers(), PAGE_BYTES) {
            return Err(self.node.drop_answer());
        }
        let pages = self.feed.reader.read(self, &topology, (after, latest), PAGE_BYTES).await;
        let pages = pages.map_err(|_| LATE)?;
        let pages = pages.map_err(|NotKept| Response::Rejected(Rejection::CursorExpired))?;
        let (topology, wanted) = (self.topology(), wanted.clone());
        wanted.check(&topology)?;
        let bytes = pages.iter().flatten().map(|it| it.commits.len()).sum();
        let assemble = move || {
            let most = (wanted.limit.unwrap_or(MOST_TRANSACTIONS) as usize, PAGE_BYTES);
            let page = changes::merge(&pages, topology.layout(), most, |it| wanted.wants(it))?;
            let (through, has_any) = (page.through, !page.transactions.is_empty());
            Some((encode(Changes { latest, ..page }), through, through < latest, has_any))
        };
        self.costly.encode(bytes, assemble).await.ok_or(LATE)
    }
}
