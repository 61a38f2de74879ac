//! Commits on their way into the log. Nobody waits for them, so they go seldom and in bulk.

use std::collections::{BTreeMap, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::{GroupId, Timestamp, layout::ClusterVersion, loss::Cause};
use ledgerline_protocol::{FeedOffset, Moment, codec, tally::Tally, timing, work::Work};
use ledgerline_storage::Packing;

use super::offers::Offers;
use super::{Context, Keys};
use crate::branch::effect::Intent;
use crate::state::{Entry, Progress, Tail};

/// A batch is closed when it is this old, or this large. It is compressed all at once.
const BATCH_AGE: Duration = Duration::from_millis(80);
const BATCH_BYTES: usize = 512 << 10;
/// So many commits without a pause are a stream. The next batch would follow at once, so each stays open longer.
const STREAM_COMMITS: usize = 16;
const STREAM_PAUSE: Duration = timing::SHARD_LOGS_AFTER;
/// What a commit counts for in the backlog even if it writes nothing, since its feed must keep it.
const COMMIT_BYTES: usize = 64;

pub struct Batches {
    /// Of the table, with the rows that are ahead of the log.
    pub progress: Progress,
    /// It is told of every row.
    pub offers: Offers,
    /// For the next entry that is proposed.
    pub tallies: BTreeMap<GroupId, Tally>,
    /// As of the last batch that was closed.
    closed_progress: Progress,
    /// Encoded entries.
    closed: VecDeque<(Vec<u8>, Packing)>,
    /// The open batch is the table's last rows.
    open_bytes: usize,
    open_work: Work,
    open_since: Option<Moment>,
    /// How many commits have come since the last pause, and when the last did.
    unpaused: (usize, Moment),
}

impl Batches {
    pub fn new(progress: Progress, offers: Offers) -> Self {
        Self {
            closed_progress: progress.clone(),
            progress,
            offers,
            tallies: BTreeMap::new(),
            closed: VecDeque::new(),
            open_bytes: 0,
            open_work: 0,
            open_since: None,
            unpaused: Default::default(),
        }
    }

    /// The commits that are not in the log yet: their bytes, and the work of replaying them.
    pub fn backlog(&self, cx: &Context) -> (usize, Work) {
        let logged = &cx.state.progress;
        let commits = self.progress.commits().saturating_sub(logged.commits());
        let bytes = cx.replica.table().ahead().len() + commits as usize * COMMIT_BYTES;
        (bytes, self.progress.work - logged.work)
    }

    /// Puts a commit's versions in the table, where they are read from now on, and frees its keys.
    pub fn commit(
        &mut self,
        intent: &Intent,
        (group, place): (GroupId, FeedOffset),
        at: Timestamp,
        keys: &mut Keys,
        cx: &mut Context,
    ) {
        let table = cx.replica.table_mut();
        let before = table.ahead().len();
        intent.commit(at, &mut keys.locks, &mut keys.totals, |key, version| {
            self.offers.note_row(key, version.value.is_some());
            keys.pages.note_row(key);
            table.push_ahead(key, |rows| {
                let start = rows.len();
                codec::encode_into(&version, rows);
                keys.counters.note_row(key, version.is_counter_in_use().then_some(&rows[start..]));
            });
        });
        self.progress.work += intent.work;
        self.open_work += intent.work;
        let (commits, last) = self.unpaused;
        self.unpaused = (if cx.now - last < STREAM_PAUSE { commits + 1 } else { 1 }, cx.now);
        self.open_bytes += table.ahead().len() - before;
        self.advance(group, place, at, cx.now);
        // A batch closes well before the backlog is full, so that the log sets the pace.
        let tuning = &cx.setup.tuning;
        if self.open_bytes >= BATCH_BYTES.min(tuning.backlog_bytes / 8)
            || self.open_work >= tuning.replay_work / 8
        {
            self.close(cx);
        }
    }

    /// Has the table's place in a feed be this one, as it is already unless commits are lost.
    /// The caller may know `why` they are.
    pub fn pass_over(
        &mut self,
        group: GroupId,
        to: FeedOffset,
        why: Option<Cause>,
        cx: &mut Context,
    ) {
        let from = self.progress.place(group);
        if from != to {
            let group_name = &cx.setup.topology.group(group).name;
            tracing::error!(group_name, ?from, ?to, "this shard's log and its feed do not meet");
            // A loss has 64 bits for each, and reports only their difference.
            let excess = FeedOffset(from.max(to).0.saturating_sub(u64::MAX.into()));
            let (logged, fed) = (from.beyond(excess), to.beyond(excess));
            cx.stats.lost = cx.stats.lost.saturating_add(logged.abs_diff(fed));
            cx.replica.note_loss(why.unwrap_or(Cause::Gap { group, logged, fed }));
            self.advance(group, to, Timestamp::default(), cx.now);
        }
    }

    /// The table has the feed up to here, and the next entry will say so.
    fn advance(&mut self, group: GroupId, place: FeedOffset, at: Timestamp, now: Moment) {
        self.open_since.get_or_insert(now);
        self.progress.advance(group, place, at);
    }

    /// Whether there is a full batch that the log could take now.
    pub fn can_propose_more(&self, cx: &Context) -> bool {
        !self.closed.is_empty() && cx.replica.can_propose()
    }

    /// Of the full batch that is next for the log, if there is one.
    pub fn next_bytes(&self) -> usize {
        self.closed.front().map_or(0, |(entry, _)| entry.len())
    }

    /// Whether the log could take all that has been committed so far, in one entry and at once.
    pub fn can_propose_all(&self, cx: &Context) -> bool {
        self.closed.is_empty() && cx.replica.can_propose()
    }

    /// A large entry is packed by another thread. That takes milliseconds, for which no vote should wait.
    pub fn propose(&mut self, cx: &mut Context) {
        if let Some((entry, packing)) = self.take_due_entry(cx) {
            cx.replica.propose_soon_with(entry.into(), packing);
        }
    }

    /// For a leader that is about to hand over, and may have no later turn.
    pub fn propose_at_once(&mut self, cx: &mut Context) {
        if let Some((entry, packing)) = self.take_due_entry(cx) {
            cx.replica.propose_with(entry.into(), packing);
        }
    }

    fn take_due_entry(&mut self, cx: &Context) -> Option<(Vec<u8>, Packing)> {
        let is_due = |since: Moment| {
            let has_its_turn = cx.now >= next_turn_at_the_disk(cx.replica.group(), since);
            cx.now - since >= BATCH_AGE && (self.unpaused.0 < STREAM_COMMITS || has_its_turn)
        };
        let is_old = self.open_since.is_some_and(|since| is_due(since) || cx.is_sealed());
        let has_news = is_old || !self.closed.is_empty() || !self.tallies.is_empty();
        (has_news && cx.replica.can_propose()).then(|| {
            if is_old && self.closed.is_empty() {
                self.close(cx);
            }
            let bare =
                || codec::encode(&Entry { progress: self.closed_progress.clone(), rows: &[] });
            let (mut entry, packing) =
                self.closed.pop_front().unwrap_or_else(|| (bare(), Packing::Tight));
            for (group, tally) in mem::take(&mut self.tallies) {
                codec::encode_into(&Tail::Tally(group, tally), &mut entry);
            }
            (entry, packing)
        })
    }

    /// Ends the batch here, so that the log has the tail right after all that has been committed so far.
    pub fn close_with(&mut self, tail: &[Tail], cx: &Context) {
        self.close(cx);
        let (entry, _) = self.closed.back_mut().expect("there is one now");
        tail.iter().for_each(|part| codec::encode_into(part, entry));
    }

    fn close(&mut self, cx: &Context) {
        let ahead = cx.replica.table().ahead();
        let rows = &ahead[ahead.len() - mem::take(&mut self.open_bytes)..];
        let may_arrange = cx.setup.topology.layout().versions.active >= ClusterVersion::VALUE_LOGS;
        let arranged = may_arrange.then(|| cx.replica.table().arrange_large_values(rows)).flatten();
        let (rows, packing) = arranged.as_ref().map_or((rows, Packing::Tight), |it| (&it.0, it.1));
        self.closed
            .push_back((codec::encode(&Entry { progress: self.progress.clone(), rows }), packing));
        (self.open_work, self.open_since) = (0, None);
        self.closed_progress.clone_from(&self.progress);
    }
}

/// Waves reach all shards at once, so batches that were closed by their age would all go to the disk at once too,
/// and a decision log that shares it would wait behind them. So each shard has its own instant in every period.
/// Multiples of the golden ratio spread any run of numbers evenly. See `journal/turns-at-the-disk.md`.
fn next_turn_at_the_disk(shard: GroupId, after: Moment) -> Moment {
    const GOLDEN_RATIO: f64 = 0.618_033_988_75;
    let period = timing::SHARD_LOGS_AFTER.as_micros() as u64;
    let offset = (f64::from(shard.0) * GOLDEN_RATIO * period as f64) as u64;
    Moment(after.0 + period - (after.0 + offset) % period)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_that_begin_together_take_turns_once_in_each_period() {
        let (start, period) = (Moment(123_456_789), timing::SHARD_LOGS_AFTER);
        let turn_of = |shard| {
            let turn = next_turn_at_the_disk(GroupId(shard), start);
            assert!(start < turn && turn <= start + period);
            assert_eq!(next_turn_at_the_disk(GroupId(shard), turn), turn + period);
            turn
        };
        let mut turns = Vec::from_iter((12..62).map(turn_of));
        turns.sort();
        assert!(turns.windows(2).all(|pair| pair[1] - pair[0] > period / 150));
    }
}
