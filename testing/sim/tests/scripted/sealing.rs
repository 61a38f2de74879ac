//! Nothing is promised on the word of a log's last write.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, layout::ClusterVersion};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::cluster::{Cluster, Doubt};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};
use ledgerline_storage::{Lane, PAGE_BYTES};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const DECISIONS: GroupId = GroupId(1);
const VERSIONS: [ClusterVersion; 2] = [ClusterVersion::OLDEST, ClusterVersion::NEWEST];

impl Script {
    fn with_c0_away(version: ClusterVersion) -> Self {
        let mut script = Self::with(Setup::steady(Shape::default()).with_first_version(version));
        script.run_for(ms(500));
        script.cluster.cut_power(C0);
        script.run_for(ms(1_500));
        script
    }

    fn lose_the_last_write(&mut self, node: NodeId) {
        self.cluster.cut_power(node);
        self.cluster.host(node).doubt(DECISIONS, Doubt::Harmed);
        self.cluster.host(node).drive.state().directory(DECISIONS).erase_end_of_log();
    }

    /// Of those that have the sale, only `C1` returns.
    fn stands_without_the_last_write(&mut self, sale: &Ask) -> Result<()> {
        [C2, SEATS[0]].into_iter().for_each(|node| self.cluster.cut_power(node));
        self.lose_the_last_write(C1);
        self.cluster.host(C1).disk_delay = ms(0);
        [C0, C1].into_iter().for_each(|node| self.cluster.start(node));
        self.run_for(ms(500));
        self.vouch_for_rebooted(&[C0, C1]);
        let response = self.call(C0, Ask::Resolve(sale.id().context(LOST_TRACK)?), ms(3_000));
        ensure!(
            matches!(response, Some(Response::Decided(Outcome::Committed(_)))),
            "it was acknowledged, and now it is {response:?}"
        );
        Ok(())
    }
}

#[test]
fn a_sale_outlasts_the_last_write_on_any_disk_and_before_the_upgrade_is_finished() -> Result<()> {
    // Only the slowest disk writes its frames twice.
    for (version, sync_ms) in VERSIONS.into_iter().flat_map(|it| [(it, 0), (it, 250), (it, 400)]) {
        let mut script = Script::with_c0_away(version);
        script.cluster.host(C1).disk_delay = ms(sync_ms);
        script.commit_unlogged(C2, vec![ops::take("block", "1", "ann")])?;
        let sale = script.transaction(vec![ops::take("block", "2", "bob")]);
        script.decide(C2, sale.clone())?;
        let stands = script.stands_without_the_last_write(&sale);
        stands.with_context(|| format!("at version {version}, with syncs of {sync_ms} ms"))?;
    }
    Ok(())
}

#[test]
fn a_start_seals_the_frame_that_it_finds() -> Result<()> {
    let mut script = Script::with_c0_away(ClusterVersion::NEWEST);
    script.cluster.host(C1).disk_delay = ms(30);
    let sale = script.transaction(vec![ops::take("block", "1", "Annabel")]);
    script.send(C2, sale.clone(), ms(5_000));
    script.until(script.now() + ms(1_000), "it has the sale", |it| {
        let log = it.cluster.host(C1).drive.state().directory(DECISIONS).files["log-0"].clone();
        log.content().bytes.array_windows().any(|text| text == b"Annabel")
    })?;
    script.restart(&[C1]);
    script.cluster.host(C1).disk_delay = ms(250);
    script.decide(C2, sale.clone())?;
    script.stands_without_the_last_write(&sale)
}

#[test]
fn a_vote_outlasts_the_last_write() -> Result<()> {
    let mut script = Script::new();
    script.run_for(ms(500));
    script.cluster.crash(C2);
    script.hold(|_, message| message.contains("MsgAppend,"));
    let mut winner = None;
    script.until(script.now() + ms(5_000), "one is elected", |it| {
        let status = |node| Some((node, it.cluster.replica(node, DECISIONS)?));
        winner = [C0, C1].into_iter().filter_map(status).find(|it| it.1.leader == Some(it.0));
        winner.is_some()
    })?;
    let (winner, status) = winner.context(LOST_TRACK)?;
    let voter = if winner == C0 { C1 } else { C0 };
    script.cluster.crash(winner);
    script.lose_the_last_write(voter);
    script.cluster.start(voter);
    let term = script.cluster.replica(voter, DECISIONS).context(LOST_TRACK)?.term;
    ensure!(term == status.term, "it voted in {:?}, and is back in {term:?}", status.term);
    Ok(())
}

