//! A timer as its shard keeps it, and the operations that set, fire and clear it.
//!
//! [`ledgerline_model::timer`] says what pledges and registrars are for.

use std::{borrow::Cow, collections::BTreeSet, time::Duration};

use bytes::Bytes;
use ledgerline_model::access::TokenId;
use ledgerline_model::form::{Checked, length};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::timer::{self, Change, Failure, Seal, Setter};
use ledgerline_model::{Action, AppId, Date, GroupId, Op, Text, Topology, TxnId, doc, kv, ledger};
use serde::{Deserialize, Serialize};

use crate::{TxnKey, check, codec, registrar};

/// A timer is held to the limit as it was sent. A longer `after_ms`, its setter and the delay that was asked for may then take so much more.
const ADDED_BYTES: usize = 9 + 21 + 7;

/// After a stored timer's application, these say what the next number is.
const ASKED: u64 = 0;
const TOKEN: u64 = 1;

/// From a shard's leader to a coordinator, who believes none of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimerOffer {
    /// Its pledges are to be released. Otherwise it is to be fired.
    pub is_cancelled: bool,
    /// An encoded [`Timer`].
    pub timer: Bytes,
}

/// Shards store its encoding, and its seal covers that. Generic so that it can be encoded from references.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timer<T = Text, Ops = Vec<Op>> {
    /// The transaction that set it, and which of its operations did.
    pub set_by: (TxnId, u16),
    pub partition: T,
    pub key: T,
    pub after_ms: u64,
    pub ops: Ops,
}

/// The first variants of [`Action`]. Without the timers, no sender can make decoding recurse.
#[derive(Deserialize)]
enum PlainAction {
    Kv(kv::Op),
    Ledger(ledger::Op),
    Doc(doc::Op),
    Signed(AppId, ledger::Op),
}

impl<T, Ops> Timer<T, Ops> {
    /// Never zero, which in a shard's schedule stands for "cancelled".
    pub fn due(&self) -> Date {
        Date(self.set_by.0.unix_ms().saturating_add(self.after_ms).max(1))
    }
}

impl Timer {
    /// What a shard stores of an encoded timer, given any [`Change::setter`].
    pub fn with_setter(mut encoded: Vec<u8>, setter: Option<Setter>) -> Vec<u8> {
        if let Some(Setter { app, token }) = setter {
            codec::encode_into(&app, &mut encoded);
            token.iter().for_each(|id| codec::encode_into(&(TOKEN, id), &mut encoded));
        }
        encoded
    }

    /// The same for any [`Change::Asked`]. It is two numbers, so as not to pass for a setter.
    pub fn with_asked(mut encoded: Vec<u8>, asked_ms: Option<u64>) -> Vec<u8> {
        asked_ms.iter().for_each(|ms| codec::encode_into(&(ASKED, ms), &mut encoded));
        encoded
    }

    /// With who set it, if it says, and the most that it can have been asked to wait.
    /// `None` unless a client could have set it.
    pub fn decode(bytes: &[u8], topology: &Topology) -> Option<(Self, Option<Setter>, Duration)> {
        let limits = topology.limits();
        length("ops", bytes.len(), limits.value_bytes + ADDED_BYTES).ok()?;
        let (Timer::<Text, Vec<_>> { set_by, partition, key, after_ms, ops }, rest) =
            codec::decode_first(bytes).ok()?;
        let ops = Vec::from_iter(ops.into_iter().map(|(store, action)| {
            let action = match action {
                PlainAction::Kv(op) => Action::Kv(op),
                PlainAction::Ledger(op) => Action::Ledger(op),
                PlainAction::Doc(op) => Action::Doc(op),
                PlainAction::Signed(app, op) => Action::Signed(app, op),
            };
            Op { store, action }
        }));
        let is_sound =
            ops.len() < limits.ops && ops.iter().all(|op| check::op(topology, op).is_ok());
        let added: Result<Vec<u64>, _> = codec::decode_each(rest).take(6).collect();
        let by = |app, id: Option<u64>| Some(Setter { app: AppId(app), token: id.map(TokenId) });
        let (setter, asked_ms) = match added.ok()?[..] {
            [] => (None, after_ms),
            [app] => (by(app, None), after_ms),
            [ASKED, asked_ms] => (None, asked_ms),
            [app, ASKED, asked_ms] => (by(app, None), asked_ms),
            [app, TOKEN, id] => (by(app, Some(id)), after_ms),
            [app, TOKEN, id, ASKED, asked_ms] => (by(app, Some(id)), asked_ms),
            _ => return None,
        };
        let delay = Duration::from_millis(asked_ms);
        is_sound.then_some((Self { set_by, partition, key, after_ms, ops }, setter, delay))
    }

