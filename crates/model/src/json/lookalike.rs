//! Filters that look as if they were written in another database's language.
//!
//! A [`Filter`](super::Filter) has neither paths nor operators: `{"card.ref": {"$gt": 5}}` asks for a member that is
//! called `card.ref`, and that is equal to that object. Documents may really be like that, so only they can suggest a
//! mistake. It takes one that would match in the other language, and none that has such a name or such an object.

use std::{cell::Cell, cmp::Ordering};

use serde_json::{Map, Value};

/// The work that one call of [`Lookalike::weigh`] may do, so that no filter keeps a thread for long. A step is a
/// value that is visited, a byte of a name that is taken apart, or so many bytes of text that are compared.
const STEPS: usize = 4_000_000;
const BYTES_PER_STEP: usize = 64;

type Members = Map<String, Value>;

pub struct Lookalike {
    filter: Members,
    /// The filter's odd members, less those that some document has shown to be meant as they stand.
    suspects: Vec<String>,
    would_match: bool,
}

#[derive(Clone, Copy)]
enum Operator {
    /// It holds if the field compares with the operand in one of these ways.
    Compares(&'static [Ordering]),
    Differs,
    Exists,
    /// One that is not worked out here. Any field that is no object is taken to satisfy it.
    Other,
}

impl Operator {
    fn named(name: &str) -> Option<Self> {
        use Ordering::{Equal, Greater, Less};
        Some(match name {
            "$gt" | "gt" | ">" => Self::Compares(&[Greater]),
            "$gte" | "gte" | ">=" => Self::Compares(&[Greater, Equal]),
            "$lt" | "lt" | "<" => Self::Compares(&[Less]),
            "$lte" | "lte" | "<=" => Self::Compares(&[Less, Equal]),
            "$eq" | "eq" | "=" | "==" | "$in" | "in" => Self::Compares(&[Equal]),
            "$ne" | "ne" | "!=" | "$nin" => Self::Differs,
            "$exists" => Self::Exists,
            "$not" | "$regex" | "$options" | "$like" | "$contains" | "$between" | "$all"
            | "$size" | "$elemMatch" | "$type" | "$mod" => Self::Other,
            _ => return None,
        })
    }
}

fn is_odd_name(name: &str) -> bool {
    matches!(name, "$and" | "$or" | "$nor") || name.contains(['.', '['])
}

fn has_operator(value: &Value) -> bool {
    let mut members = value.as_object().into_iter().flatten();
    members.any(|(name, value)| Operator::named(name).is_some() || has_operator(value))
}

/// What it takes, at most, to walk the value or to compare it with another.
fn steps_for(value: &Value) -> usize {
    1 + match value {
        Value::String(text) => text.len() / BYTES_PER_STEP,
        Value::Array(elements) => elements.iter().map(steps_for).sum(),
        Value::Object(members) => {
            members.iter().map(|(name, it)| name.len() / BYTES_PER_STEP + steps_for(it)).sum()
        }
        Value::Null | Value::Bool(_) | Value::Number(_) => 0,
    }
}

/// A list stands for each of its elements too.
fn with_elements(value: &Value) -> impl Iterator<Item = &Value> {
    [value].into_iter().chain(value.as_array().into_iter().flatten())
}

fn compare(one: &Value, other: &Value) -> Option<Ordering> {
    match (one, other) {
        (Value::Number(one), Value::Number(other)) => one.as_f64().partial_cmp(&other.as_f64()),
        (Value::String(one), Value::String(other)) => Some(one.cmp(other)),
        _ => (one == other).then_some(Ordering::Equal),
    }
}

impl Lookalike {
    /// A quick test that most filters fail.
    pub fn may_be(filter: &str) -> bool {
        filter.contains(['.', '[', '\\']) || filter.matches('{').nth(1).is_some()
    }

    /// `None` if nothing in the filter is odd.
    pub fn new(filter: &str) -> Option<Self> {
        let filter: Members = serde_json::from_str(filter).ok()?;
        let odd = filter.iter().filter(|(name, value)| is_odd_name(name) || has_operator(value));
        let suspects = Vec::from_iter(odd.map(|(name, _)| name.clone()));
        (!suspects.is_empty()).then_some(Self { filter, suspects, would_match: false })
    }

