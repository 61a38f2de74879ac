//! The one place where a client's JSON is parsed: it is checked and made canonical in the same pass.
//!
//! The grammar is RFC 8259's. As in I-JSON (RFC 7493), an object may not repeat a name and a string
//! may not hold half of a surrogate pair, because programs disagree about what those mean.

use std::{borrow::Cow, ops::Range};

use smallvec::SmallVec;

use super::cursor::end_of_plain;
use crate::limits;

/// Why text is not a document. Each message follows the name of a field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("is not JSON: expected {expected} at byte {at}")]
    Syntax { expected: &'static str, at: usize },
    #[error("has half of a surrogate pair at byte {at}")]
    LoneSurrogate { at: usize },
    #[error("has a name twice in the object that begins at byte {at}")]
    RepeatedName { at: usize },
    #[error(
        "has a name that begins with `{RESERVED_PREFIX}` in the object that begins at byte {at}"
    )]
    ReservedName { at: usize },
    #[error("is nested more than {most} deep")]
    TooDeep { most: usize },
}

/// Rust's usual JSON library gives such names a meaning of its own: it reads an object that begins
/// with one as some other value, or not at all. Many clients use that library, so no new document may have one.
pub const RESERVED_PREFIX: &str = "$serde_json::private::";

type Parsed<T = ()> = Result<T, Malformed>;

pub fn canonical(text: &str, most_depth: usize) -> Parsed<Cow<'_, [u8]>> {
    parse(text, most_depth, true)
}

/// A stored document may have a reserved name, since release 0.4 let a claim add one.
pub fn is_canonical(bytes: &[u8]) -> bool {
    str::from_utf8(bytes)
        .is_ok_and(|text| parse(text, limits::JSON_DEPTH, false).is_ok_and(|same| *same == *bytes))
}

fn parse(text: &str, most_depth: usize, is_new: bool) -> Parsed<Cow<'_, [u8]>> {
    let (text, members) = (text.as_bytes(), SmallVec::new());
    let mut parser = Parser { text, at: 0, most_depth, is_new, out: Edited::new(text), members };
    parser.value(0)?;
    if parser.after_space().is_some() {
        return Err(parser.expected("the end"));
    }
    Ok(parser.out.finish())
}

struct Parser<'a> {
    text: &'a [u8],
    at: usize,
    most_depth: usize,
    is_new: bool,
    out: Edited<'a>,
    /// The members read so far of every object that is open, outermost first.
    members: SmallVec<[Member; 16]>,
}

/// Positions in the output.
struct Member {
    /// Between the quotes.
    name: Range<usize>,
    /// After the value.
    end: usize,
}

