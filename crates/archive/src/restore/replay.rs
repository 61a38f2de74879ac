//! Hands the archived log to the builders.
//!
//! A segment may unpack to a thousand times its size. So its logs are merged by their marks while they are still
//! packed, and each commit goes on as soon as no earlier one can follow.

use std::pin::pin;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use ledgerline_coordinator::history::{self, Branches};
use ledgerline_model::{ByGroup, GroupId, Timestamp, Topology, TxnId, layout::Layout};
use ledgerline_protocol::lending::{AppliedEntry, Stretch};
use ledgerline_protocol::{Commit, changes::LoggedCommit};

use super::{Builders, Destination, Point, Restore, branches::MissingBranches, builder::Item};
use crate::files::{Segment, segment_name};
use crate::{Place, Progress};

/// Raise it if the builders get their items in another order, so that no unfinished restore is resumed by its count.
pub const ORDER: u32 = 2;

pub struct Replay<'a, P, D> {
    restore: &'a Restore<'a, P>,
    layout: Layout,
    builders: &'a mut Builders,
    destination: &'a mut D,
    /// The last entry that the catalog's checkpoint has.
    catalog_index: u64,
    missing: MissingBranches,
    undone: Vec<(Timestamp, TxnId, Branches)>,
}

struct Logged {
    /// The group's mark before the entry.
    above: Timestamp,
    group: GroupId,
    index: u64,
    entry: AppliedEntry,
}

fn merged(logs: Vec<(GroupId, Stretch)>) -> Vec<Logged> {
    let (mut marks, mut all) = (ByGroup::<Timestamp>::default(), Vec::new());
    for (group, Stretch { after, entries }) in logs {
        marks[group] = marks[group].max(after.mark);
        for (index, entry) in (after.index + 1..).zip(entries) {
            let above = marks[group];
            marks[group] = above.max(entry.mark);
            all.push(Logged { above, group, index, entry });
        }
    }
    all.sort_by_key(|it| it.above);
    all
}

fn give(builders: &mut Builders, group: GroupId, item: Item) -> Result<()> {
    builders.get_mut(&group).expect("every group has one").give(item)
}

impl<'a, P: Place, D: Destination> Replay<'a, P, D> {
    /// `layout` is the base's.
    pub fn new(
        restore: &'a Restore<'a, P>,
        layout: Layout,
        builders: &'a mut Builders,
        destination: &'a mut D,
    ) -> Result<Self> {
        let missing = MissingBranches::new(&restore.point.base, &layout)?;
        let (catalog, _) = restore.parts_for(restore.topology.group(Topology::CATALOG), &layout);
        let (catalog_index, undone) = (catalog[0].image.index, Vec::new());
        Ok(Self { restore, layout, builders, destination, catalog_index, missing, undone })
    }

    pub async fn run(mut self) -> Result<()> {
        let Restore { archive, point: Point { segments: numbers, .. }, report, .. } = self.restore;
        report(Progress::Step("Replaying the log", numbers.end - numbers.start));
        let mut segments = pin!(archive.segments(numbers.clone()));
        while let Some(Segment { summary, logs }) = segments.try_next().await? {
            if summary.layout > self.layout.version {
                self.layout = archive.layout(summary.layout).await?;
            }
            let (name, mut passed) = (segment_name(summary.number), Timestamp::default());
            for logged in merged(logs) {
                if passed < logged.above.min(summary.resolved) {
                    passed = logged.above.min(summary.resolved);
                    self.hand_out_commits(passed, &name)?;
                    self.hand_out_undone(passed)?;
                }
                self.take_in(logged, summary.chain, &name)?;
            }
            self.hand_out_commits(summary.resolved, &name)?;
            self.hand_out_undone(summary.resolved)?;
            report(Progress::Done(1));
        }
        self.hand_out_undone(Timestamp::MAX)
    }

    fn take_in(&mut self, logged: Logged, chain: u64, file: &str) -> Result<()> {
        let Logged { group, index, entry, .. } = logged;
        let Restore { topology, point: Point { through, base, newest_base, .. }, .. } =
            self.restore;
        // A later chain may be of another history, if the cluster has accepted a loss.
        let is_own = chain == base.chain;
        if group == Topology::CATALOG {
            if chain == newest_base.chain && index > self.catalog_index {
                give(self.builders, group, Item::CatalogEntry(entry))?;
            }
            return Ok(());
        } else if is_own && self.missing.is_in_the_base(group, index) {
            return Ok(());
        }
        for (decision, branches) in
            history::decisions_in(&entry).with_context(|| file.to_owned())?
        {
            let id = decision.txn.id;
            if is_own {
                give(self.builders, topology.decision_group_of(id), Item::Outcome(decision))?;
            }
            match decision.committed_at() {
                Some(at) if at <= *through && is_own => self.missing.add(group, id, at, branches),
                Some(at) => self.undone.push((at, id, branches)),
                None => {}
            }
        }
        Ok(())
    }

    fn hand_out_commits(&mut self, resolved: Timestamp, file: &str) -> Result<()> {
        for (shard, commit) in self.missing.take_through(resolved) {
            let unknown = || format!("{file} has a shard that its layout lacks");
            for heir in self.restore.heirs_of(self.layout.slots_of(shard).with_context(unknown)?)? {
                give(self.builders, heir, Item::Commit(commit.clone()))?;
            }
        }
        Ok(())
    }

    fn hand_out_undone(&mut self, resolved: Timestamp) -> Result<()> {
        let Self { restore, layout, builders, destination, undone, .. } = self;
        undone.sort_by_key(|it| it.0);
        for (at, txn, branches) in undone.drain(..undone.partition_point(|it| it.0 <= resolved)) {
            let bodies = branches.iter().map(|it| (it.0, it.1[..].into())).collect();
            destination.note_undone(&LoggedCommit { id: txn, at, branches: bodies }, layout)?;
            for (shard, body, writes) in branches {
                let commit = Commit { place: <_>::default(), txn, at, body, writes };
                // Its store may have been added after the instant.
                let heirs = layout.slots_of(shard).and_then(|it| restore.heirs_of(it).ok());
                for heir in heirs.into_iter().flatten() {
                    give(builders, heir, Item::Undone(commit.clone()))?;
                }
            }
        }
        Ok(())
    }
}
