//! The one task that owns every call in flight.
//!
//! It sends each call to its coordinator and hands back the reply. Everything else (deadlines,
//! resends, noticing a dead coordinator) happens in a *sweep* over all calls, a few dozen times a
//! second while there are any.
//!
//! Sending a call twice is always safe, because an id has one outcome. It is not free, so a call
//! is sent again only if its stream broke or its route changed. One that is turned away goes back
//! to its caller, and through its `gate` again.

use std::task::{Context, Poll};
use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};

use ledgerline_model::{Topology, limits};
use ledgerline_proto::pb::{self, reply::Response};
use ledgerline_proto::{self as proto, Encoded};
use slab::Slab;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::dial::{Credentials, Dialler};
use crate::gate::{Pass, Signal};
use crate::link::Link;
use crate::routes::{Guide, Route, Routes};

/// Beyond these, a new call ends at once as if the cluster were overloaded.
const IN_FLIGHT_CALLS: usize = 1 << PLACE_BITS;
const IN_FLIGHT_BYTES: usize = 512 << 20;
/// Callers wait when this many calls have yet to reach the driver.
const QUEUED_CALLS: usize = 16_384;
/// A tag is a serial number and then the call's place, so a late reply finds no stranger there.
const PLACE_BITS: u32 = 18;

const SWEEP: Duration = Duration::from_millis(20);
/// A call that has waited this long hints at a change of leader, and follows one.
const SLOW: Duration = Duration::from_millis(100);
/// The coordinator is told to finish up to this much early, so that its answer arrives in time.
pub const MARGIN: Duration = Duration::from_millis(100);

pub struct Call {
    pub request: Encoded,
    pub route: Route,
    pub pass: Option<Pass>,
    pub deadline: Instant,
    pub caller: oneshot::Sender<Ending>,
}

#[derive(Default)]
pub struct Ending {
    pub response: Option<Response>,
    /// How many times the call was sent.
    pub sends: u32,
    /// The call's own, if it was turned away.
    pub pass: Option<Pass>,
}

struct Flight {
    call: Call,
    tag: u64,
    /// The gate takes the time since then for the cluster's pace. A wait for a coordinator that has
    /// failed says nothing of that, so a resend starts it again.
    began: Instant,
    sends: u32,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Sent {
        link: usize,
        stream: u32,
        at: Instant,
    },
    /// For a stream that has room.
    Waiting,
}

struct Driver {
    links: Vec<Link>,
    routes: Routes,
    flights: Slab<Flight>,
    bytes: usize,
    serial: u64,
    /// The last sweep found a slow call.
    worried: bool,
    now: Instant,
    next_sweep: Instant,
}

