//! Splits a plan again, once shards that it names have been replaced by their heirs, or its timers have
//! come to need registrars.
//!
//! The id, the digest and the operations' numbers stay, so a client cannot tell which plan was carried out.

use ledgerline_model::{
    Action, Group, GroupId, Op, Operation, Query, Timestamp, Topology, timer::Change,
};

use crate::plan::{ByShard, Omitted, Riskiest, encode_together};
use crate::{
    BranchBody, CommitPlan, ReadPart, ReadPlan, Risk, Step, codec, probe, registrar, work,
};

fn owner(topology: &Topology, former: GroupId, partition: &str) -> GroupId {
    store_of(topology, former).shard_of(partition)
}

pub(crate) fn store_of(topology: &Topology, shard: GroupId) -> &ledgerline_model::Store {
    &topology.stores()[topology.group(shard).store().expect("a shard")]
}

/// Replaces any registrations by those that the topology calls for.
fn register(topology: &Topology, steps: &mut Vec<(GroupId, Step)>) {
    steps.retain(|(_, it)| !matches!(&it.action, Action::Timer(op) if matches!(op.change, Change::Register(..))));
    let mut added = Vec::new();
    for (shard, step) in &*steps {
        let op = Op {
            store: store_of(topology, *shard).name.as_str().into(),
            action: step.action.clone(),
        };
        added.extend(registrar::registrations(topology, &op).filter_map(|Op { store, action }| {
            let registrar = topology.store_named(&store)?.shard_of(action.partitions().next()?);
            Some((registrar, Step { op: step.op, leg: 0, action }))
        }));
    }
    steps.append(&mut added);
}

impl CommitPlan {
    /// Whether it names a shard that this topology has yet to hear of.
    pub fn is_ahead_of(&self, topology: &Topology) -> bool {
        self.branches
            .iter()
            .any(|it| topology.recall_group(it.shard).and_then(Group::store).is_none())
    }

    pub fn is_outdated(&self, topology: &Topology) -> bool {
        self.branches.iter().any(|it| topology.lineage().is_replaced(it.shard))
            || self.lacks_registrations(topology)
    }

    /// `latest` is the version of the latest layout that any node has.
    pub fn may_lack_registrations(&self, topology: &Topology, latest: Timestamp) -> bool {
        (self.is_unregistered() || self.omitted().second && topology.file().stores.len() < 2)
            && latest > topology.version()
            || self.lacks_registrations(topology)
    }

    fn is_unregistered(&self) -> bool {
        self.omitted().first
    }

    fn lacks_registrations(&self, topology: &Topology) -> bool {
        self.is_unregistered() && registrar::registers_settings(topology)
            || self.omitted().second && registrar::has_second_registrars(topology)
    }

    /// Returns whether it has changed. The topology must know each of its shards.
    pub fn replan(&mut self, topology: &Topology) -> bool {
        if !self.is_outdated(topology) {
            return false;
        }
        probe!("a commit is planned again for its shards' heirs");
        let is_to_register = self.lacks_registrations(topology);
        let omitted = if is_to_register { registrar::omitted(topology) } else { self.omitted() };
        self.revise(topology, omitted, |steps| {
            if is_to_register {
                register(topology, steps);
            }
        });
        true
    }

    /// Changes its steps, and gives each to the shard that now owns its partition.
    pub(crate) fn revise(
        &mut self,
        topology: &Topology,
        omitted: Omitted,
        change: impl FnOnce(&mut Vec<(GroupId, Step)>),
    ) {
        work::charge(4 * self.bytes() as u64);
        let (mut steps, mut reads) = (Vec::new(), Vec::new());
        for branch in &*self.branches {
            let body: BranchBody = codec::decode(&branch.body).expect("a coordinator encoded it");
            steps.extend(body.steps.into_iter().map(|step| (branch.shard, step)));
            reads.extend(body.reads.into_iter().map(|query| (branch.shard, query)));
        }
        change(&mut steps);
        steps.sort_by_key(|(_, step)| (step.op, step.leg));

        let (mut bodies, Self { snapshot, conditions_first, .. }) = (ByShard::new(), &*self);
        let (snapshot, conditions_first) = (*snapshot, *conditions_first);
        let empty = || {
            let (reads, steps) = (Vec::new(), Vec::new());
            (BranchBody { snapshot, conditions_first, reads, steps }, Riskiest::default())
        };
        for (former, step @ Step { leg, action, .. }) in &steps {
            let partition = action.partitions().nth((*leg).into()).expect("it has that leg");
            let (body, riskiest) = bodies.entry(owner(topology, *former, partition), empty);
            body.steps.push(step);
            riskiest.consider(action.risk((*leg).into()), partition);
        }
        for (former, query) in &reads {
            let (body, riskiest) = bodies.entry(owner(topology, *former, query.partition()), empty);
            body.reads.push(query);
            riskiest.consider(Risk::Stale, query.partition());
        }
        self.branches = encode_together(&bodies.0, omitted);
    }
}

impl ReadPlan {
    pub fn replan(&mut self, topology: &Topology) {
        let is_outdated = |part: &mut ReadPart| topology.lineage().is_replaced(part.shard);
        let mut parts = ByShard::<(Vec<u16>, Vec<Query>)>::new();
        // An heir has only its parents' slots, so none of the other parts is for one.
        for ReadPart { shard, indexes, queries } in self.parts.extract_if(.., is_outdated) {
            probe!("a read is planned again for a shard's heirs");
            work::charge(4 * queries.len() as u64);
            let queries: Vec<Query> = codec::decode(&queries).expect("this node encoded it");
            for (index, query) in indexes.into_iter().zip(queries) {
                let heir = store_of(topology, shard).shard_for(&query);
                let (indexes, queries) = parts.entry(heir, Default::default);
                indexes.push(index);
                queries.push(query);
            }
        }
        self.parts.extend(parts.0.into_iter().map(ReadPart::encode));
    }
}
