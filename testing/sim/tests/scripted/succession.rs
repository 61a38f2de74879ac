//! Shards are split and merged, and something goes wrong at the worst moment.

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::Stage;
use ledgerline_model::status::Halt;
use ledgerline_model::{Answer, GroupId, NodeId, Op, ReadRequest, Timestamp, Topology, kv};
use ledgerline_node::Message;
use ledgerline_protocol::{
    self as protocol, AboutSuccession, HeirReport, Response, Scanned, Supply, ToShard, Tuning,
};
use ledgerline_sim::clients::ops;
use ledgerline_sim::healing::{has_no_leftovers, is_whole_without};
use ledgerline_sim::splitting::replacement;
use ledgerline_sim::{Setup, Shape, ms, probes};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script, forgetful};

const DECISION: GroupId = GroupId(1);
const PARENT: GroupId = GroupId(2);
const HEIRS: [GroupId; 2] = [GroupId(3), GroupId(4)];
/// Enough that each heir has some.
const BLOCKS: usize = 8;

fn block(number: usize) -> String {
    format!("block-{number}")
}

/// A seat and a counter in every block.
fn sale(seat: &str) -> Vec<Op> {
    let ops =
        |it| [ops::take(&block(it), seat, "ann"), ops::add(&block(it), "sold", 1, None, None)];
    (0..BLOCKS).flat_map(ops).collect()
}

fn counts(snapshot: Option<Timestamp>) -> Ask {
    Ask::Read(ReadRequest {
        snapshot,
        reads: (0..BLOCKS).map(|it| ops::get(&block(it), "sold")).collect(),
    })
}

fn about_succession(message: &Message) -> Option<&AboutSuccession> {
    if let protocol::Message::Succession(_, it) = message.protocol()? { Some(it) } else { None }
}

fn is_sealed_report(message: &Message) -> bool {
    matches!(about_succession(message), Some(AboutSuccession::Report(HeirReport::Sealed(_))))
}

fn is_about_layout(message: &Message) -> bool {
    matches!(message.protocol(), Some(protocol::Message::Layout(_)))
}

/// A parcel that would go on from the middle of the table.
fn is_later_parcel(message: &Message) -> bool {
    matches!(about_succession(message),
        Some(AboutSuccession::Want(from) | AboutSuccession::Answer(from, _, Supply::Parcel(_))) if from.scanned != Scanned::Nothing)
}

impl Script {
    fn ready_to_split(setup: Setup) -> Result<Self> {
        let mut script = Self::with(setup.with_room_to_grow(9));
        script.commit(C0, sale("first")).map(|()| script)
    }

    fn steady_and_ready_to_split() -> Result<Self> {
        Self::ready_to_split(Setup::steady(Shape::default()))
    }

    pub fn ask_to_replace(&mut self, parents: &[GroupId], cancel: bool) {
        let request = replacement(&self.cluster.topology, parents, cancel);
        self.cluster.ask(C0, request);
    }

    pub fn stage(&self) -> Option<Stage> {
        self.cluster.topology.layout().successions.last().map(|it| it.stage)
    }

    pub fn await_stage(&mut self, what: &str, is_it: impl Fn(Stage) -> bool) -> Result<()> {
        self.until(self.now() + ms(15_000), what, |script| script.stage().is_some_and(&is_it))
    }

    fn split_until_sealing(&mut self) -> Result<()> {
        self.ask_to_replace(&[PARENT], false);
        self.await_stage("it is sealing", |it| matches!(it, Stage::Sealing(_)))
    }

    pub fn replace(&mut self, parents: &[GroupId]) -> Result<()> {
        self.ask_to_replace(parents, false);
        self.until(self.now() + ms(15_000), "the parents are retired", |script| {
            script.cluster.topology.group(parents[0]).is_retired
        })
    }

    fn end_the_split(&mut self) -> Result<()> {
        self.replace(&[PARENT])?;
        self.commit(C0, sale("last"))?;
        self.finish()
    }

    fn snapshot_of_counts(&mut self, via: NodeId, at: Option<Timestamp>) -> Result<Timestamp> {
        match self.call(via, counts(at), ms(2_000)) {
            Some(Response::Read(read)) => Ok(read.snapshot),
            other => bail!("expected a read, not {other:?}"),
        }
    }

    pub fn halt_of(&mut self, group: GroupId) -> Option<Halt> {
        let members = self.cluster.topology.group(group).members;
        members.into_iter().find_map(|it| self.cluster.replica(it, group)?.halt())
    }
}

