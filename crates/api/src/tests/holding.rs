//! What an open gRPC call makes the node keep is charged, and has a deadline.

use std::time::Duration;

use http_body_util::BodyExt;
use ledgerline_proto::{Call, Encoded, MESSAGE_BYTES, pb};
use prost::Message;
use tokio::time::{sleep, timeout};
use tonic::Code;

use super::framed;
use super::revocation::{Scene, status_of};
use crate::channel::window::Window;

/// A message that is all one unknown field.
fn padding(bytes: usize) -> Vec<u8> {
    let mut message = Vec::new();
    prost::encoding::bytes::encode(15, &vec![0; bytes], &mut message);
    framed(&message)
}

#[tokio::test(start_paused = true)]
async fn a_call_has_ten_seconds_from_its_headers_to_its_end() {
    let scene = Scene::new().await;
    for method in ["Commit", "Read", "Lookup", "Resolve", "Describe"] {
        for sent in [Vec::new(), padding(9)] {
            let (sender, response) = scene.open(method).await;
            sender.send(sent.into()).unwrap();
            let status = timeout(Duration::from_secs(11), status_of(response)).await;
            assert_eq!(status, Ok(Code::DeadlineExceeded as u16), "{method}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn calls_that_lack_only_their_end_share_the_budget_for_uploads() {
    let (scene, mut calls) = (Scene::new().await, Vec::new());
    for _ in 0..40 {
        calls.push(scene.open("Commit").await);
        calls.last().unwrap().0.send(padding(4 << 20).into()).unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    assert_eq!(calls.iter().filter(|(_, response)| !response.is_finished()).count(), 32);
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_too_large_is_refused_at_its_first_bytes() {
    let scene = Scene::new().await;
    let reflection = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    for (method, bytes, code) in [
        ("Commit", MESSAGE_BYTES, Code::InvalidArgument),
        ("Stream", MESSAGE_BYTES, Code::ResourceExhausted),
        // The library ends this stream without saying why.
        (reflection, 2_000, Code::Ok),
    ] {
        let (sender, response) = scene.open(method).await;
        sender.send(padding(bytes)[..5].to_vec().into()).unwrap();
        assert_eq!(status_of(response).await, code as u16, "{method}");
    }
}

#[tokio::test(start_paused = true)]
async fn streams_that_swamp_the_node_leave_each_other_stream_a_thousand_calls() {
    let scene = Scene::new().await;
    Window::default().update(scene.api.node.shared(), 1 << 20, 0);
    let call = Call { tag: 1, timeout_ms: 0, request: Some(Encoded::Leaders(pb::Empty {})) };
    let (sender, response) = scene.open("Stream").await;
    sender.send(framed(&pb::Calls { calls: vec![call; 1_030] }.encode_to_vec()).into()).unwrap();
    let frame = response.await.unwrap().into_body().frame().await.unwrap().unwrap();
    let turned_away = pb::Replies::decode(&frame.into_data().unwrap()[5..]).unwrap();
    assert_eq!(turned_away.replies.len(), 6);
}
