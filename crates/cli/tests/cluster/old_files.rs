//! Commands whose cluster file is older than the cluster's layout.

use std::{fs, time::Duration};

use ledgerline_local::Shape;

use crate::backups::{ledgerline, outcome};
use crate::harness::*;
use crate::links::{Links, Mood};

async fn with_an_added_store() -> Cluster {
    let cluster = Cluster::launch(Shape::Small, |it| it.with_spares(3)).await;
    until("a store", async || cluster.run(&["store", "add", "gifts:kv:1"]).is_ok()).await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_waits_as_long_for_the_layout_as_for_the_nodes() {
    let cluster = with_an_added_store().await;
    let (links, file) =
        (Links::to_coordinators(cluster.topology()).await, cluster.dir().join("distant.toml"));
    fs::write(&file, links.topology.file().to_toml()).unwrap();
    links.set(Mood::Cut);
    let mut status = ledgerline("status --timeout-ms 60000 --cluster {}", &[&file]);
    let status = tokio::task::spawn_blocking(move || status.output().unwrap());
    tokio::time::sleep(Duration::from_secs(3)).await;
    links.set(Mood::Whole);
    let report = String::from_utf8(status.await.unwrap().stdout).unwrap();
    assert!(report.contains("\ngifts-0 "), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_that_cannot_fetch_the_layout_say_so_and_vouch_for_nothing() {
    let cluster = with_an_added_store().await;
    let version = cluster.client.refreshed().await.topology().version();
    let seats = cluster.client.node(cluster.group("seats-0").members[0]);
    until("the layout", async || seats.status().await.is_ok_and(|it| it.layout >= version)).await;
    cluster.topology().coordinators().iter().for_each(|&it| cluster.kill(it));
    let file = cluster.cluster_file();
    for (command, complaint) in [
        ("status --timeout-ms 60000", "may be missing here: seats-0a"),
        ("status --before-restart seats-0a --timeout-ms 60000", "may be missing here: seats-0a"),
        ("losses", "groups that it does not know of"),
        ("vouch --rebooted --yes --timeout-ms 60000", "left the groups of seats-0a"),
        ("vouch --name seats-0a --accept-loss", "seats-0a has a later layout"),
        ("drain --name coordinator-0", "this goes by the cluster file"),
    ] {
        let command = format!("{command} --cluster {{}}");
        let said = outcome(&mut ledgerline(&command, &[&file])).unwrap_err();
        assert!(said.contains(complaint), "{command}: {said}");
    }
}
