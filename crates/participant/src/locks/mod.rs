//! The lock table: which undecided attempts hold which keys.
//!
//! A key has one writer, or any number of checkers, or any number of pending additions. An
//! interactive transaction's scan holds a range, which keeps every key in it from changing.

mod escrow;
mod key_map;
mod queues;

use std::collections::BTreeSet;

use ledgerline_model::Timestamp;
use ledgerline_protocol::prefetch;
use ledgerline_protocol::work::{self, Work};

pub use self::escrow::{Escrow, Reservation};
use self::key_map::KeyMap;
pub use self::queues::{LockMode, Obstacle, Urgency, WaitQueues};
use crate::mvcc::key::{Key, Span, is_before, partition_prefix};
use crate::mvcc::version::Counter;

/// The estimated cost of taking or releasing a lock, and of looking at one on the way to another.
const LOCK_WORK: Work = 150;
const GLANCE_WORK: Work = 20;

/// A reader looks at this many of a span's locks at a time, and waits for the one that is likely to
/// be decided last. More would make each look dearer, and fewer would make for more waits.
pub const LOCKS_AT_A_TIME: usize = 256;

/// A branch's or a read's number in the order of arrival.
pub type Ticket = u64;

/// A branch, as the lock table knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    /// A timestamp that the shard had seen before it voted for the branch. The vote tells the
    /// coordinator to commit above it.
    pub above: Timestamp,
    pub ticket: Ticket,
}

impl Owner {
    /// A committed branch that a new leader runs again. Its timestamp could be anything.
    pub const REPLAY: Self = Self { above: Timestamp(0), ticket: 0 };
}

#[derive(Clone, Copy)]
pub enum Claim<'a> {
    /// The key must not change.
    Check,
    /// No key from this one up to that one, or else to the end of its partition, may change or appear.
    CheckFrom(Option<&'a [u8]>),
    Write,
    Add(Reservation),
}

/// Who may change a key.
pub enum Changer {
    Writer(Owner),
    Adders(Box<Escrow>),
}

impl Changer {
    /// The latest of those who might commit at or before `at`. A hot counter has hundreds, and the
    /// latest is likely to be decided last, so a read that waits for it seldom has to wait again.
    pub fn last_owner_before(&self, at: Timestamp) -> Option<Owner> {
        match self {
            Self::Writer(owner) => Some(*owner).filter(|owner| owner.above < at),
            Self::Adders(escrow) => escrow.last_owner_before(at),
        }
    }
}

type CheckedRange = (Key, Ticket, Option<Key>);

/// How many branches check a key, and how many of those may be parked.
#[derive(Clone, Copy, Default)]
struct Checkers {
    all: u32,
    /// Those that arrived after `parked_through`.
    later: u32,
    parked_through: Ticket,
}

impl Checkers {
    /// A new parking is later than every branch that there is.
    fn as_of(self, parked_through: Ticket) -> Self {
        let later = if parked_through == self.parked_through { self.later } else { 0 };
        Self { later, parked_through, ..self }
    }

    fn count(&mut self, owner: Owner, change: i32, parked_through: Option<Ticket>) {
        *self = self.as_of(parked_through.unwrap_or(Ticket::MAX));
        self.all = self.all.checked_add_signed(change).expect("it was counted");
        if owner.ticket > self.parked_through {
            self.later = self.later.saturating_add_signed(change);
        }
    }
}

#[derive(Default)]
pub struct Locks {
    changers: KeyMap<Changer>,
    checkers: KeyMap<Checkers>,
    /// The starts of the checked ranges, with their owners' tickets and their ends.
    ranges: BTreeSet<CheckedRange>,
    /// A branch up to this one that still holds keys is parked, or else is about to end.
    pub parked_through: Option<Ticket>,
    pub queues: WaitQueues,
}

impl Locks {
    pub fn changer(&self, key: &[u8]) -> Option<&Changer> {
        self.changers.get(key)
    }

