//! While one decision group is down or has halted, the archive gets the others' sales, and keeps its chain.

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use ledgerline_archive::restore::{Instant, Point};
use ledgerline_archive::{Archiver, Progress, Source};
use ledgerline_follow::Replicas;
use ledgerline_model::{GroupId, NodeId, Outcome, Timestamp, Transaction, layout::Layout};
use ledgerline_protocol::Response;
use ledgerline_protocol::lending::{Borrow, Hold, Lent};
use ledgerline_sim::readers::{Shelf, World, at_once, restore_and_check, undone};
use ledgerline_sim::{Dice, clients::ops, cluster::Cluster, ms};

use crate::{C0, C1, C2, LOST_TRACK, Script};

const SELLING: GroupId = GroupId(2);
const AWAY: GroupId = crate::closing::CLOSED;

impl Script {
    fn with_two_archived_groups() -> Result<(Self, Shelf)> {
        let mut script = Self::with_two_decision_groups();
        let shelf = Shelf::new(script.tasks().world.clone());
        script.archive_to(&shelf)?;
        Ok((script, shelf))
    }

    /// Half a second apart, so that each has a segment of its own.
    fn sales_in(&mut self, group: GroupId, count: usize) -> Result<Vec<Timestamp>> {
        let topology = self.setup.topology.clone();
        let sell = |_| {
            let mut ids = std::iter::repeat_with(|| self.new_id(0));
            let id = ids.find(|&it| topology.decision_group_of(it) == group).expect(LOST_TRACK);
            let ops = vec![ops::put("block", "1", &id.to_string())];
            let ask = self.history.add(Transaction { id, ops, basis: None });
            let response = self.call(C0, ask, ms(5_000));
            self.run_for(ms(500));
            match response {
                Some(Response::Decided(Outcome::Committed(at))) => Ok(at),
                other => bail!("{other:?}"),
            }
        };
        (0..count).map(sell).collect()
    }
}

#[test]
fn a_group_that_halts_and_gets_its_newer_disks_back_leaves_no_gap() -> Result<()> {
    for is_behind in [false, true] {
        let (mut script, shelf) = Script::with_two_archived_groups()?;
        let old = script.back_up(AWAY);
        script.sales_in(AWAY, 2)?;
        if !is_behind {
            script.archive_to(&shelf)?;
        }
        script.sales_in(SELLING, 2)?;
        let world = script.tasks().world.clone();
        let asker = world.clone();
        let last = script.complete(async move { asker.follow(Vec::new()).await })??;
        let newer = script.swap(AWAY, old, Cluster::cut_power);
        script
            .copy_the_log_from(Remote { world, last: Some(last), cut_off: |_, _| false }, &shelf)?;
        script.run_for(ms(20_000));
        let has_halted =
            |node| script.cluster.replica(node, AWAY).is_some_and(|it| it.halt().is_some());
        ensure!([C0, C1, C2].into_iter().any(has_halted), "{LOST_TRACK}");
        script.tasks().kill_all();
        script.swap(AWAY, newer, Cluster::cut_power);
        script.run_for(ms(3_000));
        ensure!(script.finish_archive(&shelf)? == 1, "it has a gap. Behind: {is_behind}");
    }
    Ok(())
}

#[test]
fn a_restore_lists_the_sales_that_were_made_while_a_group_was_down() -> Result<()> {
    let (mut script, shelf) = Script::with_two_archived_groups()?;
    script.run_an_archiver(&shelf);
    script.close_the_group();
    let sales = script.sales_in(SELLING, 20)?;
    script.run_for(ms(5_000));
    let listed = undone(&script, &shelf, Instant::Latest)?;
    ensure!(listed == sales, "it lists {listed:?} of {sales:?}");

    script.revive_the_group()?;
    script.sales_in(AWAY, 1)?;
    script.tasks().kill_all();
    ensure!(script.finish_archive(&shelf)? == 1);
    restore_and_check(&script, &shelf, Instant::At(sales[10]), &mut Dice::new(1)).map(drop)
}

