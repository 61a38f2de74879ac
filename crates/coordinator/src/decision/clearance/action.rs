//! What the clearance has the replica do.

use ledgerline_model::{GroupId, NodeId, Term, loss::Cause};
use ledgerline_protocol::tally::{AboutTallies, Tally};
use ledgerline_protocol::{Message, Nonce};
use ledgerline_replica::Round;

use super::View;

pub enum Action {
    /// Show [`Acted`](super::Evidence::Acted) with a fresh view, since the earlier actions may have outdated the last.
    LookAgain,

    Send(NodeId, Message),
    /// Put the roll call's question to the shard's leader, or to each member if none is known.
    AskLeader(GroupId, Nonce),
    /// Doubt who leads each shard.
    DoubtLeaders,

    /// Have a majority confirm that this replica still leads.
    Confirm,
    /// Follow in this term, if it is later than Raft's.
    EnterTerm(Term),
    /// Draw a far later term, and show it as a [`Leap`](super::Evidence::Leap).
    DrawLeap,
    NoteLoss(Cause),
    /// The group may come into use without hearing from every other.
    Excuse,
    KeepSetAside,
    NoteInUse,

    /// Log the shard's term as its fence. This and the rest are for the decision leader.
    RecallFence(GroupId, Term),
    /// The log has all that this tally counts.
    NoteHeld(GroupId, Tally, AboutTallies),
    /// A shard's leader, or else that member, has answered a roll call.
    NoteAnswer(Nonce, Option<NodeId>),
    /// Count outcomes on from far beyond this.
    CountPast(u64),
    LogNamedTally,
}

/// To be carried out at once, and in this order.
#[derive(Default)]
#[must_use]
pub struct Actions(pub Vec<Action>);

impl Actions {
    pub(super) fn push(&mut self, action: Action) {
        self.0.push(action);
    }

    pub(super) fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.push(Action::Send(to, message.into()));
    }

    /// Returns the round to wait for.
    pub(super) fn confirm(&mut self, view: &View) -> Round {
        self.push(Action::Confirm);
        view.replica.next_round()
    }
}