/// The driver runs until the sender is dropped.
pub fn spawn(
    topology: Arc<Topology>,
    credentials: &Credentials,
    guide: watch::Sender<Guide>,
) -> mpsc::Sender<Call> {
    let (sender, calls) = mpsc::channel(QUEUED_CALLS);
    tokio::spawn(Driver::new(topology, credentials, guide).run(calls));
    sender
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
            routes: Routes::new(topology, guide),
            flights: Slab::new(),
            bytes: 0,
            serial: 0,
            worried: false,
            now: Instant::now(),
            next_sweep: Instant::now(),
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
            if self.flights.is_empty() {
                // With nothing in flight there are no sweeps.
                return Poll::Pending;
            }
            if self.now >= self.next_sweep {
                self.sweep();
                timer.as_mut().reset(self.next_sweep);
                // A stream that the sweep opened has yet to be polled.
                self.take_replies(context);
            }
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    fn start(&mut self, call: Call) {
        let bytes = call.request.encoded_len();
        if self.flights.len() == IN_FLIGHT_CALLS || self.bytes + bytes > IN_FLIGHT_BYTES {
            let overloaded = Response::Unavailable(pb::Unavailable::Overloaded.into());
            let _ =
                call.caller.send(Ending { response: Some(overloaded), sends: 0, pass: call.pass });
            return;
        }
        self.bytes += bytes;
        self.serial += 1;
        let tag = self.serial << PLACE_BITS | self.flights.vacant_key() as u64;
        let mut flight = Flight { call, tag, began: self.now, sends: 0, state: State::Waiting };
        flight.send(&self.links, &self.routes, self.now);
        self.flights.insert(flight);
    }

    fn take_replies(&mut self, context: &mut Context) {
        for link in 0..self.links.len() {
            while let Poll::Ready(replies) = self.links[link].poll_replies(context) {
                self.routes.set_trusted(link, self.links[link].is_trusted());
                replies.into_iter().flatten().for_each(|reply| self.take_reply(link, reply));
            }
        }
    }

    fn take_reply(&mut self, from: usize, pb::Reply { tag, response }: pb::Reply) {
        if let Some(Response::Leaders(leaders)) = response {
            return self.routes.set_view(from, leaders.into());
        }
        let place = (tag % (1 << PLACE_BITS)) as usize;
        let Some(flight) = self.flights.get(place).filter(|flight| flight.tag == tag) else {
            return;
        };
        // If it has been sent elsewhere since, that send may yet be answered.
        let is_latest = matches!(flight.state, State::Sent { link, .. } if link == from);
        if is_latest || !matches!(response, Some(Response::Unavailable(_))) {
            self.end(place, response);
        }
    }

    fn sweep(&mut self) {
        self.next_sweep = self.now + SWEEP;
        for (index, link) in self.links.iter_mut().enumerate() {
            link.sweep(self.worried);
            self.routes.set_trusted(index, link.is_trusted());
            self.routes.set_lag(index, link.lag());
        }

        self.worried = false;
        let mut overdue = Vec::new();
        for (place, flight) in &mut self.flights {
            let due = match flight.state {
                State::Waiting => true,
                State::Sent { link, stream, .. }
                    if let Some(why) = self.links[link].rejection_of(stream) =>
                {
                    overdue.push((place, Some(Response::Rejected(why.clone().into()))));
                    continue;
                }
                State::Sent { link, stream, at } => {
                    let slow = at + SLOW <= self.now;
                    self.worried |= slow;
                    self.links[link].stream() != Some(stream)
                        || slow && self.routes.target(flight.call.route) != link
                }
            };
            if flight.call.deadline <= self.now || due && flight.call.caller.is_closed() {
                overdue.push((place, None));
            } else if due {
                flight.send(&self.links, &self.routes, self.now);
            }
        }
        overdue.into_iter().for_each(|(place, response)| self.end(place, response));
        // A sweep costs as much as the slab is long, so a burst must not leave it long.
        if self.flights.capacity() > 1_024.max(8 * self.flights.len()) {
            self.flights.shrink_to_fit();
        }
    }

    fn end(&mut self, place: usize, response: Option<Response>) {
        let Flight { call, began, sends, .. } = self.flights.remove(place);
        let Call { request, mut pass, caller, .. } = call;
        self.bytes -= request.encoded_len();
        let signal = match &response {
            Some(response) if is_overload(response) => Signal::Overloaded,
            Some(Response::Unavailable(_)) | None => Signal::Unanswered,
            Some(_) => Signal::Answered(self.now - began),
        };
        pass.iter().for_each(|pass| pass.note(signal, self.now));
        // Otherwise it is dropped after the caller has heard, who can then call off any repeats.
        let kept = pass.take_if(|_| matches!(response, Some(Response::Unavailable(_))));
        if let Err(unheard) = caller.send(Ending { response, sends, pass: kept })
            && let (Some(Response::Outcome(outcome)), Some(pass)) = (unheard.response, &mut pass)
        {
            pass.hand_on(request, outcome);
        }
    }
}

impl Flight {
    fn send(&mut self, links: &[Link], routes: &Routes, now: Instant) {
        let left = self.call.deadline - now;
        let timeout = (left - MARGIN.min(left / 10)).min(limits::TIMEOUT);
        let call = proto::Call {
            tag: self.tag,
            timeout_ms: (timeout.as_millis() as u32).max(1),
            request: Some(self.call.request.clone()),
        };
        let link = routes.target(self.call.route);
        if matches!(self.state, State::Sent { link: before, .. } if before != link) {
            self.call.pass.iter().for_each(|pass| pass.note(Signal::Rerouted, now));
        }
        self.state = match links[link].send(call) {
            Some(stream) => {
                if self.sends > 0 {
                    self.began = now;
                }
                self.sends += 1;
                State::Sent { link, stream, at: now }
            }
            None => State::Waiting,
        };
    }
}

