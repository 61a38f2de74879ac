//! How a replica comes back when its disk may have forgotten something.
//!
//! Raft is safe only if a replica remembers its votes and acknowledgments, and an old disk passes
//! every checksum. So unless the witness vouches for the disk, a starting replica is *suspect*:
//!
//! 1. It asks the others how far the group got, in rounds. A round has enough answers if a majority of
//!    the group has given *verified* ones, or if all the others have answered and only a minority is
//!    known to have lost data. Either way each commit quorum has a member whose answer is true. An empty or
//!    damaged disk adds nothing to what the rest know, so the second way needs a majority besides those.
//!    In a group of even size, half will do for either majority: that too has a member in each quorum.
//!    A replica's answer is verified once it is catching up, if it has lost nothing or is itself *informed*.
//! 2. Only members that have answered an earlier round in the same life count in the last. That round
//!    made them deaf to its past lives (see `link`, and `hearsay` for the rest). Whatever was replicated
//!    with the help of those lives is by then on one of their disks, so the last round hears of it.
//! 3. After the first round it takes a new generation for its seat (see `marks`). Its disk may be a copy,
//!    or stand in for another, and the machine that has the other must be shut out.
//! 4. It adopts the highest term, counts its vote in that term as spent, and takes the furthest
//!    log position as its *floor*.
//! 5. It *catches up*: it follows, but neither stands for election nor votes for a log below the
//!    floor, until its own log is there.
//!
//! The floor may be an entry that was never replicated, and that only a dead member has. So while a
//! replica of five or more catches up without a leader, it goes on asking, and the lowest floor of any round will do.
//! Those later rounds go only by what is on disk, or replicas would keep each other waiting. So in them
//! only a sound replica's answer is verified. A replica that has lost data never lowers its floor.
//!
//! `testing/models/old-disks.rs` models these rules. Change it first.

use std::{io, mem};

use ledgerline_model::{Membership, loss::Cause, status};
use ledgerline_protocol::probe;
use ledgerline_storage::Provenance;
use raft::StateRole;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::consensus::election::LEASE_TICKS;
use crate::message::Message;
use crate::{Member, Position, Replica};

pub enum Standing {
    Suspect {
        lost: bool,
        unused: bool,
        rejoin_round: Box<RejoinRound>,
    },
    /// It `is_informed` if verified answers gave it its floor, or an operator has said that those will do.
    CatchingUp {
        lost: bool,
        floor: Position,
        is_informed: bool,
        rejoin_round: Box<RejoinRound>,
    },
    Sound,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    term: u64,
    /// Of its synced log. An entry that is not synced may vanish, and leave a floor that nobody can reach.
    end: Position,
    floor: Position,
    worth: Worth,
    /// Its table and its log together have all of that.
    is_whole: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Worth {
    /// Its own machine knows that the disk is empty, damaged or old.
    Lost,
    /// The disk looks whole, but the others have proved it old.
    Exposed,
    /// It is suspect itself.
    Unverified,
    /// Its floor is verified, but not its disk.
    Floor,
    /// The same, from a newcomer. Its log says nothing of what its predecessor had acknowledged.
    NewcomersFloor,
    Sound,
}

/// The questions put to the others, and what they have said.
#[derive(Default)]
pub struct RejoinRound {
    nonce: u64,
    /// By member: this round's answer, and the incarnation that gave it.
    answers: [Option<(Answer, u64)>; Membership::MOST],
    /// By member: the same, from before this round.
    earlier: [Option<(Answer, u64)>; Membership::MOST],
    has_claimed: bool,
    is_vouched_for: bool,
    takes_only_verified: bool,
    /// The highest heard, in any of a suspect's rounds, or else in this round.
    term: u64,
    floor: Position,
}

impl RejoinRound {
    fn new(rng: &mut fastrand::Rng) -> Box<Self> {
        Box::new(Self { nonce: rng.u64(..), ..Self::default() })
    }

    pub fn hear_of_term(&mut self, term: u64) {
        self.term = self.term.max(term);
    }

    fn next_round(&mut self, rng: &mut fastrand::Rng) {
        self.nonce = rng.u64(..);
        for (earlier, answer) in self.earlier.iter_mut().zip(mem::take(&mut self.answers)) {
            *earlier = answer.or(*earlier);
        }
    }

    /// With `twice`, only of those members that have answered before in the same life.
    fn worths(&self, twice: bool) -> impl Iterator<Item = Worth> + Clone {
        self.answers.iter().zip(&self.earlier).filter_map(move |(answer, earlier)| {
            let (answer, life) = (*answer)?;
            (!twice || earlier.is_some_and(|it| it.1 == life)).then_some(answer.worth)
        })
    }

