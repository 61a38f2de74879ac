//! Resolves that a gateway takes in one turn go to the leader together, and their ids are cancelled in bulk.

use anyhow::{Context, Result, ensure};
use ledgerline_archive::restore::Instant;
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, Reason, Rejection, TxnId};
use ledgerline_protocol::timing::PROMISE;
use ledgerline_protocol::{Request, RequestId, Response, TxnKey};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes};

use crate::{C0, LOST_TRACK, Script, Sent};

const DECISION: GroupId = GroupId(1);
const CANCELLED: Outcome = Outcome::Aborted { reason: Reason::Cancelled, op: None };
const IN_BULK: &str = "an id is cancelled in bulk";

fn of_sizes() -> impl Iterator<Item = Script> {
    let shape = |replicas| Shape { coordinators: replicas, replicas, ..Shape::default() };
    [3, 5, 12].into_iter().map(move |it| Script::with(Setup::steady(shape(it))))
}

fn is_an_entry(message: &Sent) -> bool {
    message.is_within(DECISION) && message.contains("MsgAppend,")
}

impl Script {
    fn resolve_together<const N: usize>(&mut self, via: NodeId, ids: [TxnId; N]) -> [RequestId; N] {
        self.cluster.pause(via);
        let calls = ids.map(|id| self.send(via, Ask::Resolve(id), ms(10_000)));
        self.run_for(ms(5));
        self.cluster.resume(via, ms(0));
        self.run_for(ms(20));
        calls
    }

    fn unsent_sales<const N: usize>(&mut self) -> ([Ask; N], [TxnId; N]) {
        let sale =
            |seat: usize| self.transaction(vec![ops::take("block", &seat.to_string(), "ann")]);
        let sales: [Ask; N] = std::array::from_fn(sale);
        (sales.clone(), sales.map(|it| it.id().expect("it is a commit")))
    }

    /// The decision leader, and another coordinator.
    fn leader_and_gateway(&mut self) -> Result<(NodeId, NodeId)> {
        let leader = self.await_leader(DECISION)?;
        Ok((leader, NodeId(u16::from(leader == C0))))
    }

    fn outcome_of_call(&self, call: RequestId) -> Option<Outcome> {
        self.response(call)?.outcome()
    }
}

/// Demands outcomes for the buyers of so many seconds of the peak, on machines that are 128 times too slow.
fn resolve_a_backlog(seconds: usize) {
    let ids = 80_000 * seconds / 128;
    let mut script = Script::slow(Shape::default());
    let mut unasked = Vec::from_iter((0..ids).map(|_| script.new_id(0)));
    let (mut gateways, mut decided) = ([const { Vec::new() }; 12], 0);
    let deadline = script.now() + PROMISE;
    while script.now() < deadline {
        for (node, calls) in (0..).map(NodeId).zip(&mut gateways) {
            calls.retain(|&(id, call)| {
                match script.response(call) {
                    Some(Response::Decided(_)) => decided += 1,
                    Some(_) => unasked.push(id),
                    None => return true,
                }
                false
            });
            for id in unasked.split_off(unasked.len().saturating_sub(40 - calls.len())) {
                calls.push((id, script.send(node, Ask::Resolve(id), PROMISE)));
            }
        }
        script.run_for(ms(10));
    }
    assert!(decided > ids / 4, "{LOST_TRACK}: only {decided} were decided");
    let left = ids - decided;
    assert!(left == 0, "{left} ids are still in doubt after five seconds of cancelling");
}

/// One by one, they would take eight seconds.
#[test]
fn the_ids_of_24_seconds_of_the_peak_are_resolved_in_time() {
    resolve_a_backlog(24);
}

#[test]
fn a_large_backlog_of_ids_is_resolved_in_time() {
    resolve_a_backlog(30);
}

