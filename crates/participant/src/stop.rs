//! How an operation or a read ends early.

use ledgerline_model::Reason;
use ledgerline_storage::{Fault, Miss};

/// Why an operation or a read cannot go on.
#[derive(Debug)]
pub enum Stop {
    /// It fails, however the undecided attempts end.
    Refused(Reason),
    /// It depends on an undecided attempt.
    Blocked,
    /// The request has made the shard examine as much data as one request may.
    TooLarge,
    /// The request has had its slice of the thread. The same call goes on from where it stopped.
    Paused,
    /// It needs data that is not in the page cache. A read goes on from where it stopped.
    Missed(Miss),
    Fault(Fault),
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Miss(miss) => Self::Missed(miss),
            fault => Self::Fault(fault),
        }
    }
}

impl From<Reason> for Stop {
    fn from(reason: Reason) -> Self {
        Self::Refused(reason)
    }
}
