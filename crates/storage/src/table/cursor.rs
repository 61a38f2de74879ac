//! Several sorted sources, read as one.

use super::{memtable, run};
use crate::Fault;

/// Rows in order of key, and each key's newest first.
pub struct Cursor<'a> {
    /// Newest first.
    sources: Vec<Source<'a>>,
    /// The newest of the sources whose next key is lowest.
    current: Option<usize>,
}

pub(super) enum Source<'a> {
    Memory(memtable::Rows<'a>),
    Run(run::Rows<'a>),
}

impl Source<'_> {
    fn row(&self) -> Option<(&[u8], &[u8])> {
        match self {
            Self::Memory(rows) => rows.row(),
            Self::Run(rows) => rows.row(),
        }
    }
}

impl<'a> Cursor<'a> {
    pub(super) fn new(sources: Vec<Source<'a>>) -> Self {
        let mut cursor = Self { sources, current: None };
        cursor.settle();
        cursor
    }

    /// The key and value under the cursor.
    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        self.sources[self.current?].row()
    }

    /// Moves to this key's next older value, or else to the next key.
    pub fn advance(&mut self) -> Result<(), Fault> {
        match self.current.map(|index| &mut self.sources[index]) {
            Some(Source::Memory(rows)) => rows.advance(),
            Some(Source::Run(rows)) => rows.advance()?,
            None => {}
        }
        self.settle();
        Ok(())
    }

    /// Moves past what is left of `key`, however many values that is.
    pub fn skip(&mut self, key: &[u8]) -> Result<(), Fault> {
        for source in &mut self.sources {
            if source.row().is_some_and(|(next, _)| next == key) {
                match source {
                    Source::Memory(rows) => rows.skip_key(key),
                    Source::Run(rows) => rows.skip_key(key)?,
                }
            }
        }
        self.settle();
        Ok(())
    }

    fn settle(&mut self) {
        let keys = self.sources.iter().enumerate().filter_map(|(at, s)| Some((s.row()?.0, at)));
        self.current = keys.min_by_key(|(key, _)| *key).map(|(_, at)| at);
    }
}
