//! One page of a whole store, a slice at a time. Every commit up to its snapshot must be in the table before it begins.

use std::{mem, ops::Range};

use ledgerline_model::export::{Cursor, Row, StoreScan};
use ledgerline_model::{Answer, Page, Timestamp};
use ledgerline_protocol::work::{self, Work};
use ledgerline_storage::table::family_of;

use crate::locks::Locks;
use crate::mvcc::view::{self, Tally, View};
use crate::mvcc::{key, version::AsOf};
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
    items: Vec<Row>,
    pub returned_bytes: usize,
    /// A row that it has passed has changed since the snapshot.
    pub is_stale: bool,
    /// The first key that an undecided branch held when it began.
    unsettled: Option<Key>,
}

enum Walk {
    Skipping,
    Full,
    Ended,
}

impl StorePage {
    /// `owned` are the shard's slots.
    pub fn new(scan: &StoreScan, snapshot: Timestamp, owned: &Range<u16>) -> Self {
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
            items: Vec::new(),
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
        self.returned_bytes + size_of_val(&self.items[..]) + size_of_val(&self.families[..])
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
        Ok(Answer::Rows(Page { items: mem::take(&mut self.items), next }))
    }

    /// A family that comes into memory later has nothing there that the snapshot sees.
    fn list_families(&mut self, view: &View) -> Result<(), Stop> {
        while let Some(share) = view.table.families_in_memory(self.shares) {
            let wanted = family_of(&self.next)..=self.last_family;
            self.families.extend(share.filter(|it| wanted.contains(it)));
            work::charge(4 * self.families.len() as Work);
            self.families.sort();
            self.families.dedup();
            if let Some(&family) = self.families.get(self.limit + SPARE_FAMILIES) {
                (self.left_out, self.last_family) = (Some(family), family - 1);
                self.families.truncate(self.limit + SPARE_FAMILIES);
            }
            self.shares += 1;
            view.pause_if_due()?;
        }
        Ok(())
    }

    fn walk(&mut self, families: &[u64], view: &mut View, tally: &mut Tally) -> Result<Walk, Stop> {
        let (before, store) = (work::spent(), view.setup.store);
        let (mut rows, mut passed) = (view.table.seek_across(&self.next, families)?, 0);
        view.extend_slice(work::spent() - before);
        while let Some((key, row)) = rows.row().filter(|it| family_of(it.0) <= self.last_family) {
            work::charge(ROW_WORK);
            let key = Key::from_bytes(key);
            self.search.take_if(|_| key != self.next);
            self.next = key.clone();
            let (partition, name) = key::split(&key);
            let partition = str::from_utf8(partition);
            let role = if partition.is_ok() { store.role_in_export(name) } else { Exported::Not };
            if role == Exported::AsItem && self.is_full(view) {
                return Ok(Walk::Full);
            }
            if let (Ok(partition), Exported::AsItem | Exported::AsDetail) = (partition, role)
                && self.slots.contains(&key::slot_of(&key))
            {
                if let Some(found) = self.visible(&key, row, view)? {
                    self.returned_bytes += partition.len() + tally.examine(&key, &found.value)?;
                    store.export(&mut self.items, partition, name, found);
                }
                passed = 0;
            } else if passed == ROWS_PASSED {
                self.next = Key::from_bytes(key::partition_prefix(&key)).then(&[0xff]);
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

    fn is_full(&self, view: &View) -> bool {
        self.items.len() >= self.limit
            || self.returned_bytes > view.setup.topology.limits().page_bytes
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
        self.is_stale |= match (&found, newest.found()) {
            (Some(then), Some(now)) => view.setup.store.shows_versions() || then.value != now.value,
            (then, now) => then.is_some() != now.is_some(),
        };
        Ok(found)
    }
}
