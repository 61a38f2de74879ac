//! A thread that builds one group of the new cluster, and then makes the directories of its replicas.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use ledgerline_coordinator::history::{self, Decision, RestoredCatalog};
use ledgerline_model::{Group, GroupKind, Term, Timestamp, Topology, access::TokenId, loss::Loss};
use ledgerline_participant::restore::{self, RestoredShard, Schedule};
use ledgerline_protocol::{Commit, Timer, lending::AppliedEntry};
use ledgerline_replica::lending::inherit_loss;
use ledgerline_storage::{Disk, Table, table::Mark};

use super::workshop::{Site, Stock, Workshop};
use crate::dates::ReadIn;

/// Items go to a thread in batches of about this size, and so many batches may wait.
const BATCH_BYTES: usize = 512 << 10;
const BATCHES: usize = 8;
/// So many pending timers may wait to be taken from a thread.
const TIMERS: usize = 64;

pub enum Item {
    Commit(Commit),
    /// A commit after the instant. These follow all the others.
    Undone(Commit),
    Outcome(Decision),
    /// One from beyond where some other group's log ends. These follow all the others too.
    UnresolvedOutcome(Decision),
    /// An entry of the catalog's log, for its dates alone.
    Dates(AppliedEntry),
    /// Of the last segment that has commits up to the instant. It follows all the dates.
    ReadIn(ReadIn),
    /// One for its changes to the registry.
    CatalogEntry(AppliedEntry),
    /// One from beyond a gap. Only its revocations count.
    StrayCatalogEntry(AppliedEntry),
    /// Nothing is missing.
    End,
}

impl Item {
    /// Copies its content out of the entry or the segment that it came in, all of which would stay in memory for
    /// as long as it waits. Returns how much it then holds.
    fn detach(&mut self) -> usize {
        let content = match self {
            Self::Commit(commit) | Self::Undone(commit) => &mut commit.body,
            Self::Dates(entry) | Self::CatalogEntry(entry) | Self::StrayCatalogEntry(entry) => {
                &mut entry.data
            }
            Self::Outcome(_) | Self::UnresolvedOutcome(_) | Self::ReadIn(_) | Self::End => {
                return size_of::<Self>();
            }
        };
        *content = Bytes::copy_from_slice(content);
        size_of::<Self>() + content.len()
    }
}

pub struct Order {
    pub topology: Arc<Topology>,
    pub group: Group,
    pub site: Site,
    pub stock: Stock,
    /// The state of the old catalog's checkpoint that gives this, like the next.
    pub registry: Bytes,
    pub dates: Bytes,
    pub through: Timestamp,
    /// The new cluster's timestamps are above this.
    pub floor: Timestamp,
    /// The archive's last date. The clock of the machine that restores has no say.
    pub unix_ms: u64,
    pub losses: Vec<Loss>,
    /// For each member, with a random salt.
    pub disks: Vec<(Arc<dyn Disk>, u64)>,
    pub is_for_replay: bool,
}

pub struct Builder {
    batch: Vec<Item>,
    batch_bytes: usize,
    /// `None` once it has ended.
    thread: Option<(Batches, JoinHandle<Result<Stolen>>)>,
    timers: mpsc::Receiver<Timer>,
}

type Batches = mpsc::SyncSender<Vec<Item>>;
/// Only the catalog knows of any.
type Stolen = Vec<TokenId>;

impl Builder {
    pub fn start(order: Order) -> Self {
        let (batches, items) = mpsc::sync_channel::<Vec<_>>(BATCHES);
        let (pending, timers) = mpsc::sync_channel(TIMERS);
        let thread = thread::spawn(move || {
            let name = format!("restoring {}", order.group.name);
            build(order, items.into_iter().flatten(), |it| _ = pending.send(it)).context(name)
        });
        Self { batch: Vec::new(), batch_bytes: 0, thread: Some((batches, thread)), timers }
    }

    pub fn give(&mut self, mut item: Item) -> Result<()> {
        let is_last = matches!(item, Item::End);
        self.batch_bytes += item.detach();
        self.batch.push(item);
        if is_last || self.batch_bytes >= BATCH_BYTES {
            let batch = std::mem::take(&mut self.batch);
            self.batch_bytes = 0;
            if self.thread.as_ref().is_none_or(|(batches, _)| batches.send(batch).is_err()) {
                return self.join().and(Err(anyhow!("a group was finished too soon")));
            }
        }
        Ok(())
    }

    /// They come after [`Item::End`].
    pub fn pending_timers(&self) -> impl Iterator<Item = Timer> {
        self.timers.iter()
    }

    pub fn join(&mut self) -> Result<Stolen> {
        let thread = self.thread.take().map(|(_, thread)| thread);
        thread.map_or(Ok(Stolen::new()), |it| it.join().expect("a panic ends the process"))
    }
}

/// A restore that has failed leaves nobody writing.
impl Drop for Builder {
    fn drop(&mut self) {
        let thread = self.thread.take().map(|(_, thread)| thread);
        self.pending_timers().for_each(drop);
        _ = thread.map(JoinHandle::join);
    }
}

