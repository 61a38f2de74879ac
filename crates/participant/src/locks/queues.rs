//! Who waits for which key, and whose turn it is to try again.
//!
//! A waiting branch holds nothing, and is in the queue of one key: the first that it found in its
//! way. One that has to return to a key keeps its other places. A key that is free belongs to its waiters before any newcomer.
//!
//! A queue has a *lane* for each [`LockMode`]. The lane of the oldest waiter goes first, and takes
//! along everyone who is in that lane at the time, as in a phase-fair reader-writer lock. That
//! matters when a counter has run out. A buyer cannot be told "sold out" while a refund is
//! undecided, so in strict order of arrival each refund would stop the queue for two commits: one
//! for itself, and one for the buyer who gets its places. In lanes, all the waiting refunds go
//! together, and then all the waiting buyers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use ledgerline_protocol::{probe, work};

use super::Ticket;
use crate::mvcc::key::{Key, is_before, partition_prefix};

/// The estimated cost of looking at one queue.
const QUEUE_WORK: work::Work = 50;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LockMode {
    /// To write the key, or to check a condition on it.
    #[default]
    Exclusive,
    Decrease,
    Increase,
    /// To confirm that an interactive transaction's read still holds. Nobody gives way to this
    /// lane, because whoever overtakes it usually changes what it read, and then the answer is a
    /// conflict in any case.
    Confirm,
    /// An addition that depends on a parked one, and so may wait for as long as a group is down. Nobody gives
    /// way to this lane either, and all of it tries again whenever the counter changes.
    Stuck,
}

impl LockMode {
    pub fn of_addition(delta: i128) -> Self {
        if delta < 0 { Self::Decrease } else { Self::Increase }
    }
}

const MODES_WITH_PRIORITY: [LockMode; 3] =
    [LockMode::Exclusive, LockMode::Decrease, LockMode::Increase];

/// Where a branch has to wait.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Obstacle {
    pub key: Key,
    pub mode: LockMode,
}

/// When a key's waiters should try again.
#[derive(Clone, Copy)]
pub enum Urgency {
    Now,
    /// At the next call of [`WaitQueues::wake_deferred`]. This is for the claims of a long branch
    /// that turns out to be blocked itself. If those woke anyone at once, two such branches could
    /// keep waking each other, and keep the thread busy for as long as they waited.
    Later,
}

#[derive(Default)]
pub struct WaitQueues {
    queues: BTreeMap<Key, Queue>,
    /// Keys of which a waiter may be able to move. They take turns, one waiter at a time.
    awake: VecDeque<Key>,
    /// Keys to wake [later](Urgency::Later).
    deferred: BTreeSet<Key>,
    waiters: usize,
}

#[derive(Default)]
struct Queue {
    modes: [BTreeSet<Ticket>; 5],
    /// The lane whose turn it is, and the last waiter that this turn includes.
    open: Option<(LockMode, Ticket)>,
    /// The first waiter in [`LockMode::Confirm`] has tried since the key last changed hands.
    is_confirm_blocked: bool,
    /// From here on, those in [`LockMode::Stuck`] have not tried since then.
    untried_from: Option<Ticket>,
    is_awake: bool,
    /// How often the key has changed hands. It wraps.
    moves: u32,
}

impl Queue {
    fn mode(&self, mode: LockMode) -> &BTreeSet<Ticket> {
        &self.modes[mode as usize]
    }

    fn len(&self) -> usize {
        self.modes.iter().map(BTreeSet::len).sum()
    }

    fn oldest(&self) -> Option<(Ticket, LockMode)> {
        let heads = MODES_WITH_PRIORITY.map(|mode| Some((*self.mode(mode).first()?, mode)));
        heads.into_iter().flatten().min_by_key(|(ticket, _)| *ticket)
    }

    fn first_in_open_lane(&self) -> Option<Ticket> {
        let (mode, last) = self.open?;
        self.mode(mode).first().copied().filter(|&first| first <= last)
    }

    fn is_ahead_of(&self, ticket: Ticket) -> bool {
        self.oldest().is_some_and(|(oldest, _)| oldest < ticket)
            && self.first_in_open_lane() != Some(ticket)
    }

