//! Losses that an election, an upgrade or a later base could hide from an archive or the feed.

use std::{cell::Cell, rc::Rc};

use anyhow::{Result, ensure};
use ledgerline_archive::{Archiver, Progress, restore::Instant};
use ledgerline_model::layout::{Change, ClusterVersion, Stage, Versions};
use ledgerline_model::{GroupId, Timestamp, Topology, loss::Cause};
use ledgerline_protocol::{Admin, DateQuestion, Request, Response};
use ledgerline_sim::readers::{Consumer, Shelf, at_once, undone_after_a_loss};
use ledgerline_sim::{Setup, Shape, cluster::Cluster, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const DECISIONS: GroupId = GroupId(1);

impl Script {
    /// Returns how often the consumer's cursor has expired so far.
    fn expiries_of(&mut self, consumer: &Consumer) -> usize {
        let world = self.tasks().world.clone();
        self.tasks().spawn(consumer.clone().follow(world));
        self.run_for(ms(5_000));
        self.tasks().kill_all();
        consumer.expiries() as _
    }

    fn with_an_obsolete_layout() -> Self {
        Self::with(Setup::steady(Shape::default()).with_obsolete_version(14))
    }

    fn restart_the_seats_leader(&mut self) -> Result<()> {
        self.run_for(ms(1_000));
        let leader = self.await_leader(self.group_of(SEATS[0]))?;
        self.restart(&[leader]);
        self.run_for(ms(3_000));
        Ok(())
    }

    /// As if an earlier vouch had passed over so much that no more is listed.
    fn fill_the_list_of_losses(&mut self, group: GroupId) {
        let members = self.setup.topology.group(group).members;
        for node in members {
            self.cluster.crash(node);
            let disk = self.cluster.host(node).drive.mount(group, Default::default());
            for id in 0..64 {
                let name = format!("loss-00{id:02x}020801{id:02x}7f");
                disk.create_if_room(&name, &[]).expect("nothing fails");
            }
            self.cluster.start(node);
        }
        self.run_for(ms(3_000));
        let listed = self.cluster.replica(members[0], group).expect(LOST_TRACK).storage.losses;
        assert_eq!(listed.len(), 64, "{LOST_TRACK}");
    }

    /// Seats goes on without a sale, is copied into a base, and gets its newer disks back. Returns an instant in between.
    fn undo_a_loss_that_a_base_follows(&mut self, shelf: &Shelf) -> Result<Timestamp> {
        let seats = self.group_of(SEATS[0]);
        let old = self.back_up(seats);
        self.sale_of("1")?;
        let newer = self.swap(seats, old, Cluster::cut_power);
        self.vouch_once_halted(seats)?;
        self.run_for(ms(1_000));
        let between = self.archive_to(shelf)?;
        self.swap(seats, newer, Cluster::cut_power);
        self.run_for(ms(3_000));
        Ok(between)
    }

    fn refuses_a_second_sale_after_an_election(&mut self, shelf: &Shelf) -> Result<()> {
        self.restart_the_seats_leader()?;
        let again = self.sale_of("1")?;
        self.archive_to(shelf)?;
        self.neither_lists_nor_restores(shelf, again)
    }
}

#[test]
fn an_election_does_not_hide_that_a_shard_went_on_empty() {
    let (mut script, shelf) = Script::with_a_shelf();
    script.archive_to(&shelf).unwrap();
    script.sale_of("1").unwrap();
    script.go_on_from(script.group_of(SEATS[0]), Default::default());
    script.refuses_a_second_sale_after_an_election(&shelf).unwrap();
}

#[test]
fn nor_that_it_went_on_from_old_disks_which_a_reboot_had_hidden() {
    let (mut script, shelf) = Script::with_a_shelf();
    let seats = script.group_of(SEATS[0]);
    script.archive_to(&shelf).unwrap();
    let old = script.back_up(seats);
    script.sale_of("1").unwrap();
    script.swap(seats, old, Cluster::cut_power);
    script.vouch_once_halted(seats).unwrap();
    script.refuses_a_second_sale_after_an_election(&shelf).unwrap();
}

#[test]
fn a_base_outlasts_a_halt_that_the_right_disks_have_ended() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let seats = script.group_of(SEATS[0]);
    script.archive_to(&shelf)?;
    let old = script.back_up(seats);
    script.sale_of("1")?;
    let right = script.swap(seats, old, Cluster::cut_power);
    script.await_halt()?;
    script.swap(seats, right, Cluster::cut_power);
    script.run_for(ms(3_000));
    let sale = script.sale_of("2")?;
    script.archive_to(&shelf)?;
    script.restored_from(&shelf, Instant::At(sale), 1)?.finds_sold(&["1", "2"])
}

