//! The report in a terminal.

use std::fmt::{self, Display, Formatter};

use indicatif::{DecimalBytes, HumanCount};
use itertools::Itertools;

use super::{Class, INFINITE_MS, Inside, LATE_MS, Phase, Report};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", self.heading())?;
        for (index, phase) in self.phases.iter().enumerate() {
            writeln!(f, "\n{}\n  {}", phase.heading(index), phase.answers())?;
            if !phase.warmup {
                write_waits(f, phase)?;
                phase
                    .facts()
                    .iter()
                    .try_for_each(|(label, text)| writeln!(f, "  {label:<13} {text}"))?;
            }
        }
        writeln!(f)?;
        let lines = [self.closing(), vec![String::new()], self.summary(), vec![self.verdict()]];
        lines.iter().flatten().try_for_each(|line| writeln!(f, "{line}"))
    }
}

fn write_waits(f: &mut Formatter<'_>, phase: &Phase) -> fmt::Result {
    let mut row = |label: &str, cells: [&str; 5]| {
        writeln!(f, "  {label:<14}{}", cells.map(|cell| format!("{cell:>11}")).concat())
    };
    row("wait, ms", WAIT_COLUMNS)?;
    phase
        .wait_rows()
        .try_for_each(|(label, cells)| row(label, cells.each_ref().map(String::as_str)))
}

pub(super) const WAIT_COLUMNS: [&str; 5] = ["count", "p50", "p99", "p99.9", "max"];

/// The words and rows that the terminal and the page share.
impl Report {
    pub(super) fn heading(&self) -> String {
        let changes = self.overrides.describe().map(|change| format!(", {change}")).join("");
        format!("{} (seed {}{changes}) on {}", self.workload, self.seed, self.system)
    }

    pub(super) fn closing(&self) -> Vec<String> {
        let machines = self.machines.iter().map(|machine| {
            let memory = DecimalBytes(machine.memory_bytes);
            format!("{} cores of {}, {memory}", machine.cores, machine.processor)
        });
        let cpu = self.cpu_s.iter().map(|(role, cpu_s)| format!("{role} {cpu_s:.0} s")).join(", ");
        let disk =
            self.disk_bytes.map_or("unknown".into(), |bytes| DecimalBytes(bytes).to_string());
        let memory = DecimalBytes(self.generator_peak_memory_bytes);
        let mut lines = vec![
            format!("Generator on {}; its peak memory {memory}.", machines.format("; ")),
            format!(
                "CPU time: {cpu}. Disk: {disk}. Loaded in {:.1} s; {}.",
                self.load_s, self.fresh_events
            ),
        ];
        lines.extend(
            self.faults.iter().map(|fault| format!("At {:.1} s: {}.", fault.at_s, fault.what)),
        );
        if self.generator_late {
            lines.push(format!("FLAGGED: the generator ran more than {LATE_MS} ms late."));
        }
        for (rule, violations) in &self.violations {
            lines.push(format!("VIOLATED {} times: {}.", count(violations.count), rule.promise()));
            lines.extend(violations.examples.iter().map(|example| format!("    {example}")));
        }
        lines
    }

    pub(super) fn verdict(&self) -> String {
        let passes = self.audits.iter().map(|pass| {
            let when = if pass.after_restart { "again after killing every node" } else { "once" };
            format!("{when} ({} ids, {:.1} s)", count(pass.ids), pass.seconds)
        });
        let broken = self.violations.keys().map(|rule| rule.promise());
        match self.passed() {
            true => format!("Audit passed: {}.", passes.format(", and ")),
            false => {
                format!("Audit FAILED, so the figures are void. Broken: {}.", broken.format("; "))
            }
        }
    }
}

impl Phase {
    pub(super) fn heading(&self, index: usize) -> String {
        let kind = if self.warmup { ", warm-up" } else { "" };
        let [offered, bought] = [self.waits.offered_per_s, self.waits.bought_per_s]
            .map(|rate| count(rate.round() as u64));
        format!(
            "Phase {}, {} s{kind}: {offered} offered/s, {bought} bought/s",
            index + 1,
            self.length_s
        )
    }

    pub(super) fn answers(&self) -> String {
        let waits = &self.waits;
        let counts = [
            (waits.bought, "bought"),
            (waits.taken, "taken"),
            (waits.funds, "short of funds"),
            (waits.repeats, "repeats"),
            (waits.gave_up, "gave up"),
        ];
        counts.map(|(number, what)| format!("{} {what}", count(number))).join(", ")
    }

