//! Logs each wave's bodies as a [parcel](crate::decision::parcels) while the shards vote, so that its commits need only name it.
//!
//! That is only a way to write less. A commit carries its bodies in its own entry whenever it may not name their parcel, and
//! it waits for that only while ten members are about to have their pieces.

use std::{collections::VecDeque, mem, time::Duration};

use ledgerline_model::{layout::ClusterVersion, status::Waits};
use ledgerline_protocol::{Moment, probe, work};
use ledgerline_replica::{ParcelId, Spread};

use super::{Context, DecisionLeader};
use crate::decision::outcomes::Record;
use crate::decision::parcels::Name;
use crate::shared::budget::cost;

/// After the seventh member, commits wait as long again for the tenth, and at least this long. So disks that are all slow
/// get no more bytes, and members that are far away hold up nobody.
const LEAST_PATIENCE: Duration = Duration::from_millis(5);
/// An attempt that takes longer carries its bodies, since no log can be cut beyond an open parcel.
const LONGEST_OPEN: Duration = Duration::from_millis(500);
/// Parcels pause if under half of the bytes of so many were named, because they were late or their attempts were refused.
const JUDGED_TOGETHER: usize = 16;
/// Each pause is twice the last, unless parcels have paid in between.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

#[derive(Default)]
pub struct Parcelling {
    /// Whether the next wave's bodies are gathered.
    is_on: bool,
    gathered: Vec<u8>,
    /// Counts the times that those have been taken, for a parcel or for none.
    round: u32,
    /// The parcels that may be named, oldest first.
    open: VecDeque<Open>,
    /// Attempts that no longer wait for theirs.
    ready: VecDeque<u64>,
    /// Those have missed their tick's entry.
    is_entry_due: bool,
    /// Of the latest parcel that is closed, if no record says so yet.
    closed: Option<ParcelId>,
    thrift: Thrift,
    /// A moving average of this member's, which stands for the others'.
    sync: Duration,
}

/// Where an attempt's bodies were put.
#[derive(Clone, Copy)]
pub struct Slot {
    round: u32,
    start: u32,
}

struct Open {
    round: u32,
    id: ParcelId,
    made: Moment,
    /// No attempt from this one on has a slot in it.
    next_sequence: u64,
    /// `None` unless it is on ten in this turn.
    on_ten_since: Option<Moment>,
    on_majority_since: Option<Moment>,
    is_late: bool,
    waiting: Vec<u64>,
    bytes: usize,
    named_bytes: usize,
}

/// Whether parcels pay.
#[derive(Default)]
struct Thrift {
    parcels: usize,
    bytes: usize,
    named_bytes: usize,
    pause: Duration,
    resumes_at: Moment,
}

impl Thrift {
    fn count(&mut self, parcel: &Open, now: Moment) {
        if now < self.resumes_at {
            return;
        }
        self.parcels += 1;
        self.bytes += parcel.bytes;
        self.named_bytes += parcel.named_bytes;
        if self.parcels < JUDGED_TOGETHER {
            return;
        }
        let mut pause = Duration::ZERO;
        if 2 * self.named_bytes < self.bytes {
            probe!("parcels pause, since few are named");
            pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        }
        *self = Self { pause, resumes_at: now + pause, ..Self::default() };
    }
}

impl Parcelling {
    /// Has [`Self::pop_ready`] give the attempt later, if its parcel is about to be on ten members.
    pub fn holds_back(&mut self, sequence: u64, slot: Option<Slot>) -> bool {
        let awaited = self.parcel_of(slot).filter(|it| it.on_ten_since.is_none() && !it.is_late);
        awaited.map(|it| it.waiting.push(sequence)).is_some()
    }

    /// It may have ended meanwhile.
    pub fn pop_ready(&mut self) -> Option<u64> {
        self.ready.pop_front().inspect(|_| self.is_entry_due = true)
    }

    /// For a head that is proposed in this turn, and whose bodies have so many bytes.
    pub fn name(&mut self, slot: Option<Slot>, bytes: usize, waits: &mut Waits) -> Option<Name> {
        let parcel = self.parcel_of(slot)?;
        waits.parcel.record(parcel.on_ten_since? - parcel.made);
        probe!("a commit names a parcel");
        parcel.named_bytes += bytes;
        Some(Name { number: parcel.id.number, start: slot?.start })
    }

    /// Whether the next entry should go now, or else wait for commits, whatever the clock says. `None` leaves it to the clock.
    pub fn wants_an_entry(&self) -> Option<bool> {
        let has_waiters = self.open.iter().any(|it| !it.waiting.is_empty());
        (self.is_entry_due || has_waiters).then_some(self.is_entry_due)
    }

    pub fn note_entry(&mut self) {
        self.is_entry_due = false;
    }

