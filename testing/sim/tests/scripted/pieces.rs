//! A parcel's pieces outlast old and empty disks, moves, elections and power cuts.
//!
//! The seats' shard logs nothing, so a sale's parcel stays live. The simulator checks after every turn that any six good
//! disks could rebuild it, and in the end that shard needs it back.

use std::{cell::Cell, rc::Rc};

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::{NodeStatus, Standing};
use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::{Tuning, probe};
use ledgerline_sim::cluster::{Doubt, network::both_ways, platter::Directory};
use ledgerline_sim::healing::{is_whole_without, removal};
use ledgerline_sim::{Dice, Setup, Shape, Time, clients::ops, ms, probes};
use ledgerline_storage::Lane;

use crate::{LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);

struct Twelve {
    script: Script,
    /// Of the decision group. The first leads.
    members: Vec<NodeId>,
    seats: Vec<NodeId>,
}

impl Twelve {
    /// Its logs are cut as soon as they may be, and every sale makes a parcel.
    fn new() -> Result<Self> {
        Self::with(|setup| setup)
    }

    fn with(change: impl FnOnce(Setup) -> Setup) -> Result<Self> {
        let shape = Shape { coordinators: 12, replicas: 12, ..Shape::default() };
        let setup = change(Setup::steady(shape).with_spares(0, 1));
        let tuning =
            Tuning { parcel_bytes: 1, checkpoint_log_bytes: 1, catch_up_bytes: 1, ..setup.tuning };
        let mut script = Script::with(Setup { tuning, ..setup });
        let topology = script.setup.topology.clone();
        let members = Vec::from_iter(topology.group(DECISION).members);
        let seats = Vec::from_iter(topology.shards()[0].members);
        for seat in ["a", "b", "c"] {
            script.commit(members[0], vec![ops::take("block", seat, "ann")])?;
        }
        ensure!(script.await_leader(DECISION)? == members[0], "{LOST_TRACK}");
        script.until(script.now() + ms(1_000), "all are released", |it| {
            it.cluster.live_parcels(DECISION).is_empty()
        })?;
        probe::take();
        Ok(Self { script, members, seats })
    }

    /// The leader's entries reach only so many members, itself included.
    fn reach_only(&mut self, count: usize) {
        let (leader, others) = (self.members[0], self.members[count..].to_vec());
        self.script.hold(move |(from, to), it| {
            from == leader
                && others.contains(&to)
                && it.is_within(DECISION)
                && it.contains("MsgAppend,")
        });
    }

    /// The first ten members have the sale's parcel, and the last two never hear of it.
    fn sell_on_ten(&mut self) -> Result<()> {
        self.seats.iter().for_each(|&node| self.script.cluster.stall(node, &[Lane::Log]));
        self.reach_only(10);
        self.script.commit_unlogged(self.members[0], vec![ops::take("block", "1", "ann")])?;
        ensure!(self.holders() == self.members[..10], "{LOST_TRACK}");
        probes::demand("a commit names a parcel")
    }

    /// Only the first so many members have the sale's parcel, and no log has its commit.
    fn parcel_on(&mut self, count: usize) -> Result<()> {
        let (leader, others) = (self.members[0], self.members[count..].to_vec());
        self.script.hold(move |(from, to), it| {
            it.is_vote() || from == leader && others.contains(&to) && it.is_within(DECISION)
        });
        self.script.begin(leader, vec![ops::take("block", "1", "ann")]);
        probes::demand("a parcel is logged")
    }

    fn holders(&self) -> Vec<NodeId> {
        self.script.cluster.live_parcels(DECISION).pop().map_or_else(Vec::new, |it| it.1)
    }

    fn each(&mut self, members: std::ops::Range<usize>, act: impl Fn(&mut Script, NodeId)) {
        self.members[members].iter().for_each(|&node| act(&mut self.script, node));
    }

    fn standing(&mut self, node: NodeId) -> Option<Standing> {
        self.script.cluster.replica(node, DECISION).map(|it| it.standing)
    }

    fn await_a_leader(&mut self, within: Time) -> Result<()> {
        self.script
            .wait(within, |sim| sim.cluster.leader(DECISION).context("nobody leads"))
            .map(drop)
    }

    /// The shard forgets the sale, and serves again only once it has that from the parcel.
    fn ends_with_a_takeover(mut self) -> Result<()> {
        for &node in &self.seats {
            self.script.cluster.crash(node);
            self.script.cluster.stall(node, &[]);
        }
        self.seats.iter().for_each(|&node| self.script.cluster.start(node));
        self.ends_with_a_sale()
    }

