//! Whether a group should have another leader, and which.
//!
//! There are four reasons to move, and [`Policy::choose`] has them all. The one that matters under
//! faults is that a follower *outdoes* the leader: it would serve much better, round after round. The
//! policy does not know why. A slow or lossy link, a slow disk, a starved CPU and a partial cut all
//! arrive here as the same few numbers, a [`Health`], which leader and follower measure in the same way
//! and at the same time. So whatever is slow for both of them, or down, moves nobody.
//!
//! `journal/one-placement-policy.md` has the measurements behind the constants.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{GroupKind, NodeId};
use ledgerline_protocol::{Lag, Moment};
use ledgerline_replica::Fitness;
use serde::{Deserialize, Serialize};

use super::precedence::{Load, Precedence};
use super::prober::{FRESH_ROUNDS, Gaps};

/// A follower outdoes its leader if the leader's delay is twice its own and this much more. That is
/// about what a change of leader adds to the checkouts that are under way.
const MARGIN_MS: u64 = 40;
/// Evidence against the leader grows in each round in which a follower outdoes it, and fades by one
/// in every round. So it takes four rounds on end, or more than one round in three for longer.
const EVIDENCE_PER_ROUND: u32 = 3;
const ENOUGH_EVIDENCE: u32 = 9;
/// A follower that queues for a core twice as long as it works has a crowded machine. Nodes seem to
/// come and go from there, so that it reaches more than its leader takes twice as long to prove.
const CROWDED: u16 = 200;
/// A disk with this delay has as good as stalled. A decision waits for two syncs, and so outlasts a
/// client's timeout of 400 ms. Other groups' delays are divided by three, so theirs takes 600 ms to sync.
const STALLED_DISK_MS: u16 = 200;
/// A leader that adds this wait still answers well within that timeout.
const USEFUL_WAIT_MS: u16 = 150;
/// The preferred leader gets its group back after this many good rounds. It is sent an entry a little
/// earlier, because in an idle group nobody would know that its disk is slow.
const PROBATION_ROUNDS: u32 = 10;
const TRIAL_ROUND: u32 = 7;
/// Its write of that entry is judged once, so that one which fails is tried again.
const VERDICT_ROUND: u32 = 9;
/// A busy leader may be working off an outage's backlog, which another change of leader would hold up. So it
/// waits for this many calm rounds on end. But it waits no longer than the last round here, by when the five
/// seconds are over, since it may be busy only for sharing its machine with other stand-ins.
const CALM_ROUNDS: u32 = 3;
const LAST_PROBATION_ROUND: u32 = 40;
/// If both disks are this slow, a change of leader would use up what an outage has left of those seconds. So it waits as long.
const SLOW_WRITE_MS: u16 = 100;
/// A replica that was outdone does not ask to lead for this long. Some faults show only under a
/// leader's traffic, so the time doubles whenever it is outdone again soon afterwards.
const FIRST_REST: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(480);
/// A former leader that is slow in this many rounds as a follower was not slow from leading.
const STILL_SLOW_ROUNDS: u32 = 3;
/// Nor was one that has since led for this many rounds on end without being slow.
const WELL_AGAIN_ROUNDS: u32 = 10;
/// A follower that has answered none of this many rounds' questions is out of reach, and not just behind.
const UNREACHED_ROUNDS: u32 = 5;
/// A stand-in looks for a follower with more room only once it has led for so long, and its outage is over.
const SPREADS_AFTER_ROUNDS: u32 = LAST_PROBATION_ROUND - PROBATION_ROUNDS;
/// What each decision group that a follower leads beyond its leader's adds to its delay (guessed). A node's own work is
/// taken out of what it measures, so the best machine would otherwise look as good with all the groups as with one.
const MS_FOR_EACH_GROUP: u64 = MARGIN_MS / 2;

