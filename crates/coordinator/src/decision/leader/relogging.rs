//! Logs whole the bodies that a slow shard is still owed, so that their [parcels](crate::decision::parcels) can be released.
//!
//! Until then no member can cut its log, no newcomer can join, and no checkpoint can go into an archive.
//!
//! If a parcel seems gone, its commits stay in their feeds until it is rebuilt after all, or their shards have logged them.
//! Only an operator can give it up. Its bodies are then logged as bytes that no shard can decode, so that one which needs
//! them halts at that very transaction, and has all the others.

mod for_archivers;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_model::{ByGroup, GroupId, Term, loss::Cause, status::Halt};
use ledgerline_protocol::{FeedOffset, Moment, probe};
use ledgerline_replica::{Gathered, ParcelId};

use self::for_archivers::ForArchivers;
use super::{Context, DecisionLeader};
use crate::decision::bodies;
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

/// A shard has so long after a parcel is closed, which is more than a change of its leader takes.
const PATIENCE: Duration = Duration::from_secs(2);
/// No body begins with this byte.
const LOST: u8 = 0xff;

pub struct Relogging {
    /// When the parcels before each of these had been closed.
    closed: VecDeque<(Moment, ParcelId)>,
    /// Those before this one have been waited for long enough.
    overdue_before: ParcelId,
    /// How much of each feed has been seen to.
    proposed: ByGroup<FeedOffset>,
    /// The next commit of each feed, if its parcel seems gone.
    missing: BTreeMap<GroupId, Missing>,
    /// An operator has accepted the loss of any parcel before this one.
    vouched_before: ParcelId,
    /// It has more to do than its last turn had time for.
    pub is_behind: bool,
    pub for_archivers: ForArchivers,
}

struct Missing {
    place: FeedOffset,
    since: Moment,
    /// It has lasted too long for a release that this replica has yet to apply.
    is_reported: bool,
}

impl Relogging {
    pub fn new(term: Term, now: Moment) -> Self {
        let (overdue_before, proposed, missing, vouched_before, is_behind) = Default::default();
        let closed = [(now, ParcelId { term, number: 0 })].into();
        let for_archivers = ForArchivers::default();
        Self { closed, overdue_before, proposed, missing, vouched_before, is_behind, for_archivers }
    }

    pub fn note_closed(&mut self, parcel: ParcelId, now: Moment) {
        self.closed.push_back((now, parcel.next()));
    }

    fn note_missing(&mut self, shard: GroupId, place: FeedOffset, now: Moment) {
        let first = Missing { place, since: now, is_reported: false };
        let missing = self.missing.entry(shard).or_insert(first);
        if now - missing.since >= PATIENCE && !std::mem::replace(&mut missing.is_reported, true) {
            probe!("a commit's bodies seem lost");
            tracing::error!(
                shard = shard.0,
                "too few disks are here to rebuild a commit: put the others back, or vouch"
            );
        }
    }
}

impl DecisionLeader {
    /// The leader serves meanwhile, until its log is full.
    pub fn missing_bodies(&self) -> Option<Halt> {
        let (&shard, _) = self.relogging.missing.iter().find(|(_, it)| it.is_reported)?;
        Some(Halt::MissingBodies { shard })
    }

    /// An operator cannot have accepted a loss that has yet to be reported.
    pub fn give_up_missing_bodies(&mut self, cx: &mut Context) {
        if self.missing_bodies().is_some() {
            self.relogging.vouched_before = self.relogging.overdue_before;
            self.relogging.missing.clear();
            cx.replica.note_loss(Cause::MissingEntries);
        }
    }

    pub(super) fn relog_overdue_bodies(&mut self, cx: &mut Context) {
        self.relog_for_archivers(cx);
        let is_followed = cx.state.holds.forbid_parcels() || self.relogging.for_archivers.lag;
        let Relogging { closed, overdue_before, is_behind, proposed, missing, .. } =
            &mut self.relogging;
        missing.retain(|&shard, it| {
            let is_kept = cx.state.feeds.of(shard).start().is_some_and(|start| start <= it.place);
            is_kept && proposed[shard] < it.place
        });
        // An archiver may be waiting for a checkpoint, or have let the log fill.
        let patience = if is_followed { Duration::ZERO } else { PATIENCE };
        while let Some((_, parcel)) = closed.pop_front_if(|it| cx.now - it.0 >= patience) {
            *overdue_before = parcel;
        }
        *is_behind = false;
        let (overdue_before, slice) = (*overdue_before, cx.shared.budget.slice());
        for (shard, feed) in cx.state.feeds.iter() {
            let Some(last) = feed.last_with_a_parcel_before(overdue_before) else { continue };
            while self.relogging.proposed[shard] < last {
                if self.proposals.has_backlog() || !cx.shared.budget.allows(slice) {
                    self.relogging.is_behind = true;
                    return;
                } else if !self.relog_some(shard, last, cx) {
                    break;
                }
            }
        }
    }

    /// Returns false if it must wait for a parcel.
    fn relog_some(&mut self, shard: GroupId, last: FeedOffset, cx: &mut Context) -> bool {
        let proposed = self.relogging.proposed[shard];
        let (references, mut through) = cx.state.feeds.of(shard).references_after(proposed, last);
        let (mut whole, mut bytes) = (Vec::new(), 0);
        let slice = cx.shared.budget.slice();
        for (at, (place, parcel, range)) in references.iter().enumerate() {
            let has_room =
                whole.is_empty() || bytes < cx.shared.tuning.chunk_bytes / 4 && !slice.is_spent();
            match cx.replica.parcel_bodies(*parcel) {
                Gathered::Ready(annex) if has_room => {
                    bytes += range.len();
                    whole.push((*place, bodies::slice(&annex, range)));
                    continue;
                }
                Gathered::Gone if has_room && *parcel < self.relogging.vouched_before => {
                    probe!("a commit's bodies are lost");
                    bytes += range.len();
                    whole.push((*place, vec![LOST; range.len()].into()));
                    continue;
                }
                lack @ (Gathered::NotYet | Gathered::Gone) if whole.is_empty() => {
                    if matches!(lack, Gathered::Gone) {
                        self.relogging.note_missing(shard, *place, cx.now);
                    }
                    references[at..].iter().for_each(|it| drop(cx.replica.parcel_bodies(it.1)));
                    return false;
                }
                _ => through = place.previous(),
            }
            break;
        }
        probe!("bodies that a shard is still owed are logged whole");
        self.relogging.proposed[shard] = through;
        let bodies = Vec::from_iter(whole.iter().map(|(place, body)| (*place, body[..].into())));
        let work = (1 + bodies.len() as u64) * cost::VISIT;
        self.proposals.push(&Record::Bodies { shard, through, bodies }, work);
        true
    }
}
