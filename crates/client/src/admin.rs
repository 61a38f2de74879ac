//! Operators' calls. They are rare, so each makes its own HTTP connection and is tried once.

use http::{Method, Request};
use http_body_util::BodyExt;
use ledgerline_model::overview::{ClusterStatus, Digest, Locks};
use ledgerline_model::{GroupId, Invalid, NodeId, Rejection, status::NodeStatus};
use serde::{Deserialize, de::DeserializeOwned, de::IgnoredAny};
use tower::ServiceExt;

use crate::{Client, Error, dial};

impl Client {
    /// Every node and group, as the first coordinator to answer finds them.
    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        self.ask_a_coordinator("/v1/status").await
    }

    /// The oldest holders of keys and waiters for them, in all shards.
    pub async fn locks(&self, limit: u32) -> Result<Locks, Error> {
        self.ask_a_coordinator(&format!("/v1/locks?limit={limit}")).await
    }

    /// Speaks to one node directly, so it works while the rest of the cluster does not.
    pub fn node(&self, node: NodeId) -> NodeClient {
        NodeClient { client: self.clone(), node }
    }

    async fn ask_a_coordinator<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let all = self.topology().coordinators().iter().copied();
        let allowed = all.filter(|&node| self.via.is_none_or(|via| via == node));
        let tries = allowed.map(|node| self.http(node, Method::GET, path));
        dial::first_answer(tries.collect(), self.timeout).await
    }

    async fn http<T>(&self, node: NodeId, method: Method, path: &str) -> Result<T, Error>
    where
        T: DeserializeOwned,
    {
        let request = Request::builder().method(method).uri(path).body(Default::default());
        let request = request.expect("the names in a topology are fit for a path");
        let channel = dial::connect(&self.topology().node(node).api).await?;
        let response = channel.oneshot(request).await.map_err(Error::unavailable)?;
        let status = response.status();
        let body = response.into_body().collect().await.map_err(Error::unavailable)?.to_bytes();
        if status.is_success() {
            return serde_json::from_slice(&body).map_err(Error::unavailable);
        }
        Err(match serde_json::from_slice(&body) {
            Ok(Problem { field: Some(field), detail }) if status.is_client_error() => {
                let problem = detail.strip_prefix(&format!("{field}: ")).unwrap_or(&detail);
                Rejection::from(Invalid::new(&field, problem)).into()
            }
            Ok(Problem { detail, .. }) => Error::Unavailable(detail),
            Err(_) => Error::unavailable(status),
        })
    }
}

#[derive(Deserialize)]
struct Problem {
    field: Option<String>,
    detail: String,
}

#[derive(Clone)]
pub struct NodeClient {
    client: Client,
    node: NodeId,
}

impl NodeClient {
    pub async fn status(&self) -> Result<NodeStatus, Error> {
        self.ask(Method::GET, "/v1/node").await
    }

    /// Declares that this replica's empty disk is new rather than lost. The group forms once all
    /// three have been told. Does nothing to a disk that was ever in use.
    pub async fn bootstrap(&self, group: GroupId) -> Result<(), Error> {
        self.order(&self.path(group, "bootstrap")).await
    }

    /// Tells a waiting replica that its disk may be believed. A wrong word can lose commits.
    pub async fn vouch(&self, group: GroupId) -> Result<(), Error> {
        self.order(&self.path(group, "vouch")).await
    }

    /// Makes the node hand over every leadership, and take none until it restarts.
    pub async fn drain(&self) -> Result<(), Error> {
        self.order("/v1/node/drain").await
    }

    /// Reads all of the replica's data, holding up the node meanwhile: for a quiet cluster.
    pub async fn digest(&self, group: GroupId) -> Result<Digest, Error> {
        self.ask(Method::GET, &self.path(group, "digest")).await
    }

    fn path(&self, group: GroupId, verb: &str) -> String {
        format!("/v1/node/groups/{}/{verb}", self.client.topology().group(group).name)
    }

    async fn order(&self, path: &str) -> Result<(), Error> {
        self.ask(Method::POST, path).await.map(|IgnoredAny| ())
    }

    async fn ask<T: DeserializeOwned>(&self, method: Method, path: &str) -> Result<T, Error> {
        let only_try = self.client.http(self.node, method, path);
        dial::first_answer(vec![only_try], self.client.timeout).await
    }
}
