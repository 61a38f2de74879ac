//! Prints what each operation on a document costs, in nanoseconds for each byte, for documents that
//! are typical and for the most costly ones that we know of:
//!
//! ```sh
//! cargo run --release -p ledgerline-model --example json_costs
//! ```

use std::{hint::black_box, time::Instant};

use fastrand::Rng;
use ledgerline_model::json::{Canonical, Filter};

fn main() {
    println!(
        "{:<24}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}",
        "", "bytes", "parse", "sort", "patch", "merge", "prepare", "match"
    );
    for (name, text) in documents() {
        let document = Canonical::parse(&text).expect("it is JSON");
        let canonical = str::from_utf8(document.as_bytes()).expect("it is text");
        let bytes = canonical.len();
        // `~` sorts after every other name here, so both must walk the whole document.
        let last = Canonical::parse(r#"{"~":1}"#).expect("it is JSON");
        let filters = [&last, &document].map(|it| Filter::new(it).expect("it is an object"));
        let matching = filters.map(|filter| cost(bytes, || filter.matches(black_box(&document))));
        print!("{name:<24}{bytes:>8}");
        for cost in [
            cost(bytes, || Canonical::parse(black_box(canonical))),
            cost(text.len(), || Canonical::parse(black_box(&text))),
            cost(bytes, || black_box(&document).merge(&last)),
            f64::max(
                cost(2 * bytes, || black_box(&document).merge(&document)),
                cost(bytes, || Canonical::NULL.merge(black_box(&document))),
            ),
            cost(bytes, || Filter::new(black_box(&document))),
            matching[0].max(matching[1]),
        ] {
            print!("{cost:>8.2}");
        }
        println!();
    }
}

/// The quickest of several rounds, which is the one that other programs disturbed least.
fn cost<T>(bytes: usize, work: impl Fn() -> T) -> f64 {
    let times = 1 + 1_000_000 / bytes;
    let round = |_| {
        let start = Instant::now();
        (0..times).for_each(|_| drop(black_box(work())));
        start.elapsed().as_nanos() as f64 / (times * bytes) as f64
    };
    (0..15).map(round).fold(f64::INFINITY, f64::min)
}

fn documents() -> Vec<(&'static str, String)> {
    let rng = &mut Rng::with_seed(1);
    let nest = |text: &str| r#"{"a":"#.repeat(30) + text + &"}".repeat(30);
    let order = format!(r#"{{"status":"paid","amount":4500,"payload":"{}"}}"#, "x".repeat(600));
    let mixed = ["0", "10", r#""""#, r#""\n""#, "[]", "{}", "[0]", "null", r#"{"":0}"#];
    let (tiny, mixed_fields) = (fields(rng, &["0"]), fields(rng, &mixed));
    let escapes = draw(rng, 100_000, &["a", r"\n", r"\\", "é"]).concat();
    vec![
        ("an order", order),
        ("tiny fields, 30 deep", nest(&tiny)),
        ("tiny fields", tiny),
        ("mixed fields", mixed_fields),
        ("zeros, 30 deep", nest(&format!("[{}]", ["0"; 100_000].join(",")))),
        ("mixed array", format!(r#"{{"a":[{}]}}"#, draw(rng, 60_000, &mixed).join(","))),
        ("escapes", format!(r#"{{"a":"{escapes}"}}"#)),
    ]
}

/// An object of 20,000 members, in random order.
fn fields(rng: &mut Rng, values: &[&'static str]) -> String {
    let values = draw(rng, 20_000, values).into_iter().enumerate();
    let mut members: Vec<_> =
        values.map(|(name, value)| format!(r#""{name:x}":{value}"#)).collect();
    rng.shuffle(&mut members);
    format!("{{{}}}", members.join(","))
}

/// Random choices defeat the processor's branch prediction, as an attacker's would.
fn draw(rng: &mut Rng, count: usize, choices: &[&'static str]) -> Vec<&'static str> {
    (0..count).map(|_| choices[rng.usize(..choices.len())]).collect()
}
