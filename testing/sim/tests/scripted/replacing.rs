//! A copy that does not fit beside the files that it replaces, which may be the last good copy.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use ledgerline_model::NodeId;
use ledgerline_model::status::Standing;
use ledgerline_protocol::Admin;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::{Directory, Edit};
use ledgerline_sim::ms;
use ledgerline_storage::Lane;

use crate::room::{DISK_BYTES, awaits_a_copy, put, with_small_files};
use crate::sick::noise;
use crate::{C0, LOST_TRACK, SEATS, Script};

const SOURCE: NodeId = SEATS[0];
const AWAY: NodeId = SEATS[1];
const THIRD: NodeId = SEATS[2];

impl Script {
    /// Fills the disks so that none has room for two tables, and leaves `AWAY` down and in need of a copy.
    /// Returns what its runs hold. It merges no more, so those stay as they are.
    pub fn leave_behind(&mut self) -> Result<BTreeSet<Vec<u8>>> {
        self.limit_disks(&SEATS, DISK_BYTES);
        let first = self.fill(AWAY, 60, 0)?;
        self.run_for(ms(1_000));
        self.cluster.stall(AWAY, &[Lane::Merge]);
        self.cluster.crash(AWAY);
        (first..first + 30).try_for_each(|key| self.commit(C0, put(key, 0)))?;
        // A restart removes the archive.
        for node in [SOURCE, THIRD] {
            self.cluster.crash(node);
            self.cluster.start(node);
            self.commit(C0, put(first, 1))?;
        }
        self.run_for(ms(2_000));
        Ok(self.contents(AWAY, "run-"))
    }

    /// Stops the node, and has its next start set everything aside. Returns what its runs hold.
    pub fn condemn(&mut self, node: NodeId) -> BTreeSet<Vec<u8>> {
        self.cluster.crash(node);
        let (seats, mut directory) = (self.group_of(node), self.seats_directory(node));
        directory.edit(Edit { remove: Some("identity".into()), add: None });
        self.cluster.swap_files(node, seats, directory.copy());
        self.contents(node, "run-")
    }

    pub fn await_all_sound(&mut self) -> Result<()> {
        let are_sound =
            |it: &mut Self| SEATS.iter().all(|&node| it.standing(node) == Some(Standing::Sound));
        self.until(self.now() + ms(60_000), "all are sound", are_sound)
    }

    /// Two replicas lose their disks, and an operator vouches for them.
    fn accept_a_loss(&mut self, lost: [NodeId; 2]) -> Result<()> {
        let seats = self.group_of(SOURCE);
        self.cluster.has_lost_data = true;
        for node in lost {
            self.cluster.crash(node);
            self.cluster.swap_files(node, seats, Directory::default());
        }
        lost.into_iter().for_each(|node| self.cluster.start(node));
        self.run_for(ms(500));
        self.cluster.admin(lost[0], Admin::Vouch(seats));
        self.await_all_sound()
    }
}

/// The scrub would not come to it for a minute.
fn flip_a_bit_in_the_newest_large_run(directory: &mut Directory) {
    let runs = directory.files.iter().filter(|(_, file)| file.content().bytes.len() > 8 << 10);
    let numbered =
        runs.filter_map(|(name, it)| Some((name.strip_prefix("run-")?.parse().ok()?, it)));
    let (_, run): (u64, _) = numbered.max_by_key(|it| it.0).expect(LOST_TRACK);
    run.content().flip_bit(100, 0);
}

#[test]
fn nothing_is_deleted_for_a_copy_from_a_source_that_is_damaged() -> Result<()> {
    let mut script = with_small_files();
    let old = script.leave_behind()?;
    script.cluster.stall(SOURCE, &[Lane::Merge]);
    script.harm(SOURCE, flip_a_bit_in_the_newest_large_run);
    let set_aside = script.condemn(THIRD);
    [THIRD, AWAY].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(15_000));
    ensure!(!script.contents(SOURCE, "damaged-").is_empty(), "{LOST_TRACK}");
    script.still_has(AWAY, &old)?;
    script.still_has(THIRD, &set_aside)
}

