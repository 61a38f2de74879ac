//! The gRPC front: the service of `proto/`, with the standard health and reflection services.

mod changes;
mod framing;
mod health;
mod pages;
mod places;
mod reflection;
pub(crate) mod stream;

use std::time::Duration;

use axum::routing::{post, post_service};
use axum::{middleware::map_response, response};
use futures_util::stream::{Empty, empty};
use ledgerline_model::explain::At;
use ledgerline_model::{Date, Invalid, Rejection, Timestamp, Topology, TxnId};
use ledgerline_proto::change::ChangePage;
use ledgerline_proto::pb::ledgerline_server::{self, Ledgerline, LedgerlineServer};
use ledgerline_proto::{DESCRIPTORS, MESSAGE_BYTES, pb};
use ledgerline_protocol::{Request, Response, Unavailable};
use prost::Message;
use tonic::{Code, Status, Streaming};
use tonic_health::pb::{FILE_DESCRIPTOR_SET as HEALTH_DESCRIPTORS, health_server::HealthServer};

use self::reflection::Library;
use crate::auth::caller::{self, Caller, Need};
use crate::auth::denial::Denial;
use crate::changes::Subscription;
use crate::doubts::Doubts;
use crate::inputs::{HeaderId, HeaderTrace};
use crate::limits::uploads::Framing;
use crate::problem::{Problem, WRONG_KIND};
use crate::route::Route;
use crate::{Api, UNDECIDED, ids};

type Served<T> = Result<tonic::Response<T>, Status>;

/// A question about the service's description names one file or symbol.
const REFLECTION_BYTES: usize = 1_024;

pub fn routes(api: &Api) -> Vec<Route> {
    use Need::{Data, Member, Resolve};
    let service = LedgerlineServer::new(api.clone()).max_decoding_message_size(MESSAGE_BYTES);
    let path = |method: &str| format!("/{}/{method}", ledgerline_server::SERVICE_NAME);
    let library = || post_service(service.clone()).layer(map_response(reject_unreadable));
    let rpc = |need, method| Route::new(need, path(method), library()).framed(Framing::Call);
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(HEALTH_DESCRIPTORS)
    };
    let current = reflection().build_v1().expect("the descriptors were made by the build");
    let older = reflection().build_v1alpha().expect("the descriptors were made by the build");
    let reflect = |version| format!("/grpc.reflection.{version}.ServerReflection/{{method}}");
    let questions = Framing::Stream(REFLECTION_BYTES);
    vec![
        rpc(Data, "Commit").with_id(),
        rpc(Data, "Read"),
        rpc(Member, "Lookup").with_id(),
        rpc(Resolve, "Resolve").with_id(),
        // Each call on it is checked like the method of the same name.
        Route::new(Member, path("Stream"), post(stream::open))
            .framed(Framing::Stream(MESSAGE_BYTES)),
        rpc(Member, "Describe"),
        Route::new(
            Need::Follow,
            path("Changes"),
            library().layer(map_response(changes::add_pages)),
        )
        .framed(Framing::Call),
        Route::new(Member, reflect("v1"), reflection::serve(Library::new(current)))
            .framed(questions),
        Route::new(Member, reflect("v1alpha"), reflection::serve(Library::new(older)))
            .framed(questions),
        Route::open(
            "/grpc.health.v1.Health/{method}",
            post_service(HealthServer::new(api.clone())),
        )
        .with_body(),
    ]
}

#[tonic::async_trait]
impl Ledgerline for Api {
    type StreamStream = Empty<Result<pb::Replies, Status>>;
    type ChangesStream = Empty<Result<ChangePage, Status>>;

    async fn commit(&self, request: tonic::Request<pb::CommitRequest>) -> Served<pb::Outcome> {
        let id = id_of(&request, &request.get_ref().id).map_err(rejected)?;
        let HeaderTrace(trace) = request.extensions().get().copied().unwrap_or_default();
        let origin = request.get_ref().origin().map_err(rejected)?.within(trace);
        let (api, caller, mut request) = self.admit(request)?;
        request.id = id;
        let mut timeout = timeout(request.timeout_ms).map_err(rejected)?;
        if request.id.is_empty() {
            let Some((date_ms, left)) = ids::await_date(&self.node, timeout).await else {
                return Err(failure(ids::UNDATED));
            };
            (request.id, timeout) = (self.ids.draw(date_ms).to_bytes().into(), left);
        }
        let id = request.id.clone();
        let bytes = request.encoded_len() + bytes_of(&request.ops) + bytes_of(&request.reads);
        let (topology, sender) = (self.topology(), caller.clone());
        let decode = move || sender.commit(&topology, &request.try_into()?, origin);
        let plan = self.costly.decode(bytes, decode).await.unwrap_or_else(|it| Err(it.into()));
        outcome(id, api.ask(&caller, plan, timeout).await)
    }

