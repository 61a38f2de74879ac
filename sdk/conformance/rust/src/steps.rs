//! Turns the suite's operations and reads into the client's, and their answers back.

use std::{collections::BTreeMap, fmt::Debug, str::FromStr};

use ledgerline_client::model::{
    Answer, Json, Op, Read, Text, Timestamp, json::Canonical, kv, timer,
};
use ledgerline_client::{Claim, Documents, Kv, Ledger, Open, Timers};
use serde_json::{Value, json, value::RawValue};

/// A document's members, each with its numbers as they were written.
pub type Fields = BTreeMap<String, Box<RawValue>>;

pub fn seats() -> Kv {
    Kv::new("seats")
}

pub fn payments() -> Ledger {
    Ledger::new("payments")
}

pub fn orders() -> Documents {
    Documents::new("orders")
}

pub fn text<'a>(message: &'a Value, field: &str) -> &'a str {
    message[field].as_str().unwrap_or("")
}

pub fn list<'a>(message: &'a Value, field: &str) -> &'a [Value] {
    message[field].as_array().map_or(&[], Vec::as_slice)
}

pub fn document(text: &str) -> Json {
    Canonical::parse(text).expect("the suite sends JSON").into()
}

pub fn ops(request: &Value) -> Vec<Op> {
    list(request, "ops").iter().map(op).collect()
}

fn parsed<T: FromStr<Err: Debug>>(step: &Value, field: &str) -> T {
    text(step, field).parse().expect("the suite sends well-formed fields")
}

fn op(step: &Value) -> Op {
    let field = |name| text(step, name);
    let (partition, key) = (field("partition"), field("key"));
    macro_rules! conditional {
        ($change:expr, $operand:expr) => {
            match field("if") {
                "" => $change.into(),
                "absent" => $change.if_absent().into(),
                "present" => $change.if_present().into(),
                "version" => $change.if_version(parsed(step, "operand")).into(),
                _ => $change.if_equals($operand).into(),
            }
        };
    }
    let value = || match field("if") {
        "counter" => kv::Value::Counter(parsed(step, "operand")),
        _ => kv::Value::Text(field("operand").into()),
    };
    let (body, operand) = (|| document(field("body")), || document(field("operand")));
    match field("op") {
        "kv.put" => conditional!(seats().put(partition, key, field("value")), value()),
        "kv.delete" => conditional!(seats().delete(partition, key), value()),
        "kv.check" => conditional!(seats().check(partition, key), value()),
        "kv.claim" => {
            let index = |name| step[name].as_u64().map(|it| it as u32);
            let count = index("count").unwrap_or(0);
            let claim = seats().claim(partition, count, field("from"), field("value"));
            let claim =
                index("list_in").into_iter().fold(claim, |it, op| it.list_in(op, field("field")));
            index("release_in").into_iter().fold(claim, Claim::release_in).into()
        }
        "kv.add" => {
            let add = seats().add(partition, key, parsed(step, "delta"));
            add.min(parsed(step, "min")).max(parsed(step, "max")).into()
        }
        "doc.put" => conditional!(orders().put(partition, key, body()), operand()),
        "doc.patch" => conditional!(orders().patch(partition, key, body()), operand()),
        "doc.delete" => conditional!(orders().delete(partition, key), operand()),
        "doc.check" => conditional!(orders().check(partition, key), operand()),
        "ledger.open" => {
            let open = payments().open(field("account"));
            let open = step["currency"].as_str().into_iter().fold(open, Open::currency);
            let open = if step["overdraft"] == true { open.overdraft() } else { open };
            if step["exist_ok"] == true { open.exist_ok() } else { open }.into()
        }
        "timer.set" => {
            seats().set_timer(partition, key, crate::milliseconds(&step["after_ms"]), ops(step))
        }
        "timer.cancel" => seats().cancel_timer(partition, key),
        _ => {
            let transfer = payments().transfer(field("from"), field("to"), parsed(step, "amount"));
            transfer.memo(field("memo")).into()
        }
    }
}

