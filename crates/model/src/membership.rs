//! The nodes that hold a group's replicas.

use std::ops::{Deref, DerefMut};
use std::{array, fmt, iter};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{NodeId, Quorums};

/// Three nodes, or five to twelve, in the order of the layout. It is used as a slice, and is `Copy`
/// so that a caller can send to each member without holding on to the topology.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Membership {
    nodes: [NodeId; Self::MOST],
    len: usize,
}

impl Membership {
    /// The size of the largest group.
    pub const MOST: usize = 12;

    /// Four would outlast no more failures than three.
    pub fn is_size(count: usize) -> bool {
        matches!(count, 3 | 5..=Self::MOST)
    }

    /// `None` unless a group may have that many.
    pub fn new(members: &[NodeId]) -> Option<Self> {
        let nodes = array::from_fn(|at| members.get(at).copied().unwrap_or(NodeId(0)));
        Self::is_size(members.len()).then_some(Self { nodes, len: members.len() })
    }

    pub fn quorums(&self) -> Quorums {
        Quorums::of(self.len)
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

impl Serialize for Membership {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self[..].serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Membership {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let members = Self::new(&Vec::deserialize(deserializer)?);
        members.ok_or_else(|| D::Error::custom("a group has three members, or five to twelve"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_has_three_members_or_five_to_twelve() {
        let nodes = Vec::from_iter((0..14).rev().map(NodeId));
        let groups = Vec::from_iter((0..=14).filter_map(|len| Membership::new(&nodes[..len])));
        assert!(groups.iter().all(|it| nodes.starts_with(it)));
        let found =
            Vec::from_iter(groups.iter().map(|it| (it.quorums().majority(), it.quorums().spare())));
        assert_eq!(found, [(2, 1), (3, 2), (4, 2), (4, 3), (5, 3), (5, 4), (6, 4), (6, 5), (7, 5)]);
    }
}