    fn first_to_confirm(&self) -> Option<Ticket> {
        self.mode(LockMode::Confirm).first().copied().filter(|_| !self.is_confirm_blocked)
    }

    fn next_stuck(&mut self) -> Option<Ticket> {
        let next = self.mode(LockMode::Stuck).range(self.untried_from?..).next().copied();
        self.untried_from = next.map(|it| it + 1);
        next
    }

    fn next_to_try(&mut self) -> Option<Ticket> {
        let without_priority = self.first_to_confirm().or_else(|| self.next_stuck());
        without_priority.or_else(|| self.first_in_open_lane()).or_else(|| {
            let (oldest, mode) = self.oldest()?;
            self.open = self.mode(mode).last().map(|&last| (mode, last));
            Some(oldest)
        })
    }
}

impl WaitQueues {
    pub fn waiters(&self) -> usize {
        self.waiters
    }

    pub fn waiters_for(&self, key: &[u8]) -> usize {
        self.queues.get(key).map_or(0, Queue::len)
    }

    /// It changes whenever the key changes hands, for as long as anybody waits for it.
    pub fn moves_of(&self, key: &[u8]) -> u32 {
        self.queues.get(key).map_or(0, |queue| queue.moves)
    }

    pub fn join(&mut self, obstacle: &Obstacle, ticket: Ticket) {
        let queue = self.queues.entry(obstacle.key.clone()).or_default();
        queue.modes[obstacle.mode as usize].insert(ticket);
        // An old branch that comes from another key must not prolong the turn, or a few that keep
        // changing keys could keep it open for ever.
        if let Some((_, last)) = queue.open.as_mut().filter(|(mode, _)| *mode == obstacle.mode) {
            *last = ticket.saturating_sub(1).min(*last);
        }
        self.waiters += 1;
    }

    pub fn leave(&mut self, Obstacle { key, mode }: &Obstacle, ticket: Ticket) {
        let queue = self.queues.get_mut(key).expect("it joined");
        assert!(queue.modes[*mode as usize].remove(&ticket));
        self.waiters -= 1;
        if queue.len() == 0 {
            self.queues.remove(key);
        } else {
            queue.is_confirm_blocked = false;
            self.keep_awake(key);
        }
    }

    /// Has the key's waiters try again, because something that was in their way has gone.
    pub fn wake(&mut self, key: &[u8], urgency: Urgency) {
        let Some(queue) = self.queues.get_mut(key) else { return };
        match urgency {
            Urgency::Now => {
                (queue.is_confirm_blocked, queue.untried_from) = (false, Some(0));
                queue.moves = queue.moves.wrapping_add(1);
                self.keep_awake(key);
            }
            Urgency::Later => drop(self.deferred.insert(Key::from_bytes(key))),
        }
    }

    /// The same for the keys from `start` up to `end`, or else to the end of its partition.
    pub fn wake_range(&mut self, start: &[u8], end: Option<&[u8]>, urgency: Urgency) {
        let keys = self.iter_from(start).map(|(key, _)| key);
        let keys = keys.take_while(|key| is_before(key, end));
        keys.cloned().collect::<Vec<_>>().iter().for_each(|key| self.wake(key, urgency));
    }

    pub fn wake_all(&mut self) {
        self.deferred.extend(self.queues.keys().cloned());
        self.wake_deferred();
    }

    pub fn wake_deferred(&mut self) {
        std::mem::take(&mut self.deferred).iter().for_each(|key| self.wake(key, Urgency::Now));
    }

    /// A waiter that should try again. It must then [leave](Self::leave) or [stay](Self::stay).
    pub fn next_to_try(&mut self) -> Option<Ticket> {
        std::iter::from_fn(|| self.awake.pop_front()).find_map(|key| {
            let queue = self.queues.get_mut(&key)?;
            queue.is_awake = false;
            queue.next_to_try()
        })
    }

    /// The waiter has tried and cannot leave yet. That ends its lane's turn.
    pub fn stay(&mut self, Obstacle { key, mode }: &Obstacle, ticket: Ticket) {
        let queue = self.queues.get_mut(key).expect("it joined");
        if *mode == LockMode::Confirm {
            queue.is_confirm_blocked = true;
        } else if *mode != LockMode::Stuck {
            queue.open = None;
            if queue.oldest() == Some((ticket, *mode)) {
                return;
            }
            probe!("a lane gives way to an older waiter in another");
        }
        self.keep_awake(key);
    }

