//! Following and changing the cluster's layout.
//!
//! Commits and reads need neither, because coordinators split them by shard: a client can use a store that
//! was added after it was made.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use http::Method;
use ledgerline_model::layout::{Layout, NewHost, NewStore};
use serde::{Serialize, de::IgnoredAny};
use tokio::time::{Instant, timeout_at};

use crate::{Client, Error, dial};

/// How long the other coordinators get once one has answered, which may be one that is cut off.
const STRAGGLERS: Duration = Duration::from_millis(100);

impl Client {
    /// A client whose [`topology`](Self::topology) has the latest layout of any coordinator that answers.
    /// If none has a later one than this client, it is a clone.
    pub async fn refreshed(&self) -> Self {
        let ask = |node| self.http::<Layout>(node, Method::GET, "/v1/layout", String::new());
        let mut answers = FuturesUnordered::from_iter(self.coordinators().map(ask));
        let (mut latest, mut deadline) = (self.topology().clone(), Instant::now() + self.timeout);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            let Ok(layout) = answer else { continue };
            deadline = deadline.min(Instant::now() + STRAGGLERS);
            if layout.version > latest.version()
                && let Ok(later) = latest.with_layout(layout)
            {
                latest = Arc::new(later);
            }
        }
        if Arc::ptr_eq(&latest, self.topology()) {
            return self.clone();
        }
        Self { shared: Self::new_as(latest, self.shared.credentials.clone()).shared, ..*self }
    }

    /// Returns once the layout has the store. It takes requests a moment later, when it is no longer
    /// [forming](ledgerline_model::Store::is_forming). To repeat the call changes nothing.
    pub async fn add_store(&self, store: &NewStore) -> Result<(), Error> {
        self.reshape("/v1/layout/stores", store).await
    }

    /// It needs the root token. To repeat the call changes nothing.
    pub async fn add_host(&self, host: &NewHost) -> Result<(), Error> {
        self.reshape("/v1/layout/hosts", host).await
    }

    async fn reshape(&self, path: &str, change: &impl Serialize) -> Result<(), Error> {
        let body = serde_json::to_string(change).expect("plain data");
        let tries = self.coordinators().map(|it| self.http(it, Method::POST, path, body.clone()));
        dial::first_answer(tries.collect(), self.timeout).await.map(|IgnoredAny| ())
    }
}
