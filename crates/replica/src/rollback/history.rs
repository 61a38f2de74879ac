//! An outline of the history that a replica knows to be replicated, by which two can see that theirs differ.
//!
//! A majority of old disks uses terms that the true history has too, but with other leaders, and often at other
//! indexes. The outlines do not show which history is the true one, only which has served since they parted.
//!
//! Checkpoints have the whole outline, so it travels with a copy of the table. Frames and messages have
//! an excerpt: the latest terms, and those that the receiver needs to judge its own history by.

use std::{cmp::Reverse, ops::Range};

use ledgerline_model::Term;
use serde::{Deserialize, Serialize};

use crate::basics::Position;
use crate::rollback::content::Tag;
use crate::rollback::samples::Samples;

/// How many terms an outline has (guessed). Each takes about 12 bytes of a checkpoint.
const TERMS: usize = 1_024;
/// How many of the latest are in every excerpt.
const LATEST_TERMS: usize = 8;
/// A decision group's replica that is vouched for skips so many terms. Two vouches should not reach the same one.
pub const LEAPS: Range<u64> = 2_000..4_000;
/// What is left of a leap, at least, to those that have missed it and hold elections of their own.
const LEAST_LEAP: u64 = 1_500;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// In the order of the log.
    spans: Vec<Span>,
    /// In an excerpt: the index before which the whole outline has dropped its terms.
    dropped_before: u64,
    pub samples: Samples,
    /// The index up to which the group is known to have served.
    served: u64,
    /// The latest era of the [`Marks`](crate::rollback::marks::Marks) in which this history is known to be the group's.
    pub era: u64,
    /// It has served from a fork. Only an operator can choose between the two histories.
    pub is_forked: bool,
}

/// Replicated entries of one term. The term may have more, which a hollow replica has skipped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    term: u64,
    /// Unknown until the term has a second entry.
    tag: Option<Tag>,
    first: u64,
    last: u64,
}

/// The indexes at which another replica must show its history, for this one to be compared with it.
#[derive(Clone, Copy, Default)]
pub struct Reach([u64; 3]);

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

impl Reach {
    /// The last index that it knows to be replicated.
    pub fn end(self) -> u64 {
        self.0[2]
    }
}

impl Span {
    /// An index by which two histories that have these must have parted, if there is one.
    fn parting_from(&self, other: &Self) -> Option<u64> {
        let (earlier, later) = if self.term < other.term { (self, other) } else { (other, self) };
        match self.term == other.term {
            true => (self.tag? != other.tag?).then(|| self.first.min(other.first)),
            false => (earlier.last >= later.first).then_some(later.first),
        }
    }
}

impl History {
    /// Entries may come again, after a restart, or late, when a hollow replica closes its gap.
    pub fn note(&mut self, Position { term, index }: Position, tag: Option<Tag>, is_in_use: bool) {
        self.add(Span { term, tag, first: index, last: index });
        if is_in_use {
            self.served = self.served.max(index);
        }
    }

    /// From an entry that may not be replicated. It shows who led that term all the same.
    pub fn note_leader(&mut self, term: u64, tag: Option<Tag>) {
        if let Some(span) = self.spans.last_mut().filter(|it| it.term == term) {
            span.tag = span.tag.or(tag);
        }
    }

    pub fn note_in_use(&mut self) {
        self.served = self.end();
    }

    /// For a checkpoint at this index.
    pub fn through(&self, index: u64) -> Vec<Span> {
        let spans = self.spans.iter().filter(|it| it.first <= index);
        spans.map(|it| Span { last: it.last.min(index), ..*it }).collect()
    }

    /// The table is now a checkpoint's, which came with this outline.
    pub fn adopt(&mut self, spans: &[Span]) {
        let end = spans.last().map_or(0, |it| it.last);
        let own = std::mem::replace(&mut self.spans, spans.to_vec());
        own.into_iter().filter(|it| it.last > end).for_each(|it| self.add(it));
    }

    /// What followed this index is given up for empty entries of a new term.
    pub fn replace_after(&mut self, index: u64, end: Position) {
        (self.spans, self.samples) = (self.through(index), self.samples.through(index));
        self.add(Span { term: end.term, tag: None, first: index + 1, last: end.index });
        // It has the last table, so it must not give way to the longer logs of those that have none.
        self.note_in_use();
    }

    pub fn thin_samples(&mut self, marks: &[(u64, bool)]) {
        self.samples.thin(self.last_tagged(u64::MAX), marks);
    }

    pub fn reach(&self) -> Reach {
        Reach([self.last_tagged(self.served), self.last_tagged(u64::MAX), self.end()])
    }

