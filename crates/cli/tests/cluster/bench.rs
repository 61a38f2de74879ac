//! The `bench` and `demo` commands. These check audits and reports, never speed.

use std::process::{Command, Stdio};
use std::{fs, path::Path, thread, time::Duration};

use ledgerline_model::status::Work;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{BINARY, Cluster, until};

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");

/// Runs a command that must succeed, in a directory that it also uses for temporary files.
fn succeed(dir: &Path, arguments: &[&str]) -> String {
    let mut command = Command::new(BINARY);
    let output = command.args(arguments).current_dir(dir).env("TMPDIR", dir).output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{stderr}\n{stdout}");
    stdout
}

fn bench(arguments: &[&str]) -> Value {
    let dir = TempDir::new().unwrap();
    succeed(
        dir.path(),
        &[&["bench", "--json", "out.json", "--html", "out.html"], arguments].concat(),
    );
    assert!(fs::read_to_string(dir.path().join("out.html")).unwrap().contains("<polyline"));
    let report: Value =
        serde_json::from_slice(&fs::read(dir.path().join("out.json")).unwrap()).unwrap();
    assert_eq!(report["audit"], "passed");
    report
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or_else(|| panic!("not a number: {value}"))
}

#[test]
fn the_smoke_workload_passes_both_audits_and_reports_every_kind_of_visitor() {
    let report = bench(&[SMOKE, "--shape", "small"]);
    assert_eq!(report["audits"][1]["after_restart"], true);
    assert!(
        number(&report["audits"][1]["unsold_seats_tried"])
            + number(&report["audits"][0]["unsold_seats_tried"])
            > 0.0
    );

    let (warmup, timed) = (&report["phases"][0], &report["phases"][1]);
    assert_eq!((&warmup["warmup"], &timed["warmup"]), (&true.into(), &false.into()));
    assert_eq!(warmup["p99_ms"].get("racers"), Some(&Value::Null));
    assert_eq!(timed["count"]["racers"], 100);
    assert_eq!(timed["gave_up"], 0);
    assert!(timed["oldest_lock_ms"].is_u64() && timed["elections"].is_u64());
    for key in ["bought_per_s", "taken", "funds", "worst_second_p99_ms", "generator_late_p99_ms"] {
        assert!(number(&timed[key]) > 0.0, "{key}");
    }
    for class in ["bought", "refused", "racers", "non_racers", "interactive", "reads", "refunds"] {
        assert!(number(&timed["p99_ms"][class]) > 0.0, "{class}");
    }
    for key in [
        "/per_checkout/servers_cpu_us",
        "/per_checkout/generator_cpu_us",
        "/inside/longest_turn/ms",
    ] {
        assert!(number(timed.pointer(key).unwrap()) > 0.0, "{key}");
    }
    assert_eq!(report["recovery"], Value::Null);
}

#[test]
fn the_loss_of_a_majority_is_timed_and_the_summary_fits_the_end_of_a_log() {
    let workload = "accounts = 500\nevents = 1\nga_events = 1\nthink_ms = 20\n".to_owned()
        + &"[[phase]]\nseconds = 1\nrate = 300\nreads = 5\n".repeat(5);
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("counter.toml"), workload).unwrap();
    let arguments = "bench counter.toml --shape small --json out.json --set interactive_share=0.1 \
        --read-scale 4 --fault 1s:kill-majority:seats-0 --fault 3s:restart";
    let printed = succeed(dir.path(), &arguments.split_whitespace().collect::<Vec<_>>());
    let summary = &printed[printed.find("Summary").unwrap()..];
    assert!(summary.len() < 1_500 && summary.contains("Audit passed"), "{summary}");

    let report: Value =
        serde_json::from_slice(&fs::read(dir.path().join("out.json")).unwrap()).unwrap();
    assert_eq!(report["faults"].as_array().unwrap().len(), 4, "{}", report["faults"]);
    assert_eq!(report["recovery"]["from_s"], report["faults"][3]["at_s"]);
    let phases = report["phases"].as_array().unwrap();
    assert!(phases.iter().any(|phase| number(&phase["count"]["conflicts"]) > 0.0));
}

