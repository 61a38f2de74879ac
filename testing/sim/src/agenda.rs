//! Simulated time, and things that are due in it.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

/// How long the run has lasted. No node can see it: each has clocks of its own.
pub type Time = Duration;

/// The true wall clock when a run starts.
const START_UNIX_MS: u64 = 1_800_000_000_000;

pub fn unix_ms(time: Time) -> u64 {
    START_UNIX_MS + time.as_millis() as u64
}

pub const fn us(microseconds: u64) -> Duration {
    Duration::from_micros(microseconds)
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Items come out in order of time, and those of one time in the order in which they went in.
pub struct Agenda<T> {
    entries: BinaryHeap<Entry<T>>,
    added: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { entries: BinaryHeap::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, at: Time, item: T) {
        self.added += 1;
        self.entries.push(Entry { place: (at, self.added), item });
    }

    pub fn next_due(&self) -> Time {
        self.entries.peek().map_or(Time::MAX, |entry| entry.place.0)
    }

    pub fn take_due(&mut self, by: Time) -> Option<(Time, T)> {
        let entry = (self.next_due() <= by).then(|| self.entries.pop())??;
        Some((entry.place.0, entry.item))
    }
}

struct Entry<T> {
    place: (Time, u64),
    item: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.place.cmp(&self.place)
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.place == other.place
    }
}

impl<T> Eq for Entry<T> {}
