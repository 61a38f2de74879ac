//! Too few of a shard's replicas can trust their disks, and the decision groups speak for one of their logs.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::{Standing, Work};
use ledgerline_model::{GroupId, NodeId, Term};
use ledgerline_protocol::Admin;
use ledgerline_sim::cluster::{Cluster, platter::Directory};
use ledgerline_sim::{Time, clients::ops, ms, probes};
use ledgerline_storage::{Lane, directory::OVERRULED};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const SHARD: GroupId = GroupId(2);
const A: NodeId = SEATS[0];
const B: NodeId = SEATS[1];
const C: NodeId = SEATS[2];

impl Script {
    pub fn power_cycle(&mut self, node: NodeId) {
        self.cluster.cut_power(node);
        self.cluster.start(node);
    }

    pub fn reboot_on(&mut self, node: NodeId, files: Directory) {
        self.cluster.cut_power(node);
        self.cluster.swap_files(node, SHARD, files);
        self.cluster.start(node);
    }

    /// Nobody may be elected within a few seconds, even to halt.
    fn elects_nobody(&mut self, nodes: &[NodeId]) -> Result<()> {
        for _ in 0..80 {
            self.run_for(ms(50));
            for &node in nodes {
                let leader = self.cluster.replica(node, SHARD).and_then(|it| it.leader);
                ensure!(leader.is_none(), "{node} follows {leader:?}, whose log lacks a sale");
            }
        }
        Ok(())
    }

    /// A and B have logged a sale, and the report of that is held. B has gone back to before it, C never had it, and
    /// neither hears A.
    pub fn with_a_sale_that_only_a_and_the_feed_have() -> Result<Self> {
        let mut script = Self::new();
        let [_, backup, _] = script.back_up(SHARD);
        script.cut(&[A], &[C]);
        script.hold(|_, it| it.is_surveyed() || it.is_fence_of_an_era());
        script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
        script.run_for(ms(500));
        script.cut(&[A], &[B]);
        script.reboot_on(B, backup);
        Ok(script)
    }

    /// A's invitation to B, which has lost its disk, is held. C has come back since, with a shorter log than A's.
    fn with_a_guest_and_a_latecomer() -> Result<Self> {
        let mut script = Self::new();
        script.cluster.crash(C);
        script.sell_seat("1")?;
        script.reboot_on(B, Directory::default());
        script.hold(|_, message| message.contains("Invite"));
        script.until(script.now() + ms(4_000), "it invites", |it| !it.cluster.held.is_empty())?;
        script.cluster.start(C);
        Ok(script)
    }
}

