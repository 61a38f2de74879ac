//! When a catalog whose machines have all rebooted may issue timestamps again.
//!
//! Its disks may be from a backup, and then its timestamps would be below commits, which reads would miss.
//! A decision group that serves has held its own log against the shards, so its newest commit is a bound.
//! The catalog waits for one from every group. But a group that is down must not stop the others, so after
//! a moment one bound will do, unless some group has found that it is from a backup itself.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_model::{GroupId, Timestamp, Topology};
use ledgerline_protocol::Moment;

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Confirmation {
    unheard: BTreeSet<GroupId>,
    halted: BTreeSet<GroupId>,
    newest: Timestamp,
    first_heard: Option<Moment>,
    has_waited: bool,
}

impl Confirmation {
    pub fn new(topology: &Topology) -> Self {
        let unheard = topology.decision_groups().iter().map(|group| group.id).collect();
        Self { unheard, ..Self::default() }
    }

    /// A leader says so again and again.
    pub fn note_serving(&mut self, group: GroupId, newest: Timestamp, now: Moment) {
        self.unheard.remove(&group);
        self.halted.remove(&group);
        self.newest = self.newest.max(newest);
        self.has_waited = now >= *self.first_heard.get_or_insert(now) + PATIENCE;
    }

    pub fn note_halted(&mut self, group: GroupId) {
        self.halted.insert(group);
    }

    /// What its timestamps must be above, once that is known.
    pub fn newest(&self) -> Option<Timestamp> {
        let is_known = self.halted.is_empty() && (self.unheard.is_empty() || self.has_waited);
        is_known.then_some(self.newest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_group_is_waited_for_briefly_and_a_halted_one_until_it_serves() {
        let (first, second, start) = (GroupId(1), GroupId(2), Moment::default());
        let mut it = Confirmation { unheard: [first, second].into(), ..Default::default() };
        it.note_serving(first, Timestamp(7), start);
        assert_eq!(it.newest(), None);
        it.note_serving(first, Timestamp(7), start + PATIENCE);
        assert_eq!(it.newest(), Some(Timestamp(7)));
        it.note_halted(second);
        assert_eq!(it.newest(), None);
        it.note_serving(second, Timestamp(9), start + PATIENCE);
        assert_eq!(it.newest(), Some(Timestamp(9)));
    }
}
