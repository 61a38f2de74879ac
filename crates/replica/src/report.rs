//! What a replica tells the planner of itself.

use ledgerline_model::{Term, status::Standing};
use ledgerline_protocol::{Condition, ReplicaReport};

use crate::Replica;

/// A second.
const HEARD_TICKS: u32 = 40;

impl From<&Replica> for ReplicaReport {
    fn from(replica: &Replica) -> Self {
        let heard = replica.peers().filter(|peer| {
            let link = &replica.links[peer.0];
            link.their_incarnation() != 0 && link.silent_ticks <= HEARD_TICKS
        });
        Self {
            group: replica.group(),
            tenure: replica.tenure(),
            serves: replica.is_serving() && replica.is_in_use(),
            has_loss: replica.losses.standing().next().is_some(),
            condition: match replica.describe_standing() {
                Standing::Suspect { .. } => Condition::Suspect,
                Standing::CatchingUp { .. } => Condition::CatchingUp,
                Standing::Copying => Condition::Copying,
                Standing::Sound => Condition::Sound,
            },
            term: Term(replica.raft.term()),
            leader: replica.leader(),
            hears: heard.map(|peer| replica.group.members[peer.0]).collect(),
        }
    }
}
