//! A shard's leader is resumed from a snapshot, and no hypervisor, clock or receipt shows it. Each of its two lives
//! reaches one coordinator and no other, for as long as the story lasts.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, Op, Outcome, ReadRequest, kv};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::resumption::WallClock::Behind;
use ledgerline_sim::{Setup, Shape, Time, clients::ops, ms, probes};

use crate::closing::{CLOSED, SHARD};
use crate::{C1, LOST_TRACK, Script};

struct Story {
    script: Script,
    seats: [NodeId; 3],
    /// They lead a decision group each.
    first: NodeId,
    second: NodeId,
}

impl Story {
    /// Zoe has seat 0.
    fn new(size: usize) -> Result<Self> {
        let shape =
            Shape { coordinators: size, replicas: size, decision_groups: 2, ..Shape::default() };
        Self::with(Setup::steady(shape))
    }

    fn with(setup: Setup) -> Result<Self> {
        let mut script = Script::with(setup);
        let topology = script.setup.topology.clone();
        let [first, second] = [0, 1].map(|it| topology.decision_groups()[it].members[0]);
        script.commit(first, vec![ops::take("block", "0", "zoe")])?;
        script.run_for(ms(1_000));
        let mut story = Self { script, seats: topology.shards()[0].members.three(), first, second };
        story.leave_it_only(&[&[first], &story.seats[..]].concat());
        Ok(story)
    }

    fn leave_it_only(&mut self, reached: &[NodeId]) {
        let others = self.script.setup.topology.nodes().filter(|it| !reached.contains(it));
        let others = Vec::from_iter(others);
        self.script.cluster.network.heal();
        self.script.cut(&self.seats[..1], &others);
    }

    fn resume(&mut self, mut snapshot: Self) {
        self.leave_it_only(&[]);
        // A message that is still on its way would bring a receipt.
        self.script.run_for(ms(2));
        self.leave_it_only(&[self.second]);
        self.script.cluster.thaw(snapshot.script.cluster.freeze(self.seats[0]), Behind);
    }

    fn commits(&mut self, via: NodeId, op: Op) -> bool {
        let ask = self.script.led_by(via, vec![op]);
        matches!(
            self.script.call(via, ask, ms(3_000)),
            Some(Response::Decided(Outcome::Committed(_)))
        )
    }

    /// The leader has forgotten that it voted for this.
    fn forgetting(size: usize, op: Op) -> Result<Self> {
        let mut story = Self::new(size)?;
        ensure!(story.commits(story.first, op), "{LOST_TRACK}");
        story.resume(Self::new(size)?);
        Ok(story)
    }
}

fn in_groups_of_each_size(story: impl Fn(usize) -> Result<()>) -> Result<()> {
    [3, 5, 12].into_iter().try_for_each(|size| story(size).context(size))
}

#[test]
fn a_seat_is_not_sold_again() -> Result<()> {
    in_groups_of_each_size(|size| {
        let mut story = Story::forgetting(size, ops::take("block", "1", "ann"))?;
        ensure!(!story.commits(story.second, ops::take("block", "1", "eve")), "it is sold again");
        ensure!(story.commits(story.second, ops::take("block", "2", "eve")), "sales have stopped");
        story.script.finish()
    })
}

/// Only a bare majority has heard of the first vote, and of those only as few as can be hear of the second.
fn sells_again_after_a_notarys_restart(size: usize) -> Result<bool> {
    let mut story = Story::new(size)?;
    let (first, catalog) = (story.first, story.script.setup.topology.groups()[0].members);
    let mut notaries = catalog.to_vec();
    // The catalog's leader hears of both.
    notaries.swap(0, size / 2);
    let (early, late) = (notaries[..=size / 2].to_vec(), notaries[(size - 1) / 2..].to_vec());
    story.script.hold(move |(_, to), message| message.is_stamp() && !early.contains(&to));
    ensure!(story.commits(first, ops::take("block", "1", "ann")), "{LOST_TRACK}");
    story.script.hold(move |(from, _), message| message.is_stamped() && !late.contains(&from));
    story.resume(Story::new(size)?);
    story.script.cluster.pause(story.seats[0]);
    story.script.cut(&story.seats, &story.seats);
    story.script.restart(&catalog[..1]);
    story.script.run_for(ms(3_000));
    story.script.cluster.resume_unaware(story.seats[0], Time::MAX);
    Ok(story.commits(story.second, ops::take("block", "1", "eve")))
}

#[test]
fn nor_is_it_after_a_restart_of_one_notary_of_twelve() -> Result<()> {
    ensure!(!sells_again_after_a_notarys_restart(12)?, "it is sold again");
    probes::demand("an outcome waits for a pledge that is in doubt")
}

// Known issue: unseen-snapshot
#[test]
#[should_panic(expected = "it is sold again")]
fn or_of_the_only_one_that_two_majorities_of_five_share() {
    assert!(!sells_again_after_a_notarys_restart(5).unwrap(), "it is sold again");
}

