//! How much of a window the old calls of a crowd may take.
//!
//! A full window is a queue in the cluster, in which new calls wait too. But a cluster needs as many calls as it
//! answers in the time that one takes, or it stands idle. So a crowd gets that many and a queue besides: a fair
//! one during a surge and for a short time after, which clears most crowds, and from then on a short one.
//!
//! New calls overtake a crowd, which so gets only the capacity that they leave. If that would not serve it before its
//! calls run out of time, it is *rescued*: for that short time after the surge, the oldest go first. The newcomers who
//! take their places in the crowd have all their time still before them.
//!
//! `journal/clearing-a-crowd.md` has the measurements.

use std::{mem, time::Duration};

use tokio::time::Instant;

/// A window is about what its coordinator serves in this time.
const WINDOW_SPAN: Duration = Duration::from_millis(250);
/// From when the most calls waited. The cluster's queues are then short well within five seconds of a surge.
const PACED_AFTER: Duration = Duration::from_secs(3);
/// Until then, old calls go while all the calls that are out make a shorter queue than this.
const FAIR_QUEUE: Duration = Duration::from_millis(125);
/// From then on, this one.
pub const SHORT_QUEUE: Duration = Duration::from_millis(30);
/// A crowd that can be served in time may hold that many calls beside the new ones, since a longer queue makes fuller
/// batches. One that cannot has only this part of them, so that newcomers do not wait in vain for as long as it lasts.
const ASSURED_PART: u32 = 5;
/// A crowd is hopeless only if it would last this many times as long as its calls can wait. The cluster sells a fifth
/// less once it has yielded, so one that could just have been served would be lost by being taken for hopeless.
const HOPELESS_PATIENCES: f64 = 1.75;
/// A crowd must have shrunk for this long before its end can be foreseen.
const FORESEEN_AFTER: Duration = Duration::from_millis(200);
/// It is rescued if it would last beyond this part of its calls' time. It clears more slowly once it is paced.
const SAFE_PART: f64 = 0.7;
/// But only if this part of what is served comes off it. Otherwise the overload goes on, and all would wait in vain.
const LEAST_SPARE: f64 = 0.125;
/// With no new call for this long, there is nobody to keep a queue short for.
const ALONE_AFTER: Duration = Duration::from_millis(1_500);
/// The usual time rises by this much in a sweep at most, and only so far, since a queue that grows slowly looks the same.
const USUAL_RISE: Duration = Duration::from_micros(200);
const LONGEST_USUAL: Duration = Duration::from_millis(125);

/// It is one for all groups, whose calls meet at the shards, and it counts the calls that were turned away
/// too, since they come back.
pub struct Pace {
    /// When the newest call was made.
    latest: Instant,
    /// The most calls that have waited since none did, and when.
    peak: (usize, Instant),
    since_peak: Traffic,
    /// The calls that have been made since none waited, and how long they could wait in all.
    patience: (u64, Duration),
    /// How long a call takes within the cluster when there is no queue.
    usual: Option<Duration>,
    /// The calls that have been answered since the last sweep, and how long they took in all.
    answered: (u32, Duration),
}

#[derive(Clone, Copy, Default)]
struct Traffic {
    made: u64,
    served: u64,
    /// Their callers left sooner than their timeouts said. In a rescue, as many would leave just after their calls were sent.
    abandoned: u64,
}

/// An old call may go if any is not reached. Each is the time in which a coordinator serves so many calls.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allowance {
    /// For all the calls that are out. It is zero once the crowd is paced.
    pub all: Duration,
    /// The same, if the old call is a commit.
    pub old: Duration,
    /// For the old commits alone.
    pub assured: Duration,
    /// New calls must not overtake.
    pub is_rescue: bool,
}

