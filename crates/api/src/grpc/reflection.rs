//! The standard reflection service. The library gets a call for each question, so it keeps nothing between two.

use std::convert::Infallible;

use axum::body::{Body, BodyDataStream};
use axum::http::{Request, Response, Uri, header::CONTENT_TYPE};
use axum::routing::{MethodRouter, post};
use bytes::Bytes;
use futures_util::StreamExt;
use http_body_util::BodyExt;
use tonic::{Code, Status};
use tower::{ServiceExt, util::BoxCloneSyncService};

use super::framing::messages;
use crate::Api;

pub type Library = BoxCloneSyncService<Request<Body>, Response<tonic::body::Body>, Infallible>;

struct Conversation {
    library: Library,
    uri: Uri,
    /// Each is one message.
    questions: BodyDataStream,
}

pub fn serve(library: Library) -> MethodRouter<Api> {
    post(async move |uri: Uri, body: Body| {
        let start = Conversation { library, uri, questions: body.into_data_stream() };
        ([(CONTENT_TYPE, "application/grpc")], messages(start, Conversation::next))
    })
}

impl Conversation {
    async fn next(mut self) -> Result<(Bytes, Self), Status> {
        let Some(Ok(question)) = self.questions.next().await else { return Err(Status::ok("")) };
        let call = Request::post(&self.uri).body(question.into()).expect("it has been parsed");
        let Ok(response) = self.library.clone().oneshot(call).await;
        let (head, body) = response.into_parts();
        let answer = body.collect().await?;
        match Status::from_header_map(answer.trailers().unwrap_or(&head.headers)) {
            Some(status) if status.code() != Code::Ok => Err(status),
            _ => Ok((answer.to_bytes(), self)),
        }
    }
}