pub fn read(step: &Value, next: Option<Text>) -> Read {
    let field = |name| text(step, name);
    macro_rules! page {
        ($scan:expr) => {{
            let scan = $scan.limit(step["limit"].as_u64().unwrap_or(0) as u32);
            let (mut after, mut before) = (step["after"].as_str(), step["before"].as_str());
            let (scan, bound) = match step["reverse"] == true {
                true => (scan.reverse(), &mut before),
                false => (scan, &mut after),
            };
            *bound = next.as_deref().or(*bound);
            let scan = after.into_iter().fold(scan, |scan, after| scan.after(after));
            before.into_iter().fold(scan, |scan, before| scan.before(before)).into()
        }};
    }
    match field("op") {
        "kv.get" => seats().get(field("partition"), field("key")),
        "doc.get" => orders().get(field("partition"), field("key")),
        "timer.get" => seats().timer(field("partition"), field("key")),
        "timer.scan" => {
            let mut scan = seats().timers().limit(step["limit"].as_u64().unwrap_or(0) as u32);
            scan = step["partition"].as_str().into_iter().fold(scan, Timers::of_partition);
            scan = step["state"]
                .as_str()
                .map(|it| it == "failed")
                .into_iter()
                .fold(scan, Timers::failed);
            next.into_iter().fold(scan, Timers::after).into()
        }
        "ledger.balance" if step["before"].is_string() => {
            payments().balance_before(field("account"), parsed(step, "before"))
        }
        "ledger.balance" => payments().balance(field("account")),
        "kv.scan" => page!(seats().scan(field("partition"))),
        "doc.scan" => page!(orders().scan(field("partition")).matching(document(field("where")))),
        _ => page!(payments().entries(field("account"))),
    }
}

/// Also returns a page's `next`.
pub fn shown(step: &Value, answer: Answer) -> (Value, Option<Text>) {
    let item = |key: &str, value: &kv::Value, version: Timestamp| match value {
        kv::Value::Text(text) => json!({"key": key, "text": text, "version": version}),
        kv::Value::Counter(n) => json!({"key": key, "counter": n.to_string(), "version": version}),
    };
    let body = |key: &str, body: &Json, version: Timestamp| -> Value {
        json!({"key": key, "body": body.as_str(), "version": version})
    };
    let timer = |state: timer::State, version: Timestamp| {
        let reason = state.failure.map_or("", |it| it.reason.as_str());
        let op = state.failure.and_then(|it| it.op).map_or(-1, i32::from);
        json!({"due_ms": state.due, "version": version, "reason": reason, "op": op})
    };
    let key = text(step, "key");
    #[allow(unreachable_patterns, reason = "the suite need not make every kind of read")]
    match answer {
        Answer::Value(it) => (json!(it.map(|it| item(key, &it.value, it.version))), None),
        Answer::Document(it) => (json!(it.map(|it| body(key, &it.value, it.version))), None),
        Answer::Balance(it) => (json!(it.map(|it| it.to_string())), None),
        Answer::Values(page) => {
            (page.items.iter().map(|it| item(&it.key, &it.value, it.version)).collect(), page.next)
        }
        Answer::Documents(page) => {
            (page.items.iter().map(|it| body(&it.key, &it.body, it.version)).collect(), page.next)
        }
        Answer::Timer(found) => (json!(found.map(|it| timer(it.value, it.version))), None),
        Answer::Timers(page) => {
            let shown =
                |it: &timer::Item| json!([it.partition, it.key, timer(it.state, it.version)]);
            (page.items.iter().map(shown).collect(), page.next)
        }
        Answer::Entries(page) if step["dated"] == true => (
            page.items
                .iter()
                .map(|it| json!([it.memo, it.time, it.app.as_deref().unwrap_or("")]))
                .collect(),
            page.next,
        ),
        Answer::Entries(page) => {
            let entries = page.items.iter().map(|it| {
                let amount = it.amount.to_string();
                json!([it.transaction, it.timestamp, amount, it.counterparty, it.memo])
            });
            (entries.collect(), page.next)
        }
        other => unreachable!("the suite asked for no {other:?}"),
    }
}
