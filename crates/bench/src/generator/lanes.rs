//! How many threads the generator needs, and which visitors each of them gets.
//!
//! The arrivals are drawn as several independent *streams*, whose number follows from the workload's
//! rates alone, so that a seed means the same on every machine. Where visitors are costly, a stream's
//! are dealt in turn to several lanes. That changes nobody's time of arrival, and nobody's draws.

use std::time::Duration;

use rand::SeedableRng;

use super::arrivals::{Share, Visitor, arrivals};
use crate::draw::{Draws, Rng};
use crate::workload::Sellout;
use crate::{Part, Workload};

/// Plain checkouts a second that keep one lane about a third busy, so that it can catch up after
/// losing its core. More lanes than needed would only make smaller batches.
const LANE_RATE: f64 = 25_000.0;
/// Reading and checking this many seats costs as much as a checkout. See
/// `journal/benchmark-generator.md`.
const SEATS_PER_CHECKOUT: f64 = 150.0;
/// Up to this rate there is time to wake for each arrival.
const QUIET_RATE: f64 = 4_000.0;
pub const MAX_LANES: u32 = 16;

#[derive(Clone, Copy, Debug)]
pub struct Lanes {
    streams: u32,
    per_stream: u32,
    /// This part's share of the workload's rates.
    fraction: f64,
    has_racers: bool,
    /// Arrivals a second in the busiest phase.
    peak_rate: f64,
}

impl Lanes {
    pub fn new(workload: &Workload, draws: &Draws) -> Self {
        let (fraction, has_racers) = (draws.share, draws.drives(0));
        let peak = |per_buyer: f64, per_read: f64| {
            let peaks = workload.phases.iter().map(|phase| {
                let racers = phase.race().filter(|_| has_racers).map_or(0.0, |race| {
                    f64::from(race.buyers) / race.spread.min(race.every).as_secs_f64().max(0.1)
                });
                (phase.rate.peak() * per_buyer + phase.reads.peak() * per_read) * fraction + racers
            });
            peaks.fold(0.0, f64::max)
        };
        let peak_rate = peak(1.0, 1.0);
        let streams = ((peak_rate / LANE_RATE).ceil() as u32).clamp(1, MAX_LANES);

        // Once the stock has run out for good, every buyer retries, and every seat map is full.
        let retries = if workload.sellout == Sellout::Stay { workload.retries } else { 0 };
        let seats = (1.0 - draws.standing_share()) * f64::from(workload.block_seats);
        let work = peak(1.0 + f64::from(retries), 1.0 + seats / SEATS_PER_CHECKOUT);
        let per_stream = (work / LANE_RATE / f64::from(streams)).round() as u32;
        let per_stream = per_stream.clamp(1, MAX_LANES / streams);
        Self { streams, per_stream, fraction, has_racers, peak_rate }
    }

    pub fn times(self, factor: u32) -> Self {
        Self { per_stream: (self.per_stream * factor).min(MAX_LANES / self.streams), ..self }
    }

    pub fn count(self) -> u32 {
        self.streams * self.per_stream
    }

    pub fn is_quiet(self) -> bool {
        self.peak_rate <= QUIET_RATE
    }

    /// One lane's visitors, in order of time. Each has its own source of random numbers, so that its
    /// draws do not depend on when answers come.
    pub fn visitors(
        self,
        lane: u32,
        workload: &Workload,
        part: Part,
    ) -> impl Iterator<Item = (Duration, Visitor, Rng)> + use<> {
        let (stream, turn) = (lane / self.per_stream, lane % self.per_stream);
        let seed = workload.seed as u64 ^ u64::from(part.lane(stream) + 1).rotate_right(20);
        let mut rng = Rng::seed_from_u64(seed);
        let racers = self.has_racers.then_some((stream, self.streams));
        let share = Share { fraction: self.fraction / f64::from(self.streams), racers };
        let all = arrivals(workload, share, &mut rng);
        let all = all.map(move |(at, visitor)| (at, visitor, Rng::from_rng(&mut rng)));
        all.skip(turn as usize).step_by(self.per_stream as usize)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use rand::Rng as _;

    use super::*;
    use crate::Overrides;

    fn lanes_of(text: &str) -> (Workload, Lanes) {
        let workload = Workload::parse(text, &Overrides::default()).unwrap();
        let lanes = Lanes::new(&workload, &Draws::new(&workload, Part::WHOLE));
        (workload, lanes)
    }

    #[test]
    fn retries_and_large_seat_maps_get_more_lanes_and_counters_do_not() {
        let count = |text| lanes_of(text).1.count();
        assert_eq!(count(include_str!("../../../../workloads/peak.toml")), 4);
        assert_eq!(count(include_str!("../../../../workloads/doors-open.toml")), 8);
        assert_eq!(count(include_str!("../../../../workloads/last-tickets.toml")), 3);
    }

    #[test]
    fn the_same_visitors_come_however_many_lanes_share_them() {
        let (workload, lanes) = lanes_of("[[phase]]\nseconds = 0.1\nrate = 30000\nreads = 9000");
        let all = |per_stream| {
            let lanes = Lanes { per_stream, ..lanes };
            let all = (0..lanes.count()).flat_map(|it| lanes.visitors(it, &workload, Part::WHOLE));
            let all = all.map(|(at, visitor, mut rng)| (at, rng.next_u64(), visitor));
            all.sorted_by_key(|&(at, draw, _)| (at, draw)).collect_vec()
        };
        assert!(all(1).len() > 3_000);
        assert!(all(1) == all(3));
    }
}
