//! One random sale: who buys what, and three phases that are sized to it. A steady load that the
//! cluster should carry easily comes first, then a burst that it cannot, then the steady load again.
//!
//! A visitor may cost a hundred times more in one sale than in another, so loads are drawn as shares
//! of the cores, and turned into rates by a rough model of what each visitor costs.

use std::fmt::{self, Display, Formatter};

use fastrand::Rng;

use super::RUN_CORES;

/// Loads are shares of this many cores, for the generator and all the nodes together.
const MODEL_CORES: usize = 4;

const STEADY_S: f64 = 3.0;
/// The five seconds that recovery may take, and four in which to see that it lasts.
const CALM_S: f64 = 9.0;
/// Arrivals a second in a burst, at most, so that the generator leaves the nodes most of the cores.
const BURST_RATE: f64 = 120_000.0;

/// Microseconds of CPU in all processes together. See `journal/searching-for-collapses.md`.
const CHECKOUT_US: f64 = 100.0;
const ORDER_BYTE_US: f64 = 0.03;
const READ_US: f64 = 30.0;
const SEAT_READ_US: f64 = 0.5;
/// An interactive buyer who always meets a conflict reads and commits this often before giving up.
const INTERACTIVE_TRIES: f64 = 16.0;

const SHAPES: [&str; 3] =
    ["small", "coordinators=3,groups=1,seats=2", "coordinators=3,groups=2,seats=2,payments=2"];
const PARTIES: [&[u32]; 4] =
    [&[1], &[30, 45, 10, 15], &[14, 42, 12, 20, 4, 5, 1, 2], &[0, 0, 0, 1, 1, 1, 1, 4]];

/// Displays as a workload file.
pub struct Scenario {
    seed: u64,
    pub shape: &'static str,
    sale: Sale,
    blocks: u32,
    steady: Load,
    burst: Load,
    burst_s: f64,
    /// Buyers who race for one block each second of the burst.
    racers: u32,
}

/// The fields are the workload's keys of the same names.
struct Sale {
    accounts: u32,
    balance: u32,
    account_skew: f64,
    underfunded_share: f64,
    events: u32,
    block_seats: u32,
    ga_events: u32,
    event_skew: f64,
    block_skew: f64,
    sellout: &'static str,
    party: &'static [u32],
    collide_share: f64,
    interactive_share: f64,
    think_ms: u32,
    retries: u32,
    duplicate_share: f64,
    refund_share: f64,
    order_bytes: [u32; 2],
}

/// Arrivals a second.
#[derive(Clone, Copy)]
struct Load {
    buyers: f64,
    reads: f64,
}

impl Scenario {
    pub fn new(seed: u64) -> Self {
        let draw = &mut Draw(Rng::with_seed(seed));
        let sale = Sale::new(draw);
        let reads_per_buyer = draw.sometimes(0.85, 0.03, 3.0);
        let steady = Load::using(draw.between(0.15, 0.35), reads_per_buyer, sale.dearest_us());
        // The burst may have another mix, as when everybody refreshes the seat map.
        let reads_per_buyer = reads_per_buyer * draw.one_of(&[1.0, 1.0, 4.0]);
        let burst = Load::using(draw.between(2.0, 4.0), reads_per_buyer, sale.cheapest_us());
        let burst_s = draw.between(1.5, 3.5);

        // The top event sells out at some point from the first second to the end of the burst.
        let buyers =
            draw.between(steady.buyers, steady.buyers * STEADY_S + burst.buyers * burst_s / 2.0);
        let places = buyers * sale.top_event_share() * sale.mean_party();
        let blocks = (places / f64::from(sale.block_seats)).ceil() as u32;
        let racers = draw.sometimes(0.25, 500.0, 5_000.0) as u32;
        Self { seed, shape: draw.one_of(&SHAPES), sale, blocks, steady, burst, burst_s, racers }
    }
}

impl Sale {
    fn new(draw: &mut Draw) -> Self {
        let events = draw.between(1.0, 300.0) as u32;
        let largest_order = if draw.0.f64() < 0.25 { draw.between(2e3, 6e4) } else { 1e3 } as u32;
        Self {
            accounts: draw.between(1e3, 1e5) as u32,
            balance: draw.one_of(&[1_000, 100_000, 1_000_000_000]),
            account_skew: draw.sometimes(0.6, 0.3, 1.5),
            underfunded_share: draw.sometimes(0.7, 0.01, 0.3),
            events,
            block_seats: draw.between(8.0, 1_500.0) as u32,
            ga_events: draw.one_of(&[0, 0, 1, 3]).min(events),
            event_skew: draw.sometimes(0.9, 0.5, 3.0),
            block_skew: draw.sometimes(0.8, 0.5, 2.5),
            sellout: draw.one_of(&["stay", "stay", "replace"]),
            party: draw.one_of(&PARTIES),
            collide_share: draw.sometimes(0.7, 0.02, 0.8),
            interactive_share: draw.sometimes(0.6, 0.003, 0.3),
            think_ms: draw.between(5.0, 400.0) as u32,
            retries: draw.one_of(&[0, 0, 1, 2]),
            duplicate_share: draw.sometimes(0.5, 0.003, 0.1),
            refund_share: draw.sometimes(0.8, 0.003, 0.4),
            order_bytes: [largest_order / 4, largest_order],
        }
    }

