//! The catalog's log is old, and only nodes outside it know of its later terms and revocations.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::{Change, OldHost};
use ledgerline_model::limits::REGISTRY_ENTRIES;
use ledgerline_model::{Answer, Group, GroupId, NodeId, ReadRequest, Term, Timestamp, Topology};
use ledgerline_model::{Query, ledger};
use ledgerline_node::Message;
use ledgerline_protocol::{
    self as protocol, AboutCensus, Admin, LaterLayout, Recollection, Request, Response,
    ToCoordinator, codec,
};
use ledgerline_sim::cluster::Cluster;
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes};

use crate::registry::{register, registry};
use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

const CATALOG: GroupId = Topology::CATALOG;
const DECISION: GroupId = GroupId(1);
const COORDINATORS: [NodeId; 3] = [C0, C1, C2];

fn stores() -> Vec<NodeId> {
    [SEATS, PAYMENTS, ORDERS].concat()
}

fn read_of(seat: &str) -> Ask {
    Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", seat)] })
}

/// It may go unanswered.
fn no_read_finds_the_seat_free(script: &mut Script) -> Result<()> {
    let until = script.now() + ms(3_000);
    while script.now() < until {
        if let Some(Response::Read(read)) = script.call(C0, read_of("1"), ms(300)) {
            ensure!(matches!(read.results[..], [Answer::Value(Some(_))]), "a read misses the sale");
        }
        script.run_for(ms(20));
    }
    Ok(())
}

fn make_tokens(script: &mut Script) -> Result<()> {
    ["token/kept", "token/revoked"]
        .into_iter()
        .try_for_each(|name| register(script, name, Some("")))?;
    script.run_for(ms(300));
    Ok(())
}

fn revoke(script: &mut Script) -> Result<()> {
    register(script, "token/revoked", None)?;
    script.run_for(ms(50));
    Ok(())
}

fn has_only_the_kept_token(script: &mut Script) -> Result<()> {
    let registry = registry(script)?;
    ensure!(!registry.contains_key("token/revoked"), "the revoked token is back");
    ensure!(registry.contains_key("token/kept"), "the other token is gone");
    Ok(())
}

