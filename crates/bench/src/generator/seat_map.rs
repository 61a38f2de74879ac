//! The check that every seat map gets as it is read: it shows all of a checkout's seats, or none.

use foldhash::HashMap;

use crate::{Seat, Sold, Ticket};

pub struct SeatMapCheck {
    /// The capacity of a counter.
    places: i64,
    /// For each owner in the map being checked, its party and how many seats it was found to have.
    /// Kept between maps only for its allocation.
    owners: HashMap<u64, (u8, usize)>,
}

impl SeatMapCheck {
    pub fn new(places: i64) -> Self {
        Self { places, owners: HashMap::default() }
    }

    /// Says what is wrong, if anything.
    pub fn check(&mut self, sold: &Sold) -> Result<(), String> {
        match sold {
            Sold::Count(count) if (0..=self.places).contains(count) => Ok(()),
            Sold::Count(count) => Err(format!("{count} of {} places are sold", self.places)),
            Sold::Seats(seats) => self.check_seats(seats),
        }
    }

    fn check_seats(&mut self, seats: &[Seat]) -> Result<(), String> {
        self.owners.clear();
        for together in seats.chunk_by(|a, b| a.owner == b.owner) {
            let Seat { owner, party, .. } = together[0];
            self.owners.entry(owner.number()).or_insert((party, 0)).1 += together.len();
        }
        match self.owners.iter().find(|(_, (party, found))| usize::from(*party) != *found) {
            None => Ok(()),
            Some((&owner, (party, found))) => {
                Err(format!("{} has {found} of its {party} seats", Ticket::from_number(owner)))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A map whose seats have these owners, each of which bought as many as its number.
    fn map(owners: &[u8]) -> Sold {
        let seat = |(number, &party): (u32, &u8)| Seat {
            number,
            owner: Ticket::from_number(party.into()),
            party,
        };
        Sold::Seats((0..).zip(owners).map(seat).collect())
    }

    #[test]
    fn an_owner_has_exactly_its_party_wherever_the_seats_are() {
        let mut check = SeatMapCheck::new(10);
        assert_eq!(check.check(&map(&[3, 2, 2, 3, 1, 3])), Ok(()));
        assert_eq!(check.check(&map(&[3, 2, 2, 3])), Err("order 3 has 2 of its 3 seats".into()));
        assert_eq!(check.check(&map(&[2, 2, 1, 2, 2])), Err("order 2 has 4 of its 2 seats".into()));
        assert_eq!(check.check(&map(&[])), Ok(()), "nothing is left of the map before");
    }

    #[test]
    fn a_counter_stays_within_its_capacity() {
        let is_sound = |count| SeatMapCheck::new(10).check(&Sold::Count(count)).is_ok();
        assert_eq!([-1, 0, 10, 11].map(is_sound), [false, true, true, false]);
    }
}
