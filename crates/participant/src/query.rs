//! Answers one query at one snapshot, a slice at a time.
//!
//! Between two slices the table may take new commits, and be flushed or merged. That cannot change
//! the answer, provided that the caller has waited for every commit up to the snapshot, and checks
//! before each slice that the snapshot has not expired.

use std::ops::ControlFlow;

use ledgerline_model::{Answer, Query, Timestamp};
use ledgerline_protocol::probe;
use ledgerline_protocol::work::{self, Work};

use crate::version::{AsOf, Found, Version};
use crate::view::{self, Tally, View};
use crate::{Key, PageSelection, Selection, Stop, Store, key};

/// The estimated cost of setting up a query, and of a row apart from its bytes.
const QUERY_WORK: Work = 200;
const ROW_WORK: Work = 50;

/// A query's answer at a snapshot, and whether it would be different at a later one.
pub struct Comparison {
    earlier: Reading,
    later: Option<Reading>,
}

impl Comparison {
    pub fn new(store: &dyn Store, query: &Query, snapshot: Timestamp) -> Self {
        Self { earlier: Reading::new(store, query, snapshot), later: None }
    }

    /// The answer at the snapshot.
    pub fn answer(&mut self, view: &mut View, tally: &mut Tally) -> Result<&Answer, Stop> {
        self.earlier.resume(view, tally)?;
        Ok(&self.earlier.answer)
    }

    /// Whether the answer is different at `later`. Call [`answer`](Self::answer) first.
    pub fn has_changed(
        &mut self,
        query: &Query,
        later: Timestamp,
        view: &mut View,
    ) -> Result<bool, Stop> {
        assert!(self.earlier.is_complete);
        if !self.earlier.saw_newer || later <= self.earlier.snapshot {
            return Ok(false);
        }
        let later = self.later.get_or_insert_with(|| Reading::new(view.setup.store, query, later));
        // The client asked for one reading, so the second counts towards no limit.
        later.resume(view, &mut { Tally::UNLIMITED })?;
        Ok(later.answer != self.earlier.answer)
    }

    /// If the newest answer is a page that ended before its partition did, the last key that it
    /// depends on. That is the row which shows that there is more.
    pub fn last_key(&self) -> Option<&Key> {
        self.later.as_ref().unwrap_or(&self.earlier).ended_at.as_ref()
    }

    /// What the rows in the answer count as.
    pub fn returned_bytes(&self) -> usize {
        self.earlier.returned_bytes
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.returned_bytes() + self.later.as_ref().map_or(0, |later| later.returned_bytes)
    }
}

struct Reading {
    snapshot: Timestamp,
    /// A page's `start` moves on as it is read, and its `limit` counts down.
    selection: Selection,
    answer: Answer,
    is_complete: bool,
    /// Some key that it looked at has a version after the snapshot.
    saw_newer: bool,
    /// The search among one key's versions, if it was paused.
    search: Option<(Key, AsOf)>,
    /// The rows examined for a page, and the last of them that the next page need not look at.
    page_bytes: usize,
    cursor: Option<Key>,
    /// The row before which a page ended.
    ended_at: Option<Key>,
    returned_bytes: usize,
}

impl Reading {
    fn new(store: &dyn Store, query: &Query, snapshot: Timestamp) -> Self {
        work::charge(QUERY_WORK);
        let (selection, answer) = store.select(query);
        Self {
            snapshot,
            selection,
            answer,
            is_complete: false,
            saw_newer: false,
            search: None,
            page_bytes: 0,
            cursor: None,
            ended_at: None,
            returned_bytes: 0,
        }
    }

    fn resume(&mut self, view: &mut View, tally: &mut Tally) -> Result<(), Stop> {
        match &self.selection {
            _ if self.is_complete => {}
            Selection::Key(key) => self.get(&key.clone(), view, tally)?,
            Selection::Page(page) => self.scan(&page.start.clone(), view, tally)?,
        }
        self.is_complete = true;
        Ok(())
    }

