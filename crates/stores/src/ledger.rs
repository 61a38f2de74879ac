//! The ledger: each account is a partition, with its balance and its entries.
//!
//! The balance is a counter, so transfers reserve rather than lock, and one account can take
//! thousands at once. Entries are keyed by commit timestamp, so a history reads the same for
//! everyone, whatever order the commits reached the shard in.

use ledgerline_model::ledger::{Entry, Op, Opening};
use ledgerline_model::past_balance::{PastBalance, Progress};
use ledgerline_model::{Action, Answer, AppId, Query, Reason, Text, Timestamp, TxnId, export::Row};
use ledgerline_participant::{
    Bounds, Draft, Exported, Found, Key, PageSelection, Selection, Span, Stop, Store, Value,
};
use ledgerline_protocol::{Step, codec};
use serde::{Deserialize, Serialize};

use crate::{OWN_ANSWER, ROUTED, blob, empty_page, text};

pub struct Ledger;

/// Names within an account. An entry's goes on with its timestamp and its operation's index.
const BALANCE: &str = "";
const CURRENCY: &str = "c";
const ENTRIES: &str = "e";
/// The bits of the balance's tag.
const MAY_OVERDRAW: u8 = 1;
const HAS_CURRENCY: u8 = 2;

/// The eight bytes of an application's id may follow it.
#[derive(Serialize, Deserialize)]
struct Record<'a> {
    transaction: TxnId,
    amount: i64,
    counterparty: &'a str,
    memo: Option<&'a str>,
}

impl Store for Ledger {
    fn prepare(&self, step: &Step, transaction: TxnId, draft: &mut Draft) -> Result<(), Stop> {
        let (Action::Ledger(op) | Action::Signed(_, op)) = &step.action else {
            unreachable!("{ROUTED}")
        };
        match op {
            &Op::Open { ref account, overdraft } => open(
                &Opening { account: account.clone(), overdraft, currency: None, exist_ok: false },
                draft,
            ),
            Op::OpenWith(opening) => open(opening, draft),
            Op::Transfer { from, to, amount, memo } => {
                let (account, counterparty, amount) =
                    if step.leg == 0 { (from, to, -amount) } else { (to, from, *amount) };
                let (key, mut tag) = (Key::new(account, BALANCE), 0);
                draft.add(&key, amount, |balance| {
                    tag = tag_of(balance.ok_or(Reason::UnknownAccount)?);
                    Ok(bounds(tag, amount))
                })?;
                if let Some(currency) = currency_of(account, tag, draft)? {
                    draft.name_currency(step.op, currency);
                }
                let record = Record { transaction, amount, counterparty, memo: memo.as_deref() };
                let mut row = codec::encode(&record);
                if let Action::Signed(app, _) = step.action {
                    row.extend(app.0.to_be_bytes());
                }
                draft.append(&key.then(ENTRIES.as_bytes()), step.op, &row);
                Ok(())
            }
        }
    }

    fn first_key(&self, step: &Step) -> Option<(Key, bool)> {
        Some((Key::new(step.action.partitions().nth(step.leg.into())?, BALANCE), true))
    }

    /// Every entry comes with a change to the balance.
    fn span(&self, query: &Query) -> Span {
        Span::Only(Key::new(query.partition(), BALANCE))
    }

    fn select(&self, query: &Query) -> (Selection, Answer) {
        if let Query::PastBalance(past) = query {
            return select_past(past);
        }
        let Some(scan) = query.as_scan() else {
            return (Selection::Key(Key::new(query.partition(), BALANCE)), Answer::Balance(None));
        };
        let prefix = Key::new(scan.partition, ENTRIES);
        let key = |(at, op): (Timestamp, u16)| {
            prefix.clone().then(&at.0.to_be_bytes()).then(&op.to_be_bytes())
        };
        let after = scan.after.and_then(|it| parse_cursor(it, u16::MAX)).unwrap_or_default();
        let before = scan.before.and_then(|it| parse_cursor(it, 0)).unwrap_or((Timestamp::MAX, 0));
        let page = PageSelection {
            start: key(after).then(&[0]),
            end: key(before),
            is_reversed: scan.reverse,
            limit: scan.limit,
            filter: None,
            appended_at: Some(prefix.len()),
        };
        (Selection::Page(page), Answer::Entries(empty_page()))
    }

    fn collect(&self, answer: &mut Answer, _: &[u8], Found { value, version }: Found) {
        match (answer, value) {
            (Answer::Balance(balance), Value::Counter { total, .. }) => *balance = Some(total),
            (Answer::Resume(progress), Value::Counter { total, .. }) => {
                // The balance's version is that of the last entry, so an idle account is done here.
                let from = progress.from.filter(|(before, _)| *before <= version);
                *progress = Progress { balance: total, from, through: version, mark: 0 };
            }
            (Answer::Resume(progress), Value::Blob(record)) => {
                let (_, amount): (TxnId, i64) =
                    codec::decode_first(&record).expect("rows are checksummed").0;
                progress.balance = progress.balance.wrapping_sub(amount);
            }
            (Answer::Entries(page), Value::Blob(record)) => {
                page.items.push(entry(&record, version))
            }
            _ => unreachable!("a balance is a counter, and an entry is a blob"),
        }
    }

