//! A store that has been taken over claims commits that a decision group does not have.

use std::{cell::Cell, rc::Rc};

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, status::Halt};
use ledgerline_node::Message;
use ledgerline_protocol::Message::{Coordinator, Shard};
use ledgerline_protocol::{Admin, Decision, Place, Receipt, ToCoordinator, ToShard, codec};
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, SEATS, Script};

const GROUP: GroupId = GroupId(1);

/// Commits this so often, and returns the receipt that came with the last.
fn receipt_for(
    script: &mut Script,
    leader: NodeId,
    op: ledgerline_model::Op,
    times: usize,
) -> Result<Receipt> {
    let last = Rc::new(Cell::new(None));
    let tap = last.clone();
    script.cluster.hold = Some(Box::new(move |(_, to), message| {
        if let Message::Protocol(Shard(ToShard::Finish(finish))) = message
            && let (Decision::Commit { place, .. }, true) = (finish.decision, to == leader)
        {
            tap.set(Some(Receipt { place, seal: finish.seal }));
        }
        false
    }));
    (0..times).try_for_each(|_| script.commit(C0, vec![op.clone()]))?;
    last.get().context(LOST_TRACK)
}

/// Every node of `orders` answers the roll call of each new leader with this lie, and with nothing else.
fn sells_despite(lie: fn(Receipt, Receipt) -> Receipt, has_orders: bool) -> Result<()> {
    let mut script = Script::new();
    let order = ops::doc("ann", "1", ledgerline_model::doc::Change::Delete, None);
    let own = if has_orders {
        receipt_for(&mut script, ORDERS[0], order, 1)?
    } else {
        Receipt::default()
    };
    let anothers = receipt_for(&mut script, SEATS[0], ops::put("block", "1", "ann"), 5)?;
    let (group, logged, receipt) = (GROUP, Place(5), lie(own, anothers));
    script.hold(|(from, _), message| ORDERS.contains(&from) && message.contains("Surveyed"));
    for claim in [
        ToCoordinator::SurveyedAlone { group, logged, receipt },
        ToCoordinator::Surveyed { group, logged, receipt },
    ] {
        let leader = script.await_leader(GROUP)?;
        script.cluster.crash(leader);
        script.cluster.start(leader);
        let bytes = codec::encode(&Message::Protocol(Coordinator(claim)));
        for _ in 0..300 {
            for link in ORDERS.into_iter().flat_map(|from| [C0, C1, C2].map(|to| (from, to))) {
                script.cluster.release(link, bytes.clone());
            }
            script.run_for(ms(10));
        }
        ensure!(script.cluster.leader(GROUP).is_some(), "the decision group serves nobody");
        script.commit(C0, vec![ops::put("block", "2", "bob")])?;
    }
    script.lose_held();
    script.finish()
}

#[test]
fn a_claim_without_the_groups_own_receipt_halts_nothing() -> Result<()> {
    sells_despite(|own, _| own, true).context("a true receipt for less")?;
    sells_despite(|own, _| Receipt { place: Place(5), ..own }, true).context("an altered one")?;
    sells_despite(|_, anothers| anothers, true).context("another shard's")?;
    sells_despite(|own, _| own, false).context("a shard for which nothing has been committed")
}

/// It has a new key, so the shards' receipts mean nothing to it.
#[test]
fn a_group_that_is_formed_anew_beside_its_old_shards_still_halts() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, vec![ops::put("block", "1", "ann")])?;
    script.cluster.has_lost_data = true;
    for node in [C0, C1, C2] {
        script.cluster.cut_power(node);
        script.cluster.swap_files(node, GROUP, Default::default());
    }
    for node in [C0, C1, C2] {
        script.cluster.start(node);
        script.cluster.admin(node, Admin::Bootstrap(GROUP));
    }
    script.until(script.now() + ms(5_000), "it has halted", |script| {
        let mut halt = |node| script.cluster.replica(node, GROUP)?.halt();
        [C0, C1, C2].into_iter().any(|node| matches!(halt(node), Some(Halt::Forgotten { .. })))
    })
}

// Known issue: silent-store-holds-up-rebooted-groups
#[test]
#[should_panic(expected = "expected a commit")]
fn a_store_that_keeps_silent_holds_up_no_other_after_the_coordinators_have_rebooted() {
    let mut script = Script::new();
    script.hold(|(from, _), message| ORDERS.contains(&from) && message.contains("Surveyed"));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(5_000));
    script.commit(C0, vec![ops::put("block", "1", "ann")]).unwrap();
}
