//! A planned move meets one lost disk, at each of its stages.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Topology, TxnId};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, Admin};
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::healing::{is_whole_without, removal};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes};

use crate::{C0, C1, LOST_TRACK, SEATS, Script, forgetful};

const DECISION: GroupId = GroupId(1);
const SHARD: GroupId = GroupId(2);

/// A group of three, of which one follower is to leave.
struct Move {
    script: Script,
    group: GroupId,
    leader: NodeId,
    leaving: NodeId,
    third: NodeId,
}

impl Move {
    fn of(group: GroupId) -> Result<Self> {
        Self::among(forgetful(3_600), group)
    }

    fn among(setup: Setup, group: GroupId) -> Result<Self> {
        let mut script = Script::with(setup.with_spares(1, 1));
        script.sell_seat("0")?;
        script.run_for(ms(3_000));
        let (leader, members) =
            (script.await_leader(group)?, script.cluster.topology.group(group).members);
        let leaving = if group == SHARD { SEATS[1] } else { C1 };
        let third = members.into_iter().find(|&it| it != leader && it != leaving);
        Ok(Self { script, group, leader, leaving, third: third.context(LOST_TRACK)? })
    }

    /// The third replica exchanges nothing with its group, and these nodes do not answer the census.
    fn cut_off_the_third(&mut self, uncounted: Vec<NodeId>) {
        let Self { group, third, .. } = *self;
        self.script.cluster.hold = Some(Box::new(move |(from, to), message| match message {
            Message::Replica(of, _) => *of == group && [from, to].contains(&third),
            Message::Protocol(protocol::Message::Census(_)) => uncounted.contains(&from),
            _ => false,
        }));
    }

    fn order(&mut self) {
        let request = removal(&self.script.cluster.topology, self.leaving, false);
        self.script.cluster.ask(C0, request);
    }

    fn has_begun(&self) -> bool {
        !self.script.cluster.topology.group(self.group).members.contains(&self.leaving)
    }

    /// Stops when the planner has its reports. Runs are deterministic, so a rehearsal says when that is.
    fn about_to_begin(group: GroupId) -> Result<Self> {
        let [mut rehearsal, mut it] = [Self::of(group)?, Self::of(group)?];
        rehearsal.order();
        rehearsal.await_the_beginning()?;
        it.order();
        let left = rehearsal.script.now() - it.script.now();
        it.script.run_for(left - ms(150));
        Ok(it)
    }

    fn await_the_beginning(&mut self) -> Result<()> {
        let Self { group, leaving, .. } = *self;
        self.script.until(self.script.now() + ms(5_000), "the member has moved", |it| {
            !it.cluster.topology.group(group).members.contains(&leaving)
        })
    }

    fn spare(&self) -> NodeId {
        NodeId(if self.group == SHARD { 12 } else { 13 })
    }

    /// Only the leader and the node that leaves have the sale when the move begins.
    fn sell_at_the_last_moment(&mut self) -> Result<TxnId> {
        self.cut_off_the_third(Vec::new());
        let sale = self.script.sell_seat("1")?;
        ensure!(!self.has_begun(), "{LOST_TRACK}");
        self.await_the_beginning().map(|()| sale)
    }

    fn wipe(&mut self, node: NodeId) {
        self.script.cluster.crash(node);
        self.script.cluster.swap_files(node, self.group, Directory::default());
        self.script.cluster.start(node);
    }

    /// Its node keeps the layout.
    fn wipe_only_the_replica(&mut self, node: NodeId) {
        let layout = self.script.cluster.host(node).layout.clone();
        self.script.cluster.crash(node);
        self.script.cluster.swap_files(node, self.group, Directory::default());
        self.script.cluster.host(node).layout = layout;
        self.script.cluster.start(node);
    }

