//! The table against a plain list of rows, while flushes and merges begin and end at any moment.

use std::collections::BTreeMap;
use std::{ops::ControlFlow, sync::Arc};

use ledgerline_protocol::{Tuning, work::Allowance};
use proptest::prelude::*;

use super::{empty_table, key, number, value_logs::Logger};
use crate::table::{Bookmark, Cursor, Retention, Table, Verdict, Written, family_of};
use crate::{Fault, Job};

const FAMILIES: u64 = 3;
const NAMES: u64 = 8;

#[derive(Clone, Debug)]
enum Action {
    /// So many values for one key, each with so much padding. One without any is a deletion.
    Push {
        key: Vec<u8>,
        count: usize,
        padding: usize,
    },
    /// The log returns so many of the rows that are ahead.
    Apply(usize),
    /// The leader steps down, and its successor logs this key.
    Retract(Vec<u8>),
    Index(u64),
    DropIndex,
    /// Begins a flush, or ends the one under way.
    Flush,
    /// Likewise for one step of a merge, with so much room on the disk.
    Merge(u64),
    TrimCache,
    /// Opens the table from what a checkpoint would record, however far its merges have got.
    Restart,
    /// Nobody will read at a snapshot more than this far behind the log any more.
    RaiseHorizon(u64),
    /// Reads everything, at the horizon plus this.
    Read(u64),
    /// Gives the least that it can to a scan that keeps a bookmark.
    ScanOn,
}

fn action() -> impl Strategy<Value = Action> {
    let key = || (0..FAMILIES, 0..NAMES).prop_map(|(family, name)| key(family, name));
    let count = prop_oneof![4 => Just(1), 1 => 1..60usize];
    let padding = prop_oneof![1 => Just(0), 4 => 1..9usize, 1 => 1..200usize];
    let push = |(key, count, padding)| Action::Push { key, count, padding };
    prop_oneof![
        16 => (key(), count, padding).prop_map(push),
        6 => (0..200usize).prop_map(Action::Apply),
        1 => key().prop_map(Action::Retract),
        3 => (0..20_000u64).prop_map(Action::Index),
        1 => Just(Action::DropIndex),
        6 => Just(Action::Flush),
        12 => prop_oneof![Just(u64::MAX), 0..4_000u64].prop_map(Action::Merge),
        1 => Just(Action::TrimCache),
        1 => Just(Action::Restart),
        1 => (0..100u64).prop_map(Action::RaiseHorizon),
        2 => (0..300u64).prop_map(Action::Read),
        16 => Just(Action::ScanOn),
    ]
}

fn is_deletion(value: &[u8]) -> bool {
    value.len() == size_of::<u64>()
}

struct Pair {
    table: Table,
    tuning: Tuning,
    /// With one, flushes leave values in the log.
    logger: Option<Logger>,
    /// Every key and value, oldest first. A value's number is one more than its position.
    rows: Vec<(Vec<u8>, Vec<u8>)>,
    logged: usize,
    horizon: u64,
    flush: Option<Job<Result<Written, Fault>>>,
    merge: Option<Job<Result<Written, Fault>>>,
    scan: (Vec<u8>, Bookmark),
}

