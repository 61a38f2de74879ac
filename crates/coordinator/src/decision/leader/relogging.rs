//! Logs whole the bodies that a slow shard is still owed, so that their [parcels](crate::decision::parcels) can be released.
//!
//! Until then no member can cut its log, no newcomer can join, and no checkpoint can go into an archive.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::{ByGroup, GroupId, Term};
use ledgerline_protocol::{FeedOffset, Moment, probe};
use ledgerline_replica::{Gathered, ParcelId};

use super::{Context, DecisionLeader};
use crate::decision::bodies;
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

/// A shard has so long after a parcel is closed, which is more than a change of its leader takes.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Relogging {
    /// When the parcels before each of these had been closed.
    closed: VecDeque<(Moment, ParcelId)>,
    /// Those before this one have been waited for long enough.
    overdue_before: ParcelId,
    /// How much of each feed has been seen to.
    proposed: ByGroup<FeedOffset>,
    /// It has more to do than its last turn had time for.
    pub is_behind: bool,
}

impl Relogging {
    pub fn new(term: Term, now: Moment) -> Self {
        let (overdue_before, proposed, is_behind) = Default::default();
        let closed = [(now, ParcelId { term, number: 0 })].into();
        Self { closed, overdue_before, proposed, is_behind }
    }

    pub fn note_closed(&mut self, parcel: ParcelId, now: Moment) {
        self.closed.push_back((now, parcel.next()));
    }
}

impl DecisionLeader {
    pub(super) fn relog_overdue_bodies(&mut self, cx: &mut Context) {
        let Relogging { closed, overdue_before, is_behind, .. } = &mut self.relogging;
        // An archiver may be waiting for a checkpoint.
        let patience = if cx.state.holds.is_any_kept() { Duration::ZERO } else { PATIENCE };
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
        let proposed = &mut self.relogging.proposed[shard];
        let (references, mut through) = cx.state.feeds.of(shard).references_after(*proposed, last);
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
                Gathered::Gone if whole.is_empty() => {
                    // Unless the shard has that commit already, it will find that its feed has a gap, and halt.
                    probe!("a commit's bodies are lost");
                    tracing::error!(shard = shard.0, "too many disks are lost to rebuild a commit");
                    *proposed = *place;
                    self.proposals.push(&Record::Logged(shard, *place), cost::VISIT);
                    return true;
                }
                Gathered::NotYet if whole.is_empty() => {
                    references[at..].iter().for_each(|it| drop(cx.replica.parcel_bodies(it.1)));
                    return false;
                }
                _ => through = place.previous(),
            }
            break;
        }
        probe!("bodies that a shard is still owed are logged whole");
        *proposed = through;
        let bodies = Vec::from_iter(whole.iter().map(|(place, body)| (*place, body[..].into())));
        let work = (1 + bodies.len() as u64) * cost::VISIT;
        self.proposals.push(&Record::Bodies { shard, through, bodies }, work);
        true
    }
}
