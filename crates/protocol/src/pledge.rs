//! How a shard's leader is held to its votes, though its machine may be resumed from a snapshot that lacks them.
//!
//! The votes and refusals of each turn are a *pledge*, whose digest covers all earlier ones of the term. So they form
//! a *chain*, and a leader that goes back begins a second one. A decision leader acts on a pledge only once it has
//! *deposited* it with a majority of the catalog's nodes, the *notaries*, and all that those hold is of the same chain.
//! Two majorities share a notary, so only one of two chains is ever acted on. A read brings the shard's leader what
//! a majority holds, and is answered only if that is all its own.
//!
//! A parking, a farewell and a seal each say that there are no other votes. So the leader first stops voting, makes one
//! more pledge, and has a coordinator deposit that. Once it is cleared, no vote of another life has counted or ever will.
//!
//! Deposits travel with the requests for timestamps, which need the same majority. Notaries write nothing down.
//! `testing/models/pledges.py` models these rules. Change it first.

use std::{collections::VecDeque, sync::Arc};

use ledgerline_model::{GroupId, NodeId, Term, Timestamp};
use serde::{Deserialize, Serialize};

use crate::endorsement::{Members, Range};
use crate::{AttemptId, Message, Reply, Seen, ShardRead, Stamps, ToCoordinator, ToShard};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pledge {
    pub term: Term,
    /// The first of a term is 1.
    pub number: u64,
    pub digest: [u8; 4],
}

/// Some pledges of one leader, in a row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain {
    term: Term,
    /// The number of the pledge before these.
    after: u64,
    digests: VecDeque<[u8; 4]>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deposit {
    pub shard: GroupId,
    pub chain: Chain,
    /// The chain has been cleared up to this number, so no other that ends by then ever will be.
    pub cleared: u64,
}

/// What a request for timestamps has for the notaries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ForNotary {
    pub deposits: Arc<[Deposit]>,
    pub has_reads: bool,
    /// A [`FromNotary::newest`] that the catalog's leader has not passed, or else zero.
    pub above: Timestamp,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FromNotary {
    /// Those of its pledges that it cannot place on one chain with the deposits.
    pub doubts: Vec<(GroupId, Pledge)>,
    /// For reads: the last pledge of every chain that it holds.
    pub tips: Vec<(GroupId, Pledge)>,
    /// No commit that its node has helped to save is above this.
    pub newest: Timestamp,
}

/// These need cluster version 16. The first four are [the message of the same name](Message::plain), with more to say.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AboutPledges {
    /// The chain's last pledge covers them.
    Replies(Chain, Vec<(AttemptId, Reply)>),
    Stamp {
        batch: u64,
        count: u32,
        notary: ForNotary,
    },
    Stamped {
        batch: u64,
        term: Term,
        stamps: Option<Stamps>,
        seen: Vec<Seen>,
        notary: FromNotary,
    },
    RelayRead(GroupId, ShardRead, Vec<Pledge>),
    /// The answer to a [`ToShard::Acknowledge`], from a leader that has made all of its pledges.
    Acknowledged(Pledge),
    /// From a shard's leader, for the chain's last pledge. Answered with [`ToShard::Cleared`]. It needs cluster version 17.
    Clear(Chain),
    /// A `Stamp` that only the leader answers, and has these followers [endorse](crate::endorsement). It and the next
    /// two need cluster version 18.
    StampWith {
        batch: u64,
        count: u32,
        notary: ForNotary,
        endorsers: Members,
    },
    /// From the leader, and never by a detour.
    Endorse {
        asker: NodeId,
        batch: u64,
        range: Range,
        /// The checksums of the leader's entries that it did not know to be replicated, the last first.
        tail: Vec<u32>,
        notary: ForNotary,
    },
    /// A `Stamped` that counts for this range only.
    Endorsed {
        batch: u64,
        range: Range,
        stamps: Option<Stamps>,
        seen: Vec<Seen>,
        notary: FromNotary,
    },
}

impl Chain {
    /// A message has no more pledges.
    pub const MOST_SENT: usize = 64;

    pub fn new(term: Term) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// The number of its last pledge.
    pub fn end(&self) -> u64 {
        self.after + self.digests.len() as u64
    }

