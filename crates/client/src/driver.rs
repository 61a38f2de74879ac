//! The one task that owns every call.
//!
//! It sends each call to its coordinator, once that has room in its window, and hands back the
//! reply. Everything else (deadlines, resends, noticing a dead coordinator) happens in a *sweep* over
//! the calls in flight, a few dozen times a second while there are any.
//!
//! Sending a call twice is always safe, because an id has one outcome. It is not free, so a call
//! is sent again only if its stream broke or its route changed, or in its turn if it was turned away.

use std::task::{Context, Poll};
use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

use ledgerline_model::{ByGroup, GroupId, Topology, limits};
use ledgerline_proto::pb::{self, reply::Response};
use ledgerline_proto::{self as proto, Encoded};
use slab::Slab;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::backlog::{Age, Backlog, Kind, Out, Pace, Window};
use crate::dial::{Credentials, Dialler};
use crate::layout::LayoutWatch;
use crate::link::{Link, SWEEP};
use crate::repeats::Repeats;
use crate::routes::{Guide, Route, Routes};

/// Once the calls hold this much memory, a new one ends at once as if the cluster were overloaded.
const MOST_BYTES: usize = 512 << 20;
/// Callers wait when this many calls have yet to reach the driver.
const QUEUED_CALLS: usize = 16_384;
/// A tag is a serial number and then the call's place, so a late reply finds no stranger there.
const PLACE_BITS: u32 = 24;
const _: () = assert!(MOST_BYTES / size_of::<Flight>() < 1 << PLACE_BITS);

/// New work goes to one group for this long, because a message costs several times as much as a call in it.
const STEERING: Duration = Duration::from_millis(1);
/// A call that has waited this long hints at a change of leader, and follows one.
const SLOW: Duration = Duration::from_millis(100);
/// A call that has waited this long no longer counts against the window, as the protocol asks.
const STUCK: Duration = Duration::from_millis(500);
/// A window is about what its coordinator serves in this time.
const WINDOW_SPAN: Duration = Duration::from_millis(250);
/// The coordinator is told to finish up to this much early, so that its answer arrives in time.
const MARGIN: Duration = Duration::from_millis(100);
/// A call is not sent with less time left than this, or than a quarter of its timeout. Under
/// overload that would be work wasted.
const LEAST_LEFT: Duration = Duration::from_millis(750);

pub struct Call {
    pub request: Encoded,
    pub route: Route,
    pub made: Instant,
    pub deadline: Instant,
    pub caller: oneshot::Sender<Ending>,
    /// What has come of it so far.
    pub ending: Ending,
}

#[derive(Default)]
pub struct Ending {
    pub response: Option<Response>,
    /// How many times the call was sent.
    pub sends: u32,
}

struct Flight {
    call: Call,
    tag: u64,
    link: usize,
    /// `None` while the link has no stream with room for it.
    stream: Option<u32>,
    sent_at: Instant,
    age: Age,
    is_in_window: bool,
}

struct Driver {
    links: Vec<Link>,
    routes: Routes,
    layouts: LayoutWatch,
    /// See [`Client::connection_error`](crate::Client::connection_error).
    connection_error: watch::Sender<Option<String>>,
    flights: Slab<Flight>,
    /// For each link, how many of those count against its window.
    in_window: Vec<Out>,
    /// Indexed by the group whose leader they are for.
    backlogs: ByGroup<Backlog<Call>>,
    /// Indexed by link. Questions about ids have their own, so that no crowd of commits delays them.
    repeats: Vec<[Repeats<Call>; 2]>,
    /// Of all the calls: how many each group has, and their size.
    outstanding: ByGroup<usize>,
    decision_groups: Vec<GroupId>,
    bytes: usize,
    serial: u64,
    /// The last sweep found a slow call.
    worried: bool,
    pace: Pace,
    now: Instant,
    next_sweep: Instant,
    next_steering: Instant,
}

