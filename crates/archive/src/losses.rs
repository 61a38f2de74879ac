//! The losses that the cluster's groups have gone on from. Each calls for a new base, which records it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, ready};
use futures_util::{StreamExt, stream::FuturesUnordered};
use ledgerline_model::layout::{ClusterVersion, Layout};
use ledgerline_model::loss::Loss;
use ledgerline_model::{Group, GroupId};
use ledgerline_protocol::lending::{AcceptedLoss, Borrow, Lent};
use serde::{Deserialize, Serialize};

use crate::Source;

/// By shard: the ids of all the losses that it had gone on from, as a majority of its replicas knew them.
pub type ShardLosses = BTreeMap<GroupId, BTreeSet<u32>>;

/// It leaves out each shard of which no majority answers in time.
pub async fn ask_shards(
    source: &impl Source,
    shards: &[&Group],
    patience: Duration,
) -> ShardLosses {
    let ask_shard = async |shard: &&Group| {
        let ask = async |node| match source.borrow(node, shard.id, Borrow::Losses).await {
            Ok(Lent::Losses(known)) => Some(known),
            _ => None,
        };
        let (coming, majority) = (
            FuturesUnordered::from_iter(shard.members.into_iter().map(ask)),
            shard.members.majority(),
        );
        let answers = coming.filter_map(ready).take(majority).take_until(source.sleep(patience));
        let answers: Vec<_> = answers.collect().await;
        let ids = answers.iter().flatten().map(|it| it.loss.id);
        (answers.len() == majority).then(|| (shard.id, ids.collect()))
    };
    join_all(shards.iter().map(ask_shard)).await.into_iter().flatten().collect()
}

/// By group and id.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Losses(BTreeMap<(GroupId, u32), AcceptedLoss>);

impl Losses {
    /// As the replicas that answer know them.
    pub async fn of(source: &impl Source, layout: &Layout) -> Self {
        let mut losses = Self::default();
        if layout.versions.active < ClusterVersion::BREAKS {
            return losses;
        }
        let replicas =
            layout.groups.iter().flat_map(|it| it.members.into_iter().map(|node| (node, it.id)));
        let ask = async |(node, group)| (group, source.borrow(node, group, Borrow::Losses).await);
        for (group, answer) in join_all(replicas.map(ask)).await {
            let Ok(Lent::Losses(known)) = answer else { continue };
            for it in known {
                losses.0.entry((group, it.loss.id)).or_insert(it).is_cleared |= it.is_cleared;
            }
        }
        losses
    }

    pub fn are_among(&self, others: &Self) -> bool {
        self.0.keys().all(|it| others.0.contains_key(it))
    }

    pub fn ids_of(&self, group: GroupId) -> BTreeSet<u32> {
        self.0.keys().filter(|it| it.0 == group).map(|it| it.1).collect()
    }

    /// Those that no operator had cleared.
    pub fn standing(&self) -> impl Iterator<Item = (GroupId, Loss)> {
        self.0.iter().filter(|(_, it)| !it.is_cleared).map(|(&(group, _), it)| (group, it.loss))
    }
}
