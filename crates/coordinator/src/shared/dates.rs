//! The date, as far as a majority of the coordinators' clocks agree on it.
//!
//! Each tells the others what its clock says, several times a second. If a majority have reached
//! some date, a right clock has, and likewise if a majority have not passed it. So whatever a
//! minority say, the true date lies between those two. The age of ids, timers and the
//! dates of commits depend on this, and the order of commits does not. A reading counts only if its
//! [age is known](super::freshness), and the later bound allows for that age.
//!
//! Exactly half of the clocks are no minority either. While no more can be heard, they will do for timers and
//! the dates of commits, which cannot wait for a zone to come back. The expiry of ids can.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use ledgerline_model::{Invalid, NodeId, Topology, TxnId, limits};
use ledgerline_protocol::{Clock, Links, Moment, Response, timing::TIMER_GRACE};

use super::freshness::{Echo, FIRST_ANSWERS, Freshness};
use crate::gossip::REMINDER_PERIOD;

/// A clock that was wrong when its node fell silent must not go on counting.
pub const FORGET_AFTER: Duration = Duration::from_secs(2);
/// This node's two clocks have not moved apart by so much unless one has jumped or stood still.
pub const JUMP_MS: i64 = 1_000;
/// Readings of one clock differ by their time on the way.
const JITTER_MS: i64 = 250;

/// Within this time, a clock that was put right has said so.
const BACKLOG: Duration = Duration::from_millis(300);

/// Even a majority's jump ahead is doubted for this many periods of retention, and at least this long.
const DOUBTED_PERIODS: u32 = 3;
const LEAST_DOUBT: Duration = Duration::from_secs(60);

/// A date in milliseconds, less this node's monotonic clock. It stays the same as time passes.
type Offset = i64;

/// How many milliseconds each wrong clock is ahead.
pub type ClockErrors = BTreeMap<NodeId, i64>;

/// What one clock has said, and when that was heard.
#[derive(Clone, Copy)]
struct Reading {
    /// As if it had taken no time to come.
    offset: Offset,
    /// With the time that it may have taken.
    at_most: Offset,
    at: Moment,
}

impl Reading {
    /// Otherwise its delay could pass for a slow clock.
    fn is_prompt(&self) -> bool {
        self.at_most - self.offset <= JUMP_MS / 2
    }
}

/// This node's two clocks have moved apart. If the others' offsets stay as they were, the monotonic one has missed
/// nothing, and what is believed still holds.
struct Step {
    others: BTreeMap<NodeId, Offset>,
    /// Since when they have all been as they were.
    steady_since: Option<Moment>,
}

pub struct Dates {
    me: NodeId,
    coordinators: Vec<NodeId>,
    /// Those that hold a replica. One that has been replaced may be gone for good, so only these
    /// count while no majority of all is heard.
    holders: Vec<NodeId>,
    /// How many count now, whether or not they are heard.
    voters: usize,
    /// Bounds that are no further apart than this say what the date is, for all that it matters.
    narrow_ms: u64,
    now: Moment,
    own: Offset,
    freshness: Freshness,
    /// What each coordinator last said, this one included.
    heard: BTreeMap<NodeId, Reading>,
    /// The date at which each was last heard after it had been [out of step](Self::is_in_step_with).
    returned_ms: BTreeMap<NodeId, u64>,
    /// The clocks that have just jumped ahead of this one: where to, and when. They count as they were, until
    /// every reading from before the jump is forgotten. Or clocks that are wrong in turn would make a majority.
    leaps: BTreeMap<NodeId, (Offset, Moment)>,
    /// The offsets of the voters that are heard, in order.
    sorted: Vec<Offset>,
    /// The same of the most that each may be.
    sorted_at_most: Vec<Offset>,
    /// The latest date that a [quorum](Self::quorum) have said, word for word.
    reached_ms: Option<u64>,
    /// The date that a quorum have not passed, and since when they have been well behind it.
    ceiling: Option<(Offset, Option<Moment>)>,
    /// `None` until the bounds have been narrow, here or at a coordinator that has been heard. It is
    /// then kept within them and moves no further, so it stays right while they are wide.
    believed: Option<Offset>,
    /// The belief is only the latest of clocks that have never agreed. Nobody else is told it.
    is_belief_a_guess: bool,
    /// Since the clocks last agreed, a pause or clocks that were put back may have lowered what is believed.
    is_belief_shaken: bool,
    /// The first since the clocks last agreed.
    step: Option<Step>,
    /// The latest date that a decision group's log has been heard to have reached.
    logged: Option<Offset>,
    /// When it first heard of one.
    logged_since: Option<Moment>,
    /// As this node's replica of the catalog has them.
    pub logged_errors: ClockErrors,
    /// What was believed before any jump ahead that is still doubted, and when it last was.
    settled: Option<(Offset, Moment)>,
    doubt: Duration,
}

