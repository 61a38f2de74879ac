//! Backups and archives that are taken during sales and faults, and the clusters that are restored from them.

use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{fs, io::BufRead, io::BufReader, time::Duration, time::SystemTime};

use futures_util::future::join_all;
use ledgerline_client::{Error, Verdict};
use ledgerline_local::{LocalCluster, Shape};
use ledgerline_model::access::{Grant, Permission};
use ledgerline_model::{Date, Rejection, Timestamp, Transaction, TxnId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::*;
use crate::sales::{Load, Record, audit, checkout, traces};

/// It is killed when it is dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn ledgerline(words: &str, paths: &[&Path]) -> Command {
    let (mut command, mut paths) = (Command::new(BINARY), paths.iter());
    for word in words.split(' ') {
        command.arg(if word == "{}" { paths.next().unwrap() } else { Path::new(word) });
    }
    command
}

/// What it printed, or else its complaint.
pub fn outcome(command: &mut Command) -> Result<String, String> {
    let output = tokio::task::block_in_place(|| command.output()).unwrap();
    let [out, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(out) } else { Err(error) }
}

pub fn archiver(cluster: &Cluster, place: &Path) -> Running {
    let mut command = ledgerline("archive --cluster {} --to {}", &[&cluster.cluster_file(), place]);
    let mut archiver = Running(command.stdout(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(archiver.0.stdout.take().unwrap()).lines();
    assert!(tokio::task::block_in_place(|| lines.next()).unwrap().unwrap().starts_with("ready"));
    archiver
}

fn timestamp_in(text: &str) -> Timestamp {
    text.split_whitespace().find_map(|word| word.parse().ok()).unwrap()
}

/// Stops the load, and gives each record its final verdict.
pub async fn settle(cluster: &Cluster, load: Load) -> Vec<Record> {
    let mut records = load.stop().await;
    for record in records.iter_mut().filter(|it| it.verdict.outcome().is_none()) {
        record.verdict = cluster.client.resolve(record.id).await.unwrap().into();
    }
    records
}

/// The cluster has the sales up to the timestamp, whole, and no part of a later one. Returns those.
async fn audit_restored(
    cluster: &Cluster,
    records: Vec<Record>,
    through: Timestamp,
) -> Vec<Record> {
    let sales = records.into_iter().filter(|it| matches!(it.verdict, Verdict::Committed(_)));
    let (kept, undone): (Vec<_>, Vec<_>) =
        sales.partition(|it| matches!(it.verdict, Verdict::Committed(at) if at <= through));
    assert!(audit(cluster, &kept).await >= 500 && !undone.is_empty());
    assert!(
        !cluster.read_all(undone.iter().flat_map(|it| traces(it.sale))).await.iter().any(exists)
    );
    for answer in
        join_all(undone.iter().rev().take(200).map(|it| cluster.client.resolve(it.id))).await
    {
        assert_eq!(answer, Err(Error::Rejected(Rejection::IdExpired)));
    }
    let resent = Transaction { id: undone[0].id, ops: checkout(undone[0].sale), basis: None };
    assert_eq!(cluster.client.commit(resent).await, Err(Rejection::IdExpired));
    let again = cluster.commit(checkout(undone[0].sale)).await;
    assert!(undone.iter().all(|it| committed(it.verdict) < again));
    cluster.assert_replicas_equal().await;
    undone
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_outlasts_killed_leaders_and_archivers_and_restores_one_instant() {
    let (cluster, dir) = (Cluster::secure().await, tempfile::tempdir().unwrap());
    let [place, restored] = ["archive", "restored"].map(|it| dir.path().join(it));
    let grant = |app: &str| Grant { app: app.into(), permissions: vec![Permission::Monitor] };
    cluster.client.create_token(&grant("kept")).await.unwrap();
    let (_, leaked) = cluster.client.create_token(&grant("leaked")).await.unwrap();
    let load = Load::start(&cluster).await;
    for group in ["decision-0", "payments-0", "catalog"] {
        let archiver = archiver(&cluster, &place);
        let [leader, ..] = cluster.roles(cluster.group(group)).await;
        cluster.kill(leader);
        load.sell(500).await;
        drop(archiver);
        cluster.start_node(leader).unwrap();
        cluster.wait_ready().unwrap();
    }
    let through = cluster.commit(vec![seats().put("mark", "1", "").into()]).await;
    cluster.client.revoke_token(&leaked).await.unwrap();
    load.sell(500).await;
    let (records, unsent) = (settle(&cluster, load).await, TxnId::generate());
    drop(archiver(&cluster, &place));
    let ahead = TxnId::generate_at(unsent.unix_ms() + 600_000);
    let unarchived =
        Transaction { id: ahead, ops: vec![seats().put("mark", "2", "").into()], basis: None };
    committed(cluster.client.commit(unarchived.clone()).await.unwrap());
    drop(cluster);

    let verified = outcome(&mut ledgerline("archive verify {}", &[&place])).unwrap();
    assert_eq!(verified.matches("  from ").count(), 1, "the log has a gap: {verified}");
    let restore = format!("restore --from {{}} --dir {{}} --at {through}");
    outcome(&mut ledgerline(&restore, &[&place, &restored])).unwrap();
    let cluster = Cluster::in_directory(&restored).await;
    let undone = audit_restored(&cluster, records, through).await;
    assert_eq!(cluster.client.resolve(unsent).await, Err(Rejection::IdExpired.into()));
    for _ in 0..2 {
        assert_eq!(cluster.client.resolve(ahead).await, Err(Rejection::IdExpired.into()));
        assert_eq!(cluster.client.commit(unarchived.clone()).await, Err(Rejection::IdExpired));
    }
    // A fast clock may have given the old cluster an id of this date too.
    let come = Transaction { id: TxnId::generate(), ..unarchived.clone() };
    assert_eq!(cluster.client.resolve(come.id).await, Err(Rejection::IdExpired.into()));
    assert_eq!(cluster.client.commit(come).await, Err(Rejection::IdExpired));
    let new = Transaction { id: TxnId::generate(), ..unarchived };
    let at = committed(cluster.client.commit(new.clone()).await.unwrap());
    assert_eq!(committed(cluster.client.resolve(new.id).await.unwrap().into()), at);
    let listed = fs::read_to_string(restored.join("undone.jsonl")).unwrap();
    assert_eq!(listed.lines().count(), undone.len());
    let first: Value = serde_json::from_str(listed.lines().next().unwrap()).unwrap();
    assert_eq!(first["ops"][1]["to"], "gala");
    let tokens = json!(cluster.client.tokens().await.unwrap()).to_string();
    assert!(tokens.contains("kept") && !tokens.contains("leaked"), "{tokens}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_date_is_restored_and_a_damaged_cut_or_foreign_file_is_refused_by_its_name() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    let [place, other, restored] = ["archive", "other", "restored"].map(|it| dir.path().join(it));
    let put = async |value| cluster.commit(vec![seats().put("A", "1", value).into()]).await;
    put("in the base").await;
    let running = archiver(&cluster, &place);
    put("in the log").await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let date = Date::from(SystemTime::now() - Duration::from_millis(500));
    put("a mistake").await;
    drop((running, archiver(&cluster, &place), archiver(&cluster, &other), cluster));

    let restore = format!("restore --from {{}} --dir {{}} --at {date}");
    let last_in =
        |it: PathBuf| files_in(&it).filter(|it| !it.to_string_lossy().contains('#')).max().unwrap();
    let files = ["log", "bases", "runs/000000"].map(|it| last_in(place.join(it)));
    for file in files.into_iter().chain([place.join("head")]) {
        let name = file.strip_prefix(&place).unwrap().to_str().unwrap();
        let (whole, foreign) = (fs::read(&file).unwrap(), fs::read(other.join(name)).ok());
        let flipped = [&[whole[0] ^ 1], &whole[1..]].concat();
        for content in [Some(flipped), Some(whole[..whole.len() / 2].into()), foreign, None] {
            content.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
            for words in ["archive verify {}", &restore] {
                let complaint = outcome(&mut ledgerline(words, &[&place, &restored])).unwrap_err();
                assert!(complaint.contains(name) && !restored.join("data").exists(), "{complaint}");
            }
            fs::write(&file, &whole).unwrap();
        }
    }
    outcome(&mut ledgerline(&restore, &[&place, &restored])).unwrap();
    let cluster = Cluster::in_directory(&restored).await;
    assert_eq!(text(&cluster.get(seats().get("A", "1")).await), Some("in the log"));
    let backup = cluster.run(&["backup", "--to", place.to_str().unwrap()]).unwrap_err();
    assert!(backup.to_string().contains("this archive is of cluster"), "{backup}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_stays_revoked_though_a_restore_does_without_earlier_log() {
    let (cluster, dir) = (Cluster::secure().await, tempfile::tempdir().unwrap());
    let [place, restored] = ["archive", "restored"].map(|it| dir.path().join(it));
    let mut tokens = Vec::new();
    for app in ["kept", "leaked-before-a-base", "leaked-after-it"] {
        let grant = Grant { app: app.into(), permissions: vec![Permission::Monitor] };
        tokens.push(cluster.client.create_token(&grant).await.unwrap().1);
    }
    back_up(&cluster, &place);
    let lost = format!("log/{:012}", files_in(&place.join("log")).count() + 1);
    cluster.client.revoke_token(&tokens[1]).await.unwrap();
    (0..2).for_each(|_| back_up(&cluster, &place));
    cluster.client.revoke_token(&tokens[2]).await.unwrap();
    drop((archiver(&cluster, &place), cluster));
    fs::remove_file(place.join(&lost)).unwrap();
    let restore = format!("restore --from {{}} --dir {{}} --without {lost}");
    outcome(&mut ledgerline(&restore, &[&place, &restored])).unwrap();
    let cluster = Cluster::in_directory(&restored).await;
    let tokens = json!(cluster.client.tokens().await.unwrap()).to_string();
    assert!(tokens.contains("kept") && !tokens.contains("leaked"), "{tokens}");
    // As from another restore, which drew later terms.
    let refusal = cluster.run(&["changes", "--after", "f000000000000000"]).unwrap_err();
    assert!(!refusal.to_string().contains("not been issued"), "{refusal}");
}

fn files_in(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).unwrap().map(|it| it.unwrap().path())
}

fn prune(place: &Path) -> Result<String, String> {
    outcome(&mut ledgerline("archive prune {} --before 2999-01-01T00:00:00Z", &[place]))
}

pub fn back_up(cluster: &Cluster, place: &Path) {
    outcome(&mut ledgerline("backup --cluster {} --to {}", &[&cluster.cluster_file(), place]))
        .unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_date_before_the_archive_is_refused_and_undone_commits_are_as_in_the_feed() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    let [place, restored] = ["archive", "restored"].map(|it| dir.path().join(it));
    let date = Date::from(SystemTime::now());
    cluster.commit(vec![seats().put("A", "1", "a mistake").into()]).await;
    // The base is then complete before the first second that the archive has.
    let into_second_ms = Date::from(SystemTime::now()).0 % 1_000;
    tokio::time::sleep(Duration::from_millis(1_100 - into_second_ms)).await;
    let running = archiver(&cluster, &place);
    let mark = cluster.commit(vec![seats().put("mark", "1", "").into()]).await;
    let lapse = vec![seats().delete("A", "1").into()];
    cluster.commit(vec![seats().set_timer("carts", "1", Duration::from_secs(600), lapse)]).await;
    cluster.commit(vec![seats().cancel_timer("carts", "1")]).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let feed = cluster.run(&["changes", "--after", &mark.to_string()]).unwrap();
    drop((running, archiver(&cluster, &place), cluster));

    let restore = |at: String| {
        outcome(ledgerline("restore --from {} --dir {} --at", &[&place, &restored]).arg(at))
    };
    let complaint = restore(date.to_string()).unwrap_err();
    assert!(complaint.contains("does not reach that date"), "{complaint}");
    restore(mark.to_string()).unwrap();
    let postponed = feed.replace(r#""after_ms":600000,"#, r#""after_ms":100000600000,"#);
    assert_eq!(fs::read_to_string(restored.join("undone.jsonl")).unwrap().trim(), postponed.trim());
    assert_ne!(postponed, feed);
    assert_eq!(feed.lines().count(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_depends_on_no_damaged_file_of_an_earlier_one() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    cluster.commit(vec![seats().put("A", "1", "sold").into()]).await;
    for harm in ["damaged runs", "missing runs", "damaged bases", "interrupted"] {
        let (place, restored) = (dir.path().join(harm), dir.path().join(format!("from {harm}")));
        back_up(&cluster, &place);
        let directory = if harm.ends_with("bases") { "bases" } else { "runs/000000" };
        for file in files_in(&place.join(directory)) {
            match harm {
                "missing runs" => fs::remove_file(file).unwrap(),
                _ => fs::write(file, "damaged").unwrap(),
            }
        }
        if harm == "interrupted" {
            fs::remove_file(place.join("bases/000000")).unwrap();
            fs::remove_file(place.join("head")).unwrap();
        }
        back_up(&cluster, &place);
        outcome(&mut ledgerline("restore --from {} --dir {}", &[&place, &restored])).unwrap();
        prune(&place).unwrap();
        outcome(&mut ledgerline("archive verify {}", &[&place])).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pruning_keeps_the_last_whole_base_and_a_restore_can_do_without_damaged_files() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    let [place, restored] = ["archive", "restored"].map(|it| dir.path().join(it));
    back_up(&cluster, &place);
    cluster.commit(vec![seats().put("A", "1", "sold").into()]).await;
    back_up(&cluster, &place);
    drop(cluster);
    files_in(&place.join("runs/000001")).for_each(|it| fs::write(it, "damaged").unwrap());
    assert!(prune(&place).unwrap_err().contains("runs/000001/"));
    fs::write(place.join("head"), "damaged").unwrap();
    let restore = "restore --from {} --dir {} --without head --without bases/000001";
    outcome(&mut ledgerline(restore, &[&place, &restored])).unwrap();
    assert!(!restored.join("unfinished-restore").exists() && restored.join("data").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_can_do_without_a_broken_identity_and_a_backup_mends_it() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    let [place, other] = ["archive", "other"].map(|it| dir.path().join(it));
    [&place, &other].into_iter().for_each(|it| back_up(&cluster, it));
    let restore = |options: &str| {
        let (words, to) = (format!("restore --from {{}} --dir {{}}{options}"), tempfile::tempdir());
        outcome(&mut ledgerline(&words, &[&place, to.as_ref().unwrap().path()]))
    };
    let verify = || outcome(&mut ledgerline("archive verify {}", &[&place]));
    let file = place.join("identity");
    for content in [fs::read(other.join("identity")).ok(), None, Some(b"damaged".into())] {
        content.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
        assert!(restore("").unwrap_err().contains("identity"));
        restore(" --without identity").unwrap();
    }
    back_up(&cluster, &place);
    fs::write(place.join("layouts/identity"), "damaged").unwrap();
    assert!(verify().unwrap_err().contains("layouts/identity"));
    back_up(&cluster, &place);
    verify().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_can_do_without_a_broken_layout_and_its_copy_mends_it() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    let place = dir.path().join("archive");
    cluster.commit(vec![seats().put("A", "1", "sold").into()]).await;
    back_up(&cluster, &place);
    drop(cluster);
    let name = format!("layouts/{}", ledgerline_model::Timestamp::default());
    let (file, copy) = (place.join(&name), place.join(format!("{name}.copy")));
    let restore = |to: &str, options: &str| {
        let words = format!("restore --from {{}} --dir {{}}{options}");
        outcome(&mut ledgerline(&words, &[&place, &dir.path().join(to)]))
    };
    for (to, content) in [("first", Some("damaged")), ("second", None)] {
        content.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
        assert!(restore(to, "").unwrap_err().contains(&name));
        restore(to, &format!(" --without {name}")).unwrap();
    }
    let cluster = Cluster::in_directory(&dir.path().join("second")).await;
    assert_eq!(text(&cluster.get(seats().get("A", "1")).await), Some("sold"));

    let verify = || outcome(&mut ledgerline("archive verify {}", &[&place]));
    fs::copy(&copy, &file).unwrap();
    verify().unwrap();
    fs::write(&copy, "damaged").unwrap();
    assert!(verify().unwrap_err().contains(".copy is damaged"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_refuses_the_directory_from_another_restore_into_the_same_file() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    let [place, first, second] = ["archive", "first", "second"].map(|it| dir.path().join(it));
    back_up(&cluster, &place);
    drop(cluster);
    outcome(&mut ledgerline("restore --from {} --dir {}", &[&place, &first])).unwrap();
    let file = first.join("cluster.toml");
    let again = || {
        outcome(&mut ledgerline("restore --from {} --dir {} --into {}", &[&place, &second, &file]))
    };
    let marked = fs::read_to_string(&file).unwrap();
    assert!(again().unwrap_err().contains("belongs to an earlier restore"));
    assert_eq!(fs::read_to_string(&file).unwrap(), marked);

    fs::write(&file, marked.replace("\nrestore = ", "\n# ")).unwrap();
    again().unwrap();
    let started = LocalCluster::start(BINARY.as_ref(), Some(&first), &Shape::Small);
    let refusal = started.map(drop).unwrap_err().to_string();
    assert!(refusal.contains("cluster layout"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_that_was_secured_after_its_first_backup_is_restored_as_a_secure_one() {
    let dir = tempfile::tempdir().unwrap();
    let [old, place, early, late] =
        ["old", "archive", "early", "late"].map(|it| dir.path().join(it));
    let restore = |to| ledgerline("restore --from {} --dir {}", &[&place, to]);
    back_up(&Cluster::in_directory(&old).await, &place);
    outcome(&mut restore(&early)).unwrap();
    outcome(&mut ledgerline("rekey --cluster {}", &[&old.join("cluster.toml")])).unwrap();
    back_up(&Cluster::in_directory(&old).await, &place);

    let insecure = early.join("cluster.toml");
    let unmarked = fs::read_to_string(&insecure).unwrap().replace("\nrestore = ", "\n# ");
    fs::write(&insecure, unmarked).unwrap();
    assert!(outcome(restore(&late).arg("--into").arg(&insecure)).unwrap_err().contains("rekey"));
    outcome(&mut restore(&late)).unwrap();
    assert!(fs::read_to_string(late.join("cluster.toml")).unwrap().contains("[security]"));

    let mut release = ledgerline("archive release --cluster {} --to {}", &[&insecure, &place]);
    assert!(outcome(&mut release).unwrap_err().contains("this archive is of cluster"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archiver_that_was_paused_while_its_next_numbers_were_pruned_finds_the_real_end() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    let [place, restored] = ["archive", "restored"].map(|it| dir.path().join(it));
    let mut paused = archiver(&cluster, &place);
    let pid = Pid::from_child(&paused.0);
    kill_process(pid, Signal::STOP).unwrap();
    let old_head = fs::read(place.join("head")).unwrap();
    (0..4).for_each(|_| back_up(&cluster, &place));
    prune(&place).unwrap();
    cluster.commit(vec![seats().put("A", "1", "sold").into()]).await;
    kill_process(pid, Signal::TERM).unwrap();
    kill_process(pid, Signal::CONT).unwrap();
    assert!(paused.0.wait().unwrap().success());
    // On a busy machine the first may have had no time to catch up.
    drop((archiver(&cluster, &place), cluster));
    // As if it had been paused just before it wrote this.
    fs::write(place.join("head"), old_head).unwrap();

    let verified = outcome(&mut ledgerline("archive verify {}", &[&place])).unwrap();
    assert_eq!(verified.matches("  from ").count(), 1, "the log has a gap: {verified}");
    outcome(&mut ledgerline("restore --from {} --dir {}", &[&place, &restored])).unwrap();
    let cluster = Cluster::in_directory(&restored).await;
    assert_eq!(text(&cluster.get(seats().get("A", "1")).await), Some("sold"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_is_ahead_of_its_cluster_is_not_taken_to_have_its_commits() {
    let dir = tempfile::tempdir().unwrap();
    let [origin, home, place] = ["origin", "cluster", "archive"].map(|it| dir.path().join(it));
    // A restored cluster's timestamps are far above those of one that is formed anew from the same file.
    back_up(&Cluster::small().await, &origin);
    outcome(&mut ledgerline("restore --from {} --dir {}", &[&origin, &home])).unwrap();
    let cluster = Cluster::in_directory(&home).await;
    back_up(&cluster, &place);
    let witnesses = ledgerline_server::witness_directory(&cluster.topology().file().id).unwrap();
    drop(cluster);
    [home.join("data"), witnesses].into_iter().try_for_each(fs::remove_dir_all).unwrap();
    fs::write(home.join("unformed"), "").unwrap();
    let marked = fs::read_to_string(home.join("cluster.toml")).unwrap();
    fs::write(home.join("cluster.toml"), marked.replace("\nrestore =", "\n# restore =")).unwrap();
    let cluster = Cluster::in_directory(&home).await;
    // The nodes would not have formed with the mark, and the archive is named after it.
    fs::write(cluster.cluster_file(), marked).unwrap();
    let mut command = ledgerline("backup --cluster {} --to {}", &[&cluster.cluster_file(), &place]);
    let mut backup = Running(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(backup.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|it| it.unwrap().contains("of another history")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pruning_and_restoring_leave_the_users_own_files_alone() {
    let (cluster, dir) = (Cluster::small().await, tempfile::tempdir().unwrap());
    let place = dir.path();
    let own =
        ["log/0/shop.log", "log/1", "runs/1/results.csv", "runs/000000/a-b-c-d", "cluster.toml"];
    let content = fs::read_to_string(cluster.cluster_file()).unwrap();
    for path in own.map(|it| place.join(it)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, &content).unwrap();
    }
    (0..2).for_each(|_| back_up(&cluster, place));
    let unused = place.join("runs/000001/7-00000000000000ff-9-0");
    fs::create_dir_all(unused.parent().unwrap()).unwrap();
    fs::write(&unused, "of a failed try").unwrap();
    let abandoned = ["head#1", "log/000000000001#2", "runs/000001/7-00000000000000ff-9-0#1"];
    let others = ["notes#1", "log/1#1", "head#old", "head#01", "bases/000009#1"];
    for name in abandoned.iter().chain(&others) {
        let age = Duration::from_secs(if name.starts_with("bases") { 60 } else { 7_200 });
        fs::File::create(place.join(name)).unwrap().set_modified(SystemTime::now() - age).unwrap();
    }
    prune(place).unwrap();
    let is_there = |name: &&str| place.join(name).exists();
    assert!(others.iter().all(is_there) && !abandoned.iter().any(is_there));
    assert!(!unused.exists() && !place.join("log/000000000000").exists());
    let restore = |dir| outcome(&mut ledgerline("restore --from {} --dir {}", &[place, dir]));
    assert!(restore(place).unwrap_err().contains("cluster.toml would be replaced"));
    // As a restore `--into` that file leaves it, if it is interrupted.
    fs::create_dir(place.join("unfinished-restore")).unwrap();
    assert!(restore(place).unwrap_err().contains("cluster.toml would be replaced"));
    for name in own {
        assert!(fs::read_to_string(place.join(name)).is_ok_and(|it| it == content), "{name}");
    }
    let others = ["undone.jsonl", "keys", "lock", "env"].map(|it| (place.join("in").join(it), it));
    for (dir, name) in &others {
        fs::create_dir_all(dir).unwrap();
        fs::write(dir.join(name), "mine").unwrap();
        assert!(restore(dir).unwrap_err().contains(&format!("{name} would be replaced")));
        assert_eq!(files_in(dir).count(), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backups_go_to_s3_during_sales_and_the_last_is_restored_after_pruning() {
    let dir = tempfile::tempdir().unwrap();
    let Some((_server, endpoint)) = start_s3(dir.path()).await else {
        return skip("backups to S3", "SeaweedFS's `weed` is not installed");
    };
    let with_s3 = |words: &str, paths: &[&Path]| {
        let mut command = ledgerline(words, paths);
        command.env_clear().envs(CREDENTIALS).env("AWS_ENDPOINT", &endpoint);
        outcome(&mut command)
    };
    let (cluster, restored) = (Cluster::small().await, dir.path().join("restored"));
    let load = Load::start(&cluster).await;
    let backup = || with_s3("backup --cluster {} --to s3://vault/shop", &[&cluster.cluster_file()]);
    let first = timestamp_in(&backup().unwrap());
    let acknowledged = cluster.commit(vec![seats().put("mark", "1", "").into()]).await;
    let through = timestamp_in(&backup().unwrap());
    assert!(through >= acknowledged);
    load.sell(500).await;
    let records = settle(&cluster, load).await;
    drop(cluster);

    with_s3("archive prune s3://vault/shop --before 2999-01-01T00:00:00Z", &[]).unwrap();
    let restore =
        |at| with_s3(&format!("restore --from s3://vault/shop --dir {{}} --at {at}"), &[&restored]);
    assert!(restore(first).unwrap_err().contains("does not reach"));
    restore(through).unwrap();
    audit_restored(&Cluster::in_directory(&restored).await, records, through).await;
}

const CREDENTIALS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "tester"), ("AWS_SECRET_ACCESS_KEY", "not-a-secret")];

/// A real server on loopback, with the bucket `vault`, and its address.
async fn start_s3(dir: &Path) -> Option<(Running, String)> {
    let mut command = Command::new("weed");
    command.args(["server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=."]);
    command.args(["-master.telemetry=false", "-s3.port.iceberg=0", "-master.peers=none"]);
    command.args(["-master.volumeSizeLimitMB=64", "-volume.max=32"]);
    let flags = ["s3", "master", "volume", "filer"]
        .map(|it| [".port", ".port.grpc"].map(|port| format!("-{it}{port}")));
    let free = |_| TcpListener::bind("127.0.0.1:0").unwrap();
    let ports = std::array::from_fn::<_, 8, _>(free).map(|it| it.local_addr().unwrap().port());
    command
        .args(flags.as_flattened().iter().zip(ports).map(|(flag, port)| format!("{flag}={port}")));
    let server = command.current_dir(dir).envs(CREDENTIALS).stderr(Stdio::null()).spawn().ok()?;
    let (server, bucket) =
        (Running(server), format!("http://127.0.0.1:{}/buckets/vault/", ports[6]));
    until("the S3 server", async || {
        TcpStream::connect(("127.0.0.1", ports[0])).is_ok()
            && ureq::post(&bucket).send_empty().is_ok()
    })
    .await;
    Some((server, format!("http://127.0.0.1:{}", ports[0])))
}
