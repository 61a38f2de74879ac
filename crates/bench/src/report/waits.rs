//! One phase's counts and waits, by intended send time. Every wait was kept, so the quantiles
//! are exact.

use std::collections::BTreeMap;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;

use crate::record::{Answer, Errand, Log, Wait};

/// The wait of someone who gave up. JSON has no infinity, and `null` means that nobody waited,
/// so it is the largest number there is: it fails any comparison with a limit.
pub const INFINITE_MS: f64 = f64::MAX;

/// A checkout that was given up might have ended either way, so it is in both `Bought` and
/// `Refused`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Bought,
    Refused,
    Racers,
    NonRacers,
    Interactive,
    /// Of `Bought` and `Refused`, those who are not interactive.
    OthersBought,
    OthersRefused,
    /// Not checkouts, but interactive buyers' single commits that were told `conflict`.
    Conflicts,
    Reads,
    Refunds,
}

impl Class {
    pub const ALL: [Self; 10] = [
        Self::Bought,
        Self::Refused,
        Self::Racers,
        Self::NonRacers,
        Self::Interactive,
        Self::OthersBought,
        Self::OthersRefused,
        Self::Conflicts,
        Self::Reads,
        Self::Refunds,
    ];

    pub fn label(self) -> &'static str {
        match self {
            Self::Bought => "bought",
            Self::Refused => "refused",
            Self::Racers => "racers",
            Self::NonRacers => "non-racers",
            Self::Interactive => "interactive",
            Self::OthersBought => "others bought",
            Self::OthersRefused => "others refused",
            Self::Conflicts => "conflicts",
            Self::Reads => "reads",
            Self::Refunds => "refunds",
        }
    }

    fn has(self, wait: &Wait) -> bool {
        match (self, wait.errand) {
            (Self::Bought, Errand::Checkout { .. }) => {
                matches!(wait.answer, Answer::Done | Answer::GaveUp)
            }
            (Self::Refused, Errand::Checkout { .. }) => wait.answer != Answer::Done,
            (Self::Racers, Errand::Checkout { racer, .. }) => racer,
            (Self::NonRacers, Errand::Checkout { racer, .. }) => !racer,
            (Self::Interactive, Errand::Checkout { interactive, .. }) => interactive,
            (Self::OthersBought, Errand::Checkout { interactive: false, .. }) => {
                Self::Bought.has(wait)
            }
            (Self::OthersRefused, Errand::Checkout { interactive: false, .. }) => {
                Self::Refused.has(wait)
            }
            (Self::Conflicts, Errand::Conflict)
            | (Self::Reads, Errand::Read)
            | (Self::Refunds, Errand::Refund) => true,
            _ => false,
        }
    }
}

type ByClass<T> = BTreeMap<Class, T>;

#[derive(Clone, Debug, Serialize)]
pub struct Waits {
    /// Checkouts: new buyers, racers and retries.
    pub offered_per_s: f64,
    pub bought_per_s: f64,
    pub bought: u64,
    pub taken: u64,
    pub funds: u64,
    /// Checkouts. Reads and refunds are counted apart.
    pub gave_up: u64,
    /// Those of them who were interactive.
    pub interactive_gave_up: u64,
    pub reads_gave_up: u64,
    pub refunds_gave_up: u64,
    pub repeats: u64,
    pub count: ByClass<usize>,
    pub p50_ms: ByClass<Option<f64>>,
    pub p99_ms: ByClass<Option<f64>>,
    pub p999_ms: ByClass<Option<f64>>,
    pub max_ms: ByClass<Option<f64>>,
    /// Pairs of a quantile and its wait, closer together towards the tail.
    pub distribution_ms: ByClass<Vec<(f64, f64)>>,
    /// Counted from the start of the phase.
    pub worst_second: Option<usize>,
    pub worst_second_p99_ms: Option<f64>,
    pub worst_second_reads_p99_ms: Option<f64>,
    pub generator_late_p99_ms: Option<f64>,
    pub seconds: Vec<Second>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub offered: usize,
    pub bought: usize,
    /// Of all checkouts.
    pub p50_ms: Option<f64>,
    /// The worse of the winners' and the losers'.
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub reads_p99_ms: Option<f64>,
    /// The worst p99 of the waits that depend on the system's speed alone: reads, conflicts, and
    /// buyers who are not interactive. An interactive buyer may lose again and again to others.
    pub service_p99_ms: Option<f64>,
    pub generator_late_p99_ms: Option<f64>,
}

