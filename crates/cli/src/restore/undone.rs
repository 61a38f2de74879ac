//! The list of the commits after the restored instant, whose lines an operator may send again.
//!
//! The operator leaves out the bad ones, and an interactive transaction may have read what one of those wrote.
//! So a line begins with a check for each key that it read and that an earlier line had written. Where no check can
//! say what it found, the line names the place as `unchecked`, and cannot be sent until somebody removes that field.
//! That goes for every read after a gap or a loss, and for those whose checks would not fit in a request.
//! It goes for a condition on an undone commit's version too, unless that commit was the only one to give the key a
//! value: somebody else's may be equal. So it does for the end of a timer whose name was used before. The field
//! `races_a_timer` stops a line likewise, and so does `stolen_token`: sent again, its timers would have the sender's rights.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};

use ledgerline_api::json::Change;
use ledgerline_model::access::TokenId;
use ledgerline_model::{
    Action, Committed, Condition, Json, Op, Query, Text, Timestamp, doc, kv, limits,
};

use super::firings::{Firings, Hazards, key_of, place_of};

const MOST_BYTES: usize = 64 << 20;
const ENTRY_BYTES: usize = 128;
/// A check repeats the value, and must not make the line too large to send.
const VALUE_BYTES: usize = 4 << 10;

pub struct Undone<W> {
    pub lines: W,
    pub tally: Tally,
    pub firings: Firings,
    /// The restored instant. No key there has a later version.
    pub instant: Timestamp,
    written: Written,
}

#[derive(Default)]
pub struct Tally {
    pub count: u64,
    pub unchecked: u64,
    pub racing: u64,
    pub stolen: u64,
    /// Timers, not lines.
    pub postponed: usize,
    /// The list is whole only up to here.
    pub gap: Option<Timestamp>,
    /// It is of one history only up to here.
    pub loss: Option<Timestamp>,
    /// Each with its end, if that is known.
    pub gaps: Vec<(Timestamp, Option<Timestamp>)>,
}

impl Tally {
    pub fn note_gap(&mut self, after: Timestamp, through: Option<Timestamp>) {
        self.gap.get_or_insert(after);
        if self.gaps.last().is_none_or(|it| it.1.is_some()) {
            self.gaps.push((after, through));
        }
    }
}

#[derive(serde::Serialize)]
struct Line {
    #[serde(flatten)]
    change: Change,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    races_a_timer: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stolen_token: Option<String>,
}

/// What the lines so far have left, by the hash of a store, a partition and perhaps a key.
#[derive(Default)]
struct Written {
    places: HashMap<u64, Place>,
    hasher: RandomState,
    bytes: usize,
}

struct Place {
    left: Left,
    /// The key was absent at the instant, and has been written once.
    is_first: bool,
}

const UNKNOWN: &Place = &Place { left: Left::Unknown, is_first: false };

enum Left {
    Nothing,
    Value(Text),
    Document(Json),
    Unknown,
}

impl<W: Write> Undone<W> {
    pub fn new(lines: W) -> Self {
        let (tally, firings, instant, written) = Default::default();
        Self { lines, tally, firings, instant, written }
    }

    pub fn write(
        &mut self,
        mut whole: Committed,
        reads: &[(&str, Query)],
        stolen_token: Option<TokenId>,
    ) -> io::Result<()> {
        let Hazards { races, namesakes, postponed } = self.firings.take(&mut whole, reads);
        let is_known =
            [self.tally.gap, self.tally.loss].iter().flatten().all(|&it| whole.timestamp <= it);
        let guarded = is_known.then(|| {
            guard(whole.clone(), reads, self.instant, |store, partition, key| {
                self.written.left_at(store, partition, key)
            })
        });
        let guarded = guarded.filter(|(it, _)| it.ops.len() <= limits::OPS);
        let guarded = guarded.map(|(it, unchecked)| (Change::from(it), unchecked));
        let fits = |(it, _): &(Change, _)| {
            serde_json::to_vec(it).is_ok_and(|it| it.len() <= limits::REQUEST_BYTES)
        };
        whole.ops.iter().for_each(|op| self.written.take_in(op));
        let (change, mut unchecked) = guarded.filter(fits).unwrap_or_else(|| {
            let (bare, unchecked) = guard(whole, reads, self.instant, |_, _, _| Some(UNKNOWN));
            (bare.into(), unchecked)
        });
        unchecked.extend(namesakes);
        let stolen_token = stolen_token.map(|it| it.to_string());
        let line = Line { change, unchecked, races_a_timer: races, stolen_token };
        self.tally.stolen += u64::from(line.stolen_token.is_some());
        self.tally.postponed += postponed;
        self.tally.count += 1;
        self.tally.unchecked += u64::from(!line.unchecked.is_empty());
        self.tally.racing += u64::from(!line.races_a_timer.is_empty());
        serde_json::to_writer(&mut self.lines, &line)?;
        writeln!(self.lines)
    }
}

