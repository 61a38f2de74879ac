//! A [`Layout`], checked and indexed, with the cluster file's settings: who holds a partition, and who
//! decides an id.
//!
//! A topology never changes. A running node replaces its own with a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::{ClusterFile, Members, NodeEntry, host_in, is_host_and_port};
use crate::layout::{Layout, Lineage, NodeRecord, Pool, Ranks, SLOTS};
use crate::{ByGroup, ByNode, Group, GroupId, Invalid, Limits, NodeId, StoreKind, Timestamp};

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
    lineage: Lineage,
    ranks: Ranks,
    nodes: ByNode<(NodeEntry, Pool)>,
    coordinators: Vec<NodeId>,
    states: ByNode<NodeState>,
}

/// It is small, because every message consults it.
#[derive(Clone, Copy, Debug, Default)]
struct NodeState {
    shard: Option<GroupId>,
    holds_a_member: bool,
    has_served: bool,
    is_leaving: bool,
}

/// What a topology passes on to the next, whatever the layout.
#[derive(Clone, Debug)]
struct Origin {
    file: Arc<ClusterFile>,
    fingerprint: u64,
    name: String,
    /// How many groups the first layout has.
    groups: u16,
    /// The file's nodes that are in no group and are no spares. No server starts one.
    unused: Vec<NodeId>,
    is_one_machine: bool,
    /// Where nodes have [said](Topology::with_address) that they are. The file may be older than that.
    machines: BTreeMap<NodeId, String>,
    limits: Limits,
}

#[derive(Clone, Debug)]
pub struct Store {
    pub name: String,
    pub kind: StoreKind,
    /// It gets no requests yet.
    pub is_forming: bool,
    /// Those that own its slots, in the order of those.
    pub shards: Vec<GroupId>,
    /// Where each one's slots end.
    ends: Vec<u16>,
}

pub fn partition_hash(partition: &str) -> u64 {
    xxh3_64(partition.as_bytes())
}

impl Store {
    pub fn shard_of(&self, partition: &str) -> GroupId {
        self.shard_at((partition_hash(partition) % u64::from(SLOTS)) as u16)
    }

    pub fn shard_for(&self, query: &crate::Query) -> GroupId {
        match query.as_store_scan() {
            Some(scan) => self.shard_at(scan.cursor().slot()),
            None => self.shard_of(query.partition()),
        }
    }

