//! Changes of layout: what the server does about them, and what every one must satisfy.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::layout::NodeRecord;
use ledgerline_model::status::ReplicaStatus;
use ledgerline_model::{Group, GroupId, NodeId, Timestamp, Topology};
use ledgerline_node::Chore;
use ledgerline_storage::tenure;

use super::{Cluster, Doubt, Host, Local};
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

    /// Those that any node has had.
    pub fn every_topology(&self) -> impl Iterator<Item = &Topology> {
        self.layouts.by_version.values().map(Arc::as_ref)
    }

    /// `None` unless the node answers, and has opened every replica that the latest layout gives it.
    pub fn all_replicas(&mut self, node: NodeId) -> Option<Vec<ReplicaStatus>> {
        let replicas = self.status(node)?.replicas;
        let has_all = replicas.len() == self.topology.groups_of(node).count();
        (has_all && replicas.iter().all(|it| self.is_present_holder(node, it.group)))
            .then_some(replicas)
    }

    /// Whether the node runs with the tenure that the latest layout gives it.
    pub(super) fn is_present_holder(&mut self, node: NodeId, group: GroupId) -> bool {
        let since = |it: &Topology| Some(it.find_group(group)?.tenure_of(node)?.since);
        since(&self.topology_of(node)).is_some_and(|own| Some(own) == since(&self.topology))
    }

    pub(super) fn schedule_chores(&mut self, node: NodeId, count: usize) {
        for _ in 0..count {
            let at = self.now + self.dice.within(self.pace.background) + self.host(node).disk_delay;
            self.schedule(node, at, Local::Chore);
        }
    }

    pub(super) fn do_chore(&mut self, node: NodeId) {
        let host = &mut self.hosts[usize::from(node.0)];
        let Some(process) = host.process.as_mut().filter(|_| !host.paused) else { return };
        let watch = process.watch.clone();
        let mount = |group| host.drive.mount(group, watch.clone());
        match process.chores.pop_front() {
            Some(Chore::Open(vacancy)) => {
                let group = vacancy.group;
                trace!(self.now, "{node} opens its replica of group {group}");
                // On a full disk a server's chore waits for room, as its jobs do.
                host.drive.state().has_job_waited = Some(false);
                let opened = vacancy.open(mount(group), self.tuning.clone());
                host.drive.state().has_job_waited = None;
                match opened {
                    Ok(replica) => process.handle_opened(group, replica),
                    Err(fault) => return self.stop(node, Some(fault)),
                }
            }
            Some(Chore::Visit(visit)) => {
                let disk = mount(visit.group);
                match visit.run(&disk) {
                    Ok(visited) => process.handle_visited(visited),
                    Err(fault) => return self.stop(node, Some(fault)),
                }
            }
            Some(Chore::Tidy(mut groups)) => {
                groups.retain(|group| host.drive.state().directories.contains_key(&group.id));
                let ended =
                    groups.iter().map(|it| tenure::end_if_released(&*mount(it.id), it, node));
                if let Err(error) = ended.collect::<Result<Vec<_>, _>>() {
                    return self.stop(node, Some(error.into()));
                }
            }
            None => {}
        }
        self.wake(node, self.now);
    }

    pub(super) fn follow_layout(&mut self, node: NodeId, topology: Arc<Topology>) {
        trace!(self.now, "{node} has layout {}", topology.version());
        let known = self.layouts.by_version.entry(topology.version()).or_insert(topology.clone());
        assert_eq!(known.layout(), topology.layout(), "two layouts have one version");
        if topology.version() > self.topology.version() {
            let follows = topology.extends(&self.topology);
            assert!(follows || self.has_lost_data, "a layout undoes an earlier one");
            let earlier = std::mem::replace(&mut self.topology, topology.clone());
            self.start_new_hosts();
            self.doubt_newcomers(&earlier);
        }
        self.host(node).layout = Some(topology);
    }

    pub(super) fn open_again(&mut self, node: NodeId) {
        let is_spare = self.topology_of(node).is_idle(node) || !self.topology.has_node(node);
        assert!(is_spare || self.has_lost_data, "node {node} restarts for a layout");
        self.crash(node);
        self.schedule(node, self.now, Local::Start);
    }

    /// The same, but a coordinator has synced any layout that allows more old disks.
    pub(super) fn perhaps_lose_unsynced_layouts(&mut self, node: NodeId) {
        let kept = self.host(node).layout.clone();
        self.perhaps_lose_layouts(node);
        let left = self.host(node).layout.clone().unwrap_or_else(|| self.layouts.first_of(node));
        if let Some(kept) = kept
            && kept.is_coordinator(node)
            && kept.layout().allows_more_old_disks_than(left.layout())
        {
            self.host(node).layout = Some(kept);
        }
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

    fn doubt_newcomers(&mut self, earlier: &Topology) {
        for group in self.topology.clone().groups() {
            for (node, tenure) in group.members.into_iter().zip(&group.tenures) {
                if tenure.since > earlier.version() {
                    self.note_replacement(earlier, group, node);
                    trace!(self.now, "{node} is given a member of group {}: {tenure:?}", group.id);
                    self.harmed_groups.insert(group.id);
                    let host = self.host(node);
                    host.doubt(group.id, Doubt::New);
                    host.was_sound.remove(&group.id);
                    host.gone_back.remove(&group.id);
                    host.marks.remove(&group.id);
                }
            }
        }
    }

    /// The member of a running node that is leaving moves only once the others have its trail, and so is no loss.
    fn note_replacement(&mut self, earlier: &Topology, group: &Group, newcomer: NodeId) {
        let Some((before, seat)) = earlier.find_group(group.id).zip(group.member_of(newcomer))
        else {
            return;
        };
        let former = before.members[seat];
        if !(earlier.is_leaving(former) && self.host(former).is_up() && !self.host(former).paused) {
            self.note_harm_in(before, former, false);
        }
    }

    fn start_new_hosts(&mut self) {
        let latest = self.topology.clone();
        let added = latest.layout().nodes[latest.file().nodes.len()..].iter();
        let file =
            ClusterFile { spares: added.map(NodeRecord::entry).collect(), ..latest.file().clone() };
        let first =
            Arc::new(Topology::new(file).expect("it is valid").with_limits(*latest.limits()));
        for node in latest.layout().nodes.iter().skip(self.hosts.len()).map(|it| it.id) {
            self.layouts.firsts.insert(node, first.clone());
            self.hosts.push(Host::default());
            self.network.add_node();
            self.schedule(node, self.now, Local::Start);
        }
    }
}
