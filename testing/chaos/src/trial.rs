//! One sick leader in a healthy cluster, under the benchmark's peak: `--sick`.
//!
//! The ordinary run has the same faults, but its load is too light to pile up behind a sick leader.
//! Here each try has a new cluster, and `ledgerline bench` drives and audits it. No buyer may wait for
//! an outcome, and no key may be held, for longer than [`BOUND`].

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::{fs, fs::File, path::Path, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use ledgerline_client::Client;
use ledgerline_model::NodeId;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::machines::{Machines, Sickness};
use crate::{Plan, recovery, say};

const BOUND: Duration = Duration::from_secs(3);
/// From the benchmark's first line of progress. The load has then been at its full rate for four seconds.
const FALLS_SICK_AT: Duration = Duration::from_secs(6);
const SICK_FOR: Duration = Duration::from_secs(7);
/// What is shown for a buyer who gave up, whose wait the report calls endless.
const GAVE_UP: Duration = Duration::from_secs(999);
const PEAK: &str = include_str!("../../../workloads/peak.toml");
const PHASES: &str = "
[[phase]]
warmup = true
seconds = 4
rate = [8_000, 83_000]
reads = [800, 8_000]

[[phase]]
seconds = 12
rate = 83_000
reads = 8_000
";
const ACCOUNTS: &str = "300000";

/// Tries each sickness so often. `rate_scale` is for a machine that cannot carry the usual load.
pub fn run(plan: &Plan, sicknesses: &[Sickness], tries: usize, rate_scale: f64) -> Result<()> {
    ensure!(cfg!(target_os = "linux"), "a process can be starved only on Linux");
    let (mut rng, mut late) = (Rng::with_seed(plan.seed), 0);
    for &sickness in sicknesses {
        let mut worst = Duration::ZERO;
        for number in 0..tries {
            let dir = TempDir::with_prefix("ledgerline-chaos-")?.keep();
            let trial = Trial { plan, dir: &dir, sickness, rate_scale, number };
            let took = trial.run(&mut rng).with_context(|| format!("see {}", dir.display()))?;
            worst = worst.max(took);
            if took > BOUND {
                say!("  LATE: see {}", dir.display());
                late += 1;
                fs::remove_dir_all(dir.join("data"))?;
            } else {
                fs::remove_dir_all(dir)?;
            }
        }
        say!("{sickness:?}: the worst of {tries} tries took {worst:.2?}");
    }
    ensure!(late == 0, "{late} tries took over {BOUND:?}");
    say!("passed");
    Ok(())
}

struct Trial<'a> {
    plan: &'a Plan,
    dir: &'a Path,
    sickness: Sickness,
    rate_scale: f64,
    number: usize,
}

impl Trial<'_> {
    /// Returns the longest that an outcome or a key took.
    fn run(&self, rng: &mut Rng) -> Result<Duration> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let mut machines = Machines::new(self.plan, self.dir, Runtime::new()?)?;
        // Proxies take cores, and only a sick link needs them.
        let has_proxies = matches!(self.sickness, Sickness::Narrow | Sickness::Lossy);
        if !has_proxies {
            machines.bypass_proxies();
        }
        let operator = runtime.block_on(async { Client::new(machines.topology().clone()) });
        machines.start_all()?;
        runtime.block_on(recovery::all_listening(&operator, &machines))?;
        machines.bootstrap()?;

        let mut bench = self.bench(if has_proxies { 0.3 } else { 1.0 })?.spawn()?;
        let mut log = File::create(self.dir.join("bench.log"))?;
        let mut lines = BufReader::new(bench.stderr.take().context("it was piped")?).lines();
        let mut copy_line = || lines.next()?.ok().inspect(|line| drop(writeln!(log, "{line}")));
        while !copy_line().context("the benchmark did not begin")?.starts_with("running") {}
        thread::sleep(FALLS_SICK_AT);
        let struck = self.victim(&machines, &operator, &runtime, rng).map(|(victim, group)| {
            say!("{:?} {}, which leads {group}", self.sickness, machines.name(victim));
            machines.sicken(victim, self.sickness);
            thread::sleep(SICK_FOR);
        });
        machines.cure();
        while copy_line().is_some() {}
        ensure!(bench.wait()?.success(), "the benchmark or its audit failed");
        struck?;
        machines.check_logs()?;
        self.read_report()
    }

    fn bench(&self, share_of_peak: f64) -> Result<Command> {
        let (traffic, _) = PEAK.split_once("[[phase]]").context("the peak has phases")?;
        fs::write(self.dir.join("load.toml"), [traffic, PHASES].concat())?;
        let rate_scale = (share_of_peak * self.rate_scale).to_string();
        let mut command = Command::new(std::path::absolute(&self.plan.binary)?);
        command.args(["bench", "load.toml", "--cluster", "cluster.toml", "--json", "report.json"]);
        command.args(["--accounts", ACCOUNTS, "--rate-scale", &rate_scale]).current_dir(self.dir);
        command.stdout(File::create(self.dir.join("report.txt"))?).stderr(Stdio::piped());
        Ok(command)
    }

    /// A decision leader, or in every other try of a narrow link a shard's. With its group's name.
    fn victim(
        &self,
        machines: &Machines,
        operator: &Client,
        runtime: &Runtime,
        rng: &mut Rng,
    ) -> Result<(NodeId, String)> {
        let topology = machines.topology();
        let is_shard = self.sickness == Sickness::Narrow && self.number % 2 == 1;
        let groups = if is_shard { topology.shards() } else { topology.decision_groups() };
        let group = &groups[rng.usize(..groups.len())];
        let leads = |node: &NodeId| {
            let status = runtime.block_on(operator.node(*node).status());
            status.is_ok_and(|it| it.replicas.iter().any(|it| it.group == group.id && it.serving))
        };
        let leader = group.members.into_iter().find(leads);
        Ok((leader.with_context(|| format!("{} has no leader", group.name))?, group.name.clone()))
    }

    fn read_report(&self) -> Result<Duration> {
        let report: Value = serde_json::from_slice(&fs::read(self.dir.join("report.json"))?)?;
        let phase = &report["phases"][1];
        let time = |ms: &Value| {
            let ms = ms.as_f64().context("the report lacks a figure")?;
            anyhow::Ok(Duration::try_from_secs_f64(ms / 1e3).unwrap_or(GAVE_UP))
        };
        // An interactive buyer's wait includes its own thinking, and several outcomes.
        let waits = &phase["max_ms"];
        let outcome = time(&waits["others_bought"])?.max(time(&waits["others_refused"])?);
        let key = time(&phase["oldest_lock_ms"])?;
        let seconds = phase["seconds"].as_array().context("the report lacks its seconds")?;
        let p99s = Vec::from_iter(seconds.iter().flat_map(|it| time(&it["p99_ms"])));
        let elections = &phase["elections"];
        say!("  outcomes by {outcome:.2?}, keys by {key:.2?}, {elections} elections");
        say!("  p99 in each second: {p99s:.1?}");
        Ok(outcome.max(key))
    }
}
