//! Archives and the change feed never mix two histories, and an archive restores just what `verify` lists.

use std::{cell::Cell, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_archive::restore::{Instant, Point};
use ledgerline_archive::{Archiver, Limit, Progress, Reach, Source};
use ledgerline_follow::Replicas;
use ledgerline_history::Ask;
use ledgerline_model::{
    AppId, GroupId, NodeId, Outcome, ReadRequest, Timestamp, Topology, layout::Layout,
};
use ledgerline_protocol::lending::{Borrow, Follow, Hold, Lent};
use ledgerline_protocol::{DateQuestion, Request, Response, TxnKey};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::{Cluster, platter::Directory};
use ledgerline_sim::readers::{Consumer, Shelf, World, at_once, restore};
use ledgerline_sim::{Dice, Setup, Shape, ms, splitting::replacement, unix_ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, SEATS, Script};

const DECISIONS: GroupId = GroupId(1);

fn verify(shelf: &Shelf) -> Result<Vec<Reach>> {
    at_once(async { shelf.archive().await?.verify(&|_| ()).await })
}

fn lists(shelf: &Shelf, at: Timestamp) -> Result<bool> {
    Ok(verify(shelf)?.iter().any(|it| (it.earliest..=it.latest).contains(&at)))
}

fn prune(shelf: &Shelf, before_ms: u64) -> Result<usize> {
    at_once(async { shelf.archive().await?.prune(before_ms).await })
}

impl Script {
    pub fn with_a_shelf() -> (Self, Shelf) {
        let mut script = Self::new();
        let shelf = Shelf::new(script.tasks().world.clone());
        (script, shelf)
    }

    pub fn sale_of(&mut self, seat: &str) -> Result<Timestamp> {
        let ask = self.transaction(vec![ops::take("block", seat, "ann")]);
        let response = self.call(C0, ask, ms(5_000));
        self.run_for(ms(500));
        let Some(Response::Decided(Outcome::Committed(at))) = response else {
            bail!("{response:?}")
        };
        Ok(at)
    }

    /// Vouches for the group on these disks, and then for each leader that halts.
    pub fn go_on_from(&mut self, group: GroupId, disks: [Directory; 3]) {
        self.swap(group, disks, Cluster::crash);
        self.run_for(ms(100));
        self.vouch(group);
        for group in self.setup.topology.clone().groups() {
            _ = self.vouch_once_halted(group.id);
        }
    }

    /// As `ledgerline archive`.
    pub fn run_an_archiver(&mut self, shelf: &Shelf) {
        let shelf = shelf.clone();
        self.tasks().spawn(async move {
            let archiving = shelf.archive_during(async |archiver| {
                loop {
                    archiver.until_a_base_is_due(ms(3_600_000)).await;
                    archiver.take_base().await;
                }
            });
            _ = archiving.await;
        });
        self.run_for(ms(5_000));
    }

    pub fn add_a_base(&mut self, shelf: &Shelf) -> Result<Timestamp> {
        let shelf = shelf.clone();
        self.complete(async move { shelf.archive_during(async |it| it.take_base().await).await })?
    }

    pub fn copy_the_log(
        &mut self,
        source: impl Source + 'static,
        shelf: &Shelf,
    ) -> Result<Timestamp> {
        let archive = at_once(shelf.archive())?;
        self.complete(async move {
            let archiver = Archiver::new(&source, &archive, true, &|_| ()).await?;
            // A new chain begins only once the old one has caught up.
            archiver.copy_logs_during(source.sleep(ms(2_000))).await;
            Ok(archiver.copy_logs_during(archiver.catch_up()).await)
        })?
    }

    pub fn answer_to(&mut self, request: Request) -> Result<Response> {
        let world = self.tasks().world.clone();
        self.complete(async move { world.call(C0, request).await })?.context("no answer")
    }

    pub fn restored_from(&self, shelf: &Shelf, instant: Instant, seed: u64) -> Result<Self> {
        let (mut new, _) = restore(self, shelf, instant, Shape::default(), &mut Dice::new(seed))?;
        new.run_for(ms(5_000));
        Ok(Self(new))
    }

    pub fn neither_lists_nor_restores(&self, shelf: &Shelf, at: Timestamp) -> Result<()> {
        ensure!(!lists(shelf, at)?, "it lists an instant of another history");
        let refusal =
            self.restored_from(shelf, Instant::At(at), 1).err().context("it mixes them")?;
        refusal.downcast::<Limit>().map(drop)
    }
}

#[test]
fn a_base_whose_shards_still_count_a_lost_logs_commits_gives_every_later_sale() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let old = script.back_up(DECISIONS);
    // The group will have the same term twice, so the shard notices nothing until its next commit.
    script.restart(&[C2]);
    script.await_leader(DECISIONS)?;
    script.sell_tickets(5)?;
    script.go_on_from(DECISIONS, old);
    script.archive_to(&shelf)?;
    let sale = script.sale_of("1")?;
    script.archive_to(&shelf)?;
    let mut new = script.restored_from(&shelf, Instant::At(sale), 1)?;
    new.finds_sold(&["1"])?;
    let losses = new.cluster.replica(C1, DECISIONS).context("it is down")?.storage.losses;
    ensure!(!losses.is_empty(), "the restored cluster has no record of the loss");
    Ok(())
}

