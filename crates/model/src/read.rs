//! Snapshot reads: any number of questions to any stores, all answered as of one instant.

use serde::{Deserialize, Serialize};

use crate::content::{Content, Field};
use crate::export::{Row, StoreScan};
use crate::form::Checked;
use crate::past_balance::{PastBalance, Progress};
use crate::{Json, Limits, Question, Scan, StoreKind, Text, Timestamp, doc, kv, ledger, timer};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    /// Without one, the snapshot includes every commit acknowledged before the request.
    pub snapshot: Option<Timestamp>,
    pub reads: Vec<Read>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub store: Text,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Kv(kv::Query),
    Ledger(ledger::Query),
    Doc(doc::Query),
    Timer(timer::Get),
    /// A scan with `before` or `reverse`.
    Range(Box<Scan>),
    Store(Box<StoreScan>),
    PastBalance(Box<PastBalance>),
    Timers(Box<timer::Scan>),
}

impl Query {
    /// A scan of a whole store suits every type, whatever this says.
    pub fn kind(&self) -> StoreKind {
        match self {
            Self::Kv(_) | Self::Timer(_) | Self::Timers(_) | Self::Store(_) => StoreKind::Kv,
            Self::Range(scan) => scan.kind,
            Self::Ledger(_) | Self::PastBalance(_) => StoreKind::Ledger,
            Self::Doc(_) => StoreKind::Documents,
        }
    }

    /// The empty one stands for the whole store.
    /// Only if it asks for a single one.
    pub fn key(&self) -> Option<&Text> {
        match self {
            Self::Kv(kv::Query::Get { key, .. })
            | Self::Doc(doc::Query::Get { key, .. })
            | Self::Timer(timer::Get { key, .. }) => Some(key),
            _ => None,
        }
    }

    pub fn partition(&self) -> &str {
        match self {
            Self::Kv(kv::Query::Get { partition, .. } | kv::Query::Scan { partition, .. })
            | Self::Doc(doc::Query::Get { partition, .. } | doc::Query::Scan { partition, .. }) => {
                partition
            }
            Self::Ledger(
                ledger::Query::Balance { account } | ledger::Query::Entries { account, .. },
            ) => account,
            Self::Timer(get) => &get.partition,
            Self::Range(scan) => &scan.partition,
            Self::Store(_) => "",
            Self::PastBalance(it) => &it.account,
            Self::Timers(scan) => scan.partition.as_deref().unwrap_or(""),
        }
    }

    /// `None` if it is about one partition.
    pub fn as_store_scan(&self) -> Option<StoreScan> {
        match self {
            Self::Store(scan) => Some(StoreScan::clone(scan)),
            Self::Timers(scan) => scan.of_store(),
            _ => None,
        }
    }

    /// `None` if it is not answered with a page of one partition's keys, documents or entries.
    pub fn as_scan(&self) -> Option<Scan<&Text, &Json>> {
        let (partition, after, limit, filter) = match self {
            Self::Kv(kv::Query::Get { .. })
            | Self::Doc(doc::Query::Get { .. })
            | Self::Ledger(ledger::Query::Balance { .. })
            | Self::Timer(_)
            | Self::Timers(_)
            | Self::PastBalance(_)
            | Self::Store(_) => return None,
            Self::Kv(kv::Query::Scan { partition, after, limit })
            | Self::Ledger(ledger::Query::Entries { account: partition, after, limit }) => {
                (partition, after, limit, &None)
            }
            Self::Doc(doc::Query::Scan { partition, after, limit, filter }) => {
                (partition, after, limit, filter)
            }
            Self::Range(it) => {
                let (before, reverse, filter) =
                    (it.before.as_ref(), it.reverse, it.filter.as_ref());
                let onwards = Scan::new(it.kind, &it.partition, it.after.as_ref(), it.limit);
                return Some(Scan { before, reverse, filter, ..onwards });
            }
        };
        Some(Scan {
            filter: filter.as_ref(),
            ..Scan::new(self.kind(), partition, after.as_ref(), *limit)
        })
    }

