//! What is bought, by whom, and under which names. Everything here is small and `Copy`, because
//! a run keeps one [`Sale`] for each of tens of millions of requests.

use std::{fmt, time::Duration};

use rand::{Rng as _, RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{draw::Rng, workload::MAX_PARTY};

/// One block of an event, or a general-admission event's counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Section {
    pub slot: u32,
    /// Counts the slot's events. Races have numbers of their own, from [`Self::FIRST_RACE`].
    pub event: u32,
    /// [`Self::COUNTER`] for general admission.
    pub block: u32,
}

impl Section {
    pub const COUNTER: u32 = u32::MAX;
    pub const FIRST_RACE: u32 = 1 << 31;

    pub fn is_counter(self) -> bool {
        self.block == Self::COUNTER
    }
}

impl fmt::Display for Section {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { slot, event, block } = *self;
        match event.checked_sub(Self::FIRST_RACE) {
            Some(race) => write!(f, "{slot}/race-{race}"),
            None if self.is_counter() => write!(f, "{slot}/{event}"),
            None => write!(f, "{slot}/{event}/{block}"),
        }
    }
}

/// The numbers of one party's seats.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seats {
    numbers: [u32; MAX_PARTY],
    count: u8,
}

impl Seats {
    /// `None` if they are more than any party wants.
    pub fn new(numbers: impl IntoIterator<Item = u32>) -> Option<Self> {
        let mut seats = Self::default();
        for number in numbers {
            *seats.numbers.get_mut(usize::from(seats.count))? = number;
            seats.count += 1;
        }
        Some(seats)
    }

    pub fn numbers(&self) -> &[u32] {
        &self.numbers[..self.count.into()]
    }
}

impl fmt::Debug for Seats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.numbers().fmt(f)
    }
}

/// How a buyer asks for places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    Named,
    /// The system chooses the best adjacent seats.
    Claim,
    /// A claim with no payment and no order, which lapses after [`Self::HOLD`].
    Hold,
}

impl Way {
    pub const HOLD: Duration = Duration::from_secs(1);

    pub fn is_claim(self) -> bool {
        self != Self::Named
    }
}

/// Some seats of one block, or a number of general-admission places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places {
    pub section: Section,
    pub(crate) seats: Seats,
    pub count: u8,
    pub way: Way,
}

impl Places {
    /// `count` seats from `first` on, wrapping within a block of `block_seats`.
    pub(crate) fn consecutive(section: Section, first: u32, count: u8, block_seats: u32) -> Self {
        Self::named(section, (0..count.into()).map(|offset: u32| (first + offset) % block_seats))
    }

    pub(crate) fn named(section: Section, numbers: impl IntoIterator<Item = u32>) -> Self {
        let seats = Seats::new(numbers).expect("the workload was checked");
        Self { section, seats, count: seats.count, way: Way::Named }
    }

    /// As many of the same block, whichever the system chooses.
    pub(crate) fn claimed(self, way: Way) -> Self {
        Self { seats: Seats::default(), way, ..self }
    }

    /// The seats that the system chose.
    pub(crate) fn claimed_seats(&self) -> Seats {
        if self.way.is_claim() { self.seats } else { Seats::default() }
    }

    pub(crate) fn standing(section: Section, count: u8) -> Self {
        Self { section, seats: Seats::default(), count, way: Way::Named }
    }

    /// Empty for general admission, and for a claim until it is heard to have committed.
    pub fn seats(&self) -> &[u32] {
        self.seats.numbers()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sale {
    pub buyer: u32,
    pub places: Places,
    /// The price of all the places together.
    pub amount: u16,
}

impl Sale {
    pub fn payer(&self) -> Account {
        Account::Buyer(self.buyer)
    }

    pub fn payee(&self) -> Account {
        Account::Slot(self.places.section.slot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Account {
    Buyer(u32),
    Slot(u32),
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Buyer(number) => write!(f, "buyer {number}"),
            Self::Slot(number) => write!(f, "slot {number}"),
        }
    }
}

/// A request's lane, and its number there. A purchase's ticket is also its order number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket {
    pub lane: u32,
    pub index: u32,
}

impl Ticket {
    pub fn number(self) -> u64 {
        u64::from(self.lane) << 32 | u64::from(self.index)
    }

    pub fn from_number(number: u64) -> Self {
        Self { lane: (number >> 32) as u32, index: number as u32 }
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "order {:x}", self.number())
    }
}

/// What a [`Target`](crate::Target) needs to know of a run.
#[derive(Clone, Debug)]
pub struct Venue {
    /// Part of every stored name, so that runs can share a system.
    pub run: String,
    /// The capacity of a general-admission counter.
    pub places: i64,
    pub block_seats: u32,
    /// If the seats are loaded beforehand, how many are in a row. Otherwise an absent seat is free.
    pub row_seats: Option<u32>,
    pub order_bytes: [u32; 2],
    /// Interactive buyers ask to hear "taken" in place of a conflict.
    pub conditions_first: bool,
    pub(crate) seed: u64,
}

impl Venue {
    /// The order's payload: random letters, digits, `-` and `_`. It is drawn again for the
    /// audit, never kept.
    pub fn payload(&self, order: Ticket) -> String {
        let mut rng = Rng::seed_from_u64(self.seed.rotate_left(44) ^ order.number());
        let [least, most] = self.order_bytes;
        let (low, high) = (f64::from(least.max(1)), f64::from(most) + 1.0);
        let length = (low * (high / low).powf(rng.random())) as u32;
        let mut bytes = vec![0; length.clamp(least, most) as usize];
        rng.fill_bytes(&mut bytes);
        bytes.iter_mut().for_each(|byte| *byte = base64_digit(*byte & 63));
        String::from_utf8(bytes).expect("the alphabet is ASCII")
    }

    /// Stands for a payload in a [`StoredOrder`](crate::StoredOrder).
    pub fn digest(payload: &str) -> u64 {
        xxh3_64(payload.as_bytes())
    }
}

/// As in URL-safe base 64. Unlike a table, this compiles to vector instructions.
fn base64_digit(number: u8) -> u8 {
    let step = |from: u8, by: i8| if number >= from { by as u8 } else { 0 };
    let steps = [step(26, 6), step(52, -75), step(62, -13), step(63, 49)];
    steps.into_iter().fold(number.wrapping_add(b'A'), u8::wrapping_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_uses_all_sixty_four_digits() {
        let digits: Vec<_> = (0..64).map(base64_digit).collect();
        assert_eq!(digits, b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_");
    }
}
