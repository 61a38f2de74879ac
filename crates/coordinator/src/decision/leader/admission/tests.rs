use std::time::Duration;

use ledgerline_model::{AppId, TxnId};
use ledgerline_protocol::{Branch, TxnKey, codec};

use super::*;

const OWN: GroupId = GroupId(1);
const SHARDS: [GroupId; 2] = [GroupId(2), GroupId(3)];
const ATTEMPTS: usize = 16_384;

/// Admission before shards that each answer so many branches in a millisecond, after a round trip.
struct Model {
    admission: Admission,
    now: Moment,
    capacity: [usize; 2],
    round_trip: Duration,
    /// For each shard: when the transaction arrived, when it may be answered, and its number.
    out: [VecDeque<(Moment, Moment, u64)>; 2],
    admitted: u64,
    tallies: [Tally; 2],
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    served: usize,
    turned_away: usize,
    longest_wait: Duration,
}

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn applicant(shard: GroupId, arrived: Moment, timeout: Duration) -> Applicant {
    let plan = CommitPlan {
        has_timers_to_start: false,
        origin: None,
        key: TxnKey { id: TxnId::generate(), app: AppId(0) },
        digest: codec::decode(&[0; 16]).expect("any sixteen bytes are a digest"),
        token: None,
        snapshot: None,
        conditions_first: false,
        branches: [Branch {
            shard,
            risk: Default::default(),
            risky_partition: 0,
            body: Default::default(),
        }]
        .into(),
    };
    Applicant { plan, arrived, deadline: arrived + timeout }
}

impl Model {
    fn new(capacity: [usize; 2], round_trip: Duration) -> Self {
        let admission =
            Admission::new(OWN, (0..).map(GroupId).zip([false, false, true, true]), ATTEMPTS);
        let (now, out, admitted, tallies) = Default::default();
        Self { admission, now, capacity, round_trip, out, admitted, tallies }
    }

    /// Offers each shard so many transactions in every millisecond.
    fn run(&mut self, offered: [usize; 2], millis: usize) -> [Tally; 2] {
        for _ in 0..millis {
            self.now = self.now + ms(1);
            for (at, shard) in SHARDS.into_iter().enumerate() {
                self.answer(at);
                for _ in 0..offered[at] {
                    let taken = self.admission.offer(applicant(shard, self.now, ms(4_000)), false);
                    self.tallies[at].turned_away += usize::from(taken.is_err());
                }
            }
            self.admit();
        }
        std::mem::take(&mut self.tallies)
    }

    fn answer(&mut self, at: usize) {
        for _ in 0..self.capacity[at] {
            let next = self.out[at].pop_front_if(|(_, due, ..)| *due <= self.now);
            let Some((arrived, _, sequence)) = next else { break };
            self.admission.answered(SHARDS[at], sequence, self.now);
            self.admission.answered(OWN, sequence, self.now);
            let tally = &mut self.tallies[at];
            tally.served += 1;
            tally.longest_wait = tally.longest_wait.max(self.now - arrived);
        }
    }

    fn admit(&mut self) {
        let at_of = |it: &Applicant| usize::from(it.plan.branches[0].shard == SHARDS[1]);
        while let Some(verdict) = self.admission.poll(false, self.now) {
            match verdict {
                Verdict::Admitted(it) => {
                    self.admitted += 1;
                    for group in [SHARDS[at_of(&it)], OWN] {
                        self.admission.sent(group, self.admitted, 0, self.now);
                    }
                    let due = self.now + self.round_trip;
                    self.out[at_of(&it)].push_back((it.arrived, due, self.admitted));
                }
                Verdict::TurnedAway(it, _) => self.tallies[at_of(&it)].turned_away += 1,
                Verdict::Moved => {}
            }
        }
    }
}

#[test]
fn a_shard_that_is_away_or_overloaded_delays_only_its_own_users() {
    for capacity in [0, 5] {
        let mut model = Model::new([capacity, 50], ms(2));
        let [slow, healthy] = model.run([50, 10], 3_000);
        assert!(slow.turned_away > 100_000, "{slow:?}");
        assert_eq!((healthy.turned_away, healthy.longest_wait), (0, ms(2)));
        assert!(model.out[0].len() < ATTEMPTS / SHARD_PART + 50, "few hold keys meanwhile");
    }
}

