//! A cluster, and the record of all that clients say to it.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ledgerline_history::{Ask, Terms, check};
use ledgerline_model::{
    AppId, NodeId, Op, Query, Read, ReadRequest, Rejection, StoreKind, Text, Topology, Transaction,
    TxnId, doc, kv, layout::ClusterVersion, ledger, limits,
};
use ledgerline_protocol::{
    Admin, CommitPlan, MissingStore, ReadPlan, Request, RequestId, Response, TxnKey,
};

use crate::clients::{Claims, ops};
use crate::cluster::Cluster;
use crate::readers::Tasks;
use crate::{Dice, History, Setup, Time, both, ms, recovery, trace, unix_ms};

/// How often [`Sim::wait`] looks.
const POLL: Duration = ms(100);

pub struct Sim {
    pub setup: Setup,
    pub cluster: Cluster,
    pub history: History,
    /// Ids that were sent to commit, and whose end nobody has heard.
    pub unsettled: BTreeSet<TxnId>,
    /// Whether everything was read at the end, so that no part of the history went unjudged.
    pub is_wholly_checked: bool,
    pub(crate) tasks: Option<Tasks>,
    pub(crate) claims: Option<Claims>,
    dice: Dice,
}

pub(crate) const WRONG_ANSWER: &str = "A WRONG ANSWER";

thread_local! {
    /// What the clients had been told in this thread's last run, unless all of that was checked.
    static WRECK: Cell<Option<(Terms, History)>> = const { Cell::new(None) };
}

impl Drop for Sim {
    fn drop(&mut self) {
        let is_owed = !self.is_wholly_checked;
        WRECK.set(is_owed.then(|| (self.terms(), std::mem::take(&mut self.history))));
    }
}

pub(crate) fn forget_wreck() {
    WRECK.set(None);
}

/// For whoever has seen a run fail or panic.
pub(crate) fn check_wreck() -> Result<()> {
    WRECK.take().map_or(Ok(()), |(terms, history)| check_answers(&terms, &history))
}

fn check_answers(terms: &Terms, history: &History) -> Result<()> {
    check::unfinished(terms, history).context(WRONG_ANSWER)
}

impl Sim {
    /// Starts every node on an empty disk.
    pub fn new(setup: Setup, mut dice: Dice) -> Self {
        let cluster = Cluster::new(&setup, dice.fork());
        Self {
            setup,
            cluster,
            history: History::default(),
            unsettled: BTreeSet::new(),
            is_wholly_checked: false,
            tasks: None,
            claims: None,
            dice,
        }
    }

    pub fn formed(setup: Setup, dice: Dice) -> Result<Self> {
        let mut sim = Self::new(setup, dice);
        sim.bootstrap().map(|()| sim)
    }

    /// Tells every replica that its empty disk is new, and waits until every node is ready.
    pub fn bootstrap(&mut self) -> Result<()> {
        let topology = self.setup.topology.clone();
        for group in topology.groups() {
            for node in group.members {
                self.cluster.admin(node, Admin::Bootstrap(group.id));
                let gap = self.dice.within(ms(5));
                self.run_for(gap);
            }
        }
        self.wait(ms(5_000), |sim| {
            let mut nodes = topology.nodes();
            match nodes.find(|&node| !sim.cluster.status(node).is_some_and(|it| it.ready)) {
                Some(node) => bail!("node {node} is not ready"),
                None => Ok(()),
            }
        })
    }

    pub fn now(&self) -> Time {
        self.cluster.now()
    }

    /// An id dated `ahead_ms` from the true time.
    pub fn new_id(&mut self, ahead_ms: i64) -> TxnId {
        TxnId::from_parts(unix_ms(self.now()).strict_add_signed(ahead_ms), self.dice.u128(..))
    }

    /// The request that commits these operations under a new id.
    pub fn transaction(&mut self, ops: Vec<Op>) -> Ask {
        let id = self.new_id(0);
        self.history.add(Transaction { id, ops, basis: None })
    }

    pub fn send(&mut self, node: NodeId, ask: Ask, timeout: Duration) -> RequestId {
        self.send_slowly(node, ask, timeout, Duration::ZERO)
    }

