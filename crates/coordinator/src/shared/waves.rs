//! A coordinator's clock. Each *tick* sends one wave to the shards, and ends in one log entry.
//!
//! A write, a wake-up and a sync each cost about the same for one transaction as for a hundred. So
//! what is meant for the shards is held here until the tick is over, and then leaves as a *wave*.
//! When its votes are in, the catalog is asked for timestamps, and then the decisions go into the log. The steps share
//! the one clock, so a transaction waits for it once, and not once for each step.
//!
//! On a busy node, reads get their timestamps just before a wave, and leave with it. A read that went by itself would cost
//! two wake-ups.
//!
//! A tick is as long as its wave was large. So a quiet node hardly waits, and a busy one makes a
//! bounded number of writes and syncs a second. The clock only delays things, by one tick at most
//! for each step, so no outcome depends on it. `journal/one-clock.md` has the measurements.
//!
//! Two things change that pace (`journal/pacing-by-distance-and-cores.md`). Where cores are short, ticks are *stretched*,
//! and a long one has one entry only. Where the shards are far away, votes come all through the tick, so entries
//! do not wait for the last.
//!
//! Among [many busy groups](super::company), a small wave is paced like a large one, and a full thread has long ticks.
//!
//! A tick that has a parcel also leaves the members' logs time to sync it (`journal/tuning-the-peak.md`).
//! Where many busy groups' members share one disk, ticks grow until that keeps up with their syncs (`journal/many-groups-on-one-disk.md`).

use std::{mem, time::Duration};

use bytes::Bytes;
use ledgerline_model::{ByNode, NodeId};
use ledgerline_protocol::{
    AttemptId, Finish, FrameWriter, Message, Moment, Outbox, Prepare, ToShard, Tuning, probe,
};

use crate::shared::budget::cost;
use crate::shared::company::Company;
use crate::shared::cores::Cores;
use crate::shared::distance::Distance;
use crate::shared::stamper::Demand;
use crate::shared::thread_load::CROWDED;

/// What each shard that a wave goes to, and each message in it, adds to its tick.
const TICK_PER_SHARD: Duration = Duration::from_micros(110);
const TICK_PER_MESSAGE: Duration = Duration::from_micros(3);
/// With fifty shards at the peak, 4 ms took 3% more CPU and made no wait shorter.
const LONGEST_TICK: Duration = Duration::from_micros(5_500);
/// On a crowded machine it is up to so many times as long.
const MOST_STRETCH: f64 = 3.0;
/// And at least so many times, where cores are [`Cores::Contested`].
const CONTESTED_STRETCH: f64 = 2.0;
/// And among [`Company::TooMany`]. On separate machines, waits were longer with 2.5 and with 6.
const COMPANY_STRETCH: f64 = 4.0;
/// A parcel and an entry are four syncs in a row, with their seals. In a tick shorter than this many, each finds the logs
/// still writing the other.
const SYNCS_WITH_A_PARCEL: u32 = 6;
/// For their sake a tick is up to so many times as long. At twice, the waits grew again.
const MOST_FOR_SYNCS: f64 = 1.5;
/// Each tick of each group takes four syncs on every member, so on a shared disk only longer ticks make syncs quick again.
/// A tick there lasts so many syncs, and is up to so many times as long.
const SYNCS_ON_A_SHARED_DISK: u32 = 10;
const MOST_FOR_A_SHARED_DISK: u32 = 8;
/// Between two entries for distant votes, as a share of the tick. At 0.3 no wait was shorter.
const ENTRY_GAP: f64 = 0.45;
/// Writes that may be made between two waves, for messages that are wanted soon.
const EARLY_WRITES: usize = 24;
/// A busy node makes one only for so many of those, as in a race. At the peak, a write for each took 5% more
/// CPU and made no wait shorter.
const WORTH_A_WRITE: usize = 8;
/// A node is busy once its waves have so many messages. That is about 6,000 checkouts a second.
const BUSY_MESSAGES: usize = 256;
/// The same among [`Company::Many`], where each leader has a small share of the load.
const BUSY_MESSAGES_IN_COMPANY: usize = 32;
/// A wave waits this long at most for the timestamps of the reads that are to go with it.
const READERS_WAIT: Duration = Duration::from_millis(1);

