//! Where calls wait while the cluster has no room for them.
//!
//! Turning a commit away costs a coordinator half as much as taking it, so a crowd that keeps asking
//! can use up a whole cluster. Here it costs nothing: a call that waits has not even been encoded.
//!
//! A *newcomer* goes straight through if there is room. Otherwise, or if the cluster turns it away,
//! it joins the *backlog*, which leaves oldest first at the [`Pace`] that the cluster can bear.
//! But for a moment it may still take a newcomer's place that comes free, newest first. Otherwise a
//! call that met a full window would wait behind a whole crowd, though the next one went through.
//! Age is counted from when the gate first saw the id, so an id's own date plays no part.
//!
//! An id has one call out at a time. An application that asks again and again keeps its place in
//! the backlog, and adds nothing to the load. If it abandons the call that is out, that call's outcome
//! goes to the next one. Otherwise an application whose timeout is shorter than an overloaded cluster's
//! answers would send each commit again and again, and never hear that it had committed.

mod pace;

use std::collections::{BTreeMap, HashMap, VecDeque, hash_map};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ledgerline_proto::{Encoded, pb};
use tokio::{sync::oneshot, time::Instant};

pub use self::pace::Signal;
use self::pace::{Lane, Pace};

/// How long a call that has been held back still counts as a newcomer. Not tuned.
const NEW_FOR: Duration = Duration::from_millis(500);

/// A transaction's id, or a random number for a read.
pub type Key = u128;

#[derive(Clone)]
pub struct Gate(Arc<Mutex<State>>);

struct State {
    pace: Pace,
    /// Every key that has a pass, or is in the backlog.
    entries: HashMap<Key, Entry>,
    /// By serial number.
    backlog: BTreeMap<u64, Key>,
    next_serial: u64,
}

struct Entry {
    serial: u64,
    since: Instant,
    /// Some may have lost interest.
    waiters: VecDeque<oneshot::Sender<Pass>>,
    unheard: Option<Box<Unheard>>,
}

/// An outcome that came after its caller had left.
struct Unheard {
    request: Encoded,
    outcome: pb::Outcome,
}

/// Leave to have one call out. Dropping it makes room for another.
pub struct Pass {
    gate: Gate,
    key: Key,
    lane: Lane,
    unheard: Option<Box<Unheard>>,
}

impl Gate {
    pub fn new() -> Self {
        let (entries, backlog) = Default::default();
        Self(Arc::new(Mutex::new(State { pace: Pace::new(), entries, backlog, next_serial: 0 })))
    }

    /// A pass at once, or else where one will come.
    pub fn enter(&self, key: Key) -> Result<Pass, oneshot::Receiver<Pass>> {
        let mut guard = self.lock();
        let State { pace, entries, backlog, next_serial } = &mut *guard;
        let entry = match entries.entry(key) {
            hash_map::Entry::Occupied(entry) => entry.into_mut(),
            hash_map::Entry::Vacant(vacancy) => {
                *next_serial += 1;
                let entry = vacancy.insert(Entry {
                    serial: *next_serial,
                    since: Instant::now(),
                    waiters: VecDeque::new(),
                    unheard: None,
                });
                if pace.has_room(Lane::Newcomers) {
                    pace.take(Lane::Newcomers);
                    return Ok(Pass {
                        gate: self.clone(),
                        key,
                        lane: Lane::Newcomers,
                        unheard: None,
                    });
                }
                backlog.insert(entry.serial, key);
                entry
            }
        };
        let (waiter, turn) = oneshot::channel();
        entry.waiters.retain(|waiter| !waiter.is_closed());
        entry.waiters.push_back(waiter);
        self.let_backlog_through(guard);
        Err(turn)
    }

    fn let_backlog_through(&self, mut state: MutexGuard<State>) {
        let mut chosen = Vec::new();
        while let Some((key, lane)) = state.next_to_leave() {
            let entry = state.entries.get_mut(&key).expect("it was in the backlog");
            entry.waiters.retain(|waiter| !waiter.is_closed());
            if let Some(waiter) = entry.waiters.pop_front() {
                let unheard = entry.unheard.take();
                state.pace.take(lane);
                chosen.push((waiter, Pass { gate: self.clone(), key, lane, unheard }));
            } else {
                state.entries.remove(&key);
            }
        }
        // A pass that cannot be delivered is dropped, which takes the lock.
        drop(state);
        chosen.into_iter().for_each(|(waiter, pass)| drop(waiter.send(pass)));
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a gate does not panic")
    }
}