/// The transaction with its checks, and the places for which it has none.
fn guard<'a>(
    mut transaction: Committed,
    reads: &[(&str, Query)],
    instant: Timestamp,
    left_at: impl Fn(&str, &str, Option<&str>) -> Option<&'a Place>,
) -> (Committed, Vec<String>) {
    let (mut checks, mut unchecked) = (Vec::new(), Vec::new());
    for &(store, ref query) in reads {
        let Some(Place { left, .. }) = left_at(store, query.partition(), key_of(query)) else {
            continue;
        };
        match left.check_for(query) {
            Some(action) => checks.push(Op { store: store.into(), action }),
            None => unchecked.push(place_of(store, query).join("/")),
        }
    }
    for op in &mut transaction.ops {
        // A timer's is kept, so that it fails. By its value, it could free a seat that was since written as sold.
        let later = op.action.later().iter().filter_map(|it| undone_version_in(it, instant));
        unchecked.extend(later.map(|place| place.join("/")));
        if let Some(place @ [store, partition, key]) = undone_version_in(op, instant) {
            let Place { left, is_first } = left_at(store, partition, Some(key)).unwrap_or(UNKNOWN);
            let is_in_doubt = !is_first || matches!(left, Left::Unknown);
            unchecked.extend(is_in_doubt.then(|| place.join("/")));
            left.replace_version(&mut op.action);
        }
    }
    transaction.ops.splice(..0, checks);
    (transaction, unchecked)
}

/// Its store, partition and key, if its condition is on a version after the instant.
fn undone_version_in(Op { store, action }: &Op, instant: Timestamp) -> Option<[&str; 3]> {
    match action {
        Action::Kv(kv::Op { partition, key, condition: Some(Condition::Version(at)), .. })
        | Action::Doc(doc::Op {
            partition, key, condition: Some(Condition::Version(at)), ..
        }) => (*at > instant).then(|| [store, partition, key].map(Text::as_str)),
        _ => None,
    }
}

impl Written {
    fn take_in(&mut self, Op { store, action }: &Op) {
        let row = match action {
            Action::Kv(kv::Op { key, change, .. }) => Some((
                key,
                match change {
                    kv::Change::Check => return,
                    kv::Change::Delete => Left::Nothing,
                    kv::Change::Put(it) if it.len() <= VALUE_BYTES => Left::Value(it.clone()),
                    kv::Change::Put(_) | kv::Change::Add { .. } => Left::Unknown,
                },
            )),
            Action::Doc(doc::Op { key, change, .. }) => Some((
                key,
                match change {
                    doc::Change::Check => return,
                    doc::Change::Delete => Left::Nothing,
                    doc::Change::Put(it) if it.0.len() <= VALUE_BYTES => Left::Document(it.clone()),
                    doc::Change::Put(_) | doc::Change::Patch(_) => Left::Unknown,
                },
            )),
            Action::Ledger(_) | Action::Signed(..) | Action::Timer(_) | Action::Claim(_) => None,
        };
        // The empty partition stands for the whole store.
        for partition in action.partitions().chain([""]) {
            self.note(store, partition, None, Left::Unknown, false);
        }
        if let Some((partition, (key, left))) = action.partitions().next().zip(row) {
            let was_absent = matches!(
                action,
                Action::Kv(kv::Op { condition: Some(Condition::Absent), .. })
                    | Action::Doc(doc::Op { condition: Some(Condition::Absent), .. })
            );
            self.note(store, partition, Some(key), left, was_absent);
        }
    }

    fn note(
        &mut self,
        store: &str,
        partition: &str,
        key: Option<&str>,
        left: Left,
        was_absent: bool,
    ) {
        if self.bytes < MOST_BYTES {
            self.bytes += left.bytes();
            let hash = self.hasher.hash_one((store, partition, key));
            let is_first = was_absent && !self.places.contains_key(&hash);
            let earlier = self.places.insert(hash, Place { left, is_first });
            self.bytes -= earlier.map_or(0, |it| it.left.bytes());
        }
    }

