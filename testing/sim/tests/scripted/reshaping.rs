//! A store is added, and some nodes miss that or forget it. A stale layout must cost only time.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::{Change, Layout, NewHost, NewStore};
use ledgerline_model::status::{Halt, Standing};
use ledgerline_model::{GroupId, NodeId, StoreKind, Term, Timestamp, Topology, TxnId};
use ledgerline_node::Message;
use ledgerline_protocol::{
    self as protocol, AboutLayout, Admin, Request, RequestId, Response, codec,
};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::reshaping::spare;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script, forgetful};

const DECISION: GroupId = GroupId(1);
const FIRST_SHARD: GroupId = GroupId(2);
const ADDED: GroupId = GroupId(3);
const SPARES: [NodeId; 3] = [NodeId(6), NodeId(7), NodeId(8)];

impl Script {
    fn with_spares(shape: Shape) -> Self {
        Self::with(Setup::steady(shape).with_room_to_grow(6))
    }

    fn request_for(&self, name: &str, kind: StoreKind) -> Request {
        let store = NewStore { name: name.into(), kind, shards: 1 };
        Request::Reshape(Change::AddStore(store, self.cluster.topology.spares().collect()).into())
    }

    fn add_store(&mut self, name: &str, kind: StoreKind) -> Result<()> {
        let request = self.request_for(name, kind);
        self.cluster.ask(C0, request);
        self.until(self.now() + ms(3_000), "the store is open", |script| {
            script.cluster.topology_of(C0).store_named(name).is_some_and(|it| !it.is_forming)
        })
    }

    /// Returns the id of a commit that no other store knows of.
    fn add_payments(&mut self) -> Result<TxnId> {
        self.add_store("payments", StoreKind::Ledger)?;
        self.commit(C0, vec![ops::open("ann", false)])?;
        self.history.contents.keys().next_back().copied().context(LOST_TRACK)
    }

    /// The group's machines come back on a backup from before the first change.
    pub fn restore_with_layout(&mut self, group: GroupId, backup: [Directory; 3]) {
        let members = self.setup.topology.group(group).members;
        self.cluster.has_lost_data = true;
        for (node, files) in members.into_iter().zip(backup) {
            self.cluster.cut_power(node);
            self.cluster.swap_files(node, group, files);
            self.cluster.host(node).layout = None;
        }
    }

    pub fn start_all_for(&mut self, millis: u64) {
        self.cluster.topology.nodes().for_each(|node| self.cluster.start(node));
        self.run_for(ms(millis));
    }

    fn waits_a_second_for_payments(&mut self, id: TxnId) -> Result<()> {
        let response = self.call(C0, Ask::Resolve(id), ms(1_000));
        ensure!(
            !matches!(response, Some(Response::Decided(_))),
            "too soon, it was told {response:?}"
        );
        SPARES.into_iter().for_each(|node| self.cluster.start(node));
        self.denies_no_sale(id)
    }

    fn say(&mut self, from: NodeId, to: NodeId, message: protocol::Message) {
        self.cluster.release((from, to), codec::encode(&Message::Protocol(message)));
        self.run_for(ms(500));
    }
}

fn is_about_layout(message: &Message) -> bool {
    matches!(message, Message::Protocol(protocol::Message::Layout(_)))
}

/// The fourth coordinator is not in the catalog, so it has layouts only from the others.
#[test]
fn a_coordinator_that_has_missed_a_store_does_not_reject_a_repeat_of_its_commit() -> Result<()> {
    let (mut script, stale) =
        (Script::with_spares(Shape { coordinators: 4, ..Shape::default() }), NodeId(3));
    script.cluster.hold = Some(Box::new(move |(_, to), it| to == stale && is_about_layout(it)));
    let again = Ask::Commit { id: script.add_payments()?, content: 0 };
    let response = script.call(stale, again.clone(), ms(1_000));
    ensure!(matches!(response, Some(Response::Unavailable(_))), "it was told {response:?}");
    script.lose_held();
    script.run_for(ms(1_500));
    script.decide(stale, again)?;
    script.finish()
}

