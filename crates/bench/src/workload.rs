//! A workload file, as `workloads/FORMAT.md` defines it.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

pub const MAX_PARTY: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Workload {
    pub seed: i64,
    pub accounts: u32,
    pub balance: i64,
    pub account_skew: f64,
    pub underfunded_share: f64,
    pub events: u32,
    pub blocks: u32,
    pub block_seats: u32,
    pub row_seats: u32,
    pub ga_events: u32,
    pub event_skew: f64,
    pub block_skew: f64,
    pub sellout: Sellout,
    pub party: Vec<f64>,
    pub collide_share: f64,
    pub claim_share: f64,
    pub hold_share: f64,
    pub interactive_share: f64,
    pub conditions_first: bool,
    pub think_ms: f64,
    pub retries: u32,
    pub duplicate_share: f64,
    pub refund_share: f64,
    pub order_bytes: [u32; 2],
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sellout {
    Replace,
    Stay,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Phase {
    pub seconds: f64,
    pub rate: Rate,
    pub reads: Rate,
    race: Vec<f64>,
    pub warmup: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a rate is a number, or [from, to]")]
pub enum Rate {
    Steady(f64),
    Ramp([f64; 2]),
}

#[derive(Clone, Copy, Debug)]
pub struct Race {
    pub buyers: u32,
    pub every: Duration,
    pub spread: Duration,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            accounts: 30_000_000,
            balance: 1_000_000,
            account_skew: 0.0,
            underfunded_share: 0.0,
            events: 300,
            blocks: 67,
            block_seats: 100,
            row_seats: 20,
            ga_events: 0,
            event_skew: 0.0,
            block_skew: 0.0,
            sellout: Sellout::Replace,
            party: vec![1.0],
            collide_share: 0.0,
            claim_share: 0.0,
            hold_share: 0.0,
            interactive_share: 0.0,
            conditions_first: false,
            think_ms: 200.0,
            retries: 0,
            duplicate_share: 0.0,
            refund_share: 0.0,
            order_bytes: [512, 512],
            phases: Vec::new(),
        }
    }
}

impl Default for Phase {
    fn default() -> Self {
        let none = Rate::Steady(0.0);
        Self { seconds: 10.0, rate: none, reads: none, race: Vec::new(), warmup: false }
    }
}

impl Workload {
    /// Accounts below this number open with the balance, and the rest empty. One in a hundred
    /// rounds up, so that even a tiny workload has an empty account.
    pub fn funded_accounts(&self) -> u32 {
        (self.accounts - self.accounts.div_ceil(100)).max(1)
    }

    /// The capacity of an event, seated or general admission.
    pub fn places(&self) -> i64 {
        i64::from(self.blocks) * i64::from(self.block_seats)
    }

    /// A claim chooses among stored seats, so a run with any claims loads all its seats first.
    pub fn is_preloaded(&self) -> bool {
        self.claim_share > 0.0
    }

    /// Each race of the run, with the time at which it opens.
    pub fn races(&self) -> impl Iterator<Item = (Race, Duration)> {
        let phases = self.schedule().filter_map(|(it, start, end)| Some((it.race()?, start, end)));
        phases.flat_map(|(race, start, end)| race.openings(start, end).map(move |at| (race, at)))
    }

    /// Each phase with its start and end, counted from the start of the run.
    pub fn schedule(&self) -> impl Iterator<Item = (&Phase, Duration, Duration)> {
        self.phases.iter().scan(Duration::ZERO, |end, phase| {
            let start = *end;
            *end += Duration::from_millis((phase.seconds * 1e3).ceil() as u64);
            Some((phase, start, *end))
        })
    }

    pub fn length(&self) -> Duration {
        self.schedule().last().map_or(Duration::ZERO, |(_, _, end)| end)
    }

    /// About how many new buyers it brings, without racers. A ramp counts at its peak.
    pub fn buyers(&self) -> u64 {
        self.phases.iter().map(|phase| (phase.rate.peak() * phase.seconds) as u64).sum()
    }

    pub(crate) fn check(&self) -> Result<()> {
        let amount = |value: f64| (0.0..1e12).contains(&value);
        for (key, share) in [
            ("underfunded_share", self.underfunded_share),
            ("collide_share", self.collide_share),
            ("claim_share", self.claim_share),
            ("hold_share", self.hold_share),
            ("interactive_share", self.interactive_share),
            ("duplicate_share", self.duplicate_share),
            ("refund_share", self.refund_share),
        ] {
            ensure!((0.0..=1.0).contains(&share), "`{key}` must be from 0 to 1");
        }
        for (key, value) in [
            ("account_skew", self.account_skew),
            ("event_skew", self.event_skew),
            ("block_skew", self.block_skew),
            ("think_ms", self.think_ms),
            ("balance", self.balance.min(0) as f64),
        ] {
            ensure!(amount(value), "`{key}` must not be negative");
        }
        for (key, count, least) in [
            ("accounts", self.accounts, 1),
            ("events", self.events, 1),
            ("blocks", self.blocks, 1),
            ("row_seats", self.row_seats, MAX_PARTY as u32),
            ("block_seats", self.block_seats, MAX_PARTY as u32),
        ] {
            ensure!((least..1 << 31).contains(&count), "`{key}` must be from {least} to 2^31");
        }
        ensure!(
            self.underfunded_share == 0.0 || self.funded_accounts() < self.accounts,
            "`underfunded_share` needs at least two `accounts`"
        );
        ensure!(
            self.hold_share == 0.0 || self.is_preloaded(),
            "`hold_share` needs a `claim_share`"
        );
        ensure!(self.ga_events <= self.events, "`ga_events` must not exceed `events`");
        ensure!(
            self.party.len() <= MAX_PARTY
                && self.party.iter().all(|&weight| amount(weight))
                && self.party.iter().sum::<f64>() > 0.0,
            "`party` must list one to {MAX_PARTY} weights, none negative and not all zero"
        );
        ensure!(self.order_bytes[0] <= self.order_bytes[1], "`order_bytes` must be [least, most]");
        ensure!(!self.phases.is_empty(), "there must be at least one [[phase]]");
        for phase in &self.phases {
            ensure!(amount(phase.seconds), "`seconds` must not be negative");
            let mut rates = phase.rate.ends().into_iter().chain(phase.reads.ends());
            ensure!(rates.all(amount), "`rate` and `reads` must not be negative");
            let race_is_sound = match phase.race[..] {
                [] => true,
                [_, every_ms, _] => every_ms >= 0.001 && phase.race.iter().all(|&n| amount(n)),
                _ => false,
            };
            ensure!(
                race_is_sound,
                "`race` must be [buyers, every_ms, spread_ms], every_ms above 0"
            );
        }
        Ok(())
    }
}

impl Phase {
    pub fn race(&self) -> Option<Race> {
        let [buyers, every_ms, spread_ms] = self.race[..] else { return None };
        let [every, spread] = [every_ms, spread_ms].map(|ms| Duration::from_secs_f64(ms / 1e3));
        Some(Race { buyers: buyers as u32, every, spread })
    }
}

impl Race {
    /// In a phase with this start and end.
    pub fn openings(self, start: Duration, end: Duration) -> impl Iterator<Item = Duration> {
        (0..).map(move |nth| start + self.every * nth).take_while(move |&opens| opens < end)
    }
}

impl Rate {
    /// The rate at the start of the phase, and at its end.
    pub fn ends(self) -> [f64; 2] {
        match self {
            Self::Steady(rate) => [rate, rate],
            Self::Ramp(ends) => ends,
        }
    }

    pub fn peak(self) -> f64 {
        self.ends().into_iter().fold(0.0, f64::max)
    }

    pub fn scaled(self, factor: f64) -> Self {
        match self {
            Self::Steady(rate) => Self::Steady(rate * factor),
            Self::Ramp(ends) => Self::Ramp(ends.map(|rate| rate * factor)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Overrides;

    #[test]
    fn overrides_scale_ramps_and_leave_races_alone() {
        let overrides = Overrides {
            rate_scale: 0.5,
            time_scale: 2.0,
            accounts: Some(1_000),
            ..Overrides::default()
        };
        let text = include_str!("../../../workloads/hot-section.toml");
        let workload = Workload::parse(text, &overrides).unwrap();
        assert_eq!(workload.funded_accounts(), 990);
        assert_eq!(workload.length(), Duration::from_secs(120));
        assert_eq!(workload.phases[0].rate, Rate::Ramp([2_500.0, 25_000.0]));
        assert_eq!(workload.phases[2].race().unwrap().buyers, 5_000);
    }

    #[test]
    fn a_bad_file_is_refused_by_the_name_of_the_key() {
        for (text, key) in [
            ("acounts = 5\n[[phase]]", "acounts"),
            ("[[phase]]\nrates = 5", "rates"),
            ("block_seats = 7\n[[phase]]", "block_seats"),
            ("row_seats = 0\n[[phase]]", "row_seats"),
            ("hold_share = 0.5\n[[phase]]", "hold_share"),
            ("party = [0, 0]\n[[phase]]", "party"),
            ("refund_share = 1.5\n[[phase]]", "refund_share"),
            ("[[phase]]\nrace = [10, 0, 5]", "race"),
            ("[[phase]]\nrate = [1, 2, 3]", "rate"),
            ("seed = 4", "[[phase]]"),
        ] {
            let error = Workload::parse(text, &Overrides::default()).unwrap_err().to_string();
            assert!(error.contains(key), "{error}");
        }
    }
}
