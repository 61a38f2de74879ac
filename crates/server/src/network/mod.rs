//! Messages between nodes, on non-blocking sockets that [as a rule](links) the core thread serves itself.
//!
//! In a turn, each ready socket is read up to its share of the `intake`. Each peer's messages are
//! encoded into one buffer, with a second for `bulk`, which are written at the end of the turn,
//! or left for a `courier`.
//! Either end may `dial`, and both then use that connection. Delivery is best
//! effort: what cannot be sent soon is dropped, and the protocol sends it again. The `receipts`
//! of its peers tell a process that has gone back to a snapshot so.

mod accept;
mod address;
mod bulk;
mod connection;
mod courier;
mod dial;
mod forgotten;
mod frame;
mod growth;
mod hello;
mod intake;
mod links;
pub mod listen;
mod outsider;
mod peer;
mod receipts;
pub mod scouting;
mod stream;
#[cfg(test)]
mod tests;
mod thread;

use std::{io, mem, net::SocketAddr, sync::Arc, time::Duration, vec::Drain};

use ledgerline_model::{ByNode, NodeId, Topology, layout::ClusterVersion};
use ledgerline_protocol::{LayoutMark, Moment, codec};
use ledgerline_security::Reception;
use ledgerline_security::tls::{self, NodeTls};
use mio::{Interest, Registry, Token, event::Event, net::TcpListener};
use serde::{Serialize, de::DeserializeOwned};
use slab::Slab;
use tracing::{info, warn};

pub use self::bulk::is_bulk;
use self::connection::{Closed, Connection, Content, State};
use self::courier::{Couriers, Outlet};
pub use self::forgotten::Tickets;
pub use self::links::{Help, Links};
use self::receipts::{GoneBack, Note};
use self::{bulk::PIECE_BYTES, intake::Intake};
use self::{
    dial::DIAL_TIMEOUT,
    hello::Hello,
    peer::Peer,
    stream::{Session, Stream},
};

const LISTENER: Token = Token(usize::MAX - 1);
const SCRATCH_BYTES: usize = 256 << 10;
/// Messages for a peer are dropped while this much waits for it.
const QUEUED_BYTES: usize = 32 << 20;
/// The most bulk that one turn writes to one peer, beyond a single large message.
const BULK_BYTES_PER_TURN: usize = 512 << 10;
/// A refused peer dials again and again, and a slow one loses many messages. The log says so this often.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq, Eq)]
pub enum Arrival<M> {
    /// A coordinator requires this cluster version, which must be on the disk before its messages are taken.
    Upgraded(ClusterVersion),
    /// A peer has said hello, and where it listens. Its messages follow.
    Connected(NodeId, String),
    Message(NodeId, M),
    /// The peer's last connection was closed from its end, or a dial was refused.
    Gone(NodeId),
    /// A peer has heard something from this process that it has forgotten saying.
    GoneBack,
    /// A node that the layout lacks has called, and has this one.
    Forgotten(LayoutMark),
    /// A caller goes by another authority, as a host does that was added or has new keys.
    Stranger,
    /// A coordinator says that this node is no longer part of the cluster.
    Removed,
    /// They have changed, and are to be kept for the next start.
    Tickets(Tickets),
}

pub struct Network<M> {
    topology: Arc<Topology>,
    fingerprint: u64,
    me: NodeId,
    registry: Arc<Registry>,
    listener: TcpListener,
    tls: Option<NodeTls>,
    tickets: Tickets,
    /// The cluster version that this node requires, which its hello names, and that of its build.
    required: ClusterVersion,
    newest: ClusterVersion,
    /// How many callers may have yet to say hello.
    strangers: usize,
    has_callers: bool,
    /// Callers wait until then.
    next_accept: Moment,
    /// The key of the connection whose handshake was served last.
    last_handshake: usize,
    /// A connection's key is its token.
    connections: Slab<Connection>,
    peers: ByNode<Peer>,
    /// Connections with an event, or with more to read.
    ready: Vec<usize>,
    /// Peers whose queue may be able to move.
    to_flush: Vec<NodeId>,
    pub may_use_couriers: bool,
    couriers: Couriers,
    arrivals: Vec<Arrival<M>>,
    scratch: Vec<u8>,
    now: Moment,
    timers_due: Moment,
    next_warning: Moment,
    next_drop_warning: Moment,
}

