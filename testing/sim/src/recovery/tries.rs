//! What a try to fire a timer depends on. No client has sent it, so only its keys can tell.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::status::{LockHolder, LockState};
use ledgerline_model::{GroupId, TxnId};
use ledgerline_protocol::Tuning;

use crate::{Setup, Sim};

/// What the polls have seen of each id.
#[derive(Default)]
pub struct Tries {
    partitions: BTreeMap<TxnId, BTreeSet<(GroupId, String)>>,
    queued_behind: BTreeMap<TxnId, BTreeSet<TxnId>>,
}

impl Tries {
    pub fn note(&mut self, shard: GroupId, locks: &[LockHolder], setup: &Setup) {
        for lock in locks {
            if waits_for_a_shrunken_room(lock, setup) {
                let group_of = |it: &LockHolder| setup.topology.decision_group_of(it.transaction);
                let fills_it = |it: &&LockHolder| {
                    it.state != LockState::Waiting && group_of(it) == group_of(lock)
                };
                let ahead = self.queued_behind.entry(lock.transaction).or_default();
                ahead.extend(locks.iter().filter(fills_it).map(|it| it.transaction));
                continue;
            }
            let partitions = lock.keys.iter().map(|(partition, _)| (shard, partition.clone()));
            self.partitions.entry(lock.transaction).or_default().extend(partitions);
            if lock.state == LockState::Waiting {
                let rivals =
                    locks.iter().filter(|it| it.keys.iter().any(|key| lock.keys.contains(key)));
                let ahead = self.queued_behind.entry(lock.transaction).or_default();
                ahead.extend(rivals.map(|it| it.transaction));
            }
        }
    }

    /// The id, those that it has queued behind, and so on.
    pub fn chain_from(&self, id: TxnId) -> BTreeSet<TxnId> {
        let (mut chain, mut left) = (BTreeSet::new(), vec![id]);
        while let Some(id) = left.pop() {
            if chain.insert(id) {
                left.extend(self.queued_behind.get(&id).into_iter().flatten());
            }
        }
        chain
    }

    /// Whether some timer touches one of these shards, and every partition in which the id was seen.
    pub fn may_touch(&self, sim: &Sim, id: TxnId, shards: &BTreeSet<GroupId>) -> bool {
        let ops = sim.history.contents.values().flatten().flat_map(|it| &it.ops);
        ops.filter(|set| !set.action.later().is_empty()).any(|set| {
            let mut places = BTreeSet::new();
            for op in set.action.later().iter().chain([set]) {
                let Some(store) = sim.setup.topology.store_named(&op.store) else { continue };
                places.extend(op.action.partitions().map(|it| (store.shard_of(it), it)));
            }
            let mut seen = self.partitions.get(&id).into_iter().flatten();
            places.iter().any(|(shard, _)| shards.contains(shard))
                && seen.all(|(shard, partition)| places.contains(&(*shard, partition.as_str())))
        })
    }
}

/// A decision group's share of a shard's room is listed as a key of no partition. Some runs make it so small that one
/// branch fills it, and that is then in the way of the next as if it held a key. At its real size it is no excuse.
fn waits_for_a_shrunken_room(lock: &LockHolder, setup: &Setup) -> bool {
    lock.state == LockState::Waiting
        && matches!(&lock.keys[..], [(partition, _)] if partition.is_empty())
        && setup.tuning.replay_work < Tuning::default().replay_work
}
