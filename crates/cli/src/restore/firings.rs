//! Keeps timers from firing out of turn while the undone commits are sent again.
//!
//! A timer fires by the clock, and a replay has its own pace. One that a line sets, and that the log shows to have
//! ended, is therefore *postponed*: it waits for the line that cancels it or does its work. The others are *loose*.
//! They are those that outlast the archive, and the restored cluster's own unless it was restored for a replay.
//! A line is marked if it matters whether such a timer comes before it.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};

use ledgerline_model::{Action, Committed, Op, Query, doc, kv, timer};
use ledgerline_protocol::Timer;

/// Three years. It is round, so that an operator can still read the delay that was asked for.
pub const POSTPONED_MS: u64 = 100_000_000_000;

/// Every commit goes through [`foresee`](Self::foresee), and then every one through [`take`](Self::take).
/// Timers and places go by their hashes.
#[derive(Default)]
pub struct Firings {
    hasher: RandomState,
    /// For each `timer.set`, in order: whether that timer went on to fire, fail or be cancelled.
    fates: VecDeque<bool>,
    /// The timers whose end has yet to be foreseen, with their places in `fates`.
    open: HashMap<u64, usize>,
    /// The loose timers that are pending at the present line.
    loose: HashMap<u64, Vec<(u64, Manner)>>,
    /// The places that those touch.
    places: HashMap<u64, ByManner>,
    /// The names of the timers that earlier lines have ended.
    ended: HashSet<u64>,
}

/// What timers mean for one line.
pub struct Hazards {
    /// The places where a loose timer may come ahead of it. For a timer's own line, also those where others did so.
    pub races: Vec<String>,
    /// The timers that it ends, and that had a namesake before. If a line is left out, it would end that one instead.
    pub namesakes: Vec<String>,
    pub postponed: usize,
}

/// A store, a partition and a key. An empty key stands for the partition, and an empty partition for the store.
type Place<'a> = [&'a str; 3];

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Overwrites,
    Adds,
    Reads,
}

#[derive(Default)]
struct ByManner([Users; 3]);

#[derive(Default)]
struct Users {
    timers: usize,
    /// Some line has written here while a loose timer was pending.
    has_line: bool,
}

impl ByManner {
    fn of(&mut self, manner: Manner) -> &mut Users {
        &mut self.0[manner as usize]
    }

    /// Those with whom the order matters. Additions give the same sum in any order.
    fn rivals(&self, own: Manner) -> impl Iterator<Item = &Users> {
        let all = [Manner::Overwrites, Manner::Adds, Manner::Reads].into_iter();
        all.filter(move |&it| it != own || it == Manner::Overwrites).map(|it| &self.0[it as usize])
    }
}

/// The key that an operation names, and how it uses that.
fn use_of(Op { store, action }: &Op) -> Option<(Place<'_>, Manner)> {
    let (partition, key, manner) = match action {
        Action::Ledger(_) | Action::Signed(..) | Action::Timer(_) | Action::Claim(_) => {
            return None;
        }
        Action::Kv(kv::Op { partition, key, change: kv::Change::Check, .. })
        | Action::Doc(doc::Op { partition, key, change: doc::Change::Check, .. }) => {
            (partition, key, Manner::Reads)
        }
        Action::Kv(kv::Op { partition, key, change: kv::Change::Add { .. }, .. }) => {
            (partition, key, Manner::Adds)
        }
        Action::Kv(kv::Op { partition, key, .. }) | Action::Doc(doc::Op { partition, key, .. }) => {
            (partition, key, Manner::Overwrites)
        }
    };
    Some(([store, partition, key].map(|it| it.as_str()), manner))
}

/// All that a timer's operation touches. A write counts in its partition and its store too, for scans and balances.
fn reach_of(op: &Op) -> impl Iterator<Item = (Place<'_>, Manner)> {
    let key = use_of(op);
    let has_condition = matches!(op.action, Action::Kv(kv::Op { condition: Some(_), .. }));
    let read = key.filter(|_| has_condition).map(|(place, _)| (place, Manner::Reads));
    let writes = key.is_none_or(|it| it.1 != Manner::Reads);
    let partitions = op.action.partitions().chain([""]).filter(move |_| writes);
    partitions.map(|it| ([op.store.as_str(), it, ""], Manner::Adds)).chain(key).chain(read)
}

pub fn key_of(query: &Query) -> Option<&str> {
    match query {
        Query::Kv(kv::Query::Get { key, .. }) | Query::Doc(doc::Query::Get { key, .. }) => {
            Some(key.as_str())
        }
        _ => None,
    }
}

pub fn place_of<'a>(store: &'a str, query: &'a Query) -> Place<'a> {
    [store, query.partition(), key_of(query).unwrap_or("")]
}

