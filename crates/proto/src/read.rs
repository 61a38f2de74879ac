//! Reads and their answers.

use ledgerline_model::past_balance::PastBalance;
use ledgerline_model::{
    Answer, Date, Invalid, Page, Query, Read, ReadRequest, ReadResponse, Scan, StoreKind, Text,
    Timestamp, TxnId, Versioned, doc, kv, ledger, limits, timer,
};

use crate::pb::{self, answer, read};
use crate::{convert_all, json, required, try_all};

impl From<ReadRequest> for pb::ReadRequest {
    fn from(ReadRequest { snapshot, reads }: ReadRequest) -> Self {
        Self { snapshot: snapshot.map(|at| at.0), reads: convert_all(reads), ..Self::default() }
    }
}

impl TryFrom<pb::ReadRequest> for ReadRequest {
    type Error = Invalid;

    fn try_from(pb::ReadRequest { snapshot, reads, .. }: pb::ReadRequest) -> Result<Self, Invalid> {
        Ok(Self { snapshot: snapshot.map(Timestamp), reads: try_all("reads", reads)? })
    }
}

impl From<Read> for pb::Read {
    fn from(Read { store, query }: Read) -> Self {
        let query = match query {
            Query::Kv(kv::Query::Get { partition, key }) => {
                read::Query::KvGet(pb::Get { partition, key })
            }
            Query::Doc(doc::Query::Get { partition, key }) => {
                read::Query::DocGet(pb::Get { partition, key })
            }
            Query::Timer(timer::Get { partition, key }) => {
                read::Query::TimerGet(pb::Get { partition, key })
            }
            Query::Ledger(ledger::Query::Balance { account }) => read::Query::Balance(account),
            Query::Store(scan) => read::Query::StoreScan((*scan).into()),
            Query::PastBalance(past) => read::Query::BalanceBefore(pb::BalanceBefore {
                account: past.account,
                before: past.before.0,
                resume: past.resume.map(|it| it.to_string().into()),
            }),
            Query::Timers(scan) => {
                let timer::Scan { partition, failed, after, limit } = *scan;
                read::Query::TimerScan(pb::TimerScan {
                    partition,
                    failed,
                    after,
                    limit: Some(limit),
                })
            }
            Query::Kv(kv::Query::Scan { .. })
            | Query::Doc(doc::Query::Scan { .. })
            | Query::Ledger(ledger::Query::Entries { .. })
            | Query::Range(_) => query.as_scan().expect("it is one").cloned().into(),
        };
        Self { store, query: Some(query) }
    }
}

