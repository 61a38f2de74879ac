//! Leading: beginning and ending a term, handing over, and knowing that one still leads.
//!
//! When to stand is decided in `election`. Whether to hand over, and to whom, is up to the owner.

use std::{cmp::Reverse, time::Duration};

use ledgerline_model::{NodeId, Term, Timestamp, Topology};
use ledgerline_protocol::probe;
use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use super::{Event, Replica, WINDOW};
use crate::basics::{Fitness, Lack, Member, Round, TICK, reached_by};
use crate::consensus::election::{
    ElectionTimer, LEASE_TICKS, PROMPT_TICKS, TIMELY_TICKS, would_be_quicker,
};
use crate::guard::{Act, Evidence};
use crate::message::Message;
use crate::rollback::content::{Author, Tag};

/// A peer that has been silent for this long is no heir.
const SILENCE_TICKS: u32 = 9;
/// Nor is one whose disk has held up its log for this long: its own vote would come too late.
pub const STALL: Duration = Duration::from_millis(500);
/// A checkpoint or a step of a merge that takes this long has hung. It is a guess, on the safe side:
/// a checkpoint writes tens of megabytes, and a step a few hundred at most.
const HUNG: Duration = Duration::from_secs(3);
/// A request for a pre-vote that arrives this soon after the replica's own has crossed it.
const CROSSING_TICKS: u64 = 2;
/// With syncs this slow, the next followers would stand before the first had sealed its vote.
pub const SLOW_SYNC: Duration = Duration::from_millis(100);
/// One replica's slow sync can take several times as long as another's. So once an election has failed, each
/// gives the candidate, and then the other voters, this many of its own syncs more.
const PATIENT_SYNCS: u64 = 4;
/// Half a second. A follower lags if it lacks what was replicated between one and two of these ago.
const LAG_TICKS: u64 = 20;

pub struct Leadership {
    timer: ElectionTimer,
    /// The term for which the owner was last told to lead, until it is told to yield.
    reign: Option<u64>,
    /// The last term that it has won. Its owner forgets much when it yields, so none may be won twice.
    won_term: u64,
    /// Of its entries in that term.
    pub author: Author,
    /// For how long one checkpoint has left no room in the table.
    overfull: Wait,
    /// For how long one checkpoint, and one step of a merge, have been with the disk.
    flushing: Wait,
    merging: Wait,
    draining: bool,
    is_leaving: bool,
    /// The last tick at which a leader's message came late, and how late.
    heard_late: Option<(u64, u64)>,
    /// The term that the owner wants to see ended.
    unwanted_term: Option<u64>,
    /// The tick at which it last stood.
    stood: u64,
    /// The last term in which it has let another go first.
    ceded_term: u64,
    /// This replica's latest request for a vote.
    vote_request: Option<eraftpb::Message>,
    /// How far the log was replicated at the last two multiples of [`LAG_TICKS`], the earlier first.
    replicated_lately: [Option<u64>; 2],
    /// The latest round that the owner waits for, that was sent, and that a majority confirmed.
    wanted: Round,
    sent: Round,
    confirmed: Round,
}

impl Leadership {
    pub fn new(timer: ElectionTimer) -> Self {
        let (wanted, sent, confirmed) = Default::default();
        Self {
            timer,
            reign: None,
            won_term: 0,
            author: Author::default(),
            overfull: Wait::default(),
            flushing: Wait::default(),
            merging: Wait::default(),
            draining: false,
            is_leaving: false,
            heard_late: None,
            unwanted_term: None,
            stood: 0,
            ceded_term: 0,
            vote_request: None,
            replicated_lately: [None; 2],
            wanted,
            sent,
            confirmed,
        }
    }
}

/// How long something has gone on since a job last ended.
#[derive(Default)]
struct Wait {
    length: Duration,
    jobs_ended: u64,
}

impl Wait {
    fn tick(&mut self, goes_on: bool, jobs_ended: u64) {
        let is_same = goes_on && jobs_ended == self.jobs_ended;
        *self =
            Self { length: if is_same { self.length + TICK } else { Duration::ZERO }, jobs_ended };
    }
}

impl Replica {
    /// Once [`confirmed`](Self::confirmed) reaches the round returned, this replica is known to
    /// have still been the leader at some instant after this call.
    pub fn confirm(&mut self) -> Round {
        self.leadership.wanted = self.next_round();
        self.leadership.wanted
    }

    pub(super) fn next_round(&self) -> Round {
        Round(self.leadership.sent.0 + 1)
    }

    pub fn confirmed(&self) -> Round {
        self.leadership.confirmed
    }