    fn shard_at(&self, slot: u16) -> GroupId {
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
        let states = states_of(&layout);
        let listed = layout.nodes[..file.nodes.len()].iter().map(|node| node.id);
        let unused = listed.filter(|&node| !states[node].holds_a_member).collect();
        let catalog = file.nodes.iter().filter(|node| file.catalog.contains(&node.name));
        let is_one_machine = BTreeSet::from_iter(catalog.map(NodeEntry::host)).len() == 1;
        let (file, limits, machines) = (file.into(), Limits::DEFAULT, BTreeMap::new());
        let name = format!("{fingerprint:016x}");
        let origin =
            Origin { file, fingerprint, name, groups, unused, is_one_machine, machines, limits };
        Self::of(origin, layout).and_then(|it| it.file().check_registrars().map(|()| it))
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

    /// With a node's own word for its peer address. `None` unless that is on another [machine](Self::machine_of).
    pub fn with_address(&self, id: NodeId, peer: &str) -> Option<Self> {
        let host = host_in(peer);
        (self.has_node(id) && is_host_and_port(peer) && host != self.machine_of(id)).then(|| {
            let mut moved = self.clone();
            moved.origin.machines.insert(id, host.into());
            moved
        })
    }

    fn of(origin: Origin, layout: Layout) -> Result<Self, Invalid> {
        layout.check()?;
        let shards =
            Vec::from_iter(layout.groups.iter().filter(|it| it.store().is_some()).cloned());
        let coordinator_groups = layout.coordinator_groups().cloned().collect();
        let pool = layout.nodes.iter().filter(|node| node.pool == Pool::Coordinators);
        let coordinators = pool.map(|it| it.id).filter(|it| !origin.unused.contains(it)).collect();
        let lineage = Lineage::of(&layout);
        let stores = layout.stores.iter().enumerate().map(|(store, record)| {
            let own = shards.iter().filter(|shard| shard.store() == Some(store));
            let own = own.filter(|shard| lineage.owns_its_slots(shard.id));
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
            states: states_of(&layout),
            lineage,
            ranks: Ranks::of(&layout),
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

    /// Whether a cursor or a snapshot that is above a `fresh` timestamp is of another restore, which drew later terms.
    pub fn is_of_another_restore(&self, given: Timestamp, fresh: Timestamp) -> bool {
        self.file().restore.is_some() && given.term() > fresh.term()
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn version(&self) -> Timestamp {
        self.layout.version
    }

    /// Whether it can have come from the earlier one: every number means the same, and no tenure or succession has been undone.
    pub fn extends(&self, earlier: &Self) -> bool {
        let continues = |old: &Group, new: &Group| {
            (&old.name, old.kind, &old.slots) == (&new.name, new.kind, &new.slots)
                && old.members.len() == new.members.len()
                && (0..old.members.len()).all(|at| {
                    let (before, after) = (old.tenure(at).since, new.tenure(at).since);
                    before < after || before == after && old.members[at] == new.members[at]
                })
        };
        earlier.layout.nodes.iter().all(|node| self.node(node.id).name == node.name)
            && earlier.layout.growths.len() <= self.layout.growths.len()
            && self.layout.growths.iter().zip(&earlier.layout.growths).all(|(a, b)| a.continues(b))
            && earlier
                .groups()
                .iter()
                .all(|old| self.recall_group(old.id).is_some_and(|new| continues(old, new)))
            && earlier.layout.retired.iter().all(|old| self.find_group(old.id).is_none())
            && earlier
                .shards
                .iter()
                .all(|old| !earlier.lineage.is_replaced(old.id) || self.lineage.is_replaced(old.id))
    }

    /// In a secure cluster, the certificates of all who may have issued a node's, in PEM.
    pub fn authority(&self) -> Option<String> {
        Some(self.with_added_authorities(self.file().security.as_ref()?.authority.clone()))
    }

    /// `first`, and then the certificates of those who have issued added hosts' keys.
    pub fn with_added_authorities(&self, first: String) -> String {
        let root_token = self.file().security.as_ref().map(|security| &security.root_token);
        let added = self.layout.authorities.iter().filter(|it| Some(&it.root_token) == root_token);
        added.fold(first, |all, it| all + "\n" + &it.certificate)
    }

    /// A constant of the cluster. It covers the id and the first layout, without addresses or spares.
    pub fn fingerprint(&self) -> u64 {
        self.origin.fingerprint
    }

    /// How clients and nodes name this cluster to each other.
    pub fn cluster_name(&self) -> String {
        self.origin.name.clone()
    }

    /// The file that [clients are sent](ClusterFile::for_clients) lacks some of what the name is made from.
    pub fn with_cluster_name(self, name: &str) -> Self {
        Self { origin: Origin { name: name.into(), ..self.origin }, ..self }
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
        let present = self.layout.nodes.iter().filter(|node| node.pool != Pool::Removed);
        Vec::from_iter(present.map(|node| node.id)).into_iter()
    }

    pub fn has_node(&self, id: NodeId) -> bool {
        self.layout.nodes.binary_search_by_key(&id, |node| node.id).is_ok()
            && self.pool_of(id) != Pool::Removed
    }

    /// As in [`NodeRecord`], like the next.
    pub fn is_leaving(&self, id: NodeId) -> bool {
        self.states[id].is_leaving
    }

    pub fn has_served(&self, id: NodeId) -> bool {
        self.states[id].has_served
    }

    /// No two replicas of a group share one. In a cluster that was made on one machine, each node counts as a host.
    pub fn host_of(&self, id: NodeId) -> &str {
        if self.origin.is_one_machine { &self.node(id).name } else { self.machine_of(id) }
    }

    /// The host at which the node last said that it listens, or else its entry's. A store node's word may be false.
    pub fn machine_of(&self, id: NodeId) -> &str {
        self.origin.machines.get(&id).map_or_else(|| self.node(id).host(), String::as_str)
    }

    /// The one that a store node holds a member of.
    pub fn shard_of(&self, id: NodeId) -> Option<GroupId> {
        self.states[id].shard
    }

    pub fn is_idle(&self, id: NodeId) -> bool {
        !self.states[id].holds_a_member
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
        let named = self.layout.nodes.iter().find(|node| node.name == name);
        named.filter(|node| node.pool != Pool::Removed).map(|node| node.id)
    }

    pub fn has_removed(&self, name: &str) -> bool {
        self.layout.nodes.iter().any(|node| node.name == name && node.pool == Pool::Removed)
    }

    /// Those that hold members of the catalog and of the decision groups, or may be given some. Each takes any request.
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

    /// The same, but it also finds a retired shard, whose nodes may hold others by now.
    pub fn recall_group(&self, id: GroupId) -> Option<&Group> {
        self.find_group(id).or_else(|| self.layout.retired.iter().find(|it| it.id == id))
    }

    pub fn group(&self, id: GroupId) -> &Group {
        self.recall_group(id).expect("the group is in the layout")
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub fn ranks(&self) -> &Ranks {
        &self.ranks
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

    /// Without those that have [yet to join](Layout::has_yet_to_join). More can come, and only last.
    pub fn decision_groups(&self) -> &[Group] {
        &self.coordinator_groups[1..]
    }

    /// With the parents and the heirs of the successions that are under way.
    pub fn shards(&self) -> &[Group] {
        &self.shards
    }

    /// Whether the group is a new one that gets no requests yet.
    pub fn is_forming(&self, group: &Group) -> bool {
        group.store().is_some_and(|store| self.stores[store].is_forming)
            || self.lineage.is_waiting(group.id)
            || self.layout.has_yet_to_join(group.id)
    }

    /// The store nodes that hold no shard. Some may be for one store only.
    pub fn spares(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|&node| self.is_idle(node) && self.pool_of(node) != Pool::Coordinators)
    }

    pub fn stores(&self) -> &[Store] {
        &self.stores
    }

    pub fn store_named(&self, name: &str) -> Option<&Store> {
        self.stores.iter().find(|store| store.name == name)
    }
}

fn states_of(layout: &Layout) -> ByNode<NodeState> {
    let mut states = ByNode::default();
    for &NodeRecord { id, has_served, is_leaving, .. } in &layout.nodes {
        states[id] = NodeState { has_served, is_leaving, ..NodeState::default() };
    }
    for group in &layout.groups {
        for node in group.members {
            states[node].shard = group.store().map(|_| group.id);
            states[node].holds_a_member = true;
        }
    }
    states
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
    let mut agreed =
        serde_json::to_vec(&(id, catalog, decision_groups, stores, names)).expect("plain data");
    // Until the layout first changes, nothing else says which version is active.
    if !file.first_version.is_first() {
        agreed.extend(file.first_version.0.to_be_bytes());
    }
    // An edit would have no effect on a layout that has been logged, and its author would rely on it.
    agreed.extend(file.old_disks);
    agreed.extend(file.registrars.iter().flat_map(|it| it.bytes().chain([0xff])));
    agreed.extend(file.restore.iter().flat_map(|it| it.bytes()));
    xxh3_64(&agreed)
}
