//! Calls whose ids get another home, because decision groups have been [added](ledgerline_model::layout::Growth).

use std::sync::Arc;

use ledgerline_model::Topology;
use ledgerline_protocol::probe;

use super::{Gateway, call::Call, forwarding::Forwarding};
use crate::Shared;

impl Gateway {
    /// Gives the node its later topology. What each call holds is counted by its group, so that cannot simply change.
    pub fn set_topology(&mut self, later: Arc<Topology>, shared: &mut Shared) {
        for group in later.decision_groups() {
            self.forwarding.entry(group.id).or_insert_with(|| Forwarding::new(&shared.tuning));
        }
        let earlier = std::mem::replace(&mut shared.topology, later.clone());
        if earlier.layout().growths == later.layout().growths {
            return;
        }
        let has_moved = |call: &Call| !call.work.groups(&earlier).eq(call.work.groups(&later));
        let moved = self.calls.iter_from(0).filter(|(_, call)| has_moved(call));
        for number in Vec::from_iter(moved.map(|(number, _)| number)) {
            probe!("a call's id gets another home");
            let call = self.remove(number, &earlier);
            call.work.groups(&earlier).for_each(|it| self.occupancy.stop_awaiting(it, call.places));
            call.work.groups(&later).for_each(|it| self.occupancy.start_awaiting(it, call.places));
            self.begin(call, shared);
        }
    }
}