/// How well a replica serves, or would serve, by what it measured in the last round.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Health {
    pub gaps: Gaps,
    /// No majority of its own group is within its reach, so it could win no election. A hollow
    /// follower does not count its leader, because it needs some other replica to pass the group on to.
    pub lacks_quorum: bool,
    /// What a transaction waits for the network, for a CPU and for a slow read, beyond the node's own
    /// work. Leading may itself be the cause of each.
    pub waiting_ms: u16,
    /// The [`Lag`] of its poorest link to a leader that it works with.
    pub lag_ms: u16,
    /// What it waits for the logs' disks: the node's own, and those of a majority within its reach.
    /// A read that has hung counts here too.
    pub disk_ms: u16,
    /// What its last write to the log took. In an idle group that is too little of any round to show above.
    pub last_write_ms: u16,
    /// A read is slow, and may yet turn out to have hung.
    pub has_slow_read: bool,
    /// The CPU time of the node's turns, and how long they queued for a core for each 100 ms of it.
    pub worked_ms: u16,
    pub contention: u16,
    /// It was outdone as a leader not long ago.
    pub is_resting: bool,
    /// It is sent beside the rest, since the released build has no such field.
    #[serde(skip)]
    pub load: Load,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The leader is draining, has no table, or its owner needs a new term.
    Unfit,
    Outdone,
    /// A member of a better rank is well again. Ranks keep leaders at home, and spread them over its machines.
    Preferred,
    /// The leader is a stand-in, and a follower's node or machine has much less to do.
    Crowded,
}

/// One replica's part in the policy, whether it leads or follows.
pub struct Policy {
    kind: GroupKind,
    precedence: Precedence,
    /// How many other groups the leader works with.
    needed: u16,
    /// The last leader that this replica followed, since its last rest began.
    predecessor: Option<NodeId>,
    term: Option<Tenure>,
    rest: Rest,
}

/// What is known while this replica leads.
#[derive(Default)]
struct Tenure {
    rounds: u32,
    /// When this round began, and whether the last took half as long again as it should have.
    began: Moment,
    was_overdue: bool,
    mine: Health,
    followers: BTreeMap<NodeId, Follower>,
    /// For how many more rounds it counts as busy.
    busy_rounds: u32,
    was_outdone: bool,
    /// Rounds on end in which it has not been slow, and in which it has been in doubt.
    well_rounds: u32,
    doubtful_rounds: u32,
}

#[derive(Default)]
struct Follower {
    health: Health,
    /// The last question that it answered.
    asked: u64,
    /// The round of its last report, and whether it outdid the leader then.
    round: u32,
    is_better: bool,
    evidence: u32,
    /// Its gaps when the evidence began, if it began with those.
    first_gaps: Option<Gaps>,
    /// Good rounds on end in which it has had a better claim than the leader.
    probation: u32,
}

/// What a replica remembers of having been outdone.
#[derive(Default)]
struct Rest {
    until: Moment,
    length: Duration,
    /// How often it has been slow since, as a follower. If it was well as soon as it followed, then
    /// leading may be the cause, as under a quota or on a full network card. If its successor fared
    /// the same, so would any. So if this replica then has to lead again while it rests, it stays.
    slow_rounds: u32,
}

impl Health {
    fn delay_ms(&self) -> u64 {
        u64::from(self.waiting_ms) + u64::from(self.disk_ms)
    }

    fn lag(&self) -> Duration {
        Duration::from_millis(self.lag_ms.into())
    }

    /// It worked, or was ready to, for half of the round.
    pub fn is_busy(&self) -> bool {
        self.ready_ms() >= super::whole_ms(super::ROUND / 2)
    }

    /// For how long it worked, or was ready to.
    fn ready_ms(&self) -> u16 {
        let ready_ms = u64::from(self.worked_ms) * (100 + u64::from(self.contention)) / 100;
        super::whole_ms(super::ROUND.min(Duration::from_millis(ready_ms)))
    }

    /// A follower has little work, and would wait longer for a core if it had the leader's.
    fn delay_ms_in_place_of(&self, leader: &Self) -> u64 {
        self.delay_ms()
            + u64::from(leader.worked_ms) * u64::from(self.contention) / 100
            + MS_FOR_EACH_GROUP
                * u64::from(self.load.groups.saturating_sub(leader.load.groups.max(1)))
    }
}

