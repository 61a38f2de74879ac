//! The bound on every queue and file.
//!
//! Servers use the defaults, except for what [`Tuning::within`] fits to their memory. They are values, not
//! constants, so that the simulator can shrink them until checkpoints, snapshots and full queues happen all the time.

use std::time::Duration;

use crate::work::{MICROSECOND, MILLISECOND, Work};

#[derive(Clone, Debug)]
pub struct Tuning {
    /// One replica's share of its node's memory. The other bounds keep it within that.
    pub memory_bytes: usize,
    /// The size of one file of the write-ahead log: a multiple of 4,096.
    pub segment_bytes: u64,
    /// A checkpoint is taken once this much has been logged since the last one...
    pub checkpoint_log_bytes: u64,
    /// ...or once this much of the table is in memory only.
    pub checkpoint_table_bytes: usize,
    /// Checkpointed log kept in memory for a follower that lags. What is beyond it goes to the disk.
    pub catch_up_bytes: usize,
    /// The most log kept in any case. It is reached only if a majority depends on a replica that
    /// is still copying a snapshot, and new work is then refused until the copy is complete.
    pub log_bytes: usize,
    /// The unit in which a table's files are checksummed and read.
    pub block_bytes: usize,
    /// A file of the log becomes part of a run if so much of it is entries of large values.
    pub value_log_percent: u64,
    /// How many of a table's layers of like size are merged into one. At least 2.
    pub merge_runs: usize,
    /// A merge writes files of about this size, and larger ones in a large table.
    pub run_bytes: u64,
    /// What one replica keeps in memory of its table's indexes and filters.
    pub index_cache_bytes: usize,
    /// The scrub rests for so many seconds after each read. A pass takes a day at most in any case.
    pub scrub_rests: u64,
    /// One piece of a snapshot or of a feed in transit.
    pub chunk_bytes: usize,
    /// A decision group's entry takes no more records once it is this large, unless its disk is slow. One of
    /// over two chunks is not sent whole, and takes several round trips.
    pub entry_bytes: usize,
    /// A wave with this much of bodies is logged as a parcel. A smaller one would save less than the frame that it may add.
    pub parcel_bytes: usize,
    /// None is made while an archive is further behind, and one that it has not read in half as long again is logged
    /// whole. The archiver then needs memory for so much of the log, and a new member may wait so long to join.
    pub archive_lag: Duration,
    /// A shard takes no new branch while this much waits for its log. The branches and reads that it
    /// has yet to answer may hold four times as much.
    pub backlog_bytes: usize,
    /// Branches that may wait for keys in one shard.
    pub waiters: usize,
    /// A counter's recent totals are kept in memory once a read has walked over this many versions.
    pub long_walk: usize,
    /// What a shard's leader keeps of the answers to recent scans.
    pub recent_pages_bytes: usize,
    /// The most that it keeps of counters' newest versions. They get only what the log leaves of `log_bytes`.
    pub recent_counters_bytes: usize,
    /// The most transactions that a decision group begins beyond the latest that it has decided.
    pub attempts: usize,
    /// Transactions that it has taken on, those that wait their turn included, and their total size.
    pub transactions: usize,
    pub transaction_bytes: usize,
    /// Commits that it keeps for the shards. They are in its log's entries and in its checkpoints,
    /// each of which must fit in one message. At least twice the largest transaction.
    pub feed_bytes: usize,
    /// Requests that one coordinator may have taken and not yet answered. Each 2 KiB of a request, or
    /// of a read's answer so far, counts as one more.
    pub requests: usize,
    /// A turn starts no more work once it has done this much. What is left waits for the next turn.
    pub turn_work: Work,
    /// A request that has had this much work in one go is set aside, and others get a share.
    pub slice_work: Work,
    /// A shard takes no new branch while a successor would need this much work to replay the
    /// commits that are not in its log yet. Its undecided branches may come to as much again.
    pub replay_work: Work,
    /// A member that has been silent for this long is given to another node. An ordinary reboot may take longer,
    /// and then costs a copy. To wait longer would leave the group without a spare replica meanwhile.
    pub replace_after: Duration,
    /// How many of the node's threads can run at once.
    pub cores: u32,
    /// A coordinator has other threads apply its followers' entries once its core thread runs for this share of the time...
    pub lends_when_busy: f64,
    /// ...and then those of at least this size. A smaller one costs less than to wake a thread.
    pub lent_entry_bytes: usize,
    /// Only tests turn it off, to make the timers, splits and archives that a cluster from before version 17 may have.
    pub raises_obsolete_layouts: bool,
}