#[test]
fn a_shard_with_one_replica_dead_and_one_or_two_rebooted_serves_within_five_seconds() -> Result<()>
{
    for (dead, rebooted) in [(A, &[B][..]), (C, &[A]), (B, &[C]), (A, &[B, C])] {
        let mut script = Script::with_two_decision_groups();
        script.sell_seat("1")?;
        script.cluster.crash(dead);
        script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")])?;
        rebooted.iter().for_each(|&node| script.power_cycle(node));
        script.sell_seat("3").with_context(|| format!("without {dead}"))?;
        script.finds_sold(&["1", "2", "3"])?;
        // No disk was harmed, so the dead one must be able to go on from its own files.
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_shard_is_refounded_as_often_as_it_takes_and_elects_as_usual_in_between() -> Result<()> {
    let mut script = Script::new();
    script.cluster.crash(C);
    for (round, node) in [A, B, A].into_iter().enumerate() {
        script.power_cycle(node);
        script.sell_seat(&format!("a{round}"))?;
        let era = script.cluster.era(SHARD);
        script.restart(&[A, B]);
        script.sell_seat(&format!("b{round}"))?;
        ensure!(script.cluster.era(SHARD) == era, "a mere restart has cost an era");
    }
    script.finish()
}

#[test]
fn a_founder_whose_guest_stalls_invites_another() -> Result<()> {
    let mut script = Script::with_a_guest_and_a_latecomer()?;
    script.cluster.stall(B, &[Lane::Log]);
    script.release();
    script.until(script.now() + ms(1_500), "it serves", |it| it.cluster.leader(SHARD).is_some())?;
    script.finds_sold(&["1"])?;
    script.finish()
}

/// B's log hangs between its acceptance and A's entry. It still answers heartbeats, and C cannot rejoin by its word.
#[test]
fn so_does_one_whose_guest_stalls_once_it_leads() -> Result<()> {
    for is_empty in [true, false] {
        let mut script = Script::new();
        script.cluster.cut_power(C);
        script.sell_seat("1")?;
        script.reboot_on(B, Directory::default());
        script.hold(|_, message| message.contains("Invite"));
        script.until(script.now() + ms(4_000), "it invites", |it| !it.cluster.held.is_empty())?;
        if is_empty {
            script.cluster.swap_files(C, SHARD, Directory::default());
        }
        script.cluster.start(C);
        script.run_for(ms(100));
        script.release();
        script.hold(|link, it| link == (A, B) && it.contains("term: 1000001"));
        script.until(script.now() + ms(500), "it founds", |it| !it.cluster.held.is_empty())?;
        script.cluster.stall(B, &[Lane::Log]);
        script.release();
        script.until(script.now() + ms(4_500), "it serves", |it| {
            it.cluster.leader(SHARD).is_some()
        })?;
        probes::demand("a founder steps down, since its guest logs nothing")?;
        script.finds_sold(&["1"])?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn guests_with_slow_disks_do_not_take_turns_for_ever() -> Result<()> {
    let mut script = Script::with_a_guest_and_a_latecomer()?;
    script.run_for(ms(500));
    [B, C].into_iter().for_each(|node| script.cluster.host(node).disk_delay = ms(700));
    script.release();
    script.until(script.now() + ms(10_000), "it is refounded", |it| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.leader.is_some())
    })?;
    let era = script.cluster.era(SHARD);
    ensure!(era <= Term(3_000_000), "a guest was passed over twice, on the way to {era:?}");
    script.finish()
}

#[test]
fn a_shard_is_rebuilt_from_one_survivor() -> Result<()> {
    let mut script = Script::forgetful(3_600);
    let [backup, ..] = script.back_up(SHARD);
    ["1", "2", "3"].into_iter().try_for_each(|seat| script.sell_seat(seat).map(drop))?;
    script.reboot_on(A, backup);
    script.reboot_on(B, Directory::default());
    script.power_cycle(C);
    script.sell_seat("4")?;
    script.finds_sold(&["1", "2", "3", "4"])?;
    script.finish()
}

#[test]
fn a_shard_waits_while_only_its_dead_replica_has_a_sale() -> Result<()> {
    let mut script = Script::new();
    let [_, backup, _] = script.back_up(SHARD);
    script.cut(&[C], &[A, B]);
    script.sell_seat("1")?;
    script.cluster.crash(A);
    script.reboot_on(B, backup);
    script.cluster.network.heal();
    script.run_for(ms(500));
    script.elects_nobody(&[B, C])?;
    script.cluster.start(A);
    script.sell_seat("2")?;
    ensure!(script.cluster.era(SHARD) == Term(0), "it has fenced an era in vain");
    script.finish()
}

#[test]
fn a_founder_has_from_the_feed_what_only_an_absent_replica_had_logged() -> Result<()> {
    let mut script = Script::with_a_sale_that_only_a_and_the_feed_have()?;
    script.run_for(ms(1_200));
    script.lose_held();
    script.sell_seat("2")?;
    script.finds_sold(&["1", "2"])?;
    script.finish()
}

#[test]
fn a_log_that_met_the_feed_only_before_the_fence_founds_nothing() -> Result<()> {
    let mut script = Script::with_a_sale_that_only_a_and_the_feed_have()?;
    script.run_for(ms(1_200));
    let reports = std::mem::take(&mut script.cluster.held);
    script.until(script.now() + ms(2_000), "it fences", |it| !it.cluster.held.is_empty())?;
    reports.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.until(script.now() + ms(100), "the feed drops the sale", |it| it.kept() == Some(0))?;
    script.release();
    script.elects_nobody(&[B, C])?;
    script.finish()
}

#[test]
fn a_report_that_comes_after_the_fence_drops_nothing() -> Result<()> {
    let mut script = Script::with_a_sale_that_only_a_and_the_feed_have()?;
    script.run_for(ms(1_200));
    let reports = script.lose_held();
    script.hold(|_, message| message.contains("Invite"));
    script.until(script.now() + ms(2_000), "it invites", |it| !it.cluster.held.is_empty())?;
    reports.into_iter().for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.run_for(ms(100));
    ensure!(script.kept() == Some(1), "the sale is in neither the feed nor the founder's log");
    script.release();
    script.finish()
}

/// A life that began after the fence could have forgotten entries of the new era.
#[test]
fn an_invitation_is_only_for_a_life_from_before_the_fence() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    script.cluster.crash(A);
    script.reboot_on(B, Directory::default());
    script.hold(|_, message| message.is_fence_of_an_era());
    script.until(script.now() + ms(3_000), "it fences", |it| !it.cluster.held.is_empty())?;
    script.power_cycle(B);
    script.run_for(ms(50));
    script.release();
    script.run_for(ms(300));
    let standing = script.standing(B);
    ensure!(matches!(standing, Some(Standing::Suspect { .. })), "its later life is {standing:?}");
    script.finish()
}

/// The founder stands again, for it has lost its quorum.
#[test]
fn an_invited_replica_does_not_vote_before_it_has_the_founders_log() -> Result<()> {
    let mut script = Script::new();
    let [_, backup, _] = script.back_up(SHARD);
    script.sell_seat("1")?;
    script.cluster.crash(A);
    script.reboot_on(B, backup);
    script.hold(|_, message| message.is_within(SHARD) && message.contains("MsgAppend,"));
    let leads =
        |it: &mut Script| it.cluster.replica(B, SHARD).is_some_and(|it| it.leader.is_some());
    script.until(script.now() + ms(3_000), "it has a founder", leads)?;
    script.run_for(ms(100));
    script.lose_held();
    script.hold(|(from, _), it| from == B && it.contains("VoteResponse") || it.is_extent());
    script.restart(&[C]);
    script.run_for(ms(1_400));
    ensure!(script.cluster.held.is_empty(), "an old disk has voted");
    script.cluster.hold = None;
    script.sell_seat("2")?;
    script.finish()
}

/// C is replaced, and its successor helps to refound the shard. Then the original wakes beside A, which knows nothing.
#[test]
fn a_majority_of_a_past_era_elects_nobody_in_the_present_one() -> Result<()> {
    let mut script = Script::new();
    script.cluster.crash(A);
    let original = script.cluster.replace(C, true).context(LOST_TRACK)?;
    script.sell_seat("1")?;
    script.cut(&[B], &[A, C]);
    script.cluster.switch_back(original, Time::MAX);
    script.cluster.start(A);
    let has_heard = |it: &mut Script| {
        let mut both = [A, C].into_iter().map(|node| it.cluster.replica(node, SHARD));
        both.all(|it| it.is_some_and(|it| it.term.era() > Term(0)))
    };
    script.until(script.now() + ms(3_000), "they have heard of the era", has_heard)?;
    script.elects_nobody(&[A, C])?;
    script.finish()
}

/// The shard needs it no longer when the fence arrives. Its leader is deposed by that, and must not stay on.
#[test]
fn an_era_that_is_fenced_and_never_founded_costs_only_a_moment() -> Result<()> {
    let mut script = Script::new();
    script.cluster.crash(C);
    script.power_cycle(B);
    script.hold(|_, message| message.is_fence_of_an_era());
    script.until(script.now() + ms(4_000), "it fences", |it| !it.cluster.held.is_empty())?;
    script.cluster.start(C);
    script.sell_seat("1")?;
    script.release();
    script.run_for(ms(1_000));
    ensure!(script.cluster.era(SHARD) > Term(0), "{LOST_TRACK}");
    ensure!(script.cluster.leader(SHARD).is_some(), "nobody has founded another");
    script.sell_seat("2")?;
    script.finish()
}

/// Both groups could be from one backup, which only the absent replica would show.
#[test]
fn coordinators_that_have_rebooted_with_the_shard_do_not_speak_for_it() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    script.cluster.crash(A);
    [B, C, C0, C1, C2].into_iter().for_each(|node| script.power_cycle(node));
    script.elects_nobody(&[B, C])?;
    script.vouch_for_rebooted(&[B, C]);
    script.sell_seat("2")?;
    script.finish()
}