/// The history's checkers judge what the old snapshot shows.
#[test]
fn old_snapshots_and_resends_outlast_a_split_and_a_merge() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    let old = script.snapshot_of_counts(C0, None)?;
    let again = script.transaction(sale("second"));
    for parents in [&[PARENT][..], &HEIRS] {
        script.decide(C0, again.clone())?;
        script.replace(parents)?;
        script.decide(C1, again.clone())?;
        script.commit(C0, sale(&format!("{parents:?}")))?;
        script.snapshot_of_counts(C1, Some(old))?;
    }
    ensure!(script.cluster.topology.spares().count() == 9, "some nodes are not spares again");
    script.wait(ms(2_000), |sim| has_no_leftovers(&mut sim.cluster))?;
    script.finish()
}

/// But for the first, since a new group forms only with all of its members.
#[test]
fn a_split_ends_though_a_node_is_destroyed_at_any_stage() -> Result<()> {
    let stages: [fn(Stage) -> bool; 3] =
        [|it| it == Stage::Copying, |it| matches!(it, Stage::Sealing(_)), Stage::is_committed];
    let destroy = |is_the_stage, group| {
        let shape = Shape { coordinators: 4, ..Shape::default() };
        let mut script = Script::ready_to_split(Setup::steady(shape))?;
        script.ask_to_replace(&[PARENT], false);
        script.await_stage("the stage has begun", is_the_stage)?;
        let first = script.cluster.topology.group(group).members[0];
        let node = script.cluster.leader(group).unwrap_or(first);
        script.cluster.crash(node);
        script.wait(ms(60_000), |sim| {
            ensure!(sim.cluster.topology.group(PARENT).is_retired, "the split has not ended");
            is_whole_without(&sim.cluster.topology, &[node])
        })?;
        script.commit(if node == C0 { C1 } else { C0 }, sale("last"))?;
        script.finish()
    };
    for (number, is_the_stage) in stages.into_iter().enumerate() {
        for group in [Topology::CATALOG, PARENT, HEIRS[0]] {
            destroy(is_the_stage, group)
                .with_context(|| format!("stage {number}, group {group}"))?;
        }
    }
    Ok(())
}

#[test]
fn timers_follow_a_split_and_a_merge() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    for (round, parents) in [&[PARENT][..], &HEIRS].into_iter().enumerate() {
        let name = format!("cart-{round}");
        let set = |it| {
            let undo = vec![ops::add(&block((it + 1) % BLOCKS), "sold", -1, None, None)];
            ops::set_timer(&block(it), &name, 20_000, undo, &format!("{name}-{it}"))
        };
        let pending = |script: &mut Script| {
            let reads = (0..BLOCKS).map(|it| ops::get_timer(&block(it), &name)).collect();
            match script.call(C1, Ask::Read(ReadRequest { snapshot: None, reads }), ms(2_000)) {
                Some(Response::Read(read)) => {
                    Ok(read.results.iter().filter(|it| **it != Answer::Timer(None)).count())
                }
                other => bail!("expected a read, not {other:?}"),
            }
        };
        let due = script.now() + ms(20_000);
        script.commit(C0, (0..BLOCKS).map(set).collect())?;
        script.replace(parents)?;
        script.commit(C0, vec![ops::cancel_timer(&block(0), &name)])?;
        ensure!(pending(&mut script)? == BLOCKS - 1, "a timer is lost or early");
        let left = due - script.now();
        script.run_for(left + ms(1_000));
        ensure!(pending(&mut script)? == 0, "a timer has not fired");
        script.snapshot_of_counts(C0, None)?;
    }
    script.finish()
}

#[test]
fn what_waits_at_a_sealed_parent_commits_at_its_heirs_at_once() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.cluster.hold = Some(Box::new(|_, it| is_sealed_report(it)));
    script.split_until_sealing()?;
    script.run_for(ms(20));
    let call = script.begin(C0, sale("second"));
    ensure!(script.response(call).is_none(), "the parent is not sealed");
    script.release();
    script.run_for(ms(150));
    ensure!(matches!(script.response(call), Some(Response::Decided(_))), "it still waits");
    script.end_the_split()
}

