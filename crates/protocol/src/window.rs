//! How many calls a coordinator asks each client to have out at once.
//!
//! Turning a commit away costs a coordinator half as much as taking it, so a crowd should wait in
//! the clients. All their windows together hold what the coordinator has lately answered in
//! [`TIMELY`]. By Little's law, they then grow for as long as calls take less than that, whatever the
//! reason, and under overload a call waits about that long. That keeps every batch full. Where zones are far apart,
//! they hold more, for the [round trips](crate::distances::Reach::allowance) that every call takes. So they do on
//! slow disks: fewer calls would wait just as long for the logs, and leave the cores idle.
//!
//! A time in which nothing is served says nothing of what can be. So the windows are as large after a stoppage as before.
//!
//! A client may ignore its window for as long as that does no harm. But once more has been asked of
//! the coordinator than the windows hold, and for longer than a burst takes, it is *crowded*, and
//! each window is a [limit](ClientWindows::limit).
//!
//! `journal/a-window-for-each-client.md` has the measurements.

use std::time::Duration;

use crate::Moment;
use crate::timing::{LONGEST_SYNC, SYNCS_OF_A_DECISION, SYNCS_OF_A_TALLY, TIMELY};

/// The windows together are never smaller, for each [`TIMELY`] that they hold. From there they double with each round trip.
const LEAST_TOTAL: usize = 512;
/// Nor is one window. Any number of streams may be one client's, so this is all that a lone call gets.
const LEAST: usize = 1;
/// The best of so many periods counts, so that the windows outlast an election.
const PERIODS: usize = 8;
/// The coordinator is crowded while so many of those were too full, or so many calls are unanswered.
const CROWDED_PERIODS: usize = PERIODS / 2;
/// With a call for each of the 32,768 streams that connections share, this is less than a gateway holds for one group.
const LARGEST_BURST: usize = 17_000;
/// The windows hold this many times a commit's wait for the logs, if that is more. A parcel can add half to that
/// wait, and the rest lets them grow.
const LOG_WAITS: f64 = 1.75;
/// That wait is averaged over about this time.
const LOG_WAIT_MEMORY: Duration = Duration::from_millis(500);

/// What all of a coordinator's clients have in common.
#[derive(Default)]
pub struct ClientWindows {
    /// The calls that were answered. Only the periods in which there were any are numbered, here and in each client.
    served: Counts,
    last_served: Moment,
    /// The calls that were turned away or ran out of time.
    failed: Counts,
    /// Not zero for a period in which the windows could not hold the failed and the unanswered.
    too_full: Counts,
    /// The calls that have no answer yet, and the clients that have any.
    unanswered: usize,
    clients: usize,
    /// Transactions that wait for a key, and so load nobody.
    parked: usize,
    /// What distance adds to every call.
    allowance: Duration,
    /// How long a commit has lately waited for the logs, and when that was last seen.
    log_wait: (Duration, Moment),
}

/// One client's part.
#[derive(Default)]
pub struct ClientWindow {
    served: Counts,
    unanswered: usize,
    /// The times that it has gone beyond its limit.
    excess: Counts,
    /// Its latest window.
    named: usize,
}

/// One for each period of [`TIMELY`], the current one first.
#[derive(Default)]
struct Counts {
    counts: [usize; PERIODS],
    period: u64,
}

impl ClientWindows {
    /// The client now has so many calls unanswered, and so many more have been served. Returns its
    /// window: what it has lately been served itself, so that no number of idle or stuck clients can
    /// narrow it, or an equal share of the whole if that is more.
    pub fn update(
        &mut self,
        client: &mut ClientWindow,
        unanswered: usize,
        served: usize,
        now: Moment,
    ) -> usize {
        let before = std::mem::replace(&mut client.unanswered, unanswered);
        self.clients = self.clients + usize::from(unanswered > 0) - usize::from(before > 0);
        self.unanswered = self.unanswered + unanswered - before;
        let parked = self.parked.min(self.unanswered) * unanswered / self.unanswered.max(1);
        let span = (TIMELY + self.allowance).max(self.log_wait.0.mul_f64(LOG_WAITS));
        let in_span = |count| count * span.as_millis() as usize / TIMELY.as_millis() as usize;
        let (period, serving) = (period_of(now), self.serving_period(served, now));
        let (best, least) = (in_span(self.served.add(served, serving)), in_span(LEAST_TOTAL));
        let failed = &mut self.failed.at(period)[0];
        *failed += before.saturating_sub(unanswered + served);
        if self.unanswered + *failed > best.max(least) + self.parked {
            self.too_full.add(1, period);
        }
        let part = if client.excess.is_frequent(period) { 2 } else { 1 };
        let clients = self.clients + usize::from(unanswered == 0);
        let share = (best / part).max(least) / clients;
        // A little less, so that under overload a client with more than its share gives some back.
        let own = in_span(client.served.add(served, serving)) * 7 / 8 / part;
        let window = own.max(share).max(LEAST) + parked;
        client.named = window;
        window
    }

