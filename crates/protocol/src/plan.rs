//! Checks a request and splits it by shard.
//!
//! This is the only work on a coordinator that grows with a request's content, and it needs no
//! state, so the API layer does it on its own threads. From here on a branch is opaque bytes.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_model::explain::Origin;
use ledgerline_model::timer::Setter;
use ledgerline_model::{
    Action, AppId, GroupId, Invalid, Operation, Query, Read, ReadRequest, Risk, Timestamp,
    Topology, Transaction, partition_hash,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smallvec::SmallVec;

use crate::{
    ContentDigest, EntryTag, TxnKey, binding, check, codec, prefetch_range, registrar, timer, work,
};

/// Marks the branches of a plan that concerns a timer and does not tell its registrar. It is a bit of
/// [`Branch::risky_partition`], since nodes of cluster version 12 must be able to read such a plan.
const UNREGISTERED: u16 = 1 << 15;
/// The same for a second registrar.
const WITHOUT_SECOND: u16 = 1 << 14;
/// Beyond this, the processor sees for itself what is wanted next.
const PREFETCHED_BYTES: usize = 2 << 10;

/// Which of its timers' registrars a plan does not tell.
#[derive(Clone, Copy, Default)]
pub(crate) struct Omitted {
    pub first: bool,
    pub second: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitPlan {
    pub key: TxnKey,
    pub digest: ContentDigest,
    /// The token that it was sent with, if that can be revoked.
    pub token: Option<EntryTag>,
    /// An interactive transaction's snapshot.
    pub snapshot: Option<Timestamp>,
    /// As in its [`Basis`](ledgerline_model::Basis).
    pub conditions_first: bool,
    /// In order of shard: the global order in which it is safe to wait. Shared, since the
    /// gateway keeps the plan in case it must send it again.
    pub branches: Arc<[Branch]>,
    /// Its gateway has yet to [start](Self::start_timers) them.
    #[serde(skip)]
    pub has_timers_to_start: bool,
    /// Only its gateway has this, and only if the caller has said anything.
    #[serde(skip)]
    pub origin: Option<Arc<Origin>>,
}

/// A transaction's part for one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branch {
    pub shard: GroupId,
    /// That of its riskiest operation, and a hash of that operation's partition, below [`WITHOUT_SECOND`].
    pub risk: Risk,
    pub risky_partition: u16,
    /// An encoded [`BranchBody`].
    pub body: Bytes,
}

/// Generic so that it can be encoded from references and decoded into values.
#[derive(Debug, Serialize, Deserialize)]
pub struct BranchBody<Reads = Vec<Query>, Steps = Vec<Step>> {
    pub snapshot: Option<Timestamp>,
    pub conditions_first: bool,
    pub reads: Reads,
    pub steps: Steps,
}

/// One leg of the transaction's operation number `op`. Any JSON in it is canonical.
#[derive(Debug, Serialize, Deserialize)]
pub struct Step<A = Action> {
    pub op: u16,
    pub leg: u8,
    pub action: A,
}

impl Branch {
    pub fn has_reads(&self) -> bool {
        // A list begins with its length.
        self.head::<usize>().0.reads > 0
    }

    /// The body of a branch with the same reads and no operations.
    pub fn reads_alone(&self) -> Bytes {
        let (_, length) = self.head::<Vec<Query>>();
        work::charge(4 * length as u64);
        let mut body = self.body[..length].to_vec();
        codec::encode_into(&Vec::<Step>::new(), &mut body);
        body.into()
    }

    /// What comes before the operations, and its length.
    fn head<Reads: DeserializeOwned>(&self) -> (BranchBody<Reads, ()>, usize) {
        let (head, rest) = codec::decode_first(&self.body).expect("a coordinator encoded it");
        (head, self.body.len() - rest.len())
    }
}

impl CommitPlan {
    pub fn new(topology: &Topology, app: AppId, txn: &Transaction) -> Result<Self, Invalid> {
        Self::with_setter(topology, app, None, txn)
    }

    /// Its timers will fire only while the tokens of the `setter`'s application allow them, and its own is not
    /// called stolen. An administrator has none.
    pub fn with_setter(
        topology: &Topology,
        app: AppId,
        setter: Option<Setter>,
        txn: &Transaction,
    ) -> Result<Self, Invalid> {
        let snapshot = txn.basis.as_ref().map(|basis| basis.snapshot);
        let conditions_first = txn.basis.as_ref().is_some_and(|basis| basis.conditions_first);
        let reads = txn.basis.as_ref().map_or(&[][..], |basis| &basis.reads);
        let limits = topology.limits();
        let internal = txn.ops.iter().filter(|op| op.action.is_internal()).count();
        check::count("ops", txn.ops.len(), usize::from(reads.is_empty()), limits.ops + internal)?;
        check::count("reads", reads.len(), 0, limits.reads)?;
        let (mut ops, reads) =
            (check::canonical_ops(limits, &txn.ops)?, check::canonical_reads(limits, reads)?);
        let key = TxnKey { id: txn.id, app };
        binding::plan_claim(topology, snapshot.is_some(), &mut ops)?;
        timer::seal_all(topology, key, setter, &mut ops)?;
        // Each has the number of the operation that it goes with, which is blamed if it fails.
        let mut registrations = Vec::from_iter(
            (0..).zip(&*ops).filter(|(_, op)| matches!(op.action, Action::Timer(_))).flat_map(
                |(index, op)| registrar::registrations(topology, op).map(move |it| (index, it)),
            ),
        );
        if setter.is_none() {
            registrar::clear_if_bare(&ops, registrations.iter_mut().map(|it| &mut it.1));
        }

        let mut bodies = ByShard::new();
        let empty = || {
            let (reads, steps) = (Vec::new(), SmallVec::<[_; 8]>::new());
            (BranchBody { snapshot, conditions_first, reads, steps }, Riskiest::default())
        };
        let added = registrations.iter().map(|(index, op)| (*index, op));
        for (index, op) in ops.iter().enumerate().chain(added) {
            let store = check::op(topology, op).map_err(|bad| bad.within("ops", index))?;
            for (leg, partition) in op.action.partitions().enumerate() {
                let shard = store.shard_of(partition);
                let step = Step { op: index as u16, leg: leg as u8, action: op.action.signed(app) };
                let (body, riskiest) = bodies.entry(shard, empty);
                body.steps.push(step);
                riskiest.consider(op.action.risk(leg), partition);
            }
        }
        for (index, read) in reads.iter().enumerate() {
            let shard = shard_of(topology, read, index)?;
            check::basis(read).map_err(|bad| bad.within("reads", index))?;
            let (body, riskiest) = bodies.entry(shard, empty);
            body.reads.push(&read.query);
            riskiest.consider(Risk::Stale, read.query.partition());
        }

        let has_timers = ops.iter().any(|op| matches!(op.action, Action::Timer(_)));
        let omitted = if has_timers { registrar::omitted(topology) } else { Omitted::default() };
        let branches = encode_together(&bodies.0, omitted);
        let digest =
            ContentDigest::of(txn.id, &ops[..txn.ops.len()], snapshot, &reads, conditions_first);
        let has_timers_to_start = ops.iter().any(|op| !op.action.later().is_empty());
        let plan = Self {
            key,
            digest,
            token: None,
            snapshot,
            conditions_first,
            branches,
            has_timers_to_start,
            origin: None,
        };
        check::size(topology.limits(), "ops", plan.bytes())?;
        Ok(plan)
    }

    pub fn bytes(&self) -> usize {
        self.branches.iter().map(|branch| branch.body.len()).sum()
    }

    /// Also the count of their owners, which lies just before them.
    pub fn prefetch_branches(&self) {
        let (start, count_bytes) = (self.branches.as_ptr().cast::<u8>(), size_of::<[usize; 2]>());
        let bytes = count_bytes + size_of_val(&*self.branches);
        prefetch_range(start.wrapping_sub(count_bytes), bytes.min(PREFETCHED_BYTES));
    }

    pub fn prefetch_bodies(&self) {
        self.branches.iter().fold(PREFETCHED_BYTES, |left, Branch { body, .. }| {
            prefetch_range(body.as_ptr(), body.len().min(left));
            left.saturating_sub(body.len())
        });
    }

    /// It may be wrongly so if an earlier build made it, whose plans have no such registrations either.
    pub(crate) fn omitted(&self) -> Omitted {
        let has = |bit: u16| self.branches.first().is_some_and(|it| it.risky_partition & bit != 0);
        Omitted { first: has(UNREGISTERED), second: has(WITHOUT_SECOND) }
    }
}

pub(crate) fn encode_together(
    bodies: &[(GroupId, (impl Serialize, Riskiest))],
    omitted: Omitted,
) -> Arc<[Branch]> {
    let marks =
        u16::from(omitted.first) * UNREGISTERED + u16::from(omitted.second) * WITHOUT_SECOND;
    let (mut all, lengths) = codec::encode_shared(|all| {
        let encode = |(_, (body, _)): &(_, (_, _))| {
            let start = all.len();
            codec::encode_into(body, all);
            all.len() - start
        };
        SmallVec::<[_; 8]>::from_iter(bodies.iter().map(encode))
    });
    let branch = |((shard, (_, riskiest)), &length): (&(_, (_, Riskiest)), _)| Branch {
        shard: *shard,
        risk: riskiest.0,
        risky_partition: riskiest.partition_hash() | marks,
        body: all.split_to(length),
    };
    bodies.iter().zip(&lengths).map(branch).collect()
}

/// The partition of a branch's riskiest operation. Ties go to the earlier one.
#[derive(Default)]
pub(crate) struct Riskiest<'a>(Risk, &'a str);

