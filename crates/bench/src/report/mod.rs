//! What a run measured. [`Report`] serialises to the JSON of `bench --json`, displays as the
//! terminal's table, and renders as one HTML file.

mod cost;
mod html;
mod inside;
mod plot;
mod quantiles;
mod recovery;
mod summary;
mod table;
mod tail;
mod waits;

use std::collections::BTreeMap;
use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use ledgerline_local::say;
use ledgerline_model::overview::ClusterStatus;
use serde::Serialize;

pub use self::cost::Cost;
pub use self::inside::{Inside, Step, Turn};
pub use self::quantiles::INFINITE_MS;
pub use self::recovery::Recovery;
pub use self::tail::Tail;
pub use self::waits::{Class, Second, Waits};
use crate::findings::ByRule;
use crate::meter::{Machine, Usage};
use crate::watch::Watch;
use crate::{Bench, Overrides};

/// A timed phase whose generator was later than this, at the 99th percentile, flags the run.
const LATE_MS: f64 = 5.0;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub audit: Verdict,
    pub violations: ByRule,
    pub audits: Vec<AuditPass>,
    pub workload: String,
    pub seed: i64,
    pub overrides: Overrides,
    /// The workload's option of that name, which changes what interactive buyers are told.
    pub conditions_first: bool,
    pub system: String,
    /// One for each part of the generator.
    pub machines: Vec<Machine>,
    pub fresh_events: &'static str,
    pub generator_late: bool,
    pub load_s: f64,
    /// By role, over all phases. Servers on other machines are not counted, here or below.
    pub cpu_s: BTreeMap<String, f64>,
    /// The share of the cores' time that a virtual machine's host gave to others, over all phases.
    pub stolen_share: f64,
    /// What a fixed piece of work took on this machine, before the first phase and after the last.
    pub host_probe_ms: [f64; 2],
    pub servers_peak_memory_bytes: u64,
    pub generator_peak_memory_bytes: u64,
    pub disk_bytes: Option<u64>,
    pub faults: Vec<Fault>,
    /// From the end of loading until the system had settled after the last phase.
    pub elections: Option<u64>,
    /// `None` if there was no fault, and the load never dropped.
    pub recovery: Option<Recovery>,
    pub phases: Vec<Phase>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Passed,
    Failed,
}

#[derive(Clone, Debug, Serialize)]
pub struct AuditPass {
    pub after_restart: bool,
    pub ids: u64,
    pub unsold_seats_tried: usize,
    pub seconds: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    pub at_s: f64,
    pub what: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub warmup: bool,
    pub start_s: f64,
    pub length_s: f64,
    #[serde(flatten)]
    pub waits: Waits,
    /// The oldest lock that any shard's leader reported. They are asked four times a second.
    pub oldest_lock_ms: Option<u64>,
    /// New terms in all groups, whether a leader was lost or handed over.
    pub elections: Option<u64>,
    /// By role.
    pub cores: BTreeMap<String, f64>,
    /// By role: how many of its threads were waiting for a core, on average.
    pub waiting_for_cores: BTreeMap<String, f64>,
    /// `None` if nobody came to buy.
    pub per_checkout: Option<Cost>,
    /// The servers that used the most cores, busiest first.
    pub busiest: Vec<(String, f64)>,
    pub servers_peak_memory_bytes: u64,
    pub inside: Option<Inside>,
}

/// The raw material of a report.
#[derive(Default)]
pub(crate) struct Measured {
    pub load: Duration,
    pub probe_ms: [f64; 2],
    pub machines: Vec<Machine>,
    /// By phase, as is `usage`.
    pub waits: Vec<Waits>,
    pub usage: Vec<Usage>,
    /// At the start, and at the end of each phase.
    pub statuses: Vec<Option<ClusterStatus>>,
    pub watch: Watch,
    pub faults: Vec<(Duration, String)>,
    pub disk_bytes: Option<u64>,
    pub audits: Vec<AuditPass>,
}

