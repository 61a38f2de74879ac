//! What the log builds. This is the only code that writes to the table.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_model::Timestamp;
use ledgerline_protocol::{AttemptId, Decision, TxnKey, codec};
use ledgerline_storage::Table;
use serde::{Deserialize, Serialize};

use crate::effect::{Intent, Starts};

/// An entry of a shard's log is these, end to end.
#[derive(Serialize, Deserialize)]
pub enum Record<'a> {
    Stage(AttemptId, TxnKey, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A commit says what its counters held, so that followers never read the table.
    Finish(AttemptId, Decision, Starts),
}

/// Saved with each checkpoint of the table.
#[derive(Default, Serialize, Deserialize)]
pub struct State {
    /// Voted for, and not yet finished in the log.
    pub intents: BTreeMap<AttemptId, Intent>,
    /// The highest commit applied.
    pub newest: Timestamp,
    /// Snapshots before this may have lost versions. Each replica moves its own.
    pub horizon: Timestamp,
}

pub enum Applied {
    Staged(AttemptId),
    Committed(AttemptId, Intent, Timestamp),
    Aborted,
}

impl State {
    pub fn apply(&mut self, record: Record, entry: &Bytes, table: &mut Table) -> Applied {
        let (attempt, decision, starts) = match record {
            Record::Stage(attempt, txn, effects) => {
                let intent = Intent { txn, effects: entry.slice_ref(effects) };
                assert!(self.intents.insert(attempt, intent).is_none(), "staged twice");
                return Applied::Staged(attempt);
            }
            Record::Finish(attempt, decision, starts) => (attempt, decision, starts),
        };
        let intent = self.intents.remove(&attempt).expect("a finish follows its stage");
        let Decision::Commit(at) = decision else { return Applied::Aborted };
        for (key, version) in intent.versions(at, &starts) {
            table.push(&key, |row| codec::encode_into(&version, row));
        }
        self.newest = self.newest.max(at);
        Applied::Committed(attempt, intent, at)
    }
}
