//! What a branch will do if it commits, and what it needs to stay true until it is decided.
//!
//! The list of effects is also the branch's undo, staged with it: to abort is to
//! release each of them. There is no before-image, because nothing has been changed.

use ledgerline_model::{Reason, Text, Timestamp, TxnId};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{Reply, Vote, WritesHash, codec};
use ledgerline_storage::table::family_of;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Key;
use crate::locks::{Claim, Locks, Owner, Reservation};
use crate::mvcc::totals::RecentTotals;
use crate::mvcc::version::{Value, Version};

/// The estimated cost of turning an effect into a version, apart from what the table charges.
const VERSION_WORK: Work = 100;

/// A valid branch, whose keys are claimed.
pub struct Intent {
    pub txn: TxnId,
    pub owner: Owner,
    pub grounds: Grounds,
    /// What it would cost a new leader to evaluate the branch again.
    pub work: Work,
    /// [`Effect`]s, encoded end to end.
    pub effects: Vec<u8>,
}

/// What a branch has found that bears on the reason for an abort.
#[derive(Default)]
pub struct Grounds {
    /// The reason may imply that its checked keys were unchanged.
    pub has_reads: bool,
    /// As in its [`Vote`].
    pub has_rewritten_reads: bool,
    pub currencies: Vec<(u16, Text)>,
    /// An operation has failed, so the intent has only checks, and will be aborted.
    pub failure: Option<(Reason, Option<u16>)>,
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
    /// No key from this one to the end of its partition may change or appear.
    CheckFrom,
    /// `None` deletes.
    Write(#[serde(borrow)] Option<Value<'a>>),
    Add(Reservation),
    /// A new row, under the key extended by the commit's timestamp and this number.
    Append(u16, #[serde(with = "serde_bytes")] &'a [u8]),
    /// As `CheckFrom`, but only up to that key.
    CheckUntil(#[serde(with = "serde_bytes")] &'a [u8]),
}

impl<'a> Kind<'a> {
    pub fn claim(&self) -> Option<Claim<'a>> {
        match self {
            Self::Check => Some(Claim::Check),
            Self::CheckFrom => Some(Claim::CheckFrom(None)),
            Self::CheckUntil(end) => Some(Claim::CheckFrom(Some(end))),
            Self::Write(_) => Some(Claim::Write),
            Self::Add(reservation) => Some(Claim::Add(*reservation)),
            Self::Append(..) => None,
        }
    }
}

impl Intent {
    pub fn effects(&self) -> impl Iterator<Item = Effect<'_>> {
        codec::decode_each(&self.effects).map(|effect| effect.expect("we encoded it"))
    }

    /// Zero if it has no effects.
    pub fn first_family(&self) -> u64 {
        codec::decode::<&[u8]>(&self.effects).map_or(0, family_of)
    }

    /// `issued` is the highest timestamp that the shard has seen by now.
    pub fn reply(&self, issued: Timestamp) -> Reply {
        let Grounds { has_rewritten_reads, failure, .. } = self.grounds;
        if let Some((reason, op)) = failure {
            return Reply::Failed { reason, op };
        }
        let currencies = self.grounds.currencies.clone();
        Reply::Voted(Vote {
            writes: self.writes_hash(),
            above: issued,
            arrival: 0,
            observer: 0,
            has_rewritten_reads,
            currencies,
        })
    }

    /// Covers what must come out the same when a new leader runs the branch again.
    ///
    /// That leaves out checks, which a replay does not repeat. Of an addition it leaves only the
    /// delta, because additions that were pending together may be replayed in another order.
    pub fn writes_hash(&self) -> WritesHash {
        let mut hash = 0;
        for Effect { key, kind } in self.effects() {
            // Each part is hashed by itself, so bytes cannot move unnoticed from one to the next.
            let mut mix = |kind: &[u8], value: &[u8]| {
                for part in [key, kind, value] {
                    hash = xxh3_64_with_seed(part, hash);
                }
            };
            match kind {
                Kind::Check | Kind::CheckFrom | Kind::CheckUntil(_) => {}
                Kind::Write(None) => mix(b"d", &[]),
                Kind::Write(Some(Value::Blob(bytes))) => mix(b"b", &bytes),
                Kind::Write(Some(Value::Counter { total, tag })) => {
                    mix(&[b'c', tag], &total.to_le_bytes());
                }
                Kind::Add(Reservation { delta, .. }) => mix(b"+", &delta.to_le_bytes()),
                Kind::Append(number, row) => {
                    let [high, low] = number.to_be_bytes();
                    mix(&[b'a', high, low], row);
                }
            }
        }
        WritesHash(hash.to_le_bytes())
    }

    /// Gives `store` the versions that a commit `at` that time makes, and frees its keys.
    pub fn commit(
        &self,
        at: Timestamp,
        locks: &mut Locks,
        totals: &mut RecentTotals,
        mut store: impl FnMut(&[u8], Version),
    ) {
        for Effect { key, kind } in self.effects() {
            work::charge(VERSION_WORK);
            match kind {
                Kind::Check => locks.release(self.owner, key, Claim::Check),
                Kind::CheckFrom => locks.release(self.owner, key, Claim::CheckFrom(None)),
                Kind::CheckUntil(end) => {
                    locks.release(self.owner, key, Claim::CheckFrom(Some(end)))
                }
                Kind::Write(value) => {
                    locks.release(self.owner, key, Claim::Write);
                    totals.note_write(key);
                    store(key, Version::written(at, value));
                }
                Kind::Add(reservation @ Reservation { delta, .. }) => {
                    let after = locks.commit_addition(self.owner, key, reservation, at);
                    totals.note_addition(key, at, delta, after);
                    store(key, Version::added(at, delta, after));
                }
                Kind::Append(number, row) => {
                    let key = Key::from_bytes(key).then(&at.0.to_be_bytes());
                    let version = Version::written(at, Some(Value::Blob(row.into())));
                    store(&key.then(&number.to_be_bytes()), version);
                }
            }
        }
    }

    /// Frees its keys. That is all that an abort has to do.
    pub fn release(&self, locks: &mut Locks) {
        for Effect { key, kind } in self.effects() {
            if let Some(claim) = kind.claim() {
                locks.release(self.owner, key, claim);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn hash(effects: Vec<(&str, Kind)>) -> [u8; 8] {
        let encode = |(key, kind): (&str, _)| codec::encode(&Effect { key: key.as_bytes(), kind });
        let effects = effects.into_iter().flat_map(encode).collect();
        let txn = "01900000-0000-7000-8000-000000000000".parse().unwrap();
        Intent { txn, owner: Owner::REPLAY, grounds: Grounds::default(), work: 0, effects }
            .writes_hash()
            .0
    }

    fn put(text: &str) -> Kind<'_> {
        Kind::Write(Some(Value::Blob(text.as_bytes().into())))
    }

    fn add(delta: i128, least: i128) -> Kind<'static> {
        Kind::Add(Reservation { delta, least, most: 100 })
    }

    #[test]
    fn the_hash_of_writes_leaves_out_checks_and_bounds() {
        let checked = vec![("a", Kind::Check), ("b", add(1, 0)), ("c", Kind::CheckFrom)];
        assert_eq!(hash(checked), hash(vec![("b", add(1, 7))]));
    }

    #[test]
    fn the_hash_of_writes_tells_any_two_writes_apart() {
        let counter = |total, tag| Kind::Write(Some(Value::Counter { total, tag }));
        let hashes = [
            vec![],
            vec![("a", put("bc"))],
            vec![("a", put("bd"))],
            vec![("b", put("bc"))],
            vec![("ab", put("c"))],
            vec![("a", put("bc")), ("b", put(""))],
            vec![("a", put(""))],
            vec![("a", Kind::Write(None))],
            vec![("a", counter(1, 0))],
            vec![("a", counter(1, 1))],
            vec![("a", counter(2, 0))],
            vec![("a", add(1, 0))],
            vec![("a", add(2, 0))],
            vec![("a", Kind::Append(0, b"bc"))],
            vec![("a", Kind::Append(1, b"bc"))],
            vec![("a", Kind::Append(0, b"bd"))],
        ]
        .map(hash);
        assert_eq!(BTreeSet::from(hashes).len(), hashes.len());
    }

    /// Users' feeds hold these hashes. A build that computed others would halt at its first takeover.
    #[test]
    fn the_hash_of_writes_is_frozen() {
        let every_kind = vec![
            ("a", put("bc")),
            ("b", Kind::Write(None)),
            ("c", Kind::Write(Some(Value::Counter { total: -7, tag: 1 }))),
            ("d", add(-3, 0)),
            ("e", Kind::Append(258, b"row")),
        ];
        assert_eq!(hash(every_kind), [40, 193, 197, 192, 200, 204, 252, 206]);
    }
}
