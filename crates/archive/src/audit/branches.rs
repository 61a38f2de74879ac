//! The committed branches that a base lacks, in the order of their timestamps.
//!
//! Whether a shard's checkpoint has a branch goes by the branch's place in its feed, since additions reach a shard in
//! any order. But a decision group that has gone on from a loss gives out places again, and a shard keeps its old count
//! until its next commit. So no branch is taken to be in a checkpoint that has nothing as new.

use std::collections::BTreeMap;

use anyhow::Result;
use ledgerline_coordinator::history::{self, Branches, SavedFeed};
use ledgerline_model::layout::{Layout, Lineage};
use ledgerline_model::{ByGroup, GroupId, GroupKind, Timestamp, TxnId};
use ledgerline_participant::restore::saved_places;
use ledgerline_protocol::{Commit, FeedOffset};

use crate::files::Base;

#[derive(Default)]
pub struct MissingBranches {
    /// By decision group: the last entry that its checkpoint has, and where each shard's feed ends by now.
    groups: ByGroup<(u64, ByGroup<FeedOffset>)>,
    /// By shard of the base.
    checkpoints: BTreeMap<GroupId, Checkpoint>,
    /// The version of the base's layout.
    layout: Timestamp,
    lineage: Lineage,
    /// Not yet resolved, each with its shard.
    pending: Vec<(GroupId, Commit)>,
}

struct Checkpoint {
    newest: Timestamp,
    /// By decision group, like the next.
    places: ByGroup<FeedOffset>,
    /// The last branch that it was taken to have.
    passed: ByGroup<Option<FeedOffset>>,
}

impl MissingBranches {
    /// `layout` is the base's.
    pub fn new(base: &Base, layout: &Layout) -> Result<Self> {
        let groups = layout.groups.iter().filter(|it| it.kind == GroupKind::Decision);
        let groups = Vec::from_iter(groups.map(|it| it.id));
        let mut missing =
            Self { layout: layout.version, lineage: Lineage::of(layout), ..Self::default() };
        for part in base.parts.iter().filter(|it| layout.slots_of(it.group).is_some()) {
            let (newest, places) = saved_places(&part.image.state)?;
            missing
                .checkpoints
                .insert(part.group, Checkpoint { newest, places, passed: ByGroup::default() });
        }
        for part in base.parts.iter().filter(|it| groups.contains(&it.group)) {
            missing.groups[part.group].0 = part.image.index;
            for SavedFeed { shard, end, commits, .. } in history::saved_feeds(&part.image.state)?.1
            {
                missing.groups[part.group].1[shard] = end;
                commits.into_iter().for_each(|commit| missing.offer(part.group, shard, commit));
            }
        }
        Ok(missing)
    }

    pub fn is_in_the_base(&self, group: GroupId, index: u64) -> bool {
        index <= self.groups[group].0
    }

    /// The group's next commit.
    pub fn add(&mut self, group: GroupId, txn: TxnId, at: Timestamp, branches: Branches) {
        for (shard, body, writes) in branches {
            let ends = &mut self.groups[group].1;
            let place = FeedOffset::end_of([group, shard], &self.lineage, &|it| ends[it]).next();
            ends[shard] = place;
            self.offer(group, shard, Commit { place, txn, at, body, writes });
        }
    }

    pub fn take_through(&mut self, resolved: Timestamp) -> impl Iterator<Item = (GroupId, Commit)> {
        self.pending.sort_by_key(|(_, commit)| commit.at);
        self.pending.drain(..self.pending.partition_point(|(_, commit)| commit.at <= resolved))
    }

    /// A shard that was taken to have branches by a count which the log does not bear out. To be asked once every
    /// commit up to the base's earliest instant has been added.
    pub fn in_doubt(&self) -> Option<GroupId> {
        let is_in_doubt = |Checkpoint { places, passed, .. }: &Checkpoint| {
            passed.iter().any(|(group, last)| last.is_some_and(|it| it != places[group]))
        };
        self.checkpoints.iter().find(|(_, it)| is_in_doubt(it)).map(|(&shard, _)| shard)
    }

    fn offer(&mut self, group: GroupId, shard: GroupId, commit: Commit) {
        let is_missing = match self.checkpoints.get_mut(&shard) {
            Some(Checkpoint { newest, places, passed }) => {
                let is_missing = commit.place > places[group] || commit.at > *newest;
                if !is_missing {
                    passed[group] = Some(commit.place);
                }
                is_missing
            }
            // It began to serve after the base, or else it had handed all its rows to others by then.
            None => commit.at > self.layout,
        };
        self.pending.extend(is_missing.then_some((shard, commit)));
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::codec;

    use super::*;

    #[test]
    fn the_groups_commits_come_out_by_their_timestamps_as_far_as_they_are_resolved() {
        let mut missing = MissingBranches::default();
        for (group, at) in [(1, 4), (1, 9), (2, 2), (2, 7), (3, 3)] {
            let branch = (GroupId(4), <_>::default(), codec::decode(&[0; 16]).unwrap());
            let branches = Branches::from_iter([branch]);
            missing.add(GroupId(group), TxnId::generate(), Timestamp(at), branches);
        }
        let take = |it| Vec::from_iter(missing.take_through(Timestamp(it)).map(|it| it.1.at.0));
        assert_eq!([4, 9].map(take), [vec![2, 3, 4], vec![7, 9]]);
    }

    #[test]
    fn a_count_from_before_a_loss_hides_no_branch() {
        let (group, shard) = (GroupId(1), GroupId(4));
        let judge = |place, stamps: &[u64]| {
            let mut missing = MissingBranches::default();
            let (newest, places) = (Timestamp(5), ByGroup::from_iter([(group, FeedOffset(place))]));
            missing
                .checkpoints
                .insert(shard, Checkpoint { newest, places, passed: <_>::default() });
            for &at in stamps {
                let branch = (shard, <_>::default(), codec::decode(&[0; 16]).unwrap());
                missing.add(group, TxnId::generate(), Timestamp(at), Branches::from_iter([branch]));
            }
            (missing.in_doubt(), missing.take_through(Timestamp::MAX).count())
        };
        assert_eq!(judge(1, &[3, 4, 6]), (None, 2));
        assert_eq!(judge(50, &[6, 7]), (None, 2));
        assert_eq!(judge(50, &[4, 6]), (Some(shard), 1));
    }
}
