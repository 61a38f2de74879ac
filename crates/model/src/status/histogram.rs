//! The distribution of a duration, small enough to send with every status.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Durations, in buckets that split each power of two of microseconds in eight.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    counts: Vec<u64>,
    sum_us: u64,
}

impl Histogram {
    pub fn record(&mut self, duration: Duration) {
        let us = duration.as_micros().min(u128::from(u32::MAX)) as u64;
        let shift = (us | 8).ilog2() - 3;
        *self.bucket(shift as usize * 8 + (us >> shift) as usize) += 1;
        self.sum_us = self.sum_us.saturating_add(us);
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }

    /// Each bucket's exclusive upper bound and its count, in ascending order.
    pub fn buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.counts.iter().enumerate().map(|(index, &count)| {
            let shift = (index / 8).saturating_sub(1);
            (Duration::from_micros(((index - shift * 8 + 1) as u64) << shift), count)
        })
    }

    /// An upper bound on the quantile, at most an eighth too high.
    pub fn quantile(&self, quantile: f64) -> Option<Duration> {
        let wanted = ((self.count() as f64 * quantile).ceil() as u64).max(1);
        let mut seen = 0;
        self.buckets().find_map(|(bound, count)| {
            seen += count;
            (seen >= wanted).then_some(bound)
        })
    }

    pub fn merge(&mut self, other: &Self) {
        for (index, count) in other.counts.iter().enumerate() {
            *self.bucket(index) += count;
        }
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
    }

    /// What was recorded after `earlier`, a copy taken from the same histogram.
    pub fn since(&self, earlier: &Self) -> Self {
        let before = earlier.counts.iter().chain(std::iter::repeat(&0));
        Self {
            counts: self.counts.iter().zip(before).map(|(a, b)| a.saturating_sub(*b)).collect(),
            sum_us: self.sum_us.saturating_sub(earlier.sum_us),
        }
    }

    /// Whether it is well formed, and has fewer than `most` durations.
    pub(super) fn is_within(&self, most: u64) -> bool {
        let count = self.counts.iter().fold(0, |sum: u64, count| sum.saturating_add(*count));
        self.counts.len() <= 8 * u32::BITS as usize && count < most
    }

    fn bucket(&mut self, index: usize) -> &mut u64 {
        if self.counts.len() <= index {
            self.counts.resize(index + 1, 0);
        }
        &mut self.counts[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_just_above_the_true_value() {
        for us in [0, 7, 8, 15, 16, 17, 999, 50_000, 9_999_999] {
            let mut histogram = Histogram::default();
            histogram.record(Duration::from_micros(us));
            let bound = histogram.quantile(0.99).unwrap().as_micros() as u64;
            assert!(us < bound && bound <= us + us / 8 + 1, "{us} was put below {bound}");
        }
    }
}