    /// Begins to load what is known of the changers in these families.
    pub fn prefetch(&self, families: &[u64]) {
        self.changers.prefetch(families, |changer| {
            if let Changer::Adders(escrow) = changer {
                prefetch(&**escrow);
            }
        });
    }

    /// From `start` up to `end`, or else to the end of its partition.
    pub fn changers_from<'a>(
        &'a self,
        start: &'a [u8],
        end: Option<&'a [u8]>,
    ) -> impl Iterator<Item = (&'a Key, &'a Changer)> {
        let changers = self.changers.iter_from(start).take_while(move |it| is_before(it.0, end));
        changers.inspect(|_| work::charge(GLANCE_WORK))
    }

    /// A branch that holds a key of the span and might commit at or before `at`. Of a range it looks
    /// only at some locks, from the key given, and also returns the key at which to go on.
    pub fn last_owner_before(
        &self,
        at: Timestamp,
        span: &Span,
        from: Option<&Key>,
    ) -> (Option<Owner>, Option<Key>) {
        match span {
            Span::Only(key) => (self.changer(key).and_then(|it| it.last_owner_before(at)), None),
            Span::From(start, end) => {
                let mut all = self.changers_from(from.unwrap_or(start), end.as_deref());
                let some = all.by_ref().take(LOCKS_AT_A_TIME);
                let owner = some.filter_map(|(_, it)| it.last_owner_before(at)).max();
                (owner, all.next().map(|(key, _)| key.clone()))
            }
        }
    }

    /// Every key of any partition that a branch may have changed by then, with the latest such branch, in no order.
    pub fn owned_before(&self, at: Timestamp) -> impl Iterator<Item = (&Key, Owner)> {
        let changers = self.changers.iter().inspect(|_| work::charge(GLANCE_WORK));
        changers.filter_map(move |(key, it)| Some((key, it.last_owner_before(at)?)))
    }

    /// Whether no branch has any claim on the key.
    pub fn is_free(&self, key: &Key) -> bool {
        self.changer(key).is_none() && !self.is_checked(key, Owner::REPLAY)
    }

    /// Whether some branch needs the key to stay as it is. `asker`'s own ranges do not count.
    pub fn is_checked(&self, key: &Key, asker: Owner) -> bool {
        self.checkers.get(key).is_some() || self.scanners_of(key).any(|it| it != asker.ticket)
    }

    fn has_a_parked_checker(&self, key: &Key, through: Ticket) -> bool {
        self.checkers.get(key).is_some_and(|it| it.all > it.as_of(through).later)
            || self.scanners_of(key).any(|it| it <= through)
    }

    /// The branches whose ranges have the key.
    fn scanners_of(&self, key: &Key) -> impl Iterator<Item = Ticket> {
        self.ranges_up_to(key).filter(|(_, _, end)| is_before(key, end.as_deref())).map(|it| it.1)
    }

    /// The lane in which a branch waits. If a parked check, or only a parked addition, is in its way, it must hold up nobody.
    pub fn lane_for(&self, Obstacle { key, mode }: &Obstacle, ticket: Ticket) -> LockMode {
        let Some(through) = self.parked_through else { return *mode };
        if self.has_a_parked_checker(key, through) && !self.queues.is_reserved(key, ticket) {
            return LockMode::Confirm;
        }
        let Some(Changer::Adders(escrow)) = self.changer(key) else { return *mode };
        let [is_any_parked, are_all_parked] =
            escrow.oldest_and_newest().map(|it| it.ticket <= through);
        match mode {
            LockMode::Exclusive if is_any_parked => LockMode::Confirm,
            LockMode::Decrease | LockMode::Increase
                if are_all_parked && !self.queues.is_reserved(key, ticket) =>
            {
                LockMode::Stuck
            }
            _ => *mode,
        }
    }

    /// The caller has made sure that nobody else's claim is in the way. `counter` is what the key
    /// holds now, and matters only to an addition.
    pub fn claim(&mut self, owner: Owner, key: &[u8], claim: Claim, counter: Counter) {
        work::charge(LOCK_WORK);
        match claim {
            Claim::Check => {
                let checkers = self.checkers.get_or_insert_with(key, Checkers::default);
                checkers.count(owner, 1, self.parked_through);
            }
            Claim::CheckFrom(end) => {
                self.ranges.insert((Key::from_bytes(key), owner.ticket, end.map(Key::from_bytes)));
            }
            Claim::Write => {
                let changer = self.changers.get_or_insert_with(key, || Changer::Writer(owner));
                assert!(matches!(changer, Changer::Writer(writer) if *writer == owner));
            }
            Claim::Add(reservation) => {
                let first = || Changer::Adders(Box::new(Escrow::new(counter)));
                escrow_of(self.changers.get_or_insert_with(key, first)).reserve(owner, reservation);
            }
        }
    }

    /// Counts a pending addition as committed, releases it, and returns the counter after it.
    pub fn commit_addition(
        &mut self,
        owner: Owner,
        key: &[u8],
        reservation: Reservation,
        at: Timestamp,
    ) -> Counter {
        work::charge(LOCK_WORK);
        let mut after = Counter::default();
        self.changers.update(key, |changer| {
            let escrow = escrow_of(changer);
            after = escrow.commit(reservation.delta, at);
            escrow.release(owner, reservation);
            !escrow.is_empty()
        });
        self.queues.wake(key, Urgency::Now);
        after
    }

    /// The undo of [`claim`](Self::claim). It touches only what belongs to this owner.
    pub fn release(&mut self, owner: Owner, key: &[u8], claim: Claim) {
        self.remove(owner, key, claim, Urgency::Now);
    }

    /// The same for a branch that has not been voted for.
    pub fn withdraw(&mut self, owner: Owner, key: &[u8], claim: Claim) {
        self.remove(owner, key, claim, Urgency::Later);
    }

    fn remove(&mut self, owner: Owner, key: &[u8], claim: Claim, urgency: Urgency) {
        work::charge(LOCK_WORK);
        match claim {
            Claim::CheckFrom(end) => return self.remove_range(owner, key, end, urgency),
            Claim::Check => self.checkers.update(key, |checkers| {
                checkers.count(owner, -1, self.parked_through);
                checkers.all > 0
            }),
            Claim::Write => self.changers.update(key, |changer| {
                assert!(matches!(changer, Changer::Writer(writer) if *writer == owner));
                false
            }),
            Claim::Add(reservation) => self.changers.update(key, |changer| {
                let escrow = escrow_of(changer);
                escrow.release(owner, reservation);
                !escrow.is_empty()
            }),
        }
        self.queues.wake(key, urgency);
    }

    /// Wakes the waiters for its keys, but for those that the partition's first range still covers.
    fn remove_range(&mut self, owner: Owner, start: &[u8], end: Option<&[u8]>, urgency: Urgency) {
        self.ranges.remove(&(Key::from_bytes(start), owner.ticket, end.map(Key::from_bytes)));
        let prefix = partition_prefix(start);
        let next = self.ranges.range((Key::from_bytes(prefix), 0, None)..).next();
        let covers_the_rest = |(from, _, to): &&CheckedRange| {
            from.starts_with(prefix)
                && is_before(from, end)
                && (to.is_none() || to.as_deref() == end)
        };
        let covered_from = next.filter(covers_the_rest).map(|it| &it.0[..]);
        self.queues.wake_range(start, covered_from.or(end), urgency);
    }

    /// The ranges of the key's partition that begin with it or before it.
    fn ranges_up_to(&self, key: &Key) -> impl Iterator<Item = &CheckedRange> {
        let bounds =
            || (Key::from_bytes(partition_prefix(key)), 0, None)..=(key.clone(), Ticket::MAX, None);
        let starts = (!self.ranges.is_empty()).then(|| self.ranges.range(bounds()));
        starts.into_iter().flatten().inspect(|_| work::charge(GLANCE_WORK))
    }
}

