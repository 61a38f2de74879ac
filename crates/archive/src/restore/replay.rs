//! Hands the archived log to the builders.
//!
//! Each commit goes on as soon as no earlier one can follow, so that little of a segment is unpacked at a time.

use std::pin::pin;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_coordinator::history::{Branches, Decision, Fact};
use ledgerline_model::{ByGroup, GroupId, Timestamp, Topology, TxnId, layout::Layout};
use ledgerline_protocol::{Commit, changes::LoggedCommit};

use super::entries::{Entries, Origin};
use super::{Builders, Destination, Point, Restore, builder::Item};
use crate::audit::{Audit, Layouts, Logged, merged};
use crate::dates::ReadIn;
use crate::files::{Base, READ_AHEAD, Segment, Summary, segment_name};
use crate::{Place, Progress};

/// Raise it if the builders get their items in another order, so that no unfinished restore is resumed by its count.
pub const ORDER: u32 = 3;

pub struct Replay<'a, P, D> {
    restore: &'a Restore<'a, P>,
    layouts: Layouts<'a, P>,
    builders: &'a mut Builders,
    destination: &'a mut D,
    audit: Audit<'a>,
    /// The archive's resolved timestamp so far.
    resolved: Timestamp,
    entries: Entries,
    /// Some group's log ends here, long before another's. That is a gap if any commit follows.
    short_end: Option<Timestamp>,
    /// By group: how far the earlier segments go. A new chain may begin before that.
    marks: ByGroup<Timestamp>,
    /// The same for the catalog: a chain and an index.
    catalog_end: (u64, u64),
    undone: Vec<(Timestamp, TxnId, Branches)>,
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
        let audit = Audit::new(&restore.point.base, &layout, restore.point.through)?;
        let layouts = Layouts::new(restore.archive, layout);
        let (resolved, marks, catalog_end) = Default::default();
        Ok(Self {
            restore,
            resolved,
            entries: Entries::default(),
            short_end: None,
            marks,
            catalog_end,
            layouts,
            builders,
            destination,
            audit,
            undone: Vec::new(),
        })
    }

    pub async fn run(mut self) -> Result<()> {
        let Restore { archive, point: Point { segments: numbers, strays, .. }, report, .. } =
            self.restore;
        report(Progress::Step(
            "Replaying the log",
            numbers.end - numbers.start + strays.len() as u64,
        ));
        let (mut segments, mut last) = (pin!(archive.segments(numbers.clone())), None);
        let mut read_in = self.restore.point.may_lack_dates.then_some(ReadIn::Unknown);
        while let Some(segment) = segments.try_next().await? {
            let is_of_the_chain = self.audit.enter(&segment);
            if last.is_none() || self.resolved < self.restore.point.through {
                read_in = segment.read_in.or(read_in);
            }
            if last.is_some_and(|it| !segment.follows_on_from(&it)) {
                let through = segment.starts().map(|it| it.1.mark).max();
                self.destination.note_gap(self.resolved, through.filter(|&it| it > self.resolved));
            }
            let Segment { summary, logs, .. } = segment;
            self.layouts.advance_to(summary.layout).await?;
            let (marks, name) = (self.marks.clone(), segment_name(summary.number));
            self.entries
                .add(logs, Origin { summary: summary.clone(), is_of_the_chain, marks }.into());
            self.advance_to(summary.resolved, &name).await?;
            self.resolved = summary.resolved;
            for &(group, cursor) in &summary.cursors {
                self.marks[group] = self.marks[group].max(cursor.mark);
            }
            last = Some(summary);
            report(Progress::Done(1));
        }
        if self.restore.point.is_cut_short {
            self.destination.note_gap(self.resolved, None);
        }
        self.short_end = Some(self.resolved);
        self.advance_to(Timestamp::MAX, &segment_name(numbers.end - 1)).await?;
        if let Some(read_in) = read_in {
            give(self.builders, Topology::CATALOG, Item::ReadIn(read_in))?;
        }
        let strays = stream::iter(strays).map(|&it| archive.segment_if_intact(it));
        let mut strays = pin!(strays.buffered(READ_AHEAD));
        while let Some(segment) = strays.try_next().await? {
            if let Some(Segment { summary, logs, .. }) = segment {
                let mut entries =
                    merged(logs).into_iter().filter(|it| it.group == Topology::CATALOG);
                entries.try_for_each(|it| self.take_in_catalog(it, &summary))?;
            }
            report(Progress::Done(1));
        }
        Ok(())
    }

    /// [`Timestamp::MAX`] stands for all that is left at the archive's end.
    async fn advance_to(&mut self, resolved: Timestamp, name: &str) -> Result<()> {
        let outcome =
            if resolved < Timestamp::MAX { Item::Outcome } else { Item::UnresolvedOutcome };
        let mut passed = Timestamp::default();
        while let Some((logged, origin)) = self.entries.next(self.restore.archive, resolved).await?
        {
            if passed < logged.above.min(resolved) {
                passed = logged.above.min(resolved);
                self.hand_out_commits(passed, name)?;
                self.hand_out_undone(passed)?;
            }
            match logged.group {
                Topology::CATALOG => self.take_in_catalog(logged, &origin.summary)?,
                _ => self.take_in(logged, &origin, outcome).await?,
            }
        }
        self.hand_out_commits(resolved, name)?;
        self.hand_out_undone(resolved)
    }

    fn take_in_catalog(&mut self, logged: Logged, summary: &Summary) -> Result<()> {
        if (summary.chain, logged.index) <= self.catalog_end {
            return Ok(());
        }
        self.catalog_end = (summary.chain, logged.index);
        let Point { newest_base, dating_base, segments, .. } = self.restore.point;
        let follows = |it: &Base| summary.chain == it.chain && segments.contains(&summary.number);
        if follows(dating_base) && logged.index > dating_base.catalog()?.index {
            give(self.builders, logged.group, Item::Dates(logged.entry.clone()))?;
        }
        if (summary.chain, logged.index) <= (newest_base.chain, newest_base.catalog()?.index) {
            return Ok(());
        }
        let item = if follows(newest_base) { Item::CatalogEntry } else { Item::StrayCatalogEntry };
        give(self.builders, logged.group, item(logged.entry))
    }

    async fn take_in(
        &mut self,
        logged: Logged,
        origin: &Origin,
        outcome: fn(Decision) -> Item,
    ) -> Result<()> {
        let Restore { archive, topology, point: Point { through, segments, .. }, .. } =
            self.restore;
        let Origin { ref summary, is_of_the_chain, ref marks } = *origin;
        if is_of_the_chain && self.audit.missing.is_in_the_base(logged.group, logged.index) {
            return Ok(());
        }
        let facts = logged.facts(summary)?;
        self.layouts.cover(&facts).await?;
        if is_of_the_chain {
            self.audit.return_to(summary.number);
            self.audit.take_in(&logged, &facts, &self.layouts.current);
            self.audit.settle_doubts(archive, segments.end, &self.layouts.current).await?;
        }
        // A group that has gone on from a loss may have given an id a second outcome.
        let is_own = is_of_the_chain && !self.audit.has_broken(logged.group);
        let known = marks[logged.group].max(*through);
        for fact in facts {
            if let Fact::Broken = fact {
                self.destination.note_gap(logged.above, None);
            }
            let Fact::Decided(decision, branches) = fact else { continue };
            let (id, committed_at) = (decision.txn.id, decision.committed_at());
            if is_own {
                give(self.builders, topology.decision_group_of(id), outcome(decision))?;
            }
            if let Some(at) = committed_at.filter(|&at| at > known) {
                self.short_end
                    .take()
                    .into_iter()
                    .for_each(|it| self.destination.note_gap(it, None));
                self.undone.push((at, id, branches));
            }
        }
        Ok(())
    }

    fn hand_out_commits(&mut self, resolved: Timestamp, file: &str) -> Result<()> {
        let (layout, through) = (&self.layouts.current, self.restore.point.through);
        if let Some(limit) = self.audit.limit(resolved, layout) {
            ensure!(limit.latest >= through, limit.clone());
            self.destination.note_loss(limit.latest);
        }
        for (shard, commit) in self.audit.missing.take_through(resolved) {
            let unknown = || format!("{file} has a shard that its layout lacks");
            for heir in self.restore.heirs_of(layout.slots_of(shard).with_context(unknown)?)? {
                give(self.builders, heir, Item::Commit(commit.clone()))?;
            }
        }
        Ok(())
    }

    fn hand_out_undone(&mut self, resolved: Timestamp) -> Result<()> {
        let Self {
            restore,
            layouts: Layouts { current: layout, .. },
            builders,
            destination,
            undone,
            ..
        } = self;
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
