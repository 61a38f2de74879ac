//! The store types. Each says what its operations and reads mean, and owns its record format.
//!
//! Locks, logs, votes and undo are the transaction manager's business, and the same for all.

mod documents;
mod kv;
mod ledger;

use ledgerline_model::{Condition, Page, Reason, StoreKind, Text};
use ledgerline_participant::{
    Current, Draft, Key, PageSelection, RowFilter, Selection, Stop, Store, Value,
};

pub fn store_of(kind: StoreKind) -> &'static dyn Store {
    match kind {
        StoreKind::Kv => &kv::Kv,
        StoreKind::Ledger => &ledger::Ledger,
        StoreKind::Documents => &documents::Documents,
    }
}

/// Planning checks each operation and read against its store's type.
const ROUTED: &str = "a shard is sent only its own type's operations";
const OWN_ANSWER: &str = "a store is given the answer that its own selection began with";

fn require<V>(
    condition: &Option<Condition<V>>,
    key: &Key,
    draft: &mut Draft,
    equal: impl FnOnce(Value, &V) -> bool,
) -> Result<(), Stop> {
    let Some(condition) = condition else { return Ok(()) };
    let holds = match (condition, draft.get(key)?) {
        (condition, None) => matches!(condition, Condition::Absent),
        (Condition::Absent, Some(_)) => false,
        (Condition::Present, Some(_)) => true,
        (Condition::Equals(wanted), Some(Current { value, .. })) => equal(value, wanted),
        (Condition::Version(wanted), Some(Current { version, .. })) => version == Some(*wanted),
    };
    if holds { Ok(()) } else { Err(Reason::ConditionFailed.into()) }
}

fn blob(text: &str) -> Option<Value<'_>> {
    Some(Value::Blob(text.as_bytes().into()))
}

fn text(bytes: impl AsRef<[u8]>) -> Text {
    str::from_utf8(bytes.as_ref()).expect("it was text when it was stored").into()
}

/// A page whose cursor is a key's name.
fn page_after(
    partition: &str,
    after: &Option<Text>,
    limit: u32,
    filter: Option<RowFilter>,
) -> Selection {
    let start = Key::after(partition, after.as_ref());
    Selection::Page(PageSelection { start, limit, filter, is_appended: false })
}

fn empty_page<T>() -> Page<T> {
    Page { items: Vec::new(), next: None }
}
