//! Leading: beginning and ending a term, handing over, and knowing that one still leads.
//!
//! Being elected is in `candidacy`. Whether to hand over, and to whom, is up to the owner.

use std::time::Duration;

use ledgerline_model::{NodeId, Term};
use ledgerline_protocol::{distances::Reach, probe};
use raft::StateRole;

use super::candidacy::Candidacy;
use super::{Event, Replica, WINDOW};
use crate::basics::{Fitness, Lack, Member, Round, TICK, reached_by};
use crate::consensus::election::ElectionTimer;
use crate::guard::Act;
use crate::message::Message;
use crate::rollback::content::Author;

/// A peer that has been silent for this long is no heir.
const SILENCE_TICKS: u32 = 9;
/// Nor is one whose disk has held up its log for this long: its own vote would come too late.
pub const STALL: Duration = Duration::from_millis(500);
/// A checkpoint or a step of a merge that takes this long has hung. It is a guess, on the safe side:
/// a checkpoint writes tens of megabytes, and a step a few hundred at most.
const HUNG: Duration = Duration::from_secs(3);
/// Half a second. A follower lags if it lacks what was replicated between one and two of these ago.
const LAG_TICKS: u64 = 20;
/// Operators are told of a member that is behind by so many of those.
const REPORTED_LAGS: usize = 4;

pub struct Leadership {
    pub candidacy: Candidacy,
    pub reach: Reach,
    /// The term for which the owner was last told to lead, until it is told to yield.
    reign: Option<u64>,
    /// Of its entries in the last term that it has won.
    pub author: Author,
    /// For how long one checkpoint has left no room in the table.
    overfull: Wait,
    /// For how long one checkpoint, and one step of a merge, have been with the disk.
    flushing: Wait,
    merging: Wait,
    draining: bool,
    is_leaving: bool,
    /// The term that the owner wants to see ended.
    unwanted_term: Option<u64>,
    /// How far the log was replicated at the last two multiples of [`LAG_TICKS`], the earlier first.
    replicated_lately: [Option<u64>; 2],
    /// Where the log ended at the last few, likewise.
    logged_lately: [u64; REPORTED_LAGS + 1],
    /// The latest round that the owner waits for, that was sent, and that a majority confirmed.
    wanted: Round,
    sent: Round,
    confirmed: Round,
}

impl Leadership {
    pub fn new(timer: ElectionTimer) -> Self {
        let (wanted, sent, confirmed) = Default::default();
        Self {
            candidacy: Candidacy::new(timer),
            reach: Reach::default(),
            reign: None,
            author: Author::default(),
            overfull: Wait::default(),
            flushing: Wait::default(),
            merging: Wait::default(),
            draining: false,
            is_leaving: false,
            unwanted_term: None,
            replicated_lately: [None; 2],
            logged_lately: Default::default(),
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

    /// What [`confirm`](Self::confirm) would return.
    pub fn next_round(&self) -> Round {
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

    pub fn set_reach(&mut self, reach: Reach) {
        self.leadership.reach = reach;
    }

    /// Whether a majority is much nearer, so that nothing should wait for this peer.
    pub(super) fn is_far(&self, peer: Member) -> bool {
        self.leadership.reach.is_far(peer.0)
    }

    /// How many entries, or rounds of confirmation, may be under way.
    pub(super) fn window(&self) -> u64 {
        WINDOW + self.leadership.reach.more_under_way() as u64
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

    /// As in [`NodeStatus`](ledgerline_model::status::NodeStatus::laggards). It goes by what was logged, and not by what
    /// was replicated, so that it also tells when a majority is stuck. The leader's own disk may be among them.
    pub fn laggards(&self) -> impl Iterator<Item = NodeId> {
        let due = self.leadership.logged_lately[0].max(1).min(self.last_index());
        let is_silent = |it: Member| {
            it != self.me
                && u64::from(self.links[it.0].silent_ticks) > REPORTED_LAGS as u64 * LAG_TICKS
        };
        let members = self.peers().chain([self.me]).filter(|_| self.is_leader());
        let late = members.filter(move |&it| is_silent(it) || self.raft.matched(it) < due);
        late.map(|it| self.group.members[it.0])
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
            self.leadership.logged_lately.rotate_left(1);
            self.leadership.logged_lately[REPORTED_LAGS] = self.last_index();
        }
        if self.is_leader() {
            self.tick_as_leader(is_late);
        } else if self.may(Act::TakePart) {
            self.tick_as_follower();
        }
    }

    fn tick_as_leader(&mut self, is_late: bool) {
        self.leadership.candidacy.tick_as_leader(self.raft.term());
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
        } else if self.is_serving()
            && wanted > sent
            && sent.0 < confirmed.0 + self.window()
            && !self.has_a_round_coming()
        {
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