    /// A store may send anything.
    pub fn is_well_formed(&self) -> bool {
        (1..=Self::MOST_SENT).contains(&self.digests.len()) && self.after < 1 << 63
    }

    pub fn tip(&self) -> Option<Pledge> {
        self.digests.back().map(|&digest| Pledge { term: self.term, number: self.end(), digest })
    }

    /// It then keeps the last `most`.
    pub fn push(&mut self, digest: [u8; 4], most: usize) {
        if self.digests.len() >= most {
            self.digests.pop_front();
            self.after += 1;
        }
        self.digests.push_back(digest);
    }

    pub fn last(&self, count: usize) -> Self {
        let skipped = self.digests.len().saturating_sub(count);
        let digests = self.digests.range(skipped..).copied().collect();
        Self { term: self.term, after: self.after + skipped as u64, digests }
    }

    /// Whether the pledge is one of these, or from before them.
    pub fn admits(&self, pledge: &Pledge) -> bool {
        pledge.term == self.term
            && (pledge.number <= self.after || self.at(pledge.number) == Some(pledge.digest))
    }

    /// Goes on with the other's later pledges, and returns true, if the two prove to be parts of one chain.
    pub fn join(&mut self, other: &Self, most: usize) -> bool {
        let shared = self.end().min(other.end());
        let agree = self.term == other.term
            && self.at(shared).is_some_and(|it| other.at(shared) == Some(it));
        if agree {
            other
                .digests
                .range((shared - other.after) as usize..)
                .for_each(|&it| self.push(it, most));
        }
        agree
    }

    fn at(&self, number: u64) -> Option<[u8; 4]> {
        self.digests.get(number.checked_sub(self.after + 1)? as usize).copied()
    }
}

impl From<AboutPledges> for Message {
    fn from(message: AboutPledges) -> Self {
        ToCoordinator::Pledges(Box::new(message)).into()
    }
}

impl Message {
    /// Clients can cause any number of these.
    pub fn is_pledged_read(&self) -> bool {
        match self {
            Self::Coordinator(ToCoordinator::Pledges(it)) => {
                matches!(**it, AboutPledges::RelayRead(..))
            }
            _ => matches!(self, Self::Shard(ToShard::PledgedRead(..))),
        }
    }

    /// Its recipient's receipt must cover it.
    pub fn takes_no_detour(&self) -> bool {
        matches!(self, Self::Coordinator(ToCoordinator::Pledges(it))
            if matches!(**it, AboutPledges::Endorse { .. }))
    }

    /// The same without what it says of pledges or tallies, for a driver that tells messages apart by their job.
    pub fn plain(self) -> Self {
        match self {
            Self::Shard(ToShard::PledgedRead(read, _)) => ToShard::Read(read).into(),
            Self::Coordinator(ToCoordinator::Pledges(message)) => match *message {
                AboutPledges::Replies(_, replies) => match <[_; 1]>::try_from(replies) {
                    Ok([(attempt, reply)]) => ToCoordinator::Reply(attempt, reply).into(),
                    Err(replies) => Self::Replies(replies),
                },
                AboutPledges::Stamp { batch, count, .. }
                | AboutPledges::StampWith { batch, count, .. } => {
                    ToCoordinator::Stamp { batch, count }.into()
                }
                AboutPledges::Stamped { batch, term, stamps, seen, .. } => {
                    ToCoordinator::Stamped { batch, term, stamps, seen }.into()
                }
                AboutPledges::Endorsed { batch, range, stamps, seen, .. } => {
                    ToCoordinator::Stamped { batch, term: range.first.term(), stamps, seen }.into()
                }
                AboutPledges::RelayRead(shard, read, _) => {
                    ToCoordinator::RelayRead(shard, read).into()
                }
                other @ (AboutPledges::Acknowledged(_)
                | AboutPledges::Clear(_)
                | AboutPledges::Endorse { .. }) => other.into(),
            },
            Self::Coordinator(ToCoordinator::Tallied(group, ref it)) => {
                it.1.plain(group).map_or(self, Self::from)
            }
            other => other,
        }
    }
}
