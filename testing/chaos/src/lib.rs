//! Real processes under load and under faults, with every answer checked.
//!
//! One cluster lives through the whole run. Time is divided into *eras* of about a minute, each
//! with keys and a history of its own, so that a long run needs no more memory than a short one.
//! An era is a series of *rounds*, and the load never pauses between them:
//!
//! 1. the `nemesis` strikes, one to three times, perhaps while a leader's link is slow or lossy;
//! 2. a majority of each group is healed, and `recovery` demands the five-second bound;
//! 3. everything is healed, the bound is demanded again, and every replica must become sound.
//!
//! Before some rounds a leader falls sick, and the bound is demanded while it still is.
//!
//! When an era ends its data is read back whole (the `census`), the replicas are compared, and the
//! history goes to the checkers of `ledgerline_history` and, for the `lists`, to an outside one.
//! When the run ends every node is killed, and every era's data must read as it did before.

mod census;
mod disks;
mod links;
mod lists;
mod machines;
mod minorities;
mod nemesis;
mod quota;
mod recorder;
mod recovery;
mod tally;
pub mod trial;
mod workload;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, sync::Arc, thread};

use anyhow::{Context, Result, bail};
use fastrand::Rng;
use ledgerline_client::Client;
use ledgerline_history::check;
use ledgerline_local::Shape;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

pub use crate::machines::Sickness;
use crate::{census::Census, machines::Machines, nemesis::Nemesis, recorder::Recorder};
use crate::{recovery::Demand, tally::Tally, workload::Workload};

const ERA: Duration = Duration::from_secs(60);

pub struct Plan {
    /// The `ledgerline` command.
    pub binary: PathBuf,
    pub shape: Shape,
    pub seed: u64,
    pub duration: Duration,
}

/// A run that fails keeps its directory, and the error says where.
pub fn run(plan: &Plan) -> Result<()> {
    run_rounds(plan, Run::round, "")
}

/// The same, but each round takes the largest minority of the coordinators away, in every way in turn.
pub fn run_without_minorities(plan: &Plan) -> Result<()> {
    run_rounds(plan, Run::lose_minorities, " --minorities")
}

type Round = fn(&mut Run, &Workload) -> Result<()>;

fn run_rounds(plan: &Plan, round: Round, flag: &str) -> Result<()> {
    let Plan { shape, seed, duration, .. } = plan;
    let (seconds, replicas) = (duration.as_secs(), shape.layout().coordinator_replicas);
    let title = format!(
        "--seed {seed} --seconds {seconds} --shape {shape} --coordinator-replicas {replicas}{flag}"
    );
    let dir = TempDir::with_prefix("ledgerline-chaos-")?.keep();
    say!("chaos {title}, in {}", dir.display());
    let result = Run::start(plan, round, &dir).and_then(|run| run.live(*duration));
    if let Err(error) = result {
        // It may quote megabytes.
        let problem = format!("{error:#}");
        fs::write(dir.join("failure.txt"), &problem)?;
        bail!("chaos {title} failed; see {}\n{problem:.3000}", dir.display());
    }
    say!("passed");
    Ok(fs::remove_dir_all(dir)?)
}

struct Run {
    round: Round,
    machines: Machines,
    nemesis: Nemesis,
    /// Apart from the load's, so that what it asks does not queue behind that.
    operator: Client,
    runtime: Runtime,
    rng: Rng,
    requests_per_second: u32,
    tally: Tally,
}

impl Run {
    fn start(plan: &Plan, round: Round, dir: &Path) -> Result<Self> {
        let cores = thread::available_parallelism()?.get();
        let threads = |name| {
            Builder::new_multi_thread()
                .worker_threads(cores.div_ceil(8))
                .thread_name(name)
                .enable_all()
                .build()
        };
        let runtime = threads("load")?;
        let mut machines = Machines::new(plan, dir, threads("links")?)?;
        let operator = runtime.block_on(async { Client::new(machines.topology().clone()) });
        machines.start_all()?;
        runtime.block_on(recovery::all_listening(&operator, &machines))?;
        machines.bootstrap()?;
        let mut rng = Rng::with_seed(plan.seed);
        Ok(Self {
            nemesis: Nemesis::new(rng.fork()),
            requests_per_second: 125 * cores.min(32) as u32,
            tally: Tally::default(),
            round,
            machines,
            operator,
            runtime,
            rng,
        })
    }

    fn live(mut self, duration: Duration) -> Result<()> {
        let mut censuses = Vec::new();
        let eras = duration.div_duration_f64(ERA).ceil().max(1.0) as u32;
        for era in 0..eras {
            censuses.push(self.era(era, duration / eras).with_context(|| format!("era {era}"))?);
        }
        say!("kill every node, and read every era again");
        self.machines.kill_all()?;
        self.machines.start_all()?;
        self.runtime.block_on(async {
            recovery::all_listening(&self.operator, &self.machines).await?;
            for census in &censuses {
                census.repeat(&self.operator).await.context("data survives")?;
            }
            recovery::equal_replicas(&self.operator, &self.machines).await
        })?;
        self.machines.check_logs()?;
        say!("{}", self.tally);
        Ok(())
    }

