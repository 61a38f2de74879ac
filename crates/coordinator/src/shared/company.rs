//! What a node does about the other groups' ticks.
//!
//! Each tick of a group costs every member some packets, wake-ups and syncs, however little is in it. With many groups at
//! work, that is most of what a core thread does. A leader cannot see its followers' threads, but they follow the same
//! groups as it does, so its own stands for theirs. `journal/long-ticks-on-separate-machines.md` has the measurements.

use std::time::Duration;

use ledgerline_protocol::Moment;

use super::cores::Debounced;

/// The leaders of fewer are busy with their own work.
const MANY_GROUPS: usize = 5;
/// Long ticks begin and end at these shares of a thread's time. They take it from the first to a little above the second.
const FULL: f64 = 0.8;
const EASY: f64 = 0.45;
const BEGINS_AFTER: Duration = Duration::from_millis(300);
const ENDS_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Company {
    #[default]
    Few,
    /// Many groups are busy, so even a small wave is paced like a large one.
    Many,
    /// And the thread is full, so ticks are long.
    TooMany,
}

#[derive(Default)]
pub struct CompanyWatch {
    are_many: Debounced,
    is_full: Debounced,
}

impl CompanyWatch {
    /// Takes the shares of its time for which the thread runs, and queues for a core. A message waits for it through both.
    pub fn handle_period(
        &mut self,
        busy_groups: usize,
        (busy, contention): (f64, f64),
        now: Moment,
    ) -> Company {
        let waits = [BEGINS_AFTER, ENDS_AFTER];
        let are_many = self.are_many.after(busy_groups >= MANY_GROUPS, waits, now);
        let limit = if self.is_full.is_on() { EASY } else { FULL };
        match (are_many, self.is_full.after(are_many && busy + contention >= limit, waits, now)) {
            (false, _) => Company::Few,
            (true, false) => Company::Many,
            (true, true) => Company::TooMany,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Company::*, *};
    use crate::shared::thread_load::PERIOD;

    /// Each change in a minute. `load` gives a period's busy groups, and what the thread would take with short ticks.
    /// It queues for a core for a quarter of that.
    fn changes(load: impl Fn(u32) -> (usize, f64)) -> Vec<(u32, Company)> {
        let (mut watch, mut company) = (CompanyWatch::default(), Few);
        Vec::from_iter((0..600).filter_map(|period| {
            let (groups, busy) = load(period);
            let busy = if company == TooMany { 0.6 * busy } else { busy };
            let next = watch.handle_period(
                groups,
                (0.75 * busy, 0.25 * busy),
                Moment(0) + PERIOD * period,
            );
            (std::mem::replace(&mut company, next) != next).then_some((period, next))
        }))
    }

    #[test]
    fn only_a_full_thread_among_many_groups_has_long_ticks_and_their_relief_does_not_end_them() {
        for busy in (0..=100).map(|percent| f64::from(percent) / 100.0) {
            assert!(changes(|_| (4, busy)).is_empty());
            let expected = [(3, Many), (6, TooMany)];
            assert_eq!(changes(|_| (11, busy)), expected[..if busy < FULL { 1 } else { 2 }]);
        }
    }

    #[test]
    fn a_burst_changes_nothing_and_long_ticks_end_with_the_load_or_with_the_groups() {
        assert_eq!(changes(|it| (11, if it % 10 == 9 { 1.0 } else { 0.5 })), [(3, Many)]);
        assert_eq!(changes(|it| (if it % 20 > 9 { 2 } else { 11 }, 0.9))[2..], []);
        assert_eq!(changes(|it| (11, if it < 100 { 0.9 } else { 0.6 }))[2..], [(120, Many)]);
        assert_eq!(changes(|it| (if it < 100 { 11 } else { 4 }, 0.9))[2..], [(120, Few)]);
    }
}
