//! Restores an archive as a second simulated cluster, of another shape, and holds it against the first one's history.

use std::{collections::BTreeMap, io, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use futures_util::FutureExt;
use ledgerline_archive::restore::{Destination, Instant, Point, Restore};
use ledgerline_history::{Ask, check};
use ledgerline_model::layout::Layout;
use ledgerline_model::{
    Group, GroupId, NodeId, Outcome, Rejection, Timestamp, Transaction, TxnId, limits,
};
use ledgerline_node::HypervisorWatch;
use ledgerline_protocol::{Response, changes::LoggedCommit};
use ledgerline_storage::{Disk, MemoryDisk};

use super::shelf::Shelf;
use crate::cluster::{Doubt, platter::Directory};
use crate::{Dice, Setup, Shape, Sim, clients::ops, ms, recovery, unix_ms};

#[derive(Default)]
struct Disks {
    workshops: BTreeMap<GroupId, Arc<MemoryDisk>>,
    replicas: BTreeMap<(NodeId, GroupId), Arc<MemoryDisk>>,
    undone: Vec<Timestamp>,
    gaps: Vec<Timestamp>,
    loss: Option<Timestamp>,
    /// The undone commits that were known to follow a loss when they were listed.
    after_a_loss: Vec<Timestamp>,
}

impl Destination for Disks {
    fn workshop(&mut self, group: &Group) -> io::Result<Arc<dyn Disk>> {
        Ok(self.workshops.entry(group.id).or_default().clone())
    }

    fn replica(&mut self, group: &Group, node: NodeId) -> io::Result<Arc<dyn Disk>> {
        Ok(self.replicas.entry((node, group.id)).insert_entry(Arc::default()).get().clone())
    }

    fn note_undone(&mut self, commit: &LoggedCommit, _: &Layout) -> io::Result<()> {
        self.undone.push(commit.at);
        self.after_a_loss.extend(self.loss.filter(|&it| it < commit.at).map(|_| commit.at));
        Ok(())
    }

    fn note_gap(&mut self, after: Timestamp, _: Option<Timestamp>) {
        self.gaps.push(after);
    }

    fn note_loss(&mut self, after: Timestamp) {
        self.loss = Some(after);
    }
}

/// The shelf must have stopped failing. Returns the timestamp that was restored.
pub fn restore_and_check(
    old: &Sim,
    shelf: &Shelf,
    instant: Instant,
    dice: &mut Dice,
) -> Result<Timestamp> {
    // With more than five, a transaction on all of them could be over the run's limits.
    let shards = dice.pick(&[[1, 1, 1], [2, 2, 1], [3, 1, 1], [1, 3, 1], [1, 2, 2]]);
    let shape = Shape { decision_groups: dice.usize(1..=3), shards, ..Shape::default() };
    let (mut new, through) = restore(old, shelf, instant, shape, dice)?;
    compare(old, &mut new, through, dice).with_context(|| format!("restored to {through}"))?;
    Ok(through)
}

/// Returns the new cluster, which has just been started, and the timestamp that was restored.
pub fn restore(
    old: &Sim,
    shelf: &Shelf,
    instant: Instant,
    shape: Shape,
    dice: &mut Dice,
) -> Result<(Sim, Timestamp)> {
    let setup = Setup::steady(shape).with_limits(*old.setup.topology.limits());
    let setup = setup
        .with_usual_registrars()
        .with_file(|it| it.with_registrars_of(old.setup.topology.layout()));
    let (mut disks, seed) = (Disks::default(), dice.u64(..));
    let restore = async {
        let archive = &shelf.archive().await?;
        let point = &Point::find(archive, instant, &[]).await?;
        let (topology, tuning) = (setup.topology.clone(), old.setup.tuning.clone());
        let restore = Restore { archive, point, topology, tuning, report: &|_| () };
        // The first try is likely to be cut short, by a file that has gone for the moment.
        let name = dice.choice(shelf.files.borrow().keys()).cloned().expect("there are files");
        let file = shelf.files.borrow_mut().remove_entry(&name);
        let first = restore.run(&mut disks, seed).await;
        shelf.files.borrow_mut().extend(file);
        if let Err(error) = first {
            if !format!("{error:#}").contains(&name) {
                return Err(error.context(format!("without {name}")));
            }
            disks.undone.clear();
            restore.run(&mut disks, !seed).await?;
        }
        let end = Point::find(archive, Instant::Latest, &[]).await?.through;
        check_undone(old, &disks, point.through, end)?;
        Ok(point.through)
    };
    let through = at_once(restore)?;
    Ok((start(setup, disks, old, dice.fork()), through))
}

/// The commits that a restore lists as undone, and as following a loss.
pub fn undone_after_a_loss(old: &Sim, shelf: &Shelf, instant: Instant) -> Result<Vec<Timestamp>> {
    Ok(restored_disks(old, shelf, instant)?.after_a_loss)
}

/// All the commits that it lists as undone.
pub fn undone(old: &Sim, shelf: &Shelf, instant: Instant) -> Result<Vec<Timestamp>> {
    Ok(restored_disks(old, shelf, instant)?.undone)
}

fn restored_disks(old: &Sim, shelf: &Shelf, instant: Instant) -> Result<Disks> {
    at_once(async {
        let (archive, mut disks) = (&shelf.archive().await?, Disks::default());
        let point = &Point::find(archive, instant, &[]).await?;
        let (topology, tuning) = (old.setup.topology.clone(), old.setup.tuning.clone());
        let restore = Restore { archive, point, topology, tuning, report: &|_| () };
        restore.run(&mut disks, 1).await.map(|()| disks)
    })
}

/// Each commit from `through` to the `end` must be listed once, in order, unless the restore has told of a gap.
fn check_undone(old: &Sim, disks: &Disks, through: Timestamp, end: Timestamp) -> Result<()> {
    let Disks { undone, gaps, .. } = disks;
    let is_in_order = [through].iter().chain(undone).is_sorted_by(|a, b| a < b);
    ensure!(is_in_order, "a restore to {through} lists {undone:?} as undone");
    if old.cluster.has_lost_data {
        return Ok(());
    }
    let end = gaps.iter().copied().fold(end, Timestamp::min);
    for (id, fate) in check::outcomes::check(&old.history)? {
        let Some(Outcome::Committed(at)) = fate.outcome else { continue };
        let is_due = through < at && at <= end;
        ensure!(!is_due || undone.binary_search(&at).is_ok(), "{id} is undone, and not listed");
    }
    Ok(())
}

/// For a future that waits for nothing but a shelf that has stopped failing.
pub fn at_once<T>(future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    std::iter::repeat_with(|| future.as_mut().now_or_never())
        .flatten()
        .next()
        .expect("it is endless")
}

fn start(setup: Setup, disks: Disks, old: &Sim, dice: Dice) -> Sim {
    let mut sim = Sim::new(setup, dice);
    sim.setup.topology.nodes().for_each(|node| sim.cluster.cut_power(node));
    sim.run_for(old.now());
    for ((node, group), files) in disks.replicas {
        sim.cluster.swap_files(node, group, Directory::default());
        let host = sim.cluster.host(node);
        host.doubts.insert(group, Doubt::Rebooted);
        let disk = host.drive.mount(group, HypervisorWatch::default());
        for (name, content) in files.contents() {
            disk.create_if_room(&name, &content).expect("nothing fails");
        }
    }
    sim.setup.topology.nodes().for_each(|node| sim.cluster.start(node));
    sim
}

fn compare(old: &Sim, new: &mut Sim, through: Timestamp, dice: &mut Dice) -> Result<()> {
    new.history.contents = old.history.contents.clone();
    new.read_everything()?;
    check::restored(&old.terms(), &old.history, through, &new.history)?;

    let mut fates = Vec::from_iter(check::outcomes::check(&old.history)?);
    dice.shuffle(&mut fates);
    let keeps_outcomes =
        old.setup.topology.file().retention.outcomes_s > old.now().as_secs() + 3_600;
    for (id, fate) in fates.into_iter().take(40) {
        let node = new.setup.topology.coordinators()[0];
        let answer = new.wait(recovery::PATIENCE, |new| {
            match new.call(node, Ask::Resolve(id), ms(1_000)) {
                None | Some(Response::Unavailable(_)) => bail!("{id} is not answered"),
                Some(answer) => Ok(answer),
            }
        })?;
        let committed = fate
            .outcome
            .and_then(|it| if let Outcome::Committed(at) = it { Some(at) } else { None });
        let is_kept = committed.is_some_and(|at| at <= through);
        let is_far_ahead = id.unix_ms() > unix_ms(old.now() + limits::ID_AHEAD);
        let is_recent = id.unix_ms() + 3_600_000 >= unix_ms(old.now());
        let is_right = match answer {
            Response::Decided(it) if Some(it) == fate.outcome => {
                let claimed = &new.history.calls.last().expect("it was just made").claimed;
                (is_kept || committed.is_none()) && *claimed == fate.claimed
            }
            // Nobody had heard its outcome.
            Response::Decided(Outcome::Aborted { .. }) if fate.outcome.is_none() => true,
            Response::Rejected(Rejection::IdExpired) => !(is_kept && keeps_outcomes && is_recent),
            Response::Rejected(Rejection::Invalid(_)) => is_far_ahead && !is_kept,
            _ => false,
        };
        ensure!(is_right, "{id} had the outcome {:?}, and now gets {answer:?}", fate.outcome);
    }
    // The date of the second has come by now, and that of the third has not.
    for ahead in [ms(0), new.now() - old.now(), limits::ID_AHEAD] {
        let unsent = TxnId::from_parts(unix_ms(old.now() + ahead) - 1, dice.u128(..));
        let node = new.setup.topology.coordinators()[0];
        let answer = new.call(node, Ask::Resolve(unsent), ms(5_000));
        let is_expired = matches!(answer, Some(Response::Rejected(Rejection::IdExpired)));
        ensure!(is_expired, "an id that the archive lacks, dated {ahead:?} ahead, gets {answer:?}");
    }
    // It may have committed after the archive's end, so it must not run a second time.
    let id = TxnId::from_parts(unix_ms(old.now()) - 1, dice.u128(..));
    let ops = vec![ops::take("block", "resent", "ann")];
    let resent = new.history.add(Transaction { id, ops, basis: None });
    let answer = new.call(new.setup.topology.coordinators()[0], resent, ms(5_000));
    let is_expired = matches!(answer, Some(Response::Rejected(Rejection::IdExpired)));
    ensure!(is_expired, "a commit under an old id that the archive lacks gets {answer:?}");
    new.history = Default::default();
    new.unsettled.clear();
    recovery::converges(new)
}