    pub fn send_slowly(
        &mut self,
        node: NodeId,
        ask: Ask,
        timeout: Duration,
        delay: Duration,
    ) -> RequestId {
        let (topology, app) = (&self.cluster.topology_of(node), AppId::default());
        let request = match &ask {
            Ask::Commit { id, content } => {
                let transaction = &self.history.contents[id][*content];
                trace!(self.now(), "{transaction:?}");
                let plan = CommitPlan::new(topology, app, transaction);
                self.unsettled.extend(plan.is_ok().then_some(*id));
                plan.map(Request::Commit)
                    .or_else(|bad| MissingStore::in_commit(topology, transaction, bad))
            }
            Ask::Lookup(id) => Ok(Request::Lookup(TxnKey { id: *id, app })),
            Ask::Resolve(id) => Ok(Request::Resolve(TxnKey { id: *id, app }, None)),
            Ask::Read(read) => ReadPlan::new(topology, read)
                .map(Request::Read)
                .or_else(|bad| MissingStore::in_reads(topology, &read.reads, bad)),
        };
        if self.is_too_early_to_claim() {
            self.history.refuses_claims_until = Some(self.now());
        }
        let id = self.history.sent(ask, Some(node), self.now());
        // `recovery` bounds how late a node may hear of an upgrade.
        self.history.calls[id.0 as usize].met_an_earlier_version =
            topology.layout().versions.active < ClusterVersion::CLAIMS;
        trace!(self.now(), "client -> {node} {id:?} {:?}", self.history.call(id).ask);
        match request {
            Ok(request) => self.cluster.submit(node, id, request, timeout, delay),
            Err(invalid) => self.cluster.reject(id, invalid),
        }
        id
    }

    /// Runs until a call ends, with or without an answer, or else until the time given.
    pub fn run_until(&mut self, until: Time) -> Option<RequestId> {
        let reply = match &mut self.tasks {
            Some(tasks) => tasks.run_until(&mut self.cluster, until),
            None => self.cluster.run_until(until),
        };
        self.setup.topology.clone_from(&self.cluster.topology);
        let (call, response) = reply?;
        trace!(self.now(), "client <- {call:?} {response:?}");
        let Some(response) = response else { return Some(call) };
        if let Some(id) = self.history.call(call).ask.id() {
            let is_far_ahead = id.unix_ms() > unix_ms(self.now() + limits::ID_AHEAD);
            match response {
                Response::Decided(_)
                | Response::Claimed(..)
                | Response::Blamed(_)
                | Response::Rejected(Rejection::IdExpired) => {
                    self.unsettled.remove(&id);
                }
                Response::Rejected(_) if is_far_ahead => drop(self.unsettled.remove(&id)),
                _ => {}
            }
        }
        self.history.answered(call, response, self.now());
        Some(call)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let until = self.now() + duration;
        while self.run_until(until).is_some() {}
    }

    pub fn response(&self, call: RequestId) -> Option<&Response> {
        self.history.call(call).answer.as_ref().map(|(_, response)| response)
    }

    /// Sends a request and waits for its response.
    pub fn call(&mut self, node: NodeId, ask: Ask, timeout: Duration) -> Option<Response> {
        let (call, until) = (self.send(node, ask, timeout), self.now() + timeout + POLL);
        while self.run_until(until).is_some_and(|ended| ended != call) {}
        self.response(call).cloned()
    }

    /// Runs until `attempt` succeeds, and fails with its last error if that takes too long.
    pub fn wait<T>(
        &mut self,
        patience: Duration,
        mut attempt: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let deadline = self.now() + patience;
        loop {
            let result = attempt(self);
            if result.is_ok() {
                return result;
            } else if self.now() >= deadline {
                return result.with_context(|| format!("at {:?}, after {patience:?}", self.now()));
            }
            self.run_for(POLL.min(deadline - self.now()));
        }
    }

    /// Heals everything, settles every id, reads all the data, and checks the whole history.
    pub fn finish(&mut self) -> Result<()> {
        let converged = recovery::converges(self).context("converging");
        let lone_claims = converged.and_then(|()| self.claim_alone());
        both(lone_claims, self.check_history()).and_then(|ids| self.check_lone_claims(&ids))
    }

