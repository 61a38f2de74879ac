//! Requests that must not wait for ever, or be worked on for nobody.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{
    Condition, GroupId, Json, NodeId, Op, Outcome, Query, ReadRequest, doc, kv, ledger,
};
use ledgerline_protocol::{RequestId, Response};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes, us};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, SEATS, Script};

impl Script {
    /// Each counter's buyers use a decision group of their own. The shard hears how they end in turn,
    /// so one of the counters is always held.
    fn keep_both_busy(&mut self, rounds: usize) {
        for (leader, _) in COUNTERS.into_iter().cycle().take(rounds) {
            let (its, others) = std::mem::take(&mut self.cluster.held)
                .into_iter()
                .partition(|((from, _), _)| *from == leader);
            self.cluster.held = others;
            Vec::into_iter(its).for_each(|(link, bytes)| self.cluster.release(link, bytes));
            self.run_for(ms(2));
            self.buy_from_both();
        }
    }

    fn buy_from_both(&mut self) {
        for (leader, key) in COUNTERS {
            let ask = self.led_by(leader, vec![ops::add("gala", key, 1, None, None)]);
            self.send(leader, ask, ms(5_000));
        }
        self.run_for(ms(20));
    }
}

const COUNTERS: [(NodeId, &str); 2] = [(C0, "a"), (C2, "b")];

fn check(key: &str) -> Op {
    ops::kv("gala", key, kv::Change::Check, Some(Condition::Present))
}

fn busy() -> Result<Script> {
    let mut script = Script::with_two_decision_groups();
    script.commit(C0, Vec::from(COUNTERS.map(|(_, key)| ops::add("gala", key, 1, None, None))))?;
    script.hold(|_, message| message.is_finish());
    script.buy_from_both();
    Ok(script)
}

#[test]
fn a_transaction_gets_two_keys_that_are_never_free_at_once() -> Result<()> {
    let mut script = busy()?;
    let ask = script.led_by(C0, vec![check("a"), check("b")]);
    let call = script.send(C0, ask, ms(5_000));
    script.keep_both_busy(10);
    let response = script.response(call);
    ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
    script.release();
    script.finish()
}

/// Its second key is in doubt, which may last.
#[test]
fn one_that_has_only_moved_on_leaves_its_first_key_to_others() -> Result<()> {
    let mut script = busy()?;
    let ask = script.led_by(C0, vec![check("a"), check("b")]);
    script.send(C0, ask, ms(5_000));
    script.run_for(ms(5));
    script.keep_both_busy(1);
    let ask = script.led_by(C0, vec![ops::add("gala", "a", 1, None, None)]);
    let response = script.call(C0, ask, ms(100));
    ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
    script.release();
    script.finish()
}

#[test]
fn a_shard_keeps_a_read_for_as_long_as_its_gateway_asks_and_little_longer() -> Result<()> {
    let mut script = Script::new();
    script.hold(|_, message| message.is_finish());
    script.commit_unlogged(C2, vec![ops::put("block", "1", "")])?;
    let reads = vec![ops::get("block", "1")];
    script.send(C1, Ask::Read(ReadRequest { snapshot: None, reads }), ms(60_000));
    let after = |script: &mut Script, duration| {
        script.run_for(duration);
        script.shard_stats(SEATS[0]).map(|it| (it.reads, it.unanswered))
    };
    ensure!(after(&mut script, ms(5_000)) == Some((1, 1)), "{LOST_TRACK}");
    script.cluster.crash(C1);
    ensure!(after(&mut script, ms(2_000)) == Some((1, 0)), "the read is still there");
    script.release();
    script.finish()
}

/// Such waiters wake each other, and then find the busy key held again, so they keep changing queues.
#[test]
fn those_who_also_need_a_key_in_doubt_never_hold_up_a_busy_one() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    script.commit(C0, vec![ops::put("gala", "busy", "")])?;
    script.hold(|_, message| message.is_finish_of(GroupId(2)));
    let ask = script.led_by(C0, vec![ops::put("gala", "in doubt", "")]);
    script.decide(C0, ask)?;
    for round in 0..2_000 {
        let busy = ops::put("gala", "busy", "");
        if round % 50 == 0 {
            let ask = script.led_by(C2, vec![busy.clone(), ops::put("gala", "in doubt", "")]);
            script.send(C2, ask, ms(5_000));
        }
        let (began, ask) = (script.now(), script.led_by(C2, vec![busy]));
        script.decide(C2, ask)?;
        let took = script.now() - began;
        ensure!(took < ms(50), "a commit of the busy key alone took {took:?}");
    }
    script.release();
    script.finish()
}

/// Each balance could come back to what was read, and neither is ever free by itself.
#[test]
fn reads_of_two_balances_that_are_never_free_at_once_are_confirmed() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let open = ["a", "b", "to a", "to b"].map(|account| ops::open(account, true));
    script.commit(C0, open.into())?;
    let balance =
        |it: &str| ops::read(Query::Ledger(ledger::Query::Balance { account: it.into() }));
    let mut basis = script.basis(balance("a"))?;
    basis.reads.push(balance("b"));
    let churn = |script: &mut Script, rounds| {
        for (leader, account) in COUNTERS.into_iter().cycle().take(rounds) {
            let other = format!("to {account}");
            let there_and_back = [(account, &*other), (&*other, account)];
            let ops = there_and_back.map(|(from, to)| ops::transfer(from, to, 1, None));
            let ask = script.led_by(leader, ops.into());
            script.send(leader, ask, ms(5_000));
            script.run_for(us(200));
        }
    };
    churn(&mut script, 100);
    let ask = script.interactive(basis, ops::put("block", "1", ""));
    let call = script.send(C2, ask, ms(5_000));
    churn(&mut script, 500);
    let response = script.response(call);
    ensure!(matches!(response, Some(Response::Decided(Outcome::Committed(_)))), "{response:?}");
    script.finish()
}

