//! Runs the production readers, which are futures, in simulated time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};
use std::{pin::Pin, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use futures_util::future::join_all;
use ledgerline_archive::Source;
use ledgerline_follow::Replicas;
use ledgerline_model::{GroupId, NodeId, Timestamp, Topology, layout::Layout};
use ledgerline_protocol::lending::{Borrow, Follow, Hold, Lent};
use ledgerline_protocol::{
    Admin, DateQuestion, ReadPlan, Request, RequestId, Response, Unavailable,
};

use crate::cluster::{Cluster, Reply};
use crate::{Dice, Time, ms, unix_ms};

/// Readers' requests are numbered from here, clear of the clients' and the operator's.
const FIRST_REQUEST: u64 = 1 << 62;
const TIMEOUT: Duration = ms(750);

pub struct Tasks {
    pub world: World,
    running: Vec<Pin<Box<dyn Future<Output = ()>>>>,
}

/// The cluster, as a task sees it.
#[derive(Clone)]
pub struct World(Rc<RefCell<State>>);

struct State {
    now: Time,
    wake_at: Time,
    wakers: Vec<Waker>,
    dice: Dice,
    coordinators: Vec<NodeId>,
    /// A script may choose the one that every task calls.
    only_coordinator: Option<NodeId>,
    /// Each coordinator's. One may be removed while a task is talking to it.
    topologies: BTreeMap<NodeId, Arc<Topology>>,
    /// How many calls a gateway takes at once.
    gateway_places: usize,
    requests: u64,
    outbox: Vec<(NodeId, RequestId, Request)>,
    replies: BTreeMap<RequestId, Option<Response>>,
}

impl Tasks {
    pub fn new(dice: Dice) -> Self {
        let (now, wake_at, wakers, coordinators, topologies, outbox, replies) = Default::default();
        let state = State {
            now,
            wake_at,
            wakers,
            dice,
            coordinators,
            only_coordinator: None,
            topologies,
            gateway_places: usize::MAX,
            requests: 0,
            outbox,
            replies,
        };
        Self { world: World(Rc::new(state.into())), running: Vec::new() }
    }

    pub fn spawn(&mut self, task: impl Future<Output = ()> + 'static) {
        self.running.push(Box::pin(task));
        self.world.0.borrow_mut().wake_at = Time::ZERO;
    }

    pub fn kill_all(&mut self) {
        self.running.clear();
    }

    /// As [`Cluster::run_until`].
    pub fn run_until(&mut self, cluster: &mut Cluster, until: Time) -> Option<Reply> {
        loop {
            if self.world.0.borrow().wake_at <= cluster.now() {
                self.poll(cluster);
            }
            let wake_at = self.world.0.borrow().wake_at;
            match cluster.run_until(until.min(wake_at)) {
                Some((id, response)) if id.0 >= FIRST_REQUEST => {
                    let mut state = self.world.0.borrow_mut();
                    state.replies.insert(id, response);
                    state.wake_at = Time::ZERO;
                }
                None if wake_at < until => {}
                reply => return reply,
            }
        }
    }

    fn poll(&mut self, cluster: &mut Cluster) {
        let mut state = self.world.0.borrow_mut();
        (state.now, state.wake_at) = (cluster.now(), Time::MAX);
        let coordinators = cluster.topology.coordinators().to_vec();
        state.topologies.extend(coordinators.iter().map(|&it| (it, cluster.topology_of(it))));
        (state.coordinators, state.gateway_places) = (coordinators, cluster.tuning.requests);
        state.wakers.drain(..).for_each(Waker::wake);
        drop(state);
        let mut context = Context::from_waker(Waker::noop());
        self.running.retain_mut(|task| task.as_mut().poll(&mut context).is_pending());
        for (node, id, request) in self.world.0.borrow_mut().outbox.drain(..) {
            cluster.submit(node, id, request, TIMEOUT, Duration::ZERO);
        }
    }
}

impl World {
    pub fn roll<T>(&self, roll: impl FnOnce(&mut Dice) -> T) -> T {
        roll(&mut self.0.borrow_mut().dice)
    }

    pub fn any_coordinator(&self) -> NodeId {
        let coordinators = self.0.borrow().coordinators.clone();
        let drawn = self.roll(|dice| dice.pick(&coordinators));
        self.0.borrow().only_coordinator.unwrap_or(drawn)
    }

    pub fn call_only(&self, coordinator: Option<NodeId>) {
        self.0.borrow_mut().only_coordinator = coordinator;
    }

    pub fn topology_of(&self, coordinator: NodeId) -> Arc<Topology> {
        self.0.borrow().topologies[&coordinator].clone()
    }

    /// `None` if the node is down, or silent.
    pub async fn call(&self, node: NodeId, request: Request) -> Option<Response> {
        let id = {
            let mut state = self.0.borrow_mut();
            state.requests += 1;
            let id = RequestId(FIRST_REQUEST + state.requests);
            state.outbox.push((node, id, request));
            id
        };
        self.wait(TIMEOUT, |state| state.replies.remove(&id)).await.flatten()
    }

    /// By way of the coordinator, if that is not the node itself.
    pub async fn borrow_via(
        &self,
        coordinator: NodeId,
        node: NodeId,
        (group, borrow): (GroupId, Borrow),
    ) -> Result<Lent> {
        match self.call(coordinator, Request::Admin(node, Admin::Borrow(group, borrow))).await {
            Some(Response::Lent(lent)) => Ok(lent),
            other => bail!("{other:?}"),
        }
    }

    async fn wait<T>(
        &self,
        patience: Duration,
        find: impl Fn(&mut State) -> Option<T>,
    ) -> Option<T> {
        let deadline = self.0.borrow().now + patience;
        poll_fn(|context| {
            let mut state = self.0.borrow_mut();
            let found = find(&mut state);
            if found.is_some() || state.now >= deadline {
                return Poll::Ready(found);
            }
            state.wake_at = state.wake_at.min(deadline);
            // Or a combinator would not poll this again.
            state.wakers.push(context.waker().clone());
            Poll::Pending
        })
        .await
    }
}

impl Replicas for World {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        self.borrow_via(node, node, (group, borrow)).await
    }

    async fn sleep(&self, duration: Duration) {
        self.wait(duration, |_| None::<()>).await;
    }
}