/// `C1` runs on a copy of its disk while `C0` is away. With `C2` it sells a seat and revokes a token.
/// Then `C2` dies, and `C0` meets the first machine's replicas of these groups.
fn return_to_the_first_machine(groups: &[GroupId], restarted: &[NodeId]) -> Result<Script> {
    let mut script = Script::new();
    make_tokens(&mut script)?;
    [C0, C1].into_iter().for_each(|node| script.cluster.crash(node));
    let first_machine = Vec::from_iter(groups.iter().map(|&group| {
        let mut drive = script.cluster.host(C1).drive.state();
        (group, drive.directory(group).copy(), drive.witnesses[&group].clone())
    }));
    let layout = script.cluster.host(C1).layout.clone();
    script.cluster.cut_power(C1);
    script.cluster.start(C1);
    script.run_for(ms(1_000));
    script.vouch_for_rebooted(&[C1]);
    script.run_for(ms(3_000));
    script.commit(C2, vec![ops::take("block", "1", "ann")])?;
    revoke(&mut script)?;

    [C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
    script.restart(restarted);
    script.cluster.has_lost_data = true;
    script.cluster.host(C1).layout = layout;
    for (group, files, witness) in first_machine {
        script.cluster.swap_files(C1, group, files);
        script.cluster.host(C1).drive.state().witnesses.insert(group, witness);
    }
    [C0, C1].into_iter().for_each(|node| script.cluster.start(node));
    Ok(script)
}

#[test]
fn a_machine_that_was_replaced_under_a_vouch_hides_no_sale_from_a_read() -> Result<()> {
    for restarted in [Vec::new(), stores()] {
        let mut script = return_to_the_first_machine(&[CATALOG, DECISION], &restarted)?;
        for paused in [C0, C1] {
            no_read_finds_the_seat_free(&mut script)?;
            script.cluster.pause(paused);
            script.run_for(ms(2_000));
            script.cluster.resume(paused, ms(0));
        }
        no_read_finds_the_seat_free(&mut script)?;
    }
    probes::demand("a node contradicts the catalog's leader")
}

/// The decision group waits for good, and so the catalog gives up on it.
#[test]
fn nor_if_only_one_store_is_left_to_say_so() -> Result<()> {
    let mut script = return_to_the_first_machine(&[CATALOG, DECISION], &[])?;
    [PAYMENTS, ORDERS].concat().into_iter().for_each(|node| script.cluster.crash(node));
    no_read_finds_the_seat_free(&mut script)?;
    script.finds_sold(&["1"])
}

#[test]
fn nor_if_the_stores_return_only_after_the_roll_call() -> Result<()> {
    let mut script = return_to_the_first_machine(&[CATALOG, DECISION], &[])?;
    script.cut(&COORDINATORS, &stores());
    script.run_for(ms(3_000));
    script.cluster.heal();
    no_read_finds_the_seat_free(&mut script)
}

#[test]
fn nor_if_their_answers_to_it_never_come() -> Result<()> {
    let mut script = return_to_the_first_machine(&[CATALOG, DECISION], &[])?;
    script.hold(|(from, _), message| from > C2 && message.is_recollection());
    script.run_for(ms(3_000));
    no_read_finds_the_seat_free(&mut script)
}

// Known issue: old-catalogs-snapshot-misses-a-sale
#[test]
#[should_panic(expected = "a read misses the sale")]
fn nor_if_the_read_names_a_snapshot_that_it_has_just_taken() {
    let mut script = return_to_the_first_machine(&[CATALOG, DECISION], &[]).unwrap();
    script.hold(|(from, _), message| from > C2 && message.is_recollection());
    script.run_for(ms(3_000));
    let mut read = |snapshot, reads| match script.call(
        C0,
        Ask::Read(ReadRequest { snapshot, reads }),
        ms(300),
    ) {
        Some(Response::Read(read)) => Some(read),
        _ => None,
    };
    let Some(taken) = read(None, Vec::new()) else { return };
    if let Some(found) = read(Some(taken.snapshot), vec![ops::get("block", "1")]) {
        assert!(matches!(found.results[..], [Answer::Value(Some(_))]), "a read misses the sale");
    }
}

/// The catalog has a leader long before the stores' answers come.
#[test]
fn nor_while_the_stores_answers_are_on_their_way() -> Result<()> {
    let mut script = return_to_the_first_machine(&[CATALOG, DECISION], &[])?;
    script.hold(|(from, _), message| from > C2 && message.is_recollection());
    script.until(script.now() + ms(2_000), "it asks", |it| !it.cluster.held.is_empty())?;
    // The payments' shard has no later commit by which to refuse the timestamp.
    let balance = ops::read(Query::Ledger(ledger::Query::Balance { account: "ann".into() }));
    let balance = Ask::Read(ReadRequest { snapshot: None, reads: vec![balance] });
    let reads = [read_of("1"), balance].map(|it| script.send(C0, it, ms(2_000)));
    script.run_for(ms(700));
    script.release();
    script.run_for(ms(500));
    for response in reads.map(|it| script.response(it)) {
        ensure!(!matches!(response, Some(Response::Read(_))), "it was told {response:?}");
    }
    Ok(())
}

/// A timestamp that was still on its way moves the catalog beyond the term that the stores name, but its log lacks that term.
#[test]
fn nor_does_its_catalog_serve_because_it_has_reached_a_later_term() -> Result<()> {
    let mut script = return_to_the_first_machine(&[CATALOG, DECISION], &[])?;
    script.run_for(ms(2_000));
    let issued = Timestamp::new(Term(1_000), 0);
    let (unix_ms, links) = (script.new_id(0).unix_ms(), Default::default());
    let reminder =
        ToCoordinator::Reminder { issued, unix_ms, believed_ms: None, logged_ms: None, links };
    script.cluster.release((C2, C0), codec::encode(&Message::Protocol(reminder.into())));
    script.run_for(ms(2_000));
    let term = script.cluster.replica(C0, CATALOG).context(LOST_TRACK)?.term;
    ensure!(term > issued.term(), LOST_TRACK);
    ensure!(script.cluster.leader(CATALOG).is_none(), "it serves from the old log");
    Ok(())
}

#[test]
fn nor_does_it_revive_a_token() -> Result<()> {
    has_only_the_kept_token(&mut return_to_the_first_machine(&[CATALOG, DECISION], &stores())?)
}

#[test]
fn its_catalog_goes_on_beyond_the_sale_once_the_decision_groups_loss_is_accepted() -> Result<()> {
    let mut script = return_to_the_first_machine(&[CATALOG, DECISION], &[])?;
    script.run_for(ms(3_000));
    for node in [C0, C1] {
        script.cluster.admin(node, Admin::Vouch(DECISION));
    }
    no_read_finds_the_seat_free(&mut script)?;
    ensure!(script.cluster.leader(CATALOG).is_some(), "the catalog does not serve");
    script.vouch(script.group_of(SEATS[0]));
    script.run_for(ms(3_000));
    script.finds_sold(&["1"])
}

/// These groups go back to before a revocation and a sale, and to before three power cuts. Then the stores reboot.
fn restore(groups: &[GroupId], forgets_layouts: bool) -> Result<Script> {
    let mut script = Script::new();
    make_tokens(&mut script)?;
    let backups = Vec::from_iter(groups.iter().map(|&group| (group, script.back_up(group))));
    for _ in 0..3 {
        COORDINATORS.into_iter().for_each(|node| script.cluster.cut_power(node));
        script.start_all_for(2_000);
    }
    script.sell_seat("1")?;
    revoke(&mut script)?;
    script.run_for(ms(1_000));
    script.cluster.topology.nodes().for_each(|node| script.cluster.cut_power(node));
    for (group, backup) in backups {
        match forgets_layouts {
            true => script.restore_with_layout(group, backup),
            false => drop(script.swap(group, backup, Cluster::cut_power)),
        }
    }
    Ok(script)
}

#[test]
fn a_revocation_outlasts_a_restored_catalog_and_a_power_cut_of_everything() -> Result<()> {
    for (groups, forgets_layouts) in [(&[CATALOG][..], false), (&[CATALOG, DECISION], true)] {
        let mut script = restore(groups, forgets_layouts)?;
        script.start_all_for(0);
        has_only_the_kept_token(&mut script)?;
    }
    Ok(())
}

#[test]
fn and_so_it_does_on_the_coordinators_word_while_every_store_is_down() -> Result<()> {
    let mut script = restore(&[CATALOG], false)?;
    has_only_the_kept_token(&mut script)
}

#[test]
fn and_a_second_restore_of_the_same_backup() -> Result<()> {
    let mut script = Script::new();
    make_tokens(&mut script)?;
    let backups = [(); 2].map(|()| script.back_up(CATALOG));
    revoke(&mut script)?;
    for (round, backup) in backups.into_iter().enumerate() {
        script.restore_with_layout(CATALOG, backup);
        script.start_all_for(2_000);
        has_only_the_kept_token(&mut script)?;
        for value in [Some(""), None] {
            register(&mut script, &format!("token/{round}"), value)?;
        }
        script.run_for(ms(1_000));
    }
    Ok(())
}

/// Only the seats' shard knows of the later terms, and it is down while the operator accepts the loss.
#[test]
fn no_read_misses_a_sale_after_the_loss_of_every_coordinators_disk_is_accepted() -> Result<()> {
    let mut script = restore(&[CATALOG, DECISION], true)?;
    COORDINATORS.iter().chain(&PAYMENTS).chain(&ORDERS).for_each(|&it| script.cluster.start(it));
    script.run_for(ms(3_000));
    for _ in 0..2 {
        script.vouch(DECISION);
        script.run_for(ms(1_500));
    }
    ensure!(script.cluster.leader(CATALOG).is_some(), LOST_TRACK);
    script.start_all_for(3_000);
    for group in [DECISION, script.group_of(SEATS[0])] {
        script.vouch(group);
        script.run_for(ms(3_000));
    }
    no_read_finds_the_seat_free(&mut script)?;
    script.finds_sold(&["1"])
}

/// How long reads stop for, once the catalog's leader is killed with so many others of twelve.
fn failover_ms(others: usize, dead_stores: &[usize], seed: u64) -> Result<u128> {
    let shape = Shape { coordinators: 12, replicas: 12, decision_groups: 4, ..Shape::default() };
    let mut script = Script::seeded(Setup::steady(shape), seed);
    let (topology, via) = (script.setup.topology.clone(), NodeId(11));
    let stores = dead_stores.iter().flat_map(|&it| topology.shards()[it].members);
    stores.for_each(|node| script.cluster.crash(node));
    script.run_for(ms(1_000));
    ensure!(script.cluster.leader(CATALOG) == Some(C0), LOST_TRACK);
    topology.coordinators()[..=others].iter().for_each(|&node| script.cluster.cut_power(node));
    let began = script.now();
    let Some(Response::Read(_)) = script.call(via, read_of("1"), ms(5_000)) else {
        bail!("no read")
    };
    Ok((script.now() - began).as_millis())
}

#[test]
fn a_failover_stays_short_with_five_of_twelve_dead_and_with_dead_shards() -> Result<()> {
    for (others, dead_stores) in [(0, &[][..]), (4, &[]), (0, &[1, 2]), (4, &[1, 2])] {
        let took = failover_ms(others, dead_stores, 0)?;
        ensure!(
            took < 500,
            "without {others} others and stores {dead_stores:?}, it took {took} ms"
        );
    }
    Ok(())
}

/// Whether the followers hear that the leader's connections have closed is a toss of a coin.
#[test]
fn a_failover_to_the_fifth_in_line_is_short_on_other_seeds_too() -> Result<()> {
    for seed in 1..=8 {
        let took = failover_ms(4, &[1, 2], seed)?;
        ensure!(took < 500, "with seed {seed}, it took {took} ms");
    }
    Ok(())
}

/// The orders' nodes alter their answers for ten seconds, from an election on. Each comes just after the leader has begun to serve.
fn hear_lies(script: &mut Script, lie: impl Fn(&mut Recollection)) -> Result<()> {
    let liars = script.setup.topology.shards().last().context(LOST_TRACK)?.members;
    script.hold(move |(from, _), message| liars.contains(&from) && message.is_recollection());
    script.restart(&[C0]);
    for _ in 0..50 {
        for (link, bytes) in std::mem::take(&mut script.cluster.held) {
            let mut answer = codec::decode(&bytes)?;
            let Message::Protocol(protocol::Message::Census(AboutCensus::Present(_, it))) =
                &mut answer
            else {
                bail!(LOST_TRACK)
            };
            lie(it);
            script.cluster.release(link, codec::encode(&answer));
        }
        script.run_for(ms(200));
    }
    Ok(())
}

#[test]
fn a_store_that_keeps_naming_later_terms_deposes_each_leader_only_once() -> Result<()> {
    let mut script = Script::new();
    hear_lies(&mut script, |it| it.term = Term(u64::MAX))?;
    script.sell_seat("1")?;
    let leader = script.await_leader(CATALOG)?;
    let term = script.cluster.replica(leader, CATALOG).context(LOST_TRACK)?.term;
    ensure!((1..=COORDINATORS.len() as u64).contains(&(term.0 / 4_000)), "it is in {term:?}");
    script.cluster.hold = None;
    script.finish()
}

#[test]
fn and_stops_no_read_or_sale_though_a_decision_group_is_down() -> Result<()> {
    let shape = Shape { coordinators: 8, decision_groups: 4, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    let topology = script.setup.topology.clone();
    let is_apart = |it: &&Group| it.members.iter().all(|node| !COORDINATORS.contains(node));
    let dead = topology.decision_groups().iter().find(is_apart).context(LOST_TRACK)?;
    dead.members[1..].iter().for_each(|&node| script.cluster.crash(node));
    hear_lies(&mut script, |it| it.term = Term(u64::MAX))?;
    let leader = script.await_leader(DECISION)?;
    let sale = script.led_by(leader, vec![ops::take("block", "1", "ann")]);
    script.decide(C0, sale)?;
    script.finds_sold(&["1"])
}

const THEFT: &str = "stolen/00000000000000aa";

/// The token was made after the backup, so the catalog has nothing to revoke.
#[test]
fn a_theft_outlasts_a_restored_catalog() -> Result<()> {
    for forgets_layouts in [false, true] {
        let mut script = Script::new();
        let backup = script.back_up(CATALOG);
        register(&mut script, THEFT, Some(""))?;
        script.run_for(ms(1_000));
        if forgets_layouts {
            script.restore_with_layout(CATALOG, backup);
        } else {
            stores().into_iter().for_each(|node| script.cluster.crash(node));
            script.swap(CATALOG, backup, Cluster::cut_power);
        }
        COORDINATORS.into_iter().for_each(|node| script.cluster.start(node));
        ensure!(registry(&mut script)?.contains_key(THEFT), "the theft is forgotten");
    }
    Ok(())
}

// Known issue: old-disks-forget-a-theft
#[test]
#[should_panic(expected = "one store remembers the theft, and the catalog does not")]
fn a_theft_outlasts_a_restored_catalog_though_only_one_store_is_up() {
    let is_remembered = |dead: &[NodeId]| {
        let mut script = Script::new();
        let backup = script.back_up(CATALOG);
        register(&mut script, THEFT, Some("")).unwrap();
        script.run_for(ms(1_000));
        dead.iter().for_each(|&node| script.cluster.crash(node));
        script.restore_with_layout(CATALOG, backup);
        COORDINATORS.into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(3_000));
        registry(&mut script).unwrap().contains_key(THEFT)
    };
    assert!(is_remembered(&ORDERS), "{LOST_TRACK}");
    let is_remembered = is_remembered(&[PAYMENTS, ORDERS].concat());
    assert!(is_remembered, "one store remembers the theft, and the catalog does not");
}

#[test]
fn one_store_cannot_call_a_token_stolen() -> Result<()> {
    let mut script = Script::new();
    let stolen = vec![THEFT.replace("stolen/", "")];
    let later = LaterLayout { arrangement: 0, revoked: Vec::new(), stolen };
    hear_lies(&mut script, |it| it.later_layout = Some(later.clone()))?;
    ensure!(!registry(&mut script)?.contains_key(THEFT), "the store was believed");
    Ok(())
}

/// The list has the token, but a new version would take the place of the layout that the operator has yet to copy.
#[test]
fn a_revocation_replaces_no_layout_that_the_coordinators_have_missed() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_spares(1, 0));
    make_tokens(&mut script)?;
    let backup = script.back_up(CATALOG);
    revoke(&mut script)?;
    let change = Change::RemoveHost(OldHost { host: "spare-0".into(), cancel: false });
    script.cluster.ask(C0, Request::Reshape(change.into()));
    script.run_for(ms(2_000));
    let kept = |it: &mut Script| it.cluster.host(SEATS[0]).layout.as_ref().map(|it| it.version());
    let later = kept(&mut script);
    script.restore_with_layout(CATALOG, backup);
    COORDINATORS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    has_only_the_kept_token(&mut script)?;
    ensure!(script.cluster.leader(CATALOG).is_some(), LOST_TRACK);
    ensure!(kept(&mut script) == later, "the later layout is gone");
    Ok(())
}

// Known issue: restored-catalog-changes-snapshots
#[test]
#[should_panic(expected = "the revoked token is back")]
fn a_revocation_outlasts_a_restored_catalog_however_many_follow_it() {
    let mut script = Script::new();
    make_tokens(&mut script).unwrap();
    let backup = script.back_up(CATALOG);
    revoke(&mut script).unwrap();
    for batch in 0..REGISTRY_ENTRIES / 64 {
        for value in [Some(Default::default()), None] {
            let removals = protocol::removals(&registry(&mut script).unwrap());
            for token in 0..64 {
                let (name, value) = (format!("token/{batch}-{token}"), value.clone());
                script.cluster.ask(C0, Request::Register { name, value, removals, by: None });
            }
            script.run_for(ms(100));
        }
    }
    script.restore_with_layout(CATALOG, backup);
    script.start_all_for(2_000);
    has_only_the_kept_token(&mut script).unwrap();
}
