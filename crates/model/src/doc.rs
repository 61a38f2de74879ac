//! The document store: JSON bodies, ordered by key within a partition.

use serde::{Deserialize, Serialize};

use crate::access::Right;
use crate::content::Content;
use crate::form::{self, Checked};
use crate::{Condition, Json, Limits, Operation, Question, Risk, Text, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    pub partition: Text,
    pub key: Text,
    pub change: Change,
    pub condition: Option<Condition<Json>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Put(Json),
    /// An RFC 7396 merge patch. Patching a missing document creates it.
    Patch(Json),
    Delete,
    /// Changes nothing: the operation is its condition.
    Check,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Get {
        partition: Text,
        key: Text,
    },
    Scan {
        partition: Text,
        after: Option<Text>,
        limit: u32,
        /// An object. A document matches if each of these top-level fields is equal in it.
        filter: Option<Json>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub key: Text,
    pub body: Json,
    pub version: Timestamp,
}

impl Operation for Op {
    fn check(&self, limits: &Limits) -> Checked {
        form::place(limits, &self.partition, &self.key)
    }

    fn respelled(&self, limits: &Limits) -> Checked<Option<Self>> {
        let condition = match &self.condition {
            Some(Condition::Equals(wanted)) => {
                form::respell(limits, "if.equals", wanted)?.map(Condition::Equals)
            }
            Some(Condition::Absent | Condition::Present | Condition::Version(_)) | None => None,
        };
        let change = match &self.change {
            Change::Put(body) => form::respell(limits, "body", body)?.map(Change::Put),
            Change::Patch(body) => form::respell(limits, "body", body)?.map(Change::Patch),
            Change::Delete | Change::Check => None,
        };
        Ok((condition.is_some() || change.is_some()).then(|| Self {
            partition: self.partition.clone(),
            key: self.key.clone(),
            change: change.unwrap_or_else(|| self.change.clone()),
            condition: condition.or_else(|| self.condition.clone()),
        }))
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        let Self { partition, key, change, condition } = self;
        match change {
            Change::Put(body) => content.add("doc.put").add(body),
            Change::Patch(body) => content.add("doc.patch").add(body),
            Change::Delete => content.add("doc.delete"),
            Change::Check => content.add("doc.check"),
        };
        content.add(partition).add(key).add(condition)
    }

    fn risk(&self, _: usize) -> Risk {
        if self.condition.is_some() { Risk::GuardedDocument } else { Risk::Write }
    }

    fn needs(&self, allow: impl Fn(Right, &str) -> Checked) -> Checked {
        match self.change {
            Change::Check => return allow(Right::Read, &self.partition),
            Change::Put(_) | Change::Patch(_) | Change::Delete => {
                allow(Right::Write, &self.partition)?;
            }
        }
        self.condition.iter().try_for_each(|_| allow(Right::Read, &self.partition))
    }
}

impl Question for Query {
    fn check(&self, limits: &Limits) -> Checked {
        match self {
            Self::Get { partition, key } => form::place(limits, partition, key),
            Self::Scan { partition, after, limit, filter: _ } => {
                form::name(limits, "partition", partition)?;
                form::page(limits, after, *limit)
            }
        }
    }

    fn respelled(&self, limits: &Limits) -> Checked<Option<Self>> {
        match self {
            Self::Get { .. } | Self::Scan { filter: None, .. } => Ok(None),
            Self::Scan { partition, after, limit, filter: Some(given) } => {
                Ok(form::respell_filter(limits, given)?.map(|filter| {
                    let (partition, after, filter) =
                        (partition.clone(), after.clone(), Some(filter));
                    Self::Scan { partition, after, limit: *limit, filter }
                }))
            }
        }
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        match self {
            Self::Get { partition, key } => content.add("doc.get").add(partition).add(key),
            Self::Scan { partition, after, limit, filter } => {
                content.add("doc.scan").add(partition).add(after).add(&i64::from(*limit));
                content.add(filter)
            }
        }
    }
}
