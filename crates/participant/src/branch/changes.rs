//! What a branch has checked and changed so far, and which of those keys it has claimed.
//!
//! Nothing else runs during a slice, so a branch needs no locks until its slice ends. Most branches
//! take one slice, and claim their keys only if they turn out valid. A longer one claims what it has
//! touched each time it is paused, which keeps its earlier operations true until it goes on.

use std::collections::BTreeMap;

use ledgerline_model::Text;
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{codec, probe};

use crate::Key;
use crate::branch::effect::{Effect, Kind};
use crate::locks::Reservation;
use crate::locks::{Changer, Claim, LockMode, Locks, Obstacle, Owner};
use crate::mvcc::key::FewKeys;
use crate::mvcc::version::{Counter, Value};

/// The estimated cost of passing over one touched key.
const TOUCH_WORK: Work = 10;
/// About what a touched key takes besides its name and value, in memory and as an effect.
const TOUCH_BYTES: usize = 48;

pub struct Changes {
    owner: Owner,
    touched: FewKeys<Touch>,
    /// The starts and ends of the checked ranges, and whether each is claimed.
    ranges: BTreeMap<(Key, Option<Key>), bool>,
    /// Encoded effects.
    appends: Vec<u8>,
    /// As in its [`Vote`](ledgerline_protocol::Vote).
    pub currencies: Vec<(u16, Text)>,
}

#[derive(Default)]
struct Touch {
    /// The branch depends on the committed value.
    is_checked: bool,
    change: Change,
    is_claimed: bool,
}

#[derive(Default)]
pub enum Change {
    #[default]
    None,
    Write(Option<Value<'static>>),
    /// With the committed counter.
    Add(Reservation, Counter),
    /// An operation on the key was blocked, so later ones cannot know what they would find.
    Unknown,
}

impl Touch {
    fn effects(&self) -> impl Iterator<Item = Kind<'_>> {
        let change = match &self.change {
            Change::Write(value) => Some(Kind::Write(value.as_ref().map(Value::borrowed))),
            Change::Add(reservation, _) => Some(Kind::Add(*reservation)),
            Change::None | Change::Unknown => None,
        };
        let is_check_needed = self.is_checked && !matches!(change, Some(Kind::Write(_)));
        is_check_needed.then_some(Kind::Check).into_iter().chain(change)
    }

    fn claims(&self) -> impl Iterator<Item = Claim<'_>> {
        self.effects().filter_map(|kind| kind.claim())
    }

    fn mode(&self) -> LockMode {
        match self.change {
            Change::Add(reservation, _) if !self.is_checked => {
                LockMode::of_addition(reservation.delta)
            }
            _ => LockMode::Exclusive,
        }
    }

    fn bytes(&self) -> usize {
        TOUCH_BYTES + if let Change::Write(Some(value)) = &self.change { value.bytes() } else { 0 }
    }
}

impl Changes {
    pub fn new(owner: Owner) -> Self {
        let (touched, ranges, appends, currencies) = Default::default();
        Self { owner, touched, ranges, appends, currencies }
    }

    pub fn owner(&self) -> Owner {
        self.owner
    }

    /// What the branch has done to the key so far. Any claim that it made on the key in an earlier
    /// slice is given up until this one ends, so that the lock table shows only other branches.
    pub fn reopen(&mut self, key: &Key, locks: &mut Locks) -> &Change {
        let touch = self.touched.entry(key);
        if std::mem::take(&mut touch.is_claimed) {
            probe!("a long branch returns to a key that it has claimed");
            // Other additions may have committed since.
            if let Change::Add(_, counter) = &mut touch.change
                && let Some(Changer::Adders(escrow)) = locks.changer(key)
            {
                *counter = escrow.committed();
            }
            touch.claims().for_each(|claim| locks.withdraw(self.owner, key, claim));
        }
        &touch.change
    }

    /// If the branch has changed the key, it must have been [reopened](Self::reopen) in this slice.
    pub fn check(&mut self, key: &Key) {
        self.touched.entry(key).is_checked = true;
    }

    /// Checks the key and the later ones of its partition, up to `end`.
    pub fn check_from(&mut self, start: Key, end: Option<Key>) {
        self.ranges.entry((start, end)).or_default();
    }

