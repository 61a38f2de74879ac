//! In a new cluster a hold needs no ledger, and still no one store can have a timer both fire and be cancelled.

use anyhow::{Result, ensure};
use ledgerline_archive::restore::Instant;
use ledgerline_model::{Answer, NodeId, Op, doc};
use ledgerline_sim::readers::{Shelf, restore};
use ledgerline_sim::{Dice, Setup, Shape, clients::ops, ms};

use crate::timers::{fire_with_a_false_vote, with_false_votes};
use crate::{C2, LOST_TRACK, Script};

/// As `init` places registrars, and as it once did.
fn both() -> [Setup; 2] {
    let upgraded = Setup::steady(Shape::default()).with_spares(12, 0);
    [upgraded.clone().with_usual_registrars(), upgraded]
}

fn order(state: &str) -> Op {
    let body = serde_json::json!({ "state": state });
    ops::doc("ann", "order", doc::Change::Put(body.into()), None)
}

impl Script {
    fn nodes_of_store(&self, store: &str) -> Vec<NodeId> {
        let topology = &self.cluster.topology;
        let shards = &topology.store_named(store).expect(LOST_TRACK).shards;
        shards.iter().flat_map(|&it| topology.group(it).members).collect()
    }

    fn while_frozen(&mut self, store: &str, act: impl Fn(&mut Self) -> Result<()>) -> Result<()> {
        let nodes = self.nodes_of_store(store);
        nodes.iter().for_each(|&node| self.cluster.pause(node));
        act(self)?;
        nodes.iter().for_each(|&node| self.cluster.resume(node, ms(0)));
        self.run_for(ms(3_000));
        Ok(())
    }

    fn hold_a_seat(&mut self, after_ms: u64, receipt: &str) -> Result<()> {
        let set = ops::set_timer("ann", "hold", after_ms, vec![order("lapsed")], receipt);
        self.commit(C2, vec![set, order("held")])
    }

    fn has_a_hold(&mut self) -> Result<bool> {
        Ok(self.read_one(ops::get_timer("ann", "hold"))? != Answer::Timer(None))
    }

    /// One name is set, lapses, is set again and is confirmed.
    fn hold_twice(&mut self) -> Result<()> {
        self.hold_a_seat(1_000, "first")?;
        self.run_for(ms(1_500));
        ensure!(!self.has_a_hold()?, "the hold has not lapsed");
        self.hold_a_seat(600_000, "second")?;
        self.commit(C2, vec![ops::cancel_timer("ann", "hold"), order("paid")])
    }

    /// The seats' shard votes for the payment, though it has fired the timer.
    fn cannot_pay_for_the_lapsed_cart(&mut self) -> Result<()> {
        let payment = vec![ops::cancel_timer("ann", "cart"), ops::transfer("bank", "ann", 1, None)];
        ensure!(with_false_votes(self, |it| _ = it.begin(C2, payment))? > 0, LOST_TRACK);
        self.ann_has_after(0, 100)
    }

    fn restored(&mut self, shape: Shape) -> Result<Self> {
        let shelf = Shelf::new(self.tasks().world.clone());
        let instant = Instant::At(self.archive_to(&shelf)?);
        Ok(Self(restore(self, &shelf, instant, shape, &mut Dice::new(1))?.0))
    }
}

#[test]
fn holds_are_set_and_lapse_and_are_confirmed_while_payments_is_frozen() -> Result<()> {
    let twelve = Shape { coordinators: 12, replicas: 12, shards: [2, 2, 2], ..Shape::default() };
    for shape in [Shape::default(), twelve] {
        let mut script = Script::with(Setup::steady(shape).with_usual_registrars());
        script.while_frozen("payments", Script::hold_twice)?;
        script.finish_with_timers()?;
    }
    Ok(())
}

#[test]
fn so_they_are_after_a_restore_to_other_shards() -> Result<()> {
    let mut old = Script::with(Setup::steady(Shape::default()).with_usual_registrars());
    old.hold_a_seat(600_000, "restored")?;
    let mut script = old.restored(Shape { shards: [2, 1, 3], ..Shape::default() })?;
    script.run_for(ms(3_000));
    script.while_frozen("payments", |script| {
        script.commit(C2, vec![ops::cancel_timer("ann", "hold")])?;
        script.hold_twice()
    })
}

/// This is the price: a cart that writes no order needs that store all the same.
#[test]
fn frozen_orders_only_delay_a_lapse_and_in_an_upgraded_cluster_not_even_that() -> Result<()> {
    for (setup, meanwhile) in both().into_iter().zip([70, 100]) {
        let mut script = Script::give_a_buyer(Script::with(setup))?;
        script.fill_cart(1_000)?;
        script.while_frozen("orders", |it| it.ann_has_after(5_000, meanwhile))?;
        script.ann_has_after(3_000, 100)?;
        script.finish_with_timers()?;
    }
    Ok(())
}

#[test]
fn a_liar_cannot_fire_a_cancelled_timer_though_its_name_is_used_again_or_its_registrar_is_split()
-> Result<()> {
    for (is_set_again, is_split) in [(false, false), (true, false), (false, true)] {
        let [setup, _] = both();
        let mut script = Script::give_a_buyer(Script::with(setup))?;
        let timer = script.fill_cart(1_000)?;
        script.pay_unnoticed()?;
        if is_set_again {
            script.fill_cart(600_000)?;
        }
        if is_split {
            let registrar = script.group_of(script.nodes_of_store("orders")[0]);
            script.replace(&[registrar])?;
        }
        script.run_for(ms(1_500));
        ensure!(!script.lose_held().is_empty(), LOST_TRACK);
        ensure!(fire_with_a_false_vote(&mut script, &timer)? > 0, LOST_TRACK);
        script.ann_has_after(0, if is_set_again { 40 } else { 70 })?;
        script.finish_with_timers()?;
    }
    Ok(())
}

/// The new file is from `init`, and so names another store than an upgraded cluster's rows are in.
#[test]
fn a_liar_cannot_have_a_lapsed_cart_paid_for_before_or_after_a_restore() -> Result<()> {
    for setup in both() {
        let mut old = Script::give_a_buyer(Script::with(setup))?;
        old.fill_cart(1_000)?;
        old.ann_has_after(2_000, 100)?;
        old.cannot_pay_for_the_lapsed_cart()?;
        let mut new = old.restored(Shape { shards: [1, 2, 2], ..Shape::default() })?;
        new.ann_has_after(5_000, 100)?;
        new.cannot_pay_for_the_lapsed_cart()?;
    }
    Ok(())
}
