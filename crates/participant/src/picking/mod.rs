//! Picks the best available seats for a [claim](ledgerline_model::claim). All of this is private to one leader.
//!
//! It keeps a `map` for each partition and `from` that is asked for, so most picks read no rows. They build the
//! map as far as they need it, and every vote and finish from then on keeps it exact. A pick takes the best open run, and `marks` it.
//!
//! A caller can hear of a commit before this shard does. So seats that an intent would free count as open, and the pick
//! that takes them waits for that intent. It alone waits: the next pick takes the next best.
//!
//! A suggestion may be wrong without harm, since the bound puts have conditions. `none_left` may not. So it is said only
//! if no run could be there however the undecided intents end. Between the two, a pick waits.

mod block;
mod build;
mod map;
mod marks;
mod rows;
mod runs;

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use ledgerline_model::claim::{Claim, Run};
use ledgerline_model::{GroupId, Text, TxnId};
use ledgerline_protocol::work::{self, Allowance, Work};
use ledgerline_protocol::{AttemptId, HashMap, Moment, probe};

use self::block::{Block, Dropped};
use self::build::Build;
use self::map::{Event, SeatMap};
use self::marks::{Mark, Marks};
use crate::branch::effect::{Intent, Kind};
use crate::locks::{Changer, LockMode, Locks, Obstacle, Ticket};
use crate::mvcc::view::View;
use crate::{Key, Setup, Stop};

/// The estimated cost of a pick, apart from its seats.
const PICK_WORK: Work = 500;
/// The maps, but for the largest, may hold this many times `Tuning::backlog_bytes`: by default 64 MiB.
const BACKLOGS: usize = 2;
/// Room for a few small maps, where a test has shrunk that.
const LEAST_BYTES: usize = 16 << 10;
/// One map may hold this many times the rows that a build may examine, as it does if every seat has a short stem of
/// its own. It needs more only if the partition has outgrown that limit.
const LARGEST_MAP_FACTOR: usize = 12;

#[derive(Default)]
pub struct Picking {
    blocks: HashMap<Text, Entry>,
    /// The partitions that have maps, by their last picks.
    by_use: BTreeMap<u64, Text>,
    uses: u64,
    bytes: usize,
    /// The partition with the largest map among those that have changed since it did, and that map's size.
    largest: (Text, usize),
    /// Those that have changed while picks wait in them.
    stirred: VecDeque<Text>,
    pub marks: Marks,
    /// The marks that have become intents, until those end. A transaction that begins again must not pass over its own seats.
    voted: HashMap<TxnId, Box<Mark>>,
    /// Nor over those of an intent from an earlier leader, whose marks are gone. Each has a key that is free once it ends.
    adopted: HashMap<(GroupId, TxnId), Key>,
    dropped: Dropped,
}

#[derive(Default)]
struct Entry {
    block: Block,
    last_use: u64,
    is_stirred: bool,
}

/// Who asks for seats.
#[derive(Clone, Copy)]
pub struct Asker {
    pub attempt: AttemptId,
    pub txn: TxnId,
    pub ticket: Ticket,
    pub now: Moment,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Pick {
    Run(Run),
    NoneLeft,
    /// It waits until [`Picking::next_to_retry`] gives its ticket.
    InLine,
    /// It is to be asked again once the intent that writes this seat has ended.
    Behind(Text),
}

impl Picking {
    /// `intents_from` gives the undecided intents in order, from that attempt on. A pick that is paused, or has missed, is
    /// building a map. Others wait for it until it is asked again, or [forgotten](Self::forget).
    pub fn pick<'a, I: Iterator<Item = (AttemptId, &'a Intent)>>(
        &mut self,
        claim: &Claim,
        Asker { attempt, txn, ticket, now }: Asker,
        intents_from: impl FnOnce(AttemptId) -> I,
        locks: &Locks,
        view: &View,
    ) -> Result<Pick, Stop> {
        work::charge(PICK_WORK);
        if let Some(mark) = self.marks.get(attempt) {
            probe!("a pick is repeated");
            return Ok(Pick::Run(mark.run.clone()));
        } else if let Some(earlier) = self.marks.attempt_of(txn) {
            probe!("a pick ends the mark of its last attempt");
            self.unmark(earlier);
        }
        let Claim { partition, from, .. } = claim;
        if let Some(mark) =
            self.voted.get(&txn).filter(|it| it.is_for(claim)).map(|it| Mark::clone(it))
        {
            // The bound puts will wait for that attempt's end, as those of any other resend do.
            probe!("a pick is given the run that its last attempt holds");
            let run = mark.run.clone();
            self.with_block(partition, |block| block.mark_again(from, &run));
            self.marks.insert(attempt, mark, now);
            return Ok(Pick::Run(run));
        }
        self.note_use(partition);
        let begin = || Build::new(partition, view.setup.topology.limits().examined_bytes);
        let build = |build: &mut Build, map: &mut SeatMap| {
            build.resume((partition, from), map, intents_from, view)
        };
        let is_later = |seat: &str| {
            let changer = locks.changer(&Key::new(partition, seat));
            matches!(changer, Some(Changer::Writer(it)) if it.ticket > ticket)
        };
        let pick = self.with_block(partition, |it| it.pick(claim, ticket, &is_later, begin, build));
        let pick = pick.expect("it is in use");
        if let Ok(Pick::Run(run)) = &pick {
            let (partition, from, run) = (partition.clone(), from.clone(), run.clone());
            self.marks.insert(attempt, Mark { txn, partition, from, run }, now);
        }
        self.trim(view.setup);
        pick
    }

    /// The pick has ended, or has gone to wait for something else.
    pub fn forget(&mut self, claim: &Claim, ticket: Ticket) {
        self.with_block(&claim.partition, |block| block.forget(claim, ticket));
    }

