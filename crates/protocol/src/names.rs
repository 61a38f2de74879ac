//! What messages call leaders, questions, transactions and attempts by.

use ledgerline_model::{AppId, GroupId, NodeId, Term, TxnId, partition_hash};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    pub node: NodeId,
    pub term: Term,
}

/// Ties an answer to its question. A term alone would not do: a group on old disks has its terms again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce {
    /// What the asker drew at random when it started.
    pub life: u64,
    pub term: Term,
    /// When its reign began. A machine that is resumed from a snapshot has the same life again.
    pub unix_ms: u64,
}

/// One try at a transaction, by one leader of its decision group. Shards track attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub group: GroupId,
    pub term: Term,
    pub sequence: u64,
}

/// An id within its application's own space, so that none can see or cancel another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnKey {
    pub id: TxnId,
    pub app: AppId,
}

/// Stands for the name of an entry of the registry, in eight bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryTag([u8; 8]);

impl EntryTag {
    pub fn of(name: &str) -> Self {
        Self(partition_hash(name).to_le_bytes())
    }
}
