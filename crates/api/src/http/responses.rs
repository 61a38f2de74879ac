//! The JSON of responses. These types are the encoder, and also the source of `/openapi.json`.

use ledgerline_model::claim::Run;
use ledgerline_model::explain::At;
use ledgerline_model::{
    Answer, Json, Page, ReadResponse, Reason, Text, Timestamp, TxnId, doc, export, kv, ledger,
    timer,
};
use serde::{Serialize, Serializer};
use utoipa::ToSchema;

use super::{integer::Digits, requests::Document, schemas, sent_op, verbatim::Verbatim};

#[derive(Serialize, ToSchema)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    /// Final.
    Committed {
        #[schema(value_type = schemas::Id)]
        id: TxnId,
        #[schema(value_type = schemas::Timestamp)]
        timestamp: Timestamp,
        /// The keys that its `kv.claim` took, ascending. It is left out if there was none.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        #[schema(value_type = Vec<String>, required = false)]
        claimed: Vec<Text>,
    },
    /// Final.
    Aborted {
        #[schema(value_type = schemas::Id)]
        id: TxnId,
        #[schema(schema_with = schemas::reason)]
        reason: Reason,
        /// The index of the operation to blame, if one is.
        op: Option<u16>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<schemas::At>)]
        at: Option<At>,
    },
    /// It may have committed, or may yet.
    Unknown {
        #[schema(value_type = schemas::Id)]
        id: TxnId,
        detail: String,
    },
}

pub fn keys_of(claimed: Option<Run>) -> Vec<Text> {
    claimed.map_or_else(Vec::new, |run| run.keys().collect())
}

