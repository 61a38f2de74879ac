//! Committed data as of one snapshot, as the leader sees it.

use std::cell::Cell;

use ledgerline_model::{Answer, Limits, Query, Timestamp, limits};
use ledgerline_storage::{Fault, Table};

use crate::version::{AsOf, Found, Value, Version};
use crate::{Key, Span, Stop, Store, key};

fn look_up(table: &Table, key: &[u8], at: Timestamp) -> Result<AsOf, Fault> {
    let mut as_of = AsOf::new(at);
    table.values(key, |row| as_of.visit(Version::decode(row)))?;
    Ok(as_of)
}

pub struct View<'a> {
    table: &'a Table,
    snapshot: Timestamp,
    limits: Limits,
    examined_bytes: Cell<usize>,
    returned_bytes: Cell<usize>,
    saw_newer: Cell<bool>,
}

pub struct RawPage<T> {
    pub items: Vec<T>,
    /// The name to go on after, if the span has more.
    pub next: Option<Vec<u8>>,
}

impl<'a> View<'a> {
    pub(crate) fn new(table: &'a Table, snapshot: Timestamp, limits: Limits) -> Self {
        let (examined_bytes, returned_bytes, saw_newer) = Default::default();
        Self { table, snapshot, limits, examined_bytes, returned_bytes, saw_newer }
    }

    /// A view of the same table that has examined nothing yet.
    pub(crate) fn at(&self, snapshot: Timestamp) -> Self {
        Self::new(self.table, snapshot, self.limits)
    }

    pub(crate) fn limits(&self) -> &Limits {
        &self.limits
    }

    pub(crate) fn returned_bytes(&self) -> usize {
        self.returned_bytes.get()
    }

    /// Whether anything looked at since the last call has a version after the snapshot.
    pub(crate) fn take_saw_newer(&self) -> bool {
        self.saw_newer.take()
    }

    pub fn snapshot(&self) -> Timestamp {
        self.snapshot
    }

    pub fn get(&self, key: &Key) -> Result<Option<Found>, Stop> {
        let Some(found) = self.visible(look_up(self.table, key, self.snapshot)?) else {
            return Ok(None);
        };
        let bytes = self.examine(key, &found)?;
        self.returned_bytes.update(|returned| returned + bytes);
        Ok(Some(found))
    }

    /// Up to `limit` of the span's keys, in order, that `select` makes an item of. It is given each
    /// key's name within the partition. Where the page ends depends on visible rows alone.
    pub fn page<T>(
        &self,
        span: &Span,
        limit: u32,
        mut select: impl FnMut(&[u8], Found) -> Option<T>,
    ) -> Result<RawPage<T>, Stop> {
        let mut rows = self.table.seek(&span.start)?;
        let (mut items, mut cursor, mut page_bytes) = (Vec::new(), None::<Key>, 0);
        loop {
            let Some((key, _)) = rows.row().filter(|(key, _)| *key < &span.end[..]) else {
                return Ok(RawPage { items, next: None });
            };
            let key = Key::from_bytes(key);
            let mut as_of = AsOf::new(self.snapshot);
            while let Some((_, row)) = rows.row().filter(|(next, _)| *next == &key[..])
                && as_of.visit(Version::decode(row)).is_continue()
            {
                rows.advance()?;
            }
            rows.skip(&key)?;

            let Some(found) = self.visible(as_of) else { continue };
            if page_bytes > self.limits.page_bytes {
                break;
            }
            let bytes = self.examine(&key, &found)?;
            page_bytes += bytes;
            let is_full = items.len() == limit as usize;
            match select(key::split(&key).1, found) {
                Some(_) if is_full => break,
                Some(item) => {
                    items.push(item);
                    self.returned_bytes.update(|returned| returned + bytes);
                }
                // The cursor of a full page stays at its last item.
                None if is_full => continue,
                None => {}
            }
            cursor = Some(key);
        }
        Ok(RawPage { items, next: cursor.map(|key| key::split(&key).1.to_vec()) })
    }

    fn visible(&self, as_of: AsOf) -> Option<Found> {
        self.saw_newer.update(|saw| saw || as_of.saw_newer);
        as_of.finish()
    }

    /// Counts a visible row towards the request's limit, and returns what it counted as.
    fn examine(&self, key: &[u8], found: &Found) -> Result<usize, Stop> {
        let value = match &found.value {
            Value::Blob(bytes) => bytes.len(),
            Value::Counter { .. } => limits::COUNTER_BYTES,
        };
        let bytes = limits::row_bytes(key::split(key).1.len(), value);
        self.examined_bytes.update(|examined| examined + bytes);
        if self.examined_bytes.get() > self.limits.examined_bytes {
            return Err(Stop::TooLarge);
        }
        Ok(bytes)
    }
}

/// Whether `query` has an answer in the view `now` other than the one it had earlier. Reads that
/// have outgrown the limit count as changed, since a transaction could no longer be based on them.
pub(crate) fn has_changed(
    store: &dyn Store,
    query: &Query,
    earlier: &Answer,
    now: &View,
) -> Result<bool, Stop> {
    match store.read(query, now) {
        Err(Stop::TooLarge) => Ok(true),
        answer => Ok(answer? != *earlier),
    }
}
