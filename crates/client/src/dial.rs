//! Opening connections, and saying who is calling.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use http::{HeaderMap, HeaderName, HeaderValue, header::AUTHORIZATION};
use ledgerline_model::{Invalid, NodeId, Rejection, Topology};
use ledgerline_proto::{EXPECTED_CLUSTER, FRAME_BYTES, WINDOW_BYTES};
use ledgerline_security::authorities::{self, without_marks};
use ledgerline_security::{APP_HEADER, Token, tls};
use tokio::time::{sleep, timeout};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Status, metadata::MetadataMap};

use crate::{Error, tcp};

/// How long one node has before the others are asked as well.
const PATIENCE: Duration = Duration::from_millis(750);

/// For a secure cluster. A token is never sent without TLS.
#[derive(Clone, Debug, Default)]
pub struct Credentials {
    pub token: Option<Token>,
    /// The certificate, in PEM, of the authority to trust. A cluster file has its own.
    pub authority: Option<String>,
    /// Whose transaction ids to use, if not the token's own. It takes the permission `admin`.
    pub app: Option<String>,
}

/// One node, and how to call it. Every connection is made here.
#[derive(Clone)]
pub struct Dialler {
    address: String,
    tls: Option<(Expected, Option<Token>)>,
    app: Option<String>,
    /// A node of any other cluster turns the call away.
    cluster: Option<String>,
}

/// Whose certificate the other end must show.
#[derive(Clone)]
enum Expected {
    Node(Box<ClientTlsConfig>),
    AnyCoordinator { authority: String },
}

impl Expected {
    fn secure(&self, endpoint: Endpoint) -> Result<Endpoint, String> {
        let secured = match self {
            Self::Node(config) => endpoint.tls_config((**config).clone()),
            Self::AnyCoordinator { authority } => {
                let verifier = tls::coordinator_verifier(authority);
                let verifier = verifier.map_err(|error| root_cause(&*error))?;
                endpoint.tls_config_with_verifier(ClientTlsConfig::new(), verifier)
            }
        };
        secured.map_err(|error| root_cause(&error))
    }
}

impl Dialler {
    /// `address` is `host:port` or a URL. The certificate must be for that host, and not a store node's.
    pub fn seed(address: &str, Credentials { token, authority, app }: &Credentials) -> Self {
        let tls = authority
            .as_deref()
            .map(without_marks)
            .map(|authority| (Expected::AnyCoordinator { authority }, token.clone()));
        Self { address: address.into(), tls, app: app.clone(), cluster: None }
    }

    /// The certificate must be that very node's.
    pub fn node(topology: &Topology, node: NodeId, credentials: &Credentials) -> Self {
        let (file, entry) = (topology.file(), topology.node(node));
        let tls = topology.authority().map(|authority| {
            let given = credentials
                .authority
                .as_deref()
                .map(|it| topology.with_added_authorities(without_marks(it)));
            // `ca.crt` leaves those out.
            let given = given.map(|it| match topology.is_coordinator(node) {
                true => it,
                false => format!("{it}\n{}", authorities::of_stores(&authority)),
            });
            let config = trusting(&given.unwrap_or(authority));
            let shown = |token: &Token| match topology.is_coordinator(node) {
                true => token.clone(),
                false => token.pass_for(&entry.name),
            };
            let identity = tls::identity(&file.id, &entry.name);
            (
                Expected::Node(config.domain_name(identity).into()),
                credentials.token.as_ref().map(shown),
            )
        });
        let cluster = Some(topology.cluster_name()).filter(|it| !it.is_empty());
        Self { address: entry.api.clone(), tls, app: credentials.app.clone(), cluster }
    }

    /// For the operator's commands, which tell of a node that belongs to another cluster.
    pub fn of_any_cluster(self) -> Self {
        Self { cluster: None, ..self }
    }

    #[cfg(test)]
    pub fn address(&self) -> &str {
        &self.address
    }