#[test]
fn a_sold_out_counter_is_audited_through_a_pause_and_a_lost_disk() {
    let workload = "accounts = 500\nbalance = 400\nevents = 3\nblocks = 2\nblock_seats = 40\n\
        ga_events = 1\nevent_skew = 3.0\nsellout = 'stay'\nparty = [1, 1, 1]\nrefund_share = 0.8\n\
        duplicate_share = 0.05\n[[phase]]\nseconds = 6\nrate = 400\nreads = 20";
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("stay.toml");
    fs::write(&file, workload).unwrap();
    let faults = ["1s:kill:busiest", "2s:restart-empty", "3s:pause:decision-1", "5s:resume"];
    let faults = faults.map(|fault| ["--fault", fault]).concat();
    let report = bench(&[&[file.to_str().unwrap(), "--shape", "small"], &faults[..]].concat());

    assert_eq!(report["faults"].as_array().unwrap().len(), 4, "{}", report["faults"]);
    assert!(report["faults"][0]["what"].as_str().unwrap().contains("seats-0"));
    let phase = &report["phases"][0];
    assert!(number(&phase["elections"]) >= 2.0, "two leaders were lost");
    assert!(number(&phase["taken"]) > number(&phase["bought"]));
}

#[tokio::test]
async fn runs_share_a_cluster_and_parts_share_a_run() {
    let cluster = Cluster::small().await;
    let file = cluster.cluster_file();
    let run =
        |more: &[&str]| bench(&[&[SMOKE, "--cluster", file.to_str().unwrap()], more].concat());
    let [whole, _, first, second] = thread::scope(|scope| {
        let part = |part| vec!["--run", "split", "--part", part];
        let runs = [vec![], vec!["--time-scale", "0.2"], part("1/2"), part("2/2")];
        runs.map(|more| scope.spawn(move || run(&more))).map(|run| run.join().unwrap())
    });

    assert_eq!(first["machines"].as_array().unwrap().len(), 2);
    assert_eq!(first["phases"][1]["seconds"], second["phases"][1]["seconds"]);
    assert_eq!(first["phases"][1]["count"]["racers"], 100);
    let reads = |report: &Value| number(&report["phases"][1]["count"]["reads"]);
    assert!((0.75..1.33).contains(&(reads(&first) / reads(&whole))));
}

#[test]
fn the_demo_kills_a_leader_passes_its_audit_and_leaves_nothing_behind() {
    let dir = TempDir::new().unwrap();
    let printed = succeed(dir.path(), &["demo"]);
    assert!(
        printed.contains("the leader of decision-0") && printed.contains("Audit passed"),
        "{printed}"
    );
    assert!(!printed.contains("BY ITSELF"), "{printed}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn many_small_clients_and_impolite_ones_pass_the_audit() {
    for manners in ["window", "retry", "http", "batch"] {
        let callers = ["--clients", "3", "--manners", manners];
        let report = bench(&[&[SMOKE, "--shape", "small"], &callers[..]].concat());
        assert!(number(&report["phases"][1]["bought_per_s"]) > 0.0);
        assert!(number(&report["phases"][1]["p99_ms"]["refunds"]) > 0.0);
    }
}

#[tokio::test]
async fn a_generator_that_is_far_behind_drops_visitors_and_says_that_it_did() {
    let cluster = Cluster::start("groups=1").await;
    let [workload, report] = ["late.toml", "late.json"].map(|name| cluster.dir().join(name));
    fs::write(&workload, "accounts = 100\n[[phase]]\nseconds = 12\nrate = 100\n").unwrap();
    let mut command = Command::new(BINARY);
    command.arg("bench").arg(workload).arg("--json").arg(&report).stdout(Stdio::null());
    let mut bench = command.arg("--cluster").arg(cluster.cluster_file()).spawn().unwrap();
    until("the sale to begin", async || {
        let replicas = cluster.replicas(cluster.group("decision-0")).await;
        let mut works = replicas.iter().flatten().map(|replica| &replica.work);
        works.any(|work| matches!(work, Work::Decision(stats) if stats.committed > 30))
    })
    .await;
    kill_process(Pid::from_child(&bench), Signal::STOP).unwrap();
    thread::sleep(Duration::from_secs(7));
    kill_process(Pid::from_child(&bench), Signal::CONT).unwrap();
    assert!(bench.wait().unwrap().success());

    let report: Value = serde_json::from_slice(&fs::read(report).unwrap()).unwrap();
    let phase = &report["phases"][0];
    assert!(number(&phase["gave_up"]) > 0.0, "it sent visitors whose time was nearly up");
    assert!(number(&phase["unsent"]) > 0.0);
}
