//! What the write-ahead log holds. Disks keep these, so a change of their encoding is a new format.

use bytes::Bytes;
use ledgerline_storage::table::RunInfo;
use serde::{Deserialize, Serialize};

use crate::basics::{Member, Position};
use crate::durable::manifest::Manifest;
use crate::durable::scrub;
use crate::rollback::history::History;
use crate::rollback::marks::Marks;
use crate::rollback::tenures::Tenures;

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// Replaces any entries at or after its index.
    Entry(Position, Bytes),
    /// Every earlier entry is void: the replica has skipped ahead.
    Reset,
    /// Recovery starts from the last of these, and needs the entries after `base`, which are in the
    /// frames from `first_frame` on. If `base` is beyond the manifest, the replica is hollow.
    Checkpoint {
        manifest: Manifest,
        base: Position,
        first_frame: u64,
        copied: Option<CopyProgress>,
    },
    /// Ends every frame.
    DurableState(Box<DurableState>),
    /// An entry once more, so that its earlier frame can be released. It leaves the later entries alone.
    Moved(Position, Bytes),
    /// The last checkpoint again, with these in the place of its own.
    Cut { base: Position, first_frame: u64 },
    /// In every frame, once a member has changed hands.
    Tenures(Tenures),
}

/// What the log records of a copy that is under way.
#[derive(Serialize, Deserialize)]
pub struct CopyProgress {
    pub source: Member,
    pub runs: Vec<RunInfo>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct DurableState {
    pub term: u64,
    pub vote: u64,
    /// Only a hint, to apply sooner after a restart.
    pub replicated_index: u64,
    pub lost: bool,
    pub is_exposed: bool,
    /// See `quarantine`.
    pub last_loss: u64,
    /// How many files the log had. If a start finds fewer, somebody has deleted one.
    pub segments: usize,
    pub scrubbed: scrub::Progress,
    pub marks: Marks,
    pub history: History,
    /// Not if its leader had yet to serve.
    pub is_in_use: bool,
    /// A start found an end that may have held promises. The next frame overwrites that.
    pub has_broken_end: bool,
}

impl DurableState {
    pub fn in_term(term: u64) -> Self {
        Self { term, ..Self::default() }
    }
}