    /// The key must have been [reopened](Self::reopen) in this slice.
    pub fn set(&mut self, key: &Key, change: Change) {
        let touch = self.touched.entry(key);
        assert!(!touch.is_claimed);
        touch.change = change;
    }

    pub fn append(&mut self, prefix: &Key, number: u16, row: &[u8]) {
        // With room for the change that goes with it.
        self.appends.reserve(2 * prefix.len() + row.len() + 2 * TOUCH_BYTES);
        push(&mut self.appends, prefix, Kind::Append(number, row));
    }

    /// Claims all that has been touched in this slice, or else nothing. Even a key that is free
    /// belongs first to those who were waiting for it, and that goes for every key of a range.
    pub fn claim(&mut self, locks: &mut Locks) -> Result<(), Obstacle> {
        work::charge(TOUCH_WORK * (self.touched.len() + self.ranges.len()) as Work);
        let is_reserved = |(key, touch): &&(Key, Touch)| {
            !touch.is_claimed && locks.queues.is_reserved(key, self.owner.ticket)
        };
        if let Some((key, touch)) = self.touched.iter().find(is_reserved) {
            probe!("a free key is left for an earlier waiter");
            return Err(Obstacle { key: key.clone(), mode: touch.mode() });
        }
        // A scan's answer may depend on few keys, but its claim shuts out writers of its whole range.
        let mut new_ranges = self.ranges.iter().filter(|(_, is_claimed)| !**is_claimed);
        if let Some(key) = new_ranges.find_map(|((start, end), _)| {
            locks.queues.first_reserved(start, end.as_deref(), self.owner.ticket)
        }) {
            return Err(Obstacle { key: key.clone(), mode: LockMode::Confirm });
        }
        for (key, touch) in self.touched.iter_mut().filter(|(_, touch)| !touch.is_claimed) {
            let counter = if let Change::Add(_, it) = touch.change { it } else { <_>::default() };
            touch.claims().for_each(|claim| locks.claim(self.owner, key, claim, counter));
            touch.is_claimed = true;
        }
        for ((start, end), is_claimed) in &mut self.ranges {
            if !std::mem::replace(is_claimed, true) {
                locks.claim(
                    self.owner,
                    start,
                    Claim::CheckFrom(end.as_deref()),
                    Counter::default(),
                );
            }
        }
        Ok(())
    }

    /// Gives up every claim, because the branch will not be voted for.
    pub fn withdraw(&mut self, locks: &mut Locks) {
        for (key, touch) in self.touched.iter_mut() {
            if std::mem::take(&mut touch.is_claimed) {
                touch.claims().for_each(|claim| locks.withdraw(self.owner, key, claim));
            }
        }
        for ((start, end), is_claimed) in &mut self.ranges {
            if std::mem::take(is_claimed) {
                locks.withdraw(self.owner, start, Claim::CheckFrom(end.as_deref()));
            }
        }
    }

    /// Gives up every claim and every change. What is left can be claimed once nobody may change it.
    pub fn keep_only_checks(&mut self, locks: &mut Locks) -> Result<(), Obstacle> {
        self.withdraw(locks);
        self.appends.clear();
        for (key, _) in std::mem::take(&mut self.touched).iter().filter(|(_, it)| it.is_checked) {
            if locks.changer(key).is_some() {
                return Err(Obstacle { key: key.clone(), mode: LockMode::Exclusive });
            }
            self.check(key);
        }
        Ok(())
    }

    /// The [effects](Effect), encoded end to end. Their claims are the ones that `claim` makes.
    pub fn take_effects(&mut self) -> Vec<u8> {
        let mut effects = std::mem::take(&mut self.appends);
        effects.reserve_exact(self.bytes());
        for (start, end) in self.ranges.keys() {
            push(&mut effects, start, end.as_deref().map_or(Kind::CheckFrom, Kind::CheckUntil));
        }
        for (key, touch) in self.touched.iter() {
            touch.effects().for_each(|kind| push(&mut effects, key, kind));
        }
        effects
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        let touched = self.touched.iter().map(|(key, touch)| key.len() + touch.bytes());
        self.appends.len() + touched.sum::<usize>()
    }
}

fn push(effects: &mut Vec<u8>, key: &[u8], kind: Kind) {
    codec::encode_into(&Effect { key, kind }, effects);
}
