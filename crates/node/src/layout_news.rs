//! How a layout gets from the catalog's log to every node.
//!
//! The catalog's replicas take it from their logs. Coordinators take turns at telling each node which version
//! they have, and a node that is behind fetches it from the one that told it. That needs no leader and no
//! majority. Nobody takes one store node's word for a layout: see `second_hand`. A cluster that has never changed sends nothing.
//!
//! Coordinators on old disks tell nothing to the nodes that they have forgotten, whose commits they would report as
//! aborted. So an added node that hears nothing calls on them, and they pass that on until they have its layout.

mod second_hand;

use std::{cell::LazyCell, sync::Arc, time::Duration};

use ledgerline_model::layout::Layout;
use ledgerline_model::{NodeId, Timestamp, Topology};
use ledgerline_protocol::{AboutLayout, EncodedLayout, Every, LayoutMark, Message, Moment, Outbox};

use self::second_hand::SecondHand;

/// Each node is told this often, by one coordinator.
const ROUND: Duration = Duration::from_millis(250);
/// All coordinators announce a new version at once, and one copy is enough.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Two rounds have then been missed.
const SILENCE: Duration = Duration::from_millis(600);
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(40);

/// A later layout, or the same with a node that has moved, for the driver to keep on the node's disk, and to pass to the network and the API.
pub struct NewTopology {
    pub topology: Arc<Topology>,
    /// The node cannot take it up while it runs. The driver is to open another [`Node`](crate::Node) with it,
    /// unless it has been removed.
    pub needs_new_node: bool,
}

pub struct LayoutNews {
    me: NodeId,
    rounds: Every,
    round: usize,
    /// The latest version that this node has told everybody of.
    announced: Timestamp,
    /// The version that it last asked for, and when.
    asked: Option<(Timestamp, Moment)>,
    /// Its own, so that nobody can keep it busy encoding that.
    encoded: EncodedLayout,
    later: Option<Arc<Topology>>,
    /// The latest version that has been offered, whether or not it was valid.
    offered: Timestamp,
    /// When this node is to call on the coordinators, unless one has told it a version by then.
    calls_at: Moment,
    /// On a coordinator, the latest layout of any node that it has forgotten.
    forgotten: LayoutMark,
    pub second_hand: SecondHand,
}

impl LayoutNews {
    pub fn new(me: NodeId, now: Moment) -> Self {
        let (round, announced, asked, encoded, later, offered, forgotten) = Default::default();
        let rounds = Every::new(ROUND);
        Self {
            me,
            rounds,
            round,
            announced,
            asked,
            encoded,
            later,
            offered,
            calls_at: now,
            forgotten,
            second_hand: SecondHand::default(),
        }
    }

    pub fn note_forgotten(&mut self, layout: LayoutMark) {
        self.forgotten = self.forgotten.max(layout);
    }

    /// Returns the answer.
    pub fn handle(
        &mut self,
        from: NodeId,
        message: AboutLayout,
        topology: &Topology,
        now: Moment,
    ) -> Option<AboutLayout> {
        let own = topology.version();
        if matches!(message, AboutLayout::Have(it) if it >= self.forgotten.version)
            && topology.is_coordinator(from)
        {
            (self.calls_at, self.second_hand) = (now + SILENCE, SecondHand::default());
        }
        match message {
            AboutLayout::WantAfter(theirs) if theirs < own => {
                if self.encoded.version != own {
                    self.encoded = topology.layout().into();
                }
                return Some(AboutLayout::Here(self.encoded.clone()));
            }
            AboutLayout::Have(theirs) if theirs > own && !topology.has_node(from) => {
                self.second_hand.note_call(now);
            }
            AboutLayout::Here(layout) if !topology.is_coordinator(from) => {
                if self.second_hand.hear(from, &layout, topology, now) {
                    self.offer(&layout, topology);
                }
            }
            _ if !topology.is_coordinator(from) => {}
            AboutLayout::Have(theirs)
                if theirs > own
                    && self
                        .asked
                        .is_none_or(|(it, at)| it < theirs || now - at >= ASK_AGAIN_AFTER) =>
            {
                self.asked = Some((theirs, now));
                return Some(AboutLayout::WantAfter(own));
            }
            AboutLayout::Here(layout) => self.offer(&layout, topology),
            AboutLayout::RollCall(group, nonce) => {
                return Some(AboutLayout::Present(group, nonce, LayoutMark::of(topology)));
            }
            AboutLayout::Have(_)
            | AboutLayout::WantAfter(_)
            | AboutLayout::Present(..)
            | AboutLayout::Forgotten(_) => {}
        }
        None
    }

    /// The layout must be one that the catalog has replicated.
    pub fn offer(&mut self, layout: &EncodedLayout, topology: &Topology) {
        self.offered = self.offered.max(layout.version);
        let latest = self.later.as_deref().unwrap_or(topology);
        if layout.version > latest.version() {
            match Layout::from_json(&layout.json).and_then(|it| latest.with_layout(it)) {
                Ok(later) => self.later = Some(later.into()),
                Err(error) => tracing::error!(%error, "ignoring a layout that is not valid"),
            }
        }
    }

    pub fn note_address(&mut self, node: NodeId, peer: &str, topology: &Topology) {
        if let Some(moved) = self.later.as_deref().unwrap_or(topology).with_address(node, peer) {
            self.later = Some(moved.into());
        }
    }

    /// Nobody will answer a node that has been removed, so it is told unasked.
    pub fn bid_farewell(&self, earlier: &Topology, later: &Topology, out: &mut Outbox) {
        let removed =
            earlier.nodes().filter(|&it| !later.has_node(it) && later.is_coordinator(self.me));
        let layout = LazyCell::new(|| EncodedLayout::from(later.layout()));
        out.extend(removed.map(|node| (node, Message::Layout(AboutLayout::Here(layout.clone())))));
    }

    pub fn is_unseen(&self, layout: Option<&EncodedLayout>) -> bool {
        layout.is_some_and(|it| it.version > self.offered)
    }

    pub fn take_later(&mut self) -> Option<Arc<Topology>> {
        self.later.take()
    }

    fn call(&mut self, topology: &Topology, now: Moment, out: &mut Outbox) {
        if now < self.calls_at {
            return;
        }
        self.calls_at = now + CALL_AGAIN_AFTER;
        let layout = if self.forgotten.version > topology.version() {
            self.forgotten
        } else if topology.is_added(self.me) && topology.version() > Timestamp::default() {
            LayoutMark::of(topology)
        } else {
            return;
        };
        let told = topology.coordinators().iter();
        out.extend(told.map(|&node| (node, Message::Layout(AboutLayout::Forgotten(layout)))));
    }

    pub fn tell(&mut self, topology: &Topology, now: Moment, out: &mut Outbox) {
        self.call(topology, now, out);
        self.second_hand.ask(self.me, topology, now, out);
        let version = topology.version();
        let is_news = std::mem::replace(&mut self.announced, version) < version;
        if version == Timestamp::default() || !(is_news || self.rounds.is_due(now)) {
            return;
        }
        let Ok(own_turn) = topology.coordinators().binary_search(&self.me) else { return };
        self.round += 1;
        let turn_for =
            |node: NodeId| (usize::from(node.0) + self.round) % topology.coordinators().len();
        let told =
            topology.nodes().filter(|&it| it != self.me && (is_news || turn_for(it) == own_turn));
        out.extend(told.map(|node| (node, Message::Layout(AboutLayout::Have(version)))));
    }
}
