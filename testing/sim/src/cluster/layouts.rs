//! Changes of layout: what the server does about them, and what every one must satisfy.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::layout::NodeRecord;
use ledgerline_model::status::ReplicaStatus;
use ledgerline_model::{NodeId, Timestamp, Topology};

use super::{Cluster, Host, Local};
use crate::trace;

pub(super) struct Layouts {
    /// Every one that any node has had.
    by_version: BTreeMap<Timestamp, Arc<Topology>>,
    /// That of each node's own cluster file.
    firsts: BTreeMap<NodeId, Arc<Topology>>,
}

impl Layouts {
    pub fn new(first: &Arc<Topology>) -> Self {
        let firsts = first.nodes().map(|node| (node, first.clone())).collect();
        Self { by_version: [(first.version(), first.clone())].into(), firsts }
    }

    pub fn first_of(&self, node: NodeId) -> Arc<Topology> {
        self.firsts[&node].clone()
    }
}

impl Cluster {
    /// That by which the node's API would plan a request.
    pub fn topology_of(&mut self, node: NodeId) -> Arc<Topology> {
        let own = self.process(node).map(|process| process.topology().clone());
        own.unwrap_or_else(|| self.topology.clone())
    }

    /// `None` unless the node answers, and has opened every replica that the latest layout gives it.
    pub fn all_replicas(&mut self, node: NodeId) -> Option<Vec<ReplicaStatus>> {
        let replicas = self.status(node)?.replicas;
        (replicas.len() == self.topology.groups_of(node).count()).then_some(replicas)
    }

    pub(super) fn follow_layout(&mut self, node: NodeId, topology: Arc<Topology>) {
        trace!(self.now, "{node} has layout {}", topology.version());
        let known = self.layouts.by_version.entry(topology.version()).or_insert(topology.clone());
        assert_eq!(known.layout(), topology.layout(), "two layouts have one version");
        if topology.version() > self.topology.version() {
            let follows = topology.extends(&self.topology);
            assert!(follows || self.has_lost_data, "a layout undoes an earlier one");
            self.topology = topology.clone();
            self.start_new_hosts();
        }
        self.host(node).layout = Some(topology);
    }

    pub(super) fn open_again(&mut self, node: NodeId) {
        let is_spare = self.topology_of(node).groups_of(node).next().is_none();
        assert!(is_spare || self.has_lost_data, "node {node} restarts for a layout");
        self.crash(node);
        self.schedule(node, self.now, Local::Start);
    }

    /// Its disk goes back to any earlier layout, or to none.
    pub(super) fn perhaps_lose_layouts(&mut self, node: NodeId) {
        if let Some(kept) = self.host(node).layout.clone()
            && self.dice.bool()
        {
            let earlier = self.layouts.by_version.range(..kept.version());
            let earlier = self.dice.pick(&Vec::from_iter(earlier.map(|it| it.1.clone())));
            trace!(self.now, "{node} goes back to layout {}", earlier.version());
            self.host(node).layout = Some(earlier).filter(|it| it.version() > Timestamp::default());
        }
    }

    fn start_new_hosts(&mut self) {
        let latest = self.topology.clone();
        let added = latest.layout().nodes[latest.file().nodes.len()..].iter();
        let file =
            ClusterFile { spares: added.map(NodeRecord::entry).collect(), ..latest.file().clone() };
        let first =
            Arc::new(Topology::new(file).expect("it is valid").with_limits(*latest.limits()));
        for node in latest.nodes().skip(self.hosts.len()) {
            self.layouts.firsts.insert(node, first.clone());
            self.hosts.push(Host::default());
            self.network.add_node();
            self.schedule(node, self.now, Local::Start);
        }
    }
}