impl Pair {
    fn act(&mut self, action: Action) {
        match action {
            Action::Push { key, count, padding } => {
                for _ in 0..count {
                    let value = self.record(&key, padding);
                    self.table.push_ahead(&key, |row| row.extend(value));
                }
            }
            Action::Apply(count) => {
                let rows = self.rows[self.logged..].iter().take(count);
                self.logged += rows.len();
                let bytes: usize = rows.map(|(key, value)| 8 + key.len() + value.len()).sum();
                let entry = self.table.ahead()[..bytes].to_vec();
                self.apply(&entry);
            }
            Action::Retract(key) => {
                self.logger.iter_mut().for_each(|it| drop(it.log(&self.table, self.table.ahead())));
                self.table.retract();
                self.rows.truncate(self.logged);
                let (mut leader, value) = (empty_table(&self.tuning), self.record(&key, 1));
                leader.push_ahead(&key, |row| row.extend(value));
                self.apply(leader.ahead());
                self.logged += 1;
            }
            Action::Index(work) => {
                self.table.prepare_for_lookups(Allowance::of(work));
                self.table.prepare_for_adoption(Allowance::of(work));
            }
            Action::DropIndex => self.table.expect_no_lookups(),
            Action::Flush => match self.flush.take() {
                Some(job) => {
                    assert!(self.table.adopt(job.run().unwrap()));
                    self.logger.iter_mut().for_each(Logger::release);
                }
                None => {
                    let retention = self.retention();
                    self.flush = Some(match &mut self.logger {
                        Some(logger) => logger.flush(&mut self.table, &retention),
                        None => self.table.flush(&retention),
                    });
                }
            },
            Action::Merge(room) => match self.merge.take() {
                Some(job) => assert!(self.table.adopt(job.run().unwrap())),
                None => self.merge = self.table.merge(&self.retention(), room),
            },
            Action::TrimCache => self.table.trim_cache(Allowance::of(u64::MAX)),
            Action::Restart => self.restart(),
            Action::RaiseHorizon(behind) => {
                self.horizon = self.horizon.max((self.logged as u64).saturating_sub(behind));
            }
            Action::Read(above) => self.check(self.horizon + above),
            Action::ScanOn => self.scan_on(),
        }
    }

    fn apply(&mut self, rows: &[u8]) {
        match &mut self.logger {
            Some(logger) => logger.apply(&mut self.table, rows),
            None => self.table.apply(rows),
        }
    }

    /// It must see all that a new cursor sees, and nothing twice.
    fn scan_on(&mut self) {
        let (from, bookmark) = &mut self.scan;
        let sought = self.table.seek_within(from, bookmark, Allowance::of(0)).unwrap();
        let Some(mut cursor) = sought else { return };
        let (mut new, family) = (self.table.seek(from).unwrap(), family_of(from));
        let row = |cursor: &Cursor| {
            let row = cursor.row().filter(|(key, _)| family_of(key) == family);
            row.map(|(key, value)| (key.to_vec(), value.to_vec()))
        };
        let first = row(&new);
        loop {
            assert_eq!(row(&cursor), row(&new));
            match row(&new) {
                Some((key, _)) if first.as_ref().is_some_and(|it| it.0 == key) => {
                    [&mut cursor, &mut new].into_iter().for_each(|it| it.advance().unwrap());
                }
                Some((key, _)) => return self.scan = (key.clone(), cursor.into_bookmark(&key)),
                None => return self.scan.0 = key((family + 1) % FAMILIES, 0),
            }
        }
    }

    fn restart(&mut self) {
        if self.flush.is_some() {
            self.act(Action::Flush);
        }
        self.act(Action::Flush);
        self.act(Action::Flush);
        self.table.remove_obsolete().run().unwrap();
        let runs: Vec<_> = self.table.runs().map(|run| run.info).collect();
        let layers: Vec<_> = self.table.layers().collect();
        assert_eq!(self.table.strays().unwrap(), [""; 0]);
        self.table = Table::open(self.table.disk.clone(), &runs, &layers, &self.tuning).unwrap();
        (self.merge, self.scan.1) = (None, Bookmark::default());
        self.logger.iter_mut().for_each(|it| *it = Logger::open(self.table.disk.clone(), 0));
        self.rows.truncate(self.logged);
    }

    fn record(&mut self, key: &[u8], padding: usize) -> Vec<u8> {
        let mut value = (self.rows.len() as u64 + 1).to_be_bytes().to_vec();
        value.resize(value.len() + padding, padding as u8);
        self.rows.push((key.to_vec(), value.clone()));
        value
    }

