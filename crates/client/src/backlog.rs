//! The calls that wait for room in a coordinator's window.
//!
//! They leave oldest first, which keeps the longest wait short after a stall. But once calls wait for
//! long, that order makes everybody wait as long, and serves each just as its caller leaves. The backlog
//! is then a *crowd* until it is empty: new calls go first, and old ones get the capacity that those leave.
//!
//! Their [`pace`](crate::pace) says how much of the window they may take for that, and when they must go first after all.
//!
//! Commits and reads wait apart. A read can cost a hundred times what a commit does, and in one line
//! a crowd that refreshes a large seat map would keep the buyers out.
//!
//! `journal/clearing-a-crowd.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use crate::pace::{Allowance, SHORT_QUEUE, calls_in};

/// It is a crowd once the oldest has waited this long, or a caller has left. That is about what the
/// slowest failover takes. Measured: `journal/a-window-for-each-client.md`.
const CROWD_AFTER: Duration = Duration::from_millis(1_500);
/// While commits wait, reads have this part of the window. A paced crowd of reads has that part of its own.
const READS_PART: usize = 8;

/// When a call was made, and a serial number.
type Place = (Instant, u64);

/// Of one decision group.
pub struct Backlog<T> {
    /// By [`Kind`].
    lines: [Line<T>; 2],
}

#[derive(Clone, Copy)]
pub enum Kind {
    Read,
    Other,
}

struct Line<T> {
    /// Each with the time by which it must leave.
    calls: BTreeMap<Place, (Instant, T)>,
    expiries: BTreeSet<(Instant, Place)>,
    /// A call is new until a windowful of later ones waits too. If it were new for a fixed time, one slow
    /// sync would put it behind the whole crowd. Some of these may have left.
    new: VecDeque<Place>,
    serial: u64,
    is_crowd: bool,
    /// The window before pacing began. A window follows what is served, so on a cluster that has become slow a fixed
    /// part of the present one would shrink without end. An earlier one may be of far cheaper calls than are left.
    unpaced_size: usize,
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
    /// It was one of a crowd.
    Old,
}

impl Out {
    pub fn add(&mut self, kind: Kind, age: Age) {
        self.counts(kind, age).for_each(|count| *count += 1);
    }

    pub fn remove(&mut self, kind: Kind, age: Age) {
        self.counts(kind, age).for_each(|count| *count -= 1);
    }

    /// Without so many calls, taken from each count in proportion.
    pub fn less(self, calls: usize) -> Self {
        let all = self.all.saturating_sub(calls);
        let scaled = |count: usize| count * all / self.all.max(1);
        Self { all, reads: scaled(self.reads), old: self.old.map(scaled) }
    }

    fn counts(&mut self, kind: Kind, age: Age) -> impl Iterator<Item = &mut usize> {
        let reads = matches!(kind, Kind::Read).then_some(&mut self.reads);
        let old = (age == Age::Old).then_some(&mut self.old[kind as usize]);
        [&mut self.all].into_iter().chain(reads).chain(old)
    }
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self { lines: [Line::new(), Line::new()] }
    }
}

