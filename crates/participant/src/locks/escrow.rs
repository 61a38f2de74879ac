//! The undecided additions to one counter.
//!
//! Additions commute, so they need not exclude each other. Each one is granted if its bounds, and
//! those of every other pending addition, hold whichever of them commit and in whatever order. This
//! is O'Neil's escrow method. Nothing here costs more than a logarithm of the number pending.

use ledgerline_model::Timestamp;
use ledgerline_protocol::probe;
use serde::{Deserialize, Serialize};

use super::Owner;
use crate::mvcc::version::Counter;
use crate::small_map::SmallMap;

/// A change to a counter, which is valid if the counter is within `least..=most` just before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "[i128; 3]", into = "[i128; 3]")]
pub struct Reservation {
    pub delta: i128,
    pub least: i128,
    pub most: i128,
}

impl Reservation {
    pub const NONE: Self = Self { delta: 0, least: i64::MIN as i128, most: i64::MAX as i128 };
}

/// Bounds are encoded as distances from having none, which takes one byte in place of ten.
impl From<Reservation> for [i128; 3] {
    fn from(Reservation { delta, least, most }: Reservation) -> Self {
        [delta, least - Reservation::NONE.least, most - Reservation::NONE.most]
    }
}

impl From<[i128; 3]> for Reservation {
    fn from([delta, least, most]: [i128; 3]) -> Self {
        Self { delta, least: least + Self::NONE.least, most: most + Self::NONE.most }
    }
}

pub struct Escrow {
    /// The counter after every addition that has committed.
    committed: Counter,
    pending: SmallMap<Owner, ()>,
    /// The sums of the negative and of the positive pending additions.
    debits: i128,
    credits: i128,
    /// How many pending additions need the counter to stay above each floor, and below each ceiling.
    floors: SmallMap<i128, u32>,
    ceilings: SmallMap<i128, u32>,
}

impl Escrow {
    pub fn new(committed: Counter) -> Self {
        let (pending, floors, ceilings) = Default::default();
        Self { committed, pending, debits: 0, credits: 0, floors, ceilings }
    }

    pub fn committed(&self) -> Counter {
        self.committed
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn oldest_and_newest(&self) -> [Owner; 2] {
        let ends = [self.pending.first_key(), self.pending.last_key()];
        ends.map(|it| *it.expect("some addition is pending"))
    }

    /// The lowest and the highest total that the pending additions could lead to.
    pub fn extremes(&self) -> (i128, i128) {
        let total = i128::from(self.committed.total());
        (total + self.debits, total + self.credits)
    }

    /// Whether every pending addition keeps its own bounds, however they all end, if `delta` joins.
    pub fn has_room_for(&self, delta: i128) -> bool {
        let (lowest, highest) = self.extremes();
        let has_room = self.floors.last_key().is_none_or(|&floor| floor <= lowest + delta.min(0))
            && self.ceilings.first_key().is_none_or(|&ceiling| highest + delta.max(0) <= ceiling);
        if !has_room {
            probe!("an addition could break the bounds of a pending one");
        }
        has_room
    }

    /// The latest of the pending additions that might commit at or before `at`.
    pub fn last_owner_before(&self, at: Timestamp) -> Option<Owner> {
        self.pending.last_key_below(&Owner { above: at, ticket: 0 }).copied()
    }

    pub fn reserve(&mut self, owner: Owner, reservation: Reservation) {
        self.pending.get_or_insert_with(owner, || ());
        self.debits += reservation.delta.min(0);
        self.credits += reservation.delta.max(0);
        let (floor, ceiling) = safe_range(reservation);
        *self.floors.get_or_insert_with(floor, || 0) += 1;
        *self.ceilings.get_or_insert_with(ceiling, || 0) += 1;
    }

    /// Counts a pending addition as committed, and returns the counter after it. The reservation
    /// must be [released](Self::release) next.
    pub fn commit(&mut self, delta: i128, at: Timestamp) -> Counter {
        let oldest = self.pending.first_key().expect("this addition is pending");
        self.committed = self.committed.plus(delta, at, oldest.above);
        self.committed
    }

    pub fn release(&mut self, owner: Owner, reservation: Reservation) {
        self.pending.update(&owner, |()| false);
        self.debits -= reservation.delta.min(0);
        self.credits -= reservation.delta.max(0);
        let (floor, ceiling) = safe_range(reservation);
        for (bounds, bound) in [(&mut self.floors, floor), (&mut self.ceilings, ceiling)] {
            bounds.update(&bound, |count| {
                *count -= 1;
                *count > 0
            });
        }
    }
}

/// A reservation's bounds, restated for extremes that include the reservation itself.
fn safe_range(Reservation { delta, least, most }: Reservation) -> (i128, i128) {
    (least + delta.min(0), most + delta.max(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owner(above: u64) -> Owner {
        Owner { above: Timestamp(above), ticket: above }
    }

    /// Takes `amount`, and must leave at least `min`.
    fn debit(amount: i128, min: i128) -> Reservation {
        Reservation { delta: -amount, least: min + amount, most: i64::MAX.into() }
    }

    fn escrow_of(total: i128) -> Escrow {
        Escrow::new(Counter::default().plus(total, Timestamp(1), Timestamp(0)))
    }

    #[test]
    fn the_strictest_pending_bound_holds_until_it_is_released() {
        let mut escrow = escrow_of(10);
        escrow.reserve(owner(1), debit(1, 0));
        escrow.reserve(owner(2), debit(2, 5));
        assert_eq!(escrow.extremes(), (7, 10));
        assert!(escrow.has_room_for(-2) && !escrow.has_room_for(-3));

        escrow.release(owner(2), debit(2, 5));
        assert!(escrow.has_room_for(-9) && !escrow.has_room_for(-10));
    }

    #[test]
    fn a_commit_moves_both_extremes() {
        let mut escrow = escrow_of(10);
        escrow.reserve(owner(1), debit(3, 0));
        escrow.reserve(owner(2), debit(4, 0));
        assert_eq!(escrow.commit(-4, Timestamp(9)).total(), 6);
        escrow.release(owner(2), debit(4, 0));
        assert_eq!(escrow.extremes(), (3, 6));
    }

    #[test]
    fn a_read_waits_only_for_additions_that_could_be_in_its_snapshot() {
        let mut escrow = escrow_of(1_000);
        (10..110).for_each(|above| escrow.reserve(owner(above), debit(1, 0)));
        let awaited = [10, 11, 50, 500].map(|at| escrow.last_owner_before(Timestamp(at)));
        assert_eq!(awaited, [None, Some(owner(10)), Some(owner(49)), Some(owner(109))]);
    }
}
