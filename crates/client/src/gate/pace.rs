//! How many calls a gate has out at once, of its newcomers and of its backlog.
//!
//! Newcomers are limited only once the cluster has said that it is overloaded, or has taken most of a
//! second over every call, so a long round trip never holds them back. For as long as that overload
//! lasts, they are limited to what is answered soon, because long queues waste a cluster's capacity.
//!
//! The backlog takes the capacity that they leave. It grows for as long as answers come about as
//! promptly as usual, much as LEDBAT (RFC 6817) fills a link without delaying anyone.
//! `journal/admission.md` says where the constants come from.

use std::time::Duration;

use tokio::time::Instant;

/// Newcomers that may be out before any is answered. It bounds what an outage leaves to be resent.
const FIRST_WINDOW: f32 = 1_024.0;
/// Either kind may always have this many out. That is how a recovery gets noticed.
const LEAST_WINDOW: f32 = 16.0;
/// Under overload, one call in about this many is sent in vain.
const ANSWERS_PER_SHED: f32 = 16.0;
/// If even the latest call to be answered has taken this long, calls are queueing somewhere before
/// the coordinator's admission. That allows up to four round trips of 150 ms for a commit.
const TOO_SLOW: Duration = Duration::from_millis(600);
/// If calls are still slow with so few newcomers out, the delay is not of this client's making.
const SHORT_QUEUE: f32 = 256.0;
/// An overload is over once nothing has been shed for this long.
const CALM: Duration = Duration::from_secs(1);
/// Even if answers are not prompt, the backlog may have this much out for each newcomer that is. After
/// 6 s without service, that is the least which serves everybody within 10 s: 6 / 0.6 = 10.
const BACKLOG_SHARE: f32 = 0.6;
/// The same once answers are this much slower on average. The cluster then has no capacity to spare,
/// and a larger share would only take the newcomers' places and keep its queues from draining.
const SATURATED_SHARE: f32 = 0.2;
const SATURATED_SLACK: Duration = Duration::from_millis(40);
/// That average is over about this many answers.
const AVERAGED_ANSWERS: u32 = 256;
/// How much each answer widens the backlog's window if it is prompt, or narrows it if not.
const BACKLOG_STEP: f32 = 0.25;
/// An answer is prompt if it takes no more than twice the usual time, and this.
const SLACK: Duration = Duration::from_millis(10);
/// The usual time is the lowest mean of one second, among the last 30 to 60 that had any answers.
const EPOCH: Duration = Duration::from_secs(1);
const EPOCHS: u32 = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Newcomers,
    Backlog,
}

/// What came of a call that was let through.
#[derive(Clone, Copy, Debug)]
pub enum Signal {
    Answered(Duration),
    Overloaded,
    /// No answer, for a reason that says nothing about other calls.
    Unanswered,
    /// It is being sent again, to another coordinator. Any overload was that of the one before.
    Rerouted,
}

pub struct Pace {
    newcomers: Window,
    backlog: Window,
    last_shed: Option<Instant>,
    /// When the latest call that has been answered was sent.
    latest: Option<Instant>,
    usual: UsualTime,
    /// By how much recent answers have taken longer than twice the usual time.
    mean_delay: Duration,
}

struct Window {
    size: f32,
    out: f32,
}

#[derive(Default)]
struct UsualTime {
    /// When this epoch began, and the total time and number of its answers.
    epoch: Option<(Instant, Duration, u32)>,
    epochs: u32,
    /// Of the current run of epochs, and of the one before.
    lowest: [Option<Duration>; 2],
}

impl Pace {
    pub fn new() -> Self {
        let [newcomers, backlog] =
            [FIRST_WINDOW, LEAST_WINDOW].map(|size| Window { size, out: 0.0 });
        Self {
            newcomers,
            backlog,
            last_shed: None,
            latest: None,
            usual: UsualTime::default(),
            mean_delay: Duration::ZERO,
        }
    }

    pub fn has_room(&self, lane: Lane) -> bool {
        let Window { size, out } =
            if lane == Lane::Newcomers { &self.newcomers } else { &self.backlog };
        out < size
    }

    pub fn take(&mut self, lane: Lane) {
        self.window(lane).out += 1.0;
    }

    pub fn give_back(&mut self, lane: Lane) {
        self.window(lane).out -= 1.0;
    }

