//! What every message says beside its content, and which messages are believed. The rules are in `link` and the `guard`.

use super::Replica;
use crate::basics::{EntryId, Fitness, Member};
use crate::guard::{Act, Evidence};
use crate::link::Link;
use crate::message::{Envelope, Message};
use crate::rollback::marks::Marks;

impl Replica {
    pub(super) fn introduce(&mut self) {
        self.send_to_all(|| Message::Hello);
    }

    /// To the others, this looks like a restart.
    pub(super) fn begin_new_life(&mut self) {
        let incarnation = self.rng.u64(1..);
        self.links.fill_with(|| Link::new(incarnation));
        self.introduce();
    }

    pub(super) fn send(&mut self, to: Member, message: Message) {
        let envelope = self.envelope(to, message);
        self.output.messages.push((self.group.members[to.0], envelope));
    }

    pub(super) fn send_to_all(&mut self, message: impl Fn() -> Message) {
        self.peers().for_each(|peer| self.send(peer, message()));
    }

    pub(super) fn envelope(&self, to: Member, message: Message) -> Envelope {
        let link = &self.links[to.0];
        let (fitness, holding) = (self.fitness(), self.holding());
        let rejoins = self.guard.rejoins();
        let (tick, echo, is_busy) = (self.time.ticks(), link.their_tick, self.effort.is_busy());
        let (mine, theirs) = link.ends();
        Envelope {
            from: mine,
            to: theirs,
            member: self.me,
            tenures: self.guard.tenures(),
            rejoins,
            tick,
            echo,
            is_busy,
            fitness,
            holding,
            marks: *self.guard.detector().marks(),
            last: self.raft.store().entry_id(self.raft.store().end().index),
            history: self.guard.detector().history().excerpt(link.reach),
            is_in_use: self.is_in_use(),
            is_excused: self.guard.is_excused(),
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
        if envelope.tenures != self.guard.tenures() {
            self.observe(Evidence::Tenures(envelope.tenures));
            let replaced = self.guard.tenures().later_than(envelope.tenures);
            replaced.for_each(|member| envelope.marks.forget_generation(member));
        }
        envelope.member == from && self.may(Act::Hear(from, envelope.tenures.of(from)))
    }

    pub(super) fn forget_holder(&mut self, member: Member) {
        self.links[member.0].forget_holder();
        self.renew_link(member);
        self.handle_peer_gone(self.group.members[member.0]);
    }

    pub(super) fn unwrap_envelope(&mut self, from: Member, envelope: Envelope) -> Option<Message> {
        self.losses.hear(from, &envelope.losses);
        self.links[from.0].reach = envelope.history.reach();
        let Envelope { ref history, ref marks, last, .. } = envelope;
        let is_astray = !self.accepts(Evidence::History { from, history, marks, last });
        if self.links[from.0].is_for_this_life(envelope.to) {
            match is_astray {
                true => self.observe(Evidence::StrayMarks(history, marks)),
                false => self.note_what_it_has_seen(from, &envelope),
            }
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
        if !is_astray {
            self.observe(Evidence::Rejoins(from, envelope.rejoins));
        }
        let has_hearsay = self.view().may_go_unasked();
        let link = &mut self.links[from.0];
        if link.is_stale(envelope.to) || is_astray {
            // Any envelope tells one that is astray so. Once a tick, since it answers a `Hello` with a question.
            // And while hearsay renews links, a `Hello` is often stale itself, so each must not bring another.
            let is_due = match link.is_stale(envelope.to) {
                true => link.note_correction(self.time.ticks()) || !has_hearsay,
                false => std::mem::take(&mut link.silent_ticks) > 0,
            };
            if is_due {
                self.correct(from);
            }
            return None;
        }
        (link.silent_ticks, link.answers.echo) = (0, envelope.echo);
        link.lateness =
            if envelope.is_busy { 0 } else { self.time.ticks().saturating_sub(envelope.echo) };
        (link.fitness, link.is_hollow) = (envelope.fitness, envelope.fitness == Fitness::Hollow);
        self.note_holding(from, envelope.holding);
        let Envelope { is_in_use, is_excused, .. } = envelope;
        self.observe(Evidence::Service { from, is_in_use, is_excused });
        Some(envelope.message)
    }

    /// The envelope is for this life, and from this history.
    fn note_what_it_has_seen(&mut self, from: Member, envelope: &Envelope) {
        self.observe(Evidence::Echo(envelope.echo));
        let was_held_back = self.guard.awaits_a_peers_log(&self.view());
        self.links[from.0].last = envelope.last;
        if let Some(last) = envelope.last {
            if self.view().log.has_a_false_entry_at(last) {
                self.links[from.0].contradiction = Some(last);
            }
            self.observe(Evidence::LastEntry(last));
        }
        self.observe(Evidence::Marks(&envelope.marks));
        if was_held_back {
            self.observe(Evidence::Progress);
        }
    }

    /// Whether Raft must not see the message, because it would take two entries for one.
    pub(super) fn is_from_a_fork(
        &mut self,
        from: Member,
        message: &Message,
        marks: &Marks,
        last: Option<EntryId>,
    ) -> bool {
        let (message, announced) = match message {
            Message::Raft(raft) => (raft, None),
            Message::Announce(it) => (&it.append, Some(it.entry)),
            _ => return false,
        };
        !self.accepts(Evidence::Raft { from, message, announced, marks, last })
    }

    /// Tells the peer that its message was dropped. The correction may be dropped and answered in its turn,
    /// so there is a bound on them.
    pub(super) fn correct(&mut self, peer: Member) {
        if self.links[peer.0].may_correct(self.time.ticks()) {
            self.send(peer, Message::Hello);
        }
    }

    /// It is addressed to that life. Otherwise two that each took the other's for past would never hear each other again.
    fn correct_past_life(&mut self, peer: Member, theirs: &Envelope) {
        if self.links[peer.0].note_correction(self.time.ticks()) {
            let hello = Envelope {
                to: theirs.from,
                echo: theirs.tick,
                ..self.envelope(peer, Message::Hello)
            };
            self.output.messages.push((self.group.members[peer.0], hello));
        }
    }

    /// The peer has restarted, or may have. It may no longer have what it said it had, or remember
    /// its vote, so only what it says from now on counts.
    pub(super) fn renew_link(&mut self, peer: Member) {
        self.links[peer.0].renew();
        self.raft.forget_peer(peer);
    }
}
