//! The calls that wait for room in a coordinator's window.
//!
//! They leave oldest first, which keeps the longest wait short after a stall. But once calls wait for
//! long, that order makes everybody wait as long, and serves each just as its caller leaves. The backlog
//! is then a *crowd* until it is empty: new calls go first, and old ones get the capacity that those leave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

/// It is a crowd once the oldest has waited this long, or a caller has left. That is about what the
/// slowest failover takes. This and the next are measured: `journal/a-window-for-each-client.md`.
const CROWD_AFTER: Duration = Duration::from_millis(1_500);
/// While new calls come, old ones go only if less than this part of the window is taken. That keeps
/// room for the new ones, and their queue short.
const OLD_PART: usize = 2;
/// A call is new for this long. Guessed.
const NEW_FOR: Duration = Duration::from_millis(250);

/// When a call was made, and a serial number.
type Place = (Instant, u64);

pub struct Backlog<T> {
    /// Each with the time by which it must leave.
    calls: BTreeMap<Place, (Instant, T)>,
    expiries: BTreeSet<(Instant, Place)>,
    serial: u64,
    is_crowd: bool,
    /// When the newest call was made, whether or not it is still here.
    latest: Option<Instant>,
}

/// A coordinator's window, and how many calls count against it.
#[derive(Clone, Copy)]
pub struct Window {
    pub size: usize,
    pub out: usize,
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> Backlog<T> {
    pub fn new() -> Self {
        let (calls, expiries, serial, is_crowd, latest) = Default::default();
        Self { calls, expiries, serial, is_crowd, latest }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// A call that comes back with the same times has the same place.
    pub fn push(&mut self, call: T, made: Instant, leave_by: Instant) {
        self.is_crowd &= !self.is_empty();
        self.serial += 1;
        self.note_call(made);
        self.calls.insert((made, self.serial), (leave_by, call));
        self.expiries.insert((leave_by, (made, self.serial)));
    }

    /// The next call that may go.
    pub fn pop(&mut self, window: Window, now: Instant) -> Option<T> {
        let (&oldest, &newest) = (self.calls.first_key_value()?.0, self.calls.last_key_value()?.0);
        self.is_crowd |= now - oldest.0 >= CROWD_AFTER;
        let has_newcomers = self.latest.is_some_and(|made| now - made < CROWD_AFTER);
        match self.is_crowd {
            _ if window.out >= window.size => None,
            true if now - newest.0 < NEW_FOR => self.remove(newest),
            true if has_newcomers && window.out * OLD_PART >= window.size => None,
            _ => self.remove(oldest),
        }
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<T> {
        let &(_, place) = self.expiries.first().filter(|(leave_by, _)| *leave_by <= now)?;
        self.note_caller_left();
        self.remove(place)
    }

    /// Also for the calls that need not wait.
    pub fn note_call(&mut self, made: Instant) {
        self.latest = self.latest.max(Some(made));
    }

    pub fn note_caller_left(&mut self) {
        self.is_crowd = true;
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

    /// Each call is named by its age in milliseconds.
    fn backlog_of(ages_ms: &[u64]) -> (Backlog<u64>, Instant) {
        let (mut backlog, now) = (Backlog::new(), Instant::now() + 2 * PATIENCE);
        for &age in ages_ms {
            let made = now - Duration::from_millis(age);
            backlog.push(age, made, made + PATIENCE);
        }
        (backlog, now)
    }

    /// Those that may go while so much of a window of nine is taken.
    fn leaving(backlog: &mut Backlog<u64>, out: usize, now: Instant) -> Vec<u64> {
        from_fn(|| backlog.pop(Window { size: 9, out }, now)).collect()
    }

    #[test]
    fn after_a_stall_the_oldest_goes_first() {
        let (mut backlog, now) = backlog_of(&[700, 0, 1_400, 10]);
        assert_eq!(leaving(&mut backlog, 8, now), [1_400, 700, 10, 0]);
    }

    #[test]
    fn new_calls_overtake_a_crowd_which_leaves_half_of_the_window_to_them() {
        let (mut backlog, now) = backlog_of(&[6_000, 4_000, 700, 10, 0]);
        let rounds = [9, 5, 4].map(|taken| leaving(&mut backlog, taken, now));
        assert_eq!(rounds, [vec![], vec![0, 10], vec![6_000, 4_000, 700]]);
    }

    #[test]
    fn a_crowd_has_the_whole_window_while_no_new_calls_come() {
        let (mut backlog, now) = backlog_of(&[6_000, 4_000]);
        assert_eq!(leaving(&mut backlog, 8, now), [6_000, 4_000]);
    }

    #[test]
    fn impatient_callers_are_served_newest_first_once_one_has_run_out_of_time() {
        let (mut backlog, now) = backlog_of(&[300, 10]);
        backlog.push(200, now - Duration::from_millis(200), now);
        assert_eq!(Vec::from_iter(from_fn(|| backlog.pop_expired(now))), [200]);
        assert_eq!(leaving(&mut backlog, 0, now), [10, 300]);

        backlog.push(300, now - Duration::from_millis(300), now + PATIENCE);
        backlog.push(0, now, now + PATIENCE);
        assert_eq!(leaving(&mut backlog, 0, now), [300, 0], "it has been empty since");
    }
}