impl Dates {
    pub fn new(me: NodeId, topology: &Topology) -> Self {
        let (now, own, freshness, heard, sorted, believed, logged, settled) = Default::default();
        let retention = Duration::from_secs(topology.file().retention.outcomes_s);
        let quarter_retention_ms = retention.as_millis() as u64 / 4;
        let narrow_ms = quarter_retention_ms.min(limits::ID_AHEAD.as_millis() as u64);
        Self {
            me,
            coordinators: topology.coordinators().to_vec(),
            holders: holders(topology),
            voters: topology.coordinators().len(),
            leaps: BTreeMap::new(),
            narrow_ms,
            now,
            own,
            freshness,
            heard,
            returned_ms: BTreeMap::new(),
            sorted,
            sorted_at_most: Vec::new(),
            reached_ms: None,
            ceiling: None,
            believed,
            is_belief_a_guess: false,
            is_belief_shaken: false,
            step: None,
            logged,
            logged_since: None,
            logged_errors: ClockErrors::new(),
            settled,
            doubt: doubt(topology),
        }
    }

    pub fn set_topology(&mut self, topology: &Topology) {
        (self.coordinators, self.holders) = (topology.coordinators().to_vec(), holders(topology));
        self.sort();
    }

    pub fn set_clock(&mut self, clock: Clock) {
        self.now = clock.now;
        let own = self.offset_of(clock.unix_ms);
        let jump_ms = own - std::mem::replace(&mut self.own, own);
        if jump_ms.abs() > JUMP_MS && self.believed.is_some() {
            let heard = self.heard.iter().filter(|(node, _)| **node != self.me);
            let offsets = || heard.map(|(node, it)| (*node, it.offset)).collect();
            let others = self.step.take().map_or_else(offsets, |it| it.others);
            self.step = Some(Step { others, steady_since: Some(self.now) });
        }
        if jump_ms < -JUMP_MS {
            // If it is the monotonic clock that has leapt, the readings must not run on by that.
            self.sort();
        } else if jump_ms > JUMP_MS {
            // If the machine was suspended, all that it has heard is older than it seems.
            if self.freshness.note_jump(jump_ms, self.now) {
                self.wake();
            } else {
                self.heard.values_mut().for_each(|it| it.at_most += jump_ms);
                self.sort();
            }
        }
    }

    /// The monotonic clock may have stood still, so only the answers to questions from now on say what the date is.
    pub fn wake(&mut self) {
        self.freshness.note_waking(self.now);
        self.heard.clear();
        self.sort();
    }

    /// If so, a date that it has used since then may have been too early.
    pub fn has_woken_since(&self, then: Moment) -> bool {
        self.freshness.has_woken_since(then)
    }

    /// Whether that gateway knew the date when it took a commit with this id, or else the id's own date is late enough.
    /// The commit may have been held up, and overtaken by the readings that followed a suspension.
    pub fn may_trust_the_timers_of(&self, gateway: NodeId, id: TxnId) -> bool {
        let is_later = |&returned_ms: &u64| id.unix_ms() > returned_ms + JUMP_MS as u64;
        self.is_in_step_with(gateway) && self.returned_ms.get(&gateway).is_none_or(is_later)
    }

