//! An archive's place is slow or full, or has other users meanwhile.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use ledgerline_archive::{Archive, Archiver, Place, Progress, Source, restore::Instant};
use ledgerline_follow::Replicas;
use ledgerline_model::{GroupId, NodeId, Timestamp, layout::Layout};
use ledgerline_protocol::Request;
use ledgerline_protocol::lending::{Borrow, Follow, Hold, Lent};
use ledgerline_sim::readers::{Shelf, World, at_once, restore_and_check};
use ledgerline_sim::{Dice, ms};

use crate::{C0, LOST_TRACK, SEATS, Script};

/// A shelf with something to do before each read or write of a file, which is told whether it is a write.
struct Watched<F>(Shelf, F);

impl<F: AsyncFn(&str, bool) -> Result<()>> Place for Watched<F> {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.1(name, false).await?;
        self.0.get(name).await
    }

    async fn put(&self, name: &str, content: Bytes) -> Result<()> {
        self.1(name, true).await?;
        self.0.put(name, content).await
    }

    async fn create(&self, name: &str, content: Bytes) -> Result<bool> {
        self.0.create(name, content).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<String>> {
        self.0.list(directory).await
    }

    async fn remove(&self, names: Vec<String>) -> Result<()> {
        self.0.remove(names).await
    }
}

impl Script {
    fn with_bases(count: usize) -> Result<(Self, Shelf)> {
        let (mut script, shelf) = Self::with_short_logs()?;
        for _ in 0..count {
            script.sell_tickets(20)?;
            let shelf = shelf.clone();
            script.complete(async move {
                shelf.archive_during(async |it| it.take_base().await).await
            })??;
            script.run_for(ms(2_000));
        }
        Ok((script, shelf))
    }
}

#[test]
fn the_end_of_an_archive_is_found_though_each_read_lets_it_grow() -> Result<()> {
    let (_script, shelf) = Script::with_bases(1)?;
    let (files, reads) = (shelf.files.clone(), Cell::new(0));
    let grow = async |_: &str, _| {
        reads.update(|it| it + 1);
        assert!(reads.get() < 1_000, "it chases the archiver");
        for _ in 0..2 {
            let next = files.borrow().keys().filter(|it| it.starts_with("log/")).count();
            files.borrow_mut().insert(format!("log/{next:012}"), Bytes::new());
        }
        Ok(())
    };
    let archive = at_once(Archive::open(Watched(shelf, grow), &[]))?;
    let error = at_once(archive.latest_unix_ms()).expect_err("the new segments are empty");
    ensure!(error.to_string().starts_with("log/"), error);
    Ok(())
}

#[test]
fn an_archive_is_verified_whenever_it_is_pruned_meanwhile() -> Result<()> {
    let (_script, shelf) = Script::with_bases(3)?;
    let pruner = at_once(shelf.archive())?;
    let whole = shelf.files.borrow().clone();
    at_once(pruner.prune(u64::MAX))?;
    let left = at_once(pruner.verify(&|_| ()))?[0].earliest;
    for pruned_at in 0.. {
        shelf.files.replace(whole.clone());
        let reads = Cell::new(0);
        let prune = async |_: &str, _| match reads.replace(reads.get() + 1) == pruned_at {
            true => pruner.prune(u64::MAX).await.map(drop),
            false => Ok(()),
        };
        let archive = at_once(Archive::open(Watched(shelf.clone(), prune), &[]))?;
        let earliest = at_once(archive.verify(&|_| ()))?[0].earliest;
        if reads.get() <= pruned_at {
            ensure!(earliest < left && pruned_at > 10, LOST_TRACK);
            break;
        }
        ensure!(earliest == left, "it names an instant that was pruned at read {pruned_at}");
    }
    Ok(())
}

#[test]
fn what_failed_tries_have_left_makes_way_for_a_base_in_a_full_place() -> Result<()> {
    const LEFTOVER: &str = "runs/000001/2-0000000000000001-9-0";
    let (mut script, shelf) = Script::with_bases(1)?;
    script.sell_tickets(20)?;
    shelf.files.borrow_mut().insert(LEFTOVER.into(), Bytes::new());
    let (world, place, files) = (script.tasks().world.clone(), shelf.clone(), shelf.files.clone());
    script.complete(async move {
        let refuse = async |name: &str, is_write| {
            let is_full =
                is_write && name.starts_with("runs/") && files.borrow().contains_key(LEFTOVER);
            if is_full { Err(io::Error::from(io::ErrorKind::StorageFull).into()) } else { Ok(()) }
        };
        let archive = Archive::open(Watched(place, refuse), &[]).await?;
        let archiver = Archiver::new(&world, &archive, false, &|_| ()).await?;
        archiver.copy_logs_during(archiver.take_base_or_give_up(Duration::ZERO)).await
    })??;
    ensure!(shelf.files.borrow().contains_key("bases/000002"), LOST_TRACK);
    at_once(at_once(shelf.archive())?.verify(&|_| ()))?;
    restore_and_check(&script, &shelf, Instant::Latest, &mut Dice::new(1)).map(drop)
}

