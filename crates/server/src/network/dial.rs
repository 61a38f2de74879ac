//! Getting a connection to a peer and keeping one: dialling, greeting, giving up and trying again.

use std::{io, time::Duration};

use ledgerline_model::NodeId;
use serde::{Serialize, de::DeserializeOwned};
use tracing::info;

use super::connection::{Closed, State};
use super::{
    Arrival, Network, forgotten, frame, hello::Hello, outsider::are_colleagues, peer::Peer,
    stream::Stream,
};

pub const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const HELLO_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest between two looks at the timers.
const TIMER_INTERVAL: Duration = Duration::from_secs(1);

impl<M: Serialize + DeserializeOwned> Network<M> {
    pub(super) fn learn_addresses(&mut self, sender: NodeId, hello: &Hello) {
        let peer = &mut self.peers[sender];
        if peer.hear_address(&hello.address) && peer.may_log(self.now) {
            info!(peer = self.name(sender), address = hello.address, "a peer has a new address");
        }
        let is_outsider = self.peers[sender].is_outsider;
        for (node, address) in &hello.moves {
            if let Some(peer) = self.peers.get_mut(*node)
                && !peer.is_connected()
                && (!is_outsider || are_colleagues(&self.topology, sender, *node))
            {
                peer.consider_address(address);
            }
        }
    }

    pub(super) fn handle_hello(&mut self, key: usize, node: NodeId) {
        let peer = &mut self.peers[node];
        peer.reset_backoff();
        (peer.is_asked, peer.ticket) = (false, None);
        if let Some(tls) = &self.tls
            && let Some(ticket) = forgotten::ticket_for(node, self.me, tls, &self.topology)
        {
            self.connections[key].queue(&mut frame::note(&ticket));
        }
        let was_dialled = self.connections[key].peer.replace(node).is_some();
        if was_dialled {
            return;
        }
        self.connections[key].queue(&mut frame::note(&peer.receipts.receipt()));
        // A node dials only when it has no connection, so any that we have had for long is dead.
        let is_old = |key: &mut usize| self.now - self.connections[*key].since > DIAL_TIMEOUT;
        for dead in [peer.dialled.take_if(is_old), peer.accepted.replace(key)].into_iter().flatten()
        {
            self.connections.remove(dead);
        }
        self.to_flush.push(node);
    }

    /// Each peer that can be reached then gives a receipt at once. A connection that has lost its
    /// place in the stream would take seconds to time out.
    pub fn reconnect(&mut self) {
        self.peers.values_mut().for_each(Peer::ask_for_receipt);
        let known = self.connections.iter().filter(|(_, it)| it.peer.is_some());
        for key in Vec::from_iter(known.map(|(key, _)| key)) {
            self.close(key, &io::Error::from(io::ErrorKind::ConnectionAborted).into());
        }
        self.timers_due = self.now;
    }

    pub(super) fn hello(&self, to: Option<NodeId>) -> Hello {
        let peers = self.peers.iter();
        let moves = peers.filter_map(|(node, peer)| Some((node, peer.moved_to.as_deref()?)));
        let mut hello = Hello::new(&self.topology, self.fingerprint, self.required, self.me, to)
            .with_moves(moves);
        hello.ticket = to.and_then(|node| self.peers[node].ticket);
        hello
    }

    pub(super) fn dial_if_due(&mut self, node: NodeId) {
        let peer = &mut self.peers[node];
        if peer.dial_due().is_some_and(|due| due <= self.now) {
            let Some(remote) = peer.address.next() else {
                // The name is being looked up. Its messages wait, within their bound.
                peer.try_other_address();
                peer.back_off(self.now);
                return self.schedule_dial(node);
            };
            let stream = self.session(Some(node)).and_then(|tls| Stream::dial(remote, tls));
            match stream.and_then(|stream| self.add(stream, remote, Some(node))) {
                Ok(key) => self.peers[node].dialled = Some(key),
                Err(error) => {
                    self.peers[node].try_other_address();
                    self.handle_failure(node, &error.into());
                }
            }
        }
        self.schedule_dial(node);
    }

    /// There is no connection to `node` left.
    pub(super) fn handle_failure(&mut self, node: NodeId, why: &Closed) {
        let peer = &mut self.peers[node];
        (peer.queue, peer.bulk, peer.is_bulk_held_up) = Default::default();
        // One that refuses this node has heard it. Only the dial with a ticket must still follow quickly.
        let is_unheard = why.means_absent() || peer.ticket.is_some();
        if is_unheard && self.topology.is_added(self.me) && self.topology.is_coordinator(node) {
            peer.keep_calling();
        }
        peer.back_off(self.now);
        self.schedule_dial(node);
        if why.means_gone() {
            self.arrivals.push(Arrival::Gone(node));
        }
    }

    fn schedule_dial(&mut self, node: NodeId) {
        if let Some(due) = self.peers[node].dial_due() {
            self.timers_due = self.timers_due.min(due);
        }
    }

    pub(super) fn run_timers(&mut self) {
        self.timers_due = self.now + TIMER_INTERVAL;
        let mut late = Vec::new();
        for (key, connection) in &self.connections {
            let deadline = match connection.state {
                State::Dialling => connection.since + DIAL_TIMEOUT,
                // A paused process says no hello, but will when it wakes. With TLS, whatever listens
                // there may be an impostor.
                State::AwaitingHello if connection.peer.is_none() || self.tls.is_some() => {
                    connection.since + HELLO_TIMEOUT
                }
                State::AwaitingHello | State::Greeted => continue,
            };
            if deadline <= self.now {
                late.push(key);
            } else {
                self.timers_due = self.timers_due.min(deadline);
            }
        }
        for key in late {
            self.close(key, &io::Error::from(io::ErrorKind::TimedOut).into());
        }
        for node in forgotten::called(&self.topology) {
            self.dial_if_due(node);
        }
    }
}