impl State {
    /// Takes a key out of the backlog, if one of the lanes has room for it.
    fn next_to_leave(&mut self) -> Option<(Key, Lane)> {
        let newest = self.backlog.last_entry()?;
        if self.pace.has_room(Lane::Newcomers)
            && self.entries[newest.get()].since.elapsed() < NEW_FOR
        {
            return Some((newest.remove(), Lane::Newcomers));
        }
        let oldest = self.pace.has_room(Lane::Backlog).then(|| self.backlog.pop_first())??;
        Some((oldest.1, Lane::Backlog))
    }
}

impl Pass {
    pub fn note(&self, signal: Signal, now: Instant) {
        self.gate.lock().pace.note(self.lane, signal, now);
    }

    /// Keeps the outcome for the calls that wait with the same key.
    pub fn hand_on(&mut self, request: Encoded, outcome: pb::Outcome) {
        self.unheard = Some(Box::new(Unheard { request, outcome }));
    }

    /// The outcome of an earlier call, if that sent the very same request. Another transaction under
    /// the same id must go to the cluster, which will reject it.
    pub fn outcome_of(&self, request: &Encoded) -> Option<pb::Outcome> {
        self.unheard.as_ref().filter(|it| it.request == *request).map(|it| it.outcome.clone())
    }

    /// Waits for another pass, in the place that its key had.
    pub fn queue_again(self) -> oneshot::Receiver<Pass> {
        self.gate.enter(self.key).err().expect("a key has one pass at a time")
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut guard = self.gate.lock();
        let State { pace, entries, backlog, .. } = &mut *guard;
        pace.give_back(self.lane);
        if let hash_map::Entry::Occupied(mut entry) = entries.entry(self.key) {
            if entry.get().waiters.is_empty() {
                entry.remove();
            } else {
                entry.get_mut().unheard = self.unheard.take();
                backlog.insert(entry.get().serial, self.key);
            }
        }
        self.gate.let_backlog_through(guard);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the passes that fill both lanes. Keys from a million on are used.
    fn fill(gate: &Gate) -> Vec<Pass> {
        let enter = |key| gate.enter(key).or_else(|mut turn| turn.try_recv()).ok();
        (1_000_000..).map_while(enter).collect()
    }

    #[test]
    fn an_outcome_that_nobody_heard_answers_a_repeat_and_nothing_else() {
        let gate = Gate::new();
        let (same, other) = (Encoded::Commit("same".into()), Encoded::Commit("other".into()));
        let outcome = pb::Outcome { id: vec![7], ..Default::default() };
        let mut first = gate.enter(7).ok().unwrap();
        let mut repeat = gate.enter(7).err().unwrap();
        first.hand_on(same.clone(), outcome.clone());
        drop(first);

        let repeat = repeat.try_recv().unwrap();
        assert_eq!([&same, &other].map(|it| repeat.outcome_of(it)), [Some(outcome), None]);
        drop(repeat);
        assert!(gate.lock().entries.is_empty(), "it is kept only while somebody waits");
    }

    #[test]
    fn an_id_has_one_call_out_at_a_time() {
        let gate = Gate::new();
        let (Ok(first), Err(mut second)) = (gate.enter(1), gate.enter(1)) else { panic!() };
        assert!(second.try_recv().is_err());
        drop(first);
        assert!(second.try_recv().is_ok());
        assert!(gate.lock().entries.is_empty());
    }

    #[test]
    fn the_backlog_leaves_oldest_first_and_asking_again_keeps_an_ids_place() {
        let gate = Gate::new();
        let mut passes = fill(&gate);
        let [gone, impatient, mut last] = [1, 2, 3].map(|key| gate.enter(key).err().unwrap());
        drop((gone, impatient));
        let mut again = gate.enter(2).err().unwrap();

        passes.pop();
        let turned_away = again.try_recv().unwrap();
        let served = turned_away.queue_again().try_recv().unwrap();
        assert!(last.try_recv().is_err());
        drop(served);
        assert!(last.try_recv().is_ok());

        drop(passes);
        assert!(gate.lock().entries.is_empty() && gate.lock().backlog.is_empty());
    }

    #[test]
    fn a_newcomer_does_not_wait_for_the_backlog() {
        let gate = Gate::new();
        let mut passes = fill(&gate);
        let _waiting = gate.enter(1);
        gate.lock().entries.values_mut().for_each(|entry| entry.since -= NEW_FOR);
        passes.swap_remove(0);
        passes.push(gate.enter(2).ok().unwrap());

        // Nor if it comes a moment before there is room.
        let mut early = gate.enter(3).err().unwrap();
        passes.swap_remove(1);
        assert!(early.try_recv().is_ok());
    }
}
