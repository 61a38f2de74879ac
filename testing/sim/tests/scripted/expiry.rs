//! Reads, snapshots and ids that have grown old.

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::cluster::Retention;
use ledgerline_model::{
    Basis, GroupId, Op, Outcome, Query, Read, ReadRequest, Reason, Rejection, Transaction, ledger,
};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Dice, Setup, Shape, Sim, ms};

use crate::{C0, C2, Script};

const CONFLICT: Outcome = Outcome::Aborted { reason: Reason::Conflict, op: None };

impl Script {
    pub fn basis(&mut self, read: Read) -> Result<Basis> {
        let ask = Ask::Read(ReadRequest { snapshot: None, reads: vec![read.clone()] });
        match self.call(C0, ask, ms(1_000)) {
            Some(Response::Read(it)) => Ok(Basis::new(it.snapshot, vec![read])),
            other => bail!("expected a read, not {other:?}"),
        }
    }

    pub fn interactive(&mut self, basis: Basis, op: Op) -> Ask {
        let id = self.new_id(0);
        self.history.add(Transaction { id, ops: vec![op], basis: Some(basis) })
    }
}

/// The seat is validated first, and in another store than the read.
#[test]
fn stale_reads_are_a_conflict_though_an_operation_fails_too() -> Result<()> {
    let mut script = Script::new();
    let basis =
        script.basis(ops::read(Query::Ledger(ledger::Query::Balance { account: "ann".into() })))?;
    script.commit(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)])?;
    let ask = script.interactive(basis, ops::take("block", "1", "bob"));
    let response = script.call(C0, ask, ms(1_000));
    ensure!(matches!(response, Some(Response::Decided(CONFLICT))), "{response:?}");
    script.finish()
}

#[test]
fn a_commit_on_an_expired_snapshot_is_rejected_for_good() -> Result<()> {
    let mut script = Script::forgetful(4);
    let basis = script.basis(ops::get("block", "1"))?;
    script.commit(C0, vec![ops::put("block", "2", "")])?;
    script.run_for(ms(5_000));
    let ask = script.interactive(basis, ops::take("block", "1", "bob"));
    for _ in 0..2 {
        let response = script.call(C0, ask.clone(), ms(1_000));
        let is_rejected = matches!(response, Some(Response::Rejected(Rejection::SnapshotExpired)));
        ensure!(is_rejected, "{response:?}");
    }
    let response = script.call(C0, Ask::Lookup(ask.id().expect("it is a commit")), ms(1_000));
    ensure!(matches!(response, Some(Response::Decided(CONFLICT))), "{response:?}");
    script.finish()
}

#[test]
fn a_read_at_an_expired_snapshot_does_not_wait_for_a_decision() -> Result<()> {
    let mut script = Script::forgetful(4);
    let Basis { snapshot, reads, .. } = script.basis(ops::get("block", "1"))?;
    script.commit(C0, vec![ops::put("block", "2", "")])?;
    script.run_for(ms(5_000));
    script.hold(|_, message| message.is_finish());
    script.begin(C0, vec![ops::take("block", "1", "bob")]);
    let ask = Ask::Read(ReadRequest { snapshot: Some(snapshot), reads });
    let response = script.call(C0, ask, ms(1_000));
    let is_rejected = matches!(response, Some(Response::Rejected(Rejection::SnapshotExpired)));
    ensure!(is_rejected, "{response:?}");
    script.release();
    script.finish()
}

/// It waits for a key in one store, after the other has answered.
#[test]
fn a_read_that_outlasts_the_snapshot_chosen_for_it_gets_another() -> Result<()> {
    let retention = Retention { versions_s: 1, ..Retention::default() };
    let shape = Shape { decision_groups: 2, retention, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    script.hold(|_, message| message.is_finish_of(GroupId(2)));
    let ask = script.led_by(C0, vec![ops::take("block", "1", "bob")]);
    script.decide(C0, ask)?;
    let balance = ops::read(Query::Ledger(ledger::Query::Balance { account: "ann".into() }));
    let reads = vec![ops::get("block", "1"), balance];
    let call = script.send(C0, Ask::Read(ReadRequest { snapshot: None, reads }), ms(10_000));
    script.run_for(ms(15));
    let ask = script.led_by(C2, vec![ops::put("block", "2", ""), ops::open("ann", false)]);
    script.decide(C2, ask)?;
    script.run_for(ms(2_000));
    script.release();
    script.run_for(ms(100));
    let response = script.response(call);
    ensure!(matches!(response, Some(Response::Read(_))), "{response:?}");
    script.finish()
}

const YEAR_MS: i64 = 365 * 24 * 3_600_000;

#[test]
fn a_cluster_formed_under_a_clock_far_ahead_works_once_that_is_put_right() -> Result<()> {
    let mut script = Script(Sim::new(Setup::steady(Shape::default()), Dice::new(0)));
    script.cluster.host(C2).clocks.jump_ms = YEAR_MS;
    script.bootstrap()?;
    script.run_for(ms(1_000));
    script.cluster.host(C2).clocks.jump_ms = 0;
    script.run_for(ms(100));
    script.commit(C0, vec![ops::put("block", "1", "")])?;
    // Nor does the mistake come back with the wrong clock.
    script.cluster.host(C2).clocks.jump_ms = YEAR_MS;
    script.run_for(ms(61_000));
    script.commit(C0, vec![ops::put("block", "2", "")])?;
    script.finish()
}

#[test]
fn a_clock_that_jumps_back_revives_no_id_whose_outcome_is_gone() -> Result<()> {
    let mut script = Script::forgetful(1);
    let ask = script.transaction(vec![ops::add("stock", "1", 1, None, None)]);
    script.call(C0, ask.clone(), ms(1_000));
    script.run_for(ms(10_000));
    script.cluster.host(C2).clocks.jump_ms = -60_000;
    script.run_for(ms(1_000));
    let response = script.call(C0, ask, ms(1_000));
    ensure!(matches!(response, Some(Response::Rejected(Rejection::IdExpired))), "{response:?}");
    script.finish()
}
