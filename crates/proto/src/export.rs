//! Scans of whole stores.

use ledgerline_model::export::{Row, StoreScan};
use ledgerline_model::{Invalid, Timestamp, doc, kv, limits};

use crate::pb::{self, row::Content};
use crate::{json, required};

impl From<StoreScan> for pb::StoreScan {
    fn from(StoreScan { part, parts, after, limit }: StoreScan) -> Self {
        Self { part, parts, after, limit: Some(limit) }
    }
}

impl From<pb::StoreScan> for StoreScan {
    fn from(pb::StoreScan { part, parts, after, limit }: pb::StoreScan) -> Self {
        Self {
            part,
            parts: parts.max(1),
            after,
            limit: limit.unwrap_or(limits::PAGE_ITEMS_DEFAULT),
        }
    }
}

impl From<Row> for pb::Row {
    fn from(row: Row) -> Self {
        let keyed = |partition, key, Timestamp(version), content| Self {
            partition,
            key,
            version,
            content: Some(content),
            ..Self::default()
        };
        match row {
            Row::Value { partition, item } => {
                keyed(partition, item.key, item.version, Content::Value(item.value.into()))
            }
            Row::Document { partition, item } => {
                keyed(partition, item.key, item.version, Content::Body(item.body.0.into()))
            }
            Row::Account { account: partition, balance, overdraft, currency } => {
                let content = Some(Content::Balance(balance));
                Self { partition, content, overdraft, currency, ..Self::default() }
            }
        }
    }
}

impl TryFrom<pb::Row> for Row {
    type Error = Invalid;

    fn try_from(row: pb::Row) -> Result<Self, Invalid> {
        let pb::Row { partition, key, version, content, overdraft, currency } = row;
        let version = Timestamp(version);
        Ok(match required("content", content)? {
            Content::Value(it) => {
                Self::Value { partition, item: kv::Item { key, value: it.try_into()?, version } }
            }
            Content::Body(it) => {
                Self::Document { partition, item: doc::Item { key, body: json(it), version } }
            }
            Content::Balance(balance) => {
                Self::Account { account: partition, balance, overdraft, currency }
            }
        })
    }
}
