//! What a read answers, to the last row of a page and its cursor, as `docs/api.md` says.

use ledgerline_model::limits::{COUNTER_BYTES, row_bytes};
use ledgerline_model::{
    Answer, Page, Query, Scan, StoreKind, Text, Timestamp, Versioned, doc, kv, ledger, timer,
};
use ledgerline_protocol::codec;

use super::{Model, document, value_bytes};
use crate::check::form::scan_of;

/// An entry's key is a letter, a timestamp and an operation's index.
const ENTRY_KEY_BYTES: usize = 1 + 8 + 2;

#[derive(Debug)]
pub struct Reading {
    pub answer: Answer,
    pub ending: Ending,
    /// What it counts towards the limits of those names.
    pub examined: usize,
    pub returned: usize,
    /// It may be put off, and is then checked when the client has resumed it.
    may_resume: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Complete,
    AtItems,
    AtBytes,
    /// It fills an answer, and cannot be in a transaction.
    AtAnswer,
}

/// A visible row. It has no item if the filter rejects it.
struct Row<T> {
    cursor: Text,
    bytes: usize,
    item: Option<T>,
}

impl Reading {
    fn of_one(answer: Answer, bytes: Option<usize>) -> Self {
        let bytes = bytes.unwrap_or(0);
        Self {
            answer,
            ending: Ending::Complete,
            examined: bytes,
            returned: bytes,
            may_resume: false,
        }
    }

    /// Whether the cluster's answer is this one, however its documents are spelt.
    pub fn admits(&self, answer: &Answer) -> bool {
        let mut answer = answer.clone();
        match &mut answer {
            Answer::Document(Some(found)) => found.value = document::canonical(&found.value),
            Answer::Documents(page) => {
                page.items.iter_mut().for_each(|item| item.body = document::canonical(&item.body));
            }
            // The model has no clock, so `dates` checks these.
            Answer::Entries(page) => page.items.iter_mut().for_each(|entry| entry.time = None),
            Answer::Timer(Some(found)) => {
                if let Answer::Timer(Some(own)) = &self.answer {
                    found.value.due = found.value.due.min(own.value.due);
                }
            }
            Answer::Timers(page) => {
                if let Answer::Timers(own) = &self.answer {
                    for (found, own) in page.items.iter_mut().zip(&own.items) {
                        found.state.due = found.state.due.min(own.state.due);
                    }
                }
            }
            Answer::Resume(_) => return self.may_resume && self.answer != Answer::Balance(None),
            _ => {}
        }
        answer == self.answer
    }
}

fn timer_bytes(key: &str, state: timer::State) -> usize {
    row_bytes(1 + key.len(), codec::encoded_len(&(state, timer::Seal::default())))
}

impl Model {
    pub fn read(&self, query: &Query, at: Timestamp) -> Reading {
        match query {
            Query::Kv(kv::Query::Get { partition, key }) => {
                let found = self.values.get(partition, key, at);
                let bytes = found.as_ref().map(|it| row_bytes(key.len(), value_bytes(&it.value)));
                Reading::of_one(Answer::Value(found), bytes)
            }
            Query::Doc(doc::Query::Get { partition, key }) => {
                let found = self.documents.get(partition, key, at);
                let bytes = found.as_ref().map(|it| row_bytes(key.len(), it.value.0.len()));
                Reading::of_one(Answer::Document(found), bytes)
            }
            Query::Ledger(ledger::Query::Balance { account }) => self.balance(account, at),
            Query::Store(_) => unreachable!("an export is checked whole, not page by page"),
            Query::Timer(timer::Get { partition, key }) => {
                let found = self.timers.get(partition, key, at);
                let found =
                    found.map(|it| Versioned { value: it.value.state, version: it.version });
                let bytes = found.as_ref().map(|it| timer_bytes(key, it.value));
                Reading::of_one(Answer::Timer(found), bytes)
            }
            Query::Timers(scan) => {
                let partition = scan.partition.as_ref().expect("a store is not checked by pages");
                let rows = self.timers.scan(partition, &scan.after, at).map(|(key, it)| {
                    let (state, version, partition) =
                        (it.value.state, it.version, partition.clone());
                    let is_listed = scan.failed != Some(state.failure.is_none());
                    let (cursor, bytes) = (key.clone(), timer_bytes(&key, state));
                    let item = is_listed.then_some(timer::Item { partition, key, state, version });
                    Row { cursor, bytes, item }
                });
                self.page(rows, scan.limit, partition.len(), Answer::Timers)
            }
            // The shard goes back from the present balance. This adds up from the opening.
            Query::PastBalance(past) => {
                let earlier = self.entries(&past.account, &None, at).filter_map(|it| it.item);
                let earlier = earlier.take_while(|it| it.timestamp < past.before);
                let sum = earlier.fold(0, |sum: i64, it| sum.wrapping_add(it.amount));
                let balance = self.accounts.get(&past.account, "", at).map(|_| sum);
                Reading { may_resume: true, ..Reading::of_one(Answer::Balance(balance), None) }
            }
            Query::Kv(kv::Query::Scan { .. })
            | Query::Doc(doc::Query::Scan { .. })
            | Query::Ledger(ledger::Query::Entries { .. })
            | Query::Range(_) => self.scan(&scan_of(query).expect("it is one"), at),
        }
    }

