//! What the API knows of the process around the node, without asking the node.

use std::sync::Arc;

use ledgerline_security::Lifetime;

/// Reads a count that is kept elsewhere.
pub type Count = Arc<dyn Fn() -> u64 + Send + Sync>;

pub struct Process {
    /// From the node's own up to the authority's.
    pub certificates: Vec<Lifetime>,
    /// The lines that could not be written to standard error in time.
    pub dropped_lines: Count,
    /// Asks the hypervisor whether this machine has been resumed from a snapshot since the start.
    pub was_resumed: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl Default for Process {
    fn default() -> Self {
        Self {
            certificates: Vec::new(),
            dropped_lines: Arc::new(|| 0),
            was_resumed: Arc::new(|| false),
        }
    }
}
