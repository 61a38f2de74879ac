//! A removal acts on the nodes that its operator means, and only while that is still so.

use std::fs;

use ledgerline_model::layout::OldHost;

use crate::backups::{ledgerline, outcome};
use crate::growing::{Added, new_host};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_that_has_moved_is_removed_by_its_new_address_and_never_by_its_old() {
    let (cluster, [old, new]) = (Cluster::small().await, [new_host(), new_host()]);
    cluster.run(&["host", "add", &old, "--spares", "2"]).unwrap();
    let (file, stale) = (cluster.cluster_file(), cluster.dir().join("stale.toml"));
    fs::copy(&file, &stale).unwrap();
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(&old, &new)).unwrap();
    let _added = Added::start(&cluster, &["spare-0", "spare-1"]);
    for &coordinator in cluster.topology().coordinators() {
        let node = cluster.client.node(coordinator);
        let url = format!("{}/v1/status", cluster.url(coordinator));
        until("the new address to be known", async || {
            let status = ureq::get(&url).call().unwrap().body_mut().read_to_string().unwrap();
            status.matches(&format!(r#""host":"{new}""#)).count() == 2
        })
        .await;
        assert!(!node.layout().await.unwrap().to_json().contains(&new));
    }

    let told = cluster.run(&["host", "add", &new, "--spares", "3"]).unwrap();
    assert!(told.contains(": spare-0 spare-1 spare-2\n"), "{told}");
    let by_address = OldHost { host: old.clone(), cancel: false };
    let refusal = cluster.client.remove_host(&by_address).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("spare-0 is at {old} by one")), "{refusal}");
    for (file, why) in [(&file, "no host and no node"), (&stale, "spare-0 is at")] {
        let refusal =
            outcome(&mut ledgerline(&format!("host remove {old} --cluster {{}}"), &[file]));
        assert!(refusal.as_ref().unwrap_err().contains(why), "{refusal:?}");
    }
    let topology = cluster.client.refreshed().await.topology().clone();
    assert!(topology.spares().filter(|&it| !topology.is_leaving(it)).count() == 3);
    let told = eventually("a removal", async || cluster.run(&["host", "remove", &new]).ok()).await;
    assert!(told.ends_with("again: spare-0 spare-1 spare-2\n"), "{told}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removal_that_arrives_after_its_cancellation_does_nothing() {
    let cluster = Cluster::launch(Default::default(), |it| it.with_spares(1)).await;
    // This stands for a network that holds the request up, until its sender has left.
    let (sender, mut held) = tokio::sync::mpsc::unbounded_channel();
    let real = cluster.url(cluster.topology().coordinators()[0]);
    let trap = axum::routing::post(async move |uri: axum::http::Uri, body: String| {
        sender.send((uri, body)).unwrap();
        std::future::pending::<()>().await;
    });
    let channel = tonic::transport::Endpoint::from_shared(real.clone()).unwrap().connect_lazy();
    let router = axum::Router::new().route("/v1/layout/removals", trap).fallback(
        async move |request: axum::extract::Request| {
            let request = request.map(tonic::body::Body::new);
            tower::ServiceExt::oneshot(channel, request).await.unwrap()
        },
    );
    let mut file = cluster.topology().file().clone();
    for node in cluster.topology().coordinators() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        file.nodes[usize::from(node.0)].api = listener.local_addr().unwrap().to_string();
        tokio::spawn(axum::serve(listener, router.clone()).into_future());
    }
    let client =
        ledgerline_client::Client::new(ledgerline_model::Topology::new(file).unwrap().into());
    let order = |cancel| OldHost { host: "spare-0".into(), cancel };
    let (client, removal) = (client.with_timeout(PATIENCE), order(false));
    let (uri, body) = tokio::select! {
        held = held.recv() => held.unwrap(),
        ended = client.remove_host(&removal) => panic!("{ended:?}"),
    };

    cluster.client.remove_host(&order(true)).await.unwrap();
    let late = ureq::post(format!("{real}{}", uri.path_and_query().unwrap()));
    let answer = late.content_type("application/json").send(body);
    assert!(matches!(answer, Err(ureq::Error::StatusCode(504))), "{answer:?}");
    let topology = cluster.client.refreshed().await.topology().clone();
    assert_eq!(topology.spares().filter(|&it| !topology.is_leaving(it)).count(), 1);
}
