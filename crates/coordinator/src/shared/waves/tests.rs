use ledgerline_model::{GroupId, Term, Timestamp};
use ledgerline_protocol::{AttemptId, Decision, FeedOffset, Finish};

use super::*;

const COMMIT: Decision = Decision::Commit { at: Timestamp(1), place: FeedOffset(1) };
const START: Moment = Moment(5);

fn finish(decision: Decision, is_urgent: bool) -> ToShard {
    let attempt = AttemptId { group: GroupId(1), term: Term(1), sequence: 1 };
    ToShard::Finish(Finish { attempt, floor: 0, decision, timed: false, is_urgent })
}

fn release(waves: &mut Waves, now: Moment) -> Vec<u16> {
    let mut out = Outbox::new();
    waves.release(now, &mut out);
    out.into_iter().map(|(to, _)| to.0).collect()
}

/// A clock whose wave has just gone to so many shards.
fn after_a_wave(shards: u16) -> Waves {
    let mut waves = Waves::new(&Tuning::default());
    (0..shards).for_each(|to| waves.hold(NodeId(to), finish(COMMIT, false)));
    assert_eq!(release(&mut waves, START), Vec::from_iter(0..shards));
    assert_eq!(waves.due(), None);
    waves
}

#[test]
fn a_tick_is_in_proportion_to_its_wave_and_never_long() {
    let each = TICK_PER_SHARD + TICK_PER_MESSAGE;
    for (shards, tick) in [(1, each), (10, 10 * each), (999, LONGEST_TICK)] {
        let (mut waves, end) = (after_a_wave(shards), START + tick);
        waves.hold(NodeId(7), finish(COMMIT, false));
        assert_eq!(waves.due(), Some(end));
        assert!(release(&mut waves, Moment(end.0 - 1)).is_empty());
        assert_eq!(release(&mut waves, end), [7]);
    }
}

#[test]
fn only_the_tick_of_a_parcel_leaves_time_for_slow_syncs_and_that_is_bounded() {
    for (sync, tick) in [(100, 5_500), (1_200, 7_200), (900_000, 8_250)] {
        let mut waves = Waves::new(&Tuning::default());
        waves.note_parcel(Duration::from_micros(sync));
        for tick in [Duration::from_micros(tick), LONGEST_TICK] {
            let now = waves.tick_ends.max(START);
            (0..99).for_each(|to| waves.hold(NodeId(to), finish(COMMIT, false)));
            release(&mut waves, now);
            assert_eq!(waves.tick_ends, now + tick);
        }
    }
}

#[test]
fn a_tick_that_awaits_syncs_is_ended_only_by_a_wave_of_twice_the_size() {
    for (sync, times) in [(Duration::ZERO, 1), (Duration::from_millis(2), 2)] {
        let mut waves = Waves::new(&Tuning::default());
        waves.note_parcel(sync);
        (0..99).for_each(|to| waves.hold(NodeId(to), finish(COMMIT, false)));
        release(&mut waves, START);
        let is_due = |_: &usize| {
            waves.hold(NodeId(0), finish(COMMIT, false));
            waves.advance(Demand::None, false, START);
            waves.next_wave() == Some(START)
        };
        assert_eq!((1..99_999).find(is_due), Some(times * waves.most_messages));
    }
}

#[test]
fn only_so_many_writes_go_ahead_of_each_wave() {
    let (mut waves, end) = (after_a_wave(99), START + LONGEST_TICK);
    for _ in 0..EARLY_WRITES {
        // Two in one turn share a write.
        (0..2).for_each(|_| waves.hold(NodeId(0), finish(Decision::Abort, true)));
        assert!(!release(&mut waves, START).is_empty() && waves.next_wave().is_none());
    }
    waves.hold(NodeId(1), finish(Decision::Abort, true));
    assert!(release(&mut waves, START).is_empty());
    assert_eq!(release(&mut waves, end), [1]);
    waves.hold(NodeId(1), finish(Decision::Abort, true));
    assert_eq!(release(&mut waves, end), [1]);
}

#[test]
fn only_an_urgent_abort_goes_ahead_of_the_next_wave() {
    let mut waves = after_a_wave(1);
    waves.hold(NodeId(1), finish(Decision::Abort, false));
    waves.hold(NodeId(2), finish(Decision::Abort, true));
    waves.hold(NodeId(3), finish(COMMIT, false));
    assert_eq!(release(&mut waves, START), [2]);
}

