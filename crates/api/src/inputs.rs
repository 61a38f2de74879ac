//! Sees to it that every part of a request is either honoured or rejected.
//!
//! An id, a snapshot or a condition that is dropped in silence gives a wrong answer: a resend pays twice,
//! or a write goes ahead that should not. So each route says what it [`Takes`], and anything else is
//! rejected before its handler runs. The decoders do the same for what is inside a body.
//!
//! Proxies and libraries add headers of their own, so an unknown header cannot be an error. Only those
//! are rejected that ask for something: see [`objection_to`].

use axum::extract::{Query, Request};
use axum::http::{self, HeaderMap, HeaderName, HeaderValue, Method, Uri};
use axum::response::{IntoResponse, Response};
use ledgerline_model::{Invalid, TxnId, explain::TraceParent};
use ledgerline_proto::EXPECTED_CLUSTER;
use ledgerline_security::APP_HEADER;

use crate::auth::guard;
use crate::ids::CLOCK_HEADER;
use crate::problem::Problem;

const ID_HEADER: &str = "idempotency-key";
const TRACE_HEADER: &str = "traceparent";
/// All that the guards and the routes look at, each with whether a second value would make it ambiguous.
const KEPT_HEADERS: [(&str, bool); 12] = [
    ("accept", false),
    ("authorization", true),
    ("content-type", false),
    ("host", false),
    ("origin", false),
    ("sec-fetch-dest", false),
    ("sec-fetch-site", false),
    (TRACE_HEADER, false),
    (APP_HEADER, true),
    (CLOCK_HEADER, false),
    (EXPECTED_CLUSTER, true),
    (ID_HEADER, true),
];

/// What a route honours. The default is nothing but its path.
#[derive(Clone, Copy, Default)]
pub struct Takes {
    /// The names of its query's parameters.
    pub query: &'static [&'static str],
    /// With any method but `GET`, `HEAD` and `DELETE`.
    pub body: bool,
    /// Its handler gets a [`HeaderId`].
    pub id: bool,
}

/// The transaction id in `Idempotency-Key`, if there was one.
#[derive(Clone, Copy, Default)]
pub struct HeaderId(Option<TxnId>);

impl HeaderId {
    /// The request's one id, given that which it names in its body or its path.
    pub fn or(self, named: Option<TxnId>) -> Result<Option<TxnId>, Invalid> {
        match (self.0, named) {
            (Some(ours), Some(named)) if ours != named => {
                Err(Invalid::new(ID_HEADER, format!("differs from the request's id, {named}")))
            }
            (ours, named) => Ok(ours.or(named)),
        }
    }
}

/// The request's `traceparent`. Proxies add it too, so as its standard says, one that is malformed is ignored.
#[derive(Clone, Copy, Default)]
pub struct HeaderTrace(pub Option<TraceParent>);

#[derive(Clone)]
enum Objection {
    Input(Invalid),
    /// The body is in a form that cannot be read.
    Encoding(Invalid),
}

/// Cuts a request's headers down to those that are looked at, with at most `value_bytes` of each.
/// If another must be honoured, [`check`] will reject the request.
pub fn sift<B>(request: &mut http::Request<B>, value_bytes: usize) {
    let (mut kept, mut objection) = (HeaderMap::new(), None);
    for (name, value) in request.headers() {
        let name = if name == "x-idempotency-key" { ID_HEADER } else { name.as_str() };
        let value = &value.as_bytes()[..value.len().min(value_bytes)];
        let Some(&(name, is_single)) = KEPT_HEADERS.iter().find(|it| it.0 == name) else {
            objection = objection.or_else(|| objection_to(name, value, request.method()));
            continue;
        };
        match kept.get(name) {
            // A copy, since even a short value may share its buffer with a whole frame.
            None => {
                let copy = HeaderValue::from_bytes(value).expect("it is the start of a value");
                kept.insert(HeaderName::from_static(name), copy);
            }
            Some(first) if is_single && first.as_bytes() != value => {
                objection = Some(Objection::Input(Invalid::new(name, "is given twice")));
            }
            Some(_) => {}
        }
    }
    *request.headers_mut() = kept;
    if let Some(objection) = objection {
        request.extensions_mut().insert(objection);
    }
}

