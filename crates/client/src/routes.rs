//! Which coordinator a call goes to.
//!
//! Any coordinator forwards, so a wrong choice costs a hop and never an answer. A leader that is
//! cut off from its group may still call itself leader, so the client believes the majority.

use std::sync::Arc;

use ledgerline_model::{Group, GroupId, NodeId, Topology};
use tokio::sync::watch;

#[derive(Clone, Copy, Debug)]
pub enum Route {
    /// Of a decision group.
    Leader(GroupId),
    Via(NodeId),
}

/// Coordinators go by their position in [`Topology::coordinators`].
pub struct Routes {
    topology: Arc<Topology>,
    /// Who leads each group, by each coordinator's word.
    views: Vec<Vec<Option<NodeId>>>,
    trusted: Vec<bool>,
    /// For the catalog and each decision group.
    targets: Vec<usize>,
    leaders: watch::Sender<Vec<Option<NodeId>>>,
}

impl Routes {
    pub fn new(topology: Arc<Topology>, leaders: watch::Sender<Vec<Option<NodeId>>>) -> Self {
        let count = topology.coordinators().len();
        let (views, trusted) = (vec![Vec::new(); count], vec![true; count]);
        let mut routes = Self { topology, views, trusted, targets: Vec::new(), leaders };
        routes.choose();
        routes
    }

    pub fn target(&self, route: Route) -> usize {
        match route {
            Route::Leader(group) => self.targets[usize::from(group.0)],
            Route::Via(node) => self.position(node),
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
            self.views[coordinator].clear();
            self.choose();
        }
    }

    fn choose(&mut self) {
        let groups = self.topology.groups();
        let leaders: Vec<_> = groups.iter().map(|group| self.most_named(group)).collect();
        let on_coordinators = self.topology.coordinator_groups();
        let targets = on_coordinators.iter().zip(&leaders).map(|(group, leader)| {
            let candidates =
                leader.iter().chain(&*group.members).chain(self.topology.coordinators());
            let trusted = candidates.map(|&node| self.position(node)).find(|&at| self.trusted[at]);
            trusted.unwrap_or_else(|| self.position(group.members[0]))
        });
        self.targets = targets.collect();
        self.leaders.send_replace(leaders);
    }

    fn most_named(&self, group: &Group) -> Option<NodeId> {
        let named = || self.views.iter().filter_map(|view| *view.get(usize::from(group.id.0))?);
        let votes = group.members.map(|node| (named().filter(|&n| n == node).count(), node));
        votes.into_iter().max().filter(|(count, _)| *count > 0).map(|(_, node)| node)
    }

    fn position(&self, node: NodeId) -> usize {
        self.topology.coordinators().binary_search(&node).expect("it is a coordinator")
    }
}

#[cfg(test)]
pub mod tests {
    use ledgerline_model::cluster::{ClusterFile, NodeEntry};

    use super::*;

    /// Four coordinators, the first three of them a decision group.
    pub fn topology() -> Arc<Topology> {
        let node = |name: &str| NodeEntry { name: name.into(), peer: "".into(), api: "".into() };
        let file = ClusterFile {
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

    #[test]
    fn calls_go_to_the_leader_that_most_name_or_else_to_anyone_alive() {
        let mut routes = Routes::new(topology(), watch::channel(Vec::new()).0);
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