pub fn is_overload(response: &Response) -> bool {
    *response == Response::Unavailable(pb::Unavailable::Overloaded.into())
}

/// 10 to 20 ms after the first try, doubling up to about a second. Random, so that calls that
/// were turned away together do not come back together.
pub fn back_off(tries: u32) -> Duration {
    let least_us = 5_000 << tries.min(7);
    Duration::from_micros(fastrand::u64(least_us..2 * least_us))
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{GroupId, NodeId};

    use super::*;
    use crate::routes::tests::{guide, topology};

    /// Its streams are never polled, so nothing connects and the test plays the coordinators.
    fn driver_with(calls: u32) -> (Driver, Vec<oneshot::Receiver<Ending>>) {
        let leaders = guide();
        let mut driver = Driver::new(topology(), &Credentials::default(), leaders);
        driver.sweep();
        let endings = (0..calls).map(|_| start(&mut driver, None)).collect();
        (driver, endings)
    }

    fn start(driver: &mut Driver, pass: Option<Pass>) -> oneshot::Receiver<Ending> {
        let (caller, ending) = oneshot::channel();
        let (request, route) = (Encoded::Commit("".into()), Route::Leader(GroupId(1)));
        driver.start(Call { request, route, pass, deadline: driver.now + 10 * SLOW, caller });
        ending
    }

    #[test]
    fn a_call_that_is_turned_away_keeps_its_pass_and_one_that_is_answered_does_not() {
        let ((mut driver, _), gate) = (driver_with(0), crate::gate::Gate::new());
        let overloaded = Response::Unavailable(pb::Unavailable::Overloaded.into());
        for (response, keeps) in
            [(overloaded, true), (Response::Outcome(Default::default()), false)]
        {
            let mut ending = start(&mut driver, gate.enter(1).ok());
            let tag = driver.flights[0].tag;
            driver.take_reply(0, pb::Reply { tag, response: Some(response) });
            assert_eq!(ending.try_recv().unwrap().pass.is_some(), keeps);
        }
    }

    #[test]
    fn calls_that_waited_for_a_failed_leader_do_not_make_the_gate_hold_others_back() {
        let ((mut driver, _), gate) = (driver_with(0), crate::gate::Gate::new());
        let _endings = Vec::from_iter((0..100).map(|key| start(&mut driver, gate.enter(key).ok())));
        driver.now += 7 * SLOW;
        driver.routes.set_view(1, vec![None, Some(NodeId(1))]);
        driver.sweep();
        for tag in Vec::from_iter(driver.flights.iter().map(|(_, flight)| flight.tag)) {
            let response = Some(Response::Outcome(Default::default()));
            driver.take_reply(1, pb::Reply { tag, response });
        }
        assert!(driver.flights.is_empty());
        let passes = Vec::from_iter((100..1_000).map_while(|key| gate.enter(key).ok()));
        assert_eq!(passes.len(), 900);
    }

    #[test]
    fn a_call_ends_at_its_deadline_and_a_late_reply_does_not_answer_the_next() {
        let (mut driver, mut endings) = driver_with(1);
        let tag = driver.flights[0].tag;
        driver.now += 10 * SLOW;
        driver.sweep();
        assert_eq!(endings[0].try_recv().unwrap().response, None);

        let (caller, mut next) = oneshot::channel();
        let (request, route) = (Encoded::Commit("".into()), Route::Via(NodeId(0)));
        driver.start(Call { request, route, pass: None, deadline: driver.now + SLOW, caller });
        driver.take_reply(
            0,
            pb::Reply { tag, response: Some(Response::Outcome(Default::default())) },
        );
        assert!(driver.flights.contains(0) && next.try_recv().is_err());
    }
}
