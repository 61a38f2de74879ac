//! From suspect to sound, and back. The rules are in `rejoin`.

use std::{mem, time::Duration};

use ledgerline_model::Term;

use super::evidence::{Rest, Step};
use super::rejoin::{AfterRound, Answer, Answerer, Asker, Inquirer};
use super::{Act, Action, Guard, View};
use crate::basics::{Member, Position, TICK};
use crate::consensus::election::LEASE_TICKS;

/// A minute.
const TWIN_TICKS: u64 = 2_400;
/// With syncs this quick, even twelve members that take their generations in turn need under half a second.
const QUICK_SYNC: Duration = Duration::from_millis(10);

/// What follows from its standing.
impl Guard {
    /// It has been given its member, and has yet to catch up. See `tenures`.
    pub(super) fn is_newcomer(&self, view: &View) -> bool {
        view.tenure().is_new && self.standing.is_lost()
    }

    /// Whether it is a newcomer whose disk holds no promise, so that its predecessor's files may replace its own.
    pub fn could_inherit(&self, view: &View) -> bool {
        self.is_newcomer(view)
            && self.standing.is_suspect()
            && ((view.raft().term(), view.last_index()) == (0, 0)
                || self.has_only_a_first_copy(view))
            && view.tenure().testator().is_some()
    }

    /// To an operator, and to other groups. Inherited files lack whatever the newcomer has promised on a disk that
    /// it has lost, and any one peer may be the only one to know of that. So they count as lost until all have spoken.
    pub fn counts_as_lost(&self, view: &View) -> bool {
        let is_first_life = || {
            view.tenure().is_new
                && self.standing.has_heard_all(view.peers(), view.quorums().spare())
        };
        self.standing.is_lost() || self.standing.has_only_inherited && !is_first_life()
    }

    /// As far as it knows. If it is hollow, a majority without it has the entries that it has skipped.
    /// What a founder has overruled does not count, if any peer that says the same has the founder's log.
    pub fn has_all_it_logged(&self, view: &View) -> bool {
        let era = Term(self.detector.marks().era()).era();
        (!self.counts_as_lost(view) || self.standing.is_dispensable(view.peers(), era.0))
            && view.is_restored
    }

    /// It has taken its seat back and promptly lost it again, so another machine is running this node right now.
    pub fn has_a_living_twin(&self) -> bool {
        matches!(self.standing.displaced_at, [Some(first), Some(second)] if second - first < TWIN_TICKS)
    }

    /// Whether a peer's next word may let it be sound, though its own log stays as it is.
    pub fn awaits_a_peers_log(&self, view: &View) -> bool {
        !self.standing.is_sound() && view.may_have_a_second_life()
    }

    /// The nonce of its question, if it has one and may ask it now.
    pub fn question(&self, view: &View) -> Option<u64> {
        let may_lower_floor = view.may_go_unasked() && view.raft().leader().is_none();
        self.standing.question(may_lower_floor).filter(|_| !self.awaits_a_seal_for(view.me(), view))
    }

    /// After a power cut every member takes a generation. If each of those silenced everybody until it was sealed,
    /// they would take them one after another. A suspect's word says nothing for the rest of its disk anyway.
    pub(super) fn awaits_a_seal_for(&self, asker: Member, view: &View) -> bool {
        let is_suspect_that_has_sealed = || {
            self.standing.is_suspect()
                && view.recent_write > QUICK_SYNC
                && self.has_sealed_generation_of(asker, view)
        };
        view.is_logging_generations && !is_suspect_that_has_sealed()
    }

    /// Whether a restart would find all that is known of who has that seat.
    fn has_sealed_generation_of(&self, member: Member, view: &View) -> bool {
        let marks = self.detector.marks();
        view.sealed.is_some_and(|(tenures, sealed)| {
            (*tenures, sealed.era()) == (self.tenures, marks.era())
                && marks.with_generation_of(member, sealed) == *marks
        })
    }

    fn as_asker(&self, view: &View) -> Asker {
        let idle_ticks = u32::try_from(view.ticks - self.standing.inherited_at).unwrap_or(u32::MAX);
        // After two losses at once, the predecessor's files may be all that is left of the floor.
        let is_patient =
            TICK * idle_ticks < view.tuning.replace_after || view.tenure().first_copy.is_some();
        if self.could_inherit(view) && is_patient {
            Asker::Legatee
        } else if self.is_newcomer(view) {
            Asker::Newcomer
        } else if view.is_shard() {
            Asker::ShardsMember
        } else {
            Asker::Member
        }
    }

    /// The fifth rule of `tenures`.
    fn could_pass_its_log_on(&self, view: &View) -> bool {
        let reaches_it = |peer: Member| {
            let link = &view.links[peer.0];
            let logged = link.last.map_or(0, |it| it.position.index);
            let base = view.raft().store().base().index;
            link.applied_index.is_some_and(|it| !link.is_hollow && it.max(logged) >= base)
        };
        self.is_newcomer(view)
            && view.peers().filter(|&it| Some(it) != view.raft().leader()).any(reaches_it)
    }
}

/// Towards suspect.
impl Guard {
    /// The others have proved the disk old. From here on this is a new life, which has lost data.
    pub(super) fn doubt_disk(&mut self, why: &'static str, step: &mut Step) {
        tracing::warn!(group = step.view.group.name, "{why}");
        // A snapshot has the same dice each time that it is resumed.
        step.rng.seed(step.rng.get_seed() ^ step.view.unix_ms);
        self.forget_overruling(step);
        self.standing.doubt(step.rng);
        self.forget_use();
        step.act(Action::ForgetPromises);
        self.begin_new_life(step);
        step.act(Action::LogState);
    }