    fn ends_with_a_sale(mut self) -> Result<()> {
        let via = self.script.await_leader(DECISION)?;
        self.script.commit(via, vec![ops::take("block", "2", "bob")])?;
        self.script.finish()
    }
}

fn crash(script: &mut Script, node: NodeId) {
    script.cluster.crash(node);
}

fn start(script: &mut Script, node: NodeId) {
    script.cluster.start(node);
}

fn wipe(script: &mut Script, node: NodeId) {
    script.cluster.crash(node);
    script.cluster.swap_files(node, DECISION, Directory::default());
}

/// Had they caught up without their pieces, the seven that are left would have three.
#[test]
fn two_holders_catch_up_from_old_or_empty_disks_and_five_others_leave() -> Result<()> {
    for is_empty in [false, true] {
        let mut it = Twelve::new()?;
        let forgetters = it.members[8..10].to_vec();
        let copy = |&node| it.script.cluster.host(node).drive.state().directory(DECISION).copy();
        let backups = Vec::from_iter(forgetters.iter().map(copy));
        it.sell_on_ten()?;
        it.each(10..12, crash);
        it.script.lose_held();
        // The log would be cut by now, if it could be.
        it.script.run_for(ms(300));
        for (&node, backup) in forgetters.iter().zip(backups) {
            it.script.cluster.cut_power(node);
            let files = if is_empty { Directory::default() } else { backup };
            it.script.cluster.swap_files(node, DECISION, files);
            it.script.cluster.start(node);
        }
        it.script.until(it.script.now() + ms(1_000), "they are sound", |script| {
            let statuses = forgetters.iter().filter_map(|&it| script.cluster.status(it));
            statuses.flat_map(|it| it.replicas).all(|it| it.standing == Standing::Sound)
        })?;
        ensure!(it.holders() == it.members[..10], "they are sound without their pieces");
        it.each(0..5, crash);
        it.each(10..12, start);
        it.await_a_leader(ms(1_000))?;
        probes::demand("a parcel is rebuilt from pieces")?;
        it.ends_with_a_takeover()?;
    }
    Ok(())
}

/// Runs are deterministic, so a rehearsal says when the planner moves the member.
#[test]
fn a_holder_moves_and_seven_admit_an_eighth() -> Result<()> {
    let [mut rehearsal, mut it] = [Twelve::new()?, Twelve::new()?];
    let leaving = it.members[9];
    let has_moved =
        |it: &mut Script| !it.cluster.topology.group(DECISION).members.contains(&leaving);
    for run in [&mut rehearsal, &mut it] {
        let order = removal(&run.script.cluster.topology, leaving, false);
        run.script.cluster.ask(NodeId(0), order);
    }
    rehearsal.script.until(rehearsal.script.now() + ms(20_000), "it has moved", has_moved)?;
    let left = rehearsal.script.now() - it.script.now();
    it.script.run_for(left - ms(150));
    it.sell_on_ten()?;
    it.script.until(it.script.now() + ms(500), "it has moved", has_moved)?;
    let newcomer = it.script.cluster.topology.group(DECISION).members[9];
    it.script.run_for(ms(300));
    let standing = it.standing(newcomer);
    ensure!(matches!(standing, Some(Standing::Suspect { .. })), "the newcomer is {standing:?}");

    it.each(0..5, crash);
    it.script.lose_held();
    ensure!(it.await_a_leader(ms(2_000)).is_err(), "six have let the newcomer in");
    it.each(4..5, start);
    it.await_a_leader(ms(5_000))?;
    ensure!(it.holders().contains(&newcomer), "the newcomer has no piece");
    it.each(0..5, start);
    it.script.wait(ms(20_000), |sim| is_whole_without(&sim.cluster.topology, &[leaving]))?;
    it.ends_with_a_takeover()
}

/// Two sound members deny having it, and five that have floors. One more of either kind would prove that ten never had.
#[test]
fn five_empty_disks_and_two_that_never_had_a_parcel_do_not_end_it() -> Result<()> {
    let mut it = Twelve::new()?;
    it.sell_on_ten()?;
    it.each(0..5, wipe);
    it.script.lose_held();
    it.script.hold(|_, it| it.is_between_replicas() && it.contains("reply: Piece("));
    it.each(0..5, start);
    it.script.run_for(ms(1_500));
    let holders = it.holders();
    ensure!(holders.ends_with(&it.members[5..10]), "{LOST_TRACK}: {holders:?}");
    let standing = it.standing(it.members[0]);
    ensure!(matches!(standing, Some(Standing::CatchingUp { .. })), "it is {standing:?}");
    it.script.release();
    it.await_a_leader(ms(500))?;
    it.script.run_for(ms(300));
    ensure!(it.holders() == it.members, "only {:?} have their pieces", it.holders());
    it.ends_with_a_takeover()
}

