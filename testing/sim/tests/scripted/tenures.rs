//! A member is given to another node at the worst moment, and only some nodes are told.
//!
//! The planner would make none of these moves, but it goes by old reports. So the scripts hand out the layouts.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::Layout;
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Timestamp, TxnId};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, AboutLayout, Response, codec};
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, C1, C2, LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);
const C3: NodeId = NodeId(3);
const C4: NodeId = NodeId(4);

impl Script {
    /// Also returns the one spare coordinator. `C2` leads the decision group.
    fn with_a_group_of(size: usize) -> (Self, NodeId) {
        let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
        let mut script = Self::with(Setup::steady(shape).with_spares(0, 1));
        script.run_for(ms(300));
        script.hide_layouts_and_keep_out(&[]);
        let spare = script.cluster.topology.coordinators()[size];
        (script, spare)
    }

    /// Nodes pass on no layout, and these exchange nothing with the decision group's other replicas.
    fn hide_layouts_and_keep_out(&mut self, nodes: &'static [NodeId]) {
        self.cluster.hold = Some(Box::new(|(from, to), message| match message {
            Message::Replica(DECISION, _) => nodes.contains(&from) || nodes.contains(&to),
            _ => matches!(message, Message::Protocol(protocol::Message::Layout(_))),
        }));
    }

    pub fn layout_that_moves(&self, from: NodeId, to: NodeId) -> Layout {
        let mut layout = self.cluster.topology.layout().clone();
        layout.version = Timestamp(layout.version.0 + 1);
        let member = self.cluster.topology.group(DECISION).member_of(from).unwrap();
        layout.reseat(DECISION, member, to, layout.version);
        // These rules must hold without the former holder's files. `moves` has the newcomer inherit them.
        layout.group_mut(DECISION).tenures[member].follows = None;
        layout
    }

    pub fn tell(&mut self, nodes: &[NodeId], layout: &Layout) {
        let news = Message::Protocol(protocol::Message::Layout(AboutLayout::Here(layout.into())));
        for &node in nodes {
            self.cluster.release((if node == C0 { C1 } else { C0 }, node), codec::encode(&news));
        }
        self.run_for(ms(10));
    }

    fn files_of(&mut self, node: NodeId) -> Directory {
        self.cluster.host(node).drive.state().directory(DECISION).copy()
    }

    fn reboot_decider_on(&mut self, node: NodeId, files: Directory) {
        self.cluster.cut_power(node);
        self.cluster.swap_files(node, DECISION, files);
        self.cluster.start(node);
    }

    fn still_waits_without(&mut self, sale: TxnId) -> Result<()> {
        self.run_for(ms(3_000));
        for node in self.cluster.topology.group(DECISION).members {
            let leader = self.cluster.replica(node, DECISION).context(LOST_TRACK)?.leader;
            ensure!(leader.is_none(), "{leader:?} leads without the sale");
        }
        self.denies_no_sale(sale)
    }

    /// A cancellation needs the decision group's log, and nothing else.
    fn replicates_nothing(&mut self) -> Result<()> {
        let id = self.new_id(0);
        let response = self.call(C2, Ask::Resolve(id), ms(1_000));
        ensure!(!matches!(response, Some(Response::Decided(_))), "it was told {response:?}");
        Ok(())
    }
}

#[test]
fn a_move_and_one_old_disk_of_three_lose_no_sale() -> Result<()> {
    let (mut script, spare) = Script::with_a_group_of(3);
    let old = script.files_of(C2);
    script.hide_layouts_and_keep_out(&[C0]);
    let sale = script.sell_seat("1")?;
    let layout = script.layout_that_moves(C1, spare);
    script.tell(&[C1], &layout);
    script.reboot_decider_on(C2, old);
    script.tell(&[C0, C2, spare], &layout);
    script.hide_layouts_and_keep_out(&[]);
    script.still_waits_without(sale)
}

#[test]
fn a_move_and_two_old_disks_of_five_lose_no_sale() -> Result<()> {
    let (mut script, spare) = Script::with_a_group_of(5);
    let old = [C2, C3].map(|node| (node, script.files_of(node)));
    script.hide_layouts_and_keep_out(&[C0, C1]);
    let sale = script.sell_seat("1")?;
    let layout = script.layout_that_moves(C4, spare);
    script.tell(&[C4], &layout);
    old.into_iter().for_each(|(node, files)| script.reboot_decider_on(node, files));
    script.tell(&[C0, C1, C2, C3, spare], &layout);
    script.hide_layouts_and_keep_out(&[]);
    script.still_waits_without(sale)
}