impl Report {
    pub(crate) fn new(
        bench: &Bench,
        system: String,
        measured: Measured,
        violations: ByRule,
    ) -> Self {
        let phases = bench.workload.schedule().enumerate().map(|(index, (phase, start, end))| {
            let (usage, length_s) = (&measured.usage[index], (end - start).as_secs_f64());
            let cores = |cpu_s: &BTreeMap<String, f64>| -> Vec<_> {
                cpu_s.iter().map(|(key, cpu_s)| (key.clone(), cpu_s / length_s)).collect()
            };
            let mut busiest = cores(&usage.process_cpu_s);
            busiest.sort_by(|a, b| b.1.total_cmp(&a.1));
            busiest.truncate(4);
            let statuses =
                measured.statuses[index].as_ref().zip(measured.statuses[index + 1].as_ref());
            let waits = measured.waits[index].clone();
            Phase {
                warmup: phase.warmup,
                start_s: start.as_secs_f64(),
                length_s,
                per_checkout: Cost::new(
                    usage,
                    waits.bought + waits.taken + waits.funds + waits.gave_up,
                ),
                waits,
                oldest_lock_ms: measured.watch.oldest_lock_ms(start, end),
                elections: measured.watch.elections(start, end),
                cores: cores(&usage.cpu_s).into_iter().collect(),
                waiting_for_cores: cores(&usage.core_wait_s).into_iter().collect(),
                busiest,
                servers_peak_memory_bytes: usage.servers_peak_bytes,
                inside: statuses.map(|(before, after)| Inside::between(before, after, length_s)),
            }
        });
        let phases: Vec<_> = phases.collect();
        let is_late =
            |phase: &Phase| !phase.warmup && phase.waits.generator_late_p99_ms > Some(LATE_MS);
        let mut usage = Usage::default();
        measured.usage.iter().for_each(|phase| usage.add_later(phase));
        let recovery = Recovery::new(&bench.workload, &measured.faults, &phases);
        let fault = |(at, what): (Duration, _)| Fault { at_s: at.as_secs_f64(), what };
        let cores = measured.machines.iter().map(|machine| machine.cores).sum::<usize>();
        let core_s = cores as f64 * bench.workload.length().as_secs_f64().max(1e-3);
        Self {
            audit: if violations.is_empty() { Verdict::Passed } else { Verdict::Failed },
            violations,
            audits: measured.audits,
            workload: bench.title.clone(),
            seed: bench.workload.seed,
            overrides: bench.overrides.clone(),
            conditions_first: bench.workload.conditions_first,
            system,
            machines: measured.machines,
            fresh_events: match bench.workload.is_preloaded() {
                true => "seats were preloaded",
                false => "absent seats count as free",
            },
            generator_late: phases.iter().any(is_late),
            load_s: measured.load.as_secs_f64(),
            cpu_s: usage.cpu_s,
            stolen_share: usage.stolen_s / core_s,
            host_probe_ms: measured.probe_ms,
            servers_peak_memory_bytes: usage.servers_peak_bytes,
            generator_peak_memory_bytes: usage.generator_peak_bytes,
            disk_bytes: measured.disk_bytes,
            faults: measured.faults.into_iter().map(fault).collect(),
            elections: measured.watch.elections(Duration::ZERO, Duration::MAX),
            recovery,
            phases,
        }
    }

    pub fn passed(&self) -> bool {
        self.audit == Verdict::Passed
    }

    /// Prints the table and writes the files. A failed audit is an error.
    pub fn publish(&self, json: Option<&Path>, html: Option<&Path>) -> Result<()> {
        say!("\n{}", self.to_string().trim_end());
        for (path, render) in [(json, Self::to_json as fn(&Self) -> String), (html, Self::to_html)]
        {
            if let Some(path) = path {
                fs::write(path, render(self))
                    .with_context(|| format!("writing {}", path.display()))?;
            }
        }
        ensure!(self.passed(), "the audit failed");
        Ok(())
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a report is plain data")
    }
}