    /// Otherwise it may have been suspended, and not know of that yet.
    fn is_in_step_with(&self, coordinator: NodeId) -> bool {
        let is_recent = |it: &Reading| self.now - it.at <= 2 * REMINDER_PERIOD;
        coordinator == self.me
            || self.heard.get(&coordinator).is_some_and(|it| it.is_prompt() && is_recent(it))
    }

    /// This node's own reminder is its own question.
    pub fn echo_in(&self, from: NodeId, links: &Links) -> Option<Echo> {
        if from == self.me { Some((links.sent, Duration::ZERO)) } else { links.echo }
    }

    /// Returns whether the reading counts.
    pub fn hear(
        &mut self,
        coordinator: NodeId,
        echo: Option<Echo>,
        unix_ms: u64,
        believed_ms: Option<u64>,
    ) -> bool {
        let (offset, at) = (self.offset_of(unix_ms), self.now);
        // A start would otherwise take one more round to have the date.
        let confirms_own =
            self.freshness.has_just_started(at) && (offset - self.own).abs() <= JITTER_MS;
        let lateness_ms = echo.and_then(|it| self.freshness.lateness_ms(it, at));
        let Some(lateness_ms) = lateness_ms.or(confirms_own.then_some(0)) else { return false };
        if self.has_just_leapt_to_join(coordinator, offset) {
            return false;
        }
        let mut reading = Reading { offset, at_most: self.at_most(offset, lateness_ms), at };
        // That clock may have been put right before this one went wrong again, so neither may move the date on.
        let asked = echo.filter(|_| coordinator != self.me).map(|it| it.0);
        if self.freshness.has_jumped_again_since(asked, at) {
            reading.offset = self.believed.map_or(offset, |it| it.min(offset));
        }
        let since = self.leaps.remove(&coordinator).map_or(self.now, |(_, since)| since);
        if let Some(&before) = self.heard.get(&coordinator)
            && offset > before.at_most.max(self.own) + JUMP_MS
            && self.now - since <= FORGET_AFTER
        {
            self.leaps.insert(coordinator, (reading.at_most, since));
            reading = Reading { at, ..before };
        }
        if !self.is_in_step_with(coordinator) {
            self.returned_ms.insert(coordinator, self.believed_ms().unwrap_or(unix_ms));
        }
        self.heard.insert(coordinator, reading);
        self.learn(believed_ms.filter(|_| lateness_ms <= JUMP_MS).map(|it| self.offset_of(it)));
        self.sort();
        true
    }

    /// Some of a round trip is the question's way. So a reading that fits the date as this node has it is taken to be no
    /// later than that, or every deadline would be late by a link's delay.
    fn at_most(&self, offset: Offset, lateness_ms: i64) -> Offset {
        let (expected, most) =
            (self.own.max(self.believed.unwrap_or(self.own)), offset + lateness_ms);
        if expected >= offset - JITTER_MS { expected.clamp(offset, most) } else { most }
    }

    fn learn(&mut self, known: Option<Offset>) {
        if known.is_some() && self.believed_ms().is_none() {
            (self.believed, self.is_belief_a_guess) = (known, false);
        }
    }

    /// That reading may have been on its way while the one clock was put right, and the other went wrong.
    fn has_just_leapt_to_join(&self, coordinator: NodeId, offset: Offset) -> bool {
        let before = self.step.as_ref().and_then(|it| it.others.get(&coordinator));
        self.freshness.last_jump().is_some_and(|at| self.now - at <= BACKLOG)
            && before.is_some_and(|&it| it.min(offset) >= self.own - JUMP_MS)
    }

    /// This node's clocks may both have stood still.
    pub fn shake_belief(&mut self) {
        self.is_belief_shaken = true;
    }

    /// Only from a coordinator whose reading counts. Any other may know the date, and have yet to be believed.
    pub fn hear_of_log(&mut self, logged_ms: u64) {
        self.logged = self.logged.max(Some(self.offset_of(logged_ms)));
        self.logged_since.get_or_insert(self.now);
    }