/// The third has run all along, but has heard nothing from its group since the backup.
#[test]
pub fn nor_does_one_that_ran_on_while_most_of_its_group_rebooted() -> Result<()> {
    let (mut script, decisions) = (Script::new(), GroupId(1));
    let [first, second, third] = script.setup.topology.group(decisions).members.three();
    script.sell_seat("1")?;
    script.run_for(ms(500));
    let ([firsts, seconds, _], [_, b, c]) = (script.back_up(decisions), script.back_up(SHARD));
    script.cut(&[third], &[first, second]);
    script.commit(first, vec![ops::take("block", "2", "ann")])?;
    script.run_for(ms(500));
    script.cluster.has_lost_data = true;
    script.cluster.crash(A);
    for (node, group, files) in
        [(first, decisions, firsts), (second, decisions, seconds), (B, SHARD, b), (C, SHARD, c)]
    {
        script.cluster.cut_power(node);
        script.cluster.swap_files(node, group, files);
    }
    script.cluster.network.heal();
    [first, second, B, C].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(5_000));
    let resale = script.commit(first, vec![ops::take("block", "2", "eve")]);
    ensure!(resale.is_err(), "the seat has been sold twice");
    script.elects_nobody(&[B, C])?;
    script.cluster.start(A);
    script.until(script.now() + ms(5_000), "A has exposed the decision group", |it| {
        let mut replicas =
            [C0, C1, C2].into_iter().flat_map(|at| it.cluster.replica(at, decisions));
        replicas.any(|it| matches!(it.work, Work::Decision(stats) if stats.is_contradicted))
    })
}

