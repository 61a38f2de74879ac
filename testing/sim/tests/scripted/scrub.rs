//! Damage that nothing but the scrub or a start would meet.

use anyhow::{Result, ensure};
use ledgerline_model::NodeId;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::Doubt;
use ledgerline_sim::cluster::platter::{Directory, Edit};
use ledgerline_sim::ms;

use crate::last_copy::with_a_table;
use crate::room::{put, with_small_files};
use crate::{C0, LOST_TRACK, SEATS, Script};

impl Script {
    /// Changes the files under a node that may be running.
    pub fn harm(&mut self, node: NodeId, harm: impl FnOnce(&mut Directory)) {
        let (seats, host) = (self.group_of(node), self.cluster.host(node));
        host.doubt(seats, Doubt::Harmed);
        let mut drive = host.drive.state();
        harm(drive.directory(seats));
        drive.directory(seats).sync();
    }

    /// Until a whole pass has begun and ended.
    fn await_scrub(&mut self, node: NodeId) -> Result<()> {
        self.run_for(ms(30_000));
        let age_s = self.storage(node)?.scrub_age_s;
        ensure!(age_s < 28, "the last whole pass began {age_s} s ago");
        Ok(())
    }
}

/// All three replicas at once, so only their memory has the sale. It must outlive a restart.
fn survives_on_a_quiet_group(harm: fn(&mut Directory)) -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, vec![ops::take("block", "1", "the only copies")])?;
    script.commit(C0, vec![ops::take("block", "2", "a later frame")])?;
    script.run_for(ms(500));
    SEATS.into_iter().for_each(|node| script.harm(node, harm));
    SEATS.into_iter().try_for_each(|node| script.await_scrub(node))?;
    SEATS.into_iter().for_each(|node| script.cluster.cut_power(node));
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.commit(C0, vec![ops::take("block", "3", "ann")])?;
    script.finish()
}

#[test]
fn a_damaged_log_is_written_again() -> Result<()> {
    survives_on_a_quiet_group(|directory| {
        let mut log = directory.files["log-0"].content();
        let found = log.bytes.array_windows().position(|text| text == b"the only copies");
        log.flip_bit(found.expect(LOST_TRACK), 0);
    })
}

#[test]
fn a_log_that_is_deleted_under_its_replica_is_written_again() -> Result<()> {
    survives_on_a_quiet_group(|directory| {
        for name in directory.files.clone().into_keys().filter(|name| name.starts_with("log-")) {
            directory.edit(Edit { remove: Some(name), add: None });
        }
    })
}

/// One peer is away and the other has no table, so this log cannot be cut, and may be the last that is whole.
#[test]
fn a_long_log_is_written_again_a_file_at_a_time() -> Result<()> {
    let mut setup = with_small_files().setup.clone();
    setup.tuning.log_bytes = 1 << 20;
    let (mut script, [leader, hollow, away]) = (Script::with(setup), SEATS);
    (0..20).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.hold(|_, message| message.contains("Fetch {"));
    script.condemn(hollow);
    script.cluster.start(hollow);
    script.run_for(ms(2_000));
    script.cluster.crash(away);
    script.commit(C0, vec![ops::take("block", "1", "the oldest entry")])?;
    (0..50).try_for_each(|key| script.commit(C0, put(key, 1)))?;
    ensure!(script.storage(leader)?.log_memory_bytes > 300 << 10, "{LOST_TRACK}");

    let is_bad = |directory: &Directory, name: &String| {
        let has = |text: &[u8; 16]| text == b"The oldest entry";
        directory.files[name].content().bytes.array_windows().any(has)
    };
    script.harm(leader, |directory| {
        for (_, log) in directory.files.iter().filter(|(name, _)| name.starts_with("log-")) {
            let mut log = log.content();
            let found = log.bytes.array_windows().position(|it| it == b"the oldest entry");
            found.into_iter().for_each(|at| log.flip_bit(at, 5));
        }
    });
    let is_mended = |script: &mut Script| {
        let directory = script.seats_directory(leader);
        !directory.files.keys().any(|name| is_bad(&directory, name))
    };
    ensure!(!is_mended(&mut script), "{LOST_TRACK}");
    let deadline = script.now() + ms(200_000);
    while !is_mended(&mut script) {
        ensure!(script.now() < deadline, "the log is still damaged");
        script.run_for(ms(500));
    }
    let largest = script.contents(leader, "log-").iter().map(Vec::len).max();
    ensure!(largest < Some(100 << 10), "a file of the log has {largest:?} bytes");
    script.cluster.crash(leader);
    script.cluster.start(leader);
    ensure!(script.contents(leader, "damaged-").is_empty(), "its log was not whole");
    script.lose_held();
    script.finish()
}

#[test]
fn a_damaged_identity_is_written_again() -> Result<()> {
    survives_on_a_quiet_group(|directory| directory.files["identity"].content().flip_bit(5, 0))
}

#[test]
fn an_identity_that_is_deleted_under_its_replica_is_written_again() -> Result<()> {
    survives_on_a_quiet_group(|it| it.edit(Edit { remove: Some("identity".into()), add: None }))
}

fn is_found_in_a_run(harm: fn(&mut Directory, String)) -> Result<()> {
    let (mut script, node) = (with_a_table()?, SEATS[1]);
    script.harm(node, |directory| {
        let run = directory.files.keys().find(|name| name.starts_with("run-")).expect(LOST_TRACK);
        // The simulator expects a node to stop only for a file that it knows to be rotten.
        directory.files[run].content().spoil(|_| {});
        harm(directory, run.clone());
    });
    script.run_for(ms(20_000));
    let is_rebuilt =
        script.contents(node, "identity") != with_a_table()?.contents(node, "identity");
    ensure!(is_rebuilt, "the damage has gone unnoticed");
    script.finish()
}

#[test]
fn damage_beneath_the_page_cache_is_found() -> Result<()> {
    is_found_in_a_run(|directory, run| directory.files[&run].content().hidden_rot = Some(20))
}

#[test]
fn a_run_that_is_moved_from_under_its_replica_is_missed() -> Result<()> {
    is_found_in_a_run(|directory, run| {
        let add = Some(("elsewhere".into(), directory.files[&run].clone()));
        directory.edit(Edit { remove: Some(run), add });
    })
}

/// A pass over a large table takes a day, and until then the replica would sync into a file with no name.
#[test]
fn a_deleted_log_and_identity_are_written_again_without_waiting_for_their_turn() -> Result<()> {
    let mut setup = with_a_table()?.setup.clone();
    setup.tuning.chunk_bytes = 16;
    let mut script = Script::with(setup);
    (0..40).try_for_each(|key| script.commit(C0, put(key, 0)))?;
    script.commit(C0, vec![ops::take("block", "last", "the only copies")])?;
    // So that a pass over these runs has begun.
    script.run_for(ms(20_000));
    for node in SEATS {
        script.harm(node, |directory| {
            let names = directory.files.clone().into_keys();
            for name in names.filter(|it| it.starts_with("log-") || it == "identity") {
                directory.edit(Edit { remove: Some(name), add: None });
            }
        });
    }
    script.run_for(ms(3_000));
    SEATS.into_iter().for_each(|node| script.cluster.cut_power(node));
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.commit(C0, vec![ops::take("block", "next", "ann")])?;
    script.finish()
}
