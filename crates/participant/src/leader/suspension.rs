//! How a shard goes on without a decision group that has fallen silent, through changes of leader too.
//!
//! A new leader needs a group's feed because it cannot know what its predecessors voted for. So a leader
//! that hears nothing from a group *suspends* it: it logs the votes that it holds for the group,
//! behind all the commits that it has applied. Until the log says that this is *lifted*, every leader
//!
//! 1. evaluates no branch of that group, so there is no vote, and no refusal, that the log does not cover;
//! 2. holds just those votes, and acts on no decision about them, so nothing else can come to depend on one.
//!
//! A successor then knows all that the group could tell it, but for how those votes end. It claims their keys
//! again, and serves the rest. Only a leader whose fence is in the group may lift the suspension. So one that has
//! been deposed is either fenced there, or bound by the two rules, for it can log nothing more.
//!
//! No clock takes part in that: silence only says when a suspension is worth its two entries.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::GroupId;
use ledgerline_protocol::timing::SUSPEND_AFTER;
use ledgerline_protocol::{AttemptId, Decision, Every, Place, codec, probe};
use ledgerline_storage::{Fault, Miss, Pins};

use super::takeover::Takeover;
use super::{Context, Leader};
use crate::effect::{Intent, Kind};
use crate::locks::{Owner, Ticket};
use crate::version::Counter;
use crate::view::View;
use crate::{Key, Setup};

/// Silence is counted in looks, so that a leader that has itself been paused blames nobody.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const SILENT_LOOKS: u32 = SUSPEND_AFTER.div_duration_f32(LOOK_EVERY).round() as u32;
/// A group's election can be such a silence, and the group must not then wait for slow disks here. So an entry
/// is timed first. If it takes more looks than this, the silence must last much longer than an election.
const QUICK_LOOKS: u32 = 2;
const LONG_SILENT_LOOKS: u32 = 40;
/// A leader outlives its majority for less than this.
const OUTLIVING_LOOKS: u64 = 20;
/// One group's votes may take this share of `Tuning::backlog_bytes`, and all groups' no more than the whole.
const BACKLOG_SHARES: usize = 4;
/// Inherited votes are claimed so many bytes at a time, so that a cold cache is filled for many at once.
const CLAIMED_AT_ONCE: usize = 8 << 10;

pub struct Suspensions {
    groups: BTreeMap<GroupId, Standing>,
    looking: Every,
    looks: u64,
    /// The look from which any of a group's messages is a sign of life.
    heeded_from: BTreeMap<GroupId, u64>,
    /// Decisions that wait until their group's suspension is lifted.
    parked: BTreeMap<GroupId, Vec<(AttemptId, Decision)>>,
    /// Likewise branches.
    pub put_off: BTreeSet<Ticket>,
    /// The predecessors' votes that have yet to be claimed, and what has been fetched for the first.
    unclaimed: VecDeque<(AttemptId, Intent)>,
    pins: Option<Pins>,
}

enum Standing {
    Open {
        silent_looks: u32,
    },
    /// Still open. The entry with this index was proposed after so many of the looks.
    Silent {
        silent_looks: u32,
        index: u64,
        proposed: u32,
    },
    /// By this leader, whose fence is in the group. The entry may still be on its way to the log.
    Suspended {
        has_spoken: bool,
    },
    /// By a predecessor. This is the rest of the takeover.
    Inherited(Box<Takeover>),
    Lifting,
}

impl Suspensions {
    pub fn new(setup: &Setup) -> Self {
        let groups = setup.topology.decision_groups().iter();
        let groups = groups.map(|it| (it.id, Standing::Open { silent_looks: 0 })).collect();
        let (looks, heeded_from, parked, put_off, unclaimed, pins) = Default::default();
        Self {
            groups,
            looking: Every::new(LOOK_EVERY),
            looks,
            heeded_from,
            parked,
            put_off,
            unclaimed,
            pins,
        }
    }

    pub fn has(&self, group: GroupId) -> bool {
        !matches!(
            self.groups.get(&group),
            None | Some(Standing::Open { .. } | Standing::Silent { .. })
        )
    }