#[test]
fn restarts_of_coordinators_that_the_shards_leader_has_outlasted_do_not_count() -> Result<()> {
    let mut script = Script::new();
    for node in [C0, C1, C2, C0] {
        script.power_cycle(node);
        script.run_for(ms(3_000));
    }
    script.cluster.crash(A);
    [B, C0].into_iter().for_each(|node| script.power_cycle(node));
    script.sell_seat("1")?;
    script.finish()
}

/// The shard has a leader only for a moment between two restarts, at any distance from the coordinators' regular questions.
#[test]
fn nor_does_one_before_a_brief_leader() -> Result<()> {
    for delay in (0..75).step_by(15) {
        let mut script = Script::new();
        script.sell_seat("1")?;
        SEATS.into_iter().for_each(|node| script.cluster.crash(node));
        script.restart(&[C2]);
        script.run_for(ms(1_500 + delay));
        SEATS.into_iter().for_each(|node| script.cluster.start(node));
        script.hold(|_, it| it.is_page());
        script
            .until(script.now() + ms(2_000), "it takes over", |it| !it.cluster.held.is_empty())?;
        script.release();
        script.run_for(ms(5));
        script.cluster.crash(A);
        [B, C].into_iter().for_each(|node| script.power_cycle(node));
        script.restart(&[C1]);
        script.sell_seat("2").with_context(|| format!("after {delay} ms"))?;
        script.finish()?;
    }
    Ok(())
}