    /// `None` if no line has written there. Once its memory is full, any may have.
    fn left_at(&self, store: &str, partition: &str, key: Option<&str>) -> Option<&Place> {
        match self.bytes < MOST_BYTES {
            true => self.places.get(&self.hasher.hash_one((store, partition, key))),
            false => Some(UNKNOWN),
        }
    }
}

impl Left {
    /// An earlier line gets another timestamp when it is sent again, so its value must stand for its version.
    fn replace_version(&self, action: &mut Action) {
        match action {
            Action::Kv(op) => op.condition = self.of_a_value().or(Some(Condition::Present)),
            Action::Doc(op) => op.condition = self.of_a_document().or(Some(Condition::Present)),
            _ => {}
        }
    }

    fn check_for(&self, query: &Query) -> Option<Action> {
        match query.clone() {
            Query::Kv(kv::Query::Get { partition, key }) => {
                let (change, condition) = (kv::Change::Check, Some(self.of_a_value()?));
                Some(Action::Kv(kv::Op { partition, key, change, condition }))
            }
            Query::Doc(doc::Query::Get { partition, key }) => {
                let (change, condition) = (doc::Change::Check, Some(self.of_a_document()?));
                Some(Action::Doc(doc::Op { partition, key, change, condition }))
            }
            _ => None,
        }
    }

    fn of_a_value(&self) -> Option<Condition<kv::Value>> {
        match self {
            Self::Nothing => Some(Condition::Absent),
            Self::Value(it) => Some(Condition::Equals(kv::Value::Text(it.clone()))),
            Self::Document(_) | Self::Unknown => None,
        }
    }

    fn of_a_document(&self) -> Option<Condition<Json>> {
        match self {
            Self::Nothing => Some(Condition::Absent),
            Self::Document(it) => Some(Condition::Equals(it.clone())),
            Self::Value(_) | Self::Unknown => None,
        }
    }

    fn bytes(&self) -> usize {
        ENTRY_BYTES
            + match self {
                Self::Value(it) => it.len(),
                Self::Document(it) => it.0.len(),
                Self::Nothing | Self::Unknown => 0,
            }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::TxnId;

    use super::*;

    /// One line fills a thousand seats. The next reads them, and has so many operations. Returns how many checks that
    /// one is given, and how many places it leaves unchecked.
    fn second_line(tally: Tally, value: &str, ops: usize) -> (usize, usize) {
        let mut undone = Undone { tally, ..Undone::new(Vec::new()) };
        let commit = |at, count, change: kv::Change| {
            let op = |key: usize| {
                let (partition, key, change) =
                    ("gala".into(), key.to_string().into(), change.clone());
                let action = Action::Kv(kv::Op { partition, key, change, condition: None });
                Op { store: "seats".into(), action }
            };
            Committed {
                id: TxnId::generate(),
                timestamp: Timestamp(at),
                ops: (0..count).map(op).collect(),
            }
        };
        let get =
            |key: usize| kv::Query::Get { partition: "gala".into(), key: key.to_string().into() };
        let reads = Vec::from_iter((0..1_000).map(|key| ("seats", Query::Kv(get(key)))));
        undone.write(commit(1, 1_000, kv::Change::Put(value.into())), &[], None).unwrap();
        undone.lines.clear();
        undone.write(commit(2, ops, kv::Change::Delete), &reads, None).unwrap();
        let line: serde_json::Value = serde_json::from_slice(&undone.lines).unwrap();
        let count = |field: &str| line[field].as_array().map_or(0, Vec::len);
        (count("ops") - ops, count("unchecked"))
    }

    #[test]
    fn every_read_after_a_loss_or_a_gap_is_unchecked() {
        for (after, expected) in [(2, (1_000, 0)), (1, (0, 1_000))] {
            let after = Some(Timestamp(after));
            assert_eq!(second_line(Tally { loss: after, ..Tally::default() }, "ann", 1), expected);
            assert_eq!(second_line(Tally { gap: after, ..Tally::default() }, "ann", 1), expected);
        }
    }

    #[test]
    fn checks_make_no_line_too_large_to_send() {
        assert_eq!(second_line(Tally::default(), "ann", limits::OPS - 1_000), (1_000, 0));
        assert_eq!(second_line(Tally::default(), "ann", limits::OPS - 999), (0, 1_000));
        assert_eq!(second_line(Tally::default(), &"\"".repeat(VALUE_BYTES), 1), (0, 1_000));
    }
}