    /// Whether it is suspended, and no end of that is in sight. Its branches are then as good as lost.
    pub fn is_away(&self, group: GroupId) -> bool {
        let standing = self.groups.get(&group);
        matches!(standing, Some(Standing::Suspended { has_spoken: false } | Standing::Inherited(_)))
    }

    pub fn hear_that_it_serves(&mut self, group: GroupId) {
        self.heeded_from.insert(group, self.looks + OUTLIVING_LOOKS);
        self.note_life(group);
    }

    /// A leader that has lost its majority stops saying that it serves, and goes on sending the rest for a while.
    /// So that counts only if the word has long been missing, as when it all comes by way of a follower.
    pub fn hear_from(&mut self, group: GroupId) {
        if self.heeded_from.get(&group).is_none_or(|&look| look <= self.looks) {
            self.note_life(group);
        }
    }

    pub fn note_life(&mut self, group: GroupId) {
        match self.groups.get_mut(&group) {
            Some(open @ (Standing::Open { .. } | Standing::Silent { .. })) => {
                *open = Standing::Open { silent_looks: 0 };
            }
            Some(Standing::Suspended { has_spoken }) => *has_spoken = true,
            _ => {}
        }
    }

    pub fn park(&mut self, attempt: AttemptId, decision: Decision) {
        probe!("a decision waits for a suspension to be lifted");
        self.parked.entry(attempt.group).or_default().push((attempt, decision));
    }

    /// The furthest commit of the group's feed that it has heard of, and has not acted on.
    pub fn last_heard(&self, group: GroupId) -> Option<Place> {
        let read = match self.groups.get(&group) {
            Some(Standing::Inherited(takeover)) => takeover.last_read(group),
            _ => None,
        };
        let place = |(_, decision): &_| match *decision {
            Decision::Commit { place, .. } => Some(place),
            Decision::Abort => None,
        };
        self.parked.get(&group).into_iter().flatten().filter_map(place).chain(read).max()
    }

    pub fn takeover_of(&mut self, group: GroupId) -> Option<&mut Takeover> {
        match self.groups.get_mut(&group)? {
            Standing::Inherited(takeover) => Some(takeover),
            _ => None,
        }
    }

    /// The takeover has gone on without this group.
    pub fn inherit(&mut self, group: GroupId, rest: Takeover, cx: &Context) {
        probe!("a new shard leader goes on without a suspended group");
        let votes = codec::decode_each(&cx.state.suspended[&group].votes);
        self.unclaimed.extend(votes.map(|vote| vote.expect("checksummed")));
        self.groups.insert(group, Standing::Inherited(Box::new(rest)));
    }

    pub fn has_unclaimed_votes(&self) -> bool {
        !self.unclaimed.is_empty()
    }
}

impl Leader {
    /// Suspends the groups that have fallen silent, and lifts that for those which are back.
    pub(super) fn watch_groups(&mut self, cx: &mut Context) {
        let is_look = self.suspensions.looking.is_due(cx.now);
        self.suspensions.looks += u64::from(is_look);
        for group in cx.setup.topology.decision_groups().iter().map(|it| it.id) {
            let is_logged = cx.state.suspended.contains_key(&group);
            let next = match self.suspensions.groups.get_mut(&group).expect("it has them all") {
                Standing::Open { silent_looks } => {
                    *silent_looks = silent_looks.saturating_add(is_look.into());
                    let silent_looks = *silent_looks;
                    if silent_looks < SILENT_LOOKS || cx.replica.refusal().is_some() {
                        continue;
                    }
                    let Some(index) = self.batches.try_log(cx) else { continue };
                    Standing::Silent { silent_looks, index, proposed: silent_looks }
                }
                Standing::Silent { silent_looks, index, proposed } => {
                    *silent_looks = silent_looks.saturating_add(is_look.into());
                    let is_time = *silent_looks - *proposed <= QUICK_LOOKS
                        || *silent_looks >= LONG_SILENT_LOOKS;
                    if cx.replica.applied_index() < *index || !is_time {
                        continue;
                    }
                    self.suspend(group, cx)
                }
                Standing::Suspended { has_spoken: true } if is_logged => self.lift(group, cx),
                Standing::Inherited(takeover) => {
                    takeover.fence_predecessors(cx);
                    if takeover.awaited().next().is_some() {
                        continue;
                    }
                    let voted = self.holders.of(group).map(|(_, intent)| intent.txn).collect();
                    if !takeover.has_read_only(&voted, &self.batches.progress) {
                        // Disks have lost commits. The next takeover will say which, and halt.
                        cx.replica.hand_over();
                        continue;
                    }
                    probe!("a new shard leader fences a group that has come back");
                    self.lift(group, cx)
                }
                Standing::Lifting if !is_logged => {
                    self.holders.decide_again(self.suspensions.parked.remove(&group));
                    for ticket in mem::take(&mut self.suspensions.put_off) {
                        let flow =
                            self.branches.flow_of(ticket).expect("one that ends is forgotten");
                        self.run_queue.push(flow, ticket);
                    }
                    Standing::Open { silent_looks: 0 }
                }
                Standing::Suspended { .. } | Standing::Lifting => continue,
            };
            self.suspensions.groups.insert(group, next);
        }
    }

