//! Asks and answers for a replica that doubts its disk, and takes an operator's word. See [`crate::rollback::rejoin`].

use std::{io, time::Duration};

use ledgerline_model::{GroupKind, Term, loss::Cause};
use ledgerline_protocol::probe;
use ledgerline_storage::{Job, Lane, directory, tenure};
use raft::StateRole;

use super::Replica;
use crate::basics::{Member, Position, TICK};
use crate::consensus::election::LEASE_TICKS;
use crate::message::Message;
use crate::rollback::history::LEAPS;
use crate::rollback::rejoin::{AfterRound, Answer, Answerer, Asker};

/// A minute.
const TWIN_TICKS: u64 = 2_400;
/// With syncs this quick, even twelve members that take their generations in turn need under half a second.
const QUICK_SYNC: Duration = Duration::from_millis(10);

impl Replica {
    /// Declares that an empty disk is new rather than lost. It still asks the others, so a
    /// mistaken call on one replica of a living group does no harm.
    pub fn bootstrap(&mut self) {
        if !self.is_newcomer() && self.standing.bootstrap() {
            self.log_durable_state();
        }
    }

    /// Vouches only if the replica waits to be told that its disk is current, and has found nothing
    /// wrong with it. Returns whether that was so.
    ///
    /// It still catches up to what it has heard of, in case the operator is mistaken. But one of five
    /// or more may then lower its floor on the word of any majority that has lost nothing.
    pub fn vouch_if_rebooted(&mut self) -> bool {
        let has_broken_end = self.standing.has_broken_end();
        if self.detector.is_forked() || self.counts_as_lost() || self.standing.is_sound() {
            return false;
        } else if self.standing.is_suspect() {
            if self.group.kind == GroupKind::Decision {
                self.standing.leap_beyond(self.raft.term(), &mut self.rng);
            }
            self.end_inquiry(true);
        } else if !self.may_go_unasked() {
            return false;
        }
        if has_broken_end {
            self.note_loss(Cause::BrokenWrite);
            self.keep_set_aside();
        }
        probe!("an operator vouches for a disk");
        tracing::warn!(group = self.group.name, "an operator vouched that this replica rebooted");
        self.standing.note_vouch();
        true
    }

    /// Whether a term in which the group is known to have served shows that this log parted from another at a vouch.
    pub fn has_missed_a_vouch(&self, Term(served): Term) -> bool {
        self.detector.history().has_missed_a_vouch(served)
    }

    /// Whether the log has no entry of that term, and is known to have had none.
    pub fn lacks_term(&self, Term(term): Term) -> bool {
        self.detector.history().lacks_term(term)
    }

    pub fn term_after_a_leap(&mut self) -> Term {
        Term(self.raft.term() + self.rng.u64(LEAPS))
    }

    /// Vouches only if the replica has lost data, every other has answered, and one that has lost none has
    /// all that is known to be replicated. Returns whether that was so.
    ///
    /// No mark is voided, and no history overruled. So if the missing disks had more, they can still be put back.
    pub fn vouch_if_covered(&mut self) -> bool {
        let marks = self.peers().chain([self.me]).map(|it| self.detector.marks().index_of(it));
        let is_covered = self.standing.is_covered(self.peers(), marks.fold(0, u64::max));
        if self.detector.is_forked() || !is_covered {
            return false;
        }
        tracing::warn!(
            group = self.group.name,
            "an operator vouched for a rebuild from the others"
        );
        self.keep_set_aside();
        self.end_inquiry(true);
        true
    }

    /// Whether the log was found to end in a frame that is not intact. That may be a write which a power
    /// cut interrupted, or an acknowledged one that has been damaged since. No operator can know which.
    pub fn has_broken_end(&self) -> bool {
        self.standing.has_broken_end()
    }

    /// It has been given its member, and has yet to catch up. See `tenures`.
    fn is_newcomer(&self) -> bool {
        self.group.tenure(self.me.0).is_new && self.standing.is_lost()
    }