    /// The timer's own operations come last. So a shard that lacks a pledge evaluates none of them, and
    /// its refusal tells a forger nothing of its data.
    pub fn firing(&self, store: &str, seal: Seal) -> Vec<Op> {
        let pledges = at_each_partition(&self.ops, Change::Redeem(seal));
        let fire = self.at_home(store, Change::Fire(seal));
        [fire].into_iter().chain(pledges).chain(self.ops.iter().cloned()).collect()
    }

    /// Those that its firing needs, besides the one that keeps it.
    pub fn shards(self, store: &str, topology: &Topology) -> BTreeSet<GroupId> {
        let (fire, mut shards) =
            (self.at_home(store, Change::Fire(Seal::default())), BTreeSet::new());
        for op in registrar::registrations(topology, &fire).chain(self.ops) {
            if let Some(store) = topology.store_named(&op.store) {
                shards.extend(op.action.partitions().map(|it| store.shard_of(it)));
            }
        }
        shards
    }

    /// With a failure, it marks the timer as failed. Without, it clears up after a cancelled one.
    pub fn ending(&self, store: &str, seal: Seal, failure: Option<Failure>) -> Vec<Op> {
        let end =
            self.at_home(store, failure.map_or(Change::Forget(seal), |it| Change::Fail(seal, it)));
        [end].into_iter().chain(at_each_partition(&self.ops, Change::Release(seal))).collect()
    }

    fn at_home(&self, store: &str, change: Change) -> Op {
        let op = timer::Op { partition: self.partition.clone(), key: self.key.clone(), change };
        Op { store: store.into(), action: Action::Timer(op) }
    }
}

/// Checks and seals each timer that is set, and puts its pledges after all of the client's operations.
pub(crate) fn seal_all(
    topology: &Topology,
    txn: TxnKey,
    setter: Option<Setter>,
    ops: &mut Cow<[Op]>,
) -> Checked {
    let later: usize = ops.iter().map(|op| op.action.later().len()).sum();
    if later == 0 {
        return Ok(());
    }
    check::count("ops", ops.len() + later, 0, topology.limits().ops)?;
    let version = topology.layout().versions.active;
    let setter = setter.map(|it| Setter {
        token: it.token.filter(|_| version >= ClusterVersion::TIMERS_TOKENS),
        ..it
    });
    let mut pledges = Vec::new();
    for (index, op) in ops.to_mut().iter_mut().enumerate() {
        seal(topology, txn, setter, index as u16, op, &mut pledges)
            .map_err(|it| it.within("ops", index))?;
    }
    ops.to_mut().append(&mut pledges);
    Ok(())
}

fn seal(
    topology: &Topology,
    txn: TxnKey,
    setter: Option<Setter>,
    index: u16,
    op: &mut Op,
    pledges: &mut Vec<Op>,
) -> Checked {
    let Action::Timer(timer::Op { partition, key, change: Change::Set { after_ms, ops, seal } }) =
        &mut op.action
    else {
        return Ok(());
    };
    if let Cow::Owned(respelled) = check::canonical_ops(topology.limits(), ops)? {
        *ops = respelled;
    }
    for (index, op) in ops.iter_mut().enumerate() {
        check::op(topology, op).map_err(|it| it.within("ops", index))?;
        if let Cow::Owned(signed) = op.action.signed(txn.app) {
            op.action = signed;
        }
    }
    let (partition, key) = (&*partition, &*key);
    let timer = Timer { set_by: (txn.id, index), partition, key, after_ms: *after_ms, ops: &ops };
    let encoded = codec::encode(&timer);
    length("ops", encoded.len(), topology.limits().value_bytes)?;
    *seal = Seal::of(&op.store, &Timer::with_setter(encoded, setter));
    pledges.extend(at_each_partition(ops, Change::Pledge(*seal)));
    pledges.extend(setter.map(|setter| {
        let note = timer::Op {
            partition: partition.clone(),
            key: key.clone(),
            change: Change::set_by(*seal, setter),
        };
        Op { store: op.store.clone(), action: Action::Timer(note) }
    }));
    Ok(())
}

fn at_each_partition(ops: &[Op], change: Change) -> impl Iterator<Item = Op> {
    let places = ops.iter().flat_map(|op| op.action.partitions().map(|name| (&op.store, name)));
    BTreeSet::from_iter(places).into_iter().map(move |(store, partition)| {
        let op =
            timer::Op { partition: partition.into(), key: Text::new(), change: change.clone() };
        Op { store: store.clone(), action: Action::Timer(op) }
    })
}