    /// Neither in its status, nor to an operator who vouches that it has only rebooted.
    fn inherits_without_passing_for_rebooted(&mut self, newcomer: NodeId) -> Result<()> {
        self.script.run_for(ms(3_000));
        self.script.cluster.admin(newcomer, Admin::VouchTorn(self.group));
        self.script.run_for(ms(100));
        let replica = self.script.cluster.replica(newcomer, self.group).context(LOST_TRACK)?;
        ensure!(replica.last_index > 0, "{LOST_TRACK}");
        let standing = replica.standing;
        ensure!(matches!(standing, Standing::Suspect { lost: true, .. }), "it is {standing:?}");
        ensure!(replica.storage.has_lost_data, "`vouch --name` would not ask for `--accept-loss`");
        Ok(())
    }

    fn ends_unaided(mut self, sold: &[&str]) -> Result<()> {
        let leaving = self.leaving;
        self.script.wait(ms(20_000), |sim| is_whole_without(&sim.cluster.topology, &[leaving]))?;
        self.script.run_for(ms(1_000));
        self.script.finds_sold(sold)?;
        self.script.finish()
    }
}

/// A leaving node that only the catalog cannot hear is replaced at once, and still holds a copy that counts.
#[test]
fn no_member_moves_while_another_lags() -> Result<()> {
    for group in [Topology::CATALOG, DECISION, SHARD] {
        for seems_silent in [false, true] {
            let mut it = Move::of(group)?;
            it.cut_off_the_third(Vec::from_iter(seems_silent.then_some(it.leaving)));
            it.script.sell_seat("1")?;
            it.script.run_for(ms(3_000));
            it.order();
            it.script.run_for(ms(5_000));
            ensure!(it.script.cluster.topology.is_leaving(it.leaving), "{LOST_TRACK}");
            ensure!(!it.has_begun(), "group {group} has given up one of two copies");
            it.wipe(it.leader);
            it.script.lose_held();
            it.ends_unaided(&["0", "1"])?;
        }
    }
    Ok(())
}

#[test]
fn nor_while_one_hears_its_leader_but_gets_no_entries() -> Result<()> {
    let mut it = Move::of(SHARD)?;
    let third = it.third;
    it.script.hold(move |(_, to), message| to == third && message.contains("Append"));
    it.script.sell_seat("1")?;
    it.script.run_for(ms(1_100));
    it.order();
    it.script.run_for(ms(5_000));
    let replica = it.script.cluster.replica(third, SHARD).context(LOST_TRACK)?;
    ensure!(replica.leader == Some(it.leader), "{LOST_TRACK}");
    ensure!(!it.has_begun(), "the shard has given up one of two copies");
    it.script.lose_held();
    it.ends_unaided(&["0", "1"])
}

#[test]
fn a_disk_that_is_lost_before_the_newcomer_has_joined_stops_no_group() -> Result<()> {
    for group in [Topology::CATALOG, DECISION, SHARD] {
        let mut it = Move::about_to_begin(group)?;
        let spare = it.spare();
        it.script.cluster.pause(spare);
        it.await_the_beginning()?;
        it.script.run_for(ms(100));
        it.wipe(it.leader);
        it.script.cluster.resume(spare, ms(0));
        it.ends_unaided(&["0"]).with_context(|| format!("group {group}"))?;
    }
    Ok(())
}

/// The newcomer's files are then as after a reboot, for which a decision group needs an operator's word.
#[test]
fn a_sale_that_only_the_former_holder_still_has_is_kept() -> Result<()> {
    for group in [DECISION, SHARD] {
        for wiped_after in [0, 100, 600, 3_000] {
            let mut it = Move::about_to_begin(group)?;
            let (sale, spare) = (it.sell_at_the_last_moment()?, it.spare());
            it.script.run_for(ms(wiped_after));
            it.wipe(it.leader);
            it.script.restart(&[it.leaving]);
            it.script.lose_held();
            it.script.run_for(ms(4_000));
            it.script.cluster.admin(spare, Admin::VouchRebooted(DECISION));
            it.script.denies_no_sale(sale)?;
            let case = format!("group {group}, wiped after {wiped_after} ms");
            it.ends_unaided(&["0", "1"]).context(case)?;
        }
    }
    Ok(())
}

