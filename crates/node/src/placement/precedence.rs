//! Who has a better claim to lead than this replica: by [rank](ledgerline_model::layout::Ranks), or by [`Load`].

use ledgerline_model::{Group, NodeId, layout::Ranks};
use serde::{Deserialize, Serialize};

/// A machine with less idle time in a round, of all its cores, is full. It is a tenth of one core.
const FULL_IDLE_MS: u16 = 20;

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Precedence {
    /// Those that get the group once they are well, the best first: the members in better homes, and the first in this
    /// replica's own. With no homes, that is the group's first member.
    pub betters: Vec<NodeId>,
    /// Every member with its home, the best first.
    pub line: Vec<(NodeId, usize)>,
    home: usize,
    /// The group's.
    number: usize,
    /// It is not the first in its own home.
    pub is_a_stand_in: bool,
}

/// What else a node and its machine have to do.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The decision groups that it leads. A follower adds those in which it rests, so that a node which fails only under a
    /// leader's traffic does not attract one group after another.
    pub groups: u16,
    /// The idle time of its machine's cores in a round, if the system says. Store nodes know nothing else of their neighbours.
    pub idle_ms: Option<u16>,
}

impl Precedence {
    pub fn of(group: &Group, ranks: &Ranks, me: NodeId) -> Self {
        let (line, home) = (ranks.line(group).map(|it| (it, ranks.home_of(it))), ranks.home_of(me));
        let first_at_home = line.partition_point(|it| it.1 < home);
        let ahead = line[..=first_at_home].iter().map(|it| it.0);
        let betters = ahead.filter(|&it| it != me).collect();
        Self {
            betters,
            is_a_stand_in: line[first_at_home].0 != me,
            line,
            home,
            number: group.id.0.into(),
        }
    }

    pub fn home_of(&self, node: NodeId) -> usize {
        self.line.iter().find(|it| it.0 == node).map_or(self.home, |it| it.1)
    }

    pub fn rank_of(&self, node: NodeId) -> Option<usize> {
        self.line.iter().position(|it| it.0 == node)
    }

    /// One of some heirs that are as good as each other. Groups that leave at one moment have the same reports, and
    /// must not all pick the same.
    pub fn pick(&self, mut heirs: Vec<NodeId>) -> NodeId {
        heirs.sort_unstable();
        heirs[self.number % heirs.len()]
    }

    pub fn shares_my_home(&self, node: NodeId) -> bool {
        self.home_of(node) == self.home
    }
}

/// In a cluster with no homes, of any member but the first.
#[cfg(test)]
impl From<NodeId> for Precedence {
    fn from(preferred: NodeId) -> Self {
        Self { betters: vec![preferred], is_a_stand_in: true, ..Self::default() }
    }
}

impl Load {
    /// Lower is better, for a leader that needs so much of a core in each round.
    pub fn burden(self, needed_ms: u16) -> (u16, u16) {
        (self.groups, needed_ms.saturating_sub(self.idle_ms.unwrap_or(u16::MAX)))
    }

    /// Whether a follower could have [more room](Self::has_more_room_than).
    pub fn is_crowded(self, is_busy: bool) -> bool {
        self.groups >= 2 || is_busy && self.is_full()
    }

    /// The follower is then still better off than its leader was, so the group does not come back.
    pub fn has_more_room_than(self, leader: Self, needed_ms: u16) -> bool {
        let has_time = self.idle_ms.is_some_and(|it| it >= needed_ms.saturating_add(FULL_IDLE_MS));
        self.groups.saturating_add(2) <= leader.groups && (leader.is_full() || !self.is_full())
            || leader.is_full() && has_time && self.groups < leader.groups.max(1)
    }

    fn is_full(self) -> bool {
        self.idle_ms.is_some_and(|it| it < FULL_IDLE_MS)
    }
}
