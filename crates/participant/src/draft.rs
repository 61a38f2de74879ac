//! Early validation: a branch is evaluated in memory, before anything is claimed.
//!
//! A draft sees committed data and the branch's own earlier operations. Where the answer depends on
//! an undecided attempt it is *blocked*, never guessed. So a refusal is true whichever way the
//! undecided attempts end: "taken" is never said of a seat that then goes unsold.

use bytes::Bytes;
use ledgerline_model::{Limits, Query, Reason, Timestamp, TxnId};
use ledgerline_protocol::{BranchBody, codec, probe};
use ledgerline_storage::Fault;

use crate::effect::{Effect, Kind, Reservation, Starts};
use crate::key::FewKeys;
use crate::locks::{Locks, Ticket};
use crate::version::{self, Start, Value};
use crate::{Key, Span, Stop, Store, View, view};

pub enum Validation {
    /// The effects, and what each counter that is added to holds now.
    Valid(Vec<u8>, Starts),
    Refused(Reason, Option<u16>),
    /// The snapshot that it read at is gone.
    Expired,
    /// On this key.
    Blocked(Bytes),
}

pub struct Draft<'a> {
    view: View<'a>,
    locks: &'a Locks,
    ticket: Ticket,
    touched: FewKeys<Touch<'a>>,
    ranges: Vec<Span>,
    /// Encoded.
    effects: Vec<u8>,
    first_blocked: Option<Key>,
}

#[derive(Default)]
struct Touch<'a> {
    /// The branch depends on the committed value.
    checked: bool,
    change: Change<'a>,
}

impl Touch<'_> {
    /// About what its effect takes, besides the key.
    fn bytes(&self) -> usize {
        48 + if let Change::Write(Some(value)) = &self.change { value.bytes() } else { 0 }
    }
}

#[derive(Default)]
enum Change<'a> {
    #[default]
    None,
    Write(Option<Value<'a>>),
    Add(Reservation, Start),
    /// An operation on the key was blocked, so later ones cannot know what they would find.
    Unknown,
}

/// A key's value at this point in the branch.
pub struct Current<'a> {
    pub value: Value<'a>,
    /// `None` if the branch itself has changed it.
    pub version: Option<Timestamp>,
}

/// What a counter must be just after an addition.
pub struct Bounds {
    pub min: i64,
    pub max: i64,
    /// The reason to give for going below `min`.
    pub below: Reason,
}

impl<'a> Draft<'a> {
    /// `view` is of the newest committed data. `ticket` is the branch's rank among those that wait.
    pub(crate) fn new(view: View<'a>, locks: &'a Locks, ticket: Ticket) -> Self {
        let (touched, ranges, effects) = Default::default();
        Self { view, locks, ticket, touched, ranges, effects, first_blocked: None }
    }

    /// Snapshots before `horizon` cannot be read.
    pub(crate) fn validate(
        mut self,
        store: &dyn Store,
        txn: TxnId,
        body: &'a BranchBody,
        horizon: Timestamp,
    ) -> Result<Validation, Fault> {
        let refusal = |result, op| match result {
            // A later operation may still fail for certain, and then there is no need to wait.
            Ok(()) | Err(Stop::Blocked) => Ok(None),
            Err(Stop::Refused(reason)) => Ok(Some(Validation::Refused(reason, op))),
            Err(Stop::TooLarge) => Ok(Some(Validation::Refused(Reason::TooLarge, op))),
            Err(Stop::Fault(fault)) => Err(fault),
        };
        if let Some(snapshot) = body.snapshot.filter(|_| !body.reads.is_empty()) {
            if snapshot < horizon {
                probe!("a transaction's snapshot has expired");
                return Ok(Validation::Expired);
            }
            let (then, now) = (self.view.at(snapshot), self.view.at(Timestamp::MAX));
            for query in &body.reads {
                if let Some(refused) = refusal(self.confirm_read(store, query, &then, &now), None)?
                {
                    return Ok(refused);
                }
            }
            // A conflict goes before any other reason, so the operations must wait for the reads.
            if self.first_blocked.is_some() {
                return Ok(self.conclude());
            }
        }
        for step in &body.steps {
            if let Some(refused) = refusal(store.stage(step, txn, &mut self), Some(step.op))? {
                return Ok(refused);
            }
        }
        Ok(self.conclude())
    }

    pub fn limits(&self) -> &Limits {
        self.view.limits()
    }

