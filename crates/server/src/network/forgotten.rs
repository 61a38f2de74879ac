//! Hearing a node that this node's layout lacks, and being heard as one.
//!
//! A coordinator on an old disk refuses a node that was added since, but must learn of its layout. The hello names that.
//! With TLS, the coordinator may have forgotten the node's authority too. So a node whose dial fails makes the next
//! one without a certificate, and shows the [`Ticket`] that this coordinator once gave it. It is told nothing in return.

use std::collections::BTreeMap;

use ledgerline_model::layout::{ClusterVersion, Pool};
use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::LayoutMark;
use ledgerline_security::Ticket;
use ledgerline_security::tls::{self, NodeTls};

use super::{hello::Hello, identity, receipts::Note, stream::Stream};

/// By the names of the coordinators that gave them.
pub type Tickets = BTreeMap<String, Ticket>;

/// The nodes that may be dialled, in order. The catalog's first holder stays among them when it has been removed. It may be
/// installed afresh with the first cluster file, and only a call can tell it then that its cluster is not new.
pub fn called(topology: &Topology) -> impl Iterator<Item = NodeId> + use<> {
    let first = topology.file().catalog.first();
    let nodes = topology.layout().nodes.iter();
    let called = nodes.filter(|it| it.pool != Pool::Removed || Some(&it.name) == first);
    Vec::from_iter(called.map(|it| it.id)).into_iter()
}

/// What `me` gives a peer that has just said hello.
pub fn ticket_for(node: NodeId, me: NodeId, tls: &NodeTls, topology: &Topology) -> Option<Note> {
    (topology.is_coordinator(me) && topology.is_added(node))
        .then(|| Note::Ticket(tls.ticket_for(&identity(topology, node))))
}

/// The layout that a refused hello names, if it is from a node of this cluster that the topology lacks.
pub fn layout_of(
    (payload, newest): (&[u8], ClusterVersion),
    stream: &Stream,
    tls: Option<&NodeTls>,
    topology: &Topology,
) -> Option<LayoutMark> {
    let hello = Hello::decode(payload, newest).ok()?;
    let identity = tls::identity(&topology.file().id, hello.unknown_sender(topology)?);
    let has_ticket = tls.zip(hello.ticket).is_some_and(|(tls, it)| tls.has_given(&it, &identity));
    (has_ticket || stream.may_be(&identity)).then_some(hello.layout)
}

/// Whether a refused hello is from a node that has missed its removal.
pub fn is_of_a_removed_node(
    (payload, newest): (&[u8], ClusterVersion),
    stream: &Stream,
    topology: &Topology,
) -> bool {
    let is_its_own = |name| stream.may_be(&tls::identity(&topology.file().id, name));
    let Ok(hello) = Hello::decode(payload, newest) else { return false };
    hello.removed_sender(topology).is_some_and(is_its_own)
}
