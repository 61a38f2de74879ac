//! The store types. Each says what its operations and reads mean, and owns its record format.
//!
//! Locks, logs, votes and undo are the transaction manager's business, and the same for all.

mod documents;
mod kv;
mod ledger;
mod timers;

use ledgerline_model::{Condition, Json, Page, Query, Reason, Scan, StoreKind, Text};
use ledgerline_participant::{
    Current, Draft, Key, PageSelection, RowFilter, Selection, Span, Stop, Store, Value,
};

use self::timers::WithTimers;

pub fn store_of(kind: StoreKind) -> &'static dyn Store {
    match kind {
        StoreKind::Kv => &WithTimers(kv::Kv),
        StoreKind::Ledger => &WithTimers(ledger::Ledger),
        StoreKind::Documents => &WithTimers(documents::Documents),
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

/// Of a scan by keys' names, or else of the one key that the query gets.
fn span_of(query: &Query, key_of: impl FnOnce(&Query) -> Key) -> Span {
    match query.as_scan() {
        Some(scan) => {
            let end = scan.before.map(|it| Key::new(scan.partition, it.as_bytes()));
            Span::From(Key::after(scan.partition, scan.after), end)
        }
        None => Span::Only(key_of(query)),
    }
}

/// A page whose cursor is a key's name.
fn page_of(scan: &Scan<&Text, &Json>, filter: Option<RowFilter>) -> Selection {
    let Scan { partition, after, before, reverse: is_reversed, limit, .. } = *scan;
    let start = Key::after(partition, after);
    let end = Key::new(partition, before.map_or(&[0xff][..], |it| it.as_bytes()));
    Selection::Page(PageSelection { start, end, is_reversed, limit, filter, appended_at: None })
}

fn empty_page<T>() -> Page<T> {
    Page { items: Vec::new(), next: None }
}