    /// What a replica of that reach needs, to come to the same answer as from the whole outline.
    pub fn excerpt(&self, theirs: Reach) -> Self {
        let (older, latest) = self.spans.split_at(self.spans.len().saturating_sub(LATEST_TERMS));
        // An entry that begins its term has no tag, so the one before it must show where that term began.
        let before = theirs.0.map(|index| index.saturating_sub(1));
        let mut wanted = [self.reach().0, theirs.0, before];
        wanted.as_flattened_mut().sort_unstable();
        let at = |&index: &u64| older.get(older.partition_point(|it| it.last < index));
        let found = wanted.as_flattened().iter().filter_map(at);
        let mut spans = Vec::from_iter(found.chain(latest).copied());
        spans.dedup_by_key(|it| it.term);
        let samples = self.samples.excerpt(self.last_tagged(u64::MAX), theirs.0[1]);
        let dropped_before = if self.spans.len() < TERMS { 0 } else { self.spans[0].first };
        Self { spans, dropped_before, samples, ..*self }
    }

    /// Whether it has had a founder since that term, and before the next age. That one has overruled the term's history.
    pub fn was_refounded_in_the_age_of(&self, term: u64) -> bool {
        let mut terms = self.spans.iter().map(|it| Term(it.term));
        terms.any(|it| it.era() > Term(term).era() && it.age() == Term(term).age())
    }

    /// Whether only an operator's word puts it in a later era than the other, which has served further.
    pub fn is_only_vouched_for_against(&self, other: &Self) -> bool {
        self.era > Term(self.era).era().0
            && self.served < other.served
            && !self.was_refounded_in_the_age_of(other.era)
    }

    pub fn served_index(&self) -> u64 {
        self.served
    }

    pub fn has_served_in(&self, term: u64) -> bool {
        self.first_from(term).is_some_and(|it| it.first <= self.served)
    }

    /// Nothing is known of the terms before its first.
    pub fn lacks_term(&self, term: u64) -> bool {
        self.spans.first().is_some_and(|it| it.term < term)
            && self.first_from(term).is_none_or(|it| it.term != term)
    }

    /// Whether it lacks that term, which is a leap beyond its end, or beyond where it has leapt from itself.
    pub fn has_missed_a_vouch(&self, served: u64) -> bool {
        let terms = self.spans.iter().map(|it| it.term);
        let mut steps = terms.clone().zip(terms.skip(1).chain([served]));
        self.lacks_term(served) && steps.any(|(from, to)| to.min(served) >= from + LEAST_LEAP)
    }

    /// Whether an entry of another term was replicated at this one's index.
    pub fn rules_out(&self, Position { term, index }: Position) -> bool {
        let span = self.spans.get(self.spans.partition_point(|it| it.last < index));
        span.is_some_and(|it| it.first <= index && it.term != term)
    }

    /// A later term that had begun by this entry's index.
    pub fn replacing(&self, entry: Position) -> Option<u64> {
        self.first_from(entry.term.saturating_add(1))
            .filter(|it| it.first <= entry.index)
            .map(|it| it.term)
    }

    /// Each of two replicas comes to the opposite answer. But if a hollow one has skipped the entries
    /// that would decide, neither gives way until it has those.
    pub fn fork_with(&self, theirs: &Self) -> Option<Fork> {
        let mine = self.excerpt(theirs.reach());
        let pairs = mine.spans.iter().flat_map(|a| theirs.spans.iter().map(move |b| (a, b)));
        // They may have parted earlier than shows, but not before a tagged entry that both have.
        let same =
            pairs.clone().filter(|(a, b)| a.tag.is_some() && (a.term, a.tag) == (b.term, b.tag));
        let shared = same.map(|(a, b)| a.last.min(b.last)).max().unwrap_or(0);
        // Unless its leader was resumed from a snapshot. Then, or if the terms are gone, there is no telling who has served.
        let dropped_before = mine.dropped_before.max(theirs.dropped_before);
        let differing = self.samples.parting_from(&theirs.samples);
        let is_undecidable = differing.is_some_and(|it| it <= shared || it < dropped_before);
        if is_undecidable {
            return Some(Fork::Both { is_early: false });
        }
        let partings = pairs.filter_map(|(a, b)| Some((a.parting_from(b)?, a, b)));
        let (parted, own, other) = partings.min_by_key(|(at, a, b)| (*at, a.term.max(b.term)))?;
        if self.served.min(theirs.served) >= parted {
            return Some(Fork::Both { is_early: own.term > other.term });
        }
        let rank = |of: &Self, span: &Span| (of.served, Reverse(span.term), span.tag);
        let gives_way =
            self.last_tagged(self.served) <= shared && rank(self, own) < rank(theirs, other);
        Some(if gives_way { Fork::Mine } else { Fork::Theirs })
    }

