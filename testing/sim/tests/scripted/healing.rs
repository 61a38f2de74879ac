//! The planner at its real pace: what it mends by itself, what it leaves alone, and what it refuses.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::Standing;
use ledgerline_model::{Answer, NodeId, ReadRequest, Timestamp, Topology};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::healing::{has_no_leftovers, is_whole_without, removal};
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C1, C2, LOST_TRACK, PAYMENTS, SEATS, Script};

impl Script {
    fn with_idle_nodes(stores: usize, coordinators: usize) -> Self {
        Self::with(Setup::steady(Shape::default()).with_spares(stores, coordinators))
    }

    fn heals_within(&mut self, seconds: u64, gone: &[NodeId]) -> Result<()> {
        self.wait(ms(1_000 * seconds), |sim| is_whole_without(&sim.cluster.topology, gone))
    }

    fn replace_and_take_back(&mut self, node: NodeId) -> Result<()> {
        self.cluster.crash(node);
        self.heals_within(40, &[node])?;
        self.cluster.start(node);
        self.wait(ms(5_000), |sim| has_no_leftovers(&mut sim.cluster))
    }
}

/// Node N is in zone N mod 3, so each group of three has one member in each.
fn in_three_zones(setup: Setup) -> Setup {
    let mut file = setup.topology.file().clone();
    for (number, node) in file.nodes.iter_mut().chain(&mut file.spares).enumerate() {
        node.zone = Some(format!("zone-{}", number % 3));
    }
    Setup { topology: Arc::new(Topology::new(file).unwrap()), ..setup }
}

#[test]
fn leaders_that_are_destroyed_are_replaced_and_so_are_the_next() -> Result<()> {
    let (mut script, mut gone) = (Script::with_idle_nodes(2, 2), Vec::new());
    for (seat, nodes) in [("1", [C0, SEATS[0]]), ("2", [C2, SEATS[1]])] {
        script.commit(C1, vec![ops::take("block", seat, "ann")])?;
        nodes.into_iter().for_each(|node| script.cluster.crash(node));
        gone.extend(nodes);
        script.run_for(ms(25_000));
        ensure!(nodes.iter().all(|&it| !script.cluster.topology.is_idle(it)), "it did not wait");
        script.heals_within(15, &gone)?;
    }
    [C1, SEATS[2]].into_iter().for_each(|node| script.cluster.crash(node));
    let via = script.cluster.topology.coordinators()[3];
    script.commit(via, vec![ops::take("block", "3", "ann")])?;
    script.finish()?;
    script.wait(ms(5_000), |sim| has_no_leftovers(&mut sim.cluster))
}

#[test]
fn a_former_holder_becomes_a_spare_for_another_store() -> Result<()> {
    let mut script = Script::with_idle_nodes(1, 0);
    script.commit(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)])?;
    script.replace_and_take_back(SEATS[0])?;
    script.replace_and_take_back(PAYMENTS[0])?;
    ensure!(script.group_of(SEATS[0]) == script.group_of(PAYMENTS[1]), "it holds no payments");
    script.finish()
}

/// The fourth coordinator is not in the catalog, so it has layouts only from the others.
#[test]
fn a_stale_coordinator_does_not_read_one_shard_from_the_leader_of_another() -> Result<()> {
    let shape = Shape { coordinators: 4, shards: [2, 0, 0], ..Shape::default() };
    let (mut script, stale) = (Script::with(Setup::steady(shape).with_spares(1, 0)), NodeId(3));
    let topology = script.cluster.topology.clone();
    let own = topology.stores()[0].shard_of("block");
    let other = topology.shards().iter().find(|it| it.id != own).context(LOST_TRACK)?;
    script.sell_seat("1")?;
    script.cluster.hold = Some(Box::new(move |(_, to), message| {
        use protocol::Message::{Layout, Leads};
        to == stale && matches!(message, Message::Protocol(Layout(_) | Leads(..)))
    }));
    let reused = topology.group(own).members[0];
    script.replace_and_take_back(reused)?;
    script.replace_and_take_back(other.members[0])?;
    script.until(script.now() + ms(20_000), "it leads", |it| {
        it.cluster.leader(other.id) == Some(reused)
    })?;
    let read = Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] });
    let response = script.call(stale, read, ms(1_000));
    let is_free =
        matches!(&response, Some(Response::Read(it)) if it.results == [Answer::Value(None)]);
    ensure!(!is_free, "a seat that was sold is read as free");
    script.lose_held();
    script.finish()
}

