//! Tells a client where each decision group's leader is, so that it needs no cluster file.

use ledgerline_model::Timestamp;
use ledgerline_proto::pb::{self, leaders::Place, reply::Response};

use crate::{Api, coordinators::Coordinators, ids};

/// Completes a reply to `leaders`, and leaves any other as it is. `told` is the version of the layout whose
/// coordinators the stream has been told.
pub fn fill_in(api: &Api, told: &mut Option<Timestamp>, mut reply: pb::Reply) -> pb::Reply {
    if let Some(Response::Leaders(leaders)) = &mut reply.response {
        let topology = api.topology();
        let named = topology.groups().iter().map(|it| leaders.nodes.get(usize::from(it.id.0)));
        leaders.leaderless = named.filter(|node| !matches!(node, Some(0..))).count() as u32;
        leaders.latest_ms = api.node.latest_date_ms().unwrap_or(0);
        if told.replace(topology.version()) != Some(topology.version()) {
            leaders.coordinators = Some(Coordinators::of(&topology).into());
        }
        for group in topology.decision_groups_at(ids::likely_date_ms(&api.node)) {
            leaders.push_decision_groups(match leaders.nodes.get(usize::from(group.id.0)) {
                Some(&node) if node == i32::from(api.me.0) => Place::Here,
                Some(0..) => Place::Elsewhere,
                _ => Place::Nowhere,
            });
        }
    }
    reply
}
