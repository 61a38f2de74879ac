//! Healing gives up neither a store's privacy nor a group's spread.

use std::sync::Arc;

use ledgerline_model::Topology;
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_protocol::Request;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, LOST_TRACK, PAYMENTS, SEATS, Script};

/// Each node has a host of its own, but the spare is on that of a node of seats.
#[test]
fn healing_gives_no_store_to_a_host_that_only_another_store_has_used() {
    let mut setup = Setup::steady(Shape::default()).with_spares(1, 0);
    let mut file = setup.topology.file().clone();
    for node in &mut file.nodes {
        (node.peer, node.api) = (format!("{}:1", node.name), format!("{}:2", node.name));
    }
    let (host, spare) = (&setup.topology.node(SEATS[0]).name, &mut file.spares[0]);
    (spare.peer, spare.api) = (format!("{host}:3"), format!("{host}:4"));
    setup.topology = Arc::new(Topology::new(file).unwrap());
    let mut script = Script::with(setup);
    let ledger = script.group_of(PAYMENTS[0]);
    script.cluster.crash(PAYMENTS[1]);
    script.run_for(ms(40_000));
    let topology = &script.cluster.topology;
    let mut hosts = topology.group(ledger).members.into_iter().map(|it| topology.host_of(it));
    let is_shared = hosts.any(|it| it == topology.host_of(SEATS[0]));
    assert!(!is_shared, "the ledger has been given to a host of seats");
}

#[test]
fn where_zones_may_be_unrecorded_a_replica_goes_back_to_its_first_host() {
    let setup = Setup::steady(Shape::default()).with_first_version(ClusterVersion::FIRST);
    let mut setup = setup.with_spares(1, 0);
    let mut file = setup.topology.file().clone();
    for node in file.nodes.iter_mut().chain(&mut file.spares) {
        (node.peer, node.api) = (format!("{}:1", node.name), format!("{}:2", node.name));
    }
    setup.topology = Arc::new(Topology::new(file).unwrap());
    setup.tuning.replace_after = ms(3_000);
    let mut script = Script::with(setup);
    for active in [ClusterVersion::FIRST, ClusterVersion::NEWEST] {
        let versions = Versions { required: ClusterVersion::NEWEST, active };
        script.cluster.ask(C0, Request::Reshape(Change::Upgrade(versions).into()));
        script.run_for(ms(500));
    }
    script.sell_seat("1").unwrap();
    script.cluster.crash(SEATS[1]);
    script.run_for(ms(10_000));
    assert!(script.cluster.topology.is_idle(SEATS[1]), "{LOST_TRACK}");
    script.cluster.start(SEATS[1]);
    script.run_for(ms(6_000));
    let shard = script.cluster.topology.group(script.group_of(SEATS[1]));
    assert!(*shard.members == SEATS && !shard.has_newcomer(), "it is {shard:?}");
    script.finds_sold(&["1"]).unwrap();
}
