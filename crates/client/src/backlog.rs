//! The calls that wait for room in a coordinator's window.
//!
//! They leave in the order of their deadlines, which keeps the longest wait short after a stall. But
//! once the oldest has waited for long, that order would make everybody wait as long, for as long as
//! the crowd lasts. Then new calls go first, and the old ones get the capacity that those leave.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// New calls overtake once the oldest has waited this long. That is about what the slowest
/// failover takes. This and the next are measured: `journal/a-window-for-each-client.md`.
const OVERTAKE_AFTER: Duration = Duration::from_millis(1_500);
/// The old ones then fill only this part of the window, which keeps the new ones' queue short.
const CROWDS_PART: usize = 4;
/// A call is new for this long. Guessed.
const NEW_FOR: Duration = Duration::from_millis(250);

pub struct Backlog<T> {
    /// By when each must leave, and then by a serial number. Each has the time at which it was made.
    calls: BTreeMap<(Instant, u64), (Instant, T)>,
    serial: u64,
}

impl<T> Backlog<T> {
    pub fn new() -> Self {
        Self { calls: BTreeMap::new(), serial: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// A call that comes back with the same times has the same place.
    pub fn push(&mut self, call: T, made: Instant, leave_by: Instant) {
        self.serial += 1;
        self.calls.insert((leave_by, self.serial), (made, call));
    }

    /// The next call that may go, given how full the window is.
    pub fn pop(&mut self, (out, window): (usize, usize), now: Instant) -> Option<T> {
        let age = |(_, (made, _)): (_, &(Instant, T))| now - *made;
        let is_crowd = age(self.calls.first_key_value()?) >= OVERTAKE_AFTER;
        let next = match is_crowd {
            _ if out >= window => None,
            true if age(self.calls.last_key_value()?) < NEW_FOR => self.calls.pop_last(),
            true if out >= window / CROWDS_PART => None,
            _ => self.calls.pop_first(),
        };
        next.map(|(_, (_, call))| call)
    }

    pub fn pop_expired(&mut self, now: Instant) -> Option<T> {
        let first = self.calls.first_entry().filter(|first| first.key().0 <= now)?;
        Some(first.remove().1)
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

    #[test]
    fn after_a_stall_the_oldest_goes_first() {
        let (mut backlog, now) = backlog_of(&[700, 0, 1_400, 10]);
        assert_eq!(Vec::from_iter(from_fn(|| backlog.pop((0, 8), now))), [1_400, 700, 10, 0]);
    }

    #[test]
    fn new_calls_overtake_a_crowd_which_then_leaves_oldest_first() {
        let (mut backlog, now) = backlog_of(&[6_000, 4_000, 700, 10, 0]);
        let mut leaving = |out| Vec::from_iter(from_fn(|| backlog.pop((out, 8), now)));
        assert_eq!([8, 2, 1].map(&mut leaving), [vec![], vec![0, 10], vec![6_000, 4_000, 700]]);
    }

    #[test]
    fn only_calls_whose_time_is_up_expire() {
        let (mut backlog, now) = backlog_of(&[9_999, 11_000, 10_000]);
        assert_eq!(Vec::from_iter(from_fn(|| backlog.pop_expired(now))), [11_000, 10_000]);
        assert!(!backlog.is_empty());
    }
}
