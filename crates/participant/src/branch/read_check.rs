//! Makes an interactive transaction's read again, to see whether it would still answer the same.
//!
//! While undecided attempts hold some of the read's keys, the table may show a state that is in no
//! serial order: one of them may have committed already, and have changed the answer back. So a
//! difference is a conflict only if it remains however they end. Nearly always it does, and the
//! reader of a busy key hears of that at once. Otherwise the branch waits for them.

use ledgerline_model::{Query, Reason, Timestamp};
use ledgerline_protocol::probe;

use crate::branch::changes::Changes;
use crate::locks::{Changer, LockMode, Locks, Obstacle};
use crate::mvcc::view::{Tally, View};
use crate::read::query::Comparison;
use crate::{Key, Setup, Span, Stop};

pub struct Confirmation {
    snapshot: Timestamp,
    span: Span,
    comparison: Comparison,
    /// The first of its keys that someone else held when the comparison began, and the first that
    /// was held or waited for. The keys before those cannot change.
    held: Option<Key>,
    unsettled: Option<Key>,
    /// The holders from this key on have yet to be looked at for `is_snapshot_open`.
    unsearched: Option<Key>,
    /// One of them may commit into the snapshot, so even the answer there is not known yet. That
    /// can only be if the client did not make the read at this snapshot.
    is_snapshot_open: bool,
    /// The answer has gained a row that no undecided attempt can remove.
    has_new_row: bool,
    is_repeat: bool,
}

/// What is known of a read that has not been refused.
pub enum Finding {
    /// It has answered the same all the time since its snapshot, and its keys are checked.
    Untouched,
    /// It answers the same now, and its keys are checked. But some have been written since.
    Rewritten,
    Blocked(Obstacle),
}

impl Confirmation {
    pub fn new(
        setup: &Setup,
        query: &Query,
        snapshot: Timestamp,
        changes: &mut Changes,
        locks: &Locks,
    ) -> Self {
        let span = setup.store.span(query);
        let (held, unsettled) = check(&span, changes, locks);
        Self {
            snapshot,
            span,
            comparison: Comparison::new(setup.store, query, snapshot),
            unsearched: held.clone(),
            held,
            unsettled,
            is_snapshot_open: false,
            has_new_row: false,
            is_repeat: false,
        }
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.comparison.bytes()
    }

    pub fn resume(
        &mut self,
        query: &Query,
        view: &mut View,
        tally: &mut Tally,
        changes: &mut Changes,
        locks: &mut Locks,
    ) -> Result<Finding, Stop> {
        loop {
            if self.compare(query, view, tally, locks)? {
                if !self.is_snapshot_open && self.comparison.has_changed_for_good(view)
                    || self.differs_however_holders_end(locks)
                {
                    return Err(Reason::Conflict.into());
                }
                probe!("an undecided attempt may change a read back");
            } else if !self.depends_on(&self.unsettled) {
                let is_rewritten = self.comparison.saw_newer();
                return Ok(if is_rewritten { Finding::Rewritten } else { Finding::Untouched });
            }
            let mut again = Self::new(view.setup, query, self.snapshot, changes, locks);
            if self.depends_on(&again.unsettled)
                && let Some(key) = again.unsettled.take()
            {
                return Ok(Finding::Blocked(Obstacle { key, mode: LockMode::Confirm }));
            }
            probe!("a read's keys come free while it is being confirmed");
            *self = Self { is_repeat: true, ..again };
        }
    }

    /// Whether the table's newest rows give another answer than the snapshot.
    fn compare(
        &mut self,
        query: &Query,
        view: &mut View,
        tally: &mut Tally,
        locks: &Locks,
    ) -> Result<bool, Stop> {
        while let Some(from) = self.unsearched.take() {
            let (owner, rest) = locks.last_owner_before(self.snapshot, &self.span, Some(&from));
            self.is_snapshot_open = owner.is_some();
            if owner.is_none() && rest.is_some() {
                self.unsearched = rest;
                view.pause_if_due()?;
            }
        }
        let tally = if self.is_repeat { &mut { Tally::UNLIMITED } } else { tally };
        self.comparison.answer(view, tally)?;
        if self.comparison.fills_an_answer() {
            // A leader of release 0.4 would have given the caller a longer page, whose end would go unchecked.
            return Err(Stop::TooLarge);
        }
        let has_changed = self.comparison.has_changed(query, Timestamp::MAX, view);
        // This is judged in the slice that found the row, since its writer may be gone by the next.
        if let Some(key) = self.comparison.take_new_row() {
            self.has_new_row |= !matches!(locks.changer(&key), Some(Changer::Writer(_)));
        }
        has_changed
    }

    fn differs_however_holders_end(&self, locks: &Locks) -> bool {
        match &self.span {
            Span::From(..) if !self.depends_on(&self.held) => true,
            _ if self.is_snapshot_open => false,
            _ if self.has_new_row => true,
            Span::From(..) => false,
            Span::Only(key) => match locks.changer(key) {
                None => true,
                Some(Changer::Writer(_)) => false,
                Some(Changer::Adders(escrow)) => {
                    let (lowest, highest) = escrow.extremes();
                    self.comparison.total().is_some_and(|it| it < lowest || highest < it)
                }
            },
        }
    }

    /// Whether the comparison could come out otherwise if this key, or later ones, changed.
    fn depends_on(&self, key: &Option<Key>) -> bool {
        let Some(key) = key else { return false };
        let [earlier, later] = self.comparison.last_keys();
        let reaches = |last: Option<&Key>| last.is_none_or(|last| key <= last);
        matches!(self.span, Span::Only(_))
            || reaches(later)
            || self.is_snapshot_open && reaches(earlier)
    }
}

/// Keeps others from beginning to change the span. Returns the first of its keys that someone
/// already holds, and the first that someone holds or is waiting for.
fn check(span: &Span, changes: &mut Changes, locks: &Locks) -> (Option<Key>, Option<Key>) {
    let ticket = changes.owner().ticket;
    match span {
        Span::Only(key) if locks.changer(key).is_some() => (Some(key.clone()), Some(key.clone())),
        Span::Only(key) if locks.queues.is_reserved(key, ticket) => (None, Some(key.clone())),
        Span::Only(key) => {
            changes.check(key);
            (None, None)
        }
        Span::From(start, end) => {
            let held = locks.changers_from(start, end.as_deref()).next().map(|(key, _)| key);
            let wanted = locks.queues.first_reserved(start, end.as_deref(), ticket);
            changes.check_from(start.clone(), end.clone());
            (held.cloned(), held.into_iter().chain(wanted).min().cloned())
        }
    }
}
