//! Shows the [`Detector`](crate::rollback::detector::Detector) what arrives and what is logged, and acts on its findings.

use std::io;

use ledgerline_model::Term;
use ledgerline_protocol::{Seen, probe};
use ledgerline_storage::{Disk, Fault, Job, Lane, directory};

use super::Replica;
use crate::basics::{EntryId, Member, TICK};
use crate::consensus::election::LEASE_TICKS;
use crate::job::Finished;
use crate::link::Link;
use crate::message::Message;
use crate::rollback::detector::{Finding, MarksNews};
use crate::rollback::forks::OwnLog;
use crate::rollback::history::History;
use crate::rollback::marks::Marks;

impl Replica {
    /// Returns whether there was one.
    fn act_on(&mut self, finding: Option<Finding>) -> bool {
        match finding {
            Some(Finding::GoneBack(why)) => self.doubt_disk(why),
            Some(Finding::FalseLog) => self.discard_log(),
            Some(Finding::Overruled { era }) => self.give_way_to(era),
            Some(Finding::BothServed { is_early }) => self.stop_at_fork(is_early),
            Some(Finding::MayNotLead) => self.raft.step_down(),
            Some(Finding::Uninformed(peer)) if !self.is_logging_generations() => self.correct(peer),
            Some(Finding::Uninformed(_) | Finding::Disagreement) | None => {}
        }
        finding.is_some()
    }

    /// They count even if the link has been renewed since, and their message is dropped.
    pub(super) fn note_marks(&mut self, theirs: &Marks) {
        let Some(MarksNews { has_generations, is_superseded }) = self.detector.merge_marks(theirs)
        else {
            return;
        };
        if has_generations {
            self.log_generations();
        }
        if is_superseded {
            self.begin_inquiry_again();
        }
        let log = self.own_log();
        self.act_on(self.detector.judge_marks(theirs, is_superseded, &self.standing, log));
    }

    /// Whether the sender has another history, so that nothing which it says counts in this one.
    pub(super) fn compare_histories(
        &mut self,
        from: Member,
        theirs: &History,
        their_marks: &Marks,
    ) -> bool {
        let finding = self.detector.judge_history(theirs, their_marks, self.raft.store());
        if matches!(finding, Some(Finding::BothServed { .. })) {
            // A vouch for this history must outrank the other's era.
            self.hear_of_term(Term(theirs.era).era());
        }
        self.act_on_word_of(from, their_marks, finding)
    }

    /// Its files may be the only ones that know of a twin, so it keeps them until the later era has heard.
    fn act_on_word_of(&mut self, from: Member, marks: &Marks, finding: Option<Finding>) -> bool {
        let is_early = matches!(finding, Some(Finding::Overruled { .. }))
            && !marks.has_generations_of(self.detector.marks());
        self.act_on(if is_early { Some(Finding::Uninformed(from)) } else { finding })
    }

    /// Whether Raft must not see the message, because it would take two entries for one.
    pub(super) fn is_from_a_fork(
        &mut self,
        from: Member,
        message: &Message,
        marks: &Marks,
        last: Option<EntryId>,
    ) -> bool {
        let (raft, announced) = match message {
            Message::Raft(raft) => (raft, None),
            Message::Announce(it) => (&it.append, Some(it.entry)),
            _ => return false,
        };
        let finding =
            self.detector.judge_message(from, raft, announced, marks, last, self.own_log());
        self.act_on_word_of(from, marks, finding)
    }

    /// Another replica's log ends in this entry. A leader has every entry of its own term.
    pub(super) fn note_last_entry(&mut self, last: EntryId) {
        let is_of_its_reign = self.is_leader() && last.position.term == self.raft.term();
        let log = self.own_log();
        if log.has_an_entry_of_a_second_life(self.peers_ends(), &self.group.members) {
            // The other may have been replicated before this leader went back. Its own may make the
            // longer log, which would reach its floor and win the next election.
            self.discard_log();
        } else if is_of_its_reign
            && (self.last_index() < last.position.index || log.differs_from(last))
        {
            self.doubt_disk("a follower has an entry from this leader that it knows nothing of");
        }
    }

    pub(super) fn may_have_a_second_life(&self) -> bool {
        let earlier = self.links.iter().filter_map(|link| link.contradiction);
        self.own_log()
            .may_have_a_second_life(self.peers_ends().map(|(last, _)| last).chain(earlier))
    }

    pub(super) fn lacks_a_marked_entry(&self) -> bool {
        self.detector.lacks_a_marked_entry(self.own_log())
    }