/// No later base shows the loss. Before cluster version 15, the shard cannot even be asked.
#[test]
fn the_log_alone_gives_no_instant_after_a_loss_and_an_election() -> Result<()> {
    for mut script in [Script::new(), Script::with_an_obsolete_layout()] {
        let world = script.tasks().world.clone();
        let shelf = Shelf::new(world.clone());
        script.archive_to(&shelf)?;
        let sale = script.sale_of("1")?;
        script.go_on_from(script.group_of(SEATS[0]), Default::default());
        script.restart_the_seats_leader()?;
        let again = script.sale_of("1")?;
        script.copy_the_log(world, &shelf)?;
        script.neither_lists_nor_restores(&shelf, again)?;
        script.restored_from(&shelf, Instant::At(sale), 1)?.finds_sold(&["1"])?;
    }
    Ok(())
}

#[test]
fn a_halt_is_in_doubt_only_until_its_shard_has_answered() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let (seats, world) = (script.group_of(SEATS[0]), script.tasks().world.clone());
    script.archive_to(&shelf)?;
    let old = script.back_up(seats);
    script.sale_of("1")?;
    let right = script.swap(seats, old, Cluster::cut_power);
    script.await_halt()?;
    script.swap(seats, right, Cluster::cut_power);
    script.run_for(ms(3_000));
    let sale = script.sale_of("2")?;
    SEATS[1..].iter().for_each(|&node| script.cluster.crash(node));
    script.copy_the_log(world.clone(), &shelf)?;
    script.neither_lists_nor_restores(&shelf, sale)?;
    SEATS[1..].iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(1_000));
    script.copy_the_log(world, &shelf)?;
    script.restored_from(&shelf, Instant::At(sale), 1)?.finds_sold(&["1", "2"])
}

#[test]
fn an_archiver_takes_a_base_after_a_split_only_if_that_has_hidden_a_loss() -> Result<()> {
    for has_a_loss in [false, true] {
        let mut script = Script::with(Setup::steady(Shape::default()).with_spares(6, 0));
        let (seats, shelf) = (script.group_of(SEATS[0]), Shelf::new(script.tasks().world.clone()));
        script.archive_to(&shelf)?;
        script.sale_of("1")?;
        if has_a_loss {
            script.go_on_from(seats, Default::default());
        }
        for loss in script.cluster.replica(SEATS[1], seats).expect(LOST_TRACK).storage.losses {
            script.cluster.admin(SEATS[1], Admin::ClearLoss(seats, loss.id));
        }
        script.ask_to_replace(&[seats], false);
        script.await_stage("it is done", |it| it == Stage::Done)?;
        script.archive_to(&shelf)?;
        ensure!(shelf.files.borrow().contains_key("bases/000001") == has_a_loss);
        let sale = script.sale_of("2")?;
        script.archive_to(&shelf)?;
        script.restored_from(&shelf, Instant::At(sale), 1)?.finds_sold(&["2"])?;
    }
    Ok(())
}