/// Why a header that nothing looks at may not simply be dropped, if it may not.
fn objection_to(name: &str, value: &[u8], method: &Method) -> Option<Objection> {
    let invalid = |problem| Invalid::new(format!("{name:.64}"), problem);
    let is = |word: &str| value.eq_ignore_ascii_case(word.as_bytes());
    let problem = match name.strip_prefix("x-").unwrap_or(name) {
        "content-encoding" | "grpc-encoding" | "transfer-encoding" => {
            let is_plain = ["", "identity", "chunked", "utf-8"].into_iter().any(is);
            let problem = "compression is not supported: send the request uncompressed";
            return (!is_plain).then(|| Objection::Encoding(invalid(problem)));
        }
        // No answer has an entity tag, so a cache that asks this is rightly given the whole answer.
        "if-none-match" if method.is_safe() => return None,
        "if-match" | "if-none-match" | "if-unmodified-since" => {
            "is not supported: put a condition in an operation's `if`"
        }
        "snapshot" | "timeout-ms" | "timeout_ms" => "is not a header: see /openapi.json",
        "content-range" | "http-method" | "http-method-override" | "method-override" => {
            "is not supported"
        }
        name if name.contains("idempoten") || names_an_id(name) => {
            "is not supported: give a transaction's id as `id`, or in `Idempotency-Key`"
        }
        name if name.starts_with("ledgerline") => "is not a header that this server knows",
        _ => return None,
    };
    Some(Objection::Input(invalid(problem)))
}

fn names_an_id(header: &str) -> bool {
    let letters = || header.trim_start_matches('x').bytes().filter(u8::is_ascii_alphanumeric);
    let names = ["id", "transactionid", "txnid", "txid", "repeatabilityrequestid"];
    names.into_iter().any(|name| letters().eq(name.bytes()))
}

/// Returns the refusal, if there is one.
pub async fn check(takes: Takes, request: &mut Request) -> Option<Response> {
    let objection = takes.check(request).await.err()?;
    guard::discard_if_small(std::mem::take(request.body_mut())).await;
    Some(match objection {
        Objection::Encoding(invalid) if !guard::is_grpc(request) => {
            Problem::unreadable(invalid).into_response()
        }
        Objection::Encoding(invalid) | Objection::Input(invalid) => {
            guard::deny(request, invalid.into())
        }
    })
}

impl Takes {
    async fn check(self, request: &mut Request) -> Result<(), Objection> {
        request.extensions_mut().remove::<Objection>().map_or(Ok(()), Err)?;
        self.check_query(request.uri())?;
        let id = self.id_in(request.headers())?;
        request.extensions_mut().insert(id);
        let trace =
            request.headers().get(TRACE_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        request.extensions_mut().insert(HeaderTrace(trace));
        if !self.body || request.method().is_safe() || request.method() == Method::DELETE {
            let body = guard::read_small(std::mem::take(request.body_mut())).await;
            // Some libraries cannot send a `POST` without any JSON.
            if !body.is_ok_and(|it| matches!(it.trim_ascii(), b"" | b"{}" | b"null")) {
                return Err(Invalid::new("body", "this call takes none").into());
            }
        }
        Ok(())
    }

    fn check_query(self, uri: &Uri) -> Result<(), Invalid> {
        let names = Vec::from_iter(parameters(uri)?.into_iter().map(|(name, _)| name));
        for (index, name) in names.iter().enumerate() {
            let problem = match self.query {
                _ if names[..index].contains(name) => "is given twice".into(),
                known if known.contains(&name.as_str()) => continue,
                [] if self.body => "is not a parameter: this call takes only a body".into(),
                [] => "is not a parameter: this call takes none".into(),
                known => format!("is not a parameter: this call takes {}", known.join(", ")),
            };
            return Err(Invalid::new("query", format!("`{name}` {problem}")));
        }
        Ok(())
    }

    fn id_in(self, headers: &HeaderMap) -> Result<HeaderId, Invalid> {
        let Some(value) = headers.get(ID_HEADER) else { return Ok(HeaderId(None)) };
        if !self.id {
            return Err(Invalid::new(ID_HEADER, "is only for calls about a single transaction"));
        }
        // The IETF's draft has the key in quotes, and most programs send it bare.
        let id = value.to_str().unwrap_or_default().trim_matches('"').parse();
        id.map(|id| HeaderId(Some(id))).map_err(|it: Invalid| Invalid::new(ID_HEADER, it.problem))
    }
}

/// The names and values in a query.
pub fn parameters(uri: &Uri) -> Result<Vec<(String, String)>, Invalid> {
    let parsed = Query::try_from_uri(uri);
    parsed.map(|Query(pairs)| pairs).map_err(|error| Invalid::new("query", error.body_text()))
}

impl From<Invalid> for Objection {
    fn from(invalid: Invalid) -> Self {
        Self::Input(invalid)
    }
}
