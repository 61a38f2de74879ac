//! Leaders that go on talking, but so late that they can do little to leave. Every other node is well.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, Json, NodeId, Outcome, Term, doc, json::Canonical};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::network::{Bottleneck, Limp};
use ledgerline_sim::{Setup, Shape, ms, us};

use crate::{C0, C1, C2, ORDERS, SEATS, Script};

const DECISION: GroupId = GroupId(1);
const BOUND: Duration = ms(3_000);
const PROMISE: Duration = ms(5_000);
const PATIENCE: Duration = ms(60_000);

/// Text that does not compress.
pub fn noise(bytes: usize, seed: u64) -> String {
    let mut rng = fastrand::Rng::with_seed(seed);
    String::from_iter((0..bytes).map(|_| rng.alphanumeric()))
}

impl Script {
    fn must_commit_in_time(&mut self) -> Result<()> {
        let began = self.now();
        for number in 0.. {
            let ask = self.transaction(vec![ops::put("block", &number.to_string(), "")]);
            let response = self.call([C0, C1][number % 2], ask, PROMISE);
            let took = self.now() - began;
            if let Some(Response::Decided(Outcome::Committed(_))) = response {
                ensure!(took <= PROMISE, "the first commit took {took:.1?}");
                break;
            }
            ensure!(took < PATIENCE, "after {took:.0?} the answer is still {response:?}");
            self.run_for(ms(100));
        }
        Ok(())
    }

    fn term(&mut self, node: NodeId, group: GroupId) -> Option<Term> {
        self.cluster.replica(node, group).map(|it| it.term)
    }

    /// A sale of a kilobyte every millisecond, through a coordinator that leads nothing. The fault
    /// begins after a second, and lasts. A sale that is turned away is sent again under its id. Each
    /// must commit within the bound, and no key may be held for longer.
    fn keeps_selling(mut self, fault: impl Fn(&mut Self)) -> Result<()> {
        let (mut waiting, mut longest) = (Vec::new(), ms(0));
        for sale in 0..5_000 + BOUND.as_millis() as u64 {
            if sale == 1_000 {
                fault(&mut self);
            }
            if sale < 5_000 {
                let seat = ops::put("block", &sale.to_string(), &noise(1_000, sale));
                let ask = self.transaction(vec![seat]);
                waiting.push((self.now(), self.send(C1, ask.clone(), BOUND), ask));
            }
            self.run_for(ms(1));
            if sale % 20 != 0 {
                continue;
            }
            waiting.retain_mut(|(began, call, ask)| {
                longest = longest.max(self.now() - *began);
                match self.response(*call) {
                    Some(Response::Decided(Outcome::Committed(_))) => return false,
                    Some(Response::Unavailable(_)) => *call = self.send(C1, ask.clone(), BOUND),
                    _ => {}
                }
                true
            });
            let locks = SEATS.map(|node| self.shard_stats(node).map(|it| it.oldest_lock_ms));
            longest = longest.max(ms(locks.into_iter().flatten().max().unwrap_or(0)));
        }
        ensure!(waiting.is_empty() && longest <= BOUND, "an outcome or a key took {longest:?}");
        self.finish()
    }
}

#[test]
fn a_leader_behind_a_narrow_link_with_a_second_of_queue_is_replaced() -> Result<()> {
    [C2, SEATS[0]].into_iter().try_for_each(|node| {
        let bottleneck = Bottleneck { node, per_byte: us(1), longest: ms(1_000) };
        let fault = |it: &mut Script| it.cluster.network.narrow(Some(bottleneck));
        Script::new().keeps_selling(fault).with_context(|| format!("with {node} sick"))
    })
}

/// The queue empties whenever the shard stands still, so now and then a message is in time.
#[test]
fn a_leader_that_is_late_in_waves_earns_no_longer_lease() -> Result<()> {
    for seed in 0..6 {
        let mut script = Script::seeded(Setup::steady(Shape::default()), seed);
        let (seats, node) = (script.group_of(SEATS[0]), SEATS[0]);
        let before = script.term(SEATS[1], seats);
        let bottleneck = Bottleneck { node, per_byte: us(1), longest: ms(1_000) };
        for sale in 0..2_000 {
            if sale == 1_000 {
                script.cluster.network.narrow(Some(bottleneck));
            }
            let seat = ops::put("block", &sale.to_string(), &noise(1_000, sale));
            let ask = script.transaction(vec![seat]);
            script.send(C1, ask, BOUND);
            script.run_for(ms(1));
        }
        ensure!(script.term(SEATS[1], seats) > before, "with seed {seed} it still leads");
    }
    Ok(())
}

