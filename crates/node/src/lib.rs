//! One node as a pure state machine: its replicas and, on a coordinator, its gateway.
//!
//! A driver (the server, or the simulator) repeats one *turn*: it passes in whatever has arrived
//! through the `handle_*` methods, calls [`Node::turn`], and carries out the [`Output`]. The more
//! arrives in a turn, the larger every batch becomes.
#![allow(unused_variables)]

use std::{sync::Arc, time::Duration};

use ledgerline_model::{Group, GroupId, NodeId, Topology};
use ledgerline_protocol::{Clock, Moment, Request, RequestId, Response, Tuning};
use ledgerline_storage::{Disk, Fault, Job};

/// Encoded with `ledgerline_protocol::codec`.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Message;

/// What a job returns.
pub struct Done;

/// The work that a turn leaves for the driver, which drains these vectors.
#[derive(Default)]
pub struct Output {
    /// Never to this node itself. They may be lost, repeated or reordered.
    pub messages: Vec<(NodeId, Message)>,
    pub responses: Vec<(RequestId, Response)>,
    /// Each result goes to [`Node::handle_done`].
    pub jobs: Vec<(GroupId, Job<Done>)>,
}

pub struct Node;

impl Node {
    /// Recovers each replica from its own directory. `seed` must differ on every start.
    pub fn open(
        topology: Arc<Topology>,
        me: NodeId,
        tuning: Tuning,
        seed: u64,
        clock: Clock,
        disk_of: impl FnMut(&Group) -> Arc<dyn Disk>,
    ) -> Result<Self, Fault> {
        todo!()
    }

    /// Begins a turn.
    pub fn set_clock(&mut self, clock: Clock) {
        todo!()
    }

    /// `from` is who the transport knows the sender to be. A message that this sender has no
    /// business sending is dropped.
    pub fn handle_message(&mut self, from: NodeId, message: Message) -> Result<(), Fault> {
        todo!()
    }

    pub fn handle_request(
        &mut self,
        id: RequestId,
        request: Request,
        timeout: Duration,
    ) -> Result<(), Fault> {
        todo!()
    }

    pub fn handle_done(&mut self, group: GroupId, done: Done) -> Result<(), Fault> {
        todo!()
    }

    /// A hint that the peer's process is gone: its connection was closed or refused. It only
    /// makes an election start sooner, so it may be wrong.
    pub fn handle_peer_gone(&mut self, peer: NodeId) {
        todo!()
    }

    /// Ends a turn, and returns when the next is due even if nothing arrives.
    ///
    /// After a [`Fault`] from any method, the node and its output must be dropped.
    pub fn turn(&mut self, output: &mut Output) -> Result<Moment, Fault> {
        todo!()
    }
}