impl Parser<'_> {
    /// `depth` is the number of arrays and objects around the value. It bounds the recursion.
    fn value(&mut self, depth: usize) -> Parsed {
        match self.after_space() {
            Some(b'{' | b'[') if depth == self.most_depth => {
                Err(Malformed::TooDeep { most: depth })
            }
            Some(b'{') => self.object(depth + 1),
            Some(b'[') => self.array(depth + 1),
            Some(b'"') => self.string().map(drop),
            Some(b'-' | b'0'..=b'9') => self.number(),
            _ if self.take(b"null") || self.take(b"true") || self.take(b"false") => Ok(()),
            _ => Err(self.expected("a value")),
        }
    }

    fn array(&mut self, depth: usize) -> Parsed {
        self.at += 1;
        let mut is_open = !self.take_mark(b']');
        while is_open {
            self.value(depth)?;
            is_open = self.goes_on(b']', "`,` or `]`")?;
        }
        Ok(())
    }

    fn object(&mut self, depth: usize) -> Parsed {
        let (at, first) = (self.at, self.members.len());
        self.at += 1;
        let mut is_open = !self.take_mark(b'}');
        while is_open {
            if self.after_space() != Some(b'"') {
                return Err(self.expected("a name"));
            }
            let name = self.string()?;
            if self.out.get(&name).starts_with(RESERVED_PREFIX.as_bytes()) && self.is_new {
                return Err(Malformed::ReservedName { at });
            }
            if !self.take_mark(b':') {
                return Err(self.expected("`:`"));
            }
            self.value(depth)?;
            self.members.push(Member { name, end: self.out.position_of(self.at) });
            is_open = self.goes_on(b'}', "`,` or `}`")?;
        }
        if !self.is_ascending(first) {
            self.sort(first);
            if !self.is_ascending(first) {
                return Err(Malformed::RepeatedName { at });
            }
            self.rewrite_members(first);
        }
        self.members.truncate(first);
        Ok(())
    }

    /// Whether the names of the members from `first` on are in order, with no two alike.
    fn is_ascending(&self, first: usize) -> bool {
        self.members[first..].is_sorted_by(|a, b| self.out.get(&a.name) < self.out.get(&b.name))
    }

    fn sort(&mut self, first: usize) {
        self.members[first..].sort_unstable_by_key(|member| self.out.get(&member.name));
    }

    /// Rewrites the object that has just been closed, with its members in the order of the list.
    fn rewrite_members(&mut self, first: usize) {
        let out = self.out.up_to(self.at);
        let mut sorted = Vec::new();
        for Member { name, end } in &self.members[first..] {
            sorted.extend_from_slice(&out[name.start - 1..*end]);
            sorted.push(b',');
        }
        *sorted.last_mut().expect("two members were out of order") = b'}';
        out.truncate(out.len() - sorted.len());
        out.extend_from_slice(&sorted);
    }

    /// Returns where the string's content, between the quotes, lies in the output.
    #[inline]
    fn string(&mut self) -> Parsed<Range<usize>> {
        self.at += 1;
        let start = self.out.position_of(self.at);
        let mut is_edited = false;
        loop {
            self.at = end_of_plain(self.text, self.at);
            match self.peek() {
                Some(b'"') => break,
                Some(b'\\') => is_edited |= self.escape()?,
                _ => return Err(self.expected("`\"`, or an escape for a control character")),
            }
        }
        if is_edited {
            // `Edited::get` needs a name in one piece.
            self.out.up_to(self.at);
        }
        self.at += 1;
        Ok(start..self.out.position_of(self.at - 1))
    }

    /// Returns whether the escape had to be spelled differently.
    fn escape(&mut self) -> Parsed<bool> {
        let start = self.at;
        self.at += 2;
        let character = match self.text.get(start + 1) {
            Some(b'"' | b'\\' | b'b' | b'f' | b'n' | b'r' | b't') => return Ok(false),
            Some(b'/') => '/',
            Some(b'u') => self.code_point(start)?,
            _ => return Err(Malformed::Syntax { expected: "a known escape", at: start }),
        };
        let mut buffer = *br"\u0000";
        let spelling = spell(character, &mut buffer);
        let differs = *spelling != self.text[start..self.at];
        if differs {
            self.out.replace(start..self.at, spelling);
        }
        Ok(differs)
    }

    /// Reads what follows the `\u` that began at `at`: one UTF-16 unit, or a pair of them.
    fn code_point(&mut self, at: usize) -> Parsed<char> {
        let first = self.unit()?;
        let is_high = (0xd800..0xdc00).contains(&first);
        let second = if is_high && self.take(br"\u") { Some(self.unit()?) } else { None };
        let decoded = char::decode_utf16([first].into_iter().chain(second)).next();
        decoded.and_then(Result::ok).ok_or(Malformed::LoneSurrogate { at })
    }

    fn unit(&mut self) -> Parsed<u16> {
        (0..4).try_fold(0, |unit, _| {
            let digit = self.peek().and_then(|byte| char::from(byte).to_digit(16));
            let digit = digit.ok_or_else(|| self.expected("a hexadecimal digit"))?;
            self.at += 1;
            Ok(unit << 4 | digit as u16)
        })
    }

    fn number(&mut self) -> Parsed {
        self.take(b"-");
        if !self.take(b"0") {
            self.digits()?;
        }
        if self.take(b".") {
            self.digits()?;
        }
        if self.take(b"e") || self.take(b"E") {
            self.at += usize::from(matches!(self.peek(), Some(b'+' | b'-')));
            self.digits()?;
        }
        Ok(())
    }

    fn digits(&mut self) -> Parsed {
        let count = self.text[self.at..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.at += count;
        if count == 0 { Err(self.expected("a digit")) } else { Ok(()) }
    }

    /// After an element or a member: whether a comma follows, rather than the `closing` mark.
    #[inline]
    fn goes_on(&mut self, closing: u8, expected: &'static str) -> Parsed<bool> {
        if self.take_mark(b',') {
            return Ok(true);
        }
        if self.take_mark(closing) { Ok(false) } else { Err(self.expected(expected)) }
    }

    #[inline]
    fn take_mark(&mut self, mark: u8) -> bool {
        let is_next = self.after_space() == Some(mark);
        self.at += usize::from(is_next);
        is_next
    }

    fn take<const N: usize>(&mut self, bytes: &[u8; N]) -> bool {
        let is_next = self.text[self.at..].starts_with(bytes);
        self.at += if is_next { N } else { 0 };
        is_next
    }

    /// Drops any white space from the output, and returns the byte that follows it.
    #[inline]
    fn after_space(&mut self) -> Option<u8> {
        let start = self.at;
        while matches!(self.peek(), Some(b' ' | b'\t' | b'\n' | b'\r')) {
            self.at += 1;
        }
        if self.at > start {
            self.out.replace(start..self.at, b"");
        }
        self.peek()
    }

    fn peek(&self) -> Option<u8> {
        self.text.get(self.at).copied()
    }

    fn expected(&self, expected: &'static str) -> Malformed {
        Malformed::Syntax { expected, at: self.at }
    }
}

