//! When a catalog may issue timestamps again, once most of its machines have rebooted or a node has contradicted it.
//!
//! Its disks may be from a backup. Its timestamps would then be below commits, which reads would miss,
//! and it would have forgotten fences. A decision group that serves has held its own log against the
//! shards, so its newest timestamp is a bound. But it is none on another group's, so the catalog's
//! leader asks every group, and waits for them all. As in a [roll call](crate::decision::clearance::roll_call), an answer
//! bears the question's nonce, and comes from a leader that a majority has confirmed since.
//!
//! An operator may excuse the groups that are down. A moment later one answer will then do, unless some
//! group has found that it is from a backup itself.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_model::{ByGroup, GroupId, Term, Timestamp, Topology};
use ledgerline_protocol::{Every, Moment, Nonce, ToCoordinator};

use crate::Shared;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// The groups that the same operator has just vouched for need no longer to elect their leaders.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Confirmation {
    nonce: Nonce,
    asking: Every,
    unheard: BTreeSet<GroupId>,
    /// The last group that it has begun to ask.
    last: Option<GroupId>,
    halted: BTreeSet<GroupId>,
    newest: Timestamp,
    /// Empty until some group has answered.
    fences: ByGroup<Term>,
    excused_from: Option<Moment>,
    /// By the [short roll call](super::short_roll_call). The other members' word that the catalog is in use then ends no wait.
    pub is_contradicted: bool,
}

impl Confirmation {
    pub fn new(nonce: Nonce, topology: &Topology) -> Self {
        Self::of(nonce, topology.decision_groups().iter().map(|it| it.id).collect())
    }

    fn of(nonce: Nonce, unheard: BTreeSet<GroupId>) -> Self {
        let (halted, newest, fences, excused_from, is_contradicted) = Default::default();
        let asking = Every::new(ASK_AGAIN_AFTER);
        let last = unheard.last().copied();
        Self { nonce, asking, unheard, last, halted, newest, fences, excused_from, is_contradicted }
    }

    /// An answer may have brought a layout with more groups.
    pub fn follow(&mut self, topology: &Topology) {
        let groups = topology.decision_groups().iter().map(|it| it.id);
        self.unheard.extend(groups.clone().filter(|&it| Some(it) > self.last));
        self.last = groups.max();
    }

    pub fn ask(&mut self, shared: &mut Shared) {
        if self.asking.is_due(shared.clock.now) {
            for &group in self.unheard.union(&self.halted) {
                for member in shared.topology.group(group).members {
                    shared.send(member, ToCoordinator::WhoServes { group, nonce: self.nonce });
                }
            }
        }
    }

    pub fn note_serving(
        &mut self,
        group: GroupId,
        nonce: Nonce,
        newest: Timestamp,
        fences: &ByGroup<Term>,
    ) {
        if nonce == self.nonce {
            self.unheard.remove(&group);
            self.halted.remove(&group);
            self.newest = self.newest.max(newest);
            raise(&mut self.fences, fences);
        }
    }

    pub fn note_halted(&mut self, group: GroupId) {
        self.halted.insert(group);
    }

    pub fn excuse_the_silent(&mut self, now: Moment) {
        self.excused_from.get_or_insert(now + PATIENCE);
    }

    pub fn awaited(&self) -> Vec<GroupId> {
        self.unheard.union(&self.halted).copied().collect()
    }

    /// What its timestamps must be above, and the fences that it must have, once those are known.
    pub fn findings(&self, now: Moment) -> Option<(Timestamp, &ByGroup<Term>)> {
        let is_excused =
            self.excused_from.is_some_and(|it| now >= it) && self.fences.values().len() > 0;
        let is_known = self.halted.is_empty() && (self.unheard.is_empty() || is_excused);
        is_known.then(|| self.so_far())
    }

    /// The same, from those that have answered.
    pub fn so_far(&self) -> (Timestamp, &ByGroup<Term>) {
        (self.newest, &self.fences)
    }
}

pub fn raise(fences: &mut ByGroup<Term>, to: &ByGroup<Term>) {
    to.iter().for_each(|(shard, &term)| fences[shard] = term.max(fences[shard]));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_group_is_waited_for_until_it_is_excused_and_a_halted_one_until_it_serves() {
        let (first, second, start) = (GroupId(1), GroupId(2), Moment::default());
        let [nonce, other] = [1, 2].map(|life| Nonce { life, term: Term(1), unix_ms: 0 });
        let mut it = Confirmation::of(nonce, [first, second].into());
        let newest = |it: &Confirmation, n| it.findings(start + n * PATIENCE).map(|it| it.0);
        it.note_serving(first, nonce, Timestamp(7), &vec![Term(3)].into());
        it.note_serving(second, other, Timestamp(8), &vec![Term(3)].into());
        assert_eq!(newest(&it, 100), None);
        it.excuse_the_silent(start + 100 * PATIENCE);
        assert_eq!([newest(&it, 100), newest(&it, 101)], [None, Some(Timestamp(7))]);
        it.note_halted(second);
        assert_eq!(newest(&it, 101), None);
        it.note_serving(second, nonce, Timestamp(9), &vec![Term(2)].into());
        let findings = it.findings(start).map(|(newest, it)| (newest, it.values().as_slice()));
        assert_eq!(findings, Some((Timestamp(9), &[Term(3)][..])));
    }
}
