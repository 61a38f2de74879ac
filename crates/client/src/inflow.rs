//! Tells a long message on a slow link from silence.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use http::{Request, Response};
use http_body_util::BodyExt;
use ledgerline_proto::pb::ledgerline_client::LedgerlineClient;
use tonic::body::Body;
use tonic::transport::{Channel, Error};
use tower::{ServiceExt, util::BoxService};

#[derive(Clone, Default)]
pub struct Inflow(Arc<AtomicBool>);

impl Inflow {
    /// A stub whose answers, of any length, are watched.
    pub fn watching(
        self,
        channel: Channel,
    ) -> LedgerlineClient<BoxService<Request<Body>, Response<Body>, Error>> {
        let note = move |frame| {
            self.0.store(true, Relaxed);
            frame
        };
        let watch = |answer: Response<Body>| answer.map(|body| Body::new(body.map_frame(note)));
        let service = BoxService::new(channel.map_response(watch));
        LedgerlineClient::new(service).max_decoding_message_size(usize::MAX)
    }

    /// Whether any part of an answer has come since this was last called.
    pub fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}
