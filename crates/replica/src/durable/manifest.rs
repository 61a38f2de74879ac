//! What a checkpoint consists of.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_storage::table::{LayerInfo, Run, RunInfo};
use serde::{Deserialize, Serialize};

use crate::basics::Position;
use crate::rollback::history::Span;
use crate::rollback::samples::Samples;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub position: Position,
    pub runs: Vec<RunInfo>,
    pub layers: Vec<LayerInfo>,
    pub state: Bytes,
    /// Of the history up to the position.
    pub outline: Vec<Span>,
    pub samples: Box<Samples>,
}

/// A manifest with its runs held open, so that they can be read even after they are removed.
#[derive(Clone)]
pub struct Checkpoint {
    pub manifest: Manifest,
    pub runs: Vec<Arc<Run>>,
}
