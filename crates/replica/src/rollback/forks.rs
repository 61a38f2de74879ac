//! Noticing that a log has had two different continuations, which Raft assumes away.
//!
//! Raft takes two entries with one term and index for the same. But a leader that is resumed from a
//! snapshot of its memory proposes anew at positions that it has used, before anybody can tell it.
//! So whoever names an entry to another replica gives its checksum too. A follower refuses entries
//! from a leader that contradicts itself. If it has taken one, and a later leader has the other, it
//! gives up its log and is rebuilt.
//!
//! A majority of old disks forks the log in another way: it begins a later term too early, or elects
//! another leader for a term that the first history has. [`History`] lets it see that when a replica or a mark from that history turns up.
//! If it has served nobody, it gives up its log. Otherwise both stop, and an operator must choose.
//! Whoever then has the other history gives up its log, and the files are kept.

use std::cmp::Ordering;

use ledgerline_model::Term;
use ledgerline_protocol::probe;
use ledgerline_storage::{Fault, Job, Lane, checksum, directory};
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::message::Message;
use crate::rollback::content::{self, Tag};
use crate::rollback::history::{Fork, History};
use crate::rollback::marks::Marks;
use crate::{Finished, Member, Position, Replica};

/// Names an entry beyond doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryId {
    pub position: Position,
    pub checksum: u32,
}

impl EntryId {
    pub fn of(entry: &eraftpb::Entry) -> Self {
        let position = Position { term: entry.term, index: entry.index };
        Self { position, checksum: checksum(&entry.data) }
    }
}

impl Replica {
    /// The entry that the message builds on, or says to be replicated.
    pub(crate) fn entry_id_for(&self, message: &eraftpb::Message) -> Option<EntryId> {
        self.raft.store().entry_id(match message.msg_type {
            MessageType::MsgAppend => message.index,
            MessageType::MsgSnapshot => message.get_snapshot().get_metadata().index,
            _ if message.commit_term > 0 => message.commit,
            _ => return None,
        })
    }

    /// Whether Raft must not see the message, because it would take two entries for one.
    pub(crate) fn is_from_a_fork(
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
        // Each would take the other's log for as good as its own, and one of them is false.
        if self.history.is_forked
            || raft.is_about_votes() && last.is_some_and(|it| self.differs_from(it))
        {
            return true;
        }
        // A founder need not have heard of every generation. If this replica joined its era in silence, a machine
        // and its successor could each be part of a majority there.
        let is_of_a_later_era = Term(raft.term()).era() > self.last_term().era();
        if is_of_a_later_era && !raft.is_about_votes() && !marks.has_generations_of(&self.marks) {
            if !self.is_logging_generations() {
                self.send(from, Message::Hello);
            }
            return true;
        }
        let brings_entries = announced.is_some() || raft.has_entries();
        if brings_entries && self.has_gone_back(from, raft.term(), marks) {
            return true;
        }
        let entry_ids = raft
            .entry_ids_through(self.last_index().max(self.history.reach().end()))
            .chain(announced);
        let is_its_leader = raft.term() >= self.raft.term() && !raft.is_about_votes();
        let replaces_replicated = |it: EntryId| {
            self.has_replicated_another(it.position) || is_its_leader && self.contradicts(it)
        };
        let is_other = |it: &EntryId| self.differs_from(*it) || replaces_replicated(*it);
        let Some(other) = { entry_ids }.find(is_other) else { return false };
        // Within one term there is no telling which of the two is right.
        let is_later_leader = raft.term() > other.position.term;
        let is_overruled =
            (is_of_a_later_era || self.marks.has_accepted_a_loss()) && replaces_replicated(other);
        let is_false = is_later_leader && self.has_a_false_entry_at(other);
        if raft.term() >= self.raft.term() && (is_overruled || is_false) {
            self.discard_log();
        }
        true
    }

