//! The catalog's dates are right, never go back, and never change once they have been told.

use anyhow::{Result, bail, ensure};
use ledgerline_model::{Outcome, Timestamp};
use ledgerline_protocol::{DateQuestion, Request, RequestId, Response};
use ledgerline_sim::{clients::ops, ms, unix_ms};

use crate::{C0, C1, C2, Script};

const YEAR_MS: i64 = 365 * 24 * 3_600_000;

/// The history knows only commits and reads, so this goes past it.
pub fn ask(script: &mut Script, question: DateQuestion) -> Option<Response> {
    let (id, until) = (RequestId(1 << 40), script.now() + ms(6_000));
    script.cluster.submit(C1, id, Request::Date(question), ms(5_000), ms(0));
    script.cluster.run_until(until)?.1
}

pub fn timestamp_at(script: &mut Script, unix_s: u64) -> Result<Timestamp> {
    match ask(script, DateQuestion::TimestampAt(unix_s)) {
        Some(Response::Read(response)) => Ok(response.snapshot),
        other => bail!("{other:?}"),
    }
}

pub fn dates_of(script: &mut Script, stamps: Vec<Timestamp>) -> Result<Vec<Option<u64>>> {
    match ask(script, DateQuestion::DatesOf(stamps)) {
        Some(Response::Dates(dates)) => Ok(dates),
        other => bail!("{other:?}"),
    }
}

/// Commits in the middle of the next second, and returns that second.
pub fn commit(script: &mut Script) -> Result<(u64, Timestamp)> {
    let wait = ms(1_400 - unix_ms(script.now()) % 1_000);
    script.run_for(wait);
    let ask = script.transaction(vec![ops::put("block", "seat", "")]);
    match script.call(C1, ask, ms(5_000)) {
        Some(Response::Decided(Outcome::Committed(at))) => Ok((unix_ms(script.now()) / 1_000, at)),
        other => bail!("{other:?}"),
    }
}

pub fn check(script: &mut Script, commits: &[(u64, Timestamp)]) -> Result<()> {
    let dates = dates_of(script, commits.iter().map(|it| it.1).collect())?;
    ensure!(
        dates.iter().copied().eq(commits.iter().map(|it| Some(it.0))),
        "{dates:?} for {commits:?}"
    );
    for &(unix_s, at) in commits {
        let second = timestamp_at(script, unix_s)?..timestamp_at(script, unix_s + 1)?;
        ensure!(second.start < at && at < second.end, "{at} is not within {second:?}");
    }
    Ok(())
}

#[test]
fn each_commit_keeps_its_second_through_idle_times_checkpoints_and_new_leaders() -> Result<()> {
    let (mut script, mut commits) = (Script::forgetful(600), Vec::new());
    for number in 0..80 {
        commits.push(commit(&mut script)?);
        if number % 25 == 24 {
            check(&mut script, &commits)?;
            script.cluster.crash(C0);
            script.run_for(ms(3_000));
            script.cluster.start(C0);
            script.run_for(ms(3_000));
        }
    }
    check(&mut script, &commits)?;
    ensure!(timestamp_at(&mut script, 0)? < commits[0].1);
    ensure!(dates_of(&mut script, vec![Timestamp(1)])? == [None]);
    script.finish()
}

#[test]
fn the_dates_do_not_follow_the_wrong_clock_of_the_catalogs_leader() -> Result<()> {
    let (mut script, mut commits) = (Script::new(), Vec::new());
    for jump_ms in [0, YEAR_MS, -YEAR_MS, 0] {
        script.cluster.host(C0).clocks.jump_ms = jump_ms;
        commits.extend([commit(&mut script)?, commit(&mut script)?]);
    }
    check(&mut script, &commits)?;
    script.finish()
}

#[test]
fn the_date_stands_still_while_every_clock_is_behind_it() -> Result<()> {
    let mut script = Script::new();
    let (unix_s, first) = commit(&mut script)?;
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.host(it).clocks.jump_ms = -60_000);
    let (_, second) = commit(&mut script)?;
    ensure!(dates_of(&mut script, vec![first, second])? == [Some(unix_s); 2]);
    script.finish()
}

#[test]
fn a_date_that_has_not_passed_has_no_timestamp() -> Result<()> {
    let mut script = Script::new();
    let (unix_s, _) = commit(&mut script)?;
    let response = ask(&mut script, DateQuestion::TimestampAt(unix_s + 5));
    ensure!(matches!(response, Some(Response::Rejected(_))), "{response:?}");
    timestamp_at(&mut script, unix_s + 1)?;
    ensure!(unix_ms(script.now()) / 1_000 > unix_s, "the next second was not waited for");
    script.finish()
}

#[test]
fn the_first_commit_after_an_outage_has_the_date_of_its_end() -> Result<()> {
    let mut script = Script::new();
    let (before_s, _) = commit(&mut script)?;
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.crash(it));
    script.run_for(ms(20_000));
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.start(it));
    let ask = script.transaction(vec![ops::put("block", "seat", "")]);
    let Some(Response::Decided(Outcome::Committed(at))) = script.call(C1, ask, ms(5_000)) else {
        bail!("nothing commits")
    };
    ensure!(dates_of(&mut script, vec![at])?[0] >= Some(before_s + 20));
    script.finish()
}
