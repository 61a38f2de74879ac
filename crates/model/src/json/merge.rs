//! RFC 7396 on canonical text. Members are sorted in both texts, so this merges two sorted lists.

use std::cmp::Ordering;

use super::cursor::Cursor;

pub fn merge(target: &[u8], patch: &[u8]) -> Vec<u8> {
    if patch[0] != b'{' {
        return patch.into();
    }
    let target = if target[0] == b'{' { target } else { b"{}" };
    let mut out = Vec::with_capacity(target.len() + patch.len());
    merge_objects(&mut Cursor::new(target), &mut Cursor::new(patch), &mut out);
    out
}

/// Both cursors start before an object, and end after it. A nested call moves the same cursors on,
/// so no byte is read again however deep it lies.
fn merge_objects(target: &mut Cursor, patch: &mut Cursor, out: &mut Vec<u8>) {
    let start = out.len();
    let mut old = Members::enter(target);
    while let Some(name) = patch.next_name() {
        let is_present = old.keep_until(Some(name), out);
        if patch.peek() == b'{' {
            write_name(name, out);
            if is_present && old.cursor.peek() == b'{' {
                merge_objects(old.cursor, patch, out);
                old.advance();
                continue;
            }
            // Merged with nothing rather than copied, because its nulls must go.
            merge_objects(&mut Cursor::new(b"{}"), patch, out);
        } else {
            let value = patch.value();
            if value != b"null" {
                write_name(name, out);
                out.extend_from_slice(value);
            }
        }
        if is_present {
            old.cursor.value();
            old.advance();
        }
    }
    old.keep_until(None, out);

    // Each member was written with one byte before it. The first one's becomes the brace.
    match out.get_mut(start) {
        Some(first) => *first = b'{',
        None => out.push(b'{'),
    }
    out.push(b'}');
}

fn write_name(name: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(b",\"");
    out.extend_from_slice(name);
    out.extend_from_slice(b"\":");
}

/// The members of one of the target's objects that have not been dealt with yet.
struct Members<'c, 'a> {
    /// Before the value of the first of them.
    cursor: &'c mut Cursor<'a>,
    /// Its name, or `None` once the cursor has left the object.
    name: Option<&'a [u8]>,
    /// The position of the comma or brace before that name.
    start: usize,
}

impl<'c, 'a> Members<'c, 'a> {
    fn enter(cursor: &'c mut Cursor<'a>) -> Self {
        let start = cursor.position();
        Self { name: cursor.next_name(), cursor, start }
    }

    /// The cursor must have passed the current member's value.
    #[inline(always)]
    fn advance(&mut self) {
        self.start = self.cursor.position();
        self.name = self.cursor.next_name();
    }

    /// Copies out, in one piece, the members that sort before `wanted`, or all if that is `None`.
    /// Returns whether the member that is then current has the wanted name.
    fn keep_until(&mut self, wanted: Option<&[u8]>, out: &mut Vec<u8>) -> bool {
        let (first, mut order) = (self.start, Ordering::Less);
        while let Some(name) = self.name {
            order = wanted.map_or(Ordering::Less, |wanted| name.cmp(wanted));
            if order.is_ge() {
                break;
            }
            self.cursor.value();
            self.advance();
        }
        if self.start > first {
            // The first member may follow a brace in the target, and another member in the result.
            out.push(b',');
            out.extend_from_slice(&self.cursor.since(first)[1..self.start - first]);
        }
        order.is_eq()
    }
}

#[cfg(test)]
mod tests {
    fn merge(target: &str, patch: &str) -> String {
        String::from_utf8(super::merge(target.as_bytes(), patch.as_bytes())).unwrap()
    }

    #[test]
    fn merge_patch_follows_the_examples_of_its_rfc() {
        for (target, patch, result) in [
            (r#"{"a":"b"}"#, r#"{"a":"c"}"#, r#"{"a":"c"}"#),
            (r#"{"a":"b"}"#, r#"{"b":"c"}"#, r#"{"a":"b","b":"c"}"#),
            (r#"{"a":"b"}"#, r#"{"a":null}"#, "{}"),
            (r#"{"a":"b","b":"c"}"#, r#"{"a":null}"#, r#"{"b":"c"}"#),
            (r#"{"a":["b"]}"#, r#"{"a":"c"}"#, r#"{"a":"c"}"#),
            (r#"{"a":"c"}"#, r#"{"a":["b"]}"#, r#"{"a":["b"]}"#),
            (r#"{"a":{"b":"c"}}"#, r#"{"a":{"b":"d","c":null}}"#, r#"{"a":{"b":"d"}}"#),
            (r#"{"a":[{"b":"c"}]}"#, r#"{"a":[1]}"#, r#"{"a":[1]}"#),
            (r#"["a","b"]"#, r#"["c","d"]"#, r#"["c","d"]"#),
            (r#"{"a":"b"}"#, r#"["c"]"#, r#"["c"]"#),
            (r#"{"a":"foo"}"#, "null", "null"),
            (r#"{"a":"foo"}"#, r#""bar""#, r#""bar""#),
            (r#"{"e":null}"#, r#"{"a":1}"#, r#"{"a":1,"e":null}"#),
            ("[1,2]", r#"{"a":"b","c":null}"#, r#"{"a":"b"}"#),
            ("{}", r#"{"a":{"bb":{"ccc":null}}}"#, r#"{"a":{"bb":{}}}"#),
        ] {
            assert_eq!(merge(target, patch), result);
        }
    }

    #[test]
    fn nulls_inside_arrays_are_values() {
        assert_eq!(merge("{}", r#"{"a":[{"b":null}]}"#), r#"{"a":[{"b":null}]}"#);
    }
}