    fn suffices(&self, twice: bool, verified: Worth, is_lost: bool, members: usize) -> bool {
        let worths = self.worths(twice);
        let bad = worths.clone().filter(|&it| it <= Worth::Exposed).count() + usize::from(is_lost);
        let has_heard_all = worths.clone().count() == members - 1 && !self.takes_only_verified;
        let minority = (members - 1) / 2;
        let least = if has_heard_all && bad <= minority { Worth::Exposed } else { verified };
        worths.filter(|&it| it >= least).count() > minority
    }
}

impl Standing {
    pub fn at_start(found: Provenance, lost: bool, unused: bool, rng: &mut fastrand::Rng) -> Self {
        if found == Provenance::Current && !lost {
            return Self::Sound;
        }
        let rejoin_round = RejoinRound::new(rng);
        let behind = found == Provenance::Behind;
        Self::Suspect { lost: lost || behind, unused: unused && !behind, rejoin_round }
    }

    pub fn is_suspect(&self) -> bool {
        matches!(self, Self::Suspect { .. })
    }

    pub fn is_sound(&self) -> bool {
        matches!(self, Self::Sound)
    }

    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Suspect { lost: true, .. } | Self::CatchingUp { lost: true, .. })
    }

    /// Whether Raft may see the message.
    pub fn admits(&self, message: &eraftpb::Message) -> bool {
        let Self::CatchingUp { floor, .. } = self else { return self.is_sound() };
        match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote => {
                let is_below = Position { term: message.log_term, index: message.index } < *floor;
                if is_below {
                    probe!("a candidate is below the floor");
                }
                !is_below
            }
            MessageType::MsgTimeoutNow => false,
            _ => true,
        }
    }
}

impl Replica {
    /// Declares that an empty disk is new rather than lost. It still asks the others, so a
    /// mistaken call on one replica of a living group does no harm.
    pub fn bootstrap(&mut self) {
        if !self.is_newcomer()
            && let Standing::Suspect { lost, unused: true, .. } = &mut self.standing
        {
            *lost = false;
            self.log_durable_state();
        }
    }

    /// Vouches only if the replica waits to be told that its disk is current, and has found nothing
    /// wrong with it. Returns whether that was so.
    ///
    /// It still catches up to what it has heard of, in case the operator is mistaken. But one of five
    /// or more may then lower its floor on the word of any majority that has lost nothing.
    pub fn vouch_if_rebooted(&mut self) -> bool {
        let has_broken_end = self.has_broken_end;
        match self.standing {
            _ if self.history.is_forked => return false,
            Standing::Suspect { lost: false, .. } => self.end_inquiry(true),
            Standing::CatchingUp { lost: false, .. } if self.may_go_unasked() => {}
            _ => return false,
        }
        if has_broken_end {
            self.note_loss(Cause::BrokenWrite);
            self.keep_set_aside();
        }
        probe!("an operator vouches for a disk");
        tracing::warn!(group = self.group.name, "an operator vouched that this replica rebooted");
        if let Standing::CatchingUp { rejoin_round, .. } = &mut self.standing {
            rejoin_round.is_vouched_for = true;
        }
        true
    }

