//! Which node a member may move to, and which of those is best.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Pool, owners::Owners};
use crate::{ByNode, Group, GroupId, GroupKind, NodeId, Topology};

/// At a time, so that a host's disk and link have room for its other work (guessed).
const COPIES_PER_HOST: usize = 2;
/// A decision leader drives every commit of its group. It counts as this many followers, as it does in `init`.
const DECISION_LEADER_LOAD: usize = 3;

/// What a move may do to the group's spread over zones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Zones {
    /// The group could then spare the member's zone.
    Sparable,
    /// Or else the member stays in its zone.
    NoWorse,
    Any,
}

impl Zones {
    pub fn allow(self, topology: &Topology, group: &Group, member: usize, to: NodeId) -> bool {
        let (from, zone) = (group.members[member], &topology.node(to).zone);
        let others = group.members.into_iter().filter(|&it| it != from);
        others.filter(|&it| topology.node(it).zone == *zone).count()
            < group.members.quorums().spare()
            || self == Self::NoWorse && topology.node(from).zone == *zone
            || self == Self::Any
    }

    /// The member's first host, if the cluster may have zones that nobody has named. The first cluster files
    /// were laid out by zone and recorded none, so their own placing is the only one that is known to be safe.
    pub fn only_safe_host<'a>(
        topology: &'a Topology,
        group: &Group,
        member: usize,
    ) -> Option<&'a str> {
        let file = topology.file();
        if !file.first_version.is_first() || file.nodes.iter().any(|it| it.zone.is_some()) {
            return None;
        }
        let shards = file.stores.iter().flat_map(|store| &store.shards);
        let mut groups = [&file.catalog].into_iter().chain(&file.decision_groups).chain(shards);
        let first = topology.node_named(&groups.nth(group.id.0.into())?[member])?;
        let host = topology.machine_of(first);
        // One machine is in one zone.
        (topology.host_of(first) == host && !topology.is_leaving(first)).then_some(host)
    }

    /// Whether the member has left [that](Self::only_safe_host).
    pub fn has_strayed(topology: &Topology, group: &Group, member: usize) -> bool {
        Self::only_safe_host(topology, group, member)
            .is_some_and(|it| it != topology.host_of(group.members[member]))
    }
}

pub struct Homes<'a> {
    topology: &'a Topology,
    /// The coordinators and the spares that answer and are staying.
    coordinators: Vec<NodeId>,
    spares: Vec<NodeId>,
    /// The group for which a former holder still keeps its files.
    kept: ByNode<Option<GroupId>>,
    load: ByNode<usize>,
    hosts: BTreeMap<&'a str, Host>,
    owners: Owners<'a>,
}

#[derive(Default)]
struct Host {
    load: usize,
    copies: usize,
    spares: usize,
}

fn load_of(group: &Group, member: usize) -> usize {
    if group.kind == GroupKind::Decision && member == 0 { DECISION_LEADER_LOAD } else { 1 }
}

impl<'a> Homes<'a> {
    pub fn new(topology: &'a Topology, answers: impl Fn(NodeId) -> bool) -> Self {
        let is_fit = |&node: &NodeId| answers(node) && !topology.is_leaving(node);
        let coordinators = topology.coordinators().iter().copied().filter(is_fit).collect();
        let spares = Vec::from_iter(topology.spares().filter(is_fit));
        let (kept, load, hosts) = Default::default();
        let owners = Owners::of(topology);
        let mut homes =
            Self { topology, coordinators, spares: spares.clone(), kept, load, hosts, owners };
        spares.into_iter().for_each(|node| homes.host(node).spares += 1);
        for group in topology.groups() {
            group.predecessors().for_each(|node| homes.kept[node] = Some(group.id));
            for (member, node) in group.members.into_iter().enumerate() {
                homes.load[node] += load_of(group, member);
                homes.host(node).load += load_of(group, member);
                homes.host(node).copies +=
                    usize::from(group.tenure(member).is_new && is_fit(&node));
            }
        }
        homes
    }

    pub fn without(mut self, nodes: &BTreeSet<NodeId>) -> Self {
        self.coordinators.retain(|it| !nodes.contains(it));
        self.spares.retain(|it| !nodes.contains(it));
        self
    }

    /// The nodes that could hold the member.
    pub fn best_first(&self, group: &Group, member: usize, zones: Zones) -> Vec<NodeId> {
        let topology = self.topology;
        let others = group.members.into_iter().filter(|&it| it != group.members[member]);
        let taken = Vec::from_iter(others.map(|node| topology.host_of(node)));
        let pool = if group.store().is_some() { &self.spares } else { &self.coordinators };
        let is_free = |node| {
            group.store().is_none_or(|store| {
                (self.owners.is_spare_for(node, Some(store))
                    || topology.pool_of(node) == Pool::Store(store))
                    && self.kept[node].is_none_or(|it| it == group.id)
            })
        };
        let mut fit = Vec::from_iter(pool.iter().copied().filter(|&node| {
            !group.members.contains(&node)
                && is_free(node)
                && zones.allow(topology, group, member, node)
                && !taken.contains(&topology.host_of(node))
        }));
        fit.sort_by_cached_key(|&node| {
            let host = self.hosts.get(topology.host_of(node));
            // To take from the host that has most spares leaves the widest choice for the next move.
            let of_host = host.map(|it| (Reverse(group.store().map(|_| it.spares)), it.load));
            let crowds_a_zone = !Zones::Sparable.allow(topology, group, member, node);
            (
                crowds_a_zone,
                self.changes_home(group, member, node),
                topology.pool_of(node) == Pool::Spare,
                self.load[node],
                of_host,
            )
        });
        fit
    }

    pub fn can_copy(&self, to: NodeId) -> bool {
        self.hosts.get(self.topology.host_of(to)).is_none_or(|it| it.copies < COPIES_PER_HOST)
    }

    /// Whether any replica on that node's host is new.
    pub fn is_copying(&self, to: NodeId) -> bool {
        self.hosts.get(self.topology.host_of(to)).is_some_and(|it| it.copies > 0)
    }

    /// Each such move lowers the sum of the loads' squares, so they come to an end.
    pub fn is_fairer(&self, group: &Group, member: usize, to: NodeId) -> bool {
        self.load[to] + load_of(group, member) < self.load[group.members[member]]
            && !self.changes_home(group, member, to)
    }

    /// A member had better stay in its zone if leaders have [homes](super::Ranks), so that each keeps its replicas.
    fn changes_home(&self, group: &Group, member: usize, to: NodeId) -> bool {
        let ranks = self.topology.ranks();
        ranks.home_of(to) != ranks.home_of(group.members[member])
    }

    pub fn note_move(&mut self, group: &Group, member: usize, to: NodeId) {
        let (from, load) = (group.members[member], load_of(group, member));
        self.load[from] -= load;
        self.load[to] += load;
        self.host(from).load -= load;
        self.spares.retain(|&it| it != to);
        let host = self.host(to);
        host.load += load;
        host.copies += 1;
        host.spares -= usize::from(group.store().is_some());
    }

    fn host(&mut self, node: NodeId) -> &mut Host {
        self.hosts.entry(self.topology.host_of(node)).or_default()
    }
}
