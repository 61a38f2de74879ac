//! gRPC as generated code sees it, and the Rust client's own logic.

use std::{io::Read, time::Duration};

use futures_util::{StreamExt, future::join_all, stream};
use ledgerline_client::{Client, Error, Verdict};
use ledgerline_model::{
    Answer, NodeId, Outcome, ReadRequest, ReadResponse, Reason, Rejection, Transaction, TxnId,
};
use ledgerline_proto::pb::{self, ledgerline_client::LedgerlineClient, reply};
use ledgerline_proto::{Call, Encoded, MESSAGE_BYTES, codec::Codec};
use prost::Message;
use tonic::{Code, transport::Channel};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_request::MessageRequest,
};

use crate::harness::*;
use crate::wire::Wire;

async fn dial(cluster: &Cluster, node: NodeId) -> Channel {
    let url = format!("http://{}", cluster.topology().node(node).api);
    Channel::from_shared(url).unwrap().connect().await.unwrap()
}

fn claim(owner: &str) -> pb::CommitRequest {
    Transaction::new(vec![seats().put("p", "seat", owner).if_absent().into()]).into()
}

#[tokio::test]
async fn unary_calls() {
    let cluster = Cluster::small().await;
    let channel = dial(&cluster, cluster.topology().coordinators()[1]).await;
    let mut grpc = LedgerlineClient::new(channel.clone());

    let won = grpc.commit(pb::CommitRequest { id: Vec::new(), ..claim("ann") }).await.unwrap();
    let (won, about) = (won.into_inner(), |id| pb::IdRequest { id, timeout_ms: 0 });
    assert!(matches!(won.clone().decided(), Ok(Some(Outcome::Committed(_)))));
    assert_eq!(grpc.lookup(about(won.id.clone())).await.unwrap().into_inner(), won);
    let lost = grpc.commit(claim("bob")).await.unwrap().into_inner().decided();
    assert_eq!(lost, Ok(Some(Outcome::Aborted { reason: Reason::ConditionFailed, op: Some(0) })));

    let unused = about(TxnId::generate().to_bytes().into());
    assert_eq!(grpc.lookup(unused.clone()).await.unwrap().into_inner().decided(), Ok(None));
    let resolved = grpc.resolve(unused).await.unwrap().into_inner().decided();
    assert_eq!(resolved, Ok(Some(Outcome::Aborted { reason: Reason::Cancelled, op: None })));

    let read = ReadRequest { snapshot: None, reads: vec![seats().get("p", "seat")] };
    let read = grpc.read(pb::ReadRequest::from(read)).await.unwrap().into_inner();
    assert_eq!(text(&ReadResponse::try_from(read).unwrap().results[0]), Some("ann"));

    let expired = TxnId::from_parts(1, 1).to_bytes().into();
    for (request, code, field) in [
        (pb::CommitRequest { id: won.id, ..claim("bob") }, Code::AlreadyExists, "id:"),
        (pb::CommitRequest { id: expired, ..claim("bob") }, Code::OutOfRange, "id:"),
        (
            pb::CommitRequest { ops: vec![Default::default()], ..claim("") },
            Code::InvalidArgument,
            "ops[0].op:",
        ),
    ] {
        let status = grpc.commit(request).await.unwrap_err();
        assert!(status.code() == code && status.message().starts_with(field), "{status}");
    }
    let mut store_node =
        LedgerlineClient::new(dial(&cluster, cluster.group("seats-0").members[0]).await);
    assert_eq!(store_node.commit(claim("bob")).await.unwrap_err().code(), Code::Unimplemented);

    let health = HealthClient::new(channel.clone()).check(HealthCheckRequest::default()).await;
    assert_eq!(health.unwrap().into_inner().status(), ServingStatus::Serving);
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let list = stream::iter([ServerReflectionRequest { host: String::new(), message_request }]);
    let listed = ServerReflectionClient::new(channel).server_reflection_info(list).await.unwrap();
    let listed = listed.into_inner().message().await.unwrap();
    assert!(format!("{listed:?}").contains("ledgerline.v1.Ledgerline"));
}