#[test]
fn a_cursor_from_before_a_lost_log_expires_and_a_later_one_does_not() -> Result<()> {
    for is_emptied in [false, true] {
        let mut script = Script::new();
        let (consumer, world) = (Consumer::default(), script.tasks().world.clone());
        let follow = |script: &mut Script| {
            script.tasks().spawn(consumer.clone().follow(world.clone()));
            script.run_for(ms(5_000));
            script.tasks().kill_all();
            consumer.expiries()
        };
        ensure!(follow(&mut script) == 0);
        let old = if is_emptied { Default::default() } else { script.back_up(DECISIONS) };
        script.sale_of("1")?;
        script.go_on_from(DECISIONS, old);
        script.restart(&[C0, C1, C2]);
        script.run_for(ms(3_000));
        ensure!(follow(&mut script) == 1, "the feed has passed over a sale");
        script.restart(&[C0, C1, C2]);
        ensure!(follow(&mut script) == 1, "one loss has expired two cursors");
    }
    Ok(())
}

#[test]
fn a_base_gives_the_sales_that_a_shard_has_lost_and_nothing_after_the_loss() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.archive_to(&shelf)?;
    let lost = script.sale_of("1")?;
    script.go_on_from(script.group_of(SEATS[0]), Default::default());
    let (other, again) = (script.sale_of("2")?, script.sale_of("1")?);
    script.archive_to(&shelf)?;
    ensure!(lists(&shelf, lost)?);
    script.restored_from(&shelf, Instant::At(lost), 1)?.finds_sold(&["1"])?;
    [other, again].into_iter().try_for_each(|it| script.neither_lists_nor_restores(&shelf, it))?;
    script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1", "2"])
}

#[test]
fn a_log_that_went_back_to_beyond_the_archives_end_is_not_taken_for_whole() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.archive_to(&shelf)?;
    let old = script.back_up(DECISIONS);
    let forgotten = script.sale_of("1")?;
    script.go_on_from(DECISIONS, old);
    script.archive_to(&shelf)?;
    script.neither_lists_nor_restores(&shelf, forgotten)?;
    script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1"])
}

#[test]
fn a_running_archiver_takes_a_new_base_after_any_groups_loss() -> Result<()> {
    for group in [Topology::CATALOG, GroupId(2)] {
        let (mut script, shelf) = Script::with_a_shelf();
        script.run_an_archiver(&shelf);
        script.sale_of("1")?;
        script.run_for(ms(60_000));
        script.go_on_from(group, Default::default());
        script.run_for(ms(10_000));
        script.sale_of(if group == Topology::CATALOG { "2" } else { "1" })?;
        let second = unix_ms(script.now()) / 1_000 + 2;
        script.run_for(ms(10_000));
        script.restored_from(&shelf, Instant::Second(second), 1)?.finds_sold(&["1"])?;
    }
    Ok(())
}

#[test]
fn an_archiver_that_cannot_take_the_base_that_it_lacks_raises_its_alert() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    ORDERS.into_iter().for_each(|node| script.cluster.crash(node));
    script.run_an_archiver(&shelf);
    script.run_for(ms(130_000));
    ensure!(script.trail().1 >= 60, "nothing can be restored, and nobody is told");
    ORDERS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(40_000));
    ensure!(script.trail().1 == 0 && verify(&shelf)?.len() == 1);
    Ok(())
}