impl<T> Backlog<T> {
    pub fn len(&self) -> usize {
        self.lines.iter().map(|line| line.calls.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A call that comes back with the same times has the same place.
    pub fn push(&mut self, call: T, kind: Kind, [made, leave_by]: [Instant; 2], now: Instant) {
        self.lines[kind as usize].push(call, made, leave_by, now);
    }

    /// The next call that may go.
    pub fn pop(&mut self, window: Window, allowance: Allowance, now: Instant) -> Option<(T, Age)> {
        let kinds = match window.out.reads * READS_PART < window.size {
            true => [Kind::Read, Kind::Other],
            false => [Kind::Other, Kind::Read],
        };
        kinds
            .into_iter()
            .find_map(|kind| self.lines[kind as usize].pop(kind, window, allowance, now))
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<T> {
        self.lines.iter_mut().find_map(|line| line.pop_expired(now))
    }

    pub fn note_caller_left(&mut self, kind: Kind) {
        self.lines[kind as usize].is_crowd = true;
    }
}

impl<T> Line<T> {
    fn new() -> Self {
        let (calls, expiries, new, serial, is_crowd, unpaced_size) = Default::default();
        Self { calls, expiries, new, serial, is_crowd, unpaced_size }
    }

    fn push(&mut self, call: T, made: Instant, leave_by: Instant, now: Instant) {
        if self.calls.is_empty() {
            (self.is_crowd, self.unpaced_size) = (false, 0);
            self.new.clear();
        }
        self.serial += 1;
        let place = (made, self.serial);
        self.calls.insert(place, (leave_by, call));
        self.expiries.insert((leave_by, place));
        self.new.extend((now - made < CROWD_AFTER).then_some(place));
    }

    fn pop(
        &mut self,
        kind: Kind,
        window: Window,
        allowance: Allowance,
        now: Instant,
    ) -> Option<(T, Age)> {
        let (&oldest, Window { size, out }) = (self.calls.first_key_value()?.0, window);
        self.is_crowd |= now - oldest.0 >= CROWD_AFTER;
        self.new.drain(..self.new.len().saturating_sub(size));
        if !allowance.all.is_zero() {
            self.unpaced_size = size;
        }
        if out.all >= size {
            return None;
        } else if !self.is_crowd {
            return Some((self.remove(oldest)?, Age::New));
        }
        while let Some(place) = self.new.pop_back_if(|_| !allowance.is_rescue) {
            if let Some(call) = self.remove(place) {
                return Some((call, Age::New));
            }
        }
        let unpaced = self.unpaced_size.max(size);
        let (all, assured) = match kind {
            Kind::Read => (allowance.all, calls_in(SHORT_QUEUE, unpaced).div_ceil(READS_PART)),
            Kind::Other => (allowance.all.max(allowance.old), calls_in(allowance.assured, unpaced)),
        };
        if out.all >= calls_in(all, size) && out.old[kind as usize] >= assured {
            return None;
        }
        Some((self.remove(oldest)?, Age::Old))
    }

    fn pop_expired(&mut self, now: Instant) -> Option<T> {
        let &(_, place) = self.expiries.first().filter(|(leave_by, _)| *leave_by <= now)?;
        self.is_crowd = true;
        self.remove(place)
    }

    fn remove(&mut self, place: Place) -> Option<T> {
        let (leave_by, call) = self.calls.remove(&place)?;
        self.expiries.remove(&(leave_by, place));
        Some(call)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);
    const SIZE: usize = 16;
    const EIGHTH: Duration = Duration::from_millis(31);
    /// An eighth of the window, and all of it.
    const PACED: Allowance =
        Allowance { all: Duration::ZERO, old: EIGHTH, assured: EIGHTH, is_rescue: false };
    const UNPACED: Allowance = Allowance { all: Duration::from_millis(250), ..PACED };

    /// Each call is named by its age in milliseconds.
    fn backlog_of(ages_ms: &[u64]) -> (Backlog<u64>, Instant) {
        let (mut backlog, now) = (Backlog::default(), Instant::now() + 2 * PATIENCE);
        for &age in ages_ms {
            let made = now - Duration::from_millis(age);
            backlog.push(age, Kind::Other, [made, made + PATIENCE], now);
        }
        (backlog, now)
    }

    /// Those that may go while so many calls are out, so many of them old.
    fn leaving(backlog: &mut Backlog<u64>, [all, old]: [usize; 2], now: Instant) -> Vec<u64> {
        let window = Window { size: SIZE, out: Out { all, reads: 0, old: [0, old] } };
        from_fn(|| Some(backlog.pop(window, UNPACED, now)?.0)).collect()
    }

    #[test]
    fn after_a_stall_the_oldest_goes_first() {
        let (mut backlog, now) = backlog_of(&[700, 0, 1_400, 10]);
        assert_eq!(leaving(&mut backlog, [15, 0], now), [1_400, 700, 10, 0]);
    }

    #[test]
    fn new_calls_overtake_a_crowd_that_may_fill_the_window() {
        let (mut backlog, now) = backlog_of(&[6_000, 4_000, 10, 0]);
        let rounds = [16, 15].map(|out| leaving(&mut backlog, [out, out], now));
        assert_eq!(rounds, [vec![], vec![0, 10, 6_000, 4_000]]);
    }

    #[test]
    fn a_paced_crowd_has_its_small_part_of_the_window_however_many_new_calls_are_out() {
        for (all, old, expected) in [(2, 2, vec![0]), (15, 1, vec![0, 4_000])] {
            let (mut backlog, now) = backlog_of(&[4_000, 0]);
            let window = Window { size: SIZE, out: Out { all, reads: 0, old: [0, old] } };
            assert_eq!(
                Vec::from_iter(from_fn(|| Some(backlog.pop(window, PACED, now)?.0))),
                expected
            );
        }
    }

    #[test]
    fn a_paced_crowds_part_does_not_shrink_with_the_window() {
        let (mut backlog, now) = backlog_of(&[6_000, 4_000]);
        let window = |size| Window { size, out: Out { all: 4, reads: 0, old: [0, 4] } };
        assert!(backlog.pop(window(40), UNPACED, now).is_some());
        assert!(backlog.pop(window(8), PACED, now).is_some());
    }

    #[test]
    fn a_paced_crowd_has_no_part_of_a_window_that_had_shrunk_before() {
        let (mut backlog, now) = backlog_of(&[6_000, 5_000, 4_000]);
        let window = |size| Window { size, out: Out { all: 4, reads: 0, old: [0, 4] } };
        let rounds = [(999, UNPACED), (8, UNPACED), (8, PACED)];
        let goes = rounds.map(|(size, it)| backlog.pop(window(size), it, now).is_some());
        assert_eq!(goes, [true, true, false]);
    }

    /// How many reads and commits fill an empty window of 640, if so many old ones wait.
    fn filling(waiting: [usize; 2], allowance: Allowance) -> [usize; 2] {
        let (mut backlog, now) = (Backlog::default(), Instant::now() + PATIENCE);
        for (kind, count) in [Kind::Read, Kind::Other].into_iter().zip(waiting) {
            let times = [now - 2 * CROWD_AFTER, now + PATIENCE];
            (0..count).for_each(|_| backlog.push(kind, kind, times, now));
        }
        let mut window = Window { size: 640, out: Out::default() };
        while let Some((kind, age)) = backlog.pop(window, allowance, now) {
            window.out.add(kind, age);
        }
        window.out.old
    }

    #[test]
    fn a_crowd_of_reads_leaves_most_of_the_window_to_commits_that_want_it() {
        assert_eq!(filling([9_000, 1_000], UNPACED), [80, 560]);
        assert_eq!(filling([9_000, 40], UNPACED), [600, 40]);
        assert_eq!(filling([9_000, 1_000], PACED), [10, 80]);
    }

    #[test]
    fn a_call_stays_new_through_a_hiccup_but_not_once_a_windowful_has_come_after_it() {
        let (mut backlog, now) = backlog_of(&[6_000, 900]);
        assert_eq!(leaving(&mut backlog, [0, 0], now), [900, 6_000]);

        let (mut backlog, now) = backlog_of(&[[6_000, 900].as_slice(), &[0; SIZE]].concat());
        assert_eq!(leaving(&mut backlog, [0, 0], now)[SIZE..], [6_000, 900]);
    }

    #[test]
    fn impatient_callers_are_served_newest_first_once_one_has_run_out_of_time() {
        let (mut backlog, now) = backlog_of(&[300, 10]);
        backlog.push(200, Kind::Other, [now - Duration::from_millis(200), now], now);
        assert_eq!(Vec::from_iter(from_fn(|| backlog.pop_expired(now))), [200]);
        assert_eq!(leaving(&mut backlog, [0, 0], now), [10, 300]);

        backlog.push(300, Kind::Other, [now - Duration::from_millis(300), now + PATIENCE], now);
        backlog.push(0, Kind::Other, [now, now + PATIENCE], now);
        assert_eq!(leaving(&mut backlog, [0, 0], now), [300, 0], "it has been empty since");
    }
}
