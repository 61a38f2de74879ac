//! Spares an overloaded coordinator the work of turning commits away.
//!
//! Shedding a commit costs it half as much as taking one. So while it is shedding, a client sends
//! only a little more than it gets answered, and ends the rest itself, before they are encoded.
//! Coordinators shed old ids sooner than fresh ones, so each has a throttle of its own.

use std::sync::{Mutex, MutexGuard};

use ledgerline_model::{GroupId, Topology};

/// Commits sent for each that is answered. The surplus is how a recovery gets noticed.
const SURPLUS: f32 = 1.1;
/// Commits that may be sent in each sweep regardless.
const PROBES: f32 = 2.0;
/// It ends after this many sweeps in which nothing was shed, here or there.
const SWEEPS: u32 = 10;

/// Commits that share a throttle.
#[derive(Clone, Copy)]
pub struct Class {
    pub group: GroupId,
    pub is_old: bool,
}

/// Indexed by group. Callers ask them, and the driver keeps them up to date.
pub struct Throttles(Vec<[Mutex<Throttle>; 2]>);

impl Throttles {
    pub fn new(topology: &Topology) -> Self {
        Self(topology.coordinator_groups().iter().map(|_| Default::default()).collect())
    }

    pub fn of(&self, Class { group, is_old }: Class) -> MutexGuard<'_, Throttle> {
        lock(&self.0[usize::from(group.0)][usize::from(is_old)])
    }

    pub fn sweep(&self) {
        self.0.iter().flatten().for_each(|throttle| lock(throttle).sweep());
    }

    pub fn lift(&self) {
        self.0.iter().flatten().for_each(|throttle| *lock(throttle) = Throttle::default());
    }
}

fn lock(throttle: &Mutex<Throttle>) -> MutexGuard<'_, Throttle> {
    throttle.lock().expect("a throttle does not panic")
}

#[derive(Default)]
pub struct Throttle {
    sweeps_left: u32,
    allowance: f32,
}

impl Throttle {
    pub fn note_answer(&mut self) {
        self.allowance += SURPLUS;
    }

    pub fn note_shed(&mut self) {
        self.sweeps_left = SWEEPS;
    }

    pub fn admits(&mut self) -> bool {
        let admitted = self.sweeps_left == 0 || self.allowance >= 1.0;
        if admitted {
            self.allowance = (self.allowance - 1.0).max(0.0);
        } else {
            self.note_shed()
        }
        admitted
    }

    fn sweep(&mut self) {
        self.sweeps_left = self.sweeps_left.saturating_sub(1);
        self.allowance = if self.sweeps_left == 0 { 0.0 } else { self.allowance + PROBES };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_what_is_answered_and_lets_go_when_that_is_everything() {
        let mut throttle = Throttle::default();
        let mut sweep = |offered: usize, capacity: usize| {
            let sent = (0..offered).filter(|_| throttle.admits()).count();
            (0..sent.min(capacity)).for_each(|_| throttle.note_answer());
            (capacity..sent).for_each(|_| throttle.note_shed());
            throttle.sweep();
            sent
        };
        let overloaded = (0..100).map(|_| sweep(5_000, 500)).last().unwrap();
        assert!((500..650).contains(&overloaded), "{overloaded}");
        assert_eq!((0..100).map(|_| sweep(5_000, 5_000)).last(), Some(5_000));
    }
}
