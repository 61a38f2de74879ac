//! Which coordinator a call goes to.
//!
//! Any coordinator forwards, so a wrong choice costs a hop and never an answer. A leader that is
//! cut off from its group may still call itself leader, so the client believes the majority.
//!
//! An id that has been sent is tied to its decision group. A new one is not, and neither is a read.
//! Those keep away from a group that has no leader, or whose leader is cut off, or silent or slow for this client.
//! Of the other groups, only the first few are *open*: as many as the coordinators
//! name. New work goes to the open group where it would wait least in the client, and of those to the one with the fewest
//! calls outstanding. So a leader on a slower machine gets less, and one that stops answering gets nothing more long before anyone suspects it.
//!
//! Any coordinator would give a read the same answer. A busy leader would make it wait for a wave, in the commits' window.
//! So reads go to a *spare*, which leads neither an open group nor the catalog, if there is one. All clients choose the
//! same, so that reads still go to the shards together. `journal/a-flood-of-reads.md` has the measurements.

use std::sync::Arc;

use ledgerline_model::{ByGroup, Group, GroupId, NodeId, Topology};
use ledgerline_proto::pb;
use tokio::sync::watch;

use crate::reach::Reach;
use crate::{backlog::Kind, by_route::ByRoute, call::Call};

/// A leader is slow if it lags twice as much as most leaders, and this many sweeps more. That is
/// 40 to 60 ms, about what makes the cluster itself move a leader.
const LAG_MARGIN: u32 = 3;
/// A further spare is woken only when those before it have so many calls out. Guessed.
const CALLS_PER_SPARE: usize = 64;

/// What the driver tells the callers.
pub struct Guide {
    /// With the latest layout that the driver has fetched.
    pub topology: Arc<Topology>,
    pub leaders: ByGroup<Option<NodeId>>,
    /// The decision group for new ids.
    pub next: GroupId,
    pub reader: Route,
}