/// The canonical spelling of a character inside a string. `buffer` must hold `\u0000`.
fn spell(character: char, buffer: &mut [u8; 6]) -> &[u8] {
    match character {
        '"' => br#"\""#,
        '\\' => br"\\",
        '\u{8}' => br"\b",
        '\u{c}' => br"\f",
        '\n' => br"\n",
        '\r' => br"\r",
        '\t' => br"\t",
        '\0'..' ' => {
            buffer[4] = b"01"[character as usize / 16];
            buffer[5] = b"0123456789abcdef"[character as usize % 16];
            buffer
        }
        _ => character.encode_utf8(buffer).as_bytes(),
    }
}

/// A text with edits made to it from left to right. Nothing is copied until the first edit.
///
/// The edited text is `done`, followed by the original from `resume` on.
struct Edited<'a> {
    original: &'a [u8],
    done: Vec<u8>,
    resume: usize,
}

impl<'a> Edited<'a> {
    fn new(original: &'a [u8]) -> Self {
        Self { original, done: Vec::new(), resume: 0 }
    }

    /// Where a position of the original, which is after every edit so far, is in the edited text.
    fn position_of(&self, at: usize) -> usize {
        self.done.len() + (at - self.resume)
    }

    /// A piece of the edited text, which must lie wholly within `done` or wholly after it.
    fn get(&self, range: &Range<usize>) -> &[u8] {
        match range.start.checked_sub(self.done.len()) {
            Some(offset) => &self.original[self.resume + offset..][..range.len()],
            None => &self.done[range.clone()],
        }
    }

    /// The edited text as far as this position of the original, for the caller to change.
    fn up_to(&mut self, at: usize) -> &mut Vec<u8> {
        // No edit makes the text longer, so this allocates only once.
        self.done.reserve_exact(self.original.len() - self.done.len());
        self.done.extend_from_slice(&self.original[self.resume..at]);
        self.resume = at;
        &mut self.done
    }

    fn replace(&mut self, range: Range<usize>, with: &[u8]) {
        self.up_to(range.start).extend_from_slice(with);
        self.resume = range.end;
    }

    fn finish(mut self) -> Cow<'a, [u8]> {
        if self.resume == 0 {
            return Cow::Borrowed(self.original);
        }
        self.up_to(self.original.len());
        Cow::Owned(self.done)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn canonical(text: &str) -> Parsed<Cow<'_, [u8]>> {
        super::canonical(text, limits::JSON_DEPTH)
    }

    fn respelled(text: &str) -> String {
        String::from_utf8(canonical(text).unwrap().into()).unwrap()
    }

    #[test]
    fn members_are_sorted_and_numbers_keep_every_digit() {
        let text =
            r#" {"b": [1E400, -0.0], "\u0061": {"y": 123456789012345678901234567890, "x": 1}} "#;
        let sorted = r#"{"a":{"x":1,"y":123456789012345678901234567890},"b":[1E400,-0.0]}"#;
        assert_eq!(respelled(text), sorted);
    }

    #[test]
    fn a_string_escapes_only_what_it_must() {
        let text = r#""\u0041\/\u000A\u001F\u0022\u005c\ud83d\uDE00\u007f\t""#;
        assert_eq!(respelled(text), "\"A/\\n\\u001f\\\"\\\\😀\u{7f}\\t\"");
    }

    #[test]
    fn canonical_text_is_not_copied() {
        let text = r#"{"amount":45,"note":"a\nb\u0000é","seats":[{"a":null,"b":true}]}"#;
        assert!(matches!(canonical(text), Ok(Cow::Borrowed(_))));
    }

    #[test]
    fn a_name_may_not_come_twice_however_it_is_spelled() {
        for text in [r#"[{"a":1,"a":1}]"#, r#"[{"a":1,"b":2,"\u0061":3}]"#] {
            assert_eq!(canonical(text), Err(Malformed::RepeatedName { at: 1 }));
        }
    }

    #[test]
    fn a_name_that_serde_json_reserves_is_rejected_however_it_is_spelled() {
        for name in ["$serde_json::private::RawValue", r"\u0024serde_json::private::Number"] {
            let text = format!(r#"[{{"!":null,"{name}":"1"}}]"#);
            assert_eq!(canonical(&text), Err(Malformed::ReservedName { at: 1 }));
        }
        assert!(canonical(r#"{"$serde_json":"$serde_json::private::RawValue"}"#).is_ok());
    }

    #[test]
    fn a_stored_document_may_have_a_reserved_name() {
        assert!(is_canonical(br#"{"$serde_json::private::RawValue":["A-1"]}"#));
    }

    #[test]
    fn half_of_a_surrogate_pair_is_rejected() {
        for half in [r"\ud83d", r"\ude00", r"\ud83d\u0041", r"\ud83d\n", r"\ude00\ud83d"] {
            let text = format!(r#"{{"{half}":1}}"#);
            assert_eq!(canonical(&text), Err(Malformed::LoneSurrogate { at: 2 }));
        }
    }

    #[test]
    fn depth_counts_nesting_and_not_brackets_in_strings() {
        let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(canonical(&nested(32)).is_ok());
        assert_eq!(canonical(&nested(33)), Err(Malformed::TooDeep { most: 32 }));
        assert!(canonical(&format!(r#"["\"{}"]"#, "[".repeat(99))).is_ok());
    }
}
