//! A page of a whole store is stale exactly if it would now be different.

use anyhow::{Result, bail, ensure};
use ledgerline_model::export::StoreScan;
use ledgerline_model::{
    Answer, NodeId, Op, Query, Read, ReadRequest, ReadResponse, Timestamp, timer,
};
use ledgerline_protocol::{ReadPlan, Request, RequestId, Response};
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, Script};

pub fn first_rows(limit: u32) -> Query {
    Query::Store(StoreScan { part: 0, parts: 1, after: None, limit }.into())
}

pub fn first_timers(limit: u32) -> Query {
    Query::Timers(timer::Scan { partition: None, failed: None, after: None, limit }.into())
}

pub fn cart(partition: &str, key: &str) -> Op {
    ops::set_timer(partition, key, 900_000, vec![ops::put(partition, key, "lapsed")], key)
}

fn scan(script: &mut Script, store: &str, snapshot: Option<Timestamp>) -> Result<ReadResponse> {
    page_through(script, C1, store, first_rows(2), snapshot)
}

pub fn page(
    script: &mut Script,
    store: &str,
    query: Query,
    snapshot: Option<Timestamp>,
) -> Result<ReadResponse> {
    page_through(script, C0, store, query, snapshot)
}

/// The history knows no such pages, so this goes past it.
fn page_through(
    script: &mut Script,
    gateway: NodeId,
    store: &str,
    query: Query,
    snapshot: Option<Timestamp>,
) -> Result<ReadResponse> {
    let request = ReadRequest { snapshot, reads: vec![Read { store: store.into(), query }] };
    let (plan, until) =
        (ReadPlan::new(&script.setup.topology, &request)?, script.now() + ms(6_000));
    script.cluster.submit(gateway, RequestId(1 << 40), Request::Read(plan), ms(5_000), ms(0));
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
fn a_page_ends_where_it_did_whatever_is_written_after_its_snapshot() -> Result<()> {
    let mut script = Script::new();
    let partitions = Vec::from_iter((0..6).map(|it| format!("p{it}")));
    let stock = partitions.iter().flat_map(|it| [cart(it, "cart"), ops::put(it, "a", "free")]);
    script.commit(C2, stock.collect())?;
    let snapshot = Some(scan(&mut script, "seats", None)?.snapshot);
    let pages = |script: &mut Script| -> Result<Vec<_>> {
        let queries = [3, 6, 7].into_iter().flat_map(|it| [first_rows(it), first_timers(it)]);
        queries.map(|it| Ok(page(script, "seats", it, snapshot)?.results)).collect()
    };
    let before = pages(&mut script)?;
    for first in (0..24_000).step_by(2_000) {
        let rows = (first..first + 2_000).map(|it| ops::put(&format!("{it:x}"), "k", ""));
        script.commit_unlogged(C2, rows.collect())?;
    }
    let after = pages(&mut script)?;
    ensure!(after == before, "{before:?} became {after:?}");
    script.finish()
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