#[test]
fn an_overloaded_shard_works_at_its_full_rate_behind_a_short_queue() {
    let mut model = Model::new([20, 20], ms(2));
    // These clients ignore their windows, which shows only when the first one's wait runs out.
    let [onset, _] = model.run([60, 0], 3_000);
    assert!(onset.served > 20 * 2_950 && onset.longest_wait < ADMISSION_WAIT + TIMELY, "{onset:?}");
    let [overloaded, _] = model.run([60, 0], 2_000);
    assert_eq!(overloaded.served, 20 * 2_000);
    assert!(overloaded.longest_wait < ms(400), "{overloaded:?}");

    model.run([5, 0], 500);
    let [after, _] = model.run([5, 0], 100);
    assert_eq!((after.turned_away, after.longest_wait), (0, ms(2)));
}

#[test]
fn the_queue_is_short_from_the_second_second_of_an_overload() {
    let mut model = Model::new([20, 20], ms(2));
    model.run([60, 0], 1_000);
    let [overloaded, _] = model.run([60, 0], 2_000);
    assert_eq!(overloaded.served, 20 * 2_000);
    assert!(overloaded.longest_wait < ms(400), "the queue is still long: {overloaded:?}");
}

#[test]
fn nobody_is_turned_away_from_a_growing_lane_that_will_be_cleared_in_time() {
    let mut model = Model::new([20, 20], ms(2));
    let tallies = [model.run([30, 0], 1_900)[0], model.run([0, 0], 1_000)[0]];
    assert!(tallies.iter().all(|it| it.turned_away == 0), "{tallies:?}");
}

#[test]
fn a_burst_that_is_too_large_is_served_for_as_long_as_it_may_wait() {
    let mut model = Model::new([20, 20], ms(2));
    model.run([60_000, 0], 1);
    let [burst, _] = model.run([0, 0], 2_000);
    assert!(burst.served >= 20 * 1_000, "{burst:?}");
}

#[test]
fn a_very_slow_shard_is_sent_no_more_than_it_can_answer_in_time() {
    let mut model = Model::new([1, 1], ms(2));
    model.run([20, 0], 3_000);
    let [slow, _] = model.run([20, 0], 3_000);
    assert!(slow.served == 3_000 && slow.longest_wait < ms(1_000), "{slow:?}");
}

/// One decision group's share of the peak, all of it to one shard.
#[test]
fn a_round_trip_that_grows_long_is_not_taken_for_a_lack_of_capacity() {
    let mut model = Model::new([50, 50], ms(1));
    model.run([21, 0], 1_000);
    model.round_trip = ms(90);
    model.run([21, 0], 1_000);
    let [far, _] = model.run([21, 0], 3_000);
    assert_eq!((far.turned_away, far.longest_wait), (0, ms(90)));
}

/// The votes take 240 ms, which is timely, and the log 320.
#[test]
fn nor_are_the_syncs_that_an_outcome_waits_for() {
    let Model { mut admission, mut now, .. } = Model::new([0, 0], ms(0));
    admission.allow_for(ms(0), ms(80));
    let mut sequence = 0;
    for _ in 0..8 {
        while admission.shut().next().is_none() {
            sequence += 1;
            admission.admitted(sequence, 0, now);
        }
        now = now + ms(240 + 320);
        admission.decided(sequence, now);
    }
    assert_eq!(admission.window(OWN).size(), ATTEMPTS);
}

#[test]
fn a_burst_waits_its_turn_and_drains_at_the_shards_full_rate() {
    let mut model = Model::new([40, 40], ms(2));
    assert_eq!(model.run([20_000, 0], 1)[0].turned_away, 0);
    assert_eq!(model.run([0, 0], 5 + 20_000 / 40)[0].served, 20_000);
}

#[test]
fn a_transaction_whose_deadline_has_passed_is_not_begun() {
    let mut model = Model::new([0, 0], ms(2));
    model.admission.offer(applicant(SHARDS[0], model.now, ms(5)), false).unwrap();
    let verdict = model.admission.poll(false, model.now + ms(5));
    assert!(matches!(verdict, Some(Verdict::TurnedAway(..))));
}

