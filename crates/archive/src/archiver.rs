//! Copies the coordinators' logs into an archive, a segment at a time, and has bases taken meanwhile.
//!
//! Its holds name only what the archive has, so it may be killed at any moment.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeSet, convert::Infallible, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{Either, join_all, select};
use ledgerline_coordinator::history::{self, Fact};
use ledgerline_follow::{Lenders, NotKept, end_of_log};
use ledgerline_model::layout::{ClusterVersion, Layout};
use ledgerline_model::{ByGroup, Group, GroupId, GroupKind, Timestamp, Topology};
use ledgerline_protocol::lending::{Borrow, Hold, Lent, LogCursor, Stretch};
use ledgerline_replica::lending::cursor_after;

use crate::base::BaseTaker;
use crate::dates::ReadIn;
use crate::files::{Archive, Base, Head, Segment, Summary, segment_name};
use crate::losses::{Survey, ask_shards};
use crate::{Place, Progress, Report, Source, dates};

/// Between two segments. About this much is lost with the cluster.
const PERIOD: Duration = Duration::from_millis(400);
/// The same while nothing is decided.
const IDLE_PERIOD: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(25);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Between two tries at a base, each of which has every group take a checkpoint, and leaves its files.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const LEAST_TRIES: usize = 3;
/// For one replica to apply a watermark.
const PATIENCE: Duration = Duration::from_millis(150);
/// For a majority of a shard to name its losses. A segment waits meanwhile.
const SHARD_PATIENCE: Duration = Duration::from_secs(1);
/// A segment takes no more of a group's log once it has so much.
const GROUP_BYTES: usize = 4 << 20;
/// Between two looks for a loss.
const WATCH_PERIOD: Duration = Duration::from_secs(2);
/// A hold that stands still lapses after a day.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(12 * 3_600);
const LATER_BUILD: &str = "the cluster has a later build";
const OUTRUN: &str = "another base was quicker";
const GAP: &str = "the log has a gap, so the base must be taken again";

pub struct Archiver<'a, S, P> {
    source: &'a S,
    archive: &'a Archive<P>,
    report: Report<'a>,
    is_continuous: bool,
    /// That of the first segment, if there is no intact one to go on from.
    first_number: u64,
    /// The last segment that is known to be in the archive.
    tail: RefCell<Option<Summary>>,
    bases: Cell<u64>,
    /// How many bases there were when the tail was last looked for. Only a later one lets the log beyond it be pruned.
    bases_at_tail: Cell<u64>,
    /// The archive should be resolved up to here without delay.
    owed: Cell<Timestamp>,
    /// The same for the catalog's log.
    owed_index: Cell<u64>,
    stored_layout: RefCell<Option<Arc<Layout>>>,
    /// How often it has looked for a base's files.
    looks: Cell<usize>,
    /// A base, how many shards had retired, and whether the log had ended that base by then.
    audited: Cell<Option<((u64, usize), bool)>>,
    /// When it failed to take a base that it lacks, and the tail then. Its holds stay there, which raises the alert.
    standstill: RefCell<Option<(Duration, Summary)>>,
}

/// What has been read, and is not in the archive yet.
struct Draft {
    segment: Segment,
    is_urgent: bool,
    began: Duration,
    /// Each group's mark before its latest entries were read.
    read_from: ByGroup<Timestamp>,
    /// When a group's log last could not be read, unless it has been since.
    failed_at: ByGroup<Option<Duration>>,
    /// The last round has left some log unread, for lack of room.
    is_behind: bool,
    asked: ByGroup<Asked>,
}

/// Whether a shard has been asked for its losses since the log last showed a new leader.
#[derive(Clone, Copy, Default)]
enum Asked {
    #[default]
    NotYet,
    InVainAt(Duration),
    Answered,
}

impl Draft {
    fn after(tail: &Summary, read_from: ByGroup<Timestamp>, began: Duration) -> Self {
        let dates = dates::carried_over(&tail.dates);
        let summary = Summary { number: tail.number + 1, dates, ..tail.clone() };
        let (segment, (failed_at, is_behind, asked)) =
            (Segment::empty(summary), Default::default());
        Self { segment, is_urgent: false, began, read_from, failed_at, is_behind, asked }
    }