/// The place loses its last segment, and a second archiver writes that anew, with one more sale.
#[test]
fn a_segment_that_does_not_follow_on_ends_the_base_and_calls_for_another() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let (world, rival) = (script.tasks().world.clone(), Shelf::new(script.tasks().world.clone()));
    script.run_an_archiver(&shelf);
    let last = |it: &Shelf| it.files.borrow().keys().rfind(|it| it.starts_with("log/")).cloned();
    rival.files.replace(shelf.files.borrow().clone());
    script.until(script.now() + ms(10_000), "it writes", |_| last(&shelf) > last(&rival))?;
    shelf.failure_percent.set(100);
    let twice = script.sale_of("1")?;
    script.copy_the_log(world, &rival)?;
    let name = last(&shelf).expect(LOST_TRACK);
    shelf.files.borrow_mut().insert(name.clone(), rival.files.borrow()[&name].clone());
    shelf.files.borrow_mut().remove("head");
    let beyond = script.sale_of("2")?;
    shelf.failure_percent.set(0);
    script.run_for(ms(10_000));
    script.neither_lists_nor_restores(&shelf, beyond)?;
    script.restored_from(&shelf, Instant::At(twice), 1)?.finds_sold(&["1"])?;
    script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1", "2"])
}

#[test]
fn a_restore_tells_which_undone_commits_follow_a_shards_loss() -> Result<()> {
    for has_an_election in [false, true] {
        let (mut script, shelf) = Script::with_a_shelf();
        let instant = script.archive_to(&shelf)?;
        script.sale_of("1")?;
        script.go_on_from(script.group_of(SEATS[0]), Default::default());
        if has_an_election {
            script.restart_the_seats_leader()?;
        }
        let again = script.sale_of("1")?;
        script.archive_to(&shelf)?;
        ensure!(undone_after_a_loss(&script, &shelf, Instant::At(instant))? == [again]);
    }
    Ok(())
}

#[test]
fn an_instant_before_the_catalogs_loss_has_its_own_dates_and_the_latest_tokens() -> Result<()> {
    keeps_its_dates_after_the_catalogs_loss(Script::new(), |_| ())
}

#[test]
fn so_it_has_though_the_bases_record_no_losses() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_obsolete_version(14);
    keeps_its_dates_after_the_catalogs_loss(Script::with(setup), |_| ())
}

#[test]
fn and_though_the_emptied_catalogs_log_has_outgrown_the_old_one() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_obsolete_version(14);
    keeps_its_dates_after_the_catalogs_loss(Script::with(setup), |it| it.run_for(ms(120_000)))
}

fn keeps_its_dates_after_the_catalogs_loss(
    mut script: Script,
    before_the_next_base: fn(&mut Script),
) -> Result<()> {
    let shelf = Shelf::new(script.tasks().world.clone());
    script.archive_to(&shelf)?;
    script.run_for(ms(3_000));
    let sale = script.sale_of("1")?;
    script.run_for(ms(60_000));
    script.archive_to(&shelf)?;
    let question = Request::Date(DateQuestion::DatesOf(vec![sale]));
    let was = script.answer_to(question.clone())?;
    script.go_on_from(Topology::CATALOG, Default::default());
    let (name, value) = ("token".to_owned(), Some("grant".into()));
    script.answer_to(Request::Register { name, value, removals: 0, by: None })?;
    before_the_next_base(&mut script);
    script.add_a_base(&shelf)?;
    let mut new = script.restored_from(&shelf, Instant::At(sale), 1)?;
    let is = new.answer_to(question)?;
    let is_same = matches!((&was, &is), (Response::Dates(a), Response::Dates(b)) if a == b);
    ensure!(is_same, "{was:?} became {is:?}");
    let registry = new.answer_to(Request::Registry)?;
    ensure!(matches!(registry, Response::Registry(it) if it.contains_key("token")));
    Ok(())
}

#[test]
fn a_base_does_not_wait_for_an_emptied_catalog_to_reach_its_old_index() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.run_for(ms(120_000));
    let (world, archive) = (script.tasks().world.clone(), at_once(shelf.archive())?);
    let is_copying = Rc::new(Cell::new(false));
    let seen = is_copying.clone();
    script.tasks().spawn(async move {
        let report = |it: Progress| {
            seen.update(|was| was || matches!(it, Progress::Step("Copying each group's files", _)));
        };
        let archiver = Archiver::new(&world, &archive, true, &report).await.expect("nothing fails");
        archiver.copy_logs_during(archiver.take_base()).await;
    });
    script.until(script.now() + ms(5_000), "it copies", |_| is_copying.get())?;
    let deadline = script.now() + ms(20_000);
    script.swap(Topology::CATALOG, Default::default(), Cluster::crash);
    script.run_for(ms(100));
    script.vouch(Topology::CATALOG);
    _ = script.vouch_once_halted(Topology::CATALOG);
    script.until(deadline, "it has a base", |_| shelf.files.borrow().contains_key("bases/000000"))
}