#[test]
fn a_parent_is_not_sealed_while_it_has_yet_to_hear_of_a_commit() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.cluster.hold = Some(Box::new(|(from, to), it| {
        from <= C2
            && SEATS.contains(&to)
            && matches!(it.protocol(), Some(protocol::Message::Shard(ToShard::Finish(_))))
    }));
    script.commit_unlogged(C0, sale("second"))?;
    script.split_until_sealing()?;
    script.run_for(ms(300));
    script.release();
    script.end_the_split()
}

#[test]
fn a_parents_new_leader_is_not_sealed_before_it_has_taken_over() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.commit_unlogged(C0, sale("second"))?;
    script.cluster.crash(SEATS[0]);
    script.cluster.hold = Some(Box::new(|(_, to), it| {
        SEATS.contains(&to)
            && matches!(it.protocol(), Some(protocol::Message::Shard(ToShard::Page(_))))
    }));
    script.split_until_sealing()?;
    script.run_for(ms(300));
    script.release();
    script.end_the_split()
}

#[test]
fn a_replaced_parents_new_leader_keeps_no_read_waiting() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.hold(|_, message| message.contains("ShardRead"));
    script.send(C0, counts(None), ms(100));
    script.run_for(ms(200));
    let (_, read) = script.lose_held().remove(0);
    // The parent is not retired until its heirs have taken over.
    script.hold(|_, message| message.is_page());
    script.ask_to_replace(&[PARENT], false);
    script.await_stage("it is committed", Stage::is_committed)?;
    script.run_for(ms(300));
    script.restart(&SEATS);
    let leader = script.await_leader(PARENT)?;
    script.run_for(ms(100));
    script.cluster.release((C0, leader), read);
    script.run_for(ms(100));
    let stats = script.shard_stats(leader).expect(LOST_TRACK);
    ensure!((stats.reads, stats.unanswered) == (1, 0), "{stats:?}");
    script.release();
    script.end_the_split()
}

#[test]
fn a_seal_counts_for_nothing_once_the_parent_has_a_leader_that_knows_of_none() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.cluster.hold = Some(Box::new(|_, it| {
        matches!(about_succession(it), Some(AboutSuccession::Report(HeirReport::CaughtUp)))
    }));
    script.ask_to_replace(&[PARENT], false);
    script.run_for(ms(2_000));
    script.lose_held();
    script.cluster.hold = Some(Box::new(|(_, to), it| {
        is_sealed_report(it) || SEATS[1..].contains(&to) && is_about_layout(it)
    }));
    script.split_until_sealing()?;
    script.run_for(ms(30));
    script.cluster.drain(SEATS[0]);
    script.commit_unlogged(C0, sale("second"))?;
    ensure!(matches!(script.stage(), Some(Stage::Sealing(_))), "{LOST_TRACK}");
    script.release();
    script.end_the_split()
}

#[test]
fn a_parent_stays_sealed_however_long_it_hears_of_no_decision() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.cluster.hold = Some(Box::new(|_, it| is_sealed_report(it)));
    script.split_until_sealing()?;
    script.run_for(ms(50));
    script.release();
    // Nor does the decision group's leader, whose log would otherwise refuse the parent's votes.
    script.cluster.hold = Some(Box::new(|(_, to), it| {
        (to == C2 || SEATS.contains(&to))
            && (is_about_layout(it) || matches!(it, Message::Replica(Topology::CATALOG, _)))
    }));
    script.await_stage("it is committed", Stage::is_committed)?;
    for seat in ["second", "third", "fourth", "fifth"] {
        script.begin(C2, sale(seat));
        script.run_for(ms(1_000));
    }
    script.lose_held();
    script.end_the_split()
}

#[test]
fn reports_of_an_abandoned_try_do_not_commit_the_next() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.cluster.hold = Some(Box::new(|_, it| is_sealed_report(it)));
    script.split_until_sealing()?;
    script.await_stage("it is abandoned", |it| it == Stage::Copying)?;
    script.commit(C0, sale("second"))?;
    let old_reports = std::mem::take(&mut script.cluster.held);
    script.split_until_sealing()?;
    script.cluster.hold = Some(Box::new(|(_, to), it| {
        about_succession(it).is_some() || SEATS.contains(&to) && is_about_layout(it)
    }));
    for (link, bytes) in old_reports {
        script.cluster.release(link, bytes);
    }
    script.run_for(ms(200));
    ensure!(!script.stage().is_some_and(Stage::is_committed), "it has counted the old reports");
    script.release();
    script.end_the_split()
}

