//! The change feed, for both fronts.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::bail;
use futures_util::FutureExt;
use futures_util::future::try_join;
use ledgerline_follow::{Backlog, FeedReader, NotKept, Replicas};
use ledgerline_model::{
    Changes, Committed, GroupId, Invalid, NodeId, Rejection, Timestamp, Topology, limits,
};
use ledgerline_protocol::lending::{Borrow, Hold, Lent};
use ledgerline_protocol::{Admin, MissingStore, Request, Response, Unavailable};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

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
/// So many backlogs are kept for their consumers' next pages, each until it is so old.
const BACKLOGS: usize = 4;
const BACKLOG_LIFE: Duration = Duration::from_secs(3);
const LATE: Response = Response::Unavailable(Unavailable::TimedOut);

pub struct Feed {
    reader: Mutex<Arc<FeedReader>>,
    pages: Semaphore,
    /// Each with the end of its life.
    backlogs: Mutex<Vec<(Backlog, Instant)>>,
}

/// What one consumer wants of the feed.
pub struct Subscription {
    pub caller: Caller,
    /// If there are none, all that the caller may read.
    pub stores: Vec<String>,
    /// Of the partitions and accounts that it wants.
    pub prefix: Option<String>,
    pub limit: Option<u32>,
}

impl Feed {
    pub fn new(topology: &Topology, me: NodeId) -> Self {
        let (reader, pages) = (FeedReader::new(topology, me), Semaphore::new(PAGES_AT_ONCE));
        Self { reader: Mutex::new(reader.into()), pages, backlogs: Mutex::default() }
    }

    fn reader(&self, topology: &Topology, me: NodeId) -> Arc<FeedReader> {
        let mut reader = self.reader.lock().expect("a panic ends the process");
        if !reader.has_every_group_of(topology) {
            *reader = FeedReader::new(topology, me).into();
        }
        reader.clone()
    }

    fn backlogs(&self) -> MutexGuard<'_, Vec<(Backlog, Instant)>> {
        let mut backlogs = self.backlogs.lock().expect("a panic ends the process");
        backlogs.retain(|(_, end)| Instant::now() < *end);
        backlogs
    }

    fn take_backlog(&self, after: Timestamp) -> Option<(Backlog, Instant)> {
        self.backlogs().extract_if(.., |(it, _)| it.after() == after).next()
    }

    fn keep_backlog(self: Arc<Self>, backlog: Backlog, end: Instant) {
        let mut backlogs = self.backlogs();
        if !backlog.has_ended() && backlogs.len() < BACKLOGS {
            backlogs.push((backlog, end));
            drop(backlogs);
            tokio::spawn(sleep_until(end).map(move |()| drop(self.backlogs())));
        }
    }
}

impl Subscription {
    pub async fn check(&self, api: &Api) -> Result<(), Response> {
        let invalid = |field, problem| Err(Response::Rejected(Invalid::new(field, problem).into()));
        if self.prefix.as_ref().is_some_and(|it| !(1..=limits::NAME_BYTES).contains(&it.len())) {
            let problem = format!("must have 1 to {} bytes", limits::NAME_BYTES);
            return invalid("partition_prefix", problem);
        }
        self.caller.may_follow(&self.stores, self.prefix())?;
        if self.limit.is_some_and(|it| !(1..=MOST_TRANSACTIONS).contains(&it)) {
            return invalid("limit", format!("must be from 1 to {MOST_TRANSACTIONS}"));
        }
        let (topology, problem) = (api.topology(), "must name stores of this cluster, each once");
        if self.stores.iter().any(|name| topology.store_named(name).is_none()) {
            let (layout, invalid) = (topology.version(), Invalid::new("stores", problem));
            let question = Request::MissingStore(MissingStore { layout, invalid }.into());
            return Err(api.node.call(question, limits::TIMEOUT_DEFAULT).await);
        } else if self.stores.len() > topology.stores().len() {
            return invalid("stores", problem.into());
        }
        Ok(())
    }

    fn prefix(&self) -> &str {
        self.prefix.as_deref().unwrap_or("")
    }

