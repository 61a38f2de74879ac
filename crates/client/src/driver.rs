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

use ledgerline_model::Topology;
use ledgerline_proto::pb::{self, reply::Response};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::backlog::{Age, Backlog, Company, Window};
use crate::by_route::ByRoute;
use crate::call::{Call, OVERLOADED};
use crate::clock::{Clock, Now};
use crate::dial::{Credentials, Dialler};
use crate::flights::{Flights, MOST_BYTES, bytes_of};
use crate::gathering::Gathering;
use crate::layout::LayoutWatch;
use crate::link::{Link, PROBE_TAG, SWEEP};
use crate::repeats::Repeats;
use crate::routes::{Guide, Route, Routes};

/// Callers wait when this many calls have yet to reach the driver.
const QUEUED_CALLS: usize = 16_384;
/// New work goes to one group for this long, because a message costs several times as much as a call in it.
const STEERING: Duration = Duration::from_millis(1);
/// Calls that were turned away come back as if at least this part of the window were free.
const LEAST_ROOM_PART: usize = 4;
/// Between calls only the links are swept, and so seldom that each is probed every two seconds.
const IDLE_SWEEP: Duration = Duration::from_millis(200);

struct Driver {
    links: Vec<Link>,
    routes: Routes,
    layouts: LayoutWatch,
    clock: Arc<Clock>,
    /// See [`Client::connection_error`](crate::Client::connection_error).
    connection_error: watch::Sender<Option<String>>,
    flights: Flights,
    backlogs: ByRoute<Backlog<Call>>,
    /// Indexed by link. Questions about ids have their own, so that no crowd of commits delays them.
    repeats: Vec<[Repeats<Call>; 2]>,
    /// The calls that have yet to end.
    outstanding: ByRoute<usize>,
    /// Those that have backlogs, the leaders first.
    paced: Vec<Route>,
    /// The size of all the calls.
    bytes: usize,
    /// When the newest call was made.
    latest_call: Instant,
    now: Instant,
    next_sweep: Instant,
    next_steering: Instant,
}

