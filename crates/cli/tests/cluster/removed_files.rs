//! Files and directories that a node needs again are removed or replaced while it runs.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{fs, os::unix::fs::FileExt};

use ledgerline_model::NodeId;
use ledgerline_model::status::Standing;

use crate::harness::*;

/// Ends with the test.
struct ByHand(Child);

impl ByHand {
    fn start(cluster: &Cluster, node: NodeId, command: &mut Command) -> Self {
        command.args(["node", "--exit-with-stdin", "--name", cluster.name(node), "--cluster"]);
        command.arg(cluster.cluster_file()).arg("--data-dir").arg(cluster.data_dir(node));
        Self(command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    }
}

impl Drop for ByHand {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A sound replica of the seats. Another is down, so after a reboot this one would not be sound again.
async fn replica_that_must_not_reboot(cluster: &Cluster) -> NodeId {
    let shard = cluster.group("seats-0");
    for node in shard.members {
        cluster.until_sound(shard, node).await;
    }
    cluster.kill(shard.members[2]);
    shard.members[1]
}

async fn standing_at_start(cluster: &Cluster, node: NodeId) -> Standing {
    let replica = async || cluster.replica(cluster.group("seats-0"), node).await;
    eventually("the node to start", replica).await.standing
}

fn witnesses(cluster: &Cluster) -> PathBuf {
    ledgerline_server::witness_directory(&cluster.topology().file().id).unwrap()
}

fn names_in(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names = Vec::from_iter(entries.map(|it| it.unwrap().file_name().display().to_string()));
    names.sort();
    names
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_is_no_reboot_though_the_runtime_directory_was_deleted_under_the_node() {
    let cluster = Cluster::small().await;
    let node = replica_that_must_not_reboot(&cluster).await;
    let delete = |round: u8| {
        // In one step, since the other nodes put their witnesses back too.
        let away = witnesses(&cluster).with_extension(round.to_string());
        fs::rename(witnesses(&cluster), &away).unwrap();
        fs::remove_dir_all(away).unwrap();
    };

    delete(1);
    let log = || fs::read_to_string(cluster.log_file(node)).unwrap();
    until("the witness to be back", async || log().contains("has been written again")).await;
    cluster.kill(node);
    cluster.start_node(node).unwrap();
    assert_eq!(standing_at_start(&cluster, node).await, Standing::Sound);

    delete(2);
    cluster.stop(node);
    cluster.start_node(node).unwrap();
    assert_eq!(standing_at_start(&cluster, node).await, Standing::Sound);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_keeps_to_its_runtime_directory_or_leaves_no_witness_there() {
    let cluster = Cluster::small().await;
    let node = replica_that_must_not_reboot(&cluster).await;
    cluster.kill(node);
    let start_with = |variable| {
        let mut command = Command::new(BINARY);
        command.env_remove("LEDGERLINE_RUNTIME_DIR").env(variable, cluster.dir().join("other"));
        ByHand::start(&cluster, node, &mut command)
    };

    let from_a_login = start_with("XDG_RUNTIME_DIR");
    assert_eq!(standing_at_start(&cluster, node).await, Standing::Sound);
    drop(from_a_login);

    let former = witnesses(&cluster).join(format!("{}.seats-0", cluster.name(node)));
    assert!(former.exists());
    let _moved = start_with("LEDGERLINE_RUNTIME_DIR");
    let standing = standing_at_start(&cluster, node).await;
    assert!(matches!(standing, Standing::Suspect { lost: false, .. }), "{standing:?}");
    assert!(!former.exists(), "it could later speak for an old copy of the disk");
}

/// An old disk has an old record, which leads to the very witness that agrees with that disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_is_put_back_is_not_believed_on_the_word_of_its_own_old_witness() {
    for variable in [None, Some("XDG_RUNTIME_DIR"), Some("LEDGERLINE_RUNTIME_DIR")] {
        let cluster = Cluster::small().await;
        let (shard, node) = (cluster.group("seats-0"), cluster.group("seats-0").members[1]);
        let start_with = |variable: Option<&str>| {
            let mut command = Command::new(BINARY);
            command.env_remove("LEDGERLINE_RUNTIME_DIR").env_remove("XDG_RUNTIME_DIR");
            command.envs(variable.map(|it| (it, cluster.dir().join("first"))));
            ByHand::start(&cluster, node, &mut command)
        };
        for member in shard.members {
            cluster.until_sound(shard, member).await;
        }
        cluster.kill(node);
        let first = start_with(Some("LEDGERLINE_RUNTIME_DIR"));
        cluster.until_sound(shard, node).await;
        drop(first);

        let (disk, away) = (cluster.data_dir(node), cluster.dir().join("away"));
        fs::rename(&disk, &away).unwrap();
        let on_another_disk = start_with(None);
        cluster.until_sound(shard, node).await;
        drop(on_another_disk);

        fs::remove_dir_all(&disk).unwrap();
        fs::rename(away, disk).unwrap();
        // A member that remembers would expose the disk too.
        cluster.kill(shard.members[0]);
        cluster.kill(shard.members[2]);
        let _on_the_old_disk = start_with(variable);
        assert_ne!(standing_at_start(&cluster, node).await, Standing::Sound, "{variable:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_leaves_alone_a_directory_that_has_taken_the_place_of_its_own() {
    let cluster = Cluster::small().await;
    let [node, owner] = ["seats-0", "orders-0"].map(|it| cluster.group(it).members[2]);
    cluster.until_sound(cluster.group("seats-0"), node).await;
    cluster.kill(owner);
    let [own, theirs] = [(node, "seats-0"), (owner, "orders-0")]
        .map(|(node, group)| cluster.data_dir(node).join(group));
    fs::remove_file(theirs.join("identity")).unwrap();
    let before = names_in(&theirs);

    cluster.pause(node);
    fs::rename(&own, cluster.dir().join("moved")).unwrap();
    fs::rename(&theirs, &own).unwrap();
    cluster.resume(node);
    until("the node to refuse the directory", async || {
        assert_eq!(names_in(&own), before);
        cluster.pid(node).is_none()
    })
    .await;
    assert_eq!(names_in(&own), before);
    assert!(cluster.log_tail(node).contains("another node's"), "{}", cluster.log_tail(node));
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_can_restart_itself_after_its_program_was_removed() {
    let cluster = Cluster::small().await;
    let (shard, node) = (cluster.group("seats-0"), cluster.group("seats-0").members[1]);
    let beside = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (program, id) = (beside.path().join("ledgerline"), beside.path().join("id"));
    fs::hard_link(BINARY, &program).unwrap();
    fs::write(&id, [0; 16]).unwrap();
    cluster.kill(node);
    let _node =
        ByHand::start(&cluster, node, Command::new(&program).env("LEDGERLINE_GENERATION_ID", &id));
    assert_eq!(replica_that_must_not_reboot(&cluster).await, node);

    fs::remove_file(program).unwrap();
    fs::File::options().write(true).open(id).unwrap().write_all_at(&[1], 0).unwrap();
    until("the node to have restarted", async || {
        cluster.replica(shard, node).await.is_some_and(|it| it.standing != Standing::Sound)
    })
    .await;
}
