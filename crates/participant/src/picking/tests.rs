use std::collections::BTreeSet;

use ledgerline_model::claim::Seat;
use proptest::prelude::*;

use super::map::Prospect;
use super::*;
use crate::mvcc::version::Value;

fn seat(key: &str) -> Seat {
    Seat::of(key).expect("it is a seat")
}

fn claim(count: u32, from: &str) -> Claim {
    let [partition, from, value] = ["block", from, "ann"].map(Into::into);
    Claim { partition, count, from, value, list_in: None, release_in: None }
}

fn pick(block: &mut Block, claim: &Claim, ticket: Ticket, slice: Result<(), Stop>) -> Option<Pick> {
    block.pick(claim, ticket, &|_| false, || Build::new("block", usize::MAX), |_, _| slice).ok()
}

fn run(first: &str, count: u32) -> Option<Pick> {
    Run::new(first, count).map(Pick::Run)
}

fn note(block: &mut Block, key: &str, event: fn(bool) -> Event) {
    let value = Some(Value::Blob(b"free".into()));
    block.note(&build::Write { partition: "block", first: seat(key), count: 1, value }, event);
}

#[test]
fn a_map_has_the_writes_that_came_during_its_build() {
    let (mut block, two) = (Block::default(), claim(2, "free"));
    assert_eq!(pick(&mut block, &two, 1, Err(Stop::Paused)), None);
    note(&mut block, "1", Event::Committed);
    note(&mut block, "2", Event::Voted);
    assert_eq!(pick(&mut block, &two, 1, Ok(())), Some(Pick::Behind("2".into())));
    note(&mut block, "2", Event::Committed);
    assert_eq!(pick(&mut block, &two, 1, Ok(())), run("1", 2));
}

#[test]
fn the_oldest_pick_takes_over_a_build_whose_builder_has_gone() {
    let (mut block, [free, dear]) = (Block::default(), ["free", "dear"].map(|it| claim(1, it)));
    assert_eq!(pick(&mut block, &free, 1, Err(Stop::Paused)), None);
    for (ticket, claim) in [(2, &dear), (3, &free)] {
        assert_eq!(pick(&mut block, claim, ticket, Ok(())), Some(Pick::InLine));
    }
    assert_eq!(block.pop_ready(), None);
    block.forget(&free, 1);
    for (ticket, claim) in [(2, &dear), (3, &free)] {
        assert_eq!(block.pop_ready(), Some(ticket));
        assert_eq!(pick(&mut block, claim, ticket, Ok(())), Some(Pick::NoneLeft));
    }
    assert!(!block.has_waiters());
}

#[test]
fn a_change_retries_only_the_first_of_a_count_and_no_newcomer_passes_it() {
    let (mut block, one) = (Block::default(), claim(1, "free"));
    assert_eq!(pick(&mut block, &one, 1, Ok(())), Some(Pick::NoneLeft));
    note(&mut block, "7", Event::Committed);
    note(&mut block, "7", |_| Event::Voted(false));
    (2..5).for_each(|it| assert_eq!(pick(&mut block, &one, it, Ok(())), Some(Pick::InLine)));
    note(&mut block, "7", |_| Event::Aborted);
    assert_eq!(pick(&mut block, &one, 5, Ok(())), Some(Pick::InLine));
    assert_eq!(block.pop_ready(), Some(2));
    assert_eq!(pick(&mut block, &one, 2, Ok(())), run("7", 1));
    assert_eq!(block.pop_ready(), None);
}

#[test]
fn the_map_of_any_partition_within_the_limit_has_room() {
    for stem_bytes in [3, 7, 23, 24, ledgerline_model::limits::SEAT_BYTES - 1] {
        let (mut map, mut row_bytes) = (SeatMap::default(), 0);
        for number in 0..10_000 {
            let letter = |at: u32| char::from(b'a' + (number / 26_u32.pow(at) % 26) as u8);
            let key = format!("{:x<stem_bytes$}1", String::from_iter((0..3).map(letter)));
            map.note(&seat(&key), 1, Event::Found(true));
            row_bytes += ledgerline_model::limits::row_bytes(key.len(), 0);
        }
        assert!(map.bytes() <= LARGEST_MAP_FACTOR * row_bytes, "{} for {row_bytes}", map.bytes());
    }
}

/// Rows that interleave in the order of keys, that end where the digits do, and that are longer than any claim.
fn keys() -> Vec<String> {
    let narrow = (6..10).flat_map(|it| [format!("A{it}"), format!("B{it}")]);
    narrow.chain((0..40).map(|it| format!("A{it:02}"))).collect()
}

