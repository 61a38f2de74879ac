//! What a member has acknowledged stays in the change feed and the archive's log, whichever minority loses its disks.

use anyhow::{Result, ensure};
use ledgerline_model::status::{ReplicaStatus, Standing};
use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::Tuning;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::readers::{Shelf, check_trails};
use ledgerline_sim::{Setup, Shape, ms};
use ledgerline_storage::Lane;

use crate::{LOST_TRACK, Script};

/// A cluster whose consumer and archiver have each asked for the log to be kept, and have then gone away.
struct Story {
    script: Script,
    shelf: Shelf,
    group: GroupId,
    /// The largest minority. It has every entry, and leads.
    holders: Vec<NodeId>,
    /// They make a bare majority with the holders.
    copiers: Vec<NodeId>,
    others: Vec<NodeId>,
}

impl Story {
    fn new(size: usize) -> Result<Self> {
        Self::with_log_of(size, Tuning::default().log_bytes)
    }

    fn with_log_of(size: usize, log_bytes: usize) -> Result<Self> {
        let setup = Setup::steady(Shape { coordinators: size, replicas: size, ..Shape::default() });
        let tuning = Tuning {
            checkpoint_log_bytes: 32 << 10,
            catch_up_bytes: 8 << 10,
            chunk_bytes: 512,
            log_bytes,
            ..setup.tuning
        };
        let mut script = Script::with(Setup { tuning, ..setup });
        let shelf = Shelf::new(script.tasks().world.clone());
        script.read_the_whole_feed()?;
        script.archive_to(&shelf)?;
        let group = script.setup.topology.decision_groups()[0].clone();
        let mut holders = Vec::from_iter(group.members);
        let others = holders.split_off(group.members.quorums().majority());
        let copiers = holders.split_off(group.members.quorums().spare());
        Ok(Self { script, shelf, group: group.id, holders, copiers, others })
    }

    fn sell(&mut self, count: usize) -> Result<()> {
        let sale = || vec![ops::add("gala", "sold", 1, None, None)];
        (0..count).try_for_each(|_| self.script.commit(self.holders[0], sale()))
    }

    fn crash(&mut self, nodes: fn(&Self) -> &[NodeId]) {
        nodes(self).to_vec().into_iter().for_each(|node| self.script.cluster.crash(node));
    }

    fn start(&mut self, nodes: fn(&Self) -> &[NodeId]) {
        nodes(self).to_vec().into_iter().for_each(|node| self.script.cluster.start(node));
    }

    fn replica(&mut self, node: NodeId) -> ReplicaStatus {
        self.script.cluster.replica(node, self.group).expect(LOST_TRACK)
    }

    /// With files of somebody else's.
    fn fill_disk(&mut self, node: NodeId, percent: u64) {
        const DISK_BYTES: u64 = 1 << 30;
        self.script.limit_disks(&[node], DISK_BYTES);
        let mut drive = self.script.cluster.host(node).drive.state();
        drive.foreign_bytes = drive.space().free_bytes - DISK_BYTES / 100 * (100 - percent);
    }

    /// The copiers miss more than the log keeps.
    fn leave_the_copiers_behind(&mut self) -> Result<()> {
        self.crash(|it| &it.copiers);
        self.sell(100)
    }

    /// They get a table, but none of the trail.
    fn let_them_copy(&mut self) -> Result<()> {
        self.script.hold(|_, it| it.contains("WantTrail") || it.contains("FetchLog"));
        let (group, by) = (self.group, self.script.now() + ms(20_000));
        for &node in &self.copiers {
            self.script.until(by, "it has copied a table", |script| {
                let replica = script.cluster.replica(node, group).expect(LOST_TRACK);
                replica.standing == Standing::Sound && replica.storage.snapshots_installed > 0
            })?;
        }
        Ok(())
    }

    /// The others are away, so each sale needs the copiers' word. Their new table then passes over those sales.
    fn sell_during_a_copy(&mut self) -> Result<()> {
        self.leave_the_copiers_behind()?;
        self.crash(|it| &it.others);
        self.script.hold(|_, it| it.contains("Want") || it.contains("FetchLog"));
        self.start(|it| &it.copiers);
        self.script.run_for(ms(2_000));
        self.sell(40)?;
        self.let_them_copy()
    }

