//! The losses that the cluster's groups have gone on from. Their random ids together name its history.
//!
//! A base records that name. It is of no more use once a group has gained a loss, or has dropped one, as it does
//! when the disks from before the loss are put back.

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
            shard.members.quorums().majority(),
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

/// What the replicas that answer say of their groups' losses.
#[derive(Default)]
pub struct Survey {
    /// Those that any of them knows.
    pub known: Losses,
    /// By group: how many make a majority, and the ids in each answer.
    answers: BTreeMap<GroupId, (usize, Vec<BTreeSet<u32>>)>,
}

impl Survey {
    pub async fn of(source: &impl Source, layout: &Layout) -> Self {
        let mut survey = Self::default();
        if layout.versions.active < ClusterVersion::BREAKS {
            return survey;
        }
        let replicas =
            layout.groups.iter().flat_map(|it| it.members.into_iter().map(move |node| (node, it)));
        let asks = replicas.map(|(node, group)| async move {
            (group, source.borrow(node, group.id, Borrow::Losses).await)
        });
        for (group, answer) in join_all(asks).await {
            let Ok(Lent::Losses(known)) = answer else { continue };
            let own = survey
                .answers
                .entry(group.id)
                .or_insert((group.members.quorums().majority(), vec![]));
            own.1.push(known.iter().map(|it| it.loss.id).collect());
            known.into_iter().for_each(|it| survey.known.add(group.id, it));
        }
        survey
    }

    /// Whether some replica knows of a loss that is not among these, or a majority is without one that is.
    pub fn contradicts(&self, losses: &Losses) -> bool {
        let is_undone = |(group, id)| {
            self.answers.get(&group).is_some_and(|(majority, answers)| {
                answers.iter().filter(|it| !it.contains(&id)).count() >= *majority
            })
        };
        self.known.name().any(|it| !losses.0.contains_key(&it)) || losses.name().any(is_undone)
    }
}

impl Losses {
    fn add(&mut self, group: GroupId, it: AcceptedLoss) {
        self.0.entry((group, it.loss.id)).or_insert(it).is_cleared |= it.is_cleared;
    }

    pub fn with(mut self, others: &Self) -> Self {
        others.0.iter().for_each(|(&(group, _), &it)| self.add(group, it));
        self
    }

    fn name(&self) -> impl Iterator<Item = (GroupId, u32)> {
        self.0.iter().filter(|(_, it)| it.begins_a_history()).map(|(&key, _)| key)
    }

    /// The name of one group's history.
    pub fn ids_of(&self, group: GroupId) -> BTreeSet<u32> {
        self.name().filter(|it| it.0 == group).map(|it| it.1).collect()
    }

    /// Those that no operator had cleared.
    pub fn standing(&self) -> impl Iterator<Item = (GroupId, Loss)> {
        self.0.iter().filter(|(_, it)| !it.is_cleared).map(|(&(group, _), it)| (group, it.loss))
    }
}