#[test]
fn a_resolve_waits_only_behind_several_that_are_unanswered_and_not_for_long() -> Result<()> {
    for (are_several, within) in [(false, 40), (true, 170)] {
        let mut script = Script::with(Setup::steady(Shape::default()));
        let (_, gateway) = script.leader_and_gateway()?;
        let [first, second, last] = [(); 3].map(|()| script.new_id(0));
        script.hold(|_, message| message.contains("Resolve"));
        match are_several {
            true => _ = script.resolve_together(gateway, [first, second]),
            false => _ = script.resolve_together(gateway, [first]),
        }
        script.lose_held();
        let told = script.call(gateway, Ask::Resolve(last), ms(within)).and_then(|it| it.outcome());
        ensure!(told == Some(CANCELLED), "after {within} ms it has been told {told:?}");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn each_id_among_many_keeps_its_one_outcome() -> Result<()> {
    of_sizes().try_for_each(|mut script| {
        let (leader, gateway) = script.leader_and_gateway()?;
        let ([sold, voting, late, _], [a, b, c, d]) = script.unsent_sales();
        let sold = script.call(leader, sold, ms(1_000)).and_then(|it| it.outcome());
        ensure!(matches!(sold, Some(Outcome::Committed(_))), "{LOST_TRACK}");
        script.hold(|_, message| message.is_vote());
        let voting = script.send(leader, voting, ms(10_000));
        script.run_for(ms(20));
        let calls = script.resolve_together(gateway, [c, a, b, c, d, b]);
        script.release();
        let late = script.send(leader, late, ms(10_000));
        script.run_for(ms(1_000));
        probes::demand(IN_BULK)?;
        let told = calls.map(|it| script.outcome_of_call(it));
        let expected = [0, 1, 2, 3, 4, 5].map(|at| if at == 1 { sold } else { Some(CANCELLED) });
        ensure!(told == expected, "the resolves are told {told:?}");
        let told = [voting, late].map(|it| script.outcome_of_call(it));
        ensure!(told == [Some(CANCELLED); 2], "the commits are told {told:?}");
        script.finish()
    })
}

/// A commit comes while the records are on their way, and then the leader may lose them.
#[test]
fn nobody_hears_of_a_cancellation_before_it_is_replicated() -> Result<()> {
    let scenes =
        [false, true].into_iter().flat_map(|it| of_sizes().map(move |script| (it, script)));
    for (leader_dies, mut script) in scenes {
        let (leader, gateway) = script.leader_and_gateway()?;
        let ([sale, ..], ids) = script.unsent_sales::<3>();
        script.hold(|_, message| is_an_entry(message));
        let calls = script.resolve_together(gateway, ids);
        let sale = script.send(gateway, sale, ms(10_000));
        script.run_for(ms(20));
        probes::demand(IN_BULK)?;
        ensure!(calls.iter().all(|&it| script.response(it).is_none()), "somebody was told early");
        if leader_dies {
            script.restart(&[leader]);
            script.lose_held();
        } else {
            script.release();
        }
        script.run_for(PROMISE);
        let (told, sale) =
            (calls.map(|it| script.outcome_of_call(it)), script.outcome_of_call(sale));
        ensure!(sale.is_some() && told == [sale, Some(CANCELLED), Some(CANCELLED)], "{told:?}");
        ensure!(leader_dies || sale == Some(CANCELLED), "a later commit is told {sale:?}");
        script.finish()?;
    }
    Ok(())
}

/// Its record takes no effect. It is the last of its request, whose answer must go all the same.
#[test]
fn an_id_that_expires_on_its_way_to_the_log_is_not_called_cancelled() -> Result<()> {
    let mut script = Script::forgetful(4);
    script.run_for(ms(10_000));
    let (_, gateway) = script.leader_and_gateway()?;
    let old = script.new_id(-3_900);
    // The horizon passes the id in the log, but the leader cannot apply that yet.
    script.hold(|_, message| is_an_entry(message));
    script.run_for(ms(1_500));
    let new = script.new_id(0);
    let [new, old] = script.resolve_together(gateway, [new, old]);
    probes::demand(IN_BULK)?;
    script.release();
    script.run_for(ms(200));
    probes::demand("an id expires on its way to the log")?;
    ensure!(script.outcome_of_call(new) == Some(CANCELLED), "the new id has no answer");
    let told = script.response(old);
    ensure!(matches!(told, Some(Response::Rejected(Rejection::IdExpired))), "it is told {told:?}");
    script.finish()
}

#[test]
fn ids_that_were_cancelled_in_bulk_are_still_so_after_a_restore() -> Result<()> {
    let (mut script, shelf) = Script::with_a_shelf();
    let ((_, gateway), (_, ids)) = (script.leader_and_gateway()?, script.unsent_sales::<3>());
    script.resolve_together(gateway, ids);
    script.run_for(ms(500));
    probes::demand(IN_BULK)?;
    script.archive_to(&shelf)?;
    let mut new = script.restored_from(&shelf, Instant::Latest, 1)?;
    for id in ids {
        let txn = TxnKey { id, app: <_>::default() };
        let told = new.answer_to(Request::Lookup(txn))?;
        ensure!(told.outcome().context("it has no outcome")? == CANCELLED, "{told:?}");
    }
    Ok(())
}