    /// Between an [`Event::Lead`] and the first sign that the term is over.
    pub fn is_serving(&self) -> bool {
        self.is_leader() && self.leadership.reign == Some(self.raft.term())
    }

    /// It has been elected, though it may not serve yet.
    pub fn is_leader(&self) -> bool {
        self.raft.role() == StateRole::Leader
    }

    /// Makes this replica unfit to lead until it restarts.
    pub fn drain(&mut self) {
        self.leadership.draining = true;
    }

    /// It is unfit to lead while its node is being emptied.
    pub fn set_leaving(&mut self, is_leaving: bool) {
        self.leadership.is_leaving = is_leaving;
    }

    /// Makes this replica unfit to lead in this term, so that it ends as soon as there is an heir.
    pub fn hand_over(&mut self) {
        self.leadership.unwanted_term = Some(self.raft.term());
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
            self.leadership.timer.expect_no_leader(self.raft.term(), self.me.0, self.last_write());
        }
    }

    /// Somebody outside the group knows that it has had this term. Raft does the same on hearing so.
    pub fn hear_of_term(&mut self, term: Term) {
        self.observe(Evidence::Term(term));
    }

    /// The followers that could take over at once, the furthest along first. `None` unless this
    /// replica leads, and no handover is under way.
    pub fn heirs(&self) -> Option<Vec<(NodeId, Fitness)>> {
        if !self.is_leader() || self.raft.is_handing_over() {
            return None;
        }
        // Nothing is proposed during a handover, which ends only when the heir has caught up.
        let mut heirs = Vec::from_iter(self.peers().filter(|&peer| self.raft.keeps_up(peer)));
        heirs.sort_by_key(|&peer| self.raft.matched(peer));
        heirs.reverse();
        Some(heirs.iter().map(|it| (self.group.members[it.0], self.links[it.0].fitness)).collect())
    }

    /// Whether a follower that was one of the [`heirs`](Self::heirs) a moment ago could still take over.
    pub fn is_still_an_heir(&self, heir: NodeId) -> bool {
        self.is_leader()
            && !self.raft.is_handing_over()
            && self.member_of(heir).is_some_and(|it| self.raft.is_close_behind(it))
    }

    /// What this leader's follower has yet to acknowledge: of the log that is replicated, and of all that is proposed.
    pub fn lack_of(&self, follower: NodeId) -> [Lack; 2] {
        let matched = self.raft.matched(self.member_of(follower).expect("a follower is a member"));
        let through = |index| {
            let entries = (matched + 1..=index).filter_map(|it| self.raft.store().entry(it));
            Lack { after: matched, through: index, bytes: entries.map(|it| it.data.len()).sum() }
        };
        let mut of_all = through(self.last_index());
        if let Some(bytes) = self.proposals.drafted_bytes() {
            (of_all.through, of_all.bytes) = (of_all.through + 1, of_all.bytes + bytes);
        }
        [through(self.raft.log().committed()), of_all]
    }

    /// Only a leader can tell: a follower does not know what it has missed.
    pub(super) fn lags(&self, peer: Member) -> bool {
        let due = self.leadership.replicated_lately[0].unwrap_or(u64::MAX);
        self.is_leader() && self.raft.matched(peer) < due.min(self.raft.log().committed())
    }

    /// Has one of the [`heirs`](Self::heirs) stand for election.
    pub fn transfer_leadership(&mut self, heir: NodeId) {
        let heir = self.member_of(heir).expect("an heir is a member");
        self.raft.hand_over(heir);
    }

    /// Logs an empty entry, so that every replica finds out how quick its disk is.
    pub fn try_disks(&mut self) {
        // Raft would refuse it during a handover, and the next entry would name one that no log has.
        if self.is_leader() && !self.raft.is_handing_over() {
            let entry = self.leadership.author.bare_entry();
            self.raft.propose(entry);
        }
    }

    /// For how long the disk has been holding up the log: with one write, or with a checkpoint.
    pub fn disk_wait(&self) -> Duration {
        // A burst fills the leader's table first, and any leader would wait a moment for room.
        let overfull = Some(self.leadership.overfull.length).filter(|&wait| wait >= STALL);
        self.write_age().max(overfull.unwrap_or_default())
    }

    /// A leader serves as usual while a checkpoint or a merge hangs, until its table is overfull. Then it
    /// stops dead, and to collect evidence against it only from then on would take another second.
    fn is_stopped_by_a_hung_job(&self) -> bool {
        let Leadership { flushing, merging, .. } = &self.leadership;
        self.is_table_overfull()
            && (flushing.length >= HUNG
                || merging.length >= HUNG && self.table.has_too_many_layers())
    }

    /// As that member last said, unless it has fallen silent.
    pub fn fitness_of(&self, peer: NodeId) -> Fitness {
        self.member_of(peer).map_or(Fitness::Unfit, |member| self.links[member.0].fitness)
    }

    /// By its disk, so that it would serve nobody as a leader.
    pub fn is_held_up(&self) -> bool {
        self.is_stopped_by_a_hung_job()
            || self.is_behind_with_outcomes()
            || self.is_held_up_by_room()
    }

    pub fn fitness(&self) -> Fitness {
        let is_unfit = match self.is_leader() {
            true => self.leadership.unwanted_term == Some(self.raft.term()),
            false => self.disk_wait().max(self.write_ended_within(2 * STALL)) >= STALL,
        } || self.leadership.is_leaving
            || self.is_held_up();
        if self.is_hollow() {
            Fitness::Hollow
        } else if is_unfit || self.leadership.draining || !self.may(Act::Lead) {
            Fitness::Unfit
        } else {
            Fitness::Fit
        }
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
        let heard_late = &mut self.leadership.heard_late;
        let raft = &mut self.raft;
        let follows = matches!(raft.role(), StateRole::Follower | StateRole::PreCandidate);
        let is_late_leader = lateness > TIMELY_TICKS && follows && message.term == raft.term();
        match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgHeartbeat if is_late_leader => {
                // One that was only stalled is late just once, as it wakes.
                let earlier =
                    self.time.ticks().saturating_sub(LEASE_TICKS as u64)..self.time.ticks();
                if heard_late.is_some_and(|(at, _)| earlier.contains(&at)) {
                    self.leadership.timer.note_late_leader();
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
    /// shorter log, or else the later member, makes no use of the other's grant.
    fn note_rival(&mut self, from: Member, request: &eraftpb::Message) {
        let raft = &self.raft;
        let mine = (raft.log().last_term(), raft.log().last_index(), Reverse(self.me.0));
        if request.term == raft.term() + 1
            && (request.log_term, request.index, Reverse(from.0)) > mine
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
        self.leadership.timer.stop_hurrying();
        if self.leadership.ceded_term < request.term
            && self.leader().is_none()
            && self.recent_write() >= SLOW_SYNC
            && !self.is_syncing_vote()
        {
            self.leadership.ceded_term = request.term;
            self.leadership.timer.hold_back();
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
        let (link, stood) = (&self.links[peer.0], self.leadership.stood);
        link.outbid_at.is_some_and(|at| {
            (stood..stood + CROSSING_TICKS).contains(&at) || self.time.ticks() - at < link.lateness
        })
    }

    /// Raft drops a vote that comes after its candidate has begun the next pre-vote. If the voters' syncs
    /// outlast the longest election, then so does every vote, and where voters are distant or
    /// disks slow it may outlast the first. It is still good, since the term is the same.
    fn reopen_election(&mut self, from: Member, vote: &eraftpb::Message) {
        let is_slow = self.links[from.0].is_distant || self.recent_write() >= SLOW_SYNC;
        let (raft, Leadership { timer, vote_request, won_term, .. }) =
            (&mut self.raft, &self.leadership);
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
        assert!(std::mem::replace(&mut self.leadership.won_term, term) < term, "won twice");
        let tag = Tag::new(self.me, self.links[self.me.0].my_incarnation(), self.time.unix_ms());
        self.leadership.author = Author::new(tag);
        self.observe(Evidence::Elected);
        // Its first check for a majority may come before their first answers can.
        for peer in self.peers().filter(|peer| self.links[peer.0].is_distant) {
            self.raft.presume_active(peer);
        }
    }

    /// It has been elected and has applied its predecessors' entries, but its owner has not heard.
    pub(super) fn is_about_to_lead(&self) -> bool {
        self.leadership.reign.is_none()
            && self.is_leader()
            && self.applied.term == self.raft.term()
            && !self.is_hollow()
    }

    pub(super) fn poll_leadership(&mut self) -> Option<Event> {
        let term = self.raft.term();
        match self.leadership.reign {
            Some(_) if !self.is_serving() => {
                tracing::info!(group = self.group.name, term, "no longer leading");
                self.leadership.reign = None;
                Some(Event::Yield)
            }
            None if self.is_about_to_lead() => {
                let allowance = self.allowance();
                if !self.table.prepare_for_lookups(allowance) {
                    probe!("a new leader needs another turn to index its table");
                    return None;
                }
                tracing::info!(group = self.group.name, term, "leading");
                self.stats.elections_won += 1;
                self.leadership.reign = Some(term);
                Some(Event::Lead(Term(term)))
            }
            _ => None,
        }
    }

    pub(super) fn tick_leadership(&mut self, is_late: bool) {
        for link in &mut self.links {
            link.silent_ticks = link.silent_ticks.saturating_add(1);
            if link.silent_ticks > SILENCE_TICKS {
                link.fitness = Fitness::Unfit;
            }
        }
        self.leadership.overfull.tick(self.is_table_overfull(), self.stats.checkpoints);
        self.leadership.flushing.tick(self.is_flushing(), self.stats.checkpoints);
        self.leadership.merging.tick(self.table.is_merging(), self.stats.merges);
        if self.time.ticks().is_multiple_of(LAG_TICKS) {
            let replicated = self.is_leader().then(|| self.raft.log().committed());
            self.leadership.replicated_lately = [self.leadership.replicated_lately[1], replicated];
        }
        if self.is_leader() {
            self.tick_as_leader(is_late);
        } else if self.may(Act::TakePart) {
            self.tick_as_follower();
        }
    }

    fn tick_as_follower(&mut self) {
        if self.leader().is_some() {
            self.set_courtesy(0);
        } else if self.is_syncing_vote() && self.recent_write() >= SLOW_SYNC {
            self.set_courtesy(self.extra_syncs(self.raft.term()));
        }
        let is_syncing_vote = self.is_syncing_vote();
        let is_waiting = self.is_in_courtesy() || self.awaits_slower_votes();
        let (raft, timer) = (&mut self.raft, &mut self.leadership.timer);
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
            self.leadership.stood = self.time.ticks();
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
            self.leadership.vote_request = Some(message.clone());
        }
    }

    /// Raft asks each voter once. But where a replica can rejoin without asking everyone, the news of
    /// that renews links (see `hearsay`), and followers say so little to each other that it is often an
    /// election which brings it. The requests and votes that are dropped then would fail a handover.
    fn ask_again_for_votes(&mut self) {
        let (voters, raft) = (self.peers(), &mut self.raft);
        let request = self.leadership.vote_request.as_ref();
        let Some(request) =
            request.filter(|it| raft.role() == StateRole::Candidate && it.term == raft.term())
        else {
            return;
        };
        voters.for_each(|voter| raft.ask_again(voter, request));
    }

    fn lose_leader(&mut self, leader: Member) {
        self.raft.forget_leader();
        let rank = self.me.0 - usize::from(leader.0 < self.me.0);
        self.leadership.timer.lose_leader(self.raft.term(), rank);
    }

    fn tick_as_leader(&mut self, is_late: bool) {
        self.leadership.timer.tick_as_leader(self.raft.term());
        self.set_courtesy(0);
        self.raft.tick();
        if !self.is_leader() {
            return;
        }
        // The followers' ticks are not late, so the heartbeat cannot wait for another of these.
        if is_late {
            self.raft.ping();
        }
        if self.leadership.wanted > self.leadership.confirmed {
            self.ask_followers();
        } else {
            self.repeat_own_sync();
        }
        if self.is_hollow() {
            probe!("a hollow replica is elected");
        }
    }

    /// Few rounds are under way at a time, and each serves everyone who asked before it was sent.
    pub(super) fn send_confirm(&mut self) {
        let Leadership { wanted, sent, confirmed, .. } = self.leadership;
        if self.has_unannounced_sync() {
            self.leadership.sent = self.next_round();
            self.ask_followers();
        } else if self.is_serving() && wanted > sent && sent.0 < confirmed.0 + WINDOW {
            self.ask_followers();
        }
    }

    fn ask_followers(&mut self) {
        self.leadership.sent = self.leadership.sent.max(self.leadership.wanted);
        for peer in self.peers() {
            self.send(peer, Message::Confirm(self.leadership.sent));
        }
    }

    /// What was on its way to or from the peer has been dropped. Without this, a leader's commits and
    /// timestamps would wait for its next heartbeat.
    pub(super) fn repeat_unanswered(&mut self, peer: Member) {
        self.raft.probe_again(peer);
        if self.is_leader() && self.leadership.sent > self.leadership.confirmed {
            self.send(peer, Message::Confirm(self.leadership.sent));
        }
    }

    pub(super) fn answer_confirm(&mut self, to: Member, round: Round) {
        self.send(to, Message::Confirmed { round, term: self.raft.term() });
    }

    /// Once a majority has answered, it had not moved past this term, so no later leader had been elected.
    pub(super) fn handle_confirmed(&mut self, from: Member, round: Round, term: u64) {
        if self.is_leader() && term == self.raft.term() {
            self.links[from.0].confirmed = self.links[from.0].confirmed.max(round);
            let followers = self.peers().map(|peer| self.links[peer.0].confirmed);
            let by_majority =
                reached_by(self.group.members.quorums().followers_needed(), followers);
            self.leadership.confirmed = self.leadership.confirmed.max(by_majority);
        }
    }
}
