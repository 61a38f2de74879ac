//! What the guard has the replica do.

use ledgerline_model::{Term, loss::Cause};

use super::evidence::Sequel;
use super::{Answer, Dispute, Report};
use crate::basics::Member;
use crate::consensus::raft_message::Ballot;

#[derive(Default)]
#[must_use]
pub struct Response {
    /// To be carried out at once, and in this order.
    pub actions: Vec<Action>,
    /// The message must be dropped, or the request declined. Only some evidence can be refused, and says so.
    pub is_refused: bool,
}

pub enum Action {
    /// Show the guard this, with a fresh view. A view is out of date after an action that changes Raft or a link. And an
    /// envelope tells of the guard's state, so that must not change before an earlier message is sent.
    Resume(Sequel),

    /// Follow in this term, if it is later than Raft's.
    EnterTerm(Term),
    /// Follow in this term or Raft's, whichever is later, and count the vote in it as spent.
    Rejoin(Term),
    StepDown,
    /// Step down and drop Raft's messages, unless it is a follower already.
    Resign,
    /// Step down, and send nothing that has yet to leave.
    ForgetPromises,
    ExpectNoLeader,
    /// Lead the next term without an election.
    Found,

    /// Take new ends for all links, and greet every peer. To them, this looks like a restart.
    BeginNewLife,
    Greet,
    /// Tell the peer that its message was dropped.
    Correct(Member),
    /// Forget what the peer has said, and ask it again.
    RenewLink(Member),
    /// The member has been given to another node.
    ForgetHolder(Member),
    /// Put the question with this nonce to every peer.
    Ask(u64),
    AskWhoKeeps,
    Answer {
        to: Member,
        nonce: u64,
        answer: Answer,
    },
    /// To every peer.
    Report(Report),
    Invite(Member, Term),
    /// To every peer.
    Tell {
        dispute: Dispute,
        is_a_witness: bool,
    },
    Plead {
        to: Member,
        ballot: Ballot,
        dispute: Dispute,
    },

    /// Have the standing, the marks and the history written with the next frame.
    LogState,
    /// The same, for a generation, a tenure or an era. Answers wait until it is sealed.
    LogGenerations,
    DisownRival,
    DropKeptWitness,
    ForgetOverruling,
    /// Have the next start set the files aside, and stop.
    Condemn {
        why: &'static str,
        is_overruled: bool,
    },
    NoteLoss(Cause),
    KeepSetAside,
    /// Give up the log, and keep the table.
    GoOnFromTable,
}
