//! `conflict` is said only if a read would answer differently, and at once if that is certain.

use anyhow::{Result, bail, ensure};
use ledgerline_model::{Basis, NodeId, Op, Outcome, Query, Read, Reason, Transaction, kv, ledger};
use ledgerline_protocol::{RequestId, Response};
use ledgerline_sim::{clients::ops, ms, us};

use crate::{C0, C2, Script};

const CONFLICT: Outcome = Outcome::Aborted { reason: Reason::Conflict, op: None };

fn delete(key: &str) -> Op {
    ops::kv("block", key, kv::Change::Delete, None)
}

fn put(key: &str) -> Op {
    ops::put("block", key, "")
}

fn pay(amount: i64) -> Op {
    let (from, to) = if amount > 0 { ("bank", "ann") } else { ("ann", "bank") };
    ops::transfer(from, to, amount.abs(), None)
}

fn balance() -> Read {
    ops::read(Query::Ledger(ledger::Query::Balance { account: "ann".into() }))
}

pub fn scan(limit: u32) -> Read {
    ops::read(Query::Kv(kv::Query::Scan { partition: "block".into(), after: None, limit }))
}

/// The block has `a` and `b`, and Ann has 100.
fn read_at_first(read: Read) -> Result<(Script, Basis)> {
    let mut script = Script::with_two_decision_groups();
    let opening =
        vec![ops::open("bank", true), ops::open("ann", false), pay(100), put("a"), put("b")];
    script.commit(C0, opening)?;
    let basis = script.basis(read)?;
    Ok((script, basis))
}

/// Each in the decision group that the coordinator leads. The shards do not hear how those of `C0` end.
fn commit_each(script: &mut Script, commits: Vec<(NodeId, Op)>) -> Result<()> {
    script.hold(|(from, _), message| from == C0 && message.is_finish());
    for (leader, op) in commits {
        let ask = script.led_by(leader, vec![op]);
        script.decide(leader, ask)?;
        script.run_for(ms(15));
    }
    Ok(())
}

fn confirm(script: &mut Script, basis: Basis) -> RequestId {
    let id = script.id_led_by(C2);
    let ask = script.history.add(Transaction { id, ops: Vec::new(), basis: Some(basis) });
    let call = script.send(C2, ask, ms(5_000));
    script.run_for(ms(30));
    call
}

fn commits_once_the_shard_has_heard(mut script: Script, basis: Basis) -> Result<()> {
    let call = confirm(&mut script, basis);
    script.release();
    script.run_for(ms(100));
    match script.response(call) {
        Some(Response::Decided(Outcome::Committed(_))) => script.finish(),
        other => bail!("its read answers as it did, yet it got {other:?}"),
    }
}

#[test]
fn a_balance_that_an_unfinished_commit_has_changed_back_is_no_conflict() -> Result<()> {
    let (mut script, basis) = read_at_first(balance())?;
    commit_each(&mut script, vec![(C2, pay(5)), (C0, pay(-5))])?;
    commits_once_the_shard_has_heard(script, basis)
}

#[test]
fn nor_is_a_key_that_one_has_deleted_again() -> Result<()> {
    for read in [ops::get("block", "c"), scan(100)] {
        let (mut script, basis) = read_at_first(read)?;
        commit_each(&mut script, vec![(C2, put("c")), (C0, delete("c"))])?;
        commits_once_the_shard_has_heard(script, basis)?;
    }
    Ok(())
}

/// The page is `a`, with more to come, at every timestamp.
#[test]
fn nor_is_a_page_whose_shard_has_heard_of_two_commits_out_of_order() -> Result<()> {
    let (mut script, basis) = read_at_first(scan(1))?;
    commit_each(&mut script, vec![(C0, put("c")), (C2, delete("b"))])?;
    commits_once_the_shard_has_heard(script, basis)
}

/// The snapshot is a commit's timestamp, so no read has made the shard wait for that commit.
#[test]
fn nor_is_a_row_that_an_unfinished_commit_had_pushed_off_the_page_at_the_snapshot() -> Result<()> {
    let (mut script, basis) = read_at_first(scan(1))?;
    commit_each(&mut script, vec![(C0, put("0"))])?;
    let snapshot = script.basis(ops::get("elsewhere", "1"))?.snapshot;
    commit_each(&mut script, vec![(C2, put("a"))])?;
    commits_once_the_shard_has_heard(script, Basis { snapshot, ..basis })
}

#[test]
fn a_change_that_no_holder_can_undo_is_a_conflict_at_once() -> Result<()> {
    let count = || ops::add("block", "n", 1, None, None);
    let entries = ledger::Query::Entries { account: "ann".into(), after: None, limit: 100 };
    for (read, change, held) in [
        (balance(), pay(5), pay(-4)),
        (ops::read(Query::Ledger(entries)), pay(5), pay(-5)),
        (ops::get("block", "a"), put("a"), delete("a")),
        (ops::get("block", "n"), count(), count()),
        (scan(100), delete("b"), put("b")),
        (scan(100), put("d"), put("c")),
    ] {
        let (mut script, basis) = read_at_first(read.clone())?;
        commit_each(&mut script, vec![(C2, change), (C0, held)])?;
        let call = confirm(&mut script, basis);
        let response = script.response(call);
        ensure!(matches!(response, Some(Response::Decided(CONFLICT))), "{read:?}: {response:?}");
        script.release();
        script.finish()?;
    }
    Ok(())
}

/// There are always undecided payments both ways, which could bring the balance back.
#[test]
fn the_reader_of_a_balance_that_never_rests_gets_its_answer() -> Result<()> {
    let (mut script, basis) = read_at_first(balance())?;
    script.commit(C0, vec![pay(1)])?;
    let churn = |script: &mut Script, rounds| {
        for _ in 0..rounds {
            for (leader, amount) in [(C0, 2), (C2, -2)] {
                let ask = script.led_by(leader, vec![pay(amount)]);
                script.send(leader, ask, ms(5_000));
                script.run_for(us(200));
            }
        }
    };
    churn(&mut script, 50);
    let id = script.id_led_by(C2);
    let ask = script.history.add(Transaction { id, ops: Vec::new(), basis: Some(basis) });
    let call = script.send(C2, ask, ms(5_000));
    churn(&mut script, 250);
    let response = script.response(call);
    ensure!(matches!(response, Some(Response::Decided(CONFLICT))), "{response:?}");
    script.finish()
}
