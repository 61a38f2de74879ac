//! How a replica comes back when its disk may have forgotten something.
//!
//! Raft is safe only if a replica remembers its votes and acknowledgments, and an old disk passes
//! every checksum. So unless the witness vouches for the disk, a starting replica is *suspect*:
//!
//! 1. It asks the others how far the group got, in rounds. A round has enough answers if a majority of
//!    the group has given *verified* ones, or if all the others have answered and only a minority is
//!    known to have lost data. Either way each commit quorum has a member whose answer is true. An empty or
//!    damaged disk adds nothing to what the rest know, so the second way needs a majority besides those, of which
//!    a coordinator that asks may be one. In a group of even size, half will do for that: it too has a member in each
//!    quorum. If that half is verified, the rest may all have lost data. And each quorum has two good disks there,
//!    so the second way soon does without one member.
//!    A replica's answer is verified once it is catching up, if it has lost nothing or is itself *informed*.
//! 2. After the first round it takes a new generation for its seat (see `marks`). Its disk may be a copy,
//!    or stand in for another, and the machine that has the other must be shut out. So must a newcomer's predecessor.
//!    That is why half will not do for the first way: that machine and the other half could let another replica in.
//! 3. Only members that have answered an earlier round in the same life count in the last. That round
//!    made them deaf to its past lives (see `link`, and `hearsay` for the rest). Whatever was replicated
//!    with the help of those lives is by then on one of their disks, so the last round hears of it.
//!    In a group that must survive a bad disk beside a replaced machine, that earlier round must follow the generation.
//!    All of them then have it at one instant, so whoever of them loses it later is told of it again.
//! 4. It adopts the highest term, counts its vote in that term as spent, and takes the furthest
//!    log position as its *floor*.
//! 5. It *catches up*: it follows, but neither stands for election nor votes for a log below the
//!    floor, until its own log is there.
//!
//! The floor may be an entry that was never replicated, and that only a dead member has. So while a
//! replica of five or more catches up without a leader, it goes on asking, and the lowest floor of any round will do.
//! Those later rounds go only by what is on disk, or replicas would keep each other waiting. So in them
//! only a sound replica's answer is verified, and half of an even group will do, since the asker has its seat already.
//! A replica that has lost data never lowers its floor.
//!
//! An operator can make do with fewer answers: see `limit`.
//!
//! `testing/models/old-disks.rs` and `testing/models/holders.py` model these rules. Change them first.

mod round;

use std::mem;

use ledgerline_model::Quorums;
use ledgerline_protocol::probe;
use ledgerline_storage::Provenance;
use raft::eraftpb::{self, MessageType};

pub use self::round::Answer;
use self::round::{RejoinRound, Worth};
use super::limit::Limit;
use crate::basics::{Member, Position};
use crate::durable::recovery::DiskPast;
use crate::rollback::history::LEAPS;

/// How far a replica trusts its own disk.
pub struct Standing {
    phase: Phase,
    /// It has lost data, and only the others could tell.
    is_exposed: bool,
    /// All that it has lost is a log which a founder has overruled. See `refounding`.
    is_overruled: bool,
    has_broken_end: bool,
    /// The tick at which a newcomer last got a piece of its predecessor's files.
    pub(super) inherited_at: u64,
    /// Its files are a predecessor's, and it has taken no generation on them, except as a founder's guest.
    pub(super) has_only_inherited: bool,
    /// The last two ticks at which another disk took its seat while it was taking part, or had taken a generation.
    pub(super) displaced_at: [Option<u64>; 2],
}

/// Who asks. See `tenures`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asker {
    Member,
    /// Beside an empty disk it leaves the group to a founder, which has better evidence.
    ShardsMember,
    Newcomer,
    /// A newcomer that could still inherit its predecessor's files, which it gives up by joining.
    Legatee,
}

/// What a replica knows of itself and its group when it hears an answer.
#[derive(Clone, Copy)]
pub struct Inquirer {
    pub members: usize,
    pub asker: Asker,
    pub limit: Option<Limit>,
}