/// The driver runs until the sender is dropped. The receiver has the last error of a connection.
pub fn spawn(
    topology: Arc<Topology>,
    credentials: &Credentials,
    guide: watch::Sender<Guide>,
) -> (mpsc::Sender<Call>, watch::Receiver<Option<String>>) {
    let (sender, calls) = mpsc::channel(QUEUED_CALLS);
    let driver = Driver::new(topology, credentials, guide);
    let connection_error = driver.connection_error.subscribe();
    tokio::spawn(driver.run(calls));
    (sender, connection_error)
}

impl Driver {
    fn new(
        topology: Arc<Topology>,
        credentials: &Credentials,
        guide: watch::Sender<Guide>,
    ) -> Self {
        let link = |&node| Link::new(Dialler::node(&topology, node, credentials));
        Self {
            links: topology.coordinators().iter().map(link).collect(),
            flights: Slab::new(),
            in_window: vec![Out::default(); topology.coordinators().len()],
            backlogs: ByGroup::default(),
            outstanding: ByGroup::default(),
            decision_groups: topology.decision_groups().iter().map(|group| group.id).collect(),
            repeats: topology
                .coordinators()
                .iter()
                .map(|_| [Repeats::new(), Repeats::new()])
                .collect(),
            routes: Routes::new(topology, guide),
            layouts: LayoutWatch::new(credentials.clone()),
            connection_error: watch::Sender::default(),
            bytes: 0,
            serial: 0,
            worried: false,
            pace: Pace::new(Instant::now()),
            now: Instant::now(),
            next_sweep: Instant::now(),
            next_steering: Instant::now(),
        }
    }