    fn wants(&self, store: &str) -> bool {
        match self.stores.is_empty() {
            true => self.caller.reads(store, self.prefix()),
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
    /// The page that follows `after`, or else the present. It waits so long for a transaction.
    pub(crate) async fn next_changes<T: Send + 'static>(
        &self,
        wanted: &Arc<Subscription>,
        mut after: Option<Timestamp>,
        wait: Duration,
        encode: fn(Committed) -> T,
    ) -> Result<Changes<T>, Response> {
        let (wait_until, mut empty, mut awaited) = (Instant::now() + wait, None, None);
        let deadline = wait_until + limits::TIMEOUT_DEFAULT;
        while let Ok(page) =
            timeout_at(deadline, self.try_changes(wanted, after, &mut awaited, encode)).await
        {
            match page {
                Ok(page) if !page.transactions.is_empty() => return Ok(page),
                Ok(page) => {
                    let is_behind = page.through < page.latest;
                    (after, empty, awaited) = (Some(page.through), Some(page), None);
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

    /// `awaited` is the mark that a failed try has asked for. To ask for a fresh one each time would be to chase
    /// a slow group for ever.
    async fn try_changes<T: Send + 'static>(
        &self,
        wanted: &Arc<Subscription>,
        mut after: Option<Timestamp>,
        awaited: &mut Option<Timestamp>,
        encode: fn(Committed) -> T,
    ) -> Result<Changes<T>, Response> {
        wanted.check(self).await?;
        let fresh = || self.fresh_timestamp(limits::TIMEOUT_DEFAULT);
        let mut kept = after.and_then(|it| self.feed.take_backlog(it));
        // A consumer that is a page behind waits for neither the catalog nor the leaders.
        if let Some(backlog) = kept.take_if(|(it, _)| !it.is_shorter_than(PAGE_BYTES)) {
            let page = self.take_page(wanted, backlog, encode);
            let (latest, (transactions, through)) = try_join(fresh(), page).await?;
            // An empty page could be taken for the end of the feed.
            if !transactions.is_empty() {
                return Ok(Changes { transactions, through, latest });
            }
            after = Some(through);
        }
        let latest = match awaited.filter(|&it| after <= Some(it)) {
            Some(latest) => latest,
            None => *awaited.insert(fresh().await?),
        };
        let (after, topology) = (after.unwrap_or(latest), self.topology());
        if topology.is_of_another_restore(after, latest) {
            return Err(Response::Rejected(Rejection::CursorExpired));
        } else if after > latest {
            return Err(Response::Rejected(
                Invalid::new("after", "has not been issued yet").into(),
            ));
        }
        let holds = topology.decision_groups().iter().map(|it| (it.id, Hold::Feed)).collect();
        // A first hold may have come too late for that mark.
        self.follow(holds, latest).await.inspect_err(|_| *awaited = None)?;
        let backlog = match kept {
            Some((rest, _)) => rest.extended_to(&topology, latest),
            None => Backlog::new(&topology, after, latest),
        };
        let backlog = (backlog, Instant::now() + BACKLOG_LIFE);
        let (transactions, through) = self.take_page(wanted, backlog, encode).await?;
        Ok(Changes { transactions, through, latest })
    }

    /// With the transactions goes the cursor that follows them.
    async fn take_page<T: Send + 'static>(
        &self,
        wanted: &Arc<Subscription>,
        (mut backlog, end): (Backlog, Instant),
        encode: fn(Committed) -> T,
    ) -> Result<(Vec<T>, Timestamp), Response> {
        let _turn = self.feed.pages.acquire().await;
        if !answers::may_send(self.node.answers(), PAGE_BYTES) {
            return Err(self.node.drop_answer());
        }
        let most = (wanted.limit.unwrap_or(MOST_TRANSACTIONS) as usize, PAGE_BYTES);
        let topology = self.topology();
        // A prefix may pass one commit in thousands, so a small `limit` says nothing of how many to fetch.
        let ahead =
            if wanted.prefix.is_some() { (MOST_TRANSACTIONS as usize, most.1) } else { most };
        let filled =
            self.feed.reader(&topology, self.me).fill(self, &topology, &mut backlog, ahead).await;
        filled
            .map_err(|_| LATE)?
            .map_err(|NotKept| Response::Rejected(Rejection::CursorExpired))?;
        let (topology, wanted) = (self.topology(), wanted.clone());
        wanted.check(self).await?;
        let bytes = backlog.bytes();
        let take = move || {
            let filter = (|store: &str| wanted.wants(store), wanted.prefix());
            backlog.take_page(topology.layout(), most, filter, encode)
        };
        let (transactions, backlog) = self.costly.encode(bytes, take).await.ok_or(LATE)?;
        let through = backlog.after();
        self.feed.clone().keep_backlog(backlog, end);
        Ok((transactions, through))
    }
}