    /// Called before the call gives its place back.
    pub fn note(&mut self, lane: Lane, signal: Signal, now: Instant) {
        match (signal, lane) {
            (Signal::Answered(took), _) => {
                let is_latest = self.latest <= Some(now - took);
                self.latest = self.latest.max(Some(now - took));
                self.usual.note(took, now);
                let delay =
                    self.usual.get().map_or(Duration::ZERO, |it| took.saturating_sub(2 * it));
                self.mean_delay =
                    (self.mean_delay * (AVERAGED_ANSWERS - 1) + delay) / AVERAGED_ANSWERS;
                let is_saturated = self.mean_delay >= SATURATED_SLACK;

                let is_queueing =
                    is_saturated && !self.is_calm(now) && self.newcomers.size > SHORT_QUEUE;
                if took < TOO_SLOW && !is_queueing {
                    self.widen_for_newcomers(now);
                } else if is_latest {
                    // So a whole window of slow answers halves it.
                    self.narrow_for_newcomers(0.5, now);
                }

                // On a cluster that is always slow, prompt answers are no proof of spare capacity.
                if self.is_calm(now) && (delay <= SLACK || self.newcomers.out == 0.0) {
                    self.backlog.grow(BACKLOG_STEP, LEAST_WINDOW);
                } else {
                    self.backlog.shrink(BACKLOG_STEP);
                }
                let share = match (self.is_calm(now), is_saturated) {
                    // While newcomers are held back, any share would come out of theirs.
                    (false, _) => 0.0,
                    (true, true) => SATURATED_SHARE,
                    (true, false) => BACKLOG_SHARE,
                };
                self.backlog.size = self.backlog.size.max(share * self.newcomers.out);
            }
            (Signal::Rerouted, _) => (self.last_shed, self.mean_delay) = (None, Duration::ZERO),
            (Signal::Overloaded, Lane::Newcomers) => self.narrow_for_newcomers(1.0, now),
            (Signal::Unanswered, Lane::Newcomers) => {}
            (_, Lane::Backlog) => self.backlog.shrink(BACKLOG_STEP * ANSWERS_PER_SHED),
        }
    }

    fn widen_for_newcomers(&mut self, now: Instant) {
        let gain = if self.is_calm(now) { 1.0 } else { 1.0 / ANSWERS_PER_SHED };
        self.newcomers.grow(gain, FIRST_WINDOW);
    }

    fn is_calm(&self, now: Instant) -> bool {
        self.last_shed.is_none_or(|at| now - at >= CALM)
    }

    fn narrow_for_newcomers(&mut self, by: f32, now: Instant) {
        self.last_shed = Some(now);
        self.newcomers.shrink(by);
    }

    fn window(&mut self, lane: Lane) -> &mut Window {
        match lane {
            Lane::Newcomers => &mut self.newcomers,
            Lane::Backlog => &mut self.backlog,
        }
    }
}

impl Window {
    /// Beyond `untried`, a size that is far above what is out has not been shown to be safe.
    fn grow(&mut self, by: f32, untried: f32) {
        self.size = (self.size + by).min(untried + 2.0 * self.out);
    }

    fn shrink(&mut self, by: f32) {
        self.size = (self.size - by).min(LEAST_WINDOW + 2.0 * self.out).max(LEAST_WINDOW);
    }
}

impl UsualTime {
    fn note(&mut self, took: Duration, now: Instant) {
        if let Some((_, total, count)) = self.epoch.take_if(|(began, ..)| now - *began >= EPOCH) {
            if self.epochs.is_multiple_of(EPOCHS) {
                self.lowest = [None, self.lowest[0]];
            }
            self.epochs += 1;
            self.lowest[0] = self.lowest[0].into_iter().chain([total / count]).min();
        }
        let (_, total, count) = self.epoch.get_or_insert((now, Duration::ZERO, 0));
        (*total, *count) = (*total + took, *count + 1);
    }