    async fn run(mut self, mut calls: mpsc::Receiver<Call>) {
        let mut timer = pin!(sleep_until(self.next_sweep));
        let mut arrived = Vec::new();
        poll_fn(|context| {
            self.now = Instant::now();
            self.take_replies(context);
            while let Poll::Ready(count) = calls.poll_recv_many(context, &mut arrived, 1_024) {
                if count == 0 {
                    return Poll::Ready(());
                }
                arrived.drain(..).for_each(|call| self.start(call));
            }
            if self.now >= self.next_steering {
                self.routes.steer(&self.outstanding);
                self.next_steering = self.now + STEERING;
            }
            if self.bytes == 0 {
                // With no calls there are no sweeps.
                self.pace.note_waiting(0, self.now);
                return Poll::Pending;
            }
            if self.now >= self.next_sweep {
                self.follow_layout(context);
                self.sweep();
                timer.as_mut().reset(self.next_sweep);
                // A stream that the sweep opened has yet to be polled.
                self.take_replies(context);
            }
            self.send_backlogs();
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    fn follow_layout(&mut self, context: &mut Context) {
        let Some(later) = self.layouts.poll(&self.routes, context) else { return };
        for &node in self.routes.set_topology(later.clone()) {
            self.links.push(Link::new(Dialler::node(&later, node, &self.layouts.credentials)));
            self.in_window.push(Out::default());
            self.repeats.push([Repeats::new(), Repeats::new()]);
        }
    }

    fn start(&mut self, mut call: Call) {
        self.bytes += call.bytes();
        self.pace.note_call(call.made);
        if let Route::Leader(group) = call.route {
            self.outstanding[group] += 1;
        }
        if self.bytes > MOST_BYTES {
            call.ending.response = Some(OVERLOADED);
            return self.end(call);
        }
        self.send_or_queue(call);
    }

    /// Somebody who is in doubt about an id must not wait behind new work, and a client that is
    /// tied to one coordinator is left to pace itself. The backlog says when a repeat may go.
    fn send_or_queue(&mut self, mut call: Call) {
        match call.route {
            Route::Leader(group)
                if !call.is_question()
                    && let Window { size, out } = self.window_of(group)
                    && (out.all >= size
                        || call.ending.sends > 0
                        || !self.backlogs[group].is_empty()) =>
            {
                call.ending.response.get_or_insert(OVERLOADED);
                let (kind, times) = (call.kind(), [call.made, call.last_start()]);
                self.backlogs[group].push(call, kind, times, self.now);
            }
            _ => self.send(call, Age::New),
        }
    }

    /// Calls that are merely in the network load nobody. If they counted, a distant client's window
    /// could not grow, and its new calls alone would fill it.
    fn window_of(&self, group: GroupId) -> Window {
        let link = self.routes.target(Route::Leader(group));
        let (size, round_trip) = (self.links[link].window(), SWEEP * self.links[link].distance());
        let travelling = size * round_trip.as_millis() as usize / WINDOW_SPAN.as_millis() as usize;
        Window { size, out: self.in_window[link].less(travelling) }
    }

    /// The groups take turns, because one coordinator may lead several.
    fn send_backlogs(&mut self) {
        let (mut has_sent, is_paced) = (true, self.pace.holds_back(self.now));
        while std::mem::take(&mut has_sent) {
            for at in 0..self.decision_groups.len() {
                let group = self.decision_groups[at];
                let window = self.window_of(group);
                if let Some((call, age)) = self.backlogs[group].pop(window, is_paced, self.now) {
                    if call.caller.is_closed() {
                        self.backlogs[group].note_caller_left(call.kind());
                    }
                    self.send(call, age);
                    has_sent = true;
                }
            }
        }
    }

    fn send(&mut self, call: Call, age: Age) {
        if call.caller.is_closed() {
            return self.end(call);
        }
        self.serial += 1;
        let tag = self.serial << PLACE_BITS | self.flights.vacant_key() as u64;
        let mut flight = Flight {
            call,
            tag,
            link: 0,
            stream: None,
            sent_at: self.now,
            age,
            is_in_window: false,
        };
        flight.send(&self.links, &self.routes, &mut self.in_window, self.now);
        self.flights.insert(flight);
    }

    fn take_replies(&mut self, context: &mut Context) {
        for link in 0..self.links.len() {
            while let Poll::Ready(replies) = self.links[link].poll_replies(context, self.now) {
                self.routes.set_trusted(link, self.links[link].is_trusted());
                self.routes.set_window(link, self.links[link].window());
                if let Some(why) = self.links[link].take_failure() {
                    self.connection_error.send_replace(Some(why));
                }
                replies.into_iter().flatten().for_each(|reply| self.take_reply(link, reply));
            }
        }
    }

    fn take_reply(&mut self, from: usize, pb::Reply { tag, response }: pb::Reply) {
        if let Some(Response::Leaders(leaders)) = response {
            self.connection_error.send_replace(None);
            self.routes.set_needed(from, leaders.open_groups as usize);
            return self.routes.set_view(from, leaders.into());
        }
        let place = (tag % (1 << PLACE_BITS)) as usize;
        let Some(flight) = self.flights.get(place).filter(|flight| flight.tag == tag) else {
            return;
        };
        match response {
            // It has been sent elsewhere since, and that send may yet be answered.
            Some(Response::Unavailable(_)) if flight.link != from => {}
            Some(Response::Unavailable(_)) => {
                let call = self.land(place, response);
                self.repeats[from][usize::from(call.is_question())].push(call);
            }
            _ => {
                if flight.call.ending.sends > 1 {
                    self.repeats[from][usize::from(flight.call.is_question())].note_served();
                }
                let call = self.land(place, response);
                self.end(call);
            }
        }
    }

    fn sweep(&mut self) {
        self.next_sweep = self.now + SWEEP;
        for (index, link) in self.links.iter_mut().enumerate() {
            link.sweep(self.worried, self.now);
            self.routes.set_trusted(index, link.is_trusted());
            self.routes.set_lag(index, link.lag());
        }

        self.sweep_flights();
        let queued = self.backlogs.values().map(Backlog::len);
        let turned_away = self.repeats.iter().map(|[work, _]| work.len());
        self.pace.note_waiting(queued.chain(turned_away).sum(), self.now);
        for (link, kind) in (0..self.links.len()).flat_map(|link| [(link, 0), (link, 1)]) {
            let has_expired = |call: &Call| call.last_start() <= self.now;
            let [due, expired] =
                self.repeats[link][kind].next_round(self.links[link].window(), has_expired);
            due.into_iter().for_each(|call| self.send_or_queue(call));
            expired.into_iter().for_each(|call| self.end(call));
        }
        for at in 0..self.decision_groups.len() {
            let group = self.decision_groups[at];
            while let Some(call) = self.backlogs[group].pop_expired(self.now) {
                self.end(call);
            }
        }
    }

    fn sweep_flights(&mut self) {
        self.worried = false;
        let mut over = Vec::new();
        for (place, flight) in &mut self.flights {
            let (link, waited) = (&self.links[flight.link], self.now - flight.sent_at);
            if let Some(why) = flight.stream.and_then(|stream| link.rejection_of(stream)) {
                over.push((place, Some(Response::Rejected(why.clone().into()))));
                continue;
            }
            self.worried |= waited >= SLOW;
            let is_due = flight.stream.is_none()
                || flight.stream != link.stream()
                || waited >= SLOW && self.routes.target(flight.call.route) != flight.link;
            if flight.call.deadline <= self.now || is_due && flight.call.caller.is_closed() {
                over.push((place, None));
            } else if is_due {
                flight.send(&self.links, &self.routes, &mut self.in_window, self.now);
            } else if waited >= STUCK {
                flight.leave_window(&mut self.in_window);
            }
        }
        for (place, response) in over {
            let call = self.land(place, response);
            self.end(call);
        }
        // A sweep costs as much as the slab is long, so a burst must not leave it long.
        if self.flights.capacity() > 1_024.max(8 * self.flights.len()) {
            self.flights.shrink_to_fit();
        }
    }

    fn land(&mut self, place: usize, response: Option<Response>) -> Call {
        let mut flight = self.flights.remove(place);
        flight.leave_window(&mut self.in_window);
        flight.call.ending.response = response;
        flight.call
    }

    fn end(&mut self, call: Call) {
        self.bytes -= call.bytes();
        if let Route::Leader(group) = call.route {
            self.outstanding[group] -= 1;
        }
        let _ = call.caller.send(call.ending);
    }
}

impl Call {
    fn bytes(&self) -> usize {
        size_of::<Flight>() + self.request.encoded_len()
    }

    fn kind(&self) -> Kind {
        if let Encoded::Read(_) = self.request { Kind::Read } else { Kind::Other }
    }

    fn is_question(&self) -> bool {
        !matches!(self.request, Encoded::Commit(_) | Encoded::Read(_))
    }

    fn last_start(&self) -> Instant {
        let least_left = if self.is_question() { MARGIN } else { LEAST_LEFT };
        self.deadline - least_left.min((self.deadline - self.made) / 4)
    }
}

impl Flight {
    fn send(&mut self, links: &[Link], routes: &Routes, in_window: &mut [Out], now: Instant) {
        let left = self.call.deadline - now;
        let timeout = (left - MARGIN.min(left / 10)).min(limits::TIMEOUT);
        let call = proto::Call {
            tag: self.tag,
            timeout_ms: (timeout.as_millis() as u32).max(1),
            request: Some(self.call.request.clone()),
        };
        self.leave_window(in_window);
        (self.link, self.sent_at, self.is_in_window) = (routes.target(self.call.route), now, true);
        in_window[self.link].add(self.call.kind(), self.age);
        self.stream = links[self.link].send(call);
        self.call.ending.sends += u32::from(self.stream.is_some());
    }

    fn leave_window(&mut self, in_window: &mut [Out]) {
        if std::mem::take(&mut self.is_in_window) {
            in_window[self.link].remove(self.call.kind(), self.age);
        }
    }
}

pub const OVERLOADED: Response = Response::Unavailable(pb::Unavailable::Overloaded as i32);

#[cfg(test)]
mod tests {
    use std::{collections::VecDeque, task::Waker};

    use ledgerline_model::NodeId;
    use ledgerline_protocol::{ClientWindow, ClientWindows, Moment};

    use super::*;
    use crate::routes::tests::{guide, topology};

    const TIMEOUT: Duration = Duration::from_secs(5);
    const COMMIT: Encoded = Encoded::Commit(bytes::Bytes::new());

    /// Its streams are never polled, so nothing connects and the test plays the coordinators.
    fn driver_with(calls: usize) -> (Driver, Vec<oneshot::Receiver<Ending>>) {
        let mut driver = Driver::new(topology(), &Credentials::default(), guide());
        driver.sweep();
        let endings = (0..calls).map(|_| start(&mut driver, COMMIT)).collect();
        (driver, endings)
    }

    fn window() -> usize {
        driver_with(0).0.links[0].window()
    }

    fn start(driver: &mut Driver, request: Encoded) -> oneshot::Receiver<Ending> {
        let ((caller, ending), made) = (oneshot::channel(), driver.now);
        let (route, deadline) = (Route::Leader(GroupId(1)), made + TIMEOUT);
        driver.start(Call { request, route, made, deadline, caller, ending: Ending::default() });
        ending
    }

    fn reply_to_all(driver: &mut Driver, response: &Response) {
        for (link, tag) in Vec::from_iter(driver.flights.iter().map(|(_, it)| (it.link, it.tag))) {
            driver.take_reply(link, pb::Reply { tag, response: Some(response.clone()) });
        }
        driver.send_backlogs();
    }

    fn wait(driver: &mut Driver, time: Duration) {
        driver.now += time;
        driver.sweep();
        driver.send_backlogs();
    }

    /// A client at this distance from an idle coordinator, which names its real windows. The client
    /// begins with a backlog, and makes 20 calls a millisecond. Returns how many are held back in
    /// each millisecond.
    fn held_back_at(round_trip_ms: u64, backlog: usize, millis: u64) -> Vec<usize> {
        let mut driver = Driver::new(topology(), &Credentials::default(), guide());
        let mut ends = Vec::from_iter(driver.links.iter_mut().map(Link::play));
        let (mut windows, mut stream) = (ClientWindows::default(), ClientWindow::default());
        let (mut on_the_way, mut callers) = (VecDeque::new(), Vec::new());
        let mut millisecond = |ms: u64| {
            driver.now += Duration::from_millis(1);
            let count = if ms == 0 { backlog } else { 20 };
            callers.extend((0..count).map(|_| start(&mut driver, COMMIT)));
            for (link, (calls, _)) in ends.iter_mut().enumerate() {
                let tags = Vec::from_iter(std::iter::from_fn(|| Some(calls.try_recv().ok()?.tag)));
                let served = tags.iter().filter(|&&tag| tag != 0).count();
                let window = windows.update(&mut stream, 0, served, Moment(1_000 * ms)) as u32;
                let response = Some(Response::Outcome(Default::default()));
                let replies = tags.iter().map(|&tag| pb::Reply { tag, response: response.clone() });
                let replies = pb::Replies { replies: replies.collect(), window };
                on_the_way.extend((!tags.is_empty()).then_some((ms, link, replies)));
            }
            while let Some((_, link, replies)) =
                on_the_way.pop_front_if(|(sent, ..)| *sent + round_trip_ms <= ms)
            {
                ends[link].1.send(replies).unwrap();
            }
            driver.take_replies(&mut Context::from_waker(Waker::noop()));
            if driver.now >= driver.next_sweep {
                driver.sweep();
            }
            driver.send_backlogs();
            driver.outstanding[GroupId(1)] - driver.flights.len()
        };
        (0..millis).map(&mut millisecond).collect()
    }

    #[test]
    fn a_round_trip_of_360_ms_holds_no_calls_back_once_the_window_has_grown() {
        // None has run out of time by then, so those that met the first window have been sent too.
        assert_eq!(held_back_at(360, 0, 6_000)[4_000..].iter().max(), Some(&0));
    }

    #[test]
    fn a_distant_client_clears_its_backlog_while_new_calls_keep_coming() {
        assert_eq!(held_back_at(220, 20_000, 4_000).last(), Some(&0));
    }

    #[test]
    fn the_distance_is_not_shortened_by_an_idle_moment_or_a_late_answer() {
        let mut driver = Driver::new(topology(), &Credentials::default(), guide());
        let (_calls, replies) = driver.links[0].play();
        let answer = |driver: &mut Driver| {
            let reply = pb::Reply { tag: 0, response: Some(Response::Outcome(Default::default())) };
            replies.send(pb::Replies { replies: vec![reply], window: 1 }).unwrap();
            driver.take_replies(&mut Context::from_waker(Waker::noop()));
            driver.links[0].distance()
        };
        // The last call ends just after a probe has left, so there are no sweeps until its answer.
        driver.sweep();
        driver.now += 11 * SWEEP;
        assert_eq!(answer(&mut driver), 11);

        // The next is answered so late that another has just been sent in its place.
        (0..59).for_each(|_| wait(&mut driver, SWEEP));
        let other = pb::Reply { tag: 1, response: Some(Response::Outcome(Default::default())) };
        replies.send(pb::Replies { replies: vec![other], window: 1 }).unwrap();
        driver.take_replies(&mut Context::from_waker(Waker::noop()));
        (0..2).for_each(|_| wait(&mut driver, SWEEP));
        assert_eq!(answer(&mut driver), 11);
    }

    #[test]
    fn calls_beyond_the_window_wait_for_answers_but_a_resolve_does_not() {
        let (mut driver, _endings) = driver_with(window() + 10);
        let _resolve = start(&mut driver, Encoded::Resolve("".into()));
        assert_eq!(driver.flights.len(), window() + 1);
        reply_to_all(&mut driver, &Response::Outcome(Default::default()));
        assert_eq!(driver.flights.len(), 10);
        reply_to_all(&mut driver, &Response::Outcome(Default::default()));
        assert_eq!((driver.bytes, driver.in_window[0]), (0, Out::default()));
    }

    #[test]
    fn calls_that_are_stuck_or_turned_away_keep_no_others_out() {
        let (mut driver, _endings) = driver_with(4 * window());
        wait(&mut driver, STUCK);
        assert_eq!(driver.flights.len(), 2 * window());
        reply_to_all(&mut driver, &OVERLOADED);
        assert!(driver.flights.iter().map(|(_, it)| it.call.ending.sends).eq(vec![1; window()]));
    }

    #[test]
    fn a_crowd_that_is_turned_away_comes_back_in_turn_until_its_time_is_up() {
        let (mut driver, mut endings) = driver_with(4 * window());
        while driver.bytes > 0 {
            reply_to_all(&mut driver, &OVERLOADED);
            wait(&mut driver, SWEEP);
        }
        let endings = Vec::from_iter(endings.iter_mut().map(|it| it.try_recv().unwrap()));
        assert!(endings.iter().all(|it| it.response == Some(OVERLOADED) && it.sends > 1));
    }

    #[test]
    fn a_resolve_that_is_turned_away_does_not_wait_for_a_crowd_of_commits() {
        let (mut driver, _endings) = driver_with(window());
        let _resolve = start(&mut driver, Encoded::Resolve("".into()));
        reply_to_all(&mut driver, &OVERLOADED);
        wait(&mut driver, SWEEP);
        assert!(driver.flights.iter().any(|(_, it)| it.call.is_question()));
    }

    #[test]
    fn new_calls_go_first_once_callers_leave_the_backlog() {
        let (mut driver, mut endings) = driver_with(3 * window());
        driver.now += SLOW;
        let mut newest = start(&mut driver, COMMIT);
        drop(endings.remove(window()));
        (0..2).for_each(|_| reply_to_all(&mut driver, &Response::Outcome(Default::default())));
        assert!(newest.try_recv().is_ok());
    }

    #[test]
    fn a_backlog_follows_its_group_to_a_new_leader() {
        let (mut driver, _endings) = driver_with(2 * window());
        driver.routes.set_view(1, vec![None, Some(NodeId(1))]);
        wait(&mut driver, SLOW);
        assert_eq!([0, 1].map(|link| driver.in_window[link].all), [0, window()]);
        reply_to_all(&mut driver, &Response::Outcome(Default::default()));
        assert_eq!([0, 1].map(|link| driver.in_window[link].all), [0, window()]);
    }

    #[test]
    fn a_call_ends_at_its_deadline_and_a_late_reply_does_not_answer_the_next() {
        let (mut driver, mut endings) = driver_with(1);
        let tag = driver.flights[0].tag;
        wait(&mut driver, TIMEOUT);
        assert_eq!(endings[0].try_recv().unwrap().response, None);

        let mut next = start(&mut driver, COMMIT);
        let response = Some(Response::Outcome(Default::default()));
        driver.take_reply(0, pb::Reply { tag, response });
        assert!(driver.flights.contains(0) && next.try_recv().is_err());
    }
}