#[tokio::test]
async fn a_malformed_call_does_not_fail_its_neighbours() {
    let cluster = Cluster::small().await;
    let mut grpc =
        LedgerlineClient::new(dial(&cluster, cluster.topology().coordinators()[0]).await);
    let call = |tag, bytes: Vec<u8>| Call {
        tag,
        timeout_ms: 0,
        request: Some(Encoded::Commit(bytes.into())),
    };
    let calls = vec![call(1, vec![0xff; 3]), call(2, claim("ann").encode_to_vec())];
    let replies = grpc.stream(stream::iter([pb::Calls { calls }])).await.unwrap().into_inner();
    let replies: Vec<_> =
        replies.flat_map(|batch| stream::iter(batch.unwrap().replies)).collect().await;
    let replies: Vec<_> = replies.into_iter().map(|it| (it.tag, it.response.unwrap())).collect();
    assert!(matches!(
        replies[..],
        [(1, reply::Response::Rejected(_)), (2, reply::Response::Outcome(_))]
    ));
}

#[tokio::test]
async fn the_client_finds_the_cluster_and_goes_round_a_paused_leader() {
    let cluster = Cluster::small().await;
    let seeds = ["127.0.0.1:1", &cluster.topology().node(cluster.group("seats-0").members[0]).api];
    let client = Client::connect(&seeds).await.unwrap().with_timeout(PATIENCE);
    let group = cluster.group("decision-0");
    let add = || vec![seats().add("p", "n", 1).into()];
    committed(client.commit(add()).await.unwrap());

    let [leader, ..] = cluster.roles(group).await;
    cluster.pause(leader);
    let verdicts = join_all((0..200).map(|_| client.commit(add()))).await;
    let verdicts: Vec<_> = verdicts.into_iter().map(Result::unwrap).collect();
    assert!(!verdicts.iter().any(|verdict| matches!(verdict, Verdict::Unknown(_))));
    until("the new leader to be known", async || {
        client.lookup(TxnId::generate()).await.unwrap();
        client.leader_of(group.id).is_some_and(|node| node != leader)
    })
    .await;

    // The paused node now reads the first sends. None may count a second time.
    cluster.resume(leader);
    let read = client.via(leader).read(vec![seats().get("p", "n")]).await.unwrap();
    let added = verdicts.iter().filter(|verdict| matches!(verdict, Verdict::Committed(_))).count();
    assert_eq!(number(&read.results[0]), 1 + added as i64);
}

#[tokio::test]
async fn transact_repeats_its_body_until_no_conflict_remains() {
    let cluster = Cluster::small().await;
    let append = || {
        cluster.client.transact(async |txn| {
            let answers = txn.read(vec![seats().get("p", "list")]).await?;
            txn.push(seats().put("p", "list", text(&answers[0]).unwrap_or("").to_owned() + "x"));
            Ok::<_, Error>(())
        })
    };
    for result in join_all((0..8).map(|_| append())).await {
        committed(result.unwrap().0);
    }
    assert_eq!(text(&cluster.get(seats().get("p", "list")).await), Some("xxxxxxxx"));

    let rejected = cluster.client.commit(vec![payments().transfer("a", "b", 0).into()]).await;
    assert!(matches!(rejected, Err(Rejection::Invalid(bad)) if bad.field == "ops[0].amount"));
    assert_eq!(cluster.get(payments().balance("a")).await, Answer::Balance(None));
}