#[test]
fn so_does_one_that_keeps_restarting() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let age_after_restarts = |script: &mut Script| {
        for _ in 0..12 {
            script.tasks().kill_all();
            let shelf = shelf.clone();
            script.tasks().spawn(async move {
                let archiving = shelf.archive_during(async |it| {
                    it.resume().await;
                    std::future::pending::<()>().await
                });
                _ = archiving.await;
            });
            script.run_for(ms(20_000));
        }
        script.trail().1
    };
    ORDERS.into_iter().for_each(|node| script.cluster.crash(node));
    ensure!(age_after_restarts(&mut script) >= 180, "nothing can be restored, and nobody is told");
    ORDERS.into_iter().for_each(|node| script.cluster.start(node));
    ensure!(age_after_restarts(&mut script) <= 60 && verify(&shelf)?.len() == 1);
    Ok(())
}

#[test]
fn an_archiver_writes_nothing_while_its_files_are_away_and_then_leaves_no_gap() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.run_an_archiver(&shelf);
    let files = shelf.files.take();
    script.sale_of("1")?;
    script.run_for(ms(65_000));
    ensure!(shelf.files.borrow().is_empty() && script.trail().1 >= 60);
    shelf.files.replace(files);
    script.run_for(ms(3_000));
    script.tasks().kill_all();
    ensure!(script.finish_archive(&shelf)? == 1);
    Ok(())
}

#[test]
fn an_archiver_whose_log_or_bases_are_deleted_begins_anew() -> Result<()> {
    for directory in ["log/", "bases/"] {
        let (mut script, shelf) = Script::with_a_shelf();
        script.run_an_archiver(&shelf);
        shelf.files.borrow_mut().retain(|name, _| !name.starts_with(directory));
        script.sale_of("1")?;
        script.run_for(ms(10_000));
        script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1"])?;
    }
    Ok(())
}

#[test]
fn no_damage_to_the_log_lets_pruning_take_the_last_base_that_restores() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.add_a_base(&shelf)?;
    let second = shelf.clone();
    script.tasks().spawn(async move {
        _ = second.archive_during(async |it| it.take_base().await).await;
    });
    script.sell_tickets(30)?;
    script.until(script.now() + ms(30_000), "it has a base", |_| {
        shelf.files.borrow().contains_key("bases/000001")
    })?;
    let (whole, mut refusals) = (shelf.files.take(), 0);
    for name in whole.keys().filter(|it| it.starts_with("log/")) {
        shelf.files.replace(whole.clone());
        shelf.files.borrow_mut().insert(name.clone(), "damaged".into());
        if prune(&shelf, u64::MAX).is_err() {
            ensure!(shelf.files.borrow().len() == whole.len());
            refusals += 1;
            continue;
        }
        let without =
            &Vec::from_iter(shelf.files.borrow().contains_key(name).then(|| name.clone()));
        at_once(async { Point::find(&shelf.archive().await?, Instant::Latest, without).await })?;
    }
    ensure!(refusals >= 2, "{LOST_TRACK}");
    Ok(())
}

#[test]
fn two_restores_of_one_archive_issue_timestamps_of_different_terms() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.archive_to(&shelf)?;
    let [first, second] = [1, 2].map(|seed| {
        let mut new = script.restored_from(&shelf, Instant::Latest, seed)?;
        let read = ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] };
        let Some(Response::Read(read)) = new.call(C0, Ask::Read(read), ms(1_000)) else {
            bail!("no read")
        };
        Ok(read.snapshot.term().0)
    });
    ensure!(first?.abs_diff(second?) > 100);
    Ok(())
}

#[test]
fn a_hold_is_not_answered_before_it_is_logged() -> Result<()> {
    let mut script = Script::new();
    let world = script.tasks().world.clone();
    let asker = world.clone();
    let (through, _) = script.complete(async move { asker.follow(Vec::new()).await })??;
    let is_answered = |script: &mut Script| {
        let (world, follow) =
            (world.clone(), Follow { group: DECISIONS, through, hold: Hold::Feed });
        let answer = script.complete(async move { world.call(C2, Request::Follow(follow)).await });
        answer.map(|it| matches!(it, Some(Response::Done)))
    };
    [C0, C1].into_iter().for_each(|node| script.cluster.crash(node));
    ensure!(!is_answered(&mut script)?);
    [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    ensure!(is_answered(&mut script)?);
    Ok(())
}

#[test]
fn a_full_archive_can_be_pruned() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let [first, second] = [script.add_a_base(&shelf)?, script.add_a_base(&shelf)?];
    shelf.capacity.set(Some(shelf.files.borrow().len()));
    prune(&shelf, u64::MAX)?;
    ensure!(!lists(&shelf, first)? && lists(&shelf, second)?);
    ensure!(shelf.files.borrow().contains_key("pruned/000001"));
    Ok(())
}

