//! Reads the logs in rounds, and appends a segment when one is due.

use std::cell::Cell;
use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use anyhow::{Result, anyhow, bail};
use futures_util::future::{join_all, select};
use ledgerline_follow::{Lenders, NotKept, end_of_log};
use ledgerline_model::layout::{ClusterVersion, Layout};
use ledgerline_model::{ByGroup, Group, GroupId, GroupKind, Timestamp, Topology};
use ledgerline_protocol::lending::{Borrow, Hold, Lent, LogCursor};
use ledgerline_replica::lending::cursor_after;

use super::assembly::{Assembled, Assembly, as_it_is};
use super::draft::{Asked, Draft, lowest_mark};
use super::{Archiver, IDLE_PERIOD, PERIOD, RETRY_AFTER, catalog_index};
use crate::dates::ReadIn;
use crate::files::{Head, Segment, Summary, segment_name};
use crate::losses::ask_shards;
use crate::{Place, Progress, Source, dates};

/// For one replica to apply a watermark.
const PATIENCE: Duration = Duration::from_millis(150);
/// For a majority of a shard to name its losses. A segment waits meanwhile.
const SHARD_PATIENCE: Duration = Duration::from_secs(1);
/// A segment takes no more of a group's log once it has so much. A backup tells of its progress after each.
const GROUP_BYTES: usize = 4 << 20;
/// A continuous archive's takes the group's share of this, if that is more. Each segment costs several round trips and
/// syncs, so small ones could not keep up with a few busy groups.
const SEGMENT_BYTES: usize = 32 << 20;
/// A hold that stands still lapses after a day.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(12 * 3_600);