    /// The log that is furthest behind decides what can be restored, so the others wait for it. But they do not wait for
    /// one that fails, since that group may never return.
    fn is_due(&self, group: GroupId, now: Duration) -> bool {
        if let Some(then) = self.failed_at[group] {
            return !self.is_behind || now.abs_diff(then) >= IDLE_PERIOD;
        }
        let mut cursors = self.segment.summary.cursors.clone();
        cursors.retain(|it| self.failed_at[it.0].is_none());
        self.read_from[group] <= lowest_mark(&cursors)
    }

    /// The logs of decision groups that have been added are read from their beginnings, so the chain goes on.
    fn add_groups_of(&mut self, layout: &Layout) {
        let cursors = &mut self.segment.summary.cursors;
        let added = layout.coordinator_groups().skip(cursors.len());
        cursors.extend(added.map(|it| (it.id, LogCursor::default())));
        self.is_urgent = true;
    }

    /// Returns the mark of the last entry that decides anything.
    fn add(&mut self, group: GroupId, stretch: Stretch) -> Result<Option<Timestamp>> {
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
        own.1 = cursor_after(&stretch, stretch.entries.len());
        // A group that has just been added has no commit below the others' marks.
        *resolved = lowest_mark(cursors).max(*resolved);
        self.segment.logs.push((group, stretch));
        Ok(decided)
    }
}

fn lowest_mark(cursors: &[(GroupId, LogCursor)]) -> Timestamp {
    let decision_groups = cursors.iter().filter(|(group, _)| *group != Topology::CATALOG);
    decision_groups.map(|(_, cursor)| cursor.mark).min().unwrap_or_default()
}

fn catalog_index(summary: &Summary) -> u64 {
    summary.cursors[0].1.index
}

/// A backup must not release the hold of a continuous archive in the same place.
fn reader(archive: u64, is_continuous: bool) -> u64 {
    archive ^ u64::from(is_continuous)
}

/// As [`Archiver::release`], for the archive with this [id](crate::Identity::id), whose files may be gone.
pub async fn release(source: &impl Source, archive: u64, is_continuous: bool) -> Result<()> {
    let ((_, layout), reader) = (source.follow(Vec::new()).await?, reader(archive, is_continuous));
    let groups = layout.coordinator_groups().filter(|it| it.kind == GroupKind::Decision);
    source.follow(groups.map(|it| (it.id, Hold::Release { reader })).collect()).await.map(drop)
}

impl<'a, S: Source, P: Place> Archiver<'a, S, P> {
    /// The cluster raises an alert if one that `is_continuous` stops without [`release`](Self::release).
    pub async fn new(
        source: &'a S,
        archive: &'a Archive<P>,
        is_continuous: bool,
        report: Report<'a>,
    ) -> Result<Self> {
        let Head { segments, bases } = archive.mended_head().await?;
        let tail = match segments.checked_sub(1) {
            Some(last) => archive.segment_if_intact(last).await?.map(|it| it.summary),
            None => None,
        };
        let (tail, (owed, owed_index, stored_layout, standstill)) =
            (tail.into(), Default::default());
        let [bases, bases_at_tail] = [bases; 2].map(Cell::new);
        Ok(Self {
            source,
            archive,
            report,
            is_continuous,
            first_number: segments,
            tail,
            bases,
            bases_at_tail,
            owed,
            owed_index,
            stored_layout,
            looks: Cell::new(0),
            audited: Cell::new(None),
            standstill,
        })
    }

    /// Copies the logs until `task` ends. The methods that wait for the log or a base need that.
    pub async fn copy_logs_during<T>(&self, task: impl Future<Output = T>) -> T {
        let Either::Left((result, _)) = select(pin!(task), pin!(self.copy_logs())).await;
        result
    }

    /// Waits until the archive has every commit that has been acknowledged so far. Returns its resolved timestamp.
    pub async fn catch_up(&self) -> Timestamp {
        self.caught_up().await.resolved
    }

