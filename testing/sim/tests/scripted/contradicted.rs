//! Some node outside a decision group knows that its disks are old, though no shard is ahead of its feeds.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::loss::Cause;
use ledgerline_model::{GroupId, NodeId, TxnId};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::{clients::ops, ms};

use crate::reshaping::restored_to_before_payments;
use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

const DECISION: GroupId = GroupId(1);

fn contradicted_leader(script: &mut Script) -> Result<NodeId> {
    let says_so = |&node: &NodeId| {
        let replica = script.cluster.replica(node, DECISION);
        replica.is_some_and(|it| it.is_contradicted() && !it.awaited_groups().is_empty())
    };
    [C0, C1, C2].into_iter().find(says_so).context("nobody says why it waits")
}

#[test]
fn a_later_layout_is_given_up_only_as_a_loss() -> Result<()> {
    for spares in [0, 3] {
        let (mut script, sale) = restored_to_before_payments(spares)?;
        script.cluster.topology.nodes().for_each(|node| script.cluster.start(node));
        script.run_for(ms(4_000));
        script.vouch_for_rebooted(&[C0, C1, C2]);
        script.denies_no_sale(sale)?;
        let leader = contradicted_leader(&mut script)?;
        script.cluster.admin(leader, Admin::Vouch(DECISION));
        script.commit(C0, vec![ops::take("block", "2", "bob")])?;
        script.reports_loss(DECISION, Cause::Contradicted)?;
    }
    Ok(())
}

/// `C1` runs on a copy of its disk while `C0` is away, and sells a seat with `C2`. Then `C0` meets its first machine.
/// These stores restart meanwhile, before any has logged the sale.
fn return_to_the_first_machine(restarted: &[NodeId]) -> Result<(Script, TxnId)> {
    return_with_stores_away(&[], restarted)
}

/// The same, though the first of these stores are down from before the vouch.
fn return_with_stores_away(away: &[NodeId], restarted: &[NodeId]) -> Result<(Script, TxnId)> {
    let mut script = Script::new();
    script.sell_seat("0")?;
    script.run_for(ms(1_000));
    away.iter().for_each(|&node| script.cluster.crash(node));
    [C0, C1].into_iter().for_each(|node| script.cluster.crash(node));
    let files = script.cluster.host(C1).drive.state().directory(DECISION).copy();
    let witness = script.cluster.host(C1).drive.state().witnesses[&DECISION].clone();
    script.cluster.cut_power(C1);
    script.cluster.start(C1);
    script.run_for(ms(1_000));
    script.vouch_for_rebooted(&[C1]);
    script.run_for(ms(3_000));
    if !away.is_empty() {
        // As the command does for a leader that waits for a shard.
        script.vouch_for_rebooted(&[C1, C2]);
        script.run_for(ms(1_000));
    }

    script.cut(&SEATS[..1], &SEATS[1..]);
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().context(LOST_TRACK)?;
    script.decide(C2, sale)?;
    [C1, C2, SEATS[0]].into_iter().for_each(|node| script.cluster.crash(node));
    script.restart(restarted);
    script.cluster.swap_files(C1, DECISION, files);
    script.cluster.host(C1).drive.state().witnesses.insert(DECISION, witness);
    [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
    Ok((script, id))
}

#[test]
fn a_machine_that_was_replaced_under_a_vouch_denies_no_sale() -> Result<()> {
    let (mut script, sale) = return_to_the_first_machine(&SEATS[1..])?;
    script.denies_no_sale(sale)?;
    for _ in 0..2 {
        let leader = contradicted_leader(&mut script)?;
        script.cluster.pause(if leader == C0 { C1 } else { C0 });
        script.run_for(ms(2_000));
        [C0, C1].into_iter().for_each(|node| script.cluster.resume(node, ms(0)));
        script.denies_no_sale(sale)?;
    }
    Ok(())
}

#[test]
fn nor_after_a_second_vouch_or_once_the_last_leader_is_back_on_an_empty_disk() -> Result<()> {
    for is_emptied in [false, true] {
        let (mut script, sale) = return_to_the_first_machine(&SEATS[1..])?;
        if is_emptied {
            script.cluster.swap_files(C2, DECISION, Default::default());
            script.cluster.start(C2);
        } else {
            script.cluster.cut_power(C0);
            script.cluster.start(C0);
        }
        script.run_for(ms(1_000));
        script.vouch_for_rebooted(&[C0]);
        script.run_for(ms(1_000));
        script.denies_no_sale(sale)?;
        contradicted_leader(&mut script)?;
    }
    Ok(())
}

#[test]
fn nor_if_every_store_stays_away() -> Result<()> {
    let (mut script, sale) = return_to_the_first_machine(&[])?;
    [SEATS, PAYMENTS, ORDERS].concat().into_iter().for_each(|node| script.cluster.crash(node));
    script.denies_no_sale(sale)?;
    let lookup = script.call(C0, Ask::Lookup(sale), ms(1_000));
    ensure!(!matches!(lookup, Some(Response::Undecided)), "it says that there is no outcome");
    Ok(())
}

/// Each has restarted, so it knows only what is in its log.
#[test]
fn nor_if_any_one_of_them_returns_later() -> Result<()> {
    for back in [PAYMENTS, ORDERS] {
        let (mut script, sale) = return_to_the_first_machine(&[])?;
        script.cluster.has_lost_data = true;
        script.run_for(ms(5));
        [SEATS, PAYMENTS, ORDERS].concat().into_iter().for_each(|node| script.cluster.crash(node));
        script.denies_no_sale(sale)?;
        back.into_iter().for_each(|node| script.cluster.start(node));
        script.denies_no_sale(sale)?;
        script.denies_no_sale(sale)?;
    }
    Ok(())
}

// Known issue: forgotten-witness-outlasts-a-vouch
#[test]
#[should_panic(expected = "it was told Some(Decided(Aborted")]
fn nor_if_the_only_one_to_return_has_been_away_since_before_the_vouch() {
    let (mut script, sale) = return_with_stores_away(&ORDERS, &[]).unwrap();
    [SEATS, PAYMENTS].concat().into_iter().for_each(|node| script.cluster.crash(node));
    ORDERS.into_iter().for_each(|node| script.cluster.start(node));
    script.denies_no_sale(sale).unwrap();
}

#[test]
fn nor_if_every_store_has_restarted_too() {
    let stores = [&SEATS[1..], &PAYMENTS, &ORDERS].concat();
    let (mut script, sale) = return_to_the_first_machine(&stores).unwrap();
    script.denies_no_sale(sale).unwrap();
}