    /// Another replica's log ends in this entry. A leader has every entry of its own term.
    pub(crate) fn note_last_entry(&mut self, last: EntryId) {
        let is_of_its_reign = self.is_raft_leader() && last.position.term == self.raft.term();
        if self.has_an_entry_of_a_second_life() {
            // The other may have been replicated before this leader went back. Its own may make the
            // longer log, which would reach its floor and win the next election.
            self.discard_log();
        } else if is_of_its_reign
            && (self.last_index() < last.position.index || self.differs_from(last))
        {
            self.doubt_disk("a follower has an entry from this leader that it knows nothing of");
        }
    }

    /// Whether a peer contradicts an entry that it wrote, and too few can have anything of this life for a majority.
    /// Otherwise this life's entries may have been acknowledged, and the peer's never.
    fn has_an_entry_of_a_second_life(&self) -> bool {
        let links = || self.peers().map(|peer| &self.links[peer.0]);
        links().any(|link| {
            let Some(other) = link.last.filter(|&it| self.has_a_false_entry_at(it)) else {
                return false;
            };
            // The two lives agree on what that peer knows to be replicated, and may part right after it.
            let has_none = |end: &EntryId| end.position.index <= link.reach.end() || *end == other;
            let without = links().filter_map(|it| it.last).filter(has_none).count();
            self.has_written(other.position.index)
                && self.links.len() - without < self.group.members.majority()
        })
    }

    /// Whether a peer contradicts an entry that it wrote, and no other has this life's entry there. Then the
    /// peer's may have been acknowledged, which the peers can tell from each other's logs. So it must not stand.
    pub(crate) fn may_have_a_second_life(&self) -> bool {
        let ends = || self.peers().filter_map(|peer| self.links[peer.0].last);
        let is_own = |end: &EntryId| self.raft.store().entry_id(end.position.index) == Some(*end);
        ends().any(|other| {
            let index = other.position.index;
            self.has_a_false_entry_at(other)
                && self.has_written(index)
                && !ends().filter(is_own).any(|end| end.position.index >= index)
        })
    }

    /// Whether it made that entry of its log itself, as the leader, in this life or an earlier one.
    fn has_written(&self, index: u64) -> bool {
        let tag = self.raft.store().entry(index).and_then(|it| Tag::of(&it.data));
        tag.is_some_and(|it| it.leader() == self.me)
    }

    /// It does not wait until entries are applied, since a commit may be acknowledged before then.
    pub(crate) fn extend_outline(&mut self) {
        let first = self.outlined_index.max(self.raft.store().base().index) + 1;
        self.outlined_index = self.raft.log().committed();
        for index in first..=self.outlined_index {
            let entry = self.raft.store().entry(index).expect("it is within the log");
            let entry_id = self.raft.store().entry_id(index).expect("it is within the log");
            self.add_to_outline(entry_id, &entry.data.clone());
        }
        if let Some(last) = self.raft.store().entry(self.last_index()) {
            self.history.note_leader(last.term, Tag::of(&last.data));
        }
        // The founder may be counting on this log, though no word has come that its entry is replicated.
        if self.group.store().is_some() {
            self.history.era = self.history.era.max(self.last_term().era().0);
        }
    }

    pub(crate) fn add_to_outline(&mut self, EntryId { position, checksum }: EntryId, data: &[u8]) {
        // Raft goes by position, so it takes an entry that follows another than this replica has applied.
        let own = self.history.samples.at(position.index - 1);
        if own.zip(content::previous(data)).is_some_and(|(own, named)| own != named) {
            self.discard_log();
        }
        let tag = Tag::of(data);
        self.history.note(position, tag, self.is_in_use);
        if tag.is_some() {
            self.history.samples.note(position.index, checksum);
        }
        // A founder's marks can arrive before its term does.
        let is_refounded_since = position.term < Term(self.marks.era()).era().0;
        if position.term == self.raft.term() && self.leader().is_some() && !is_refounded_since {
            self.history.era = self.marks.era();
        }
    }

