//! Elapsed time, which keeps a delay from ending early however many wall clocks step.
//!
//! The coordinators share one *stopwatch*. Each runs it by its monotonic clock, and moves it up to any other's
//! reading. So it outlives any one of them, and misses only time for which all were suspended.
//!
//! The date less the stopwatch is the date's *lead*, which changes only when the date steps. Each lead that
//! deadlines have been counted by is remembered, with when that last was. A delay is over once, for each lead, either
//! the deadline has come by that lead, or the whole delay has elapsed since. One of them is the lead that it began by.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::{Lead, Moment, StopwatchReading};

use super::dates::{FORGET_AFTER, JUMP_MS, doubt};

/// Leads are rounded down to this, so that jitter makes few of them.
const GRAIN_MS: i64 = 100;
const LEADS: usize = 32;
/// A reading that is further ahead shows that this machine was suspended. Readings are further apart than this.
const MISSED: Duration = Duration::from_millis(100);
/// By then it has heard the clocks afresh.
const WAKING: Duration = Duration::from_secs(1);

pub struct Stopwatch {
    me: NodeId,
    /// That of the longest that it has heard of.
    origin: u64,
    taken_up: Option<Moment>,
    now: Moment,
    elapsed: Duration,
    /// Both fields ascend. A lead says nothing more once a lower one has followed it.
    leads: Vec<Lead>,
    /// The furthest that a majority of the clocks have lately been.
    peak: Option<Peak>,
    /// Who has told it all that they know, since it started or ended a silence.
    heard: BTreeSet<NodeId>,
    listening_since: Moment,
    last_heard: Moment,
    suspension: Option<Suspension>,
}

/// Readings have shown it so much time that it had missed, between these moments.
#[derive(Clone, Copy)]
struct Suspension {
    missed: Duration,
    first: Moment,
    last: Moment,
}

#[derive(Clone, Copy)]
struct Peak {
    date_ms: u64,
    at: Moment,
    /// By the stopwatch.
    until: Duration,
}

impl Stopwatch {
    pub fn new(me: NodeId, origin: u64, now: Moment) -> Self {
        let (elapsed, leads, peak) = Default::default();
        Self {
            me,
            origin,
            listening_since: now,
            last_heard: now,
            suspension: None,
            taken_up: None,
            now,
            elapsed,
            leads,
            peak,
            heard: [me].into(),
        }
    }

    pub fn advance(&mut self, now: Moment) {
        self.elapsed += now - self.now;
        self.now = self.now.max(now);
        self.peak.take_if(|it| it.until < self.elapsed);
    }

    pub fn reading_for(&self, node: NodeId) -> Option<StopwatchReading> {
        let peak = self.peak_ms().zip(self.peak.map(|it| it.until));
        (node != self.me).then(|| StopwatchReading {
            origin: self.origin,
            elapsed: self.elapsed,
            leads: self.leads.clone(),
            peak,
        })
    }

    pub fn hear(&mut self, from: NodeId, reading: StopwatchReading) {
        let (now, behind) = (self.now, reading.elapsed.saturating_sub(self.elapsed));
        if now - std::mem::replace(&mut self.last_heard, now) > FORGET_AFTER {
            (self.heard, self.listening_since) = ([self.me].into(), now);
        }
        if reading.origin != self.origin {
            // The sender will take up this one, and then tell its leads again.
            if reading.elapsed + WAKING < self.elapsed {
                return;
            }
            // Two that began together each hear that the other is a little behind.
            if behind > Duration::ZERO || reading.origin > self.origin {
                (self.origin, self.taken_up) = (reading.origin, Some(now));
                self.backdate(behind);
            }
        } else if self.taken_up.is_some_and(|at| now - at < WAKING) {
            // The first reading may have been held up.
            self.backdate(behind);
        } else if behind > MISSED {
            let ongoing = self.suspension.filter(|it| now - it.last <= FORGET_AFTER);
            let (missed, first) =
                ongoing.map_or((behind, now), |it| (it.missed + behind, it.first));
            self.suspension = Some(Suspension { missed, first, last: now });
        }
        self.heard.insert(from);
        self.elapsed += behind;
        reading.leads.into_iter().for_each(|it| self.remember(it));
        if let Some((date_ms, until)) = reading.peak
            && self.peak_ms().is_none_or(|own_ms| is_a_step(own_ms, date_ms))
        {
            self.peak = Some(Peak { date_ms, at: self.now, until });
        }
    }

