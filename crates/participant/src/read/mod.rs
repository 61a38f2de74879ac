//! One shard's part of a snapshot read, a slice at a time. It takes no locks and holds up no writer.
//!
//! A read brings a timestamp, `now`, that was issued after it began, and its snapshot is no later.
//! Once it has arrived, the shard votes only for commits above `now`. So every commit up to `now` had
//! been voted for before that: the read waits for the decisions on those intents, and then the versions
//! are all there. This leader may have been deposed, but unless the read brings a later fence, whatever
//! a successor votes for will commit above `now`.

pub mod pages;
pub mod query;
mod store_scan;

use std::{collections::BTreeMap, ops::Range};

use ledgerline_model::{Answer, Limits, Query, StoreKind, Timestamp};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{ReadFailure, Readings, codec, probe};
use ledgerline_storage::{Fault, Miss};

use crate::locks::{LOCKS_AT_A_TIME, Locks, Ticket};
use crate::mvcc::view::{Tally, View};
use crate::read::pages::{Page, RecentPages};
use crate::read::query::Comparison;
use crate::read::store_scan::StorePage;
use crate::{Key, Selection, Span, Stop};

/// A read that misses the cache looks so far ahead. Guessed: so many misses take about a slice.
const QUERIES_AHEAD: usize = 16;
/// The estimated cost of finding a span in the lock table.
const SPAN_WORK: Work = 100;

pub struct SnapshotRead {
    queries: Vec<Query>,
    snapshot: Timestamp,
    /// Commits up to here must be in, to tell whether the snapshot is stale.
    now: Timestamp,
    /// How many queries are *settled*: no intent that could commit by `now` holds their keys any more.
    /// Intents that are voted for later cannot commit by then, so a query stays settled.
    settled: usize,
    /// If the next query is a scan, its keys before this one are settled too.
    settled_until: Option<Key>,
    /// Its scans are tried without waiting, since their pages may end before the keys that are held.
    is_impatient: bool,
    /// For each that counts as settled only so, by its index, the first unsettled key in its direction.
    barriers: BTreeMap<usize, Key>,
    answered: usize,
    answering: Option<Comparison>,
    exporting: Option<Box<StorePage>>,
    /// The shard's.
    slots: Range<u16>,
    /// The queries before this one have been found to begin with rows that are cached.
    looked_ahead: usize,
    answers: Vec<u8>,
    is_stale: bool,
    tally: Tally,
    /// A page that is read again counts only once.
    tally_before_page: Tally,
    returned_bytes: usize,
    /// The entries that past balances have examined. They have a limit of their own, at which they do not fail.
    past_entries: Tally,
}

pub enum Progress {
    Done(Result<Readings, ReadFailure>),
    Paused,
    /// It can go on once the branch with this ticket has released its keys.
    WaitsFor(Ticket),
    /// It can go on once this has been read from the disk.
    Missed(Miss),
}

impl SnapshotRead {
    pub fn new(
        queries: Vec<Query>,
        snapshot: Timestamp,
        now: Timestamp,
        slots: Range<u16>,
        limits: &Limits,
    ) -> Self {
        Self {
            queries,
            snapshot,
            now,
            settled: 0,
            settled_until: None,
            is_impatient: false,
            barriers: BTreeMap::new(),
            answered: 0,
            answering: None,
            exporting: None,
            slots,
            looked_ahead: 0,
            answers: Vec::new(),
            is_stale: false,
            tally: Tally::up_to(limits.examined_bytes),
            tally_before_page: Tally::UNLIMITED,
            returned_bytes: 0,
            past_entries: Tally::UNLIMITED,
        }
    }

    /// Does one slice. Snapshots before `horizon` cannot be read.
    pub fn resume(
        &mut self,
        horizon: Timestamp,
        mut view: View,
        locks: &Locks,
        pages: &mut RecentPages,
    ) -> Result<Progress, Fault> {
        if self.snapshot < horizon {
            probe!("a snapshot has expired");
            return Ok(Progress::Done(Err(ReadFailure::SnapshotExpired)));
        }
        let progress = self.find_blocker(&view, locks).and_then(|blocker| match blocker {
            Some(ticket) => Ok(Progress::WaitsFor(ticket)),
            None => self.answer(&mut view, locks, pages),
        });
        match progress {
            Ok(progress) => Ok(progress),
            Err(Stop::Paused) => Ok(Progress::Paused),
            Err(Stop::Missed(miss)) => self.look_ahead(miss, &view).map(Progress::Missed),
            Err(Stop::TooLarge) => Ok(Progress::Done(Err(ReadFailure::ExaminesTooMuch))),
            Err(Stop::Fault(fault)) => Err(fault),
            Err(Stop::Refused(_) | Stop::Blocked) => unreachable!("only operations stop so"),
        }
    }

    /// Whether its snapshot is meant to be the present, and is of an earlier term than this commit. As a rule the
    /// catalog has just had an election. But it may be on old disks, so the gateway must choose another snapshot.
    pub fn is_outdated_by(&self, commit: Timestamp) -> bool {
        self.snapshot == self.now && self.now.term() < commit.term()
    }