    /// Whether the branch with this ticket must leave the key to those who wait for it.
    pub fn is_reserved(&self, key: &[u8], ticket: Ticket) -> bool {
        self.queues.get(key).is_some_and(|queue| queue.is_ahead_of(ticket))
    }

    /// The first such key from `start` up to `end`, or else to the end of its partition.
    pub fn first_reserved<'a>(
        &'a self,
        start: &'a [u8],
        end: Option<&[u8]>,
        ticket: Ticket,
    ) -> Option<&'a Key> {
        let mut queues = self.iter_from(start).take_while(|(key, _)| is_before(key, end));
        queues.find(|(_, queue)| queue.is_ahead_of(ticket)).map(|(key, _)| key)
    }

    fn keep_awake(&mut self, key: &[u8]) {
        let queue = self.queues.get_mut(key).expect("it has waiters");
        if !std::mem::replace(&mut queue.is_awake, true) {
            self.awake.push_back(Key::from_bytes(key));
        }
    }

    fn iter_from<'a>(&'a self, start: &'a [u8]) -> impl Iterator<Item = (&'a Key, &'a Queue)> {
        let queues = self.queues.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        let queues = queues.take_while(|(key, _)| key.starts_with(partition_prefix(start)));
        queues.inspect(|_| work::charge(QUEUE_WORK))
    }
}

#[cfg(test)]
mod tests {
    use super::LockMode::*;
    use super::*;

    fn obstacle(mode: LockMode) -> Obstacle {
        Obstacle { key: Key::new("gala", "places"), mode }
    }

    /// Queues a waiter in each of the lanes, with tickets from 0, and wakes the key. Returns those
    /// who are then let through, given that the `blocked` cannot move.
    fn order_of_leaving(modes: &[LockMode], blocked: &[Ticket]) -> Vec<Ticket> {
        let (mut queues, mut left) = (WaitQueues::default(), Vec::new());
        (0..).zip(modes).for_each(|(ticket, &mode)| queues.join(&obstacle(mode), ticket));
        queues.wake(&obstacle(Exclusive).key, Urgency::Now);
        while let Some(ticket) = queues.next_to_try() {
            let obstacle = obstacle(modes[ticket as usize]);
            if blocked.contains(&ticket) || queues.is_reserved(&obstacle.key, ticket) {
                queues.stay(&obstacle, ticket);
            } else {
                queues.leave(&obstacle, ticket);
                left.push(ticket);
            }
        }
        left
    }

    #[test]
    fn the_oldest_waiter_takes_its_whole_lane_along() {
        let modes = [Increase, Decrease, Increase, Exclusive, Decrease, Increase];
        assert_eq!(order_of_leaving(&modes, &[]), [0, 2, 5, 1, 4, 3]);
    }

    #[test]
    fn nobody_passes_the_oldest_waiter_once_it_has_tried() {
        assert!(order_of_leaving(&[Decrease, Increase, Decrease], &[0]).is_empty());
        assert_eq!(order_of_leaving(&[Decrease, Increase, Decrease, Increase], &[2]), [0, 1, 3]);
    }

    #[test]
    fn a_read_that_waits_to_be_confirmed_holds_up_nobody() {
        assert_eq!(order_of_leaving(&[Confirm, Decrease, Decrease], &[0]), [1, 2]);
    }

    #[test]
    fn a_turn_does_not_include_those_who_join_during_it() {
        let mut queues = WaitQueues::default();
        for (ticket, mode) in [(0, Decrease), (1, Increase)] {
            queues.join(&obstacle(mode), ticket);
        }
        queues.wake(&obstacle(Decrease).key, Urgency::Now);
        assert_eq!(queues.next_to_try(), Some(0));
        queues.join(&obstacle(Decrease), 2);
        queues.leave(&obstacle(Decrease), 0);
        assert_eq!(queues.next_to_try(), Some(1));
    }
}
