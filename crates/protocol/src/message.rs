//! Two-phase commit on the wire. Any message may be lost, repeated or overtaken.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use ledgerline_model::{
    ByGroup, Date, GroupId, NodeId, Reason, Term, Text, Timestamp, status::Halt,
};
use serde::{Deserialize, Serialize};

use crate::pledge::{AboutPledges, Pledge};
use crate::tally::{AboutTallies, Counted, Tally};
use crate::{
    AboutLayout, AttemptId, Commit, FeedOffset, Fence, LayoutMark, Moment, Nonce, Page, Readings,
    Request, RequestId, Response, TxnKey, WritesHash,
};

pub type Outbox = Vec<(NodeId, Message)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Shard(ToShard),
    Coordinator(ToCoordinator),
    /// Only the group's serving leader answers. A shard's also sends [`ToCoordinator::Answered`].
    WhoLeads(GroupId, Moment),
    /// The sender serves the group in this term.
    Leads(GroupId, Term),
    /// From the coordinator that took a request, to the node that can carry it out.
    Request(RequestId, Request, Duration),
    Response(RequestId, Response),
    Detour(Detour),
    Layout(AboutLayout),
    Census(crate::AboutCensus),
    /// Each of these two stands for its [parts](Self::parts).
    Frame(Frame),
    Replies(Vec<(AttemptId, Reply)>),
    /// From a replica of the first group to one of the second.
    Succession([GroupId; 2], Box<crate::AboutSuccession>),
    /// For a node that knows of the decision groups up to this one. It needs cluster version 18.
    Among(GroupId, Box<crate::growth::FenceAnswer>),
}

/// A message between two coordinators whose own link is cut or poor, by way of a third.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detour {
    pub from: NodeId,
    pub to: NodeId,
    /// It is a request to commit, or a relayed read or its answer, of which clients can cause any amount.
    pub is_bulk: bool,
    /// An encoded [`Message`], so that no sender can make decoding recurse.
    pub body: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToShard {
    Prepare(Prepare),
    Finish(Finish),
    Read(ShardRead),
    /// From the shard's leader to its followers, in case it is the one that cannot reach the
    /// coordinators. They ask in their own name, and pass each [`Finish`] on.
    Inquire(Inquiry),
    /// Likewise. They pass the [`Page`] on.
    Fence(Fence),
    /// Asks how much of the group's feed is in the shard's log. Answered with [`ToCoordinator::Surveyed`].
    Survey(GroupId),
    /// Asks how far the group's feed is known to have gone, as of some instant after the question.
    /// Answered with [`ToCoordinator::SurveyedByLeader`], or [`ToCoordinator::SurveyedAlone`].
    RollCall(GroupId, Nonce),
    /// The answer to a [`Fence`].
    Page(Page),
    /// The answer to a [`Fence`] of an earlier term than this one, which is in force. Its leader has
    /// been deposed, or else the shard is on old disks, and would never get as far by itself.
    Superseded(Term),
    /// Asks a leader that serves for a [`Reply::Probed`]. The attempt is only a number to echo.
    Probe(AttemptId),
    /// The answer to a [`Fence`] that asks for no commits.
    Extent(crate::Extent),
    Closed(crate::closing::Closed),
    /// A majority of the coordinators' clocks have reached this, and the sender has room for timers.
    DateReached(Date),
    /// A read, for a leader that has made these [pledges](crate::pledge). It and the next two need cluster version 16.
    PledgedRead(ShardRead, Vec<Pledge>),
    /// Has one leader made both the deposit and the others? Answered with [`AboutPledges::Acknowledged`].
    Acknowledge(Pledge, Vec<Pledge>),
    /// Asks nothing. Its receipt would expose the sender, if that were resumed from an earlier snapshot.
    Greeting,
    /// The answer to [`AboutPledges::Clear`].
    Cleared(Pledge),
    /// Has the shard log this [tally](crate::tally) of the decision group's.
    Tally(GroupId, Counted),
    /// An operator has let the group go on with a feed that ends here, before the shard's log. It needs cluster version 17.
    ShorterFeed(GroupId, FeedOffset),
    /// An operator has accepted that the first tally is false or lost, so the second replaces it. It needs cluster version 18.
    Retally(GroupId, Box<[Tally; 2]>),
}

