//! Every random choice of a run, drawn from its seed.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

#[derive(Clone)]
pub struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        // Neighbouring seeds must not give related runs.
        Self(fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes())))
    }

    /// Separate dice for one part, so that its draws do not shift those of the others.
    pub fn fork(&mut self) -> Self {
        Self::new(self.u64(..))
    }

    pub fn percent(&mut self, percent: u32) -> bool {
        self.u32(..100) < percent
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.usize(..choices.len())].clone()
    }

    pub fn pick_weighted<T: Copy>(&mut self, choices: &[(T, u32)]) -> T {
        let mut left = self.u32(..choices.iter().map(|(_, weight)| weight).sum::<u32>());
        for &(choice, weight) in choices {
            match left.checked_sub(weight) {
                Some(rest) => left = rest,
                None => return choice,
            }
        }
        unreachable!("the draw is below the sum of the weights")
    }

    /// A random subset with random weights, never empty. Runs that each leave most things out
    /// reach states that runs with a little of everything do not ("swarm testing").
    pub fn swarm<T: Copy>(&mut self, choices: &[T]) -> Vec<(T, u32)> {
        let (share, sure) = (self.u32(10..=80), self.usize(..choices.len()));
        let mut weighted = Vec::new();
        for (index, &choice) in choices.iter().enumerate() {
            if self.percent(share) || index == sure {
                weighted.push((choice, self.scale(1, 16) as u32));
            }
        }
        weighted
    }

    /// A number from `least` to `most`, with every order of magnitude about as likely.
    pub fn scale(&mut self, least: u64, most: u64) -> u64 {
        let bits = self.u32(least.ilog2()..=most.ilog2());
        self.u64(least.max(1 << bits)..=most.min((2 << bits) - 1))
    }

    /// A time from `least` to `most`, spread as by [`scale`](Self::scale).
    pub fn span(&mut self, least: Duration, most: Duration) -> Duration {
        Duration::from_micros(self.scale(least.as_micros() as u64, most.as_micros() as u64))
    }

    /// A time up to `most`, spread evenly.
    pub fn within(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.u64(..=most.as_micros() as u64))
    }
}

impl Deref for Dice {
    type Target = fastrand::Rng;

    fn deref(&self) -> &fastrand::Rng {
        &self.0
    }
}

impl DerefMut for Dice {
    fn deref_mut(&mut self) -> &mut fastrand::Rng {
        &mut self.0
    }
}