    fn role_in_export(&self, name: &[u8]) -> Exported {
        match str::from_utf8(name) {
            Ok(BALANCE) => Exported::AsItem,
            Ok(CURRENCY) => Exported::AsDetail,
            _ => Exported::Not,
        }
    }

    fn export(&self, items: &mut Vec<Row>, account: &str, _: &[u8], found: Found) {
        match (found.value, items.last_mut()) {
            (Value::Counter { total: balance, tag }, _) => {
                let (account, overdraft) = (account.into(), tag & MAY_OVERDRAW != 0);
                items.push(Row::Account { account, balance, overdraft, currency: None });
            }
            (Value::Blob(name), Some(Row::Account { currency, .. })) => {
                *currency = Some(text(name))
            }
            (Value::Blob(_), _) => {}
        }
    }

    fn shows_versions(&self) -> bool {
        false
    }

    fn continue_after(&self, answer: &mut Answer, name: &[u8]) {
        match answer {
            Answer::Entries(page) => page.next = Some(cursor(name)),
            Answer::Resume(progress) => {
                let (at, op) = parse_cursor(&cursor(name), 0).expect("it is an entry's name");
                progress.from = Some((at, u32::from(op) + 1));
            }
            _ => unreachable!("{OWN_ANSWER}"),
        }
    }
}

/// The next step towards a past balance: the present one, or else a page of the entries since.
fn select_past(PastBalance { account, before, resume }: &PastBalance) -> (Selection, Answer) {
    let Some(progress @ Progress { from: Some((at, passed)), through, .. }) = *resume else {
        let from = Some((*before, 0));
        let unopened = Progress { balance: 0, from, through: Timestamp::default(), mark: 0 };
        return (Selection::Key(Key::new(account, BALANCE)), Answer::Resume(unopened));
    };
    let prefix = Key::new(account, ENTRIES);
    let commit = |at: Timestamp| prefix.clone().then(&at.0.to_be_bytes());
    let page = PageSelection {
        start: commit(at).then(&u16::try_from(passed).unwrap_or(u16::MAX).to_be_bytes()),
        end: commit(through).then(&[0xff; 3]),
        is_reversed: false,
        limit: u32::MAX,
        filter: None,
        appended_at: Some(prefix.len()),
    };
    (Selection::Page(page), Answer::Resume(Progress { from: None, ..progress }))
}

fn open(opening: &Opening, draft: &mut Draft) -> Result<(), Stop> {
    let Opening { account, overdraft, currency, exist_ok } = opening;
    let key = Key::new(account, BALANCE);
    let tag = u8::from(*overdraft) * MAY_OVERDRAW + u8::from(currency.is_some()) * HAS_CURRENCY;
    // An account is never closed, so to find it open holds up none of its transfers.
    if let Some(balance) = draft.get_lasting(&key)? {
        let is_ok =
            *exist_ok && tag_of(&balance) == tag && currency_of(account, tag, draft)? == *currency;
        return if is_ok { Ok(()) } else { Err(Reason::ConditionFailed.into()) };
    }
    draft.write(&key, Some(Value::Counter { total: 0, tag }))?;
    currency.iter().try_for_each(|it| draft.write(&Key::new(account, CURRENCY), blob(it)))
}

fn tag_of(balance: &Value) -> u8 {
    let Value::Counter { tag, .. } = balance else { unreachable!("a balance is a counter") };
    *tag
}

fn currency_of(account: &str, tag: u8, draft: &mut Draft) -> Result<Option<Text>, Stop> {
    if tag & HAS_CURRENCY == 0 {
        return Ok(None);
    }
    let Some(Value::Blob(currency)) = draft.get_lasting(&Key::new(account, CURRENCY))? else {
        unreachable!("the currency is written with the balance")
    };
    Ok(Some(text(currency)))
}

fn bounds(tag: u8, amount: i64) -> Bounds {
    // A credit cannot overdraw. Without a bound that depends on its amount, all credits share one.
    let (min, below) = match tag & MAY_OVERDRAW != 0 || amount > 0 {
        true => (i64::MIN, Reason::OutOfBounds),
        false => (0, Reason::InsufficientFunds),
    };
    Bounds { min, max: i64::MAX, below }
}

fn cursor(name: &[u8]) -> Text {
    name[ENTRIES.len()..].iter().map(|byte| format!("{byte:02x}")).collect::<String>().into()
}

/// A timestamp, followed by an operation's index or else taken to have this one.
fn parse_cursor(cursor: &str, if_alone: u16) -> Option<(Timestamp, u16)> {
    let (timestamp, op) = cursor.split_at_checked(16)?;
    Some((timestamp.parse().ok()?, u16::from_str_radix(op, 16).unwrap_or(if_alone)))
}

fn entry(record: &[u8], timestamp: Timestamp) -> Entry {
    let (record, app): (Record, _) = codec::decode_first(record).expect("rows are checksummed");
    Entry {
        transaction: record.transaction,
        timestamp,
        amount: record.amount,
        counterparty: record.counterparty.into(),
        memo: record.memo.map(Text::from),
        time: None,
        app: app.first_chunk().map(|id| AppId(u64::from_be_bytes(*id)).alias()),
    }
}
