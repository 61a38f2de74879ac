//! Keeps a replica's past lives from speaking for it.
//!
//! An acknowledgment can outlast the process that sent it, and the disk that it was true of. So
//! every message names both ends of its link, and is dropped unless it names the receiver's end
//! as it is now. An end changes when its replica restarts, and also when that replica notices that
//! the *other* one has. A dead process can never learn the new name, so nothing that it sent is
//! ever accepted again, however late or often it arrives.
//!
//! Each new life costs the whole group a round trip or two (see `hearsay`). So a member whose lives keep
//! being brief is ignored until one has lasted, or it could keep the others from replicating anything.

use serde::{Deserialize, Serialize};

use crate::catch_up::large_entry::Assembly;
use crate::catch_up::pacing::Answers;
use crate::consensus::leadership::Fitness;
use crate::message::Message;
use crate::rollback::forks::EntryId;
use crate::rollback::history::Reach;
use crate::rollback::tenures::Tenures;
use crate::{Envelope, Member, Replica, Round};

/// Half a second: two round trips of the slowest link that a leader is kept on.
const BRIEF_TICKS: u64 = 20;
/// So many brief lives on end may be chance (guessed).
const BRIEF_LIVES: u32 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    /// Random for each start.
    incarnation: u64,
    /// How often this end has had reason to think that the other has restarted.
    epoch: u64,
}

pub struct Link {
    mine: End,
    theirs: End,
    /// How many of the peer's lives on end, before this one, were brief.
    brief_lives: u32,
    /// What the peer says of itself.
    pub fitness: Fitness,
    pub silent_ticks: u32,
    /// The latest of the peer's ticks that this replica has heard of.
    pub their_tick: u64,
    /// The age of its last message's echo, in ticks. Zero if it had work of its own to blame.
    pub lateness: u64,
    /// Its last answer to a pre-vote, which waits for no disk, was not prompt.
    pub is_distant: bool,
    /// The tick at which it last asked for a pre-vote, as a better candidate than this replica.
    pub outbid_at: Option<u64>,
    pub assembly: Option<Assembly>,
    pub answers: Answers,
    /// Both ends and the tick, as of the last `Hello` that answered a stale message.
    corrected: (End, End, u64),
    /// How far the peer last said that its disk can rebuild the table, if it has since it restarted.
    pub applied_index: Option<u64>,
    /// The latest round in which the peer confirmed that this replica leads.
    pub confirmed: Round,
    /// Of the history that the peer last said it has.
    pub reach: Reach,
    /// Where its log ended when it last spoke.
    pub last: Option<EntryId>,
}

impl Link {
    pub fn new(incarnation: u64) -> Self {
        let mine = End { incarnation, epoch: 0 };
        Self {
            mine,
            theirs: End::default(),
            brief_lives: 0,
            fitness: Fitness::Unfit,
            silent_ticks: 0,
            their_tick: 0,
            lateness: 0,
            is_distant: false,
            outbid_at: None,
            assembly: None,
            answers: Answers::default(),
            corrected: Default::default(),
            applied_index: None,
            confirmed: Round::default(),
            reach: Reach::default(),
            last: None,
        }
    }

    pub fn my_incarnation(&self) -> u64 {
        self.mine.incarnation
    }

    pub fn their_incarnation(&self) -> u64 {
        self.theirs.incarnation
    }
}

impl Replica {
    pub(crate) fn introduce(&mut self) {
        for peer in self.peers() {
            self.send(peer, Message::Hello);
        }
    }

    /// To the others, this looks like a restart.
    pub(crate) fn begin_new_life(&mut self) {
        let incarnation = self.rng.u64(1..);
        self.links.fill_with(|| Link::new(incarnation));
        self.hearsay = Default::default();
        self.introduce();
    }

    pub(crate) fn send(&mut self, to: Member, message: Message) {
        let envelope = self.envelope(to, message);
        self.output.messages.push((self.group.members[to.0], envelope));
    }

    pub(crate) fn envelope(&self, to: Member, message: Message) -> Envelope {
        let link = &self.links[to.0];
        let (fitness, holding) = (self.fitness(), self.holding());
        let rejoins = self.hearsay.rejoins();
        let (tick, echo, is_busy) = (self.ticks, link.their_tick, self.effort.is_busy());
        Envelope {
            from: link.mine,
            to: link.theirs,
            member: self.me,
            tenures: self.tenures,
            rejoins,
            tick,
            echo,
            is_busy,
            fitness,
            holding,
            marks: self.marks,
            last: self.raft.store().entry_id(self.raft.store().end().index),
            history: self.history.excerpt(link.reach),
            is_in_use: self.is_in_use,
            is_excused: self.is_excused,
            losses: self.losses.news_for(to),
            message,
        }
    }

