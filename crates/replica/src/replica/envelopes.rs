//! What every message says beside its content, and which messages are believed. The rules are in `link` and `tenures`.

use super::Replica;
use crate::basics::{Fitness, Member};
use crate::link::Link;
use crate::message::{Envelope, Message};
use crate::rollback::tenures::Tenures;

impl Replica {
    pub(super) fn introduce(&mut self) {
        for peer in self.peers() {
            self.send(peer, Message::Hello);
        }
    }

    /// To the others, this looks like a restart.
    pub(super) fn begin_new_life(&mut self) {
        let incarnation = self.rng.u64(1..);
        self.links.fill_with(|| Link::new(incarnation));
        self.hearsay = Default::default();
        self.introduce();
    }

    pub(super) fn send(&mut self, to: Member, message: Message) {
        let envelope = self.envelope(to, message);
        self.output.messages.push((self.group.members[to.0], envelope));
    }

    pub(super) fn envelope(&self, to: Member, message: Message) -> Envelope {
        let link = &self.links[to.0];
        let (fitness, holding) = (self.fitness(), self.holding());
        let rejoins = self.hearsay.rejoins();
        let (tick, echo, is_busy) = (self.ticks, link.their_tick, self.effort.is_busy());
        let (mine, theirs) = link.ends();
        Envelope {
            from: mine,
            to: theirs,
            member: self.me,
            tenures: self.tenures,
            rejoins,
            tick,
            echo,
            is_busy,
            fitness,
            holding,
            marks: *self.detector.marks(),
            last: self.raft.store().entry_id(self.raft.store().end().index),
            history: self.detector.history().excerpt(link.reach),
            is_in_use: self.is_in_use(),
            is_excused: self.is_excused,
            losses: self.losses.news_for(to),
            message,
        }
    }

    /// Takes in the envelope's tenures, and strikes out what it says of former holders.
    pub(super) fn is_between_present_holders(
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

    pub(super) fn note_tenures(&mut self, theirs: Tenures) {
        for member in theirs.later_than(self.tenures) {
            if member.0 >= self.links.len() {
                return;
            }
            self.tenures.adopt(member, &theirs);
            self.detector.forget_generation(member);
            self.log_generations();
            if member != self.me {
                self.forget_holder(member);
            }
        }
    }

    fn forget_holder(&mut self, member: Member) {
        self.links[member.0].forget_holder();
        self.renew_link(member);
        self.handle_peer_gone(self.group.members[member.0]);
    }

    pub(super) fn unwrap_envelope(&mut self, from: Member, envelope: Envelope) -> Option<Message> {
        self.losses.hear(from, &envelope.losses);
        self.links[from.0].reach = envelope.history.reach();
        let is_astray = self.compare_histories(from, &envelope.history, &envelope.marks)
            || envelope.last.is_some_and(|it| self.detector.has_forked(from, it, &envelope.marks));
        if self.links[from.0].is_for_this_life(envelope.to) && !is_astray {
            if envelope.echo > self.ticks {
                self.doubt_disk(
                    "the others have heard from this process at a later time than this",
                );
            }
            let was_held_back = !self.standing.is_sound() && self.may_have_a_second_life();
            self.links[from.0].last = envelope.last;
            if envelope.last.is_some_and(|it| self.own_log().has_a_false_entry_at(it)) {
                self.links[from.0].contradiction = envelope.last;
            }
            envelope.last.into_iter().for_each(|last| self.note_last_entry(last));
            self.note_marks(&envelope.marks);
            if was_held_back {
                self.check_floor();
            }
        } else if self.links[from.0].is_for_this_life(envelope.to)
            && self.detector.has_overruled(&envelope.history)
        {
            self.note_marks(&envelope.marks.only_generations());
        }
        if self.links[from.0].is_from_the_past(envelope.from, envelope.to) {
            self.correct_past_life(from, &envelope);
            return None;
        }
        if self.links[from.0].hear(envelope.from, envelope.tick) {
            self.renew_link(from);
        }
        if self.links[from.0].keeps_restarting(envelope.tick) {
            return None;
        }
        // A stale envelope brings news too. Each member's news makes the others' envelopes stale, so a
        // large group would otherwise need a round trip for each member before anything counted again.
        let life = self.links[from.0].their_incarnation();
        let is_news = !is_astray && self.hearsay.is_news(from, life, envelope.rejoins);
        if is_news && (self.may_go_unasked() || self.awaits_acknowledgments()) {
            for peer in self.peers().filter(|&peer| peer != from) {
                self.renew_link(peer);
                self.repeat_unanswered(peer);
            }
        }
        let has_hearsay = self.may_go_unasked();
        let link = &mut self.links[from.0];
        if link.is_stale(envelope.to) || is_astray {
            // Any envelope tells one that is astray so. Once a tick, since it answers a `Hello` with a question.
            // And while hearsay renews links, a `Hello` is often stale itself, so each must not bring another.
            let is_due = match link.is_stale(envelope.to) {
                true => link.note_correction(self.ticks) || !has_hearsay,
                false => std::mem::take(&mut link.silent_ticks) > 0,
            };
            if is_due {
                self.correct(from);
            }
            return None;
        }
        (link.silent_ticks, link.answers.echo) = (0, envelope.echo);
        link.lateness = if envelope.is_busy { 0 } else { self.ticks.saturating_sub(envelope.echo) };
        (link.fitness, link.is_hollow) = (envelope.fitness, envelope.fitness == Fitness::Hollow);
        self.note_holding(from, envelope.holding);
        self.is_excused |= envelope.is_excused;
        self.hear_of_use(from, envelope.is_in_use);
        Some(envelope.message)
    }

    /// Tells the peer that its message was dropped. The correction may be dropped and answered in its turn,
    /// so there is a bound on them.
    pub(super) fn correct(&mut self, peer: Member) {
        if self.links[peer.0].may_correct(self.ticks) {
            self.send(peer, Message::Hello);
        }
    }

    /// It is addressed to that life. Otherwise two that each took the other's for past would never hear each other again.
    fn correct_past_life(&mut self, peer: Member, theirs: &Envelope) {
        if self.links[peer.0].note_correction(self.ticks) {
            let hello = Envelope {
                to: theirs.from,
                echo: theirs.tick,
                ..self.envelope(peer, Message::Hello)
            };
            self.output.messages.push((self.group.members[peer.0], hello));
        }
    }

    fn awaits_acknowledgments(&self) -> bool {
        self.is_leader() && self.raft.log().committed() < self.last_index()
    }

    /// The peer has restarted, or may have. It may no longer have what it said it had, or remember
    /// its vote, so only what it says from now on counts.
    fn renew_link(&mut self, peer: Member) {
        self.links[peer.0].renew();
        self.raft.forget_peer(peer);
    }
}