#[test]
fn damage_to_a_frame_and_its_seal_needs_a_word_of_its_own() -> Result<()> {
    let mut script = Script::new();
    script.cluster.cut_power(C0);
    let note = crate::sick::noise(2 * PAGE_BYTES, 1);
    script.commit_unlogged(C2, vec![ops::take("block", "1", &note)])?;
    [C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
    let log = script.cluster.host(C1).drive.state().directory(DECISIONS).files["log-0"].clone();
    let start = log.content().bytes.windows(16).position(|it| it == &note.as_bytes()[..16]);
    log.content().bytes[start.context(LOST_TRACK)?.next_multiple_of(PAGE_BYTES)..].fill(0);
    script.cluster.start(C1);
    script.run_for(ms(500));
    let response = script.cluster.admin(C1, Admin::VouchRebooted(DECISIONS));
    ensure!(matches!(response, Some(Response::Rejected(_))), "it said {response:?}");
    ensure!(script.cluster.replica(C1, DECISIONS).is_some_and(|it| it.is_torn()), "{LOST_TRACK}");
    Ok(())
}

fn with_a_merge_held_back(node: NodeId) -> Result<Script> {
    let mut setup = Setup::steady(Shape::default());
    (setup.tuning.checkpoint_table_bytes, setup.tuning.merge_runs) = (4 << 10, 2);
    setup.tuning.segment_bytes = 4 << 20;
    let mut script = Script::with(setup);
    script.cluster.stall(node, &[Lane::Merge]);
    for seat in 0..40 {
        script.commit(C0, vec![ops::take("block", &seat.to_string(), &"sold".repeat(500))])?;
    }
    script.run_for(ms(1_000));
    Ok(script)
}

fn keeps_its_table_without_the_last_write(mut script: Script, node: NodeId) -> Result<()> {
    let (seats, mut files) = (script.group_of(node), script.seats_directory(node));
    files.erase_end_of_log();
    script.cluster.cut_power(node);
    script.cluster.stall(node, &[]);
    script.cluster.swap_files(node, seats, files);
    script.cluster.start(node);
    ensure!(script.storage(node)?.table_disk_bytes > 0, "the start found no table");
    script.finish()
}

#[test]
fn a_table_outlasts_the_last_write_at_the_moment_that_a_merges_inputs_go() -> Result<()> {
    let node = SEATS[1];
    let mut script = with_a_merge_held_back(node)?;
    let inputs = script.contents(node, "run-");
    script.cluster.stall(node, &[]);
    script.until(script.now() + ms(1_000), "a run is removed", |it| {
        !inputs.is_subset(&it.contents(node, "run-"))
    })?;
    keeps_its_table_without_the_last_write(script, node)
}

/// The last frame records a merge. The node is then restarted, and its log takes no write.
fn restarted_before_a_merges_seal(node: NodeId, stop: fn(&mut Cluster, NodeId)) -> Result<Script> {
    let mut script = with_a_merge_held_back(node)?;
    script.cluster.stall(node, &[Lane::Log]);
    script.run_for(ms(100));
    ensure!(script.storage(node)?.merges == 1, "{LOST_TRACK}");
    let logged = script.storage(node)?.log_bytes;
    script.cluster.host(node).disk_delay = ms(30);
    script.cluster.stall(node, &[]);
    script.until(script.now() + ms(1_000), "the seal is begun", |it| {
        it.storage(node).is_ok_and(|it| it.log_bytes > logged)
    })?;
    script.cluster.stall(node, &[Lane::Log]);
    stop(&mut script.cluster, node);
    script.cluster.start(node);
    script.cluster.stall(node, &[Lane::Log]);
    script.cluster.host(node).disk_delay = ms(0);
    script.run_for(ms(100));
    Ok(script)
}

#[test]
fn and_after_a_restart_between_the_merges_frame_and_its_seal() -> Result<()> {
    let script = restarted_before_a_merges_seal(SEATS[1], Cluster::crash)?;
    keeps_its_table_without_the_last_write(script, SEATS[1])
}

/// Without a witness, a start sets aside the runs that it would otherwise remove.
#[test]
fn and_after_a_reboot_there() -> Result<()> {
    let script = restarted_before_a_merges_seal(SEATS[1], Cluster::cut_power)?;
    keeps_its_table_without_the_last_write(script, SEATS[1])
}

#[test]
fn the_merges_inputs_go_once_the_start_has_sealed_that_frame() -> Result<()> {
    for stop in [Cluster::crash, Cluster::cut_power] {
        let node = SEATS[1];
        let mut script = restarted_before_a_merges_seal(node, stop)?;
        let before = script.contents(node, "run-");
        script.cluster.stall(node, &[Lane::Merge]);
        script.run_for(ms(1_000));
        ensure!(!before.is_subset(&script.contents(node, "run-")), "they are still there");
        script.cluster.stall(node, &[]);
        script.finish()?;
    }
    Ok(())
}
