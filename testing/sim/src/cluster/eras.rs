//! When a refounding gives a replica a good reason to set its files aside.
//!
//! A founder has the furthest log of a majority, so it lacks a replicated entry only if some disk was harmed.

use std::collections::BTreeMap;

use ledgerline_model::status::{ReplicaStatus, Standing};
use ledgerline_model::{GroupId, NodeId, Term};

#[derive(Default)]
pub(super) struct Eras {
    latest: BTreeMap<GroupId, Term>,
    /// The replicas that may have more than the founder had. Each with what it had applied when it was first seen
    /// to follow a leader of the new era.
    at_risk: BTreeMap<(NodeId, GroupId), Option<u64>>,
}

impl Eras {
    pub fn review(&mut self, node: NodeId, replica: &ReplicaStatus, harmed_group: &[NodeId]) {
        let (group, era) = (replica.group, replica.term.era());
        let latest = self.latest.entry(group).or_default();
        if era > *latest {
            *latest = era;
            self.at_risk.extend(harmed_group.iter().map(|&member| ((member, group), None)));
        }
        let follows = replica.standing == Standing::Sound && replica.leader.is_some();
        if let Some(applied) = self.at_risk.get_mut(&(node, group))
            && follows
            && era == *latest
            && *applied.get_or_insert(replica.applied_index) < replica.applied_index
        {
            self.at_risk.remove(&(node, group));
        }
    }

    pub fn latest(&self, group: GroupId) -> Term {
        self.latest.get(&group).copied().unwrap_or_default()
    }

    /// It has that reason only once.
    pub fn take_excuse(&mut self, node: NodeId, group: GroupId) -> bool {
        self.at_risk.remove(&(node, group)).is_some()
    }
}
