//! What the scans of all types of store have in common.

use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::form::{self, Checked};
use crate::{Json, Limits, Question, StoreKind, Text, ledger};

/// A page of a partition, or of an account's entries. Make a [`Query`](crate::Query) of it with `into()`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan<T = Text, F = Json> {
    pub kind: StoreKind,
    pub partition: T,
    /// Neither bound is in the page.
    pub after: Option<T>,
    pub before: Option<T>,
    /// The page begins at `before` and descends, and its `next` is the next page's `before`.
    pub reverse: bool,
    pub limit: u32,
    /// Only for documents.
    pub filter: Option<F>,
}

impl<T, F> Scan<T, F> {
    pub fn new(kind: StoreKind, partition: T, after: Option<T>, limit: u32) -> Self {
        Self { kind, partition, after, before: None, reverse: false, limit, filter: None }
    }
}

impl Scan<&Text, &Json> {
    pub fn cloned(self) -> Scan {
        let Self { kind, partition, after, before, reverse, limit, filter } = self;
        let (after, before, filter) = (after.cloned(), before.cloned(), filter.cloned());
        Scan { kind, partition: partition.clone(), after, before, reverse, limit, filter }
    }
}

impl Question for Scan {
    fn check(&self, limits: &Limits) -> Checked {
        let is_ledger = self.kind == StoreKind::Ledger;
        form::name(limits, if is_ledger { "account" } else { "partition" }, &self.partition)?;
        form::page(limits, &self.after, self.limit)?;
        form::length("before", self.before.as_deref().map_or(0, str::len), limits.name_bytes)?;
        if is_ledger {
            ledger::check_cursor("after", &self.after)?;
            ledger::check_cursor("before", &self.before)?;
        }
        Ok(())
    }

    fn respelled(&self, limits: &Limits) -> Checked<Option<Self>> {
        let Some(given) = &self.filter else { return Ok(None) };
        let other = form::respell_filter(limits, given)?;
        Ok(other.map(|filter| Self { filter: Some(filter), ..self.clone() }))
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        let Self { kind, partition, after, before, reverse, limit, filter } = self;
        content.add(match kind {
            StoreKind::Kv => "kv.scan, ranged",
            StoreKind::Ledger => "ledger.entries, ranged",
            StoreKind::Documents => "doc.scan, ranged",
        });
        content.add(partition).add(after).add(before).add(&i64::from(*reverse));
        content.add(&i64::from(*limit)).add(filter)
    }
}
