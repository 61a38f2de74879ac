//! The nodes that hold a group's replicas, and how many of them make a majority.

use std::ops::{Deref, DerefMut};
use std::{array, fmt, iter};

use crate::NodeId;

/// Three or five nodes, in the order of the cluster file. It is used as a slice, and is `Copy`
/// so that a caller can send to each member without holding on to the topology.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Membership {
    nodes: [NodeId; Self::MOST],
    len: usize,
}

impl Membership {
    /// The size of the largest group.
    pub const MOST: usize = 5;

    /// `None` unless there are three or five.
    pub fn new(members: &[NodeId]) -> Option<Self> {
        let nodes = array::from_fn(|at| members.get(at).copied().unwrap_or(NodeId(0)));
        matches!(members.len(), 3 | 5).then_some(Self { nodes, len: members.len() })
    }

    /// Any two sets of this many members have one in common.
    pub fn majority(&self) -> usize {
        self.len / 2 + 1
    }

    /// How many members the group can do without.
    pub fn minority(&self) -> usize {
        self.len - self.majority()
    }

    /// One value for each member, in order.
    pub fn map<T>(self, each: impl FnMut(NodeId) -> T) -> Vec<T> {
        self.into_iter().map(each).collect()
    }

    /// The members of a group that is known to have three, as every shard has.
    pub fn three(self) -> [NodeId; 3] {
        self[..].try_into().expect("a group of three")
    }
}

impl Deref for Membership {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        &self.nodes[..self.len]
    }
}

impl DerefMut for Membership {
    fn deref_mut(&mut self) -> &mut [NodeId] {
        &mut self.nodes[..self.len]
    }
}

impl IntoIterator for Membership {
    type Item = NodeId;
    type IntoIter = iter::Take<array::IntoIter<NodeId, { Self::MOST }>>;

    fn into_iter(self) -> Self::IntoIter {
        self.nodes.into_iter().take(self.len)
    }
}

impl fmt::Debug for Membership {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self[..].fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_has_three_or_five_members() {
        let nodes = [7, 0, 3, 9, 1, 4].map(NodeId);
        let sizes = (0..=6).filter_map(|len| Membership::new(&nodes[..len]));
        let found = sizes.map(|it| (it.map(|node| node.0), it.majority(), it.minority()));
        assert_eq!(Vec::from_iter(found), [(vec![7, 0, 3], 2, 1), (vec![7, 0, 3, 9, 1], 3, 2)]);
    }
}