    /// Until a date is believed, the clocks that can be heard may be too few or too far apart to say which
    /// is right. A log's date is behind by its outages, but an id that is so dated is refused by nobody,
    /// and holds the horizon back until its outcome has been kept for the full time. It is the last resort,
    /// so every clock that can be heard has its say first.
    pub fn for_a_new_id_ms(&self) -> Option<u64> {
        let (low, high) = self.bounds_by(self.quorum()).unwrap_or((Offset::MIN, Offset::MAX));
        let known = self.believed.filter(|_| !self.is_belief_a_guess);
        let has_waited = self.logged_since.is_some_and(|it| self.now - it > FIRST_ANSWERS);
        let logged = self.logged.filter(|_| has_waited).map(|it| it.clamp(low, high));
        known.or(logged).map(|it| self.date_of(it))
    }

    /// What is believed, unless a step or a pause may have moved that. `None` while it is too soon to say.
    fn steady_belief(&self) -> Option<Option<Offset>> {
        let has_kept_time = match self.step.as_ref().map(|it| it.steady_since) {
            Some(Some(since)) if self.now - since <= FORGET_AFTER => return None,
            Some(None) => false,
            _ => true,
        };
        Some(self.believed.filter(|_| has_kept_time && !self.is_belief_shaken))
    }

    /// A date to count a delay from, which must not end early. `None` if that could make it hours late.
    pub fn for_a_deadline_ms(&self) -> Option<u64> {
        let believed = self.steady_belief()?;
        let offset = match (self.bounds_by(self.deadline_quorum()), believed.map(|it| it + JUMP_MS))
        {
            _ if self.is_ceiling_in_doubt() => return None,
            (None, believed) => believed?,
            (Some((earliest, latest)), Some(believed)) => believed.clamp(earliest, latest),
            (Some((earliest, latest)), None) => {
                (latest.abs_diff(earliest) <= self.narrow_ms).then_some(latest)?
            }
        };
        // The others' readings are behind by their time on the way.
        let may_be_right = self.own - offset <= FORGET_AFTER.as_millis() as i64;
        Some(self.date_of(if may_be_right { offset.max(self.own) } else { offset }))
    }

    fn is_ceiling_in_doubt(&self) -> bool {
        let both = self.ceiling.zip(self.bounds_by(self.deadline_quorum()));
        both.is_some_and(|((ceiling, _), (_, latest))| ceiling > latest + JUMP_MS)
    }

    /// The true date is within these. `None` unless a majority have been heard.
    pub fn bounds_ms(&self) -> Option<RangeInclusive<u64>> {
        self.bounds().map(|(earliest, latest)| self.date_of(earliest)..=self.date_of(latest))
    }

    /// The same, but the earlier bound ignores a recent jump ahead. This node has seen that no such
    /// time passed, so the jump is no outage for the horizon to make up.
    pub fn settled_bounds_ms(&self) -> Option<RangeInclusive<u64>> {
        let settled_ms = self.settled.map_or(0, |(it, _)| self.date_of(it));
        self.bounds_ms().map(|it| settled_ms.min(*it.start())..=*it.end())
    }

    /// A deadline that has passed, with its grace, whatever this node's own clocks do. The bounds would not do,
    /// since they run the readings on by a monotonic clock that may have leapt.
    pub fn reached_ms(&self) -> Option<u64> {
        self.reached_ms.map(|it| it.saturating_sub(TIMER_GRACE.as_millis() as u64))
    }

    /// The date that has been reached, run on by no more than the time between two readings.
    pub fn present_ms(&self) -> Option<u64> {
        let most_ms = self.reached_ms? + REMINDER_PERIOD.as_millis() as u64;
        // Two clocks' milliseconds do not begin together, so a reading that is run on can gain one.
        Some(most_ms.min(self.date_of(self.bounds_by(self.quorum())?.0 - 1)))
    }