    /// How many calls the client may have counted, unless there is room for any number. It is a little
    /// more than its window, which may have shrunk since the client heard it.
    pub fn limit(&mut self, client: &ClientWindow, now: Moment) -> Option<usize> {
        let is_crowded =
            self.too_full.is_frequent(period_of(now)) || self.unanswered > LARGEST_BURST;
        is_crowded.then(|| client.named + client.named / 8)
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    /// Nobody knows here whose they are, so they are shared out in proportion to the calls unanswered.
    pub fn set_parked(&mut self, parked: usize) {
        self.parked = parked;
    }

    pub fn allow_for_distance(&mut self, allowance: Duration) {
        self.allowance = allowance;
    }

    /// A commit that began now would wait about so long for the logs.
    pub fn allow_for_logs(&mut self, wait: Duration, now: Moment) {
        let (mean, seen) = self.log_wait;
        let weight = (now - seen).min(TIMELY).div_duration_f64(LOG_WAIT_MEMORY);
        let wait = wait.min((SYNCS_OF_A_DECISION + SYNCS_OF_A_TALLY) * LONGEST_SYNC);
        let mean = mean.mul_f64(1.0 - weight) + wait.mul_f64(weight);
        self.log_wait = (mean, now);
    }

    fn serving_period(&mut self, served: usize, now: Moment) -> u64 {
        let is_new =
            served > 0 && period_of(std::mem::replace(&mut self.last_served, now)) < period_of(now);
        self.served.period + u64::from(is_new)
    }
}

impl ClientWindow {
    /// If that goes on, its window is halved. A client that keeps it full whatever happens has calls that wait for so long
    /// that they are sent again, at every step. One that obeys can exceed it for a moment, when it shrinks or after a stoppage.
    pub fn note_excess(&mut self, now: Moment) {
        self.excess.add(1, period_of(now));
    }

    pub fn has_lately_exceeded(&mut self, now: Moment) -> bool {
        self.excess.add(0, period_of(now)) > 0
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered
    }
}

fn period_of(now: Moment) -> u64 {
    now.0 / TIMELY.as_micros() as u64
}

impl Counts {
    /// Returns the count of the best period.
    fn add(&mut self, count: usize, period: u64) -> usize {
        self.at(period)[0] += count;
        self.counts.into_iter().fold(0, usize::max)
    }

    fn is_frequent(&mut self, period: u64) -> bool {
        self.at(period).iter().filter(|&&count| count > 0).count() >= CROWDED_PERIODS
    }