fn timer_of(Op { store, action }: &Op) -> Option<(Place<'_>, &timer::Change)> {
    let Action::Timer(timer::Op { partition, key, change }) = action else { return None };
    Some(([store, partition, key].map(|it| it.as_str()), change))
}

impl Firings {
    pub fn foresee(&mut self, ops: &[Op], has_fired: bool) {
        for (name, change) in ops.iter().filter_map(timer_of) {
            if let timer::Change::Set { .. } = change {
                self.open.insert(self.hasher.hash_one(name), self.fates.len());
                self.fates.push_back(false);
            } else if !self.foresee_end(name) && has_fired {
                self.watch(name, ops);
            }
        }
    }

    /// Returns whether a line has set that timer.
    pub fn foresee_end(&mut self, name: Place) -> bool {
        let number = self.open.remove(&self.hasher.hash_one(name));
        number.map(|it| self.fates[it] = true).is_some()
    }

    /// Takes a timer that is pending in the restored cluster, once every commit has been foreseen.
    pub fn note_restored(&mut self, store: &str, Timer { partition, key, ops, .. }: &Timer) {
        self.watch([store, partition, key], ops);
    }

    /// Postpones the line's timers, if the log shows their ends.
    pub fn take(&mut self, line: &mut Committed, reads: &[(&str, Query)]) -> Hazards {
        let ends = line.ops.iter().filter_map(timer_of);
        let ends = ends.filter(|it| !matches!(it.1, timer::Change::Set { .. }));
        let (mut fired, mut namesakes) = (Vec::new(), Vec::new());
        for (name, _) in ends {
            let hash = self.hasher.hash_one(name);
            fired.extend(self.loose.remove(&hash));
            namesakes.extend((!self.ended.insert(hash)).then(|| name.join("/")));
        }
        for (place, manner) in fired.iter().flatten() {
            self.places.get_mut(place).expect("it is watched").of(*manner).timers -= 1;
        }
        let races = self.races(&line.ops, reads, !fired.is_empty());
        for (place, _) in fired.iter().flatten() {
            if self.places.get(place).is_some_and(|it| it.0.iter().all(|it| it.timers == 0)) {
                self.places.remove(place);
            }
        }
        let postponed = line.ops.iter_mut().map(|op| usize::from(self.postpone(op))).sum();
        Hazards { races, namesakes, postponed }
    }

    fn races(&mut self, ops: &[Op], reads: &[(&str, Query)], is_a_firing: bool) -> Vec<String> {
        // A line's own checks are left out: if a timer has made one false, the line is aborted.
        let writes = || ops.iter().filter_map(use_of).filter(|it| it.1 != Manner::Reads);
        let reads = reads.iter().map(|(store, query)| (place_of(store, query), Manner::Reads));
        let mut raced = HashSet::new();
        let is_raced = |(place, manner): &(Place, Manner)| {
            let hash = self.hasher.hash_one(place);
            let mut rivals = self.places.get(&hash).into_iter().flat_map(|it| it.rivals(*manner));
            rivals.any(|it| it.timers > 0 || is_a_firing && it.has_line) && raced.insert(hash)
        };
        let races = writes().chain(reads).filter(is_raced).map(|it| it.0.join("/")).collect();
        for (place, manner) in writes() {
            if let Some(users) = self.places.get_mut(&self.hasher.hash_one(place)) {
                users.of(manner).has_line = true;
            }
        }
        races
    }

    /// Returns whether the operation sets a timer that is now postponed.
    fn postpone(&mut self, Op { store, action }: &mut Op) -> bool {
        let Action::Timer(timer::Op { partition, key, change }) = action else { return false };
        let timer::Change::Set { after_ms, ops, .. } = change else { return false };
        if !self.fates.pop_front().expect("it has been foreseen") {
            self.watch([store, partition, key], ops);
            return false;
        }
        let is_short = *after_ms < POSTPONED_MS;
        *after_ms += if is_short { POSTPONED_MS } else { 0 };
        is_short
    }

    fn watch(&mut self, name @ [store, partition, _]: Place, ops: &[Op]) {
        // To fire changes what `timer.get` finds.
        let own = ([store, partition, ""], Manner::Adds);
        let uses = ops.iter().flat_map(reach_of).chain([own]);
        let uses = uses.map(|(place, it)| (self.hasher.hash_one(place), it));
        self.loose.entry(self.hasher.hash_one(name)).or_insert_with(|| {
            let uses = Vec::from_iter(uses);
            for &(place, manner) in &uses {
                self.places.entry(place).or_default().of(manner).timers += 1;
            }
            uses
        });
    }
}
