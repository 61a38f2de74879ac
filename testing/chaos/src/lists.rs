//! A second opinion on strict serializability, from `adya`, which others wrote.
//!
//! Our own checkers hold the cluster to the order that its timestamps claim. This one is told no
//! timestamp: it infers the order from what the lists held, and looks for a cycle in it.

use std::{collections::HashMap, fs, path::Path, time::Duration};

use adya::{Opts, Valid, Workload};
use anyhow::{Context, Result, ensure};
use ledgerline_history::{Call, History, Stamp, check::outcomes};
use ledgerline_model::Outcome;
use serde_json::{Value, json};

use crate::workload::lists::{appended, observed};

/// Returns how many transactions were checked. If they fail, they are left in `dir`.
pub fn check(history: &History, dir: &Path) -> Result<usize> {
    let events = translate(history)?;
    let text = events.join("\n");
    if let Err(error) = judge(&text) {
        fs::write(dir.join("lists.jsonl"), text)?;
        return Err(error).context("strict serializability, by `adya check lists.jsonl`");
    }
    Ok(events.len() / 2)
}

fn judge(text: &str) -> Result<()> {
    let models = vec!["strict-serializable".into()];
    let options = Opts { models, timeout: Duration::from_secs(30), ..Opts::default() };
    let report = adya::check(&adya::History::from_json(text)?, Workload::ListAppend, &options);
    let example = report.anomalies.values().flatten().next().map(|it| &it.explanation);
    ensure!(report.valid == Valid::True, "{:?}, such as: {example:?}", report.anomaly_types);
    Ok(())
}

/// Jepsen's format. A transaction lasts from its first request until anyone heard its outcome.
fn translate(history: &History) -> Result<Vec<String>> {
    let mut events = Vec::new();
    let mut add = |steps: Vec<Value>, sent: Stamp, heard: Stamp, ending: &str| {
        let process = events.len() / 2;
        for (stamp, kind) in [(sent, "invoke"), (heard, ending)] {
            let time = stamp.at.as_nanos() as u64;
            let event = json!({"type": kind, "process": process, "time": time, "value": steps});
            events.extend((!steps.is_empty()).then(|| (stamp, event.to_string())));
        }
    };

    let mut seen = HashMap::new();
    for call in &history.calls {
        let Some((request, heard, response)) = Call::as_read(call) else { continue };
        let mut steps = Vec::new();
        for (read, answer) in request.reads.iter().zip(&response.results) {
            let Some((list, elements)) = observed(read, answer) else { continue };
            steps.push(json!(["r", list, elements]));
            seen.insert((response.snapshot, list), elements);
        }
        add(steps, call.sent, heard, "ok");
    }
    for (id, fate) in outcomes::check(history)? {
        let transaction = &history.contents[&id][fate.content];
        let mut steps = Vec::new();
        if let Some(basis) = &transaction.basis {
            for list in basis.reads.iter().map(|read| read.query.partition()) {
                steps.push(json!(["r", list, seen[&(basis.snapshot, list)]]));
            }
        }
        let appends = transaction.ops.iter().filter_map(appended);
        steps.extend(appends.map(|(list, element)| json!(["append", list, element])));
        let (outcome, heard) =
            fate.outcome.zip(fate.first_heard).context("an id has no outcome")?;
        let ending = if matches!(outcome, Outcome::Committed(_)) { "ok" } else { "fail" };
        add(steps, fate.first_sent, heard, ending);
    }
    events.sort();
    Ok(events.into_iter().map(|(_, event)| event).collect())
}

/// The checker is young, so each kind of anomaly is put to it, through the same translation.
#[cfg(test)]
mod tests {
    use ledgerline_client::{Documents, Kv, Ledger};
    use ledgerline_history::Script;
    use ledgerline_model::{Answer, Basis, Op, Read, Reason, Timestamp, Transaction, Versioned};

    use super::*;

    fn put_a(elements: &[i64]) -> Op {
        Kv::new("seats").put("list-a", "elements", json!(elements).to_string()).into()
    }