impl Policy {
    pub fn new(kind: GroupKind, precedence: impl Into<Precedence>, needed: u16) -> Self {
        let precedence = precedence.into();
        Self { kind, precedence, needed, predecessor: None, term: None, rest: Rest::default() }
    }

    pub fn set_precedence(&mut self, precedence: Precedence) {
        if self.precedence.betters != precedence.betters {
            self.restart_probations(|_| true);
        }
        self.precedence = precedence;
    }

    pub fn set_needed(&mut self, needed: u16) {
        self.needed = needed;
    }

    pub fn is_resting(&self, now: Moment) -> bool {
        now < self.rest.until
    }

    /// An operator has changed the homes, and the move should not wait. A replica that is still unwell fails its
    /// probation, or is outdone again.
    pub fn end_rest(&mut self) {
        self.rest = Rest::default();
    }

    /// Begins a round in which this replica follows.
    pub fn follow(&mut self, mine: Health, now: Moment) {
        self.step_down(now);
        self.rest.slow_rounds += u32::from(u64::from(mine.waiting_ms) > MARGIN_MS);
    }

    pub fn note_leader(&mut self, leader: NodeId) {
        self.predecessor = Some(leader);
    }

    /// It no longer leads, if it did. One that its followers deposed for being late rests too: behind
    /// a narrow link it looks well as a follower, and would fail again under a leader's traffic.
    pub fn step_down(&mut self, now: Moment) {
        let was_unwell = |it: Tenure| it.was_outdone || u64::from(it.mine.waiting_ms) > MARGIN_MS;
        if self.term.take().is_some_and(was_unwell) {
            let is_relapse = now < self.rest.until + 2 * FIRST_REST;
            let length = if is_relapse { 2 * self.rest.length } else { Duration::ZERO };
            let length = length.clamp(FIRST_REST, LONGEST_REST);
            self.rest = Rest { until: now + length, length, slow_rounds: 0 };
            self.predecessor = None;
        }
    }

    /// Begins a round in which this replica leads.
    pub fn lead(&mut self, mut mine: Health, now: Moment) {
        let was_well = self.is_resting(now) && self.rest.slow_rounds < STILL_SLOW_ROUNDS;
        let was_in_doubt = self.is_in_doubt();
        let term = self.term.get_or_insert_default();
        term.doubtful_rounds = if was_in_doubt { term.doubtful_rounds + 1 } else { 0 };
        let is_slow = u64::from(mine.waiting_ms) > MARGIN_MS;
        term.well_rounds = if is_slow { 0 } else { term.well_rounds + 1 };
        if term.well_rounds == WELL_AGAIN_ROUNDS {
            self.rest.slow_rounds = STILL_SLOW_ROUNDS;
        }
        // One that has crashed or was drained says nothing about what leading does to a node.
        let was_outdone = |node| term.followers.get(&node).is_some_and(|it| it.health.is_resting);
        if was_well && self.predecessor.is_some_and(was_outdone) {
            mine.waiting_ms = 0;
        }
        term.was_overdue = term.rounds > 0 && now - term.began >= super::ROUND * 3 / 2;
        (term.rounds, term.began, term.mine) = (term.rounds + 1, now, mine);
        term.busy_rounds = term.busy_rounds.saturating_sub(1);
        for follower in term.followers.values_mut() {
            follower.evidence = follower.evidence.saturating_sub(1);
        }
    }

    /// In the last round the leader was busy, and the preferred leader would have been as busy.
    pub fn note_busy(&mut self) {
        self.term.iter_mut().for_each(|term| term.busy_rounds = CALM_ROUNDS);
    }

    /// Whether a follower could outdo the leader in this round. While none could, none need measure.
    pub fn is_in_doubt(&self) -> bool {
        self.term.as_ref().is_some_and(|term| {
            term.mine.gaps.leaders > 0
                || Lag::is_poor(term.mine.lag())
                || term.mine.delay_ms() > MARGIN_MS
                || term.followers.values().any(|follower| follower.evidence > 0)
        })
    }

