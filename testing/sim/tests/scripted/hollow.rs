//! Replicas that the log has left behind. No chunk of a table arrives until a script releases it, so
//! these hold for a table of any size.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{NodeId, Outcome, Reason};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script, forgetful};

const LEADER: NodeId = SEATS[0];
const OTHER: NodeId = SEATS[1];
const BEHIND: NodeId = SEATS[2];

impl Script {
    /// `BEHIND` comes back too late for the log, and perhaps just as another fails.
    pub fn left_behind(setup: Setup, down: Option<NodeId>) -> Result<Self> {
        let mut script = Self::with(setup);
        script.cluster.crash(BEHIND);
        script.sell("early", 3)?;
        down.into_iter().for_each(|node| script.cluster.crash(node));
        script.hold(|_, message| message.contains("Chunk"));
        script.cluster.start(BEHIND);
        script.sell("meanwhile", 3)?;
        script.expect(BEHIND, Standing::Copying).map(|()| script)
    }

    fn sell(&mut self, block: &str, seats: usize) -> Result<()> {
        for seat in 0..seats {
            self.commit(C0, vec![ops::take(block, &seat.to_string(), "ann")])?;
            self.run_for(ms(100));
        }
        Ok(())
    }

    fn expect(&mut self, node: NodeId, wanted: Standing) -> Result<()> {
        let standing = self.standing(node);
        ensure!(standing == Some(wanted), "node {node} is {standing:?}");
        Ok(())
    }
}

#[test]
fn a_majority_does_not_wait_for_a_copy_even_if_the_copier_restarts() -> Result<()> {
    let mut script = Script::left_behind(forgetful(60), Some(OTHER))?;
    script.cluster.crash(BEHIND);
    script.cluster.start(BEHIND);
    script.sell("later", 3)?;
    script.expect(BEHIND, Standing::Copying)?;
    script.release();
    script.run_for(ms(2_000));
    script.expect(BEHIND, Standing::Sound)?;
    script.finish()
}

/// Of the two that are left, one has the table and the other has the end of the log.
#[test]
fn a_hollow_replica_passes_on_what_only_a_dead_leader_shared_with_it() -> Result<()> {
    let mut script = Script::left_behind(forgetful(60), Some(OTHER))?;
    script.cluster.crash(LEADER);
    script.cluster.start(OTHER);
    script.sell("later", 3)?;
    script.expect(BEHIND, Standing::Copying)?;
    script.release();
    script.run_for(ms(3_000));
    script.expect(BEHIND, Standing::Sound)?;
    script.finish()
}

#[test]
fn one_lost_disk_is_never_the_only_one_with_a_table() -> Result<()> {
    let mut script = Script::left_behind(forgetful(60), Some(OTHER))?;
    // Not even a restart lets the leader forget what the other will need.
    script.cluster.crash(LEADER);
    script.cluster.start(LEADER);
    script.sell("later", 3)?;
    script.cluster.start(OTHER);
    script.run_for(ms(1_000));
    script.expect(OTHER, Standing::Sound)?;

    let seats = script.group_of(LEADER);
    script.cluster.crash(LEADER);
    script.cluster.swap_files(LEADER, seats, Directory::default());
    script.lose_held();
    script.finish()
}

/// The checkpoint that it copies is of its own term, so it may serve the moment that is installed.
#[test]
fn a_hollow_leader_serves_only_from_the_table_that_it_has_copied() -> Result<()> {
    let mut script = Script::left_behind(forgetful(60), Some(OTHER))?;
    // This stays in its feed, where a leader that went by its old state would find it again.
    script.hold(|_, it| it.contains("Chunk") || it.is_any_survey_answer());
    script.commit_unlogged(C0, vec![ops::add("stock", "1", 1, None, None)])?;
    script.run_for(ms(500));
    ensure!(script.kept() == Some(1), "{LOST_TRACK}");
    script.cluster.crash(LEADER);
    script.hold(|_, it| {
        it.contains("Want") || it.contains("TimeoutNow") || it.is_any_survey_answer()
    });
    script.cluster.start(OTHER);
    script.run_for(ms(2_000));
    script.hold(|_, it| it.contains("TimeoutNow"));
    script.run_for(ms(3_000));
    let seats = script.group_of(LEADER);
    ensure!(script.cluster.leader(seats) == Some(BEHIND), "{LOST_TRACK}");
    script.sell("later", 3)?;
    script.lose_held();
    script.finish()
}

