//! Makes the directories of a new cluster that has exactly an archive's commits up to some instant.
//!
//! No node runs meanwhile. Each new group begins with the rows of a base that are its own, and then takes in the log:
//! outcomes by their ids, and branches by their slots. So the new cluster needs only the same stores, and a
//! restore follows the old one's changes of layout without knowing what they were.

mod builder;
mod entries;
mod losses;
mod point;
mod replay;
mod workshop;

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_coordinator::history;
use ledgerline_model::access::TokenId;
use ledgerline_model::cluster::ClusterFile;
use ledgerline_model::layout::{Layout, StoreRecord};
use ledgerline_model::{Group, GroupId, GroupKind, NodeId, Term, Timestamp, Topology};
use ledgerline_participant::restore::latest_rows;
use ledgerline_protocol::{Timer, Tuning, changes::LoggedCommit, codec};
use ledgerline_storage::table::{Retention, Run, RunInfo};
use ledgerline_storage::{Access, Disk};
use xxhash_rust::xxh3::xxh3_64;

use self::builder::{Builder, Item, Order};
pub use self::point::{Instant, Point};
use self::replay::Replay;
use self::workshop::{Site, Stock};
use crate::files::{Archive, Part, READ_AHEAD, StoredRun};
use crate::{Place, Progress, Report};

/// The old cluster may have gone on after its archive ended, but hardly through so many leaders of its catalog.
const SKIPPED_TERMS: u64 = 4_096;
/// A restore skips up to this share of the terms that are left, too.
const TERMS_DIVISOR: u64 = 32;

/// Where a restore writes.
pub trait Destination {
    /// Whether the later commits will be sent again, so that a timer which fired in one must not fire by itself.
    fn is_for_replay(&self) -> bool {
        false
    }
    /// A directory to work in. If it is the same as last time, the work goes on from where it was.
    fn workshop(&mut self, group: &Group) -> io::Result<Arc<dyn Disk>>;
    /// An empty directory. It is of no use unless the whole restore succeeds.
    fn replica(&mut self, group: &Group, node: NodeId) -> io::Result<Arc<dyn Disk>>;
    /// An archived commit that came after the instant. They come in order, each once.
    fn note_undone(&mut self, commit: &LoggedCommit, layout: &Layout) -> io::Result<()>;
    /// A timer that is pending in the new cluster. They follow those commits.
    fn note_timer(&mut self, _store: &str, _timer: &Timer) {}
    /// A token that had been declared stolen by the archive's end. They follow those commits too.
    fn note_theft(&mut self, _token: TokenId) {}
    /// Some commits after this timestamp may be missing from those, up to `through` if that is known.
    /// It may be said of several.
    fn note_gap(&mut self, after: Timestamp, through: Option<Timestamp>);
    /// Commits after this timestamp may have run on other data than the earlier ones left. It is told before they are.
    fn note_loss(&mut self, after: Timestamp);
}

pub struct Restore<'a, P> {
    pub archive: &'a Archive<P>,
    pub point: &'a Point,
    /// The new cluster's.
    pub topology: Arc<Topology>,
    pub tuning: Tuning,
    pub report: Report<'a>,
}

type Builders = BTreeMap<GroupId, Builder>;

fn overlap(one: &Range<u16>, other: &Range<u16>) -> bool {
    one.start < other.end && other.start < one.end
}

/// Each restore draws terms of its own, so that none takes the cursors and snapshots of another for its own.
fn floor_above(newest: Timestamp, rng: &mut fastrand::Rng) -> Timestamp {
    let least = newest.term().0 + SKIPPED_TERMS;
    let left = Timestamp::MAX.term().0.saturating_sub(least);
    Timestamp::new(Term(least + rng.u64(..=left / TERMS_DIVISOR)), 0)
}