    fn check_history(&mut self) -> Result<()> {
        if let Err(error) = self.read_everything().context("reading everything") {
            return both(Err(error), self.check_unfinished());
        }
        self.is_wholly_checked = true;
        let dated = self.read_dates().context("reading the dates");
        self.record_clocks();
        both(dated, check::history(&self.terms(), &self.history))
    }

    /// Checks all that can be checked while ids are open, or data is out of reach.
    pub(crate) fn check_unfinished(&self) -> Result<()> {
        check_answers(&self.terms(), &self.history)
    }

    pub fn terms(&self) -> Terms {
        let retention = self.setup.topology.file().retention;
        let fastest_start_unix_ms = unix_ms(self.setup.pace.skew);
        Terms { limits: *self.setup.topology.limits(), retention, fastest_start_unix_ms }
    }

    /// Follows every cursor, and splits a request that is too large.
    pub(crate) fn read_everything(&mut self) -> Result<()> {
        let topology = self.setup.topology.clone();
        // A second is plenty at full speed, and a slow machine has the same work to do.
        let timeout = ms(1_000).max(ms(250) * self.setup.pace.slowdown as u32);
        let mut requests =
            Vec::from_iter(self.everything().chunks(topology.limits().reads).map(Vec::from));
        while let Some(mut reads) = requests.pop() {
            let ask = Ask::Read(ReadRequest { snapshot: None, reads: reads.clone() });
            let mut extra = Duration::ZERO;
            let read = |sim: &mut Self| {
                let before = sim.held_back(&topology);
                let response = sim.call(topology.coordinators()[0], ask.clone(), timeout + extra);
                // With tiny turns and long gaps between them, a machine is hundreds of times slower
                // than its `slowdown`. If a try was mostly such gaps, the next is not charged for them.
                let gaps =
                    sim.held_back(&topology).into_iter().zip(before).map(|(now, then)| now - then);
                extra = gaps.max().filter(|&it| 2 * it > timeout + extra).unwrap_or_default();
                match response {
                    Some(Response::Read(response)) => Ok(Some(response.results)),
                    Some(Response::Rejected(Rejection::Invalid(it)))
                        if it.too_large && reads.len() > 1 =>
                    {
                        Ok(None)
                    }
                    other => bail!("{other:?}"),
                }
            };
            match self.wait(recovery::PATIENCE, read)? {
                Some(answers) => reads = ops::next_pages(&reads, &answers),
                None => requests.push(reads.split_off(reads.len() / 2)),
            }
            requests.extend((!reads.is_empty()).then_some(reads));
        }
        Ok(())
    }

    fn held_back(&mut self, topology: &Topology) -> Vec<Duration> {
        topology.nodes().map(|node| self.cluster.host(node).held_back).collect()
    }

    /// A read of every partition that any transaction named, if it is a name that the API takes.
    pub(crate) fn everything(&self) -> Vec<Read> {
        let ops = self.history.contents.values().flatten().flat_map(|it| &it.ops);
        let ops = ops.flat_map(|op| op.action.later().iter().chain([op]));
        let places = ops.flat_map(|op| op.action.partitions().map(|name| (&op.store, name)));
        let limits = self.setup.topology.limits();
        let places = places.filter(|(_, name)| (1..=limits.name_bytes).contains(&name.len()));
        let mut reads = Vec::new();
        for (store, name) in places.collect::<BTreeSet<_>>() {
            let (name, after, limit) = (Text::from(name), None, limits.page_items);
            let queries = match self.setup.topology.store_named(store).map(|store| store.kind) {
                Some(StoreKind::Ledger) => vec![
                    Query::Ledger(ledger::Query::Balance { account: name.clone() }),
                    Query::Ledger(ledger::Query::Entries { account: name, after, limit }),
                ],
                Some(StoreKind::Documents) => {
                    vec![Query::Doc(doc::Query::Scan {
                        partition: name,
                        after,
                        limit,
                        filter: None,
                    })]
                }
                _ => vec![Query::Kv(kv::Query::Scan { partition: name, after, limit })],
            };
            reads.extend(queries.into_iter().map(|query| Read { store: store.clone(), query }));
        }
        reads
    }
}
