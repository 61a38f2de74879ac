//! Exact quantiles of any number of waits.

use itertools::Itertools;

use crate::record::Wait;

/// The wait of someone who gave up. JSON has no infinity, and `null` means that nobody waited,
/// so it is the largest number there is: it fails any comparison with a limit.
pub const INFINITE_MS: f64 = f64::MAX;

/// Each wait in microseconds, ascending, and how many had it. Nobody waits for more than ten
/// seconds, so its size has a bound.
#[derive(Default)]
pub struct Quantiles(Vec<(u32, u64)>);

impl Quantiles {
    pub fn of(waits_us: impl Iterator<Item = u32>) -> Self {
        let counts = waits_us.sorted_unstable().dedup_with_count();
        Self(counts.map(|(count, us)| (us, count as u64)).collect())
    }

    pub fn merge(&mut self, other: Self) {
        let all = std::mem::take(&mut self.0).into_iter().merge(other.0);
        let add = |a: (u32, u64), b: (u32, u64)| {
            if a.0 == b.0 { Ok((a.0, a.1 + b.1)) } else { Err((a, b)) }
        };
        self.0 = all.coalesce(add).collect();
    }

    pub fn len(&self) -> u64 {
        self.0.iter().map(|(_, count)| count).sum()
    }

    /// How many gave up.
    pub fn infinite(&self) -> u64 {
        self.0.last().filter(|(us, _)| *us == Wait::INFINITE).map_or(0, |&(_, count)| count)
    }

    /// By nearest rank.
    pub fn ms(&self, quantile: f64) -> Option<f64> {
        let (rank, mut seen) = ((self.len() as f64 * quantile).ceil() as u64, 0);
        let &(us, _) = self.0.iter().find(|(_, count)| {
            seen += count;
            seen >= rank
        })?;
        Some(if us == Wait::INFINITE { INFINITE_MS } else { f64::from(us) / 1e3 })
    }

    /// Eight points to each nine, for as many nines as there are waits to tell apart.
    pub fn distribution(&self) -> Vec<(f64, f64)> {
        let count = self.len() as f64;
        let tails = (0..).map(|step| 0.1_f64.powf(f64::from(step) / 8.0));
        let tails = tails.take_while(|tail| tail * count >= 1.0);
        tails.filter_map(|tail| Some((1.0 - tail, self.ms(1.0 - tail)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_lists_count_every_wait_and_keep_each_length_once() {
        let mut waits = Quantiles::of([3_000, 1_000, 1_000].into_iter());
        waits.merge(Quantiles::of([1_000, Wait::INFINITE, 2_000].into_iter()));
        assert_eq!((waits.len(), waits.infinite(), waits.0.len()), (6, 1, 4));
        let expected = [1.0, 1.0, 2.0, 3.0, INFINITE_MS].map(Some);
        assert_eq!([0.0, 0.5, 0.51, 0.8, 1.0].map(|quantile| waits.ms(quantile)), expected);
        assert_eq!(Quantiles::default().ms(0.5), None);
    }
}
