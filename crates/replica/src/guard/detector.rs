//! Judges whether this replica's disk has gone back, or its log has forked.
//!
//! The evidence is the group's `marks` and this replica's `history`, and the reasoning is in those and in `forks`.
//! Nothing is done here: each judgment is a [`Finding`], which `findings` acts on.

use std::{cmp::Ordering, mem, ops::RangeInclusive};

use ledgerline_model::{Quorums, Term, layout::ClusterVersion};
use ledgerline_protocol::probe;
use raft::StateRole;

use crate::basics::{EntryId, Member, Position};
use crate::consensus::entries::Entries;
use crate::consensus::raft::Raft;
use crate::consensus::raft_message::RaftMessage;
use crate::guard::rejoin::Standing;
use crate::rollback::content;
use crate::rollback::content::Tag;
use crate::rollback::forks::OwnLog;
use crate::rollback::history::{Fork, History, Span};
use crate::rollback::marks::Marks;
use crate::rollback::samples::Samples;

pub struct Detector {
    me: Member,
    size: usize,
    /// Only a shard is refounded, so only its terms have eras.
    is_shard: bool,
    marks: Marks,
    history: History,
    /// The last entry of the log that has been added to the history.
    outlined_index: u64,
    /// Whether the group has served since this machine booted, or every majority has a member that says so.
    is_in_use: bool,
    /// It has been elected, and too few of the others have borne that out.
    is_use_suspended: bool,
    /// From this term on, no leader has said that the group is in use. It may have halted, and served nobody.
    unused_since: Option<u64>,
    /// From cluster version 19. An earlier peer would give way as well.
    may_take_back_a_vouch: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// This replica has lost data, as the sentence explains.
    GoneBack(&'static str),
    /// Its log has entries that are not in the group's history.
    FalseLog,
    /// The same, through no fault of its disk: the shard has been refounded since that log ends.
    Overruled { era: Term },
    /// It and another have served from different histories. Its own is the likelier to be false if it `is_early`.
    BothServed { is_early: bool },
    /// It leads or stands, and lacks a replicated entry.
    MayNotLead,
    /// That member has yet to hear of a generation, and must not be followed until it has.
    Uninformed(Member),
    /// The sender must not be heeded, but nothing is proved against this replica.
    Disagreement,
}

/// What another's marks have brought.
#[derive(Clone, Copy)]
pub struct MarksNews {
    pub has_generations: bool,
    /// One of those is of this replica's own member.
    pub is_superseded: bool,
}

/// Keeping the evidence.
impl Detector {
    pub(super) fn new(
        me: Member,
        size: usize,
        is_shard: bool,
        marks: Marks,
        history: History,
        is_in_use: bool,
    ) -> Self {
        Self {
            me,
            size,
            is_shard,
            marks,
            history,
            outlined_index: 0,
            is_in_use,
            is_use_suspended: false,
            unused_since: None,
            may_take_back_a_vouch: false,
        }
    }

    pub fn allow_taking_back_at(&mut self, version: ClusterVersion) {
        self.may_take_back_a_vouch = version >= ClusterVersion::PROVISIONAL_VOUCHES;
    }

