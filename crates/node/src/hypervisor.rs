//! Only the hypervisor can always tell that a machine was resumed from a snapshot of its memory. It
//! says so by changing the machine's *generation id*, before the machine runs again.
//!
//! 1. A process reads the id once at its start, before it reads any witness or disk.
//! 2. [`Node::turn`](crate::Node::turn) ends by reading it again, and fails if it differs.
//! 3. A witness holds only under the id that its writer read at the start. So the next start counts
//!    as a reboot, and each replica asks the others what it has missed.
//!
//! So whatever leaves a resumed machine was computed wholly before its snapshot, and a snapshot
//! between the check and the sending only repeats a message. That holds only while the check follows
//! every input, including clock readings and the disk's results. A thread that answers for the node
//! from inputs of its own must make the [`check`](HypervisorWatch::check) too.
//!
//! `testing/models/resumed.py` models these rules. Change it first.

use std::sync::Arc;

use ledgerline_model::status::GenerationIdSource;
use ledgerline_protocol::probe;
use ledgerline_storage::Fault;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GenerationId(pub u128);

pub trait Hypervisor: Send + Sync {
    /// As it is at this very moment, and never from a cache. It is called in every turn.
    fn generation_id(&self) -> GenerationId;
    fn source(&self) -> GenerationIdSource;
}

/// A hypervisor, with the id that it gave when the process started. The default is for a machine
/// that has none to ask.
#[derive(Clone, Default)]
pub struct HypervisorWatch(Option<(Arc<dyn Hypervisor>, GenerationId)>);

impl HypervisorWatch {
    /// To be called once in a process. The node and its witnesses get clones.
    pub fn start(hypervisor: Arc<dyn Hypervisor>) -> Self {
        let at_start = hypervisor.generation_id();
        Self(Some((hypervisor, at_start)))
    }

    /// A failure does not mark the disk as old. A save that loses nothing can change the id too,
    /// and on every machine at once.
    pub fn check(&self) -> Result<(), Fault> {
        match &self.0 {
            Some((hypervisor, at_start)) if hypervisor.generation_id() != *at_start => {
                probe!("the hypervisor reports a resumption");
                Err(Fault::Resumed)
            }
            _ => Ok(()),
        }
    }

    /// Names the stretch of the machine's life for which a witness holds, given the kernel's name
    /// for this boot.
    pub fn extend_boot_id(&self, boot_id: &[u8]) -> Vec<u8> {
        let id = self.0.iter().flat_map(|(_, at_start)| at_start.0.to_le_bytes());
        boot_id.iter().copied().chain(id).collect()
    }

    pub fn source(&self) -> Option<GenerationIdSource> {
        self.0.as_ref().map(|(hypervisor, _)| hypervisor.source())
    }
}