fn escrow_of(changer: &mut Changer) -> &mut Escrow {
    let Changer::Adders(escrow) = changer else { panic!("a writer excludes additions") };
    escrow
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owner(ticket: Ticket) -> Owner {
        Owner { above: Timestamp(ticket), ticket }
    }

    #[test]
    fn a_range_covers_the_rest_of_its_own_partition_for_everyone_else() {
        let mut locks = Locks::default();
        locks.claim(owner(1), &Key::new("block", "m"), Claim::CheckFrom(None), Counter::default());
        let is_checked =
            |partition, name, asker| locks.is_checked(&Key::new(partition, name), owner(asker));
        assert!(is_checked("block", "m", 2) && is_checked("block", "z", 2));
        assert!(!is_checked("block", "a", 2) && !is_checked("other", "z", 2));
        assert!(!is_checked("block", "z", 1));
    }

    #[test]
    fn releasing_a_range_wakes_only_the_waiters_that_it_uncovers() {
        let mut locks = Locks::default();
        let [first, second] = ["a", "m"].map(|start| Key::new("block", start));
        locks.claim(owner(1), &first, Claim::CheckFrom(None), Counter::default());
        locks.claim(owner(2), &second, Claim::CheckFrom(None), Counter::default());
        for (ticket, name) in [(3, "f"), (4, "s")] {
            let obstacle = Obstacle { key: Key::new("block", name), mode: LockMode::Exclusive };
            locks.queues.join(&obstacle, ticket);
        }
        locks.release(owner(1), &first, Claim::CheckFrom(None));
        assert_eq!([locks.queues.next_to_try(), locks.queues.next_to_try()], [Some(3), None]);
        locks.release(owner(2), &second, Claim::CheckFrom(None));
        assert_eq!(locks.queues.next_to_try(), Some(4));
    }

    #[test]
    fn a_withdrawn_claim_wakes_its_waiters_only_later() {
        let (mut locks, key) = (Locks::default(), Key::new("block", "a"));
        locks.claim(owner(1), &key, Claim::Write, Counter::default());
        locks.queues.join(&Obstacle { key: key.clone(), mode: LockMode::Exclusive }, 2);
        locks.withdraw(owner(1), &key, Claim::Write);
        assert_eq!(locks.queues.next_to_try(), None);
        locks.queues.wake_deferred();
        assert_eq!(locks.queues.next_to_try(), Some(2));
    }

    #[test]
    fn a_writer_lacks_priority_only_while_a_checker_from_before_the_parking_is_left() {
        let (mut locks, key) = (Locks::default(), Key::new("block", "a"));
        let obstacle = Obstacle { key: key.clone(), mode: LockMode::Exclusive };
        locks.claim(owner(1), &key, Claim::Check, Counter::default());
        assert_eq!(locks.lane_for(&obstacle, 9), LockMode::Exclusive);
        for parked in 1..=2 {
            locks.parked_through = Some(parked);
            assert_eq!(locks.lane_for(&obstacle, 9), LockMode::Confirm);
            locks.claim(owner(parked + 1), &key, Claim::Check, Counter::default());
            assert_eq!(locks.lane_for(&obstacle, 9), LockMode::Confirm);
            locks.release(owner(parked), &key, Claim::Check);
            assert_eq!(locks.lane_for(&obstacle, 9), LockMode::Exclusive);
        }
    }

    #[test]
    fn a_key_stays_checked_until_its_last_checker_has_gone() {
        let (mut locks, key) = (Locks::default(), Key::new("block", "a"));
        (1..=2).for_each(|n| locks.claim(owner(n), &key, Claim::Check, Counter::default()));
        locks.release(owner(1), &key, Claim::Check);
        assert!(locks.is_checked(&key, owner(3)));
        locks.release(owner(2), &key, Claim::Check);
        assert!(!locks.is_checked(&key, owner(3)));
    }
}
