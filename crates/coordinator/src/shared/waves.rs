//! A coordinator's clock. Each *tick* sends one wave to the shards, and ends in one log entry.
//!
//! A write, a wake-up and a sync each cost about the same for one transaction as for a hundred. So
//! what is meant for the shards is held here until the tick is over, and then leaves as a *wave*,
//! together with one request for timestamps. When the wave's votes are in, the catalog is asked once
//! more if some vote needs that, and then the decisions go into the log. The steps share
//! the one clock, so a transaction waits for it once, and not once for each step.
//!
//! On a busy node, reads get their timestamps just before a wave, and leave with it. A read that went by itself would cost
//! two wake-ups, and its shard would then refuse the timestamps of the commits that are on their way.
//!
//! A tick is as long as its wave was large. So a quiet node hardly waits, and a busy one makes a
//! bounded number of writes and syncs a second. The clock only delays things, by one tick at most
//! for each step, so no outcome depends on it. `journal/one-clock.md` has the measurements.

use std::{mem, time::Duration};

use bytes::Bytes;
use ledgerline_model::{ByNode, NodeId};
use ledgerline_protocol::{FrameWriter, Message, Moment, Outbox, Prepare, ToShard, Tuning};

use crate::shared::budget::cost;
use crate::shared::stamper::Demand;

/// What each shard that a wave goes to, and each message in it, adds to its tick.
const TICK_PER_SHARD: Duration = Duration::from_micros(110);
const TICK_PER_MESSAGE: Duration = Duration::from_micros(3);
/// With fifty shards at the peak, 4 ms took 3% more CPU and made no wait shorter.
const LONGEST_TICK: Duration = Duration::from_micros(5_500);
/// Writes that may be made between two waves, for messages that are wanted soon.
const EARLY_WRITES: usize = 24;
/// A busy node makes one only for so many of those, as in a race. At the peak, a write for each took 5% more
/// CPU and made no wait shorter.
const WORTH_A_WRITE: usize = 8;
/// A node is busy once its waves have so many messages. That is about 6,000 checkouts a second.
const BUSY_MESSAGES: usize = 256;
/// A wave waits this long at most for the timestamps of the reads that are to go with it.
const READERS_WAIT: Duration = Duration::from_millis(1);