    fn parcel_of(&mut self, slot: Option<Slot>) -> Option<&mut Open> {
        let round = slot?.round;
        self.open.iter_mut().rfind(|it| it.round == round)
    }
}

impl DecisionLeader {
    /// All of the attempt's branches are to go with the next wave, or have gone. So a buyer who loses a race costs no bytes.
    pub(super) fn parcel(&mut self, sequence: u64, cx: &mut Context) {
        let most_bytes = cx.shared.tuning.entry_bytes;
        let Some(attempt) = self.attempts.get(sequence).filter(|_| self.parcelling.is_on) else {
            return;
        };
        let bytes: usize = attempt.plan.branches.iter().map(|it| it.body.len()).sum();
        if attempt.has_unsent_branches() || bytes > most_bytes {
            return;
        } else if self.parcelling.gathered.len() + bytes > most_bytes {
            self.handle_wave(cx);
        }
        let Parcelling { gathered, round, is_on: true, .. } = &mut self.parcelling else { return };
        let attempt = self.attempts.get_mut(sequence).expect("it is live");
        attempt.slot = Some(Slot { round: *round, start: gathered.len() as u32 });
        attempt.plan.branches.iter().for_each(|it| gathered.extend_from_slice(&it.body));
        work::charge(bytes as u64 / 4);
    }

    pub fn handle_wave(&mut self, cx: &mut Context) {
        let is_on = cx.shared.has_outgrown_its_beginning
            && cx.shared.topology.layout().versions.active >= ClusterVersion::PARCELS
            && cx.now >= self.parcelling.thrift.resumes_at
            && !self.is_followed(cx)
            && cx.replica.can_propose_parcel();
        cx.shared.waves.note_sync(cx.replica.recent_write());
        let Parcelling { gathered, round, open, sync, .. } = &mut self.parcelling;
        let bytes = gathered.len();
        if is_on && bytes >= cx.shared.tuning.parcel_bytes {
            *sync = (*sync * 15 + cx.replica.recent_write()) / 16;
            cx.shared.waves.note_parcel(*sync);
            let bodies = mem::replace(gathered, Vec::with_capacity(bytes + bytes / 4));
            open.push_back(Open {
                round: *round,
                id: cx.replica.propose_parcel(bodies.into()),
                made: cx.now,
                next_sequence: self.attempts.next_number(),
                on_ten_since: None,
                on_majority_since: None,
                is_late: false,
                waiting: Vec::new(),
                bytes,
                named_bytes: 0,
            });
        }
        gathered.clear();
        *round = round.wrapping_add(1);
        self.parcelling.is_on = is_on;
    }

    /// Finds which parcels may be named in this turn, and closes those that will be no more.
    pub(super) fn watch_parcels(&mut self, cx: &mut Context) {
        if self.parcelling.open.is_empty() {
            return;
        }
        // A reader's hold is about to be logged, and it must be able to read every entry after that one.
        let is_followed = self.is_followed(cx);
        let Parcelling { open, ready, closed, thrift, .. } = &mut self.parcelling;
        while let Some(parcel) = open.pop_front_if(|it| {
            is_followed
                || it.next_sequence <= self.attempts.floor()
                || cx.now - it.made >= LONGEST_OPEN
        }) {
            thrift.count(&parcel, cx.now);
            ready.extend(parcel.waiting);
            *closed = Some(parcel.id);
        }
        for parcel in open {
            let spread = cx.replica.parcel_spread(parcel.id);
            if spread >= Spread::Majority {
                parcel.on_majority_since.get_or_insert(cx.now);
            }
            let is_on_ten = spread == Spread::Ten;
            parcel.on_ten_since = parcel.on_ten_since.or(Some(cx.now)).filter(|_| is_on_ten);
            let late_at =
                parcel.on_majority_since.map(|it| it + LEAST_PATIENCE.max(it - parcel.made));
            parcel.is_late = late_at.is_some_and(|it| it <= cx.now);
            if let Some(due) = late_at.filter(|_| !is_on_ten && !parcel.is_late) {
                cx.shared.waves.await_entry(due);
            }
            if is_on_ten || parcel.is_late {
                if !is_on_ten && !parcel.waiting.is_empty() {
                    probe!("commits stop waiting for a tenth member");
                }
                ready.extend(parcel.waiting.drain(..));
            }
        }
    }

    /// Every head that names a closed parcel is among the proposals by now.
    pub(super) fn log_closed_parcels(&mut self, now: Moment) {
        if let Some(parcel) = self.parcelling.closed.take() {
            self.proposals.push(&Record::Close(parcel.next().number), cost::VISIT);
            self.relogging.note_closed(parcel, now);
        }
    }

    /// By a reader that takes no parcels, or is behind.
    fn is_followed(&self, cx: &Context) -> bool {
        self.following.forbids_parcels()
            || cx.state.holds.forbid_parcels()
            || self.relogging.for_archivers.lag
    }
}
