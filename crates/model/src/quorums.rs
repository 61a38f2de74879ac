//! How many of a group's members are enough, for each question that the protocol asks.
//!
//! A *quorum* is a set of members that can replicate an entry or elect a leader. Both take a majority, and Raft
//! counts those for itself. Everything else asks here, so that the rules that depend on each other stand together.

/// Each question takes a number of different members, with the asker if it is one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    size: usize,
}

impl Quorums {
    /// For a group of so many members.
    pub const fn of(size: usize) -> Self {
        Self { size }
    }

    /// Any two sets of this many members have one in common.
    pub const fn majority(self) -> usize {
        self.size / 2 + 1
    }

    /// How many others a leader or a founder needs.
    pub fn followers_needed(self) -> usize {
        self.majority() - 1
    }

    /// How many members the group can do without.
    pub const fn spare(self) -> usize {
        self.size - self.majority()
    }

    /// For a rule that goes by the word of most members, and needs any two such sets to meet.
    pub fn is_majority(self, members: usize) -> bool {
        members >= self.majority()
    }

    /// Whether an entry is replicated once so many hold it.
    pub fn replicates(self, holders: usize) -> bool {
        self.is_majority(holders)
    }

    /// Whether so many votes make a leader.
    pub fn elects(self, voters: usize) -> bool {
        self.is_majority(voters)
    }

    /// Whether one of so many must have had a part in each entry and each election. Half of an even group do.
    pub fn meets_every_quorum(self, members: usize) -> bool {
        members > self.spare()
    }

    /// Whether so many others may let a disk take a member's place. Half will not do: the other half, with the disk
    /// that had the place before, could then let another in, and each side would have a quorum.
    pub fn admits_a_holder(self, others: usize) -> bool {
        self.is_majority(others)
    }

    /// Whether those that are left without so many can still elect and replicate.
    pub fn goes_on_without(self, absent: usize) -> bool {
        !self.meets_every_quorum(absent)
    }

    /// How many disks may be lost, damaged or old at once.
    pub const fn minority(self) -> usize {
        (self.size - 1) / 2
    }

    /// How many members with disks that look whole speak for the group, if `old_disks` of them may have forgotten
    /// something unawares. The rest of them meet every quorum. It is never a minority, which could all have
    /// forgotten that the number was raised.
    pub fn needed_despite(self, old_disks: usize) -> usize {
        (self.spare() + 1 + old_disks).max(self.majority())
    }

    /// How many must each have a piece of something, for any members that meet every quorum to have so many pieces.
    pub const fn holders_for(self, pieces: usize) -> usize {
        self.size - (self.spare() + 1) + pieces
    }

    /// How many must deny having a piece to prove that there never were so many `holders`, if `bad_disks` of them
    /// may have forgotten theirs.
    pub const fn denials_of(self, holders: usize, bad_disks: usize) -> usize {
        self.size - holders + 1 + bad_disks
    }

    /// Whether any two quorums share two members. If one is resumed from a snapshot, the other then remembers.
    pub fn survives_a_resumption(self) -> bool {
        self.size.is_multiple_of(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rebooted_members_of_twelve_resume_if_six_fewer_can_be_old() {
        let needed = |size| [0, 1, 2].map(|old| Quorums::of(size).needed_despite(old));
        assert_eq!([5, 6, 12].map(needed), [[3, 4, 5], [4, 4, 5], [7, 7, 8]]);
        let twelve = Quorums::of(12);
        assert_eq!(twelve.needed_despite(twelve.minority()), 11);
    }

    #[test]
    fn any_six_of_twelve_have_four_of_ten_pieces_and_else_enough_of_them_deny() {
        let twelve = Quorums::of(12);
        let denials = |bad_disks| twelve.denials_of(twelve.holders_for(4), bad_disks);
        assert_eq!((twelve.holders_for(4), denials(0), denials(twelve.minority())), (10, 3, 8));
        for old in 0..=twelve.minority() {
            assert!(twelve.needed_despite(old) - 3 >= denials(old), "three pieces wait: {old}");
        }
    }

    #[test]
    fn each_answer_agrees_with_a_search_of_all_sets_of_members() {
        for size in 1..=9 {
            let (quorums, count) = (Quorums::of(size), |set: u32| set.count_ones() as usize);
            let sets = || 0..1_u32 << size;
            let replicating = Vec::from_iter(sets().filter(|&it| quorums.replicates(count(it))));
            let electing = Vec::from_iter(sets().filter(|&it| quorums.elects(count(it))));
            let all = || replicating.iter().chain(&electing);
            let shared = electing.iter().flat_map(|a| all().map(move |b| count(a & b))).min();
            assert!(shared >= Some(1), "two quorums of {size} do not meet");
            assert_eq!(quorums.survives_a_resumption(), shared >= Some(2), "{size}");
            for set in sets() {
                let meets_all = all().all(|it| it & set != 0);
                assert_eq!(quorums.meets_every_quorum(count(set)), meets_all);
                let is_left = |kind: &[u32]| kind.iter().any(|it| it & set == 0);
                let goes_on = is_left(&replicating) && is_left(&electing);
                assert_eq!(quorums.goes_on_without(count(set)), goes_on);
                // The rest, which has the former holder, must be too few to admit anybody.
                let is_safe = meets_all && !quorums.meets_every_quorum(size - count(set));
                assert_eq!(quorums.admits_a_holder(count(set)), is_safe);
            }
        }
    }
}
