//! Who leads each group. New leaders say so themselves; this asks only when it has reason to doubt.
//!
//! It may be out of date. That costs time, never a right answer.

use std::{collections::BTreeSet, mem, time::Duration};

use ledgerline_model::{GroupId, Topology};
use ledgerline_protocol::{Every, Leader, Message, Moment, Outbox};

pub struct Directory {
    /// Indexed by group.
    leaders: Vec<Option<Leader>>,
    doubted: BTreeSet<GroupId>,
    asking: Every,
}

impl Directory {
    pub fn new(topology: &Topology) -> Self {
        let leaders = vec![None; topology.groups().len()];
        Self { leaders, doubted: BTreeSet::new(), asking: Every::new(Duration::from_millis(100)) }
    }

    pub fn leader_of(&self, group: GroupId) -> Option<Leader> {
        self.leaders[usize::from(group.0)]
    }

    pub fn leaders(&self) -> impl Iterator<Item = Option<Leader>> {
        self.leaders.iter().copied()
    }

    /// Returns whether that is news.
    pub fn learn(&mut self, group: GroupId, leader: Leader) -> bool {
        let known = &mut self.leaders[usize::from(group.0)];
        // A term has a second leader only if the whole group has gone back to old disks.
        let is_news = known.is_none_or(|known| known.term <= leader.term && known != leader);
        if is_news {
            *known = Some(leader);
        }
        is_news
    }

    /// The group's leader has been silent.
    pub fn doubt(&mut self, group: GroupId) {
        self.doubted.insert(group);
    }

    pub fn turn(&mut self, topology: &Topology, now: Moment, out: &mut Outbox) {
        if !self.asking.is_due(now) {
            return;
        }
        let doubted = mem::take(&mut self.doubted);
        for group in topology.groups() {
            if self.leader_of(group.id).is_none() || doubted.contains(&group.id) {
                out.extend(group.members.map(|member| (member, Message::WhoLeads(group.id))));
            }
        }
    }
}