    /// Takes a pick out of its line, if one can now get further.
    pub fn next_to_retry(&mut self) -> Option<Ticket> {
        while let Some(partition) = self.stirred.pop_front() {
            work::charge(PICK_WORK / 4);
            let Some(entry) = self.blocks.get_mut(&partition) else { continue };
            if let Some(ticket) = entry.block.pop_ready() {
                self.stirred.push_back(partition);
                return Some(ticket);
            }
            entry.is_stirred = false;
        }
        None
    }

    /// The attempt is over, and so is its mark, if it has one.
    #[inline]
    pub fn unmark(&mut self, attempt: AttemptId) {
        if !self.marks.is_empty() {
            self.take_mark(attempt);
        }
    }

    /// To be told of every intent that begins. It takes the place of its attempt's mark.
    #[inline]
    pub fn note_vote(&mut self, attempt: AttemptId, intent: &Intent, setup: &Setup) {
        if !self.blocks.is_empty() {
            self.note(intent, Event::Voted, setup);
            if let Some(mark) = self.take_mark(attempt) {
                self.voted.insert(intent.txn, mark);
            }
        }
    }

    /// Or is taken over from the log, which is before any map is built.
    pub fn note_adoption(&mut self, group: GroupId, intent: &Intent) {
        let written = intent.effects().find(|it| matches!(it.kind, Kind::Write(_)));
        self.adopted.extend(written.map(|it| ((group, intent.txn), Key::from_bytes(it.key))));
    }

    /// What a pick must wait for, if such an intent is its own transaction's.
    pub fn obstacle_for(&self, group: GroupId, txn: TxnId) -> Option<Obstacle> {
        let key = self.adopted.get(&(group, txn))?.clone();
        probe!("a pick waits for its last attempt's parked intent");
        Some(Obstacle { key, mode: LockMode::Exclusive })
    }

    /// To be told of every intent that ends.
    #[inline]
    pub fn note_end(&mut self, group: GroupId, intent: &Intent, is_written: bool, setup: &Setup) {
        if !self.adopted.is_empty() {
            self.adopted.remove(&(group, intent.txn));
        }
        if !self.voted.is_empty() {
            self.voted.remove(&intent.txn);
        }
        if !self.blocks.is_empty() {
            self.note(
                intent,
                if is_written { Event::Committed } else { |_| Event::Aborted },
                setup,
            );
        }
    }

    /// What would take too long to free within a turn.
    pub fn take_garbage(&mut self) -> Option<Vec<SeatMap>> {
        (!self.dropped.maps.is_empty()).then(|| mem::take(&mut self.dropped.maps))
    }

    /// A pick whose map has been dropped for lack of memory. It may have ended since.
    pub fn next_to_refuse(&mut self) -> Option<Ticket> {
        self.dropped.picks.pop()
    }

    fn take_mark(&mut self, attempt: AttemptId) -> Option<Box<Mark>> {
        let mark = self.marks.remove(attempt)?;
        self.with_block(&mark.partition, |block| block.unmark(&mark.from, &mark.run));
        Some(mark)
    }

    fn note(&mut self, intent: &Intent, event: fn(bool) -> Event, setup: &Setup) {
        let allowance = Allowance::of(setup.tuning.turn_work);
        for write in build::writes_of(intent) {
            self.with_block(write.partition, |block| {
                // This cannot be paused, whereas a build can.
                while block.maps() > 1 && allowance.is_spent() {
                    block.drop_oldest_map();
                }
                block.note(&write, event);
            });
        }
        self.trim(setup);
    }

    fn note_use(&mut self, partition: &Text) {
        if self.by_use.get(&self.uses) != Some(partition) {
            self.uses += 1;
            let entry = self.blocks.entry(partition.clone()).or_default();
            self.by_use.remove(&mem::replace(&mut entry.last_use, self.uses));
            self.by_use.insert(self.uses, partition.clone());
        }
    }

    /// Drops the maps that have gone unused for longest, until the rest fit.
    fn trim(&mut self, setup: &Setup) {
        let most_for_one =
            setup.topology.limits().examined_bytes.saturating_mul(LARGEST_MAP_FACTOR);
        let most_for_others = LEAST_BYTES.max(BACKLOGS * setup.tuning.backlog_bytes);
        while self.bytes > most_for_others + self.largest.1.min(most_for_one)
            && let Some(oldest) = self.by_use.values().next().cloned()
        {
            self.with_block(&oldest, Block::drop_oldest_map);
        }
    }

    /// `None` if the partition has neither maps nor waiters. Whatever `act` does, the other fields follow.
    fn with_block<T>(&mut self, partition: &str, act: impl FnOnce(&mut Block) -> T) -> Option<T> {
        let Entry { block, last_use, is_stirred } = self.blocks.get_mut(partition)?;
        self.bytes -= block.bytes();
        let result = act(block);
        self.bytes += block.bytes();
        if self.largest.0 == partition {
            self.largest.1 = block.largest_bytes();
        } else if block.bytes() > self.largest.1 && block.largest_bytes() > self.largest.1 {
            self.largest = (partition.into(), block.largest_bytes());
        }
        self.dropped.maps.append(&mut block.dropped.maps);
        self.dropped.picks.append(&mut block.dropped.picks);
        let has_waiters = block.has_waiters();
        if has_waiters && !mem::replace(is_stirred, true) {
            self.stirred.push_back(partition.into());
        }
        if block.maps() == 0 {
            self.by_use.remove(last_use);
            if !has_waiters {
                self.blocks.remove(partition);
            }
        }
        Some(result)
    }
}

#[cfg(test)]
mod tests;
