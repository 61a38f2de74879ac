//! Tells a repeated commit request from one that reuses its id for something else.
//!
//! A decision group keeps a [`ContentDigest`] with each outcome. If two contents had the same one, the
//! second would be answered "committed" although it never ran, so the hash is cryptographic.
//!
//! The digest is of what the client asked for. It does not depend on the API that carried the request,
//! on shards, or on the binary encoding, so it still holds after an upgrade or a restore into
//! another shape. The bytes that are hashed are therefore written out here, and must never change:
//!
//! | what | bytes |
//! |---|---|
//! | a transaction | its id's 16 bytes, the list of operations, the optional snapshot, the list of reads |
//! | an operation or a read | its store, its name in the HTTP API, and its fields in the order that its `describe` gives |
//! | a string or a canonical document | its length in 4 bytes, and its UTF-8 |
//! | a list | its length in 4 bytes, and its elements |
//! | a number, a flag or a timestamp | 8 bytes |
//! | an optional field | a 0, or else a 1 and the field |
//!
//! All numbers are big-endian. An option of a transaction goes at the end, by its name, and only if
//! it is set, so that a new option changes no existing digest.
//! `journal/content-digest.md` has the reasons and the costs.

use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::{Op, Read, Timestamp, TxnId};

/// The first 128 bits of the SHA-256 of a transaction's content.
///
/// To find two contents with one digest takes about 2^64 hashes. The id is hashed too, so that work
/// would have to be done again for each transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDigest(#[serde(with = "crate::words")] pub [u8; 16]);

impl ContentDigest {
    /// Every JSON text must be canonical, and every length within its limit.
    pub fn of(
        id: TxnId,
        ops: &[Op],
        snapshot: Option<Timestamp>,
        reads: &[Read],
        conditions_first: bool,
    ) -> Self {
        let mut content = Content::default();
        content.bytes(&id.to_bytes()).add(ops).add(&snapshot).add(reads);
        if conditions_first {
            content.add("conditions_first");
        }
        Self(content.hash())
    }
}