    /// The commit from which a page of a ledger's entries goes on. A bare timestamp in `before` may be a mere bound.
    pub fn entries_cursor(&self) -> Option<Timestamp> {
        let scan = self.as_scan().filter(|it| it.kind == StoreKind::Ledger)?;
        let cursors = scan.after.into_iter().chain(scan.before.filter(|it| it.len() > 16));
        cursors.filter_map(|it| it.get(..16)?.parse().ok()).max()
    }
}

/// Evaluates the expression with whichever [`Question`] the query holds.
macro_rules! with_question {
    ($query:expr, $it:ident => $result:expr) => {
        match $query {
            Query::Kv($it) => $result,
            Query::Ledger($it) => $result,
            Query::Doc($it) => $result,
            Query::Timer($it) => $result,
            Query::Range($it) => $result,
            Query::Store($it) => $result,
            Query::PastBalance($it) => $result,
            Query::Timers($it) => $result,
        }
    };
}

impl Question for Query {
    fn check(&self, limits: &Limits) -> Checked {
        with_question!(self, it => it.check(limits))
    }

    fn respelled(&self, limits: &Limits) -> Checked<Option<Self>> {
        Ok(match self {
            Self::Kv(it) => it.respelled(limits)?.map(Self::Kv),
            Self::Ledger(it) => it.respelled(limits)?.map(Self::Ledger),
            Self::Doc(it) => it.respelled(limits)?.map(Self::Doc),
            Self::Timer(it) => it.respelled(limits)?.map(Self::Timer),
            Self::Range(it) => it.respelled(limits)?.map(Self::from),
            Self::Store(it) => it.respelled(limits)?.map(|scan| Self::Store(scan.into())),
            Self::PastBalance(_) | Self::Timers(_) => None,
        })
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        with_question!(self, it => it.describe(content))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResponse {
    pub snapshot: Timestamp,
    /// One for each read, in order.
    pub results: Vec<Answer>,
    /// The request named a snapshot, and one of its reads would already answer differently:
    /// a transaction based on it is doomed.
    pub stale: bool,
    /// About reads that found nothing, and may have asked the wrong thing. Only the API adds them, so no node sends any.
    #[serde(skip)]
    pub warnings: Vec<String>,
}

impl ReadResponse {
    pub fn new(snapshot: Timestamp, results: Vec<Answer>, stale: bool) -> Self {
        Self { snapshot, results, stale, warnings: Vec::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Value(Option<Versioned<kv::Value>>),
    Values(Page<kv::Item>),
    Document(Option<Versioned<Json>>),
    Documents(Page<doc::Item>),
    /// `None` for an account that was never opened.
    Balance(Option<i64>),
    Entries(Page<ledger::Entry>),
    Timer(Option<Versioned<timer::State>>),
    Rows(Page<Row>),
    /// A past balance has more entries to go through. Ask again with this as its `resume`.
    Resume(Progress),
    Timers(Page<timer::Item>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned<T> {
    pub value: T,
    /// The commit that last changed it.
    pub version: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// Pass it as `after` to go on, or in reverse as `before`. A short page may still have one; the last page has none.
    pub next: Option<Text>,
}

impl Field for Read {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        self.query.describe(content.add(&self.store))
    }
}

/// A scan that format 11 could express keeps that form, and so its digest.
impl From<Scan> for Query {
    fn from(scan: Scan) -> Self {
        let Scan { kind, partition, after, before: None, reverse: false, limit, filter } = scan
        else {
            return Self::Range(Box::new(scan));
        };
        match kind {
            StoreKind::Kv => Self::Kv(kv::Query::Scan { partition, after, limit }),
            StoreKind::Documents => Self::Doc(doc::Query::Scan { partition, after, limit, filter }),
            StoreKind::Ledger => {
                Self::Ledger(ledger::Query::Entries { account: partition, after, limit })
            }
        }
    }
}
