//! The document store: JSON bodies, ordered by key within a partition.

use serde::{Deserialize, Serialize};

use crate::{Condition, Json, Text, Timestamp};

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
