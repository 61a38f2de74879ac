//! The generator's own view of which seats are open, from which buyers pick.
//!
//! A seat is open while nothing *holds* it. A checkout holds the seats that it names; if it buys
//! them it simply never lets go, until a refund. All threads share the book, and nearly all
//! buyers may want one slot, so nothing here locks more than one block, and a counter is a
//! single atomic.
//!
//! Where buyers claim, the book cannot know which seats they are getting, so it only counts each block's.

use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use arc_swap::ArcSwap;
use rand::RngExt;

use crate::draw::Rng;
use crate::workload::Sellout;
use crate::{Places, Section, Workload};

const HISTORY: usize = 16;

pub struct Slot {
    /// An earlier event lives on only while a checkout or the history refers to it.
    current: ArcSwap<Event>,
    /// The event that stays on sale when it has sold out.
    last_event: u32,
    history: [Mutex<Option<Pick>>; HISTORY],
    checkouts: AtomicUsize,
}

/// Places that a checkout holds.
#[derive(Clone)]
pub struct Pick {
    event: Arc<Event>,
    pub places: Places,
}

struct Event {
    /// Its first block, or its counter.
    section: Section,
    block_count: u32,
    block_seats: u32,
    only_counts: bool,
    /// Empty for general admission.
    blocks: Vec<Block>,
    /// Of general admission. Blind picks take it below zero.
    open_places: AtomicI64,
}

struct Block {
    /// Lets buyers pass a full block without locking it.
    open: AtomicI64,
    seats: Mutex<Seats>,
}

#[derive(Default)]
struct Seats {
    /// By seat. Empty until the block is first wanted.
    holds: Vec<u32>,
    /// No seat below this one is open.
    lowest: u32,
}

impl Slot {
    pub fn new(workload: &Workload, id: u32, general_admission: bool) -> Self {
        let block = if general_admission { Section::COUNTER } else { 0 };
        let section = Section { slot: id, event: 0, block };
        Self {
            current: ArcSwap::from_pointee(Event::new(
                section,
                workload.blocks,
                workload.block_seats,
                workload.is_preloaded(),
            )),
            last_event: if workload.sellout == Sellout::Stay { 0 } else { u32::MAX },
            history: Default::default(),
            checkouts: AtomicUsize::new(0),
        }
    }

    /// With only so many events to sell.
    pub fn with_events(self, count: u32) -> Self {
        Self { last_event: count - 1, ..self }
    }

    /// That block of the event now on sale, or its counter.
    pub fn section(&self, block: u32) -> Section {
        self.current.load().section(block)
    }

    /// The lowest open seats of the first block, from `block` on, that has any.
    pub fn pick(&self, block: u32, party: u8, rng: &mut Rng) -> Pick {
        loop {
            let event = self.current.load_full();
            if let Some(places) = event.hold_open(block, party, rng) {
                return self.remember(Pick { event, places });
            }
            if event.section.event == self.last_event {
                let first = rng.random_range(0..event.block_seats);
                return self.remember(Pick::blind(event, block, first, party));
            }
            let section = Section { event: event.section.event + 1, ..event.section };
            let fresh =
                Event::new(section, event.block_count, event.block_seats, event.only_counts);
            // Of the buyers who find it sold out at once, one replaces it.
            self.current.compare_and_swap(&event, Arc::new(fresh));
        }
    }

    /// Consecutive seats from a seat of a recent checkout, if there is one with seats.
    pub fn collide(&self, party: u8, rng: &mut Rng) -> Option<Pick> {
        let known = self.checkouts.load(Relaxed).clamp(1, HISTORY);
        let Pick { event, places } = lock(&self.history[rng.random_range(0..known)]).clone()?;
        let first = places.seats()[rng.random_range(0..places.seats().len())];
        Some(self.remember(Pick::blind(event, places.section.block, first, party)))
    }

    fn remember(&self, pick: Pick) -> Pick {
        if !pick.places.section.is_counter() {
            let place = &self.history[self.checkouts.fetch_add(1, Relaxed) % HISTORY];
            let _forgotten = lock(place).replace(pick.clone());
        }
        pick
    }
}

impl Pick {
    fn blind(event: Arc<Event>, block: u32, first: u32, party: u8) -> Self {
        let section = event.section(block);
        if section.is_counter() {
            event.open_places.fetch_sub(party.into(), Relaxed);
            return Self { event, places: Places::standing(section, party) };
        }
        let places = Places::consecutive(section, first, party, event.block_seats);
        if event.only_counts {
            event.blocks[block as usize].open.fetch_sub(party.into(), Relaxed);
            return Self { event, places };
        }
        let (open, mut seats) = event.lock_block(block);
        for &seat in places.seats() {
            let holds = &mut seats.holds[seat as usize];
            *holds += 1;
            if *holds == 1 {
                open.fetch_sub(1, Relaxed);
            }
        }
        drop(seats);
        Self { event, places }
    }

    /// Lets go, after a refusal or a refund.
    pub fn release(self) {
        if self.places.section.is_counter() {
            self.event.open_places.fetch_add(self.places.count.into(), Relaxed);
            return;
        }
        if self.event.only_counts {
            let block = &self.event.blocks[self.places.section.block as usize];
            block.open.fetch_add(self.places.count.into(), Relaxed);
            return;
        }
        let (open, mut seats) = self.event.lock_block(self.places.section.block);
        for &seat in self.places.seats() {
            seats.holds[seat as usize] -= 1;
            if seats.holds[seat as usize] == 0 {
                seats.lowest = seats.lowest.min(seat);
                open.fetch_add(1, Relaxed);
            }
        }
    }
}

