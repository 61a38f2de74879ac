//! Giving a group's member to another node.
//!
//! A group's members never change, but the nodes that hold them do. Each holder has a *tenure*, which shuts out
//! all earlier ones. A holder is *new* until it has all of the group's data, and its predecessors keep their files meanwhile.

use serde::{Deserialize, Serialize};

use super::{Group, Layout, NodeRecord, Pool};
use crate::{GroupId, NodeId, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// The version of the layout that began it, so even a restored catalog repeats none. Zero for the first.
    pub since: Timestamp,
    pub is_new: bool,
    /// The former holders that must keep their files, the latest last.
    pub predecessors: Vec<NodeId>,
    /// When the tenure before this one began, unless this one is from before cluster version 15.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<Timestamp>,
    /// Only if it began while its shard had a single replica left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_copy: Option<FirstCopy>,
}

/// What a newcomer must have before it helps to refound its shard: that member's table, as of this index or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstCopy {
    pub survivor: usize,
    pub index: u64,
}

impl Tenure {
    /// The node whose files a newcomer may inherit, and the tenure that they must be from. Any earlier files lack
    /// what a holder in between has promised.
    pub fn testator(&self) -> Option<(NodeId, Timestamp)> {
        self.predecessors.last().copied().zip(self.follows).filter(|_| self.is_new)
    }
}

impl Group {
    /// Of that member's present holder.
    pub fn tenure(&self, member: usize) -> &Tenure {
        static FIRST: Tenure = Tenure {
            since: Timestamp(0),
            is_new: false,
            predecessors: Vec::new(),
            follows: None,
            first_copy: None,
        };
        self.tenures.get(member).unwrap_or(&FIRST)
    }

    pub fn member_of(&self, node: NodeId) -> Option<usize> {
        self.members.iter().position(|&holder| holder == node)
    }

    /// `None` unless the node holds a member.
    pub fn tenure_of(&self, node: NodeId) -> Option<&Tenure> {
        self.member_of(node).map(|member| self.tenure(member))
    }

    pub fn has_newcomer(&self) -> bool {
        self.tenures.iter().any(|tenure| tenure.is_new)
    }

    pub fn predecessors(&self) -> impl Iterator<Item = NodeId> {
        self.tenures.iter().flat_map(|tenure| &tenure.predecessors).copied()
    }

    /// Whether the node may delete the files of its tenure from that time. To be missing from the group is not
    /// enough, because this layout may be from before that tenure.
    pub fn has_released(&self, node: NodeId, since: Timestamp) -> bool {
        self.is_retired
            || self.tenures.iter().any(|tenure| tenure.since > since)
                && !self.has_newcomer()
                && self.members.into_iter().chain(self.predecessors()).all(|it| it != node)
    }
}

impl Layout {
    /// Gives the member to a newcomer. `version` is the one that this layout will have.
    pub fn reseat(&mut self, group: GroupId, member: usize, to: NodeId, version: Timestamp) {
        let group = self.group_mut(group);
        let from = std::mem::replace(&mut group.members[member], to);
        group.tenures.resize(group.members.len(), Tenure::default());
        for tenure in &mut group.tenures {
            tenure.follows.take_if(|_| tenure.predecessors.last() == Some(&to));
            tenure.predecessors.retain(|&node| node != to);
        }
        let tenure = &mut group.tenures[member];
        tenure.follows = (from != to).then_some(tenure.since);
        (tenure.since, tenure.is_new, tenure.first_copy) = (version, true, None);
        tenure.predecessors.extend((from != to).then_some(from));
        let pool = group.store().map_or(Pool::Coordinators, Pool::Store);
        self.node_mut(to).pool = pool;
    }

    /// Makes a spare of a store node that no shard needs any longer. On a host that has only its own store's
    /// nodes it stays that store's, because the other stores may not trust that host.
    pub fn release(&mut self, node: NodeId) {
        let NodeRecord { pool: pool @ Pool::Store(_), .. } = *self.node_mut(node) else { return };
        let entry = self.node_mut(node).entry();
        let is_shared =
            self.nodes.iter().any(|it| it.pool != pool && it.entry().host() == entry.host());
        let record = self.node_mut(node);
        record.has_served = true;
        if is_shared || record.was_spare {
            record.pool = Pool::Spare;
        }
    }

    pub fn group_mut(&mut self, id: GroupId) -> &mut Group {
        let at = self.groups.binary_search_by_key(&id, |group| group.id);
        &mut self.groups[at.expect("the group is in the layout")]
    }

    pub fn node_mut(&mut self, id: NodeId) -> &mut NodeRecord {
        let at = self.nodes.binary_search_by_key(&id, |node| node.id);
        &mut self.nodes[at.expect("the node is in the layout")]
    }
}
