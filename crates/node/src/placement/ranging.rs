//! Measures the [`Distances`] to the other zones, from the pings that are sent anyway.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{ByNode, NodeId, Topology};
use ledgerline_protocol::Moment;
use ledgerline_protocol::distances::{Distances, FARTHEST};

/// A least round trip counts for one to two of these. That outlasts a surge, and still follows a new route.
const EPOCH: Duration = Duration::from_secs(30);
/// A node that has not answered for so long is no part of the nearest majority.
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Ranging {
    /// By zone: the least round trips of this epoch and of the last.
    least: BTreeMap<String, [Option<Duration>; 2]>,
    epoch_began: Moment,
    heard: ByNode<Option<Moment>>,
}

/// That of the node, unless it is this node's own.
pub fn other_zone(topology: &Topology, me: NodeId, node: NodeId) -> Option<&String> {
    let [mine, theirs] = [me, node].map(|it| topology.node(it).zone.as_ref());
    theirs.filter(|_| mine != theirs)
}

impl Ranging {
    pub fn note_pong(&mut self, from: NodeId, zone: &str, took: Duration, now: Moment) {
        if now - self.epoch_began >= EPOCH {
            self.epoch_began = now;
            self.least.values_mut().for_each(|it| *it = [None, it[0]]);
        }
        let [least, _] = match self.least.get_mut(zone) {
            Some(known) => known,
            None => self.least.entry(zone.into()).or_default(),
        };
        *least = Some(least.unwrap_or(FARTHEST).min(took));
        self.heard[from] = Some(now);
    }

    pub fn distances(&self, topology: &Topology, me: NodeId, now: Moment) -> Distances {
        let distance = |node| {
            let Some(zone) = other_zone(topology, me, node) else { return Some(Duration::ZERO) };
            self.heard[node].filter(|&at| now - at < SILENCE)?;
            self.least.get(zone)?.iter().flatten().min().copied()
        };
        Distances(topology.nodes().map(|node| (node, distance(node))).collect())
    }

    /// Without a zone that has answered, every distance is zero or unknown.
    pub fn has_ranged(&self) -> bool {
        !self.least.is_empty()
    }

    pub fn farthest(&self) -> Duration {
        let of_zones = self.least.values().filter_map(|it| it.iter().flatten().min());
        of_zones.max().copied().unwrap_or_default()
    }
}
