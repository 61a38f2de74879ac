//! How large the table is, what room it needs, and how far its merges are behind.

use super::Table;

impl Table {
    /// The size of the pages of indexes and filters that are in memory.
    pub fn cache_bytes(&self) -> usize {
        self.layers.cache_bytes()
    }

    pub fn limit_cache(&mut self, most_bytes: usize) {
        self.cache_bytes = most_bytes;
    }

    /// What is logged but in no run, and not yet being written to one.
    pub fn unflushed_bytes(&self) -> usize {
        self.active.logged().len()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.runs().map(|run| run.info.bytes).sum()
    }

    /// Of those that have any rows.
    pub fn layer_count(&self) -> usize {
        self.layers.iter().count()
    }

    /// The rows that are only in memory, which flushes have yet to put on the disk.
    pub fn unwritten_bytes(&self) -> u64 {
        self.memtable_bytes().into_iter().sum()
    }

    /// The same without those that are ahead of the log.
    pub fn logged_bytes(&self) -> u64 {
        self.frozen_bytes() + self.unflushed_bytes() as u64
    }

    /// The rows that the flush under way is to write.
    pub fn frozen_bytes(&self) -> u64 {
        self.memtable_bytes()[0]
    }

    /// With so much room on the disk, once those rows are on it, merges can always go on.
    pub fn room_to_merge(&self) -> u64 {
        self.layers.room_to_merge(self.policy, self.memtable_bytes())
    }

    /// If its runs cannot be trimmed: the least room in which it can be merged at all, two layers at a time.
    /// If only those with value logs cannot, they are rewritten one at a time.
    pub fn room_for_whole_runs(&self) -> Option<u64> {
        if !self.policy.can_trim {
            return Some(self.policy.room_for_any_two(&self.layers.sizes()));
        }
        let largest = self.runs().filter(|run| run.has_value_log()).map(|run| run.info.bytes).max();
        largest.map(|bytes| bytes + 2 * self.policy.shortest_step_bytes())
    }

    /// Whether a step of a merge has been handed out, and its result has not been adopted.
    pub fn is_merging(&self) -> bool {
        self.layers.step_bytes().is_some()
    }

    /// What that step may write.
    pub fn step_bytes(&self) -> u64 {
        self.layers.step_bytes().unwrap_or(0)
    }

    /// Whether a merge has steps left, though there may be no room for the next.
    pub fn has_unfinished_merge(&self) -> bool {
        self.layers.has_unfinished_merge()
    }

    /// Whether merges are so far behind that the owner should flush only [in step](Self::may_add_layer) with them.
    pub fn has_too_many_layers(&self) -> bool {
        self.policy.is_overrun(self.layers.len())
    }

    /// Whether an owner that has gone on flushing all the same must now take no new work.
    pub fn is_near_utmost_layers(&self) -> bool {
        self.policy.is_near_utmost(self.layers.len())
    }

    /// Whether it should not even flush what finishes the work that it has taken.
    pub fn has_utmost_layers(&self) -> bool {
        self.policy.is_at_utmost(self.layers.len())
    }

    /// A merge removes no layer before its last step, which can be minutes away. So each step lets one more in.
    pub fn may_add_layer(&self) -> bool {
        !self.has_too_many_layers()
            || self.layers.has_merged_since_flush && !self.has_utmost_layers()
    }

    fn memtable_bytes(&self) -> [u64; 2] {
        let frozen = self.frozen.as_ref().map_or(0, |frozen| frozen.logged().len());
        [frozen as u64, (self.unflushed_bytes() + self.ahead().len()) as u64]
    }
}
