//! `raft-rs`, and the only code that touches its insides.
//!
//! Its own interface assumes that no disk ever forgets, and does not say when to stand. So we reach beneath it.
//! Each such step has a name here, and an upgrade of the library must check each one. The rest of the crate
//! sees only its messages, its entries and each `Ready`.

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use raft::{INVALID_ID, Progress, ProgressState, RaftLog, RawNode, Ready, StateRole};

use crate::basics::{Member, Position};
use crate::consensus::election::HEARTBEAT_TICKS;
use crate::consensus::entries;
use crate::consensus::entries::Entries;

/// A leader that hears from no majority for this long steps down, and a handover is given this long.
/// Followers do not wait for it, so nothing is gained by making it as short as their own timer.
const QUORUM_CHECK_TICKS: usize = 20;

pub struct Raft(RawNode<Entries>);

/// The log as Raft has it.
#[derive(Clone, Copy)]
pub struct LogView<'a>(&'a RaftLog<Entries>);

impl<'a> LogView<'a> {
    pub fn last_index(self) -> u64 {
        self.0.last_index()
    }

    pub fn last_term(self) -> u64 {
        self.0.last_term()
    }

    /// An entry outside the log has term 0, or none.
    pub fn term(self, index: u64) -> raft::Result<u64> {
        self.0.term(index)
    }

    pub fn match_term(self, index: u64, term: u64) -> bool {
        self.0.match_term(index, term)
    }

    /// Whether a log that ends in that entry is at least as good as this one.
    pub fn is_up_to_date(self, index: u64, term: u64) -> bool {
        self.0.is_up_to_date(index, term)
    }

    /// The last entry that is known to be replicated.
    pub fn committed(self) -> u64 {
        self.0.committed
    }

    /// The last entry that is synced here.
    pub fn persisted(self) -> u64 {
        self.0.persisted
    }

    /// The last entry that Raft has handed out to be applied.
    pub fn applied(self) -> u64 {
        self.0.applied
    }

    /// Those that have yet to be put in the store.
    pub fn unstable_entries(self) -> &'a [Entry] {
        self.0.unstable_entries()
    }
}

/// What can be seen.
impl Raft {
    pub fn term(&self) -> u64 {
        self.0.raft.term
    }

    /// As the log records it.
    pub fn vote(&self) -> u64 {
        self.0.raft.vote
    }

    pub fn has_voted(&self) -> bool {
        self.vote() != INVALID_ID
    }

    pub fn role(&self) -> StateRole {
        self.0.raft.state
    }

    pub fn leader(&self) -> Option<Member> {
        Member::from_raft(self.0.raft.leader_id)
    }

    pub fn is_handing_over(&self) -> bool {
        self.0.raft.lead_transferee.is_some()
    }

    /// With the entries that have yet to be put in the [`store`](Self::store).
    pub fn log(&self) -> LogView<'_> {
        LogView(&self.0.raft.raft_log)
    }

    pub fn store(&self) -> &Entries {
        self.0.store()
    }

    /// On a leader, the last entry that the peer has acknowledged.
    pub fn matched(&self, peer: Member) -> u64 {
        self.progress(peer).matched
    }

    /// To be heard is not enough: one that does not answer may be deaf, and would never take over.
    pub fn keeps_up(&self, peer: Member) -> bool {
        let progress = self.progress(peer);
        self.is_close_behind(peer) && progress.recent_active
    }

    /// Unlike [`keeps_up`](Self::keeps_up), this does not lapse for a round trip at each check for a majority.
    pub fn is_close_behind(&self, peer: Member) -> bool {
        let progress = self.progress(peer);
        progress.state == ProgressState::Replicate
            && progress.matched + 64 >= self.log().committed()
    }

    /// On a follower, since its leader last spoke.
    pub fn silent_ticks(&self) -> usize {
        self.0.raft.election_elapsed
    }

    /// Whether the last tick was one in which a leader sends heartbeats.
    pub fn has_just_beaten(&self) -> bool {
        self.0.raft.heartbeat_elapsed() == 0
    }

    pub fn has_ready(&self) -> bool {
        self.0.has_ready()
    }
}

/// What the library means its users to do.
impl Raft {
    pub fn new(me: Member, applied: u64, entries: Entries) -> Self {
        let config = raft::Config {
            id: me.raft_id(),
            applied,
            election_tick: QUORUM_CHECK_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            check_quorum: true,
            pre_vote: true,
            // Followers learn what is replicated from the next append or heartbeat.
            skip_bcast_commit: true,
            max_size_per_msg: 64 << 10,
            max_inflight_msgs: 128,
            // `batch_append` must stay off: it corrupts appends when messages are lost.
            ..raft::Config::default()
        };
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        Self(RawNode::new(&config, entries, &silence).expect("a valid configuration"))
    }

