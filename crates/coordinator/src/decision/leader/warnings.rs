//! A leader that is flooded with cancellations has no room for most commits, and to turn one away costs it half
//! of what a cancellation does. So it tells the gateways, which [then do that for it](crate::gateway::forwarding).

use std::collections::BTreeMap;

use ledgerline_model::{NodeId, layout::ClusterVersion};
use ledgerline_protocol::{Moment, ToCoordinator};

use super::Context;
use crate::gateway::forwarding::SPARES_FOR;

/// When each gateway may be warned again.
#[derive(Default)]
pub struct Warnings(BTreeMap<NodeId, Moment>);

impl Warnings {
    pub fn warn(&mut self, gateway: NodeId, cx: &mut Context) {
        let due = self.0.entry(gateway).or_default();
        let version = cx.shared.topology.layout().versions.active;
        if *due <= cx.now && version >= ClusterVersion::FLOOD_WARNINGS {
            *due = cx.now + SPARES_FOR / 2;
            cx.shared.send(gateway, ToCoordinator::Flooded(cx.replica.group()));
        }
    }
}
