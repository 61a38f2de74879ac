//! Long transactions that fight over a few keys, on a shard that pauses them after every step.
//!
//! A waiter that nobody wakes is refused as `busy` in the end, and that is a legal answer, so the
//! history's checkers cannot see it. Here the load comes in bursts that are over long before any
//! deadline, so every `busy` is a lost wake-up, a leaked claim or a livelock.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{
    Basis, Condition, Op, Outcome, Query, Read, ReadRequest, Reason, Transaction, kv,
};
use ledgerline_protocol::{RequestId, Response, Tuning};
use ledgerline_sim::{Dice, Setup, Shape, clients::ops, ms, us};

use crate::{C0, C1, C2, SEATS, Script};

const BURSTS: u32 = 12;

struct Contest {
    script: Script,
    dice: Dice,
    keys: u32,
    /// How many of a hundred operations are additions.
    additions_percent: u32,
    /// Snapshots that have been read at, with what was read.
    bases: Vec<Basis>,
    calls: Vec<RequestId>,
}

impl Contest {
    fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let shape = Shape { decision_groups: 2, shards: [1, 0, 0], ..Shape::default() };
        let mut setup = Setup::steady(shape);
        setup.tuning = Tuning {
            slice_work: dice.scale(1, 4_000),
            turn_work: dice.scale(4_000, 100_000),
            replay_work: dice.pick(&[20_000, 200_000, setup.tuning.replay_work]),
            long_walk: dice.pick(&[0, 0, 2]),
            checkpoint_table_bytes: dice.scale(256, 8 << 10) as usize,
            block_bytes: 64,
            merge_runs: 2,
            ..setup.tuning
        };
        let (keys, additions_percent) = (dice.u32(2..=12), dice.pick(&[30, 80, 97]));
        let (bases, calls) = Default::default();
        Self { script: Script::with(setup), dice, keys, additions_percent, bases, calls }
    }

    fn key(&mut self) -> String {
        self.dice.u32(..self.keys).to_string()
    }

    fn op(&mut self) -> Op {
        let key = self.key();
        let when = self.dice.percent(3).then_some(Condition::Present);
        let change = if self.dice.percent(self.additions_percent) {
            let [min, max] = [-6, 6].map(|bound| self.dice.percent(15).then_some(bound));
            kv::Change::Add { delta: self.dice.i64(-3..=3), min, max }
        } else {
            self.dice.pick(&[kv::Change::Check, kv::Change::Delete])
        };
        ops::kv("block", &key, change, when)
    }

    fn read(&mut self) -> Read {
        let key = self.key();
        if self.dice.bool() {
            return ops::get("block", &key);
        }
        let (after, limit) = (self.dice.bool().then(|| key.into()), self.dice.u32(1..=6));
        ops::read(Query::Kv(kv::Query::Scan { partition: "block".into(), after, limit }))
    }

    fn recent_basis(&mut self) -> Option<Basis> {
        let age = self.dice.scale(1, 32) as usize;
        self.bases.iter().rev().take(age).next_back().cloned()
    }

    fn ask(&mut self) -> Ask {
        if self.dice.percent(40) {
            let snapshot = self.recent_basis().filter(|_| self.dice.bool()).map(|it| it.snapshot);
            let reads = (0..self.dice.u32(1..=3)).map(|_| self.read()).collect();
            return Ask::Read(ReadRequest { snapshot, reads });
        }
        let basis = self.recent_basis().filter(|_| self.dice.percent(25));
        let ops = (0..self.dice.scale(1, 12)).map(|_| self.op()).collect();
        let id = self.script.new_id(0);
        self.script.history.add(Transaction { id, ops, basis })
    }

    fn send_burst(&mut self) {
        for _ in 0..self.dice.u32(4..=40) {
            let (ask, via) = (self.ask(), self.dice.pick(&[C0, C1, C2]));
            self.calls.push(self.script.send(via, ask, ms(5_000)));
            let gap = self.dice.within(us(600));
            self.script.run_for(gap);
        }
    }

    /// Waits for every answer, and returns the first that blames load or a fault, if any does.
    fn collect_answers(&mut self) -> Result<Option<Response>> {
        let mut complaint = None;
        let deadline = self.script.now() + ms(6_000);
        for call in std::mem::take(&mut self.calls) {
            self.script.until(deadline, "it is answered", |it| it.response(call).is_some())?;
            match (&self.script.history.call(call).ask, self.script.response(call)) {
                (Ask::Read(request), Some(Response::Read(response))) => {
                    let reads = request.reads.clone();
                    self.bases.push(Basis::new(response.snapshot, reads));
                }
                (_, Some(Response::Decided(Outcome::Committed(_)))) => {}
                (_, Some(Response::Decided(Outcome::Aborted { reason, .. })))
                    if !matches!(reason, Reason::Busy | Reason::Unavailable) => {}
                (_, other) => complaint = complaint.or(other.cloned()),
            }
        }
        Ok(complaint)
    }
}

fn for_each_seed(seeds: u64, run: impl Fn(&mut Contest) -> Result<()>) -> Result<()> {
    (0..seeds).try_for_each(|seed| {
        let mut contest = Contest::new(seed);
        let result = run(&mut contest).and_then(|()| contest.script.finish());
        result.with_context(|| format!("with seed {seed}"))
    })
}