/// The decision leader keeps its term, so the reboots are tried at every distance from its next announcement.
#[test]
fn nor_do_those_that_it_has_outlasted_by_a_fifth_of_a_second() -> Result<()> {
    for delay in (0..500).step_by(70) {
        let mut script = Script::new();
        script.sell_seat("1")?;
        script.run_for(ms(delay));
        [C0, C1].into_iter().for_each(|node| script.power_cycle(node));
        script.run_for(ms(200));
        script.cluster.crash(B);
        script.power_cycle(A);
        script.sell_seat("2").with_context(|| format!("after {delay} ms"))?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_shard_that_is_restored_from_before_its_era_goes_on_once_the_loss_is_accepted() -> Result<()> {
    let mut script = Script::new();
    let backup = script.back_up(SHARD);
    script.cluster.crash(A);
    script.power_cycle(B);
    script.sell_seat("1")?;
    script.swap(SHARD, backup, Cluster::cut_power);
    script.run_for(ms(1_500));
    script.elects_nobody(&SEATS)?;
    let status = script.cluster.replica(A, SHARD).context(LOST_TRACK)?;
    ensure!(status.storage.lacks_a_marked_entry, "it does not say why it waits");
    script.cluster.admin(A, Admin::Vouch(SHARD));
    script.vouch_once_halted(SHARD)?;
    script.sell_seat("2").map(drop)
}

/// The later founder may know nothing of the guest, and so leave its twin free to vote.
#[test]
fn an_invitation_does_not_admit_a_replica_to_a_later_era() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    script.cluster.crash(A);
    script.reboot_on(C, Directory::default());
    script.hold(|(from, _), message| from == C && message.contains("accepted: Term(1000000)"));
    script.until(script.now() + ms(3_000), "it accepts", |it| !it.cluster.held.is_empty())?;
    script.cut(&[A], &[C]);
    script.cluster.start(A);
    script
        .hold(|(from, to), it| to == A && it.is_extent() || from == C && it.contains("Leaderless"));
    script.sell_seat("2")?;
    ensure!(script.cluster.era(SHARD) > Term(1_000_000), "{LOST_TRACK}");
    let standing = script.standing(C);
    ensure!(matches!(standing, Some(Standing::Suspect { .. })), "it is {standing:?}");
    script.lose_held();
    script.finish()
}

/// C's successor refounds the shard with B. Nothing is sold, so the original can refound it again with A.
#[test]
fn a_replica_joins_no_era_whose_leader_has_not_heard_of_a_successor() -> Result<()> {
    let mut script = Script::new();
    script.cluster.pause(A);
    script.cut(&[A], &[B, C]);
    let original = script.cluster.replace(C, true).context(LOST_TRACK)?;
    // If its entry were replicated, B would have to set its files aside in any case.
    script.hold(|(from, _), message| from == B && message.contains("MsgAppend,"));
    script.until(script.now() + ms(4_000), "B leads", |it| !it.cluster.held.is_empty())?;
    script.lose_held();
    script.cut(&[B], &[C]);
    script.run_for(ms(15));
    script.cluster.switch_back(original, Time::MAX);
    script.cluster.resume(A, Time::ZERO);
    script.run_for(ms(1_100));
    script.cluster.network.mend(&[(A, C), (C, A), (A, B)]);
    let has_founded = |it: &mut Script| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.serving && it.term > Term(2_000_000))
    };
    script.until(script.now() + ms(6_000), "A has founded another era", has_founded)?;
    script.run_for(ms(200));
    let leader = script.cluster.replica(B, SHARD).and_then(|it| it.leader);
    ensure!(leader != Some(A), "it could elect a leader of that era with the successor");
    script.finish()
}

#[test]
fn a_power_cut_between_the_fence_and_the_founding_needs_no_operator() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    script.cluster.crash(A);
    script.power_cycle(B);
    script.hold(|_, message| message.contains("Invite"));
    script.until(script.now() + ms(3_000), "it invites", |it| !it.cluster.held.is_empty())?;
    script.setup.topology.nodes().for_each(|node| script.power_cycle(node));
    script.lose_held();
    script.sell_seat("2")?;
    script.finish()
}

/// Where B has replicated the entry that founded its era, A has an older one that it never replicated.
#[test]
fn a_replica_gives_up_a_whole_era_for_a_later_founder_that_never_had_it() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    script.cut(&[A], &[B, C]);
    script.commit_unlogged(C0, vec![ops::take("block", "2", "ann")])?;
    script.run_for(ms(100));
    script.cluster.crash(A);
    script.reboot_on(C, Directory::default());
    script.hold(|(from, _), it| {
        from == B && it.contains("MsgAppend, term: 1000001, position: Position { term: 1000001")
    });
    script.until(script.now() + ms(4_000), "B has founded", |it| !it.cluster.held.is_empty())?;
    script.run_for(ms(50));
    script.lose_held();

    script.cut(&[B], &[C]);
    script.cluster.network.mend(&[(A, C), (C, A)]);
    script.reboot_on(C, Directory::default());
    script.cluster.start(A);
    script.hold(|(from, _), message| from == A && message.contains("MsgAppend,"));
    script.until(script.now() + ms(4_000), "A leads", |it| !it.cluster.held.is_empty())?;
    let [a, b] = [A, B].map(|it| script.cluster.replica(it, SHARD));
    let (a, b) = a.zip(b).context(LOST_TRACK)?;
    ensure!((a.applied_index + 1..a.last_index).contains(&b.applied_index), "{LOST_TRACK}");

    script.cluster.crash(C);
    script.lose_held();
    script.cluster.network.heal();
    script.sell_seat("3")?;
    script.finds_sold(&["1", "2", "3"])?;
    script.finish()
}

