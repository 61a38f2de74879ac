use std::ops::RangeInclusive;

use ledgerline_storage::{MemoryDisk, Space};

use super::*;
use crate::fixtures::room;
use crate::rollback::content::Author;

fn open(disk: &Arc<MemoryDisk>, index: u64) -> Trail {
    let checkpoint = Position { term: 1, index };
    Trail::open(disk.clone(), GroupKind::Decision, checkpoint, index, &Tuning::default()).unwrap()
}

/// Of a replica that has applied those of the entries 1 to 9, in one term. Only the third names the buyer.
fn trail(applied: RangeInclusive<u64>, buyer: &str) -> (Arc<MemoryDisk>, Trail) {
    let (disk, mut author) = (Arc::new(MemoryDisk::default()), Author::default());
    let mut trail = open(&disk, applied.start() - 1);
    for index in 1..=9 {
        let data = author.entry_with(if index == 3 { buyer } else { "tick" }.as_bytes());
        if applied.contains(&index) {
            trail.push(Position { term: 1, index }, &data.into());
        }
    }
    trail.note_checkpoint();
    let Ok(Finished::Saved(saved)) = trail.save(false, &room(1_000)).unwrap().run() else {
        panic!("it was not saved");
    };
    trail.handle_saved(saved);
    (disk, trail)
}

fn fetch(own: &Trail, other: &Trail, harm: fn(&mut Vec<u8>)) -> Option<Span> {
    let index = own.gap(&room(1_000)).unwrap();
    let piece = other.read_piece(Wish { index, offset: 0 }, usize::MAX).unwrap().run().unwrap();
    let mut bytes = piece.bytes.to_vec();
    harm(&mut bytes);
    let filled = own.store(index, piece.span, vec![bytes.into()], Lane::Merge).run().unwrap();
    if let Filled::Kept(span) = filled { Some(span) } else { None }
}

#[test]
fn a_gap_is_filled_only_with_an_intact_file_of_the_same_history() {
    let ((disk, mut own), (_, fellow)) = (trail(6..=9, "ann"), trail(1..=8, "ann"));
    assert_eq!(fetch(&own, &trail(1..=8, "bob").1, |_| ()), None);
    assert_eq!(fetch(&own, &fellow, |bytes| bytes[20] ^= 1), None);
    assert_eq!(disk.contents().len(), 1);
    let span = fetch(&own, &fellow, |_| ()).unwrap();
    own.add_file(span);
    assert_eq!((span.after.index, span.through.index, own.gap(&room(1_000))), (0, 5, None));
    assert_eq!(own.read_beyond(0, |it| it.index).unwrap().run().unwrap().entries.len(), 5);
}

#[test]
fn a_file_that_a_reader_finds_damaged_becomes_a_gap() {
    let (disk, _) = trail(1..=9, "ann");
    let mut own = open(&disk, 9);
    disk.put(&disk.list().unwrap()[0], b"rot");
    assert_eq!(own.gap(&room(1_000)), None);
    assert!(own.read_beyond(0, |it| it.index).unwrap().run().is_none());
    own.trim(&room(1_000));
    assert_eq!((own.gap(&room(1_000)), own.disk_bytes()), (Some(9), 0));
}

#[test]
fn nothing_is_fetched_that_is_unwanted_or_has_expired_or_would_crowd_the_disk() {
    let (_, mut own) = trail(6..=9, "ann");
    assert_eq!([450, 1_000].map(|it| own.gap(&room(it))), [None, Some(5)]);
    own.keep(Wanted { after_index: 5, ..Wanted::default() });
    assert_eq!(own.gap(&room(1_000)), None);
    own.keep(Wanted { since_ms: 1, ..Wanted::default() });
    assert!(own.trim(&room(1_000)).is_some());
    assert_eq!(own.gap(&room(1_000)), None);
}

/// Applies these entries of 1 to 30, with a file ending at each of `ends`. A table is sent in place of the others.
fn with_files(applied: impl Fn(u64) -> bool, ends: &[u64]) -> Trail {
    let (disk, mut author) = (Arc::new(MemoryDisk::default()), Author::default());
    let mut trail = open(&disk, 0);
    for index in 1..=30 {
        let (position, data) = (Position { term: 1, index }, author.entry_with(b"tick"));
        match applied(index) {
            true => trail.push(position, &data.into()),
            false => trail.skip_to(position),
        }
        trail.annotate(Timestamp(index), Vec::new());
        if ends.contains(&index) {
            trail.note_checkpoint();
        }
    }
    let Ok(Finished::Saved(saved)) = trail.save(false, &room(1_000)).unwrap().run() else {
        panic!("it was not saved");
    };
    trail.handle_saved(saved);
    trail
}