    pub(super) fn own_log(&self) -> OwnLog<'_> {
        OwnLog { raft: &self.raft, me: self.me, synced: self.synced_position() }
    }

    /// The last entry of each peer's log, and the last index that it knows to be replicated.
    fn peers_ends(&self) -> impl Iterator<Item = (EntryId, u64)> + Clone {
        let links = self.peers().map(|peer| &self.links[peer.0]);
        links.filter_map(|link| Some((link.last?, link.reach.end())))
    }

    /// It does not wait until entries are applied, since a commit may be acknowledged before then.
    pub(super) fn extend_outline(&mut self) {
        for index in self.detector.take_unoutlined(&self.raft) {
            let entry = self.raft.store().entry(index).expect("it is within the log");
            let entry_id = self.raft.store().entry_id(index).expect("it is within the log");
            self.add_to_outline(entry_id, &entry.data.clone());
        }
        self.detector.note_end_of_log(&self.raft);
    }

    pub(super) fn add_to_outline(&mut self, entry: EntryId, data: &[u8]) {
        self.act_on(self.detector.judge_entry(entry.position.index, data));
        self.detector.add_to_outline(entry, data, &self.raft);
    }

    /// An operator has let this replica go on without what it has lost.
    pub(super) fn void_marks(&mut self) {
        self.detector.void_marks(&self.raft, self.unix_ms);
        self.log_generations();
    }

    /// By member. For an answer that counts towards a majority, and does not travel in an envelope.
    pub fn seen(&self) -> Vec<Seen> {
        let of = |(member, link): (usize, &Link)| {
            let (index, life, tick) = match Member(member) == self.me {
                true => (self.last_index(), link.my_incarnation(), self.ticks),
                false => (
                    self.detector.marks().index_of(Member(member)),
                    link.their_incarnation(),
                    link.their_tick,
                ),
            };
            Seen {
                tenure: self.tenures.of(Member(member)),
                generation: self.detector.marks().generation_of(Member(member)),
                index,
                life: life as u16,
                tick,
            }
        };
        self.links.iter().enumerate().map(of).collect()
    }

    /// The owner's word, on a leader, that it has held the log against the other groups, and serves.
    pub fn note_in_use(&mut self) {
        if self.detector.note_in_use() {
            self.log_durable_state();
        }
    }

    /// Whether the group has served since this machine booted, or every majority has a member that says so.
    /// Until then most of its disks may be from one backup, which only other groups can tell.
    pub fn is_in_use(&self) -> bool {
        self.detector.is_in_use()
    }

    pub fn is_in_use_after_a_power_cut(&self) -> bool {
        self.is_in_use() && self.has_rebooted_with_all
    }

    /// Whether the group has served with every entry that is applied here. Old disks could replicate others that it had given up.
    pub fn has_served_with_all_it_applied(&self) -> bool {
        self.applied.index <= self.detector.history().served_index()
    }

    pub(super) fn hear_of_use(&mut self, from: Member, is_in_use: bool) {
        self.has_rebooted_with_all &= !(is_in_use && self.standing.is_suspect());
        let link = &mut self.links[from.0];
        let (life, earlier) = (link.their_incarnation(), link.in_use.map(|it| it.0));
        let spoke_at = (link.answers.echo >= self.awake_since).then_some(self.now);
        link.in_use = (is_in_use || earlier == Some(life)).then_some((life, spoke_at));
        let has_rebooted = earlier.is_some() && link.in_use.is_none();
        if is_in_use && (self.raft.leader() == Some(from) || self.are_enough_in_use()) {
            self.note_in_use();
        } else if has_rebooted && self.is_leader() && !self.are_enough_in_use() {
            // They may have had terms without it. Only a new leader holds its log against the other groups.
            self.raft.step_down();
            self.raft.drop_messages();
            self.expect_no_leader();
        }
    }

    /// Fewer may have been away while the others made commits, and then went back to old disks.
    pub(super) fn are_enough_in_use(&self) -> bool {
        // One that is silent may have rebooted since it spoke.
        let words = self.peers().filter_map(|peer| self.links[peer.0].in_use?.1);
        let peers = words.filter(|&at| self.now - at <= TICK * LEASE_TICKS as u32);
        let in_use = peers.count() + usize::from(self.detector.has_been_in_use());
        self.group.members.quorums().meets_every_quorum(in_use)
    }

    /// An operator's word that the group may come into use without hearing from every other group. Each
    /// message passes it on, so it outlasts this leader. It is not logged, so it does not outlast the boot.
    pub fn excuse(&mut self) {
        self.is_excused = true;
        self.keep_set_aside();
        self.introduce();
    }

    pub fn is_excused(&self) -> bool {
        self.is_excused
    }

    fn stop_at_fork(&mut self, is_early: bool) {
        if !self.detector.note_forked() {
            return;
        }
        let why = "this replica and another have served from different histories";
        if is_early {
            return self.doubt_disk(why);
        }
        tracing::warn!(group = self.group.name, "{why}");
        self.stand_back();
        self.log_durable_state();
    }

    /// Raft cannot be made to replace the entry. So the files are set aside, as if they were damaged.
    fn discard_log(&mut self) {
        self.give_up_files(directory::condemn);
    }

    fn give_way_to(&mut self, era: Term) {
        // The founder's own term had no election.
        let may_have_voted = self.raft.term() > era.0 + 1;
        match may_have_voted || self.standing.is_bad() {
            true => self.discard_log(),
            false => self.give_up_files(directory::condemn_as_overruled),
        }
    }

    fn give_up_files(&mut self, condemn: fn(&dyn Disk) -> io::Result<()>) {
        if std::mem::replace(&mut self.is_discarding_log, true) {
            return;
        }
        probe!("a replica gives up a log that has forked");
        let why = "the log has entries that are not in its group's history";
        self.doubt_disk(why);
        let disk = self.disk.clone();
        let job = Job::new(Lane::Log, move || {
            condemn(&*disk)?;
            Err::<(), _>(Fault::Damaged(why.into()))
        });
        self.spawn(job, |()| Finished::Chore);
    }
}
