//! How much of a virtual machine's time its host gives to others, and how much of it is idle.

use std::fs;

/// Each wake-up of an idle machine is stolen from a little. So this share of all its time counts as work.
const LEAST_WORK: f64 = 0.1;

#[derive(Default)]
pub struct StealMeter {
    last: Option<Ticks>,
    percent: f64,
    idle_percent: Option<u16>,
}

/// Of all cores, since the machine started.
#[derive(Clone, Copy)]
struct Ticks {
    worked: f64,
    stolen: f64,
    idle: f64,
    /// All of one core's.
    elapsed: f64,
}

impl Ticks {
    fn parse(stat: &str) -> Option<Self> {
        let fields = stat.split_whitespace().skip(1).take(8).map(|field| field.parse().ok());
        let all: Vec<f64> = fields.collect::<Option<_>>()?;
        let [user, nice, system, idle, io, irq, soft_irq, stolen] = all[..] else { return None };
        let cores = stat.lines().skip(1).take_while(|line| line.starts_with("cpu")).count();
        let total = all.iter().sum::<f64>();
        let worked = user + nice + system + irq + soft_irq + LEAST_WORK * total;
        Some(Self { worked, stolen, idle: idle + io, elapsed: total / cores.max(1) as f64 })
    }
}

impl StealMeter {
    /// Stolen time as a percentage of work. The time since the last call counts for half.
    pub fn read(&mut self) -> u16 {
        self.note(&fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    /// Between the last two readings. Each core counts for 100.
    pub fn idle_percent(&self) -> Option<u16> {
        self.idle_percent
    }

    fn note(&mut self, stat: &str) -> u16 {
        let before = std::mem::replace(&mut self.last, Ticks::parse(stat));
        let latest = self.last.zip(before).map_or(0.0, |(now, before)| {
            100.0 * (now.stolen - before.stolen) / (now.worked - before.worked).max(1.0)
        });
        // Some sandboxes show counters that stand still.
        let interval = self.last.zip(before).filter(|(now, before)| now.elapsed > before.elapsed);
        self.idle_percent = interval.map(|(now, before)| {
            (100.0 * (now.idle - before.idle) / (now.elapsed - before.elapsed)) as u16
        });
        // One long pause, as of a migration, is soon forgotten.
        self.percent = self.percent.midpoint(latest.clamp(0.0, 110.0));
        self.percent as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The readings of a machine whose two cores have these hundredths in each of four seconds.
    fn readings(worked: u64, stolen: u64) -> [u16; 4] {
        let (mut meter, idle) = (StealMeter::default(), 200 - worked - stolen);
        [100, 101, 102, 103].map(|seconds| {
            let [worked, idle, stolen] = [worked, idle, stolen].map(|ticks| ticks * seconds);
            meter.note(&format!("cpu  {worked} 0 0 {idle} 0 0 0 {stolen} 0 0\ncpu0 1 2 3"))
        })
    }

    #[test]
    fn each_idle_core_counts_for_a_hundred() {
        let mut meter = StealMeter::default();
        let readings = [1, 2, 2].map(|seconds| {
            let (worked, idle) = (70 * seconds, 130 * seconds);
            meter.note(&format!("cpu  {worked} 0 0 {idle} 0 0 0 0 0 0\ncpu0 1\ncpu1 1\nintr 5"));
            meter.idle_percent()
        });
        assert_eq!(readings, [None, Some(130), None]);
    }

    #[test]
    fn only_steal_that_lasts_and_is_large_beside_the_machine_counts_much() {
        assert_eq!(readings(60, 80), [0, 50, 75, 87]);
        assert_eq!(readings(2, 4), [0, 9, 13, 15]);
        assert_eq!(readings(190, 0), [0; 4]);
        assert_eq!(StealMeter::default().note(""), 0);
    }
}
