//! Answers one query at one snapshot, a slice at a time.
//!
//! Between two slices the table may take new commits, and be flushed or merged. That cannot change
//! the answer, provided that the caller has waited for every commit up to the snapshot, and checks
//! before each slice that the snapshot has not expired.

use std::ops::ControlFlow;

use ledgerline_model::{Answer, Query, Timestamp, timer};
use ledgerline_protocol::probe;
use ledgerline_protocol::work::{self, Allowance, Work};
use ledgerline_storage::Fault;
use ledgerline_storage::table::{Bookmark, Cursor};

use crate::mvcc::key;
use crate::mvcc::version::{AsOf, Found, Version, total_of};
use crate::mvcc::view::{self, Tally, View};
use crate::{Key, PageSelection, Selection, Stop, Store};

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
        let (store, new_after) = (view.setup.store, self.earlier.snapshot);
        let begin = || Reading { new_after, ..Reading::new(store, query, later) };
        let later = self.later.get_or_insert_with(begin);
        // The client asked for one reading, so the second counts towards no limit.
        later.resume(view, &mut { Tally::UNLIMITED })?;
        Ok(later.answer != self.earlier.answer)
    }

    /// Whether any key that the answer at the snapshot depends on has been written since.
    pub fn saw_newer(&self) -> bool {
        self.earlier.saw_newer
    }

    /// Given that the answer has changed, whether no commit could ever change it back. A version
    /// does not return, and an appended row does not go.
    pub fn has_changed_for_good(&self, view: &View) -> bool {
        matches!(
            self.earlier.selection,
            Selection::Page(PageSelection { appended_at: Some(_), .. })
        ) || self.earlier.has_replaced_row && view.setup.store.shows_versions()
    }

    /// A row that the later answer has gained since the last call, if there is one that keeps the
    /// answers apart for as long as it exists.
    pub fn take_new_row(&mut self) -> Option<Key> {
        let Reading { selection, total, cursor, ended_at, .. } = &self.earlier;
        self.later.as_mut()?.new_row.take().filter(|key| match selection {
            Selection::Key(_) => total.is_none(),
            Selection::Page(PageSelection { is_reversed: true, .. }) => {
                ended_at.is_none() || cursor.as_ref().is_some_and(|it| key >= it)
            }
            Selection::Page(_) => ended_at.is_none() || Some(key) <= cursor.as_ref(),
        })
    }

    /// If the query is for one key, which existed at the snapshot, its total there.
    pub fn total(&self) -> Option<i128> {
        self.earlier.total
    }

    /// For the earlier answer and the newest, if it is a page that ended before its partition did,
    /// the last key that it depends on. That is the row which shows that there is more.
    /// A page in reverse depends on the keys above that row, so it has none.
    pub fn last_keys(&self) -> [Option<&Key>; 2] {
        [&self.earlier, self.later.as_ref().unwrap_or(&self.earlier)]
            .map(|it| it.ended_at.as_ref().filter(|_| !it.is_reversed()))
    }

    /// Whether both answers are pages that end before they come to this key.
    pub fn stops_short_of(&self, key: &Key) -> bool {
        std::iter::once(&self.earlier).chain(&self.later).all(|it| {
            it.ended_at
                .as_ref()
                .is_some_and(|end| if it.is_reversed() { key < end } else { end < key })
        })
    }

    /// What the rows in the answer count as.
    pub fn returned_bytes(&self) -> usize {
        self.earlier.returned_bytes
    }

    /// Whether it is a page that has ended for that reason.
    pub fn fills_an_answer(&self) -> bool {
        self.earlier.fills_an_answer
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        let readings = std::iter::once(&self.earlier).chain(&self.later);
        readings.map(|it| it.returned_bytes + it.bookmark.bytes()).sum()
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
    /// So has one of the rows in its answer.
    has_replaced_row: bool,
    /// The first row in its answer whose version is after that timestamp, until it is taken.
    new_after: Timestamp,
    new_row: Option<Key>,
    /// That of the one key that it selects, if that exists.
    total: Option<i128>,
    /// The search among one key's versions, if it was paused.
    search: Option<(Key, AsOf)>,
    bookmark: Bookmark,
    /// The rows examined for a page, and the last of them that the next page need not look at.
    page_bytes: usize,
    cursor: Option<Key>,
    /// The row before which a page ended.
    ended_at: Option<Key>,
    returned_bytes: usize,
    fills_an_answer: bool,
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
            has_replaced_row: false,
            new_after: snapshot,
            new_row: None,
            total: None,
            search: None,
            bookmark: Bookmark::default(),
            page_bytes: 0,
            cursor: None,
            ended_at: None,
            returned_bytes: 0,
            fills_an_answer: false,
        }
    }

    fn resume(&mut self, view: &mut View, tally: &mut Tally) -> Result<(), Stop> {
        match &self.selection {
            _ if self.is_complete => {}
            Selection::Key(key) => self.get(&key.clone(), view, tally)?,
            Selection::Page(_) if self.is_reversed() => self.scan_back(view, tally)?,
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
            (self.total, self.has_replaced_row) =
                (Some(total_of(Some(&found.value))), self.saw_newer);
            self.collect(key, found, view);
        }
        Ok(())
    }

    fn collect(&mut self, key: &Key, found: Found, view: &View) {
        if found.version > self.new_after && self.new_row.is_none() {
            self.new_row = Some(key.clone());
        }
        match &mut self.answer {
            Answer::Timers(page) => page.items.push(timer_item(view.setup.store, key, &found)),
            answer => view.setup.store.collect(answer, key::split(key).1, found),
        }
    }

    fn scan(&mut self, start: &Key, view: &mut View, tally: &mut Tally) -> Result<(), Stop> {
        let (before, is_slow) = (work::spent(), !self.bookmark.is_empty());
        let allowance = Allowance::of(view.setup.tuning.turn_work);
        let rows = view.table.seek_within(start, &mut self.bookmark, allowance)?;
        let mut rows = rows.ok_or(Stop::Paused)?;
        // Every slice begins with a seek, and should not be spent on that alone.
        view.extend_slice(work::spent() - before);

        let mut is_at_start = true;
        let result = self.walk(&mut rows, &mut is_at_start, view, tally);
        // Only a seek that took several slices is worth the memory.
        if is_slow && is_at_start && matches!(result, Err(Stop::Paused)) {
            self.bookmark = rows.into_bookmark(&self.page().start);
        }
        result
    }

    /// If it is paused, `is_at_start` says whether the cursor is at the page's new start.
    fn walk(
        &mut self,
        rows: &mut Cursor,
        is_at_start: &mut bool,
        view: &mut View,
        tally: &mut Tally,
    ) -> Result<(), Stop> {
        let (end, mut is_first) = (self.page().end.clone(), true);
        while let Some((key, row)) = rows.row().filter(|(key, _)| **key < *end) {
            work::charge(ROW_WORK);
            let key = Key::from_bytes(key);
            (self.page().start, *is_at_start) = (key.clone(), true);
            if !std::mem::take(&mut is_first) {
                view.pause_if_due().inspect_err(|_| probe!("a scan is paused"))?;
            }
            let newest = view::decode(row);
            let is_replaced = newest.latest > self.snapshot;
            let mut passed = Ok(false);
            let found = if !is_replaced {
                newest.found()
            } else if self.page().appended_at.is_some() {
                self.saw_newer = true;
                break;
            } else if newest.is_counter_in_use() {
                self.search_older(&key, view)?
            } else {
                (passed, *is_at_start) = (pass_later_versions(rows, &key, self.snapshot), false);
                self.saw_newer = true;
                if matches!(passed, Ok(true)) { None } else { self.search_older(&key, view)? }
            };
            if let Some(found) = found
                && self.take_row(&key, found, is_replaced, view, tally)?.is_break()
            {
                self.end_before(key, view);
                break;
            }
            if let Err(fault) = passed.and_then(|_| rows.skip(&key)) {
                probe!("a scan misses the cache between two rows");
                self.page().start = key.then(&[0]);
                return Err(fault.into());
            }
        }
        Ok(())
    }

    /// The table reads only forwards. So this steps back by a few rows, reads up to where it was, and
    /// takes those from the last to the first. None is kept over a pause, in which it could be replaced.
    fn scan_back(&mut self, view: &mut View, tally: &mut Tally) -> Result<(), Stop> {
        self.pass_newer_appends(view)?;
        let (snapshot, mut is_first) = (self.snapshot, true);
        while let PageSelection { start, end, .. } = self.page()
            && start < end
        {
            let before = work::spent();
            let from = Key::from_bytes(&view.table.step_back(start, end)?);
            let (mut rows, mut found) = (view.table.seek(&from)?, Vec::new());
            while let Some((key, row)) = rows.row().filter(|(key, _)| **key < **end) {
                work::charge(ROW_WORK + view::BYTE_WORK * row.len() as Work);
                let (key, newest) = (Key::from_bytes(key), view::decode(row).into_owned());
                let is_later =
                    newest.latest > snapshot && pass_later_versions(&mut rows, &key, snapshot)?;
                rows.skip(&key)?;
                found.push((key, newest, is_later));
            }
            view.extend_slice(work::spent() - before);
            for (key, newest, is_later) in found.into_iter().rev() {
                if !std::mem::take(&mut is_first) {
                    view.pause_if_due().inspect_err(|_| probe!("a scan in reverse is paused"))?;
                }
                let is_replaced = newest.latest > self.snapshot;
                self.saw_newer |= is_later;
                let found = match is_replaced {
                    true if is_later => None,
                    true => self.search_older(&key, view)?,
                    false => newest.found(),
                };
                if let Some(found) = found
                    && self.take_row(&key, found, is_replaced, view, tally)?.is_break()
                {
                    self.end_before(key, view);
                    return Ok(());
                }
                self.page().end = key;
            }
            self.page().end = from;
        }
        Ok(())
    }

    /// A busy account can have millions of entries since the snapshot.
    fn pass_newer_appends(&mut self, view: &View) -> Result<(), Stop> {
        let after = self.snapshot.0.saturating_add(1);
        if let PageSelection { start, end, appended_at: Some(prefix), .. } = self.page() {
            let newer =
                Key::from_bytes(&start[..*prefix]).then(&after.to_be_bytes()).max(start.clone());
            if newer < *end {
                let has_any = view.table.seek(&newer)?.row().is_some_and(|(key, _)| *key < **end);
                *end = newer;
                self.saw_newer |= has_any;
            }
        }
        Ok(())
    }

    fn end_before(&mut self, key: Key, view: &View) {
        if let Some(cursor) = &self.cursor {
            view.setup.store.continue_after(&mut self.answer, key::split(cursor).1);
        }
        self.ended_at = Some(key);
    }

    fn is_reversed(&self) -> bool {
        matches!(self.selection, Selection::Page(PageSelection { is_reversed: true, .. }))
    }

    /// Breaks if the page ends before this row. Where a page ends depends on visible rows alone.
    fn take_row(
        &mut self,
        key: &Key,
        found: Found,
        is_replaced: bool,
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
            // Each timer repeats its partition's name, so a page of those can fill an answer.
            let repeated = key::timer_at(key).map_or(0, |(partition, _)| partition.len());
            let returned_bytes = self.returned_bytes + bytes + repeated;
            self.fills_an_answer = repeated > 0
                && self.returned_bytes > 0
                && returned_bytes > view.setup.topology.limits().answer_bytes;
            if self.fills_an_answer {
                return Ok(ControlFlow::Break(()));
            }
            work::charge(view::BYTE_WORK * repeated as Work);
            self.page().limit -= 1;
            self.returned_bytes = returned_bytes;
            self.has_replaced_row |= is_replaced;
            self.collect(key, found, view);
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

pub fn timer_item(store: &dyn Store, key: &Key, found: &Found) -> timer::Item {
    let (partition, name) = key::timer_at(key).expect("only timers' rows are selected");
    let (state, version) = (store.timer_in(&found.value), found.version);
    timer::Item { partition: partition.into(), key: name.into(), state, version }
}

/// Returns whether the key has no others. A pin may have millions of such keys, and this spares a search for each.
fn pass_later_versions(rows: &mut Cursor, key: &Key, snapshot: Timestamp) -> Result<bool, Fault> {
    rows.skip_values(key, |row| AsOf::new(snapshot).can_skip(&view::decode(row)))?;
    Ok(rows.row().is_none_or(|(next, _)| *next != **key))
}
