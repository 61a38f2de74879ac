//! What a branch will do if it commits, and what it needs to stay true until it is decided.
//!
//! The list of effects is also the branch's undo, staged in the same log record: to abort is to
//! release each of them. There is no before-image, because nothing has been changed.

use bytes::Bytes;
use ledgerline_model::Timestamp;
use ledgerline_protocol::{TxnKey, codec};
use serde::{Deserialize, Serialize};

use crate::Key;
use crate::version::{self, Found, Value, Version};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub txn: TxnKey,
    /// [`Effect`]s, encoded end to end.
    pub effects: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Effect<'a> {
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    #[serde(borrow)]
    pub kind: Kind<'a>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Kind<'a> {
    /// The key must not change.
    Check,
    /// No key from this one up to `end` may change or appear.
    CheckUntil(#[serde(with = "serde_bytes")] &'a [u8]),
    /// `None` deletes.
    Write(#[serde(borrow)] Option<Value<'a>>),
    Add(Reservation),
    /// A new row, under the key extended by the commit's timestamp and this number.
    Append(u16, #[serde(with = "serde_bytes")] &'a [u8]),
}

/// A change to a counter, which is valid if the counter is within `least..=most` just before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub delta: i128,
    pub least: i128,
    pub most: i128,
}

impl Intent {
    pub fn effects(&self) -> impl Iterator<Item = Effect<'_>> {
        codec::decode_each(&self.effects).map(|effect| effect.expect("we encoded it"))
    }
}

impl<'a> Effect<'a> {
    /// The key that gets a version if the effect commits `at` that time.
    pub fn target(&self, at: Timestamp) -> Option<Key> {
        let key = || Key::from_bytes(self.key);
        match self.kind {
            Kind::Check | Kind::CheckUntil(_) => None,
            Kind::Write(_) | Kind::Add(_) => Some(key()),
            Kind::Append(number, _) => {
                Some(key().then(&at.0.to_be_bytes()).then(&number.to_be_bytes()))
            }
        }
    }

    /// That version. `newest` fetches what the key holds now.
    pub fn into_version<E>(
        self,
        at: Timestamp,
        newest: impl FnOnce() -> Result<Option<Found>, E>,
    ) -> Result<Version<'a>, E> {
        let written = |value| Version { latest: at, added: None, value };
        Ok(match self.kind {
            Kind::Check | Kind::CheckUntil(_) => unreachable!("a check has no target"),
            Kind::Write(value) => written(value),
            Kind::Append(_, bytes) => written(Some(Value::Blob(bytes.into()))),
            Kind::Add(Reservation { delta, .. }) => {
                let newest = newest()?;
                Version {
                    latest: newest.as_ref().map_or(at, |found| found.version.max(at)),
                    added: Some((at, delta)),
                    value: Some(version::plus(newest.as_ref().map(|found| &found.value), delta)),
                }
            }
        })
    }
}