    /// The true date is no later than this.
    pub fn latest_ms(&self) -> Option<u64> {
        self.reached_ms
            .and(self.bounds_by(self.quorum()))
            .and(self.ceiling)
            .map(|(it, _)| self.date_of(it))
    }

    /// It is not good enough for refusing an id.
    pub fn believed_ms(&self) -> Option<u64> {
        self.believed.filter(|_| !self.is_belief_a_guess).map(|it| self.date_of(it))
    }

    /// What each clock that counts says.
    pub fn clocks_ms(&self) -> impl Iterator<Item = u64> {
        self.sorted.iter().map(|&it| self.date_of(it))
    }

    /// The log's date, if only half of the clocks say that it is hours behind. They may all be fast.
    pub fn before_a_doubtful_outage_ms(&self) -> Option<u64> {
        let (logged, earliest) = self.logged.zip(self.sorted.first())?;
        let is_long = earliest - logged > limits::ID_AHEAD.as_millis() as i64;
        (is_long && self.sorted.len() < self.quorum()).then(|| self.date_of(logged))
    }

    /// `None` unless it is sure of the date. A clock that is not heard is taken to be as it was.
    pub fn errors(&self) -> Option<ClockErrors> {
        let is_sure = !self.is_belief_a_guess && self.bounds().is_some();
        let believed = self.steady_belief()?.filter(|_| is_sure)?;
        let mut errors = self.logged_errors.clone();
        let prompt = self.heard.iter().filter(|(_, it)| it.is_prompt());
        errors.extend(prompt.map(|(node, it)| (*node, it.offset - believed)));
        errors.retain(|node, it| it.abs() > JUMP_MS && self.coordinators.contains(node));
        Some(errors)
    }

    /// The date, if the clocks all agree on it once their logged errors are taken off.
    fn corrected(&self) -> Option<Offset> {
        let error = |node| self.logged_errors.get(node).unwrap_or(&0);
        let offsets = self.heard.iter().map(|(node, it)| it.at_most - error(node));
        let (earliest, latest) = offsets.clone().min().zip(offsets.max())?;
        (latest - earliest <= JUMP_MS).then_some(latest)
    }

    fn sort(&mut self) {
        let Self { heard, coordinators, holders, now, .. } = self;
        heard.retain(|node, it| *now - it.at <= FORGET_AFTER && coordinators.contains(node));
        self.leaps.retain(|node, _| heard.contains_key(node));
        if let Some(Step { others, steady_since }) = &mut self.step {
            let moves =
                others.iter().filter_map(|(node, it)| Some((heard.get(node)?.offset - it).abs()));
            let is_steady = moves.max().is_some_and(|it| it <= JUMP_MS);
            *steady_since = is_steady.then(|| steady_since.unwrap_or(*now));
        }
        let voters = if 2 * heard.len() > coordinators.len() { &*coordinators } else { &*holders };
        let votes = heard.iter().filter(|(node, _)| voters.contains(node));
        self.voters = voters.len();
        self.sorted.clear();
        self.sorted.extend(votes.clone().map(|(_, it)| it.offset));
        self.sorted.sort_unstable();
        self.sorted_at_most.clear();
        self.sorted_at_most.extend(votes.clone().map(|(_, it)| it.at_most));
        self.sorted_at_most.sort_unstable();
        let said = |it: &Reading| (it.at.0 / 1_000).saturating_add_signed(it.offset);
        let mut readings = Vec::from_iter(votes.clone().map(|(_, it)| said(it)));
        let mut with_leaps = Vec::from_iter(
            votes.map(|(node, it)| self.leaps.get(node).map_or(it.at_most, |it| it.0)),
        );
        with_leaps.sort_unstable();
        readings.sort_unstable();
        self.reached_ms = readings.into_iter().nth_back(self.deadline_quorum() - 1);
        if let Some((earliest, without_leaps)) = self.bounds_by(self.deadline_quorum()) {
            let latest = with_leaps[self.deadline_quorum() - 1];
            let (ceiling, behind_since) = self.ceiling.get_or_insert((latest, None));
            if latest >= *ceiling - JUMP_MS
                || self.now - *behind_since.get_or_insert(self.now) >= BACKLOG
            {
                self.ceiling = Some((latest, None));
                if latest - earliest <= JUMP_MS && self.bounds().is_some() {
                    (self.is_belief_a_guess, self.is_belief_shaken, self.step) =
                        (false, false, None);
                }
            } else {
                self.is_belief_shaken |=
                    self.believed.is_none_or(|it| it > without_leaps + JITTER_MS);
            }
        }
        if let Some((earliest, latest)) = self.bounds() {
            self.learn(self.corrected().filter(|_| latest - earliest > JUMP_MS));
            // The later, since deadlines are counted from it.
            let first = (latest.abs_diff(earliest) <= self.narrow_ms).then_some(latest);
            self.is_belief_a_guess |=
                self.believed.is_none() && first.is_some() && latest - earliest > JUMP_MS;
            self.believed = self.believed.or(first).map(|it| it.clamp(earliest, latest));
        }
        if let Some(believed) = self.believed {
            let (settled, since) = self.settled.get_or_insert((believed, self.now));
            if believed <= *settled + JUMP_MS {
                *since = self.now;
            } else if self.now - *since >= self.doubt {
                (*settled, *since) = (believed, self.now);
            }
        }
    }

