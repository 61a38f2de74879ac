use super::*;

const PREFERRED: NodeId = NodeId(0);
const OTHER: NodeId = NodeId(1);
const SHARD: GroupKind = GroupKind::Shard { store: 0, shard: 0 };
const HEIRS: [(NodeId, Fitness); 2] = [(PREFERRED, Fitness::Fit), (OTHER, Fitness::Fit)];

/// A leader that works with four other groups, and has led for some time.
struct Leader {
    policy: Policy,
    now: Moment,
}

impl Leader {
    fn of(kind: GroupKind) -> Self {
        let mut leader = Self { policy: Policy::new(kind, PREFERRED, 4), now: Moment(0) };
        leader.settle();
        leader
    }

    fn settle(&mut self) {
        assert_eq!(self.moves_after(OTHER, 5, |_| (waiting(1), waiting(1))), None);
    }

    /// In how many rounds it moves. `healths` gives its own and the follower's in each.
    fn moves_after(
        &mut self,
        follower: NodeId,
        most: u32,
        healths: impl Fn(u32) -> (Health, Health),
    ) -> Option<u32> {
        (1..=most).find(|&round| {
            let (mine, theirs) = healths(round);
            self.now = self.now + Duration::from_millis(200);
            self.policy.lead(mine, self.now);
            self.policy.hear(follower, self.now.0, theirs, mine.gaps);
            self.policy.choose(Fitness::Fit, &HEIRS, true).is_some_and(|it| it.0 == follower)
        })
    }

    fn against(&mut self, mine: Health, theirs: Health) -> Option<u32> {
        self.moves_after(OTHER, 100, |_| (mine, theirs))
    }

    fn follows(&mut self, rounds: u32, mine: Health) {
        (0..rounds).for_each(|_| self.policy.follow(mine, self.now));
    }
}

fn waiting(waiting_ms: u16) -> Health {
    Health { waiting_ms, ..Health::default() }
}

fn disk(disk_ms: u16) -> Health {
    Health { disk_ms, ..Health::default() }
}

fn lacking(leaders: u16, health: Health) -> Health {
    Health { gaps: Gaps { majorities: leaders, leaders }, ..health }
}

#[test]
fn a_leader_that_is_much_slower_than_a_follower_moves_in_four_rounds_whatever_the_cause() {
    for mine in [waiting(60), disk(60), Health { disk_ms: 30, ..waiting(30) }] {
        assert_eq!(Leader::of(SHARD).against(mine, waiting(2)), Some(4));
    }
}

#[test]
fn an_idle_group_goes_back_only_to_a_disk_that_wrote_about_as_quickly_as_the_leaders() {
    let wrote = |last_write_ms| Health { last_write_ms, ..Health::default() };
    let mut leader = Leader::of(SHARD);
    assert_eq!(leader.moves_after(PREFERRED, 90, |_| (wrote(1), wrote(100))), None);
    // Its disk is well again, as only the next trial can show.
    let mended = |round| (wrote(1), wrote(if round > TRIAL_ROUND { 1 } else { 100 }));
    assert_eq!(leader.moves_after(PREFERRED, 90, mended), Some(PROBATION_ROUNDS));
    let all_slow = Leader::of(SHARD).moves_after(PREFERRED, 90, |_| (wrote(90), wrote(100)));
    assert_eq!(all_slow, Some(PROBATION_ROUNDS));
}

#[test]
fn a_group_on_slow_disks_goes_back_only_once_an_outage_must_be_over() {
    let slow = Health { last_write_ms: 150, ..Health::default() };
    let rounds = Leader::of(SHARD).moves_after(PREFERRED, 90, |_| (slow, slow));
    assert_eq!(rounds, Some(LAST_PROBATION_ROUND));
}

#[test]
fn nobody_moves_when_everything_is_slow_or_the_gain_is_small() {
    for (mine, theirs) in [(900, 500), (100, 30), (40, 0)] {
        assert_eq!(Leader::of(SHARD).against(waiting(mine), waiting(theirs)), None);
    }
}

