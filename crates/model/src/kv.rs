//! The key-value store: strings and bounded counters, ordered by key within a partition.

use serde::{Deserialize, Serialize};

use crate::{Condition, Text, Timestamp};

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
