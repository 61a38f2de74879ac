//! What the guard is shown, and the transition that each kind leads to.

use ledgerline_model::Term;

use super::{Action, Answer, Dispute, Guard, Report, Response, View};
use crate::basics::{EntryId, Member};
use crate::consensus::raft_message::RaftMessage;
use crate::rollback::history::History;
use crate::rollback::marks::Marks;
use crate::rollback::tenures::Tenures;

pub enum Evidence<'a> {
    Tick,
    /// The process has stood still for longer than a lease.
    StoodStill,
    /// From a snapshot. It gives up its term, and with it all that it has promised as leader. And it lets those who
    /// can prove a resumption speak before it takes part again.
    MayHaveBeenResumed,
    /// Its questions need wait no longer.
    GenerationsSealed,
    /// It may have reached its floor.
    Progress,
    /// An entry that is about to be added to the history.
    Replicated {
        index: u64,
        data: &'a [u8],
    },
    Elected,
    /// Some more of its predecessor's files have arrived.
    Inherited,
    /// From an envelope or a layout.
    Tenures(Tenures),

    /// Refused if the sender has another history, so that nothing which it says counts in this one.
    History {
        from: Member,
        history: &'a History,
        marks: &'a Marks,
        last: Option<EntryId>,
    },
    /// A peer has heard from this life at that tick.
    Echo(u64),
    /// A peer's log ends in this entry.
    LastEntry(EntryId),
    Marks(&'a Marks),
    /// The marks of a peer whose history was refused.
    StrayMarks(&'a History, &'a Marks),
    /// How many rejoining lives the peer has answered.
    Rejoins(Member, u64),
    Service {
        from: Member,
        is_in_use: bool,
        is_excused: bool,
    },
    /// Refused if Raft would take two entries for one. The sender has those `marks`, and its log ends in `last`.
    Raft {
        from: Member,
        message: &'a RaftMessage,
        announced: Option<EntryId>,
        marks: &'a Marks,
        last: Option<EntryId>,
    },
    /// Raft is about to see a message of this term.
    PeersTerm(Term),
    Question {
        from: Member,
        nonce: u64,
    },
    Answer {
        from: Member,
        nonce: u64,
        answer: Answer,
    },
    Report(Member, Report),
    /// Its link has shown that the invitation is for this life.
    Invitation(Term),
    Dispute {
        from: Member,
        dispute: Dispute,
        is_a_witness: bool,
    },

    /// Somebody outside the group knows that it has had this term.
    Term(Term),
    /// The owner has held the log against the other groups, and serves.
    Serving,
    /// The bidder's log seems to meet the feeds. Refused unless it picks an era, which is later than `fence`.
    FeedsSeemMet {
        fence: Term,
        follows_a_power_cut: bool,
    },
    /// Every decision group has logged that era at its request, and its log meets every feed.
    Fenced,
    BidFailed,

    /// An operator's word that an empty disk is new rather than lost.
    Bootstrap,
    /// An operator's word that the replica may stop waiting for what it is waiting for.
    Vouch {
        has_the_last_table: bool,
    },
    /// The same, but refused unless it waits only to be told that its disk is current.
    VouchIfRebooted,
    /// The same, but refused unless it has lost data that another has.
    VouchIfCovered,
    /// An operator's word that the group may come into use without hearing from every other group.
    Excuse,

    /// See [`Action::Resume`].
    Sequel(Sequel),
}

/// The rest of a transition. Only the guard can make one.
pub struct Sequel(Rest);

pub(super) enum Rest {
    CheckFloor,
    TickMuster,
    FoundIfFollowed,
    JudgeSupersedingMarks(Box<Marks>),
}

/// One transition: what it can see, its dice, and what it has asked for so far.
pub(super) struct Step<'a> {
    pub view: &'a View<'a>,
    pub rng: &'a mut fastrand::Rng,
    response: Response,
}

