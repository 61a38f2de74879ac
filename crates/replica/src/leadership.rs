//! Who leads: when to stand for election, when to hand over, and how to know that one still leads.

use std::{mem, ops::Range, time::Duration};

use ledgerline_model::{GroupKind, NodeId, Term};
use ledgerline_protocol::{Moment, probe};
use serde::{Deserialize, Serialize};

use crate::{Event, Replica, Seat, TICK, WINDOW, message::Message, reached_by, rejoin::Standing};

const HEARTBEAT_TICKS: usize = 3;
/// For this long after hearing from its leader a follower helps nobody to depose it, and a leader
/// that hears from nobody for this long steps down.
const LEASE_TICKS: usize = 20;
/// How long a follower waits before it stands.
const PATIENCE_TICKS: Range<usize> = LEASE_TICKS + 2..LEASE_TICKS + 14;
/// The same when the leader is known to be gone, and for how long that haste lasts.
const HASTY_PATIENCE_TICKS: Range<usize> = 1..5;
const HASTE_TICKS: u32 = 30;
/// The preferred leader gets its group back once it has been fit for this long.
const RETURN_TICKS: u32 = 80;
/// It is sent an entry first, because in an idle group it would not know that its disk is slow.
const TRIAL_TICKS: u32 = RETURN_TICKS - STALL_TICKS;
/// A replica that was starved, partly cut off or on a slow disk does not ask to lead for this long.
const DOUBTFUL_TICKS: u32 = 1_200;
/// A follower's disk is slow once it has held up the log for this long.
const SLOW_TICKS: u32 = 8;
/// A disk has stalled once it has held up the log for this long.
const STALL_TICKS: u32 = 20;
/// A node is starved of CPU once it has lost this much more time than it has had. A follower says so
/// sooner, so that no leader moves when they are all starved alike.
const STARVED: Duration = Duration::from_millis(800);
const HUNGRY: Duration = Duration::from_millis(400);
/// One pause is not starvation, however long it was.
const LONGEST_COUNTED_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Leadership {
    /// The term for which the owner was last told to lead, until it is told to yield.
    reign: Option<u64>,
    patience_ticks: usize,
    haste_ticks: u32,
    /// Rises while the followers' disks are ahead of this one, and falls otherwise.
    disk_lag: u32,
    /// Rises while ticks come late, and falls otherwise.
    lost_time: Duration,
    /// The term that it last tried to leave for being starved, and when. Unless it goes on starving as a
    /// follower, leading is the cause, as under a quota, and the group would only go round and round.
    resigned: Option<(u64, Moment)>,
    /// The node's CPU time at the last tick.
    worked: Duration,
    doubtful_ticks: u32,
    /// For how long one write, or a checkpoint that leaves no room in the table, has been under way.
    stalled_ticks: u32,
    synced_frame: u64,
    draining: bool,
    /// The latest round that the owner waits for, that was sent, and that a majority confirmed.
    wanted: Round,
    sent: Round,
    confirmed: Round,
}

/// How good a leader a replica would make now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fitness {
    /// It has no table to serve from.
    Hollow,
    /// It is not sound, is draining, has a stalled disk, or has not been heard from.
    Unfit,
    /// It is a follower that gets too little CPU time.
    Hungry,
    /// It made a poor leader not long ago, which is still better than none.
    Doubtful,
    Fit,
}

/// One check that the leader still leads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(u64);

pub fn raft_config(me: Seat, applied: u64) -> raft::Config {
    raft::Config {
        id: me.raft_id(),
        applied,
        election_tick: LEASE_TICKS,
        heartbeat_tick: HEARTBEAT_TICKS,
        check_quorum: true,
        pre_vote: true,
        // Followers learn what is replicated from the next append or heartbeat.
        skip_bcast_commit: true,
        max_size_per_msg: 64 << 10,
        max_inflight_msgs: 128,
        // `batch_append` must stay off: it corrupts appends when messages are lost.
        ..raft::Config::default()
    }
}

impl Replica {
    /// Once [`confirmed`](Self::confirmed) reaches the round returned, this replica is known to
    /// have still been the leader at some instant after this call.
    pub fn confirm(&mut self) -> Round {
        self.leadership.wanted = Round(self.leadership.sent.0 + 1);
        self.leadership.wanted
    }