    /// `None` once these show the filter to be meant as it stands, or if they cannot be judged.
    pub fn weigh<'a>(mut self, documents: impl Iterator<Item = &'a str>) -> Option<Self> {
        let reading = OtherReading { steps: Cell::new(0) };
        for document in documents {
            let document: Value = serde_json::from_str(document).ok()?;
            self.suspects.retain(|name| {
                let wants_operator = reading.take_apart(name) && !is_odd_name(name);
                !document.get(name).is_some_and(|it| !wants_operator || has_operator(it))
            });
            self.would_match = self.would_match || reading.matches(&self.filter, &document);
            if self.suspects.is_empty() || !reading.step() {
                return None;
            }
        }
        Some(self)
    }

    /// What is wrong with the filter, once every document has been weighed.
    pub fn problem(&self) -> Option<String> {
        let name = self.suspects.first().filter(|_| self.would_match)?;
        let taken = match is_odd_name(name) {
            true => "is taken as the name of one field, which no document here has",
            false => "is compared with that object itself, and no document here has one like it",
        };
        Some(format!(
            "has no paths or operators: {name:?} {taken}. Give whole top-level fields that must \
             be equal, or scan without it and filter the items"
        ))
    }
}

/// Matches documents as if filters did have paths and operators.
struct OtherReading {
    steps: Cell<usize>,
}

impl OtherReading {
    /// Returns whether there is time for it.
    fn step(&self) -> bool {
        self.spend(|| 1)
    }

    fn take_apart(&self, name: &str) -> bool {
        self.spend(|| 1 + name.len())
    }

    fn walk(&self, value: &Value) -> bool {
        self.spend(|| steps_for(value))
    }

    /// Counting the steps takes time too, so it ends with them.
    fn spend(&self, steps: impl FnOnce() -> usize) -> bool {
        if self.steps.get() < STEPS {
            self.steps.set(self.steps.get() + steps());
        }
        self.steps.get() < STEPS
    }

    fn matches(&self, filter: &Members, document: &Value) -> bool {
        filter.iter().all(|(name, wanted)| {
            let clauses = wanted.as_array().into_iter().flatten().take_while(|_| self.step());
            let mut clauses =
                clauses.map(|it| it.as_object().is_some_and(|it| self.matches(it, document)));
            match name.as_str() {
                "$and" => clauses.all(|it| it),
                "$or" => clauses.any(|it| it),
                "$nor" => !clauses.any(|it| it),
                _ => self.holds(&self.fields(name, document), wanted),
            }
        })
    }