    /// Vouches only if the replica has lost data, every other has answered, and one that has lost none has
    /// all that is known to be replicated. Returns whether that was so.
    ///
    /// No mark is voided, and no history overruled. So if the missing disks had more, they can still be put back.
    pub fn vouch_if_covered(&mut self) -> bool {
        let Standing::Suspect { lost: true, rejoin_round, .. } = &self.standing else {
            return false;
        };
        let answers =
            self.peers().map(|it| rejoin_round.answers[it.0].or(rejoin_round.earlier[it.0]));
        let Some(answers) = answers.collect::<Option<Vec<_>>>() else { return false };
        let marked = self.peers().chain([self.me]).map(|it| self.marks.index_of(it)).max();
        let has_all =
            |it: &Answer| it.worth > Worth::Exposed && it.is_whole && Some(it.end.index) >= marked;
        if self.history.is_forked || !answers.iter().any(|(it, _)| has_all(it)) {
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
        self.has_broken_end
    }

    /// It has been given its member, and has yet to catch up. See `tenures`.
    fn is_newcomer(&self) -> bool {
        self.group.tenure(self.me.0).is_new && self.standing.is_lost()
    }

    pub fn is_suspect(&self) -> bool {
        self.standing.is_suspect()
    }

    /// As far as it knows. If it is hollow, a majority without it has the entries that it has skipped.
    pub fn has_all_it_logged(&self) -> bool {
        !self.standing.is_lost() && self.to_restore.is_none()
    }

    /// An operator's word that the replica may stop waiting for what it is waiting for.
    pub fn vouch(&mut self) {
        probe!("an operator vouches for a disk");
        tracing::warn!(group = self.group.name, "an operator vouched for this replica");
        if let Some(cause) = self.cost_of_a_vouch() {
            self.note_loss(cause);
        }
        if self.standing.is_lost()
            || self.history.is_forked
            || self.standing.is_sound() && self.lacks_a_marked_entry()
        {
            self.void_marks();
        }
        match self.standing {
            Standing::Suspect { .. } => self.end_inquiry(true),
            Standing::CatchingUp { .. } => self.become_sound(),
            Standing::Sound if self.has_the_last_table() => self.go_on_from_the_table(),
            Standing::Sound => {}
        }
    }

    fn cost_of_a_vouch(&self) -> Option<Cause> {
        match self.standing {
            _ if self.history.is_forked => Some(Cause::OtherHistory),
            Standing::Suspect { .. } | Standing::CatchingUp { lost: true, .. } => {
                Some(Cause::EmptyOrOldDisk)
            }
            Standing::CatchingUp { .. } => Some(Cause::MissingEntries),
            Standing::Sound if self.has_the_last_table() => Some(Cause::OldTable),
            Standing::Sound => self.lacks_a_marked_entry().then_some(Cause::MissingEntries),
        }
    }

    /// The others have proved the disk old. From here on this is a new life, which has lost data.
    pub(crate) fn doubt_disk(&mut self, why: &'static str) {
        tracing::warn!(group = self.group.name, "{why}");
        // A snapshot has the same dice each time that it is resumed.
        self.rng.seed(self.rng.get_seed() ^ self.unix_ms);
        let rejoin_round = RejoinRound::new(&mut self.rng);
        self.is_exposed |= !self.standing.is_lost();
        self.standing = Standing::Suspect { lost: true, unused: false, rejoin_round };
        (self.is_in_use, self.is_excused) = (false, false);
        self.raft.step_down();
        self.raft.drop_messages();
        self.output.messages.clear();
        self.persistence.forget_promises();
        self.begin_new_life();
        self.log_durable_state();
    }

    /// Another disk has been in this seat. That shows nothing new about one that is suspect anyway: it may
    /// even be the newer of the two. But it must take a later generation.
    pub(crate) fn begin_inquiry_again(&mut self) {
        if let Standing::Suspect { rejoin_round, .. } = &mut self.standing {
            *rejoin_round = RejoinRound::new(&mut self.rng);
            self.begin_new_life();
        }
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
        self.is_exposed && self.standing.is_suspect()
    }

    /// What it remembers may be out of date, so it must not act on it.
    pub(crate) fn is_aloof(&self) -> bool {
        self.standing.is_suspect() || self.ticks < self.stands_back_until
    }

    /// Those that have answered are asked again too, since their answers may have gained in worth.
    pub(crate) fn tick_rejoin(&mut self) {
        self.peers().for_each(|peer| self.ask(peer));
    }

    pub(crate) fn ask(&mut self, peer: Member) {
        let nonce = match &self.standing {
            _ if self.is_logging_generations() => return,
            Standing::Suspect { rejoin_round, .. } => rejoin_round.nonce,
            Standing::CatchingUp { rejoin_round, lost: false, .. }
                if self.may_go_unasked() && self.leader().is_none() =>
            {
                rejoin_round.nonce
            }
            _ => return,
        };
        self.send(peer, Message::Ask { nonce });
    }

    pub(crate) fn answer_rejoiner(&mut self, from: Member, nonce: u64) {
        // An answer promises that the asker's predecessors stay refused, even after a restart.
        if self.is_logging_generations() || self.ticks < self.stands_back_until {
            return;
        }
        let (floor, worth) = match &self.standing {
            Standing::Suspect { .. } => (Position::default(), Worth::Unverified),
            _ if self.awaits_a_founders_log() => (Position::default(), Worth::Unverified),
            Standing::CatchingUp { floor, .. } => (*floor, Worth::Floor),
            Standing::Sound => (Position::default(), Worth::Sound),
        };
        // Nobody should wait for the end of a log that has forked.
        let has_forked = self.is_discarding_log || self.history.is_forked;
        // If it has followed a leader to its floor, the group has gone on from that already.
        let is_informed = matches!(self.standing, Standing::CatchingUp { is_informed, .. }
            if is_informed || self.leader().is_some() && self.synced_position() >= floor);
        let worth = match self.standing.is_lost() {
            true if is_informed && !has_forked && worth > Worth::Unverified => worth,
            true if self.is_exposed => Worth::Exposed,
            true => Worth::Lost,
            false => worth,
        };
        // One that is lost and hollow may not stand, so nobody could get from it what only it has. That
        // counts only if its answer is relied on, and then as a floor, which can be lowered.
        let is_stranded = self.standing.is_lost() && !self.is_whole() || has_forked;
        let end = if is_stranded { Position::default() } else { self.synced_position() };
        let floor = if worth == Worth::Floor { floor.max(self.synced_position()) } else { floor };
        let worth = match (self.is_newcomer(), worth) {
            (false, _) => worth,
            (true, Worth::Floor) => Worth::NewcomersFloor,
            (true, _) => return,
        };
        let answer =
            Answer { term: self.raft.term(), end, floor, worth, is_whole: self.is_whole() };
        self.hearsay.note_answer(from, self.links[from.0].their_incarnation());
        self.send(from, Message::Answer { nonce, answer });
    }

    pub(crate) fn handle_answer(&mut self, from: Member, nonce: u64, answer: Answer) {
        let (lost, members) = (self.standing.is_lost(), self.links.len());
        let is_newcomer = self.is_newcomer();
        let (rejoin_round, floor, verified, reach) = match &mut self.standing {
            Standing::Suspect { rejoin_round, .. } => {
                (rejoin_round, None, Worth::Floor, answer.end.max(answer.floor))
            }
            Standing::CatchingUp { rejoin_round, floor, .. } => {
                let verified =
                    if rejoin_round.is_vouched_for { Worth::Unverified } else { Worth::Sound };
                (rejoin_round, Some(floor), verified, answer.end)
            }
            Standing::Sound => return,
        };
        if nonce != rejoin_round.nonce
            || answer.worth == Worth::NewcomersFloor && answer.worth < verified
        {
            return;
        }
        rejoin_round.takes_only_verified = is_newcomer;
        rejoin_round.answers[from.0] = Some((answer, self.links[from.0].their_incarnation()));
        rejoin_round.hear_of_term(answer.term);
        rejoin_round.floor = rejoin_round.floor.max(reach);
        if !rejoin_round.suffices(false, verified, lost, members) {
            return;
        }
        let is_last = rejoin_round.suffices(true, verified, lost, members);
        let is_informed = is_newcomer
            || rejoin_round.worths(true).filter(|&it| it >= verified).count() > members / 2;
        rejoin_round.next_round(&mut self.rng);
        if let Some(floor) = floor {
            let reach = mem::take(&mut rejoin_round.floor);
            *floor = if is_last { reach.min(*floor) } else { *floor };
            self.check_floor();
        } else if !mem::replace(&mut rejoin_round.has_claimed, true) {
            self.disown_rival();
            self.take_generation();
        } else if is_last {
            self.end_inquiry(is_informed);
        } else {
            self.tick_rejoin();
        }
    }

    /// Whether a replica of this group can rejoin without an answer from every other.
    pub(crate) fn may_go_unasked(&self) -> bool {
        self.group.members.majority() < self.group.members.len() - 1
    }

    /// A founder's invitation takes the place of the answers that a suspect waits for.
    pub(crate) fn catch_up_to(&mut self, floor: Position) {
        if let Standing::Suspect { rejoin_round, .. } = &mut self.standing {
            rejoin_round.floor = rejoin_round.floor.max(floor);
            self.end_inquiry(true);
        }
    }

    /// The invitation has lapsed, so it needs those answers after all.
    pub(crate) fn resume_inquiry(&mut self) {
        let (lost, rejoin_round) = (self.standing.is_lost(), RejoinRound::new(&mut self.rng));
        self.standing = Standing::Suspect { lost, unused: false, rejoin_round };
        self.raft.step_down();
    }

    pub(crate) fn awaits_a_founders_log(&self) -> bool {
        !self.standing.is_sound() && self.refounding.is_awaited_by(self.synced_position())
    }

    fn take_generation(&mut self) {
        self.marks.claim(self.me, self.unix_ms);
        self.log_generations();
    }

    fn end_inquiry(&mut self, is_informed: bool) {
        self.disown_rival();
        // A vouch may come before the first round is over.
        if matches!(&self.standing, Standing::Suspect { rejoin_round, .. } if !rejoin_round.has_claimed)
        {
            self.take_generation();
        }
        let Standing::Suspect { lost, ref rejoin_round, .. } = self.standing else { return };
        self.raft.follow_in(self.raft.term().max(rejoin_round.term));
        self.raft.spend_vote();
        let (floor, rejoin_round) = (rejoin_round.floor, RejoinRound::new(&mut self.rng));
        self.standing = Standing::CatchingUp { lost, floor, is_informed, rejoin_round };
        self.check_floor();
    }

    pub(crate) fn check_floor(&mut self) {
        if let Standing::CatchingUp { lost, floor, .. } = self.standing
            && self.synced_position() >= floor
            && !self.is_below_mark()
            && !self.history.is_forked
            && !self.may_have_a_second_life()
            && (self.is_whole() || !lost)
        {
            self.become_sound();
        }
    }

    pub(crate) fn become_sound(&mut self) {
        tracing::info!(group = self.group.name, "the disk is up to date");
        (self.standing, self.has_broken_end, self.is_exposed) = (Standing::Sound, false, false);
        self.expect_no_leader();
        // The frame that carries this also brings the witness back.
        self.log_durable_state();
    }

    pub(crate) fn describe_standing(&self) -> status::Standing {
        match &self.standing {
            Standing::Suspect { lost, rejoin_round, .. } => {
                let has_answered = |peer: &Member| {
                    rejoin_round.answers[peer.0].is_some_and(|(it, _)| it.worth > Worth::Exposed)
                };
                let silent = self.peers().filter(|peer| !has_answered(peer));
                let silent = silent.map(|peer| self.group.members[peer.0]).collect();
                status::Standing::Suspect { lost: *lost, silent }
            }
            Standing::CatchingUp { floor, .. } => {
                status::Standing::CatchingUp { floor_index: floor.index }
            }
            // An operator takes "sound" to mean that the node can be restarted without help.
            Standing::Sound if !self.is_witnessed() => {
                status::Standing::CatchingUp { floor_index: self.applied.index }
            }
            Standing::Sound if !self.is_whole() => status::Standing::Copying,
            Standing::Sound => status::Standing::Sound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a group of five. Each answer is from the life of that number, and `earlier` were all from life 1.
    fn ends_the_last_round(answers: &[(Worth, u64)], verified: Worth) -> bool {
        let mut rejoin_round = RejoinRound::default();
        for (member, &(worth, life)) in answers.iter().enumerate() {
            let answer = Answer {
                term: 1,
                end: Position::default(),
                floor: Position::default(),
                worth,
                is_whole: true,
            };
            (rejoin_round.answers[member], rejoin_round.earlier[member]) =
                (Some((answer, life)), Some((answer, 1)));
        }
        rejoin_round.suffices(true, verified, false, 5)
    }

    #[test]
    fn a_round_needs_a_verified_majority_or_everybody_in_the_life_that_answered_before() {
        use Worth::*;
        let (sound, unverified) = ((Sound, 1), (Unverified, 1));
        assert!(ends_the_last_round(&[sound, sound, (Floor, 1)], Floor));
        assert!(!ends_the_last_round(&[sound, sound, (Floor, 1)], Sound));
        assert!(!ends_the_last_round(&[sound, sound, (Sound, 2)], Floor));
        assert!(!ends_the_last_round(&[sound, sound, unverified], Floor));
        assert!(ends_the_last_round(&[unverified, unverified, (Lost, 1), (Exposed, 1)], Floor));
        assert!(!ends_the_last_round(&[unverified, unverified, (Lost, 1), (Lost, 1)], Floor));
        assert!(!ends_the_last_round(&[sound, (Exposed, 1), (Exposed, 1), (Exposed, 1)], Floor));
    }

    #[test]
    fn in_a_group_of_any_size_a_round_needs_just_enough_answers_to_meet_every_quorum() {
        let (end, floor) = Default::default();
        let answer = Some((Answer { term: 1, end, floor, worth: Worth::Sound, is_whole: true }, 1));
        for members in (0..=Membership::MOST).filter(|&it| Membership::is_size(it)) {
            let mut rejoin_round = RejoinRound::default();
            for answers in 1..members {
                rejoin_round.answers[answers] = answer;
                let meets_every_quorum = answers + (members / 2 + 1) > members;
                assert_eq!(
                    rejoin_round.suffices(false, Worth::Floor, false, members),
                    meets_every_quorum
                );
            }
        }
    }
}