/// The third replica answers the newcomer, but gets no entries. No table arrives before the leader's is lost.
#[test]
fn a_newcomer_does_not_give_those_files_up_by_joining() -> Result<()> {
    let mut it = Move::about_to_begin(SHARD)?;
    it.sell_at_the_last_moment()?;
    let third = it.third;
    it.script.hold(move |(_, to), message| {
        message.contains("Chunk") || to == third && message.contains("Raft(")
    });
    it.script.run_for(ms(300));
    it.wipe(it.leader);
    it.script.lose_held();
    it.ends_unaided(&["0", "1"])
}

#[test]
fn they_outlast_both_other_disks() -> Result<()> {
    let mut it = Move::about_to_begin(SHARD)?;
    it.sell_at_the_last_moment()?;
    [it.leader, it.third].into_iter().for_each(|node| it.wipe(node));
    it.script.lose_held();
    it.ends_unaided(&["0", "1"])
}

#[test]
fn files_for_which_no_witness_speaks_are_not_believed() -> Result<()> {
    let mut it = Move::about_to_begin(DECISION)?;
    let backups = [it.leader, it.leaving]
        .map(|node| (node, it.script.cluster.host(node).drive.state().directory(DECISION).copy()));
    let sale = it.sell_at_the_last_moment()?;
    it.script.run_for(ms(100));
    for (node, files) in backups {
        let layout = it.script.cluster.host(node).layout.clone();
        it.script.cluster.cut_power(node);
        it.script.cluster.swap_files(node, DECISION, files);
        it.script.cluster.host(node).layout = layout;
        it.script.cluster.start(node);
    }
    it.script.lose_held();
    it.script.run_for(ms(5_000));
    let spare = it.spare();
    let replica = it.script.cluster.replica(spare, DECISION).context(LOST_TRACK)?;
    ensure!(replica.last_index > 0 && replica.storage.has_lost_data, "it has {replica:?}");
    it.script.denies_no_sale(sale)
}

/// It was down when it was moved, so it has kept no witness. A group that had its majority no longer counts that disk.
#[test]
fn nor_are_those_of_a_holder_that_has_rebooted_since_an_ordinary_move() -> Result<()> {
    let mut it = Move::of(SHARD)?;
    let spare = it.spare();
    it.script.cluster.cut_power(it.leaving);
    it.script.hold(move |(from, to), sent| sent.is_within(SHARD) && [from, to].contains(&spare));
    it.order();
    it.await_the_beginning()?;
    it.script.cluster.start(it.leaving);
    it.script.run_for(ms(4_000));
    probes::demand("a newcomer inherits its predecessor's files")?;
    it.script.lose_held();
    it.script.hold(move |(from, to), sent| {
        from == spare && sent.contains("is_lost: true") || to == spare && sent.is_within(SHARD)
    });
    it.script.run_for(ms(100));
    let offers_no_log = it.script.cluster.held.iter().any(|it| it.0.0 == spare);
    ensure!(offers_no_log, "it could refound the shard from those files");
    Ok(())
}

/// The power goes everywhere, or only where the former holder and the leader are.
#[test]
fn those_of_a_holder_that_had_stopped_are_believed_after_a_power_cut() -> Result<()> {
    for group in [DECISION, SHARD] {
        for is_everywhere in [true, false] {
            let mut it = Move::about_to_begin(group)?;
            let spare = it.spare();
            it.script.cluster.pause(spare);
            it.await_the_beginning()?;
            it.script.run_for(ms(100));
            let all = it.script.setup.topology.nodes();
            let is_hit =
                |node: &NodeId| is_everywhere || [it.leader, it.leaving, spare].contains(node);
            let hit = Vec::from_iter(all.filter(is_hit));
            hit.iter().for_each(|&node| it.script.cluster.cut_power(node));
            hit.iter().for_each(|&node| it.script.cluster.start(node));
            let case = format!("group {group}, everywhere: {is_everywhere}");
            it.script.sell_seat("1").context(case)?;
            it.ends_unaided(&["0", "1"])?;
        }
    }
    Ok(())
}