#[test]
fn a_read_misses_no_sale() -> Result<()> {
    in_groups_of_each_size(|size| {
        let mut story = Story::forgetting(size, ops::take("block", "1", "ann"))?;
        let read = ReadRequest { snapshot: None, reads: vec![ops::get("block", "1")] };
        story.script.call(story.second, Ask::Read(read), ms(3_000));
        story.script.finish()
    })
}

#[test]
fn a_seat_that_was_given_back_is_not_refused() -> Result<()> {
    in_groups_of_each_size(|size| {
        let mut story = Story::forgetting(size, ops::kv("block", "0", kv::Change::Delete, None))?;
        ensure!(story.commits(story.second, ops::take("block", "0", "eve")), "it is refused");
        story.script.finish()
    })
}

/// The snapshot has the vote. The leader then logs the commit, so its feed drops it, and has none to show when the
/// resumed leader asks. That one's followers are slow to stand.
#[test]
fn a_commit_that_has_left_its_feed_is_not_taken_for_an_abort() -> Result<()> {
    let voted = || -> Result<Story> {
        let mut story = Story::new(3)?;
        story.script.hold(|_, message| message.carries_a_finish());
        ensure!(story.commits(story.first, ops::take("block", "1", "ann")), "{LOST_TRACK}");
        story.script.run_for(ms(480));
        Ok(story)
    };
    let mut story = voted()?;
    story.script.release();
    story.script.until(story.script.now() + ms(500), "it is logged", |it| it.kept() == Some(0))?;
    story.resume(voted()?);
    story.script.run_for(ms(80));
    ensure!(!story.commits(story.second, ops::take("block", "1", "eve")), "it is sold again");
    story.script.finish()
}

/// No machine goes back. A notary misses so many pledges that it cannot join the later ones to what it has.
#[test]
fn a_gap_in_the_pledges_costs_a_question_and_no_election() -> Result<()> {
    let Story { mut script, seats, first, second } = Story::new(3)?;
    script.cluster.network.heal();
    script.hold(move |(from, _), message| from == first && message.is_stamped());
    for seat in 0..100 {
        let ask = script.led_by(first, vec![ops::take("other", &seat.to_string(), "bob")]);
        script.decide(first, ask)?;
        script.hold(|(_, to), message| to == C1 && message.is_stamp());
    }
    script.hold(move |(from, _), message| from == first && message.is_stamped());
    let sale = script.led_by(second, vec![ops::take("block", "1", "ann")]);
    let answer = script.call(second, sale, ms(20));
    ensure!(matches!(answer, Some(Response::Decided(Outcome::Committed(_)))), "{answer:?}");
    probes::demand("a shard's leader is asked about a notary's doubts")?;
    let shard = script.group_of(seats[0]);
    ensure!(script.cluster.leader(shard) == Some(seats[0]), "the shard has another leader");
    script.cluster.hold = None;
    script.finish()
}

impl Story {
    /// The first life has reached no follower, so the second can log things. It has forgotten Ann's seat 1.
    fn forgetting_unknown_to_its_followers() -> Result<Self> {
        let shape = Shape { decision_groups: 2, ..Shape::default() };
        let begin = || Self::with(Setup::steady(shape).with_room_to_grow(9));
        let mut story = begin()?;
        story.leave_it_only(&[story.first]);
        ensure!(story.commits(story.first, ops::take("block", "1", "ann")), "{LOST_TRACK}");
        story.resume(begin()?);
        story.script.cluster.network.heal();
        story.script.cut(&story.seats[..1], &[story.first]);
        Ok(story)
    }

    fn keeps_the_sale(mut self) -> Result<()> {
        ensure!(!self.commits(self.second, ops::take("block", "1", "eve")), "it is sold again");
        self.script.finish()
    }
}

#[test]
fn no_successor_relies_on_a_farewell_that_lacks_a_vote() -> Result<()> {
    let mut story = Story::forgetting_unknown_to_its_followers()?;
    story.script.cluster.drain(story.seats[0]);
    story.script.close_the_group();
    story.script.restart(&story.seats[..1]);
    story.keeps_the_sale()
}

#[test]
fn nor_on_a_parking_that_does() -> Result<()> {
    let mut story = Story::forgetting_unknown_to_its_followers()?;
    story.script.cluster.silenced.insert(CLOSED);
    story.script.run_for(ms(2_500));
    story.script.restart(&story.seats[..1]);
    story.keeps_the_sale()
}

#[test]
fn nor_does_an_heir_on_a_seal() -> Result<()> {
    let mut story = Story::forgetting_unknown_to_its_followers()?;
    story.script.hold(|_, message| message.is_placement());
    story.script.ask_to_replace(&[SHARD], false);
    story.script.await_stage("it is committed", |it| it.is_committed())?;
    story.script.run_for(ms(500));
    let heirs = story.script.cluster.topology.layout().successions[0].heirs.clone();
    let halt = heirs.into_iter().find_map(|it| story.script.halt_of(it));
    ensure!(halt.is_none(), "an heir lacks the sale: {halt:?}");
    story.script.lose_held();
    story.keeps_the_sale()
}
