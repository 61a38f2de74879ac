//! The limits as they are in production, and rows that a snapshot cannot see.

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{
    Answer, Basis, Condition, Op, Outcome, Query, Read, ReadRequest, ReadResponse, Timestamp,
    Transaction, doc, kv, limits,
};
use ledgerline_protocol::Response;
use ledgerline_sim::{clients::ops, ms};
use serde_json::json;

use crate::{C0, Script};

impl Script {
    fn read_at(&mut self, snapshot: Option<Timestamp>, reads: &[Read]) -> Result<ReadResponse> {
        let ask = Ask::Read(ReadRequest { snapshot, reads: reads.into() });
        match self.call(C0, ask, ms(5_000)) {
            Some(Response::Read(response)) => Ok(response),
            other => bail!("expected a read, not {other:?}"),
        }
    }

    fn expect_abort(&mut self, ops: Vec<Op>, basis: Option<Basis>, expected: &str) -> Result<()> {
        let id = self.new_id(0);
        let ask = self.history.add(Transaction { id, ops, basis });
        match self.call(C0, ask, ms(5_000)) {
            Some(Response::Decided(Outcome::Aborted { reason, .. }))
                if reason.as_str() == expected =>
            {
                Ok(())
            }
            other => bail!("expected {expected}, not {other:?}"),
        }
    }

    /// A row that the scan returned has changed since `first` was read, and the client must be told.
    fn expect_change_noticed(&mut self, scan: Read, first: ReadResponse, write: Op) -> Result<()> {
        let (snapshot, reads) = (first.snapshot, vec![scan]);
        let again = self.read_at(Some(snapshot), &reads)?;
        self.expect_abort(vec![write], Some(Basis::new(snapshot, reads)), "conflict")?;
        ensure!(again.stale, "the change went unnoticed");
        ensure!(again.results == first.results, "one snapshot gave two answers");
        self.finish()
    }

    /// Their names would fill two pages, and sort before those of the seats.
    fn take_and_release_holds(&mut self) -> Result<()> {
        for change in [kv::Change::Put("held".into()), kv::Change::Delete] {
            let hold = |number| format!("hold-{number:0>500}");
            let all = (0..4_000).map(|it| ops::kv("block", &hold(it), change.clone(), None));
            self.commit(C0, all.collect())?;
        }
        Ok(())
    }
}

fn seat_map() -> Read {
    ops::read(Query::Kv(kv::Query::Scan { partition: "block".into(), after: None, limit: 100 }))
}

fn order(key: &str, change: doc::Change) -> Op {
    ops::doc("shop", key, change, None)
}

fn put_order(key: &str, state: &str, padding: usize) -> Op {
    order(key, doc::Change::Put(json!({"state": state, "padding": "x".repeat(padding)}).into()))
}

#[test]
fn a_seat_behind_many_released_holds_is_not_sold_twice() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, vec![ops::put("block", "seat-12", "free")])?;
    let first = script.read_at(None, &[seat_map()])?;
    script.take_and_release_holds()?;
    script.commit(C0, vec![ops::put("block", "seat-12", "bob")])?;
    script.expect_change_noticed(seat_map(), first, ops::put("block", "seat-12", "ann"))
}

#[test]
fn a_few_deleted_keys_push_no_row_off_a_full_page() -> Result<()> {
    let mut script = Script::new();
    let orders = (0..1_100).map(|number| put_order(&format!("order-{number:04}"), "open", 1_000));
    script.commit(C0, orders.collect())?;
    let (partition, limit) = ("shop".into(), limits::PAGE_ITEMS);
    let scan =
        ops::read(Query::Doc(doc::Query::Scan { partition, after: None, limit, filter: None }));
    let first = script.read_at(None, std::slice::from_ref(&scan))?;
    let [Answer::Documents(page)] = &first.results[..] else { bail!("{first:?}") };
    let Some(last) = page.next.clone() else { bail!("the page should end at its bytes") };

    let baskets = Vec::from_iter((0..25).map(|number| format!("basket-{number:0>100}")));
    script.commit(C0, baskets.iter().map(|key| put_order(key, "open", 0)).collect())?;
    script.commit(C0, baskets.iter().map(|key| order(key, doc::Change::Delete)).collect())?;
    script.commit(C0, vec![put_order(&last, "refunded", 1_000)])?;
    script.expect_change_noticed(scan, first, put_order(&last, "shipped", 1_000))
}

