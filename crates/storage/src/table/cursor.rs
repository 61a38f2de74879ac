//! Several sorted sources, read as one.

use ledgerline_protocol::work;

use super::memtable::{self, Row};
use super::{Bookmark, cost, families::Families, layer, layer::Layer};
use crate::Fault;

/// Rows in order of key, and each key's newest first.
pub struct Cursor<'a> {
    /// Newest first.
    sources: Vec<Source<'a>>,
    /// The sources that have rows left, by their next key and then by age. The first is current.
    order: Vec<usize>,
}

pub(super) enum Source<'a> {
    Indexed(memtable::Rows<'a>),
    Across(Families<'a>),
    Sorted(memtable::Sorted<'a>),
    Layer(layer::Rows<'a>),
}

impl Source<'_> {
    fn row(&self) -> Option<Row<'_>> {
        match self {
            Self::Indexed(rows) => rows.row(),
            Self::Across(rows) => rows.row(),
            Self::Sorted(rows) => rows.row(),
            Self::Layer(rows) => rows.row(),
        }
    }

    fn advance(&mut self) -> Result<(), Fault> {
        match self {
            Self::Indexed(rows) => rows.advance(),
            Self::Across(rows) => rows.step(memtable::Rows::advance),
            Self::Sorted(rows) => rows.advance(),
            Self::Layer(rows) => rows.step(|run| run.advance())?,
        }
        Ok(())
    }

    /// The source must be at `key`.
    fn skip_key(&mut self, key: &[u8]) -> Result<(), Fault> {
        match self {
            Self::Indexed(rows) => rows.skip_key(),
            Self::Across(rows) => rows.step(memtable::Rows::skip_key),
            Self::Sorted(_) => self.skip_values(key, |_| true)?,
            Self::Layer(rows) => rows.step(|run| run.skip_key(key))?,
        }
        Ok(())
    }

    /// The source must be at `key`.
    fn skip_values(&mut self, key: &[u8], skip: impl Fn(&[u8]) -> bool) -> Result<(), Fault> {
        match self {
            Self::Indexed(rows) => rows.skip_values(skip),
            Self::Across(rows) => rows.step(|it| it.skip_values(skip)),
            // Whoever had the rows sorted has paid more than this walk costs.
            Self::Sorted(rows) => {
                while rows.row().is_some_and(|(next, value)| next == key && skip(value)) {
                    rows.advance();
                }
            }
            Self::Layer(rows) => rows.step(|run| run.skip_values(key, skip))?,
        }
        Ok(())
    }
}

impl<'a> Cursor<'a> {
    pub(super) fn new(sources: Vec<Source<'a>>) -> Self {
        let key = |at: &usize| sources[*at].row().map(|(key, _)| key);
        let mut order: Vec<_> = (0..sources.len()).filter(|at| key(at).is_some()).collect();
        order.sort_by_key(key);
        Self { sources, order }
    }

    /// At the beginning of some memtables, given as their logged rows, and of some older layers.
    /// Both are oldest first. The memtables are sorted, so this is for jobs.
    pub(super) fn over(memtables: &[&'a [u8]], layers: &'a [Layer]) -> Result<Self, Fault> {
        let sorted = memtables.iter().rev().map(|rows| Source::Sorted(memtable::Sorted::new(rows)));
        let mut sources: Vec<_> = sorted.collect();
        for layer in layers.iter().rev() {
            sources.extend(layer.all()?.map(Source::Layer));
        }
        Ok(Self::new(sources))
    }

    /// The key and value under the cursor.
    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        self.sources[*self.order.first()?].row()
    }

    /// The compressed block that holds this row and no other, if there is one.
    pub(super) fn own_block(&self) -> Option<&[u8]> {
        match &self.sources[*self.order.first()?] {
            Source::Layer(rows) => rows.own_block(),
            Source::Indexed(_) | Source::Across(_) | Source::Sorted(_) => None,
        }
    }

    /// Moves to this key's next older value, or else to the next key.
    pub fn advance(&mut self) -> Result<(), Fault> {
        if let Some(&current) = self.order.first() {
            self.sources[current].advance()?;
            self.settle();
        }
        Ok(())
    }

    /// Moves past what is left of `key`, however many values that is.
    pub fn skip(&mut self, key: &[u8]) -> Result<(), Fault> {
        while self.row().is_some_and(|(next, _)| next == key) {
            self.sources[self.order[0]].skip_key(key)?;
            self.settle();
        }
        Ok(())
    }

    /// Moves to `key`'s first value for which `skip` is false, or else to the next key. As in
    /// [`Table::values_from`](super::Table::values_from), the values to skip must be the newest.
    pub fn skip_values(&mut self, key: &[u8], skip: impl Fn(&[u8]) -> bool) -> Result<(), Fault> {
        while self.row().is_some_and(|(next, value)| next == key && skip(value)) {
            self.sources[self.order[0]].skip_values(key, &skip)?;
            self.settle();
        }
        Ok(())
    }

    /// For a later [seek](super::Table::seek_within) of `key`. The cursor must be at that key's newest value.
    pub fn into_bookmark(self, key: &[u8]) -> Bookmark {
        let layers = self.sources.into_iter().filter_map(|source| match source {
            Source::Layer(rows) => Some(rows),
            Source::Indexed(_) | Source::Across(_) | Source::Sorted(_) => None,
        });
        Bookmark::new(key, layers.collect())
    }

    /// Puts the current source, which has moved, in its new place.
    fn settle(&mut self) {
        let rank = |at: usize| self.sources[at].row().map(|(key, _)| (key, at));
        let Some(moved) = rank(self.order[0]) else {
            self.order.remove(0);
            return;
        };
        let is_before = |&other: &usize| rank(other) < Some(moved);
        if self.order.get(1).is_some_and(is_before) {
            work::charge(cost::PROBE);
            let passed = 1 + self.order[2..].partition_point(is_before);
            self.order[..=passed].rotate_left(1);
        }
    }
}
