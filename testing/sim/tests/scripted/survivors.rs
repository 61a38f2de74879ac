//! A shard loses two replicas at once, and gets new ones from its last.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId};
use ledgerline_sim::clients::{Clients, Everyday, ops};
use ledgerline_sim::healing::{has_no_leftovers, is_whole_without};
use ledgerline_sim::{Dice, Setup, Shape, ms, probes, us};

use crate::{C0, LOST_TRACK, SEATS, Script};

const SHARD: GroupId = GroupId(2);
const COPIED: &str = "a newcomer has copied the last table before it joins";

/// Its logs are cut at once, so a newcomer needs a table.
fn with_spares(size: usize, seed: u64) -> Script {
    let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
    let mut setup = Setup::steady(shape).with_spares(2, 0);
    let tuning = &mut setup.tuning;
    (tuning.replace_after, tuning.checkpoint_log_bytes, tuning.catch_up_bytes) = (ms(3_000), 1, 1);
    Script::seeded(setup, seed)
}

impl Script {
    /// The last sale is on the survivor and the first of the two only, which is the one to be moved.
    fn lose_two_of_the_seats(&mut self, behind: usize) -> Result<[NodeId; 3]> {
        let [survivor, lost @ ..] = SEATS;
        self.sell_seat("0")?;
        self.run_for(ms(500));
        self.cluster.crash(lost[behind]);
        self.sell_seat("1")?;
        self.run_for(ms(500));
        self.cluster.crash(lost[1 - behind]);
        Ok([survivor, lost[0], lost[1]])
    }

    fn await_a_newcomer(&mut self) -> Result<NodeId> {
        let has_one = |it: &mut Self| it.cluster.topology.group(SHARD).has_newcomer();
        self.until(self.now() + ms(10_000), "a member is moved", has_one)?;
        self.cluster
            .topology
            .group(SHARD)
            .members
            .into_iter()
            .find(|it| !SEATS.contains(it))
            .context(LOST_TRACK)
    }
}

/// The survivor is the leader or a follower. It may lack the last commits, or not know that they are replicated.
#[test]
fn as_a_rule_it_is_healed_under_load_and_otherwise_it_waits() -> Result<()> {
    let mut healed = 0;
    for seed in 0..24 {
        let mut script = with_spares(if seed < 3 { 12 } else { 3 }, seed);
        let mut clients = Clients::new(&mut script, Everyday::new, Dice::new(seed));
        let cut_at = script.now() + ms(1_000 + 7 * seed);
        clients.plan(script.now(), cut_at + ms(500), &[]);
        clients.run_until(&mut script, cut_at);
        let mut lost = script.setup.topology.shards()[0].members.to_vec();
        lost.remove(seed as usize % 3);
        lost.iter().for_each(|&node| script.cluster.cut_power(node));
        clients.run_until(&mut script, cut_at + ms(500));
        if script.wait(ms(15_000), |sim| is_whole_without(&sim.cluster.topology, &lost)).is_ok() {
            script.commit(C0, vec![ops::take("hall", "1", "ann")]).context(seed)?;
            healed += 1;
        } else {
            probes::demand("a log does not meet its feeds, so its shard waits").context(seed)?;
        }
        script.finish().context(seed)?;
    }
    println!("{healed} of 24 were healed");
    ensure!(healed >= 20, "only {healed} were healed");
    Ok(())
}

