//! Whether the machine has cores to spare, which decides what a coordinator spends them on.
//!
//! Other threads shorten a leader's turns only if they find a core at once. Where threads queue for cores, each
//! step of a commit waits in that queue, and only less work in all helps. See `journal/a-lighter-leader.md`.

use std::time::Duration;

/// A group is busy if it decides so many ids in a [period](super::thread_load::PERIOD). Guessed.
const BUSY_OUTCOMES: usize = 100;
/// The leaders of the first groups have no seats in each other's. So this many busy groups on one node mean
/// that ids are spread over most groups, as an application's own are. Where every node is in every group, any
/// heavy load has that effect.
const MANY_GROUPS: usize = 3;
/// A turn begins no sooner than this after the last, where cores are [`Cores::Contested`].
pub const TURN_GAP: Duration = Duration::from_micros(700);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cores {
    /// Long work is left to other threads.
    #[default]
    Spare,
    /// The core thread does it.
    Scarce,
    /// They are scarce, and many groups' leaders and followers take turns on them. Ticks and turns are then
    /// fewer, and small groups pack entries quickly, though that makes them a quarter larger.
    Contested,
}

impl Cores {
    /// `contention` is the share of its time that the thread spends queueing for a core. Each remedy
    /// lowers that, so it ends at a lower share than it began at. `outcomes` has each group's, in the last period.
    pub fn after(self, contention: f64, outcomes: impl Iterator<Item = usize>) -> Self {
        let limit = match self {
            Self::Spare => 0.25,
            Self::Scarce => 0.15,
            Self::Contested => 0.05,
        };
        match outcomes.filter(|&it| it >= BUSY_OUTCOMES).count() {
            _ if contention < limit => Self::Spare,
            MANY_GROUPS.. => Self::Contested,
            _ => Self::Scarce,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Cores::*, *};

    #[test]
    fn a_remedy_outlasts_the_relief_that_it_brings_and_only_spread_ids_call_for_the_strongest() {
        let states = |outcomes: [usize; 4]| {
            let mut cores = Cores::default();
            [0.2, 0.4, 0.2, 0.1, 0.02, 0.2].map(|contention| {
                cores = cores.after(contention, outcomes.into_iter());
                cores
            })
        };
        assert_eq!(states([4_000, 4_000, 9, 0]), [Spare, Scarce, Scarce, Spare, Spare, Spare]);
        assert_eq!(
            states([700, 700, 700, 0]),
            [Spare, Contested, Contested, Contested, Spare, Spare]
        );
    }
}
