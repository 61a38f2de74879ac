//! Shows the `detector` what the peers say, and acts on its findings.

use std::mem;

use ledgerline_model::Term;
use ledgerline_protocol::probe;

use super::detector::{Finding, MarksNews};
use super::evidence::{Rest, Step};
use super::{Action, Guard, View};
use crate::basics::{EntryId, Member};
use crate::rollback::history::History;
use crate::rollback::marks::Marks;

impl Guard {
    pub fn lacks_a_marked_entry(&self, view: &View) -> bool {
        self.detector.lacks_a_marked_entry(view.log)
    }

    pub(super) fn act_on(&mut self, finding: Option<Finding>, step: &mut Step) {
        match finding {
            Some(Finding::GoneBack(why)) => self.doubt_disk(why, step),
            Some(Finding::FalseLog) => self.discard_log(step),
            Some(Finding::Overruled { era }) => self.give_way_to(era, step),
            Some(Finding::BothServed { is_early }) => self.stop_at_fork(is_early, step),
            Some(Finding::MayNotLead) => step.act(Action::StepDown),
            Some(Finding::Uninformed(peer)) if !step.view.is_logging_generations => {
                step.act(Action::Correct(peer));
            }
            Some(Finding::Uninformed(_) | Finding::Disagreement) | None => {}
        }
    }

    /// Any finding refuses that word. This replica's files may be the only ones that know of a twin, so it keeps
    /// them until the later era has heard.
    pub(super) fn act_on_word_of(
        &mut self,
        from: Member,
        marks: &Marks,
        finding: Option<Finding>,
        step: &mut Step,
    ) {
        if finding.is_some() {
            step.refuse();
        }
        let is_early = matches!(finding, Some(Finding::Overruled { .. }))
            && !marks.has_generations_of(self.detector.marks());
        self.act_on(if is_early { Some(Finding::Uninformed(from)) } else { finding }, step);
    }

    /// They count even if the link has been renewed since, and their message is dropped.
    pub(super) fn note_marks(&mut self, theirs: &Marks, step: &mut Step) {
        let Some(MarksNews { has_generations, is_superseded }) = self.detector.merge_marks(theirs)
        else {
            return;
        };
        if has_generations {
            step.act(Action::LogGenerations);
        }
        if is_superseded {
            self.begin_inquiry_again(step);
            step.resume_with(Rest::JudgeSupersedingMarks(Box::new(*theirs)));
        } else {
            self.judge_marks(theirs, false, step);
        }
    }

    /// A history that a founder has overruled may still be the only one to know of a twin.
    pub(super) fn note_stray_marks(&mut self, history: &History, marks: &Marks, step: &mut Step) {
        if self.detector.has_overruled(history) {
            self.note_marks(&marks.only_generations(), step);
        }
    }

    pub(super) fn judge_marks(&mut self, theirs: &Marks, is_superseded: bool, step: &mut Step) {
        let log = step.view.log;
        self.act_on(self.detector.judge_marks(theirs, is_superseded, &self.standing, log), step);
    }

    pub(super) fn compare_histories(
        &mut self,
        from: Member,
        theirs: &History,
        their_marks: &Marks,
        their_last: Option<EntryId>,
        step: &mut Step,
    ) {
        let finding = self.detector.judge_history(theirs, their_marks, step.view.raft().store());
        if matches!(finding, Some(Finding::BothServed { .. })) {
            // A vouch for this history must outrank the other's era.
            self.hear_of_term(Term(theirs.era).era(), step);
        }
        let has_forked = |last| self.detector.has_forked(from, last, their_marks);
        let finding =
            finding.or_else(|| their_last.is_some_and(has_forked).then_some(Finding::Disagreement));
        self.act_on_word_of(from, their_marks, finding, step);
    }

    pub(super) fn note_echo(&mut self, tick: u64, step: &mut Step) {
        if tick > step.view.ticks {
            let why = "the others have heard from this process at a later time than this";
            self.doubt_disk(why, step);
        }
    }

    /// A leader has every entry of its own term.
    pub(super) fn note_last_entry(&mut self, last: EntryId, step: &mut Step) {
        let view = step.view;
        self.look_for_a_dispute(last, view);
        let is_of_its_reign = view.is_leader() && last.position.term == view.raft().term();
        if view.log.has_an_entry_of_a_second_life(view.peers_ends(), &view.group.members) {
            // The other may have been replicated before this leader went back. Its own may make the
            // longer log, which would reach its floor and win the next election.
            self.discard_log(step);
        } else if is_of_its_reign
            && (view.last_index() < last.position.index || view.log.differs_from(last))
        {
            let why = "a follower has an entry from this leader that it knows nothing of";
            self.doubt_disk(why, step);
        }
    }

    fn stop_at_fork(&mut self, is_early: bool, step: &mut Step) {
        if !self.detector.note_forked() {
            return;
        }
        let why = "this replica and another have served from different histories";
        if is_early {
            return self.doubt_disk(why, step);
        }
        tracing::warn!(group = step.view.group.name, "{why}");
        self.stand_back(step);
        step.act(Action::LogState);
    }

    /// Raft cannot be made to replace the entry. So the files are set aside, as if they were damaged.
    fn discard_log(&mut self, step: &mut Step) {
        self.give_up_files(false, step);
    }

    fn give_way_to(&mut self, era: Term, step: &mut Step) {
        // The founder's own term had no election.
        let may_have_voted = step.view.raft().term() > era.0 + 1;
        match may_have_voted || self.standing.is_bad() {
            true => self.discard_log(step),
            false => self.give_up_files(true, step),
        }
    }

    fn give_up_files(&mut self, is_overruled: bool, step: &mut Step) {
        if mem::replace(&mut self.is_discarding_log, true) {
            return;
        }
        probe!("a replica gives up a log that has forked");
        let why = "the log has entries that are not in its group's history";
        self.doubt_disk(why, step);
        step.act(Action::Condemn { why, is_overruled });
    }
}