/// The source still has the file open and can read it, but would not find it after a restart.
#[test]
fn nor_for_one_from_a_source_whose_file_has_been_taken_away() -> Result<()> {
    let mut script = with_small_files();
    let old = script.leave_behind()?;
    for node in [SOURCE, THIRD] {
        script.cluster.stall(node, &[Lane::Merge]);
        script.harm(node, |directory| {
            let runs = directory.files.iter().filter(|(name, _)| name.starts_with("run-"));
            let (name, run) = runs.max_by_key(|it| it.1.content().bytes.len()).expect(LOST_TRACK);
            // The simulator expects a node to stop only for a file that it knows to be rotten.
            run.content().spoil(|_| {});
            let add = Some(("elsewhere".into(), run.clone()));
            directory.edit(Edit { remove: Some(name.clone()), add });
        });
    }
    script.cluster.start(AWAY);
    script.run_for(ms(15_000));
    let has_noticed = |node| !script.contents(node, "damaged-").is_empty();
    ensure!([SOURCE, THIRD].into_iter().any(has_noticed), "neither has missed its file");
    script.still_has(AWAY, &old)
}

#[test]
fn of_two_that_need_room_one_keeps_its_table_until_the_other_has_a_new_one() -> Result<()> {
    let mut script = with_small_files();
    let old = script.leave_behind()?;
    script.condemn(THIRD);
    script.hold(|(from, _), message| from == THIRD && message.contains("Fetch {"));
    [THIRD, AWAY].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(8_000));
    script.still_has(AWAY, &old)?;
    script.release();
    script.await_all_sound()?;
    script.cluster.stall(AWAY, &[]);
    script.finish()
}

/// To read the table takes the source much longer than it takes to log enough for a new offer.
#[test]
fn a_check_ends_although_the_offer_keeps_changing() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    setup.tuning.chunk_bytes = 512;
    let mut script = Script::with(setup);
    script.leave_behind()?;
    [SOURCE, THIRD].into_iter().for_each(|node| {
        script.limit_disks(&[node], 100 * DISK_BYTES);
        script.cluster.host(node).disk_delay = ms(220);
    });
    script.cluster.start(AWAY);
    let has_made_room = (0..300).any(|version| {
        let ask = script.transaction(vec![ops::put("block", "1", &noise(2_000, version))]);
        script.call(C0, ask, ms(1_000));
        script.run_for(ms(300));
        script.storage(AWAY).is_ok_and(|it| it.table_disk_bytes == 0)
    });
    ensure!(has_made_room, "the check never ends");
    script.cluster.heal();
    script.await_all_sound()?;
    script.finish()
}

/// Two replicas come back from backups, and an operator takes them for rebooted. Only the other groups can tell.
#[test]
fn nothing_is_deleted_for_a_copy_in_a_group_that_has_halted() -> Result<()> {
    let mut script = with_small_files();
    let seats = script.group_of(SOURCE);
    script.limit_disks(&SEATS, DISK_BYTES);
    let key = script.fill(THIRD, 60, 0)?;
    script.run_for(ms(1_000));
    let backups = [SOURCE, AWAY].map(|node| script.seats_directory(node));
    (key..key + 10).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.run_for(ms(2_000));
    script.cluster.has_lost_data = true;
    SEATS.iter().for_each(|&node| script.cluster.cut_power(node));
    let newest = script.condemn(THIRD);
    for (node, backup) in [SOURCE, AWAY].into_iter().zip(backups) {
        script.cluster.swap_files(node, seats, backup);
    }
    SEATS.iter().for_each(|&node| script.cluster.start(node));
    script.run_for(ms(1_000));
    script.vouch_for_rebooted(&[SOURCE, AWAY]);
    script.run_for(ms(15_000));
    let standings = SEATS.map(|node| script.standing(node));
    ensure!(
        matches!(standings[2], Some(Standing::CatchingUp { .. })),
        "{LOST_TRACK}: {standings:?}"
    );
    script.still_has(THIRD, &newest)
}

