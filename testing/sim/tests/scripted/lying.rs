//! A store that has been taken over claims commits that a decision group does not have.

use std::{cell::Cell, rc::Rc};

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, status::Halt};
use ledgerline_node::Message;
use ledgerline_protocol::Message::{Coordinator, Shard};
use ledgerline_protocol::{Admin, Decision, Place, Receipt, ToCoordinator, ToShard, codec};
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, SEATS, Script};

const GROUP: GroupId = GroupId(1);
const COORDINATORS: [NodeId; 3] = [C0, C1, C2];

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
    script.run_for(ms(300));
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
            for link in ORDERS.into_iter().flat_map(|from| COORDINATORS.map(|to| (from, to))) {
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

impl Script {
    /// Reboots the coordinators on other disks for the decision group, and returns their own.
    fn exchange(&mut self, disks: [Directory; 3]) -> [Directory; 3] {
        self.cluster.has_lost_data = true;
        COORDINATORS.into_iter().for_each(|node| self.cluster.cut_power(node));
        let mut disks = disks.into_iter();
        let own = COORDINATORS.map(|it| self.cluster.swap_files(it, GROUP, disks.next().unwrap()));
        COORDINATORS.into_iter().for_each(|node| self.cluster.start(node));
        own
    }

    fn tell_the_group(&mut self, word: fn(GroupId) -> Admin) {
        COORDINATORS.into_iter().for_each(|node| drop(self.cluster.admin(node, word(GROUP))));
    }

    fn await_halted_group(&mut self) -> Result<()> {
        self.until(self.now() + ms(5_000), "it has halted", |script| {
            let halt = |node| script.cluster.replica(node, GROUP)?.halt();
            COORDINATORS.into_iter().filter_map(halt).any(|it| matches!(it, Halt::Forgotten { .. }))
        })
    }
}

/// Each history has a key of its own, so neither can check the receipts of the other.
#[test]
fn a_group_that_is_formed_anew_halts_and_so_does_its_predecessor_if_that_comes_back() -> Result<()>
{
    for is_excused in [false, true] {
        let mut script = Script::new();
        script.commit(C0, vec![ops::put("block", "1", "ann")])?;
        let first = script.exchange(Default::default());
        script.tell_the_group(Admin::Bootstrap);
        script.await_halted_group()?;
        script.tell_the_group(Admin::Vouch);
        // The shard halts too, as soon as it is asked for anything.
        let seats = script.group_of(SEATS[0]);
        script.begin(C0, vec![ops::put("block", "2", "bob")]);
        script.run_for(ms(4_000));
        SEATS.into_iter().for_each(|node| drop(script.cluster.admin(node, Admin::Vouch(seats))));
        (0..3).try_for_each(|_| script.commit(C0, vec![ops::put("block", "3", "cy")]))?;

        script.hold(|(from, _), message| SEATS.contains(&from) && message.contains("Surveyed"));
        script.exchange(first);
        script.run_for(ms(2_000));
        if is_excused {
            script.tell_the_group(Admin::VouchRebooted);
            script.commit(C0, vec![ops::open("ann", false)])?;
        }
        script.release();
        script.await_halted_group()?;
    }
    Ok(())
}

/// Here the group is in use and has met the shard, so only the receipt can make it halt.
#[test]
fn a_true_receipt_for_more_than_there_is_halts_the_group() -> Result<()> {
    let mut script = Script::new();
    script.run_for(ms(300));
    let copy = |node| script.cluster.host(node).drive.state().directory(GROUP).copy();
    let backup = COORDINATORS.map(copy);
    let receipt = receipt_for(&mut script, SEATS[0], ops::put("block", "1", "ann"), 1)?;
    script.hold(|(from, _), message| SEATS.contains(&from) && message.contains("Surveyed"));
    script.exchange(backup);
    for (logged, receipt) in [Default::default(), (receipt.place, receipt)] {
        let claim = ToCoordinator::Surveyed { group: GROUP, logged, receipt };
        script.run_for(ms(2_000));
        for to in COORDINATORS {
            let claim = Message::Protocol(Coordinator(claim.clone()));
            script.cluster.release((SEATS[0], to), codec::encode(&claim));
        }
        if logged == Place::default() {
            script.run_for(ms(300));
            let leader = script.await_leader(GROUP)?;
            script.cluster.admin(leader, Admin::Drain);
        }
    }
    script.await_halted_group()
}

// Known issue: silent-store-holds-up-rebooted-groups
#[test]
#[should_panic(expected = "expected a commit")]
fn a_store_that_keeps_silent_holds_up_no_other_after_the_coordinators_have_rebooted() {
    let mut script = Script::new();
    script.hold(|(from, _), message| ORDERS.contains(&from) && message.contains("Surveyed"));
    COORDINATORS.into_iter().for_each(|node| script.cluster.cut_power(node));
    COORDINATORS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(5_000));
    script.commit(C0, vec![ops::put("block", "1", "ann")]).unwrap();
}
