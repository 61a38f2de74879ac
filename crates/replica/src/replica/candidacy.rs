//! Elections: following a leader, losing it, voting, standing and winning.
//!
//! When to stand is decided in `election`, and whether this replica may in the `guard`.

use std::{cmp::Reverse, time::Duration};

use ledgerline_model::{Membership, NodeId, Term, Timestamp, Topology};
use ledgerline_protocol::probe;
use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::basics::{Fitness, Member};
use crate::consensus::election::{
    ElectionTimer, LEASE_TICKS, PROMPT_TICKS, TIMELY_TICKS, would_be_quicker,
};
use crate::consensus::raft_message::{Ballot, RaftMessage};
use crate::guard::{Act, Dispute, Evidence};
use crate::rollback::content::{Author, Tag};
use crate::rollback::marks::Marks;

/// A request for a pre-vote that arrives this soon after the replica's own has crossed it.
const CROSSING_TICKS: u64 = 2;
/// With syncs this slow, the next followers would stand before the first had sealed its vote.
pub const SLOW_SYNC: Duration = Duration::from_millis(100);
/// One replica's slow sync can take several times as long as another's. So once an election has failed, each
/// gives the candidate, and then the other voters, this many of its own syncs more.
const PATIENT_SYNCS: u64 = 4;

pub struct Candidacy {
    timer: ElectionTimer,
    /// By member: its place in the order in which they stand.
    ranks: [usize; Membership::MOST],
    /// The last term that it has won. Its owner forgets much when it yields, so none may be won twice.
    won_term: u64,
    /// The last tick at which a leader's message came late, and how late.
    heard_late: Option<(u64, u64)>,
    /// The tick at which it last stood.
    stood: u64,
    /// The last term in which it has let another go first.
    ceded_term: u64,
    /// This replica's latest request for a vote.
    vote_request: Option<eraftpb::Message>,
}

impl Candidacy {
    pub fn new(timer: ElectionTimer) -> Self {
        let ranks = std::array::from_fn(|member| member);
        Self {
            timer,
            ranks,
            won_term: 0,
            heard_late: None,
            stood: 0,
            ceded_term: 0,
            vote_request: None,
        }
    }

    pub fn tick_as_leader(&mut self, term: u64) {
        self.timer.tick_as_leader(term);
    }
}

impl Replica {
    /// Followers stand in the order of their [ranks](ledgerline_model::layout::Ranks).
    pub fn take_ranks(&mut self, topology: &Topology) {
        let Candidacy { timer, ranks, .. } = &mut self.leadership.candidacy;
        for (rank, node) in topology.ranks().line(&self.group).into_iter().enumerate() {
            ranks[self.group.member_of(node).expect("it has the layout's group")] = rank;
        }
        timer.set_preferred(ranks[self.me.0] == 0);
    }

    fn rank_of(&self, member: Member) -> usize {
        self.leadership.candidacy.ranks[member.0]
    }

    /// A hint, which may be wrong. Unless a majority has it too, nothing comes of it.
    pub fn handle_peer_gone(&mut self, peer: NodeId) {
        let Some(member) = self.member_of(peer).filter(|&member| member != self.me) else { return };
        self.links[member.0].fitness = Fitness::Unfit;
        if self.leader() == Some(peer) {
            self.lose_leader(member);
        }
    }

    /// A replica that finds its disk up to date without a leader's help has probably lost power
    /// together with the others. It stands early, and the preferred leader first.
    pub(super) fn expect_no_leader(&mut self) {
        if self.leader().is_none() {
            let (rank, write) = (self.rank_of(self.me), self.last_write());
            self.leadership.candidacy.timer.expect_no_leader(self.raft.term(), rank, write);
        }
    }

    /// Somebody outside the group knows that it has had this term. Raft does the same on hearing so.
    pub fn hear_of_term(&mut self, term: Term) {
        self.observe(Evidence::Term(term));
    }

