//! Noticing that a log has had two different continuations, which Raft assumes away.
//!
//! Raft takes two entries with one term and index for the same. But a leader that is resumed from a
//! snapshot of its memory proposes anew at positions that it has used, before anybody can tell it.
//! So whoever names an entry to another replica gives its checksum too. A follower refuses entries
//! from a leader that contradicts itself. If it has taken one, and a later leader has the other, it
//! gives up its log and is rebuilt.
//!
//! A majority of old disks forks the log in another way: it begins a later term too early. [`Terms`]
//! lets it see that when a mark from the first history turns up, however long it has gone on since.

use std::collections::VecDeque;

use ledgerline_protocol::probe;
use ledgerline_storage::{Fault, Job, Lane, checksum, directory};
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::marks::Marks;
use crate::message::Message;
use crate::{Finished, Position, Replica, Seat};

/// How many terms back a replica can see that it has forked (guessed). Each frame has them.
const TERMS: usize = 16;

/// Names an entry beyond doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Print {
    pub position: Position,
    pub checksum: u32,
}

impl Print {
    pub fn of(entry: &eraftpb::Entry) -> Self {
        let position = Position { term: entry.term, index: entry.index };
        Self { position, checksum: checksum(&entry.data) }
    }
}

/// The first entry that the replica has applied in each of the latest terms.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Terms(VecDeque<Position>);

impl Terms {
    pub fn note_applied(&mut self, position: Position) {
        if self.0.back().is_none_or(|last| last.term < position.term) {
            self.0.push_back(position);
            self.0.drain(..self.0.len().saturating_sub(TERMS));
        }
    }

    /// Whether a later term had begun by this index.
    pub fn have_replaced(&self, entry: Position) -> bool {
        self.0.iter().any(|first| first.term > entry.term && first.index <= entry.index)
    }
}

impl Replica {
    /// The entry that the message builds on, or says to be replicated.
    pub(crate) fn print_for(&self, message: &eraftpb::Message) -> Option<Print> {
        self.raft.store().print(match message.msg_type {
            MessageType::MsgAppend => message.index,
            MessageType::MsgSnapshot => message.get_snapshot().get_metadata().index,
            _ if message.commit_term > 0 => message.commit,
            _ => return None,
        })
    }

    /// Whether Raft must not see the message, because it would take two entries for one.
    pub(crate) fn is_from_a_fork(&mut self, from: Seat, message: &Message, marks: &Marks) -> bool {
        let (raft, announced) = match message {
            Message::Raft(raft) => (raft, None),
            Message::Announce(it) => (&it.append, Some(it.entry)),
            _ => return false,
        };
        let brings_entries = announced.is_some() || raft.has_entries();
        if brings_entries && self.has_gone_back(from, raft.term(), marks) {
            return true;
        }
        let prints = raft.prints_through(self.last_index()).chain(announced);
        let Some(other) = { prints }.find(|&it| self.differs_from(it)) else { return false };
        // Within one term there is no telling which of the two is right.
        let is_later_leader =
            raft.term() > other.position.term && raft.term() >= self.raft.raft.term;
        if is_later_leader && self.has_a_false_entry_at(other) {
            self.discard_log();
        }
        true
    }

    /// Whether the log has another entry at that very position.
    pub(crate) fn differs_from(&self, entry: Print) -> bool {
        let own = self.raft.store().print(entry.position.index);
        own.is_some_and(|own| own.position == entry.position && own != entry)
    }

    /// Given an entry that is in the group's history.
    pub(crate) fn has_a_false_entry_at(&self, entry: Print) -> bool {
        entry.position.index > self.raft.raft.raft_log.committed && self.differs_from(entry)
    }

    /// Raft cannot be made to replace the entry. So the files are set aside, as if they were damaged.
    pub(crate) fn discard_log(&mut self) {
        if std::mem::replace(&mut self.is_discarding_log, true) {
            return;
        }
        probe!("a replica has an entry from a leader's second life");
        let why = "the log has an entry from a leader that had gone back to a snapshot";
        self.doubt_disk(why);
        let disk = self.disk.clone();
        let job = Job::new(Lane::Log, move || {
            directory::condemn(&*disk)?;
            Err::<(), _>(Fault::Damaged(why.into()))
        });
        self.spawn(job, |()| Finished::Chore);
    }
}
