//! One sorted sequence of rows, cut into runs. A flush makes a layer of one run, and a merge makes
//! one of several. All the values that a layer has of a key are in the same run.

use serde::{Deserialize, Serialize};

use super::run::{self, Reader, Run};
use super::{family_of, memtable::Row};
use crate::Fault;

/// What a checkpoint records of a layer. It has the next `runs` of the checkpoint's list of runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerInfo {
    pub(super) runs: usize,
    pub(super) from: Option<Vec<u8>>,
    /// If it is the output of a merge that is under way: how many of the next layers are its inputs, and
    /// how much it may yet add to the table.
    pub(super) merge: Option<(usize, u64)>,
}

#[derive(Default)]
pub struct Layer {
    /// In order of key.
    pub runs: Vec<Reader>,
    /// Keys below this have been merged into another layer, though the first run may still have some.
    pub from: Option<Vec<u8>>,
}

impl Layer {
    pub fn info(&self) -> LayerInfo {
        LayerInfo { runs: self.runs.len(), from: self.from.clone(), merge: None }
    }

    pub fn has_value_log(&self) -> bool {
        self.runs.iter().any(|reader| reader.run.has_value_log())
    }

    /// The same rows, for a job.
    pub fn uncached(&self) -> Self {
        Self { runs: self.runs.iter().map(Reader::uncached).collect(), from: self.from.clone() }
    }

    /// Gives up the keys below `key`, and returns the runs that had no others.
    pub fn drop_below(&mut self, key: &[u8]) -> Vec<Reader> {
        self.from = Some(self.start(key).to_vec());
        let gone = self.runs.len() - self.reaching(key).len();
        self.runs.drain(..gone).collect()
    }

    /// For a job: the run that [`drop_below`](Self::drop_below) would leave first, trimmed to the same key.
    pub fn trimmed_below(&self, key: &[u8]) -> Result<Option<Run>, Fault> {
        let Some(first) = self.reaching(key).first() else { return Ok(None) };
        first.run.trimmed(run::Rows::offset_of(first, key)?)
    }

    /// The rows from `key` on, if the layer may have that key, whose hash is given.
    pub fn find(&self, key: &[u8], hash: u64) -> Result<Option<run::Rows<'_>>, Fault> {
        match self.reaching(key).first() {
            Some(run) if run.may_hold(key, hash)? && self.start(key) == key => {
                run::Rows::seek(run, key).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Whether its filter is in memory, and says that it probably has the key.
    pub fn is_known_to_hold(&self, key: &[u8], hash: u64) -> bool {
        self.reaching(key).first().is_some_and(|run| {
            run.filter_line(hash).is_some()
                && self.start(key) == key
                && matches!(run.may_hold(key, hash), Ok(true))
        })
    }

    /// See [`Reader::filter_line`].
    pub fn filter_line(&self, key: &[u8], hash: u64) -> Option<&u8> {
        self.reaching(key).first()?.filter_line(hash)
    }

    /// The rows from `from` on, if the layer may have more of that family, whose hash is given.
    pub fn scan(&self, from: &[u8], hash: u64) -> Result<Option<Rows<'_>>, Fault> {
        let start = self.start(from);
        // This run ends at or after `start`. So if a later one has the family, this one has it too.
        match self.reaching(start) {
            [run, rest @ ..]
                if family_of(start) == family_of(from) && run.may_hold_family(from, hash)? =>
            {
                Ok(Some(Rows { current: run::Rows::seek(run, start)?, rest }))
            }
            _ => Ok(None),
        }
    }

    /// The same rows without a read, if `place_in` knows where `from` is in the run of that name.
    pub fn return_to(
        &self,
        from: &[u8],
        place_in: impl FnOnce(u64) -> Option<run::Place>,
    ) -> Option<Rows<'_>> {
        let start = self.start(from);
        let (run, rest) = self.reaching(start).split_first()?;
        let current = run::Rows::return_to(run, place_in(run.run.info.name)?);
        // A merge may have taken the rows at that place since.
        current.row().is_some_and(|(key, _)| key >= start).then_some(Rows { current, rest })
    }

    /// The last key before the block that `end` would be in. `hash` is that of its family.
    pub fn step_back(&self, end: &[u8], hash: u64) -> Result<Option<Vec<u8>>, Fault> {
        let (earlier, reaching) = self.runs.split_at(self.runs.len() - self.reaching(end).len());
        let within = match reaching.first() {
            Some(run) if run.may_hold_family(end, hash)? => run::Rows::last_key_before(run, end)?,
            _ => None,
        };
        let key = within.or_else(|| Some(earlier.last()?.run.last_key().to_vec()));
        Ok(key.filter(|key| self.start(key) == key))
    }

    pub fn all(&self) -> Result<Option<Rows<'_>>, Fault> {
        self.onwards(LOWEST_KEY)
    }

    /// The rows from `from` on, of all families.
    pub fn onwards(&self, from: &[u8]) -> Result<Option<Rows<'_>>, Fault> {
        let start = self.start(from);
        let [run, rest @ ..] = self.reaching(start) else { return Ok(None) };
        Ok(Some(Rows { current: run::Rows::seek(run, start)?, rest }))
    }

    /// Where a read from `key` on begins in this layer.
    fn start<'a>(&'a self, key: &'a [u8]) -> &'a [u8] {
        self.from.as_deref().map_or(key, |from| from.max(key))
    }

    /// The runs from the first that has a key at or after `key`.
    fn reaching(&self, key: &[u8]) -> &[Reader] {
        &self.runs[self.runs.partition_point(|reader| reader.ends_before(key))..]
    }
}

const LOWEST_KEY: &[u8] = &[0; 8];

/// A position in a layer.
pub struct Rows<'a> {
    current: run::Rows<'a>,
    rest: &'a [Reader],
}

impl<'a> Rows<'a> {
    pub fn row(&self) -> Option<Row<'_>> {
        self.current.row()
    }

    pub fn leave(self) -> Option<(u64, run::Place)> {
        self.current.leave()
    }

    pub fn own_block(&self) -> Option<&[u8]> {
        self.current.own_block()
    }

    pub fn block_bytes(&self) -> usize {
        self.current.block_bytes()
    }

    /// Moves within the present run, and goes on to the next if that reaches its end.
    pub fn step(
        &mut self,
        step: impl FnOnce(&mut run::Rows<'a>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let moved = step(&mut self.current).and_then(|()| self.leave_ended_run());
        moved.map_err(|fault| self.current.read_ahead_into(self.rest, fault))
    }

    fn leave_ended_run(&mut self) -> Result<(), Fault> {
        if let (None, [next, rest @ ..]) = (self.current.row(), self.rest) {
            *self = Self { current: run::Rows::seek(next, LOWEST_KEY)?, rest };
        }
        Ok(())
    }
}