    pub(crate) fn thin_samples(&mut self) {
        let marks = Vec::from_iter((0..self.links.len()).map(|member| {
            let EntryId { position: Position { index, .. }, checksum } =
                self.marks.of(Member(member));
            let logged = self.raft.store().entry_id(index).map(|it| it.checksum);
            (index, logged.or_else(|| self.history.samples.at(index)) == Some(checksum))
        }));
        self.history.thin_samples(&marks);
    }

    /// Whether the sender has another history, so that nothing which it says counts in this one.
    pub(crate) fn compare_histories(&mut self, theirs: &History, their_marks: &Marks) -> bool {
        let (log, replicated) = (self.raft.store(), self.outlined_index);
        let logged = |index| Some(log.entry_id(index).filter(|_| index <= replicated)?.checksum);
        self.history.samples.compare(&theirs.samples, logged);
        let Some(fork) = self.history.fork_with(theirs) else { return false };
        let is_undecided = theirs.era < self.marks.era().max(their_marks.era());
        match (self.history.era.cmp(&theirs.era), fork) {
            (Ordering::Less, _) => self.discard_log(),
            (Ordering::Greater, _) => {}
            // An operator has spoken, and these two have yet to find out for which history.
            (Ordering::Equal, _) if is_undecided => return false,
            (Ordering::Equal, Fork::Mine) => self.discard_log(),
            (Ordering::Equal, Fork::Both { is_early }) => self.stop_at_fork(is_early),
            (Ordering::Equal, Fork::Theirs) => {}
        }
        true
    }

    /// This replica began that term without entries that had been replicated.
    pub(crate) fn handle_fork(&mut self, term: u64) {
        if !self.history.has_served_in(term) {
            // Nobody has been told anything from it, so the first history can simply go on.
            self.discard_log();
        } else {
            self.stop_at_fork(true);
        }
    }

    fn stop_at_fork(&mut self, is_early: bool) {
        if std::mem::replace(&mut self.history.is_forked, true) {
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

    /// Whether an entry of an earlier term is replicated here, at that index.
    fn has_replicated_another(&self, entry: Position) -> bool {
        let log = self.raft.log();
        entry.index <= log.committed()
            && log.term(log.committed()).is_ok_and(|term| term < entry.term)
    }

    /// Whether the log has any other replicated entry at that index. A founder, or a replica that has been vouched
    /// for, may have missed whole terms, so its entry there can be the older of the two.
    fn contradicts(&self, entry: EntryId) -> bool {
        let (log, Position { term, index }) = (self.raft.log(), entry.position);
        let is_of_another_term = log.term(index).is_ok_and(|own| own != 0 && own != term);
        // After a restart the outline can know more to be replicated than Raft does.
        index <= log.committed() && (is_of_another_term || self.differs_from(entry))
            || self.history.rules_out(entry.position)
    }

    /// Whether the log has another entry at that very position.
    pub(crate) fn differs_from(&self, entry: EntryId) -> bool {
        let own = self.raft.store().entry_id(entry.position.index);
        own.is_some_and(|own| own.position == entry.position && own != entry)
    }

    /// Given an entry that is in the group's history.
    pub(crate) fn has_a_false_entry_at(&self, entry: EntryId) -> bool {
        entry.position.index > self.raft.log().committed() && self.differs_from(entry)
    }

    /// Raft cannot be made to replace the entry. So the files are set aside, as if they were damaged.
    pub(crate) fn discard_log(&mut self) {
        if std::mem::replace(&mut self.is_discarding_log, true) {
            return;
        }
        probe!("a replica gives up a log that has forked");
        let why = "the log has entries that are not in its group's history";
        self.doubt_disk(why);
        let disk = self.disk.clone();
        let job = Job::new(Lane::Log, move || {
            directory::condemn(&*disk)?;
            Err::<(), _>(Fault::Damaged(why.into()))
        });
        self.spawn(job, |()| Finished::Chore);
    }
}
