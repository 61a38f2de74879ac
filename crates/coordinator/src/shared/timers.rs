//! Two ways to come back to the entries of a large map without looking at all of them in one turn.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::RangeInclusive;

use ledgerline_protocol::Moment;

use crate::shared::numbered::Numbered;

/// The numbers of calls or attempts, by when each is next to be looked at. A timer is never
/// cancelled: its owner ignores one whose number has gone.
#[derive(Default)]
pub struct Timers {
    /// Nearly all are set for the same time ahead, and so arrive in order.
    in_order: VecDeque<(Moment, u64)>,
    others: BinaryHeap<Reverse<(Moment, u64)>>,
}

impl Timers {
    pub fn set(&mut self, at: Moment, number: u64) {
        // One that was set for longer makes way. If that is not enough, the new one is more likely the exception.
        let later = self.in_order.pop_back_if(|last| *last > (at, number));
        self.others.extend(later.map(Reverse));
        match self.in_order.back() {
            Some(&last) if last > (at, number) => self.others.push(Reverse((at, number))),
            _ => self.in_order.push_back((at, number)),
        }
    }

    pub fn pop_due(&mut self, now: Moment) -> Option<u64> {
        let other = self.others.peek().map(|it| it.0).filter(|it| it.0 <= now);
        let is_next =
            |first: &mut (Moment, u64)| other.is_none_or(|it| *first < it) && first.0 <= now;
        let next = self.in_order.pop_front_if(is_next);
        next.or_else(|| other.and_then(|_| self.others.pop()).map(|it| it.0)).map(|it| it.1)
    }
}

/// A walk over a map that can be left and resumed while the map changes.
///
/// Every entry that is in the map when a walk is requested is visited afterwards, unless it is
/// removed first. Requests during a walk share the next one, so many elections cost two walks.
#[derive(Default)]
pub struct Walk {
    rest: Option<RangeInclusive<u64>>,
    is_requested: bool,
}

impl Walk {
    pub fn request(&mut self) {
        self.is_requested = true;
    }

    pub fn next<T>(&mut self, map: &Numbered<T>) -> Option<u64> {
        loop {
            if let Some(rest) = self.rest.take().filter(|rest| !rest.is_empty())
                && let Some((key, _)) = map.iter_from(*rest.start()).next()
                && rest.contains(&key)
            {
                self.rest = Some(key + 1..=*rest.end());
                return Some(key);
            } else if !std::mem::take(&mut self.is_requested) {
                return None;
            }
            self.rest = Some(0..=map.next_number().checked_sub(1)?);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn timers_come_due_in_order_and_never_early() {
        let mut timers = Timers::default();
        [(30, 1), (10, 2), (20, 3)].into_iter().for_each(|(at, it)| timers.set(Moment(at), it));
        assert!(iter::from_fn(|| timers.pop_due(Moment(20))).eq([2, 3]));
        assert_eq!(timers.pop_due(Moment(30)), Some(1));
    }

    #[test]
    fn a_timer_that_is_shorter_or_longer_than_usual_leaves_the_others_out_of_the_heap() {
        let mut timers = Timers::default();
        for number in 0..1_000 {
            let wait = if number == 500 { 0 } else { 400 + 400 * u64::from(number == 700) };
            timers.set(Moment(number + wait), number);
        }
        assert!(timers.others.len() <= 3);
        let mut sorted = Vec::from_iter((0..1_000).filter(|it| ![500, 700].contains(it)));
        sorted.insert(101, 500);
        sorted.push(700);
        assert!(iter::from_fn(|| timers.pop_due(Moment(9_000))).eq(sorted));
    }

    #[test]
    fn a_walk_ends_though_the_map_grows_and_later_requests_share_one_more() {
        let mut map = Numbered::starting_at(1);
        (1..=3).for_each(|_| map.push(()));
        let mut walk = Walk::default();
        assert_eq!(walk.next(&map), None);
        walk.request();
        assert_eq!(walk.next(&map), Some(1));
        map.remove(2);
        map.push(());
        (0..3).for_each(|_| walk.request());
        assert!(iter::from_fn(|| walk.next(&map)).eq([3, 1, 3, 4]));
    }
}
