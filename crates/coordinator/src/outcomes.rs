//! What a decision group's log builds: each id's one outcome, which is the first in the log.
//!
//! A transaction is committed at the instant its record here is replicated. The same record answers
//! a client that asks again and a shard that is in doubt. Records lie in the table in the order of
//! their ids' own times, so looking for a new id reads nothing from the disk.

use std::{ops::ControlFlow, sync::Arc};

use ledgerline_model::{Outcome, Term};
use ledgerline_protocol::{TxnKey, codec, probe};
use ledgerline_storage::table::{Retention, Verdict, group_of};
use ledgerline_storage::{Fault, Table};
use serde::{Deserialize, Serialize};

/// An entry of a decision group's log is these, end to end.
#[derive(Serialize, Deserialize)]
pub enum Record {
    /// `sequence` names the attempt, whose term is the entry's own.
    Decide { txn: TxnKey, digest: Option<u64>, sequence: u64, outcome: Outcome },
    /// Ids dated before this can no longer get an outcome, or be asked about by clients.
    Expire { before_ms: u64 },
    /// No shard can need the outcomes of ids dated before this.
    Collect { before_ms: u64 },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Decided {
    pub outcome: Outcome,
    /// Of the transaction's content. `None` if the id was cancelled, whatever its content.
    pub digest: Option<u64>,
    /// The attempt that a commit belongs to. Any other attempt under the id is aborted.
    pub attempt: (Term, u64),
}

/// Saved with each checkpoint of the table.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Horizons {
    pub expired_before_ms: u64,
    pub collected_before_ms: u64,
}

impl Horizons {
    pub fn has_expired(&self, txn: TxnKey) -> bool {
        txn.id.unix_ms() < self.expired_before_ms
    }

    /// For a decision, returns the id and its outcome, which is `None` if it has expired.
    pub fn apply(
        &mut self,
        record: Record,
        term: Term,
        table: &mut Table,
    ) -> Result<Option<(TxnKey, Option<Decided>)>, Fault> {
        match record {
            Record::Decide { txn, .. } if self.has_expired(txn) => {
                probe!("an id expires on its way to the log");
                return Ok(Some((txn, None)));
            }
            Record::Decide { txn, digest, sequence, outcome } => {
                let first = find(table, txn)?.unwrap_or_else(|| {
                    let decided = Decided { outcome, digest, attempt: (term, sequence) };
                    table.push(&key(txn), |row| codec::encode_into(&decided, row));
                    decided
                });
                return Ok(Some((txn, Some(first))));
            }
            Record::Expire { before_ms } => {
                self.expired_before_ms = self.expired_before_ms.max(before_ms);
            }
            Record::Collect { before_ms } => {
                probe!("outcomes are collected");
                self.collected_before_ms = self.collected_before_ms.max(before_ms);
            }
        }
        Ok(None)
    }

    pub fn retention(&self) -> Retention {
        let lowest_group = self.collected_before_ms;
        let sieve = move |key: &[u8], _: &[u8]| {
            if group_of(key) < lowest_group { Verdict::Tombstone } else { Verdict::Keep }
        };
        Retention { sieve: Arc::new(sieve), lowest_group, filtered: false }
    }

    pub fn digest(&self, table: &Table) -> Result<u64, Fault> {
        table.digest(|key, row| (group_of(key) >= self.collected_before_ms).then(|| row.to_vec()))
    }
}

pub fn find(table: &Table, txn: TxnKey) -> Result<Option<Decided>, Fault> {
    table.values(&key(txn), |row| ControlFlow::Break(codec::decode(row).expect("checksummed")))
}

/// An id begins with six bytes of milliseconds, so two zeros before it make those its group.
fn key(txn: TxnKey) -> [u8; 26] {
    let mut key = [0; 26];
    key[2..18].copy_from_slice(&txn.id.to_bytes());
    key[18..].copy_from_slice(&txn.app.0.to_be_bytes());
    key
}