    fn era(&mut self, era: u32, duration: Duration) -> Result<Census> {
        let topology = self.machines.topology().clone();
        let recorder = Arc::new(self.runtime.block_on(async { Recorder::new(topology) }));
        let lived = self.suffer(era, duration, &recorder).and_then(|()| {
            self.runtime.block_on(async {
                let census = Census::take(&recorder).await.context("reading everything")?;
                recovery::equal_replicas(&self.operator, &self.machines).await?;
                Ok(census)
            })
        });
        recorder.with_history(|history| {
            let checked = lived.and_then(|census| {
                self.machines.check_logs()?;
                check::history(&recorder.terms(), history)?;
                let list_transactions = lists::check(history, self.machines.dir())?;
                self.tally.add_history(history, list_transactions)?;
                say!("era {era}: all {} calls are as promised", history.calls.len());
                self.tally.check_bound()?;
                Ok(census)
            });
            if checked.is_err() {
                let path = self.machines.dir().join(format!("history-{era}.jsonl"));
                recorder::write(history, &path)?;
            }
            checked
        })
    }

    /// Rounds of faults under load. It ends with an outcome for every id.
    fn suffer(&mut self, era: u32, duration: Duration, recorder: &Arc<Recorder>) -> Result<()> {
        let workload = Arc::new(Workload::new(era, recorder.clone()));
        self.runtime.block_on(workload.prepare()).context("opening accounts")?;
        let load = workload.start(&self.runtime, self.requests_per_second, self.rng.fork());
        let end = Instant::now() + duration;
        while Instant::now() < end {
            (self.round)(self, &workload)?;
        }
        self.runtime.block_on(load.finish())?;
        self.demand(&workload, "the load has ended")?;
        // A demand drops its later canaries once one has committed, and they may commit all the same.
        let demand =
            Demand { operator: &self.operator, machines: &self.machines, workload: &workload };
        self.runtime.block_on(demand.resolve(&recorder.unsettled()))
    }

    fn round(&mut self, workload: &Workload) -> Result<()> {
        if self.nemesis.perhaps_sicken(&mut self.machines, &workload.recorder.leaders()) {
            self.demand(workload, "it is still sick")?;
            self.machines.cure();
        }
        self.nemesis.perhaps_limp(&mut self.machines, &workload.recorder.leaders());
        for _ in 0..self.rng.u32(1..=3) {
            let leaders = workload.recorder.leaders();
            let fault =
                self.nemesis.strike(&mut self.machines, &leaders, workload.ballast_shard())?;
            self.tally.add_fault(fault);
            // With no pause, the five seconds must cover noticing the fault too. A long one
            // outlasts every timeout of the clients and the connections.
            let longest_ms = [0, 0, 1_500, 1_500, 1_500, 1_500, 1_500, 8_000][self.rng.usize(..8)];
            thread::sleep(Duration::from_millis(self.rng.u64(..=longest_ms)));
        }
        if self.nemesis.heal_majorities(&mut self.machines)? {
            self.demand(workload, "a majority is healed")?;
            thread::sleep(Duration::from_millis(self.rng.u64(..1_500)));
        }
        self.machines.heal_all()?;
        self.demand(workload, "all is healed")?;

        if self.rng.bool() {
            self.runtime.block_on(recovery::scrub(&self.operator, &mut self.machines))?;
        }
        let statuses =
            self.runtime.block_on(recovery::all_sound(&self.operator, &self.machines))?;
        self.machines.trust_disks();
        self.tally.add_statuses(&statuses);
        thread::sleep(Duration::from_secs(1));
        Ok(())
    }

    /// A late recovery fails the run, but only once the era is over: the other checks come first.
    fn demand(&mut self, workload: &Workload, when: &str) -> Result<()> {
        let demand = Demand { operator: &self.operator, machines: &self.machines, workload };
        let recovery = self.runtime.block_on(demand.meet()).context(when.to_owned())?;
        say!("  {when}: {recovery}");
        self.tally.add_recovery(&recovery);
        Ok(())
    }
}

/// The time of day in UTC, as in the nodes' logs.
fn time_of_day() -> String {
    let ms = recorder::unix_ms() % 86_400_000;
    format!("{:02}:{:02}:{:06.3}", ms / 3_600_000, ms / 60_000 % 60, (ms % 60_000) as f64 / 1e3)
}

macro_rules! say {
    ($($message:tt)*) => {
        println!("{} {}", $crate::time_of_day(), format_args!($($message)*))
    };
}
use say;