#[test]
fn a_stale_layout_deletes_no_files_of_a_later_tenure() -> Result<()> {
    let mut script = Script::with_idle_nodes(1, 0);
    script.sell_seat("1")?;
    script.replace_and_take_back(SEATS[1])?;
    let stale = script.cluster.topology.clone();
    script.replace_and_take_back(SEATS[2])?;
    script.cut(&[SEATS[1]], &[C0, C1, C2, SEATS[0]]);
    script.cluster.host(SEATS[1]).layout = Some(stale);
    script.restart(&[SEATS[1]]);
    script.run_for(ms(1_000));
    script.cluster.network.heal();
    script.cut(&[SEATS[1]], &[SEATS[0]]);
    script.run_for(ms(2_000));
    let standing = script.standing(SEATS[1]);
    ensure!(standing == Some(Standing::Sound), "it is {standing:?}");
    script.finish()
}

#[test]
fn a_silent_member_is_kept_while_its_group_cannot_do_without_it() -> Result<()> {
    let shape = Shape { coordinators: 5, ..Shape::default() };
    let (mut script, [rebooted, silent]) =
        (Script::with(Setup::steady(shape)), [NodeId(3), NodeId(4)]);
    script.sell_seat("1")?;
    script.cluster.crash(silent);
    script.cluster.cut_power(rebooted);
    script.cluster.start(rebooted);
    script.run_for(ms(45_000));
    ensure!(script.cluster.topology.version() == Timestamp(0), "it has been replaced");
    script.finish()
}

#[test]
fn so_are_two_whose_survivor_lacks_a_sale() -> Result<()> {
    let (mut script, [first, second, survivor]) = (Script::with_idle_nodes(2, 0), SEATS);
    script.cut(&[survivor], &[first, second]);
    script.sell_seat("1")?;
    [first, second].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.cluster.network.heal();
    script.run_for(ms(45_000));
    ensure!(script.cluster.topology.version() == Timestamp(0), "one has been replaced");
    script.finish()
}

/// It wakes with an entry that the founder lacks, and gets the founder's marks before its term.
#[test]
fn a_leader_that_returns_as_its_shard_is_refounded_stops_nothing() -> Result<()> {
    let (mut script, [away, emptied, founder]) = (Script::new(), SEATS);
    let seats = script.group_of(away);
    script.sell_seat("0")?;
    script.run_for(ms(500));
    script.cut(&[founder], &[away, emptied]);
    script.hold(move |(from, _), message| from == away && message.contains("Surveyed {"));
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.run_for(ms(600));
    script.cluster.pause(away);
    script.lose_held();
    script.cluster.network.heal();
    script.cut(&[away], &[C0, C1, C2, emptied, founder]);
    script.reboot_on(emptied, Default::default());
    script.hold(move |(from, _), message| {
        from == founder && message.contains("Raft(") || message.contains("Superseded")
    });
    script.until(script.now() + ms(5_000), "it has founded", |it| {
        it.cluster.replica(founder, seats).is_some_and(|it| it.leader == Some(founder))
    })?;
    script.cluster.network.heal();
    script.cluster.resume(away, ms(0));
    script.run_for(ms(200));
    script.lose_held();
    script.run_for(ms(4_000));
    script.sell_seat("2")?;
    script.finds_sold(&["0", "1", "2"])?;
    script.finish()
}

#[test]
fn a_member_that_only_the_catalog_cannot_hear_stays() -> Result<()> {
    let mut script = Script::with_idle_nodes(1, 0);
    script.cut(&[SEATS[1]], &[C0, C1, C2]);
    script.run_for(ms(45_000));
    ensure!(script.cluster.topology.version() == Timestamp(0), "it has been replaced");
    script.finish()
}

#[test]
fn a_newcomer_that_cannot_reach_the_others_is_replaced_in_turn() -> Result<()> {
    let mut script = Script::with_idle_nodes(2, 0);
    script.sell_seat("1")?;
    let first = script.cluster.topology.spares().next().context("a spare")?;
    script.cut(&[first], &SEATS);
    script.cluster.crash(SEATS[1]);
    script.run_for(ms(40_000));
    ensure!(!script.cluster.topology.is_idle(first), "the other spare was chosen");
    script.heals_within(30, &[SEATS[1], first])?;
    script.finish()
}

