//! The registry: a few small named values, such as tokens, and the rules for changing them.

use bytes::Bytes;
use ledgerline_model::limits::{REGISTRY_ENTRIES, REGISTRY_ENTRY_BYTES};
use ledgerline_model::{Invalid, Rejection};
use ledgerline_protocol::{REMOVALS, Registry, Response, codec, removals};
use serde::{Deserialize, Serialize};

/// As in [`Request::Register`](ledgerline_protocol::Request::Register).
#[derive(Serialize, Deserialize)]
pub struct Change {
    pub name: String,
    pub value: Option<Bytes>,
    pub removals: u64,
    pub by: Option<String>,
}

pub fn has_room(registry: &Registry, name: &str, value: &[u8]) -> bool {
    name.len() + value.len() <= REGISTRY_ENTRY_BYTES && registry.len() <= REGISTRY_ENTRIES
}

impl Change {
    pub fn apply(self, registry: &mut Registry) -> Response {
        let Self { name, value, removals: seen, by } = self;
        let removals = removals(registry);
        match value {
            Some(_) if seen != removals => {
                return Response::Rejected(Invalid::new("registry", "has changed").into());
            }
            Some(value) => drop(registry.insert(name, value)),
            None if !registry.contains_key(&name) => {}
            None if by.is_some_and(|by| !registry.contains_key(&by)) => {
                return Response::Rejected(Rejection::Unauthenticated);
            }
            None => {
                registry.remove(&name);
                registry.insert(REMOVALS.into(), codec::encode(&(removals + 1)).into());
            }
        }
        Response::Done
    }
}
