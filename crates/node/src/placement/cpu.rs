//! Tells a node that is kept from running from one that is merely busy.
//!
//! Both are late, and both answer slowly. But whoever took over from a busy leader would be as busy,
//! and would lose an election's time besides. So time that the node's own work explains is taken out
//! of every measure, with a wide margin.

use std::time::Duration;

use ledgerline_protocol::{Clock, Moment};

/// A hypervisor's pauses are too short to be seen, yet they make the cluster's longest waits. Each percent of
/// stolen time beyond this counts as a millisecond. See `journal/a-robbed-leader.md`.
const HARMLESS_STEAL: u16 = 15;

#[derive(Default)]
pub struct CpuMeter {
    /// As of the last turn, and when the next was due.
    clock: Clock,
    due: Moment,
    /// As of the start of this round.
    began: Clock,
    /// Of the turns on end that have each left work for the next.
    backlog: Stretch,
    this_round: Round,
    last_round: Round,
    usage: Usage,
}

#[derive(Clone, Copy, Default)]
struct Stretch {
    wall: Duration,
    cpu: Duration,
}

#[derive(Clone, Copy, Default)]
struct Round {
    longest: Stretch,
    /// The sum of the squares of its pauses, in microseconds.
    pauses_squared: u128,
}

/// Of one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// How long a request waits because the node does not run.
    pub stalls: Duration,
    pub worked: Duration,
    /// For how long the node was ready and queued for a core, as a percentage of `worked`.
    pub contention: u16,
}

impl CpuMeter {
    pub fn new(clock: Clock) -> Self {
        Self { clock, due: clock.now, began: clock, ..Self::default() }
    }

    pub fn begin_turn(&mut self, clock: Clock) {
        let (late, worked) = (clock.now - self.due, clock.worked.saturating_sub(self.clock.worked));
        let pause = late.saturating_sub(2 * worked);
        self.this_round.pauses_squared += pause.as_micros().pow(2);
        self.this_round.longest.wall = self.this_round.longest.wall.max(late);
        (self.clock, self.due) = (clock, self.due.max(clock.now));
    }

    pub fn expect_turn(&mut self, due: Moment) {
        self.due = due;
    }

    pub fn end_turn(&mut self, wall: Duration, cpu: Duration, has_backlog: bool) {
        let stretch = Stretch { wall: self.backlog.wall + wall, cpu: self.backlog.cpu + cpu };
        let longest = &mut self.this_round.longest;
        (longest.wall, longest.cpu) =
            (longest.wall.max(stretch.wall), longest.cpu.max(stretch.cpu));
        self.backlog = if has_backlog { stretch } else { Stretch::default() };
    }

    pub fn begin_round(&mut self) {
        let (now, began) = (self.clock, std::mem::replace(&mut self.began, self.clock));
        self.last_round = std::mem::take(&mut self.this_round);
        let worked = now.worked.saturating_sub(began.worked);
        let queued = now.queued.saturating_sub(began.queued);

        // Each pause counts by the share of the round that it took, so a few short ones hardly do.
        let elapsed = (now.now - began.now).as_micros().max(1);
        let pauses = Duration::from_micros((self.last_round.pauses_squared / elapsed) as u64);
        // Waits that are too short to be seen as pauses. The process's other threads may have caused
        // them, and those would be as busy on a successor. So would its neighbours, up to a point.
        let by_others =
            queued.saturating_sub(now.helpers_worked.saturating_sub(began.helpers_worked));
        let denied = by_others.saturating_sub(worked);
        let contention = queued.as_micros() * 100 / worked.as_micros().max(1);
        let contention = contention.try_into().unwrap_or(u16::MAX);
        let stolen =
            Duration::from_millis(now.stolen_percent.saturating_sub(HARMLESS_STEAL).into());
        self.usage = Usage { stalls: pauses.max(denied).max(stolen), worked, contention };
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// Of all the machine's cores, in a round.
    pub fn idle(&self) -> Option<Duration> {
        self.clock.idle_percent.map(|it| super::ROUND * it.into() / 100)
    }

    /// The longest that this node may have kept a ping waiting of late, for whatever reason: one
    /// stretch until it was read, and one until the pong was written.
    pub fn longest_hold(&self) -> Duration {
        2 * self.this_round.longest.wall.max(self.last_round.longest.wall)
    }

    /// How much of a round trip of its own this node's work may explain. It is twice those two
    /// stretches, because a busy node on a busy machine may get only half a core.
    pub fn own_share_of_round_trip(&self) -> Duration {
        4 * self.this_round.longest.cpu.max(self.last_round.longest.cpu)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// A round of ten turns, each of which has these times, in milliseconds.
    fn round_of(late: u64, worked: u64, queued: u64, helpers_worked: u64) -> Usage {
        let mut clock = Clock::default();
        let mut meter = CpuMeter::new(clock);
        for _ in 0..10 {
            meter.expect_turn(clock.now + ms(20));
            clock.now = clock.now + ms(20 + late);
            clock.worked += ms(worked);
            clock.queued += ms(queued);
            clock.helpers_worked += ms(helpers_worked);
            meter.begin_turn(clock);
        }
        meter.begin_round();
        meter.usage()
    }

    #[test]
    fn long_pauses_are_stalls_and_long_turns_are_not() {
        assert_eq!(round_of(80, 0, 0, 0).stalls, ms(64));
        assert_eq!(round_of(80, 40, 0, 0).stalls, ms(0));
    }

    #[test]
    fn a_core_that_other_programs_mostly_have_is_a_stall_and_one_that_its_own_threads_have_is_not()
    {
        let starved = round_of(0, 4, 16, 2);
        assert_eq!(starved, Usage { stalls: ms(100), worked: ms(40), contention: 400 });
        assert_eq!(round_of(0, 4, 16, 16).stalls, ms(0));
        assert_eq!(round_of(0, 10, 10, 0).stalls, ms(0));
    }

    #[test]
    fn a_backlog_explains_a_round_trip_until_a_round_after_it_has_gone() {
        let mut meter = CpuMeter::default();
        (0..50).for_each(|turn| meter.end_turn(ms(3), ms(2), turn < 49));
        let shares = [(); 2].map(|()| {
            meter.begin_round();
            meter.end_turn(ms(3), ms(2), false);
            (meter.own_share_of_round_trip(), meter.longest_hold())
        });
        assert_eq!(shares, [(ms(400), ms(300)), (ms(8), ms(6))]);
    }
}
