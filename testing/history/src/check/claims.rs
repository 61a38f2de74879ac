//! A claim that commits is the plain operations that its `claimed` makes of it, and those keys are a run.
//!
//! This follows the contract's words, and shares no code with the nodes.

use anyhow::{Result, ensure};
use ledgerline_model::claim::Claim;
use ledgerline_model::{Action, Condition, Json, Op, Text, Transaction, doc, kv, timer};

use super::form;

pub fn claim_of(transaction: &Transaction) -> Option<&Claim> {
    let Action::Claim(claim) = &transaction.ops.first()?.action else { return None };
    Some(claim)
}

/// The key that adjoins this one from above, if both are seats.
pub fn next_seat(key: &str) -> Option<Text> {
    let digits = key.bytes().rev().take_while(u8::is_ascii_digit).count();
    let (stem, number) = key.split_at(key.len() - digits);
    let next = format!("{stem}{:0digits$}", number.parse::<u128>().ok()? + 1);
    (is_a_seat(key) && next.len() == key.len()).then(|| next.into())
}

pub fn is_a_seat(key: &str) -> bool {
    key.len() <= 64 && (1..=18).contains(&key.bytes().rev().take_while(u8::is_ascii_digit).count())
}

/// What committed, given what was sent and what its outcome says was `claimed`. `None` if that is the same.
pub fn committed(sent: &Transaction, claimed: &[Text]) -> Result<Option<Transaction>> {
    let Some(claim) = claim_of(sent) else {
        ensure!(claimed.is_empty(), "{claimed:?} were claimed by {sent:?}");
        return Ok(None);
    };
    let form = form::of_claim(sent);
    ensure!(form.is_ok(), "committed in spite of {form:?}: {sent:?}");
    let is_a_run = claimed.iter().all(|key| is_a_seat(key))
        && claimed.array_windows().all(|[key, next]| next_seat(key).as_ref() == Some(next));
    ensure!(is_a_run && claimed.len() == claim.count as usize, "{claim:?} got {claimed:?}");
    Ok(Some(bound(sent, claimed)))
}

/// The transaction must have a claim.
pub fn bound(sent: &Transaction, keys: &[Text]) -> Transaction {
    let (claim, mut bound) = (claim_of(sent).expect("it has one"), sent.clone());
    let puts = |old: &Text, new: &Text| {
        let put = |key: &Text| kv::Op {
            partition: claim.partition.clone(),
            key: key.clone(),
            change: kv::Change::Put(new.clone()),
            condition: Some(Condition::Equals(kv::Value::Text(old.clone()))),
        };
        let op = |key| Op { store: sent.ops[0].store.clone(), action: Action::Kv(put(key)) };
        Vec::from_iter(keys.iter().map(op))
    };
    for (op, index) in bound.ops.iter_mut().zip(0..) {
        match (&mut op.action, claim.list_in.as_ref().filter(|it| it.op == index)) {
            (
                Action::Doc(doc::Op {
                    change: doc::Change::Put(body) | doc::Change::Patch(body),
                    ..
                }),
                Some(list_in),
            ) => *body = with_list(body, &list_in.field, keys),
            (Action::Timer(timer::Op { change: timer::Change::Set { ops, .. }, .. }), _)
                if claim.release_in == Some(index) =>
            {
                ops.extend(puts(&claim.value, &claim.from));
            }
            _ => {}
        }
    }
    bound.ops.splice(..1, puts(&claim.from, &claim.value));
    bound
}

fn with_list(body: &Json, field: &str, keys: &[Text]) -> Json {
    let members = body.as_str().trim_start().strip_prefix('{').unwrap_or("}");
    let comma = if members.trim_start().starts_with('}') { "" } else { "," };
    let (field, keys) = (serde_json::json!(field), serde_json::json!(keys));
    Json(format!("{{{field}:{keys}{comma}{members}"))
}