impl Event {
    fn new(section: Section, block_count: u32, block_seats: u32, only_counts: bool) -> Self {
        let seated = if section.is_counter() { 0 } else { block_count };
        let block = |_| Block { open: i64::from(block_seats).into(), seats: Mutex::default() };
        let open_places = (i64::from(block_count) * i64::from(block_seats)).into();
        let blocks = (0..seated).map(block).collect();
        Self { section, block_count, block_seats, only_counts, blocks, open_places }
    }

    fn section(&self, block: u32) -> Section {
        if self.section.is_counter() { self.section } else { Section { block, ..self.section } }
    }

    fn hold_open(&self, block: u32, party: u8, rng: &mut Rng) -> Option<Places> {
        if self.section.is_counter() {
            let fitting = |open: i64| open.min(party.into());
            let take = |open| (open > 0).then(|| open - fitting(open));
            let open = self.open_places.fetch_update(Relaxed, Relaxed, take).ok()?;
            return Some(Places::standing(self.section, fitting(open) as u8));
        }
        (block..self.block_count)
            .chain(0..block)
            .filter(|&block| self.blocks[block as usize].open.load(Relaxed) > 0)
            .find_map(|block| match self.only_counts {
                true => self.hold_any(block, party, rng),
                false => self.hold_lowest(block, party),
            })
    }

    /// Counts off a whole party, and names its seats blind.
    fn hold_any(&self, block: u32, party: u8, rng: &mut Rng) -> Option<Places> {
        let take = |open: i64| (open >= party.into()).then(|| open - i64::from(party));
        self.blocks[block as usize].open.fetch_update(Relaxed, Relaxed, take).ok()?;
        let first = rng.random_range(0..self.block_seats);
        Some(Places::consecutive(self.section(block), first, party, self.block_seats))
    }

    fn hold_lowest(&self, block: u32, party: u8) -> Option<Places> {
        let (open, mut seats) = self.lock_block(block);
        let wanted = open.load(Relaxed).min(party.into());
        let hold_next = |_| loop {
            let seat = seats.lowest;
            seats.lowest += 1;
            if seats.holds[seat as usize] == 0 {
                seats.holds[seat as usize] = 1;
                break seat;
            }
        };
        let places = Places::named(self.section(block), (0..wanted).map(hold_next));
        open.fetch_sub(wanted, Relaxed);
        (wanted > 0).then_some(places)
    }

    /// The count of open seats changes only under this lock.
    fn lock_block(&self, block: u32) -> (&AtomicI64, MutexGuard<'_, Seats>) {
        let block = &self.blocks[block as usize];
        let mut seats = lock(&block.seats);
        seats.holds.resize(self.block_seats as usize, 0);
        (&block.open, seats)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread of the generator outlives a panic in another")
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn two_blocks_of_eight(sellout: Sellout, general_admission: bool) -> (Slot, Rng) {
        let workload = Workload { blocks: 2, block_seats: 8, sellout, ..Workload::default() };
        (Slot::new(&workload, 0, general_admission), Rng::seed_from_u64(1))
    }

    fn summary(pick: &Pick) -> (u32, u32, &[u32]) {
        (pick.places.section.event, pick.places.section.block, pick.places.seats())
    }

    #[test]
    fn buyers_take_the_lowest_open_seats_then_the_next_block_then_a_fresh_event() {
        let (slot, mut rng) = two_blocks_of_eight(Sellout::Replace, false);
        let mut pick = |party| slot.pick(1, party, &mut rng);
        let refused = pick(2);
        assert_eq!(summary(&pick(5)), (0, 1, &[2, 3, 4, 5, 6][..]));
        refused.release();
        assert_eq!(summary(&pick(4)), (0, 1, &[0, 1, 7][..]));
        assert_eq!(summary(&pick(8)), (0, 0, &[0, 1, 2, 3, 4, 5, 6, 7][..]));
        assert_eq!(summary(&pick(1)), (1, 1, &[0][..]));
    }

    #[test]
    fn a_seat_stays_closed_until_every_checkout_that_named_it_lets_go() {
        let (slot, mut rng) = two_blocks_of_eight(Sellout::Stay, false);
        assert!(slot.collide(1, &mut rng).is_none());
        let first = slot.pick(0, 1, &mut rng);
        let rival = slot.collide(2, &mut rng).unwrap();
        assert_eq!(rival.places.seats(), [0, 1]);
        rival.release();
        assert_eq!(slot.pick(0, 1, &mut rng).places.seats(), [1]);
        first.release();
        assert_eq!(slot.pick(0, 1, &mut rng).places.seats(), [0]);
    }

    #[test]
    fn where_buyers_claim_whole_parties_are_counted_and_the_last_event_stays() {
        let workload =
            Workload { blocks: 2, block_seats: 8, claim_share: 1.0, ..Workload::default() };
        let (slot, mut rng) =
            (Slot::new(&workload, 0, false).with_events(2), Rng::seed_from_u64(1));
        slot.pick(1, 5, &mut rng).release();
        let sections = [5, 5, 3, 5, 5, 5].map(|it| slot.pick(1, it, &mut rng).places.section);
        let expected = [(0, 1), (0, 0), (0, 1), (1, 1), (1, 0), (1, 1)];
        assert_eq!(sections.map(|it| (it.event, it.block)), expected);
    }

    #[test]
    fn a_counter_runs_short_and_then_buyers_pick_blind() {
        let (slot, mut rng) = two_blocks_of_eight(Sellout::Stay, true);
        let counts = [7, 7, 7, 7].map(|party| slot.pick(0, party, &mut rng).places.count);
        assert_eq!(counts, [7, 7, 2, 7]);
        assert_eq!(slot.section(1), Section { slot: 0, event: 0, block: Section::COUNTER });
        assert!(slot.collide(1, &mut rng).is_none());
    }
}
