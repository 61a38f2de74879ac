//! Holds the leader's log against the shards' [tallies](ledgerline_protocol::tally).
//!
//! After a vouch the group counts on from beyond them. But a shard may lie, and counts can run out. So each vouch
//! believes only so much, and a shard that has more is told to log the group's own tally in its place.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{GroupId, status::Halt};
use ledgerline_protocol::tally::{AboutTallies, Tally};
use ledgerline_protocol::{Moment, ToShard, probe};
use ledgerline_replica::Round;

use super::roll_call::RollCall;
use super::{Action, Actions, Clearance, Trust, View};

/// The rest of the roll call may show which commits are lost, or why, and that tells an operator more.
const HALT_AFTER: Duration = Duration::from_millis(200);
/// How far beyond the log's count one vouch believes a shard. That covers the leaps of 256 vouches which the log
/// lacks, and a liar would need 65,000 vouches to use the numbers up.
const BELIEVED: u64 = 1 << 48;

/// The tallies that the leader's log lacks.
#[derive(Default)]
pub struct Discrepancies {
    shortfall: Option<Shortfall>,
    /// The highest count that the last vouch believes.
    ceiling: u64,
    /// The shards with a higher one, each until it has named one that the log has.
    disbelieved: BTreeMap<GroupId, Option<(Tally, Round)>>,
}

/// The highest of them. A successor's is no sign of a loss, so it waits for that round.
#[derive(Clone, Copy)]
struct Shortfall {
    shard: GroupId,
    tally: Tally,
    round: Round,
    since: Moment,
}

impl Discrepancies {
    pub fn hold_up_service(&self) -> bool {
        self.shortfall.is_some()
    }

    /// Whether some shard keeps a tally that would halt the group again, were its vouch to lapse.
    pub fn need_the_vouch(&self) -> bool {
        !self.disbelieved.is_empty()
    }

    pub fn note_vouch(&mut self, count: u64) {
        self.ceiling = count.saturating_add(BELIEVED);
    }

    pub fn stop_leading(&mut self) {
        *self = Self { ceiling: self.ceiling, ..Self::default() };
    }

    /// The leader goes on asking such a shard in its turn, and each answer brings another try.
    pub fn overrule_false_tallies(&mut self, view: &View, out: &mut Actions) {
        let (Some(telling), topology) = (view.telling, view.topology()) else { return };
        self.disbelieved.retain(|&shard, _| topology.shards().iter().any(|it| it.id == shard));
        for (&shard, due) in &mut self.disbelieved {
            if let Some((held, _)) = due.take_if(|it| it.1 <= view.replica.confirmed())
                && topology.layout().versions.active >= ClusterVersion::TALLY_AUTHORS
            {
                let tallies = Box::new([held, telling.tally(view.state)]);
                let order = ToShard::Retally(view.replica.group(), tallies);
                for member in topology.group(shard).members {
                    out.send(member, order.clone());
                }
            }
        }
    }
}

impl Clearance {
    pub(super) fn note_tally(
        &mut self,
        shard: GroupId,
        tally: Tally,
        about: AboutTallies,
        view: &View,
        out: &mut Actions,
    ) {
        let Some(telling) = view.telling.filter(|_| view.replica.is_serving()) else { return };
        let Discrepancies { shortfall, ceiling, disbelieved } = &mut self.discrepancies;
        if !telling.lacks(tally, view.state) {
            disbelieved.remove(&shard);
            return out.push(Action::NoteHeld(shard, tally, about));
        }
        if matches!(self.trust, Trust::Vouched) && tally.count > *ceiling {
            let due = disbelieved.entry(shard).or_default();
            due.get_or_insert_with(|| (tally, out.confirm(view)));
            return;
        }
        match about {
            // A group that is resumed from snapshots of its memory would hold no roll call by itself.
            AboutTallies::Logged | AboutTallies::Kept => {
                probe!("a shard has a tally that the leader lacks");
                let term = view.replica.applied_term();
                let begin = || RollCall::begin(self.trust, term, view);
                self.roll_call.get_or_insert_with(begin).ask_again(shard, view.now());
            }
            AboutTallies::SurveyedByLeader { nonce, .. }
            | AboutTallies::SurveyedAlone { nonce, .. } => {
                if self
                    .roll_call
                    .as_ref()
                    .is_some_and(|it| it.nonce == nonce && it.is_asking(shard))
                    && shortfall.is_none_or(|it| it.tally.count < tally.count)
                {
                    let since = shortfall.map_or(view.now(), |it| it.since);
                    let round = out.confirm(view);
                    *shortfall = Some(Shortfall { shard, tally, round, since });
                }
            }
        }
    }

    pub(super) fn heed_a_shortfall(&mut self, view: &View, out: &mut Actions) {
        let Discrepancies { shortfall, ceiling, disbelieved } = &mut self.discrepancies;
        let (Some(Shortfall { shard, tally, round, since }), Some(_)) = (*shortfall, view.telling)
        else {
            return;
        };
        if round > view.replica.confirmed() {
        } else if matches!(self.trust, Trust::Vouched) {
            out.push(Action::CountPast(tally.count.min(*ceiling).max(view.state.count)));
            disbelieved.extend((tally.count > *ceiling).then_some((shard, None)));
            *shortfall = None;
        } else if view.now() - since >= HALT_AFTER {
            self.roll_call.iter_mut().for_each(|it| it.halt_for(Halt::FewerOutcomes { shard }));
        }
    }

    /// So that every member can tell the commits that the shards' tallies cover. A roll call that ends in time logs nothing.
    pub(super) fn share_named_tallies(&self, view: &View, out: &mut Actions) {
        if let (Some(_), Some(roll_call)) = (view.telling, &self.roll_call)
            && roll_call.is_stuck(view.now())
            && view.topology().layout().versions.active >= ClusterVersion::NAMED_TALLIES
        {
            out.push(Action::LogNamedTally);
        }
    }

    /// Whether a successor would lack a tally that this leader has heard of.
    pub(super) fn is_behind_a_tally(&self, view: &View) -> bool {
        self.discrepancies.shortfall.is_some()
            || view.telling.is_some_and(|it| it.is_leaping(view.state))
    }
}
