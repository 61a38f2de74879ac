//! The `where` of a scan.

use std::cmp::Ordering;

use super::{Canonical, cursor::Cursor};

/// Members that a document must have at its top level, with equal values.
///
/// A filter is taken apart once for each query. After that, the cost of a match grows with the
/// document alone, however large the filter is.
#[derive(Clone, Debug)]
pub struct Filter {
    /// The members' names and values, end to end, in order of name.
    text: Vec<u8>,
    /// Where each member's name ends in `text`, and where its value ends.
    ends: Vec<(usize, usize)>,
}

impl Filter {
    /// Returns `None` unless `members` is an object.
    pub fn new(members: &Canonical) -> Option<Self> {
        if !members.is_object() {
            return None;
        }
        let (mut text, mut ends) = (Vec::with_capacity(members.as_bytes().len()), Vec::new());
        let mut cursor = Cursor::new(members.as_bytes());
        while let Some(name) = cursor.next_name() {
            text.extend_from_slice(name);
            let name_end = text.len();
            text.extend_from_slice(cursor.value());
            ends.push((name_end, text.len()));
        }
        Some(Self { text, ends })
    }

    /// A document that is not an object has no members, so only an empty filter matches it.
    pub fn matches(&self, document: &Canonical) -> bool {
        if !document.is_object() {
            return self.ends.is_empty();
        }
        let (mut cursor, mut start) = (Cursor::new(document.as_bytes()), 0);
        // Each wanted member either uses up one of the document's, or ends the match.
        self.ends.iter().all(|&(name_end, end)| {
            let (name, value) = (&self.text[start..name_end], &self.text[name_end..end]);
            start = end;
            seek(&mut cursor, name) == Some(value)
        })
    }
}

/// Moves on to the member of this name, and returns its value.
fn seek<'a>(cursor: &mut Cursor<'a>, wanted: &[u8]) -> Option<&'a [u8]> {
    loop {
        match cursor.next_name()?.cmp(wanted) {
            Ordering::Less => cursor.value(),
            Ordering::Equal => return Some(cursor.value()),
            Ordering::Greater => return None,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn matches(filter: &str, document: &str) -> bool {
        let filter = Filter::new(&Canonical::parse(filter).unwrap()).unwrap();
        filter.matches(&Canonical::parse(document).unwrap())
    }

    #[test]
    fn every_member_must_be_there_and_wholly_equal() {
        let order = r#"{"a":1,"b":{"c":2,"d":3},"e":null}"#;
        for filter in ["{}", r#"{"e":null,"a":1}"#, r#"{"b":{"d":3,"c":2}}"#] {
            assert!(matches(filter, order), "{filter}");
        }
        for filter in [r#"{"a":1.0}"#, r#"{"b":{"c":2}}"#, r#"{"c":2}"#, r#"{"a":1,"f":null}"#] {
            assert!(!matches(filter, order), "{filter}");
        }
    }

    #[test]
    fn only_an_empty_filter_matches_what_is_not_an_object() {
        assert!(matches("{}", "[1]"));
        assert!(!matches(r#"{"a":1}"#, r#"[{"a":1}]"#));
        assert!(Filter::new(&Canonical::NULL).is_none());
    }
}