#[test]
fn a_follower_is_judged_by_what_its_machine_would_do_with_the_leaders_work() {
    let starved = Health { worked_ms: 50, ..waiting(90) };
    let with_contention = |contention| Health { contention, ..waiting(1) };
    assert_eq!(Leader::of(SHARD).against(starved, with_contention(5)), Some(4));
    assert_eq!(Leader::of(SHARD).against(starved, with_contention(150)), None);
}

#[test]
fn a_follower_on_a_crowded_machine_takes_longer_to_prove_a_cut() {
    let crowded = Health { contention: CROWDED, ..waiting(1) };
    let against = |mine| Leader::of(GroupKind::Decision).against(mine, crowded);
    assert_eq!(
        [waiting(900), disk(900), lacking(1, waiting(1))].map(against),
        [Some(4), Some(4), Some(8)]
    );
}

#[test]
fn a_hiccup_now_and_then_moves_nobody_and_one_in_every_other_round_does() {
    let slow_in = |bad: u32, of: u32| {
        let healths = |round| (waiting(if round % of < bad { 900 } else { 1 }), waiting(1));
        Leader::of(SHARD).moves_after(OTHER, 1_000, healths)
    };
    assert_eq!((slow_in(1, 4), slow_in(3, 15), slow_in(1, 2)), (None, None, Some(14)));
}

#[test]
fn a_leader_whose_rounds_are_overdue_needs_only_two_and_one_long_pause_is_not_enough() {
    let moves = |pauses_ms: [u64; 2]| {
        let mut leader = Leader::of(SHARD);
        pauses_ms.map(|pause_ms| {
            leader.now = leader.now + Duration::from_millis(pause_ms);
            leader.moves_after(OTHER, 1, |_| (waiting(400), waiting(1))).is_some()
        })
    };
    assert_eq!([[100, 100], [5_000, 0]].map(moves), [[false, true], [false, false]]);
}

#[test]
fn a_report_that_arrives_twice_counts_once() {
    let mut leader = Leader::of(SHARD);
    leader.policy.lead(waiting(900), leader.now);
    (0..10).for_each(|_| assert!(!leader.policy.hear(OTHER, 7, waiting(1), Gaps::default())));
    assert_eq!(leader.policy.choose(Fitness::Fit, &HEIRS, true), None);
}

#[test]
fn of_the_two_ends_of_a_cut_the_decision_leader_moves_first() {
    let rounds = |kind| Leader::of(kind).against(lacking(1, waiting(1)), waiting(500));
    assert_eq!((rounds(GroupKind::Decision), rounds(SHARD)), (Some(2), Some(4)));
}

#[test]
fn a_follower_that_is_only_a_moment_ahead_in_finding_leaders_never_outdoes_its_leader() {
    let starting = |round| [51, 50].map(|at_first| lacking(at_first - round as u16, waiting(1)));
    let moves = Leader::of(GroupKind::Decision).moves_after(OTHER, 50, |it| starting(it).into());
    assert_eq!(moves, None);
}

#[test]
fn a_shard_keeps_a_slow_leader_while_no_successor_could_take_over() {
    let against = |mine| Leader::of(SHARD).against(mine, lacking(1, waiting(1)));
    assert_eq!(against(lacking(1, waiting(900))), None);
    assert_eq!(against(lacking(1, disk(STALLED_DISK_MS))), Some(4));
    assert_eq!(against(lacking(4, waiting(1))), Some(4));
}

#[test]
fn a_replica_that_was_slow_only_while_it_led_stays_the_next_time() {
    for (as_follower, next_time) in [(waiting(1), None), (waiting(90), Some(4))] {
        let mut leader = Leader::of(SHARD);
        assert_eq!(leader.against(waiting(90), waiting(1)), Some(4));
        leader.follows(5, as_follower);
        leader.policy.note_leader(OTHER);
        leader.settle();
        let outdone = Health { is_resting: true, ..waiting(1) };
        assert_eq!(leader.against(waiting(90), outdone), next_time);
    }
}