    async fn read(&self, request: tonic::Request<pb::ReadRequest>) -> Served<pb::ReadResponse> {
        let (api, caller, request) = self.admit(request)?;
        let timeout = timeout(request.timeout_ms).map_err(rejected)?;
        let bytes = request.encoded_len() + bytes_of(&request.reads);
        let topology = self.topology();
        let decode = move || plan_read(&topology, &caller, request);
        let plan = self.costly.decode(bytes, decode).await.unwrap_or_else(|it| Err(it.into()));
        let answer = api.answer_read(plan, timeout, pb::ReadResponse::from).await;
        answer.map(tonic::Response::new).map_err(failure)
    }

    async fn lookup(&self, request: tonic::Request<pb::IdRequest>) -> Served<pb::Outcome> {
        self.ask_about(request, Caller::lookup).await
    }

    async fn resolve(&self, request: tonic::Request<pb::IdRequest>) -> Served<pb::Outcome> {
        self.ask_about(request, Caller::resolve).await
    }

    async fn stream(&self, _: tonic::Request<Streaming<pb::Calls>>) -> Served<Self::StreamStream> {
        unreachable!("its route goes to `stream::open`")
    }

    async fn changes(
        &self,
        request: tonic::Request<pb::ChangesRequest>,
    ) -> Served<Self::ChangesStream> {
        let (api, caller, pb::ChangesRequest { after, stores, limit, partition_prefix }) =
            self.admit(request)?;
        let stores = stores.into_iter().map(String::from).collect();
        let prefix = partition_prefix.map(String::from);
        let wanted = Subscription { caller, stores, prefix, limit: (limit > 0).then_some(limit) };
        wanted.check(&api).await.map_err(failure)?;
        let mut response = tonic::Response::new(empty());
        response.extensions_mut().insert(changes::Pages::new(api, wanted, Timestamp(after)));
        Ok(response)
    }

    async fn describe(&self, _: tonic::Request<pb::Empty>) -> Served<pb::Cluster> {
        let topology = self.topology();
        let (file, layout) = (topology.file().for_clients().to_toml(), topology.layout().to_json());
        let name = topology.cluster_name().into();
        Ok(tonic::Response::new(pb::Cluster { file: file.into(), layout: layout.into(), name }))
    }
}

impl Api {
    fn admit<T>(&self, request: tonic::Request<T>) -> Result<(Self, Caller, T), Status> {
        self.takes_calls()?;
        let (_, mut extensions, message) = request.into_parts();
        let api = self.serving(&extensions);
        Ok((api, extensions.remove().expect("the route identifies its caller"), message))
    }

    fn takes_calls(&self) -> Result<(), Status> {
        let refusal = || Status::unimplemented("this is a store node: call a coordinator");
        self.is_coordinator().then_some(()).ok_or_else(refusal)
    }

    async fn ask_about(
        &self,
        request: tonic::Request<pb::IdRequest>,
        question: fn(&Caller, TxnId) -> Result<Request, Denial>,
    ) -> Served<pb::Outcome> {
        let id = id_of(&request, &request.get_ref().id).map_err(rejected)?;
        let (api, caller, pb::IdRequest { timeout_ms, .. }) = self.admit(request)?;
        let question = question(&caller, TxnId::from_bytes(&id).map_err(rejected)?);
        outcome(id, api.ask(&caller, question, timeout(timeout_ms).map_err(rejected)?).await)
    }
}

/// The id that is `named` in the message, or else in the metadata. It is empty if neither has one.
fn id_of<T>(request: &tonic::Request<T>, named: &[u8]) -> Result<Vec<u8>, Invalid> {
    let named = (!named.is_empty()).then(|| TxnId::from_bytes(named)).transpose()?;
    let id = request.extensions().get::<HeaderId>().expect("every route has one").or(named)?;
    Ok(id.map(|id| id.to_bytes().into()).unwrap_or_default())
}

