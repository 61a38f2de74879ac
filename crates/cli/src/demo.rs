//! `ledgerline demo`: the benchmark in miniature, with a leader killed in the middle.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use ledgerline_bench::report::{Class, INFINITE_MS, Report};
use ledgerline_bench::{Overrides, Workload, ledgerline::Cluster};
use ledgerline_local::{GeneratorShare, Shape, say};

use crate::bench::start_cluster;

const WORKLOAD: &str = include_str!("../../../workloads/demo.toml");
const FAULTS: [&str; 2] = ["8s:kill:decision-0", "13s:restart"];

const PLAN: &str = "\
Ledgerline demo: a ticket sale on twelve local processes, in under a minute.

Each checkout takes seats from one store, pays in a second and writes an order to a third,
all or nothing. Half of the buyers name their seats. The rest ask for the best together, and
some of those let their hold lapse. A thousand arrive each second, and every three seconds 500
more race for 100 seats. Midway, a leading coordinator is killed with commits in flight.
Then an audit compares the three stores with what every buyer was told, kills every node,
and compares again.
";

const NEXT: &str = "\
Next:
  ledgerline dev --dir dev-cluster   a cluster that stays up, for the README's first transaction
  ledgerline demo --details          this again, with every figure";

/// Start a small cluster, run an on-sale with a race, kill a leader midway, and audit it all
#[derive(clap::Args)]
pub struct Args {
    /// Print the benchmark's whole report
    #[arg(long)]
    details: bool,
    /// Also write the report as one HTML file, with charts
    #[arg(long, value_name = "OUT")]
    html: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    say!("{PLAN}");
    let overrides = Overrides::default();
    let workload = Workload::parse(WORKLOAD, &overrides)?;
    let faults = FAULTS.into_iter().map(str::parse).collect::<Result<_>>()?;
    let generator = GeneratorShare::Threads(1);
    let local = start_cluster(&std::env::current_exe()?, &Shape::Small, generator, None, false)?;
    // The first member leads, and is the one that is killed.
    let coordinator = local.topology().decision_groups()[0].members[1];
    say!("While it runs, watch it in the console: {}\n", local.url(coordinator));
    let report = Cluster::ours(&local, faults).bench("demo.toml".into(), workload, overrides)?;
    if args.details || !report.passed() {
        return report.publish(None, args.html.as_deref());
    }
    say!("\n{}\n\n{NEXT}", story(&report));
    let write =
        |path| fs::write(path, report.to_html()).with_context(|| format!("writing {path:?}"));
    args.html.as_ref().map_or(Ok(()), write)
}

/// What happened in a run whose audit has passed, for someone who has never seen a report.
fn story(report: &Report) -> String {
    let sale = report.phases.last().expect("the warm-up is followed by the sale");
    let waits = &sale.waits;
    let (bought, taken, funds, gave_up) = (waits.bought, waits.taken, waits.funds, waits.gave_up);
    let [median, p99] = [&waits.p50_ms, &waits.p99_ms].map(|by| wait(by[&Class::Bought]));
    let killed = report.faults.first().expect("a leader was killed").at_s - sale.start_s;
    let around = waits.seconds.iter().skip((killed - 0.5) as usize).take(3);
    let longest = wait(around.filter_map(|second| second.service_p99_ms).reduce(f64::max));
    let faults =
        report.faults.iter().map(|it| format!("\n         At {:.0} s: {}.", it.at_s, it.what));
    let (seconds, faults) = (sale.length_s, faults.collect::<String>());
    format!(
        "\
Sold     {bought} checkouts in {seconds} s. {taken} found their seats taken, {funds} lacked the money, and
         {gave_up} went unanswered.
Waits    Half of the purchases took at most {median}, and 99 in 100 at most {p99}.
Failure  In the worst second around the leader's death, 99 in 100 waits were at most {longest}.{faults}
Proof    Audit passed, and again after every node was killed: no seat was sold twice, no payment
         was lost, and the three stores agree with what every buyer was told."
    )
}

fn wait(ms: Option<f64>) -> String {
    match ms {
        None => "an unknown time".into(),
        Some(INFINITE_MS) => "for ever".into(),
        Some(ms) => format!("{ms:.1} ms"),
    }
}