/// C has A's entry, and has not heard that it is replicated. B is from the era before, and lacks the sale.
#[test]
fn a_guest_does_not_give_way_to_an_era_that_its_founder_has_overruled() -> Result<()> {
    let mut script = Script::with_a_sale_that_only_a_and_the_feed_have()?;
    script.lose_held();
    script.hold(|(_, to), it| it.is_surveyed() || to != A && it.is_page());
    script.run_for(ms(3_000));
    ensure!(script.cluster.era(SHARD) == Term(1_000_000), "{LOST_TRACK}");
    script.cluster.crash(B);
    script.reboot_on(C, Directory::default());
    script.cluster.network.heal();
    script.lose_held();
    script.hold(|(from, _), it| from == A && it.contains("Span { term: 2000001"));
    script.until(script.now() + ms(4_000), "the feed drops the sale", |it| it.kept() == Some(0))?;
    script.cluster.crash(A);
    script.lose_held();
    script.cluster.start(B);
    script.run_for(ms(1_000));
    let guest = script.cluster.replica(C, SHARD).context("it has stopped")?;
    ensure!(guest.last_index > 0, "it has given up the sale's second copy");
    script.finish()
}

/// B hears the founder's marks, and only then that a sale of the past era was replicated.
#[test]
fn a_late_word_from_a_past_era_does_not_set_its_history_against_the_founders() -> Result<()> {
    let mut script = Script::new();
    let [backup, ..] = script.back_up(SHARD);
    let sale = script.cluster.replica(A, SHARD).context(LOST_TRACK)?.last_index + 1;
    let news = format!("commit: Position {{ term: 0, index: {sale} }}");
    script.cut(&[A], &[C]);
    script.hold(move |link, it| it.is_surveyed() || link == (A, B) && it.contains(&news));
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    let has_told = |it: &mut Script| it.cluster.held.iter().any(|(link, _)| *link == (A, B));
    script.until(script.now() + ms(500), "the sale is replicated", has_told)?;
    script.cluster.pause(B);
    let late = script.lose_held().into_iter().filter(|(link, _)| *link == (A, B));

    script.hold(|(from, to), it| to == B && !(from == C && it.contains("Confirm(")));
    script.reboot_on(A, backup);
    script.cluster.network.heal();
    script.sell_seat("2")?;
    script.cluster.drain(A);
    script.run_for(ms(500));
    script.restart(&[C1]);
    script.run_for(ms(500));
    script.cluster.resume(B, Time::ZERO);
    script.run_for(ms(1));
    late.for_each(|(link, bytes)| script.cluster.release(link, bytes));
    script.run_for(ms(1));
    let applied = script.cluster.replica(B, SHARD).map(|it| it.applied_index);
    ensure!(applied == Some(sale), "{LOST_TRACK}");
    script.lose_held();
    script.run_for(ms(1_000));
    script.sell_seat("3")?;
    script.finish()
}

/// C has no table yet. After a reboot only its outline knows that A's entry was replicated, where B puts its own.
#[test]
fn a_hollow_guest_does_not_set_an_overruled_era_against_its_founder() -> Result<()> {
    let mut script = Script::forgetful(60);
    script.sell_seat("1")?;
    script.run_for(ms(3_000));
    script.cluster.crash(B);
    script.hold(|(_, to), it| to == C && it.contains("Chunk"));
    script.reboot_on(C, Directory::default());
    let is_refounded =
        |it: &mut Script| it.cluster.leader(SHARD).is_some() && it.cluster.era(SHARD) > Term(0);
    script.until(script.now() + ms(4_000), "A serves", is_refounded)?;
    script.run_for(ms(200));
    script.cluster.crash(A);
    script.power_cycle(C);
    script.run_for(ms(100));
    let guest = script.cluster.replica(C, SHARD).context(LOST_TRACK)?;
    ensure!(guest.storage.is_hollow && guest.last_index > 0, "{LOST_TRACK}");
    script.cluster.start(B);
    script.until(script.now() + ms(4_000), "B founds", |it| {
        it.cluster.era(SHARD) > Term(1_000_000)
    })?;
    script.run_for(ms(200));
    script.lose_held();
    script.run_for(ms(2_000));
    script.sell_seat("2")?;
    script.finds_sold(&["1", "2"])?;
    script.finish()
}