#[test]
fn coordinators_from_before_a_store_do_not_cancel_its_commits() -> Result<()> {
    let mut script = Script::with_spares(Shape::default());
    let backups = [Topology::CATALOG, DECISION].map(|group| (group, script.back_up(group)));
    let id = script.add_payments()?;
    backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
    script.start_all_for(3_000);
    script.denies_no_sale(id)?;

    // An operator copies a store node's layout to one coordinator.
    script.cluster.host(C1).layout = script.cluster.host(SEATS[0]).layout.clone();
    script.restart(&[C1]);
    script.until(script.now() + ms(5_000), "the loss is found", |script| {
        let mut halts =
            [C0, C1, C2].into_iter().filter_map(|it| script.cluster.replica(it, DECISION)?.halt());
        halts.any(|halt| halt == Halt::Forgotten { shard: ADDED, commits: 1 })
    })
}

/// Only the first shard's answer can then show that the layout is old.
#[test]
pub fn nor_do_they_while_that_stores_nodes_are_down() -> Result<()> {
    let mut script = Script::with_spares(Shape::default());
    let backups = [Topology::CATALOG, DECISION].map(|group| (group, script.back_up(group)));
    let id = script.add_payments()?;
    let spares = Vec::from_iter(script.setup.topology.nodes().filter(|&it| it >= SPARES[0]));
    spares.into_iter().for_each(|node| script.cluster.crash(node));
    backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
    script.restart(&[C0, C1, C2]);
    script.run_for(ms(3_000));
    script.denies_no_sale(id)
}

#[test]
fn an_added_store_exposes_old_disks_though_all_the_other_groups_are_as_old() -> Result<()> {
    let mut script = Script::with_spares(Shape::default());
    let backups = [Topology::CATALOG, DECISION, FIRST_SHARD].map(|it| (it, script.back_up(it)));
    let id = script.add_payments()?;
    backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
    script.start_all_for(3_000);
    script.denies_no_sale(id)?;

    script.cluster.host(C1).layout = script.cluster.host(SPARES[0]).layout.clone();
    script.restart(&[C1]);
    script.until(script.now() + ms(5_000), "the loss is found", |script| {
        let mut halts =
            [C0, C1, C2].into_iter().filter_map(|it| script.cluster.replica(it, DECISION)?.halt());
        halts.any(|halt| halt == Halt::Forgotten { shard: ADDED, commits: 1 })
    })
}

/// Every first node goes back to before a store that has had a commit. Its nodes are the first spares, or else are added.
pub fn restored_to_before_payments(spares: usize) -> Result<(Script, TxnId)> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_room_to_grow(spares));
    let backups = [Topology::CATALOG, DECISION, FIRST_SHARD].map(|it| (it, script.back_up(it)));
    let hosts = NewHost { spares: (0..SPARES.len()).map(spare).collect(), authority: None };
    script.cluster.ask(C0, Request::Reshape(Change::AddHost(hosts).into()));
    script.run_for(ms(1_000));
    let id = script.add_payments()?;
    backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
    Ok((script, id))
}

#[test]
fn a_store_on_hosts_that_were_added_after_the_backup_exposes_old_disks() -> Result<()> {
    let (mut script, id) = restored_to_before_payments(0)?;
    script.start_all_for(0);
    script.denies_no_sale(id)?;
    script.run_for(ms(3_000));
    script.denies_no_sale(id)
}

/// Its nodes have logs to read too, and take a second longer.
#[test]
fn so_it_does_however_long_the_coordinators_have_read_their_logs() -> Result<()> {
    let (mut script, id) = restored_to_before_payments(0)?;
    SPARES.into_iter().for_each(|node| script.cluster.crash(node));
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.start_after_reading(it, ms(3_000)));
    script.waits_a_second_for_payments(id)
}

#[test]
fn and_though_they_are_paused_while_they_listen() -> Result<()> {
    let (mut script, id) = restored_to_before_payments(0)?;
    SPARES.into_iter().for_each(|node| script.cluster.crash(node));
    [C0, C1, C2].into_iter().chain(SEATS).for_each(|node| script.cluster.start(node));
    script.run_for(ms(100));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.pause(node));
    script.run_for(ms(3_000));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.resume(node, ms(0)));
    script.waits_a_second_for_payments(id)
}

