//! One page of a whole store, or of its timers, a slice at a time. It counts only if it has no [unsettled](StorePage::unsettled) key.
//!
//! Where it ends, and its cursor, follow from the rows that its snapshot sees. Only [`MOST_UNSEEN_ROWS`] does not.

use std::{mem, ops::Range};

use ledgerline_model::export::{Cursor, Row};
use ledgerline_model::{Answer, Page, Query, Timestamp, timer};
use ledgerline_protocol::work::{self, Work};
use ledgerline_storage::table::family_of;

use crate::locks::{Locks, Owner};
use crate::mvcc::view::{self, Tally, View};
use crate::mvcc::{key, version::AsOf};
use crate::read::query::timer_item;
use crate::{Exported, Found, Key, Stop};

const ROW_WORK: Work = 150;
/// A page ends after so many rows that its snapshot sees, wanted or not.
const MOST_VISIBLE_ROWS: usize = 200_000;
/// And after so many that it does not, or an export under an old pin could time out on the same page for ever.
const MOST_UNSEEN_ROWS: usize = 200_000;
/// After so many rows in a row that are not wanted, it seeks the next partition.
const ROWS_PASSED: usize = 64;
/// Some families in memory are newer than the snapshot, and give no item.
const SPARE_FAMILIES: usize = 1_024;

pub struct StorePage {
    snapshot: Timestamp,
    limit: usize,
    cursor: Cursor,
    slots: Range<u16>,
    /// Where it goes on, and the last family of its part.
    next: Key,
    last_family: u64,
    /// Where the next page would begin. No row from there up to `next` is visible.
    end: Key,
    /// The next families that are in memory, from so many shares of them. It lists more at the first that is left out.
    families: Vec<u64>,
    shares: usize,
    left_out: Option<u64>,
    /// The search among the versions of `next`, if it was paused.
    search: Option<AsOf>,
    rows: usize,
    visible_rows: usize,
    /// The visible rows that were not wanted, since the last that was or the last seek.
    passed: usize,
    items: Items,
    /// What the rows that it has examined count as, listed or not.
    page_bytes: usize,
    pub returned_bytes: usize,
    /// A row that it has passed has changed since the snapshot.
    pub is_stale: bool,
    /// The first wanted keys that undecided branches held when it began, and may change by its snapshot and by now.
    held_at_snapshot: Option<Key>,
    held_now: Option<Key>,
}

enum Items {
    Rows(Vec<Row>),
    /// With the scan's filter.
    Timers(Vec<timer::Item>, Option<bool>),
}

enum Walk {
    Skipping,
    Stopped,
    Ended,
}

impl StorePage {
    /// `owned` are the shard's slots.
    pub fn new(query: &Query, snapshot: Timestamp, owned: &Range<u16>) -> Self {
        let scan = query.as_store_scan().expect("it is of a whole store");
        let (mut cursor, hashes) = (scan.cursor(), scan.hashes());
        let (slots, mut from) = cursor.enter(owned);
        from.resize(from.len().max(size_of::<u64>()), 0);
        let next = Key::from_bytes(&from).max(Key::from_bytes(&hashes.start().to_be_bytes()));
        Self {
            snapshot,
            limit: scan.limit as usize,
            cursor,
            slots,
            end: next.clone(),
            next,
            last_family: *hashes.end(),
            families: Vec::new(),
            shares: 0,
            left_out: None,
            search: None,
            rows: 0,
            visible_rows: 0,
            passed: 0,
            items: match query {
                Query::Timers(scan) => Items::Timers(Vec::new(), scan.failed),
                _ => Items::Rows(Vec::new()),
            },
            page_bytes: 0,
            returned_bytes: 0,
            is_stale: false,
            held_at_snapshot: None,
            held_now: None,
        }
    }

