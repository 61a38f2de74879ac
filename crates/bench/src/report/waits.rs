//! One phase's counts and waits, by intended send time. Every wait was kept, so the quantiles
//! are exact.

use std::collections::BTreeMap;
use std::{ops::Range, time::Duration};

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;

use super::quantiles::Quantiles;
use crate::Workload;
use crate::record::{Answer, Errand, Wait};
use crate::spool::Spool;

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

    fn waits_among(self, waits: &[Wait]) -> Quantiles {
        Quantiles::of(waits.iter().filter(|wait| self.has(wait)).map(|wait| wait.wait_us))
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
    /// Those of all three kinds that the generator was too late to send.
    pub unsent: u64,
    pub repeats: u64,
    pub count: ByClass<u64>,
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

/// The waits of this many seconds are in memory at once: 25 MB at peak.
const STRETCH_MS: u32 = 16_000;

/// A phase's waits so far.
#[derive(Default)]
struct Totals {
    /// Of checkouts.
    answers: BTreeMap<Answer, u64>,
    repeats: u64,
    unsent: u64,
    classes: ByClass<Quantiles>,
    lateness: Quantiles,
    seconds: Vec<Second>,
}

impl Waits {
    /// `exchange` turns this part's waits in one stretch of time into those of all parts.
    pub(crate) fn by_phase(
        workload: &Workload,
        logs: &[Spool<Wait>],
        exchange: impl Fn(usize, Vec<Wait>) -> Result<Vec<Wait>>,
    ) -> Result<Vec<Self>> {
        let ms = |time: Duration| time.as_millis() as u32;
        let stretches = workload.schedule().enumerate().flat_map(|(phase, (_, start, end))| {
            let starts = (ms(start)..ms(end)).step_by(STRETCH_MS as usize);
            starts
                .map(move |start| (phase, start..ms(end).min(start + STRETCH_MS), Spool::default()))
        });
        let mut stretches: Vec<_> = stretches.collect();
        for log in logs {
            log.try_for_each(|wait| {
                let place = stretches.partition_point(|(_, span, _)| span.end <= wait.intended_ms);
                // A retry or a refund may come after the last phase.
                stretches.get_mut(place).map_or(Ok(()), |(_, _, waits)| waits.push(wait))
            })?;
        }

        let mut totals: Vec<_> = workload.phases.iter().map(|_| Totals::default()).collect();
        for (number, (phase, span, waits)) in stretches.into_iter().enumerate() {
            totals[phase].add(span, exchange(number, waits.to_vec()?)?);
        }
        let lengths = workload.schedule().map(|(_, start, end)| end - start);
        Ok(totals.into_iter().zip(lengths).map(|(totals, length)| totals.over(length)).collect())
    }
}

impl Totals {
    /// Adds all the waits of the next stretch of time.
    fn add(&mut self, span_ms: Range<u32>, waits: Vec<Wait>) {
        let mut by_second = vec![Vec::new(); span_ms.len().div_ceil(1_000)];
        for wait in &waits {
            by_second[(wait.intended_ms - span_ms.start) as usize / 1_000].push(*wait);
            self.repeats += u64::from(wait.repeats);
            self.unsent += u64::from(wait.is_unsent());
            if let Errand::Checkout { .. } = wait.errand {
                *self.answers.entry(wait.answer).or_default() += 1;
            }
        }
        self.seconds.par_extend(by_second.par_iter().map(|waits| Second::new(waits)));
        let classes: Vec<_> =
            Class::ALL.par_iter().map(|class| class.waits_among(&waits)).collect();
        for (class, more) in Class::ALL.into_iter().zip(classes) {
            self.classes.entry(class).or_default().merge(more);
        }
        self.lateness.merge(lateness(&waits));
    }

    fn over(mut self, length: Duration) -> Waits {
        fn each<T>(classes: &ByClass<Quantiles>, figure: impl Fn(&Quantiles) -> T) -> ByClass<T> {
            classes.iter().map(|(class, waits)| (*class, figure(waits))).collect()
        }
        Class::ALL.into_iter().for_each(|class| _ = self.classes.entry(class).or_default());
        let Self { answers, repeats, unsent, classes, lateness, seconds } = self;
        let answered = |answer| answers.get(&answer).copied().unwrap_or(0);
        let per_s = |count: u64| count as f64 / length.as_secs_f64().max(1e-3);
        let worst = seconds.iter().enumerate().filter_map(|(at, it)| Some((at, it.p99_ms?)));
        let worst = worst.max_by(|a, b| a.1.total_cmp(&b.1));
        let worst_reads = seconds.iter().filter_map(|it| it.reads_p99_ms).reduce(f64::max);
        Waits {
            offered_per_s: per_s(answers.values().sum()),
            bought_per_s: per_s(answered(Answer::Done)),
            bought: answered(Answer::Done),
            taken: answered(Answer::Taken),
            funds: answered(Answer::Funds),
            gave_up: answered(Answer::GaveUp),
            interactive_gave_up: classes[&Class::Interactive].infinite(),
            reads_gave_up: classes[&Class::Reads].infinite(),
            refunds_gave_up: classes[&Class::Refunds].infinite(),
            unsent,
            repeats,
            count: each(&classes, Quantiles::len),
            p50_ms: each(&classes, |waits| waits.ms(0.5)),
            p99_ms: each(&classes, |waits| waits.ms(0.99)),
            p999_ms: each(&classes, |waits| waits.ms(0.999)),
            max_ms: each(&classes, |waits| waits.ms(1.0)),
            distribution_ms: each(&classes, Quantiles::distribution),
            worst_second: worst.map(|(at, _)| at),
            worst_second_p99_ms: worst.map(|(_, p99_ms)| p99_ms),
            worst_second_reads_p99_ms: worst_reads,
            generator_late_p99_ms: lateness.ms(0.99),
            seconds,
        }
    }
}

impl Second {
    fn new(waits: &[Wait]) -> Self {
        let checkouts = || waits.iter().filter(|it| matches!(it.errand, Errand::Checkout { .. }));
        let all = Quantiles::of(checkouts().map(|wait| wait.wait_us));
        let worst_p99 = |classes: &[Class]| {
            classes.iter().filter_map(|class| class.waits_among(waits).ms(0.99)).reduce(f64::max)
        };
        let service = [Class::OthersBought, Class::OthersRefused, Class::Conflicts, Class::Reads];
        Self {
            offered: checkouts().count(),
            bought: checkouts().filter(|wait| wait.answer == Answer::Done).count(),
            p50_ms: all.ms(0.5),
            p99_ms: worst_p99(&[Class::Bought, Class::Refused]),
            max_ms: all.ms(1.0),
            reads_p99_ms: worst_p99(&[Class::Reads]),
            service_p99_ms: worst_p99(&service),
            generator_late_p99_ms: lateness(waits).ms(0.99),
        }
    }
}

fn lateness(waits: &[Wait]) -> Quantiles {
    let scheduled = waits.iter().filter(|wait| wait.errand != Errand::Conflict);
    Quantiles::of(scheduled.map(|wait| wait.late_us))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Overrides, report::INFINITE_MS};

    /// Of phases with these lengths.
    fn by_phase(seconds: &[u32], log: Spool<Wait>) -> Vec<Waits> {
        let phases = seconds.iter().map(|seconds| format!("[[phase]]\nseconds = {seconds}\n"));
        let workload = Workload::parse(&String::from_iter(phases), &Overrides::default()).unwrap();
        Waits::by_phase(&workload, &[log], |_, mine| Ok(mine)).unwrap()
    }

    #[test]
    fn a_long_phase_has_the_quantiles_of_all_its_stretches() {
        let (mut log, errand, answer) = (Spool::default(), Errand::Read, Answer::Done);
        for intended_ms in (0..60_000).rev() {
            let wait_us = intended_ms + 1;
            log.push(Wait { intended_ms, wait_us, late_us: 0, repeats: 1, errand, answer })
                .unwrap();
        }
        let [empty, long] = &by_phase(&[0, 50], log)[..] else { panic!("there are two phases") };
        assert_eq!((empty.count[&Class::Reads], long.repeats), (0, 50_000));
        assert_eq!(
            [&long.p50_ms, &long.max_ms].map(|it| it[&Class::Reads]),
            [25.0, 50.0].map(Some)
        );
        assert_eq!((long.seconds.len(), long.seconds[49].reads_p99_ms), (50, Some(49.99)));
    }

    #[test]
    fn give_ups_are_infinite_in_the_second_that_they_were_meant_for() {
        let mut log = Spool::default();
        let errand = Errand::Checkout { racer: false, interactive: false };
        let mut add = |count, intended_ms, wait_us, answer| {
            let wait = Wait { intended_ms, wait_us, late_us: 0, repeats: 0, errand, answer };
            (0..count).for_each(|_| log.push(wait).unwrap());
        };
        add(50, 999, Wait::INFINITE, Answer::GaveUp);
        add(900, 1_000, 4_000, Answer::Done);
        add(98, 2_999, 6_000, Answer::Done);
        add(2, 2_999, Wait::INFINITE, Answer::GaveUp);

        let waits = &by_phase(&[1, 2], log)[1];
        assert_eq!((waits.bought_per_s, waits.gave_up), (499.0, 2));
        assert_eq!(waits.p99_ms[&Class::Bought], Some(6.0));
        assert_eq!(waits.p999_ms[&Class::Bought], Some(INFINITE_MS));
        assert_eq!(waits.p99_ms[&Class::Racers], None);
        assert_eq!(waits.seconds[0].p99_ms, Some(4.0));
        assert_eq!((waits.worst_second, waits.worst_second_p99_ms), (Some(1), Some(INFINITE_MS)));
    }

    #[test]
    fn interactive_buyers_who_keep_losing_are_told_apart_from_slow_service() {
        let mut log = Spool::default();
        let mut add = |errand, wait_us, late_us, answer| {
            log.push(Wait { intended_ms: 0, wait_us, late_us, repeats: 0, errand, answer })
                .unwrap();
        };
        let buyer = |interactive| Errand::Checkout { racer: false, interactive };
        add(buyer(false), 4_000, 9_000, Answer::Done);
        add(buyer(true), Wait::INFINITE, 0, Answer::GaveUp);
        (0..1_000).for_each(|_| add(Errand::Conflict, 6_000, 0, Answer::Done));

        let waits = &by_phase(&[1], log)[0];
        assert_eq!((waits.offered_per_s, waits.gave_up, waits.interactive_gave_up), (2.0, 1, 1));
        let p99s = [Class::Bought, Class::OthersBought, Class::OthersRefused, Class::Conflicts];
        let expected = [Some(INFINITE_MS), Some(4.0), None, Some(6.0)];
        assert_eq!(p99s.map(|class| waits.p99_ms[&class]), expected);
        assert_eq!(waits.seconds[0].service_p99_ms, Some(6.0));
        assert_eq!(waits.generator_late_p99_ms, Some(9.0), "conflicts do not dilute it");
    }
}
