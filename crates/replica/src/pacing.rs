//! How a leader spends syncs and wake-ups, which cost far more than the bytes that they carry.
//!
//! On a crowded machine it leaves a *rest* between entries, so that each is larger.
//!
//! And an entry needs two disks, not three. So one follower, the *partner*, gets each entry at once,
//! and the other gets a bundle now and then, for one sync. If an entry takes much longer than is
//! usual the bundle goes early, and whichever follower is quicker becomes the partner. None of this
//! can affect safety: to Raft it is only a network that delays some messages.
//!
//! Where the followers are *far*, the wait is for the network and thrift would only add to it. Then
//! there is no rest, both followers get everything at once, and several entries are under way.

use std::time::Duration;

use ledgerline_model::{GroupKind, NodeId};
use ledgerline_protocol::{Moment, probe};
use raft::ProgressState;
use raft::eraftpb::{self, MessageType};

use crate::{Envelope, Replica, Seat};

/// The bundle goes when it is this old, or this large.
const BUNDLE_AGE: Duration = Duration::from_millis(60);
const BUNDLE_MESSAGES: usize = 48;
const BUNDLE_BYTES: usize = 256 << 10;
/// An answer is late after this many times the usual wait, but never sooner than this.
const LATE_FACTOR: u32 = 3;
const LATE_AT_LEAST: Duration = Duration::from_millis(2);

/// A leader rests for this many times what its syncs take beyond a free disk's, up to a limit.
const REST_FACTOR: u32 = 14;
const FREE_SYNC: Duration = Duration::from_micros(600);
const LONGEST_REST: Duration = Duration::from_millis(12);
/// A few shards cannot make much of a queue, so if their syncs are slow it is just a slow disk.
const REST_PER_SHARD: Duration = Duration::from_micros(250);

/// Followers are far if their quickest answer took this much longer than the quickest sync here.
/// The usual times cannot tell distance from crowding, and depend on the pace that they would set.
const FAR: Duration = Duration::from_micros(600);
/// How many entries, and how many rounds of confirmation, may then be under way.
const FAR_WINDOW: u32 = 3;

pub struct Pacing {
    pub partner: Seat,
    longest_rest: Duration,
    bundle: Vec<(NodeId, Envelope)>,
    bundle_bytes: usize,
    bundle_due: Moment,
    /// An entry under way that is being timed, and when it was proposed.
    proposed: Option<(u64, Moment)>,
    last_proposal: Moment,
    pub proposal_due: Option<Moment>,
    /// From proposing an entry until a follower has it.
    rounds: Timing,
    pub syncs: Timing,
}

#[derive(Clone, Copy, Default)]
pub struct Timing {
    /// A moving average that one stall cannot drag far.
    usual: Duration,
    quickest: Option<Duration>,
}

impl Timing {
    pub fn record(&mut self, sample: Duration) {
        self.usual = (self.usual * 7 + sample.min(self.usual * 4 + Duration::from_micros(500))) / 8;
        self.quickest = Some(self.quickest.map_or(sample, |quickest| quickest.min(sample)));
    }
}

impl Pacing {
    pub fn new(partner: Seat, shards: usize) -> Self {
        let (bundle, bundle_due, last_proposal, rounds, syncs) = Default::default();
        let (bundle_bytes, proposed) = (0, None);
        Self {
            partner,
            longest_rest: LONGEST_REST.min(REST_PER_SHARD * shards as u32),
            bundle,
            bundle_bytes,
            bundle_due,
            proposed,
            last_proposal,
            proposal_due: None,
            rounds,
            syncs,
        }
    }

    /// How long to give the partner before turning to the other follower too.
    pub fn patience(&self) -> Duration {
        LATE_AT_LEAST.max(self.rounds.usual * LATE_FACTOR)
    }

    pub fn is_far(&self) -> bool {
        self.rounds
            .quickest
            .zip(self.syncs.quickest)
            .is_some_and(|(round, sync)| round >= sync + FAR)
    }

    pub fn window(&self) -> u64 {
        if self.is_far() { FAR_WINDOW.into() } else { 1 }
    }
}