#[test]
fn an_heir_takes_nothing_over_before_the_decision_and_a_cancelled_one_frees_its_nodes() -> Result<()>
{
    let mut script = Script::steady_and_ready_to_split()?;
    script.cluster.hold = Some(Box::new(|_, it| is_sealed_report(it)));
    script.split_until_sealing()?;
    script.run_for(ms(300));
    ensure!(HEIRS.iter().all(|&it| script.cluster.leader(it).is_some()), "an heir is taking over");
    script.ask_to_replace(&[PARENT], true);
    script.commit(C0, sale("second"))?;
    script.release();
    script.wait(ms(2_000), |sim| has_no_leftovers(&mut sim.cluster))?;
    ensure!(
        script.stage().is_none() && script.cluster.topology.spares().count() == 9,
        "it goes on"
    );
    script.end_the_split()
}

#[test]
fn a_gateway_and_a_parent_that_have_missed_the_split_give_no_stale_read() -> Result<()> {
    let mut script =
        Script::ready_to_split(Setup::steady(Shape { coordinators: 6, ..Shape::default() }))?;
    let (topology, leader) = (script.cluster.topology.clone(), script.await_leader(DECISION)?);
    let is_apart =
        |it: &&NodeId| **it != leader && !topology.group(Topology::CATALOG).members.contains(it);
    let stale = *topology.coordinators().iter().find(is_apart).context(LOST_TRACK)?;
    script.cluster.hold = Some(Box::new(|_, it| is_sealed_report(it)));
    script.split_until_sealing()?;
    script.run_for(ms(50));
    script.release();
    script.cluster.hold = Some(Box::new(move |(_, to), it| {
        (to == stale || topology.shard_of(to) == Some(PARENT)) && is_about_layout(it)
    }));
    script.commit_unlogged(stale, sale("second"))?;
    let response = script.call(stale, counts(None), ms(1_000));
    ensure!(matches!(response, Some(Response::Unavailable(_))), "it was told {response:?}");
    let call = script.send(stale, counts(None), ms(2_000));
    script.run_for(ms(50));
    script.release();
    script.run_for(ms(100));
    ensure!(matches!(script.response(call), Some(Response::Read(_))), "the read still waits");
    script.end_the_split()
}

/// It takes 16 MB a second, and has more versions than a stretch holds by the time that the scan begins.
#[test]
fn a_split_gets_past_a_key_that_is_written_faster_than_a_scan_is_paced() -> Result<()> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { chunk_bytes: 64 << 10, ..setup.tuning };
    let mut script = Script::ready_to_split(Setup { tuning, ..setup })?;
    let map = ops::put("gala", "map", &"x".repeat(160_000));
    for round in 0.. {
        if round == 50 {
            script.ask_to_replace(&[PARENT], false);
        } else if script.cluster.topology.group(PARENT).is_retired {
            break;
        }
        ensure!(round < 500, "the split is still {:?}", script.stage());
        let ask = script.transaction(vec![map.clone()]);
        script.send(C0, ask, ms(5_000));
        script.run_for(ms(10));
    }
    script.finish()
}

/// Each parcel has one row, and a stretch ends long before a counter's versions do.
fn in_crumbs(setup: Setup) -> Setup {
    Setup { tuning: Tuning { chunk_bytes: 16, ..setup.tuning }, ..setup }
}

#[test]
fn a_copy_goes_on_through_sales_and_changes_of_leader_on_both_sides() -> Result<()> {
    let mut script = Script::ready_to_split(in_crumbs(Setup::steady(Shape::default())))?;
    let mut snapshots = Vec::new();
    for number in 0..400 {
        if number == 100 {
            script.ask_to_replace(&[PARENT], false);
        } else if number % 20 == 0 && script.stage() == Some(Stage::Copying) {
            let leader = script.await_leader([PARENT, HEIRS[0], HEIRS[1]][number / 20 % 3])?;
            script.restart(&[leader]);
            snapshots.push(script.snapshot_of_counts(C0, None)?);
        }
        script.commit_unlogged(C0, sale(&number.to_string()))?;
    }
    ensure!(snapshots.len() >= 3, "{LOST_TRACK}");
    script.replace(&[PARENT])?;
    ensure!(script.cluster.topology.stores()[0].shards == HEIRS, "it has begun afresh");
    snapshots.into_iter().try_for_each(|it| script.snapshot_of_counts(C0, Some(it)).map(drop))?;
    script.finish()
}

