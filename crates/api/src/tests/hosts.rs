//! What the catalog is told of a new host.

use axum::{body::Body, http};
use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::Request;
use ledgerline_security::{Keys, issue};
use serde_json::json;
use tokio::time::{Duration, sleep};
use tower::ServiceExt;

use super::TOPOLOGY;
use crate::{Api, channel, router};

fn keyed(keys: &Keys) -> Topology {
    let mut file = TOPOLOGY.file().clone();
    for node in &mut file.nodes {
        (node.peer, node.api) = (format!("{}:1", node.name), format!("{}:2", node.name));
    }
    let security = issue(&Topology::new(file.clone()).unwrap(), keys, None).unwrap();
    Topology::new(ClusterFile { security: Some(security), ..file }).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_new_host_is_labelled_by_the_coordinator_that_has_checked_the_token() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|it| Keys(dir.path().join(it)));
    let ([coordinators, leaders], token) =
        ([&old, &new].map(keyed), old.read_root_token().unwrap());
    let authority = coordinators.authority();
    let host =
        json!({"spares": [{"name": "d", "peer": "d:1", "api": "d:2"}], "authority": authority});
    for path in ["/v1/layout/hosts", "/v1/layout/coordinators"] {
        let (node, mut inbox) = channel(|| ());
        let call =
            http::Request::post(path).header("authorization", format!("Bearer {}", token.reveal()));
        let call = call.body(Body::from(host.to_string())).unwrap();
        tokio::spawn(router(Api::new(coordinators.clone().into(), NodeId(0), node)).oneshot(call));
        sleep(Duration::from_millis(1)).await;
        let Some((_, Request::Reshape(change), _)) = inbox.drain().next() else {
            panic!("no change")
        };
        let layout = change.apply(&leaders, GroupId(0)).unwrap();
        assert_eq!(layout.authorities[0].root_token, token.hash());
    }
}