    /// For a read that has waited long. Most waits are shorter than a page that is read in vain.
    /// Returns whether it has something to try.
    pub fn lose_patience(&mut self) -> bool {
        let is_paged =
            |it: &Query| it.as_scan().is_some() || matches!(it, Query::Timers(_) | Query::Store(_));
        self.is_impatient = self.queries.get(self.settled).is_some_and(is_paged);
        self.is_impatient
    }

    /// The partition of the query that it has got to.
    pub fn partition(&self) -> &str {
        self.queries.get(self.answered).map_or("", Query::partition)
    }

    /// About how much memory it holds, apart from the text of its queries.
    pub fn bytes(&self) -> usize {
        let answering = self.answering.as_ref().map_or(0, Comparison::bytes);
        let exporting = self.exporting.as_ref().map_or(0, |it| it.bytes());
        size_of_val(&self.queries[..]) + self.answers.len() + answering + exporting
    }

    /// One query has missed the cache, so the next ones probably will. This finds what they need, so
    /// that it is all read at once. One that misses is looked up again the next time, because what
    /// it has missed may be only the index to its block.
    fn look_ahead(&mut self, mut miss: Miss, view: &View) -> Result<Miss, Fault> {
        self.looked_ahead = self.looked_ahead.max(self.answered + 1);
        let end = self.queries.len().min(self.answered + 1 + QUERIES_AHEAD);
        for next in self.looked_ahead..end {
            if self.queries[next].as_store_scan().is_some() {
                break;
            }
            let found = miss.absorb(match view.setup.store.select(&self.queries[next]).0 {
                Selection::Key(key) => view.newest(&key, |_| ()).map(drop),
                Selection::Page(page) => view.table.seek(&page.start).map(drop),
            })?;
            self.looked_ahead += usize::from(found.is_some() && next == self.looked_ahead);
        }
        Ok(miss)
    }

    /// A branch that holds one of the read's keys, and may have committed by the time of the read.
    fn find_blocker(&mut self, view: &View, locks: &Locks) -> Result<Option<Ticket>, Stop> {
        while let Some(query) = self.queries.get(self.settled) {
            work::charge(SPAN_WORK);
            let from = self.settled_until.as_ref();
            let (blocker, rest) = match query {
                // Its page finds out what it needs. Waiting first only spares reading that in vain.
                query if query.as_store_scan().is_some() => {
                    let page = StorePage::new(query, self.snapshot, &self.slots);
                    let held = page.held_keys(self.snapshot, locks, view).map(|(_, owner)| owner);
                    (held.max().filter(|_| !self.is_impatient), None)
                }
                query => match view.setup.store.span(query) {
                    Span::From(start, end) if self.is_impatient => {
                        (None, self.find_barrier(&start, end.as_deref(), locks))
                    }
                    span => locks.last_owner_before(self.now, &span, from),
                },
            };
            if let Some(owner) = blocker {
                return Ok(Some(owner.ticket));
            }
            self.settled += usize::from(rest.is_none());
            self.settled_until = rest;
            view.pause_if_due()?;
        }
        Ok(None)
    }

    /// Looks at some of the next scan's locks, and returns the key at which to go on.
    fn find_barrier(&mut self, start: &Key, end: Option<&[u8]>, locks: &Locks) -> Option<Key> {
        let is_reversed = self.queries[self.settled].as_scan().is_some_and(|it| it.reverse);
        let from = self.settled_until.as_ref().unwrap_or(start);
        let mut all = locks.changers_from(from, end);
        let some = all.by_ref().take(LOCKS_AT_A_TIME);
        let mut held = some.filter(|(_, it)| it.last_owner_before(self.now).is_some());
        if let Some((key, _)) = if is_reversed { held.last() } else { held.next() } {
            self.barriers.insert(self.settled, key.clone());
            if !is_reversed {
                return None;
            }
        }
        all.next().map(|(key, _)| key.clone())
    }

