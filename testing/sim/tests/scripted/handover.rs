//! A shard changes hands while its followers lack megabytes of its log.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_model::{Json, Op, Outcome, doc};
use ledgerline_protocol::Response;
use ledgerline_sim::{Time, clients::ops, cluster::network::Link, ms, us};

use crate::sick::noise;
use crate::{C0, C1, C2, LOST_TRACK, ORDERS, Script};

/// A handover that lapses has stopped the shard for longer.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// For the leader to measure its health, and for the large commit to come first.
const ROOM: Duration = Duration::from_secs(1);

/// Has each link whose messages are held carry 10 Mbit/s.
#[derive(Default)]
struct SlowLinks {
    free_at: BTreeMap<Link, Time>,
    crossing: Vec<(Time, Link, Vec<u8>)>,
}

impl SlowLinks {
    fn run_a_moment(&mut self, script: &mut Script) {
        let now = script.now();
        for (link, bytes) in std::mem::take(&mut script.cluster.held) {
            let free_at = self.free_at.entry(link).or_insert(now);
            *free_at = now.max(*free_at) + Duration::from_nanos(800 * bytes.len() as u64);
            self.crossing.push((*free_at, link, bytes));
        }
        let arrived = self.crossing.extract_if(.., |(at, ..)| *at <= now);
        arrived.for_each(|(_, link, bytes)| script.cluster.release(link, bytes));
        script.run_for(ms(1));
    }

    /// With any repetitions.
    fn must_commit_in_time(&mut self, script: &mut Script) -> Result<()> {
        let (began, ask) = (script.now(), script.transaction(vec![put("small", 0, 10)]));
        let mut call = script.send(C2, ask.clone(), ms(10_000));
        while script.now() - began < LONGEST_WAIT {
            self.run_a_moment(script);
            match script.response(call) {
                Some(Response::Decided(Outcome::Committed(_))) => return Ok(()),
                Some(Response::Unavailable(_)) => call = script.send(C2, ask.clone(), ms(10_000)),
                Some(other) => bail!("expected a commit, not {other:?}"),
                None => {}
            }
        }
        bail!("the shard has stopped")
    }
}

fn put(partition: &str, key: u64, bytes: usize) -> Op {
    let body = Json(format!(r#""{}""#, noise(bytes, key)));
    ops::doc(partition, &key.to_string(), doc::Change::Put(body), None)
}

fn slow_the_shards_links(script: &mut Script) {
    script.cluster.hold = Some(Box::new(|(a, b), _| ORDERS.contains(&a) && ORDERS.contains(&b)));
}

fn send_a_large_commit(script: &mut Script) {
    let ask = script.transaction((0..12).map(|key| put("large", key, 250_000)).collect());
    script.send(C2, ask, ms(10_000));
}

/// The leader has its reason to leave from `ROOM` on. Returns how long after the start it has a successor.
fn hand_over(
    reason: impl Fn(&mut Script),
    mut large_commit_after: Option<Duration>,
) -> Result<Duration> {
    let (mut script, mut links) = (Script::new(), SlowLinks::default());
    let (orders, began) = (script.group_of(ORDERS[0]), script.now());
    slow_the_shards_links(&mut script);
    let term = |it: &mut Script| it.cluster.replica(ORDERS[1], orders).map(|it| it.term);
    let first_term = term(&mut script);
    while term(&mut script) == first_term {
        let elapsed = script.now() - began;
        ensure!(elapsed < ms(12_000), "it still leads");
        if elapsed >= ROOM {
            reason(&mut script);
        }
        if large_commit_after.take_if(|it| elapsed >= *it).is_some() {
            send_a_large_commit(&mut script);
        }
        links.must_commit_in_time(&mut script)?;
    }
    let took = script.now() - began;
    links.must_commit_in_time(&mut script)?;
    script.cluster.hold = None;
    script.finish()?;
    Ok(took)
}

/// A follower that fetches a large entry passes for an heir only at moments, such as just after it is announced.
/// So a commit of 3 MB comes at several times just before the leader would have left.
fn hands_over_without_a_lapse(
    early_ms: impl IntoIterator<Item = u64>,
    reason: impl Fn(&mut Script),
) -> Result<()> {
    let (leaves_after, mut has_waited) = (hand_over(&reason, None)?, false);
    for early_ms in early_ms {
        let took = hand_over(&reason, Some(leaves_after - ms(early_ms)))
            .with_context(|| format!("with the commit {early_ms} ms before"))?;
        has_waited |= took > leaves_after + ms(2_000);
    }
    ensure!(has_waited, LOST_TRACK);
    Ok(())
}

#[test]
fn a_drained_leader_serves_on_until_its_heir_has_the_large_entries() -> Result<()> {
    hands_over_without_a_lapse([30, 45, 60, 120], |it| it.cluster.drain(ORDERS[0]))
}

/// The decision is slow, so the shard still holds the intent when its leader is drained.
#[test]
fn no_farewell_has_a_large_intent() -> Result<()> {
    let (mut script, mut links) = (Script::new(), SlowLinks::default());
    let orders = script.group_of(ORDERS[0]);
    script.run_for(ROOM);
    slow_the_shards_links(&mut script);
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.host(node).disk_delay = ms(60));
    send_a_large_commit(&mut script);
    (0..15).for_each(|_| links.run_a_moment(&mut script));
    ensure!(script.shard_stats(ORDERS[0]).is_some_and(|it| it.holders == 1), LOST_TRACK);
    script.cluster.drain(ORDERS[0]);
    let by = script.now() + ms(12_000);
    while script.cluster.leader(orders).is_none_or(|it| it == ORDERS[0]) {
        ensure!(script.now() < by, "it still leads");
        links.must_commit_in_time(&mut script)?;
    }
    script.cluster.hold = None;
    script.finish()
}

#[test]
fn a_leader_that_is_outdone_for_its_disk_stops_nobody_either() -> Result<()> {
    let slow = |it: &mut Script| it.cluster.host(ORDERS[0]).disk_delay = ms(150);
    hands_over_without_a_lapse([120, 135, 150], slow)
}

#[test]
fn nor_does_one_that_is_outdone_for_its_cpu() -> Result<()> {
    hands_over_without_a_lapse([20, 30, 45, 60], |it| it.starve_finely(ORDERS[0], us(400)))
}

// Known issue: sick-leaders-handover-lapses
#[test]
#[should_panic(expected = "the shard has stopped")]
fn nor_does_one_that_is_far_shorter_of_cpu() {
    hands_over_without_a_lapse([20, 30, 45, 60], |it| it.starve_finely(ORDERS[0], ms(1))).unwrap();
}
