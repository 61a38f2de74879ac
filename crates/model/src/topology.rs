//! The cluster file, checked and indexed: who holds a partition, and who decides an id.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::{ClusterFile, Members, NodeEntry};
use crate::{GroupId, Invalid, Limits, Membership, NodeId, StoreKind, TxnId};

/// Partitions hash to this many slots, and a store's shards share the slots evenly.
const SLOTS: u64 = 1 << 14;

#[derive(Clone, Debug)]
pub struct Topology {
    file: ClusterFile,
    /// The catalog, then the decision groups, then each store's shards.
    groups: Vec<Group>,
    stores: Vec<Store>,
    coordinators: Vec<NodeId>,
    limits: Limits,
}

#[derive(Clone, Debug)]
pub struct Group {
    pub id: GroupId,
    /// `catalog`, `decision-0`, `seats-3`.
    pub name: String,
    pub kind: GroupKind,
    /// The first leads whenever it is well.
    pub members: Membership,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupKind {
    Catalog,
    Decision,
    /// `store` indexes [`Topology::stores`].
    Shard {
        store: usize,
        shard: usize,
    },
}

#[derive(Clone, Debug)]
pub struct Store {
    pub name: String,
    pub kind: StoreKind,
    pub shards: Vec<GroupId>,
}

pub fn partition_hash(partition: &str) -> u64 {
    xxh3_64(partition.as_bytes())
}

impl Store {
    pub fn shard_of(&self, partition: &str) -> GroupId {
        let slot = partition_hash(partition) % SLOTS;
        self.shards[(slot * self.shards.len() as u64 / SLOTS) as usize]
    }
}

impl Topology {
    pub const CATALOG: GroupId = GroupId(0);

    pub fn new(file: ClusterFile) -> Result<Self, Invalid> {
        file.retention.check()?;
        let mut builder = Builder::new(&file.nodes)?;
        builder.add("catalog".into(), GroupKind::Catalog, &file.catalog)?;
        if file.decision_groups.is_empty() {
            return Err(Invalid::new("decision_groups", "must list at least one group"));
        }
        for (index, members) in file.decision_groups.iter().enumerate() {
            builder.add(format!("decision-{index}"), GroupKind::Decision, members)?;
        }
        let mut coordinators: Vec<_> = builder.groups.iter().flat_map(|g| g.members).collect();
        coordinators.sort();
        coordinators.dedup();

        let mut stores = Vec::new();
        for (store, entry) in file.stores.iter().enumerate() {
            if entry.shards.is_empty() {
                return Err(Invalid::new("shards", "must not be empty").within("store", store));
            }
            let shards = entry.shards.iter().enumerate().map(|(shard, members)| {
                let name = format!("{}-{shard}", entry.name);
                builder.add(name, GroupKind::Shard { store, shard }, members)
            });
            let shards = shards.collect::<Result<_, _>>()?;
            stores.push(Store { name: entry.name.clone(), kind: entry.kind, shards });
        }
        let groups = builder.groups;
        Ok(Self { file, groups, stores, coordinators, limits: Limits::DEFAULT })
    }

    /// For the simulator. The cluster file cannot set limits, so servers always have the defaults.
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { limits, ..self }
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    /// Covers everything that two nodes must agree on: all but addresses, retention and keys.
    pub fn fingerprint(&self) -> u64 {
        let ClusterFile { id, catalog, decision_groups, stores, nodes, .. } = &self.file;
        let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
        let agreed = serde_json::to_vec(&(id, catalog, decision_groups, stores, names));
        xxh3_64(&agreed.expect("plain data"))
    }

    /// What a replica's directory records of whose it is.
    pub fn describe_replica(&self, group: &Group, node: NodeId) -> String {
        let (node, layout) = (&self.node(node).name, self.fingerprint());
        format!("{} of {node} in cluster layout {layout:016x}", group.name)
    }

    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        (0..self.file.nodes.len() as u16).map(NodeId)
    }

