//! When a file of the log becomes the front of a run. See [`ValueLog`].

use ledgerline_storage::{ValueLog, ValueLogSpec};

use super::Replica;

/// Such a run is freed only whole. So the disk must have room for twice its size in ballast, which is laid
/// only with four times that to spare.
const ROOM_TIMES: u64 = 8;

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
}