#[test]
fn a_replica_rests_twice_as_long_after_each_relapse() {
    let mut leader = Leader::of(SHARD);
    let rests = [0, 0, 0, 0, 0, 0, 100].map(|well_for_s| {
        leader.now = leader.now + Duration::from_secs(well_for_s);
        leader.against(disk(90), waiting(1)).expect("it is outdone");
        leader.follows(1, waiting(1));
        let rest = leader.policy.rest.until - leader.now;
        leader.now = leader.now + rest;
        rest.as_secs()
    });
    assert_eq!(rests, [30, 60, 120, 240, 480, 480, 30]);
}

#[test]
fn the_preferred_leader_returns_only_after_it_has_been_well_and_rested_for_a_while() {
    let returns = |theirs: fn(u32) -> Health| {
        Leader::of(SHARD).moves_after(PREFERRED, 100, |round| (waiting(1), theirs(round)))
    };
    assert_eq!(returns(|_| waiting(1)), Some(PROBATION_ROUNDS));
    assert_eq!(returns(|round| disk(if round % 9 == 0 { 30 } else { 1 })), None);
    assert_eq!(returns(|round| Health { is_resting: round <= 50, ..waiting(1) }), Some(60));
}

#[test]
fn a_busy_leader_hands_back_when_it_is_calm_again_or_else_in_the_end() {
    let returns = |busy_until: u32| {
        let Leader { mut policy, now } = Leader::of(SHARD);
        (1..=100).find(|&round| {
            policy.lead(waiting(1), now);
            if round <= busy_until {
                policy.note_busy();
            }
            policy.hear(PREFERRED, round.into(), waiting(1), Gaps::default());
            policy.choose(Fitness::Fit, &HEIRS, true).is_some()
        })
    };
    assert_eq!(returns(5), Some(PROBATION_ROUNDS));
    assert_eq!(returns(20), Some(20 + CALM_ROUNDS));
    assert_eq!(returns(100), Some(LAST_PROBATION_ROUND));
}

#[test]
fn an_unfit_leader_goes_at_once_to_the_fittest_heir_that_is_fitter_than_itself() {
    use Fitness::*;
    let heir = |mine, [first, second]: [Fitness; 2]| {
        let heirs = [(PREFERRED, first), (OTHER, second)];
        Leader::of(SHARD).policy.choose(mine, &heirs, false).map(|(heir, _)| heir)
    };
    assert_eq!(heir(Unfit, [Unfit, Fit]), Some(OTHER));
    assert_eq!(heir(Unfit, [Unfit, Hollow]), None);
    assert_eq!(heir(Hollow, [Unfit, Hollow]), Some(PREFERRED));
}

#[test]
fn a_leader_whose_disk_has_stalled_moves_though_it_reaches_more_than_its_follower() {
    let (cut_off, leader) = (lacking(1, waiting(1)), || Leader::of(GroupKind::Decision));
    assert_eq!(leader().against(disk(STALLED_DISK_MS - 1), cut_off), None);
    assert_eq!(leader().against(disk(STALLED_DISK_MS), cut_off), Some(4));
}

#[test]
fn a_follower_that_reaches_more_is_not_chosen_with_a_stalled_disk_and_only_late_with_a_slow_read() {
    let against = |mine, theirs| Leader::of(GroupKind::Decision).against(lacking(1, mine), theirs);
    let (stalled, reading) = (
        Health { is_resting: true, ..disk(STALLED_DISK_MS) },
        Health { has_slow_read: true, ..waiting(150) },
    );
    assert_eq!(
        [waiting(1), reading, stalled].map(|it| against(waiting(1), it)),
        [Some(2), Some(8), None]
    );
    assert_eq!([against(reading, reading), against(stalled, stalled)], [Some(2), Some(2)]);
}

