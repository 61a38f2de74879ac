//! The standard gRPC health service. It says what `/readyz` says.

use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use ledgerline_proto::pb::ledgerline_server::SERVICE_NAME;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse, health_server::Health};

use super::Served;
use crate::Api;
use crate::limits::apart::apart;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);

#[tonic::async_trait]
impl Health for Api {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(&self, request: Request<HealthCheckRequest>) -> Served<HealthCheckResponse> {
        match self.health_of(&request.into_inner().service).await {
            ServingStatus::ServiceUnknown => Err(Status::not_found("there is no such service")),
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    async fn watch(&self, request: Request<HealthCheckRequest>) -> Served<Self::WatchStream> {
        let start = (self.clone(), request.into_inner().service, None);
        let next_change = |(api, service, told): (Self, String, _)| async move {
            loop {
                let status = api.health_of(&service).await;
                if told != Some(status) {
                    let response = HealthCheckResponse { status: status.into() };
                    return Some((Ok(response), (api, service, Some(status))));
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        };
        let changes = stream::unfold(start, move |state| apart(next_change(state)));
        Ok(Response::new(changes.boxed()))
    }
}

impl Api {
    async fn health_of(&self, service: &str) -> ServingStatus {
        match service {
            "" | SERVICE_NAME if self.is_ready().await => ServingStatus::Serving,
            "" | SERVICE_NAME => ServingStatus::NotServing,
            _ => ServingStatus::ServiceUnknown,
        }
    }
}
