//! Ends parcels when an archiver falls behind, and logs whole those that it has left [unread](crate::decision::unread).
//!
//! Each is logged when it has reached a certain age, so they come no faster than they were made.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::Reason;
use ledgerline_protocol::{Moment, probe};
use ledgerline_replica::{Gathered, ParcelId};

use crate::decision::leader::{Context, DecisionLeader};
use crate::decision::outcomes::Record;
use crate::decision::unread::GATHERED_AHEAD;
use crate::shared::budget::cost;

/// Of the log's bound. At the first parcels end, and at the second they are logged whole, whatever their age. At three
/// quarters the group would refuse work.
const MOST_SHARE: f64 = 0.4;
const OVERDUE_SHARE: f64 = 0.5;
/// Parcels that are logged twice cost more than none.
const PAUSE_AFTER_RELOGGING: Duration = Duration::from_secs(30);
/// For a parcel that cannot be logged, before the archive gets a gap. The first is for a log or a disk that fills, or
/// pieces that seem lost, and the second for members that are away. The trail waits as long.
const SHORT_PATIENCE: Duration = Duration::from_secs(10);
const LONG_PATIENCE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct ForArchivers {
    /// The applied index at recent moments, oldest first.
    indexes: VecDeque<(Moment, u64)>,
    /// Whether some hold is too far behind for parcels to be made.
    pub lag: bool,
    resume_at: Moment,
    /// The parcels before this one have been seen to.
    next: ParcelId,
    /// Since when that one could not be logged.
    stuck_since: Option<Moment>,
}

impl ForArchivers {
    fn note(&mut self, now: Moment, index: u64, overdue_after: Duration) {
        if self.indexes.back().is_none_or(|it| it.1 < index) {
            self.indexes.push_back((now, index));
        }
        while self.indexes.get(1).is_some_and(|it| now - it.0 >= overdue_after) {
            self.indexes.pop_front();
        }
    }

    /// `None` if this leader was not serving so long ago.
    fn index_before(&self, now: Moment, age: Duration) -> Option<u64> {
        self.indexes.iter().take_while(|it| now - it.0 >= age).last().map(|it| it.1)
    }
}

impl DecisionLeader {
    pub(super) fn relog_for_archivers(&mut self, cx: &mut Context) {
        let (own, now) = (&mut self.relogging.for_archivers, cx.now);
        let (applied_index, share) =
            (cx.replica.applied_index(), cx.replica.log_share_with_parcels());
        let most_lag = cx.shared.tuning.archive_lag;
        let overdue_after = most_lag * 3 / 2;
        own.note(now, applied_index, overdue_after);
        let owed_index = own.index_before(now, most_lag).unwrap_or(own.indexes[0].1);
        let is_prompt = |index| index >= owed_index && now >= own.resume_at && share < MOST_SHARE;
        own.lag = !cx.state.holds.archived_index().is_none_or(is_prompt);
        let is_filling = share >= OVERDUE_SHARE;
        let overdue_index = own.index_before(now, overdue_after).unwrap_or_default();
        let overdue_index = if is_filling { applied_index } else { overdue_index };

        let Some(unread) = &cx.state.unread else { return };
        let first_open = cx.state.first_open_in(self.term);
        let mut overdue = unread
            .parcels_from(own.next)
            .take_while(|&(id, last_index)| id < first_open && last_index <= overdue_index);
        let (stuck_since, mut bytes) = (own.stuck_since.take(), 0);
        while let Some((id, _)) = overdue.next() {
            let is_full = cx.replica.refusal() == Some(Reason::DiskFull);
            let is_gone = match cx.replica.parcel_bodies(id) {
                Gathered::Ready(_) if is_full => false,
                Gathered::Ready(_) if bytes >= cx.shared.tuning.entry_bytes => return,
                Gathered::Ready(_) if self.proposals.has_backlog() && !is_filling => return,
                Gathered::Ready(annex) => {
                    probe!("a parcel that an archiver has not read is logged whole");
                    let bodies = annex.bytes();
                    let record = Record::Whole { id, length: bodies.len() as u32 };
                    self.proposals.push_with(None, &record, [&bodies[..]], cost::VISIT);
                    (own.next, own.resume_at) = (id.next(), now + PAUSE_AFTER_RELOGGING);
                    bytes += bodies.len();
                    continue;
                }
                lack => matches!(lack, Gathered::Gone),
            };
            let since = stuck_since.filter(|_| bytes == 0).unwrap_or(now);
            let is_urgent = is_gone || is_full || is_filling;
            if now - since < if is_urgent { SHORT_PATIENCE } else { LONG_PATIENCE } {
                own.stuck_since = Some(since);
                overdue.take(GATHERED_AHEAD).for_each(|it| drop(cx.replica.parcel_bodies(it.0)));
            } else {
                probe!("parcels that an archiver has not read are given up");
                tracing::warn!(
                    group = self.group.0,
                    "commits that an archiver has yet to copy cannot be kept, so it needs a new base"
                );
                own.next = overdue.last().map_or(id, |it| it.0).next();
                self.proposals.push(&Record::Forgo(overdue_index), cost::VISIT);
            }
            return;
        }
    }
}