impl ToShard {
    pub fn read(read: ShardRead, tips: Vec<Pledge>) -> Self {
        if tips.is_empty() { Self::Read(read) } else { Self::PledgedRead(read, tips) }
    }
}

/// Validate this branch, claim its keys and vote. Repeating it changes nothing.
///
/// A branch that has a [claim](crate::BranchBody::claim) asks only for seats. The same attempt then sends it again, bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepare<Body = Bytes> {
    pub attempt: AttemptId,
    /// The sender's attempts below this sequence number are over.
    pub floor: u64,
    pub txn: TxnKey,
    /// Only this term's leader may act on it, because only it remembers what it has closed.
    pub shard_term: Term,
    /// Where the sender's feed for this shard ends, by which the shard can tell if it has gone back.
    pub feed_end: FeedOffset,
    /// The attempt holds nothing that could close a cycle, so the branch may queue for its keys.
    pub may_wait: bool,
    /// If an operation fails, the answer is to be [`Reply::Failed`].
    pub holds_failure: bool,
    pub body: Body,
}

/// Never acknowledged: a shard that misses it makes an [`Inquiry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finish {
    pub attempt: AttemptId,
    /// As in [`Prepare`].
    pub floor: u64,
    pub decision: Decision,
    /// Asks for a [`Reply::Freed`], to measure how long undo takes.
    pub timed: bool,
    /// It frees keys that someone else could be buying, so it should not wait for other messages.
    pub is_urgent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Commit {
        at: Timestamp,
        place: FeedOffset,
    },
    Abort,
    /// An inquiry has found no commit in the feed, which has dropped those up to here. That is an abort, unless the
    /// shard's leader has gone back to before it took them. It needs cluster version 16.
    NoCommitAfter(FeedOffset),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToCoordinator {
    Reply(AttemptId, Reply),
    /// Sent to every replica of the decision group, since the leader may be the one node that the
    /// shard cannot reach. Followers pass it on...
    Inquire(Inquiry),
    /// ...and pass the leader's answers back.
    Relay {
        to: NodeId,
        shard: GroupId,
        finishes: Vec<Finish>,
    },
    /// Also sent to every replica of the group, and passed on by followers.
    Fence(Fence),
    Surveyed {
        group: GroupId,
        logged: FeedOffset,
        /// A fenced leader's word drops nothing: its shard may be refounded from a shorter log.
        term: Term,
    },
    /// From a leader that a majority has confirmed since the question came, of all that it has heard.
    SurveyedByLeader {
        group: GroupId,
        nonce: Nonce,
        reached: FeedOffset,
        memory: ShardMemory,
    },
    /// The same from a replica that has no leader, of all that its own log holds.
    SurveyedAlone {
        group: GroupId,
        nonce: Nonce,
        logged: FeedOffset,
        /// Of its last entry.
        term: Term,
        /// As in [`ShardMemory`].
        layout: LayoutMark,
    },
    /// From the leader of a catalog that may be on old disks, to a decision group's replicas.
    WhoServes {
        group: GroupId,
        nonce: Nonce,
    },
    /// The answer of a leader that has held its log against the shards, and has been confirmed since.
    Serves {
        group: GroupId,
        nonce: Nonce,
        /// No commit that it has made, or could still make without the catalog, is above this.
        newest: Timestamp,
        fences: ByGroup<Term>,
        /// The version that the sender has.
        layout: Timestamp,
    },
    Readings {
        read: u64,
        /// As in [`ShardRead`].
        origin: Option<NodeId>,
        result: Result<Readings, ReadFailure>,
    },
    /// From a gateway that hears nothing from the shard's leader, to another that passes it on...
    RelayRead(GroupId, ShardRead),
    /// ...and passes the answer back.
    RelayedReadings {
        shard: GroupId,
        read: u64,
        result: Result<Readings, ReadFailure>,
    },
    /// To the catalog's replicas. Each answers with its term, and the leader with timestamps too.
    Stamp {
        batch: u64,
        count: u32,
    },
    Stamped {
        batch: u64,
        term: Term,
        stamps: Option<Stamps>,
        /// By seat, the sender's own included.
        seen: Vec<crate::Seen>,
    },
    /// To every coordinator now and then, and never by a [`Detour`].
    Reminder {
        /// For the catalog's replicas, in case all their disks have gone back to before this.
        issued: Timestamp,
        /// What the sender's wall clock says.
        unix_ms: u64,
        /// The date as the sender has had it from a majority, if it has.
        believed_ms: Option<u64>,
        /// The date that the log has reached in a decision group that the sender leads.
        logged_ms: Option<u64>,
        links: Links,
    },
    /// From a shard's leader: it has answered the [`Message::WhoLeads`] that was sent then.
    Answered(Moment),
    /// From a decision group's leader to its followers, now and then, in place of [`Message::Leads`].
    Halted(GroupId, Halt),
    /// From a gateway, behind the first `count` requests that it has forwarded to the group.
    Ping {
        group: GroupId,
        count: u64,
    },
    /// The answer to a ping: those requests have been read, or are lost.
    Echo {
        group: GroupId,
        count: u64,
    },
    /// Ignored. A leader of release 0.4 sends it when its load needs so many groups to take new ids.
    WantsOpen(u16),
    Closing(crate::closing::AboutClosing),
    /// From a shard's leader that has timers. Answered with [`ToShard::DateReached`].
    WhatDate,
    Timers(Vec<crate::TimerOffer>),
    Pledges(Box<AboutPledges>),
    /// A shard ignores the decision group's leaders before this term. It needs cluster version 16.
    Ignored(GroupId, Term),
    /// Goes ahead of each reminder to another coordinator. It needs cluster version 17.
    Stopwatch(Box<crate::StopwatchReading>),
    Tallied(GroupId, Box<(Tally, AboutTallies)>),
    /// To a gateway: the group's leader is busy cancelling ids, and turns commits away. It needs cluster version 18.
    Flooded(GroupId),
    /// From a shard's leader, and passed on once: it has dropped attempts of these ids that their decision group knew
    /// nothing of, and no other has come since. It needs cluster version 18.
    Orphans(GroupId, Vec<TxnKey>),
    /// It needs cluster version 18.
    Growth(Box<crate::growth::AboutGrowth>),
}

