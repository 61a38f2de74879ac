//! The calls that wait for room in a coordinator's window, and the order in which they go.
//!
//! 1. The one with least time left goes first, which as a rule is the oldest. That keeps the longest wait short.
//! 2. But under overload that order makes everybody wait as long. So once calls have waited for long *while others were
//!    served*, the backlog is a *crowd* until it is empty: new calls go first, and old ones get the capacity that those leave.
//!    A stoppage is no overload. Those who waited through one keep their turn, and the newcomers have the time to wait.
//! 3. A call that is nearly out of time goes last. Otherwise a standing crowd would be served just as its callers leave.
//!
//! A full window is a queue in the cluster, in which new calls wait too. So where little of it is theirs, old calls leave
//! some [empty](Window::has_room_for_old). Near the cluster's capacity they fill it, since full batches serve the most.
//!
//! Commits and reads wait apart. A read can cost a hundred times what a commit does, and in one line
//! a crowd that refreshes a large seat map would keep the buyers out.
//!
//! `journal/serving-a-backlog.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

/// It is a crowd once the oldest has waited this long, or a caller has left, and a stoppage once nothing has been served
/// for as long. That is about what the slowest failover takes. Measured: `journal/a-window-for-each-client.md`.
const LONG: Duration = Duration::from_millis(1_500);
/// While commits wait, reads have this part of the window.
const READS_PART: usize = 8;
/// Old commits may fill this much of the window, and beyond that may be so many for each new call that is out.
const SHORT_PERCENT: usize = 40;
const OLD_PER_NEW: usize = 2;
/// Old reads may fill this part, and beyond that may be as many as the new ones. They may all be for one partition,
/// and far dearer than the calls that earned the window.
const OLD_READS_PART: usize = 32;

/// When a call expires, and a serial number.
type Place = (Instant, u64);

/// Of one decision group.
pub struct Backlog<T> {
    /// By [`Kind`].
    lines: [Line<T>; 2],
    last_served: Option<Instant>,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Read,
    Other,
}

#[derive(Clone, Copy)]
pub struct Times {
    pub made: Instant,
    /// From then on it goes last.
    pub late: Instant,
    /// From then on it does not go.
    pub expired: Instant,
}

struct Line<T> {
    /// Those that are not known to be late.
    calls: BTreeMap<Place, (Times, T)>,
    late: BTreeMap<Place, T>,
    /// A call is new until a windowful of later ones waits too. If it were new for a fixed time, one slow
    /// sync would put it behind the whole crowd. Some of these may have left.
    new: VecDeque<Place>,
    serial: u64,
    is_crowd: bool,
    /// When the last stoppage ended.
    resumed: Option<Instant>,
    /// When a call that was made then will expire. A later one with less time left, as a buyer's second, keeps its turn too.
    turns_until: Option<Instant>,
}

