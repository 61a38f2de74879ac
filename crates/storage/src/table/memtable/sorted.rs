//! All the rows of a buffer in order of key, and each key's newest first.
//!
//! A buffer is larger than the CPU's caches, so the time goes with how often each row is fetched. One pass in order
//! deals the rows into *piles*, by their family's first byte. Each pile, and then each family's keys, are sorted only when
//! the reader comes to them, and are read while they are warm.

use std::{cmp::Reverse, iter};

use super::super::family_of;
use super::buffer::{self, LOOK_AHEAD, Offset, Row};
use crate::yielding;

/// What a pass over a row counts for, in bytes that could be flushed meanwhile.
const PASS_BYTES: usize = 8;

pub struct Sorted<'a> {
    buffer: &'a [u8],
    /// The families that the reader has yet to come to, and their rows, oldest first. The next pile is last.
    piles: Vec<Vec<(u64, Offset)>>,
    /// What is left of the present pile. The next family is last.
    later: Vec<(u64, Offset)>,
    /// The rows of a few whole families. The next is last.
    near: Vec<(Reverse<Abbreviation>, Offset)>,
}

/// A key's first bytes beyond what its family's keys share, padded with zeros, and then how many there are.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Abbreviation([u64; 2]);

impl Abbreviation {
    const BYTES: usize = 15;

    fn of(rest: &[u8]) -> Self {
        let kept = &rest[..rest.len().min(Self::BYTES)];
        let mut all = [0; Self::BYTES + 1];
        all[..kept.len()].copy_from_slice(kept);
        let all = u128::from_be_bytes(all) | rest.len().min(Self::BYTES + 1) as u128;
        Self([(all >> 64) as u64, all as u64])
    }

    fn is_whole(self) -> bool {
        usize::from(self.0[1] as u8) <= Self::BYTES
    }
}

impl<'a> Sorted<'a> {
    /// This takes as long as the buffer is large, so it is for jobs.
    pub fn new(buffer: &'a [u8]) -> Self {
        let rows = iter::successors(buffer::step(buffer, 0), |it| buffer::step(buffer, it.1));
        let mut piles = vec![Vec::new(); 256];
        for (at, _) in rows {
            let family = family_of(buffer::row(buffer, at).0);
            piles[usize::from(!family.to_be_bytes()[0])].push((family, at));
            yielding::after(PASS_BYTES);
        }
        piles.retain(|pile| !pile.is_empty());
        let mut sorted = Self { buffer, piles, later: Vec::new(), near: Vec::new() };
        sorted.sort_next_families();
        sorted
    }

    pub fn row(&self) -> Option<Row<'a>> {
        self.near.last().map(|&(_, at)| buffer::row(self.buffer, at))
    }

    pub fn advance(&mut self) {
        self.near.pop();
        if self.near.is_empty() {
            self.sort_next_families();
        }
    }

    fn sort_next_families(&mut self) {
        let Self { buffer, piles, later, near } = self;
        if later.is_empty() {
            *later = piles.pop().unwrap_or_default();
            // Stable, because a family's rows often come nearly in order, which makes their own sort quick.
            later.sort_by_key(|&(family, _)| Reverse(family));
        }
        let key = |at: Offset| {
            yielding::after(PASS_BYTES);
            buffer::row(buffer, at).0
        };
        let Some(&(last, _)) = later.get(later.len().saturating_sub(LOOK_AHEAD)) else { return };
        let start = later.iter().rposition(|it| it.0 > last).map_or(0, |before| before + 1);
        buffer::touch(buffer, later[start..].iter().map(|it| it.1));
        for family in later[start..].chunk_by(|a, b| a.0 == b.0) {
            if let [(_, only)] = *family {
                near.push((Reverse::default(), only));
                continue;
            }
            let shared =
                family.iter().map(|it| key(it.1)).reduce(shared_prefix).map_or(0, <[u8]>::len);
            let first = near.len();
            near.extend(
                family.iter().map(|&(_, at)| (Reverse(Abbreviation::of(&key(at)[shared..])), at)),
            );
            near[first..].sort_by_key(|it| it.0);
            let ties = near[first..].chunk_by_mut(|a, b| a.0 == b.0);
            for tie in ties.filter(|tie| !tie[0].0.0.is_whole()) {
                tie.sort_by_key(|it| Reverse(key(it.1)));
            }
        }
        later.truncate(start);
    }
}

fn shared_prefix<'a>(prefix: &'a [u8], key: &[u8]) -> &'a [u8] {
    if key.starts_with(prefix) {
        return prefix;
    }
    &prefix[..iter::zip(prefix, key).take_while(|(a, b)| a == b).count()]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Few letters and long stretches of one give ties, and keys that differ only by trailing zeros.
    fn key() -> impl Strategy<Value = Vec<u8>> {
        let letters = prop::collection::vec(prop::sample::select(vec![0, 1, 255]), 0..4);
        let stretch = prop::sample::select(vec![0, 13, 14, 30]);
        let pile = prop::sample::select(vec![0, 0, 0, 1, 255]);
        (pile, 0..9u8, stretch, letters).prop_map(|(pile, family, stretch, rest)| {
            [&[pile, 0, 0, 0, 0, 0, 0, family][..], &vec![0; stretch], &rest].concat()
        })
    }

    proptest! {
            #[test]
            fn it_agrees_with_a_plain_sort(keys in prop::collection::vec(key(), 0..200)) {
                let mut rows = Vec::new();
                for (key, age) in keys.iter().zip(0u8..) {
                    buffer::push(&mut rows, key, |value| value.push(age));
                }
                let mut expected = Vec::from_iter(keys.iter().zip((0u8..).map(Reverse)));
                expected.sort();
                let mut sorted = Sorted::new(&rows);
                for (key, Reverse(age)) in expected {
                    let value = [age];
    prop_assert_eq!(sorted.row(), Some((&key[..], &value[..])));
                    sorted.advance();
                }
                prop_assert_eq!(sorted.row(), None);
            }
        }
}