    fn get(&self) -> Option<Duration> {
        self.lowest.into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    /// Calls that the cluster answers in a millisecond, and that may wait there for that.
    const CAPACITY: usize = 40;
    const QUEUE: usize = 10_000;

    /// A pace before a cluster that answers in order.
    struct Model {
        pace: Pace,
        now: Instant,
        round_trip: Duration,
        out: VecDeque<(Lane, Instant)>,
        backlog: usize,
    }

    #[derive(Debug, Default)]
    struct Tally {
        answered: usize,
        shed: usize,
        held_back: usize,
        longest: Duration,
    }

    impl Model {
        /// It has learnt the usual time.
        fn new() -> Self {
            let (pace, now, out) = (Pace::new(), Instant::now(), VecDeque::new());
            let mut model = Self { pace, now, round_trip: 8 * MS, out, backlog: 0 };
            model.run(20, 2_000);
            model
        }

        fn run(&mut self, newcomers: usize, millis: usize) -> Tally {
            let mut tally = Tally::default();
            for _ in 0..millis {
                self.now += MS;
                for _ in 0..CAPACITY {
                    let is_due = |(_, at): &mut (_, Instant)| *at + self.round_trip <= self.now;
                    let Some((lane, sent)) = self.out.pop_front_if(is_due) else { break };
                    self.end(lane, Signal::Answered(self.now - sent));
                    tally.answered += 1;
                    tally.longest = tally.longest.max(self.now - sent);
                }
                for _ in 0..newcomers {
                    if self.pace.has_room(Lane::Newcomers) {
                        tally.shed += usize::from(!self.send(Lane::Newcomers));
                    } else {
                        tally.held_back += 1;
                        self.backlog += 1;
                    }
                }
                while self.backlog > 0 && self.pace.has_room(Lane::Backlog) {
                    self.backlog -= 1;
                    if !self.send(Lane::Backlog) {
                        tally.shed += 1;
                        break;
                    }
                }
            }
            tally
        }

        fn send(&mut self, lane: Lane) -> bool {
            self.pace.take(lane);
            let is_taken = self.out.len() < QUEUE;
            if is_taken {
                self.out.push_back((lane, self.now));
            } else {
                self.end(lane, Signal::Overloaded);
                self.backlog += 1;
            }
            is_taken
        }

        fn end(&mut self, lane: Lane, signal: Signal) {
            self.pace.note(lane, signal, self.now);
            self.pace.give_back(lane);
        }
    }

    #[test]
    fn an_overloaded_cluster_is_kept_busy_and_has_little_to_turn_away() {
        let mut model = Model::new();
        model.run(120, 1_000);
        let surge = model.run(120, 4_000);
        assert_eq!(surge.answered, CAPACITY * 4_000);
        assert!(surge.shed < surge.answered / 10, "{surge:?}");
        assert!(model.run(120, 2_000).longest < 100 * MS, "its queue is kept short");
    }

    #[test]
    fn a_backlog_takes_all_spare_capacity_and_delays_newcomers_little() {
        let mut model = Model::new();
        model.run(120, 4_000);
        model.run(20, 1_000);
        let after = model.run(20, 4_000);
        assert!(model.backlog > 0 && after.answered > CAPACITY * 4_000 * 98 / 100, "{after:?}");
        assert!(after.held_back == 0 && after.longest < 40 * MS, "{after:?}");
    }

    #[test]
    fn a_round_trip_that_grows_long_does_not_hold_newcomers_back() {
        let mut model = Model::new();
        model.round_trip = 360 * MS;
        model.run(20, 3_000);
        let far = model.run(20, 2_000);
        assert_eq!(far.held_back, 0);
        assert_eq!(model.backlog, 0, "those that met the first window have been sent too");
    }

    #[test]
    fn a_backlog_is_not_starved_when_no_answer_is_prompt() {
        let mut model = Model::new();
        (model.round_trip, model.backlog) = (50 * MS, 100_000);
        let slow = model.run(20, 5_000);
        assert!(slow.held_back == 0 && model.backlog < 45_000, "{} are left", model.backlog);
    }

    #[test]
    fn a_backlog_gives_way_to_newcomers_that_are_turned_away_however_slow_answers_usually_are() {
        let (mut pace, now) = (Pace::new(), Instant::now());
        (0..1_000).for_each(|_| pace.take(Lane::Backlog));
        (0..100).for_each(|_| pace.take(Lane::Newcomers));
        pace.note(Lane::Newcomers, Signal::Overloaded, now);
        (0..10_000).for_each(|_| pace.note(Lane::Backlog, Signal::Answered(500 * MS), now));
        assert!(!pace.has_room(Lane::Backlog));
    }

    #[test]
    fn a_new_leader_takes_the_backlog_of_an_overloaded_one_at_once() {
        let mut model = Model::new();
        model.backlog = 5_000;
        model.pace.note(Lane::Newcomers, Signal::Overloaded, model.now);
        model.pace.note(Lane::Newcomers, Signal::Rerouted, model.now);
        model.run(20, 500);
        assert_eq!(model.backlog, 0);
    }

    #[test]
    fn an_outage_leaves_little_to_resend() {
        let mut model = Model::new();
        model.round_trip = 9_000 * MS;
        model.run(20, 5_000);
        assert!(model.out.len() < 2_000, "{}", model.out.len());
    }
}