#[test]
fn a_key_that_was_half_copied_stays_deleted_though_its_deletion_has_expired() -> Result<()> {
    let mut setup = in_crumbs(forgetful(1));
    setup.tuning.merge_runs = 2;
    let mut script = Script::ready_to_split(setup)?;
    script.cluster.hold = Some(Box::new(|_, it| is_later_parcel(it)));
    script.ask_to_replace(&[PARENT], false);
    script.run_for(ms(1_500));
    let delete =
        |it| ["first", "sold"].map(|key| ops::kv(&block(it), key, kv::Change::Delete, None));
    script.commit(C0, (0..BLOCKS).flat_map(delete).collect())?;
    for _ in 0..40 {
        script.commit(C0, vec![ops::put("other", "key", &"x".repeat(2_000))])?;
    }
    // Only the leader has no stretch from before the deletions.
    script.cluster.hold =
        Some(Box::new(|(_, to), it| SEATS[1..].contains(&to) && is_later_parcel(it)));
    script.replace(&[PARENT])?;
    script.lose_held();
    script.commit(C0, sale("first"))?;
    probes::demand("the last version that an heir has copied has expired")?;
    script.finish()
}

#[test]
fn a_copy_that_no_replica_can_continue_is_cancelled() -> Result<()> {
    let mut script = Script::ready_to_split(in_crumbs(forgetful(60)))?;
    script.cluster.hold = Some(Box::new(|_, it| is_later_parcel(it)));
    script.ask_to_replace(&[PARENT], false);
    script.run_for(ms(1_500));
    ["second", "third"].into_iter().try_for_each(|seat| script.commit(C0, sale(seat)))?;
    script.run_for(ms(500));
    script.restart(&SEATS);
    script.lose_held();
    script.until(script.now() + ms(6_000), "it is cancelled", |script| script.stage().is_none())?;
    probes::demand("a succession is cancelled because an heir is stranded")?;
    script.end_the_split()
}

#[test]
fn heirs_expose_a_decision_group_that_has_forgotten_their_retired_parents_commits() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    let backup = script.back_up(DECISION);
    let id = script.sell_seat("1")?;
    script.replace(&[PARENT])?;
    script.run_for(ms(500));
    script.swap(DECISION, backup, ledgerline_sim::cluster::Cluster::cut_power);
    script.run_for(ms(3_000));
    script.denies_no_sale(id)?;
    let halt = script.halt_of(DECISION);
    ensure!(matches!(halt, Some(Halt::Forgotten { commits: 1, .. })), "it has {halt:?}");
    Ok(())
}

#[test]
fn a_decision_group_from_before_two_successions_goes_on_if_it_lacks_no_commit() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    let backup = script.back_up(DECISION);
    script.replace(&[PARENT])?;
    script.replace(&HEIRS)?;
    script.swap(DECISION, backup, ledgerline_sim::cluster::Cluster::cut_power);
    script.run_for(ms(3_000));
    script.commit(C0, sale("second"))?;
    script.finish()
}

#[test]
fn an_heir_on_disks_from_before_its_seal_halts() -> Result<()> {
    let mut script = Script::ready_to_split(in_crumbs(Setup::steady(Shape::default())))?;
    script.cluster.hold = Some(Box::new(|_, it| is_later_parcel(it)));
    script.ask_to_replace(&[PARENT], false);
    script.run_for(ms(1_500));
    let backup = script.back_up(HEIRS[0]);
    script.lose_held();
    script.replace(&[PARENT])?;
    script.swap(HEIRS[0], backup, ledgerline_sim::cluster::Cluster::cut_power);
    script.run_for(ms(3_000));
    let halt = script.halt_of(HEIRS[0]);
    ensure!(matches!(halt, Some(Halt::LogBehind { .. })), "it has {halt:?}");
    Ok(())
}

#[test]
fn coordinators_from_before_a_split_deny_no_sale_of_its_heirs() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    let backups = [Topology::CATALOG, DECISION, PARENT].map(|it| (it, script.back_up(it)));
    script.replace(&[PARENT])?;
    let id = script.sell_seat("1")?;
    backups.into_iter().for_each(|(group, backup)| script.restore_with_layout(group, backup));
    script.start_all_for(3_000);
    script.denies_no_sale(id)
}