fn best(seats: &BTreeSet<String>, count: u32) -> Option<&String> {
    let is_in = |run: Run| run.keys().all(|key| seats.contains(key.as_str()));
    seats.iter().find(|first| Run::new(first, count).is_some_and(is_in))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_map_agrees_with_a_look_at_every_seat(
        steps in prop::collection::vec((0..48_usize, 0..8, prop::bool::weighted(0.8), 1..=32_u32), 0..200),
    ) {
        let (mut map, mut marks, keys) = (SeatMap::default(), Vec::<Run>::new(), keys());
        let (mut free, mut writes) = (BTreeSet::from_iter(keys.clone()), BTreeMap::new());
        keys.iter().for_each(|key| map.note(&seat(key), 1, Event::Found(false)));
        let empty_bytes = map.bytes();
        keys.iter().for_each(|key| map.note(&seat(key), 1, Event::Found(true)));
        map.is_complete = true;
        for (at, kind, is_from, count) in steps {
            let (key, count) = (&keys[at], if is_from { count % 4 + 1 } else { count });
            match kind {
                0..3 if !writes.contains_key(key) => {
                    writes.insert(key.clone(), is_from);
                    map.note(&seat(key), 1, Event::Voted(is_from));
                }
                0..5 if let Some(is_from) = writes.remove(key) => {
                    map.note(&seat(key), 1, if kind == 0 { Event::Aborted } else { Event::Committed(is_from) });
                    _ = kind > 0 && if is_from { free.insert(key.clone()) } else { free.remove(key) };
                }
                5 if let Prospect::Open(first) = map.prospect(count) => {
                    marks.extend(Run::new(&first, count));
                    map.mark(marks.last().unwrap());
                }
                _ => marks.pop().iter().for_each(|run| map.set_marked(run, false)),
            }
            let is_marked = |key: &str| marks.iter().flat_map(Run::keys).any(|it| *it == *key);
            let freed = || writes.iter().filter(|it| *it.1).map(|it| it.0);
            let possible = free.iter().chain(freed()).cloned().collect();
            // So few that the pick passes them all.
            for may_pass in [|_: &str| false, |key: &str| key.ends_with(['1', '4', '7', '8'])] {
                let open = free.iter().filter(|it| !writes.contains_key(*it)).chain(freed().filter(|it| free.contains(*it) || !may_pass(it)));
                let first = best(&open.filter(|it| !is_marked(it)).cloned().collect(), count).map(Text::from);
                let otherwise = best(&possible, count).map_or(Prospect::NoneLeft, |_| Prospect::Undecided);
                prop_assert_eq!(map.prospect_passing(count, &may_pass), first.map_or(otherwise, Prospect::Open));
            }
        }
        marks.iter().for_each(|run| map.set_marked(run, false));
        keys.iter().for_each(|key| map.note(&seat(key), 1, Event::Committed(false)));
        prop_assert_eq!(map.bytes(), empty_bytes);
    }

    #[test]
    fn a_stretch_changes_a_map_as_its_seats_would_one_by_one(
        steps in prop::collection::vec((0..200_u64, 1..150_u64, 0..7_usize), 0..40),
    ) {
        use Event::{Aborted, Committed, Found, Voted};
        let events = [Found(true), Found(false), Voted(true), Voted(false), Committed(true), Committed(false), Aborted];
        let ([mut whole, mut singly], zero) = (<[SeatMap; 2]>::default(), seat("A000"));
        for (first, count, event) in steps {
            whole.note(&zero.plus(first).unwrap(), count, events[event]);
            (first..first + count).for_each(|it| singly.note(&zero.plus(it).unwrap(), 1, events[event]));
            for count in 1..=32 {
                prop_assert_eq!(whole.prospect(count), singly.prospect(count));
            }
        }
    }

    #[test]
    fn a_run_with_no_row_around_it_is_the_best_however_far_the_table_has_been_read(
        seats in prop::collection::btree_set("(A|A1-|B|)[0-2]{1,2}", 0..40),
        count in 1..=3_u32,
    ) {
        let mut map = SeatMap::default();
        for key in &seats {
            map.note(&seat(key), 1, Event::Found(true));
            if let Prospect::Open(first) = map.prospect(count)
                && !map.has_a_row_around(&first, format!("{key}\0").as_bytes())
            {
                prop_assert_eq!(Some(first), best(&seats, count).map(Text::from));
            }
        }
    }
}