/// A cluster of which the archiver hears this layout, and some stale answers.
struct Outdated(World, Arc<Layout>, Stale);

type Stale = Box<dyn Fn(GroupId, Borrow) -> Option<Lent>>;

impl Replicas for Outdated {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        match self.2(group, borrow) {
            Some(stale) => Ok(stale),
            None => self.0.borrow(node, group, borrow).await,
        }
    }

    async fn sleep(&self, duration: Duration) {
        self.0.sleep(duration).await;
    }
}

impl Source for Outdated {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        Ok((self.0.follow(holds).await?.0, self.1.clone()))
    }

    fn now(&self) -> Duration {
        self.0.now()
    }
}

#[test]
fn a_segment_may_have_a_shard_that_is_newer_than_its_layout() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(9));
    let shelf = Shelf::new(script.tasks().world.clone());
    script.archive_to(&shelf)?;
    let before = script.cluster.topology.clone();
    script.cluster.ask(C0, replacement(&before, &[GroupId(2)], false));
    script.run_for(ms(20_000));
    ensure!(script.cluster.topology.layout().has_retired(GroupId(2)), "{LOST_TRACK}");
    let sale = script.sale_of("1")?;
    let source = Outdated(
        script.tasks().world.clone(),
        before.layout().clone().into(),
        Box::new(|_, _| None),
    );
    script.copy_the_log(source, &shelf)?;
    script.neither_lists_nor_restores(&shelf, sale)?;
    script.archive_to(&shelf)?;
    ensure!(lists(&shelf, sale)?);
    script.restored_from(&shelf, Instant::At(sale), 1)?.finds_sold(&["1"])
}

#[test]
fn a_backup_does_not_wait_for_a_member_that_is_cut_off() -> Result<()> {
    for has_an_earlier_one in [false, true] {
        let (mut script, shelf) = Script::with_short_logs()?;
        let mut instants = Vec::new();
        if has_an_earlier_one {
            instants.push(script.archive_to(&shelf)?);
            script.cut(&[C1], &[C0, C2]);
            let shelf = shelf.clone();
            script.complete(async move {
                shelf
                    .archive_during(async |it| {
                        for _ in 0..10 {
                            _ = it.release().await;
                        }
                    })
                    .await
            })??;
        }
        ensure!(script.setup.topology.group(DECISIONS).members[2] == C1, "{LOST_TRACK}");
        script.cut(&[C1], &[C0, C2]);
        script.sell_tickets(100)?;
        instants.push(script.archive_to(&shelf)?);
        ensure!(verify(&shelf)?.len() == instants.len(), "{LOST_TRACK}");
        // This also demands that the restore tell of the gap.
        script.restored_from(&shelf, Instant::At(instants[0]), 1)?;
    }
    Ok(())
}

#[test]
fn a_backup_has_a_change_of_tokens_that_a_minority_has_not_heard_of() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.archive_to(&shelf)?;
    let world = script.tasks().world.clone();
    let (name, value) = ("token".to_owned(), Some("grant".into()));
    let register = Request::Register { name, value, removals: 0, by: None };
    script.cut(&[C2], &[C0, C1]);
    script.run_for(ms(3_000));
    let caller = world.clone();
    script.complete(async move { caller.call(C0, register).await })?;
    // As if the first several members that it turned to were of that minority.
    let (clock, until) = (world.clone(), world.now() + ms(5_000));
    let stale = move |group, it| {
        let is_of_its_log = matches!((group, it), (Topology::CATALOG, Borrow::Log { .. }));
        (is_of_its_log && clock.now() < until).then_some(Lent::NotYet)
    };
    let layout = script.setup.topology.layout().clone();
    script.copy_the_log(Outdated(world, layout.into(), Box::new(stale)), &shelf)?;
    let mut new = script.restored_from(&shelf, Instant::Latest, 1)?;
    let world = new.tasks().world.clone();
    let registry = new.complete(async move { world.call(C0, Request::Registry).await })?;
    ensure!(matches!(registry, Some(Response::Registry(it)) if it.contains_key("token")));
    Ok(())
}