impl Replica {
    /// How long a leader would do well to leave between entries. Syncs that are slower than a free
    /// disk's have met a queue, for the disk or for a core, and larger batches are what shortens it.
    pub fn rest(&self) -> Duration {
        let queueing = self.pacing.syncs.usual.saturating_sub(FREE_SYNC);
        let rest = (queueing * REST_FACTOR).min(self.pacing.longest_rest);
        if self.is_serving() && !self.pacing.is_far() { rest } else { Duration::ZERO }
    }

    /// An entry that would only queue for the disk here had better go on growing.
    pub(crate) fn has_room_for_entry(&self) -> bool {
        let log = &self.raft.raft.raft_log;
        self.entries_under_way() < self.pacing.window() && log.persisted == log.last_index()
    }

    fn entries_under_way(&self) -> u64 {
        self.raft.raft.raft_log.last_index() - self.applied.index
    }

    /// If it has not, a turn will be due when it has.
    pub(crate) fn has_rested(&mut self) -> bool {
        // Shards are many, and cause the queue. The other groups are few, and everyone waits for them.
        let is_shard = matches!(self.group.kind, GroupKind::Shard { .. });
        let gap = match self.entries_under_way() {
            0 => self.rest() / if is_shard { 1 } else { 12 },
            _ => self.pacing.rounds.usual / FAR_WINDOW,
        };
        let rested_at = self.pacing.last_proposal + gap;
        self.pacing.proposal_due = Some(rested_at).filter(|&at| at > self.now);
        self.pacing.proposal_due.is_none()
    }

    pub(crate) fn note_proposal(&mut self) {
        let is_alone = self.entries_under_way() == 1;
        if !is_alone {
            probe!("a leader has several entries under way");
        }
        if is_alone || self.pacing.proposed.is_none() {
            self.pacing.proposed = Some((self.raft.raft.raft_log.last_index(), self.now));
        }
        self.pacing.last_proposal = self.now;
    }

    pub(crate) fn send_raft(&mut self, message: eraftpb::Message) {
        let can_wait = message.msg_type == MessageType::MsgAppend
            && message.to != self.pacing.partner.raft_id()
            && self.is_thrifty();
        let bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
        let is_append = message.msg_type == MessageType::MsgAppend;
        let addressed = self.address(message);
        if can_wait {
            if self.pacing.bundle.is_empty() {
                self.pacing.bundle_due = self.now + BUNDLE_AGE;
            }
            self.pacing.bundle.extend(addressed);
            self.pacing.bundle_bytes += bytes;
        } else {
            if is_append && !self.is_thrifty() {
                self.send_bundle();
            }
            self.output.messages.extend(addressed);
        }
    }

    /// Sends the bundle if it is time. Returns when it next might be.
    pub(crate) fn pace(&mut self) -> Option<Moment> {
        if let Some((index, since)) = self.pacing.proposed
            && let Some(first) = [self.pacing.partner, self.bystander()]
                .into_iter()
                .find(|&peer| self.progress(peer).matched >= index)
        {
            self.pacing.proposed = None;
            self.pacing.rounds.record(self.now - since);
            if first != self.pacing.partner {
                probe!("a leader changes its partner");
                self.send_bundle();
                self.pacing.partner = first;
            }
        }
        let pacing = &self.pacing;
        let late = pacing.proposed.map(|(_, since)| since + pacing.patience());
        let due = late.map_or(pacing.bundle_due, |late| late.min(pacing.bundle_due));
        let full = pacing.bundle.len() >= BUNDLE_MESSAGES || pacing.bundle_bytes >= BUNDLE_BYTES;
        if due <= self.now || full || !self.is_thrifty() {
            self.send_bundle();
        }
        (!self.pacing.bundle.is_empty()).then_some(due)
    }

    fn send_bundle(&mut self) {
        self.output.messages.append(&mut self.pacing.bundle);
        self.pacing.bundle_bytes = 0;
    }

    /// Both followers are near and keeping up, and neither is about to take over.
    fn is_thrifty(&self) -> bool {
        self.is_serving()
            && !self.pacing.is_far()
            && self.raft.raft.lead_transferee.is_none()
            && self.me.others().iter().all(|&p| self.progress(p).state == ProgressState::Replicate)
    }

    /// The follower that is not the partner.
    pub(crate) fn bystander(&self) -> Seat {
        self.me.third(self.pacing.partner)
    }

    pub(crate) fn progress(&self, peer: Seat) -> &raft::Progress {
        self.raft.raft.prs().get(peer.raft_id()).expect("membership is fixed")
    }
}