/// The leader is gone before the others hear of its marks, so only the newcomer's floor remembers the sale.
#[test]
fn nor_if_those_disks_go_old_once_the_newcomer_has_its_floor() -> Result<()> {
    let (mut script, spare) = Script::with_a_group_of(5);
    let old = [C2, C3].map(|node| (node, script.files_of(node)));
    script.hide_layouts_and_keep_out(&[C0, C1]);
    let ask = script.transaction(vec![ledgerline_sim::clients::ops::take("block", "1", "ann")]);
    let sale = ask.id().context(LOST_TRACK)?;
    script.decide(C2, ask)?;
    script.cut(&[C3], &[C0, C1, C2, C4]);
    script.cluster.crash(C2);
    let layout = script.layout_that_moves(C4, spare);
    script.tell(&[C4, C0, C1, C3, spare], &layout);
    script.hide_layouts_and_keep_out(&[]);
    script.until(script.now() + ms(1_000), "the newcomer has its floor", |it| {
        let standing = it.cluster.replica(spare, DECISION).map(|it| it.standing);
        matches!(standing, Some(Standing::CatchingUp { .. }))
    })?;
    old.into_iter().for_each(|(node, files)| script.reboot_decider_on(node, files));
    script.cluster.network.heal();
    script.tell(&[C2, C3], &layout);
    script.still_waits_without(sale)
}

#[test]
fn a_member_that_has_lost_its_layout_still_shuts_out_a_former_leader() -> Result<()> {
    let (mut script, spare) = Script::with_a_group_of(3);
    script.hide_layouts_and_keep_out(&[C2, C0]);
    let layout = script.layout_that_moves(C2, spare);
    script.tell(&[C1], &layout);
    script.cluster.host(C1).layout = None;
    script.restart(&[C1]);
    script.hide_layouts_and_keep_out(&[C0]);
    script.replicates_nothing()
}

#[test]
fn a_former_holder_stops_on_a_peers_word_without_any_layout() -> Result<()> {
    let (mut script, spare) = Script::with_a_group_of(3);
    let layout = script.layout_that_moves(C0, spare);
    script.tell(&[C1], &layout);
    script.run_for(ms(300));
    ensure!(script.cluster.replica(C0, DECISION).is_none(), "it goes on");
    script.sell_seat("1").map(drop)
}

/// The leader has the former holder's acknowledgment first, and then that of a member which knows better.
#[test]
fn a_leader_with_a_stale_layout_makes_no_majority_with_a_former_holder() -> Result<()> {
    let (mut script, spare) = Script::with_a_group_of(5);
    script.hide_layouts_and_keep_out(&[C0, C1, C3]);
    let id = script.new_id(0);
    let call = script.send(C2, Ask::Resolve(id), ms(1_000));
    let layout = script.layout_that_moves(C4, spare);
    script.tell(&[C3], &layout);
    script.hide_layouts_and_keep_out(&[C0, C1, C4]);
    script.run_for(ms(1_200));
    let response = script.response(call);
    ensure!(matches!(response, Some(Response::Unavailable(_))), "it was told {response:?}");
    Ok(())
}

#[test]
fn files_from_an_earlier_tenure_count_for_nothing() -> Result<()> {
    let (mut script, spare) = Script::with_a_group_of(3);
    let layout = script.layout_that_moves(C1, spare);
    script.tell(&[C0, C1, C2, spare], &layout);
    script.sell_seat("1")?;
    script.hide_layouts_and_keep_out(&[C1]);
    let layout = script.layout_that_moves(spare, C1);
    script.tell(&[C0, C1, C2, spare], &layout);
    let replica = script.cluster.replica(C1, DECISION).context(LOST_TRACK)?;
    let is_lost = matches!(replica.standing, Standing::Suspect { lost: true, .. });
    ensure!(is_lost && replica.storage.set_aside_bytes > 0, "it is {replica:?}");
    script.lose_held();
    script.finish()
}
