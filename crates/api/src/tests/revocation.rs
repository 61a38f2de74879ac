//! A token that is revoked, or can no longer be checked, does nothing more, wherever its request is.

use std::sync::{Arc, Mutex};
use std::{convert::Infallible, time::Duration};

use axum::body::{Body, Bytes};
use axum::http::{self, header::CONTENT_TYPE};
use futures_util::{FutureExt, stream};
use http_body_util::BodyExt;
use ledgerline_model::{NodeId, Topology, TxnId, cluster::Security};
use ledgerline_proto::{Call, Encoded, pb};
use ledgerline_protocol::{EntryTag, REMOVALS, Registry, Request, RequestId, Response, codec};
use ledgerline_security::Token;
use prost::Message;
use serde_json::json;
use tokio::{sync::mpsc, task::JoinHandle, time::sleep};
use tower::ServiceExt;

use super::{EVERYTHING, TOPOLOGY, everything, framed, only_reads};
use crate::{Api, channel, router};

const GRANT: &str = r#"{"app": "shop", "permissions": ["admin"]}"#;
const MOMENT: Duration = Duration::from_millis(10);
const SECOND: Duration = Duration::from_secs(1);

/// A coordinator's API, and a token that may do anything. Its node answers only for the registry.
pub struct Scene {
    pub api: Api,
    token: Token,
    node: Arc<Mutex<FakeNode>>,
}

#[derive(Default)]
struct FakeNode {
    /// `None` while the catalog is out of reach.
    registry: Option<Registry>,
    is_paused: bool,
    taken: Vec<(RequestId, Request)>,
    withdrawn: Vec<RequestId>,
    answers: Vec<(RequestId, Response)>,
}

/// A request whose body is sent bit by bit, and ends when the sender is dropped.
pub type Open = (mpsc::UnboundedSender<Bytes>, JoinHandle<http::Response<Body>>);

impl Scene {
    pub async fn new() -> Self {
        let (mut file, token) = (TOPOLOGY.file().clone(), Token::generate());
        let (authority, root_token, metrics_token, passes) = Default::default();
        file.security = Some(Security { authority, root_token, metrics_token, passes });
        let on_store = |store| ["read", "write", "overdraft"].map(|verb| format!("{verb}:{store}"));
        let mut permissions = ["seats", "payments", "orders"].map(on_store).concat();
        permissions.push("admin".into());
        let grant = json!({"app": "shop", "permissions": permissions}).to_string();
        let registry = Some([(format!("token/{}", token.hash()), grant.into())].into());
        let node = Arc::new(Mutex::new(FakeNode { registry, ..FakeNode::default() }));
        let ((handle, mut inbox), turning) = (channel(|| ()), node.clone());
        tokio::spawn(async move {
            loop {
                sleep(Duration::from_millis(1)).await;
                let node = &mut *turning.lock().unwrap();
                if node.is_paused {
                    continue;
                }
                node.withdrawn.extend(inbox.withdraw());
                for (id, request, _) in inbox.drain() {
                    match (request, &node.registry) {
                        (Request::Registry, Some(it)) => {
                            node.answers.push((id, Response::Registry(it.clone())));
                        }
                        (Request::Registry, None) => {}
                        (request, _) => node.taken.push((id, request)),
                    }
                }
                inbox.respond(node.answers.drain(..));
            }
        });
        let api = Api::new(Topology::new(file).unwrap().into(), NodeId(0), handle);
        let (keyring, handle) = (api.keyring.clone(), api.node.clone());
        tokio::spawn(async move { keyring.follow(&handle).await });
        sleep(MOMENT).await;
        Self { api, token, node }
    }

    pub async fn open(&self, path: &str) -> Open {
        let (sender, mut pieces) = mpsc::unbounded_channel();
        let body =
            stream::poll_fn(move |it| pieces.poll_recv(it).map(|it| it.map(Ok::<_, Infallible>)));
        let request = match path.starts_with('/') {
            true => http::Request::post(path),
            false => http::Request::post(format!("/ledgerline.v1.Ledgerline/{path}"))
                .header(CONTENT_TYPE, "application/grpc"),
        };
        let request = request.header("authorization", format!("Bearer {}", self.token.reveal()));
        let response =
            router(self.api.clone()).oneshot(request.body(Body::from_stream(body)).unwrap());
        let response = tokio::spawn(response.map(Result::unwrap));
        sleep(MOMENT).await;
        (sender, response)
    }