/// At each moment from the move until the shard is whole, and whichever of the two was a sale behind.
#[test]
fn the_survivors_disk_may_be_lost_at_any_moment_if_the_two_return() -> Result<()> {
    let moments = [0, 150, 1_000, 3_000].map(|it| (false, it));
    let moments = moments.into_iter().chain((0..12).map(|it| (true, it)));
    for (behind, (has_copied, after_ms)) in moments.flat_map(|it| [(0, it), (1, it)]) {
        let case = format!("{behind} is behind, {after_ms} ms after the copy: {has_copied}");
        let mut script = with_spares(3, 0);
        let [survivor, first, second] = script.lose_two_of_the_seats(behind)?;
        if !has_copied {
            script.hold(|_, message| message.contains("Chunk {"));
        }
        let newcomer = script.await_a_newcomer()?;
        if has_copied {
            let has_joined = |it: &mut Script| {
                it.cluster.replica(newcomer, SHARD).is_some_and(|it| it.term.era().0 > 0)
            };
            script.until(script.now() + ms(5_000), "it is invited", has_joined)?;
        }
        script.run_for(ms(after_ms));
        script.cluster.cut_power(survivor);
        (script.cluster.hold, script.cluster.held) = Default::default();
        script.cluster.swap_files(survivor, SHARD, Default::default());
        [survivor, first, second].into_iter().for_each(|node| script.cluster.start(node));
        script.run_for(ms(10_000));
        script.sell_seat("2").context(case.clone())?;
        script.finds_sold(&["0", "1", "2"]).and_then(|()| script.finish()).context(case)?;
    }
    Ok(())
}

#[test]
fn a_first_copy_gives_way_to_the_former_holders_files() -> Result<()> {
    let mut script = with_spares(3, 0);
    let [survivor, first, second] = script.lose_two_of_the_seats(1)?;
    script.hold(|_, message| message.contains("Invite("));
    script.await_a_newcomer()?;
    script.until(script.now() + ms(5_000), "it is invited", |it| !it.cluster.held.is_empty())?;
    probes::demand(COPIED)?;
    script.cluster.cut_power(survivor);
    script.lose_held();
    script.cluster.swap_files(survivor, SHARD, Default::default());
    [survivor, first, second].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(10_000));
    probes::demand("a newcomer inherits its predecessor's files")?;
    script.sell_seat("2")?;
    script.finds_sold(&["0", "1", "2"])?;
    script.finish()
}

/// The one that is moved was a sale behind. In the last case the survivor reboots too, and so gives no copy.
#[test]
fn either_of_the_two_or_both_may_return_rebooted_during_the_copy() -> Result<()> {
    for (returning, has_rebooted) in
        [(&[1, 2][..], false), (&[1], false), (&[2], false), (&[2], true)]
    {
        let case = format!("{returning:?} return, the survivor has rebooted: {has_rebooted}");
        let mut script = with_spares(3, 0);
        let nodes = script.lose_two_of_the_seats(0)?;
        nodes[1..].iter().for_each(|&node| script.cluster.cut_power(node));
        script.hold(|_, message| message.contains("Chunk {"));
        script.await_a_newcomer()?;
        if has_rebooted {
            script.power_cycle(nodes[0]);
        }
        returning.iter().for_each(|&it| script.cluster.start(nodes[it]));
        script.run_for(ms(2_000));
        (script.cluster.hold, script.cluster.held) = Default::default();
        script.sell_seat("2").context(case.clone())?;
        script.finds_sold(&["0", "1", "2"]).and_then(|()| script.finish()).context(case)?;
    }
    Ok(())
}

/// Every machine returns from a power cut during the cure, the survivor's with an empty disk. Only the former holder has the last sale.
fn with_a_power_cut_that_takes_the_survivors_disk() -> Result<Script> {
    let mut script = with_spares(6, 0);
    let [survivor, moved, behind] = script.setup.topology.group(SHARD).members.three();
    for (seat, node) in [("0", behind), ("1", moved)] {
        script.sell_seat(seat)?;
        script.run_for(ms(500));
        script.cluster.crash(node);
    }
    script.hold(|_, message| message.contains("Invite("));
    script.until(script.now() + ms(15_000), "it is invited", |it| !it.cluster.held.is_empty())?;
    script.cut_all_power();
    script.lose_held();
    script.cluster.swap_files(survivor, SHARD, Default::default());
    script.start_all_but(&[]);
    script.run_for(ms(5_000));
    Ok(script)
}

#[test]
fn the_survivors_disk_may_be_lost_in_a_power_cut_of_everything() -> Result<()> {
    let mut script = with_a_power_cut_that_takes_the_survivors_disk()?;
    script.sell_seat("2").context("it waits with every machine back")?;
    script.finds_sold(&["0", "1", "2"])?;
    script.finish()
}

