//! Healing gives up neither a store's privacy nor a group's spread.

use std::sync::Arc;

use ledgerline_model::Topology;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{PAYMENTS, SEATS, Script};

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