enum Owner {
    Catalog(RestoredCatalog),
    Decisions,
    Shard(Box<RestoredShard>),
}

impl Owner {
    fn apply(&mut self, item: Item, through: Timestamp, table: &mut Table) -> Result<()> {
        match (self, item) {
            (Self::Catalog(it), Item::Dates(entry)) => it.apply_dates(&entry, table)?,
            (Self::Catalog(it), Item::ReadIn(read_in)) => {
                if !read_in.is_within(it.latest_second()) {
                    it.end_dates_unless_they_reach(through);
                }
            }
            (Self::Catalog(it), Item::CatalogEntry(entry)) => it.apply_changes(&entry)?,
            (Self::Catalog(it), Item::StrayCatalogEntry(entry)) => it.apply_removals(&entry)?,
            (Self::Decisions, Item::Outcome(it) | Item::UnresolvedOutcome(it)) => {
                it.restore(through, table)
            }
            (Self::Shard(shard), Item::Commit(commit)) => ensure!(
                shard.replay(&commit, table)?,
                "transaction {} at {} does not write what it wrote when it committed. If the \
                 cluster had accepted a loss, restore to before that, or from a later base",
                commit.txn,
                commit.at
            ),
            (Self::Shard(shard), Item::Undone(commit)) => shard.stop_timers(&commit, table)?,
            _ => unreachable!("a group is given only its own kind of item"),
        }
        Ok(())
    }
}

fn build(
    order: Order,
    mut items: impl Iterator<Item = Item>,
    note_timer: impl Fn(Timer),
) -> Result<Stolen> {
    let Order {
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
    } = order;
    let mut workshop = Workshop::open(site, stock)?;
    let mut owner = match group.kind {
        GroupKind::Catalog => {
            Owner::Catalog(RestoredCatalog::new(&registry)?.with_dates_of(&dates)?)
        }
        GroupKind::Decision => Owner::Decisions,
        GroupKind::Shard { store, .. } => {
            let store = ledgerline_stores::store_of(topology.stores()[store].kind);
            let mut shard = RestoredShard::new(topology.clone(), group.id, store);
            shard.stops_fired_timers = is_for_replay;
            Owner::Shard(shard.into())
        }
    };
    loop {
        match items.next() {
            None => bail!("the restore was abandoned"),
            Some(Item::End) => break,
            // The archive may have more of them than at an earlier try.
            Some(item @ (Item::Undone(_) | Item::UnresolvedOutcome(_))) => {
                workshop.change(|it| owner.apply(item, through, it))?
            }
            Some(item) => workshop.take(|table| owner.apply(item, through, table))?,
        }
    }
    let stolen = if let Owner::Catalog(it) = &owner { it.stolen_tokens() } else { Stolen::new() };
    let (state, term) = match owner {
        Owner::Catalog(catalog) => (catalog.first_state(&topology), floor.term()),
        Owner::Decisions => (history::first_state(&topology, floor, unix_ms), Term(1)),
        Owner::Shard(_) => (restore::first_state(&topology, floor), Term(1)),
    };
    let image = workshop.finish(state)?;
    for (member, (node, (disk, salt))) in group.members.into_iter().zip(disks).enumerate() {
        let mark = Mark::of_seat(topology.fingerprint(), &group.name, member);
        let mut image = image.clone();
        image.runs.iter_mut().for_each(|run| run.name = mark.put_on(run.name));
        let owner = topology.describe_replica(&group, node);
        image.install(&disk, (&owner, salt), term, || workshop.copy_runs_to(&*disk, mark))?;
        losses.iter().try_for_each(|&loss| inherit_loss(&*disk, loss))?;
    }
    let mut schedule = Schedule::default();
    let mut has_more = matches!(group.kind, GroupKind::Shard { .. });
    while has_more {
        workshop.change(|table| {
            has_more = schedule.read_on(table, &note_timer)?;
            Ok(())
        })?;
    }
    Ok(stolen)
}

#[cfg(test)]
mod tests {
    use ledgerline_model::TxnId;
    use ledgerline_protocol::codec;

    use super::*;

    #[test]
    fn a_large_branch_fills_a_batch_and_a_small_one_waits_without_its_entry() {
        let (batches, sent) = mpsc::sync_channel(BATCHES);
        let thread = Some((batches, thread::spawn(|| Ok(Stolen::new()))));
        let timers = mpsc::channel().1;
        let mut builder = Builder { batch: Vec::new(), batch_bytes: 0, thread, timers };
        let (entry, txn) = (Bytes::from(vec![0; BATCH_BYTES]), TxnId::generate());
        let mut give = |bytes| {
            let (place, at, writes) = codec::decode(&entry).unwrap();
            let commit = Commit { place, txn, at, body: entry.slice(..bytes), writes };
            builder.give(Item::Commit(commit)).unwrap();
            (sent.try_iter().flatten().count(), entry.is_unique())
        };
        assert_eq!([9, BATCH_BYTES, 9].map(&mut give), [(0, true), (2, true), (0, true)]);
    }
}
