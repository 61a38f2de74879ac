//! The core thread's way to its peers, whichever thread serves the sockets.
//!
//! A shard's leader has a few peers and short turns, so a second thread would only add wake-ups. A
//! decision leader writes to every shard, and that takes as long as all the rest of its work.
//! `journal/a-thread-for-the-network.md` has the measurements.

use std::{io, net::TcpListener, sync::Arc, vec::Drain};

use ledgerline_model::{NodeId, Topology};
use ledgerline_node::Message;
use ledgerline_protocol::Moment;
use ledgerline_security::tls::NodeTls;
use mio::event::Event;

use super::thread::{Load, NetworkThread};
use super::{Arrival, Network};
use crate::sleep::Sleeper;

pub enum Links {
    Own(Box<Network<Message>>),
    Apart(NetworkThread),
}

impl Links {
    /// `core` is where the core thread sleeps.
    pub fn new(
        listener: TcpListener,
        tls: Option<NodeTls>,
        topology: Arc<Topology>,
        me: NodeId,
        core: &Sleeper,
    ) -> io::Result<Self> {
        if topology.is_coordinator(me) {
            let sleeper = Sleeper::new()?;
            let network = Network::new(listener, tls, topology, me, sleeper.registry()?)?;
            NetworkThread::start(network, sleeper, core.bell()).map(Self::Apart)
        } else {
            Ok(Self::Own(Box::new(Network::new(listener, tls, topology, me, core.registry()?)?)))
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if let Self::Own(network) = self {
            network.handle_event(event);
        }
    }

    /// As much as one turn may take in, and what another thread has done on this one's behalf.
    pub fn receive(&mut self, now: Moment) -> (Drain<'_, Arrival<Message>>, Load) {
        match self {
            Self::Own(network) => (network.receive(now), Load::default()),
            Self::Apart(thread) => thread.receive(),
        }
    }

    /// Takes all of `messages`. They may not leave before [`Self::flush`].
    pub fn send(&mut self, messages: &mut Vec<(NodeId, Message)>) {
        match self {
            Self::Own(network) => network.send_all(messages),
            Self::Apart(thread) => thread.send(messages),
        }
    }

    /// Returns when the sockets need another turn of this thread's, if they ever do.
    pub fn flush(&mut self, now: Moment) -> Option<Moment> {
        match self {
            Self::Own(network) => Some(network.flush(now)),
            Self::Apart(_) => None,
        }
    }
}
