//! `kv.claim`: the best so many adjacent seats of a partition, whichever they are.
//!
//! No store evaluates a claim. Its shard suggests a [`Run`], and the decision leader *binds* the transaction to it: the
//! claim becomes plain conditional puts. So nothing that is logged or stored has a claim in it.

use std::fmt::Write;

use serde::{Deserialize, Serialize};

use crate::access::Right;
use crate::content::Content;
use crate::form::{self, Checked};
use crate::json::{Canonical, RESERVED_PREFIX};
use crate::{Condition, Invalid, Json, Limits, Operation, Risk, Text, kv, limits};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub partition: Text,
    pub count: u32,
    /// What the seats hold now, and what they are to hold.
    pub from: Text,
    pub value: Text,
    pub list_in: Option<ListIn>,
    /// The index of a timer that is to put the seats back.
    pub release_in: Option<u32>,
}

/// The index of an operation that puts or patches a document, and the field that is to list the seats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListIn {
    pub op: u32,
    pub field: Text,
}

/// A key that ends in a number.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seat {
    stem: Text,
    digits: u8,
    number: u64,
}

/// Adjacent seats: they have one stem, as many digits, and consecutive numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    first: Seat,
    count: u8,
}

impl Seat {
    /// `None` if the key is no seat.
    pub fn of(key: &str) -> Option<Self> {
        let (stem, digits) =
            key.split_at(key.trim_end_matches(|it: char| it.is_ascii_digit()).len());
        if key.len() > limits::SEAT_BYTES || digits.len() > limits::SEAT_DIGITS {
            return None;
        }
        Some(Self { number: digits.parse().ok()?, stem: stem.into(), digits: digits.len() as u8 })
    }

    pub fn key(&self) -> Text {
        let mut digits = [b'0'; limits::SEAT_DIGITS];
        let digits = &mut digits[..self.width()];
        digits.iter_mut().rfold(self.number, |rest, digit| {
            *digit += (rest % 10) as u8;
            rest / 10
        });
        let mut key = self.stem.clone();
        key.write_str(str::from_utf8(digits).expect("they are ASCII")).expect("it can grow");
        key
    }

    /// The seat that is so many further on. `None` if its number would need more digits.
    pub fn plus(&self, seats: u64) -> Option<Self> {
        let number = self.number.checked_add(seats)?;
        (number < 10_u64.pow(self.width() as u32)).then(|| Self { number, ..self.clone() })
    }

    /// A seat that has come from another node may claim any.
    fn width(&self) -> usize {
        limits::SEAT_DIGITS.min(self.digits.into())
    }

    /// The reverse of [`plus`](Self::plus).
    pub fn beyond(&self, first: &Self) -> Option<u64> {
        let is_in_line = self.digits == first.digits && self.stem == first.stem;
        self.number.checked_sub(first.number).filter(|_| is_in_line)
    }

    /// The first that could have its stem and as many digits.
    pub fn zero(&self) -> Self {
        Self { number: 0, ..self.clone() }
    }

    pub fn stem_bytes(&self) -> usize {
        self.stem.len()
    }
}

impl Run {
    /// `None` unless so many seats can be claimed, and could begin with that key.
    pub fn new(first: &str, count: u32) -> Option<Self> {
        let first = Seat::of(first).filter(|_| (1..=limits::CLAIM_SEATS).contains(&count))?;
        first.plus(u64::from(count) - 1).map(|_| Self { first, count: count as u8 })
    }

    pub fn first(&self) -> &Seat {
        &self.first
    }

    pub fn count(&self) -> u8 {
        self.count
    }

    pub fn keys(&self) -> impl Iterator<Item = Text> {
        (0..self.count).filter_map(|index| Some(self.first.plus(index.into())?.key()))
    }
}

impl Claim {
    /// What it becomes.
    pub fn takings(&self, keys: &[Text]) -> impl Iterator<Item = kv::Op> {
        keys.iter().map(|key| self.swap(key, &self.from, &self.value))
    }

    /// What its timer gains.
    pub fn releases(&self, keys: &[Text]) -> impl Iterator<Item = kv::Op> {
        keys.iter().map(|key| self.swap(key, &self.value, &self.from))
    }

    fn swap(&self, key: &Text, old: &Text, new: &Text) -> kv::Op {
        kv::Op {
            partition: self.partition.clone(),
            key: key.clone(),
            change: kv::Change::Put(new.clone()),
            condition: Some(Condition::Equals(kv::Value::Text(old.clone()))),
        }
    }
}

impl ListIn {
    /// It becomes a name in a document without passing the parser.
    fn check_field(&self) -> Checked {
        if self.field.starts_with(RESERVED_PREFIX) {
            let problem = format!("must not begin with `{RESERVED_PREFIX}`");
            return Err(Invalid::new("list_in.field", problem));
        }
        form::require(!self.field.is_empty(), "list_in.field", "must not be empty")
    }

    /// Whether the list could be added to this canonical body.
    pub fn check_body(&self, body: &Json) -> Checked {
        let is_object = Canonical::trusted(body.as_str()).is_object();
        form::require(is_object, "list_in.op", "must name an operation whose body is an object")?;
        let is_new = self.patch(body, &()) == *body;
        form::require(is_new, "list_in.field", "is in that operation's body already")
    }

