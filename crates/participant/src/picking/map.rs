//! Which seats of one partition hold one value, `from`, or may be about to.

use std::collections::{BTreeMap, btree_map::Entry};
use std::iter;
use std::ops::Range;

use ledgerline_model::Text;
use ledgerline_model::claim::{Run, Seat};
use ledgerline_protocol::work::{self, Work};

use super::rows::{Place, Rows};
use super::runs::{FirstKeys, Move, Runs};

/// The estimated cost of changing the seats of one word.
const WORD_WORK: Work = 300;
/// About what a word takes in a tree that is half full.
const WORD_BYTES: usize = 96;
/// A pick passes over so many runs that are being freed, at most. It is never wrong to wait for the next.
const MOST_PASSED: usize = 32;
const WORD_SEATS: Place = Seats::BITS as Place;

/// A bit for each seat of a *word*, which is those whose places differ only in the last six bits.
type Seats = u64;

#[derive(Default)]
pub struct SeatMap {
    /// It has found every seat of the table.
    pub is_complete: bool,
    rows: Rows,
    /// They have no mark, and are `from` if their undecided writes commit.
    open: Runs,
    first_keys: FirstKeys,
    /// Committed as `from`, or else an undecided write would make it so.
    possible: Runs,
    /// By their first places. Those of which there is nothing to say are left out.
    words: BTreeMap<Place, Standing>,
    /// How many seats are `freed`. As a rule none is, and a pick need not look.
    freeing: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Standing {
    /// Their committed value is `from`.
    free: Seats,
    /// They have an undecided write, and that would make them `from`.
    written: Seats,
    freed: Seats,
    marked: Seats,
}

/// What happens to a seat. Each says whether the value is `from`.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The table has this value.
    Found(bool),
    Voted(bool),
    Committed(bool),
    Aborted,
}

/// What a claim can have just now.
#[derive(Debug, PartialEq, Eq)]
pub enum Prospect {
    /// The run that begins with this key, once any undecided writes that free its seats have committed.
    Open(Text),
    /// That depends on how other attempts end.
    Undecided,
    /// Nothing, however they end.
    NoneLeft,
}

impl Standing {
    fn open(self) -> Seats {
        (self.free & !self.written | self.freed) & !self.marked
    }

    fn possible(self) -> Seats {
        self.free | self.freed
    }

    fn note(&mut self, seats: Seats, event: Event) {
        if let Event::Found(is_free) | Event::Committed(is_free) = event {
            set(&mut self.free, seats, is_free);
        }
        if !matches!(event, Event::Found(_)) {
            set(&mut self.written, seats, matches!(event, Event::Voted(_)));
            set(&mut self.freed, seats, matches!(event, Event::Voted(true)));
        }
    }
}

impl SeatMap {
    pub fn prospect(&self, count: u32) -> Prospect {
        match self.first_keys.best(count, &self.rows) {
            Some(first) => Prospect::Open(first),
            None if self.possible.has(count) => Prospect::Undecided,
            None => Prospect::NoneLeft,
        }
    }

    /// The same without the seats that are being freed, if `may_pass` allows that for their keys.
    pub fn prospect_passing(&mut self, count: u32, may_pass: &dyn Fn(&str) -> bool) -> Prospect {
        let (mut prospect, mut passed) = (self.prospect(count), Vec::new());
        while let Prospect::Open(first) = &prospect
            && self.freeing > 0
            && passed.len() < MOST_PASSED
            && let Some(run) = Run::new(first, count)
            && let Some(key) = self.being_freed(&run).filter(|it| may_pass(it)).last()
        {
            let seat = Run::new(&key, 1).expect("it is a seat");
            self.mark(&seat);
            passed.push(seat);
            prospect = self.prospect(count);
        }
        passed.iter().for_each(|it| self.set_marked(it, false));
        prospect
    }

    /// The keys of the run that are `from` only if an undecided write commits. One that is so either way is not passed over.
    pub fn being_freed(&mut self, run: &Run) -> impl Iterator<Item = Text> {
        let places = if self.freeing > 0 { self.places_of(run) } else { 0..0 };
        places
            .filter(|&it| self.has(it, |word| word.freed & !word.free))
            .map(|it| self.rows.key_at(it))
    }

