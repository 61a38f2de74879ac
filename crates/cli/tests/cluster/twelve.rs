//! Groups that have all twelve coordinators.

use ledgerline_local::Shape;

use crate::harness::*;
use crate::sales::Load;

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
