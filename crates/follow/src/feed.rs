//! Fetches each decision group's part of a page of the change feed.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use ledgerline_model::{ByGroup, Group, NodeId, Timestamp, Topology};
use ledgerline_protocol::lending::{Borrow, ChangePage, Lent};

use crate::{Lenders, NotKept, Replicas};

/// For one replica to apply a watermark.
const PATIENCE: Duration = Duration::from_millis(150);

pub struct FeedReader {
    lenders: ByGroup<Lenders>,
}

impl FeedReader {
    /// It prefers the replicas of this node.
    pub fn new(topology: &Topology, me: NodeId) -> Self {
        let groups = topology.decision_groups().iter();
        Self { lenders: groups.map(|it| (it.id, Lenders::preferring(it, me))).collect() }
    }

    /// Each group's commits after the one timestamp, as far towards the other as about so many bytes go.
    /// The groups must have been asked to move their marks to `until`.
    pub async fn read(
        &self,
        replicas: &impl Replicas,
        topology: &Topology,
        (after, until): (Timestamp, Timestamp),
        most_bytes: usize,
    ) -> Result<Result<Vec<Vec<ChangePage>>, NotKept>> {
        let groups = topology.decision_groups();
        let mut all = vec![vec![ChangePage { through: after, ..<_>::default() }]; groups.len()];
        let end_of = |pages: &Vec<ChangePage>| pages.last().map_or(after, |it| it.through);
        loop {
            let after = all.iter().map(end_of).min().unwrap_or(until);
            let bytes: usize = all.iter().flatten().map(|it| it.commits.len()).sum();
            if after >= until || bytes >= most_bytes {
                return Ok(Ok(all));
            }
            let mut reads = Vec::new();
            for (group, pages) in groups.iter().zip(&mut all) {
                if end_of(pages) == after {
                    reads.push(self.read_page(
                        replicas,
                        group,
                        Borrow::Changes { after, until },
                        pages,
                    ));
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
        next: Borrow,
        pages: &mut Vec<ChangePage>,
    ) -> Result<Result<(), NotKept>> {
        match self.lenders[group.id].borrow(replicas, group, next, PATIENCE).await? {
            Ok(Lent::Changes(page)) => pages.push(page),
            Ok(other) => bail!("{} answered {other:?}", group.name),
            Err(NotKept) => return Ok(Err(NotKept)),
        }
        Ok(Ok(()))
    }
}