    async fn send(&self, path: &str, body: &[u8]) -> JoinHandle<u16> {
        let status = finish(self.open(path).await, body);
        sleep(MOMENT).await;
        status
    }

    fn node(&self) -> std::sync::MutexGuard<'_, FakeNode> {
        self.node.lock().unwrap()
    }

    pub fn answer_all(&self, response: Response) {
        let FakeNode { taken, answers, .. } = &mut *self.node();
        answers.extend(taken.drain(..).map(|(id, _)| (id, response.clone())));
    }

    fn revoke(&self) {
        self.node().registry = Some([(REMOVALS.into(), codec::encode(&1_u64).into())].into());
    }
}

fn finish((sender, response): Open, body: &[u8]) -> JoinHandle<u16> {
    let _ = sender.send(Bytes::copy_from_slice(body));
    tokio::spawn(status_of(response))
}

/// That of gRPC, if the response has one.
pub async fn status_of(response: JoinHandle<http::Response<Body>>) -> u16 {
    let (head, body) = response.await.unwrap().into_parts();
    let body = body.collect().await.unwrap();
    let grpc = body.trailers().unwrap_or(&head.headers).get("grpc-status");
    grpc.map_or(head.status.as_u16(), |it| it.to_str().unwrap().parse().unwrap())
}