pub struct Waves {
    pub distance: Distance,
    /// Whether the cluster's version allows them in frames.
    pub has_sequels: bool,
    pub company: Company,
    /// Other coordinators run on this machine.
    pub has_rivals: bool,
    /// A moving average of those of the logs that this node leads.
    usual_sync: Duration,
    /// At least one.
    stretch: f64,
    /// What the logs need of the next tick, if its wave has a parcel.
    syncs_take: Duration,
    /// This tick is longer for their sake, or the other groups'. Its wave may be twice as large, or a busy leader's would
    /// end it as soon as ever.
    is_roomy: bool,
    held: ByNode<Held>,
    /// The nodes for which something is held, and how many messages that is in all.
    recipients: Vec<NodeId>,
    messages: usize,
    /// A wave of this size leaves at once, so that sending it makes no turn long.
    most_messages: usize,
    /// The recipients that get theirs at the end of this turn, and how many more may in this tick.
    early: Vec<NodeId>,
    early_writes_left: usize,
    phase: Phase,
    /// The nodes that had a branch in the wave, and have not replied since.
    voters: Vec<NodeId>,
    /// A shard that takes longer misses the tick's entry, and so holds up nobody else.
    votes_due: Moment,
    /// The length of this one, without the wait for its readers.
    tick: Duration,
    tick_began: Moment,
    tick_ends: Moment,
    /// Whether the catalog has been asked for the sake of this tick's votes.
    has_asked: bool,
    is_busy: bool,
    readers: Readers,
    /// The last tick that has come as far as its entry.
    decided: u64,
    /// When an entry that was put off in this turn may go, if that is by the gap.
    entry_due: Option<Moment>,
    /// Somebody has been told to wait in this turn, and needs another.
    is_awaited: bool,
}

/// What waits for one node: these messages, and then the frame that is being written.
#[derive(Default)]
struct Held {
    messages: Vec<Message>,
    frame: FrameWriter,
    /// Each part of a frame counts as one.
    count: usize,
    wanted_soon: usize,
    first_branch: Option<AttemptId>,
}

/// Those who have come to read in this tick.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Readers {
    None,
    /// The tick has been drawn out until their batch comes.
    Awaited,
    /// Later ones share the batch that goes with the wave.
    Served,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Voting,
    Stamping,
    Deciding,
}

/// When a leader was last granted one.
#[derive(Default)]
pub struct LastEntry {
    tick: u64,
    at: Moment,
}

/// When the tick began in which a leader was last granted one. A node may lead several groups, and each needs its own.
#[derive(Default)]
pub struct LastRound(Option<Moment>);

