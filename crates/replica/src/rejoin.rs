//! How a replica comes back when its disk may have forgotten something.
//!
//! Raft is safe only if a replica remembers its votes and acknowledgments, and an old disk passes
//! every checksum. So unless the witness vouches for the disk, a starting replica is *suspect*:
//!
//! 1. It asks the others how far the group got, twice, and needs as many answers as make a majority:
//!    both of two, or three of four. The first round makes them deaf to its past lives (see `link`,
//!    and `hearsay` for the fourth). Whatever was replicated with the help of those lives is by then
//!    on one of their disks, so the second round hears of it.
//! 2. It adopts the highest term, counts its vote in that term as spent, and takes the furthest
//!    log position as its *floor*.
//! 3. It *catches up*: it follows, but neither stands for election nor votes for a log below the
//!    floor, until its own log is there.
//!
//! The floor may be an entry that was never replicated, and that only a dead member has. So while a
//! replica of five catches up without a leader, it goes on asking. Any later round covers all that the
//! second did, so the lowest floor of any will do. Those later answers name only what is on disk, or
//! replicas would keep each other waiting. A suspect is also told its answerer's floor, which may be
//! the only trace of a commit that both have lost.
//!
//! A replica that is known to have lost data gives no answers until it has caught up, nor while it is
//! hollow. With a majority of those the group waits for an operator, rather than take the word of the
//! blind. Nor does it lower its floor, since one of those that answer may have an old disk unawares.
//!
//! `testing/models/rejoin-of-five.rs` explores these rules exhaustively. Change it first.

use ledgerline_model::{Membership, status};
use ledgerline_protocol::probe;
use ledgerline_storage::Provenance;
use raft::eraftpb::{self, MessageType};

use crate::{Position, Replica, Seat, message::Message};

pub enum Standing {
    Suspect { lost: bool, unused: bool, canvass: Canvass },
    CatchingUp { lost: bool, floor: Position, canvass: Canvass },
    Sound,
}

/// The questions put to the others, and what they have said.
pub struct Canvass {
    round: u8,
    nonce: u64,
    answered: [bool; Membership::MOST],
    /// The highest heard, in either of a suspect's rounds, or else in this round.
    term: u64,
    floor: Position,
}

impl Canvass {
    fn new(rng: &mut fastrand::Rng) -> Self {
        let (nonce, floor) = (rng.u64(..), Position::default());
        Self { round: 1, nonce, answered: [false; Membership::MOST], term: 0, floor }
    }

    pub fn hear_of_term(&mut self, term: u64) {
        self.term = self.term.max(term);
    }
}

impl Standing {
    pub fn at_start(found: Provenance, lost: bool, unused: bool, rng: &mut fastrand::Rng) -> Self {
        if found == Provenance::Current {
            return Self::Sound;
        }
        let canvass = Canvass::new(rng);
        let behind = found == Provenance::Behind;
        Self::Suspect { lost: lost || behind, unused: unused && !behind, canvass }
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
        if let Standing::Suspect { lost, unused: true, .. } = &mut self.standing {
            *lost = false;
            self.log_vows();
        }
    }

    /// Vouches only if the replica waits to be told that its disk is current, and has found nothing
    /// wrong with it. Returns whether that was so.
    pub fn vouch_if_rebooted(&mut self) -> bool {
        let has_only_rebooted = self.standing.is_suspect() && !self.standing.is_lost();
        if has_only_rebooted {
            self.vouch();
        }
        has_only_rebooted
    }

    /// An operator's word that the replica may stop waiting for what it is waiting for.
    pub fn vouch(&mut self) {
        probe!("an operator vouches for a disk");
        tracing::warn!(group = self.group.name, "an operator vouched for this replica");
        if self.standing.is_lost() {
            self.set_aside.accept_loss();
        }
        match self.standing {
            Standing::Suspect { .. } => self.end_inquiry(),
            Standing::CatchingUp { .. } => self.become_sound(),
            Standing::Sound => {}
        }
    }

    pub(crate) fn tick_rejoin(&mut self) {
        let canvass = match &self.standing {
            Standing::Suspect { canvass, .. } => canvass,
            Standing::CatchingUp { canvass, lost: false, .. }
                if self.may_go_unasked() && self.leader().is_none() =>
            {
                canvass
            }
            _ => return,
        };
        let (nonce, answered) = (canvass.nonce, canvass.answered);
        for peer in self.peers().filter(|peer| !answered[peer.0]) {
            self.send(peer, Message::Ask { nonce, is_suspect: self.standing.is_suspect() });
        }
    }

    pub(crate) fn answer_rejoiner(&mut self, from: Seat, nonce: u64, is_suspect: bool) {
        if self.standing.is_lost() {
            probe!("a replica that has lost data gives no answer");
            return;
        }
        // An entry that is not synced here may vanish, and leave a floor that nobody can reach.
        let reach = match self.standing {
            Standing::CatchingUp { floor, .. } if is_suspect => self.synced_position().max(floor),
            _ => self.synced_position(),
        };
        self.hearsay.note_answer(from, self.links[from.0].their_incarnation());
        self.send(from, Message::Answer { nonce, term: self.raft.raft.term, reach });
    }

    pub(crate) fn handle_answer(&mut self, from: Seat, nonce: u64, term: u64, reach: Position) {
        let (canvass, floor) = match &mut self.standing {
            Standing::Suspect { canvass, .. } => (canvass, None),
            Standing::CatchingUp { canvass, floor, .. } => (canvass, Some(floor)),
            Standing::Sound => return,
        };
        if nonce != canvass.nonce {
            return;
        }
        canvass.answered[from.0] = true;
        canvass.hear_of_term(term);
        canvass.floor = canvass.floor.max(reach);
        let answers = canvass.answered.iter().filter(|&&has_answered| has_answered).count();
        if answers < self.group.members.majority() {
            return;
        }
        if let Some(floor) = floor {
            *floor = canvass.floor.min(*floor);
            *canvass = Canvass::new(&mut self.rng);
            return self.check_floor();
        }
        if canvass.round == 2 {
            return self.end_inquiry();
        }
        (canvass.round, canvass.nonce, canvass.answered) =
            (2, self.rng.u64(..), [false; Membership::MOST]);
        self.tick_rejoin();
    }

    /// Whether a replica of this group can rejoin without an answer from every other.
    pub(crate) fn may_go_unasked(&self) -> bool {
        self.group.members.majority() < self.group.members.len() - 1
    }

    fn end_inquiry(&mut self) {
        let Standing::Suspect { lost, ref canvass, .. } = self.standing else { return };
        let raft = &mut self.raft.raft;
        raft.become_follower(raft.term.max(canvass.term), raft::INVALID_ID);
        if raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
        let (floor, canvass) = (canvass.floor, Canvass::new(&mut self.rng));
        self.standing = Standing::CatchingUp { lost, floor, canvass };
        self.check_floor();
    }

    pub(crate) fn check_floor(&mut self) {
        if let Standing::CatchingUp { lost, floor, .. } = self.standing
            && self.synced_position() >= floor
            && (self.is_whole() || !lost)
        {
            self.become_sound();
        }
    }

    fn become_sound(&mut self) {
        tracing::info!(group = self.group.name, "the disk is up to date");
        self.standing = Standing::Sound;
        self.expect_no_leader();
        // The frame that carries this also brings the witness back.
        self.log_vows();
    }

    pub(crate) fn describe_standing(&self) -> status::Standing {
        match &self.standing {
            Standing::Suspect { lost, canvass, .. } => {
                let silent = self.peers().filter(|peer| !canvass.answered[peer.0]);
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
