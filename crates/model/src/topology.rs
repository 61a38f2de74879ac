//! A [`Layout`], checked and indexed, with the cluster file's settings: who holds a partition, and who
//! decides an id.
//!
//! A topology never changes. A running node replaces its own with a later one.

use std::{collections::BTreeMap, sync::Arc};

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::{ClusterFile, Members, NodeEntry};
use crate::layout::{Layout, Pool, SLOTS};
use crate::{
    ByGroup, ByNode, Group, GroupId, Invalid, Limits, NodeId, StoreKind, Timestamp, TxnId,
};

#[derive(Clone, Debug)]
pub struct Topology {
    origin: Origin,
    layout: Layout,
    /// Where each group is among the layout's.
    positions: ByGroup<Option<u16>>,
    /// The catalog, and then the decision groups.
    coordinator_groups: Vec<Group>,
    shards: Vec<Group>,
    stores: Vec<Store>,
    nodes: ByNode<(NodeEntry, Pool)>,
    coordinators: Vec<NodeId>,
}

/// What all of a cluster's topologies have in common.
#[derive(Clone, Debug)]
struct Origin {
    file: Arc<ClusterFile>,
    fingerprint: u64,
    /// How many groups the first layout has.
    groups: u16,
    limits: Limits,
}

#[derive(Clone, Debug)]
pub struct Store {
    pub name: String,
    pub kind: StoreKind,
    /// It gets no requests yet.
    pub is_forming: bool,
    /// In the order of their slots.
    pub shards: Vec<GroupId>,
    /// Where each one's slots end.
    ends: Vec<u16>,
}

pub fn partition_hash(partition: &str) -> u64 {
    xxh3_64(partition.as_bytes())
}

impl Store {
    pub fn shard_of(&self, partition: &str) -> GroupId {
        let slot = (partition_hash(partition) % u64::from(SLOTS)) as u16;
        self.shards[self.ends.partition_point(|&end| end <= slot)]
    }
}

impl Topology {
    pub const CATALOG: GroupId = GroupId(0);

    /// With the first layout.
    pub fn new(file: ClusterFile) -> Result<Self, Invalid> {
        file.retention.check()?;
        let layout = Layout::first(&file)?;
        let (fingerprint, groups) = (fingerprint(&file), layout.groups.len() as u16);
        Self::of(Origin { file: file.into(), fingerprint, groups, limits: Limits::DEFAULT }, layout)
    }

    /// The same cluster, with another of its layouts. The cluster file has the say on where its own nodes are,
    /// since an operator who moves one edits that.
    pub fn with_layout(&self, mut layout: Layout) -> Result<Self, Invalid> {
        let listed = BTreeMap::from_iter(self.file().all_nodes().map(|it| (&it.name, it)));
        for node in &mut layout.nodes {
            if let Some(&entry) = listed.get(&node.name) {
                let NodeEntry { peer, api, zone, .. } = entry.clone();
                (node.peer, node.api, node.zone) = (peer, api, zone.or(node.zone.take()));
            }
        }
        Self::of(self.origin.clone(), layout)
    }

    fn of(origin: Origin, layout: Layout) -> Result<Self, Invalid> {
        layout.check()?;
        let (shards, coordinator_groups): (Vec<_>, Vec<_>) =
            layout.groups.iter().cloned().partition(|group| group.store().is_some());
        let mut coordinators = Vec::from_iter(coordinator_groups.iter().flat_map(|it| it.members));
        coordinators.sort();
        coordinators.dedup();
        let stores = layout.stores.iter().enumerate().map(|(store, record)| {
            let own = shards.iter().filter(|shard| shard.store() == Some(store));
            let mut own = Vec::from_iter(own.map(|shard| (shard.slots.end, shard.id)));
            own.sort_unstable();
            let (ends, shards) = own.into_iter().unzip();
            Store {
                name: record.name.clone(),
                kind: record.kind,
                is_forming: record.is_forming,
                shards,
                ends,
            }
        });
        Ok(Self {
            positions: layout.groups.iter().map(|it| it.id).zip((0..).map(Some)).collect(),
            nodes: layout.nodes.iter().map(|it| (it.id, (it.entry(), it.pool))).collect(),
            stores: stores.collect(),
            origin,
            layout,
            coordinator_groups,
            shards,
            coordinators,
        })
    }

    /// For the simulator. The cluster file cannot set limits, so servers always have the defaults.
    pub fn with_limits(self, limits: Limits) -> Self {
        Self { origin: Origin { limits, ..self.origin }, ..self }
    }

    pub fn limits(&self) -> &Limits {
        &self.origin.limits
    }