/// The most ids in a [`ToCoordinator::Orphans`].
pub const ORPHANS_AT_ONCE: usize = 64;

/// What a reminder says of its sender's links to the other coordinators.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Links {
    pub sent: Moment,
    /// If it has lately had a reminder from the recipient: when that was sent, and how long ago it came.
    pub echo: Option<(Moment, Duration)>,
    /// Those whom it hears, and who hear it, each with the link's [lag](crate::Lag) in milliseconds.
    pub reaches: Vec<(NodeId, u16)>,
}

/// What a shard's leader knows, besides commits, that coordinators on old disks would have forgotten.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ShardMemory {
    /// Its own term. Earlier leaders may have missed commits, and still be running.
    pub term: Term,
    /// The asking group's latest term that it has heard of. It ignores leaders of earlier ones.
    pub group_term: Term,
    /// As in [`Vote::above`].
    pub issued: Timestamp,
    /// A later one may have more shards to ask.
    pub layout: LayoutMark,
}

/// A batch's timestamps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stamps {
    pub first: Timestamp,
    /// No commit with a timestamp up to these was voted for in a later term.
    pub fences: Arc<ByGroup<Term>>,
    /// No node had a later layout when these were asked for.
    pub layout: Timestamp,
    /// Each decision group's latest [closing](crate::closing). It is empty if there has been none.
    pub closings: Arc<ByGroup<Timestamp>>,
}