    /// A majority of the voters. If only half are heard they will do, unless all are hours from the last known date.
    fn quorum(&self) -> usize {
        let is_near =
            |known: Offset| self.sorted.iter().any(|it| it.abs_diff(known) <= self.narrow_ms);
        let is_half = 2 * self.sorted.len() == self.voters;
        let will_half_do = is_half && self.believed.or(self.logged).is_some_and(is_near);
        self.voters / 2 + usize::from(!will_half_do)
    }

    /// Half that start hours ahead of the log have had a long outage, or are all fast. Neither makes a deadline early.
    fn deadline_quorum(&self) -> usize {
        let is_ahead = self.logged.zip(self.sorted.first()).is_some_and(|(log, it)| *it > log);
        if 2 * self.sorted.len() == self.voters && self.believed.is_none() && is_ahead {
            self.sorted.len()
        } else {
            self.quorum()
        }
    }

    fn bounds(&self) -> Option<(Offset, Offset)> {
        self.bounds_by(self.voters / 2 + 1)
    }

    fn bounds_by(&self, clocks: usize) -> Option<(Offset, Offset)> {
        let latest = *self.sorted_at_most.get(clocks - 1)?;
        Some((self.sorted[self.sorted.len() - clocks], latest))
    }

    fn offset_of(&self, unix_ms: u64) -> Offset {
        unix_ms.min(TxnId::LAST_UNIX_MS) as i64 - (self.now.0 / 1_000) as i64
    }

    fn date_of(&self, offset: Offset) -> u64 {
        (self.now.0 / 1_000).saturating_add_signed(offset)
    }
}

/// For how long even a majority's step is doubted.
pub fn doubt(topology: &Topology) -> Duration {
    let retention = Duration::from_secs(topology.file().retention.outcomes_s);
    retention.saturating_mul(DOUBTED_PERIODS).max(LEAST_DOUBT)
}

fn holders(topology: &Topology) -> Vec<NodeId> {
    topology.coordinators().iter().copied().filter(|&node| !topology.is_idle(node)).collect()
}

pub fn from_the_future() -> Response {
    Response::Rejected(
        Invalid::new("id", "is dated hours ahead of the coordinators' clocks").into(),
    )
}

pub fn is_far_ahead(id: TxnId, unix_ms: u64) -> bool {
    id.unix_ms() > unix_ms + limits::ID_AHEAD.as_millis() as u64
}

#[cfg(test)]
mod tests {
    use ledgerline_model::StoreKind;
    use ledgerline_model::cluster::{ClusterFile, StoreEntry};

    use super::*;

    const RIGHT_MS: u64 = 1_800_000_000_000;
    const WRONG_MS: u64 = RIGHT_MS - 2 * 24 * 3_600_000;