    /// Whether the follower may have a better claim to the group than this leader, and so should measure.
    pub fn is_a_claimant(&self, follower: NodeId) -> bool {
        let is_crowded = self.term.as_ref().is_some_and(|Tenure { rounds, mine, .. }| {
            *rounds > SPREADS_AFTER_ROUNDS && mine.load.is_crowded(mine.is_busy())
        });
        self.precedence.betters.contains(&follower)
            || is_crowded
                && self.kind != GroupKind::Catalog
                && self.precedence.is_a_stand_in
                && self.precedence.shares_my_home(follower)
    }

    /// Takes a follower's answer to the question of round `asked`, and the leader's gaps as they are by
    /// now. Returns whether it is time to try that follower's disk.
    pub fn hear(&mut self, from: NodeId, asked: u64, theirs: Health, my_gaps: Gaps) -> bool {
        let has_a_claim = self.claim_of(from, theirs).is_some();
        let Some(term) = &mut self.term else { return false };
        term.mine.gaps = term.mine.gaps.min(my_gaps);
        let (mine, follower) = (term.mine, term.followers.entry(from).or_default());
        // On a lossy link the answers come in bunches, and each counts.
        if std::mem::replace(&mut follower.asked, asked) == asked {
            return false;
        }
        follower.round = term.rounds;
        // What a replica reaches is no reason to keep it or to choose it once its disk has stalled: it
        // serves nobody. Were it a reason only to choose it, two would pass the group to and fro.
        let has_stalled = mine.disk_ms >= STALLED_DISK_MS;
        let would_stall = theirs.disk_ms >= STALLED_DISK_MS && theirs.is_resting && !has_stalled;
        // A link that is poor enough is as good as cut.
        let is_better_linked = Lag::is_much_worse(mine.lag(), theirs.lag())
            && theirs.gaps.leaders <= mine.gaps.leaders;
        let has_fewer_gaps = mine.gaps.leaders > 0 && theirs.gaps < mine.gaps;
        let reaches_more = (has_fewer_gaps || is_better_linked) && !would_stall;
        let is_quicker = (has_stalled || theirs.gaps.leaders <= mine.gaps.leaders)
            && mine.delay_ms() > 2 * theirs.delay_ms_in_place_of(&mine) + MARGIN_MS;
        // A shard's new leader can do nothing at all until it has heard from every decision group,
        // so one that is still of some use stays.
        let would_stop = matches!(self.kind, GroupKind::Shard { .. })
            && theirs.gaps.leaders > 0
            && mine.gaps.leaders < self.needed
            && !has_stalled;
        (follower.health, follower.is_better) =
            (theirs, (reaches_more || is_quicker) && !would_stop && !theirs.lacks_quorum);

        if follower.is_better {
            // While a cluster starts, whoever asks last reaches most. That is no evidence once the
            // leader has caught up with what the follower reached at first.
            if follower.evidence == 0 || follower.first_gaps.is_some_and(|it| mine.gaps <= it) {
                follower.evidence = 0;
                follower.first_gaps = (reaches_more && !is_better_linked).then_some(theirs.gaps);
            }
            // A cut has two ends. If the decision leader moves first, the many shards need not. And a
            // leader too starved to keep its rounds on time would otherwise be the slowest to leave.
            let is_urgent = reaches_more && matches!(self.kind, GroupKind::Decision)
                || is_quicker && term.was_overdue;
            // Beside a slow read, the other end of the cut should move first. A hung one takes seconds to tell.
            let is_doubtful = !is_quicker
                && (theirs.contention >= CROWDED || theirs.has_slow_read && !mine.has_slow_read);
            let evidence = follower.evidence
                + match (is_doubtful, is_urgent) {
                    (true, _) => EVIDENCE_PER_ROUND - 1,
                    (false, true) => 2 * EVIDENCE_PER_ROUND,
                    (false, false) => EVIDENCE_PER_ROUND,
                };
            follower.evidence = evidence.min(ENOUGH_EVIDENCE + EVIDENCE_PER_ROUND);
        }
        if has_a_claim {
            // Well short of being outdone, so that it does not come and go.
            let is_well = 2 * theirs.delay_ms() <= 3 * mine.delay_ms() + MARGIN_MS
                && !Lag::is_much_worse(2 * theirs.lag(), mine.lag());
            let has_failed_its_trial = follower.probation + 1 == VERDICT_ROUND
                && u64::from(theirs.last_write_ms) > 2 * u64::from(mine.last_write_ms) + MARGIN_MS;
            let goes_on = is_well && !theirs.is_resting && !has_failed_its_trial;
            follower.probation = if goes_on { follower.probation + 1 } else { 0 };
            if theirs.last_write_ms.min(mine.last_write_ms) >= SLOW_WRITE_MS {
                term.busy_rounds = CALM_ROUNDS;
            }
        } else {
            follower.probation = 0;
        }
        follower.probation == TRIAL_ROUND
    }

