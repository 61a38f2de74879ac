//! Runs the reads of the [`Scrub`](crate::durable::scrub::Scrub), and mends what can be mended from memory.

use ledgerline_protocol::probe;
use ledgerline_storage::Fault;

use super::Replica;
use crate::durable::scrub::{Files, Findings};
use crate::job::Finished;

impl Replica {
    pub(super) fn tick_scrub(&mut self) {
        if self.log.is_damaged() {
            self.mend_log();
        }
        let (chunk_bytes, unix_ms) = (self.tuning.chunk_bytes, self.time.unix_ms());
        let Self { disk, table, log, scrub, .. } = self;
        if let Some(read) = scrub.tick(&Files { disk, table, log, chunk_bytes, unix_ms }) {
            self.spawn(read, Finished::Scrubbed);
        }
        self.lender.trail.note_date(unix_ms);
        if let Some(read) = self.lender.trail.tick(&self.room, self.tuning.scrub_rests) {
            self.spawn(read, Finished::Lending);
        }
    }

    pub(super) fn handle_scrubbed(&mut self, findings: Findings) -> Result<(), Fault> {
        let group = &self.group.name;
        let (has_identity, inspections) = self.scrub.note_findings(findings, &self.table)?;
        for inspection in inspections {
            if self.log.handle_inspected(&inspection) {
                tracing::error!(group, inspection.name, "a file of the log is damaged");
            }
        }
        // One that is not sound may just have condemned its directory, and is no last copy.
        if !has_identity && self.guard.standing().is_sound() {
            tracing::error!(group, "the identity is damaged or missing: writing it again");
            self.spawn_chores([self.scrub.write_identity(self.disk.clone())]);
        }
        if !self.is_last_room_for_log() && self.scrub.take_noteworthy(self.tuning.chunk_bytes) {
            self.log_durable_state();
        }
        Ok(())
    }

    fn mend_log(&mut self) {
        if !self.log.has_good_segment() {
            self.prepare_segment();
        } else {
            probe!("a damaged log is written again");
            self.rewrite_log();
        }
    }
}