    pub fn mut_store(&mut self) -> &mut Entries {
        self.0.mut_store()
    }

    pub fn step(&mut self, message: Message) {
        // An error means only that Raft had no use for the message.
        drop(self.0.step(message));
    }

    pub fn propose(&mut self, entry: Vec<u8>) {
        self.0.propose(Vec::new(), entry).expect("a leader takes proposals");
    }

    pub fn campaign(&mut self) {
        self.0.campaign().expect("a member may stand");
    }

    /// Only for a leader: a follower would stand by the library's timer.
    pub fn tick(&mut self) {
        self.0.tick();
    }

    pub fn ping(&mut self) {
        self.0.ping();
    }

    pub fn ready(&mut self) -> Ready {
        self.0.ready()
    }

    pub fn advance_append_async(&mut self, ready: Ready) {
        self.0.advance_append_async(ready);
    }

    pub fn advance_apply_to(&mut self, index: u64) {
        self.0.advance_apply_to(index);
    }

    pub fn on_persist_ready(&mut self, number: u64) {
        self.0.on_persist_ready(number);
    }
}

/// Terms and elections, beneath its interface.
impl Raft {
    /// It knows of no leader then.
    pub fn follow_in(&mut self, term: u64) {
        self.0.raft.become_follower(term, INVALID_ID);
    }

    pub fn step_down(&mut self) {
        self.follow_in(self.term());
    }

    pub fn drop_messages(&mut self) {
        self.0.raft.msgs.clear();
    }

    /// It will vote for nobody else in this term.
    pub fn spend_vote(&mut self) {
        if !self.has_voted() {
            self.0.raft.vote = self.0.raft.id;
        }
    }

    /// Raft lets a follower vote for another as soon as it knows of no leader.
    pub fn forget_leader(&mut self) {
        self.0.raft.leader_id = INVALID_ID;
    }

    /// A follower's tick. Returns how many there have been since the leader last spoke.
    pub fn count_silence(&mut self) -> usize {
        self.0.raft.election_elapsed += 1;
        self.0.raft.election_elapsed
    }

    /// Obeys an append or a heartbeat of this term, without taking it for a sign of its leader.
    pub fn obey_only(&mut self, message: Message) {
        match message.msg_type {
            MessageType::MsgAppend => self.0.raft.handle_append_entries(&message),
            _ => self.0.raft.handle_heartbeat(message),
        }
    }

    /// From the next pre-vote back to this term's election, with only its own vote so far.
    pub fn resume_candidacy(&mut self) {
        let raft = &mut self.0.raft;
        raft.state = StateRole::Candidate;
        let own = raft.id;
        raft.mut_prs().reset_votes();
        raft.mut_prs().record_vote(own, true);
    }

    /// A candidate keeps the answer, but neither wins nor loses by it yet.
    pub fn note_vote(&mut self, voter: Member, is_granted: bool) {
        self.0.raft.mut_prs().record_vote(voter.raft_id(), is_granted);
    }

    /// Has a candidate act on the answers that it has noted.
    pub fn count_votes(&mut self) {
        let (me, term, msg_type) =
            (self.0.raft.id, self.term(), MessageType::MsgRequestVoteResponse);
        self.step(Message { from: me, to: me, term, msg_type, ..Default::default() });
    }

    /// Sends the request for a vote again, unless the voter has answered.
    pub fn ask_again(&mut self, voter: Member, request: &Message) {
        let (raft, to) = (&mut self.0.raft, voter.raft_id());
        if !raft.prs().votes().contains_key(&to) {
            raft.msgs.push(Message { to, ..request.clone() });
        }
    }

    /// Leads the next term without an election. The caller must know that nobody else can.
    pub fn seize_next_term(&mut self) {
        self.0.raft.become_candidate();
        self.0.raft.become_leader();
    }

    /// The next check for a majority counts the peer as heard.
    pub fn presume_active(&mut self, peer: Member) {
        self.progress_mut(peer).recent_active = true;
    }

    /// Has the heir stand for election.
    pub fn hand_over(&mut self, heir: Member) {
        self.0.transfer_leader(heir.raft_id());
        // Raft gives the order only once the heir has acknowledged the last entry, and a sick leader may
        // never hear that in time. This one follows the entries, and counts only if they have arrived.
        let index = self.log().last_index();
        if self.progress(heir).matched < index {
            self.send(
                heir,
                Message { msg_type: MessageType::MsgTimeoutNow, index, ..Default::default() },
            );
        }
    }
}