    fn put_b(elements: &[i64]) -> Op {
        Documents::new("orders").put("list-b", "elements", json!(elements)).into()
    }

    /// Reads both lists, and returns the basis for a transaction.
    fn read(script: &mut Script, snapshot: u64, a: &[i64], b: &[i64]) -> Option<Basis> {
        let reads: Vec<Read> = vec![
            Kv::new("seats").get("list-a", "elements"),
            Documents::new("orders").get("list-b", "elements"),
        ];
        let version = Timestamp(0);
        let answers = [
            Answer::Value(Some(Versioned { value: json!(a).to_string().into(), version })),
            Answer::Document(Some(Versioned { value: json!(b).into(), version })),
        ];
        script.read(snapshot, reads.iter().cloned().zip(answers));
        Some(Basis::new(Timestamp(snapshot), reads))
    }

    fn commit(script: &mut Script, at: u64, basis: Option<Basis>, ops: Vec<Op>) {
        script.send(
            Transaction { basis, ..Transaction::new(ops) },
            Outcome::Committed(Timestamp(at)),
        );
    }

    /// What is found once 1 has been appended to both lists, and then the story has been told.
    fn anomalies(story: impl FnOnce(&mut Script)) -> String {
        let mut script = Script::default();
        let basis = read(&mut script, 0, &[], &[]);
        commit(&mut script, 1, basis, vec![put_a(&[1]), put_b(&[1])]);
        story(&mut script);
        let verdict = judge(&translate(&script.history).unwrap().join("\n"));
        verdict.err().map(|error| error.to_string()).unwrap_or_default()
    }

    #[test]
    fn a_true_history_passes() {
        assert_eq!(anomalies(|script| drop(read(script, 1, &[1], &[1]))), "");
    }

    #[test]
    fn a_stale_read_is_found() {
        let found = anomalies(|script| {
            read(script, 0, &[], &[]);
            read(script, 1, &[1], &[1]);
        });
        assert!(found.contains("realtime"), "{found}");
    }

    #[test]
    fn a_read_of_half_a_transaction_is_found() {
        let found = anomalies(|script| {
            read(script, 1, &[1], &[]);
            read(script, 2, &[1], &[1]);
        });
        assert!(found.contains("G-single"), "{found}");
    }

    #[test]
    fn a_lost_append_is_found() {
        let found = anomalies(|script| {
            let basis = read(script, 1, &[1], &[1]);
            commit(script, 2, basis.clone(), vec![put_a(&[1, 2])]);
            commit(script, 3, basis, vec![put_a(&[1, 3])]);
            read(script, 3, &[1, 3], &[1]);
        });
        assert!(found.contains("lost-update"), "{found}");
    }

    #[test]
    fn write_skew_is_found() {
        let found = anomalies(|script| {
            let basis = read(script, 1, &[1], &[1]);
            commit(script, 2, basis.clone(), vec![put_a(&[1, 2])]);
            commit(script, 3, basis, vec![put_b(&[1, 3])]);
            read(script, 3, &[1, 2], &[1, 3]);
        });
        assert!(found.contains("G2-item") || found.contains("G-single"), "{found}");
    }

    #[test]
    fn a_read_of_an_aborted_payment_is_found() {
        let found = anomalies(|script| {
            let payments = Ledger::new("payments");
            let payment = Transaction::new(vec![payments.transfer("mint", "list-c", 7).into()]);
            let entry = ledgerline_model::ledger::Entry {
                transaction: payment.id,
                timestamp: Timestamp(2),
                amount: 7,
                counterparty: "mint".into(),
                memo: None,
                time: None,
                app: None,
            };
            script.send(payment, Outcome::Aborted { reason: Reason::Unavailable, op: None });
            let page = ledgerline_model::Page { items: vec![entry], next: None };
            script.read(2, [(payments.entries("list-c").into(), Answer::Entries(page))]);
        });
        assert!(found.contains("G1a"), "{found}");
    }
}