#[test]
fn an_archiver_whose_base_has_lost_files_takes_another() -> Result<()> {
    for prefix in ["runs/", "log/"] {
        let (mut script, shelf) = Script::with_a_shelf();
        script.sale_of("1")?;
        script.run_an_archiver(&shelf);
        script.sale_of("2")?;
        script.run_for(ms(20_000));
        let last = shelf.files.borrow().keys().rfind(|it| it.starts_with("log/")).cloned();
        shelf
            .files
            .borrow_mut()
            .retain(|it, _| !it.starts_with(prefix) || Some(it) == last.as_ref());
        script.sale_of("3")?;
        script.run_for(ms(10_000));
        script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1", "2", "3"])?;
    }
    Ok(())
}

#[test]
fn raising_the_version_expires_no_cursor_again_for_a_loss_that_has_its_break() -> Result<()> {
    for is_cleared in [false, true] {
        let (mut script, consumer) = (Script::with_an_obsolete_layout(), Consumer::default());
        script.go_on_from(DECISIONS, Default::default());
        let losses = script.cluster.replica(C1, DECISIONS).expect(LOST_TRACK).storage.losses;
        for loss in losses.iter().filter(|_| is_cleared) {
            script.cluster.admin(C1, Admin::ClearLoss(DECISIONS, loss.id));
        }
        ensure!(script.expiries_of(&consumer) == 1, "the feed passes for whole");
        let required = ClusterVersion::NEWEST;
        for active in [ClusterVersion::OLDEST, required] {
            let change = Change::Upgrade(Versions { required, active });
            script.cluster.ask(C0, Request::Reshape(change.into()));
            script.run_for(ms(2_000));
        }
        script.restart(&[C0, C1, C2]);
        script.run_for(ms(3_000));
        ensure!(script.expiries_of(&consumer) == 1, "cleared: {is_cleared}");
    }
    Ok(())
}

#[test]
fn a_cursor_from_before_a_lost_log_expires_though_the_upgrade_is_unfinished() {
    let (mut script, consumer) = (Script::with_an_obsolete_layout(), Consumer::default());
    assert_eq!(script.expiries_of(&consumer), 0, "{LOST_TRACK}");
    let old = script.back_up(DECISIONS);
    script.sale_of("1").unwrap();
    script.go_on_from(DECISIONS, old);
    assert_eq!(script.expiries_of(&consumer), 1, "the feed has passed over a sale");
}

#[test]
fn it_stays_expired_though_the_loss_is_cleared_before_restarts_and_the_upgrade() -> Result<()> {
    let (mut script, consumer) = (Script::with_an_obsolete_layout(), Consumer::default());
    ensure!(script.expiries_of(&consumer) == 0, "{LOST_TRACK}");
    let old = script.back_up(DECISIONS);
    script.sale_of("1")?;
    script.go_on_from(DECISIONS, old);
    for loss in script.cluster.replica(C1, DECISIONS).expect(LOST_TRACK).storage.losses {
        script.cluster.admin(C1, Admin::ClearLoss(DECISIONS, loss.id));
    }
    let required = ClusterVersion::NEWEST;
    for active in [ClusterVersion::OLDEST, required] {
        let change = Change::Upgrade(Versions { required, active });
        script.cluster.ask(C0, Request::Reshape(change.into()));
        script.run_for(ms(2_000));
        script.restart(&[C0, C1, C2]);
        script.run_for(ms(3_000));
    }
    ensure!(script.expiries_of(&consumer) == 1, "the feed has passed over a sale");
    Ok(())
}

