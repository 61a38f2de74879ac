//! The calls that have been sent and not answered, and how many count against each window.

use std::time::Duration;

use ledgerline_model::limits;
use ledgerline_proto::{self as proto, pb::reply::Response};
use slab::Slab;
use tokio::time::Instant;

use crate::backlog::{Age, Out};
use crate::call::{Call, MARGIN};
use crate::{link::Link, routes::Routes};

/// Once the calls hold this much memory, a new one ends at once as if the cluster were overloaded.
pub const MOST_BYTES: usize = 512 << 20;
/// A tag is a serial number and then the call's place, so a late reply finds no stranger there.
const PLACE_BITS: u32 = 24;
const _: () = assert!(MOST_BYTES / size_of::<Flight>() < 1 << PLACE_BITS);

/// A call that has waited this long hints at a change of leader, and follows one.
pub const SLOW: Duration = Duration::from_millis(100);
/// A call that has waited this long no longer counts against the window, as the protocol asks.
pub const STUCK: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Flights {
    flights: Slab<Flight>,
    /// By link.
    in_window: Vec<Out>,
    serial: u64,
    has_slow_call: bool,
}

pub struct Flight {
    pub call: Call,
    pub tag: u64,
    pub link: usize,
    /// `None` while the link has no stream with room for it.
    stream: Option<u32>,
    pub sent_at: Instant,
    age: Age,
    is_in_window: bool,
}

/// About how much memory the call holds.
pub fn bytes_of(call: &Call) -> usize {
    size_of::<Flight>() + call.request.encoded_len()
}

fn place_of(tag: u64) -> usize {
    (tag % (1 << PLACE_BITS)) as usize
}

impl Flights {
    pub fn in_window(&self, link: usize) -> Out {
        self.in_window.get(link).copied().unwrap_or_default()
    }

    /// As of the last sweep.
    pub fn has_slow_call(&self) -> bool {
        self.has_slow_call
    }

    pub fn get(&self, tag: u64) -> Option<&Flight> {
        self.flights.get(place_of(tag)).filter(|flight| flight.tag == tag)
    }

    #[cfg(test)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Flight> {
        self.flights.iter().map(|(_, flight)| flight)
    }

    pub fn send(&mut self, call: Call, age: Age, links: &[Link], routes: &Routes, now: Instant) {
        self.in_window.resize(links.len(), Out::default());
        self.serial += 1;
        let tag = self.serial << PLACE_BITS | self.flights.vacant_key() as u64;
        let mut flight =
            Flight { call, tag, link: 0, stream: None, sent_at: now, age, is_in_window: false };
        flight.send(links, routes, &mut self.in_window, now);
        self.flights.insert(flight);
    }

    /// The tag must be that of a call in flight.
    pub fn land(&mut self, tag: u64, response: Option<Response>) -> Call {
        let mut flight = self.flights.remove(place_of(tag));
        flight.leave_window(&mut self.in_window);
        flight.call.ending.response = response;
        flight.call
    }

    /// Sends again those whose stream or route has changed, and returns those that are over.
    pub fn sweep(&mut self, links: &[Link], routes: &Routes, now: Instant) -> Vec<Call> {
        self.in_window.resize(links.len(), Out::default());
        self.has_slow_call = false;
        let mut over = Vec::new();
        for (_, flight) in &mut self.flights {
            let (link, waited) = (&links[flight.link], now - flight.sent_at);
            if let Some(why) = flight.stream.and_then(|stream| link.rejection_of(stream)) {
                over.push((flight.tag, Some(Response::Rejected(why.clone().into()))));
                continue;
            }
            self.has_slow_call |= waited >= SLOW;
            let is_due = flight.stream.is_none()
                || flight.stream != link.stream()
                || waited >= SLOW && routes.target_of(&flight.call) != flight.link;
            if flight.call.deadline <= now || is_due && flight.call.caller.is_closed() {
                over.push((flight.tag, None));
            } else if is_due {
                flight.send(links, routes, &mut self.in_window, now);
            } else if waited >= STUCK {
                flight.leave_window(&mut self.in_window);
            }
        }
        let over = over.into_iter().map(|(tag, response)| self.land(tag, response)).collect();
        // A sweep costs as much as the slab is long, so a burst must not leave it long.
        if self.flights.capacity() > 1_024.max(8 * self.flights.len()) {
            self.flights.shrink_to_fit();
        }
        over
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
        (self.link, self.sent_at, self.is_in_window) = (routes.target_of(&self.call), now, true);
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
