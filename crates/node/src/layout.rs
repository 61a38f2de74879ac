//! Taking up a later layout, and opening and closing the replicas that it gives to this node or takes away.

use std::{sync::Arc, time::Duration};

use ledgerline_model::{GroupId, NodeId, Timestamp, Topology};
use ledgerline_protocol::{LayoutMark, Tuning};
use ledgerline_replica::Replica;
use ledgerline_storage::Fault;

use crate::{Chore, NewTopology, Node, Output, Role};

/// Nodes call again within a second.
const STRANGERS_COUNT_FOR: Duration = Duration::from_secs(10);

impl Node {
    /// To be called after each turn's output has been carried out.
    pub fn take_chores(&mut self) -> Vec<Chore> {
        let visits = self.bequests.visits.drain(..).map(Chore::Visit);
        visits.chain(self.holdings.take_chores(&self.topology, self.now)).collect()
    }

    /// The result of a [`Chore::Open`]. To be called before [`Self::set_clock`].
    pub fn handle_opened(&mut self, group: GroupId, replica: Option<Replica>) {
        self.holdings.note_done(group);
        self.holdings.look_again();
        let Some(replica) = replica.filter(|it| is_held(&self.topology, self.me, it)) else {
            return;
        };
        tracing::info!(group = self.topology.group(group).name, "opened a replica");
        if let Role::Coordinator(coordinator) = &mut self.role {
            coordinator.add_replica(replica);
        } else {
            let (tuning, life) = (self.tuning.clone(), self.holdings.rng.u64(..));
            self.role = Role::store(replica, &self.topology, self.me, tuning, life);
        }
        self.update_replicas();
    }

    /// For each of its replicas, since more of them may share the budget than at its start.
    pub fn set_memory(&mut self, share: &Tuning) {
        self.role.replicas().for_each(|it| it.set_memory(share));
    }

    /// A node of this cluster has called, which this node's layout lacks.
    pub fn handle_forgotten_node(&mut self, its_layout: LayoutMark) {
        if its_layout.version > self.topology.version() {
            self.handle_stranger();
        }
        if let Role::Coordinator(coordinator) = &mut self.role {
            self.layout_news.note_forgotten(its_layout);
            coordinator.handle_forgotten_node(its_layout);
        }
    }

    /// The driver has listened for such nodes for so long while the logs were read, and has kept their calls for the first turn.
    pub fn note_early_listening(&mut self, listened: Duration) {
        if let Role::Coordinator(coordinator) = &mut self.role {
            coordinator.note_early_listening(listened);
        }
    }

    /// A peer has said where it listens. Coordinators place replicas, and every node tells each of them.
    pub fn handle_address(&mut self, node: NodeId, peer: &str) {
        if self.topology.is_coordinator(self.me) {
            self.layout_news.note_address(node, peer, &self.topology);
        }
    }

    /// Somebody has called who may be such a node, but cannot prove it.
    pub fn handle_stranger(&mut self) {
        self.stranger_called = Some(self.now);
        self.layout_news.second_hand.note_call(self.now);
    }

    /// Whether another machine runs this node too. The two would displace each other for as long as both ran.
    pub fn has_a_living_twin(&mut self) -> bool {
        // Only one group decides, or each machine could lose in another, and both give way.
        match &mut self.role {
            Role::Coordinator(it) => it.first_replica().is_some_and(Replica::has_a_living_twin),
            other => other.shard().is_some_and(|it| it.has_a_living_twin()),
        }
    }

    /// Whether its cluster seems to run elsewhere, on hosts that this node has never heard of.
    pub(crate) fn may_have_successors(&self) -> bool {
        self.topology.version() == Timestamp::default()
            && self.stranger_called.is_some_and(|at| self.now - at < STRANGERS_COUNT_FOR)
    }

    /// Takes up any later layout that a coordinator has sent, or that the catalog has applied here.
    pub(crate) fn follow_layout(&mut self, output: &mut Output) -> Result<(), Fault> {
        if let Role::Coordinator(coordinator) = &self.role
            && let Some(logged) = coordinator.logged_layout()
        {
            self.layout_news.offer(logged, &self.topology);
        }
        if let Some(topology) = self.layout_news.take_later() {
            let needs_new_node = !topology.extends(&self.topology) || !topology.has_node(self.me);
            if !needs_new_node {
                // What was said under the earlier layout is about the shards that nodes held in that one.
                while self.dispatch(output)? {}
                self.layout_news.bid_farewell(&self.topology, &topology, &mut self.outbox);
                self.set_topology(topology.clone());
            }
            output.topology = Some(NewTopology { topology, needs_new_node });
        }
        self.layout_news.tell(&self.topology, self.now, &mut self.outbox);
        Ok(())
    }

    pub(crate) fn close(&mut self, group: GroupId) {
        tracing::warn!(
            group = self.topology.group(group).name,
            "this node holds the replica no longer"
        );
        self.abandon_borrowers(group);
        self.role.drop_replica(group);
        self.holdings.look_again();
        self.abandon_digest(group);
    }

    fn set_topology(&mut self, topology: Arc<Topology>) {
        let lost = self.role.replicas().filter(|it| !is_held(&topology, self.me, it));
        Vec::from_iter(lost.map(|it| it.group())).into_iter().for_each(|group| self.leave(group));
        self.placement.set_topology(topology.clone());
        match &mut self.role {
            Role::Coordinator(coordinator) => coordinator.set_topology(topology.clone()),
            Role::Store(shard) => shard.set_topology(topology.clone()),
            Role::Spare => {}
        }
        self.topology = topology;
        self.holdings.look_again();
        self.update_replicas();
    }

    fn update_replicas(&mut self) {
        for replica in self.role.replicas() {
            replica.set_layout(&self.topology);
            replica.take_ranks(&self.topology);
            replica.look_for_another_home(&self.topology);
            replica.set_leaving(self.topology.is_leaving(self.me));
            if self.is_drained {
                replica.drain();
            }
        }
    }
}

fn is_held(topology: &Topology, node: NodeId, replica: &Replica) -> bool {
    let tenure = topology.find_group(replica.group()).and_then(|group| group.tenure_of(node));
    tenure.is_some_and(|it| it.since == replica.tenure())
}
