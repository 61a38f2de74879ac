//! Which of a group's replicas to borrow from.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, future::ready, stream::FuturesUnordered};
use ledgerline_model::{Group, NodeId};
use ledgerline_protocol::lending::{Borrow, Lent, LogCursor};

use crate::Replicas;

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// It begins with the last member, since the first usually leads, and keeps to one for as long as that serves.
#[derive(Default)]
pub struct Lenders {
    passed_over: AtomicUsize,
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

/// The replica that has got furthest, and where its log ends. A minority may be cut off, and far behind.
pub async fn end_of_log(replicas: &impl Replicas, group: &Group) -> Result<(NodeId, LogCursor)> {
    let ask = async |node| Some((node, replicas.borrow(node, group.id, Borrow::End).await.ok()?));
    let mut coming =
        FuturesUnordered::from_iter(group.members.into_iter().map(ask)).filter_map(ready);
    let mut answers: Vec<_> =
        coming.by_ref().take(group.members.quorums().majority()).collect().await;
    let is_majority = answers.len() == group.members.quorums().majority();
    answers.extend(coming.take_until(replicas.sleep(LONGEST_PAUSE)).collect::<Vec<_>>().await);
    let end = |(node, lent)| if let Lent::End(end) = lent { Some((node, end)) } else { None };
    let furthest =
        answers.into_iter().filter_map(end).max_by_key(|(_, it)| (it.mark, it.term, it.index));
    furthest
        .filter(|_| is_majority)
        .with_context(|| format!("waiting for a majority of {}", group.name))
}

impl Lenders {
    /// It begins with this node, if that is a member.
    pub fn for_the_feed(group: &Group, node: NodeId) -> Self {
        Self {
            passed_over: group.members.iter().rev().position(|&it| it == node).unwrap_or(0).into(),
            waits_for_the_silent: true,
        }
    }

    pub fn current(&self, group: &Group) -> NodeId {
        member(group, self.passed_over.load(Relaxed))
    }

    pub fn pass_over(&self) {
        self.passed_over.fetch_add(1, Relaxed);
    }

    /// Asks each replica in turn until one lends it, and waits so long for one that says "not yet".
    pub async fn borrow(
        &self,
        replicas: &impl Replicas,
        group: &Group,
        borrow: Borrow,
        patience: Duration,
    ) -> Result<Result<Lent, NotKept>> {
        let (mut refusals, mut last_error) = (0, None);
        // Other readers may move on meanwhile, and this one must still ask each replica once.
        for passed_over in (self.passed_over.load(Relaxed)..).take(group.members.len()) {
            let (mut waited, mut pause) = (Duration::ZERO, FIRST_PAUSE);
            loop {
                match replicas.borrow(member(group, passed_over), group.id, borrow).await {
                    Ok(Lent::NotYet) if waited < patience => {
                        replicas.sleep(pause).await;
                        (waited, pause) = (waited + pause, LONGEST_PAUSE.min(2 * pause));
                        continue;
                    }
                    Ok(Lent::NotYet) => {}
                    Ok(Lent::NotKept) => refusals += 1,
                    Ok(lent) => return Ok(Ok(lent)),
                    Err(error) => last_error = Some(error),
                }
                break self.passed_over.store(passed_over + 1, Relaxed);
            }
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
