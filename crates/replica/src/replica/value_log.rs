//! When a file of the log becomes the front of a run. See [`ValueLog`].

use ledgerline_protocol::probe;
use ledgerline_storage::{ValueLog, ValueLogSpec};

use super::Replica;
use crate::consensus::entries::weight;

/// Such a run is freed only whole. So the disk must have room for twice its size in ballast, which is laid
/// only with four times that to spare.
const ROOM_TIMES: u64 = 8;
/// To part from a run, the log writes at most this share of one again. More waits for the next checkpoint.
const MOVED_DIVISOR: usize = 4;

impl Replica {
    /// To be called for each reading of the free space.
    pub(super) fn consider_value_logs(&mut self) {
        let (least_percent, most_bytes) =
            (self.tuning.value_log_percent, self.tuning.checkpoint_log_bytes);
        let has_room = self.room.is_roomy()
            && self.room.fits(ROOM_TIMES * most_bytes)
            && !self.budget().is_tight();
        let is_wanted = has_room && self.table.takes_value_logs() && !self.is_hollow();
        self.log
            .set_value_log_spec(is_wanted.then_some(ValueLogSpec { least_percent, most_bytes }));
    }

    /// The flush must then wait until the log [has left it](ledgerline_storage::Log::has_left_value_log).
    pub(super) fn close_value_log(&mut self) -> Option<ValueLog> {
        self.log.close_value_log().inspect(|_| self.log_durable_state())
    }

    /// While a run is also called `log-N`, an operator who cuts the logs short destroys it. So the few entries in it
    /// that its checkpoint does not cover are logged again, and the log need not keep the name until the next.
    pub(super) fn part_from_value_logs(&mut self) {
        let Some(last_frame) = self.log.last_needed_shared_frame() else { return };
        if self.checkpoints.is_under_way() || self.rewriting.is_under_way() {
            return;
        }
        let needed = self.raft.store().frames_after(self.dispensable_index());
        let held = Vec::from_iter(needed.filter(|it| it.1 <= last_frame).map(|it| &it.0));
        let bytes: usize = held.iter().map(|entry| weight(entry)).sum();
        let is_little = bytes <= self.tuning.checkpoint_table_bytes / MOVED_DIVISOR;
        if is_little && self.room.fits(self.budget().owed_bytes() + bytes as u64) {
            probe!("a log parts from a run");
            self.move_entries(held.iter().map(|entry| entry.index).collect());
            self.record_latest_again();
        }
    }
}