#[test]
fn a_zone_is_doubled_up_only_after_a_long_wait_and_not_for_good() -> Result<()> {
    let mut setup = in_three_zones(Setup::steady(Shape::default()).with_spares(1, 0));
    setup.tuning.replace_after = ms(3_000);
    let mut script = Script::with(setup);
    script.sell_seat("1")?;
    script.cluster.crash(SEATS[1]);
    ensure!(script.heals_within(55, &[SEATS[1]]).is_err(), "two members share a zone too soon");
    script.heals_within(15, &[SEATS[1]])?;
    script.cluster.start(SEATS[1]);
    script.heals_within(70, &[NodeId(12)])?;
    script.finish()
}

#[test]
fn a_node_is_removed_only_if_its_members_have_somewhere_to_go() -> Result<()> {
    let mut script = Script::with_idle_nodes(1, 1);
    script.sell_seat("1")?;
    for node in [C0, SEATS[0], C1, PAYMENTS[0]] {
        let request = removal(&script.cluster.topology, node, false);
        script.cluster.ask(C2, request);
    }
    for seat in 2..120 {
        let began = script.now();
        script.commit_unlogged(C2, vec![ops::take("block", &seat.to_string(), "ann")])?;
        ensure!(script.now() - began < ms(500), "a sale took {:?}", script.now() - began);
        script.run_for(ms(100));
    }
    let topology = script.cluster.topology.clone();
    ensure!(!topology.has_node(C0) && !topology.has_node(SEATS[0]), "{:?}", topology.layout());
    ensure!(
        topology.nodes().all(|it| !topology.is_leaving(it)),
        "a refusal has changed the layout"
    );
    script.finish()
}

/// Every third node is lost at once. No zone is left for the members that they held, so they wait twenty times
/// as long as usual.
#[test]
#[ignore = "it takes half a minute and a gigabyte"]
fn a_thousand_nodes_heal_after_losing_a_zone() -> Result<()> {
    let shape = Shape { coordinators: 12, decision_groups: 4, shards: [70; 3], ..Shape::default() };
    let mut setup = in_three_zones(Setup::steady(shape).with_spares(358, 0));
    setup.tuning.replace_after = ms(1_500);
    let mut script = Script::with(setup);
    script.sell_seat("1")?;
    let gone = Vec::from_iter(script.cluster.topology.nodes().filter(|node| node.0 % 3 == 0));
    gone.iter().for_each(|&node| script.cluster.crash(node));
    let lost_at = script.now();
    script.heals_within(60, &gone)?;
    println!("{} nodes were made up for after {:?}", gone.len(), script.now() - lost_at);
    script.commit(C1, vec![ops::take("block", "2", "ann"), ops::open("ann", false)])?;
    let again = script.transaction(vec![ops::take("block", "1", "bob")]);
    ensure!(script.decide(C1, again).is_err(), "a seat has been sold twice");
    Ok(())
}

/// The shard's spare comes only after the catalog's preferred member has been replaced.
#[test]
fn a_repair_that_is_due_does_not_wait_again_because_the_catalog_is_handed_back() -> Result<()> {
    let mut script = Script::with_idle_nodes(1, 1);
    let topology = script.setup.topology.clone();
    let spare = topology.nodes().find(|&it| topology.is_idle(it) && !topology.is_coordinator(it));
    let spare = spare.context(LOST_TRACK)?;
    [C0, SEATS[0], spare].into_iter().for_each(|node| script.cluster.crash(node));
    script.heals_within(40, &[C0])?;
    script.run_for(ms(8_000));
    script.cluster.start(spare);
    script.heals_within(5, &[C0, SEATS[0]])?;
    let preferred = script.cluster.topology.group(Topology::CATALOG).members[0];
    script.until(script.now() + ms(8_000), "the catalog is handed back", |it| {
        it.cluster.leader(Topology::CATALOG) == Some(preferred)
    })?;
    script.finish()
}

/// The spare comes just as the catalog's leader fails.
#[test]
fn nor_because_its_leader_has_failed_but_a_member_that_has_returned_stays() -> Result<()> {
    for returns in [false, true] {
        let mut script = Script::with_idle_nodes(1, 0);
        let spare = script.setup.topology.spares().next().context(LOST_TRACK)?;
        [SEATS[0], spare].into_iter().for_each(|node| script.cluster.crash(node));
        script.run_for(ms(35_000));
        script.cluster.crash(C0);
        script.cluster.start(spare);
        if returns {
            script.cluster.start(SEATS[0]);
        }
        script.run_for(ms(6_000));
        ensure!(script.cluster.topology.is_idle(spare) == returns, "it has returned: {returns}");
        script.finish()?;
    }
    Ok(())
}