impl Guide {
    /// Before any coordinator has spoken.
    pub fn new(topology: &Arc<Topology>) -> Self {
        let next = fastrand::choice(topology.decision_groups()).expect("there is one").id;
        Self {
            topology: topology.clone(),
            leaders: ByGroup::default(),
            next,
            reader: Route::Leader(next),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Of a decision group.
    Leader(GroupId),
    /// For a read, which goes to a leader instead if that coordinator fails.
    Spare(NodeId),
    Via(NodeId),
}

impl Route {
    /// Those whose calls keep to a window.
    pub fn paced_in(topology: &Topology) -> impl Iterator<Item = Self> {
        let leaders = topology.decision_groups().iter().map(|it| Self::Leader(it.id));
        leaders.chain(topology.coordinators().iter().copied().map(Self::Spare))
    }
}

pub struct Routes {
    topology: Arc<Topology>,
    /// Coordinators go by their position here. One that has been removed keeps its place.
    nodes: Vec<NodeId>,
    /// Who leads each group, by each coordinator's word.
    views: Vec<Vec<Option<NodeId>>>,
    trusted: Vec<bool>,
    reach: Reach,
    /// How often a coordinator has ceased to be trusted.
    losses: u64,
    lags: Vec<u32>,
    /// How many groups are open, by each coordinator's word. Zero if it has not said.
    needed: Vec<usize>,
    /// How many decision groups take new ids, by the word of the coordinator that named the most, and which that was.
    in_use: (usize, usize),
    /// For the catalog and each decision group.
    targets: ByGroup<usize>,
    /// The decision groups that are fit for new work. There is at least one.
    fit: Vec<GroupId>,
    /// The coordinators that are fit for reads, and do not lead the catalog. The last are the least likely to lead.
    fit_readers: Vec<NodeId>,
    guide: watch::Sender<Guide>,
}

impl Routes {
    pub fn new(topology: Arc<Topology>, guide: watch::Sender<Guide>) -> Self {
        let (nodes, views, trusted, lags, needed, targets, fit) = Default::default();
        let (first, in_use) = (topology.clone(), (topology.decision_groups_at(0).len(), 0));
        let mut routes = Self {
            topology,
            nodes,
            views,
            trusted,
            reach: Reach::default(),
            losses: 0,
            lags,
            needed,
            in_use,
            targets,
            fit,
            fit_readers: Vec::new(),
            guide,
        };
        routes.set_topology(first);
        routes
    }

    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// Returns the coordinators that are new, which take the next positions.
    pub fn set_topology(&mut self, topology: Arc<Topology>) -> &[NodeId] {
        let (known, last) = (self.nodes.len(), self.nodes.last().copied());
        self.nodes.extend(topology.coordinators().iter().filter(|&&node| Some(node) > last));
        let count = self.nodes.len();
        self.views.resize(count, Vec::new());
        self.trusted.resize(count, true);
        self.lags.resize(count, 0);
        self.needed.resize(count, 0);
        self.guide.send_modify(|guide| guide.topology = topology.clone());
        self.topology = topology;
        self.choose();
        &self.nodes[known..]
    }

    /// A coordinator that names a leader which this layout does not put in its group, or more groups.
    pub fn has_later_layout(&self) -> Option<NodeId> {
        let is_strange = |view: &[Option<NodeId>], group: &Group| matches!(view.get(usize::from(group.id.0)), Some(Some(it)) if !group.members.contains(it));
        let groups = self.topology.coordinator_groups();
        let at = self.views.iter().position(|view| groups.iter().any(|it| is_strange(view, it)));
        let (in_use, teller) = self.in_use;
        let has_more = in_use > self.topology.decision_groups_at(u64::MAX).len();
        at.or(has_more.then_some(teller)).map(|at| self.nodes[at])
    }

    pub fn losses(&self) -> u64 {
        self.losses
    }

    pub fn any_trusted(&self) -> Option<NodeId> {
        let trusted = Vec::from_iter((0..self.nodes.len()).filter(|&at| self.trusted[at]));
        fastrand::choice(trusted).map(|at| self.nodes[at])
    }

    pub fn target(&self, route: Route) -> usize {
        match route {
            Route::Leader(group) => self.targets[group],
            Route::Spare(node) if !self.serves(self.position(node)) => self.targets[self.fit[0]],
            Route::Spare(node) | Route::Via(node) => self.position(node),
        }
    }

    /// A read needs no decision group, so it need not stay with a leader that is cut off.
    pub fn target_of(&self, call: &Call) -> usize {
        match (call.kind(), call.route) {
            (Kind::Read, Route::Leader(_) | Route::Spare(_)) => {
                self.reach.stand_in_for(self.target(call.route))
            }
            (_, route) => self.target(route),
        }
    }

    pub fn hear(&mut self, coordinator: usize, leaders: pb::Leaders) {
        self.reach.note(coordinator, Some(&leaders));
        let in_use = leaders.decision_groups.len();
        if in_use >= self.in_use.0
            && std::mem::replace(&mut self.in_use, (in_use, coordinator)).0 < in_use
        {
            self.choose();
        }
        self.set_needed(coordinator, leaders.open_groups as usize);
        self.set_view(coordinator, leaders.into());
    }

    pub fn sweep(&mut self) {
        if self.reach.sweep() {
            self.choose();
        }
    }

    pub fn set_view(&mut self, coordinator: usize, view: Vec<Option<NodeId>>) {
        if self.views[coordinator] != view {
            self.views[coordinator] = view;
            self.choose();
        }
    }

    pub fn set_trusted(&mut self, coordinator: usize, trusted: bool) {
        if self.trusted[coordinator] != trusted {
            self.trusted[coordinator] = trusted;
            self.losses += u64::from(!trusted);
            self.views[coordinator].clear();
            self.reach.note(coordinator, None);
            self.needed[coordinator] = 0;
            self.choose();
        }
    }

    pub fn set_lag(&mut self, coordinator: usize, lag: u32) {
        if std::mem::replace(&mut self.lags[coordinator], lag) != lag {
            self.choose();
        }
    }

    pub fn set_needed(&mut self, coordinator: usize, groups: usize) {
        self.needed[coordinator] = groups;
    }

    /// Picks the group for new work. `ahead` says behind how many calls it would wait in the client. Those that tie take turns.
    pub fn steer(&self, outstanding: &ByRoute<usize>, ahead: impl Fn(Route) -> usize) {
        let open = self.open_groups();
        let is_spare = |&node: &NodeId| open.iter().all(|&it| self.nodes[self.targets[it]] != node);
        let spares = self.fit_readers.iter().copied().rev().filter(is_spare).take(open.len());
        let spares = spares.map(Route::Spare);
        let spare = (spares.clone().find(|&it| outstanding[it] < CALLS_PER_SPARE))
            .or_else(|| spares.min_by_key(|&it| outstanding[it]));
        self.guide.send_modify(|guide| {
            let rank = |&group: &GroupId| {
                let route = Route::Leader(group);
                (ahead(route), outstanding[route], group <= guide.next)
            };
            guide.next = open.iter().copied().min_by_key(rank).expect("there is one");
            guide.reader = spare.unwrap_or(Route::Leader(guide.next));
        });
    }

    /// By most coordinators' word, since one of release 0.4 names all whenever a group has kept it waiting.
    fn needed(&self) -> Option<usize> {
        let mut named = Vec::from_iter(self.needed.iter().copied().filter(|&it| it > 0));
        named.sort_unstable();
        named.get(named.len() / 2).copied()
    }

    /// Nothing opens more, neither full windows nor an election: if the shards or a disk are the limit, each group only adds load.
    fn open_groups(&self) -> &[GroupId] {
        self.needed().and_then(|needed| self.fit.get(..needed)).unwrap_or(&self.fit)
    }

    fn choose(&mut self) {
        let groups = self.topology.groups();
        let leaders = ByGroup::from_iter(groups.iter().map(|it| (it.id, self.most_named(it))));
        let on_coordinators = self.topology.coordinator_groups();
        let targets = on_coordinators.iter().map(|group| {
            let leader = leaders[group.id];
            let line = self.topology.ranks().line(group);
            let candidates = leader.iter().chain(&*line).chain(self.topology.coordinators());
            let trusted =
                candidates.map(|&node| self.position(node)).filter(|&at| self.trusted[at]);
            // One that names no leader may be cut off from it, and nobody relays.
            let is_cut_off = |&at: &usize| {
                let named = self.views[at].get(usize::from(group.id.0));
                leader.is_some_and(|it| self.position(it) != at && named == Some(&None))
            };
            let target = trusted.min_by_key(is_cut_off);
            (group.id, target.unwrap_or_else(|| self.position(line[0])))
        });
        self.targets = targets.collect();
        let slow;
        (self.fit, slow) = self.fit_groups(&leaders);
        self.fit_readers = self.fit_readers(&leaders, slow);
        self.guide.send_modify(|guide| {
            guide.leaders = leaders;
            guide.next = *self.fit.iter().find(|&&it| it == guide.next).unwrap_or(&self.fit[0]);
            if !matches!(guide.reader, Route::Spare(node) if self.fit_readers.contains(&node)) {
                guide.reader = Route::Leader(guide.next);
            }
        });
    }

    /// Leaders are compared only with each other, so that none is avoided when all are busy. The open ones may be
    /// as slow as the best of them, or a crowded machine would have new work go round all the idle groups.
    /// Also returns the lag from which a coordinator is slow.
    fn fit_groups(&self, leaders: &ByGroup<Option<NodeId>>) -> (Vec<GroupId>, u32) {
        let lag_of = |group: &Group| {
            let leader = self.position(leaders[group.id]?);
            self.serves(leader).then_some((self.lags[leader], group.id))
        };
        let groups = self.topology.decision_groups_at(u64::MAX).iter().take(self.in_use.0);
        let led = Vec::from_iter(groups.clone().filter_map(lag_of));
        let mut sorted = led.clone();
        sorted.sort_unstable();
        let Some(&(usual, _)) = sorted.get(sorted.len() / 2) else {
            // A leader that is only silent here is likelier to serve than one that nobody knows of.
            let is_one_named = groups.clone().any(|it| leaders[it.id].is_some());
            let likeliest = groups.filter(|it| leaders[it.id].is_some() || !is_one_named);
            return (likeliest.map(|group| group.id).collect(), 0);
        };
        let open = led.iter().take(self.needed().unwrap_or(led.len()));
        let usual = open.map(|&(lag, _)| lag).min().map_or(usual, |best| best.max(usual));
        let slow = 2 * usual + LAG_MARGIN;
        (led.into_iter().filter(|&(lag, _)| lag < slow).map(|(_, group)| group).collect(), slow)
    }

    /// Each read takes a timestamp from the catalog's leader. A zone that leads no group may be a distant region.
    fn fit_readers(&self, leaders: &ByGroup<Option<NodeId>>, slow: u32) -> Vec<NodeId> {
        let Some(catalog) = leaders[Topology::CATALOG] else { return Vec::new() };
        let zone = |node| &self.topology.node(node).zone;
        let is_fit = |&node: &NodeId| {
            let at = self.position(node);
            node != catalog
                && self.views[at].first() == Some(&Some(catalog))
                && self.serves(at)
                && self.lags[at] < slow
                && !self.topology.is_leaving(node)
                && self.fit.iter().filter_map(|&it| leaders[it]).any(|it| zone(it) == zone(node))
        };
        self.topology.coordinators().iter().copied().filter(is_fit).collect()
    }

    fn serves(&self, coordinator: usize) -> bool {
        self.trusted[coordinator] && !self.reach.is_cut_off(coordinator)
    }

    fn most_named(&self, group: &Group) -> Option<NodeId> {
        let named = || self.views.iter().filter_map(|view| *view.get(usize::from(group.id.0))?);
        let votes = group.members.map(|node| (named().filter(|&n| n == node).count(), node));
        votes.into_iter().max().filter(|(count, _)| *count > 0).map(|(_, node)| node)
    }

    fn position(&self, node: NodeId) -> usize {
        self.nodes.binary_search(&node).expect("it is a coordinator")
    }
}

#[cfg(test)]
pub mod tests {
    use ledgerline_model::cluster::{ClusterFile, NodeEntry};

    use super::*;

    /// Four coordinators, the first three of them a decision group.
    pub fn topology() -> Arc<Topology> {
        let node = |name: &str| NodeEntry {
            name: name.into(),
            peer: "".into(),
            api: "".into(),
            zone: None,
        };
        let file = ClusterFile {
            spares: Vec::new(),
            spare_coordinators: Vec::new(),
            first_version: Default::default(),
            restore: None,
            homes: Vec::new(),
            old_disks: None,
            registrars: Vec::new(),
            shared_hosts: None,
            security: None,
            id: "test".into(),
            retention: Default::default(),
            catalog: ["d", "a", "b"].map(String::from).into(),
            decision_groups: vec![["a", "b", "c"].map(String::from).into()],
            stores: Vec::new(),
            nodes: ["a", "b", "c", "d"].map(node).into(),
        };
        Arc::new(Topology::new(file).unwrap())
    }

    pub fn guide() -> watch::Sender<Guide> {
        watch::Sender::new(Guide::new(&topology()))
    }

    fn commits(counts: [usize; 5]) -> ByRoute<usize> {
        ByRoute { leaders: counts.to_vec().into(), ..ByRoute::default() }
    }

    #[test]
    fn new_work_avoids_a_group_whose_leader_is_missing_silent_or_slower_than_most() {
        let mut file = topology().file().clone();
        let group = |first: usize| {
            (0..3).map(|seat: usize| file.nodes[(first + seat) % 4].name.clone()).collect()
        };
        file.decision_groups = (0..4).map(group).collect();
        let guide = guide();
        let mut routes = Routes::new(Arc::new(Topology::new(file).unwrap()), guide.clone());
        let open = |routes: &Routes| {
            let turns =
                (0..4).map(|_| (routes.steer(&commits([0; 5]), |_| 0), guide.borrow().next.0).1);
            Vec::from_iter(std::collections::BTreeSet::from_iter(turns))
        };
        assert_eq!(open(&routes), [1, 2, 3, 4], "nothing is known yet");

        let mut view = [3, 0, 1, 2, 3].map(|node| Some(NodeId(node)));
        routes.set_view(0, view.into());
        routes.set_lag(1, LAG_MARGIN);
        assert_eq!(open(&routes), [1, 3, 4]);
        (0..4).for_each(|coordinator| routes.set_lag(coordinator, 20 + coordinator as u32));
        assert_eq!(open(&routes), [1, 2, 3, 4], "all are busy");

        view[3] = None;
        routes.set_view(0, view.into());
        routes.set_trusted(3, false);
        assert_eq!(open(&routes), [1, 2]);
        routes.steer(&commits([0, 9, 8, 0, 0]), |_| 0);
        routes.steer(&commits([0, 9, 8, 0, 0]), |_| 0);
        assert_eq!(guide.borrow().next.0, 2, "it has fewer calls outstanding");

        routes.set_view(0, [Some(NodeId(3)), None, None, None, Some(NodeId(3))].into());
        assert_eq!(open(&routes), [4], "its leader is silent, but the others have none");
    }

    #[test]
    fn new_work_keeps_to_as_many_groups_as_are_needed_whoever_leads_them() {
        let mut file = topology().file().clone();
        let group = |first: usize| {
            (0..3).map(|seat: usize| file.nodes[(first + seat) % 4].name.clone()).collect()
        };
        file.decision_groups = (0..4).map(group).collect();
        let guide = guide();
        let mut routes = Routes::new(Arc::new(Topology::new(file).unwrap()), guide.clone());
        // The later a group, the fewer calls it has, so the last open one is chosen.
        let last_open = |routes: &Routes| {
            routes.steer(&commits([0, 9, 8, 7, 6]), |_| 0);
            guide.borrow().next.0
        };
        let led_by = |nodes: [u16; 5]| nodes.map(|node| Some(NodeId(node))).into();
        routes.set_view(2, led_by([3, 0, 1, 2, 3]));
        routes.set_needed(2, 2);
        assert_eq!(last_open(&routes), 2);

        routes.set_needed(3, 3);
        assert_eq!(last_open(&routes), 3, "of two words the higher counts");
        routes.set_needed(1, 2);
        assert_eq!(last_open(&routes), 2, "but one is outvoted by two");
        routes.set_needed(1, 0);
        routes.set_trusted(3, false);
        assert_eq!(last_open(&routes), 2, "or ends when its giver falls silent");

        routes.set_lag(1, LAG_MARGIN);
        assert_eq!(last_open(&routes), 3, "a leader is slow");
        routes.set_lag(1, 0);
        assert_eq!(last_open(&routes), 2);
        routes.set_view(2, led_by([3, 1, 1, 2, 3]));
        assert_eq!(last_open(&routes), 2, "two have one leader");
    }

    #[test]
    fn new_work_stays_with_the_open_groups_when_all_of_those_are_slow() {
        let mut file = topology().file().clone();
        let (first, others) = (file.nodes[0].clone(), ["e", "f"].map(String::from));
        file.nodes.extend(others.map(|name| NodeEntry { name, ..first.clone() }));
        let group = |first: usize| {
            (0..3).map(|seat: usize| file.nodes[(first + seat) % 6].name.clone()).collect()
        };
        file.decision_groups = (0..6).map(group).collect();
        let mut routes = Routes::new(Arc::new(Topology::new(file).unwrap()), guide());
        routes.set_view(2, [3, 0, 1, 2, 3, 4, 5].map(|node| Some(NodeId(node))).into());
        routes.set_needed(2, 2);
        let open_after_lag_of = |coordinator| {
            routes.set_lag(coordinator, 5 * LAG_MARGIN);
            Vec::from_iter(routes.open_groups().iter().map(|it| it.0))
        };
        assert_eq!([0, 1].map(open_after_lag_of), [[2, 3], [1, 2]]);
    }

    #[test]
    fn reads_go_to_the_last_coordinator_that_leads_nothing_busy_and_is_near_quick_and_well() {
        let mut file = topology().file().clone();
        let (first, others) = (file.nodes[0].clone(), ["e", "f", "g"].map(String::from));
        file.nodes.extend(others.map(|name| NodeEntry { name, ..first.clone() }));
        file.nodes.iter_mut().for_each(|it| it.zone = Some("home".into()));
        file.nodes[6].zone = Some("far".into());
        let names = Vec::from_iter(file.nodes.iter().map(|it| it.name.clone()));
        (file.catalog, file.decision_groups) = (names.clone(), vec![names; 2]);
        let guide = guide();
        let mut routes = Routes::new(Arc::new(Topology::new(file).unwrap()), guide.clone());
        (0..7).for_each(|at| routes.set_view(at, [5, 0, 1].map(|it| Some(NodeId(it))).into()));
        routes.set_needed(0, 2);
        let reader = |routes: &Routes| {
            routes.steer(&commits([0, 9, 8, 0, 0]), |_| 0);
            guide.borrow().reader
        };
        let [spare, leader] = [Route::Spare(NodeId(4)), Route::Leader(GroupId(2))];
        assert_eq!(reader(&routes), spare, "6 is far away, and 5 leads the catalog");
        let floods = [[0, 63], [0, 64], [9_000, 8_000]].map(|[third, fourth]| {
            let nodes = vec![0, 0, 0, third, fourth].into();
            routes.steer(&ByRoute { nodes, ..ByRoute::default() }, |_| 0);
            guide.borrow().reader
        });
        assert_eq!(floods, [spare, Route::Spare(NodeId(3)), spare], "as many as groups are open");

        routes.set_lag(4, LAG_MARGIN);
        assert_eq!(reader(&routes), Route::Spare(NodeId(3)));
        assert_eq!(routes.target(spare), 4, "a slow one keeps the reads that it has");
        routes.set_view(3, vec![None; 3]);
        assert_eq!(reader(&routes), Route::Spare(NodeId(2)), "3 knows no catalog");

        routes.set_trusted(2, false);
        assert_eq!(guide.borrow().reader, leader, "a silent one is left at once");
        assert_eq!((reader(&routes), routes.target(Route::Spare(NodeId(2)))), (leader, 0));
    }

    #[test]
    fn calls_for_a_leader_that_is_out_of_reach_go_through_someone_who_hears_from_it() {
        let mut routes = Routes::new(topology(), guide());
        routes.set_trusted(0, false);
        for (coordinator, leader) in [(1, None), (2, None), (3, Some(NodeId(0)))] {
            routes.set_view(coordinator, vec![None, leader]);
        }
        assert_eq!(routes.target(Route::Leader(GroupId(1))), 3);
    }

    #[test]
    fn calls_go_to_the_leader_that_most_name_or_else_to_anyone_alive() {
        let mut routes = Routes::new(topology(), guide());
        let (route, led_by) = (Route::Leader(GroupId(1)), |node| vec![None, Some(NodeId(node))]);
        assert_eq!(routes.target(route), 0, "the first member leads when all is well");

        for (coordinator, leader) in [(0, 0), (1, 2), (2, 2)] {
            routes.set_view(coordinator, led_by(leader));
        }
        assert_eq!(routes.target(route), 2, "a deposed leader is outvoted");

        for (dead, next) in [(2, 0), (0, 1), (1, 3)] {
            routes.set_trusted(dead, false);
            assert_eq!(routes.target(route), next);
        }
        assert_eq!(routes.target(Route::Via(NodeId(1))), 1);
    }
}
