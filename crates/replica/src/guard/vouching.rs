//! Going on by an operator's word, and what that may cost.

use ledgerline_model::{GroupKind, loss::Cause};
use ledgerline_protocol::probe;

use super::evidence::Step;
use super::{Action, Guard, View};

impl Guard {
    /// It still asks the others, so a mistaken word for one replica of a living group does no harm.
    pub(super) fn bootstrap(&mut self, step: &mut Step) {
        if !self.is_newcomer(step.view) && self.standing.bootstrap() {
            step.act(Action::LogState);
        }
    }

    /// It still catches up to what it has heard of, in case the operator is mistaken. But one of five
    /// or more may then lower its floor on the word of any majority that has lost nothing.
    pub(super) fn vouch_if_rebooted(&mut self, step: &mut Step) {
        let view = step.view;
        if self.detector.is_forked() || self.counts_as_lost(view) || self.standing.is_sound() {
            return step.refuse();
        } else if self.standing.is_suspect() {
            if view.group.kind == GroupKind::Decision {
                self.standing.leap_beyond(view.raft().term(), step.rng);
            }
            self.end_inquiry(true, step);
        } else if !view.may_go_unasked() {
            return step.refuse();
        }
        if self.standing.has_broken_end() {
            step.act(Action::NoteLoss(Cause::BrokenWrite));
            step.act(Action::KeepSetAside);
        }
        probe!("an operator vouches for a disk");
        tracing::warn!(group = view.group.name, "an operator vouched that this replica rebooted");
        self.standing.note_vouch();
    }

    /// No mark is voided, and no history overruled. So if the missing disks had more, they can still be put back.
    pub(super) fn vouch_if_covered(&mut self, step: &mut Step) {
        let view = step.view;
        let marks = view.peers().chain([view.me()]).map(|it| self.detector.marks().index_of(it));
        let is_covered = self.standing.is_covered(view.peers(), marks.fold(0, u64::max));
        if self.detector.is_forked() || !is_covered {
            return step.refuse();
        }
        tracing::warn!(
            group = view.group.name,
            "an operator vouched for a rebuild from the others"
        );
        step.act(Action::KeepSetAside);
        self.end_inquiry(true, step);
    }

    pub(super) fn vouch(&mut self, has_the_last_table: bool, step: &mut Step) {
        let view = step.view;
        probe!("an operator vouches for a disk");
        tracing::warn!(group = view.group.name, "an operator vouched for this replica");
        if let Some(cause) = self.cost_of_a_vouch(has_the_last_table, view) {
            step.act(Action::NoteLoss(cause));
        }
        if self.counts_as_lost(view)
            || self.detector.is_forked()
            || self.standing.is_sound() && self.lacks_a_marked_entry(view)
        {
            self.void_marks(step);
        }
        if self.standing.is_suspect() {
            return self.end_inquiry(true, step);
        } else if !self.standing.is_sound() {
            self.become_sound(step);
        }
        if has_the_last_table {
            self.void_marks(step);
            step.act(Action::GoOnFromTable);
        }
    }

    fn cost_of_a_vouch(&self, has_the_last_table: bool, view: &View) -> Option<Cause> {
        if self.detector.is_forked() {
            Some(Cause::OtherHistory)
        } else if !self.standing.is_suspect() && has_the_last_table {
            Some(Cause::OldTable)
        } else if self.standing.is_suspect() || self.standing.is_lost() {
            Some(Cause::EmptyOrOldDisk)
        } else if !self.standing.is_sound() {
            Some(Cause::MissingEntries)
        } else {
            self.lacks_a_marked_entry(view).then_some(Cause::MissingEntries)
        }
    }

    /// It goes on without what it has lost.
    fn void_marks(&mut self, step: &mut Step) {
        self.detector.void_marks(step.view.raft(), step.view.unix_ms);
        step.act(Action::LogGenerations);
    }
}