pub struct Waves {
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
    tick_began: Moment,
    tick_ends: Moment,
    last_batch: Moment,
    /// Whether the catalog has been asked a second time in this tick.
    has_asked_again: bool,
    is_busy: bool,
    readers: Readers,
    /// The last tick that has come as far as its entry.
    decided: TickNumber,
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
    has_a_branch: bool,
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

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct TickNumber(u64);

impl Waves {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            held: ByNode::default(),
            recipients: Vec::new(),
            messages: 0,
            most_messages: tuning.turn_work.div_ceil(2 * cost::MESSAGE) as usize,
            early: Vec::new(),
            early_writes_left: EARLY_WRITES,
            phase: Phase::Deciding,
            voters: Vec::new(),
            votes_due: Moment::default(),
            tick_began: Moment::default(),
            tick_ends: Moment::default(),
            last_batch: Moment::default(),
            has_asked_again: false,
            is_busy: false,
            readers: Readers::None,
            decided: TickNumber::default(),
            is_awaited: false,
        }
    }

    /// Each node gets its messages in the order in which they were held.
    ///
    /// Some are *wanted soon*. They are few as a rule, and each is one of several steps that its caller takes in a row.
    pub fn hold(&mut self, to: NodeId, message: ToShard) {
        let is_wanted_soon = match message {
            ToShard::Finish(it) => return self.place_for(to, it.is_urgent).frame.finish(it),
            ToShard::Read(_) => !self.is_busy,
            ToShard::Page(_) => true,
            _ => false,
        };
        let held = self.place_for(to, is_wanted_soon);
        held.messages.extend(held.frame.take().into_iter().chain([message.into()]));
    }

    pub fn hold_branch(&mut self, to: NodeId, prepare: Prepare<()>, body: &Bytes) {
        let held = self.place_for(to, prepare.may_wait);
        held.has_a_branch = true;
        if FrameWriter::takes(body) {
            held.frame.prepare(prepare, body);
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

    pub fn note_reply(&mut self, from: NodeId) {
        if let Some(at) = self.voters.iter().position(|&voter| voter == from) {
            self.voters.swap_remove(at);
            // Those who have missed the tick's entry get a second, or they would wait for a whole tick.
            if self.voters.is_empty() {
                self.phase = Phase::Stamping;
            }
        }
    }

    /// Begins a turn. `is_fetching` says that a batch of timestamps is under way.
    pub fn advance(&mut self, demand: Demand, is_fetching: bool, now: Moment) {
        self.is_awaited = false;
        if self.readers == Readers::Awaited && !is_fetching {
            (self.readers, self.tick_ends) = (Readers::Served, self.tick_ends.min(now));
        }
        if self.messages >= self.most_messages {
            (self.votes_due, self.tick_ends) = (now, now);
        }
        if self.phase == Phase::Voting && (self.voters.is_empty() || self.votes_due <= now) {
            self.phase = Phase::Stamping;
        }
        let is_stamped = !is_fetching && (demand != Demand::Now || self.has_asked_again);
        if self.phase == Phase::Stamping && (is_stamped || self.tick_ends <= now) {
            self.phase = Phase::Deciding;
            self.decided.0 += 1;
        }
    }

    /// Whether a leader may propose an entry now. `last` is the tick in which it last did.
    pub fn grant_entry(&mut self, last: &mut TickNumber, now: Moment) -> bool {
        let is_idle = self.tick_ends <= now && self.recipients.is_empty();
        let is_granted = mem::replace(last, self.decided) != self.decided || is_idle;
        self.is_awaited |= !is_granted;
        is_granted
    }

    /// Whether the catalog may be asked for timestamps now.
    pub fn grant_batch(&mut self, demand: Demand, now: Moment) -> bool {
        let is_granted = match demand {
            Demand::None => return false,
            _ if self.tick_ends <= now => true,
            Demand::WithTheWave => self.last_batch < self.tick_began,
            Demand::Now => {
                self.phase != Phase::Voting && !mem::replace(&mut self.has_asked_again, true)
            }
        };
        if is_granted {
            self.last_batch = now;
        }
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
            if mem::take(&mut held.has_a_branch) && is_a_wave {
                self.voters.push(to);
            }
            held.wanted_soon = 0;
            self.messages -= mem::take(&mut held.count);
            out.extend(held.messages.drain(..).chain(held.frame.take()).map(|it| (to, it)));
        }
        self.early.clear();
    }

    /// When the next wave leaves, if there is anything for it.
    pub fn next_wave(&self) -> Option<Moment> {
        (!self.recipients.is_empty()).then_some(self.tick_ends)
    }

    /// When the clock needs a turn, even if nothing arrives.
    pub fn due(&self) -> Option<Moment> {
        match self.phase {
            _ if !self.is_awaited => self.next_wave(),
            Phase::Voting => Some(self.votes_due),
            Phase::Stamping | Phase::Deciding => Some(self.tick_ends),
        }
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
        (self.tick_began, self.votes_due, self.tick_ends) = (now, now + tick / 2, now + tick);
        (self.phase, self.has_asked_again) = (Phase::Voting, false);
        self.is_busy = self.messages >= BUSY_MESSAGES;
        self.early_writes_left = EARLY_WRITES;
        self.readers = Readers::None;
        self.voters.clear();
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{GroupId, Term, Timestamp};
    use ledgerline_protocol::{AttemptId, Decision, FeedOffset, Finish};

    use super::*;

    const COMMIT: Decision = Decision::Commit { at: Timestamp(1), place: FeedOffset(1) };
    const START: Moment = Moment(5);

    fn finish(decision: Decision, is_urgent: bool) -> ToShard {
        let attempt = AttemptId { group: GroupId(1), term: Term(1), sequence: 1 };
        ToShard::Finish(Finish { attempt, floor: 0, decision, timed: false, is_urgent })
    }

    fn release(waves: &mut Waves, now: Moment) -> Vec<u16> {
        let mut out = Outbox::new();
        waves.release(now, &mut out);
        out.into_iter().map(|(to, _)| to.0).collect()
    }

    /// A clock whose wave has just gone to so many shards.
    fn after_a_wave(shards: u16) -> Waves {
        let mut waves = Waves::new(&Tuning::default());
        (0..shards).for_each(|to| waves.hold(NodeId(to), finish(COMMIT, false)));
        assert_eq!(release(&mut waves, START), Vec::from_iter(0..shards));
        assert_eq!(waves.due(), None);
        waves
    }

    #[test]
    fn a_tick_is_in_proportion_to_its_wave_and_never_long() {
        let each = TICK_PER_SHARD + TICK_PER_MESSAGE;
        for (shards, tick) in [(1, each), (10, 10 * each), (999, LONGEST_TICK)] {
            let (mut waves, end) = (after_a_wave(shards), START + tick);
            waves.hold(NodeId(7), finish(COMMIT, false));
            assert_eq!(waves.due(), Some(end));
            assert!(release(&mut waves, Moment(end.0 - 1)).is_empty());
            assert_eq!(release(&mut waves, end), [7]);
        }
    }

    #[test]
    fn only_so_many_writes_go_ahead_of_each_wave() {
        let (mut waves, end) = (after_a_wave(99), START + LONGEST_TICK);
        for _ in 0..EARLY_WRITES {
            // Two in one turn share a write.
            (0..2).for_each(|_| waves.hold(NodeId(0), finish(Decision::Abort, true)));
            assert!(!release(&mut waves, START).is_empty() && waves.next_wave().is_none());
        }
        waves.hold(NodeId(1), finish(Decision::Abort, true));
        assert!(release(&mut waves, START).is_empty());
        assert_eq!(release(&mut waves, end), [1]);
        waves.hold(NodeId(1), finish(Decision::Abort, true));
        assert_eq!(release(&mut waves, end), [1]);
    }

    #[test]
    fn only_an_urgent_abort_goes_ahead_of_the_next_wave() {
        let mut waves = after_a_wave(1);
        waves.hold(NodeId(1), finish(Decision::Abort, false));
        waves.hold(NodeId(2), finish(Decision::Abort, true));
        waves.hold(NodeId(3), finish(COMMIT, false));
        assert_eq!(release(&mut waves, START), [2]);
    }

    #[test]
    fn a_tick_has_one_entry_after_its_last_vote_and_its_timestamps() {
        let (mut waves, mut last) = (after_a_wave(2), TickNumber::default());
        waves.voters = vec![NodeId(0), NodeId(1)];
        for voter in [1, 0] {
            waves.advance(Demand::Now, false, START);
            assert!(!waves.grant_entry(&mut last, START) && !waves.grant_batch(Demand::Now, START));
            waves.note_reply(NodeId(voter));
        }
        waves.advance(Demand::Now, false, START);
        assert!(!waves.grant_entry(&mut last, START) && waves.grant_batch(Demand::Now, START));
        waves.advance(Demand::None, true, START);
        assert!(!waves.grant_entry(&mut last, START));
        waves.advance(Demand::Now, false, START);
        assert!(waves.grant_entry(&mut last, START));
        assert!(!waves.grant_entry(&mut last, START) && !waves.grant_batch(Demand::Now, START));
        let end = waves.due().expect("both wait for the tick's end");
        assert!(waves.grant_entry(&mut last, end) && waves.grant_batch(Demand::Now, end));
    }

    #[test]
    fn a_busy_wave_waits_for_its_readers_timestamps_but_only_briefly_and_once() {
        for (is_fetching, wait) in [(false, Duration::ZERO), (true, READERS_WAIT)] {
            let (mut waves, end) = (after_a_wave(BUSY_MESSAGES as u16), START + LONGEST_TICK);
            waves.hold(NodeId(7), finish(COMMIT, false));
            waves.advance(Demand::None, false, START);
            assert!(!waves.grant_batch_to_readers(START) && waves.due() == Some(end));
            assert!(waves.grant_batch_to_readers(end) && release(&mut waves, end).is_empty());
            waves.advance(Demand::None, is_fetching, end);
            assert_eq!(waves.due(), Some(end + wait));
            assert!(waves.grant_batch_to_readers(end + wait));
            assert_eq!(release(&mut waves, end + wait), [7]);
        }
    }

    #[test]
    fn late_votes_share_one_more_entry() {
        let (mut waves, mut last) = (after_a_wave(99), TickNumber::default());
        waves.voters = vec![NodeId(0), NodeId(1), NodeId(2)];
        let entries = [0, 1, 2, 2].map(|voter| {
            waves.note_reply(NodeId(voter));
            waves.advance(Demand::None, false, START + LONGEST_TICK / 2);
            waves.grant_entry(&mut last, START + LONGEST_TICK / 2)
        });
        assert_eq!(entries, [true, false, true, false]);
    }

    #[test]
    fn a_busy_node_writes_early_only_for_a_crowd() {
        let mut waves = after_a_wave(BUSY_MESSAGES as u16);
        for count in 1..=2 * WORTH_A_WRITE {
            waves.hold(NodeId(1), finish(Decision::Abort, true));
            assert_eq!(release(&mut waves, START).len(), usize::from(count % WORTH_A_WRITE == 0));
        }
    }

    #[test]
    fn a_silent_shard_costs_the_others_half_a_tick_and_a_silent_catalog_one() {
        for (is_fetching, wait) in [(false, LONGEST_TICK / 2), (true, LONGEST_TICK)] {
            let (mut waves, mut last, mut now) = (after_a_wave(99), TickNumber::default(), START);
            waves.voters = vec![NodeId(0)];
            waves.hold(NodeId(0), finish(COMMIT, false));
            while !waves.grant_entry(&mut last, now) {
                now = waves.due().filter(|&due| due > now).expect("the entry is waited for");
                waves.advance(Demand::None, is_fetching, now);
            }
            assert_eq!(now, START + wait);
        }
    }
}
