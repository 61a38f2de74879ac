//! The hosts that belong to one store, whose team the other stores may not trust.
//!
//! Such a host has no coordinator, and the cluster file has put that store on it, and beside no other anywhere. What its spares have been
//! given since does not count, or the first of them to be used would claim a host that was added for all.
//!
//! `init` may put a store apart by chance, so it notes in the file that the hosts are shared. Any edit of their addresses voids
//! that, so the catalog logs it first. It then holds for as long as the same nodes are together, wherever that is.

use std::collections::{BTreeMap, BTreeSet};

use super::{ClusterVersion, Layout, Pool};
use crate::{NodeId, Topology, cluster::ClusterFile, partition_hash};

/// The file's note, and a hash of which of its nodes share a host.
fn lasting_note(file: &ClusterFile) -> Option<String> {
    let mut firsts = BTreeMap::new();
    let fellows = file.nodes.iter().map(|it| *firsts.entry(it.host()).or_insert(&*it.name));
    let together = partition_hash(&Vec::from_iter(fellows).join(" "));
    Some(format!("{} {together:016x}", file.shared_hosts.as_ref()?))
}

impl Topology {
    /// The layout with the file's note, if it lacks that, and some store would have hosts of its own without it.
    pub fn with_shared_hosts_logged(&self) -> Option<Layout> {
        let (file, layout) = (self.file(), self.layout());
        let is_due = layout.shared_hosts.is_none()
            && layout.versions.active >= ClusterVersion::LOGGED_SHARED_HOSTS
            && file.shared_hosts.as_ref().is_some_and(|it| *it == file.placement())
            && Owners::without_a_note(self).stores.values().any(Option::is_some);
        is_due.then(|| Layout { shared_hosts: lasting_note(file), ..layout.clone() })
    }
}

pub struct Owners<'a> {
    topology: &'a Topology,
    /// By host. `None` if it is shared.
    stores: BTreeMap<&'a str, Option<usize>>,
}

impl<'a> Owners<'a> {
    pub fn of(topology: &'a Topology) -> Self {
        let file = topology.file();
        let is_logged = || topology.layout().shared_hosts == lasting_note(file);
        if file
            .shared_hosts
            .as_ref()
            .is_some_and(|it| it == "all" || *it == file.placement() || is_logged())
        {
            return Self { topology, stores: BTreeMap::new() };
        }
        Self::without_a_note(topology)
    }

    fn without_a_note(topology: &'a Topology) -> Self {
        let file = topology.file();
        let coordinators = topology.coordinators().iter();
        let mut stores =
            BTreeMap::from_iter(coordinators.map(|&it| (topology.machine_of(it), None)));
        let mut moves = Vec::new();
        let (mut first_stores, mut mixed) = (BTreeMap::new(), BTreeSet::new());
        for (store, entry) in file.stores.iter().enumerate() {
            let names = BTreeSet::from_iter(entry.shards.iter().flatten());
            for node in file.nodes.iter().filter(|it| names.contains(&it.name)) {
                let machine = topology.node_named(&node.name).map(|it| topology.machine_of(it));
                moves.extend(machine.filter(|&it| it != node.host()).map(|it| (it, store)));
                let first = *first_stores.entry(node.host()).or_insert(store);
                if first != store {
                    mixed.extend([first, store]);
                }
            }
        }
        // A store node's word on where it is can make a host its store's own, and never makes one shared.
        for (host, store) in
            first_stores.into_iter().chain(moves).filter(|it| !mixed.contains(&it.1))
        {
            stores.entry(host).or_insert(Some(store));
        }
        Self { topology, stores }
    }

    /// Whether the node is in no store's pool, and on a host that this store may use. `None` is a new store.
    pub fn is_spare_for(&self, node: NodeId, store: Option<usize>) -> bool {
        let hosts = [self.topology.node(node).host(), self.topology.machine_of(node)];
        let mut owners = hosts.into_iter().filter_map(|it| *self.stores.get(it)?);
        self.topology.pool_of(node) == Pool::Spare && owners.all(|it| Some(it) == store)
    }
}