    /// What a buyer and a read cost if nobody comes back, and blocks are half full.
    fn cheapest_us(&self) -> [f64; 2] {
        let order_bytes = f64::from(self.order_bytes[0] + self.order_bytes[1]) / 2.0;
        let seated = if self.ga_events > 0 { 1.0 - self.top_event_share() } else { 1.0 };
        let seats = seated * f64::from(self.block_seats) / 2.0;
        [CHECKOUT_US + ORDER_BYTE_US * order_bytes, READ_US + SEAT_READ_US * seats]
    }

    /// What they cost if every buyer comes back as often as allowed, and blocks are full.
    fn dearest_us(&self) -> [f64; 2] {
        let [checkout_us, read_us] = self.cheapest_us();
        let tries = if self.ga_events > 0 { INTERACTIVE_TRIES } else { 2.0 };
        let commits = f64::from(1 + self.retries) * (1.0 + self.interactive_share * tries);
        [checkout_us * (commits + self.refund_share + self.duplicate_share), 2.0 * read_us]
    }

    fn top_event_share(&self) -> f64 {
        1.0 / (1..=self.events).map(|rank| f64::from(rank).powf(-self.event_skew)).sum::<f64>()
    }

    fn mean_party(&self) -> f64 {
        let seats: u32 = (1..).zip(self.party).map(|(size, weight)| size * weight).sum();
        f64::from(seats) / f64::from(self.party.iter().sum::<u32>())
    }
}

impl Load {
    /// The load that would keep this share of the cores busy.
    fn using(share: f64, reads_per_buyer: f64, [buyer_us, read_us]: [f64; 2]) -> Self {
        let buyers = share * MODEL_CORES as f64 * 1e6 / (buyer_us + reads_per_buyer * read_us);
        let buyers = buyers.min(BURST_RATE / (1.0 + reads_per_buyer));
        Self { buyers: buyers.ceil(), reads: (buyers * reads_per_buyer).ceil() }
    }
}

impl Display for Scenario {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { seed, shape, sale, blocks, steady, burst, burst_s, racers } = self;
        writeln!(
            f,
            "# Made by `cargo xtask search`, for `--shape {shape} --generator-cores {}` on {RUN_CORES} cores.",
            RUN_CORES / 2
        )?;
        writeln!(f, "seed = {seed}\nblocks = {blocks}")?;
        macro_rules! write_keys {
            ($($key:ident)*) => { $(writeln!(f, "{} = {:?}", stringify!($key), sale.$key)?;)* };
        }
        write_keys!(accounts balance account_skew underfunded_share events block_seats ga_events
            event_skew block_skew sellout party collide_share interactive_share think_ms retries
            duplicate_share refund_share order_bytes);
        let phases = [(STEADY_S, steady, 0), (*burst_s, burst, *racers), (CALM_S, steady, 0)];
        for (seconds, Load { buyers, reads }, racers) in phases {
            writeln!(f, "\n[[phase]]\nseconds = {seconds}\nrate = {buyers}\nreads = {reads}")?;
            if racers > 0 {
                writeln!(f, "race = [{racers}, 1000, 40]")?;
            }
        }
        Ok(())
    }
}

struct Draw(Rng);

impl Draw {
    /// Log-uniform, to three decimals.
    fn between(&mut self, least: f64, most: f64) -> f64 {
        (least * (most / least).powf(self.0.f64()) * 1e3).round() / 1e3
    }

    /// As [`Self::between`] with this probability, and otherwise zero.
    fn sometimes(&mut self, probability: f64, least: f64, most: f64) -> f64 {
        if self.0.f64() < probability { self.between(least, most) } else { 0.0 }
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.u32(..choices.len() as u32) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_gives_one_file_with_stock_and_a_burst() {
        for seed in 0..1_000 {
            let scenario = Scenario::new(seed);
            assert_eq!(scenario.to_string(), Scenario::new(seed).to_string());
            let file: toml::Table = scenario.to_string().parse().unwrap();
            assert!(file["blocks"].as_integer() > Some(0), "{scenario}");
            let [steady, burst] = [scenario.steady, scenario.burst].map(|it| it.buyers + it.reads);
            assert!(burst > 4.0 * steady, "{scenario}");
        }
    }
}
