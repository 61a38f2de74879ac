//! When buyers, racers and readers arrive. This depends on the seed alone, never on an answer.
//!
//! Each thread draws its own thinner Poisson process, and their sum is the workload's.

use std::{iter, time::Duration};

use itertools::Itertools;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use crate::Workload;
use crate::draw::Rng;
use crate::workload::Rate;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visitor {
    Buyer,
    /// In the race of this number.
    Racer(u32),
    Reader,
}

/// One thread's part of the arrivals.
#[derive(Clone, Copy)]
pub struct Share {
    /// Of the rates.
    pub fraction: f64,
    /// Of each race's buyers, it takes number `.0` and then every `.1`th.
    pub racers: Option<(u32, u32)>,
}

type Stream = Box<dyn Iterator<Item = (Duration, Visitor)>>;

/// In order of time from the start of the run.
pub fn arrivals(
    workload: &Workload,
    share: Share,
    rng: &mut Rng,
) -> impl Iterator<Item = (Duration, Visitor)> + use<> {
    let mut streams: Vec<Stream> = Vec::new();
    let mut races = 0;
    for (phase, start, end) in workload.schedule() {
        for (rate, visitor) in [(phase.rate, Visitor::Buyer), (phase.reads, Visitor::Reader)] {
            let times = poisson(rate.scaled(share.fraction), end - start, Rng::from_rng(rng));
            streams.push(Box::new(times.map(move |at| (start + at, visitor))));
        }
        let (Some(race), Some((first, step))) = (phase.race(), share.racers) else { continue };
        let racers = race.buyers.saturating_sub(first).div_ceil(step);
        for opens in race.openings(start, end) {
            let visitor = Visitor::Racer(races);
            races += 1;
            let times = sorted_uniform(racers, Rng::from_rng(rng));
            streams.push(Box::new(times.map(move |at| (opens + race.spread.mul_f64(at), visitor))));
        }
    }
    streams.into_iter().kmerge_by(|a, b| a.0 < b.0)
}

/// Arrivals of a process of rate one, mapped through the inverse of the integrated rate.
fn poisson(rate: Rate, length: Duration, mut rng: Rng) -> impl Iterator<Item = Duration> {
    let ([from, to], length) = (rate.ends(), length.as_secs_f64());
    let slope = (to - from) / length;
    let mut expected = 0.0;
    iter::from_fn(move || {
        expected += rng.sample::<f64, _>(Exp1);
        // Past the end of a falling ramp this is not a number, which also ends the stream.
        let at = 2.0 * expected / (from + (from * from + 2.0 * slope * expected).sqrt());
        (at < length).then(|| Duration::from_secs_f64(at))
    })
}

/// `count` uniform draws from 0 to 1, in ascending order, without keeping them.
fn sorted_uniform(count: u32, mut rng: Rng) -> impl Iterator<Item = f64> {
    (1..=count).rev().scan(1.0, move |above, left| {
        *above *= rng.random::<f64>().powf(1.0 / f64::from(left));
        Some(1.0 - *above)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Overrides;

    #[test]
    fn threads_together_follow_ramps_and_fill_races() {
        let text = "[[phase]]\nseconds = 2\nrate = [0, 40000]\nreads = [40000, 0]\n\
                    [[phase]]\nseconds = 2\nrace = [1000, 1000, 100]";
        let workload = Workload::parse(text, &Overrides::default()).unwrap();
        let mut all = Vec::new();
        for thread in 0..3 {
            let share = Share { fraction: 1.0 / 3.0, racers: Some((thread, 3)) };
            let rng = &mut Rng::seed_from_u64(thread.into());
            let arrivals: Vec<_> = arrivals(&workload, share, rng).collect();
            assert!(arrivals.is_sorted_by_key(|(at, _)| at));
            all.extend(arrivals);
        }
        let count = |visitor, from_ms, to_ms| {
            let within = |at: &Duration| (from_ms..to_ms).contains(&at.as_millis());
            all.iter().filter(|(at, who)| *who == visitor && within(at)).count()
        };
        assert!(count(Visitor::Buyer, 0, 1_000).abs_diff(10_000) < 400);
        assert!(count(Visitor::Buyer, 1_000, 9_000).abs_diff(30_000) < 700);
        assert!(count(Visitor::Reader, 0, 1_000).abs_diff(30_000) < 700);
        assert_eq!(count(Visitor::Racer(0), 2_000, 2_100), 1_000);
        assert!(count(Visitor::Racer(1), 3_000, 3_050).abs_diff(500) < 70);
        assert_eq!(count(Visitor::Racer(2), 0, 9_000), 0);
    }
}
