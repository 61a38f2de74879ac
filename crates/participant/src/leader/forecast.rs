//! Loads what a batch of requests will need, before the first of them is acted on.
//!
//! A branch and its finish each follow several chains of pointers into memory that has gone cold since
//! the last wave. Taken one request at a time, every link is a cache miss. Here each pass takes one step
//! along all the chains of a batch, so its misses overlap. No answer depends on any of this.

use std::collections::VecDeque;

use bytes::Bytes;
use ledgerline_protocol::codec::{self, Malformed};
use ledgerline_protocol::{BranchBody, ToShard, prefetch};
use ledgerline_storage::{Table, table::family_of};
use smallvec::SmallVec;

use super::Keys;
use super::holders::{Holder, Holders};
use crate::{Key, Store};

/// A larger branch could push its own start out of the cache, and its repeats must not be decoded.
const LARGEST_BYTES: usize = 2 << 10;

#[derive(Default)]
pub struct Forecast {
    /// Those of the batch's branches that are yet to come, so that each is decoded once.
    bodies: VecDeque<(Bytes, BranchBody)>,
    /// Empty between calls, and kept for its room.
    read_keys: Vec<Key>,
}

impl Forecast {
    pub fn load(
        &mut self,
        batch: &[ToShard],
        store: &dyn Store,
        holders: &Holders,
        Keys { locks, counters, pages, .. }: &Keys,
        table: &Table,
    ) {
        let finished = batch.iter().filter_map(|request| match request {
            ToShard::Finish(finish) => holders.get(finish.attempt),
            _ => None,
        });
        let finished = SmallVec::<[&Holder; 64]>::from_iter(finished.inspect(|it| prefetch(*it)));

        let mut families = SmallVec::<[u64; 64]>::new();
        self.bodies.clear();
        for request in batch {
            if let ToShard::Prepare(prepare) = request
                && prepare.body.len() <= LARGEST_BYTES
                && let Ok(body) = codec::decode::<BranchBody>(&prepare.body)
            {
                for (key, is_read) in body.steps.iter().filter_map(|step| store.first_key(step)) {
                    if families.last() != Some(&family_of(&key)) {
                        families.push(family_of(&key));
                    }
                    self.read_keys.extend(is_read.then_some(key));
                }
                self.bodies.push_back((prepare.body.clone(), body));
            }
        }

        families.iter().for_each(|&family| counters.prefetch(family));

        let (mut row_bytes, begun) = (0, families.len());
        for holder in finished {
            let effects = &holder.intent.effects[..holder.intent.effects.len().min(LARGEST_BYTES)];
            prefetch(effects);
            row_bytes += effects.len();
            counters.prefetch(holder.family);
            families.push(holder.family);
        }
        locks.prefetch(&families);
        pages.prefetch(&families[begun..]);
        for key in self.read_keys.drain(..).filter(|key| counters.find(key).is_none()) {
            table.prefetch_filters(&key);
            if families[begun..].last() != Some(&family_of(&key)) {
                families.push(family_of(&key));
            }
        }
        table.prefetch_memtable(&families[begun..], row_bytes);
    }

    pub fn decode(&mut self, encoded: &Bytes) -> Result<BranchBody, Malformed> {
        // The kept handle keeps its memory from being used for other bytes.
        let is_same = |(kept, _): &(Bytes, _)| std::ptr::eq(&kept[..], &encoded[..]);
        let kept = self.bodies.iter().position(is_same).and_then(|at| self.bodies.remove(at));
        kept.map_or_else(|| codec::decode(encoded), |(_, body)| Ok(body))
    }
}