    /// Whether it is a newcomer whose disk holds no promise, so that its predecessor's files may replace its own.
    pub fn could_inherit(&self) -> bool {
        self.is_newcomer()
            && self.standing.is_suspect()
            && (self.raft.term(), self.last_index()) == (0, 0)
            && self.group.tenure(self.me.0).testator().is_some()
    }

    /// Whether its seat has had a generation in this tenure. It may then have promised something on a disk that it has lost.
    pub fn may_have_joined(&self) -> bool {
        self.detector.marks().generation_of(self.me) > 0
    }

    /// To an operator, and to other groups. Inherited files lack whatever the newcomer has promised on a disk that
    /// it has lost, and any one peer may be the only one to know of that. So they count as lost until all have spoken.
    pub(super) fn counts_as_lost(&self) -> bool {
        let is_first_life = || {
            self.group.tenure(self.me.0).is_new
                && self.standing.has_heard_all(self.peers(), self.group.members.quorums().spare())
        };
        self.standing.is_lost() || self.standing.has_only_inherited && !is_first_life()
    }

    /// Some more of its predecessor's files have arrived.
    pub fn note_inheriting(&mut self) {
        self.standing.inherited_at = self.ticks;
    }

    fn as_asker(&self) -> Asker {
        let idle_ticks = u32::try_from(self.ticks - self.standing.inherited_at).unwrap_or(u32::MAX);
        if self.could_inherit() && TICK * idle_ticks < self.tuning.replace_after {
            Asker::Legatee
        } else if self.is_newcomer() {
            Asker::Newcomer
        } else if self.group.store().is_some() {
            Asker::ShardsMember
        } else {
            Asker::Member
        }
    }

    pub fn is_suspect(&self) -> bool {
        self.standing.is_suspect()
    }

    /// As far as it knows. If it is hollow, a majority without it has the entries that it has skipped.
    /// What a founder has overruled does not count, if any peer that says the same has the founder's log.
    pub fn has_all_it_logged(&self) -> bool {
        let era = Term(self.detector.marks().era()).era();
        (!self.counts_as_lost() || self.standing.is_dispensable(self.peers(), era.0))
            && self.to_restore.is_none()
    }

    /// An operator's word that the replica may stop waiting for what it is waiting for.
    pub fn vouch(&mut self) {
        probe!("an operator vouches for a disk");
        tracing::warn!(group = self.group.name, "an operator vouched for this replica");
        if let Some(cause) = self.cost_of_a_vouch() {
            self.note_loss(cause);
        }
        if self.counts_as_lost()
            || self.detector.is_forked()
            || self.standing.is_sound() && self.lacks_a_marked_entry()
        {
            self.void_marks();
        }
        if self.standing.is_suspect() {
            return self.end_inquiry(true);
        } else if !self.standing.is_sound() {
            self.become_sound();
        }
        if self.has_the_last_table() {
            self.go_on_from_the_table();
        }
    }

    fn cost_of_a_vouch(&self) -> Option<Cause> {
        if self.detector.is_forked() {
            Some(Cause::OtherHistory)
        } else if !self.standing.is_suspect() && self.has_the_last_table() {
            Some(Cause::OldTable)
        } else if self.standing.is_suspect() || self.standing.is_lost() {
            Some(Cause::EmptyOrOldDisk)
        } else if !self.standing.is_sound() {
            Some(Cause::MissingEntries)
        } else {
            self.lacks_a_marked_entry().then_some(Cause::MissingEntries)
        }
    }

    /// The others have proved the disk old. From here on this is a new life, which has lost data.
    pub(super) fn doubt_disk(&mut self, why: &'static str) {
        tracing::warn!(group = self.group.name, "{why}");
        // A snapshot has the same dice each time that it is resumed.
        self.rng.seed(self.rng.get_seed() ^ self.unix_ms);
        self.forget_overruling();
        self.standing.doubt(&mut self.rng);
        self.detector.forget_use();
        self.is_excused = false;
        self.raft.step_down();
        self.raft.drop_messages();
        self.output.messages.clear();
        self.persistence.forget_promises();
        self.begin_new_life();
        self.log_durable_state();
    }

