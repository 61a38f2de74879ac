//! A token that the registry has no room for is refused in the request's own terms.

use std::time::Duration;

use axum::body::to_bytes;
use ledgerline_model::Invalid;
use ledgerline_protocol::Response;
use serde_json::{Value, json};

use super::revocation::Scene;

#[tokio::test(start_paused = true)]
async fn a_refused_token_is_told_which_limit_it_has_met() {
    for (prefixes, field, limit) in [(300, "permissions", "4026"), (1, "cluster", "2048")] {
        let scene = Scene::new().await;
        let permissions = Vec::from_iter((0..prefixes).map(|it| format!("write:seats:event-{it}")));
        let (sender, response) = scene.open("/v1/tokens").await;
        sender.send(json!({"app": "till", "permissions": permissions}).to_string().into()).unwrap();
        drop(sender);
        tokio::time::sleep(Duration::from_millis(100)).await;
        scene.answer_all(Response::Rejected(Invalid::new("name", "has no room").into()));
        let problem = to_bytes(response.await.unwrap().into_body(), usize::MAX).await.unwrap();
        let problem: Value = serde_json::from_slice(&problem).unwrap();
        assert_eq!((&problem["status"], &problem["field"]), (&json!(400), &json!(field)));
        assert!(problem["detail"].as_str().unwrap().contains(limit), "{problem}");
    }
}