impl World {
    /// As the API does. Returns a fresh timestamp, its date if there are no holds, and the layout.
    /// For a consumer's first read, which the API fails unless every group has the hold.
    pub async fn begin_to_follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<Timestamp> {
        Ok(self.pass_holds(holds, true).await?.0)
    }

    async fn pass_holds(
        &self,
        holds: Vec<(GroupId, Hold)>,
        must_be_done: bool,
    ) -> Result<(Timestamp, Option<u64>, Arc<Layout>)> {
        let node = self.any_coordinator();
        let nothing = Request::Read(ReadPlan::default());
        let through = match self.call(node, nothing).await {
            Some(Response::Read(response)) => response.snapshot,
            other => bail!("{other:?}"),
        };
        let (question, mut second) = (Request::Date(DateQuestion::DatesOf(vec![through])), None);
        if holds.is_empty()
            && let Some(Response::Dates(dates)) = self.call(node, question).await
        {
            second = dates[0];
        }
        let follow =
            |(group, hold)| self.call(node, Request::Follow(Follow { group, through, hold }));
        let mut answers = join_all(holds.iter().copied().map(follow)).await;
        // Some seeds give a gateway fewer places than there come to be groups.
        let has_no_room =
            |it: &_| matches!(it, Some(Response::Unavailable(Unavailable::Overloaded)));
        if holds.len() > self.0.borrow().gateway_places {
            for (answer, hold) in answers.iter_mut().zip(holds).filter(|it| has_no_room(it.0)) {
                *answer = follow(hold).await;
            }
        }
        if must_be_done && !answers.iter().all(|it| matches!(it, Some(Response::Done))) {
            bail!("the holds were answered with {answers:?}");
        }
        Ok((through, second, Arc::new(self.topology_of(node).layout().clone())))
    }
}

impl Source for World {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        self.pass_holds(holds, false).await.map(|(through, _, layout)| (through, layout))
    }

    async fn present_second(&self) -> Result<(Option<u64>, Arc<Layout>)> {
        self.pass_holds(Vec::new(), false).await.map(|(_, second, layout)| (second, layout))
    }

    fn now(&self) -> Duration {
        ms(unix_ms(self.0.borrow().now))
    }
}
