//! The order in which a group's members are to lead.
//!
//! A layout may list zones as *homes*, the best first. A member's *rank* is its zone's place in that list, and then its
//! place in the group. It is only a preference, so a node with a stale layout costs time and nothing else.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ClusterVersion, Layout, NodeRecord, Pool};
use crate::{ByGroup, ByNode, Group, GroupId, Invalid, Membership, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewHomes {
    /// The best first. With none, each group's first member leads, wherever it is.
    pub zones: Vec<String>,
}

impl NewHomes {
    pub fn check(&self, layout: &Layout) -> Result<(), Invalid> {
        if layout.versions.active < ClusterVersion::HOMES {
            let problem = "need a later cluster version: run `ledgerline upgrade finish`";
            return Err(Invalid::new("homes", problem));
        }
        let present = layout.nodes.iter().filter(|node| node.pool != Pool::Removed);
        let known = BTreeSet::from_iter(present.filter_map(|node| node.zone.as_deref()));
        let mut listed = BTreeSet::new();
        for zone in &self.zones {
            let problem = if known.is_empty() {
                "are zones, and the cluster's hosts have none".into()
            } else if !known.contains(&**zone) {
                let known = Vec::from_iter(known).join(", ");
                format!("there is no zone `{zone:.48}`. The cluster has {known}")
            } else if !listed.insert(zone) {
                format!("zone {zone} is listed twice")
            } else {
                continue;
            };
            return Err(Invalid::new("homes", problem));
        }
        Ok(())
    }

    pub(super) fn set_in(&self, layout: &mut Layout) -> Result<(), Invalid> {
        self.check(layout).map(|()| layout.homes.clone_from(&self.zones))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Ranks {
    /// Each node's zone's place among the homes. Other zones come after them all.
    homes: ByNode<usize>,
    /// Empty while there are no homes.
    lines: ByGroup<Option<Membership>>,
}

impl Ranks {
    /// Groups of coordinators share their members, so the first place in each home is dealt out, to whoever has the
    /// fewest so far.
    pub fn of(layout: &Layout) -> Self {
        let listed = &layout.homes;
        if listed.is_empty() {
            return Self::default();
        }
        let place = |node: &NodeRecord| {
            listed.iter().position(|it| node.zone.as_ref() == Some(it)).unwrap_or(listed.len())
        };
        let homes = ByNode::from_iter(layout.nodes.iter().map(|node| (node.id, place(node))));
        let mut firsts = ByNode::<usize>::default();
        let deal = |group: &Group| -> (GroupId, _) {
            let mut line = group.members;
            line.sort_by_key(|&node| homes[node]);
            for zone in line.chunk_by_mut(|&one, &next| homes[one] == homes[next]) {
                let first = (0..zone.len()).min_by_key(|&at| firsts[zone[at]]).unwrap_or_default();
                firsts[zone[first]] += 1;
                zone[..=first].rotate_right(1);
            }
            (group.id, Some(line))
        };
        // The first decision groups are the busy ones, so they get different leaders before the catalog gets its own.
        let (catalog, others) = layout.groups.split_at(1);
        let lines = others.iter().chain(catalog).map(deal).collect();
        Self { homes, lines }
    }

    /// Lower is better. All are alike while there are no homes.
    pub fn home_of(&self, node: NodeId) -> usize {
        self.homes[node]
    }

    /// The group's members, the best first.
    pub fn line(&self, group: &Group) -> Membership {
        self.lines[group.id].unwrap_or(group.members)
    }

    /// The member that leads whenever it is well.
    pub fn preferred_leader(&self, group: &Group) -> NodeId {
        self.line(group)[0]
    }

    /// Whether the group has a member in a better home than that node's.
    pub fn is_away(&self, group: &Group, leader: NodeId) -> bool {
        self.home_of(self.preferred_leader(group)) < self.home_of(leader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{ClusterFile, StoreEntry};
    use crate::{StoreKind, Topology, layout::Change};

    /// Six coordinators, in groups that all have one order, and a shard. Nodes are dealt to east, mid and west.
    fn topology(first_version: ClusterVersion) -> Topology {
        let names = |names: &str| Vec::from_iter(names.chars().map(String::from));
        let seats =
            StoreEntry { name: "s".into(), kind: StoreKind::Kv, shards: vec![names("xyz")] };
        let mut file =
            ClusterFile::of_groups(names("abcdef"), vec![names("abcdef"); 3], vec![seats]);
        for (node, zone) in file.nodes.iter_mut().zip(["east", "mid", "west"].iter().cycle()) {
            node.zone = Some(zone.to_string());
        }
        Topology::new(ClusterFile { first_version, ..file }).unwrap()
    }

    fn with_homes(topology: &Topology, zones: &[&str]) -> Result<Topology, Invalid> {
        let zones = zones.iter().map(ToString::to_string).collect();
        topology.with_layout(Change::SetHomes(NewHomes { zones }).apply(topology, GroupId(0))?)
    }

    fn lines(topology: &Topology) -> Vec<String> {
        let line = |group| topology.ranks().line(group).map(|it| &*topology.node(it).name).concat();
        topology.groups().iter().map(line).collect()
    }

    #[test]
    fn homes_come_first_and_their_members_take_turns() {
        let first = topology(ClusterVersion::HOMES);
        let moved = with_homes(&first, &["west", "mid"]).unwrap();
        assert_eq!(lines(&moved), ["fcebda", "cfbead", "fcebda", "cfbead", "zyx"]);
        assert!(moved.extends(&first));
        let away = (0..6).map(|it| moved.ranks().is_away(&moved.groups()[0], NodeId(it)));
        assert!(away.eq([true, true, false, true, true, false]));
        assert_eq!(lines(&with_homes(&moved, &[]).unwrap()), lines(&first));
        assert_eq!(lines(&first), ["abcdef", "abcdef", "abcdef", "abcdef", "xyz"]);
    }

    #[test]
    fn unknown_and_repeated_zones_and_earlier_versions_are_refused() {
        for (version, zones, problem) in [
            (
                ClusterVersion::HOMES,
                &["east", "East"],
                "no zone `East`. The cluster has east, mid, west",
            ),
            (ClusterVersion::HOMES, &["mid", "mid"], "listed twice"),
            (ClusterVersion::OLDEST, &["east", "mid"], "upgrade finish"),
        ] {
            let refusal = with_homes(&topology(version), zones).unwrap_err().to_string();
            assert!(refusal.contains(problem), "{refusal}");
        }
    }
}