    pub fn confirmed(&self) -> Round {
        self.leadership.confirmed
    }

    /// Between an [`Event::Lead`] and the first sign that the term is over.
    pub fn is_serving(&self) -> bool {
        self.is_raft_leader() && self.leadership.reign == Some(self.raft.raft.term)
    }

    /// Hands over, and does not ask to lead again.
    pub fn drain(&mut self) {
        self.leadership.draining = true;
    }

    /// Whether this replica leads in the place of the preferred one, which is ready to take over.
    pub fn is_due_to_hand_back(&self) -> bool {
        self.is_raft_leader()
            && self.fitness() == Fitness::Fit
            && self.keeps_up(Seat(0))
            && self.links[0].fit_for_ticks > RETURN_TICKS
    }

    /// Does nothing unless that is due. A shard's owner must choose the moment; other groups need not.
    pub fn hand_back(&mut self) {
        if self.is_due_to_hand_back() {
            probe!("the preferred leader gets its group back");
            self.links[0].fit_for_ticks = 0;
            self.raft.transfer_leader(Seat(0).raft_id());
        }
    }

    /// A hint, which may be wrong. Unless a majority has it too, nothing comes of it.
    pub fn handle_peer_gone(&mut self, peer: NodeId) {
        let Some(seat) = self.seat_of(peer).filter(|&seat| seat != self.me) else { return };
        self.links[seat.0].note_fitness(Fitness::Unfit);
        if self.leader() == Some(peer) {
            self.raft.raft.leader_id = raft::INVALID_ID;
            self.raft.raft.election_elapsed = 0;
            self.leadership.haste_ticks = HASTE_TICKS;
            self.draw_patience();
        }
    }

    /// A replica that finds its disk up to date without a leader's help has probably lost power
    /// together with the others. It stands early, and the preferred leader first.
    pub(crate) fn expect_no_leader(&mut self) {
        if self.leader().is_some() || self.raft.raft.term == 0 {
            return;
        }
        self.raft.raft.election_elapsed = LEASE_TICKS * 3 / 4;
        if self.me == Seat(0) {
            self.leadership.haste_ticks = HASTE_TICKS;
        }
    }

    /// Somebody outside the group knows that it has had this term. Raft does the same on hearing so.
    pub fn hear_of_term(&mut self, Term(term): Term) {
        if let Standing::Suspect { canvass, .. } = &mut self.standing {
            canvass.hear_of_term(term);
        } else if term > self.raft.raft.term {
            self.raft.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    /// Ends this term early.
    pub fn hand_over(&mut self) {
        self.hand_over_to_better_than(Fitness::Unfit);
    }

    /// This follower can reach something that the leader needs and cannot.
    pub fn give_way_to(&mut self, heir: NodeId) {
        let Some(heir) = self.seat_of(heir).filter(|&seat| seat != self.me) else { return };
        if self.is_serving()
            && self.raft.raft.lead_transferee.is_none()
            && self.links[heir.0].fitness > Fitness::Unfit
            && self.keeps_up(heir)
        {
            tracing::warn!(group = self.group.name, "partly cut off, so handing over");
            self.leadership.doubtful_ticks = DOUBTFUL_TICKS;
            self.raft.transfer_leader(heir.raft_id());
        }
    }

    fn hand_over_to_better_than(&mut self, fitness: Fitness) {
        if let Some(heir) = self.heir_better_than(fitness) {
            self.raft.transfer_leader(heir.raft_id());
        }
    }

    /// `None` while a handover is under way.
    fn heir_better_than(&self, fitness: Fitness) -> Option<Seat> {
        let merit = |&peer: &Seat| (self.links[peer.0].fitness, self.progress(peer).matched);
        let better = self.peers().filter(|p| self.links[p.0].fitness > fitness);
        // Nothing is proposed during a handover, which ends only when the heir has caught up.
        let heir = better.filter(|&peer| self.keeps_up(peer)).max_by_key(merit);
        heir.filter(|_| self.raft.raft.lead_transferee.is_none())
    }

    /// To be heard is not enough: one that does not answer may be deaf, and would never take over.
    fn keeps_up(&self, peer: Seat) -> bool {
        let progress = self.progress(peer);
        progress.state == raft::ProgressState::Replicate
            && progress.recent_active
            && progress.matched + 64 >= self.raft.raft.raft_log.committed
    }

    pub(crate) fn fitness(&self) -> Fitness {
        let Leadership { draining, stalled_ticks, lost_time, doubtful_ticks, .. } = self.leadership;
        if self.is_hollow() {
            Fitness::Hollow
        } else if !self.standing.is_sound() || draining || stalled_ticks >= STALL_TICKS {
            Fitness::Unfit
        } else if lost_time >= HUNGRY && !self.is_raft_leader() {
            Fitness::Hungry
        } else if doubtful_ticks > 0 {
            Fitness::Doubtful
        } else {
            Fitness::Fit
        }
    }

    /// It has been elected and has applied its predecessors' entries, but its owner has not heard.
    pub(crate) fn is_about_to_lead(&self) -> bool {
        self.leadership.reign.is_none()
            && self.is_raft_leader()
            && self.applied.term == self.raft.raft.term
    }

    pub(crate) fn poll_leadership(&mut self) -> Option<Event> {
        let term = self.raft.raft.term;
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
                self.leadership.disk_lag = 0;
                Some(Event::Lead(Term(term)))
            }
            _ => None,
        }
    }

