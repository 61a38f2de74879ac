//! Fills a new map, a slice at a time: first from the undecided intents, then from the table.
//!
//! The map is told of every vote and finish meanwhile. Each says all that there is to say of its part of a seat's
//! standing, so it does not matter which the build has seen too.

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

/// The seats that an intent writes, each with its partition and its new value.
pub fn writes_of(intent: &Intent) -> impl Iterator<Item = (&str, Seat, Option<Value<'_>>)> {
    intent.effects().filter_map(|effect| {
        work::charge(EFFECT_WORK);
        let Kind::Write(value) = effect.kind else { return None };
        let (partition, name) = key::split(effect.key);
        // A hidden row's partition is not UTF-8.
        Some((str::from_utf8(partition).ok()?, seat_of(name)?, value))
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
            for (_, seat, value) in writes_of(intent).filter(|it| it.0 == partition) {
                map.note(&seat, Event::Voted(holds(value.as_ref(), from)));
            }
            self.next_intent = Some(AttemptId { sequence: attempt.sequence + 1, ..attempt });
            view.pause_if_due()?;
        }
        self.next_intent = None;

        let (prefix, mut rows) = (Key::new(partition, ""), view.table.seek(&self.next_row)?);
        while let Some((key, row)) = rows.row().filter(|(key, _)| key.starts_with(&prefix)) {
            // A key's newest version comes first.
            if let Some(value) = view::decode(row).value {
                self.examined.examine(key, &value)?;
                if holds(Some(&value), from)
                    && let Some(seat) = seat_of(&key[prefix.len()..])
                {
                    map.note(&seat, Event::Found(true));
                }
            }
            let key = Key::from_bytes(key);
            self.next_row = key.clone().then(&[0]);
            rows.skip(&key)?;
            view.pause_if_due()?;
        }
        Ok(())
    }
}