    /// Those that have anything to say. A class that is defined by contrast with another is left
    /// out if that one is empty: without a race, everyone is a non-racer.
    pub(super) fn classes(&self) -> impl Iterator<Item = Class> {
        Class::ALL.into_iter().filter(|class| {
            let contrast = match class {
                Class::NonRacers => &Class::Racers,
                Class::OthersBought | Class::OthersRefused => &Class::Interactive,
                _ => class,
            };
            self.waits.count[class] > 0 && self.waits.count[contrast] > 0
        })
    }

    pub(super) fn wait_rows(&self) -> impl Iterator<Item = (&'static str, [String; 5])> {
        let waits = &self.waits;
        self.classes().map(|class| {
            let [p50, p99, p999, max] =
                [&waits.p50_ms, &waits.p99_ms, &waits.p999_ms, &waits.max_ms]
                    .map(|by| ms(by[&class]));
            (class.label(), [count(waits.count[&class]), p50, p99, p999, max])
        })
    }

    pub(super) fn facts(&self) -> Vec<(String, String)> {
        let waits = &self.waits;
        let second = waits.worst_second.map_or("-".into(), |second| second.to_string());
        let (worst, late) = (ms(waits.worst_second_p99_ms), ms(waits.generator_late_p99_ms));
        let cores = |(name, cores): (&String, &f64)| format!("{name} {cores:.2}");
        let mut facts = vec![
            (
                "worst second".into(),
                format!("p99 {worst} ms, in second {second}; generator late p99 {late} ms"),
            ),
            (
                "locks".into(),
                format!("the oldest was {} ms old", ms(self.oldest_lock_ms.map(|ms| ms as f64))),
            ),
            ("cores".into(), self.cores.iter().map(cores).join(", ")),
            ("want a core".into(), self.waiting_for_cores.iter().map(cores).join(", ")),
        ];
        if waits.unsent > 0 {
            let unsent = count(waits.unsent);
            facts.push((
                "unsent".into(),
                format!("{unsent} gave up because the generator was late"),
            ));
        }
        if !self.busiest.is_empty() {
            let busiest = self.busiest.iter().map(|(name, used)| cores((name, used))).join(", ");
            facts.push(("busiest".into(), busiest));
            let memory = DecimalBytes(self.servers_peak_memory_bytes);
            facts.push(("memory".into(), format!("{memory} resident in all servers, at the most")));
        }
        facts.extend(self.inside.iter().flat_map(Inside::facts));
        facts
    }
}

impl Inside {
    fn facts(&self) -> Vec<(String, String)> {
        let logs = format!(
            "{} syncs/s, {}/s; {} checkpoints, {} snapshots, {} elections won",
            count(self.syncs_per_s as u64),
            DecimalBytes(self.log_bytes_per_s as u64),
            self.checkpoints,
            self.snapshots_installed,
            self.elections_won,
        );
        let aborted = self.aborted.iter().map(|(reason, n)| (*n, reason.as_str()));
        let aborts = aborted.chain([(self.shed, "shed"), (self.restarts, "attempts restarted")]);
        let aborts = aborts.map(|(n, what)| format!("{} {what}", count(n))).join(", ");
        let branches = self.waste_per_refusal().unwrap_or_default();
        let [staged, queued, undone] = [self.staged, self.queued, self.undone].map(count);
        let work = format!(
            "{staged} staged, {queued} queued, {undone} undone \
             ({branches:.2} a refusal)"
        );
        let goodput = format!("{} commits/s", count(self.commits_per_s.round() as u64));
        let mut facts = vec![
            ("goodput".into(), goodput),
            ("logs".into(), logs),
            ("aborts".into(), aborts),
            ("branches".into(), work),
        ];
        if let (Some(wall), Some(cpu)) = (&self.longest_turn, &self.longest_turn_cpu) {
            let [wall, cpu] = [wall, cpu].map(|turn| format!("{:.1} ms on {}", turn.ms, turn.node));
            facts.push(("longest turn".into(), format!("{wall}; in CPU time, {cpu}")));
        }
        facts.push(("p50/p99, ms".into(), "as the nodes measured them:".into()));
        for place in self.steps.iter().map(|step| &step.place).unique() {
            let steps = self.steps.iter().filter(|step| step.place == *place);
            let steps =
                steps.map(|s| format!("{} {}/{}", s.name, ms(Some(s.p50_ms)), ms(Some(s.p99_ms))));
            for (line, mut steps) in steps.chunks(4).into_iter().enumerate() {
                facts.push((
                    if line == 0 { format!(" {place}") } else { String::new() },
                    steps.join(", "),
                ));
            }
        }
        facts
    }
}

fn count(number: impl Into<u64>) -> String {
    HumanCount(number.into()).to_string()
}

pub(super) fn ms(value: Option<f64>) -> String {
    match value {
        None => "-".into(),
        Some(INFINITE_MS) => "infinite".into(),
        Some(ms) => format!("{ms:.1}"),
    }
}
