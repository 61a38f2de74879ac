//! What becomes of the trail's files over time: they give way on a crowded disk, and are read for damage.

use ledgerline_storage::{Fault, Job, Lane};

use super::{Finished, Span, Trail};
use crate::space::disk_space::DiskSpace;

/// Ten seconds. Its files may be the last copy, so they outlast a disk that is full for a moment.
const GRACE_TICKS: u64 = 400;
/// The free space shows a removal by then.
const REMOVAL_TICKS: u64 = 40;
/// After each file, and for its bytes, which makes about 80 GiB a day.
const REST_TICKS: u64 = 4;
const BYTES_PER_TICK: u64 = 25 << 10;
/// A short trail is read once in half a minute.
const PASS_TICKS: u64 = 1_200;

#[derive(Default)]
pub struct Upkeep {
    ticks: u64,
    /// For how long the disk has been crowded.
    crowded_ticks: u64,
    /// So much of the oldest files is to be removed.
    pub owed_bytes: u64,
    /// The last that this pass has read.
    scrubbed: Option<Span>,
    pub is_scrubbing: bool,
    rests_until: u64,
    pass_began: u64,
}

impl Trail {
    /// `rests` is [`Tuning::scrub_rests`](ledgerline_protocol::Tuning::scrub_rests).
    pub(crate) fn tick(
        &mut self,
        room: &DiskSpace,
        rests: u64,
    ) -> Option<Job<Result<Finished, Fault>>> {
        let upkeep = &mut self.upkeep;
        upkeep.ticks += 1;
        let lacking_bytes = (2 * room.reserve_bytes()).saturating_sub(room.space().free_bytes);
        upkeep.crowded_ticks = if lacking_bytes > 0 { upkeep.crowded_ticks + 1 } else { 0 };
        if upkeep.crowded_ticks >= GRACE_TICKS && upkeep.crowded_ticks.is_multiple_of(REMOVAL_TICKS)
        {
            upkeep.owed_bytes = lacking_bytes;
        }
        self.scrub(rests)
    }

    fn scrub(&mut self, rests: u64) -> Option<Job<Result<Finished, Fault>>> {
        let upkeep = &mut self.upkeep;
        if upkeep.is_scrubbing || upkeep.ticks < upkeep.rests_until {
            return None;
        }
        let next = self.files.partition_point(|&it| Some(it) <= upkeep.scrubbed);
        upkeep.scrubbed = self.files.get(next).copied();
        let Some(span) = upkeep.scrubbed else {
            upkeep.pass_began = upkeep.ticks.max(upkeep.pass_began + rests * PASS_TICKS);
            upkeep.rests_until = upkeep.pass_began;
            return None;
        };
        upkeep.rests_until = upkeep.ticks + rests * (REST_TICKS + span.bytes / BYTES_PER_TICK);
        upkeep.is_scrubbing = true;
        let files = self.on_disk.clone();
        Some(Job::new(Lane::Merge, move || Ok(files.scrub(span).map(|()| Finished::Scrubbed)?)))
    }
}