    /// The body with the list. Both are canonical.
    pub fn listed(&self, body: &Json, keys: &[Text]) -> Json {
        self.patch(body, &keys)
    }

    /// `serde_json` spells strings as the canonical form does.
    fn patch(&self, body: &Json, value: &impl Serialize) -> Json {
        let mut patch = Vec::with_capacity(128);
        patch.push(b'{');
        serde_json::to_writer(&mut patch, &self.field).expect("it is JSON");
        patch.push(b':');
        serde_json::to_writer(&mut patch, value).expect("it is JSON");
        patch.push(b'}');
        Canonical::trusted(body.as_str()).merge(&Canonical::trusted(&patch)).into()
    }
}

impl Operation for Claim {
    fn check(&self, limits: &Limits) -> Checked {
        form::name(limits, "partition", &self.partition)?;
        if !(1..=limits::CLAIM_SEATS).contains(&self.count) {
            return Err(Invalid::new(
                "count",
                format!("must be from 1 to {}", limits::CLAIM_SEATS),
            ));
        }
        let most_bytes = limits::CLAIM_VALUE_BYTES.min(limits.value_bytes);
        form::length("from", self.from.len(), most_bytes)?;
        form::length("value", self.value.len(), most_bytes)?;
        form::require(self.from != self.value, "value", "must differ from `from`")?;
        self.list_in.iter().try_for_each(ListIn::check_field)
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        let Self { partition, count, from, value, list_in, release_in } = self;
        let (op, field) = list_in.as_ref().map(|it| (i64::from(it.op), it.field.clone())).unzip();
        content.add("kv.claim").add(partition).add(&i64::from(*count)).add(from).add(value);
        content.add(&op).add(&field).add(&release_in.map(i64::from))
    }

    fn risk(&self, _: usize) -> Risk {
        Risk::Claim
    }

    fn needs(&self, allow: impl Fn(Right, &str) -> Checked) -> Checked {
        allow(Right::Write, &self.partition)?;
        allow(Right::Read, &self.partition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(first: &str, count: u32) -> Option<Vec<Text>> {
        Run::new(first, count).map(|run| run.keys().collect())
    }

    #[test]
    fn a_run_keeps_its_stem_and_its_width() {
        assert_eq!(keys("C-09", 2), Some(vec!["C-09".into(), "C-10".into()]));
        assert_eq!(keys("é7", 1), Some(vec!["é7".into()]));
        assert_eq!(keys("999999999999999998", 2).unwrap()[1].as_str(), "999999999999999999");
        for (first, count) in [("C-9", 2), ("C-98", 3), ("C-01", 0), ("C-01", 33)] {
            assert_eq!(keys(first, count), None, "{count} from {first}");
        }
    }

    #[test]
    fn a_seat_is_short_and_ends_in_a_few_ascii_digits() {
        let long = |bytes: usize| "x".repeat(bytes - 1) + "1";
        for key in ["0", "C-007", "1x2", "+1", &long(64), &"0".repeat(18)] {
            assert_eq!(Seat::of(key).unwrap().key().as_str(), key);
        }
        for key in ["", "C-", "1x", "C-٣", &long(65), &"0".repeat(19)] {
            assert_eq!(Seat::of(key), None, "{key}");
        }
    }

    #[test]
    fn a_claim_needs_to_read_and_to_write_its_partition() {
        let [partition, from, value] = ["gala", "free", "ann"].map(Text::from);
        let claim = Claim { partition, count: 1, from, value, list_in: None, release_in: None };
        let without = |lacked: Option<Right>| {
            claim
                .needs(|right, name| form::require(Some(right) != lacked && name == "gala", "", ""))
        };
        let is_allowed =
            [None, Some(Right::Read), Some(Right::Write)].map(|it| without(it).is_ok());
        assert_eq!(is_allowed, [true, false, false]);
    }

    #[test]
    fn a_list_may_have_just_the_names_that_a_document_may() {
        for field in ["seats", "$serde_json", RESERVED_PREFIX, "$serde_json::private::RawValue"] {
            let [partition, from, value] = ["gala", "free", "ann"].map(Text::from);
            let list_in = Some(ListIn { op: 1, field: field.into() });
            let claim = Claim { partition, count: 1, from, value, list_in, release_in: None };
            let is_a_name = Canonical::parse(&format!(r#"{{"{field}":1}}"#)).is_ok();
            assert_eq!(claim.check(&Limits::default()).is_ok(), is_a_name, "{field}");
        }
    }

    #[test]
    fn a_list_leaves_the_body_canonical_and_its_nulls_alone() {
        let list_in = ListIn { op: 1, field: "b\n".into() };
        let body = Json(r#"{"a":null,"c":{"b\n":1}}"#.into());
        assert_eq!(list_in.check_body(&body), Ok(()));
        let listed = list_in.listed(&body, &["\"\u{1}\u{7f}é1".into()]);
        assert_eq!(listed.0, "{\"a\":null,\"b\\n\":[\"\\\"\\u0001\u{7f}é1\"],\"c\":{\"b\\n\":1}}");
        assert_eq!(Canonical::parse(&listed.0).unwrap().as_bytes(), listed.0.as_bytes());
        for (body, field) in [(r#"{"b\n":null}"#, "list_in.field"), ("[]", "list_in.op")] {
            assert_eq!(list_in.check_body(&Json(body.into())).unwrap_err().field, field);
        }
    }
}
