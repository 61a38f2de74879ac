//! How a decision group that has gone back to old disks is held to the outcomes that it has told.
//!
//! A shard logs a commit only a while after the client is told, and an abort never. So the group counts its outcomes,
//! and tells none until some shard has logged a *tally* that covers it. Any shard will do, and the others get theirs in
//! turn. Each names its tally in a roll call, and a leader whose log lacks what that counts halts.
//!
//! A count alone could be made up by other outcomes. So the log also says which leader gave each, and a tally names
//! the leader of its last. A shard keeps another leader's tally until the asker has checked it against its log.
//!
//! Tallies need cluster version 17, and the record of leaders 18. `testing/models/tallies.py` models these rules.
//! Change it first.

use ledgerline_model::{GroupId, Term};
use serde::{Deserialize, Serialize};

use crate::{FeedOffset, LayoutMark, Message, Nonce, ShardMemory, ToCoordinator};

/// The group's log had this count of outcomes, and that leader gave the last. If the log does not say, it is the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub leader: Nonce,
    pub count: u64,
}

/// A leader's word on its own log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Counted {
    pub tally: Tally,
    /// Another leader's tally that counts no further is one that this log has.
    pub checked: u64,
}

impl Counted {
    /// Whether the other may count outcomes that this log lacks. That is also so for a successor's.
    pub fn lacks(&self, other: Tally) -> bool {
        let is_own = other.leader == self.tally.leader;
        other.count > self.checked && !(is_own && other.count <= self.tally.count)
    }

    /// A shard keeps a tally that is higher, and one that may be evidence against this leader.
    pub fn replaces(&self, held: Tally) -> bool {
        self.tally.count > held.count && !self.lacks(held)
    }
}

/// Those for a roll call are [the message of the same name](Self::plain), from a shard that has a tally.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum AboutTallies {
    /// The answer to a [`ToShard::Tally`](crate::ToShard::Tally): the shard's replicated log has this one.
    Logged,
    SurveyedByLeader {
        nonce: Nonce,
        reached: FeedOffset,
        memory: ShardMemory,
    },
    SurveyedAlone {
        nonce: Nonce,
        logged: FeedOffset,
        term: Term,
        layout: LayoutMark,
    },
    /// As `Logged`, from a shard on whose log no outcome may rest. It needs cluster version 18.
    Kept,
}

impl AboutTallies {
    /// `None` if there is nothing to say.
    pub fn with(self, group: GroupId, tally: Option<Tally>) -> Option<Message> {
        let tallied = tally.map(|it| ToCoordinator::Tallied(group, Box::new((it, self))));
        tallied.or_else(|| self.plain(group)).map(Message::from)
    }

    pub fn plain(self, group: GroupId) -> Option<ToCoordinator> {
        match self {
            Self::Logged | Self::Kept => None,
            Self::SurveyedByLeader { nonce, reached, memory } => {
                Some(ToCoordinator::SurveyedByLeader { group, nonce, reached, memory })
            }
            Self::SurveyedAlone { nonce, logged, term, layout } => {
                Some(ToCoordinator::SurveyedAlone { group, nonce, logged, term, layout })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_counts_past_forgotten_outcomes_still_lacks_them() {
        let tally =
            |life, count| Tally { leader: Nonce { life, term: Term(1), unix_ms: 0 }, count };
        let counted = Counted { tally: tally(2, 9), checked: 5 };
        let held = [tally(1, 5), tally(1, 6), tally(2, 8), tally(2, 9), tally(2, 10)];
        assert_eq!(held.map(|it| counted.lacks(it)), [false, true, false, false, true]);
        assert_eq!(held.map(|it| counted.replaces(it)), [true, false, true, false, false]);
    }
}