#[test]
fn a_catalog_from_before_its_decision_does_not_abandon_the_try() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.cluster.hold = Some(Box::new(|_, it| is_sealed_report(it)));
    script.split_until_sealing()?;
    let (backup, sealing) = (script.back_up(Topology::CATALOG), script.cluster.topology.clone());
    script.release();
    script.commit_unlogged(C0, sale("second"))?;
    script.restore_with_layout(Topology::CATALOG, backup);
    [C0, C1, C2].into_iter().for_each(|it| script.cluster.host(it).layout = Some(sealing.clone()));
    script.start_all_for(3_000);
    probes::demand("a restored catalog finds that it had committed a succession")?;
    script.end_the_split()
}

/// Its successor has completed the copy, and has yet to fence anybody.
#[test]
fn an_heirs_deposed_leader_does_not_take_its_short_log_for_a_loss() -> Result<()> {
    let mut script = Script::steady_and_ready_to_split()?;
    script.split_until_sealing()?;
    let deposed = script.await_leader(HEIRS[0])?;
    let mut others = script.cluster.topology.group(HEIRS[0]).members.to_vec();
    others.retain(|&it| it != deposed);
    script.cut(&[deposed], &others);
    script.hold(move |(from, _), it| others.contains(&from) && it.is_fence());
    script.await_stage("it is committed", |it| it.is_committed())?;
    let own_view = script.cluster.replica(deposed, HEIRS[0]).and_then(|it| it.leader);
    ensure!(own_view == Some(deposed), "{LOST_TRACK}");
    for _ in 0..50 {
        script.run_for(ms(2));
        ensure!(script.halt_of(HEIRS[0]).is_none(), "it has halted");
    }
    script.release();
    script.cluster.network.heal();
    script.commit(C0, sale("last"))?;
    script.finish()
}

impl Script {
    fn shards_of_seats(&self) -> Vec<GroupId> {
        self.cluster.topology.stores()[0].shards.clone()
    }

    fn sells_without_the_first_group(&mut self, seat: &str) -> bool {
        let ask = self.led_by(C0, sale(seat));
        self.decide(C0, ask).is_ok()
    }
}

fn two_decision_groups() -> Setup {
    Setup::steady(Shape { decision_groups: 2, ..Shape::default() })
}

#[test]
fn heirs_serve_though_a_decision_group_fails_as_a_split_or_a_merge_commits() -> Result<()> {
    let mut script = Script::ready_to_split(two_decision_groups())?;
    for _ in ["split", "merge"] {
        let parents = &script.shards_of_seats();
        let before = script.led_by(C2, sale(&format!("before {parents:?}")));
        script.decide(C0, before)?;
        script.hold(|_, message| message.is_fence_of(DECISION));
        script.ask_to_replace(parents, false);
        script.await_stage("it is committed", |it| matches!(it, Stage::Committed(_)))?;
        script.run_for(ms(80));
        script.lose_held();
        script.close_the_group();
        let is_sold = script.sells_without_the_first_group(&format!("after {parents:?}"));
        ensure!(is_sold, "the heirs wait for the group");
        ensure!(script.stage() != Some(Stage::Done), "the parents go before a feed is checked");
        script.cluster.silenced.clear();
        script.replace(parents)?;
    }
    script.finish()
}

/// The first leader has sold seats and logged nothing, and the second is elected before it hears of the decision.
#[test]
fn an_heirs_second_leader_waits_for_a_group_that_the_first_may_have_voted_for() -> Result<()> {
    let mut script = Script::ready_to_split(two_decision_groups())?;
    script.replace(&script.shards_of_seats())?;
    script.ask_to_replace(&script.shards_of_seats(), false);
    script.cluster.hold = Some(Box::new(|_, it| is_sealed_report(it)));
    script.await_stage("it is sealing", |it| matches!(it, Stage::Sealing(_)))?;
    script.run_for(ms(100));
    let heir = script.cluster.topology.shards().last().context(LOST_TRACK)?.clone();
    let (first, members) = (script.await_leader(heir.id)?, heir.members);
    let is_news =
        move |to, it: &Message| to != first && members.contains(&to) && is_about_layout(it);
    script.release();
    script.cluster.hold = Some(Box::new(move |(from, to), it| {
        is_news(to, it) || from == first && format!("{it:?}").contains("MsgAppend,")
    }));
    let ask = script.led_by(C2, sale("second"));
    script.decide(C0, ask)?;
    script.cluster.crash(first);
    script.cluster.silenced.insert(DECISION);
    script.run_for(ms(1_000));
    script.lose_held();
    ensure!(!script.sells_without_the_first_group("second"), "a seat is sold twice");
    script.finish()
}