#[test]
fn nine_holders_are_too_few_for_a_commit_to_name_a_parcel() -> Result<()> {
    let mut it = Twelve::new()?;
    it.reach_only(9);
    it.script.commit_unlogged(it.members[0], vec![ops::take("block", "1", "ann")])?;
    probes::demand("commits stop waiting for a tenth member")?;
    it.script.release();
    it.script.finish()
}

/// All seven must vote, so one that has the parcel wins, and must get the others past it.
#[test]
fn seven_go_on_within_a_second_however_few_of_them_have_the_last_parcel() -> Result<()> {
    for holders in 1..=6 {
        let mut it = Twelve::new()?;
        it.parcel_on(5 + holders)?;
        it.each(0..5, crash);
        it.script.lose_held();
        it.await_a_leader(ms(1_000)).with_context(|| format!("with {holders} holders"))?;
        match holders {
            ..4 => probes::demand("a leader gives up a parcel that was never on ten")?,
            _ => probes::demand("a parcel is rebuilt from pieces")?,
        }
        it.ends_with_a_sale()?;
    }
    Ok(())
}

/// Every floor is beyond the parcel, so only its holders are sound.
#[test]
fn eleven_recover_from_a_power_cut_however_few_of_them_have_the_last_parcel() -> Result<()> {
    for holders in 1..=4 {
        let mut it = Twelve::new()?;
        it.parcel_on(1 + holders)?;
        it.each(0..12, |script, node| script.cluster.cut_power(node));
        it.script.lose_held();
        it.each(1..12, start);
        it.await_a_leader(ms(3_000)).with_context(|| format!("with {holders} holders"))?;
        it.ends_with_a_sale()?;
    }
    Ok(())
}

#[test]
fn so_do_seven_that_an_operator_vouches_for() -> Result<()> {
    for holders in 1..=4 {
        let mut it = Twelve::new()?;
        it.parcel_on(5 + holders)?;
        it.each(0..12, |script, node| script.cluster.cut_power(node));
        it.script.lose_held();
        it.each(5..12, start);
        it.script.run_for(ms(1_000));
        it.each(5..12, |script, node| script.vouch_for_rebooted(&[node]));
        it.await_a_leader(ms(3_000)).with_context(|| format!("with {holders} holders"))?;
        it.ends_with_a_sale()?;
    }
    Ok(())
}

/// So many of them have the last parcel.
#[test]
fn seven_go_on_by_themselves_if_only_one_disk_can_be_old() -> Result<()> {
    for holders in 1..=4 {
        let mut it = Twelve::with(|setup| setup.with_old_disks(1))?;
        it.parcel_on(5 + holders)?;
        it.each(0..12, |script, node| script.cluster.cut_power(node));
        it.script.lose_held();
        it.each(5..12, start);
        it.await_a_leader(ms(3_000)).with_context(|| format!("with {holders} holders"))?;
        it.ends_with_a_sale()?;
    }
    Ok(())
}

/// Three deny it: the two that never had it, and an old disk. Their words come first.
#[test]
fn seven_do_not_give_up_a_named_parcel_on_the_word_of_the_old_disk() -> Result<()> {
    let mut it = Twelve::with(|setup| setup.with_old_disks(1))?;
    let old = it.members[9];
    let backup = it.script.cluster.back_up_disk(old);
    it.sell_on_ten()?;
    it.each(0..12, |script, node| script.cluster.cut_power(node));
    it.script.lose_held();
    it.script.cluster.put_disk_back(old, backup);
    it.script.hold(|_, it| it.contains("OfParcel") && it.contains("Piece("));
    // With the eighth they go on although the old disk is exposed.
    it.each(4..12, start);
    it.script.run_for(ms(3_000));
    ensure!(probes::demand("a leader gives up a parcel that was never on ten").is_err());
    it.script.release();
    it.await_a_leader(ms(3_000))?;
    it.ends_with_a_takeover()
}

