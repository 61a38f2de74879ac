//! Operators' calls. They are rare, so each makes its own HTTP connection and is tried once.

use bytes::Bytes;
use futures_util::future::join_all;
use http::{HeaderMap, Method, Request, StatusCode};
use http_body_util::BodyExt;
use ledgerline_model::access::{Grant, TokenEntry, UNVERIFIED};
use ledgerline_model::explain::{At, Explanation};
use ledgerline_model::layout::Layout;
use ledgerline_model::overview::{ClusterStatus, Digest, Locks};
use ledgerline_model::{
    GroupId, Invalid, NodeId, Rejection,
    status::{LockHolder, NodeStatus},
};
use ledgerline_model::{Reason, TxnId};
use serde::{Deserialize, de::DeserializeOwned, de::IgnoredAny};
use tokio::sync::OnceCell;
use tonic::transport::Channel;
use tower::ServiceExt;

use crate::dial::{self, Dialler};
use crate::{Client, Error, Token};

impl Error {
    /// Whether the node is up, and does not take the caller's token, or cannot check it just now.
    pub fn is_about_the_token(&self) -> bool {
        matches!(self, Self::Rejected(Rejection::Unauthenticated | Rejection::Forbidden(_)))
            || self.is_unverified()
    }

    fn is_unverified(&self) -> bool {
        matches!(self, Self::Unavailable(why) if why == UNVERIFIED)
    }
}

impl Client {
    /// Every node and group, as the first coordinator to answer finds them.
    pub async fn status(&self) -> Result<ClusterStatus, Error> {
        self.ask_a_coordinator("/v1/status").await
    }

    /// Asks every node for itself, so that the answers depend on no leader and no majority. But a
    /// store node answers only to the root token: with any other, a coordinator asks for us. It also asks
    /// any coordinator that cannot check our token, as in a change of keys while the catalog is down.
    pub async fn survey(&self) -> Vec<Result<NodeStatus, Error>> {
        let relayed = OnceCell::new();
        let ask = async |node| match self.node(node).status().await {
            Err(Error::Rejected(Rejection::Unauthenticated))
                if !self.topology().is_coordinator(node) =>
            {
                let all =
                    relayed.get_or_init(|| self.status()).await.as_ref().map_err(Error::clone)?;
                let status = all.of_node(&self.topology().node(node).name).cloned();
                status.ok_or_else(|| Error::unavailable("it did not answer the coordinator"))
            }
            Err(error) if error.is_unverified() => {
                let all = relayed.get_or_init(|| self.status()).await.as_ref().ok();
                let name = &self.topology().node(node).name;
                all.and_then(|it| it.of_node(name).cloned()).ok_or(error)
            }
            answer => answer,
        };
        join_all(self.topology().nodes().map(ask)).await
    }

    /// Looks the id up, with why it was slow or refused.
    pub async fn explain(&self, id: TxnId) -> Result<Explained, Error> {
        self.ask_a_coordinator(&format!("/v1/transactions/{id}?explain=true")).await
    }

    /// The oldest holders of keys and waiters for them, in all shards.
    pub async fn locks(&self, limit: u32) -> Result<Locks, Error> {
        self.ask_a_coordinator(&format!("/v1/locks?limit={limit}")).await
    }

    /// Returns the new token, which cannot be learned again, and the id to revoke it by.
    pub async fn create_token(&self, grant: &Grant) -> Result<(Token, String), Error> {
        #[derive(Deserialize)]
        struct Created {
            id: String,
            token: String,
        }
        let body = serde_json::to_string(grant).expect("plain data");
        let Created { id, token } = self.change_tokens(Method::POST, "/v1/tokens", body).await?;
        Ok((token.parse().map_err(Error::unavailable)?, id))
    }

    pub async fn tokens(&self) -> Result<Vec<TokenEntry>, Error> {
        self.ask_a_coordinator("/v1/tokens").await
    }

    /// Its timers still fire. If it was stolen, go on to [`stop_timers_of`](Self::stop_timers_of).
    pub async fn revoke_token(&self, id: &str) -> Result<(), Error> {
        self.delete_at_token(id, "").await
    }