    fn answer(
        &mut self,
        view: &mut View,
        locks: &Locks,
        pages: &mut RecentPages,
    ) -> Result<Progress, Stop> {
        while let Some(query) = self.queries.get(self.answered) {
            if query.as_store_scan().is_some() {
                let begin = || {
                    let page = StorePage::new(query, self.snapshot, &self.slots);
                    Box::new(page.watching(self.now, locks, view))
                };
                if self.exporting.is_none() {
                    self.tally_before_page = self.tally;
                }
                let page = self.exporting.get_or_insert_with(begin);
                let answer = page.answer(view, &mut self.tally);
                let has_ended = matches!(answer, Ok(_) | Err(Stop::TooLarge));
                if let Some(key) = page.unsettled(self.is_stale).filter(|_| has_ended) {
                    let owner = locks.changer(key).and_then(|it| it.last_owner_before(self.now));
                    (self.exporting, self.tally) = (None, self.tally_before_page);
                    return Ok(owner.map_or(Progress::Paused, |it| Progress::WaitsFor(it.ticket)));
                }
                codec::encode_into(&answer?, &mut self.answers);
                self.is_stale |= page.is_stale;
                self.returned_bytes += page.returned_bytes;
                if self.returned_bytes > view.setup.topology.limits().answer_bytes {
                    return Ok(Progress::Done(Err(ReadFailure::AnswerTooLarge)));
                }
                (self.exporting, self.answered) = (None, self.answered + 1);
                continue;
            }
            match query {
                Query::PastBalance(_) => self.answer_past_balance(view)?,
                _ => self.returned_bytes += self.answer_next(view, pages)?,
            }
            if self.returned_bytes > view.setup.topology.limits().answer_bytes {
                return Ok(Progress::Done(Err(ReadFailure::AnswerTooLarge)));
            }
            self.answered += 1;
            if self.answered < self.queries.len() {
                view.pause_if_due()?;
            }
        }
        let answers = std::mem::take(&mut self.answers).into();
        let is_of_entries = |it: &Query| it.kind() == StoreKind::Ledger && it.as_scan().is_some();
        let has_entries = self.queries.iter().any(is_of_entries);
        Ok(Progress::Done(Ok(Readings { answers, stale: self.is_stale, has_entries })))
    }

    /// Drops a page that may depend on an unsettled key.
    fn wait_after_all(&mut self) -> Stop {
        (self.answering, self.tally) = (None, self.tally_before_page);
        (self.settled, self.settled_until, self.is_impatient) = (self.answered, None, false);
        self.barriers.clear();
        Stop::Paused
    }

    /// Reads the balance and then page after page of entries, by having the query resume itself.
    fn answer_past_balance(&mut self, view: &mut View) -> Result<(), Stop> {
        let answer = loop {
            let query = &self.queries[self.answered];
            let Query::PastBalance(past) = query else { unreachable!("it is a past balance") };
            let topology = &view.setup.topology;
            if let Some(mut progress) = past.resume
                && self.answering.is_none()
                && self.past_entries.examined_bytes() >= topology.limits().examined_bytes
            {
                probe!("a past balance must be resumed");
                progress.mark = past.mark(&topology.cluster_name(), &progress);
                break Answer::Resume(progress);
            }
            let begin = || Comparison::new(view.setup.store, query, self.snapshot);
            let comparison = self.answering.get_or_insert_with(begin);
            let &Answer::Resume(progress) = comparison.answer(view, &mut self.past_entries)? else {
                unreachable!("a ledger tells how far it has come")
            };
            // Only the opening of the account can change the answer.
            if past.resume.is_none() && comparison.total().is_none() {
                self.is_stale |= comparison.has_changed(query, self.now, view)?;
                break Answer::Balance(None);
            }
            if progress.from.is_none() {
                break Answer::Balance(Some(progress.balance));
            }
            self.answering = None;
            if let Query::PastBalance(past) = &mut self.queries[self.answered] {
                past.resume = Some(progress);
            }
            view.pause_if_due()?;
        };
        self.answering = None;
        codec::encode_into(&answer, &mut self.answers);
        Ok(())
    }

    /// Encodes the answer to a query of one partition, and returns what its rows count as.
    fn answer_next(&mut self, view: &mut View, pages: &mut RecentPages) -> Result<usize, Stop> {
        let (query, snapshot) = (&self.queries[self.answered], self.snapshot);
        let is_first_slice = self.answering.is_none();
        let barrier = self.barriers.get(&self.answered);
        if is_first_slice {
            self.tally_before_page = self.tally;
        }
        if is_first_slice
            && barrier.is_none()
            && let Some(page) = pages.find(query, snapshot)
        {
            probe!("a scan is answered with a recent page");
            self.tally.add(page.examined_bytes)?;
            self.answers.extend_from_slice(&page.answer);
            return Ok(page.returned_bytes);
        }
        let (start, examined_before) = (self.answers.len(), self.tally.examined_bytes());
        let begin = || Comparison::new(view.setup.store, query, snapshot);
        let comparison = self.answering.get_or_insert_with(begin);
        match comparison.answer(view, &mut self.tally) {
            Err(Stop::TooLarge) if barrier.is_some() => return Err(self.wait_after_all()),
            result => result?,
        };
        let is_stale = self.is_stale || comparison.has_changed(query, self.now, view)?;
        if barrier.is_some_and(|key| !comparison.stops_short_of(key)) {
            return Err(self.wait_after_all());
        }
        self.is_stale = is_stale;
        codec::encode_into(comparison.answer(view, &mut self.tally)?, &mut self.answers);

        let returned_bytes = comparison.returned_bytes();
        // Between two slices, a commit may have replaced a row that the scan had passed.
        if is_first_slice && !comparison.saw_newer() && query.as_scan().is_some() {
            let examined_bytes = self.tally.examined_bytes() - examined_before;
            let (query, answer) = (query.clone(), self.answers[start..].into());
            let page = Page { query, snapshot, answer, examined_bytes, returned_bytes };
            pages.keep(page, view.setup.tuning.recent_pages_bytes);
        }
        self.answering = None;
        Ok(returned_bytes)
    }
}
