//! Fills a new map, a slice at a time: first from the undecided intents, then from the table.
//!
//! The map is told of every vote and finish meanwhile. Each says all that there is to say of its part of a seat's
//! standing, so it does not matter which the build has seen too.
//!
//! The table is read in order of key, so the best seats are found first. A build goes only as far as the picks need,
//! and the first buyers of a large block do not wait for the rest of it.

use std::iter;

use ledgerline_model::claim::Seat;
use ledgerline_model::{GroupId, Term};
use ledgerline_protocol::AttemptId;
use ledgerline_protocol::work::{self, Work};

use super::map::{Event, SeatMap};
use crate::Stop;
use crate::branch::effect::{Intent, Kind};
use crate::mvcc::key::{self, Key};
use crate::mvcc::version::Value;
use crate::mvcc::view::{self, Tally, View};

/// The estimated cost of looking at an effect.
const EFFECT_WORK: Work = 40;

pub struct Build {
    /// The first attempt whose intent has not been looked at, unless all have.
    next_intent: Option<AttemptId>,
    next_row: Key,
    examined: Tally,
}

/// An intent gives one value to so many adjacent seats.
pub struct Write<'a> {
    pub partition: &'a str,
    pub first: Seat,
    pub count: u64,
    pub value: Option<Value<'a>>,
}

pub fn writes_of(intent: &Intent) -> impl Iterator<Item = Write<'_>> {
    let writes = intent.effects().filter_map(|effect| {
        work::charge(EFFECT_WORK);
        let Kind::Write(value) = effect.kind else { return None };
        Some((effect.key, value))
    });
    let mut writes = writes.peekable();
    iter::from_fn(move || {
        loop {
            let (mut last, value) = writes.next()?;
            let (partition, name) = key::split(last);
            // A hidden row's partition is not UTF-8.
            let (Some(first), Ok(partition)) = (seat_of(name), str::from_utf8(partition)) else {
                continue;
            };
            let mut count = 1;
            while let Some((key, _)) = writes.next_if(|it| follows(it.0, last) && it.1 == value) {
                (last, count) = (key, count + 1);
            }
            return Some(Write { partition, first, count, value });
        }
    })
}

/// Whether the key is that of the next seat, and differs only in its last digit.
fn follows(key: &[u8], seat: &[u8]) -> bool {
    key.split_last().zip(seat.split_last()).is_some_and(|((digit, rest), (before, same))| {
        *before < b'9' && *digit == before + 1 && rest == same
    })
}

pub fn holds(value: Option<&Value>, from: &str) -> bool {
    matches!(value, Some(Value::Blob(bytes)) if **bytes == *from.as_bytes())
}

fn seat_of(name: &[u8]) -> Option<Seat> {
    Seat::of(str::from_utf8(name).ok()?)
}

impl Build {
    pub fn new(partition: &str, examined_bytes: usize) -> Self {
        let first = AttemptId { group: GroupId(0), term: Term::default(), sequence: 0 };
        let (next_row, examined) = (Key::new(partition, ""), Tally::up_to(examined_bytes));
        Self { next_intent: Some(first), next_row, examined }
    }

    /// `intents_from` gives the holders in order, from that one on.
    pub fn resume<'a, I: Iterator<Item = (AttemptId, &'a Intent)>>(
        &mut self,
        (partition, from): (&str, &str),
        map: &mut SeatMap,
        intents_from: impl FnOnce(AttemptId) -> I,
        view: &View,
    ) -> Result<(), Stop> {
        for (attempt, intent) in self.next_intent.map(intents_from).into_iter().flatten() {
            for it in writes_of(intent).filter(|it| it.partition == partition) {
                map.note(&it.first, it.count, Event::Voted(holds(it.value.as_ref(), from)));
            }
            self.next_intent = Some(AttemptId { sequence: attempt.sequence + 1, ..attempt });
            view.pause_if_due()?;
        }
        self.next_intent = None;

        let mut stretch = None;
        let mut tell = |stretch: Option<(Seat, u64)>| {
            stretch
                .into_iter()
                .for_each(|(first, count)| map.note(&first, count, Event::Found(true)));
        };
        let result = self.read_table((partition, from), view, |seat| match &mut stretch {
            Some((first, count)) if seat.beyond(first) == Some(*count) => *count += 1,
            _ => tell(stretch.replace((seat, 1))),
        });
        tell(stretch);
        result
    }

    /// Whether what the build has yet to see can neither spoil the open run that begins with this key, nor make a better one.
    pub fn has_settled(&self, first: &str, map: &SeatMap) -> bool {
        let (_, next) = key::split(&self.next_row);
        self.next_intent.is_none() && first.as_bytes() < next && !map.has_a_row_around(first, next)
    }

    fn read_table(
        &mut self,
        (partition, from): (&str, &str),
        view: &View,
        mut found: impl FnMut(Seat),
    ) -> Result<(), Stop> {
        let (prefix, mut rows) = (Key::new(partition, ""), view.table.seek(&self.next_row)?);
        while let Some((key, row)) = rows.row().filter(|(key, _)| key.starts_with(&prefix)) {
            // A key's newest version comes first.
            if let Some(value) = view::decode(row).value {
                self.examined.examine(key, &value)?;
                if holds(Some(&value), from) {
                    seat_of(&key[prefix.len()..]).into_iter().for_each(&mut found);
                }
            }
            self.next_row = Key::from_bytes(key).then(&[0]);
            // Most keys have one version, and a step is cheaper than a skip.
            rows.advance()?;
            rows.skip(&self.next_row[..self.next_row.len() - 1])?;
            view.pause_if_due()?;
        }
        Ok(())
    }
}
