//! What a branch will do if it commits, and what it needs to stay true until it is decided.
//!
//! The list of effects is also the branch's undo, staged with it: to abort is to
//! release each of them. There is no before-image, because nothing has been changed.

use ledgerline_model::{Timestamp, TxnId};
use ledgerline_protocol::codec;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Key;
use crate::version::{Start, Value, Version};

/// One for each of an intent's additions, in order.
pub type Starts = SmallVec<[Start; 2]>;

pub struct Intent {
    pub txn: TxnId,
    /// [`Effect`]s, encoded end to end.
    pub effects: Vec<u8>,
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

    /// Effects come in order of key, so this is the cheap order in which to take them out of a map.
    pub fn last_effect_first(&self) -> impl Iterator<Item = Effect<'_>> {
        self.effects().collect::<SmallVec<[_; 8]>>().into_iter().rev()
    }

    /// What a commit `at` that time makes of it.
    pub fn versions(
        &self,
        at: Timestamp,
        starts: &[Start],
    ) -> impl Iterator<Item = (Key, Version<'_>)> {
        let mut starts = starts.iter();
        let written = move |value| Version { latest: at, added: None, value };
        self.effects().filter_map(move |effect| {
            let key = effect.target(at)?;
            let version = match effect.kind {
                Kind::Check | Kind::CheckUntil(_) => unreachable!("a check has no target"),
                Kind::Write(value) => written(value),
                Kind::Append(_, bytes) => written(Some(Value::Blob(bytes.into()))),
                Kind::Add(Reservation { delta, .. }) => {
                    let start = starts.next().expect("one for each addition");
                    let Start { latest, total, tag } = start.plus(delta, at);
                    Version {
                        latest,
                        added: Some((at, delta)),
                        value: Some(Value::Counter { total, tag }),
                    }
                }
            };
            Some((key, version))
        })
    }
}

impl Effect<'_> {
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
}