/// What a replica needs whatever it stores: two memtables, the recent log, and its queues. It is the
/// sum of their bounds, rounded. `journal/a-memory-budget.md` has what they take in practice.
const FIXED_BYTES: usize = 512 << 20;
/// With less, a group would refuse writes whenever a checkpoint was late (calculated).
const LEAST_LOG_BYTES: usize = 256 << 20;
/// Enough for the indexes and filters of about a gigabyte (guessed).
const LEAST_INDEX_CACHE_BYTES: usize = 64 << 20;

impl Tuning {
    /// The least memory that a replica can keep to in the worst case.
    pub const LEAST_MEMORY_BYTES: usize = FIXED_BYTES + LEAST_LOG_BYTES + LEAST_INDEX_CACHE_BYTES;

    /// For a replica with so much memory. Only two things could grow with what it stores: the cache of
    /// indexes, and the log that piles up while a table is copied.
    pub fn within(memory_bytes: usize) -> Self {
        let usual = Self::default();
        let spare = memory_bytes.max(Self::LEAST_MEMORY_BYTES) - FIXED_BYTES;
        let log_bytes = (spare / 3 * 2).clamp(LEAST_LOG_BYTES, usual.log_bytes);
        Self { memory_bytes, log_bytes, index_cache_bytes: spare - log_bytes, ..usual }
    }

    /// A leader proposes nothing once its memtable has four checkpoints' worth, and may have proposed a
    /// backlog just before. A follower whose memtable is larger still is falling behind, and takes no more.
    pub fn memtable_bytes(&self) -> usize {
        4 * self.checkpoint_table_bytes + self.backlog_bytes
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            memory_bytes: 2 << 30,
            segment_bytes: 4 << 20,
            checkpoint_log_bytes: 32 << 20,
            checkpoint_table_bytes: 16 << 20,
            catch_up_bytes: 64 << 20,
            log_bytes: 1 << 30,
            block_bytes: 4 << 10,
            value_log_percent: 50,
            merge_runs: 8,
            run_bytes: 32 << 20,
            index_cache_bytes: 512 << 20,
            scrub_rests: 1,
            chunk_bytes: 512 << 10,
            entry_bytes: 896 << 10,
            parcel_bytes: 16 << 10,
            archive_lag: Duration::from_secs(8),
            backlog_bytes: 32 << 20,
            waiters: 20_000,
            long_walk: 32,
            recent_pages_bytes: 16 << 20,
            recent_counters_bytes: 512 << 20,
            attempts: 16_384,
            transactions: 60_000,
            transaction_bytes: 128 << 20,
            feed_bytes: 48 << 20,
            requests: 100_000,
            turn_work: 2 * MILLISECOND,
            slice_work: 250 * MICROSECOND,
            replay_work: 500 * MILLISECOND,
            replace_after: Duration::from_secs(30),
            cores: 1,
            lends_when_busy: 0.5,
            lent_entry_bytes: 4 << 10,
            raises_obsolete_layouts: true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_and_the_cache_share_what_a_budget_leaves() {
        let shares = [100, 832, 1_280, 2_048, 8_192].map(|mib| {
            let Tuning { log_bytes, index_cache_bytes, .. } = Tuning::within(mib << 20);
            [log_bytes >> 20, index_cache_bytes >> 20]
        });
        assert_eq!(shares, [[256, 64], [256, 64], [512, 256], [1_024, 512], [1_024, 6_656]]);
    }
}
