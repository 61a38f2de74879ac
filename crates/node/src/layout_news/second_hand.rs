//! How a store node gets the layout once every coordinator that it knows has been removed.
//!
//! It cannot tell their successors from impostors, so it asks the other store nodes. A false layout would hand it to
//! whoever made that up. So it takes one only from two nodes at least, with one of every store among them.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_model::layout::Pool;
use ledgerline_model::{NodeId, Topology, timer::Seal};
use ledgerline_protocol::{AboutLayout, EncodedLayout, Message, Moment, Outbox};

/// For so long, strangers must have called while no known coordinator has told it a version.
const PATIENCE: Duration = Duration::from_secs(2);
/// Nodes call again within a second.
const CALLS_APART: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct SecondHand {
    /// The first and the last of those calls.
    calls: Option<(Moment, Moment)>,
    asks_at: Moment,
    round: usize,
    /// A hash of the layout that each node has sent.
    sent: BTreeMap<NodeId, Seal>,
}

impl SecondHand {
    /// By somebody who may be a coordinator of a later layout.
    pub fn note_call(&mut self, now: Moment) {
        let earlier = self.calls.filter(|(_, last)| now - *last < CALLS_APART);
        self.calls = Some((earlier.map_or(now, |it| it.0), now));
    }

    fn is_stranded(&self, now: Moment) -> bool {
        self.calls.is_some_and(|(first, last)| last - first >= PATIENCE && now - last < CALLS_APART)
    }

    /// Each store's nodes are asked in turn.
    pub fn ask(&mut self, me: NodeId, topology: &Topology, now: Moment, out: &mut Outbox) {
        if !self.is_stranded(now) || now < self.asks_at || topology.is_coordinator(me) {
            return;
        }
        (self.asks_at, self.round) = (now + ASK_AGAIN_AFTER, self.round + 1);
        for pool in pools(topology) {
            let nodes = topology.nodes().filter(|&it| it != me && topology.pool_of(it) == pool);
            let nodes = Vec::from_iter(nodes);
            let question = Message::Layout(AboutLayout::WantAfter(topology.version()));
            out.push((nodes[self.round % nodes.len()], question));
        }
    }

    /// Returns whether enough nodes have now sent this layout.
    pub fn hear(
        &mut self,
        from: NodeId,
        layout: &EncodedLayout,
        topology: &Topology,
        now: Moment,
    ) -> bool {
        if self.round == 0 || !self.is_stranded(now) {
            return false;
        }
        let hash = Seal::of("", &layout.json);
        self.sent.insert(from, hash);
        let senders = self.sent.iter().filter(|it| *it.1 == hash).map(|it| topology.pool_of(*it.0));
        let senders = Vec::from_iter(senders.filter(|it| matches!(it, Pool::Store(_))));
        senders.len() >= 2 && pools(topology).all(|pool| senders.contains(&pool))
    }
}

fn pools(topology: &Topology) -> impl Iterator<Item = Pool> + use<> {
    (0..topology.stores().len()).map(Pool::Store)
}