impl<P: Place> Restore<'_, P> {
    /// `seed` must be random. It fails with a [`Limit`](crate::Limit) if the base does not give the instant.
    pub async fn run(&self, destination: &mut impl Destination, seed: u64) -> Result<()> {
        let Self { archive, point, topology, report, .. } = self;
        ensure!(
            topology.file().id != archive.identity.cluster,
            "a restore makes a new cluster, and this is the archived one's own file"
        );
        ensure!(
            topology.file().security.is_some() || !archive.identity.is_secure,
            "the archived cluster is secure, so the new one must be: `ledgerline rekey` secures its file"
        );
        let layout = archive.layout(point.base.layout).await?;
        let version = point.layout.versions.required.max(layout.versions.required);
        ensure!(
            topology.file().first_version >= version,
            "the new cluster needs version {version}: make its file with this build's `init`"
        );
        for store in point.layout.stores.iter().chain(&layout.stores) {
            self.shards_of(store)?;
        }
        ensure!(
            topology.file().registrars == point.layout.registrars,
            "the new cluster needs the archived one's `registrars`, whose rows say which timers have ended"
        );
        let (mut builders, mut rng) = (Builders::new(), fastrand::Rng::with_seed(seed));
        let is_for_replay = destination.is_for_replay();
        let floor = floor_above(point.newest, &mut rng);
        report(Progress::Step("Fetching each group's files", topology.groups().len() as u64));
        for group in topology.groups() {
            let site = self.site(group, destination.workshop(group)?, seed, is_for_replay);
            let (parts, is_mixed) = self.parts_for(group, &layout);
            let stock = match site.leftover() {
                Some(stock) => stock,
                None => self.fetch(&parts, is_mixed, &site).await?,
            };
            let disks = group.members.into_iter();
            let disks = disks.map(|node| Ok((destination.replica(group, node)?, rng.u64(..))));
            let disks = disks.collect::<io::Result<_>>()?;
            let registry = point.newest_base.catalog()?.state.clone();
            let dates = point.dating_base.catalog()?.state.clone();
            let (topology, group, through) = (topology.clone(), group.clone(), point.through);
            let (id, unix_ms) = (group.id, point.newest_unix_ms);
            let losses = losses::inherited_by(&group, &point.base, &layout, &topology);
            let order = Order {
                topology,
                group,
                site,
                stock,
                registry,
                dates,
                through,
                floor,
                unix_ms,
                losses,
                disks,
                is_for_replay,
            };
            builders.insert(id, Builder::start(order));
            report(Progress::Done(1));
        }
        Replay::new(self, layout, &mut builders, destination)?.run().await?;
        report(Progress::Step("Writing each group's replicas", builders.len() as u64));
        builders.values_mut().try_for_each(|it| it.give(Item::End))?;
        for store in topology.stores() {
            let timers = store.shards.iter().flat_map(|shard| builders[shard].pending_timers());
            timers.for_each(|timer| destination.note_timer(&store.name, &timer));
        }
        for builder in builders.values_mut() {
            builder.join()?.into_iter().for_each(|token| destination.note_theft(token));
            report(Progress::Done(1));
        }
        Ok(())
    }

    fn shards_of(&self, StoreRecord { name, kind, .. }: &StoreRecord) -> Result<&[GroupId]> {
        let store = self.topology.store_named(name).filter(|it| it.kind == *kind);
        Ok(&store.with_context(|| format!("the new cluster needs the store {name}:{kind}"))?.shards)
    }

    /// The new shards that have any of an old one's slots.
    fn heirs_of(
        &self,
        (store, slots): (&StoreRecord, &Range<u16>),
    ) -> Result<impl Iterator<Item = GroupId>> {
        let shards = self.shards_of(store)?.iter().copied();
        Ok(shards.filter(|&it| overlap(&self.topology.group(it).slots, slots)))
    }

    fn site(&self, group: &Group, disk: Arc<dyn Disk>, seed: u64, is_for_replay: bool) -> Site {
        let (topology, Point { base, through, .. }) = (&self.topology, self.point);
        let retention = match group.kind {
            GroupKind::Catalog => Retention::everything(),
            GroupKind::Decision => history::own_outcomes(topology.clone(), group.id),
            GroupKind::Shard { .. } => latest_rows(group.slots.clone()),
        };
        // Each try has a mark of its own, which no table depends on.
        let unmarked = Topology::new(ClusterFile { restore: None, ..topology.file().clone() });
        let shape = unmarked.expect("the mark is optional").fingerprint();
        let which = (self.archive.identity.id, base.number, through, shape, replay::ORDER);
        let which = (which, is_for_replay);
        // The catalog's state is not all in its table, so it always begins again.
        let key =
            if group.id == Topology::CATALOG { seed } else { xxh3_64(&codec::encode(&which)) };
        Site { disk, key, retention, tuning: self.tuning.clone() }
    }

    /// The checkpoints that have rows of the new group, and whether they have others too.
    fn parts_for(&self, group: &Group, layout: &Layout) -> (Vec<&Part>, bool) {
        let (parts, catalog) = (self.point.base.parts.iter(), Topology::CATALOG);
        match group.kind {
            GroupKind::Catalog => (
                self.point.dating_base.parts.iter().filter(|it| it.group == catalog).collect(),
                false,
            ),
            GroupKind::Decision => {
                let decides =
                    |it: &&Part| it.group != catalog && layout.slots_of(it.group).is_none();
                let mut parts = Vec::from_iter(parts.filter(decides));
                let is_mixed = parts.len() != self.topology.decision_groups().len()
                    || !layout.growths.is_empty();
                parts.retain(|it| is_mixed || it.group == group.id);
                (parts, is_mixed)
            }
            GroupKind::Shard { store, .. } => {
                let (name, own) = (&self.topology.stores()[store].name, &group.slots);
                let mut is_mixed = false;
                let parts = parts.filter(|part| {
                    let old = layout.slots_of(part.group);
                    let old = old.filter(|(store, it)| store.name == *name && overlap(it, own));
                    is_mixed |= old.iter().any(|(_, it)| it.start < own.start || it.end > own.end);
                    old.is_some()
                });
                (parts.collect(), is_mixed)
            }
        }
    }

    /// No two of the parts have the same key, so their layers may lie in any order.
    async fn fetch(&self, parts: &[&Part], is_mixed: bool, site: &Site) -> Result<Stock> {
        site.forget_leftover()?;
        let runs = parts.iter().flat_map(|part| part.runs()).zip(0..);
        let runs = stream::iter(runs).map(|(run, name)| self.fetch_run(run, name, &*site.disk));
        let mut stock = Stock::default();
        stock.runs = runs.buffered(READ_AHEAD).try_collect().await?;
        stock.layers = parts.iter().flat_map(|part| part.image.layers.clone()).collect();
        stock.is_mixed = is_mixed;
        Ok(stock)
    }

    async fn fetch_run(&self, run: StoredRun, name: u64, disk: &dyn Disk) -> Result<RunInfo> {
        let mut info = run.info;
        info.name = name;
        if Run::open(disk, info).and_then(|earlier| earlier.verify()).is_ok() {
            disk.open(&Run::file_name(name), Access::Bulk)?.sync()?;
            return Ok(info);
        }
        let (file, mut offset) = (disk.create(&Run::file_name(name), Access::Bulk)?, info.start);
        for piece in run.pieces() {
            let piece = self.archive.content(&piece).await?;
            file.write_if_room(offset, &piece)?;
            offset += piece.len() as u64;
            (self.report)(Progress::Copied { bytes: piece.len() as u64 });
        }
        Ok(file.sync().map(|()| info)?)
    }
}