impl Waves {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            distance: Distance::default(),
            has_sequels: false,
            company: Company::Few,
            has_rivals: false,
            usual_sync: Duration::ZERO,
            stretch: 1.0,
            syncs_take: Duration::ZERO,
            is_roomy: false,
            held: ByNode::default(),
            recipients: Vec::new(),
            messages: 0,
            most_messages: tuning.turn_work.div_ceil(2 * cost::MESSAGE) as usize,
            early: Vec::new(),
            early_writes_left: EARLY_WRITES,
            phase: Phase::Deciding,
            voters: Vec::new(),
            votes_due: Moment::default(),
            tick: Duration::ZERO,
            tick_began: Moment::default(),
            tick_ends: Moment::default(),
            has_asked: false,
            is_busy: false,
            readers: Readers::None,
            decided: 0,
            entry_due: None,
            is_awaited: false,
        }
    }

    /// Each node gets its messages in the order in which they were held.
    ///
    /// Some are *wanted soon*. They are few as a rule, and each is one of several steps that its caller takes in a row.
    pub fn hold(&mut self, to: NodeId, message: ToShard) {
        let is_wanted_soon = match message {
            ToShard::Finish(it) => return self.hold_finish(to, it),
            ToShard::Read(_) | ToShard::PledgedRead(..) => !self.is_busy,
            ToShard::Page(_) => true,
            _ => false,
        };
        let held = self.place_for(to, is_wanted_soon);
        held.messages.extend(held.frame.take().into_iter().chain([message.into()]));
    }

    pub fn hold_finish(&mut self, to: NodeId, finish: Finish) {
        let has_sequels = self.has_sequels;
        self.place_for(to, finish.is_urgent).frame.finish(finish, has_sequels);
    }

    pub fn hold_branch(&mut self, to: NodeId, prepare: Prepare<()>, body: &Bytes) {
        let has_sequels = self.has_sequels;
        let held = self.place_for(to, prepare.may_wait);
        held.first_branch.get_or_insert(prepare.attempt);
        if FrameWriter::takes(body) {
            held.frame.prepare(prepare, body, has_sequels);
        } else {
            let message = ToShard::Prepare(prepare.with(body.clone())).into();
            held.messages.extend(held.frame.take().into_iter().chain([message]));
        }
    }

    /// Has whatever is held for the node leave at the end of this turn.
    pub fn hurry(&mut self, to: NodeId) {
        if self.held[to].count > 0 {
            self.early.push(to);
        }
    }

    /// What is held for the node was for a shard that it holds no longer.
    pub fn forget(&mut self, node: NodeId) {
        self.messages -= mem::take(&mut self.held[node]).count;
        self.recipients.retain(|&it| it != node);
    }

    /// Takes the share of its time that the thread spends queueing for a core.
    pub fn set_contention(&mut self, contention: f64, cores: Cores) {
        let least = if cores == Cores::Contested { CONTESTED_STRETCH } else { 1.0 };
        self.stretch = (contention / CROWDED).clamp(least, MOST_STRETCH);
    }

    /// The next wave has a parcel, for a log whose syncs take about this long.
    pub fn note_parcel(&mut self, sync: Duration) {
        self.syncs_take = self.syncs_take.max(sync * SYNCS_WITH_A_PARCEL);
    }

    /// To be called once for each wave, with the latest of a leader's.
    pub fn note_sync(&mut self, sync: Duration) {
        self.usual_sync = (self.usual_sync * 7 + sync) / 8;
    }

    pub fn note_reply(&mut self, from: NodeId) {
        if let Some(at) = self.voters.iter().position(|&voter| voter == from) {
            self.voters.swap_remove(at);
            // Those who have missed the tick's entry get a second, or they would wait for a whole tick.
            if self.voters.is_empty() && !self.is_stretched() {
                (self.phase, self.has_asked) = (Phase::Stamping, false);
            }
        }
    }

    /// Begins a turn. `is_fetching` says that a batch of timestamps is under way.
    pub fn advance(&mut self, demand: Demand, is_fetching: bool, now: Moment) {
        (self.is_awaited, self.entry_due) = (false, None);
        if self.readers == Readers::Awaited && !is_fetching {
            (self.readers, self.tick_ends) = (Readers::Served, self.tick_ends.min(now));
        }
        if self.messages >= self.most_messages * if self.is_roomy { 2 } else { 1 } {
            (self.votes_due, self.tick_ends) = (now, now);
        }
        if self.phase == Phase::Voting && (self.voters.is_empty() || self.votes_due <= now) {
            self.phase = Phase::Stamping;
        }
        let is_stamped = !is_fetching && (demand != Demand::Now || self.has_asked);
        if self.phase == Phase::Stamping && (is_stamped || self.tick_ends <= now) {
            self.phase = Phase::Deciding;
            self.decided += 1;
        }
    }

    /// Whether a leader may propose an entry now.
    pub fn grant_entry(&mut self, last: &mut LastEntry, now: Moment) -> bool {
        let is_idle = self.tick_ends <= now && self.recipients.is_empty();
        let goes_by_gaps = self.is_busy && self.distance.is_far() && !self.is_stretched();
        let due = goes_by_gaps.then(|| last.at + self.tick.mul_f64(ENTRY_GAP));
        let is_granted = last.tick != self.decided || is_idle || due.is_some_and(|it| it <= now);
        if is_granted {
            *last = LastEntry { tick: self.decided, at: now };
        } else {
            self.entry_due = self.entry_due.into_iter().chain(due).min();
        }
        self.is_awaited |= !is_granted;
        is_granted
    }

    /// A leader puts its entry off until then, for reasons of its own.
    pub fn await_entry(&mut self, due: Moment) {
        self.entry_due = Some(self.entry_due.map_or(due, |it| it.min(due)));
    }

    /// Whether the catalog may be asked for timestamps now.
    pub fn grant_batch(&mut self, demand: Demand, now: Moment) -> bool {
        let is_granted = match demand {
            Demand::None => return false,
            _ if self.tick_ends <= now => true,
            Demand::Now => self.phase != Phase::Voting && !mem::replace(&mut self.has_asked, true),
        };
        self.is_awaited |= !is_granted;
        is_granted
    }

    /// Whether a leader may ask its followers for a round of confirmation now, for the sake of its aborts.
    pub fn grant_round(
        &mut self,
        last: &mut LastRound,
        is_one_under_way: bool,
        now: Moment,
    ) -> bool {
        let (is_over, has_votes) = (self.tick_ends <= now, self.phase != Phase::Voting);
        let is_granted = match self.company {
            _ if !self.is_busy => true,
            Company::Few => is_over || has_votes && !is_one_under_way,
            // The next tick has one, unless there is no wave to begin it.
            _ if is_over && self.recipients.is_empty() => true,
            _ => (has_votes || is_over) && last.0.replace(self.tick_began) != Some(self.tick_began),
        };
        self.is_awaited |= !is_granted;
        is_granted
    }

    /// Whether it may be asked for the sake of reads alone.
    pub fn grant_batch_to_readers(&mut self, now: Moment) -> bool {
        let (is_first, is_over) = (self.readers == Readers::None, self.tick_ends <= now);
        let is_granted = is_over || is_first && !self.is_busy && self.phase != Phase::Voting;
        if is_over && is_first && self.is_busy {
            (self.readers, self.tick_ends) = (Readers::Awaited, now + READERS_WAIT);
        } else if is_granted {
            self.readers = Readers::Served;
        }
        self.is_awaited |= !is_granted;
        is_granted
    }

    /// Ends a turn: sends the wave if the tick is over, and otherwise what may go early.
    pub fn release(&mut self, now: Moment, out: &mut Outbox) {
        let is_a_wave = self.next_wave().is_some_and(|due| due <= now);
        if is_a_wave {
            self.begin_tick(now);
        } else if self.early.is_empty() {
            return;
        }
        for to in self.recipients.extract_if(.., |to| is_a_wave || self.early.contains(to)) {
            let held = &mut self.held[to];
            if let Some(attempt) = held.first_branch.take().filter(|_| is_a_wave) {
                self.distance.note_branch(to, attempt, now);
                self.voters.push(to);
            }
            held.wanted_soon = 0;
            self.messages -= mem::take(&mut held.count);
            out.extend(held.messages.drain(..).chain(held.frame.take()).map(|it| (to, it)));
        }
        self.early.clear();
    }

    pub fn last_wave(&self) -> Moment {
        self.tick_began
    }

    /// When the next wave leaves, if there is anything for it.
    pub fn next_wave(&self) -> Option<Moment> {
        (!self.recipients.is_empty()).then_some(self.tick_ends)
    }

    /// When the clock needs a turn, even if nothing arrives.
    pub fn due(&self) -> Option<Moment> {
        let step = match self.phase {
            _ if !self.is_awaited => self.next_wave(),
            Phase::Voting => Some(self.votes_due),
            Phase::Stamping | Phase::Deciding => Some(self.tick_ends),
        };
        step.into_iter().chain(self.entry_due).min()
    }

    /// A leader with a small machine to itself may be stretched a little, and still has cores for more entries.
    fn is_stretched(&self) -> bool {
        self.tick > LONGEST_TICK * 3 / 2
    }

    /// Counts one more message for the node.
    fn place_for(&mut self, to: NodeId, is_wanted_soon: bool) -> &mut Held {
        let held = &mut self.held[to];
        held.wanted_soon += usize::from(is_wanted_soon);
        let is_worth_it = held.wanted_soon >= if self.is_busy { WORTH_A_WRITE } else { 1 };
        if is_worth_it && self.early_writes_left > 0 && !self.early.contains(&to) {
            self.early_writes_left -= 1;
            self.early.push(to);
        }
        if held.count == 0 {
            self.recipients.push(to);
        } else if held.frame.is_full() {
            held.messages.extend(held.frame.take());
        }
        held.count += 1;
        self.messages += 1;
        held
    }

    fn begin_tick(&mut self, now: Moment) {
        let (shards, messages) = (self.recipients.len() as u32, self.messages as u32);
        let tick = LONGEST_TICK.min(TICK_PER_SHARD * shards + TICK_PER_MESSAGE * messages);
        let mut for_syncs = mem::take(&mut self.syncs_take).min(tick.mul_f64(MOST_FOR_SYNCS));
        if self.has_rivals && self.company >= Company::Many {
            let for_the_disk = self.usual_sync * SYNCS_ON_A_SHARED_DISK;
            for_syncs = for_syncs.max(for_the_disk.min(tick * MOST_FOR_A_SHARED_DISK));
        }
        let is_long = self.company == Company::TooMany;
        if is_long {
            probe!("a tick is long, since the thread is full of many groups' ticks");
        }
        let stretched = tick.mul_f64(self.stretch.max(if is_long { COMPANY_STRETCH } else { 1.0 }));
        self.is_roomy = for_syncs > stretched || is_long;
        let tick = stretched.max(for_syncs);
        self.tick = tick;
        (self.tick_began, self.votes_due, self.tick_ends) = (now, now + tick / 2, now + tick);
        (self.phase, self.has_asked) = (Phase::Voting, false);
        let is_alone = self.company == Company::Few;
        self.is_busy =
            self.messages >= if is_alone { BUSY_MESSAGES } else { BUSY_MESSAGES_IN_COMPANY };
        self.early_writes_left = EARLY_WRITES;
        self.readers = Readers::None;
        self.voters.clear();
    }
}

#[cfg(test)]
mod tests;