#[test]
fn a_busy_decision_leader_with_a_twelfth_of_a_core_is_replaced() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    // It is then busy for a little over half of the time.
    setup.pace.slowdown = 60;
    Script::with(setup).keeps_selling(|it| it.cluster.host(C2).rivals = 11)
}

/// A third of a core is still four times what the leader has.
#[test]
fn a_starved_leader_is_replaced_though_its_followers_machines_are_crowded() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.pace.slowdown = 25;
    let mut script = Script::with(setup);
    [C0, C1].into_iter().for_each(|node| script.cluster.host(node).rivals = 2);
    script.keeps_selling(|it| it.cluster.host(C2).rivals = 11)
}

/// The leader takes no part: not even its probes get out.
#[test]
fn followers_replace_a_leader_whose_messages_are_late_within_a_second() -> Result<()> {
    let mut script = Script::new();
    script.hold(|(from, _), message| from == C2 && message.is_placement());
    // The delay grows in steps, so that it is never silent for long.
    for delay_ms in [100, 200, 300] {
        script.run_for(ms(200));
        script.cluster.network.limp(C2, Limp { delay: ms(delay_ms), loss_per_thousand: 0 });
    }
    let is_replaced = |it: &mut Script| it.cluster.leader(DECISION).is_some_and(|it| it != C2);
    script.until(script.now() + ms(1_000), "another leads", is_replaced)?;
    script.release();
    script.finish()
}

/// Every successor would be as late, and would be deposed in its turn.
#[test]
fn a_late_leader_stays_if_its_followers_are_as_late_to_each_other() -> Result<()> {
    let mut script = Script::new();
    let before = script.term(C1, DECISION);
    for delay_ms in [50, 100, 150] {
        let limp = Limp { delay: ms(delay_ms), loss_per_thousand: 0 };
        [C0, C1, C2].into_iter().for_each(|node| script.cluster.network.limp(node, limp));
        script.run_for(ms(1_000));
    }
    script.run_for(ms(10_000));
    script.commit_unlogged(C2, vec![ops::put("block", "1", "")])?;
    ensure!(script.term(C1, DECISION) == before, "there were elections");
    script.finish()
}

/// Round trips of 250 to 500 ms. At some of these a heartbeat is late and a pre-vote is quicker, but only
/// because its echo did not wait for the next heartbeat.
#[test]
fn no_distance_between_the_members_brings_elections() -> Result<()> {
    for delay_ms in (100..=200).step_by(10) {
        let mut script = Script::new();
        let before = script.term(C1, DECISION);
        for step in 1..=4 {
            let limp = Limp { delay: ms(delay_ms) * step / 4, loss_per_thousand: 0 };
            [C0, C1, C2].into_iter().for_each(|node| script.cluster.network.limp(node, limp));
            script.run_for(ms(500));
        }
        script.run_for(ms(20_000));
        ensure!(script.term(C1, DECISION) == before, "{delay_ms} ms a node brought elections");
        script.finish()?;
    }
    Ok(())
}

/// Both followers have a table and reach everybody, but the leader's messages are late.
fn replaces_a_sick_leader(delay_ms: u64, seed: u64) -> Result<()> {
    let mut script = Script::seeded(Setup::steady(Shape::default()), seed);
    let limp = |delay| Limp { delay, loss_per_thousand: 0 };
    for step in 1..=4 {
        let far = limp(ms(delay_ms) * step / 4);
        [C0, C1].into_iter().for_each(|it| script.cluster.network.limp(it, far));
        script.run_for(ms(500));
    }
    for step in 1..=30 {
        script.cluster.network.limp(C2, limp(ms(100) * step));
        script.run_for(ms(200));
    }
    script.must_commit_in_time().context("the sick leader is kept")
}