    /// Another disk has been in this seat. That shows nothing new about one that is suspect anyway: it may
    /// even be the newer of the two. But it must take a later generation. Inherited files, though, are
    /// older than any generation of their tenure.
    pub(super) fn begin_inquiry_again(&mut self) {
        let may_have_inherited =
            self.standing.has_only_inherited || self.group.tenure(self.me.0).testator().is_some();
        if may_have_inherited && self.standing.is_suspect() && !self.standing.is_lost() {
            self.doubt_disk("this newcomer may have taken part before, on another disk");
        } else if self.standing.is_suspect() {
            self.standing.restart_inquiry(&mut self.rng);
            self.begin_new_life();
        } else {
            self.standing.displaced_at = [self.standing.displaced_at[1], Some(self.ticks)];
        }
    }

    /// It has taken its seat back and promptly lost it again, so another machine is running this node right now.
    pub fn has_a_living_twin(&self) -> bool {
        matches!(self.standing.displaced_at, [Some(first), Some(second)] if second - first < TWIN_TICKS)
    }

    /// The process is about to stop, and its next start must take the disk for an old one.
    pub fn disown_disk(&mut self) -> io::Result<()> {
        self.log.disown()
    }

    /// This process may have been resumed from a snapshot. It gives up its term, and with it all that it
    /// has promised as leader. And it lets those who can prove that speak before it takes part again.
    pub fn stand_back(&mut self) {
        self.stands_back_until = self.ticks + LEASE_TICKS as u64;
        if self.raft.role() != StateRole::Follower {
            self.raft.step_down();
            self.raft.drop_messages();
        }
    }

    /// The others have proved its disk old though the witness vouched for it, and too few have answered since.
    pub fn is_exposed(&self) -> bool {
        self.standing.is_exposed() && self.standing.is_suspect()
    }

    /// What it remembers may be out of date, so it must not act on it.
    pub(super) fn is_aloof(&self) -> bool {
        self.standing.is_suspect() || self.ticks < self.stands_back_until
    }

    /// Those that have answered are asked again too, since their answers may have gained in worth.
    pub(super) fn tick_rejoin(&mut self) {
        self.peers().for_each(|peer| self.ask(peer));
        if self.is_newcomer() && self.is_hollow() && !self.standing.is_suspect() {
            // Followers say nothing to each other unasked.
            self.peers().for_each(|peer| self.send(peer, Message::WhoKeeps));
            self.check_floor();
        }
    }

    pub(super) fn ask(&mut self, peer: Member) {
        let may_lower_floor = self.may_go_unasked() && self.leader().is_none();
        if (!self.is_logging_generations() || self.is_suspect_that_has_sealed(self.me))
            && let Some(nonce) = self.standing.question(may_lower_floor)
        {
            self.send(peer, Message::Ask { nonce });
        }
    }

    /// After a power cut every member takes a generation. If each of those silenced everybody until it was sealed,
    /// they would take them one after another. A suspect's word says nothing for the rest of its disk anyway.
    fn is_suspect_that_has_sealed(&self, asker: Member) -> bool {
        self.standing.is_suspect()
            && self.recent_write() > QUICK_SYNC
            && self.has_sealed_generation_of(asker)
    }

    pub(super) fn answer_rejoiner(&mut self, from: Member, nonce: u64) {
        // An answer promises that the asker's predecessors stay refused, even after a restart.
        if self.is_logging_generations() && !self.is_suspect_that_has_sealed(from)
            || self.ticks < self.stands_back_until
        {
            return;
        }
        let own = Answerer {
            term: self.raft.term(),
            synced: self.synced_position(),
            has_leader: self.leader().is_some(),
            is_whole: self.is_whole(),
            has_forked: self.is_discarding_log || self.detector.is_forked(),
            is_newcomer: self.is_newcomer(),
            awaits_a_founders_log: self.awaits_a_founders_log(),
        };
        let Some(answer) = self.standing.answer(own) else { return };
        self.hearsay.note_answer(from, self.links[from.0].their_incarnation());
        let message = match self.parcels.last_free_index() {
            u64::MAX => Message::Answer { nonce, answer },
            last_free_index => Message::AnswerAmidParcels { nonce, answer, last_free_index },
        };
        self.send(from, message);
    }