    fn wipe_the_holders(&mut self) {
        self.crash(|it| &it.holders);
        for &node in &self.holders {
            self.script.cluster.swap_files(node, self.group, Directory::default());
        }
        self.start(|it| &it.holders);
    }

    /// The trail is fetched only once every log that could be cut has been.
    fn lose_the_holders_disks(&mut self) -> Result<()> {
        self.wipe_the_holders();
        self.start(|it| &it.others);
        self.script.run_for(ms(5_000));
        self.script.lose_held();
        self.script.finish()
    }

    fn check_the_readers(mut self) -> Result<()> {
        let feed = self.script.read_the_whole_feed().map_err(|it| format!("{it:#}"));
        let chains = self.script.finish_archive(&self.shelf)?;
        ensure!(
            feed.is_ok() && chains == 1,
            "the archive has {chains} chains, and the feed {feed:?}"
        );
        check_trails(&mut self.script, self.group)
    }
}

fn sales_during_a_copy_outlast_the_holders_disks(size: usize) -> Result<()> {
    let mut story = Story::new(size)?;
    story.sell_during_a_copy()?;
    story.sell(100)?;
    story.lose_the_holders_disks()?;
    story.check_the_readers()
}

#[test]
fn sales_that_a_copier_acknowledged_outlast_one_disk_of_three() -> Result<()> {
    sales_during_a_copy_outlast_the_holders_disks(3)
}

#[test]
fn sales_that_a_copier_acknowledged_outlast_two_disks_of_five() -> Result<()> {
    sales_during_a_copy_outlast_the_holders_disks(5)
}

#[test]
fn sales_that_two_copiers_acknowledged_outlast_two_disks_of_six() -> Result<()> {
    sales_during_a_copy_outlast_the_holders_disks(6)
}

#[test]
fn sales_that_two_copiers_acknowledged_outlast_five_disks_of_twelve() -> Result<()> {
    sales_during_a_copy_outlast_the_holders_disks(12)
}

#[test]
fn a_copier_that_restarts_still_keeps_the_log_that_the_absent_member_needs() -> Result<()> {
    let mut story = Story::new(3)?;
    story.sell_during_a_copy()?;
    story.crash(|it| &it.copiers);
    story.start(|it| &it.copiers);
    story.sell(100)?;
    story.lose_the_holders_disks()?;
    story.check_the_readers()
}

/// The others have applied the sales, so those are secured. But they have them only in logs that a skip would drop.
fn sales_without_files_outlast_the_holders_disks(size: usize) -> Result<()> {
    let mut story = Story::new(size)?;
    story.leave_the_copiers_behind()?;
    story.others.iter().for_each(|&it| story.script.cluster.stall(it, &[Lane::Checkpoint]));
    story.sell(20)?;
    story.start(|it| &it.copiers);
    story.let_them_copy()?;
    story.crash(|it| &it.others);
    story.sell(100)?;
    story.crash(|it| &it.holders);
    story.start(|it| &it.others);
    story.script.run_for(ms(2_000));
    story.crash(|it| &it.others);
    story.others.iter().for_each(|&it| story.script.cluster.stall(it, &[]));
    story.lose_the_holders_disks()?;
    story.check_the_readers()
}

#[test]
fn sales_that_the_absent_member_had_applied_but_not_filed_outlast_one_disk_of_three() -> Result<()>
{
    sales_without_files_outlast_the_holders_disks(3)
}

#[test]
fn sales_that_the_absent_members_had_applied_but_not_filed_outlast_two_disks_of_six() -> Result<()>
{
    sales_without_files_outlast_the_holders_disks(6)
}

#[test]
fn an_archiver_waits_for_the_one_member_that_has_the_log() -> Result<()> {
    let mut story = Story::new(3)?;
    story.leave_the_copiers_behind()?;
    story.start(|it| &it.copiers);
    story.let_them_copy()?;
    story.wipe_the_holders();
    story.script.run_for(ms(5_000));
    story.script.cluster.pause(story.others[0]);
    story.script.lose_held();
    story.script.keep_archiving(&story.shelf);
    story.script.run_for(ms(20_000));
    story.script.cluster.resume(story.others[0], ms(0));
    story.script.run_for(ms(5_000));
    story.script.tasks().kill_all();
    story.script.finish()?;
    story.check_the_readers()
}

