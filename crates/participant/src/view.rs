//! Committed data as of one snapshot, as the leader sees it.

use std::cell::Cell;

use ledgerline_model::{Timestamp, limits};
use ledgerline_storage::{Fault, Table};

use crate::version::{AsOf, Found, Version};
use crate::{Key, Span, Stop, key};

fn look_up(table: &Table, key: &[u8], at: Timestamp) -> Result<AsOf, Fault> {
    let mut as_of = AsOf::new(at);
    table.values(key, |row| as_of.visit(Version::decode(row)))?;
    Ok(as_of)
}

pub struct View<'a> {
    table: &'a Table,
    snapshot: Timestamp,
    examined_bytes: Cell<usize>,
    saw_newer: Cell<bool>,
}

pub struct RawPage<T> {
    pub items: Vec<T>,
    /// The name to go on after, if the span has more.
    pub next: Option<Vec<u8>>,
}

impl<'a> View<'a> {
    pub(crate) fn new(table: &'a Table, snapshot: Timestamp) -> Self {
        Self { table, snapshot, examined_bytes: Cell::new(0), saw_newer: Cell::new(false) }
    }

    pub(crate) fn at(&self, snapshot: Timestamp) -> Self {
        Self::new(self.table, snapshot)
    }

    /// Whether anything looked at since the last call has a version after the snapshot.
    pub(crate) fn take_saw_newer(&self) -> bool {
        self.saw_newer.take()
    }

    pub fn snapshot(&self) -> Timestamp {
        self.snapshot
    }

    pub fn get(&self, key: &Key) -> Result<Option<Found>, Stop> {
        self.account(key, look_up(self.table, key, self.snapshot)?)
    }

    /// Up to `limit` of the span's keys, in order, that `select` makes an item of. It is given each
    /// key's name within the partition.
    pub fn page<T>(
        &self,
        span: &Span,
        limit: u32,
        mut select: impl FnMut(&[u8], Found) -> Option<T>,
    ) -> Result<RawPage<T>, Stop> {
        let byte_limit = self.examined_bytes.get() + limits::PAGE_BYTES;
        let mut rows = self.table.seek(&span.start)?;
        let (mut items, mut previous) = (Vec::new(), None::<Key>);
        loop {
            let Some((key, _)) = rows.row().filter(|(key, _)| *key < &span.end[..]) else {
                return Ok(RawPage { items, next: None });
            };
            let key = Key::from_bytes(key);
            if self.examined_bytes.get() > byte_limit {
                break;
            }

            let mut as_of = AsOf::new(self.snapshot);
            while let Some((_, row)) = rows.row().filter(|(next, _)| *next == &key[..])
                && as_of.visit(Version::decode(row)).is_continue()
            {
                rows.advance()?;
            }
            rows.skip(&key)?;

            match self.account(&key, as_of)?.and_then(|found| select(key::split(&key).1, found)) {
                Some(_) if items.len() == limit as usize => break,
                Some(item) => items.push(item),
                // Only what is visible may move the cursor of a full page.
                None if items.len() == limit as usize => continue,
                None => {}
            }
            previous = Some(key);
        }
        Ok(RawPage { items, next: previous.map(|key| key::split(&key).1.to_vec()) })
    }

    fn account(&self, key: &[u8], as_of: AsOf) -> Result<Option<Found>, Stop> {
        self.saw_newer.update(|saw| saw || as_of.saw_newer);
        let found = as_of.finish();
        let bytes = key.len() + found.as_ref().map_or(0, |found| found.value.bytes());
        self.examined_bytes.update(|examined| examined + bytes);
        if self.examined_bytes.get() > limits::EXAMINED_BYTES {
            return Err(Stop::TooLarge);
        }
        Ok(found)
    }
}
