//! Something is slow, and the cluster loses far more time than it does.

use std::collections::BTreeMap;

use ledgerline_model::{Json, Outcome, doc};
use ledgerline_protocol::Response;
use ledgerline_sim::{clients::ops, ms, us};
use ledgerline_storage::Lane;

use super::{COORDINATORS, DECISION, SHARD};
use crate::room::with_small_files;
use crate::sick::noise;
use crate::{C0, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script, forgetful};

// Known issue: very-slow-syncs-elect-nobody
#[test]
#[should_panic(expected = "disks that commit within five seconds take longer to elect")]
fn an_outcome_comes_in_time_after_an_election_on_very_slow_disks() {
    let mut script = Script::new();
    COORDINATORS.into_iter().for_each(|node| script.cluster.host(node).disk_delay = ms(1_800));
    script.run_for(ms(1_000));
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    script.decide(C0, sale.clone()).expect(LOST_TRACK);
    script.cluster.crash(C2);
    let outcome = script.outcome_in_time(sale.id().unwrap());
    let has_a_leader = |it: &mut Script| it.cluster.leader(DECISION).is_some();
    assert!(script.comes_true_within(ms(60_000), has_a_leader), "{LOST_TRACK}");
    assert!(outcome.is_some(), "disks that commit within five seconds take longer to elect");
}

/// Its followers reach each other and everybody else, but it reaches only the one that is copying.
#[test]
fn a_starved_leader_leaves_by_way_of_a_hollow_follower() {
    let (mut script, [leader, other, _]) =
        (Script::left_behind(forgetful(60), None).unwrap(), SEATS);
    script.cut(&[leader], &[other]);
    script.sell_seat("1").unwrap();
    assert!(script.cluster.leader(SHARD) == Some(leader), "{LOST_TRACK}");
    script.starve(&[leader], 120, 80);
    assert!(script.await_leader(SHARD).unwrap() != leader, "the starved leader has kept its shard");
}

/// Each link of the shard carries 2 Mbit/s, so its one unlogged commit takes 4 s to cross one.
// Known issue: slow-links
#[test]
#[should_panic(expected = "a takeover of 1 MB has not ended in ten times its time on the link")]
fn a_shard_is_taken_over_across_slow_links() {
    let mut script = Script::new();
    // Otherwise the shard could log the commit while the answer waits for a tally.
    script.hold(|_, message| message.carries_a_finish());
    let put = |key: u64| {
        let body = Json(format!(r#""{}""#, noise(250_000, key)));
        ops::doc("ann", &key.to_string(), doc::Change::Put(body), None)
    };
    script.commit_unlogged(C2, (0..4).map(put).collect()).unwrap();
    script.cluster.held.clear();
    script.cluster.hold = Some(Box::new(|(a, b), _| ORDERS.contains(&a) || ORDERS.contains(&b)));
    script.restart(&ORDERS);
    assert!(script.kept() == Some(1), "{LOST_TRACK}");

    let (mut free_at, mut crossing) = (BTreeMap::new(), Vec::new());
    let logged = script.until(script.now() + ms(40_000), "it has logged the commit", |script| {
        let now = script.now();
        for (link, bytes) in std::mem::take(&mut script.cluster.held) {
            let free_at = free_at.entry(link).or_insert(now);
            *free_at = now.max(*free_at) + us(4 * bytes.len() as u64);
            crossing.push((*free_at, link, bytes));
        }
        let arrived = crossing.extract_if(.., |(at, ..)| *at <= now);
        arrived.for_each(|(_, link, bytes)| script.cluster.release(link, bytes));
        script.kept() == Some(0)
    });
    logged.expect("a takeover of 1 MB has not ended in ten times its time on the link");
}

// Known issue: writes-wait-for-copies-and-merges
#[test]
#[should_panic(expected = "outcomes have stopped for want of merges")]
fn outcomes_never_wait_for_the_merges_of_a_decision_group() {
    let mut setup = with_small_files().setup.clone();
    let tuning = &mut setup.tuning;
    (tuning.merge_runs, tuning.checkpoint_table_bytes, tuning.backlog_bytes) = (2, 256, 1 << 10);
    let mut script = Script::with(setup);
    COORDINATORS.into_iter().for_each(|node| script.cluster.stall(node, &[Lane::Merge]));
    let stuck = (0..5_000).find_map(|_| {
        let id = script.new_id(0);
        script.outcome_in_time(id).is_none().then_some(id)
    });
    COORDINATORS.into_iter().for_each(|node| script.cluster.stall(node, &[]));
    assert!(stuck.is_none_or(|id| script.outcome_in_time(id).is_some()), "{LOST_TRACK}");
    assert!(stuck.is_none(), "outcomes have stopped for want of merges");
}

// Known issue: refusal-costs-a-write
#[test]
#[should_panic(expected = "a refused buyer has cost the shards an entry")]
fn a_buyer_who_is_refused_costs_no_shard_a_write() {
    let mut script = Script::new();
    script.sell_seat("1").unwrap();
    let mut entries_after = |is_refused: bool| {
        if is_refused {
            let ask = script.transaction(vec![ops::take("block", "1", "bob")]);
            let told = script.call(C0, ask, ms(1_000));
            assert!(
                matches!(told, Some(Response::Decided(Outcome::Aborted { .. }))),
                "{LOST_TRACK}"
            );
        }
        script.run_for(ms(1_000));
        [SEATS[0], PAYMENTS[0], ORDERS[0]].map(|node| {
            let group = script.group_of(node);
            script.cluster.replica(node, group).expect(LOST_TRACK).last_index
        })
    };
    let before = entries_after(false);
    assert!(entries_after(false) == before, "{LOST_TRACK}");
    assert!(entries_after(true) == before, "a refused buyer has cost the shards an entry");
}
