//! What the owner and an operator can tell the [`guard`](crate::guard) about this replica's disk, and ask it.

use std::io;

use super::Replica;
use crate::guard::Evidence;

impl Replica {
    /// Declares that an empty disk is new rather than lost. It still asks the others, so a
    /// mistaken call on one replica of a living group does no harm.
    pub fn bootstrap(&mut self) {
        self.observe(Evidence::Bootstrap);
    }

    /// An operator's word that the replica may stop waiting for what it is waiting for.
    pub fn vouch(&mut self) {
        self.observe(Evidence::Vouch { has_the_last_table: self.has_the_last_table() });
    }

    /// Vouches only if the replica waits to be told that its disk is current, and has found nothing
    /// wrong with it. Returns whether that was so.
    pub fn vouch_if_rebooted(&mut self) -> bool {
        self.accepts(Evidence::VouchIfRebooted)
    }

    /// Vouches only if the replica has lost data, every other has answered, and one that has lost none has
    /// all that is known to be replicated. Returns whether that was so.
    pub fn vouch_if_covered(&mut self) -> bool {
        self.accepts(Evidence::VouchIfCovered)
    }

    /// Some more of its predecessor's files have arrived.
    pub fn note_inheriting(&mut self) {
        self.observe(Evidence::Inherited);
    }

    /// This process may have been resumed from a snapshot. It gives up its term, and takes no part for a while.
    pub fn stand_back(&mut self) {
        self.observe(Evidence::MayHaveBeenResumed);
    }

    /// The process is about to stop, and its next start must take the disk for an old one.
    pub fn disown_disk(&mut self) -> io::Result<()> {
        self.log.disown()
    }

    pub fn is_suspect(&self) -> bool {
        self.guard.standing().is_suspect()
    }

    /// The others have proved its disk old though the witness vouched for it, and too few have answered since.
    pub fn is_exposed(&self) -> bool {
        self.guard.standing().is_exposed() && self.is_suspect()
    }

    /// Whether the log was found to end in a frame that is not intact. That may be a write which a power
    /// cut interrupted, or an acknowledged one that has been damaged since. No operator can know which.
    pub fn has_broken_end(&self) -> bool {
        self.guard.standing().has_broken_end()
    }

    /// As far as it knows.
    pub fn has_all_it_logged(&self) -> bool {
        self.guard.has_all_it_logged(&self.view())
    }

    /// Whether it is a newcomer whose disk holds no promise, so that its predecessor's files may replace its own.
    pub fn could_inherit(&self) -> bool {
        self.guard.could_inherit(&self.view())
    }

    /// Whether its seat has had a generation in this tenure. It may then have promised something on a disk that it has lost.
    pub fn may_have_joined(&self) -> bool {
        self.guard.detector().marks().generation_of(self.me) > 0
    }

    /// Whether another machine is running this node right now.
    pub fn has_a_living_twin(&self) -> bool {
        self.guard.has_a_living_twin()
    }
}
