//! How many calls a coordinator asks each client to have out at once.
//!
//! Turning a commit away costs a coordinator half as much as taking it, so a crowd should wait in
//! the clients. All their windows together hold what the coordinator has lately answered in
//! [`TIMELY`]. By Little's law, they then grow for as long as calls take less than that, whatever the
//! reason, and under overload a call waits about that long. That keeps every batch full.
//!
//! `journal/a-window-for-each-client.md` has the measurements.

use crate::Moment;
use crate::timing::TIMELY;

/// The windows together are never smaller. From there they double with each round trip.
const LEAST_TOTAL: usize = 512;
/// Nor is one window, however many clients there are.
const LEAST: usize = 4;
/// The best of so many periods counts, so that the windows outlast an election.
const PERIODS: usize = 8;

#[derive(Default)]
pub struct ClientWindows {
    /// The calls answered in each period of [`TIMELY`], the current one first.
    answered: [usize; PERIODS],
    period: u64,
    /// The calls that have no answer yet, and the clients that have any.
    unanswered: usize,
    clients: usize,
}

impl ClientWindows {
    /// A client that had `before` calls unanswered now has `after`.
    pub fn note_unanswered(&mut self, before: usize, after: usize) {
        self.unanswered = self.unanswered + after - before;
        self.clients = self.clients + usize::from(after > 0) - usize::from(before > 0);
    }

    /// Calls that were turned away do not count.
    pub fn note_answered(&mut self, count: usize, now: Moment) {
        let period = now.0 / TIMELY.as_micros() as u64;
        for _ in (self.period..period).take(PERIODS) {
            self.answered.rotate_right(1);
            self.answered[0] = 0;
        }
        self.period = self.period.max(period);
        self.answered[0] += count;
    }

    /// The window of a client that has so many calls unanswered. It may always have an equal share.
    /// Beyond that, it gets an equal share of what the others leave, or gives one of the excess back.
    pub fn window(&self, unanswered: usize) -> usize {
        let total = self.answered.into_iter().fold(LEAST_TOTAL, usize::max);
        let clients = self.clients + usize::from(unanswered == 0);
        let adjusted = (unanswered * clients + total).saturating_sub(self.unanswered);
        (adjusted.max(total) / clients).max(LEAST)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::time::Duration;

    use super::*;

    /// Clients that obey their windows, before a coordinator that answers in order.
    #[derive(Default)]
    struct Model {
        windows: ClientWindows,
        now: Moment,
        /// The client of each call, and when it was sent.
        queue: VecDeque<(usize, Moment)>,
        out: Vec<usize>,
    }

    impl Model {
        /// Each client offers so many calls in a millisecond, and drops those that do not fit. Returns
        /// how many of each were answered in the last millisecond, on average, and the last wait.
        fn run(&mut self, offers: &[usize], capacity: usize, trip_ms: u64) -> (Vec<usize>, u64) {
            const MILLIS: usize = 20_000;
            let (mut answered, mut wait) = (vec![0; offers.len()], Duration::ZERO);
            self.out.resize(offers.len(), 0);
            for ms in 0..MILLIS {
                self.now = self.now + Duration::from_millis(1);
                let due =
                    |(_, at): &mut (_, Moment)| (self.now - *at).as_millis() >= trip_ms.into();
                let ended =
                    Vec::from_iter((0..capacity).map_while(|_| self.queue.pop_front_if(due)));
                self.windows.note_answered(ended.len(), self.now);
                for (client, at) in ended {
                    self.set_out(client, self.out[client] - 1);
                    answered[client] += usize::from(ms >= MILLIS / 2);
                    wait = self.now - at;
                }
                for (client, &offer) in offers.iter().enumerate() {
                    let out = self.out[client];
                    let sent = offer.min(self.windows.window(out).saturating_sub(out));
                    self.queue.extend((0..sent).map(|_| (client, self.now)));
                    self.set_out(client, out + sent);
                }
            }
            let rates = answered.iter().map(|count| (count + MILLIS / 4) / (MILLIS / 2));
            (rates.collect(), wait.as_millis() as u64)
        }

        fn set_out(&mut self, client: usize, out: usize) {
            self.windows.note_unanswered(std::mem::replace(&mut self.out[client], out), out);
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
    fn a_long_round_trip_is_not_taken_for_overload() {
        assert_eq!(Model::default().run(&[20, 20], 100, 200), (vec![20, 20], 200));
    }

    #[test]
    fn a_flood_takes_only_what_small_clients_leave() {
        let offers = [[10_000].as_slice(), &[1; 30]].concat();
        let (rates, _) = Model::default().run(&offers, 100, 10);
        assert!(rates[1..] == [1; 30] && rates[0] == 70, "{rates:?}");
    }
}
