//! A client that cannot connect says why.

use std::time::Duration;

use ledgerline_client::Client;
use ledgerline_model::{Topology, TxnId, cluster::ClusterFile};
use tokio::net::TcpSocket;

#[tokio::test]
async fn a_timeout_names_the_last_error_of_a_connection() {
    // The port is taken, but nothing listens on it.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap();
    let node = |name| format!("[[node]]\nname = '{name}'\npeer = '{name}:1'\napi = '{address}'\n");
    let (members, nodes) = ("['a', 'b', 'c']", ["a", "b", "c"].map(node).concat());
    let file = format!(
        "id = 'x'\ncatalog = {members}\ndecision_groups = [{members}]\nstore = []\n{nodes}"
    );
    let topology = ClusterFile::parse(&file).and_then(Topology::new).unwrap();
    let client = Client::new(topology.into()).with_timeout(Duration::from_secs(2));

    let error = client.lookup(TxnId::generate()).await.unwrap_err().to_string();
    assert!(error.contains(&format!("cannot reach {address}: Connection refused")), "{error}");
    assert!(client.connection_error().is_some());
}
