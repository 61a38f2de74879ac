//! A decision leader dies with a commit's votes on their way, and its gateway with it.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, Reason, TxnId};
use ledgerline_node::Message;
use ledgerline_protocol::timing::PROMISE;
use ledgerline_protocol::{Response, ToCoordinator, TxnKey, codec};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);
const ABORTED: Outcome = Outcome::Aborted { reason: Reason::Unavailable, op: None };

fn of_sizes() -> impl Iterator<Item = Script> {
    let shape = |replicas| Shape { coordinators: replicas, replicas, ..Shape::default() };
    [3, 5, 12].into_iter().map(move |it| Script::with(Setup::steady(shape(it))))
}

impl Script {
    fn interrupted_sale(&mut self) -> Result<(Ask, TxnId)> {
        let leader = self.await_leader(DECISION)?;
        self.hold(|_, message| message.is_vote());
        let call = self.begin(leader, vec![ops::take("block", "1", "ann")]);
        self.run_for(ms(20));
        ensure!(!self.cluster.held.is_empty(), "{LOST_TRACK}");
        let sale = self.history.call(call).ask.clone();
        self.restart(&[leader]);
        self.lose_held();
        Ok((sale.clone(), sale.id().context(LOST_TRACK)?))
    }

    fn outcome_told(&mut self, ask: Ask) -> Option<Outcome> {
        match self.call(C0, ask, ms(1_000)) {
            Some(Response::Decided(outcome)) => Some(outcome),
            _ => None,
        }
    }

    fn a_store_names(&mut self, id: TxnId) {
        let store: NodeId = self.setup.topology.shards()[0].members[0];
        let names = ToCoordinator::Orphans(DECISION, vec![TxnKey { id, app: <_>::default() }]);
        self.cluster.release((store, C0), codec::encode(&Message::Protocol(names.into())));
        self.run_for(ms(100));
    }
}

#[test]
fn a_lookup_finds_the_outcome_of_a_commit_that_was_interrupted() -> Result<()> {
    of_sizes().try_for_each(|mut script| {
        let (sale, id) = script.interrupted_sale()?;
        script.run_for(PROMISE - ms(1_000));
        let told = [Ask::Lookup(id), sale].map(|ask| script.outcome_told(ask));
        ensure!(told == [Some(ABORTED); 2], "a lookup and a resend are told {told:?}");
        script.finish()
    })
}

#[test]
fn a_resend_that_comes_soon_still_commits() -> Result<()> {
    of_sizes().try_for_each(|mut script| {
        let (sale, id) = script.interrupted_sale()?;
        script.run_for(ms(1_500));
        let told = script.outcome_told(sale);
        ensure!(matches!(told, Some(Outcome::Committed(_))), "it is told {told:?}");
        script.run_for(PROMISE);
        ensure!(script.outcome_told(Ask::Lookup(id)) == told);
        script.finish()
    })
}

#[test]
fn a_store_cannot_abort_an_id_that_has_committed_or_is_under_way_or_is_new() -> Result<()> {
    let mut script = Script::new();
    let mut sale = |seat| script.transaction(vec![ops::take("block", seat, "ann")]);
    let (decided, under_way) = (sale("1"), sale("2"));
    let first = script.outcome_told(decided.clone());
    ensure!(matches!(first, Some(Outcome::Committed(_))), "{LOST_TRACK}");
    script.a_store_names(decided.id().context(LOST_TRACK)?);
    ensure!(script.outcome_told(decided) == first, "an outcome has changed");

    script.hold(|_, message| message.is_vote());
    script.send(C0, under_way.clone(), ms(5_000));
    script.run_for(ms(20));
    script.a_store_names(under_way.id().context(LOST_TRACK)?);
    script.release();

    script.run_for(ms(2_000));
    let new = script.transaction(vec![ops::take("block", "3", "ann")]);
    script.a_store_names(new.id().context(LOST_TRACK)?);
    let told = [under_way, new].map(|ask| script.outcome_told(ask));
    ensure!(told.iter().all(|it| matches!(it, Some(Outcome::Committed(_)))), "{told:?}");
    script.finish()
}