    /// Its nodes, groups and stores are those of the first layout.
    pub fn file(&self) -> &ClusterFile {
        &self.origin.file
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn version(&self) -> Timestamp {
        self.layout.version
    }

    /// Whether it has all of the earlier one's nodes and groups, and only adds store nodes and shards.
    pub fn extends(&self, earlier: &Self) -> bool {
        earlier.layout.nodes.iter().all(|node| self.node(node.id).name == node.name)
            && earlier.groups().iter().all(|group| self.find_group(group.id) == Some(group))
            && earlier.coordinator_groups == self.coordinator_groups
    }

    /// In a secure cluster, the certificates of all who may have issued a node's, in PEM.
    pub fn authority(&self) -> Option<String> {
        let security = self.file().security.as_ref()?;
        let added =
            self.layout.authorities.iter().filter(|it| it.root_token == security.root_token);
        Some(added.fold(security.authority.clone(), |all, it| all + "\n" + &it.certificate))
    }

    /// A constant of the cluster. It covers the id and the first layout, without addresses or spares.
    pub fn fingerprint(&self) -> u64 {
        self.origin.fingerprint
    }

    /// What a replica's directory records of whose it is.
    pub fn describe_replica(&self, group: &Group, node: NodeId) -> String {
        self.describe_replica_of(&group.name, node)
    }

    /// The same, for a group that this layout may lack.
    pub fn describe_replica_of(&self, group: &str, node: NodeId) -> String {
        let (node, layout) = (&self.node(node).name, self.fingerprint());
        format!("{group} of {node} in cluster layout {layout:016x}")
    }

    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        Vec::from_iter(self.layout.nodes.iter().map(|node| node.id)).into_iter()
    }

    pub fn has_node(&self, id: NodeId) -> bool {
        self.layout.nodes.binary_search_by_key(&id, |node| node.id).is_ok()
    }

    /// Whether some cluster files may lack the node.
    pub fn is_added(&self, id: NodeId) -> bool {
        usize::from(id.0) >= self.file().nodes.len()
    }

    pub fn node(&self, id: NodeId) -> &NodeEntry {
        &self.nodes[id].0
    }

    pub fn pool_of(&self, id: NodeId) -> Pool {
        self.nodes[id].1
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.layout.nodes.iter().find(|node| node.name == name).map(|node| node.id)
    }

    /// The members of the catalog and of the decision groups. Each takes any request.
    pub fn coordinators(&self) -> &[NodeId] {
        &self.coordinators
    }

    pub fn is_coordinator(&self, node: NodeId) -> bool {
        self.coordinators.binary_search(&node).is_ok()
    }

    /// In the order of their numbers, which are not positions here.
    pub fn groups(&self) -> &[Group] {
        &self.layout.groups
    }

    /// For a number that comes from a message or a log, and so may be of a later layout.
    pub fn find_group(&self, id: GroupId) -> Option<&Group> {
        self.positions[id].map(|at| &self.layout.groups[usize::from(at)])
    }

    pub fn group(&self, id: GroupId) -> &Group {
        self.find_group(id).expect("the group is in the layout")
    }

    pub fn groups_of(&self, node: NodeId) -> impl Iterator<Item = &Group> {
        self.groups().iter().filter(move |group| group.members.contains(&node))
    }

    /// It holds a value for each group of the first layout. A replicated state begins with that, and so is
    /// alike on every replica, whichever layout its node has.
    pub fn by_first_groups<T: Default>(&self) -> ByGroup<T> {
        (0..self.origin.groups).map(|number| (GroupId(number), T::default())).collect()
    }

    /// The catalog, and then the decision groups.
    pub fn coordinator_groups(&self) -> &[Group] {
        &self.coordinator_groups
    }

    pub fn decision_groups(&self) -> &[Group] {
        &self.coordinator_groups[1..]
    }

    pub fn shards(&self) -> &[Group] {
        &self.shards
    }

    /// Whether the group is a shard whose store gets no requests yet.
    pub fn is_forming(&self, group: &Group) -> bool {
        group.store().is_some_and(|store| self.stores[store].is_forming)
    }

    pub fn spares(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|&node| self.pool_of(node) == Pool::Spare)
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

/// Directories record it, so it must never change for a given cluster. That is why it spells out
/// what it covers: a new field of the cluster file stays out of it.
fn fingerprint(file: &ClusterFile) -> u64 {
    #[derive(Serialize)]
    struct Covered<'a> {
        name: &'a str,
        r#type: StoreKind,
        shards: &'a [Members],
    }
    let ClusterFile { id, catalog, decision_groups, stores, nodes, .. } = file;
    let stores = Vec::from_iter(stores.iter().map(|it| Covered {
        name: &it.name,
        r#type: it.kind,
        shards: &it.shards,
    }));
    let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
    let agreed = serde_json::to_vec(&(id, catalog, decision_groups, stores, names));
    xxh3_64(&agreed.expect("plain data"))
}
