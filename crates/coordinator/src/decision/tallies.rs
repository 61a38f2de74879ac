//! Holds the leader's log against the shards' [tallies](ledgerline_protocol::tally).

use std::time::Duration;

use ledgerline_model::{GroupId, status::Halt};
use ledgerline_protocol::tally::{AboutTallies, Tally};
use ledgerline_protocol::{Moment, probe};
use ledgerline_replica::Round;

use super::DecisionReplica;
use crate::Shared;
use crate::decision::roll_call::{RollCall, Trust};

/// The rest of the roll call may show which commits are lost, or why, and that tells an operator more.
const HALT_AFTER: Duration = Duration::from_millis(200);

/// The highest tally that the leader's log lacks. A successor's is no sign of a loss, so it waits for that round.
#[derive(Clone, Copy)]
pub struct Shortfall {
    shard: GroupId,
    tally: Tally,
    round: Round,
    since: Moment,
}

impl DecisionReplica {
    pub fn handle_tallied(
        &mut self,
        shard: GroupId,
        tally: Tally,
        about: AboutTallies,
        shared: &Shared,
    ) {
        let Some(leader) = self.decision_leader.as_mut().filter(|_| self.replica.is_serving())
        else {
            return;
        };
        let counted = leader.telling.counted(&self.state);
        match about {
            AboutTallies::Logged if !counted.lacks(tally) => {
                leader.telling.note_logged(shard, tally.count)
            }
            // A group that is resumed from snapshots of its memory would hold no roll call by itself.
            AboutTallies::Logged => {
                probe!("a shard has a tally that the leader lacks");
                let term = counted.tally.leader.term;
                let begin = || RollCall::begin(self.trust, term, &self.replica, shared);
                self.roll_call.get_or_insert_with(begin).ask_again(shard);
            }
            AboutTallies::SurveyedByLeader { nonce, .. }
            | AboutTallies::SurveyedAlone { nonce, .. } => {
                if counted.lacks(tally)
                    && self
                        .roll_call
                        .as_ref()
                        .is_some_and(|it| it.nonce == nonce && it.is_asking(shard))
                    && self.shortfall.is_none_or(|it| it.tally.count < tally.count)
                {
                    let since = self.shortfall.map_or(shared.clock.now, |it| it.since);
                    self.shortfall =
                        Some(Shortfall { shard, tally, round: self.replica.confirm(), since });
                }
            }
        }
    }

    pub(super) fn heed_a_shortfall(&mut self, now: Moment) {
        let (Some(shortfall), Some(leader)) = (self.shortfall, &mut self.decision_leader) else {
            return;
        };
        let Shortfall { shard, tally, round, since } = shortfall;
        if round > self.replica.confirmed() {
        } else if matches!(self.trust, Trust::Vouched) {
            leader.count_past(tally);
            self.shortfall = None;
        } else if now - since >= HALT_AFTER {
            self.roll_call.iter_mut().for_each(|it| it.halt_for(Halt::FewerOutcomes { shard }));
        }
    }

    /// Whether a successor would lack a tally that this leader has heard of.
    pub(super) fn is_behind_a_tally(&self) -> bool {
        let counted = self.decision_leader.as_ref().map(|it| it.telling.counted(&self.state));
        self.shortfall.is_some() || counted.is_some_and(|it| it.tally.count < it.inherited)
    }
}
