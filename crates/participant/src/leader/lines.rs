//! The timers that wait to be offered, in a line for each set of shards that they need.
//!
//! The lines take turns, so one that is stuck holds up no other. An offer that succeeds passes its place in the
//! window to its own line, or the stuck ones would soon have every place.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ledgerline_model::GroupId;

use crate::mvcc::key::Key;

/// `None` for the timers that have not been looked into, since nothing has gone wrong with them.
pub type Line = Option<Arc<BTreeSet<GroupId>>>;

#[derive(Default)]
pub struct Lines {
    /// None is empty.
    waiting: BTreeMap<Line, VecDeque<Key>>,
    pub len: usize,
    last_turn: Line,
    /// Once for each place that has been passed to it.
    favoured: Vec<Line>,
}

impl Lines {
    pub fn push(&mut self, line: Line, key: Key) {
        self.waiting.entry(line).or_default().push_back(key);
        self.len += 1;
    }

    pub fn note_success(&mut self, line: Line) {
        if line.is_some() && self.waiting.contains_key(&line) {
            self.favoured.push(line);
        }
    }

    /// The timer whose turn it is.
    pub fn peek(&mut self) -> Option<(Line, Key)> {
        while self.favoured.pop_if(|it| !self.waiting.contains_key(it)).is_some() {}
        let mut onwards = self.waiting.range(&self.last_turn..).map(|it| it.0);
        let next = onwards.find(|it| **it != self.last_turn).or(self.waiting.keys().next());
        let line = self.favoured.last().or(next)?;
        Some((line.clone(), self.waiting[line][0].clone()))
    }

    /// Takes the timer that [`peek`](Self::peek) has just found in this line.
    pub fn pop(&mut self, line: Line) {
        let keys = self.waiting.get_mut(&line).expect("it has just been found");
        keys.pop_front();
        self.len -= 1;
        if keys.is_empty() {
            self.waiting.remove(&line);
        }
        if self.favoured.pop().is_none() {
            self.last_turn = line;
        }
    }
}