#[derive(Serialize, ToSchema)]
pub struct ReadResults {
    #[schema(value_type = schemas::Timestamp)]
    snapshot: Timestamp,
    results: Vec<ReadResult>,
    /// The request named a snapshot, and one of its reads would already answer differently:
    /// a transaction based on it is doomed.
    stale: bool,
    /// About reads that found nothing, and may have asked the wrong thing. They are for people to read.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    warnings: Vec<String>,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum ReadResult {
    /// Of `kv.get`. Both are null if the key is absent.
    Value {
        #[schema(required)]
        value: Option<KvValue>,
        /// Only for a counter.
        #[serde(skip_serializing_if = "Option::is_none")]
        value_text: Option<Digits>,
        #[schema(value_type = Option<schemas::Timestamp>, required)]
        version: Option<Timestamp>,
    },
    /// Of `doc.get`. Both are null if the key is absent.
    Document {
        #[schema(value_type = Document)]
        body: Option<Document>,
        #[schema(value_type = Option<schemas::Timestamp>, required)]
        version: Option<Timestamp>,
    },
    /// Of `ledger.balance`. Null for an account that was never opened.
    Balance {
        #[schema(required)]
        balance: Option<i64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        balance_text: Option<Digits>,
    },
    /// Of `timer.get`. All are null if the timer has fired, was cancelled, or was never set.
    Timer {
        /// `pending`, or `failed` if its transaction was refused.
        #[schema(required)]
        state: Option<&'static str>,
        /// An RFC 3339 date.
        #[schema(required)]
        due: Option<String>,
        #[schema(value_type = Option<schemas::Timestamp>, required)]
        version: Option<Timestamp>,
        /// Why it failed, as for an abort.
        #[schema(value_type = Option<String>)]
        reason: Option<Reason>,
        /// The index of the operation to blame, among the timer's own.
        op: Option<u16>,
    },
    /// Of a `ledger.balance` that has more entries to go through. Send it again with this, at any snapshot.
    Unfinished { resume: String },
    /// Of `kv.scan`, `doc.scan`, `ledger.entries`, `timer.scan` and `store.scan`.
    Page {
        items: Vec<Item>,
        /// Pass it as `after` to go on, or in reverse as `before`. A short page may still have one; the last page has none.
        #[schema(required)]
        next: Option<String>,
    },
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum Item {
    Value {
        /// Only in a scan of a whole store.
        #[serde(skip_serializing_if = "Option::is_none")]
        partition: Option<String>,
        key: String,
        value: KvValue,
        /// Only for a counter.
        #[serde(skip_serializing_if = "Option::is_none")]
        value_text: Option<Digits>,
        #[schema(value_type = schemas::Timestamp)]
        version: Timestamp,
    },
    Document {
        /// Only in a scan of a whole store.
        #[serde(skip_serializing_if = "Option::is_none")]
        partition: Option<String>,
        key: String,
        body: Document,
        #[schema(value_type = schemas::Timestamp)]
        version: Timestamp,
    },
    Account {
        account: String,
        balance: i64,
        balance_text: Digits,
        overdraft: bool,
        currency: Option<String>,
    },
    Entry {
        #[schema(value_type = schemas::Id)]
        transaction: TxnId,
        #[schema(value_type = schemas::Timestamp)]
        timestamp: Timestamp,
        /// Negative for a debit.
        amount: i64,
        amount_text: Digits,
        counterparty: String,
        memo: Option<String>,
        /// The second of the commit, as an RFC 3339 date. Null if that was before the cluster kept dates.
        time: Option<String>,
        /// The application that sent the transfer, if the cluster has tokens.
        app: Option<String>,
    },
    /// Its fields are those of `timer.get`.
    Timer {
        partition: String,
        key: String,
        state: &'static str,
        due: String,
        #[schema(value_type = schemas::Timestamp)]
        version: Timestamp,
        #[schema(value_type = Option<String>)]
        reason: Option<Reason>,
        op: Option<u16>,
    },
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum KvValue {
    Text(String),
    Counter(i64),
}

impl From<ReadResponse> for ReadResults {
    fn from(ReadResponse { snapshot, results, stale, warnings }: ReadResponse) -> Self {
        Self { snapshot, results: results.into_iter().map(Into::into).collect(), stale, warnings }
    }
}

impl From<Answer> for ReadResult {
    fn from(answer: Answer) -> Self {
        match answer {
            Answer::Value(found) => {
                let value_text = found.as_ref().and_then(|it| digits(&it.value));
                let (value, version) = found.map(|it| (it.value.into(), it.version)).unzip();
                Self::Value { value, value_text, version }
            }
            Answer::Document(found) => {
                let (body, version) = found.map(|it| (it.value.into(), it.version)).unzip();
                Self::Document { body, version }
            }
            Answer::Balance(balance) => {
                Self::Balance { balance, balance_text: balance.map(Digits) }
            }
            Answer::Timer(found) => {
                let (timer, version) = found.map(|it| (it.value, it.version)).unzip();
                let failure = timer.and_then(|it| it.failure);
                Self::Timer {
                    state: timer.map(name_of),
                    due: timer.map(|it| it.due.to_string()),
                    version,
                    reason: failure.map(|it| it.reason),
                    op: failure.and_then(|it| it.op),
                }
            }
            Answer::Values(page) => page.into(),
            Answer::Documents(page) => page.into(),
            Answer::Entries(page) => page.into(),
            Answer::Rows(page) => page.into(),
            Answer::Timers(page) => page.into(),
            Answer::Resume(progress) => Self::Unfinished { resume: progress.to_string() },
        }
    }
}

impl<T: Into<Item>> From<Page<T>> for ReadResult {
    fn from(Page { items, next }: Page<T>) -> Self {
        let items = items.into_iter().map(Into::into).collect();
        Self::Page { items, next: next.map(Into::into) }
    }
}

impl From<kv::Item> for Item {
    fn from(kv::Item { key, value, version }: kv::Item) -> Self {
        Self::Value {
            partition: None,
            key: key.into(),
            value_text: digits(&value),
            value: value.into(),
            version,
        }
    }
}

impl From<doc::Item> for Item {
    fn from(doc::Item { key, body, version }: doc::Item) -> Self {
        Self::Document { partition: None, key: key.into(), body: body.into(), version }
    }
}

impl From<export::Row> for Item {
    fn from(row: export::Row) -> Self {
        let (name, mut item) = match row {
            export::Row::Value { partition, item } => (partition, Self::from(item)),
            export::Row::Document { partition, item } => (partition, Self::from(item)),
            export::Row::Account { account, balance, overdraft, currency } => {
                let (account, currency) = (account.into(), currency.map(Into::into));
                return Self::Account {
                    account,
                    balance,
                    balance_text: Digits(balance),
                    overdraft,
                    currency,
                };
            }
        };
        if let Self::Value { partition, .. } | Self::Document { partition, .. } = &mut item {
            *partition = Some(name.into());
        }
        item
    }
}

impl From<ledger::Entry> for Item {
    fn from(entry: ledger::Entry) -> Self {
        let ledger::Entry { transaction, timestamp, amount, counterparty, memo, time, app } = entry;
        let (counterparty, memo) = (counterparty.into(), memo.map(Into::into));
        Self::Entry {
            transaction,
            timestamp,
            amount,
            amount_text: Digits(amount),
            counterparty,
            memo,
            time: time.map(|it| it.to_string()),
            app: app.map(Into::into),
        }
    }
}

impl From<timer::Item> for Item {
    fn from(timer::Item { partition, key, state, version }: timer::Item) -> Self {
        Self::Timer {
            partition: partition.into(),
            key: key.into(),
            state: name_of(state),
            due: state.due.to_string(),
            version,
            reason: state.failure.map(|it| it.reason),
            op: state.failure.and_then(|it| it.op),
        }
    }
}

fn name_of(state: timer::State) -> &'static str {
    if state.failure.is_some() { "failed" } else { "pending" }
}

fn digits(value: &kv::Value) -> Option<Digits> {
    if let kv::Value::Counter(count) = *value { Some(Digits(count)) } else { None }
}

impl From<kv::Value> for KvValue {
    fn from(value: kv::Value) -> Self {
        match value {
            kv::Value::Text(text) => Self::Text(text.into()),
            kv::Value::Counter(count) => Self::Counter(count),
        }
    }
}

impl From<Json> for Document {
    fn from(json: Json) -> Self {
        Self(Verbatim(json.0))
    }
}

impl Serialize for Document {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        sent_op::Document(&self.0.0).serialize(serializer)
    }
}
