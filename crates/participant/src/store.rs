//! What a type of store must say about itself.

use ledgerline_model::{Answer, Query, TxnId, export::Row, timer};
use ledgerline_protocol::Step;

use crate::{Draft, Found, Key, Span, Stop, Value};

/// A type of store: what its operations and reads mean, in terms of keys and values. It knows
/// nothing of locks, logs or replicas.
///
/// No method may loop over stored rows. The shard does that, so that it can stop between any two
/// rows and let other requests have the thread.
pub trait Store: Sync {
    /// Evaluates one leg of one operation.
    fn prepare(&self, step: &Step, txn: TxnId, draft: &mut Draft) -> Result<(), Stop>;

    /// The key that the step will touch first, and whether it will read it. This only guides prefetching.
    fn first_key(&self, step: &Step) -> Option<(Key, bool)>;

    /// Keys, of which one is changed by any commit that changes the query's answer.
    fn span(&self, query: &Query) -> Span;

    /// The rows that answer the query, and the answer if there are none.
    fn select(&self, query: &Query) -> (Selection, Answer);

    /// Puts one of those rows into the answer. `name` is the row's name within its partition.
    fn collect(&self, answer: &mut Answer, name: &[u8], found: Found);

    /// Whether an answer has each row's version, and so differs for good once a row is written.
    fn shows_versions(&self) -> bool;

    /// Notes in a page that there is more after the row of this name.
    fn continue_after(&self, answer: &mut Answer, name: &[u8]);

    /// What a row of this name is to a scan of the whole store.
    fn role_in_export(&self, _name: &[u8]) -> Exported {
        Exported::AsItem
    }

    /// Puts a row into a page of the whole store.
    fn export(&self, items: &mut Vec<Row>, partition: &str, name: &[u8], found: Found);

    /// How the timer stands that has this row at a [timer's key](Key::timer).
    fn timer_in(&self, _row: &Value) -> timer::State {
        unreachable!("only a store with timers is asked for them")
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exported {
    AsItem,
    /// As more of the item before it.
    AsDetail,
    /// And neither is the rest of its partition.
    Not,
}

pub enum Selection {
    Key(Key),
    Page(PageSelection),
}

/// The first `limit` rows that pass the filter, from `start` up to `end`. Or else the last, descending.
pub struct PageSelection {
    pub start: Key,
    /// In the same partition, and not in the page.
    pub end: Key,
    pub is_reversed: bool,
    pub limit: u32,
    pub filter: Option<RowFilter>,
    /// If the rows were [appended](Draft::append), the length of their prefix. They are then in the order
    /// of their timestamps, so those that are too new for a snapshot need not be read.
    pub appended_at: Option<usize>,
}

pub type RowFilter = Box<dyn Fn(&Value) -> bool + Send>;