#[tokio::test]
async fn transact_does_not_report_the_refusal_of_what_a_stale_read_asked_for() {
    let cluster = Cluster::small().await;
    cluster.open_accounts([("ada".to_owned(), 0)]).await;
    let take_seat_by_balance = async |txn: &mut ledgerline_client::Interactive| {
        let seat = number(&txn.read(vec![payments().balance("ada")]).await?[0]);
        if seat == 0 {
            let rival = seats().put("p", "0", "bob").into();
            cluster.commit(vec![rival, payments().transfer("bank", "ada", 1).into()]).await;
        }
        txn.push(seats().put("p", seat.to_string(), "ada").if_absent());
        Ok::<_, Error>(seat)
    };
    let (verdict, seat) = cluster.client.transact(&take_seat_by_balance).await.unwrap();
    committed(verdict);
    assert_eq!(seat, 1);
    let (verdict, _) = cluster.client.transact(&take_seat_by_balance).await.unwrap();
    assert_eq!(verdict, Verdict::Aborted { reason: Reason::ConditionFailed, op: Some(0) });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_body_sees_the_warnings_about_its_last_read() {
    let cluster = Cluster::small().await;
    let reads = cluster.client.transact(async |txn| {
        txn.read(vec![payments().entries("nobody").into()]).await?;
        let warnings = txn.warnings().to_vec();
        txn.read(vec![seats().get("p", "1")]).await?;
        Ok::<_, Error>((warnings, txn.warnings().len()))
    });
    let (warnings, later) = reads.await.unwrap().1;
    assert!(later == 0 && warnings.concat().starts_with("reads[0].account: "), "{warnings:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transact_under_a_saved_id_takes_effect_once_and_always_tells_that_ids_outcome() {
    let cluster = Cluster::small().await;
    // It counts a sale, unless seat 1 is taken and it is told to mind that.
    let sell = async |id, minds: bool| {
        let body = async |txn: &mut ledgerline_client::Interactive| {
            let seat = txn.read(vec![seats().get("A", "1")]).await?;
            anyhow::ensure!(!(minds && exists(&seat[0])), "the seat is taken");
            txn.push(seats().put("A", "1", "ada"));
            txn.push(seats().add("A", "sold", 1));
            Ok("sold")
        };
        cluster.client.transact_with_id(id, body).await
    };
    let [id, rival] = [(); 2].map(|()| cluster.client.new_id());
    let (first, value) = sell(id, true).await.unwrap();
    assert_eq!((first.outcome(), value), (cluster.client.lookup(id).await.unwrap(), Some("sold")));
    committed(first);
    for minds in [true, false] {
        assert_eq!(sell(id, minds).await.unwrap(), (first, None));
    }
    assert_eq!(sell(rival, true).await.unwrap_err().to_string(), "the seat is taken");
    assert_eq!(aborted(sell(rival, false).await.unwrap().0), ledgerline_model::Reason::Cancelled);
    assert_eq!(number(&cluster.get(seats().get("A", "sold")).await), 1);
}

#[tokio::test]
async fn transact_with_conditions_first_reports_a_lost_seat_without_reading_again() {
    let cluster = Cluster::small().await;
    let buy = cluster.client.transact(async |txn| {
        txn.put_conditions_first();
        let seen = txn.read(vec![seats().get("p", "1")]).await?;
        assert_eq!(text(&seen[0]), None, "the body was run again");
        cluster.commit(vec![seats().put("p", "1", "bob").into()]).await;
        txn.push(seats().put("p", "1", "ada").if_absent());
        Ok::<_, Error>(())
    });
    let taken = Verdict::Aborted { reason: Reason::ConditionFailed, op: Some(0) };
    assert_eq!(buy.await.unwrap().0, taken);
}

#[tokio::test]
async fn an_unreadable_request_is_invalid_but_never_ends_a_stream_with_a_rejection() {
    let cluster = Cluster::small().await;
    let channel = dial(&cluster, cluster.topology().coordinators()[0]).await;
    let large = claim(&"x".repeat(MESSAGE_BYTES));
    let mut grpc = LedgerlineClient::new(channel.clone());
    assert_eq!(grpc.commit(large.clone()).await.unwrap_err().code(), Code::InvalidArgument);

    // A call's third field is any bytes, and a commit's is not.
    let malformed = Call { request: Some(Encoded::Commit(vec![0xff].into())), ..Call::default() };
    let mut raw = tonic::client::Grpc::new(channel);
    raw.ready().await.unwrap();
    let path = "/ledgerline.v1.Ledgerline/Commit".try_into().unwrap();
    let sent = raw.unary(tonic::Request::new(malformed), path, Codec::<_, pb::Outcome>::default());
    assert_eq!(sent.await.unwrap_err().code(), Code::InvalidArgument);

    let head = "POST /ledgerline.v1.Ledgerline/Commit HTTP/1.0\r\n\
        Content-Type: application/grpc\r\nContent-Length: 10\r\n\r\n";
    let empty_and_then_huge = [0, 0, 0, 0, 0, 0, 0x7f, 0, 0, 0];
    let (wire, mut answer) = (Wire::to(&cluster, cluster.topology().coordinators()[0]), Vec::new());
    let request = [head.as_bytes(), &empty_and_then_huge].concat();
    wire.begin_with(&request).read_to_end(&mut answer).unwrap();
    let answer = String::from_utf8_lossy(&answer);
    assert!(answer.contains("grpc-status: 3\r\n"), "{answer}");

    let batch = |commit: pb::CommitRequest| {
        let request = Some(Encoded::Commit(commit.encode_to_vec().into()));
        pb::Calls { calls: vec![Call { request, ..Call::default() }] }
    };
    let replies = grpc.stream(stream::iter([claim("ann"), large].map(batch))).await.unwrap();
    let endings = replies.into_inner().filter_map(async |it| it.err().map(|status| status.code()));
    assert_eq!(endings.collect::<Vec<_>>().await, [Code::ResourceExhausted]);
}

#[tokio::test]
async fn transact_under_a_saved_id_gives_no_value_for_a_run_that_may_have_had_no_effect() {
    let cluster = Cluster::small().await;
    let count = async |client: &Client, id| {
        let body = async |txn: &mut ledgerline_client::Interactive| {
            txn.push(seats().add("A", "sold", 1));
            Ok::<_, Error>("counted")
        };
        client.transact_with_id(id, body).await.unwrap()
    };
    let (client, [id, cancelled]) = (&cluster.client, [(); 2].map(|()| TxnId::generate()));
    let racers = join_all((0..8).map(|_| count(client, id))).await;
    assert_eq!(racers.iter().filter(|(_, value)| value.is_some()).count(), 1);
    assert_eq!(count(client, id).await, (racers[0].0, None));
    client.resolve(cancelled).await.unwrap();
    assert_eq!(count(client, cancelled).await.1, None);

    let hasty = client.with_timeout(Duration::from_secs(1));
    let unanswered = hasty.transact_with_id(id, async |txn| {
        txn.read(vec![seats().get("A", "sold")]).await?;
        cluster.kill_all();
        txn.push(seats().add("A", "sold", 2));
        Ok::<_, Error>("counted twice")
    });
    assert_eq!(unanswered.await, Ok((Verdict::Unknown(id), None)));
}

#[tokio::test]
async fn a_body_runs_again_if_its_snapshot_expires_between_two_reads() {
    let cluster = Cluster::small().await;
    let mut file = cluster.topology().file().clone();
    file.retention.versions_s = 1;
    std::fs::write(cluster.cluster_file(), file.to_toml()).unwrap();
    cluster.restart_all().unwrap();
    let (client, mut runs) = (cluster.client.with_timeout(std::time::Duration::from_secs(120)), 0);
    let sale = client.transact(async |txn| {
        runs += 1;
        txn.read(vec![seats().get("gala", "1")]).await?;
        if runs == 1 {
            let fail = async || {
                cluster.commit(vec![seats().put("gala", "2", "bob").into()]).await;
                txn.read(vec![seats().get("gala", "1")]).await.err()
            };
            return Err(eventually("the snapshot to expire", fail).await);
        }
        txn.push(seats().put("gala", "1", "ann"));
        Ok(())
    });
    committed(sale.await.unwrap().0);
}
