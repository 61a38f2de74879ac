//! Asks the groups' leaders about their locks and terms, a few times a second.
//!
//! While all is well only the leaders are asked. The other nodes are asked when a leader has
//! changed, or when a lock is old enough that the audit may need to know of a lost majority.

use std::{fs, time::Duration};

use futures_util::future::join_all;
use ledgerline_client::{Client, Error};
use ledgerline_local::LocalCluster;
use ledgerline_model::overview::ClusterStatus;
use ledgerline_model::status::{NodeStatus, Standing};
use ledgerline_model::{ByGroup, ByNode, Group, NodeId, Quorums, Term, Timestamp};

use crate::Look;

/// The audit is sure to see a lock that outlives its limit by this much.
pub const INTERVAL: Duration = Duration::from_millis(250);
/// A paused node delays a look by this much.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Far above the age of a lock under ordinary load, and far below the limit.
const SUSPICIOUS_LOCK_MS: u64 = 250;

pub struct Watcher<'a> {
    client: Client,
    local: Option<&'a LocalCluster>,
    /// Whom to ask next. It is empty if everybody must be asked.
    leaders: Vec<NodeId>,
    /// The highest seen, by group.
    terms: ByGroup<Option<Term>>,
    elections: u64,
    /// Of any node that answered last time.
    newest_layout: Timestamp,
}

impl<'a> Watcher<'a> {
    pub fn new(client: &Client, local: Option<&'a LocalCluster>) -> Self {
        let terms = ByGroup::default();
        let client = client.with_timeout(TIMEOUT);
        Self {
            client,
            local,
            leaders: Vec::new(),
            terms,
            elections: 0,
            newest_layout: Timestamp(0),
        }
    }

    pub async fn look(&mut self, at: Duration) -> Look {
        if self.newest_layout > self.client.topology().version() {
            (self.client, self.leaders) = (self.client.refreshed().await, Vec::new());
        }
        let asks_all = self.leaders.is_empty();
        let statuses = match asks_all {
            true => self.client.survey().await.into_iter().map(Result::ok).collect(),
            false => self.ask_leaders().await,
        };
        let status = ClusterStatus::new(self.client.topology(), statuses);
        let layouts = status.nodes.iter().flat_map(|it| &it.status).map(|it| it.layout);
        self.newest_layout = layouts.max().unwrap_or_default();
        self.count_elections(&status);
        self.choose_whom_to_ask(&status);

        let shards = status.groups.iter().filter(|it| it.kind == "shard" && it.leader.is_some());
        let oldest = shards.max_by_key(|shard| shard.oldest_lock_ms);
        Look {
            at,
            oldest_lock: oldest
                .map(|shard| (Duration::from_millis(shard.oldest_lock_ms), shard.name.clone())),
            elections: self.elections,
            lacks_majority: self.lacks_majority(&status, asks_all),
        }
    }

    async fn ask_leaders(&self) -> Vec<Option<NodeStatus>> {
        let ask = async |node| match self.leaders.contains(&node) {
            true => self.client.node(node).status().await.map(Some),
            false => Ok(None),
        };
        // A secure cluster's store nodes answer only to the root token, so a coordinator asks.
        let topology = self.client.topology();
        if topology.file().security.is_some()
            && let Ok(all) = self.client.status().await
        {
            return topology
                .nodes()
                .map(|it| all.of_node(&topology.node(it).name).cloned())
                .collect();
        }
        let answers = join_all(topology.nodes().map(ask)).await;
        answers.into_iter().map(|answer: Result<_, Error>| answer.ok().flatten()).collect()
    }

    fn count_elections(&mut self, status: &ClusterStatus) {
        for (known, group) in self.client.topology().groups().iter().zip(&status.groups) {
            let highest = &mut self.terms[known.id];
            // The term is zero if no member answered.
            if group.term > highest.unwrap_or_default() {
                self.elections += highest.map_or(0, |highest| group.term.0 - highest.0);
                *highest = Some(group.term);
            }
        }
    }

    fn choose_whom_to_ask(&mut self, status: &ClusterStatus) {
        let leaders = status.groups.iter().map(|group| {
            let leader =
                group.leader.as_ref().filter(|_| group.oldest_lock_ms < SUSPICIOUS_LOCK_MS);
            self.client.topology().node_named(leader?)
        });
        self.leaders = leaders.collect::<Option<_>>().unwrap_or_default();
    }

    /// On this machine a fault can be told from overload: a node that is running, but is too busy
    /// to answer, is no excuse. Elsewhere the two look alike.
    fn lacks_majority(&self, status: &ClusterStatus, asked_all: bool) -> bool {
        let topology = self.client.topology();
        let answer = |node| status.of_node(&topology.node(node).name);
        let is_up = |node| match self.local {
            Some(local) => local.pid(node).is_some_and(|pid| !is_paused(pid)),
            None => !asked_all || answer(node).is_some(),
        };
        let up = ByNode::from_iter(topology.nodes().map(|node| (node, is_up(node))));
        let has_majority = |group: &Group| {
            has_majority(group.members.into_iter().map(|node| {
                let mut replicas = answer(node).into_iter().flat_map(|node| &node.replicas);
                let replica = replicas.find(|replica| replica.group == group.id);
                (up[node], replica.map(|replica| &replica.standing))
            }))
        };
        !topology.groups().iter().all(has_majority)
    }
}

/// Takes whether each member is up, and its standing if that is known. One that is still
/// finding out what it lost, or catching up, does not count. One that is copying a table does.
fn has_majority<'a>(members: impl Iterator<Item = (bool, Option<&'a Standing>)>) -> bool {
    let (counting, others): (Vec<_>, Vec<_>) = members.partition(|(is_up, standing)| {
        *is_up && matches!(standing, None | Some(Standing::Sound | Standing::Copying))
    });
    Quorums::of(counting.len() + others.len()).replicates(counting.len())
}

fn is_paused(pid: u32) -> bool {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('T'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_loss_of_a_majority_excuses_a_lock() {
        let behind = Standing::CatchingUp { floor_index: 9 };
        let (sound, dead, unasked) = ((true, Some(&Standing::Sound)), (false, None), (true, None));
        let (copying, behind) = ((true, Some(&Standing::Copying)), (true, Some(&behind)));
        assert!(has_majority([sound, unasked, dead].into_iter()));
        assert!(has_majority([sound, copying, dead].into_iter()));
        assert!(has_majority([sound, sound, sound, behind, dead].into_iter()));
        assert!(!has_majority([sound, behind, dead].into_iter()));
        assert!(!has_majority([sound, sound, dead, dead, dead].into_iter()));
    }
}