/// A request that cannot be decoded reaches no method. Tonic answers it with `INTERNAL` or
/// `OUT_OF_RANGE`, which in this API mean "send it again" and "expired". Only a call that failed
/// before its first reply has its status among the headers.
async fn reject_unreadable(response: response::Response) -> response::Response {
    let expiries = [Rejection::IdExpired, Rejection::SnapshotExpired, Rejection::CursorExpired];
    let is_tonics = |status: &Status| match status.code() {
        Code::OutOfRange => expiries.iter().all(|it| it.to_string() != status.message()),
        code => code == Code::Internal,
    };
    let status = Status::from_header_map(response.headers());
    let Some(status) = status.filter(is_tonics) else { return response };
    rejected(Invalid::new("request", status.message().trim_start_matches("request: "))).into_http()
}

fn plan_read(
    topology: &Topology,
    caller: &Caller,
    read: pb::ReadRequest,
) -> Result<(Request, Doubts), Denial> {
    let undoubted = |request| (request, Doubts::default());
    if let Some(pb::Pin { name, ttl_s, began }) = read.pin {
        if !read.reads.is_empty() || read.timestamp_at_ms.is_some() {
            return Err(Invalid::new("pin", "goes with no reads and no date").into());
        }
        let (snapshot, began) = (read.snapshot.map(Timestamp), began.map(Timestamp));
        return caller.pin(name.into(), ttl_s, snapshot, began).map(undoubted);
    }
    match read.timestamp_at_ms {
        None => {
            let request = read.try_into()?;
            Ok((caller.read(topology, &request)?, Doubts::about(request)))
        }
        Some(unix_ms) if read.reads.is_empty() && read.snapshot.is_none() => {
            caller.timestamp_at(Date(unix_ms)).map(undoubted)
        }
        Some(_) => {
            Err(Invalid::new("timestamp_at_ms", "goes with no snapshot and no reads").into())
        }
    }
}

/// A decoded list's own memory. An empty element has two bytes on the wire, and hundreds here.
fn bytes_of<T>(list: &Vec<T>) -> usize {
    list.capacity() * size_of::<T>()
}

/// Protobuf has 0 for a number that was left out.
fn timeout(ms: u32) -> Result<Duration, Invalid> {
    caller::timeout((ms > 0).then_some(ms))
}

/// "Unknown" is an answer rather than a failure, because the caller may need the id from it.
fn outcome(id: Vec<u8>, (response, at): (Response, Option<At>)) -> Served<pb::Outcome> {
    let outcome = match response {
        Response::Decided(outcome) => pb::Outcome::placed(outcome, at),
        Response::Blamed(it) => pb::Outcome::placed(it.outcome(), at),
        Response::Claimed(at, run) => pb::Outcome::claimed(at, &run),
        Response::Undecided => pb::Outcome::unknown(UNDECIDED),
        Response::Unavailable(cause) => pb::Outcome::unknown(cause),
        other => return Err(failure(other)),
    };
    Ok(tonic::Response::new(pb::Outcome { id, ..outcome }))
}

impl From<Denial> for Status {
    fn from(denial: Denial) -> Self {
        failure(denial.into())
    }
}

pub fn failure(response: Response) -> Status {
    match response {
        Response::Rejected(rejection) => rejected(rejection),
        Response::Unavailable(cause @ Unavailable::TimedOut) => {
            Status::deadline_exceeded(cause.to_string())
        }
        Response::Unavailable(cause) => Status::unavailable(cause.to_string()),
        _ => Status::unavailable(Problem::garbled(WRONG_KIND).detail),
    }
}

fn rejected(rejection: impl Into<Rejection>) -> Status {
    let rejection = rejection.into();
    let code = match rejection {
        Rejection::Invalid(_) => Code::InvalidArgument,
        Rejection::IdReused => Code::AlreadyExists,
        Rejection::IdExpired | Rejection::SnapshotExpired | Rejection::CursorExpired => {
            Code::OutOfRange
        }
        Rejection::Unauthenticated => Code::Unauthenticated,
        Rejection::Forbidden(_) => Code::PermissionDenied,
    };
    Status::new(code, rejection.to_string())
}
