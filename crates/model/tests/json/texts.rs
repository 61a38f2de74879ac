//! Random JSON texts. They draw on few names and values, each with several spellings, so that two
//! texts often share a name, and are often equal without being alike.

use std::fmt::Write;

use fastrand::Rng;

/// Characters that need an escape, that mean something outside a string, or that lie at an edge of UTF-8
/// or of UTF-16.
const CHARACTERS: &str =
    "ab\"\\/\0\u{8}\t\n\u{c}\r\u{1f} !{}[],:\u{7f}\u{80}é\u{d7ff}\u{e000}\u{ffff}😀\u{10ffff}";
const NAMES: &[&str] =
    &["", "a", "a!", "a\"", "a\n", "ab", "b", "\\", "é", "😀", "a rather long name"];
const SCALARS: &[&str] = &[
    "null",
    "null",
    "true",
    "false",
    "0",
    "-0",
    "1",
    "1.0",
    "1e0",
    "-1.5E+400",
    "0.1e-999",
    "123456789012345678901234567890",
];
/// What [`damaged`] puts into a text.
const SCRAPS: &[&str] = &[
    "\"",
    "\\",
    "\\u",
    "\\ud83d",
    "\\udc00",
    "\\u00",
    "\\x",
    "{",
    "}",
    "[",
    "]",
    ",",
    ":",
    "-",
    "+",
    ".",
    "0",
    "e",
    "E",
    "null",
    "nul",
    "NaN",
    "'",
    "/",
    " ",
    "\n",
    "\0",
    "\u{c}",
    "\u{a0}",
    "\u{feff}",
    "\"a\":1,",
    "$serde_json::private::",
    "$serde_json::private::RawValue",
];

/// A valid document. `shape` decides its value, and `style` how that is spelled.
pub fn document(shape: &mut Rng, style: &mut Rng) -> String {
    let depth = shape.usize(..6);
    let mut writer = Writer { shape, style, text: String::new() };
    writer.value(depth);
    writer.text
}

/// With a few pieces cut out or put in. About a fifth of the results are still documents.
pub fn damaged(mut text: String, rng: &mut Rng) -> String {
    for _ in 0..rng.usize(1..3) {
        let start = text.floor_char_boundary(rng.usize(..=text.len()));
        let end = match rng.usize(..8) {
            0 => text.len(),
            1..4 => text.ceil_char_boundary(start + 1),
            _ => start,
        };
        text.replace_range(start..end, if rng.usize(..4) == 0 { "" } else { pick(rng, SCRAPS) });
    }
    text
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

struct Writer<'a> {
    shape: &'a mut Rng,
    style: &'a mut Rng,
    text: String,
}

impl Writer<'_> {
    fn value(&mut self, depth: usize) {
        self.space();
        match self.shape.usize(..if depth == 0 { 3 } else { 9 }) {
            0 | 1 => self.text += pick(self.shape, SCALARS),
            2 => {
                let (characters, most) =
                    (Vec::from_iter(CHARACTERS.chars()), self.shape.usize(..20));
                let text = String::from_iter((0..most).map(|_| pick(self.shape, &characters)));
                self.string(&text);
            }
            3 => {
                let seeds = Vec::from_iter((0..self.shape.usize(..4)).map(|_| self.shape.u64(..)));
                self.list(['[', ']'], seeds.into_iter().map(|seed| (None, seed)).collect(), depth);
            }
            _ => {
                // A member's value often follows from its name, so that filters match.
                let (one_in, mut members) = (self.shape.usize(2..10), Vec::new());
                for (usual, &name) in (0..).zip(NAMES) {
                    let seed = if self.shape.bool() { usual } else { self.shape.u64(..) };
                    members.extend((self.shape.usize(..one_in) == 0).then_some((Some(name), seed)));
                }
                if self.style.bool() {
                    self.style.shuffle(&mut members);
                }
                self.list(['{', '}'], members, depth);
            }
        }
        self.space();
    }

    /// Each item's value has a seed of its own, so that it does not depend on the order of the items.
    fn list(&mut self, [open, close]: [char; 2], items: Vec<(Option<&str>, u64)>, depth: usize) {
        self.text.push(open);
        for (index, (name, seed)) in items.into_iter().enumerate() {
            self.text += if index > 0 { "," } else { "" };
            if let Some(name) = name {
                self.space();
                self.string(name);
                self.space();
                self.text.push(':');
            }
            *self.shape = Rng::with_seed(seed);
            self.value(depth - 1);
        }
        self.space();
        self.text.push(close);
    }

    fn string(&mut self, string: &str) {
        self.text.push('"');
        for character in string.chars() {
            if self.style.usize(..5) == 0 {
                for unit in character.encode_utf16(&mut [0; 2]) {
                    let written = match self.style.bool() {
                        true => write!(self.text, "\\u{unit:04x}"),
                        false => write!(self.text, "\\u{unit:04X}"),
                    };
                    written.unwrap();
                }
            } else if character == '/' && self.style.bool() {
                self.text += "\\/";
            } else {
                let quoted = serde_json::to_string(&character).unwrap();
                self.text += &quoted[1..quoted.len() - 1];
            }
        }
        self.text.push('"');
    }

    fn space(&mut self) {
        if self.style.usize(..8) == 0 {
            self.text += pick(self.style, &[" ", "\t", "\r\n", "  "]);
        }
    }
}