/// Their round trip is two to three times the delay.
#[test]
fn a_sick_leader_is_replaced_though_its_followers_are_far_apart() -> Result<()> {
    for delay_ms in [10, 110, 130, 150, 175, 200] {
        for seed in 0..4 {
            replaces_a_sick_leader(delay_ms, seed)
                .with_context(|| format!("with {delay_ms} ms, and seed {seed}"))?;
        }
    }
    Ok(())
}

/// The winner steps down and stands again. Only then does a distant member's vote for it arrive.
#[test]
fn a_late_vote_does_not_let_a_replica_lead_one_term_twice() -> Result<()> {
    let ([distant, winner, near], mut script) = (SEATS, Script::new());
    let (seats, mut is_stalled) = (script.group_of(winner), false);
    script.hold(move |link, text| {
        is_stalled |= link == (distant, winner) && text.contains("MsgRequestPreVoteResponse");
        is_stalled && link == (distant, winner)
    });
    script.cluster.crash(distant);
    script.cluster.start(distant);
    let leads = |it: &mut Script| it.cluster.leader(seats) == Some(winner);
    script.until(script.now() + ms(2_000), "it has won", leads)?;
    let term = script.term(winner, seats);
    script.run_for(ms(250));
    let (link, pre_vote) = script.cluster.held.remove(0);
    script.cluster.release(link, pre_vote);
    script.run_for(ms(20));

    script.cluster.crash(near);
    script.until(script.now() + ms(2_000), "it has stepped down", |it| !leads(it))?;
    script.run_for(ms(550));
    script.release();
    let next = script.await_leader(seats)?;
    ensure!(script.term(next, seats) > term, "{next} leads {term:?} again");
    script.finish()
}

/// It finds its leader late, and is the only one that can make a majority with it.
#[test]
fn a_follower_that_hears_everything_late_still_logs_it() -> Result<()> {
    let mut script = Script::new();
    script.cluster.crash(SEATS[2]);
    for delay_ms in [100, 200, 300] {
        script.cluster.network.limp(SEATS[1], Limp { delay: ms(delay_ms), loss_per_thousand: 0 });
        script.run_for(ms(1_000));
    }
    script.commit(C0, vec![ops::put("block", "1", "")])?;
    script.finish()
}

#[test]
fn a_handover_needs_no_answer_from_the_heir() -> Result<()> {
    let mut script = Script::new();
    script.hold(|(_, to), text| to == C2 && text.contains("MsgAppendResponse"));
    script.begin(C1, vec![ops::put("block", "1", "")]);
    script.cluster.drain(C2);
    let is_replaced = |it: &mut Script| it.cluster.leader(DECISION).is_some_and(|it| it != C2);
    script.until(script.now() + ms(100), "another leads", is_replaced)?;
    script.release();
    script.finish()
}

/// The entry would take 0.6 s to reach the followers, and heartbeats would wait behind it.
#[test]
fn a_leader_is_not_deposed_while_it_sends_a_large_entry() -> Result<()> {
    let mut script = Script::new();
    let (orders, keys) =
        (script.group_of(ORDERS[0]), Vec::from_iter((0..30).map(|it| it.to_string())));
    let json = |text: String| Canonical::parse(&text).map(Json::from);
    for (key, seed) in keys.iter().zip(0..) {
        let body = json(format!(r#"{{"text":"{}"}}"#, noise(250_000, seed)))?;
        script.commit(C0, vec![ops::doc("large", key, doc::Change::Put(body), None)])?;
    }
    // 100 Mbit/s to each follower.
    let per_byte = Duration::from_nanos(40);
    script.cluster.network.narrow(Some(Bottleneck {
        node: ORDERS[0],
        per_byte,
        longest: ms(60_000),
    }));
    let before = script.term(ORDERS[1], orders);
    let patch = doc::Change::Patch(json(r#"{"seen":true}"#.into())?);
    script.commit(
        C0,
        Vec::from_iter(keys.iter().map(|key| ops::doc("large", key, patch.clone(), None))),
    )?;
    script.run_for(ms(2_000));
    ensure!(script.term(ORDERS[1], orders) == before, "there were elections");
    script.finish()
}
