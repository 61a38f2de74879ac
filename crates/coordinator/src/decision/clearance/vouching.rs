//! Going on by an operator's word.

use ledgerline_model::{loss::Cause, status::Halt};

use super::roll_call::RollCall;
use super::{Action, Actions, Clearance, Trust, View};

impl Clearance {
    pub(super) fn vouch(&mut self, view: &View, out: &mut Actions) {
        // The operator cannot have accepted a loss that the leader has yet to find.
        if let Some(roll_call) = self.roll_call.as_mut().filter(|it| !it.has_found_nothing()) {
            out.push(Action::NoteLoss(match roll_call.halt() {
                Some(Halt::Forgotten { shard, commits }) => {
                    Cause::ForgottenOutcomes { shard, commits }
                }
                Some(Halt::FewerOutcomes { .. }) => Cause::FewerOutcomes,
                _ => Cause::Contradicted,
            }));
            if roll_call.lacks_a_layout() {
                out.push(Action::Excuse);
            }
            self.reuses_places |= roll_call.is_behind_a_shard();
            roll_call.accept_loss();
            self.discrepancies.note_vouch(view.state.count);
            self.trust = Trust::Vouched;
        }
    }

    /// No shard is ahead any more, so their places may again match the disks that were lost. A leap in the
    /// term contradicts those. Until now, it could have elected a leader that would halt.
    pub(super) fn end_vouch(&mut self, out: &mut Actions) {
        self.believe_accepted_leap();
        (self.trust, self.roll_call) = (Trust::InUse, None);
        if std::mem::take(&mut self.reuses_places) {
            out.push(Action::DrawLeap);
        }
    }

    pub(super) fn believe_accepted_leap(&mut self) {
        self.terms.raise(self.roll_call.as_mut().and_then(RollCall::take_accepted_leap));
    }

    pub(super) fn excuse_silent_shards(&mut self, out: &mut Actions) {
        if self.roll_call.as_mut().is_some_and(RollCall::excuse_the_silent) {
            // Only the shards that it goes on without could have told a reboot from old disks.
            out.push(Action::NoteLoss(Cause::UnaskedShard));
            out.push(Action::KeepSetAside);
            out.push(Action::NoteInUse);
        }
    }
}
