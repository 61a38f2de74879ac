//! How far away the other zones are, and what is allowed for that.
//!
//! A *distance* is the least round trip of late to any node of a zone, so no queue is part of it. Windows that grew with
//! the usual round trip would lengthen the queues that they measure. Within a node's own zone it is zero.

use std::time::Duration;

use ledgerline_model::{ByNode, Group, NodeId};

/// No two regions are further apart. The rest of a round trip is some fault's.
pub const FARTHEST: Duration = Duration::from_millis(250);
/// Those of a commit, if its shards are led nearby: the timestamp's, the decision's and the tally's, and one to spare.
const TRIPS_OF_A_CALL: u32 = 4;
/// Members whose distances differ by less are about as quick as each other, since a sync can take as long.
const ABOUT_AS_NEAR: Duration = Duration::from_millis(5);

/// `None` for a node of another zone that has not answered lately.
#[derive(Clone, Debug, Default)]
pub struct Distances(pub ByNode<Option<Duration>>);

/// What a node knows of the distances within one of its groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// The round trip to the nearest majority that answers.
    pub round_trip: Duration,
    /// A bit for each member that is much further away than that.
    far: u16,
}

impl Distances {
    pub fn to(&self, node: NodeId) -> Duration {
        self.0[node].unwrap_or_default()
    }

    pub fn reach(&self, group: &Group) -> Reach {
        let mut known = Vec::from_iter(group.members.into_iter().filter_map(|it| self.0[it]));
        known.sort_unstable();
        known.truncate(group.members.quorums().majority());
        let round_trip = known.pop().unwrap_or_default();
        let far = group.members.into_iter().map(|it| self.to(it) > round_trip + ABOUT_AS_NEAR);
        Reach { round_trip, far: far.rev().fold(0, |bits, is_far| bits << 1 | u16::from(is_far)) }
    }
}

impl Reach {
    /// No commit should wait for such a member.
    pub fn is_far(self, member: usize) -> bool {
        self.far >> member & 1 == 1
    }

    /// What distance adds to the time in which a call should be answered.
    pub fn allowance(self) -> Duration {
        TRIPS_OF_A_CALL * self.round_trip
    }

    /// How many more entries, rounds or batches may be under way, so that one can still leave each millisecond.
    pub fn more_under_way(self) -> usize {
        self.round_trip.as_millis() as usize
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{Topology, cluster::ClusterFile};

    use super::*;

    #[test]
    fn a_region_is_far_only_while_a_majority_answers_without_it() {
        let six = Vec::from_iter("abcdef".chars().map(String::from));
        let topology =
            Topology::new(ClusterFile::of_groups(six.clone(), vec![six], vec![])).unwrap();
        let reach = |zones_ms: [Option<u64>; 3]| {
            let by_node = (0..6).map(|it| zones_ms[it % 3].map(Duration::from_millis));
            let reach = Distances(Vec::from_iter(by_node).into()).reach(&topology.groups()[0]);
            (reach.round_trip.as_millis(), Vec::from_iter((0..6).filter(|&it| reach.is_far(it))))
        };
        assert_eq!(reach([Some(0), Some(12), Some(60)]), (12, vec![2, 5]));
        assert_eq!(reach([Some(0), None, Some(60)]), (60, vec![]));
        assert_eq!(reach([Some(0), Some(1), Some(2)]), (1, vec![]));
        assert_eq!(reach([None; 3]), (0, vec![]));
    }
}
