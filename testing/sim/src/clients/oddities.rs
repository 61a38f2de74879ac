//! Names, numbers and JSON at the edges of what the API takes, and now and then just beyond.

use ledgerline_model::{Json, Limits};

use crate::Dice;

/// Names that are prefixes of one another, or hold the bytes with which a store might delimit them.
const NAMES: [&str; 10] =
    ["\0", "\0\0", "\0\u{1}", "1\0", "1\0\u{1}", "e", "é", "\u{7f}", "\u{10ffff}", " "];

/// Each line is one value in several spellings, which a store must take for the same.
const VALUES: [&[&str]; 16] = [
    &["null"],
    &["true", " true\n"],
    &["1"],
    &["1.0"],
    &["-0"],
    &["1e400"],
    &["123456789012345678901234567890"],
    &["123456789012345678901234567891"],
    &[r#""paid""#, r#""p\u0061id""#],
    &[r#""\ud83d\ude00/""#, r#""😀\/""#],
    &[r#""\u0000\"}\\""#, r#""\u0000\u0022}\u005C""#],
    &["{}", "{ }"],
    &["[]", "[\t]"],
    &["[null,{\"a\":null}]", "[ null, { \"a\" : null } ]"],
    &[r#"{"a":1,"b":null}"#, r#"{"b":null,"\u0061":1}"#],
    &[r#""$serde_json::private::RawValue""#],
];

/// The same for the names of fields.
const FIELDS: [&[&str]; 7] = [
    &["state", r"st\u0061te"],
    &["a", r"\u0061"],
    &["a "],
    &[""],
    &[r"a\n", r"a\u000A"],
    &[r#"a\""#, r"a\u0022"],
    &["é", r"\u00e9"],
];

const NOT_DOCUMENTS: [&str; 7] = [
    "",
    r#"{"$serde_json::private::RawValue":"1"}"#,
    "{\"a\":}",
    "01",
    r#"{"a":"\ud83d"}"#,
    r#"{"\udc00":1}"#,
    r#"{"a":1,"\u0061":2}"#,
];

pub fn name(most_bytes: usize, dice: &mut Dice) -> String {
    match dice.u32(..100) {
        0 => String::new(),
        1..25 => "n".repeat(near(most_bytes, dice)),
        _ => dice.pick(&NAMES).into(),
    }
}

/// Mostly the limit itself.
pub fn near(limit: usize, dice: &mut Dice) -> usize {
    dice.pick_weighted(&[(limit - 1, 3), (limit, 6), (limit + 1, 1)])
}

/// Next to zero, or to either end of 64 bits.
pub fn number(dice: &mut Dice) -> i64 {
    let small = dice.i64(0..=2);
    dice.pick(&[small, -small, i64::MAX - small, i64::MIN + small, i64::MAX / 2 + small])
}

pub fn document(limits: &Limits, dice: &mut Dice) -> Json {
    Json(match dice.u32(..100) {
        0..2 => dice.pick(&NOT_DOCUMENTS).into(),
        2..6 => {
            let depth = near(limits.json_depth, dice);
            "[".repeat(depth) + &"]".repeat(depth)
        }
        6..20 => value(dice),
        _ => object(dice.usize(..4), dice),
    })
}

/// Of so few fields that it matches some documents.
pub fn filter(limits: &Limits, dice: &mut Dice) -> Json {
    match dice.u32(..10) {
        0 => document(limits, dice),
        1..5 => Json(r#"{"state": "paid"}"#.into()),
        _ => Json(object(dice.usize(..2), dice)),
    }
}

fn object(fields: usize, dice: &mut Dice) -> String {
    let mut names = FIELDS;
    dice.shuffle(&mut names);
    let members = names[..fields].iter().map(|spellings| {
        let value = if dice.percent(20) { object(dice.usize(..3), dice) } else { value(dice) };
        format!(r#""{}":{value}"#, dice.pick(spellings))
    });
    format!("{{{}}}", Vec::from_iter(members).join(","))
}

fn value(dice: &mut Dice) -> String {
    let spellings = if dice.percent(20) { VALUES[0] } else { dice.pick(&VALUES) };
    dice.pick(spellings).into()
}
