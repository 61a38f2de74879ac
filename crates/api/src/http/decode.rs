//! Takes an HTTP request apart, so that every error names the field at fault.
//!
//! Serde's own way of reading `{"op": "kv.put", ...}` first copies the object into a buffer, which
//! rounds large numbers and forgets the path. So an object is split into its fields, each still
//! as written, and the variant that `op` names is read from those.

use std::{borrow::Cow, convert::Infallible, fmt, iter, str::FromStr, time::Duration};

use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::{HeaderMap, StatusCode, Uri, header::CONTENT_TYPE, request::Parts};
use http_body_util::BodyExt;
use ledgerline_model::{Invalid, Rejection, TxnId, limits};
use serde::de::value::{MapAccessDeserializer, MapDeserializer};
use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, Error, IntoDeserializer, MapAccess, Visitor,
};
use serde_path_to_error as tracked;
use tonic::{Code, Status};

use super::verbatim::Verbatim;
use crate::Api;
use crate::auth::caller;
use crate::inputs::{self, HeaderId};
use crate::problem::Problem;

/// An oversized body is read up to this much and thrown away. Closing the connection on a client
/// that is still writing would lose the response that tells it why.
const DISCARDED_BYTES: usize = 8 * limits::REQUEST_BYTES;
/// Windows puts it at the start of a file, which `curl -d @FILE` then sends.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// No object of the API has nearly as many.
const FIELDS: usize = 32;
/// An error quotes the input, which may be huge.
const QUOTED_CHARS: usize = 300;

/// A handler that takes this, and not the bare state, acts for its caller.
impl FromRequestParts<Api> for Api {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, Infallible> {
        Ok(api.serving(&parts.extensions))
    }
}

/// A request's body, which is in UTF-8. Its media type does not matter, since `curl -d` calls it a form.
pub struct Body(pub Vec<u8>);

impl<S: Sync> FromRequest<S> for Body {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self, Problem> {
        let (Parts { headers, .. }, mut body) = request.into_parts();
        let (mut kept, mut length) = (Vec::new(), 0);
        while length <= DISCARDED_BYTES
            && let Some(frame) = body.frame().await
        {
            let frame = frame.map_err(interrupted)?;
            let data = frame.into_data().unwrap_or_default();
            length += data.len();
            if length <= limits::REQUEST_BYTES {
                kept.extend_from_slice(&data);
            }
        }
        if length > limits::REQUEST_BYTES {
            return Err(Invalid::too_large("body", limits::REQUEST_BYTES, "bytes").into());
        }
        if kept.starts_with(BYTE_ORDER_MARK) {
            kept.drain(..BYTE_ORDER_MARK.len());
        }
        check_utf_8(&kept, &headers)?;
        Ok(Self(kept))
    }
}

/// Some libraries declare Latin-1 unasked, which does no harm while the text is ASCII. JSON in UTF-16
/// has a zero among its first two bytes.
fn check_utf_8(body: &[u8], headers: &HeaderMap) -> Result<(), Problem> {
    let declares_another = || {
        let media_type = headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
        let media_type = media_type.unwrap_or_default().to_ascii_lowercase().replace('-', "");
        media_type.split_once("charset=").is_some_and(|(_, name)| !name.contains("utf8"))
    };
    let is_wide = body.iter().take(2).any(|&byte| byte == 0);
    if is_wide || str::from_utf8(body).is_err() {
        Err(Invalid::new("body", "must be JSON in UTF-8, and not compressed").into())
    } else if !body.is_ascii() && declares_another() {
        Err(Problem::unreadable(Invalid::new("content-type", "must have no charset but UTF-8")))
    } else {
        Ok(())
    }
}

fn interrupted(error: axum::Error) -> Problem {
    let cause = Status::from_error(error.into_inner());
    match cause.code() {
        Code::DeadlineExceeded => Problem::new(StatusCode::REQUEST_TIMEOUT, cause.message()),
        Code::Unavailable => Problem::new(StatusCode::TOO_MANY_REQUESTS, cause.message()),
        Code::Unauthenticated => Rejection::Unauthenticated.into(),
        _ => Invalid::new("body", cause.message()).into(),
    }
}

/// The one variable part of a path.
pub struct Segment(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Segment {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let path = Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|_| Invalid::new("path", "must be UTF-8"))?.0))
    }
}

/// The transaction id in a path.
pub struct PathId(pub TxnId);

impl<S: Send + Sync> FromRequestParts<S> for PathId {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let id = Segment::from_request_parts(parts, state).await?.0.parse()?;
        parts.extensions.get::<HeaderId>().expect("every route has one").or(Some(id))?;
        Ok(Self(id))
    }
}

/// From `?timeout_ms=`.
pub struct Timeout(pub Duration);

impl<S: Sync> FromRequestParts<S> for Timeout {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        Ok(Self(caller::timeout(number_in_query(&parts.uri, "timeout_ms")?)?))
    }
}

pub fn number_in_query(uri: &Uri, name: &str) -> Result<Option<u32>, Invalid> {
    in_query(uri, name, "must be a whole number")
}

pub fn flag_in_query(uri: &Uri, name: &str) -> Result<bool, Invalid> {
    Ok(in_query(uri, name, "must be true or false")?.unwrap_or(false))
}