/// The copy is then left half done, or is finished as a hollow replica's.
#[test]
fn the_other_may_return_during_the_copy_and_the_newcomer_may_restart() -> Result<()> {
    for (returns, after_ms) in
        [0, 60, 120, 250, 500].into_iter().flat_map(|it| [(true, it), (false, it)])
    {
        let mut script = with_spares(3, after_ms);
        let [_, moved, other] = script.lose_two_of_the_seats(0)?;
        let newcomer = script.await_a_newcomer()?;
        script.cluster.host(newcomer).disk_delay = ms(20);
        script.run_for(ms(after_ms));
        if !returns {
            script.cluster.cut_power(newcomer);
        }
        script.cluster.start(if returns { other } else { newcomer });
        let gone = &[moved, other][..if returns { 1 } else { 2 }];
        script
            .wait(ms(20_000), |sim| is_whole_without(&sim.cluster.topology, gone))
            .context(after_ms)?;
        script.sell_seat("2")?;
        script.finds_sold(&["0", "1", "2"])?;
        script.finish()?;
        script.wait(ms(5_000), |sim| has_no_leftovers(&mut sim.cluster))?;
    }
    Ok(())
}

/// The other spare is idle throughout.
// Known issue: last-replica-is-not-healed
#[test]
#[should_panic(expected = "the shard waits for its dead newcomer")]
fn the_newcomer_may_die_during_its_copy() {
    let mut script = with_spares(3, 0);
    script.lose_two_of_the_seats(0).unwrap();
    script.hold(|_, message| message.contains("Chunk {"));
    let newcomer = script.await_a_newcomer().unwrap();
    script.run_for(ms(1_000));
    script.cluster.crash(newcomer);
    script.lose_held();
    script.run_for(ms(40_000));
    let sells = script.sell_seat("2").is_ok();

    script.cluster.start(newcomer);
    script.run_for(ms(10_000));
    script.sell_seat("3").expect(LOST_TRACK);
    assert!(sells, "the shard waits for its dead newcomer");
}

// Known issue: last-replica-is-not-healed
#[test]
#[should_panic(expected = "the shard stays down beside a survivor that has every sale")]
fn the_survivor_may_reboot() {
    let sells = |reboots: bool| {
        let mut script = with_spares(3, 0);
        let [survivor, ..] = script.lose_two_of_the_seats(0).unwrap();
        if reboots {
            script.power_cycle(survivor);
        }
        script.run_for(ms(40_000));
        script.sell_seat("2").is_ok()
    };
    assert!(sells(false), "{LOST_TRACK}");
    assert!(sells(true), "the shard stays down beside a survivor that has every sale");
}

/// The survivor's log has the last sale, which the feed has dropped.
// Known issue: last-replica-is-not-healed
#[test]
#[should_panic(expected = "the shard stays down beside a log that has every sale")]
fn the_survivor_may_not_know_that_its_last_entry_is_replicated() {
    let sells = |is_told: bool| {
        let (mut script, [leader, survivor, other]) = (with_spares(3, 0), SEATS);
        let last = |it: &mut Script, node| it.cluster.replica(node, SHARD).map(|it| it.last_index);
        script.sell_seat("0").unwrap();
        script.run_for(ms(500));
        // So no tally follows the sale in this log.
        script.hold(|(_, to), it| it.is_tally() && SEATS.contains(&to));
        let before = last(&mut script, survivor);
        let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
        script.send(C0, sale, ms(5_000));
        while last(&mut script, survivor) == before {
            script.run_for(us(20));
        }
        if !is_told {
            script.cut(&[survivor], &[leader, other]);
        }
        script
            .until(script.now() + ms(1_000), "the feed is empty", |it| it.kept() == Some(0))
            .unwrap();
        script.run_for(ms(150));
        assert!(last(&mut script, survivor) == last(&mut script, leader), "{LOST_TRACK}");
        [leader, other].into_iter().for_each(|node| script.cluster.crash(node));
        script.cluster.hold = None;
        script.run_for(ms(40_000));
        script.sell_seat("2").is_ok()
    };
    assert!(sells(true), "{LOST_TRACK}");
    assert!(sells(false), "the shard stays down beside a log that has every sale");
}
