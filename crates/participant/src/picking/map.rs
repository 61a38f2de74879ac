//! Which seats of one partition hold one value, `from`, or may be about to.

use std::collections::{BTreeMap, btree_map::Entry};

use ledgerline_model::Text;
use ledgerline_model::claim::{Run, Seat};
use ledgerline_protocol::work::{self, Work};

use super::rows::{Place, Rows};
use super::runs::{FirstKeys, Runs};

/// The estimated cost of changing one seat.
const SEAT_WORK: Work = 200;
/// About what an unsettled seat takes.
const UNSETTLED_BYTES: usize = 48;

#[derive(Default)]
pub struct SeatMap {
    /// It has found every seat of the table.
    pub is_complete: bool,
    rows: Rows,
    /// Committed as `from`, with no undecided write and no mark.
    open: Runs,
    first_keys: FirstKeys,
    /// Committed as `from`, or else an undecided write would make it so.
    possible: Runs,
    /// Any other seat is in both sets or in neither.
    unsettled: BTreeMap<Place, Standing>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Standing {
    /// Its committed value is `from`.
    is_free: bool,
    /// Whether an undecided write would make it `from`, if there is one.
    write: Option<bool>,
    is_marked: bool,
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
    /// The run that begins with this key.
    Open(Text),
    /// That depends on how other attempts end.
    Undecided,
    /// Nothing, however they end.
    NoneLeft,
}

impl Standing {
    fn is_settled(self) -> bool {
        self.write.is_none() && !self.is_marked
    }

    fn is_open(self) -> bool {
        self.is_free && self.is_settled()
    }

    fn is_possible(self) -> bool {
        self.is_free || self.write == Some(true)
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

    /// An event may be told twice, and a seat may be found before or after its other events.
    pub fn note(&mut self, seat: &Seat, event: Event) {
        // A partition may have any number of other keys that end in digits.
        let may_pass =
            self.is_complete && !matches!(event, Event::Voted(true) | Event::Committed(true));
        let place = if may_pass { self.rows.find(seat) } else { Some(self.rows.find_or_add(seat)) };
        let Some(place) = place else { return };
        self.change(place, |it| match event {
            Event::Found(is_free) => it.is_free = is_free,
            Event::Voted(is_from) => it.write = Some(is_from),
            Event::Committed(is_free) => (it.is_free, it.write) = (is_free, None),
            Event::Aborted => it.write = None,
        });
    }

    /// The run must be open.
    pub fn mark(&mut self, run: &Run) {
        let (first, count) = (self.rows.find_or_add(run.first()), run.count().into());
        let marked = Standing { is_free: true, write: None, is_marked: true };
        self.unsettled.extend((first..first + Place::from(count)).map(|place| (place, marked)));
        self.open.remove(first, count, |it| self.first_keys.note(it, &self.rows));
        work::charge(SEAT_WORK * count);
    }

    pub fn set_marked(&mut self, run: &Run, is_marked: bool) {
        let Some(first) = self.rows.find(run.first()) else { return };
        for place in first..first + Place::from(run.count()) {
            self.change(place, |it| it.is_marked = is_marked);
        }
    }

    pub fn bytes(&self) -> usize {
        let sets = self.open.bytes() + self.first_keys.bytes() + self.possible.bytes();
        size_of::<Self>() + self.rows.bytes() + sets + UNSETTLED_BYTES * self.unsettled.len()
    }

    fn change(&mut self, place: Place, change: impl FnOnce(&mut Standing)) {
        work::charge(SEAT_WORK);
        let entry = self.unsettled.entry(place);
        let old = match &entry {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(_) => Standing { is_free: self.open.contains(place), ..<_>::default() },
        };
        let mut new = old;
        change(&mut new);
        match (entry, new.is_settled()) {
            (Entry::Occupied(entry), true) => _ = entry.remove(),
            (Entry::Vacant(_), true) => {}
            (entry, false) => _ = entry.insert_entry(new),
        }
        let index = |it| self.first_keys.note(it, &self.rows);
        match (old.is_open(), new.is_open()) {
            (false, true) => self.open.insert(place, index),
            (true, false) => self.open.remove(place, 1, index),
            _ => {}
        }
        match (old.is_possible(), new.is_possible()) {
            (false, true) => self.possible.insert(place, drop),
            (true, false) => self.possible.remove(place, 1, drop),
            _ => {}
        }
    }
}