/// What a replica knows of itself when it is asked, apart from its standing.
#[derive(Clone, Copy, Default)]
pub struct Answerer {
    pub term: u64,
    pub synced: Position,
    pub has_leader: bool,
    pub is_whole: bool,
    pub has_forked: bool,
    pub is_newcomer: bool,
    pub awaits_a_founders_log: bool,
}

/// What a replica must do now that a round has had enough answers.
#[derive(Debug, PartialEq, Eq)]
pub enum AfterRound {
    TakeGeneration,
    AskAgain,
    EndInquiry {
        is_informed: bool,
    },
    /// Its floor may be lower.
    CheckFloor,
}

enum Phase {
    Suspect {
        disk: Disk,
        rejoin_round: Box<RejoinRound>,
    },
    /// It `is_informed` if verified answers gave it its floor, or an operator has said that those will do.
    CatchingUp {
        disk: Disk,
        floor: Position,
        is_informed: bool,
        rejoin_round: Box<RejoinRound>,
    },
    Sound,
}

/// What is known against the disk of a replica that is not sound.
#[derive(Clone, Copy)]
enum Disk {
    /// Nothing on it says that it was ever part of a working group, and it may stand in for one that was.
    Empty,
    /// The same, but an operator has said that it stands in for none.
    New,
    /// It looks whole, but the witness cannot vouch for it.
    Unverified,
    Lost,
}

impl Disk {
    fn used(is_lost: bool) -> Self {
        if is_lost { Self::Lost } else { Self::Unverified }
    }

    fn is_lost(self) -> bool {
        matches!(self, Self::Empty | Self::Lost)
    }
}

impl Standing {
    pub fn at_start(past: DiskPast, rng: &mut fastrand::Rng) -> Self {
        let DiskPast { provenance, lost, unused, is_exposed, is_overruled, has_broken_end } = past;
        let phase = if provenance == Provenance::Current && !lost {
            Phase::Sound
        } else {
            let disk = match (provenance, unused, lost) {
                (Provenance::Behind, ..) => Disk::Lost,
                (_, true, true) => Disk::Empty,
                (_, true, false) => Disk::New,
                (_, false, _) => Disk::used(lost),
            };
            Phase::Suspect { disk, rejoin_round: RejoinRound::new(rng) }
        };
        let (inherited_at, has_only_inherited, displaced_at) = Default::default();
        Self {
            phase,
            is_exposed,
            is_overruled,
            has_broken_end,
            inherited_at,
            has_only_inherited,
            displaced_at,
        }
    }

    pub fn is_suspect(&self) -> bool {
        matches!(self.phase, Phase::Suspect { .. })
    }

    pub fn is_sound(&self) -> bool {
        matches!(self.phase, Phase::Sound)
    }

    pub fn is_lost(&self) -> bool {
        matches!(
            self.phase,
            Phase::Suspect { disk, .. } | Phase::CatchingUp { disk, .. } if disk.is_lost()
        )
    }

    /// It has lost data, or has never been in use.
    pub(super) fn is_blank(&self) -> bool {
        self.is_lost() || matches!(self.phase, Phase::Suspect { disk: Disk::New, .. })
    }

    /// Whether it has lost anything that the group may have been counting on.
    pub(super) fn is_bad(&self) -> bool {
        self.is_lost() && !self.is_overruled
    }

    pub(super) fn is_overruled(&self) -> bool {
        self.is_overruled
    }