    impl Dates {
        fn hear_at_once(&mut self, from: NodeId, unix_ms: u64, believed_ms: Option<u64>) {
            self.hear(from, Some((self.now, Duration::ZERO)), unix_ms, believed_ms);
        }
    }

    /// The first of three coordinators, which has just started under a slow clock.
    fn started() -> Dates {
        let members = |group: &str| Vec::from([0, 1, 2].map(|member| format!("{group}{member}")));
        let store =
            StoreEntry { name: "s".into(), kind: StoreKind::Kv, shards: vec![members("s")] };
        let file = ClusterFile::of_groups(members("c"), vec![members("c")], vec![store]);
        let mut dates = Dates::new(NodeId(0), &Topology::new(file).unwrap());
        dates.set_clock(Clock { unix_ms: WRONG_MS, ..Clock::default() });
        dates.hear_at_once(NodeId(0), WRONG_MS, None);
        dates
    }

    #[test]
    fn of_two_clocks_that_disagree_neither_is_believed() {
        let mut dates = started();
        dates.hear_at_once(NodeId(1), RIGHT_MS, None);
        assert_eq!(dates.believed_ms(), None);
        dates.hear_at_once(NodeId(2), RIGHT_MS, None);
        assert_eq!(dates.believed_ms(), Some(RIGHT_MS));
    }

    #[test]
    fn unless_the_other_has_had_the_date_from_a_majority() {
        let mut dates = started();
        dates.hear_at_once(NodeId(1), RIGHT_MS, Some(RIGHT_MS));
        assert_eq!(dates.believed_ms(), Some(RIGHT_MS));
    }

    #[test]
    fn a_reading_that_is_a_little_late_after_a_step_back_shakes_nothing() {
        let mut dates = started();
        for tick in 0..60 {
            let (at_ms, error_ms) = (tick * 250, [0, 2, -4][tick as usize / 20] * 3_600_000);
            let unix_ms = (WRONG_MS + at_ms).saturating_add_signed(error_ms);
            dates.set_clock(Clock { now: Moment(at_ms * 1_000), unix_ms, ..Clock::default() });
            dates.hear_at_once(NodeId(0), unix_ms, None);
            dates.hear_at_once(NodeId(1), WRONG_MS + at_ms - tick % 2, None);
        }
        assert_eq!(dates.for_a_deadline_ms(), Some(WRONG_MS + 59 * 250 - 1));
    }

    #[test]
    fn a_wrong_reading_that_is_on_its_way_as_this_clock_leaps_makes_no_majority() {
        let (mut dates, fast_ms) = (started(), WRONG_MS + 3_600_000);
        let (now, unix_ms) = (Moment(3_000_000), WRONG_MS + 3_000);
        dates.set_clock(Clock { now, unix_ms, ..Clock::default() });
        [0, 2].into_iter().for_each(|node| dates.hear_at_once(NodeId(node), unix_ms, None));
        dates.hear_at_once(NodeId(1), fast_ms, None);
        dates.set_clock(Clock { now, unix_ms: fast_ms, ..Clock::default() });
        (0..2).for_each(|node| dates.hear_at_once(NodeId(node), fast_ms, None));
        assert!(dates.reached_ms() <= Some(unix_ms));
    }

    #[test]
    fn a_jump_ahead_by_a_majority_counts_once_it_has_lasted() {
        let (mut dates, jump_ms) = (started(), RIGHT_MS - WRONG_MS);
        dates.hear_at_once(NodeId(1), WRONG_MS, None);
        let behind_after = [0, 1, 74].map(|hours: u64| {
            let (now, unix_ms) = (Moment(hours * 3_600_000_000), RIGHT_MS + hours * 3_600_000);
            dates.set_clock(Clock { now, unix_ms, ..Clock::default() });
            (0..3).for_each(|node| dates.hear_at_once(NodeId(node), unix_ms, None));
            unix_ms - dates.settled_bounds_ms().unwrap().start()
        });
        assert_eq!(behind_after, [jump_ms, jump_ms, 0]);
    }
}