#[test]
fn a_tick_has_one_entry_after_its_last_vote_and_its_timestamps() {
    let (mut waves, mut last) = (after_a_wave(2), LastEntry::default());
    waves.voters = vec![NodeId(0), NodeId(1)];
    for voter in [1, 0] {
        waves.advance(Demand::Now, false, START);
        assert!(!waves.grant_entry(&mut last, START) && !waves.grant_batch(Demand::Now, START));
        waves.note_reply(NodeId(voter));
    }
    waves.advance(Demand::Now, false, START);
    assert!(!waves.grant_entry(&mut last, START) && waves.grant_batch(Demand::Now, START));
    waves.advance(Demand::None, true, START);
    assert!(!waves.grant_entry(&mut last, START));
    waves.advance(Demand::Now, false, START);
    assert!(waves.grant_entry(&mut last, START));
    assert!(!waves.grant_entry(&mut last, START) && !waves.grant_batch(Demand::Now, START));
    let end = waves.due().expect("both wait for the tick's end");
    assert!(waves.grant_entry(&mut last, end) && waves.grant_batch(Demand::Now, end));
}

#[test]
fn a_busy_wave_waits_for_its_readers_timestamps_but_only_briefly_and_once() {
    for (is_fetching, wait) in [(false, Duration::ZERO), (true, READERS_WAIT)] {
        let (mut waves, end) = (after_a_wave(BUSY_MESSAGES as u16), START + LONGEST_TICK);
        waves.hold(NodeId(7), finish(COMMIT, false));
        waves.advance(Demand::None, false, START);
        assert!(!waves.grant_batch_to_readers(START) && waves.due() == Some(end));
        assert!(waves.grant_batch_to_readers(end) && release(&mut waves, end).is_empty());
        waves.advance(Demand::None, is_fetching, end);
        assert_eq!(waves.due(), Some(end + wait));
        assert!(waves.grant_batch_to_readers(end + wait));
        assert_eq!(release(&mut waves, end + wait), [7]);
    }
}

#[test]
fn late_votes_share_one_more_entry() {
    let (mut waves, mut last) = (after_a_wave(99), LastEntry::default());
    waves.voters = vec![NodeId(0), NodeId(1), NodeId(2)];
    let entries = [0, 1, 2, 2].map(|voter| {
        waves.note_reply(NodeId(voter));
        waves.advance(Demand::None, false, START + LONGEST_TICK / 2);
        waves.grant_entry(&mut last, START + LONGEST_TICK / 2)
    });
    assert_eq!(entries, [true, false, true, false]);
}

#[test]
fn a_crowded_machine_has_longer_ticks_and_one_entry_in_each() {
    for (contention, times) in [(0.0, 1), (CROWDED, 1), (2.0 * CROWDED, 2), (1.0, 3)] {
        let (mut waves, mut last) = (Waves::new(&Tuning::default()), LastEntry::default());
        waves.set_contention(contention, Cores::Scarce);
        (0..99).for_each(|to| waves.hold(NodeId(to), finish(COMMIT, false)));
        release(&mut waves, START);
        assert_eq!(waves.tick_ends, START + LONGEST_TICK * times);
        waves.voters = vec![NodeId(0), NodeId(1)];
        let entries = [0, 1].map(|voter| {
            waves.note_reply(NodeId(voter));
            waves.advance(Demand::None, false, waves.votes_due);
            waves.grant_entry(&mut last, waves.votes_due)
        });
        assert_eq!(entries, [true, times == 1]);
    }
}

#[test]
fn entries_go_by_gaps_only_while_every_vote_comes_from_afar() {
    let (gap, ms) = (LONGEST_TICK.mul_f64(ENTRY_GAP), Duration::from_millis);
    for (quickest, wait) in [(ms(1), LONGEST_TICK / 2), (ms(2), gap)] {
        let (mut waves, mut last) = (after_a_wave(BUSY_MESSAGES as u16), LastEntry::default());
        for sequence in 0..50_000 {
            let attempt = AttemptId { group: GroupId(1), term: Term(1), sequence };
            let took = if sequence % 500 == 0 { quickest } else { ms(9) };
            waves.distance.note_branch(NodeId(0), attempt, START);
            waves.distance.note_reply(NodeId(0), attempt, START + took);
        }
        let first = waves.votes_due;
        waves.voters = vec![NodeId(0)];
        waves.advance(Demand::None, false, first);
        assert!(waves.grant_entry(&mut last, first) && !waves.grant_entry(&mut last, first));
        assert_eq!(waves.due(), Some(first + wait));
        assert_eq!(waves.grant_entry(&mut last, first + gap), wait == gap);
    }
}

#[test]
fn a_busy_node_writes_early_only_for_a_crowd() {
    let mut waves = after_a_wave(BUSY_MESSAGES as u16);
    for count in 1..=2 * WORTH_A_WRITE {
        waves.hold(NodeId(1), finish(Decision::Abort, true));
        assert_eq!(release(&mut waves, START).len(), usize::from(count % WORTH_A_WRITE == 0));
    }
}