    /// Whether Raft may see the message.
    pub(super) fn admits(&self, message: &eraftpb::Message) -> bool {
        let Phase::CatchingUp { floor, .. } = &self.phase else { return self.is_sound() };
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

    pub fn is_exposed(&self) -> bool {
        self.is_exposed
    }

    pub fn has_broken_end(&self) -> bool {
        self.has_broken_end
    }

    /// `None` unless it is catching up.
    pub fn floor(&self) -> Option<Position> {
        if let Phase::CatchingUp { floor, .. } = self.phase { Some(floor) } else { None }
    }

    /// Takes an unused disk for new rather than lost. Returns whether it is unused.
    pub(super) fn bootstrap(&mut self) -> bool {
        let Phase::Suspect { disk: disk @ (Disk::Empty | Disk::New), .. } = &mut self.phase else {
            return false;
        };
        *disk = Disk::New;
        true
    }

    /// The others have proved the disk old.
    pub(super) fn doubt(&mut self, rng: &mut fastrand::Rng) {
        self.is_exposed |= !self.is_lost();
        self.is_overruled = false;
        self.phase = Phase::Suspect { disk: Disk::Lost, rejoin_round: RejoinRound::new(rng) };
    }

    /// It needs the others' answers after all, though nothing new is known against its disk.
    pub(super) fn resume_inquiry(&mut self, rng: &mut fastrand::Rng) {
        let (disk, rejoin_round) = (Disk::used(self.is_lost()), RejoinRound::new(rng));
        self.phase = Phase::Suspect { disk, rejoin_round };
    }

    /// Has a suspect forget its rounds, and the generation that it has taken.
    pub(super) fn restart_inquiry(&mut self, rng: &mut fastrand::Rng) {
        if let Phase::Suspect { rejoin_round, .. } = &mut self.phase {
            *rejoin_round = RejoinRound::new(rng);
        }
    }

    /// A suspect will adopt this term, or a later one.
    pub(super) fn hear_of_term(&mut self, term: u64) {
        if let Phase::Suspect { rejoin_round, .. } = &mut self.phase {
            rejoin_round.hear_of_term(term);
        }
    }

    /// A suspect will adopt a term that shows other groups that it was vouched for.
    pub(super) fn leap_beyond(&mut self, term: u64, rng: &mut fastrand::Rng) {
        if let Phase::Suspect { rejoin_round, .. } = &mut self.phase {
            rejoin_round.term = rejoin_round.term.max(term) + rng.u64(LEAPS);
        }
    }

    /// A suspect will take this floor, or a higher one.
    pub(super) fn hear_of_floor(&mut self, floor: Position) {
        if let Phase::Suspect { rejoin_round, .. } = &mut self.phase {
            rejoin_round.floor = rejoin_round.floor.max(floor);
        }
    }

    /// One that is catching up may lower its floor on unverified answers from now on.
    pub(super) fn note_vouch(&mut self) {
        if let Phase::CatchingUp { rejoin_round, .. } = &mut self.phase {
            rejoin_round.is_vouched_for = true;
        }
    }

    /// It is catching up, and an operator has said that it has lost nothing.
    pub(super) fn is_vouched_for(&self) -> bool {
        matches!(&self.phase, Phase::CatchingUp { rejoin_round, .. } if rejoin_round.is_vouched_for)
    }

    pub(super) fn tick(&mut self) {
        if let Phase::Suspect { rejoin_round, .. } | Phase::CatchingUp { rejoin_round, .. } =
            &mut self.phase
        {
            rejoin_round.age_ticks += 1;
        }
    }

    /// The nonce of its question, if it has one.
    pub(super) fn question(&self, may_lower_floor: bool) -> Option<u64> {
        match &self.phase {
            Phase::Suspect { rejoin_round, .. } => Some(rejoin_round.nonce),
            Phase::CatchingUp { rejoin_round, disk: Disk::Unverified, .. } if may_lower_floor => {
                Some(rejoin_round.nonce)
            }
            Phase::CatchingUp { .. } | Phase::Sound => None,
        }
    }

    /// What to tell another that asks, if anything.
    pub(super) fn answer(&self, own: Answerer) -> Option<Answer> {
        let Answerer { term, synced, has_leader, is_whole, has_forked, .. } = own;
        let (floor, worth) = match self.phase {
            Phase::Suspect { .. } => (Position::default(), Worth::Unverified),
            _ if own.awaits_a_founders_log => (Position::default(), Worth::Unverified),
            Phase::CatchingUp { floor, .. } => (floor, Worth::Floor),
            Phase::Sound => (Position::default(), Worth::Sound),
        };
        // If it has followed a leader to its floor, the group has gone on from that already.
        let is_informed = matches!(self.phase, Phase::CatchingUp { is_informed, .. }
            if is_informed || has_leader && synced >= floor);
        let worth = match self.is_lost() {
            true if is_informed && !has_forked && worth > Worth::Unverified => worth,
            true if self.is_overruled => Worth::Unverified,
            true if self.is_exposed => Worth::Exposed,
            true => Worth::Lost,
            false => worth,
        };
        // One that is lost and hollow may not stand, so nobody could get from it what only it has. That
        // counts only if its answer is relied on, and then as a floor, which can be lowered.
        // Nor should anybody wait for the end of a log that has forked.
        let is_stranded = self.is_lost() && !is_whole || has_forked;
        let end = if is_stranded { Position::default() } else { synced };
        let floor = if worth == Worth::Floor { floor.max(synced) } else { floor };
        let worth = match (own.is_newcomer, worth) {
            (false, _) => worth,
            (true, Worth::Floor) => Worth::NewcomersFloor,
            (true, _) => return None,
        };
        let is_whole = is_whole && !self.is_overruled;
        Some(Answer { term, end, floor, worth, is_whole, parcels_after: None, limit: None })
    }

    /// Takes the answer of a member in that life. `None` unless it ends a round.
    pub(super) fn hear(
        &mut self,
        (from, life): (Member, u64),
        nonce: u64,
        answer: Answer,
        Inquirer { members, asker, limit }: Inquirer,
        rng: &mut fastrand::Rng,
    ) -> Option<AfterRound> {
        let (lost, is_newcomer) =
            (self.is_bad(), matches!(asker, Asker::Newcomer | Asker::Legatee));
        let is_blank = self.is_blank();
        let (rejoin_round, floor, verified, reach) = match &mut self.phase {
            Phase::Suspect { rejoin_round, .. } => {
                (rejoin_round, None, Worth::Floor, answer.end.max(answer.floor))
            }
            Phase::CatchingUp { rejoin_round, floor, .. } => {
                let verified =
                    if rejoin_round.is_vouched_for { Worth::Unverified } else { Worth::Sound };
                (rejoin_round, Some(floor), verified, answer.end)
            }
            Phase::Sound => return None,
        };
        if nonce != rejoin_round.nonce
            || answer.worth == Worth::NewcomersFloor && answer.worth < verified
        {
            return None;
        } else if !Limit::admits(limit, answer.limit) {
            probe!("an answer comes from a layout that allows more old disks");
            return None;
        }
        (rejoin_round.limit, rejoin_round.has_rejoined) = (limit, floor.is_some());
        rejoin_round.takes_only_verified = is_newcomer;
        rejoin_round.counts_its_own_disk = asker == Asker::Member && !is_blank;
        if rejoin_round.latest(from).is_none() {
            rejoin_round.age_ticks = 0;
        }
        rejoin_round.answers[from.0] = Some((answer, life));
        rejoin_round.hear_of_term(answer.term);
        rejoin_round.floor = rejoin_round.floor.max(reach);
        if !rejoin_round.suffices(false, verified, lost, members) {
            return None;
        }
        let is_last = rejoin_round.suffices(true, verified, lost, members);
        // Also before it takes a generation, which would count against any files that it inherits.
        if asker == Asker::Legatee && (is_last || !rejoin_round.has_claimed) {
            rejoin_round.floor = rejoin_round.floor_that_a_majority_has(members)?;
            rejoin_round.least_floor = None;
        }
        let informants = rejoin_round.worths(true).filter(|&it| it >= verified).count();
        let is_informed = is_newcomer || Quorums::of(members).is_majority(informants);
        rejoin_round.next_round(rng);
        Some(if let Some(floor) = floor {
            let reach = mem::take(&mut rejoin_round.floor);
            *floor = if is_last { reach.min(*floor) } else { *floor };
            AfterRound::CheckFloor
        } else if !mem::replace(&mut rejoin_round.has_claimed, true) {
            if Quorums::of(members).minority() > 1 {
                rejoin_round.first = mem::take(&mut rejoin_round.earlier);
            }
            AfterRound::TakeGeneration
        } else if is_last {
            AfterRound::EndInquiry { is_informed }
        } else {
            AfterRound::AskAgain
        })
    }

    /// Whether a suspect has an answer from that peer in this round, other than from a bad disk.
    pub fn has_heard(&self, peer: Member) -> bool {
        let Phase::Suspect { rejoin_round, .. } = &self.phase else { return false };
        rejoin_round.answers[peer.0].is_some_and(|(it, _)| it.worth > Worth::Exposed)
    }

    /// Whether it is a suspect that every peer has answered, and at most so many of them from a bad disk.
    pub(super) fn has_heard_all(
        &self,
        peers: impl Iterator<Item = Member>,
        most_bad: usize,
    ) -> bool {
        self.answers_of(peers).is_some_and(|all| {
            all.iter().filter(|it| it.worth <= Worth::Exposed).count() <= most_bad
        })
    }

    /// `None` unless it is a suspect, and each of them has answered.
    fn answers_of(&self, peers: impl Iterator<Item = Member>) -> Option<Vec<Answer>> {
        let Phase::Suspect { rejoin_round, .. } = &self.phase else { return None };
        peers.map(|it| rejoin_round.latest(it)).collect()
    }

    /// Whether it is a suspect that has lost data, every peer has answered, and one that has lost none has all up to that index.
    pub(super) fn is_covered(
        &self,
        peers: impl Iterator<Item = Member>,
        marked_index: u64,
    ) -> bool {
        let has_all =
            |it: &Answer| it.worth > Worth::Exposed && it.is_whole && it.end.index >= marked_index;
        self.is_lost() && self.answers_of(peers).is_some_and(|it| it.iter().any(has_all))
    }

    /// Whether it was overruled, every peer has answered, and each that has lost nothing has a whole log of that era.
    pub(super) fn is_dispensable(&self, mut peers: impl Iterator<Item = Member>, era: u64) -> bool {
        let Phase::Suspect { rejoin_round, .. } = &self.phase else { return false };
        let will_do = |it: Answer| it.worth <= Worth::Exposed || it.is_whole && it.end.term > era;
        self.is_overruled && era > 0 && peers.all(|it| rejoin_round.latest(it).is_some_and(will_do))
    }

    /// Whether it is a suspect whose first round is not over.
    pub(super) fn needs_generation(&self) -> bool {
        matches!(&self.phase, Phase::Suspect { rejoin_round, .. } if !rejoin_round.has_claimed)
    }

    /// Has a suspect begin to catch up. Returns the highest term that it has heard of.
    pub(super) fn end_inquiry(
        &mut self,
        is_informed: bool,
        rng: &mut fastrand::Rng,
    ) -> Option<u64> {
        let Phase::Suspect { disk, ref rejoin_round } = self.phase else { return None };
        let (term, disk) = (rejoin_round.term, Disk::used(disk.is_lost()));
        let (floor, rejoin_round) = (rejoin_round.floor, RejoinRound::new(rng));
        self.phase = Phase::CatchingUp { disk, floor, is_informed, rejoin_round };
        Some(term)
    }

    pub(super) fn become_sound(&mut self) {
        *self = Self {
            phase: Phase::Sound,
            is_exposed: false,
            is_overruled: false,
            has_broken_end: false,
            inherited_at: 0,
            has_only_inherited: false,
            displaced_at: self.displaced_at,
        };
    }
}

#[cfg(test)]
mod tests;