    /// A log that is short of room might not take the lifting, and no entry or checkpoint may be huge.
    fn suspend(&mut self, group: GroupId, cx: &Context) -> Standing {
        let shares = BACKLOG_SHARES.max(cx.setup.topology.decision_groups().len());
        let bytes: usize = self.holders.of(group).map(|vote| codec::encoded_len(&vote)).sum();
        if cx.replica.refusal().is_some() || bytes > cx.setup.tuning.backlog_bytes / shares {
            return Standing::Open { silent_looks: 0 };
        }
        probe!("a shard suspends a silent decision group");
        let mut votes = Vec::with_capacity(bytes);
        self.holders.of(group).for_each(|vote| codec::encode_into(&vote, &mut votes));
        self.batches.suspend(group, votes, cx);
        Standing::Suspended { has_spoken: false }
    }

    fn lift(&mut self, group: GroupId, cx: &Context) -> Standing {
        self.batches.lift(group, cx);
        Standing::Lifting
    }

    /// Claims the keys of some inherited votes. They were held together, and nothing has been voted for
    /// since that they would have been in the way of. Returns whether it can go on at once.
    pub(super) fn claim_inherited_votes(&mut self, cx: &Context) -> Result<bool, Fault> {
        let Suspensions { unclaimed, pins, .. } = &mut self.suspensions;
        if unclaimed.is_empty() || pins.is_some() && self.fetches.pop_fetched().is_none() {
            return Ok(false);
        }
        let mut bytes = 0;
        let fits = |(_, it): &&(_, Intent)| {
            let with_it = bytes + size_of::<Intent>() + it.effects.len();
            mem::replace(&mut bytes, with_it) < CLAIMED_AT_ONCE
        };
        let votes = Vec::from_iter(unclaimed.iter().take_while(fits));
        let effects = votes.iter().flat_map(|(_, intent)| intent.effects());
        let view = View::new(cx.setup, cx.replica.table(), &mut self.keys.totals);
        let (mut counters, mut miss) = (BTreeMap::new(), Miss::default());
        pins.get_or_insert_default().lend(|| {
            effects.filter(|it| matches!(it.kind, Kind::Add(_))).try_for_each(|addition| {
                let key = Key::from_bytes(addition.key);
                let newest = miss.absorb(view.newest(&key, |it| Counter::of(&it)))?;
                counters.insert(key, newest.flatten().unwrap_or_default());
                Ok::<_, Fault>(())
            })
        })?;
        if !miss.is_empty() {
            probe!("an inherited vote waits for the disk");
            pins.get_or_insert_default().add(&mut miss, usize::MAX);
            self.fetches.wait(Owner::REPLAY.ticket, miss);
            return Ok(false);
        }
        *pins = None;
        for (attempt, mut intent) in Vec::from_iter(unclaimed.drain(..votes.len())) {
            probe!("a new shard leader claims the keys of a vote in doubt");
            // Tickets mean nothing beyond one term. The bound on its timestamp stays as it was.
            intent.owner.ticket = self.take_ticket();
            intent.observer = intent.owner.ticket;
            intent.claim(&counters, &mut self.keys.locks);
            self.holders.insert(attempt, intent, cx.now);
        }
        Ok(true)
    }
}