    /// Reads a key, and has it stay that way until the attempt is decided.
    pub fn get(&mut self, key: &Key) -> Result<Option<Current<'a>>, Stop> {
        let own_delta = match self.change(key) {
            Change::Write(value) => {
                return Ok(value.clone().map(|value| Current { value, version: None }));
            }
            Change::Unknown => return Err(Stop::Blocked),
            Change::Add(reservation, _) => Some(reservation.delta),
            Change::None => None,
        };
        if self.locks.get(key).is_some_and(|lock| lock.is_changing()) {
            return Err(self.block(key));
        }
        let found = self.view.get(key)?;
        self.touch(key).checked = true;
        Ok(match own_delta {
            None => found.map(|found| Current { value: found.value, version: Some(found.version) }),
            Some(delta) => {
                let value = version::plus(found.as_ref().map(|found| &found.value), delta);
                Some(Current { value, version: None })
            }
        })
    }

    /// Sets a key, or with `None` deletes it.
    pub fn write(&mut self, key: &Key, value: Option<Value<'a>>) -> Result<(), Stop> {
        if self.locks.get(key).is_some() || self.locks.is_in_checked_range(key) {
            return Err(self.block(key));
        }
        self.touch(key).change = Change::Write(value);
        Ok(())
    }

    /// Adds to a counter without shutting out other additions. `rules` may judge whether the key
    /// exists and what kind of value it has, but not a counter's total, which is still in flux.
    pub fn add(
        &mut self,
        key: &Key,
        delta: i64,
        rules: impl FnOnce(Option<&Value>) -> Result<Bounds, Reason>,
    ) -> Result<(), Stop> {
        let lock = self.locks.get(key);
        let unbounded = Reservation { delta: 0, least: i64::MIN.into(), most: i64::MAX.into() };
        let (start, earlier) = match self.change(key) {
            Change::Unknown => return Err(Stop::Blocked),
            Change::Write(value) => (value.clone(), None),
            _ if lock.is_some_and(|lock| lock.writer.is_some()) => return Err(self.block(key)),
            change => {
                let earlier =
                    if let Change::Add(earlier, _) = change { *earlier } else { unbounded };
                let found = self.view.get(key)?;
                let seen = Start::of(found.as_ref());
                (found.map(|found| found.value), Some((earlier, seen)))
            }
        };
        let bounds = rules(start.as_ref())?;
        let delta = earlier.map_or(0, |(earlier, _)| earlier.delta) + i128::from(delta);
        let (least, most) = (i128::from(bounds.min) - delta, i128::from(bounds.max) - delta);

        let total = version::total_of(start.as_ref());
        let escrow = lock.and_then(|lock| lock.escrow.as_ref());
        let lowest = total + escrow.map_or(0, |escrow| escrow.debits);
        let highest = total + escrow.map_or(0, |escrow| escrow.credits);
        if highest < least {
            return Err(bounds.below.into());
        } else if lowest > most {
            return Err(Reason::OutOfBounds.into());
        }
        let Some((earlier, seen)) = earlier else {
            return self.write(key, Some(version::plus(start.as_ref(), delta)));
        };
        let disturbs_others = lock.is_some_and(|lock| lock.checkers > 0)
            || escrow.is_some_and(|escrow| !escrow.has_room_for(delta, total))
            || self.locks.is_in_checked_range(key);
        if lowest < least || highest > most || disturbs_others {
            return Err(self.block(key));
        }
        let (least, most) = (least.max(earlier.least), most.min(earlier.most));
        self.touch(key).change = Change::Add(Reservation { delta, least, most }, seen);
        Ok(())
    }

    /// Adds a row that never changes, under `prefix`, the commit's timestamp and `number`. It takes
    /// no lock, so the branch must also change a key that the row's readers have in their span.
    pub fn append(&mut self, prefix: &Key, number: u16, row: &[u8]) {
        // With room for the change that goes with it.
        self.effects.reserve(2 * prefix.len() + row.len() + 64);
        push(&mut self.effects, prefix, Kind::Append(number, row));
    }

    /// Checks that an earlier read would answer the same now, and has it stay so.
    fn confirm_read(
        &mut self,
        store: &dyn Store,
        query: &Query,
        then: &View,
        now: &View,
    ) -> Result<(), Stop> {
        let answer = store.read(query, then)?;
        if then.take_saw_newer() && view::has_changed(store, query, &answer, now)? {
            return Err(Reason::Conflict.into());
        }
        let span = store.span(query);
        let locks = self.locks;
        if let Some((key, _)) = locks.between(&span.start, &span.end).find(|l| l.1.is_changing()) {
            return Err(self.block(key));
        }
        match span.single_key() {
            Some(key) => self.touch(key).checked = true,
            None => self.ranges.push(span),
        }
        Ok(())
    }

    fn conclude(mut self) -> Validation {
        if let Some(key) = &self.first_blocked {
            return Validation::Blocked(Bytes::copy_from_slice(key));
        }
        // Even a key that is free now belongs first to those who were waiting for it.
        if self.locks.has_waiters() {
            let keys = self.touched.iter().map(|(key, _)| Span::only(key.clone()));
            let earlier =
                |span: Span| self.locks.earlier_waiter(&span.start, &span.end, self.ticket);
            if let Some(key) = keys.chain(self.ranges.iter().cloned()).find_map(earlier) {
                probe!("a free key is left for an earlier waiter");
                return Validation::Blocked(key.clone());
            }
        }
        let (effects, mut starts) = (&mut self.effects, Starts::new());
        effects.reserve(self.touched.iter().map(|(key, touch)| key.len() + touch.bytes()).sum());
        for span in &self.ranges {
            push(effects, &span.start, Kind::CheckUntil(&span.end));
        }
        for (key, Touch { checked, change }) in self.touched.iter() {
            if *checked && !matches!(change, Change::Write(_)) {
                push(effects, key, Kind::Check);
            }
            match change {
                Change::Write(value) => {
                    push(effects, key, Kind::Write(value.as_ref().map(Value::borrowed)));
                }
                Change::Add(reservation, start) => {
                    push(effects, key, Kind::Add(*reservation));
                    starts.push(*start);
                }
                Change::None | Change::Unknown => {}
            }
        }
        if effects.len() > self.view.limits().effects_bytes {
            return Validation::Refused(Reason::TooLarge, None);
        }
        Validation::Valid(self.effects, starts)
    }

    fn change(&self, key: &Key) -> &Change<'a> {
        self.touched.get(key).map_or(&Change::None, |touch| &touch.change)
    }

    fn touch(&mut self, key: &Key) -> &mut Touch<'a> {
        self.touched.entry(key)
    }

    fn block(&mut self, key: &Key) -> Stop {
        self.touch(key).change = Change::Unknown;
        self.first_blocked.get_or_insert_with(|| key.clone());
        Stop::Blocked
    }
}

fn push(effects: &mut Vec<u8>, key: &[u8], kind: Kind) {
    codec::encode_into(&Effect { key, kind }, effects);
}
