//! Records on their way into the log.

use std::{collections::VecDeque, time::Duration};

use ledgerline_protocol::{Moment, codec};
use ledgerline_replica::Replica;

use crate::state::Record;

/// An entry takes no more records once it is this large.
const ENTRY_BYTES: usize = 2 << 20;
/// Nobody waits for a finish to be logged, so it waits this long for a stage to share a sync with.
const FINISH_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Batches {
    batches: VecDeque<Batch>,
    /// Of the last one, as a guess at the next.
    last_bytes: usize,
}

struct Batch {
    records: Vec<u8>,
    due: Moment,
}

impl Batches {
    pub fn bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.records.len()).sum()
    }

    pub fn push(&mut self, record: &Record, now: Moment) {
        if self.batches.back().is_none_or(|batch| batch.records.len() >= ENTRY_BYTES) {
            self.batches.push_back(Batch {
                records: Vec::with_capacity(self.last_bytes * 3 / 2),
                due: now + FINISH_DELAY,
            });
        }
        let batch = self.batches.back_mut().expect("there is one now");
        codec::encode_into(record, &mut batch.records);
        if matches!(record, Record::Stage(..)) {
            batch.due = now;
        }
    }

    pub fn propose(&mut self, replica: &mut Replica, now: Moment) {
        if let Some(batch) =
            self.batches.pop_front_if(|batch| batch.due <= now && replica.can_propose())
        {
            self.last_bytes = batch.records.len();
            replica.propose(batch.records);
        }
    }
}
