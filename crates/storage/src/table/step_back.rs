//! Where a reader that wants the rows in reverse should begin to read forwards.

use super::{Table, run};
use crate::Fault;

impl Table {
    /// A key from `start` on and below `end`, such that few rows lie between it and `end`: about a block
    /// of each layer. The two must be in one family, and in order.
    pub fn step_back(&self, start: &[u8], end: &[u8]) -> Result<Vec<u8>, Fault> {
        let in_memory = self.memtables().filter_map(|it| it.step_back(end, self.block_bytes));
        let (mut key, hash) = (in_memory.fold(start, Ord::max).to_vec(), run::hash(&end[..8]));
        for layer in self.layers.iter() {
            key = key.max(layer.step_back(end, hash)?.unwrap_or_default());
        }
        Ok(key)
    }
}
