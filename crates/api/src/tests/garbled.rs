//! Whatever another node answers, the API answers its caller, and goes on.

use std::{mem, sync::Mutex, time::Duration};

use axum::Router;
use ledgerline_model::claim::Run;
use ledgerline_model::status::{LockHolder, LockState, NodeStatus, ReplicaStatus, Standing, Work};
use ledgerline_model::{
    Answer, GroupId, Outcome, Page, ReadResponse, Reason, Timestamp, export, kv, ledger,
};
use ledgerline_protocol::changes::LoggedCommit;
use ledgerline_protocol::lending::{ChangePage, Lent};
use ledgerline_protocol::notes::{Blamed, Course, Names, Notes, Receipt, Wait};
use ledgerline_protocol::{
    Admin, CommitPlan, Gathered, Readings, Request as Asked, Response, codec,
};

use super::*;

const AT: Timestamp = Timestamp(9);

fn read_results(count: usize) -> Response {
    let entry = ledger::Entry {
        transaction: everything().id,
        timestamp: AT,
        amount: 5,
        counterparty: "b".into(),
        memo: None,
        time: None,
        app: None,
    };
    let item = kv::Item { key: "k".into(), value: kv::Value::Counter(1), version: AT };
    let row = export::Row::Value { partition: "p".into(), item };
    let answers = [
        Answer::Entries(Page { items: vec![entry], next: None }),
        Answer::Rows(Page { items: vec![row], next: Some("k".into()) }),
    ];
    let answers = answers[..count].iter().flat_map(codec::encode).collect();
    let mut gathered = Gathered::new(AT);
    gathered
        .add((0..count as u16).collect(), Readings { answers, stale: false, has_entries: true });
    Response::Gathered(gathered)
}

fn changes() -> Response {
    let plan = CommitPlan::new(&TOPOLOGY, Default::default(), &everything()).unwrap();
    let branches = plan.branches.iter().map(|it| (it.shard, it.body[..].into())).collect();
    let commits = codec::encode(&LoggedCommit { id: plan.key.id, at: AT, branches }).into();
    Response::Lent(Lent::Changes(ChangePage { through: AT, commits }))
}

fn status(node: NodeId) -> Response {
    let replica = |group: GroupId| ReplicaStatus {
        group,
        standing: Standing::Sound,
        term: Default::default(),
        leader: Some(node),
        serving: true,
        last_index: 0,
        applied_index: 0,
        storage: Default::default(),
        work: match TOPOLOGY.group(group).store() {
            Some(_) => Work::Shard(Default::default()),
            None => Work::Decision(Default::default()),
        },
    };
    let status = NodeStatus {
        layout: Default::default(),
        node,
        ready: true,
        replicas: TOPOLOGY.groups_of(node).map(|it| replica(it.id)).collect(),
        reads: Default::default(),
        turns: Default::default(),
        generation_id_source: None,
        timers_failed: 0,
        is_backfilling: false,
        laggards: Default::default(),
        newest_version: Default::default(),
    };
    Response::Status(status.into())
}

fn blamed() -> Box<Blamed> {
    let (shard, names) = (TOPOLOGY.shards()[0].id, Names { partition: "p".into(), key: None });
    Blamed { reason: Reason::Busy, op: Some(0), shard, names: Some(names) }.into()
}

fn notes() -> Response {
    let (total, shard) = (Duration::from_secs(1), blamed().shard);
    let origin = Default::default();
    let receipt = Receipt { began_ms: 1, total, last_sent: total, has_timed_out: false, origin };
    let course = Course {
        began_ms: 1,
        steps_us: [1; 5],
        attempts: 2,
        slowest: Some(shard),
        is_silent: false,
        wait: Some((shard, Wait::Key(blamed().names, None, 3)).into()),
        late: vec![NodeId(1)],
        sync_ms: Some(1),
        tallier: Some(shard),
    };
    let (receipt, course, blamed) = (Some(receipt), Some(course), Some(blamed()));
    Response::Notes(Notes { receipt, course, turned_away: None, blamed }.into())
}

fn true_answer(request: &Asked) -> Response {
    let (transaction, state) = (everything().id, LockState::Waiting);
    match *request {
        Asked::Commit(_) => Response::Claimed(AT, Run::new("A-01", 2).unwrap()),
        Asked::Lookup(_) => Response::Blamed(blamed()),
        Asked::Resolve(..) => Response::Decided(Outcome::Committed(AT)),
        Asked::Read(ref plan) => read_results(plan.parts.len()),
        Asked::Date(protocol::DateQuestion::DatesOf(_)) => Response::Dates(vec![Some(1 << 30)]),
        Asked::Date(_) | Asked::Pin(_) => Response::Read(ReadResponse::new(AT, Vec::new(), false)),
        Asked::Leaders => {
            Response::Leaders(TOPOLOGY.groups().iter().map(|it| Some(it.members[0])).collect(), 1)
        }
        Asked::Admin(node, Admin::Status) => status(node),
        Asked::Admin(_, Admin::Locks { .. }) => {
            Response::Locks(vec![LockHolder { transaction, state, age_ms: 1, keys: Vec::new() }])
        }
        Asked::Admin(_, Admin::Borrow(..)) => changes(),
        Asked::Admin(_, Admin::Notes(_)) => notes(),
        _ => Response::Done,
    }
}

