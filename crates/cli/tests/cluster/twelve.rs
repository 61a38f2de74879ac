//! Groups that have all twelve coordinators.

use ledgerline_client::Verdict;
use ledgerline_local::Shape;
use serde_json::json;

use crate::harness::*;

/// The first five to die lead every group. Then they return, and are needed for a majority. There is no
/// load, since so many replicas would take the cores of the tests beside this one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_seven_of_twelve_coordinators_go_on_selling() {
    let shape: Shape = "groups=1".parse().unwrap();
    let cluster = Cluster::of_shape(shape.with_coordinator_replicas(Some(12))).await;
    let coordinators = cluster.topology().coordinators();
    for (lost, order) in [(&coordinators[..5], "1"), (&coordinators[5..10], "2")] {
        cluster.start_all().unwrap();
        cluster.wait_ready().unwrap();
        lost.iter().for_each(|&node| cluster.kill(node));
        until("a sale", async || {
            let sale = vec![orders().put("ann", order, json!(1)).into()];
            matches!(cluster.client.commit(sale).await, Ok(Verdict::Committed(_)))
        })
        .await;
    }
    for order in ["1", "2"] {
        assert!(exists(&cluster.get(orders().get("ann", order)).await));
    }
}
