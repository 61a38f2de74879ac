//! Fetches each decision group's part of a page of the change feed.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use ledgerline_model::{ByGroup, Group, GroupId, NodeId, Timestamp, Topology};
use ledgerline_protocol::lending::{Borrow, Lent};

use crate::{Backlog, Lenders, NotKept, Replicas, backlog::Fetched};

/// For one replica to apply a watermark.
const PATIENCE: Duration = Duration::from_millis(150);
/// What is fetched for each commit that is wanted, at least.
const COMMIT_BYTES: usize = 256;

pub struct FeedReader {
    lenders: ByGroup<Lenders>,
}

impl FeedReader {
    /// It prefers the replicas of this node.
    pub fn new(topology: &Topology, me: NodeId) -> Self {
        let groups = topology.decision_groups().iter();
        Self { lenders: groups.map(|it| (it.id, Lenders::for_the_feed(it, me))).collect() }
    }

    /// Otherwise another must be made for this topology.
    pub fn has_every_group_of(&self, topology: &Topology) -> bool {
        topology
            .decision_groups()
            .iter()
            .all(|it| usize::from(it.id.0) < self.lenders.values().len())
    }

    /// Fetches until about so many commits or bytes can be merged, or all that is left.
    /// The groups are asked side by side.
    pub async fn fill(
        &self,
        replicas: &impl Replicas,
        topology: &Topology,
        backlog: &mut Backlog,
        (most, most_bytes): (usize, usize),
    ) -> Result<Result<(), NotKept>> {
        let (until, bytes) = (backlog.until, most_bytes.min(most * COMMIT_BYTES));
        let groups = topology.decision_groups().iter().take(backlog.groups.len());
        let last = groups.map(|it| it.id).max();
        loop {
            let groups = topology.decision_groups().iter().zip(&mut backlog.groups);
            let mut open = Vec::from_iter(groups);
            open.retain(|(_, it)| it.through < until);
            let share = bytes.div_ceil(open.len().max(1));
            // Nothing can be merged beyond the group that has come least far.
            if open.iter().min_by_key(|(_, it)| it.through).is_none_or(|(_, it)| it.bytes >= share)
            {
                return Ok(Ok(()));
            }
            let mut reads = Vec::new();
            for (group, fetched) in open {
                if fetched.bytes < share {
                    reads.push(self.read_page(replicas, group, (until, last), fetched));
                }
            }
            for result in join_all(reads).await {
                if let Err(NotKept) = result? {
                    return Ok(Err(NotKept));
                }
            }
        }
    }

    async fn read_page(
        &self,
        replicas: &impl Replicas,
        group: &Group,
        (until, last): (Timestamp, Option<GroupId>),
        fetched: &mut Fetched,
    ) -> Result<Result<(), NotKept>> {
        let next = Borrow::Changes { after: fetched.through, until };
        match self.lenders[group.id].borrow(replicas, group, next, PATIENCE).await? {
            Ok(Lent::Changes(page)) => fetched.add(page),
            Ok(Lent::ChangesAmong(it, page)) if Some(it) <= last => fetched.add(page),
            Ok(Lent::ChangesAmong(..)) => bail!("there are more decision groups by now"),
            Ok(other) => bail!("{} answered {other:?}", group.name),
            Err(NotKept) => return Ok(Err(NotKept)),
        }
        Ok(Ok(()))
    }
}
