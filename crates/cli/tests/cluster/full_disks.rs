//! Real file systems that fill up. They are mounted in a namespace that only this test sees.

use std::path::{Path, PathBuf};
use std::{env, fs, process::Command};

use ledgerline_client::Verdict;
use ledgerline_model::{NodeId, Op, Reason};
use serde_json::json;

use crate::harness::{Cluster, eventually, exists, orders, skip, until};

const DISK_MIB: u64 = 200;
const IS_INSIDE: &str = "LEDGERLINE_TEST_HAS_OWN_MOUNTS";

/// Returns true in a copy of the test that may mount. Otherwise it runs such a copy, if the system
/// lets a user have namespaces.
fn has_own_mounts(test: &str) -> bool {
    if env::var_os(IS_INSIDE).is_some() {
        return true;
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--mount"]);
        command
    };
    let scratch = tempfile::tempdir().unwrap();
    let trial = unshare().args(["mount", "-t", "tmpfs", "none"]).arg(scratch.path()).output();
    if !trial.is_ok_and(|trial| trial.status.success()) {
        skip(test, "`unshare` cannot mount a file system here");
        return false;
    }
    let mut copy = unshare();
    copy.arg(env::current_exe().unwrap()).args(["--exact", test]).env(IS_INSIDE, "1");
    copy.env("TMPDIR", scratch.path()).env("LEDGERLINE_RUNTIME_DIR", scratch.path());
    let output = copy.output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && printed.contains("1 passed"), "{printed}");
    false
}

/// A node's data directory, on a small file system of its own.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn under(cluster: &Cluster, node: NodeId) -> Self {
        let run = |command: &mut Command| assert!(command.status().unwrap().success());
        let (path, old) = (cluster.data_dir(node), cluster.data_dir(node).with_extension("old"));
        cluster.kill(node);
        fs::rename(&path, &old).unwrap();
        fs::create_dir(&path).unwrap();
        let size = format!("size={DISK_MIB}m");
        run(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "none"]).arg(&path));
        run(Command::new("cp").arg("-R").arg(old.join(".")).arg(&path));
        cluster.start_node(node).unwrap();
        Self(path)
    }

    /// With a file that is not the node's.
    fn fill_to(&self, percent: u64) {
        let filler = fs::File::create(self.0.join("filler")).unwrap();
        let to_leave = (DISK_MIB << 20) * (100 - percent) / 100;
        while let wanted @ 1.. = free_bytes(&self.0).saturating_sub(to_leave) {
            match rustix::fs::fallocate(&filler, rustix::fs::FallocateFlags::empty(), 0, wanted) {
                // The node has taken some of that room in the meantime.
                Err(rustix::io::Errno::NOSPC) => {}
                result => return result.unwrap(),
            }
        }
    }
}

fn free_bytes(path: &Path) -> u64 {
    let space = rustix::fs::statvfs(path).unwrap();
    space.f_bavail * space.f_frsize
}

/// An order of about this size, which hardly compresses.
fn order(key: usize, bytes: usize) -> Vec<Op> {
    let text: String = std::iter::repeat_with(fastrand::alphanumeric).take(bytes).collect();
    vec![orders().put("ann", key.to_string(), json!(text)).into()]
}

#[tokio::test]
async fn disks_fill_writes_are_refused_and_all_recovers_without_an_exit() {
    if !has_own_mounts("full_disks::disks_fill_writes_are_refused_and_all_recovers_without_an_exit")
    {
        return;
    }
    let cluster = Cluster::small().await;
    let shard = cluster.group("orders-0");
    let nodes = shard.members.three();
    let disks = nodes.map(|node| SmallDisk::under(&cluster, node));
    cluster.wait_ready().unwrap();
    cluster.open_accounts([]).await;
    let pids = nodes.map(|node| cluster.pid(node));
    let try_order = async |key, bytes| cluster.client.commit(order(key, bytes)).await.unwrap();
    let is_committed = |verdict| matches!(verdict, Verdict::Committed(_));

    disks.iter().for_each(|disk| disk.fill_to(85));
    cluster.commit(order(0, 100)).await;

    disks.iter().for_each(|disk| disk.fill_to(97));
    let reason = eventually("a refusal", async || match try_order(1, 100).await {
        Verdict::Aborted { reason, .. } => Some(reason),
        _ => None,
    });
    assert_eq!(reason.await, Reason::DiskFull);
    assert!(exists(&cluster.get(orders().get("ann", "0")).await));

    // The two others go on, and the first, which leads if it can, runs out of room altogether.
    disks.iter().for_each(|disk| disk.fill_to(0));
    disks[0].fill_to(100);
    let mut key = 2;
    until("a write to wait for room", async || {
        key += usize::from(is_committed(try_order(key, 200_000).await));
        fs::read_to_string(cluster.log_file(nodes[0])).unwrap().contains("waits until the disk")
    })
    .await;
    until("the others to commit", async || is_committed(try_order(key, 100).await)).await;

    disks[0].fill_to(0);
    cluster.assert_replicas_equal().await;
    assert!(nodes.iter().all(|node| cluster.running().contains(node)));
    assert_eq!(nodes.map(|node| cluster.pid(node)), pids);
}

#[tokio::test]
async fn a_flipped_bit_is_repaired_on_a_disk_that_is_four_fifths_full() {
    if !has_own_mounts("full_disks::a_flipped_bit_is_repaired_on_a_disk_that_is_four_fifths_full") {
        return;
    }
    let cluster = Cluster::small().await;
    let shard = cluster.group("orders-0");
    let node = shard.members.three()[2];
    let disk = SmallDisk::under(&cluster, node);
    cluster.wait_ready().unwrap();
    cluster.open_accounts([]).await;
    let storage = async || cluster.replica(shard, node).await.map(|it| it.storage);
    let mut key = 0;
    // A second table would not fit in the fifth that stays free.
    while storage().await.is_none_or(|it| it.table_disk_bytes < (DISK_MIB << 20) / 4) {
        cluster.commit(order(key, 200_000)).await;
        key += 1;
    }

    cluster.kill(node);
    disk.fill_to(80);
    let files = fs::read_dir(disk.0.join(&shard.name)).unwrap().map(|it| it.unwrap().path());
    for path in files.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("run-"))
    {
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().take(1).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
    cluster.start_node(node).unwrap();
    let pid = cluster.pid(node);

    // The damage is in a block that nobody asks for, so it takes a digest or a scrub to meet it.
    until("a repair", async || {
        let _ = cluster.client.node(node).digest(shard.id).await;
        storage().await.is_some_and(|it| it.snapshots_installed > 0 && it.set_aside_bytes == 0)
    })
    .await;
    cluster.assert_replicas_equal().await;
    assert_eq!(cluster.pid(node), pid);
}