    pub(super) fn handle_answer(&mut self, from: Member, nonce: u64, answer: Answer) {
        let sender = (from, self.links[from.0].their_incarnation());
        let (members, asker) = (self.links.len(), self.as_asker());
        match self.standing.hear(sender, nonce, answer, members, asker, &mut self.rng) {
            Some(AfterRound::TakeGeneration) => {
                self.disown_rival();
                self.take_generation();
            }
            Some(AfterRound::AskAgain) => self.tick_rejoin(),
            Some(AfterRound::EndInquiry { is_informed }) => self.end_inquiry(is_informed),
            Some(AfterRound::CheckFloor) => self.check_floor(),
            None => {}
        }
    }

    /// Whether a replica of this group can rejoin without an answer from every other.
    pub(super) fn may_go_unasked(&self) -> bool {
        self.group.members.quorums().goes_on_without(2)
    }

    /// A founder's invitation takes the place of the answers that a suspect waits for.
    pub(super) fn catch_up_to(&mut self, floor: Position) {
        if self.standing.is_suspect() {
            self.standing.hear_of_floor(floor);
            self.end_inquiry(true);
        }
    }

    /// The invitation has lapsed, so it needs those answers after all.
    pub(super) fn resume_inquiry(&mut self) {
        self.standing.resume_inquiry(&mut self.rng);
        self.raft.step_down();
    }

    pub(super) fn awaits_a_founders_log(&self) -> bool {
        !self.standing.is_sound() && self.refounding.is_awaited_by(self.synced_position())
    }

    fn take_generation(&mut self) {
        if std::mem::take(&mut self.has_kept_witness) {
            // Its lane puts this before the next frame.
            let disk = self.disk.clone();
            self.spawn_chores([Job::new(Lane::Log, move || tenure::drop_kept_witness(&*disk))]);
        }
        self.standing.has_only_inherited &= self.awaits_a_founders_log();
        self.detector.claim_generation(self.refounding.accepted(), self.unix_ms);
        self.log_generations();
    }

    fn end_inquiry(&mut self, is_informed: bool) {
        self.disown_rival();
        // A vouch may come before the first round is over.
        if self.standing.needs_generation() {
            self.take_generation();
        }
        let Some(term) = self.standing.end_inquiry(is_informed, &mut self.rng) else { return };
        self.raft.follow_in(self.raft.term().max(term));
        self.raft.spend_vote();
        self.check_floor();
    }

    pub(super) fn check_floor(&mut self) {
        if let Some(floor) = self.standing.floor()
            && self.synced_position() >= floor
            && !self.detector.is_below_mark(self.own_log())
            && !self.detector.is_forked()
            && !self.may_have_a_second_life()
            && (self.is_whole() || !self.standing.is_lost() || self.could_pass_its_log_on())
        {
            self.become_sound();
        }
    }

    /// The fifth rule of `tenures`.
    fn could_pass_its_log_on(&self) -> bool {
        let reaches_it = |peer: Member| {
            let link = &self.links[peer.0];
            let logged = link.last.map_or(0, |it| it.position.index);
            let base = self.raft.store().base().index;
            link.applied_index.is_some_and(|it| !link.is_hollow && it.max(logged) >= base)
        };
        self.is_newcomer()
            && self.peers().filter(|&it| Some(it) != self.raft.leader()).any(reaches_it)
    }

    /// Its lane puts this before the next frame.
    fn forget_overruling(&mut self) {
        if self.standing.is_overruled() {
            let disk = self.disk.clone();
            self.spawn_chores([Job::new(Lane::Log, move || directory::forget_overruling(&*disk))]);
        }
    }

    pub(super) fn become_sound(&mut self) {
        tracing::info!(group = self.group.name, "the disk is up to date");
        self.forget_overruling();
        self.standing.become_sound();
        self.expect_no_leader();
        // The frame that carries this also brings the witness back.
        self.log_durable_state();
    }
}
