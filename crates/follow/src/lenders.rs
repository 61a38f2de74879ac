//! Which of a group's replicas to borrow from.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::{pin::pin, time::Duration};

use anyhow::{Context, Result, anyhow};
use futures_util::future::{Either, ready, select};
use futures_util::{StreamExt, stream::FuturesUnordered};
use ledgerline_model::{Group, NodeId};
use ledgerline_protocol::lending::{Borrow, Lent, LogCursor};

use crate::Replicas;

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const MOST_DOUBLINGS: u32 = 6;

/// It begins with the last member, since the first usually leads, and keeps to one for as long as that serves.
#[derive(Default)]
pub struct Lenders {
    passed_over: AtomicUsize,
    /// Of [`HEDGE_AFTER`]. On a slow link a replica that is sending megabytes seems silent, and a second copy of them
    /// would only delay the first. So it grows when a hedge was of no use.
    doublings: AtomicU32,
    /// A new member has nothing from before it joined, so one that is away may be the last to have it. An archiver
    /// does better to take a new base than to wait, but a consumer of the feed would lose its place.
    waits_for_the_silent: bool,
}

/// Most of the group's replicas no longer have what was asked for, and the others are silent or behind. For the feed, none has it.
#[derive(Debug)]
pub struct NotKept;

fn member(group: &Group, passed_over: usize) -> NodeId {
    group.members[group.members.len() - 1 - passed_over % group.members.len()]
}

/// What the members say of their logs' ends. Once a majority has answered, the rest have only a moment.
async fn ends(replicas: &impl Replicas, group: &Group) -> Vec<(NodeId, Lent)> {
    let ask = async |node| Some((node, replicas.borrow(node, group.id, Borrow::End).await.ok()?));
    let mut coming =
        FuturesUnordered::from_iter(group.members.into_iter().map(ask)).filter_map(ready);
    let mut answers: Vec<_> =
        coming.by_ref().take(group.members.quorums().majority()).collect().await;
    answers.extend(coming.take_until(replicas.sleep(LONGEST_PAUSE)).collect::<Vec<_>>().await);
    answers
}

/// The replica that has got furthest, and where its log ends. A minority may be cut off, and far behind.
pub async fn end_of_log(replicas: &impl Replicas, group: &Group) -> Result<(NodeId, LogCursor)> {
    let answers = ends(replicas, group).await;
    let is_majority = answers.len() >= group.members.quorums().majority();
    let end = |(node, lent)| if let Lent::End(end) = lent { Some((node, end)) } else { None };
    let furthest =
        answers.into_iter().filter_map(end).max_by_key(|(_, it)| (it.mark, it.term, it.index));
    furthest
        .filter(|_| is_majority)
        .with_context(|| format!("waiting for a majority of {}", group.name))
}

/// Asks again for so long while the answer is "not yet".
async fn ask(
    replicas: &impl Replicas,
    (node, group): (NodeId, &Group),
    borrow: Borrow,
    patience: Duration,
) -> Result<Lent> {
    let (mut waited, mut pause) = (Duration::ZERO, FIRST_PAUSE);
    loop {
        match replicas.borrow(node, group.id, borrow).await {
            Ok(Lent::NotYet) if waited < patience => replicas.sleep(pause).await,
            answer => return answer,
        }
        (waited, pause) = (waited + pause, LONGEST_PAUSE.min(2 * pause));
    }
}

impl Lenders {
    /// It begins with this node, if that is a member.
    pub fn beginning_with(group: &Group, node: NodeId) -> Self {
        let passed_over = group.members.iter().rev().position(|&it| it == node).unwrap_or(0).into();
        Self { passed_over, ..Self::default() }
    }

    /// Likewise.
    pub fn for_the_feed(group: &Group, node: NodeId) -> Self {
        Self { waits_for_the_silent: true, ..Self::beginning_with(group, node) }
    }

    pub fn current(&self, group: &Group) -> NodeId {
        member(group, self.passed_over.load(Relaxed))
    }

    pub fn pass_over(&self) {
        self.passed_over.fetch_add(1, Relaxed);
    }

    /// Asks the replicas until one lends it, and waits so long for one that says "not yet".
    pub async fn borrow(
        &self,
        replicas: &impl Replicas,
        group: &Group,
        borrow: Borrow,
        patience: Duration,
    ) -> Result<Result<Lent, NotKept>> {
        let has_hedged = AtomicBool::new(false);
        let in_turn = pin!(self.ask_in_turn(replicas, group, borrow, patience));
        let hedge = pin!(self.hedge(replicas, group, (borrow, patience), &has_hedged));
        match select(in_turn, hedge).await {
            Either::Left((answer, _)) => {
                let doublings = self.doublings.load(Relaxed);
                let doublings = match has_hedged.load(Relaxed) {
                    true => MOST_DOUBLINGS.min(doublings + 2),
                    false => doublings.saturating_sub(1),
                };
                self.doublings.store(doublings, Relaxed);
                answer
            }
            Either::Right((lent, _)) => Ok(Ok(lent)),
        }
    }

    /// A silent replica uses up a whole timeout, and a rack's may follow one another. So while the one whose turn it is
    /// does not even say where its log ends, those that do are asked beside it, one at a time.
    async fn hedge(
        &self,
        replicas: &impl Replicas,
        group: &Group,
        (borrow, patience): (Borrow, Duration),
        has_hedged: &AtomicBool,
    ) -> Lent {
        loop {
            replicas.sleep(HEDGE_AFTER * (1 << self.doublings.load(Relaxed))).await;
            let answers = ends(replicas, group).await;
            let is_up = |&it: &usize| answers.iter().any(|(node, _)| *node == member(group, it));
            let current = self.passed_over.load(Relaxed);
            if is_up(&current) || replicas.is_sending(member(group, current)) {
                continue;
            }
            for passed_over in (current..).take(group.members.len()).filter(is_up) {
                has_hedged.store(true, Relaxed);
                match ask(replicas, (member(group, passed_over), group), borrow, patience).await {
                    Ok(Lent::NotYet | Lent::NotKept | Lent::AskTheLeader) | Err(_) => {}
                    Ok(lent) => {
                        self.passed_over.store(passed_over, Relaxed);
                        return lent;
                    }
                }
            }
        }
    }

    async fn ask_in_turn(
        &self,
        replicas: &impl Replicas,
        group: &Group,
        borrow: Borrow,
        patience: Duration,
    ) -> Result<Result<Lent, NotKept>> {
        let (mut refusals, mut last_error) = (0, None);
        // Other readers may move on meanwhile, and this one must still ask each replica once.
        for passed_over in (self.passed_over.load(Relaxed)..).take(group.members.len()) {
            match ask(replicas, (member(group, passed_over), group), borrow, patience).await {
                Ok(Lent::NotYet | Lent::AskTheLeader) => {}
                Ok(Lent::NotKept) => refusals += 1,
                Ok(lent) => return Ok(Ok(lent)),
                Err(error) => last_error = Some(error),
            }
            self.passed_over.store(passed_over + 1, Relaxed);
        }
        let enough = if self.waits_for_the_silent {
            group.members.len()
        } else {
            group.members.quorums().majority()
        };
        if refusals >= enough {
            return Ok(Err(NotKept));
        }
        let cause = last_error.unwrap_or_else(|| anyhow!("it may have no leader"));
        Err(cause.context(format!("waiting for {}", group.name)))
    }
}
