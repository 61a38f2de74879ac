//! An outline of the history that a replica has applied, by which two replicas can see that theirs differ.
//!
//! A majority of old disks uses terms that the true history has too, but begins or ends them at other
//! indexes. No single entry shows that. Nor do the outlines show which history is the true one, only which
//! has served since they parted.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Position;

/// How many terms back a replica can see a fork (guessed). Each frame and message has them.
const TERMS: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    spans: VecDeque<Span>,
    /// The index up to which the group is known to have served.
    served: u64,
    /// The latest era of the [`Marks`](crate::marks::Marks) in which this history is known to be the group's.
    pub era: u64,
    /// It has served from a fork. Only an operator can choose between the two histories.
    pub is_forked: bool,
}

/// Entries of one term that the replica has applied. The term may have more, which came in a copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    term: u64,
    first: u64,
    last: u64,
}

/// Which of two histories must give way.
#[derive(Debug, PartialEq, Eq)]
pub enum Fork {
    Mine,
    Theirs,
    /// Each has served. Mine is the likelier to be from old disks if it `is_early`.
    Both {
        is_early: bool,
    },
}

impl Terms {
    pub fn note_applied(&mut self, Position { term, index }: Position, is_in_use: bool) {
        match self.spans.back_mut() {
            // After a restart it applies some entries again.
            Some(span) if span.term >= term => span.last = span.last.max(index),
            _ => self.spans.push_back(Span { term, first: index, last: index }),
        }
        self.spans.drain(..self.spans.len().saturating_sub(TERMS));
        if is_in_use {
            self.served = self.served.max(index);
        }
    }

    pub fn note_in_use(&mut self) {
        self.served = self.spans.back().map_or(0, |span| span.last);
    }

    pub fn has_served_in(&self, term: u64) -> bool {
        self.spans.iter().any(|it| it.term >= term && it.first <= self.served)
    }

    /// A later term that had begun by this entry's index.
    pub fn replacing(&self, entry: Position) -> Option<u64> {
        self.spans
            .iter()
            .find(|it| it.term > entry.term && it.first <= entry.index)
            .map(|it| it.term)
    }

    /// Each of two replicas comes to the opposite answer.
    pub fn fork_with(&self, theirs: &Self) -> Option<Fork> {
        let (mine, other) = (self.too_early_for(theirs), theirs.too_early_for(self));
        let parted = mine.into_iter().chain(other).min()?;
        let is_early = mine == Some(parted);
        Some(match (self.served >= parted, theirs.served >= parted) {
            (true, true) => Fork::Both { is_early },
            (false, true) => Fork::Mine,
            // They may have parted earlier than shows.
            (false, false) if (self.served, !is_early) < (theirs.served, is_early) => Fork::Mine,
            _ => Fork::Theirs,
        })
    }

    /// The first index at which it began a term while the other history had an earlier one.
    fn too_early_for(&self, other: &Self) -> Option<u64> {
        let is_early = |mine: &&Span| {
            other.spans.iter().any(|it| it.term < mine.term && it.last >= mine.first)
        };
        self.spans.iter().find(is_early).map(|it| it.first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The term of each entry, of which it has missed those marked 0.
    fn history(terms: &[u64], served: u64) -> Terms {
        let mut history = Terms::default();
        for (index, &term) in (1..).zip(terms).filter(|it| *it.1 > 0) {
            history.note_applied(Position { term, index }, term <= served);
        }
        history
    }

    fn verdicts(one: &Terms, other: &Terms) -> [Option<Fork>; 2] {
        [one.fork_with(other), other.fork_with(one)]
    }

    #[test]
    fn parts_of_one_history_do_not_differ() {
        let whole = history(&[1, 1, 2, 2, 2, 4], 4);
        for part in [&[][..], &[1, 1, 2], &[1, 0, 0, 0, 2, 4], &[0, 0, 0, 0, 0, 4]] {
            assert_eq!(verdicts(&whole, &history(part, 0)), [None, None], "{part:?}");
        }
    }

    #[test]
    fn the_history_that_has_not_served_gives_way_whichever_began_a_term_first() {
        let newer = history(&[1, 1, 2, 3, 3], 3);
        for old in [&[1, 2, 2, 2][..], &[1, 1, 3], &[1, 1, 2, 2]] {
            let verdicts = verdicts(&history(old, 1), &newer);
            assert_eq!(verdicts, [Some(Fork::Mine), Some(Fork::Theirs)], "{old:?}");
        }
    }

    #[test]
    fn if_neither_has_served_since_they_are_seen_to_part_the_one_that_served_longer_is_kept() {
        let (old, newer) = (history(&[1, 2, 2, 2], 1), history(&[1, 2, 2, 3], 2));
        assert_eq!(verdicts(&old, &newer), [Some(Fork::Mine), Some(Fork::Theirs)]);
    }

    #[test]
    fn two_that_have_both_served_both_find_out() {
        let (old, newer) = (history(&[1, 2, 2, 2, 2], 2), history(&[1, 1, 2, 3], 3));
        assert_eq!(
            verdicts(&old, &newer),
            [true, false].map(|is_early| Some(Fork::Both { is_early }))
        );
    }
}
