//! `rekey` makes no keys for a cluster file that the nodes would refuse.

use std::{fs, process::Command};

use crate::harness::{BINARY, Cluster, eventually};

#[test]
fn an_edited_layout_is_refused_and_edited_addresses_are_not() {
    let dir = tempfile::tempdir().unwrap();
    let (file, keys) = (dir.path().join("cluster.toml"), dir.path().join("keys"));
    let run = |words: &str| {
        let output = Command::new(BINARY).current_dir(&dir).args(words.split(' ')).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    assert_eq!(run("init --hosts a,b,c --store s:kv:1"), "");
    fs::remove_dir_all(&keys).unwrap();
    let written = fs::read_to_string(&file).unwrap();
    let without_comment = written.split_once('\n').unwrap().1;
    for edited in [
        written.replace("\"kv\"", "\"ledger\""),
        written.replace("coordinator-2", "coordinator-7"),
        without_comment.replacen("\"s-0c\"", "\"s-0d\"", 2),
    ] {
        fs::write(&file, &edited).unwrap();
        assert!(run("rekey --cluster cluster.toml").contains("has been edited"));
        assert!(!keys.exists() && fs::read_to_string(&file).unwrap() == edited);
    }
    assert_eq!(run("rekey --cluster cluster.toml --new-cluster"), "");
    for text in [&written, without_comment] {
        fs::remove_dir_all(&keys).unwrap();
        fs::write(&file, text.replace("\"c:", "\"d:")).unwrap();
        assert_eq!(run("rekey --cluster cluster.toml"), "");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archiver_that_new_keys_have_shut_out_ends_so_that_it_can_be_restarted() {
    let cluster = Cluster::secure().await;
    let mut archiver = crate::backups::archiver(&cluster, &cluster.dir().join("archive"));
    cluster.kill_all();
    fs::rename(cluster.keys().0, cluster.dir().join("old-keys")).unwrap();
    cluster.run(&["rekey"]).unwrap();
    cluster.start_all().unwrap();
    let status = eventually("its end", async || archiver.0.try_wait().unwrap()).await;
    assert_eq!(status.code(), Some(1));
}
