//! Whether a shard had best take several coordinators' waves in one turn.
//!
//! A turn costs about as much as ten branches, and waking a thread is a third of what a write costs its sender. When ids
//! are spread over many groups, as an application's own are, each wave has only a few branches. So if cores
//! are short too, the shard lets waves collect between its turns. See `journal/fewer-wake-ups.md`.

use std::{mem, time::Duration};

use ledgerline_model::{ByNode, NodeId};
use ledgerline_protocol::Clock;

const PERIOD: Duration = Duration::from_millis(200);
/// Ids are spread if so many coordinators have each sent so many frames in a period.
const MANY_SENDERS: usize = 6;
const BUSY_FRAMES: u32 = 8;
/// A third of those leaders' ticks. 2 ms saved less than half as much CPU, and made no wait shorter.
const TURN_GAP: Duration = Duration::from_micros(3_500);

#[derive(Default)]
pub struct Surf {
    began: Clock,
    frames: ByNode<u32>,
    is_heavy: bool,
}

impl Surf {
    pub fn note_frame(&mut self, from: NodeId) {
        self.frames[from] += 1;
    }

    pub fn set_clock(&mut self, clock: Clock) {
        if clock.now - self.began.now < PERIOD {
            return;
        }
        let (began, frames) = (mem::replace(&mut self.began, clock), mem::take(&mut self.frames));
        let senders = frames.values().filter(|&&count| count >= BUSY_FRAMES).count();
        let (queued, worked) =
            (clock.queued.saturating_sub(began.queued), clock.worked.saturating_sub(began.worked));
        // The gap shortens the queue for cores, so it ends at a shorter one than it began at.
        let longest_queueing = if self.is_heavy { worked / 8 } else { worked / 2 };
        self.is_heavy = senders >= MANY_SENDERS && queued > longest_queueing;
    }

    pub fn turn_gap(&self) -> Duration {
        if self.is_heavy { TURN_GAP } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_spaced_only_while_many_send_waves_and_the_thread_queues_for_a_core() {
        let (mut surf, mut clock) = (Surf::default(), Clock::default());
        let periods = [(3, 90), (11, 8), (11, 12), (11, 3), (11, 2), (11, 90), (0, 90)];
        let is_spaced = periods.map(|(senders, queued_ms)| {
            (0..20 * senders).for_each(|frame| surf.note_frame(NodeId(frame % senders)));
            clock.now = clock.now + PERIOD;
            clock.worked += Duration::from_millis(20);
            clock.queued += Duration::from_millis(queued_ms);
            surf.set_clock(clock);
            !surf.turn_gap().is_zero()
        });
        assert_eq!(is_spaced, [false, false, true, true, false, true, false]);
    }
}
