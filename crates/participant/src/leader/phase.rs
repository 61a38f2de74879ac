//! The phases of a leader's term, and which messages each admits. No handler decides that for itself.

use ledgerline_protocol::{Finish, Moment, Prepare, ToShard, probe};

use super::{Leader, adoption::Adoption, takeover::Takeover};
use crate::state::Progress;

/// In order. Each may last for many turns. Until the last, requests are kept, but none is evaluated.
pub enum Phase {
    /// It holds no intent.
    TakingOver(Box<Takeover>),
    /// It has parked the groups that it does without, and holds some of their intents.
    Adopting(Box<Adoption>),
    Serving {
        since: Moment,
        /// The commits that the table had then.
        inherited: Progress,
    },
}

impl Leader {
    pub fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving { .. })
    }

    /// Any other message is dropped, as the network might have. Its sender repeats it, or is asked again.
    pub(super) fn admits(&self, message: &ToShard) -> bool {
        match message {
            // The log lists a parked group's intents, and the next leader adopts exactly those. So none may begin or end.
            ToShard::Prepare(Prepare { attempt, .. }) => !self.parked.contains(attempt.group),
            ToShard::Finish(Finish { attempt, .. }) if self.parked.contains(attempt.group) => {
                if matches!(self.phase, Phase::Adopting(_)) {
                    probe!("a parked group's finish comes during an adoption");
                }
                false
            }
            ToShard::Finish(_) | ToShard::Read(_) | ToShard::DateReached(_) => true,
            ToShard::Tally(..) | ToShard::Retally(..) => true,
            ToShard::Page(_) => matches!(self.phase, Phase::TakingOver(_)),
            // To park a group, or to take one back, it must hold all of that group's intents.
            ToShard::Closed(_) => !matches!(self.phase, Phase::Adopting(_)),
            ToShard::Extent(_) | ToShard::Probe(_) | ToShard::ShorterFeed(..) => self.is_serving(),
            // The shard itself deals with these.
            ToShard::Inquire(_)
            | ToShard::Fence(_)
            | ToShard::Survey(_)
            | ToShard::RollCall(..)
            | ToShard::PledgedRead(..)
            | ToShard::Acknowledge(..)
            | ToShard::Greeting
            | ToShard::Cleared(_)
            | ToShard::Superseded(_) => false,
        }
    }
}