    fn get(&mut self, key: &Key, view: &mut View, tally: &mut Tally) -> Result<(), Stop> {
        let if_visible =
            |it: Version| (it.latest <= self.snapshot).then(|| it.into_owned().found());
        let found = match view.newest(key, if_visible)? {
            None => None,
            Some(Some(found)) => found,
            Some(None) => self.search_older(key, view)?,
        };
        if let Some(found) = found {
            self.returned_bytes = tally.examine(key, &found.value)?;
            view.setup.store.collect(&mut self.answer, key::split(key).1, found);
        }
        Ok(())
    }

    fn scan(&mut self, start: &Key, view: &mut View, tally: &mut Tally) -> Result<(), Stop> {
        let before = work::spent();
        let mut rows = view.table.seek(start)?;
        // Every slice begins with a seek, and should not be spent on that alone.
        view.extend_slice(work::spent() - before);

        let (partition, mut is_first) = (key::partition_prefix(start), true);
        while let Some((key, row)) = rows.row().filter(|(key, _)| key.starts_with(partition)) {
            work::charge(ROW_WORK);
            let key = Key::from_bytes(key);
            self.page().start = key.clone();
            if !std::mem::take(&mut is_first) {
                view.pause_if_due().inspect_err(|_| probe!("a scan is paused"))?;
            }
            let newest = view::decode(row);
            let found = if newest.latest <= self.snapshot {
                newest.found()
            } else if self.page().is_appended {
                self.saw_newer = true;
                break;
            } else {
                self.search_older(&key, view)?
            };
            if let Some(found) = found
                && self.take_row(&key, found, view, tally)?.is_break()
            {
                if let Some(cursor) = &self.cursor {
                    view.setup.store.continue_after(&mut self.answer, key::split(cursor).1);
                }
                self.ended_at = Some(key);
                break;
            }
            if let Err(fault) = rows.skip(&key) {
                probe!("a scan misses the cache between two rows");
                self.page().start = key.then(&[0]);
                return Err(fault.into());
            }
        }
        Ok(())
    }

    /// Breaks if the page ends before this row. Where a page ends depends on visible rows alone.
    fn take_row(
        &mut self,
        key: &Key,
        found: Found,
        view: &View,
        tally: &mut Tally,
    ) -> Result<ControlFlow<()>, Stop> {
        if self.page_bytes > view.setup.topology.limits().page_bytes {
            probe!("a page ends because of its size");
            return Ok(ControlFlow::Break(()));
        }
        let bytes = tally.examine(key, &found.value)?;
        self.page_bytes += bytes;
        let page = self.page();
        let matches = page.filter.as_ref().is_none_or(|passes| passes(&found.value));
        if page.limit == 0 {
            // A full page looks on for one more match, so that the last page has no cursor.
            return Ok(if matches { ControlFlow::Break(()) } else { ControlFlow::Continue(()) });
        }
        if matches {
            page.limit -= 1;
            self.returned_bytes += bytes;
            view.setup.store.collect(&mut self.answer, key::split(key).1, found);
        }
        self.cursor = Some(key.clone());
        Ok(ControlFlow::Continue(()))
    }

    /// The value of a key whose newest version is after the snapshot.
    fn search_older(&mut self, key: &Key, view: &mut View) -> Result<Option<Found<'static>>, Stop> {
        self.saw_newer = true;
        let paused = self.search.take().filter(|(paused, _)| paused == key);
        let mut as_of = paused.map_or(AsOf::new(self.snapshot), |(_, as_of)| as_of);
        view.as_of(key, &mut as_of).inspect_err(|_| {
            probe!("a search among a key's versions is paused");
            self.search = Some((key.clone(), as_of));
        })
    }

    fn page(&mut self) -> &mut PageSelection {
        let Selection::Page(page) = &mut self.selection else { unreachable!("it is scanning") };
        page
    }
}