impl Waits {
    pub(crate) fn new(logs: &[Log<Wait>], start: Duration, end: Duration) -> Self {
        let (start_ms, end_ms) = (start.as_millis() as u32, end.as_millis() as u32);
        let all = || {
            let waits = logs.iter().flat_map(Log::iter);
            waits.filter(|wait| (start_ms..end_ms).contains(&wait.intended_ms))
        };
        let checkouts = || all().filter(|wait| matches!(wait.errand, Errand::Checkout { .. }));
        let answered = |answer| checkouts().filter(|wait| wait.answer == answer).count() as u64;
        let gave_up = |errand| {
            all().filter(|wait| wait.errand == errand && wait.answer == Answer::GaveUp).count()
                as u64
        };

        let classes: ByClass<_> =
            Class::ALL.into_par_iter().map(|class| (class, Sorted::of(class, all()))).collect();
        fn each<T>(classes: &ByClass<Sorted>, figure: impl Fn(&Sorted) -> T) -> ByClass<T> {
            classes.iter().map(|(class, sorted)| (*class, figure(sorted))).collect()
        }

        let mut by_second = vec![Vec::new(); (end_ms - start_ms).div_ceil(1_000) as usize];
        for wait in all() {
            by_second[(wait.intended_ms - start_ms) as usize / 1_000].push(wait);
        }
        let seconds: Vec<_> = by_second.par_iter().map(|waits| Second::new(waits)).collect();
        let worst =
            seconds.iter().enumerate().filter_map(|(at, second)| Some((at, second.p99_ms?)));
        let worst = worst.max_by(|a, b| a.1.total_cmp(&b.1));

        let per_s = |count: f64| count / (end - start).as_secs_f64().max(1e-3);
        let bought = answered(Answer::Done);
        Self {
            offered_per_s: per_s(checkouts().count() as f64),
            bought_per_s: per_s(bought as f64),
            bought,
            taken: answered(Answer::Taken),
            funds: answered(Answer::Funds),
            gave_up: answered(Answer::GaveUp),
            interactive_gave_up: [false, true]
                .map(|racer| gave_up(Errand::Checkout { racer, interactive: true }))
                .iter()
                .sum(),
            reads_gave_up: gave_up(Errand::Read),
            refunds_gave_up: gave_up(Errand::Refund),
            repeats: all().map(|wait| u64::from(wait.repeats)).sum(),
            count: each(&classes, |sorted| sorted.0.len()),
            p50_ms: each(&classes, |sorted| sorted.quantile(0.5)),
            p99_ms: each(&classes, |sorted| sorted.quantile(0.99)),
            p999_ms: each(&classes, |sorted| sorted.quantile(0.999)),
            max_ms: each(&classes, |sorted| sorted.quantile(1.0)),
            distribution_ms: each(&classes, Sorted::distribution),
            worst_second: worst.map(|(at, _)| at),
            worst_second_p99_ms: worst.map(|(_, p99_ms)| p99_ms),
            worst_second_reads_p99_ms: seconds
                .iter()
                .filter_map(|second| second.reads_p99_ms)
                .reduce(f64::max),
            generator_late_p99_ms: Sorted::lateness(all()).quantile(0.99),
            seconds,
        }
    }
}

impl Second {
    fn new(waits: &[&Wait]) -> Self {
        let is_checkout = |wait: &&&Wait| matches!(wait.errand, Errand::Checkout { .. });
        let checkouts: Vec<_> = waits.iter().filter(is_checkout).collect();
        let all = Sorted::new(checkouts.iter().map(|wait| wait.wait_us));
        let p99_of = |class| Sorted::of(class, waits.iter().copied()).quantile(0.99);
        Self {
            offered: checkouts.len(),
            bought: checkouts.iter().filter(|wait| wait.answer == Answer::Done).count(),
            p50_ms: all.quantile(0.5),
            p99_ms: [Class::Bought, Class::Refused].into_iter().filter_map(p99_of).reduce(f64::max),
            max_ms: all.quantile(1.0),
            reads_p99_ms: p99_of(Class::Reads),
            service_p99_ms: [
                Class::OthersBought,
                Class::OthersRefused,
                Class::Conflicts,
                Class::Reads,
            ]
            .into_iter()
            .filter_map(p99_of)
            .reduce(f64::max),
            generator_late_p99_ms: Sorted::lateness(waits.iter().copied()).quantile(0.99),
        }
    }
}

