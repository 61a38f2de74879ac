//! Groups that have all twelve coordinators.

use ledgerline_local::{LocalCluster, Shape};

use crate::backups::{back_up, ledgerline, outcome, settle};
use crate::harness::*;
use crate::sales::{Load, audit, checkout};

/// The first five to die lead every group. Then they return, and are needed for a majority.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_seven_of_twelve_coordinators_go_on_selling() {
    let cluster = Cluster::of_shape(Shape::Small.with_coordinator_replicas(Some(12))).await;
    let coordinators = cluster.topology().coordinators();
    let load = Load::start(&cluster).await;
    for lost in [&coordinators[..5], &coordinators[5..10]] {
        lost.iter().for_each(|&node| cluster.kill(node));
        load.sell(200).await;
        cluster.start_all().unwrap();
        cluster.wait_ready().unwrap();
    }
    load.finish(&cluster).await;
}

/// By the steps in the changelog.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_says_what_groups_of_five_survive_and_a_restore_widens_them() {
    let dir = tempfile::tempdir().unwrap();
    let [place, file] = ["archive", "cluster.toml"].map(|it| dir.path().join(it));
    let shape: Shape = "coordinators=12,groups=11".parse().unwrap();
    let narrow = Cluster::of_shape(shape.with_coordinator_replicas(Some(5))).await;
    let said = narrow.run(&["status"]).unwrap();
    let warning = "A majority of the 12 coordinators is not enough: losing 3 can stop a group.";
    assert!(said.contains(warning), "{said}");
    let records = settle(&narrow, Load::start(&narrow).await).await;
    back_up(&narrow, &place);
    drop(narrow);

    let hosts = |numbers: std::ops::Range<u8>| {
        Vec::from_iter(numbers.map(|it| format!("host-{it}.invalid"))).join(",")
    };
    let init = format!(
        "init --coordinator-hosts {} --hosts {} --store seats:kv:1 --store payments:ledger:1 \
         --store orders:documents:1 --spares 0 --insecure --out {{}}",
        hosts(0..12),
        hosts(12..15)
    );
    outcome(&mut ledgerline(&init, &[&file])).unwrap();
    // This moves the nodes to free ports on this machine.
    drop(LocalCluster::prepare(BINARY.as_ref(), Some(dir.path()), &Shape::Small).unwrap());
    outcome(&mut ledgerline("restore --from {} --into {} --dir {}", &[&place, &file, dir.path()]))
        .unwrap();

    let wide = Cluster::in_directory(dir.path()).await;
    let said = wide.run(&["status"]).unwrap();
    assert!(!said.contains("is not enough"), "{said}");
    wide.topology().coordinators()[..5].iter().for_each(|&node| wide.kill(node));
    assert!(audit(&wide, &records).await >= 500);
    wide.commit(checkout(records.len())).await;
}