    /// A tick that is late because the node was at work says nothing: any other leader would be as busy.
    pub(crate) fn note_lateness(&mut self, late: Duration, worked: Duration) {
        let Leadership { lost_time, worked: before, .. } = &mut self.leadership;
        let had = worked.saturating_sub(mem::replace(before, worked)).max(TICK);
        let lost = (TICK + late).saturating_sub(had).min(LONGEST_COUNTED_PAUSE);
        *lost_time = (*lost_time + lost).saturating_sub(had).min(STARVED);
    }

    pub(crate) fn tick_leadership(&mut self) {
        for link in &mut self.links {
            link.silent_ticks = link.silent_ticks.saturating_add(1);
            link.fit_for_ticks = link.fit_for_ticks.saturating_add(1);
            let is_heard = link.silent_ticks as usize <= 3 * HEARTBEAT_TICKS;
            link.note_fitness(if is_heard { link.fitness } else { Fitness::Unfit });
        }
        let synced_frame = self.log.synced_frame();
        let is_stuck = self.log.is_writing() && synced_frame == self.leadership.synced_frame;
        let is_stalled = is_stuck || self.is_table_overfull();
        let leadership = &mut self.leadership;
        leadership.synced_frame = synced_frame;
        leadership.stalled_ticks =
            if is_stalled { leadership.stalled_ticks.saturating_add(1) } else { 0 };
        leadership.haste_ticks = leadership.haste_ticks.saturating_sub(1);
        leadership.doubtful_ticks = leadership.doubtful_ticks.saturating_sub(1);
        if self.is_raft_leader() {
            self.tick_as_leader();
        } else {
            self.tick_as_follower();
        }
    }

    /// The election timer is ours, because Raft's own draws on randomness that cannot be seeded.
    fn tick_as_follower(&mut self) {
        // Otherwise it would be handed the group, and lose the election by being late with its vote.
        if self.leadership.stalled_ticks >= SLOW_TICKS || self.leadership.lost_time >= HUNGRY {
            self.leadership.doubtful_ticks = DOUBTFUL_TICKS;
        }
        if self.leadership.lost_time >= STARVED {
            self.leadership.resigned = None;
        }
        let in_haste = self.leadership.patience_ticks < PATIENCE_TICKS.start;
        if self.leader().is_some() {
            self.leadership.haste_ticks = 0;
        } else if self.raft.raft.term == 0 && self.me == Seat(0) {
            self.leadership.haste_ticks = HASTE_TICKS;
        }
        // Afresh for each silence. Otherwise a long draw would never be used, and so be kept for ever.
        if in_haste != (self.leadership.haste_ticks > 0) || self.raft.raft.election_elapsed == 0 {
            self.draw_patience();
        }
        if !self.standing.is_suspect() {
            self.raft.raft.election_elapsed += 1;
        }
        // Terms are cheap, but one whose votes are still being synced must be given its chance.
        let patience = match self.raft.raft.state {
            raft::StateRole::Candidate => self.leadership.patience_ticks.max(LEASE_TICKS / 2),
            _ => self.leadership.patience_ticks,
        };
        if self.standing.is_sound() && self.raft.raft.election_elapsed >= patience {
            self.raft.raft.election_elapsed = 0;
            self.draw_patience();
            self.raft.campaign().expect("a member may stand");
        }
    }

