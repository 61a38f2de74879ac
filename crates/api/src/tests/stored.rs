//! What the stores hold, on its way out as JSON.

use ledgerline_model::{
    Action, Answer, Committed, Condition, Json, Op, ReadResponse, Timestamp, Versioned, doc,
};

use super::*;
use crate::json::{Change, ReadResults};

/// As a read gives it, and as the feed does.
fn written(document: &str) -> [serde_json::Result<String>; 2] {
    let (value, version) = (Json(document.into()), Timestamp(1));
    let found = Answer::Document(Some(Versioned { value: value.clone(), version }));
    let read = ReadResults::from(ReadResponse::new(version, vec![found], false));
    let (condition, change) = (Some(Condition::Equals(value.clone())), doc::Change::Put(value));
    let put = doc::Op { partition: "p".into(), key: "k".into(), change, condition };
    let ops = vec![Op { store: "orders".into(), action: Action::Doc(put) }];
    let change = Change::from(Committed { id: TxnId::generate(), timestamp: version, ops });
    [serde_json::to_string(&read), serde_json::to_string(&change)]
}

#[test]
fn a_document_with_a_reserved_name_is_written_as_it_is_stored() {
    let order = r#"{"$serde_json::private::RawValue":["A-1"],"total":90}"#;
    for text in written(order).map(Result::unwrap) {
        assert!(text.contains(&format!(r#""body":{order},"#)), "{text}");
    }
}

#[test]
fn a_document_that_is_no_json_is_an_error_and_never_part_of_an_answer() {
    assert!(written(r#"1,"version":null"#).iter().all(Result::is_err));
}