/// A coordinator's window, and the calls that count against it.
#[derive(Clone, Copy)]
pub struct Window {
    pub size: usize,
    pub out: Out,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Out {
    pub all: usize,
    reads: usize,
    /// By [`Kind`], those that were [`Age::Old`].
    old: [usize; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Age {
    New,
    /// New calls could overtake it.
    Old,
}

/// Of the whole client, since new calls are steered away from the longest backlogs.
#[derive(Clone, Copy)]
pub struct Company {
    pub out: Out,
    /// When the newest call was made. If that is long ago, there is nobody to keep a queue short for.
    pub latest_call: Instant,
}

impl Window {
    fn has_room_for_old(self, kind: Kind, company: Company, now: Instant) -> bool {
        let Out { all, reads, old: [old_reads, old_commits] } = company.out;
        let has_room = match kind {
            Kind::Read => {
                self.out.reads * OLD_READS_PART < self.size || old_reads < reads - old_reads
            }
            Kind::Other => {
                100 * self.out.all < SHORT_PERCENT * self.size
                    || old_commits < OLD_PER_NEW * (all - old_reads - old_commits)
            }
        };
        has_room || now - company.latest_call >= LONG
    }
}

impl Out {
    pub fn add(&mut self, kind: Kind, age: Age) {
        self.counts(kind, age).for_each(|count| *count += 1);
    }

    pub fn remove(&mut self, kind: Kind, age: Age) {
        self.counts(kind, age).for_each(|count| *count -= 1);
    }

    fn counts(&mut self, kind: Kind, age: Age) -> impl Iterator<Item = &mut usize> {
        let reads = matches!(kind, Kind::Read).then_some(&mut self.reads);
        let old = (age == Age::Old).then_some(&mut self.old[kind as usize]);
        [&mut self.all].into_iter().chain(reads).chain(old)
    }
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self { lines: [Line::new(), Line::new()], last_served: None }
    }
}

impl<T> Backlog<T> {
    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(Line::is_empty)
    }

    /// A call that comes back with the same times has the same place.
    pub fn push(&mut self, call: T, kind: Kind, times: Times, now: Instant) {
        self.lines[kind as usize].push(call, times, now);
    }

    /// The next call that may go.
    pub fn pop(&mut self, window: Window, company: Company, now: Instant) -> Option<(T, Age)> {
        let Window { size, out } = window;
        for Line { new, .. } in &mut self.lines {
            new.drain(..new.len().saturating_sub(size));
        }
        if out.all >= size {
            return None;
        }
        let kinds = match out.reads * READS_PART < size {
            true => [Kind::Read, Kind::Other],
            false => [Kind::Other, Kind::Read],
        };
        kinds.into_iter().find_map(|kind| {
            let old_may_go = window.has_room_for_old(kind, company, now);
            self.lines[kind as usize].pop(old_may_go, now)
        })
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<T> {
        self.lines.iter_mut().find_map(|line| line.pop_expired(now))
    }

    /// How many waiting commits would go before a new one, if no more came.
    pub fn ahead_of_a_new_commit(&self, window: usize) -> usize {
        let line = &self.lines[Kind::Other as usize];
        match line.new_go_first() && line.new.len() < window / 2 {
            true => line.new.len().min(line.calls.len()),
            false => line.calls.len(),
        }
    }

    pub fn note_served(&mut self, now: Instant) {
        if self.last_served.replace(now).is_some_and(|last| now - last >= LONG) {
            for line in &mut self.lines {
                (line.resumed, line.turns_until) = (Some(now), None);
            }
        }
    }

    pub fn note_caller_left(&mut self, kind: Kind) {
        self.lines[kind as usize].is_crowd = true;
    }
}

impl<T> Line<T> {
    fn new() -> Self {
        let (calls, late, new, serial, is_crowd, resumed, turns_until) = Default::default();
        Self { calls, late, new, serial, is_crowd, resumed, turns_until }
    }

    fn is_empty(&self) -> bool {
        self.calls.is_empty() && self.late.is_empty()
    }

    fn push(&mut self, call: T, times: Times, now: Instant) {
        if self.is_empty() {
            self.is_crowd = false;
            self.new.clear();
        }
        self.serial += 1;
        let place = (times.expired, self.serial);
        self.calls.insert(place, (times, call));
        self.new.extend((now - times.made < LONG).then_some(place));
    }

    fn first(&self) -> Option<Times> {
        self.calls.first_key_value().map(|(_, (times, _))| *times)
    }

    fn new_go_first(&self) -> bool {
        let keeps_its_turn =
            |it: Times| Some(it.made) < self.resumed || Some(it.expired) < self.turns_until;
        self.is_crowd && !self.first().is_some_and(keeps_its_turn)
    }

    fn pop(&mut self, old_may_go: bool, now: Instant) -> Option<(T, Age)> {
        self.set_late_ones_aside(now);
        if let Some(Times { made, expired, .. }) = self.first() {
            self.is_crowd |= now - made >= LONG;
            if let Some(resumed) = self.resumed.filter(|&it| made < it) {
                self.turns_until.get_or_insert(resumed + (expired - made));
            }
            if !self.new_go_first() {
                return self.calls.pop_first().map(|(_, (_, call))| (call, Age::New));
            }
        }
        while let Some(place) = self.new.pop_back() {
            if let Some((_, call)) = self.calls.remove(&place) {
                return Some((call, Age::New));
            }
        }
        if !old_may_go {
            return None;
        }
        let old = self.calls.pop_first().map(|(_, (_, call))| call);
        Some((old.or_else(|| Some(self.late.pop_last()?.1))?, Age::Old))
    }

    fn pop_expired(&mut self, now: Instant) -> Option<T> {
        self.set_late_ones_aside(now);
        self.late.first_entry().filter(|it| it.key().0 <= now).map(|it| it.remove())
    }

    fn set_late_ones_aside(&mut self, now: Instant) {
        while let Some(first) = self.calls.first_entry().filter(|it| it.get().0.late <= now) {
            let (place, (_, call)) = first.remove_entry();
            self.late.insert(place, call);
            self.is_crowd = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);
    const SIZE: usize = 16;

    /// It is late for the last fifth of its patience.
    fn times(age_ms: u64, patience: Duration, now: Instant) -> Times {
        let made = now - Duration::from_millis(age_ms);
        Times { made, late: made + patience * 4 / 5, expired: made + patience }
    }

    /// Each call is named by its age in milliseconds.
    fn backlog_of(ages_ms: &[u64]) -> (Backlog<u64>, Instant) {
        let (mut backlog, now) = (Backlog::default(), Instant::now() + 2 * PATIENCE);
        for &age in ages_ms {
            backlog.push(age, Kind::Other, times(age, PATIENCE, now), now);
        }
        (backlog, now)
    }

    fn company(window: Window, latest_call: Instant) -> Company {
        Company { out: window.out, latest_call }
    }

    /// Those that may go while so many calls are out.
    fn leaving(backlog: &mut Backlog<u64>, all: usize, now: Instant) -> Vec<u64> {
        let window = Window { size: SIZE, out: Out { all, ..Out::default() } };
        from_fn(|| Some(backlog.pop(window, company(window, now), now)?.0)).collect()
    }

    #[test]
    fn after_a_stall_the_oldest_goes_first() {
        let (mut backlog, now) = backlog_of(&[700, 0, 1_400, 10]);
        assert_eq!(leaving(&mut backlog, 15, now), [1_400, 700, 10, 0]);
    }

    #[test]
    fn new_calls_overtake_a_crowd_that_may_fill_the_window() {
        let (mut backlog, now) = backlog_of(&[6_000, 4_000, 10, 0]);
        let rounds = [16, 15].map(|out| leaving(&mut backlog, out, now));
        assert_eq!(rounds, [vec![], vec![0, 10, 6_000, 4_000]]);
    }

    #[test]
    fn only_those_who_waited_through_a_stoppage_keep_their_turn() {
        let (mut backlog, now) = backlog_of(&[6_000, 4_000, 2_000, 10, 0]);
        for ago_ms in [7_000, 3_000, 2_000, 1_000, 0] {
            backlog.note_served(now - Duration::from_millis(ago_ms));
        }
        assert_eq!(leaving(&mut backlog, 0, now), [6_000, 4_000, 0, 10, 2_000]);
    }

    #[test]
    fn a_later_call_with_little_time_left_keeps_its_turn_after_a_stoppage_but_a_patient_one_keeps_no_others()
     {
        let (mut backlog, now) = backlog_of(&[6_000, 4_000, 10, 0]);
        backlog.push(20, Kind::Other, times(20, PATIENCE / 2, now), now);
        backlog.push(5_000, Kind::Other, times(5_000, 6 * PATIENCE, now), now);
        for ago_ms in [7_000, 1_000] {
            backlog.note_served(now - Duration::from_millis(ago_ms));
        }
        assert_eq!(leaving(&mut backlog, 0, now), [6_000, 20, 4_000, 0, 10, 5_000]);
    }

    #[test]
    fn a_buyers_second_call_goes_with_the_first_calls_of_those_who_came_at_the_same_time() {
        let (mut backlog, now) = backlog_of(&[6_100, 5_900]);
        backlog.push(0, Kind::Other, times(0, PATIENCE - Duration::from_secs(6), now), now);
        for ago_ms in [7_000, 500] {
            backlog.note_served(now - Duration::from_millis(ago_ms));
        }
        assert_eq!(leaving(&mut backlog, 0, now), [6_100, 0, 5_900]);
    }

    #[test]
    fn nothing_is_ahead_of_a_new_commit_once_a_stoppages_calls_have_gone() {
        let (mut backlog, now) = backlog_of(&[6_000, 10, 0]);
        for ago_ms in [7_000, 0] {
            backlog.note_served(now - Duration::from_millis(ago_ms));
        }
        let window = Window { size: SIZE, out: Out::default() };
        (0..3).for_each(|_| _ = backlog.pop(window, company(window, now), now));
        assert!(backlog.is_empty());
        assert_eq!(backlog.ahead_of_a_new_commit(SIZE), 0);
    }

    #[test]
    fn calls_that_are_nearly_out_of_time_go_last_and_those_with_least_left_last_of_all() {
        let (mut backlog, now) = backlog_of(&[10_000, 9_000, 8_500, 7_000, 0]);
        assert_eq!(Vec::from_iter(from_fn(|| backlog.pop_expired(now))), [10_000]);
        assert_eq!(leaving(&mut backlog, 0, now), [0, 7_000, 8_500, 9_000]);
    }

    /// How many reads and commits fill an empty window of 640, if so many old ones wait.
    fn filling(waiting: [usize; 2]) -> [usize; 2] {
        let (mut backlog, now) = (Backlog::default(), Instant::now() + PATIENCE);
        for (kind, count) in [Kind::Read, Kind::Other].into_iter().zip(waiting) {
            (0..count).for_each(|_| backlog.push(kind, kind, times(3_000, PATIENCE, now), now));
        }
        let mut window = Window { size: 640, out: Out::default() };
        while let Some((kind, age)) = backlog.pop(window, company(window, now - LONG), now) {
            window.out.add(kind, age);
        }
        [window.out.reads, window.out.all - window.out.reads]
    }

    #[test]
    fn a_crowd_of_reads_leaves_most_of_the_window_to_commits_that_want_it() {
        assert_eq!(filling([9_000, 1_000]), [80, 560]);
        assert_eq!(filling([9_000, 40]), [600, 40]);
    }

    #[test]
    fn a_call_stays_new_through_a_hiccup_but_not_once_a_windowful_has_come_after_it() {
        let (mut backlog, now) = backlog_of(&[6_000, 900]);
        assert_eq!(leaving(&mut backlog, 0, now), [900, 6_000]);

        let (mut backlog, now) = backlog_of(&[[6_000, 900].as_slice(), &[0; SIZE]].concat());
        assert_eq!(leaving(&mut backlog, 0, now)[SIZE..], [6_000, 900]);
    }

    #[test]
    fn impatient_callers_are_served_newest_first_once_one_has_run_out_of_time() {
        let (mut backlog, now) = backlog_of(&[300, 10]);
        backlog.push(200, Kind::Other, times(200, Duration::from_millis(200), now), now);
        assert_eq!(Vec::from_iter(from_fn(|| backlog.pop_expired(now))), [200]);
        assert_eq!(leaving(&mut backlog, 0, now), [10, 300]);

        for age in [300, 0] {
            backlog.push(age, Kind::Other, times(age, PATIENCE, now), now);
        }
        assert_eq!(leaving(&mut backlog, 0, now), [300, 0], "it has been empty since");
    }
}