/// The driver runs until the sender is dropped. The receiver has the last error of a connection.
pub fn spawn(
    topology: Arc<Topology>,
    credentials: &Credentials,
    guide: watch::Sender<Guide>,
) -> (mpsc::Sender<Call>, Arc<Clock>, watch::Receiver<Option<String>>) {
    let (sender, calls) = mpsc::channel(QUEUED_CALLS);
    let driver = Driver::new(topology, credentials, guide);
    let (clock, connection_error) = (driver.clock.clone(), driver.connection_error.subscribe());
    tokio::spawn(driver.run(calls));
    (sender, clock, connection_error)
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
            flights: Flights::default(),
            backlogs: ByRoute::default(),
            outstanding: ByRoute::default(),
            paced: Route::paced_in(&topology).collect(),
            repeats: topology
                .coordinators()
                .iter()
                .map(|_| [Repeats::new(), Repeats::new()])
                .collect(),
            routes: Routes::new(topology, guide),
            layouts: LayoutWatch::new(credentials.clone()),
            clock: Arc::default(),
            connection_error: watch::Sender::default(),
            bytes: 0,
            latest_call: Instant::now(),
            now: Instant::now(),
            next_sweep: Instant::now(),
            next_steering: Instant::now(),
        }
    }

    async fn run(mut self, mut calls: mpsc::Receiver<Call>) {
        let mut timer = pin!(sleep_until(self.next_sweep));
        let (mut idle_timer, mut has_been_used) = (pin!(sleep_until(self.now)), false);
        let (mut arrived, mut gathering) = (Vec::new(), Gathering::default());
        poll_fn(|context| {
            self.now = Instant::now();
            self.take_replies(context);
            while !gathering.is_paused(context)
                && let Poll::Ready(count) = calls.poll_recv_many(context, &mut arrived, 1_024)
            {
                if count == 0 {
                    return Poll::Ready(());
                }
                for call in arrived.drain(..) {
                    gathering.note(call.route);
                    self.start(call);
                    has_been_used = true;
                }
            }
            gathering.end_round(self.outstanding.leaders.values().sum(), self.now, context);
            if self.now >= self.next_steering {
                self.steer();
            }
            if self.bytes == 0 {
                while has_been_used && idle_timer.as_mut().poll(context).is_ready() {
                    idle_timer.as_mut().reset(Instant::now() + IDLE_SWEEP);
                    self.follow_layout(context);
                    self.sweep_links();
                    self.take_replies(context);
                }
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

    fn steer(&mut self) {
        let ahead = |route| self.backlogs[route].ahead_of_a_new_commit(self.window_of(route).size);
        self.routes.steer(&self.outstanding, ahead);
        self.next_steering = self.now + STEERING;
    }

    fn follow_layout(&mut self, context: &mut Context) {
        let Some(later) = self.layouts.poll(&self.routes, context) else { return };
        // A coordinator that has been removed may still have reads waiting for it.
        let added = Route::paced_in(&later).filter(|it| !self.paced.contains(it));
        self.paced.extend(Vec::from_iter(added));
        self.paced.sort_by_key(|it| matches!(it, Route::Spare(_)));
        for &node in self.routes.set_topology(later.clone()) {
            self.links.push(Link::new(Dialler::node(&later, node, &self.layouts.credentials)));
            self.repeats.push([Repeats::new(), Repeats::new()]);
        }
    }

    fn start(&mut self, mut call: Call) {
        self.bytes += bytes_of(&call);
        self.latest_call = self.latest_call.max(call.made);
        self.outstanding[call.route] += 1;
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
            route @ (Route::Leader(_) | Route::Spare(_))
                if !call.is_question()
                    && let Window { size, out } = self.window_of(route)
                    && (out.all >= size
                        || call.ending.sends > 0
                        || !self.backlogs[route].is_empty()) =>
            {
                call.ending.response.get_or_insert(OVERLOADED);
                let (kind, times) = (call.kind(), call.times());
                self.backlogs[route].push(call, kind, times, self.now);
            }
            _ => self.send(call, Age::New),
        }
    }

    fn window_of(&self, route: Route) -> Window {
        let link = self.routes.target(route);
        Window { size: self.links[link].window_from_here(), out: self.flights.in_window(link) }
    }

    /// The groups take turns, because one coordinator may lead several.
    fn send_backlogs(&mut self) {
        let mut has_sent = true;
        while std::mem::take(&mut has_sent) {
            for at in 0..self.paced.len() {
                let route = self.paced[at];
                if self.backlogs[route].is_empty() {
                    continue;
                }
                let window = self.window_of(route);
                let company =
                    Company { out: self.flights.in_all_windows(), latest_call: self.latest_call };
                if let Some((call, age)) = self.backlogs[route].pop(window, company, self.now) {
                    if call.caller.is_closed() {
                        self.backlogs[route].note_caller_left(call.kind());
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
        self.flights.send(call, age, &self.links, &self.routes, self.now);
    }

    fn take_replies(&mut self, context: &mut Context) {
        for link in 0..self.links.len() {
            while let Poll::Ready(replies) = self.links[link].poll_replies(context, self.now) {
                self.routes.set_trusted(link, self.links[link].is_trusted());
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
            self.hear_the_date(from, tag, leaders.latest_ms);
            return self.routes.hear(from, leaders);
        }
        let Some(flight) = self.flights.get(tag) else { return };
        match response {
            // It has been sent elsewhere since, and that send may yet be answered.
            Some(Response::Unavailable(_)) if flight.link != from => {}
            Some(Response::Unavailable(_)) => {
                let call = self.flights.land(tag, response);
                self.repeats[from][usize::from(call.is_question())].push(call);
            }
            _ => {
                let sent_at = flight.sent_at;
                let call = self.flights.land(tag, response);
                if call.ending.sends > 1 {
                    self.repeats[from][usize::from(call.is_question())].note_served();
                }
                if call.was_served() {
                    self.flights.note_served(from, sent_at);
                    self.backlogs[call.route].note_served(self.now);
                }
                self.end(call);
            }
        }
    }

    /// The question was a link's probe, or else a caller's, who has waited only for this.
    fn hear_the_date(&mut self, from: usize, tag: u64, latest_ms: u64) {
        let call = self.flights.get(tag).is_some().then(|| self.flights.land(tag, None));
        let probe_sent = self.links[from].probe_sent().filter(|_| tag == PROBE_TAG);
        if let Some(asked) = call.as_ref().map(|it| it.made).or(probe_sent) {
            self.clock.hear(latest_ms, asked.elapsed(), Now::read());
        }
        call.into_iter().for_each(|call| self.end(call));
    }

    fn sweep_links(&mut self) {
        for (index, link) in self.links.iter_mut().enumerate() {
            link.sweep(self.flights.has_slow_call(), self.now);
            self.routes.set_trusted(index, link.is_trusted());
            self.routes.set_lag(index, link.lag());
        }
    }

    fn sweep(&mut self) {
        self.next_sweep = self.now + SWEEP;
        self.sweep_links();
        self.routes.sweep();
        // Each in turn has the first of the room that a sweep makes.
        let leaders = self.paced.partition_point(|it| matches!(it, Route::Leader(_)));
        self.paced[..leaders].rotate_left(1);

        for call in self.flights.sweep(&self.links, &self.routes, self.now) {
            self.end(call);
        }
        for (link, kind) in (0..self.links.len()).flat_map(|link| [(link, 0), (link, 1)]) {
            let has_expired = |call: &Call| call.last_start() <= self.now;
            let window = self.links[link].window();
            let room = window
                .saturating_sub(self.flights.in_window(link).all)
                .max(window.div_ceil(LEAST_ROOM_PART));
            let [due, expired] = self.repeats[link][kind].next_round(room, has_expired);
            due.into_iter().for_each(|call| self.send_or_queue(call));
            expired.into_iter().for_each(|call| self.end(call));
        }
        for at in 0..self.paced.len() {
            let route = self.paced[at];
            while let Some(call) = self.backlogs[route].pop_expired(self.now) {
                self.end(call);
            }
        }
    }

    fn end(&mut self, call: Call) {
        self.bytes -= bytes_of(&call);
        self.outstanding[call.route] -= 1;
        let _ = call.caller.send(call.ending);
    }
}

#[cfg(test)]
mod sales;
#[cfg(test)]
mod tests;