    /// Gives Raft a message. A late one from the leader is obeyed and answered, but does not keep that
    /// leader in office.
    pub(super) fn step(&mut self, from: Member, message: eraftpb::Message) {
        self.observe(Evidence::PeersTerm(Term(message.term)));
        if !self.may(Act::Step(&message))
            || self.has_no_room_for(&message)
            || self.has_a_wrong_piece(&message)
        {
            return;
        }
        match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
                if !self.may(Act::Vote) =>
            {
                return;
            }
            // That election is not over, and a grant would depose its winner.
            MessageType::MsgRequestPreVote if self.is_syncing_vote() => return,
            MessageType::MsgRequestPreVote => {
                self.note_rival(from, &message);
                self.let_go_first(from, &message);
            }
            MessageType::MsgRequestPreVoteResponse => {
                self.links[from.0].is_distant = self.links[from.0].lateness > PROMPT_TICKS;
            }
            MessageType::MsgRequestVoteResponse => self.reopen_election(from, &message),
            _ => {}
        }
        if message.msg_type == MessageType::MsgTimeoutNow && !self.may(Act::TakeOver) {
            return;
        }
        let lateness = self.links[from.0].lateness;
        let is_rival = self.is_rival(from) || self.is_in_courtesy();
        let heard_late = &mut self.leadership.candidacy.heard_late;
        let raft = &mut self.raft;
        let follows = matches!(raft.role(), StateRole::Follower | StateRole::PreCandidate);
        let is_late_leader = lateness > TIMELY_TICKS && follows && message.term == raft.term();
        match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgHeartbeat if is_late_leader => {
                // One that was only stalled is late just once, as it wakes.
                let earlier =
                    self.time.ticks().saturating_sub(LEASE_TICKS as u64)..self.time.ticks();
                if heard_late.is_some_and(|(at, _)| earlier.contains(&at)) {
                    self.leadership.candidacy.timer.note_late_leader();
                }
                *heard_late = Some((self.time.ticks(), lateness));
                raft.obey_only(message);
            }
            MessageType::MsgRequestPreVoteResponse
                if heard_late.is_some_and(|(at, of_leader)| {
                    self.time.ticks() < at + LEASE_TICKS as u64
                        && !would_be_quicker(lateness, of_leader)
                }) =>
            {
                probe!("a follower would lead as late as its leader does");
            }
            MessageType::MsgRequestPreVoteResponse if is_rival && !message.reject => {
                probe!("a follower gives way to one that stood at the same moment");
            }
            MessageType::MsgTimeoutNow if raft.log().last_index() < message.index => {}
            MessageType::MsgRequestVoteResponse if raft.role() == StateRole::Candidate => {
                // If it led before its own vote was sealed, it could forget the term, and win it again.
                if self.is_logging_candidacy() && message.term == self.raft.term() {
                    probe!("a vote comes before the candidate's own is sealed");
                    return self.raft.note_vote(from, !message.reject);
                }
                self.raft.step(message);
                if self.is_leader() {
                    self.note_victory();
                }
            }
            _ => self.raft.step(message),
        }
    }

    /// The candidate has all that was replicated, so this replica's log and floor are no reason to refuse it.
    pub(super) fn handle_plea(
        &mut self,
        from: Member,
        ballot: Ballot,
        dispute: Dispute,
        marks: &Marks,
    ) {
        let message = RaftMessage::outbidding(dispute.term, ballot);
        if self.accepts(Evidence::Raft {
            from,
            message: &message,
            announced: None,
            marks,
            last: None,
        }) {
            self.step(from, message.into_raft(from, self.me, self.links.len()));
        }
    }

    /// Its vote for itself has just been sealed.
    pub(super) fn count_votes(&mut self) {
        if self.raft.role() == StateRole::Candidate {
            self.raft.count_votes();
            if self.is_leader() {
                self.note_victory();
            }
        }
    }

    /// Two that stand at once grant each other's pre-votes, and then split the vote. So the one with the
    /// shorter log, or else the worse rank, makes no use of the other's grant.
    fn note_rival(&mut self, from: Member, request: &eraftpb::Message) {
        let raft = &self.raft;
        let mine =
            (raft.log().last_term(), raft.log().last_index(), Reverse(self.rank_of(self.me)));
        if request.term == raft.term() + 1
            && (request.log_term, request.index, Reverse(self.rank_of(from))) > mine
        {
            self.links[from.0].outbid_at = Some(self.time.ticks());
        }
    }

    /// A candidate that takes its disk for quick asks for votes only after its sync. If that is slow, all would
    /// stand meanwhile, and vote for themselves. So each waits for a sync of its own, which unlike an estimate ends
    /// when the disks recover. It does so once in a term, since the candidate may be one that can never win.
    fn let_go_first(&mut self, from: Member, request: &eraftpb::Message) {
        let raft = &self.raft;
        let is_first = match raft.role() {
            StateRole::Follower => raft.log().is_up_to_date(request.index, request.log_term),
            _ => self.links[from.0].outbid_at == Some(self.time.ticks()),
        };
        if !is_first || request.term != raft.term() + 1 {
            return;
        }
        self.leadership.candidacy.timer.stop_hurrying();
        if self.leadership.candidacy.ceded_term < request.term
            && self.leader().is_none()
            && self.recent_write() >= SLOW_SYNC
            && !self.is_syncing_vote()
        {
            self.leadership.candidacy.ceded_term = request.term;
            self.leadership.candidacy.timer.hold_back();
            let extra = self.extra_syncs(request.term);
            self.set_courtesy(if self.has_slow_syncs() && extra == 0 { 0 } else { 1 + extra });
        }
    }

    /// The first election after a leader is not drawn out, since it seldom fails.
    fn extra_syncs(&self, term: u64) -> u64 {
        if term > self.raft.log().last_term() + 1 { PATIENT_SYNCS } else { 0 }
    }

    /// Whether its request has crossed this replica's. Far apart, any during the round trip has.
    fn is_rival(&self, peer: Member) -> bool {
        let (link, stood) = (&self.links[peer.0], self.leadership.candidacy.stood);
        link.outbid_at.is_some_and(|at| {
            (stood..stood + CROSSING_TICKS).contains(&at) || self.time.ticks() - at < link.lateness
        })
    }

    /// Raft drops a vote that comes after its candidate has begun the next pre-vote. If the voters' syncs
    /// outlast the longest election, then so does every vote, and where voters are distant or
    /// disks slow it may outlast the first. It is still good, since the term is the same.
    fn reopen_election(&mut self, from: Member, vote: &eraftpb::Message) {
        let is_slow = self.links[from.0].is_distant || self.recent_write() >= SLOW_SYNC;
        let (raft, Candidacy { timer, vote_request, won_term, .. }) =
            (&mut self.raft, &self.leadership.candidacy);
        if raft.role() == StateRole::PreCandidate
            && (timer.is_at_its_limit() || is_slow)
            && !vote.reject
            && vote.term == raft.term()
            && *won_term < raft.term()
            && vote_request.as_ref().is_some_and(|it| it.term == raft.term())
        {
            raft.resume_candidacy();
        }
    }

    pub(super) fn note_victory(&mut self) {
        let term = self.raft.term();
        assert!(
            std::mem::replace(&mut self.leadership.candidacy.won_term, term) < term,
            "won twice"
        );
        let tag = Tag::new(self.me, self.links[self.me.0].my_incarnation(), self.time.unix_ms());
        self.leadership.author = Author::new(tag);
        self.observe(Evidence::Elected);
        // Its first check for a majority may come before their first answers can.
        for peer in self.peers().filter(|peer| self.links[peer.0].is_distant) {
            self.raft.presume_active(peer);
        }
    }

    pub(super) fn tick_as_follower(&mut self) {
        if self.leader().is_some() {
            self.set_courtesy(0);
        } else if self.is_syncing_vote() && self.recent_write() >= SLOW_SYNC {
            self.set_courtesy(self.extra_syncs(self.raft.term()));
        }
        let is_syncing_vote = self.is_syncing_vote();
        let is_waiting = self.is_in_courtesy() || self.awaits_slower_votes();
        let (raft, timer) = (&mut self.raft, &mut self.leadership.candidacy.timer);
        let silent_ticks = raft.count_silence();
        if !raft.has_voted() {
            timer.note_abstention(raft.term());
        }
        if let Some(leader) = raft.leader() {
            if timer.tick_with_leader(raft.term(), silent_ticks) {
                self.lose_leader(leader);
            }
        } else if is_syncing_vote {
            // No vote counts before it is sealed, so the election's time has yet to begin.
            if self.view().may_go_unasked() && self.has_slow_syncs() {
                self.ask_again_for_votes();
            }
        } else if !is_waiting && timer.tick(raft.term()) && self.may(Act::Stand) {
            self.leadership.candidacy.stood = self.time.ticks();
            self.skip_unlogged_terms();
            self.raft.campaign();
        } else if self.view().may_go_unasked() {
            self.ask_again_for_votes();
        }
    }

    /// A rebooted catalog must serve from beyond them. To go there first saves it a second election.
    fn skip_unlogged_terms(&mut self) {
        let last = self.raft.log().last_term();
        if self.group.id == Topology::CATALOG
            && last > 0
            && !self.guard.detector().has_been_in_use()
        {
            self.hear_of_term(Term(last + Timestamp::UNLOGGED_TERMS));
        }
    }

    pub(super) fn note_outgoing(&mut self, message: &eraftpb::Message) {
        if message.msg_type == MessageType::MsgRequestVote {
            self.leadership.candidacy.vote_request = Some(message.clone());
        }
    }

    /// Raft asks each voter once. But where a replica can rejoin without asking everyone, the news of
    /// that renews links (see `hearsay`), and followers say so little to each other that it is often an
    /// election which brings it. The requests and votes that are dropped then would fail a handover.
    fn ask_again_for_votes(&mut self) {
        let (voters, raft) = (self.peers(), &mut self.raft);
        let request = self.leadership.candidacy.vote_request.as_ref();
        let Some(request) =
            request.filter(|it| raft.role() == StateRole::Candidate && it.term == raft.term())
        else {
            return;
        };
        voters.for_each(|voter| raft.ask_again(voter, request));
    }

    fn lose_leader(&mut self, leader: Member) {
        self.raft.forget_leader();
        let rank =
            self.rank_of(self.me) - usize::from(self.rank_of(leader) < self.rank_of(self.me));
        self.leadership.candidacy.timer.lose_leader(self.raft.term(), rank);
    }
}
