//! Copies a checkpoint of every group.
//!
//! The decision groups come first. A commit that their checkpoints no longer have is in its shard's log
//! by then, and so in any later checkpoint of that shard. All others are in the archive.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, pin::pin, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, future::select, stream};
use ledgerline_coordinator::history;
use ledgerline_follow::Lenders;
use ledgerline_model::layout::{ClusterVersion, Layout};
use ledgerline_model::{ByGroup, Group, GroupId, GroupKind, NodeId, Timestamp, Topology};
use ledgerline_participant::restore::saved_places;
use ledgerline_protocol::lending::{Borrow, Lent, LogCursor};
use ledgerline_protocol::{FeedOffset, codec};
use ledgerline_replica::lending::image::Image;
use ledgerline_storage::table::FileHash;

use crate::files::{Archive, Base, PIECE_BYTES, Part, StoredRun, Summary, base_of_piece};
use crate::losses::{Losses, Survey};
use crate::{Place, Progress, Report, Source};

const GROUPS_AT_ONCE: usize = 4;
const LAYOUT_TRIES: usize = 5;
/// For one replica to take a checkpoint.
const PATIENCE: Duration = Duration::from_secs(5);
/// A loan lapses after a minute without a request, and a slow place can take longer to store one piece.
const RENEW_AFTER: Duration = Duration::from_secs(20);
const GROWN: &str = "decision groups have just been added";

pub struct BaseTaker<'a, S, P> {
    source: &'a S,
    archive: &'a Archive<P>,
    report: Report<'a>,
    reader: u64,
    number: u64,
    /// The runs of the base before, by group and hash, each with the base that stored it. No pruning removes those.
    inherited: BTreeMap<(GroupId, u64), u64>,
    /// The pieces that this base may rely on: those of the base before, and what earlier tries have left.
    intact: BTreeSet<String>,
    /// Who has lent each group's files, to the base before or to this one. Another replica's would all be new.
    lenders: RefCell<BTreeMap<GroupId, NodeId>>,
}