/// Microseconds, ascending.
struct Sorted(Vec<u32>);

impl Sorted {
    fn new(us: impl Iterator<Item = u32>) -> Self {
        let mut us: Vec<_> = us.collect();
        us.sort_unstable();
        Self(us)
    }

    fn of<'a>(class: Class, waits: impl Iterator<Item = &'a Wait>) -> Self {
        Self::new(waits.filter(|wait| class.has(wait)).map(|wait| wait.wait_us))
    }

    fn lateness<'a>(waits: impl Iterator<Item = &'a Wait>) -> Self {
        let scheduled = waits.filter(|wait| wait.errand != Errand::Conflict);
        Self::new(scheduled.map(|wait| wait.late_us))
    }

    /// By nearest rank, in milliseconds.
    fn quantile(&self, quantile: f64) -> Option<f64> {
        let rank = (self.0.len() as f64 * quantile).ceil() as usize;
        let &us = self.0.get(rank.saturating_sub(1))?;
        Some(if us == Wait::INFINITE { INFINITE_MS } else { f64::from(us) / 1e3 })
    }

    /// Eight points to each nine, for as many nines as there are waits to tell apart.
    fn distribution(&self) -> Vec<(f64, f64)> {
        let tails = (0..).map(|step| 0.1_f64.powf(f64::from(step) / 8.0));
        let tails = tails.take_while(|tail| tail * self.0.len() as f64 >= 1.0);
        tails.filter_map(|tail| Some((1.0 - tail, self.quantile(1.0 - tail)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_ups_are_infinite_in_the_second_that_they_were_meant_for() {
        let mut log = Log::default();
        let errand = Errand::Checkout { racer: false, interactive: false };
        let mut add = |count, intended_ms, wait_us, answer| {
            let wait = Wait { intended_ms, wait_us, late_us: 0, repeats: 0, errand, answer };
            (0..count).for_each(|_| log.push(wait));
        };
        add(50, 999, Wait::INFINITE, Answer::GaveUp);
        add(900, 1_000, 4_000, Answer::Done);
        add(98, 2_999, 6_000, Answer::Done);
        add(2, 2_999, Wait::INFINITE, Answer::GaveUp);

        let waits = Waits::new(&[log], Duration::from_secs(1), Duration::from_secs(3));
        assert_eq!((waits.bought_per_s, waits.gave_up), (499.0, 2));
        assert_eq!(waits.p99_ms[&Class::Bought], Some(6.0));
        assert_eq!(waits.p999_ms[&Class::Bought], Some(INFINITE_MS));
        assert_eq!(waits.p99_ms[&Class::Racers], None);
        assert_eq!(waits.seconds[0].p99_ms, Some(4.0));
        assert_eq!((waits.worst_second, waits.worst_second_p99_ms), (Some(1), Some(INFINITE_MS)));
    }

    #[test]
    fn interactive_buyers_who_keep_losing_are_told_apart_from_slow_service() {
        let mut log = Log::default();
        let mut add = |errand, wait_us, late_us, answer| {
            log.push(Wait { intended_ms: 0, wait_us, late_us, repeats: 0, errand, answer });
        };
        let buyer = |interactive| Errand::Checkout { racer: false, interactive };
        add(buyer(false), 4_000, 9_000, Answer::Done);
        add(buyer(true), Wait::INFINITE, 0, Answer::GaveUp);
        (0..1_000).for_each(|_| add(Errand::Conflict, 6_000, 0, Answer::Done));

        let waits = Waits::new(&[log], Duration::ZERO, Duration::from_secs(1));
        assert_eq!((waits.offered_per_s, waits.gave_up, waits.interactive_gave_up), (2.0, 1, 1));
        let p99s = [Class::Bought, Class::OthersBought, Class::OthersRefused, Class::Conflicts];
        let expected = [Some(INFINITE_MS), Some(4.0), None, Some(6.0)];
        assert_eq!(p99s.map(|class| waits.p99_ms[&class]), expected);
        assert_eq!(waits.seconds[0].service_p99_ms, Some(6.0));
        assert_eq!(waits.generator_late_p99_ms, Some(9.0), "conflicts do not dilute it");
    }
}
