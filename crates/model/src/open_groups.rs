//! How many decision groups take new ids.
//!
//! A busy group costs a wave to every shard and a sync on every member, however little is in them. That pays only
//! where its leader has a machine to itself. The number never follows the load: a cluster that is slow would add
//! groups, whose syncs would keep it slow. See `journal/a-fixed-number-of-groups.md`.

use std::collections::BTreeSet;

use crate::Topology;

/// A third made waits longer at the peak. With two, a client has somewhere to turn the moment that one stops answering.
const ON_ONE_MACHINE: usize = 2;
/// A machine that leads, and also follows more groups than this, is slow to do both.
const MOST_FOLLOWED: usize = 6;

/// For groups of so many replicas, on so many machines. Each machine leads one group, or the catalog. But where
/// groups are wide, up to half of the machines only follow.
pub fn groups_that_suit(machines: usize, replicas: usize) -> usize {
    let groups = match replicas > MOST_FOLLOWED + 1 {
        true => MOST_FOLLOWED.max(machines / 2),
        false => machines,
    };
    groups.min(machines.saturating_sub(1)).max(ON_ONE_MACHINE)
}

impl Topology {
    /// New ids are drawn for the first so many groups that have a leader. Any id is still served by its own group.
    ///
    /// That is all of them, unless coordinators share machines and began with more groups than suit those. Whoever
    /// has added groups since wants them used.
    pub fn open_groups(&self) -> usize {
        let (all, coordinators) = (self.decision_groups().len(), self.coordinators());
        let machines = BTreeSet::from_iter(coordinators.iter().map(|&it| self.node(it).machine()));
        let has_grown = self.layout().growths.iter().any(|it| it.switch_ms().is_some());
        match has_grown || machines.len() == coordinators.len() {
            true => all,
            false => {
                all.min(groups_that_suit(machines.len(), self.group(Self::CATALOG).members.len()))
            }
        }
    }
}