    /// Its origin turns out to be so much older. No time passes by this.
    fn backdate(&mut self, older: Duration) {
        for Lead { by_ms, last_ms } in &mut self.leads {
            *by_ms -= older.as_millis() as i64;
            *last_ms += older.as_millis() as u64;
        }
        self.peak.iter_mut().for_each(|it| it.until = it.until.saturating_add(older));
    }

    /// The time that this machine has missed, if it has only just found out.
    pub fn just_missed(&self) -> Option<Duration> {
        self.suspension.filter(|it| self.now - it.first < WAKING).map(|it| it.missed)
    }

    /// Until then, another coordinator may have seen a step that this one has not.
    pub fn has_listened(&self, topology: &Topology) -> bool {
        self.now - self.listening_since > FORGET_AFTER
            || topology.coordinators().iter().all(|it| self.heard.contains(it))
    }

    /// A deadline may be counted from this date now.
    pub fn note_start(&mut self, date_ms: u64) {
        let last_ms = self.elapsed_ms();
        let by_ms = (date_ms as i64 - last_ms as i64).div_euclid(GRAIN_MS) * GRAIN_MS;
        self.remember(Lead { by_ms, last_ms });
    }

    /// A majority of the clocks have reached this date.
    pub fn note_reached(&mut self, date_ms: u64, topology: &Topology) {
        if self.peak_ms().is_none_or(|peak_ms| !is_a_step(date_ms, peak_ms)) {
            let until = self.elapsed.saturating_add(doubt(topology));
            self.peak = Some(Peak { date_ms, at: self.now, until });
        }
    }

    /// What the date would be, had it not lately stepped back.
    pub fn peak_ms(&self) -> Option<u64> {
        self.peak.map(|it| it.date_ms + (self.now - it.at).as_millis() as u64)
    }

    /// The date to hold the deadline of such a delay against: `present_ms`, less the steps ahead within that delay.
    pub fn without_steps(&self, present_ms: u64, delay: Duration) -> u64 {
        let earliest_ms = self.dates_within(delay).next();
        earliest_ms.filter(|&it| is_a_step(it, present_ms)).unwrap_or(present_ms)
    }

    /// What the date is by each lead that has been in use so lately, earliest first.
    pub fn dates_within(&self, age: Duration) -> impl Iterator<Item = u64> {
        let now_ms = self.elapsed_ms();
        let is_recent = move |it: &&Lead| Duration::from_millis(now_ms - it.last_ms) <= age;
        self.leads.iter().filter(is_recent).map(move |it| now_ms.saturating_add_signed(it.by_ms))
    }

    /// If not, such a delay may have begun by a lead that nobody remembers.
    pub fn has_run_for(&self, delay: Duration) -> bool {
        self.elapsed >= delay
    }

    fn remember(&mut self, mut lead: Lead) {
        lead.last_ms = lead.last_ms.min(self.elapsed_ms());
        let covers = |a: &Lead, b: &Lead| a.by_ms <= b.by_ms && a.last_ms >= b.last_ms;
        if self.leads.iter().any(|it| covers(it, &lead)) {
            return;
        }
        self.leads.retain(|it| !covers(&lead, it));
        self.leads.insert(self.leads.partition_point(|it| it.by_ms < lead.by_ms), lead);
        if self.leads.len() > LEADS {
            self.leads[0].last_ms = self.leads.remove(1).last_ms;
        }
    }

    fn elapsed_ms(&self) -> u64 {
        self.elapsed.as_millis() as u64
    }
}

fn is_a_step(from_ms: u64, up_to_ms: u64) -> bool {
    up_to_ms > from_ms.saturating_add_signed(JUMP_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_delay_ends_early_though_the_date_steps_more_often_than_is_remembered() {
        let (mut watch, delay_s) = (Stopwatch::new(NodeId(0), 0, Moment(0)), 100);
        let date_ms = |second: u64| 1_000 * second + 5_000 * second.min(200);
        for second in 0..500 {
            watch.advance(Moment(second * 1_000_000));
            watch.note_start(date_ms(second));
            let present_ms = watch.without_steps(date_ms(second), Duration::from_secs(delay_s));
            let ended = (0..second).filter(|&it| date_ms(it) + 1_000 * delay_s <= present_ms);
            let (last, on_time) = (ended.max(), second.checked_sub(delay_s));
            assert!(last <= on_time && (second < 300 || last == on_time), "{last:?} at {second}");
            assert!(watch.leads.len() <= LEADS);
        }
    }
}
