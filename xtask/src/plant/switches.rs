//! Puts many mistakes into one build, since a build costs far more than a test.
//!
//! A function that a mistake changes gets a first line like this, and is otherwise left as it is:
//!
//! ```text
//! if /* the environment names this mistake */ { return { /* the whole changed body */ }; }
//! ```

use std::{collections::BTreeMap, ops::Range, path::Path};

use anyhow::{Context, Result};
use syn::visit::Visit;

use super::catcher::Catcher;
use super::mistake::{Files, Mistake, text_of};
use super::scratch::SWITCH;

pub struct Shared<'a> {
    pub mistakes: Vec<&'a Mistake>,
    pub files: Files,
}

/// Also returns the mistakes that need a build of their own.
pub fn share<'a>(
    root: &Path,
    base: &Files,
    all: &'a [Mistake],
) -> Result<(Shared<'a>, Vec<&'a Mistake>)> {
    let (mut mistakes, mut alone, mut sources) = (Vec::new(), Vec::new(), BTreeMap::new());
    for mistake in all {
        let mut changed = Vec::new();
        for (file, text) in &mistake.files {
            if !sources.contains_key(file) {
                sources.insert(file, Source::parse(text_of(file, base, root)?)?);
            }
            changed.push((file, Source::parse(text.clone()).context(mistake.name.clone())?));
        }
        let is_simulated = !matches!(mistake.caught_by, Catcher::Saved(_));
        if is_simulated && changed.iter().all(|(file, it)| it.outline() == sources[file].outline())
        {
            for (file, it) in &changed {
                sources.entry(file).and_modify(|source| source.add_switches(&mistake.name, it));
            }
            mistakes.push(mistake);
        } else {
            alone.push(mistake);
        }
    }
    let files = sources.into_iter().map(|(file, it)| (file.clone(), it.with_switches())).collect();
    Ok((Shared { mistakes, files }, alone))
}

struct Source {
    text: String,
    /// Of the functions that can take a switch, in their order. None is within another.
    bodies: Vec<Body>,
}

struct Body {
    /// With its braces.
    place: Range<usize>,
    switches: String,
}

impl Source {
    fn parse(text: String) -> Result<Self> {
        let file = syn::parse_file(&text)?;
        let mut source = Self { text, bodies: Vec::new() };
        source.visit_file(&file);
        Ok(source)
    }

    /// What no switch can change: all but the bodies.
    fn outline(&self) -> String {
        let mut text = self.text.clone();
        self.bodies.iter().rev().for_each(|body| text.replace_range(body.place.clone(), "{}"));
        text
    }

    /// `changed` has the same outline.
    fn add_switches(&mut self, mistake: &str, changed: &Self) {
        for (body, other) in self.bodies.iter_mut().zip(&changed.bodies) {
            let other = &changed.text[other.place.clone()];
            if *other != self.text[body.place.clone()] {
                body.switches += &format!(
                    "{{ static IS_PLANTED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| \
                     std::env::var({SWITCH:?}).is_ok_and(|it| it == {mistake:?})); \
                     if *IS_PLANTED {{ return {other}; }} }}"
                );
            }
        }
    }

    fn with_switches(mut self) -> String {
        for body in self.bodies.iter().rev() {
            self.text.insert_str(body.place.start + 1, &body.switches);
        }
        self.text
    }

    /// A `const fn` cannot read a switch, and two bodies would give an `impl Trait` two types.
    fn note(&mut self, signature: &syn::Signature, body: &syn::Block) {
        let place = body.brace_token.span.join().byte_range();
        let result = &self.text[signature.paren_token.span.close().byte_range().end..place.start];
        if signature.constness.is_none() && !result.contains("impl ") {
            self.bodies.push(Body { place, switches: String::new() });
        }
    }
}

impl Visit<'_> for Source {
    fn visit_item_fn(&mut self, function: &syn::ItemFn) {
        self.note(&function.sig, &function.block);
    }

    fn visit_impl_item_fn(&mut self, function: &syn::ImplItemFn) {
        self.note(&function.sig, &function.block);
    }
}

#[test]
fn only_a_change_within_an_ordinary_body_gets_a_switch() -> Result<()> {
    let text = "const A: u8 = 1; fn é() -> u8 { 2 } fn c() -> impl Copy { 3 } \
                impl D { const fn e() -> u8 { 4 } fn f(_: impl Copy) -> u8 { 5 } }";
    for (digit, can_switch) in [("1", false), ("2", true), ("3", false), ("4", false), ("5", true)]
    {
        let mut source = Source::parse(text.into())?;
        let changed = Source::parse(text.replace(digit, "77"))?;
        assert_eq!(source.outline() == changed.outline(), can_switch, "{digit}");
        if can_switch {
            source.add_switches("wrong", &changed);
            let switched = source.with_switches();
            assert_eq!(switched.matches("\"wrong\"").count(), 1);
            assert!(switched.contains(&format!("return {{ 77 }}; }} }} {digit} }}")), "{switched}");
        }
    }
    Ok(())
}
