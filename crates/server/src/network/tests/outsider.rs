//! What a store node can make a coordinator, or another shard's node, take in.

use ledgerline_model::cluster::StoreEntry;
use ledgerline_model::status::{LockHolder, LockState};
use ledgerline_model::{GroupId, Limits, StoreKind, Term, Timestamp, TxnId, limits};
use ledgerline_node::Message;
use ledgerline_protocol::{
    self as protocol, AttemptId, Outbox, Reply, RequestId, Response, Vote, WritesHash, send_reply,
};

use super::*;

const STORE: NodeId = NodeId(3);
const COLLEAGUE: NodeId = NodeId(4);
const RIVAL: NodeId = NodeId(6);

/// The store's node, and where one other listens. Nobody else listens.
fn pair(other: NodeId) -> (End, ClusterFile, TcpListener) {
    let (mut file, _) = cluster();
    for store in ["s", "t"] {
        let members = Vec::from([0, 1, 2].map(|seat| format!("{store}{seat}")));
        let node = |name: &String| NodeEntry {
            name: name.clone(),
            peer: "".into(),
            api: "".into(),
            zone: None,
        };
        file.nodes.extend(members.iter().map(node));
        file.stores.push(StoreEntry {
            name: store.into(),
            kind: StoreKind::Kv,
            shards: vec![members],
        });
    }
    file.nodes.iter_mut().for_each(|node| node.peer = "127.0.0.1:1".into());
    let theirs = listener();
    file.nodes[usize::from(other.0)].peer = address(&theirs);
    (End::new(&file, STORE, listener()), file, theirs)
}

fn locks(holders: usize, keys: usize, name: &str) -> Message {
    let (transaction, state) = (TxnId::generate(), LockState::InDoubt);
    let keys = vec![(name.into(), name.into()); keys];
    let holder = LockHolder { transaction, state, age_ms: u64::MAX, keys };
    let locks = Response::Locks(vec![holder; holders]);
    Message::Protocol(protocol::Message::Response(RequestId(1), locks))
}

/// Whether a message crosses from the store's node to `other`, or else is refused.
fn crosses(message: &Message, other: NodeId) -> bool {
    let (mut store, file, listener) = pair(other);
    let (mut sleeper, topology) = (Sleeper::new().unwrap(), Topology::new(file).unwrap().into());
    let registry = sleeper.registry().unwrap();
    let mut network = Network::<Message>::new(listener, None, topology, other, registry).unwrap();
    frame::append(message, &mut store.network.peers[other].queue).unwrap();
    loop {
        store.turn();
        sleeper.sleep_until(os::monotonic(), |event| network.handle_event(event)).unwrap();
        if network.receive(os::monotonic()).any(|it| matches!(it, Arrival::Message(..))) {
            return true;
        } else if network.next_warning > Moment::default() {
            return false;
        }
    }
}

#[test]
fn only_its_own_shard_takes_a_message_that_is_larger_or_denser_than_a_store_needs() {
    let longest = "x".repeat(limits::NAME_BYTES);
    assert!(crosses(&locks(1_000, 16, &longest), A), "the most that an operator can ask for");
    for hostile in [locks(1, 100_000, ""), locks(1, 1, &"x".repeat(11 << 20))] {
        assert_eq!([A, RIVAL, COLLEAGUE].map(|to| crosses(&hostile, to)), [false, false, true]);
    }
}

#[test]
fn a_shards_own_votes_are_never_too_dense_however_many_it_sends_in_one_turn() {
    let attempt = AttemptId { group: GroupId(1), term: Term(u64::MAX), sequence: u64::MAX };
    for transfers in [1, 32, 500, Limits::default().ops as u16] {
        let vote = Vote {
            writes: WritesHash([0; 8]),
            above: Timestamp::MAX,
            arrival: u64::MAX,
            observer: u64::MAX,
            has_rewritten_reads: false,
            currencies: (0..2 * transfers).map(|leg| (leg / 2, "GBP".into())).collect(),
        };
        let mut out = Outbox::new();
        (0..100).for_each(|_| send_reply(&mut out, A, attempt, Reply::Voted(vote.clone())));
        for (_, message) in out {
            let (bytes, mut intake) = (codec::encode(&Message::Protocol(message)), Intake::TURN);
            let taken = crate::network::outsider::decode::<Message>(&bytes, &mut intake);
            assert!(taken.is_ok(), "votes for {transfers} transfers each are refused");
        }
    }
}

#[test]
fn dense_messages_use_up_a_turn_long_before_their_bytes_would() {
    let (dense, mut intake) = (codec::encode(&locks(1, 40_000, "")), Intake::TURN);
    for _ in 0..2 {
        crate::network::outsider::decode::<Message>(&dense, &mut intake).unwrap();
    }
    assert_eq!(intake.readable_bytes(), 0);
}

#[test]
fn a_store_node_is_believed_about_the_addresses_of_its_own_shard_alone() {
    let (mut store, file, listener) = pair(A);
    let mut coordinator = End::new(&file, A, listener);
    for node in [B, COLLEAGUE, RIVAL] {
        store.network.peers[node].hear_address("127.0.0.1:2");
    }
    store.network.send(A, &"hello".into());
    run_until([&mut store, &mut coordinator], |[_, it]| it.heard_from(STORE) == ["hello"]);
    let is_news = |node: NodeId| coordinator.network.peers[node].consider_address("127.0.0.1:2");
    assert_eq!([B, COLLEAGUE, RIVAL].map(is_news), [true, false, true]);
}