#[test]
fn clients_are_told_to_slow_down_only_for_a_group_that_everybody_needs() {
    for (group, cause) in
        [(SHARDS[0], Unavailable::Stalled), (Topology::CATALOG, Unavailable::Overloaded)]
    {
        let Model { mut admission, now, .. } = Model::new([0, 0], ms(2));
        admission.sent(group, 1, ATTEMPTS * WEIGHT_BYTES, now);
        let mut offers = (0..).map(|_| admission.offer(applicant(SHARDS[0], now, ms(9)), true));
        assert_eq!(offers.find_map(Result::err), Some(cause));
    }
}

#[test]
fn nobody_is_turned_away_while_the_queue_that_a_stall_has_left_is_shrinking() {
    let mut model = Model::new([30, 30], ms(2));
    model.run([20, 0], 100);
    model.capacity[0] = 0;
    model.run([20, 0], 600);
    model.capacity[0] = 30;
    let [after, _] = model.run([20, 0], 2_000);
    assert!(after.turned_away == 0 && after.longest_wait < ms(650), "{after:?}");
}

#[test]
fn large_transactions_begin_one_at_a_time_and_small_ones_pass_them() {
    let Model { mut admission, now, .. } = Model::new([0, 0], ms(2));
    let mut large = [(); 3].map(|()| applicant(SHARDS[0], now, ms(4_000)));
    for Applicant { plan, .. } in &mut large {
        let body = vec![0; LARGE_BYTES].into();
        plan.branches = [Branch { body, ..plan.branches[0].clone() }].into();
    }
    let next_size = |admission: &mut Admission, now| loop {
        if let Verdict::Admitted(it) = admission.poll(false, now)? {
            return Some(it.plan.bytes());
        }
    };
    admission.admitted(1, LARGE_BYTES, now);
    admission.answered(OWN, 1, now);
    large.into_iter().for_each(|it| admission.offer(it, false).unwrap());
    admission.offer(applicant(SHARDS[0], now, ms(4_000)), false).unwrap();
    assert!(next_size(&mut admission, now).is_some_and(|bytes| bytes < LARGE_BYTES));
    assert_eq!(next_size(&mut admission, now), None);

    admission.decided(1, now);
    assert!(next_size(&mut admission, now) >= Some(LARGE_BYTES));
    admission.admitted(2, LARGE_BYTES, now);
    admission.answered(OWN, 2, now);
    assert_eq!(next_size(&mut admission, now), None);

    let later = now + ledgerline_protocol::timing::PROBE_AFTER;
    assert_eq!(admission.poll_probes(later).count(), 0);
    assert!(next_size(&mut admission, later).is_some(), "one that is stuck is passed over");
}

/// Both windows are at their smallest, as after a failover, and only the first to come needs both shards.
#[test]
fn one_who_changes_lanes_goes_before_those_who_came_later() {
    let Model { mut admission, now, .. } = Model::new([0; 2], ms(0));
    for (sequence, shard) in (1..=ATTEMPTS as u64).zip(SHARDS.into_iter().cycle()) {
        admission.sent(shard, sequence, 0, now);
    }
    let [mut first, other] = SHARDS.map(|shard| applicant(shard, now, ms(4_000)));
    first.plan.branches = [&first, &other].map(|it| it.plan.branches[0].clone()).into();
    let later = (1..9).map(|it| applicant(SHARDS[1], now + ms(it), ms(4_000)));
    [first].into_iter().chain(later).for_each(|it| admission.offer(it, false).unwrap());

    admission.reopen(SHARDS[0]);
    assert!(matches!(admission.poll(false, now + ms(9)), Some(Verdict::Moved)));
    admission.reopen(SHARDS[1]);
    let admitted = std::iter::from_fn(|| match admission.poll(false, now + ms(9))? {
        Verdict::Admitted(it) => Some(it.arrived - now),
        _ => None,
    });
    assert!(admitted.eq((0..9).map(ms)));
}