    fn draw_patience(&mut self) {
        let hasty = self.leadership.haste_ticks > 0;
        let range = if hasty { HASTY_PATIENCE_TICKS } else { PATIENCE_TICKS };
        self.leadership.patience_ticks = self.rng.usize(range);
    }

    fn tick_as_leader(&mut self) {
        self.raft.tick();
        if !self.is_raft_leader() {
            return;
        }
        if self.leadership.sent > self.leadership.confirmed {
            self.ask_followers();
        }

        // A leader applies only what it has synced itself, so its disk sets the group's pace.
        let log = &self.raft.raft.raft_log;
        let ahead = self.peers().filter(|&peer| self.progress(peer).matched > log.persisted);
        let outrun = ahead.count() + 1 >= self.group.members.majority();
        let is_stuck = self.leadership.stalled_ticks > 0;
        let lag = &mut self.leadership.disk_lag;
        *lag = if outrun && is_stuck { *lag + 2 } else { lag.saturating_sub(3) };
        if *lag > 24 {
            probe!("a leader finds its disk slow");
            tracing::warn!(group = self.group.name, "the disk is slower than the followers'");
            *lag = 0;
            // The second time, even a follower that was poor a while ago is better: it is ahead now.
            if mem::replace(&mut self.leadership.doubtful_ticks, DOUBTFUL_TICKS) > 0 {
                self.hand_over();
            }
        }

        self.hand_over_if_starved();
        if self.is_hollow() {
            probe!("a hollow replica is elected");
        }
        if self.fitness() < Fitness::Fit {
            self.hand_over_to_better_than(self.fitness());
        } else if self.links[0].fit_for_ticks == TRIAL_TICKS {
            // It is refused only during a handover.
            let _ = self.raft.propose(Vec::new(), Vec::new());
        } else if !matches!(self.group.kind, GroupKind::Shard { .. }) {
            self.hand_back();
        }
    }

    /// It may never be silent for long enough to be deposed, and would hold the group to its own pace.
    fn hand_over_if_starved(&mut self) {
        let (term, now) = (self.raft.raft.term, self.now);
        let was_in_vain = |(left, at)| left < term && now - at < TICK * DOUBTFUL_TICKS;
        if self.leadership.lost_time >= STARVED
            && !self.leadership.resigned.is_some_and(was_in_vain)
            && let Some(heir) = self.heir_better_than(Fitness::Hungry)
        {
            probe!("a leader finds itself starved");
            tracing::warn!(group = self.group.name, "short of CPU time, so handing over");
            (self.leadership.lost_time, self.leadership.resigned) = (HUNGRY, Some((term, now)));
            self.raft.transfer_leader(heir.raft_id());
        }
    }

    /// Few rounds are under way at a time, and each serves everyone who asked before it was sent.
    pub(crate) fn send_confirm(&mut self) {
        let Leadership { wanted, sent, confirmed, .. } = self.leadership;
        if self.is_serving() && wanted > sent && sent.0 < confirmed.0 + WINDOW {
            self.ask_followers();
        }
    }

    fn ask_followers(&mut self) {
        self.leadership.sent = self.leadership.sent.max(self.leadership.wanted);
        for peer in self.peers() {
            self.send(peer, Message::Confirm(self.leadership.sent));
        }
    }

    pub(crate) fn answer_confirm(&mut self, to: Seat, round: Round) {
        self.send(to, Message::Confirmed { round, term: self.raft.raft.term });
    }

    /// Once a majority has answered, it had not moved past this term, so no later leader had been elected.
    pub(crate) fn handle_confirmed(&mut self, from: Seat, round: Round, term: u64) {
        if self.is_serving() && term == self.raft.raft.term {
            self.links[from.0].confirmed = self.links[from.0].confirmed.max(round);
            let followers = self.peers().map(|peer| self.links[peer.0].confirmed);
            let by_majority = reached_by(self.group.members.majority() - 1, followers);
            self.leadership.confirmed = self.leadership.confirmed.max(by_majority);
        }
    }
}
