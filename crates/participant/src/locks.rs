//! Which undecided attempts hold which keys, and who is queueing for them.
//!
//! A key has one writer, or any number of checkers, or any number of reservations.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use ledgerline_model::Timestamp;
use ledgerline_protocol::{AttemptId, HashMap, probe};
use ledgerline_storage::table::family_of;

use crate::effect::{Effect, Intent, Kind, Reservation, Starts};
use crate::key::{Key, KeyMap, between};
use crate::version::Start;

/// A branch's rank in the order of arrival.
pub type Ticket = u64;

#[derive(Default)]
pub struct Locks {
    keys: KeyMap<Lock>,
    /// Checked ranges, by the family that they lie in.
    ranges: HashMap<u64, Vec<CheckedRange>>,
    /// A waiter is in the queue of one key, the first that it found in its way.
    queues: BTreeMap<Bytes, BTreeSet<Ticket>>,
    /// Keys whose first waiter may be able to move.
    stirred: BTreeSet<Bytes>,
}

struct CheckedRange {
    holder: AttemptId,
    start: Bytes,
    end: Bytes,
}

#[derive(Default)]
pub struct Lock {
    pub writer: Option<AttemptId>,
    pub checkers: usize,
    pub escrow: Option<Box<Escrow>>,
}

/// The undecided changes to one counter.
#[derive(Default)]
pub struct Escrow {
    /// Oldest first, which is nearly the order in which they end.
    pending: VecDeque<(AttemptId, Reservation)>,
    /// The sums of the negative and of the positive deltas.
    pub debits: i128,
    pub credits: i128,
    /// If the counter cannot leave this range, no pending change can break its bounds. Releases
    /// do not widen it, so it may be narrower than it need be.
    safe: Option<(i128, i128)>,
    /// The counter after every change that has committed.
    head: Start,
}

impl Escrow {
    /// Whether every pending change keeps its own bounds, however they all end, if `delta` joins.
    pub fn has_room_for(&self, delta: i128, total: i128) -> bool {
        let lowest = total + self.debits + delta.min(0);
        let highest = total + self.credits + delta.max(0);
        let within = |(floor, ceiling)| floor <= lowest && highest <= ceiling;
        self.safe.is_none_or(within) || {
            probe!("an addition could break the bounds of a pending one");
            self.pending.iter().all(|(_, r)| within(safe_range(r)))
        }
    }

    fn add(&mut self, attempt: AttemptId, reservation: Reservation) {
        self.debits += reservation.delta.min(0);
        self.credits += reservation.delta.max(0);
        let (floor, ceiling) = safe_range(&reservation);
        self.safe =
            Some(self.safe.map_or((floor, ceiling), |s| (s.0.max(floor), s.1.min(ceiling))));
        self.pending.push_back((attempt, reservation));
    }

    fn release(&mut self, attempt: AttemptId) {
        let at = self.pending.iter().position(|(holder, _)| *holder == attempt);
        let (_, reservation) = at.and_then(|at| self.pending.remove(at)).expect("it was added");
        self.debits -= reservation.delta.min(0);
        self.credits -= reservation.delta.max(0);
    }
}

/// A reservation's bounds, restated for extremes that include the reservation itself.
fn safe_range(reservation: &Reservation) -> (i128, i128) {
    let Reservation { delta, least, most } = *reservation;
    (least + delta.min(0), most + delta.max(0))
}

impl Lock {
    /// The latest of the attempts that would change the key and are early enough. `is_early` must be
    /// true of all that claimed it before one of which it is true.
    pub fn last_changer(&self, is_early: impl Fn(&AttemptId) -> bool) -> Option<AttemptId> {
        let Some(escrow) = &self.escrow else { return self.writer.filter(is_early) };
        let early = escrow.pending.partition_point(|(attempt, _)| is_early(attempt));
        early.checked_sub(1).map(|last| escrow.pending[last].0)
    }

    pub fn is_changing(&self) -> bool {
        self.writer.is_some() || self.escrow.is_some()
    }
}

impl Locks {
    pub fn get(&self, key: &[u8]) -> Option<&Lock> {
        self.keys.get(key)
    }

    pub fn between(&self, start: &[u8], end: &[u8]) -> impl Iterator<Item = (&Key, &Lock)> {
        self.keys.between(start, end)
    }

    pub fn is_in_checked_range(&self, key: &[u8]) -> bool {
        let mut ranges = self.ranges.get(&family_of(key)).into_iter().flatten();
        ranges.any(|CheckedRange { start, end, .. }| (&start[..]..&end[..]).contains(&key))
    }

