//! Early validation: a branch's operations are evaluated in memory, and change nothing.
//!
//! A draft sees committed data and the branch's own earlier operations. Where the answer depends on
//! an undecided attempt it is *blocked*, never guessed. So a refusal is true whichever way the
//! undecided attempts end: "taken" is never said of a seat that then goes unsold.

use ledgerline_model::{Limits, Reason, Text, Timestamp};
use ledgerline_protocol::work::{self, Work};

use crate::branch::changes::{Change, Changes};
use crate::locks::Reservation;
use crate::locks::{Changer, LockMode, Locks, Obstacle};
use crate::mvcc::version::{self, Counter, Value};
use crate::mvcc::view::{BYTE_WORK, Tally, View};
use crate::{Key, Stop};

/// What a store type evaluates an operation with.
pub struct Draft<'a> {
    pub(crate) view: &'a View<'a>,
    pub(crate) locks: &'a mut Locks,
    pub(crate) changes: &'a mut Changes,
    pub(crate) tally: &'a mut Tally,
    /// The first key that was in the branch's way.
    pub(crate) obstacle: &'a mut Option<Obstacle>,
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

impl Draft<'_> {
    pub fn limits(&self) -> Limits {
        *self.view.setup.topology.limits()
    }

    /// Reads a key, and has it stay that way until the attempt is decided.
    pub fn get(&mut self, key: &Key) -> Result<Option<Current<'_>>, Stop> {
        let own_delta = match self.changes.reopen(key, self.locks) {
            Change::Unknown => return Err(Stop::Blocked),
            Change::Write(_) => return self.get_own_write(key),
            Change::Add(reservation, _) => Some(reservation.delta),
            Change::None => None,
        };
        if self.locks.changer(key).is_some() {
            return Err(self.block(key, LockMode::Exclusive));
        }
        let found = self.view.newest(key, |version| version.into_owned().found())?.flatten();
        if let Some(found) = &found {
            self.tally.examine(key, &found.value)?;
        }
        self.changes.check(key);
        Ok(match own_delta {
            None => found.map(|found| Current { value: found.value, version: Some(found.version) }),
            Some(delta) => {
                let value = version::plus(found.as_ref().map(|found| &found.value), delta);
                Some(Current { value, version: None })
            }
        })
    }

    /// Reads a key of which the caller needs only what no commit can change once it exists. So if it has
    /// been committed, this takes no lock and waits for nobody.
    pub fn get_lasting(&mut self, key: &Key) -> Result<Option<Value<'static>>, Stop> {
        match self.view.newest(key, |version| version.into_owned().value)?.flatten() {
            Some(value) => self.tally.examine(key, &value).map(|_| Some(value)),
            None => Ok(self.get(key)?.map(|it| it.value.into_owned())),
        }
    }

    /// The transaction is refused unless the operation's other leg names the same currency.
    pub fn name_currency(&mut self, op: u16, currency: Text) {
        self.changes.currencies.push((op, currency));
    }

    /// Sets a key, or with `None` deletes it.
    pub fn write(&mut self, key: &Key, value: Option<Value>) -> Result<(), Stop> {
        self.changes.reopen(key, self.locks);
        if self.locks.changer(key).is_some() || self.locks.is_checked(key, self.changes.owner()) {
            return Err(self.block(key, LockMode::Exclusive));
        }
        work::charge(BYTE_WORK * value.as_ref().map_or(0, Value::bytes) as Work);
        self.changes.set(key, Change::Write(value.map(Value::into_owned)));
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
        let earlier = match self.changes.reopen(key, self.locks) {
            Change::Unknown => return Err(Stop::Blocked),
            Change::Write(own) => {
                let total = version::total_of(own.as_ref());
                rules(own.as_ref())?.reserve(delta.into(), (total, total))?;
                let sum = version::plus(own.as_ref(), delta.into());
                return self.write(key, Some(sum));
            }
            Change::Add(earlier, _) => *earlier,
            Change::None => Reservation::NONE,
        };
        let delta = earlier.delta + i128::from(delta);
        let mode = LockMode::of_addition(delta);
        let escrow = match self.locks.changer(key) {
            Some(Changer::Writer(_)) => return Err(self.block(key, mode)),
            Some(Changer::Adders(escrow)) => Some(escrow),
            None => None,
        };
        // While a counter has pending additions, the lock table knows its committed value.
        let (counter, value) = match escrow {
            Some(escrow) => (escrow.committed(), escrow.committed().value()),
            None => {
                let both = |it: version::Version| (Counter::of(&it), it.into_owned().value);
                self.view.newest(key, both)?.unwrap_or_default()
            }
        };
        if let Some(value) = &value {
            self.tally.examine(key, value)?;
        }
        let total = i128::from(counter.total());
        let (lowest, highest) = escrow.map_or((total, total), |escrow| escrow.extremes());
        let reserved = rules(value.as_ref()).and_then(|it| it.reserve(delta, (lowest, highest)));
        // Unlike an addition, its failure depends on the committed value.
        let Reservation { least, most, .. } = reserved.inspect_err(|_| self.changes.check(key))?;

        let disturbs_others = self.locks.is_checked(key, self.changes.owner())
            || escrow.is_some_and(|escrow| !escrow.has_room_for(delta));
        if lowest < least || highest > most || disturbs_others {
            return Err(self.block(key, mode));
        }
        let (least, most) = (least.max(earlier.least), most.min(earlier.most));
        self.changes.set(key, Change::Add(Reservation { delta, least, most }, counter));
        Ok(())
    }

    /// Adds a row that never changes, under `prefix`, the commit's timestamp and `number`. It takes
    /// no lock, so the branch must also change a key that the row's readers have in their span.
    pub fn append(&mut self, prefix: &Key, number: u16, row: &[u8]) {
        work::charge(BYTE_WORK * row.len() as Work);
        self.changes.append(prefix, number, row);
    }

    fn get_own_write(&mut self, key: &Key) -> Result<Option<Current<'_>>, Stop> {
        let Change::Write(Some(value)) = self.changes.reopen(key, self.locks) else {
            return Ok(None);
        };
        // Otherwise thousands of patches to one large document would be within every limit.
        self.tally.examine(key, value)?;
        Ok(Some(Current { value: value.borrowed(), version: None }))
    }

    fn block(&mut self, key: &Key, mode: LockMode) -> Stop {
        self.changes.set(key, Change::Unknown);
        self.obstacle.get_or_insert_with(|| Obstacle { key: key.clone(), mode });
        Stop::Blocked
    }
}

impl Bounds {
    /// What the counter must be before `delta` is added. Refuses an addition that fails wherever
    /// between `lowest` and `highest` the counter ends up.
    fn reserve(self, delta: i128, (lowest, highest): (i128, i128)) -> Result<Reservation, Reason> {
        let (least, most) = (i128::from(self.min) - delta, i128::from(self.max) - delta);
        if highest < least {
            Err(self.below)
        } else if lowest > most {
            Err(Reason::OutOfBounds)
        } else {
            Ok(Reservation { delta, least, most })
        }
    }
}
