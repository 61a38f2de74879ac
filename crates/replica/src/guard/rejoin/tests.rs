use ledgerline_model::Membership;

use super::round::PATIENCE_TICKS;
use super::*;

fn worth(worth: Worth) -> Answer {
    let (end, floor) = Default::default();
    Answer { term: 1, end, floor, worth, is_whole: true, parcels_after: None, limit: None }
}

fn member_of(members: usize, limit: Option<Limit>) -> Inquirer {
    Inquirer { members, asker: Asker::Member, limit }
}

/// Of a group of five. Each answer is from the life of that number, and `earlier` were all from life 1.
fn ends_the_last_round(answers: &[(Worth, u64)], verified: Worth) -> bool {
    let mut rejoin_round = RejoinRound::default();
    for (member, &(of_its_word, life)) in answers.iter().enumerate() {
        let answer = worth(of_its_word);
        (rejoin_round.answers[member], rejoin_round.earlier[member]) =
            (Some((answer, life)), Some((answer, 1)));
    }
    rejoin_round.suffices(true, verified, false, 5)
}

#[test]
fn a_round_needs_a_verified_majority_or_everybody_in_the_life_that_answered_before() {
    use Worth::*;
    let (sound, unverified) = ((Sound, 1), (Unverified, 1));
    assert!(ends_the_last_round(&[sound, sound, (Floor, 1)], Floor));
    assert!(!ends_the_last_round(&[sound, sound, (Floor, 1)], Sound));
    assert!(!ends_the_last_round(&[sound, sound, (Sound, 2)], Floor));
    assert!(!ends_the_last_round(&[sound, sound, unverified], Floor));
    assert!(ends_the_last_round(&[unverified, unverified, (Lost, 1), (Exposed, 1)], Floor));
    assert!(!ends_the_last_round(&[unverified, unverified, (Lost, 1), (Lost, 1)], Floor));
    assert!(!ends_the_last_round(&[sound, (Exposed, 1), (Exposed, 1), (Exposed, 1)], Floor));
}

#[test]
fn in_a_group_of_any_size_it_takes_a_majority_to_rejoin_and_half_to_lower_a_floor() {
    let answer = Some((worth(Worth::Sound), 1));
    for members in (0..=Membership::MOST).filter(|&it| Membership::is_size(it)) {
        let mut rejoin_round = RejoinRound::default();
        for answers in 1..members {
            rejoin_round.answers[answers] = answer;
            let suffices = [false, true].map(|has_rejoined| {
                rejoin_round.has_rejoined = has_rejoined;
                rejoin_round.suffices(false, Worth::Floor, false, members)
            });
            let meets_every_quorum = answers + (members / 2 + 1) > members;
            assert_eq!(suffices, [2 * answers > members, meets_every_quorum]);
        }
    }
}

/// A commit is missed if each of its quorum is silent or has a bad disk, as any minority of the unverified may.
/// One of the bad may be a sound machine that has been replaced, if the rest are enough to have let its successor in.
/// In release 0.4 half were.
#[test]
fn a_patient_asker_waits_exactly_while_a_commit_could_be_missed() {
    let answer = |it| Some((worth(it), 1));
    for members in (3..=Membership::MOST).filter(|&it| Membership::is_size(it)) {
        let minority = (members - 1) / 2;
        for (heard, sound) in (0..members).flat_map(|heard| (0..=heard).map(move |it| (heard, it)))
        {
            for lost in 0..=minority.min(heard - sound) {
                let mut round = RejoinRound {
                    age_ticks: PATIENCE_TICKS,
                    counts_its_own_disk: true,
                    ..RejoinRound::default()
                };
                round.answers[..heard].fill(answer(Worth::Unverified));
                round.answers[..sound].fill(answer(Worth::Sound));
                round.answers[sound..][..lost].fill(answer(Worth::Lost));
                let (silent, unverified) = (members - 1 - heard, 1 + heard - sound);
                let bad = minority.min(unverified + usize::from(silent + unverified >= sound));
                let could_miss = silent + bad > members / 2;
                let goes_on = round.suffices(false, Worth::Floor, false, members);
                assert_eq!(goes_on, !could_miss, "{members}: {heard}, {sound} sound, {lost} lost");
            }
        }
    }
}

/// The limit's disks are old, and any minority may be bad, with those that are known to be.
#[test]
fn under_a_limit_an_asker_goes_on_exactly_when_a_majority_could_miss_no_commit() {
    for members in (3..=Membership::MOST).filter(|&it| Membership::is_size(it)) {
        let (majority, minority) = (members / 2 + 1, (members - 1) / 2);
        let counts = (0..members).flat_map(|heard| (0..=heard).map(move |sound| (heard, sound)));
        for (old_disks, (heard, sound)) in
            (0..minority).flat_map(|old| counts.clone().map(move |it| (old, it)))
        {
            for (lost, is_intact) in
                (0..minority.min(heard - sound + 1)).flat_map(|it| [(it, true), (it, false)])
            {
                let limit = |is_intact| Limit { old_disks: old_disks as u8, is_intact };
                let answer = |it| Some((worth(it).under(limit(it != Worth::Lost)), 1));
                let mut round = RejoinRound {
                    age_ticks: PATIENCE_TICKS,
                    counts_its_own_disk: is_intact,
                    limit: Some(limit(is_intact)),
                    ..RejoinRound::default()
                };
                round.answers[..heard].fill(answer(Worth::Unverified));
                round.answers[..sound].fill(answer(Worth::Sound));
                round.answers[sound..][..lost].fill(answer(Worth::Lost));
                let intact = heard - lost + usize::from(is_intact);
                let may_be_old = intact - sound + usize::from(members - sound >= sound).min(sound);
                let misses = |old: usize| members - intact + old.min(may_be_old) >= majority;
                let known_bad = lost + usize::from(!is_intact);
                let goes_on = round.suffices(false, Worth::Floor, !is_intact, members);
                let case =
                    format!("{members}, {old_disks} old: {heard}, {sound} sound, {lost} lost");
                assert!(!goes_on || !misses(old_disks.min(minority - known_bad)), "{case}");
                assert!(goes_on || misses(old_disks) || intact < majority, "{case}");
            }
        }
    }
}