    pub fn node(&self, id: NodeId) -> &NodeEntry {
        &self.file.nodes[usize::from(id.0)]
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.nodes().find(|&id| self.node(id).name == name)
    }

    /// The members of the catalog and of the decision groups. Each takes any request.
    pub fn coordinators(&self) -> &[NodeId] {
        &self.coordinators
    }

    pub fn is_coordinator(&self, node: NodeId) -> bool {
        self.coordinators.binary_search(&node).is_ok()
    }

    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    pub fn group(&self, id: GroupId) -> &Group {
        &self.groups[usize::from(id.0)]
    }

    pub fn groups_of(&self, node: NodeId) -> impl Iterator<Item = &Group> {
        self.groups.iter().filter(move |group| group.members.contains(&node))
    }

    /// The catalog, and then the decision groups.
    pub fn coordinator_groups(&self) -> &[Group] {
        &self.groups[..=self.decision_groups().len()]
    }

    pub fn decision_groups(&self) -> &[Group] {
        &self.groups[1..=self.file.decision_groups.len()]
    }

    pub fn shards(&self) -> &[Group] {
        &self.groups[1 + self.file.decision_groups.len()..]
    }

    pub fn decision_group_of(&self, id: TxnId) -> GroupId {
        let groups = self.decision_groups();
        groups[(xxh3_64(&id.to_bytes()) % groups.len() as u64) as usize].id
    }

    pub fn stores(&self) -> &[Store] {
        &self.stores
    }

    pub fn store_named(&self, name: &str) -> Option<&Store> {
        self.stores.iter().find(|store| store.name == name)
    }
}

struct Builder<'a> {
    nodes: BTreeMap<&'a str, NodeId>,
    groups: Vec<Group>,
}

impl<'a> Builder<'a> {
    fn new(entries: &'a [NodeEntry]) -> Result<Self, Invalid> {
        let mut nodes = BTreeMap::new();
        for (index, NodeEntry { name, .. }) in entries.iter().enumerate() {
            let id = u16::try_from(index).map_err(|_| Invalid::new("node", "lists too many"))?;
            if !is_plain(name) || nodes.insert(name.as_str(), NodeId(id)).is_some() {
                return Err(Invalid::new("name", NAME_RULE).within("node", index));
            }
        }
        Ok(Self { nodes, groups: Vec::new() })
    }

    fn add(&mut self, name: String, kind: GroupKind, names: &Members) -> Result<GroupId, Invalid> {
        let invalid = |problem: String| Invalid::new(format!("group {name}"), problem);
        if !is_plain(&name) || self.groups.iter().any(|group| group.name == name) {
            return Err(invalid(format!("its store's name {NAME_RULE}")));
        }
        let is_shard = matches!(kind, GroupKind::Shard { .. });
        let mut members = Vec::new();
        for member in names {
            let node = self.nodes.get(member.as_str());
            let node = *node.ok_or_else(|| invalid(format!("there is no node `{member}`")))?;
            let taken = is_shard && self.groups.iter().any(|group| group.members.contains(&node));
            if taken || members.contains(&node) {
                return Err(invalid(format!("node `{member}` already holds a replica")));
            }
            members.push(node);
        }
        let sizes = if is_shard { "three" } else { "three, or five to twelve" };
        let members = Membership::new(&members).filter(|it| !is_shard || it.len() == 3);
        let members = members.ok_or_else(|| invalid(format!("must have {sizes} members")))?;
        let id = u16::try_from(self.groups.len()).map_err(|_| invalid("is one too many".into()))?;
        self.groups.push(Group { id: GroupId(id), name, kind, members });
        Ok(GroupId(id))
    }
}

const NAME_RULE: &str = "must be unique, and made of letters, digits, `-` and `_`";

/// Names end up in paths and certificates.
fn is_plain(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-' || b == b'_')
}