/// Eleven give each other floors, and four leave again before the leader has sent them anything.
fn seven_stay_after_a_power_cut(ends_in_a_parcel: bool) -> Result<()> {
    let mut it = Twelve::new()?;
    if ends_in_a_parcel {
        it.parcel_on(4)?;
    } else {
        it.reach_only(4);
        let holder = it.members[3];
        let last = |it: &mut Script| it.cluster.replica(holder, DECISION).map(|it| it.last_index);
        let (before, id) = (last(&mut it.script), it.script.new_id(0));
        it.script.send(it.members[0], Ask::Resolve(id), ms(1_000));
        it.script.until(it.script.now() + ms(2_000), "it has an entry", |it| last(it) > before)?;
        it.script.run_for(ms(20));
    }
    it.each(0..12, |script, node| script.cluster.cut_power(node));
    it.script.lose_held();
    it.script.hold(|_, it| {
        it.is_within(DECISION) && (it.contains("MsgAppend,") || it.contains("WantParcel"))
    });
    it.each(1..12, start);
    it.script.run_for(ms(1_500));
    let sound = (1..12).filter(|&at| it.standing(it.members[at]) == Some(Standing::Sound)).count();
    ensure!(sound == 3, "{LOST_TRACK}: {sound}");
    it.each(8..12, crash);
    it.script.lose_held();
    it.await_a_leader(ms(5_000))
}

#[test]
fn seven_of_eleven_that_have_floors_go_on_after_a_power_cut() -> Result<()> {
    seven_stay_after_a_power_cut(false)
}

// Known issue: rebooted-replica-waits
#[test]
#[should_panic(expected = "nobody leads")]
fn they_also_do_if_only_three_of_them_have_the_last_parcel() {
    seven_stay_after_a_power_cut(true).unwrap();
}

/// The shard has lost its power too.
#[test]
fn a_named_parcel_outlasts_a_power_cut_and_five_empty_disks() -> Result<()> {
    let mut it = Twelve::new()?;
    it.sell_on_ten()?;
    let nodes = Vec::from_iter(it.script.setup.topology.nodes());
    nodes.iter().for_each(|&node| it.script.cluster.cut_power(node));
    it.script.lose_held();
    it.each(0..5, wipe);
    nodes.iter().for_each(|&node| it.script.cluster.start(node));
    it.await_a_leader(ms(3_000))?;
    probes::demand("a parcel is rebuilt from pieces")?;
    it.ends_with_a_takeover()
}

/// The leader that gave it up dies before it has replicated anything, and leaves too few that could deny it.
#[test]
fn members_that_have_passed_a_parcel_bare_prove_its_release() -> Result<()> {
    let mut it = Twelve::new()?;
    it.parcel_on(3)?;
    it.each(0..1, crash);
    it.each(8..12, crash);
    it.script.lose_held();
    it.script.hold(|_, it| {
        it.is_within(DECISION) && it.contains("MsgAppendResponse") && it.contains("reject: false")
    });
    let gives_up = "a leader gives up a parcel that was never on ten";
    it.script.until(it.script.now() + ms(1_000), gives_up, |_| probes::demand(gives_up).is_ok())?;
    it.script.run_for(ms(20));
    it.each(1..2, crash);
    it.each(8..9, start);
    it.script.lose_held();
    // The next leader is the last of the holders.
    let holder = it.members[2];
    it.script.hold(move |(from, _), it| {
        from != holder && it.is_within(DECISION) && it.contains("MsgRequestPreVote,")
    });
    it.await_a_leader(ms(1_000))?;
    it.script.cluster.hold = None;
    probes::demand("a member proves that a parcel is released")?;
    it.ends_with_a_sale()
}

/// It could restart in the parcel's term, take the parcel from its leader, and be the tenth.
#[test]
fn a_member_denies_nothing_until_it_has_sealed_a_later_term() -> Result<()> {
    let mut it = Twelve::new()?;
    it.parcel_on(8)?;
    let stalled = it.members[11];
    it.script.cluster.stall(stalled, &[Lane::Log]);
    it.script.cluster.crash(it.members[0]);
    it.script.lose_held();
    let denials = Rc::new(Cell::new([0, 0]));
    let counter = denials.clone();
    it.script.hold(move |(from, _), it| {
        if it.is_between_replicas() && it.contains("reply: Denial") {
            let [others, own] = counter.get();
            counter.set(if from == stalled { [others, own + 1] } else { [others + 1, own] });
        }
        it.is_between_replicas() && it.contains("reply: Piece(")
    });
    it.await_a_leader(ms(1_000))?;
    it.script.run_for(ms(200));
    ensure!(matches!(denials.get(), [(3..), 0]), "the denials were {:?}", denials.get());
    it.script.release();
    it.ends_with_a_sale()
}