#[test]
fn deleted_keys_count_towards_no_limit_of_a_read() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, vec![ops::put("block", "seat-12", "free")])?;
    script.take_and_release_holds()?;
    script.read_at(None, &vec![seat_map(); 20])?;
    script.finish()
}

#[test]
fn a_long_read_that_has_gone_on_to_another_partition_holds_up_no_seat_map() -> Result<()> {
    let mut script = Script::new();
    script.take_and_release_holds()?;
    script.commit(C0, (0..4_000).map(|it| ops::put("gala", &it.to_string(), "free")).collect())?;
    let reads = [vec![ops::get("gala", "1")], vec![seat_map(); 999]].concat();
    let long = script.send(C0, Ask::Read(ReadRequest { snapshot: None, reads }), ms(60_000));
    script.run_for(ms(3));
    let all_seats = kv::Query::Scan { partition: "gala".into(), after: None, limit: 4_000 };
    script.read_at(None, &[ops::read(Query::Kv(all_seats))])?;
    ensure!(script.response(long).is_none(), "the seat map waited for the long read to end");
    script.finish()
}

/// Each takes over a quarter of a second to check, so the first has to give way.
#[test]
fn a_long_transaction_that_gives_way_to_another_is_not_told_busy() -> Result<()> {
    let mut script = Script::new();
    script.take_and_release_holds()?;
    let snapshot = script.read_at(None, &[seat_map()])?.snapshot;
    let calls = ["ann", "bob"].map(|buyer| {
        let (id, ops) = (script.new_id(0), vec![ops::put(buyer, "1", "")]);
        let basis = Some(Basis::new(snapshot, vec![seat_map(); 600]));
        let ask = script.history.add(Transaction { id, ops, basis });
        script.send(C0, ask, ms(5_000))
    });
    script.run_for(ms(5_000));
    for told in calls.map(|call| script.response(call)) {
        ensure!(matches!(told, Some(Response::Decided(Outcome::Committed(_)))), "{told:?}");
    }
    script.finish()
}

#[test]
fn conditions_that_examine_too_much_are_too_large_and_not_out_of_bounds() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, vec![put_order("1", "open", limits::VALUE_BYTES - 100)])?;
    let check = ops::doc("shop", "1", doc::Change::Check, Some(Condition::Present));
    script.commit(C0, vec![check.clone(); 63])?;
    script.expect_abort(vec![check; 65], None, "too_large")?;
    script.finish()
}

#[test]
fn small_patches_that_write_too_much_are_too_large_and_not_out_of_bounds() -> Result<()> {
    let mut script = Script::new();
    let keys = Vec::from_iter((0..33).map(|number| number.to_string()));
    for key in &keys {
        script.commit(C0, vec![put_order(key, "open", limits::VALUE_BYTES - 100)])?;
    }
    let patch = |key, fields: serde_json::Value| order(key, doc::Change::Patch(fields.into()));
    let patches = Vec::from_iter(keys.iter().map(|key| patch(key, json!({"state": "paid"}))));
    script.commit(C0, patches[..31].into())?;
    script.expect_abort(patches, None, "too_large")?;
    // To outgrow a document, on the other hand, is a fact about that document.
    script.expect_abort(
        vec![patch("0", json!({"note": "x".repeat(100)}))],
        None,
        "out_of_bounds",
    )?;
    script.finish()
}