impl<S: Source, P: Place> Archiver<'_, S, P> {
    pub(super) async fn copy_logs(&self) -> Infallible {
        let (mut draft, mut lenders) = (None, ByGroup::default());
        loop {
            let began = self.source.now();
            let pause = match self.copy_segment(&mut draft, &mut lenders).await {
                Ok(false) => PERIOD.saturating_sub(self.source.now().abs_diff(began)),
                Ok(true) => Duration::ZERO,
                Err(error) => {
                    (self.report)(Progress::Setback(&error));
                    self.make_room_after(&error).await;
                    PERIOD
                }
            };
            self.source.sleep(pause).await;
        }
    }

    /// Returns whether there is more to copy at once.
    async fn copy_segment(
        &self,
        slot: &mut Option<Draft>,
        lenders: &mut ByGroup<Lenders>,
    ) -> Result<bool> {
        let Some(tail) = self.tail.borrow().clone() else {
            return self.begin_chain(None).await.map(|()| true);
        };
        if let Some(it) = &mut *self.standstill.borrow_mut()
            && self.source.now().abs_diff(it.0) >= LONGEST_STANDSTILL
        {
            *it = (self.source.now(), tail.clone());
        }
        let held = self.standstill.borrow().as_ref().map_or(&tail, |it| &it.1).cursors.clone();
        let holds = tail.cursors.iter().zip(held);
        let holds = holds.map(|((group, it), (_, held))| (*group, it.index.min(held.index)));
        let (fresh, layout) = self.hold(holds).await?;
        let new_draft = || Draft::after(&tail, ByGroup::default(), self.source.now());
        let mut draft = slot.take().unwrap_or_else(new_draft);
        let added = layout.coordinator_groups().skip(tail.cursors.len());
        let added = Vec::from_iter(added.map(|it| (it.id, 0)));
        if !added.is_empty() {
            self.hold(added.into_iter()).await?;
            draft.add_groups_of(&layout);
        }
        let cursors = draft.segment.summary.cursors.clone();
        draft.segment.summary.layout = layout.version.max(tail.layout);

        cursors.iter().for_each(|(group, _)| _ = &mut lenders[*group]);
        let due = layout.coordinator_groups().zip(cursors);
        let due = due.filter(|(group, _)| draft.is_due(group.id, self.source.now()));
        let (lenders, is_one_read) = (&*lenders, Cell::new(false));
        let reads = due.map(async |(group, (_, after))| {
            let mut stretches = Vec::new();
            let end = {
                let read = self.read_log(group, &lenders[group.id], after, fresh, &mut stretches);
                let absence = async {
                    let error = self.absence_of(group, &is_one_read).await;
                    // The next member may be up, and have the group's last commits.
                    lenders[group.id].pass_over();
                    Err(error)
                };
                select(pin!(read), pin!(absence)).await.factor_first().0
            };
            is_one_read.update(|it| it || group.kind == GroupKind::Decision && end.is_ok());
            (group, stretches, end)
        });
        let (mut has_more, mut setback, mut lost) = (false, None, None);
        for (group, stretches, end) in join_all(reads).await {
            if let Some((first, _)) = stretches.first() {
                draft.read_from[group.id] = first.after.mark;
            }
            for stretch in stretches {
                let decided = draft.add(group.id, stretch)?;
                draft.is_urgent |= decided.is_some();
                self.owed.update(|owed| owed.max(decided.unwrap_or_default()));
            }
            draft.failed_at[group.id] = end.is_err().then(|| self.source.now());
            match end {
                Ok(Ok(is_full)) => has_more |= is_full,
                Ok(Err(NotKept)) => lost = Some(group),
                Err(error) => setback = Some(error),
            }
        }

        draft.is_behind = has_more;

        // A new chain gives up the commits that are yet to be copied.
        lost.take_if(|it| it.id == Topology::CATALOG && draft.segment.summary.resolved < fresh);
        let mut gap = lost.map(|it| format!("{} no longer has the log that is next", it.name));
        let is_owed = tail.resolved < self.owed.get().min(draft.segment.summary.resolved)
            || catalog_index(&tail)
                < self.owed_index.get().min(catalog_index(&draft.segment.summary));
        let is_stale = self.source.now().abs_diff(draft.began) >= IDLE_PERIOD;
        let is_due = draft.is_urgent || is_owed || has_more;
        // Another archiver may have gone past the tail, and moved their hold. An append finds that out, and follows it.
        let is_last =
            async || self.archive.head().await.is_ok_and(|it| it.segments <= tail.number + 1);
        if is_due || is_stale && !draft.segment.logs.is_empty() || gap.is_some() && !is_last().await
        {
            if draft.is_urgent {
                let is_dated = layout.versions.active >= ClusterVersion::DATED_SEGMENTS;
                draft.segment.read_in = is_dated.then_some(ReadIn::Unknown);
                // The last commits of a cluster that is failing are worth more than that.
                _ = self.add_what_commits_rest_on(&mut draft).await;
            }
            self.add_losses(&mut draft).await;
            let has_the_tail = self.archive.still_has(&tail).await?;
            let entries = draft.segment.logs.iter().flat_map(|(_, it)| &it.entries);
            let bytes = entries.map(|it| it.data.len()).sum();
            if has_more {
                (self.report)(Progress::Writing { bytes });
            }
            let is_own = self.append(&draft.segment).await?;
            gap =
                gap.or((!has_the_tail).then(|| format!("{} has gone", segment_name(tail.number))));
            // The other archiver may have what this one found lost.
            gap = gap.filter(|_| is_own);
            let summary = &draft.segment.summary;
            if has_more && !self.is_continuous && self.has_come_nearer(&tail, summary) {
                (self.report)(Progress::Copied { bytes: bytes as u64 });
            }
            let next = Draft::after(summary, draft.read_from, self.source.now());
            let Draft { asked, failed_at, is_behind, .. } = draft;
            *slot = is_own.then_some(Draft { asked, failed_at, is_behind, ..next });
        } else {
            *slot = Some(draft);
        }
        if let Some(gap) = gap {
            (self.report)(Progress::Setback(&anyhow!("{gap}, so a new base is needed")));
            let tail = self.tail.borrow().clone();
            *slot = None;
            self.begin_chain(tail).await?;
        }
        setback.map_or(Ok(has_more), Err)
    }

    /// To what a backup waits for. While one group is down, no amount of the others' logs is of use to that.
    fn has_come_nearer(&self, before: &Summary, after: &Summary) -> bool {
        lowest_mark(&before.cursors) < self.awaited.get().min(lowest_mark(&after.cursors))
            || catalog_index(before) < self.owed_index.get().min(catalog_index(after))
    }

    /// A commit that has just been read may be of a newer shard than the draft has, and of a newer second.
    async fn add_what_commits_rest_on(&self, draft: &mut Draft) -> Result<()> {
        let (second, layout) = self.source.present_second().await?;
        if let Some((read_in, second)) = draft.segment.read_in.as_mut().zip(second) {
            *read_in = ReadIn::Second(second);
        }
        let layout = self.store(layout).await?;
        draft.segment.summary.layout = layout.version.max(draft.segment.summary.layout);
        let (node, end) = end_of_log(self.source, &layout.groups[0]).await?;
        if catalog_index(&draft.segment.summary) < end.index {
            let next = Borrow::Log { after: draft.segment.summary.cursors[0].1 };
            if let Lent::Log(stretch) = self.source.borrow(node, Topology::CATALOG, next).await? {
                draft.add(Topology::CATALOG, as_it_is(*stretch))?;
            }
        }
        Ok(())
    }

    /// The log does not show whether a shard's new leader follows a loss, so the audit needs the shard's word.
    async fn add_losses(&self, draft: &mut Draft) {
        let (layout, now) = (self.stored_layout.borrow().clone(), self.source.now());
        let Some(layout) = layout.filter(|it| it.versions.active >= ClusterVersion::BREAKS) else {
            return;
        };
        let due = Vec::from_iter(layout.serving_shards().filter(|it| match draft.asked[it.id] {
            Asked::NotYet => true,
            Asked::InVainAt(then) => now.abs_diff(then) >= IDLE_PERIOD,
            Asked::Answered => false,
        }));
        draft.segment.losses = ask_shards(self.source, &due, SHARD_PATIENCE).await;
        for shard in due {
            let has_answered = draft.segment.losses.contains_key(&shard.id);
            draft.asked[shard.id] =
                if has_answered { Asked::Answered } else { Asked::InVainAt(now) };
        }
    }

    /// Returns once the group is found to lack a majority while another's log waits to be written. To ask each of its
    /// members for the log in turn could take a minute.
    async fn absence_of(&self, group: &Group, is_one_read: &Cell<bool>) -> anyhow::Error {
        loop {
            self.source.sleep(RETRY_AFTER).await;
            if is_one_read.get()
                && let Err(error) = end_of_log(self.source, group).await
            {
                return error;
            }
        }
    }

    /// Reads until the mark has reached `fresh`. Returns true if it stops sooner for lack of room.
    async fn read_log(
        &self,
        group: &Group,
        lenders: &Lenders,
        mut after: LogCursor,
        fresh: Timestamp,
        stretches: &mut Vec<Assembled>,
    ) -> Result<Result<bool, NotKept>> {
        let is_catalog = group.kind == GroupKind::Catalog;
        let (patience, mut bytes) = (if is_catalog { Duration::ZERO } else { PATIENCE }, 0);
        // If the request for the watermark was lost, other entries may keep coming without it.
        let began = self.source.now();
        let has_time = || self.source.now().abs_diff(began) < PERIOD;
        let groups = self.tail.borrow().as_ref().map_or(1, |it| it.cursors.len() - 1);
        let most_bytes =
            GROUP_BYTES.max(if self.is_continuous { SEGMENT_BYTES / groups } else { 0 });
        let mut assembly = Assembly::default();
        while after.mark < fresh && bytes < most_bytes && has_time() || assembly.is_waiting() {
            // Its log has no mark. A replica that is behind costs only time, since the next round has another.
            if is_catalog {
                let end = lenders.borrow(self.source, group, Borrow::End, patience).await;
                if !matches!(end, Ok(Ok(Lent::End(end))) if !end.agrees_with(&after)) {
                    lenders.pass_over();
                    break;
                }
            }
            let next = match self.may_take_parcels() && !is_catalog {
                true => Borrow::LogWithParcels { after },
                false => Borrow::Log { after },
            };
            let assembled = match lenders.borrow(self.source, group, next, patience).await {
                Ok(Ok(Lent::Log(stretch))) => {
                    after = cursor_after(&stretch, stretch.entries.len());
                    vec![(*stretch, after)]
                }
                Ok(Ok(Lent::LogWithParcels(stretch, parcels))) => {
                    after = cursor_after(&stretch, stretch.entries.len());
                    assembly.add(*stretch, parcels)?
                }
                Ok(Ok(other)) => bail!("{} answered {other:?}", group.name),
                Ok(Err(NotKept)) => return Ok(Err(NotKept)),
                Err(_) if is_catalog => break,
                Err(error) => return Err(error),
            };
            let entries = assembled.iter().flat_map(|it| &it.0.entries);
            bytes += entries.map(|it| it.data.len()).sum::<usize>();
            stretches.extend(assembled);
        }
        Ok(Ok(bytes >= most_bytes))
    }

    fn may_take_parcels(&self) -> bool {
        let layout = self.stored_layout.borrow();
        layout.as_ref().is_some_and(|it| it.versions.active >= ClusterVersion::ARCHIVED_PARCELS)
    }

    /// Goes on from where the logs end now.
    async fn begin_chain(&self, tail: Option<Summary>) -> Result<()> {
        let (_, layout) = self.source.follow(Vec::new()).await?;
        let (_, layout) = self.hold(layout.coordinator_groups().map(|it| (it.id, 0))).await?;
        let end = async |group: &Group| Ok((group.id, end_of_log(self.source, group).await?.1));
        let ends = layout.coordinator_groups().map(end);
        let cursors = join_all(ends).await.into_iter().collect::<Result<Vec<_>>>()?;
        let (number, dates) =
            tail.map_or((self.first_number, Vec::new()), |it| (it.number + 1, it.dates));
        let dates = dates::after_a_gap(&dates);
        let (resolved, layout) = (lowest_mark(&cursors), layout.version);
        let summary = Summary { number, chain: number, resolved, layout, cursors, dates };
        self.append(&Segment::empty(summary)).await.map(drop)
    }

    /// Has each group keep its entries after the index given. Returns a fresh timestamp, and a layout that the archive has.
    async fn hold(
        &self,
        indexes: impl Iterator<Item = (GroupId, u64)>,
    ) -> Result<(Timestamp, Arc<Layout>)> {
        let (reader, is_continuous) = (self.reader(), self.is_continuous);
        let holds = indexes.filter(|(group, _)| *group != Topology::CATALOG);
        let takes_parcels =
            is_continuous && self.may_take_parcels() && !self.needs_checkpoints.get();
        let hold = |after| match takes_parcels && after > 0 {
            true => Hold::LogWithParcels { reader, after },
            false => Hold::Log { reader, after, is_continuous },
        };
        let holds = holds.map(|(group, after)| (group, hold(after)));
        let (fresh, layout) = self.follow(holds.collect()).await?;
        Ok((fresh, self.store(layout).await?))
    }

    /// Returns this layout or a later one, once the archive has it.
    async fn store(&self, layout: Arc<Layout>) -> Result<Arc<Layout>> {
        let stored = self.stored_layout.borrow().clone();
        if let Some(stored) = stored.filter(|it| it.version >= layout.version) {
            return Ok(stored);
        }
        self.archive.put_layout(&layout).await?;
        self.stored_layout.replace(Some(layout.clone()));
        Ok(layout)
    }

    /// Returns false if the number was taken, by another archiver or by a write that had seemed to fail.
    /// That segment is as good as this one.
    async fn append(&self, segment: &Segment) -> Result<bool> {
        let number = segment.summary.number;
        self.archive.check_place().await?;
        let mut is_own = self.archive.create_segment(segment).await?;
        let mut tail = segment.summary.clone();
        // While this archiver was paused, another may have used the number, and pruned it.
        if !is_own || self.archive.newest_base_number().await? >= Some(self.bases_at_tail.get()) {
            let Head { segments, bases } = self.archive.head().await?;
            tail = self.archive.summary(segments - 1).await?;
            is_own &= tail.number == number;
            self.tail.replace(Some(tail.clone()));
            self.bases_at_tail.set(bases);
        }
        self.archive.put_head_after(&tail, self.bases.get()).await?;
        self.tail.replace(Some(tail));
        Ok(is_own)
    }
}