    pub fn marks(&self) -> &Marks {
        &self.marks
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    /// It has served from a fork, and waits for an operator.
    pub fn is_forked(&self) -> bool {
        self.history.is_forked
    }

    /// Returns whether that is news.
    pub(super) fn note_forked(&mut self) -> bool {
        !mem::replace(&mut self.history.is_forked, true)
    }

    pub fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    /// Returns whether that is news.
    pub(super) fn note_in_use(&mut self) -> bool {
        let is_news = !mem::replace(&mut self.is_in_use, true);
        if self.unused_since.take().is_some() || is_news {
            self.history.note_in_use();
        }
        is_news
    }

    /// Whether what is replicated now counts as served.
    pub fn is_present_term_used(&self) -> bool {
        self.is_in_use && self.unused_since.is_none()
    }

    pub(super) fn note_unused_term(&mut self, term: u64) {
        self.unused_since.get_or_insert(term);
    }

    pub fn has_been_in_use(&self) -> bool {
        self.is_in_use || self.is_use_suspended
    }

    pub(super) fn suspend_use(&mut self) {
        self.is_use_suspended |= mem::take(&mut self.is_in_use);
    }

    pub(super) fn forget_use(&mut self) {
        (self.is_in_use, self.is_use_suspended) = (false, false);
    }

    pub(super) fn claim_generation(&mut self, era: Term, unix_ms: u64) {
        self.marks.claim(self.me, era, unix_ms);
    }

    pub(super) fn forget_generation(&mut self, member: Member) {
        self.marks.forget_generation(member);
    }

    /// Only a leader knows who has what. A replicated entry never leaves a log, so it stays true.
    /// Until the group serves, its disks may all be from a backup, whose marks would accuse the newer ones.
    pub fn raise_marks(&mut self, raft: &Raft) {
        if raft.role() != StateRole::Leader
            || !self.is_in_use
            || self.is_refounded_since(raft.term())
        {
            return;
        }
        for member in (0..self.size).map(Member) {
            let held =
                if member == self.me { raft.log().persisted() } else { raft.matched(member) };
            let index = held.min(raft.log().committed());
            if index > self.marks.index_of(member)
                && let Some(entry_id) = raft.store().entry_id(index)
            {
                self.marks.raise(member, entry_id);
            }
        }
    }

    /// Unless they are the same as its own, [`Self::judge_marks`] must follow.
    pub(super) fn merge_marks(&mut self, theirs: &Marks) -> Option<MarksNews> {
        if *theirs == self.marks {
            return None;
        }
        if theirs.era() > self.marks.era() {
            self.begin_era(theirs.era());
        }
        let before = self.marks;
        self.marks.merge(theirs);
        Some(MarksNews {
            has_generations: !before.has_generations_of(&self.marks),
            is_superseded: self.marks.supersedes(&before, self.me),
        })
    }

    /// An operator has let this replica go on without what it has lost.
    pub(super) fn void_marks(&mut self, raft: &Raft, unix_ms: u64) {
        self.overrule_earlier_histories(self.present_era(raft) + 1);
        self.claim_generation(Term::default(), unix_ms);
    }

    /// This replica's history is the group's from now on, in an era of the marks that is at least this.
    pub(super) fn overrule_earlier_histories(&mut self, least: u64) {
        self.begin_era(self.marks.era().saturating_add(1).max(least));
        self.history.era = self.marks.era();
    }

    /// The indexes of the replicated entries that have yet to be [added](Self::add_to_outline).
    pub fn take_unoutlined(&mut self, raft: &Raft) -> RangeInclusive<u64> {
        let first = self.outlined_index.max(raft.store().base().index) + 1;
        self.outlined_index = raft.log().committed();
        first..=self.outlined_index
    }

    pub fn add_to_outline(&mut self, entry: EntryId, data: &[u8], raft: &Raft) {
        let (EntryId { position, checksum }, tag) = (entry, Tag::of(data));
        let has_served = self.is_in_use && self.unused_since.is_none_or(|it| position.term < it);
        self.history.note(position, tag, has_served);
        if tag.is_some() {
            self.history.samples.note(position.index, checksum);
        }
        if position.term == raft.term()
            && raft.leader().is_some()
            && !self.is_refounded_since(position.term)
        {
            self.history.era = self.marks.era();
        }
    }

    /// A founder's marks can arrive before its term does.
    fn is_refounded_since(&self, term: u64) -> bool {
        term < Term(self.marks.era()).era().0
    }

    /// Takes what the last entry shows, though it may not be replicated.
    pub fn note_end_of_log(&mut self, raft: &Raft) {
        if let Some(last) = raft.store().entry(raft.log().last_index()) {
            self.history.note_leader(last.term, Tag::of(&last.data));
        }
        // The founder may be counting on this log, though no word has come that its entry is replicated.
        if self.is_shard {
            self.history.era = self.history.era.max(last_era(raft).0);
        }
    }

    /// The table is now a peer's checkpoint, which came with these.
    pub fn adopt(&mut self, outline: &[Span], samples: &Samples) {
        self.history.adopt(outline);
        self.history.samples.adopt(samples);
        if self.is_present_term_used() {
            self.history.note_in_use();
        }
    }

    /// What followed this index is given up for empty entries of a new term.
    pub fn replace_after(&mut self, index: u64, end: Position) {
        self.history.replace_after(index, end);
    }

    pub fn thin_samples(&mut self, log: &Entries) {
        let marks = Vec::from_iter((0..self.size).map(|member| {
            let EntryId { position: Position { index, .. }, checksum } =
                self.marks.of(Member(member));
            let logged = log.entry_id(index).map(|it| it.checksum);
            (index, logged.or_else(|| self.history.samples.at(index)) == Some(checksum))
        }));
        self.history.thin_samples(&marks);
    }

    fn begin_era(&mut self, era: u64) {
        self.marks.begin_era(era);
        self.history.is_forked = false;
    }
}

/// Judging by it.
impl Detector {
    pub(super) fn judge_marks(
        &self,
        theirs: &Marks,
        is_superseded: bool,
        standing: &Standing,
        log: OwnLog,
    ) -> Option<Finding> {
        let held = theirs.held(if theirs.era() == self.marks.era() { self.size } else { 0 });
        if held.iter().any(|&mark| log.has_a_false_entry_at(mark)) {
            Some(Finding::FalseLog)
        } else if let Some(term) = held.iter().find_map(|it| self.history.replacing(it.position)) {
            Some(self.judge_early_term(term))
        } else if is_superseded && !standing.is_suspect() {
            probe!("a replica finds that another has taken its seat");
            Some(Finding::GoneBack("another machine or disk has taken this replica's place"))
        } else if self.has_gone_on_without_its_mark(log.raft.store()) {
            Some(Finding::FalseLog)
        } else if standing.is_lost() {
            // It knows already.
            None
        } else if self.is_below_mark(log) {
            probe!("a disk is behind its mark");
            let why = "the others have seen this replica go further than its disk does";
            Some(Finding::GoneBack(why))
        } else {
            let leads_or_stands = log.raft.role() != StateRole::Follower;
            (leads_or_stands && self.lacks_a_marked_entry(log)).then_some(Finding::MayNotLead)
        }
    }

