//! The cluster has all that it needs to become whole, and waits for a person.

use ledgerline_model::layout::{Change, NewStore};
use ledgerline_model::{NodeId, StoreKind, status::Standing};
use ledgerline_protocol::Request;
use ledgerline_sim::healing::{is_whole_without, removal};
use ledgerline_sim::{PAYMENTS, Setup, Shape, ms};

use super::{COORDINATORS, SHARD};
use crate::{C0, LOST_TRACK, SEATS, Script};

impl Script {
    pub(super) fn order_a_ledger(&mut self) {
        let store = NewStore { name: PAYMENTS.into(), kind: StoreKind::Ledger, shards: 1 };
        let change = Change::AddStore(store, self.cluster.topology.spares().collect());
        self.cluster.ask(C0, Request::Reshape(change.into()));
    }

    pub(super) fn has_a_ledger(&mut self) -> bool {
        self.cluster.topology.store_named(PAYMENTS).is_some_and(|it| !it.is_forming)
    }

    /// A silent replica is replaced after three seconds.
    fn quick_to_heal(mut setup: Setup) -> Self {
        setup.tuning.replace_after = ms(3_000);
        Self::with(setup)
    }
}

/// The survivor has every sale, and refounds the shard as soon as it has an empty peer.
#[test]
fn a_shard_that_loses_two_nodes_at_once_is_healed() {
    let mut script = Script::quick_to_heal(Setup::steady(Shape::default()).with_spares(2, 0));
    script.sell_seat("1").unwrap();
    SEATS[1..].iter().for_each(|&node| script.cluster.crash(node));
    let is_healed = |it: &mut Script| is_whole_without(&it.cluster.topology, &SEATS[1..]).is_ok();
    let is_healed = script.comes_true_within(ms(30_000), is_healed);
    assert!(is_healed, "the shard stays down beside two idle spares");
}

#[test]
fn a_store_is_added_though_one_of_its_nodes_dies_before_it_has_formed() {
    let mut script = Script::quick_to_heal(Setup::steady(Shape::default()).with_room_to_grow(4));
    let spares = Vec::from_iter(script.cluster.topology.spares());
    spares.iter().for_each(|&node| script.cluster.pause(node));
    script.order_a_ledger();
    script.run_for(ms(200));
    let topology = script.cluster.topology.clone();
    let shard = topology.store_named(PAYMENTS).expect(LOST_TRACK).shards[0];
    script.cluster.crash(topology.group(shard).members[1]);
    spares.iter().for_each(|&node| script.cluster.resume(node, ms(0)));
    let is_open = script.comes_true_within(ms(30_000), Script::has_a_ledger);
    assert!(is_open, "the new store waits for its dead node beside an idle spare");
}

/// Its file lists it as a spare. Its peers and the new coordinators all know where it is.
#[test]
fn an_emptied_node_rejoins_though_every_coordinator_in_its_file_has_been_removed() {
    rejoins_with_the_first_file(&[]);
}

// Known issue: stale-file-never-rejoins
#[test]
#[should_panic(expected = "with the first cluster file it stays out")]
fn and_though_it_reaches_none_of_the_nodes_that_its_file_has_for_some_store() {
    rejoins_with_the_first_file(&crate::ORDERS);
}

fn rejoins_with_the_first_file(out_of_reach: &[NodeId]) {
    // The simulator cannot add coordinators. It begins with them, and the old file leaves them out.
    let setup = Setup::steady(Shape::default());
    let old_file = setup.clone().with_spares(1, 0).topology;
    let emptied = old_file.spares().next().expect("it has one");
    let mut script = Script::with(setup.with_spares(1, 3));
    script.sell_seat("1").unwrap();
    script.cluster.ask(C0, removal(&old_file, SEATS[1], false));
    script.wait(ms(20_000), |sim| is_whole_without(&sim.cluster.topology, &[SEATS[1]])).unwrap();
    COORDINATORS.into_iter().for_each(|node| script.remove_coordinator(node).unwrap());
    let are_gone =
        |it: &mut Script| !COORDINATORS.iter().any(|&old| it.cluster.topology.has_node(old));
    assert!(script.comes_true_within(ms(20_000), are_gone), "{LOST_TRACK}");

    script.cut(&[emptied], out_of_reach);
    let latest = script.cluster.topology.clone();
    let mut rejoins_with = |layout| {
        script.cluster.cut_power(emptied);
        script.cluster.swap_files(emptied, SHARD, Default::default());
        script.cluster.host(emptied).layout = Some(layout);
        script.cluster.start(emptied);
        script.comes_true_within(ms(20_000), |it| it.standing(emptied) == Some(Standing::Sound))
    };
    assert!(rejoins_with(latest), "{LOST_TRACK}");
    assert!(rejoins_with(old_file), "with the first cluster file it stays out");
}