/// A shard leader's word on one branch. It counts only until that leader is fenced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// A yes vote: the branch is valid, and this leader holds its keys until it hears a decision.
    Voted(Vote),
    /// Nothing is held.
    Refused {
        reason: Reason,
        op: Option<u16>,
    },
    /// Its reads are good and an operation fails. This leader keeps both so until it hears of the abort.
    Failed {
        reason: Reason,
        op: Option<u16>,
    },
    /// Its reads cannot be checked, because the versions at their snapshot are gone. Nothing is held.
    Expired,
    /// It would have to wait and may not, or it was turned away before. Nothing is held.
    Blocked,
    Freed,
    /// The branch waits for a key, and another reply will follow. This tells the coordinator that
    /// the delay is contention, and that the shard is neither overloaded nor away.
    Queued,
    /// The answer to a [`ToShard::Probe`]. It says nothing about the branch.
    Probed,
    /// The answer to a branch with a claim: the first key of the seats that it suggests. It needs cluster version 18.
    Picked(Text),
    /// The answer to a repeated request: its branch still waits, for a key that has not changed hands for so long. It needs
    /// cluster version 18.
    Standstill(Duration),
    /// It is only for explanations, and another reply will follow. It needs cluster version 18.
    Hindered(Box<crate::notes::Hindrance>),
}

impl Reply {
    /// Whether it says something about the data, and so counts only with its [pledge](crate::pledge).
    pub fn is_pledged(&self) -> bool {
        match self {
            Self::Voted(_) | Self::Failed { .. } => true,
            Self::Refused { reason, .. } => !reason.is_transient() || *reason == Reason::Conflict,
            Self::Expired | Self::Blocked | Self::Freed | Self::Queued | Self::Probed => false,
            Self::Picked(_) | Self::Standstill(_) | Self::Hindered(_) => false,
        }
    }
}

/// What a yes vote says of its branch, and demands of the commit's timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub writes: WritesHash,
    /// The shard has served reads or applied commits up to this timestamp, all without this branch.
    pub above: Timestamp,
    /// No build since cluster version 16 reads these two. Zero is the shortest to encode.
    pub arrival: u64,
    pub observer: u64,
    /// Its reads are good now, but may not have been all the time since their snapshot.
    pub has_rewritten_reads: bool,
    /// For each leg of a transfer whose account has a currency: the operation, and that currency.
    /// Only the coordinator hears from both legs, so it compares them.
    pub currencies: Vec<(u16, Text)>,
}

/// What became of these attempts?
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    pub group: GroupId,
    pub asker: NodeId,
    pub shard: GroupId,
    /// Of the leader that holds them.
    pub shard_term: Term,
    pub attempts: Vec<AttemptId>,
}

impl Inquiry {
    /// A longer inquiry is dropped.
    pub const ATTEMPTS: usize = 4_096;
}

/// One shard's part of a read. Answered with [`ToCoordinator::Readings`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardRead {
    /// The gateway's number for it.
    pub number: u64,
    /// That gateway, if the sender has only passed it on.
    pub origin: Option<NodeId>,
    pub snapshot: Timestamp,
    /// Issued after the read began. If the snapshot is older, this asks whether it is stale by now.
    pub now: Timestamp,
    /// The shard's fence as of `now`, or later. A leader of an earlier term may lack commits.
    pub fence: Term,
    /// An encoded `Vec<Query>`.
    pub queries: Bytes,
    /// How much longer the sender will wait. After that the read is not worth doing.
    pub patience: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReadFailure {
    SnapshotExpired,
    /// Over the limit `examined_bytes`.
    ExaminesTooMuch,
    /// Over the limit `answer_bytes`.
    AnswerTooLarge,
    Overloaded,
}

impl From<ToShard> for Message {
    fn from(message: ToShard) -> Self {
        Self::Shard(message)
    }
}

impl From<ToCoordinator> for Message {
    fn from(message: ToCoordinator) -> Self {
        Self::Coordinator(message)
    }
}

impl Fence {
    /// The answer of a group whose log has the fence `in_force`. An earlier leader must learn nothing
    /// more: the feeds could show it some of its successor's commits, and not others.
    pub fn answer(
        &self,
        in_force: Term,
        as_of: Term,
        commits: Vec<Commit>,
        next_bytes: usize,
        end: FeedOffset,
    ) -> ToShard {
        let Self { group, leader, nonce, after, size, .. } = *self;
        if leader.term != in_force {
            return ToShard::Superseded(in_force);
        }
        ToShard::Page(Page { group, nonce, as_of, after, size, commits, next_bytes, end })
    }
}

/// Encoded parts, end to end. See [`crate::frame`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame(pub(crate) Bytes);