impl<'a> Riskiest<'a> {
    pub fn consider(&mut self, risk: Risk, partition: &'a str) {
        if risk > self.0 || risk == self.0 && self.1.is_empty() {
            *self = Self(risk, partition);
        }
    }

    /// The hash's high bits, since its low ones choose the shard.
    fn partition_hash(&self) -> u16 {
        (partition_hash(self.1) >> 48) as u16 & !(UNREGISTERED | WITHOUT_SECOND)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadPlan {
    pub snapshot: Option<Timestamp>,
    /// The latest among those of a ledger's entries. Only the gateway looks at it.
    #[serde(skip)]
    pub cursor: Option<Timestamp>,
    /// The latest that a past balance names, with its field and its read's index. That too is for the gateway alone.
    #[serde(skip)]
    pub past: Option<((Timestamp, &'static str), usize)>,
    pub parts: Vec<ReadPart>,
}

/// A read request's part for one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPart {
    pub shard: GroupId,
    /// Where each answer belongs among the results.
    pub indexes: Vec<u16>,
    /// An encoded `Vec<Query>`.
    pub queries: Bytes,
}

impl ReadPart {
    pub(crate) fn encode(
        (shard, (indexes, queries)): (GroupId, (Vec<u16>, Vec<impl Serialize>)),
    ) -> Self {
        Self { shard, indexes, queries: codec::encode(&queries).into() }
    }
}

impl ReadPlan {
    /// A request without reads is allowed: it just takes a snapshot.
    pub fn new(topology: &Topology, request: &ReadRequest) -> Result<Self, Invalid> {
        check::count("reads", request.reads.len(), 0, topology.limits().reads)?;
        let reads = check::canonical_reads(topology.limits(), &request.reads)?;
        let mut parts = ByShard::<(Vec<u16>, Vec<&Query>)>::new();
        for (index, read) in reads.iter().enumerate() {
            let (indexes, queries) =
                parts.entry(shard_of(topology, read, index)?, Default::default);
            indexes.push(index as u16);
            queries.push(&read.query);
        }
        let parts = Vec::from_iter(parts.0.into_iter().map(ReadPart::encode));
        check::size(topology.limits(), "reads", parts.iter().map(|part| part.queries.len()).sum())?;
        let cursor = reads.iter().filter_map(|read| read.query.entries_cursor()).max();
        let past = reads.iter().enumerate().filter_map(|(index, read)| match &read.query {
            Query::PastBalance(it) => Some((it.latest(), index)),
            _ => None,
        });
        Ok(Self { snapshot: request.snapshot, cursor, past: past.max(), parts })
    }
}

fn shard_of(topology: &Topology, read: &Read, index: usize) -> Result<GroupId, Invalid> {
    let store = check::read(topology, read).map_err(|bad| bad.within("reads", index))?;
    Ok(store.shard_for(&read.query))
}

/// A sorted map, for the handful of shards that a request touches.
pub(crate) struct ByShard<T>(pub SmallVec<[(GroupId, T); 4]>);

impl<T> ByShard<T> {
    pub fn new() -> Self {
        Self(SmallVec::new())
    }

    pub fn entry(&mut self, shard: GroupId, empty: impl FnOnce() -> T) -> &mut T {
        let at = self.0.binary_search_by_key(&shard, |(shard, _)| *shard).unwrap_or_else(|at| {
            self.0.insert(at, (shard, empty()));
            at
        });
        &mut self.0[at].1
    }
}