/// Replication, beneath its interface.
impl Raft {
    pub fn drop_heartbeats(&mut self) {
        self.0.raft.msgs.retain(|message| message.msg_type != MessageType::MsgHeartbeat);
    }

    pub fn send_appends(&mut self) {
        self.0.raft.bcast_append();
    }

    /// They share one append if they fit. Otherwise Raft would keep the rest until the follower has answered.
    pub fn propose_together(&mut self, entries: Vec<Bytes>) {
        let (from, msg_type, count) = (self.0.raft.id, MessageType::MsgPropose, entries.len());
        let entries = entries.into_iter().map(|data| Entry { data, ..Entry::default() }).collect();
        let proposal = Message { from, msg_type, entries, ..Default::default() };
        self.0.raft.step(proposal).expect("a leader takes proposals");
        for peer in (0..self.store().group_size).map(Member).filter(|it| it.raft_id() != from) {
            for _ in 1..count {
                if self.progress(peer).next_idx <= self.log().last_index() {
                    self.0.raft.send_append(peer.raft_id());
                }
            }
        }
    }

    /// Voids the peer's vote and acknowledgments, what it has yet to be sent, and any handover to it.
    pub fn forget_peer(&mut self, peer: Member) {
        let raft = &mut self.0.raft;
        let votes = raft.prs().votes().clone();
        raft.mut_prs().reset_votes();
        for (voter, vote) in votes.into_iter().filter(|&(voter, _)| voter != peer.raft_id()) {
            raft.mut_prs().record_vote(voter, vote);
        }
        raft.msgs.retain(|message| message.to != peer.raft_id());
        if raft.lead_transferee == Some(peer.raft_id()) {
            ledgerline_protocol::probe!("an heir restarts during a handover");
            raft.abort_leader_transfer();
        }
        let next_index = raft.raft_log.last_index() + 1;
        let progress = self.progress_mut(peer);
        progress.matched = 0;
        progress.committed_index = 0;
        progress.become_probe();
        progress.next_idx = next_index;
    }

    /// On a leader, asks the peer where its log ends, unless it has acknowledged everything.
    pub fn probe_again(&mut self, peer: Member) {
        if self.role() == StateRole::Leader && self.matched(peer) < self.log().last_index() {
            self.progress_mut(peer).resume();
            self.0.raft.send_append(peer.raft_id());
        }
    }

    /// Notes a leader's sync, without counting it towards a majority. Returns whether that is news.
    pub fn note_synced(&mut self, end: Position) -> bool {
        self.0.raft.raft_log.maybe_persist(end.index, end.term)
    }

    pub fn count_own_sync(&mut self, me: Member, index: u64) {
        if self.progress_mut(me).maybe_update(index)
            && self.0.raft.maybe_commit()
            && self.0.raft.should_bcast_commit()
        {
            self.send_appends();
        }
    }

    /// Tells the peer to skip, though the log may still reach it.
    pub fn send_skip(&mut self, peer: Member, to: Position) {
        let snapshot = Some(entries::snapshot_at(to, self.store().group_size)).into();
        self.send(
            peer,
            Message { msg_type: MessageType::MsgSnapshot, snapshot, ..Default::default() },
        );
    }

    /// Sends the entries after `index` without waiting to hear that the peer has got that far.
    pub fn replicate_after(&mut self, peer: Member, index: u64) {
        let progress = self.progress_mut(peer);
        progress.become_replicate();
        progress.next_idx = index + 1;
        self.0.raft.send_append(peer.raft_id());
    }

    /// After a skip. Raft would learn this only with the next entry, and if it stood first, it would look for the old ones.
    pub fn note_applied(&mut self, index: u64) {
        self.0.raft.raft_log.applied = index;
    }

    /// Skips to a position of its own making.
    pub fn replace_log(&mut self, end: Position) {
        assert!(self.0.raft.restore(entries::snapshot_at(end, self.store().group_size)));
    }

    fn send(&mut self, to: Member, message: Message) {
        let term = self.term();
        self.0.raft.msgs.push(Message { to: to.raft_id(), term, ..message });
    }

    fn progress(&self, member: Member) -> &Progress {
        self.0.raft.prs().get(member.raft_id()).expect("membership is fixed")
    }

    fn progress_mut(&mut self, member: Member) -> &mut Progress {
        self.0.raft.mut_prs().get_mut(member.raft_id()).expect("membership is fixed")
    }
}
