//! Raft's messages, as they are sent.

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::basics::{EntryId, Member, Position};
use crate::consensus::entries;
use crate::label::entry_checksum;

/// The part of Raft's protocol that we use. A forwarded proposal or read cannot even be spelled,
/// so an entry is always proposed by the leader of its own term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    kind: Kind,
    term: u64,
    position: Position,
    commit: Position,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    /// The entry that the message builds on, or says to be replicated.
    entry_id: Option<EntryId>,
    /// The term and content of each entry after `position`.
    entries: Vec<(u64, Bytes)>,
}

/// An election, or the pre-vote for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    pub is_pre_vote: bool,
}

macro_rules! kinds {
    ($($kind:ident),*) => {
        #[derive(Clone, Copy, Debug, Serialize, Deserialize)]
        #[allow(clippy::enum_variant_names)]
        enum Kind { $($kind),* }

        impl Kind {
            fn from_raft(kind: MessageType) -> Option<Self> {
                match kind { $(MessageType::$kind => Some(Self::$kind),)* _ => None }
            }

            fn to_raft(self) -> MessageType {
                match self { $(Self::$kind => MessageType::$kind),* }
            }
        }
    };
}

kinds! {
    MsgAppend, MsgAppendResponse, MsgHeartbeat, MsgHeartbeatResponse, MsgRequestPreVote,
    MsgRequestPreVoteResponse, MsgRequestVote, MsgRequestVoteResponse, MsgSnapshot,
    MsgTimeoutNow
}

impl RaftMessage {
    pub fn answers_a_leader(&self) -> bool {
        matches!(self.kind, Kind::MsgAppendResponse | Kind::MsgHeartbeatResponse)
    }

    pub fn from_raft(message: eraftpb::Message, entry_id: Option<EntryId>) -> Option<Self> {
        let position = match message.snapshot.as_ref().map(|it| it.get_metadata()) {
            Some(skip) => Position { term: skip.term, index: skip.index },
            None => Position { term: message.log_term, index: message.index },
        };
        Some(Self {
            kind: Kind::from_raft(message.msg_type)?,
            term: message.term,
            position,
            commit: Position { term: message.commit_term, index: message.commit },
            reject: message.reject,
            reject_hint: message.reject_hint,
            context: message.context,
            entry_id,
            entries: message.entries.into_iter().map(|entry| (entry.term, entry.data)).collect(),
        })
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn is_from_a_voter(&self) -> bool {
        matches!(self.kind, Kind::MsgRequestPreVoteResponse | Kind::MsgRequestVoteResponse)
    }

    /// A request for a vote, as from a log that is longer than any which ends in `last_term`. It names nothing as replicated.
    pub fn outbidding(last_term: u64, Ballot { term, is_pre_vote }: Ballot) -> Self {
        Self {
            kind: if is_pre_vote { Kind::MsgRequestPreVote } else { Kind::MsgRequestVote },
            term,
            position: Position { term: last_term, index: u64::MAX / 2 },
            commit: Position::default(),
            reject: false,
            reject_hint: 0,
            context: Bytes::new(),
            entry_id: None,
            entries: Vec::new(),
        }
    }

    /// The ballot in which the sender votes for the receiver.
    pub fn grant(&self) -> Option<Ballot> {
        let is_pre_vote = matches!(self.kind, Kind::MsgRequestPreVoteResponse);
        (self.is_from_a_voter() && !self.reject).then_some(Ballot { term: self.term, is_pre_vote })
    }

    pub fn is_about_votes(&self) -> bool {
        use Kind::*;
        matches!(
            self.kind,
            MsgRequestPreVote | MsgRequestPreVoteResponse | MsgRequestVote | MsgRequestVoteResponse
        )
    }

    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }

    /// Of the entry that it names, and of those that it brings as far as this index.
    pub fn entry_ids_through(&self, last_index: u64) -> impl Iterator<Item = EntryId> {
        let entries = self.entries.iter().zip(self.position.index + 1..=last_index);
        self.entry_id.into_iter().chain(entries.map(|((term, data), index)| EntryId {
            position: Position { term: *term, index },
            checksum: entry_checksum(data),
        }))
    }

    pub fn into_raft(self, from: Member, to: Member, group_size: usize) -> eraftpb::Message {
        let entries = (self.entries.into_iter().zip(self.position.index + 1..)).map(
            |((term, data), index)| eraftpb::Entry { term, index, data, ..Default::default() },
        );
        let is_skip = matches!(self.kind, Kind::MsgSnapshot);
        eraftpb::Message {
            snapshot: is_skip.then(|| entries::snapshot_at(self.position, group_size)).into(),
            msg_type: self.kind.to_raft(),
            from: from.raft_id(),
            to: to.raft_id(),
            term: self.term,
            log_term: self.position.term,
            index: self.position.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: entries.collect(),
            ..Default::default()
        }
    }
}