/// Entries leave the leader's memory sooner than this follower can sync one.
#[test]
fn a_slow_follower_skips_once_and_then_keeps_up() -> Result<()> {
    let mut script = Script::forgetful(60);
    let decision = script.setup.topology.decision_groups()[0].id;
    script.cluster.crash(C1);
    script.sell("early", 3)?;
    script.cluster.host(C1).disk_delay = ms(100);
    script.cluster.start(C1);
    for _ in 0..500 {
        script.begin(C0, vec![ops::put("block", "1", "")]);
    }
    let replica = script.cluster.replica(C1, decision).context("it is down")?;
    let (standing, copies) = (replica.standing, replica.storage.snapshots_installed);
    ensure!(standing == Standing::Sound && copies == 1, "{standing:?} after {copies} copies");
    script.finish()
}

fn with_little_room() -> Setup {
    let mut setup = forgetful(60);
    setup.tuning.log_bytes = 8 << 10;
    setup
}

#[test]
fn when_a_copy_outlasts_the_log_new_work_is_refused_and_nothing_is_left_in_doubt() -> Result<()> {
    let mut script = Script::left_behind(with_little_room(), Some(OTHER))?;
    ensure!(script.sell("later", 100).is_err(), "the log has no bound");
    let ask = script.transaction(vec![ops::take("last", "1", "bob")]);
    let response = script.call(C0, ask, ms(1_000));
    let busy = Outcome::Aborted { reason: Reason::Busy, op: None };
    ensure!(matches!(response, Some(Response::Decided(it)) if it == busy), "{response:?}");
    script.release();
    script.run_for(ms(2_000));
    script.sell("afterwards", 3)?;
    script.finish()
}

// Known issue: writes-wait-for-copies-and-merges
#[test]
#[should_panic(expected = "reason: Busy")]
fn a_majority_goes_on_selling_however_long_one_of_it_copies() {
    let mut script = Script::left_behind(with_little_room(), Some(OTHER)).expect("a short copy");
    script.sell("later", 100).unwrap();
}

#[test]
fn a_copy_that_no_majority_needs_may_take_any_time() -> Result<()> {
    let mut script = Script::left_behind(with_little_room(), None)?;
    script.sell("later", 100)?;
    script.cluster.crash(OTHER);
    script.sell("last", 3)?;
    script.release();
    script.finish()
}

/// The two followers are a healthy majority. But one has no table, and the other cannot win an
/// election while the first still hears from the leader.
#[test]
fn a_leader_that_is_cut_off_leaves_by_way_of_a_hollow_follower() -> Result<()> {
    let mut script = Script::left_behind(forgetful(60), None)?;
    script.cut(&[LEADER], &[OTHER]);
    script.sell("unknown to the other", 80)?;
    script.cut(&[LEADER], &[C0, C1, C2]);
    script.sell("later", 3)?;
    script.expect(BEHIND, Standing::Copying)?;
    script.release();
    script.finish()
}

/// It could only hand the group back, and each election would hold up whatever the leader still does.
#[test]
fn a_hollow_follower_that_reaches_no_other_is_not_made_leader() -> Result<()> {
    let mut script = Script::left_behind(forgetful(60), Some(OTHER))?;
    let seats = script.group_of(LEADER);
    let term = |script: &mut Script| script.cluster.replica(LEADER, seats).map(|it| it.term);
    let before = term(&mut script);
    script.cut(&[LEADER], &[C0, C1, C2]);
    script.run_for(ms(5_000));
    ensure!(term(&mut script) == before, "there was an election");
    script.release();
    script.finish()
}
