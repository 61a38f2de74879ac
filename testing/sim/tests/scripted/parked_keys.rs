//! A transaction whose decision group is down holds up only those that depend on it.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{
    Basis, Condition, Outcome, Query, Read, ReadRequest, Scan, StoreKind, Transaction, kv, timer,
};
use ledgerline_protocol::Response;
use ledgerline_sim::{clients::ops, ms};

use crate::stale_pages::{cart, first_rows, first_timers, page};
use crate::{C0, C2, LOST_TRACK, Script};

fn row(name: &str) -> Result<Vec<Read>> {
    let after = Some(name.into());
    let rest = Query::Kv(kv::Query::Scan { partition: "block".into(), after, limit: 100 });
    let rest = rest.as_scan().context(LOST_TRACK)?.cloned();
    Ok(vec![ops::read(Scan { before: Some(format!("{name}~").into()), ..rest }.into())])
}

impl Script {
    fn leave_in_doubt(&mut self, ask: Ask) -> Result<()> {
        self.hold(|_, message| message.carries_a_finish());
        self.decide(C2, ask)?;
        self.close_the_group();
        self.lose_held();
        Ok(())
    }

    fn look_at_row(&mut self, name: &str) -> Result<Basis> {
        let reads = row(name)?;
        let ask = Ask::Read(ReadRequest { snapshot: None, reads: reads.clone() });
        match self.call(C0, ask, ms(500)) {
            Some(Response::Read(it)) => {
                Ok(Basis { snapshot: it.snapshot, reads, conditions_first: false })
            }
            other => bail!("a scan of row {name} got {other:?}"),
        }
    }
}

#[test]
fn a_scan_holds_no_key_and_waits_for_none_beyond_its_end() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let (id, basis) = (script.id_led_by(C2), Some(script.look_at_row("B")?));
    let sale = Transaction { id, ops: vec![ops::take("block", "B1", "ann")], basis };
    let sale = script.history.add(sale);
    script.leave_in_doubt(sale)?;
    for beyond in ["B~", "C1"] {
        ensure!(script.is_committed_in(C0, ops::take("block", beyond, "bob")), "{beyond} is held");
        ensure!(!script.is_committed_in(C0, ops::take("block", "B2", "bob")), "its row is free");
        script.look_at_row("A")?;
        ensure!(script.look_at_row("B").is_err(), "a scan misses the sale");
        script.change_the_leader_of_seats()?;
    }
    script.finish()
}

#[test]
fn a_page_waits_only_for_the_keys_that_it_depends_on() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let seats = ["1", "2", "3", "5", "6", "7"].map(|it| ops::take("block", it, "ann"));
    script.commit(C0, seats.into())?;
    let sale = script.led_by(C2, vec![ops::take("block", "4", "bob")]);
    script.leave_in_doubt(sale)?;
    for (reverse, limit) in [false, true].into_iter().flat_map(|it| [2, 3, 4].map(|n| (it, n))) {
        let scan = Scan { reverse, ..Scan::new(StoreKind::Kv, "block".into(), None, limit) };
        let reads = vec![ops::get("block", "1"), ops::read(scan.into()), ops::get("block", "7")];
        let told = script.call(C0, Ask::Read(ReadRequest { snapshot: None, reads }), ms(2_000));
        // A full page looks at one more row.
        let is_answered = matches!(told, Some(Response::Read(_)));
        ensure!(is_answered == (limit == 2), "{limit} rows, with reverse={reverse}, got {told:?}");
    }
    script.finish()
}