const WIDE_KEYS: usize = 500;

fn write_seat(number: usize) -> Op {
    ops::put("gala", &format!("{:03}", number % WIDE_KEYS), "")
}

impl Script {
    /// A sale of another seat begins in each round. As in [`Self::keep_both_busy`], one is always held.
    fn keep_a_block_busy(&mut self, rounds: std::ops::Range<usize>) -> Vec<RequestId> {
        let mut calls = Vec::new();
        for round in rounds {
            let [leader, other] = [round, round + 1].map(|it| COUNTERS[it % 2].0);
            let ask = self.led_by(leader, vec![write_seat(round * 37)]);
            calls.push(self.send(leader, ask, ms(5_000)));
            self.run_for(ms(20));
            for (link, bytes) in
                Vec::from_iter(self.cluster.held.extract_if(.., |it| it.0.0 == other))
            {
                self.cluster.release(link, bytes);
            }
        }
        calls
    }

    fn is_told_committed(&self, call: RequestId) -> bool {
        matches!(self.response(call), Some(Response::Decided(Outcome::Committed(_))))
    }
}

#[test]
fn a_transaction_gets_five_hundred_keys_of_which_some_are_always_held() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    script.hold(|_, message| message.is_finish());
    let mut sales = script.keep_a_block_busy(0..4);
    let ask = script.led_by(C0, (0..WIDE_KEYS).map(write_seat).collect());
    let call = script.send(C0, ask, ms(5_000));
    sales.extend(script.keep_a_block_busy(4..30));
    ensure!(script.is_told_committed(call), "it was told {:?}", script.response(call));
    probes::demand("a branch on many busy keys gets the right of way")?;
    script.release();
    script.run_for(ms(100));
    ensure!(sales.into_iter().all(|it| script.is_told_committed(it)), "a sale was turned away");
    script.finish()
}

#[test]
fn one_that_also_needs_a_key_in_doubt_does_not_stop_the_sale_of_the_rest() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { decision_groups: 3, ..Shape::default() }));
    script.hold(|_, message| message.carries_a_finish());
    let ask = script.led_by(C1, vec![ops::put("gala", "in doubt", "")]);
    script.decide(C1, ask)?;
    script.run_for(ms(600));
    script.keep_a_block_busy(0..4);
    let all = (0..WIDE_KEYS).map(write_seat).chain([ops::put("gala", "in doubt", "")]);
    let ask = script.led_by(C0, all.collect());
    script.send(C0, ask, ms(5_000));
    for round in 4..30 {
        let sale = script.keep_a_block_busy(round..round + 1)[0];
        ensure!(script.is_told_committed(sale), "sale {round} has had to wait");
    }
    script.release();
    script.finish()
}

#[test]
fn a_key_in_doubt_that_it_does_not_need_does_not_starve_it() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { decision_groups: 3, ..Shape::default() }));
    script.hold(|_, message| message.carries_a_finish());
    let ask = script.led_by(C1, vec![ops::put("gala", "in doubt", "")]);
    script.decide(C1, ask)?;
    script.run_for(ms(600));
    script.keep_a_block_busy(0..4);
    let ask = script.led_by(C0, (0..WIDE_KEYS).map(write_seat).collect());
    let call = script.send(C0, ask, ms(5_000));
    script.keep_a_block_busy(4..30);
    ensure!(script.is_told_committed(call), "it was told {:?}", script.response(call));
    script.release();
    script.finish()
}

#[test]
fn one_that_was_blocked_twice_gives_up_its_seat_while_its_order_stays_held() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let order = ops::doc("ann", "1", doc::Change::Put(Json("1".into())), None);
    // The seat's holder is of one group, and the order's of the other.
    script.hold(|_, message| message.carries_a_finish());
    for (leader, op) in [(C0, write_seat(1)), (C2, order.clone())] {
        let ask = script.led_by(leader, vec![op]);
        script.decide(leader, ask)?;
    }
    script.run_for(ms(20));
    let finishes = script.lose_held();
    let is_a_commit = |it: &crate::Sent| it.carries_a_finish() && it.contains("Commit {");
    script.hold(move |(_, to), it| ORDERS.contains(&to) && (it.is_prepare() || is_a_commit(it)));
    let ask = script.led_by(C0, vec![write_seat(1), order]);
    let call = script.send(C0, ask, ms(5_000));
    script.run_for(ms(20));
    script.lose_held();
    script.hold(move |(_, to), it| ORDERS.contains(&to) && is_a_commit(it));
    for (link, bytes) in finishes.into_iter().filter(|it| it.0.1 == SEATS[0]) {
        script.cluster.release(link, bytes);
    }
    let holders =
        |it: &mut Script| it.shard_stats(SEATS[0]).context(LOST_TRACK).map(|it| it.holders);
    script.run_for(ms(100));
    ensure!(holders(&mut script)? == 1, "{LOST_TRACK}");
    script.run_for(ms(200));
    ensure!(holders(&mut script)? == 0, "it holds the seat while it waits for the order");
    probes::demand("an attempt gives up its keys, since the queue that it is in stands still")?;
    script.cluster.hold = None;
    script.run_for(ms(1_000));
    ensure!(script.is_told_committed(call), "it was told {:?}", script.response(call));
    script.finish()
}