#[test]
fn an_id_from_before_a_power_cut_is_answered_as_soon_as_its_group_has_listened() -> Result<()> {
    for sent_after in [1_200, 1_300, 1_400] {
        let mut script = Script::new();
        let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
        script.cluster.topology.nodes().for_each(|node| script.cluster.cut_power(node));
        script.run_for(ms(2_000));
        script.start_all_for(sent_after);
        let leader = script.cluster.leader(DECISION).context(LOST_TRACK)?;
        let response = script.call(leader, sale, ms(1_600 - sent_after));
        ensure!(matches!(response, Some(Response::Decided(_))), "it was told {response:?}");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn it_waits_only_for_what_is_left_of_the_listening_once_the_logs_are_read() -> Result<()> {
    for (listened, is_quick) in [(0, false), (400, false), (600, true), (3_000, true)] {
        let mut script = Script::with_spares(Shape::default());
        let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
        script.cluster.topology.nodes().for_each(|node| script.cluster.cut_power(node));
        script.run_for(ms(5_000));
        let nodes = script.cluster.topology.nodes();
        nodes.for_each(|node| script.cluster.start_after(node, ms(3_000), ms(listened)));
        script.run_for(ms(800));
        let leader = script.cluster.leader(DECISION).context(LOST_TRACK)?;
        let response = script.call(leader, sale, ms(200));
        let is_decided = matches!(response, Some(Response::Decided(_)));
        ensure!(is_decided == is_quick, "after {listened} ms of it, it was told {response:?}");
        script.finish()?;
    }
    Ok(())
}

/// The spares that have the store say so only once they have read their logs.
#[test]
fn early_listening_does_not_shorten_the_wait_for_a_silent_spare() -> Result<()> {
    let (mut script, id) = restored_to_before_payments(SPARES.len())?;
    SPARES.into_iter().for_each(|node| script.cluster.crash(node));
    SEATS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.start_after(it, ms(3_000), ms(3_000)));
    script.run_for(ms(1_300));
    let leader = script.cluster.leader(DECISION).context(LOST_TRACK)?;
    let response = script.call(leader, Ask::Resolve(id), ms(100));
    ensure!(!matches!(response, Some(Response::Decided(_))), "too soon, it was told {response:?}");
    SPARES.into_iter().for_each(|node| script.cluster.start(node));
    script.denies_no_sale(id)
}

#[test]
fn an_added_store_that_is_heard_late_stops_old_disks_until_a_vouch() -> Result<()> {
    for spares in [0, SPARES.len()] {
        let (mut script, id) = restored_to_before_payments(spares)?;
        SPARES.into_iter().for_each(|node| script.cluster.crash(node));
        [C0, C1, C2].into_iter().chain(SEATS).for_each(|node| script.cluster.start(node));
        script.run_for(ms(5_000));
        script.commit(C0, vec![ops::take("block", "1", "ann")])?;
        script.start_all_for(500);
        script.denies_no_sale(id)?;

        let leader = [C0, C1, C2].into_iter().find(|&node| {
            script.cluster.replica(node, DECISION).is_some_and(|it| !it.awaited_groups().is_empty())
        });
        let leader = leader.context("nobody says why it waits")?;
        script.cluster.ask(leader, Request::Admin(leader, Admin::Vouch(DECISION)));
        script.run_for(ms(500));
        script.restart(&[leader]);
        script.run_for(ms(3_000));
        script.commit(C0, vec![ops::take("block", "2", "bob")])?;
    }
    Ok(())
}

// Known issue: added-stores-commit-called-aborted
#[test]
#[should_panic(expected = "it was told Some(Decided(Aborted")]
fn an_added_stores_sale_survives_though_only_its_silent_nodes_know_of_it() {
    let (mut script, id) = restored_to_before_payments(0).unwrap();
    SPARES.into_iter().for_each(|node| script.cluster.crash(node));
    [C0, C1, C2].into_iter().chain(SEATS).for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    script.denies_no_sale(id).unwrap();
}

#[test]
fn spares_that_stay_down_after_a_power_cut_do_not_stop_sales() -> Result<()> {
    let mut script = Script::with_spares(Shape::default());
    script.cluster.topology.nodes().for_each(|node| script.cluster.cut_power(node));
    [C0, C1, C2].into_iter().chain(SEATS).for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    script.commit(C0, vec![ops::take("block", "1", "ann")]).map(drop)
}

#[test]
fn a_restored_catalog_recalls_the_layout_before_it_changes_it() -> Result<()> {
    let mut script = Script::with_spares(Shape { coordinators: 5, ..Shape::default() });
    let backup = script.back_up(Topology::CATALOG);
    script.add_payments()?;
    let before = script.cluster.topology.clone();
    script.restore_with_layout(Topology::CATALOG, backup);
    script.cluster.hold = Some(Box::new(|_, message| is_about_layout(message)));
    // So that the decision group's leader is one that has the layout.
    script.run_for(ms(1_000));
    script.start_all_for(0);
    script.cluster.drain(C2);
    script.run_for(ms(2_000));
    ensure!(
        script.add_store("orders", StoreKind::Documents).is_err(),
        "it planned on an old layout"
    );
    script.release();
    script.run_for(ms(1_000));
    script.add_store("orders", StoreKind::Documents)?;
    ensure!(script.cluster.topology_of(C0).extends(&before), "it has forgotten payments");
    script.commit(C0, vec![ops::open("bob", false)])?;
    script.finish()
}

#[test]
fn the_layout_outlasts_the_catalogs_checkpoints_when_no_node_has_kept_it() -> Result<()> {
    let mut script = Script::with(forgetful(60).with_room_to_grow(3));
    script.add_payments()?;
    // Each new leader logs a fence, which moves the catalog's log past the layout.
    for _ in 0..4 {
        script.restart(&SEATS);
        script.run_for(ms(2_000));
    }
    for node in script.cluster.topology.nodes() {
        script.cluster.crash(node);
        script.cluster.host(node).layout = None;
    }
    script.start_all_for(3_000);
    script.commit(C0, vec![ops::open("bob", false)])?;
    script.finish()
}

#[test]
fn lost_disks_are_not_taken_for_new_on_the_word_of_an_old_layout() -> Result<()> {
    let mut script = Script::with_spares(Shape::default());
    let request = script.request_for("payments", StoreKind::Ledger);
    script.cluster.ask(C0, request);
    script.until(script.now() + ms(1_000), "it is forming", |it| {
        it.cluster.topology.stores().len() > 1
    })?;
    let forming = script.cluster.topology.clone();
    script.add_payments()?;
    for node in SPARES {
        script.cluster.cut_power(node);
        script.cluster.swap_files(node, ADDED, Directory::default());
        script.cluster.host(node).layout = Some(forming.clone());
    }
    script.start_all_for(3_000);
    let standing = script.standing(SPARES[1]);
    ensure!(matches!(standing, Some(Standing::Suspect { lost: true, .. })), "it is {standing:?}");
    Ok(())
}

/// Its layout gives the shard's other two members to spares that are down, so their holders would give up their replicas.
#[test]
fn a_store_node_stops_no_sale_by_sending_a_layout_of_its_own() -> Result<()> {
    let mut script = Script::with_spares(Shape::default());
    script.sell_seat("1")?;
    SPARES.into_iter().for_each(|node| script.cluster.crash(node));
    let version = Timestamp::new(Term(1), 1 << 20);
    let mut layout = Layout { version, ..script.cluster.topology.layout().clone() };
    for (member, spare) in [1, 2].into_iter().zip(SPARES) {
        layout.reseat(FIRST_SHARD, member, spare, version);
    }
    ensure!(script.cluster.topology.with_layout(layout.clone()).is_ok(), LOST_TRACK);
    script.say(SEATS[0], C1, protocol::Message::Layout(AboutLayout::Here((&layout).into())));
    script.sell_seat("2")?;
    script.finds_sold(&["1", "2"])?;
    script.finish()
}

#[test]
fn a_spare_gives_no_orders_and_no_store_node_gives_a_layout() -> Result<()> {
    let mut script = Script::with_spares(Shape::default());
    let order = |request| protocol::Message::Request(RequestId(1), request, ms(1_000));
    let request = script.request_for("payments", StoreKind::Ledger);
    script.say(SPARES[0], C0, order(request));
    script.say(SPARES[0], C0, order(Request::Admin(C0, Admin::Drain)));
    ensure!(script.cluster.leader(Topology::CATALOG) == Some(C0), "it has drained a coordinator");
    let mut layout = script.cluster.topology.layout().clone();
    layout.version = Timestamp(1);
    for sender in [SPARES[0], SEATS[0]] {
        script.say(sender, C1, protocol::Message::Layout(AboutLayout::Here((&layout).into())));
    }
    ensure!(script.cluster.topology.version() == Timestamp(0), "the layout has changed");
    Ok(())
}

#[test]
fn a_change_that_has_timed_out_is_not_begun_when_the_catalog_recovers() -> Result<()> {
    let mut script = Script::with_spares(Shape::default());
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.cut_power(node));
    script.hold(|_, message| message.contains("WhoServes"));
    script.start_all_for(1_000);
    ensure!(script.add_store("orders", StoreKind::Documents).is_err(), "{LOST_TRACK}");
    script.release();
    script.run_for(ms(1_000));
    ensure!(script.cluster.topology.store_named("orders").is_none(), "it has been begun");
    script.add_payments()?;
    script.finish()
}