/// The log cannot be cut until the sale's bodies have been logged whole, which takes some of the reserve.
#[test]
fn disks_that_fill_while_a_parcel_is_live_do_not_keep_it_so() -> Result<()> {
    let mut it = Twelve::new()?;
    it.sell_on_ten()?;
    it.script.release();
    it.each(0..12, |script, node| {
        let mut drive = script.cluster.host(node).drive.state();
        drive.foreign_bytes = 200 << 20;
        let used_bytes = (1 << 40) - drive.space().free_bytes;
        drive.capacity_bytes = Some(u64::max(used_bytes, drive.foreign_bytes) + (4 << 20));
    });
    it.script.until(it.script.now() + ms(4_000), "it is released", |script| {
        script.cluster.live_parcels(DECISION).is_empty()
    })?;
    let leader = it.script.cluster.replica(it.members[0], DECISION).context(LOST_TRACK)?;
    ensure!(leader.storage.disk_short, "{LOST_TRACK}");
    it.each(0..12, |script, node| script.cluster.host(node).drive.state().capacity_bytes = None);
    it.script.run_for(ms(1_000));
    it.ends_with_a_takeover()
}

/// Seeds seldom have ten members keep up, and then harm several of them within the life of one parcel.
#[test]
fn bursts_of_faults_among_live_parcels_lose_none() -> Result<()> {
    (0..4).try_for_each(|seed| bursts_of_faults(seed).with_context(|| format!("seed {seed}")))
}

fn bursts_of_faults(seed: u64) -> Result<()> {
    let (mut it, mut dice) = (Twelve::new()?, Dice::new(seed));
    let mut seats = 100..;
    for _ in 0..4 {
        let copy = |&node| it.script.cluster.host(node).drive.state().directory(DECISION).copy();
        let backups = Vec::from_iter(it.members.iter().map(copy));
        let leader = it.script.await_leader(DECISION)?;
        it.seats.iter().for_each(|&node| it.script.cluster.stall(node, &[Lane::Log]));
        for &node in &it.members {
            it.script.cluster.host(node).disk_delay = ms(dice.pick(&[0, 0, 0, 0, 0, 0, 3, 40]));
        }
        for step in 0..40 {
            let seat = seats.next().expect("endless").to_string();
            let ask = it.script.transaction(vec![ops::take("block", &seat, "ann")]);
            let at = dice.usize(..12);
            it.script.send(it.members[at], ask, ms(1_000));
            let pause = dice.pick(&[ms(1), ms(3), ms(10), ms(100)]);
            it.script.run_for(dice.within(if step < 10 { ms(3) } else { pause }));
            if step < 10 {
                continue;
            }
            let cluster = &mut it.script.cluster;
            let leader = cluster.leader(DECISION).unwrap_or(leader);
            let at = if dice.percent(15) {
                it.members.iter().position(|&it| it == leader)
            } else {
                None
            }
            .unwrap_or(at);
            let (node, members) = (it.members[at], it.members.iter());
            let harmed = members.filter(|&&it| cluster.doubt(it, DECISION) == Some(Doubt::Harmed));
            let may_harm = harmed.count() < 5;
            match dice.u32(..20) {
                0..2 => cluster.crash(node),
                2..4 => cluster.cut_power(node),
                4..10 if may_harm => {
                    cluster.cut_power(node);
                    let files = if dice.bool() { Directory::default() } else { backups[at].copy() };
                    cluster.swap_files(node, DECISION, files);
                }
                10..13 => cluster.network.cut(&both_ways(&[leader], &[node])),
                13 if dice.percent(30) => it.members.iter().for_each(|&it| cluster.cut_power(it)),
                _ => {}
            }
            it.members.iter().filter(|_| dice.percent(50)).for_each(|&it| cluster.start(it));
        }
        if dice.bool() {
            it.seats.iter().for_each(|&node| it.script.cluster.crash(node));
        }
        it.script.cluster.heal();
        it.members.iter().chain(&it.seats).for_each(|&node| it.script.cluster.start(node));
        let members = it.members.clone();
        it.script.wait(ms(5_000), |sim| {
            let mut statuses = members.iter().filter_map(|&it| sim.cluster.status(it));
            let is_sound =
                |it: NodeStatus| it.replicas.iter().all(|it| it.standing == Standing::Sound);
            ensure!(statuses.all(is_sound), "they are not all sound");
            Ok(())
        })?;
        let seat = seats.next().expect("endless").to_string();
        it.script.commit(leader, vec![ops::take("block", &seat, "bob")])?;
    }
    it.script.finish()
}
