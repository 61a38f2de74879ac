//! Whoever has a store node's key, and its place on the network, tries to go further.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use ledgerline_model::{AppId, NodeId, ReadRequest, Transaction};
use ledgerline_node::Message;
use ledgerline_protocol::Message::{Coordinator, Request as Ask, Response, Shard};
use ledgerline_protocol::{
    self as protocol, Admin, CommitPlan, LayoutMark, ReadPlan, Request, RequestId, ShardRead,
    ToCoordinator, ToShard, codec,
};
use ledgerline_security::tls::{self, NodeTls};
use rustls::{ClientConnection, StreamOwned};

use crate::harness::*;
use crate::wire::connect;

/// It comes before a frame that is about the connection, and holds no message.
const NOTE: [u8; 4] = [0xff; 4];

struct Link(StreamOwned<ClientConnection, TcpStream>);

fn keys_of(cluster: &Cluster, node: NodeId) -> NodeTls {
    let file = cluster.topology().file();
    let authority = &file.security.as_ref().unwrap().authority;
    NodeTls::load(authority, &file.id, cluster.name(node), &cluster.keys()).unwrap()
}

impl Link {
    /// Shows the certificate of `owner`, and says that it is `claimed`.
    fn open(cluster: &Cluster, owner: NodeId, claimed: NodeId, to: NodeId) -> Self {
        let topology = cluster.topology();
        let name = tls::identity(&topology.file().id, cluster.name(to)).try_into().unwrap();
        let session = ClientConnection::new(keys_of(cluster, owner).dial, name).unwrap();
        let mut link = Self(StreamOwned::new(session, connect(&topology.node(to).peer)));
        // A hello: the version, the cluster, from whom, to whom, an address, nobody's moves, a layout, and no ticket.
        let version: u32 = codec::decode(&link.receive().unwrap()).unwrap();
        let ours = (version, &topology.file().id, topology.fingerprint());
        let address = &topology.node(claimed).peer;
        link.send(&codec::encode(&(
            ours,
            cluster.name(claimed),
            None::<()>,
            address,
            0_u8,
            LayoutMark::default(),
            None::<()>,
        )));
        // An empty receipt, without which it would be told nothing.
        let _ = link.0.write_all(&NOTE);
        link.send(&[0, 0]);
        link
    }

    fn send(&mut self, payload: &[u8]) {
        let header = [payload.len() as u32, crc_fast::crc32_iscsi(payload)].map(u32::to_le_bytes);
        let _ = self.0.write_all(&[header.as_flattened(), payload].concat());
    }

    fn tell(&mut self, message: protocol::Message) {
        self.send(&codec::encode(&Message::Protocol(message)));
    }

    fn receive(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        if length == NOTE {
            return self.receive().and_then(|_| self.receive());
        }
        self.0.read_exact(&mut [0; 4])?;
        let mut payload = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut payload).map(|()| payload)
    }

    /// All that it is told in this time, or `None` if the node hangs up.
    fn listen(&mut self, time: Duration) -> Option<Vec<Message>> {
        self.0.sock.set_read_timeout(Some(time)).unwrap();
        let (began, mut heard) = (Instant::now(), Vec::new());
        while began.elapsed() < time {
            match self.receive() {
                Ok(payload) => heard.push(codec::decode(&payload).unwrap()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(_) => return None,
            }
        }
        Some(heard)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_nodes_key_poses_as_nobody_and_neither_commits_nor_reads_elsewhere() {
    let cluster = Cluster::secure().await;
    let (topology, [_, colleague, traitor]) =
        (cluster.topology(), cluster.group("orders-0").members.three());
    let at = cluster.commit(vec![seats().put("A", "1", "ann").into()]).await;
    cluster.kill(traitor);

    let theft = Transaction::new(vec![seats().put("A", "1", "eve").into()]);
    let reads = ReadRequest { snapshot: None, reads: vec![seats().get("A", "1")] };
    let plan = ReadPlan::new(topology, &reads).unwrap();
    let decider = topology.group(topology.decision_group_of(theft.id));
    for group in [cluster.group("catalog"), decider, topology.group(plan.parts[0].shard)] {
        let [victim, sibling, _] = cluster.roles(group).await;
        for claimed in [sibling, colleague] {
            let heard = Link::open(&cluster, traitor, claimed, victim).listen(PATIENCE);
            assert!(heard.is_none(), "it passed for {}", cluster.name(claimed));
        }

        let (mut link, patience) = (Link::open(&cluster, traitor, traitor, victim), PATIENCE);
        for request in [
            Request::Commit(CommitPlan::new(topology, AppId::default(), &theft).unwrap()),
            Request::Read(plan.clone()),
            Request::Registry,
            Request::Admin(victim, Admin::Locks { limit: 9 }),
        ] {
            link.tell(Ask(RequestId(1), request, patience));
        }
        let (queries, fence) = (plan.parts[0].queries.clone(), Default::default());
        let read =
            ShardRead { number: 1, origin: None, snapshot: at, now: at, fence, queries, patience };
        link.tell(Shard(ToShard::Read(read)));
        for heard in link.listen(Duration::from_secs(1)).expect("under its own name it is a peer") {
            let is_an_answer = matches!(
                heard,
                Message::Protocol(Response(..) | Coordinator(ToCoordinator::Readings { .. }))
            );
            assert!(!is_an_answer, "{} told it {heard:?}", cluster.name(victim));
        }
    }
    assert_eq!(text(&cluster.get(seats().get("A", "1")).await), Some("ann"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_shows_a_store_node_only_its_own_pass() {
    let cluster = Cluster::secure().await;
    let (traitor, root) = (cluster.group("orders-0").members[2], cluster.keys().read_root_token());
    cluster.kill(traitor);
    let listener = TcpListener::bind(&cluster.topology().node(traitor).api).unwrap();
    let acceptor = tokio_rustls::TlsAcceptor::from(keys_of(&cluster, traitor).api);
    listener.set_nonblocking(true).unwrap();
    let listener = tokio::net::TcpListener::from_std(listener).unwrap();
    let overhearing = tokio::spawn(async move {
        let stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        let mut connection = h2::server::handshake(stream).await.unwrap();
        connection.accept().await.unwrap().unwrap().0.headers().clone()
    });
    cluster.run(&["drain", "--name", cluster.name(traitor)]).unwrap_err();
    let (headers, root) = (overhearing.await.unwrap(), root.unwrap());
    let shown = String::from_iter(headers.values().map(|it| it.to_str().unwrap()));
    assert!(shown.contains(&root.pass_for(cluster.name(traitor)).reveal()));
    assert!(!shown.contains(&root.reveal()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_with_no_cluster_file_shows_its_token_to_no_store_node() {
    use ledgerline_client::{Client, Credentials};
    let cluster = Cluster::secure().await;
    let credentials = Credentials {
        token: cluster.keys().read_root_token().ok(),
        authority: std::fs::read_to_string(cluster.keys().nodes_authority()).ok(),
        app: None,
    };
    let impostor = cluster.url(cluster.group("orders-0").members[0]);
    let refusal = Client::connect_as(&[impostor], credentials).await.err().unwrap().to_string();
    assert!(refusal.contains("orders-0a, which is not a coordinator"), "{refusal}");
}