#[test]
fn a_silent_shard_costs_the_others_half_a_tick_and_a_silent_catalog_one() {
    for (is_fetching, wait) in [(false, LONGEST_TICK / 2), (true, LONGEST_TICK)] {
        let (mut waves, mut last, mut now) = (after_a_wave(99), LastEntry::default(), START);
        waves.voters = vec![NodeId(0)];
        waves.hold(NodeId(0), finish(COMMIT, false));
        while !waves.grant_entry(&mut last, now) {
            now = waves.due().filter(|&due| due > now).expect("the entry is waited for");
            waves.advance(Demand::None, is_fetching, now);
        }
        assert_eq!(now, START + wait);
    }
}

#[test]
fn a_busy_nodes_aborts_share_a_round_once_the_votes_are_in() {
    let last = &mut LastRound::default();
    assert!(after_a_wave(2).grant_round(last, true, START), "a quiet node's wait for nothing");
    let mut waves = after_a_wave(BUSY_MESSAGES as u16);
    waves.voters = vec![NodeId(0)];
    waves.advance(Demand::None, false, START);
    assert!(!waves.grant_round(last, false, START));
    assert_eq!(waves.due(), Some(START + LONGEST_TICK / 2));
    waves.note_reply(NodeId(0));
    assert!(waves.grant_round(last, false, START) && !waves.grant_round(last, true, START));
    assert!(waves.grant_round(last, true, START + LONGEST_TICK));
}

/// The same among other groups.
fn after_a_wave_among(company: Company, shards: u16) -> Waves {
    let mut waves = Waves { company, ..Waves::new(&Tuning::default()) };
    (0..shards).for_each(|to| waves.hold(NodeId(to), finish(COMMIT, false)));
    release(&mut waves, START);
    waves
}

#[test]
fn among_many_groups_a_small_wave_has_one_round_and_no_abort_waits_for_a_wave_that_never_comes() {
    let last = &mut LastRound::default();
    assert!(after_a_wave_among(Company::Many, 2).grant_round(last, true, START));
    let mut waves = after_a_wave_among(Company::Many, 99);
    let end = waves.tick_ends;
    assert!(!waves.grant_round(last, false, START));
    waves.advance(Demand::None, false, START);
    assert!(waves.grant_round(last, true, START) && !waves.grant_round(last, false, START));
    assert_eq!(waves.due(), Some(end));
    assert!(waves.grant_round(last, false, end));

    waves.hold(NodeId(0), finish(COMMIT, false));
    assert!(!waves.grant_round(last, false, end));
    release(&mut waves, end);
    assert!(waves.due().is_some_and(|due| waves.grant_round(last, false, due)));
}

#[test]
fn each_group_that_a_node_leads_has_a_round_in_every_tick() {
    let (mut waves, mut leaders) =
        (after_a_wave_among(Company::Many, 99), <[LastRound; 3]>::default());
    for _ in 0..5 {
        let end = waves.tick_ends;
        (0..99).for_each(|to| waves.hold(NodeId(to), finish(COMMIT, false)));
        for is_first in [true, false] {
            assert!(leaders.iter_mut().all(|it| waves.grant_round(it, false, end) == is_first));
        }
        release(&mut waves, end);
    }
}

#[test]
fn only_a_full_thread_among_many_groups_has_a_long_tick_with_room_for_a_larger_wave() {
    for (company, stretch) in [(Company::Many, 1.0), (Company::TooMany, COMPANY_STRETCH)] {
        let mut waves = after_a_wave_among(company, 99);
        (0..waves.most_messages).for_each(|_| waves.hold(NodeId(0), finish(COMMIT, false)));
        let end = START + LONGEST_TICK.mul_f64(stretch);
        assert_eq!(waves.next_wave(), Some(end));
        waves.advance(Demand::None, false, START);
        assert_eq!(waves.next_wave(), Some(if stretch > 1.0 { end } else { START }));
    }
}

#[test]
fn only_many_groups_on_one_machine_have_ticks_that_follow_its_syncs_and_that_is_bounded() {
    let tick = |company, has_rivals, sync_us| {
        let mut waves = Waves { company, has_rivals, ..Waves::new(&Tuning::default()) };
        (0..200).for_each(|_| waves.note_sync(Duration::from_micros(sync_us)));
        (0..99).for_each(|to| waves.hold(NodeId(to), finish(COMMIT, false)));
        release(&mut waves, START);
        (waves.tick.as_secs_f64() * 1e4).round() / 10.0
    };
    assert_eq!([100, 3_000, 900_000].map(|it| tick(Company::Many, true, it)), [5.5, 30.0, 44.0]);
    assert_eq!([tick(Company::Few, true, 3_000), tick(Company::Many, false, 3_000)], [5.5; 2]);
}
