//! Following the layout: new peers, spares that have become colleagues, and new authorities.

use std::sync::Arc;

use anyhow::Result;
use ledgerline_model::Topology;

use super::{Network, forgotten, new_peer};

impl<M> Network<M> {
    /// The later topology must [extend](Topology::extends) the present one. Connections stay open.
    pub fn set_topology(&mut self, topology: Arc<Topology>) -> Result<()> {
        let called = Vec::from_iter(forgotten::called(&topology));
        for &node in &called {
            let peer = new_peer(&topology, self.me, node);
            if self.topology.has_node(node) || !topology.has_node(node) {
                self.peers[node].take_standing_of(&peer);
            } else {
                self.peers[node] = peer;
            }
        }
        for removed in self.topology.nodes().filter(|node| called.binary_search(node).is_err()) {
            self.peers[removed].dismiss();
        }
        if let Some((tls, authority)) = self.tls.as_mut().zip(topology.authority()) {
            tls.trust(&authority)?;
        }
        self.required = self.required.max(topology.layout().versions.required);
        (self.topology, self.timers_due) = (topology, self.now);
        Ok(())
    }
}