/// A cluster that notes which of the seats' replicas have lent a checkpoint.
struct Noting(World, RefCell<Vec<NodeId>>);

impl Replicas for Noting {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        let lent = self.0.borrow(node, group, borrow).await?;
        if SEATS.contains(&node) && matches!(lent, Lent::Checkpoint(_)) {
            self.1.borrow_mut().push(node);
        }
        Ok(lent)
    }

    async fn sleep(&self, duration: Duration) {
        self.0.sleep(duration).await;
    }
}

impl Source for Noting {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        self.0.follow(holds).await
    }

    fn now(&self) -> Duration {
        self.0.now()
    }
}

#[test]
fn a_base_is_copied_from_the_replica_whose_files_the_last_one_has() -> Result<()> {
    let lenders = |script: &mut Script, shelf: &Shelf| {
        let (source, archive) =
            (Noting(script.tasks().world.clone(), Default::default()), at_once(shelf.archive())?);
        script.complete(async move {
            let archiver = Archiver::new(&source, &archive, false, &|_| ()).await?;
            archiver.copy_logs_during(archiver.take_base()).await;
            anyhow::Ok(source.1.take())
        })?
    };
    let (mut script, shelf) = Script::with_short_logs()?;
    script.cluster.crash(SEATS[2]);
    ensure!(lenders(&mut script, &shelf)? == [SEATS[1]], LOST_TRACK);
    script.cluster.start(SEATS[2]);
    script.run_for(ms(3_000));
    let fresh = Shelf::new(script.tasks().world.clone());
    ensure!(lenders(&mut script, &fresh)? == [SEATS[2]], LOST_TRACK);
    let next = lenders(&mut script, &shelf)?;
    ensure!(next == [SEATS[1]], "it was copied from {next:?}");
    Ok(())
}

#[test]
fn a_checkpoint_stays_on_loan_while_a_slow_place_stores_a_piece() -> Result<()> {
    let (mut script, shelf) = Script::with_short_logs()?;
    let (world, place) = (script.tasks().world.clone(), shelf.clone());
    at_once(shelf.archive())?;
    script.tasks().spawn(async move {
        let groups = RefCell::new(BTreeSet::new());
        let dawdle = async |name: &str, is_write| {
            let group = name.strip_prefix("runs/").and_then(|it| it.split('-').next());
            let is_first =
                is_write && group.is_some_and(|it| groups.borrow_mut().insert(it.to_owned()));
            world.sleep(ms(if is_first { 70_000 } else { 0 })).await;
            Ok(())
        };
        let archive = Archive::open(Watched(place, dawdle), &[]).await.expect("nothing fails");
        let report = |it: Progress| {
            if let Progress::Setback(error) = it {
                panic!("{error:#}");
            }
        };
        let archiver =
            Archiver::new(&world, &archive, false, &report).await.expect("nothing fails");
        archiver.copy_logs_during(archiver.take_base()).await;
    });
    for _ in 0..100 {
        script.sell_tickets(30)?;
        script.run_for(ms(5_000));
        if shelf.files.borrow().contains_key("bases/000000") {
            return Ok(());
        }
    }
    anyhow::bail!("there is no base")
}

#[test]
fn two_archivers_that_have_stopped_at_different_places_do_not_pass_for_one_that_moves() -> Result<()>
{
    let mut script = Script::forgetful(4);
    let (group, through) = (script.setup.topology.decision_groups()[0].id, script.sale_of("1")?);
    let mut age_after = |after| -> Result<_> {
        let hold = Hold::Log { reader: 1, after, is_continuous: true };
        let world = script.tasks().world.clone();
        let follow = Request::Follow(Follow { group, through, hold });
        script.complete(async move { world.call(C0, follow).await })?;
        script.run_for(ms(2_000));
        Ok(script.trail().1)
    };
    let ages = [2, 1, 2, 1, 2, 1, 2, 1, 3].map(|it| age_after(it).expect(LOST_TRACK));
    ensure!(ages[7] >= 10 && ages[8] <= 3, "{ages:?}");
    Ok(())
}
