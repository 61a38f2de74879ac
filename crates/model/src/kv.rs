//! The key-value store: strings and bounded counters, ordered by key within a partition.

use serde::{Deserialize, Serialize};

use crate::access::Right;
use crate::content::{Content, Field};
use crate::form::{self, Checked};
use crate::{Condition, Limits, Operation, Question, Risk, Text, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    Text(Text),
    Counter(i64),
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<i64> for Value {
    fn from(count: i64) -> Self {
        Self::Counter(count)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    pub partition: Text,
    pub key: Text,
    pub change: Change,
    pub condition: Option<Condition<Value>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Put(Text),
    Delete,
    /// Changes nothing: the operation is its condition.
    Check,
    /// Adds to a counter, within bounds on the result. A missing key counts as 0.
    Add {
        delta: i64,
        min: Option<i64>,
        max: Option<i64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    Get { partition: Text, key: Text },
    Scan { partition: Text, after: Option<Text>, limit: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub key: Text,
    pub value: Value,
    pub version: Timestamp,
}

impl Field for Value {
    fn add_to<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        match self {
            Self::Text(text) => content.add("text").add(text),
            Self::Counter(count) => content.add("counter").add(count),
        }
    }
}

impl Operation for Op {
    fn check(&self, limits: &Limits) -> Checked {
        form::place(limits, &self.partition, &self.key)?;
        match &self.change {
            Change::Put(value) => form::length("value", value.len(), limits.value_bytes),
            Change::Add { min, max, .. } => {
                let is_ordered = min.zip(*max).is_none_or(|(min, max)| min <= max);
                form::require(is_ordered, "min", "must not be above `max`")
            }
            Change::Delete | Change::Check => Ok(()),
        }
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        let Self { partition, key, change, condition } = self;
        match change {
            Change::Put(value) => content.add("kv.put").add(value),
            Change::Delete => content.add("kv.delete"),
            Change::Check => content.add("kv.check"),
            Change::Add { delta, min, max } => content.add("kv.add").add(delta).add(min).add(max),
        };
        content.add(partition).add(key).add(condition)
    }

    fn risk(&self, _: usize) -> Risk {
        match (&self.change, &self.condition) {
            (Change::Add { min: None, max: None, .. }, None) => Risk::None,
            (Change::Add { .. }, None) | (_, Some(_)) => Risk::GuardedKey,
            (Change::Put(_) | Change::Delete | Change::Check, None) => Risk::Write,
        }
    }

    fn needs(&self, allow: impl Fn(Right, &str) -> Checked) -> Checked {
        let is_bounded = match self.change {
            Change::Check => return allow(Right::Read, &self.partition),
            Change::Add { min, max, .. } => min.or(max).is_some(),
            Change::Put(_) | Change::Delete => false,
        };
        allow(Right::Write, &self.partition)?;
        if is_bounded || self.condition.is_some() {
            allow(Right::Read, &self.partition)?;
        }
        Ok(())
    }
}

impl Question for Query {
    fn check(&self, limits: &Limits) -> Checked {
        match self {
            Self::Get { partition, key } => form::place(limits, partition, key),
            Self::Scan { partition, after, limit } => {
                form::name(limits, "partition", partition)?;
                form::page(limits, after, *limit)
            }
        }
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        match self {
            Self::Get { partition, key } => content.add("kv.get").add(partition).add(key),
            Self::Scan { partition, after, limit } => {
                content.add("kv.scan").add(partition).add(after).add(&i64::from(*limit))
            }
        }
    }
}