fn cut_the_power_as_a_member_moves(size: usize, group: GroupId, after_ms: u64) -> Result<()> {
    let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
    let mut it = Move::among(Setup::steady(shape), group)?;
    it.leaving = it.script.cluster.topology.group(group).members[1];
    it.order();
    it.await_the_beginning()?;
    it.script.run_for(ms(after_ms));
    it.script.cut_all_power();
    it.script.start_all_but(&[]);
    it.script.sell_seat("1").context(format!("no sale after a cut {after_ms} ms into a move"))?;
    it.ends_unaided(&["0", "1"])
}

#[test]
fn twelve_sell_after_a_power_cut_at_any_moment_of_a_move() -> Result<()> {
    for after_ms in [0, 2, 6, 20, 26] {
        cut_the_power_as_a_member_moves(12, DECISION, after_ms)?;
        cut_the_power_as_a_member_moves(12, SHARD, after_ms)?;
    }
    Ok(())
}

// Known issue: power-cut-in-a-move-stops-sales
#[test]
#[should_panic(expected = "no sale after a cut 0 ms into a move")]
fn so_do_three_if_the_former_holder_has_yet_to_stop() {
    cut_the_power_as_a_member_moves(3, DECISION, 0).unwrap();
}

// Known issue: power-cut-in-a-move-stops-sales
#[test]
#[should_panic(expected = "no sale after a cut 15 ms into a move")]
fn and_if_the_newcomer_has_joined_but_has_no_entry_yet() {
    cut_the_power_as_a_member_moves(3, DECISION, 15).unwrap();
}

#[test]
fn a_newcomer_without_a_table_passes_on_the_entries_that_only_it_has() -> Result<()> {
    for group in [DECISION, SHARD] {
        let mut it = Move::about_to_begin(group)?;
        let third = it.third;
        it.script.hold(|_, message| message.contains("Chunk"));
        it.await_the_beginning()?;
        it.script.run_for(ms(1_000));
        let of_the_group = format!("Replica({group:?}");
        it.script.hold(move |(_, to), message| {
            let has_entries = message.contains(&of_the_group) && message.contains("MsgAppend");
            message.contains("Chunk") || to == third && has_entries
        });
        it.script.sell_seat("1")?;
        it.wipe(it.leader);
        it.script.lose_held();
        it.ends_unaided(&["0", "1"]).with_context(|| format!("group {group}"))?;
    }
    Ok(())
}

#[test]
fn a_newcomer_waits_for_no_entry_that_only_a_lost_disk_had() -> Result<()> {
    let mut it = Move::about_to_begin(DECISION)?;
    it.script.run_for(ms(100));
    let of_the_group = format!("Replica({DECISION:?}");
    it.script.hold(move |_, message| {
        message.contains(&of_the_group)
            && ["MsgAppend", "MsgSnapshot"].iter().any(|it| message.contains(it))
    });
    it.script.begin(C0, vec![ops::take("block", "1", "ann")]);
    it.await_the_beginning()?;
    it.script.run_for(ms(200));
    it.wipe(it.leader);
    it.script.lose_held();
    it.ends_unaided(&["0"])
}

