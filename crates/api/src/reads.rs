//! From what the shards have answered to what a reader is told.
//!
//! A ledger's entries are stored without their dates, so that a commit pays nothing for those, and with
//! only an alias for their application. Both are looked up here.

use std::time::Duration;

use ledgerline_model::{Answer, Date, ReadResponse, Timestamp};
use ledgerline_protocol::{DateQuestion, Request, Response, Unavailable};
use tokio::time::{Instant, timeout_at};

use crate::Api;
use crate::auth::denial::Denial;
use crate::channel::GRACE;
use crate::doubts::Doubts;

/// So many timestamps go into one question to the catalog.
const STAMPS_AT_ONCE: usize = 4_096;

impl Api {
    /// A read's answer in the form that `encode` gives it, or else the response that says why not.
    pub(crate) async fn answer_read<T: Send + 'static>(
        &self,
        planned: Result<(Request, Doubts), Denial>,
        timeout: Duration,
        encode: fn(ReadResponse) -> T,
    ) -> Result<T, Response> {
        let deadline = Instant::now() + timeout;
        let (request, doubts) = planned?;
        let delivery = self.node.exchange(request, timeout).await;
        let bytes = delivery.bytes();
        let response = self.complete(delivery.response, doubts, deadline).await;
        let encode = move || {
            let _charge = delivery.charge;
            match response.decoded() {
                Response::Read(response) => Ok(encode(response)),
                other => Err(other),
            }
        };
        self.encode_by(deadline, bytes, encode).await?
    }

    pub(crate) async fn encode_by<T: Send + 'static>(
        &self,
        deadline: Instant,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Response> {
        let done = timeout_at(deadline + GRACE, self.costly.encode(bytes, work)).await;
        done.map_err(|_| Response::Unavailable(Unavailable::TimedOut))
    }

    /// A response without entries or doubts is returned as it is.
    pub(crate) async fn complete(
        &self,
        response: Response,
        doubts: Doubts,
        deadline: Instant,
    ) -> Response {
        let bytes = match &response {
            Response::Gathered(it) if it.has_entries() || !doubts.is_empty() => it.bytes(),
            _ => return response,
        };
        let (Ok(mut response) | Err(mut response)) =
            self.encode_by(deadline, bytes, move || response.decoded()).await;
        let Response::Read(read) = &mut response else { return response };
        read.warnings = self.warnings(doubts, read, deadline).await;
        let pages = read
            .results
            .iter_mut()
            .filter_map(|it| if let Answer::Entries(page) = it { Some(page) } else { None });
        let mut entries = Vec::from_iter(pages.flat_map(|page| &mut page.items));
        entries.sort_by_key(|entry| entry.timestamp);
        if entries.iter().flat_map(|it| &it.app).any(|it| self.keyring.name_of(it).is_none())
            && timeout_at(deadline, self.keyring.await_names(Instant::now())).await.is_err()
        {
            return Response::Unavailable(Unavailable::TimedOut);
        }
        let mut rest = &mut entries[..];
        while !rest.is_empty() {
            let stamps: Vec<Timestamp> =
                rest.iter().take(STAMPS_AT_ONCE).map(|it| it.timestamp).collect();
            let question = Request::Date(DateQuestion::DatesOf(stamps));
            let dates = match self.node.call(question, deadline - Instant::now()).await {
                Response::Dates(dates) if (1..=rest.len()).contains(&dates.len()) => dates,
                other @ (Response::Rejected(_) | Response::Unavailable(_)) => return other,
                _ => return Response::Unavailable(Unavailable::TimedOut),
            };
            for (entry, unix_s) in rest.iter_mut().zip(&dates) {
                entry.time = unix_s.map(|it| Date(it.saturating_mul(1_000)));
                entry.app = entry.app.take().map(|it| self.keyring.name_of(&it).unwrap_or(it));
            }
            rest = &mut rest[dates.len()..];
        }
        response
    }
}
