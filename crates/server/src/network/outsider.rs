//! What a node takes from a store node that is not of its own shard, and so may be another team's.
//!
//! Such an *outsider* has no log entries or tables to send. Its largest messages are a read's answer,
//! which the core thread only copies, and an operator's list of locks.

use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::codec::{self, Malformed};
use serde::de::DeserializeOwned;

use super::intake::Intake;

/// A thousand holders, each shown with sixteen keys of the longest names, come to 16 MiB.
pub const FRAME_BYTES: usize = 20 << 20;
/// Twice what that list takes, and an estimated two milliseconds.
const STEPS: usize = 200_000;
/// A step costs about as much as taking in so many bytes.
const STEP_BYTES: usize = 8;

pub fn is_trusted(topology: &Topology, me: NodeId, node: NodeId) -> bool {
    topology.is_coordinator(node) || are_colleagues(topology, me, node)
}

pub fn are_colleagues(topology: &Topology, one: NodeId, other: NodeId) -> bool {
    topology.groups_of(one).any(|group| group.members.contains(&other))
}

/// The work counts against the sender's share of the turn, so many dense messages are read slowly.
pub fn decode<M: DeserializeOwned>(payload: &[u8], intake: &mut Intake) -> Result<M, Malformed> {
    let mut left = STEPS;
    let message = codec::decode_within(payload, &mut left);
    intake.count_bytes((STEPS - left) * STEP_BYTES);
    message
}