    fn claim_of(&self, follower: NodeId, theirs: Health) -> Option<Reason> {
        let mine = self.term.as_ref()?.mine;
        if self.precedence.betters.contains(&follower) {
            return Some(Reason::Preferred);
        }
        (self.is_a_claimant(follower) && theirs.load.has_more_room_than(mine.load, mine.ready_ms()))
            .then_some(Reason::Crowded)
    }

    /// Those followers are down, silent, draining or catching up, or must wait for a takeover.
    pub fn restart_probations(&mut self, mut picks: impl FnMut(NodeId) -> bool) {
        let followers = self.term.iter_mut().flat_map(|term| &mut term.followers);
        followers.filter(|it| picks(*it.0)).for_each(|(_, it)| it.probation = 0);
    }

    /// Another of this node's groups is going to that follower. So the node is less crowded, and the follower more.
    pub fn note_departure(&mut self, heir: NodeId) {
        let Some(Tenure { mine, followers, .. }) = &mut self.term else { return };
        mine.load.groups = mine.load.groups.saturating_sub(1);
        if let Some(Follower { health, .. }) = followers.get_mut(&heir) {
            health.load.groups = health.load.groups.saturating_add(1);
        }
    }

    /// The follower that has been on probation for long enough, and has the best claim.
    pub fn due_heir(&self) -> Option<(NodeId, Reason)> {
        let term = self.term.as_ref()?;
        let claim = |(&node, it): (&NodeId, &Follower)| {
            let reaches_as_much =
                !it.health.lacks_quorum && it.health.gaps.leaders <= term.mine.gaps.leaders;
            let reason = self.claim_of(node, it.health).filter(|_| reaches_as_much)?;
            let burden =
                (reason == Reason::Crowded).then(|| it.health.load.burden(term.mine.ready_ms()));
            Some(((burden, self.precedence.rank_of(node)), it.probation, (node, reason)))
        };
        let claims = || term.followers.iter().filter(|it| it.1.probation > 0).filter_map(claim);
        let best = claims().map(|it| it.0).min()?;
        // A better one that began a little later saves the group a second move. But it may never pass.
        let due = if term.busy_rounds > 0 { LAST_PROBATION_ROUND } else { PROBATION_ROUNDS };
        let passed =
            claims().filter(|it| it.1 >= due + if it.0 == best { 0 } else { PROBATION_ROUNDS });
        passed.min_by_key(|it| it.0).map(|it| it.2)
    }

