//! The stream `Changes`. The library reads its request, and this writes its pages.

use std::{sync::Arc, time::Duration};

use axum::response::Response;
use bytes::Bytes;
use ledgerline_model::Timestamp;
use ledgerline_proto::change::{self, ChangePage};
use tonic::Status;

use super::failure;
use super::framing::{framed, messages};
use crate::Api;
use crate::changes::Subscription;

/// A page is sent this often, so that its reader knows that the stream is alive.
const HEARTBEAT: Duration = Duration::from_secs(1);

/// The rest of a stream. It is an extension of the library's response, which has no pages.
#[derive(Clone)]
pub struct Pages {
    api: Api,
    wanted: Arc<Subscription>,
    after: Timestamp,
    wait: Duration,
}

impl Pages {
    pub fn new(api: Api, wanted: Subscription, after: Timestamp) -> Self {
        Self { api, wanted: wanted.into(), after, wait: Duration::ZERO }
    }

    async fn next(self) -> Result<(Bytes, Self), Status> {
        let page = self.api.next_changes(&self.wanted, Some(self.after), self.wait, change::encode);
        let page = page.await.map_err(failure)?;
        let rest = Self { after: page.through, wait: HEARTBEAT, ..self };
        Ok((framed(&ChangePage::from(page)), rest))
    }
}

/// Leaves a refusal as it is.
pub async fn add_pages(mut response: Response) -> Response {
    if let Some(pages) = response.extensions_mut().remove() {
        *response.body_mut() = messages(pages, Pages::next);
    }
    response
}