#[test]
fn the_log_is_cut_again_once_the_copier_has_fetched_what_it_passed_over() -> Result<()> {
    let mut story = Story::new(3)?;
    story.sell_during_a_copy()?;
    story.sell(100)?;
    let kept = story.replica(story.holders[0]).storage.log_memory_bytes;
    // Older files are written in this lane, and nothing waits for those.
    story.script.cluster.stall(story.copiers[0], &[Lane::Merge]);
    story.script.lose_held();
    story.script.run_for(ms(2_000));
    let left = story.replica(story.holders[0]).storage.log_memory_bytes;
    ensure!(left < kept / 3, "{left} bytes of {kept} are left");
    Ok(())
}

#[test]
fn sales_go_on_if_the_trail_can_never_be_fetched() -> Result<()> {
    let mut story = Story::with_log_of(3, 96 << 10)?;
    story.sell_during_a_copy()?;
    story.script.run_for(ms(10_000));
    story.sell(300)
}

#[test]
fn a_copier_whose_disk_is_full_holds_up_no_log() -> Result<()> {
    let mut story = Story::new(3)?;
    story.sell_during_a_copy()?;
    story.sell(100)?;
    let kept = story.replica(story.holders[0]).storage.log_memory_bytes;
    story.script.limit_disks(&story.copiers, 1 << 40);
    story.script.cluster.host(story.copiers[0]).drive.state().has_greedy_neighbour = true;
    story.script.run_for(ms(2_000));
    let left = story.replica(story.holders[0]).storage.log_memory_bytes;
    ensure!(left < kept / 3, "{left} bytes of {kept} are left");
    Ok(())
}

/// A copier that had let the logs be cut would not fetch those sales later either, for lack of room.
#[test]
fn a_copier_whose_disk_is_85_percent_full_outwaits_a_holder_that_is_slow_to_send() -> Result<()> {
    let mut story = Story::new(3)?;
    story.sell_during_a_copy()?;
    story.fill_disk(story.copiers[0], 85);
    story.script.run_for(ms(15_000));
    story.sell(100)?;
    story.lose_the_holders_disks()?;
    story.check_the_readers()
}

/// No sale is waiting for room in the log meanwhile, since nobody leads.
#[test]
fn a_copier_with_a_long_log_outwaits_a_holder_that_reboots() -> Result<()> {
    const LOG_BYTES: u64 = 24 << 10;
    let mut story = Story::with_log_of(3, LOG_BYTES as usize)?;
    story.sell_during_a_copy()?;
    let kept = story.replica(story.copiers[0]).storage.log_memory_bytes;
    ensure!(kept > LOG_BYTES / 2, "the log has only {kept} bytes");
    story.crash(|it| &it.holders);
    story.script.run_for(ms(15_000));
    story.start(|it| &it.holders);
    story.script.await_leader(story.group)?;
    story.script.run_for(ms(1_000));
    story.lose_the_holders_disks()?;
    story.check_the_readers()
}

#[test]
fn a_copier_holds_up_no_log_that_the_holders_full_disk_needs_cut() -> Result<()> {
    let mut story = Story::new(3)?;
    story.sell_during_a_copy()?;
    story.sell(100)?;
    story.script.run_for(ms(15_000));
    let kept = story.replica(story.copiers[0]).storage.log_memory_bytes;
    story.fill_disk(story.holders[0], 96);
    story.script.run_for(ms(2_000));
    let left = story.replica(story.copiers[0]).storage.log_memory_bytes;
    ensure!(left < kept / 3, "{left} bytes of {kept} are left");
    Ok(())
}

/// Its disk has room again long before the holder's is lost.
// Known issue: forgiven-copy-costs-the-feed
#[test]
#[should_panic(expected = "one lost disk has cost the readers sales: the archive has 2 chains")]
fn sales_that_a_copier_acknowledged_outlast_one_disk_though_its_own_was_92_percent_full() {
    let mut story = Story::new(3).unwrap();
    story.sell_during_a_copy().unwrap();
    story.fill_disk(story.copiers[0], 92);
    story.script.run_for(ms(2_000));
    story.sell(100).unwrap();
    story.script.cluster.host(story.copiers[0]).drive.state().foreign_bytes = 0;
    story.script.run_for(ms(15_000));
    story.lose_the_holders_disks().unwrap();
    story.check_the_readers().expect("one lost disk has cost the readers sales");
}