#[test]
fn a_table_is_kept_while_only_one_other_is_known_to_exist() -> Result<()> {
    let mut script = with_small_files();
    let old = script.leave_behind()?;
    script.cluster.crash(THIRD);
    script.cluster.start(AWAY);
    script.run_for(ms(15_000));
    script.still_has(AWAY, &old)?;
    // It counts for a majority meanwhile.
    script.commit(C0, put(0, 1))?;
    script.cluster.start(THIRD);
    awaits_a_copy(&mut script, AWAY)?;
    script.cluster.stall(AWAY, &[]);
    script.finish()
}

#[test]
fn a_table_is_kept_if_the_copy_would_not_fit_without_it_either() -> Result<()> {
    let mut script = with_small_files();
    let old = script.leave_behind()?;
    script.limit_disks(&[SOURCE, THIRD], 2 * DISK_BYTES);
    script.fill(SOURCE, 60, 1_000)?;
    script.cluster.start(AWAY);
    script.run_for(ms(15_000));
    script.still_has(AWAY, &old)?;
    script.limit_disks(&[AWAY], 2 * DISK_BYTES);
    awaits_a_copy(&mut script, AWAY)?;
    script.cluster.stall(AWAY, &[]);
    script.finish()
}

#[test]
fn a_loss_that_was_accepted_long_ago_stops_no_copy_and_no_repair() -> Result<()> {
    let mut script = with_small_files();
    script.accept_a_loss([SOURCE, THIRD])?;
    script.leave_behind()?;
    script.cluster.stall(AWAY, &[]);
    script.cluster.start(AWAY);
    awaits_a_copy(&mut script, AWAY)?;
    script.condemn(AWAY);
    script.cluster.start(AWAY);
    awaits_a_copy(&mut script, AWAY)?;
    script.finish()
}

/// It has the last copy of what they lost, and is away when the loss is accepted.
#[test]
fn a_table_from_before_an_accepted_loss_outlives_its_replacement_and_later_repairs() -> Result<()> {
    let mut script = with_small_files();
    let seats = script.group_of(SOURCE);
    (0..10).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.run_for(ms(500));
    script.cluster.stall(AWAY, &[Lane::Merge]);
    script.cluster.crash(AWAY);
    let old = script.contents(AWAY, "run-");
    ensure!(!old.is_empty(), "{LOST_TRACK}");
    script.cluster.has_lost_data = true;
    for node in [SOURCE, THIRD] {
        script.cluster.crash(node);
        script.cluster.swap_files(node, seats, Directory::default());
        script.cluster.start(node);
    }
    // The second vouch ends the halt of whichever is elected.
    for _ in 0..2 {
        [SOURCE, THIRD]
            .into_iter()
            .for_each(|it| drop(script.cluster.admin(it, Admin::Vouch(seats))));
        script.run_for(ms(3_000));
    }
    (100..160).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    for node in [SOURCE, THIRD] {
        script.cluster.crash(node);
        script.cluster.start(node);
        script.commit(C0, put(100, 1))?;
    }
    // It finds that it has the other history, and sets its files aside.
    script.expect_exposure(&[AWAY], seats);
    script.cluster.start(AWAY);
    let mut kept = None;
    for _ in 0..2 {
        awaits_a_copy(&mut script, AWAY)?;
        script.run_for(ms(2_000));
        script.still_has(AWAY, &old)?;
        let set_aside = script.contents(AWAY, "damaged-");
        ensure!(*kept.get_or_insert(set_aside.clone()) == set_aside, "it keeps later files too");
        script.condemn(AWAY);
        script.cluster.start(AWAY);
    }
    Ok(())
}