    /// Catches up, and takes a base if it lacks one. An earlier archiver may have died trying, as this one may. So its
    /// holds meanwhile stand where any restart puts them again, and the alert's time goes on running.
    pub async fn resume(&self) {
        let start = self.tail.borrow().clone().map(|mut it| {
            it.cursors.iter_mut().for_each(|it| it.1.index = 0);
            (self.source.now(), it)
        });
        self.standstill.replace(start);
        self.catch_up().await;
        if self.lacks_a_base().await {
            self.take_base().await;
        }
        self.standstill.take();
    }

    /// Tries until it has added a base, and the log up to then. Returns the resolved timestamp.
    pub async fn take_base(&self) -> Timestamp {
        self.persist(async || self.take_base_or_give_up(Duration::MAX).await).await
    }

    /// The same, but it gives up once several tries have failed, over so long a time.
    pub async fn take_base_or_give_up(&self, patience: Duration) -> Result<Timestamp> {
        let (checked, mut pause) = (RefCell::default(), RETRY_AFTER);
        let (mut tries, mut first_failure) = (0, None);
        loop {
            let error = match self.try_base(&checked).await {
                Ok(resolved) => return Ok(resolved),
                Err(error) => error,
            };
            let now = self.source.now();
            tries += 1;
            if now.abs_diff(*first_failure.get_or_insert(now)) >= patience && tries >= LEAST_TRIES {
                return Err(error);
            }
            (self.report)(Progress::Setback(&error));
            if self.is_continuous && self.lacks_a_base().await {
                let since = self.standstill.take();
                self.standstill.replace(since.or_else(|| Some((now, self.tail.borrow().clone()?))));
            }
            self.source.sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// Whether what is being copied could not be restored from the newest base.
    pub async fn lacks_a_base(&self) -> bool {
        let base = self.persist(async || self.newest_base().await).await;
        let Some(base) = base.filter(|it| self.is_of_the_chain(it)) else { return true };
        self.is_overtaken(&base).await
    }

    /// Waits until the newest base is so old, or is of no use for what is being copied.
    pub async fn until_a_base_is_due(&self, age: Duration) {
        let Some(base) = self.persist(async || self.newest_base().await).await else { return };
        let ageing = async {
            while self.is_of_the_chain(&base)
                && self.source.now().abs_diff(Duration::from_millis(base.unix_ms)) < age
            {
                self.source.sleep(PERIOD).await;
            }
        };
        let watching = async {
            while !self.is_overtaken(&base).await {
                self.source.sleep(WATCH_PERIOD).await;
            }
        };
        select(pin!(ageing), pin!(watching)).await;
    }

    /// Tells the cluster to keep no more log for this archive, and not to miss it.
    pub async fn release(&self) -> Result<()> {
        release(self.source, self.archive.identity.id, self.is_continuous).await
    }

    fn reader(&self) -> u64 {
        reader(self.archive.identity.id, self.is_continuous)
    }

    fn is_of_the_chain(&self, base: &Base) -> bool {
        self.tail.borrow().as_ref().is_some_and(|tail| tail.chain == base.chain)
    }

    /// Whether the cluster is known to have another history by now, or the newest base has lost files.
    async fn is_overtaken(&self, base: &Base) -> bool {
        let layout = self.stored_layout.borrow().clone();
        if let Some(layout) = layout
            && (Survey::of(self.source, &layout).await.contradicts(&base.losses)
                || self.has_a_retired_shards_loss(base, &layout).await)
        {
            return true;
        }
        self.has_lost_files(base).await.unwrap_or(false)
    }

    /// A shard's notes of its losses go with its files, and only the log can then tell.
    async fn has_a_retired_shards_loss(&self, base: &Base, layout: &Layout) -> bool {
        let (retired, known) = (layout.retired.len(), self.audited.get());
        if let Some((_, has_ended)) = known.filter(|it| it.0 == (base.number, retired)) {
            return has_ended;
        }
        let Ok(then) = self.archive.layout(base.layout).await else { return false };
        let has_ended = then.retired.len() < retired && {
            let end = self.caught_up().await;
            let audit = self.archive.demand(base, end.resolved, end.number + 1, |_| ()).await;
            audit.inspect_err(|error| (self.report)(Progress::Setback(error))).is_err()
        };
        self.audited.set(Some(((base.number, retired), has_ended)));
        has_ended
    }

    async fn has_lost_files(&self, base: &Base) -> Result<bool> {
        let turn = self.looks.replace(self.looks.get() + 1);
        match self.archive.newest_base_number().await? {
            Some(it) if it == base.number => self.archive.lacks_a_sample_of(base, turn).await,
            // Another writer has added one, so this one may have been pruned.
            Some(it) if it > base.number => {
                self.archive.lacks_a_sample_of(&self.archive.base(it).await?, turn).await
            }
            _ => Ok(true),
        }
    }

    async fn persist<T>(&self, attempt: impl AsyncFn() -> Result<T>) -> T {
        loop {
            match attempt().await {
                Ok(result) => return result,
                Err(error) => (self.report)(Progress::Setback(&error)),
            }
            self.source.sleep(RETRY_AFTER).await;
        }
    }

    /// As [`Source::follow`]. An archive that is ahead of the cluster would seem to have all of its commits.
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        let archived = self.tail.borrow().as_ref().map(|it| it.resolved).unwrap_or_default();
        let (fresh, layout) = self.source.follow(holds).await?;
        ensure!(
            archived <= fresh,
            "the archive reaches {archived} and the cluster only {fresh}, so it is of another \
             history and this one needs a new place"
        );
        Ok((fresh, layout))
    }

    async fn caught_up(&self) -> Summary {
        let (fresh, layout) = self.persist(async || self.follow(Vec::new()).await).await;
        self.owed.update(|owed| owed.max(fresh));
        // The catalog's log has no marks, so it is asked where that ends, in each chain anew.
        let mut asked_in = None;
        loop {
            let tail = self.tail.borrow().clone();
            match tail {
                Some(tail) if asked_in != Some(tail.chain) => {
                    let end = self.persist(async || {
                        let layout = self.stored_layout.borrow().clone().unwrap_or(layout.clone());
                        end_of_log(self.source, &layout.groups[0]).await
                    });
                    self.owed_index.set(end.await.1.index);
                    asked_in = Some(tail.chain);
                }
                Some(tail)
                    if tail.resolved >= fresh && catalog_index(&tail) >= self.owed_index.get() =>
                {
                    return tail;
                }
                _ => self.source.sleep(POLL).await,
            }
        }
    }

    /// A damaged one counts as none, so that another is taken.
    async fn newest_base(&self) -> Result<Option<Base>> {
        let Some(number) = self.archive.newest_base_number().await? else { return Ok(None) };
        self.bases.update(|bases| bases.max(number + 1));
        self.archive.base_if_intact(number).await
    }

    async fn try_base(&self, checked: &RefCell<BTreeSet<String>>) -> Result<Timestamp> {
        let (_, layout) = self.persist(async || self.follow(Vec::new()).await).await;
        let losses = Survey::of(self.source, &layout).await.known;
        let (start, earlier) = (self.caught_up().await, self.newest_base().await?);
        // Pruning keeps the log only from the newest base on.
        ensure!(earlier.as_ref().is_none_or(|it| it.segment <= start.number), OUTRUN);
        let number = self.bases.get();
        let Self { source, archive, report, .. } = *self;
        let taker =
            BaseTaker::new(source, archive, report, (self.reader(), number), earlier, checked)
                .await?;
        // A group whose log has gone back may never reach the index that the base waits for.
        let gap = async {
            while self.tail.borrow().as_ref().is_some_and(|it| it.chain == start.chain) {
                source.sleep(PERIOD).await;
            }
            bail!(GAP)
        };
        let mut base =
            select(pin!(taker.take(&start, &losses)), pin!(gap)).await.factor_first().0?;
        // The log then reaches every checkpoint, and shows that it is of the same history.
        let end = self.caught_up().await;
        ensure!(end.chain == start.chain, GAP);
        report(Progress::Step("Checking the log", end.number + 1 - start.number));
        archive.demand(&base, end.resolved, end.number + 1, |_| report(Progress::Done(1))).await?;
        base.unix_ms = source.now().as_millis() as u64;
        // Its number may have been taken and pruned again, together with its files, even while it is written.
        let is_next = archive.newest_base_number().await? < Some(number);
        let is_own = is_next && archive.create_base(&base).await?;
        ensure!(is_own && archive.base_numbers().await?.contains(&number), OUTRUN);
        self.bases.set(number + 1);
        archive.put_head(Head { segments: end.number + 1, bases: number + 1 }).await?;
        self.standstill.take();
        report(Progress::Based(base.earliest));
        Ok(end.resolved)
    }

    async fn copy_logs(&self) -> Infallible {
        let (mut draft, mut lenders) = (None, ByGroup::default());
        loop {
            let began = self.source.now();
            let pause = match self.copy_segment(&mut draft, &mut lenders).await {
                Ok(false) => PERIOD.saturating_sub(self.source.now().abs_diff(began)),
                Ok(true) => Duration::ZERO,
                Err(error) => {
                    (self.report)(Progress::Setback(&error));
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
            if let Some(first) = stretches.first() {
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
        if draft.is_urgent || is_owed || has_more || is_stale && !draft.segment.logs.is_empty() {
            if draft.is_urgent {
                let is_dated = layout.versions.active >= ClusterVersion::DATED_SEGMENTS;
                draft.segment.read_in = is_dated.then_some(ReadIn::Unknown);
                // The last commits of a cluster that is failing are worth more than that.
                _ = self.add_what_commits_rest_on(&mut draft).await;
            }
            self.add_losses(&mut draft).await;
            let has_the_tail = self.archive.still_has(&tail).await?;
            let is_own = self.append(&draft.segment).await?;
            gap =
                gap.or((!has_the_tail).then(|| format!("{} has gone", segment_name(tail.number))));
            // The other archiver may have what this one found lost.
            gap = gap.filter(|_| is_own);
            if has_more && !self.is_continuous {
                let entries = draft.segment.logs.iter().flat_map(|(_, it)| &it.entries);
                (self.report)(Progress::Copied {
                    bytes: entries.map(|it| it.data.len() as u64).sum(),
                });
            }
            let summary = &draft.segment.summary;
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
                draft.add(Topology::CATALOG, *stretch)?;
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
        stretches: &mut Vec<Stretch>,
    ) -> Result<Result<bool, NotKept>> {
        let is_catalog = group.kind == GroupKind::Catalog;
        let (patience, mut bytes) = (if is_catalog { Duration::ZERO } else { PATIENCE }, 0);
        // If the request for the watermark was lost, other entries may keep coming without it.
        let began = self.source.now();
        let has_time = || self.source.now().abs_diff(began) < PERIOD;
        while after.mark < fresh && bytes < GROUP_BYTES && has_time() {
            // Its log has no mark. A replica that is behind costs only time, since the next round has another.
            if is_catalog {
                let end = lenders.borrow(self.source, group, Borrow::End, patience).await;
                if !matches!(end, Ok(Ok(Lent::End(end))) if !end.agrees_with(&after)) {
                    lenders.pass_over();
                    break;
                }
            }
            match lenders.borrow(self.source, group, Borrow::Log { after }, patience).await {
                Ok(Ok(Lent::Log(stretch))) => {
                    after = cursor_after(&stretch, stretch.entries.len());
                    bytes += stretch.entries.iter().map(|it| it.data.len()).sum::<usize>();
                    stretches.push(*stretch);
                }
                Ok(Ok(other)) => bail!("{} answered {other:?}", group.name),
                Ok(Err(NotKept)) => return Ok(Err(NotKept)),
                Err(_) if is_catalog => break,
                Err(error) => return Err(error),
            }
        }
        Ok(Ok(bytes >= GROUP_BYTES))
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
        let holds = holds.map(|(group, after)| (group, Hold::Log { reader, after, is_continuous }));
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