impl<M: Serialize + DeserializeOwned> Network<M> {
    pub fn new(
        listener: std::net::TcpListener,
        tls: Option<NodeTls>,
        topology: Arc<Topology>,
        me: NodeId,
        registry: Arc<Registry>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self {
            peers: forgotten::called(&topology)
                .map(|node| (node, new_peer(&topology, me, node)))
                .collect(),
            fingerprint: topology.fingerprint(),
            topology,
            me,
            registry,
            listener,
            tls,
            tickets: Tickets::new(),
            required: ClusterVersion::OLDEST,
            newest: ClusterVersion::NEWEST,
            strangers: accept::STRANGERS,
            has_callers: false,
            next_accept: Moment::default(),
            last_handshake: 0,
            connections: Slab::new(),
            ready: Vec::new(),
            to_flush: Vec::new(),
            may_use_couriers: false,
            couriers: Couriers::default(),
            arrivals: Vec::new(),
            scratch: vec![0; SCRATCH_BYTES],
            now: Moment::default(),
            timers_due: Moment::default(),
            next_warning: Moment::default(),
            next_drop_warning: Moment::default(),
        })
    }

    pub fn with_tickets(self, tickets: Tickets) -> Self {
        Self { tickets, ..self }
    }

    pub fn with_versions(self, required: ClusterVersion, newest: ClusterVersion) -> Self {
        Self { required, newest, ..self }
    }

    pub fn handle_event(&mut self, event: &Event) {
        if event.token() == LISTENER {
            self.has_callers = true;
        } else if let Some(connection) = self.connections.get_mut(event.token().0) {
            connection.handle_event(event);
            self.ready.push(event.token().0);
        }
    }

    /// Reads from every ready connection, as much as one turn may take in.
    pub fn receive(&mut self, now: Moment) -> impl Iterator<Item = Arrival<M>> {
        self.receive_within(now, &mut { Intake::TURN })
    }

    fn receive_within(&mut self, now: Moment, intake: &mut Intake) -> Drain<'_, Arrival<M>> {
        self.now = now;
        let mut ready = mem::take(&mut self.ready);
        ready.sort_unstable();
        ready.dedup();
        let deferred = self.defer_handshakes(&mut ready);
        // The second round gives what the quiet connections left to those that have more.
        for _ in 0..2 {
            let mut claimants = ready.len();
            ready.retain(|&key| {
                let has_more = self.connections.contains(key)
                    && (intake.with_share(claimants, |share| self.serve(key, share)))
                        .map_err(|why| self.close(key, &why))
                        .unwrap_or(false);
                claimants -= 1;
                has_more
            });
            if intake.readable_bytes() == 0 {
                break;
            }
        }
        ready.extend(deferred);
        self.ready = ready;
        if self.has_callers && self.next_accept <= now {
            self.accept();
        }
        self.arrivals.drain(..)
    }

    /// Nothing is written before [`Self::flush`].
    pub fn send(&mut self, to: NodeId, message: &M) {
        self.schedule(to);
        let unwritten = self.link(to).map_or(0, |key| self.connections[key].unwritten_bytes());
        let queue = &mut self.peers[to].queue;
        let queued = (queue.len() + unwritten < QUEUED_BYTES).then(|| {
            frame::leave_room_for_a_note(queue);
            frame::append(message, queue)
        });
        self.report_if_dropped(to, queued);
    }

    /// Like [`Self::send`], for a message that must never be in the way of those sent with that.
    pub fn send_bulk(&mut self, to: NodeId, message: &M) {
        self.schedule(to);
        let bulk = &mut self.peers[to].bulk;
        let queued = (!bulk.is_full()).then(|| bulk.push(message));
        self.report_if_dropped(to, queued);
    }

    /// Takes and [flushes](Self::flush) all of `messages`.
    fn send_all(
        &mut self,
        messages: &mut Vec<(NodeId, M)>,
        is_bulk: fn(&M) -> bool,
        may_use_couriers: bool,
        now: Moment,
    ) -> Moment {
        for (to, message) in messages.drain(..) {
            let send = if is_bulk(&message) { Self::send_bulk } else { Self::send };
            send(self, to, &message);
        }
        self.may_use_couriers = may_use_couriers;
        self.flush(now)
    }

    /// `queued` is `None` if there was no room. The protocol sends the message again, or times out.
    fn report_if_dropped(&mut self, to: NodeId, queued: Option<Result<(), frame::BadFrame>>) {
        match queued {
            Some(Ok(())) => {}
            Some(Err(error)) => warn!(to = self.name(to), %error, "dropped a message"),
            None if self.now < self.next_drop_warning => {}
            None => {
                self.next_drop_warning = self.now + WARNING_INTERVAL;
                warn!(to = self.name(to), "dropping messages: the peer does not take them in time");
            }
        }
    }

    fn schedule(&mut self, to: NodeId) {
        if self.to_flush.last() != Some(&to) {
            self.to_flush.push(to);
        }
    }

    /// Writes what was sent, and returns when the network needs another turn.
    pub fn flush(&mut self, now: Moment) -> Moment {
        self.now = now;
        self.write_queues();
        if self.timers_due <= now {
            self.run_timers();
        }
        let due =
            if self.has_callers { self.timers_due.min(self.next_accept) } else { self.timers_due };
        if self.ready.is_empty() && self.arrivals.is_empty() { due } else { now }
    }

    fn write_queues(&mut self) {
        self.to_flush.sort_unstable_by(|one, other| other.cmp(one));
        self.to_flush.dedup();
        let mut outlets = Vec::new();
        let is_wave = self.to_flush.len() >= courier::LEAST_WRITES;
        let sizes = self.to_flush.iter().map(|&node| self.peers[node].queue.len());
        let in_parts: usize = sizes.filter(|&it| it >= courier::LEAST_PART_BYTES).sum();
        let long_bytes = match in_parts >= 2 * courier::LEAST_BYTES {
            true => courier::LEAST_PART_BYTES,
            false => courier::LEAST_BYTES,
        };
        while let Some(node) = self.to_flush.pop() {
            if let Some(key) = self.link(node) {
                // The coordinators among a wave's peers have its request for timestamps, which is wanted first.
                let Peer { is_outsider, queue, .. } = &self.peers[node];
                let is_long = is_wave && *is_outsider || queue.len() >= long_bytes;
                let outlets = (self.may_use_couriers && is_long).then_some(&mut outlets);
                if let Err(error) = self.write_to(node, key, outlets) {
                    self.close(key, &error.into());
                }
            } else {
                self.dial_if_due(node);
            }
        }
        self.couriers.deliver(&outlets);
    }

    /// Writes the peer's queue, and then its bulk for as long as the socket takes it. Given `outlets`,
    /// the last write may be left there for a courier.
    fn write_to(
        &mut self,
        node: NodeId,
        key: usize,
        mut outlets: Option<&mut Vec<Arc<Outlet>>>,
    ) -> io::Result<()> {
        let (peer, connection) = (&mut self.peers[node], &mut self.connections[key]);
        if !connection.chain.is_cleared {
            return connection.write();
        }
        let (mut has_room, mut bulk_bytes) = (connection.unwritten_bytes() < PIECE_BYTES, 0);
        let mut queue = |connection: &mut Connection, frames: &mut Vec<u8>| {
            if !frames.is_empty() {
                let chain = &mut connection.chain;
                frame::put_note_before(frames, |it| peer.receipts.announce(it, chain, self.now));
                connection.queue(frames);
            }
        };
        queue(connection, &mut peer.queue);
        loop {
            if has_room && let Some(mut piece) = peer.bulk.pop() {
                bulk_bytes += piece.len();
                queue(connection, &mut piece);
            }
            if let Some(outlets) = outlets.take_if(|_| peer.bulk.is_empty()) {
                outlets.extend(connection.leave()?);
            }
            connection.write()?;
            has_room = connection.unwritten_bytes() == 0;
            peer.is_bulk_held_up = !peer.bulk.is_empty();
            if !has_room || !peer.is_bulk_held_up {
                return Ok(());
            } else if bulk_bytes >= BULK_BYTES_PER_TURN {
                // No event will come for a socket that still has room.
                self.ready.push(key);
                return Ok(());
            }
        }
    }

    /// The connection to send on. Given two, both ends pick the one that the lower node dialled:
    /// traffic in both directions carries TCP's acknowledgments for free.
    fn link(&self, node: NodeId) -> Option<usize> {
        let Peer { dialled, accepted, .. } = self.peers[node];
        match dialled.map(|key| self.connections[key].state) {
            Some(State::Greeted) if self.me < node => dialled,
            Some(State::Greeted | State::AwaitingHello) => accepted.or(dialled),
            Some(State::Dialling) | None => accepted,
        }
    }

    /// Returns whether there is more to read.
    fn serve(&mut self, key: usize, intake: &mut Intake) -> Result<bool, Closed> {
        let Self { connections, arrivals, topology, peers, .. } = self;
        let connection = &mut connections[key];
        if connection.finish_dial()? {
            self.to_flush.extend(connection.peer);
        }
        if connection.state != State::Greeted {
            // Our hello goes first, so that a peer that we refuse can say why too.
            connection.write()?;
        }
        let (mut peer, mut chain, mut greeting) = (connection.peer, connection.chain, None);
        let mut is_removed = false;
        let result =
            connection.read(&mut self.scratch, intake, |content, stream, payload, intake| {
                let malformed = |error| Closed::Refused(format!("malformed message: {error}"));
                match (content, peer) {
                    (Content::Message, Some(from)) => {
                        let message = match peers[from].is_outsider {
                            true => outsider::decode(payload, intake),
                            false => codec::decode(payload),
                        };
                        arrivals.push(Arrival::Message(from, message.map_err(malformed)?));
                    }
                    (Content::Note, Some(from)) => {
                        let note = codec::decode(payload).map_err(malformed)?;
                        if let Note::Ticket(ticket) = note
                            && topology.is_coordinator(from)
                            && self.tickets.insert(topology.node(from).name.clone(), ticket)
                                != Some(ticket)
                        {
                            arrivals.push(Arrival::Tickets(self.tickets.clone()));
                        }
                        if matches!(note, Note::Removed) && topology.is_coordinator(from) {
                            arrivals.push(Arrival::Removed);
                        }
                        let checked = peers[from].receipts.check(note, &mut chain);
                        if checked == Err(GoneBack::Me) {
                            arrivals.push(Arrival::GoneBack);
                        }
                        checked.map_err(|who| Closed::Refused(who.to_string()))?;
                    }
                    _ => {
                        let ours =
                            Hello::new(topology, self.fingerprint, self.required, self.me, peer);
                        let sender = recognise(payload, stream, (&ours, self.newest), topology);
                        if sender.is_err() {
                            let layout = forgotten::layout_of(
                                (payload, self.newest),
                                stream,
                                self.tls.as_ref(),
                                topology,
                            );
                            arrivals.extend(layout.map(Arrival::Forgotten));
                            is_removed = forgotten::is_of_a_removed_node(
                                (payload, self.newest),
                                stream,
                                topology,
                            );
                        }
                        let (node, theirs) = sender.map_err(Closed::Refused)?;
                        if theirs.required() > self.required {
                            self.required = theirs.required();
                            arrivals.push(Arrival::Upgraded(self.required));
                        }
                        peer = Some(node);
                        arrivals.push(Arrival::Connected(node, theirs.address.clone()));
                        greeting = Some(theirs);
                    }
                }
                Ok(if peer.is_some_and(|node| peers[node].is_outsider) {
                    outsider::FRAME_BYTES
                } else {
                    frame::PAYLOAD_BYTES
                })
            });
        if is_removed && topology.is_coordinator(self.me) {
            connection.queue(&mut frame::note(&Note::Removed));
            connection.write()?;
        }
        if chain.is_cleared && !connection.chain.is_cleared {
            self.to_flush.extend(peer);
        }
        connection.chain = chain;
        if let Some((node, hello)) = peer.zip(greeting) {
            self.learn_addresses(node, &hello);
            self.handle_hello(key, node);
        }
        result?;
        let connection = &mut self.connections[key];
        connection.write()?;
        // A peer that asks without reading must not fill the buffer. This comes after the write, because a
        // socket that has taken everything raises no more events, and the peer is silent until it has the receipt.
        if let Some(node) = peer
            && connection.unwritten_bytes() < PIECE_BYTES
            && mem::take(&mut connection.chain.owes_receipt)
        {
            connection.queue(&mut frame::note(&self.peers[node].receipts.receipt()));
            connection.write()?;
        }
        // The socket may have room again.
        self.to_flush.extend(peer.filter(|&node| self.peers[node].is_bulk_held_up));
        Ok(self.connections[key].has_more())
    }

    /// With the node that is being dialled, or else with a caller.
    fn session(&self, to: Option<NodeId>) -> io::Result<Session> {
        let Some(tls) = &self.tls else { return Ok(Session::Plain) };
        let Some(node) = to else { return Ok(Session::Called(Box::new(Reception::new(tls)))) };
        let name = identity(&self.topology, node).try_into().map_err(io::Error::other)?;
        let has_ticket = self.peers[node].ticket.is_some();
        let config = if has_ticket { &tls.dial_with_ticket } else { &tls.dial };
        let tls = rustls::ClientConnection::new(config.clone(), name).map_err(io::Error::other)?;
        Ok(Session::tls(tls))
    }

    fn add(
        &mut self,
        mut stream: Stream,
        remote: SocketAddr,
        to: Option<NodeId>,
    ) -> io::Result<usize> {
        stream.register(&self.registry, Token(self.connections.vacant_key()))?;
        let mut hello = Vec::new();
        frame::append(&self.hello(to), &mut hello).expect("a hello is small");
        if let Some(to) = to {
            hello.extend(frame::note(&self.peers[to].receipts.receipt()));
        }
        self.timers_due = self.timers_due.min(self.now + DIAL_TIMEOUT);
        Ok(self.connections.insert(Connection::new(stream, remote, to, hello, self.now)))
    }

    fn close(&mut self, key: usize, why: &Closed) {
        let is_stranger =
            why.means_unknown_authority() && self.connections[key].has_asked_for_a_node();
        let Connection { peer, remote, state, .. } = self.connections.remove(key);
        if why.is_refusal() {
            self.warn(format_args!("refused the peer at {remote}: {why}"));
        }
        let Some(node) = peer else {
            return self.arrivals.extend(is_stranger.then_some(Arrival::Stranger));
        };
        let peer = &mut self.peers[node];
        if peer.dialled.take_if(|dialled| *dialled == key).is_some() && state != State::Greeted {
            let ticket = self.tickets.get(&self.topology.node(node).name).copied();
            peer.ticket = ticket.filter(|_| state == State::AwaitingHello && peer.ticket.is_none());
            if peer.ticket.is_none() {
                peer.try_other_address();
            }
        }
        peer.accepted.take_if(|accepted| *accepted == key);
        if let Some(other) = peer.dialled.or(peer.accepted) {
            let spare = &mut self.connections[other];
            if mem::take(&mut spare.chain.is_cleared) {
                spare.queue(&mut frame::note(&Note::WantReceipt));
                self.to_flush.push(node);
            }
        } else {
            if state == State::Greeted && peer.may_log(self.now) {
                info!(peer = self.name(node), %why, "disconnected");
            }
            self.handle_failure(node, why);
        }
    }

    fn warn(&mut self, problem: std::fmt::Arguments) {
        if self.next_warning <= self.now {
            self.next_warning = self.now + WARNING_INTERVAL;
            warn!("{problem}");
        }
    }

    fn name(&self, node: NodeId) -> &str {
        &self.topology.node(node).name
    }
}

fn new_peer(topology: &Topology, me: NodeId, node: NodeId) -> Peer {
    let is_trusted = topology.has_node(node) && outsider::is_trusted(topology, me, node);
    let is_neighbour = node != me && (topology.is_coordinator(me) || is_trusted);
    Peer::new(topology.node(node).peer.clone(), is_neighbour, !is_trusted)
}

/// Who sent this hello, if it fits ours and the stream's certificate agrees.
fn recognise(
    payload: &[u8],
    stream: &Stream,
    (ours, newest): (&Hello, ClusterVersion),
    topology: &Topology,
) -> Result<(NodeId, Hello), String> {
    let theirs = Hello::decode(payload, newest)?;
    let node = theirs.check(ours, topology)?;
    if !stream.may_be(&identity(topology, node)) {
        return Err(format!("its certificate is not that of {:?}", topology.node(node).name));
    }
    Ok((node, theirs))
}

fn identity(topology: &Topology, node: NodeId) -> String {
    tls::identity(&topology.file().id, &topology.node(node).name)
}