#[test]
fn nor_does_an_archiver_that_was_behind_read_across_such_a_loss() -> Result<()> {
    for returns_before_the_raise in [false, true] {
        let mut script = Script::with_an_obsolete_layout();
        let shelf = Shelf::new(script.tasks().world.clone());
        script.archive_to(&shelf)?;
        script.run_for(ms(1_000));
        let old = script.back_up(DECISIONS);
        script.sale_of("1")?;
        script.go_on_from(DECISIONS, old);
        if returns_before_the_raise {
            script.archive_to(&shelf)?;
        }
        script.cluster.tuning.raises_obsolete_layouts = true;
        script.restart(&[C0, C1, C2]);
        script.run_for(ms(3_000));
        script.archive_to(&shelf)?;
        script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1"])?;
    }
    Ok(())
}

#[test]
fn a_full_list_hides_no_loss_of_a_shard_from_the_archiver() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let seats = script.group_of(SEATS[0]);
    script.fill_the_list_of_losses(seats);
    script.archive_to(&shelf)?;
    let old = script.back_up(seats);
    script.sale_of("1")?;
    script.swap(seats, old, Cluster::cut_power);
    script.vouch_once_halted(seats)?;
    script.refuses_a_second_sale_after_an_election(&shelf)?;
    script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1"])
}

#[test]
fn a_full_list_hides_no_loss_of_a_decision_group_from_the_feed() {
    let (mut script, consumer) = (Script::new(), Consumer::default());
    script.fill_the_list_of_losses(DECISIONS);
    let before = script.expiries_of(&consumer);
    let old = script.back_up(DECISIONS);
    script.sale_of("1").unwrap();
    script.go_on_from(DECISIONS, old);
    assert_eq!(script.expiries_of(&consumer), before + 1, "the feed has passed over a sale");
}

#[test]
fn an_archiver_takes_a_base_once_a_loss_has_been_undone() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.undo_a_loss_that_a_base_follows(&shelf)?;
    script.archive_to(&shelf)?;
    script.restored_from(&shelf, Instant::Latest, 1)?.finds_sold(&["1"])
}

#[test]
fn a_base_gives_no_instant_after_its_loss_was_undone() -> Result<()> {
    for is_split in [false, true] {
        let mut script = Script::with(Setup::steady(Shape::default()).with_spares(6, 0));
        let world = script.tasks().world.clone();
        let shelf = Shelf::new(world.clone());
        let between = script.undo_a_loss_that_a_base_follows(&shelf)?;
        let sale = script.sale_of("2")?;
        if is_split {
            script.ask_to_replace(&[script.group_of(SEATS[0])], false);
            script.await_stage("it is done", |it| it == Stage::Done)?;
        }
        script.copy_the_log(world, &shelf)?;
        script.neither_lists_nor_restores(&shelf, sale)?;
        script.restored_from(&shelf, Instant::At(between), 1)?;
    }
    Ok(())
}

#[test]
fn a_base_that_follows_a_loss_outlasts_elections_and_gives_what_the_next_loss_takes() -> Result<()>
{
    let (mut script, shelf) = Script::with_a_shelf();
    let (seats, world) = (script.group_of(SEATS[0]), script.tasks().world.clone());
    script.go_on_from(seats, Default::default());
    script.archive_to(&shelf)?;
    script.restart_the_seats_leader()?;
    script.sale_of("1")?;
    script.copy_the_log(world.clone(), &shelf)?;
    script.restart_the_seats_leader()?;
    let lost = script.sale_of("2")?;
    script.go_on_from(seats, Default::default());
    script.copy_the_log(world, &shelf)?;
    script.restored_from(&shelf, Instant::At(lost), 1)?.finds_sold(&["1", "2"])
}

#[test]
fn a_restore_reports_a_vouch_for_an_unasked_shard_which_calls_for_no_base() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    script.archive_to(&shelf)?;
    SEATS.into_iter().chain([C0, C1, C2]).for_each(|node| script.cluster.cut_power(node));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    script.vouch_for_rebooted(&[C0, C1, C2]);
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.reports_loss(DECISIONS, Cause::UnaskedShard)?;
    script.archive_to(&shelf)?;
    ensure!(!shelf.files.borrow().contains_key("bases/000001"), "it has taken a base");
    script.add_a_base(&shelf)?;
    script.restored_from(&shelf, Instant::Latest, 1)?.reports_loss(DECISIONS, Cause::UnaskedShard)
}
