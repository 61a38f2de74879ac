//! The recent totals of counters that are both busy and watched, in timestamp order.
//!
//! The table keeps a counter's additions in order of arrival, so a read has to walk over all those
//! that were undecided at its snapshot. On a counter that takes 40,000 additions a second that is
//! hundreds, and more whenever the shard falls behind, which then makes it fall further behind.
//! Here each addition is sorted into place once, and a read is a binary search.
//!
//! This is only a cache. A counter enters it when a read has had a long walk, and whatever it cannot
//! answer is read from the table.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use ledgerline_model::Timestamp;
use ledgerline_protocol::probe;
use ledgerline_protocol::work::{self, Allowance, Work};

use crate::mvcc::key::Key;
use crate::mvcc::version::{self, Counter, Found, Value};

/// Together these keep the cache under about 100 MB, and a hot counter or two under 5 MB. At 40,000
/// additions a second, the sorted totals reach back over a second, which covers a buyer's thinking.
/// The unsorted ones pile up only while an earlier addition is in doubt, and last for three seconds.
const COUNTERS: usize = 16;
const SORTED: usize = 1 << 16;
const UNSORTED: usize = 1 << 17;
/// More than one, so that sorting catches up after a delay.
const SORTED_PER_ADDITION: usize = 4;
/// The estimated cost of sorting one addition into place, or of one search.
const STEP_WORK: Work = 100;

#[derive(Default)]
pub struct RecentTotals {
    counters: BTreeMap<Key, History>,
    /// Counts uses, to find the counter that has gone longest without one.
    clock: u64,
}

struct History {
    /// The total from each timestamp on. The first entry also includes everything earlier.
    sorted: VecDeque<(Timestamp, i128)>,
    /// Additions after the last of those. Others may yet arrive between them.
    unsorted: BinaryHeap<Reverse<(Timestamp, i128)>>,
    newest: Counter,
    last_used: u64,
}

pub enum Lookup {
    Found(Found<'static>),
    /// There was too much to sort. Asking again goes on from here.
    Paused,
    Miss,
}

impl RecentTotals {
    /// Begins to follow a counter, of which `newest` is the newest version.
    pub fn watch(&mut self, key: &Key, newest: Counter) {
        if self.counters.contains_key(key) || newest.value().is_none() {
            return;
        }
        if self.counters.len() == COUNTERS {
            let idlest = self.counters.values().map(|history| history.last_used).min();
            self.counters.retain(|_, history| Some(history.last_used) != idlest);
        }
        self.clock += 1;
        let sorted = [(newest.latest(), newest.total().into())].into();
        let history = History { sorted, unsorted: <_>::default(), newest, last_used: self.clock };
        self.counters.insert(key.clone(), history);
    }

    /// An addition has committed, and `after` is the counter with it.
    pub fn note_addition(&mut self, key: &[u8], at: Timestamp, delta: i128, after: Counter) {
        if self.counters.get_mut(key).is_some_and(|history| !history.add(at, delta, after)) {
            self.counters.remove(key);
        }
    }

    /// The key has been set or deleted.
    pub fn note_write(&mut self, key: &[u8]) {
        self.counters.remove(key);
    }

    /// Every addition up to the snapshot should have arrived. If one comes later all the same,
    /// because a client made the snapshot up, the counter leaves the cache.
    pub fn look_up(&mut self, key: &[u8], snapshot: Timestamp, slice: Allowance) -> Lookup {
        let Some(history) = self.counters.get_mut(key) else { return Lookup::Miss };
        self.clock += 1;
        history.last_used = self.clock;
        if !(history.sorted[0].0..history.newest.latest()).contains(&snapshot) {
            return Lookup::Miss;
        }
        while history.sort_one(snapshot) {
            if slice.is_spent() {
                return Lookup::Paused;
            }
        }
        work::charge(STEP_WORK);
        let within = history.sorted.partition_point(|(at, _)| *at <= snapshot);
        let (version, total) = history.sorted[within - 1];
        let newest: Option<Value> = history.newest.value();
        let value = version::plus(newest.as_ref(), total - version::total_of(newest.as_ref()));
        probe!("a read finds a busy counter's total in memory");
        Lookup::Found(Found { value, version })
    }
}

impl History {
    /// Returns false if the history can no longer be kept.
    fn add(&mut self, at: Timestamp, delta: i128, after: Counter) -> bool {
        self.newest = after;
        let only_entry = self.sorted.len() == 1;
        let (last, total) = self.sorted.back_mut().expect("there is always one");
        if at > *last {
            self.unsorted.push(Reverse((at, delta)));
        } else if only_entry {
            // It was pending when the watch began. The first entry stands for all that is earlier.
            *total += delta;
        } else {
            return false;
        }
        (0..SORTED_PER_ADDITION).all(|_| self.sort_one(after.floor()));
        self.unsorted.len() <= UNSORTED
    }

    /// Sorts the earliest unsorted addition into place, if it is at or before `limit`.
    fn sort_one(&mut self, limit: Timestamp) -> bool {
        let Some(&Reverse((at, delta))) = self.unsorted.peek().filter(|next| next.0.0 <= limit)
        else {
            return false;
        };
        work::charge(STEP_WORK);
        self.unsorted.pop();
        let (_, total) = *self.sorted.back().expect("there is always one");
        if self.sorted.len() == SORTED {
            self.sorted.pop_front();
        }
        self.sorted.push_back((at, total + delta));
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::mvcc::version::tests::{arrivals, sum_up_to};

    fn look_up(totals: &mut RecentTotals, key: &Key, at: Timestamp) -> Option<Found<'static>> {
        loop {
            match totals.look_up(key, at, Allowance::of(0)) {
                Lookup::Found(found) => return Some(found),
                Lookup::Paused => {}
                Lookup::Miss => return None,
            }
        }
    }

    proptest! {
        /// Also when snapshots are asked for before all their additions have arrived.
        #[test]
        fn whatever_it_answers_is_the_sum_of_what_has_arrived(
            arrivals in arrivals(),
            snapshots in prop::collection::vec((0..41u64).prop_map(Timestamp), 40),
        ) {
            let (mut totals, key) = (RecentTotals::default(), Key::new("gala", "places"));
            for (n, (&(at, delta, after), snapshot)) in arrivals.iter().zip(snapshots).enumerate() {
                totals.note_addition(&key, at, delta, after);
                totals.watch(&key, after);
                if let Some(found) = look_up(&mut totals, &key, snapshot) {
                    prop_assert_eq!(Some(found), sum_up_to(snapshot, &arrivals[..=n]));
                }
            }
        }
    }

    #[test]
    fn it_answers_from_when_it_began_to_watch_until_the_key_is_written() {
        let (mut totals, key) = (RecentTotals::default(), Key::new("gala", "places"));
        let mut counter = Counter::default().plus(100, Timestamp(5), Timestamp(1));
        totals.watch(&key, counter);
        for (at, delta) in [(9, -1), (4, -2), (7, -4)] {
            counter = counter.plus(delta, Timestamp(at), Timestamp(1));
            totals.note_addition(&key, Timestamp(at), delta, counter);
        }
        let mut total_at = |at| look_up(&mut totals, &key, Timestamp(at)).map(|it| it.value);
        let total = |total| Some(Value::Counter { total, tag: 0 });
        assert_eq!([4, 5, 8].map(&mut total_at), [None, total(98), total(94)]);
        totals.note_write(&key);
        assert_eq!(look_up(&mut totals, &key, Timestamp(8)), None);
    }
}