    /// Any finding means that the sender has another history, so that nothing which it says counts in this one.
    pub(super) fn judge_history(
        &mut self,
        theirs: &History,
        their_marks: &Marks,
        log: &Entries,
    ) -> Option<Finding> {
        let replicated = self.outlined_index;
        let logged = |index| Some(log.entry_id(index).filter(|_| index <= replicated)?.checksum);
        self.history.samples.compare(&theirs.samples, logged);
        let fork = self.history.fork_with(theirs)?;
        let is_undecided = theirs.era < self.marks.era().max(their_marks.era());
        let gives_way_to = |vouched: &History, other| {
            self.may_take_back_a_vouch && vouched.is_only_vouched_for_against(other)
        };
        Some(match (self.history.era.cmp(&theirs.era), fork) {
            // The disks that were missing have come back before the loss has had any effect.
            (Ordering::Greater, Fork::Mine) if gives_way_to(&self.history, theirs) => {
                Finding::FalseLog
            }
            (Ordering::Less, Fork::Theirs) if gives_way_to(theirs, &self.history) => {
                Finding::Disagreement
            }
            (Ordering::Less, _) if theirs.was_refounded_in_the_age_of(self.history.era) => {
                self.overruled_by(theirs.era, log)
            }
            (Ordering::Less, _) => self.giving_way_to(theirs.era, their_marks, log),
            (Ordering::Greater, _)
                if self.is_unproved(self.history.era, &self.marks, theirs.era)
                    && !self.history.was_refounded_in_the_age_of(theirs.era) =>
            {
                Finding::BothServed { is_early: false }
            }
            (Ordering::Greater, _) => Finding::Disagreement,
            // An operator has spoken, and these two have yet to find out for which history.
            (Ordering::Equal, _) if is_undecided => return None,
            (Ordering::Equal, Fork::Mine) => Finding::FalseLog,
            (Ordering::Equal, Fork::Both { is_early }) => Finding::BothServed { is_early },
            (Ordering::Equal, Fork::Theirs) => Finding::Disagreement,
        })
    }