#[test]
fn nobody_is_left_waiting_when_a_burst_is_over() -> Result<()> {
    for_each_seed(256, |contest| {
        for _ in 0..BURSTS {
            contest.send_burst();
            if let Some(complaint) = contest.collect_answers()? {
                bail!("with nothing wrong, a client was told {complaint:?}");
            }
        }
        Ok(())
    })
}

#[test]
fn counters_read_right_when_leaders_fail_in_the_midst_of_bursts() -> Result<()> {
    for_each_seed(20, |contest| {
        let group = contest.script.group_of(SEATS[0]);
        for _ in 0..BURSTS / 2 {
            let leader = contest.script.await_leader(group)?;
            contest.send_burst();
            contest.script.cluster.crash(leader);
            contest.script.cluster.start(leader);
            contest.send_burst();
            contest.collect_answers()?;
        }
        Ok(())
    })
}

/// The writers never change the page, but one of them always holds a key beyond its end.
#[test]
fn a_scan_is_confirmed_though_others_keep_writing_beyond_its_page() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, ["a", "b"].map(|key| ops::put("block", key, "")).into())?;
    let scan = kv::Query::Scan { partition: "block".into(), after: None, limit: 1 };
    let reads = vec![ops::read(Query::Kv(scan))];
    let ask = Ask::Read(ReadRequest { snapshot: None, reads: reads.clone() });
    let Some(Response::Read(read)) = script.call(C0, ask, ms(1_000)) else { bail!("no answer") };
    let write_for = |script: &mut Script, writes: u32| {
        for number in 0..writes {
            let ask = script.transaction(vec![ops::put("block", &format!("z{number}"), "")]);
            script.send(C2, ask, ms(5_000));
            script.run_for(us(500));
        }
    };
    write_for(&mut script, 20);
    let (id, basis) = (script.new_id(0), Some(Basis::new(read.snapshot, reads)));
    let ask = script.history.add(Transaction { id, ops: vec![ops::put("other", "k", "")], basis });
    let call = script.send(C2, ask, ms(5_000));
    write_for(&mut script, 4_400);
    match script.response(call) {
        Some(Response::Decided(Outcome::Committed(_))) => script.finish(),
        other => bail!("expected a commit, not {other:?}"),
    }
}

/// A confirmed scan holds its partition to the end, and these overlap, so it is never free unless
/// they give way.
#[test]
fn a_buyer_beyond_the_page_gets_a_turn_among_overlapping_scans() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, ["a", "b"].map(|key| ops::put("block", key, "")).into())?;
    let scan = kv::Query::Scan { partition: "block".into(), after: None, limit: 1 };
    let reads = vec![ops::read(Query::Kv(scan))];
    let ask = Ask::Read(ReadRequest { snapshot: None, reads: reads.clone() });
    let Some(Response::Read(read)) = script.call(C0, ask, ms(1_000)) else { bail!("no answer") };
    let scan_for = |script: &mut Script, numbers: std::ops::Range<u32>| {
        let scans = numbers.map(|number| {
            let (id, basis) = (script.new_id(0), Some(Basis::new(read.snapshot, reads.clone())));
            let ops = vec![ops::put("other", &format!("k{number}"), "")];
            let ask = script.history.add(Transaction { id, ops, basis });
            let call = script.send(C2, ask, ms(5_000));
            script.run_for(us(250));
            call
        });
        scans.collect::<Vec<_>>()
    };
    scan_for(&mut script, 0..40);
    let ask = script.transaction(vec![ops::put("block", "z", "")]);
    let buyer = script.send(C2, ask, ms(5_000));
    let scans = scan_for(&mut script, 40..400);
    let is_committed = |script: &mut Script, call| {
        matches!(script.response(call), Some(Response::Decided(Outcome::Committed(_))))
    };
    ensure!(is_committed(&mut script, buyer), "the buyer is still waiting");
    script.run_for(ms(100));
    ensure!(scans.into_iter().all(|call| is_committed(&mut script, call)), "a scan was lost");
    script.finish()
}

/// The page's cursor first depends on `b`, and once that is deleted on `c`.
#[test]
fn a_scan_is_not_confirmed_while_the_last_row_behind_its_cursor_is_being_deleted() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, ["a", "b", "c"].map(|key| ops::put("block", key, "")).into())?;
    let scan = kv::Query::Scan { partition: "block".into(), after: None, limit: 1 };
    let reads = vec![ops::read(Query::Kv(scan))];
    let ask = Ask::Read(ReadRequest { snapshot: None, reads: reads.clone() });
    let Some(Response::Read(read)) = script.call(C0, ask, ms(1_000)) else { bail!("no answer") };
    let delete = |key| vec![ops::kv("block", key, kv::Change::Delete, None)];
    script.commit(C0, delete("b"))?;
    script.hold(|_, message| message.carries_a_finish());
    script.commit_unlogged(C0, delete("c"))?;

    let (id, basis) = (script.new_id(0), Some(Basis::new(read.snapshot, reads)));
    let ask = script.history.add(Transaction { id, ops: delete("a"), basis });
    let call = script.send(C2, ask, ms(5_000));
    script.run_for(ms(50));
    script.release();
    script.run_for(ms(50));
    match script.response(call) {
        Some(Response::Decided(Outcome::Aborted { reason: Reason::Conflict, .. })) => {
            script.finish()
        }
        other => bail!("expected a conflict, not {other:?}"),
    }
}
