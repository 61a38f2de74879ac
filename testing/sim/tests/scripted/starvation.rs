//! Requests that must not wait for ever, or be worked on for nobody.

use anyhow::{Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{Condition, NodeId, Op, Outcome, ReadRequest, kv};
use ledgerline_protocol::Response;
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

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
    script.hold(|_, text| text.contains("Finish("));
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
    script.hold(|_, text| text.contains("Finish("));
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
