//! Tells a client where each decision group's leader is, so that it needs no cluster file.

use ledgerline_proto::pb::{self, leaders::Place, reply::Response};

use crate::Api;

/// Completes a reply to `leaders`, and leaves any other as it is.
pub fn fill_in(api: &Api, mut reply: pb::Reply) -> pb::Reply {
    if let Some(Response::Leaders(leaders)) = &mut reply.response {
        for group in api.topology().decision_groups() {
            leaders.push_decision_groups(match leaders.nodes.get(usize::from(group.id.0)) {
                Some(&node) if node == i32::from(api.me.0) => Place::Here,
                Some(0..) => Place::Elsewhere,
                _ => Place::Nowhere,
            });
        }
    }
    reply
}