    pub async fn connect(&self) -> Result<Channel, Error> {
        let Self { address, tls, app, .. } = self;
        let invalid = |field, problem: String| Rejection::from(Invalid::new(field, problem));
        if app.as_ref().is_some_and(|app| !app.bytes().all(|byte| byte.is_ascii_graphic())) {
            return Err(invalid("app", "is not an application's name".into()).into());
        }
        let url = match (tls, address.split_once("://")) {
            (None, None) => format!("http://{address}"),
            (Some(_), None) => format!("https://{address}"),
            (None, Some(("http", _))) | (Some(_), Some(("https", _))) => address.clone(),
            _ => Err(invalid("authority", "goes with https://, and only with that".into()))?,
        };
        let mut endpoint = Endpoint::from_shared(url)
            .map_err(|_| invalid("address", format!("`{address}` is not `host:port`")))?
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES);
        if let Some((expected, _)) = tls {
            endpoint = expected.secure(endpoint).map_err(|why| invalid("authority", why))?;
        }
        let unreachable = |error| format!("cannot reach {address}: {}", root_cause(&error));
        let connecting = endpoint.connect_with_connector(tower::service_fn(tcp::connect));
        connecting.await.map_err(unreachable).map_err(Error::Unavailable)
    }

    pub fn headers(&self) -> HeaderMap {
        let token = self.tls.as_ref().and_then(|(_, token)| token.as_ref());
        let header = |token: &Token| {
            let value = HeaderValue::try_from(format!("Bearer {}", token.reveal()));
            let mut value = value.expect("a token is plain text");
            value.set_sensitive(true);
            (AUTHORIZATION, value)
        };
        let app = self.app.as_ref().and_then(|app| app.try_into().ok());
        let app = app.map(|app| (HeaderName::from_static(APP_HEADER), app));
        let cluster = self.cluster.as_ref().and_then(|it| it.try_into().ok());
        let cluster = cluster.map(|it| (HeaderName::from_static(EXPECTED_CLUSTER), it));
        token.map(header).into_iter().chain(app).chain(cluster).collect()
    }

    pub fn request<T>(&self, message: T) -> tonic::Request<T> {
        let metadata = MetadataMap::from_headers(self.headers());
        tonic::Request::from_parts(metadata, Default::default(), message)
    }
}

/// Why a gRPC call did not begin.
pub fn error_of(status: Status) -> Error {
    match status.code() {
        Code::Unauthenticated => Rejection::Unauthenticated.into(),
        Code::PermissionDenied => {
            let (field, problem) = status.message().split_once(": ").unwrap_or(("token", ""));
            Rejection::Forbidden(Invalid::new(field, problem)).into()
        }
        _ => Error::unavailable(status),
    }
}

fn trusting(authority: &str) -> ClientTlsConfig {
    ClientTlsConfig::new().ca_certificate(Certificate::from_pem(authority))
}

fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error).to_string()
}

/// Starts each try when the last has failed. If one is slow it starts all the rest, since neighbours fall silent together.
pub async fn first_answer<T>(
    tries: Vec<impl Future<Output = Result<T, Error>>>,
    limit: Duration,
) -> Result<T, Error> {
    let mut failure = None;
    let race = async {
        let (mut waiting, mut started) = (tries.into_iter(), FuturesUnordered::new());
        loop {
            started.extend(waiting.next());
            tokio::select! {
                result = started.next() => match result {
                    Some(Err(error @ Error::Unavailable(_))) => failure = Some(error),
                    Some(answer) => return answer,
                    None => return Err(failure.take().unwrap_or(Error::unavailable("there is no node to ask"))),
                },
                () = sleep(PATIENCE) => started.extend(&mut waiting),
            }
        }
    };
    let answer = timeout(limit, race).await;
    answer.unwrap_or_else(|_| Err(crate::failure(None).explained_by(failure)))
}