    /// Takes in the envelope's tenures, and strikes out what it says of former holders.
    pub(crate) fn is_between_present_holders(
        &mut self,
        from: Member,
        envelope: &mut Envelope,
    ) -> bool {
        if envelope.tenures != self.tenures {
            self.note_tenures(envelope.tenures);
            let replaced = self.tenures.later_than(envelope.tenures);
            replaced.for_each(|member| envelope.marks.forget_generation(member));
        }
        let theirs = envelope.tenures.of(from);
        envelope.member == from
            && theirs == self.tenures.of(from)
            && theirs == self.group.tenure(from.0).since
            && !self.has_successor()
    }

    pub(crate) fn note_tenures(&mut self, theirs: Tenures) {
        for member in theirs.later_than(self.tenures) {
            if member.0 >= self.links.len() {
                return;
            }
            self.tenures.adopt(member, &theirs);
            self.marks.forget_generation(member);
            self.log_generations();
            if member != self.me {
                self.forget_holder(member);
            }
        }
    }

    fn forget_holder(&mut self, member: Member) {
        let link = &mut self.links[member.0];
        *link = Link { mine: link.mine, ..Link::new(link.mine.incarnation) };
        self.renew_link(member);
        self.handle_peer_gone(self.group.members[member.0]);
    }

    pub(crate) fn unwrap_envelope(&mut self, from: Member, envelope: Envelope) -> Option<Message> {
        self.losses.hear(from, &envelope.losses);
        self.links[from.0].reach = envelope.history.reach();
        let is_astray = self.compare_histories(&envelope.history, &envelope.marks)
            || envelope.last.is_some_and(|it| self.has_forked(from, it, &envelope.marks));
        if envelope.to.incarnation == self.links[from.0].mine.incarnation && !is_astray {
            if envelope.echo > self.ticks {
                self.doubt_disk(
                    "the others have heard from this process at a later time than this",
                );
            }
            let was_held_back = !self.standing.is_sound() && self.may_have_a_second_life();
            self.links[from.0].last = envelope.last;
            envelope.last.into_iter().for_each(|last| self.note_last_entry(last));
            self.note_marks(&envelope.marks);
            if was_held_back {
                self.check_floor();
            }
        }
        let link = &mut self.links[from.0];
        if envelope.from.incarnation == link.theirs.incarnation {
            link.theirs.epoch = link.theirs.epoch.max(envelope.from.epoch);
            link.their_tick = link.their_tick.max(envelope.tick);
        } else {
            link.brief_lives = if link.their_tick < BRIEF_TICKS { link.brief_lives + 1 } else { 0 };
            (link.theirs, link.their_tick) = (envelope.from, envelope.tick);
            link.fitness = Fitness::Unfit;
            self.renew_link(from);
        }
        if self.links[from.0].brief_lives > BRIEF_LIVES && envelope.tick < BRIEF_TICKS {
            return None;
        }
        // A stale envelope brings news too. Each member's news makes the others' envelopes stale, so a
        // large group would otherwise need a round trip for each member before anything counted again.
        let is_news =
            !is_astray && self.hearsay.is_news(from, envelope.from.incarnation, envelope.rejoins);
        if is_news && (self.may_go_unasked() || self.awaits_acknowledgments()) {
            self.peers().filter(|&peer| peer != from).for_each(|peer| self.renew_link(peer));
        }
        let has_hearsay = self.may_go_unasked();
        let link = &mut self.links[from.0];
        if envelope.to != link.mine || is_astray {
            // Any envelope tells one that is astray so. Once a tick, since it answers a `Hello` with a question.
            // And while hearsay renews links, a `Hello` is often stale itself, so each must not bring another.
            let now = (link.mine, link.theirs, self.ticks);
            let is_due = match envelope.to != link.mine {
                true => std::mem::replace(&mut link.corrected, now) != now || !has_hearsay,
                false => std::mem::take(&mut link.silent_ticks) > 0,
            };
            if is_due {
                self.send(from, Message::Hello);
            }
            return None;
        }
        (link.silent_ticks, link.answers.echo) = (0, envelope.echo);
        link.lateness = if envelope.is_busy { 0 } else { self.ticks.saturating_sub(envelope.echo) };
        link.fitness = envelope.fitness;
        self.note_holding(from, envelope.holding);
        self.is_excused |= envelope.is_excused;
        if envelope.is_in_use {
            self.note_in_use();
        }
        Some(envelope.message)
    }

    fn awaits_acknowledgments(&self) -> bool {
        self.is_raft_leader() && self.raft.log().committed() < self.last_index()
    }

    /// A `Hello` says that the peer has dropped a message. If that was the leader's probe, Raft would
    /// send nothing more until the next heartbeat.
    pub(crate) fn probe_again(&mut self, peer: Member) {
        self.raft.probe_again(peer);
    }

    /// The peer has restarted, or may have. It may no longer have what it said it had, or remember
    /// its vote, so only what it says from now on counts.
    fn renew_link(&mut self, peer: Member) {
        let link = &mut self.links[peer.0];
        link.mine.epoch += 1;
        link.applied_index = None;
        (link.assembly, link.answers) = Default::default();
        self.raft.forget_peer(peer);
    }
}
