//! Finds the undone writes that a timer can overtake.
//!
//! In the restored cluster a timer fires by the clock, and not in its line's turn. A line that wrote one of its keys
//! while it was pending would then overwrite what it did. Additions and transfers give the same sum in any order.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};

use ledgerline_model::{Action, Committed, Op, Timestamp, doc, kv, timer};
use ledgerline_protocol::Timer;

/// Every commit goes through [`foresee`](Self::foresee), and then every one through [`races`](Self::races).
/// Timers and keys go by their hashes.
#[derive(Default)]
pub struct Firings {
    hasher: RandomState,
    /// For each `timer.set`, in order: whether that timer went on to fire, or still may.
    fates: VecDeque<bool>,
    /// The timers whose end has yet to be foreseen, with their places in `fates`.
    open: HashMap<u64, usize>,
    /// The timers that are pending at the present line, and fire in a later one or after the last.
    pending: HashMap<u64, Pending>,
    /// The keys that those write.
    keys: HashMap<u64, ByManner>,
}

struct Pending {
    since: Timestamp,
    writes: Vec<(u64, Manner)>,
}

#[derive(Clone, Copy)]
enum Manner {
    Overwrites,
    Adds,
}

#[derive(Default)]
struct ByManner([Writers; 2]);

#[derive(Default)]
struct Writers {
    timers: usize,
    last_line: Timestamp,
}

impl ByManner {
    fn of(&mut self, manner: Manner) -> &mut Writers {
        &mut self.0[manner as usize]
    }

    /// Those with whom the order matters.
    fn rivals(&self, manner: Manner) -> impl Iterator<Item = &Writers> {
        let [overwriters, adders] = &self.0;
        [overwriters].into_iter().chain(matches!(manner, Manner::Overwrites).then_some(adders))
    }
}

/// The store, the partition and the key.
fn write_of(Op { store, action }: &Op) -> Option<([&str; 3], Manner)> {
    let (partition, key, manner) = match action {
        Action::Kv(kv::Op { change: kv::Change::Check, .. })
        | Action::Doc(doc::Op { change: doc::Change::Check, .. })
        | Action::Ledger(_)
        | Action::Signed(..)
        | Action::Timer(_) => return None,
        Action::Kv(kv::Op { partition, key, change: kv::Change::Add { .. }, .. }) => {
            (partition, key, Manner::Adds)
        }
        Action::Kv(kv::Op { partition, key, .. }) | Action::Doc(doc::Op { partition, key, .. }) => {
            (partition, key, Manner::Overwrites)
        }
    };
    Some(([store, partition, key].map(|it| it.as_str()), manner))
}

impl Firings {
    pub fn foresee(&mut self, ops: &[Op], has_fired: bool) {
        for op in ops {
            let Some((name, change)) = self.timer_of(op) else { continue };
            if let timer::Change::Set { .. } = change {
                self.open.insert(name, self.fates.len());
                self.fates.push_back(true);
            } else if let Some(number) = self.open.remove(&name) {
                self.fates[number] = has_fired;
            } else if has_fired && !self.pending.contains_key(&name) {
                self.watch(name, Timestamp::default(), ops);
            }
        }
    }

    /// Takes a timer that is pending in the restored cluster, once every commit has been foreseen.
    pub fn note_restored(&mut self, store: &str, Timer { partition, key, ops, .. }: &Timer) {
        let name = self.name_of(store, partition, key);
        if !self.pending.contains_key(&name) {
            self.watch(name, Timestamp::default(), ops);
        }
    }

    /// The places that the line writes before a pending timer does. For a timer's own, also those where others did so.
    pub fn races(&mut self, Committed { timestamp, ops, .. }: &Committed) -> Vec<String> {
        let ended = ops.iter().filter_map(|op| self.timer_of(op));
        let ended = Vec::from_iter(ended.map(|(name, _)| name));
        let fired = Vec::from_iter(ended.iter().filter_map(|name| self.pending.remove(name)));
        let fired_writes = || fired.iter().flat_map(|it| &it.writes);
        for (key, manner) in fired_writes() {
            self.keys.get_mut(key).expect("it is watched").of(*manner).timers -= 1;
        }
        let since = fired.iter().map(|it| it.since).min().unwrap_or(Timestamp::MAX);
        let is_raced = |(place, manner): &([&str; 3], Manner)| {
            let writers = self.keys.get(&self.hasher.hash_one(place));
            let mut rivals = writers.into_iter().flat_map(|it| it.rivals(*manner));
            rivals.any(|it| it.timers > 0 || it.last_line > since)
        };
        let writes = || ops.iter().filter_map(write_of);
        let raced = writes().filter(is_raced).map(|(place, _)| place.join("/")).collect();
        for (place, manner) in writes() {
            if let Some(writers) = self.keys.get_mut(&self.hasher.hash_one(place)) {
                writers.of(manner).last_line = *timestamp;
            }
        }
        for (key, _) in fired_writes() {
            if self.keys.get(key).is_some_and(|it| it.0.iter().all(|it| it.timers == 0)) {
                self.keys.remove(key);
            }
        }
        for op in ops {
            if let Some((name, timer::Change::Set { ops, .. })) = self.timer_of(op)
                && self.fates.pop_front().expect("it has been foreseen")
            {
                self.watch(name, *timestamp, ops);
            }
        }
        raced
    }

    fn timer_of<'a>(&self, Op { store, action }: &'a Op) -> Option<(u64, &'a timer::Change)> {
        let Action::Timer(timer::Op { partition, key, change }) = action else { return None };
        Some((self.name_of(store, partition, key), change))
    }

    fn name_of(&self, store: &str, partition: &str, key: &str) -> u64 {
        self.hasher.hash_one((store, partition, key))
    }

    fn watch(&mut self, name: u64, since: Timestamp, ops: &[Op]) {
        let writes = ops.iter().filter_map(write_of);
        let writes = Vec::from_iter(writes.map(|(place, it)| (self.hasher.hash_one(place), it)));
        for &(key, manner) in &writes {
            self.keys.entry(key).or_default().of(manner).timers += 1;
        }
        self.pending.insert(name, Pending { since, writes });
    }
}
