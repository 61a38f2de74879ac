//! A page of a whole store is stale exactly if it would now be different.

use anyhow::{Result, bail, ensure};
use ledgerline_model::export::StoreScan;
use ledgerline_model::{Answer, Query, Read, ReadRequest, ReadResponse, Timestamp};
use ledgerline_protocol::{ReadPlan, Request, RequestId, Response};
use ledgerline_sim::{clients::ops, ms};

use crate::{C1, C2, Script};

/// The history knows no such pages, so this goes past it.
fn scan(script: &mut Script, store: &str, snapshot: Option<Timestamp>) -> Result<ReadResponse> {
    let query = Query::Store(StoreScan { part: 0, parts: 1, after: None, limit: 2 }.into());
    let request = ReadRequest { snapshot, reads: vec![Read { store: store.into(), query }] };
    let (plan, until) =
        (ReadPlan::new(&script.setup.topology, &request)?, script.now() + ms(6_000));
    script.cluster.submit(C1, RequestId(1 << 40), Request::Read(plan), ms(5_000), ms(0));
    match script.cluster.run_until(until).and_then(|it| it.1).map(Response::decoded) {
        Some(Response::Read(response)) => Ok(response),
        other => bail!("{other:?}"),
    }
}

#[test]
fn a_write_within_the_page_makes_it_stale_even_before_the_shard_hears_its_outcome() -> Result<()> {
    for (key, is_within) in [("a", true), ("b", true), ("g", false)] {
        let mut script = Script::new();
        script.commit(C2, Vec::from(["b", "d", "f"].map(|it| ops::put("gala", it, "ann"))))?;
        let snapshot = Some(scan(&mut script, "seats", None)?.snapshot);
        script.hold(|_, sent| sent.carries_a_finish());
        script.commit_unlogged(C2, vec![ops::put("gala", key, "bob")])?;
        script.run_for(ms(20));
        script.lose_held();
        for _ in 0..2 {
            ensure!(scan(&mut script, "seats", snapshot)?.stale == is_within, "{key}");
        }
        script.finish()?;
    }
    Ok(())
}

#[test]
fn accounts_are_stale_only_while_a_balance_differs() -> Result<()> {
    let mut script = Script::new();
    script.commit(C2, vec![ops::open("ann", true), ops::open("gala", true)])?;
    let snapshot = Some(scan(&mut script, "payments", None)?.snapshot);
    for (from, to, differs) in [("ann", "gala", true), ("gala", "ann", false)] {
        script.commit(C2, vec![ops::transfer(from, to, 5, None)])?;
        ensure!(scan(&mut script, "payments", snapshot)?.stale == differs);
    }
    script.finish()
}

/// At an earlier snapshot it would also wait to learn whether it is stale, which hides the need for this wait.
#[test]
fn a_first_page_waits_for_a_commit_that_its_shard_has_yet_to_hear_of() -> Result<()> {
    let mut script = Script::new();
    script.commit(C2, vec![ops::put("gala", "a", "ann")])?;
    script.hold(|_, sent| sent.carries_a_finish());
    script.commit_unlogged(C2, vec![ops::put("gala", "b", "bob")])?;
    script.run_for(ms(20));
    script.lose_held();
    let results = scan(&mut script, "seats", None)?.results;
    ensure!(matches!(&results[..], [Answer::Rows(it)] if it.items.len() == 2), "{results:?}");
    script.finish()
}