/// The true answer with one of its bytes changed, or grown into a large number. Of a long one, only some bytes.
fn distortions(answer: &Response) -> Vec<Response> {
    let (bytes, huge) = (codec::encode(answer), codec::encode(&u64::MAX));
    let others = [&[0][..], &[1], &[2], &[0x7f], &[0xff], &huge];
    let changed =
        (0..bytes.len()).step_by(1 + bytes.len() / 100).flat_map(|at| others.map(|it| (at, it)));
    let changed = changed.map(|(at, other)| [&bytes[..at], other, &bytes[at + 1..]].concat());
    changed.filter_map(|it| codec::decode(&it).ok()).collect()
}

/// Notes the true answers in the order in which they are asked for, and may put a lie in the place of one.
#[derive(Default)]
struct Witness {
    answers: Vec<Response>,
    lie: Option<(usize, Response)>,
}

struct Asking(&'static str, String, Vec<u8>);

fn calls() -> Vec<Asking> {
    let (id, commit) = (everything().id, pb::CommitRequest::from(everything()).encode_to_vec());
    let reads = r#"{"reads": [{"op": "ledger.entries", "store": "payments", "account": "a"},
        {"op": "store.scan", "store": "seats"}]}"#;
    let read = pb::ReadRequest::from(requests::reads(reads.as_bytes()).unwrap().0).encode_to_vec();
    let stream = |request| {
        let calls = vec![Call { tag: 1, timeout_ms: 0, request: Some(request) }];
        pb::Calls { calls }.encode_to_vec()
    };
    let get = |path: &str| Asking("GET", path.into(), Vec::new());
    let post = |path: &str, body: &str| Asking("POST", path.into(), body.into());
    let grpc =
        |name, it: &[u8]| Asking("POST", format!("/ledgerline.v1.Ledgerline/{name}"), framed(it));
    vec![
        post("/v1/transactions", EVERYTHING),
        post("/v1/batch", &format!(r#"{{"transactions": [{EVERYTHING}]}}"#)),
        post("/v1/reads", reads),
        post(&format!("/v1/transactions/{id}/resolve"), ""),
        get(&format!("/v1/transactions/{id}?explain=true")),
        get("/v1/changes"),
        get("/v1/timestamps?at=2027-01-01T00:00:00Z"),
        Asking("PUT", "/v1/pins/audit".into(), r#"{"ttl_s": 60}"#.into()),
        get("/v1/status"),
        get("/v1/locks"),
        get("/v1/overview"),
        grpc("Commit", &commit),
        grpc("Read", &read),
        grpc("Stream", &stream(Encoded::Commit(commit.clone().into()))),
        grpc("Stream", &stream(Encoded::Read(read.clone().into()))),
    ]
}

async fn make(router: &Router, Asking(method, path, body): &Asking) -> u16 {
    let is_grpc = path.starts_with("/ledgerline");
    let request = Request::builder().method(*method).uri(path);
    let request =
        request.header(CONTENT_TYPE, if is_grpc { "application/grpc" } else { "text/plain" });
    let response = router.clone().oneshot(request.body(Body::from(body.clone())).unwrap());
    let (head, mut body) = response.await.unwrap().into_parts();
    body.frame().await;
    // The console's overview is kept for a while.
    tokio::time::advance(Duration::from_secs(5)).await;
    head.status.as_u16()
}

#[tokio::test(start_paused = true)]
async fn no_answer_of_another_kind_or_with_odd_contents_stops_a_coordinator() {
    let witness = Arc::new(Mutex::new(Witness::default()));
    let ours = witness.clone();
    let router = router(trust::api(TOPOLOGY.clone(), move |request| {
        let (Witness { answers, lie }, answer) =
            (&mut *ours.lock().unwrap(), true_answer(&request));
        let lie = lie.take_if(|(at, _)| *at == answers.len());
        answers.push(answer.clone());
        lie.map_or(answer, |(_, lie)| lie)
    }));
    let mut truths = Vec::new();
    for call in calls() {
        assert_eq!(make(&router, &call).await, 200, "{}", call.1);
        let mut answers = mem::take(&mut *witness.lock().unwrap()).answers;
        assert!(!answers.is_empty(), "{}", call.1);
        // The rest are from more nodes like these.
        answers.truncate(5);
        truths.push((call, answers));
    }
    let kinds = Vec::from_iter(truths.iter().flat_map(|it| it.1.clone()));
    for (call, answers) in &truths {
        for (at, answer) in answers.iter().enumerate() {
            for lie in distortions(answer).into_iter().chain(kinds.clone()) {
                *witness.lock().unwrap() = Witness { answers: Vec::new(), lie: Some((at, lie)) };
                make(&router, call).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_gets_an_answer_of_another_kind_is_not_called_rejected() {
    let api = trust::api(TOPOLOGY.clone(), |_| Response::Done);
    let (status, ..) = post_to(api.node.clone(), "/v1/transactions", EVERYTHING).await;
    assert_eq!(status, 502);
    let batch = format!(r#"{{"transactions": [{EVERYTHING}]}}"#);
    let (.., told) = post_to(api.node.clone(), "/v1/batch", batch).await;
    assert_eq!(told["results"][0]["outcome"], "unknown");
}
