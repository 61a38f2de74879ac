//! Whether a request is beyond a limit on one shard's work.
//!
//! A history does not say which partitions share a shard. So a request *must* be too large if its
//! share of one partition is, and it *may* be if its share of one store is.

use std::collections::BTreeMap;

use ledgerline_model::{Read, Timestamp, Transaction};

use super::model::{Cost, Ending, Model, Reading, claim_bytes};

pub fn may_examine_too_much(model: &Model, reads: &[Read], at: Timestamp) -> bool {
    let shares = reads.iter().map(|read| (&read.store, model.read(&read.query, at).examined));
    largest_sum(shares) > model.limits.examined_bytes
}

pub fn may_return_too_much(model: &Model, reads: &[Read], at: Timestamp) -> bool {
    let shares = reads.iter().map(|read| (&read.store, model.read(&read.query, at).returned));
    largest_sum(shares) > model.limits.answer_bytes
}

pub fn fills_an_answer(model: &Model, reads: &[Read], at: Timestamp) -> bool {
    reads.iter().any(|read| model.read(&read.query, at).ending == Ending::AtAnswer)
}

/// `readings` has the model's answer to each of the reads.
pub fn must_examine_too_much(model: &Model, reads: &[Read], readings: &[Reading]) -> bool {
    by_partition(reads, readings.iter().map(|it| it.examined)) > model.limits.examined_bytes
}

pub fn must_return_too_much(model: &Model, reads: &[Read], readings: &[Reading]) -> bool {
    by_partition(reads, readings.iter().map(|it| it.returned)) > model.limits.answer_bytes
}

/// The most that the transaction's operations can cost one shard, if they run just after `state`.
pub fn cost_of_operations(model: &Model, transaction: &Transaction, state: Timestamp) -> Cost {
    let costs = model.costs(transaction, state);
    let shares = || transaction.ops.iter().map(|op| &op.store).zip(&costs);
    // A read is held until the decision, by the names of the two ends of its range.
    let reads = transaction.basis.iter().flat_map(|basis| &basis.reads);
    let holds = reads.map(|read| {
        let query = ledgerline_protocol::codec::encoded_len(&read.query);
        (&read.store, query + claim_bytes(read.query.partition(), ""))
    });
    Cost {
        examined: largest_sum(shares().map(|(store, cost)| (store, cost.examined))),
        written: largest_sum(shares().map(|(store, cost)| (store, cost.written)).chain(holds)),
    }
}

fn by_partition(reads: &[Read], bytes: impl Iterator<Item = usize>) -> usize {
    largest_sum(reads.iter().map(|read| (&read.store, read.query.partition())).zip(bytes))
}

fn largest_sum<K: Ord>(shares: impl Iterator<Item = (K, usize)>) -> usize {
    let mut sums = BTreeMap::new();
    shares.for_each(|(key, bytes)| *sums.entry(key).or_default() += bytes);
    sums.into_values().max().unwrap_or(0)
}