    /// `starts` is what each counter holds now.
    pub fn claim(&mut self, attempt: AttemptId, intent: &Intent, starts: &[Start]) {
        let mut starts = starts.iter().copied();
        for Effect { key, kind } in intent.effects() {
            match kind {
                Kind::Check => self.keys.entry(key).checkers += 1,
                Kind::Write(_) => assert_eq!(self.keys.entry(key).writer.replace(attempt), None),
                Kind::Add(reservation) => {
                    let head = starts.next().expect("one for each addition");
                    let escrow = &mut self.keys.entry(key).escrow;
                    let first = || Box::new(Escrow { head, ..Escrow::default() });
                    escrow.get_or_insert_with(first).add(attempt, reservation);
                }
                Kind::CheckUntil(end) => {
                    let [start, end] = [key, end].map(Bytes::copy_from_slice);
                    let range = CheckedRange { holder: attempt, start, end };
                    self.ranges.entry(family_of(key)).or_default().push(range);
                }
                Kind::Append(..) => {}
            }
        }
    }

    /// Puts the intent's additions next in their counters' running totals, and returns those.
    pub fn commit_additions(&mut self, intent: &Intent, at: Timestamp) -> Starts {
        let mut starts = Starts::new();
        for Effect { key, kind } in intent.effects() {
            let Kind::Add(Reservation { delta, .. }) = kind else { continue };
            let head = &mut self.keys.entry(key).escrow.as_mut().expect("it was claimed").head;
            starts.push(std::mem::replace(head, head.plus(delta, at)));
        }
        starts
    }

    /// The undo of [`claim`](Self::claim). It touches only what carries this attempt's name.
    pub fn release(&mut self, attempt: AttemptId, intent: &Intent) {
        for effect in intent.last_effect_first() {
            if let Kind::CheckUntil(end) = effect.kind {
                self.release_ranges(attempt, effect.key, end);
                continue;
            } else if let Kind::Append(..) = effect.kind {
                continue;
            }
            self.keys.update(effect.key, |lock| {
                match effect.kind {
                    Kind::Write(_) => assert_eq!(lock.writer.take(), Some(attempt)),
                    Kind::Add(_) => {
                        lock.escrow.as_mut().expect("it was claimed").release(attempt);
                        lock.escrow.take_if(|escrow| escrow.pending.is_empty());
                    }
                    _ => lock.checkers -= 1,
                }
                lock.is_changing() || lock.checkers > 0
            });
            if let Some((key, _)) = self.queues.get_key_value(effect.key) {
                self.stirred.insert(key.clone());
            }
        }
    }

    fn release_ranges(&mut self, attempt: AttemptId, start: &[u8], end: &[u8]) {
        if let Some(ranges) = self.ranges.get_mut(&family_of(start)) {
            ranges.retain(|range| range.holder != attempt);
            if ranges.is_empty() {
                self.ranges.remove(&family_of(start));
            }
        }
        let queues = self.queues.range::<[u8], _>(between(start, end));
        self.stirred.extend(queues.map(|(key, _)| key.clone()));
    }

    pub fn enqueue(&mut self, key: Bytes, ticket: Ticket) {
        self.queues.entry(key).or_default().insert(ticket);
    }

    /// Has the key's first waiter try again.
    pub fn stir(&mut self, key: Bytes) {
        self.stirred.insert(key);
    }

    pub fn dequeue(&mut self, key: &Bytes, ticket: Ticket) {
        let queue = self.queues.get_mut(key).expect("it was queued");
        queue.remove(&ticket);
        if queue.is_empty() {
            self.queues.remove(key);
        } else {
            self.stirred.insert(key.clone());
        }
    }

    /// The first waiter for a key that has been released since that waiter last tried.
    pub fn next_to_retry(&mut self) -> Option<Ticket> {
        let mut keys = std::iter::from_fn(|| self.stirred.pop_first());
        keys.find_map(|key| self.queues.get(&key)?.first().copied())
    }

    /// A key in the range that someone has been waiting for since before `ticket`.
    pub fn earlier_waiter(&self, start: &[u8], end: &[u8], ticket: Ticket) -> Option<&Bytes> {
        let mut queues = self.queues.range::<[u8], _>(between(start, end));
        queues.find(|(_, queue)| queue.first() < Some(&ticket)).map(|(key, _)| key)
    }

    pub fn has_waiters(&self) -> bool {
        !self.queues.is_empty()
    }
}