/// How many calls the coordinator that named this window serves in that time.
pub fn calls_in(time: Duration, window: usize) -> usize {
    (window * time.as_millis() as usize).div_ceil(WINDOW_SPAN.as_millis() as usize)
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        let (since_peak, patience, usual, answered) = Default::default();
        Self { latest: now, peak: (0, now), since_peak, patience, usual, answered }
    }

    pub fn note_call(&mut self, made: Instant, leave_by: Instant) {
        self.latest = self.latest.max(made);
        self.patience = (self.patience.0 + 1, self.patience.1.saturating_add(leave_by - made));
        self.since_peak.made += 1;
    }

    pub fn note_caller_left(&mut self) {
        self.since_peak.abandoned += 1;
    }

    pub fn note_answer(&mut self, took: Duration) {
        self.since_peak.served += 1;
        self.answered = (self.answered.0 + 1, self.answered.1 + took.min(LONGEST_USUAL));
    }

    /// Once in each sweep.
    pub fn note_waiting(&mut self, calls: usize, now: Instant) {
        if calls == 0 || calls > self.peak.0 {
            (self.peak, self.since_peak) = ((calls, now), Traffic::default());
        }
        if calls == 0 {
            self.patience = Default::default();
        }
        let (count, total) = mem::take(&mut self.answered);
        let Some(mean) = total.checked_div(count) else { return };
        let usual = self.usual.get_or_insert(mean);
        if mean < *usual {
            *usual -= (*usual - mean) / 8;
        } else if calls == 0 {
            *usual = mean.min(*usual + USUAL_RISE);
        }
    }

    pub fn allowance(&self, now: Instant) -> Allowance {
        let usual = self.usual.unwrap_or_default();
        let all = if now - self.latest >= ALONE_AFTER {
            WINDOW_SPAN
        } else if now - self.peak.1 < PACED_AFTER {
            usual + FAIR_QUEUE
        } else {
            Duration::ZERO
        };
        let old = usual + SHORT_QUEUE;
        let is_hopeless = self.lasts_s(now) > HOPELESS_PATIENCES * self.patience_s();
        let assured = if is_hopeless { old / ASSURED_PART } else { old };
        Allowance { all, old, assured, is_rescue: self.needs_rescue(now) }
    }

    fn needs_rescue(&self, now: Instant) -> bool {
        (FORESEEN_AFTER..PACED_AFTER).contains(&(now - self.peak.1))
            && self.spare() > LEAST_SPARE * self.since_peak.served as f64
            && self.lasts_s(now) > SAFE_PART * self.patience_s()
    }

    /// The calls that have come off the crowd by being served, since its peak.
    fn spare(&self) -> f64 {
        let Traffic { made, served, abandoned } = self.since_peak;
        served.saturating_sub(made + abandoned) as f64
    }

    /// How long after its peak all of the crowd would have been served, at that rate.
    fn lasts_s(&self, now: Instant) -> f64 {
        (now - self.peak.1).as_secs_f64() * self.peak.0 as f64 / self.spare()
    }

    fn patience_s(&self) -> f64 {
        self.patience.1.as_secs_f64() / self.patience.0 as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_paced_only_once_it_has_stopped_growing_and_while_new_calls_come() {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        let seconds = (0..).map(|it| start + Duration::from_secs(it));
        let waiting = [5, 9, 8, 7, 6, 5, 0, 1, 1, 1, 1];
        let paced = seconds.zip(waiting).map(|(now, calls)| {
            pace.note_call(now, now);
            pace.note_waiting(calls, now);
            u8::from(pace.allowance(now).all.is_zero())
        });
        assert_eq!(Vec::from_iter(paced), [0, 0, 0, 0, 1, 1, 0, 0, 0, 0, 1]);
        assert_eq!(pace.allowance(pace.latest + ALONE_AFTER).all, WINDOW_SPAN);
    }

    #[test]
    fn only_a_crowd_that_cannot_be_served_in_time_gives_up_its_share() {
        let shares = [2_000, 1_300, 200].map(|served| {
            let (start, patience) = (Instant::now(), Duration::from_secs(10));
            let mut pace = Pace::new(start);
            pace.note_call(start, start + patience);
            pace.note_waiting(4_000, start);
            (0..served).for_each(|_| pace.note_answer(Duration::ZERO));
            pace.allowance(start + patience / 2).assured
        });
        assert_eq!(shares, [SHORT_QUEUE, SHORT_QUEUE, SHORT_QUEUE / ASSURED_PART]);
    }

    #[test]
    fn the_queue_that_a_crowd_makes_does_not_earn_it_a_longer_one() {
        let (now, usual) = (Instant::now(), Duration::from_millis(40));
        let mut pace = Pace::new(now);
        for (took, waiting) in [(usual, 0)].into_iter().chain([(WINDOW_SPAN, 9); 999]) {
            pace.note_answer(took);
            pace.note_waiting(waiting, now);
        }
        assert_eq!(pace.allowance(now).old, usual + SHORT_QUEUE);
    }
}