#[test]
fn a_hollow_follower_is_an_heir_only_if_it_reaches_more_and_no_other_is_fit() {
    use Fitness::*;
    let moves = |mine: Health, beside: Fitness| {
        let (mut leader, heirs) = (Leader::of(SHARD), [(PREFERRED, beside), (OTHER, Hollow)]);
        leader.against(mine, waiting(1)).expect("a whole follower would be chosen");
        leader.policy.choose(Fit, &heirs, false).is_some()
    };
    let cut_off = lacking(1, waiting(1));
    assert!(moves(cut_off, Unfit));
    assert!(!moves(cut_off, Fit));
    assert!(!moves(waiting(900), Unfit));
}

#[test]
fn a_hollow_leader_gives_the_group_back_only_if_no_other_catches_up_within_a_round() {
    let mut policy = Policy::new(SHARD, PREFERRED, 4);
    policy.note_leader(PREFERRED);
    let heirs_by_round = [(); 2].map(|()| {
        policy.lead(waiting(1), Moment(0));
        [&HEIRS[..1], &HEIRS].map(|it| policy.choose(Fitness::Hollow, it, false).map(|it| it.0))
    });
    assert_eq!(heirs_by_round, [[None, Some(OTHER)], [Some(PREFERRED), Some(OTHER)]]);
}

#[test]
fn a_leader_that_is_deposed_rests_only_if_it_was_late() {
    let rests = [300, 1].map(|waiting_ms| {
        let mut leader = Leader::of(SHARD);
        assert_eq!(leader.moves_after(OTHER, 1, |_| (waiting(waiting_ms), waiting(1))), None);
        leader.follows(1, waiting(1));
        leader.policy.is_resting(leader.now)
    });
    assert_eq!(rests, [true, false]);
}

#[test]
fn a_replica_that_was_slow_only_while_it_led_stays_only_if_its_successor_was_outdone_too() {
    for (is_resting, next_time) in [(true, None), (false, Some(4))] {
        let mut leader = Leader::of(SHARD);
        assert_eq!(leader.against(waiting(90), waiting(1)), Some(4));
        leader.follows(5, waiting(1));
        leader.policy.note_leader(OTHER);
        leader.settle();
        assert_eq!(leader.against(waiting(90), Health { is_resting, ..waiting(1) }), next_time);
    }
}

/// A leader in the far region, which hears from two members of better homes in each round.
fn heir_of_two(healths: impl Fn(u32) -> [Health; 2]) -> Option<(NodeId, u32)> {
    let mut precedence = Precedence::from(PREFERRED);
    precedence.betters.push(OTHER);
    precedence.line = vec![(PREFERRED, 0), (OTHER, 1)];
    let mut policy = Policy::new(SHARD, precedence, 4);
    (1..100).find_map(|round| {
        policy.lead(waiting(1), Moment(0));
        for (node, theirs) in [PREFERRED, OTHER].into_iter().zip(healths(round)) {
            policy.hear(node, round.into(), theirs, Gaps::default());
        }
        policy.choose(Fitness::Fit, &HEIRS, true).map(|it| (it.0, round))
    })
}

#[test]
fn a_group_waits_a_little_for_the_better_of_two_homes_but_not_for_one_that_never_passes() {
    let well_if = |is_well| [disk(if is_well { 1 } else { 90 }), waiting(1)];
    assert_eq!(heir_of_two(|round| well_if(round > 3)), Some((PREFERRED, 3 + PROBATION_ROUNDS)));
    assert_eq!(heir_of_two(|_| well_if(false)), Some((OTHER, PROBATION_ROUNDS)));
    let cut_off = heir_of_two(|_| [lacking(1, waiting(1)), waiting(1)]);
    assert_eq!(cut_off, Some((OTHER, PROBATION_ROUNDS)));
    assert_eq!(heir_of_two(|round| well_if(round % 9 != 0)), Some((OTHER, 18)));
}

#[test]
fn a_follower_that_leads_more_groups_than_its_leader_must_do_that_much_better() {
    let leading = |groups| Health { load: Load { groups, idle_ms: None }, ..waiting(1) };
    let against =
        |ms, groups| Leader::of(GroupKind::Decision).against(waiting(ms), leading(groups));
    assert_eq!(
        [against(60, 1), against(60, 2), against(100, 2), against(100, 4)],
        [Some(4), None, Some(4), None]
    );
}