#[test]
fn a_page_of_timers_or_of_a_store_waits_only_for_the_keys_that_it_could_list() -> Result<()> {
    let of_block = |limit| {
        let (partition, failed, after) = (Some("block".into()), None, None);
        Query::Timers(timer::Scan { partition, failed, after, limit }.into())
    };
    for (in_doubt, is_timer) in
        [(cart("block", "4"), true), (ops::take("block", "4", "bob"), false)]
    {
        let mut script = Script::with_two_decision_groups();
        let stock =
            ["1", "2", "3", "5"].map(|it| [cart("block", it), ops::take("block", it, "ann")]);
        script.commit(C0, stock.concat())?;
        let sale = script.led_by(C2, vec![in_doubt]);
        script.leave_in_doubt(sale)?;
        for limit in [2, 4] {
            let queries =
                [(of_block(limit), true), (first_timers(limit), true), (first_rows(limit), false)];
            for (query, lists_timers) in queries {
                let told = page(&mut script, "seats", query.clone(), None);
                let must_wait = limit == 4 && lists_timers == is_timer;
                ensure!(told.is_err() == must_wait, "{query:?} got {told:?}");
            }
        }
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_credit_passes_a_debit_that_waits_for_a_parked_one() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let add = |delta| ops::add("gala", "takings", delta, Some(0), None);
    let credit = script.led_by(C2, vec![add(100)]);
    script.leave_in_doubt(credit)?;
    for _ in ["the leader that parked it", "one that adopted it"] {
        let refund = script.led_by(C0, vec![add(-100)]);
        let refund = script.send(C0, refund, ms(5_000));
        script.run_for(ms(100));
        ensure!(script.response(refund).is_none(), "{LOST_TRACK}");
        ensure!(script.is_committed_in(C0, add(100)), "the credit waits");
        script.run_for(ms(100));
        let outcome = script.response(refund);
        ensure!(matches!(outcome, Some(Response::Decided(Outcome::Committed(_)))), "{outcome:?}");
        script.change_the_leader_of_seats()?;
    }
    script.finish()
}

fn add(delta: i64) -> Vec<ledgerline_model::Op> {
    vec![ops::add("gala", "takings", delta, Some(0), None)]
}

fn is_committed(response: Option<&Response>) -> bool {
    matches!(response, Some(Response::Decided(Outcome::Committed(_))))
}

impl Script {
    fn begin_adding(&mut self, delta: i64, then_ms: u64) -> ledgerline_protocol::RequestId {
        let ask = self.led_by(C0, add(delta));
        let sent = self.send(C0, ask, ms(5_000));
        self.run_for(ms(then_ms));
        sent
    }
}

#[test]
fn a_debit_that_has_become_payable_passes_one_that_has_not() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let credit = script.led_by(C2, add(1_000));
    script.leave_in_doubt(credit)?;
    let [payout, refund, _] = [-900, -5, 5].map(|delta| script.begin_adding(delta, 100));
    ensure!(script.response(payout).is_none(), "{LOST_TRACK}");
    ensure!(is_committed(script.response(refund)), "the refund waits");
    script.finish()
}

#[test]
fn nobody_passes_a_debit_that_does_not_depend_on_the_parked_addition() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let credit = script.led_by(C2, add(1));
    script.leave_in_doubt(credit)?;
    script.begin_adding(1_000, 100);
    script.hold(|_, message| message.carries_a_finish());
    let [_, large, small] = [10, -1_010, -10].map(|delta| script.begin_adding(delta, 20));
    ensure!(script.response(small).is_none(), "a small order has passed the large one");
    script.release();
    script.run_for(ms(100));
    ensure!(is_committed(script.response(large)));
    script.finish()
}

#[test]
fn a_check_passes_those_that_wait_to_change_a_key_that_a_parked_sale_checks() -> Result<()> {
    let check = || ops::kv("block", "B1", kv::Change::Check, Some(Condition::Absent));
    for is_scanned in [false, true] {
        let mut script = Script::with_two_decision_groups();
        let basis = is_scanned.then(|| script.look_at_row("B")).transpose()?;
        let ops = [ops::take("block", "C1", "ann")].into_iter().chain((!is_scanned).then(check));
        let sale = Transaction { id: script.id_led_by(C2), ops: ops.collect(), basis };
        let sale = script.history.add(sale);
        script.leave_in_doubt(sale)?;
        for change in [ops::put("block", "B1", "closed"), ops::add("block", "B1", 1, None, None)] {
            let writer = script.led_by(C0, vec![change]);
            let writer = script.send(C0, writer, ms(5_000));
            script.run_for(ms(100));
            for _ in 0..2 {
                ensure!(script.is_committed_in(C0, check()), "the check waits");
            }
            ensure!(script.response(writer).is_none(), "the writer does not wait");
            script.run_for(ms(5_000));
            script.change_the_leader_of_seats()?;
        }
        script.finish()?;
    }
    Ok(())
}