    /// Any finding means that Raft must not see the message, because it would take two entries for one.
    /// The sender has those `marks`, and its log ends in `last`.
    pub(super) fn judge_message(
        &self,
        from: Member,
        message: &RaftMessage,
        announced: Option<EntryId>,
        marks: &Marks,
        last: Option<EntryId>,
        log: OwnLog,
    ) -> Option<Finding> {
        let (term, is_about_votes) = (message.term(), message.is_about_votes());
        // In an even group only one of a leader's two lives can have had a majority.
        let is_refuted = |it: EntryId| {
            Quorums::of(self.size).survives_a_resumption()
                && message.is_from_a_voter()
                && log.contradicts(it)
        };
        // Each would take the other's log for as good as its own, and one of them is false.
        if self.history.is_forked
            || is_about_votes && last.is_some_and(|it| log.differs_from(it) && !is_refuted(it))
        {
            return Some(Finding::Disagreement);
        }
        // A founder need not have heard of every generation. If this replica joined its era in silence, a machine
        // and its successor could each be part of a majority there.
        let is_of_a_later_era = Term(term).era() > last_era(log.raft);
        if is_of_a_later_era && !is_about_votes && !marks.has_generations_of(&self.marks) {
            return Some(Finding::Uninformed(from));
        }
        let brings_entries = announced.is_some() || message.has_entries();
        if brings_entries && self.has_gone_back(from, term, marks) {
            return Some(Finding::Disagreement);
        }
        let known_index = log.raft.log().last_index().max(self.history.reach().end());
        let is_its_leader = term >= log.raft.term() && !is_about_votes;
        // After a restart the outline can know more to be replicated than Raft does.
        let contradicts =
            |entry: EntryId| log.contradicts(entry) || self.history.rules_out(entry.position);
        let replaces_replicated = |it: EntryId| {
            log.has_replicated_another(it.position) || is_its_leader && contradicts(it)
        };
        let is_other = |it: &EntryId| log.differs_from(*it) || replaces_replicated(*it);
        let other = message.entry_ids_through(known_index).chain(announced).find(is_other)?;
        // Within one term there is no telling which of the two is right.
        let is_later_leader = term > other.position.term;
        let is_overruled =
            (is_of_a_later_era || self.marks.has_accepted_a_loss()) && replaces_replicated(other);
        let is_false = is_later_leader && log.has_a_false_entry_at(other);
        let must_give_way = term >= log.raft.term() && (is_overruled || is_false);
        Some(if must_give_way {
            self.giving_way_to(term, marks, log.raft.store())
        } else {
            Finding::Disagreement
        })
    }

    /// Raft goes by position, so it takes an entry that follows another than this replica has applied.
    pub(super) fn judge_entry(&self, index: u64, data: &[u8]) -> Option<Finding> {
        let (own, named) = self.history.samples.at(index - 1).zip(content::previous(data))?;
        (own != named).then_some(Finding::FalseLog)
    }

