//! The results of a replica's jobs, which its driver runs and hands back.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_storage::table::Written;
use ledgerline_storage::{Excerpt, Fault, Segment};

use crate::annex::Proposal;
use crate::basics::Member;
use crate::catch_up::check::Check;
use crate::catch_up::transfer::Stored;
use crate::durable::scrub::Findings;
use crate::lending;
use crate::lending::backfill::{Filled, Piece, Wish};
use crate::parcels::{ParcelId, coding::Rebuilt, outbox::Packed};
use crate::rollback::content::Draft;

/// The result of a job.
pub struct Done {
    pub(crate) result: Result<Finished, Fault>,
    pub(crate) took: Option<Duration>,
}

impl Done {
    /// Of a job that the replica need not hear about.
    pub fn of_a_chore() -> Self {
        Self { result: Ok(Finished::Chore), took: None }
    }

    pub fn has_failed(&self) -> bool {
        self.result.is_err()
    }

    /// Says how long the job took, for the statistics. Otherwise that is taken to be until the turn
    /// that hears of it.
    pub fn after(self, took: Duration) -> Self {
        Self { took: Some(took), ..self }
    }
}

pub(crate) enum Finished {
    Frame,
    Packed { term: u64, entry: Proposal, draft: Draft },
    Parcel { id: ParcelId, packed: Box<Packed> },
    Rebuilt(Rebuilt),
    Segment(Segment),
    Flush(Written),
    Merge(Written),
    Removed { frame: u64 },
    Archived,
    ArchiveRead { to: Member, index: u64, offset: u64, excerpt: Option<Excerpt> },
    ChunkRead { to: Member, run: u64, offset: u64, bytes: Bytes },
    ChunkWritten(Stored),
    Scrubbed(Findings),
    Checked(Box<Check>),
    Lending(lending::Finished),
    TrailRead { to: Member, wish: Wish, piece: Result<Piece, Fault> },
    Backfilled(Filled),
    Fetched,
    Digest { applied_index: u64, digest: u64 },
    Chore,
}