    fn scan(&self, scan: &Scan, at: Timestamp) -> Reading {
        let Scan { partition, after, filter, .. } = scan;
        match scan.kind {
            StoreKind::Kv => {
                let rows = self.values.scan(partition, after, at).map(|(key, it)| Row {
                    cursor: key.clone(),
                    bytes: row_bytes(key.len(), value_bytes(&it.value)),
                    item: Some(kv::Item { key, value: it.value, version: it.version }),
                });
                self.range(rows, scan, Answer::Values)
            }
            StoreKind::Documents => {
                let rows = self.documents.scan(partition, after, at).map(|(key, it)| Row {
                    cursor: key.clone(),
                    bytes: row_bytes(key.len(), it.value.0.len()),
                    item: (filter.iter().all(|filter| document::matches(&it.value, filter)))
                        .then_some(doc::Item { key, body: it.value, version: it.version }),
                });
                self.range(rows, scan, Answer::Documents)
            }
            StoreKind::Ledger => {
                let before = scan.before.as_ref().map(|it| it.to_lowercase().into());
                self.range(
                    self.entries(partition, after, at),
                    &Scan { before, ..scan.clone() },
                    Answer::Entries,
                )
            }
        }
    }

    fn range<T>(
        &self,
        rows: impl Iterator<Item = Row<T>>,
        scan: &Scan,
        wrap: fn(Page<T>) -> Answer,
    ) -> Reading {
        let rows = rows.take_while(|row| scan.before.iter().all(|before| row.cursor < *before));
        match scan.reverse {
            true => self.page(Vec::from_iter(rows).into_iter().rev(), scan.limit, 0, wrap),
            false => self.page(rows, scan.limit, 0, wrap),
        }
    }

    fn balance(&self, account: &str, at: Timestamp) -> Reading {
        let balance = self.accounts.get(account, "", at).map(|it| it.value.balance);
        Reading::of_one(Answer::Balance(balance), balance.map(|_| row_bytes(0, COUNTER_BYTES)))
    }

    fn entries(
        &self,
        account: &str,
        after: &Option<Text>,
        at: Timestamp,
    ) -> impl Iterator<Item = Row<ledger::Entry>> {
        let cursor = |(entry, op): &(ledger::Entry, u16)| format!("{}{op:04x}", entry.timestamp);
        // A timestamp alone stands for the last entry that has it.
        let after = after.as_deref().map(|after| format!("{after:f<20}").to_lowercase());
        let all = self.entries.get(account).map_or(&[][..], Vec::as_slice);
        let later = &all[all.partition_point(|it| Some(cursor(it)) <= after)..];
        later.iter().take_while(move |(entry, _)| entry.timestamp <= at).map(move |it| {
            let ledger::Entry { transaction, amount, counterparty, memo, .. } = &it.0;
            let value = codec::encoded_len(&(transaction, amount, counterparty, memo));
            let bytes = row_bytes(ENTRY_KEY_BYTES, value);
            Row { cursor: cursor(it).into(), bytes, item: Some(it.0.clone()) }
        })
    }

    /// Each item has so many `repeated` bytes besides its row.
    fn page<T>(
        &self,
        rows: impl Iterator<Item = Row<T>>,
        limit: u32,
        repeated: usize,
        wrap: fn(Page<T>) -> Answer,
    ) -> Reading {
        let (mut items, mut last, mut ending) = (Vec::new(), None, Ending::Complete);
        let (mut examined, mut returned) = (0, 0);
        for row in rows {
            if examined > self.limits.page_bytes {
                ending = Ending::AtBytes;
                break;
            }
            examined += row.bytes;
            if items.len() < limit as usize {
                let more = if row.item.is_some() { row.bytes + repeated } else { 0 };
                let may_fill = repeated > 0 && more > 0 && !items.is_empty();
                if may_fill && returned + more > self.limits.answer_bytes {
                    ending = Ending::AtAnswer;
                    break;
                }
                returned += more;
                items.extend(row.item);
                last = Some(row.cursor);
            } else if row.item.is_some() {
                ending = Ending::AtItems;
                break;
            }
        }
        let next = last.filter(|_| ending != Ending::Complete);
        Reading {
            answer: wrap(Page { items, next }),
            ending,
            examined,
            returned,
            may_resume: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_client::Documents;
    use ledgerline_model::{Limits, Read, Transaction};
    use serde_json::json;

    use super::*;

    /// Every page of a history must be the model's, so this holds of the cluster's pages too.
    #[test]
    fn pages_that_follow_their_cursors_have_every_matching_row_once() {
        let orders = Documents::new("orders");
        let is_paid = |number: &usize| number % 7 < 2;
        let put = |number: usize| {
            let body = json!({"paid": is_paid(&number), "note": "x".repeat(number * 13 % 50)});
            orders.put("shop", format!("{number:02}"), body).into()
        };
        let paid = Vec::from_iter((0..40).filter(is_paid).map(|number| format!("{number:02}")));
        for (page_bytes, limit) in (0..600).step_by(9).flat_map(|it| [(it, 1), (it, 3), (it, 99)]) {
            let mut model = Model::new(Limits { page_bytes, ..Limits::DEFAULT });
            model.commit(&Transaction::new((0..40).map(put).collect()), 0, Timestamp(1));
            let (mut keys, mut after) = (Vec::new(), Some(Text::from("")));
            while let Some(cursor) = after {
                let scan = orders.scan("shop").matching(json!({"paid": true})).limit(limit);
                let read = Read::from(scan.after(cursor));
                let Answer::Documents(page) = model.read(&read.query, Timestamp(1)).answer else {
                    panic!("that is a scan of documents");
                };
                keys.extend(page.items.iter().map(|item| item.key.to_string()));
                after = page.next;
            }
            assert_eq!(keys, paid, "pages of {page_bytes} bytes or {limit} items");
        }
    }
}