    /// Whether all of it is committed as `from`, with no undecided write.
    pub fn is_free(&mut self, run: &Run) -> bool {
        let mut places = self.places_of(run);
        !places.is_empty() && places.all(|it| self.has(it, |word| word.free & !word.written))
    }

    /// See [`Rows::is_any_around`].
    pub fn has_a_row_around(&self, seat: &str, later: &[u8]) -> bool {
        self.rows.is_any_around(seat, later)
    }

    /// Of so many adjacent seats. An event may be told twice, and a seat may be found before or after its other events.
    pub fn note(&mut self, first: &Seat, count: u64, event: Event) {
        // A partition may have any number of other keys that end in digits.
        let may_pass =
            self.is_complete && !matches!(event, Event::Voted(true) | Event::Committed(true));
        let place =
            if may_pass { self.rows.find(first) } else { Some(self.rows.find_or_add(first)) };
        let Some(place) = place else { return };
        self.change(place, count, |it, seats| it.note(seats, event));
    }

    pub fn mark(&mut self, run: &Run) {
        self.set_marked(run, true);
    }

    pub fn set_marked(&mut self, run: &Run, is_marked: bool) {
        let Some(first) = self.rows.find(run.first()) else { return };
        self.change(first, run.count().into(), |it, seats| set(&mut it.marked, seats, is_marked));
    }

    pub fn bytes(&self) -> usize {
        let sets = self.open.bytes() + self.first_keys.bytes() + self.possible.bytes();
        size_of::<Self>() + self.rows.bytes() + sets + WORD_BYTES * self.words.len()
    }

    /// Empty if its row has no number.
    fn places_of(&mut self, run: &Run) -> Range<Place> {
        self.rows.find(run.first()).map_or(0..0, |first| first..first + Place::from(run.count()))
    }

    fn has(&self, place: Place, seats: fn(&Standing) -> Seats) -> bool {
        let word = self.words.get(&(place - place % WORD_SEATS));
        word.is_some_and(|it| seats(it) >> (place % WORD_SEATS) & 1 == 1)
    }

    fn change(&mut self, mut place: Place, count: u64, change: impl Fn(&mut Standing, Seats)) {
        let end = place + Place::from(count);
        while place < end {
            work::charge(WORD_WORK);
            let word = place - place % WORD_SEATS;
            let next = end.min(word + WORD_SEATS);
            let seats = Seats::MAX >> (WORD_SEATS - (next - place)) << (place - word);
            place = next;

            let mut entry = match self.words.entry(word) {
                Entry::Occupied(entry) => entry,
                Entry::Vacant(entry) => entry.insert_entry(Standing::default()),
            };
            let old = *entry.get();
            change(entry.get_mut(), seats);
            let new = *entry.get();
            if new == Standing::default() {
                entry.remove();
            }
            self.freeing = self.freeing + new.freed.count_ones() - old.freed.count_ones();
            let index = |it| self.first_keys.note(it, &self.rows);
            follow(&mut self.open, word, [old.open(), new.open()], index);
            follow(&mut self.possible, word, [old.possible(), new.possible()], drop);
        }
    }
}

fn set(bits: &mut Seats, seats: Seats, value: bool) {
    *bits = if value { *bits | seats } else { *bits & !seats };
}

/// Has a set, which had the `old` seats of the word, have the `new` ones.
fn follow(runs: &mut Runs, word: Place, [old, new]: [Seats; 2], mut note: impl FnMut(Move)) {
    stretches(word, old & !new).for_each(|(first, count)| runs.remove(first, count, &mut note));
    stretches(word, new & !old).for_each(|(first, count)| runs.insert(first, count, &mut note));
}

/// The first place and the length of each stretch of adjacent seats.
fn stretches(word: Place, mut seats: Seats) -> impl Iterator<Item = (Place, u64)> {
    iter::from_fn(move || {
        let first = (seats != 0).then(|| seats.trailing_zeros())?;
        let count = (seats >> first).trailing_ones();
        seats &= Seats::MAX.unbounded_shl(first + count);
        Some((word + Place::from(first), count.into()))
    })
}