impl Step<'_> {
    pub fn act(&mut self, action: Action) {
        self.response.actions.push(action);
    }

    pub fn resume_with(&mut self, rest: Rest) {
        self.act(Action::Resume(Sequel(rest)));
    }

    pub fn refuse(&mut self) {
        self.response.is_refused = true;
    }
}

impl Guard {
    #[inline]
    pub fn observe(
        &mut self,
        evidence: Evidence,
        view: &View,
        rng: &mut fastrand::Rng,
    ) -> Response {
        let mut whole = Step { view, rng, response: Response::default() };
        let step = &mut whole;
        match evidence {
            Evidence::Tick => {
                self.standing.tick();
                self.ask_around(step);
                self.tick_dispute(step);
                step.resume_with(Rest::TickMuster);
            }
            Evidence::StoodStill => self.service.note_waking(view.ticks),
            Evidence::MayHaveBeenResumed => self.stand_back(step),
            Evidence::GenerationsSealed => self.ask_around(step),
            Evidence::Progress => self.check_floor(step),
            Evidence::Replicated { index, data } => {
                self.act_on(self.detector.judge_entry(index, data), step);
            }
            Evidence::Elected => self.note_victory(view),
            Evidence::Inherited => self.standing.inherited_at = view.ticks,
            Evidence::Tenures(theirs) => self.note_tenures(theirs, step),

            Evidence::History { from, history, marks, last } => {
                self.compare_histories(from, history, marks, last, step);
            }
            Evidence::Echo(tick) => self.note_echo(tick, step),
            Evidence::LastEntry(last) => self.note_last_entry(last, step),
            Evidence::Marks(theirs) => self.note_marks(theirs, step),
            Evidence::StrayMarks(history, marks) => self.note_stray_marks(history, marks, step),
            Evidence::Rejoins(from, rejoins) => self.note_rejoins(from, rejoins, step),
            Evidence::Service { from, is_in_use, is_excused } => {
                self.hear_of_use(from, is_in_use, is_excused, step);
            }
            Evidence::Raft { from, message, announced, marks, last } => {
                let is_log_immaterial =
                    message.grant().is_some_and(|it| self.weigh_vote(from, it, last, step));
                let last = last.filter(|_| !is_log_immaterial);
                let finding =
                    self.detector.judge_message(from, message, announced, marks, last, view.log);
                self.act_on_word_of(from, marks, finding, step);
            }
            Evidence::PeersTerm(term) => self.lapse_if_outdated(term, step),
            Evidence::Question { from, nonce } => self.answer(from, nonce, step),
            Evidence::Answer { from, nonce, answer } => self.hear(from, nonce, answer, step),
            Evidence::Report(from, report) => self.hear_report(from, report, step),
            Evidence::Invitation(era) => self.hear_invitation(era, step),
            Evidence::Dispute { from, dispute, is_a_witness } => {
                self.hear_of_dispute(from, dispute, is_a_witness, view);
            }

            Evidence::Term(term) => self.hear_of_term(term, step),
            Evidence::Serving => self.note_in_use(step),
            Evidence::FeedsSeemMet { fence, follows_a_power_cut } => {
                self.pick_era(fence, follows_a_power_cut, step);
            }
            Evidence::Fenced => self.note_proof(step),
            Evidence::BidFailed => self.refounding.give_up(),

            Evidence::Bootstrap => self.bootstrap(step),
            Evidence::Vouch { has_the_last_table } => self.vouch(has_the_last_table, step),
            Evidence::VouchIfRebooted => self.vouch_if_rebooted(step),
            Evidence::VouchIfCovered => self.vouch_if_covered(step),
            Evidence::Excuse => self.excuse(step),

            Evidence::Sequel(Sequel(rest)) => match rest {
                Rest::CheckFloor => self.check_floor(step),
                Rest::TickMuster => self.tick_muster(step),
                Rest::FoundIfFollowed => self.found_if_followed(step),
                Rest::JudgeSupersedingMarks(theirs) => self.judge_marks(&theirs, true, step),
            },
        }
        whole.response
    }
}
