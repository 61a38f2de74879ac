//! The next segment, while the logs are read into it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_coordinator::history::{self, Fact};
use ledgerline_model::layout::Layout;
use ledgerline_model::{ByGroup, GroupId, Timestamp, Topology};
use ledgerline_protocol::lending::LogCursor;

use super::{IDLE_PERIOD, assembly::Assembled};
use crate::dates;
use crate::files::{Segment, Summary};

pub const LATER_BUILD: &str = "the cluster has a later build";

/// What has been read, and is not in the archive yet.
pub struct Draft {
    pub segment: Segment,
    pub is_urgent: bool,
    pub began: Duration,
    /// Each group's mark before its latest entries were read.
    pub read_from: ByGroup<Timestamp>,
    /// When a group's log last could not be read, unless it has been since.
    pub failed_at: ByGroup<Option<Duration>>,
    /// The last round has left some log unread, for lack of room.
    pub is_behind: bool,
    pub asked: ByGroup<Asked>,
}

/// Whether a shard has been asked for its losses since the log last showed a new leader.
#[derive(Clone, Copy, Default)]
pub enum Asked {
    #[default]
    NotYet,
    InVainAt(Duration),
    Answered,
}

impl Draft {
    pub fn after(tail: &Summary, read_from: ByGroup<Timestamp>, began: Duration) -> Self {
        let dates = dates::carried_over(&tail.dates);
        let summary = Summary { number: tail.number + 1, dates, ..tail.clone() };
        let (segment, (failed_at, is_behind, asked)) =
            (Segment::empty(summary), Default::default());
        Self { segment, is_urgent: false, began, read_from, failed_at, is_behind, asked }
    }

    /// The log that is furthest behind decides what can be restored, so the others wait for it. But they do not wait for
    /// one that fails, since that group may never return.
    pub fn is_due(&self, group: GroupId, now: Duration) -> bool {
        if let Some(then) = self.failed_at[group] {
            return !self.is_behind || now.abs_diff(then) >= IDLE_PERIOD;
        }
        let mut cursors = self.segment.summary.cursors.clone();
        cursors.retain(|it| self.failed_at[it.0].is_none());
        self.read_from[group] <= lowest_mark(&cursors)
    }

    /// The logs of decision groups that have been added are read from their beginnings, so the chain goes on.
    pub fn add_groups_of(&mut self, layout: &Layout) {
        let cursors = &mut self.segment.summary.cursors;
        let added = layout.coordinator_groups().skip(cursors.len());
        cursors.extend(added.map(|it| (it.id, LogCursor::default())));
        self.is_urgent = true;
    }

    /// Returns the mark of the last entry that decides anything.
    pub fn add(&mut self, group: GroupId, (stretch, end): Assembled) -> Result<Option<Timestamp>> {
        let Summary { cursors, resolved, dates, .. } = &mut self.segment.summary;
        let mut decided = None;
        if group == Topology::CATALOG {
            for entry in &stretch.entries {
                dates.extend(history::dates_in(entry).context(LATER_BUILD)?);
            }
        } else {
            for entry in &stretch.entries {
                for fact in history::facts_in(entry).context(LATER_BUILD)? {
                    match fact {
                        Fact::Decided(..) => decided = Some(entry.mark),
                        Fact::Fenced { shard, .. } => self.asked[shard] = Asked::NotYet,
                        Fact::Joined(last) => ensure!(
                            cursors.iter().any(|it| it.0 == last),
                            "decision groups have just been added"
                        ),
                        _ => {}
                    }
                }
            }
        }
        let own = cursors.iter_mut().find(|(it, _)| *it == group).expect("it was read from there");
        own.1 = end;
        // A group that has just been added has no commit below the others' marks.
        *resolved = lowest_mark(cursors).max(*resolved);
        self.segment.logs.push((group, stretch));
        Ok(decided)
    }
}

pub fn lowest_mark(cursors: &[(GroupId, LogCursor)]) -> Timestamp {
    let decision_groups = cursors.iter().filter(|(group, _)| *group != Topology::CATALOG);
    decision_groups.map(|(_, cursor)| cursor.mark).min().unwrap_or_default()
}
