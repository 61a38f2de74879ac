//! The ledger: each account is a partition, with its balance and its entries.
//!
//! The balance is a counter, so transfers reserve rather than lock, and one account can take
//! thousands at once. Entries are keyed by commit timestamp, so a history reads the same for
//! everyone, whatever order the commits reached the shard in.

use ledgerline_model::ledger::{self, Entry, Op};
use ledgerline_model::{Action, Answer, Query, Reason, Text, Timestamp, TxnId};
use ledgerline_participant::{
    Bounds, Draft, Found, Key, PageSelection, Selection, Span, Stop, Store, Value,
};
use ledgerline_protocol::{Step, codec};
use serde::{Deserialize, Serialize};

use crate::{OWN_ANSWER, ROUTED, empty_page};

pub struct Ledger;

/// Names within an account. An entry's goes on with its timestamp and its operation's index.
const BALANCE: &str = "";
const ENTRIES: &str = "e";
/// The balance's tag.
const MAY_OVERDRAW: u8 = 1;

#[derive(Serialize, Deserialize)]
struct Record<'a> {
    transaction: TxnId,
    amount: i64,
    counterparty: &'a str,
    memo: Option<&'a str>,
}

impl Store for Ledger {
    fn prepare(&self, step: &Step, transaction: TxnId, draft: &mut Draft) -> Result<(), Stop> {
        let Action::Ledger(op) = &step.action else { unreachable!("{ROUTED}") };
        match op {
            Op::Open { account, overdraft } => {
                let key = Key::new(account, BALANCE);
                if draft.get(&key)?.is_some() {
                    return Err(Reason::ConditionFailed.into());
                }
                let tag = if *overdraft { MAY_OVERDRAW } else { 0 };
                draft.write(&key, Some(Value::Counter { total: 0, tag }))
            }
            Op::Transfer { from, to, amount, memo } => {
                let (account, counterparty, amount) =
                    if step.leg == 0 { (from, to, -amount) } else { (to, from, *amount) };
                draft.add(&Key::new(account, BALANCE), amount, |it| bounds(it, amount))?;
                let record = Record { transaction, amount, counterparty, memo: memo.as_deref() };
                draft.append(&Key::new(account, ENTRIES), step.op, &codec::encode(&record));
                Ok(())
            }
        }
    }

    /// Every entry comes with a change to the balance.
    fn span(&self, query: &Query) -> Span {
        Span::Only(Key::new(query.partition(), BALANCE))
    }

    fn select(&self, query: &Query) -> (Selection, Answer) {
        let Query::Ledger(query) = query else { unreachable!("{ROUTED}") };
        match query {
            ledger::Query::Balance { account } => {
                (Selection::Key(Key::new(account, BALANCE)), Answer::Balance(None))
            }
            ledger::Query::Entries { account, after, limit } => {
                let (timestamp, op) = after.as_deref().and_then(parse_cursor).unwrap_or_default();
                let last = Key::new(account, ENTRIES).then(&timestamp.0.to_be_bytes());
                let start = last.then(&op.to_be_bytes()).then(&[0]);
                let page = PageSelection { start, limit: *limit, filter: None, is_appended: true };
                (Selection::Page(page), Answer::Entries(empty_page()))
            }
        }
    }

    fn collect(&self, answer: &mut Answer, _: &[u8], Found { value, version }: Found) {
        match (answer, value) {
            (Answer::Balance(balance), Value::Counter { total, .. }) => *balance = Some(total),
            (Answer::Entries(page), Value::Blob(record)) => {
                page.items.push(entry(&record, version))
            }
            _ => unreachable!("a balance is a counter, and an entry is a blob"),
        }
    }

    fn shows_versions(&self) -> bool {
        false
    }

    fn continue_after(&self, answer: &mut Answer, name: &[u8]) {
        let Answer::Entries(page) = answer else { unreachable!("{OWN_ANSWER}") };
        page.next = Some(cursor(name));
    }
}

fn bounds(balance: Option<&Value>, amount: i64) -> Result<Bounds, Reason> {
    let (min, below) = match balance {
        Some(Value::Counter { tag: MAY_OVERDRAW, .. }) => (i64::MIN, Reason::OutOfBounds),
        // A credit cannot overdraw. Without a bound that depends on its amount, all credits share one.
        Some(_) if amount > 0 => (i64::MIN, Reason::OutOfBounds),
        Some(_) => (0, Reason::InsufficientFunds),
        None => return Err(Reason::UnknownAccount),
    };
    Ok(Bounds { min, max: i64::MAX, below })
}

fn cursor(name: &[u8]) -> Text {
    name[ENTRIES.len()..].iter().map(|byte| format!("{byte:02x}")).collect::<String>().into()
}

/// A timestamp, alone or followed by an operation's index.
fn parse_cursor(cursor: &str) -> Option<(Timestamp, u16)> {
    let (timestamp, op) = cursor.split_at_checked(16)?;
    Some((timestamp.parse().ok()?, u16::from_str_radix(op, 16).unwrap_or(u16::MAX)))
}

fn entry(record: &[u8], timestamp: Timestamp) -> Entry {
    let record: Record = codec::decode(record).expect("rows are checksummed");
    Entry {
        transaction: record.transaction,
        timestamp,
        amount: record.amount,
        counterparty: record.counterparty.into(),
        memo: record.memo.map(Text::from),
    }
}