/// The route must list the name, [with its others](crate::route::Route::with_query).
pub fn in_query<T: FromStr>(uri: &Uri, name: &str, rule: &str) -> Result<Option<T>, Invalid> {
    let given = inputs::parameters(uri)?.into_iter().find(|(given, _)| given == name);
    given.map(|(_, value)| value.parse().map_err(|_| Invalid::new(name, rule))).transpose()
}

/// Reads a body, which must be one JSON object.
pub fn object<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Invalid> {
    let fields: Fields =
        serde_json::from_slice(body).map_err(|error| Invalid::new("body", clip(&error)))?;
    read(|| fields.as_map(), 0)
}

/// Reads the elements of the list `name`, each as the variant that its `op` names.
pub fn list<'a, T: Deserialize<'a>, U>(
    (name, most): (&str, usize),
    elements: &[Verbatim<&'a str>],
    mut convert: impl FnMut(T) -> Result<U, Invalid>,
) -> Result<Vec<U>, Invalid> {
    if elements.len() > most {
        return Err(Invalid::too_large(name, most, "elements"));
    }
    let read = |(index, element): (usize, &Verbatim<&'a str>)| {
        let fields = element
            .read()
            .map_err(|error| Invalid::new(format!("{name}[{index}]"), without_position(&error)))?;
        variant(fields).and_then(&mut convert).map_err(|invalid| invalid.within(name, index))
    };
    elements.iter().enumerate().map(read).collect()
}

fn variant<'a, T: Deserialize<'a>>(mut fields: Fields<'a>) -> Result<T, Invalid> {
    let at = fields.position("op").ok_or_else(|| Invalid::new("op", "is missing"))?;
    let op = fields.0.remove(at).1.read();
    let Name(op) = op.map_err(|_| Invalid::new("op", "must be a string"))?;
    let tagged = || MapDeserializer::new(iter::once((&*op, fields.as_map())));
    read(|| MapAccessDeserializer::new(tagged()), 1)
}

/// To keep track of the path allocates at every step, so only input that has failed is read that way.
fn read<'a, T: Deserialize<'a>, D: Deserializer<'a, Error = serde_json::Error>>(
    input: impl Fn() -> D,
    skipped: usize,
) -> Result<T, Invalid> {
    let again = |_| tracked::deserialize(input()).map_err(|error| explain(&error, skipped));
    T::deserialize(input()).or_else(again)
}

/// The first `skipped` steps of the error's path are the variant's name, which is no field.
fn explain(error: &tracked::Error<serde_json::Error>, skipped: usize) -> Invalid {
    let mut path: Vec<_> = error.path().iter().skip(skipped).map(|step| clip(&step)).collect();
    let mut problem = without_position(error.inner());
    if let Some(name) = problem.strip_prefix("missing field ") {
        path.push(name.trim_matches('`').into());
        problem = "is missing".into();
    } else if path == ["if"] {
        problem = r#"must be "absent", "present", {"equals": …}, {"equals_counter": …} or {"version": …}"#.into();
    }
    Invalid::new(if path.is_empty() { "op".into() } else { path.join(".") }, problem)
}

/// The position would count from the start of the field, not of the body.
fn without_position(error: &serde_json::Error) -> String {
    let message = error.to_string();
    let position = format!(" at line {} column {}", error.line(), error.column());
    clip(&message.strip_suffix(&position).unwrap_or(&message))
}

fn clip(text: &impl fmt::Display) -> String {
    text.to_string().chars().take(QUOTED_CHARS).collect()
}

/// A JSON object's fields, each as it was written. A name may not come twice: two programs could
/// then disagree about an amount.
struct Fields<'a>(Vec<Field<'a>>);

type Field<'a> = (Name<'a>, Verbatim<&'a str>);

/// It is borrowed from the body unless it has escapes.
#[derive(serde::Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Fields<'a> {
    fn position(&self, wanted: &str) -> Option<usize> {
        self.0.iter().position(|(Name(name), _)| name == wanted)
    }

    fn as_map(&self) -> MapAccessDeserializer<Unread<'_, 'a>> {
        MapAccessDeserializer::new(Unread(&self.0))
    }
}

struct Unread<'f, 'a>(&'f [Field<'a>]);

impl<'a> MapAccess<'a> for Unread<'_, 'a> {
    type Error = serde_json::Error;

    fn next_key_seed<K: DeserializeSeed<'a>>(
        &mut self,
        seed: K,
    ) -> serde_json::Result<Option<K::Value>> {
        let name = self.0.first().map(|(Name(name), _)| &**name);
        name.map(|name| seed.deserialize(name.into_deserializer())).transpose()
    }

    fn next_value_seed<V: DeserializeSeed<'a>>(&mut self, seed: V) -> serde_json::Result<V::Value> {
        let (_, Verbatim(text)) = self.0.split_off_first().expect("its name has been read");
        seed.deserialize(&mut serde_json::Deserializer::from_str(text))
    }
}

impl<'de> Deserialize<'de> for Fields<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::with_capacity(8)))
    }
}

impl<'de> Visitor<'de> for Fields<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((Name(name), value)) = map.next_entry()? {
            if self.position(&name).is_some() {
                return Err(Error::custom(format!("has the field `{name}` twice")));
            } else if self.0.len() == FIELDS {
                return Err(Error::custom("has too many fields"));
            }
            self.0.push((Name(name), value));
        }
        Ok(self)
    }
}