    /// `heirs` are the followers that could take over at once, the furthest along first. A shard is
    /// handed back only if that is `cleared` (see `hand_back`).
    pub fn choose(
        &mut self,
        mine: Fitness,
        heirs: &[(NodeId, Fitness)],
        cleared: bool,
    ) -> Option<(NodeId, Reason)> {
        let (due_heir, precedence) = (self.due_heir(), &self.precedence);
        let term = self.term.get_or_insert_default();
        let report = |node: &NodeId| term.followers.get(node);
        let is_resting = |node: &NodeId| report(node).is_some_and(|it| it.health.is_resting);
        if mine < Fitness::Fit {
            // A hollow leader may have been given the group to pass it on. Its predecessor has the
            // whole log already, so the others get a full round in which to catch up.
            let would_return = |node| mine == Fitness::Hollow && self.predecessor == Some(node);
            let fitter = heirs.iter().filter(|(_, fitness)| *fitness > mine);
            let heir = fitter
                .min_by_key(|(node, it)| {
                    (
                        *it < Fitness::Fit,
                        would_return(*node),
                        is_resting(node),
                        precedence.home_of(*node),
                    )
                })
                .filter(|(node, _)| !would_return(*node) || term.rounds > 1);
            return heir.map(|&(heir, _)| (heir, Reason::Unfit));
        }

        let fit = || heirs.iter().filter(|it| it.1 == Fitness::Fit).map(|it| it.0);
        // A hollow follower serves nobody, but it may be the only way to the replicas that can.
        // It has no work, so it is quicker than any busy leader. That counts only if those are out of reach.
        let is_hollow = |node| heirs.contains(&(node, Fitness::Hollow));
        let is_unreached = |it: &Follower| it.round + UNREACHED_ROUNDS < term.rounds;
        let reaches_only_hollow = term.doubtful_rounds >= UNREACHED_ROUNDS
            && heirs.iter().all(|it| is_hollow(it.0))
            && term.followers.iter().all(|(&node, it)| is_hollow(node) || is_unreached(it));
        let is_way_out = |&(node, fitness): &(NodeId, Fitness)| {
            fitness == Fitness::Hollow
                && fit().next().is_none()
                && report(&node)
                    .is_some_and(|it| it.health.gaps < term.mine.gaps || reaches_only_hollow)
        };
        let able = || fit().chain(heirs.iter().copied().filter(is_way_out).map(|it| it.0));
        let is_recent = |it: &&Follower| it.is_better && it.round + 1 >= term.rounds;
        let better = || able().filter_map(|node| Some((node, report(&node).filter(is_recent)?)));
        // At first its predecessor still counts answers from before this one had begun to ask.
        let is_settled = term.rounds > FRESH_ROUNDS as u32;
        let is_proven = |it: &Follower| it.round == term.rounds && it.evidence >= ENOUGH_EVIDENCE;
        if is_settled && better().any(|(_, it)| is_proven(it)) {
            let doubt = |it: &Follower| ENOUGH_EVIDENCE.saturating_sub(it.evidence);
            let merit = |&(node, it): &(NodeId, &Follower)| {
                let Health { gaps, is_resting, load, .. } = it.health;
                // Whoever answers first is a round's evidence ahead of the rest, which is no merit.
                let is_unproven = doubt(it) > 2 * EVIDENCE_PER_ROUND;
                let burden = load.burden(term.mine.ready_ms());
                (gaps, is_resting, is_unproven, precedence.home_of(node), burden)
            };
            let best = better().map(|it| merit(&it)).min()?;
            let equals = better().filter(|it| merit(it) == best);
            let heir = match self.kind {
                GroupKind::Decision => precedence.pick(equals.map(|it| it.0).collect()),
                _ => equals.min_by_key(|it| doubt(it.1))?.0,
            };
            term.was_outdone = true;
            return Some((heir, Reason::Outdone));
        }

        let (heir, reason) = due_heir.filter(|it| cleared && fit().any(|node| node == it.0))?;
        self.restart_probations(|it| it == heir);
        Some((heir, reason))
    }

    /// Whether this leader serves in time. Its gaps count only if it is outdone, since others may have them too.
    pub fn is_of_use(&self) -> bool {
        self.term.as_ref().is_some_and(|Tenure { mine, was_outdone, .. }| {
            (mine.gaps.leaders == 0 || !was_outdone)
                && mine.waiting_ms <= USEFUL_WAIT_MS
                && mine.disk_ms < STALLED_DISK_MS
        })
    }

    /// The leader's own health and this follower's, for the log.
    pub fn comparison(&self, heir: NodeId) -> Option<(Health, Health)> {
        let term = self.term.as_ref()?;
        Some((term.mine, term.followers.get(&heir)?.health))
    }
}

#[cfg(test)]
mod tests;