    /// Has every timer that this revoked token has set fail when it is due. An id that the cluster does not list as
    /// revoked is refused, unless it `may_be_unlisted`.
    pub async fn stop_timers_of(&self, id: &str, may_be_unlisted: bool) -> Result<(), Error> {
        self.delete_at_token(id, &format!("/timers?unlisted={may_be_unlisted}")).await
    }

    async fn delete_at_token(&self, id: &str, rest: &str) -> Result<(), Error> {
        if id.is_empty() || !id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Err(Rejection::from(Invalid::new("id", "is not a token's id")).into());
        }
        let path = format!("/v1/tokens/{id}{rest}");
        self.change_tokens(Method::DELETE, &path, String::new()).await.map(|IgnoredAny| ())
    }

    /// Speaks to one node directly, so it works while the rest of the cluster does not.
    pub fn node(&self, node: NodeId) -> NodeClient {
        NodeClient { client: self.clone(), node }
    }

    async fn ask_a_coordinator<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let tries =
            self.coordinators().map(|node| self.http(node, Method::GET, path, String::new()));
        dial::first_answer(tries.collect(), self.timeout).await
    }

    async fn change_tokens<T>(&self, method: Method, path: &str, body: String) -> Result<T, Error>
    where
        T: DeserializeOwned,
    {
        let node = self.coordinator_for_a_change().await?;
        dial::first_answer(vec![self.http(node, method, path, body)], self.timeout).await
    }

    /// A change must not be made twice, or after its refusal. So it goes to only one coordinator, which
    /// has just shown that it can reach the catalog.
    pub(crate) async fn coordinator_for_a_change(&self) -> Result<NodeId, Error> {
        let tries = self.coordinators().map(|node| async move {
            self.http(node, Method::GET, "/v1/tokens", String::new()).await.map(|IgnoredAny| node)
        });
        dial::first_answer(tries.collect(), self.timeout).await
    }

    pub(crate) fn coordinators(&self) -> impl Iterator<Item = NodeId> {
        let all = self.topology().coordinators().iter().copied();
        all.filter(|&node| self.via.is_none_or(|via| via == node))
    }

    pub(crate) async fn http<T>(
        &self,
        node: NodeId,
        method: Method,
        path: &str,
        body: String,
    ) -> Result<T, Error>
    where
        T: DeserializeOwned,
    {
        let (status, body) =
            self.node(node).connect().await?.send(method, path, body, drop).await?;
        if status.is_success() {
            return serde_json::from_slice(&body).map_err(Error::unavailable);
        }
        Err(match serde_json::from_slice(&body) {
            _ if status == StatusCode::UNAUTHORIZED => Rejection::Unauthenticated.into(),
            Ok(Problem { field: Some(field), detail }) if status.is_client_error() => {
                let problem = detail.strip_prefix(&format!("{field}: ")).unwrap_or(&detail);
                let is_forbidden = status == StatusCode::FORBIDDEN;
                let kind = if is_forbidden { Rejection::Forbidden } else { Rejection::Invalid };
                kind(Invalid::new(&field, problem)).into()
            }
            Ok(Problem { detail, .. }) => Error::Unavailable(detail),
            Err(_) => Error::unavailable(status),
        })
    }
}

/// A lookup's answer, as the HTTP API has it.
#[derive(Clone, Debug, serde::Serialize, Deserialize)]
pub struct Explained {
    /// `committed`, `aborted` or `unknown`.
    pub outcome: String,
    pub id: TxnId,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<At>,
    #[serde(flatten)]
    pub rest: serde_json::Map<String, serde_json::Value>,
    /// `None` if nothing is kept of the id.
    pub explain: Option<Explanation>,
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

/// One HTTP/2 connection to a node, with the client's credentials.
pub struct HttpConnection {
    channel: Channel,
    headers: HeaderMap,
}

impl HttpConnection {
    /// Returns the response's status and body.
    pub async fn post(&self, path: &str, body: String) -> Result<(StatusCode, Bytes), Error> {
        self.send(Method::POST, path, body, drop).await
    }