#[test]
fn a_fetched_file_that_begins_before_an_own_one_is_lent_all_the_same() {
    let mut own = with_files(|it| it <= 10 || it > 20, &[8, 10, 30]);
    own.add_file(fetch(&own, &with_files(|_| true, &[5, 25, 30]), |_| ()).unwrap());
    assert_eq!(own.gap(&room(1_000)), None);
    let is_refused = |&it: &u64| own.read_piece(Wish { index: it, offset: 0 }, 1).is_none();
    let is_gone = |&it: &u64| own.read_beyond(it, |it| it.mark.0).is_none();
    let (refused, gone) = ((1..=30).filter(is_refused), (0..30).filter(is_gone));
    assert_eq!((Vec::from_iter(refused), Vec::from_iter(gone)), (vec![], vec![]));
}

#[test]
fn a_disk_that_stays_crowded_takes_only_the_oldest_files() {
    let (mut own, mut crowded) = (with_files(|_| true, &[10, 20, 30]), room(1_000));
    crowded.note_space(Space { free_bytes: 2 * crowded.reserve_bytes() - 1, ..crowded.space() });
    let mut first_after = |ticks, room: &DiskSpace| {
        for _ in 0..ticks {
            own.tick(room, 1);
            own.trim(room);
        }
        own.files[0].after.index
    };
    assert_eq!([first_after(399, &room(0)), first_after(1, &room(1_000))], [0, 0]);
    assert_eq!([first_after(410, &crowded), first_after(900, &room(201))], [10, 10]);
}

#[test]
fn the_catalog_keeps_all_of_its_last_day_and_some_of_what_is_older() {
    let (disk, mut room) = (Arc::new(MemoryDisk::default()), DiskSpace::default());
    room.note_space(Space { total_bytes: 1 << 40, free_bytes: 1 << 40 });
    let mut own =
        Trail::open(disk, GroupKind::Catalog, Position::default(), 0, &Tuning::default()).unwrap();
    own.note_date(DAY_MS);
    let place = |index| Place { index, mark: Timestamp(0) };
    for index in 0..3 {
        let (after, through) = (place(index), place(index + 1));
        own.add_file(Span { after, through, closed_ms: DAY_MS, bytes: CATALOG_BYTES });
    }
    let kept = [2 * DAY_MS, 2 * DAY_MS + 1].map(|unix_ms| {
        own.note_date(unix_ms);
        own.trim(&room);
        own.files.len()
    });
    assert_eq!(kept, [3, 1]);
}

#[test]
fn entries_that_no_majority_has_filed_are_fetched_until_files_would_not_last() {
    let (_, own) = trail(6..=9, "ann");
    assert_eq!([200, 210].map(|it| own.gap_beyond(4, &room(it))), [None, Some(5)]);
    assert_eq!(own.gap_beyond(5, &room(1_000)), None);
}

#[test]
fn a_trail_that_fills_its_share_fetches_what_is_newer_than_its_oldest_files() {
    let mut own = with_files(|it| it <= 10 || it > 20, &[10, 30]);
    (own.file_bytes, own.most_disk_bytes) = (1, own.disk_bytes() + 1);
    let span = fetch(&own, &with_files(|_| true, &[10, 20, 30]), |_| ()).unwrap();
    assert!(own.would_keep(span, &room(1_000)));
    own.add_file(span);
    own.trim(&room(1_000)).unwrap().run().unwrap();
    own.closed.clear();
    assert_eq!((own.files[0].after.index, own.gap(&room(1_000))), (10, None));
}

#[test]
fn a_replica_that_has_yet_to_apply_an_entry_does_not_refuse_it() {
    let (_, mut own) = trail(6..=9, "ann");
    own.keep(Wanted { after_index: u64::MAX, ..Wanted::default() });
    assert_eq!([5, 10].map(|it| own.hurry(it, &room(1_000))), [false, true]);
}

#[test]
fn a_slow_disk_holds_the_replica_back_before_any_entry_is_given_up() {
    let (mut own, data) = (open(&Arc::default(), 0), Bytes::from(vec![0; 4 << 20]));
    let mut writes = Vec::new();
    for index in 1..100 {
        if !own.is_overfull() {
            own.push(Position { term: 1, index }, &data);
        }
        writes.extend(own.save(false, &room(1_000)));
        own.trim(&room(1_000));
    }
    assert_eq!((writes.len(), own.is_overfull(), own.closed[0].span.after.index), (1, true, 0));
}

#[test]
fn files_outlast_a_restart_of_a_replica_that_has_given_up_its_table() {
    let (disk, _) = trail(1..=9, "ann");
    let (kind, tuning) = (GroupKind::Decision, Tuning::default());
    let mut own = Trail::open(disk, kind, Position::default(), 20, &tuning).unwrap();
    own.keep(Wanted { after_index: u64::MAX, ..Wanted::default() });
    own.trim(&room(1_000));
    assert!(own.read_piece(Wish { index: 9, offset: 0 }, 1).is_some());
}
