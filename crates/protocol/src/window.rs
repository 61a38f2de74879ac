//! How many calls a coordinator asks each client to have out at once.
//!
//! Turning a commit away costs a coordinator half as much as taking it, so a crowd should wait in
//! the clients. All their windows together hold what the coordinator has lately answered in
//! [`TIMELY`]. By Little's law, they then grow for as long as calls take less than that, whatever the
//! reason, and under overload a call waits about that long. That keeps every batch full. Where zones are far apart,
//! they hold more, for the [round trips](crate::distances::Reach::allowance) that every call takes.
//!
//! A client may ignore its window for as long as that does no harm. But once more has been asked of
//! the coordinator than the windows hold, and for longer than a burst takes, it is *crowded*, and
//! each window is a [limit](ClientWindows::limit).
//!
//! `journal/a-window-for-each-client.md` has the measurements.

use std::time::Duration;

use crate::Moment;
use crate::timing::TIMELY;

/// The windows together are never smaller. From there they double with each round trip.
const LEAST_TOTAL: usize = 512;
/// Nor is one window. Any number of streams may be one client's, so this is all that a lone call gets.
const LEAST: usize = 1;
/// The best of so many periods counts, so that the windows outlast an election.
const PERIODS: usize = 8;
/// The coordinator is crowded while so many of those were too full, or so many calls are unanswered.
const CROWDED_PERIODS: usize = PERIODS / 2;
/// With a call for each of the 32,768 streams that connections share, this is less than a gateway holds for one group.
const LARGEST_BURST: usize = 17_000;

/// What all of a coordinator's clients have in common.
#[derive(Default)]
pub struct ClientWindows {
    /// The calls that were answered, and those that were turned away or ran out of time.
    served: Counts,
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
        let [period, span] = [TIMELY, TIMELY + self.allowance].map(|it| it.as_millis() as usize);
        let best = self.served.add(served, now) * span / period;
        let failed = &mut self.failed.at(now)[0];
        *failed += before.saturating_sub(unanswered + served);
        if self.unanswered + *failed > best.max(LEAST_TOTAL) + self.parked {
            self.too_full.add(1, now);
        }
        let part = if client.has_lately_exceeded(now) { 2 } else { 1 };
        let clients = self.clients + usize::from(unanswered == 0);
        let share = (best / part).max(LEAST_TOTAL) / clients;
        // A little less, so that under overload a client with more than its share gives some back.
        let own = client.served.add(served, now) * span / period * 7 / 8 / part;
        let window = own.max(share).max(LEAST) + parked;
        client.named = window;
        window
    }

    /// How many calls the client may have counted, unless there is room for any number. It is a little
    /// more than its window, which may have shrunk since the client heard it.
    pub fn limit(&mut self, client: &ClientWindow, now: Moment) -> Option<usize> {
        let too_full = self.too_full.at(now).iter().filter(|&&count| count > 0).count();
        let is_crowded = too_full >= CROWDED_PERIODS || self.unanswered > LARGEST_BURST;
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
}

impl ClientWindow {
    /// Its window is then halved for a while. A client that keeps it full whatever happens has calls
    /// that wait for so long that they are sent again, at every step.
    pub fn note_excess(&mut self, now: Moment) {
        self.excess.add(1, now);
    }

    pub fn has_lately_exceeded(&mut self, now: Moment) -> bool {
        self.excess.add(0, now) > 0
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered
    }
}

impl Counts {
    /// Returns the count of the best period.
    fn add(&mut self, count: usize, now: Moment) -> usize {
        self.at(now)[0] += count;
        self.counts.into_iter().fold(0, usize::max)
    }

    fn at(&mut self, now: Moment) -> &mut [usize; PERIODS] {
        let period = now.0 / TIMELY.as_micros() as u64;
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
