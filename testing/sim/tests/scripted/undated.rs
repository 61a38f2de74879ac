//! A commit's date is true or absent, and a second that cannot be placed is refused.

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{NodeId, Outcome, ReadRequest, Timestamp, Topology};
use ledgerline_protocol::{DateQuestion, RequestId, Response};
use ledgerline_sim::cluster::platter::Inode;
use ledgerline_sim::{Dice, Setup, Shape, Sim, clients::ops, ms, unix_ms};

use crate::dates::{ask, check, commit, dates_of, timestamp_at};
use crate::{C0, C1, C2, SEATS, Script};

const HOUR_MS: i64 = 3_600_000;

fn is_refused(script: &mut Script, unix_s: u64) -> bool {
    matches!(ask(script, DateQuestion::TimestampAt(unix_s)), Some(Response::Rejected(_)))
}

fn send_sale(script: &mut Script, via: NodeId) -> (u64, RequestId) {
    let ask = script.transaction(vec![ops::put("block", &format!("seat {via}"), "")]);
    (unix_ms(script.now()) / 1_000, script.send(via, ask, ms(20_000)))
}

fn committed_at(script: &Script, call: RequestId) -> Result<Timestamp> {
    match script.response(call) {
        Some(Response::Decided(Outcome::Committed(at))) => Ok(*at),
        other => bail!("{other:?}"),
    }
}

/// The rounds differ in length, so that some end is the first mark of its sheet.
#[test]
fn commits_have_no_date_while_the_only_two_clocks_disagree() -> Result<()> {
    let (mut script, mut dated, mut undated) = (Script::forgetful(3_600), Vec::new(), Vec::new());
    script.cluster.host(C1).clocks.jump_ms = -HOUR_MS;
    for round in 0..40 {
        for _ in 0..=round % 2 {
            dated.push(commit(&mut script)?);
        }
        script.run_for(ms(1_000));
        script
            .hold(|(from, _), sent| from == C2 && (sent.is_reminder() || sent.contains("Detour")));
        script.run_for(ms(5_000));
        undated.push(commit(&mut script)?);
        script.lose_held();
        script.run_for(ms(1_500));
    }
    for (unix_s, at) in undated {
        let dates = dates_of(&mut script, vec![at])?;
        ensure!(dates == [None], "a commit of {unix_s} is dated {dates:?}");
        ensure!(is_refused(&mut script, unix_s) && is_refused(&mut script, unix_s - 2));
    }
    dated.chunks(1).try_for_each(|it| check(&mut script, it))?;
    script.finish()
}

#[test]
fn a_sale_at_the_end_of_a_pause_has_the_date_of_that_end() -> Result<()> {
    for unnoticed in [ms(0), ms(6_000)] {
        let mut script = Script::with_two_decision_groups();
        commit(&mut script)?;
        [C0, C1, C2].into_iter().for_each(|it| script.cluster.pause(it));
        script.run_for(ms(6_000));
        let sales = [C0, C1, C2].map(|via| send_sale(&mut script, via));
        script.hold(|_, sent| sent.is_reminder());
        [C0, C1, C2].into_iter().for_each(|it| script.cluster.resume(it, unnoticed));
        script.run_for(ms(100));
        script.release();
        script.run_for(ms(5_000));
        for (sent_s, call) in sales {
            let at = committed_at(&script, call)?;
            let date = dates_of(&mut script, vec![at])?[0];
            ensure!(date >= Some(sent_s), "sent in {sent_s}, and dated {date:?}");
            ensure!(timestamp_at(&mut script, sent_s - 2)? < at);
        }
        script.finish()?;
    }
    Ok(())
}

#[test]
fn so_has_a_sale_at_the_end_of_a_short_one() -> Result<()> {
    let mut script = Script::new();
    commit(&mut script)?;
    script.run_for(ms(200));
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.pause(it));
    script.run_for(ms(1_800));
    let sales = [C0, C1, C2].map(|via| send_sale(&mut script, via));
    script.hold(|_, sent| sent.is_reminder());
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.resume(it, ms(0)));
    script.run_for(ms(100));
    script.release();
    script.run_for(ms(5_000));
    for (sent_s, call) in sales {
        let at = committed_at(&script, call)?;
        let date = dates_of(&mut script, vec![at])?[0];
        ensure!(date >= Some(sent_s), "sent in {sent_s}, and dated {date:?}");
    }
    script.finish()
}