pub fn is_for_lack_of_room(error: &anyhow::Error) -> bool {
    let mut kinds = error.chain().filter_map(|it| it.downcast_ref().map(io::Error::kind));
    kinds.any(|it| matches!(it, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

impl<'a, S: Source, P: Place> BaseTaker<'a, S, P> {
    /// `checked` has the files that earlier tries have found intact.
    pub async fn new(
        source: &'a S,
        archive: &'a Archive<P>,
        report: Report<'a>,
        (reader, number): (u64, u64),
        earlier: Option<Base>,
        checked: &RefCell<BTreeSet<String>>,
    ) -> Result<Self> {
        let runs = earlier.iter().flat_map(|base| &base.parts).flat_map(Part::runs);
        let inherited = runs.map(|run| ((run.group, run.info.hash), run.base)).collect();
        let left = archive.place.list(&format!("runs/{number:06}")).await?.into_iter();
        let left = left.filter(|it| base_of_piece(it).is_some());
        let pieces = BTreeSet::from_iter(left.chain(earlier.iter().flat_map(Base::pieces)));
        // Or one damaged file would spoil every later base, and pruning would leave only those.
        let unread = &pieces - &checked.borrow();
        if !unread.is_empty() {
            report(Progress::Step("Checking the earlier files", unread.len() as u64));
        }
        let mut reads = pin!(archive.check(unread));
        while let Some(result) = reads.next().await {
            match result {
                Ok(name) => _ = checked.borrow_mut().insert(name),
                Err(error) => report(Progress::Setback(&error.context("a copy cannot be reused"))),
            }
            report(Progress::Done(1));
        }
        let intact = &pieces & &checked.borrow();
        let lenders = earlier.map(|it| it.lenders).unwrap_or_default().into();
        Ok(Self { source, archive, report, reader, number, inherited, intact, lenders })
    }

    /// `start` is the archive's last segment. The cluster had these `losses` before that. It sets `is_at_coordinators` for as
    /// long as it copies their groups.
    pub async fn take(
        &self,
        start: &Summary,
        losses: &Losses,
        is_at_coordinators: &Cell<bool>,
    ) -> Result<Base> {
        is_at_coordinators.set(true);
        let layout = self.layout().await?;
        (self.report)(Progress::Step("Copying each group's files", layout.groups.len() as u64));
        let groups = layout.coordinator_groups().zip(&start.cursors);
        let copy = async |(group, (_, after)): (_, &(_, LogCursor))| {
            self.copy(group, after.index, |_| Ok(())).await
        };
        let copies = stream::iter(groups).map(copy).buffer_unordered(GROUPS_AT_ONCE);
        let mut parts: Vec<Part> = copies.try_collect().await?;
        is_at_coordinators.set(false);

        // By shard, and then by decision group.
        let mut dropped = BTreeMap::<GroupId, ByGroup<FeedOffset>>::new();
        let mut earliest = start.resolved;
        for part in parts.iter().filter(|it| it.group != Topology::CATALOG) {
            let (mark, feeds) = history::saved_feeds(&part.image.state)?;
            earliest = earliest.max(mark);
            let last = history::last_added(&part.image.state)?;
            ensure!(last.is_none_or(|it| parts.iter().any(|part| part.group == it)), GROWN);
            for feed in feeds.iter().filter(|it| it.dropped() > FeedOffset::default()) {
                dropped.entry(feed.shard).or_default()[part.group] = feed.dropped();
            }
        }

        let layout = self.layout().await?;
        let shards = Vec::from_iter(layout.serving_shards());
        let is_known =
            |id: &GroupId| shards.iter().any(|it| it.id == *id) || layout.has_retired(*id);
        ensure!(dropped.keys().all(is_known), "the layout has just changed");
        ensure!(parts.iter().all(|it| it.group < layout.next_group), GROWN);
        let groups = || layout.groups.iter().filter(|it| it.kind == GroupKind::Decision);
        // Only its feeds can show that a checkpoint of an heir has all of its parents' rows.
        let mut heirs =
            layout.successions.iter().filter(|it| it.stage.is_committed()).flat_map(|it| &it.heirs);
        let has_feeds = |heir: &GroupId| {
            let mut older = groups().filter(|it| it.id < *heir);
            dropped.get(heir).is_some_and(|feeds| older.all(|it| feeds[it.id].0 > 0))
        };
        ensure!(heirs.all(has_feeds), "a shard has just been replaced");
        let places_in = |image: &Image| saved_places(&image.state);
        let copy = async |shard: &Group| {
            let meets_the_feeds = |image: &Image| {
                let (places, feeds) = (places_in(image)?.1, dropped.get(&shard.id));
                let mut feeds = feeds.iter().flat_map(|it| it.iter());
                ensure!(feeds.all(|(group, &it)| it <= places[group]), "its replica is behind");
                Ok(())
            };
            self.copy(shard, 0, meets_the_feeds).await
        };
        let mut copies = stream::iter(shards).map(copy).buffer_unordered(GROUPS_AT_ONCE);
        while let Some(part) = copies.try_next().await? {
            earliest = earliest.max(places_in(&part.image)?.0);
            parts.push(part);
        }
        self.archive.put_layout(&layout).await?;
        let survey = Survey::of(self.source, &layout).await;
        ensure!(!survey.contradicts(losses), "a loss was accepted or undone during the base");
        // A group that has been copied may be silent by now.
        let losses = survey.known.with(losses);
        let mut lenders = self.lenders.take();
        let is_noted = layout.versions.active >= ClusterVersion::NOTED_LENDERS;
        lenders.retain(|&group, _| is_noted && parts.iter().any(|it| it.group == group));
        let (earliest, layout): (Timestamp, _) = (earliest.max(layout.version), layout.version);
        let Summary { number: segment, chain, .. } = *start;
        let number = self.number;
        Ok(Base { number, unix_ms: 0, chain, segment, earliest, layout, parts, losses, lenders })
    }

    /// One request that fails is no reason to give up all that has been copied.
    async fn layout(&self) -> Result<Arc<Layout>> {
        let mut tries = 1;
        loop {
            match self.source.follow(Vec::new()).await {
                Err(_) if tries < LAYOUT_TRIES => tries += 1,
                answer => return Ok(answer?.1),
            }
        }
    }

    /// Copies a fresh checkpoint that is at `least` at this index, and passes the check.
    async fn copy(
        &self,
        group: &Group,
        least: u64,
        check: impl Fn(&Image) -> Result<()>,
    ) -> Result<Part> {
        let last = self.lenders.borrow().get(&group.id).copied();
        let lenders = last.map_or_else(Lenders::default, |it| Lenders::beginning_with(group, it));
        let mut tries = 2 * group.members.len();
        loop {
            let result = self.copy_from(group, &lenders, least, &check).await;
            // The loan would lapse anyway.
            let ended = Borrow::Return { reader: self.reader };
            _ = self.source.borrow(lenders.current(group), group.id, ended).await;
            self.lenders.borrow_mut().insert(group.id, lenders.current(group));
            tries -= 1;
            match result.map_err(|error| error.context(format!("copying {}", group.name))) {
                Err(error) if tries > 0 && !is_for_lack_of_room(&error) => {
                    (self.report)(Progress::Setback(&error))
                }
                result => return result.inspect(|_| (self.report)(Progress::Done(1))),
            }
            lenders.pass_over();
        }
    }

    async fn copy_from(
        &self,
        group: &Group,
        lenders: &Lenders,
        least: u64,
        check: impl Fn(&Image) -> Result<()>,
    ) -> Result<Part> {
        let borrow = async |it, patience| lenders.borrow(self.source, group, it, patience).await;
        let Ok(Lent::End(end)) = borrow(Borrow::End, Duration::ZERO).await? else {
            bail!("it did not say where its log ends");
        };
        let checkpoint = Borrow::Checkpoint { reader: self.reader, index: end.index.max(least) };
        let Ok(Lent::Checkpoint(image)) = borrow(checkpoint, PATIENCE).await? else {
            bail!("it gave no checkpoint");
        };
        let image: Image = codec::decode(&image)?;
        check(&image)?;
        let is_stored = |run: StoredRun| run.pieces().all(|it| self.intact.contains(&it));
        let stored_by = image.runs.iter().map(|&info| {
            let base = self.inherited.get(&(group.id, info.hash)).copied();
            let base = base.filter(|&base| is_stored(StoredRun { base, group: group.id, info }));
            base.unwrap_or(self.number)
        });
        let part = Part { group: group.id, stored_by: stored_by.collect(), image };
        for run in part.runs().filter(|&run| !is_stored(run)) {
            self.copy_run(run, group, lenders).await?;
        }
        Ok(part)
    }

    async fn copy_run(&self, run: StoredRun, group: &Group, lenders: &Lenders) -> Result<()> {
        let (info, reader) = (run.info, self.reader);
        let (mut offset, mut hash) = (0, FileHash::starting_at(info.start));
        for name in run.pieces() {
            let end = info.bytes.min(offset + PIECE_BYTES);
            let mut piece = Vec::with_capacity((end - offset) as usize + 16);
            while offset < end {
                let next = Borrow::Piece { reader, run: info.hash, offset };
                let lent = self.source.borrow(lenders.current(group), group.id, next).await?;
                let Lent::Piece(mut bytes) = lent else { bail!("its checkpoint has gone") };
                bytes.truncate((end - offset) as usize);
                piece.extend_from_slice(&bytes);
                offset += bytes.len() as u64;
                (self.report)(Progress::Copied { bytes: bytes.len() as u64 });
            }
            hash.update(&piece);
            ensure!(end < info.bytes || hash.digest() == info.hash, "a replica's file is damaged");
            (self.report)(Progress::Writing { bytes: piece.len() });
            let renewals = async {
                loop {
                    self.source.sleep(RENEW_AFTER).await;
                    let last_byte =
                        Borrow::Piece { reader, run: info.hash, offset: info.bytes - 1 };
                    _ = self.source.borrow(lenders.current(group), group.id, last_byte).await;
                }
            };
            select(pin!(self.archive.put(&name, piece)), pin!(renewals)).await.factor_first().0?;
        }
        Ok(())
    }
}