    fn retention(&self) -> Retention {
        let horizon = self.horizon;
        let sieve = move |_: &[u8], value: &[u8]| match value {
            _ if number(value) > horizon => Verdict::Keep,
            _ if is_deletion(value) => Verdict::Tombstone,
            _ => Verdict::KeepLast,
        };
        Retention { sieve: Arc::new(sieve), lowest_family: 0 }
    }

    /// Of a key's values, newest first, those that the table must have kept.
    fn needed(&self, mut values: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        if let Some(last) = values.iter().position(|value| number(value) <= self.horizon) {
            values.truncate(last + usize::from(!is_deletion(&values[last])));
        }
        values
    }

    fn check(&self, snapshot: u64) {
        let is_newer = |value: &[u8]| number(value) > snapshot;
        for family in 0..FAMILIES {
            let first_name = snapshot % NAMES;
            let mut scanned = BTreeMap::<_, Vec<_>>::new();
            let mut cursor = self.table.seek(&key(family, first_name)).unwrap();
            while let Some((key, _)) = cursor.row().filter(|(key, _)| family_of(key) == family) {
                let key = key.to_vec();
                assert!(scanned.last_key_value().is_none_or(|(last, _)| *last < key));
                let values = scanned.entry(key.clone()).or_default();
                cursor.skip_values(&key, is_newer).unwrap();
                while let Some((_, value)) = cursor.row().filter(|(next, _)| *next == key) {
                    values.push(value.to_vec());
                    let is_last = number(value) <= self.horizon;
                    if is_last { cursor.skip(&key) } else { cursor.advance() }.unwrap();
                }
            }
            for name in 0..NAMES {
                let key = key(family, name);
                let rows = self.rows.iter().rev().filter(|row| row.0 == key && !is_newer(&row.1));
                let expected = self.needed(rows.map(|(_, value)| value.clone()).collect());
                let mut found = Vec::new();
                let collect = |value: &[u8]| {
                    found.push(value.to_vec());
                    ControlFlow::<()>::Continue(())
                };
                self.table.values_from(&key, is_newer, collect).unwrap();
                assert_eq!(self.needed(found), expected);
                let scanned = self.needed(scanned.remove(&key).unwrap_or_default());
                assert_eq!(scanned, if name < first_name { Vec::new() } else { expected });
            }
        }
    }
}

fn agree(actions: Vec<Action>, tuning: Tuning, has_log: bool) {
    let tuning = Tuning { index_cache_bytes: 500, ..tuning };
    let (table, rows, flush, merge) = (empty_table(&tuning), Vec::new(), None, None);
    let logger = has_log.then(|| Logger::open(table.disk.clone(), 0));
    let scan = (key(0, 0), Bookmark::default());
    let mut pair = Pair { table, tuning, logger, rows, logged: 0, horizon: 0, flush, merge, scan };
    actions.into_iter().for_each(|action| pair.act(action));
    pair.check(pair.horizon);
    pair.check(u64::MAX);

    let mut plain = empty_table(&pair.tuning);
    for (key, value) in &pair.rows[..pair.logged] {
        plain.push(key, |row| row.extend(value));
    }
    let essence = |_: &[u8], value: &[u8]| (!is_deletion(value)).then(|| value.to_vec());
    assert_eq!(pair.table.digest(essence).run().unwrap(), plain.digest(essence).run().unwrap());
}

proptest! {
    #[test]
    fn lookups_scans_and_digests_agree_with_a_list_of_rows(
        actions in prop::collection::vec(action(), 0..400),
        block_bytes in 1..300usize,
        run_bytes in 1..1_000u64,
        merge_runs in 2..4usize,
    ) {
        agree(actions, Tuning { block_bytes, run_bytes, merge_runs, ..<_>::default() }, false);
    }

    #[test]
    fn so_they_do_if_values_are_left_in_the_log(
        actions in prop::collection::vec(action(), 0..400),
        block_bytes in 8..300usize,
        run_bytes in 1..1_000u64,
        merge_runs in 2..4usize,
    ) {
        agree(actions, Tuning { block_bytes, run_bytes, merge_runs, ..<_>::default() }, true);
    }
}