    /// Whether the sender's log ends in a later term than its mark, and no further on. It has then gone on
    /// from an old disk, and nothing that it has done or heard since belongs to this history.
    pub(super) fn has_forked(&self, from: Member, last: EntryId, theirs: &Marks) -> bool {
        let (last, mark) = (last.position, self.marks.of(from).position);
        theirs.era() <= self.marks.era() && last.term > mark.term && last.index <= mark.index
    }

    /// Whether that history is from before a refounding that this one has.
    pub(super) fn has_overruled(&self, theirs: &History) -> bool {
        self.is_shard && Term(self.history.era).era() > Term(theirs.era).era()
    }

    pub(super) fn is_below_mark(&self, log: OwnLog) -> bool {
        let mark = self.marks.of(self.me);
        log.synced.index < mark.position.index || log.lacks(mark)
    }

    /// Only old disks could elect such a replica. A founder's entry counts as marked.
    pub(super) fn lacks_a_marked_entry(&self, log: OwnLog) -> bool {
        !self.has_every_marked_entry(log) || self.is_of_a_past_era(log.raft)
    }

    pub(super) fn has_every_marked_entry(&self, log: OwnLog) -> bool {
        !self.marks.held(self.size).iter().any(|&mark| log.lacks(mark))
    }

    /// Whether it lacks the entry of a founder, and has no operator's leave to do without. See `refounding`.
    pub(super) fn is_of_a_past_era(&self, raft: &Raft) -> bool {
        let era = self.present_era(raft);
        raft.log().last_term() < era && self.history.era <= era
    }

    /// The first term of the era in which it would stand.
    fn present_era(&self, raft: &Raft) -> u64 {
        if self.is_shard { Term(raft.term().saturating_add(1)).era().0 } else { 0 }
    }

    /// Whether a history with that term and those marks was founded after a power cut that the `earlier` one has missed, and
    /// no operator has chosen it since. The feeds may then have lacked what only the earlier one has.
    fn is_unproved(&self, term: u64, marks: &Marks, earlier: u64) -> bool {
        self.is_shard && Term(term).age() > Term(earlier).age() && !marks.has_accepted_a_loss()
    }

    fn giving_way_to(&self, term: u64, marks: &Marks, log: &Entries) -> Finding {
        if self.is_unproved(term, marks, self.history.era) {
            return Finding::BothServed { is_early: false };
        }
        self.overruled_by(term, log)
    }

    fn overruled_by(&self, term: u64, log: &Entries) -> Finding {
        let era = Term(term).era();
        let is_refounded = self.is_shard && era > Term(log.end().term).era();
        if is_refounded { Finding::Overruled { era } } else { Finding::FalseLog }
    }

    /// This replica began that term without entries that had been replicated.
    fn judge_early_term(&self, term: u64) -> Finding {
        match self.history.has_served_in(term) {
            true => Finding::BothServed { is_early: true },
            // Nobody has been told anything from it, so the first history can simply go on.
            false => Finding::FalseLog,
        }
    }

    /// Whether the sender, as the leader of that term, has been seen to go further than it now knows.
    /// Its message has been overtaken, or else it has gone back and is about to find out.
    fn has_gone_back(&self, leader: Member, term: u64, theirs: &Marks) -> bool {
        let mark = self.marks.of(leader).position;
        theirs.era() == self.marks.era()
            && mark.term == term
            && theirs.index_of(leader) < mark.index
    }

    /// Whether this replica [has forked](Self::has_forked), in a term of which it has applied nothing.
    fn has_gone_on_without_its_mark(&self, log: &Entries) -> bool {
        let last = log.entry_id(log.end().index);
        last.is_some_and(|it| {
            self.has_forked(self.me, it, &self.marks)
                && !self.history.has_served_in(it.position.term)
        })
    }
}

/// The era in which the log ends.
fn last_era(raft: &Raft) -> Term {
    Term(raft.store().end().term).era()
}

#[cfg(test)]
mod tests;
