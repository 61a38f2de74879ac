//! Our JSON code against an independent [`reference`], on random [`texts`].
//!
//! Each test tries the seeds from 0 up to 20,000, and a failure prints its texts. For a long run:
//!
//! ```sh
//! JSON_SEEDS=50000000 cargo test --profile sim -p ledgerline-model --test json -- --nocapture
//! ```

mod reference;
mod texts;

use fastrand::Rng;
use ledgerline_model::json::{Canonical, Filter};
use ledgerline_model::{Json, limits};
use serde_json::Value;

/// Runs `case` for each seed. It returns on which side of its property the case fell, and each side
/// must get a twentieth of the cases: otherwise the random texts test too little.
fn for_each_seed(sides: &str, case: impl Fn(&mut Rng) -> bool) {
    let seeds = std::env::var("JSON_SEEDS").map_or(20_000, |seeds| seeds.parse().unwrap());
    let yes = (0..seeds).filter(|&seed| case(&mut Rng::with_seed(seed))).count() as u64;
    println!("{sides}: {yes} and {}", seeds - yes);
    assert!(yes.min(seeds - yes) >= seeds / 20);
}

fn document(rng: &mut Rng) -> String {
    texts::document(&mut rng.fork(), &mut rng.fork())
}

/// A valid text, as we read it and as the reference does.
fn both(text: &str) -> (Canonical<'_>, Value) {
    let ours = Canonical::parse(text).unwrap_or_else(|problem| panic!("{text} {problem}"));
    (ours, reference::parse(text, limits::JSON_DEPTH).expect(text))
}

#[test]
fn the_same_texts_are_accepted_and_get_the_same_spelling() {
    for_each_seed("accepted and rejected", |rng| {
        let text = document(rng);
        let text = if rng.usize(..4) == 0 { text } else { texts::damaged(text, rng) };
        let depth = if rng.usize(..4) == 0 { rng.usize(..6) } else { limits::JSON_DEPTH };
        let ours = Canonical::parse_within(&text, depth).ok().map(|it| Json::from(it).0);
        assert_eq!(ours, reference::parse(&text, depth).map(|it| reference::write(&it)), "{text}");
        ours.is_some_and(|ours| {
            assert!(ours.len() <= text.len(), "{text}");
            assert_eq!(Canonical::parse(&ours).unwrap().as_bytes(), ours.as_bytes(), "{text}");
            true
        })
    });
}

#[test]
fn documents_are_equal_if_their_values_are() {
    for_each_seed("equal and different", |rng| {
        let shape = rng.fork();
        let [a, b] = [(); 2].map(|()| texts::document(&mut shape.clone(), &mut rng.fork()));
        let near = texts::damaged(b.clone(), rng);
        let b = if reference::parse(&near, limits::JSON_DEPTH).is_some() { near } else { b };
        let ((our_a, their_a), (our_b, their_b)) = (both(&a), both(&b));
        assert_eq!(our_a == our_b, their_a == their_b, "{a} and {b}");
        our_a == our_b
    });
}

#[test]
fn a_series_of_patches_has_the_same_result() {
    for_each_seed("objects and other results", |rng| {
        let text = document(rng);
        let (mut ours, mut theirs) = both(&text);
        for _ in 0..3 {
            let text = document(rng);
            let (our_patch, their_patch) = both(&text);
            let merged = ours.merge(&our_patch);
            theirs = reference::merge(theirs, &their_patch);
            assert_eq!(
                merged.as_bytes(),
                reference::write(&theirs).as_bytes(),
                "{ours:?} and {text}"
            );
            assert!(merged.as_bytes().len() <= ours.as_bytes().len() + our_patch.as_bytes().len());
            ours = merged;
        }
        ours.is_object()
    });
}

#[test]
fn a_filter_matches_the_same_documents() {
    for_each_seed("matched and not", |rng| {
        let (text, other) = (document(rng), document(rng));
        let (our_document, their_document) = both(&text);
        // Most random filters match nothing, so this one keeps some of the document's own members.
        let mut filter = both(&other).1;
        if let (Value::Object(filter), Value::Object(members)) = (&mut filter, &their_document) {
            filter.retain(|_, _| rng.usize(..4) == 0);
            filter.extend(members.clone().into_iter().filter(|_| rng.bool()));
        }
        let written = reference::write(&filter);
        let ours = Filter::new(&both(&written).0).map(|filter| filter.matches(&our_document));
        assert_eq!(ours, reference::matches(&filter, &their_document), "{written} on {text}");
        ours == Some(true)
    });
}