#[test]
fn a_leader_that_dies_with_its_marks_unlogged_backdates_nothing() -> Result<()> {
    let mut script = Script::new();
    commit(&mut script)?;
    script.hold(|(from, _), sent| {
        from == C0 && sent.is_within(Topology::CATALOG) && sent.contains("MsgAppend,")
    });
    script.run_for(ms(6_000));
    let (sent_s, call) = send_sale(&mut script, C2);
    script.run_for(ms(100));
    script.cluster.crash(C0);
    script.lose_held();
    script.run_for(ms(5_000));
    let at = committed_at(&script, call)?;
    let date = dates_of(&mut script, vec![at])?[0];
    ensure!(date >= Some(sent_s), "sent in {sent_s}, and dated {date:?}");
    script.finish()
}

#[test]
fn commits_have_no_date_while_the_calendar_is_ahead_of_the_clocks() -> Result<()> {
    let mut script = Script::new();
    for jump_ms in [HOUR_MS, 0] {
        [C0, C1, C2].into_iter().for_each(|it| script.cluster.host(it).clocks.jump_ms = jump_ms);
        script.run_for(ms(5_000));
    }
    let (_, at) = commit(&mut script)?;
    ensure!(dates_of(&mut script, vec![at])? == [None]);
    script.finish()
}

/// As after an upgrade from format 11, the first mark is a later term's first timestamp.
#[test]
fn a_second_before_the_first_mark_is_refused_if_commits_were() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_first_version(ClusterVersion::FIRST);
    let mut script = Script(Sim::new(setup, Dice::new(0)));
    script.hold(|_, sent| sent.is_reminder());
    script.run_for(ms(3_000));
    script.bootstrap()?;
    let (unix_s, at) = commit(&mut script)?;
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.crash(it));
    script.lose_held();
    script.run_for(ms(3_000));
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.start(it));
    script.run_for(ms(3_000));
    ensure!(dates_of(&mut script, vec![at])? == [None]);
    ensure!(is_refused(&mut script, unix_s));
    let later = commit(&mut script)?;
    check(&mut script, &[later])?;
    script.finish()
}

#[test]
fn half_of_the_clocks_are_enough() -> Result<()> {
    let shape = Shape { coordinators: 4, decision_groups: 2, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    let is_unheard = |node| node != C0 && node != C1;
    script.hold(move |(from, _), it| is_unheard(from) && it.is_reminder() || it.contains("Detour"));
    script.run_for(ms(10_000));
    let sale = commit(&mut script)?;
    check(&mut script, &[sale])?;
    script.lose_held();
    script.finish()
}

/// It leaves all judging to the checker, so that a planted mistake shows that to work.
#[test]
fn the_history_shows_no_wrong_date_while_the_clocks_go_unheard() -> Result<()> {
    let mut script = Script::new();
    commit(&mut script)?;
    script.hold(|_, sent| sent.is_reminder() || sent.contains("Detour"));
    (0..6).try_for_each(|_| commit(&mut script).map(drop))?;
    script.lose_held();
    script.finish()
}

/// The decision group shares those disks, so a read stands in for a sale.
#[test]
fn timestamps_have_no_date_while_the_catalogs_disks_are_nearly_full() -> Result<()> {
    let (mut script, filler) = (Script::new(), Inode::default());
    filler.content().bytes = vec![0; 97 << 20];
    commit(&mut script)?;
    let elsewhere = script.group_of(SEATS[0]);
    for node in [C0, C1, C2] {
        let drive = &script.cluster.host(node).drive;
        drive.state().directory(elsewhere).files.insert("filler".into(), filler.clone());
        script.limit_disks(&[node], 400 << 20);
        script.leave_free(node, 3 << 20);
    }
    script.run_for(ms(6_000));
    let read = Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "seat")] });
    let Some(Response::Read(read)) = script.call(C1, read, ms(5_000)) else { bail!("no read") };
    let dates = dates_of(&mut script, vec![read.snapshot])?;
    ensure!(dates == [None], "it is dated {dates:?}");
    Ok(())
}
