//! What an heir records of its copy.

use ledgerline_model::Timestamp;
use ledgerline_protocol::{CopyCursor, Seal};
use serde::{Deserialize, Serialize};

/// What an heir has copied. It follows each such entry, and the checkpoints until the heir's first commit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inheritance {
    /// By parent.
    pub(super) cursors: Vec<CopyCursor>,
    pub horizon: Timestamp,
}

impl Inheritance {
    pub(super) fn seals(&self) -> Option<Vec<Seal>> {
        self.cursors.iter().map(|cursor| cursor.seal).collect()
    }
}
