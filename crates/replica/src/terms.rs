//! An outline of the history that a replica has applied, by which two replicas can see that theirs differ.
//!
//! A majority of old disks begins a term too early, at an index where the true history goes on in an earlier
//! one. The true history may have used that term too, further on. So no single entry shows the fork.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Position;

/// How many terms back a replica can see a fork (guessed). Each frame and message has them.
const TERMS: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    spans: VecDeque<Span>,
    /// The latest of them in which the group is known to have served.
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
    /// From this term on.
    Mine(u64),
    Theirs,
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
            self.served = self.served.max(term);
        }
    }

    pub fn note_in_use(&mut self) {
        self.served = self.spans.back().map_or(0, |last| last.term);
    }

    pub fn has_served_in(&self, term: u64) -> bool {
        self.served >= term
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
        let first = |it: Option<(Span, Span)>| it.map_or(u64::MAX, |(early, _)| early.first);
        let is_mine = first(mine) < first(other);
        let (early, overtaken) = if is_mine { mine } else { other }?;
        let (hasty, steady) = if is_mine { (self, theirs) } else { (theirs, self) };
        // If both began a term at that index, then either may be the one from old disks.
        let is_reversed = early.first == overtaken.first
            && hasty.has_served_in(early.term)
            && !steady.has_served_in(overtaken.term);
        Some(match (is_mine, is_reversed) {
            (true, false) => Fork::Mine(early.term),
            (false, true) => Fork::Mine(overtaken.term),
            _ => Fork::Theirs,
        })
    }

    /// The first of its terms that began where the other history had an earlier one, and that one.
    fn too_early_for(&self, other: &Self) -> Option<(Span, Span)> {
        self.spans.iter().find_map(|&mine| {
            let overtaken = other.spans.iter().find(|it| it.last >= mine.first)?;
            (overtaken.term < mine.term).then_some((mine, *overtaken))
        })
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
    fn the_history_that_first_began_a_term_too_early_gives_way_though_the_other_has_it_too() {
        let (old, newer) = (history(&[1, 2, 2, 2, 2], 2), history(&[1, 1, 2, 3], 3));
        assert_eq!(verdicts(&old, &newer), [Some(Fork::Mine(2)), Some(Fork::Theirs)]);
    }

    #[test]
    fn of_two_that_began_a_term_at_one_index_the_one_that_has_served_is_kept() {
        let (old, newer) = (history(&[1, 2], 1), history(&[1, 3], 3));
        assert_eq!(verdicts(&old, &newer), [Some(Fork::Mine(2)), Some(Fork::Theirs)]);
    }
}