impl From<Scan> for read::Query {
    fn from(Scan { kind, partition, after, before, reverse, limit, filter }: Scan) -> Self {
        let (limit, r#where) = (Some(limit), filter.map(|filter| filter.0.into()));
        match kind {
            StoreKind::Kv => Self::KvScan(pb::Scan { partition, after, limit, before, reverse }),
            StoreKind::Documents => {
                Self::DocScan(pb::DocScan { partition, after, limit, r#where, before, reverse })
            }
            StoreKind::Ledger => {
                Self::Entries(pb::Entries { account: partition, after, limit, before, reverse })
            }
        }
    }
}

impl TryFrom<pb::Read> for Read {
    type Error = Invalid;

    fn try_from(pb::Read { store, query }: pb::Read) -> Result<Self, Invalid> {
        let scan = |kind, partition, after, limit: Option<u32>| {
            Scan::new(kind, partition, after, limit.unwrap_or(limits::PAGE_ITEMS_DEFAULT))
        };
        let query = match required("op", query)? {
            read::Query::KvGet(pb::Get { partition, key }) => {
                Query::Kv(kv::Query::Get { partition, key })
            }
            read::Query::DocGet(pb::Get { partition, key }) => {
                Query::Doc(doc::Query::Get { partition, key })
            }
            read::Query::TimerGet(pb::Get { partition, key }) => {
                Query::Timer(timer::Get { partition, key })
            }
            read::Query::StoreScan(scan) => Query::Store(Box::new(scan.into())),
            read::Query::BalanceBefore(pb::BalanceBefore { account, before, resume }) => {
                let resume = resume.map(|it| it.parse()).transpose()?;
                Query::PastBalance(
                    PastBalance { account, before: Timestamp(before), resume }.into(),
                )
            }
            read::Query::TimerScan(pb::TimerScan { partition, failed, after, limit }) => {
                let limit = limit.unwrap_or(limits::PAGE_ITEMS_DEFAULT);
                Query::Timers(timer::Scan { partition, failed, after, limit }.into())
            }
            read::Query::Balance(account) => Query::Ledger(ledger::Query::Balance { account }),
            read::Query::KvScan(pb::Scan { partition, after, limit, before, reverse }) => {
                Scan { before, reverse, ..scan(StoreKind::Kv, partition, after, limit) }.into()
            }
            read::Query::DocScan(pb::DocScan {
                partition,
                after,
                limit,
                r#where,
                before,
                reverse,
            }) => {
                let (filter, onwards) =
                    (r#where.map(json), scan(StoreKind::Documents, partition, after, limit));
                Scan { before, reverse, filter, ..onwards }.into()
            }
            read::Query::Entries(pb::Entries { account, after, limit, before, reverse }) => {
                Scan { before, reverse, ..scan(StoreKind::Ledger, account, after, limit) }.into()
            }
        };
        Ok(Self { store, query })
    }
}

impl From<ReadResponse> for pb::ReadResponse {
    fn from(ReadResponse { snapshot, results, stale, warnings }: ReadResponse) -> Self {
        Self {
            snapshot: snapshot.0,
            results: convert_all(results),
            stale,
            warnings: convert_all(warnings),
        }
    }
}

impl TryFrom<pb::ReadResponse> for ReadResponse {
    type Error = Invalid;

    fn try_from(response: pb::ReadResponse) -> Result<Self, Invalid> {
        let pb::ReadResponse { snapshot, results, stale, warnings } = response;
        let results = try_all("results", results)?;
        Ok(Self { snapshot: Timestamp(snapshot), results, stale, warnings: convert_all(warnings) })
    }
}

impl From<Answer> for pb::Answer {
    fn from(answer: Answer) -> Self {
        let kind = match answer {
            Answer::Value(found) => answer::Kind::KvGet(found.into()),
            Answer::Document(found) => answer::Kind::DocGet(found.into()),
            Answer::Values(page) => answer::Kind::KvScan(page.into()),
            Answer::Documents(Page { items, next }) => {
                let items = items.into_iter().map(as_text).collect();
                answer::Kind::DocScan(Page { items, next }.into())
            }
            Answer::Timer(found) => answer::Kind::Timer(found.map(Into::into).unwrap_or_default()),
            Answer::Rows(Page { items, next }) => {
                answer::Kind::StoreScan(pb::RowPage { items: convert_all(items), next })
            }
            Answer::Resume(progress) => answer::Kind::Resume(progress.to_string().into()),
            Answer::Timers(Page { items, next }) => {
                answer::Kind::TimerScan(pb::TimerPage { items: convert_all(items), next })
            }
            Answer::Balance(balance) => answer::Kind::Balance(pb::Balance { balance }),
            Answer::Entries(Page { items, next }) => {
                answer::Kind::Entries(pb::EntryPage { items: convert_all(items), next })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::Answer> for Answer {
    type Error = Invalid;

    fn try_from(answer: pb::Answer) -> Result<Self, Invalid> {
        Ok(match required("kind", answer.kind)? {
            answer::Kind::KvGet(item) => Self::Value(found(item)?),
            answer::Kind::DocGet(item) => Self::Document(found(item)?),
            answer::Kind::KvScan(page) => Self::Values(required("value", page.into_page())?),
            answer::Kind::DocScan(page) => {
                let Page { items, next } = required("value", page.into_page())?;
                let items = items.into_iter().map(as_document).collect::<Result<_, _>>()?;
                Self::Documents(Page { items, next })
            }
            answer::Kind::Timer(timer) => Self::Timer(timer_in(timer)?),
            answer::Kind::TimerScan(pb::TimerPage { items, next }) => {
                Self::Timers(Page { items: try_all("items", items)?, next })
            }
            answer::Kind::Resume(progress) => Self::Resume(progress.parse()?),
            answer::Kind::StoreScan(pb::RowPage { items, next }) => {
                Self::Rows(Page { items: try_all("items", items)?, next })
            }
            answer::Kind::Balance(pb::Balance { balance }) => Self::Balance(balance),
            answer::Kind::Entries(pb::EntryPage { items, next }) => {
                Self::Entries(Page { items: try_all("items", items)?, next })
            }
        })
    }
}

impl<V: Into<pb::Value>> From<Option<Versioned<V>>> for pb::Item {
    fn from(found: Option<Versioned<V>>) -> Self {
        let Some(Versioned { value, version }) = found else { return Self::default() };
        Self { key: Text::default(), value: Some(value.into()), version: version.0 }
    }
}

impl TryFrom<pb::Item> for kv::Item {
    type Error = Invalid;

    fn try_from(pb::Item { key, value, version }: pb::Item) -> Result<Self, Invalid> {
        Ok(Self { key, value: required("value", value)?.try_into()?, version: Timestamp(version) })
    }
}

impl From<Versioned<timer::State>> for pb::Timer {
    fn from(Versioned { value, version }: Versioned<timer::State>) -> Self {
        Self {
            due_ms: Some(value.due.0),
            version: version.0,
            failure: value.failure.map(Into::into),
        }
    }
}

fn timer_in(timer: pb::Timer) -> Result<Option<Versioned<timer::State>>, Invalid> {
    let failure = timer.failure.map(TryInto::try_into).transpose()?;
    let state = timer.due_ms.map(|due_ms| timer::State { due: Date(due_ms), failure });
    Ok(state.map(|value| Versioned { value, version: Timestamp(timer.version) }))
}

impl From<timer::Item> for pb::TimerItem {
    fn from(timer::Item { partition, key, state, version }: timer::Item) -> Self {
        Self { partition, key, timer: Some(Versioned { value: state, version }.into()) }
    }
}

impl TryFrom<pb::TimerItem> for timer::Item {
    type Error = Invalid;

    fn try_from(pb::TimerItem { partition, key, timer }: pb::TimerItem) -> Result<Self, Invalid> {
        let found = required("due_ms", timer_in(required("timer", timer)?)?)?;
        Ok(Self { partition, key, state: found.value, version: found.version })
    }
}

impl From<ledger::Entry> for pb::Entry {
    fn from(entry: ledger::Entry) -> Self {
        let ledger::Entry { transaction, timestamp, amount, counterparty, memo, time, app } = entry;
        let time_ms = time.map(|it| it.0);
        let transaction = transaction.to_bytes().into();
        Self { transaction, timestamp: timestamp.0, amount, counterparty, memo, time_ms, app }
    }
}

impl TryFrom<pb::Entry> for ledger::Entry {
    type Error = Invalid;

    fn try_from(entry: pb::Entry) -> Result<Self, Invalid> {
        let pb::Entry { transaction, timestamp, amount, counterparty, memo, time_ms, app } = entry;
        let (timestamp, time) = (Timestamp(timestamp), time_ms.map(Date));
        let transaction = TxnId::from_bytes(&transaction)?;
        Ok(Self { transaction, timestamp, amount, counterparty, memo, time, app })
    }
}

fn as_text(doc::Item { key, body, version }: doc::Item) -> kv::Item {
    kv::Item { key, value: kv::Value::Text(body.0.into()), version }
}

fn as_document(kv::Item { key, value, version }: kv::Item) -> Result<doc::Item, Invalid> {
    Ok(doc::Item { key, body: pb::Value::from(value).try_into()?, version })
}

fn found<V>(item: pb::Item) -> Result<Option<Versioned<V>>, Invalid>
where
    V: TryFrom<pb::Value, Error = Invalid>,
{
    let value = item.value.map(V::try_from).transpose()?;
    Ok(value.map(|value| Versioned { value, version: Timestamp(item.version) }))
}
