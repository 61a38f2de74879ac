//! Leaders that stay where they are, because moving would do harm.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, Time, ms};

use crate::{C0, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

/// A cluster whose last decision group shares no node with the first, or with the catalog.
struct StandIn {
    script: Script,
    shard: GroupId,
    preferred: NodeId,
    /// That group's leader and its followers.
    deciders: [NodeId; 3],
}

impl StandIn {
    /// A shard's preferred leader has just come back, and another leads in its place.
    fn new() -> Result<Self> {
        let shape = Shape { coordinators: 8, decision_groups: 4, ..Shape::default() };
        let mut script = Script::with(Setup::steady(shape));
        let topology = script.setup.topology.clone();
        let (shard, preferred) = (topology.shards()[0].id, topology.shards()[0].members[0]);
        script.cluster.crash(preferred);
        script.await_leader(shard)?;
        script.cluster.start(preferred);
        Ok(Self {
            script,
            shard,
            preferred,
            deciders: topology.decision_groups()[3].members.three(),
        })
    }

    fn await_hand_back(&mut self) -> Result<Time> {
        let (shard, preferred, by) = (self.shard, self.preferred, self.script.now() + ms(5_000));
        let is_back = |script: &mut Script| script.cluster.leader(shard) == Some(preferred);
        self.script.until(by, "it has its shard back", is_back)?;
        Ok(self.script.now())
    }
}

/// The last decision group loses its majority at various times before the hand-back would be.
fn keeps_its_shard(break_up: fn(&mut Script, [NodeId; 3])) -> Result<()> {
    let mut undisturbed = StandIn::new()?;
    let due = undisturbed.await_hand_back()?;
    for before in [1_500, 700, 400, 200, 100, 40].map(ms) {
        let mut it = StandIn::new()?;
        let wait = due - before - it.script.now();
        it.script.run_for(wait);
        let stand_in = it.script.cluster.leader(it.shard).context(LOST_TRACK)?;
        ensure!(stand_in != it.preferred, "{LOST_TRACK}");
        break_up(&mut it.script, it.deciders);
        it.script.run_for(ms(4_000));
        let is_back = it.script.cluster.leader(it.shard) == Some(it.preferred);
        ensure!(!is_back, "it is handed back, though the group broke up {before:?} before");

        let first = it.script.setup.topology.decision_groups()[0].members[0];
        let sale = it.script.led_by(first, vec![ops::take("block", "1", "ann")]);
        it.script.decide(C0, sale).with_context(|| format!("broken up {before:?} before"))?;
        it.script.cluster.heal();
        it.deciders.into_iter().for_each(|node| it.script.cluster.start(node));
        it.await_hand_back()?;
        it.script.finish()?;
    }
    Ok(())
}

#[test]
fn a_shard_is_not_handed_back_while_a_decision_group_is_down() -> Result<()> {
    keeps_its_shard(|script, deciders| deciders.into_iter().for_each(|it| script.cluster.crash(it)))
}

/// The shard still reaches all three, and the leader takes a second to notice.
#[test]
fn a_shard_is_not_handed_back_on_the_word_of_a_leader_that_has_lost_its_majority() -> Result<()> {
    keeps_its_shard(|script, deciders| script.cut(&deciders, &deciders))
}

/// The answers were true when they were given.
#[test]
fn a_shard_is_not_handed_back_on_an_answer_that_was_delayed() -> Result<()> {
    // After 260 ms the offer has lapsed, but the heir has yet to miss the group.
    for (delayed, late) in [("Intact", 260), ("Accept", 260), ("Intact", 1_000), ("Accept", 1_000)]
    {
        let mut it = StandIn::new()?;
        it.script.hold(move |_, message| message.contains(delayed));
        it.script.run_for(ms(4_000));
        it.deciders.into_iter().for_each(|node| it.script.cluster.crash(node));
        it.script.run_for(ms(late));
        let stand_in = it.script.cluster.leader(it.shard).context(LOST_TRACK)?;
        it.script.release();
        it.script.run_for(ms(200));
        ensure!(it.script.cluster.leader(it.shard) == Some(stand_in), "{delayed} moved the shard");
        it.script.run_for(ms(800));

        let first = it.script.setup.topology.decision_groups()[0].members[0];
        let sale = it.script.led_by(first, vec![ops::take("block", "1", "ann")]);
        it.script.decide(C0, sale).context(delayed)?;
        it.deciders.into_iter().for_each(|node| it.script.cluster.start(node));
        it.await_hand_back()?;
        it.script.finish()?;
    }
    Ok(())
}

/// The one before it still counts the answers that it had, and would seem to reach more.
#[test]
fn a_decision_leader_that_has_just_got_its_group_back_is_given_time_to_be_answered() -> Result<()> {
    let mut script = Script::new();
    let decision = script.setup.topology.decision_groups()[0].id;
    script.cluster.crash(C2);
    let stand_in = script.await_leader(decision)?;
    script.hold(|(_, to), message| to == C2 && message.contains("Pong"));
    script.cluster.start(C2);
    script.run_for(ms(2_000));
    // Nobody hands a group to a node that has had no answers, so it has to be elected.
    script.cluster.pause(stand_in);
    let is_back = |script: &mut Script| script.cluster.leader(decision) == Some(C2);
    script.until(script.now() + ms(5_000), "it leads again", is_back)?;
    script.cluster.resume(stand_in, ms(0));
    script.run_for(ms(745));
    script.release();
    script.run_for(ms(2_000));
    ensure!(is_back(&mut script), "it has given way");
    script.finish()
}

/// Its followers hear the shard's pongs at once, and would seem to reach more.
#[test]
fn a_decision_leader_stays_while_votes_come_and_pongs_queue_behind_them() -> Result<()> {
    let mut script = Script::new();
    let decision = script.setup.topology.decision_groups()[0].id;
    script.hold(|link, message| link == (SEATS[0], C2) && message.contains("Pong"));
    for _ in 0..40 {
        script.commit_unlogged(C0, vec![ops::put("block", "1", "")])?;
        script.run_for(ms(100));
        ensure!(script.cluster.leader(decision) == Some(C2), "it has given way");
    }
    // Without the votes it is cut off, for all that it can tell.
    script.run_for(ms(2_500));
    ensure!(script.cluster.leader(decision) != Some(C2), "{LOST_TRACK}");
    script.release();
    script.finish()
}

/// After a power cut each shard has an empty disk, and waits for an operator. Outcomes need only their roll call.
#[test]
fn a_decision_leader_that_is_cut_off_from_shards_which_doubt_their_disks_hands_over() -> Result<()>
{
    let mut script = Script::new();
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().context(LOST_TRACK)?;
    script.decide(C0, sale)?;
    script.run_for(ms(1_000));
    let topology = script.setup.topology.clone();
    topology.nodes().for_each(|node| script.cluster.cut_power(node));
    for shard in topology.shards() {
        script.cluster.swap_files(shard.members[1], shard.id, Directory::default());
    }
    script.cut(&[C2], &[SEATS, PAYMENTS, ORDERS].concat());
    topology.nodes().for_each(|node| script.cluster.start(node));
    let answer = script.call(C0, Ask::Resolve(id), ms(5_000));
    ensure!(matches!(answer, Some(Response::Decided(_))), "it got {answer:?}");
    script.finish()
}

#[test]
fn a_preferred_leader_does_not_get_its_group_back_while_its_cut_lasts() -> Result<()> {
    for (preferred, lost) in [(C2, SEATS), (SEATS[0], [C0, crate::C1, C2])] {
        let mut script = Script::new();
        let topology = script.setup.topology.clone();
        let group = topology.groups_of(preferred).last().context(LOST_TRACK)?.id;
        script.cut(&[preferred], &lost);
        script.run_for(ms(4_000));
        for _ in 0..1_000 {
            ensure!(script.cluster.leader(group) != Some(preferred), "{preferred} leads");
            script.run_for(ms(50));
        }
        script.finish()?;
    }
    Ok(())
}