/// How many rebooted peers of twelve end a round, if they go by `theirs`.
fn answers_needed(own: Inquirer, theirs: Option<u8>, their_worth: Worth) -> Option<usize> {
    let rng = &mut fastrand::Rng::with_seed(0);
    let mut asker = started(Provenance::Unknown, rng);
    let limit = theirs.map(|old_disks| Limit { old_disks, is_intact: true });
    let (nonce, answer) = (asker.question(false)?, Answer { limit, ..worth(their_worth) });
    (1..12).find(|&peer| {
        let at_once = asker.hear((Member(peer), 1), nonce, answer, own, rng);
        (0..PATIENCE_TICKS).for_each(|_| asker.tick());
        at_once.or_else(|| asker.hear((Member(peer), 1), nonce, answer, own, rng)).is_some()
    })
}

#[test]
fn a_member_goes_by_its_own_limit_and_ignores_those_who_allow_more_old_disks() {
    let needed = |(own, theirs): (Option<u8>, _)| {
        let limit = own.map(|old_disks| Limit { old_disks, is_intact: true });
        answers_needed(member_of(12, limit), theirs, Worth::Unverified)
    };
    let (one, two) = (Some(1), Some(2));
    assert_eq!([(one, one), (two, one), (None, one)].map(needed), [Some(6), Some(7), Some(10)]);
    assert_eq!([(one, two), (one, None)].map(needed), [None; 2]);
}

#[test]
fn with_or_without_a_limit_a_newcomer_needs_a_majority_without_itself() {
    let limit = Some(Limit { old_disks: 1, is_intact: false });
    let newcomer = |limit| Inquirer { members: 12, asker: Asker::Newcomer, limit };
    assert_eq!(answers_needed(newcomer(None), None, Worth::Sound), Some(7));
    assert_eq!(answers_needed(newcomer(limit), Some(1), Worth::Sound), Some(7));
    assert_eq!(answers_needed(newcomer(limit), Some(1), Worth::Unverified), None);
}

fn started(provenance: Provenance, rng: &mut fastrand::Rng) -> Standing {
    let past = DiskPast {
        is_overruled: false,
        provenance,
        lost: false,
        unused: false,
        is_exposed: false,
        has_broken_end: false,
    };
    Standing::at_start(past, rng)
}

/// In a group of three, both peers answer. The first's log ends at index 10 of term 1, and the second's at 20 of term 2.
fn round(
    asker: &mut Standing,
    peers: [&Standing; 2],
    rng: &mut fastrand::Rng,
) -> Option<AfterRound> {
    let nonce = asker.question(false).unwrap();
    let [first, second] = [1, 2].map(|term| {
        let synced = Position { term, index: 10 * term };
        let own = Answerer { term, synced, is_whole: true, ..Answerer::default() };
        let answer = peers[term as usize - 1].answer(own).unwrap();
        asker.hear((Member(term as usize), 1), nonce, answer, member_of(3, None), rng)
    });
    assert_eq!(first, None, "one answer is never enough");
    second
}

#[test]
fn an_old_disk_takes_a_generation_and_after_another_round_the_highest_term_and_floor() {
    let rng = &mut fastrand::Rng::with_seed(0);
    let [mut old, sound] = [Provenance::Behind, Provenance::Current].map(|it| started(it, rng));
    assert_eq!(round(&mut old, [&sound; 2], rng), Some(AfterRound::TakeGeneration));
    assert_eq!(
        round(&mut old, [&sound; 2], rng),
        Some(AfterRound::EndInquiry { is_informed: true })
    );
    let request = |index| eraftpb::Message {
        msg_type: MessageType::MsgRequestVote,
        log_term: 2,
        index,
        ..Default::default()
    };
    assert!(!old.admits(&request(20)));
    assert_eq!(old.end_inquiry(true, rng), Some(2));
    assert_eq!([19, 20].map(|index| old.admits(&request(index))), [false, true]);
}

#[test]
fn three_rebooted_replicas_take_each_others_word_but_two_old_disks_wait() {
    let rng = &mut fastrand::Rng::with_seed(0);
    let [mut rebooted, other] = [(); 2].map(|()| started(Provenance::Unknown, rng));
    assert_eq!(round(&mut rebooted, [&other; 2], rng), Some(AfterRound::TakeGeneration));

    let [mut old, mut exposed, sound] =
        [Provenance::Behind, Provenance::Current, Provenance::Current].map(|it| started(it, rng));
    exposed.doubt(rng);
    assert_eq!(round(&mut old, [&exposed, &sound], rng), None);
    assert_eq!([1, 2].map(|peer| old.has_heard(Member(peer))), [false, true]);
    assert_eq!([20, 21].map(|mark| old.is_covered(Member(0).others(3), mark)), [true, false]);
}