    /// Another disk has been in this seat. That shows nothing new about one that is suspect anyway: it may
    /// even be the newer of the two. But it must take a later generation. Inherited files, though, are
    /// older than any generation of their tenure.
    pub(super) fn begin_inquiry_again(&mut self, step: &mut Step) {
        // Two suspects could otherwise outbid each other for ever, with neither getting as far as taking part.
        if !self.standing.needs_generation() {
            self.standing.displaced_at = [self.standing.displaced_at[1], Some(step.view.ticks)];
        }
        let may_have_inherited =
            self.standing.has_only_inherited || step.view.tenure().testator().is_some();
        if may_have_inherited && self.standing.is_suspect() && !self.standing.is_lost() {
            self.doubt_disk("this newcomer may have taken part before, on another disk", step);
        } else if self.standing.is_suspect() {
            self.standing.restart_inquiry(step.rng);
            self.begin_new_life(step);
        }
    }

    pub(super) fn stand_back(&mut self, step: &mut Step) {
        self.stands_back_until = step.view.ticks + LEASE_TICKS as u64;
        step.act(Action::Resign);
    }

    fn begin_new_life(&mut self, step: &mut Step) {
        self.hearsay = Default::default();
        self.service.forget_peers();
        step.act(Action::BeginNewLife);
    }
}

/// Towards sound.
impl Guard {
    /// Those that have answered are asked again too, since their answers may have gained in worth.
    pub(super) fn ask_around(&mut self, step: &mut Step) {
        let view = step.view;
        if let Some(nonce) = self.question(view) {
            step.act(Action::Ask(nonce));
        }
        if self.is_newcomer(view) && view.is_hollow && !self.standing.is_suspect() {
            // Followers say nothing to each other unasked.
            step.act(Action::AskWhoKeeps);
            step.resume_with(Rest::CheckFloor);
        }
    }

    pub(super) fn answer(&mut self, to: Member, nonce: u64, step: &mut Step) {
        let view = step.view;
        if !self.may(Act::Answer(to), view) {
            return;
        }
        let own = Answerer {
            term: view.raft().term(),
            synced: view.log.synced,
            has_leader: view.raft().leader().is_some(),
            is_whole: view.is_whole,
            has_forked: self.has_forked(),
            is_newcomer: self.is_newcomer(view),
            awaits_a_founders_log: self.awaits_a_founders_log(view),
        };
        let Some(answer) = self.standing.answer(own) else { return };
        self.hearsay.note_answer(to, view.life_of(to));
        step.act(Action::Answer { to, nonce, answer });
    }

    pub(super) fn hear(&mut self, from: Member, nonce: u64, answer: Answer, step: &mut Step) {
        let sender = (from, step.view.life_of(from));
        let own = Inquirer {
            members: step.view.links.len(),
            asker: self.as_asker(step.view),
            limit: self.limit(step.view),
        };
        match self.standing.hear(sender, nonce, answer, own, step.rng) {
            Some(AfterRound::TakeGeneration) => {
                step.act(Action::DisownRival);
                self.take_generation(step);
            }
            Some(AfterRound::AskAgain) => self.ask_around(step),
            Some(AfterRound::EndInquiry { is_informed }) => self.end_inquiry(is_informed, step),
            Some(AfterRound::CheckFloor) => self.check_floor(step),
            None => {}
        }
    }

    pub(super) fn hear_of_term(&mut self, term: Term, step: &mut Step) {
        match self.standing.is_suspect() {
            true => self.standing.hear_of_term(term.0),
            false => step.act(Action::EnterTerm(term)),
        }
    }

    /// A founder's invitation takes the place of the answers that a suspect waits for.
    pub(super) fn catch_up_to(&mut self, floor: Position, step: &mut Step) {
        if self.standing.is_suspect() {
            self.standing.hear_of_floor(floor);
            self.end_inquiry(true, step);
        }
    }

    fn take_generation(&mut self, step: &mut Step) {
        if mem::take(&mut self.has_kept_witness) {
            step.act(Action::DropKeptWitness);
        }
        self.standing.has_only_inherited &= self.awaits_a_founders_log(step.view);
        self.detector.claim_generation(self.refounding.accepted(), step.view.unix_ms);
        step.act(Action::LogGenerations);
    }

    pub(super) fn end_inquiry(&mut self, is_informed: bool, step: &mut Step) {
        step.act(Action::DisownRival);
        // A vouch may come before the first round is over.
        if self.standing.needs_generation() {
            self.take_generation(step);
        }
        let Some(term) = self.standing.end_inquiry(is_informed, step.rng) else { return };
        self.disputes.note_rejoining(term.max(step.view.raft().term()));
        step.act(Action::Rejoin(Term(term)));
        step.resume_with(Rest::CheckFloor);
    }

    pub(super) fn check_floor(&mut self, step: &mut Step) {
        let view = step.view;
        if let Some(floor) = self.standing.floor()
            && view.log.synced >= floor
            && !self.detector.is_below_mark(view.log)
            && !self.detector.is_forked()
            && !view.may_have_a_second_life()
            && (view.is_whole || !self.standing.is_lost() || self.could_pass_its_log_on(view))
        {
            self.become_sound(step);
        }
    }

    pub(super) fn become_sound(&mut self, step: &mut Step) {
        tracing::info!(group = step.view.group.name, "the disk is up to date");
        self.forget_overruling(step);
        self.standing.become_sound();
        step.act(Action::ExpectNoLeader);
        // The frame that carries this also brings the witness back.
        step.act(Action::LogState);
    }

    fn forget_overruling(&self, step: &mut Step) {
        if self.standing.is_overruled() {
            step.act(Action::ForgetOverruling);
        }
    }
}