    fn at(&mut self, period: u64) -> &mut [usize; PERIODS] {
        for _ in (self.period..period).take(PERIODS) {
            self.counts.rotate_right(1);
            self.counts[0] = 0;
        }
        self.period = self.period.max(period);
        &mut self.counts
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Clients that obey their windows, before a coordinator that answers in order.
    #[derive(Default)]
    struct Model {
        windows: ClientWindows,
        now: Moment,
        /// The client of each call, and when it was sent.
        queue: VecDeque<(usize, Moment)>,
        clients: Vec<ClientWindow>,
        log_wait: Duration,
    }

    impl Model {
        /// Each client offers so many calls in a millisecond, and drops those that do not fit. Returns
        /// how many of each were answered in the last millisecond, on average, and the last wait.
        fn run(&mut self, offers: &[usize], capacity: usize, trip_ms: u64) -> (Vec<usize>, u64) {
            const MILLIS: usize = 20_000;
            let (mut answered, mut wait) = (vec![0; offers.len()], Duration::ZERO);
            self.clients.resize_with(offers.len(), ClientWindow::default);
            for ms in 0..MILLIS {
                self.now = self.now + Duration::from_millis(1);
                self.windows.allow_for_logs(self.log_wait, self.now);
                let due =
                    |(_, at): &mut (_, Moment)| (self.now - *at).as_millis() >= trip_ms.into();
                let ended =
                    Vec::from_iter((0..capacity).map_while(|_| self.queue.pop_front_if(due)));
                for (client, at) in ended {
                    self.update(client, self.clients[client].unanswered - 1, 1);
                    answered[client] += usize::from(ms >= MILLIS / 2);
                    wait = self.now - at;
                }
                for (client, &offer) in offers.iter().enumerate() {
                    let out = self.clients[client].unanswered;
                    let sent = offer.min(self.update(client, out, 0).saturating_sub(out));
                    self.queue.extend((0..sent).map(|_| (client, self.now)));
                    self.update(client, out + sent, 0);
                }
            }
            let rates = answered.iter().map(|count| (count + MILLIS / 4) / (MILLIS / 2));
            (rates.collect(), wait.as_millis() as u64)
        }

        fn update(&mut self, client: usize, unanswered: usize, served: usize) -> usize {
            self.windows.update(&mut self.clients[client], unanswered, served, self.now)
        }
    }

    #[test]
    fn an_overloaded_coordinator_is_kept_busy_behind_a_bounded_queue_at_any_speed() {
        let mut model = Model::default();
        for capacity in [200, 20, 100] {
            let (rates, wait_ms) = model.run(&[1_000; 4], capacity, 10);
            assert_eq!(rates, [capacity / 4; 4]);
            assert!((200..=300).contains(&wait_ms), "{wait_ms} ms at {capacity} a millisecond");
        }
    }

    #[test]
    fn a_client_that_joins_an_overload_late_gets_its_share() {
        let mut model = Model::default();
        model.run(&[1_000], 100, 10);
        let (rates, wait_ms) = model.run(&[1_000; 2], 100, 10);
        assert!(rates[1] >= 45 && wait_ms <= 300, "{rates:?} after {wait_ms} ms");
    }

    #[test]
    fn a_long_round_trip_is_not_taken_for_overload() {
        assert_eq!(Model::default().run(&[20, 20], 100, 200), (vec![20, 20], 200));
    }

    #[test]
    fn nor_is_a_longer_call_whose_round_trips_are_known() {
        for (round_trip_ms, rates) in [(0, [1, 1]), (100, [20, 20])] {
            let mut model = Model::default();
            model.windows.allow_for_distance(Duration::from_millis(4 * round_trip_ms));
            assert_eq!(model.run(&[20, 20], 100, 330), (rates.into(), 330));
        }
    }

    #[test]
    fn nor_is_a_slow_disk_but_an_overload_there_still_has_a_bounded_queue() {
        for wait_ms in [280, 560] {
            let mut model = Model { log_wait: Duration::from_millis(wait_ms), ..Model::default() };
            assert_eq!(model.run(&[20, 20], 100, wait_ms + 30), (vec![20, 20], wait_ms + 30));
            let (rates, waited_ms) = model.run(&[1_000; 2], 100, wait_ms + 30);
            assert!(rates == [50, 50] && waited_ms < 2 * wait_ms, "{rates:?} in {waited_ms} ms");
        }
    }

    #[test]
    fn a_window_is_as_large_after_a_stoppage_as_before() {
        let mut model = Model::default();
        model.run(&[80], 100, 100);
        let out = model.clients[0].unanswered;
        let before = model.update(0, out, 0);
        model.now = model.now + Duration::from_secs(6);
        assert_eq!([before, model.update(0, out - 1, 1)], [80 * 250; 2]);
    }

    #[test]
    fn a_window_is_halved_for_a_lasting_excess_and_not_for_a_moments() {
        let mut model = Model::default();
        model.run(&[80], 100, 100);
        let windows = [(); 5].map(|()| {
            model.now = model.now + TIMELY;
            model.clients[0].note_excess(model.now);
            model.update(0, 1, 0)
        });
        assert_eq!(windows, [20_000, 20_000, 20_000, 10_000, 10_000]);
    }

    #[test]
    fn a_flood_takes_only_what_small_clients_leave() {
        let offers = [[10_000].as_slice(), &[1; 30]].concat();
        let (rates, _) = Model::default().run(&offers, 100, 10);
        assert!(rates[1..] == [1; 30] && rates[0] == 70, "{rates:?}");
    }

    #[test]
    fn clients_whose_calls_are_stuck_do_not_narrow_another_ones_window() {
        let mut model = Model::default();
        (0..400)
            .for_each(|_| _ = model.windows.update(&mut ClientWindow::default(), 1, 0, model.now));
        assert_eq!(model.run(&[20], 100, 30), (vec![20], 30));
    }

    #[test]
    fn calls_that_wait_for_a_key_leave_room_for_the_same_clients_others() {
        let (mut windows, mut client) = (ClientWindows::default(), ClientWindow::default());
        windows.set_parked(3_000);
        assert_eq!(windows.update(&mut client, 3_000, 0, Moment(0)), 3_000 + LEAST_TOTAL);
    }
}
