//! Which seats of one partition hold one value, `from`, or may be about to.

use std::collections::{BTreeMap, btree_map::Entry};

use ledgerline_model::Text;
use ledgerline_model::claim::{Run, Seat};
use ledgerline_protocol::work::{self, Work};

use super::runs::{FirstKeys, Runs};

/// The measured cost of changing one seat.
const SEAT_WORK: Work = 200;
/// About what an unsettled seat takes.
const UNSETTLED_BYTES: usize = 128;

#[derive(Default)]
pub struct SeatMap {
    /// Committed as `from`, with no undecided write and no mark.
    open: Runs<FirstKeys>,
    /// Committed as `from`, or else an undecided write would make it so.
    possible: Runs<usize>,
    /// Any other seat is in both sets or in neither.
    unsettled: BTreeMap<Seat, Standing>,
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
pub enum Prospect<'a> {
    /// The run that begins with this key.
    Open(&'a Text),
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
    pub fn prospect(&self, count: u32) -> Prospect<'_> {
        match self.open.best(count) {
            Some(first) => Prospect::Open(first),
            None if self.possible.has(count) => Prospect::Undecided,
            None => Prospect::NoneLeft,
        }
    }

    /// An event may be told twice, and a seat may be found before or after its other events.
    pub fn note(&mut self, seat: &Seat, event: Event) {
        self.change(seat, |it| match event {
            Event::Found(is_free) => it.is_free = is_free,
            Event::Voted(is_from) => it.write = Some(is_from),
            Event::Committed(is_free) => (it.is_free, it.write) = (is_free, None),
            Event::Aborted => it.write = None,
        });
    }

    /// The run must be open.
    pub fn mark(&mut self, run: &Run) {
        let marked = Standing { is_free: true, write: None, is_marked: true };
        let count = run.seats().map(|seat| self.unsettled.insert(seat, marked)).count() as u64;
        self.open.remove(run.first(), count);
        work::charge(SEAT_WORK * count);
    }

    pub fn unmark(&mut self, run: &Run) {
        run.seats().for_each(|seat| self.change(&seat, |it| it.is_marked = false));
    }

    pub fn bytes(&self) -> usize {
        let unsettled = UNSETTLED_BYTES * self.unsettled.len();
        size_of::<Self>() + self.open.bytes() + self.possible.bytes() + unsettled
    }

    fn change(&mut self, seat: &Seat, change: impl FnOnce(&mut Standing)) {
        work::charge(SEAT_WORK);
        let entry = self.unsettled.entry(seat.clone());
        let old = match &entry {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(_) => {
                Standing { is_free: self.open.contains(seat), ..Standing::default() }
            }
        };
        let mut new = old;
        change(&mut new);
        match (entry, new.is_settled()) {
            (Entry::Occupied(entry), true) => _ = entry.remove(),
            (Entry::Vacant(_), true) => {}
            (entry, false) => _ = entry.insert_entry(new),
        }
        if new.is_open() != old.is_open() {
            self.open.set(seat, new.is_open());
        }
        if new.is_possible() != old.is_possible() {
            self.possible.set(seat, new.is_possible());
        }
    }
}