/// It hears of its first life from the third replica, before it inherits or only afterwards.
#[test]
fn a_newcomer_that_has_joined_and_lost_its_disk_does_not_pass_for_rebooted() -> Result<()> {
    for hears_late in [false, true] {
        let mut it = Move::about_to_begin(DECISION)?;
        let spare = it.spare();
        it.await_the_beginning()?;
        it.script.run_for(ms(200));
        it.cut_off_the_third(vec![spare]);
        it.script.sell_seat("1")?;
        it.script.cluster.crash(it.leader);
        let layout = it.script.cluster.host(spare).layout.clone();
        it.script.cluster.crash(spare);
        it.script.cluster.swap_files(spare, DECISION, Directory::default());
        it.script.cluster.host(spare).layout = layout;
        it.script.cluster.start(spare);
        it.script.run_for(ms(if hears_late { 2_000 } else { 0 }));
        it.script.lose_held();
        it.script.run_for(ms(3_000));
        let replica = it.script.cluster.replica(spare, DECISION).context(LOST_TRACK)?;
        ensure!(replica.last_index > 0 && replica.storage.has_lost_data, "it has {replica:?}");
    }
    Ok(())
}

#[test]
fn nor_if_no_peer_can_tell_it_of_its_first_life() -> Result<()> {
    let five = || Setup::steady(Shape { coordinators: 5, replicas: 5, ..Shape::default() });
    let of_three = [Topology::CATALOG, DECISION, SHARD].map(|group| (forgetful(3_600), group));
    for (setup, group) in of_three.into_iter().chain([(five(), DECISION)]) {
        let mut it = Move::among(setup, group)?;
        let before = it.script.cluster.topology.group(group).members;
        it.order();
        it.await_the_beginning()?;
        it.script.run_for(ms(300));
        let members = it.script.cluster.topology.group(group).members;
        let (peers, new): (Vec<_>, Vec<_>) =
            members.into_iter().partition(|it| before.contains(it));
        peers.into_iter().for_each(|peer| it.script.cluster.crash(peer));
        it.wipe_only_the_replica(new[0]);
        let case = format!("group {group} of {}", members.len());
        it.inherits_without_passing_for_rebooted(new[0]).context(case)?;
    }
    Ok(())
}

/// Only the leader knows of that life, and the third replica answers as if there had been none.
#[test]
fn nor_if_it_had_joined_by_a_vouch_that_its_only_peer_has_missed() -> Result<()> {
    let mut it = Move::about_to_begin(DECISION)?;
    let spare = it.spare();
    it.cut_off_the_third(vec![spare]);
    it.await_the_beginning()?;
    it.script.run_for(ms(2_000));
    it.script.cluster.admin(spare, Admin::Vouch(DECISION));
    it.script.run_for(ms(2_000));
    it.script.sell_seat("1")?;
    it.script.cluster.crash(it.leader);
    it.wipe_only_the_replica(spare);
    it.script.lose_held();
    it.inherits_without_passing_for_rebooted(spare)
}

/// The founder is gone before its log has arrived.
#[test]
fn nor_if_it_has_only_accepted_an_invitation() -> Result<()> {
    let mut it = Move::about_to_begin(SHARD)?;
    let spare = it.spare();
    it.script.cluster.pause(spare);
    it.await_the_beginning()?;
    it.script.run_for(ms(100));
    it.script.sell_seat("1")?;
    it.script.cluster.crash(it.leader);
    it.script.hold(move |(_, to), message| to == spare && message.contains("Raft("));
    it.script.cluster.resume(spare, ms(0));
    it.script.until(it.script.now() + ms(5_000), "it has been invited", |script| {
        let replica = script.cluster.replica(spare, SHARD);
        replica.is_some_and(|it| it.last_index > 0 && it.term.era().0 > 0)
    })?;
    it.script.run_for(ms(50));
    it.script.cluster.crash(it.third);
    it.script.cluster.cut_power(spare);
    it.script.cluster.start(spare);
    it.inherits_without_passing_for_rebooted(spare)
}

#[test]
fn a_leader_whose_peers_are_drained_is_moved_without_a_handover() -> Result<()> {
    for group in [DECISION, SHARD] {
        let mut it = Move::of(group)?;
        for peer in [it.leaving, it.third] {
            it.script.cluster.admin(peer, Admin::Drain);
        }
        it.script.run_for(ms(4_000));
        it.leaving = it.leader;
        it.order();
        it.ends_unaided(&["0"]).with_context(|| format!("group {group}"))?;
    }
    Ok(())
}