#[test]
fn a_chain_that_overlaps_the_one_before_undoes_no_commit_twice() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let (world, layout) = (script.tasks().world.clone(), script.setup.topology.layout().clone());
    let asker = world.clone();
    let end = script.complete(async move { asker.borrow(C1, DECISIONS, Borrow::End).await })??;
    script.sale_of("1")?;
    script.run_for(ms(60_000));
    let instant = script.archive_to(&shelf)?;
    script.sale_of("2")?;
    script.archive_to(&shelf)?;
    script.go_on_from(Topology::CATALOG, Default::default());
    let stale =
        move |group, it| matches!((group, it), (DECISIONS, Borrow::End)).then(|| end.clone());
    script.copy_the_log(Outdated(world, layout.into(), Box::new(stale)), &shelf)?;
    ensure!(verify(&shelf)?[0].unreached.is_some(), "{LOST_TRACK}");
    script.restored_from(&shelf, Instant::At(instant), 1).map(drop)
}

#[test]
fn an_archiver_goes_on_after_damage_to_the_head_or_the_last_segment() -> Result<()> {
    for prefix in ["head", "log/"] {
        let (mut script, shelf) = Script::with_a_shelf();
        script.archive_to(&shelf)?;
        let last = shelf.files.borrow().keys().rfind(|it| it.starts_with(prefix)).cloned();
        shelf.files.borrow_mut().insert(last.context(LOST_TRACK)?, "damaged".into());
        script.sale_of("1")?;
        script.archive_to(&shelf)?;
        script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1"])?;
    }
    Ok(())
}

#[test]
fn a_backup_that_copies_a_long_log_tells_of_its_progress() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.archive_to(&shelf)?;
    let mut dice = Dice::new(1);
    for _ in 0..60 {
        let value = String::from_iter((0..100_000).map(|_| dice.alphanumeric()));
        script.commit_unlogged(C0, vec![ops::put("block", "1", &value)])?;
    }
    let (world, archive) = (script.tasks().world.clone(), at_once(shelf.archive())?);
    script.complete(async move {
        let has_told = Cell::new(false);
        let report =
            |it: Progress| has_told.update(|was| was || matches!(it, Progress::Copied { .. }));
        let archiver = Archiver::new(&world, &archive, false, &report).await?;
        archiver.copy_logs_during(archiver.catch_up()).await;
        has_told.get().then_some(()).context("it would be taken to have stalled")
    })?
}

/// A cluster whose decision logs are read three seconds after the catalog's.
struct HeldUp(World);

impl Replicas for HeldUp {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        self.0.sleep(ms(if group == DECISIONS { 3_000 } else { 0 })).await;
        self.0.borrow(node, group, borrow).await
    }

    async fn sleep(&self, duration: Duration) {
        self.0.sleep(duration).await;
    }
}

impl Source for HeldUp {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        self.0.follow(holds).await
    }

    async fn present_second(&self) -> Result<(Option<u64>, Arc<Layout>)> {
        self.0.present_second().await
    }

    fn now(&self) -> Duration {
        self.0.now()
    }
}

#[test]
fn the_last_commit_of_an_archive_keeps_its_date() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.archive_to(&shelf)?;
    let (source, archive) = (HeldUp(script.tasks().world.clone()), at_once(shelf.archive())?);
    script.tasks().spawn(async move {
        let archiver =
            Archiver::new(&source, &archive, true, &|_| ()).await.expect("nothing fails");
        archiver.copy_logs_during(archiver.catch_up()).await;
    });
    script.run_for(ms(2_000));
    let sale = script.sale_of("1")?;
    script.run_for(ms(1_500));
    script.tasks().kill_all();
    let question = Request::Date(DateQuestion::DatesOf(vec![sale]));
    let mut new = script.restored_from(&shelf, Instant::At(sale), 1)?;
    let [was, is] = [script.answer_to(question.clone())?, new.answer_to(question)?];
    ensure!(
        matches!((&was, &is), (Response::Dates(a), Response::Dates(b)) if a == b),
        "{was:?}, {is:?}"
    );
    Ok(())
}

#[test]
fn a_cancellation_from_before_a_restore_stands_for_an_administrator_too() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let txn = TxnKey { id: script.new_id(0), app: AppId(7) };
    script.answer_to(Request::Resolve(txn, None))?;
    script.archive_to(&shelf)?;
    let mut new = script.restored_from(&shelf, Instant::Latest, 1)?;
    let answer = new.answer_to(Request::ResolveAsAdmin(txn, None))?;
    ensure!(matches!(answer, Response::Decided(Outcome::Aborted { .. })), "{answer:?}");
    Ok(())
}
