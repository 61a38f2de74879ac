//! How an even group elects a leader when its followers have entries of two lives of the last one (see `forks`).
//!
//! Neither side votes for the other, and neither may be a majority. But half of an even group meets every quorum:
//!
//! 1. A replica that sees a peer's entry differ from its own knows that their author has gone back. While there is no
//!    leader it tells the others of that *dispute*, and so do they.
//! 2. A member is a *witness* if it is sound, is not that author, and has not started or rejoined in the disputed term or since.
//!    It still has all that it acknowledged in either life. One that has rejoined may have helped both.
//! 3. Once witnesses that make up half of the group have voted for a candidate, each with a log that the candidate's
//!    continues, the candidate has every entry that was replicated.
//! 4. The vote that it still needs only keeps others out of its term. So it *pleads* for that with the rest, who grant
//!    it whatever their logs and floors. They give up the other life's entries once they hear from it as their leader.
//!
//! If every follower is up and is a witness, the longest log of one side always has such a half.
//!
//! `testing/models/two_lives.py` models these rules. Change it first.

use ledgerline_model::{Membership, layout::ClusterVersion};
use ledgerline_protocol::probe;
use serde::{Deserialize, Serialize};

use super::evidence::Step;
use super::{Action, Guard, View};
use crate::basics::{EntryId, Member};
use crate::consensus::raft_message::Ballot;
use crate::link::End;
use crate::rollback::content::Tag;

const TELL_EVERY_TICKS: u64 = 4;

/// A term in which the leader has had two lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    pub term: u64,
    author: Member,
}

pub struct Disputes {
    /// Every member understands the messages.
    is_allowed: bool,
    /// This replica has not rejoined in any later term.
    rejoined_in: u64,
    open: Option<Box<Hearing>>,
    /// The latest term in which it has pleaded for real votes.
    pleaded_in: u64,
}

struct Hearing {
    dispute: Dispute,
    /// By member. What one has said lapses when its link is renewed, as its vote does in Raft.
    witnesses: [Option<Witness>; Membership::MOST],
}

#[derive(Clone, Copy)]
struct Witness {
    link: End,
    /// The last in which it has voted for this replica, with a log that this one's continues.
    supports: Option<Ballot>,
}

impl Disputes {
    /// The disk does not say when it last rejoined, so that may have been in this very term.
    pub fn at_start(term: u64) -> Self {
        Self { is_allowed: false, rejoined_in: term, open: None, pleaded_in: 0 }
    }

    pub fn note_rejoining(&mut self, term: u64) {
        self.rejoined_in = self.rejoined_in.max(term);
    }

    /// `None` if a later one is open.
    fn hear_of(&mut self, dispute: Dispute) -> Option<&mut Hearing> {
        self.open.take_if(|it| it.dispute.term < dispute.term);
        let blank = || Box::new(Hearing { dispute, witnesses: Default::default() });
        Some(&mut **self.open.get_or_insert_with(blank)).filter(|it| it.dispute == dispute)
    }
}

impl Hearing {
    fn supports(&self, peer: Member, ballot: Ballot, view: &View) -> bool {
        self.witnesses[peer.0]
            .is_some_and(|it| it.link == view.links[peer.0].ends().0 && it.supports == Some(ballot))
    }
}

impl Guard {
    /// Given the cluster's active version.
    pub fn allow_disputes_at(&mut self, version: ClusterVersion) {
        self.disputes.is_allowed = version >= ClusterVersion::DISPUTES;
    }

    /// A peer's log ends in this entry.
    pub(super) fn look_for_a_dispute(&mut self, last: EntryId, view: &View) {
        if view.log.differs_from(last)
            && self.disputes.is_allowed
            && view.quorums().survives_a_resumption()
            && let Some(own) = view.raft().store().entry(last.position.index)
            && let Some(tag) = Tag::of(&own.data)
        {
            self.disputes.hear_of(Dispute { term: own.term, author: tag.leader() });
        }
    }

    pub(super) fn tick_dispute(&mut self, step: &mut Step) {
        let raft = step.view.raft();
        self.disputes.open.take_if(|it| it.dispute.term < raft.log().last_term());
        if let Some(Hearing { dispute, .. }) = self.disputes.open.as_deref()
            && raft.leader().is_none()
            && step.view.ticks.is_multiple_of(TELL_EVERY_TICKS)
        {
            let is_a_witness = self.is_a_witness(*dispute, step.view);
            step.act(Action::Tell { dispute: *dispute, is_a_witness });
        }
    }

    pub(super) fn hear_of_dispute(
        &mut self,
        from: Member,
        dispute: Dispute,
        is_a_witness: bool,
        view: &View,
    ) {
        let Some(hearing) = self.disputes.hear_of(dispute) else { return };
        let (link, witness) = (view.links[from.0].ends().0, &mut hearing.witnesses[from.0]);
        let known = witness.filter(|it| it.link == link);
        *witness = is_a_witness.then(|| known.unwrap_or(Witness { link, supports: None }));
    }

    /// A peer whose log ends in `last` has voted for this replica. Returns whether that counts whatever its log.
    /// Refused if it may have been a plea that won the vote, and the plea has lost its ground.
    pub(super) fn weigh_vote(
        &mut self,
        from: Member,
        ballot: Ballot,
        last: Option<EntryId>,
        step: &mut Step,
    ) -> bool {
        let view = step.view;
        let end = view.raft().store().end();
        let is_continued = last.is_some_and(|it| it.position <= end && !view.log.differs_from(it));
        let witness = self.disputes.open.as_mut().and_then(|it| it.witnesses[from.0].as_mut());
        witness.filter(|_| is_continued).into_iter().for_each(|it| it.supports = Some(ballot));
        let Some(hearing) =
            self.disputes.open.as_deref().filter(|it| self.has_half(it, ballot, view))
        else {
            if !ballot.is_pre_vote && ballot.term == self.disputes.pleaded_in {
                step.refuse();
            }
            return false;
        };
        if hearing.supports(from, ballot, view) {
            probe!("a candidate pleads for the last vote");
            let others = view.peers().filter(|&it| !hearing.supports(it, ballot, view));
            others.for_each(|to| step.act(Action::Plead { to, ballot, dispute: hearing.dispute }));
        }
        if !ballot.is_pre_vote {
            self.disputes.pleaded_in = self.disputes.pleaded_in.max(ballot.term);
        }
        true
    }

    fn has_half(&self, hearing: &Hearing, ballot: Ballot, view: &View) -> bool {
        let peers = view.peers().filter(|&it| hearing.supports(it, ballot, view)).count();
        let own = usize::from(self.is_a_witness(hearing.dispute, view));
        view.quorums().meets_every_quorum(peers + own)
    }

    fn is_a_witness(&self, dispute: Dispute, view: &View) -> bool {
        self.standing.is_sound()
            && view.me() != dispute.author
            && self.disputes.rejoined_in < dispute.term
    }
}