    fn end(&self) -> u64 {
        self.spans.last().map_or(0, |it| it.last)
    }

    /// The last entry up to this index that is not the first of its term.
    fn last_tagged(&self, index: u64) -> u64 {
        let span = self.spans.iter().rfind(|it| it.first < it.last.min(index));
        span.map_or(0, |it| it.last.min(index))
    }

    /// The first of that term or a later one.
    fn first_from(&self, term: u64) -> Option<&Span> {
        self.spans.get(self.spans.partition_point(|it| it.term < term))
    }

    fn add(&mut self, span: Span) {
        let at = self.spans.partition_point(|it| it.term < span.term);
        match self.spans.get_mut(at).filter(|it| it.term == span.term) {
            Some(it) => {
                (it.first, it.last) = (it.first.min(span.first), it.last.max(span.last));
                it.tag = it.tag.or(span.tag);
            }
            None => self.spans.insert(at, span),
        }
        self.spans.drain(..self.spans.len().saturating_sub(TERMS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The term of each entry, of which it has missed those marked 0.
    fn history(terms: &[u64], served: u64) -> History {
        let mut history = History::default();
        for (index, &term) in (1..).zip(terms).filter(|it| *it.1 > 0) {
            history.note(Position { term, index }, Some(Tag::default()), term <= served);
        }
        history
    }

    fn verdicts(one: &History, other: &History) -> [Option<Fork>; 2] {
        [(one, other), (other, one)].map(|(to, from)| to.fork_with(&from.excerpt(to.reach())))
    }

    #[test]
    fn a_vouch_is_missed_whether_or_not_the_log_has_one_of_its_own() {
        let missed = |terms: &[u64], served| history(terms, 0).has_missed_a_vouch(served);
        assert!(missed(&[1, 2], 2_500) && missed(&[1, 2_400], 2_500) && missed(&[1, 2_600], 2_500));
        assert!(!missed(&[1, 2_500, 2_501], 2_500) && !missed(&[1, 2_500], 0) && !missed(&[1], 9));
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

    /// Adds so many terms of two entries each, whose leaders no other `seed` has.
    fn go_on(history: &History, seed: u64, terms: u64, is_in_use: bool) -> History {
        let (mut history, end) = (history.clone(), *history.spans.last().unwrap());
        for step in 0..2 * terms {
            let (term, index) = (end.term + 1 + step / 2, end.last + 1 + step);
            history.note(
                Position { term, index },
                (step % 2 == 1).then(|| Tag::new(crate::basics::Member(0), seed, term)),
                is_in_use,
            );
        }
        history
    }

    #[test]
    fn the_same_terms_with_other_leaders_are_a_fork_however_far_each_history_has_gone() {
        let backup = go_on(&history(&[1], 1), 0, 20, true);
        for (mine, theirs) in [1, 2, 40, 500].into_iter().flat_map(|it| [(it, 1), (it, 40)]) {
            let newer = go_on(&backup, 1, theirs, true);
            let [idle, served] = [false, true].map(|it| go_on(&backup, 2, mine, it));
            assert_eq!(verdicts(&idle, &newer), [Some(Fork::Mine), Some(Fork::Theirs)]);
            let both = [false; 2].map(|is_early| Some(Fork::Both { is_early }));
            assert_eq!(verdicts(&served, &newer), both);
            let one_gives_way = verdicts(&idle, &go_on(&backup, 1, theirs, false));
            assert!(
                [Fork::Mine, Fork::Theirs].map(Some).iter().all(|it| one_gives_way.contains(it))
            );
            assert_eq!(verdicts(&served, &backup), [None, None]);
        }
    }

    #[test]
    fn a_fork_from_before_the_outline_begins_is_seen_by_its_samples() {
        let backup = go_on(&history(&[1], 1), 0, 20, true);
        let [newer, old] = [(1, 2), (2, 2 * TERMS as u64)].map(|(seed, terms)| {
            let mut history = go_on(&backup, seed, terms, true);
            for index in (backup.end() + 2..=history.end()).step_by(2) {
                history.samples.note(index, seed as u32);
            }
            history.thin_samples(&[(backup.end(), true)]);
            history
        });
        let both = [false; 2].map(|is_early| Some(Fork::Both { is_early }));
        assert_eq!(verdicts(&old, &newer), both);
        assert_eq!(verdicts(&old, &backup), [None, None]);
    }

    #[test]
    fn a_checkpoint_and_an_excerpt_make_the_whole_outline_again() {
        let whole = go_on(&history(&[1], 1), 0, 40, true);
        let mut recovered = whole.excerpt(Reach::default());
        recovered.adopt(&whole.through(70));
        assert_eq!(format!("{recovered:?}"), format!("{whole:?}"));
    }

    #[test]
    fn nothing_is_given_up_on_the_word_of_one_that_has_skipped_where_they_parted() {
        let (old, hollow) = (history(&[1, 2, 2, 5], 2), history(&[1, 0, 0, 0, 3], 3));
        assert_eq!(verdicts(&old, &hollow), [Some(Fork::Theirs), Some(Fork::Theirs)]);
    }

    #[test]
    fn empty_terms_neither_make_a_fork_nor_hide_one() {
        let idle = |mut history: History| {
            let end = *history.spans.last().unwrap();
            for step in 1..=40 {
                history.note(
                    Position { term: end.term + step, index: end.last + step },
                    None,
                    true,
                );
            }
            history
        };
        let [one, other] = [1, 2].map(|seed| idle(go_on(&history(&[1], 1), seed, 1, true)));
        assert_eq!(
            verdicts(&one, &other),
            [false; 2].map(|is_early| Some(Fork::Both { is_early }))
        );
        let mut first_only = history(&[1], 1);
        first_only.note(Position { term: 2, index: 2 }, None, true);
        assert_eq!(verdicts(&one, &first_only), [None, None]);
    }

    /// The term and tag of each entry.
    type Log = Vec<(u64, Option<Tag>)>;

    /// Every way to add up to four entries, with and without more empty terms than an excerpt has. Only
    /// the `first` history goes on in the term of the backup.
    fn continuations(backup: &Log, is_first: bool) -> Vec<Log> {
        let mut logs = vec![backup.clone()];
        let mut next = 0;
        while let Some(log) = logs.get(next).filter(|it| it.len() < backup.len() + 4).cloned() {
            let term = log.last().unwrap().0;
            let seed = u64::from(term > backup[0].0 && !is_first);
            let same = (is_first || log != *backup)
                .then(|| (term, Some(Tag::new(crate::basics::Member(0), seed, term))));
            let entries = [(term + 1, None), (term + 2, None)].into_iter().chain(same);
            logs.extend(entries.map(|it| [&log[..], &[it]].concat()));
            next += 1;
        }
        let idle = |log: &Log| {
            let terms = (1..=LATEST_TERMS as u64 + 1).map(|it| (log.last().unwrap().0 + it, None));
            log.iter().copied().chain(terms).collect()
        };
        Vec::from_iter(logs.iter().flat_map(|it| [it.clone(), idle(it)]))
    }

    #[test]
    fn excerpts_show_every_small_fork_and_nothing_that_was_served_is_given_up() {
        let backup = vec![(1, None), (1, Some(Tag::new(crate::basics::Member(0), 0, 1)))];
        let [firsts, seconds] = [true, false].map(|is_first| {
            let logs = continuations(&backup, is_first).into_iter();
            Vec::from_iter(logs.flat_map(|log| [(log.clone(), 2), (log, usize::MAX)]).map(
                |(log, served)| {
                    let mut terms = History::default();
                    for (index, &(term, tag)) in (1..).zip(&log) {
                        terms.note(Position { term, index }, tag, index as usize <= served);
                    }
                    (log, served, terms)
                },
            ))
        });
        for (one, other) in firsts.iter().flat_map(|a| seconds.iter().map(move |b| (a, b))) {
            let mut both = one.0.iter().zip(&other.0);
            let shared = both.clone().take_while(|(a, b)| a == b).count();
            let is_fork = shared < one.0.len().min(other.0.len());
            let has_own =
                |log: &Log, served| log.iter().take(served).skip(shared).any(|it| it.1.is_some());
            let verdicts = verdicts(&one.2, &other.2);
            let is_right = match &verdicts {
                // Empty entries may differ unseen, as long as the logs meet again.
                [None, None] => {
                    both.clone().all(|(a, b)| a.1 == b.1)
                        && both.next_back().is_some_and(|(a, b)| a == b)
                }
                [Some(Fork::Mine), Some(Fork::Theirs)] => is_fork && !has_own(&one.0, one.1),
                [Some(Fork::Theirs), Some(Fork::Mine)] => is_fork && !has_own(&other.0, other.1),
                [Some(Fork::Both { .. }), Some(Fork::Both { .. })] => {
                    is_fork && one.1.min(other.1) > 2
                }
                _ => false,
            };
            assert!(is_right, "{verdicts:?} for {:?} and {:?}", one.2, other.2);
        }
    }
}