    /// The same, or a GET if there is no body. It tells `note` the size of each part of the answer, as that arrives.
    pub async fn call(
        &self,
        path: &str,
        body: Option<String>,
        note: impl FnMut(usize),
    ) -> Result<(StatusCode, Bytes), Error> {
        let method = if body.is_some() { Method::POST } else { Method::GET };
        self.send(method, path, body.unwrap_or_default(), note).await
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        body: String,
        mut note: impl FnMut(usize),
    ) -> Result<(StatusCode, Bytes), Error> {
        let request =
            Request::builder().method(method).uri(path).body(tonic::body::Body::new(body));
        let mut request = request.map_err(Error::unavailable)?;
        *request.headers_mut() = self.headers.clone();
        let response = self.channel.clone().oneshot(request).await.map_err(Error::unavailable)?;
        let status = response.status();
        let body =
            response.into_body().inspect_frame(|it| note(it.data_ref().map_or(0, Bytes::len)));
        Ok((status, body.collect().await.map_err(Error::unavailable)?.to_bytes()))
    }
}

impl NodeClient {
    /// For calls to the HTTP API that this crate has no method for.
    pub async fn connect(&self) -> Result<HttpConnection, Error> {
        let Self { client, node } = self;
        let dialler =
            Dialler::node(client.topology(), *node, &client.shared.credentials).of_any_cluster();
        Ok(HttpConnection { channel: dialler.connect().await?, headers: dialler.headers() })
    }

    pub async fn status(&self) -> Result<NodeStatus, Error> {
        self.ask(Method::GET, "/v1/node").await
    }

    /// As this coordinator last heard of it, or else as its own cluster file has it.
    pub async fn layout(&self) -> Result<Layout, Error> {
        self.ask(Method::GET, "/v1/layout").await
    }

    /// Oldest first. Only a shard's leader has any.
    pub async fn locks(&self, limit: u32) -> Result<Vec<LockHolder>, Error> {
        self.ask(Method::GET, &format!("/v1/node/locks?limit={limit}")).await
    }

    /// Declares that this replica's empty disk is new rather than lost. The group forms once all
    /// three have been told. Does nothing to a disk that was ever in use.
    pub async fn bootstrap(&self, group: GroupId) -> Result<(), Error> {
        self.order(&self.path(group, "bootstrap")).await
    }

    /// Tells a waiting replica to go on. It is rejected unless that can lose no commit.
    pub async fn vouch(&self, group: GroupId) -> Result<(), Error> {
        self.order(&self.path(group, "vouch")).await
    }

    /// Tells a waiting or halted replica to go on, whatever commits that loses.
    pub async fn vouch_accepting_loss(&self, group: GroupId) -> Result<(), Error> {
        self.order(&self.path(group, "vouch?accept_loss=true")).await
    }

    /// Tells a replica that has only rebooted, and has found nothing wrong, that its disk is not an
    /// older copy. A wrong word can lose commits.
    pub async fn vouch_rebooted(&self, group: GroupId) -> Result<(), Error> {
        self.order(&self.path(group, "vouch-rebooted")).await
    }

    /// As [`Self::vouch_rebooted`], though the log may end in a broken write. That can lose its commits.
    pub async fn vouch_torn(&self, group: GroupId) -> Result<(), Error> {
        self.order(&self.path(group, "vouch-torn")).await
    }

    /// Has the group stop reporting the loss of this id. It repairs nothing.
    pub async fn clear_loss(&self, group: GroupId, id: u32) -> Result<(), Error> {
        self.order(&self.path(group, &format!("clear-loss?loss={id}"))).await
    }

    /// Makes the node hand over every leadership, and take none until it restarts.
    pub async fn drain(&self) -> Result<(), Error> {
        self.order("/v1/node/drain").await
    }

    /// Reads all of the replica's data. Replicas at the same index have the same digest.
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
        let only_try = self.client.http(self.node, method, path, String::new());
        dial::first_answer(vec![only_try], self.client.timeout).await
    }
}
