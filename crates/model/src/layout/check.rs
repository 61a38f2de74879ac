//! What every layout must satisfy, whether it comes from a cluster file, a change, a disk or a peer.

use std::collections::BTreeSet;

use super::{GroupKind, Layout, Lineage, Pool, SLOTS, invalid_group};
use crate::{ByNode, Invalid, Topology};

const NAME_RULE: &str = "must be unique, and made of letters, digits, `-` and `_`";

impl Layout {
    pub(crate) fn check(&self) -> Result<(), Invalid> {
        self.check_nodes()?;
        let is_numbered = self.nodes.is_sorted_by(|one, next| one.id < next.id)
            && self.groups.is_sorted_by(|one, next| one.id < next.id)
            && self.nodes.iter().all(|node| node.id < self.next_node)
            && self.groups.iter().all(|group| group.id < self.next_group);
        let catalogs = self.groups.iter().filter(|group| group.kind == GroupKind::Catalog);
        if !is_numbered || !catalogs.map(|group| group.id).eq([Topology::CATALOG]) {
            return Err(Invalid::new("layout", "must have rising numbers, and the catalog first"));
        }
        if !self.groups.iter().any(|group| group.kind == GroupKind::Decision) {
            return Err(Invalid::new("decision_groups", "must list at least one group"));
        }
        self.check_groups()?;
        self.check_successions()?;
        self.check_growths()?;
        let lineage = Lineage::of(self);
        (0..self.stores.len()).try_for_each(|store| self.check_slots(store, &lineage))
    }

    pub(super) fn check_nodes(&self) -> Result<(), Invalid> {
        let mut names = BTreeSet::new();
        let bad = self.nodes.iter().position(|it| !is_plain(&it.name) || !names.insert(&it.name));
        bad.map_or(Ok(()), |index| Err(Invalid::new("name", NAME_RULE).within("node", index)))
    }

    fn check_groups(&self) -> Result<(), Invalid> {
        let (mut names, mut is_taken) = (BTreeSet::new(), ByNode::<bool>::default());
        let nodes = ByNode::from_iter(self.nodes.iter().map(|node| (node.id, Some(node))));
        for group in &self.groups {
            let invalid = |problem| invalid_group(&group.name, problem);
            if !is_plain(&group.name) || !names.insert(&group.name) {
                return Err(invalid(format!("its store's name {NAME_RULE}")));
            }
            if ![0, group.members.len()].contains(&group.tenures.len())
                || group.predecessors().any(|id| nodes[id].is_none())
            {
                return Err(invalid("its tenures do not fit its members".into()));
            }
            for (at, &id) in group.members.iter().enumerate() {
                let node = nodes[id].ok_or_else(|| invalid(format!("there is no node {id}")))?;
                if (group.store().is_some() && is_taken[id]) || group.members[..at].contains(&id) {
                    return Err(invalid(format!("node `{}` already holds a replica", node.name)));
                }
                is_taken[id] = true;
            }
        }
        for group in &self.groups {
            let pool = group.store().map_or(Pool::Coordinators, Pool::Store);
            if group.store().is_some_and(|store| store >= self.stores.len())
                || group.members.iter().flat_map(|&id| nodes[id]).any(|node| node.pool != pool)
            {
                return Err(invalid_group(&group.name, "is held outside its pool".into()));
            }
        }
        Ok(())
    }

    fn check_slots(&self, store: usize, lineage: &Lineage) -> Result<(), Invalid> {
        let shards = self.groups.iter().filter(|group| group.store() == Some(store));
        let shards = shards.filter(|shard| lineage.owns_its_slots(shard.id));
        let mut ranges = Vec::from_iter(shards.map(|it| (it.slots.start, it.slots.end)));
        ranges.sort_unstable();
        let end = ranges.iter().try_fold(0, |at, &(start, end)| (start == at).then_some(end));
        let problem = match end {
            Some(SLOTS) => return Ok(()),
            _ if ranges.is_empty() => "must not be empty",
            _ => "must have each slot exactly once",
        };
        Err(Invalid::new("shards", problem).within("store", store))
    }
}

/// Names end up in paths and certificates.
pub(super) fn is_plain(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-' || b == b'_')
}