/// Every request that has a body and reaches the node, with a minute's patience.
fn requests() -> [(&'static str, Vec<u8>); 8] {
    let timeout_ms = 60_000;
    let commit = pb::CommitRequest { timeout_ms, ..everything().into() }.encode_to_vec();
    let reads = crate::http::requests::reads(&only_reads()).unwrap().0;
    let read = pb::ReadRequest { timeout_ms, ..reads.into() }.encode_to_vec();
    let id = pb::IdRequest { id: TxnId::generate().to_bytes().into(), timeout_ms }.encode_to_vec();
    let call = Call { tag: 1, timeout_ms, request: Some(Encoded::Commit(commit.clone().into())) };
    [
        ("/v1/transactions", EVERYTHING.replace("_ms\": 9", "_ms\": 60000").into()),
        ("/v1/reads", [br#"{"timeout_ms": 60000, "#, &only_reads()[1..]].concat()),
        ("Commit", framed(&commit)),
        ("Read", framed(&read)),
        ("Stream", framed(&pb::Calls { calls: vec![call] }.encode_to_vec())),
        ("/v1/tokens", GRANT.into()),
        ("Resolve", framed(&id)),
        ("Lookup", framed(&id)),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_request_that_was_begun_before_the_revocation_cannot_be_finished_after_it() {
    for (path, body) in requests() {
        for sent_before in [0, 7, body.len() - 1] {
            let scene = Scene::new().await;
            let open = scene.open(path).await;
            open.0.send(body[..sent_before].to_vec().into()).unwrap();
            scene.revoke();
            sleep(SECOND).await;
            let status = finish(open, &body[sent_before..]).await.unwrap();
            assert!(
                matches!(status, 401 | 16) && scene.node().taken.is_empty(),
                "{path}: {status}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_tells_its_leader_which_entry_of_the_registry_it_depends_on() {
    for (path, body) in requests().iter().step_by(2).take(3) {
        let scene = Scene::new().await;
        let _status = scene.send(path, body).await;
        let node = scene.node();
        let (_, Request::Commit(plan)) = &node.taken[0] else { panic!("{path} is no commit") };
        let entry = node.registry.iter().flat_map(Registry::keys).next();
        assert_eq!(plan.token, entry.map(|name| EntryTag::of(name)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_resolve_and_a_change_to_the_registry_name_their_token_too() {
    let kinds = ["Resolve", "/v1/tokens"];
    for (path, body) in requests().into_iter().filter(|(path, _)| kinds.contains(path)) {
        let scene = Scene::new().await;
        let _status = scene.send(path, &body).await;
        let node = scene.node();
        let entry = node.registry.iter().flat_map(Registry::keys).next().unwrap();
        match &node.taken[0].1 {
            Request::Register { by, .. } => assert_eq!(by.as_ref(), Some(entry)),
            Request::Resolve(_, token) | Request::ResolveAsAdmin(_, token) => {
                assert_eq!(token.map(|it| it.tag), Some(EntryTag::of(entry)));
            }
            other => panic!("{path} is {other:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_revoked_tokens_streams_and_half_sent_requests_end_at_once() {
    for (path, body) in requests() {
        let scene = Scene::new().await;
        let (sender, response) = scene.open(path).await;
        sender.send(body[..7].to_vec().into()).unwrap();
        let status = tokio::spawn(status_of(response));
        scene.revoke();
        sleep(SECOND).await;
        assert!(sender.is_closed(), "{path} is still read");
        assert!(matches!(status.await.unwrap(), 401 | 16));
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_outwaits_its_token_in_the_queue_is_not_begun() {
    for (path, body) in &requests()[..5] {
        let scene = Scene::new().await;
        scene.node().is_paused = true;
        let status = scene.send(path, body).await;
        scene.revoke();
        sleep(11 * SECOND).await;
        scene.node().is_paused = false;
        status.await.unwrap();
        assert!(scene.node().taken.is_empty(), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_the_node_has_taken_is_withdrawn_and_never_called_a_rejection() {
    for (path, body) in requests() {
        let scene = Scene::new().await;
        let status = scene.send(path, &body).await;
        sleep(SECOND).await;
        assert!(scene.node().taken.len() == 1 && !status.is_finished(), "{path}");
        scene.revoke();
        sleep(SECOND).await;
        let taken = scene.node().taken[0].0;
        assert_eq!(scene.node().withdrawn, [taken], "{path}");
        assert!(matches!(status.await.unwrap(), 504 | 4 | 0), "{path}");
        scene.node().answers.push((taken, Response::Undecided));
        sleep(MOMENT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_questions_about_ids_outlast_a_catalog_that_is_out_of_reach() {
    for (path, body) in requests().into_iter().filter(|(path, _)| *path != "/v1/tokens") {
        let scene = Scene::new().await;
        let status = scene.send(path, &body).await;
        sleep(30 * SECOND).await;
        assert!(!status.is_finished(), "{path}: a token in force keeps its whole timeout");
        scene.node().registry = None;
        sleep(10 * SECOND).await;
        let is_about_an_id = matches!(path, "Resolve" | "Lookup");
        assert_eq!(scene.node().withdrawn.is_empty(), is_about_an_id, "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_makes_no_other_even_before_this_node_has_heard_of_its_revocation() {
    let scene = Scene::new().await;
    scene.revoke();
    assert_eq!(scene.send("/v1/tokens", GRANT.as_bytes()).await.await.unwrap(), 401);
    assert!(scene.node().taken.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_creation_begins_again_if_another_token_is_revoked_meanwhile() {
    let scene = Scene::new().await;
    let status = scene.send("/v1/tokens", GRANT.as_bytes()).await;
    let changed = Response::Rejected(ledgerline_model::Invalid::new("registry", "").into());
    for (seen, response) in [(0, changed), (1, Response::Done)] {
        let (id, request) = scene.node().taken.remove(0);
        assert!(matches!(request, Request::Register { removals, .. } if removals == seen));
        let count = codec::encode(&1_u64).into();
        scene.node().registry.as_mut().unwrap().insert(REMOVALS.into(), count);
        scene.node().answers.push((id, response));
        sleep(MOMENT).await;
    }
    assert_eq!(status.await.unwrap(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_leaving_begins_nothing_and_answers_what_it_has_begun() {
    for (path, body) in requests() {
        let scene = Scene::new().await;
        let begun = scene.send(path, &body).await;
        scene.api.node.leave();
        scene.send(path, &body).await.await.unwrap();
        assert!(scene.node().taken.len() == 1 && !begun.is_finished(), "{path}");
        scene.api.node.give_up();
        sleep(MOMENT).await;
        assert!(begun.is_finished(), "{path}");
    }
}
