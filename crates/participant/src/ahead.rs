//! Versions of commits that the leader knows of, but that have not come back from the log yet.
//!
//! They let it free keys a log write sooner. Each leaves when the same version enters the table.

use std::{borrow::Cow, collections::VecDeque};

use bytes::Bytes;
use ledgerline_model::Timestamp;

use crate::effect::Intent;
use crate::key::{Key, KeyMap};
use crate::version::{Start, Value, Version};

#[derive(Default)]
pub struct Ahead(KeyMap<Unlogged>);

/// One key's versions, oldest first. A blob is not copied out of its intent.
#[derive(Default)]
pub struct Unlogged(VecDeque<(Version<'static>, Option<Bytes>)>);

impl Unlogged {
    /// Newest first.
    pub fn versions(&self) -> impl Iterator<Item = Version<'_>> {
        self.0.iter().rev().map(|(version, blob)| {
            let value = blob.as_ref().map(|blob| Value::Blob(Cow::Borrowed(blob)));
            Version { value: value.or_else(|| version.value.clone()), ..*version }
        })
    }
}

impl Ahead {
    pub fn get(&self, key: &[u8]) -> Option<&Unlogged> {
        self.0.get(key)
    }

    pub fn between(&self, start: &[u8], end: &[u8]) -> impl Iterator<Item = (&Key, &Unlogged)> {
        self.0.between(start, end)
    }

    pub fn add(&mut self, intent: &Intent, at: Timestamp, starts: &[Start]) {
        for (key, Version { latest, added, value }) in intent.versions(at, starts) {
            let (value, blob) = match value {
                Some(Value::Blob(blob)) => (None, Some(intent.effects.slice_ref(&blob))),
                other => (other.map(Value::into_owned), None),
            };
            self.0.entry(&key).0.push_back((Version { latest, added, value }, blob));
        }
    }

    pub fn remove(&mut self, intent: &Intent, at: Timestamp) {
        for key in intent.last_effect_first().filter_map(|effect| effect.target(at)) {
            self.0.update(&key, |Unlogged(versions)| {
                versions.pop_front();
                !versions.is_empty()
            });
        }
    }
}