    /// What the name leads to. A path goes through each element of a list, unless it gives a position.
    fn fields<'a>(&self, name: &str, document: &'a Value) -> Vec<&'a Value> {
        if !self.take_apart(name) {
            return Vec::new();
        } else if let Some(field) = document.get(name) {
            return vec![field];
        }
        let parts = name.trim_start_matches("$.").split(['.', '[', ']']);
        let parts = parts.filter(|it| !["", "*"].contains(it)).take_while(|_| self.step());
        parts.fold(vec![document], |values, part| {
            let position = part.parse::<usize>().ok();
            let placed = values.iter().filter_map(|it| it.get(position?));
            let all = values.iter().flat_map(|it| with_elements(it)).take_while(|_| self.step());
            placed.chain(all.filter_map(|it| it.get(part))).collect()
        })
    }

    fn holds(&self, fields: &[&Value], wanted: &Value) -> bool {
        if !self.walk(wanted) {
            return false;
        }
        let Some(members) = wanted.as_object().filter(|_| has_operator(wanted)) else {
            return fields.iter().any(|&it| self.walk(wanted) && it == wanted);
        };
        members.iter().take_while(|_| self.step()).all(|(name, operand)| {
            let compares = |ways: &[Ordering]| {
                let values = fields.iter().flat_map(|it| with_elements(it));
                let pairs =
                    values.flat_map(|it| with_elements(operand).map(move |other| (it, other)));
                let mut found =
                    pairs.take_while(|(_, it)| self.walk(it)).map(|(a, b)| compare(a, b));
                found.any(|it| it.is_some_and(|it| ways.contains(&it)))
            };
            match Operator::named(name) {
                Some(Operator::Compares(ways)) => compares(ways),
                Some(Operator::Differs) => !compares(&[Ordering::Equal]),
                Some(Operator::Exists) => fields.is_empty() == (*operand == false),
                Some(Operator::Other) => fields.iter().any(|it| self.step() && !it.is_object()),
                None => fields.iter().any(|it| self.holds(&self.fields(name, it), operand)),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORDER: &str =
        r#"{"card":{"ref":"x","year":2030},"seats":[{"row":"A"}],"state":"paid","total":7}"#;

    fn problem(filter: &str, documents: &[&str]) -> Option<String> {
        Lookalike::new(filter)?.weigh(documents.iter().copied())?.problem()
    }

    #[test]
    fn a_path_or_an_operator_that_would_match_is_a_mistake() {
        for filter in [
            r#"{"card.ref":"x","state":"paid"}"#,
            r#"{"card\u002eref":"x"}"#,
            r#"{"$.card.year":{"$gte":2030}}"#,
            r#"{"seats.row":"A"}"#,
            r#"{"seats[0].row":"A"}"#,
            r#"{"total":{"$gt":5,"$lt":7.5}}"#,
            r#"{"total":{">":5}}"#,
            r#"{"card":{"year":{"$gt":5}}}"#,
            r#"{"state":{"$in":["open","paid"]}}"#,
            r#"{"state":{"$ne":"open"}}"#,
            r#"{"state":{"$regex":"^p"}}"#,
            r#"{"refund":{"$exists":false}}"#,
            r#"{"$or":[{"total":1},{"total":7}]}"#,
        ] {
            assert!(Lookalike::may_be(filter), "{filter}");
            assert!(problem(filter, &["null", ORDER]).is_some(), "{filter}");
        }
    }

    #[test]
    fn an_empty_answer_stands_if_it_is_right_in_both_languages() {
        for filter in [
            r#"{"card.ref":"y"}"#,
            r#"{"card.ref":"x","state":"open"}"#,
            r#"{"example.com":true}"#,
            r#"{"total":{"$gt":7}}"#,
            r#"{"state":{"$gt":5}}"#,
            r#"{"rule":{"$gt":5}}"#,
            r#"{"total":{"$numberLong":"7"}}"#,
            r#"{"card":{"ref":"x"}}"#,
        ] {
            assert_eq!(problem(filter, &[ORDER]), None, "{filter}");
        }
    }

    #[test]
    fn one_document_with_such_a_name_or_such_an_object_clears_that_member() {
        let filter = r#"{"card.ref":"x","total":{"$gt":5}}"#;
        let (name, object) = (r#"{"card.ref":"y"}"#, r#"{"total":{"$lt":1}}"#);
        assert!(problem(filter, &[ORDER, name]).unwrap().contains("\"total\""));
        assert!(problem(filter, &[ORDER, object]).unwrap().contains("\"card.ref\""));
        assert_eq!(problem(filter, &[ORDER, name, object]), None);
        assert_eq!(problem(filter, &[ORDER, r#"{"card.ref":1e400}"#]), None);
    }

    /// Each would be called a mistake at the last document, after a walk through all of it for every other.
    #[test]
    fn a_filter_is_charged_for_its_size_at_every_use() {
        let order = format!(
            r#"{{"seats":{}}}"#,
            Value::from_iter((0..10).map(|it| serde_json::json!({"row": it})))
        );
        let (dots, list) = (".".repeat(100_000), Value::from_iter(0..20_000));
        for costly in [
            format!(r#"{{"seats.row":{{"{dots}":{{"$gt":"x"}}}}}}"#),
            format!(r#"{{"a{dots}":1}}"#),
            format!(r#"{{"a":{{"b":{{"$exists":{list}}}}}}}"#),
        ] {
            let filter = format!(r#"{{"$or":[{costly},{{"last":1}}]}}"#);
            let after = |others| [vec![&*order; others], vec![r#"{"last":1}"#]].concat();
            assert!(problem(&filter, &after(1)).is_some());
            assert_eq!(problem(&filter, &after(300)), None);
        }
    }

    #[test]
    fn long_lists_are_given_up() {
        let list = |from: usize| Value::from_iter(from..from + 30_000);
        let filter = format!(r#"{{"a":{{"$nin":{}}}}}"#, list(0));
        assert_eq!(problem(&filter, &[&format!(r#"{{"a":{}}}"#, list(30_000))]), None);
    }
}
