//! When a refounding gives a replica a good reason to set its files aside.
//!
//! A founder has the furthest log of a majority, so it lacks a replicated entry only if some disk was harmed.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::status::{ReplicaStatus, Standing};
use ledgerline_model::{Group, GroupId, NodeId, Term};

#[derive(Default)]
pub(super) struct Eras {
    latest: BTreeMap<GroupId, Term>,
    /// The term of the first leader that any replica has been seen to have, in the latest era that has had one.
    founded: BTreeMap<GroupId, Term>,
    /// The replicas that may have more than the founder of that era had. Each with what it had applied when it was
    /// first seen to follow a leader in it.
    at_risk: BTreeMap<(NodeId, GroupId), (Term, Option<u64>)>,
    /// Those of them that have begun to give way. One that crashes then keeps its files, and begins again.
    giving_way: BTreeSet<(NodeId, GroupId)>,
}

impl Eras {
    /// A replica of a shard with a harmed disk has set out to found this era.
    pub fn note_risk(&mut self, shard: &Group, era: Term) {
        self.at_risk.extend(shard.members.iter().map(|&member| ((member, shard.id), (era, None))));
        self.giving_way.retain(|it| it.1 != shard.id);
    }

    pub fn review(&mut self, node: NodeId, replica: &ReplicaStatus) {
        let (group, era) = (replica.group, replica.term.era());
        self.latest.insert(group, era.max(self.latest(group)));
        if replica.leader.is_some() {
            let founded = self.founded.entry(group).or_default();
            *founded = if era > founded.era() { replica.term } else { *founded };
        }
        let follows = replica.standing == Standing::Sound && replica.leader.is_some();
        if let Some((risky, applied)) = self.at_risk.get_mut(&(node, group))
            && follows
            && era >= *risky
            && *applied.get_or_insert(replica.applied_index) < replica.applied_index
        {
            self.take_excuse(node, group);
        }
    }

    pub fn latest(&self, group: GroupId) -> Term {
        self.latest.get(&group).copied().unwrap_or_default()
    }

    /// Whether a founder has set out for the latest era, and nobody has led in it yet.
    pub fn is_being_founded(&self, group: GroupId) -> bool {
        self.founded.get(&group).copied().unwrap_or_default() < self.latest(group)
    }

    /// Whether the latest era's first leader led in the founder's own term, for which nobody is elected.
    pub fn has_its_founder_led(&self, group: GroupId) -> bool {
        self.founded.get(&group) == Some(&Term(self.latest(group).0.saturating_add(1)))
    }

    /// Returns whether it has that reason.
    pub fn begin_to_give_way(&mut self, node: NodeId, group: GroupId) -> bool {
        let has_reason = self.at_risk.contains_key(&(node, group));
        self.giving_way.extend(has_reason.then_some((node, group)));
        has_reason
    }

    pub fn note_files_set_aside(&mut self, node: NodeId) {
        for replica in self.giving_way.extract_if(.., |it| it.0 == node) {
            self.at_risk.remove(&replica);
        }
    }

    /// It has that reason only once.
    pub fn take_excuse(&mut self, node: NodeId, group: GroupId) -> bool {
        self.giving_way.remove(&(node, group));
        self.at_risk.remove(&(node, group)).is_some()
    }
}
