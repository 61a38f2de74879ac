//! When a replica's ticks fall, and for which of them it must be awake.
//!
//! To wake a thread costs far more than a tick does. So a shard's replica *dozes* through the ticks in which it can
//! have nothing to say, and counts them when it next wakes, before it reads any message. That leaves it in the state
//! that it would have reached awake. It never dozes as far as its leader's lease, and no tick counts beyond those
//! that it meant to sleep through, so one that was stalled still blames nobody.
//!
//! A group that has had nothing to do for a while *rests*: its leader leaves out every second heartbeat. The followers
//! take that for a leader that stumbles, and lengthen their lease by as much. See `journal/dozing.md`.

use ledgerline_protocol::Moment;

use crate::basics::{Round, TICK};
use crate::consensus::election::{HEARTBEAT_TICKS, LEASE_TICKS};

const RESTING_HEARTBEAT_TICKS: usize = 2 * HEARTBEAT_TICKS;
/// A follower is awake from this tick of its leader's silence on.
const OVERDUE_TICKS: usize = RESTING_HEARTBEAT_TICKS + 2;
const _: () = assert!(OVERDUE_TICKS < LEASE_TICKS);
/// Five seconds, by when whatever a fault had left in doubt is settled.
const RESTS_AFTER_TICKS: usize = 200;
/// See [`Pulse::rouse`].
const ROUSED_TICKS: usize = 20;

pub struct Pulse {
    next_tick: Moment,
    /// The ticks before this are slept through.
    wakes_at: Moment,
    roused_ticks: usize,
    /// The end of the log and the next round of confirmation, and for how many ticks all has been well with those.
    last_seen: (u64, Round),
    calm_ticks: usize,
    /// As a leader.
    ticks_since_heartbeat: usize,
}

impl Pulse {
    pub fn new(now: Moment) -> Self {
        Self {
            next_tick: now,
            wakes_at: now,
            roused_ticks: 0,
            last_seen: Default::default(),
            calm_ticks: 0,
            ticks_since_heartbeat: 0,
        }
    }

    /// The time of the next tick that has been slept through by `now`.
    pub fn take_dozed_tick(&mut self, now: Moment) -> Option<Moment> {
        let at = Some(self.next_tick).filter(|&at| at <= now && at < self.wakes_at)?;
        self.next_tick = at + TICK;
        Some(at)
    }

    /// If a tick is due, whether it is late.
    pub fn take_tick(&mut self, now: Moment) -> Option<bool> {
        let at = Some(self.next_tick).filter(|&at| at <= now)?;
        // A busy node takes a tick with whatever wakes it next. That must not add up.
        self.next_tick = if now - at < TICK / 4 { at } else { now } + TICK;
        Some(now - at >= TICK)
    }

    /// For half a second it does not doze, and its group does not rest for longer still.
    pub fn rouse(&mut self) {
        (self.roused_ticks, self.calm_ticks) = (ROUSED_TICKS, 0);
    }

    /// To be called for each tick. Only a leader whose followers are all prompt and up to date `is_calm`.
    pub fn count_tick(&mut self, seen: (u64, Round), is_calm: bool) {
        let is_same = std::mem::replace(&mut self.last_seen, seen) == seen;
        self.calm_ticks = if is_same && is_calm { self.calm_ticks + 1 } else { 0 };
        self.roused_ticks = self.roused_ticks.saturating_sub(1);
        self.ticks_since_heartbeat += 1;
    }

    /// Raft has a heartbeat for the followers. Returns whether to send it.
    pub fn keeps_heartbeat(&mut self) -> bool {
        let is_kept = !self.is_resting() || self.ticks_since_heartbeat >= RESTING_HEARTBEAT_TICKS;
        if is_kept {
            self.ticks_since_heartbeat = 0;
        }
        is_kept
    }

    /// Whether a leader's next heartbeat is due.
    pub fn is_about_to_beat(&self, now: Moment) -> bool {
        let period = if self.is_resting() { RESTING_HEARTBEAT_TICKS } else { HEARTBEAT_TICKS };
        now >= self.next_tick + TICK * period.saturating_sub(self.ticks_since_heartbeat + 1) as u32
    }

    /// Returns when the replica must next be awake.
    pub fn plan(&mut self, outlook: Outlook) -> Moment {
        let ticks_left = match outlook {
            _ if self.roused_ticks > 0 => 0,
            Outlook::Follows { silent_ticks } => OVERDUE_TICKS.saturating_sub(silent_ticks),
            Outlook::Leads(seen) if self.is_resting() && seen == self.last_seen => {
                RESTING_HEARTBEAT_TICKS.saturating_sub(self.ticks_since_heartbeat)
            }
            Outlook::Leads(_) | Outlook::Watchful => 0,
        };
        self.wakes_at = self.next_tick + TICK * ticks_left.saturating_sub(1) as u32;
        self.wakes_at
    }

    fn is_resting(&self) -> bool {
        self.calm_ticks >= RESTS_AFTER_TICKS
    }
}

/// What a replica's next ticks may be for.
#[derive(Clone, Copy)]
pub enum Outlook {
    /// Only for noticing that its leader is silent.
    Follows {
        silent_ticks: usize,
    },
    /// Only for heartbeats, if its group rests.
    Leads((u64, Round)),
    Watchful,
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn a_stall_adds_no_ticks_to_those_that_a_follower_meant_to_sleep_through() {
        for silent_ticks in 0..OVERDUE_TICKS {
            let (mut pulse, now) = (Pulse::new(Moment(0)), Moment(0) + 1_000 * TICK);
            pulse.plan(Outlook::Follows { silent_ticks });
            let dozed = iter::from_fn(|| pulse.take_dozed_tick(now)).count();
            assert_eq!([pulse.take_tick(now), pulse.take_tick(now)], [Some(true), None]);
            assert_eq!(silent_ticks + dozed + 1, OVERDUE_TICKS);
        }
    }

    #[test]
    fn only_a_calm_group_that_logs_nothing_leaves_out_heartbeats() {
        let heartbeats = |growth: u64, is_calm| {
            let mut pulse = Pulse::new(Moment(0));
            let is_sent = |tick: &u64| {
                pulse.count_tick((tick * growth, Round::default()), is_calm);
                tick.is_multiple_of(2) && pulse.keeps_heartbeat()
            };
            (1..=600).filter(is_sent).count()
        };
        assert_eq!(
            [heartbeats(0, true), heartbeats(1, true), heartbeats(0, false)],
            [199, 300, 300]
        );
    }
}