/// C has all of a copy that ends with A's entry, and waits to hear that this is replicated. B puts its own entry there.
#[test]
fn a_copy_from_before_a_refounding_is_not_installed_after_it() -> Result<()> {
    let mut script = Script::forgetful(60);
    script.sell_seat("1")?;
    script.run_for(ms(3_000));
    let founding = script.cluster.replica(A, SHARD).context(LOST_TRACK)?.last_index + 1;
    let news = format!("commit: Position {{ term: 0, index: {founding} }}");
    let has_news = move |to, text: &str| to == C && text.contains(&news);
    script.cluster.crash(B);
    let is_early = has_news.clone();
    script.hold(move |(_, to), it| is_early(to, it) || it.contains("Want {"));
    script.reboot_on(C, Directory::default());
    script.until(script.now() + ms(4_000), "A has founded", |it| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.applied_index == founding)
    })?;
    script.run_for(ms(100));
    script.lose_held();
    script.hold(move |(_, to), it| has_news(to, it));
    script.run_for(ms(300));
    let guest = script.cluster.replica(C, SHARD).context(LOST_TRACK)?.storage;
    ensure!(guest.is_hollow && guest.snapshot_bytes_received > 0, "{LOST_TRACK}");
    script.cut(&[A], &[B]);
    script.hold(|(from, to), it| {
        (from == A || to == A) && (it.contains("Raft(") || it.contains("Leaderless"))
    });
    script.cluster.start(B);
    script.until(script.now() + ms(6_000), "B has founded", |it| {
        it.cluster.replica(B, SHARD).is_some_and(|it| it.serving && it.term > Term(2_000_000))
    })?;
    script.cluster.crash(A);
    script.lose_held();
    script.run_for(ms(1_000));
    script.sell_seat("2")?;
    script.finds_sold(&["1", "2"])?;
    script.finish()
}

/// Only C hears of the generations that B takes before it loses its disk.
#[test]
fn a_guest_is_not_shut_out_by_a_generation_that_it_has_forgotten() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    script.cluster.crash(A);
    let founds = |script: &mut Script, era: u64| {
        script.until(script.now() + ms(5_000), "it is refounded", |it| {
            it.cluster.era(SHARD) >= Term(era) && it.cluster.leader(SHARD).is_some()
        })?;
        script.until(script.now() + ms(2_000), "B is sound", |it| {
            it.standing(B) == Some(Standing::Sound)
        })
    };
    for era in [1_000_000, 2_000_000] {
        script.power_cycle(B);
        founds(&mut script, era)?;
    }
    let last = script.cluster.replica(B, SHARD).context(LOST_TRACK)?.storage.generation;
    script.cluster.crash(C);
    script.reboot_on(B, Directory::default());
    script.cluster.start(A);
    founds(&mut script, 3_000_000)?;
    let generation = script.cluster.replica(B, SHARD).context(LOST_TRACK)?.storage.generation;
    ensure!(generation > last, "C knows of generation {last}, and B has taken {generation}");
    script.cluster.start(C);
    script.run_for(ms(1_000));
    script.sell_seat("2")?;
    script.finish()
}

/// A returns, and must give up its files. C's is still the only bad disk, so it holds up no other group, and one vouch is enough.
#[test]
fn a_replica_that_was_overruled_is_no_second_bad_disk_even_after_a_power_cut() -> Result<()> {
    let mut script = Script::with_a_sale_that_only_a_and_the_feed_have()?;
    script.cluster.crash(A);
    script.run_for(ms(1_200));
    script.lose_held();
    script.sell_seat("2")?;
    script.run_for(ms(300));
    script.setup.topology.nodes().for_each(|node| script.power_cycle(node));
    script.reboot_on(C, Directory::default());
    script.cluster.network.heal();
    script.until(script.now() + ms(500), "A has given up its files", |it| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.last_index == 0)
    })?;
    script.until(script.now() + ms(3_000), "the decision group serves", |it| {
        it.cluster.leader(GroupId(1)).is_some()
    })?;
    script.vouch_for_rebooted(&[B]);
    script.sell_seat("3")?;
    script.finds_sold(&["1", "2", "3"])?;
    script.finish()
}