#[test]
fn a_backup_takes_no_log_for_progress_once_it_waits_for_a_group_that_is_down() -> Result<()> {
    let (mut script, shelf) = Script::with_two_archived_groups()?;
    script.close_the_group();
    let (topology, mut dice) = (script.setup.topology.clone(), Dice::new(1));
    for _ in 0..160 {
        let mut ids = std::iter::repeat_with(|| script.new_id(0));
        let id = ids.find(|&it| topology.decision_group_of(it) == SELLING).expect(LOST_TRACK);
        let value = String::from_iter((0..100_000).map(|_| dice.alphanumeric()));
        let ops = vec![ops::put("block", "1", &value)];
        let ask = script.history.add(Transaction { id, ops, basis: None });
        script.decide(C0, ask)?;
    }
    let (world, archive) = (script.tasks().world.clone(), at_once(shelf.archive())?);
    let told_bytes = Rc::new(Cell::new(0));
    let told = told_bytes.clone();
    script.tasks().spawn(async move {
        let report = |it: Progress| {
            if let Progress::Copied { bytes } = it {
                told.update(|sum| sum + bytes);
            }
        };
        let archiver =
            Archiver::new(&world, &archive, false, &report).await.expect("nothing fails");
        archiver.copy_logs_during(archiver.catch_up()).await;
    });
    script.run_for(ms(20_000));
    let stored: usize = shelf.files.borrow().values().map(|it| it.len()).sum();
    ensure!(stored > 9_000_000, "{LOST_TRACK}: {stored} bytes");
    // The first segment also has the last of the other group's log, if that was still to be had.
    ensure!(told_bytes.get() < 6_000_000, "{} bytes passed for progress", told_bytes.get());
    Ok(())
}

#[test]
fn a_log_that_was_copied_long_after_the_others_is_restored_in_order() -> Result<()> {
    let (mut script, shelf) = Script::with_two_archived_groups()?;
    let world = script.tasks().world.clone();
    script.copy_the_log_from(
        Remote { world, last: None, cut_off: |_, group| group == AWAY },
        &shelf,
    )?;
    let mut sales = Vec::new();
    for _ in 0..10 {
        script.sales_in(AWAY, 1)?;
        sales.extend(script.sales_in(SELLING, 1)?);
    }
    script.run_for(ms(5_000));
    let listed = undone(&script, &shelf, Instant::Latest)?;
    ensure!(listed == sales, "it lists {listed:?} of {sales:?}");
    script.tasks().kill_all();
    ensure!(script.finish_archive(&shelf)? == 1);
    restore_and_check(&script, &shelf, Instant::At(sales[5]), &mut Dice::new(1)).map(drop)
}

#[test]
fn five_silent_members_in_a_row_hold_the_archive_up_for_under_a_second() -> Result<()> {
    let mut script = Script::of_twelve(2);
    let shelf = Shelf::new(script.tasks().world.clone());
    script.archive_to(&shelf)?;
    let world = script.tasks().world.clone();
    let cut_off = |node, group| {
        let first = if group == SELLING { 5 } else { 7 };
        (NodeId(first)..NodeId(first + 5)).contains(&node)
    };
    script.copy_the_log_from(Remote { world, last: None, cut_off }, &shelf)?;
    for _ in 0..3 {
        let sale = script.sales_in(SELLING, 1)?[0];
        script.run_for(ms(900));
        let latest = async { Point::find(&shelf.archive().await?, Instant::Latest, &[]).await };
        let resolved = at_once(latest)?.through;
        ensure!(resolved >= sale, "the archive ends at {resolved}, before {sale}");
    }
    Ok(())
}

impl Script {
    fn copy_the_log_from(&mut self, source: Remote, shelf: &Shelf) -> Result<()> {
        let archive = at_once(shelf.archive())?;
        self.tasks().spawn(async move {
            let archiver =
                Archiver::new(&source, &archive, true, &|_| ()).await.expect("nothing fails");
            archiver.copy_logs_during(std::future::pending::<()>()).await;
        });
        Ok(())
    }
}

/// As if the groups had hosts of their own.
struct Remote {
    world: World,
    /// What a catalog that had not rebooted would answer.
    last: Option<(Timestamp, Arc<Layout>)>,
    /// Requests to these replicas time out, after as long as the command waits.
    cut_off: fn(NodeId, GroupId) -> bool,
}

impl Replicas for Remote {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        if (self.cut_off)(node, group) {
            self.sleep(ms(if matches!(borrow, Borrow::End) { 1_000 } else { 6_000 })).await;
            bail!("no answer");
        }
        self.world.borrow(node, group, borrow).await
    }

    async fn sleep(&self, duration: Duration) {
        self.world.sleep(duration).await;
    }
}

impl Source for Remote {
    async fn follow(&self, holds: Vec<(GroupId, Hold)>) -> Result<(Timestamp, Arc<Layout>)> {
        self.world.follow(holds).await.or_else(|error| self.last.clone().ok_or(error))
    }

    fn now(&self) -> Duration {
        self.world.now()
    }
}
