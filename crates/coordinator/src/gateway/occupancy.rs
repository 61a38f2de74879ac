//! Bounds what a gateway keeps for its calls, and shares that among the groups that they wait for.
//!
//! Calls pile up behind a group that is slow or away. So each group may hold only as many places as
//! remain free: one such group gets half of them, two get a third each, and there is always room
//! for the others. This is the *dynamic threshold* of Choudhury and Hahne's shared-memory switches.

use ledgerline_model::{ByGroup, GroupId};
use ledgerline_protocol::Unavailable;

/// A request or an answer takes one more place for each of these. Nearly every checkout is smaller.
const PLACE_BYTES: usize = 2 << 10;

pub fn places_for(bytes: usize) -> usize {
    1 + bytes / PLACE_BYTES
}

pub struct Occupancy {
    capacity: usize,
    taken: usize,
    /// The places of the calls that wait for each group.
    awaiting: ByGroup<usize>,
}

impl Occupancy {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, taken: 0, awaiting: ByGroup::default() }
    }

    /// Whether there is room for a call that needs these groups. If there is any, the call may be
    /// of any size, so the bound is exceeded by one request at most.
    pub fn check(&self, mut groups: impl Iterator<Item = GroupId>) -> Result<(), Unavailable> {
        let free = self.capacity.saturating_sub(self.taken);
        if free == 0 {
            Err(Unavailable::Overloaded)
        } else if groups.any(|group| self.awaiting[group] >= free) {
            Err(Unavailable::Stalled)
        } else {
            Ok(())
        }
    }

    pub fn is_empty(&self) -> bool {
        self.taken == 0 && self.awaiting.values().all(|&places| places == 0)
    }

    /// Whether even the calls that load must not crowd out have no room.
    pub fn is_overfull(&self) -> bool {
        self.taken >= 2 * self.capacity
    }

    pub fn take(&mut self, places: usize, groups: impl Iterator<Item = GroupId>) {
        self.taken += places;
        groups.for_each(|group| self.start_awaiting(group, places));
    }

    /// Takes places for part of a read's answer, unless the gateway is full with other calls' places.
    /// `held` is what this read has already.
    pub fn take_for_answer(&mut self, places: usize, held: usize) -> bool {
        let fits = self.taken + places <= self.capacity || self.taken == held || places == 0;
        self.taken += if fits { places } else { 0 };
        fits
    }

    /// A call of so many places now waits for the group.
    pub fn start_awaiting(&mut self, group: GroupId, places: usize) {
        self.awaiting[group] += places;
    }

    pub fn stop_awaiting(&mut self, group: GroupId, places: usize) {
        self.awaiting[group] -= places;
    }

    pub fn give_back(&mut self, places: usize) {
        self.taken -= places;
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;

    /// How many calls for the group are taken before one is turned away.
    fn fill(occupancy: &mut Occupancy, group: u16) -> usize {
        let group = || once(GroupId(group));
        let take =
            |_: &usize| occupancy.check(group()).map(|()| occupancy.take(1, group())).is_ok();
        (0..).take_while(take).count()
    }

    #[test]
    fn groups_that_are_away_leave_room_for_the_others() {
        let mut occupancy = Occupancy::new(1_000);
        assert_eq!([0, 1, 2].map(|group| fill(&mut occupancy, group)), [500, 250, 125]);
        assert_eq!(occupancy.check(once(GroupId(0))), Err(Unavailable::Stalled));
        assert_eq!(occupancy.check(once(GroupId(3))), Ok(()));

        occupancy.stop_awaiting(GroupId(0), 500);
        occupancy.give_back(500);
        assert_eq!(occupancy.check(once(GroupId(0))), Ok(()));
    }

    #[test]
    fn answers_take_room_too_but_a_read_on_its_own_always_fits() {
        let mut occupancy = Occupancy::new(100);
        occupancy.take(1, once(GroupId(0)));
        assert!(occupancy.take_for_answer(150, 1));
        assert_eq!(occupancy.check(once(GroupId(0))), Err(Unavailable::Overloaded));
        occupancy.give_back(150);

        occupancy.take(1, once(GroupId(0)));
        assert!(occupancy.take_for_answer(90, 1) && !occupancy.take_for_answer(10, 1));
    }
}