    /// Those that it could come to and would want, and that a branch may have changed by then.
    pub fn held_keys<'a>(
        &self,
        at: Timestamp,
        locks: &'a Locks,
        view: &View,
    ) -> impl Iterator<Item = (&'a Key, Owner)> {
        locks.owned_before(at).filter(|&(key, _)| {
            let is_ahead = *key >= self.next && family_of(key) <= self.last_family;
            is_ahead && self.role_of(key, view) != Exported::Not
        })
    }

    /// It must say whether it is stale at that later time. To be called in the slice in which it begins.
    pub fn watching(self, now: Timestamp, locks: &Locks, view: &View) -> Self {
        let first = |at| self.held_keys(at, locks, view).map(|(key, _)| key).min().cloned();
        Self { held_at_snapshot: first(self.snapshot), held_now: first(now), ..self }
    }

    /// Once it has ended, a key of its range that may have changed it, or made it stale, unseen.
    pub fn unsettled(&self, is_read_stale: bool) -> Option<&Key> {
        let may_make_stale = self.held_now.as_ref().filter(|_| !is_read_stale && !self.is_stale);
        self.held_at_snapshot.as_ref().or(may_make_stale)
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        let items = match &self.items {
            Items::Rows(rows) => size_of_val(&rows[..]),
            Items::Timers(timers, _) => size_of_val(&timers[..]),
        };
        self.returned_bytes + items + size_of_val(&self.families[..])
    }

    pub fn answer(&mut self, view: &mut View, tally: &mut Tally) -> Result<Answer, Stop> {
        let next_key = loop {
            self.list_families(view)?;
            let families = mem::take(&mut self.families);
            let walked = self.walk(&families, view, tally);
            self.families = families;
            match walked? {
                Walk::Skipping => view.pause_if_due()?,
                _ if self.is_full(view) => break Some(self.end.clone()),
                Walk::Stopped => break Some(self.next.clone()),
                Walk::Ended => {
                    let Some(family) = self.left_out.take() else { break None };
                    (self.next, self.shares) = (Key::from_bytes(&family.to_be_bytes()), 0);
                    self.families.clear();
                }
            }
        };
        for held in [&mut self.held_at_snapshot, &mut self.held_now] {
            held.take_if(|it| next_key.as_ref().is_some_and(|next| next <= it));
        }
        let next = self.cursor.clone().leave(next_key.as_deref());
        Ok(match &mut self.items {
            Items::Rows(rows) => Answer::Rows(Page { items: mem::take(rows), next }),
            Items::Timers(timers, _) => Answer::Timers(Page { items: mem::take(timers), next }),
        })
    }

    /// A family that comes into memory later has nothing there that the snapshot sees.
    fn list_families(&mut self, view: &View) -> Result<(), Stop> {
        // Most partitions have no timer, so a page of those lists as many as the largest page of rows would.
        // So does one that has found few of them visible.
        let items = match self.items {
            Items::Rows(_) if self.rows == 0 => self.limit,
            _ => view.setup.topology.limits().page_items as usize,
        };
        let most = items + SPARE_FAMILIES;
        while let Some(share) = view.table.families_in_memory(self.shares) {
            let wanted = family_of(&self.next)..=self.last_listed();
            self.families.extend(share.filter(|it| wanted.contains(it)));
            work::charge(4 * self.families.len() as Work);
            self.families.sort();
            self.families.dedup();
            if let Some(&family) = self.families.get(most) {
                self.left_out = Some(family);
                self.families.truncate(most);
            }
            self.shares += 1;
            view.pause_if_due()?;
        }
        Ok(())
    }

    fn last_listed(&self) -> u64 {
        self.left_out.map_or(self.last_family, |it| it - 1)
    }

    fn walk(&mut self, families: &[u64], view: &mut View, tally: &mut Tally) -> Result<Walk, Stop> {
        let before = work::spent();
        let (mut rows, mut foreign) = (view.table.seek_across(&self.next, families)?, 0);
        view.extend_slice(work::spent() - before);
        while let Some((key, row)) = rows.row().filter(|it| family_of(it.0) <= self.last_listed()) {
            work::charge(ROW_WORK);
            let key = Key::from_bytes(key);
            self.search.take_if(|_| key != self.next);
            self.next = key.clone();
            let role = self.role_of(&key, view);
            let has_passed_enough = self.rows - self.visible_rows >= MOST_UNSEEN_ROWS;
            if role != Exported::AsDetail && (self.is_full(view) || has_passed_enough) {
                return Ok(Walk::Stopped);
            }
            let is_own =
                !key.starts_with(&key::SCHEDULE) && self.slots.contains(&key::slot_of(&key));
            let found = if is_own { self.visible(&key, role, row, view)? } else { None };
            let is_visible = found.is_some();
            match found {
                Some(_) if role == Exported::Not => self.passed += 1,
                Some(found) => self.take(&key, found, view, tally)?,
                None => {}
            }
            foreign = if is_own { 0 } else { foreign + 1 };
            let skips = self.passed.max(foreign) == ROWS_PASSED;
            self.next = if skips { self.next_wanted(&key) } else { key.clone().then(&[0]) };
            self.rows += 1;
            if is_visible {
                (self.end, self.visible_rows) = (self.next.clone(), self.visible_rows + 1);
                self.passed %= ROWS_PASSED;
            }
            if skips {
                return Ok(Walk::Skipping);
            }
            rows.skip(&key)?;
            view.pause_if_due()?;
        }
        Ok(Walk::Ended)
    }

    fn role_of(&self, key: &Key, view: &View) -> Exported {
        let (partition, name) = key::split(key);
        match self.items {
            Items::Rows(_) if str::from_utf8(partition).is_ok() => {
                view.setup.store.role_in_export(name)
            }
            Items::Timers(..) if key::timer_at(key).is_some() => Exported::AsItem,
            _ => Exported::Not,
        }
    }

    /// Where to go on from a row that is not wanted. Pledges and registrations lie before their partition's timers.
    fn next_wanted(&self, key: &Key) -> Key {
        let start = |name| Key::from_bytes(key::partition_prefix(key)).then(name);
        let timers = start(key::TIMERS);
        let has_more = matches!(self.items, Items::Timers(..)) && key::is_hidden(key);
        if has_more && *key < timers { timers } else { start(&[0xff]) }
    }

    fn take(
        &mut self,
        key: &Key,
        found: Found,
        view: &View,
        tally: &mut Tally,
    ) -> Result<(), Stop> {
        let ((partition, name), store) = (key::split(key), view.setup.store);
        let bytes = partition.len() + tally.examine(key, &found.value)?;
        (self.page_bytes, self.passed) = (self.page_bytes + bytes, 0);
        if self.lists(&found, view) {
            self.returned_bytes += bytes;
            match &mut self.items {
                Items::Rows(rows) => {
                    let partition = str::from_utf8(partition).expect("it has a role");
                    store.export(rows, partition, name, found);
                }
                Items::Timers(timers, _) => timers.push(timer_item(store, key, &found)),
            }
        }
        Ok(())
    }

    fn lists(&self, found: &Found, view: &View) -> bool {
        let Items::Timers(_, failed) = self.items else { return true };
        view.setup.store.timer_in(&found.value).passes(failed)
    }

    fn is_full(&self, view: &View) -> bool {
        let items = match &self.items {
            Items::Rows(rows) => rows.len(),
            Items::Timers(timers, _) => timers.len(),
        };
        items >= self.limit
            || self.page_bytes > view.setup.topology.limits().page_bytes
            || self.visible_rows >= MOST_VISIBLE_ROWS
    }

    fn visible<'r>(
        &mut self,
        key: &Key,
        role: Exported,
        row: &'r [u8],
        view: &mut View,
    ) -> Result<Option<Found<'r>>, Stop> {
        let (newest, search) = (view::decode(row), self.search.take());
        if newest.latest <= self.snapshot {
            return Ok(newest.found());
        }
        let mut as_of = search.unwrap_or(AsOf::new(self.snapshot));
        let found = view.as_of(key, &mut as_of).inspect_err(|_| self.search = Some(as_of))?;
        if role == Exported::Not {
            return Ok(found);
        }
        let now = newest.found().filter(|it| self.lists(it, view));
        self.is_stale |= match (found.as_ref().filter(|it| self.lists(it, view)), now) {
            (Some(then), Some(now)) => view.setup.store.shows_versions() || then.value != now.value,
            (then, now) => then.is_some() != now.is_some(),
        };
        Ok(found)
    }
}
