//! Commits on their way into the log. Nobody waits for them, so they go seldom and in bulk.

use std::{collections::VecDeque, mem, time::Duration};

use ledgerline_model::{GroupId, Timestamp};
use ledgerline_protocol::{Moment, Place, codec};

use super::Context;
use crate::state::{Entry, Progress};
use crate::{Key, version::Version};

/// A batch is closed when it is this old, or this large.
const BATCH_AGE: Duration = Duration::from_millis(80);
const BATCH_BYTES: usize = 1 << 20;
/// What a commit counts for in the backlog even if it writes nothing, since its feed must keep it.
const COMMIT_BYTES: usize = 64;

pub struct Batches {
    /// Of the table, with the rows that are ahead of the log.
    pub progress: Progress,
    /// Encoded entries.
    closed: VecDeque<Vec<u8>>,
    /// The open batch is the table's last rows.
    open_bytes: usize,
    open_since: Option<Moment>,
}

impl Batches {
    pub fn new(progress: Progress) -> Self {
        Self { progress, closed: VecDeque::new(), open_bytes: 0, open_since: None }
    }

    /// The log is so far behind that the shard should take no more work.
    pub fn is_backlog_full(&self, cx: &Context) -> bool {
        let commits = self.progress.commits().saturating_sub(cx.state.progress.commits());
        let bytes = cx.replica.table().ahead().len() + commits as usize * COMMIT_BYTES;
        bytes > cx.setup.tuning.backlog_bytes || cx.replica.is_short_of_log()
    }

    /// Puts a commit's versions in the table, where they are read from now on.
    pub fn commit<'a>(
        &mut self,
        group: GroupId,
        place: Place,
        at: Timestamp,
        versions: impl Iterator<Item = (Key, Version<'a>)>,
        cx: &mut Context,
    ) {
        let table = cx.replica.table_mut();
        let before = table.ahead().len();
        for (key, version) in versions {
            table.push_ahead(&key, |row| codec::encode_into(&version, row));
        }
        self.open_bytes += table.ahead().len() - before;
        self.advance(group, place, at, cx.now);
        if self.open_bytes >= BATCH_BYTES.min(cx.setup.tuning.backlog_bytes / 4) {
            self.close(cx);
        }
    }

    /// Has the table's place in a feed be this one, as it is already unless commits are lost.
    pub fn pass_over(&mut self, group: GroupId, to: Place, cx: &mut Context) {
        let from = self.progress.place(group);
        if from != to {
            let group_name = &cx.setup.topology.group(group).name;
            tracing::error!(group_name, ?from, ?to, "this shard's log and its feed do not meet");
            cx.stats.lost += to.0.abs_diff(from.0);
            self.advance(group, to, Timestamp::default(), cx.now);
        }
    }

    /// The table has the feed up to here, and the next entry will say so.
    fn advance(&mut self, group: GroupId, place: Place, at: Timestamp, now: Moment) {
        self.open_since.get_or_insert(now);
        self.progress.advance(group, place, at);
    }

    pub fn propose(&mut self, cx: &mut Context) {
        let is_old = self.open_since.is_some_and(|since| cx.now - since >= BATCH_AGE);
        if (is_old || !self.closed.is_empty()) && cx.replica.can_propose() {
            if self.closed.is_empty() {
                self.close(cx);
            }
            cx.replica.propose(self.closed.pop_front().expect("there is one now"));
        }
    }

    fn close(&mut self, cx: &Context) {
        let ahead = cx.replica.table().ahead();
        let rows = &ahead[ahead.len() - mem::take(&mut self.open_bytes)..];
        self.closed.push_back(codec::encode(&Entry { progress: self.progress.clone(), rows }));
        self.open_since = None;
    }
}
