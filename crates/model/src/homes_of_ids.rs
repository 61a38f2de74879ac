//! Which decision group an id belongs to. See [`Growth`](crate::layout::Growth).

use xxhash_rust::xxh3::xxh3_64;

use crate::layout::GrowthStage;
use crate::{Group, GroupId, Topology, TxnId};

impl Topology {
    pub fn decision_group_of(&self, id: TxnId) -> GroupId {
        let groups = self.decision_groups_at(id.unix_ms());
        groups[(xxh3_64(&id.to_bytes()) % groups.len() as u64) as usize].id
    }

    /// Those over which the ids of that date are spread.
    pub fn decision_groups_at(&self, unix_ms: u64) -> &[Group] {
        let mut groups = self.decision_groups();
        for growth in self.layout().growths.iter().rev() {
            match growth.stage {
                GrowthStage::Switched { from_ms, .. } if from_ms <= unix_ms => break,
                GrowthStage::Forming => {}
                _ => groups = &groups[..groups.len() - growth.groups.len()],
            }
        }
        groups
    }

    /// Whether the id is the group's, and will stay so whatever becomes of a proposed date.
    pub fn may_decide(&self, group: GroupId, id: TxnId) -> bool {
        match self.layout().growths.last().map(|it| it.stage) {
            Some(GrowthStage::Proposed { from_ms, .. }) if from_ms <= id.unix_ms() => false,
            Some(_) => self.decision_group_of(id) == group,
            // It has been passed to the only home that it ever had.
            None => true,
        }
    }

    /// Whether the id is one to draw for that group. If its date has no such group, any is.
    pub fn is_drawn_for(&self, group: GroupId, id: TxnId) -> bool {
        self.decision_group_of(id) == group
            || self.decision_groups_at(id.unix_ms()).last().is_some_and(|last| last.id < group)
    }

    /// Whether it knows of that group, and so of all that rests on the group's being open.
    pub fn has_caught_up_with(&self, group: GroupId) -> bool {
        self.find_group(group).is_some()
            && self.layout().growth_under_way().is_none_or(|it| !it.groups.contains(&group))
    }
}
