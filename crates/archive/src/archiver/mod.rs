//! Has bases taken and decides when one is due, while `copying` adds the coordinators' logs to the archive.
//!
//! Its holds name only what the archive has, so it may be killed at any moment.

mod assembly;
mod copying;
mod draft;

use std::cell::{Cell, RefCell};
use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use futures_util::future::{Either, select};
use ledgerline_follow::end_of_log;
use ledgerline_model::layout::Layout;
use ledgerline_model::{GroupId, GroupKind, Timestamp};
use ledgerline_protocol::lending::Hold;

use crate::base::{BaseTaker, is_for_lack_of_room};
use crate::files::{Archive, Base, Head, Summary};
use crate::losses::Survey;
use crate::{Place, Progress, Report, Source};

/// Between two segments. About this much is lost with the cluster.
const PERIOD: Duration = Duration::from_millis(400);
/// The same while nothing is decided.
const IDLE_PERIOD: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(25);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Between two tries at a base, each of which has every group take a checkpoint, and leaves its files.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const LEAST_TRIES: usize = 3;
/// Between two fresh starts at a base in a full place. It may not fit in any case.
const FRESH_START_PERIOD: Duration = Duration::from_secs(3_600);
/// Between two looks for a loss.
const WATCH_PERIOD: Duration = Duration::from_secs(2);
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
    /// The part of that for which somebody waits.
    awaited: Cell<Timestamp>,
    /// The same for the catalog's log.
    owed_index: Cell<u64>,
    stored_layout: RefCell<Option<Arc<Layout>>>,
    /// How often it has looked for a base's files.
    looks: Cell<usize>,
    /// A base, how many shards had retired, and whether the log had ended that base by then.
    audited: Cell<Option<((u64, usize), bool)>>,
    /// When it failed to take a base that it lacks, and the tail then. Its holds stay there, which raises the alert.
    standstill: RefCell<Option<(Duration, Summary)>>,
    /// When it last gave up an unfinished base for its room.
    fresh_start: Cell<Option<Duration>>,
    /// A base has yet to copy the decision groups'. None is lent while its feeds refer to parcels.
    needs_checkpoints: Cell<bool>,
}

fn catalog_index(summary: &Summary) -> u64 {
    summary.cursors[0].1.index
}

/// A backup must not release the hold of a continuous archive in the same place.
fn reader(archive: u64, is_continuous: bool) -> u64 {
    archive ^ u64::from(is_continuous)
}

/// As [`Archiver::release`], for the archive with this [number](Archive::reader), whose files may be gone.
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
            awaited: Cell::default(),
            owed_index,
            stored_layout,
            looks: Cell::new(0),
            audited: Cell::new(None),
            standstill,
            fresh_start: Cell::new(None),
            needs_checkpoints: Cell::new(false),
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
            let result = self.try_base(&checked).await;
            self.needs_checkpoints.set(false);
            let error = match result {
                Ok(resolved) => return Ok(resolved),
                Err(error) => error,
            };
            let now = self.source.now();
            tries += 1;
            if now.abs_diff(*first_failure.get_or_insert(now)) >= patience && tries >= LEAST_TRIES {
                return Err(error);
            }
            (self.report)(Progress::Setback(&error));
            self.make_room_after(&error).await;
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
        release(self.source, self.archive.reader, self.is_continuous).await
    }

    /// Each try at a base may have left other files, and together they can keep any from fitting.
    async fn make_room_after(&self, error: &anyhow::Error) {
        let now = self.source.now();
        let is_due = self.fresh_start.get().is_none_or(|it| now.abs_diff(it) >= FRESH_START_PERIOD);
        if is_due && is_for_lack_of_room(error) {
            match self.archive.give_up_the_next_base().await {
                Ok(has_freed) => self.fresh_start.set(has_freed.then_some(now)),
                Err(error) => (self.report)(Progress::Setback(&error)),
            }
        }
    }

    fn reader(&self) -> u64 {
        reader(self.archive.reader, self.is_continuous)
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
        self.awaited.set(fresh);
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
        let take = taker.take(&start, &losses, &self.needs_checkpoints);
        let mut base = select(pin!(take), pin!(gap)).await.factor_first().0?;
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
}