/// B's disk is current, but A may have a sale that B missed, and that the coordinators have forgotten.
#[test]
fn a_vouch_for_the_founder_does_not_speak_for_an_absent_replica() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    script.cluster.crash(A);
    script.power_cycle(B);
    script.reboot_on(C, Directory::default());
    script.run_for(ms(50));
    script.restart(&[C0, C1, C2]);
    script.vouch_for_rebooted(&[B]);
    script.elects_nobody(&[B, C])?;
    script.cluster.start(A);
    script.sell_seat("2")?;
    script.finish()
}

/// Whoever got the founder's entry could otherwise elect a leader with the machine that the guest has replaced.
#[test]
fn a_founder_does_not_lead_before_it_has_heard_its_guest_accept() -> Result<()> {
    let mut script = Script::new();
    script.sell_seat("1")?;
    script.cluster.crash(A);
    script.reboot_on(C, Directory::default());
    script.hold(|_, message| message.contains("Invite"));
    script.until(script.now() + ms(3_000), "it invites", |it| !it.cluster.held.is_empty())?;
    script.elects_nobody(&[B])?;
    script.lose_held();
    script.sell_seat("2")?;
    script.finish()
}

/// By its term, A may have voted in the new era. It forgets that with its files.
#[test]
fn an_overruled_replica_that_may_have_voted_in_the_new_era_is_a_bad_disk() -> Result<()> {
    let mut script = Script::with_a_sale_that_only_a_and_the_feed_have()?;
    script.run_for(ms(1_200));
    script.lose_held();
    script.sell_seat("2")?;
    script.hold(|_, message| message.contains("Invite"));
    script.power_cycle(C);
    script.until(script.now() + ms(5_000), "A has heard of a later term", |it| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.term > Term(1_000_001))
    })?;
    script.cluster.network.heal();
    script.until(script.now() + ms(500), "A has given up its files", |it| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.last_index == 0)
    })?;
    let files = script.cluster.host(A).drive.state().directory(SHARD).copy().files;
    ensure!(!files.keys().any(|it| it.starts_with(OVERRULED)), "it passes for a replica that lags");
    script.lose_held();
    script.finish()
}

/// So A and C have both lost data, and the coordinators have restarted since the shard had a leader.
#[test]
fn it_does_not_strand_its_shard_beside_another_bad_disk() -> Result<()> {
    let mut script = Script::with_a_sale_that_only_a_and_the_feed_have()?;
    script.run_for(ms(1_200));
    script.lose_held();
    script.sell_seat("2")?;
    script.hold(|_, message| message.contains("Invite"));
    script.reboot_on(C, Directory::default());
    script.until(script.now() + ms(5_000), "A has heard of a later term", |it| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.term > Term(1_000_001))
    })?;
    script.restart(&[C0, C1, C2]);
    script.cluster.network.heal();
    script.until(script.now() + ms(500), "A has given up its files", |it| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.last_index == 0)
    })?;
    script.restart(&[B]);
    script.lose_held();
    script.sell_seat("3")?;
    script.finds_sold(&["1", "2", "3"])?;
    script.finish()
}

/// Only B's files know of C's successor, with which it has replicated an era that A and the original then overrule.
#[test]
fn a_replica_keeps_its_files_until_the_later_era_has_heard_of_a_successor() -> Result<()> {
    let mut script = Script::new();
    script.cluster.pause(A);
    script.cut(&[A], &[B, C]);
    let original = script.cluster.replace(C, true).context(LOST_TRACK)?;
    script.until(script.now() + ms(4_000), "B serves", |it| it.cluster.leader(SHARD) == Some(B))?;
    script.cut(&[B], &[C]);
    script.run_for(ms(15));
    script.cluster.switch_back(original, Time::MAX);
    script.cluster.resume(A, Time::ZERO);
    script.run_for(ms(1_100));
    script.cluster.network.mend(&[(A, C), (C, A), (A, B)]);
    script.until(script.now() + ms(6_000), "A has founded another era", |it| {
        it.cluster.replica(A, SHARD).is_some_and(|it| it.serving && it.term > Term(2_000_000))
    })?;
    script.run_for(ms(300));
    let has_files = script.cluster.replica(B, SHARD).is_some_and(|it| it.last_index > 0);
    ensure!(has_files, "nobody is left who would shut out one of the twins");
    script.finish()
}
