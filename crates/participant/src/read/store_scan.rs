//! One page of a whole store, or of its timers, a slice at a time. Every commit up to its snapshot must be in the table before it begins.

use std::{mem, ops::Range};

use ledgerline_model::export::{Cursor, Row};
use ledgerline_model::{Answer, Page, Query, Timestamp, timer};
use ledgerline_protocol::work::{self, Work};
use ledgerline_storage::table::family_of;

use crate::locks::Locks;
use crate::mvcc::view::{self, Tally, View};
use crate::mvcc::{key, version::AsOf};
use crate::read::query::timer_item;
use crate::{Exported, Found, Key, Stop};

const ROW_WORK: Work = 150;
/// A page ends after so many rows, even if the snapshot sees none of them.
const MOST_ROWS: usize = 200_000;
/// After so many rows of a partition that is not wanted, it seeks the next.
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
    /// The lowest families that are in memory, from so many shares of them. It stops before any that is left out.
    families: Vec<u64>,
    shares: usize,
    left_out: Option<u64>,
    /// The search among the versions of `next`, if it was paused.
    search: Option<AsOf>,
    rows: usize,
    items: Items,
    /// What the rows that it has examined count as, listed or not.
    page_bytes: usize,
    pub returned_bytes: usize,
    /// A row that it has passed has changed since the snapshot.
    pub is_stale: bool,
    /// The first key that an undecided branch held when it began.
    unsettled: Option<Key>,
}

enum Items {
    Rows(Vec<Row>),
    /// With the scan's filter.
    Timers(Vec<timer::Item>, Option<bool>),
}

enum Walk {
    Skipping,
    Full,
    Ended,
}

impl StorePage {
    /// `owned` are the shard's slots.
    pub fn new(query: &Query, snapshot: Timestamp, owned: &Range<u16>) -> Self {
        let scan = query.as_store_scan().expect("it is of a whole store");
        let (mut cursor, hashes) = (scan.cursor(), scan.hashes());
        let (slots, mut from) = cursor.enter(owned);
        from.resize(from.len().max(size_of::<u64>()), 0);
        Self {
            snapshot,
            limit: scan.limit as usize,
            cursor,
            slots,
            next: Key::from_bytes(&from).max(Key::from_bytes(&hashes.start().to_be_bytes())),
            last_family: *hashes.end(),
            families: Vec::new(),
            shares: 0,
            left_out: None,
            search: None,
            rows: 0,
            items: match query {
                Query::Timers(scan) => Items::Timers(Vec::new(), scan.failed),
                _ => Items::Rows(Vec::new()),
            },
            page_bytes: 0,
            returned_bytes: 0,
            is_stale: false,
            unsettled: None,
        }
    }

    /// For a page that must say whether it is stale at that later time.
    pub fn watching(self, later: Timestamp, locks: &Locks) -> Self {
        let first = || locks.first_key_owned_before(later, &self.next);
        Self { unsettled: (later > self.snapshot).then(first).flatten(), ..self }
    }

    /// Once it is answered, a key of its range that may have made it stale unseen.
    pub fn unsettled(&self) -> Option<&Key> {
        self.unsettled.as_ref().filter(|it| !self.is_stale && family_of(it) <= self.last_family)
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
        self.list_families(view)?;
        let next_key = loop {
            let families = mem::take(&mut self.families);
            let walked = self.walk(&families, view, tally);
            self.families = families;
            match walked? {
                Walk::Skipping => view.pause_if_due()?,
                Walk::Full => break Some(self.next.clone()),
                Walk::Ended => break self.left_out.map(|it| Key::from_bytes(&it.to_be_bytes())),
            }
        };
        self.unsettled.take_if(|it| next_key.as_ref().is_some_and(|next| next <= it));
        let next = self.cursor.clone().leave(next_key.as_deref());
        Ok(match &mut self.items {
            Items::Rows(rows) => Answer::Rows(Page { items: mem::take(rows), next }),
            Items::Timers(timers, _) => Answer::Timers(Page { items: mem::take(timers), next }),
        })
    }

    /// A family that comes into memory later has nothing there that the snapshot sees.
    fn list_families(&mut self, view: &View) -> Result<(), Stop> {
        // Most partitions have no timer, so a page of those looks at as many as the largest page of rows would.
        let items = match self.items {
            Items::Rows(_) => self.limit,
            Items::Timers(..) => view.setup.topology.limits().page_items as usize,
        };
        let most = items + SPARE_FAMILIES;
        while let Some(share) = view.table.families_in_memory(self.shares) {
            let wanted = family_of(&self.next)..=self.last_family;
            self.families.extend(share.filter(|it| wanted.contains(it)));
            work::charge(4 * self.families.len() as Work);
            self.families.sort();
            self.families.dedup();
            if let Some(&family) = self.families.get(most) {
                (self.left_out, self.last_family) = (Some(family), family - 1);
                self.families.truncate(most);
            }
            self.shares += 1;
            view.pause_if_due()?;
        }
        Ok(())
    }

    fn walk(&mut self, families: &[u64], view: &mut View, tally: &mut Tally) -> Result<Walk, Stop> {
        let before = work::spent();
        let (mut rows, mut passed) = (view.table.seek_across(&self.next, families)?, 0);
        view.extend_slice(work::spent() - before);
        while let Some((key, row)) = rows.row().filter(|it| family_of(it.0) <= self.last_family) {
            work::charge(ROW_WORK);
            let key = Key::from_bytes(key);
            self.search.take_if(|_| key != self.next);
            self.next = key.clone();
            let role = self.role_of(&key, view);
            // A store may have millions of rows between two timers.
            let may_end = role == Exported::AsItem || matches!(self.items, Items::Timers(..));
            if may_end && self.is_full(view) {
                return Ok(Walk::Full);
            }
            if role != Exported::Not && self.slots.contains(&key::slot_of(&key)) {
                if let Some(found) = self.visible(&key, row, view)? {
                    self.take(&key, found, view, tally)?;
                }
                passed = 0;
            } else if passed == ROWS_PASSED {
                self.next = self.next_wanted(&key);
                return Ok(Walk::Skipping);
            } else {
                passed += 1;
            }
            (self.next, self.rows) = (key.clone().then(&[0]), self.rows + 1);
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
        self.page_bytes += bytes;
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
            || self.rows >= MOST_ROWS
    }

    fn visible<'r>(
        &mut self,
        key: &Key,
        row: &'r [u8],
        view: &mut View,
    ) -> Result<Option<Found<'r>>, Stop> {
        let (newest, search) = (view::decode(row), self.search.take());
        if newest.latest <= self.snapshot {
            return Ok(newest.found());
        }
        let mut as_of = search.unwrap_or(AsOf::new(self.snapshot));
        let found = view.as_of(key, &mut as_of).inspect_err(|_| self.search = Some(as_of))?;
        let now = newest.found().filter(|it| self.lists(it, view));
        self.is_stale |= match (found.as_ref().filter(|it| self.lists(it, view)), now) {
            (Some(then), Some(now)) => view.setup.store.shows_versions() || then.value != now.value,
            (then, now) => then.is_some() != now.is_some(),
        };
        Ok(found)
    }
}
